//! A superset of the times of the request IDs that a shard has accepted, in a few bytes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// About one minute. Every proposal carries the intervals, and a time in this unit takes four bytes.
const UNIT_MS: u64 = 1 << 16;
const INTERVAL_COUNT: usize = 3;

/// Half-open intervals in `UNIT_MS`, in ascending order. Unused ones are `(0, 0)`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsedTimes([(u64, u64); INTERVAL_COUNT]);

impl UsedTimes {
    /// Covers every time that a UUID can carry.
    pub const UNKNOWN: UsedTimes = UsedTimes([(0, 0), (0, 0), (0, (1 << 48) / UNIT_MS)]);

    /// Replaces [`UsedTimes::UNKNOWN`] by the times up to `max_time_ms`.
    pub fn bound_unknown_times(&mut self, max_time_ms: u64) {
        if let [.., (0, end)] = &mut self.0
            && *end == UsedTimes::UNKNOWN.0[INTERVAL_COUNT - 1].1
        {
            *end = (max_time_ms / UNIT_MS + 1).min(*end);
        }
    }

    pub fn contains_time(&self, time_ms: u64) -> bool {
        self.0.iter().rev().any(|&(start, end)| (start..end).contains(&(time_ms / UNIT_MS)))
    }

    #[inline]
    pub fn insert_time(&mut self, time_ms: u64) {
        if !self.contains_time(time_ms) {
            self.insert_interval((time_ms / UNIT_MS, time_ms / UNIT_MS + 1));
        }
    }

    /// Adds the times of `other` below `end_ms`.
    pub fn insert_times(&mut self, other: &UsedTimes, end_ms: u64) {
        let clipped = other.0.map(|(start, end)| (start, end.min(end_ms.div_ceil(UNIT_MS))));
        clipped
            .into_iter()
            .filter(|(start, end)| start < end)
            .for_each(|interval| self.insert_interval(interval));
    }

    /// If a fourth interval is needed, the two closest are joined.
    fn insert_interval(&mut self, interval: (u64, u64)) {
        let mut intervals: Vec<_> =
            self.0.into_iter().filter(|&(_, end)| end > 0).chain([interval]).collect();
        intervals.sort_unstable();
        while let Some((gap, index)) = (1..intervals.len())
            .map(|index| (intervals[index].0.saturating_sub(intervals[index - 1].1), index))
            .min()
            && (gap == 0 || intervals.len() > INTERVAL_COUNT)
        {
            intervals[index - 1].1 = intervals.remove(index).1.max(intervals[index - 1].1);
        }
        *self = UsedTimes::default();
        self.0[INTERVAL_COUNT - intervals.len()..].copy_from_slice(&intervals);
    }

    /// Returns the unused milliseconds around `time_ms`, or the next ones if it is used.
    pub fn find_unused_range(&self, time_ms: u64) -> Range<u64> {
        let (earlier, later) =
            self.0.split_at(self.0.partition_point(|&(start, _)| start <= time_ms / UNIT_MS));
        earlier.last().map_or(0, |&(_, end)| end * UNIT_MS)
            ..later.first().map_or(u64::MAX, |&(start, _)| start * UNIT_MS)
    }
}
