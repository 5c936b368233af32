//! Merges adjacent runs of a key range into one table.

mod policy;

use std::sync::Arc;

use zonemeta_storage::StorageResult;

pub use self::policy::{compute_merge_pressure, plan_merge, plan_range_merge};
use crate::cursor::MergeCursor;
use crate::keys::{Bounds, KeyRange};
use crate::layout::{Run, sum_run_bytes};
use crate::store::Store;
use crate::table::{TableCursor, TableWriter};
use crate::{CHUNK_BYTES, EngineOptions, Pace};

/// Reading a row that the merge drops is charged as a write of this size, so that such work is paced too.
const DROPPED_ROW_COST_BYTES: usize = 64;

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

/// Adjacent parts, in key order.
pub struct Merge(pub Vec<MergePart>);

impl Merge {
    pub fn get_bounds(&self) -> Bounds<'_> {
        Bounds { start: &self.0[0].range.start, end: self.0[self.0.len() - 1].range.end.as_deref() }
    }

    /// No other merge overlaps this one.
    pub fn run(&self, store: &Store, pace: &mut Pace<'_>) -> StorageResult<()> {
        let mut writer = TableWriter::new(store);
        for part in &self.0 {
            part.write_rows(store, &mut writer, pace)?;
        }
        let output = writer.finish_table(pace)?.map(Arc::new);
        store.edit_layout(output.as_ref(), false, |layout| {
            for MergePart { range, inputs, garbage_bytes, .. } in &self.0 {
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
    fn write_rows(
        &self,
        store: &Store,
        writer: &mut TableWriter<'_>,
        pace: &mut Pace<'_>,
    ) -> StorageResult<()> {
        let Bounds { start, end } = self.range.get_bounds();
        let mut merge = MergeCursor::default();
        for run in &self.inputs {
            merge.add_source(TableCursor::new(&run.table, end, None), start, &[])?;
        }
        let mut dropped_count = 0;
        while let Some((key, value, _)) = merge.get_row() {
            let hash = store.hash_key(key);
            if value.is_some() || self.older_runs.iter().any(|run| run.table.may_contain(hash)) {
                writer.add_row(key, hash, value, pace)?;
            } else {
                dropped_count += 1;
            }
            merge.advance()?;
            dropped_count += std::mem::take(&mut merge.superseded_count);
            if dropped_count * DROPPED_ROW_COST_BYTES >= CHUNK_BYTES {
                pace(CHUNK_BYTES)?;
                dropped_count = 0;
            }
        }
        Ok(())
    }
}

/// Counts consecutive tombstones, which make scans slow until they are merged.
#[derive(Default)]
pub struct TombstoneSpan {
    start: Vec<u8>,
    count: usize,
}

impl TombstoneSpan {
    pub fn add_tombstone(&mut self, key: &[u8]) {
        if self.count == 0 {
            key.clone_into(&mut self.start);
        }
        self.count += 1;
    }

    /// Ends the span before `end`. Returns its range and tombstone count if it is long enough for a merge.
    #[inline]
    pub fn finish_span(&mut self, end: Option<&[u8]>, options: &EngineOptions) -> Option<(KeyRange, usize)> {
        let count = std::mem::take(&mut self.count);
        (count >= options.min_tombstone_span_count)
            .then(|| (Bounds { start: &self.start, end }.to_range(), count))
    }
}
