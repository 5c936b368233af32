//! Keeps flushes and merges within the disk's free space. Work that does not fit waits, and fails nothing.

use std::sync::atomic::Ordering;

use zonemeta_storage::StorageResult;

use crate::EngineOptions;
use crate::layout::Layout;
use crate::store::Store;

/// This fraction of a write buffer is left to the log and the manifest, whose failure stops the node.
const LOG_RESERVE_DIVISOR: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct SpaceBudget {
    /// What new tables may take.
    pub spare_bytes: u64,
    /// Whether free space is below the node's target, so that it matters more than write amplification.
    pub is_low: bool,
    /// Whether it is below four fifths of that target. The node refuses puts below two thirds.
    pub is_nearly_full: bool,
    /// Whether it is below half of that target. The rest belongs to the writes that the node has admitted.
    pub is_critical: bool,
}

pub fn compute_max_table_bytes(layout: &Layout, options: &EngineOptions) -> u64 {
    layout.compute_max_partition_bytes(options).max(options.buffer_bytes as u64)
}

impl Store {
    pub fn measure_space(&self) -> StorageResult<SpaceBudget> {
        let available_bytes = self.fs.get_space(&self.directory)?.available_bytes;
        let target_bytes = self.coordinator.free_space_target.load(Ordering::Relaxed);
        Ok(SpaceBudget {
            spare_bytes: available_bytes
                .saturating_sub((self.options.buffer_bytes / LOG_RESERVE_DIVISOR) as u64),
            is_low: available_bytes < target_bytes,
            is_nearly_full: available_bytes < target_bytes / 5 * 4,
            is_critical: available_bytes < target_bytes / 2,
        })
    }

    /// Requests a flush if the first buffer's tombstones would soon cost scans more than a flush, if its
    /// deletions may free space while it is low, or if it repairs damaged rows.
    pub fn request_early_flush(&self) -> StorageResult<()> {
        let buffer = self.version.load().buffers[0].clone();
        let (key_count, tombstone_count) = buffer.count_rows();
        let has_many_tombstones = tombstone_count >= self.options.min_tombstone_span_count
            && (tombstone_count * 4 >= key_count
                || buffer.skipped_count.load(Ordering::Relaxed) >= key_count * 4);
        let has_deletions = tombstone_count > 0 || !buffer.list_deleted_ranges().is_empty();
        if has_many_tombstones || self.has_buffered_repair() || has_deletions && self.measure_space()?.is_low
        {
            self.request_flush();
        }
        Ok(())
    }
}
