//! Passes a [tail](super::tail) to a complete voter.
//!
//! The voter with the tail cannot lead, and votes for no shorter log. The complete voter therefore copies its log, as
//! if a delayed append of that log's last leader had arrived. It acknowledges nothing, so nothing commits by it.
//!
//! The source of a move cannot lead either once it has lost its vote. It passes on the entries that the standbys have skipped.
//!
//! A leader with a damaged block can send no snapshot, and needs another replica at its applied entry for the repair.
//! It has the committed entries of tails and standbys passed on in the same way.

use serde::{Deserialize, Serialize};

use super::flow_control::MAX_FOLLOWER_WRITE_PRESSURE;
use super::tail::{RETRANSMISSION_INTERVAL, TailMessage};
use super::{JobOutput, Replica};
use crate::archive::EntryArchive;
use crate::log_record::{EntryId, StoredEntry, VoteState};
use crate::log_store::LogStore;
use crate::message::Body;
use crate::retry::RetryTimer;
use crate::rollback::{LogEnd, ReplicaKey};
use crate::{ReplicaContext, ReplicaId, ReplicaJob, ShardMessage};

const MAX_HANDOFF_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TailEntries {
    term: u64,
    /// Of the sender's whole log.
    log_end: LogEnd,
    commit_index: u64,
    previous: EntryId,
    pub entries: Vec<StoredEntry>,
}

/// The log of an incomplete replica, a replaced voter or a standby.
pub(crate) struct TailSource<'a> {
    pub log: &'a LogStore,
    pub vote_state: VoteState,
}

impl TailSource<'_> {
    pub fn build_announcement(&self) -> Body {
        self.build_entries(self.log.get_last_index(), self.log.get_end())
    }

    pub fn answer_request(&self, last_entry: EntryId, matched_index: u64) -> Option<Body> {
        let (base_index, is_prefix) = (self.log.get_base().index, self.log.contains_entry(last_entry));
        let index = if is_prefix { last_entry.index } else { matched_index.max(base_index) };
        ((base_index..self.log.get_last_index()).contains(&index) && index <= last_entry.index)
            .then(|| self.build_entries(index, self.log.get_end()))
    }

    /// Starts a job that sends `to` the first of `missing`, which are archived entries from before this log.
    pub fn answer_from_archive(
        &self,
        context: &mut ReplicaContext,
        key @ (shard_id, from): ReplicaKey,
        to: ReplicaId,
        missing: EntryArchive,
        last_entry: EntryId,
    ) {
        if missing.is_empty() || last_entry.index < missing.base_index || self.log.contains_entry(last_entry)
        {
            return;
        }
        let (vote_state, log_end) = (self.vote_state, self.log.get_end());
        let job: ReplicaJob = Box::new(move |engine| {
            let entries = missing.read_entries(engine, key, MAX_HANDOFF_BYTES)?;
            let body = entries
                .filter(|log| log.get_base().index <= last_entry.index)
                .map(|log| TailSource { log: &log, vote_state }.build_entries(log.get_base().index, log_end));
            Ok(JobOutput::from_standby_answer(body.map(|body| ShardMessage { shard_id, from, to, body })))
        });
        context.jobs.push((shard_id, from, job));
    }

    fn build_entries(&self, previous_index: u64, log_end: LogEnd) -> Body {
        let mut size_bytes = 0;
        let entries = self.log.iter_entries_after(previous_index).take_while(|entry| {
            size_bytes += entry.data.len();
            size_bytes <= MAX_HANDOFF_BYTES.max(entry.data.len())
        });
        Body::Tail(Box::new(TailMessage::Entries(TailEntries {
            term: self.vote_state.term,
            log_end,
            commit_index: self.vote_state.commit_index,
            previous: EntryId {
                index: previous_index,
                term: self.log.find_term(previous_index).expect("it is retained"),
            },
            entries: entries.cloned().collect(),
        })))
    }
}

impl Replica {
    /// Announces the end of an unelectable replica's log while it has no leader. A voter that lacks that entry may not
    /// be current, and then sends no pre-vote to answer. Returns whether it announces.
    pub(super) fn tick_tail_handoff(&mut self, context: &mut ReplicaContext) -> bool {
        if !self.has_log_to_pass() || self.leadership.is_some() || self.election.get_bound_leader().is_some()
        {
            return false;
        }
        if self.tail.send_at <= context.now.monotonic {
            self.tail.send_at = context.now.monotonic + RETRANSMISSION_INTERVAL;
            self.share_tail(context);
        }
        self.has_live_quorum(context)
    }

    /// Whether this replica cannot lead, and may have committed entries that a quorum lacks. With standbys, `LeaveJoint` can
    /// commit while only the leader and the replaced voter have the entries up to `EnterJoint`.
    fn has_log_to_pass(&self) -> bool {
        let membership = &self.header.membership;
        let is_replaced =
            membership.promotion.is_some_and(|promotion| promotion.replaced == self.header.replica_id);
        !self.data.is_complete() || is_replaced && membership.are_standbys_voting()
    }

    /// Has the followers and the standbys bring a complete replica to this leader's applied entry, without its rows.
    pub(super) fn request_tail_sharing(&self, context: &mut ReplicaContext) {
        let membership = &self.header.membership;
        for member in membership.members.iter().chain(&membership.standbys) {
            if self.leadership.is_some() && Self::is_member_reachable(context, member) {
                self.send_tail_message(
                    context,
                    member.id,
                    TailMessage::Share { committed: self.applied.entry },
                );
            }
        }
    }

    /// Includes learners, because the tail may hold their promotion.
    pub(super) fn share_tail(&self, context: &mut ReplicaContext) {
        for member in
            self.header.membership.members.iter().filter(|member| member.id != self.header.replica_id)
        {
            self.announce_tail(context, member.id);
        }
    }

    pub(super) fn announce_tail(&self, context: &mut ReplicaContext, to: ReplicaId) {
        if self.has_log_to_pass() {
            self.send_body(context, to, self.get_tail_source().build_announcement());
        }
    }

    pub(super) fn handle_tail_request(
        &self,
        context: &mut ReplicaContext,
        from: ReplicaId,
        last_entry: EntryId,
        matched_index: u64,
    ) {
        let skipped = self.find_skipped_archive().unwrap_or_default();
        let missing = EntryArchive { base_index: skipped.base_index.max(matched_index), ..skipped };
        self.get_tail_source().answer_from_archive(context, self.get_key(), from, missing, last_entry);
        if let Some(entries) = self.get_tail_source().answer_request(last_entry, matched_index) {
            self.send_body(context, from, entries);
        }
    }

    /// Returns the part of the tail that has exceeded the memory limit, or that a start could not read. It may be the only
    /// copy outside the leader's zone, and a read error can pass, so it stays until a snapshot or a later tail replaces it.
    pub(super) fn find_skipped_archive(&self) -> Option<EntryArchive> {
        let skipped = EntryArchive { last_index: self.raft.get_log_base().index, ..self.archive };
        (!self.data.is_complete() && !skipped.is_empty() && skipped.last_index <= self.archive.last_index)
            .then_some(skipped)
    }

    fn get_tail_source(&self) -> TailSource<'_> {
        TailSource { log: self.raft.get_stored_log(), vote_state: self.raft.get_stored_vote_state() }
    }

    /// Requires a complete replica.
    pub(super) fn handle_tail_entries(
        &mut self,
        context: &mut ReplicaContext,
        from: ReplicaId,
        tail: TailEntries,
    ) {
        // Each announcement starts a sequence of requests. All but one end at their first duplicate answer.
        let is_duplicate = !tail.entries.is_empty()
            && tail.previous.index + tail.entries.len() as u64 <= self.raft.get_commit_index();
        if self.leadership.is_some()
            || tail.log_end <= self.raft.get_log_end()
            || is_duplicate
            || context.write_pressure >= MAX_FOLLOWER_WRITE_PRESSURE
        {
            return;
        }
        if self.election.get_bound_leader().is_some() {
            return self.copy_committed_entries(context, from, tail);
        }
        let (log_end, mut matched_index) = (tail.log_end, self.raft.get_commit_index());
        if !tail.entries.is_empty() {
            matched_index = matched_index.max(tail.previous.index + tail.entries.len() as u64);
            if !self.copy_entries(tail) {
                return;
            }
        }
        if self.raft.get_log_end() < log_end {
            self.request_tail(context, from, matched_index);
        } else {
            self.election = Default::default();
            self.check_binding(context);
        }
    }

    /// A standby releases what this incomplete replica has acknowledged, which can be more than it knows as committed
    /// and would pass on. The standby's answer starts at a committed entry that closes that gap.
    pub(super) fn learn_tail_commit(
        &mut self,
        context: &mut ReplicaContext,
        from: ReplicaId,
        tail: TailEntries,
    ) {
        if !from.is_standby() || tail.term != self.raft.get_term() {
            return;
        }
        if tail.previous.index <= tail.commit_index {
            self.raft.commit_known_entry(tail.previous);
        }
        let commit_index = self.raft.get_commit_index();
        if tail.entries.is_empty() && commit_index < self.raft.get_last_index().min(tail.commit_index) {
            self.request_tail(context, from, commit_index);
        }
    }

    /// Every announcement asks for this. The same request is repeated with backoff, because its answer is large.
    fn request_tail(&mut self, context: &mut ReplicaContext, to: ReplicaId, matched_index: u64) {
        let (term, index) = self.raft.get_log_end();
        let request = TailMessage::Request { last_entry: EntryId { index, term }, matched_index };
        self.tail.requests.retain(|_, (previous, _)| *previous == request);
        let (_, timer) = self.tail.requests.entry(to).or_insert((request.clone(), RetryTimer::default()));
        if timer.start_due_attempt(context.now.monotonic, RETRANSMISSION_INTERVAL / 2) {
            self.send_tail_message(context, to, request);
        }
    }

    /// What is known as committed in the current term is in its leader's log.
    fn copy_committed_entries(&mut self, context: &mut ReplicaContext, from: ReplicaId, tail: TailEntries) {
        if tail.term != self.raft.get_term() {
            return;
        }
        let committed_count = tail.commit_index.saturating_sub(tail.previous.index) as usize;
        let entries = &tail.entries[..committed_count.min(tail.entries.len())];
        let previous_commit_index = self.raft.get_commit_index();
        self.raft.copy_entries(tail.previous, entries, tail.commit_index);
        let commit_index = self.raft.get_commit_index();
        if commit_index < tail.commit_index
            && (commit_index > previous_commit_index || tail.entries.is_empty())
        {
            self.request_tail(context, from, commit_index);
        }
    }

    /// Returns whether the log now has the entries.
    fn copy_entries(&mut self, tail: TailEntries) -> bool {
        // A delayed tail may be from a leader whose entries were replaced since.
        if !self.raft.can_copy_entries(tail.previous, &tail.entries) {
            return false;
        }
        // No leader of the next term has an acknowledgement of the entries that these replace. If they replace none, that
        // term would only depose a leader whose first append is still in transit.
        let is_replacing = self.raft.has_conflicting_entry(tail.previous, &tail.entries);
        self.raft.become_follower(self.raft.get_term().max(tail.term) + u64::from(is_replacing));
        self.raft.copy_entries(tail.previous, &tail.entries, tail.commit_index)
    }
}
