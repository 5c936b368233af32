//! Splits that overlap a leadership transfer or a move.

use std::time::Duration;

use zonemeta_liveness::HEARTBEAT_INTERVAL;
use zonemeta_protocol::NodeId;

use crate::harness::*;
use crate::moves::{move_to_new_node, start_move, wait_for_move};

fn start_with_draining_leader() -> (Cluster, NodeId) {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster.put_values_on_both_sides(1);
    // The transfer starts at the next tick. A whole interval before it leaves room for every offset of the split.
    let start = cluster.time;
    cluster.wait_until("the leader's node ticks", |cluster| {
        let is_heartbeat = |header: &Header| header.kind == Kind::NodeHeartbeat && header.from == leader;
        !cluster.list_packets(start, is_heartbeat).is_empty()
    });
    cluster[leader].start_drain();
    (cluster, leader)
}

/// A campaign that follows a timeout begins with a pre-vote.
#[test]
fn elect_the_child_without_a_timeout_when_a_transfer_overlaps_the_split() {
    let (mut cluster, leader) = start_with_draining_leader();
    let transfer_end_delay = cluster.wait_for_failover(SHARD, leader);
    let mut split_count = 0;
    for step_count in 0..40 {
        let (mut cluster, leader) = start_with_draining_leader();
        cluster.run_for(transfer_end_delay - step_count * STEP);
        let start = cluster.time;
        cluster.submit_split(leader);
        cluster.wait_for_failover(SHARD, leader);
        if cluster.read_descriptor(SHARD).next_id == Some(CHILD) {
            split_count += 1;
            cluster.wait_for_leader(CHILD);
        }
        let pre_votes = cluster.list_packets(start, |header| header.kind == Kind::PreVote);
        assert!(pre_votes.is_empty(), "step_count={step_count}: {pre_votes:?}");
        cluster.assert_acknowledged_values();
    }
    assert!((1..40).contains(&split_count), "{split_count} of 40 splits preceded the transfer");
}

#[test]
fn return_the_child_to_a_node_that_has_not_applied_the_split() {
    let (mut cluster, [.., third]) = Cluster::start();
    cluster.put_values_on_both_sides(1);
    let parent_rule = cluster.network.isolate_replica(SHARD, third);
    cluster.split_shard();
    cluster.put_value(CHILD, UPPER_KEY, 2);
    let other_node = move_to_new_node(&mut cluster, CHILD, third);
    start_move(&mut cluster, CHILD, other_node, third);
    cluster.put_value(CHILD, UPPER_KEY, 3);
    cluster.assert_throughout(2 * SECOND, "the child waits for its parent", |cluster| {
        cluster.find_replica(third, CHILD).is_none()
    });
    cluster.network.remove_rule(parent_rule);
    wait_for_move(&mut cluster, CHILD, other_node, third);
    [SHARD, CHILD].into_iter().for_each(|shard_id| cluster.assert_shard_recovery(shard_id));
}

#[test]
fn ask_once_per_tick_for_a_removal_that_waits_for_an_unsynced_split() {
    let (mut cluster, [.., third]) = Cluster::start();
    cluster.put_values_on_both_sides(1);
    let to = cluster.add_node(third);
    let sync_latency = std::mem::replace(&mut cluster[third].conditions.sync_latency, Duration::MAX);
    cluster.split_shard();
    start_move(&mut cluster, SHARD, third, to);
    cluster.wait_for_message(SHARD, Kind::Removed);
    let start = cluster.time;
    cluster.run_for(10 * HEARTBEAT_INTERVAL);
    let requests = cluster.list_packets(start, |header| header.is_message(SHARD, Kind::CheckMembership));
    assert!((1..=11).contains(&requests.len()), "{} requests in 10 ticks", requests.len());
    cluster[third].conditions.sync_latency = sync_latency;
    cluster.wait_until("the parent is removed", |cluster| cluster.find_replica(third, SHARD).is_none());
    [SHARD, CHILD].into_iter().for_each(|shard_id| cluster.assert_shard_recovery(shard_id));
}
