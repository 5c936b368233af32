//! Divides one workload among several load processes.
//!
//! The processes share the buckets, and each has its own keys. Every operation on a key, listings included, is
//! therefore timed by one clock, and the check needs no bound on the differences between machines' clocks.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::dataset::derive_seed;
use crate::workload::Workload;
use crate::workload::validation::validate_bounds;

/// The length of `p000/`.
const KEY_PREFIX_BYTES: usize = 5;

/// One process's part of a workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
pub struct Share {
    /// This process's index among the load processes, from 0
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub process_index: usize,
    /// The number of load processes, a divisor of --nodes
    #[arg(long, default_value_t = 1, value_name = "N")]
    pub process_count: usize,
}

impl Share {
    pub const WHOLE: Share = Share { process_index: 0, process_count: 1 };

    pub fn validate(self, node_count: usize) -> Result<()> {
        let process_count = self.process_count;
        ensure!(
            process_count > 0 && node_count.is_multiple_of(process_count),
            "--process-count is {process_count}; expected a divisor of --nodes {node_count}"
        );
        validate_bounds("--process-index", self.process_index, 0, process_count - 1)
    }

    /// Gives `workload` this process's seed, and moves its keys and listings under this process's prefix.
    pub fn restrict_workload(self, workload: &mut Workload) {
        if self == Share::WHOLE {
            return;
        }
        let prefix = format!("p{:03}/", self.process_index);
        workload.seed = derive_seed(workload.seed, &prefix);
        for group in &mut workload.groups {
            group.key_template.insert_str(0, &prefix);
            group.list.iter_mut().for_each(|list| list.prefix_depth = list.prefix_depth.saturating_add(1));
        }
    }

    /// Returns whether this process is responsible for the item with `number`, such as a shard.
    pub fn owns_number(self, number: u64) -> bool {
        number % self.process_count as u64 == self.process_index as u64
    }

    /// Returns the index of the process whose listings can include `key`.
    pub fn find_key_owner(self, key: &str) -> Option<usize> {
        let digits = key.get(..KEY_PREFIX_BYTES)?.strip_prefix('p')?.strip_suffix('/')?;
        digits.parse().ok().filter(|&index| index < self.process_count)
    }
}
