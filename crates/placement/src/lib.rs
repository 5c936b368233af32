//! Shard placement as pure functions. docs/design/placement.md states the rules.
//!
//! [`plan_initial_map`] has three steps: `copysets` chooses each shard's voters, `leaders` orders them, and
//! `slots` chooses each shard's range. [`plan_changes`] then adapts the map to load, failures and operators.

mod assignment;
mod copysets;
mod input;
mod leaders;
mod planner;
mod slots;
mod speed;
mod work;
mod zones;

use zonemeta_protocol::limits::validate_range;
use zonemeta_protocol::{
    ClusterId, ClusterMap, Error, NodeInfo, PositionRange, SLOT_COUNT, ShardDescriptor, ShardId,
};

pub use input::*;
pub use planner::{find_blockers, plan_changes, plan_deferred_moves};
pub use work::{compute_leader_work, compute_replica_work};
pub use zones::validate_nodes;

const ZONE_COUNT: usize = 3;

/// One node of each zone, as indexes into the node list.
type Voters = [usize; ZONE_COUNT];

/// Plans the shards of a new cluster. The placement depends neither on `cluster_id` nor on the order of
/// `nodes`. The controller's voters are the nodes with the lowest ID in each zone.
pub fn plan_initial_map(
    cluster_id: ClusterId,
    nodes: &[NodeInfo],
    shards_per_node: usize,
) -> Result<ClusterMap, Error> {
    validate_nodes(nodes)?;
    validate_range("shards_per_node", shards_per_node, 1, SLOT_COUNT as usize / nodes.len())?;
    let mut nodes = nodes.to_vec();
    nodes.sort_by_key(|node| node.id);
    let mut zones = zones::group_by_zone(&nodes);
    zones.iter_mut().for_each(|zone| zones::interleave_hosts(&nodes, zone));
    let shard_count = nodes.len() * shards_per_node;

    let copysets = copysets::choose_copysets(&zones, shard_count);
    let ordered_voters = leaders::order_voters(&copysets, nodes.len());
    let describe_shard = |id: ShardId, range, voters: Voters| ShardDescriptor {
        id,
        generation: 1,
        range,
        next_id: (1..shard_count as u64).contains(&id.0).then_some(ShardId(id.0 + 1)),
        nodes: voters.iter().map(|&node_index| nodes[node_index].id).collect(),
        ..ShardDescriptor::default()
    };
    let shards = (slots::arrange_shards(&zones, &ordered_voters).into_iter().enumerate())
        .map(|(index, voters)| {
            describe_shard(ShardId(index as u64 + 1), slots::get_range(index, shard_count), voters)
        })
        .collect();
    let controller = describe_shard(ShardId::CONTROLLER, PositionRange::default(), copysets[0]);
    Ok(ClusterMap { cluster_id, version: 1, nodes, controller, shards, ..ClusterMap::default() })
}
