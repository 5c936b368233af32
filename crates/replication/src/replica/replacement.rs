//! Makes the membership follow the descriptor and the disks of its nodes. The leader does this without the
//! controller, and the next leader continues from the replicated state.
//!
//! A move and a disk replacement take the same steps: add a learner, enter the joint configuration, leave it, and
//! confirm the promotion. A move waits for the learner's rows before the second step. A disk replacement waits before
//! the last, because an empty voter can commit by its [tail](super::tail), and the voter that it replaces cannot.

use std::time::Duration;

use zonemeta_protocol::{DiskFullness, Feature, NodeId};

use super::Replica;
use super::progress::RowEvidence;
use crate::ReplicaContext;
use crate::command::Command;
use crate::membership::{Member, MembershipChange, Role};
use crate::quorum::StandbyPhase;
use crate::replica_rows::ReplicaHeader;

/// A replaced extra copy survives a restart of its node, as a listed one does.
const REPLACED_COPY_TIMEOUT: Duration = Duration::from_secs(10);

impl Replica {
    /// Proposes the next step. Returns whether one is due, or will be without a change of the liveness view.
    pub(super) fn tick_membership(&mut self, context: &mut ReplicaContext) -> bool {
        let is_searching = self.update_standby_search(context);
        let Some(change) = self.plan_membership_change(context).or_else(|| self.plan_standby_change(context))
        else {
            let is_live = |voter| Self::find_live_member(context, voter).is_some();
            return is_searching
                || self.iter_promotions(context).next().is_some()
                || self.find_rebuilding_voter().is_some_and(is_live);
        };
        if self.is_serving(context, context.now.monotonic)
            && !self.is_transferring()
            && !self.raft.has_pending_reconfiguration()
        {
            self.propose_command(&Command::ChangeMembership(change));
            if matches!(change, MembershipChange::SetStandbyPhase(StandbyPhase::Leaving)) {
                self.start_expedited_changes(context);
            }
        }
        true
    }

    /// A rebuild delays the confirmation of its promotion, unless that would delay another change too.
    fn plan_membership_change(&self, context: &ReplicaContext) -> Option<MembershipChange> {
        let change = self.plan_member_change(context);
        let Some(promotion) = self.header.membership.promotion else { return change };
        // With standbys, the replaced voter may still have one of only two copies of their base entry, until
        // its replacement or two other voters have it. If the replacement is down, only a confirmation lets the planner
        // replace that too.
        let complete_index =
            if self.has_granted_tail() { 0 } else { self.get_matched_index(promotion.promoted) };
        let is_promoted_down = context.view.find_live_peer(promotion.promoted.get_node_id()).is_none();
        let is_replicated = !self.header.membership.are_standbys_voting()
            || self.compute_released_index().max(complete_index) >= self.raft.get_reconfiguration_index()
            || is_promoted_down && self.has_remote_extra_copy(context, self.raft.get_reconfiguration_index());
        if is_replicated {
            return (change.is_some() || self.find_rebuilding_voter().is_none())
                .then_some(MembershipChange::ConfirmPromotion);
        }
        let may_add_copy =
            is_promoted_down && Feature::LearnerDuringPromotion.is_enabled(context.cluster_version);
        self.plan_learner(context, self.header.descriptor.extra_copy.filter(|_| may_add_copy)?)
    }

    /// Whether a live extra copy in another zone than this leader's has the entries up to `entry_index`.
    fn has_remote_extra_copy(&self, context: &ReplicaContext, entry_index: u64) -> bool {
        let find_zone = |node_id| context.map.find_node(node_id).map(|node| &node.zone);
        self.header.membership.iter_learners().any(|learner| {
            let node_id = learner.id.get_node_id();
            self.header.descriptor.extra_copy == Some(node_id)
                && find_zone(node_id)
                    .zip(find_zone(context.node_id))
                    .is_some_and(|(remote, local)| remote != local)
                && Self::find_live_member(context, learner).is_some()
                && self.get_matched_index(learner.id) >= entry_index
        })
    }

    /// Returns the voter that has replaced a lost disk, until it is up to date. Only a leader can tell.
    pub(super) fn find_rebuilding_voter(&self) -> Option<&Member> {
        let membership = &self.header.membership;
        let id = membership.promotion?.promoted;
        let is_complete = membership.find_retained_move_source().is_some()
            || id == self.header.replica_id
            || self.get_follower_state(id).is_up_to_date();
        membership.find_member(id).filter(|_| !is_complete)
    }

    /// raft-rs leaves a removed leader in office, so a step that would remove this replica waits for a transfer.
    fn plan_member_change(&self, context: &ReplicaContext) -> Option<MembershipChange> {
        let (membership, local_id) = (&self.header.membership, self.header.replica_id);
        if let Some(outgoing) = membership.find_role(Role::Outgoing) {
            return (outgoing.id != local_id && !self.is_move_source_needed_by_tail(context, outgoing))
                .then_some(MembershipChange::LeaveJoint);
        }
        if let Some(learner) = membership.iter_learners().find(|learner| !self.is_needed(context, learner)) {
            return Some(MembershipChange::RemoveLearner(learner.id));
        }
        let promotion = self.iter_promotions(context).find(|(learner, voter)| {
            let is_disk_lost = voter.id.get_node_id() == learner.id.get_node_id();
            // A voter's rollback check needs both other voters, and a learner's does not.
            let is_reachable = |other: &Member| {
                [local_id, voter.id].contains(&other.id) || Self::find_live_member(context, other).is_some()
            };
            // A voter with a full disk would make the shard refuse puts.
            let has_space = Self::find_live_member(context, learner)
                .is_some_and(|peer| peer.disk.fullness == DiskFullness::Available);
            let may_be_empty = is_disk_lost && has_space && membership.iter_voters().all(is_reachable);
            // A stopping node waits for standbys only for the voters that it knows of.
            let is_staying = Self::find_live_member(context, learner).is_some_and(|peer| !peer.is_draining);
            voter.id != local_id
                && is_staying
                && (may_be_empty
                    || self.get_follower_state(learner.id).is_up_to_date()
                        && self.find_follower(learner.id).is_some_and(|follower| follower.is_bound(context)))
                && !self.must_standbys_leave_first(context, learner)
        });
        match promotion {
            Some((learner, voter)) => {
                Some(MembershipChange::EnterJoint { learner: learner.id, voter: voter.id })
            }
            None => self
                .header
                .descriptor
                .iter_replica_nodes()
                .find_map(|node_id| self.plan_learner(context, node_id)),
        }
    }

    fn is_needed(&self, context: &ReplicaContext, learner: &Member) -> bool {
        let node_id = learner.id.get_node_id();
        // A learner on this node was to replace this disk, which is attached again.
        node_id != context.node_id
            && (self.header.descriptor.has_replica_on(node_id)
                || self.may_hold_second_copy(learner)
                || self.is_replaced_extra_copy(context, learner))
            && Self::find_replacement_disk(context, learner).is_none()
    }

    /// Whether `learner` has the shard's third copy until the descriptor's extra copy is complete.
    pub(super) fn is_replaced_extra_copy(&self, context: &ReplicaContext, learner: &Member) -> bool {
        let descriptor = &self.header.descriptor;
        descriptor.extra_copy.is_some()
            && !descriptor.has_replica_on(learner.id.get_node_id())
            && !self.is_extra_copy_complete()
            && context.view.find_peer(learner.id.get_node_id()).is_some_and(|peer| {
                peer.is_live
                    || context.now.monotonic - peer.heard_at.max(peer.added_at) < REPLACED_COPY_TIMEOUT
            })
            && matches!(self.get_row_evidence(learner.id), RowEvidence::Unknown | RowEvidence::Present)
    }

    /// Returns the node of a live learner that this leader needs although the descriptor does not list it.
    pub fn find_retained_copy(&self, context: &ReplicaContext) -> Option<NodeId> {
        let mut learners = self.header.membership.iter_learners();
        let retained = learners.find(|learner| {
            !self.header.descriptor.has_replica_on(learner.id.get_node_id())
                && self.is_needed(context, learner)
                && Self::find_live_member(context, learner).is_some()
        });
        retained.map(|learner| learner.id.get_node_id())
    }

    /// While commits rest on standbys, a learner can have the only other copy of the rows on which their entries build.
    fn may_hold_second_copy(&self, learner: &Member) -> bool {
        self.header.membership.are_standbys_voting()
            && self.compute_released_index() < self.raft.get_reconfiguration_index()
            && matches!(self.get_row_evidence(learner.id), RowEvidence::Unknown | RowEvidence::Present)
    }

    /// Returns `None` if the node's current disk is unknown, or has a replica already.
    fn plan_learner(&self, context: &ReplicaContext, node_id: NodeId) -> Option<MembershipChange> {
        let disk_id = context.view.find_peer(node_id)?.incarnation?.disk_id;
        let mut members = self.header.membership.members.iter();
        (!members.any(|member| (member.id.get_node_id(), member.disk_id) == (node_id, disk_id)))
            .then_some(MembershipChange::AddLearner { node_id, disk_id })
    }

    /// Iterates over the live learners that are to vote, each with the voter that it replaces.
    fn iter_promotions<'a>(
        &'a self,
        context: &'a ReplicaContext,
    ) -> impl Iterator<Item = (&'a Member, &'a Member)> {
        let membership = &self.header.membership;
        membership.iter_learners().filter_map(move |learner| {
            Self::find_live_member(context, learner)?;
            let node_id = self.get_replaced_node(learner.id.get_node_id());
            Some((learner, membership.iter_voters().find(|voter| voter.id.get_node_id() == node_id)?))
        })
    }

    /// Returns the source of the pending move if `node_id` is its target, and `node_id` otherwise.
    pub(super) fn get_replaced_node(&self, node_id: NodeId) -> NodeId {
        let pending_move = self.header.descriptor.pending_move;
        pending_move.filter(|pending| pending.to == node_id).map_or(node_id, |pending| pending.from)
    }

    /// Whether `voter` should not lead, because it is about to be removed. A leader stays until its replacement
    /// is up to date, so that the snapshot is sent once.
    pub(super) fn is_leaving(&self, context: &ReplicaContext, voter: &Member) -> bool {
        let pending_move = self.header.descriptor.pending_move;
        let is_source = pending_move.is_some_and(|pending| pending.from == voter.id.get_node_id());
        let is_leader = voter.id == self.header.replica_id && self.leadership.is_some();
        let is_replaceable = || {
            let mut promotions = self.iter_promotions(context);
            promotions.any(|(learner, replaced)| {
                replaced.id == voter.id && self.get_follower_state(learner.id).is_up_to_date()
            })
        };
        voter.role == Role::Outgoing || (is_source && (!is_leader || is_replaceable()))
    }

    /// Whether each node of the descriptor has at most one replica, and no voter is being replaced.
    pub fn is_membership_settled(&self) -> bool {
        let ReplicaHeader { descriptor, membership, .. } = &self.header;
        let is_settled = |member: &Member| {
            member.role == Role::Voter
                || (member.role == Role::Learner && descriptor.extra_copy == Some(member.id.get_node_id()))
        };
        descriptor.pending_move.is_none()
            && membership.promotion.is_none()
            && membership.members.iter().all(is_settled)
    }

    /// Ends the pending move if its target is the replica whose promotion is being confirmed.
    pub(super) fn complete_move(&mut self) {
        let ReplicaHeader { descriptor, membership, .. } = &mut self.header;
        let promoted_node = membership.promotion.map(|promotion| promotion.promoted.get_node_id());
        let Some(pending) = descriptor.pending_move.take_if(|pending| Some(pending.to) == promoted_node)
        else {
            return;
        };
        descriptor.nodes.iter_mut().filter(|id| **id == pending.from).for_each(|id| *id = pending.to);
        descriptor.generation += 1;
    }
}
