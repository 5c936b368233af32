//! Restarts of processes, whose boot markers spare them the waits of a reboot, and outdated directories beside a marker.

use std::time::Duration;

use zonemeta_protocol::{NodeId, WIRE_VERSION};

use crate::harness::*;
use crate::moves::start_move;
use crate::standbys::{Outage, assert_writable_within, start_with_standbys, wait_for_standbys};
use crate::waits::{power_off_nodes, start_six_nodes};
use crate::zone_rollbacks::{assert_wait_for_partner, assert_wait_or_abandonment};

fn restart_processes(cluster: &mut Cluster, node_ids: &[NodeId], downtime: Duration) {
    node_ids.iter().for_each(|&node_id| cluster[node_id].kill_process());
    cluster.run_for(downtime);
    node_ids.iter().for_each(|&node_id| cluster[node_id].power_on());
}

/// The voter's process is down from 1 s to 4 s. Its peers suspend their links at about 2.3 s.
#[test]
fn serve_whenever_zone_is_lost_around_process_restart() {
    for loss_time_ms in [700, 1000, 1300, 2100, 2250, 3000, 4100, 4300, 4550, 4650] {
        let (mut cluster, [lost, restarted, _], spares) = start_six_nodes();
        for time_ms in (0..5000).step_by(50) {
            if time_ms == loss_time_ms {
                power_off_nodes(&mut cluster, &[lost, spares[0]]);
            }
            match time_ms {
                1000 => cluster[restarted].kill_process(),
                4000 => cluster[restarted].power_on(),
                _ => {}
            }
            cluster.run_for(50 * MILLISECOND);
        }
        cluster.run_for(SECOND);
        assert!(cluster.find_leader(SHARD).is_some(), "loss_time_ms={loss_time_ms}");
        assert_writable_within(&mut cluster, SECOND, 2);
    }
}

/// No process but the last runs for long enough to complete a rollback check.
#[test]
fn serve_after_all_surviving_processes_restart_repeatedly() {
    for outage_duration in [Duration::ZERO, 5 * SECOND] {
        let (mut cluster, [lost, second, third], spares) = start_six_nodes();
        power_off_nodes(&mut cluster, &[lost, spares[0]]);
        cluster.run_for(outage_duration);
        for _ in 0..4 {
            restart_processes(&mut cluster, &[second, third, spares[1], spares[2]], STEP);
            cluster.run_for(300 * MILLISECOND);
        }
        assert_writable_within(&mut cluster, 2 * SECOND, 2);
    }
}

/// Each lifetime ends the processes at another step of their start. The other voter restarts at every `third_interval`.
#[test]
fn serve_after_crash_loop_during_outage() {
    for (lifetime_ms, downtime_ms, third_interval) in [
        (150, 10, 99),
        (350, 10, 99),
        (450, 10, 99),
        (550, 10, 99),
        (350, 3000, 99),
        (350, 10, 1),
        (350, 10, 3),
    ] {
        let (mut cluster, [lost, restarted, third], spares) = start_six_nodes();
        power_off_nodes(&mut cluster, &[lost, spares[0]]);
        cluster.run_for(6 * SECOND);
        for start_count in 1..=40 {
            let node_ids = &[restarted, third][..if start_count % third_interval == 0 { 2 } else { 1 }];
            restart_processes(&mut cluster, node_ids, downtime_ms * MILLISECOND);
            cluster.run_for(lifetime_ms * MILLISECOND);
        }
        cluster.run_for(3 * SECOND);
        let parameters = (lifetime_ms, downtime_ms, third_interval);
        assert!(cluster.find_leader(SHARD).is_some(), "parameters={parameters:?}");
        assert_writable_within(&mut cluster, SECOND, 2);
    }
}

/// The disk's history loses the last start that the other voter has seen.
#[test]
fn serve_after_300_starts_without_a_heartbeat() {
    let (mut cluster, [lost, restarted, _], spares) = start_six_nodes();
    power_off_nodes(&mut cluster, &[lost, spares[0]]);
    cluster.run_for(6 * SECOND);
    for _ in 0..300 {
        restart_processes(&mut cluster, &[restarted], STEP);
        cluster.run_for(STEP);
        assert!(cluster[restarted].get_node().is_some());
    }
    assert_writable_within(&mut cluster, 3 * SECOND, 2);
}

fn run_crash_loop(cluster: &mut Cluster, node_id: NodeId, start_count: u32, downtime: Duration) {
    for start_index in 0..start_count {
        // The offsets meet each step of the peers' suspensions.
        restart_processes(cluster, &[node_id], downtime + 13 * start_index * MILLISECOND);
        cluster.run_for(300 * MILLISECOND);
    }
}

#[test]
fn serve_when_zone_is_lost_during_crash_loop() {
    for (has_spares, downtime) in [(false, STEP), (false, 3 * SECOND), (true, STEP), (true, SECOND)] {
        let (mut cluster, [lost, restarted, third]) = Cluster::start();
        let spares = [lost, restarted, third].map(|node_id| has_spares.then(|| cluster.add_node(node_id)));
        cluster.put_values(SHARD, 5, 1);
        cluster.run_for(2 * SECOND);
        run_crash_loop(&mut cluster, restarted, 40, downtime);
        power_off_nodes(&mut cluster, &Vec::from_iter([lost].into_iter().chain(spares[0])));
        run_crash_loop(&mut cluster, restarted, 20, downtime);
        cluster.run_for(3 * SECOND);
        assert!(cluster.find_leader(SHARD).is_some(), "has_spares={has_spares}, downtime={downtime:?}");
        assert_writable_within(&mut cluster, SECOND, 2);
    }
}

/// One voter's process is down during `start_count` starts of another, which has been down for `initial_downtime` by then.
/// The former returns, and the third voter's zone is lost.
fn lose_zone_after_voter_returns_during_crash_loop(
    cluster_version: u32,
    initial_downtime: Duration,
    start_count: u32,
) {
    let (mut cluster, [returning, restarted, lost]) =
        Cluster::start_with(0, |settings| settings.initial_cluster_version = cluster_version);
    let spares = [returning, restarted, lost].map(|node_id| cluster.add_node(node_id));
    cluster.put_values(SHARD, 5, 1);
    cluster.run_for(2 * SECOND);
    if !initial_downtime.is_zero() {
        cluster[restarted].kill_process();
        cluster.run_for(initial_downtime);
    }
    cluster[returning].kill_process();
    cluster.run_for(6 * SECOND);
    (0..start_count).for_each(|_| run_crash_loop(&mut cluster, restarted, 1, STEP));
    cluster[returning].power_on();
    run_crash_loop(&mut cluster, restarted, 10, STEP);
    power_off_nodes(&mut cluster, &[lost, spares[2]]);
    run_crash_loop(&mut cluster, restarted, 5, STEP);
    cluster.run_for(10 * SECOND);
    let parameters = (initial_downtime, start_count);
    assert!(cluster.find_leader(SHARD).is_some(), "the shard has no leader: parameters={parameters:?}");
    assert_writable_within(&mut cluster, SECOND, 2);
}

/// After an initial downtime, the returning voter has suspended the link. Otherwise the restarted one has.
#[test]
fn serve_when_voter_returns_during_crash_loop() {
    for start_count in [5, 25, 45, 300] {
        for initial_downtime in [Duration::ZERO, 3 * SECOND] {
            lose_zone_after_voter_returns_during_crash_loop(WIRE_VERSION, initial_downtime, start_count);
        }
    }
}

#[test]
#[should_panic(expected = "the shard has no leader")]
fn known_issue_wait_when_voter_returns_during_crash_loop_at_cluster_version_7() {
    lose_zone_after_voter_returns_during_crash_loop(7, Duration::ZERO, 45);
}

#[test]
fn serve_after_crash_loop_of_any_process_after_second_failure() {
    for (index, downtime) in (0..3).flat_map(|index| [(index, STEP), (index, SECOND)]) {
        let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(|_| ());
        cluster[follower].power_off();
        assert_writable_within(&mut cluster, 2 * SECOND, 2);
        run_crash_loop(&mut cluster, [leader, standbys[0], standbys[1]][index], 40, downtime);
        cluster.run_for(3 * SECOND);
        assert!(cluster.find_leader(SHARD).is_some(), "index={index}, downtime={downtime:?}");
        assert_writable_within(&mut cluster, SECOND, 3);
    }
}

/// The third voter loses the state that the lost one had delegated. Its check lasts until both vouch for each other.
#[test]
fn serve_when_third_process_restarts_before_stopped_one_returns() {
    let (mut cluster, [lost, stopped, third], spares) = start_six_nodes();
    cluster[stopped].kill_process();
    cluster.run_for(4 * SECOND);
    power_off_nodes(&mut cluster, &[lost, spares[0]]);
    cluster.run_for(5 * SECOND);
    restart_processes(&mut cluster, &[third], SECOND);
    cluster.run_for(2 * SECOND);
    cluster[stopped].power_on();
    assert_writable_within(&mut cluster, 2 * SECOND, 2);
}

#[test]
fn serve_child_of_split_that_stopped_process_missed() {
    let (mut cluster, [lost, stopped, _], spares) = start_six_nodes();
    cluster[stopped].kill_process();
    cluster.split_shard();
    cluster.put_value(CHILD, UPPER_KEY, 1);
    power_off_nodes(&mut cluster, &[lost, spares[0]]);
    cluster[stopped].power_on();
    cluster.put_value(CHILD, UPPER_KEY, 2);
    cluster.assert_acknowledged_values();
}

#[test]
fn serve_when_any_process_restarts_just_after_second_failure() {
    for index in 0..3 {
        let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(|_| ());
        cluster[follower].power_off();
        assert_writable_within(&mut cluster, 2 * SECOND, 2);
        restart_processes(&mut cluster, &[[leader, standbys[0], standbys[1]][index]], STEP);
        cluster.run_for(SECOND);
        assert_writable_within(&mut cluster, 2 * SECOND, 3);
    }
}

/// The copy is from the latest process, or from the one before it.
#[test]
fn keep_write_when_disk_is_restored_without_a_reboot() {
    for has_restarted in [false, true] {
        let (mut cluster, [partner, restored, outdated], _) = start_six_nodes();
        cluster[outdated].kill_process();
        let old_disk = cluster[restored].disk.copy_image();
        if has_restarted {
            restart_processes(&mut cluster, &[restored], STEP);
            cluster.run_for(SECOND);
        }
        cluster.put_value(SHARD, LOWER_KEY, 2);
        cluster[partner].power_off();
        cluster[restored].disk = old_disk;
        restart_processes(&mut cluster, &[restored, outdated], STEP);
        assert_wait_for_partner(&mut cluster, partner);
    }
}

/// Starts a copy of the stopped node's directory on another host, where it commits with `partner`. Then `partner` fails,
/// and the outdated directory starts on its own host, whose marker matches it.
fn commit_on_other_host(cluster: &mut Cluster, moved: NodeId, partner: NodeId) {
    let first_host = (cluster[moved].disk.copy_image(), cluster[moved].runtime_fs.clone());
    cluster[moved].cycle_power();
    cluster.run_for(2 * SECOND);
    cluster.put_value(SHARD, LOWER_KEY, 2);
    power_off_nodes(cluster, &[partner, moved]);
    cluster.run_for(10 * STEP);
    (cluster[moved].disk, cluster[moved].runtime_fs) = first_host;
    cluster[moved].power_on();
}

/// After a reboot, the standby's disk may lack a change of the voters that it has committed with the failed zone.
#[test]
fn keep_voter_unchecked_beside_a_standby_without_its_boot_marker() {
    for has_boot_marker in [true, false] {
        let Outage { mut cluster, leader, follower, absent, standbys } = start_with_standbys(|_| ());
        cluster.put_value(SHARD, LOWER_KEY, 1);
        cluster.network.hold_packets(move |header| {
            header.to == absent && [Kind::Append, Kind::SnapshotOffer, Kind::Tail].contains(&header.kind)
        });
        cluster[absent].power_on();
        cluster.run_for(3 * SECOND);
        power_off_nodes(&mut cluster, &[follower, standbys[1]]);
        cluster[leader].kill_process();
        match has_boot_marker {
            true => cluster[standbys[0]].kill_process(),
            false => cluster[standbys[0]].power_off(),
        }
        let start = cluster.time;
        [leader, standbys[0]].into_iter().for_each(|node_id| cluster[node_id].power_on());
        cluster.run_for(5 * SECOND);
        let pre_votes = cluster
            .list_packets(start, |header| header.from == leader && header.is_message(SHARD, Kind::PreVote));
        assert_eq!(!pre_votes.is_empty(), has_boot_marker);
    }
}

/// The returned voter keeps no witness of the copies. With `moved_count` 1, only the standby is copied, and commits
/// with the other zone.
#[test]
fn keep_write_of_copies_of_a_voter_and_the_standby_in_its_zone() {
    for moved_count in [1, 2] {
        let Outage { mut cluster, leader, follower, absent, standbys } = start_with_standbys(|_| ());
        cluster.put_value(SHARD, LOWER_KEY, 1);
        cluster.network.hold_packets(move |header| {
            header.to == absent && [Kind::Append, Kind::SnapshotOffer, Kind::Tail].contains(&header.kind)
        });
        cluster[absent].power_on();
        cluster.run_for(3 * SECOND);
        cluster[absent].conditions.sync_latency = Duration::MAX;
        let moved_nodes = &[standbys[0], leader][..moved_count];
        let first_hosts = Vec::from_iter(moved_nodes.iter().map(|&node_id| {
            cluster[node_id].kill_process();
            let first_host = (cluster[node_id].disk.copy_image(), cluster[node_id].runtime_fs.clone());
            cluster[node_id].cycle_power();
            first_host
        }));
        cluster.run_for(3 * SECOND);
        if moved_count == 1 {
            cluster.network.isolate_node(leader);
            cluster.wait_for_failover(SHARD, leader);
        }
        cluster.put_value(SHARD, LOWER_KEY, 2);
        power_off_nodes(&mut cluster, &[follower, standbys[1]]);
        [leader, standbys[0], absent].into_iter().for_each(|node_id| cluster[node_id].kill_process());
        for (&node_id, first_host) in moved_nodes.iter().zip(first_hosts) {
            (cluster[node_id].disk, cluster[node_id].runtime_fs) = first_host;
        }
        cluster.network.remove_all_rules();
        cluster[absent].conditions.sync_latency = STEP;
        [leader, standbys[0], absent].into_iter().for_each(|node_id| cluster[node_id].power_on());
        cluster.run_for(8 * SECOND);
        assert_eq!(cluster.find_leader(SHARD), None, "moved_count={moved_count}");
        [follower, standbys[1]].into_iter().for_each(|node_id| cluster[node_id].power_on());
        cluster.assert_acknowledged_values();
    }
}

/// The third voter's disk hangs, so it keeps no witness of the copy.
#[test]
fn keep_write_of_copy_that_third_voter_answered() {
    let (mut cluster, [partner, moved, third], _) = start_six_nodes();
    cluster[third].conditions.sync_latency = Duration::MAX;
    cluster[moved].kill_process();
    commit_on_other_host(&mut cluster, moved, partner);
    cluster[third].conditions.sync_latency = STEP;
    restart_processes(&mut cluster, &[third], STEP);
    assert_wait_for_partner(&mut cluster, partner);
}

/// Restarted arbiters have forgotten the copy's question, although they hold the suspension again.
#[test]
fn keep_write_of_copy_that_used_delegated_state_of_third_voter() {
    for do_arbiters_restart in [false, true] {
        let (mut cluster, [partner, moved, third], spares) = start_six_nodes();
        cluster[moved].kill_process();
        cluster.run_for(4 * SECOND);
        let partition = cluster.network.isolate_nodes([third, spares[2]]);
        commit_on_other_host(&mut cluster, moved, partner);
        cluster.network.remove_rule(partition);
        if do_arbiters_restart {
            restart_processes(&mut cluster, &spares[..2], STEP);
            restart_processes(&mut cluster, &[moved], 2 * SECOND);
        }
        assert_wait_or_abandonment(&mut cluster, partner, moved);
    }
}

#[test]
fn keep_write_of_copy_that_used_its_own_suspension() {
    for do_arbiters_restart in [false, true] {
        let (mut cluster, [partner, moved, third], spares) = start_six_nodes();
        cluster[third].kill_process();
        cluster.run_for(4 * SECOND);
        cluster[moved].kill_process();
        commit_on_other_host(&mut cluster, moved, partner);
        if do_arbiters_restart {
            restart_processes(&mut cluster, &spares, STEP);
        }
        cluster[third].power_on();
        // The next process finds no suspension in its log.
        cluster.run_for(2 * SECOND);
        restart_processes(&mut cluster, &[moved], STEP);
        assert_wait_for_partner(&mut cluster, partner);
    }
}

/// The check of the copy needs only the successor of the third voter, which has missed the commit of its removal. With
/// standbys, it has missed the whole move.
fn keep_write_of_copy_after_replacement_of_third_voter(has_standbys: bool) {
    let (mut cluster, nodes @ [partner, moved, third]) = Cluster::start_with(0, |settings| {
        if !has_standbys {
            settings.replication.standby_delay = 3600 * SECOND;
        }
    });
    let spares = nodes.map(|node_id| cluster.add_node(node_id));
    cluster.put_value(SHARD, LOWER_KEY, 1);
    let standbys = has_standbys.then(|| vec![spares[1], cluster.add_node(moved)]);
    cluster[moved].kill_process();
    cluster.run_for(4 * SECOND);
    let successor = cluster.add_node(third);
    if let Some(standbys) = &standbys {
        wait_for_standbys(&mut cluster, standbys.clone());
        cluster[third].kill_process();
    }
    start_move(&mut cluster, SHARD, third, successor);
    cluster.wait_until("the leader has applied the removal", |cluster| {
        !cluster.find_replica(partner, SHARD).unwrap().voters.contains(&third)
    });
    cluster[third].kill_process();
    cluster.put_value(SHARD, UPPER_KEY, 0);
    // Otherwise the copy gets the third voter's delegated state, and asks the arbiters about it.
    restart_processes(&mut cluster, &[partner], STEP);
    cluster.run_for(3 * SECOND);
    cluster.put_value(SHARD, UPPER_KEY, 1);
    // The successor loses its unsynced writes, and so its witness of the copy.
    cluster[successor].conditions.sync_latency = Duration::MAX;
    let synced_disk = cluster[successor].disk.copy_image();
    commit_on_other_host(&mut cluster, moved, partner);
    cluster[successor].kill_process();
    (cluster[successor].disk, cluster[successor].conditions.sync_latency) = (synced_disk, STEP);
    standbys.into_iter().flatten().for_each(|node_id| _ = cluster.network.cut_link(node_id, moved));
    cluster[third].power_on();
    cluster.run_for(3 * SECOND);
    let was_current = cluster.is_ready(moved);
    cluster[successor].power_on();
    assert_wait_for_partner(&mut cluster, partner);
    assert!(!was_current, "the outdated voter became current");
}

#[test]
fn keep_write_of_copy_when_third_voter_missed_its_removal() {
    keep_write_of_copy_after_replacement_of_third_voter(false);
}

#[test]
fn keep_write_of_copy_when_standbys_replaced_third_voter() {
    keep_write_of_copy_after_replacement_of_third_voter(true);
}

/// A waived voter has no record of the copy. The return to the old marker rolls the node's memory back, which the rollback
/// assumption excludes: journal/boot-marker.md shows that no design detects it.
#[test]
fn keep_write_of_copy_that_used_waiver_only_if_old_marker_is_removed() {
    for is_marker_removed in [false, true] {
        let (mut cluster, [partner, moved, third], _) = start_six_nodes();
        [moved, third].into_iter().for_each(|node_id| cluster[node_id].kill_process());
        let first_host = (cluster[moved].disk.copy_image(), cluster[moved].runtime_fs.clone());
        cluster[moved].cycle_power();
        cluster.run_for(3 * SECOND);
        cluster.send_waiver(moved, third).unwrap();
        cluster.put_value(SHARD, LOWER_KEY, 2);
        power_off_nodes(&mut cluster, &[partner, moved]);
        cluster.run_for(10 * STEP);
        (cluster[moved].disk, cluster[moved].runtime_fs) = first_host;
        [moved, third].into_iter().for_each(|node_id| cluster[node_id].power_on());
        if is_marker_removed {
            cluster[moved].cycle_power();
            assert_wait_for_partner(&mut cluster, partner);
        } else {
            assert_eq!(cluster.get_value(SHARD, LOWER_KEY), Some(1));
        }
    }
}
