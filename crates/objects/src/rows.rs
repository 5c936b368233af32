//! The keys and values of an object shard's rows.
//!
//! | Family | Key | Value |
//! |---|---|---|
//! | [`RECORD_FAMILY`] | position | request UUID, request digest, `Record` |
//! | [`OUTCOME_FAMILY`] | position, `0x00`, UUID | [`StoredOutcome`] |
//! | [`GARBAGE_FAMILY`] | position, `0x00`, UUID | [`StoredOutcome`], [`Garbage`] |
//! | [`VERSION_FAMILY`] | position, `0x00`, inverted version | as a record; a delete marker has no content |
//! | [`UPLOAD_FAMILY`] | position, `0x00`, upload ID | `UploadRow` |
//! | [`PART_FAMILY`] | position, `0x00`, upload ID, part number | `Part` |
//!
//! The outcome of an unexpired request ID is in one of the first three. Rows with garbage outlive their outcome, so they have a
//! family of their own that the sweep never reads.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zonemeta_protocol::{
    EncodedRecord, HexBytes, KeySuffix, Location, ObjectContent, Part, Position, Timestamp, Uuid,
    WriteOutcome, codec,
};
use zonemeta_storage::{RowReader, ScanStep, StorageError, StorageResult};

pub const RECORD_FAMILY: u8 = 2;
pub const OUTCOME_FAMILY: u8 = 3;
pub const GARBAGE_FAMILY: u8 = 4;
pub const VERSION_FAMILY: u8 = 5;
pub const UPLOAD_FAMILY: u8 = 6;
/// The status of a bucket, keyed by the first position of each of its stripes in the shard.
pub const BUCKET_FAMILY: u8 = 7;
pub const PART_FAMILY: u8 = 8;

const UUID_BYTES: usize = 16;
const RECORD_HEADER_BYTES: usize = UUID_BYTES + size_of::<RequestDigest>();

/// A hash of a write's condition and mutation. Its lowest bit is set only for an import.
pub type RequestDigest = [u8; 8];

pub(crate) fn build_digest(hash: u64, is_import: bool) -> RequestDigest {
    (hash << 1 | u64::from(is_import)).to_le_bytes()
}

/// Typical keys need no allocation.
pub(crate) type RowKey = SmallVec<[u8; 128]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredOutcome {
    pub outcome: WriteOutcome,
    /// `None` for a fence, which has not seen the write.
    pub digest: Option<RequestDigest>,
}

/// The locations that a write released.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Garbage {
    /// In shard time.
    pub superseded_at_ms: u64,
    pub locations: Vec<Location>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct UploadRow {
    pub upload_id: u64,
    /// Equal in all open uploads of a key, so their IDs differ as the shard's counter does.
    pub version_base: u64,
    pub created_at: Timestamp,
    pub metadata: BTreeMap<String, String>,
    /// The totals of the parts, which must fit in a record.
    pub location_count: u64,
    pub size: u64,
}

/// The version field of a UUID is 7 in every request ID.
const UUID_VERSION_MASK: u128 = 0xF << 76;

/// Returns a UUID for a second garbage row of a request, which no request ID can equal.
pub(crate) fn derive_garbage_uuid(uuid: Uuid) -> Uuid {
    Uuid::from_u128(uuid.as_u128() ^ UUID_VERSION_MASK)
}

pub(crate) fn is_request_uuid(uuid: Uuid) -> bool {
    uuid.get_version_num() == 7
}

pub(crate) fn encode_position_key(family: u8, position: &Position) -> RowKey {
    let mut key = RowKey::with_capacity(position.0.len() + 2 + UUID_BYTES);
    key.push(family);
    key.extend_from_slice(&position.0);
    key
}

pub(crate) fn encode_outcome_key(family: u8, position: &Position, uuid: Uuid) -> RowKey {
    let mut key = encode_position_key(family, position);
    key.push(0);
    key.extend_from_slice(uuid.as_bytes());
    key
}

fn encode_suffixed_key(family: u8, position: &Position, suffix: KeySuffix) -> RowKey {
    let mut key = encode_position_key(family, position);
    suffix.append_to(&mut key);
    key
}

pub(crate) fn encode_version_key(position: &Position, version: u64) -> RowKey {
    encode_suffixed_key(VERSION_FAMILY, position, KeySuffix::from_version(version))
}

pub(crate) fn encode_upload_key(position: &Position, upload_id: u64) -> RowKey {
    encode_suffixed_key(UPLOAD_FAMILY, position, KeySuffix::Integer(upload_id))
}

pub(crate) fn encode_part_key(position: &Position, upload_id: u64, part_number: u32) -> RowKey {
    let mut key = encode_suffixed_key(PART_FAMILY, position, KeySuffix::Integer(upload_id));
    key.extend(part_number.to_be_bytes());
    key
}

/// Visits the keys and values in `start..end` while `visit_row` returns true.
pub(crate) fn visit_rows(
    reader: &dyn RowReader,
    start: &[u8],
    end: &[u8],
    mut visit_row: impl FnMut(&[u8], &[u8]) -> StorageResult<bool>,
) -> StorageResult<()> {
    let mut result = Ok(true);
    if start < end {
        reader.scan_fully(start, end, &mut |key, value| {
            result = visit_row(key, value);
            if matches!(result, Ok(true)) { ScanStep::Continue } else { ScanStep::Stop }
        })?;
    }
    result.map(drop)
}

/// Visits the rows with a suffix that one key has in `family`.
pub(crate) fn visit_key_rows(
    reader: &dyn RowReader,
    family: u8,
    position: &Position,
    visit_row: impl FnMut(&[u8], &[u8]) -> StorageResult<bool>,
) -> StorageResult<()> {
    let [start, end] = [0, 1].map(|byte| [&[family], &position.0[..], &[byte]].concat());
    visit_rows(reader, &start, &end, visit_row)
}

/// Returns up to `row_count` history rows, newest first.
pub(crate) fn read_newest_versions(
    reader: &dyn RowReader,
    position: &Position,
    row_count: usize,
) -> StorageResult<Vec<Bytes>> {
    let mut values = Vec::new();
    if row_count > 0 {
        visit_key_rows(reader, VERSION_FAMILY, position, |_, value| {
            values.push(Bytes::copy_from_slice(value));
            Ok(values.len() < row_count)
        })?;
    }
    Ok(values)
}

pub(crate) fn decode_part(value: &[u8]) -> StorageResult<Part> {
    Ok(codec::decode(value)?)
}

pub(crate) fn decode_garbage(value: &[u8]) -> StorageResult<Garbage> {
    Ok(codec::decode::<(StoredOutcome, Garbage)>(value)?.1)
}

pub(crate) fn decode_outcome_key_uuid(key: &[u8]) -> StorageResult<Uuid> {
    let uuid = key.last_chunk().ok_or_else(|| describe_truncation("outcome row key", key))?;
    Ok(Uuid::from_bytes(*uuid))
}

/// Decodes a row of [`OUTCOME_FAMILY`] or [`GARBAGE_FAMILY`].
pub(crate) fn decode_outcome(value: &[u8]) -> StorageResult<StoredOutcome> {
    Ok(codec::decode_prefix(value)?.0)
}

/// The leading fields of an encoded `Record`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RecordStamp {
    pub version: u64,
    pub revision: u64,
    pub modified_at: Timestamp,
}

impl RecordStamp {
    /// Returns the outcome of the write that created the version, which no relocation changes.
    pub fn get_outcome(&self) -> WriteOutcome {
        WriteOutcome::Committed { version: self.version, revision: self.version }
    }
}

pub(crate) fn encode_record(
    uuid: Uuid,
    digest: RequestDigest,
    stamp: &RecordStamp,
    encoded_content: &[u8],
) -> Bytes {
    const MAX_STAMP_BYTES: usize = 30;
    let mut value = Vec::with_capacity(RECORD_HEADER_BYTES + MAX_STAMP_BYTES + encoded_content.len());
    value.extend_from_slice(uuid.as_bytes());
    value.extend_from_slice(&digest);
    codec::encode_into(stamp, &mut value);
    value.extend_from_slice(encoded_content);
    value.into()
}

/// Returns the `Record` in a record row, without copying it.
pub(crate) fn slice_record(mut value: Bytes) -> StorageResult<EncodedRecord> {
    if value.len() < RECORD_HEADER_BYTES {
        return Err(describe_truncation("record row", &value));
    }
    bytes::Buf::advance(&mut value, RECORD_HEADER_BYTES);
    Ok(value)
}

/// A record row or a history row, decoded up to its content.
pub(crate) struct RecordRow<'a> {
    pub uuid: Uuid,
    pub digest: RequestDigest,
    /// The whole row.
    pub value: &'a [u8],
    pub stamp: RecordStamp,
    encoded_content: &'a [u8],
}

impl<'a> RecordRow<'a> {
    pub fn decode(value: &'a [u8]) -> StorageResult<RecordRow<'a>> {
        let describe_error = || describe_truncation("record row", value);
        let (uuid, remainder) = value.split_first_chunk().ok_or_else(describe_error)?;
        let (digest, remainder) = remainder.split_first_chunk().ok_or_else(describe_error)?;
        let (stamp, encoded_content) = codec::decode_prefix(remainder)?;
        Ok(RecordRow { uuid: Uuid::from_bytes(*uuid), digest: *digest, value, stamp, encoded_content })
    }

    /// Returns the outcome of the put that wrote the record.
    pub fn get_outcome(&self) -> StoredOutcome {
        StoredOutcome { outcome: self.stamp.get_outcome(), digest: Some(self.digest) }
    }

    pub fn is_delete_marker(&self) -> bool {
        self.encoded_content.is_empty()
    }

    pub fn is_imported(&self) -> bool {
        self.digest[0] & 1 == 1
    }

    pub fn decode_content(&self) -> StorageResult<ObjectContent> {
        Ok(codec::decode(self.encoded_content)?)
    }

    pub fn decode_size_and_checksum(&self) -> StorageResult<(u64, HexBytes)> {
        Ok(codec::decode_prefix(self.encoded_content)?.0)
    }

    pub fn decode_locations(&self) -> StorageResult<Vec<Location>> {
        if self.is_delete_marker() {
            return Ok(Vec::new());
        }
        let ((_size, _checksum, locations), _): ((u64, HexBytes, _), _) =
            codec::decode_prefix(self.encoded_content)?;
        Ok(locations)
    }
}

fn describe_truncation(name: &str, bytes: &[u8]) -> StorageError {
    StorageError::Corruption(format!("{name} is truncated to {} bytes", bytes.len()))
}
