//! A former leader never answers a read.

use zonemeta_protocol::{
    Condition, ControlRequest, KeyQuery, NodeId, PositionRange, Rejection, ScanKind, ScanRequest, ShardId,
    ShardRequest,
};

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

/// Pauses the leader of `shard_id` with its clocks, loses its packets, and waits for its successor.
fn replace_leader_with_stopped_clocks(cluster: &mut Cluster, shard_id: ShardId) -> NodeId {
    let leader = cluster.wait_for_leader(shard_id);
    cluster.network.isolate_node(leader);
    cluster[leader].conditions.pause_stops_clocks = true;
    cluster[leader].conditions.is_paused = true;
    cluster.wait_for_failover(shard_id, leader);
    leader
}

#[track_caller]
fn assert_refusals_after_resumption(
    cluster: &mut Cluster,
    leader: NodeId,
    shard_id: ShardId,
    requests: &[ShardRequest],
) {
    cluster[leader].conditions.is_paused = false;
    assert!(cluster.find_replica(leader, shard_id).unwrap().has_lease);
    let request_ids: Vec<_> =
        requests.iter().map(|request| cluster.submit_request(leader, shard_id, request.clone())).collect();
    for (request, request_id) in requests.iter().zip(request_ids) {
        let result = cluster.wait_for_response(request_id);
        assert!(
            matches!(result, Err(Rejection::NotLeader { .. } | Rejection::Indeterminate)),
            "{request:?} got {result:?}"
        );
    }
    cluster.assert_recovery();
}

#[test]
fn refuse_every_object_request_after_pause_with_stopped_clocks() {
    let (mut cluster, _) = Cluster::start();
    let repeated_write = ShardRequest::Write(cluster.build_put(SHARD, "other", 1));
    cluster.call_leader(SHARD, repeated_write.clone()).unwrap();
    let leader = replace_leader_with_stopped_clocks(&mut cluster, SHARD);
    let write = cluster.build_put(SHARD, "key", 1);
    let (position, uuid) = (write.position.clone(), write.uuid);
    cluster.call_leader(SHARD, ShardRequest::Write(write)).unwrap();
    let mut conditional_write = cluster.build_put(SHARD, "other", 2);
    conditional_write.condition = Condition::IfAbsent;
    let range = PositionRange { start: position.clone(), end: cluster.locate_key(SHARD, "z") };
    let build_scan = |kind| {
        let (range, delimiter) = (range.clone(), String::new());
        ShardRequest::Scan(ScanRequest {
            range,
            prefix_length: 0,
            delimiter,
            max_entries: 10,
            max_content_bytes: 1 << 16,
            kind,
        })
    };
    let requests = [
        ShardRequest::Get { position: position.clone() },
        ShardRequest::Query { position: position.clone(), query: KeyQuery::Version(1) },
        ShardRequest::GetOutcome { position: position.clone(), uuid },
        ShardRequest::AcknowledgeGarbage { position, uuid },
        build_scan(ScanKind::Objects),
        build_scan(ScanKind::Garbage { min_age_ms: Some(0) }),
        ShardRequest::Write(conditional_write),
        repeated_write,
    ];
    assert_refusals_after_resumption(&mut cluster, leader, SHARD, &requests);
}

#[test]
fn refuse_catalog_read_after_pause_with_stopped_clocks() {
    let (mut cluster, _) = Cluster::start();
    let leader = replace_leader_with_stopped_clocks(&mut cluster, ShardId::CONTROLLER);
    cluster.create_bucket("photos");
    let request = ShardRequest::Control(ControlRequest::GetBucket { name: "photos".into() });
    assert_refusals_after_resumption(&mut cluster, leader, ShardId::CONTROLLER, &[request]);
}

#[test]
fn confirm_write_by_its_commit_without_round() {
    let (mut cluster, _) = Cluster::start();
    let start = cluster.time;
    cluster.put_value(SHARD, "key", 1);
    let rounds = cluster.list_packets(start, |header| header.is_message(SHARD, Kind::ConfirmLeader));
    assert!(rounds.is_empty(), "{rounds:?}");
}

#[test]
fn reject_repeated_write_whose_round_fails_during_lease() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    let write = ShardRequest::Write(cluster.build_put(SHARD, "key", 1));
    cluster.call_node(leader, SHARD, write.clone()).unwrap();
    cluster.network.hold_messages(SHARD, Kind::ConfirmLeader);
    assert_eq!(cluster.call_node(leader, SHARD, write), Err(Rejection::Indeterminate));
    assert!(cluster.find_replica(leader, SHARD).unwrap().has_lease);
    cluster.assert_recovery();
}
