//! Confirms leadership for an answer that follows no commit.
//!
//! A quorum that is still in the leader's term after a request has arrived shows that no later leader had committed
//! anything by then. The leader's applied state is then a linearizable answer. All requests since the previous frame
//! share one round, and rounds overlap. A clock can only fail a round: it may have stopped during a pause, so a lease
//! confirms nothing.
//!
//! This replaces the ReadIndex of raft-rs, whose responses wait for the follower's log sync.

use std::collections::VecDeque;
use std::time::Duration;

use zonemeta_liveness::{DATA_TIMEOUT, SUPPORT_DURATION};
use zonemeta_protocol::MonotonicTime;

use super::Replica;
use crate::message::{Body, Kind, RaftMessage};
use crate::retry::{MAX_RETRY_INTERVAL, RetryTimer};
use crate::{ReplicaContext, ReplicaId};

/// Leaves the standbys time to confirm a lookup within the default timeout, however slow the voters have been.
const MAX_STANDBY_ROUND_DELAY: Duration = Duration::from_millis(250);

/// A round that had not started when it was requested.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConfirmationRound {
    term: u64,
    number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoundStatus {
    Pending,
    Confirmed,
    /// The term has ended, or no quorum answers.
    Failed,
}

/// The rounds of one term, numbered from 1.
#[derive(Default)]
pub(super) struct Rounds {
    /// A round confirms all earlier ones.
    confirmed_number: u64,
    /// The start times of the rounds after `confirmed_number`.
    start_times: VecDeque<MonotonicTime>,
    is_requested: bool,
    retry_timer: RetryTimer,
    /// The start time of round `confirmed_number`.
    confirmed_start_time: Option<MonotonicTime>,
    /// How much longer than the round trip of heartbeats that round took, up to [`MAX_RETRY_INTERVAL`].
    frame_delay: Duration,
    /// The `frame_delay` of the latest round that a voter's answer has confirmed.
    voter_frame_delay: Duration,
}

impl Rounds {
    fn get_started_number(&self) -> u64 {
        self.confirmed_number + self.start_times.len() as u64
    }

    fn confirm_rounds(&mut self, now: MonotonicTime, round_trip: Duration, last_number: u64) {
        while self.confirmed_number < last_number
            && let Some(start_time) = self.start_times.pop_front()
        {
            self.confirmed_number += 1;
            self.confirmed_start_time = Some(start_time);
            self.frame_delay = (now - start_time).saturating_sub(round_trip).min(MAX_RETRY_INTERVAL);
            self.retry_timer.reset_backoff();
        }
    }
}

impl Replica {
    /// Returns the next round. Requires a serving term.
    pub fn request_round(&mut self) -> ConfirmationRound {
        let rounds = &mut self.leadership.as_mut().expect("only a leader requests a round").rounds;
        rounds.is_requested = true;
        ConfirmationRound { term: self.raft.get_term(), number: rounds.get_started_number() + 1 }
    }

    pub fn is_round_confirmed(&self, round: ConfirmationRound) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| leadership.rounds.confirmed_number >= round.number)
            && self.get_serving_term() == Some(round.term)
    }

    pub fn get_round_status(&self, context: &ReplicaContext, round: ConfirmationRound) -> RoundStatus {
        if self.is_round_confirmed(round) {
            RoundStatus::Confirmed
        } else if self.get_serving_term() == Some(round.term) && self.is_quorum_responsive(context) {
            RoundStatus::Pending
        } else {
            RoundStatus::Failed
        }
    }

    /// Keeps one round in progress. Returns whether a quorum answers the rounds.
    pub fn probe_quorum(&mut self, context: &ReplicaContext) -> bool {
        if let Some(leadership) = &mut self.leadership {
            leadership.rounds.is_requested |= leadership.rounds.start_times.is_empty();
        }
        self.is_quorum_responsive(context)
    }

    /// Returns the age of the oldest unconfirmed round, or zero.
    fn measure_round_age(&self, context: &ReplicaContext) -> Duration {
        let started_at =
            self.leadership.as_ref().and_then(|leadership| leadership.rounds.start_times.front());
        started_at.map(|&started_at| context.now.monotonic - started_at).unwrap_or_default()
    }

    /// Whether a new round or proposal is likely to succeed.
    pub fn is_quorum_responsive(&self, context: &ReplicaContext) -> bool {
        let age = self.measure_round_age(context);
        self.has_live_quorum(context)
            && age
                .checked_sub(DATA_TIMEOUT)
                .is_none_or(|excess| excess < self.estimate_round_latency(context))
    }

    /// Returns the time that the latest confirmed round has spent in queues that heartbeats do not share.
    pub(super) fn get_frame_delay(&self) -> Duration {
        self.leadership.as_ref().map_or(Duration::ZERO, |leadership| leadership.rounds.frame_delay)
    }

    fn estimate_round_latency(&self, context: &ReplicaContext) -> Duration {
        self.estimate_round_trip(context) + self.get_frame_delay()
    }

    /// Whether a quorum has confirmed a recent round that started after this leader's support had ended. A node that is hung
    /// can confirm rounds, but commits nothing.
    pub(super) fn is_recently_confirmed(&self, context: &ReplicaContext, now: MonotonicTime) -> bool {
        let Some(rounds) = self.leadership.as_ref().map(|leadership| &leadership.rounds) else {
            return false;
        };
        let is_recent = |start_time| {
            start_time >= self.compute_lease_expiry(context)
                && now - start_time < DATA_TIMEOUT + 2 * self.estimate_round_latency(context)
        };
        rounds.confirmed_start_time.is_some_and(is_recent)
            && self.has_live_quorum(context)
            && !self.is_stopped(context)
            && !context.view.is_stalled
    }

    /// Whether the follower `id` has recently promised its support, or has confirmed this leader without that.
    pub(super) fn is_follower_responsive(&self, context: &ReplicaContext, id: ReplicaId) -> bool {
        let (Some((leadership, follower)), now) =
            (self.leadership.as_ref().zip(self.find_follower(id)), context.now.monotonic)
        else {
            return false;
        };
        follower
            .find_promise_expiry(context)
            .is_some_and(|expiry| self.is_support_recent(context, expiry, now))
            || follower.confirmed_round >= leadership.rounds.confirmed_number
                && self.is_recently_confirmed(context, now)
    }

    /// Starts the round that has been requested, if any. Call once per frame.
    pub fn start_requested_round(&mut self, context: &mut ReplicaContext) {
        if let Some(leadership) = &mut self.leadership
            && std::mem::take(&mut leadership.rounds.is_requested)
        {
            leadership.rounds.start_times.push_back(context.now.monotonic);
            leadership.rounds.retry_timer.reset_backoff();
            self.send_latest_round(context);
        }
    }

    /// Repeats an unconfirmed round. A leader without support also starts rounds of its own, so that it keeps
    /// [serving](Replica::is_serving). Returns whether a timer is needed.
    pub(super) fn tick_rounds(&mut self, context: &mut ReplicaContext) -> bool {
        let (now, has_live_quorum) = (context.now.monotonic, self.has_live_quorum(context));
        let needs_rounds =
            has_live_quorum && self.get_serving_term().is_some() && !self.has_support(context, now);
        let timeout = self.compute_retransmission_timeout(context);
        let Some(rounds) = self.leadership.as_mut().map(|leadership| &mut leadership.rounds) else {
            return false;
        };
        if rounds.start_times.is_empty() {
            rounds.is_requested |=
                needs_rounds && rounds.confirmed_start_time.is_none_or(|time| now - time >= SUPPORT_DURATION);
            // The end of support is no input, so it would not wake an idle shard.
            return needs_rounds || context.view.network_impaired_since.is_some();
        }
        if !has_live_quorum {
            rounds.retry_timer.reset_backoff();
        }
        if rounds.retry_timer.is_due(now, timeout) {
            self.send_latest_round(context);
        }
        true
    }

    /// Call when a follower answers any other message, because it would now answer a round too.
    pub(super) fn reset_round_backoff(&mut self) {
        self.leadership.iter_mut().for_each(|leadership| leadership.rounds.retry_timer.reset_backoff());
    }

    /// A delay that earlier rounds have had too is usually load, which frames to the standbys would increase.
    fn is_round_overdue(&self, context: &ReplicaContext) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| {
            let expected_delay = (2 * leadership.rounds.voter_frame_delay).min(MAX_STANDBY_ROUND_DELAY);
            self.measure_round_age(context) >= self.compute_retransmission_timeout(context) + expected_delay
        })
    }

    /// Standbys are asked only if the voters may not suffice. They get no other frequent message, so each round would cost
    /// two frames per node with a standby.
    fn send_latest_round(&mut self, context: &mut ReplicaContext) {
        let needs_standbys = self.header.membership.are_standbys_voting()
            && (self.is_using_standbys(context) || self.is_round_overdue(context));
        let Some(leadership) = &mut self.leadership else { return };
        leadership.rounds.retry_timer.record_attempt(context.now.monotonic);
        let (term, round_number) = (self.raft.get_term(), leadership.rounds.get_started_number());
        for voter in self.header.membership.iter_quorum_members() {
            if (needs_standbys || !voter.id.is_standby()) && Self::is_member_reachable(context, voter) {
                self.send_body(context, voter.id, Body::ConfirmLeader { term, round_number });
            }
        }
    }

    /// The answer waits for no sync: a vote in a later term would have raised the term in memory first.
    pub(super) fn handle_confirmation_request(
        &mut self,
        context: &mut ReplicaContext,
        from: ReplicaId,
        term: u64,
        round_number: u64,
    ) {
        if self.raft.get_term() <= term {
            self.send_body(context, from, Body::LeaderConfirmed { term, round_number });
        } else {
            // raft-rs answers a heartbeat of an earlier term with the current one, which deposes the sender.
            self.step_raft(
                context,
                from,
                RaftMessage { kind: Kind::Heartbeat, term, ..RaftMessage::default() },
            );
        }
    }

    pub(super) fn handle_confirmation(
        &mut self,
        context: &ReplicaContext,
        from: ReplicaId,
        term: u64,
        round_number: u64,
    ) {
        // Only the sender's round trip is in this sample.
        let round_trip =
            context.view.find_peer(from.get_node_id()).map_or(Duration::ZERO, |peer| peer.round_trip);
        let Some(leadership) = self.leadership.as_mut().filter(|_| term == self.raft.get_term()) else {
            return;
        };
        if let Some(follower) = leadership.find_follower_mut(from) {
            follower.confirmed_round = follower.confirmed_round.max(round_number);
        }
        for standby in leadership.standbys.iter_mut().filter(|standby| standby.member.id == from) {
            standby.confirmed_round = standby.confirmed_round.max(round_number);
        }
        let confirmed_number = self.header.membership.find_quorum_value(|member| {
            if member.id == self.header.replica_id {
                return u64::MAX;
            }
            let standby_round =
                leadership.find_standby(member.id).map_or(0, |standby| standby.confirmed_round);
            leadership.find_follower(member.id).map_or(standby_round, |follower| follower.confirmed_round)
        });
        let rounds = &mut leadership.rounds;
        let is_confirmed_by_voter = confirmed_number > rounds.confirmed_number && !from.is_standby();
        rounds.confirm_rounds(context.now.monotonic, round_trip, confirmed_number);
        if is_confirmed_by_voter {
            rounds.voter_frame_delay = rounds.frame_delay;
        }
    }
}
