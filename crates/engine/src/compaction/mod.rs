//! Merges adjacent runs of a key range into one table.

mod pacer;
mod policy;
mod tombstones;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use zonemeta_storage::StorageResult;

use self::pacer::MergePacer;
pub use self::policy::{compute_merge_backlog, compute_merge_pressure, plan_merge, plan_range_merge};
pub use self::tombstones::{TombstoneRange, TombstoneSpan};
use crate::Pace;
use crate::cursor::{Cursor, MergeCursor};
use crate::keys::{Bounds, KeyRange};
use crate::layout::{Run, sum_run_bytes};
use crate::store::Store;
use crate::table::{Access, Table, TableCursor, TableWriter};

/// The part of a merge within one partition.
pub struct MergePart {
    pub range: KeyRange,
    /// Adjacent in the partition's stack, newest first.
    pub inputs: Vec<Run>,
    /// The runs below the inputs. A tombstone stays only if one of them may have its key.
    pub older_runs: Vec<Run>,
    /// The partition's estimate, if the merge removes all its garbage.
    pub garbage_bytes: Option<u64>,
}

pub enum Merge {
    /// In key order. The partitions between two parts stay as they are.
    Parts(Vec<MergePart>),
    /// All runs of a partition, as far as most keys of the range turn out to be deleted.
    Tombstones(MergePart, TombstoneRange),
}

impl Merge {
    pub fn get_bounds(&self) -> Bounds<'_> {
        match self {
            Merge::Parts(parts) => {
                Bounds { start: &parts[0].range.start, ..parts[parts.len() - 1].range.get_bounds() }
            }
            Merge::Tombstones(part, _) => part.range.get_bounds(),
        }
    }

    /// No other merge overlaps this one.
    pub fn run(self, store: &Store, pace: &mut Pace<'_>) -> StorageResult<()> {
        let missed_bytes = Cell::new(0);
        let pacer = &mut MergePacer::new(&missed_bytes, pace);
        let horizon = store.choose_horizon(store.get_layout().history.next_sequence)?;
        let keeps_tombstones = matches!(self, Merge::Parts(_));
        let parts = match self {
            Merge::Parts(parts) => parts,
            Merge::Tombstones(part, request) => part.find_deleted_parts(&request, &store.options, pacer)?,
        };
        if parts.is_empty() {
            return Ok(());
        }
        let mut writer = TableWriter::new(store);
        writer.is_cached = is_output_recent(store, &parts);
        let (mut replaced_ranges, mut shared_blocks) = (Vec::new(), Vec::new());
        let mut empty_ranges = EmptyRanges::default();
        for part in &parts {
            let part = part.omit_empty_inputs(store.options.block_bytes, &mut empty_ranges, &missed_bytes)?;
            shared_blocks.extend(part.list_shared_blocks(store.options.block_bytes, &missed_bytes)?);
            let dropped_sequence = part.write_rows(store, &mut writer, horizon, keeps_tombstones, pacer)?;
            replaced_ranges.extend(dropped_sequence.map(|sequence| (part.range.clone(), sequence)));
        }
        let output = writer.finish_table(&mut |size_bytes| pacer.charge_bytes(size_bytes))?.map(Arc::new);
        store.edit_layout(output.as_ref(), false, |layout| {
            layout.history.raise_horizon(horizon);
            for (range, sequence) in replaced_ranges {
                layout.history.add_replaced_range(range, sequence);
            }
            for MergePart { range, inputs, garbage_bytes, .. } in &parts {
                let output_bytes =
                    output.as_ref().map_or(0, |table| table.estimate_size_bytes(range.get_bounds()));
                let removed_bytes =
                    garbage_bytes.unwrap_or(sum_run_bytes(inputs).saturating_sub(output_bytes));
                layout.replace_runs(range.get_bounds(), inputs, output.as_ref());
                layout.remove_garbage(range.get_bounds(), removed_bytes);
            }
            for SharedBlock { table, fence, merged_bytes } in &shared_blocks {
                layout.add_block_garbage(table, fence, *merged_bytes);
            }
        });
        Ok(())
    }
}

/// Whether the same share of every partition would fit into memory. An older output would evict rows that are read more often.
fn is_output_recent(store: &Store, parts: &[MergePart]) -> bool {
    let input_bytes: u64 = parts.iter().map(|part| sum_run_bytes(&part.inputs)).sum();
    let older_bytes: u64 = parts.iter().map(|part| sum_run_bytes(&part.older_runs)).sum();
    let share = input_bytes as f64 / (input_bytes + older_bytes).max(1) as f64;
    !store.is_beyond_memory()
        || share * store.get_layout().get_size_bytes() as f64 <= store.options.memory_bytes as f64
}

/// A large block that starts in an earlier partition, whose run therefore includes its whole size.
struct SharedBlock {
    table: Arc<Table>,
    fence: Vec<u8>,
    /// The size of the values that the merge takes from the block. Only a merge of that partition frees them.
    merged_bytes: u64,
}

/// By table ID, the keys from the start of an earlier part that the table is known not to have.
type EmptyRanges = BTreeMap<u64, KeyRange>;

impl MergePart {
    /// Returns this part without the inputs that have no row in it, although a large block spans it.
    /// In key order, such a block is read once for all the parts between two of its rows.
    fn omit_empty_inputs(
        &self,
        block_bytes: usize,
        empty_ranges: &mut EmptyRanges,
        missed_bytes: &Cell<usize>,
    ) -> StorageResult<MergePart> {
        let (start, mut inputs) = (&self.range.start, Vec::new());
        for run @ Run { table, .. } in &self.inputs {
            let Some(block_range) = table.find_large_block_across(start, block_bytes) else {
                inputs.push(run.clone());
                continue;
            };
            if empty_ranges.get(&table.get_id()).is_none_or(|range| !range.get_bounds().contains(start)) {
                let access = Access::Merge { missed_bytes };
                let mut cursor = TableCursor::new(table, block_range.end.as_deref(), access);
                let end = if cursor.seek(start)? {
                    Some(cursor.get_key().to_vec())
                } else {
                    block_range.end.clone()
                };
                empty_ranges.insert(table.get_id(), KeyRange { start: start.clone(), end });
            }
            let next_key = empty_ranges[&table.get_id()].end.as_ref();
            inputs
                .extend(next_key.filter(|key| self.range.get_bounds().ends_after(key)).map(|_| run.clone()));
        }
        Ok(MergePart { range: self.range.clone(), inputs, older_runs: self.older_runs.clone(), ..*self })
    }

    fn list_shared_blocks(
        &self,
        block_bytes: usize,
        missed_bytes: &Cell<usize>,
    ) -> StorageResult<Vec<SharedBlock>> {
        let mut blocks = Vec::new();
        for Run { table, .. } in &self.inputs {
            let Some(range) = table.find_large_block_across(&self.range.start, block_bytes) else { continue };
            let bounds = range.get_bounds().intersect(self.range.get_bounds());
            let mut cursor = TableCursor::new(table, bounds.end, Access::Merge { missed_bytes });
            let (mut is_on_row, mut merged_bytes) = (cursor.seek(bounds.start)?, 0);
            while is_on_row {
                merged_bytes += cursor.get_value().map_or(0, <[u8]>::len) as u64;
                is_on_row = cursor.advance()?;
            }
            let stored_bytes = table.estimate_size_bytes(bounds);
            blocks.push(SharedBlock {
                table: table.clone(),
                fence: range.start,
                merged_bytes: merged_bytes.min(stored_bytes),
            });
        }
        Ok(blocks)
    }

    fn merge_inputs<'a>(&'a self, missed_bytes: &'a Cell<usize>) -> StorageResult<MergeCursor<'a>> {
        let (mut merge, Bounds { start, end }) = (MergeCursor::default(), self.range.get_bounds());
        for run in &self.inputs {
            merge.add_source(
                TableCursor::new(&run.table, end, Access::Merge { missed_bytes }),
                start,
                &[],
            )?;
        }
        Ok(merge)
    }

    /// Unless it `keeps_tombstones` from `horizon` on for exports, returns the latest sequence of those dropped.
    fn write_rows(
        &self,
        store: &Store,
        writer: &mut TableWriter<&Store>,
        horizon: u64,
        keeps_tombstones: bool,
        pacer: &mut MergePacer<'_, '_>,
    ) -> StorageResult<Option<u64>> {
        let (mut merge, mut dropped_sequence) = (self.merge_inputs(pacer.missed_bytes)?, None);
        while let Some((key, value, _)) = merge.get_row() {
            let hash = store.hash_key(key);
            let sequence = merge.get_sequence().filter(|&sequence| sequence >= horizon);
            if value.is_some()
                || (keeps_tombstones && sequence.is_some())
                || self.older_runs.iter().any(|run| run.table.may_contain(hash))
            {
                writer
                    .add_row(key, hash, value, sequence, &mut |size_bytes| pacer.charge_bytes(size_bytes))?;
            } else {
                dropped_sequence = dropped_sequence.max(sequence);
            }
            merge.advance()?;
            pacer.count_row()?;
        }
        Ok(dropped_sequence)
    }
}
