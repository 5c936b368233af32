//! What a replica knows about the rows and the logs of the other voters. A [tail](super::tail) starts only on that
//! evidence, which cannot be collected once the third voter has failed.
//!
//! The log keeps it across restarts. A tail grant revokes the evidence about its receiver, and leaves only after that is
//! synced. A disk that has returned to an earlier state may lack a revocation, so a start uses the logged evidence only
//! if the [boot marker](crate::BootMarker) shows the replica as intact.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::{Feature, NodeId};

use super::Replica;
use crate::message::{Kind, RaftMessage};
use crate::replica_rows::INITIAL_ENTRY;
use crate::{LogRecord, ReplicaContext, ReplicaId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterEvidence {
    /// The latest term in which the voter was seen with all its rows.
    pub(crate) complete_term: u64,
    /// The voter has the committed entry at this index, provided that the remaining voter lacks it.
    pub(crate) held_index: u64,
}

#[derive(Default)]
pub(super) struct EvidenceTable {
    voters: BTreeMap<ReplicaId, VoterEvidence>,
    /// The latest leader that has sent this replica an append or a heartbeat, with its term.
    followed_leader: Option<(ReplicaId, u64)>,
    /// Whether `voters` is from the log, and the rollback check is not complete yet.
    is_unchecked: bool,
    /// Whether the log has a record of this table. It is then kept current at any cluster version.
    has_record: bool,
    has_unlogged_changes: bool,
}

impl EvidenceTable {
    /// `record` is the latest in the log.
    pub fn from_record(record: Option<BTreeMap<ReplicaId, VoterEvidence>>) -> EvidenceTable {
        let has_record = record.is_some();
        let voters = record.unwrap_or_default();
        EvidenceTable { voters, is_unchecked: has_record, has_record, ..EvidenceTable::default() }
    }
}

impl Replica {
    pub(super) fn find_voter_evidence(&self, id: ReplicaId) -> Option<VoterEvidence> {
        self.evidence.voters.get(&id).copied()
    }

    /// Call with each Raft message.
    pub(super) fn record_completeness(&mut self, from: ReplicaId, message: &RaftMessage) {
        let held_index = match message.kind {
            Kind::AppendResponse if message.reject_hint.is_none() => Some(message.index),
            Kind::HeartbeatResponse => Some(message.commit_index),
            _ => None,
        };
        match self.leadership.as_mut().and_then(|leadership| leadership.find_follower_mut(from)) {
            Some(follower) if message.term == self.raft.get_term() && !message.is_incomplete => {
                if !held_index.is_some_and(|index| follower.progress.end_tail_grant(index)) {
                    return;
                }
            }
            None if matches!(message.kind, Kind::Append | Kind::Heartbeat)
                && message.term >= self.raft.get_term() =>
            {
                self.evidence.followed_leader = Some((from, message.term));
            }
            _ => return,
        }
        self.raise_complete_term(from, message.term);
    }

    fn raise_complete_term(&mut self, id: ReplicaId, term: u64) {
        let evidence = self.evidence.voters.entry(id).or_default();
        if evidence.complete_term < term {
            evidence.complete_term = term;
            self.evidence.voters.retain(|&id, _| !self.header.membership.is_removed(id));
            self.evidence.has_unlogged_changes = true;
        }
    }

    /// Call on the complete child of a split. Two complete voters hold that split, and each applies it before it gives up
    /// its rows. If one other voter lacks the child's initial entry, the third therefore has it.
    pub(super) fn record_split_quorum(&mut self) {
        let voter_ids = self.header.membership.iter_voters().map(|voter| voter.id);
        for id in Vec::from_iter(voter_ids.filter(|&id| id != self.header.replica_id)) {
            self.raise_complete_term(id, INITIAL_ENTRY.term);
        }
    }

    /// Whether `id` has the applied entry and no tail, provided that the remaining voter lacks that entry.
    pub(super) fn is_known_complete(&self, id: ReplicaId) -> bool {
        self.find_voter_evidence(id).is_some_and(|evidence| evidence.complete_term >= self.applied.entry.term)
            && (self.compute_two_voter_index() >= self.applied.entry.index || self.has_inherited_commits(id))
    }

    /// Whether `id` is the latest leader that this replica has followed, and no entry of a later term is known as committed.
    /// For each committed entry, that leader has committed it, was elected with it, or was in a quorum without this replica.
    fn has_inherited_commits(&self, id: ReplicaId) -> bool {
        let commit_term = self.raft.find_entry_term(self.raft.get_commit_index());
        let is_inherited = |(leader, term)| leader == id && commit_term.is_some_and(|known| known <= term);
        self.evidence.followed_leader.is_some_and(is_inherited)
    }

    /// Returns the current value of [`VoterEvidence::held_index`].
    pub(super) fn compute_held_index(&self, id: ReplicaId) -> u64 {
        let commit_index = self.raft.get_commit_index();
        if self.has_inherited_commits(id) {
            return commit_index;
        }
        let matched_index = if self.leadership.is_some() { self.get_matched_index(id) } else { 0 };
        matched_index.min(commit_index).max(self.find_voter_evidence(id).unwrap_or_default().held_index)
    }

    /// Stores what a commit in a later term, the end of this term or a restart would lose. Only with standbys can the next
    /// tail need it, so it is logged only then.
    pub(super) fn update_held_indexes(&mut self) {
        for id in Vec::from_iter(self.evidence.voters.keys().copied()) {
            let held_index = self.compute_held_index(id);
            let evidence = self.evidence.voters.get_mut(&id).expect("id is a key of the table");
            self.evidence.has_unlogged_changes |=
                held_index > evidence.held_index && self.header.membership.are_standbys_voting();
            evidence.held_index = evidence.held_index.max(held_index);
        }
    }

    /// Call before each tail grant to `id`. Returns whether the grant may leave.
    pub(super) fn revoke_voter_evidence(&mut self, context: &mut ReplicaContext, id: ReplicaId) -> bool {
        if self.evidence.voters.remove(&id).is_some() && self.evidence.has_record {
            self.write_evidence_record(context);
            self.wait_for_log_write(context);
        }
        !self.has_unsynced_barrier()
    }

    /// Returns the voter on `node_id`, with the latest term in which it was seen complete.
    pub(crate) fn find_complete_voter(&self, node_id: NodeId) -> Option<(ReplicaId, u64)> {
        let mut terms = self.evidence.voters.iter().map(|(&id, evidence)| (id, evidence.complete_term));
        terms.rfind(|(id, _)| id.get_node_id() == node_id)
    }

    /// Call when a rollback check completes, before the replica's first part in Raft. `voters` is what it knew of those to
    /// which it has sent nothing since.
    pub(super) fn restore_complete_voters(
        &mut self,
        context: &mut ReplicaContext,
        voters: Vec<(ReplicaId, u64)>,
    ) {
        self.check_logged_evidence(context);
        voters.into_iter().for_each(|(id, term)| self.raise_complete_term(id, term));
    }

    /// A later start may find the replica intact, so evidence that is not used is also erased from the log.
    fn check_logged_evidence(&mut self, context: &mut ReplicaContext) {
        let Some(bound) = context.rollback.find_bound(self.get_key()) else { return };
        if std::mem::take(&mut self.evidence.is_unchecked) && !bound.is_intact {
            self.evidence.voters.clear();
            self.write_evidence_record(context);
        }
    }

    /// Call at each advance.
    #[inline]
    pub(super) fn log_voter_evidence(&mut self, context: &mut ReplicaContext) {
        if self.evidence.is_unchecked {
            self.check_logged_evidence(context);
        }
        if self.evidence.has_unlogged_changes
            && (self.evidence.has_record || Feature::VoterEvidence.is_enabled(context.cluster_version))
        {
            self.write_evidence_record(context);
        }
    }

    fn write_evidence_record(&mut self, context: &mut ReplicaContext) {
        (self.evidence.has_record, self.evidence.has_unlogged_changes) = (true, false);
        self.restate_voter_evidence(context);
    }

    pub(super) fn restate_voter_evidence(&self, context: &mut ReplicaContext) {
        if self.evidence.has_record {
            context
                .append_log_record(&LogRecord::VoterEvidence(self.get_key(), self.evidence.voters.clone()));
        }
    }
}
