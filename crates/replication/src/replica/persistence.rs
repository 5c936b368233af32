//! Turns the output of raft-rs into log records and messages, in the order that durability requires.

use raft::prelude::{Message, MessageType};
use zonemeta_storage::StorageResult;

use super::Replica;
use crate::log_record::{LogChange, ReplicaRecord, StoredEntry};
use crate::message::RaftMessage;
use crate::{LogRecord, ReplicaContext, ReplicaId};

/// Output of raft-rs that takes effect once log write `write_number` is synced.
pub(super) struct UnsyncedReady {
    write_number: u64,
    ready_number: u64,
    messages: Vec<Message>,
    /// Whether the write holds state that raft-rs takes for durable already, such as the log of a new replica.
    is_barrier: bool,
}

impl Replica {
    /// Emits pending log records and messages, and applies committed entries. Returns how many of those were
    /// proposals of the current term.
    pub fn advance(&mut self, context: &mut ReplicaContext) -> StorageResult<usize> {
        let mut proposal_count = 0;
        self.classify_followers(context);
        while self.node.has_ready() || self.count_vote_responses(context) {
            let mut ready = self.node.ready();
            // A leader's appends leave before its own write is synced.
            self.send_raft_messages(context, ready.take_messages());
            let committed_entries = ready.take_committed_entries();
            let (messages, urgent_messages): (Vec<_>, _) =
                ready.take_persisted_messages().into_iter().partition(|message| self.needs_sync(message));
            self.send_raft_messages(context, urgent_messages);
            let (ready_number, must_sync) = (ready.number(), ready.must_sync());
            if must_sync {
                let entries = ready.take_entries();
                let log = self.node.mut_store();
                let first_index = entries.first().map_or(log.get_last_index() + 1, |entry| entry.index);
                let entries: Vec<StoredEntry> = entries.into_iter().map(StoredEntry::from).collect();
                log.append_entries(first_index, entries.iter().cloned());
                self.write_log_record(context, LogChange::Append { first_index, entries });
            }
            self.node.advance_append_async(ready);
            if must_sync {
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
            proposal_count += self.apply_entries(context, committed_entries)?;
        }
        self.advance_row_repair(context)?;
        self.collect_snapshot_requests(context);
        self.truncate_replicated_entries();
        Ok(proposal_count)
    }

    /// raft-rs holds every message of a non-leader until its writes are synced, which would put four syncs in
    /// sequence before an election ends. A pre-vote promises nothing. A vote request may leave beside the
    /// candidate's own vote, which is counted only once synced, if the log that it describes is durable.
    fn needs_sync(&self, message: &Message) -> bool {
        let log = &self.node.raft.raft_log;
        match message.msg_type {
            MessageType::MsgRequestPreVoteResponse => false,
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                log.persisted < log.last_index() || self.unsynced.iter().any(|ready| ready.is_barrier)
            }
            _ => true,
        }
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

    fn finish_ready(&mut self, context: &mut ReplicaContext, ready_number: u64, messages: Vec<Message>) {
        self.node.on_persist_ready(ready_number);
        self.send_raft_messages(context, messages);
    }

    fn send_raft_messages(&mut self, context: &mut ReplicaContext, messages: Vec<Message>) {
        if messages.is_empty() || !self.is_surveyed(context) {
            return;
        }
        for message in messages {
            let to = ReplicaId(message.to);
            let mut message = RaftMessage::from_raft(message);
            message.bound_epoch = self.election.find_bound_epoch(to, message.term);
            message.replicated_index = self.replicated_index;
            message.is_installing = self.header.is_installing;
            self.send_raft_message(context, to, message);
        }
    }

    /// Restates the replica in the log. Call only directly after [`Replica::advance`].
    pub fn write_checkpoint(&self, context: &mut ReplicaContext) {
        let applied = self.applied.entry;
        let entries = self.node.store().iter_entries_after(applied.index).cloned().collect();
        self.write_log_record(context, LogChange::Checkpoint { applied, entries });
    }

    pub(super) fn write_vote_state(&self, context: &mut ReplicaContext) {
        let first_index = self.node.store().get_last_index() + 1;
        self.write_log_record(context, LogChange::Append { first_index, entries: Vec::new() });
    }

    fn write_log_record(&self, context: &mut ReplicaContext, change: LogChange) {
        context.append_log_record(&LogRecord::Replica(ReplicaRecord {
            shard_id: self.get_shard_id(),
            replica_id: self.header.replica_id,
            vote_state: self.node.raft.hard_state().into(),
            change,
        }));
    }

    fn truncate_replicated_entries(&mut self) {
        // A follower with a tail still needs the changes before it.
        if self.leadership.is_some() && !self.has_granted_tail() {
            let matched_index = self.node.raft.prs().iter().map(|(_, progress)| progress.matched).min();
            let replicated_index = matched_index.unwrap_or(0).min(self.node.raft.raft_log.committed);
            self.replicated_index = self.replicated_index.max(replicated_index);
        }
        let index = self.replicated_index.min(self.find_truncation_limit());
        self.node.mut_store().truncate_prefix(index);
    }

    /// A snapshot is useless unless the follower also receives the entries that follow it.
    fn find_truncation_limit(&self) -> u64 {
        let followers = self.leadership.iter().flat_map(|leadership| &leadership.followers);
        let catch_up_indexes = followers.filter_map(|follower| follower.catch_up_index);
        self.iter_snapshot_indexes()
            .chain(catch_up_indexes)
            .chain(self.row_repair.find_retained_index())
            .fold(self.applied.entry.index, u64::min)
    }

    /// Returns the memory that retained entries use.
    pub fn get_log_size_bytes(&self) -> usize {
        self.node.store().get_size_bytes()
    }

    /// Drops applied entries although a follower lacks them; it will need a snapshot. Only `is_forced` also
    /// drops the entries that follow a snapshot.
    pub fn truncate_log(&mut self, is_forced: bool) {
        let index = if is_forced { self.applied.entry.index } else { self.find_truncation_limit() };
        self.node.mut_store().truncate_prefix(index);
    }
}
