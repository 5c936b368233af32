//! Connects a worker to its [`RollbackProtection`], and reports the waits that result.

use std::collections::{BTreeSet, hash_map};
use std::iter::Map;

use zonemeta_protocol::{NodeId, ReplicaStatus, ShardDescriptor, ShardId};
use zonemeta_replication::{Replica, RollbackProtection, WorkerReplicas};

use super::Worker;
use crate::shard::Shard;
use crate::{Effect, PeerFrame};

type Replicas<'a> = Map<hash_map::Values<'a, ShardId, Shard>, fn(&Shard) -> &Replica>;

impl Worker {
    /// Lends the replicas to `update`, and sends the messages that result.
    pub(super) fn update_protection<T>(
        &mut self,
        update: impl for<'a> FnOnce(&mut RollbackProtection, &mut WorkerReplicas<'a, Replicas<'a>>) -> T,
    ) -> T {
        let get_replica: fn(&Shard) -> &Replica = |shard| &shard.replica;
        let mut worker = WorkerReplicas {
            context: &mut self.context,
            replicas: self.shards.values().map(get_replica),
            standbys: &self.standbys,
            cluster_version: self.node.map.get_cluster_version(),
        };
        let result = update(&mut self.protection, &mut worker);
        for (to, message) in self.protection.take_messages() {
            let frame = PeerFrame::build_arbitration(self.context.recovery.fences.compute_digest(), message);
            self.effect_buffer.effects.push(Effect::Send { to, frame });
        }
        result
    }

    /// Call before the report to liveness, directly after the shards have advanced.
    pub(super) fn tick_protection(&mut self) {
        let has_transferred_roles = self.has_transferred_roles();
        for shard_id in
            self.update_protection(|protection, worker| protection.handle_tick(worker, has_transferred_roles))
        {
            self.advance_rollback_check(shard_id);
        }
    }

    pub(super) fn advance_rollback_check(&mut self, shard_id: ShardId) {
        self.update_shard(shard_id, |shard, context, _| shard.replica.advance_rollback_check(context));
    }

    fn has_transferred_roles(&self) -> bool {
        self.context.view.is_draining
            && !self.shards.values().any(|shard| shard.replica.has_transfer_target(&self.context))
            && !self.iter_replicas().any(|replica| replica.is_awaiting_standbys(&self.context))
            && !self.standbys.is_awaiting_replacement(&self.context)
    }

    pub(super) fn is_drained(&self) -> bool {
        self.protection.has_departed(&self.context) && self.has_transferred_roles()
    }

    /// See [`RollbackProtection::get_outage_id`].
    pub fn get_outage_id(&self, node_id: NodeId) -> u64 {
        self.protection.get_outage_id(node_id)
    }

    /// Iterates over the arbiters whose revocation a link of this node waits for.
    pub fn iter_awaited_arbiters(&self) -> impl Iterator<Item = NodeId> {
        self.protection.iter_awaited_arbiters(&self.context).map(|(_, arbiter_id)| arbiter_id)
    }

    /// Returns those `awaited_nodes` of this worker's replica of `shard_id` whose waiver ends a wait.
    pub fn list_waivable_nodes(&self, shard_id: ShardId) -> Vec<NodeId> {
        self.shards
            .get(&shard_id)
            .map_or(Vec::new(), |shard| shard.replica.list_waivable_nodes(&self.context))
    }

    /// Returns a status for each replica that the map gives this worker and that does not exist yet, while a link that it
    /// may need waits for arbiters that are down. No other status names those.
    pub fn list_waiting_replicas(&self) -> Vec<ReplicaStatus> {
        // Without the controller, the map may lack the shard's leader.
        let (context, is_map_stale) = (&self.context, self.is_controller_silent());
        let build_status = |group: &ShardDescriptor| {
            let waits = self.protection.iter_awaited_arbiters(context).filter(|&(peer_id, arbiter_id)| {
                context.view.find_live_peer(arbiter_id).is_none()
                    && (is_map_stale
                        || group.has_replica_on(peer_id)
                        || context.map.find_node(arbiter_id).is_none())
            });
            let awaited_nodes = BTreeSet::from_iter(waits.map(|(_, arbiter_id)| arbiter_id));
            (!awaited_nodes.is_empty()).then(|| ReplicaStatus {
                shard_id: group.id,
                descriptor: group.clone(),
                voters: group.nodes.clone(),
                awaited_nodes: awaited_nodes.into_iter().collect(),
                ..ReplicaStatus::default()
            })
        };
        self.iter_mapped_groups()
            .filter(|group| !self.shards.contains_key(&group.id))
            .filter_map(build_status)
            .collect()
    }
}
