//! Random histories. The model checks the safety of every plan, and these tests check where it ends.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use zonemeta_placement::{find_blockers, plan_changes};
use zonemeta_protocol::NodeHealth;
use zonemeta_protocol::*;

use crate::model::Model;

fn apply_random_event(model: &mut Model) {
    let zone = model.rng.random_range(0..3);
    let zone_nodes = model.list_zone(zone);
    let node_id = zone_nodes[model.rng.random_range(0..zone_nodes.len())];
    let shard_index = model.rng.random_range(1..model.shards.len());
    match model.rng.random_range(0..11) {
        0 => model.stop_nodes(&[node_id]),
        1 => model.stop_nodes(&zone_nodes),
        2 | 3 => model.start_nodes(&zone_nodes),
        4 => _ = model.add_node(zone),
        5 => model.set_modes(&[node_id], NodeMode::Drained),
        // The first node of each zone stays, so that every decommission can finish.
        6 if node_id != zone_nodes[0] => model.set_modes(&[node_id], NodeMode::Decommissioning),
        7 => model.shards[shard_index].operation_rate += 20_000.0,
        8 => model.shards[shard_index].size_bytes += 10 << 30,
        9 => model.input.settings.max_copies_per_node = model.rng.random_range(0..4),
        _ => model.get_node(node_id).health = NodeHealth::Unknown,
    }
}

fn run_random_history(seed: u64) -> Model {
    let zone_sizes = [1, 7, 49].map(|divisor| 1 + (seed * 37 / divisor % 7) as usize);
    let mut model = Model::new(zone_sizes, 16, seed);
    model.input.settings.node_repair_delay = Duration::from_secs(8);
    model.input.settings.zone_repair_delay = Duration::from_secs(20);
    model.set_skewed_load();
    for _ in 0..15 {
        apply_random_event(&mut model);
        let round_count = model.rng.random_range(0..25);
        model.run_rounds(round_count);
    }
    model
}

#[test]
fn converge_after_random_events() {
    for seed in 0..60 {
        let mut model = run_random_history(seed);
        model.input.settings.max_copies_per_node = 4;
        for node in model.input.nodes.values_mut() {
            node.health = NodeHealth::Live;
            node.mode = if node.mode == NodeMode::Drained { NodeMode::Active } else { node.mode };
        }
        model.noise = 0.0;
        let round_count = model.run_until_still(400);
        model.print_figures(&format!("seed {seed}"), round_count);
        assert_eq!(model.run_rounds(20), 0, "seed {seed}");
        let active_nodes = model.list_active_nodes();
        for shard in model.input.map.iter_groups() {
            assert!(
                shard.extra_copy.is_none() && shard.nodes.iter().all(|id| active_nodes.contains(id)),
                "seed {seed}"
            );
        }
        assert!(
            model.shards.iter().all(|shard| shard.size_bytes <= model.input.settings.max_shard_size_bytes)
        );
    }
}

#[test]
fn reproduce_a_history_from_its_seed() {
    assert_eq!(run_random_history(5).input.map, run_random_history(5).input.map);
}

#[test]
fn tolerate_malformed_descriptors_and_extreme_measurements() {
    for seed in 0..200 {
        let mut model = Model::new([3; 3], 2, seed);
        model.measure_loads();
        let (rng, input) = (&mut model.rng, &mut model.input);
        for shard in &mut Arc::make_mut(&mut input.map).shards {
            let [a, b, c] = [(); 3].map(|()| NodeId(rng.random_range(0..12)));
            let load = input.loads.get_mut(&shard.id).unwrap();
            match rng.random_range(0..8) {
                0 => shard.nodes = [a, b, c][..rng.random_range(0..=3)].to_vec(),
                1 => shard.pending_move = Some(ReplicaMove { from: a, to: b }),
                2 => shard.extra_copy = Some(a),
                3 => (load.read_rate, load.write_rate, load.size_bytes) = (u32::MAX, u32::MAX, u64::MAX),
                4 => input.nodes.entry(a).or_default().mode = NodeMode::Decommissioning,
                _ => {}
            }
        }
        let node_ids: Vec<_> = (0..12).map(NodeId).collect();
        assert!(find_blockers(input, &node_ids).iter().all(|blocker| blocker.shard_count > 0));
        assert!(plan_changes(input).len() <= input.map.shards.len() + 1);
    }
}
