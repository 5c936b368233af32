//! Lets a voter whose rows are far behind count toward commits, once the shard has no other quorum.
//!
//! The leader *grants* it the tail of the log: the entries after a committed one. The voter keeps its rows,
//! replaces its log by an empty one that starts there, and acknowledges later entries without applying them. It
//! neither leads nor answers until a snapshot has brought its rows to the tail.
//!
//! The voter lacks the entry before its tail, and the leader [selects](super::tail_start) one that the third voter then
//! has. That voter's rows and the tail [reconstruct](super::tail_handoff) every committed entry without the leader. This
//! needs the third voter to have no tail of its own, so the leader must [know](super::voter_evidence) it as complete in the
//! term of that entry or a later one. Only two replicas could have granted it one since: the leader, and a voter that
//! lacked a committed entry.
//!
//! A leader without such an entry still *continues* a log that reaches its own. That discards nothing, so it has no condition.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::MonotonicTime;
use zonemeta_storage::{StorageResult, WriteBatchBuilder};

use super::data_state::DataState;
use super::leadership::Follower;
use super::progress::FollowerState;
use super::tail_handoff::TailEntries;
use super::{JobOutput, JobResult, Replica};
use crate::consensus::MAX_APPEND_BYTES;
use crate::log_record::EntryId;
use crate::log_store::LogStore;
use crate::membership::{Member, Role};
use crate::message::{Body, RaftMessage};
use crate::replica_rows::{AppliedState, ReplicaHeader};
use crate::retry::RetryTimer;
use crate::rollback::Configuration;
use crate::snapshot::SnapshotOffer;
use crate::{ReplayedReplica, ReplicaContext, ReplicaId};

pub(crate) const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(200);
/// A follower that lacks fewer retained bytes receives them sooner than it could start a tail.
const MIN_SKIPPED_LOG_BYTES: usize = 1 << 20;
/// A follower without disk space drops missed entries from twice this size on, so that only a tail lets it commit.
const MIN_BLOCKED_LOG_BYTES: usize = MAX_APPEND_BYTES as usize / 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TailMessage {
    /// No rows follow this offer.
    Grant(Box<SnapshotOffer>),
    /// The sender accepts the entries of `term`'s leader after `index`.
    Acceptance {
        term: u64,
        index: u64,
    },
    /// From a leader with damaged rows, to a follower or a standby: pass the retained entries to the other members.
    Share {
        committed: EntryId,
    },
    Entries(TailEntries),
    /// Asks for the entries after `last_entry`, or after `matched_index` if the logs differ there.
    Request {
        last_entry: EntryId,
        matched_index: u64,
    },
    /// Like `Grant`, but starts no tail: only a replica that has `committed` accepts.
    Continuation {
        term: u64,
        committed: EntryId,
    },
    /// The leader's state after a split that is in the receiver's tail. Requires [`zonemeta_protocol::Feature::PreparedSplits`].
    SplitNotice(Box<SnapshotOffer>),
    /// The sender's range reflects the split at `index`.
    SplitAcceptance {
        index: u64,
    },
}

/// The state of grants and handoffs.
#[derive(Default)]
pub(super) struct Tail {
    /// By the index of a retained reconfiguration, the header that it has replaced.
    pub replaced_headers: BTreeMap<u64, ReplicaHeader>,
    pub send_at: MonotonicTime,
    pub split_notice_at: MonotonicTime,
    /// The receiver of the latest grant, and its timer. The backoff lasts until that follower fails or is complete.
    grant_retry: Option<(ReplicaId, RetryTimer)>,
    /// The latest request to each source of a handoff, and its timer.
    pub requests: BTreeMap<ReplicaId, (TailMessage, RetryTimer)>,
}

impl Replica {
    pub(super) fn send_tail_message(
        &self,
        context: &mut ReplicaContext,
        to: ReplicaId,
        message: TailMessage,
    ) {
        self.send_body(context, to, Body::Tail(Box::new(message)));
    }

    pub(super) fn handle_tail_message(
        &mut self,
        context: &mut ReplicaContext,
        from: ReplicaId,
        message: TailMessage,
    ) -> StorageResult<()> {
        match message {
            TailMessage::Grant(offer) => self.handle_tail_grant(context, from, *offer)?,
            TailMessage::Continuation { term, committed } => {
                _ = self.continue_tail(context, from, term, committed)
            }
            TailMessage::Acceptance { term, index } => {
                self.handle_tail_acceptance(context, from, term, index)
            }
            TailMessage::SplitNotice(offer) => self.handle_split_notice(context, from, &offer)?,
            TailMessage::SplitAcceptance { index } => self
                .find_follower_mut(from)
                .into_iter()
                .for_each(|follower| follower.progress.record_split_acceptance(index)),
            TailMessage::Share { committed } => {
                self.raft.commit_known_entry(committed);
                self.share_tail(context)
            }
            TailMessage::Entries(entries) => match self.data.get_state() {
                DataState::Complete => self.handle_tail_entries(context, from, entries),
                _ => self.learn_tail_commit(context, from, entries),
            },
            TailMessage::Request { last_entry, matched_index } => {
                self.handle_tail_request(context, from, last_entry, matched_index)
            }
        }
        Ok(())
    }

    pub(super) fn has_granted_tail(&self) -> bool {
        self.iter_followers().any(|follower| follower.progress.has_tail_grant())
    }

    /// Whether the follower would take longer to receive the committed entries that it lacks than to start a tail.
    pub(super) fn is_far_behind(&self, context: &ReplicaContext, follower: &Follower) -> bool {
        let (raft, id) = (&self.raft, follower.member.id);
        let (log, next_index) = (raft.get_stored_log(), raft.get_progress(id).next_index);
        let is_repair_blocked = Self::find_live_member(context, &follower.member)
            .is_some_and(|peer| peer.disk.fullness.is_repair_blocked());
        follower.progress.needs_snapshot()
            || follower.progress.is_behind_slow_link
            || matches!(self.get_follower_state(id), FollowerState::Interrupted | FollowerState::Lagging)
                && log.exceeds_size(next_index..raft.get_commit_index() + 1, MIN_SKIPPED_LOG_BYTES)
            || is_repair_blocked
                && next_index <= raft.get_commit_index()
                && log.exceeds_size(next_index..raft.get_last_index() + 1, MIN_BLOCKED_LOG_BYTES)
    }

    /// Returns the live voter that commits wait for, if it is far behind.
    fn find_tail_follower(&self, context: &ReplicaContext) -> Option<Member> {
        // A voter that is down has the lowest rank, and a lossy one the next.
        let rank_voter = |voter: &Member| {
            Self::find_live_member(context, voter).map(|_| Self::is_member_reliable(context, voter))
        };
        let needs_tail = |follower: &&Follower| {
            let member = &follower.member;
            member.role != Role::Learner
                && self.get_matched_index(member.id) < self.raft.get_last_index()
                && self.iter_third_voters(member).any(|third| rank_voter(third) < rank_voter(member))
                && (follower.progress.has_tail_grant()
                    || self.is_far_behind(context, follower) && !self.has_unprepared_split())
        };
        self.iter_followers().find(needs_tail).map(|follower| follower.member)
    }

    /// Whether this replica leads, and each quorum of live members has one that is far behind and takes no tail.
    pub(super) fn is_commit_awaiting_repair(&self, context: &ReplicaContext) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        let is_blocked =
            |Follower { member, progress, .. }: &Follower| match self.get_follower_state(member.id) {
                FollowerState::TailGranted => progress.is_tail_stalled(self.get_matched_index(member.id)),
                FollowerState::Interrupted | FollowerState::Lagging => true,
                FollowerState::InSync | FollowerState::Slow | FollowerState::Unmatched => {
                    progress.needs_snapshot()
                }
            };
        self.has_live_quorum(context)
            && !self.header.membership.find_quorum_value(|member| {
                member.id == self.header.replica_id
                    || Self::is_member_reachable(context, member)
                        && !leadership.find_follower(member.id).is_some_and(is_blocked)
            })
    }

    /// Grants the tail, and again whenever the follower stops acknowledging it. Returns whether a timer is needed.
    pub(super) fn tick_tail_grant(&mut self, context: &mut ReplicaContext) -> bool {
        let Some(member) = self.find_tail_follower(context) else {
            let is_granted = |&(id, _): &(ReplicaId, RetryTimer)| {
                self.find_follower(id).is_some_and(|follower| {
                    follower.progress.has_tail_grant()
                        && Self::find_live_member(context, &follower.member).is_some()
                })
            };
            self.tail.grant_retry = self.tail.grant_retry.filter(is_granted);
            return false;
        };
        let (id, now) = (member.id, context.now.monotonic);
        if now < self.tail.send_at {
            return true;
        }
        self.update_held_indexes();
        if !self.revoke_voter_evidence(context, id) {
            return true;
        }
        let (index, matched_index) = (self.applied.entry.index, self.get_matched_index(id));
        let follower = self.find_follower_mut(id).expect("the follower was just found");
        let is_stalled = follower.progress.renew_tail_grant(index, matched_index);
        // Each acceptance makes the leader send the entries again, so a repeated grant backs off.
        self.tail.grant_retry.take_if(|(receiver, _)| *receiver != id);
        let (_, timer) = self.tail.grant_retry.get_or_insert((id, RetryTimer::default()));
        if !is_stalled {
            timer.postpone_attempt(now);
        } else if timer.start_due_attempt(now, RETRANSMISSION_INTERVAL) {
            self.send_tail_message(context, id, self.build_tail_grant(&member));
        }
        self.tail.send_at = now + RETRANSMISSION_INTERVAL;
        true
    }

    fn build_tail_grant(&self, follower: &Member) -> TailMessage {
        let Some((entry, header)) = self.find_tail_start(follower) else {
            return TailMessage::Continuation {
                term: self.raft.get_term(),
                committed: self.raft.get_log_base(),
            };
        };
        // An incomplete replica needs only a machine state that is at least as new as its rows.
        let applied = AppliedState { entry, ..self.applied.clone() };
        let offer = self.build_snapshot_offer(follower.id, 0, 0);
        TailMessage::Grant(Box::new(SnapshotOffer { header: header.clone(), applied, ..offer }))
    }

    fn handle_tail_acceptance(
        &mut self,
        context: &mut ReplicaContext,
        from: ReplicaId,
        term: u64,
        index: u64,
    ) {
        if term == self.raft.get_term()
            && self
                .find_follower_mut(from)
                .is_some_and(|follower| follower.progress.set_tail_acceptance(true))
        {
            self.raft.send_entries_after(from, index);
            self.handle_snapshot_request(context, from);
        }
    }

    /// Accepts the entries after `committed` if the log has that one. Returns false if only a new tail could take them.
    fn continue_tail(
        &mut self,
        context: &mut ReplicaContext,
        leader: ReplicaId,
        term: u64,
        committed: EntryId,
    ) -> bool {
        self.handle_leader_message(context, leader, RaftMessage { term, ..RaftMessage::default() });
        if term != self.raft.get_term() || self.data.find_unflushed_tail_start().is_some() {
            return true;
        }
        let has_entry = self.raft.has_reached_entry(committed);
        if has_entry {
            self.data.accept_tail(term);
            self.send_tail_message(context, leader, TailMessage::Acceptance { term, index: committed.index });
        }
        has_entry
    }

    fn handle_tail_grant(
        &mut self,
        context: &mut ReplicaContext,
        leader: ReplicaId,
        mut offer: SnapshotOffer,
    ) -> StorageResult<()> {
        if self.continue_tail(context, leader, offer.term, offer.applied.entry)
            || self.data.is_installing()
            || self.commit_offered_entries(&offer)
        {
            return Ok(());
        }
        // The tail starts before a split whose child has its range already.
        if offer.header.descriptor.range.end > self.header.descriptor.range.end {
            offer.header.descriptor = self.header.descriptor.clone();
            offer.header.split_entries = self.header.split_entries.clone();
        }
        self.write_tail_start(context, offer)
    }

    /// Recovery takes a log that starts after the engine's applied entry for damage, so the engine comes first.
    fn write_tail_start(&mut self, context: &mut ReplicaContext, offer: SnapshotOffer) -> StorageResult<()> {
        let (shard_id, replica_id) = self.get_key();
        if offer.header.descriptor.range.end < self.header.descriptor.range.end {
            self.skip_splits(context, &offer)?;
        }
        let output =
            JobOutput(JobResult::TailStartFlushed { leader: offer.header.replica_id, term: offer.term });
        self.begin_tail_flush(offer.header, offer.applied.clone());
        // The next snapshot continues from the chunks that this one has staged.
        self.snapshot_receiver
            .take_if(|receiver| receiver.offer.applied.entry.index < offer.applied.entry.index);
        let mut builder = WriteBatchBuilder::default();
        offer.applied.put_row(shard_id, &mut builder);
        self.history.put_row(shard_id, &mut builder);
        let header_batch = self.publish_header(context);
        context.engine.write(&[header_batch, builder.take_batch()])?;
        let job = context.flush.create_job(output);
        context.jobs.push((shard_id, replica_id, job));
        Ok(())
    }

    pub(super) fn start_tail(&mut self, context: &mut ReplicaContext, leader: ReplicaId, term: u64) {
        let applied = self.data.finish_tail_flush();
        if self.data.get_state() != DataState::AwaitingSnapshot
            || self.applied.entry.index >= applied.entry.index
        {
            return;
        }
        let index = applied.entry.index;
        tracing::debug!(shard_id = self.get_shard_id().0, log_index = index, "started a tail");
        context.tail_count += 1;
        self.data.accept_tail(term);
        let vote_state = self.raft.get_vote_state();
        let recovered = ReplayedReplica::new(self.header.clone(), applied, vote_state, LogStore::default());
        *self = Replica {
            history: self.history.clone(),
            archive: self.archive,
            election: std::mem::take(&mut self.election),
            evidence: std::mem::take(&mut self.evidence),
            snapshot_receiver: self.snapshot_receiver.take(),
            data: self.data.clone(),
            ..Replica::new(context, recovered)
        };
        self.send_tail_message(context, leader, TailMessage::Acceptance { term, index });
    }

    /// Frees the memory of the archived entries by moving the start of the tail behind them. They stay in the engine
    /// for a handoff. The replica then needs a later snapshot, which continues from the staged chunks.
    pub fn skip_archived_entries(&mut self, context: &mut ReplicaContext) -> StorageResult<()> {
        let index = self.archive.last_index;
        if matches!(self.data.get_state(), DataState::Complete | DataState::Installing { .. })
            || self.data.find_unflushed_tail_start().is_some()
            || self.archive.is_empty()
            || index <= self.applied.entry.index
        {
            return Ok(());
        }
        let Configuration { membership, unsplit_range, .. } = self.build_configuration_at(index);
        if unsplit_range != self.header.descriptor.range
            || membership.find_member(self.header.replica_id).is_none()
        {
            return Ok(());
        }
        tracing::debug!(shard_id = self.get_shard_id().0, log_index = index, "skipping archived entries");
        let (vote_state, mut log) = self.raft.take_stored_state();
        log.truncate_prefix(index);
        let applied = AppliedState { entry: log.get_base(), ..self.applied.clone() };
        let header = ReplicaHeader { membership, ..self.header.clone() };
        // The archive's rows precede these in the engine, so no flush is needed.
        let mut builder = WriteBatchBuilder::default();
        header.put_row(&mut builder);
        applied.put_row(self.get_shard_id(), &mut builder);
        context.engine.write(&[builder.take_batch()])?;
        let recovered = ReplayedReplica {
            archive: self.archive,
            ..ReplayedReplica::new(header, applied, vote_state, log)
        };
        *self = Replica {
            history: self.history.clone(),
            election: std::mem::take(&mut self.election),
            snapshot_receiver: self
                .snapshot_receiver
                .take_if(|receiver| receiver.offer.applied.entry.index >= index),
            snapshot_failures: std::mem::take(&mut self.snapshot_failures),
            tail: std::mem::take(&mut self.tail),
            evidence: std::mem::take(&mut self.evidence),
            data: self.data.clone(),
            ..Replica::new(context, recovered)
        };
        Ok(())
    }

    /// Whether the header's membership is the one as of the applied entry.
    pub(super) fn is_header_applied(&self) -> bool {
        self.data.is_complete() || self.data.find_unflushed_tail_start().is_none()
    }

    /// Returns the value of the replica's applied row. A rewrite must not undo the start of a tail.
    pub(super) fn get_stored_applied_state(&self) -> &AppliedState {
        let start = self.data.find_unflushed_tail_start();
        start.filter(|start| start.entry.index > self.applied.entry.index).unwrap_or(&self.applied)
    }

    /// Whether this replica takes `message` from a leader as any follower does.
    pub(super) fn accepts_entries(&self, context: &ReplicaContext, message: &RaftMessage) -> bool {
        self.data.is_complete() || self.data.find_tail_term() == Some(message.term) && !context.are_tails_full
    }

    /// Returns the memory of the entries that wait for the replica's rows.
    pub fn get_tail_size_bytes(&self) -> usize {
        if self.data.is_complete() { 0 } else { self.get_log_size_bytes() }
    }
}
