//! When a write is acknowledged, and what a rejection says about it.

use std::time::Duration;

use zonemeta_protocol::{
    Condition, Rejection, Reply, ShardRequest, WriteOutcome, WriteRequest, build_uuid, get_uuid_time_ms,
};
use zonemeta_storage::memory::EngineFaults;

use crate::harness::*;

fn get_outcome(cluster: &mut Cluster, write: &WriteRequest) -> WriteOutcome {
    let request = ShardRequest::GetOutcome { position: write.position.clone(), uuid: write.uuid };
    match cluster.call_leader(SHARD, request) {
        Ok(Reply::Outcome(outcome)) => outcome,
        result => panic!("expected an outcome, got {result:?}"),
    }
}

#[test]
fn rule_5_acknowledges_write_only_after_sync_in_two_zones() {
    for hung_indexes in [[1, 2], [0, 1]] {
        let (mut cluster, nodes) = Cluster::start();
        hung_indexes.iter().for_each(|&index| cluster[nodes[index]].conditions.sync_latency = Duration::MAX);
        let write = cluster.submit_put(nodes[0], SHARD, "key", 1);
        // This spans several retransmissions, whose responses must wait for the sync too.
        cluster.assert_throughout(SECOND, "the write is pending", |cluster| !cluster.has_response(write));
        cluster[nodes[hung_indexes[0]]].conditions.sync_latency = STEP;
        cluster.wait_for_commit(write);
    }
}

#[test]
fn rule_5_sends_no_vote_request_before_earlier_entries_are_synced() {
    let (mut cluster, [leader, successor, _]) = Cluster::start();
    cluster[successor].conditions.sync_latency = Duration::MAX;
    cluster.put_value(SHARD, "key", 1);
    let start = cluster.time;
    cluster[leader].power_off();
    cluster.run_for(1200 * MILLISECOND);
    let messages =
        cluster.list_packets(start, |header| header.from == successor && header.shard_id == Some(SHARD));
    assert!(messages.iter().all(|header| header.kind == Kind::CheckLeader), "{messages:?}");
    cluster[successor].conditions.sync_latency = STEP;
    cluster.assert_acknowledged_values();
}

#[test]
fn rule_5_sends_vote_only_after_its_sync() {
    let (mut cluster, [leader, _, third]) = Cluster::start();
    cluster[leader].power_off();
    cluster.wait_for_message(SHARD, Kind::Vote);
    cluster[third].conditions.sync_latency = Duration::MAX;
    let start = cluster.time;
    cluster.run_for(500 * MILLISECOND);
    assert!(cluster.list_packets(start, |header| header.is_message(SHARD, Kind::VoteResponse)).is_empty());
    cluster[third].conditions.sync_latency = STEP;
    cluster.put_value(SHARD, "key", 1);
}

#[test]
fn rule_6_serves_nothing_before_applying_entry_of_own_term() {
    let (mut cluster, [leader, successor, _]) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    let applied_index = cluster.get_applied_index(leader);
    cluster[leader].power_off();
    // Heartbeat responses still give the new leader its lease.
    let rule = cluster.network.hold_messages(SHARD, Kind::AppendResponse);
    cluster.wait_for_message(SHARD, Kind::HeartbeatResponse);
    cluster.run_for(10 * MILLISECOND);
    assert!(cluster.get_applied_index(successor) < applied_index, "the successor has applied the write");
    cluster.assert_read_is_refused(successor, SHARD, "key");
    cluster.network.remove_rule(rule);
    cluster.assert_acknowledged_values();
}

#[test]
fn rule_6_discards_evaluation_from_earlier_term() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster.put_value(SHARD, "other", 1);
    cluster[leader]
        .disk
        .set_engine_faults(EngineFaults { would_block_probability: 1.0, ..Default::default() });
    cluster[leader].conditions.read_latency = Duration::MAX;
    cluster.submit_request(leader, SHARD, cluster.build_get(SHARD, "key"));
    let write = WriteRequest { condition: Condition::IfAbsent, ..cluster.build_put(SHARD, "key", 1) };
    let request_id = cluster.submit_request(leader, SHARD, ShardRequest::Write(write.clone()));
    let isolation = cluster.network.isolate_node(leader);
    cluster.wait_for_failover(SHARD, leader);
    assert_eq!(cluster.wait_for_response(request_id), Err(Rejection::Indeterminate));
    cluster.network.remove_rule(isolation);
    cluster.wait_until("the first leader leads again", |cluster| cluster.find_leader(SHARD) == Some(leader));
    // The reads of the earlier term complete now, while requests of this term have the same reply IDs.
    let reads = [(); 3].map(|()| cluster.submit_request(leader, SHARD, cluster.build_get(SHARD, "other")));
    let other = WriteRequest { condition: Condition::IfAbsent, ..cluster.build_put(SHARD, "other", 2) };
    let other_id = cluster.submit_request(leader, SHARD, ShardRequest::Write(other));
    cluster.run_step();
    cluster[leader].conditions.read_latency = STEP;
    assert_eq!(cluster.wait_for_response(other_id), Ok(Reply::Outcome(WriteOutcome::PreconditionFailed)));
    for read in reads {
        assert!(matches!(cluster.wait_for_response(read), Ok(Reply::Record(Some(_)))));
    }
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(cluster.get_value(SHARD, "key"), None);
    assert_eq!(get_outcome(&mut cluster, &write), WriteOutcome::Aborted);
}

#[test]
fn rule_6_redirects_write_instead_of_forwarding_it() {
    let (mut cluster, [leader, successor, _]) = Cluster::start();
    let (start, write) = (cluster.time, cluster.build_put(SHARD, "key", 1));
    let result = cluster.call_node(successor, SHARD, ShardRequest::Write(write.clone()));
    assert_eq!(result, Err(Rejection::NotLeader { leader: Some(leader) }));
    cluster.run_for(500 * MILLISECOND);
    let messages = cluster.list_packets(start, |header| header.shard_id == Some(SHARD));
    assert!(messages.is_empty(), "{messages:?}");
    assert_eq!(get_outcome(&mut cluster, &write), WriteOutcome::Aborted);
}

#[test]
fn rule_9_reports_indeterminate_for_write_that_next_leader_commits() {
    // The leader either loses its lease or hears of the next term first.
    for is_lease_lost in [true, false] {
        let (mut cluster, [leader, ..]) = Cluster::start();
        cluster
            .network
            .hold_packets(move |header| header.to == leader && header.kind == Kind::AppendResponse);
        let write = cluster.build_put(SHARD, "key", 1);
        let request_id = cluster.submit_request(leader, SHARD, ShardRequest::Write(write.clone()));
        cluster.wait_for_message(SHARD, Kind::AppendResponse);
        if is_lease_lost {
            cluster.network.isolate_node(leader);
        } else {
            cluster[leader].conditions.is_paused = true;
        }
        cluster.wait_for_failover(SHARD, leader);
        cluster[leader].conditions.is_paused = false;
        assert_eq!(cluster.wait_for_response(request_id), Err(Rejection::Indeterminate));
        let outcome = get_outcome(&mut cluster, &write);
        assert!(matches!(outcome, WriteOutcome::Committed { .. }), "got {outcome:?}");
        assert_eq!(cluster.call_leader(SHARD, ShardRequest::Write(write)), Ok(Reply::Outcome(outcome)));
        assert_eq!(cluster.get_value(SHARD, "key"), Some(1));
    }
}

#[test]
fn rule_9_never_commits_write_that_lookup_reported_as_aborted() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    let isolation = cluster.network.isolate_node(leader);
    let write = cluster.build_put(SHARD, "key", 1);
    let result = cluster.call_node(leader, SHARD, ShardRequest::Write(write.clone()));
    assert_eq!(result, Err(Rejection::Indeterminate));
    assert_eq!(get_outcome(&mut cluster, &write), WriteOutcome::Aborted);
    cluster.network.release_packets(isolation);
    cluster.assert_recovery();
    let result = cluster.call_leader(SHARD, ShardRequest::Write(write));
    assert_eq!(result, Ok(Reply::Outcome(WriteOutcome::Aborted)));
    assert_eq!(cluster.get_value(SHARD, "key"), None);
}

#[test]
fn rule_10_judges_request_ids_by_median_clock_of_voters() {
    const DAY_MS: i64 = 86_400_000;
    for offset_ms in [-DAY_MS, DAY_MS] {
        let (mut cluster, [leader, ..]) = Cluster::start();
        cluster[leader].conditions.wall_offset_ms = offset_ms;
        cluster.run_for(SECOND);
        cluster.put_value(SHARD, "key", 1);
        let mut write = cluster.build_put(SHARD, "key", 2);
        write.uuid = build_uuid(get_uuid_time_ms(write.uuid) + DAY_MS as u64, [0; 10]);
        let result = cluster.call_leader(SHARD, ShardRequest::Write(write));
        assert!(matches!(result, Err(Rejection::InvalidArgument(_))), "got {result:?}");
    }
}

#[test]
fn commit_without_another_log_write_when_two_syncs_end_in_one_round() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    cluster.run_for(10 * STEP);
    cluster[leader].conditions.sync_latency = 5 * STEP;
    let writes = [2, 3].map(|value| {
        let write = cluster.submit_put(leader, SHARD, "key", value);
        cluster.run_step();
        write
    });
    cluster[leader].conditions.are_workers_paused = true;
    cluster.run_for(20 * STEP);
    cluster[leader].conditions.are_workers_paused = false;
    cluster.run_step();
    assert!(writes.iter().all(|&write| cluster.has_response(write)));
}
