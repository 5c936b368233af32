//! Keeps a returning node from reviving a shard that an operator has recovered without it.
//!
//! Two former voters are a quorum of the configuration that they know, so Raft cannot stop them. After a start, a
//! pause or an isolation, a node therefore drops shard messages until it has asked other nodes for the recoveries
//! of its ranges, and has erased the replicas that those supersede. A recovery reaches every running node through
//! the map, so one answer from such a node is enough. journal/quorum-recovery.md has the alternatives.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::MutexGuard;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::{
    ClusterMap, MIN_RECOVERY_SILENCE, MonotonicTime, NodeId, Position, ShardDescriptor, ShardId,
};
use zonemeta_replication::ReplicaContext;
use zonemeta_storage::StorageResult;

use super::{NodeContext, Worker};
use crate::peer_frame::FrameBody;
use crate::{Effect, PeerFrame};

/// No recovery fits into an absence of this length.
const MAX_UNCHECKED_ABSENCE: Duration = MIN_RECOVERY_SILENCE.saturating_sub(Duration::from_secs(1));
/// Counts from the first contact with another node. It ends within the wait that every start has.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(400);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Asked besides the peers, which may all have been lost with this node.
const EXTRA_TARGETS_PER_ZONE: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FenceMessage {
    /// `shards` has the start of each of the sender's replicas.
    Query {
        check_id: u64,
        shards: Vec<(ShardId, Position)>,
    },
    Answer {
        check_id: u64,
        recovered: Vec<ShardDescriptor>,
    },
}

/// Shared by the workers of a node. No request takes its lock.
#[derive(Default)]
pub(crate) struct RecoveryFence {
    /// Shard messages are admitted until this time.
    open_until: MonotonicTime,
    check: Option<Check>,
    /// From local replicas and from answers. The map may lack them.
    recovered: BTreeMap<ShardId, ShardDescriptor>,
    live_peers: BTreeSet<NodeId>,
    queried_at: MonotonicTime,
}

struct Check {
    id: u64,
    answered_nodes: BTreeSet<NodeId>,
    deadline: Option<MonotonicTime>,
    advanced_at: MonotonicTime,
}

impl RecoveryFence {
    /// Returns the latest recovery that covers the replica of `shard_id` that begins at `start`.
    fn find_recovery<'a>(
        &'a self,
        map: &'a ClusterMap,
        shard_id: ShardId,
        start: &Position,
    ) -> Option<&'a ShardDescriptor> {
        let is_covering = |other: &&ShardDescriptor| {
            other.id == shard_id || shard_id != ShardId::CONTROLLER && other.range.contains(start)
        };
        let covering = self.recovered.values().filter(is_covering).chain([map.get_group_at(shard_id, start)]);
        covering.filter(|other| other.get_era() > 0).max_by_key(|other| other.generation)
    }

    fn record_recovery(&mut self, descriptor: &ShardDescriptor) {
        if self.recovered.get(&descriptor.id).is_none_or(|known| known.generation < descriptor.generation) {
            self.recovered.insert(descriptor.id, descriptor.clone());
        }
    }

    /// Returns the nodes to ask now. `nonce` is the incarnation's.
    fn advance_check(&mut self, context: &ReplicaContext, nonce: u64) -> BTreeSet<NodeId> {
        let (now, view) = (context.now.monotonic, &context.view);
        let live_peers = view.peers.iter().filter(|peer| peer.is_live);
        let has_contact = live_peers.clone().any(|peer| now - peer.heard_at < ANSWER_TIMEOUT);
        if now < self.open_until {
            if has_contact || view.peers.is_empty() {
                self.open_until = now + MAX_UNCHECKED_ABSENCE;
            }
            // Former voters that stayed in contact during a partition notice no absence, but peers that return.
            let previous_peers =
                std::mem::replace(&mut self.live_peers, live_peers.map(|peer| peer.node_id).collect());
            return &self.live_peers - &previous_peers;
        }
        // A pause outdates the answers and the deadline.
        self.check.take_if(|check| now - check.advanced_at >= MAX_UNCHECKED_ABSENCE);
        let check = self.check.get_or_insert_with(|| Check {
            id: nonce.wrapping_add(now.0),
            answered_nodes: BTreeSet::new(),
            deadline: None,
            advanced_at: now,
        });
        check.advanced_at = now;
        if has_contact || !check.answered_nodes.is_empty() {
            check.deadline.get_or_insert(now + ANSWER_TIMEOUT);
        }
        let targets = &list_targets(context) - &check.answered_nodes;
        if check.deadline.is_some_and(|deadline| now >= deadline || targets.is_empty()) {
            (self.check, self.open_until) = (None, now + MAX_UNCHECKED_ABSENCE);
        } else if now - self.queried_at >= RETRY_INTERVAL {
            self.queried_at = now;
            return targets;
        }
        BTreeSet::new()
    }
}

/// Returns the peers, and the nodes of each zone that follow the local one in the order of IDs.
fn list_targets(context: &ReplicaContext) -> BTreeSet<NodeId> {
    let nodes = &context.map.nodes;
    let (lower, higher) = nodes.split_at(nodes.partition_point(|node| node.id < context.node_id));
    let mut targets: BTreeSet<_> = context.view.peers.iter().map(|peer| peer.node_id).collect();
    let mut counts = BTreeMap::new();
    for node in higher.iter().chain(lower).filter(|node| node.id != context.node_id) {
        let count = counts.entry(&node.zone).or_insert(0);
        *count += 1;
        targets.extend((*count <= EXTRA_TARGETS_PER_ZONE).then_some(node.id));
    }
    targets
}

impl NodeContext {
    fn lock_fence(&self) -> MutexGuard<'_, RecoveryFence> {
        self.recovery_fence.lock().expect("a panic aborts the process")
    }
}

impl Worker {
    /// Whether shard messages must be dropped. Without them no replica wins an election or gets a lease.
    pub(super) fn is_fenced(&self) -> bool {
        self.context.now.monotonic >= self.maintenance.unfenced_until
    }

    pub(super) fn tick_recovery_fence(&mut self) -> StorageResult<()> {
        let node = self.node.clone();
        let mut fence = node.lock_fence();
        if self.index == 0 {
            for to in fence.advance_check(&self.context, node.incarnation.nonce) {
                let check_id = fence.check.as_ref().map_or(0, |check| check.id);
                let shards = self.context.claims.list_starts();
                self.send_fence_message(to, FenceMessage::Query { check_id, shards });
            }
        }
        let mut superseded_ids = Vec::new();
        for local in self.shards.values().map(|shard| shard.replica.get_descriptor()) {
            let recovery = fence.find_recovery(&self.context.map, local.id, &local.range.start);
            if recovery.is_some_and(|recovery| recovery.get_era() > local.get_era()) {
                superseded_ids.push(local.id);
            } else if local.get_era() > 0 {
                fence.record_recovery(local);
            }
        }
        self.maintenance.unfenced_until = fence.open_until;
        drop(fence);
        for shard_id in superseded_ids {
            tracing::warn!(shard_id = shard_id.0, "erasing a replica that a recovery has superseded");
            self.remove_shard(shard_id)?;
        }
        Ok(())
    }

    pub(super) fn handle_fence_message(&mut self, from: NodeId, message: FenceMessage) {
        let node = self.node.clone();
        let mut fence = node.lock_fence();
        match message {
            FenceMessage::Query { check_id, shards } => {
                let map = &self.context.map;
                let recovered = shards
                    .iter()
                    .filter_map(|(id, start)| fence.find_recovery(map, *id, start))
                    .cloned()
                    .collect();
                self.send_fence_message(from, FenceMessage::Answer { check_id, recovered });
            }
            FenceMessage::Answer { check_id, recovered } => {
                recovered.iter().for_each(|descriptor| fence.record_recovery(descriptor));
                if let Some(check) = fence.check.as_mut().filter(|check| check.id == check_id) {
                    check.answered_nodes.insert(from);
                }
            }
        }
    }

    fn send_fence_message(&mut self, to: NodeId, message: FenceMessage) {
        self.effect_buffer.effects.push(Effect::Send { to, frame: PeerFrame(FrameBody::Fence(message)) });
    }
}
