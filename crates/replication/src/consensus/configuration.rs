//! Keeps the configuration of raft-rs equal to the replica's [`Membership`].

use raft::prelude::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState};

use super::RaftNode;
use crate::membership::{Member, Membership, Role};

pub(super) fn build_conf_state(membership: &Membership) -> ConfState {
    let get_id = |member: &Member| member.id.0;
    let old_voters = membership.iter_half(Role::Incoming).filter(|_| membership.is_joint());
    ConfState {
        voters: membership.iter_half(Role::Outgoing).map(get_id).collect(),
        voters_outgoing: old_voters.map(get_id).collect(),
        learners: membership.iter_learners().map(get_id).collect(),
        ..ConfState::default()
    }
}

fn sort_ids(mut state: ConfState) -> ConfState {
    for ids in [&mut state.voters, &mut state.voters_outgoing, &mut state.learners] {
        ids.sort_unstable();
    }
    state
}

/// A change without steps leaves the joint configuration.
fn build_conf_change(old: &ConfState, new: &ConfState) -> ConfChangeV2 {
    let added_voters = new.voters.iter().filter(|id| !old.voters.contains(id));
    let added_learners = new.learners.iter().filter(|id| !old.learners.contains(id));
    let old_ids = old.voters.iter().chain(&old.learners);
    let removed_ids = old_ids.filter(|id| !new.voters.contains(id) && !new.learners.contains(id));
    let changes = added_voters
        .map(|id| (ConfChangeType::AddNode, id))
        .chain(added_learners.map(|id| (ConfChangeType::AddLearnerNode, id)))
        .chain(removed_ids.map(|id| (ConfChangeType::RemoveNode, id)))
        .map(|(change_type, &node_id)| ConfChangeSingle { change_type, node_id, ..Default::default() });
    let is_joint = !new.voters_outgoing.is_empty();
    let transition = if is_joint { ConfChangeTransition::Explicit } else { ConfChangeTransition::Auto };
    ConfChangeV2 { transition, changes: changes.collect(), ..ConfChangeV2::default() }
}

impl RaftNode {
    /// Call when an entry has changed `membership`. One entry may enter a joint configuration, leave one, or make
    /// one other change outside it; anything else panics.
    pub fn set_membership(&mut self, membership: &Membership) {
        let old = sort_ids(self.node.raft.prs().conf().to_conf_state());
        let new = sort_ids(build_conf_state(membership));
        if old != new {
            let result = self.node.apply_conf_change(&build_conf_change(&old, &new));
            assert_eq!(result.map(sort_ids), Ok(new), "{membership:?} is not one step from {old:?}");
        }
    }

    /// Whether this replica votes in either half of its configuration.
    pub fn is_voter(&self) -> bool {
        self.node.raft.promotable()
    }

    /// Returns the index of the leader's latest reconfiguration, unless it is applied. A new leader takes the last
    /// entry of the earlier terms for one.
    pub fn find_pending_reconfiguration(&self) -> Option<u64> {
        self.has_pending_reconfiguration().then_some(self.node.raft.pending_conf_index)
    }

    pub fn has_pending_reconfiguration(&self) -> bool {
        self.node.raft.has_pending_conf()
    }
}
