//! Limits the bytes of map changes in the answers to reports, whatever the number of nodes and changes.

use std::time::Duration;

use zonemeta_protocol::{Feature, MonotonicTime};

/// Enough for every node to get a single change directly. Nodes fetch larger ones from each other.
const BYTES_PER_SECOND: usize = 128 << 10;
/// Below [`Feature::PeerSync`], the controller is the only source.
const SOLE_SOURCE_BYTES_PER_NODE_SECOND: usize = 8 << 10;
/// The unused budget of this time remains available.
const BURST_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct DeltaBudget {
    /// When the bytes so far are sent at the budget's rate.
    spent_until: MonotonicTime,
}

impl DeltaBudget {
    /// A node without another source has priority.
    pub fn has_capacity(&self, now: MonotonicTime, has_priority: bool) -> bool {
        self.spent_until < now + if has_priority { 2 * BURST_TIME } else { BURST_TIME }
    }

    pub fn charge_bytes(
        &mut self,
        now: MonotonicTime,
        size_bytes: usize,
        node_count: usize,
        cluster_version: u32,
    ) {
        let bytes_per_second = match Feature::PeerSync.is_enabled(cluster_version) {
            true => BYTES_PER_SECOND,
            false => BYTES_PER_SECOND.max(SOLE_SOURCE_BYTES_PER_NODE_SECOND * node_count),
        };
        let duration = Duration::from_secs_f64(size_bytes as f64 / bytes_per_second as f64);
        self.spent_until = self.spent_until.max(now) + duration;
    }
}
