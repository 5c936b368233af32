//! Writes that exceed the free space of a voter's disk.

use zonemeta_protocol::{Location, Mutation, NodeId, ObjectContent, Rejection, ShardRequest};
use zonemeta_storage::FileSystem;
use zonemeta_storage::memory::EngineFaults;

use crate::harness::*;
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
    // The engine of these tests takes no disk space, so the log alone must exceed the free space.
    let space = cluster[small].disk.fs.get_space("/data".as_ref()).unwrap();
    cluster[small].disk.fs.set_capacity(space.total_bytes - space.available_bytes + (1 << 20));
    cluster[small].power_on();
    cluster.run_for(10 * SECOND);
    (cluster, small)
}

#[test]
fn stop_catch_up_from_the_log_while_it_exceeds_the_free_space() {
    let (mut cluster, small) = start_catch_up_that_exceeds_the_free_space();
    assert_eq!(cluster[small].exit_error, None, "the catch-up stopped node {small}");
    cluster[small].disk.fs.set_capacity(1 << 40);
    cluster.assert_recovery();
}

/// journal/write-burst-fills-small-disk.md has the cause.
#[test]
#[should_panic(expected = "the shard refused a delete")]
fn known_issue_refuse_deletes_while_missed_entries_exceed_the_disk_of_a_voter() {
    let (mut cluster, _) = start_catch_up_that_exceeds_the_free_space();
    let mut write = cluster.build_put(SHARD, "key", 3);
    write.mutation = Mutation::Delete;
    let result = cluster.call_leader(SHARD, ShardRequest::Write(write));
    assert!(result != Err(Rejection::InsufficientStorage), "the shard refused a delete");
}

/// The replica was promoted before its disk became full. journal/full-abandoned-disk-refuses-puts.md has the argument.
#[test]
#[should_panic(expected = "the shard refused a put")]
fn known_issue_refuse_puts_while_abandoned_data_fills_the_disk_of_a_voter() {
    let (mut cluster, [leader, _, third]) = Cluster::start_with(0, force_snapshots);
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
    assert!(result != Err(Rejection::InsufficientStorage), "the shard refused a put");
}
