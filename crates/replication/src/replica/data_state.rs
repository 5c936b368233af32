//! The state of a replica's data, and all its transitions.
//!
//! The engine stores only whether the replica is complete, in [`ReplicaHeader::is_incomplete`]. A replica therefore
//! starts as `Complete` or as `AwaitingSnapshot`.

use super::Replica;
use crate::change_history::{ChangeHistory, RowState};
use crate::replica_rows::{AppliedState, ReplicaHeader};

/// In every state but the first, the replica is *incomplete*: it votes, but neither campaigns nor applies entries. Its
/// rows, if it has any, are in [`ChangeHistory::suspended_state`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DataState {
    /// The rows are those of the applied entry.
    Complete,
    /// The replica accepts no entries.
    AwaitingSnapshot,
    /// The replica acknowledges the entries of the leader of `term`, as a [tail](super::tail).
    AcceptingTail { term: u64 },
    /// A job is replacing the replica's rows, its own included, so nothing else may write them. The tail of
    /// `tail_term` continues meanwhile.
    Installing { tail_term: Option<u64> },
}

#[derive(Clone, Debug)]
pub(super) struct ReplicaData {
    state: DataState,
    /// The state at which a new tail starts, until the engine has flushed it. That job can end after an installation,
    /// so this is no part of `state`.
    unflushed_tail_start: Option<AppliedState>,
}

impl ReplicaData {
    pub fn new(header: &ReplicaHeader) -> ReplicaData {
        let state = if header.is_incomplete { DataState::AwaitingSnapshot } else { DataState::Complete };
        ReplicaData { state, unflushed_tail_start: None }
    }

    pub fn get_state(&self) -> DataState {
        self.state
    }

    pub fn is_complete(&self) -> bool {
        self.state == DataState::Complete
    }

    pub fn is_installing(&self) -> bool {
        matches!(self.state, DataState::Installing { .. })
    }

    /// Returns the term whose leader may append to this replica although it is incomplete.
    pub fn find_tail_term(&self) -> Option<u64> {
        match self.state {
            DataState::Complete | DataState::AwaitingSnapshot => None,
            DataState::AcceptingTail { term } => Some(term),
            DataState::Installing { tail_term } => tail_term,
        }
    }

    pub fn find_unflushed_tail_start(&self) -> Option<&AppliedState> {
        self.unflushed_tail_start.as_ref()
    }

    /// Requires that no tail start is unflushed.
    pub fn accept_tail(&mut self, term: u64) {
        self.state = match self.state {
            DataState::Complete => DataState::Complete,
            DataState::AwaitingSnapshot | DataState::AcceptingTail { .. } => {
                DataState::AcceptingTail { term }
            }
            DataState::Installing { .. } => DataState::Installing { tail_term: Some(term) },
        };
    }

    /// Returns the start that the engine has flushed.
    pub fn finish_tail_flush(&mut self) -> AppliedState {
        self.unflushed_tail_start.take().expect("one flush runs at a time")
    }

    /// Returns the data of the replica that the installed snapshot, with `header`, makes of this one.
    pub fn finish_installation(&mut self, header: &ReplicaHeader) -> ReplicaData {
        assert!(self.is_installing(), "an installation has finished in state {:?}", self.state);
        ReplicaData { unflushed_tail_start: self.unflushed_tail_start.take(), ..ReplicaData::new(header) }
    }
}

/// The transitions that also change the header and the history. The caller writes both in one batch.
impl Replica {
    /// Whether this replica is incomplete, and has not received all chunks of a snapshot yet.
    pub fn is_awaiting_rows(&self) -> bool {
        !self.data.is_complete() && !self.data.is_installing()
    }

    /// Stops applying entries until a snapshot is installed, which will build on the present rows.
    pub(super) fn suspend_rows(&mut self) {
        self.become_incomplete(self.find_row_state());
    }

    /// Like [`Replica::suspend_rows`], for a caller that erases the rows.
    pub(super) fn discard_rows(&mut self) {
        self.become_incomplete(None);
    }

    fn become_incomplete(&mut self, row_state: Option<RowState>) {
        self.data.state = match self.data.state {
            DataState::Complete => DataState::AwaitingSnapshot,
            state @ (DataState::AwaitingSnapshot | DataState::AcceptingTail { .. }) => state,
            DataState::Installing { .. } => panic!("shard {} is installing a snapshot", self.get_shard_id()),
        };
        self.header.is_incomplete = true;
        self.history = ChangeHistory::new(self.header.replica_id, row_state);
    }

    /// Ends the present tail, and takes the leader's `header` as of `start`. A flush of the engine must follow.
    pub(super) fn begin_tail_flush(&mut self, header: ReplicaHeader, start: AppliedState) {
        assert_eq!(
            self.data.unflushed_tail_start, None,
            "the flush of the previous tail start has not ended"
        );
        self.suspend_rows();
        self.header = ReplicaHeader { replica_id: self.header.replica_id, is_incomplete: true, ..header };
        self.data = ReplicaData { state: DataState::AwaitingSnapshot, unflushed_tail_start: Some(start) };
    }

    pub(super) fn begin_installation(&mut self) {
        self.suspend_rows();
        self.data.state = DataState::Installing { tail_term: self.data.find_tail_term() };
    }

    pub(super) fn assert_data_invariants(&self) {
        let (shard_id, data, term) = (self.get_shard_id(), &self.data, self.raft.get_term());
        assert_ne!(
            data.is_complete(),
            self.header.is_incomplete,
            "{data:?} does not match {:?}",
            self.header
        );
        assert!(
            !data.is_installing() || self.snapshot_receiver.is_some(),
            "shard {shard_id} is installing without a snapshot receiver"
        );
        assert!(
            data.find_tail_term()
                .is_none_or(|tail_term| tail_term <= term && data.unflushed_tail_start.is_none()),
            "shard {shard_id} accepts a tail with {data:?} in term {term}"
        );
    }
}
