//! What operators ask of the controller, and the progress that it reports.

use serde::{Deserialize, Serialize};

use crate::limits::validate_range;
use crate::{
    Blocker, ControlRequest, ControlResponse, Directives, Error, LoadReport, NodeId, NodeInfo, NodeMode,
    Operation, PlannedChange, Reply, RetentionPeriods, ShardDescriptor, ShardId, TrafficSummary,
};

/// The controller's requests about nodes and shards. Each is idempotent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "`ControlRequest` boxes it")]
pub enum PlacementRequest {
    /// Returns `Status`, as it would be after `change`. Changes nothing.
    GetStatus { change: Option<ClusterChange> },
    /// Reserves an index of the positional encoding.
    Retired,
    /// Returns `Split`. The caller repeats it until the split is complete.
    SplitShard { bucket: String, key: String },
    /// Returns `Directives`.
    Report(LoadReport),
    /// Returns `ChangeCount`.
    GetChangeCount,
    /// If `change_count` is current, increments it, applies `change` and returns `Status`. Otherwise it has no effect,
    /// and returns `Status` if a copy with the same random `token` has used `change_count`, `ChangeCount` if another
    /// request has, or else `ChangeExpired`.
    ChangeClusterOnce { change_count: u64, token: u64, change: ClusterChange },
    /// Returns `Decommissions`. The suspended links of `node_id` need `arbiter_ids`, to confirm or to revoke. A node repeats
    /// it every second while it has such links, or while a decommission is pending.
    ReportArbiters { node_id: NodeId, arbiter_ids: Vec<NodeId> },
    /// Returns `ArbiterNeeds`.
    ListArbiterNeeds,
    /// Returns `RemovedAddresses`.
    ListRemovedAddresses,
}

impl From<PlacementRequest> for ControlRequest {
    fn from(request: PlacementRequest) -> ControlRequest {
        ControlRequest::Placement(Box::new(request))
    }
}

impl From<PlacementRequest> for Operation {
    fn from(request: PlacementRequest) -> Operation {
        ControlRequest::from(request).into()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlacementResponse {
    Status(PlacementStatus),
    Split(SplitProgress),
    Directives(Directives),
    /// Increases with each executed [`PlacementRequest::ChangeClusterOnce`], and with each recovery.
    ChangeCount(u64),
    /// The controller no longer knows which request has used the `change_count`.
    ChangeExpired,
    Decommissions(Decommissions),
    ArbiterNeeds(Vec<ArbiterNeed>),
    /// Of decommissioned nodes. It can lack a node that was both added and removed before version 6.
    RemovedAddresses(Vec<String>),
}

/// What a node must know to choose its arbiters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decommissions {
    /// The controller's. The start of a decommission raises it.
    pub map_version: u64,
    pub is_any_pending: bool,
    /// The decommissioning nodes that have no replica left.
    pub leaving_ids: Vec<NodeId>,
}

/// `arbiter_id` stays registered, because a suspended link of `node_id` needs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArbiterNeed {
    pub arbiter_id: NodeId,
    pub node_id: NodeId,
}

impl Reply {
    pub fn get_placement_response(&self) -> Option<&PlacementResponse> {
        let Reply::Control(response) = self else { return None };
        let ControlResponse::Placement(response) = &**response else { return None };
        Some(response)
    }

    pub fn get_placement_status(&self) -> Option<&PlacementStatus> {
        let PlacementResponse::Status(status) = self.get_placement_response()? else { return None };
        Some(status)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SplitProgress {
    NoSuchBucket,
    Pending,
    /// The shard that starts at the key.
    Complete(Box<ShardDescriptor>),
}

/// Settings of the whole cluster. In a change, `None` keeps the current value. In a status, only
/// `max_repair_mib_s` can be `None`, and the two periods until every node has reported its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterSettings {
    pub node_repair_delay_s: Option<u64>,
    pub zone_repair_delay_s: Option<u64>,
    /// While set, no new copy of a replica starts.
    pub is_repair_paused: Option<bool>,
    pub max_copies_per_node: Option<u32>,
    /// Limits the snapshots and catch-up that each node sends, and those that it receives. 0 removes the limit.
    pub max_repair_mib_s: Option<u32>,
    pub max_shard_size_mib: Option<u64>,
    /// Load causes no split or move while the busiest node serves fewer lookups per second and core.
    pub min_balanced_load: Option<u32>,
    /// The age at which garbage is listed by default.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub garbage_grace_period_s: Option<u64>,
    /// How long the outcome of a request ID can be looked up.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub outcome_retention_s: Option<u64>,
}

impl ClusterSettings {
    pub fn validate(&self) -> Result<(), Error> {
        const MAX_DELAY_S: u64 = 366 * 86_400;
        let validate = |parameter, value: Option<u64>, minimum, maximum| {
            value.map_or(Ok(()), |value| validate_range(parameter, value, minimum, maximum))
        };
        validate("node_repair_delay_s", self.node_repair_delay_s, 1, MAX_DELAY_S)?;
        validate("zone_repair_delay_s", self.zone_repair_delay_s, 1, MAX_DELAY_S)?;
        validate("max_copies_per_node", self.max_copies_per_node.map(u64::from), 1, 64)?;
        validate("max_shard_size_mib", self.max_shard_size_mib, 1, 1 << 20)
    }

    /// Takes each missing value from `defaults`.
    pub fn fill_from(self, defaults: ClusterSettings) -> ClusterSettings {
        ClusterSettings {
            node_repair_delay_s: self.node_repair_delay_s.or(defaults.node_repair_delay_s),
            zone_repair_delay_s: self.zone_repair_delay_s.or(defaults.zone_repair_delay_s),
            is_repair_paused: self.is_repair_paused.or(defaults.is_repair_paused),
            max_copies_per_node: self.max_copies_per_node.or(defaults.max_copies_per_node),
            max_repair_mib_s: self.max_repair_mib_s.or(defaults.max_repair_mib_s).filter(|&rate| rate > 0),
            max_shard_size_mib: self.max_shard_size_mib.or(defaults.max_shard_size_mib),
            min_balanced_load: self.min_balanced_load.or(defaults.min_balanced_load),
            ..self.with_periods(self.get_periods().fill_from(defaults.get_periods()))
        }
    }

    pub fn get_periods(self) -> RetentionPeriods {
        let ClusterSettings { garbage_grace_period_s, outcome_retention_s, .. } = self;
        RetentionPeriods { garbage_grace_period_s, outcome_retention_s }
    }

    pub fn with_periods(self, periods: RetentionPeriods) -> ClusterSettings {
        let RetentionPeriods { garbage_grace_period_s, outcome_retention_s } = periods;
        ClusterSettings { garbage_grace_period_s, outcome_retention_s, ..self }
    }
}

/// Each is idempotent, and applies entirely or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClusterChange {
    AddNodes(Vec<NodeInfo>),
    SetNodeMode {
        node_ids: Vec<NodeId>,
        mode: NodeMode,
    },
    Configure(ClusterSettings),
    /// Raises the cluster version for good. Every node must be live and support it.
    SetVersion(u32),
}

/// One node, as the controller sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodePlacement {
    pub id: NodeId,
    pub zone: String,
    pub address: String,
    pub mode: NodeMode,
    /// Whether the node has reported in the last few seconds.
    pub is_live: bool,
    /// How long the controller's current leader has had no report. 0 for a live node.
    pub down_for_s: u64,
    /// The newest cluster version that the node supports, or `None` if it is not live.
    pub max_version: Option<u32>,
    /// Includes the controller, as does `replica_count`.
    pub leader_count: usize,
    /// Voters and learners.
    pub replica_count: usize,
    pub size_bytes: u64,
    /// Of the shards that it leads, per second.
    pub read_rate: u64,
    pub write_rate: u64,
    /// In the node's latest report. It counts requests, so a listing is one read for each shard that it scans.
    pub traffic: TrafficSummary,
}

impl NodePlacement {
    pub fn to_info(&self) -> NodeInfo {
        NodeInfo { id: self.id, zone: self.zone.clone(), address: self.address.clone() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementStatus {
    pub nodes: Vec<NodePlacement>,
    /// The highest ID that was ever registered.
    pub last_node_id: NodeId,
    pub cluster_version: u32,
    pub settings: ClusterSettings,
    pub traffic: TrafficSummary,
    pub shard_count: usize,
    /// Whether the controller has a new leader that still lacks reports. `unreported_count` is then no sign of a fault.
    /// Also true while a drained node is live and an idle cluster's report delays have not ended.
    pub is_awaiting_reports: bool,
    /// Shards for which no leader with a quorum has reported in the last few seconds.
    pub unreported_count: usize,
    /// The first few of them.
    pub unreported_shards: Vec<ShardId>,
    /// Shards with a voter that is down, damaged or behind.
    pub under_replicated_count: usize,
    pub move_count: usize,
    pub extra_copy_count: usize,
    /// The extra copies that have received their snapshot.
    pub complete_extra_copy_count: usize,
    /// The planner's latest changes; in a dry run, its first changes after the requested one.
    pub planned_changes: Vec<PlannedChange>,
    /// What keeps nodes from being drained or decommissioned.
    pub blockers: Vec<Blocker>,
}
