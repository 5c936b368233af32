//! What a snapshot copies, and how it resumes.

use zonemeta_protocol::{NodeId, ReplicaDigest, ShardRequest};
use zonemeta_storage::FileSystem;
use zonemeta_storage::memory::MemoryFileSystem;

use crate::harness::*;

const KEY_COUNT: usize = 400;
/// About the size of one record in a chunk.
const ROW_BYTES: usize = 60;

/// Returns a function that sums the size of the chunks sent from now on.
fn record_chunks(cluster: &mut Cluster) -> impl Fn(&Cluster) -> usize + use<> {
    let rule = cluster.network.copy_packets(|header| header.kind == Kind::SnapshotChunk);
    move |cluster| cluster.network.get_packets(rule).iter().map(|packet| packet.bytes.len()).sum()
}

/// Returns a cluster whose third node is down, and has all rows so far.
fn start_with_stopped_follower() -> (Cluster, [NodeId; 3]) {
    let (mut cluster, nodes) = Cluster::start_with(0, force_snapshots);
    for index in 0..KEY_COUNT {
        cluster.put_value(SHARD, &format!("{}{index:0100}", [LOWER_KEY, UPPER_KEY][index % 2]), 1);
    }
    cluster.run_for(2 * SECOND);
    cluster[nodes[2]].power_off();
    (cluster, nodes)
}

/// Starts the node, and asserts that it catches up with a tenth of the keys' bytes.
#[track_caller]
fn assert_incremental_recovery(cluster: &mut Cluster, node_id: NodeId) {
    cluster.run_for(3 * SECOND);
    let sum_chunk_bytes = record_chunks(cluster);
    cluster[node_id].power_on();
    cluster.run_for(5 * SECOND);
    cluster.wait_for_health();
    let size_bytes = sum_chunk_bytes(cluster);
    cluster.assert_recovery();
    assert!((ROW_BYTES..KEY_COUNT * 10).contains(&size_bytes), "the chunks have {size_bytes} bytes");
}

#[test]
fn copy_only_the_changed_rows_after_both_survivors_restart() {
    let (mut cluster, [first, second, third]) = start_with_stopped_follower();
    cluster.is_waiving_nodes = true;
    for (node_id, value) in [(first, 2), (second, 3)] {
        cluster.put_values_on_both_sides(value);
        cluster.run_for(2 * SECOND);
        cluster[node_id].get_node().unwrap().engine.flush().unwrap();
        cluster[node_id].cycle_power();
    }
    assert_incremental_recovery(&mut cluster, third);
}

#[test]
fn copy_only_the_changed_rows_of_a_missed_split() {
    let (mut cluster, [.., third]) = start_with_stopped_follower();
    cluster.put_values_on_both_sides(2);
    cluster.split_shard();
    cluster.put_value(CHILD, UPPER_KEY, 3);
    assert_incremental_recovery(&mut cluster, third);
    cluster.assert_shard_recovery(CHILD);
}

#[test]
fn keep_the_old_rows_until_all_chunks_have_arrived() {
    let (mut cluster, [.., third]) = start_with_stopped_follower();
    cluster.put_values(SHARD, 100, 2);
    cluster.run_for(SECOND);
    cluster.network.hold_messages(SHARD, Kind::SnapshotAcknowledgement);
    cluster[third].power_on();
    cluster.wait_for_message(SHARD, Kind::SnapshotAcknowledgement);
    assert!(cluster.has_record(third, &format!("{LOWER_KEY}{:0100}", 0)));
    assert!(cluster.has_record(third, &format!("{UPPER_KEY}{:0100}", 1)));
    cluster.assert_recovery();
}

#[test]
fn erase_the_old_rows_for_a_full_copy_only_on_a_full_disk() {
    for is_receiver_full in [false, true] {
        let (mut cluster, [leader, _, third]) = start_with_stopped_follower();
        cluster.put_values_on_both_sides(2);
        // A leader with a nearly full disk releases its history.
        let full_nodes = [Some(leader), is_receiver_full.then_some(third)].into_iter().flatten();
        for fs in full_nodes.clone().map(|node_id| &cluster[node_id].disk.fs) {
            let space = fs.get_space("/".as_ref()).unwrap();
            fs.set_capacity((space.total_bytes - space.available_bytes) * 5 / 4);
        }
        cluster.run_for(3 * SECOND);
        cluster.network.hold_messages(SHARD, Kind::SnapshotAcknowledgement);
        cluster[third].power_on();
        cluster.wait_for_message(SHARD, Kind::SnapshotAcknowledgement);
        assert_eq!(cluster.has_record(third, &format!("{UPPER_KEY}{:0100}", 1)), !is_receiver_full);
        full_nodes.for_each(|id| cluster[id].disk.fs.set_capacity(MemoryFileSystem::DEFAULT_CAPACITY_BYTES));
        cluster.assert_recovery();
    }
}

#[test]
fn resume_a_full_copy_after_either_side_restarts() {
    let [uninterrupted_bytes, interrupted_bytes] = [0, 4].map(|interruption_count| {
        let (mut cluster, [.., third]) = start_with_stopped_follower();
        cluster.is_waiving_nodes = true;
        let sum_chunk_bytes = record_chunks(&mut cluster);
        cluster[third].wipe_disk();
        for number in 1..=interruption_count {
            cluster
                .wait_until("more chunks are sent", |c| sum_chunk_bytes(c) > number * KEY_COUNT * ROW_BYTES);
            let node_id = if number % 2 == 0 { third } else { cluster.wait_for_leader(SHARD) };
            cluster[node_id].cycle_power();
        }
        cluster.wait_for_health();
        let size_bytes = sum_chunk_bytes(&cluster);
        cluster.assert_recovery();
        size_bytes
    });
    assert!(
        interrupted_bytes < uninterrupted_bytes * 3 / 2,
        "{interrupted_bytes} against {uninterrupted_bytes} bytes"
    );
}

#[test]
fn finish_a_rebuild_while_writes_exceed_the_repair_limit() {
    let (mut cluster, [.., third]) = Cluster::start_with(0, |settings| {
        settings.replication.snapshot_chunk_bytes = 4 << 10;
        settings.replication.repair_bytes_per_second = 32 << 10;
    });
    let overwrite_keys = |cluster: &mut Cluster| {
        (0..100).for_each(|index| cluster.put_value(SHARD, &format!("{index:01000}"), 1));
    };
    overwrite_keys(&mut cluster);
    cluster[third].wipe_disk();
    let start = cluster.time;
    while !cluster.is_ready(third) {
        overwrite_keys(&mut cluster);
        assert!(cluster.time - start < 30 * SECOND, "the rebuild has not finished");
    }
}

#[test]
fn estimate_the_size_and_the_time_of_a_rebuild() {
    let (mut cluster, [leader, _, third]) = Cluster::start_with(0, |settings| {
        settings.replication.snapshot_chunk_bytes = 4 << 10;
        settings.replication.repair_bytes_per_second = 64 << 10;
    });
    (0..KEY_COUNT).for_each(|index| cluster.put_value(SHARD, &format!("{index:01000}"), 1));
    let offers = cluster.network.hold_messages(SHARD, Kind::SnapshotOffer);
    cluster[third].wipe_disk();
    cluster.run_for(3 * SECOND);
    let get_status = |cluster: &Cluster| cluster.find_replica(leader, SHARD).unwrap();
    let status = get_status(&cluster);
    assert!(status.repair_bytes >= (KEY_COUNT * ROW_BYTES) as u64, "{status:?}");
    cluster.network.remove_rule(offers);
    cluster.run_for(5 * SECOND);
    let (start, estimate_s) = (cluster.time, get_status(&cluster).repair_time_s.unwrap() as f64);
    cluster.wait_until("nothing is left to send", |cluster| get_status(cluster).repair_bytes == 0);
    let duration_s = (cluster.time - start).as_secs_f64();
    assert!((0.7..1.5).contains(&(estimate_s / duration_s)), "estimated {estimate_s} s for {duration_s} s");
}

#[test]
fn repeat_no_verification_after_a_restart() {
    let (mut cluster, [.., third]) = Cluster::start();
    cluster.assert_recovery();
    cluster[third].cycle_power();
    cluster.wait_for_health();
    assert_eq!(cluster.find_replica(third, SHARD).unwrap().verification, Some(ReplicaDigest::NOT_STARTED));
}

/// Clients restart a verification on that report, so a running scan must not give it.
#[test]
fn report_no_started_verification_after_a_snapshot_has_passed_its_entry() {
    let (mut cluster, [leader, _, third]) = start_with_stopped_follower();
    let get_digest = |cluster: &Cluster| cluster.find_replica(third, SHARD).unwrap().verification;
    cluster[third].power_on();
    cluster.assert_recovery();
    let isolation = cluster.network.isolate_node(third);
    cluster.run_for(3 * SECOND);
    cluster.call_leader(SHARD, ShardRequest::StartVerification).unwrap();
    cluster.put_values_on_both_sides(2);
    cluster.run_for(3 * SECOND);
    let log_index = cluster.get_applied_index(leader);
    cluster.network.remove_rule(isolation);
    cluster.wait_until("the snapshot is installed", |cluster| cluster.get_applied_index(third) >= log_index);
    assert_eq!(get_digest(&cluster), Some(ReplicaDigest::NOT_STARTED));

    cluster.wait_for_health();
    cluster[third].conditions.background_latency = 100 * MILLISECOND;
    cluster.call_leader(SHARD, ShardRequest::StartVerification).unwrap();
    cluster.wait_until("the scan is running", |cluster| get_digest(cluster).is_none());
    cluster.wait_until("the scan has ended", |cluster| get_digest(cluster).is_some());
    assert_eq!(
        get_digest(&cluster).unwrap().row_count,
        cluster.find_replica(leader, SHARD).unwrap().verification.unwrap().row_count
    );
}

#[test]
fn hash_a_large_shard_in_several_jobs() {
    let (mut cluster, [leader, ..]) = start_with_stopped_follower();
    cluster[leader].conditions.background_latency = 100 * MILLISECOND;
    let start = cluster.time;
    cluster.call_leader(SHARD, ShardRequest::StartVerification).unwrap();
    let find_digest = |cluster: &Cluster| cluster.find_replica(leader, SHARD).unwrap().verification;
    cluster.wait_until("the leader has a digest", |cluster| find_digest(cluster).is_some());
    assert!(cluster.time - start > SECOND, "the digest took {:?}", cluster.time - start);
    // The usage counters take two rows.
    assert_eq!(find_digest(&cluster).unwrap().row_count, KEY_COUNT as u64 + 2);
}

#[test]
fn release_permit_of_offer_that_live_node_does_not_answer() {
    let (mut cluster, [leader, _, third]) = Cluster::start_with(0, |settings| {
        force_snapshots(settings);
        (settings.worker_count, settings.shards_per_node) = (1, 4);
    });
    let map = cluster.get_map();
    let shard_ids: Vec<_> =
        map.shards.iter().filter(|shard| shard.nodes[0] == leader).map(|shard| shard.id).collect();
    let mut rules = Vec::new();
    for &shard_id in &shard_ids {
        rules.push(cluster.network.isolate_replica(shard_id, third));
        cluster.put_values(shard_id, 3, 1);
    }
    cluster.run_for(SECOND);
    let (&last_id, blocked_ids) = shard_ids.split_last().unwrap();
    blocked_ids.iter().for_each(|&shard_id| _ = cluster.network.hold_messages(shard_id, Kind::SnapshotOffer));
    for rule in rules {
        cluster.network.remove_rule(rule);
        cluster.run_for(500 * MILLISECOND);
    }
    cluster.wait_until("the last shard has caught up", |cluster| {
        let [expected, actual] =
            [leader, third].map(|node_id| cluster.find_replica(node_id, last_id).unwrap().applied_index);
        actual == expected
    });
    cluster.assert_recovery();
}
