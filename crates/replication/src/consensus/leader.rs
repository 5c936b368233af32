//! A leader's proposals, and its replication to each follower.

use raft::prelude::{Entry, EntryType};
use raft::{Progress, ProgressState, SnapshotStatus};
use zonemeta_protocol::codec;

use super::{RaftNode, RaftRole};
use crate::ReplicaId;
use crate::command::Command;
use crate::message::{Kind, RaftMessage};

/// What a leader knows about a follower's log.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LogProgress {
    pub matched_index: u64,
    /// The first entry that has not been sent.
    pub next_index: u64,
    /// The follower's own commit index.
    pub commit_index: u64,
    /// Whether appends are pipelined. Otherwise the leader probes for a common entry, or waits for a snapshot.
    pub is_pipelined: bool,
}

impl RaftNode {
    /// Returns the entry's index.
    pub fn propose_command(&mut self, command: &Command) -> u64 {
        let mut entry =
            Entry { data: codec::encode_stored(command).into_boxed_slice().into(), ..Entry::default() };
        if matches!(command, Command::ChangeMembership(_)) {
            entry.entry_type = EntryType::EntryConfChangeV2;
        }
        if command.is_reconfiguration() {
            assert_eq!(self.find_pending_reconfiguration(), None, "{command:?} follows an unapplied change");
            self.node.raft.pending_conf_index = self.get_last_index() + 1;
        }
        self.append_entry(entry)
    }

    /// Returns the entry's index.
    pub fn propose_empty_entry(&mut self) -> u64 {
        self.append_entry(Entry::default())
    }

    /// Appends directly, because a `MsgPropose` would parse membership changes as protobuf, and would be
    /// forwarded if this replica were not the leader.
    fn append_entry(&mut self, entry: Entry) -> u64 {
        assert_eq!(self.get_role(), RaftRole::Leader, "only the leader of term {} appends", self.get_term());
        assert!(self.node.raft.append_entry(&mut [entry]), "the size of uncommitted entries has no limit");
        self.node.raft.bcast_append();
        self.get_last_index()
    }

    pub fn find_progress(&self, id: ReplicaId) -> Option<LogProgress> {
        self.node.raft.prs().get(id.0).map(|progress| LogProgress {
            matched_index: progress.matched,
            next_index: progress.next_idx,
            commit_index: progress.committed_index,
            is_pipelined: progress.state == ProgressState::Replicate,
        })
    }

    pub fn get_progress(&self, id: ReplicaId) -> LogProgress {
        self.find_progress(id).unwrap_or_else(|| panic!("{id:?} is not a member"))
    }

    fn get_progress_mut(&mut self, id: ReplicaId) -> &mut Progress {
        self.node.raft.mut_prs().get_mut(id.0).unwrap_or_else(|| panic!("{id:?} is not a member"))
    }

    /// Whether `message` rejects an entry that its sender has acknowledged since. raft-rs ignores that only while it
    /// pipelines. While it probes, it would lower `next_index` to `matched_index` or below, until the next proposal.
    pub(super) fn is_stale_rejection(&self, from: ReplicaId, message: &RaftMessage) -> bool {
        message.kind == Kind::AppendResponse
            && message.reject_hint.is_some()
            && self.get_role() == RaftRole::Leader
            && message.term == self.get_term()
            && self.find_progress(from).is_some_and(|progress| message.index <= progress.matched_index)
    }

    /// Returns the last committed entry that every member has.
    pub fn compute_replicated_index(&self) -> u64 {
        let matched_index =
            self.membership.members.iter().map(|member| self.get_progress(member.id).matched_index).min();
        matched_index.unwrap_or(0).min(self.get_commit_index())
    }

    /// Does nothing unless this replica leads.
    pub fn send_heartbeats(&mut self) {
        self.node.ping();
    }

    /// Makes `target` campaign without a pre-vote.
    pub fn send_transfer_order(&mut self, target: ReplicaId) {
        self.node.raft.send_timeout_now(target.0);
    }

    pub fn limit_inflight_appends(&mut self, id: ReplicaId, max_count: usize) {
        self.node.raft.adjust_max_inflight_msgs(id.0, max_count);
    }

    /// Whether the follower gets no further append until it answers.
    pub fn is_paused(&self, id: ReplicaId) -> bool {
        self.node.raft.prs().get(id.0).is_some_and(Progress::is_paused)
    }

    pub fn record_follower_commit(&mut self, id: ReplicaId, commit_index: u64) {
        self.get_progress_mut(id).update_committed(commit_index);
    }

    /// Call after raising the limit of appends in flight. raft-rs would wait for a proposal or an acknowledgement.
    pub fn send_pending_entries(&mut self, id: ReplicaId) {
        let mut previous_index = 0;
        loop {
            let next_index = self.get_progress(id).next_index;
            if next_index == previous_index || next_index > self.get_last_index() {
                return;
            }
            self.node.raft.send_append(id.0);
            previous_index = next_index;
        }
    }

    /// Sends one append at a time until the follower acknowledges one.
    pub fn stop_pipelining(&mut self, id: ReplicaId) {
        self.node.report_unreachable(id.0);
    }

    /// Sends the entries after `index`, which the follower accepts although it lacks the earlier ones.
    pub fn send_entries_after(&mut self, id: ReplicaId, index: u64) {
        let progress = self.get_progress_mut(id);
        progress.become_probe();
        progress.next_idx = progress.matched.max(index) + 1;
        self.node.raft.send_append(id.0);
    }

    /// Returns the followers that have needed an entry that is no longer retained, since the previous call.
    pub fn take_snapshot_requests(&mut self) -> Vec<ReplicaId> {
        self.node.store().snapshot_requests.take()
    }

    /// Sends no appends until the snapshot at `index` ends.
    pub fn start_snapshot(&mut self, id: ReplicaId, index: u64) {
        self.get_progress_mut(id).become_snapshot(index);
    }

    /// The next append follows the snapshot's entry.
    pub fn finish_snapshot(&mut self, id: ReplicaId) {
        self.node.report_snapshot(id.0, SnapshotStatus::Finish);
    }

    /// The next append follows the matched entry.
    pub fn abort_snapshot(&mut self, id: ReplicaId) {
        self.node.report_snapshot(id.0, SnapshotStatus::Failure);
    }
}
