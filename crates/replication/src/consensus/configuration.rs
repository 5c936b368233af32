//! Makes raft-rs follow the [quorums](crate::quorum) of the replica's [`Membership`], which its own configurations
//! cannot express.
//!
//! raft-rs sees two voters: this replica, and [`QUORUM_ID`], which stands for a quorum. Every other replica is a learner
//! to it, so it replicates to them, but neither wins an election nor commits an entry by itself.
//!
//! A standby gets an entry or a vote request only after a [voter with a whole vote](Membership::find_whole_voter_value).
//! That is usually the sender itself. The rollback check of a rolled-back standby then finds what it has forgotten, although it
//! does not ask every replica that can lead.

use raft::prelude::{ConfChangeSingle, ConfChangeType, ConfChangeV2, ConfState, Message};

use super::{OutgoingMessage, RaftNode, RaftRole, conversion};
use crate::ReplicaId;
use crate::membership::Membership;
use crate::message::{Kind, RaftMessage};

/// No replica has this ID, because its number would be the last of the last era.
pub(super) const QUORUM_ID: u64 = u64::MAX;

pub(super) fn build_conf_state(id: ReplicaId, membership: &Membership) -> ConfState {
    let others = membership.members.iter().map(|member| member.id.0).filter(|&other| other != id.0);
    ConfState { voters: vec![id.0, QUORUM_ID], learners: others.collect(), ..ConfState::default() }
}

impl RaftNode {
    pub(super) fn get_replica_id(&self) -> ReplicaId {
        ReplicaId(self.node.raft.id)
    }

    /// Call when an entry has changed `membership`.
    pub fn set_membership(&mut self, membership: &Membership) {
        let [old, new] = [&self.membership, membership]
            .map(|membership| build_conf_state(self.get_replica_id(), membership).learners);
        let added = new.iter().filter(|id| !old.contains(id)).map(|&id| (ConfChangeType::AddLearnerNode, id));
        let removed = old.iter().filter(|id| !new.contains(id)).map(|&id| (ConfChangeType::RemoveNode, id));
        for (change_type, node_id) in added.chain(removed) {
            let changes = vec![ConfChangeSingle { change_type, node_id, ..Default::default() }];
            let result =
                self.node.apply_conf_change(&ConfChangeV2 { changes: changes.into(), ..Default::default() });
            result.expect("adding or removing a learner is valid in any configuration");
        }
        self.membership = membership.clone();
        self.standby_matches.retain(|&id, _| membership.find_standby(id).is_some());
        self.commit_by_quorum();
    }

    /// Returns the last entry that this leader may send to a standby.
    pub fn compute_standby_send_limit(&self) -> u64 {
        self.membership.find_whole_voter_value(|voter| match voter.id == self.get_replica_id() {
            true => self.get_last_index(),
            false => self.get_progress(voter.id).matched_index,
        })
    }

    fn may_request_standby_votes(&self, term: u64) -> bool {
        let is_counting = self.get_role() == RaftRole::Candidate && self.get_term() == term;
        self.membership.find_whole_voter_value(|voter| {
            voter.id == self.get_replica_id()
                || is_counting && self.node.raft.prs().votes().get(&voter.id.0) == Some(&true)
        })
    }

    /// Call after each response to a vote request.
    pub(super) fn request_standby_votes(&mut self) {
        let is_due = self
            .standby_vote_request
            .as_ref()
            .is_some_and(|request| self.may_request_standby_votes(request.term));
        let Some(request) = self.standby_vote_request.take_if(|_| is_due) else { return };
        for standby in &self.membership.standbys {
            let message = conversion::build_message(self.get_replica_id(), standby.id, request.clone());
            self.node.raft.msgs.push(message);
        }
    }

    /// The standby has the leader's log up to `index`.
    pub fn record_standby_match(&mut self, id: ReplicaId, index: u64) {
        let (term, matched) = (self.get_term(), self.standby_matches.entry(id).or_default());
        *matched = (term, index).max(*matched);
        self.commit_by_quorum();
    }

    /// Call when a member's matched index may have risen.
    pub(super) fn commit_by_quorum(&mut self) {
        if self.get_role() != RaftRole::Leader || self.get_commit_index() == self.get_last_index() {
            return;
        }
        let raft = &mut self.node.raft;
        let term = raft.term;
        let index = self.membership.find_quorum_value(|member| match raft.prs().get(member.id.0) {
            Some(progress) => progress.matched,
            None => self
                .standby_matches
                .get(&member.id)
                .filter(|matched| matched.0 == term)
                .map_or(0, |matched| matched.1),
        });
        // Standbys can elect a rolled-back voter without this leader's rollback check, so its answer to theirs must cover its commits.
        let index =
            if self.membership.standbys.is_empty() { index } else { index.min(raft.raft_log.persisted) };
        if raft.raft_log.maybe_commit(index, term) && raft.should_bcast_commit() {
            raft.bcast_append();
        }
    }

    /// Call after each response to a vote request. Casts the vote of [`QUORUM_ID`] once the result is certain.
    pub(super) fn tally_votes(&mut self) {
        let (kind, request_term) = match self.get_role() {
            RaftRole::PreCandidate => (Kind::PreVoteResponse, self.get_term() + 1),
            RaftRole::Candidate => (Kind::VoteResponse, self.get_term()),
            RaftRole::Follower | RaftRole::Leader => return,
        };
        let votes = self.node.raft.prs().votes();
        let has_quorum = |is_missing_granted| {
            self.membership
                .find_quorum_value(|member| votes.get(&member.id.0).copied().unwrap_or(is_missing_granted))
        };
        let (term, reject_hint) = match (has_quorum(false), has_quorum(true)) {
            (true, _) => (request_term, None),
            (false, false) => (self.get_term(), Some(0)),
            (false, true) => return,
        };
        self.step_message(
            ReplicaId(QUORUM_ID),
            RaftMessage { kind, term, reject_hint, ..RaftMessage::default() },
        );
    }

    pub(super) fn step_message(&mut self, from: ReplicaId, message: RaftMessage) {
        let message = conversion::build_message(from, self.get_replica_id(), message);
        // The only possible error is a response from a replica without a progress, which a standby never has.
        let _ = match self.membership.find_standby(from) {
            Some(_) => self.node.raft.step(message),
            None => self.node.step(message),
        };
    }

    /// Sends the vote requests for [`QUORUM_ID`] to the members that it stands for, and drops its other messages.
    pub(super) fn address_messages(&mut self, messages: Vec<Message>) -> Vec<OutgoingMessage> {
        let mut addressed = Vec::with_capacity(messages.len());
        for message in messages {
            let (to, mut message) = (message.to, RaftMessage::from(message));
            if matches!(message.kind, Kind::AppendResponse | Kind::HeartbeatResponse) {
                message.commit_term = self.find_entry_term(message.commit_index).unwrap_or(0);
            }
            if to != QUORUM_ID {
                addressed.push((ReplicaId(to), message));
            } else if matches!(message.kind, Kind::PreVote | Kind::Vote) {
                let is_deferred = message.kind == Kind::Vote && !self.may_request_standby_votes(message.term);
                let others = self.membership.iter_quorum_members().filter(|member| {
                    member.id != self.get_replica_id() && !(is_deferred && member.id.is_standby())
                });
                addressed.extend(others.map(|member| (member.id, message.clone())));
                self.standby_vote_request = is_deferred.then_some(message);
            }
        }
        addressed
    }

    /// Whether this replica votes in either half of its configuration.
    pub fn is_voter(&self) -> bool {
        self.membership.iter_voters().any(|voter| voter.id == self.get_replica_id())
    }

    /// Returns the index of the leader's latest reconfiguration. A new leader takes the last entry of the earlier
    /// terms for one.
    pub fn get_reconfiguration_index(&self) -> u64 {
        self.node.raft.pending_conf_index
    }

    /// Returns that index, unless its entry is applied.
    pub fn find_pending_reconfiguration(&self) -> Option<u64> {
        self.has_pending_reconfiguration().then(|| self.get_reconfiguration_index())
    }

    pub fn has_pending_reconfiguration(&self) -> bool {
        self.node.raft.has_pending_conf()
    }
}
