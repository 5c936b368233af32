//! Finds the key ranges in which tombstones make scans slow. Flushes and scans report candidates, and the merge
//! reads each to see how much of it is worth rewriting.

use zonemeta_storage::StorageResult;

use super::{MergePacer, MergePart};
use crate::EngineOptions;
use crate::keys::{Bounds, KeyRange};
use crate::layout::Run;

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
    /// Ends the range where deleted keys most outnumber the others. The merge therefore rewrites fewer rows than it
    /// removes. Returns `None` if the surplus is too small anywhere.
    pub(super) fn narrow_to_deleted_keys(
        self,
        options: &EngineOptions,
        pacer: &mut MergePacer<'_, '_>,
    ) -> StorageResult<Option<MergePart>> {
        let min_surplus = options.min_tombstone_span_count as isize;
        let (mut surplus, mut max_surplus, mut end) = (0, 0, Vec::new());
        let mut merge = self.merge_inputs(pacer.missed_bytes)?;
        while let Some((key, value, _)) = merge.get_row().filter(|_| surplus + min_surplus >= max_surplus) {
            surplus += if value.is_none() { 1 } else { -1 };
            if surplus > max_surplus {
                max_surplus = surplus;
                key.clone_into(&mut end);
            }
            merge.advance()?;
            pacer.count_row()?;
        }
        drop(merge);
        end.push(0);
        let range = KeyRange { start: self.range.start, end: Some(end) };
        let inputs = self.inputs.iter().filter_map(|run| Run::new(&run.table, range.get_bounds())).collect();
        Ok((max_surplus >= min_surplus).then_some(MergePart { range, inputs, ..self }))
    }
}
