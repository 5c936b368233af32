//! The log that all shards of a node share: a sequence of atomic batches of opaque records.

mod format;
mod replay;
mod salvage;
mod segments;

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

use self::format::BatchEncoder;
pub use self::salvage::salvage_log;
use self::segments::{MAX_SPARE_SEGMENT_COUNT, SegmentDirectory};
use crate::{BLOCK_BYTES, File, FileSystem, StorageResult};

/// A write that extends a file makes its sync commit the file system's journal. A small batch therefore
/// extends the file by this many zeros, which the following batches overwrite (journal/log.md).
const ZERO_FILL_BYTES: u64 = 128 << 10;
/// Above this size, writing a batch's range twice costs more bytes than a journal commit.
const MAX_ZERO_FILL_BATCH_BYTES: u64 = 32 << 10;

#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// A segment exceeds this size only if its single batch does.
    pub segment_bytes: u64,
}

impl Default for LogOptions {
    fn default() -> LogOptions {
        LogOptions { segment_bytes: 8 << 20 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogPosition {
    /// The number of batches ever synced, and so the sequence of the last one. It survives restarts.
    pub sequence: u64,
    /// The disk space of the batches replayed by [`SharedLog::open`] and appended since, with padding.
    pub total_bytes: u64,
}

pub struct SharedLog {
    segments: SegmentDirectory,
    segment_bytes: u64,
    /// The last segment.
    file: Box<dyn File>,
    write_offset: u64,
    /// Writes below this offset do not extend `file`.
    allocated_bytes: u64,
    position: LogPosition,
    /// The next batch records this sequence as the lowest that replay needs.
    retained_sequence: u64,
    /// The value in the last synced batch. Only segments below it are reused or removed, so that replay
    /// can tell a released segment from a lost one.
    durable_retained_sequence: u64,
    encoder: BatchEncoder,
    has_failed: bool,
}

impl SharedLog {
    /// Visits all retained records in order, and makes them durable before it returns. A torn last batch is
    /// dropped; any other damage to retained batches is [`crate::StorageError::Corruption`].
    pub fn open(
        fs: Arc<dyn FileSystem>,
        directory: &Path,
        options: LogOptions,
        visit_record: &mut dyn FnMut(&[u8]) -> StorageResult<()>,
    ) -> StorageResult<SharedLog> {
        let segments = SegmentDirectory::open(fs, directory)?;
        let replayed = replay::replay_segments(&segments, visit_record)?;
        // Every earlier segment was synced before its successor was named.
        let mut file = segments.open_last_segment()?;
        segments.sync_last_segment(&mut *file)?;
        let sequence = replayed.last_segment.next_sequence - 1;
        Ok(SharedLog {
            segments,
            segment_bytes: options.segment_bytes / BLOCK_BYTES as u64 * BLOCK_BYTES as u64,
            file,
            write_offset: replayed.last_segment.size_bytes,
            allocated_bytes: replayed.last_segment.file_bytes,
            position: LogPosition { sequence, total_bytes: replayed.total_bytes },
            retained_sequence: replayed.retained_sequence,
            durable_retained_sequence: replayed.retained_sequence,
            encoder: BatchEncoder::default(),
            has_failed: false,
        })
    }

    pub fn get_position(&self) -> LogPosition {
        self.position
    }

    /// Appends `records` as one atomic batch, with one write and one sync. After an error the batch may or
    /// may not be replayed, and every later call fails.
    pub fn append(&mut self, records: &[Bytes]) -> StorageResult<LogPosition> {
        if self.has_failed {
            return Err(io::Error::other("an earlier log append failed").into());
        }
        self.write_batch(records).inspect_err(|_| self.has_failed = true)?;
        Ok(self.position)
    }

    /// Allows batches below `sequence` to be dropped, by whole segments. It takes effect with the next batch.
    pub fn release_before(&mut self, sequence: u64) -> StorageResult<()> {
        self.retained_sequence = self.retained_sequence.max(sequence.min(self.position.sequence + 1));
        Ok(())
    }

    fn write_batch(&mut self, records: &[Bytes]) -> io::Result<()> {
        let sequence = self.position.sequence + 1;
        self.encoder.encode_batch(sequence, self.retained_sequence, records);
        let batch_bytes = self.encoder.blocks.len() as u64;
        let released_count = self.segments.count_released(self.durable_retained_sequence);
        let is_segment_full = self.write_offset > 0 && self.write_offset + batch_bytes > self.segment_bytes;
        let has_oversized_spare = self.segments.has_oversized_segment(released_count);
        if has_oversized_spare || !is_segment_full && released_count > MAX_SPARE_SEGMENT_COUNT {
            // One file per batch bounds the latency of an append.
            self.segments.remove_oldest()?;
        }
        if is_segment_full {
            self.rotate_segment(sequence, released_count > 0 && !has_oversized_spare)?;
        }
        if batch_bytes > self.segment_bytes {
            self.segments.mark_last_oversized();
        }
        self.add_zero_fill(batch_bytes);
        self.file.write_at(self.write_offset, &self.encoder.blocks)?;
        if is_segment_full {
            self.segments.sync_last_segment(&mut *self.file)?;
        } else {
            self.file.sync()?;
        }
        self.write_offset += batch_bytes;
        self.position = LogPosition { sequence, total_bytes: self.position.total_bytes + batch_bytes };
        self.durable_retained_sequence = self.retained_sequence;
        Ok(())
    }

    fn rotate_segment(&mut self, first_sequence: u64, has_spare_segment: bool) -> io::Result<()> {
        (self.file, self.allocated_bytes) = if has_spare_segment {
            (self.segments.recycle_oldest(first_sequence)?, self.segment_bytes)
        } else {
            (self.segments.add_segment(first_sequence)?, 0)
        };
        self.write_offset = 0;
        Ok(())
    }

    fn add_zero_fill(&mut self, batch_bytes: u64) {
        let end_offset = self.write_offset + batch_bytes;
        if end_offset > self.allocated_bytes && batch_bytes <= MAX_ZERO_FILL_BATCH_BYTES {
            self.allocated_bytes = (end_offset + ZERO_FILL_BYTES).min(self.segment_bytes).max(end_offset);
            self.encoder.blocks.resize((self.allocated_bytes - self.write_offset) as usize, 0);
        }
    }
}
