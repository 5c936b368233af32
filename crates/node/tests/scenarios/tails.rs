//! A returning voter that commits before it has its rows.

use zonemeta_protocol::NodeId;

use crate::catch_up::restart_after_missed_writes;
use crate::harness::*;
use crate::slow_networks::lose_heartbeats;

/// The third node has returned, and none of the rows that it missed reach it.
pub fn start_with_incomplete_node() -> (Cluster, [NodeId; 3]) {
    let (mut cluster, nodes) = Cluster::start_with(0, force_snapshots);
    cluster.network.hold_packets(move |header| header.kind == Kind::SnapshotChunk && header.to == nodes[2]);
    restart_after_missed_writes(&mut cluster, nodes[2]);
    cluster.run_for(2 * SECOND);
    (cluster, nodes)
}

#[track_caller]
fn assert_writable_within_two_seconds(cluster: &mut Cluster, value: u64) {
    let start = cluster.time;
    cluster.put_value(SHARD, "tail", value);
    assert!(cluster.time - start < 2 * SECOND, "writable after {:?}", cluster.time - start);
    cluster.assert_acknowledged_values();
}

/// The third voter's disk is intact. It has missed the split, so its replica of the child starts without rows.
#[test]
fn list_voter_without_rows_as_voter_and_learner() {
    let (mut cluster, [.., third]) = Cluster::start_with(0, force_snapshots);
    cluster.put_values_on_both_sides(1);
    cluster[third].power_off();
    cluster.split_shard();
    cluster.put_values(SHARD, 30, 2);
    cluster.run_for(2 * SECOND);
    cluster.network.hold_messages(CHILD, Kind::SnapshotChunk);
    cluster[third].power_on();
    let get_status = |cluster: &Cluster| cluster.find_replica(cluster.find_leader(CHILD)?, CHILD);
    cluster.wait_until("the voter is listed as a learner", |cluster| {
        get_status(cluster).is_some_and(|status| status.learners == [third])
    });
    assert_eq!(get_status(&cluster).unwrap().voters, NODE_IDS);
    cluster.network.remove_all_rules();
    cluster.wait_until("the voter has rows", |cluster| {
        get_status(cluster).is_some_and(|status| status.learners.is_empty())
    });
}

/// The status tells this wait from that for a snapshot by the awaited nodes of the returning voter.
#[test]
fn end_wait_of_lagging_voter_for_zone_that_failed_last_by_waiver() {
    let (mut cluster, [leader, successor, third]) = Cluster::start_with(0, force_snapshots);
    cluster.put_values(SHARD, 10, 1);
    cluster[third].power_off();
    cluster.put_values(SHARD, 30, 2);
    cluster.run_for(5 * SECOND);
    cluster[successor].power_off();
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    cluster[third].power_on();
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.find_leader(SHARD), None);
    assert_eq!(cluster.find_replica(third, SHARD).unwrap().awaited_nodes, [successor]);
    for node_id in [leader, third] {
        cluster.send_waiver(node_id, successor).unwrap();
    }
    assert_writable_within_two_seconds(&mut cluster, 1);
}

#[test]
fn commit_on_incomplete_voter_when_either_other_voter_fails() {
    for failed_index in [0, 1] {
        let (mut cluster, nodes) = start_with_incomplete_node();
        cluster[nodes[failed_index]].power_off();
        assert_writable_within_two_seconds(&mut cluster, 1);
        assert_eq!(cluster.find_leader(SHARD), Some(nodes[1 - failed_index]));
        // The rows arrive, and the voter then has the only other copy of the write.
        cluster.network.remove_all_rules();
        cluster.wait_until("the voter is complete", |cluster| cluster.has_record(nodes[2], "tail"));
        cluster[nodes[failed_index]].power_on();
        cluster.assert_recovery();
    }
}

/// The lossy voter stays live, but none of its acknowledgements arrives.
#[test]
fn commit_on_incomplete_voter_when_complete_follower_loses_packets() {
    let (mut cluster, [_, lossy, third]) = start_with_incomplete_node();
    lose_heartbeats(&mut cluster, 0.2, move |header| header.has_endpoint(lossy));
    cluster.network.hold_packets(move |header| header.kind == Kind::AppendResponse && header.from == lossy);
    cluster.run_for(2 * SECOND);
    assert_writable_within_two_seconds(&mut cluster, 1);
    cluster.network.remove_all_rules();
    cluster.wait_until("the voter is complete", |cluster| cluster.has_record(third, "tail"));
    cluster.assert_recovery();
}

#[test]
fn keep_tail_through_power_loss_at_each_step() {
    for delay_ms in (0..60).map(|step| 450 + step * 5) {
        let (mut cluster, [_, successor, third]) = start_with_incomplete_node();
        cluster.is_waiving_nodes = true;
        cluster[third].conditions.background_latency = 20 * MILLISECOND;
        cluster[successor].power_off();
        cluster.run_for(delay_ms * MILLISECOND);
        for value in 1..3 {
            cluster[third].cycle_power();
            cluster.run_for(1500 * MILLISECOND);
            cluster.put_value(SHARD, "tail", value);
        }
        cluster[successor].power_on();
        cluster.assert_recovery();
        cluster.assert_disk_counts(None);
    }
}

#[test]
fn hand_tail_to_complete_voter_when_leader_is_lost_for_good() {
    let (mut cluster, [leader, successor, _]) = start_with_incomplete_node();
    cluster[successor].power_off();
    cluster.put_values(SHARD, 20, 7);
    let isolation =
        cluster.network.hold_packets(move |header| header.to == successor && header.kind == Kind::Append);
    cluster[successor].power_on();
    cluster[leader].power_off();
    cluster[leader].wipe_disk();
    cluster.network.remove_rule(isolation);
    cluster.network.remove_all_rules();
    assert_eq!(cluster.wait_for_leader(SHARD), successor);
    cluster.assert_recovery();
}

#[test]
fn commit_on_incomplete_voter_when_leader_fails_while_complete_voter_lags() {
    let (mut cluster, [leader, successor, _]) = start_with_incomplete_node();
    let isolation = cluster.network.isolate_node(successor);
    cluster.put_values(SHARD, 20, 7);
    cluster[leader].power_off();
    cluster.network.remove_rule(isolation);
    assert_writable_within_two_seconds(&mut cluster, 1);
    assert_eq!(cluster.find_leader(SHARD), Some(successor));
    cluster[leader].power_on();
    cluster.assert_recovery();
}

#[test]
fn commit_on_incomplete_voter_that_missed_a_split() {
    let (mut cluster, [leader, _, third]) = Cluster::start_with(0, force_snapshots);
    cluster[third].power_off();
    cluster.put_values_on_both_sides(1);
    cluster.split_shard();
    cluster.put_value(CHILD, UPPER_KEY, 2);
    cluster.run_for(SECOND);
    cluster.network.hold_packets(|header| header.kind == Kind::SnapshotOffer);
    cluster[third].power_on();
    cluster.run_for(2 * SECOND);
    cluster[leader].power_off();
    cluster.put_value(SHARD, LOWER_KEY, 3);
    cluster.put_value(CHILD, UPPER_KEY, 3);
    cluster[leader].power_on();
    cluster.assert_recovery();
}

#[test]
fn commit_on_replacement_of_wiped_voter_before_it_has_rows() {
    for (failed_index, held_kind) in [
        (0, Kind::SnapshotOffer),
        (1, Kind::SnapshotOffer),
        (0, Kind::SnapshotChunk),
        (1, Kind::SnapshotChunk),
    ] {
        let (mut cluster, nodes @ [leader, _, third]) = Cluster::start();
        cluster.put_values(SHARD, 30, 1);
        cluster.network.hold_packets(move |header| header.kind == held_kind);
        cluster[third].wipe_disk();
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.find_replica(leader, SHARD).unwrap().learners, [third]);
        cluster[nodes[failed_index]].power_off();
        assert_writable_within_two_seconds(&mut cluster, 1);
        cluster.network.remove_all_rules();
        cluster.wait_until("the voter is complete", |cluster| cluster.has_record(third, "tail"));
        cluster[nodes[failed_index]].power_on();
        cluster.assert_recovery();
    }
}
