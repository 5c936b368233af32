//! Delay costs latency and never availability. Loss and pauses move a leader once.

use std::cell::RefCell;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zonemeta_protocol::{NodeId, Rejection, Reply, RequestBody, ShardRequest};

use crate::harness::*;
use crate::standbys::{Outage, start_with_standbys};

const ROUND_TRIP: Duration = Duration::from_millis(600);
/// Frames on a delayed path wait for an interval in each direction. A second round trip would exceed this.
const MAX_LATENCY: Duration = Duration::from_millis(750);

/// Returns a cluster whose leaders have no lease, because the round trip is too long.
fn start_without_leases() -> (Cluster, [NodeId; 3]) {
    let (mut cluster, nodes) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    cluster.network.delay = ROUND_TRIP / 2;
    cluster.run_for(4 * SECOND);
    assert!(!cluster.find_replica(nodes[0], SHARD).unwrap().has_lease);
    (cluster, nodes)
}

pub fn lose_heartbeats(
    cluster: &mut Cluster,
    probability: f64,
    is_selected: impl Fn(&Header) -> bool + 'static,
) {
    let rng = RefCell::new(SmallRng::seed_from_u64(1));
    cluster.network.hold_packets(move |header| {
        header.kind == Kind::NodeHeartbeat && is_selected(header) && rng.borrow_mut().random_bool(probability)
    });
}

#[test]
fn keep_leaders_when_round_trip_jumps() {
    for round_trip_ms in [300, 450, 600, 1500] {
        let (mut cluster, _) = Cluster::start_with(0, |settings| settings.shards_per_node = 2);
        let terms = cluster.list_served_terms();
        cluster.network.delay = round_trip_ms * MILLISECOND / 2;
        cluster.run_for(SECOND);
        cluster.write_for(200 * MILLISECOND, 8 * SECOND);
        assert_eq!(cluster.list_served_terms(), terms, "at {round_trip_ms} ms");
    }
}

#[test]
fn read_and_write_in_one_round_trip_without_lease() {
    let (mut cluster, _) = start_without_leases();
    let start = cluster.time;
    cluster.put_value(SHARD, "key", 2);
    assert_eq!(cluster.get_value(SHARD, "key"), Some(2));
    assert!(cluster.time - start < 2 * MAX_LATENCY, "took {:?}", cluster.time - start);
}

#[test]
fn confirm_concurrent_reads_with_one_round_that_waits_for_no_sync() {
    let (mut cluster, [leader, successor, third]) = start_without_leases();
    [successor, third].into_iter().for_each(|node_id| cluster[node_id].conditions.sync_latency = SECOND / 2);
    let start = cluster.time;
    cluster.submit_put(leader, SHARD, "other", 1);
    let reads: Vec<_> =
        (0..20).map(|_| cluster.submit_request(leader, SHARD, cluster.build_get(SHARD, "key"))).collect();
    reads.into_iter().for_each(|read| _ = cluster.wait_for_response(read).unwrap());
    assert!(cluster.time - start < MAX_LATENCY, "took {:?}", cluster.time - start);
    assert_eq!(cluster.list_packets(start, |header| header.is_message(SHARD, Kind::ConfirmLeader)).len(), 2);
}

#[test]
fn retransmit_lost_confirmation_round() {
    let (mut cluster, [leader, ..]) = start_without_leases();
    let rule = cluster.network.hold_messages(SHARD, Kind::ConfirmLeader);
    let read = cluster.submit_request(leader, SHARD, cluster.build_get(SHARD, "key"));
    cluster.wait_for_message(SHARD, Kind::ConfirmLeader);
    cluster.network.remove_rule(rule);
    cluster.wait_for_response(read).unwrap();
}

#[test]
fn answer_neither_read_nor_repeated_write_from_round_that_started_earlier() {
    let (mut cluster, [leader, ..]) = start_without_leases();
    let write = ShardRequest::Write(cluster.build_put(SHARD, "key", 2));
    cluster.call_node(leader, SHARD, write.clone()).unwrap();
    let first_read = cluster.submit_request(leader, SHARD, cluster.build_get(SHARD, "key"));
    cluster.wait_for_message(SHARD, Kind::ConfirmLeader);
    cluster.network.hold_messages(SHARD, Kind::ConfirmLeader);
    let second_read = cluster.submit_request(leader, SHARD, cluster.build_get(SHARD, "key"));
    let repeated_write = cluster.submit_request(leader, SHARD, write);
    cluster.wait_for_response(first_read).unwrap();
    assert_eq!(cluster.wait_for_response(second_read), Err(Rejection::NotLeader { leader: None }));
    assert_eq!(cluster.wait_for_response(repeated_write), Err(Rejection::Indeterminate));
}

#[test]
fn fail_over_and_return_leader_without_leases() {
    let (mut cluster, [leader, successor, _]) = start_without_leases();
    let term = cluster.get_term(leader);
    cluster[leader].power_off();
    assert!(cluster.wait_for_failover(SHARD, leader) < 5 * SECOND);
    cluster.put_value(SHARD, "key", 2);
    cluster[leader].power_on();
    cluster.wait_until("the leader returns", |cluster| cluster.find_leader(SHARD) == Some(leader));
    assert_eq!(cluster.get_term(successor), term + 2);
    cluster.assert_acknowledged_values();
}

#[test]
fn move_each_leader_once_from_lossy_node_and_once_back() {
    for probability in [0.2, 0.4, 0.6] {
        let (mut cluster, [lossy, ..]) = Cluster::start_with(0, |settings| settings.shards_per_node = 4);
        let (leader_count, election_count) = (cluster.count_leaders(lossy), cluster.count_elections());
        lose_heartbeats(&mut cluster, probability, move |header| header.has_endpoint(lossy));
        cluster.run_for(2 * SECOND);
        cluster
            .assert_throughout(20 * SECOND, "the lossy node leads nothing", |c| c.count_leaders(lossy) == 0);
        cluster.network.remove_all_rules();
        let return_time = cluster.wait_until("leaders return", |c| c.count_leaders(lossy) == leader_count);
        assert!(return_time > 3 * SECOND, "leaders returned after {return_time:?}");
        assert_eq!(cluster.count_elections() - election_count, 2 * leader_count as u64, "at {probability}");
    }
}

#[test]
fn replace_lossy_leader_soon_after_loss_at_another_node() {
    let (mut cluster, [first, second, _]) = Cluster::start_with(0, |settings| settings.shards_per_node = 4);
    for lossy in [first, second] {
        lose_heartbeats(&mut cluster, 0.4, move |header| header.has_endpoint(lossy));
        cluster.network.hold_packets(|header| header.kind == Kind::TimeoutNow);
        cluster.run_for(2 * SECOND);
        cluster.assert_throughout(SECOND, "the lossy node leads nothing", |c| c.count_leaders(lossy) == 0);
        cluster.network.remove_all_rules();
        cluster.run_for(4 * SECOND);
    }
}

#[test]
fn move_no_leader_while_every_link_is_lossy() {
    let (mut cluster, _) = Cluster::start_with(0, |settings| settings.shards_per_node = 2);
    let terms = cluster.list_served_terms();
    lose_heartbeats(&mut cluster, 0.2, |_| true);
    cluster.write_for(100 * MILLISECOND, 15 * SECOND);
    cluster.network.remove_all_rules();
    cluster.write_for(100 * MILLISECOND, 15 * SECOND);
    assert_eq!(cluster.list_served_terms(), terms);
}

#[test]
fn transfer_each_leader_once_from_congested_node_and_once_back() {
    let (mut cluster, [congested, ..]) = Cluster::start_with(0, |settings| settings.shards_per_node = 4);
    let (start, leader_count, election_count) =
        (cluster.time, cluster.count_leaders(congested), cluster.count_elections());
    (cluster.network.delay, cluster.network.delayed_node) = (100 * MILLISECOND, Some(congested));
    cluster.write_for(100 * MILLISECOND, 4 * SECOND);
    cluster.assert_throughout(15 * SECOND, "the node leads nothing", |c| c.count_leaders(congested) == 0);
    cluster.network.delay = Duration::ZERO;
    cluster.write_until(100 * MILLISECOND, |cluster| cluster.count_leaders(congested) == leader_count);
    assert_eq!(cluster.count_elections() - election_count, 2 * leader_count as u64);
    assert!(cluster.list_packets(start, |header| header.kind == Kind::PreVote).is_empty());
}

#[test]
fn keep_lossy_leader_and_name_it_while_third_voter_is_down() {
    let (mut cluster, [leader, follower, third]) = Cluster::start();
    cluster[third].power_off();
    cluster.run_for(3 * SECOND);
    let term = cluster.get_term(leader);
    lose_heartbeats(&mut cluster, 0.2, |_| true);
    for value in 0..100 {
        cluster.run_for(100 * MILLISECOND);
        let write = cluster.submit_put(leader, SHARD, "key", value);
        cluster.wait_for_commit(write);
        let result = cluster.call_node(follower, SHARD, cluster.build_get(SHARD, "key"));
        assert_eq!(result, Err(Rejection::NotLeader { leader: Some(leader) }));
    }
    assert_eq!(cluster.get_term(follower), term);
}

#[test]
fn move_no_leader_after_one_burst_of_delayed_packets() {
    let (mut cluster, [leader, ..]) = Cluster::start_with(0, |settings| settings.shards_per_node = 4);
    cluster.run_for(3 * SECOND);
    let terms = cluster.list_served_terms();
    let stall = cluster.network.hold_packets(move |header| header.to == leader);
    cluster.run_for(330 * MILLISECOND);
    cluster.network.release_packets(stall);
    cluster.network.remove_rule(stall);
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.list_served_terms(), terms);
}

/// Pauses the node for 800 ms of every 8 s.
fn pause_repeatedly(cluster: &mut Cluster, node_id: NodeId) {
    for _ in 0..6 {
        cluster[node_id].conditions.is_paused = true;
        cluster.run_for(800 * MILLISECOND);
        cluster[node_id].conditions.is_paused = false;
        cluster.run_for(7200 * MILLISECOND);
    }
}

#[test]
fn stop_returning_leaders_to_node_that_pauses_repeatedly() {
    let (mut cluster, [leader, successor, _]) = Cluster::start();
    let term = cluster.get_term(leader);
    pause_repeatedly(&mut cluster, leader);
    assert_eq!((cluster.find_leader(SHARD), cluster.get_term(successor)), (Some(successor), term + 3));
}

#[test]
fn elect_nobody_when_one_of_two_survivors_pauses() {
    let (mut cluster, [first, _, third]) = Cluster::start_with(0, |settings| settings.shards_per_node = 4);
    cluster[third].power_off();
    cluster.run_for(2 * SECOND);
    let terms = cluster.list_served_terms();
    pause_repeatedly(&mut cluster, first);
    assert_eq!(cluster.list_served_terms(), terms);
}

/// Delays the workers' frames to `node_ids` by 0.8 to 0.9 s for 5 s, while every shard takes writes.
fn queue_frames(cluster: &mut Cluster, node_ids: &[NodeId]) {
    let mut rules = std::collections::VecDeque::new();
    for value in 0..50 {
        let (node_ids, start, interval) = (node_ids.to_vec(), cluster.time, 100 * MILLISECOND);
        rules.push_back(cluster.network.hold_packets(move |header| {
            node_ids.contains(&header.to)
                && !matches!(header.kind, Kind::NodeHeartbeat | Kind::Keepalive)
                && (start + STEP..=start + interval).contains(&header.sent_at)
        }));
        for shard in &cluster.get_map().shards {
            cluster.submit_put(shard.nodes[0], shard.id, "pending", value);
        }
        cluster.run_for(interval);
        if let Some(rule) = rules.pop_front_if(|_| value >= 8)
            && !cluster.network.get_packets(rule).is_empty()
        {
            cluster.network.release_packets(rule);
        }
    }
}

#[test]
fn move_leaders_from_node_behind_standing_queue() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    queue_frames(&mut cluster, &[leader]);
    assert!(cluster.find_leader(SHARD).is_some_and(|node_id| node_id != leader));
}

#[test]
fn move_no_leader_while_every_node_is_behind_standing_queue() {
    let (mut cluster, nodes) = Cluster::start();
    let terms = cluster.list_served_terms();
    queue_frames(&mut cluster, &nodes);
    cluster.network.remove_all_rules();
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.list_served_terms(), terms);
}

/// Without its standbys, the shard would need the lossy voter for every commit.
#[test]
fn keep_standby_that_only_a_lossy_leader_does_not_hear() {
    for (standby_delay, loss_duration) in [(600 * MILLISECOND, Duration::ZERO), (3 * SECOND, 5 * SECOND)] {
        let Outage { mut cluster, leader, follower, standbys, .. } =
            start_with_standbys(|settings| settings.replication.standby_delay = standby_delay);
        cluster.network.hold_packets(|header| header.kind == Kind::PreVote);
        if !loss_duration.is_zero() {
            lose_heartbeats(&mut cluster, 0.3, move |header| header.has_endpoint(leader));
            cluster.run_for(loss_duration);
        }
        cluster.network.cut_link(leader, standbys[1]);
        let has_standbys = |c: &Cluster| c.find_replica(follower, SHARD).unwrap().standbys.len() == 2;
        cluster.assert_throughout(700 * MILLISECOND + loss_duration, "the standbys stay", has_standbys);
    }
}

/// Holds the frames from each of `followers` to `leader`, until their probes are late. The result releases them.
fn hold_frames_to_leader(
    cluster: &mut Cluster,
    leader: NodeId,
    followers: Vec<NodeId>,
) -> impl FnOnce(&mut Cluster) + use<> {
    let rule = cluster.network.hold_packets(move |header| {
        followers.contains(&header.from)
            && header.to == leader
            && !matches!(header.kind, Kind::NodeHeartbeat | Kind::Keepalive)
    });
    cluster.submit_put(leader, SHARD, "pending", 1);
    cluster.run_for(1200 * MILLISECOND);
    move |cluster| {
        cluster.network.release_packets(rule);
        cluster.network.remove_rule(rule);
    }
}

/// A single late link makes neither of its ends lossy, so the leader stays. The client may reach only this follower.
#[test]
fn relay_through_other_follower_while_link_to_leader_is_late() {
    let (mut cluster, [leader, follower, _]) = Cluster::start();
    let release_frames = hold_frames_to_leader(&mut cluster, leader, vec![follower]);
    let get = RequestBody::Relay(SHARD, cluster.build_get(SHARD, "key").into());
    let request_id = cluster.submit_body(follower, get.clone());
    cluster.run_for(50 * MILLISECOND);
    assert!(cluster.has_response(request_id));
    assert_eq!(cluster.wait_for_response(request_id), Ok(Reply::Record(None)));
    release_frames(&mut cluster);
    cluster.run_for(4 * SECOND);
    let start = cluster.time;
    assert_eq!(cluster.call_worker(follower, get), Ok(Reply::Record(None)));
    assert_eq!(cluster.list_packets(start, |header| header.kind == Kind::Relay).len(), 2);
}

#[test]
fn relay_over_late_link_if_other_follower_is_down_or_late_too() {
    for (is_third_down, expected_frame_count) in [(true, 2), (false, 4)] {
        let (mut cluster, [leader, follower, third]) = Cluster::start();
        if is_third_down {
            cluster[third].power_off();
            cluster.run_for(SECOND);
        }
        let release_frames = hold_frames_to_leader(&mut cluster, leader, vec![follower, third]);
        let (start, get) = (cluster.time, RequestBody::Relay(SHARD, cluster.build_get(SHARD, "key").into()));
        let request_id = cluster.submit_body(follower, get);
        cluster.run_for(10 * MILLISECOND);
        assert!(!cluster.has_response(request_id), "is_third_down={is_third_down}");
        release_frames(&mut cluster);
        assert_eq!(cluster.wait_for_response(request_id), Ok(Reply::Record(None)));
        let frames = cluster.list_packets(start, |header| header.kind == Kind::Relay);
        assert_eq!(frames.len(), expected_frame_count);
    }
}

#[test]
fn end_lost_transfer_soon_after_round_trip_recovers() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    cluster.network.delay = 1400 * MILLISECOND;
    cluster.run_for(20 * SECOND);
    let rule = cluster.network.hold_messages(SHARD, Kind::TimeoutNow);
    cluster[leader].start_drain();
    cluster.wait_for_message(SHARD, Kind::TimeoutNow);
    cluster.network.remove_rule(rule);
    cluster.network.delay = Duration::ZERO;
    let start = cluster.time;
    cluster.wait_for_message(SHARD, Kind::PreVote);
    // The timeout at the earlier round trip is 5.8 s.
    assert!(cluster.time - start < 4 * SECOND, "stepped down after {:?}", cluster.time - start);
    cluster.assert_acknowledged_values();
}
