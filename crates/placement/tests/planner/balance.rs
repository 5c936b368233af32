//! Splits, preference orders and moves by load.

use zonemeta_placement::plan_changes;
use zonemeta_protocol::NodeHealth;
use zonemeta_protocol::*;

use crate::model::Model;

fn build_skewed_model(zone_sizes: [usize; 3], seed: u64) -> Model {
    let mut model = Model::new(zone_sizes, 16, seed);
    model.set_skewed_load();
    model
}

/// Returns nine nodes, with all traffic on `stripe_count` shards.
fn build_hot_bucket_model(stripe_count: usize, seed: u64) -> Model {
    let mut model = Model::new([3; 3], 16, seed);
    (0..stripe_count)
        .for_each(|index| model.shards[1 + 9 * index].operation_rate = 45_000.0 / stripe_count as f64);
    model
}

#[test]
fn balance_skewed_load_for_every_zone_loss() {
    for zone_sizes in [[200; 3], [333, 333, 334]] {
        let mut model = build_skewed_model(zone_sizes, 0);
        model.print_figures(&format!("{zone_sizes:?} before"), 0);
        assert!(model.measure_balance().leader_ratio > 1.5);
        let round_count = model.run_until_still(300);
        model.print_figures(&format!("{zone_sizes:?}"), round_count);
        let balance = model.measure_balance();
        assert!(balance.work_ratio <= 1.15 && balance.leader_ratio <= 1.15, "{balance:?}");
        assert!(balance.takeover_share <= 0.075, "{balance:?}");
        model.assert_few_peers();
    }
}

#[test]
fn balance_work_in_zones_of_unequal_size() {
    for zone_sizes in [[2, 3, 4], [10, 10, 20], [15, 20, 25]] {
        let mut model = build_skewed_model(zone_sizes, 1);
        let round_count = model.run_until_still(200);
        model.print_figures(&format!("{zone_sizes:?}"), round_count);
        assert!(model.measure_balance().work_ratio <= 1.15);
    }
}

#[test]
fn balance_work_per_core() {
    let mut model = build_skewed_model([4; 3], 2);
    [1, 5, 9].into_iter().for_each(|id| model.get_node(NodeId(id)).core_count = 3);
    model.run_until_still(200);
    assert!(model.measure_balance().work_ratio <= 1.15, "{:?}", model.measure_balance());
}

#[test]
fn balance_the_other_nodes_when_some_run_at_half_speed() {
    for (zone_size, seed) in [(20, 0), (20, 1), (20, 2), (200, 0)] {
        let mut model = build_skewed_model([zone_size; 3], seed);
        let slow_ids = (1..=3 * zone_size as u16).filter(|id| id * 7 % 60 < 3);
        slow_ids.for_each(|id| model.get_node(NodeId(id)).core_speed = 500);
        let round_count = model.run_until_still(300);
        model.print_figures(&format!("{zone_size} per zone"), round_count);
        assert!(model.measure_balance().work_ratio <= 1.15, "{:?}", model.measure_balance());
        model.assert_few_peers();
        model.scale_load(1e-9);
        model.run_rounds(20);
        model.scale_load(1e9);
        assert!(model.measure_balance().work_ratio <= 1.15, "after a pause: {:?}", model.measure_balance());
    }
}

#[test]
fn move_replicas_off_slow_nodes_and_back() {
    let (mut model, slow_ids) = (build_skewed_model([10; 3], 2), [1, 2, 15].map(NodeId));
    for (core_speed, expected_counts) in [(500, 12..=30), (1000, 40..=70)] {
        slow_ids.into_iter().for_each(|id| model.get_node(id).core_speed = core_speed);
        model.run_until_still(200);
        let replica_counts = slow_ids.map(|id| model.iter_replicas(id).count());
        assert!(replica_counts.iter().all(|count| expected_counts.contains(count)), "{replica_counts:?}");
        assert!(model.measure_balance().work_ratio <= 1.25, "{:?}", model.measure_balance());
    }
}

#[test]
fn ignore_small_differences_and_unknown_or_high_speeds() {
    let mut model = Model::new([3; 3], 16, 0);
    model.shards[1..].iter_mut().for_each(|shard| shard.operation_rate = 600.0);
    for (id, core_speed) in [(1, 810), (2, 0), (4, 900), (7, u32::MAX)] {
        model.get_node(NodeId(id)).core_speed = core_speed;
    }
    assert_eq!(model.run_rounds(50), 0);
}

#[test]
fn spread_one_bucket_within_60_rounds() {
    for (stripe_count, seed) in (0..10).flat_map(|seed| [(1, seed), (16, seed)]) {
        let mut model = build_hot_bucket_model(stripe_count, seed);
        model.write_share = (seed % 3) as f64 / 2.0;
        model.run_rounds(60);
        model.print_figures(&format!("{stripe_count} stripes"), 60);
        assert!(model.measure_balance().work_ratio <= 1.15, "seed {seed}");
        assert!(model.input.map.shards.len() <= 144 + 9 * 16, "seed {seed}");
    }
}

#[test]
fn stay_still_under_noise() {
    for seed in 0..10 {
        let mut model = build_skewed_model([6; 3], seed);
        model.run_rounds(200);
        let change_count = model.run_rounds(500);
        assert!(change_count <= 10, "seed {seed}: {change_count} changes of 288 shards");
    }
}

#[test]
fn leave_an_even_or_lightly_loaded_cluster_alone() {
    let mut even_model = Model::new([3; 3], 16, 0);
    assert_eq!(even_model.run_rounds(50), 0, "idle");
    even_model.shards[1..].iter_mut().for_each(|shard| shard.operation_rate = 600.0);
    assert_eq!(even_model.run_rounds(50), 0, "even");

    let mut light_model = Model::new([3; 3], 16, 0);
    light_model.shards[1].operation_rate = 200.0;
    assert_eq!(light_model.run_rounds(50), 0, "light");
}

#[test]
fn keep_the_placement_when_traffic_stops_or_triples() {
    for factor in [0.0, 3.0] {
        let mut model = build_skewed_model([6; 3], 3);
        model.run_rounds(200);
        model.noise = 0.0;
        model.run_until_still(50);
        model.scale_load(factor);
        assert_eq!(model.run_rounds(20), 0, "factor {factor}");
    }
}

#[test]
fn neither_split_nor_chase_a_hot_key() {
    let mut model = build_skewed_model([3; 3], 4);
    (model.shards[1].operation_rate, model.shards[1].is_single_key) = (30_000.0, true);
    model.run_rounds(200);
    assert_eq!(model.shards[1].operation_rate, 30_000.0);
    let nodes = model.get_descriptor(ShardId(1)).nodes.clone();
    let change_count = model.run_rounds(300);
    assert_eq!(model.get_descriptor(ShardId(1)).nodes, nodes);
    assert!(change_count <= 30, "{change_count} changes");
}

#[test]
fn bound_the_shards_that_a_wandering_hotspot_creates() {
    let mut model = Model::new([1; 3], 16, 5);
    for index in 1..=48 {
        model.scale_load(0.0);
        model.shards[index].operation_rate = 20_000.0;
        model.run_rounds(30);
    }
    assert!((200..=270).contains(&model.input.map.shards.len()), "{}", model.input.map.shards.len());
}

#[test]
fn split_by_size() {
    let mut model = Model::new([2; 3], 16, 6);
    let max_size_bytes = model.input.settings.max_shard_size_bytes;
    (model.shards[0].size_bytes, model.shards[1].size_bytes) = (9 * max_size_bytes, 7 * max_size_bytes);
    model.shards[2].size_bytes = max_size_bytes;
    model.run_until_still(50);
    assert_eq!(model.change_counts[&ChangeReason::ShardSize], 7);
}

#[test]
fn wait_while_measurements_mislead() {
    let check_model = |label: &str, update_model: fn(&mut Model)| {
        let mut model = build_skewed_model([6; 3], 7);
        model.measure_loads();
        assert!(!plan_changes(&model.input).is_empty());
        update_model(&mut model);
        assert_eq!(plan_changes(&model.input), [], "{label}");
    };
    check_model("no measurements", |model| model.input.loads.clear());
    check_model("no node states", |model| model.input.nodes.clear());
    check_model("warming up", |model| model.input.is_warming_up = true);
    check_model("catching up", |model| {
        model.input.loads.values_mut().for_each(|load| load.are_voters_caught_up = false)
    });
    check_model("zone down", |model| model.stop_nodes(&model.list_zone(0)));
    check_model("zone just returned", |model| model.start_nodes(&model.list_zone(0)));
    check_model("overload", |model| {
        model.input.nodes.values_mut().for_each(|node| node.is_overloaded = true)
    });
    check_model("unknown children", |model| {
        std::sync::Arc::make_mut(&mut model.input.map)
            .shards
            .iter_mut()
            .for_each(|shard| shard.generation = 0)
    });
}

#[test]
fn spread_a_hot_shard_over_the_survivors_of_a_lost_zone() {
    // The longer outages have passed the repair delays of a node and of a zone.
    for outage_round_count in [0, 400, 1_000] {
        let mut model = Model::new([4; 3], 16, 3);
        model.has_standbys = true;
        model.stop_nodes(&model.list_zone(0));
        model.run_rounds(outage_round_count);
        model.shards[1].operation_rate = 45_000.0;
        model.run_until_still(200);
        let mut leader_rates = std::collections::BTreeMap::<_, f64>::new();
        for shard in &model.input.map.shards {
            let leader = shard.nodes.iter().find(|&&id| model.is_live(id)).unwrap();
            *leader_rates.entry(leader).or_default() += model.shards[shard.id.0 as usize].operation_rate;
        }
        assert!(leader_rates.values().all(|&rate| rate < 15_000.0), "{outage_round_count}: {leader_rates:?}");
    }
}

#[test]
fn relieve_an_overloaded_hotspot_before_the_rates_settle() {
    for (is_overloaded, has_delayed_reports) in [(true, false), (true, true), (false, false)] {
        // The only other live nodes have the shard's standbys.
        let mut model = Model::new([2; 3], 16, 3);
        model.has_standbys = true;
        model.stop_nodes(&model.list_zone(0));
        model.run_rounds(20);
        (model.input.is_warming_up, model.input.has_delayed_reports) = (true, has_delayed_reports);
        model.shards[1].operation_rate = 150_000.0;
        let mut node_ids = model.input.map.shards[0].nodes.clone();
        node_ids.retain(|&node_id| model.is_live(node_id));
        node_ids.iter().for_each(|&node_id| model.get_node(node_id).is_overloaded = is_overloaded);
        model.run_rounds(25);
        for node_id in node_ids {
            let shards = model.iter_replicas(node_id);
            let rate: f64 = shards.map(|shard| model.shards[shard.id.0 as usize].operation_rate).sum();
            assert_eq!(rate < 145_000.0, is_overloaded && !has_delayed_reports, "rate is {rate}");
        }
    }
}

#[test]
fn change_nothing_in_a_balanced_cluster_that_loses_a_zone() {
    let mut model = build_skewed_model([6; 3], 8);
    model.run_until_still(100);
    model.has_standbys = true;
    model.stop_nodes(&model.list_zone(0));
    assert_eq!(model.run_rounds(600), 0);
}

#[test]
fn ignore_a_short_outage() {
    let mut model = build_skewed_model([6; 3], 8);
    model.noise = 0.0;
    model.run_until_still(100);
    model.get_node(NodeId(1)).health = NodeHealth::Down(Default::default());
    assert_eq!(model.run_rounds(290), 0);
}

#[test]
fn respect_the_cap_on_changes() {
    let mut model = build_skewed_model([6; 3], 9);
    model.input.settings.max_changes_per_round = 3;
    assert_eq!(model.run_round().len(), 3);
    model.run_until_still(200);
    assert!(model.measure_balance().work_ratio <= 1.15);
}

#[test]
fn limit_the_size_of_the_descriptors_that_a_plan_changes() {
    let mut model = Model::new([20; 3], 16, 0);
    model.set_modes(&model.list_zone(0), NodeMode::Drained);
    model.measure_loads();
    assert!(plan_changes(&model.input).len() > 300);
    for shard in &mut std::sync::Arc::make_mut(&mut model.input.map).shards {
        for boundary in [&mut shard.range.start, &mut shard.range.end] {
            *boundary = Position([&boundary.0[..], &[0; 1000]].concat().into());
        }
    }
    let change_count = plan_changes(&model.input).len();
    assert!((100..130).contains(&change_count), "change_count is {change_count}");
}
