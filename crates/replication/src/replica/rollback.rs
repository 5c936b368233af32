//! A replica's part in the [rollback check](crate::rollback).

use zonemeta_liveness::Suspension;
use zonemeta_protocol::{NodeId, codec};

use super::Replica;
use crate::command::Command;
use crate::membership::Membership;
use crate::message::{Body, Kind};
use crate::rollback::{
    Bound, Configuration, DelegatedState, LocalVoter, ReplicaKey, RollbackMessage, VoterState,
};
use crate::{ReplicaContext, ReplicaId, ShardMessage};

impl LocalVoter for Replica {
    fn get_replica_id(&self) -> ReplicaId {
        self.header.replica_id
    }

    fn build_voter_state(&self, context: &ReplicaContext) -> VoterState {
        VoterState {
            nonce: context.rollback.nonce,
            term: self.raft.get_term(),
            log_end: self.raft.get_log_end(),
            configuration: Some(self.build_configuration()),
            change_horizon: Some(
                self.raft.get_stored_log().find_change_horizon(self.raft.get_commit_index()),
            ),
        }
    }
}

impl Replica {
    /// Call with each message before its dispatch. `local` is the worker's replica of the shard, with any ID.
    /// Returns the message unless it belongs to a rollback check.
    pub fn handle_rollback_check_message(
        context: &mut ReplicaContext,
        local: Option<&Replica>,
        message: ShardMessage,
    ) -> Option<ShardMessage> {
        context.handle_rollback_check_message(local, message)
    }

    pub(crate) fn get_key(&self) -> ReplicaKey {
        (self.get_shard_id(), self.header.replica_id)
    }

    pub(crate) fn get_membership(&self) -> &Membership {
        &self.header.membership
    }

    pub(super) fn is_checked(&self, context: &ReplicaContext) -> bool {
        context.rollback.find_bound(self.get_key()).is_some()
    }

    /// Whether the records written so far cover everything that a rollback can have erased.
    pub fn is_current(&self, context: &ReplicaContext) -> bool {
        context.rollback.find_bound(self.get_key()).is_some_and(|bound| self.has_reached_bound(bound))
    }

    /// Whether the replica is current, and has the entries that the answers to its rollback check reported.
    pub fn has_caught_up_since_start(&self, context: &ReplicaContext) -> bool {
        let bound = context.rollback.find_bound(self.get_key());
        bound.is_some_and(|bound| {
            self.has_reached_bound(Bound { log_end: bound.log_end.max(bound.reported_log_end), ..bound })
        })
    }

    fn has_reached_bound(&self, bound: Bound) -> bool {
        self.raft.get_stored_log().get_end() >= bound.log_end && self.raft.get_term() >= bound.term
    }

    /// Returns whether the replica may handle `body`.
    pub(super) fn admit_message(&mut self, context: &ReplicaContext, body: &Body) -> bool {
        if self.is_stopped(context) {
            return false;
        }
        let Some(bound) = context.rollback.find_bound(self.get_key()) else { return false };
        if self.raft.get_term() < bound.term {
            self.raft.become_follower(bound.term);
        }
        let Body::Raft(message) = body else { return true };
        match message.kind {
            // raft-rs refuses a pre-vote for an earlier term, which teaches the candidate the current one.
            Kind::PreVote if message.term < self.raft.get_term() => true,
            Kind::Vote if message.term <= bound.term => false,
            Kind::PreVote | Kind::Vote => {
                self.has_reached_bound(bound) || (message.log_term, message.index) >= bound.log_end
            }
            // The leader counts on an entry that the disk has lost. Its node's witness then proves the rollback.
            Kind::Heartbeat => {
                message.term < self.raft.get_term() || message.commit_index <= self.raft.get_last_index()
            }
            _ => true,
        }
    }

    /// Call at each tick while the shard has a rollback check, and after each of its messages.
    pub fn advance_rollback_check(&mut self, context: &mut ReplicaContext) {
        if self.is_checked(context)
            || !context.advance_rollback_check(self.get_key(), Some(self.build_voter_state(context)))
        {
            return;
        }
        let bound = context.rollback.find_bound(self.get_key()).expect("the check is complete");
        tracing::debug!(shard_id = self.get_shard_id().0, ?bound, "checked the other voters");
        let voters = context.rollback.take_complete_voters(self.get_key());
        self.restore_complete_voters(context, voters);
        self.raft.become_follower(bound.term);
        self.election = Default::default();
        self.handle_liveness_change(context);
    }

    /// Call at each tick.
    pub(crate) fn discard_stale_bound(&self, context: &mut ReplicaContext) {
        if self.election.get_bound_leader().is_none()
            && let Some(bound) =
                context.rollback.find_bound(self.get_key()).filter(|&bound| !self.has_reached_bound(bound))
        {
            context.discard_stale_bound(self.get_key(), bound);
        }
    }

    pub(crate) fn build_configuration(&self) -> Configuration {
        self.build_configuration_at(self.raft.get_commit_index())
    }

    pub(super) fn build_configuration_at(&self, commit_index: u64) -> Configuration {
        let applied_index = self.applied.entry.index;
        let mut membership = self.header.membership.clone();
        let mut unsplit_range = self.header.descriptor.range.clone();
        for (entry, index) in
            self.raft.list_entries_after(applied_index, None).iter().zip(applied_index + 1..)
        {
            match codec::decode(&entry.data) {
                Ok(Command::Split { start, .. }) => unsplit_range.end = unsplit_range.end.min(start),
                Ok(Command::ChangeMembership(change))
                    if index <= commit_index && self.is_header_applied() =>
                {
                    membership.apply_change(change);
                }
                _ => {}
            }
        }
        let generation = self.header.descriptor.generation;
        // The header has the membership at the start of the tail. An earlier index would let an older membership outrank it.
        let commit_index =
            if self.is_header_applied() { commit_index } else { self.get_stored_applied_state().entry.index };
        Configuration { commit_index, generation, membership, unsplit_range }
    }

    /// Lets the other members answer for this replica, should the suspended peer return after this node has failed.
    pub(crate) fn delegate_state(&self, context: &mut ReplicaContext, suspension: &Suspension) {
        let (peer_id, members) = (suspension.key.peer_id, &self.header.membership.members);
        if !self.is_current(context) || members.iter().all(|member| member.id.get_node_id() != peer_id) {
            return;
        }
        let (replica_id, state) = (self.header.replica_id, self.build_voter_state(context));
        let delegated = DelegatedState { suspension: suspension.clone(), replica_id, state };
        for member in members {
            if member.id.get_node_id() != peer_id && Self::find_live_member(context, member).is_some() {
                context.restrict_delegated_states(self.get_key().0, peer_id);
                let message = RollbackMessage::Delegation(delegated.clone());
                context.send_rollback_message(self.get_key(), member.id, message);
            }
        }
    }

    /// Returns the nodes without which this replica cannot form a quorum with another live voter, or reach a live member.
    pub fn list_awaited_nodes(&self, context: &ReplicaContext) -> Vec<NodeId> {
        let mut node_ids = self.list_waivable_nodes(context);
        if self.is_commit_awaiting_repair(context) {
            node_ids
                .extend(self.header.membership.iter_quorum_members().map(|member| member.id.get_node_id()));
        }
        select_down_nodes(context, node_ids)
    }

    /// Like [`Replica::list_awaited_nodes`], without the wait for a snapshot, which no waiver ends.
    pub fn list_waivable_nodes(&self, context: &ReplicaContext) -> Vec<NodeId> {
        let checks = &context.rollback;
        let mut node_ids: Vec<NodeId> = checks.iter_awaited_nodes(self.get_key()).collect();
        // A leader brings this replica to its bound, and reports the waits of its standbys.
        let is_following = self.election.get_bound_leader().is_some();
        let bound = checks.find_bound(self.get_key()).filter(|&bound| !self.has_reached_bound(bound));
        // If no voter has reported a log, the bound has no source.
        let bound = bound.filter(|bound| bound.source != NodeId::default());
        let source = bound.filter(|_| !is_following).map(|bound| bound.source);
        node_ids.extend(source);
        // A source in this zone repeats its own bound. Only the other members can replace its answer.
        if source.is_some_and(|source| context.map.are_in_same_zone(source, context.node_id)) {
            node_ids
                .extend(self.header.membership.iter_quorum_members().map(|member| member.id.get_node_id()));
        }
        // Without a leader, the candidate may be a voter whose addition this replica has missed.
        let is_leaderless = self.leadership.is_none() && !is_following;
        let membership = &self.header.membership;
        if membership.are_standbys_voting()
            && !is_following
            && self.has_live_quorum(context)
            && !self.is_serving(context, context.now.monotonic)
        {
            // The rollback check of a standby waits for these. Beside a wiped voter, it needs the absent one too.
            let has_wiped_voter =
                membership.iter_voters().any(|voter| Self::find_replacement_disk(context, voter).is_some());
            let voters =
                membership.iter_voters().filter(|voter| has_wiped_voter || !membership.is_absent(voter.id));
            node_ids.extend(voters.map(|voter| voter.id.get_node_id()));
        }
        let links = checks.suspensions.links.iter().filter(|link| {
            let peer_id = link.suspension.key.peer_id;
            is_leaderless
                || self.header.descriptor.has_replica_on(peer_id)
                || membership.iter_quorum_members().any(|member| member.id.get_node_id() == peer_id)
        });
        node_ids.extend(links.flat_map(|link| &link.awaited_arbiters));
        // Only a waiver ends the wait for a decommissioned arbiter, and a standby or a move may need any link.
        let arbiters = checks.suspensions.links.iter().flat_map(|link| &link.awaited_arbiters);
        node_ids.extend(arbiters.filter(|&&id| context.map.find_node(id).is_none()));
        select_down_nodes(context, node_ids)
    }

    /// A rollback check may need voters that the replica's own membership lacks.
    pub(super) fn iter_queried_nodes(&self, context: &ReplicaContext) -> impl Iterator<Item = NodeId> {
        context.rollback.iter_awaited_nodes(self.get_key())
    }
}

/// Returns those of `node_ids` that are not live, sorted and without duplicates.
fn select_down_nodes(context: &ReplicaContext, mut node_ids: Vec<NodeId>) -> Vec<NodeId> {
    node_ids.retain(|&id| id != context.node_id && context.view.find_live_peer(id).is_none());
    node_ids.sort_unstable();
    node_ids.dedup();
    node_ids
}
