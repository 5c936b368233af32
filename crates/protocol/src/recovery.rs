//! The explicit recovery of a shard that has lost its quorum for good.

mod fence;

use serde::{Deserialize, Serialize};

pub use self::fence::{RecoveryFence, RecoveryFences, RecoveryState};
use crate::{
    BucketLayout, BucketState, CatalogEntry, DiskId, NodeId, Position, RecoveryEpoch, ShardDescriptor,
    ShardId, codec,
};

/// The *era* is the part of a generation, a term or a replica number above these bits. Each recovery raises it.
pub const ERA_SHIFT: u32 = 32;
/// What each era adds to the controller's catalog version, map version and last shard ID. It is far more than a
/// controller ever assigns.
pub const CONTROLLER_COUNTS_PER_ERA: u64 = 1 << 36;

/// A node's answer to [`crate::RequestBody::InspectReplica`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInspection {
    pub disk_id: DiskId,
    pub map_version: u64,
    /// The highest Raft ID that the node has or had for the shard, or 0. It never creates a lower one.
    pub highest_replica_id: u64,
    pub replica: Option<ReplicaInspection>,
    pub standby: Option<StandbyInspection>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaInspection {
    pub replica_id: u64,
    pub descriptor: ShardDescriptor,
    /// False while the rows are a partial snapshot.
    pub is_complete: bool,
    pub is_serving: bool,
    /// The term and the index of the last log entry.
    pub last_entry: (u64, u64),
    /// The entry before the first retained one.
    pub log_base_index: u64,
    pub commit_index: u64,
    /// Whether an atomic installation is about to make the replica complete.
    pub is_replacing_rows: bool,
    /// The old and the new half of the configuration. They are equal unless it is joint.
    pub voter_halves: [Vec<VoterIdentity>; 2],
    /// While standbys vote, these replace the halves. A quorum has a majority of the votes of each rule, and a
    /// majority of a vote's members casts it.
    pub standby_rules: Vec<Vec<Vec<VoterIdentity>>>,
    /// For a replica of the controller: the version of its applied catalog.
    #[serde(default, with = "codec::tagged_only")]
    pub catalog_version: u64,
    /// The first spans of row keys that the node knows to be damaged.
    #[serde(default, with = "codec::tagged_only")]
    pub damaged_spans: Vec<(Vec<u8>, Vec<u8>)>,
    /// Whether a recovery has started the replica, and it cannot give any voter a snapshot. It has read all its rows since.
    #[serde(default, with = "codec::tagged_only")]
    pub is_blocked_by_damage: bool,
    /// Whether the replica has left Raft until its process restarts.
    #[serde(default, with = "codec::tagged_only")]
    pub is_quarantined: bool,
    /// The term and the index of the entry before the first one that the replica cannot apply, if it has such an entry.
    #[serde(default, with = "codec::tagged_only")]
    pub last_applicable_entry: Option<(u64, u64)>,
}

impl ReplicaInspection {
    /// Returns the term and the index of the last entry that a recovery from this replica can keep.
    pub fn get_recoverable_entry(&self) -> (u64, u64) {
        self.last_applicable_entry.unwrap_or(self.last_entry)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterIdentity {
    pub node_id: NodeId,
    pub disk_id: DiskId,
    pub replica_id: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyInspection {
    pub shard_id: ShardId,
    pub replica_id: u64,
    /// The entry before the first retained one.
    pub log_base_index: u64,
    /// The term and the index of the last log entry.
    pub last_entry: (u64, u64),
}

/// The disk is `None` for a node that is down.
pub type NewVoter = (NodeId, Option<DiskId>);

/// Makes one replica the first voter of a new configuration that shares no Raft ID with any earlier one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryOrder {
    pub shard_id: ShardId,
    /// The order is refused unless the replica still has this ID and this last entry.
    pub replica_id: u64,
    pub last_entry: (u64, u64),
    /// The last entry to apply, from the replica's commit index on, and at most [`ReplicaInspection::get_recoverable_entry`].
    /// The lost quorum may have reported the writes of an entry without a known commit either as committed or as not committed.
    pub last_index: u64,
    /// That of the node's latest [`crate::RecoveryFence`] for the shard and for each recovered child.
    pub epoch: RecoveryEpoch,
    /// One for each other zone.
    pub other_voters: Vec<NewVoter>,
    /// The children that the map has within the replica's range, in order.
    pub missed_splits: Vec<MissedSplit>,
    /// For the controller: committed entries that the replica may lack.
    pub catalog_entries: Vec<CatalogEntry>,
    /// The number of further entries and of credentials, from [`crate::RequestBody::StageCatalogEntries`]. The order is refused unless the
    /// node has them all.
    #[serde(default, with = "codec::tagged_only")]
    pub staged_entry_count: usize,
    /// For an object shard: the rows to give up, as far as they are still damaged.
    #[serde(default, with = "codec::tagged_only")]
    pub erased_spans: Vec<(Vec<u8>, Vec<u8>)>,
    /// For the controller: the buckets whose versioning a shard has committed.
    #[serde(default, with = "codec::tagged_only")]
    pub versioned_bucket_ids: crate::BucketIdSet,
}

/// Like [`RecoveryOrder`] for a shard without a complete replica. It starts from the rows that the node had before it
/// began to catch up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldRowsOrder {
    /// The latest that is known.
    pub descriptor: ShardDescriptor,
    /// With the epoch. `None` only asks whether the node would execute the order.
    pub other_voters: Option<(RecoveryEpoch, Vec<NewVoter>)>,
    /// Starts the shard without rows. A node refuses that if it has any in the shard's range.
    pub is_empty: bool,
    pub deletions: Vec<BucketDeletion>,
}

/// Only orders of cluster version 5 had any.
pub type BucketDeletion = (BucketLayout, u64, BucketState);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissedSplit {
    pub child_id: ShardId,
    pub start: Position,
    /// Whether the child has no complete replica anywhere, and is recovered from these rows. They are erased
    /// otherwise.
    pub is_recovered: bool,
}
