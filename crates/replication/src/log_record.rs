//! What workers write to the shared log. One write holds the records of all of a worker's replicas.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zonemeta_liveness::{Confirmation, StoredSuspensions, SuspensionKey, WitnessList};
use zonemeta_protocol::{NodeId, PositionRange, ShardId};

use crate::ReplicaId;
use crate::replica::VoterEvidence;
use crate::rollback::CoveredReplica;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EntryId {
    pub index: u64,
    pub term: u64,
}

/// An entry in the log or in a message. Its index follows from its position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredEntry {
    pub term: u64,
    pub is_membership_change: bool,
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VoteState {
    pub term: u64,
    pub vote: u64,
    /// Written with every append, so that a restarted replica knows of every committed membership change
    /// except the last in its log.
    pub commit_index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LogChange {
    /// Replaces the entries from `first_index` on. `entries` is empty if only the vote changed.
    Append { first_index: u64, entries: Vec<StoredEntry> },
    /// Restates all entries after the applied one. Once the engine has flushed that entry, the replica
    /// needs no earlier record.
    Checkpoint { applied: EntryId, entries: Vec<StoredEntry> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaRecord {
    pub(crate) shard_id: ShardId,
    pub(crate) replica_id: ReplicaId,
    pub(crate) vote_state: VoteState,
    pub(crate) change: LogChange,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogRecord {
    Replica(ReplicaRecord),
    /// Replaces the previous record of this kind.
    Witnesses(Vec<(NodeId, WitnessList)>),
    /// Tests that the disk of an idle worker still completes writes.
    Probe,
    /// Replaces the previous record of this kind.
    Suspensions(StoredSuspensions),
    /// Earlier records hold all that these replicas have sent on the suspended link.
    Coverage(SuspensionKey, Vec<((ShardId, ReplicaId), PositionRange)>),
    /// Replaces the previous record of this kind for its shard. The standby's log is in `Replica` records.
    Standby(crate::standby::StandbyHeader),
    /// Follows a replica's checkpoint at an archived entry with this index. The header has the membership as of that entry.
    ArchivedMembership(u64, ArchivedHeader),
    /// During the suspension, each replica had seen its peer's voter without a tail in that term, and granted it none
    /// since.
    CompleteVoters(Vec<CompleteVoter>),
    /// Replaces the previous record of this kind. Requires [`zonemeta_protocol::Feature::RecoveryFences`].
    RecoveryFences(zonemeta_protocol::codec::Tagged<zonemeta_protocol::RecoveryFences>),
    /// Like `Coverage`. Requires [`zonemeta_protocol::Feature::BootMarker`].
    CoverageWithOrigins(SuspensionKey, Vec<((ShardId, ReplicaId), CoveredReplica)>),
    /// Adds to the earlier records of this kind. Requires [`zonemeta_protocol::Feature::IncarnationReports`].
    Confirmations(zonemeta_protocol::codec::Tagged<Vec<Confirmation>>),
    /// Replaces the previous record of this kind for its replica. Requires [`zonemeta_protocol::Feature::VoterEvidence`].
    VoterEvidence((ShardId, ReplicaId), BTreeMap<ReplicaId, VoterEvidence>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CompleteVoter {
    pub(crate) observer: (ShardId, ReplicaId),
    pub(crate) suspension: SuspensionKey,
    pub(crate) voter_id: ReplicaId,
    pub(crate) term: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedHeader(pub(crate) crate::replica_rows::ReplicaHeader);
