//! A zone's loss while another catches up, in the states in which a tail cannot start at the leader's applied entry.

use std::time::Duration;

use zonemeta_protocol::NodeId;

use crate::catch_up::restart_after_missed_writes;
use crate::harness::*;
use crate::moves::run_move_partly;
use crate::standbys::{
    Outage, assert_recovery_without_standbys, assert_writable_within, start_with_standbys,
};
use crate::tails::start_with_incomplete_node;

/// The absent voter has returned, and none of the rows that it missed reach it.
fn start_with_standbys_and_incomplete_voter() -> Outage {
    let mut outage = start_with_standbys(force_snapshots);
    outage.cluster.put_values(SHARD, 30, 2);
    outage.cluster.network.hold_packets(|header| header.kind == Kind::SnapshotChunk);
    outage.cluster[outage.absent].power_on();
    outage.cluster.run_for(3 * SECOND);
    outage
}

/// Loses the node of a voter, commits on both standbys, and then loses the standby in that voter's zone.
fn lose_zone_gradually(cluster: &mut Cluster, [voter, standby]: [NodeId; 2], delay: Duration) {
    let rule = cluster.network.hold_messages(SHARD, Kind::Tail);
    cluster[voter].power_off();
    cluster.put_values(SHARD, 10, 3);
    cluster.network.remove_rule(rule);
    cluster.run_for(delay);
    cluster[standby].power_off();
}

#[test]
fn commit_on_tail_when_standby_fails_after_the_voter_of_its_zone() {
    for zone in 0..2 {
        for delay in [Duration::ZERO, 3 * SECOND] {
            let Outage { mut cluster, leader, follower, standbys, .. } =
                start_with_standbys_and_incomplete_voter();
            lose_zone_gradually(&mut cluster, [[leader, follower][zone], standbys[zone]], delay);
            assert_writable_within(&mut cluster, 2 * SECOND, 4);
            assert_recovery_without_standbys(&mut cluster);
        }
    }
}

/// The standbys have released what the tail has acknowledged, so the tail must hold the entries that they committed.
#[test]
fn keep_entries_of_standbys_in_tail_when_the_zone_of_the_leader_is_wiped() {
    let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys_and_incomplete_voter();
    lose_zone_gradually(&mut cluster, [follower, standbys[1]], 3 * SECOND);
    assert_writable_within(&mut cluster, 2 * SECOND, 4);
    // Until it hears from the leader again, the failed standby has those entries too.
    cluster.is_waiving_nodes = true;
    cluster[standbys[1]].power_on();
    cluster.run_for(3 * SECOND);
    assert_writable_within(&mut cluster, 2 * SECOND, 5);
    cluster.run_for(SECOND);
    cluster.is_waiving_nodes = false;
    for node_id in [leader, standbys[0]] {
        cluster[node_id].power_off();
        cluster[node_id].wipe_disk();
    }
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn commit_on_tail_when_the_processes_of_the_leaders_zone_restart() {
    for (restart_delay, process_count) in [(Duration::ZERO, 1), (Duration::ZERO, 2), (8 * SECOND, 2)] {
        let Outage { mut cluster, leader, follower, standbys, .. } =
            start_with_standbys_and_incomplete_voter();
        [follower, standbys[1]].into_iter().for_each(|node_id| cluster[node_id].power_off());
        cluster.run_for(restart_delay);
        for node_id in [leader, standbys[0]].into_iter().take(process_count) {
            cluster[node_id].kill_process();
            cluster[node_id].power_on();
        }
        assert_writable_within(&mut cluster, 5 * SECOND, 4);
        assert_recovery_without_standbys(&mut cluster);
    }
}

#[test]
fn grant_tail_when_the_process_of_the_remaining_complete_voter_restarts_at_the_loss() {
    for failed_index in [0, 1] {
        let (mut cluster, nodes) = start_with_incomplete_node();
        cluster[nodes[failed_index]].power_off();
        for _ in 0..2 {
            cluster[nodes[1 - failed_index]].kill_process();
            cluster[nodes[1 - failed_index]].power_on();
            cluster.run_for(100 * MILLISECOND);
        }
        assert_writable_within(&mut cluster, 5 * SECOND, 3);
        cluster[nodes[failed_index]].power_on();
        cluster.assert_recovery();
    }
}

/// Cluster version 7 refuses the split.
#[test]
fn stay_writable_when_a_voter_fails_at_each_step_of_a_split_beside_an_incomplete_voter() {
    for (version, failed_index) in [(7, 1), (8, 0), (8, 1)] {
        let mut split_count = 0;
        for delay_ms in 0..12 {
            let (mut cluster, nodes) = Cluster::start_with(0, |settings| {
                force_snapshots(settings);
                settings.initial_cluster_version = version;
            });
            let (failed, survivor) = (nodes[failed_index], nodes[1 - failed_index]);
            cluster.network.hold_packets(|header| header.kind == Kind::SnapshotChunk);
            restart_after_missed_writes(&mut cluster, nodes[2]);
            cluster.put_values_on_both_sides(1);
            cluster.run_for(2 * SECOND);
            cluster.submit_split(nodes[0]);
            cluster.run_for(delay_ms * MILLISECOND);
            cluster[failed].power_off();
            assert_both_halves_writable(&mut cluster, survivor);
            split_count += usize::from(cluster.find_replica(survivor, CHILD).is_some());

            // The failed voter and the tails have every write.
            cluster[survivor].power_off();
            cluster.is_waiving_nodes = true;
            cluster[failed].power_on();
            cluster.wait_for_failover(SHARD, survivor);
            cluster.assert_acknowledged_values();
        }
        assert_eq!(split_count > 0, version == 8, "split_count={split_count}");
    }
}

#[test]
fn commit_on_tails_when_a_zone_is_lost_gradually_at_each_step_of_a_split() {
    for zone in 0..2 {
        for delay_ms in 0..8 {
            let Outage { mut cluster, leader, follower, standbys, .. } =
                start_with_standbys_and_incomplete_voter();
            cluster.submit_split(leader);
            cluster.run_for(delay_ms * MILLISECOND);
            cluster[[leader, follower][zone]].power_off();
            cluster.run_for(1500 * MILLISECOND);
            cluster[standbys[zone]].power_off();
            assert_both_halves_writable(&mut cluster, [follower, leader][zone]);
        }
    }
}

/// The voter returns after the split. No leader of the child has heard from the voter that fails.
#[test]
fn grant_tail_in_child_that_has_committed_no_entry() {
    let (mut cluster, [leader, successor, third]) = Cluster::start_with(0, force_snapshots);
    cluster[third].power_off();
    cluster.put_values_on_both_sides(1);
    cluster.run_for(SECOND);
    cluster
        .network
        .hold_packets(move |header| header.to == successor && header.is_message(CHILD, Kind::Append));
    cluster
        .network
        .hold_packets(move |header| header.to == successor && header.is_message(CHILD, Kind::Heartbeat));
    cluster.network.hold_packets(|header| header.kind == Kind::SnapshotChunk);
    cluster.split_shard();
    cluster[third].power_on();
    cluster.run_for(3 * SECOND);
    cluster[successor].power_off();
    assert_both_halves_writable(&mut cluster, leader);
}

#[track_caller]
fn assert_both_halves_writable(cluster: &mut Cluster, survivor: NodeId) {
    let start = cluster.time;
    cluster.put_value(SHARD, LOWER_KEY, 3);
    if cluster.find_replica(survivor, CHILD).is_some() {
        cluster.put_value(CHILD, UPPER_KEY, 3);
    }
    assert!(cluster.time - start < 3 * SECOND, "writable after {:?}", cluster.time - start);
}

#[test]
fn commit_on_tail_when_the_zone_of_a_move_is_lost_at_each_step_of_the_promotion() {
    for delay_ms in 0..10 {
        let (mut cluster, [leader, source, third]) = Cluster::start_with(0, force_snapshots);
        let target = cluster.add_node(source);
        cluster
            .network
            .hold_packets(move |header| header.to == third && header.is_message(SHARD, Kind::SnapshotChunk));
        restart_after_missed_writes(&mut cluster, third);
        cluster.run_for(2 * SECOND);
        run_move_partly(&mut cluster, leader, [source, target], 1);
        cluster.run_for(delay_ms * 10 * MILLISECOND);
        [source, target].into_iter().for_each(|node_id| cluster[node_id].power_off());
        assert_writable_within(&mut cluster, 2 * SECOND, 3);

        // The zone of the move and the tail have every write.
        cluster[leader].power_off();
        cluster.is_waiving_nodes = true;
        [source, target].into_iter().for_each(|node_id| cluster[node_id].power_on());
        cluster.wait_for_failover(SHARD, leader);
        cluster.assert_acknowledged_values();
    }
}

/// The start of the leader's process stands for its memory limit: the log then begins at its latest checkpoint.
#[test]
#[should_panic(expected = "the shard waits for a snapshot")]
fn known_issue_grant_no_tail_after_the_leader_has_dropped_the_entries_of_the_standbys() {
    let Outage { mut cluster, leader, follower, absent, standbys } = start_with_standbys(|settings| {
        force_snapshots(settings);
        (settings.checkpoint_bytes, settings.log.segment_bytes) = (16 << 10, 8 << 10);
    });
    cluster.is_waiving_nodes = true;
    cluster.put_values(SHARD, 30, 2);
    cluster[follower].power_off();
    (3..12).for_each(|value| cluster.put_values(SHARD, 30, value));
    cluster.run_for(2 * SECOND);
    cluster[leader].kill_process();
    cluster[leader].power_on();
    cluster.network.hold_packets(|header| header.kind == Kind::SnapshotChunk);
    cluster[absent].power_on();
    cluster.run_for(3 * SECOND);
    cluster.put_value(SHARD, "key", 1);
    cluster[standbys[1]].power_off();
    let request_id = cluster.submit_put(leader, SHARD, "key", 2);
    cluster.run_for(10 * SECOND);
    let is_committed = cluster.has_response(request_id) && cluster.wait_for_response(request_id).is_ok();
    assert!(is_committed, "the shard waits for a snapshot");
}
