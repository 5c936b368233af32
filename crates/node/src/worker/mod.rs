//! A worker owns a set of shards and never blocks. This file holds its state and its two entry points.

mod checkpoint;
mod children;
mod cluster_version;
mod control;
mod damage;
mod duty_handle;
mod leader_hints;
mod links;
mod long_reads;
mod maintenance;
mod membership;
mod migration;
mod pacing;
mod peers;
mod quorum_recovery;
mod readiness;
mod rebuild;
mod recovery_fence;
mod relay;
mod repair;
mod requests;
mod retention;
mod rollback;
mod signing;
mod statistics;
mod superseded_replicas;
mod view_changes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};

use rustc_hash::FxHashMap;
use zonemeta_liveness::LivenessView;
use zonemeta_protocol::{MonotonicTime, NodeId, Now, ReplicaStatus, ShardId};
use zonemeta_replication::{
    ReplayedReplica, Replica, ReplicaContext, RollbackProtection, ShardMessage, Standbys,
};
use zonemeta_storage::{LogPosition, StorageResult};

use self::control::ControlLink;
use self::damage::DamageState;
pub(crate) use self::duty_handle::WorkerHandle;
use self::maintenance::Maintenance;
pub(crate) use self::migration::MigratingShard;
use self::migration::Migrations;
use self::pacing::Pacing;
use self::readiness::Readiness;
pub(crate) use self::rebuild::{Rebuild, is_recovered_since};
pub(crate) use self::recovery_fence::{FenceMessage, NodeFences};
use self::relay::Relay;
pub(crate) use self::relay::{RelayEnvelope, RelayId, RelayMessage};
pub use self::statistics::WorkerStatistics;
use crate::admission::{EffectBuffer, RequestQueue};
use crate::checkpoint::{CheckpointCounters, LogProgress};
use crate::disk::InitialCluster;
use crate::duties::{DUTY_WORKER_INDEX, NodeDuties};
use crate::effect::{JobResult, catch_damage};
use crate::flow_control::Batching;
use crate::shard::Shard;
use crate::sync_monitor::SyncMonitor;
use crate::{Disk, Effect, Input, Job, NodeSettings, SharedMap, WorkerAssignment};

/// A larger log write takes its buffer along, so that the worker keeps no copy of that size.
const MAX_RETAINED_LOG_BUFFER_BYTES: usize = 1 << 20;

/// What the workers of a node share.
pub(crate) struct NodeContext {
    pub settings: NodeSettings,
    pub initial_cluster: Arc<InitialCluster>,
    pub map: Arc<SharedMap>,
    /// Whether a read error has made the start use the map of `initial_cluster`.
    pub was_map_unreadable: bool,
    /// Whether the data directory once had cluster version 5.
    pub is_migrated: bool,
    pub assignment: Arc<WorkerAssignment>,
    pub fences: Mutex<NodeFences>,
    pub recovered_shards: Mutex<superseded_replicas::RecoveredShards>,
    pub disk: Disk,
    pub rebuild: Rebuild,
    pub change_log_budget: zonemeta_objects::ChangeLogBudget,
    pub lifecycle_pacer: zonemeta_objects::LifecyclePacer,
    pub checkpoints: Arc<CheckpointCounters>,
    /// By worker, the first change sequence that its replicas may have to export.
    pub retained_sequences: Vec<AtomicU64>,
}

pub struct Worker {
    index: usize,
    node: Arc<NodeContext>,
    context: ReplicaContext,
    requests: RequestQueue,
    effect_buffer: EffectBuffer,
    long_reads: long_reads::LongReads,
    relay: Relay,
    links: links::Links,
    shards: FxHashMap<ShardId, Shard>,
    standbys: Standbys,
    /// Shards that have had an input since they last advanced.
    dirty_shards: Vec<ShardId>,
    /// Shards that have had a peer message in this round, or a sync that has let their leader apply entries.
    messaged_shards: Vec<ShardId>,
    /// Shards that get the next tick. An idle shard is not among them.
    active_shards: BTreeSet<ShardId>,
    /// Shards that wait for a log sync.
    unsynced_shards: BTreeSet<ShardId>,
    /// The latest vote requests for replicas that this worker lacks, newest first.
    early_votes: VecDeque<ShardMessage>,
    log: LogProgress,
    syncs: SyncMonitor,
    batching: Batching,
    pacing: Pacing,
    frame_sent_at: BTreeMap<NodeId, MonotonicTime>,
    /// As of the latest view. Each response names one.
    congested_nodes: Vec<NodeId>,
    /// Only one worker of a node has them.
    duties: Option<Box<NodeDuties>>,
    control: ControlLink,
    version_change: cluster_version::VersionChange,
    damage: DamageState,
    protection: RollbackProtection,
    maintenance: Maintenance,
    migrations: Migrations,
    readiness: Readiness,
    recovery: recovery_fence::WorkerRecovery,
    staged_catalog: quorum_recovery::StagedCatalog,
}

impl Worker {
    pub(crate) fn new(
        index: usize,
        node: Arc<NodeContext>,
        mut context: ReplicaContext,
        position: LogPosition,
        replicas: Vec<ReplayedReplica>,
        standbys: Standbys,
        protection: RollbackProtection,
    ) -> Worker {
        let shards = replicas
            .into_iter()
            .map(|replayed| (replayed.get_shard_id(), Shard::new(Replica::new(&mut context, replayed))))
            .collect();
        let mut worker = Worker {
            index,
            log: LogProgress::new(position, &node.settings, node.checkpoints.clone()),
            duties: (index == DUTY_WORKER_INDEX).then(|| Box::new(NodeDuties::load_stored(&node))),
            syncs: SyncMonitor::default(),
            batching: Batching::new(node.settings.worker_count),
            pacing: Pacing::default(),
            long_reads: Default::default(),
            relay: Relay::default(),
            links: Default::default(),
            damage: DamageState::default(),
            protection,
            maintenance: Maintenance::default(),
            migrations: Migrations::default(),
            readiness: Readiness::default(),
            recovery: Default::default(),
            staged_catalog: Default::default(),
            requests: RequestQueue::new(node.settings.round_cost),
            effect_buffer: EffectBuffer::new(node.settings.slow_request_threshold, &node.settings.memory),
            node,
            context,
            shards,
            standbys,
            dirty_shards: Vec::new(),
            messaged_shards: Vec::new(),
            active_shards: BTreeSet::new(),
            unsynced_shards: BTreeSet::new(),
            early_votes: VecDeque::new(),
            frame_sent_at: BTreeMap::new(),
            congested_nodes: Vec::new(),
            control: ControlLink::default(),
            version_change: Default::default(),
        };
        let node = worker.node.clone();
        worker.update_all_shards(|replica, context| {
            if node.settings.quarantined_shards.contains(&replica.get_descriptor().id) {
                replica.enter_quarantine(context, "it has made the previous processes panic");
            }
        });
        worker
    }

    /// `now` must be read after `input` arrived. After an error the
    /// node stops; after [`zonemeta_storage::StorageError::Corruption`] it also abandons its disk.
    pub fn handle_input(&mut self, now: Now, input: Input) -> StorageResult<()> {
        (self.context.now, self.effect_buffer.now) = (now, now.monotonic);
        match input {
            Input::Request { connection, request, size_bytes, received_at } => {
                self.handle_request(connection, request, size_bytes, received_at)?;
            }
            Input::Peer { from, frame } => self.handle_frame(from, frame)?,
            Input::Liveness(view) => self.handle_view(view),
            Input::LogSynced { number, position } => {
                self.run_duty(|duties, worker| duties.fence_log.handle_log_synced(worker, number))
                    .transpose()?;
                self.handle_log_synced(number, position)
            }
            Input::Completion(completion) => self.handle_job_result(completion.0?)?,
            Input::Child(child) => self.start_child(*child)?,
            Input::Migration(migrating) => self.receive_shard(*migrating)?,
            Input::Report(message) => self.handle_report_message(*message),
            Input::ExchangeResult(exchange, result) => self.handle_exchange_result(exchange, result)?,
        }
        Ok(())
    }

    /// Call after each group of inputs, and at [`Worker::get_deadline`]. The larger the group, the fewer
    /// entries, frames and log writes its requests need.
    pub fn collect_effects(&mut self, now: Now, effects: &mut Vec<Effect>) -> StorageResult<()> {
        (self.context.now, self.effect_buffer.now) = (now, now.monotonic);
        self.release_held_frames()?;
        self.serve_queued_requests()?;
        if self.batching.take_frame_slot(now.monotonic) {
            self.advance_shards()?;
            if self.batching.is_tick_due(now.monotonic, self.maintenance.tick_at) {
                self.handle_tick()?;
                self.expire_relayed_requests();
                self.tick_links();
                self.run_duty(|duties, worker| duties.catalog.reject_expired_queries(worker));
                self.reject_expired_long_reads()?;
                self.advance_shards()?;
            }
            self.drive_checkpoint();
            self.advance_migration()?;
            self.context.release_repair_messages();
            self.send_due_frames();
        } else {
            self.apply_messaged_shards()?;
            if !self.context.messages.is_empty()
                && self.batching.take_response_slot(now.monotonic, !self.context.log_buffer.is_empty())
            {
                self.send_due_frames();
            }
        }
        self.messaged_shards.clear();
        if !self.context.log_buffer.is_empty() && self.batching.take_log_slot(now.monotonic) {
            self.submit_log_write();
        }
        self.start_bulk_reads()?;
        self.run_duty(|duties, worker| duties.catalog.advance_queries(worker));
        self.send_relay_frames();
        self.send_backlogs();
        self.attach_leader_hints();
        self.effect_buffer.take_effects(effects);
        Ok(())
    }

    pub fn list_replicas(&self, now: Now) -> Vec<ReplicaStatus> {
        self.shards.values().map(|shard| shard.replica.get_status(&self.context, now.monotonic)).collect()
    }

    /// Runs `update` on the shard if this worker has it, and schedules the shard to advance.
    fn update_shard<T>(
        &mut self,
        shard_id: ShardId,
        update: impl FnOnce(&mut Shard, &mut ReplicaContext, &mut EffectBuffer) -> T,
    ) -> Option<T> {
        let shard = self.shards.get_mut(&shard_id)?;
        if !std::mem::replace(&mut shard.is_dirty, true) {
            self.dirty_shards.push(shard_id);
        }
        Some(update(shard, &mut self.context, &mut self.effect_buffer))
    }

    fn update_all_shards(&mut self, update: impl Fn(&mut Replica, &mut ReplicaContext)) {
        for shard_id in self.shards.keys().copied().collect::<Vec<_>>() {
            self.update_shard(shard_id, |shard, context, _| update(&mut shard.replica, context));
        }
    }

    fn handle_view(&mut self, view: Arc<LivenessView>) {
        let has_changed = view.generation != self.context.view.generation && view.is_started;
        let previous_view = std::mem::replace(&mut self.context.view, view);
        self.update_congested_nodes();
        if has_changed {
            view_changes::log_view_changes(&previous_view, &self.context.view, self.context.now.monotonic);
            self.update_all_shards(Replica::handle_liveness_change);
        }
    }

    fn handle_log_synced(&mut self, number: u64, position: LogPosition) {
        self.log.record_sync(number, position);
        self.syncs.record_sync(self.context.now.monotonic, number);
        self.batching.handle_log_synced();
        self.release_children(number);
        self.finish_migration(number);
        self.update_protection(|protection, worker| protection.handle_log_synced(worker, number));
        self.standbys.handle_log_synced(&mut self.context, number);
        for shard_id in std::mem::take(&mut self.unsynced_shards) {
            let states = self.update_shard(shard_id, |shard, context, _| {
                shard.replica.handle_log_synced(context, number);
                (
                    shard.replica.has_unsynced_writes(),
                    shard.is_leader() && shard.replica.has_unapplied_commits(),
                )
            });
            let Some((is_unsynced, has_commits)) = states else { continue };
            if has_commits {
                self.messaged_shards.push(shard_id);
            }
            // The next sync may be reported before the shard advances.
            if is_unsynced {
                self.unsynced_shards.insert(shard_id);
            }
        }
    }

    fn handle_job_result(&mut self, mut result: JobResult) -> StorageResult<()> {
        if let Some(permit) = result.find_permit_mut().and_then(Option::take) {
            self.effect_buffer.finish_read_job(self.context.now.monotonic, permit);
        }
        let Some(result) = self.forward_job_result(result) else { return Ok(()) };
        match result {
            JobResult::Read { shard_id, service_id, reply_id, output, .. } => {
                let Some(output) = output else {
                    return self.handle_damaged_read(shard_id, Some(service_id));
                };
                self.update_shard(shard_id, |shard, context, effect_buffer| {
                    shard.handle_read_output(context, effect_buffer, service_id, reply_id, output)
                })
                .transpose()?;
            }
            JobResult::WorkLimitExceeded { job, .. } => self.queue_long_read(*job)?,
            JobResult::LongRead(flow, result) => {
                self.finish_long_read(flow);
                self.handle_job_result(*result)?;
            }
            JobResult::BulkRead { started_at, result } => {
                self.effect_buffer.bulk_reads.finish_job(self.context.now.monotonic, started_at);
                self.handle_job_result(*result)?;
            }
            JobResult::Replica { replica_id, output, .. } if replica_id.is_standby() => {
                output.into_iter().for_each(|output| output.send_standby_answer(&mut self.context))
            }
            JobResult::Replica { shard_id, output: None, .. } => self.handle_damaged_read(shard_id, None)?,
            JobResult::Replica { shard_id, replica_id, output: Some(output) } => {
                self.update_shard(shard_id, |shard, context, _| {
                    if shard.replica.get_replica_id() == replica_id {
                        shard.replica.handle_job_output(context, output);
                    }
                });
            }
            JobResult::CheckpointFlushed => self.log.record_flush(),
            JobResult::DiskSpace(space) => {
                self.run_routed_duty(|duties, worker| duties.space.handle_disk_space(worker, space))
            }
            JobResult::RecoveryFlushed(replicas) => {
                replicas.into_iter().for_each(|child| self.forward_child(child))
            }
            JobResult::Done => {}
        }
        Ok(())
    }

    fn advance_shards(&mut self) -> StorageResult<()> {
        for shard_id in self.dirty_shards.drain(..) {
            let shard = self.shards.get_mut(&shard_id).expect("a removed shard is not dirty");
            shard.advance(&self.node, &mut self.context, &mut self.effect_buffer)?;
            self.active_shards.insert(shard_id);
            if shard.replica.has_unsynced_writes() {
                self.unsynced_shards.insert(shard_id);
            }
        }
        for (shard_id, replica_id, job) in self.context.jobs.drain(..) {
            let job = Job::new(false, move |engine| {
                Ok(JobResult::Replica { shard_id, replica_id, output: catch_damage(job(engine))? })
            });
            self.effect_buffer.effects.push(Effect::Run(job));
        }
        Ok(())
    }

    /// Between frames, a follower still logs the entries that it receives, and a leader answers those that
    /// have committed. The shards stay dirty.
    fn apply_messaged_shards(&mut self) -> StorageResult<()> {
        self.messaged_shards.sort_unstable();
        self.messaged_shards.dedup();
        for shard_id in &self.messaged_shards {
            if let Some(shard) = self.shards.get_mut(shard_id) {
                shard.apply_entries(&self.node, &mut self.context, &mut self.effect_buffer)?;
            }
        }
        Ok(())
    }

    fn submit_log_write(&mut self) {
        let has_writes =
            |id: &&ShardId| self.shards.get(id).is_some_and(|shard| shard.replica.has_unsynced_writes());
        self.unsynced_shards.extend(self.dirty_shards.iter().filter(has_writes));
        let number = self.context.log_write_number;
        self.context.log_write_number += 1;
        self.syncs.record_submission(self.context.now.monotonic, number);
        self.log.record_submission(number, self.context.log_buffer.len() as u64);
        let buffer = &mut self.context.log_buffer;
        let record = if buffer.len() > MAX_RETAINED_LOG_BUFFER_BYTES {
            std::mem::take(buffer).into()
        } else {
            bytes::Bytes::copy_from_slice(buffer)
        };
        buffer.clear();
        self.effect_buffer.effects.push(Effect::AppendLog { number, record });
    }
}
