//! Disks that come back old or corrupt.

use std::path::Path;

use zonemeta_node::{SourceVerifier, can_rebuild_node};
use zonemeta_protocol::{
    ClusterStatus, MonotonicTime, NodeId, NodeStatus, Reply, ShardId, ShardRequest, ShardStatus,
};
use zonemeta_replication::row_keys;
use zonemeta_storage::memory::{EngineFailure, EngineFaults};
use zonemeta_storage::{BLOCK_BYTES, FileSystem};

use crate::harness::*;

/// Commits a write on the leader and the third node only. Returns the third node's disk from before it.
fn commit_without_successor(cluster: &mut Cluster, [_, successor, third]: [NodeId; 3]) -> VirtualDisk {
    let old_disk = cluster[third].disk.copy_image();
    cluster.network.isolate_replica(SHARD, successor);
    cluster.put_value(SHARD, "key", 1);
    old_disk
}

#[test]
fn rule_14_syncs_incarnation_before_announcing_it() {
    let (mut cluster, [.., third]) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    // The log stays as it is, so only the identity file records the incarnations.
    cluster[third].conditions.sync_latency = std::time::Duration::MAX;
    for _ in 0..3 {
        cluster[third].cycle_power();
        cluster.run_for(300 * MILLISECOND);
    }
    cluster[third].conditions.sync_latency = STEP;
    cluster.assert_recovery();
    cluster.assert_disk_counts(None);
}

#[test]
fn rule_14_gives_no_vote_to_rolled_back_disk() {
    let (mut cluster, nodes @ [leader, _, third]) = Cluster::start();
    let old_disk = commit_without_successor(&mut cluster, nodes);
    cluster.run_for(200 * MILLISECOND);
    cluster[leader].power_off();
    cluster[third].replace_disk(old_disk);
    cluster.network.remove_all_rules();
    cluster.assert_throughout(5 * SECOND, "the shard has no leader", |c| c.find_leader(SHARD).is_none());
    cluster[leader].power_on();
    cluster.assert_recovery();
    cluster.assert_disk_counts(Some(third));
}

#[test]
fn rule_14_objects_from_persisted_witnesses_while_starting() {
    let (mut cluster, nodes @ [leader, successor, third]) = Cluster::start();
    let old_disk = commit_without_successor(&mut cluster, nodes);
    cluster.run_for(1200 * MILLISECOND);
    cluster[leader].power_off();
    cluster[successor].cycle_power();
    cluster[third].replace_disk(old_disk);
    cluster.network.remove_all_rules();
    cluster.wait_until("the disk is abandoned", |cluster| cluster[third].disk_ids.len() == 2);
    assert!(!cluster[successor].get_node().unwrap().liveness.get_view().is_started);
    cluster[leader].power_on();
    cluster.assert_recovery();
}

#[test]
fn rule_14_detects_disk_from_before_restart() {
    let (mut cluster, [.., third]) = Cluster::start();
    cluster[third].power_off();
    let old_disk = cluster[third].disk.copy_image();
    cluster[third].power_on();
    cluster.assert_recovery();
    cluster[third].replace_disk(old_disk);
    cluster.assert_recovery();
    cluster.assert_disk_counts(Some(third));
}

#[test]
fn rule_14_resumes_after_one_voter_has_answered() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.is_waiving_nodes = true;
    cluster.put_value(SHARD, "key", 1);
    cluster[leader].power_off();
    // The successor's frames arrive, but not the heartbeats that carry its witnesses.
    let rule =
        cluster.network.hold_packets(move |header| header.to == third && header.kind == Kind::NodeHeartbeat);
    let earlier_requests =
        cluster.network.copy_packets(move |header| header.from == successor && header.shard_id.is_some());
    cluster.wait_for_message(SHARD, Kind::PreVote);
    cluster[third].cycle_power();
    let start = cluster.time;
    cluster.run_for(SECOND);
    cluster.network.release_packets(earlier_requests);
    cluster.run_for(2 * SECOND);
    let messages = cluster.list_packets(start, |header| header.from == third && header.shard_id.is_some());
    assert!(messages.is_empty(), "{messages:?}");
    cluster.network.remove_rule(rule);
    cluster.put_value(SHARD, "other", 2);
    cluster.assert_acknowledged_values();
}

#[test]
fn rule_14_checks_answer_that_arrives_after_resumption() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.is_waiving_nodes = true;
    // Only the leader witnesses the third node's next writes, and the successor has all of their entries.
    cluster.network.hold_packets(move |header| header.from == third && header.to == successor);
    let old_disk = cluster[third].disk.copy_image();
    cluster.put_values(SHARD, 3, 1);
    cluster.run_for(200 * MILLISECOND);
    cluster.network.remove_all_rules();
    cluster.network.isolate_node(leader);
    cluster[third].replace_disk(old_disk);
    cluster.wait_for_failover(SHARD, leader);
    cluster.put_value(SHARD, "key", 2);
    cluster.assert_disk_counts(None);
    cluster.network.remove_all_rules();
    cluster.wait_until("the disk is abandoned", |cluster| cluster[third].disk_ids.len() == 2);
    cluster.assert_recovery();
}

#[test]
fn rule_14_keeps_suspect_data_until_every_replica_is_rebuilt() {
    let (mut cluster, [.., third]) = Cluster::start();
    cluster.put_values(SHARD, 3, 1);
    let suspect_segment = cluster[third].disk.list_log_segments().remove(0);
    let has_segment = |cluster: &Cluster| cluster[third].disk.list_log_segments().contains(&suspect_segment);
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    corrupt_engine(&cluster[third].disk);
    cluster.assert_throughout(5 * SECOND, "the suspect log exists", has_segment);
    cluster.assert_disk_counts(Some(third));
    cluster.assert_recovery();
    cluster.wait_until("the suspect log is removed", |cluster| !has_segment(cluster));
}

#[test]
fn bootstrap_no_new_cluster_over_data_without_identity() {
    let (mut cluster, _) = Cluster::start();
    for node_id in NODE_IDS {
        cluster[node_id].power_off();
        corrupt_identity(&cluster[node_id].disk);
        cluster[node_id].power_on();
    }
    cluster.assert_throughout(3 * SECOND, "no node has a cluster", |cluster| {
        NODE_IDS.iter().all(|&node_id| cluster[node_id].get_node().is_none())
    });
}

fn corrupt_engine(disk: &VirtualDisk) {
    disk.set_engine_faults(EngineFaults { failure: Some(EngineFailure::Corruption), ..Default::default() });
}

fn corrupt_identity(disk: &VirtualDisk) {
    for path in ["/data/identity", "/data/identity-copy"] {
        disk.fs.flip_bit(Path::new(path), 100).unwrap();
    }
}

fn corrupt_first_batch(disk: &VirtualDisk) {
    disk.fs.flip_bit(&disk.list_log_segments()[0], 400).unwrap();
}

/// Recovery cannot tell this from a torn write. Only a witness can.
fn corrupt_last_batch(disk: &VirtualDisk) {
    let flip_bit = |contents: &mut Vec<u8>| {
        let last_offset = contents.iter().rposition(|&byte| byte != 0).unwrap();
        contents[last_offset / BLOCK_BYTES * BLOCK_BYTES + 50] ^= 1;
    };
    disk.fs.damage_file(disk.list_log_segments().last().unwrap(), flip_bit).unwrap();
}

fn remove_log(disk: &VirtualDisk) {
    disk.fs.remove_directory(disk.list_log_segments()[0].parent().unwrap()).unwrap();
}

fn remove_engine(disk: &VirtualDisk) {
    disk.engines.borrow_mut().clear();
}

#[test]
fn keep_acknowledged_write_after_power_loss_everywhere_and_damage_to_one_of_its_two_copies() {
    let damages: [fn(&VirtualDisk); 6] = [
        corrupt_engine,
        corrupt_identity,
        corrupt_first_batch,
        corrupt_last_batch,
        remove_log,
        remove_engine,
    ];
    for damage_disk in damages {
        for damaged_index in [0, 2] {
            let (mut cluster, nodes) = Cluster::start();
            commit_without_successor(&mut cluster, nodes);
            // Peers persist their witnesses within this time.
            cluster.run_for(1200 * MILLISECOND);
            nodes.into_iter().for_each(|node_id| cluster[node_id].power_off());
            damage_disk(&cluster[nodes[damaged_index]].disk);
            nodes.into_iter().for_each(|node_id| cluster[node_id].power_on());
            cluster.assert_recovery();
        }
    }
}

#[test]
fn replace_disk_whose_last_batch_is_corrupt() {
    let (mut cluster, nodes @ [.., third]) = Cluster::start();
    commit_without_successor(&mut cluster, nodes);
    cluster[third].power_off();
    corrupt_last_batch(&cluster[third].disk);
    cluster[third].power_on();
    cluster.assert_recovery();
    cluster.assert_disk_counts(Some(third));
}

#[test]
fn serve_no_read_from_corrupt_engine() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    let failure = Some(EngineFailure::Corruption);
    cluster[leader].disk.set_engine_faults(EngineFaults {
        failure,
        would_block_probability: 1.0,
        ..Default::default()
    });
    let read = cluster.submit_request(leader, SHARD, cluster.build_get(SHARD, "key"));
    cluster.wait_for_failover(SHARD, leader);
    assert!(!cluster.has_response(read));
    cluster.assert_recovery();
    cluster.assert_disk_counts(Some(leader));
}

/// The leader has lost all rows of [`SHARD`], and needs about 15 s to fetch them.
fn start_with_damaged_leader() -> (Cluster, NodeId) {
    let (mut cluster, [leader, ..]) =
        Cluster::start_with(0, |settings| settings.replication.snapshot_chunk_bytes = 1);
    cluster.put_values(SHARD, 300, 1);
    cluster.run_for(10 * SECOND);
    for span in row_keys::iter_position_spans(&cluster.read_descriptor(SHARD).range) {
        cluster[leader].disk.engines.borrow().values().for_each(|engine| engine.damage_span(span.clone()));
    }
    (cluster, leader)
}

fn list_damaged_spans(cluster: &Cluster, node_id: NodeId) -> Vec<zonemeta_storage::KeySpan> {
    cluster[node_id].get_node().unwrap().engine.list_damaged_spans()
}

#[test]
fn move_leadership_to_an_intact_replica_until_the_repair_ends() {
    let (mut cluster, damaged) = start_with_damaged_leader();
    assert!(cluster.wait_for_failover(SHARD, damaged) < 2 * SECOND);
    cluster.assert_acknowledged_values();
    cluster.wait_until("leadership has returned", |cluster| cluster.find_leader(SHARD) == Some(damaged));
    assert_eq!(list_damaged_spans(&cluster, damaged), []);
    cluster.assert_recovery();
}

#[test]
fn stay_unready_until_a_repair_is_durable() {
    let (mut cluster, damaged) = start_with_damaged_leader();
    let set_unflushed_repair = |cluster: &Cluster, is_unflushed| {
        cluster[damaged]
            .disk
            .engines
            .borrow()
            .values()
            .for_each(|engine| engine.set_unflushed_repair(is_unflushed));
    };
    let is_ready =
        |cluster: &Cluster| cluster.sum_statistic(&[damaged], |statistics| statistics.is_ready.into()) > 0;
    set_unflushed_repair(&cluster, true);
    cluster.wait_until("the rows are repaired", |cluster| list_damaged_spans(cluster, damaged).is_empty());
    cluster.assert_throughout(2 * SECOND, "the node is unready", |cluster| !is_ready(cluster));
    set_unflushed_repair(&cluster, false);
    cluster.wait_until("the node is ready", is_ready);
}

#[test]
fn fetch_no_rows_while_the_write_buffers_are_full() {
    let (mut cluster, damaged) = start_with_damaged_leader();
    let spans = list_damaged_spans(&cluster, damaged);
    cluster[damaged].disk.set_engine_faults(EngineFaults { write_pressure: 1.0, ..Default::default() });
    cluster.run_for(2 * SECOND);
    assert_eq!(list_damaged_spans(&cluster, damaged), spans);
    cluster[damaged].disk.set_engine_faults(EngineFaults::default());
    cluster.assert_recovery();
}

/// The limit allows one chunk per second.
#[test]
fn charge_repair_of_small_spans_only_for_their_bytes() {
    let (mut cluster, [.., damaged]) = Cluster::start_with(0, |settings| {
        settings.replication.snapshot_chunk_bytes = 1 << 20;
        settings.replication.repair_bytes_per_second = 1 << 20;
    });
    cluster.put_value(SHARD, "key", 1);
    cluster.run_for(10 * SECOND);
    for span in row_keys::iter_position_spans(&cluster.read_descriptor(SHARD).range) {
        cluster[damaged].disk.engines.borrow().values().for_each(|engine| engine.damage_span(span.clone()));
    }
    assert!(list_damaged_spans(&cluster, damaged).len() > 4);
    cluster.run_for(2 * SECOND);
    assert_eq!(list_damaged_spans(&cluster, damaged), []);
    cluster.assert_recovery();
}

#[test]
fn keep_leadership_after_replica_migrates_as_its_repair_ends() {
    let (mut cluster, [damaged, ..]) = Cluster::start_with(0, |settings| settings.worker_count = 2);
    cluster.put_value(SHARD, "key", 1);
    cluster.run_for(10 * SECOND);
    let rule = cluster.network.hold_messages(SHARD, Kind::RowResponse);
    let span = row_keys::iter_position_spans(&cluster.read_descriptor(SHARD).range).next().unwrap();
    cluster[damaged].disk.engines.borrow().values().for_each(|engine| engine.damage_span(span.clone()));
    cluster.wait_for_failover(SHARD, damaged);
    cluster.network.remove_rule(rule);
    cluster.wait_until("the rows are repaired", |cluster| list_damaged_spans(cluster, damaged).is_empty());
    assert!(crate::migrations::start_migration(&mut cluster, damaged));
    cluster.wait_until("leadership has returned", |cluster| cluster.find_leader(SHARD) == Some(damaged));
    assert_eq!(cluster.sum_statistic(&[damaged], |statistics| statistics.migration_count), 1);
    cluster.assert_throughout(5 * SECOND, "the leader stays", |c| c.find_leader(SHARD) == Some(damaged));
}

fn build_status(cluster: &Cluster, down_id: NodeId) -> ClusterStatus {
    let build_shard_status = |id| {
        let replica = cluster.find_replica(cluster.find_leader(id).unwrap(), id).unwrap();
        ShardStatus {
            id,
            leader: cluster.find_leader(id),
            successor: None,
            voters: replica.voters,
            learners: replica.learners,
            standbys: replica.standbys,
            awaited_nodes: replica.awaited_nodes,
            repair_bytes: replica.repair_bytes,
            repair_time_s: replica.repair_time_s,
        }
    };
    let build_node_status =
        |id| NodeStatus { id, zone: String::new(), address: String::new(), is_live: id != down_id };
    ClusterStatus {
        nodes: NODE_IDS.map(build_node_status).into(),
        controller: build_shard_status(ShardId::CONTROLLER),
        shards: vec![build_shard_status(SHARD)],
    }
}

/// Runs `verifier` for up to 10 s on behalf of `down_id`. Returns whether that node would abandon its disk.
fn run_source_verifier(cluster: &mut Cluster, verifier: &mut SourceVerifier, down_id: NodeId) -> bool {
    (0..10).any(|_| {
        let (now, status) = (MonotonicTime(0) + cluster.time, build_status(cluster, down_id));
        assert!(can_rebuild_node(&status, down_id));
        let is_verified = verifier.handle_status(now, Some(&status));
        for shard_id in verifier.take_due_shards(now) {
            let reply = cluster.call_leader(shard_id, ShardRequest::StartVerification);
            if let Ok(Reply::VerificationStarted { log_index, .. }) = reply {
                verifier.record_start(shard_id, log_index);
            }
        }
        cluster.run_for(SECOND);
        for node_id in verifier.list_polled_nodes() {
            for replica in cluster.list_replicas(node_id) {
                verifier.record_digest(replica.shard_id, node_id, replica.verification);
            }
        }
        is_verified
    })
}

/// Stops the third voter, and damages the same rows on `damaged_count` others. Returns the third voter.
fn start_with_damaged_sources(damaged_count: usize) -> (Cluster, NodeId) {
    let (mut cluster, nodes @ [.., third]) = Cluster::start();
    cluster.put_values(SHARD, 10, 1);
    cluster.run_for(SECOND);
    cluster[third].power_off();
    let span = row_keys::iter_position_spans(&cluster.read_descriptor(SHARD).range).next().unwrap();
    for &node_id in &nodes[..damaged_count] {
        cluster[node_id].disk.engines.borrow().values().for_each(|engine| engine.damage_span(span.clone()));
    }
    (cluster, third)
}

/// The third node has the only intact copy of the rows, and read errors at its start.
#[test]
fn keep_unreadable_disk_beside_two_damaged_voters() {
    let (mut cluster, third) = start_with_damaged_sources(2);
    cluster.run_for(5 * SECOND);
    let mut verifier = SourceVerifier::new(third);
    assert!(!run_source_verifier(&mut cluster, &mut verifier, third), "two damaged voters count as sources");
    assert_eq!(verifier.find_damaged_shard(), Some(SHARD));
    cluster[third].power_on();
    cluster.assert_recovery();
}

/// The third voter has the only intact copy of some rows, and `damage_disk` makes it abandon its disk.
fn restart_with_corrupt_disk_beside_two_damaged_voters(damage_disk: fn(&VirtualDisk)) -> (Cluster, NodeId) {
    let (mut cluster, third) = start_with_damaged_sources(2);
    damage_disk(&cluster[third].disk);
    cluster[third].power_on();
    cluster.run_for(20 * SECOND);
    (cluster, third)
}

#[test]
fn keep_files_of_corrupt_disk_beside_two_damaged_voters() {
    for damage_disk in [corrupt_first_batch, corrupt_identity, corrupt_engine] {
        let (cluster, third) = restart_with_corrupt_disk_beside_two_damaged_voters(damage_disk);
        assert_eq!(crate::readiness::count_disk_directories(&cluster, third), 2);
    }
}

fn check_repair_from_corrupt_disk(damage_disk: fn(&VirtualDisk)) {
    let (cluster, _) = restart_with_corrupt_disk_beside_two_damaged_voters(damage_disk);
    let is_repaired = NODE_IDS.iter().all(|&node_id| list_damaged_spans(&cluster, node_id).is_empty());
    assert!(is_repaired, "the intact rows have repaired no voter");
}

#[test]
fn repair_two_damaged_voters_from_a_disk_without_corruption() {
    check_repair_from_corrupt_disk(|_| {});
}

#[test]
fn repair_two_damaged_voters_from_a_disk_with_one_corrupt_identity_file() {
    check_repair_from_corrupt_disk(|disk| disk.fs.flip_bit(Path::new("/data/identity"), 100).unwrap());
}

#[test]
fn abandon_unreadable_disk_once_a_damaged_voter_is_repaired() {
    let (mut cluster, third) = start_with_damaged_sources(1);
    let rule = cluster.network.hold_messages(SHARD, Kind::RowResponse);
    cluster.run_for(5 * SECOND);
    let mut verifier = SourceVerifier::new(third);
    assert!(!run_source_verifier(&mut cluster, &mut verifier, third));
    cluster.network.remove_rule(rule);
    assert!(run_source_verifier(&mut cluster, &mut verifier, third));
}
