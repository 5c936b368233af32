//! A hung disk causes a failover. A slow one causes none.

use std::time::Duration;

use crate::harness::*;

const SLOW_SYNC_LATENCY: Duration = Duration::from_millis(300);

#[test]
fn fail_over_from_leader_with_hung_fsync() {
    for is_idle in [false, true] {
        let (mut cluster, [leader, ..]) = Cluster::start();
        cluster[leader].conditions.sync_latency = Duration::MAX;
        if !is_idle {
            cluster.submit_put(leader, SHARD, "pending", 1);
        }
        let failover_time = cluster.wait_for_failover(SHARD, leader);
        assert!(failover_time < 3500 * MILLISECOND, "the failover took {failover_time:?}");
        cluster.put_value(SHARD, "key", 1);
        cluster[leader].conditions.sync_latency = STEP;
        cluster.assert_recovery();
    }
}

#[test]
fn move_no_leader_while_every_quorum_has_slow_disk() {
    for slow_node_count in [2, 3] {
        let (mut cluster, nodes) = Cluster::start();
        let (start, terms) = (cluster.time, cluster.list_served_terms());
        for &node_id in &nodes[..slow_node_count] {
            cluster[node_id].conditions.sync_latency = SLOW_SYNC_LATENCY;
        }
        let (mut writes, election_count) = (Vec::new(), cluster.count_elections());
        for value in 0..250 {
            writes.push(cluster.submit_put(nodes[0], SHARD, &format!("key-{value}"), value));
            cluster.assert_throughout(20 * MILLISECOND, "the leader serves", |cluster| {
                cluster.find_leader(SHARD) == Some(nodes[0])
            });
        }
        writes.into_iter().for_each(|write| cluster.wait_for_commit(write));
        cluster.write_for(20 * MILLISECOND, 8 * SECOND);
        assert_eq!(cluster.count_elections(), election_count);
        assert_eq!(cluster.list_served_terms(), terms, "{slow_node_count} slow disks");
        assert!(cluster.list_packets(start, |header| header.kind == Kind::PreVote).is_empty());
    }
}

#[test]
fn transfer_each_leader_once_from_slow_disk_and_once_back() {
    let (mut cluster, [slow, ..]) = Cluster::start_with(0, |settings| settings.shards_per_node = 4);
    let (start, election_count) = (cluster.time, cluster.count_elections());
    let leader_count = cluster.count_preferred_leaders(slow);
    // The fault is intermittent.
    for sync_latency in [SLOW_SYNC_LATENCY, STEP].repeat(2) {
        cluster[slow].conditions.sync_latency = sync_latency;
        let max_latency = cluster.write_for(50 * MILLISECOND, 5 * SECOND);
        assert!(max_latency < 1500 * MILLISECOND, "a write took {max_latency:?}");
        assert_eq!(cluster.count_leaders(slow), 0);
        assert_eq!(cluster.count_elections() - election_count, leader_count as u64);
    }
    cluster.write_until(50 * MILLISECOND, |cluster| cluster.count_leaders(slow) == leader_count);
    assert_eq!(cluster.count_elections() - election_count, 2 * leader_count as u64);
    // Only a transfer elects a leader without a pre-vote.
    assert!(cluster.list_packets(start, |header| header.kind == Kind::PreVote).is_empty());
    cluster.assert_recovery();
}

#[test]
fn move_all_leaders_within_four_seconds_from_disk_with_syncs_of_750_ms() {
    let (mut cluster, [slow, ..]) = Cluster::start_with(0, |settings| settings.shards_per_node = 16);
    cluster[slow].conditions.sync_latency = 750 * MILLISECOND;
    let start = cluster.time;
    cluster.write_until(100 * MILLISECOND, |cluster| cluster.count_leaders(slow) == 0);
    assert!(cluster.time - start < 4 * SECOND, "the leaders left after {:?}", cluster.time - start);
    assert!(cluster.write_for(100 * MILLISECOND, 5 * SECOND) < 20 * MILLISECOND);
}

#[test]
fn move_no_leader_after_single_stall() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    let terms = cluster.list_served_terms();
    cluster[leader].conditions.sync_latency = Duration::MAX;
    cluster.submit_put(leader, SHARD, "key", 1);
    cluster.run_for(SECOND);
    cluster[leader].conditions.sync_latency = STEP;
    cluster.write_for(20 * MILLISECOND, 4 * SECOND);
    assert_eq!(cluster.list_served_terms(), terms);
}

#[test]
fn elect_one_leader_when_every_fsync_takes_300_ms() {
    for seed in 0..4 {
        let (mut cluster, [leader, successor, _]) = Cluster::start_with(seed, |_| ());
        NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].conditions.sync_latency = SLOW_SYNC_LATENCY);
        cluster.put_values(SHARD, 2, 1);
        let term = cluster.get_term(leader);
        cluster[leader].power_off();
        assert!(cluster.wait_for_failover(SHARD, leader) < 4 * SECOND);
        cluster.put_values(SHARD, 5, 2);
        assert_eq!(cluster.get_term(successor), term + 1, "seed {seed}");
    }
}

#[test]
fn prefer_voter_with_healthy_disk_to_slow_successor() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster[successor].conditions.sync_latency = SLOW_SYNC_LATENCY;
    cluster.put_value(SHARD, "key", 1);
    cluster.run_for(4 * SECOND);
    cluster[leader].power_off();
    assert_eq!(cluster.wait_for_leader(SHARD), third);
    cluster.assert_throughout(4 * SECOND, "the healthy voter leads", |c| c.find_leader(SHARD) == Some(third));
    cluster[successor].conditions.sync_latency = STEP;
    cluster.wait_until("the successor leads", |cluster| cluster.find_leader(SHARD) == Some(successor));
    cluster.assert_acknowledged_values();
}

#[test]
fn move_no_leader_from_backlogged_worker_with_fast_disk() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    let terms = cluster.list_served_terms();
    for value in 0..20 {
        // The sync ends at once, and the worker learns of it 150 ms later.
        cluster.submit_put(leader, SHARD, "key", value);
        cluster.run_step();
        cluster[leader].conditions.are_workers_paused = true;
        cluster.run_for(150 * MILLISECOND);
        cluster[leader].conditions.are_workers_paused = false;
    }
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.list_served_terms(), terms);
}

#[test]
fn reject_no_write_when_every_sync_becomes_slow() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    let mut writes = Vec::new();
    for sync_latency in [STEP, SLOW_SYNC_LATENCY] {
        NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].conditions.sync_latency = sync_latency);
        for _ in 0..2000 {
            let keys = [0, 1].map(|offset| format!("key-{}", writes.len() + offset));
            writes.extend(keys.map(|key| cluster.submit_put(leader, SHARD, &key, 1)));
            cluster.run_step();
        }
    }
    writes.into_iter().for_each(|write| cluster.wait_for_commit(write));
}

#[test]
fn return_no_leader_while_syncs_are_congested() {
    let (mut cluster, [returning, successor, _]) = Cluster::start();
    cluster[returning].power_off();
    cluster.wait_for_failover(SHARD, returning);
    // Too fast to count as a slow disk.
    NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].conditions.sync_latency = 120 * MILLISECOND);
    cluster[returning].power_on();
    cluster.write_for(50 * MILLISECOND, 8 * SECOND);
    assert_eq!(cluster.find_leader(SHARD), Some(successor));
    NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].conditions.sync_latency = STEP);
    cluster.wait_until("the leader returns", |cluster| cluster.find_leader(SHARD) == Some(returning));
}

#[test]
fn move_no_leader_when_its_disk_becomes_slow_shortly_before_the_others() {
    let (mut cluster, nodes @ [leader, ..]) = Cluster::start();
    let terms = cluster.list_served_terms();
    cluster[leader].conditions.sync_latency = SLOW_SYNC_LATENCY;
    for time_ms in (0..4000).step_by(10) {
        if time_ms == 400 {
            nodes
                .into_iter()
                .for_each(|node_id| cluster[node_id].conditions.sync_latency = SLOW_SYNC_LATENCY);
        }
        cluster.submit_put(leader, SHARD, "key", time_ms);
        cluster.run_for(10 * MILLISECOND);
    }
    assert_eq!(cluster.list_served_terms(), terms);
}
