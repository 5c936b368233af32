//! What follows from the set of a worker's replicas: its peers and the removal of replicas.

use std::collections::BTreeSet;

use zonemeta_protocol::{NodeId, Position, ReplicaInspection, ShardId, StandbyInspection};
use zonemeta_replication::Replica;
use zonemeta_storage::StorageResult;

use super::Worker;
use crate::shard::Shard;

impl Worker {
    pub(super) fn iter_replicas(&self) -> impl Iterator<Item = &Replica> {
        self.shards.values().map(|shard| &shard.replica)
    }

    pub fn inspect_replicas(&self) -> impl Iterator<Item = ReplicaInspection> {
        self.iter_replicas().map(|replica| replica.inspect_replica(&self.context))
    }

    /// Iterates over the shards that this worker leads, with the term and the index of their last committed entries.
    pub fn iter_committed_entries(&self) -> impl Iterator<Item = (ShardId, (u64, u64))> {
        self.shards.iter().filter_map(|(&id, shard)| Some((id, shard.replica.find_leader_commit()?)))
    }

    /// Returns the term and the index of the last entry of the worker's replica or standby.
    pub fn find_last_entry(&self, shard_id: ShardId) -> Option<(u64, u64)> {
        let replica_entry = self.shards.get(&shard_id).map(|shard| shard.replica.get_last_entry());
        replica_entry.max(self.standbys.find_last_entry(shard_id))
    }

    pub fn inspect_standbys(&self) -> impl Iterator<Item = StandbyInspection> {
        self.standbys.inspect_standbys()
    }

    /// Returns the nodes that the replicas need as peers, if they may have changed since the last call.
    pub(super) fn take_peer_update(&mut self) -> Option<BTreeSet<NodeId>> {
        std::mem::take(&mut self.context.are_peers_stale).then(|| {
            let node_ids = self.iter_replicas().flat_map(|replica| replica.iter_peer_nodes(&self.context));
            node_ids
                .chain(self.standbys.iter_peer_nodes(&self.context))
                .chain(self.readiness.expected_peers.iter().copied())
                .filter(|&node_id| node_id != self.context.node_id)
                .collect()
        })
    }

    /// Lets replicas that the map no longer lists ask whether they are removed.
    pub(super) fn check_memberships(&mut self) {
        self.context.are_peers_stale = true;
        self.frame_sent_at.retain(|&node_id, _| self.context.view.find_peer(node_id).is_some());
        if self.context.view.is_started {
            self.shards.values().for_each(|shard| shard.replica.check_membership(&mut self.context));
        }
    }

    pub(super) fn take_shard(&mut self, shard_id: ShardId) -> Option<Shard> {
        self.dirty_shards.retain(|&id| id != shard_id);
        self.active_shards.remove(&shard_id);
        self.unsynced_shards.remove(&shard_id);
        self.shards.remove(&shard_id)
    }

    /// See [`Replica::erase_rows`] for `range_end`.
    pub(super) fn remove_shard(
        &mut self,
        shard_id: ShardId,
        range_end: Option<&Position>,
    ) -> StorageResult<()> {
        let Some(shard) = self.take_shard(shard_id) else { return Ok(()) };
        self.start_rebuild_unless_moved(shard.replica.get_descriptor());
        shard.replica.erase_rows(&mut self.context, range_end)?;
        shard.close(&mut self.effect_buffer);
        Ok(())
    }
}
