//! The messages between the replicas of a shard. Any of them may be lost, duplicated or reordered.

use serde::{Deserialize, Serialize};
use zonemeta_protocol::{Position, ShardId};

use crate::ReplicaId;
use crate::log_record::{EntryId, StoredEntry};
use crate::replica::TailMessage;
use crate::replica::{RowRequest, SpanRows};
use crate::replica_rows::ReplicaHeader;
use crate::rollback::{Configuration, RollbackMessage};
use crate::snapshot::{SnapshotAcceptance, SnapshotChunk, SnapshotOffer};
use crate::standby::{StandbyAppend, StandbyResponse};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMessage {
    pub shard_id: ShardId,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub(crate) body: Body,
}

impl ShardMessage {
    /// Whether the message proves that its receiver has left the shard.
    pub fn is_removal(&self) -> bool {
        matches!(self.body, Body::Removed { .. } | Body::RemovedWithRange { .. })
    }

    /// Returns where the shard ends according to a removal.
    pub fn find_removed_range_end(&self) -> Option<&Position> {
        match &self.body {
            Body::RemovedWithRange { range_end, .. } => Some(range_end),
            _ => None,
        }
    }

    pub fn is_vote_request(&self) -> bool {
        matches!(self.body, Body::Raft(RaftMessage { kind: Kind::PreVote | Kind::Vote, .. }))
    }

    /// Whether the message is a request or a response for a vote or a pre-vote.
    pub fn is_part_of_election(&self) -> bool {
        self.is_vote_request()
            || matches!(
                self.body,
                Body::Raft(RaftMessage { kind: Kind::PreVoteResponse | Kind::VoteResponse, .. })
            )
    }

    /// Returns an upper estimate of the encoded size.
    pub fn estimate_size_bytes(&self) -> usize {
        128 + match &self.body {
            Body::Raft(message) => message.estimate_entry_bytes(),
            Body::RowRequest(_) | Body::ScrubRequest { .. } => 4096,
            Body::RowResponse(Some(rows)) => 4096 + rows.batch.0.len(),
            Body::SnapshotOffer(offer) => 4096 * (1 + offer.children.len()),
            Body::SnapshotAcceptance(acceptance) => 2048 * acceptance.bases.len(),
            Body::CreateVoter(_) | Body::CreateStandby(_) => 4096,
            Body::SnapshotChunk(chunk) => {
                chunk.table.blocks.len() + chunk.table.start.len() + chunk.table.end.len()
            }
            Body::StandbyAppend(append) => {
                let entry_bytes: usize = append.entries.iter().map(|entry| entry.data.len() + 16).sum();
                entry_bytes + append.configuration.as_ref().map_or(0, |_| 4096)
            }
            Body::Tail(message) => match &**message {
                TailMessage::Entries(tail) => tail.entries.iter().map(|entry| entry.data.len() + 16).sum(),
                _ => 4096,
            },
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    Raft(RaftMessage),
    /// From a bound follower that has received a vote request: does the receiver still lead `term`?
    CheckLeader {
        term: u64,
    },
    /// The sender no longer leads `term`, so the receiver's binding to it is void.
    Release {
        term: u64,
    },
    /// From a leader without a lease: has the receiver entered no term after `term`?
    ConfirmLeader {
        term: u64,
        round_number: u64,
    },
    LeaderConfirmed {
        term: u64,
        round_number: u64,
    },
    /// From a replica that has no usable rows, or does not exist yet.
    RequestSnapshot,
    SnapshotOffer(Box<SnapshotOffer>),
    SnapshotAcceptance(Box<SnapshotAcceptance>),
    SnapshotChunk(Box<SnapshotChunk>),
    /// The receiver has staged the chunks below this number.
    SnapshotAcknowledgement {
        snapshot_id: u64,
        staged_count: u64,
    },
    /// The receiver has installed the snapshot, does not need it, or does not know it.
    SnapshotEnd {
        snapshot_id: u64,
    },
    /// From a replica that the map no longer lists, to whichever replica the node has.
    CheckMembership,
    /// The receiver has left the shard, and no quorum can need it again. `split_entries` are the sender's.
    Removed {
        split_entries: Vec<EntryId>,
    },
    /// The receiver cannot take the snapshot yet. `committed_entries` are its splits, and the entry of its
    /// staged rows.
    SnapshotRefusal {
        snapshot_id: u64,
        committed_entries: Vec<EntryId>,
    },
    /// Answers a vote request to a replica that does not exist yet.
    MissingVoter,
    /// From a replica with damaged rows, to any member.
    RowRequest(RowRequest),
    /// `None` if the sender lacks the rows.
    RowResponse(Option<SpanRows>),
    /// Answers `MissingVoter`, with the sender's header.
    CreateVoter(Box<ReplicaHeader>),
    Rollback(Box<RollbackMessage>),
    Tail(Box<TailMessage>),
    StandbyAppend(Box<StandbyAppend>),
    StandbyResponse(StandbyResponse),
    /// From a replica that is about to erase rows up to `range_end`, to the other voters. Since version 6.
    ScrubRequest {
        scrub_id: u64,
        range_end: Position,
    },
    /// The sender has read all those rows from its device since the request, and has found no damage.
    ScrubResponse {
        scrub_id: u64,
    },
    /// `Removed`, with the end of the sender's range. The receiver's rows beyond it belong to children. Since version 6.
    RemovedWithRange {
        split_entries: Vec<EntryId>,
        range_end: Position,
    },
    /// Answers the `MissingVoter` of a standby that a child has inherited. Requires [`zonemeta_protocol::Feature::PreparedSplits`].
    CreateStandby(Box<Configuration>),
}

/// The raft-rs messages that cross the network. Proposals are not among them: a write is evaluated in one
/// term, and must not be appended in another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Append,
    AppendResponse,
    #[default]
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    TimeoutNow,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    pub kind: Kind,
    pub term: u64,
    pub index: u64,
    pub log_term: u64,
    pub commit_index: u64,
    pub commit_term: u64,
    pub reject_hint: Option<u64>,
    pub is_transfer: bool,
    pub entries: Vec<StoredEntry>,
    /// From a follower: the support epoch to which it has bound `term`.
    pub bound_epoch: Option<u64>,
    /// From a leader: every replica has the entries up to this index.
    pub replicated_index: u64,
    /// From a leader: the receiver is catching up, and no commit waits for it.
    pub is_paced: bool,
    /// From a follower: it lacks rows.
    pub is_incomplete: bool,
}

impl RaftMessage {
    pub fn estimate_entry_bytes(&self) -> usize {
        self.entries.iter().map(|entry| entry.data.len() + 16).sum()
    }
}
