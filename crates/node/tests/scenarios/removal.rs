//! Replicas that have left their shard, and the peers that they needed.

use zonemeta_liveness::PEER_RETENTION;
use zonemeta_protocol::{NodeId, ShardChange};
use zonemeta_replication::row_keys;
use zonemeta_storage::ScanStep;

use crate::harness::*;
use crate::moves::{move_to_new_node, start_move, wait_for_move};

fn count_rows(cluster: &Cluster, node_id: NodeId) -> usize {
    let (engine, mut row_count) = (&cluster[node_id].get_node().unwrap().engine, 0);
    for (start, end) in row_keys::list_spans(&cluster.get_map().shards[0]) {
        let mut count_row = |_: &[u8], _: &[u8]| {
            row_count += 1;
            ScanStep::Continue
        };
        engine.scan_fully(&start, &end, &mut count_row).unwrap();
    }
    row_count
}

fn list_peers(cluster: &Cluster, node_id: NodeId) -> Vec<NodeId> {
    cluster[node_id].get_node().unwrap().liveness.get_view().peers.iter().map(|peer| peer.node_id).collect()
}

#[track_caller]
fn wait_for_removal(cluster: &mut Cluster, node_id: NodeId) {
    cluster.wait_until("the replica is removed", |cluster| {
        cluster[node_id].get_node().is_some() && cluster.find_replica(node_id, SHARD).is_none()
    });
    assert_eq!(count_rows(cluster, node_id), 0);
}

#[test]
fn erase_rows_of_removed_replica_despite_power_loss_before_and_after_flush() {
    let (mut cluster, [.., third]) = Cluster::start();
    cluster.put_values(SHARD, 10, 1);
    cluster.wait_until("the follower has the rows", |cluster| count_rows(cluster, third) >= 10);
    move_to_new_node(&mut cluster, SHARD, third);
    for _ in 0..2 {
        wait_for_removal(&mut cluster, third);
        cluster[third].cycle_power();
        wait_for_removal(&mut cluster, third);
        cluster[third].get_node().unwrap().engine.flush().unwrap();
    }
    cluster.wait_until("the node is ready", |cluster| cluster.is_ready(third));
    assert_eq!(cluster[third].disk_ids.len(), 1);
}

#[test]
fn remove_replica_of_returning_node_without_election() {
    let (mut cluster, [_, successor, _]) = Cluster::start();
    cluster.put_values(SHARD, 10, 1);
    cluster[successor].power_off();
    let to = move_to_new_node(&mut cluster, SHARD, successor);
    let term = cluster.get_term(to);
    cluster[successor].power_on();
    wait_for_removal(&mut cluster, successor);
    assert_eq!(cluster.get_term(to), term);
}

#[test]
fn remove_replica_whose_earlier_peers_have_all_left() {
    let (mut cluster, nodes @ [.., third]) = Cluster::start();
    cluster.put_values(SHARD, 10, 1);
    cluster[third].power_off();
    for from in nodes.into_iter().rev() {
        move_to_new_node(&mut cluster, SHARD, from);
    }
    cluster[third].power_on();
    cluster.run_for(3 * SECOND);
    assert!(cluster.find_replica(third, SHARD).is_some());
    cluster.publish_descriptor(SHARD);
    wait_for_removal(&mut cluster, third);
}

#[test]
fn remove_idle_replica_that_missed_whole_move() {
    let (mut cluster, [.., third]) = Cluster::start();
    let lag = cluster.network.isolate_replica(SHARD, third);
    move_to_new_node(&mut cluster, SHARD, third);
    cluster.network.remove_rule(lag);
    cluster.assert_throughout(2 * SECOND, "the replica stays", |c| c.find_replica(third, SHARD).is_some());
    cluster.publish_descriptor(SHARD);
    wait_for_removal(&mut cluster, third);
}

#[test]
fn rule_15_recreates_no_removed_replica_from_delayed_snapshot() {
    let (mut cluster, [.., third]) = Cluster::start();
    let offers = cluster.network.copy_packets(|header| header.kind == Kind::SnapshotOffer);
    let to = move_to_new_node(&mut cluster, SHARD, third);
    start_move(&mut cluster, SHARD, to, third);
    wait_for_move(&mut cluster, SHARD, to, third);
    wait_for_removal(&mut cluster, to);
    cluster[to].get_node().unwrap().engine.flush().unwrap();
    cluster[to].cycle_power();
    cluster.run_for(2 * SECOND);
    cluster.network.release_packets(offers);
    cluster.assert_throughout(SECOND, "the node has no replica", |c| c.find_replica(to, SHARD).is_none());
    cluster.assert_recovery();
}

#[test]
fn rule_1_releases_follower_that_is_bound_to_removed_leader() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let lag = cluster.network.isolate_replica(SHARD, third);
    let to = cluster.add_node(leader);
    start_move(&mut cluster, SHARD, leader, to);
    wait_for_removal(&mut cluster, leader);
    cluster.network.isolate_node(successor);
    cluster.network.isolate_replica(SHARD, successor);
    cluster.run_for(SECOND);
    cluster.network.remove_rule(lag);
    assert_eq!(cluster.wait_for_leader(SHARD), to);
}

#[test]
fn drop_peers_that_share_no_shard_and_add_them_again() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    let extra = cluster.add_node(leader);
    for _ in 0..2 {
        assert_eq!((list_peers(&cluster, extra), list_peers(&cluster, leader).len()), (vec![], 2));
        cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(Some(extra)));
        cluster.run_for(PEER_RETENTION + 2 * SECOND);
        assert_eq!(list_peers(&cluster, extra), NODE_IDS);
        assert_eq!(cluster.get_applied_index(extra), cluster.get_applied_index(leader));
        cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(None));
        cluster.run_for(PEER_RETENTION + 3 * SECOND);
    }
    let start = cluster.time;
    cluster.run_for(SECOND);
    assert!(cluster.list_packets(start, |header| header.has_endpoint(extra)).is_empty());
}

#[test]
fn rule_14_objects_to_image_from_before_node_had_replica() {
    let (mut cluster, [.., third]) = Cluster::start();
    let to = cluster.add_node(third);
    let image = cluster[to].disk.copy_image();
    start_move(&mut cluster, SHARD, third, to);
    wait_for_move(&mut cluster, SHARD, third, to);
    cluster.put_values(SHARD, 5, 1);
    cluster[to].replace_disk(image);
    cluster.wait_until("the disk is abandoned", |cluster| cluster[to].disk_ids.len() == 2);
    cluster.assert_shard_recovery(SHARD);
}
