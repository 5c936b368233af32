//! Reads what is left of a damaged log.

use std::path::Path;
use std::sync::Arc;

use super::format;
use super::segments::SegmentDirectory;
use crate::{BLOCK_BYTES, FileSystem, StorageResult};

/// Visits the records of every intact batch in order, released ones included. `None` stands for lost batches.
pub fn salvage_log(
    fs: Arc<dyn FileSystem>,
    directory: &Path,
    mut visit_record: impl FnMut(Option<&[u8]>) -> StorageResult<()>,
) -> StorageResult<()> {
    let segments = SegmentDirectory::open(fs, directory)?;
    let (mut next_sequence, mut payload) = (segments.get_first_sequences()[0], Vec::new());
    for &first_sequence in segments.get_first_sequences() {
        let Ok(contents) = segments.read_segment(first_sequence) else {
            visit_record(None)?;
            continue;
        };
        let mut offset = 0;
        while offset < contents.len() {
            // Lower sequences predate the recycling of the file.
            let header = format::decode_batch(&contents[offset..], &mut payload)?
                .filter(|header| header.sequence >= next_sequence.max(first_sequence));
            offset += header.as_ref().map_or(1, |header| header.block_count as usize) * BLOCK_BYTES;
            if let Some(header) = header {
                if header.sequence > next_sequence {
                    visit_record(None)?;
                }
                format::visit_records(&payload, &mut |record| visit_record(Some(record)))?;
                next_sequence = header.sequence.saturating_add(1);
            }
        }
    }
    Ok(())
}
