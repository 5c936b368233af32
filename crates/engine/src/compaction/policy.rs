//! Chooses the next merge.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use super::{Merge, MergePart, TombstoneRange};
use crate::EngineOptions;
use crate::keys::{Bounds, KeyRange};
use crate::layout::{Layout, Run, sum_run_bytes};
use crate::space::{SpaceBudget, compute_max_table_bytes};

/// The newest runs are merged once they are this many times the largest of them. A row is therefore rewritten
/// once each time that the engine grows by this factor.
const GROWTH_FACTOR: u64 = 6;
/// Above this count, the highest factor that allows a merge suffices, which bounds the count whatever the sizes.
const MAX_RUN_COUNT: usize = 20;
/// The run count of one partition that adds no write pressure, and the one that stops admission.
const RUN_COUNT_LIMITS: (f64, f64) = (24.0, 64.0);
/// From this count, merges no longer pause for requests. Write pressure delays none yet.
const UNPACED_RUN_COUNT: usize = 36;
/// Superseded rows, and the parts of tables that no run covers, may each take this fraction of the engine.
const GARBAGE_DIVISOR: u64 = 5;
const UNUSED_DIVISOR: u64 = 16;
/// Either may also take this many write buffers, because a small engine's space matters less than its writes.
const MIN_WASTE_BUFFER_COUNT: u64 = 4;
/// While space is low, each may take only this fraction.
const LOW_SPACE_WASTE_DIVISOR: u64 = 100;
/// Snapshots, range deletions and merges of tombstones add partitions. Above this multiple, small ones are merged.
const MAX_PARTITION_COUNT_FACTOR: usize = 4;

struct Planner<'a> {
    layout: &'a Layout,
    options: &'a EngineOptions,
    busy_ranges: &'a [KeyRange],
    space: SpaceBudget,
}

impl Merge {
    /// Bounds the size of the output.
    pub fn sum_input_bytes(&self) -> u64 {
        match self {
            Merge::Parts(parts) => parts.iter().map(|part| sum_run_bytes(&part.inputs)).sum(),
            Merge::Tombstones(part, _) => sum_run_bytes(&part.inputs),
        }
    }
}

/// Returns the most urgent merge outside `busy_ranges` that `space` allows.
pub fn plan_merge(
    layout: &Layout,
    options: &EngineOptions,
    busy_ranges: &[KeyRange],
    space: SpaceBudget,
) -> Option<Merge> {
    let planner = Planner { layout, options, busy_ranges, space };
    let has_room = |merge: &Merge| merge.sum_input_bytes() <= space.spare_bytes;
    let plan_unused_merge = |allowance_bytes| planner.plan_unused_merge(allowance_bytes).filter(has_room);
    // Any other merge frees its inputs only once the partitions that share their tables are merged too.
    if planner.is_space_critical()
        && let Some(merge) = plan_unused_merge(space.spare_bytes / 4)
    {
        return Some(merge);
    }
    // Merges for space go first when waste is twice its allowance, so that tier merges cannot starve them.
    let plan_space_merge = |slack: u64| {
        let allowance_bytes = slack * planner.compute_allowance(UNUSED_DIVISOR);
        // The larger waste goes first. Under continuous deletes, a garbage merge is always due while space is low.
        plan_unused_merge(allowance_bytes.max(planner.sum_garbage_bytes()))
            .or_else(|| planner.plan_garbage_merge(slack).filter(has_room))
            .or_else(|| plan_unused_merge(allowance_bytes))
    };
    // The reverse must not happen either, because write pressure would stop the deletes that free space.
    // Excess partitions go before tier merges, because each flush adds a run to every partition.
    Some(2)
        .filter(|_| !space.is_low || compute_merge_pressure(layout) == 0.0)
        .and_then(plan_space_merge)
        .or_else(|| planner.plan_small_partition_merge().filter(has_room))
        .or_else(|| planner.plan_tier_merge().filter(has_room))
        .or_else(|| plan_space_merge(1))
        .or_else(|| planner.plan_partition_merge().filter(has_room))
        .or_else(|| planner.plan_backlog_merge())
}

/// Returns a merge within the first partition of `request`, and the remainder of `request`.
pub fn plan_range_merge(layout: &Layout, request: TombstoneRange) -> (Merge, Option<TombstoneRange>) {
    let bounds = request.range.get_bounds();
    let index = layout.find_partition(bounds.start);
    let (range, inputs) = (layout.get_bounds(index).to_range(), layout.get_partitions()[index].runs.clone());
    let remainder = range.end.as_ref().map(|start| TombstoneRange {
        range: Bounds { start, end: bounds.end }.to_range(),
        source: request.source.clone(),
    });
    let part = MergePart { range, inputs, older_runs: Vec::new(), garbage_bytes: None };
    (Merge::Tombstones(part, request), remainder)
}

/// Returns the runs of a partition that are newer than any damaged one.
fn get_mergeable_runs(layout: &Layout, index: usize) -> &[Run] {
    let (runs, bounds) = (&layout.get_partitions()[index].runs, layout.get_bounds(index));
    &runs[..runs.iter().take_while(|run| !run.table.has_damage(bounds)).count()]
}

/// Returns the most mergeable runs of any partition.
fn count_max_runs(layout: &Layout) -> f64 {
    let run_count = layout.get_partitions().iter().enumerate().fold(0, |max_count, (index, partition)| {
        if partition.runs.len() > max_count {
            get_mergeable_runs(layout, index).len().max(max_count)
        } else {
            max_count
        }
    });
    run_count as f64
}

pub fn compute_merge_pressure(layout: &Layout) -> f64 {
    let (low, high) = RUN_COUNT_LIMITS;
    ((count_max_runs(layout) - low) / (high - low)).max(0.0)
}

/// Returns 0 while merges keep up, and 1 at [`UNPACED_RUN_COUNT`].
pub fn compute_merge_backlog(layout: &Layout) -> f64 {
    (count_max_runs(layout) - MAX_RUN_COUNT as f64).max(0.0) / (UNPACED_RUN_COUNT - MAX_RUN_COUNT) as f64
}

impl Layout {
    /// Returns the input bytes of the tier merges that are due or running.
    pub fn compute_merge_debt(&self) -> u64 {
        let partitions = (0..self.get_partitions().len()).map(|index| get_mergeable_runs(self, index));
        partitions.map(|runs| sum_run_bytes(&runs[..count_due_runs(runs).unwrap_or(0)])).sum()
    }
}

/// Returns how many of the newest runs are due for a merge.
fn count_due_runs(runs: &[Run]) -> Option<usize> {
    // A backlog of small runs must not cause a merge of the large ones, which would increase the backlog.
    let min_factor = if runs.len() > MAX_RUN_COUNT { 1 } else { GROWTH_FACTOR };
    (min_factor..=GROWTH_FACTOR).rev().find_map(|factor| count_runs_with_growth(runs, factor))
}

/// Returns the most of the newest runs that total `factor` times the largest of them. Factor 1 gives two runs.
fn count_runs_with_growth(runs: &[Run], factor: u64) -> Option<usize> {
    if factor == 1 {
        return Some(2);
    }
    let (mut total_bytes, mut largest_bytes, mut due_count) = (0, 0, None);
    for (index, run) in runs.iter().enumerate() {
        total_bytes += run.size_bytes;
        largest_bytes = largest_bytes.max(run.size_bytes);
        if index > 0 && total_bytes >= largest_bytes * factor {
            due_count = Some(index + 1);
        }
    }
    due_count
}

impl Planner<'_> {
    fn is_busy(&self, index: usize) -> bool {
        self.busy_ranges.iter().any(|range| range.get_bounds().overlaps(self.layout.get_bounds(index)))
    }

    fn is_available(&self, index: usize) -> bool {
        !self.is_busy(index)
            && get_mergeable_runs(self.layout, index).len() == self.layout.get_partitions()[index].runs.len()
    }

    /// Iterates over the index and runs of each partition that is neither damaged nor being merged.
    fn iter_available(&self) -> impl Iterator<Item = (usize, &[Run])> {
        let partitions = self.layout.get_partitions().iter().map(|partition| &partition.runs[..]);
        partitions.enumerate().filter(|&(index, _)| self.is_available(index))
    }

    fn create_part(&self, index: usize, run_indexes: Range<usize>) -> MergePart {
        let partition = &self.layout.get_partitions()[index];
        MergePart {
            range: self.layout.get_bounds(index).to_range(),
            garbage_bytes: (run_indexes.len() == partition.runs.len()).then_some(partition.garbage_bytes),
            older_runs: partition.runs[run_indexes.end..].to_vec(),
            inputs: partition.runs[run_indexes].to_vec(),
        }
    }

    fn create_full_part(&self, index: usize) -> MergePart {
        self.create_part(index, 0..self.layout.get_partitions()[index].runs.len())
    }

    /// Returns a merge of partition `index`, and of its neighbors while the input is within `combined_merge_bytes`.
    /// `select_runs` returns the indexes of the runs to merge in a partition, which may be none, or `None` to
    /// end the merge before that partition.
    fn combine_parts(
        &self,
        index: usize,
        select_runs: impl Fn(usize) -> Option<Range<usize>>,
    ) -> Option<Merge> {
        let mut parts = vec![self.create_part(index, select_runs(index)?)];
        let max_bytes = self.options.combined_merge_bytes.min(self.space.spare_bytes);
        let mut size_bytes = sum_run_bytes(&parts[0].inputs);
        let partitions = self.layout.get_partitions();
        let mut add_parts = |indexes: &mut dyn Iterator<Item = usize>| {
            for index in indexes.take_while(|&index| !self.is_busy(index)) {
                let Some(run_indexes) = select_runs(index) else { break };
                let total_bytes = size_bytes + sum_run_bytes(&partitions[index].runs[run_indexes.clone()]);
                if total_bytes > max_bytes {
                    break;
                }
                size_bytes = total_bytes;
                parts.extend((!run_indexes.is_empty()).then(|| self.create_part(index, run_indexes)));
            }
        };
        add_parts(&mut (index + 1..partitions.len()));
        add_parts(&mut (0..index).rev());
        parts.sort_by(|left, right| left.range.start.cmp(&right.range.start));
        Some(Merge::Parts(parts))
    }

    /// Whether a merge could leave too little space for flushes, or to rewrite a whole table.
    fn is_space_critical(&self) -> bool {
        self.space.is_critical
            || self.space.spare_bytes < 2 * compute_max_table_bytes(self.layout, self.options)
    }

    fn compute_allowance(&self, divisor: u64) -> u64 {
        if self.space.is_low {
            return self.layout.get_size_bytes() / LOW_SPACE_WASTE_DIVISOR;
        }
        (self.layout.get_size_bytes() / divisor)
            .max(MIN_WASTE_BUFFER_COUNT * self.options.buffer_bytes as u64)
    }

    fn plan_tier_merge(&self) -> Option<Merge> {
        let due_partitions = (0..self.layout.get_partitions().len())
            .filter(|&index| !self.is_busy(index))
            .map(|index| (index, get_mergeable_runs(self.layout, index)))
            .filter_map(|(index, runs)| count_due_runs(runs).and(Some((Reverse(runs.len()), index))));
        let (_, index) = due_partitions.min()?;
        self.combine_parts(index, |index| {
            Some(0..count_due_runs(get_mergeable_runs(self.layout, index)).unwrap_or(0))
        })
    }

    /// Merges those of the newest runs that fit into half of the spare space, in a partition that adds write pressure.
    /// Its tier merge may never fit, because the pressure stops the deletes that would free space.
    fn plan_backlog_merge(&self) -> Option<Merge> {
        (0..self.layout.get_partitions().len()).filter(|&index| !self.is_busy(index)).find_map(|index| {
            let (runs, mut size_bytes) = (get_mergeable_runs(self.layout, index), 0);
            let has_room = |run: &&Run| {
                size_bytes += run.size_bytes;
                size_bytes <= self.space.spare_bytes / 2
            };
            let run_count = runs.iter().take_while(has_room).count();
            (runs.len() as f64 > RUN_COUNT_LIMITS.0 && run_count > 1)
                .then(|| Merge::Parts(vec![self.create_part(index, 0..run_count)]))
        })
    }

    fn sum_garbage_bytes(&self) -> u64 {
        self.layout.get_partitions().iter().map(|partition| partition.garbage_bytes).sum()
    }

    /// Merges all runs of the partition with the highest share of superseded rows.
    fn plan_garbage_merge(&self, slack: u64) -> Option<Merge> {
        let partitions = self.layout.get_partitions();
        if self.sum_garbage_bytes() <= slack * self.compute_allowance(GARBAGE_DIVISOR) {
            return None;
        }
        let compute_permille = |index: usize| {
            partitions[index].garbage_bytes * 1000 / sum_run_bytes(&partitions[index].runs).max(1)
        };
        let (index, _) = self.iter_available().max_by_key(|&(index, _)| compute_permille(index))?;
        let divisor = if self.space.is_low { LOW_SPACE_WASTE_DIVISOR } else { GARBAGE_DIVISOR };
        let is_due = |index: usize| compute_permille(index) * divisor >= 1000 && self.is_available(index);
        self.combine_parts(index, |index| is_due(index).then(|| 0..partitions[index].runs.len()))
    }

    /// Rewrites runs of the table that frees the most space per byte written. That includes a run below a damaged one,
    /// because a repair needs the space of the rows that it has replaced.
    fn plan_unused_merge(&self, allowance_bytes: u64) -> Option<Merge> {
        let tables = self.layout.list_tables();
        let count_unused_bytes =
            |total: &Run| total.table.descriptor.data_bytes.saturating_sub(total.size_bytes);
        if tables.values().map(count_unused_bytes).sum::<u64>() <= allowance_bytes {
            return None;
        }
        // The merge of a run reads at least a block.
        let (mut costs, mut damaged_table_ids) = (BTreeMap::<u64, u64>::new(), BTreeSet::new());
        for (index, partition) in self.layout.get_partitions().iter().enumerate() {
            for Run { table, size_bytes } in &partition.runs {
                *costs.entry(table.get_id()).or_default() += size_bytes + self.options.block_bytes as u64;
                damaged_table_ids
                    .extend(table.has_damage(self.layout.get_bounds(index)).then(|| table.get_id()));
            }
        }
        let table = &tables
            .values()
            .filter(|total| !damaged_table_ids.contains(&total.table.get_id()))
            .filter(|total| total.size_bytes <= self.space.spare_bytes && count_unused_bytes(total) > 0)
            .max_by_key(|total| count_unused_bytes(total) * 1000 / costs[&total.table.get_id()])?
            .table;
        // This merge skips no partition. A block that starts in a skipped one would count as unused again.
        let select_runs = |index: usize| {
            let runs = &self.layout.get_partitions()[index].runs;
            let run_index = runs.iter().position(|run| Arc::ptr_eq(&run.table, table))?;
            // Small runs are merged along, because each would otherwise become a file of its own.
            let max_bytes = 2 * runs[run_index].size_bytes + self.options.partition_bytes / 16;
            let end = (run_index + 1..=get_mergeable_runs(self.layout, index).len())
                .rfind(|&end| sum_run_bytes(&runs[..end]) <= max_bytes);
            (!self.is_busy(index)).then(|| end.map_or(run_index..run_index + 1, |end| 0..end))
        };
        (0..self.layout.get_partitions().len()).find_map(|index| self.combine_parts(index, select_runs))
    }

    fn has_excess_partitions(&self) -> bool {
        self.layout.get_partitions().len() > MAX_PARTITION_COUNT_FACTOR * self.options.partition_count
    }

    /// Merges the most adjacent partitions that fit `combined_merge_bytes` into one table, which lets the layout
    /// join them.
    fn plan_small_partition_merge(&self) -> Option<Merge> {
        if !self.has_excess_partitions() {
            return None;
        }
        let partitions = self.layout.get_partitions();
        let max_bytes = self.options.combined_merge_bytes.min(self.options.partition_bytes / 4);
        let (mut longest_indexes, mut start, mut size_bytes) = (0..0, 0, 0);
        for (index, partition) in partitions.iter().enumerate() {
            if !self.is_available(index) {
                (start, size_bytes) = (index + 1, 0);
                continue;
            }
            size_bytes += sum_run_bytes(&partition.runs);
            while size_bytes > max_bytes {
                size_bytes -= sum_run_bytes(&partitions[start].runs);
                start += 1;
            }
            if index + 1 - start > longest_indexes.len() {
                longest_indexes = start..index + 1;
            }
        }
        (longest_indexes.len() > 1)
            .then(|| Merge::Parts(longest_indexes.map(|index| self.create_full_part(index)).collect()))
    }

    /// Merges the smallest two neighbors into one table, which lets the layout join them.
    fn plan_partition_merge(&self) -> Option<Merge> {
        let partitions = self.layout.get_partitions();
        if !self.has_excess_partitions() {
            return None;
        }
        let pairs =
            (1..partitions.len()).filter(|&index| self.is_available(index - 1) && self.is_available(index));
        let sum_pair_bytes = |index: usize| {
            sum_run_bytes(&partitions[index - 1].runs) + sum_run_bytes(&partitions[index].runs)
        };
        let (size_bytes, index) = pairs.map(|index| (sum_pair_bytes(index), index)).min()?;
        (size_bytes <= self.layout.compute_max_partition_bytes(self.options) / 4)
            .then(|| Merge::Parts(vec![self.create_full_part(index - 1), self.create_full_part(index)]))
    }
}
