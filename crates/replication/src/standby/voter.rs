//! One standby: its log, its vote and its binding to the leader.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::{
    DiskFullness, ERA_SHIFT, MonotonicTime, NodeId, Position, ShardId, StandbyInspection,
};
use zonemeta_storage::{KeySpan, StorageResult};

use super::{StandbyAppend, StandbyResponse, ZoneSearch};
use crate::archive::EntryArchive;
use crate::log_record::{EntryId, LogChange, ReplicaRecord, VoteState};
use crate::log_store::LogStore;
use crate::membership::Membership;
use crate::message::{Body, Kind, RaftMessage};
use crate::replica::{
    Binding, MAX_FOLLOWER_WRITE_PRESSURE, TAIL_RETRANSMISSION_INTERVAL, TailMessage, TailSource,
    find_granted_epoch,
};
use crate::rollback::{Bound, Configuration, LocalVoter, ReplicaKey, VoterState};
use crate::{LogRecord, Replica, ReplicaContext, ReplicaId, ShardMessage};

/// A standby that needs its voters asks whether it is removed once no leader has contacted it for this long.
const MEMBERSHIP_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyHeader {
    pub(crate) shard_id: ShardId,
    pub(crate) replica_id: ReplicaId,
    /// The latest that a leader has sent.
    configuration: Configuration,
    pub(crate) is_removed: bool,
}

pub struct Standby {
    header: StandbyHeader,
    vote_state: VoteState,
    /// The entries after this one are in `archive`, and then in `log`.
    base_index: u64,
    /// This process has learned that two voters have this entry. `base_index` proves nothing if the disk lost entries.
    replicated_index: u64,
    archive: EntryArchive,
    log: LogStore,
    /// It lasts only as long as its epoch.
    binding: Option<Binding>,
    announce_at: MonotonicTime,
    check_membership_at: MonotonicTime,
}

impl LocalVoter for Standby {
    fn get_replica_id(&self) -> ReplicaId {
        self.header.replica_id
    }

    fn build_voter_state(&self, context: &ReplicaContext) -> VoterState {
        VoterState {
            nonce: context.rollback.nonce,
            term: self.vote_state.term,
            log_end: self.log.get_end(),
            configuration: Some(self.header.configuration.clone()),
            change_horizon: Some(self.log.find_change_horizon(0)),
        }
    }
}

impl Standby {
    pub(crate) fn new(
        header: StandbyHeader,
        vote_state: VoteState,
        mut log: LogStore,
        archive: EntryArchive,
    ) -> Standby {
        // A replay keeps the entries before a checkpoint.
        if header.is_removed {
            log.truncate_prefix(log.get_last_index());
        }
        let (announce_at, check_membership_at) = Default::default();
        let base_index = if archive.is_empty() { log.get_base().index } else { archive.base_index };
        Standby {
            header,
            vote_state,
            base_index,
            replicated_index: 0,
            archive,
            log,
            binding: None,
            announce_at,
            check_membership_at,
        }
    }

    /// Returns `None` unless `configuration` has the standby on this disk.
    pub(super) fn create(
        context: &mut ReplicaContext,
        shard_id: ShardId,
        replica_id: ReplicaId,
        configuration: &Configuration,
    ) -> Option<Standby> {
        let mut members = configuration.membership.standbys.iter();
        members.find(|member| (member.id, member.disk_id) == (replica_id, context.disk_id))?;
        let header =
            StandbyHeader { shard_id, replica_id, configuration: configuration.clone(), is_removed: false };
        let standby =
            Standby::new(header, VoteState::default(), LogStore::default(), EntryArchive::default());
        standby.write_checkpoint(context);
        Some(standby)
    }

    pub fn get_shard_id(&self) -> ShardId {
        self.header.shard_id
    }

    pub(super) fn get_key(&self) -> ReplicaKey {
        (self.header.shard_id, self.header.replica_id)
    }

    pub(super) fn get_membership(&self) -> &Membership {
        &self.header.configuration.membership
    }

    pub(super) fn is_removed(&self) -> bool {
        self.header.is_removed
    }

    pub(super) fn get_size_bytes(&self) -> usize {
        self.log.get_size_bytes()
    }

    /// Whether the records written so far cover everything that a rollback can have erased.
    pub(super) fn is_current(&self, context: &ReplicaContext) -> bool {
        let has_reached =
            |bound: Bound| self.log.get_end() >= bound.log_end && self.vote_state.term >= bound.term;
        !self.is_removed() && context.rollback.find_bound(self.get_key()).is_some_and(has_reached)
    }

    pub(super) fn has_entries(&self) -> bool {
        self.log.get_last_index() > self.base_index
    }

    fn find_binding(&self, context: &ReplicaContext) -> Option<Binding> {
        self.binding.filter(|binding| find_granted_epoch(context, binding.leader) == Some(binding.epoch))
    }

    /// Returns the reply, if it must wait until the standby's records are synced.
    pub(super) fn handle_message(
        &mut self,
        context: &mut ReplicaContext,
        message: ShardMessage,
    ) -> Option<Body> {
        let from = message.from;
        match message.body {
            _ if self.is_removed() => {}
            _ if message.is_removal() => self.remove(context),
            _ if self.is_stopped(context) => {}
            Body::Release { term } => {
                _ = self.binding.take_if(|binding| (binding.leader, binding.term) == (from, term))
            }
            Body::Tail(message) => match *message {
                TailMessage::Request { last_entry, matched_index } => {
                    let missing =
                        EntryArchive { base_index: self.base_index.max(matched_index), ..self.archive };
                    self.get_tail_source().answer_from_archive(
                        context,
                        self.get_key(),
                        from,
                        missing,
                        last_entry,
                    );
                    let entries = self.get_tail_source().answer_request(last_entry, matched_index)?;
                    self.send_body(context, from, entries);
                }
                TailMessage::Share { committed } if self.has_entries() => {
                    if self.log.contains_entry(committed) {
                        self.vote_state.commit_index = self.vote_state.commit_index.max(committed.index);
                    }
                    self.announce_entries(context);
                }
                _ => {}
            },
            Body::StandbyAppend(append) => {
                let bound = self.adopt_bound(context, from)?;
                return Some(Body::StandbyResponse(self.handle_append(context, bound, from, *append)));
            }
            Body::Raft(request) if matches!(request.kind, Kind::PreVote | Kind::Vote) => {
                let bound = self.adopt_bound(context, from)?;
                return self.handle_vote_request(context, bound, from, request).map(Body::Raft);
            }
            Body::ConfirmLeader { term, round_number } => {
                self.adopt_bound(context, from)?;
                if self.vote_state.term <= term {
                    self.send_body(context, from, Body::LeaderConfirmed { term, round_number });
                }
            }
            _ => {}
        }
        None
    }

    pub(super) fn update_archive(&mut self, context: &ReplicaContext) -> StorageResult<()> {
        let (key, mut claimed_spans) = (self.get_key(), context.claims.lock_archives());
        self.archive.update_rows(context, key, &self.log, self.base_index, self.vote_state.commit_index)?;
        self.log.truncate_prefix(self.archive.last_index);
        claimed_spans.remove(&key);
        claimed_spans.extend(self.find_archive_claim());
        Ok(())
    }

    /// Returns `None` if the standby retains no archived entry.
    pub(super) fn find_archive_claim(&self) -> Option<(ReplicaKey, KeySpan)> {
        let (key, retained) = (self.get_key(), EntryArchive { base_index: self.base_index, ..self.archive });
        (!retained.is_empty()).then(|| (key, retained.build_span(key)))
    }

    /// Call once a later standby of the shard has replaced this one.
    pub(super) fn delete_archive(mut self, context: &ReplicaContext) -> StorageResult<()> {
        self.base_index = self.log.get_last_index();
        self.update_archive(context)
    }

    /// Returns `None` until the rollback check is complete. The first message after a start begins it, so a standby that
    /// has missed its removal costs nothing.
    fn adopt_bound(&mut self, context: &mut ReplicaContext, sender: ReplicaId) -> Option<Bound> {
        let Some(bound) = context.rollback.find_bound(self.get_key()) else {
            context.rollback.start_rollback_check(self.get_key(), sender);
            self.advance_rollback_check(context);
            return None;
        };
        self.raise_term(context, bound.term);
        Some(bound)
    }

    /// A `sender` in the same zone gets no answer before this standby's own check is complete.
    pub(super) fn handle_rollback_check_message(&self, context: &mut ReplicaContext, sender: ReplicaId) {
        if !self.is_removed() && context.rollback.find_bound(self.get_key()).is_none() {
            context.rollback.start_rollback_check(self.get_key(), sender);
        }
        self.advance_rollback_check(context);
    }

    fn advance_rollback_check(&self, context: &mut ReplicaContext) {
        if context.rollback.has_rollback_check(self.get_key()) {
            context.advance_rollback_check(self.get_key(), Some(self.build_voter_state(context)));
        }
    }

    fn raise_term(&mut self, context: &mut ReplicaContext, term: u64) {
        if term > self.vote_state.term {
            (self.vote_state.term, self.vote_state.vote) = (term, 0);
            self.write_vote_state(context);
        }
    }

    fn handle_append(
        &mut self,
        context: &mut ReplicaContext,
        bound: Bound,
        leader: ReplicaId,
        mut append: StandbyAppend,
    ) -> StandbyResponse {
        let (term, mut matched_index) = (append.term, None);
        if term >= self.vote_state.term {
            self.raise_term(context, term);
            self.binding = find_granted_epoch(context, leader).map(|epoch| Binding { leader, term, epoch });
            self.check_membership_at = context.now.monotonic + MEMBERSHIP_CHECK_INTERVAL;
            if let Some(configuration) = append.configuration.take() {
                self.update_configuration(context, configuration);
            }
            matched_index = self.append_entries(context, bound, append);
        }
        StandbyResponse {
            term: self.vote_state.term,
            matched_index,
            base_index: self.replicated_index,
            configuration_index: self.header.configuration.commit_index,
            bound_epoch: self.binding.filter(|_| term == self.vote_state.term).map(|binding| binding.epoch),
            is_idle: !self.has_entries() && self.log.get_end() >= bound.log_end,
            is_full: self.is_refusing(context)
                || context.are_tails_full
                || context.view.disk.fullness != DiskFullness::Available
                || !self.archive.is_empty()
                    && (context.are_archives_full || context.write_pressure >= MAX_FOLLOWER_WRITE_PRESSURE),
        }
    }

    /// Each append with a split has a `configuration` that shows it, at any commit index. This standby may be the only member
    /// outside the leader's zone to hold that split, and a rollback check that misses it takes the child for a new shard.
    fn update_configuration(&mut self, context: &mut ReplicaContext, configuration: Configuration) {
        let known = &mut self.header.configuration;
        if configuration.commit_index > known.commit_index {
            *known = configuration;
        } else if configuration.unsplit_range.end < known.unsplit_range.end {
            known.unsplit_range = configuration.unsplit_range;
        } else {
            return;
        }
        self.write_header(context);
    }

    /// See [`Replica::is_needed_for_quorum`].
    pub(super) fn is_needed_for_quorum(&self, context: &ReplicaContext) -> bool {
        let membership = &self.header.configuration.membership;
        !self.is_removed()
            && membership.are_standbys_voting()
            && !Replica::has_writable_remote_quorum(context, membership)
    }

    /// Whether this standby does not vote yet, and its node may be removed once the controller knows of no standby
    /// on it. A node that the controller lists in `drained_nodes` is not being decommissioned.
    fn is_refusing(&self, context: &ReplicaContext) -> bool {
        context.is_drained
            && !context.is_node_drained(context.node_id)
            && !self.header.configuration.membership.are_standbys_voting()
    }

    /// Returns the index up to which the log is the leader's.
    fn append_entries(
        &mut self,
        context: &mut ReplicaContext,
        bound: Bound,
        append: StandbyAppend,
    ) -> Option<u64> {
        let StandbyAppend { previous, mut entries, commit_index, released_index, .. } = append;
        let has_entry =
            |log: &LogStore, entry: EntryId| entry.index < log.get_base().index || log.contains_entry(entry);
        if !has_entry(&self.log, previous) {
            if previous.index > commit_index {
                return None;
            }
            // Every quorum without this standby has two voters, so they have the entry and all before it. Up to
            // `bound`, this standby may have been in the quorum before a rollback.
            if (previous.term, previous.index) > bound.log_end {
                self.replicated_index = previous.index;
            }
            (self.log, self.vote_state.commit_index) = (LogStore::new(previous), previous.index);
            self.base_index = previous.index;
            self.write_record(context, LogChange::Checkpoint { applied: previous, entries: Vec::new() });
        }
        let matched_index = previous.index + entries.len() as u64;
        let ids = entries
            .iter()
            .zip(previous.index + 1..)
            .map(|(entry, index)| EntryId { index, term: entry.term });
        let known_count = ids.take_while(|&entry| has_entry(&self.log, entry)).count();
        let (first_index, known_commit_index) =
            (previous.index + 1 + known_count as u64, self.vote_state.commit_index);
        self.vote_state.commit_index = known_commit_index.max(commit_index.min(matched_index));
        entries.drain(..known_count);
        if !entries.is_empty() {
            assert!(first_index > known_commit_index, "an append replaces committed entry {first_index}");
            self.log.append_entries(first_index, entries.iter().cloned());
            self.write_record(context, LogChange::Append { first_index, entries });
        }
        self.replicated_index = self.replicated_index.max(released_index);
        self.base_index = self.base_index.max(released_index.min(self.vote_state.commit_index));
        self.log.truncate_prefix(self.base_index);
        Some(matched_index)
    }

    fn handle_vote_request(
        &mut self,
        context: &mut ReplicaContext,
        bound: Bound,
        candidate: ReplicaId,
        request: RaftMessage,
    ) -> Option<RaftMessage> {
        // The leader of the previous term ordered a transfer, and gave up its lease before.
        self.binding.take_if(|binding| request.is_transfer && binding.term < request.term);
        if let Some(binding) = self.find_binding(context) {
            self.send_body(context, binding.leader, Body::CheckLeader { term: binding.term });
            return None;
        }
        let (candidate_end, log_end) = ((request.log_term, request.index), self.log.get_end());
        if log_end.max(candidate_end) < bound.log_end {
            context.discard_stale_bound(self.get_key(), bound);
        }
        let is_up_to_date = candidate_end >= log_end.max(bound.log_end);
        let (kind, is_granted) = if request.kind == Kind::PreVote {
            (Kind::PreVoteResponse, is_up_to_date && request.term > self.vote_state.term)
        } else {
            self.raise_term(context, request.term);
            let has_vote =
                request.term == self.vote_state.term && [0, candidate.0].contains(&self.vote_state.vote);
            (Kind::VoteResponse, is_up_to_date && has_vote && request.term > bound.term)
        };
        if is_granted && kind == Kind::VoteResponse {
            self.vote_state.vote = candidate.0;
            self.write_vote_state(context);
            // The candidate needs none of these entries. A member that copied them now would raise its term above
            // `request.term`, and depose the winner.
            self.announce_at = context.now.monotonic + TAIL_RETRANSMISSION_INTERVAL;
        }
        let term = if is_granted { request.term } else { self.vote_state.term };
        Some(RaftMessage { kind, term, reject_hint: (!is_granted).then_some(0), ..RaftMessage::default() })
    }

    pub(super) fn handle_tick(&mut self, context: &mut ReplicaContext) {
        if !self.needs_voters(context) {
            return;
        }
        self.advance_rollback_check(context);
        let now = context.now.monotonic;
        if self.has_entries() && self.find_binding(context).is_none() && now >= self.announce_at {
            self.announce_at = now + TAIL_RETRANSMISSION_INTERVAL;
            self.announce_entries(context);
        }
        if now >= self.check_membership_at {
            self.check_membership_at = now + MEMBERSHIP_CHECK_INTERVAL;
            for node_id in self.list_peer_nodes(context) {
                self.send_body(context, ReplicaId::address_any(node_id), Body::CheckMembership);
            }
        }
    }

    fn announce_entries(&self, context: &mut ReplicaContext) {
        for member in &self.header.configuration.membership.members {
            self.send_body(context, member.id, self.get_tail_source().build_announcement());
        }
    }

    pub(super) fn search_substitutes(&self, context: &ReplicaContext) -> ZoneSearch {
        match self.is_removed() {
            true => ZoneSearch::default(),
            false => context.search_substitutes(self.get_key(), &self.header.configuration.membership),
        }
    }

    /// While the node accepts no write, [`Standby::is_needed_for_quorum`] needs the voters' heartbeats. Neither it nor a
    /// graceful stop may rely on the membership of a standby that has missed its removal. A stale bound is discarded only
    /// while its source is live.
    fn needs_voters(&self, context: &ReplicaContext) -> bool {
        let bound = context.rollback.find_bound(self.get_key());
        !self.is_removed()
            && (self.has_entries()
                || bound.is_some_and(|bound| self.log.get_end() < bound.log_end)
                || context.rollback.has_rollback_check(self.get_key())
                || context.view.is_draining
                || context.view.disk.is_rejecting_writes())
    }

    /// The map may know of voters that came after the standby's configuration.
    pub(super) fn list_peer_nodes(&self, context: &ReplicaContext) -> Vec<NodeId> {
        if !self.needs_voters(context) {
            return Vec::new();
        }
        let Configuration { membership, unsplit_range, .. } = &self.header.configuration;
        let mut node_ids = context.map.get_group_at(self.header.shard_id, &unsplit_range.start).nodes.clone();
        node_ids.extend(membership.members.iter().map(|member| member.id.get_node_id()));
        node_ids.extend(context.rollback.iter_awaited_nodes(self.get_key()));
        node_ids.retain(|&node_id| node_id != context.node_id);
        node_ids.sort_unstable();
        node_ids.dedup();
        node_ids
    }

    fn get_tail_source(&self) -> TailSource<'_> {
        TailSource { log: &self.log, vote_state: self.vote_state }
    }

    /// Returns the result of `find_era` for the standby's shard, if that supersedes the standby.
    pub(super) fn find_later_era(&self, find_era: impl Fn(ShardId, &Position) -> u64) -> Option<u64> {
        let Configuration { generation, unsplit_range, .. } = &self.header.configuration;
        let era = (!self.is_removed()).then(|| find_era(self.header.shard_id, &unsplit_range.start));
        era.filter(|&era| era > generation >> ERA_SHIFT)
    }

    /// Like [`Replica::is_stopped`].
    pub(super) fn is_stopped(&self, context: &ReplicaContext) -> bool {
        self.find_later_era(|shard_id, start| context.recovery.find_min_era(shard_id, start)).is_some()
    }

    pub(super) fn capture_data(&self, context: &ReplicaContext) -> crate::SupersededData {
        let entries = self.log.iter_entries_after(self.log.get_base().index).cloned().collect();
        crate::SupersededData::new(context, self.get_key(), Vec::new(), self.archive, entries)
    }

    /// The term and the last entry stay, for the rollback checks of replicas that do not know of the removal.
    pub(super) fn remove(&mut self, context: &mut ReplicaContext) {
        tracing::debug!(shard_id = self.header.shard_id.0, "removing a standby");
        self.header.is_removed = true;
        self.base_index = self.log.get_last_index();
        self.log.truncate_prefix(self.base_index);
        self.write_checkpoint(context);
    }

    pub(super) fn inspect_log(&self) -> StandbyInspection {
        StandbyInspection {
            shard_id: self.header.shard_id,
            replica_id: self.header.replica_id.0,
            log_base_index: self.base_index,
            last_entry: self.log.get_end(),
        }
    }

    pub(super) fn write_checkpoint(&self, context: &mut ReplicaContext) {
        let applied = self.log.get_base();
        let entries = self.log.iter_entries_after(applied.index).cloned().collect();
        self.write_record(context, LogChange::Checkpoint { applied, entries });
        self.write_header(context);
    }

    fn write_header(&self, context: &mut ReplicaContext) {
        context.append_log_record(&LogRecord::Standby(self.header.clone()));
    }

    fn write_vote_state(&self, context: &mut ReplicaContext) {
        let first_index = self.log.get_last_index() + 1;
        self.write_record(context, LogChange::Append { first_index, entries: Vec::new() });
    }

    fn write_record(&self, context: &mut ReplicaContext, change: LogChange) {
        let ((shard_id, replica_id), vote_state) = (self.get_key(), self.vote_state);
        context.append_log_record(&LogRecord::Replica(ReplicaRecord {
            shard_id,
            replica_id,
            vote_state,
            change,
        }));
    }

    fn send_body(&self, context: &mut ReplicaContext, to: ReplicaId, body: Body) {
        let (shard_id, from) = self.get_key();
        context.send_message(ShardMessage { shard_id, from, to, body });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use zonemeta_protocol::{DiskId, PositionRange};
    use zonemeta_storage::memory::MemoryEngine;

    use super::*;

    /// The leader has sent the first configuration between the commit of the split's preparation and its application.
    #[test]
    fn report_split_that_arrives_without_a_later_commit_index() {
        let (settings, view, map) = Default::default();
        let engine = Arc::new(MemoryEngine::default());
        let mut context = ReplicaContext::new(NodeId(4), DiskId(4), settings, engine, view, map, 0);
        let build_configuration = |end| Configuration {
            commit_index: 5,
            generation: 1,
            membership: Membership::default(),
            unsplit_range: PositionRange { start: Position::default(), end: Position(vec![end].into()) },
        };
        let (shard_id, replica_id, configuration) = (ShardId(1), ReplicaId(4), build_configuration(9));
        let header = StandbyHeader { shard_id, replica_id, configuration, is_removed: false };
        let mut standby =
            Standby::new(header, VoteState::default(), LogStore::default(), EntryArchive::default());
        let append = StandbyAppend {
            term: 2,
            previous: EntryId { index: 5, term: 2 },
            entries: Vec::new(),
            commit_index: 5,
            released_index: 5,
            configuration: Some(build_configuration(3)),
        };
        standby.handle_append(&mut context, Bound::default(), ReplicaId(1), append);
        assert_eq!(standby.build_voter_state(&context).configuration, Some(build_configuration(3)));
    }
}
