//! Finds the key ranges in which tombstones make scans slow. Flushes and scans report candidates, and the merge
//! reads each to see how much of it is worth rewriting.

use std::sync::Arc;

use zonemeta_storage::StorageResult;

use super::{MergePacer, MergePart};
use crate::EngineOptions;
use crate::cursor::{Cursor, MergeCursor};
use crate::keys::{Bounds, KeyRange};
use crate::layout::{Run, sum_run_bytes};
use crate::table::{Access, Table, TableCursor};

/// Each part adds up to two partitions.
const MAX_PART_COUNT: usize = 64;

/// A key range in which a flush or a scan met only tombstones.
pub struct TombstoneRange {
    pub range: KeyRange,
    /// The table of that flush. Older tables may have many live rows between its tombstones.
    pub source: Option<Arc<Table>>,
}

/// Counts consecutive tombstones.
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

    /// Ends the span before `end`. Returns its range if it is long enough for a merge.
    #[inline]
    pub fn finish_span(&mut self, end: Option<&[u8]>, options: &EngineOptions) -> Option<KeyRange> {
        let is_long = std::mem::take(&mut self.count) >= options.min_tombstone_span_count;
        is_long.then(|| Bounds { start: &self.start, end }.to_range())
    }
}

impl MergePart {
    /// Returns the parts of this partition to merge for `request`, which starts inside it.
    pub(super) fn find_deleted_parts(
        &self,
        request: &TombstoneRange,
        options: &EngineOptions,
        pacer: &mut MergePacer<'_, '_>,
    ) -> StorageResult<Vec<MergePart>> {
        let candidate = self.clip_part(self.range.get_bounds().intersect(request.range.get_bounds()));
        let mut ranges = Vec::<KeyRange>::new();
        for range in candidate.find_deleted_ranges(request.source.as_ref(), options, pacer)? {
            // Leaving a few live rows in a partition of their own would cost every scan a seek in each run.
            let estimate_bytes = |bounds: Bounds<'_>| sum_run_bytes(&self.clip_part(bounds).inputs);
            let max_gap_bytes =
                estimate_bytes(range.get_bounds()) / 4 + (2 * self.inputs.len() * options.block_bytes) as u64;
            let gap_start =
                ranges.last().and_then(|previous| previous.end.as_ref()).unwrap_or(&self.range.start);
            let is_last = range.end.as_ref().is_some_and(|end| {
                estimate_bytes(Bounds { start: end, ..self.range.get_bounds() }) <= max_gap_bytes
            });
            let start = if estimate_bytes(Bounds::new(gap_start, &range.start)) <= max_gap_bytes {
                ranges.pop().map_or(self.range.start.clone(), |previous| previous.start)
            } else {
                range.start
            };
            ranges.push(KeyRange { start, end: if is_last { self.range.end.clone() } else { range.end } });
            if is_last {
                break;
            }
        }
        Ok(ranges.iter().map(|range| self.clip_part(range.get_bounds())).collect())
    }

    /// Returns the ranges in which most keys are deleted, so that their merge rewrites fewer rows than it removes.
    /// Reading starts at this part's start, and after live rows at the next tombstone of `source`.
    fn find_deleted_ranges(
        &self,
        source: Option<&Arc<Table>>,
        options: &EngineOptions,
        pacer: &mut MergePacer<'_, '_>,
    ) -> StorageResult<Vec<KeyRange>> {
        let (mut ranges, mut start, mut skip_count) = (Vec::new(), self.range.start.clone(), 0);
        let mut merge = self.merge_inputs(pacer.missed_bytes)?;
        let access = Access::Merge { missed_bytes: pacer.missed_bytes };
        let mut source = source.map(|table| TableCursor::new(table, self.range.end.as_deref(), access));
        while ranges.len() < MAX_PART_COUNT {
            let end = find_deleted_prefix(&mut merge, options, pacer)?;
            // Sparse tombstones cost a logarithmic number of attempts.
            skip_count = if end.is_some() { 0 } else { 2 * skip_count + 1 };
            ranges.extend(end.map(|end| Bounds::new(&start, &end).to_range()));
            let (Some(source), Some((key, ..))) = (&mut source, merge.get_row()) else { break };
            let mut is_on_row = source.seek(key)?;
            for _ in 1..skip_count {
                is_on_row = is_on_row && source.advance()?;
                pacer.count_row()?;
            }
            if !is_on_row {
                break;
            }
            start = source.get_key().to_vec();
            merge.seek(&start)?;
        }
        Ok(ranges)
    }

    fn clip_part(&self, bounds: Bounds<'_>) -> MergePart {
        let inputs = self.inputs.iter().filter_map(|run| Run::new(&run.table, bounds)).collect();
        MergePart { range: bounds.to_range(), inputs, older_runs: Vec::new(), garbage_bytes: None }
    }
}

/// Advances until live keys prevail. Returns the bound up to which deleted keys most outnumber them, unless that
/// surplus is small.
fn find_deleted_prefix(
    merge: &mut MergeCursor<'_>,
    options: &EngineOptions,
    pacer: &mut MergePacer<'_, '_>,
) -> StorageResult<Option<Vec<u8>>> {
    let min_surplus = options.min_tombstone_span_count as isize;
    let (mut surplus, mut max_surplus, mut end) = (0, 0, Vec::new());
    while let Some((key, value, _)) = merge.get_row().filter(|_| surplus + min_surplus >= max_surplus) {
        surplus += if value.is_none() { 1 } else { -1 };
        if surplus > max_surplus {
            max_surplus = surplus;
            key.clone_into(&mut end);
        }
        merge.advance()?;
        pacer.count_row()?;
    }
    end.push(0);
    Ok((max_surplus >= min_surplus).then_some(end))
}
