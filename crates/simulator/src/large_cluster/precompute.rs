//! Runs the planner without nodes: loads are exact, and every change completes at once.

use std::sync::Arc;

use zonemeta_placement::{NodeState, PlannerInput, plan_changes};
use zonemeta_protocol::NodeHealth;
use zonemeta_protocol::*;

use super::traffic::{build_load, select_key_rates};

const MAX_ROUND_COUNT: usize = 500;

/// Returns the first map for which the planner has no change. `core_speeds` is by node index.
pub fn balance_map(
    mut map: ClusterMap,
    key_rates: &[(Position, f64)],
    core_speeds: &[u32],
) -> Result<ClusterMap, String> {
    let build_state =
        |&core_speed| NodeState { health: NodeHealth::Live, core_speed, ..NodeState::default() };
    for _ in 0..MAX_ROUND_COUNT {
        let measure_load =
            |shard: &ShardDescriptor| (shard.id, build_load(select_key_rates(key_rates, &shard.range)));
        let plan = plan_changes(&PlannerInput {
            map: Arc::new(map.clone()),
            nodes: map.nodes.iter().map(|node| node.id).zip(core_speeds.iter().map(build_state)).collect(),
            loads: map.shards.iter().map(measure_load).collect(),
            damaged_shard_ids: Default::default(),
            is_warming_up: false,
            has_delayed_reports: false,
            settings: Default::default(),
        });
        if plan.is_empty() {
            return Ok(map);
        }
        plan.into_iter().for_each(|change| apply_change(&mut map, change, key_rates));
    }
    Err(format!("the planner did not converge in {MAX_ROUND_COUNT} rounds"))
}

fn apply_change(map: &mut ClusterMap, change: PlannedChange, key_rates: &[(Position, f64)]) {
    let child_id = ShardId(map.shards.len() as u64 + 1);
    let index =
        map.shards.iter().position(|shard| shard.id == change.shard_id).expect("the controller stays");
    let shard = &mut map.shards[index];
    match change.action {
        PlannedAction::Split(_) => {
            let keys = select_key_rates(key_rates, &shard.range);
            let mut child = ShardDescriptor { id: child_id, ..shard.clone() };
            child.range.start = keys[keys.len() / 2].0.clone();
            (shard.range.end, shard.next_id) = (child.range.start.clone(), Some(child_id));
            map.shards.insert(index + 1, child);
        }
        PlannedAction::Change(ShardChange::SetPreference(nodes)) => shard.nodes = nodes,
        PlannedAction::Change(ShardChange::StartMove(ReplicaMove { from, to })) => {
            shard.nodes.iter_mut().filter(|node_id| **node_id == from).for_each(|node_id| *node_id = to)
        }
        PlannedAction::Change(other) => unreachable!("a healthy cluster needs no {other:?}"),
    }
}
