//! Checks that the ranges of the shards tile the positions, and that no row outlives its range on a node.

use zonemeta_protocol::{ClusterMap, ShardDescriptor, ShardId};
use zonemeta_replication::row_keys::iter_position_spans;
use zonemeta_storage::ScanStep;

use crate::health::Replicas;
use crate::world::{CheckResult, World, get_node_id};

/// `map` has merged `descriptor`. The ranges tile if each shard has one start, and ends where its `next_id` starts.
pub fn check_bounds(map: &ClusterMap, descriptor: &ShardDescriptor) -> CheckResult {
    let find_id = |start| {
        let shard = &map.shards[map.find_shard_index(start)];
        (shard.range.start == *start).then_some(shard.id)
    };
    let ids = (find_id(&descriptor.range.start), find_id(&descriptor.range.end));
    if descriptor.id != ShardId::CONTROLLER && ids != (Some(descriptor.id), descriptor.next_id) {
        return Err(format!("the bounds of {descriptor:?} are the starts of shards {ids:?}"));
    }
    Ok(())
}

/// The replicas of a node share one engine.
pub fn check_disjoint_ranges(replicas: &Replicas) -> CheckResult {
    let mut ranges: Vec<_> =
        replicas.values().flatten().map(|(node_id, status)| (node_id, &status.descriptor.range)).collect();
    ranges.sort_by_key(|&(node_id, range)| (node_id, &range.start));
    match ranges.windows(2).find(|pair| pair[0].0 == pair[1].0 && pair[0].1.end > pair[1].1.start) {
        Some(pair) => Err(format!("two replicas of a node overlap: {pair:?}")),
        None => Ok(()),
    }
}

impl World {
    /// Call while the cluster is healthy, so that every descriptor lists exactly the nodes of its replicas.
    pub fn check_orphaned_rows(&self) -> CheckResult {
        let replicas = self.list_replicas();
        for (node, machine) in self.machines.iter().enumerate() {
            let (Some(member), node_id) = (machine.get_member(), get_node_id(node)) else { continue };
            let shards = self.invariants.map.iter().flat_map(|map| &map.shards);
            // A move may have completed since the cluster was last healthy.
            let has_replica =
                |id| replicas.get(&id).is_some_and(|replicas| replicas.iter().any(|(id, _)| *id == node_id));
            for shard in shards.filter(|shard| !shard.has_replica_on(node_id) && !has_replica(shard.id)) {
                let has_row = |(start, end): (Vec<u8>, Vec<u8>)| {
                    member
                        .engine
                        .scan_fully(&start, &end, &mut |_, _| ScanStep::Stop)
                        .is_ok_and(|is_empty| !is_empty)
                };
                if iter_position_spans(&shard.range).any(has_row) {
                    return Err(format!("node {node_id} has rows of shard {} but no replica", shard.id));
                }
            }
        }
        Ok(())
    }
}
