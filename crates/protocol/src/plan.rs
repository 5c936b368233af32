//! What the planner returns, and what operators see of it.

use serde::{Deserialize, Serialize};

use crate::{NodeId, ShardChange, ShardId, SplitPoint};

/// One change that the planner requests. A plan has at most one for each shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedChange {
    pub shard_id: ShardId,
    /// The generation of the descriptor that the change was planned for.
    pub generation: u64,
    pub action: PlannedAction,
    pub reason: ChangeReason,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlannedAction {
    /// The controller allocates the child's ID.
    Split(SplitPoint),
    /// Never [`ShardChange::Split`].
    Change(ShardChange),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeReason {
    /// The target of a move or of an extra copy is down, or no longer accepts replicas.
    TargetUnavailable,
    /// A voter's node has been down for longer than the node repair delay.
    NodeDown,
    /// A zone has been down for longer than the zone repair delay.
    ZoneDown,
    /// Every voter is live and has caught up, so the extra copy is dropped.
    ZoneReturned,
    Drain,
    Decommission,
    ShardSize,
    ShardLoad,
    /// Evens out load among the voters, now and after the loss of each zone.
    LeaderBalance,
    /// Evens out replicas and their load among the nodes of a zone.
    ReplicaBalance,
    DiskBalance,
    /// Removes a rarely used pair of peers from a node that has too many.
    PeerCount,
}

/// Why some shards cannot leave a node that is being drained or decommissioned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocker {
    pub node_id: NodeId,
    pub cause: BlockerCause,
    pub shard_count: usize,
    /// The first of those shards.
    pub shard_id: ShardId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BlockerCause {
    NoQuorum,
    NoOtherLeader,
    NeededForQuorum,
    LastNodeOfZone,
    NoLiveTarget,
    NoDiskSpace,
    RepairPaused,
    HoldsStandby,
}

impl std::fmt::Display for BlockerCause {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::NoQuorum => "the shard has no live majority of voters",
            Self::NoOtherLeader => "no other voter is live and active",
            Self::NeededForQuorum => {
                "a voter is down, drained, damaged, behind or yet to report, so stopping the node can lose the quorum"
            }
            Self::LastNodeOfZone => "the zone has no other active node",
            Self::NoLiveTarget => "every other active node of the zone is down",
            Self::NoDiskSpace => "no other node of the zone has enough disk space",
            Self::HoldsStandby => {
                "the node holds a standby or a third copy until a voter that is down returns or is rebuilt"
            }
            Self::RepairPaused => "repair is paused: max_copies_per_node is 0",
        })
    }
}
