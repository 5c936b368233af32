//! Replaces a replica whose node has come back on another disk. The leader does this without the controller.

use super::Replica;
use crate::command::Command;
use crate::membership::{Member, MembershipChange, Role};
use crate::{Environment, ReplicaId};

impl Replica {
    /// Proposes the next step of a replacement. Returns whether one is unfinished.
    pub(super) fn replace_lost_replica(&mut self, environment: &mut Environment) -> bool {
        let is_serving = self.get_serving_term().is_some();
        if let Some((_, is_proposed)) =
            self.leadership.as_mut().and_then(|leadership| leadership.unconfirmed_promotion.as_mut())
        {
            if is_serving && !std::mem::replace(is_proposed, true) {
                self.propose_command(&Command::ConfirmPromotion);
            }
            return true;
        }
        let membership = &self.header.membership;
        let change = if membership.find_role(Role::Outgoing).is_some() {
            Some(MembershipChange::LeaveJoint)
        } else if let Some(learner) = membership.find_role(Role::Learner) {
            self.plan_promotion(environment, learner)
        } else {
            let change = membership.iter_voters().find_map(|voter| {
                let disk_id = Self::find_replacement_disk(environment, voter)?;
                Some(MembershipChange::AddLearner { node_id: voter.id.get_node_id(), disk_id })
            });
            if change.is_none() {
                return false;
            }
            change
        };
        if let Some(change) = change
            && self.get_serving_term().is_some()
            && !self.is_transferring()
            && !self.node.raft.has_pending_conf()
            && self.has_lease(environment)
        {
            self.propose_command(&Command::ChangeMembership(change));
        }
        true
    }

    /// Called as the joint configuration ends. A replica that does not know of that commit still needs a quorum
    /// of the old half, so the shard cannot lose another disk yet. Until the commit is durable here and, on a
    /// leader, on a majority, status reports `id` as a learner.
    pub(super) fn record_promotion(&mut self, environment: &Environment, id: ReplicaId) {
        if self.applied.entry.index > self.node.store().initial_state.hard_state.commit {
            self.unsynced_promotion = Some((environment.log_write_number, id));
        }
        self.leadership
            .iter_mut()
            .for_each(|leadership| leadership.unconfirmed_promotion = Some((id, false)));
    }

    pub(super) fn confirm_promotion(&mut self) {
        self.leadership.iter_mut().for_each(|leadership| leadership.unconfirmed_promotion = None);
    }

    pub(super) fn get_durable_role(&self, member: &Member) -> Role {
        let unconfirmed = self.leadership.as_ref().and_then(|leadership| leadership.unconfirmed_promotion);
        let is_pending = self.unsynced_promotion.is_some_and(|(_, id)| id == member.id)
            || unconfirmed.is_some_and(|(id, _)| id == member.id);
        if is_pending { Role::Incoming } else { member.role }
    }

    fn plan_promotion(&self, environment: &Environment, learner: &Member) -> Option<MembershipChange> {
        let node_id = learner.id.get_node_id();
        let voter = self.header.membership.iter_voters().find(|voter| voter.id.get_node_id() == node_id)?;
        // The second case is the original disk, attached again and now leading.
        if Self::find_replacement_disk(environment, learner).is_some() || voter.id == self.header.replica_id {
            return Some(MembershipChange::RemoveLearner(learner.id));
        }
        self.is_caught_up(learner.id)
            .then_some(MembershipChange::EnterJoint { learner: learner.id, voter: voter.id })
    }
}
