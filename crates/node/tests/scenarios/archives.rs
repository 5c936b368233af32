//! Standbys and tails that hold more entries than a checkpoint should restate.

use std::time::Duration;

use zonemeta_node::NodeSettings;
use zonemeta_protocol::{Mutation, NodeId, ShardRequest};
use zonemeta_replication::row_keys::{REPLICA_FAMILY, STANDBY_ARCHIVE_FAMILY, TAIL_ARCHIVE_FAMILY};

use crate::catch_up::restart_after_missed_writes;
use crate::harness::*;
use crate::standbys::*;

const CHECKPOINT_BYTES: u64 = 256 << 10;

fn force_checkpoints(settings: &mut NodeSettings) {
    settings.retained_log_bytes = 0;
    (settings.checkpoint_bytes, settings.log.segment_bytes) = (CHECKPOINT_BYTES, CHECKPOINT_BYTES / 4);
}

/// Commits `write_count` records of 8,000 bytes to one key, and a small record to a new key after every 50.
#[track_caller]
fn write_large_records(cluster: &mut Cluster, write_count: usize) {
    for index in 0..write_count {
        if index % 50 == 0 {
            cluster.put_value(SHARD, &format!("small-{index}"), 5);
        }
        let mut write = cluster.build_put(SHARD, "large", 1);
        let Mutation::Put(content) = &mut write.mutation else { unreachable!() };
        content.metadata.insert("padding".into(), "x".repeat(8000));
        let request_id =
            cluster.submit_request(cluster.find_leader(SHARD).unwrap(), SHARD, ShardRequest::Write(write));
        cluster.wait_for_commit(request_id);
    }
}

#[track_caller]
fn assert_small_log_writes(cluster: &Cluster, node_id: NodeId) {
    let max_bytes = cluster[node_id].log_records.iter().map(|record| record.len() as u64).max().unwrap();
    assert!(max_bytes < CHECKPOINT_BYTES, "node {node_id} logged {max_bytes} bytes in one write");
}

fn sum_archive_bytes(cluster: &Cluster) -> u64 {
    let nodes = cluster.list_node_ids().into_iter().filter_map(|node_id| cluster[node_id].get_node());
    nodes
        .map(|node| node.engine.estimate_size_bytes(&[STANDBY_ARCHIVE_FAMILY], &[TAIL_ARCHIVE_FAMILY + 1]))
        .sum()
}

fn damage_archives(cluster: &Cluster, node_id: NodeId) {
    for engine in cluster[node_id].disk.engines.borrow().values() {
        engine.damage_span((vec![STANDBY_ARCHIVE_FAMILY], vec![TAIL_ARCHIVE_FAMILY + 1]));
    }
}

#[test]
fn commit_more_on_standbys_than_their_memory_holds() {
    let Outage { mut cluster, follower, .. } = start_with_standbys(force_checkpoints);
    cluster[follower].power_off();
    write_large_records(&mut cluster, 3200);
    assert_recovery_without_standbys(&mut cluster);
    assert_eq!(sum_archive_bytes(&cluster), 0);
}

#[test]
fn hand_archived_entries_to_returning_voter_after_power_loss() {
    let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(force_checkpoints);
    cluster[follower].power_off();
    write_large_records(&mut cluster, 300);
    assert_small_log_writes(&cluster, standbys[1]);
    damage_archives(&cluster, standbys[0]);
    cluster[standbys[1]].cycle_power();
    cluster[leader].wipe_disk();
    assert_recovery_without_standbys(&mut cluster);
    assert_eq!(sum_archive_bytes(&cluster), 0);
}

#[test]
fn hand_off_archived_entries_after_read_errors_have_passed() {
    for is_restarted in [false, true] {
        let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(force_checkpoints);
        cluster[follower].power_off();
        write_large_records(&mut cluster, 300);
        for node_id in standbys {
            damage_archives(&cluster, node_id);
            if is_restarted {
                cluster[node_id].cycle_power();
            }
            cluster.run_for(2 * SECOND);
            cluster[node_id].disk.engines.borrow().values().for_each(|engine| engine.clear_damage());
        }
        cluster[leader].wipe_disk();
        assert_recovery_without_standbys(&mut cluster);
    }
}

#[test]
fn erase_damaged_archive_once_two_voters_have_its_entries() {
    let Outage { mut cluster, follower, standbys, .. } = start_with_standbys(force_checkpoints);
    cluster[follower].power_off();
    write_large_records(&mut cluster, 100);
    damage_archives(&cluster, standbys[0]);
    cluster.run_for(SECOND);
    assert!(cluster.is_ready(standbys[0]));
    assert_recovery_without_standbys(&mut cluster);
    assert_eq!(cluster[standbys[0]].get_node().unwrap().engine.list_damaged_spans(), []);
}

#[test]
fn keep_archived_tail_through_damage_power_loss_and_installation() {
    for delay_ms in (0..10).map(|step| step * 60) {
        let (mut cluster, [_, successor, third]) = Cluster::start_with(0, force_checkpoints);
        cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
        restart_after_missed_writes(&mut cluster, third);
        cluster.run_for(2 * SECOND);
        cluster[successor].power_off();
        cluster.is_waiving_nodes = true;
        write_large_records(&mut cluster, 200);
        damage_archives(&cluster, third);
        cluster.run_for(SECOND);
        write_large_records(&mut cluster, 100);
        // In every other run, the start finds further damage.
        if delay_ms % 120 == 0 {
            damage_archives(&cluster, third);
        }
        cluster[third].cycle_power();
        cluster.run_for(2 * SECOND);
        cluster.put_value(SHARD, "tail", 1);
        cluster.network.remove_all_rules();
        cluster.run_for(delay_ms * MILLISECOND);
        cluster[third].cycle_power();
        cluster[successor].power_on();
        cluster.assert_recovery();
        cluster.assert_disk_counts(None);
        assert_small_log_writes(&cluster, third);
        assert_eq!(sum_archive_bytes(&cluster), 0);
    }
}

#[test]
fn hand_off_archived_tail_after_read_errors_at_start_have_passed() {
    for start_count in 1..=2 {
        let (mut cluster, [leader, successor, third]) = Cluster::start_with(0, force_checkpoints);
        cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
        restart_after_missed_writes(&mut cluster, third);
        cluster.run_for(2 * SECOND);
        cluster[successor].power_off();
        cluster.is_waiving_nodes = true;
        write_large_records(&mut cluster, 200);
        for _ in 0..start_count {
            damage_archives(&cluster, third);
            cluster[third].cycle_power();
            cluster.run_for(2 * SECOND);
            cluster[third].disk.engines.borrow().values().for_each(|engine| engine.clear_damage());
            write_large_records(&mut cluster, 100);
        }
        cluster[third].cycle_power();
        cluster[leader].wipe_disk();
        cluster[successor].power_on();
        cluster.assert_recovery();
        assert_eq!(sum_archive_bytes(&cluster), 0);
    }
}

/// Returns once the third voter has installed its snapshot and applied its archived tail, but has not flushed those rows.
/// The successor is down.
fn start_with_unflushed_tail() -> (Cluster, [NodeId; 3]) {
    let (mut cluster, node_ids @ [leader, successor, third]) = Cluster::start_with(0, force_checkpoints);
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    restart_after_missed_writes(&mut cluster, third);
    cluster.run_for(2 * SECOND);
    cluster[successor].power_off();
    cluster.is_waiving_nodes = true;
    write_large_records(&mut cluster, 200);
    cluster.network.remove_all_rules();
    cluster.wait_until("the tail is applied", |cluster| {
        cluster.get_applied_index(third) == cluster.get_applied_index(leader)
    });
    cluster[third].conditions.background_latency = Duration::MAX;
    cluster.put_values_on_both_sides(1);
    (cluster, node_ids)
}

/// Starts the node on `disk`, whose archives cannot be read for 2 s if `has_read_errors`.
fn start_on_disk(cluster: &mut Cluster, node_id: NodeId, disk: VirtualDisk, has_read_errors: bool) {
    cluster[node_id].conditions.background_latency = STEP;
    cluster[node_id].replace_disk(disk);
    if has_read_errors {
        damage_archives(cluster, node_id);
    }
    cluster.run_for(2 * SECOND);
    cluster[node_id].disk.engines.borrow().values().for_each(|engine| engine.clear_damage());
    // The server repeats a start that a read error has ended.
    if cluster[node_id].is_stopped() {
        cluster[node_id].power_on();
    }
}

#[test]
fn keep_replica_complete_through_read_errors_in_its_applied_tail() {
    for has_read_errors in [false, true] {
        println!("has_read_errors={has_read_errors}");
        let (mut cluster, [leader, successor, third]) = start_with_unflushed_tail();
        let disk = cluster[third].disk.copy_image();
        cluster[third].power_off();
        cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
        cluster[successor].power_on();
        cluster.run_for(2 * SECOND);
        cluster.put_value(SHARD, "second-tail", 1);
        start_on_disk(&mut cluster, third, disk, has_read_errors);
        cluster[leader].wipe_disk();
        cluster.assert_recovery();
    }
}

#[test]
fn keep_disk_through_read_errors_in_applied_tail_before_split() {
    for has_read_errors in [false, true] {
        println!("has_read_errors={has_read_errors}");
        let (mut cluster, [_, successor, third]) = start_with_unflushed_tail();
        cluster.split_shard();
        cluster.put_value(CHILD, UPPER_KEY, 2);
        let disk = cluster[third].disk.copy_image();
        start_on_disk(&mut cluster, third, disk, has_read_errors);
        cluster[successor].power_on();
        cluster.run_for(5 * SECOND);
        cluster.assert_disk_counts(None);
        cluster.assert_acknowledged_values();
    }
}

#[test]
fn flush_applied_tail_without_checkpoint() {
    let (mut cluster, [.., third]) = start_with_unflushed_tail();
    cluster[third].conditions.background_latency = STEP;
    cluster.run_for(SECOND);
    let disk = cluster[third].disk.copy_image();
    cluster[third].replace_disk(disk);
    damage_archives(&cluster, third);
    cluster.run_for(SECOND);
    assert_eq!(cluster[third].exit_error, None);
}

/// The start fails as after any read error, which the server repeats until the peers can rebuild the node.
fn restart_with_unreadable_headers(cluster: &mut Cluster, node_id: NodeId) {
    cluster[node_id].cycle_power();
    for engine in cluster[node_id].disk.engines.borrow().values() {
        engine.damage_span((vec![REPLICA_FAMILY], vec![REPLICA_FAMILY + 1]));
    }
    cluster.run_for(SECOND);
    let error = cluster[node_id].exit_error.take();
    assert!(error.as_ref().is_some_and(|error| error.contains("cannot read")), "{error:?}");
}

#[test]
fn keep_disks_whose_replica_headers_are_unreadable_for_one_start() {
    let (mut cluster, node_ids) = Cluster::start();
    cluster.put_values(SHARD, 5, 1);
    for node_id in node_ids {
        restart_with_unreadable_headers(&mut cluster, node_id);
    }
    for node_id in node_ids {
        cluster[node_id].disk.engines.borrow().values().for_each(|engine| engine.clear_damage());
        cluster[node_id].cycle_power();
    }
    cluster.assert_recovery();
    cluster.assert_disk_counts(None);
}

#[test]
fn abandon_disk_whose_replica_headers_are_damaged_without_a_copy() {
    let (mut cluster, [.., third]) = Cluster::start();
    cluster.put_values(SHARD, 5, 1);
    restart_with_unreadable_headers(&mut cluster, third);
    let fs = std::sync::Arc::new(cluster[third].disk.fs.clone());
    zonemeta_node::Disk::abandon_unreadable(fs, &cluster[third].settings.data_directory, third, [7, 8])
        .unwrap();
    cluster[third].cycle_power();
    cluster.assert_recovery();
    cluster.assert_disk_counts(Some(third));
}

/// Returns once the tail of the third voter has twice the minimum of its memory limit. The successor is down.
fn start_with_tail_above_memory_limit() -> (Cluster, [NodeId; 3]) {
    let (mut cluster, node_ids @ [_, successor, third]) = Cluster::start_with(0, force_checkpoints);
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    restart_after_missed_writes(&mut cluster, third);
    cluster.run_for(2 * SECOND);
    cluster[successor].power_off();
    cluster.is_waiving_nodes = true;
    write_large_records(&mut cluster, 4200);
    (cluster, node_ids)
}

#[test]
fn commit_more_on_tail_than_its_memory_holds() {
    let (mut cluster, [_, successor, third]) = start_with_tail_above_memory_limit();
    cluster.network.remove_all_rules();
    cluster.wait_until("the voter is complete", |cluster| cluster.has_record(third, "small-4150"));
    cluster[successor].power_on();
    cluster.assert_recovery();
    assert_eq!(sum_archive_bytes(&cluster), 0);
}

#[test]
fn hand_off_tail_that_exceeded_its_memory_limit() {
    for is_restarted in [false, true] {
        let (mut cluster, [leader, successor, third]) = start_with_tail_above_memory_limit();
        if is_restarted {
            cluster[third].cycle_power();
            cluster.run_for(2 * SECOND);
        }
        cluster[leader].wipe_disk();
        cluster[successor].power_on();
        cluster.assert_recovery();
        assert_eq!(sum_archive_bytes(&cluster), 0);
    }
}

/// The engine has flushed the new start of the tail, but the log has no later checkpoint.
#[test]
fn keep_skipped_entries_that_the_log_still_has_at_a_start() {
    let (mut cluster, [leader, successor, third]) = Cluster::start_with(0, force_snapshots);
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    restart_after_missed_writes(&mut cluster, third);
    cluster.run_for(2 * SECOND);
    cluster[successor].power_off();
    cluster.is_waiving_nodes = true;
    write_large_records(&mut cluster, 4200);
    cluster[third].get_node().unwrap().engine.flush().unwrap();
    cluster[third].cycle_power();
    cluster.run_for(2 * SECOND);
    cluster[leader].wipe_disk();
    cluster[successor].power_on();
    cluster.assert_recovery();
}
