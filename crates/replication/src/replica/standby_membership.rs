//! When a leader adds and removes [standbys](crate::standby). The controller plays no part, so its own shard is
//! protected like any other.

use std::time::Duration;

use zonemeta_protocol::NodeId;

use super::Replica;
use super::standby_placement::Placement;
use crate::ReplicaContext;
use crate::membership::{Member, MembershipChange, Role};
use crate::quorum::{SharedVote, StandbyPhase};
use crate::replica_rows::{INITIAL_ENTRY, ReplicaHeader};

/// The longest that a split which is not proposed yet keeps its shard from adding standbys.
const SPLIT_PAUSE_TIMEOUT: Duration = Duration::from_secs(2);
/// Limits the cost of planning at every advance, for a shard that finds no new standbys.
const EXPEDITED_CHANGE_TIMEOUT: Duration = Duration::from_secs(1);

impl Replica {
    /// Call after [`Replica::advance`]. A shard whose standbys are leaving, or that a split has just created, cannot survive
    /// a second failure. It therefore takes the steps to its next standbys at the pace of commits instead of ticks.
    #[inline]
    pub fn expedite_standby_change(&mut self, context: &mut ReplicaContext) {
        let Some(leadership) = &self.leadership else { return };
        let (membership, now) = (&self.header.membership, context.now.monotonic);
        let is_new_shard = self.raft.get_term() == INITIAL_ENTRY.term + 1
            && now < leadership.elected_at + EXPEDITED_CHANGE_TIMEOUT;
        if (is_new_shard || now < leadership.standby_search.expedited_until)
            && !self.raft.has_pending_reconfiguration()
            && (membership.get_standby_phase() != Some(StandbyPhase::Voting)
                || self.are_standbys_paused(context))
            && !membership.iter_voters().all(|voter| self.is_voter_loss_free(context, voter))
        {
            self.retransmit_to_standbys(context);
            self.tick_membership(context);
        }
    }

    pub(super) fn start_expedited_changes(&mut self, context: &ReplicaContext) {
        self.get_standby_search_mut().expedited_until = context.now.monotonic + EXPEDITED_CHANGE_TIMEOUT;
    }

    /// Whether the standby on the learner's node can leave before the promotion. It cannot if the learner is to be
    /// the second voter that is live and loses no packets. It need not if the learner replaces the absent voter.
    pub(super) fn must_standbys_leave_first(&self, context: &ReplicaContext, learner: &Member) -> bool {
        self.find_standby_nodes().is_some_and(|nodes| nodes.contains(&learner.id.get_node_id()))
            && !self.is_in_absent_zone(context, learner.id.get_node_id())
            && self
                .header
                .membership
                .find_voter_majority_value(|voter| self.is_voter_loss_free(context, voter))
    }

    /// Returns false for a voter that is down.
    pub(super) fn is_voter_loss_free(&self, context: &ReplicaContext, voter: &Member) -> bool {
        match voter.id == self.header.replica_id {
            true => !context.view.is_lossy,
            false => Self::find_live_member(context, voter).is_some_and(|peer| !peer.is_lossy),
        }
    }

    /// A lossy voter can be in sync at one instant, and commit nothing afterwards. While every quorum of voters needs it,
    /// the standbys therefore keep their votes, unless one of them is lost.
    fn can_standbys_leave(&self, context: &ReplicaContext) -> bool {
        let membership = &self.header.membership;
        let is_in_sync = |voter: &Member| self.is_voter_in_sync(context, voter);
        membership
            .find_voter_majority_value(|voter| is_in_sync(voter) && self.is_voter_loss_free(context, voter))
            || membership.iter_voters().all(is_in_sync)
            || membership.find_voter_majority_value(is_in_sync)
                && membership.standbys.iter().any(|standby| self.is_standby_lost(context, standby))
    }

    fn is_standby_lost(&self, context: &ReplicaContext, standby: &Member) -> bool {
        let delay = context.get_standby_replacement_delay();
        // A lossy leader takes healthy standbys for down, and only they let the other voter commit without it.
        self.measure_downtime(context, standby) >= delay && !context.view.is_lossy
            || Self::find_replacement_disk(context, standby).is_some()
    }

    /// A shard with standbys splits only during a zone's outage: a single node is soon rebuilt. Before
    /// [prepared splits](super::prepared_split), they leave first, and both halves add new ones.
    pub(super) fn can_split_without_standbys(&self, context: &ReplicaContext) -> bool {
        let membership = &self.header.membership;
        membership.get_shared_vote().is_none_or(|vote| {
            !self.is_in_absent_zone(context, membership.standbys[0].id.get_node_id())
                && self.are_other_voters_reliable(context, vote.absent)
        })
    }

    /// Requires [`Replica::check_split`] to allow it. Returns whether no standby has to leave.
    pub fn remove_standbys_for_split(&mut self, context: &ReplicaContext) -> bool {
        let has_standbys =
            !self.header.membership.standbys.is_empty() && !self.needs_split_preparation(context);
        if has_standbys {
            self.get_standby_search_mut().paused_until = context.now.monotonic + SPLIT_PAUSE_TIMEOUT;
            self.get_standby_search_mut().probe_index = self.raft.propose_empty_entry();
            self.start_expedited_changes(context);
        }
        !has_standbys
    }

    pub fn are_standbys_leaving_for_split(&self, context: &ReplicaContext) -> bool {
        self.are_standbys_paused(context) && !self.header.membership.standbys.is_empty()
    }

    /// Call once a split is proposed or refused.
    pub fn resume_standbys(&mut self) {
        self.get_standby_search_mut().paused_until = Default::default();
    }

    fn are_standbys_paused(&self, context: &ReplicaContext) -> bool {
        self.leadership
            .as_ref()
            .is_some_and(|leadership| context.now.monotonic < leadership.standby_search.paused_until)
    }

    /// A voter that failed just before the request still counts as live, and the standbys could not finish leaving without it.
    fn is_split_ready(&self, context: &ReplicaContext) -> bool {
        let probe_index = self.leadership.as_ref().map(|leadership| leadership.standby_search.probe_index);
        self.are_standbys_paused(context) && probe_index <= Some(self.compute_released_index())
    }

    /// Whether a standby on `node_id` must make way for a voter. If that voter is still being copied, the standby stays,
    /// because its zone may have no other node for it.
    fn is_standby_displaced(&self, context: &ReplicaContext, node_id: NodeId) -> bool {
        let ReplicaHeader { descriptor, membership, .. } = &self.header;
        let is_ready = |member: &Member| {
            member.id.get_node_id() == node_id
                && (member.role != Role::Learner
                    || self.get_follower_state(member.id).is_up_to_date()
                        && self.get_replaced_node(node_id) != context.node_id)
        };
        descriptor.nodes.contains(&node_id)
            || self.is_voter_node(node_id) && membership.members.iter().any(is_ready)
    }

    /// Both standbys leave to replace one. Every change of standbys thereby commits an entry on two voters, and a
    /// new standby can skip to it.
    pub(super) fn plan_standby_change(&self, context: &ReplicaContext) -> Option<MembershipChange> {
        let membership = &self.header.membership;
        let Some(SharedVote { absent, phase }) = membership.get_shared_vote() else {
            let Placement { absent, nodes } =
                self.find_placement().filter(|_| !self.are_standbys_paused(context))?;
            return Some(MembershipChange::AddStandbys { absent, nodes });
        };
        let has_returned =
            |voter| self.is_voter_in_sync(context, voter) && self.measure_absence(context, voter).is_none();
        // A standby on the node of a voter with a whole vote would fail with it.
        let is_misplaced = |node_id| {
            self.is_standby_displaced(context, node_id) && !self.is_in_absent_zone(context, node_id)
        };
        let are_useful = !membership.find_member(absent).is_some_and(has_returned)
            && !membership.standbys.iter().any(|standby| {
                self.is_standby_lost(context, standby) || is_misplaced(standby.id.get_node_id())
            });
        let next_phase = match phase {
            StandbyPhase::Preparing if are_useful && self.list_refusing_nodes().is_empty() => {
                self.are_standbys_idle(context).then_some(StandbyPhase::Joining)
            }
            StandbyPhase::Joining => Some(StandbyPhase::Voting),
            StandbyPhase::Voting => {
                let should_leave = !are_useful
                    || self.has_better_placement(context)
                    || self.are_standbys_irreplaceable(context, absent)
                    || self.is_split_ready(context);
                (should_leave && self.can_standbys_leave(context)).then_some(StandbyPhase::Leaving)
            }
            StandbyPhase::Leaving => Some(StandbyPhase::Retired),
            StandbyPhase::Preparing | StandbyPhase::Retired => return Some(MembershipChange::RemoveStandbys),
        };
        next_phase.map(MembershipChange::SetStandbyPhase)
    }
}
