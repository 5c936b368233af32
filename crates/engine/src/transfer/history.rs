//! What the engine knows about its changes beyond the sequences of rows and tombstones.

use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use zonemeta_storage::StorageResult;

use crate::keys::{Bounds, KeyRange, count_common_bytes};
use crate::store::Store;

/// Bounds the manifest. Beyond it the closest ranges are joined, so an export copies the rows between them too.
const MAX_REPLACED_RANGE_COUNT: usize = 512;
/// The tombstones that are kept for exports may take this fraction of the engine, or this many write buffers.
const TOMBSTONE_DIVISOR: u64 = 8;
const MIN_TOMBSTONE_BUFFER_COUNT: u64 = 2;
/// While space is low, they may take only this fraction.
const LOW_SPACE_TOMBSTONE_DIVISOR: u64 = 100;
/// Bounds the manifest.
const MAX_TOMBSTONE_INTERVAL_COUNT: usize = 32;

/// Consecutive intervals of sequences, oldest first: the end of each, and an upper estimate of its tombstones' size.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TombstoneSizes(Vec<(u64, u64)>);

impl TombstoneSizes {
    pub fn add_interval(&mut self, end_sequence: u64, size_bytes: u64) {
        let intervals = &mut self.0;
        intervals.extend((size_bytes > 0).then_some((end_sequence, size_bytes)));
        if intervals.len() > MAX_TOMBSTONE_INTERVAL_COUNT {
            let sum_pair_bytes = |&index: &usize| intervals[index].1 + intervals[index + 1].1;
            let index =
                (0..intervals.len() - 1).min_by_key(sum_pair_bytes).expect("there are several intervals");
            let (_, removed_bytes) = intervals.remove(index);
            intervals[index].1 += removed_bytes;
        }
    }

    /// Returns the lowest sequence from which the tombstones take at most `max_bytes`.
    fn find_min_horizon(&self, max_bytes: u64) -> u64 {
        let mut total_bytes = 0;
        let excess = self.0.iter().rfind(|&&(_, size_bytes)| {
            total_bytes += size_bytes;
            total_bytes > max_bytes
        });
        excess.map_or(0, |&(end_sequence, _)| end_sequence)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ChangeHistory {
    /// Tables hold the sequence of every change from this one on, and its tombstone if it is a deletion.
    pub horizon: u64,
    /// The first sequence of the oldest write buffer.
    pub next_sequence: u64,
    /// Ranges that lost rows without a tombstone, each with the latest such sequence. Disjoint, in key order.
    pub replaced_ranges: Vec<(KeyRange, u64)>,
    /// Covers the flushed changes from `horizon` on. The manifest has it apart from the other fields.
    #[serde(skip)]
    pub tombstone_sizes: TombstoneSizes,
}

impl ChangeHistory {
    pub fn raise_horizon(&mut self, horizon: u64) {
        self.horizon = self.horizon.max(horizon);
        self.replaced_ranges.retain(|&(_, sequence)| sequence >= self.horizon);
        self.tombstone_sizes.0.retain(|&(end_sequence, _)| end_sequence > self.horizon);
    }

    pub fn add_replaced_range(&mut self, range: KeyRange, sequence: u64) {
        if sequence < self.horizon {
            return;
        }
        let ranges = &mut self.replaced_ranges;
        ranges.insert(ranges.partition_point(|(other, _)| other.start < range.start), (range, sequence));
        ranges.dedup_by(|next, previous| {
            let is_overlapping = previous.0.get_bounds().ends_after(&next.0.start);
            if is_overlapping {
                join_ranges(previous, next);
            }
            is_overlapping
        });
        if ranges.len() > MAX_REPLACED_RANGE_COUNT {
            let count_shared_bytes = |&index: &usize| {
                count_common_bytes(
                    ranges[index - 1].0.end.as_deref().unwrap_or_default(),
                    &ranges[index].0.start,
                )
            };
            let index = (1..ranges.len()).max_by_key(count_shared_bytes).expect("there are several ranges");
            let next = ranges.remove(index);
            join_ranges(&mut ranges[index - 1], &next);
        }
    }

    /// Iterates over the parts of `bounds` that were replaced at `first_sequence` or later, in key order.
    pub fn iter_replaced_parts<'a>(
        &'a self,
        bounds: Bounds<'a>,
        first_sequence: u64,
    ) -> impl Iterator<Item = Bounds<'a>> {
        let ranges = self.replaced_ranges.iter().filter(move |&&(_, sequence)| sequence >= first_sequence);
        ranges.map(move |(range, _)| range.get_bounds().intersect(bounds)).filter(|part| !part.is_empty())
    }
}

/// `next` does not start below `previous`.
fn join_ranges(previous: &mut (KeyRange, u64), next: &(KeyRange, u64)) {
    previous.0.end = previous.0.end.take().zip(next.0.end.clone()).map(|(left, right)| left.max(right));
    previous.1 = previous.1.max(next.1);
}

impl Store {
    /// Returns the sequence below which a new table needs no sequences. It is at most `next_sequence`, the end of
    /// the flushed changes, because a restart assigns the later sequences again.
    ///
    /// It passes the retained sequence once the tombstones exceed their limit. An export from there then has all rows.
    pub fn choose_horizon(&self, next_sequence: u64) -> StorageResult<u64> {
        let layout = self.get_layout();
        let max_bytes = if self.measure_space()?.is_low {
            layout.get_size_bytes() / LOW_SPACE_TOMBSTONE_DIVISOR
        } else {
            (layout.get_size_bytes() / TOMBSTONE_DIVISOR)
                .max(MIN_TOMBSTONE_BUFFER_COUNT * self.options.buffer_bytes as u64)
        };
        let min_horizon = layout.history.tombstone_sizes.find_min_horizon(max_bytes);
        let retained_sequence = self.retained_sequence.load(Ordering::Relaxed).max(min_horizon);
        Ok(retained_sequence.min(next_sequence).max(layout.history.horizon))
    }
}
