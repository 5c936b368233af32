//! Merges adjacent runs of a key range into one table.

mod pacer;
mod policy;
mod tombstones;

use std::cell::Cell;
use std::sync::Arc;

use zonemeta_storage::StorageResult;

use self::pacer::MergePacer;
pub use self::policy::{compute_merge_pressure, plan_merge, plan_range_merge};
pub use self::tombstones::{TombstoneRange, TombstoneSpan};
use crate::Pace;
use crate::cursor::MergeCursor;
use crate::keys::{Bounds, KeyRange};
use crate::layout::{Run, sum_run_bytes};
use crate::store::Store;
use crate::table::{Access, TableCursor, TableWriter};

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
    /// Adjacent partitions, in key order.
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
        let parts = match self {
            Merge::Parts(parts) => parts,
            Merge::Tombstones(part, request) => part.find_deleted_parts(&request, &store.options, pacer)?,
        };
        if parts.is_empty() {
            return Ok(());
        }
        let mut writer = TableWriter::new(store);
        for part in &parts {
            part.write_rows(store, &mut writer, pacer)?;
        }
        let output = writer.finish_table(&mut |size_bytes| pacer.charge_bytes(size_bytes))?.map(Arc::new);
        store.edit_layout(output.as_ref(), false, |layout| {
            for MergePart { range, inputs, garbage_bytes, .. } in &parts {
                let output_bytes =
                    output.as_ref().map_or(0, |table| table.estimate_size_bytes(range.get_bounds()));
                let removed_bytes =
                    garbage_bytes.unwrap_or(sum_run_bytes(inputs).saturating_sub(output_bytes));
                layout.replace_runs(range.get_bounds(), inputs, output.as_ref());
                layout.remove_garbage(range.get_bounds(), removed_bytes);
            }
        });
        Ok(())
    }
}

impl MergePart {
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

    fn write_rows(
        &self,
        store: &Store,
        writer: &mut TableWriter<'_>,
        pacer: &mut MergePacer<'_, '_>,
    ) -> StorageResult<()> {
        let mut merge = self.merge_inputs(pacer.missed_bytes)?;
        while let Some((key, value, _)) = merge.get_row() {
            let hash = store.hash_key(key);
            if value.is_some() || self.older_runs.iter().any(|run| run.table.may_contain(hash)) {
                writer.add_row(key, hash, value, &mut |size_bytes| pacer.charge_bytes(size_bytes))?;
            }
            merge.advance()?;
            pacer.count_row()?;
        }
        Ok(())
    }
}
