//! Bindings, votes and campaigns.
//!
//! A follower binds its leader's term to the epoch of its node's support for the leader's node. While bound,
//! it neither votes nor campaigns. The binding ends with the epoch, with a release from the leader, with a
//! transfer, or when a later term has a leader. Every unbound voter campaigns, the successor first.
//!
//! A timeout only repeats the request for pre-votes. A candidate leaves its term once a quorum has granted the next
//! one, and each member answers in order, so no delay of the frames can outdate a vote.

mod pre_votes;
mod state;

use std::time::Duration;

use rand::RngExt;
use zonemeta_liveness::{PeerView, STALL_TIMEOUT, SUPPORT_DURATION};
use zonemeta_protocol::NodeId;

pub(crate) use self::state::Binding;
use self::state::DeferredVote;
pub(super) use self::state::Election;
use super::Replica;
use crate::consensus::RaftRole;
use crate::message::{Body, Kind, RaftMessage};
use crate::retry::compute_backoff;
use crate::{ReplicaContext, ReplicaId};

/// The time that an election is given, apart from its round trips and log syncs.
const CAMPAIGN_TIMEOUT: Duration = Duration::from_millis(100);
/// Limits the backoff of repeated pre-votes, which disturb nothing. That of repeated terms has the limit of any retry.
const MAX_BACKOFF_EXPONENT: u32 = 3;
const MAX_JITTER_FACTOR: f64 = 1.5;

/// A node always supports itself, so a standby stays bound to a leader on its own node until that releases it.
pub(crate) fn find_granted_epoch(context: &ReplicaContext, replica_id: ReplicaId) -> Option<u64> {
    if replica_id.get_node_id() == context.node_id {
        return Some(0);
    }
    context.view.find_peer(replica_id.get_node_id())?.granted_epoch
}

impl Replica {
    /// `leader` leads the current term.
    pub(super) fn bind_to_leader(&mut self, context: &mut ReplicaContext, leader: ReplicaId) {
        self.election.latest_leader = Some((leader, self.raft.get_term()));
        (self.election.pre_votes, self.election.failed_term_count) = Default::default();
        match find_granted_epoch(context, leader) {
            Some(epoch) => self.election.start_binding(Binding { leader, term: self.raft.get_term(), epoch }),
            None => _ = self.election.end_binding(),
        }
    }

    /// Whether to ignore a leader that has lost its support but still sends. Each of its messages would cancel the
    /// pre-vote. If the first campaigns fail, that leader may be the only possible one.
    pub(super) fn is_replacing_leader(&self, context: &ReplicaContext, leader: ReplicaId, term: u64) -> bool {
        self.election.get_campaign_count().is_some_and(|count| count <= MAX_BACKOFF_EXPONENT)
            && term == self.raft.get_term()
            && find_granted_epoch(context, leader).is_none()
            && self.supports_quorum(context)
    }

    fn supports_quorum(&self, context: &ReplicaContext) -> bool {
        self.header.membership.find_quorum_value(|voter| {
            voter.id == self.header.replica_id || find_granted_epoch(context, voter.id).is_some()
        })
    }

    /// Returns the leader that this replica is bound to, or one without support that no quorum can replace.
    pub(super) fn find_expected_leader(&self, context: &ReplicaContext) -> Option<ReplicaId> {
        self.election.get_bound_leader().or_else(|| {
            let (leader, term) = self.election.latest_leader?;
            (term == self.raft.get_term() && !self.supports_quorum(context)).then_some(leader)
        })
    }

    /// Returns the time since the last heartbeat of the latest leader's node.
    pub fn find_leader_silence(&self, context: &ReplicaContext) -> Option<Duration> {
        let (leader, _) = self.election.latest_leader?;
        Some(context.now.monotonic - context.view.find_peer(leader.get_node_id())?.heard_at)
    }

    /// Ends the binding if its epoch has ended, and starts the first campaign.
    pub(super) fn check_binding(&mut self, context: &mut ReplicaContext) {
        match self.election.get_binding() {
            Some(binding) => {
                if find_granted_epoch(context, binding.leader) != Some(binding.epoch) {
                    self.end_binding(context);
                }
            }
            None if self.election.get_campaign_count().is_none() => {
                self.schedule_first_campaign(context, None)
            }
            None => self.update_member_states(context),
        }
    }

    /// Only a change among the shard's own members gives a campaign a new chance, and so ends its backoff.
    fn update_member_states(&mut self, context: &ReplicaContext) {
        let member_states = self.header.membership.iter_quorum_members().fold(1, |states, member| {
            let is_live = context.view.find_live_peer(member.id.get_node_id()).is_some();
            states << 2
                | u64::from(is_live) << 1
                | u64::from(find_granted_epoch(context, member.id).is_some())
        });
        self.election.update_member_states(member_states);
    }

    fn end_binding(&mut self, context: &mut ReplicaContext) {
        let failed_node = self.election.get_bound_leader().map(|leader| leader.get_node_id());
        let deferred_vote = self.election.end_binding();
        self.schedule_first_campaign(context, failed_node);
        if let Some(vote) = deferred_vote
            && context.now.monotonic - vote.received_at < SUPPORT_DURATION
        {
            self.handle_vote_request(context, vote.candidate, vote.message);
        }
    }

    fn schedule_first_campaign(&mut self, context: &mut ReplicaContext, failed_node: Option<NodeId>) {
        if self.is_successor(context, failed_node) {
            self.start_campaign(context);
        } else {
            self.delay_campaign(context);
        }
    }

    pub(super) fn handle_vote_request(
        &mut self,
        context: &mut ReplicaContext,
        from: ReplicaId,
        message: RaftMessage,
    ) {
        let Some(message) = self.admit_vote_request(context, from, message) else { return };
        if message.is_transfer {
            // The leader of the previous term ordered this election, and gave up its lease before.
            if self.election.get_binding().is_some_and(|binding| binding.term < message.term) {
                self.election.end_binding();
            }
        } else if self.has_lease(context) || self.is_campaign_needless(context, from, &message) {
            return self.raft.send_heartbeats();
        }
        if let Some(binding) = self.election.get_binding() {
            self.send_body(context, binding.leader, Body::CheckLeader { term: binding.term });
            let received_at = context.now.monotonic;
            return self.election.defer_vote(DeferredVote { candidate: from, message, received_at });
        }
        let is_candidate_behind = (message.log_term, message.index) < self.raft.get_log_end();
        let is_pre_vote = message.kind == Kind::PreVote;
        let is_for_next_term = message.term > self.raft.get_term();
        self.election.failed_term_count += u32::from(is_for_next_term && !is_pre_vote);
        self.step_raft(context, from, message);
        match self.raft.get_role() {
            // Without a timer, the next change of the view would start a campaign against this candidate.
            RaftRole::Follower
                if !is_pre_vote && is_for_next_term && self.election.get_campaign_count().is_none() =>
            {
                self.delay_campaign(context)
            }
            _ if !is_pre_vote => {}
            // A candidate with a shorter log cannot win this vote, so waiting for it would only lose time.
            RaftRole::Follower if is_candidate_behind && self.count_campaigns() == 0 => {
                self.start_campaign(context)
            }
            RaftRole::PreCandidate | RaftRole::Candidate if is_candidate_behind => {
                self.start_campaign(context)
            }
            // Two replicas that grant each other's pre-vote would split the vote, and then wait for their backoff.
            role @ (RaftRole::PreCandidate | RaftRole::Candidate)
                if is_for_next_term && self.is_outranked_by(context, from) =>
            {
                self.election.pre_votes.withdraw_requests(context.now.monotonic);
                if role == RaftRole::PreCandidate {
                    self.step_down(context);
                }
                self.delay_campaign(context);
            }
            _ => {}
        }
    }

    /// Whether this replica leads the candidate's term, and can go on serving once the candidate has bound again.
    fn is_campaign_needless(
        &self,
        context: &ReplicaContext,
        candidate: ReplicaId,
        request: &RaftMessage,
    ) -> bool {
        request.kind == Kind::PreVote
            && self.get_serving_term().is_some_and(|term| request.term <= term + 1)
            && context.view.find_live_peer(candidate.get_node_id()).is_some()
    }

    pub(super) fn handle_vote_response(
        &mut self,
        context: &mut ReplicaContext,
        from: ReplicaId,
        message: RaftMessage,
    ) {
        if self.raft.get_role() == RaftRole::Candidate && self.raft.get_term() == message.term {
            self.election.vote_responses.insert(from, message);
        } else {
            self.step_raft(context, from, message);
        }
    }

    pub(super) fn handle_pre_vote_response(
        &mut self,
        context: &mut ReplicaContext,
        from: ReplicaId,
        message: RaftMessage,
    ) {
        let granted_term = message.reject_hint.is_none().then_some(message.term);
        let granted_term = granted_term.filter(|_| !self.is_leader_returning(context));
        self.election.pre_votes.record_response(context.now.monotonic, from, granted_term);
        if message.reject_hint.is_none() {
            return self.count_pre_votes(context);
        }
        // A refusal has the sender's commit index, which raft-rs would ignore in an earlier term or in another role. A
        // removed voter has no other way to tell the candidate that it is no longer needed.
        let is_candidate = self.raft.get_role() == RaftRole::Candidate;
        let has_later_commit = message.commit_index > self.raft.get_commit_index();
        let kind = if is_candidate && has_later_commit { Kind::VoteResponse } else { Kind::PreVoteResponse };
        let term = message.term.max(self.raft.get_term());
        self.step_raft(context, from, RaftMessage { kind, term, ..message })
    }

    /// Enters the next term if a quorum has granted it, unless votes of the current one remain to be counted.
    fn count_pre_votes(&mut self, context: &mut ReplicaContext) {
        let next_term = self.raft.get_term() + 1;
        let is_campaigning = match self.raft.get_role() {
            RaftRole::PreCandidate => true,
            // raft-rs checks this for a pre-candidate: no campaign starts before a committed membership is applied.
            RaftRole::Candidate => {
                self.election.vote_responses.is_empty()
                    && self.applied.entry.index >= self.raft.get_commit_index()
            }
            RaftRole::Follower | RaftRole::Leader => false,
        };
        if is_campaigning
            && self.header.membership.find_quorum_value(|member| {
                member.id == self.header.replica_id || self.election.pre_votes.has_grant(next_term, member.id)
            })
        {
            self.raft.start_election();
            self.election.failed_term_count += 1;
            self.delay_campaign(context);
        }
    }

    /// Whether the leader's process has regained its support too recently to have bound this replica again. After a
    /// rise of the round trip, every peer fails and returns, each at a different time.
    fn is_leader_returning(&self, context: &ReplicaContext) -> bool {
        let Some((leader, term)) = self.election.latest_leader else { return false };
        let peer = context.view.find_live_peer(leader.get_node_id());
        peer.filter(|peer| term == self.raft.get_term() && peer.granted_epoch.is_some()).is_some_and(|peer| {
            let binding_time = CAMPAIGN_TIMEOUT + self.estimate_election_time(context);
            !peer.get_health(context.now.monotonic).is_live_for(binding_time)
        })
    }

    /// Call only while raft-rs has no output pending. Returns whether it has some afterwards.
    pub(super) fn count_vote_responses(&mut self, context: &mut ReplicaContext) -> bool {
        if self.election.vote_responses.is_empty() || self.has_unsynced_writes() {
            return false;
        }
        let is_transfer = self.election.transfer_term == Some(self.raft.get_term());
        for (from, message) in std::mem::take(&mut self.election.vote_responses) {
            self.step_raft(context, from, message);
        }
        self.count_pre_votes(context);
        context.transfer_count += u64::from(is_transfer && self.raft.get_role() == RaftRole::Leader);
        self.raft.has_ready()
    }

    /// A replica that has stepped down never leads the same term again, so the answer is final.
    ///
    /// With standbys or in a joint configuration, a leader without a quorum can bind a member that every other quorum needs.
    pub(super) fn handle_leader_check(&mut self, context: &mut ReplicaContext, from: ReplicaId, term: u64) {
        if self.leadership.is_some()
            && self.raft.get_term() == term
            && !self.has_lease(context)
            && !self.is_quorum_responsive(context)
        {
            self.step_down(context);
        }
        if self.leadership.is_none() || self.raft.get_term() != term {
            self.send_body(context, from, Body::Release { term });
        }
    }

    pub(super) fn handle_release(&mut self, context: &mut ReplicaContext, from: ReplicaId, term: u64) {
        self.election.latest_leader.take_if(|latest| *latest == (from, term));
        if self.election.find_bound_epoch(from, term).is_some() {
            self.end_binding(context);
        }
    }

    /// Whether this replica has its rows, and every entry that a rollback of its disk can have erased.
    pub(super) fn can_lead(&self, context: &ReplicaContext) -> bool {
        self.data.is_complete() && self.is_current(context) && !self.is_quarantined()
    }

    pub(super) fn handle_transfer_order(
        &mut self,
        context: &mut ReplicaContext,
        from: ReplicaId,
        message: RaftMessage,
    ) {
        // A candidate votes for its own log, and the order may rest on an acknowledgement that a rollback has erased.
        if message.term == self.raft.get_term() && self.can_lead(context) {
            self.election.end_binding();
            self.election.transfer_term = Some(message.term + 1);
            // The follower of a leader without support keeps asking for pre-votes, and raft-rs would ignore the order.
            self.step_down(context);
            self.step_raft(context, from, message);
            self.delay_campaign(context);
        }
    }

    pub(super) fn tick_campaign(&mut self, context: &mut ReplicaContext) -> bool {
        if self.election.get_binding().is_none() {
            self.update_member_states(context);
        }
        if let Some(count) = self.election.get_campaign_count() {
            let max_timeout = self.compute_campaign_timeout(context, count).mul_f64(MAX_JITTER_FACTOR);
            if self.election.is_campaign_due(context.now.monotonic, max_timeout) {
                self.start_campaign(context);
            }
        } else if self.election.get_binding().is_none() && self.has_live_quorum(context) {
            // Without a quorum no timer runs, so the view that brings one lets the successor campaign first.
            self.delay_campaign(context);
        }
        self.election.get_campaign_count().is_some()
    }

    /// A vote has just been synced. The election's time counts from here, so a
    /// slow disk does not restart it.
    pub(super) fn restart_campaign_timer(&mut self, context: &mut ReplicaContext) {
        if self.election.get_campaign_count().is_some() && !self.raft.has_leader() {
            self.delay_campaign(context);
        }
    }

    fn start_campaign(&mut self, context: &mut ReplicaContext) {
        if !self.raft.is_voter() || !self.can_lead(context) || !self.has_live_quorum(context) {
            return self.election.cancel_campaign();
        }
        self.update_member_states(context);
        let mut count = self.count_campaigns();
        // Without a leader, an unsynced write is a vote in an election that is still in progress.
        if self.unsynced.is_empty() || self.raft.has_leader() || self.is_without_live_candidate(context) {
            self.request_pre_votes(context);
            count += 1;
            self.check_membership_with_learners(context);
        }
        self.schedule_campaign(context, count);
    }

    /// Whether no election can be in progress, because this replica is no candidate and no other voter is live.
    fn is_without_live_candidate(&self, context: &ReplicaContext) -> bool {
        self.raft.get_role() != RaftRole::Candidate && self.iter_live_voters(context).next().is_none()
    }

    /// A candidate keeps its role, and so still counts the votes of its term.
    fn request_pre_votes(&mut self, context: &mut ReplicaContext) {
        let term = self.raft.get_term() + 1;
        self.election.pre_votes.record_request(term);
        if self.raft.get_role() != RaftRole::Candidate {
            return self.raft.start_pre_vote();
        }
        let ((log_term, index), commit_index) = (self.raft.get_log_end(), self.raft.get_commit_index());
        let commit_term = self.raft.find_entry_term(commit_index).unwrap_or(0);
        let request = RaftMessage {
            kind: Kind::PreVote,
            term,
            index,
            log_term,
            commit_index,
            commit_term,
            ..RaftMessage::default()
        };
        for member in self.header.membership.iter_quorum_members() {
            if member.id != self.header.replica_id {
                self.send_body(context, member.id, Body::Raft(request.clone()));
            }
        }
    }

    fn count_campaigns(&self) -> u32 {
        self.election.get_campaign_count().unwrap_or(0)
    }

    pub(super) fn delay_campaign(&mut self, context: &mut ReplicaContext) {
        self.schedule_campaign(context, self.count_campaigns());
    }

    fn schedule_campaign(&mut self, context: &mut ReplicaContext, started_count: u32) {
        let jitter_factor = context.rng.random_range(1.0..MAX_JITTER_FACTOR);
        let timeout = self.compute_campaign_timeout(context, started_count).mul_f64(jitter_factor);
        self.election.schedule_campaign(context.now.monotonic, timeout, started_count);
    }

    fn compute_campaign_timeout(&self, context: &ReplicaContext, started_count: u32) -> Duration {
        let attempt_count = started_count.min(MAX_BACKOFF_EXPONENT + 1);
        if self.raft.get_role() == RaftRole::PreCandidate {
            // A pre-vote waits for no sync.
            let round_trip = self.find_longest_delay(context, |peer| peer.round_trip);
            return compute_backoff(CAMPAIGN_TIMEOUT, attempt_count) + 2 * round_trip;
        }
        let attempt_count = attempt_count.max(self.election.failed_term_count);
        let backoff = compute_backoff(CAMPAIGN_TIMEOUT, attempt_count);
        if self.is_without_live_candidate(context) {
            backoff
        } else {
            backoff + self.estimate_election_time(context)
        }
    }

    /// Covers the live quorum members. One without support counts only if every quorum needs such a member.
    fn find_longest_delay(&self, context: &ReplicaContext, get_delay: fn(&PeerView) -> Duration) -> Duration {
        let supports_quorum = self.supports_quorum(context);
        let peers = self.iter_live_quorum_members(context);
        peers
            .filter(|peer| peer.granted_epoch.is_some() || !supports_quorum)
            .map(get_delay)
            .max()
            .unwrap_or_default()
    }

    /// The pre-vote and the vote take a round trip each, and a vote can wait for one sync before its own.
    pub(super) fn estimate_election_time(&self, context: &ReplicaContext) -> Duration {
        let peer_latency = self.find_longest_delay(context, |peer| peer.disk.sync_latency);
        // A node with a longer sync is down, so a longer latency is that of a stall that has ended.
        let sync_latency = peer_latency.max(context.view.disk.sync_latency).min(STALL_TIMEOUT);
        2 * (sync_latency + self.find_longest_delay(context, |peer| peer.round_trip))
    }
}
