//! Replaces a replica whose node has come back on another disk. The leader does this without the controller.

use super::Replica;
use crate::Environment;
use crate::command::Command;
use crate::membership::{Member, MembershipChange, Role};

impl Replica {
    /// Proposes the next step of a replacement. Returns whether one is unfinished.
    pub(super) fn replace_lost_replica(&mut self, environment: &mut Environment) -> bool {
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
