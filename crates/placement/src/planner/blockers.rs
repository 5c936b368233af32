//! Explains why a drain or a decommission cannot finish.

use std::collections::BTreeMap;

use zonemeta_protocol::{Blocker, BlockerCause, NodeHealth, NodeId, NodeMode};

use super::cluster::{Cluster, Node, Shard};
use super::extra_copies::ExtraCopies;
use super::repair::iter_zone_targets;
use super::replicas::Replicas;
use crate::PlannerInput;

/// Returns what keeps `node_ids` from reaching their modes in `input`, by node and cause. For a dry run,
/// set the modes first. Active and unknown nodes have no blockers.
pub fn find_blockers(input: &PlannerInput, node_ids: &[NodeId]) -> Vec<Blocker> {
    let Some(cluster) = Cluster::new(input) else { return Vec::new() };
    let mut replicas = Replicas::new(&cluster);
    let mut is_selected = vec![false; cluster.nodes.len()];
    node_ids
        .iter()
        .filter_map(|&node_id| cluster.find_node(node_id))
        .for_each(|node| is_selected[node] = true);
    let mut blockers = BTreeMap::new();
    let mut add_blocker = |node_id, cause, shard_id| {
        let first = Blocker { node_id, cause, shard_count: 0, shard_id };
        blockers.entry((node_id, cause)).or_insert(first).shard_count += 1;
    };
    let extra_copies = ExtraCopies::new(&cluster);
    for shard in &cluster.shards {
        // `None` while the extra copy is about to be replaced.
        let copy_blocker = if extra_copies.can_replace_copy(shard, &replicas) {
            (cluster.settings.max_copies_per_node == 0).then_some(BlockerCause::RepairPaused)
        } else {
            Some(BlockerCause::HoldsStandby)
        };
        if let Some(node) = cluster.find_complete_extra_copy(shard).filter(|&node| is_selected[node])
            && cluster.nodes[node].state.mode == NodeMode::Decommissioning
            && cluster.iter_standbys(shard).all(|standby| standby != node)
            && let Some(cause) = copy_blocker
        {
            add_blocker(cluster.nodes[node].id, cause, shard.descriptor.id);
        }
        if let Some(node) = find_retained_copy(&cluster, shard)
            && is_selected[node]
            && cluster.nodes[node].state.mode == NodeMode::Decommissioning
            && !is_extra_copy_available(&cluster, shard)
            && let Some(cause) = copy_blocker
        {
            add_blocker(cluster.nodes[node].id, cause, shard.descriptor.id);
        }
        for node in
            shard.voters.into_iter().chain(cluster.iter_standbys(shard)).filter(|&node| is_selected[node])
        {
            let cause = match cluster.nodes[node].state.mode {
                NodeMode::Active => None,
                NodeMode::Decommissioning if !shard.voters.contains(&node) => {
                    Some(BlockerCause::HoldsStandby)
                }
                NodeMode::Drained if !shard.voters.contains(&node) => {
                    let remaining_count =
                        shard.voters.iter().filter(|&&voter| is_remaining(&cluster.nodes[voter])).count();
                    (remaining_count < 2 || shard.load.is_some_and(|load| load.single_voter_time_s > 0))
                        .then_some(BlockerCause::NeededForQuorum)
                }
                NodeMode::Drained => {
                    let is_damaged = input.damaged_shard_ids.contains(&shard.descriptor.id);
                    find_drain_blocker(&cluster, shard, node, is_damaged)
                }
                NodeMode::Decommissioning => {
                    find_move_blocker(&cluster, &mut replicas, shard, node, copy_blocker)
                }
            };
            if let Some(cause) = cause {
                add_blocker(cluster.nodes[node].id, cause, shard.descriptor.id);
            }
        }
    }
    // `cluster.shards` omits these. A recovery of the controller has lost the registration, so the voter may be down.
    for shard in
        input.map.iter_groups().filter(|shard| shard.nodes.iter().any(|&id| cluster.find_node(id).is_none()))
    {
        for node in shard.nodes.iter().filter_map(|&node_id| cluster.find_node(node_id)) {
            if is_selected[node] && cluster.nodes[node].is_drained() {
                add_blocker(cluster.nodes[node].id, BlockerCause::NeededForQuorum, shard.id);
            }
        }
    }
    blockers.into_values().collect()
}

fn find_retained_copy(cluster: &Cluster, shard: &Shard) -> Option<usize> {
    cluster.find_node(shard.load?.retained_copy?)
}

fn is_extra_copy_available(cluster: &Cluster, shard: &Shard) -> bool {
    let holder = shard.descriptor.extra_copy.and_then(|node_id| cluster.find_node(node_id));
    holder.is_some_and(|holder| cluster.nodes[holder].is_available())
}

fn is_remaining(node: &Node) -> bool {
    node.is_live() && !node.is_drained()
}

/// Whether the shard lacks a quorum even if each voter of unknown health is live.
fn is_quorum_lost(cluster: &Cluster, shard: &Shard) -> bool {
    let possible_count =
        shard.voters.iter().filter(|&&voter| !cluster.nodes[voter].state.health.is_down()).count();
    !shard.has_quorum() && possible_count < if shard.has_standbys() { 1 } else { 2 }
}

/// A drained node is about to stop, so the other voters must form a quorum without it. `is_damaged` tells whether one of
/// them has damaged rows.
fn find_drain_blocker(
    cluster: &Cluster,
    shard: &Shard,
    node: usize,
    is_damaged: bool,
) -> Option<BlockerCause> {
    let mut others =
        shard.voters.into_iter().filter(|&voter| voter != node).map(|voter| &cluster.nodes[voter]);
    if is_quorum_lost(cluster, shard) {
        Some(BlockerCause::NoQuorum)
    } else if others.clone().all(|other| other.state.health.is_down() || other.is_drained()) {
        Some(BlockerCause::NoOtherLeader)
    } else if !shard.has_quorum() || !others.clone().any(is_remaining) {
        Some(BlockerCause::NeededForQuorum)
    } else if cluster.iter_standbys(shard).filter(|&standby| cluster.nodes[standby].is_available()).count()
        == 2
    {
        // Standbys supply votes but no rows, so `node` may have the only intact live copy.
        (is_damaged && !cluster.nodes[node].state.health.is_down()).then_some(BlockerCause::NeededForQuorum)
    } else {
        // The leader does not report which voter is behind. If `node` is down, stopping it changes nothing.
        let may_be_behind =
            cluster.nodes[node].is_live() && shard.load.is_none_or(|load| !load.are_voters_caught_up);
        (may_be_behind || !others.all(is_remaining)).then_some(BlockerCause::NeededForQuorum)
    }
}

/// Reserves the replica's space on a target, so that the replicas of a node must fit together. `copy_blocker` applies
/// if the only target has the extra copy.
fn find_move_blocker(
    cluster: &Cluster,
    replicas: &mut Replicas,
    shard: &Shard,
    node: usize,
    copy_blocker: Option<BlockerCause>,
) -> Option<BlockerCause> {
    let zone = cluster.zones[cluster.nodes[node].zone].iter().map(|&member| &cluster.nodes[member]);
    let mut active_nodes = zone.filter(|member| member.state.mode == NodeMode::Active).peekable();
    if is_quorum_lost(cluster, shard) {
        return Some(BlockerCause::NoQuorum);
    } else if !shard.future_voters.contains(&node) {
        return None;
    } else if active_nodes.peek().is_none() {
        return Some(BlockerCause::LastNodeOfZone);
    } else if active_nodes.clone().all(|member| member.state.health.is_down()) {
        return Some(BlockerCause::NoLiveTarget);
    }
    let Some(target) = iter_zone_targets(cluster, replicas, shard, node).next() else {
        if active_nodes.any(|member| member.state.health == NodeHealth::Unknown) {
            return None;
        }
        let extra_copy_zone =
            cluster.find_complete_extra_copy(shard).map(|holder| cluster.nodes[holder].zone);
        let is_third_copy_needed = extra_copy_zone == Some(cluster.nodes[node].zone);
        let retained_copy = find_retained_copy(cluster, shard);
        if retained_copy.is_some_and(|holder| cluster.nodes[holder].zone == cluster.nodes[node].zone) {
            return copy_blocker.filter(|_| !is_extra_copy_available(cluster, shard));
        }
        return if is_third_copy_needed { copy_blocker } else { Some(BlockerCause::NoDiskSpace) };
    };
    replicas.reserve_space(shard, target);
    (cluster.settings.max_copies_per_node == 0).then_some(BlockerCause::RepairPaused)
}
