//! Power loss at every step of an operation. It must cost neither an acknowledged write nor a disk.

use zonemeta_node::NodeSettings;
use zonemeta_protocol::{NodeId, ShardId};

use crate::catch_up::restart_after_missed_writes;
use crate::harness::*;

/// A checkpoint follows every fourth batch, and a new segment every second.
fn checkpoint_often(settings: &mut NodeSettings) {
    settings.checkpoint_bytes = 16 << 10;
    settings.log.segment_bytes = 8 << 10;
    settings.worker_count = 2;
}

fn assert_recovery_from_power_loss(cluster: &mut Cluster) {
    for node_id in NODE_IDS {
        cluster[node_id].disk.fs.fail_after(None);
        cluster[node_id].cycle_power();
    }
    cluster.assert_recovery();
    cluster.assert_disk_counts(None);
}

/// Writes until `node_id` stops on an I/O error.
fn write_until_exit(cluster: &mut Cluster, node_id: NodeId) {
    for value in 0..100 {
        if cluster[node_id].exit_error.is_some() {
            return;
        }
        cluster.put_value(SHARD, &format!("key-{value}"), value);
    }
    panic!("node {node_id} ignored an I/O error");
}

#[test]
fn keep_write_when_all_nodes_lose_power_as_it_is_acknowledged() {
    for key_count in 1..8 {
        let (mut cluster, _) = Cluster::start_with(key_count as u64, checkpoint_often);
        cluster.put_values(SHARD, key_count, 1);
        assert_recovery_from_power_loss(&mut cluster);
    }
}

#[test]
fn recover_from_power_loss_at_each_step_of_checkpoint() {
    for step_count in 0..40 {
        let (mut cluster, [leader, ..]) = Cluster::start_with(step_count, checkpoint_often);
        // The engine's flush ends before the checkpoint's sync in some runs, and long after it in others.
        let (sync_steps, flush_steps) = if step_count % 2 == 0 { (3, 1) } else { (1, 12) };
        for node_id in NODE_IDS {
            cluster[node_id].conditions.sync_latency = sync_steps * STEP;
            cluster[node_id].conditions.background_latency = flush_steps * STEP;
        }
        cluster.put_value(ShardId(2), "idle", 1);
        cluster.put_values(SHARD, 6, 1);
        for index in 0..step_count {
            cluster.submit_put(leader, SHARD, &format!("pending-{index}"), 1);
            cluster.run_step();
        }
        assert_recovery_from_power_loss(&mut cluster);
    }
}

#[test]
fn recover_from_failure_at_each_file_operation_of_checkpoint() {
    for operation_count in 0..40 {
        let (mut cluster, [.., third]) = Cluster::start_with(operation_count, checkpoint_often);
        cluster.put_value(ShardId(2), "idle", 1);
        cluster[third].disk.fs.fail_after(Some(operation_count));
        write_until_exit(&mut cluster, third);
        assert_recovery_from_power_loss(&mut cluster);
    }
}

#[test]
fn recover_from_failure_at_each_file_operation_of_recovery() {
    let (mut cluster, [leader, ..]) = Cluster::start_with(0, checkpoint_often);
    cluster.put_values(SHARD, 20, 1);
    for operation_count in 0.. {
        cluster[leader].cycle_power();
        cluster[leader].disk.fs.fail_after(Some(operation_count));
        cluster.run_for(10 * STEP);
        if cluster[leader].exit_error.is_none() {
            assert!(operation_count > 20);
            break;
        }
    }
    assert_recovery_from_power_loss(&mut cluster);
}

#[test]
fn recover_from_power_loss_at_each_step_of_snapshot_installation() {
    for step_count in 0.. {
        let (mut cluster, [leader, _, third]) = Cluster::start_with(step_count, |settings| {
            checkpoint_often(settings);
            force_snapshots(settings);
            settings.replication.snapshot_chunk_bytes = 1024;
        });
        restart_after_missed_writes(&mut cluster, third);
        cluster.wait_for_message(SHARD, Kind::SnapshotOffer);
        let snapshot_index = cluster.get_applied_index(leader);
        cluster.submit_put(leader, SHARD, "pending", 1);
        cluster.run_for(step_count as u32 * STEP);
        let is_finished = cluster.get_applied_index(third) > snapshot_index;
        assert_recovery_from_power_loss(&mut cluster);
        if is_finished {
            assert!(step_count > 10);
            break;
        }
        assert!(step_count < 200, "the snapshot does not finish");
    }
}

#[test]
fn recover_overwritten_entries_after_their_segments_are_released() {
    for key_count in [0, 1, 2, 4, 30] {
        let (mut cluster, [leader, ..]) = Cluster::start_with(0, checkpoint_often);
        let first_segments = cluster[leader].disk.list_log_segments();
        // The uncommitted entries span several segments and checkpoints before the next leader replaces them.
        let isolation = cluster.network.isolate_node(leader);
        for index in 0..20 {
            cluster.submit_put(leader, SHARD, &format!("lost-{index}"), 1);
            cluster.run_for(3 * STEP);
        }
        cluster.wait_for_failover(SHARD, leader);
        cluster.put_value(SHARD, "key", 1);
        cluster.network.remove_rule(isolation);
        let applied_index = cluster.get_applied_index(leader);
        cluster.wait_until("the entries are replaced", |c| c.get_applied_index(leader) > applied_index);
        cluster.put_values(SHARD, key_count, 2);
        assert!(!cluster[leader].disk.list_log_segments().contains(&first_segments[0]));
        assert_recovery_from_power_loss(&mut cluster);
        assert_eq!(cluster.get_value(SHARD, "lost-0"), None);
    }
}

#[test]
fn release_log_while_one_shard_is_busy_and_others_are_idle() {
    let (mut cluster, [leader, ..]) = Cluster::start_with(0, checkpoint_often);
    cluster.put_value(ShardId(2), "idle", 1);
    let mut segment_counts = Vec::new();
    for value in 0..8 {
        cluster.put_values(SHARD, 10, value);
        cluster.run_for(SECOND);
        segment_counts.push(cluster[leader].disk.list_log_segments().len());
    }
    // Without releases, each round would add six segments.
    assert!(segment_counts.iter().all(|&count| count < 20), "{segment_counts:?}");
    assert_recovery_from_power_loss(&mut cluster);
}

#[test]
fn keep_log_until_engine_is_flushed() {
    let (mut cluster, _) = Cluster::start_with(0, checkpoint_often);
    NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].conditions.background_latency = 10 * SECOND);
    cluster.put_values(SHARD, 20, 1);
    // Idle workers take part in the checkpoint within a second.
    cluster.run_for(2500 * MILLISECOND);
    cluster.put_values(SHARD, 20, 2);
    cluster.run_for(2500 * MILLISECOND);
    NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].conditions.background_latency = STEP);
    assert_recovery_from_power_loss(&mut cluster);
}

#[test]
fn keep_unapplied_entry_of_idle_worker_while_other_worker_releases_log() {
    let (mut cluster, [leader, successor, third]) = Cluster::start_with(0, checkpoint_often);
    cluster.is_waiving_nodes = true;
    cluster.network.isolate_replica(SHARD, successor);
    cluster.put_value(SHARD, "key", 1);
    cluster.put_values(ShardId(2), 15, 1);
    assert!(cluster.get_applied_index(third) < cluster.get_applied_index(leader));
    cluster[leader].power_off();
    cluster[third].cycle_power();
    cluster.network.remove_all_rules();
    cluster.assert_acknowledged_values();
}

#[test]
fn apply_no_log_entry_to_partial_snapshot_after_restart() {
    // Only the first leader truncates its log.
    let (mut cluster, [leader, _, third]) = Cluster::start_with(0, |settings| {
        if settings.node_id == NodeId(1) {
            force_snapshots(settings);
        }
    });
    cluster.is_waiving_nodes = true;
    assert_eq!(leader, NodeId(1));
    cluster.put_value(SHARD, "unchanged", 1);
    restart_after_missed_writes(&mut cluster, third);
    cluster.wait_for_message(SHARD, Kind::SnapshotChunk);
    cluster[third].get_node().unwrap().engine.flush().unwrap();
    cluster[leader].power_off();
    cluster[third].cycle_power();
    cluster.put_value(SHARD, "key", 1);
    cluster[leader].power_on();
    cluster.assert_recovery();
}

#[test]
fn verify_a_restarted_replica_whose_longer_log_was_replaced() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster.network.isolate_node(leader);
    for value in 0..50 {
        cluster.submit_put(leader, SHARD, &format!("lost-{value}"), value);
        cluster.run_for(5 * MILLISECOND);
    }
    cluster.wait_for_failover(SHARD, leader);
    cluster[leader].cycle_power();
    cluster.assert_shard_recovery(SHARD);
}
