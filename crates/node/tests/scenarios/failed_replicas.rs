//! Replicated data that is intact and wrong. It must cost no disk, no process and no other shard.

use serde::{Deserialize, Serialize};
use zonemeta_liveness::Witness;
use zonemeta_node::Input;
use zonemeta_objects::rows::RECORD_FAMILY;
use zonemeta_protocol::{NodeId, Rejection, ShardId, ShardRequest, codec};
use zonemeta_replication::ReplicaId;
use zonemeta_storage::{Engine, WriteBatchBuilder};

use crate::harness::*;
use crate::recovery_fences::execute_recovery;

const OTHER_SHARD: ShardId = ShardId(2);

fn count_failed_replicas(cluster: &Cluster, node_ids: &[NodeId]) -> u64 {
    cluster.sum_statistic(node_ids, |statistics| statistics.failed_replica_count)
}

#[test]
fn keep_disks_and_serve_other_keys_beside_undecodable_row() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster.put_value(SHARD, "intact", 1);
    let mut builder = WriteBatchBuilder::default();
    builder.put_row(&[&[RECORD_FAMILY][..], &cluster.locate_key(SHARD, "invalid").0].concat(), &[0xff]);
    let batches = [builder.take_batch()];
    for node_id in NODE_IDS {
        cluster[node_id].disk.engines.borrow().values().for_each(|engine| engine.write(&batches).unwrap());
    }
    let write = ShardRequest::Write(cluster.build_put(SHARD, "invalid", 2));
    for request in [cluster.build_get(SHARD, "invalid"), write] {
        let result = cluster.call_node(leader, SHARD, request);
        let is_rejected = matches!(
            result,
            Err(Rejection::Overloaded { .. } | Rejection::NotLeader { .. } | Rejection::Indeterminate)
        );
        assert!(is_rejected, "got {result:?}");
        cluster.put_value(SHARD, "intact", 3);
    }
    cluster.assert_disk_counts(None);
    cluster.assert_acknowledged_values();
}

/// The start of a frame with one Raft message, in the order of its encoding.
#[derive(Serialize, Deserialize)]
struct RaftFrame {
    variant_and_version: (u32, u32),
    sender: Witness,
    message_count: u64,
    shard_id: ShardId,
    from: ReplicaId,
    to: ReplicaId,
    body_variant: u32,
    kind: u32,
    term: u64,
    index: u64,
    log_term_and_commit: (u64, u64, u64),
    reject_hint: Option<u64>,
    is_transfer: bool,
    entries: Vec<(u64, bool, Vec<u8>)>,
}

const HEARTBEAT_KIND: u32 = 2;

fn deliver_modified_packet(cluster: &mut Cluster, packet: &Packet, modify: impl FnOnce(&mut RaftFrame)) {
    let (mut prefix, suffix): (RaftFrame, _) = codec::decode_prefix(&packet.bytes).unwrap();
    modify(&mut prefix);
    let frame = codec::decode(&[&codec::encode(&prefix), suffix].concat()).unwrap();
    cluster[prefix.to.get_node_id()].push_input(Input::Peer { from: packet.header.from, frame });
    cluster.run_for(10 * STEP);
}

fn record_acknowledgement(cluster: &mut Cluster, follower: NodeId) -> Packet {
    let is_selected =
        move |header: &Header| header.is_message(SHARD, Kind::AppendResponse) && header.from == follower;
    let rule = cluster.network.copy_packets(is_selected);
    cluster.put_value(SHARD, "key", 1);
    cluster.run_for(SECOND / 5);
    cluster.network.get_packets(rule)[0].clone()
}

/// Requires that the other voters serve the shard, and that `node_id` still commits in another one.
#[track_caller]
fn assert_quarantine(cluster: &mut Cluster, node_id: NodeId) {
    assert_eq!(count_failed_replicas(cluster, &[node_id]), 1);
    cluster.put_value(SHARD, "key", 2);
    assert_eq!(count_failed_replicas(cluster, &NODE_IDS), 1);
    cluster.assert_acknowledged_values();
    assert!(cluster.is_ready(node_id));
    cluster[NODE_IDS.into_iter().find(|&id| id != node_id).unwrap()].power_off();
    cluster.put_value(OTHER_SHARD, "key", 3);
    cluster.assert_disk_counts(None);
}

#[test]
fn quarantine_leader_that_lacks_acknowledged_entry() {
    let (mut cluster, [leader, follower, _]) = Cluster::start();
    let packet = record_acknowledgement(&mut cluster, follower);
    deliver_modified_packet(&mut cluster, &packet, |frame| frame.index += 100);
    assert_quarantine(&mut cluster, leader);
}

#[test]
fn quarantine_follower_of_two_leaders_in_one_term() {
    let (mut cluster, [_, follower, other]) = Cluster::start();
    let follower_packet = record_acknowledgement(&mut cluster, follower);
    let to = codec::decode_prefix::<RaftFrame>(&follower_packet.bytes).unwrap().0.from;
    let packet = record_acknowledgement(&mut cluster, other);
    deliver_modified_packet(&mut cluster, &packet, |frame| (frame.to, frame.kind) = (to, HEARTBEAT_KIND));
    assert_quarantine(&mut cluster, follower);
}

#[test]
fn quarantine_replica_with_undecodable_entry_at_each_start() {
    let (mut cluster, [leader, follower, _]) = Cluster::start();
    commit_undecodable_entry(&mut cluster, leader, follower);
    cluster.put_value(SHARD, "key", 1);
    cluster.run_for(SECOND);
    assert_eq!(count_failed_replicas(&cluster, &[follower]), 1);
    cluster[follower].cycle_power();
    cluster.run_for(3 * SECOND);
    cluster.put_value(SHARD, "key", 1);
    cluster.run_for(SECOND);
    assert_quarantine(&mut cluster, follower);
}

/// Puts 0 and then 1. Only `follower` has an undecodable copy of the second entry. Returns the index before that entry.
fn commit_undecodable_entry(cluster: &mut Cluster, leader: NodeId, follower: NodeId) -> u64 {
    cluster.put_value(SHARD, "key", 0);
    cluster.run_for(SECOND);
    let rule = cluster
        .network
        .hold_packets(move |header| header.is_message(SHARD, Kind::Append) && header.to == follower);
    let request_id = cluster.submit_put(leader, SHARD, "key", 1);
    cluster.wait_for_commit(request_id);
    let (packet, mut previous_index) = (cluster.network.get_packets(rule)[0].clone(), 0);
    deliver_modified_packet(cluster, &packet, |frame| {
        frame.entries[0].2 = vec![0x7f];
        previous_index = frame.index;
    });
    cluster.network.remove_rule(rule);
    previous_index
}

#[test]
fn plan_no_entry_that_the_survivor_cannot_apply() {
    let (mut cluster, [leader, follower, other]) = Cluster::start();
    let previous_index = commit_undecodable_entry(&mut cluster, leader, follower);
    cluster.put_value(SHARD, "key", 2);
    cluster.run_for(SECOND);
    [leader, other].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    let plan = execute_recovery(&mut cluster, &[], &[]).unwrap();
    assert_eq!((plan.order.last_index, plan.max_last_index), (previous_index, previous_index));
    cluster.wait_for_reconciliation(SHARD, cluster.build_get(SHARD, "key"));
    assert_eq!(cluster.get_value(SHARD, "key"), Some(0));
}

#[test]
fn start_without_replica_that_has_caused_panics() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster[leader].settings.quarantined_shards.insert(SHARD);
    cluster[leader].cycle_power();
    cluster.run_for(5 * SECOND);
    assert_quarantine(&mut cluster, leader);
}
