//! A former leader never answers a read.

use zonemeta_protocol::Rejection;

use crate::harness::*;

#[test]
fn rule_2_ends_lease_for_term_once_transfer_is_ordered() {
    let (mut cluster, [preferred, successor, _]) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    let delayed_order = cluster.network.hold_messages(SHARD, Kind::TimeoutNow);
    cluster[preferred].cycle_power();
    cluster.wait_for_failover(SHARD, preferred);
    cluster.wait_for_message(SHARD, Kind::TimeoutNow);
    // The sender of the order neither starts nor hears of another term.
    cluster.network.isolate_replica(SHARD, successor);
    cluster
        .assert_throughout(SECOND, "no replica has a lease", |cluster| cluster.find_leader(SHARD).is_none());
    // The third voter is still bound, and votes only because the election is a transfer.
    cluster.network.release_packets(delayed_order);
    assert!(cluster.wait_for_failover(SHARD, successor) < 50 * MILLISECOND);
    cluster.put_value(SHARD, "key", 2);
    cluster.assert_read_is_refused(successor, SHARD, "key");
    cluster.assert_recovery();
}

#[test]
fn rule_2_refuses_ordinary_vote_while_bound() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let start = cluster.time;
    cluster.network.cut_link(leader, successor);
    cluster.wait_for_message(SHARD, Kind::PreVote);
    cluster.run_for(3 * SECOND);
    let responses = cluster.list_packets(start, |header| {
        header.from == third && header.is_message(SHARD, Kind::PreVoteResponse)
    });
    assert!(responses.is_empty(), "{responses:?}");
    assert_eq!(cluster.find_leader(SHARD), Some(leader));
}

#[test]
fn refuse_read_when_support_returns_under_new_epoch() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    cluster.network.isolate_replica(SHARD, leader);
    let isolation = cluster.network.isolate_node(leader);
    cluster.wait_for_failover(SHARD, leader);
    cluster.put_value(SHARD, "key", 2);
    cluster.network.remove_rule(isolation);
    cluster.run_for(SECOND);
    cluster.assert_read_is_refused(leader, SHARD, "key");
    cluster.assert_recovery();
}

#[test]
fn keep_promise_of_voter_that_restarts_during_campaign() {
    // The restart falls at each point between two campaigns.
    for delay_ms in (0..1200).step_by(150) {
        let (mut cluster, [leader, successor, third]) = Cluster::start();
        cluster.is_waiving_nodes = true;
        cluster.put_value(SHARD, "key", 1);
        cluster.network.cut_link(leader, successor);
        cluster.wait_for_message(SHARD, Kind::PreVote);
        cluster.run_for(delay_ms * MILLISECOND);
        cluster.network.isolate_node(leader);
        cluster[third].cycle_power();
        cluster.wait_for_failover(SHARD, leader);
        cluster.put_value(SHARD, "key", 2);
        cluster.assert_read_is_refused(leader, SHARD, "key");
    }
}

#[test]
fn refuse_read_on_resumed_leader_that_receives_old_messages_again() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    let duplicates = cluster.network.copy_packets(move |header| header.to == leader);
    cluster.put_values(SHARD, 5, 1);
    cluster.run_for(SECOND);
    cluster.network.remove_rule(duplicates);
    // The last grants of support are still in transit at the pause.
    let duplicates = cluster.network.copy_packets(move |header| header.to == leader);
    cluster.put_value(SHARD, "key", 1);
    cluster.run_for(200 * MILLISECOND);
    cluster[leader].conditions.is_paused = true;
    cluster.run_for(100 * MILLISECOND);
    cluster.network.release_packets(duplicates);
    cluster.network.isolate_node(leader);
    cluster.wait_for_failover(SHARD, leader);
    cluster.put_value(SHARD, "key", 2);
    let read = cluster.submit_request(leader, SHARD, cluster.build_get(SHARD, "key"));
    cluster[leader].conditions.is_paused = false;
    assert_eq!(cluster.wait_for_response(read), Err(Rejection::NotLeader { leader: None }));
    cluster.assert_read_is_refused(leader, SHARD, "key");
    cluster.assert_recovery();
}

#[test]
fn keep_values_when_every_earlier_message_is_delivered_again() {
    let (mut cluster, [leader, _, third]) = Cluster::start_with(0, force_snapshots);
    let duplicates = cluster.network.copy_packets(|_| true);
    for (value, node_id) in [(1, third), (2, leader)] {
        let isolation = cluster.network.isolate_node(node_id);
        cluster.run_for(SECOND);
        cluster.put_values(SHARD, 20, value);
        cluster.network.remove_rule(isolation);
        cluster.run_for(5 * SECOND);
    }
    cluster.put_values(SHARD, 20, 3);
    let kinds: Vec<Kind> = cluster.network.get_packets(duplicates).iter().map(|p| p.header.kind).collect();
    assert!([Kind::Vote, Kind::TimeoutNow, Kind::SnapshotChunk].iter().all(|kind| kinds.contains(kind)));
    cluster.network.release_packets(duplicates);
    cluster.run_for(SECOND);
    cluster.assert_recovery();
    cluster.assert_disk_counts(None);
}

#[test]
fn ignore_wall_clock_jumps_in_leases() {
    let (mut cluster, [leader, successor, _]) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    cluster[successor].conditions.wall_offset_ms = 3_600_000;
    cluster
        .assert_throughout(SECOND, "the leader serves", |cluster| cluster.find_leader(SHARD) == Some(leader));
    cluster[successor].conditions.wall_offset_ms = 0;
    cluster[leader].conditions.wall_offset_ms = -3_600_000;
    cluster.network.isolate_node(leader);
    assert!(cluster.wait_for_failover(SHARD, leader) < SECOND);
    cluster.assert_read_is_refused(leader, SHARD, "key");
}
