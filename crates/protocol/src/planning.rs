//! What nodes report to the controller's planner, and what operators ask of it.

use serde::{Deserialize, Serialize};

use crate::{MapDelta, NodeId, Reconfiguration, ShardDescriptor, ShardId, Traffic};

/// What the leader of a shard has measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLoad {
    /// Lookups per second, with a scan counted as several. Only the leader serves them.
    pub read_rate: u32,
    /// Writes per second. Every replica applies them.
    pub write_rate: u32,
    pub size_bytes: u64,
    /// False if the load is on a single key or a sequential tail, so that a split would not divide it.
    pub is_load_divisible: bool,
    /// True if every voter is live and its log is at most a few seconds behind the leader's.
    pub are_voters_caught_up: bool,
    /// True if the descriptor has an `extra_copy`, and that learner has finished its snapshot.
    pub is_extra_copy_complete: bool,
    /// A shard with standby voters needs only one live voter, and does not split.
    pub standby_nodes: Option<[NodeId; 2]>,
    /// For how long both other voters have been down. A new controller could not tell for half a minute.
    pub single_voter_time_s: u32,
    /// A live learner that the descriptor no longer lists, and whose rows the leader still needs.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub retained_copy: Option<NodeId>,
}

/// What the operator wants of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeMode {
    #[default]
    Active,
    /// Keeps its replicas, but leads none and receives no new one. Its replicas are not rebuilt while it is down.
    Drained,
    /// Gives up all of its replicas, and then leaves the registry.
    Decommissioning,
}

/// What a node sends the controller about once a second, and soon after its shards have changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    pub node_id: NodeId,
    /// Only from worker 0.
    pub node: Option<NodeReport>,
    /// The node's own entry in its configuration, from worker 0.
    pub address: Option<String>,
    /// The node's setting, from worker 0.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub failure_domain: Option<String>,
    /// Whether the process has peers, and no heartbeat of theirs has ever reached it. It may be a copy of the node.
    pub is_unreachable: bool,
    /// Whether the worker has rejected requests for lack of capacity since its previous report.
    pub is_overloaded: bool,
    /// The shards that the worker leads. A report between two measurements has no loads.
    pub shards: Vec<(ShardDescriptor, Option<ShardLoad>)>,
    /// The [`Directives::compute_list_digest`] of the lists that the node has.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub node_list_digest: Option<u64>,
}

impl LoadReport {
    /// With two boundaries of the largest size each, these take about a quarter of a frame.
    const MAX_SHARD_COUNT: usize = 512;

    /// Combines the reports of two workers of one node. At most one of them may be worker 0.
    pub fn merge_report(mut self, mut later: LoadReport) -> LoadReport {
        let is_overloaded = self.is_overloaded || later.is_overloaded;
        let shards = self.shards.drain(..).chain(later.shards.drain(..)).collect();
        LoadReport { is_overloaded, shards, ..if later.node.is_some() { later } else { self } }
    }

    /// Returns reports that each fit in a frame. Only the first describes the node.
    pub fn divide_report(mut self) -> Vec<LoadReport> {
        let remainder = self.shards.split_off(self.shards.len().min(LoadReport::MAX_SHARD_COUNT));
        let LoadReport { node_id, is_unreachable, node_list_digest, .. } = self;
        let build_report = |shards: &[_]| LoadReport {
            node_id,
            is_unreachable,
            node_list_digest,
            shards: shards.to_vec(),
            ..LoadReport::default()
        };
        std::iter::once(self).chain(remainder.chunks(LoadReport::MAX_SHARD_COUNT).map(build_report)).collect()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    pub map_version: u64,
    #[serde(default, with = "crate::codec::tagged_only")]
    pub failure_domain_version: u64,
    /// If above `map_version`, the node has copied the shards of this version, and needs only the other changes up to it.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub shard_version: u64,
    /// The node's [`crate::WIRE_VERSION`].
    pub max_version: u32,
    pub worker_count: u16,
    /// The speed of one core, in a unit that all nodes share. 0 until it is measured.
    pub core_speed: u32,
    /// 0 until it is measured.
    pub disk_total_bytes: u64,
    /// The free space above the level at which the node refuses puts.
    pub disk_available_bytes: u64,
    /// Of all workers, per second. `None` between two measurements.
    pub traffic: Option<Traffic>,
    /// From the node's configuration.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub retention_periods: crate::RetentionPeriods,
}

/// The controller's answer to a [`LoadReport`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directives {
    /// One page of the changes after [`NodeReport::map_version`], if there are any and the controller's budget allows.
    pub map_delta: Option<MapDelta>,
    /// The changes after [`NodeReport::failure_domain_version`], likewise.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub failure_domains: Option<crate::FailureDomains>,
    pub map_version: u64,
    pub catalog_version: u64,
    pub cluster_version: u32,
    /// For shards in the report.
    pub reconfigurations: Vec<(ShardId, Reconfiguration)>,
    /// How much later than usual the next measurement is due, because the cluster is large and idle.
    pub report_delay_ms: u32,
    /// For the whole node.
    pub max_repair_bytes_per_second: Option<u64>,
    /// Whether the operator has drained the node, or its decommission has moved all its replicas.
    pub is_drained: bool,
    /// Every node that the operator has drained, in the order of IDs.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub drained_nodes: Vec<NodeId>,
    /// The decommissioning nodes without replicas, in the order of IDs. Leaders move their standbys where they can.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub emptied_nodes: Vec<NodeId>,
    /// Whether both lists are omitted, because they match [`LoadReport::node_list_digest`].
    #[serde(default, with = "crate::codec::tagged_only")]
    pub omits_lists: bool,
    #[serde(default, with = "crate::codec::tagged_only")]
    pub failure_domain_version: u64,
    /// Whether no node is being decommissioned at `map_version`. Release 0.4.0 never sets it.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub is_registry_settled: bool,
}

impl Directives {
    pub fn compute_list_digest(drained_nodes: &[NodeId], emptied_nodes: &[NodeId]) -> u64 {
        crate::codec::compute_digest(&(drained_nodes, emptied_nodes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Position, PositionRange, codec, limits};

    #[test]
    fn fit_each_part_of_a_report_in_a_frame() {
        let boundary = Position(vec![1; Position::MAX_BOUNDARY_BYTES].into());
        let range = PositionRange { start: boundary.clone(), end: boundary };
        let build_entry =
            |id| (ShardDescriptor { id: ShardId(id), range: range.clone(), ..Default::default() }, None);
        for shard_count in [0, 512, 5000] {
            let shards: Vec<_> = (0..shard_count).map(build_entry).collect();
            let node = Some(NodeReport::default());
            let parts = LoadReport { node, shards: shards.clone(), ..LoadReport::default() }.divide_report();
            assert!(parts.iter().all(|part| codec::encode(part).len() < limits::MAX_REQUEST_BYTES / 2));
            assert_eq!(parts.iter().filter(|part| part.node.is_some()).count(), 1);
            assert!(parts.into_iter().flat_map(|part| part.shards).eq(shards));
        }
    }
}
