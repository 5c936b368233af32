//! Merges the sources of some key ranges into blocks, with all their rows or only the recent changes.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;

use zonemeta_storage::{ExportSpan, RowExport, StorageResult, TableChunk, WorkClass};

use super::ChangeHistory;
use crate::buffer::BufferCursor;
use crate::cursor::MergeCursor;
use crate::keys::Bounds;
use crate::layout::{Layout, Run};
use crate::pacing::finish_slice;
use crate::snapshot::copy_version;
use crate::store::{Store, Version};
use crate::table::{Access, ChunkBuilder, TableCursor};

/// A chunk ends after this many times its size in unchanged rows, which bounds the duration of a read.
const MAX_SKIPPED_CHUNK_COUNT: usize = 4;

/// About 0.3 ms of CPU time.
const SLICE_ROW_COUNT: usize = 512;

pub struct Export {
    store: Arc<Store>,
    /// Once spans are selected, it has one buffer, all of whose rows are exported.
    version: Arc<Version>,
    /// Hides the later writes to the first buffer, until spans are selected.
    limit: u32,
    spans: VecDeque<ExportSpan>,
}

fn get_bounds(span: &ExportSpan) -> Bounds<'_> {
    Bounds::new(&span.start, &span.end)
}

/// Divides `span` into the parts whose changes are known, and those that must be exported in full.
fn divide_span(history: &ChangeHistory, span: &ExportSpan) -> Vec<ExportSpan> {
    let first_sequence = span.first_sequence.filter(|&sequence| sequence >= history.horizon);
    let (mut parts, mut start) = (Vec::new(), span.start.clone());
    let mut add_part = |end: &[u8], first_sequence| {
        let start = std::mem::replace(&mut start, end.to_vec());
        parts.extend((&start[..] < end).then(|| ExportSpan { start, end: end.to_vec(), first_sequence }));
    };
    for replaced in
        first_sequence.iter().flat_map(|&first| history.iter_replaced_parts(get_bounds(span), first))
    {
        add_part(replaced.start, first_sequence);
        add_part(replaced.end.unwrap_or(&span.end), None);
    }
    add_part(&span.end, first_sequence);
    parts
}

/// Iterates over the runs of partition `index` that may have a row of the export.
fn iter_changed_runs(
    layout: &Layout,
    index: usize,
    first_sequence: Option<u64>,
) -> impl Iterator<Item = &Run> {
    let runs = layout.get_partitions()[index].runs.iter();
    runs.filter(move |run| run.table.descriptor.max_sequence >= first_sequence)
}

impl Export {
    pub fn new(store: Arc<Store>) -> Export {
        let version = store.version.load_full();
        Export { limit: version.buffers[0].get_limit(), store, version, spans: VecDeque::new() }
    }

    /// Reads from the first partition of `span` until `chunks` has `max_count`. Returns the key to continue at.
    fn read_partition(
        &self,
        span: &ExportSpan,
        chunk_bytes: usize,
        max_count: usize,
        chunks: &mut Vec<TableChunk>,
    ) -> StorageResult<Vec<u8>> {
        let (layout, missed_bytes) = (&self.version.layout, Cell::new(0));
        let index = layout.find_partition(&span.start);
        let bounds = layout.get_bounds(index).intersect(get_bounds(span));
        let create_cursor = |bounds| BufferCursor::new(&self.version.buffers[0], u32::MAX, bounds);
        let deleted_ranges = create_cursor(bounds).list_deleted_ranges();
        // A repair deletes the range of a damaged block, which stays in its table until the next flush.
        let (bounds, is_deleted) = bounds.find_first_part(&deleted_ranges);
        let mut merge = MergeCursor::default();
        merge.add_source(create_cursor(bounds), bounds.start, &[])?;
        for run in iter_changed_runs(layout, index, span.first_sequence).filter(|_| !is_deleted) {
            let cursor =
                TableCursor::new(&run.table, bounds.end, Access::Merge { missed_bytes: &missed_bytes });
            merge.add_source(cursor, bounds.start, &[])?;
        }
        let mut start = span.start.clone();
        loop {
            let blocks = self.read_blocks(&mut merge, span.first_sequence, chunk_bytes)?.into();
            let next_key = merge.get_row().map(|(key, ..)| key);
            let end = next_key.or(bounds.end).unwrap_or(&span.end).to_vec();
            let is_replacement = span.first_sequence.is_none();
            chunks.push(TableChunk { start, end: end.clone(), is_replacement, blocks });
            if next_key.is_none() || chunks.len() == max_count {
                return Ok(end);
            }
            start = end;
        }
    }

    fn read_blocks(
        &self,
        merge: &mut MergeCursor<'_>,
        first_sequence: Option<u64>,
        chunk_bytes: usize,
    ) -> StorageResult<Vec<u8>> {
        let (mut builder, mut skipped_bytes) = (ChunkBuilder::new(self.store.options.block_bytes), 0);
        let mut row_count = 0;
        while let Some((key, value, _)) = merge.get_row()
            && builder.get_size_bytes() + skipped_bytes / MAX_SKIPPED_CHUNK_COUNT < chunk_bytes
        {
            row_count += 1;
            if row_count % SLICE_ROW_COUNT == 0 {
                finish_slice(WorkClass::Repair, 0.0);
            }
            let is_exported = if first_sequence.is_some() {
                merge.get_sequence() >= first_sequence
            } else {
                value.is_some()
            };
            if is_exported {
                builder.add_row(key, value);
            } else {
                skipped_bytes += key.len() + value.map_or(0, <[u8]>::len);
            }
            merge.advance()?;
        }
        Ok(builder.finish_chunk())
    }
}

impl RowExport for Export {
    /// A transfer outlasts several flushes, so it copies its buffered rows instead of keeping whole buffers.
    fn select_spans(&mut self, spans: Vec<ExportSpan>) -> StorageResult<()> {
        let mut history = self.version.layout.history.clone();
        for (range, sequence) in
            self.version.buffers.iter().rev().flat_map(|buffer| buffer.list_deleted_ranges())
        {
            history.add_replaced_range(range, sequence);
        }
        self.spans = spans.iter().flat_map(|span| divide_span(&history, span)).collect();
        self.version =
            Arc::new(copy_version(&self.store, &self.version, self.limit, self.spans.make_contiguous())?);
        Ok(())
    }

    fn read_chunks(&mut self, chunk_bytes: usize, max_count: usize) -> StorageResult<Vec<TableChunk>> {
        let mut chunks = Vec::new();
        while let Some(mut span) = self.spans.pop_front_if(|_| chunks.len() < max_count) {
            span.start = self.read_partition(&span, chunk_bytes, max_count, &mut chunks)?;
            if span.start < span.end {
                self.spans.push_front(span);
            }
        }
        Ok(chunks)
    }

    fn estimate_remaining_bytes(&self) -> Option<u64> {
        let sizes = self.spans.iter().map(|span| estimate_span_bytes(&self.version, span));
        (!self.spans.is_empty()).then(|| sizes.sum())
    }
}

pub fn estimate_span_bytes(version: &Version, span: &ExportSpan) -> u64 {
    let Version { buffers, layout } = version;
    let mut size_bytes = buffers.iter().map(|buffer| buffer.estimate_size_bytes(get_bounds(span))).sum();
    for index in layout.find_partitions(get_bounds(span)) {
        let bounds = layout.get_bounds(index).intersect(get_bounds(span));
        let first_sequence = span.first_sequence.filter(|&sequence| sequence >= layout.history.horizon);
        let runs = iter_changed_runs(layout, index, first_sequence);
        size_bytes += runs.map(|run| run.table.estimate_size_bytes(bounds)).sum::<u64>();
    }
    size_bytes
}
