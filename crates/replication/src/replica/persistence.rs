//! Turns the output of raft-rs into log records and messages, in the order that durability requires.

use zonemeta_protocol::MonotonicTime;
use zonemeta_storage::StorageResult;

use super::{JobOutput, JobResult, Replica};
use crate::consensus::OutgoingMessage;
use crate::log_record::{ArchivedHeader, EntryId, LogChange, ReplicaRecord};
use crate::message::Kind;
use crate::replica_rows::ReplicaHeader;
use crate::{LogRecord, ReplicaContext};

/// Output of raft-rs that takes effect once log write `write_number` is synced.
pub(super) struct UnsyncedReady {
    write_number: u64,
    ready_number: u64,
    messages: Vec<OutgoingMessage>,
    /// Whether the write holds state that raft-rs takes for durable already, such as the log of a new replica.
    is_barrier: bool,
}

fn contains_vote(messages: &[OutgoingMessage]) -> bool {
    messages.iter().any(|(_, message)| message.kind == Kind::VoteResponse)
}

impl Replica {
    /// Emits pending log records and messages, and applies committed entries. Returns how many of those were
    /// proposals of the current term.
    pub fn advance(&mut self, context: &mut ReplicaContext) -> StorageResult<usize> {
        let _guard = super::RunningShardGuard::new(self.get_shard_id());
        let mut proposal_count = 0;
        self.classify_followers(context);
        // A start creates and replays its replicas before the worker has read a clock.
        for time in [&mut self.state_received_at, &mut self.received_log_end.1] {
            if *time == MonotonicTime::default() {
                *time = context.now.monotonic;
            }
        }
        if self.leadership.is_none() && self.received_log_end.0 != self.raft.get_log_end() {
            self.received_log_end = (self.raft.get_log_end(), context.now.monotonic);
        }
        while self.raft.has_ready() || self.count_vote_responses(context) {
            let ready = self.raft.take_ready();
            let (ready_number, mut messages) = (ready.number, ready.dependent_messages);
            self.send_raft_messages(context, ready.leader_messages);
            let has_vote = contains_vote(&messages);
            let urgent_messages =
                messages.extract_if(.., |(_, message)| !self.needs_sync(message.kind, has_vote)).collect();
            self.send_raft_messages(context, urgent_messages);
            if let Some(change) = ready.change {
                self.write_log_record(context, change);
                let write_number = context.log_write_number;
                let unsynced = UnsyncedReady { write_number, ready_number, messages, is_barrier: false };
                self.unsynced.push_back(unsynced);
            } else if let Some(previous) = self.unsynced.back_mut() {
                // These messages may acknowledge the previous write again.
                previous.ready_number = ready_number;
                previous.messages.extend(messages);
            } else {
                self.finish_ready(context, ready_number, messages);
            }
            proposal_count += self.apply_entries(context, ready.committed_entries)?;
        }
        let is_complete = self.data.is_complete();
        if !is_complete || !self.archive.is_empty() {
            let (key, log) = (self.get_key(), self.raft.get_stored_log());
            let released_index =
                self.find_skipped_archive().map_or(self.applied.entry.index, |skipped| skipped.base_index);
            // A complete replica adds no entry.
            let last_index = if is_complete { released_index } else { self.raft.get_commit_index() };
            self.archive.update_rows(context, key, log, released_index, last_index)?;
            if is_complete && self.archive.is_empty() {
                // Until the applied entries are flushed, a start fails if it cannot read the archive.
                let job = context.flush.create_job(JobOutput(JobResult::AppliedTailFlushed));
                context.jobs.push((key.0, key.1, job));
            }
        }
        self.log_voter_evidence(context);
        self.replicate_to_standbys(context);
        self.advance_row_repair(context)?;
        self.collect_snapshot_requests(context);
        self.truncate_replicated_entries();
        self.assert_invariants();
        Ok(proposal_count)
    }

    /// raft-rs holds every message of a non-leader until its writes are synced, which would put four syncs in
    /// sequence before an election ends. A pre-vote promises nothing. A vote request may leave beside the
    /// candidate's own vote, which is counted only once synced, if the log that it describes is durable.
    ///
    /// A pre-vote that overtook a vote would make the candidate leave its term. `has_vote` covers the latest output.
    fn needs_sync(&self, kind: Kind, has_vote: bool) -> bool {
        match kind {
            Kind::PreVoteResponse => {
                has_vote || self.unsynced.iter().any(|ready| contains_vote(&ready.messages))
            }
            Kind::PreVote | Kind::Vote => !self.raft.is_log_synced() || self.has_unsynced_barrier(),
            _ => true,
        }
    }

    pub(super) fn has_unsynced_barrier(&self) -> bool {
        self.unsynced.iter().any(|ready| ready.is_barrier)
    }

    /// Holds back all later messages until the log write being built is synced.
    pub(super) fn wait_for_log_write(&mut self, context: &ReplicaContext) {
        let write_number = context.log_write_number;
        self.unsynced.push_back(UnsyncedReady {
            write_number,
            ready_number: 0,
            messages: Vec::new(),
            is_barrier: true,
        });
    }

    /// raft-rs uses a membership only once it knows that it is committed. A replica that forgot this in a crash
    /// would need a quorum of the earlier membership, whose replicas may be lost by then.
    pub(super) fn persist_commit_index(&mut self, context: &mut ReplicaContext) {
        self.write_vote_state(context);
        self.wait_for_log_write(context);
    }

    /// An append logs the commit index, but none follows the last entry of an idle shard. A recovery applies only the
    /// entries that are known to be committed, also after a restart.
    pub(super) fn log_idle_commit_index(&mut self, context: &mut ReplicaContext) {
        let commit_index = self.raft.get_commit_index();
        let is_idle = commit_index == self.raft.get_last_index() && !self.raft.has_ready();
        if commit_index > self.logged_commit_index && is_idle && self.data.is_complete() {
            self.logged_commit_index = commit_index;
            if self.header.membership.are_standbys_voting() {
                self.update_held_indexes();
            }
            self.write_vote_state(context);
        }
    }

    /// Call on a worker that has taken the replica from another, directly after its last [`Replica::advance`]. That
    /// worker's log writes must be submitted, so that the next sync of this one covers them.
    pub fn enter_worker(&mut self, context: &mut ReplicaContext) {
        self.write_checkpoint(context);
        self.unsynced.iter_mut().for_each(|ready| ready.write_number = context.log_write_number);
        context.are_peers_stale = true;
    }

    pub fn has_unsynced_writes(&self) -> bool {
        !self.unsynced.is_empty()
    }

    /// The worker's log writes up to `write_number` are durable.
    pub fn handle_log_synced(&mut self, context: &mut ReplicaContext, write_number: u64) {
        while let Some(ready) = self.unsynced.pop_front_if(|ready| ready.write_number <= write_number) {
            self.finish_ready(context, ready.ready_number, ready.messages);
            if self.unsynced.is_empty() {
                self.restart_campaign_timer(context);
            }
        }
    }

    fn finish_ready(
        &mut self,
        context: &mut ReplicaContext,
        ready_number: u64,
        messages: Vec<OutgoingMessage>,
    ) {
        self.raft.handle_ready_synced(ready_number);
        self.send_raft_messages(context, messages);
    }

    fn send_raft_messages(&mut self, context: &mut ReplicaContext, messages: Vec<OutgoingMessage>) {
        if messages.is_empty() || !self.is_checked(context) {
            return;
        }
        for (to, mut message) in messages {
            message.bound_epoch = self.election.find_bound_epoch(to, message.term);
            message.replicated_index = self.replicated_index;
            message.is_incomplete = !self.data.is_complete();
            self.send_raft_message(context, to, message);
        }
    }

    /// Restates the replica in the log. Call only directly after [`Replica::advance`].
    pub fn write_checkpoint(&self, context: &mut ReplicaContext) {
        let (log, index) =
            (self.raft.get_stored_log(), self.get_last_droppable_index().max(self.archive.last_index));
        let applied = EntryId {
            index,
            term: log.find_term(index).expect("the log retains the applied entry and all after it"),
        };
        let entries = log.iter_entries_after(index).cloned().collect();
        self.write_log_record(context, LogChange::Checkpoint { applied, entries });
        if index > self.applied.entry.index {
            let header = ReplicaHeader {
                membership: self.build_configuration_at(index).membership,
                ..self.header.clone()
            };
            context.append_log_record(&LogRecord::ArchivedMembership(index, ArchivedHeader(header)));
        }
        self.restate_voter_evidence(context);
    }

    pub(super) fn write_vote_state(&self, context: &mut ReplicaContext) {
        let first_index = self.raft.get_stored_log().get_last_index() + 1;
        self.write_log_record(context, LogChange::Append { first_index, entries: Vec::new() });
    }

    fn write_log_record(&self, context: &mut ReplicaContext, change: LogChange) {
        context.append_log_record(&LogRecord::Replica(ReplicaRecord {
            shard_id: self.get_shard_id(),
            replica_id: self.header.replica_id,
            vote_state: self.raft.get_vote_state(),
            change,
        }));
    }

    fn truncate_replicated_entries(&mut self) {
        // A follower with a tail still needs the changes before it.
        if self.leadership.is_some() && !self.has_granted_tail() {
            self.replicated_index = self.replicated_index.max(self.raft.compute_replicated_index());
        }
        let index = self.replicated_index.min(self.find_truncation_limit());
        self.raft.truncate_prefix(index);
    }

    fn find_truncation_limit(&self) -> u64 {
        self.iter_followers()
            .filter_map(|follower| follower.progress.find_retained_index())
            .chain(self.row_repair.find_retained_index())
            .fold(self.get_last_droppable_index(), u64::min)
    }

    /// Returns the memory that retained entries use.
    pub fn get_log_size_bytes(&self) -> usize {
        self.raft.get_stored_log().get_size_bytes()
    }

    /// Drops applied entries although a follower lacks them; it will need a snapshot. Only `is_forced` also
    /// drops the entries that follow a snapshot, or the start of a tail.
    pub fn truncate_log(&mut self, is_forced: bool) {
        let index = match is_forced {
            true => self.get_last_droppable_index(),
            false => self.find_truncation_limit().min(self.find_tail_retention_index().unwrap_or(u64::MAX)),
        };
        self.raft.truncate_prefix(index);
    }
}
