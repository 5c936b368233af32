//! A node that runs but cannot take part in commits is down for its peers, the controller and the operator alike.

use std::time::Duration;

use zonemeta_protocol::{
    ControlRequest, NodeId, Operation, PlacementRequest, Rejection, ReplicaMove, Reply, ShardChange,
    ShardRequest,
};
use zonemeta_storage::memory::EngineFaults;

use crate::harness::*;
use crate::moves::move_to_new_node;

const FAULTS: [fn(&mut Cluster, NodeId); 3] = [hang_log, drop_heartbeats, hang_flushes];

fn hang_log(cluster: &mut Cluster, node_id: NodeId) {
    cluster[node_id].conditions.sync_latency = Duration::MAX;
}

fn drop_heartbeats(cluster: &mut Cluster, node_id: NodeId) {
    cluster.network.hold_packets(move |header| header.to == node_id && header.kind == Kind::NodeHeartbeat);
}

fn hang_flushes(cluster: &mut Cluster, node_id: NodeId) {
    cluster[node_id].disk.set_engine_faults(EngineFaults { write_pressure: 1.5, ..Default::default() });
}

fn is_reported_unreachable(cluster: &Cluster, node_id: NodeId) -> bool {
    let latest = cluster[node_id].operations.iter().rev().find_map(|operation| {
        let Operation::CallShard { request, .. } = operation else { return None };
        let ShardRequest::Control(ControlRequest::Placement(request)) = &**request else { return None };
        let PlacementRequest::Report(report) = &**request else { return None };
        Some(report.is_unreachable)
    });
    latest.expect("the node has sent a report")
}

#[test]
fn serve_after_restart_while_running_peer_is_down() {
    for inject_fault in FAULTS {
        let (mut cluster, [failed, _, third]) = Cluster::start();
        inject_fault(&mut cluster, failed);
        cluster.run_for(8 * SECOND);
        for value in 0..2 {
            cluster.put_value(SHARD, "key", value);
            cluster[third].cycle_power();
            let start_time = cluster.wait_until("the node is ready", |cluster| cluster.is_ready(third));
            assert!(start_time < 1500 * MILLISECOND, "the start took {start_time:?}");
        }
        cluster.assert_acknowledged_values();
    }
}

#[test]
fn keep_waiver_of_running_peer_that_is_down() {
    let (mut cluster, [failed, _, third]) = Cluster::start();
    hang_log(&mut cluster, failed);
    cluster.network.hold_packets(move |header| header.from == failed && header.kind == Kind::Rollback);
    cluster[third].cycle_power();
    cluster.run_for(8 * SECOND);
    assert_eq!(cluster.find_replica(third, SHARD).unwrap().awaited_nodes, [failed]);
    assert_eq!(cluster.send_waiver(third, failed), Ok(Reply::Done));
    cluster.put_value(SHARD, "key", 1);
}

#[test]
fn check_peer_whose_log_hangs_before_link_is_suspended() {
    let (mut cluster, [_, failed, third]) = Cluster::start();
    hang_log(&mut cluster, failed);
    cluster.wait_until("the peer is down", |cluster| {
        cluster[third].get_node().unwrap().liveness.get_view().find_live_peer(failed).is_none()
    });
    cluster[third].cycle_power();
    cluster.put_value(SHARD, "key", 1);
}

#[test]
fn report_node_as_unreachable_and_unready_while_it_is_down() {
    for inject_fault in FAULTS {
        let (mut cluster, nodes @ [failed, ..]) = Cluster::start();
        inject_fault(&mut cluster, failed);
        cluster.run_for(6 * SECOND);
        assert_eq!(nodes.map(|node_id| is_reported_unreachable(&cluster, node_id)), [true, false, false]);
        assert_eq!(nodes.map(|node_id| cluster.is_ready(node_id)), [false, true, true]);
        cluster.put_value(SHARD, "key", 1);
        cluster[failed].conditions.sync_latency = STEP;
        cluster[failed].disk.set_engine_faults(EngineFaults::default());
        cluster.network.remove_all_rules();
        cluster.run_for(2 * SECOND);
        assert!(!is_reported_unreachable(&cluster, failed));
        cluster.assert_recovery();
    }
}

#[test]
fn fail_over_from_leader_with_hung_flushes() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    hang_flushes(&mut cluster, leader);
    let failover_time = cluster.wait_for_failover(SHARD, leader);
    assert!(failover_time < 3500 * MILLISECOND, "the failover took {failover_time:?}");
    cluster.put_value(SHARD, "key", 1);
}

#[test]
fn move_leaders_only_from_node_that_alone_has_write_pressure() {
    let (mut cluster, nodes @ [leader, ..]) = Cluster::start();
    let set_pressure = |cluster: &mut Cluster, node_ids: &[NodeId], write_pressure| {
        for &node_id in node_ids {
            cluster[node_id].disk.set_engine_faults(EngineFaults { write_pressure, ..Default::default() });
        }
    };
    set_pressure(&mut cluster, &nodes, 0.6);
    set_pressure(&mut cluster, &[leader], 0.9);
    cluster.assert_throughout(5 * SECOND, "the leader stays", |c| c.find_leader(SHARD) == Some(leader));
    set_pressure(&mut cluster, &nodes[1..], 0.0);
    cluster.run_for(3 * SECOND);
    set_pressure(&mut cluster, &[leader], 0.6);
    cluster.assert_throughout(15 * SECOND, "the node follows", |c| {
        c.count_leaders(leader) == 0 && c.is_ready(leader)
    });
    set_pressure(&mut cluster, &[leader], 0.0);
    cluster.wait_until("the leader returns", |cluster| cluster.find_leader(SHARD) == Some(leader));
}

/// Selects what a worker's own connections carry. Keepalives may use those of another worker.
fn is_worker_frame(header: &Header) -> bool {
    !matches!(header.kind, Kind::NodeHeartbeat | Kind::Keepalive)
}

#[test]
fn count_node_as_down_while_only_its_heartbeats_and_keepalives_pass() {
    let (mut cluster, [leader, ..]) = Cluster::start_with(0, |settings| settings.worker_count = 2);
    let rule = cluster.network.hold_packets(move |header| header.from == leader && is_worker_frame(header));
    cluster.submit_put(leader, SHARD, "pending", 1);
    let failover_time = cluster.wait_for_failover(SHARD, leader);
    assert!(failover_time < 3 * SECOND, "the failover took {failover_time:?}");
    cluster.run_for(4 * SECOND);
    cluster.assert_throughout(10 * SECOND, "the node is down", |c| {
        !c.is_ready(leader) && is_reported_unreachable(c, leader)
    });
    cluster.put_value(SHARD, "key", 1);
    cluster.network.remove_rule(rule);
    cluster.assert_recovery();
}

/// Delivers the frames for `node_ids` once per `interval`, while every shard takes writes.
fn delay_frames(cluster: &mut Cluster, node_ids: &[NodeId], interval: Duration) {
    let node_ids = node_ids.to_vec();
    let rule =
        cluster.network.hold_packets(move |header| node_ids.contains(&header.to) && is_worker_frame(header));
    for value in 0..4 {
        for shard in &cluster.get_map().shards {
            cluster.submit_put(shard.nodes[0], shard.id, "pending", value);
        }
        cluster.run_for(interval);
        cluster.network.release_packets(rule);
    }
}

#[test]
fn move_leaders_from_node_whose_frames_are_delayed() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    delay_frames(&mut cluster, &[leader], 1800 * MILLISECOND);
    assert!(cluster.find_leader(SHARD).is_some_and(|node_id| node_id != leader));
    cluster.put_value(SHARD, "key", 1);
}

/// Returns the nodes of [`SHARD`]. Its leader has two further peers, for another shard.
fn start_with_four_peers() -> (Cluster, [NodeId; 3]) {
    let (mut cluster, nodes) = Cluster::start();
    let other_id = cluster.get_map().shards.iter().find(|shard| shard.id != SHARD).unwrap().id;
    for &node_id in &nodes[1..] {
        move_to_new_node(&mut cluster, other_id, node_id);
    }
    (cluster, nodes)
}

/// Delivers the frames from `senders` to `receivers` every 1.8 s, while [`SHARD`] takes writes.
fn delay_links(cluster: &mut Cluster, senders: &[NodeId], receivers: &[NodeId]) {
    let (senders, receivers) = (senders.to_vec(), receivers.to_vec());
    let leader = cluster.wait_for_leader(SHARD);
    let rule = cluster.network.hold_packets(move |header| {
        senders.contains(&header.from) && receivers.contains(&header.to) && is_worker_frame(header)
    });
    for value in 0..4 {
        cluster.submit_put(leader, SHARD, "pending", value);
        cluster.run_for(1800 * MILLISECOND);
        cluster.network.release_packets(rule);
    }
}

#[test]
fn move_leader_whose_links_to_both_followers_are_delayed_although_most_links_are_not() {
    let (mut cluster, [leader, followers @ ..]) = start_with_four_peers();
    delay_links(&mut cluster, &followers, &[leader]);
    assert!(cluster.find_leader(SHARD).is_some_and(|node_id| node_id != leader));
    cluster.put_value(SHARD, "key", 1);
}

#[test]
fn keep_leader_while_one_link_or_every_link_of_its_shard_is_delayed() {
    for sender_count in [1, 3] {
        let (mut cluster, [leader, successor, third]) = start_with_four_peers();
        let term = cluster.get_term(leader);
        delay_links(
            &mut cluster,
            &[successor, third, leader][..sender_count],
            &[leader, third, successor][..sender_count],
        );
        assert_eq!(cluster.get_term(successor), term, "sender_count={sender_count}");
    }
}

#[test]
fn move_no_leader_while_all_frames_are_delayed() {
    let (mut cluster, nodes @ [leader, ..]) = Cluster::start();
    let terms = cluster.list_served_terms();
    delay_frames(&mut cluster, &nodes, 1250 * MILLISECOND);
    cluster.network.remove_all_rules();
    cluster.run_for(2 * SECOND);
    assert_eq!((cluster.find_leader(SHARD), cluster.list_served_terms()), (Some(leader), terms));
}

#[test]
fn move_leaders_from_node_whose_reads_hang() {
    for (is_loaded, read_count) in [(true, 20), (false, 2)] {
        let (mut cluster, [leader, ..]) = Cluster::start();
        if is_loaded {
            cluster.put_value(SHARD, "key", 1);
        }
        cluster[leader]
            .disk
            .set_engine_faults(EngineFaults { would_block_probability: 1.0, ..Default::default() });
        cluster[leader].conditions.read_latency = Duration::MAX;
        if !is_loaded {
            // A leader loads its buckets within a second, and again after a split.
            cluster.split_shard();
        }
        cluster.submit_put(leader, SHARD, "key-pending", 1);
        for index in 0..read_count {
            cluster.submit_request(leader, SHARD, cluster.build_get(SHARD, &format!("key-{index}")));
        }
        assert!(cluster.wait_for_failover(SHARD, leader) < 5 * SECOND);
        cluster.run_for(SECOND);
        cluster.assert_throughout(15 * SECOND, "the node follows", |c| c.count_leaders(leader) == 0);
        cluster[leader].conditions.read_latency = STEP;
        cluster.run_for(55 * SECOND);
        cluster.wait_until("the leader returns", |cluster| cluster.find_leader(SHARD) == Some(leader));
    }
}

fn set_read_latency(cluster: &mut Cluster, node_id: NodeId, latency: Duration) {
    let faults = EngineFaults { would_block_probability: 1.0, ..Default::default() };
    cluster[node_id].disk.set_engine_faults(faults);
    cluster[node_id].conditions.read_latency = latency;
}

fn submit_gets(cluster: &mut Cluster, node_id: NodeId) {
    for index in 0..20 {
        cluster.submit_request(node_id, SHARD, cluster.build_get(SHARD, &format!("key-{index}")));
    }
}

#[test]
fn move_leader_from_node_whose_reads_hang_while_third_voter_is_down() {
    for survivor_sync_latency in [STEP, 120 * MILLISECOND] {
        let (mut cluster, [leader, survivor, third]) = Cluster::start();
        cluster.put_value(SHARD, "key", 1);
        cluster[third].power_off();
        cluster[survivor].conditions.sync_latency = survivor_sync_latency;
        cluster.run_for(10 * SECOND);
        set_read_latency(&mut cluster, leader, Duration::MAX);
        submit_gets(&mut cluster, leader);
        assert!(cluster.wait_for_failover(SHARD, leader) < 7 * SECOND);
        cluster
            .assert_throughout(90 * SECOND, "the survivor leads", |c| c.find_leader(SHARD) == Some(survivor));
        cluster.put_value(SHARD, "key", 2);
        cluster.assert_acknowledged_values();
    }
}

/// Each disk can serve the reads of one node's shards, but not those of both.
#[test]
fn share_leaders_again_after_read_stall_while_third_voter_is_down() {
    let (mut cluster, [first, second, third]) = Cluster::start_with(0, |settings| settings.worker_count = 1);
    cluster.put_value(SHARD, "key", 1);
    cluster[third].power_off();
    cluster.run_for(10 * SECOND);
    let count_leaders = |cluster: &Cluster| [first, second].map(|node_id| cluster.count_leaders(node_id));
    let initial_counts = count_leaders(&cluster);
    set_read_latency(&mut cluster, first, Duration::MAX);
    submit_gets(&mut cluster, first);
    cluster.wait_until("all leaders move", |cluster| cluster.count_leaders(first) == 0);
    let run_reads = |cluster: &mut Cluster| {
        for (node_id, initial_count) in [first, second].into_iter().zip(initial_counts) {
            let is_overloaded = cluster.count_leaders(node_id) > initial_count;
            set_read_latency(cluster, node_id, if is_overloaded { 700 * MILLISECOND } else { STEP });
            cluster[node_id].conditions.are_reads_from_device = true;
            submit_gets(cluster, node_id);
        }
        cluster.run_for(300 * MILLISECOND);
    };
    (0..40).for_each(|_| run_reads(&mut cluster));
    for _ in 0..250 {
        assert_eq!(count_leaders(&cluster), initial_counts, "at {:?}", cluster.time);
        run_reads(&mut cluster);
    }
}

#[test]
fn rebuild_voter_although_snapshot_reads_of_leader_hang() {
    let (mut cluster, [leader, _, third]) = Cluster::start_with(0, force_snapshots);
    cluster.put_value(SHARD, "key", 1);
    cluster.run_for(2 * SECOND);
    cluster[leader].conditions.background_latency = Duration::MAX;
    cluster[third].wipe_disk();
    cluster.assert_throughout(10 * SECOND, "the leader stays", |c| c.find_leader(SHARD) == Some(leader));
    cluster.wait_until("the voter is rebuilt", |cluster| cluster.is_ready(third));
    cluster.assert_acknowledged_values();
}

#[test]
fn keep_leader_through_short_read_stall_while_third_voter_is_down() {
    let (mut cluster, [leader, _, third]) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    cluster[third].power_off();
    cluster.run_for(10 * SECOND);
    set_read_latency(&mut cluster, leader, 4 * SECOND);
    submit_gets(&mut cluster, leader);
    cluster.assert_throughout(15 * SECOND, "the leader stays", |c| c.find_leader(SHARD) == Some(leader));
}

#[test]
fn move_leader_once_while_two_nodes_read_slowly() {
    let (mut cluster, [first, second, _]) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    cluster.run_for(10 * SECOND);
    let term = cluster.get_term(first);
    [first, second].into_iter().for_each(|node_id| set_read_latency(&mut cluster, node_id, 3 * SECOND));
    for _ in 0..8 {
        let leader = cluster.wait_for_leader(SHARD);
        submit_gets(&mut cluster, leader);
        cluster.run_for(4 * SECOND);
    }
    assert_eq!(cluster.get_term(first), term + 1);
}

#[test]
fn return_leaders_to_node_that_was_paused_during_reads() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    // The reads take 300 ms, apart from the pause.
    set_read_latency(&mut cluster, leader, 3300 * MILLISECOND);
    submit_gets(&mut cluster, leader);
    cluster.run_for(100 * MILLISECOND);
    cluster[leader].conditions.is_paused = true;
    cluster.run_for(3 * SECOND);
    cluster[leader].conditions.is_paused = false;
    cluster.run_for(300 * MILLISECOND);
    cluster[leader].conditions.read_latency = STEP;
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.find_leader(SHARD), Some(leader));
}

#[test]
fn serve_reads_while_every_quorum_has_hung_flushes() {
    let stop_node: fn(&mut Cluster, NodeId) = |cluster, node_id| cluster[node_id].power_off();
    for inject_fault in [hang_flushes, stop_node] {
        let (mut cluster, [leader, _, third]) = Cluster::start();
        cluster.put_value(SHARD, "key", 1);
        inject_fault(&mut cluster, third);
        hang_flushes(&mut cluster, leader);
        cluster.assert_throughout(8 * SECOND, "the leader serves", |c| c.find_leader(SHARD) == Some(leader));
        cluster.assert_acknowledged_values();
    }
}

/// The source and the target of a move are peers, but no commit stays within their zone.
#[test]
fn report_nodes_as_unreachable_and_unready_while_they_hear_only_their_own_zone() {
    let (mut cluster, [leader, _, source]) = Cluster::start();
    let target = cluster.add_node(source);
    let zone = [source, target];
    cluster.network.hold_packets(move |header| {
        header.kind == Kind::NodeHeartbeat && zone.contains(&header.from) != zone.contains(&header.to)
    });
    let change = ShardChange::StartMove(ReplicaMove { from: source, to: target });
    cluster.reconfigure_shard(SHARD, change);
    cluster.publish_descriptor(SHARD);
    cluster.run_for(6 * SECOND);
    assert!(cluster[source].get_node().unwrap().liveness.get_view().find_live_peer(target).is_some());
    let nodes = [leader, source, target];
    assert_eq!(nodes.map(|node_id| is_reported_unreachable(&cluster, node_id)), [false, true, true]);
    assert_eq!(nodes.map(|node_id| cluster.is_ready(node_id)), [true, false, false]);
}

#[test]
fn redirect_write_at_follower_whose_engine_accepts_no_write() {
    let (mut cluster, [leader, _, third]) = Cluster::start();
    hang_flushes(&mut cluster, third);
    // The follower counts as down only from 3 s.
    for duration in [SECOND, 5 * SECOND] {
        cluster.run_for(duration);
        let write = ShardRequest::Write(cluster.build_put(SHARD, "key", 1));
        assert_eq!(
            cluster.call_node(third, SHARD, write),
            Err(Rejection::NotLeader { leader: Some(leader) })
        );
    }
}
