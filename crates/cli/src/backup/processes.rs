//! The options with which several processes divide one job.

use zonemeta_protocol::limits::validate_range;
use zonemeta_protocol::{Error, MAX_PARTITION_COUNT};

/// 2^64 divided by the golden ratio.
const FIBONACCI_HASH_FACTOR: u64 = 0x9E37_79B9_7F4A_7C15;

#[derive(Clone, Copy, clap::Args)]
pub struct ProcessArguments {
    /// The number of processes that share the work
    #[arg(long, value_name = "N", default_value_t = 1, requires = "process_index")]
    pub process_count: usize,
    /// The number of this process, from 0
    #[arg(long, value_name = "I", default_value_t = 0, requires = "process_count")]
    pub process_index: usize,
    /// The number of partitions that this process reads at once
    #[arg(long, value_name = "COUNT", default_value_t = 16)]
    pub concurrency: usize,
}

impl ProcessArguments {
    pub fn validate(&self) -> Result<(), Error> {
        validate_range("--process-count", self.process_count, 1, MAX_PARTITION_COUNT)?;
        validate_range("--process-index", self.process_index, 0, self.process_count - 1)?;
        validate_range("--concurrency", self.concurrency, 1, 1024)
    }

    pub fn owns_index(&self, index: usize) -> bool {
        index % self.process_count == self.process_index
    }

    /// Returns this process's indexes below `count`, in an order in which those that all processes run at once are spread
    /// evenly. An empty cluster has few shards, and adjacent partitions of a large backup would all load the same one.
    pub fn list_spread_indexes(&self, count: usize) -> Vec<usize> {
        let mut indexes = Vec::from_iter((0..count).filter(|&index| self.owns_index(index)));
        indexes.sort_by_key(|&index| (index as u64).wrapping_mul(FIBONACCI_HASH_FACTOR));
        indexes
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::ProcessArguments;

    #[test]
    fn spread_running_partitions_over_the_shards_of_an_empty_cluster() {
        const CONCURRENCY: usize = 16;
        for (process_count, partitions_per_shard) in [(3, 10), (8, 32), (9, 1), (9, 10), (9, 100), (96, 10)] {
            let shard_count = CONCURRENCY * process_count;
            let partition_count = shard_count * partitions_per_shard;
            let orders = Vec::from_iter((0..process_count).map(|process_index| {
                ProcessArguments { process_count, process_index, concurrency: CONCURRENCY }
                    .list_spread_indexes(partition_count)
            }));
            let mut indexes = orders.concat();
            indexes.sort();
            assert_eq!(indexes, Vec::from_iter(0..partition_count));
            for start in (0..orders[0].len()).step_by(CONCURRENCY) {
                let running = orders.iter().flat_map(|order| &order[start..start + CONCURRENCY]);
                let loaded_count =
                    BTreeSet::from_iter(running.map(|index| index / partitions_per_shard)).len();
                assert!(2 * loaded_count >= shard_count, "{loaded_count} of {shard_count} shards are loaded");
            }
        }
    }
}
