//! A follower that has missed entries.

use std::time::Duration;

use zonemeta_protocol::{Mutation, NodeId, ShardRequest, WriteRequest};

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
        settings.replication.snapshot_bytes_per_second = BYTES_PER_SECOND;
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
