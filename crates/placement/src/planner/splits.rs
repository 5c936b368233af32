//! Splits by size and by load. Shards never merge, and each one costs batching, so load splits only the
//! shards of nodes that are too busy.

use zonemeta_protocol::{ChangeReason, PlannedAction, SplitPoint};

use super::cluster::{Cluster, Shard};
use super::leader_loads::LeaderLoads;
use super::plan::Plan;
use super::replicas::Replicas;

/// As a share of a node's mean work. Shards below it can be arranged evenly.
const MAX_SHARD_WORK: f64 = 1.0 / 8.0;
/// No arrangement of a shard above this share is even.
const DOMINANT_SHARD_WORK: f64 = 1.0;
/// Load splits stop at this many replicas per node that are smaller than a quarter of the size limit.
const MAX_SMALL_REPLICA_COUNT: usize = 256;

/// A voter that misses a split may need two snapshots, so while one is down the size limit is doubled.
pub fn split_by_size(cluster: &Cluster, plan: &mut Plan) {
    let max_size_bytes = cluster.settings.max_shard_size_bytes;
    for (shard_index, shard) in cluster.shards.iter().enumerate() {
        let size_bytes = shard.get_size_bytes();
        if size_bytes > max_size_bytes
            && !shard.is_controller()
            && (!shard.has_standbys() || shard.is_stable)
            && shard.descriptor.pending_move.is_none()
            && (shard.is_stable && cluster.lost_zone.is_none()
                || size_bytes / 2 > max_size_bytes && shard.has_quorum())
        {
            plan.add_action(
                shard_index,
                PlannedAction::Split(SplitPoint::MedianSize),
                ChangeReason::ShardSize,
            );
        }
    }
}

/// Runs before any other rebalancing, which would only delay these splits.
pub fn split_dominant_shards(cluster: &Cluster, loads: &LeaderLoads, plan: &mut Plan) {
    let splitter = Splitter::new(cluster);
    for node in (0..cluster.nodes.len()).filter(|&node| loads.is_too_busy(node)) {
        splitter.split_shards(node, DOMINANT_SHARD_WORK, plan);
    }
}

/// Splits the large shards of the nodes that preference orders have left too busy. Returns, by node, whether
/// it is too busy and has no such shard.
pub fn split_by_load(
    cluster: &Cluster,
    loads: &LeaderLoads,
    replicas: &Replicas,
    plan: &mut Plan,
) -> Vec<bool> {
    let splitter = Splitter::new(cluster);
    let resolve_node = |node| {
        // Replicas move first, because fewer and larger ones need fewer moves.
        loads.is_too_busy(node)
            && cluster.nodes[node].is_measured
            && (replicas.is_shedding_work(node) || !splitter.split_shards(node, MAX_SHARD_WORK, plan))
    };
    (0..cluster.nodes.len()).map(resolve_node).collect()
}

struct Splitter<'a> {
    cluster: &'a Cluster<'a>,
    /// By node.
    has_room: Vec<bool>,
}

impl<'a> Splitter<'a> {
    fn new(cluster: &'a Cluster<'a>) -> Self {
        let mut counts = vec![0; cluster.nodes.len()];
        let is_small = |shard: &&Shard| shard.get_size_bytes() <= cluster.settings.max_shard_size_bytes / 4;
        cluster
            .shards
            .iter()
            .filter(is_small)
            .flat_map(|shard| shard.future_voters)
            .for_each(|node| counts[node] += 1);
        Splitter {
            cluster,
            has_room: counts.into_iter().map(|count| count < MAX_SMALL_REPLICA_COUNT).collect(),
        }
    }

    /// Returns whether `node` has a shard above `max_share` that can be split, in this round or the next.
    fn split_shards(&self, node: usize, max_share: f64, plan: &mut Plan) -> bool {
        let cluster = self.cluster;
        let mut is_found = false;
        for &shard_index in &cluster.nodes[node].shards {
            let shard = &cluster.shards[shard_index];
            if shard.compute_measured_work() > max_share * cluster.mean_node_work
                && shard.load.is_some_and(|load| load.is_load_divisible)
                && shard.is_stable
                && shard.voters.iter().all(|&voter| self.has_room[voter])
            {
                is_found = true;
                plan.add_action(
                    shard_index,
                    PlannedAction::Split(SplitPoint::MedianLoad),
                    ChangeReason::ShardLoad,
                );
            }
        }
        is_found
    }
}
