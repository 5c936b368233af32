//! Repair while the leader has the only current copy of the rows.

use zonemeta_protocol::{NodeId, ShardChange};
use zonemeta_replication::row_keys;
use zonemeta_storage::memory::{EngineFaults, StagingSpace};

use crate::harness::*;
use crate::moves::{run_move_partly, start_move, wait_for_move};
use crate::standbys::*;

/// Damages the rows from `key-1` up to `key-2`.
fn damage_rows(cluster: &Cluster, node_id: NodeId) {
    let [start, end] = ["key-1", "key-2"].map(|key| cluster.locate_key(SHARD, key));
    for engine in cluster[node_id].disk.engines.borrow().values() {
        let range = zonemeta_protocol::PositionRange { start: start.clone(), end: end.clone() };
        row_keys::iter_position_spans(&range).for_each(|span| engine.damage_span(span));
    }
}

fn is_repaired(cluster: &Cluster, node_id: NodeId) -> bool {
    cluster[node_id].get_node().is_some_and(|node| node.engine.list_damaged_spans().is_empty())
}

#[test]
fn repair_only_current_copy_from_returned_voter_and_standbys() {
    for (does_absent_voter_return, do_survivors_restart) in [(true, false), (false, false), (true, true)] {
        let Outage { mut cluster, leader, follower, absent, standbys } = start_with_standbys(force_snapshots);
        cluster.put_values(SHARD, 30, 2);
        cluster[follower].power_off();
        cluster.put_values(SHARD, 15, 3);
        cluster.run_for(SECOND);
        damage_rows(&cluster, leader);
        cluster[follower].power_on();
        if does_absent_voter_return {
            cluster[absent].power_on();
        }
        if do_survivors_restart {
            [leader, standbys[0], standbys[1]].into_iter().for_each(|node_id| cluster[node_id].cycle_power());
        }
        cluster.wait_until("the rows are repaired", |cluster| is_repaired(cluster, leader));
        cluster.assert_acknowledged_values();
        assert_recovery_without_standbys(&mut cluster);
    }
}

#[test]
fn repair_only_current_copy_under_steady_writes() {
    let Outage { mut cluster, leader, follower, .. } = start_with_standbys(force_snapshots);
    cluster[follower].power_off();
    cluster.put_values(SHARD, 30, 2);
    damage_rows(&cluster, leader);
    cluster[follower].power_on();
    cluster.write_until(20 * MILLISECOND, |cluster| is_repaired(cluster, leader));
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn repair_only_current_copy_through_tail_whose_last_entry_is_not_known_as_committed() {
    let Outage { mut cluster, leader, follower, absent, .. } = start_with_standbys(force_snapshots);
    cluster.put_values(SHARD, 30, 2);
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    cluster[absent].power_on();
    cluster.run_for(3 * SECOND);
    cluster[follower].power_off();
    cluster.run_for(2 * SECOND);
    assert!(cluster.sum_statistic(&[absent], |statistics| statistics.tail_count) > 0);
    cluster.put_values(SHARD, 15, 3);
    // The standbys release the tail's last entry, whose commit the voter never learns.
    cluster.run_for(5 * MILLISECOND);
    cluster[absent].power_off();
    cluster.put_values(SHARD, 15, 4);
    cluster.run_for(2 * SECOND);
    damage_rows(&cluster, leader);
    cluster.network.remove_all_rules();
    [follower, absent].into_iter().for_each(|node_id| cluster[node_id].power_on());
    cluster.wait_until("the rows are repaired", |cluster| is_repaired(cluster, leader));
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn retain_entries_in_second_zone_after_other_standby_loses_its_archive() {
    let Outage { mut cluster, leader, follower, standbys: [first, _], .. } =
        start_with_standbys(|settings| {
            (settings.retained_log_bytes, settings.replication.standby_delay) = (0, 12 * SECOND);
            (settings.checkpoint_bytes, settings.log.segment_bytes) = (16 << 10, 8 << 10);
            // Every entry is archived at once.
            settings.replication.snapshot_chunk_bytes = 256;
        });
    let old_disk = cluster[first].disk.copy_image();
    cluster[follower].power_off();
    cluster.put_values(SHARD, 30, 2);
    // Writes to another shard release the log, so only the archive has those entries.
    let other_shard_id = cluster.get_map().shards[1].id;
    (0..10).for_each(|value| cluster.put_values(other_shard_id, 30, value));
    cluster[first].power_off();
    cluster[first].disk.engines.swap(&old_disk.engines);
    cluster[first].power_on();
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    cluster[follower].power_on();
    cluster.run_for(3 * SECOND);
    [leader, first].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn retain_entries_in_second_zone_after_other_standby_is_rolled_back() {
    let Outage { mut cluster, leader, follower, absent, standbys: [first, second] } =
        start_with_standbys(|settings| {
            (settings.retained_log_bytes, settings.replication.standby_delay) = (0, 24 * SECOND)
        });
    cluster[follower].power_off();
    cluster.put_values(SHARD, 30, 2);
    let old_disk = cluster[first].disk.copy_image();
    // Only the leader witnesses the last acknowledgements, and it loses power with the standby.
    let silence = cluster.network.hold_packets(move |header| header.from == first && header.to != leader);
    cluster.put_values(SHARD, 3, 3);
    cluster[leader].cycle_power();
    cluster[first].replace_disk(old_disk);
    cluster.network.remove_rule(silence);
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    cluster.network.hold_packets(move |header| header.from != leader && header.is_message(SHARD, Kind::Tail));
    let commit_delay = cluster
        .network
        .hold_packets(move |header| header.to == second && header.is_message(SHARD, Kind::StandbyAppend));
    // The leader sees the absent voter as complete, which a tail requires.
    [follower, absent].into_iter().for_each(|node_id| cluster[node_id].power_on());
    cluster.run_for(3 * SECOND);
    cluster[absent].power_off();
    cluster.run_for(2 * SECOND);
    cluster.network.remove_rule(commit_delay);
    cluster.run_for(SECOND);
    [leader, first].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn erase_no_rows_on_which_the_entries_of_standbys_build() {
    let Outage { mut cluster, leader, follower, absent, .. } = start_with_standbys(force_snapshots);
    cluster.put_value(SHARD, "two-voters", 1);
    cluster.run_for(2 * SECOND);
    cluster[follower].power_off();
    cluster.put_values(SHARD, 400, 2);
    cluster.run_for(SECOND);
    let staging_space = Some(StagingSpace { nearly_full_bytes: 4 << 10, max_bytes: 12 << 10 });
    cluster[follower].disk.set_engine_faults(EngineFaults { staging_space, ..Default::default() });
    // The absent voter is complete, but lacks the entries since its failure.
    cluster.network.hold_packets(move |header| header.to == absent && header.kind == Kind::SnapshotOffer);
    cluster[absent].power_on();
    cluster[follower].power_on();
    cluster.run_for(5 * SECOND);
    cluster[leader].wipe_disk();
    cluster[follower].disk.set_engine_faults(EngineFaults::default());
    assert_recovery_without_standbys(&mut cluster);
}

fn fail_target_in_joint_configuration(cluster: &mut Cluster, leader: NodeId, [source, target]: [NodeId; 2]) {
    run_move_partly(cluster, leader, [source, target], 1);
    cluster[target].power_off();
}

#[test]
fn retain_dropped_copy_until_second_voter_has_its_entries() {
    for is_dropped_as_move_target in [false, true] {
        let Outage { mut cluster, leader, follower, absent, .. } = start_with_standbys(|_| ());
        let [target, extra] = [(); 2].map(|()| cluster.add_node(follower));
        cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(Some(extra)));
        cluster.wait_until("the extra copy has the rows", |cluster| cluster.get_applied_index(extra) > 0);
        fail_target_in_joint_configuration(&mut cluster, leader, [follower, target]);
        cluster.put_values(SHARD, 5, 2);
        cluster.wait_until("the source is erased", |cluster| cluster.find_replica(follower, SHARD).is_none());
        if is_dropped_as_move_target {
            cluster
                .network
                .hold_packets(move |header| header.from == extra && header.shard_id == Some(SHARD));
            cluster.put_value(SHARD, "not-on-extra-copy", 2);
            cluster.run_for(3 * SECOND);
            start_move(&mut cluster, SHARD, target, extra);
            assert_eq!(cluster.reconfigure_shard(SHARD, ShardChange::CancelMove).pending_move, None);
            cluster.network.remove_all_rules();
        } else {
            cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(None));
        }
        cluster.run_for(5 * SECOND);
        assert!(cluster.find_replica(extra, SHARD).is_some(), "the only copy outside the leader is erased");
        [target, absent].into_iter().for_each(|node_id| cluster[node_id].power_on());
        cluster.wait_until("the copy is erased", |cluster| cluster.find_replica(extra, SHARD).is_none());
        cluster.assert_shard_recovery(SHARD);
    }
}

#[test]
fn replace_target_that_failed_after_its_promotion_by_a_later_extra_copy() {
    let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(|_| ());
    let target = cluster.add_node(follower);
    fail_target_in_joint_configuration(&mut cluster, leader, [follower, target]);
    cluster.put_values(SHARD, 5, 2);
    cluster.assert_throughout(5 * SECOND, "the source keeps its rows", |cluster| {
        cluster.find_replica(follower, SHARD).is_some()
    });
    cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(Some(standbys[1])));
    cluster.wait_until("the source is erased", |cluster| cluster.find_replica(follower, SHARD).is_none());
    assert!(cluster.get_applied_index(standbys[1]) > 0);
    start_move(&mut cluster, SHARD, target, standbys[1]);
    wait_for_move(&mut cluster, SHARD, target, standbys[1]);
    wait_for_standbys(&mut cluster, vec![standbys[0], follower]);
    cluster[leader].power_off();
    assert_writable_within(&mut cluster, 2 * SECOND, 3);
}

#[test]
#[should_panic(expected = "the move does not end")]
fn known_issue_repair_no_failed_promotion_at_cluster_version_6() {
    let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(|settings| {
        settings.initial_cluster_version = zonemeta_protocol::MIN_WIRE_VERSION
    });
    let target = cluster.add_node(follower);
    fail_target_in_joint_configuration(&mut cluster, leader, [follower, target]);
    cluster.put_values(SHARD, 5, 2);
    cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(Some(standbys[1])));
    cluster.run_for(10 * SECOND);
    assert!(cluster.find_replica(follower, SHARD).is_none(), "the move does not end");
}

/// The zone of the move has no third node, and the standbys are in that of the absent voter.
#[test]
fn replace_absent_voter_after_target_failed_in_zone_of_two_nodes() {
    let (mut cluster, [leader, source, absent]) = Cluster::start_with(0, |_| ());
    let [target, first, second] = [source, absent, absent].map(|node_id| cluster.add_node(node_id));
    cluster.put_values(SHARD, 5, 1);
    cluster[absent].power_off();
    wait_for_standbys(&mut cluster, vec![first, second]);
    fail_target_in_joint_configuration(&mut cluster, leader, [source, target]);
    cluster.put_values(SHARD, 5, 2);
    cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(Some(first)));
    cluster.wait_until("the source is erased", |cluster| cluster.find_replica(source, SHARD).is_none());
    start_move(&mut cluster, SHARD, absent, first);
    wait_for_move(&mut cluster, SHARD, absent, first);
    start_move(&mut cluster, SHARD, target, source);
    wait_for_move(&mut cluster, SHARD, target, source);
    cluster.run_for(2 * SECOND);
    cluster[leader].power_off();
    assert_writable_within(&mut cluster, 2 * SECOND, 3);
}

#[test]
fn retain_replaced_extra_copy_until_its_replacement_is_complete() {
    let Outage { mut cluster, leader, follower, .. } = start_with_standbys(|_| ());
    let [old, new] = [follower, leader].map(|node_id| cluster.add_node(node_id));
    cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(Some(old)));
    cluster.wait_until("the old copy has the rows", |cluster| cluster.get_applied_index(old) > 0);
    let rule = cluster.network.isolate_replica(SHARD, new);
    cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(Some(new)));
    let replica_move = zonemeta_protocol::ReplicaMove { from: follower, to: old };
    assert_eq!(cluster.reconfigure_shard(SHARD, ShardChange::StartMove(replica_move)).pending_move, None);
    for restarted in [old, leader] {
        cluster[restarted].kill_process();
        cluster.run_for(2 * SECOND);
        cluster[restarted].power_on();
        cluster.run_for(3 * SECOND);
        cluster.put_values(SHARD, 5, 2);
        cluster.run_for(SECOND);
        assert_eq!(cluster.get_applied_index(old), cluster.get_applied_index(follower));
    }
    cluster.network.remove_rule(rule);
    cluster.wait_until("the old copy is erased", |cluster| cluster.find_replica(old, SHARD).is_none());
    assert!(cluster.get_applied_index(new) > 0);
}

/// The leader and the source commit `EnterJoint`, which the standbys skip. The leader and the standbys commit `LeaveJoint`.
#[test]
fn serve_when_only_source_of_move_has_the_entries_before_the_standbys() {
    let (mut cluster, [leader, source, lagging]) =
        Cluster::start_with(0, |settings| settings.replication.standby_delay = 3 * SECOND);
    let standbys = [leader, source].map(|node_id| cluster.add_node(node_id));
    cluster.put_values(SHARD, 5, 1);
    let partition = cluster.network.isolate_node(lagging);
    wait_for_standbys(&mut cluster, standbys.into());
    let (target, start) = (cluster.add_node(source), cluster.time);
    start_move(&mut cluster, SHARD, source, target);
    cluster.wait_until("the target acknowledges its rows", |cluster| {
        let is_acknowledgement =
            |header: &Header| header.from == target && header.kind == Kind::AppendResponse;
        !cluster.list_packets(start, is_acknowledgement).is_empty()
    });
    cluster.network.hold_packets(move |header| {
        header.from == leader
            && [lagging, target].contains(&header.to)
            && [Kind::Append, Kind::SnapshotOffer, Kind::Tail].contains(&header.kind)
    });
    cluster.wait_until("the source has lost its vote", |cluster| {
        !cluster.find_replica(source, SHARD).unwrap().voters.contains(&source)
    });
    cluster.put_value(SHARD, LOWER_KEY, 2);
    cluster.network.remove_rule(partition);
    cluster.run_for(2 * SECOND);
    [leader, standbys[0]].into_iter().for_each(|node_id| cluster[node_id].power_off());
    assert_writable_within(&mut cluster, 5 * SECOND, 3);
}
