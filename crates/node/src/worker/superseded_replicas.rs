//! Removes the replicas and standbys that a recovered shard supersedes.
//!
//! The map normally reports such a shard. A recovery by release 0.3.0 or earlier has left no
//! [fence](super::recovery_fence), so two former voters that start together would serve until then. After a start, a
//! rollback check therefore relies on no node that has not yet reported the recovered shards that it knows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::MutexGuard;

use zonemeta_protocol::{ClusterMap, NodeId, Position, ShardDescriptor, ShardId, StandbyInspection};
use zonemeta_replication::ShardMessage;
use zonemeta_storage::StorageResult;

use super::recovery_fence::FenceMessage;
use super::{NodeContext, Worker};
use crate::duties::NodeDuties;
use crate::shard::Shard;

/// Shared by the workers of a node. No request takes its lock.
#[derive(Default)]
pub(crate) struct RecoveredShards {
    /// From local replicas and from answers. The map may lack them.
    descriptors: BTreeMap<ShardId, ShardDescriptor>,
    answers: StartupAnswers,
    /// By worker, as of its latest tick. An inspection may run on another worker.
    standbys: BTreeMap<usize, Vec<StandbyInspection>>,
}

#[derive(Clone, Default)]
pub(super) struct StartupAnswers {
    node_ids: BTreeSet<NodeId>,
    /// Whether every peer has answered, or the controller has confirmed the map.
    is_complete: bool,
}

impl StartupAnswers {
    fn has_answer(&self, node_id: NodeId) -> bool {
        self.is_complete || self.node_ids.contains(&node_id)
    }
}

impl RecoveredShards {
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
        let covering =
            self.descriptors.values().filter(is_covering).chain([map.get_group_at(shard_id, start)]);
        covering.filter(|other| other.get_era() > 0).max_by_key(|other| other.generation)
    }

    fn find_era(&self, map: &ClusterMap, shard_id: ShardId, start: &Position) -> u64 {
        self.find_recovery(map, shard_id, start).map_or(0, ShardDescriptor::get_era)
    }

    fn record_recovery(&mut self, descriptor: &ShardDescriptor) {
        if self.descriptors.get(&descriptor.id).is_none_or(|known| known.generation < descriptor.generation) {
            self.descriptors.insert(descriptor.id, descriptor.clone());
        }
    }
}

impl NodeContext {
    fn lock_recovered_shards(&self) -> MutexGuard<'_, RecoveredShards> {
        self.recovered_shards.lock().expect("a panic aborts the process")
    }
}

impl Worker {
    /// Call at each tick.
    pub(super) fn remove_superseded_replicas(&mut self) -> StorageResult<()> {
        let (node, map) = (self.node.clone(), self.context.map.clone());
        let mut recovered = node.lock_recovered_shards();
        // The answers are frames without a shard, which reach the worker with the duties.
        if self.duties.is_some() {
            self.query_live_peers(&mut recovered.answers);
        }
        self.recovery.answers.clone_from(&recovered.answers);
        let mut superseded_shards = Vec::new();
        for local in self.shards.values().map(|shard| shard.replica.get_descriptor()) {
            let recovery = recovered.find_recovery(&map, local.id, &local.range.start);
            if let Some(recovery) = recovery.filter(|recovery| recovery.get_era() > local.get_era()) {
                superseded_shards.push((local.id, recovery.get_era(), recovery.range.end.clone()));
            } else if local.get_era() > 0 {
                recovered.record_recovery(local);
            }
        }
        let standby_eras =
            self.standbys.list_superseded(|shard_id, start| recovered.find_era(&map, shard_id, start));
        recovered.standbys.insert(self.index, self.standbys.inspect_standbys().collect());
        let controller_era = recovered.find_era(&map, ShardId::CONTROLLER, &Position::default());
        drop(recovered);
        let eras = superseded_shards.iter().map(|&(shard_id, era, _)| (shard_id, era));
        let controller = (controller_era > 0).then_some((ShardId::CONTROLLER, controller_era));
        self.context.recovery.recovered_eras = eras.chain(standby_eras.clone()).chain(controller).collect();
        for (shard_id, _) in standby_eras {
            if self.retain_standby(shard_id) {
                self.standbys.remove_standby(&mut self.context, shard_id);
            }
        }
        self.run_duty(NodeDuties::erase_old_rows).transpose()?;
        for (shard_id, _, range_end) in superseded_shards {
            if self.retain_replica(shard_id) {
                tracing::warn!(shard_id = shard_id.0, "removing a replica that a recovery has superseded");
                self.remove_shard(shard_id, Some(&range_end))?;
            }
        }
        Ok(())
    }

    fn query_live_peers(&mut self, answers: &mut StartupAnswers) {
        let view = self.context.view.clone();
        answers.is_complete |=
            view.is_started && view.peers.iter().all(|peer| answers.has_answer(peer.node_id));
        for peer in view.peers.iter().filter(|peer| !answers.has_answer(peer.node_id)) {
            if peer.is_live || !view.is_started {
                self.send_recovery_query(peer.node_id);
            }
        }
    }

    pub(super) fn find_node_standby(&self, shard_id: ShardId) -> Option<StandbyInspection> {
        let recovered = self.node.lock_recovered_shards();
        recovered.standbys.values().flatten().find(|standby| standby.shard_id == shard_id).copied()
    }

    /// Call when the controller has confirmed that the worker's map is current. That map has every recovery.
    pub(super) fn end_recovery_check(&mut self) {
        self.node.lock_recovered_shards().answers.is_complete = true;
    }

    /// Returns whether a rollback check may rely on `node_id`, which must first report the recoveries that it knows.
    pub(super) fn require_fence_answer(&mut self, node_id: NodeId) -> bool {
        let has_answer = node_id == self.context.node_id || self.recovery.answers.has_answer(node_id);
        if !has_answer {
            self.send_recovery_query(node_id);
        }
        has_answer
    }

    /// Returns whether `message` must be dropped, because it could complete a rollback check too early.
    #[inline]
    pub(super) fn must_await_recovery_answer(&mut self, message: &ShardMessage) -> bool {
        let has_unchecked_rows =
            |shard: &Shard| shard.replica.has_data() && !shard.replica.is_current(&self.context);
        !self.recovery.answers.is_complete
            && self.shards.get(&message.shard_id).is_some_and(has_unchecked_rows)
            && !self.require_fence_answer(message.from.get_node_id())
    }

    fn send_recovery_query(&mut self, to: NodeId) {
        if !self.recovery.query_timers.take_due_slot(self.context.now.monotonic, to) {
            return;
        }
        let mut shards = self.context.claims.list_starts();
        // A recovery of the controller can have lost a bucket of any shard.
        if !self.context.claims.has_claim(ShardId::CONTROLLER) {
            shards.push((ShardId::CONTROLLER, Position::default()));
        }
        self.send_fence_message(
            to,
            FenceMessage::Query { check_id: self.protection.get_incarnation().nonce, shards },
        );
    }

    pub(super) fn answer_recovery_query(
        &mut self,
        from: NodeId,
        check_id: u64,
        shards: &[(ShardId, Position)],
    ) {
        let (known, map) = (self.node.lock_recovered_shards(), &self.context.map);
        let recovered =
            shards.iter().filter_map(|(id, start)| known.find_recovery(map, *id, start)).cloned().collect();
        let live_ids = self.context.view.peers.iter().filter(|peer| peer.is_live).map(|peer| peer.node_id);
        let awaited_ids = live_ids.filter(|&id| !known.answers.has_answer(id));
        let awaited_nodes = self.context.view.is_started.then(|| awaited_ids.collect());
        drop(known);
        self.send_fence_message(from, FenceMessage::Answer { check_id, recovered, awaited_nodes });
    }

    pub(super) fn handle_recovery_answer(
        &mut self,
        from: NodeId,
        check_id: u64,
        descriptors: &[ShardDescriptor],
    ) -> StorageResult<()> {
        let mut recovered = self.node.lock_recovered_shards();
        descriptors.iter().for_each(|descriptor| recovered.record_recovery(descriptor));
        recovered
            .answers
            .node_ids
            .extend((check_id == self.protection.get_incarnation().nonce).then_some(from));
        drop(recovered);
        self.remove_superseded_replicas()
    }
}
