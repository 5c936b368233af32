//! Frames that wait in a queue which heartbeats do not share. A retry must not outdate the attempt before it.

use std::time::Duration;

use zonemeta_protocol::NodeId;

use crate::harness::*;
use crate::standbys::{Outage, assert_writable_within, list_standbys, start_outage, start_with_standbys};
use crate::tails::start_with_incomplete_node;

/// Raises the delay from `first` to `second`, and the one back, slowly enough that no gap between frames is a failure.
pub fn delay_frames(cluster: &mut Cluster, [first, second]: [NodeId; 2], delays: [Duration; 2]) {
    for step in 1..=4 {
        let links = [(first, second), (second, first)];
        cluster.network.frame_delays.extend(links.into_iter().zip(delays.map(|delay| delay * step / 4)));
        cluster.run_for(SECOND);
    }
}

#[test]
fn elect_in_one_term_and_keep_leader_while_frames_are_delayed() {
    for (seed, delays_ms) in
        (0..).zip([[300, 300], [1500, 0], [0, 1500], [2000, 0], [0, 2000], [1000, 1000], [2000, 2000]])
    {
        let (mut cluster, [leader, successor, third]) = Cluster::start_with(seed, |_| ());
        cluster.put_value(SHARD, "key", 1);
        let (term, delays) = (cluster.get_term(leader), delays_ms.map(Duration::from_millis));
        delay_frames(&mut cluster, [successor, third], delays);
        cluster[leader].power_off();
        // The pre-vote, the vote and the first commit.
        let (failover_time, max_time) =
            (cluster.wait_for_failover(SHARD, leader), SECOND + 3 * (delays[0] + delays[1]));
        assert!(failover_time < max_time, "failover_time={failover_time:?}, delays_ms={delays_ms:?}");
        cluster.write_for(500 * MILLISECOND, 15 * SECOND);
        assert_eq!(cluster.get_value(SHARD, "key"), Some(1));
        assert_eq!(
            [successor, third].map(|id| cluster.get_term(id)),
            [term + 1; 2],
            "delays_ms={delays_ms:?}"
        );
    }
}

#[test]
fn elect_in_one_term_with_standbys_while_frames_are_delayed() {
    let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(|_| ());
    let term = cluster.get_term(leader);
    delay_frames(&mut cluster, [follower, standbys[0]], [SECOND, SECOND]);
    delay_frames(&mut cluster, [follower, standbys[1]], [Duration::ZERO, 300 * MILLISECOND]);
    cluster[leader].power_off();
    let failover_time = cluster.wait_for_failover(SHARD, leader);
    assert!(failover_time < 8 * SECOND, "failover_time={failover_time:?}");
    assert_eq!(cluster.get_term(follower), term + 1);
    assert_writable_within(&mut cluster, 8 * SECOND, 2);
}

#[test]
fn count_vote_whose_sync_outlasts_the_campaign_timeout() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let term = cluster.get_term(leader);
    // The candidate learns of the slow sync from heartbeats, too late.
    cluster[leader].power_off();
    cluster.wait_for_message(SHARD, Kind::PreVoteResponse);
    cluster[third].conditions.sync_latency = 700 * MILLISECOND;
    cluster.network.hold_packets(move |header| header.from == third && header.kind == Kind::PreVote);
    cluster.wait_for_failover(SHARD, leader);
    assert_eq!(cluster.get_term(successor), term + 1);
}

#[test]
fn enter_next_term_after_lost_vote() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let term = cluster.get_term(leader);
    cluster.network.hold_packets(move |header| header.from == third && header.kind == Kind::PreVote);
    let rule = cluster.network.hold_messages(SHARD, Kind::VoteResponse);
    cluster[leader].power_off();
    cluster.wait_for_message(SHARD, Kind::VoteResponse);
    cluster.network.remove_rule(rule);
    assert!(cluster.wait_for_failover(SHARD, leader) < 300 * MILLISECOND);
    assert_eq!(cluster.get_term(successor), term + 2);
}

#[test]
fn back_off_to_seconds_while_every_term_fails() {
    let (mut cluster, [leader, successor, _]) = Cluster::start();
    cluster.network.hold_messages(SHARD, Kind::VoteResponse);
    cluster[leader].power_off();
    cluster.run_for(10 * SECOND);
    let term = cluster.get_term(successor);
    cluster.run_for(12 * SECOND);
    assert!(
        cluster.get_term(successor) - term <= 4,
        "the term rose from {term} to {}",
        cluster.get_term(successor)
    );
}

#[test]
fn keep_backoff_while_a_node_outside_the_shard_flaps() {
    let (mut cluster, [leader, successor, third]) =
        Cluster::start_with(0, |settings| settings.shards_per_node = 2);
    let outsider = cluster.add_node(leader);
    let other_shard = cluster.get_map().shards.iter().map(|shard| shard.id).find(|&id| id != SHARD).unwrap();
    crate::moves::start_move(&mut cluster, other_shard, leader, outsider);
    crate::moves::wait_for_move(&mut cluster, other_shard, leader, outsider);
    cluster.network.hold_messages(SHARD, Kind::PreVote);
    cluster[leader].power_off();
    cluster.run_for(3 * SECOND);
    let start = cluster.time;
    for _ in 0..4 {
        let rule = cluster.network.isolate_node(outsider);
        cluster.run_for(1300 * MILLISECOND);
        cluster.network.remove_rule(rule);
        cluster.run_for(300 * MILLISECOND);
    }
    let requests = cluster.list_packets(start, |header| {
        header.is_message(SHARD, Kind::PreVote) && header.from == successor && header.to == third
    });
    assert!(requests.len() <= 8, "{} pre-votes in 6.4 s", requests.len());
}

#[test]
fn add_standby_with_late_answers_to_shard_under_load() {
    for (sync_latency, frame_delay) in [(200 * MILLISECOND, Duration::ZERO), (STEP, SECOND)] {
        let Outage { mut cluster, leader, standbys, .. } = start_outage(|_| ());
        cluster[standbys[1]].conditions.sync_latency = sync_latency;
        cluster.network.frame_delays.insert((standbys[1], leader), frame_delay);
        cluster.write_for(50 * MILLISECOND, 12 * SECOND);
        assert_eq!(list_standbys(&cluster).len(), 2, "sync_latency={sync_latency:?}");
    }
}

#[test]
fn back_off_unanswered_rounds_and_standby_appends() {
    let Outage { mut cluster, leader, follower, standbys, .. } = start_outage(|_| ());
    cluster.network.hold_messages(SHARD, Kind::StandbyResponse);
    cluster.wait_for_message(SHARD, Kind::StandbyAppend);
    cluster.network.hold_messages(SHARD, Kind::LeaderConfirmed);
    let start = cluster.time;
    cluster.submit_request(leader, SHARD, cluster.build_get(SHARD, "key"));
    cluster.run_for(6 * SECOND);
    for (kind, to) in [(Kind::StandbyAppend, standbys[1]), (Kind::ConfirmLeader, follower)] {
        let packets = cluster.list_packets(start, |header| header.is_message(SHARD, kind) && header.to == to);
        assert!((3..10).contains(&packets.len()), "{} messages of kind {kind:?}", packets.len());
    }
}

#[test]
fn repeat_few_tail_messages_while_frames_are_delayed() {
    let (mut cluster, [leader, successor, third]) = start_with_incomplete_node();
    delay_frames(&mut cluster, [leader, third], [SECOND, SECOND]);
    let start = cluster.time;
    cluster[successor].power_off();
    assert_writable_within(&mut cluster, 8 * SECOND, 1);
    let grants =
        cluster.list_packets(start, |header| header.is_message(SHARD, Kind::Tail) && header.to == third);
    assert!((1..=6).contains(&grants.len()), "{} grants", grants.len());
}

#[test]
fn campaign_within_seconds_after_a_long_stall_of_an_idle_disk() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster[third].conditions.sync_latency = 8 * SECOND;
    cluster.put_value(SHARD, "key", 1);
    cluster[third].conditions.sync_latency = STEP;
    cluster.run_for(12 * SECOND);
    cluster.network.hold_packets(move |header| header.from == successor && header.kind == Kind::PreVote);
    cluster[leader].power_off();
    let failover_time = cluster.wait_for_failover(SHARD, leader);
    assert!(failover_time < 6 * SECOND, "failover_time={failover_time:?}");
}

#[test]
fn back_off_unanswered_rollback_queries() {
    let (mut cluster, [leader, _, third]) = Cluster::start();
    let rule =
        cluster.network.hold_packets(move |header| header.kind == Kind::Rollback && header.to == third);
    cluster[third].cycle_power();
    let start = cluster.time;
    cluster.run_for(7 * SECOND);
    let queries = cluster.list_packets(start, |header| {
        header.is_message(SHARD, Kind::Rollback) && (header.from, header.to) == (third, leader)
    });
    assert!((3..10).contains(&queries.len()), "{} queries", queries.len());
    cluster.network.remove_rule(rule);
    cluster.assert_recovery();
}
