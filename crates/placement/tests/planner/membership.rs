//! Growth, drains, decommissioning and disk space.

use zonemeta_placement::find_blockers;
use zonemeta_protocol::NodeHealth;
use zonemeta_protocol::*;

use crate::model::Model;

const GIB: u64 = 1 << 30;

#[test]
fn grow_and_shrink_with_few_peers() {
    for (old_size, new_size, is_loaded) in
        [(1, 3, true), (3, 6, true), (3, 6, false), (3, 30, true), (50, 51, true), (50, 100, false)]
    {
        let mut model = Model::new([old_size; 3], 16, 0);
        if is_loaded {
            model.set_skewed_load();
        }
        model.run_until_still(200);
        let node_ids: Vec<_> =
            (0..3 * (new_size - old_size)).map(|index| model.add_node(index % 3)).collect();
        for (mode, label) in [(NodeMode::Active, "grow"), (NodeMode::Decommissioning, "shrink")] {
            model.change_counts.clear();
            model.set_modes(&node_ids, mode);
            let round_count = model.run_until_still(400);
            model.print_figures(&format!("{label} {old_size}, {new_size}"), round_count);
            let (min_count, max_count) = model.count_replicas();
            assert!(5 * min_count >= 3 * max_count, "{min_count} to {max_count} replicas");
            assert!(model.measure_balance().work_ratio <= 1.15);
            model.assert_few_peers();
        }
        assert!(node_ids.iter().all(|&id| model.iter_replicas(id).count() == 0));
    }
}

#[test]
fn decommission_the_controller_nodes() {
    let mut model = Model::new([3; 3], 16, 1);
    let node_ids = model.input.map.controller.nodes.clone();
    model.set_modes(&node_ids, NodeMode::Decommissioning);
    model.run_until_still(100);
    assert!(node_ids.iter().all(|&id| model.iter_replicas(id).count() == 0));
}

#[test]
fn drain_and_resume_a_node_or_a_zone() {
    for (node_count, is_loaded) in [(1, false), (1, true), (4, false), (4, true)] {
        let mut model = Model::new([4; 3], 16, 2);
        if is_loaded {
            model.set_skewed_load();
        }
        let node_ids = &model.list_zone(0)[..node_count];
        model.set_modes(node_ids, NodeMode::Drained);
        model.run_until_still(100);
        assert!(
            model
                .input
                .map
                .iter_groups()
                .all(|shard| !shard.nodes[..2].iter().any(|id| node_ids.contains(id)))
        );
        assert_eq!(find_blockers(&model.input, node_ids), []);

        model.stop_nodes(node_ids);
        model.run_rounds(1_000);
        assert!(
            node_ids.iter().all(|&id| model.iter_replicas(id).count() >= 48),
            "drained nodes are not rebuilt"
        );
        assert!(model.input.map.iter_groups().all(|shard| shard.extra_copy.is_none()));

        model.start_nodes(node_ids);
        model.set_modes(node_ids, NodeMode::Active);
        model.run_rounds(100);
        assert!(model.measure_balance().work_ratio <= 1.15);
        for &id in node_ids {
            let leader_count = model.iter_replicas(id).filter(|shard| shard.nodes[0] == id).count();
            assert!(leader_count >= if is_loaded { 4 } else { 8 }, "node {id} leads {leader_count} shards");
        }
    }
}

#[test]
fn move_data_off_a_small_disk() {
    let mut model = Model::new([4; 3], 16, 3);
    model.shards[1..].iter_mut().for_each(|shard| shard.size_bytes = GIB);
    model.disk_bytes = model.list_active_nodes().into_iter().map(|id| (id, 100 * GIB)).collect();
    model.disk_bytes.insert(NodeId(1), 50 * GIB);
    model.run_until_still(100);
    assert!(model.sum_bytes(NodeId(1)) <= 36 * GIB, "{} GiB", model.sum_bytes(NodeId(1)) / GIB);
    assert!(model.change_counts.contains_key(&ChangeReason::DiskBalance));
}

#[test]
fn stop_moving_replicas_near_the_disk_use_from_which_bytes_are_balanced() {
    for (zone_size, small_gib) in
        [2, 4].into_iter().flat_map(|size| (60..=200).step_by(20).map(move |gib| (size, gib)))
    {
        let mut model = Model::new([zone_size; 3], 16, 3);
        model.shards[1..].iter_mut().for_each(|shard| shard.size_bytes = GIB);
        model.disk_bytes = model.list_active_nodes().into_iter().map(|id| (id, 1000 * GIB)).collect();
        model.disk_bytes.insert(NodeId(1), small_gib * GIB);
        model.run_until_still(200);
    }
}

#[test]
fn undo_no_move_while_its_copy_counts_against_the_free_space_of_its_target() {
    for small_gib in 60..=80 {
        let mut model = Model::new([2; 3], 16, 3);
        model.copy_report_rounds = 3;
        model.shards[1..].iter_mut().for_each(|shard| shard.size_bytes = GIB);
        model.disk_bytes = model.list_active_nodes().into_iter().map(|id| (id, 1000 * GIB)).collect();
        model.disk_bytes.insert(NodeId(1), small_gib * GIB);
        model.run_until_still(200);
    }
}

#[test]
fn name_what_blocks_a_node() {
    let check_blocker = |mode, update_model: fn(&mut Model), expected_cause: Option<BlockerCause>| {
        let mut model = Model::new([2, 1, 1], 4, 4);
        model.set_modes(&[NodeId(1)], mode);
        update_model(&mut model);
        model.measure_loads();
        let blockers = find_blockers(&model.input, &[NodeId(1), NodeId(99)]);
        assert_eq!(
            blockers.iter().map(|blocker| blocker.cause).collect::<Vec<_>>(),
            expected_cause.as_slice()
        );
        model.run_rounds(30);
        let is_complete = model.iter_replicas(NodeId(1)).count() == 0;
        assert_eq!(is_complete, mode == NodeMode::Decommissioning && expected_cause.is_none());
    };
    use BlockerCause::*;
    use NodeMode::*;
    check_blocker(Decommissioning, |_| {}, None);
    check_blocker(Decommissioning, |model| model.stop_nodes(&[NodeId(1)]), None);
    check_blocker(Decommissioning, |model| model.set_modes(&[NodeId(2)], Drained), Some(LastNodeOfZone));
    check_blocker(Decommissioning, |model| model.stop_nodes(&[NodeId(2)]), Some(NoLiveTarget));
    check_blocker(Decommissioning, |model| model.stop_nodes(&[NodeId(3), NodeId(4)]), Some(NoQuorum));
    check_blocker(Decommissioning, |model| model.input.settings.max_copies_per_node = 0, Some(RepairPaused));
    let fill_disk = |model: &mut Model| {
        model.shards[1..].iter_mut().for_each(|shard| shard.size_bytes = GIB);
        model.disk_bytes.insert(NodeId(2), 12 * GIB);
    };
    check_blocker(Decommissioning, fill_disk, Some(NoDiskSpace));
    check_blocker(Drained, |_| {}, None);
    check_blocker(Drained, |model| model.stop_nodes(&[NodeId(3)]), Some(NeededForQuorum));
    check_blocker(Drained, |model| model.set_modes(&[NodeId(3), NodeId(4)], Drained), Some(NoOtherLeader));
}

#[test]
fn block_drain_while_live_voter_is_behind_unmeasured_or_unregistered() {
    let updates: [fn(&mut Model); 3] = [
        |model| model.input.loads.values_mut().for_each(|load| load.are_voters_caught_up = false),
        |model| model.input.loads.clear(),
        |model| std::sync::Arc::make_mut(&mut model.input.map).nodes.retain(|node| node.id != NodeId(1)),
    ];
    for update_model in updates {
        let mut model = Model::new([2, 1, 1], 4, 4);
        model.set_modes(&[NodeId(3)], NodeMode::Drained);
        model.measure_loads();
        assert_eq!(find_blockers(&model.input, &[NodeId(3)]), []);
        update_model(&mut model);
        let causes =
            Vec::from_iter(find_blockers(&model.input, &[NodeId(3)]).iter().map(|blocker| blocker.cause));
        assert_eq!(causes, [BlockerCause::NeededForQuorum]);
    }
}

/// A new leader of the controller has not heard from these nodes yet. That delays a drain, but shows no fault.
#[test]
fn name_no_fault_of_nodes_with_unknown_health() {
    for unknown_ids in [&[1, 2, 3, 4][..], &[2], &[3, 4]] {
        for mode in [NodeMode::Drained, NodeMode::Decommissioning] {
            let mut model = Model::new([2, 1, 1], 4, 4);
            model.set_modes(&[NodeId(1)], mode);
            model.measure_loads();
            for &id in unknown_ids {
                model.input.nodes.get_mut(&NodeId(id)).unwrap().health = NodeHealth::Unknown;
            }
            let blockers = find_blockers(&model.input, &[NodeId(1)]);
            let causes = Vec::from_iter(blockers.iter().map(|blocker| blocker.cause));
            let is_delayed = mode == NodeMode::Drained && unknown_ids.contains(&3);
            let expected = is_delayed.then_some(BlockerCause::NeededForQuorum);
            assert_eq!(causes, expected.as_slice(), "mode is {mode:?}, and unknown_ids is {unknown_ids:?}");
        }
    }
}
