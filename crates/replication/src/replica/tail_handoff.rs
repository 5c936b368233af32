//! Passes a [tail](super::tail) to a complete voter when there is no leader.
//!
//! The voter with the tail cannot lead, and votes for no shorter log. The complete voter therefore copies its log, as
//! if a delayed append of that log's last leader had arrived. It acknowledges nothing, so nothing commits by it.

use serde::{Deserialize, Serialize};

use super::Replica;
use super::tail::{RETRANSMISSION_INTERVAL, TailMessage};
use crate::log_record::{EntryId, StoredEntry};
use crate::rollback::LogEnd;
use crate::{Environment, ReplicaId};

const MAX_HANDOFF_BYTES: u64 = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TailEntries {
    term: u64,
    /// Of the sender's whole log.
    log_end: LogEnd,
    previous: EntryId,
    pub entries: Vec<StoredEntry>,
}

impl Replica {
    pub(super) fn get_log_end(&self) -> LogEnd {
        let log = &self.node.raft.raft_log;
        (log.last_term(), log.last_index())
    }

    /// Announces the end of an incomplete replica's log while it has no leader. Returns whether it does.
    pub(super) fn tick_tail_handoff(&mut self, environment: &mut Environment) -> bool {
        if !self.header.is_installing || self.election.get_bound_leader().is_some() {
            return false;
        }
        let voters = self.header.membership.iter_voters().map(|voter| voter.id);
        let live_ids: Vec<_> =
            voters.filter(|id| environment.view.find_live_peer(id.get_node_id()).is_some()).collect();
        if self.tail.send_at <= environment.now.monotonic {
            self.tail.send_at = environment.now.monotonic + RETRANSMISSION_INTERVAL;
            live_ids.iter().for_each(|&id| self.announce_tail(environment, id));
        }
        !live_ids.is_empty()
    }

    pub(super) fn announce_tail(&self, environment: &mut Environment, to: ReplicaId) {
        if self.header.is_installing {
            self.send_tail_entries(environment, to, self.node.raft.raft_log.last_index());
        }
    }

    pub(super) fn handle_tail_request(
        &self,
        environment: &mut Environment,
        from: ReplicaId,
        last_entry: EntryId,
        matched_index: u64,
    ) {
        let log = &self.node.raft.raft_log;
        let is_prefix = log.match_term(last_entry.index, last_entry.term);
        let index = if is_prefix { last_entry.index } else { matched_index.max(log.first_index() - 1) };
        if (log.first_index() - 1..log.last_index()).contains(&index) && index <= last_entry.index {
            self.send_tail_entries(environment, from, index);
        }
    }

    fn send_tail_entries(&self, environment: &mut Environment, to: ReplicaId, previous_index: u64) {
        let log = &self.node.raft.raft_log;
        let entries =
            log.entries(previous_index + 1, MAX_HANDOFF_BYTES, raft::GetEntriesContext::empty(false));
        let message = TailEntries {
            term: self.node.raft.term,
            log_end: self.get_log_end(),
            previous: EntryId {
                index: previous_index,
                term: log.term(previous_index).expect("it is retained"),
            },
            entries: entries.expect("they are retained").into_iter().map(StoredEntry::from).collect(),
        };
        self.send_tail_message(environment, to, TailMessage::Entries(message));
    }

    pub(super) fn handle_tail_entries(
        &mut self,
        environment: &mut Environment,
        from: ReplicaId,
        tail: TailEntries,
    ) {
        let has_leader = self.leadership.is_some() || self.election.get_bound_leader().is_some();
        if has_leader || self.header.is_installing || tail.log_end <= self.get_log_end() {
            return;
        }
        let (log_end, mut matched_index) = (tail.log_end, self.node.raft.raft_log.committed);
        if !tail.entries.is_empty() {
            matched_index = matched_index.max(tail.previous.index + tail.entries.len() as u64);
            if !self.copy_entries(tail) {
                return;
            }
        }
        let (term, index) = self.get_log_end();
        if (term, index) < log_end {
            let request = TailMessage::Request { last_entry: EntryId { index, term }, matched_index };
            self.send_tail_message(environment, from, request);
        } else {
            self.election = Default::default();
            self.check_binding(environment);
        }
    }

    /// Returns whether the log now has the entries.
    fn copy_entries(&mut self, tail: TailEntries) -> bool {
        let (raft, previous) = (&mut self.node.raft, tail.previous);
        if !raft.raft_log.match_term(previous.index, previous.term) {
            return false;
        }
        let entries: Vec<_> = tail
            .entries
            .into_iter()
            .zip(previous.index + 1..)
            .map(|(entry, index)| entry.into_entry(index))
            .collect();
        // No leader of the new term has an acknowledgement of the entries that these replace.
        raft.become_follower(raft.term.max(tail.term) + 1, raft::INVALID_ID);
        raft.raft_log.maybe_append(previous.index, previous.term, 0, &entries).is_some()
    }
}
