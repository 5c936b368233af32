//! Unapplied proposals, and the work that waits for them.

use std::collections::VecDeque;

use zonemeta_protocol::{BucketLayout, ChangeLogRequest, CommitStamp, Operation, Position, Rejection, Reply};
use zonemeta_replication::{MachineEffects, Proposal, ReplyId};
use zonemeta_storage::WriteBatchBuilder;

use crate::lookup::Lookup;
use crate::machine_state::MachineState;
use crate::memory::Reservation;
use crate::shard_time::ShardTime;

/// A proposal is sealed once it reaches this size. One request's changes are never divided.
const MAX_PROPOSAL_BYTES: usize = 512 << 10;

/// Holds about four ordinary writes.
const INITIAL_BATCH_BYTES: usize = 1 << 10;

/// Numbers a machine's proposals from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Sequence(u64);

impl Sequence {
    /// Stands for anything that is already applied.
    pub const APPLIED: Sequence = Sequence(0);
}

/// A value that may be exposed once the proposal `sequence` is applied.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sequenced<T> {
    pub value: T,
    pub sequence: Sequence,
}

impl<T> Sequenced<T> {
    pub fn from_applied(value: T) -> Sequenced<T> {
        Sequenced { value, sequence: Sequence::APPLIED }
    }

    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Sequenced<U> {
        Sequenced { value: convert(self.value), sequence: self.sequence }
    }
}

pub(crate) enum Waiter {
    Response(ReplyId, Result<Reply, Rejection>),
    BucketReport(ReplyId, BucketLayout),
    Operation(Box<Operation>),
    LogRead(ReplyId, Box<ChangeLogRequest>),
    /// Its read job starts once the earlier writes of its key are applied.
    Lookup(Box<Lookup>),
    /// See [`crate::history_free_ranges`].
    HistoryScan,
    /// Like `Lookup`, for the due rows of the key.
    KeyRescan(Position),
    Memory(Reservation),
}

#[derive(Default)]
struct Unapplied {
    /// The shard time of its first change. Set before that time next advances.
    opened_at_ms: Option<u64>,
    /// Set when the proposal is sealed.
    time: ShardTime,
    stamp: CommitStamp,
    waiters: Vec<Waiter>,
}

/// A proposal is open while it collects changes, then sealed, then taken by replication, then applied.
pub(crate) struct Pipeline {
    applied: Sequence,
    applied_time: ShardTime,
    applied_stamp: CommitStamp,
    /// The proposals after `applied`, in order. Only the last can be open.
    unapplied: VecDeque<Unapplied>,
    open_batch: Option<WriteBatchBuilder>,
    sealed: VecDeque<Proposal>,
}

impl Pipeline {
    pub fn new(applied_time: ShardTime, applied_stamp: CommitStamp) -> Pipeline {
        Pipeline {
            applied: Sequence::APPLIED,
            applied_time,
            applied_stamp,
            unapplied: VecDeque::new(),
            open_batch: None,
            sealed: VecDeque::new(),
        }
    }

    pub fn get_applied_sequence(&self) -> Sequence {
        self.applied
    }

    pub fn get_applied_time(&self) -> ShardTime {
        self.applied_time
    }

    /// Every change below this stamp is applied, and no other.
    pub fn get_applied_stamp(&self) -> CommitStamp {
        self.applied_stamp
    }

    pub fn get_last_sequence(&self) -> Sequence {
        Sequence(self.applied.0 + self.unapplied.len() as u64)
    }

    /// Returns the open proposal, after opening one if there is none. It is proposed even if it stays empty.
    pub fn open_proposal(&mut self) -> (Sequence, &mut WriteBatchBuilder) {
        if self.open_batch.is_none() {
            self.unapplied.push_back(Unapplied::default());
        }
        let sequence = self.get_last_sequence();
        (
            sequence,
            self.open_batch.get_or_insert_with(|| WriteBatchBuilder::with_capacity(INITIAL_BATCH_BYTES)),
        )
    }

    /// Call before the shard time advances from `now_ms`. Returns the time of the oldest unapplied change.
    pub fn record_open_times(&mut self, now_ms: u64) -> Option<u64> {
        for unapplied in
            self.unapplied.iter_mut().rev().take_while(|unapplied| unapplied.opened_at_ms.is_none())
        {
            unapplied.opened_at_ms = Some(now_ms);
        }
        self.unapplied.front()?.opened_at_ms
    }

    pub fn has_open_proposal(&self) -> bool {
        self.open_batch.is_some()
    }

    pub fn get_open_size_bytes(&self) -> usize {
        self.open_batch.as_ref().map_or(0, WriteBatchBuilder::get_size_bytes)
    }

    pub fn is_open_proposal_full(&self) -> bool {
        self.get_open_size_bytes() >= MAX_PROPOSAL_BYTES
    }

    pub fn seal_proposal(&mut self, state: &MachineState) {
        if let (Some(mut batch), Some(unapplied)) = (self.open_batch.take(), self.unapplied.back_mut()) {
            (unapplied.time, unapplied.stamp) = (state.time, state.extension.stamp);
            self.sealed
                .push_back(Proposal { batch: batch.take_batch(), machine_state: state.encode().into() });
        }
    }

    pub fn take_sealed(&mut self) -> Option<Proposal> {
        self.sealed.pop_front()
    }

    /// Returns the waiters of the proposal `sequence`, or `None` if it is applied.
    pub fn find_waiters(&mut self, sequence: Sequence) -> Option<&mut Vec<Waiter>> {
        let index = sequence.0.checked_sub(self.applied.0 + 1)?;
        Some(&mut self.unapplied[index as usize].waiters)
    }

    /// Responds once the proposal that `answer` derives from is applied (safety rule 7).
    pub fn respond_when_applied(
        &mut self,
        effects: &mut MachineEffects,
        reply_id: ReplyId,
        answer: Sequenced<Result<Reply, Rejection>>,
    ) {
        match self.find_waiters(answer.sequence) {
            Some(waiters) => waiters.push(Waiter::Response(reply_id, answer.value)),
            None => effects.responses.push((reply_id, answer.value)),
        }
    }

    pub fn run_when_applied(
        &mut self,
        effects: &mut MachineEffects,
        sequence: Sequence,
        operation: Operation,
    ) {
        match self.find_waiters(sequence) {
            Some(waiters) => waiters.push(Waiter::Operation(Box::new(operation))),
            None => effects.operations.push(operation),
        }
    }

    /// Marks the oldest unapplied proposal as applied, and returns its waiters.
    pub fn advance_applied(&mut self) -> Vec<Waiter> {
        let unapplied = self.unapplied.pop_front().expect("handle_applied follows take_proposal");
        self.applied.0 += 1;
        (self.applied_time, self.applied_stamp) = (unapplied.time, unapplied.stamp);
        unapplied.waiters
    }
}
