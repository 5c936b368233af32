//! Changes to the commit index and the log that bypass the Raft protocol, each with its precondition.

use super::conversion::build_entries;
use super::{RaftNode, RaftRole};
use crate::log_record::{EntryId, StoredEntry};
use crate::message::RaftMessage;

impl RaftNode {
    /// Requires that another replica knows `entry` as committed. By the log matching property, a log that contains it
    /// has only committed entries before it. Returns whether this log does.
    pub fn commit_known_entry(&mut self, entry: EntryId) -> bool {
        let is_contained = self.contains_entry(entry);
        if is_contained {
            self.node.raft.raft_log.commit_to(entry.index);
        }
        is_contained
    }

    /// A leader may not know that an entry is committed although a follower does. A follower that has erased its rows
    /// acknowledges no entry and refuses a snapshot from before its log, so without this the two could never commit.
    ///
    /// The follower may have learned of a later term's commit without entering that term, so the index alone does not
    /// identify the entry.
    pub fn learn_commit_index(&mut self, response: &RaftMessage) {
        if self.get_role() == RaftRole::Leader
            && response.term == self.get_term()
            && response.commit_index > self.get_commit_index()
        {
            self.commit_known_entry(EntryId { index: response.commit_index, term: response.commit_term });
        }
    }

    /// Commits without a quorum, for a recovery.
    pub fn force_commit(&mut self, index: u64) {
        assert_eq!(self.get_role(), RaftRole::Follower, "a leader would announce the commit index");
        self.node.raft.raft_log.commit_to(index);
    }

    /// Whether `entries` can follow `previous` in this log without replacing a committed entry.
    pub fn can_copy_entries(&self, previous: EntryId, entries: &[StoredEntry]) -> bool {
        let mut committed_entries = entries.iter().zip(previous.index + 1..=self.get_commit_index());
        self.contains_entry(previous)
            && committed_entries
                .all(|(entry, index)| self.contains_entry(EntryId { index, term: entry.term }))
    }

    /// Whether this log has another entry at the index of one of `entries`, which follow `previous`.
    pub fn has_conflicting_entry(&self, previous: EntryId, entries: &[StoredEntry]) -> bool {
        let mut overlapping_entries = entries.iter().zip(previous.index + 1..=self.get_last_index());
        overlapping_entries.any(|(entry, index)| !self.contains_entry(EntryId { index, term: entry.term }))
    }

    /// Appends entries from a replica that does not lead, and acknowledges nothing. Requires that no leader of the
    /// current term has an acknowledgement of an entry that they replace. Returns whether the log contains `previous`.
    pub fn copy_entries(&mut self, previous: EntryId, entries: &[StoredEntry], commit_index: u64) -> bool {
        assert_eq!(self.get_role(), RaftRole::Follower, "only a follower copies entries after {previous:?}");
        let entries = build_entries(previous.index, entries.iter().cloned());
        self.node.raft.raft_log.maybe_append(previous.index, previous.term, commit_index, &entries).is_some()
    }
}
