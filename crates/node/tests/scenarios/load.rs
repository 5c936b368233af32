//! Many shards, overload and full disks. Times are virtual, so they bound protocol delays and not CPU time.

use std::time::Duration;

use zonemeta_memory::{MemoryClass, MemoryPool};
use zonemeta_protocol::{Mutation, Rejection, Reply, ShardRequest, WriteOutcome, WriteRequest};
use zonemeta_storage::memory::{EngineFaults, MemoryFileSystem};

use crate::harness::*;

fn start_with_shards(shards_per_node: usize) -> Cluster {
    let (cluster, _) = Cluster::start_with(0, |settings| {
        settings.shards_per_node = shards_per_node;
        settings.worker_count = 2;
    });
    cluster
}

fn is_overloaded(result: &Result<Reply, Rejection>) -> bool {
    matches!(result, Err(Rejection::Overloaded { retry_after_ms: 1.. }))
}

#[test]
fn send_no_raft_message_while_idle() {
    let mut cluster = start_with_shards(4);
    cluster.get_map().shards.iter().for_each(|shard| cluster.put_value(shard.id, "key", 1));
    cluster.run_for(SECOND);
    let start = cluster.time;
    cluster.run_for(10 * SECOND);
    let messages = cluster.list_packets(start, |header| header.shard_id.is_some());
    assert!(messages.is_empty(), "{messages:?}");
    // 20 per second on each of 6 links, whatever the number of shards.
    assert_eq!(cluster.list_packets(start, |header| header.kind == Kind::NodeHeartbeat).len(), 1200);
}

#[test]
fn hold_no_election_when_all_idle_shards_become_active() {
    let mut cluster = start_with_shards(32);
    cluster.run_for(SECOND);
    let (start, election_count, map) = (cluster.time, cluster.count_elections(), cluster.get_map());
    let writes: Vec<_> =
        map.shards.iter().map(|shard| cluster.submit_put(shard.nodes[0], shard.id, "key", 1)).collect();
    writes.into_iter().for_each(|write| cluster.wait_for_commit(write));
    assert!(cluster.time - start < 10 * MILLISECOND);
    cluster.run_for(SECOND);
    assert!(cluster.list_packets(start, |header| header.kind == Kind::PreVote).is_empty());
    assert_eq!(cluster.count_elections(), election_count);
}

#[test]
fn elect_each_leader_once_after_all_nodes_restart() {
    let mut cluster = start_with_shards(128);
    cluster.put_value(SHARD, "key", 1);
    NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].cycle_power());
    let start = cluster.time;
    cluster.wait_for_health();
    assert!(cluster.time - start < 1500 * MILLISECOND, "the restart took {:?}", cluster.time - start);
    cluster.run_for(SECOND);
    assert_eq!(cluster.count_elections(), cluster.get_map().iter_groups().count() as u64);
    cluster.assert_acknowledged_values();
}

#[test]
fn return_leaders_gradually_without_failing_writes() {
    let (mut cluster, [returning, ..]) = Cluster::start_with(0, |settings| settings.shards_per_node = 8);
    let map = cluster.get_map();
    let expected_count = cluster.count_preferred_leaders(returning);
    cluster[returning].power_off();
    map.shards.iter().for_each(|shard| cluster.put_values(shard.id, 3, 1));
    cluster[returning].power_on();
    let start = cluster.time;
    let max_latency = cluster.write_until(20 * MILLISECOND, |c| c.count_leaders(returning) == expected_count);
    assert!(max_latency < 50 * MILLISECOND, "a write took {max_latency:?}");
    assert!(cluster.time - start < 10 * SECOND);
    let orders = cluster.list_packets(start, |header| header.kind == Kind::TimeoutNow);
    assert_eq!(orders.len(), expected_count);
    assert!(orders[0].sent_at - start >= cluster[returning].settings.replication.leader_return_delay);
    for node_id in NODE_IDS {
        let times: Vec<Duration> =
            orders.iter().filter(|order| order.from == node_id).map(|o| o.sent_at).collect();
        assert!(times.windows(3).all(|times| times[2] - times[0] >= 140 * MILLISECOND), "{times:?}");
    }
    cluster.assert_recovery();
}

#[test]
fn answer_every_write_beyond_memory_budget_and_execute_no_rejected_one() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].conditions.sync_latency = 300 * MILLISECOND);
    let writes: Vec<u64> =
        (0..20_000).map(|index| cluster.submit_put(leader, SHARD, &format!("{index}"), 1)).collect();
    let first_rejection = writes.iter().position(|&write| is_overloaded(&cluster.wait_for_response(write)));
    let admitted_count = first_rejection.expect("no write was rejected");
    writes[..admitted_count].iter().for_each(|&write| cluster.wait_for_commit(write));
    assert!(writes[admitted_count..].iter().all(|&write| is_overloaded(&cluster.wait_for_response(write))));
    assert_eq!(cluster.get_value(SHARD, &format!("{}", admitted_count - 1)), Some(1));
    assert_eq!(cluster.get_value(SHARD, &format!("{admitted_count}")), None);
    cluster.put_value(SHARD, "key", 1);
}

#[test]
fn admit_fewer_writes_and_keep_replicating_while_another_class_holds_the_pool() {
    let (mut cluster, _) = Cluster::start();
    let mut reservations = Vec::new();
    for node_id in NODE_IDS {
        let pool = MemoryPool::new(38 << 20, 64 << 20);
        reservations.push(pool.get_account(MemoryClass::HttpConnections).reserve_bytes(64 << 20));
        cluster[node_id].settings.memory = pool;
        cluster[node_id].cycle_power();
    }
    cluster.wait_for_health();
    let mut count_commits = || {
        cluster.run_for(SECOND);
        let leader = cluster.wait_for_leader(SHARD);
        let writes =
            Vec::from_iter((0..1000).map(|index| cluster.submit_put(leader, SHARD, &format!("{index}"), 1)));
        let first_rejection =
            writes.iter().position(|&write| is_overloaded(&cluster.wait_for_response(write)));
        let admitted_count = first_rejection.unwrap_or(writes.len());
        writes[..admitted_count].iter().for_each(|&write| cluster.wait_for_commit(write));
        assert_eq!(cluster.get_value(SHARD, &format!("{}", admitted_count - 1)), Some(1));
        admitted_count
    };
    let admitted_count = count_commits();
    assert!((200..1000).contains(&admitted_count), "{admitted_count} writes were admitted");
    reservations.clear();
    assert_eq!(count_commits(), 1000);
}

#[test]
fn reject_request_that_queued_too_long() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster[leader].conditions.are_workers_paused = true;
    let write = cluster.submit_put(leader, SHARD, "key", 1);
    cluster.run_for(20 * MILLISECOND);
    let later_write = cluster.submit_put(leader, SHARD, "later", 1);
    cluster.run_for(390 * MILLISECOND);
    cluster[leader].conditions.are_workers_paused = false;
    assert!(is_overloaded(&cluster.wait_for_response(write)));
    cluster.wait_for_commit(later_write);
    assert_eq!(cluster.get_value(SHARD, "key"), None);
}

#[test]
fn reject_writes_and_serve_reads_while_compaction_is_behind() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    cluster[leader].disk.set_engine_faults(EngineFaults { write_pressure: 1.0, ..Default::default() });
    cluster.run_for(100 * MILLISECOND);
    let write = cluster.submit_put(leader, SHARD, "key", 2);
    assert!(is_overloaded(&cluster.wait_for_response(write)));
    cluster.assert_acknowledged_values();
    cluster[leader].disk.set_engine_faults(EngineFaults::default());
    cluster.run_for(100 * MILLISECOND);
    cluster.put_value(SHARD, "key", 3);
}

#[test]
fn refuse_puts_and_serve_reads_and_deletes_on_nearly_full_disk() {
    for full_index in [0, 2] {
        let (mut cluster, nodes) = Cluster::start_with(0, |settings| {
            // As the server chooses it for a disk of 32 MiB.
            settings.checkpoint_bytes = 256 << 10;
            settings.min_free_bytes = Some(64 << 20);
        });
        cluster.put_value(SHARD, "key", 1);
        cluster[nodes[full_index]].disk.fs.set_capacity(32 << 20);
        cluster.run_for(1500 * MILLISECOND);
        let put = cluster.submit_put(nodes[0], SHARD, "new", 1);
        assert_eq!(cluster.wait_for_response(put), Err(Rejection::InsufficientStorage));
        assert_eq!(cluster.get_value(SHARD, "new"), None);
        cluster.assert_acknowledged_values();
        let delete = WriteRequest { mutation: Mutation::Delete, ..cluster.build_put(SHARD, "key", 0) };
        let result = cluster.call_leader(SHARD, ShardRequest::Write(delete));
        assert!(matches!(result, Ok(Reply::Outcome(WriteOutcome::Committed { .. }))), "got {result:?}");
        assert_eq!(cluster.get_value(SHARD, "key"), None);
        cluster[nodes[full_index]].disk.fs.set_capacity(MemoryFileSystem::DEFAULT_CAPACITY_BYTES);
        cluster.run_for(1500 * MILLISECOND);
        cluster.put_value(SHARD, "new", 2);
    }
}

#[test]
fn batch_log_writes_only_while_busy() {
    let (mut cluster, [leader, ..]) = Cluster::start_with(0, |settings| settings.shards_per_node = 4);
    cluster.write_for(STEP, 200 * MILLISECOND);
    let (start, write_count) = (cluster.time, cluster[leader].log_records.len());
    cluster.write_for(STEP, 200 * MILLISECOND);
    let write_count = cluster[leader].log_records.len() - write_count;
    assert!(write_count as u128 <= (cluster.time - start).as_micros() / 1500 + 1, "{write_count} log writes");
    cluster.run_for(200 * MILLISECOND);
    // Consecutive steps include some in which a busy worker would wait.
    for value in 0..6 {
        let (start, write_count) = (cluster.time, cluster[leader].log_records.len());
        cluster.submit_put(leader, SHARD, "key", value);
        cluster.run_step();
        assert_eq!(cluster[leader].log_records.len(), write_count + 1);
        assert!(!cluster.list_packets(start, |header| header.is_message(SHARD, Kind::Append)).is_empty());
    }
}
