//! The leader's summary of where its garbage can be due, so that a pass skips what is young or held.
//!
//! Garbage rows are ordered by key. A scan reports a lower bound on the times of each chunk of rows that it has read.
//! The bound is at most the shard time that was applied at the scan's snapshot, and every later row has at least that
//! time, except a part of a divided row. It therefore stays valid, and writes need not update it.

use std::collections::BTreeMap;
use std::ops::Bound::Excluded;

use zonemeta_protocol::{Position, PositionRange};

/// A pass reads up to about this many rows for each one that is due.
pub(crate) const CHUNK_ROW_COUNT: usize = 128;
/// About 280,000 rows with keys of 50 bytes. A shard with more has larger chunks.
const MAX_SIZE_BYTES: usize = 256 << 10;
const CHUNK_OVERHEAD_BYTES: usize = 64;
/// Each range costs a seek in every run of the engine.
const MAX_RANGE_COUNT: usize = 128;

#[derive(Default)]
pub(crate) struct GarbageAges {
    /// No garbage row from a position up to the next one has a lower time. The bound before the first is 0.
    min_times_ms: BTreeMap<Position, u64>,
    size_bytes: usize,
}

fn estimate_chunk_bytes(start: &Position) -> usize {
    CHUNK_OVERHEAD_BYTES + start.0.len()
}

impl GarbageAges {
    fn get_min_time_ms(&self, position: &Position) -> u64 {
        self.min_times_ms.range(..=position).next_back().map_or(0, |(_, &time_ms)| time_ms)
    }

    /// Returns the parts of `range` whose bound `is_due`, and the position up to which those are all.
    pub fn find_due_ranges(
        &self,
        range: &PositionRange,
        is_due: impl Fn(u64) -> bool,
    ) -> (Vec<PositionRange>, Position) {
        let mut ranges = Vec::new();
        let mut due_start = is_due(self.get_min_time_ms(&range.start)).then_some(&range.start);
        for (position, &time_ms) in self.min_times_ms.range((Excluded(&range.start), Excluded(&range.end))) {
            if is_due(time_ms) {
                due_start.get_or_insert(position);
            } else if let Some(start) = due_start.take() {
                ranges.push(PositionRange { start: start.clone(), end: position.clone() });
                if ranges.len() == MAX_RANGE_COUNT {
                    return (ranges, position.clone());
                }
            }
        }
        ranges.extend(due_start.map(|start| PositionRange { start: start.clone(), end: range.end.clone() }));
        (ranges, range.end.clone())
    }

    pub fn record_chunk(&mut self, range: PositionRange, min_time_ms: u64) {
        let following_time_ms = self.get_min_time_ms(&range.end);
        for (start, _) in self.min_times_ms.extract_if(&range.start..=&range.end, |_, _| true) {
            self.size_bytes -= estimate_chunk_bytes(&start);
        }
        self.insert_chunk(range.start, min_time_ms);
        self.insert_chunk(range.end, following_time_ms);
        if self.size_bytes > MAX_SIZE_BYTES {
            self.merge_pairs();
        }
    }

    /// Accounts for a row of the key at `position` that keeps the time of an earlier one.
    pub fn record_row(&mut self, position: &Position, time_ms: u64) {
        let end = Position([&position.0[..], &[1]].concat().into());
        let chunks = self.min_times_ms.range_mut(..end).rev();
        for (start, min_time_ms) in chunks {
            *min_time_ms = time_ms.min(*min_time_ms);
            if start <= position {
                break;
            }
        }
    }

    fn insert_chunk(&mut self, start: Position, min_time_ms: u64) {
        self.size_bytes += estimate_chunk_bytes(&start);
        self.min_times_ms.insert(start, min_time_ms);
    }

    fn merge_pairs(&mut self) {
        let mut chunks = std::mem::take(self).min_times_ms.into_iter();
        while let Some((start, time_ms)) = chunks.next() {
            self.insert_chunk(start, chunks.next().map_or(time_ms, |(_, next_ms)| time_ms.min(next_ms)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_every_due_chunk_within_the_memory_limit() {
        let build_range =
            |start, end| PositionRange { start: Position::from_slot(start), end: Position::from_slot(end) };
        let mut ages = GarbageAges::default();
        for slot in 0..10_000 {
            ages.record_chunk(build_range(slot, slot + 1), if slot % 1000 == 7 { 10 } else { 20 });
            assert!(ages.size_bytes <= MAX_SIZE_BYTES);
        }
        let (ranges, end) = ages.find_due_ranges(&build_range(0, 20_000), |time_ms| time_ms <= 10);
        let is_due = |slot| ranges.iter().any(|range| range.contains(&Position::from_slot(slot)));
        assert_eq!(end, Position::from_slot(20_000));
        assert!((7..10_000).step_by(1000).chain(10_000..20_000).all(is_due));
        assert!((0..10_000).filter(|&slot| is_due(slot)).count() < 1000);
    }
}
