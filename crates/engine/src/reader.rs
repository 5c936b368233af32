//! Lookups and scans of one version.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use zonemeta_storage::{BlockReads, CachedRead, RowVisitor, ScanEnd, ScanStep, StorageResult};

use crate::buffer::BufferCursor;
use crate::compaction::{TombstoneRange, TombstoneSpan};
use crate::cursor::MergeCursor;
use crate::keys::{Bounds, KeyRange};
use crate::layout::Run;
use crate::store::{Store, Version};
use crate::table::{Access, TableCursor, TableRead};

/// A scan that may not block runs on a worker, and gives up this much earlier.
const WORKER_SKIP_DIVISOR: usize = 16;

pub struct Reader<'a> {
    pub store: &'a Store,
    pub version: &'a Version,
    /// Hides the later writes to the version's first buffer.
    pub limit: u32,
    /// `None` if reads may wait for the disk.
    pub block_reads: Option<&'a BlockReads>,
}

impl<'a> Reader<'a> {
    pub fn get_buffer_limit(&self, buffer_index: usize) -> u32 {
        if buffer_index == 0 { self.limit } else { u32::MAX }
    }

    #[inline]
    pub fn find_value(&self, key: &[u8]) -> StorageResult<CachedRead> {
        let Version { buffers, layout } = self.version;
        let hash = self.store.hash_key(key);
        let runs = &layout.get_partitions()[layout.find_partition(key)].runs;
        // The filters' cache misses overlap those of the buffers.
        runs.iter().for_each(|run| run.table.prefetch_filter(hash));
        for (index, buffer) in buffers.iter().enumerate() {
            if let Some(value) = buffer.find_value(key, hash, self.get_buffer_limit(index)) {
                return Ok(CachedRead::Ready(value.map(Bytes::copy_from_slice)));
            }
        }
        for run in runs.iter().filter(|run| run.table.may_contain(hash)) {
            match run.table.find_value(key, hash, &self.store.caches, self.block_reads)? {
                TableRead::Absent => {}
                TableRead::Found(value) => return Ok(CachedRead::Ready(value)),
                TableRead::WouldBlock => return Ok(CachedRead::WouldBlock),
            }
        }
        Ok(CachedRead::Ready(None))
    }

    pub fn read_value(&self, key: &[u8]) -> StorageResult<Option<Bytes>> {
        match self.find_value(key)? {
            CachedRead::Ready(value) => Ok(value),
            CachedRead::WouldBlock => unreachable!("a lookup that may block always ends"),
        }
    }

    /// `runs` are those of the partition that contains `bounds`.
    fn merge_sources(&self, runs: &'a [Run], bounds: Bounds<'a>) -> StorageResult<MergeCursor<'a>> {
        let (mut merge, mut deleted_ranges) = (MergeCursor::default(), Vec::new());
        for (index, buffer) in self.version.buffers.iter().enumerate() {
            let cursor = BufferCursor::new(buffer, self.get_buffer_limit(index), bounds);
            let own_ranges = cursor.list_deleted_ranges();
            merge.add_source(cursor, bounds.start, &deleted_ranges)?;
            deleted_ranges.extend(own_ranges);
        }
        let access = Access::Scan { caches: &self.store.caches, block_reads: self.block_reads };
        let directory_hash = bounds.find_common_directory().map(|directory| self.store.hash_key(directory));
        directory_hash.inspect(|&hash| runs.iter().for_each(|run| run.table.prefetch_filter(hash)));
        let mut result = Ok(());
        // After a run that would block, the others still record their misses.
        for run in runs.iter().filter(|run| directory_hash.is_none_or(|hash| run.table.may_contain(hash))) {
            let cursor = TableCursor::new(&run.table, bounds.end, access);
            result = result.and(merge.add_source(cursor, bounds.start, &deleted_ranges));
        }
        result.and_then(|()| merge.load_current_value()).map(|()| merge)
    }

    /// Returns the buffers' range deletions that overlap `bounds`.
    fn list_deleted_ranges(&self, bounds: Bounds<'_>) -> Vec<KeyRange> {
        let list_ranges = |(index, buffer): (_, &Arc<_>)| {
            BufferCursor::new(buffer, self.get_buffer_limit(index), bounds).list_deleted_ranges()
        };
        self.version.buffers.iter().enumerate().flat_map(list_ranges).collect()
    }

    /// Reads no table inside a deleted range, whose blocks may be damaged.
    pub fn scan_rows(
        &self,
        start: &[u8],
        end: &[u8],
        visitor: &mut RowVisitor<'_>,
    ) -> StorageResult<ScanEnd> {
        let layout = &self.version.layout;
        let mut scan = Scan { reader: self, start, skipped_count: 0, seek_target: Vec::new() };
        let mut position = start.to_vec();
        let deleted_ranges = self.list_deleted_ranges(Bounds::new(start, end));
        while &position[..] < end {
            let index = layout.find_partition(&position);
            let bounds = layout.get_bounds(index).intersect(Bounds::new(&position, end));
            let (bounds, is_deleted) = bounds.find_first_part(&deleted_ranges);
            let runs = if is_deleted { &[] } else { &layout.get_partitions()[index].runs[..] };
            if let Some(scan_end) = scan.visit_rows(self.merge_sources(runs, bounds)?, bounds, visitor)? {
                return Ok(scan_end);
            }
            let reached = bounds.end.unwrap_or(end).max(&scan.seek_target);
            if reached >= end {
                break;
            }
            position = reached.to_vec();
        }
        Ok(ScanEnd::Exhausted)
    }
}

struct Scan<'a> {
    reader: &'a Reader<'a>,
    start: &'a [u8],
    skipped_count: usize,
    /// The visitor's last seek, which may lie beyond the current partition.
    seek_target: Vec<u8>,
}

impl Scan<'_> {
    /// Returns `None` at the end of `bounds`.
    fn visit_rows(
        &mut self,
        mut merge: MergeCursor<'_>,
        bounds: Bounds<'_>,
        visitor: &mut RowVisitor<'_>,
    ) -> StorageResult<Option<ScanEnd>> {
        let Reader { store, version, block_reads, .. } = *self.reader;
        let max_skipped_count =
            store.options.max_skipped_count / if block_reads.is_none() { 1 } else { WORKER_SKIP_DIVISOR };
        let mut span = TombstoneSpan::default();
        while let Some((key, value, source_index)) = merge.get_row() {
            let Some(value) = value else {
                if self.skipped_count + merge.superseded_count >= max_skipped_count && key > self.start {
                    self.report_span(&mut span, Some(key));
                    return Ok(Some(ScanEnd::Incomplete(key.to_vec())));
                }
                self.skipped_count += 1;
                match version.buffers.get(source_index) {
                    Some(buffer) => _ = buffer.skipped_count.fetch_add(1, Ordering::Relaxed),
                    None => span.add_tombstone(key),
                }
                merge.advance()?;
                continue;
            };
            self.report_span(&mut span, Some(key));
            match visitor(key, value) {
                ScanStep::Continue => merge.advance()?,
                ScanStep::Seek(target) => {
                    assert!(&target[..] > key, "seek target {target:?} is not above row {key:?}");
                    self.seek_target = target;
                    if !bounds.ends_after(&self.seek_target) {
                        return Ok(None);
                    }
                    merge.seek(&self.seek_target)?;
                }
                ScanStep::Stop => return Ok(Some(ScanEnd::Stopped)),
            }
        }
        self.report_span(&mut span, bounds.end);
        Ok(None)
    }

    #[inline]
    fn report_span(&self, span: &mut TombstoneSpan, end: Option<&[u8]>) {
        let store = self.reader.store;
        if let Some(range) = span.finish_span(end, &store.options) {
            store.coordinator.request_merge(TombstoneRange { range, source: None });
        }
    }
}
