//! The keys and values of an object shard's rows.
//!
//! | Family | Key | Value |
//! |---|---|---|
//! | [`RECORD_FAMILY`] | position | request UUID, request digest, `Record` |
//! | [`OUTCOME_FAMILY`] | position, `0x00`, UUID | [`StoredOutcome`] |
//! | [`GARBAGE_FAMILY`] | position, `0x00`, UUID | [`StoredOutcome`], [`Garbage`] |
//!
//! A request ID is in at most one of the three. Rows with garbage outlive their outcome, so they have a
//! family of their own that the sweep never reads.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zonemeta_protocol::{EncodedRecord, HexBytes, Location, Position, Timestamp, Uuid, WriteOutcome, codec};
use zonemeta_storage::{StorageError, StorageResult};

pub const RECORD_FAMILY: u8 = 2;
pub const OUTCOME_FAMILY: u8 = 3;
pub const GARBAGE_FAMILY: u8 = 4;
/// The status of a bucket, keyed by the first position of each of its stripes in the shard.
pub const BUCKET_FAMILY: u8 = 7;

const UUID_BYTES: usize = 16;
const RECORD_HEADER_BYTES: usize = UUID_BYTES + size_of::<RequestDigest>();

/// A hash of a write's condition and mutation.
pub type RequestDigest = [u8; 8];

/// Typical keys need no allocation.
pub(crate) type RowKey = SmallVec<[u8; 128]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredOutcome {
    pub outcome: WriteOutcome,
    /// `None` for a fence, which has not seen the write.
    pub digest: Option<RequestDigest>,
}

/// The locations that a superseded record referenced and its replacement does not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Garbage {
    /// In shard time.
    pub superseded_at_ms: u64,
    pub locations: Vec<Location>,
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

pub(crate) fn decode_outcome_key_uuid(key: &[u8]) -> StorageResult<Uuid> {
    let uuid = key.last_chunk().ok_or_else(|| describe_truncation("outcome row key", key))?;
    Ok(Uuid::from_bytes(*uuid))
}

/// Decodes a row of [`OUTCOME_FAMILY`] or [`GARBAGE_FAMILY`].
pub(crate) fn decode_outcome(value: &[u8]) -> StorageResult<StoredOutcome> {
    Ok(codec::decode_prefix(value)?.0)
}

/// The leading fields of an encoded `Record`.
#[derive(Serialize, Deserialize)]
pub(crate) struct RecordStamp {
    pub version: u64,
    pub revision: u64,
    pub modified_at: Timestamp,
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

/// A record row, decoded up to its content.
pub(crate) struct RecordRow<'a> {
    pub uuid: Uuid,
    digest: RequestDigest,
    pub stamp: RecordStamp,
    encoded_content: &'a [u8],
}

impl<'a> RecordRow<'a> {
    pub fn decode(value: &'a [u8]) -> StorageResult<RecordRow<'a>> {
        let describe_error = || describe_truncation("record row", value);
        let (uuid, remainder) = value.split_first_chunk().ok_or_else(describe_error)?;
        let (digest, remainder) = remainder.split_first_chunk().ok_or_else(describe_error)?;
        let (stamp, encoded_content) = codec::decode_prefix(remainder)?;
        Ok(RecordRow { uuid: Uuid::from_bytes(*uuid), digest: *digest, stamp, encoded_content })
    }

    /// Returns the outcome of the put that wrote the record.
    pub fn get_outcome(&self) -> StoredOutcome {
        let RecordStamp { version, revision, .. } = self.stamp;
        StoredOutcome { outcome: WriteOutcome::Committed { version, revision }, digest: Some(self.digest) }
    }

    pub fn decode_size_and_checksum(&self) -> StorageResult<(u64, HexBytes)> {
        Ok(codec::decode_prefix(self.encoded_content)?.0)
    }

    pub fn decode_locations(&self) -> StorageResult<Vec<Location>> {
        let ((_size, _checksum, locations), _): ((u64, HexBytes, _), _) =
            codec::decode_prefix(self.encoded_content)?;
        Ok(locations)
    }
}

fn describe_truncation(name: &str, bytes: &[u8]) -> StorageError {
    StorageError::Corruption(format!("{name} is truncated to {} bytes", bytes.len()))
}
