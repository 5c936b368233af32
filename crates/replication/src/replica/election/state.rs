//! What a replica that does not lead remembers between inputs: its binding or its campaign, never both.

use std::collections::BTreeMap;
use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use super::pre_votes::PreVotes;
use crate::ReplicaId;
use crate::consensus::RaftRole;
use crate::message::RaftMessage;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Binding {
    pub leader: ReplicaId,
    pub term: u64,
    pub epoch: u64,
}

/// The survivors of a failure notice it up to a heartbeat interval apart. The later one keeps the earlier
/// one's request, so that the election needs no retry.
#[derive(Debug)]
pub(super) struct DeferredVote {
    pub candidate: ReplicaId,
    pub message: RaftMessage,
    pub received_at: MonotonicTime,
}

#[derive(Debug, Default)]
enum Phase {
    /// No timer runs, because the replica has just started or cannot win.
    #[default]
    Idle,
    Bound {
        binding: Binding,
        deferred_vote: Option<DeferredVote>,
    },
    Campaigning {
        started_count: u32,
        scheduled_at: MonotonicTime,
        timeout: Duration,
    },
}

#[derive(Default)]
pub(crate) struct Election {
    phase: Phase,
    /// The latest leader that has sent a message and no release, with its term.
    pub(super) latest_leader: Option<(ReplicaId, u64)>,
    /// The term for which a leader has last ordered this replica to campaign.
    pub(super) transfer_term: Option<u64>,
    /// A candidate's latest response from each voter. They wait until its own vote is synced.
    pub(super) vote_responses: BTreeMap<ReplicaId, RaftMessage>,
    pub(super) pre_votes: PreVotes,
    /// The terms in which this replica has been a candidate or has been asked to vote, since it last heard a leader.
    pub(super) failed_term_count: u32,
    /// Two bits for each quorum member, as of the latest reset of the campaign count: whether it is live, and supported.
    member_states: u64,
}

impl Election {
    /// A bound replica that campaigned could end its leader's term during the lease.
    pub fn assert_invariants(&self, role: RaftRole, term: u64) {
        let (binding, latest_leader) = (self.get_binding(), self.latest_leader);
        assert!(
            binding.is_none_or(|binding| role == RaftRole::Follower && binding.term <= term),
            "a replica with role {role:?} in term {term} has {binding:?}"
        );
        assert!(
            latest_leader.is_none_or(|(_, leader_term)| leader_term <= term),
            "latest_leader {latest_leader:?} is ahead of term {term}"
        );
    }

    pub fn get_binding(&self) -> Option<Binding> {
        match self.phase {
            Phase::Bound { binding, .. } => Some(binding),
            Phase::Idle | Phase::Campaigning { .. } => None,
        }
    }

    pub fn get_bound_leader(&self) -> Option<ReplicaId> {
        self.get_binding().map(|binding| binding.leader)
    }

    pub fn find_bound_epoch(&self, leader: ReplicaId, term: u64) -> Option<u64> {
        let binding = self.get_binding().filter(|binding| binding.leader == leader && binding.term == term);
        binding.map(|binding| binding.epoch)
    }

    /// Ends a campaign, or replaces the binding to an earlier term or epoch.
    pub(super) fn start_binding(&mut self, binding: Binding) {
        if let Some(previous) = self.get_binding() {
            assert!(
                previous.term < binding.term
                    || (previous.term, previous.leader) == (binding.term, binding.leader),
                "{binding:?} conflicts with {previous:?}"
            );
        }
        if self.get_binding() != Some(binding) {
            self.phase = Phase::Bound { binding, deferred_vote: None };
        }
    }

    /// Returns the vote request that waited for this, if any.
    pub(super) fn end_binding(&mut self) -> Option<DeferredVote> {
        let Phase::Bound { deferred_vote, .. } = &mut self.phase else { return None };
        let deferred_vote = deferred_vote.take();
        self.phase = Phase::Idle;
        deferred_vote
    }

    pub(super) fn defer_vote(&mut self, vote: DeferredVote) {
        match &mut self.phase {
            Phase::Bound { deferred_vote, .. } => *deferred_vote = Some(vote),
            phase => panic!("{vote:?} is deferred in phase {phase:?}"),
        }
    }

    /// Returns the number of campaigns that have started, or `None` if no further one is scheduled.
    pub(super) fn get_campaign_count(&self) -> Option<u32> {
        match self.phase {
            Phase::Campaigning { started_count, .. } => Some(started_count),
            Phase::Idle | Phase::Bound { .. } => None,
        }
    }

    /// Resets the campaign count if `member_states` differs from that of the previous call.
    pub(super) fn update_member_states(&mut self, member_states: u64) {
        if std::mem::replace(&mut self.member_states, member_states) != member_states
            && let Phase::Campaigning { started_count, .. } = &mut self.phase
        {
            *started_count = 0;
        }
    }

    pub(super) fn schedule_campaign(&mut self, now: MonotonicTime, timeout: Duration, started_count: u32) {
        self.replace_unbound_phase(Phase::Campaigning { started_count, scheduled_at: now, timeout });
    }

    pub(super) fn cancel_campaign(&mut self) {
        self.replace_unbound_phase(Phase::Idle);
    }

    fn replace_unbound_phase(&mut self, phase: Phase) {
        assert_eq!(self.get_binding(), None, "a bound replica cannot enter phase {phase:?}");
        self.phase = phase;
    }

    /// The timeout may rest on the latency of one hung sync, so `max_timeout` limits the wait too.
    pub(super) fn is_campaign_due(&self, now: MonotonicTime, max_timeout: Duration) -> bool {
        matches!(self.phase, Phase::Campaigning { scheduled_at, timeout, .. } if now - scheduled_at >= timeout.min(max_timeout))
    }
}
