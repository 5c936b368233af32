//! Reads the segments of a log and tells a torn last batch from corruption.
//!
//! A batch is written, and a segment named, only after the previous batch is synced. Any trace of sequence
//! `n + 1` therefore proves that batch `n` was durable.

use super::format::{self, RecordVisitor};
use super::segments::SegmentDirectory;
use crate::{BLOCK_BYTES, StorageError, StorageResult};

/// The valid prefix of a segment.
pub struct SegmentPrefix {
    pub next_sequence: u64,
    pub size_bytes: u64,
    pub file_bytes: u64,
    /// From the last batch, if there is one.
    pub retained_sequence: Option<u64>,
}

pub struct ReplayedLog {
    pub last_segment: SegmentPrefix,
    pub retained_sequence: u64,
    pub total_bytes: u64,
}

/// Visits the records of the segments that are not released. `segments` is not empty.
pub fn replay_segments(
    segments: &SegmentDirectory,
    visit_record: &mut RecordVisitor<'_>,
) -> StorageResult<ReplayedLog> {
    let retained_sequence = find_retained_sequence(segments)?;
    let first_sequences = segments.get_first_sequences();
    let Some(start_index) = first_sequences.iter().rposition(|&first| first <= retained_sequence) else {
        return Err(StorageError::Corruption(format!(
            "log starts at batch {}, expected at most {retained_sequence}",
            first_sequences[0]
        )));
    };
    let mut last_segment = replay_segment(segments, first_sequences[start_index], visit_record)?;
    let mut total_bytes = last_segment.size_bytes;
    for &first_sequence in &first_sequences[start_index + 1..] {
        if first_sequence != last_segment.next_sequence {
            return Err(StorageError::Corruption(format!(
                "log segment starts at batch {first_sequence}, expected {}",
                last_segment.next_sequence
            )));
        }
        last_segment = replay_segment(segments, first_sequence, visit_record)?;
        total_bytes += last_segment.size_bytes;
    }
    Ok(ReplayedLog { last_segment, retained_sequence, total_bytes })
}

/// Returns the retained sequence of the last complete batch.
fn find_retained_sequence(segments: &SegmentDirectory) -> StorageResult<u64> {
    for &first_sequence in segments.get_first_sequences().iter().rev() {
        if let Some(sequence) = replay_segment(segments, first_sequence, &mut |_| Ok(()))?.retained_sequence {
            return Ok(sequence);
        }
    }
    Ok(1)
}

fn replay_segment(
    segments: &SegmentDirectory,
    first_sequence: u64,
    visit_record: &mut RecordVisitor<'_>,
) -> StorageResult<SegmentPrefix> {
    let contents = segments.read_segment(first_sequence)?;
    let (mut offset, mut next_sequence, mut retained_sequence) = (0, first_sequence, None);
    let mut payload = Vec::new();
    while let Some(header) = format::decode_batch(&contents[offset..], &mut payload)?
        && header.sequence == next_sequence
    {
        format::visit_records(&payload, visit_record)?;
        offset += header.block_count as usize * BLOCK_BYTES;
        next_sequence += 1;
        retained_sequence = Some(header.retained_sequence);
    }
    // Blocks of `next_sequence` are a torn batch; lower sequences predate the recycling of the file.
    for block_bytes in contents[offset..].chunks(BLOCK_BYTES) {
        if let Some(block) = format::decode_block(block_bytes)?
            && block.header.sequence > next_sequence
        {
            return Err(StorageError::Corruption(format!(
                "log batch {next_sequence} at offset {offset} of segment {first_sequence} is damaged, \
                 and batch {} follows it",
                block.header.sequence
            )));
        }
    }
    let (size_bytes, file_bytes) = (offset as u64, contents.len() as u64);
    Ok(SegmentPrefix { next_sequence, size_bytes, file_bytes, retained_sequence })
}
