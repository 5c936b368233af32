//! Bindings, votes and campaigns.
//!
//! A follower binds its leader's term to the epoch of its node's support for the leader's node. While bound,
//! it neither votes nor campaigns. The binding ends with the epoch, with a release from the leader, with a
//! transfer, or when a later term has a leader. Every unbound voter campaigns, the successor first.

mod state;

use std::time::Duration;

use rand::RngExt;
use zonemeta_liveness::SUPPORT_DURATION;
use zonemeta_protocol::NodeId;

pub(crate) use self::state::Binding;
use self::state::DeferredVote;
pub(super) use self::state::Election;
use super::Replica;
use crate::consensus::RaftRole;
use crate::message::{Body, Kind, RaftMessage};
use crate::{ReplicaContext, ReplicaId};

/// The time that an election is given, apart from its round trips and log syncs.
const CAMPAIGN_TIMEOUT: Duration = Duration::from_millis(100);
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

    /// Ends the binding if its epoch has ended. An unbound replica starts its campaigns afresh, because the
    /// set of live voters has changed.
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
            None => self.election.reset_campaign_count(),
        }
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
            RaftRole::PreCandidate if is_candidate_behind => self.start_campaign(context),
            // Two replicas that grant each other's pre-vote would split the vote, and then wait for their backoff.
            RaftRole::PreCandidate if is_for_next_term && self.is_outranked_by(context, from) => {
                self.step_down(context)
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

    /// Whether the leader's process has regained its support too recently to have bound this replica again. After a
    /// rise of the round trip, every peer fails and returns, each at a different time.
    pub(super) fn is_leader_returning(&self, context: &ReplicaContext) -> bool {
        let Some((leader, term)) = self.election.latest_leader else { return false };
        let peer = context.view.find_live_peer(leader.get_node_id());
        peer.filter(|_| term == self.raft.get_term()).is_some_and(|peer| {
            !peer.get_health(context.now.monotonic).is_live_for(self.compute_campaign_timeout(context, 0))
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
        self.data.is_complete() && self.is_current(context)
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
            self.step_raft(context, from, message);
            self.delay_campaign(context);
        }
    }

    pub(super) fn tick_campaign(&mut self, context: &mut ReplicaContext) -> bool {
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
        let mut count = self.count_campaigns();
        // Without a leader, an unsynced write is a vote in an election that is still in progress.
        if self.unsynced.is_empty() || self.raft.has_leader() {
            self.raft.start_pre_vote();
            count += 1;
            self.check_membership_with_learners(context);
        }
        self.schedule_campaign(context, count);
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
        let backoff = 1 << started_count.saturating_sub(1).min(MAX_BACKOFF_EXPONENT);
        CAMPAIGN_TIMEOUT * backoff + self.estimate_election_time(context)
    }

    /// The pre-vote and the vote take a round trip each, and a vote can wait for one sync before its own.
    pub(super) fn estimate_election_time(&self, context: &ReplicaContext) -> Duration {
        let peer_latencies = self.iter_live_quorum_members(context).map(|peer| peer.disk.sync_latency);
        let sync_latency = peer_latencies.fold(context.view.disk.sync_latency, Duration::max);
        2 * (sync_latency.min(Duration::from_secs(5)) + self.estimate_round_trip(context))
    }
}
