//! The adapter to raft-rs. No other module names one of its types.
//!
//! [`overrides`] holds every change to the log or the commit index that does not come from a Raft message.

mod configuration;
mod conversion;
mod leader;
mod log;
mod overrides;
mod ready;
mod storage;

use std::collections::BTreeMap;

use raft::{Config, RaftState, RawNode, StateRole};

pub(crate) use self::leader::LogProgress;
pub(crate) use self::log::LogEntry;
pub(crate) use self::ready::OutgoingMessage;
use self::storage::RaftStorage;
use crate::ReplicaId;
use crate::log_record::VoteState;
use crate::log_store::LogStore;
use crate::membership::Membership;
use crate::message::{Kind, RaftMessage};

/// A busy shard proposes up to one entry per millisecond. A window shorter than the commit latency adds a round
/// trip to every write, so this one covers a write that waits for two syncs of 300 ms.
pub(crate) const MAX_INFLIGHT_APPEND_COUNT: usize = 1024;
pub(crate) const MAX_APPEND_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RaftRole {
    Follower,
    PreCandidate,
    Candidate,
    Leader,
}

/// One replica's Raft state machine. It never ticks.
pub(crate) struct RaftNode {
    node: RawNode<RaftStorage>,
    membership: Membership,
    /// The term and the index of each standby's latest acknowledgement.
    standby_matches: BTreeMap<ReplicaId, (u64, u64)>,
    /// The latest vote request, until the standbys may have it.
    standby_vote_request: Option<RaftMessage>,
}

impl RaftNode {
    /// `membership` is the one as of `applied_index`. All of `log` counts as synced.
    pub fn new(
        id: ReplicaId,
        membership: &Membership,
        applied_index: u64,
        vote_state: VoteState,
        log: LogStore,
    ) -> RaftNode {
        let config = Config {
            id: id.0,
            applied: applied_index,
            max_size_per_msg: MAX_APPEND_BYTES,
            max_inflight_msgs: MAX_INFLIGHT_APPEND_COUNT,
            pre_vote: true,
            // Without ticks, `check_quorum` would make followers ignore vote requests forever.
            check_quorum: false,
            // Followers learn the commit index from the next append, or from a retransmission when idle.
            skip_bcast_commit: true,
            ..Config::default()
        };
        let initial_state =
            RaftState::new(vote_state.into(), configuration::build_conf_state(id, membership));
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, RaftStorage::new(initial_state, log), &logger);
        RaftNode {
            node: node.expect("the Raft configuration is valid"),
            membership: membership.clone(),
            standby_matches: BTreeMap::new(),
            standby_vote_request: None,
        }
    }

    pub fn get_term(&self) -> u64 {
        self.node.raft.term
    }

    pub fn get_vote_state(&self) -> VoteState {
        let raft = &self.node.raft;
        VoteState { term: raft.term, vote: raft.vote, commit_index: raft.raft_log.committed }
    }

    pub fn get_role(&self) -> RaftRole {
        match self.node.raft.state {
            StateRole::Follower => RaftRole::Follower,
            StateRole::PreCandidate => RaftRole::PreCandidate,
            StateRole::Candidate => RaftRole::Candidate,
            StateRole::Leader => RaftRole::Leader,
        }
    }

    /// Whether this replica leads, or has heard from the term's leader and has not campaigned since.
    pub fn has_leader(&self) -> bool {
        self.node.raft.leader_id != raft::INVALID_ID
    }

    pub fn handle_message(&mut self, from: ReplicaId, message: RaftMessage) {
        let kind = message.kind;
        if from.0 == configuration::QUORUM_ID
            || kind == Kind::TimeoutNow && !self.is_voter()
            || self.is_stale_rejection(from, &message)
        {
            return;
        }
        self.step_message(from, message);
        match kind {
            Kind::AppendResponse => self.commit_by_quorum(),
            Kind::PreVoteResponse => self.tally_votes(),
            Kind::VoteResponse => {
                self.request_standby_votes();
                self.tally_votes()
            }
            _ => {}
        }
    }

    /// Keeps the vote if `term` is the current one.
    pub fn become_follower(&mut self, term: u64) {
        assert!(term >= self.get_term(), "term {term} is below the current term {}", self.get_term());
        self.node.raft.become_follower(term, raft::INVALID_ID);
    }

    /// Does nothing while a committed membership change is unapplied.
    pub fn start_pre_vote(&mut self) {
        self.node.campaign().expect("a campaign has no error case");
    }

    /// Skips the pre-vote, so it deposes any leader.
    pub fn start_election(&mut self) {
        self.node.raft.campaign(raft::CAMPAIGN_ELECTION);
    }

    /// Returns the state that matches [`RaftNode::get_stored_log`].
    pub fn get_stored_vote_state(&self) -> VoteState {
        let mut vote_state = self.get_vote_state();
        // The store still has the entries that those since the last `take_ready` replace.
        vote_state.commit_index = vote_state.commit_index.min(self.node.raft.raft_log.unstable.offset - 1);
        vote_state
    }

    /// Returns the state for the node that replaces this one, which must get no further input.
    pub fn take_stored_state(&mut self) -> (VoteState, LogStore) {
        (self.get_stored_vote_state(), std::mem::take(&mut self.node.mut_store().log))
    }
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    #[test]
    fn confine_raft_rs_to_this_module() {
        let mut paths = vec![PathBuf::from("src")];
        while let Some(path) = paths.pop() {
            if path.is_file() {
                let source = std::fs::read_to_string(&path).unwrap();
                assert!(
                    !source.contains("raft::"),
                    "{path:?} uses raft-rs; add a method to RaftNode instead"
                );
            } else if !path.ends_with("consensus") {
                paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
            }
        }
    }
}
