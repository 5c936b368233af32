//! A node that loses packets, is throttled or is drained is a worse choice, but still does its work.

use std::time::Duration;

use zonemeta_protocol::{Directives, NodeId, ShardId};

use crate::harness::*;
use crate::moves::{move_to_new_node, start_move};
use crate::slow_networks::lose_heartbeats;
use crate::standbys::{Outage, assert_writable_within, list_standbys, start_outage, wait_for_standbys};

/// Returns once the only other voter has ended its support for the leader, long before standbys are due.
fn start_with_unsupported_leader(prepare: impl Fn(&mut Cluster, NodeId)) -> Outage {
    let (mut cluster, [leader, follower, absent]) = Cluster::start();
    // With a healthy peer, the follower can tell that the loss is not its own.
    let standbys = [(leader, ShardId(2)), (follower, ShardId(3))]
        .map(|(node_id, shard_id)| move_to_new_node(&mut cluster, shard_id, node_id));
    cluster.put_values(SHARD, 5, 1);
    cluster[absent].power_off();
    cluster.run_for(SECOND);
    prepare(&mut cluster, follower);
    lose_heartbeats(&mut cluster, 0.2, move |header| header.has_endpoint(leader));
    cluster.wait_until("the leader has lost its support", |cluster| {
        let view = cluster[follower].get_node().unwrap().liveness.get_view();
        view.find_live_peer(leader).is_some_and(|peer| peer.granted_epoch.is_none())
    });
    Outage { cluster, leader, follower, absent, standbys }
}

#[test]
fn protect_shard_of_lossy_leader_during_outage() {
    let Outage { mut cluster, leader, standbys, .. } = start_with_unsupported_leader(|_, _| ());
    wait_for_standbys(&mut cluster, standbys.into());
    cluster[leader].power_off();
    assert_writable_within(&mut cluster, 3 * SECOND, 2);
}

#[test]
fn transfer_from_lossy_leader_to_the_only_other_voter() {
    let Outage { mut cluster, leader, follower, .. } = start_with_unsupported_leader(|_, _| ());
    let term = cluster.get_term(leader);
    cluster.run_for(4 * SECOND);
    assert_eq!((cluster.find_leader(SHARD), cluster.get_term(follower)), (Some(follower), term + 1));
}

#[test]
fn serve_and_add_standbys_without_support_while_no_voter_is_a_better_leader() {
    let Outage { mut cluster, leader, standbys, .. } = start_with_unsupported_leader(|cluster, follower| {
        // The source of a move ranks below a lossy voter.
        let target = cluster.add_node(follower);
        cluster[target].power_off();
        start_move(cluster, SHARD, follower, target);
        cluster.network.hold_messages(SHARD, Kind::PreVote);
    });
    cluster.run_for(100 * MILLISECOND);
    cluster.assert_throughout(2 * SECOND, "the leader serves without a lease", |cluster| {
        cluster.find_replica(leader, SHARD).is_some_and(|status| status.is_serving && !status.has_lease)
    });
    wait_for_standbys(&mut cluster, standbys.into());
    assert_eq!(cluster.find_leader(SHARD), Some(leader));
}

#[test]
fn replace_throttled_leader_without_its_help() {
    let (mut cluster, [throttled, ..]) = Cluster::start_with(0, |settings| settings.shards_per_node = 4);
    cluster.network.hold_packets(|header| header.kind == Kind::TimeoutNow);
    cluster.network.hold_packets(|header| header.kind == Kind::Release);
    cluster.network.delayed_node = Some(throttled);
    // A sudden rise would be a failure.
    for step in 1..=10 {
        cluster.network.delay = step * 50 * MILLISECOND;
        cluster.run_for(200 * MILLISECOND);
    }
    cluster.run_for(2 * SECOND);
    let map = cluster.get_map();
    cluster.assert_throughout(10 * SECOND, "every shard has another leader", |cluster| {
        map.iter_groups().all(|group| cluster.find_leader(group.id).is_some_and(|id| id != throttled))
    });
}

#[test]
fn send_fewer_heartbeats_the_longer_the_queue_is() {
    let (mut cluster, [node_id, ..]) = Cluster::start();
    cluster.network.delayed_node = Some(node_id);
    let mut counts = Vec::new();
    // At the last delay, every peer is down.
    for delay_ms in [0, 600, 1500, 2500] {
        cluster.network.delay = Duration::from_millis(delay_ms);
        cluster.run_for(8 * SECOND);
        let start = cluster.time;
        cluster.run_for(4 * SECOND);
        let heartbeats = cluster.list_packets(start, |header| header.kind == Kind::NodeHeartbeat);
        counts.push(
            [|header: &Header| header.from, |header: &Header| header.to].map(|get_endpoint| {
                heartbeats.iter().filter(|header| get_endpoint(header) == node_id).count()
            }),
        );
    }
    for direction in 0..2 {
        assert!(
            counts.is_sorted_by(|shorter, longer| shorter[direction] + 2 >= longer[direction]),
            "{counts:?}"
        );
        assert!(counts[3][direction] < counts[0][direction] / 6, "{counts:?}");
    }
    cluster.network.delay = Duration::ZERO;
    cluster.run_for(SECOND);
    cluster.assert_throughout(SECOND, "skipped rounds are no loss", |cluster| {
        NODE_IDS.iter().all(|&id| !cluster[id].get_node().unwrap().liveness.get_view().is_lossy)
    });
}

#[test]
fn send_fewer_heartbeats_before_an_echo_has_crossed_a_growing_queue() {
    let (mut cluster, [node_id, ..]) = Cluster::start();
    // The network delivers a tenth of the heartbeats, so the first echo of one from this time on takes 5 s.
    let queue = cluster.network.hold_packets(|header| header.kind == Kind::NodeHeartbeat);
    let start = cluster.time;
    for _ in 0..80 {
        cluster.run_for(50 * MILLISECOND);
        cluster.network.release_packets_until(queue, start + (cluster.time - start) / 10);
    }
    let heartbeats = cluster.list_packets(start + 3 * SECOND, |header| {
        header.kind == Kind::NodeHeartbeat && header.from == node_id
    });
    assert!(
        heartbeats.len() <= 10,
        "heartbeat_count={}; expected a quarter of the usual 40",
        heartbeats.len()
    );
}

fn announce_drained_nodes(cluster: &mut Cluster, drained_nodes: &[NodeId]) {
    for node_id in cluster.list_node_ids() {
        let is_drained = drained_nodes.contains(&node_id);
        cluster.send_directives(
            node_id,
            Directives { is_drained, drained_nodes: drained_nodes.into(), ..Default::default() },
        );
    }
}

#[test]
fn place_standby_on_drained_node_only_if_its_zone_has_no_other() {
    for neighbor_count in [2, 3] {
        let (mut cluster, [voter, other, _]) = Cluster::start_with(0, |settings| settings.worker_count = 1);
        let neighbors = Vec::from_iter((0..neighbor_count).map(|_| cluster.add_node(voter)));
        cluster.put_values(SHARD, 5, 1);
        announce_drained_nodes(&mut cluster, &neighbors[..1]);
        cluster[voter].power_off();
        cluster.run_for(4 * SECOND);
        assert_eq!(list_standbys(&cluster).contains(&neighbors[0]), neighbor_count == 2);
        cluster[other].power_off();
        assert_writable_within(&mut cluster, 2 * SECOND, 2);
    }
}

#[test]
fn place_standby_on_lossy_node_if_its_zone_has_no_other() {
    let Outage { mut cluster, leader, standbys, .. } =
        start_outage(|settings| settings.replication.standby_delay = 3 * SECOND);
    // It counts as lossy only once it is a peer, so the first standbys must wait.
    let rule = cluster.network.hold_packets(move |header| header.has_endpoint(standbys[0]));
    lose_heartbeats(&mut cluster, 0.2, move |header| header.has_endpoint(standbys[1]));
    cluster.run_for(8 * SECOND);
    cluster.network.remove_rule(rule);
    cluster.run_for(2 * SECOND);
    assert_eq!(list_standbys(&cluster).len(), 2);
    cluster[leader].power_off();
    assert_writable_within(&mut cluster, 3 * SECOND, 2);
}

#[test]
fn place_standbys_in_the_zone_of_a_voter_that_only_exchanges_heartbeats() {
    let (mut cluster, [leader, _, voter]) = Cluster::start();
    let neighbors = [(); 2].map(|()| cluster.add_node(voter));
    cluster
        .network
        .hold_packets(move |header| header.has_endpoint(voter) && header.kind != Kind::NodeHeartbeat);
    // Unanswered probes make the voter lossy.
    cluster.submit_put(voter, SHARD, "pending", 1);
    cluster.run_for(8 * SECOND);
    assert_eq!(list_standbys(&cluster), neighbors);
    cluster[leader].power_off();
    assert_writable_within(&mut cluster, 2 * SECOND, 2);
}
