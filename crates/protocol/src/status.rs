//! What nodes report about themselves, and the cluster status that a client merges from it.

use serde::{Deserialize, Serialize};

use crate::{NodeId, ShardDescriptor, ShardId};

/// One replica's view of its shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub shard_id: ShardId,
    pub descriptor: ShardDescriptor,
    pub term: u64,
    /// Whether the replica leads, with the support of a quorum.
    pub is_serving: bool,
    /// Whether a quorum has promised to elect no other replica, by this node's clock.
    pub has_lease: bool,
    pub applied_index: u64,
    /// Excludes a voter whose disk is known to be replaced.
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// The nodes of the standbys, once they vote.
    pub standbys: Vec<NodeId>,
    /// Nodes that are down, and without which the replica cannot rule out a lost write, or commits wait for a repair.
    pub awaited_nodes: Vec<NodeId>,
    /// From a leader: an upper estimate of what its live followers lack.
    pub repair_bytes: u64,
    /// The time in which the replica's worker would send all its repair at the recent rate, if it is sending any.
    pub repair_time_s: Option<u64>,
    /// The result of the replica's latest completed verification, or [`ReplicaDigest::NOT_STARTED`].
    pub verification: Option<ReplicaDigest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaDigest {
    pub log_index: u64,
    pub row_count: u64,
    pub digest: u64,
    /// The key ranges that the replica could not read, and now repairs. With any, the digest is meaningless.
    pub damaged_range_count: u64,
}

impl ReplicaDigest {
    /// The replica has started no verification since its start or its latest snapshot, so it will report no digest for
    /// the entries that it has applied. A node of 0.2.0 reports `None`, as during its first scan.
    pub const NOT_STARTED: ReplicaDigest =
        ReplicaDigest { log_index: 0, row_count: 0, digest: 0, damaged_range_count: 0 };
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: NodeId,
    pub zone: String,
    pub address: String,
    /// Whether the node answered the status request, or one of its peers hears from it.
    pub is_live: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    pub id: ShardId,
    /// The node that serves the shard now.
    pub leader: Option<NodeId>,
    pub successor: Option<NodeId>,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// While a voter is down: the nodes whose standbys let the shard lose one more node.
    pub standbys: Vec<NodeId>,
    /// The down nodes that the shard or one of its replicas waits for, to rule out a lost write or to commit
    /// before a repair ends.
    pub awaited_nodes: Vec<NodeId>,
    /// An upper estimate of what the leader has yet to copy to live replicas.
    pub repair_bytes: u64,
    /// The estimated time until it has, together with the shards that share its rate.
    pub repair_time_s: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub nodes: Vec<NodeStatus>,
    pub controller: ShardStatus,
    pub shards: Vec<ShardStatus>,
}

/// The digests of one shard's replicas at one log index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardVerification {
    pub shard_id: ShardId,
    /// `None` for a replica that reported no digest at that index before the timeout.
    pub replicas: Vec<(NodeId, Option<ReplicaDigest>)>,
}

/// What one worker sees of other nodes. It stands in for the answers of those that a client cannot reach.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerObservations {
    /// Whether each peer is live, if the node can tell. It lists itself only while it is down.
    pub liveness: Vec<(NodeId, bool)>,
    pub followed_leaders: Vec<(ShardId, NodeId)>,
}
