//! A replica that cannot continue, because it has diverged from the others or cannot apply a committed entry.
//!
//! The cause may be in the log of every voter, so a crash would repeat at each start, and take all other shards along. The
//! replica instead leaves Raft until its process restarts, and keeps its rows and its log for a recovery.

use std::cell::Cell;
use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, ShardId, codec};
use zonemeta_storage::StorageResult;

use super::Replica;
use crate::command::Command;
use crate::consensus::LogEntry;
use crate::log_record::EntryId;
use crate::membership::Membership;
use crate::message::{Body, Kind, RaftMessage};
use crate::{ReplicaContext, ReplicaId};

const RELEASE_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Quarantine {
    release_at: MonotonicTime,
}

thread_local! {
    static RUNNING_SHARD: Cell<Option<ShardId>> = const { Cell::new(None) };
}

/// Returns the shard whose replica this thread is running. It is meant for a panic hook.
pub fn find_running_shard() -> Option<ShardId> {
    RUNNING_SHARD.get()
}

/// Sets the result of [`find_running_shard`] until it is dropped.
pub(super) struct RunningShardGuard(Option<ShardId>);

impl RunningShardGuard {
    #[inline]
    pub fn new(shard_id: ShardId) -> RunningShardGuard {
        RunningShardGuard(RUNNING_SHARD.replace(Some(shard_id)))
    }
}

impl Drop for RunningShardGuard {
    #[inline]
    fn drop(&mut self) {
        RUNNING_SHARD.set(self.0);
    }
}

impl Replica {
    pub fn is_quarantined(&self) -> bool {
        self.quarantine.is_some()
    }

    pub fn enter_quarantine(&mut self, context: &mut ReplicaContext, reason: &str) {
        let shard_id = self.get_shard_id().0;
        tracing::error!(shard_id, reason, "quarantining the replica until the process restarts");
        self.quarantine = Some(Quarantine { release_at: context.now.monotonic });
        self.step_down(context);
        self.election = Default::default();
    }

    /// For a recovery. Ends any quarantine, and applies the committed entries that it has skipped, as far as they are applicable.
    pub(super) fn apply_quarantined_entries(&mut self, context: &mut ReplicaContext) -> StorageResult<()> {
        if self.quarantine.take().is_none() {
            return Ok(());
        }
        let (applied_index, commit_index) = (self.applied.entry.index, self.raft.get_commit_index());
        let entries = self.raft.list_entries_after(applied_index, None).into_iter();
        let entries = entries
            .zip(applied_index + 1..=commit_index)
            .map(|(entry, index)| LogEntry { id: EntryId { index, term: entry.term }, data: entry.data });
        self.apply_entries(context, entries.collect()).map(drop)
    }

    /// Releases the followers that are still bound to this replica, whose node keeps their support.
    pub(super) fn tick_quarantine(&mut self, context: &mut ReplicaContext) {
        let (now, membership) = (context.now.monotonic, &self.header.membership);
        let Some(quarantine) = self.quarantine.as_mut().filter(|state| now >= state.release_at) else {
            return;
        };
        quarantine.release_at = now + RELEASE_INTERVAL;
        for member in membership.members.iter().chain(&membership.standbys) {
            if member.id != self.header.replica_id {
                self.send_body(context, member.id, Body::Release { term: self.raft.get_term() });
            }
        }
    }

    /// Describes how `message` contradicts this replica's state, if it does.
    pub(super) fn find_divergence(&self, from: ReplicaId, message: &RaftMessage) -> Option<String> {
        let (term, last_index) = (self.raft.get_term(), self.raft.get_last_index());
        match message.kind {
            _ if message.term != term => None,
            Kind::Append | Kind::Heartbeat => {
                let bound_leader = self.election.get_binding().filter(|binding| binding.term == term);
                let leader = self.leadership.as_ref().map(|_| self.header.replica_id);
                let leader =
                    leader.or(bound_leader.map(|binding| binding.leader)).filter(|&id| id != from)?;
                Some(format!("{leader:?} and {from:?} both lead term {term}"))
            }
            Kind::AppendResponse if self.leadership.is_some() && message.reject_hint.is_none() => {
                let index = message.index;
                (index > last_index)
                    .then(|| format!("{from:?} acknowledges index {index}; last_index is {last_index}"))
            }
            _ => None,
        }
    }

    /// Returns the command in the data of the next committed entry, or why it cannot be applied.
    pub(super) fn decode_applicable_command<'a>(&self, data: &'a [u8]) -> Result<Command<'a>, String> {
        decode_command(&self.header.membership, data)
    }

    /// See [`zonemeta_protocol::ReplicaInspection::last_applicable_entry`].
    pub(super) fn find_last_applicable_entry(&self) -> Option<(u64, u64)> {
        let EntryId { mut term, index: applied_index } = self.applied.entry;
        if !self.data.is_complete() || applied_index < self.raft.get_log_base().index {
            return None;
        }
        let mut membership = self.header.membership.clone();
        for (entry, previous_index) in
            self.raft.list_entries_after(applied_index, None).iter().zip(applied_index..)
        {
            match (!entry.data.is_empty()).then(|| decode_command(&membership, &entry.data)) {
                Some(Err(_)) => return Some((term, previous_index)),
                Some(Ok(Command::ChangeMembership(change))) => membership.apply_change(change),
                _ => {}
            }
            term = entry.term;
        }
        None
    }
}

fn decode_command<'a>(membership: &Membership, data: &'a [u8]) -> Result<Command<'a>, String> {
    match codec::decode(data).map_err(|error| error.to_string())? {
        Command::ChangeMembership(change) if !membership.is_applicable(change) => {
            Err(format!("{change:?} does not apply to {membership:?}"))
        }
        command => Ok(command),
    }
}
