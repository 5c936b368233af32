//! The interface between a worker and the four mechanisms that protect against an old disk.
//!
//! A worker reports events, and this module orders the steps of the rollback checks, the suspensions, the witnesses and the
//! boot marker. Each step that another node may rely on waits here for the sync of its log write.

mod restarts;
mod start;
mod waits;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use zonemeta_liveness::{
    ArbitrationMessage, Confirmation, HEARTBEAT_INTERVAL, Incarnation, StoredSuspensions, SuspensionKey,
    Suspensions, Witness,
};
use zonemeta_protocol::codec::Tagged;
use zonemeta_protocol::{Feature, MonotonicTime, NodeId, ShardId};

pub(super) use self::restarts::Restarts;
use self::restarts::{RestartAnnouncer, RestartLog};
pub use self::start::{ProtectionRecords, StartParameters};
use super::ShardChecks;
use super::marker::MarkerUpdate;
use crate::{LogRecord, Replica, ReplicaContext, Standbys};

/// How often a worker that is writing its log anyway adds the witnesses.
const WITNESS_INTERVAL: Duration = Duration::from_millis(100);

/// What a worker lends to its [`RollbackProtection`] for one call.
pub struct WorkerReplicas<'a, Replicas> {
    pub context: &'a mut ReplicaContext,
    pub replicas: Replicas,
    pub standbys: &'a Standbys,
    /// As the node has stored it. That of `context` can be older.
    pub cluster_version: u32,
}

pub trait ReplicaIterator<'a>: Iterator<Item = &'a Replica> + Clone {}

impl<'a, Replicas: Iterator<Item = &'a Replica> + Clone> ReplicaIterator<'a> for Replicas {}

/// What the workers of a node share.
struct NodeState {
    suspensions: Suspensions,
    /// By node, how often `suspensions` was told of a contact.
    contact_counts: BTreeMap<NodeId, u64>,
    durable_restarts: Arc<Restarts>,
}

impl NodeState {
    fn record_contact(&mut self, now: MonotonicTime, node_id: NodeId, nonce: u64) {
        self.suspensions.record_contact(now, node_id, nonce);
        *self.contact_counts.entry(node_id).or_default() += 1;
    }
}

/// The state of the one worker that logs the node's witnesses and suspensions, and exchanges the messages with arbiters.
#[derive(Default)]
struct Recorder {
    witnesses_written_at: MonotonicTime,
    /// `None` until this process has written them.
    written_suspensions: Option<StoredSuspensions>,
    unsynced_write_number: Option<u64>,
    restart_log: RestartLog,
}

/// One worker's part in the protection of its node. [`RollbackProtection::start`] creates all of them.
pub struct RollbackProtection {
    worker_index: usize,
    incarnation: Incarnation,
    node: Arc<Mutex<NodeState>>,
    recorder: Option<Recorder>,
    /// The senders of frames since the last report to liveness.
    senders: Vec<(NodeId, Witness)>,
    synced_write_number: u64,
    /// The suspensions that cover the worker's replicas once write `coverage_write_number` is synced.
    covering_keys: Vec<SuspensionKey>,
    coverage_write_number: u64,
    /// For the boot marker, once the write with this number is synced.
    marker_update: Option<(u64, MarkerUpdate)>,
    messages: Vec<(NodeId, ArbitrationMessage)>,
    announcer: RestartAnnouncer,
}

fn lock_node(node: &Mutex<NodeState>) -> MutexGuard<'_, NodeState> {
    node.lock().expect("a panic aborts the process")
}

fn get_latest_write_number(context: &ReplicaContext) -> u64 {
    context.log_write_number - u64::from(context.log_buffer.is_empty())
}

fn delegate_states<'a>(worker: &mut WorkerReplicas<'a, impl ReplicaIterator<'a>>) {
    for suspension in worker.context.rollback.suspensions.clone().iter_preferred_suspensions() {
        worker.replicas.clone().for_each(|replica| replica.delegate_state(worker.context, suspension));
    }
}

impl RollbackProtection {
    /// Returns whether the messages in a frame of `sender` may be handled. Any incarnation but the view's is dead, or has not
    /// passed the witness check in both directions.
    #[inline]
    pub fn admit_sender(&mut self, context: &ReplicaContext, from: NodeId, sender: Witness) -> bool {
        if context.view.find_peer(from).and_then(|peer| peer.incarnation) != Some(sender.incarnation) {
            return (from, sender.incarnation) == (context.node_id, self.incarnation);
        }
        match self
            .senders
            .iter_mut()
            .find(|(id, known)| *id == from && known.incarnation == sender.incarnation)
        {
            Some((_, known)) => known.log_sequence = known.log_sequence.max(sender.log_sequence),
            None => self.senders.push((from, sender)),
        }
        true
    }

    /// Whether shard messages may go to `node_id`.
    #[inline]
    pub fn is_link_open(&self, context: &ReplicaContext, node_id: NodeId) -> bool {
        context.rollback.suspensions.find_link(node_id).is_none()
    }

    /// Returns the witnesses for liveness. Call after [`RollbackProtection::handle_tick`].
    pub fn take_senders(&mut self) -> Vec<(NodeId, Witness)> {
        std::mem::take(&mut self.senders)
    }

    /// Returns the incarnations that other nodes have reported, for liveness.
    pub fn take_reported_incarnations(&mut self) -> Vec<(NodeId, Incarnation)> {
        let take_incarnations = |_| lock_node(&self.node).suspensions.take_reported_incarnations();
        self.recorder.as_ref().map_or(Vec::new(), take_incarnations)
    }

    /// Returns the messages to send. Call after each method that takes [`WorkerReplicas`].
    pub fn take_messages(&mut self) -> Vec<(NodeId, ArbitrationMessage)> {
        std::mem::take(&mut self.messages)
    }

    /// Call directly after the shards have advanced. `has_transferred_roles` is set once a stopping worker has nothing left
    /// to transfer. Returns the shards that need [`Replica::advance_rollback_check`].
    pub fn handle_tick<'a>(
        &mut self,
        worker: &mut WorkerReplicas<'a, impl ReplicaIterator<'a>>,
        has_transferred_roles: bool,
    ) -> Vec<ShardId> {
        self.report_to_suspensions(worker.context, has_transferred_roles);
        self.update_suspensions(worker);
        let (context, replicas) = (&mut *worker.context, &worker.replicas);
        let keys = context.record_coverage(replicas.clone(), worker.standbys);
        if self.covering_keys.is_empty() {
            (self.covering_keys, self.coverage_write_number) = (keys, get_latest_write_number(context));
        }
        if self.marker_update.is_none() {
            let update = context.build_marker_update(replicas.clone(), worker.standbys);
            self.marker_update = Some((get_latest_write_number(context), update));
            self.apply_marker_update(context);
        }
        replicas.clone().for_each(|replica| replica.discard_stale_bound(context));
        if context.view.is_started { context.rollback.list_shards_under_check() } else { Vec::new() }
    }

    fn report_to_suspensions(&mut self, context: &ReplicaContext, has_transferred_roles: bool) {
        let (now, view, mut node) = (context.now.monotonic, &context.view, lock_node(&self.node));
        for (id, sender) in self.senders.iter().filter(|(id, _)| !view.get_peer_health(now, *id).is_down()) {
            node.record_contact(now, *id, sender.incarnation.nonce);
        }
        if self.coverage_write_number <= self.synced_write_number {
            self.covering_keys
                .drain(..)
                .for_each(|key| node.suspensions.record_coverage(self.worker_index, key));
        }
        if has_transferred_roles {
            node.suspensions.record_drain(now, view, self.worker_index);
        }
        for suspension in context.rollback.iter_unconfirmed_suspensions() {
            if view.find_live_peer(suspension.key.node_id).is_none() {
                node.suspensions.request_confirmation(now, suspension);
            }
        }
    }

    fn apply_marker_update(&mut self, context: &ReplicaContext) {
        if let Some((_, update)) =
            self.marker_update.take_if(|(number, _)| *number <= self.synced_write_number)
        {
            context.rollback.marker.record_replicas(update);
        }
    }

    /// Call about once a second. Repeats the delegations, which may be lost, and forgets the checks of replicas that have left.
    pub fn handle_slow_tick<'a>(&mut self, worker: &mut WorkerReplicas<'a, impl ReplicaIterator<'a>>) {
        delegate_states(worker);
        self.messages.extend(self.announcer.build_messages(worker));
        let replica_ids = BTreeMap::from_iter(worker.replicas.clone().map(Replica::get_key));
        let mut checks = std::mem::take(&mut worker.context.rollback);
        checks.retain_replicas(|shard_id, replica_id| match replica_ids.get(&shard_id) {
            _ if worker.standbys.has_standby(shard_id, replica_id) => true,
            Some(&local_id) => local_id <= replica_id,
            None => {
                let mapped = worker.context.find_mapped_shard(shard_id);
                mapped.is_none_or(|shard| shard.has_replica_on(worker.context.node_id))
            }
        });
        worker.context.rollback = checks;
        self.write_witnesses(worker.context);
    }

    pub fn handle_message<'a>(
        &mut self,
        worker: &mut WorkerReplicas<'a, impl ReplicaIterator<'a>>,
        from: NodeId,
        message: ArbitrationMessage,
    ) {
        let (now, context) = (worker.context.now.monotonic, &*worker.context);
        // A hung arbiter falls silent at its next write, so its links must replace it before they need it.
        if message.is_query() && context.view.is_stalled {
            return;
        }
        let mut node = lock_node(&self.node);
        // A node that is no peer sends no replication frame that would end its waiver. Only a peer's nonce is compared.
        if context.view.find_peer(from).is_none() {
            node.record_contact(now, from, 0);
        }
        context.rollback.marker.update_starts(|starts| starts.handle_message(now, from, &message));
        node.suspensions.handle_message(now, from, message);
        drop(node);
        self.update_suspensions(worker);
    }

    /// The worker's log writes up to `synced_number` are durable.
    pub fn handle_log_synced<Replicas>(&mut self, worker: &WorkerReplicas<Replicas>, synced_number: u64) {
        self.synced_write_number = synced_number;
        self.apply_marker_update(worker.context);
        if let Some(restarts) =
            self.recorder.as_mut().and_then(|recorder| recorder.restart_log.take_synced(synced_number))
        {
            lock_node(&self.node).durable_restarts = Arc::new(restarts);
        }
        if let Some(recorder) = &mut self.recorder
            && recorder.unsynced_write_number.take_if(|number| *number <= synced_number).is_some()
        {
            self.messages.extend(lock_node(&self.node).suspensions.take_messages());
        }
    }

    /// Removes the checks of a shard that moves to another worker.
    pub fn take_shard_checks(&mut self, context: &mut ReplicaContext, shard_id: ShardId) -> ShardChecks {
        context.rollback.take_shard_checks(shard_id)
    }

    /// Call before the shard's replica enters the worker, and [`RollbackProtection::update_suspensions`] afterwards.
    pub fn add_shard_checks(&mut self, context: &mut ReplicaContext, checks: ShardChecks) {
        context.rollback.add_shard_checks(checks);
    }

    /// Gives the worker the node's latest suspensions.
    pub fn update_suspensions<'a>(&mut self, worker: &mut WorkerReplicas<'a, impl ReplicaIterator<'a>>) {
        if let Some(recorder) = &mut self.recorder {
            let (context, cluster_version) = (&mut *worker.context, worker.cluster_version);
            let (now, mut node) = (context.now.monotonic, lock_node(&self.node));
            node.suspensions.update_links(now, &context.view, &context.map, cluster_version);
            context.rollback.marker.update_starts(|starts| {
                let has_audits = Feature::BootMarker.is_enabled(cluster_version);
                starts.update_audits(now, &mut node.suspensions, has_audits)
                    | starts.record_view(now, &context.view)
            });
            let suspensions = node.suspensions.build_stored_state();
            if recorder.written_suspensions.as_ref() != Some(&suspensions) {
                recorder.write_suspensions(context, suspensions);
            }
            recorder.write_confirmations(context, node.suspensions.confirmations.take_unlogged());
            if recorder.restart_log.start_write(context) {
                recorder.write_witnesses(context);
            }
            if recorder.unsynced_write_number.is_none() {
                self.messages.extend(node.suspensions.take_messages());
            }
        }
        let node = lock_node(&self.node);
        let view = node.suspensions.build_view();
        worker.context.rollback.durable_restarts = node.durable_restarts.clone();
        drop(node);
        let previous = std::mem::replace(&mut worker.context.rollback.suspensions, view);
        let is_new = |suspension| !previous.iter_preferred_suspensions().any(|known| known == suspension);
        if worker.context.rollback.suspensions.iter_preferred_suspensions().any(is_new) {
            delegate_states(worker);
        }
    }

    /// Restates the coverage and the suspensions. Call once per checkpoint.
    pub fn write_checkpoint(&mut self, context: &mut ReplicaContext) {
        context.restate_coverage();
        if let Some(recorder) = &mut self.recorder {
            let suspensions = &lock_node(&self.node).suspensions;
            recorder.write_suspensions(context, suspensions.build_stored_state());
            recorder.write_confirmations(context, suspensions.confirmations.list_confirmations());
        }
    }

    /// Always appends a record, so that even an idle worker notices a hung disk and a due checkpoint.
    pub fn write_witnesses(&mut self, context: &mut ReplicaContext) {
        match &mut self.recorder {
            Some(recorder) => recorder.write_witnesses(context),
            None => context.append_log_record(&LogRecord::Probe),
        }
    }

    /// Call at the end of each tick. Logs the witnesses more often while the worker's latest write, at `submitted_at`, is recent.
    pub fn refresh_witnesses(&mut self, context: &mut ReplicaContext, submitted_at: MonotonicTime) {
        let now = context.now.monotonic;
        if let Some(recorder) = &mut self.recorder
            && now - submitted_at < HEARTBEAT_INTERVAL
            && now - recorder.witnesses_written_at >= WITNESS_INTERVAL
        {
            recorder.write_witnesses(context);
        }
    }
}

impl Recorder {
    fn write_witnesses(&mut self, context: &mut ReplicaContext) {
        self.witnesses_written_at = context.now.monotonic;
        let witnesses = context.view.peers.iter().map(|peer| (peer.node_id, peer.witnesses.clone()));
        context.append_log_record(&LogRecord::Witnesses(witnesses.collect()));
    }

    fn write_confirmations(&mut self, context: &mut ReplicaContext, confirmations: Vec<Confirmation>) {
        if !confirmations.is_empty() {
            context.append_log_record(&LogRecord::Confirmations(Tagged(confirmations)));
            self.unsynced_write_number = Some(context.log_write_number);
        }
    }

    fn write_suspensions(&mut self, context: &mut ReplicaContext, suspensions: StoredSuspensions) {
        // A suspension ends with its peer, so the peers must be stored no later.
        self.write_witnesses(context);
        context.append_log_record(&LogRecord::Suspensions(suspensions.clone()));
        self.written_suspensions = Some(suspensions);
        self.unsynced_write_number = Some(context.log_write_number);
    }
}
