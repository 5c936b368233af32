//! Plans the next changes to a running cluster. docs/design/placement.md states the rules.
//!
//! The planner keeps no state. It treats every pending move as complete, and derives node loads from shard
//! loads and preference orders, never from who leads now, so a failover does not look like an imbalance.

mod blockers;
mod cluster;
mod extra_copies;
mod leader_loads;
mod moves;
mod peers;
mod plan;
mod preferences;
mod repair;
mod replicas;
mod splits;

use zonemeta_protocol::{ChangeReason, NodeHealth, PlannedChange};

pub use blockers::find_blockers;

use crate::PlannerInput;
use cluster::{Cluster, ZONE_SETTLING_DELAY};
use leader_loads::LeaderLoads;
use plan::Plan;
use replicas::Replicas;

/// Returns the next changes, most urgent first.
pub fn plan_changes(input: &PlannerInput) -> Vec<PlannedChange> {
    let Some(cluster) = Cluster::new(input) else { return Vec::new() };
    let mut plan = Plan::new(&cluster);
    let mut replicas = Replicas::new(&cluster);
    let mut loads = LeaderLoads::new(&cluster);

    repair::add_copies_for_failed_promotions(&cluster, &mut replicas, &mut plan);
    repair::cancel_moves(&cluster, &mut plan);
    extra_copies::drop_extra_copies(&cluster, &mut plan);
    let is_repairing = repair::plan_urgent_repairs(&cluster, &mut replicas, &mut plan)
        | repair::plan_repairs(&cluster, &mut replicas, &mut plan);
    extra_copies::replace_extra_copies(&cluster, &mut replicas, &mut plan);
    preferences::demote_drained_nodes(&cluster, &mut loads, &mut plan);
    splits::split_by_size(&cluster, &mut plan);
    // The throughput of an overloaded node fluctuates, so the total rate may not settle until the node is relieved.
    let has_overloaded_hotspot = !input.has_delayed_reports
        && (0..cluster.nodes.len()).any(|node| replicas.is_overloaded_by_imbalance(node));
    if (!input.is_warming_up || has_overloaded_hotspot) && cluster.can_rebalance() {
        splits::split_dominant_shards(&cluster, &loads, &mut plan);
        if !is_repairing {
            loads.move_replicas(&moves::plan_hotspot_moves(&cluster, &mut replicas, &mut plan));
        }
        // From the cheapest remedy to the most expensive.
        preferences::balance_leaders(&cluster, &mut loads, &mut plan);
        let unresolved_nodes = splits::split_by_load(&cluster, &loads, &replicas, &mut plan);
        if !is_repairing {
            moves::balance_replicas(&cluster, &unresolved_nodes, &mut replicas, &mut plan);
        }
    }
    plan.into_changes()
}

/// Returns the balancing moves that wait only for the end of `is_warming_up`, or of a zone's settling delay.
pub fn plan_deferred_moves(mut input: PlannerInput) -> Vec<PlannedChange> {
    let mut is_deferring = std::mem::take(&mut input.is_warming_up);
    for node in input.nodes.values_mut() {
        if matches!(node.health, NodeHealth::Recovered(duration) if duration < ZONE_SETTLING_DELAY) {
            (node.health, is_deferring) = (NodeHealth::Recovered(ZONE_SETTLING_DELAY), true);
        }
    }
    let mut changes = if is_deferring { plan_changes(&input) } else { Vec::new() };
    changes
        .retain(|change| matches!(change.reason, ChangeReason::ReplicaBalance | ChangeReason::DiskBalance));
    changes
}

/// The convex cost of `value` outside `low..=high`. Values inside cost nothing, so noise there moves nothing.
fn compute_penalty(value: f64, low: f64, high: f64) -> f64 {
    (value - high).max(low - value).max(0.0).powi(2)
}

/// Returns 0 for a `denominator` of 0.
fn divide_or_zero(numerator: f64, denominator: f64) -> f64 {
    if denominator > 0.0 { numerator / denominator } else { 0.0 }
}
