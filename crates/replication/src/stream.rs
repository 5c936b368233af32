//! Divides messages into control messages, which leave at once, and streams of data, which share a link's bandwidth.
//!
//! Only the order within a stream matters for efficiency. No order matters for safety.

use std::ops::Range;

use zonemeta_protocol::ShardId;

use crate::message::{Body, Kind, RaftMessage};
use crate::replica::TailMessage;
use crate::{ReplicaContext, ReplicaId, ShardMessage};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum StreamKind {
    /// Appends to a follower or a standby. Commits may wait for them while a snapshot is in transit.
    Log,
    Snapshot,
    /// The entries of a tail.
    Handoff,
    RowRepair,
}

/// The messages of one kind to one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamId {
    pub shard_id: ShardId,
    to: ReplicaId,
    kind: StreamKind,
}

/// The entries of an append.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AppendRange {
    term: u64,
    /// From the index of the previous entry to that of the last.
    indexes: Range<u64>,
}

impl AppendRange {
    /// Otherwise the leader has given up on `previous`.
    pub fn continues_range(&self, previous: &AppendRange) -> bool {
        self.term == previous.term && self.indexes.start == previous.indexes.end
    }
}

impl ShardMessage {
    /// Returns `None` for a control message. Otherwise it also returns whether the message carries data. One that does
    /// not, such as a repeated offer, describes the earlier messages of its stream, and waits only for those.
    pub fn find_stream(&self) -> Option<(StreamId, bool)> {
        let (kind, has_data) = match &self.body {
            Body::Raft(RaftMessage { kind: Kind::Append, entries, .. }) => {
                (StreamKind::Log, entries.iter().any(|entry| !entry.data.is_empty()))
            }
            Body::StandbyAppend(append) => {
                (StreamKind::Log, append.entries.iter().any(|entry| !entry.data.is_empty()))
            }
            Body::SnapshotOffer(_) => (StreamKind::Snapshot, false),
            Body::SnapshotChunk(_) => (StreamKind::Snapshot, true),
            Body::Tail(message) => match &**message {
                TailMessage::Entries(tail) if !tail.entries.is_empty() => (StreamKind::Handoff, true),
                _ => return None,
            },
            Body::RowResponse(Some(_)) => (StreamKind::RowRepair, true),
            _ => return None,
        };
        Some((StreamId { shard_id: self.shard_id, to: self.to, kind }, has_data))
    }

    pub fn find_append_range(&self) -> Option<AppendRange> {
        let (term, index, entries) = match &self.body {
            Body::Raft(message) if message.kind == Kind::Append => {
                (message.term, message.index, &message.entries)
            }
            Body::StandbyAppend(append) => (append.term, append.previous.index, &append.entries),
            _ => return None,
        };
        Some(AppendRange { term, indexes: index..index + entries.len() as u64 })
    }
}

impl ReplicaContext {
    /// Whether earlier messages of the stream wait for their link. None of those is lost, and further ones would only
    /// hold memory.
    pub(crate) fn is_stream_blocked(&self, shard_id: ShardId, to: ReplicaId, kind: StreamKind) -> bool {
        self.blocked_streams.contains(&StreamId { shard_id, to, kind })
    }
}

impl crate::Replica {
    /// Whether a message that this replica has sent, and that still waits for its link, has lost its purpose.
    pub fn is_message_obsolete(&self, message: &ShardMessage) -> bool {
        match (&message.body, message.find_append_range()) {
            (Body::SnapshotChunk(chunk), _) => !self.is_sending_snapshot(chunk.snapshot_id),
            (_, Some(range)) => !self.is_leading_term(range.term),
            _ => false,
        }
    }
}
