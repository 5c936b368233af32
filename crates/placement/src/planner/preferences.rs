//! Chooses preference orders, by local search from the nodes whose load is uneven.

use std::collections::{BTreeMap, VecDeque};

use zonemeta_protocol::{ChangeReason, ShardChange};

use super::cluster::{Cluster, Shard};
use super::leader_loads::LeaderLoads;
use super::plan::Plan;
use crate::Voters;

/// Bounds the time of one search, which may reorder a shard several times.
const MAX_STEPS_PER_CHANGE: usize = 2;
/// One pass over the shards of a node yields one step for this many of them.
const SHARDS_PER_STEP: usize = 32;

/// Moves drained nodes to the end of every order.
pub fn demote_drained_nodes(cluster: &Cluster, loads: &mut LeaderLoads, plan: &mut Plan) {
    for (shard_index, shard) in cluster.shards.iter().enumerate() {
        if !is_order_allowed(cluster, shard.voters)
            && shard.descriptor.pending_move.is_none()
            && shard.has_quorum()
            && plan.can_change(shard_index)
            && let Some((_, order)) = find_best_order(cluster, loads, shard, shard.voters)
        {
            loads.replace_voters(shard, shard.voters, order);
            plan.add_change(shard_index, build_change(cluster, order), ChangeReason::Drain);
        }
    }
    loads.update_criteria();
}

/// Reorders the shards of each node that is outside the tolerated range, then those of the nodes that this
/// affects. The rest of the cluster is left alone.
pub fn balance_leaders(cluster: &Cluster, loads: &mut LeaderLoads, plan: &mut Plan) {
    let mut is_queued: Vec<bool> =
        (0..cluster.nodes.len()).map(|node| loads.compute_violation(node) > 0.0).collect();
    let mut nodes: Vec<usize> = (0..cluster.nodes.len()).filter(|&node| is_queued[node]).collect();
    nodes.sort_by(|&a, &b| loads.compute_violation(b).total_cmp(&loads.compute_violation(a)));
    let mut queue = VecDeque::from(nodes);
    let mut orders: BTreeMap<usize, Voters> = BTreeMap::new();
    let mut remaining_step_count = plan.get_remaining_count().saturating_mul(MAX_STEPS_PER_CHANGE);
    while let Some(node) = queue.pop_front()
        && orders.len() < plan.get_remaining_count()
        && remaining_step_count > 0
    {
        is_queued[node] = false;
        for shard_index in list_promising_shards(cluster, loads, plan, &orders, node) {
            let shard = &cluster.shards[shard_index];
            let old_order = orders.get(&shard_index).copied().unwrap_or(shard.voters);
            if let Some((gain, order)) = find_best_order(cluster, loads, shard, old_order)
                && gain > 0.0
            {
                loads.replace_voters(shard, old_order, order);
                orders.insert(shard_index, order);
                remaining_step_count = remaining_step_count.saturating_sub(1);
                queue.extend(
                    order.into_iter().filter(|&voter| !std::mem::replace(&mut is_queued[voter], true)),
                );
            }
        }
    }
    for (shard_index, order) in orders {
        if order != cluster.shards[shard_index].voters {
            plan.add_change(shard_index, build_change(cluster, order), ChangeReason::LeaderBalance);
        }
    }
}

/// Returns the shards of `node` that gain most from another order. `orders` holds the search's changes.
fn list_promising_shards(
    cluster: &Cluster,
    loads: &LeaderLoads,
    plan: &Plan,
    orders: &BTreeMap<usize, Voters>,
    node: usize,
) -> Vec<usize> {
    let compute_gain = |&shard_index: &usize| {
        let shard = Some(&cluster.shards[shard_index])
            .filter(|shard| shard.can_rebalance && plan.can_change(shard_index))?;
        let old_order = orders.get(&shard_index).copied().unwrap_or(shard.voters);
        let (gain, _) = find_best_order(cluster, loads, shard, old_order)?;
        (gain > 0.0).then_some((gain, shard_index))
    };
    let shards = &cluster.nodes[node].shards;
    let mut gains: Vec<_> = shards.iter().filter_map(compute_gain).collect();
    gains.sort_by(|a, b| b.0.total_cmp(&a.0));
    gains
        .into_iter()
        .take(shards.len().div_ceil(SHARDS_PER_STEP))
        .map(|(_, shard_index)| shard_index)
        .collect()
}

/// Returns the best allowed order other than `old_order`, and its gain.
fn find_best_order(
    cluster: &Cluster,
    loads: &LeaderLoads,
    shard: &Shard,
    old_order: Voters,
) -> Option<(f64, Voters)> {
    let [a, b, c] = old_order;
    let orders = [[a, c, b], [b, a, c], [b, c, a], [c, a, b], [c, b, a]].into_iter();
    let allowed_orders = orders.filter(|&order| is_order_allowed(cluster, order));
    let gains = allowed_orders.map(|order| (loads.compute_gain(shard, old_order, order), order));
    gains.reduce(|best, other| if other.0 > best.0 { other } else { best })
}

fn is_order_allowed(cluster: &Cluster, order: Voters) -> bool {
    order.map(|node| cluster.nodes[node].is_drained()).is_sorted()
}

fn build_change(cluster: &Cluster, order: Voters) -> ShardChange {
    ShardChange::SetPreference(order.iter().map(|&node| cluster.nodes[node].id).collect())
}
