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
fn rule_1_retries_campaigns_with_jitter() {
    let (mut cluster, [leader, successor, _]) = Cluster::start();
    let rule = cluster.network.hold_messages(SHARD, Kind::PreVote);
    cluster[leader].power_off();
    cluster.run_for(4 * SECOND);
    // The backoff has reached its limit, so only jitter varies the intervals.
    let start = cluster.time;
    cluster.run_for(8 * SECOND);
    let requests = cluster.list_packets(start, |header| {
        header.is_message(SHARD, Kind::PreVote) && header.from == successor && header.to == leader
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
