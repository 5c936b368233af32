//! Times one plan for 1,000 nodes and 100,000 shards, in several situations.

#[allow(dead_code, reason = "the tests use the rest of the model")]
#[path = "../tests/planner/model/mod.rs"]
mod model;

use std::time::{Duration, Instant};

use model::Model;
use zonemeta_placement::plan_changes;
use zonemeta_protocol::{NodeHealth, NodeMode, ShardId};

const RUN_COUNT: usize = 5;

fn time_plan(label: &str, update_model: fn(&mut Model)) {
    // An initial map has at most one shard per slot.
    let mut model = Model::new([333, 333, 334], 50, 0);
    (1..=50_000).for_each(|id| model.split_shard(ShardId(id)));
    model.round += 10;
    model.set_skewed_load();
    update_model(&mut model);
    model.measure_loads();
    let mut runs: Vec<_> = (0..RUN_COUNT)
        .map(|_| {
            let start = Instant::now();
            let change_count = plan_changes(&model.input).len();
            (start.elapsed(), change_count)
        })
        .collect();
    runs.sort();
    let ((median, change_count), (slowest, _)) = (runs[RUN_COUNT / 2], runs[RUN_COUNT - 1]);
    println!("{label:<28} median {median:>9.1?}, slowest {slowest:>9.1?}, {change_count} changes");
}

fn main() {
    time_plan("balanced", |model| _ = model.run_until_still(300));
    time_plan("skewed load", |_| {});
    time_plan("ten shards take half the load", |model| {
        model.shards[1..].iter_mut().step_by(10_000).for_each(|shard| shard.operation_rate = 1e6)
    });
    time_plan("300 nodes added", |model| (0..300).for_each(|index| _ = model.add_node(index % 3)));
    time_plan("300 nodes decommissioning", |model| {
        (0..3).for_each(|zone| model.set_modes(&model.list_zone(zone)[..100], NodeMode::Decommissioning))
    });
    time_plan("zone drained", |model| model.set_modes(&model.list_zone(0), NodeMode::Drained));
    time_plan("zone down for an hour", |model| {
        for node_id in model.list_zone(0) {
            model.get_node(node_id).health = NodeHealth::Down(Duration::from_secs(3600));
        }
    });
}
