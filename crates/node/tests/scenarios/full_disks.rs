//! Writes that exceed the free space of a voter's disk.

use std::time::Duration;

use zonemeta_protocol::{Location, Mutation, NodeId, ObjectContent, Rejection, ShardId, ShardRequest};
use zonemeta_replication::row_keys;
use zonemeta_storage::FileSystem;
use zonemeta_storage::memory::EngineFaults;

use crate::harness::*;
use crate::moves::move_to_new_node;
use crate::readiness::count_disk_directories;

const DISK_BYTES: usize = 32 << 20;
const LOCATION_COUNT: usize = 4096;
const BLOB_ID: [u8; 64] = [1; 64];
/// Together they are twice as large as the disk.
const PUT_COUNT: usize = 2 * DISK_BYTES / (LOCATION_COUNT * BLOB_ID.len());

/// Returns the node whose disk has `DISK_BYTES`.
fn start_with_small_disk() -> (Cluster, NodeId) {
    let (mut cluster, [.., third]) = Cluster::start_with(0, |settings| {
        (settings.worker_count, settings.shards_per_node) = (2, 4);
        // As the server chooses them for `DISK_BYTES`.
        settings.checkpoint_bytes = 256 << 10;
        settings.min_replay_bytes = 6 * settings.checkpoint_bytes;
        settings.log.segment_bytes = settings.checkpoint_bytes / 6;
        settings.min_free_bytes = None;
    });
    cluster[third].disk.fs.set_capacity(DISK_BYTES as u64);
    cluster.run_for(1500 * MILLISECOND);
    cluster.put_value(SHARD, "key", 1);
    (cluster, third)
}

/// Sends a put with `LOCATION_COUNT` locations to the shard that `key_index` selects.
fn submit_large_put(cluster: &mut Cluster, key_index: usize) -> u64 {
    let map = cluster.get_map();
    let shard_id = map.shards[key_index % map.shards.len()].id;
    let locations = vec![Location { blob_id: BLOB_ID[..].into(), ..Location::default() }; LOCATION_COUNT];
    let mut write = cluster.build_put(shard_id, &key_index.to_string(), 1);
    write.mutation = Mutation::Put(ObjectContent { locations, ..Default::default() });
    let leader = cluster.wait_for_leader(shard_id);
    cluster.submit_request(leader, shard_id, ShardRequest::Write(write))
}

#[test]
fn refuse_burst_of_puts_that_exceeds_the_free_space_of_a_voter() {
    let (mut cluster, small) = start_with_small_disk();
    (0..PUT_COUNT).for_each(|key_index| _ = submit_large_put(&mut cluster, key_index));
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster[small].exit_error, None, "a burst of puts stopped node {small}");
    cluster.put_value(SHARD, "key", 2);
}

#[test]
fn count_the_entries_that_a_voter_drops_against_its_free_space() {
    let (mut cluster, small) = start_with_small_disk();
    cluster[small].disk.set_engine_faults(EngineFaults { write_pressure: 2.0, ..Default::default() });
    let submit_put = |key_index| {
        cluster.run_for(4 * MILLISECOND);
        submit_large_put(&mut cluster, key_index)
    };
    let requests: Vec<u64> = (0..PUT_COUNT).map(submit_put).collect();
    let committed_count = requests.into_iter().filter(|&id| cluster.wait_for_response(id).is_ok()).count();
    assert!((1..PUT_COUNT / 4).contains(&committed_count), "{committed_count} of {PUT_COUNT} puts committed");
}

fn restart_with_one_free_mib(cluster: &mut Cluster, small: NodeId) {
    // The engine of these tests takes no disk space, so the log alone must exceed the free space.
    let space = cluster[small].disk.fs.get_space("/data".as_ref()).unwrap();
    cluster[small].disk.fs.set_capacity(space.total_bytes - space.available_bytes + (1 << 20));
    cluster[small].power_on();
    cluster.run_for(10 * SECOND);
}

/// Returns the restarted node, whose missed entries exceed its free space.
fn start_catch_up_that_exceeds_the_free_space() -> (Cluster, NodeId) {
    let (mut cluster, small) = start_with_small_disk();
    cluster[small].power_off();
    cluster.run_for(2 * SECOND);
    for key_index in 0..PUT_COUNT {
        submit_large_put(&mut cluster, key_index);
        cluster.run_for(20 * MILLISECOND);
    }
    cluster.put_value(SHARD, "key", 2);
    restart_with_one_free_mib(&mut cluster, small);
    (cluster, small)
}

#[test]
fn stop_catch_up_from_the_log_while_it_exceeds_the_free_space() {
    let (mut cluster, small) = start_catch_up_that_exceeds_the_free_space();
    assert_eq!(cluster[small].exit_error, None, "the catch-up stopped node {small}");
    cluster[small].disk.fs.set_capacity(1 << 40);
    cluster.assert_recovery();
}

fn call_delete(cluster: &mut Cluster, shard_id: ShardId) -> Result<(), Rejection> {
    let mut write = cluster.build_put(shard_id, "deleted", 3);
    write.mutation = Mutation::Delete;
    cluster.call_leader(shard_id, ShardRequest::Write(write)).map(drop)
}

#[test]
fn accept_writes_while_missed_entries_exceed_the_disk_of_a_voter() {
    let (mut cluster, small) = start_catch_up_that_exceeds_the_free_space();
    for shard_id in Vec::from_iter(cluster.get_map().shards.iter().map(|shard| shard.id)) {
        assert_eq!(call_delete(&mut cluster, shard_id), Ok(()), "shard {shard_id} refused a delete");
    }
    for key_index in 0..PUT_COUNT {
        let put = submit_large_put(&mut cluster, key_index);
        assert_eq!(cluster.wait_for_response(put).map(drop), Ok(()), "put {key_index} failed");
    }
    assert_eq!(cluster[small].exit_error, None, "the puts stopped node {small}");
    cluster[small].disk.fs.set_capacity(1 << 40);
    cluster.assert_recovery();
}

/// Returns the restarted node, whose free space the missed entries of the first shard exceed.
fn start_catch_up_of_one_shard_that_exceeds_the_free_space() -> (Cluster, NodeId) {
    let (mut cluster, small) = start_with_small_disk();
    let shard_count = cluster.get_map().shards.len();
    cluster[small].power_off();
    cluster.run_for(2 * SECOND);
    for index in 0..16 {
        let put = submit_large_put(&mut cluster, index * shard_count);
        cluster.wait_for_response(put).unwrap();
    }
    restart_with_one_free_mib(&mut cluster, small);
    (cluster, small)
}

/// The other shards lack too few entries for an ordinary tail, and too many for the disk.
#[test]
fn serve_reads_after_a_failover_to_a_quorum_with_a_blocked_voter() {
    let (mut cluster, small) = start_catch_up_of_one_shard_that_exceeds_the_free_space();
    let space = cluster[small].disk.fs.get_space("/data".as_ref()).unwrap();
    cluster[small].disk.fs.set_capacity(space.total_bytes - space.available_bytes + (400 << 10));
    cluster.run_for(2 * SECOND);
    let shard_ids = Vec::from_iter(cluster.get_map().shards.iter().map(|shard| shard.id));
    for (key_index, &shard_id) in shard_ids.iter().enumerate() {
        let put = submit_large_put(&mut cluster, key_index);
        cluster.wait_for_response(put).unwrap();
        cluster.put_value(shard_id, "later", 2);
    }
    let leader = cluster.wait_for_leader(shard_ids[1]);
    cluster[leader].power_off();
    cluster.run_for(5 * SECOND);
    for &shard_id in &shard_ids {
        assert_eq!(cluster.get_value(shard_id, "later"), Some(2), "shard {shard_id} lost a put");
    }
    assert_eq!(cluster[small].exit_error, None, "the tails stopped node {small}");
    cluster[leader].power_on();
    cluster[small].disk.fs.set_capacity(1 << 40);
    cluster.assert_recovery();
}

/// The small node leads shards that have missed nothing, and must not log their later entries.
#[test]
fn accept_puts_in_every_shard_of_a_node_that_the_missed_entries_of_one_have_filled() {
    let (mut cluster, small) = start_catch_up_of_one_shard_that_exceeds_the_free_space();
    for key_index in 0..PUT_COUNT {
        let put = submit_large_put(&mut cluster, key_index);
        assert_eq!(cluster.wait_for_response(put).map(drop), Ok(()), "put {key_index} failed");
    }
    assert_eq!(cluster[small].exit_error, None, "the puts stopped node {small}");
    cluster[small].disk.fs.set_capacity(1 << 40);
    cluster.assert_recovery();
}

#[test]
fn refuse_writes_by_the_disk_of_a_blocked_voter_that_the_quorum_needs() {
    let (mut cluster, small) = start_catch_up_that_exceeds_the_free_space();
    let leader = cluster.wait_for_leader(SHARD);
    let other = NODE_IDS.into_iter().find(|id| ![leader, small].contains(id)).unwrap();
    cluster[other].power_off();
    cluster.run_for(3 * SECOND);
    assert_eq!(call_delete(&mut cluster, SHARD), Err(Rejection::InsufficientStorage));
    assert_eq!(cluster[small].exit_error, None);
    cluster[other].power_on();
    cluster[small].disk.fs.set_capacity(1 << 40);
    cluster.assert_recovery();
}

/// The move's own entries need the blocked voter.
#[test]
fn accept_writes_once_a_blocked_voter_has_moved_during_an_outage() {
    let (mut cluster, small) = start_catch_up_that_exceeds_the_free_space();
    let leader = cluster.wait_for_leader(SHARD);
    cluster[leader].power_off();
    cluster.run_for(5 * SECOND);
    assert_eq!(call_delete(&mut cluster, SHARD), Err(Rejection::InsufficientStorage));
    move_to_new_node(&mut cluster, SHARD, small);
    cluster.run_for(SECOND);
    assert_eq!(call_delete(&mut cluster, SHARD), Ok(()));
    assert_eq!(cluster.get_value(SHARD, "key"), Some(2));
}

/// A commit must span two zones, and one of the two that remain has no space.
#[test]
#[should_panic(expected = "the shard refuses writes")]
fn known_issue_refuse_writes_when_a_zone_is_lost_and_another_has_no_space() {
    let (mut cluster, _) = start_catch_up_that_exceeds_the_free_space();
    let leader = cluster.wait_for_leader(SHARD);
    cluster[leader].power_off();
    cluster.run_for(10 * SECOND);
    assert_ne!(
        call_delete(&mut cluster, SHARD),
        Err(Rejection::InsufficientStorage),
        "the shard refuses writes"
    );
}

/// The replica was promoted before its disk became full.
#[test]
fn accept_puts_while_abandoned_data_fills_the_disk_of_a_voter() {
    let (mut cluster, [leader, _, third]) = Cluster::start_with(0, |settings| {
        force_snapshots(settings);
    });
    cluster.put_values(SHARD, 30, 1);
    let rule = cluster.network.hold_messages(SHARD, Kind::SnapshotOffer);
    cluster[third].get_node().unwrap().disk.abandon().unwrap();
    cluster[third].cycle_power();
    cluster.run_for(8 * SECOND);
    cluster[third].disk.fs.set_capacity(DISK_BYTES as u64);
    cluster.run_for(8 * SECOND);
    assert_eq!(count_disk_directories(&cluster, third), 2);
    let put = cluster.submit_put(leader, SHARD, "key", 2);
    let result = cluster.wait_for_response(put);
    cluster.network.remove_rule(rule);
    cluster[third].disk.fs.set_capacity(u64::MAX);
    cluster.assert_recovery();
    assert_eq!(result.map(drop), Ok(()), "the shard refused a put");
}

/// Returns the time in which a node with a disk of `disk_bytes` fetches 4 MiB of damaged rows.
fn measure_row_repair(disk_bytes: u64) -> Duration {
    let (mut cluster, small) = start_with_small_disk();
    let shard_count = cluster.get_map().shards.len();
    for index in 0..16 {
        let put = submit_large_put(&mut cluster, index * shard_count);
        cluster.wait_for_response(put).unwrap();
        cluster.run_for(100 * MILLISECOND);
    }
    cluster[small].disk.fs.set_capacity(disk_bytes);
    cluster.run_for(2 * SECOND);
    let engine = cluster[small].get_node().unwrap().engine.clone();
    for span in row_keys::iter_position_spans(&cluster.get_map().shards[0].range) {
        cluster[small].disk.engines.borrow().values().for_each(|engine| engine.damage_span(span.clone()));
    }
    cluster.wait_until("the rows are repaired", |_| engine.list_damaged_spans().is_empty())
}

/// The rows that a repair replaces keep their space until a merge.
#[test]
fn slow_row_repair_without_stopping_it_while_free_space_is_short() {
    let [short_time, ample_time] = [8 << 20, 1 << 40].map(measure_row_repair);
    assert!(
        short_time > 2 * ample_time,
        "the repair took {short_time:?}, and {ample_time:?} with ample space"
    );
}

/// A capacity of 0 stands for a full disk whose reserve file is used up.
#[test]
#[should_panic(expected = "the node exits on a full disk")]
fn known_issue_fail_to_start_without_any_free_space() {
    let (mut cluster, third) = start_with_small_disk();
    cluster[third].disk.fs.set_capacity(0);
    cluster[third].cycle_power();
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster[third].exit_error, None, "the node exits on a full disk");
}
