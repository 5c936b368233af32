//! The keys and values of an object shard's rows.
//!
//! | Family | Key | Value |
//! |---|---|---|
//! | [`RECORD_FAMILY`] | position | packed `Record`, request UUID and digest |
//! | [`OUTCOME_FAMILY`] | position, `0x00`, UUID | [`StoredOutcome`] |
//! | [`OUTCOME_FAMILY`] | position, `0x00`, `0xFE`, UUID of a committed import | an aborted [`StoredOutcome`] |
//! | [`OUTCOME_FAMILY`] | position, `0x00`, `0xFF`, ID | an aborted [`StoredOutcome`], `ImportTombstone` |
//! | [`GARBAGE_FAMILY`] | position, `0x00`, UUID | [`StoredOutcome`], [`Garbage`] |
//! | [`VERSION_FAMILY`] | position, `0x00`, inverted version | as a record; a delete marker has no content |
//! | [`UPLOAD_FAMILY`] | position, `0x00`, upload ID | `UploadRow` |
//! | [`PART_FAMILY`] | position, `0x00`, upload ID, part number | `Part` |
//!
//! The outcome of an unexpired request ID is in one of the first three families. Rows with garbage outlive their outcome, so they have a
//! family of their own that the sweep never reads.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zonemeta_protocol::{KeySuffix, Location, Part, Position, Timestamp, Uuid, WriteOutcome, codec};
use zonemeta_storage::{RowReader, ScanStep, StorageError, StorageResult};

use crate::digest::RequestDigest;

pub const RECORD_FAMILY: u8 = 2;
pub const OUTCOME_FAMILY: u8 = 3;
pub const GARBAGE_FAMILY: u8 = 4;
pub const VERSION_FAMILY: u8 = 5;
pub const UPLOAD_FAMILY: u8 = 6;
/// The status and the tombstone retention of a bucket, keyed by the first position of each of its stripes in the shard.
pub const BUCKET_FAMILY: u8 = 7;
pub const PART_FAMILY: u8 = 8;

const UUID_BYTES: usize = 16;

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
    /// Of the bucket. It is part of the stored format, and is not read.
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

/// Returns a UUID for the upper part of the garbage row `uuid`, with the same time. No request ID and no result of
/// [`derive_garbage_uuid`] equals it, and it is higher unless the row has been divided thousands of times.
pub(crate) fn derive_following_uuid(uuid: Uuid, unique_value: &impl Serialize) -> Uuid {
    const FIRST_NUMBER: u16 = 0x9000;
    let high_bits = uuid.as_u64_pair().0;
    let number = (high_bits as u16).saturating_add(1).max(FIRST_NUMBER);
    Uuid::from_u64_pair(
        high_bits >> u16::BITS << u16::BITS | u64::from(number),
        codec::compute_digest(&(uuid, unique_value)),
    )
}

/// Returns the version that a lifecycle rule has expired with the write `uuid`, or `None` for any other write.
pub(crate) fn find_expired_version(uuid: Uuid) -> Option<u64> {
    (!is_request_uuid(uuid)).then(|| uuid.as_u64_pair().1 & zonemeta_protocol::limits::MAX_INTEGER)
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

/// Returns [`Garbage::superseded_at_ms`] without decoding the locations.
pub(crate) fn decode_garbage_time_ms(value: &[u8]) -> StorageResult<u64> {
    Ok(codec::decode_prefix::<(StoredOutcome, u64)>(value)?.0.1)
}

pub(crate) fn decode_outcome_key_uuid(key: &[u8]) -> StorageResult<Uuid> {
    let uuid = key.last_chunk().ok_or_else(|| {
        StorageError::Undecodable(format!("outcome row key is truncated to {} bytes", key.len()))
    })?;
    Ok(Uuid::from_bytes(*uuid))
}

/// Decodes a row of [`OUTCOME_FAMILY`] or [`GARBAGE_FAMILY`].
pub(crate) fn decode_outcome(value: &[u8]) -> StorageResult<StoredOutcome> {
    Ok(codec::decode_prefix(value)?.0)
}
