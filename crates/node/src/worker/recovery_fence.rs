//! Stores the [fences](RecoveryFence) of `admin recover`, stops the replicas that they cover, and spreads them.
//!
//! The node [logs them](crate::duties), so a disk that loses one is rolled back like one that loses a vote. Frames
//! carry a digest of the sender's fences. A node drops the messages of a frame with another digest, and exchanges the
//! difference instead. So no node completes a commit, a round or a rollback check with another without having its fences.

use std::collections::BTreeMap;
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::codec::Tagged;
use zonemeta_protocol::{
    Feature, MonotonicTime, NodeId, Position, RecoveryFence, RecoveryFences, Rejection, Reply,
    ShardDescriptor, ShardId,
};
use zonemeta_storage::StorageResult;

use super::quorum_recovery::RETRY_REJECTION;
use super::superseded_replicas::StartupAnswers;
use super::{NodeContext, Worker};
use crate::peer_frame::FrameBody;
use crate::{Effect, PeerFrame};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FenceMessage {
    /// Asks for recovered shards. `shards` has the start of each of the sender's replicas, and the controller.
    Query {
        check_id: u64,
        shards: Vec<(ShardId, Position)>,
    },
    Answer {
        check_id: u64,
        recovered: Vec<ShardDescriptor>,
        /// For release 0.3.0: the nodes whose recoveries the sender may have missed too. `None` stands for all.
        awaited_nodes: Option<std::collections::BTreeSet<NodeId>>,
    },
    /// The `command_id` of each of the sender's fences. Requires [`Feature::RecoveryFences`], like the next.
    CommandIds(Vec<u64>),
    MissingFence(Tagged<RecoveryFence>),
}

/// Shared by the workers of a node. No request for an object takes its lock.
pub(crate) struct NodeFences {
    fences: Arc<RecoveryFences>,
    /// By worker, the number of fences that it obeys.
    applied_counts: Vec<usize>,
    synced_count: usize,
}

impl NodeFences {
    /// A crash may have left the record of `replayed` unsynced, so the node writes it again.
    pub fn new(replayed: Arc<RecoveryFences>, worker_count: usize) -> NodeFences {
        let applied_counts = vec![replayed.count_fences(); worker_count];
        NodeFences { fences: replayed, applied_counts, synced_count: 0 }
    }
}

/// Allows one message to each node per [`RETRY_INTERVAL`].
#[derive(Default)]
pub(super) struct RetryTimers(BTreeMap<NodeId, MonotonicTime>);

impl RetryTimers {
    pub fn take_due_slot(&mut self, now: MonotonicTime, node_id: NodeId) -> bool {
        let due_at = self.0.entry(node_id).or_default();
        let is_due = now >= *due_at;
        if is_due {
            *due_at = now + RETRY_INTERVAL;
        }
        is_due
    }
}

/// A worker's state for recoveries.
#[derive(Default)]
pub(super) struct WorkerRecovery {
    /// The answers whose recovered shards this worker has acted on.
    pub answers: StartupAnswers,
    pub query_timers: RetryTimers,
    pub retentions: super::retention::Retentions,
    exchange_timers: RetryTimers,
}

impl NodeContext {
    pub fn record_synced_fences(&self, fence_count: usize) {
        self.lock_fences().synced_count = fence_count;
    }

    fn lock_fences(&self) -> MutexGuard<'_, NodeFences> {
        self.fences.lock().expect("a panic aborts the process")
    }
}

impl Worker {
    /// Succeeds once `fence` is durable and every worker obeys it. The sender retries until then.
    pub(super) fn store_recovery_fence(&mut self, fence: RecoveryFence) -> Result<Reply, Rejection> {
        fence.validate().map_err(|error| Rejection::InvalidArgument(error.message))?;
        let (epoch, command_id, node_id) = (fence.epoch, fence.command_id, self.context.node_id);
        if fence.retired_nodes.contains(&node_id) {
            let message = format!("retired_nodes has node {node_id}, which is running");
            return Err(Rejection::InvalidArgument(message));
        }
        let highest_epoch = self.run_routed_duty(|duties, worker| duties.get_highest_epoch(worker));
        let known = &self.context.recovery.fences;
        // Of two commands with one epoch, the nodes that both need confirm at most one.
        let is_outdated = match known.has_command(command_id) {
            true => known.iter_fences().any(|other| other.command_id != command_id && other.epoch >= epoch),
            false => highest_epoch >= epoch,
        };
        if is_outdated {
            return Err(Rejection::InvalidArgument(format!(
                "epoch is {epoch}, but another command has used epoch {highest_epoch}; repeat this one once that has ended"
            )));
        }
        self.insert_fence(fence);
        let node = self.node.lock_fences();
        let count = node.fences.count_fences();
        let is_stored = node.fences.has_command(command_id)
            && node.applied_counts.iter().chain([&node.synced_count]).all(|&other| other == count);
        if is_stored { Ok(Reply::Done) } else { Err(RETRY_REJECTION) }
    }

    /// Only raises the cluster version if that is too low: a cluster without a quorum cannot upgrade
    /// otherwise. The sender repeats `fence`.
    fn insert_fence(&mut self, fence: RecoveryFence) {
        let min_version = Feature::RecoveryFences.get_min_version();
        if self.node.map.get_cluster_version() < min_version {
            return self.adopt_cluster_version(min_version);
        }
        if !self.context.recovery.fences.has_command(fence.command_id) {
            tracing::warn!(%fence.epoch, fence.has_controller, ?fence.destroyed_nodes, "stopping shards for a recovery");
            Arc::make_mut(&mut self.node.lock_fences().fences).insert_fence(fence);
            self.apply_fences();
        }
    }

    pub(super) fn tick_recovery_fence(&mut self) -> StorageResult<()> {
        self.apply_fences();
        self.remove_superseded_replicas()
    }

    fn apply_fences(&mut self) {
        let fences = self.node.lock_fences().fences.clone();
        let count = fences.count_fences();
        if count > self.context.recovery.fences.count_fences() {
            let previous_era = self.context.recovery.get_controller_era();
            self.context.recovery.fences = fences;
            // A request in progress may be for a bucket that the controller's recovery loses.
            let is_catalog_outdated = self.context.recovery.get_controller_era() > previous_era;
            self.update_all_shards(|replica, context| replica.handle_fence(context, is_catalog_outdated));
            self.node.lock_fences().applied_counts[self.index] = count;
        }
        self.run_duty(|duties, worker| duties.fence_log.write_new_fences(worker));
    }

    /// Returns whether the messages of a frame with `fence_digest` may be handled.
    #[inline]
    pub(super) fn admit_fence_digest(&mut self, from: NodeId, fence_digest: u64) -> bool {
        let fences = &self.context.recovery.fences;
        if fence_digest == fences.compute_digest() {
            return !fences.is_retired(from) && !fences.is_retired(self.context.node_id);
        }
        self.send_command_ids(from);
        false
    }

    fn send_command_ids(&mut self, to: NodeId) {
        if to != self.context.node_id
            && self.recovery.exchange_timers.take_due_slot(self.context.now.monotonic, to)
        {
            let command_ids =
                self.context.recovery.fences.iter_fences().map(|fence| fence.command_id).collect();
            self.send_fence_message(to, FenceMessage::CommandIds(command_ids));
        }
    }

    pub(super) fn handle_fence_message(&mut self, from: NodeId, message: FenceMessage) -> StorageResult<()> {
        match message {
            FenceMessage::Query { check_id, shards } => self.answer_recovery_query(from, check_id, &shards),
            FenceMessage::Answer { check_id, recovered, .. } => {
                self.handle_recovery_answer(from, check_id, &recovered)?
            }
            FenceMessage::CommandIds(command_ids) => {
                let fences = self.context.recovery.fences.clone();
                for fence in fences.iter_fences().filter(|fence| !command_ids.contains(&fence.command_id)) {
                    self.send_fence_message(from, FenceMessage::MissingFence(Tagged(fence.clone())));
                }
                if command_ids.iter().any(|&id| !fences.has_command(id)) {
                    self.send_command_ids(from);
                }
            }
            FenceMessage::MissingFence(Tagged(fence)) if fence.validate().is_ok() => self.insert_fence(fence),
            FenceMessage::MissingFence(_) => {}
        }
        Ok(())
    }

    pub(super) fn send_fence_message(&mut self, to: NodeId, message: FenceMessage) {
        self.effect_buffer.effects.push(Effect::Send { to, frame: PeerFrame(FrameBody::Fence(message)) });
    }
}
