//! Reads of versions. A write moves a version between two families, so each read needs a snapshot.

use bytes::Bytes;
use zonemeta_protocol::{
    BucketId, EncodedRecord, ListEntry, ObjectContent, ObjectVersion, Position, Record, RecordStamp, Reply,
    ScanRequest, ScanResponse, decode_key, encode_key,
};
use zonemeta_storage::{RowReader, StorageError, StorageResult};

use crate::record_row::{RecordRow, decode_row, slice_record};
use crate::rows::{self, RECORD_FAMILY, VERSION_FAMILY};
use crate::scan::{find_common_prefix_length, scan_family};

/// Returns `None` for a delete marker.
pub(crate) fn read_version(
    reader: &dyn RowReader,
    position: &Position,
    version: u64,
) -> StorageResult<Option<EncodedRecord>> {
    for key in
        [rows::encode_position_key(RECORD_FAMILY, position), rows::encode_version_key(position, version)]
    {
        let Some(value) = reader.get(&key)? else { continue };
        let row = RecordRow::decode(&value)?;
        if row.packed.stamp.version == version && !row.packed.is_delete_marker() {
            return slice_record(value).map(Some);
        }
    }
    Ok(None)
}

/// `version` defaults to the latest.
pub(crate) fn read_record_or_marker(
    reader: &dyn RowReader,
    position: &Position,
    version: Option<u64>,
) -> StorageResult<Reply> {
    let latest = read_latest_row(reader, position)?;
    let latest_version = decode_row(latest.as_ref())?.map(|row| row.packed.stamp.version);
    let older_version = version.filter(|&version| Some(version) != latest_version);
    let value = match older_version {
        Some(version) => reader.get(&rows::encode_version_key(position, version))?,
        None => latest,
    };
    match value {
        Some(value) if RecordRow::decode(&value)?.packed.is_delete_marker() => {
            let key = position
                .split()
                .and_then(|(_, _, key)| decode_key(key))
                .expect("validation has checked the key");
            let marker = decode_version(key, &value, true)?;
            Ok(Reply::DeleteMarker(Box::new(ObjectVersion { is_latest: older_version.is_none(), ..marker })))
        }
        value => value.map(slice_record).transpose().map(Reply::Record),
    }
}

/// Returns the key's record, or else its delete marker. A key has neither, but older versions, once a recovery has erased a
/// damaged block.
pub(crate) fn read_latest_row(reader: &dyn RowReader, position: &Position) -> StorageResult<Option<Bytes>> {
    match reader.get(&rows::encode_position_key(RECORD_FAMILY, position))? {
        None => {
            let newest = rows::read_newest_versions(reader, position, 1)?.pop();
            let is_marker = decode_row(newest.as_ref())?.is_some_and(|row| row.packed.is_delete_marker());
            Ok(newest.filter(|_| is_marker))
        }
        record => Ok(record),
    }
}

/// Merges the current records and the history, up to the lower of the bounds that their scans reach.
pub(crate) fn scan_versions(
    reader: &dyn RowReader,
    request: &ScanRequest,
    shard_end: &Position,
    include_content: bool,
) -> StorageResult<ScanResponse> {
    let build_entry =
        |key, _: &[u8], value: &[u8]| build_version_entry(key, value, include_content).map(Some);
    let current = scan_family(reader, RECORD_FAMILY, request, shard_end, build_entry)?;
    let history = scan_family(reader, VERSION_FAMILY, request, shard_end, build_entry)?;
    let mut entries = read_leading_entries(reader, request, include_content)?;
    entries.extend(current.entries);
    for entry in &mut entries {
        if let ListEntry::Version(version) = entry {
            version.is_latest = true;
        }
    }
    entries.extend(history.entries);
    entries.sort_by(|left, right| left.get_order().cmp(&right.get_order()));
    entries.dedup_by(|left, right| left.get_order() == right.get_order());
    let (slot, bucket_id, start) =
        request.range.start.split().expect("validation rejects truncated positions");
    for key_entries in entries.chunk_by_mut(|left, right| left.get_key() == right.get_key()) {
        if let ListEntry::Version(version) = &mut key_entries[0] {
            version.is_latest |= version.is_delete_marker && start <= &encode_key(&version.key)[..];
        }
    }
    let mut reached = current.reached.min(history.reached);
    let build_position = |bound: &[u8]| Position::new(slot, bucket_id, bound);
    entries.retain(|entry| {
        let bound = entry.build_start();
        (entry.get_suffix().is_none() || start <= &bound[..]) && build_position(&bound) < reached
    });
    if let Some(ListEntry::CommonPrefix(prefix)) = entries.last() {
        let prefix_end = build_position(&[&encode_key(prefix)[..], &[0xFF]].concat());
        reached = reached.max(prefix_end).min(request.range.end.clone());
    }
    Ok(ScanResponse { entries, reached, is_size_limited: current.is_size_limited || history.is_size_limited })
}

/// For a scan that starts within the versions of a key, returns the key's newest version. The row of a current
/// record precedes the start even if its version does not, and only the newest version is the latest.
fn read_leading_entries(
    reader: &dyn RowReader,
    request: &ScanRequest,
    include_content: bool,
) -> StorageResult<Vec<ListEntry>> {
    let (slot, bucket_id, start) =
        request.range.start.split().expect("validation rejects truncated positions");
    let key = start.iter().position(|&byte| byte == 0).and_then(|length| decode_key(&start[..length]));
    let Some(key) = key else { return Ok(Vec::new()) };
    let position = Position::new(slot, bucket_id, &encode_key(&key));
    let value = read_latest_row(reader, &position)?;
    let entries = value.map(|value| match find_common_prefix_length(request, &key) {
        Some(length) => Ok(ListEntry::CommonPrefix(key[..length].into())),
        None => build_version_entry(key, &value, include_content),
    });
    entries.into_iter().collect()
}

fn build_version_entry(key: String, value: &[u8], include_content: bool) -> StorageResult<ListEntry> {
    decode_version(key, value, include_content).map(|version| ListEntry::Version(Box::new(version)))
}

/// Decodes a row of [`RECORD_FAMILY`] or [`VERSION_FAMILY`]. Only the former count as the latest version.
pub fn decode_version_row(row_key: &[u8], value: &[u8]) -> StorageResult<(BucketId, ObjectVersion)> {
    let position = Position(row_key[1..].to_vec().into());
    let name = position.split().and_then(|(_, bucket_id, remainder)| {
        Some((bucket_id, decode_key(remainder.split(|&byte| byte == 0).next()?)?))
    });
    let (bucket_id, key) =
        name.ok_or_else(|| StorageError::Undecodable(format!("the row key {row_key:?} is malformed")))?;
    Ok((
        bucket_id,
        ObjectVersion { is_latest: row_key[0] == RECORD_FAMILY, ..decode_version(key, value, true)? },
    ))
}

fn decode_version(key: String, value: &[u8], include_content: bool) -> StorageResult<ObjectVersion> {
    let row = RecordRow::decode(value)?;
    let content = if include_content {
        row.packed.decode_content()?
    } else {
        let (size, checksum) = row.packed.decode_size_and_checksum()?;
        ObjectContent { size, checksum, ..ObjectContent::default() }
    };
    let RecordStamp { version, revision, modified_at } = row.packed.stamp;
    Ok(ObjectVersion {
        key,
        is_latest: false,
        is_delete_marker: row.packed.is_delete_marker(),
        has_content: include_content,
        record: Record { version, revision, modified_at, content },
        relocated_bytes: Bytes::copy_from_slice(if include_content { row.relocated_bytes } else { &[] }),
    })
}
