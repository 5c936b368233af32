//! Splits during a zone's outage, whose children inherit the standbys.

use std::time::Duration;

use zonemeta_protocol::NodeId;

use crate::harness::*;
use crate::moves::{start_move, wait_for_move};
use crate::standbys::{Outage, assert_recovery_without_standbys, start_with_standbys};

/// Returns the shard of [`UPPER_KEY`], according to the replicas of `node_id`.
fn find_upper_shard(cluster: &Cluster, node_id: NodeId) -> zonemeta_protocol::ShardId {
    cluster.find_replica(node_id, CHILD).map_or(SHARD, |child| child.shard_id)
}

#[test]
fn stay_writable_when_any_survivor_fails_at_each_step_of_a_split() {
    let mut split_count = 0;
    for failed_index in 0..4 {
        let delays_ms = (0..14).chain([20, 40, 80]).step_by(if failed_index < 2 { 1 } else { 4 });
        for delay_ms in delays_ms {
            let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(|_| ());
            cluster.put_values_on_both_sides(1);
            cluster.submit_split(leader);
            cluster.run_for(delay_ms * MILLISECOND);
            cluster[[leader, follower, standbys[0], standbys[1]][failed_index]].power_off();
            cluster.run_for(2 * SECOND);
            let upper_shard = find_upper_shard(&cluster, if failed_index == 0 { follower } else { leader });
            split_count += usize::from(upper_shard == CHILD);
            assert!(
                cluster.find_leader(SHARD).and(cluster.find_leader(upper_shard)).is_some(),
                "failed_index={failed_index}, delay_ms={delay_ms}"
            );
            cluster.put_value(SHARD, LOWER_KEY, 2);
            cluster.put_value(upper_shard, UPPER_KEY, 2);
            cluster.assert_acknowledged_values();
        }
    }
    assert!(split_count > 20, "split_count={split_count}");
}

/// The follower has applied the preparation, and has written checkpoints since. The split commits on the standbys.
fn start_with_split_that_the_follower_lacks() -> Outage {
    let mut outage = start_with_standbys(|settings| {
        force_snapshots(settings);
        (settings.checkpoint_bytes, settings.log.segment_bytes) = (16 << 10, 8 << 10);
    });
    let Outage { ref mut cluster, leader, follower, .. } = outage;
    cluster.put_values_on_both_sides(1);
    let initial_index = cluster.get_applied_index(leader);
    cluster.submit_split(leader);
    cluster.wait_for_message(SHARD, Kind::AppendResponse);
    cluster
        .network
        .hold_packets(move |header| header.to == follower && header.is_message(SHARD, Kind::Append));
    cluster.wait_until("the follower has applied the preparation", |cluster| {
        cluster.get_applied_index(follower) > initial_index
    });
    let other_shard_id = cluster.get_map().shards[1].id;
    (0..4).for_each(|value| cluster.put_values(other_shard_id, 30, value));
    assert_eq!(cluster.find_replica(follower, CHILD), None);
    cluster[follower].power_off();
    cluster.network.remove_all_rules();
    cluster.put_value(CHILD, UPPER_KEY, 2);
    cluster.put_values(SHARD, 10, 2);
    outage
}

/// Only the follower's preparation and the child's standby have the child's rows, once the parent is repaired.
#[test]
fn keep_rows_of_child_on_voter_that_holds_only_the_preparation() {
    for is_follower_replaced in [false, true] {
        let Outage { mut cluster, leader, follower, absent, standbys } =
            start_with_split_that_the_follower_lacks();
        cluster.is_waiving_nodes = true;
        cluster.network.hold_messages(CHILD, Kind::SnapshotChunk);
        cluster[absent].power_on();
        cluster.wait_until("the parent has no standbys", |cluster| {
            cluster.find_replica(leader, SHARD).unwrap().standbys.is_empty()
        });
        if is_follower_replaced {
            cluster.run_for(SECOND);
            start_move(&mut cluster, SHARD, follower, standbys[1]);
            wait_for_move(&mut cluster, SHARD, follower, standbys[1]);
        }
        cluster.run_for(SECOND);
        [leader, standbys[0]].into_iter().for_each(|node_id| cluster[node_id].power_off());
        cluster[follower].power_on();
        cluster.network.remove_all_rules();
        cluster.publish_descriptor(SHARD);
        cluster.wait_for_failover(CHILD, leader);
        cluster.assert_acknowledged_values();
    }
}

#[test]
fn cancel_split_whose_preparation_commits_on_the_standbys() {
    let Outage { mut cluster, leader, follower, .. } = start_with_standbys(|_| ());
    cluster
        .network
        .hold_packets(move |header| header.to == follower && header.is_message(SHARD, Kind::Append));
    let request_id = cluster.submit_split(leader);
    assert!(cluster.wait_for_response(request_id).is_ok());
    cluster.assert_throughout(Duration::from_secs(2), "the shard has no child", |cluster| {
        cluster.find_replica(leader, CHILD).is_none()
    });
    cluster.put_values_on_both_sides(1);
    assert_recovery_without_standbys(&mut cluster);
}

/// The returned voter installs a snapshot at the entry that has cancelled the split, and then names it in its own offer.
#[test]
fn restore_no_cancelled_split_on_voter_that_holds_only_the_preparation() {
    let Outage { mut cluster, leader, follower, absent, .. } = start_with_standbys(force_snapshots);
    cluster.is_waiving_nodes = true;
    cluster.put_values_on_both_sides(1);
    cluster.network.hold_packets(move |header| {
        header.from == follower && header.is_message(SHARD, Kind::AppendResponse)
    });
    let request_id = cluster.submit_split(leader);
    cluster.run_for(50 * MILLISECOND);
    cluster[follower].power_off();
    assert!(cluster.wait_for_response(request_id).is_ok());
    cluster.network.remove_all_rules();
    cluster.run_for(SECOND);
    let cancellation_index = cluster.get_applied_index(leader);
    cluster[absent].power_on();
    cluster.wait_until("the returned voter has the rows", |cluster| {
        cluster.get_applied_index(absent) >= cancellation_index
    });
    cluster.run_for(SECOND);
    cluster[leader].power_off();
    cluster[follower].power_on();
    cluster.assert_throughout(5 * SECOND, "the shard has no child", |cluster| {
        cluster.find_replica(follower, CHILD).is_none()
    });
    cluster.put_values_on_both_sides(2);
    assert_recovery_without_standbys(&mut cluster);
}

/// journal/prepared-splits.md says what a replacement without this interval needs.
#[test]
#[should_panic(expected = "the shard has stopped")]
fn known_issue_stop_when_the_follower_fails_while_standbys_are_replaced() {
    let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(|_| ());
    cluster.add_node(follower);
    cluster[standbys[1]].start_drain();
    cluster.wait_until("the standbys have left", |cluster| {
        cluster.find_replica(leader, SHARD).unwrap().standbys.is_empty()
    });
    cluster[follower].power_off();
    cluster.run_for(10 * SECOND);
    assert!(cluster.find_replica(leader, SHARD).unwrap().has_lease, "the shard has stopped");
}
