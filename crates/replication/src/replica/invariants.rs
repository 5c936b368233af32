//! What holds between the parts of a replica after each [`Replica::advance`].

use super::Replica;
use super::leadership::Leadership;
use crate::consensus::RaftRole;

impl Replica {
    pub(super) fn assert_invariants(&self) {
        let (shard_id, role, term) = (self.get_shard_id(), self.raft.get_role(), self.raft.get_term());
        let indexes = [
            self.raft.get_log_base().index,
            self.applied.entry.index,
            self.raft.get_commit_index(),
            self.raft.get_last_index(),
        ];
        assert!(
            indexes.is_sorted(),
            "shard {shard_id} has the base, applied, commit and last indexes {indexes:?}"
        );
        assert_eq!(
            self.leadership.is_some(),
            role == RaftRole::Leader,
            "the leader's state of shard {shard_id} does not match role {role:?} in term {term}"
        );
        self.election.assert_invariants(role, term);
        self.assert_data_invariants();
        if let Some(leadership) = &self.leadership {
            self.assert_leader_invariants(leadership);
        }
    }

    fn assert_leader_invariants(&self, leadership: &Leadership) {
        let (header, raft) = (&self.header, &self.raft);
        leadership.assert_term(raft.get_term());
        assert!(raft.is_voter() && self.data.is_complete(), "the leader is not a complete voter: {header:?}");
        assert_eq!(
            leadership.followers.len() + 1,
            header.membership.members.len(),
            "the followers do not match {header:?}"
        );
        for follower in &leadership.followers {
            let progress = raft.get_progress(follower.member.id);
            follower.progress.assert_invariants(progress, raft.get_commit_index(), raft.get_last_index());
        }
    }
}
