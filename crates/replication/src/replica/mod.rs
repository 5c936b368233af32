//! One replica of one shard: its state, and the dispatch of its inputs.
//!
//! Call [`Replica::advance`] after any other method that takes `&mut self`.

mod apply;
mod confirmation;
mod creation;
mod data_state;
mod election;
mod fence;
mod flow_control;
mod history;
mod invariants;
mod leadership;
mod persistence;
mod preference;
mod prepared_split;
mod progress;
mod quarantine;
mod quorum_recovery;
#[cfg(test)]
mod race_tests;
mod reconfiguration;
mod recovery_damage;
mod removal;
mod replacement;
mod retransmission;
mod rollback;
mod row_repair;
mod skipped_splits;
mod snapshot_priority;
mod snapshot_receiver;
mod snapshot_sender;
mod snapshot_space;
mod snapshot_staging;
mod source_scrub;
mod split;
mod standby_membership;
mod standby_placement;
mod standby_replication;
mod standby_timers;
mod status;
mod tail;
mod tail_handoff;
mod tail_start;
mod transfer;
mod verification;
mod voter_evidence;

use std::collections::VecDeque;

use bytes::Bytes;
use zonemeta_protocol::limits::validate_range;
use zonemeta_protocol::{MonotonicTime, ReplicaDigest, ShardDescriptor, ShardId};
use zonemeta_storage::{RowStaging, StorageResult};

pub use self::confirmation::{ConfirmationRound, RoundStatus};
use self::creation::HeaderState;
use self::data_state::ReplicaData;
use self::election::Election;
pub(crate) use self::election::{Binding, find_granted_epoch};
pub(crate) use self::flow_control::MAX_FOLLOWER_WRITE_PRESSURE;
use self::leadership::Leadership;
use self::persistence::UnsyncedReady;
use self::progress::RowEvidence;
use self::quarantine::RunningShardGuard;
pub use self::quarantine::find_running_shard;
use self::row_repair::RowRepair;
pub(crate) use self::row_repair::{RowRequest, SpanRows};
use self::snapshot_sender::ChunksRead;
use self::snapshot_staging::SnapshotReceiver;
pub use self::split::ChildReplica;
pub use self::status::LeaderHint;
use self::tail::Tail;
pub(crate) use self::tail::{RETRANSMISSION_INTERVAL as TAIL_RETRANSMISSION_INTERVAL, TailMessage};
pub(crate) use self::tail_handoff::TailSource;
use self::verification::DigestScan;
use self::voter_evidence::EvidenceTable;
pub(crate) use self::voter_evidence::VoterEvidence;
use crate::archive::EntryArchive;
use crate::change_history::ChangeHistory;
use crate::command::Command;
use crate::consensus::{RaftNode, RaftRole};
use crate::message::{Body, Kind, RaftMessage};
use crate::replica_rows::{AppliedState, ReplicaHeader};
use crate::{Proposal, ReplayedReplica, ReplicaContext, ReplicaId, ShardMessage};

/// The result of a [`crate::ReplicaJob`].
pub struct JobOutput(JobResult);

impl JobOutput {
    pub(crate) fn from_standby_answer(answer: Option<ShardMessage>) -> JobOutput {
        JobOutput(JobResult::StandbyAnswer(answer.map(Box::new)))
    }

    /// Completes the job of a standby, on any worker.
    pub fn send_standby_answer(self, context: &mut ReplicaContext) {
        if let JobResult::StandbyAnswer(Some(answer)) = self.0 {
            context.send_message(*answer);
        }
    }
}

enum JobResult {
    StandbyAnswer(Option<Box<ShardMessage>>),
    ChunksRead(ChunksRead),
    ChunksStaged { session_id: u64, staging: Option<Box<dyn RowStaging>> },
    Installed,
    AppliedTailFlushed,
    RowsHashed(Box<DigestScan>),
    HeaderFlushed,
    TailStartFlushed { leader: ReplicaId, term: u64 },
    RowsRead { peer: ReplicaId, rows: SpanRows },
}

pub struct Replica {
    header: ReplicaHeader,
    header_state: HeaderState,
    data: ReplicaData,
    applied: AppliedState,
    /// Whether the applied entry prepares a split, and is retained.
    is_split_prepared: bool,
    /// The machine state in `applied` is at least as old as this instant.
    state_received_at: MonotonicTime,
    /// The latest end of the log that the replica has had without leading, and since when.
    received_log_end: (crate::rollback::LogEnd, MonotonicTime),
    history: ChangeHistory,
    raft: RaftNode,
    /// Committed entries that wait for a snapshot. `raft` has them too, unless a start could not read them.
    archive: EntryArchive,
    unsynced: VecDeque<UnsyncedReady>,
    election: Election,
    /// Present exactly while `raft` has the leader role.
    leadership: Option<Leadership>,
    /// The commit index that [`Replica::log_idle_commit_index`] has last written, or that of the start.
    logged_commit_index: u64,
    snapshot_receiver: Option<SnapshotReceiver>,
    snapshot_failures: snapshot_space::SnapshotFailures,
    /// Also one that was refused. `None` once a peer has asked for rows since.
    latest_offer: Option<Box<crate::snapshot::SnapshotOffer>>,
    /// While the leader paces this replica, the size of the entries that it has not acknowledged yet.
    catch_up_bytes: Option<usize>,
    /// Every replica has the entries up to this index, so none will ask for them.
    replicated_index: u64,
    /// The end of the log with which the replica started.
    replayed_log_end: crate::rollback::LogEnd,
    verification: Option<ReplicaDigest>,
    row_repair: RowRepair,
    source_scrubs: source_scrub::SourceScrubs,
    tail: Tail,
    evidence: EvidenceTable,
    /// The sender of a removal that had to wait for a split. The next tick asks it again.
    removal_sender: Option<ReplicaId>,
    quarantine: Option<quarantine::Quarantine>,
}

impl Replica {
    pub fn new(context: &mut ReplicaContext, recovered: ReplayedReplica) -> Replica {
        let ReplayedReplica {
            header,
            applied,
            history,
            vote_state,
            log,
            archive,
            voter_evidence,
            is_in_shared_log,
        } = recovered;
        context.rollback.register_replica(&header.descriptor, header.replica_id);
        header.membership.assert_invariants();
        let raft = RaftNode::new(header.replica_id, &header.membership, applied.entry.index, vote_state, log);
        let logged_commit_index = raft.get_commit_index();
        let mut replica = Replica {
            data: ReplicaData::new(&header),
            header,
            header_state: HeaderState::Durable,
            applied,
            is_split_prepared: false,
            state_received_at: context.now.monotonic,
            received_log_end: (raft.get_log_end(), context.now.monotonic),
            history,
            replayed_log_end: raft.get_log_end(),
            raft,
            archive,
            unsynced: VecDeque::new(),
            election: Election::default(),
            leadership: None,
            logged_commit_index,
            snapshot_receiver: None,
            snapshot_failures: Default::default(),
            latest_offer: None,
            catch_up_bytes: None,
            replicated_index: 0,
            verification: Some(ReplicaDigest::NOT_STARTED),
            row_repair: RowRepair::default(),
            source_scrubs: Default::default(),
            tail: Tail::default(),
            evidence: EvidenceTable::from_record(voter_evidence),
            removal_sender: None,
            quarantine: None,
        };
        replica.is_split_prepared = replica.find_prepared_split(replica.applied.entry.index).is_some();
        // After a snapshot, `vote_state` may hold a vote that is not durable yet.
        if is_in_shared_log {
            replica.write_vote_state(context);
        } else {
            replica.write_checkpoint(context);
        }
        replica.wait_for_log_write(context);
        replica.mark_applied_entry(context);
        context.are_peers_stale = true;
        replica
    }

    pub fn get_descriptor(&self) -> &ShardDescriptor {
        &self.header.descriptor
    }

    pub fn get_replica_id(&self) -> ReplicaId {
        self.header.replica_id
    }

    pub fn get_applied_index(&self) -> u64 {
        self.applied.entry.index
    }

    pub fn get_machine_state(&self) -> &Bytes {
        &self.applied.machine_state
    }

    /// Returns an instant that does not precede the proposal of [`Replica::get_machine_state`].
    pub fn get_state_receipt_time(&self) -> MonotonicTime {
        self.state_received_at
    }

    fn get_shard_id(&self) -> ShardId {
        self.header.descriptor.id
    }

    /// Requires [`Replica::get_serving_term`] to be the term in which `proposal` was evaluated.
    /// Appends nothing if no follower could receive the entry.
    pub fn propose_changes(
        &mut self,
        context: &ReplicaContext,
        proposal: &Proposal,
    ) -> Result<(), zonemeta_protocol::Error> {
        let size_bytes = proposal.machine_state.len() + proposal.batch.0.len();
        validate_range("entry size in bytes", size_bytes, 0, context.settings.max_entry_bytes)?;
        self.propose_command(&Command::ChangeRows {
            machine_state: &proposal.machine_state,
            batch: &proposal.batch.0,
        });
        Ok(())
    }

    /// Returns the entry's index.
    fn propose_command(&mut self, command: &Command) -> u64 {
        assert!(
            self.get_serving_term().is_some(),
            "shard {} proposed while not serving",
            self.get_shard_id()
        );
        self.raft.propose_command(command)
    }

    /// `message.to` must be this replica.
    pub fn handle_message(
        &mut self,
        context: &mut ReplicaContext,
        message: ShardMessage,
    ) -> StorageResult<()> {
        let _guard = RunningShardGuard::new(self.get_shard_id());
        if self.is_quarantined() || !self.admit_message(context, &message.body) {
            return Ok(());
        }
        let from = message.from;
        match message.body {
            Body::Raft(message) => self.handle_raft_message(context, from, message),
            Body::CheckLeader { term } => self.handle_leader_check(context, from, term),
            Body::Release { term } => self.handle_release(context, from, term),
            Body::ConfirmLeader { term, round_number } => {
                self.handle_confirmation_request(context, from, term, round_number)
            }
            Body::LeaderConfirmed { term, round_number } => {
                self.handle_confirmation(context, from, term, round_number)
            }
            Body::RequestSnapshot => self.handle_snapshot_request(context, from),
            Body::SnapshotOffer(offer) => self.handle_snapshot_offer(context, from, *offer)?,
            Body::SnapshotAcceptance(acceptance) => self.handle_snapshot_acceptance(context, *acceptance),
            Body::SnapshotChunk(chunk) => self.handle_snapshot_chunk(context, from, *chunk)?,
            Body::SnapshotAcknowledgement { snapshot_id, staged_count } => {
                self.handle_snapshot_acknowledgement(context, snapshot_id, staged_count);
            }
            Body::SnapshotEnd { snapshot_id } => self.end_snapshot(snapshot_id),
            Body::SnapshotRefusal { snapshot_id, committed_entries } => {
                self.handle_snapshot_refusal(context, snapshot_id, &committed_entries)
            }
            Body::RowRequest(request) => self.handle_row_request(from, request),
            Body::RowResponse(response) => self.handle_row_response(response),
            Body::ScrubRequest { scrub_id, range_end } => {
                self.handle_scrub_request(context, from, scrub_id, &range_end)
            }
            Body::ScrubResponse { scrub_id } => self.handle_scrub_response(from, scrub_id),
            Body::Tail(message) => self.handle_tail_message(context, from, *message)?,
            Body::StandbyResponse(response) => self.handle_standby_response(context, from, response),
            Body::StandbyAppend(_) | Body::CreateStandby(_) => {}
            Body::MissingVoter => self.handle_missing_voter(context, from),
            Body::Rollback(_) => unreachable!("ReplicaContext::handle_rollback_check_message takes these"),
            // The worker handles these, because they concern the replica's existence.
            Body::CreateVoter(_)
            | Body::CheckMembership
            | Body::Removed { .. }
            | Body::RemovedWithRange { .. } => {}
        }
        Ok(())
    }

    fn handle_raft_message(&mut self, context: &mut ReplicaContext, from: ReplicaId, message: RaftMessage) {
        if let Some(reason) = self.find_divergence(from, &message) {
            return self.enter_quarantine(context, &reason);
        }
        self.record_completeness(from, &message);
        match message.kind {
            Kind::PreVote | Kind::Vote => {
                self.announce_tail(context, from);
                self.handle_vote_request(context, from, message)
            }
            Kind::Append | Kind::Heartbeat if self.is_replacing_leader(context, from, message.term) => {}
            Kind::Append | Kind::Heartbeat => self.handle_leader_message(context, from, message),
            Kind::TimeoutNow => self.handle_transfer_order(context, from, message),
            Kind::AppendResponse | Kind::HeartbeatResponse => {
                self.record_binding(context, from, &message);
                self.reset_round_backoff();
                let evidence =
                    if message.is_incomplete { RowEvidence::Missing } else { RowEvidence::Present };
                self.record_row_evidence(from, evidence);
                self.raft.learn_commit_index(&message);
                match self.admit_response(context, from, &message) {
                    true => self.step_raft(context, from, message),
                    false => self.raft.record_follower_commit(from, message.commit_index),
                }
            }
            Kind::PreVoteResponse => self.handle_pre_vote_response(context, from, message),
            Kind::VoteResponse => self.handle_vote_response(context, from, message),
        }
    }

    fn handle_leader_message(
        &mut self,
        context: &mut ReplicaContext,
        from: ReplicaId,
        mut message: RaftMessage,
    ) {
        if !self.has_capacity_for_entries(context, &message) {
            return;
        }
        if !self.data.is_complete() {
            self.send_body(context, from, Body::RequestSnapshot);
        }
        if !self.accepts_entries(context, &message) {
            // A heartbeat response makes the leader send an append, so answering that with another would never end.
            if message.kind == Kind::Append {
                return;
            }
            // The term and the binding still advance.
            message = RaftMessage { kind: Kind::Heartbeat, term: message.term, ..RaftMessage::default() };
        }
        self.record_catch_up(&message);
        let (term, replicated_index) = (message.term, message.replicated_index);
        self.step_raft(context, from, message);
        if self.raft.get_term() == term {
            self.replicated_index = self.replicated_index.max(replicated_index);
            self.bind_to_leader(context, from);
        }
    }

    fn step_raft(&mut self, context: &mut ReplicaContext, from: ReplicaId, message: RaftMessage) {
        self.raft.handle_message(from, message);
        self.update_role(context);
    }

    fn step_down(&mut self, context: &mut ReplicaContext) {
        self.raft.become_follower(self.raft.get_term());
        self.update_role(context);
    }

    /// Keeps `leadership` consistent with the role of `raft`.
    fn update_role(&mut self, context: &mut ReplicaContext) {
        let (shard_id, term) = (self.get_shard_id().0, self.raft.get_term());
        match (self.raft.get_role() == RaftRole::Leader, self.leadership.is_some()) {
            (true, false) => {
                tracing::debug!(shard_id, term, "became leader");
                context.election_count += 1;
                self.election = Election::default();
                self.leadership = Some(Leadership::new(term, context.now.monotonic));
                self.update_followers(context);
                self.update_held_indexes();
            }
            (true, true) => self.leadership.iter().for_each(|leadership| leadership.assert_term(term)),
            (false, true) => {
                tracing::debug!(shard_id, term, "stepped down");
                self.leadership = None;
                self.delay_campaign(context);
            }
            (false, false) => {}
        }
    }

    /// Call when the generation of the liveness view has changed.
    pub fn handle_liveness_change(&mut self, context: &mut ReplicaContext) {
        if self.leadership.is_some() {
            self.restart_replication(context);
        } else if !self.is_quarantined() {
            self.check_binding(context);
        }
    }

    /// Runs the timers. Returns whether any is still needed; if not, none is until the next input.
    pub fn handle_tick(&mut self, context: &mut ReplicaContext) -> bool {
        if self.is_quarantined() {
            self.tick_quarantine(context);
            return true;
        }
        let _guard = RunningShardGuard::new(self.get_shard_id());
        self.request_postponed_removal(context);
        self.log_idle_commit_index(context);
        if self.leadership.is_none() {
            return self.tick_campaign(context) | self.tick_tail_handoff(context);
        }
        self.retransmit_entries(context)
            | self.tick_rounds(context)
            | self.retransmit_to_standbys(context)
            | self.tick_snapshots(context)
            | self.tick_tail_grant(context)
            | self.tick_split_notices(context)
            | self.tick_membership(context)
            | self.tick_transfer(context)
    }

    pub fn handle_job_output(&mut self, context: &mut ReplicaContext, output: JobOutput) {
        match output.0 {
            JobResult::StandbyAnswer(_) => output.send_standby_answer(context),
            JobResult::AppliedTailFlushed => {}
            JobResult::ChunksRead(read) => self.handle_chunks_read(context, read),
            JobResult::ChunksStaged { session_id, staging } => {
                self.handle_chunks_staged(context, session_id, staging)
            }
            JobResult::Installed => self.finish_installation(context),
            JobResult::RowsHashed(scan) => self.continue_digest(context, scan),
            JobResult::RowsRead { peer, rows } => {
                self.send_body(context, peer, Body::RowResponse(Some(rows)))
            }
            JobResult::TailStartFlushed { leader, term } => self.start_tail(context, leader, term),
            JobResult::HeaderFlushed => self.handle_header_flushed(context),
        }
    }

    fn send_body(&self, context: &mut ReplicaContext, to: ReplicaId, body: Body) {
        let (shard_id, from) = (self.get_shard_id(), self.header.replica_id);
        context.send_message(ShardMessage { shard_id, from, to, body });
    }
}
