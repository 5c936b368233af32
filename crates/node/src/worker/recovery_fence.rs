//! Keeps a returning node from reviving a shard that an operator has recovered without it.
//!
//! Two former voters are a quorum of the configuration that they know, so Raft cannot stop them. After a start, a
//! pause or an isolation, a node therefore asks other nodes for the recoveries of its ranges, and erases the replicas
//! that those supersede. Each replica drops its messages until every node that may have recovered it is accounted
//! for. journal/quorum-recovery.md has the argument and the alternatives.
//!
//! A node cannot notice every absence, because a pause can stop its clock. So it also keeps asking while a peer is down.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::MutexGuard;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_liveness::Suspension;
use zonemeta_protocol::{
    ClusterMap, MIN_RECOVERY_SILENCE, MonotonicTime, NodeId, Position, ShardDescriptor, ShardId,
    StandbyInspection,
};
use zonemeta_replication::ReplicaContext;
use zonemeta_storage::StorageResult;

use super::{NodeContext, Worker};
use crate::peer_frame::FrameBody;
use crate::{Effect, PeerFrame};

/// No recovery fits into an absence of this length.
const MAX_UNCHECKED_ABSENCE: Duration = MIN_RECOVERY_SILENCE.saturating_sub(Duration::from_secs(1));
/// The wait for the nodes that no rule requires, from the first contact with any. It ends within the wait that every start has.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(400);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Every survivor of a zone outage polls, and its packets may be scarce then.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Asked besides the peers, which may all have been lost with this node.
const EXTRA_TARGETS_PER_ZONE: usize = 2;
/// A recovery needs running nodes in two zones, besides the two voters that it replaces.
const MIN_RECOVERY_NODE_COUNT: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FenceMessage {
    /// `shards` has the start of each of the sender's replicas, and the controller.
    Query { check_id: u64, shards: Vec<(ShardId, Position)> },
    Answer {
        check_id: u64,
        recovered: Vec<ShardDescriptor>,
        /// The nodes whose recoveries the sender may have missed too. `None` stands for all.
        awaited_nodes: Option<BTreeSet<NodeId>>,
    },
}

/// Shared by the workers of a node. No request takes its lock.
#[derive(Default)]
pub(crate) struct RecoveryFence {
    /// Shard messages are admitted until this time.
    open_until: MonotonicTime,
    /// That of the latest absence, until every peer has answered or the controller has confirmed the map.
    check: Option<Check>,
    /// From local replicas and from answers. The map may lack them.
    recovered: BTreeMap<ShardId, ShardDescriptor>,
    live_peers: BTreeSet<NodeId>,
    /// By worker, as of its latest tick. An inspection may run on another worker.
    standbys: BTreeMap<usize, Vec<StandbyInspection>>,
    queried_at: MonotonicTime,
    polled_at: MonotonicTime,
    poll_count: usize,
}

struct Check {
    id: u64,
    /// The `awaited_nodes` of each node's latest answer.
    answers: BTreeMap<NodeId, Option<BTreeSet<NodeId>>>,
    /// The peers whose silence proves nothing, each with the suspension of its link from before the absence. After
    /// a start there are none, because the rollback check waits for them.
    required_peers: BTreeMap<NodeId, Option<Suspension>>,
    deadline: Option<MonotonicTime>,
    /// Whether shards that await no node may take part.
    is_open: bool,
    advanced_at: MonotonicTime,
}

impl Check {
    fn list_awaited_nodes(&self, context: &ReplicaContext) -> BTreeSet<NodeId> {
        let has_answered = |node_id| self.answers.contains_key(&node_id);
        let is_required = |node_id| {
            self.required_peers.get(&node_id).is_some_and(|suspension| {
                suspension.as_ref().is_none_or(|suspension| !suspension.has_arbiter_majority(has_answered))
            })
        };
        let peers = context.view.peers.iter().filter(|peer| peer.is_live || is_required(peer.node_id));
        peers.map(|peer| peer.node_id).filter(|&id| !has_answered(id) && may_answer(context, id)).collect()
    }

    /// Returns those of `awaited_nodes` that may have recovered `shard`. That took the absence of two voters, so
    /// another voter can vouch for them.
    fn select_shard_nodes(&self, shard: &ShardDescriptor, awaited_nodes: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let voter_answers = || shard.nodes.iter().filter_map(|voter| self.answers.get(voter)?.as_ref());
        let is_awaited = |id: &NodeId| voter_answers().chain([awaited_nodes]).all(|ids| ids.contains(id));
        shard.iter_replica_nodes().filter(is_awaited).collect()
    }
}

fn may_answer(context: &ReplicaContext, node_id: NodeId) -> bool {
    context.map.find_node(node_id).is_some() && !context.rollback.suspensions.waived_nodes.contains(&node_id)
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

    /// `nonce` is the incarnation's.
    fn start_check(&mut self, context: &ReplicaContext, nonce: u64) {
        let now = context.now.monotonic;
        let mut required_peers = BTreeMap::new();
        let is_start = self.open_until == MonotonicTime::default();
        if !is_start && context.map.nodes.len() >= MIN_RECOVERY_NODE_COUNT {
            let find_suspension = |id| Some(context.rollback.suspensions.find_link(id)?.suspension.clone());
            let peer_ids = context.view.peers.iter().map(|peer| peer.node_id);
            required_peers.extend(peer_ids.map(|id| (id, find_suspension(id))));
        }
        // A suspension that began after an earlier absence does not cover that one.
        if let Some(Check { required_peers: earlier, answers, .. }) = self.check.take() {
            required_peers.extend(earlier.into_iter().filter(|(id, _)| !answers.contains_key(id)));
        }
        let (id, answers) = (nonce.wrapping_add(now.0), BTreeMap::new());
        self.check =
            Some(Check { id, answers, required_peers, deadline: None, is_open: false, advanced_at: now });
    }

    /// Returns one node after another while a peer is down, because that peer may be the survivor of a recovery.
    fn choose_poll_target(&mut self, context: &ReplicaContext) -> Option<NodeId> {
        let now = context.now.monotonic;
        if now - self.polled_at < POLL_INTERVAL || context.view.peers.iter().all(|peer| peer.is_live) {
            return None;
        }
        (self.polled_at, self.poll_count) = (now, self.poll_count + 1);
        let mut targets = list_targets(context);
        targets.retain(|&id| context.view.find_peer(id).is_none_or(|peer| peer.is_live));
        targets.iter().nth(self.poll_count % targets.len().max(1)).copied()
    }

    /// Returns the nodes to ask now.
    fn advance_check(&mut self, context: &ReplicaContext, nonce: u64) -> BTreeSet<NodeId> {
        let (now, view) = (context.now.monotonic, &context.view);
        let live_peers = view.peers.iter().filter(|peer| peer.is_live);
        let has_contact = live_peers.clone().any(|peer| now - peer.heard_at < ANSWER_TIMEOUT);
        let mut targets = BTreeSet::new();
        // A pause outdates the answers and the deadline.
        let is_outdated = |check: &Check| check.is_open || now - check.advanced_at >= MAX_UNCHECKED_ABSENCE;
        if now < self.open_until {
            if has_contact || view.peers.is_empty() {
                self.open_until = now + MAX_UNCHECKED_ABSENCE;
            }
            // Former voters that stayed in contact during a partition notice no absence, but peers that return.
            let live_ids = live_peers.map(|peer| peer.node_id);
            if !live_ids.clone().eq(self.live_peers.iter().copied()) {
                let previous_ids = std::mem::replace(&mut self.live_peers, live_ids.collect());
                targets = &self.live_peers - &previous_ids;
            }
        } else if self.check.as_ref().is_none_or(is_outdated) {
            self.start_check(context, nonce);
        }
        let Some(check) = &mut self.check else { return targets };
        check.advanced_at = now;
        let due_targets = if check.is_open {
            if view.peers.iter().all(|peer| check.answers.contains_key(&peer.node_id)) {
                self.check = None;
                return targets;
            }
            // A peer that has answered may be able to vouch by now.
            let is_waiting = !check.list_awaited_nodes(context).is_empty();
            view.peers.iter().map(|peer| peer.node_id).filter(|_| is_waiting).collect()
        } else {
            if has_contact || !check.answers.is_empty() {
                check.deadline.get_or_insert(now + ANSWER_TIMEOUT);
            }
            let mut unanswered = list_targets(context);
            unanswered.retain(|&id| !check.answers.contains_key(&id) && may_answer(context, id));
            if check.deadline.is_some_and(|deadline| now >= deadline || unanswered.is_empty()) {
                (check.is_open, self.open_until) = (true, now + MAX_UNCHECKED_ABSENCE);
            }
            unanswered
        };
        if now - self.queried_at >= RETRY_INTERVAL && !due_targets.is_empty() {
            self.queried_at = now;
            targets.extend(due_targets);
        }
        targets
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
    /// Whether shard messages must be dropped. No replica has a lease meanwhile.
    pub(super) fn is_fenced(&self) -> bool {
        self.context.now.monotonic >= self.context.rollback.unfenced_until
    }

    pub(super) fn tick_recovery_fence(&mut self) -> StorageResult<()> {
        let node = self.node.clone();
        let mut fence = node.lock_fence();
        if self.index == 0 {
            let mut targets = fence.advance_check(&self.context, node.incarnation.nonce);
            targets.extend(fence.choose_poll_target(&self.context));
            for to in targets {
                self.send_fence_query(to, fence.check.as_ref().map_or(0, |check| check.id));
            }
        }
        let mut superseded_shards = Vec::new();
        for local in self.shards.values().map(|shard| shard.replica.get_descriptor()) {
            let recovery = fence.find_recovery(&self.context.map, local.id, &local.range.start);
            if let Some(recovery) = recovery.filter(|recovery| recovery.get_era() > local.get_era()) {
                superseded_shards.push((local.id, recovery.range.end.clone()));
            } else if local.get_era() > 0 {
                fence.record_recovery(local);
            }
        }
        self.standbys.remove_superseded(&mut self.context, |map, shard_id, start| {
            fence.find_recovery(map, shard_id, start).map_or(0, ShardDescriptor::get_era)
        });
        fence.standbys.insert(self.index, self.standbys.inspect_standbys().collect());
        let recovery = fence.find_recovery(&self.context.map, ShardId::CONTROLLER, &Position::default());
        self.context.rollback.controller_era = recovery.map_or(0, ShardDescriptor::get_era);
        self.context.rollback.unfenced_until = fence.open_until;
        self.context.rollback.fenced_shards.clear();
        if let Some(check) = &fence.check
            && let awaited_nodes = check.list_awaited_nodes(&self.context)
            && !awaited_nodes.is_empty()
        {
            let shards = self.shards.values().map(|shard| shard.replica.get_descriptor());
            let waits = shards.map(|shard| (shard.id, check.select_shard_nodes(shard, &awaited_nodes)));
            self.context.rollback.fenced_shards.extend(waits.filter(|(_, node_ids)| !node_ids.is_empty()));
        }
        drop(fence);
        if self.index == 0 {
            self.context.erase_unneeded_old_rows()?;
        }
        for (shard_id, range_end) in superseded_shards {
            tracing::warn!(shard_id = shard_id.0, "erasing a replica that a recovery has superseded");
            self.remove_shard(shard_id, Some(&range_end))?;
        }
        Ok(())
    }

    pub(super) fn find_node_standby(&self, shard_id: ShardId) -> Option<StandbyInspection> {
        self.node
            .lock_fence()
            .standbys
            .values()
            .flatten()
            .find(|standby| standby.shard_id == shard_id)
            .copied()
    }

    /// Call when the controller has confirmed that the worker's map is current. That map has every recovery.
    pub(super) fn end_recovery_check(&mut self) {
        let mut fence = self.node.lock_fence();
        if self.context.now.monotonic < fence.open_until {
            fence.check = None;
        }
    }

    /// Returns whether a rollback check may rely on `arbiter`, which must first report the recoveries that it knows.
    pub(super) fn require_fence_answer(&mut self, arbiter: NodeId) -> bool {
        let is_missing = |check: &&Check| !check.answers.contains_key(&arbiter);
        let check_id = self.node.lock_fence().check.as_ref().filter(is_missing).map(|check| check.id);
        check_id.inspect(|&check_id| self.send_fence_query(arbiter, check_id)).is_none()
    }

    fn send_fence_query(&mut self, to: NodeId, check_id: u64) {
        let mut shards = self.context.claims.list_starts();
        // A recovery of the controller can have lost a bucket of any shard.
        if !self.context.claims.has_claim(ShardId::CONTROLLER) {
            shards.push((ShardId::CONTROLLER, Position::default()));
        }
        self.send_fence_message(to, FenceMessage::Query { check_id, shards });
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
                let awaited_nodes = (self.context.now.monotonic < fence.open_until).then(|| {
                    fence
                        .check
                        .as_ref()
                        .map(|check| check.list_awaited_nodes(&self.context))
                        .unwrap_or_default()
                });
                self.send_fence_message(from, FenceMessage::Answer { check_id, recovered, awaited_nodes });
            }
            FenceMessage::Answer { check_id, recovered, awaited_nodes } => {
                recovered.iter().for_each(|descriptor| fence.record_recovery(descriptor));
                if let Some(check) = fence.check.as_mut().filter(|check| check.id == check_id) {
                    check.answers.insert(from, awaited_nodes);
                }
            }
        }
    }

    fn send_fence_message(&mut self, to: NodeId, message: FenceMessage) {
        self.effect_buffer.effects.push(Effect::Send { to, frame: PeerFrame(FrameBody::Fence(message)) });
    }
}
