//! Lists multipart uploads and their parts.

use zonemeta_protocol::{ListEntry, PartPage, Position, ScanRequest, ScanResponse, UploadSummary, codec};
use zonemeta_storage::{RowReader, StorageResult};

use crate::rows::{self, UPLOAD_FAMILY, UploadRow};
use crate::scan::scan_family;

pub(crate) fn scan_uploads(
    reader: &dyn RowReader,
    request: &ScanRequest,
    shard_end: &Position,
) -> StorageResult<ScanResponse> {
    scan_family(reader, UPLOAD_FAMILY, request, shard_end, |key, _, value| {
        let UploadRow { upload_id, created_at, metadata, .. } = codec::decode(value)?;
        Ok(Some(ListEntry::Upload(UploadSummary { key, upload_id, created_at, metadata })))
    })
}

/// Returns `None` if the upload does not exist. The limit on an upload's locations bounds the page's size.
pub(crate) fn read_parts(
    snapshot: &dyn RowReader,
    position: &Position,
    upload_id: u64,
    start_after_part_number: u32,
    max_parts: usize,
) -> StorageResult<Option<PartPage>> {
    if snapshot.get(&rows::encode_upload_key(position, upload_id))?.is_none() {
        return Ok(None);
    }
    let [start, end] = [start_after_part_number.saturating_add(1), u32::MAX]
        .map(|part_number| rows::encode_part_key(position, upload_id, part_number));
    let mut page = PartPage::default();
    rows::visit_rows(snapshot, &start, &end, |_, value| {
        page.is_truncated = page.parts.len() == max_parts;
        if !page.is_truncated {
            page.parts.push(rows::decode_part(value)?);
        }
        Ok(!page.is_truncated)
    })?;
    Ok(Some(page))
}
