//! What the engine knows about its changes beyond the sequences of rows and tombstones.

use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};

use crate::keys::{Bounds, KeyRange, count_common_bytes};
use crate::store::Store;

/// Bounds the manifest. Beyond it the closest ranges are joined, so an export copies the rows between them too.
const MAX_REPLACED_RANGE_COUNT: usize = 512;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ChangeHistory {
    /// Tables hold the sequence of every change from this one on, and its tombstone if it is a deletion.
    pub horizon: u64,
    /// The first sequence of the oldest write buffer.
    pub next_sequence: u64,
    /// Ranges that lost rows without a tombstone, each with the latest such sequence. Disjoint, in key order.
    pub replaced_ranges: Vec<(KeyRange, u64)>,
}

impl ChangeHistory {
    pub fn raise_horizon(&mut self, horizon: u64) {
        self.horizon = self.horizon.max(horizon);
        self.replaced_ranges.retain(|&(_, sequence)| sequence >= self.horizon);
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
    pub fn choose_horizon(&self, next_sequence: u64) -> u64 {
        let retained_sequence = self.retained_sequence.load(Ordering::Relaxed);
        retained_sequence.min(next_sequence).max(self.version.load().layout.history.horizon)
    }
}
