//! The procedure of `admin recover`, with the command's own planner, beside former voters that are only silent.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::task::{Context, Poll, Waker};

use zonemeta_client::recovery::{RecoveryDecision, RecoveryInventory, RecoveryPlan, RecoveryPlanner};
use zonemeta_node::{SUPERSEDED_DIRECTORY_NAME, read_superseded_file};
use zonemeta_protocol::{
    ERA_SHIFT, Error, NodeId, RecoveryEpoch, RecoveryFence, Rejection, Reply, RequestBody, ShardDescriptor,
    ShardId, ShardRequest, WriteOutcome, build_uuid, get_uuid_time_ms,
};
use zonemeta_storage::{FileSystem, RowChange};

use crate::harness::*;
use crate::quorum_recovery::{build_fence, call_until_accepted, put_version, store_fence};

/// Runs `admin recover --shard` from a host that does not reach `silent_ids`. Returns the executed plan.
pub fn execute_recovery(
    cluster: &mut Cluster,
    silent_ids: &[NodeId],
    destroyed_ids: &[NodeId],
) -> Result<Box<RecoveryPlan>, String> {
    cluster.run_for(3 * SECOND);
    let retired_ids = destroyed_ids.iter().copied().collect();
    let inventory = RecoveryInventory {
        nodes: cluster.get_map().nodes.clone(),
        retired_ids,
        destroyed_ids: destroyed_ids.iter().copied().collect(),
        ..Default::default()
    };
    let node_ids = cluster.list_node_ids().into_iter().filter(|id| !silent_ids.contains(id)).collect();
    let (command_id, cluster) = (cluster.time.as_millis() as u64, RefCell::new(cluster));
    let call_node = async |node_id, body| {
        let result = call_until_accepted(&mut cluster.borrow_mut(), node_id, body);
        result.map_err(|rejection| Error::invalid_argument(format!("{rejection:?}")))
    };
    let procedure = std::pin::pin!(async {
        let planner = RecoveryPlanner::inspect_cluster(&call_node, node_ids).await?;
        let decisions = planner.plan_shards(&[SHARD]).await;
        let fence = planner.build_fence(&inventory, &decisions, command_id)?.ok_or("no shard is planned")?;
        let (_, decision) = planner.store_fence(&fence, decisions, &[SHARD]).await?.remove(0);
        let RecoveryDecision::Recover(plan) = decision? else { panic!("the stopped shard has no plan") };
        for body in plan.build_requests() {
            call_node(plan.survivor, body).await.map_err(|error| error.message)?;
        }
        Ok(plan)
    });
    let Poll::Ready(result) = procedure.poll(&mut Context::from_waker(Waker::noop())) else { unreachable!() };
    result
}

fn run_recovery(
    cluster: &mut Cluster,
    silent_ids: &[NodeId],
    destroyed_ids: &[NodeId],
) -> Result<(), String> {
    execute_recovery(cluster, silent_ids, destroyed_ids).map(drop)
}

#[track_caller]
fn assert_no_read(cluster: &mut Cluster, node_id: NodeId) {
    let result = cluster.call_node(node_id, SHARD, cluster.build_get(SHARD, "key-0"));
    assert!(result.is_err(), "a former voter served a read: {result:?}");
}

/// The first two voters are silent, and their zones have further nodes. The recovery must wait until one is replaced. The
/// former leader then returns while the survivor is down.
fn recover_beside_silent_voters(silence_nodes: impl FnOnce(&mut Cluster, [NodeId; 3])) {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let [_, _, arbiter] = [leader, successor, leader].map(|node_id| cluster.add_node(node_id));
    cluster.put_values(SHARD, 5, 1);
    cluster.run_for(SECOND);
    silence_nodes(&mut cluster, [leader, successor, arbiter]);
    let result = run_recovery(&mut cluster, &[leader, successor, arbiter], &[]);
    assert!(result.as_ref().is_err_and(|error| error.contains("may still form a quorum")), "{result:?}");

    cluster[successor].conditions.is_paused = false;
    cluster[successor].wipe_disk();
    cluster.network.remove_all_rules();
    cut_off_together(&mut cluster, &[leader, arbiter]);
    run_recovery(&mut cluster, &[leader, arbiter], &[]).unwrap();
    cluster.wait_for_failover(SHARD, leader);
    cluster.put_values(SHARD, 5, 2);
    cluster.run_for(SECOND);
    cluster[third].power_off();
    cluster.network.remove_all_rules();
    for node_id in [leader, arbiter] {
        cluster[node_id].conditions.is_paused = false;
        if cluster[node_id].is_stopped() {
            cluster[node_id].power_on();
            cluster.run_step();
        }
    }
    for _ in 0..10 {
        assert_no_read(&mut cluster, leader);
        cluster.run_for(300 * MILLISECOND);
    }
    cluster.publish_descriptor(SHARD);
    cluster
        .wait_until("the former voter is removed", |cluster| cluster.find_replica(leader, SHARD).is_none());
    cluster.assert_acknowledged_values();
}

fn cut_off_together(cluster: &mut Cluster, node_ids: &[NodeId]) {
    let node_ids = node_ids.to_vec();
    cluster
        .network
        .hold_packets(move |header| node_ids.contains(&header.from) != node_ids.contains(&header.to));
}

#[test]
fn serve_nothing_from_former_voters_after_a_pause() {
    for pause_stops_clocks in [false, true] {
        recover_beside_silent_voters(|cluster, node_ids| {
            cut_off_together(cluster, &node_ids);
            for node_id in node_ids {
                cluster[node_id].conditions.pause_stops_clocks = pause_stops_clocks;
                cluster[node_id].conditions.is_paused = true;
            }
        });
    }
}

#[test]
fn serve_nothing_from_former_voters_that_were_cut_off() {
    recover_beside_silent_voters(|cluster, node_ids| cut_off_together(cluster, &node_ids));
    recover_beside_silent_voters(|cluster, ids| {
        ids.into_iter().for_each(|id| _ = cluster.network.isolate_node(id))
    });
}

#[test]
fn serve_nothing_from_former_voters_that_restart_with_their_arbiters() {
    for isolation_time in [STEP, 5 * SECOND] {
        recover_beside_silent_voters(|cluster, node_ids| {
            cut_off_together(cluster, &node_ids);
            cluster.run_for(isolation_time);
            node_ids.into_iter().for_each(|node_id| cluster[node_id].power_off());
        });
    }
}

/// The third voter never learns of the fence, and every other node restarts after releasing the fence's log segment.
#[test]
fn keep_shard_stopped_until_a_later_command_recovers_it() {
    let (mut cluster, [leader, successor, third]) = Cluster::start_with(0, |settings| {
        (settings.worker_count, settings.checkpoint_bytes, settings.log.segment_bytes) =
            (2, 1 << 10, 8 << 10);
    });
    cluster.put_values(SHARD, 5, 1);
    cluster.network.hold_packets(move |header| header.kind == Kind::Fence && header.to == third);
    let fence = build_fence(&mut cluster, SHARD, leader);
    store_fence(&mut cluster, &fence, &[leader, successor]);
    cluster.put_values(ShardId(2), 200, 1);
    [leader, successor].into_iter().for_each(|node_id| cluster[node_id].cycle_power());
    cluster.network.remove_all_rules();
    cluster.assert_throughout(5 * SECOND, "the shard has no leader", |c| c.find_leader(SHARD).is_none());
    let rival = RequestBody::StoreRecoveryFence(Box::new(RecoveryFence { command_id: 1, ..fence }));
    assert!(matches!(cluster.call_worker(third, rival), Err(Rejection::InvalidArgument(_))));
    run_recovery(&mut cluster, &[], &[]).unwrap();
    cluster.assert_shard_recovery(SHARD);
}

#[test]
fn stop_destroyed_node_that_returns() {
    let (mut cluster, [leader, successor, _]) = Cluster::start();
    cluster.add_node(leader);
    cluster.put_values(SHARD, 5, 1);
    cluster.run_for(SECOND);
    [leader, successor].into_iter().for_each(|node_id| cluster[node_id].power_off());
    run_recovery(&mut cluster, &[leader, successor], &[leader]).unwrap();
    cluster.put_values(SHARD, 5, 2);
    // The second start reaches no node.
    for _ in 0..2 {
        cluster[leader].power_on();
        cluster.wait_until("the node exits", |cluster| cluster[leader].is_stopped());
        assert!(cluster[leader].exit_error.take().unwrap().contains("--destroyed-node"));
        cluster.network.isolate_node(leader);
    }
    cluster.assert_acknowledged_values();
}

/// The leader is in the zone that the command need not reach.
#[test]
fn serve_nothing_while_cut_off_from_recovery_of_controller() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let rule = cluster.network.hold_packets(move |header| header.kind == Kind::Fence && header.to == leader);
    let fence = build_fence(&mut cluster, ShardId::CONTROLLER, third);
    store_fence(&mut cluster, &fence, &[successor, third]);
    let get = cluster.submit_request(leader, SHARD, cluster.build_get(SHARD, "key"));
    let put = cluster.submit_put(leader, SHARD, "key", 1);
    cluster.run_for(200 * MILLISECOND);
    cluster.network.remove_rule(rule);
    for request_id in [get, put] {
        let result = cluster.wait_for_response(request_id);
        assert!(result.is_err(), "the shard accepts buckets that the controller may have lost: {result:?}");
    }
    assert_eq!(cluster.call_leader(SHARD, cluster.build_get(SHARD, "key")), Err(Rejection::RECONCILING));
}

/// Only the map of the third node has the recovery, which left no fence.
#[test]
fn serve_nothing_from_former_voters_of_a_recovery_by_an_earlier_release() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    [leader, successor].into_iter().for_each(|node_id| cluster[node_id].power_off());
    let recovered = ShardDescriptor { generation: 1 << ERA_SHIFT, ..cluster.get_map().shards[0].clone() };
    cluster[third].get_node().unwrap().map.update_map(|map| _ = map.merge_descriptor(recovered));
    cluster.run_for(SECOND);
    let rule = cluster.network.hold_packets(move |header| header.kind == Kind::Fence && header.from == third);
    [leader, successor].into_iter().for_each(|node_id| cluster[node_id].power_on());
    for _ in 0..2 {
        cluster.assert_throughout(4 * SECOND, "the shard has no leader", |c| c.find_leader(SHARD).is_none());
        cluster.network.remove_rule(rule);
    }
    assert_eq!([leader, successor].map(|node_id| cluster.find_replica(node_id, SHARD)), [None, None]);
}

#[test]
fn raise_cluster_version_with_the_fence() {
    let (mut cluster, [leader, successor, _]) = Cluster::start_with(0, |s| s.initial_cluster_version = 6);
    cluster.put_values(SHARD, 5, 1);
    cluster.run_for(SECOND);
    [leader, successor].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    run_recovery(&mut cluster, &[], &[]).unwrap();
    assert_eq!(cluster.call_worker(leader, RequestBody::GetClusterVersion), Ok(Reply::ClusterVersion(7)));
    assert!(RecoveryEpoch::from_era(cluster.read_descriptor(SHARD).get_era()).is_some());
    cluster.assert_shard_recovery(SHARD);
}

/// The survivor has proposed the write and restarted since, or has never seen it.
#[test]
fn apply_no_write_that_the_lost_quorum_reported_as_not_committed() {
    for is_proposed in [true, false] {
        let (mut cluster, [leader, successor, third]) = Cluster::start();
        cluster.put_value(SHARD, "key", 1);
        cluster.network.isolate_node(leader);
        let [aborted, lost] = ["key", "lost"].map(|key| cluster.build_put(SHARD, key, 2));
        if is_proposed {
            cluster.submit_request(leader, SHARD, ShardRequest::Write(aborted.clone()));
        }
        cluster.wait_for_failover(SHARD, leader);
        let [get_aborted, get_lost] = [&aborted, &lost]
            .map(|write| ShardRequest::GetOutcome { position: write.position.clone(), uuid: write.uuid });
        assert_eq!(cluster.call_leader(SHARD, get_aborted), Ok(Reply::Outcome(WriteOutcome::Aborted)));
        cluster.call_leader(SHARD, ShardRequest::Write(lost)).unwrap();
        [successor, third].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
        cluster.network.remove_all_rules();
        cluster[leader].cycle_power();
        run_recovery(&mut cluster, &[], &[]).unwrap();
        assert_eq!(cluster.get_value(SHARD, "key"), Some(1), "is_proposed={is_proposed}");
        assert_eq!(is_key_retained(&cluster, leader, "key"), is_proposed);
        for request in [ShardRequest::Write(aborted), get_lost] {
            assert_eq!(cluster.call_leader(SHARD, request), Ok(Reply::Outcome(WriteOutcome::Expired)));
        }
    }
}

/// The leader's process sends the entry to the survivor, and crashes before its own log write.
#[test]
fn apply_no_aborted_write_that_only_the_surviving_follower_has() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    cluster.run_for(2 * SECOND);
    let (write, synced_disk) = (cluster.build_put(SHARD, "key", 2), cluster[leader].disk.copy_image());
    let lookup = ShardRequest::GetOutcome { position: write.position.clone(), uuid: write.uuid };
    cluster[leader].conditions.sync_latency = std::time::Duration::MAX;
    cluster.network.isolate_replica(SHARD, successor);
    cluster.submit_request(leader, SHARD, ShardRequest::Write(write));
    cluster.run_for(20 * STEP);
    cluster[leader].kill_process();
    cluster.network.remove_all_rules();
    cluster.network.isolate_node(third);
    (cluster[leader].disk, cluster[leader].conditions.sync_latency) = (synced_disk, STEP);
    cluster[leader].power_on();
    cluster.wait_for_failover(SHARD, third);
    assert_eq!(cluster.call_leader(SHARD, lookup), Ok(Reply::Outcome(WriteOutcome::Aborted)));
    [leader, successor].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    cluster.network.remove_all_rules();
    run_recovery(&mut cluster, &[], &[]).unwrap();
    assert_eq!(cluster.get_value(SHARD, "key"), Some(1));
    assert!(is_key_retained(&cluster, third, "key"));
}

#[test]
fn keep_last_write_of_idle_shard_whose_survivor_has_rebooted() {
    for survivor_index in 0..3 {
        let (mut cluster, node_ids) = Cluster::start();
        cluster.put_value(SHARD, "key", 1);
        cluster.run_for(SECOND);
        for (index, node_id) in node_ids.into_iter().enumerate() {
            if index == survivor_index {
                cluster[node_id].cycle_power()
            } else {
                cluster[node_id].wipe_disk()
            }
        }
        run_recovery(&mut cluster, &[], &[]).unwrap();
        assert_eq!(cluster.get_value(SHARD, "key"), Some(1), "survivor_index={survivor_index}");
    }
}

#[test]
fn apply_no_aborted_write_whose_request_id_was_ahead_of_the_clock() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.network.isolate_node(third);
    let mut write = cluster.build_put(SHARD, "key", 1);
    write.uuid = build_uuid(get_uuid_time_ms(write.uuid) + 20_000, [1; 10]);
    let lookup = ShardRequest::GetOutcome { position: write.position.clone(), uuid: write.uuid };
    let is_aborted = (0..25).any(|_| {
        cluster.run_for(SECOND);
        cluster.call_node(leader, SHARD, lookup.clone()) == Ok(Reply::Outcome(WriteOutcome::Aborted))
    });
    assert!(is_aborted);
    [leader, successor].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    cluster.network.remove_all_rules();
    run_recovery(&mut cluster, &[], &[]).unwrap();
    assert_eq!(cluster.get_value(SHARD, "key"), None);
    assert_eq!(
        cluster.call_leader(SHARD, ShardRequest::Write(write)),
        Ok(Reply::Outcome(WriteOutcome::Expired))
    );
}

/// Whether a file in the node's directory of superseded replicas has a row of `key`.
fn is_key_retained(cluster: &Cluster, node_id: NodeId, key: &str) -> bool {
    let (fs, mut row_keys) = (&cluster[node_id].disk.fs, BTreeSet::new());
    let directory = cluster[node_id].settings.data_directory.join(SUPERSEDED_DIRECTORY_NAME);
    for name in fs.list_directory(&directory).unwrap_or_default() {
        let result = read_superseded_file(fs, &directory.join(name), |batch| {
            for change in batch.iter_changes() {
                if let RowChange::Put { key, .. } = change? {
                    row_keys.insert(key[1..].to_vec());
                }
            }
            Ok(())
        });
        result.unwrap();
    }
    row_keys.contains(&cluster.locate_key(SHARD, key).0[..])
}

#[test]
fn retain_rows_of_superseded_replica_before_its_removal() {
    let (mut cluster, [leader, successor, third]) = Cluster::start_with(0, force_snapshots);
    cluster.network.isolate_replica(SHARD, third);
    put_version(&mut cluster, SHARD, "lost");
    cluster[leader].power_off();
    cluster[successor].wipe_disk();
    cluster.network.remove_all_rules();
    run_recovery(&mut cluster, &[leader], &[]).unwrap();
    // The first attempt does not end.
    cluster[leader].conditions.background_latency = 10 * SECOND;
    cluster[leader].power_on();
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.find_replica(leader, SHARD).unwrap().descriptor.get_era(), 0);
    cluster[leader].conditions.background_latency = STEP;
    cluster[leader].cycle_power();
    cluster.assert_shard_recovery(SHARD);
    assert!(!cluster.has_record(leader, "lost") && is_key_retained(&cluster, leader, "lost"));
}

#[test]
fn retain_entries_of_superseded_standby() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let standbys = [leader, successor].map(|node_id| cluster.add_node(node_id));
    cluster[third].power_off();
    cluster.run_for(30 * SECOND);
    cluster[successor].power_off();
    cluster.run_for(3 * SECOND);
    put_version(&mut cluster, SHARD, "lost");
    cluster[leader].wipe_disk();
    let fence = build_fence(&mut cluster, SHARD, standbys[0]);
    store_fence(&mut cluster, &fence, &standbys);
    cluster[successor].power_on();
    run_recovery(&mut cluster, &[third], &[]).unwrap();
    cluster.publish_descriptor(SHARD);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_value(SHARD, "lost"), None);
    assert_eq!(standbys.map(|node_id| is_key_retained(&cluster, node_id, "lost")), [true; 2]);
}
