//! What follows from the set of a worker's replicas: its peers, its readiness and the removal of replicas.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use zonemeta_protocol::{NodeId, ReplicaInspection, ShardId, StandbyInspection};
use zonemeta_replication::Replica;
use zonemeta_storage::StorageResult;

use super::Worker;
use crate::effect::JobResult;
use crate::shard::Shard;
use crate::{Effect, Job};

impl Worker {
    fn iter_replicas(&self) -> impl Iterator<Item = &Replica> {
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

    pub(super) fn remove_shard(&mut self, shard_id: ShardId) -> StorageResult<()> {
        let Some(shard) = self.take_shard(shard_id) else { return Ok(()) };
        shard.replica.erase_rows(&mut self.context)?;
        shard.close(&mut self.effect_buffer);
        Ok(())
    }

    /// The last worker to hold all of its voters removes the data of abandoned disks.
    pub(super) fn check_voters(&mut self) {
        if self.maintenance.has_all_voters || !self.is_accepted() || self.is_voter_missing() {
            return;
        }
        self.maintenance.has_all_voters = true;
        if self.node.incomplete_worker_count.fetch_sub(1, Ordering::AcqRel) == 1 {
            let node = self.node.clone();
            let job =
                Job::new(false, move |_| node.disk.remove_abandoned_directories().map(|()| JobResult::Done));
            self.effect_buffer.effects.push(Effect::Run(job));
        }
    }

    /// Replicas of a rolled-back disk look complete until a peer objects. A node that was added to the cluster
    /// joins with the initial shards, which say nothing about its replicas.
    fn is_accepted(&self) -> bool {
        let (view, initial_cluster) = (&self.context.view, &self.node.initial_cluster);
        let is_map_usable = initial_cluster.disk_ids.contains_key(&self.context.node_id)
            || self.context.map.version > initial_cluster.map.version;
        let is_supported = view.peers.iter().any(|peer| peer.received_support.is_some());
        view.is_started && is_map_usable && (is_supported || self.shards.is_empty())
    }

    /// A replica's own descriptor decides whether it should vote, because the map may be older.
    fn is_voter_missing(&self) -> bool {
        let node_id = self.context.node_id;
        let is_incomplete = |replica: &Replica| {
            replica.get_descriptor().nodes.contains(&node_id)
                && !(replica.is_voter() && replica.is_current(&self.context))
        };
        self.iter_replicas().any(is_incomplete)
            || self.context.map.iter_groups().any(|group| {
                group.nodes.contains(&node_id)
                    && self.node.assignment.find_shard_worker(group.id) == self.index
                    && !self.shards.contains_key(&group.id)
                    && self.context.tombstones.find_removed_id(group.id).is_none()
            })
    }
}
