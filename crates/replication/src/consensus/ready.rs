//! The output of raft-rs, and the completion of its writes.

use super::{LogEntry, RaftNode};
use crate::ReplicaId;
use crate::log_record::{LogChange, StoredEntry};
use crate::message::RaftMessage;

/// The receiver and the message.
pub(crate) type OutgoingMessage = (ReplicaId, RaftMessage);

pub(crate) struct Ready {
    /// For [`RaftNode::handle_ready_synced`].
    pub number: u64,
    /// A leader's messages, which may leave before its own write is synced.
    pub leader_messages: Vec<OutgoingMessage>,
    /// The messages of any other role. They describe this and all earlier changes as durable.
    pub dependent_messages: Vec<OutgoingMessage>,
    /// Present if the entries, the term or the vote have changed.
    pub change: Option<LogChange>,
    /// They are synced locally.
    pub committed_entries: Vec<LogEntry>,
}

impl RaftNode {
    pub fn has_ready(&self) -> bool {
        self.node.has_ready()
    }

    pub fn take_ready(&mut self) -> Ready {
        let mut raft_ready = self.node.ready();
        let change = raft_ready.must_sync().then(|| {
            let (entries, log) = (raft_ready.take_entries(), &mut self.node.mut_store().log);
            let first_index = entries.first().map_or(log.get_last_index() + 1, |entry| entry.index);
            let entries: Vec<StoredEntry> = entries.into_iter().map(StoredEntry::from).collect();
            log.append_entries(first_index, entries.iter().cloned());
            LogChange::Append { first_index, entries }
        });
        let ready = Ready {
            number: raft_ready.number(),
            leader_messages: self.address_messages(raft_ready.take_messages()),
            dependent_messages: self.address_messages(raft_ready.take_persisted_messages()),
            change,
            committed_entries: raft_ready.take_committed_entries().into_iter().map(LogEntry::from).collect(),
        };
        self.node.advance_append_async(raft_ready);
        ready
    }

    /// The changes of every [`Ready`] up to `number` are durable.
    pub fn handle_ready_synced(&mut self, number: u64) {
        self.node.on_persist_ready(number);
        self.commit_by_quorum();
    }

    pub fn set_applied_index(&mut self, index: u64) {
        self.node.advance_apply_to(index);
    }
}
