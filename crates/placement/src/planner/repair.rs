//! Moves replicas off nodes that are lost, full or being decommissioned, and cancels moves that cannot finish.

use std::collections::BTreeSet;
use std::time::Duration;

use zonemeta_protocol::{ChangeReason, NodeId, NodeMode, ShardChange};

use super::cluster::{Cluster, Node, Shard};
use super::extra_copies::{DroppableCopies, ExtraCopies};
use super::plan::Plan;
use super::replicas::{Move, Replicas};

/// A copy survives a restart of its target.
pub const TARGET_DOWN_DELAY: Duration = Duration::from_secs(10);
/// Replaces the repair delay for a shard with one live voter, whose standbys retain every write until it has two.
const URGENT_REPAIR_DELAY: Duration = Duration::from_secs(10);

fn has_single_voter(shard: &Shard) -> bool {
    let single_voter_time = Duration::from_secs(shard.load.map_or(0, |load| load.single_voter_time_s.into()));
    single_voter_time >= URGENT_REPAIR_DELAY
}

fn is_repair_urgent(cluster: &Cluster, shard: &Shard, source: usize) -> bool {
    has_single_voter(shard) && !cluster.nodes[source].is_live()
}

/// Whether a copy to `target` that is still in progress should be abandoned.
pub fn is_target_lost(target: &Node) -> bool {
    !target.is_active() || target.state.health.is_down_for(TARGET_DOWN_DELAY)
}

pub fn is_low_on_space(node: &Node) -> bool {
    node.state.disk.is_some_and(crate::DiskSpace::is_low)
}

/// Whether `node` has no space for puts while a voter of `shard` is behind or down. Either its own voter cannot catch up,
/// or the quorum needs its disk, so that the shard refuses writes. No balancing move need be possible in that state.
fn is_voter_out_of_space(shard: &Shard, node: &Node) -> bool {
    node.is_available()
        && node.state.disk.is_some_and(|disk| disk.available_bytes == 0)
        && shard.load.is_some_and(|load| !load.are_voters_caught_up)
}

/// A move whose target fails after its promotion cannot be cancelled. The leader ends it, so that the target can be
/// replaced, once an extra copy has taken over the second zone's rows from the source. That copy is in the target's zone
/// if possible, and otherwise in that of the absent voter. One of them has a live standby, or the shard would have no quorum.
pub fn add_copies_for_failed_promotions(cluster: &Cluster, replicas: &mut Replicas, plan: &mut Plan) {
    for (shard_index, shard) in cluster.shards.iter().enumerate() {
        let Some(pending) = shard.descriptor.pending_move.filter(|_| has_single_voter(shard)) else {
            continue;
        };
        let find_node = |node_id| cluster.find_node(node_id).map(|node| &cluster.nodes[node]);
        let Some((source, target)) = find_node(pending.from).zip(find_node(pending.to)) else { continue };
        // The leader misses a voter that the descriptor does not list yet.
        let is_promoted = source.is_live() && cluster.count_live_voters(shard) >= 2;
        let absent_voters =
            shard.voters.iter().map(|&voter| &cluster.nodes[voter]).filter(|voter| !voter.is_live());
        let zones = std::iter::once(target.zone).chain(absent_voters.map(|voter| voter.zone));
        let has_copy = shard.descriptor.extra_copy.and_then(find_node).is_some_and(|node| {
            zones.clone().any(|zone| zone == node.zone) && !node.state.health.is_down_for(TARGET_DOWN_DELAY)
        });
        let candidates = zones.flat_map(|zone| &cluster.zones[zone]).copied().filter(|&node| {
            !shard.voters.contains(&node) && replicas.can_hold(shard, node) && plan.can_receive(node)
        });
        let rank_node =
            |&node: &usize| (cluster.nodes[node].zone == target.zone, replicas.get_spare_bytes(node));
        if is_promoted
            && target.state.health.is_down_for(TARGET_DOWN_DELAY)
            && !has_copy
            && let Some(node) = candidates.max_by_key(rank_node)
        {
            // The move makes no progress, so this copy takes its slot at the sender.
            replicas.reserve_space(shard, node);
            let change = ShardChange::SetExtraCopy(Some(cluster.nodes[node].id));
            plan.add_copy(shard_index, node, change, ChangeReason::NodeDown);
        }
    }
}

pub fn cancel_moves(cluster: &Cluster, plan: &mut Plan) {
    for (shard_index, shard) in cluster.shards.iter().enumerate() {
        if let Some(pending) = shard.descriptor.pending_move
            && cluster
                .find_node(pending.to)
                .map(|target| &cluster.nodes[target])
                .is_none_or(|target| is_target_lost(target) || is_low_on_space(target))
        {
            plan.add_change(shard_index, ShardChange::CancelMove, ChangeReason::TargetUnavailable);
        }
    }
}

fn has_urgent_move(cluster: &Cluster, shard: &Shard) -> bool {
    let source = shard.descriptor.pending_move.and_then(|pending| cluster.find_node(pending.from));
    source.is_some_and(|source| is_repair_urgent(cluster, shard, source))
}

/// Cancels one copy in progress that is not urgent. `is_selected` takes its shard and its target.
fn preempt_copy(cluster: &Cluster, plan: &mut Plan, is_selected: impl Fn(&Shard, NodeId) -> bool) {
    for (shard_index, shard) in cluster.shards.iter().enumerate() {
        let is_complete = shard.load.is_some_and(|load| load.is_extra_copy_complete);
        let change = match (shard.descriptor.pending_move, shard.descriptor.extra_copy) {
            _ if !shard.has_quorum() || !plan.can_change(shard_index) => continue,
            (Some(pending), _) if is_selected(shard, pending.to) && !has_urgent_move(cluster, shard) => {
                ShardChange::CancelMove
            }
            (_, Some(target)) if !is_complete && is_selected(shard, target) => {
                ShardChange::SetExtraCopy(None)
            }
            _ => continue,
        };
        return plan.add_change(shard_index, change, ChangeReason::NodeDown);
    }
}

/// Gives shards with one live voter a second, and cancels the other copies that keep those from starting. Returns
/// whether such a rebuild was possible.
pub fn plan_urgent_repairs(cluster: &Cluster, replicas: &mut Replicas, plan: &mut Plan) -> bool {
    // While repair is paused, no rebuild would replace a cancelled or dropped copy.
    if cluster.settings.max_copies_per_node == 0 {
        return false;
    }
    let (mut is_repairing, mut waiting_senders, mut waiting_targets) =
        (false, BTreeSet::new(), BTreeSet::new());
    let mut shards: Vec<_> = cluster
        .shards
        .iter()
        .enumerate()
        .filter(|(_, shard)| {
            has_single_voter(shard) && shard.has_quorum() && !has_urgent_move(cluster, shard)
        })
        .collect();
    shards.sort_by_key(|(_, shard)| shard.descriptor.extra_copy.is_some());
    let mut droppable_copies = None;
    for (shard_index, shard) in shards {
        let sources = shard.voters.into_iter().filter(|&source| is_repair_urgent(cluster, shard, source));
        if sources.clone().all(|source| iter_zone_targets(cluster, replicas, shard, source).next().is_none())
        {
            let zones = sources.clone().map(|source| cluster.nodes[source].zone);
            droppable_copies
                .get_or_insert_with(|| DroppableCopies::new(cluster))
                .free_space(shard, zones, replicas, plan);
        }
        for source in sources {
            if iter_zone_targets(cluster, replicas, shard, source).next().is_none() {
                continue;
            }
            is_repairing = true;
            replicas.has_waiting_voter[cluster.nodes[source].zone] = true;
            if shard.descriptor.pending_move.is_some() {
                // The last live voter cannot leave, because no other could lead meanwhile.
                plan.add_change(shard_index, ShardChange::CancelMove, ChangeReason::NodeDown);
            }
            if !plan.can_change(shard_index) {
                break;
            } else if !plan.can_send(shard_index) {
                if waiting_senders.insert(shard.sender) {
                    preempt_copy(cluster, plan, |other, _| other.sender == shard.sender);
                }
            } else if let Some(target) = choose_target(cluster, replicas, shard, source) {
                if plan.can_receive(target) {
                    replicas.start_move(Move { shard_index, source, target }, ChangeReason::NodeDown, plan);
                } else if waiting_targets.insert(target) {
                    preempt_copy(cluster, plan, |_, node_id| node_id == cluster.nodes[target].id);
                }
                waiting_senders.extend(plan.can_change(shard_index).then_some(shard.sender));
            }
        }
    }
    waiting_senders.into_iter().flatten().chain(waiting_targets).for_each(|node| plan.reserve_node(node));
    is_repairing
}

/// Starts the other copies, for the shards with the fewest live ones first. Returns whether a repair move was possible,
/// in which case no other move may start.
pub fn plan_repairs(cluster: &Cluster, replicas: &mut Replicas, plan: &mut Plan) -> bool {
    let needs_extra_copy = |node: usize| {
        !cluster.nodes[node].is_drained()
            && cluster.nodes[node].state.health.is_down_for(cluster.settings.zone_repair_delay)
    };
    let must_move = |shard, node: usize| {
        let node = &cluster.nodes[node];
        (node.is_leaving || is_voter_out_of_space(shard, node)) && !has_single_voter(shard)
    };
    // By live copies, then with lost voters before those that are being decommissioned.
    let mut repairs: Vec<(usize, bool, usize, usize)> = Vec::new();
    for (shard_index, shard) in cluster.shards.iter().enumerate() {
        for source in
            shard.voters.into_iter().filter(|&node| must_move(shard, node) || needs_extra_copy(node))
        {
            if shard.descriptor.pending_move.is_none() && shard.has_quorum() {
                let copy_count =
                    cluster.count_live_voters(shard) + usize::from(shard.descriptor.extra_copy.is_some());
                repairs.push((copy_count, cluster.nodes[source].is_live(), shard_index, source));
            }
        }
    }
    if repairs.is_empty() {
        return false;
    }
    repairs.sort_unstable();
    let mut extra_copies = ExtraCopies::new(cluster);
    let mut is_repairing = false;
    for (_, _, shard_index, source) in repairs {
        let (shard, node) = (&cluster.shards[shard_index], &cluster.nodes[source]);
        if iter_zone_targets(cluster, replicas, shard, source).next().is_none() {
            if needs_extra_copy(source) {
                extra_copies.add_extra_copy(shard_index, replicas, plan);
            }
            continue;
        } else if !must_move(shard, source) {
            continue;
        }
        is_repairing = true;
        if plan.can_send(shard_index)
            && let Some(target) = choose_target(cluster, replicas, shard, source)
            && plan.can_receive(target)
        {
            let reason = match node.state.mode {
                NodeMode::Decommissioning => ChangeReason::Decommission,
                _ if node.is_leaving => ChangeReason::NodeDown,
                _ => ChangeReason::DiskBalance,
            };
            replicas.start_move(Move { shard_index, source, target }, reason, plan);
        }
    }
    is_repairing
}

/// The first node of a zone to return must not receive the replicas of those that are still starting, nor the last
/// one to survive those of all others.
fn is_established(
    cluster: &Cluster,
    replicas: &Replicas,
    shard: &Shard,
    source: usize,
    target: usize,
) -> bool {
    is_repair_urgent(cluster, shard, source)
        || cluster.nodes[source].state.mode == NodeMode::Decommissioning
        || cluster.nodes[target].state.health.is_live_for(cluster.settings.node_repair_delay)
            && replicas.can_absorb_voter(shard, target)
}

/// Promoting the extra copy in place of a live voter would leave the shard with one copy fewer.
fn is_eligible_target(
    cluster: &Cluster,
    replicas: &Replicas,
    shard: &Shard,
    source: usize,
    target: usize,
) -> bool {
    let copy_nodes = [shard.descriptor.extra_copy, shard.load.and_then(|load| load.retained_copy)];
    let is_copy_lost =
        cluster.nodes[source].is_live() && copy_nodes.contains(&Some(cluster.nodes[target].id));
    !is_copy_lost && is_established(cluster, replicas, shard, source, target)
}

/// Iterates over all nodes that can take the replica of `shard` on `source`.
pub fn iter_zone_targets(
    cluster: &Cluster,
    replicas: &Replicas,
    shard: &Shard,
    source: usize,
) -> impl Iterator<Item = usize> {
    let zone = cluster.zones[cluster.nodes[source].zone].iter().copied();
    zone.filter(move |&target| {
        replicas.can_hold(shard, target) && is_eligible_target(cluster, replicas, shard, source, target)
    })
}

/// The best target may be busy. Waiting for it costs a round, whereas another would add peers for good.
fn choose_target(cluster: &Cluster, replicas: &Replicas, shard: &Shard, source: usize) -> Option<usize> {
    let extra_copy = shard.descriptor.extra_copy.and_then(|node_id| cluster.find_node(node_id));
    let is_promotable = |&node: &usize| {
        cluster.nodes[node].zone == cluster.nodes[source].zone
            && cluster.nodes[node].is_available()
            && !cluster.nodes[source].is_live()
    };
    if let Some(target) = extra_copy.filter(is_promotable) {
        return Some(target);
    }
    let mut targets = replicas.list_targets(shard, source);
    targets.retain(|&target| is_eligible_target(cluster, replicas, shard, source, target));
    if targets.is_empty() {
        targets.extend(iter_zone_targets(cluster, replicas, shard, source));
    }
    let gains =
        targets.into_iter().map(|target| (replicas.compute_target_gain(shard, source, target), target));
    gains.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, target)| target)
}
