//! The binary files of a backup.
//!
//! A *block* is a Zstandard frame with a checksum, whose content is a sequence of entries in postcard. A scan file is one
//! block of [`ScannedVersion`]. A change file has one block of [`StoredChange`] for each partition with a change, and one of
//! JSON lines for the catalog. The [`BlockTable`] and its length in four bytes follow.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zonemeta_protocol::{
    BucketId, Change, ChangeType, Error, Position, RecordStamp, Timestamp, codec, decode_key, pack_record,
};

use crate::describe_damage;

/// The index of the block that has [`crate::BucketRecord`]s.
pub const CATALOG_BLOCK: u32 = u32::MAX;
const COMPRESSION_LEVEL: i32 = 1;

/// The uncompressed blocks of a change file, by the index of the partition in its share.
pub type ChangeBlocks = BTreeMap<u32, Vec<u8>>;
/// The bytes of each block in a change file.
pub type BlockTable = BTreeMap<u32, Range<u64>>;

/// The versions of a key are adjacent, but can span files.
#[derive(Debug, Serialize, Deserialize)]
pub struct ScannedVersion {
    pub position: Position,
    /// A [`zonemeta_protocol::PackedRecord`], or one of [`zonemeta_protocol::prepend_relocated_bytes`].
    pub record: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredChange {
    pub bucket_id: BucketId,
    pub key: String,
    pub committed_at: Timestamp,
    pub change_type: ChangeType,
    pub removed_version: Option<u64>,
    /// A [`zonemeta_protocol::PackedRecord`] of the version or the marker that was added or revised, or empty.
    pub record: Bytes,
}

zonemeta_protocol::declare_stored_types!(
    "backup",
    [ScannedVersion, StoredChange],
    nested_enums = [ChangeType]
);

impl ScannedVersion {
    pub fn decode_key(&self) -> Result<(BucketId, String), Error> {
        let key = self.position.split().and_then(|(_, bucket_id, key)| Some((bucket_id, decode_key(key)?)));
        key.ok_or_else(|| describe_damage("a scan file", format!("{:?} has no key", self.position)))
    }
}

impl From<Change> for StoredChange {
    fn from(change: Change) -> StoredChange {
        let Change { bucket_id, key, change_type, version, revision, committed_at, modified_at, .. } = change;
        let is_version_deleted = change_type == ChangeType::DeleteVersion;
        let mut record = Vec::new();
        if let Some(stored) = &change.record {
            record = stored.pack_bytes();
        } else if change.is_delete_marker && !is_version_deleted {
            pack_record(&RecordStamp { version, revision, modified_at }, None, &mut record);
        }
        let removed_version = if is_version_deleted { Some(version) } else { change.replaced_version };
        StoredChange { bucket_id, key, committed_at, change_type, removed_version, record: record.into() }
    }
}

pub fn compress_block(entries: &[u8]) -> Vec<u8> {
    let compress = || {
        let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
        compressor.include_checksum(true)?;
        compressor.compress(entries)
    };
    compress().expect("compression into a Vec cannot fail")
}

pub fn decompress_block(file_name: &str, block: &[u8]) -> Result<Vec<u8>, Error> {
    zstd::decode_all(block).map_err(|error| describe_damage(file_name, error))
}

/// Ends after the first error.
pub fn iter_entries<'a, T: Deserialize<'a>>(
    file_name: &'a str,
    mut entries: &'a [u8],
) -> impl Iterator<Item = Result<T, Error>> {
    std::iter::from_fn(move || {
        let remainder = std::mem::take(&mut entries);
        (!remainder.is_empty()).then(|| {
            let entry;
            (entry, entries) =
                codec::decode_prefix(remainder).map_err(|error| describe_damage(file_name, error))?;
            Ok(entry)
        })
    })
}

pub fn encode_change_file(blocks: &ChangeBlocks) -> Vec<u8> {
    let (mut bytes, mut table) = (Vec::new(), BlockTable::new());
    for (&index, entries) in blocks {
        let start = bytes.len() as u64;
        bytes.extend(compress_block(entries));
        table.insert(index, start..bytes.len() as u64);
    }
    let table = codec::encode(&table);
    bytes.extend(table.iter().chain(&(table.len() as u32).to_le_bytes()));
    bytes
}

/// Every range of the result is within `bytes`.
pub fn decode_block_table(file_name: &str, bytes: &[u8]) -> Result<BlockTable, Error> {
    let decode_table = || {
        let (content, length) = bytes.split_last_chunk()?;
        let start = content.len().checked_sub(u32::from_le_bytes(*length) as usize)?;
        let table: BlockTable = codec::decode(&content[start..]).ok()?;
        table.values().all(|range| range.start <= range.end && range.end <= start as u64).then_some(table)
    };
    decode_table().ok_or_else(|| describe_damage(file_name, "its block table is invalid"))
}

/// Appends each block of the change file `bytes` to that of `blocks`.
pub fn append_blocks(blocks: &mut ChangeBlocks, file_name: &str, bytes: &[u8]) -> Result<(), Error> {
    for (index, range) in decode_block_table(file_name, bytes)? {
        let entries = decompress_block(file_name, &bytes[range.start as usize..range.end as usize])?;
        blocks.entry(index).or_default().extend(entries);
    }
    Ok(())
}
