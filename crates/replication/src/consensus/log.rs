//! Reads of the log. Except for [`RaftNode::get_stored_log`], they include the entries since the last
//! [`RaftNode::take_ready`].

use bytes::Bytes;
use raft::GetEntriesContext;
use raft::prelude::Entry;

use super::RaftNode;
use crate::log_record::{EntryId, StoredEntry};
use crate::log_store::LogStore;
use crate::rollback::LogEnd;

pub(crate) struct LogEntry {
    pub id: EntryId,
    /// An encoded [`Command`](crate::command::Command), or empty.
    pub data: Bytes,
}

impl From<Entry> for LogEntry {
    fn from(entry: Entry) -> LogEntry {
        LogEntry { id: EntryId { index: entry.index, term: entry.term }, data: entry.data }
    }
}

impl RaftNode {
    /// Returns the retained entries that have been passed to the shared log.
    pub fn get_stored_log(&self) -> &LogStore {
        &self.node.store().log
    }

    /// Returns the entry before the first retained one.
    pub fn get_log_base(&self) -> EntryId {
        self.get_stored_log().get_base()
    }

    pub fn get_last_index(&self) -> u64 {
        self.node.raft.raft_log.last_index()
    }

    pub fn get_log_end(&self) -> LogEnd {
        (self.node.raft.raft_log.last_term(), self.get_last_index())
    }

    pub fn get_commit_index(&self) -> u64 {
        self.node.raft.raft_log.committed
    }

    pub fn is_log_synced(&self) -> bool {
        self.node.raft.raft_log.persisted >= self.get_last_index()
    }

    /// Returns `None` outside the log, where raft-rs reports term 0.
    pub fn find_entry_term(&self, index: u64) -> Option<u64> {
        let is_retained = (self.get_log_base().index..=self.get_last_index()).contains(&index);
        self.node.raft.raft_log.term(index).ok().filter(|_| is_retained)
    }

    pub fn contains_entry(&self, entry: EntryId) -> bool {
        self.find_entry_term(entry.index) == Some(entry.term)
    }

    /// Whether the log has `committed_entry`, or had it before a truncation.
    pub fn has_reached_entry(&self, committed_entry: EntryId) -> bool {
        self.get_commit_index() >= committed_entry.index || self.contains_entry(committed_entry)
    }

    /// Returns the entries after `index`, which must not precede the log's base. The first may exceed `max_bytes`.
    pub fn list_entries_after(&self, index: u64, max_bytes: Option<u64>) -> Vec<StoredEntry> {
        let entries = self.node.raft.raft_log.entries(index + 1, max_bytes, GetEntriesContext::empty(false));
        let entries = entries.unwrap_or_else(|error| panic!("cannot read after index {index}: {error}"));
        entries.into_iter().map(StoredEntry::from).collect()
    }

    /// Drops the entries up to and including `index`.
    pub fn truncate_prefix(&mut self, index: u64) {
        let applied_index = self.node.raft.raft_log.applied;
        assert!(index <= applied_index, "index {index} is above applied_index {applied_index}");
        self.node.mut_store().log.truncate_prefix(index);
    }
}
