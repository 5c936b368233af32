//! Who campaigns, and when.

use std::collections::BTreeSet;

use zonemeta_protocol::ShardId;

use crate::harness::*;

#[test]
fn rule_1_elects_each_successor_within_one_second() {
    for (seed, failed_node) in (0..6).zip(NODE_IDS.into_iter().cycle()) {
        let (mut cluster, _) = Cluster::start_with(seed, |settings| settings.shards_per_node = 4);
        cluster.put_value(SHARD, "key", 1);
        cluster.run_for(9 * seed as u32 * MILLISECOND);
        let start = cluster.time;
        cluster[failed_node].power_off();
        let map = cluster.get_map();
        let election_count = cluster.count_elections();
        for group in map.iter_groups() {
            let leader = cluster.wait_for_leader(group.id);
            assert_eq!(Some(leader), group.get_successor(Some(failed_node)), "shard {}", group.id);
        }
        cluster.assert_acknowledged_values();
        map.shards.iter().for_each(|shard| cluster.put_value(shard.id, "key", 2));
        assert!(cluster.time - start < SECOND, "the failover took {:?}", cluster.time - start);
        let failed_leader_count = map.iter_groups().filter(|group| group.nodes[0] == failed_node).count();
        assert_eq!(cluster.count_elections() - election_count, failed_leader_count as u64);
    }
}

#[test]
fn rule_1_elects_third_voter_when_successor_cannot_campaign() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.network.hold_packets(move |header| header.from == successor && header.kind == Kind::PreVote);
    cluster[leader].power_off();
    assert!(cluster.wait_for_failover(SHARD, leader) < SECOND);
    assert_eq!(cluster.find_leader(SHARD), Some(third));
}

#[test]
fn split_no_vote_when_successor_detects_failure_last() {
    for delay_ms in [200, 400, 700] {
        let (mut cluster, [leader, successor, third]) = Cluster::start();
        let start = cluster.time;
        cluster.network.cut_link(leader, third);
        cluster.run_for(delay_ms * MILLISECOND);
        cluster[leader].power_off();
        assert!(cluster.wait_for_failover(SHARD, leader) < 600 * MILLISECOND, "delay_ms={delay_ms}");
        let votes = cluster.list_packets(start, |header| header.is_message(SHARD, Kind::Vote));
        assert!(votes.iter().all(|header| header.from == successor), "{votes:?}");
    }
}

#[test]
fn rule_1_retries_campaigns_with_jitter() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let rule = cluster.network.hold_messages(SHARD, Kind::PreVote);
    cluster[leader].power_off();
    cluster.run_for(4 * SECOND);
    // The backoff has reached its limit, so only jitter varies the intervals.
    let start = cluster.time;
    cluster.run_for(8 * SECOND);
    let requests = cluster.list_packets(start, |header| {
        header.is_message(SHARD, Kind::PreVote) && header.from == successor && header.to == third
    });
    let intervals: BTreeSet<_> = requests.windows(2).map(|pair| pair[1].sent_at - pair[0].sent_at).collect();
    assert!(intervals.len() > 2, "the intervals are {intervals:?}");
    cluster.network.remove_rule(rule);
    assert!(cluster.wait_for_failover(SHARD, leader) < 2 * SECOND);
}

#[test]
fn rule_1_keeps_leader_and_term_while_one_follower_campaigns() {
    let (mut cluster, [leader, successor, _]) = Cluster::start();
    let (start, term) = (cluster.time, cluster.get_term(leader));
    let rule = cluster.network.cut_link(leader, successor);
    cluster.assert_throughout(3 * SECOND, "the leader serves", |c| c.find_leader(SHARD) == Some(leader));
    cluster.network.remove_rule(rule);
    cluster.assert_throughout(2 * SECOND, "the leader serves", |c| c.find_leader(SHARD) == Some(leader));
    assert_eq!(NODE_IDS.map(|node_id| cluster.get_term(node_id)), [term; 3]);
    assert!(!cluster.list_packets(start, |header| header.is_message(SHARD, Kind::PreVote)).is_empty());
}

#[test]
fn rule_1_releases_followers_despite_lost_releases() {
    let (mut cluster, [preferred, successor, _]) = Cluster::start();
    cluster.network.hold_messages(SHARD, Kind::TimeoutNow);
    let lost_releases = cluster.network.hold_messages(SHARD, Kind::Release);
    cluster[preferred].cycle_power();
    cluster.wait_for_failover(SHARD, preferred);
    // The transfer times out, so the leader steps down while its node keeps all support.
    cluster.wait_for_message(SHARD, Kind::TimeoutNow);
    let term = cluster.get_term(successor);
    cluster.assert_throughout(2 * SECOND, "bound followers elect nobody", |c| c.find_leader(SHARD).is_none());
    cluster.network.remove_rule(lost_releases);
    let leader = cluster.wait_for_leader(SHARD);
    assert!(cluster.get_term(leader) > term);
    cluster.assert_recovery();
}

#[test]
fn rule_1_rebinds_followers_after_epoch_change() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    let term = cluster.get_term(leader);
    cluster.network.hold_messages(SHARD, Kind::PreVote);
    let isolation = cluster.network.isolate_node(leader);
    cluster.run_for(SECOND);
    assert_eq!(cluster.find_leader(SHARD), None);
    cluster.network.remove_rule(isolation);
    assert_eq!(cluster.wait_for_leader(SHARD), leader);
    assert_eq!(cluster.get_term(leader), term);
    cluster.put_value(SHARD, "key", 1);
}

#[test]
fn elect_idle_follower_that_alone_has_latest_write() {
    for lagging_index in [1, 2] {
        let (mut cluster, nodes) = Cluster::start();
        cluster.is_waiving_nodes = true;
        let (leader, lagging, current) = (nodes[0], nodes[lagging_index], nodes[3 - lagging_index]);
        let isolation = cluster.network.isolate_node(lagging);
        cluster.put_value(SHARD, "key", 1);
        cluster.run_for(5 * SECOND);
        cluster.network.remove_rule(isolation);
        cluster.network.isolate_node(leader);
        assert!(cluster.wait_for_failover(SHARD, leader) < SECOND);
        assert_eq!(cluster.find_leader(SHARD), Some(current));
        cluster.assert_acknowledged_values();
        cluster.assert_recovery();
    }
}

#[test]
fn fail_over_from_leader_that_only_sends_or_only_receives() {
    for is_inbound_lost in [false, true] {
        let (mut cluster, [leader, ..]) = Cluster::start();
        cluster
            .network
            .hold_packets(move |header| leader == if is_inbound_lost { header.to } else { header.from });
        assert!(cluster.wait_for_failover(SHARD, leader) < SECOND);
        cluster.put_value(SHARD, "key", 1);
        cluster.assert_recovery();
    }
}

#[test]
fn fail_over_from_leader_whose_data_connections_fail_while_heartbeats_arrive() {
    for is_inbound_lost in [false, true] {
        let (mut cluster, [leader, ..]) = Cluster::start();
        cluster.network.hold_packets(move |header| {
            header.kind != Kind::NodeHeartbeat
                && leader == if is_inbound_lost { header.to } else { header.from }
        });
        assert!(cluster.wait_for_failover(SHARD, leader) < 3 * SECOND);
        cluster.put_value(SHARD, "key", 1);
        cluster.assert_recovery();
    }
}

#[test]
fn fail_over_from_leader_with_hung_worker() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster[leader].conditions.are_workers_paused = true;
    assert!(cluster.wait_for_failover(SHARD, leader) < 3 * SECOND);
    cluster.put_value(SHARD, "key", 1);
    cluster[leader].conditions.are_workers_paused = false;
    cluster.assert_recovery();
}

#[test]
fn fail_over_without_controller() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster.network.hold_packets(|header| header.shard_id == Some(ShardId::CONTROLLER));
    cluster[leader].power_off();
    assert!(cluster.wait_for_failover(SHARD, leader) < SECOND);
    cluster.put_value(SHARD, "key", 1);
}

#[track_caller]
fn assert_at_most_one_election_per_shard(cluster: &mut Cluster) {
    let terms = cluster.list_served_terms();
    cluster.run_for(4 * SECOND);
    assert!(cluster.write_for(500 * MILLISECOND, 10 * SECOND) < 20 * MILLISECOND);
    let final_terms = cluster.list_served_terms();
    assert!(
        terms.iter().zip(&final_terms).all(|(first, last)| last - first <= 1),
        "{terms:?} {final_terms:?}"
    );
}

#[test]
fn move_each_leader_at_most_once_while_link_between_two_zones_is_faulty() {
    for (from, to) in [(0, 1), (1, 0), (0, 2), (2, 0)] {
        for (is_one_way, is_data_only) in [(false, false), (true, false), (false, true), (true, true)] {
            let (mut cluster, nodes) = Cluster::start_with(0, |settings| settings.shards_per_node = 2);
            let link = (nodes[from], nodes[to]);
            cluster.network.hold_packets(move |header| {
                let is_on_link =
                    (header.from, header.to) == link || (!is_one_way && (header.to, header.from) == link);
                is_on_link && !(is_data_only && header.kind == Kind::NodeHeartbeat)
            });
            assert_at_most_one_election_per_shard(&mut cluster);
        }
    }
}

#[test]
fn move_each_leader_at_most_once_while_worker_is_hung() {
    let (mut cluster, [leader, ..]) = Cluster::start_with(0, |settings| settings.shards_per_node = 2);
    cluster[leader].conditions.are_workers_paused = true;
    assert_at_most_one_election_per_shard(&mut cluster);
}

#[test]
fn elect_leaders_between_two_restarted_nodes_while_third_is_isolated() {
    for (seed, downtime_ms) in (0..).zip([0, 130, 470, 2010]) {
        for [first, isolated, last] in
            [[0, 1, 2], [0, 2, 1], [1, 2, 0]].map(|order| order.map(|i| NODE_IDS[i]))
        {
            let (mut cluster, _) = Cluster::start_with(seed, |settings| settings.shards_per_node = 2);
            cluster.is_waiving_nodes = true;
            let (start, map) = (cluster.time, cluster.get_map());
            for time_ms in 0..=800 + downtime_ms {
                match time_ms {
                    0 => cluster[first].power_off(),
                    150 => _ = cluster.network.isolate_node(isolated),
                    800 => cluster[last].power_off(),
                    _ => {}
                }
                for (node_id, stop_ms) in [(first, 0), (last, 800)] {
                    if time_ms == stop_ms + downtime_ms {
                        cluster[node_id].power_on();
                    }
                }
                let shard_id = map.shards[time_ms as usize % map.shards.len()].id;
                if let Some(leader) = cluster.find_leader(shard_id) {
                    cluster.submit_put(leader, shard_id, "pending", 1);
                }
                cluster.run_step();
            }
            let restart_time = cluster.time;
            // A lease from before the last restart ends meanwhile, and with it the writes in progress.
            cluster.run_for(500 * MILLISECOND);
            cluster.write_for(STEP, STEP);
            assert!(
                cluster.time - restart_time < 1500 * MILLISECOND,
                "writable after {:?}",
                cluster.time - start
            );
            cluster.assert_recovery();
        }
    }
}
