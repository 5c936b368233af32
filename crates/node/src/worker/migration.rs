//! Moves a shard to another worker of the node. Its term, its lease and its stored data do not change.
//!
//! 1. The source holds the shard's new requests until those in progress are answered, which takes about one commit.
//! 2. It submits its log write, and then forwards the shard. The log is one queue, so every record of the source
//!    precedes those of the target.
//! 3. The target restates the replica in the log, and updates the assignment. Inputs that still reach the source are
//!    forwarded.
//! 4. Once the restatement is synced, the source may release the log again.
//!
//! A node runs one migration at a time.

use std::sync::Arc;
use std::time::Duration;

use zonemeta_liveness::LivenessView;
use zonemeta_protocol::{MonotonicTime, NodeId, Rejection, ReplicaInspection, Request, RequestBody, ShardId};
use zonemeta_replication::ShardChecks;
use zonemeta_storage::StorageResult;

use super::Worker;
use super::relay::RelaySequences;
use crate::admission::Arrival;
use crate::effect::JobResult;
use crate::peer_frame::FrameBody;
use crate::shard::Shard;
use crate::worker_balance::WorkerBalance;
use crate::{Completion, ConnectionId, Effect, Input, PeerFrame};

/// A migration is abandoned once it has held requests for this long, or this many bytes of them.
const MAX_HOLD_TIME: Duration = Duration::from_millis(40);
const MAX_HELD_BYTES: usize = 4 << 20;
/// An overloaded worker's commits often take longer than [`MAX_HOLD_TIME`], and it would reject the requests otherwise.
const MAX_OVERLOADED_HOLD_TIME: Duration = Duration::from_millis(150);
/// The pause after an abandoned migration, which bounds the share of a shard's requests that are held in vain.
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// A shard on its way to another worker, with all that the source knew about it.
pub struct MigratingShard {
    /// No worker lists the replica meanwhile.
    pub inspection: ReplicaInspection,
    shard: Shard,
    held_requests: Vec<Arrival>,
    checks: ShardChecks,
    relay_sequences: RelaySequences,
    view: Arc<LivenessView>,
    log_sequence: u64,
}

impl std::fmt::Debug for MigratingShard {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("MigratingShard").field(&self.shard.replica.get_descriptor().id).finish()
    }
}

#[derive(Clone, Copy)]
struct Migration {
    /// From [`crate::WorkerAssignment::begin_migration`].
    number: u64,
    shard_id: ShardId,
    target_index: usize,
}

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    Draining {
        migration: Migration,
        deadline: MonotonicTime,
        held_requests: Vec<Arrival>,
        held_bytes: usize,
    },
    /// Lasts beyond the migration, until the next tick.
    Sent(Migration),
    Restating {
        write_number: u64,
    },
}

#[derive(Default)]
pub(super) struct Migrations {
    phase: Phase,
    balance: WorkerBalance,
    retry_at: MonotonicTime,
    /// The shards received since the start.
    pub received_count: u64,
}

impl Worker {
    pub(super) fn balance_workers(&mut self) {
        let (now, assignment) = (self.context.now.monotonic, &self.node.assignment);
        if matches!(self.migrations.phase, Phase::Sent(_)) && !self.has_unrestated_shard() {
            self.migrations.phase = Phase::Idle;
        }
        if assignment.get_worker_count() == 1
            || !self.migrations.balance.record_loads(now, assignment.loads.iter_loads())
        {
            return;
        }
        if let Some(imbalance) = self.migrations.balance.finish_window(self.index) {
            let describe_shard = |(&id, shard): (_, &Shard)| (id, shard.recent_work, self.can_migrate(id));
            let shards: Vec<_> = self.shards.iter().map(describe_shard).collect();
            if let Some(shard_id) =
                imbalance.choose_shard(&shards).filter(|_| now >= self.migrations.retry_at)
            {
                self.start_migration(shard_id, imbalance.target_index);
            }
        }
        self.shards.values_mut().for_each(|shard| shard.recent_work /= 2);
    }

    fn can_migrate(&self, shard_id: ShardId) -> bool {
        // The controller stays beside the node's duties, which read its replica. Readiness and draining are judged per worker.
        shard_id != ShardId::CONTROLLER
            && self.readiness.has_all_voters
            && !self.node.rebuild.is_running()
            && !self.context.view.is_draining
            && (self.shards.get(&shard_id))
                .is_some_and(|shard| shard.replica.is_voter() && shard.replica.is_current(&self.context))
    }

    /// Returns whether the migration has started. It may still be abandoned. Workers call this by their load, and tests
    /// at any time.
    pub fn start_migration(&mut self, shard_id: ShardId, target_index: usize) -> bool {
        let worker_count = self.node.assignment.get_worker_count();
        assert!(target_index < worker_count, "target_index={target_index} with {worker_count} workers");
        let is_possible = target_index != self.index && self.can_migrate(shard_id);
        let Some(number) = is_possible.then(|| self.node.assignment.begin_migration()).flatten() else {
            return false;
        };
        let hold_time =
            if self.get_admission_filter().is_some() { MAX_OVERLOADED_HOLD_TIME } else { MAX_HOLD_TIME };
        self.migrations.phase = Phase::Draining {
            migration: Migration { number, shard_id, target_index },
            deadline: self.context.now.monotonic + hold_time,
            held_requests: Vec::new(),
            held_bytes: 0,
        };
        true
    }

    /// Whether a shard has left whose only durable records are this worker's.
    pub(super) fn has_unrestated_shard(&self) -> bool {
        matches!(self.migrations.phase, Phase::Sent(migration) if self.node.assignment.find_migration() == Some(migration.number))
    }

    /// Call directly after the shards have advanced.
    pub(super) fn advance_migration(&mut self) -> StorageResult<()> {
        let Phase::Draining { migration, deadline, held_bytes, .. } = self.migrations.phase else {
            return Ok(());
        };
        let (now, shard_id) = (self.context.now.monotonic, migration.shard_id);
        let is_ready = self.can_migrate(shard_id)
            && self.shards[&shard_id].is_quiescent()
            && !self.relay.has_sent_request(shard_id)
            && self.context.children.iter().all(|child| child.parent_id != shard_id);
        if !is_ready && now < deadline && held_bytes < MAX_HELD_BYTES {
            return Ok(());
        }
        let Phase::Draining { held_requests, .. } = std::mem::take(&mut self.migrations.phase) else {
            unreachable!("the phase was matched")
        };
        if is_ready {
            self.send_shard(migration, held_requests);
            return Ok(());
        }
        self.migrations.retry_at = now + RETRY_DELAY;
        self.node.assignment.finish_migration();
        held_requests.into_iter().try_for_each(|arrival| self.evaluate_request(arrival))
    }

    fn send_shard(&mut self, migration: Migration, held_requests: Vec<Arrival>) {
        let Migration { shard_id, target_index, .. } = migration;
        tracing::debug!(shard_id = shard_id.0, self.index, target_index, "moving a shard to another worker");
        if !self.context.log_buffer.is_empty() {
            self.submit_log_write();
        }
        let input = Input::Migration(Box::new(MigratingShard {
            inspection: self.shards[&shard_id].replica.inspect_replica(&self.context),
            shard: self.take_shard(shard_id).expect("the shard can migrate"),
            held_requests,
            checks: self.protection.take_shard_checks(&mut self.context, shard_id),
            relay_sequences: self.relay.take_sequences(shard_id),
            view: self.context.view.clone(),
            log_sequence: self.log.get_sequence(),
        }));
        self.forward_input(target_index, input);
        (self.migrations.phase, self.migrations.balance) = (Phase::Sent(migration), WorkerBalance::default());
    }

    pub(super) fn receive_shard(&mut self, migrating: MigratingShard) -> StorageResult<()> {
        let MigratingShard { mut shard, held_requests, checks, relay_sequences, view, log_sequence, .. } =
            migrating;
        let shard_id = shard.replica.get_descriptor().id;
        // A replica must never see an older view, map, fence or suspension than it has acted on.
        if view.generation > self.context.view.generation {
            self.handle_view(view);
        }
        self.context.map = self.node.map.get_map();
        // The witness in this worker's frames must cover what the replica has made durable.
        self.log.raise_sequence(log_sequence);
        self.protection.add_shard_checks(&mut self.context, checks);
        self.relay.add_sequences(relay_sequences);
        // The engine keeps what it retains until this worker has asked the replica.
        self.retain_all_changes();
        shard.replica.enter_worker(&mut self.context);
        self.migrations.phase = Phase::Restating { write_number: self.context.log_write_number };
        self.migrations.received_count += 1;
        self.damage.has_migrated_replica = true;
        assert!(self.shards.insert(shard_id, shard).is_none(), "worker {} has shard {shard_id}", self.index);
        self.node.assignment.assign_shard(shard_id, self.index);
        self.update_shard(shard_id, |shard, context, _| shard.replica.handle_liveness_change(context));
        self.tick_recovery_fence()?;
        self.update_protection(|protection, worker| protection.update_suspensions(worker));
        held_requests.into_iter().try_for_each(|arrival| self.evaluate_request(arrival))
    }

    /// The log writes up to `synced_number` are durable.
    pub(super) fn finish_migration(&mut self, synced_number: u64) {
        if matches!(self.migrations.phase, Phase::Restating { write_number } if write_number <= synced_number)
        {
            self.migrations.phase = Phase::Idle;
            self.node.assignment.finish_migration();
        }
    }

    /// Returns the worker to which the shard has migrated since the host chose this one.
    pub(super) fn find_other_owner(&self, shard_id: ShardId) -> Option<usize> {
        match self.migrations.phase {
            _ if self.shards.contains_key(&shard_id) => None,
            Phase::Sent(migration) if migration.shard_id == shard_id => Some(migration.target_index),
            _ => Some(self.node.assignment.find_shard_worker(shard_id)).filter(|&index| index != self.index),
        }
    }

    pub(super) fn forward_input(&mut self, worker_index: usize, input: Input) {
        self.effect_buffer.effects.push(Effect::Forward { worker_index, input });
    }

    /// Returns `arrival` unless it must wait for a migration. Only this worker can answer a relayed request.
    #[inline]
    pub(super) fn hold_for_migration(&mut self, arrival: Arrival) -> Option<Arrival> {
        match &mut self.migrations.phase {
            Phase::Draining { migration, held_requests, held_bytes, .. }
                if migration.shard_id == arrival.flow.shard_id
                    && arrival.connection != ConnectionId::RELAY
                    && *held_bytes < MAX_HELD_BYTES =>
            {
                *held_bytes += arrival.size_bytes + size_of::<Arrival>();
                held_requests.push(arrival);
                None
            }
            _ => Some(arrival),
        }
    }

    pub(super) fn forward_request(&mut self, worker_index: usize, arrival: Arrival) {
        let Arrival { connection, request_id: id, size_bytes, received_at, .. } = arrival;
        if connection == ConnectionId::RELAY {
            let leader = Some(self.context.node_id);
            return self.effect_buffer.send_response(connection, id, Err(Rejection::NotLeader { leader }));
        }
        let body = RequestBody::Shard(arrival.flow.shard_id, arrival.request);
        let request = Request { id, timeout_ms: arrival.timeout.as_millis() as u32, body };
        self.forward_input(worker_index, Input::Request { connection, request, size_bytes, received_at });
    }

    /// Removes the messages of shards that have migrated from `frame`, and forwards them.
    pub(super) fn forward_messages(&mut self, from: NodeId, frame: &mut PeerFrame) {
        let mut forward_body = |shard_id, build_body: &dyn Fn() -> FrameBody| {
            let Some(worker_index) = self.find_other_owner(shard_id) else { return false };
            self.forward_input(worker_index, Input::Peer { from, frame: PeerFrame(build_body()) });
            true
        };
        let (cluster_version, fence_digest) = frame.get_requirements();
        match &mut frame.0 {
            FrameBody::VersionedReplication { sender, messages, .. }
            | FrameBody::FencedReplication { sender, messages, .. }
            | FrameBody::Replication { sender, messages } => messages.retain(|message| {
                let build_body = || {
                    PeerFrame::build_replication(
                        cluster_version,
                        fence_digest,
                        *sender,
                        vec![message.clone()],
                    )
                    .0
                };
                message.to.is_standby() || !forward_body(message.shard_id, &build_body)
            }),
            FrameBody::Relay(messages) => messages.retain(|message| {
                !forward_body(message.0.shard_id, &|| FrameBody::Relay(vec![message.clone()]))
            }),
            _ => {}
        }
    }

    /// Returns `result` unless its shard has migrated. Its permit must have been released.
    pub(super) fn forward_job_result(&mut self, result: JobResult) -> Option<JobResult> {
        let (JobResult::Read { shard_id, .. } | JobResult::Replica { shard_id, .. }) = result else {
            return Some(result);
        };
        let Some(worker_index) = self.find_other_owner(shard_id) else { return Some(result) };
        self.forward_input(worker_index, Input::Completion(Completion(Ok(result))));
        None
    }
}
