//! Re-replication after the loss of a node or a zone.

use std::time::Duration;

use zonemeta_placement::{DiskSpace, plan_changes};
use zonemeta_protocol::NodeHealth;
use zonemeta_protocol::*;

use crate::model::Model;

#[test]
fn rebuild_a_lost_node_after_the_delay() {
    let mut model = Model::new([6; 3], 16, 0);
    model.stop_nodes(&[NodeId(1)]);
    assert_eq!(model.run_rounds(299), 0);
    model.run_until_still(60);
    assert_eq!(model.iter_replicas(NodeId(1)).count(), 0);
    assert_eq!(model.change_counts[&ChangeReason::NodeDown], 49);
    model.assert_few_peers();
}

#[test]
fn rebuild_a_survivor_of_a_zone_outage_after_ten_seconds() {
    for mode in [NodeMode::Active, NodeMode::Drained] {
        let mut model = Model::new([3; 3], 16, 0);
        let (lost_zone, zone) = (model.list_zone(2), model.list_zone(0));
        model.stop_nodes(&lost_zone);
        model.has_standbys = true;
        assert_eq!(model.run_rounds(30), 0);
        // Targets that have just restarted are eligible too.
        model.start_nodes(&zone[1..]);
        model.stop_nodes(&zone[..1]);
        assert_eq!(model.run_rounds(9), 0);
        model.set_modes(&zone[..1], mode);
        model.run_until_still(60);
        assert_eq!(model.iter_replicas(zone[0]).count(), 0);
    }
}

#[test]
fn let_standbys_allow_a_drain_and_block_their_decommission() {
    let mut model = Model::new([3; 3], 16, 0);
    let (lost_zone, node_id) = (model.list_zone(2), model.list_zone(0)[0]);
    model.stop_nodes(&lost_zone);
    for (has_standbys, mode, expected) in [
        (false, NodeMode::Drained, vec![BlockerCause::NeededForQuorum]),
        (true, NodeMode::Drained, vec![]),
        (true, NodeMode::Decommissioning, vec![BlockerCause::HoldsStandby]),
    ] {
        model.has_standbys = has_standbys;
        model.set_modes(&[node_id], mode);
        model.measure_loads();
        let blockers = zonemeta_placement::find_blockers(&model.input, &[node_id]);
        assert_eq!(Vec::from_iter(blockers.iter().map(|blocker| blocker.cause)), expected);
    }
}

#[test]
fn keep_peers_bounded_while_nodes_are_replaced() {
    let mut model = Model::new([20; 3], 16, 1);
    model.set_skewed_load();
    model.input.settings.node_repair_delay = Duration::from_secs(5);
    for index in 0..60 {
        model.stop_nodes(&[NodeId(index + 1)]);
        model.run_rounds(20);
        model.add_node(usize::from(index / 20));
        model.run_rounds(20);
    }
    let round_count = model.run_until_still(200);
    model.print_figures("60 nodes replaced", round_count);
    model.assert_few_peers();
    assert!(model.measure_balance().work_ratio <= 1.15);
}

#[test]
fn add_extra_copies_while_a_zone_is_down() {
    for zone_size in [2, 3, 20] {
        let mut model = Model::new([zone_size; 3], 16, 2);
        let (zone, initial_map) = (model.list_zone(1), model.input.map.clone());
        model.stop_nodes(&zone);
        assert_eq!(model.run_rounds(899), 0);
        let round_count = model.run_until_still(100);
        model.print_figures(&format!("zone of {zone_size} lost"), round_count);
        assert!(model.input.map.iter_groups().all(|shard| shard.extra_copy.is_some()));
        assert!(model.count_replicas().1 <= 2 * 48 && model.count_peers().1 <= 20);

        // The first node to return must not receive the replicas of the others.
        model.start_nodes(&zone[..1]);
        model.run_rounds(60);
        model.start_nodes(&zone[1..]);
        assert_eq!(model.run_rounds(4), 0, "the zone has not caught up");
        model.run_until_still(20);
        for (shard, initial_shard) in model.input.map.iter_groups().zip(initial_map.iter_groups()) {
            assert_eq!((&shard.nodes, shard.extra_copy), (&initial_shard.nodes, None));
        }
    }
}

#[test]
fn place_extra_copies_outside_the_failure_domains_of_the_voters() {
    for host_count in [1, 2] {
        let mut model = Model::new([4; 3], 16, 2);
        for zone in 0..3 {
            for (index, id) in model.list_zone(zone).into_iter().enumerate() {
                let mut node = model.input.map.find_node(id).unwrap().clone();
                node.address = format!("host-{zone}-{}:{id}", index % host_count);
                std::sync::Arc::make_mut(&mut model.input.map).insert_nodes(vec![node]);
            }
        }
        model.stop_nodes(&model.list_zone(1));
        model.run_rounds(1_000);
        let map = &model.input.map;
        for shard in map.iter_groups() {
            let holder = shard.extra_copy.unwrap();
            let is_colocated = shard.nodes.iter().any(|&voter| map.are_in_same_failure_domain(voter, holder));
            assert_eq!(is_colocated, host_count == 1, "{shard:?}");
        }
    }
}

#[test]
fn apply_a_zone_delay_that_is_below_the_node_delay() {
    let mut model = Model::new([3; 3], 16, 7);
    model.input.settings.zone_repair_delay = Duration::from_secs(10);
    model.stop_nodes(&[NodeId(1)]);
    assert_eq!(model.run_rounds(60), 0);
    model.stop_nodes(&model.list_zone(0));
    model.run_rounds(60);
    assert!(model.input.map.iter_groups().all(|shard| shard.extra_copy.is_some()));
}

#[test]
fn replace_a_lost_extra_copy() {
    let mut model = Model::new([4; 3], 16, 3);
    model.stop_nodes(&model.list_zone(0));
    model.run_rounds(1_000);
    model.set_modes(&[NodeId(5)], NodeMode::Decommissioning);
    model.run_until_still(100);
    model.stop_nodes(&[NodeId(5)]);
    model.run_until_still(100);
    assert_eq!(model.iter_replicas(NodeId(5)).count(), 0);
    assert!(model.input.map.iter_groups().all(|shard| shard.extra_copy.is_some()));
}

#[test]
fn repair_shards_with_the_fewest_copies_first() {
    let mut model = Model::new([6; 3], 16, 4);
    model.set_modes(&[NodeId(2), NodeId(3)], NodeMode::Decommissioning);
    model.get_node(NodeId(10)).health = NodeHealth::Down(Duration::from_secs(300));
    let plan = model.run_round();
    let is_urgent = |change: &PlannedChange| change.reason == ChangeReason::NodeDown;
    assert!(is_urgent(&plan[0]) && plan.is_sorted_by_key(|change| !is_urgent(change)), "{plan:?}");
}

#[test]
fn cancel_moves_to_a_lost_target() {
    let mut model = Model::new([3; 3], 16, 5);
    model.max_copy_rounds = 1_000;
    let node_id = model.add_node(0);
    model.run_rounds(3);
    assert!(model.iter_replicas(node_id).count() > 0);
    model.stop_nodes(&[node_id]);
    model.run_rounds(20);
    assert_eq!(model.iter_replicas(node_id).count(), 0);
}

#[test]
fn start_no_copy_while_repair_is_paused() {
    let mut model = Model::new([3; 3], 16, 6);
    model.input.settings.max_copies_per_node = 0;
    model.stop_nodes(&[NodeId(1)]);
    let node_id = model.add_node(1);
    model.run_rounds(1_000);
    assert_eq!((model.iter_replicas(NodeId(1)).count(), model.iter_replicas(node_id).count()), (49, 0));
}

#[test]
fn leave_space_for_writes_and_drop_extra_copies_as_data_grows() {
    const GIB: u64 = 1 << 30;
    let mut model = Model::new([2; 3], 16, 8);
    model.shards.iter_mut().for_each(|shard| shard.size_bytes = GIB);
    model.disk_bytes = model.list_active_nodes().into_iter().map(|node_id| (node_id, 70 * GIB)).collect();
    let count_extra_copies =
        |model: &Model| model.input.map.iter_groups().filter_map(|shard| shard.extra_copy).count();
    let find_min_free_bytes = |model: &Model| {
        model.input.nodes.values().filter_map(|node| Some(node.disk?.available_bytes)).min().unwrap()
    };
    model.stop_nodes(&model.list_zone(0));
    model.run_rounds(1_100);
    let copy_count = count_extra_copies(&model);
    assert!(copy_count >= 40 && find_min_free_bytes(&model) >= 7 * GIB, "{copy_count} copies");
    for _ in 0..100 {
        model.shards.iter_mut().for_each(|shard| shard.size_bytes += GIB / 400);
        model.run_round();
        assert!(find_min_free_bytes(&model) > 2 * GIB);
    }
    assert!(count_extra_copies(&model) < copy_count / 2);
}

#[test]
fn admit_only_extra_copies_that_survive_the_growth_of_an_outage() {
    const GIB: u64 = 1 << 30;
    let mut model = Model::new([2; 3], 16, 8);
    model.shards.iter_mut().for_each(|shard| shard.size_bytes = 3 * GIB);
    model.disk_bytes = model.list_active_nodes().into_iter().map(|node_id| (node_id, 220 * GIB)).collect();
    model.stop_nodes(&model.list_zone(0));
    model.run_rounds(1_100);
    let copy_count = model.input.map.iter_groups().filter_map(|shard| shard.extra_copy).count();
    assert!(copy_count >= 40, "copy_count is {copy_count}");
    model.shards.iter_mut().for_each(|shard| shard.size_bytes += shard.size_bytes / 8);
    assert_eq!(model.run_rounds(100), 0);
}

#[test]
fn cancel_other_copies_for_the_rebuild_of_a_shard_with_one_live_voter() {
    // Moves off the survivor, and then extra copies, fill its slots and do not end.
    for (mode, outage_round_count) in [(NodeMode::Decommissioning, 30), (NodeMode::Active, 920)] {
        let mut model = Model::new([3; 3], 16, 0);
        model.stop_nodes(&model.list_zone(2));
        (model.has_standbys, model.max_copy_rounds) = (true, 1_000_000_000);
        model.set_modes(&model.list_zone(1)[..1], mode);
        model.run_rounds(outage_round_count);
        let mut groups = model.input.map.iter_groups();
        let copied = groups.find(|shard| shard.pending_move.is_some() || shard.extra_copy.is_some()).unwrap();
        let failed = *copied.nodes.iter().find(|&&node_id| model.get_zone(node_id) == "a").unwrap();
        drop(groups);
        model.stop_nodes(&[failed]);
        model.run_rounds(9);
        model.max_copy_rounds = 3;
        model.run_rounds(40);
        assert_eq!(model.input.map.iter_groups().filter(|shard| shard.nodes.contains(&failed)).count(), 0);
    }
}

/// In a zone of two, the only target for the node's voters has their extra copies.
#[test]
fn replace_extra_copies_of_decommissioning_node_before_dropping_them() {
    for zone_size in [2, 4] {
        let mut model = Model::new([zone_size; 3], 16, 3);
        let node_id = model.list_zone(1)[0];
        model.stop_nodes(&model.list_zone(0));
        model.run_rounds(1_000);
        model.set_modes(&[node_id], NodeMode::Decommissioning);
        for _ in 0..300 {
            assert_eq!(zonemeta_placement::find_blockers(&model.input, &[node_id]), []);
            model.run_round();
            let has_third_copy =
                |load: &ShardLoad| load.is_extra_copy_complete || load.retained_copy.is_some();
            assert!(model.input.loads.values().all(has_third_copy), "round {}", model.round);
        }
        assert_eq!(model.iter_replicas(node_id).count(), 0, "zone_size={zone_size}");
        assert!(model.input.loads.values().all(|load| load.is_extra_copy_complete));
    }
}

/// In zones of two, no other node can take the copy, so the decommission waits and names the cause.
#[test]
fn keep_retained_copy_if_target_of_its_replacement_fails() {
    for zone_size in [2, 4] {
        let mut model = Model::new([zone_size; 3], 16, 3);
        let node_id = model.list_zone(1)[0];
        model.stop_nodes(&model.list_zone(0));
        model.run_rounds(1_000);
        let shard =
            model.input.map.shards.iter().find(|shard| shard.nodes.contains(&node_id)).unwrap().clone();
        let find_spare =
            |zone| model.list_zone(zone).into_iter().find(|id| !shard.nodes.contains(id)).unwrap();
        let [retained, target] = [1, 2].map(find_spare);
        model.set_modes(&[if zone_size == 2 { node_id } else { retained }], NodeMode::Decommissioning);
        model.update_descriptor(shard.id).extra_copy = Some(target);
        model.get_node(target).health = NodeHealth::Down(Duration::from_secs(20));
        model.input.loads.retain(|&id, _| id == shard.id);
        model.input.settings.max_copies_per_node = 1000;
        let load = model.input.loads.get_mut(&shard.id).unwrap();
        (load.retained_copy, load.is_extra_copy_complete) = (Some(retained), false);
        let change = plan_changes(&model.input).into_iter().find(|change| change.shard_id == shard.id);
        let action = change.map(|change| change.action);
        if zone_size == 2 {
            assert_eq!(action, None);
            let blockers = zonemeta_placement::find_blockers(&model.input, &[node_id]);
            assert!(
                blockers.iter().any(|blocker| blocker.cause == BlockerCause::HoldsStandby),
                "{blockers:?}"
            );
        } else {
            let Some(PlannedAction::Change(ShardChange::SetExtraCopy(Some(new_target)))) = action else {
                panic!("action is {action:?}")
            };
            assert!(![retained, target].contains(&new_target));
        }
    }
}

/// No other node can take the copy, or repair is paused.
#[test]
fn restore_retained_copy_if_failed_target_of_its_replacement_is_decommissioned() {
    for (zone_size, max_copies_per_node) in [(2, 1000), (4, 0)] {
        let mut model = Model::new([zone_size; 3], 16, 3);
        model.stop_nodes(&model.list_zone(0));
        model.run_rounds(1_000);
        let shard = model.input.map.shards[0].clone();
        let find_spare =
            |zone| model.list_zone(zone).into_iter().find(|id| !shard.nodes.contains(id)).unwrap();
        let [retained, target] = [1, 2].map(find_spare);
        model.set_modes(&[target], NodeMode::Decommissioning);
        model.update_descriptor(shard.id).extra_copy = Some(target);
        model.get_node(target).health = NodeHealth::Down(Duration::from_secs(20));
        model.input.settings.max_copies_per_node = max_copies_per_node;
        let load = model.input.loads.get_mut(&shard.id).unwrap();
        (load.retained_copy, load.is_extra_copy_complete) = (Some(retained), false);
        let change = plan_changes(&model.input).into_iter().find(|change| change.shard_id == shard.id);
        let expected = PlannedAction::Change(ShardChange::SetExtraCopy(Some(retained)));
        assert_eq!(change.map(|change| change.action), Some(expected), "zone_size={zone_size}");
    }
}

/// Before cluster version 8, a leader would drop the replaced copy at once.
#[test]
fn keep_extra_copies_of_live_node_until_its_decommission_loses_no_third_copy() {
    let (mut model, node_id) = (Model::new([4; 3], 16, 3), NodeId(5));
    model.input.settings.can_replace_extra_copies = false;
    model.stop_nodes(&model.list_zone(0));
    model.run_rounds(1_000);
    model.set_modes(&[node_id], NodeMode::Decommissioning);
    for _ in 0..100 {
        model.run_round();
        assert!(model.input.loads.values().all(|load| load.is_extra_copy_complete), "round {}", model.round);
    }
    let blockers = zonemeta_placement::find_blockers(&model.input, &[node_id]);
    assert_eq!(Vec::from_iter(blockers.iter().map(|blocker| blocker.cause)), [BlockerCause::HoldsStandby]);
    model.start_nodes(&model.list_zone(0));
    model.run_until_still(100);
    assert_eq!(model.iter_replicas(node_id).count(), 0);
}

fn limit_disks(model: &mut Model, node_ids: &[NodeId], shard_count: u64) {
    model.shards.iter_mut().for_each(|shard| shard.size_bytes = 1 << 30);
    model.disk_bytes = node_ids.iter().map(|&node_id| (node_id, shard_count << 30)).collect();
}

#[test]
fn promote_or_drop_extra_copies_that_take_the_space_of_a_second_voter() {
    let mut model = Model::new([3; 3], 16, 0);
    let zone = model.list_zone(0);
    limit_disks(&mut model, &zone, 84);
    model.stop_nodes(&model.list_zone(2));
    model.has_standbys = true;
    model.run_rounds(1_100);
    model.stop_nodes(&zone[..1]);
    model.run_rounds(200);
    assert_eq!(model.iter_replicas(zone[0]).filter(|shard| shard.nodes.contains(&zone[0])).count(), 0);
}

#[test]
fn limit_voters_that_last_node_of_zone_receives() {
    for (zone_size, disk_shard_count, expected_counts) in
        [(3, 1000, 145..=145), (12, 1000, 140..=145), (12, 160, 60..=80)]
    {
        let mut model = Model::new([zone_size; 3], 16, 0);
        let zone = model.list_zone(0);
        limit_disks(&mut model, &zone, disk_shard_count);
        model.stop_nodes(&zone[1..]);
        model.run_rounds(1_100);
        let replica_count = model.iter_replicas(zone[0]).count();
        assert!(
            expected_counts.contains(&replica_count),
            "{replica_count} replicas in a zone of {zone_size}"
        );
        assert!(
            model
                .input
                .map
                .iter_groups()
                .all(|shard| shard.nodes.contains(&zone[0]) || shard.extra_copy.is_some())
        );
    }
}

#[test]
fn cancel_no_copy_for_a_rebuild_while_repair_is_paused() {
    // The third copies are complete and fill the disks, or are in progress.
    for (max_copy_rounds, disk_shard_count) in [(3, 84), (1_000_000_000, 1000)] {
        let mut model = Model::new([3; 3], 16, 0);
        let zone = model.list_zone(0);
        limit_disks(&mut model, &zone, disk_shard_count);
        model.stop_nodes(&model.list_zone(2));
        (model.has_standbys, model.max_copy_rounds) = (true, max_copy_rounds);
        model.run_rounds(1_100);
        model.input.settings.max_copies_per_node = 0;
        let list_copies = |model: &Model| {
            let copies =
                model.input.map.iter_groups().filter_map(|shard| Some((shard.id, shard.extra_copy?)));
            Vec::from_iter(copies.filter(|&(_, node_id)| node_id != zone[0]))
        };
        let expected = list_copies(&model);
        model.stop_nodes(&zone[..1]);
        model.run_rounds(200);
        assert_eq!(list_copies(&model), expected, "max_copy_rounds={max_copy_rounds}");
    }
}

/// Returns six nodes, of which the first has no space for puts, in a state in which nothing is rebalanced.
fn build_model_with_full_node() -> Model {
    let mut model = Model::new([2; 3], 16, 0);
    model.shards.iter_mut().for_each(|shard| shard.size_bytes = 1 << 30);
    model.input.is_warming_up = true;
    model.get_node(NodeId(1)).disk = Some(DiskSpace { total_bytes: 64 << 30, available_bytes: 0 });
    model
}

#[test]
fn move_voters_off_a_full_node_only_while_their_shards_are_behind() {
    let mut model = build_model_with_full_node();
    assert_eq!(model.run_rounds(30), 0);
    model.measure_loads();
    let shard_id = model.iter_replicas(NodeId(1)).last().unwrap().id;
    model.input.loads.get_mut(&shard_id).unwrap().are_voters_caught_up = false;
    let [change] = plan_changes(&model.input).try_into().unwrap();
    let replica_move = ReplicaMove { from: NodeId(1), to: NodeId(2) };
    assert_eq!(change.action, PlannedAction::Change(ShardChange::StartMove(replica_move)));
    assert_eq!((change.shard_id, change.reason), (shard_id, ChangeReason::DiskBalance));
}

#[test]
fn move_voters_off_a_full_node_during_a_zone_outage_while_its_zone_has_space() {
    for (target_gib, expected_empty) in [(200, true), (70, false)] {
        let mut model = build_model_with_full_node();
        model.disk_bytes.insert(NodeId(2), target_gib << 30);
        model.stop_nodes(&model.list_zone(2));
        model.run_until_still(60);
        assert_eq!(model.iter_replicas(NodeId(1)).count() == 0, expected_empty, "target_gib={target_gib}");
        assert!(model.get_node(NodeId(2)).disk.unwrap().available_bytes >= (target_gib << 30) / 10);
    }
}

#[test]
fn drop_no_complete_extra_copy_for_space_while_its_shard_has_one_live_voter() {
    let mut model = Model::new([3; 3], 16, 0);
    limit_disks(&mut model, &[], 0);
    model.stop_nodes(&model.list_zone(2));
    model.has_standbys = true;
    model.run_rounds(1_100);
    model.input.settings.max_copies_per_node = 0;
    let failed = model.list_zone(0)[0];
    model.stop_nodes(&[failed]);
    model.run_rounds(2);
    let count_copies = |model: &Model, has_single_voter| {
        let groups = model.input.map.iter_groups().filter(|shard| shard.extra_copy.is_some());
        groups.filter(|shard| shard.nodes.contains(&failed) == has_single_voter).count()
    };
    let (single_voter_count, other_count) = (count_copies(&model, true), count_copies(&model, false));
    for node_id in model.list_zone(1) {
        let used_bytes =
            model.iter_replicas(node_id).map(|shard| model.shards[shard.id.0 as usize].size_bytes).sum();
        model.disk_bytes.insert(node_id, used_bytes);
    }
    model.run_rounds(100);
    assert!(count_copies(&model, false) < other_count);
    assert_eq!(count_copies(&model, true), single_voter_count);
}

#[test]
fn add_extra_copy_in_zone_of_target_that_failed_after_its_promotion() {
    for single_voter_time_s in [0, 10] {
        let mut model = Model::new([3; 3], 16, 0);
        let (shard, zone) = (model.input.map.shards[0].clone(), model.list_zone(0));
        let (sources, others): (Vec<_>, Vec<_>) = zone.into_iter().partition(|id| shard.nodes.contains(id));
        model.has_standbys = true;
        model.stop_nodes(&[model.list_zone(2), vec![others[0]]].concat());
        model.input.settings.max_copies_per_node = 0;
        model.run_rounds(20);
        model.input.settings.max_copies_per_node = 4;
        model.update_descriptor(shard.id).pending_move =
            Some(zonemeta_protocol::ReplicaMove { from: sources[0], to: others[0] });
        model.input.loads.get_mut(&shard.id).unwrap().single_voter_time_s = single_voter_time_s;
        let plan = zonemeta_placement::plan_changes(&model.input);
        let expected = match single_voter_time_s {
            0 => zonemeta_protocol::ShardChange::CancelMove,
            _ => zonemeta_protocol::ShardChange::SetExtraCopy(Some(others[1])),
        };
        let change = plan.iter().find(|change| change.shard_id == shard.id).unwrap();
        assert_eq!(change.action, zonemeta_protocol::PlannedAction::Change(expected));
    }
}

/// The standbys are in the zone of the absent voter.
#[test]
fn add_extra_copy_in_absent_zone_if_that_of_failed_target_has_two_nodes() {
    let mut model = Model::new([2, 2, 3], 16, 0);
    let shard = model.input.map.shards[0].clone();
    let [(sources, targets), (absent_voters, spares)]: [(Vec<_>, Vec<_>); 2] =
        [0, 2].map(|zone| model.list_zone(zone).into_iter().partition(|id| shard.nodes.contains(id)));
    model.has_standbys = true;
    model.stop_nodes(&[absent_voters[0], targets[0]]);
    model.input.settings.max_copies_per_node = 0;
    model.run_rounds(20);
    model.input.settings.max_copies_per_node = 4;
    model.update_descriptor(shard.id).pending_move = Some(ReplicaMove { from: sources[0], to: targets[0] });
    model.input.loads.get_mut(&shard.id).unwrap().single_voter_time_s = 10;
    let change = plan_changes(&model.input).into_iter().find(|change| change.shard_id == shard.id).unwrap();
    let is_on_spare =
        |&id: &NodeId| change.action == PlannedAction::Change(ShardChange::SetExtraCopy(Some(id)));
    assert!(spares.iter().any(is_on_spare), "{change:?}");
}
