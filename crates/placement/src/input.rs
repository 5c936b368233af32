//! The planner's input.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use zonemeta_protocol::{ClusterMap, NodeHealth, NodeId, NodeMode, ShardId, ShardLoad};

#[derive(Clone, Debug)]
pub struct PlannerInput {
    pub map: Arc<ClusterMap>,
    /// A node without an entry has the default state.
    pub nodes: FxHashMap<NodeId, NodeState>,
    /// Smoothed measurements. A shard must have no entry until it has been measured over its current range.
    pub loads: FxHashMap<ShardId, ShardLoad>,
    /// The shards of which a voter that is not drained reports damaged rows.
    pub damaged_shard_ids: FxHashSet<ShardId>,
    /// True while the rates rest on too few samples to rebalance by, as after a controller failover.
    pub is_warming_up: bool,
    /// True while the rates of some nodes may date from an idle period.
    pub has_delayed_reports: bool,
    pub settings: PlannerSettings,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeState {
    pub mode: NodeMode,
    /// A node of unknown health, as after a controller failover, neither gains nor loses replicas.
    pub health: NodeHealth,
    /// 0 if unknown.
    pub core_count: u16,
    /// In a unit that all nodes share. 0 if unknown.
    pub core_speed: u32,
    pub disk: Option<DiskSpace>,
    /// The size of the completed copies that `disk` may predate. It may also include them, so they only limit new copies.
    pub recent_copy_bytes: u64,
    /// Whether the node rejects requests for lack of capacity, so that its shards' rates understate demand.
    pub is_overloaded: bool,
}

impl NodeState {
    /// Returns the space that further copies may take, which is unlimited if `disk` is unknown.
    pub fn compute_spare_bytes(&self) -> u64 {
        self.disk.map_or(u64::MAX, |disk| disk.compute_spare_bytes().saturating_sub(self.recent_copy_bytes))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    pub total_bytes: u64,
    /// The free space above the level at which the node refuses puts.
    pub available_bytes: u64,
}

impl DiskSpace {
    /// Copies leave this much to new writes: a tenth of the disk, or 16 GiB if that is less.
    pub(crate) fn compute_write_reserve(self) -> u64 {
        (self.total_bytes / 10).min(16 << 30)
    }

    /// Returns what extra copies must leave even after their growth: enough that the disk is not low. On a small disk,
    /// the engine needs more than that, or it merges continuously to reclaim space.
    pub(crate) fn compute_outage_reserve(self) -> u64 {
        (self.compute_write_reserve() / 2).max((self.total_bytes / 8).min(400 << 20))
    }

    /// Returns the space that copies may take.
    pub(crate) fn compute_spare_bytes(self) -> u64 {
        self.available_bytes.saturating_sub(self.compute_write_reserve())
    }

    /// Whether writes have used half of their reserve, so that copies must give their space back.
    pub(crate) fn is_low(self) -> bool {
        self.available_bytes < self.compute_write_reserve() / 2
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannerSettings {
    /// How long a node is down before its replicas are rebuilt in its zone.
    pub node_repair_delay: Duration,
    /// How long a zone is down before each shard gets an extra copy in another zone.
    pub zone_repair_delay: Duration,
    /// The most concurrent copies that a node sends, and the most that it receives. 0 pauses all copying.
    pub max_copies_per_node: u32,
    pub max_shard_size_bytes: u64,
    /// In lookups per second and core. A node below it causes no split, and a cluster whose mean is below
    /// it is balanced mostly by shard count.
    pub min_balanced_load: u32,
    /// Bounds the size of a plan, and therefore of the map's deltas.
    pub max_changes_per_round: usize,
    /// Whether the cluster version enables [`zonemeta_protocol::Feature::ExtraCopyReplacement`].
    pub can_replace_extra_copies: bool,
}

impl Default for PlannerSettings {
    fn default() -> Self {
        Self {
            node_repair_delay: Duration::from_secs(5 * 60),
            zone_repair_delay: Duration::from_secs(15 * 60),
            max_copies_per_node: 4,
            max_shard_size_bytes: 4 << 30,
            min_balanced_load: 1_000,
            max_changes_per_round: 2_000,
            can_replace_extra_copies: true,
        }
    }
}
