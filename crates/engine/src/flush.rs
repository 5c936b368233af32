//! Writes the oldest buffer to one table, which becomes the newest run of every partition that it overlaps.

use std::sync::Arc;

use zonemeta_storage::StorageResult;

use crate::Pace;
use crate::buffer::{BufferCursor, WriteBuffer};
use crate::compaction::{TombstoneRange, TombstoneSpan};
use crate::cursor::Cursor;
use crate::keys::{Bounds, KeyRange};
use crate::layout::{Layout, Run};
use crate::store::Store;
use crate::table::TableWriter;

/// One put in this many is looked up in the older filters, to estimate how much it supersedes.
pub const GARBAGE_SAMPLE_INTERVAL: u64 = 16;
/// Beside its key, a tombstone has lengths, a sequence and filter bits.
const TOMBSTONE_OVERHEAD_BYTES: u64 = 8;

struct Flush<'a> {
    store: &'a Store,
    writer: TableWriter<&'a Store>,
    /// Changes from this sequence on keep it, and their tombstone.
    horizon: u64,
    /// The size of those tombstones, without compression.
    retained_bytes: u64,
    /// The start of each partition, with the size of its rows that the buffer supersedes.
    garbage: Vec<(&'a [u8], u64)>,
    tombstone_ranges: Vec<KeyRange>,
}

/// Returns the estimated size of the row with the key hash `hash`, if one of `runs` may have it.
#[inline]
pub fn find_older_row_bytes(runs: &[Run], hash: u64) -> Option<u64> {
    runs.iter().find(|run| run.table.may_contain(hash)).map(|run| run.table.get_mean_row_bytes())
}

/// `buffer` is frozen and the oldest. Flushes do not run concurrently.
pub fn flush_buffer(store: &Store, buffer: &WriteBuffer, pace: &mut Pace<'_>) -> StorageResult<()> {
    let deleted_ranges = buffer.list_deleted_ranges();
    let delete_ranges = |layout: &mut Layout| {
        deleted_ranges.iter().for_each(|(range, _)| layout.delete_range(range.get_bounds()))
    };
    // Concurrent merges add no key, so a key that this layout lacks stays absent.
    let mut older = Layout::clone(&store.get_layout());
    delete_ranges(&mut older);
    let horizon = store.choose_horizon(buffer.get_end_sequence())?;
    let mut flush = Flush {
        store,
        horizon,
        retained_bytes: 0,
        writer: TableWriter::new(store),
        garbage: Vec::new(),
        tombstone_ranges: Vec::new(),
    };
    for (index, partition) in older.get_partitions().iter().enumerate() {
        flush.write_partition(buffer, older.get_bounds(index), &partition.runs, pace)?;
    }
    let table = flush.writer.finish_table(pace)?.map(Arc::new);
    store.edit_layout(table.as_ref(), true, |layout| {
        layout.local_rows.iter_mut().for_each(|rows| Arc::make_mut(rows).apply_buffer(buffer));
        delete_ranges(layout);
        table.iter().for_each(|table| layout.add_newest_table(table, |_| true));
        layout.history.next_sequence = buffer.get_end_sequence();
        layout.history.tombstone_sizes.add_interval(buffer.get_end_sequence(), flush.retained_bytes);
        layout.history.raise_horizon(horizon);
        for (range, sequence) in &deleted_ranges {
            layout.history.add_replaced_range(range.clone(), *sequence);
        }
        flush.garbage.iter().for_each(|&(start, size_bytes)| layout.add_garbage(start, size_bytes));
    });
    for range in flush.tombstone_ranges {
        store.coordinator.request_merge(TombstoneRange { range, source: table.clone() });
    }
    store.save_manifest()
}

impl<'a> Flush<'a> {
    fn write_partition(
        &mut self,
        buffer: &WriteBuffer,
        bounds: Bounds<'a>,
        runs: &[Run],
        pace: &mut Pace<'_>,
    ) -> StorageResult<()> {
        let block_bytes = self.store.options.block_bytes;
        let find_superseded_bytes = |key: &[u8], hash| {
            let table = &runs.iter().find(|run| run.table.may_contain(hash))?.table;
            Some(table.find_large_row_bytes(key, block_bytes).unwrap_or(table.get_mean_row_bytes()))
        };
        // A fixed sample could miss the few hot keys of a partition. Each merge of their versions would then cancel the
        // estimate of other garbage.
        let sample_seed = self.store.hash_key(&buffer.first_sequence.to_le_bytes());
        let (mut span, mut garbage_bytes) = (TombstoneSpan::default(), 0);
        let mut cursor = BufferCursor::new(buffer, u32::MAX, bounds);
        let mut is_on_row = cursor.seek(bounds.start)?;
        while is_on_row {
            let (key, value) = (cursor.get_key(), cursor.get_value());
            let hash = self.store.hash_key(key);
            let sequence = cursor.get_sequence().filter(|&sequence| sequence >= self.horizon);
            if value.is_some() {
                self.finish_span(&mut span, key);
                if value.is_some_and(|value| value.len() > block_bytes) {
                    garbage_bytes += find_superseded_bytes(key, hash).unwrap_or(0);
                } else if (hash ^ sample_seed).is_multiple_of(GARBAGE_SAMPLE_INTERVAL) {
                    garbage_bytes += find_superseded_bytes(key, hash).unwrap_or(0) * GARBAGE_SAMPLE_INTERVAL;
                }
                self.writer.add_row(key, hash, value, sequence, pace)?;
            } else if let Some(row_bytes) = find_superseded_bytes(key, hash).or(sequence.and(Some(0))) {
                // Only a merge frees a retained tombstone, so it must cause one even if it supersedes no row.
                let retained_bytes = sequence.map_or(0, |_| key.len() as u64 + TOMBSTONE_OVERHEAD_BYTES);
                self.retained_bytes += retained_bytes;
                garbage_bytes += row_bytes + retained_bytes;
                span.add_tombstone(key);
                self.writer.add_row(key, hash, None, sequence, pace)?;
            }
            is_on_row = cursor.advance()?;
        }
        let last_key = [cursor.get_key(), &[0]].concat();
        self.finish_span(&mut span, &last_key);
        self.garbage.push((bounds.start, garbage_bytes));
        Ok(())
    }

    #[inline]
    fn finish_span(&mut self, span: &mut TombstoneSpan, end: &[u8]) {
        self.tombstone_ranges.extend(span.finish_span(Some(end), &self.store.options));
    }
}
