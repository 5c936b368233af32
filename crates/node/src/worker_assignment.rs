//! Which of a node's workers owns each shard, and the load that results.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwap;
use rustc_hash::FxHashMap;
use zonemeta_protocol::limits::DEFAULT_STRIPE_COUNT;
use zonemeta_protocol::{ClusterMap, NodeId, RequestBody, SLOT_COUNT, ShardDescriptor, ShardId};

use crate::flow_control::WorkerLoads;

/// Changes only by a migration, and a worker forwards what reaches it late. Nothing on the disk or on a peer depends
/// on it.
#[derive(Debug)]
pub struct WorkerAssignment {
    worker_count: usize,
    /// Any other shard belongs to the worker that its ID selects.
    worker_indexes: ArcSwap<FxHashMap<ShardId, usize>>,
    /// Increases when a migration begins and when it ends, so it is odd during one.
    migration_number: AtomicU64,
    pub(crate) loads: WorkerLoads,
}

impl WorkerAssignment {
    /// Assigns every shard by its ID.
    pub fn new(worker_count: usize) -> WorkerAssignment {
        WorkerAssignment {
            worker_count,
            worker_indexes: ArcSwap::default(),
            migration_number: AtomicU64::new(0),
            loads: WorkerLoads::new(worker_count),
        }
    }

    /// Gives each worker an equal share of the shards that the node leads, that it leads after the loss of each
    /// zone, and that it holds. By ID alone, one of four workers can lead 11 of 16 (journal/worker-assignment.md).
    pub(crate) fn balance_shards(map: &ClusterMap, node_id: NodeId, worker_count: usize) -> WorkerAssignment {
        let compute_order = |shard: &ShardDescriptor| {
            let rank = shard.nodes.iter().position(|&id| id == node_id)?;
            let leader_zone = map.find_node(shard.nodes[0]).map(|leader| &leader.zone);
            Some((rank, leader_zone, compute_stripe_offset(shard), shard.id))
        };
        let mut shards: Vec<_> = map.shards.iter().filter_map(compute_order).collect();
        shards.sort_unstable();
        // Worker 0 also runs the controller and the node's duties, so it is the last to get a remainder.
        let worker_indexes =
            shards.into_iter().map(|(.., id)| id).zip((0..worker_count).cycle().skip(1)).collect();
        WorkerAssignment {
            worker_indexes: ArcSwap::from_pointee(worker_indexes),
            ..WorkerAssignment::new(worker_count)
        }
    }

    pub fn get_worker_count(&self) -> usize {
        self.worker_count
    }

    #[inline]
    pub fn find_shard_worker(&self, shard_id: ShardId) -> usize {
        if self.worker_count == 1 {
            return 0;
        }
        let worker_index = self.worker_indexes.load().get(&shard_id).copied();
        worker_index.unwrap_or_else(|| (shard_id.0 % self.worker_count as u64) as usize)
    }

    /// Returns the new migration's number, or `None` while another is in progress.
    pub(crate) fn begin_migration(&self) -> Option<u64> {
        let previous = self.migration_number.fetch_or(1, Ordering::AcqRel);
        previous.is_multiple_of(2).then_some(previous + 1)
    }

    pub(crate) fn find_migration(&self) -> Option<u64> {
        Some(self.migration_number.load(Ordering::Acquire)).filter(|number| !number.is_multiple_of(2))
    }

    pub(crate) fn finish_migration(&self) {
        let number = self.migration_number.fetch_add(1, Ordering::AcqRel);
        assert!(!number.is_multiple_of(2), "no migration is in progress at number {number}");
    }

    /// Only the target of the migration in progress calls this.
    pub(crate) fn assign_shard(&self, shard_id: ShardId, worker_index: usize) {
        let mut worker_indexes = FxHashMap::clone(&self.worker_indexes.load());
        worker_indexes.insert(shard_id, worker_index);
        self.worker_indexes.store(Arc::new(worker_indexes));
    }

    pub(crate) fn find_standby_worker(&self, shard_id: ShardId) -> usize {
        (shard_id.0 % self.worker_count as u64) as usize
    }

    /// Returns the index of the worker that serves `body`.
    pub fn find_request_worker(&self, body: &RequestBody) -> usize {
        match body {
            RequestBody::Shard(shard_id, _)
            | RequestBody::Relay(shard_id, _)
            | RequestBody::InspectReplica { shard_id } => self.find_shard_worker(*shard_id),
            RequestBody::RecoverReplica(order) | RequestBody::RecoverReplicaWithDeletions(order, _) => {
                self.find_shard_worker(order.shard_id)
            }
            RequestBody::StageCatalogEntries { .. } => self.find_shard_worker(ShardId::CONTROLLER),
            RequestBody::RecoverOldRows(order) => self.find_shard_worker(order.descriptor.id),
            RequestBody::GetReplicas { worker_index } | RequestBody::GetHotKeys { worker_index } => {
                *worker_index as usize % self.worker_count
            }
            RequestBody::Execute(_)
            | RequestBody::Ping
            | RequestBody::ExchangeRegistry(_)
            | RequestBody::SyncMap(_)
            | RequestBody::GetDigests
            | RequestBody::GetMap { .. }
            | RequestBody::GetShards { .. }
            | RequestBody::ListCachedBuckets { .. }
            | RequestBody::QueryCatalog(_)
            | RequestBody::AnnounceCatalogVersion(_)
            | RequestBody::Retired
            | RequestBody::GetOutageId { .. }
            | RequestBody::WaiveOutage { .. }
            | RequestBody::Bootstrap(_)
            | RequestBody::GetClusterVersion
            | RequestBody::GetRecoveryState
            | RequestBody::ListVersionedBuckets(_)
            | RequestBody::StoreRecoveryFence(_)
            | RequestBody::AnnounceNodes(_)
            | RequestBody::GetCachedBucket { .. } => crate::DUTY_WORKER_INDEX,
        }
    }
}

/// The shards that hold the stripes of one default bucket have similar offsets, so they get different workers.
fn compute_stripe_offset(shard: &ShardDescriptor) -> u32 {
    let slot = shard.range.start.split().map_or(0, |(slot, ..)| slot);
    u32::from(slot) % (SLOT_COUNT / u32::from(DEFAULT_STRIPE_COUNT))
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::{ClusterId, NodeInfo};

    use super::*;

    #[test]
    fn give_workers_equal_shares_before_and_after_each_zone_loss() {
        let build_node = |id: u16| NodeInfo {
            id: NodeId(id),
            zone: format!("zone-{}", id % 3),
            address: format!("node{id}:7400"),
        };
        let nodes: Vec<_> = (1..=60).map(build_node).collect();
        let map = zonemeta_placement::plan_initial_map(ClusterId(1), &nodes, 16).unwrap();
        for node in &nodes {
            let assignment = WorkerAssignment::balance_shards(&map, node.id, 4);
            let count_shards = |is_counted: &dyn Fn(&[NodeId]) -> bool| {
                let mut counts = [0; 4];
                for shard in map.shards.iter().filter(|shard| is_counted(&shard.nodes)) {
                    counts[assignment.find_shard_worker(shard.id)] += 1;
                }
                counts
            };
            assert_eq!(count_shards(&|voters| voters.contains(&node.id)), [12; 4]);
            assert_eq!(count_shards(&|voters| voters[0] == node.id), [4; 4]);
            for lost_zone in (0..3).filter(|&zone| zone != node.id.0 % 3) {
                let is_leader =
                    |voters: &[NodeId]| voters.iter().find(|id| id.0 % 3 != lost_zone) == Some(&node.id);
                assert_eq!(count_shards(&is_leader), [6; 4]);
            }
        }
    }
}
