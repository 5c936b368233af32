//! A follower that has missed entries.

use std::cell::Cell;
use std::time::Duration;

use zonemeta_protocol::{Mutation, NodeId, ShardRequest, WriteRequest};
use zonemeta_storage::memory::{EngineFaults, StagingSpace};

use crate::harness::*;

/// The node misses overwrites and a delete, and then starts again.
pub fn restart_after_missed_writes(cluster: &mut Cluster, node_id: NodeId) {
    let leader = cluster.wait_for_leader(SHARD);
    let write = cluster.submit_put(leader, SHARD, "deleted", 1);
    cluster.wait_for_commit(write);
    cluster.put_values(SHARD, 10, 1);
    cluster[node_id].power_off();
    let delete = WriteRequest { mutation: Mutation::Delete, ..cluster.build_put(SHARD, "deleted", 0) };
    cluster.call_leader(SHARD, ShardRequest::Write(delete)).unwrap();
    cluster.put_values(SHARD, 30, 2);
    cluster.run_for(SECOND);
    cluster[node_id].power_on();
}

fn count_messages(cluster: &Cluster, kind: Kind) -> usize {
    cluster.list_packets(Duration::ZERO, |header| header.is_message(SHARD, kind)).len()
}

#[test]
fn catch_up_from_retained_log() {
    let (mut cluster, [.., third]) = Cluster::start();
    restart_after_missed_writes(&mut cluster, third);
    cluster.assert_recovery();
    assert_eq!(count_messages(&cluster, Kind::SnapshotOffer), 0);
}

#[test]
fn catch_up_from_snapshot() {
    let (mut cluster, [.., third]) = Cluster::start_with(0, force_snapshots);
    restart_after_missed_writes(&mut cluster, third);
    cluster.assert_recovery();
    assert_eq!(count_messages(&cluster, Kind::SnapshotOffer), 1);
    assert!(count_messages(&cluster, Kind::SnapshotChunk) > 5);
    cluster.assert_disk_counts(None);
}

#[test]
fn finish_snapshot_after_each_kind_of_message_is_lost() {
    for kind in [Kind::SnapshotOffer, Kind::SnapshotChunk, Kind::SnapshotAcknowledgement, Kind::SnapshotEnd] {
        let (mut cluster, [.., third]) = Cluster::start_with(0, force_snapshots);
        cluster.network.hold_messages(SHARD, kind);
        restart_after_missed_writes(&mut cluster, third);
        cluster.wait_for_message(SHARD, kind);
        cluster.assert_recovery();
    }
}

#[test]
fn serve_again_when_leader_dies_and_only_other_follower_needs_snapshot() {
    for kind in [None, Some(Kind::SnapshotOffer), Some(Kind::SnapshotChunk), Some(Kind::SnapshotEnd)] {
        for lagging_index in [1, 2] {
            let (mut cluster, nodes) = Cluster::start_with(0, force_snapshots);
            cluster.is_waiving_nodes = kind.is_none();
            restart_after_missed_writes(&mut cluster, nodes[lagging_index]);
            kind.into_iter().for_each(|kind| cluster.wait_for_message(SHARD, kind));
            cluster[nodes[0]].power_off();
            cluster.put_value(SHARD, "key", 3);
            cluster.assert_acknowledged_values();
            cluster[nodes[0]].power_on();
            cluster.assert_recovery();
        }
    }
}

#[test]
fn keep_leaders_while_snapshot_reads_are_slow() {
    let (mut cluster, [leader, _, third]) = Cluster::start_with(0, |settings| {
        force_snapshots(settings);
        settings.replication.snapshot_chunk_bytes = 1024;
    });
    let term = cluster.get_term(leader);
    restart_after_missed_writes(&mut cluster, third);
    // Each read takes longer than the stall timeout.
    cluster[leader].conditions.background_latency = 2 * SECOND;
    cluster.wait_for_message(SHARD, Kind::SnapshotOffer);
    let (start, snapshot_index) = (cluster.time, cluster.get_applied_index(leader));
    while cluster.get_applied_index(third) < snapshot_index {
        let write_start = cluster.time;
        cluster.put_value(SHARD, "key", 3);
        assert!(cluster.time - write_start < 10 * MILLISECOND && cluster.time - start < 30 * SECOND);
        cluster.assert_throughout(100 * MILLISECOND, "the leader serves", |c| {
            c.find_leader(SHARD) == Some(leader)
        });
    }
    assert!(cluster.time - start > 4 * SECOND);
    cluster[leader].conditions.background_latency = STEP;
    cluster.assert_recovery();
    assert_eq!(cluster.get_term(leader), term);
    assert_eq!(count_messages(&cluster, Kind::SnapshotOffer), 1, "the writes forced another snapshot");
}

#[test]
fn limit_snapshot_rate() {
    const BYTES_PER_SECOND: u64 = 2000;
    let (mut cluster, [leader, _, third]) = Cluster::start_with(0, |settings| {
        force_snapshots(settings);
        settings.replication.repair_bytes_per_second = BYTES_PER_SECOND;
    });
    let rule = cluster.network.copy_packets(|header| header.is_message(SHARD, Kind::SnapshotChunk));
    restart_after_missed_writes(&mut cluster, third);
    cluster
        .wait_until("the follower is current", |c| c.get_applied_index(third) == c.get_applied_index(leader));
    let (last, others) = cluster.network.get_packets(rule).split_last().unwrap();
    let size_bytes: usize = others.iter().map(|packet| packet.bytes.len()).sum();
    let rate = size_bytes as f64 / (last.header.sent_at - others[0].header.sent_at).as_secs_f64();
    assert!(rate <= BYTES_PER_SECOND as f64, "the rate is {rate} bytes per second");
}

const SLOW_REPAIR_BYTES_PER_SECOND: u64 = 128 << 10;

fn start_with_slow_repair(node_id: NodeId) -> (Cluster, [NodeId; 3]) {
    Cluster::start_with(0, |settings| {
        if settings.node_id == node_id {
            settings.replication.repair_bytes_per_second = SLOW_REPAIR_BYTES_PER_SECOND;
        }
    })
}

/// Leaves `node_id` about 1 MiB behind, in entries that the leader retains.
fn miss_large_writes(cluster: &mut Cluster, node_id: NodeId) {
    cluster[node_id].power_off();
    cluster.run_for(SECOND);
    for key_index in 0..1000 {
        let write = cluster.build_put(SHARD, &format!("{key_index:01000}"), 1);
        cluster.call_leader(SHARD, ShardRequest::Write(write)).unwrap();
    }
}

#[test]
fn limit_catch_up_rate_at_sender_and_at_receiver() {
    for limited_index in [0, 2] {
        let limited = Cluster::start().1[limited_index];
        let (mut cluster, [leader, _, third]) = start_with_slow_repair(limited);
        miss_large_writes(&mut cluster, third);
        let rule = cluster
            .network
            .copy_packets(move |header| header.is_message(SHARD, Kind::Append) && header.to == third);
        cluster[third].power_on();
        cluster.wait_until("the follower is current", |c| {
            c.get_applied_index(third) == c.get_applied_index(leader)
        });
        let packets = cluster.network.get_packets(rule);
        let size_bytes: usize = packets.iter().map(|packet| packet.bytes.len()).sum();
        let duration = packets.last().unwrap().header.sent_at - packets[0].header.sent_at;
        // The first and the last window are not paced.
        let max_bytes = duration.as_secs_f64() * SLOW_REPAIR_BYTES_PER_SECOND as f64 + (384 << 10) as f64;
        assert!((800 << 10..max_bytes as usize).contains(&size_bytes), "{size_bytes} bytes in {duration:?}");
    }
}

#[test]
fn stop_pacing_when_commits_need_the_lagging_follower() {
    let limited = Cluster::start().1[2];
    let (mut cluster, [_, second, third]) = start_with_slow_repair(limited);
    miss_large_writes(&mut cluster, third);
    cluster[third].power_on();
    cluster.run_for(SECOND);
    cluster[second].power_off();
    let start = cluster.time;
    cluster.put_value(SHARD, "key", 2);
    assert!(cluster.time - start < SECOND, "the write took {:?}", cluster.time - start);
}

#[test]
fn drop_entries_while_the_engine_of_a_follower_is_far_behind() {
    let (mut cluster, [leader, _, third]) = Cluster::start();
    cluster[third].disk.set_engine_faults(EngineFaults { write_pressure: 2.0, ..EngineFaults::default() });
    cluster.run_for(SECOND);
    let applied_index = cluster.get_applied_index(leader);
    cluster.put_values(SHARD, 10, 1);
    cluster.run_for(SECOND);
    assert!(cluster.get_applied_index(third) <= applied_index);
    cluster[third].disk.set_engine_faults(EngineFaults::default());
    cluster.assert_recovery();
}

#[test]
fn replay_the_log_without_writing_it_again() {
    let (mut cluster, [.., third]) = Cluster::start();
    cluster.put_values(SHARD, 200, 1);
    cluster.run_for(SECOND);
    let take_log_bytes = |cluster: &mut Cluster| {
        cluster[third].log_records.drain(..).map(|record| record.len()).sum::<usize>()
    };
    let original_bytes = take_log_bytes(&mut cluster);
    cluster[third].cycle_power();
    cluster.run_for(SECOND);
    let restart_bytes = take_log_bytes(&mut cluster);
    assert!(restart_bytes < original_bytes / 10, "{restart_bytes} bytes after a log of {original_bytes}");
    cluster[third].cycle_power();
    cluster.assert_recovery();
}

#[test]
fn return_no_leader_to_a_node_that_is_catching_up() {
    let (mut cluster, [.., third]) = Cluster::start_with(0, |settings| {
        settings.shards_per_node = 4;
        settings.replication.repair_bytes_per_second = SLOW_REPAIR_BYTES_PER_SECOND;
    });
    miss_large_writes(&mut cluster, third);
    cluster[third].power_on();
    cluster.assert_throughout(6 * SECOND, "the node leads no shard", |c| c.count_leaders(third) == 0);
    cluster.wait_until("a leader returns", |c| c.count_leaders(third) > 0);
}

/// The third node returns, and has missed about 20 KB of changes.
fn restart_with_staging_space(staging_space: StagingSpace) -> (Cluster, [NodeId; 3]) {
    let (mut cluster, nodes @ [.., third]) = Cluster::start_with(0, force_snapshots);
    cluster.put_value(SHARD, "unchanged", 1);
    cluster.run_for(2 * SECOND);
    cluster[third].power_off();
    cluster.put_values(SHARD, 400, 2);
    cluster.run_for(SECOND);
    cluster[third]
        .disk
        .set_engine_faults(EngineFaults { staging_space: Some(staging_space), ..Default::default() });
    cluster[third].power_on();
    cluster.wait_for_message(SHARD, Kind::SnapshotChunk);
    (cluster, nodes)
}

#[test]
fn erase_the_old_rows_for_changes_that_would_take_the_space_of_puts() {
    let (mut cluster, [.., third]) =
        restart_with_staging_space(StagingSpace { nearly_full_bytes: 4 << 10, max_bytes: 1 << 20 });
    cluster.wait_until("the old rows are erased", |cluster| !cluster.has_record(third, "unchanged"));
    cluster.assert_recovery();
}

#[test]
fn keep_the_old_rows_beside_changes_while_only_the_sender_is_live() {
    let (mut cluster, [_, second, third]) =
        restart_with_staging_space(StagingSpace { nearly_full_bytes: 12 << 10, max_bytes: 1 << 20 });
    let rule = cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    cluster[second].power_off();
    cluster.run_for(SECOND);
    cluster.network.remove_rule(rule);
    cluster.assert_throughout(5 * SECOND, "the rows exist", |cluster| cluster.has_record(third, "unchanged"));
    assert!(cluster.has_record(third, "key-399"));
}

#[test]
fn keep_the_old_rows_beside_changes_while_both_sources_have_unread_damage() {
    let (mut cluster, [first, second, third]) =
        restart_with_staging_space(StagingSpace { nearly_full_bytes: 4 << 10, max_bytes: 1 << 20 });
    crate::readiness::add_latent_damage(&mut cluster, &[first, second]);
    cluster
        .assert_throughout(10 * SECOND, "the rows exist", |cluster| cluster.has_record(third, "unchanged"));
}

#[test]
fn back_off_while_a_snapshot_does_not_fit() {
    let (mut cluster, [.., third]) =
        restart_with_staging_space(StagingSpace { nearly_full_bytes: 4 << 10, max_bytes: 12 << 10 });
    let rule = cluster.network.copy_packets(|header| header.kind == Kind::SnapshotChunk);
    cluster.run_for(20 * SECOND);
    let size_bytes: usize = cluster.network.get_packets(rule).iter().map(|packet| packet.bytes.len()).sum();
    assert!(size_bytes < 200 << 10, "the chunks have {size_bytes} bytes");
    cluster[third].disk.set_engine_faults(EngineFaults::default());
    cluster.wait_until("the node has caught up", |cluster| cluster.has_record(third, "key-399"));
    cluster.assert_recovery();
}

/// Returns the bytes of the chunks that are sent in the next `duration`.
fn measure_chunk_bytes(cluster: &mut Cluster, duration: Duration) -> usize {
    let rule = cluster.network.copy_packets(|header| header.kind == Kind::SnapshotChunk);
    cluster.run_for(duration);
    let size_bytes = cluster.network.get_packets(rule).iter().map(|packet| packet.bytes.len()).sum();
    cluster.network.remove_rule(rule);
    size_bytes
}

#[test]
fn leave_the_space_of_puts_to_them_after_a_needed_snapshot_has_not_fitted() {
    let (mut cluster, [_, second, third]) =
        restart_with_staging_space(StagingSpace { nearly_full_bytes: 1 << 10, max_bytes: 16 << 10 });
    cluster[second].power_off();
    cluster.run_for(10 * SECOND);
    let size_bytes = measure_chunk_bytes(&mut cluster, 20 * SECOND);
    // Ten attempts that each fill the disk send over 200 KiB.
    assert!(size_bytes < 140 << 10, "the chunks have {size_bytes} bytes");
    let staging_space = Some(StagingSpace { nearly_full_bytes: 12 << 10, max_bytes: 1 << 20 });
    cluster[third].disk.set_engine_faults(EngineFaults { staging_space, ..Default::default() });
    cluster.wait_until("the node has caught up", |cluster| cluster.has_record(third, "key-399"));
}

#[test]
fn leave_the_space_of_puts_to_them_in_every_attempt_of_a_snapshot_that_does_not_fit() {
    const MAX_BYTES: u64 = 16 << 10;
    let (mut cluster, [_, second, third]) =
        restart_with_staging_space(StagingSpace { nearly_full_bytes: 1 << 10, max_bytes: MAX_BYTES });
    cluster[second].power_off();
    cluster.run_for(20 * SECOND);
    let peak_bytes =
        cluster[third].disk.engines.borrow().values().map(|engine| engine.get_peak_staged_bytes()).max();
    // One window of chunks is staged before the engine reports its space.
    assert!(peak_bytes < Some(MAX_BYTES / 2), "an attempt has staged {peak_bytes:?} bytes");
    assert!(!cluster.has_record(third, "key-399"));
}

#[test]
fn install_a_snapshot_that_fits_although_its_estimate_does_not() {
    let (mut cluster, [leader, second, third]) = Cluster::start_with(0, force_snapshots);
    cluster.put_values(SHARD, 1000, 1);
    cluster.run_for(2 * SECOND);
    cluster[third].power_off();
    cluster.put_values(SHARD, 200, 2);
    cluster.run_for(SECOND);
    // The estimate includes the unchanged rows.
    let staging_space = Some(StagingSpace { nearly_full_bytes: 1 << 10, max_bytes: 40 << 10 });
    cluster[third].disk.set_engine_faults(EngineFaults { staging_space, ..Default::default() });
    let rule = cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    cluster[third].power_on();
    cluster.wait_for_message(SHARD, Kind::SnapshotChunk);
    // With two live sources, the receiver would erase its rows and take a full copy.
    cluster[second].power_off();
    cluster.run_for(SECOND);
    cluster.network.remove_rule(rule);
    cluster.wait_for_message(SHARD, Kind::SnapshotRefusal);
    let applied_index = cluster.get_applied_index(leader);
    cluster.wait_until("the node has caught up", |cluster| cluster.get_applied_index(third) >= applied_index);
    cluster[second].power_on();
    cluster.assert_recovery();
}

/// The leader probes a follower after its absence, and an idle shard gets no acknowledgement that would end that.
#[test]
fn ignore_delayed_rejection_of_acknowledged_entry() {
    for is_delivered_during_absence in [true, false] {
        let (mut cluster, [.., third]) = Cluster::start_with(0, force_snapshots);
        let is_append = move |header: &Header| header.is_message(SHARD, Kind::Append) && header.to == third;
        let appends = cluster.network.hold_packets(is_append);
        cluster.put_value(SHARD, "key", 1);
        cluster.network.remove_rule(appends);
        // The first response is a rejection. Its duplicate arrives after the acknowledgement of the retransmission.
        let is_rejection_due = Cell::new(true);
        let rejection = cluster.network.copy_packets(move |header| {
            header.is_message(SHARD, Kind::AppendResponse) && header.from == third && is_rejection_due.take()
        });
        cluster.run_for(3 * SECOND);
        let isolation = cluster.network.isolate_node(third);
        cluster.run_for(SECOND * 3 / 4);
        if !is_delivered_during_absence {
            cluster.network.remove_rule(isolation);
            cluster.run_for(3 * SECOND);
        }
        let count_transfers = |cluster: &Cluster| {
            count_messages(cluster, Kind::Append) + count_messages(cluster, Kind::SnapshotOffer)
        };
        let expected_count = count_transfers(&cluster);
        cluster.network.release_packets(rejection);
        cluster.run_step();
        cluster.network.remove_all_rules();
        cluster.run_for(3 * SECOND);
        let node_ids = cluster.list_node_ids();
        assert_eq!(cluster.sum_statistic(&node_ids, |statistics| statistics.under_replicated_count), 0);
        assert_eq!(count_transfers(&cluster), expected_count);
    }
}
