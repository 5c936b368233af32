//! Decides when a worker gives one of its shards to another worker of its node.
//!
//! It compares measured loads, so it also corrects for uneven connections and for other work on a worker's core.

use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, ShardId};

/// A difference counts only if it lasts for two windows.
const WINDOW: Duration = Duration::from_millis(500);
/// A worker below this load can take its share of a lost zone.
const MIN_SOURCE_LOAD: f64 = 0.5;
const MIN_LOAD_DIFFERENCE: f64 = 0.07;
/// The best shard has half of the difference. One that is further from that than this fraction gains too little.
const MAX_SHARD_LOAD_ERROR: f64 = 0.75;

/// How much busier this worker is than the least busy one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Imbalance {
    pub target_index: usize,
    source_load: f64,
    difference: f64,
}

impl Imbalance {
    /// `shards` are all of the worker's, each with its recent work and whether it can move.
    pub fn choose_shard(self, shards: &[(ShardId, u64, bool)]) -> Option<ShardId> {
        let total_work: u64 = shards.iter().map(|&(_, work, _)| work).sum();
        let best_work = total_work as f64 * self.difference / 2.0 / self.source_load;
        (shards.iter().filter(|&&(_, work, can_move)| can_move && work > 0))
            .map(|&(shard_id, work, _)| (shard_id, (work as f64 / best_work - 1.0).abs()))
            .filter(|&(_, error)| error <= MAX_SHARD_LOAD_ERROR)
            .min_by(|left, right| left.1.total_cmp(&right.1))
            .map(|(shard_id, _)| shard_id)
    }
}

#[derive(Default)]
pub(crate) struct WorkerBalance {
    window_end: MonotonicTime,
    sample_count: u32,
    /// By worker: the sums of this window, and the means of the previous one.
    load_sums: Vec<f64>,
    previous_loads: Vec<f64>,
}

impl WorkerBalance {
    /// Returns whether the window has ended.
    pub fn record_loads(&mut self, now: MonotonicTime, loads: impl ExactSizeIterator<Item = f64>) -> bool {
        if self.sample_count == 0 {
            (self.window_end, self.load_sums) = (now + WINDOW, vec![0.0; loads.len()]);
        }
        self.sample_count += 1;
        self.load_sums.iter_mut().zip(loads).for_each(|(sum, load)| *sum += load);
        now >= self.window_end
    }

    /// Returns `None` unless the worker at `own_index` is the busiest, and should give up a shard.
    pub fn finish_window(&mut self, own_index: usize) -> Option<Imbalance> {
        let sample_count = f64::from(std::mem::take(&mut self.sample_count));
        let loads = self.load_sums.iter().map(|sum| sum / sample_count).collect();
        let previous = std::mem::replace(&mut self.previous_loads, loads);
        let (loads, source_load) = (&self.previous_loads, self.previous_loads[own_index]);
        if source_load < MIN_SOURCE_LOAD || loads.iter().any(|&load| load > source_load) {
            return None;
        }
        let compare_worker = |target_index: usize| {
            let difference =
                (source_load - loads[target_index]).min(previous[own_index] - previous[target_index]);
            Imbalance { target_index, source_load, difference }
        };
        ((0..previous.len()).map(compare_worker))
            .max_by(|left, right| left.difference.total_cmp(&right.difference))
            .filter(|imbalance| imbalance.difference >= MIN_LOAD_DIFFERENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_imbalance(windows: [[f64; 3]; 2]) -> Option<Imbalance> {
        let mut balance = WorkerBalance::default();
        let [first, second] = windows.map(|loads| {
            balance.record_loads(MonotonicTime(0), loads.into_iter());
            balance.finish_window(0)
        });
        assert_eq!(first, None);
        second
    }

    #[test]
    fn relieve_only_the_busiest_worker_and_only_of_a_lasting_difference() {
        assert_eq!(find_imbalance([[0.9, 0.8, 0.5]; 2]).unwrap().target_index, 2);
        assert_eq!(find_imbalance([[0.8; 3], [0.9, 0.8, 0.5]]), None);
        for loads in [[0.8, 0.9, 0.5], [0.9, 0.85, 0.85], [0.4, 0.1, 0.1]] {
            assert_eq!(find_imbalance([loads; 2]), None, "{loads:?}");
        }
    }

    #[test]
    fn choose_the_shard_that_evens_the_loads_and_none_that_reverses_them() {
        let imbalance = find_imbalance([[1.0, 0.6, 0.6]; 2]).unwrap();
        let choose_shard = |shards: &[(u64, bool)]| {
            let shards: Vec<_> =
                shards.iter().zip(0..).map(|(&(work, can_move), id)| (ShardId(id), work, can_move)).collect();
            imbalance.choose_shard(&shards)
        };
        assert_eq!(choose_shard(&[(48, true), (20, false), (22, true), (10, true)]), Some(ShardId(2)));
        assert_eq!(choose_shard(&[(98, true), (2, true), (0, true)]), None);
    }
}
