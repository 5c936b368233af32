//! Which tables hold which keys. The key space is cut into *partitions*, each with a stack of *runs*.
//!
//! A run is the part of a table inside the partition. Partitions share tables, so splitting a partition or
//! deleting a range rewrites nothing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use crate::EngineOptions;
use crate::keys::{Bounds, find_floor, get_head};
use crate::local_rows::LocalRows;
use crate::table::Table;
use crate::transfer::{ChangeHistory, Staging};

#[derive(Clone)]
pub struct Run {
    pub table: Arc<Table>,
    pub size_bytes: u64,
}

impl Run {
    /// Returns `None` if `table` certainly has no row in `bounds`.
    pub fn new(table: &Arc<Table>, bounds: Bounds<'_>) -> Option<Run> {
        let size_bytes = table.estimate_share_bytes(bounds);
        (size_bytes > 0).then(|| Run { table: table.clone(), size_bytes })
    }
}

pub fn sum_run_bytes(runs: &[Run]) -> u64 {
    runs.iter().map(|run| run.size_bytes).sum()
}

/// Limits `garbage_bytes` to the size of the blocks that `runs` have in `bounds`. That exceeds the size of the runs if
/// a large row is in a block that starts before `bounds`.
pub fn limit_garbage_bytes(garbage_bytes: u64, runs: &[Run], bounds: Bounds<'_>) -> u64 {
    if garbage_bytes <= sum_run_bytes(runs) {
        return garbage_bytes;
    }
    garbage_bytes.min(runs.iter().map(|run| run.table.estimate_size_bytes(bounds)).sum())
}

#[derive(Clone, Default)]
pub struct Partition {
    /// It ends at the next partition's start.
    pub start: Vec<u8>,
    /// Newest first.
    pub runs: Vec<Run>,
    /// An estimate of the superseded rows' size.
    pub garbage_bytes: u64,
}

#[derive(Clone)]
pub struct Layout {
    /// In key order. The first starts at the empty key.
    partitions: Vec<Partition>,
    heads: Vec<u128>,
    pub history: ChangeHistory,
    /// Received tables that are not installed yet.
    pub stagings: BTreeMap<u64, Arc<Staging>>,
    /// `None` until the tables' rows have been read once.
    pub local_rows: Option<Arc<LocalRows>>,
}

impl Default for Layout {
    fn default() -> Layout {
        Layout::new(vec![Partition::default()])
    }
}

impl Layout {
    pub fn new(partitions: Vec<Partition>) -> Layout {
        let heads = partitions.iter().map(|partition| get_head(&partition.start)).collect();
        Layout {
            heads,
            partitions,
            history: ChangeHistory::default(),
            stagings: BTreeMap::new(),
            local_rows: None,
        }
    }

    pub fn get_partitions(&self) -> &[Partition] {
        &self.partitions
    }

    #[inline]
    pub fn find_partition(&self, key: &[u8]) -> usize {
        find_floor(&self.heads, key, |index| &self.partitions[index].start)
    }

    /// Returns the indexes of the partitions that overlap `bounds`, which is not empty.
    pub fn find_partitions(&self, bounds: Bounds<'_>) -> Range<usize> {
        let end_index = self.partitions.partition_point(|partition| bounds.ends_after(&partition.start));
        self.find_partition(bounds.start)..end_index
    }

    pub fn get_bounds(&self, index: usize) -> Bounds<'_> {
        let end = self.partitions.get(index + 1).map(|next| &next.start[..]);
        Bounds { start: &self.partitions[index].start, end }
    }

    /// Returns a layout in which the other partitions are empty.
    pub fn select_partitions(&self, is_selected: impl Fn(Bounds<'_>) -> bool) -> Layout {
        let mut layout = Layout { stagings: BTreeMap::new(), ..self.clone() };
        for index in (0..self.partitions.len()).filter(|&index| !is_selected(self.get_bounds(index))) {
            layout.partitions[index].runs.clear();
        }
        layout
    }

    pub fn iter_runs(&self) -> impl Iterator<Item = &Run> {
        self.partitions.iter().flat_map(|partition| &partition.runs)
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.iter_runs().map(|run| run.size_bytes).sum()
    }

    pub fn compute_max_partition_bytes(&self, options: &EngineOptions) -> u64 {
        options.partition_bytes.max(self.get_size_bytes() / options.partition_count as u64)
    }

    /// Returns each table by ID, with the total size of its runs.
    pub fn list_tables(&self) -> BTreeMap<u64, Run> {
        let mut tables = BTreeMap::<u64, Run>::new();
        for run in self.iter_runs() {
            let entry = tables.entry(run.table.get_id());
            entry.and_modify(|total| total.size_bytes += run.size_bytes).or_insert_with(|| run.clone());
        }
        tables
    }

    /// Returns the tables of runs and of stagings, by ID.
    pub fn list_stored_tables(&self) -> BTreeMap<u64, Arc<Table>> {
        let staged_tables = self.stagings.values().flat_map(|staging| staging.iter_tables());
        let tables = self.iter_runs().map(|run| &run.table).chain(staged_tables);
        tables.map(|table| (table.get_id(), table.clone())).collect()
    }

    pub fn estimate_size_bytes(&self, bounds: Bounds<'_>) -> u64 {
        let estimate_partition = |index: usize| {
            let (runs, partition_bounds) = (&self.partitions[index].runs, self.get_bounds(index));
            let overlap = bounds.intersect(partition_bounds);
            if (overlap.start, overlap.end) == (partition_bounds.start, partition_bounds.end) {
                return sum_run_bytes(runs);
            }
            runs.iter().map(|run| run.table.estimate_size_bytes(overlap)).sum()
        };
        self.find_partitions(bounds).map(estimate_partition).sum()
    }

    /// Returns the runs of partition `index` that overlap `bounds`, which is inside it.
    fn clip_runs(&self, index: usize, bounds: Bounds<'_>) -> Vec<Run> {
        self.partitions[index].runs.iter().filter_map(|run| Run::new(&run.table, bounds)).collect()
    }

    /// Makes `key` the start of a partition.
    fn split_at(&mut self, key: &[u8]) {
        let index = self.find_partition(key);
        let Bounds { start, end } = self.get_bounds(index);
        if start == key {
            return;
        }
        let Partition { runs, garbage_bytes, .. } = &self.partitions[index];
        let garbage_share = *garbage_bytes as f64 / sum_run_bytes(runs).max(1) as f64;
        let [left, right] = [Bounds::new(start, key), Bounds { start: key, end }].map(|bounds| {
            let runs = self.clip_runs(index, bounds);
            let garbage_bytes = (sum_run_bytes(&runs) as f64 * garbage_share) as u64;
            Partition { start: bounds.start.to_vec(), runs, garbage_bytes }
        });
        self.partitions.splice(index..=index, [left, right]);
        self.heads.insert(index + 1, get_head(key));
    }

    /// Splits partitions at the ends of `bounds`, and returns those inside.
    fn isolate_range(&mut self, bounds: Bounds<'_>) -> Range<usize> {
        bounds.end.into_iter().chain([bounds.start]).for_each(|key| self.split_at(key));
        self.find_partitions(bounds)
    }

    pub fn delete_range(&mut self, bounds: Bounds<'_>) {
        if !bounds.is_empty() && self.estimate_size_bytes(bounds) > 0 {
            for index in self.isolate_range(bounds) {
                self.partitions[index].runs.clear();
                self.partitions[index].garbage_bytes = 0;
            }
        }
    }

    /// `table` has no row in the partitions that `is_selected` rejects.
    pub fn add_newest_table(&mut self, table: &Arc<Table>, is_selected: impl Fn(Bounds<'_>) -> bool) {
        for index in 0..self.partitions.len() {
            let run = Run::new(table, self.get_bounds(index)).filter(|_| is_selected(self.get_bounds(index)));
            self.partitions[index].runs.splice(0..0, run);
        }
    }

    /// Adds to the garbage estimate of the partition that holds `key`.
    pub fn add_garbage(&mut self, key: &[u8], size_bytes: u64) {
        let index = self.find_partition(key);
        self.set_garbage(index, self.partitions[index].garbage_bytes + size_bytes);
    }

    /// Counts `size_bytes` of the block of `table` that starts at `fence` as garbage, if a run still covers that start.
    pub fn add_block_garbage(&mut self, table: &Arc<Table>, fence: &[u8], size_bytes: u64) {
        if self.partitions[self.find_partition(fence)].runs.iter().any(|run| Arc::ptr_eq(&run.table, table)) {
            self.add_garbage(fence, size_bytes);
        }
    }

    fn set_garbage(&mut self, index: usize, size_bytes: u64) {
        self.partitions[index].garbage_bytes =
            limit_garbage_bytes(size_bytes, &self.partitions[index].runs, self.get_bounds(index));
    }

    pub fn remove_garbage(&mut self, bounds: Bounds<'_>, mut size_bytes: u64) {
        for index in self.find_partitions(bounds) {
            let garbage_bytes = self.partitions[index].garbage_bytes;
            let removed_bytes = size_bytes.min(garbage_bytes);
            self.set_garbage(index, garbage_bytes - removed_bytes);
            size_bytes -= removed_bytes;
        }
    }

    /// Replaces adjacent runs by the result of their merge, within `bounds`. A partition that has lost an input
    /// to a range deletion during the merge stays as it is, because the output holds the deleted rows.
    pub fn replace_runs(&mut self, bounds: Bounds<'_>, inputs: &[Run], output: Option<&Arc<Table>>) {
        let is_input = |run: &Run| inputs.iter().any(|input| Arc::ptr_eq(&input.table, &run.table));
        for index in self.isolate_range(bounds) {
            let bounds = self.get_bounds(index);
            let expected_count =
                inputs.iter().filter(|run| run.table.estimate_size_bytes(bounds) > 0).count();
            let output = output.and_then(|table| Run::new(table, bounds));
            let runs = &mut self.partitions[index].runs;
            if let Some(position) = runs.iter().position(is_input)
                && runs.iter().filter(|run| is_input(run)).count() == expected_count
            {
                runs.retain(|run| !is_input(run));
                runs.splice(position..position, output);
            } else if inputs.is_empty() {
                // The output has no row here, but one of its blocks may span the partition, which prevents a join.
                runs.extend(output);
            }
        }
    }

    /// A running merge of `previous` then changes nothing, as after a range deletion.
    pub fn replace_table(&mut self, previous: &Arc<Table>, table: &Arc<Table>) {
        for index in 0..self.partitions.len() {
            let new_run = Run::new(table, self.get_bounds(index));
            let runs = &mut self.partitions[index].runs;
            if let Some(position) = runs.iter().position(|run| Arc::ptr_eq(&run.table, previous)) {
                runs.splice(position..=position, new_run);
            }
        }
    }

    /// Splits the partitions above `max_bytes`, and joins neighbors below half of it where that needs no merge.
    pub fn balance_partitions(&mut self, max_bytes: u64) {
        let mut index = 0;
        while index < self.partitions.len() {
            if let Some(key) = self.find_split_key(index, max_bytes) {
                self.split_at(&key);
            } else {
                index += 1;
            }
        }
        for index in (1..self.partitions.len()).rev() {
            if let Some(runs) = self.join_runs(index - 1, max_bytes / 2) {
                self.heads.remove(index);
                self.partitions[index - 1].garbage_bytes += self.partitions.remove(index).garbage_bytes;
                self.partitions[index - 1].runs = runs;
            }
        }
    }

    fn find_split_key(&self, index: usize, max_bytes: u64) -> Option<Vec<u8>> {
        let runs = Some(&self.partitions[index].runs).filter(|runs| sum_run_bytes(runs) > max_bytes)?;
        let largest = runs.iter().max_by_key(|run| run.size_bytes)?;
        largest.table.find_middle_key(self.get_bounds(index))
    }

    /// Returns the runs of partition `index` and the next one together, if one's stack serves for both: it
    /// contains the other's, and its further tables have no row in the other.
    fn join_runs(&self, index: usize, max_bytes: u64) -> Option<Vec<Run>> {
        let mut pair = [index, index + 1].map(|index| (&self.partitions[index].runs, self.get_bounds(index)));
        let bounds = Bounds { start: pair[0].1.start, end: pair[1].1.end };
        pair.sort_by_key(|(runs, _)| runs.len());
        let [(short_runs, short_bounds), (long_runs, _)] = pair;
        if !short_runs.is_empty() && sum_run_bytes(short_runs) + sum_run_bytes(long_runs) > max_bytes {
            return None;
        }
        let mut unmatched = short_runs.iter().peekable();
        let is_superset = long_runs.iter().all(|run| {
            unmatched.next_if(|other| Arc::ptr_eq(&other.table, &run.table)).is_some()
                || run.table.estimate_size_bytes(short_bounds) == 0
        });
        (is_superset && unmatched.next().is_none())
            .then(|| long_runs.iter().filter_map(|run| Run::new(&run.table, bounds)).collect())
    }
}
