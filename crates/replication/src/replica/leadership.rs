//! The leader's state and its lease.

use std::cell::Cell;
use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use super::Replica;
use super::confirmation::Rounds;
use super::progress::{FollowerProgress, RowEvidence};
use super::retransmission::Retransmission;
use super::standby_placement::StandbySearch;
use super::standby_replication::StandbyProgress;
use super::standby_timers::StandbyTimers;
use super::transfer::TransferPhase;
use crate::membership::Member;
use crate::message::RaftMessage;
use crate::{ReplicaContext, ReplicaId};

pub(super) struct Follower {
    pub member: Member,
    /// The support epoch to which the follower has bound this term.
    bound_epoch: Option<u64>,
    /// The latest confirmation round that the follower has answered.
    pub confirmed_round: u64,
    pub retransmission: Retransmission,
    pub progress: FollowerProgress,
}

/// Returns when the member's promise not to vote ends, or `None` if it is not bound to its node's latest support.
pub(super) fn find_promise_expiry(
    context: &ReplicaContext,
    id: ReplicaId,
    bound_epoch: Option<u64>,
) -> Option<MonotonicTime> {
    let support = context.view.find_peer(id.get_node_id())?.received_support?;
    (bound_epoch == Some(support.epoch)).then_some(support.expires_at)
}

impl Follower {
    pub fn find_promise_expiry(&self, context: &ReplicaContext) -> Option<MonotonicTime> {
        find_promise_expiry(context, self.member.id, self.bound_epoch)
    }

    /// Whether the follower has answered since its node's latest start or failure, which takes a complete rollback check.
    pub fn is_bound(&self, context: &ReplicaContext) -> bool {
        self.find_promise_expiry(context).is_some()
    }
}

/// The state of one term's leader.
#[derive(Default)]
pub(super) struct Leadership {
    term: u64,
    pub followers: Vec<Follower>,
    pub standbys: Vec<StandbyProgress>,
    pub elected_at: MonotonicTime,
    pub standby_timers: StandbyTimers,
    pub standby_search: StandbySearch,
    pub rounds: Rounds,
    pub transfer: TransferPhase,
    /// A generation of the liveness view in which the current membership has a live quorum.
    pub live_quorum_generation: Cell<Option<u64>>,
}

impl Leadership {
    pub fn new(term: u64, elected_at: MonotonicTime) -> Leadership {
        Leadership { term, elected_at, ..Leadership::default() }
    }

    /// Bindings, rounds and the lease are void in any other term.
    pub fn assert_term(&self, term: u64) {
        assert_eq!(self.term, term, "the leader's state has outlived its term");
    }

    pub fn find_follower(&self, id: ReplicaId) -> Option<&Follower> {
        self.followers.iter().find(|follower| follower.member.id == id)
    }

    pub fn find_standby(&self, id: ReplicaId) -> Option<&StandbyProgress> {
        self.standbys.iter().find(|standby| standby.member.id == id)
    }

    pub fn find_follower_mut(&mut self, id: ReplicaId) -> Option<&mut Follower> {
        self.followers.iter_mut().find(|follower| follower.member.id == id)
    }
}

impl Replica {
    /// Returns the term if this replica leads it and has applied all entries of earlier terms.
    pub fn get_serving_term(&self) -> Option<u64> {
        let term = self.raft.get_term();
        let is_leading = self.leadership.as_ref().is_some_and(|leadership| !leadership.transfer.is_ordered());
        (is_leading && self.applied.entry.term == term).then_some(term)
    }

    /// Whether a quorum has promised to elect no other replica, by the local clock. That clock may have stopped, so
    /// no answer depends on this.
    pub fn has_lease(&self, context: &ReplicaContext) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| !leadership.transfer.is_ordered())
            && context.now.monotonic < self.compute_lease_expiry(context)
    }

    pub(super) fn compute_lease_expiry(&self, context: &ReplicaContext) -> MonotonicTime {
        let Some(leadership) = &self.leadership else { return MonotonicTime::default() };
        let supported_until = self.header.membership.find_quorum_value(|member| {
            if member.id == self.header.replica_id {
                return MonotonicTime(u64::MAX);
            }
            let expires_at = match leadership.find_follower(member.id) {
                Some(follower) => follower.find_promise_expiry(context),
                None => leadership
                    .find_standby(member.id)
                    .and_then(|standby| standby.find_promise_expiry(context)),
            };
            // The process behind a suspended link may be one that a copy has superseded.
            let is_link_open = || context.rollback.suspensions.find_link(member.id.get_node_id()).is_none();
            expires_at.filter(|_| is_link_open()).unwrap_or_default()
        });
        if self.is_stopped(context) { MonotonicTime::default() } else { supported_until }
    }

    /// Returns the lowest `probe_gap_count` of the other live voters, if this replica votes. With fewer than two, the
    /// result is 0, because a single link does not show which of its ends has the fault.
    pub fn count_voter_gaps(&self, context: &ReplicaContext) -> u8 {
        if !self.is_voter() || self.iter_live_voters(context).count() < 2 {
            return 0;
        }
        self.iter_live_voters(context).map(|peer| peer.probe_gap_count).fold(u8::MAX, u8::min)
    }

    /// Returns the longest round trip to a live voter.
    pub(super) fn estimate_round_trip(&self, context: &ReplicaContext) -> Duration {
        self.iter_live_quorum_members(context).map(|peer| peer.round_trip).max().unwrap_or_default()
    }

    pub(crate) fn is_leading_term(&self, term: u64) -> bool {
        self.leadership.is_some() && self.raft.get_term() == term
    }

    pub(super) fn get_matched_index(&self, id: ReplicaId) -> u64 {
        self.raft.find_progress(id).map_or(0, |progress| progress.matched_index)
    }

    /// Returns `None` unless this replica leads.
    pub(super) fn find_follower(&self, id: ReplicaId) -> Option<&Follower> {
        self.leadership.as_ref()?.find_follower(id)
    }

    pub(super) fn find_follower_mut(&mut self, id: ReplicaId) -> Option<&mut Follower> {
        self.leadership.as_mut()?.find_follower_mut(id)
    }

    pub(super) fn iter_followers(&self) -> impl Iterator<Item = &Follower> {
        self.leadership.iter().flat_map(|leadership| &leadership.followers)
    }

    /// Makes the followers match the membership.
    pub(super) fn update_followers(&mut self, context: &mut ReplicaContext) {
        let Some(leadership) = &mut self.leadership else { return };
        let membership = &self.header.membership;
        leadership.live_quorum_generation.set(None);
        if leadership.standbys.len() != membership.standbys.len() {
            leadership.standbys = membership.standbys.iter().copied().map(StandbyProgress::new).collect();
        }
        leadership.followers.retain(|follower| membership.find_member(follower.member.id).is_some());
        for &member in membership.members.iter().filter(|member| member.id != self.header.replica_id) {
            match leadership.find_follower_mut(member.id) {
                Some(follower) => follower.member = member,
                None => leadership.followers.push(Follower {
                    member,
                    bound_epoch: None,
                    confirmed_round: 0,
                    retransmission: Retransmission::default(),
                    progress: FollowerProgress::default(),
                }),
            }
        }
        self.restart_replication(context);
    }

    pub(super) fn get_row_evidence(&self, id: ReplicaId) -> RowEvidence {
        self.find_follower(id).map_or(RowEvidence::Unknown, |follower| follower.progress.get_row_evidence())
    }

    pub(super) fn record_row_evidence(&mut self, id: ReplicaId, evidence: RowEvidence) {
        if let Some(follower) = self.find_follower_mut(id) {
            follower.progress.add_row_evidence(evidence);
        }
    }

    pub(super) fn record_binding(
        &mut self,
        context: &ReplicaContext,
        from: ReplicaId,
        message: &RaftMessage,
    ) {
        let leadership = self.leadership.as_mut().filter(|_| message.term == self.raft.get_term());
        // A reordered response must not replace a binding to the latest epoch.
        if let Some(follower) = leadership.and_then(|leadership| leadership.find_follower_mut(from))
            && message.bound_epoch.is_some()
            && !follower.is_bound(context)
        {
            follower.bound_epoch = message.bound_epoch;
        }
    }

    /// Stops streaming entries to failed followers, and contacts live ones that must bind again.
    pub(super) fn restart_replication(&mut self, context: &ReplicaContext) {
        let Some(leadership) = &self.leadership else { return };
        let mut has_unbound_follower = false;
        for follower in &leadership.followers {
            if Self::find_live_member(context, &follower.member).is_none() {
                self.raft.stop_pipelining(follower.member.id);
            } else if !follower.is_bound(context) {
                has_unbound_follower = true;
            }
        }
        if has_unbound_follower {
            self.raft.send_heartbeats();
        }
    }
}
