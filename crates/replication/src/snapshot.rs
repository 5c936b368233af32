//! The messages of a snapshot, which brings a replica's rows from any earlier state to the sender's.
//!
//! The sender offers its state. The receiver answers with the state that each key range has reached, in its rows or
//! in the chunks that earlier attempts have staged. The sender then streams what has changed since, so an interrupted
//! snapshot resumes with any sender.

use serde::{Deserialize, Serialize};
use zonemeta_storage::TableChunk;

use crate::change_history::RowState;
use crate::log_record::EntryId;
use crate::replica_rows::{AppliedState, ReplicaHeader};

/// The chunks of one snapshot that may be unacknowledged.
pub(crate) const WINDOW_CHUNK_COUNT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotOffer {
    /// Random. It distinguishes two transfers of the same state.
    pub snapshot_id: u64,
    pub term: u64,
    /// The entry before the first that the leader retains.
    pub log_base: EntryId,
    /// The leader's.
    pub header: ReplicaHeader,
    pub applied: AppliedState,
    /// The earliest entry since which the leader knows the changed rows.
    pub history_base: Option<EntryId>,
    /// The first headers of the children of recent splits.
    pub children: Vec<ReplicaHeader>,
    /// The snapshots that the receiver has installed from this leader without catching up.
    pub round_count: u32,
    /// The sender repeats the offer when no acknowledgement arrives, to learn which of these chunks are lost.
    pub sent_count: u64,
    /// Whether every other voter is known to have its rows, so that the receiver may erase its own.
    pub are_others_complete: bool,
}

impl SnapshotOffer {
    /// Returns what `size_bytes` count toward the repair rate. Each round has twice the rate of the previous one,
    /// so repair overtakes any rate of writes.
    pub fn compute_paced_bytes(&self, size_bytes: usize) -> usize {
        size_bytes.unbounded_shr(self.round_count)
    }
}

/// The state of the keys from the previous base's `end_key` to this one's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RangeBase {
    pub end_key: Vec<u8>,
    /// `None` if the range needs all its rows.
    pub state: Option<RowState>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotAcceptance {
    pub snapshot_id: u64,
    /// Random. A receiver that accepts one offer twice may have different bases.
    pub session_id: u64,
    /// In key order.
    pub bases: Vec<RangeBase>,
    /// The numbers below the offer's `sent_count` that have not arrived.
    pub missing_numbers: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotChunk {
    pub snapshot_id: u64,
    pub session_id: u64,
    /// Starts at 0.
    pub number: u64,
    pub table: TableChunk,
    /// An upper estimate of the later chunks, or `None` if this is the last.
    pub remaining_bytes: Option<u64>,
}
