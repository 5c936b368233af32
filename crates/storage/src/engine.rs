//! The state engine: an ordered map of rows, shared by all shards of a node.

use std::sync::Arc;

use bytes::Bytes;

use crate::{BlockReads, KeySpan, RowTransfer, StorageResult, WriteBatch};

/// The first byte of the keys of the few rows that no peer can repair. The engine keeps a second copy of them.
pub const LOCAL_ROW_PREFIX: u8 = 0;

/// What a scan does after a row.
pub enum ScanStep {
    Continue,
    /// Continues at the first row at or after this key, which is above the current row's.
    Seek(Vec<u8>),
    Stop,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ScanEnd {
    /// The scan reached its end key.
    Exhausted,
    /// The visitor returned [`ScanStep::Stop`].
    Stopped,
    /// The engine reached its work limit on deleted rows. Every row below this key, which is above the start
    /// key, was visited.
    Incomplete(Vec<u8>),
}

/// Receives each row's key and value.
pub type RowVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> ScanStep + 'a;

/// Reads that may block on the disk, and so never run on a worker.
pub trait RowReader: Send + Sync {
    fn get(&self, key: &[u8]) -> StorageResult<Option<Bytes>>;
    /// Visits the rows in `start..end` in key order, as of one instant.
    fn scan(&self, start: &[u8], end: &[u8], visitor: &mut RowVisitor<'_>) -> StorageResult<ScanEnd>;
    /// Returns whether this is a snapshot that keeps write buffers in memory long after their flush. Never waits for the disk.
    fn is_stale(&self) -> bool {
        false
    }
    /// Returns a snapshot with the same rows in `spans`, which keeps none of the engine's write buffers in memory, or `None`
    /// if this reader keeps none. It copies the buffered rows of `spans`, and is valid only there.
    fn detach_spans(&self, _spans: &[KeySpan]) -> StorageResult<Option<Arc<dyn RowReader>>> {
        Ok(None)
    }

    /// Like [`RowReader::scan`], but continues past the work limit. Returns whether `end` was reached.
    fn scan_fully(&self, start: &[u8], end: &[u8], visitor: &mut RowVisitor<'_>) -> StorageResult<bool> {
        let mut start = start.to_vec();
        loop {
            match self.scan(&start, end, visitor)? {
                ScanEnd::Incomplete(key) => start = key,
                scan_end => return Ok(scan_end == ScanEnd::Exhausted),
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CachedRead {
    Ready(Option<Bytes>),
    /// The answer needs the added [`BlockReads`], or [`RowReader::get`].
    WouldBlock,
}

/// The file with which an engine replaces a damaged manifest. If it is missing, the engine writes it when it opens.
pub const MANIFEST_COPY_NAME: &str = "manifest-copy";

/// The engine has no log. After a crash it holds a prefix of its writes that includes all flushed ones.
pub trait Engine: RowReader + RowTransfer {
    /// Applies `batches` in order, atomically. Never waits for the disk.
    fn write(&self, batches: &[WriteBatch]) -> StorageResult<()>;
    /// Never waits for the disk. It uses the finished reads of `block_reads`, and adds those that it lacks.
    fn get_cached(&self, key: &[u8], block_reads: &BlockReads) -> StorageResult<CachedRead>;
    /// Like [`RowReader::scan`], but never waits for the disk and skips few deleted rows. Returns `None`, possibly
    /// after visiting some rows, if it has added to `block_reads` or only [`RowReader::scan`] can answer.
    fn scan_cached(
        &self,
        start: &[u8],
        end: &[u8],
        block_reads: &BlockReads,
        visitor: &mut RowVisitor<'_>,
    ) -> StorageResult<Option<ScanEnd>>;
    /// Returns whether the engine is still loading its rows into memory after a start.
    fn is_warming_cache(&self) -> bool {
        false
    }
    /// Returns an immutable view of the current rows. Never waits for the disk.
    fn create_snapshot(self: Arc<Self>) -> Arc<dyn RowReader>;
    /// Returns the approximate stored size of the rows in `start..end`, which may include superseded rows.
    /// Takes microseconds, and never waits for the disk.
    fn estimate_size_bytes(&self, start: &[u8], end: &[u8]) -> u64;
    /// Returns the keys whose reads may fail with [`crate::StorageError::DamagedRows`], as far as reads and the
    /// scrubber have found, in key order. Deleting a range ends its damage. Never waits for the disk.
    fn list_damaged_spans(&self) -> Vec<KeySpan> {
        Vec::new()
    }
    /// Returns the rows of a damaged `span` that [`RowReader::get`] still returns, although a scan fails there. It omits the
    /// rest after about `max_bytes`. Blocks.
    fn list_intact_rows(&self, _span: &KeySpan, _max_bytes: usize) -> StorageResult<Vec<(Vec<u8>, Bytes)>> {
        Ok(Vec::new())
    }
    /// Returns false only if a crash would restore no damage that [`Engine::list_damaged_spans`] has stopped listing.
    /// Never waits for the disk.
    fn has_unflushed_repair(&self) -> bool {
        false
    }
    /// Reads the stored blocks of `start..end` from the device, past every cache, and makes their repairs durable.
    /// Fails with [`crate::StorageError::DamagedRows`] if any of those keys is damaged, or would be after a crash.
    fn scrub_span(&self, _start: &[u8], _end: &[u8]) -> StorageResult<()> {
        Ok(())
    }
    /// Returns the free disk space with which merges can always reclaim deleted rows. Never waits for the disk.
    fn estimate_merge_reserve_bytes(&self) -> u64 {
        0
    }
    /// While less than `target_bytes` is free, the engine reclaims space at the cost of more writes.
    fn set_free_space_target(&self, _target_bytes: u64) {}
    /// Blocks until every earlier write is durable, which may have to wait for disk space.
    fn flush(&self) -> StorageResult<()>;
    /// Returns how far background work is behind: 0 for not at all, 1 or more when the node must stop
    /// admitting writes. Fails if background work has failed. Never waits for the disk.
    fn get_write_pressure(&self) -> StorageResult<f64>;
}
