//! Corrects the map of a client, from the node's own descriptors and its copy of the map.

use zonemeta_protocol::{ClusterMap, Position, Rejection, ShardDescriptor, ShardId, ShardRequest};
use zonemeta_replication::ReplicaContext;

/// Bounds the size of a page of the map, apart from the registry.
const MAX_PAGE_BYTES: usize = 512 << 10;
/// Covers the fields of an encoded descriptor other than its range.
const DESCRIPTOR_OVERHEAD_BYTES: usize = 64;

/// Returns the rejection of a request whose position is outside `descriptor`.
#[inline]
pub(crate) fn check_range(
    map: &ClusterMap,
    descriptor: &ShardDescriptor,
    request: &ShardRequest,
) -> Option<Rejection> {
    let is_outside = |position: &&Position| !descriptor.range.contains(position);
    let position =
        request.get_position().filter(is_outside).filter(|_| descriptor.id != ShardId::CONTROLLER)?;
    // The map's descriptor spares a very stale client the walk along `next_id`.
    Some(Rejection::WrongShard(vec![descriptor.clone(), map.shards[map.find_shard_index(position)].clone()]))
}

/// Returns the rejection of a request for a shard of which the worker has no replica.
pub(crate) fn reject_missing_shard(
    context: &ReplicaContext,
    shard_id: ShardId,
    request: &ShardRequest,
) -> Rejection {
    let map = &context.map;
    let descriptor = match request.get_position() {
        Some(position) => Some(&map.shards[map.find_shard_index(position)]),
        None => map.iter_groups().find(|group| group.id == shard_id),
    };
    Rejection::WrongShard(descriptor.into_iter().cloned().collect())
}

/// Returns the registry, the controller, and consecutive shards from the one that contains `start`.
pub(crate) fn build_map_page(map: &ClusterMap, start: &Position, max_shard_count: u32) -> ClusterMap {
    build_page(map, map.shards[map.find_shard_index(start)..].iter().take(max_shard_count as usize))
}

/// Like [`build_map_page`], for the shards that contain `positions`.
pub(crate) fn select_shards(map: &ClusterMap, positions: &[Position]) -> ClusterMap {
    build_page(map, positions.iter().map(|position| &map.shards[map.find_shard_index(position)]))
}

fn build_page<'a>(map: &ClusterMap, shards: impl Iterator<Item = &'a ShardDescriptor>) -> ClusterMap {
    let mut size_bytes = 0;
    let shards = shards.take_while(|shard| {
        size_bytes += shard.range.start.0.len() + shard.range.end.0.len() + DESCRIPTOR_OVERHEAD_BYTES;
        size_bytes <= MAX_PAGE_BYTES
    });
    let (nodes, controller) = (map.nodes.clone(), map.controller.clone());
    ClusterMap {
        nodes,
        controller,
        shards: shards.cloned().collect(),
        failure_domains: Default::default(),
        ..*map
    }
}
