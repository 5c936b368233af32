//! The explicit recovery of a shard that has lost two voters.

use zonemeta_protocol::{
    BucketId, CatalogSummary, ClusterMap, ControlRequest, Directives, ERA_SHIFT, MapDelta, MissedSplit,
    NodeId, NodeInspection, OldRowsOrder, Position, Reconciliation, RecoveryEpoch, RecoveryFence,
    RecoveryOrder, Rejection, ReplicaMove, Reply, RequestBody, ShardChange, ShardDescriptor, ShardId,
    ShardRequest, WriteOutcome,
};
use zonemeta_replication::{RangeClaims, row_keys};
use zonemeta_storage::FileSystem;

use crate::harness::*;
use crate::moves::move_to_new_node;

fn inspect_node(cluster: &mut Cluster, node_id: NodeId, shard_id: ShardId) -> NodeInspection {
    match cluster.call_worker(node_id, RequestBody::InspectReplica { shard_id }) {
        Ok(Reply::Inspection(inspection)) => *inspection,
        result => panic!("node {node_id} answered {result:?}"),
    }
}

/// Repeats `body` while the node answers that it should be retried.
pub fn call_until_accepted(
    cluster: &mut Cluster,
    node_id: NodeId,
    body: RequestBody,
) -> Result<Reply, Rejection> {
    for _ in 0..100 {
        match cluster.call_worker(node_id, body.clone()) {
            Err(Rejection::Overloaded { .. }) => cluster.run_for(20 * MILLISECOND),
            result => return result,
        }
    }
    panic!("node {node_id} keeps postponing {body:?}")
}

/// Covers the range of the replica on `node_id`, or else that in the map. The epoch grows with the time, like an inventory's.
pub fn build_fence(cluster: &mut Cluster, shard_id: ShardId, node_id: NodeId) -> RecoveryFence {
    let epoch = RecoveryEpoch(4 + cluster.time.as_secs() as u8);
    let mut fence =
        RecoveryFence { epoch, command_id: cluster.time.as_micros() as u64, ..Default::default() };
    let mapped = cluster.get_map().iter_groups().find(|group| group.id == shard_id).cloned();
    fence.add_shard(
        &cluster.find_replica(node_id, shard_id).map(|replica| replica.descriptor).or(mapped).unwrap(),
    );
    fence
}

#[track_caller]
pub fn store_fence(cluster: &mut Cluster, fence: &RecoveryFence, node_ids: &[NodeId]) {
    let body = RequestBody::StoreRecoveryFence(Box::new(fence.clone()));
    node_ids.iter().for_each(|&node_id| _ = cluster.submit_body(node_id, body.clone()));
    for &node_id in node_ids {
        assert_eq!(call_until_accepted(cluster, node_id, body.clone()), Ok(Reply::Done));
    }
}

/// Stops the shard on those of `nodes` that run. The first is the survivor.
pub fn stop_shard(cluster: &mut Cluster, shard_id: ShardId, nodes: &[NodeId]) -> RecoveryEpoch {
    let fence = build_fence(cluster, shard_id, nodes[0]);
    let running_ids = Vec::from_iter(nodes.iter().copied().filter(|&id| cluster[id].get_node().is_some()));
    store_fence(cluster, &fence, &running_ids);
    fence.epoch
}

/// Calls [`stop_shard`] first.
fn build_order(cluster: &mut Cluster, shard_id: ShardId, nodes: [NodeId; 3]) -> RecoveryOrder {
    cluster.run_for(2 * SECOND);
    let epoch = stop_shard(cluster, shard_id, &nodes);
    build_order_of_epoch(cluster, shard_id, nodes, epoch)
}

fn build_order_of_epoch(
    cluster: &mut Cluster,
    shard_id: ShardId,
    nodes: [NodeId; 3],
    epoch: RecoveryEpoch,
) -> RecoveryOrder {
    let replica = inspect_node(cluster, nodes[0], shard_id).replica.unwrap();
    let find_disk = |&id: &NodeId| (id, cluster[id].get_node().map(|node| node.disk.get_disk_id()));
    RecoveryOrder {
        shard_id,
        replica_id: replica.replica_id,
        last_entry: replica.last_entry,
        last_index: replica.commit_index,
        other_voters: nodes[1..].iter().map(find_disk).collect(),
        epoch,
        missed_splits: Vec::new(),
        catalog_entries: Vec::new(),
        staged_entry_count: 0,
        versioned_bucket_ids: Default::default(),
        erased_spans: if replica.is_blocked_by_damage { replica.damaged_spans } else { Vec::new() },
    }
}

fn send_order(cluster: &mut Cluster, survivor: NodeId, order: RecoveryOrder) -> Result<Reply, Rejection> {
    call_until_accepted(cluster, survivor, RequestBody::RecoverReplica(Box::new(order)))
}

#[track_caller]
fn recover_shard(cluster: &mut Cluster, shard_id: ShardId, nodes: [NodeId; 3]) {
    let order = build_order(cluster, shard_id, nodes);
    assert_eq!(send_order(cluster, nodes[0], order), Ok(Reply::RecoveryStarted));
}

/// As with `--include-unconfirmed`.
fn recover_with_unconfirmed_entries(cluster: &mut Cluster, nodes: [NodeId; 3]) {
    let order = build_order(cluster, SHARD, nodes);
    assert!(order.last_index < order.last_entry.1);
    let order = RecoveryOrder { last_index: order.last_entry.1, ..order };
    assert_eq!(send_order(cluster, nodes[0], order), Ok(Reply::RecoveryStarted));
}

/// The write is not recorded as one that must survive.
pub fn put_version(cluster: &mut Cluster, shard_id: ShardId, key: &str) -> u64 {
    cluster.wait_for_reconciliation(shard_id, cluster.build_get(SHARD, key));
    let write = cluster.build_put(SHARD, key, 9);
    match cluster.call_leader(shard_id, ShardRequest::Write(write)) {
        Ok(Reply::Outcome(WriteOutcome::Committed { version, .. })) => version,
        result => panic!("got {result:?}"),
    }
}

#[test]
fn keep_every_entry_of_survivor_and_reuse_no_lost_version() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    // The survivor acknowledges this write, and never learns that it is committed.
    let lag = cluster.network.isolate_replica(SHARD, successor);
    cluster.put_value(SHARD, "kept", 1);
    cluster.network.isolate_replica(SHARD, third);
    cluster.network.remove_rule(lag);
    let lost_version = put_version(&mut cluster, SHARD, "lost");
    [leader, successor].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    cluster.network.remove_all_rules();
    recover_with_unconfirmed_entries(&mut cluster, [third, leader, successor]);
    assert_eq!(cluster.get_value(SHARD, "lost"), None);
    assert!(put_version(&mut cluster, SHARD, "lost") > lost_version);
    cluster.assert_shard_recovery(SHARD);
}

#[test]
fn retain_abandoned_data_that_is_newer_than_the_survivor() {
    use crate::readiness::count_disk_directories;
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.network.isolate_replica(SHARD, third);
    put_version(&mut cluster, SHARD, "lost");
    for node_id in [leader, successor] {
        cluster[node_id].get_node().unwrap().disk.abandon().unwrap();
        cluster[node_id].cycle_power();
    }
    cluster.network.remove_all_rules();
    for shard_id in Vec::from_iter(cluster.get_map().iter_groups().map(|group| group.id)) {
        recover_shard(&mut cluster, shard_id, [third, leader, successor]);
        // The first map with the abandoned data stays the reference.
        cluster.run_for(2 * SECOND);
        cluster.publish_descriptor(shard_id);
        cluster.run_for(SECOND);
        cluster[leader].cycle_power();
    }
    let assert_directory_count = |cluster: &mut Cluster, node_id| {
        cluster.wait_until("the node is ready", |cluster| cluster.is_ready(node_id));
        cluster.run_for(SECOND);
        assert_eq!(count_disk_directories(cluster, node_id), 2, "on node {node_id}");
    };
    assert_directory_count(&mut cluster, successor);
    assert_directory_count(&mut cluster, leader);

    // Retained data starts no rebuild, which would wait for the controller.
    cluster.is_controller_silent = true;
    cluster[leader].cycle_power();
    assert_directory_count(&mut cluster, leader);
    // Data that is abandoned after the recovery is removed.
    cluster.is_controller_silent = false;
    // The harness changes maps only in memory, and directives also on the disk.
    let map_delta = Some(MapDelta { version: cluster.get_map().version + 1, ..MapDelta::default() });
    cluster.send_directives(leader, Directives { map_delta, ..Directives::default() });
    cluster.run_for(SECOND);
    cluster[leader].get_node().unwrap().disk.abandon().unwrap();
    cluster[leader].cycle_power();
    assert_directory_count(&mut cluster, leader);
}

#[test]
fn serve_nothing_until_second_zone_has_rows() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.put_values(SHARD, 5, 1);
    cluster[leader].wipe_disk();
    cluster[successor].power_off();
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    recover_with_unconfirmed_entries(&mut cluster, [third, leader, successor]);
    cluster.assert_throughout(3 * SECOND, "the shard has no leader", |c| c.find_leader(SHARD).is_none());
    // The controller must learn of the recovery meanwhile, because former voters trust its map.
    let recovered = format!("{:?}", cluster.find_replica(third, SHARD).unwrap().descriptor);
    assert!(format!("{:?}", cluster[third].operations).contains(&recovered), "{recovered} is not reported");
    cluster.network.remove_all_rules();
    cluster.put_value(SHARD, "key", 2);
    // This node was down during the recovery, and still has its earlier replica.
    cluster[successor].power_on();
    cluster.assert_shard_recovery(SHARD);
}

#[test]
fn serve_nothing_until_controller_has_recorded_recovery() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.put_values(SHARD, 5, 1);
    cluster.run_for(SECOND);
    [leader, successor].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    recover_shard(&mut cluster, SHARD, [third, leader, successor]);
    cluster.is_controller_silent = true;
    cluster.run_for(5 * SECOND);
    let write = ShardRequest::Write(cluster.build_put(SHARD, "key-0", 2));
    for request in [cluster.build_get(SHARD, "key-0"), write] {
        assert_eq!(cluster.call_leader(SHARD, request), Err(Rejection::RECONCILING));
    }
    cluster.is_controller_silent = false;
    cluster.assert_shard_recovery(SHARD);
}

#[test]
fn serve_nothing_after_return_until_recovered_controller_has_sent_its_catalog() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let added = cluster.add_node(leader);
    cluster.reconfigure_shard(SHARD, ShardChange::StartMove(ReplicaMove { from: leader, to: added }));
    cluster.wait_until("the move has ended", |cluster| cluster.find_replica(leader, SHARD).is_none());
    cluster.put_value(SHARD, "key", 1);
    cluster.run_for(SECOND);
    [added, successor].into_iter().for_each(|node_id| cluster[node_id].power_off());
    // Only this node's map has the recovery, and `added` has no replica of the controller.
    let recovered = ShardDescriptor { generation: 1 << ERA_SHIFT, ..cluster.get_map().controller.clone() };
    cluster[third].get_node().unwrap().map.update_map(|map| _ = map.merge_descriptor(recovered));
    cluster.run_for(2 * SECOND);
    cluster[added].power_on();
    cluster[successor].power_on();
    assert_eq!(cluster.wait_for_leader(SHARD), added);
    let write = ShardRequest::Write(cluster.build_put(SHARD, "key", 2));
    for request in [write, cluster.build_get(SHARD, "key")] {
        assert_eq!(cluster.call_leader(SHARD, request), Err(Rejection::RECONCILING));
    }

    let (position, catalog) = (Position::from_slot(0), CatalogSummary { era: 1, ..Default::default() });
    let request = Reconciliation { position, shard_era: 0, catalog, ..Default::default() };
    assert_eq!(cluster.call_leader(SHARD, ShardRequest::Reconcile(Box::new(request))), Ok(Reply::Done));
    cluster.put_value(SHARD, "key", 3);
}

#[test]
fn verify_extra_copy_with_the_voters() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let added = cluster.add_node(leader);
    cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(Some(added)));
    cluster.put_values(SHARD, 5, 1);
    cluster.run_for(2 * SECOND);
    let reply = cluster.call_leader(SHARD, ShardRequest::StartVerification);
    let Ok(Reply::VerificationStarted { nodes, .. }) = reply else { panic!("got {reply:?}") };
    assert_eq!(nodes, [leader, successor, third, added]);
    cluster.run_for(SECOND);
    let get_digest = |node_id| cluster.find_replica(node_id, SHARD).unwrap().verification.unwrap();
    assert!(get_digest(leader).log_index > 0);
    assert_eq!(get_digest(added), get_digest(leader));
}

#[test]
fn recover_from_extra_copy_and_fence_earlier_quorum_when_it_returns() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let nodes = [leader, successor, third].map(|node_id| cluster.add_node(node_id));
    cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(Some(nodes[0])));
    cluster.put_values(SHARD, 5, 1);
    cluster.run_for(2 * SECOND);
    NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].power_off());
    recover_shard(&mut cluster, SHARD, nodes);
    cluster.put_values(SHARD, 5, 2);
    // The harness fails if one of these holds a lease at any time.
    NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].power_on());
    cluster.run_for(3 * SECOND);
    assert_eq!(NODE_IDS.map(|node_id| cluster.find_replica(node_id, SHARD)), [None, None, None]);
    cluster.assert_shard_recovery(SHARD);
}

#[test]
fn serve_after_pause_of_one_voter_during_which_another_fails() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let added = cluster.add_node(leader);
    cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(Some(added)));
    cluster.put_values(SHARD, 5, 1);
    cluster.run_for(2 * SECOND);
    cluster[successor].conditions.is_paused = true;
    cluster[third].power_off();
    cluster.run_for(10 * SECOND);
    cluster[successor].conditions.is_paused = false;
    cluster.put_values(SHARD, 5, 2);
}

/// Both former voters return, as they do if the disk of one is restored to before its fence.
#[test]
fn fence_child_of_split_that_only_former_voters_know() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let (former_voters, added) = ([leader, successor], [leader, successor].map(|id| cluster.add_node(id)));
    // The former voters suspend their links to the survivor, so only their arbiters can tell them of the fence.
    cluster
        .network
        .hold_packets(move |h| h.has_endpoint(third) && former_voters.iter().any(|&id| h.has_endpoint(id)));
    cluster.split_shard();
    put_version(&mut cluster, CHILD, "zz");
    cluster.run_for(5 * SECOND);
    let lost_child = cluster.read_descriptor(CHILD);
    former_voters.into_iter().for_each(|node_id| cluster[node_id].power_off());
    recover_shard(&mut cluster, SHARD, [third, added[0], added[1]]);
    cluster.put_values(SHARD, 5, 2);
    cluster.network.hold_packets(move |h| {
        h.shard_id.is_some() && added.contains(&h.from) && former_voters.contains(&h.to)
    });
    former_voters.into_iter().for_each(|node_id| cluster[node_id].power_on());
    cluster.assert_throughout(4 * SECOND, "the child has no leader", |c| c.find_leader(CHILD).is_none());
    cluster.publish_descriptor(SHARD);
    cluster.run_for(SECOND);
    assert_eq!(former_voters.map(|node_id| cluster.find_replica(node_id, CHILD)), [None, None]);
    let mut map = ClusterMap::clone(&cluster.get_map());
    assert!(!map.merge_descriptor(lost_child.clone()));
    assert_eq!(map.get_group_at(CHILD, &lost_child.range.start).id, SHARD);
}

#[test]
fn finish_or_repeat_recovery_after_power_loss_at_each_step() {
    for step_count in 0..12 {
        let (mut cluster, [leader, successor, third]) = Cluster::start();
        cluster.put_values(SHARD, 5, 1);
        cluster.run_for(SECOND);
        [leader, successor].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
        recover_shard(&mut cluster, SHARD, [third, leader, successor]);
        cluster.run_for(step_count * STEP);
        cluster[third].cycle_power();
        cluster.run_for(3 * SECOND);
        if cluster.find_leader(SHARD).is_none() {
            assert_eq!(cluster.find_replica(third, SHARD).unwrap().descriptor.generation, 1);
            recover_shard(&mut cluster, SHARD, [third, leader, successor]);
        }
        cluster.assert_shard_recovery(SHARD);
        assert_eq!(cluster[third].disk_ids.len(), 1);
    }
}

#[test]
fn recover_or_erase_child_of_split_that_survivor_missed() {
    for is_recovered in [true, false] {
        let (mut cluster, [leader, successor, third]) = Cluster::start_with(0, |s| s.worker_count = 2);
        cluster.put_values_on_both_sides(1);
        cluster.run_for(SECOND);
        cluster[third].power_off();
        let parent = cluster.split_shard();
        let lost_version = put_version(&mut cluster, CHILD, "zz");
        cluster[third].power_on();
        [leader, successor].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
        let mut order = build_order(&mut cluster, SHARD, [third, leader, successor]);
        order.missed_splits =
            vec![MissedSplit { child_id: CHILD, start: parent.range.end.clone(), is_recovered }];
        assert_eq!(send_order(&mut cluster, third, order), Ok(Reply::RecoveryStarted));
        assert_eq!(cluster.read_descriptor(SHARD).range, parent.range);
        assert_eq!(cluster.has_record(third, UPPER_KEY), is_recovered);
        if is_recovered {
            assert!(put_version(&mut cluster, CHILD, "zz") > lost_version);
            cluster.assert_shard_recovery(CHILD);
        }
    }
}

/// Lets the third voter miss a split, and catch up with the parent while the child's other voters are unreachable.
/// Returns the child's descriptor and that voter.
fn catch_up_without_child(is_split_forgotten: bool) -> (Cluster, ShardDescriptor, NodeId) {
    let (cluster, [leader, _, third]) = Cluster::start_with(0, force_snapshots);
    miss_split_and_catch_up(cluster, [leader, third], is_split_forgotten)
}

fn miss_split_and_catch_up(
    mut cluster: Cluster,
    [leader, third]: [NodeId; 2],
    is_split_forgotten: bool,
) -> (Cluster, ShardDescriptor, NodeId) {
    let added = cluster.add_node(leader);
    cluster.put_values_on_both_sides(1);
    // A restart applies only the entries whose commit a later one has logged.
    cluster.put_value(SHARD, LOWER_KEY, 2);
    cluster.run_for(SECOND);
    cluster[third].power_off();
    cluster.split_shard();
    let child = cluster.read_descriptor(CHILD);
    if is_split_forgotten {
        // The new leader starts from a snapshot, so its offers name no child.
        cluster.reconfigure_shard(SHARD, ShardChange::StartMove(ReplicaMove { from: leader, to: added }));
        cluster.wait_until("the target leads", |cluster| cluster.find_leader(SHARD) == Some(added));
    }
    cluster.put_values(SHARD, 5, 1);
    cluster.run_for(SECOND);
    cluster.network.isolate_replica(CHILD, third);
    cluster[third].power_on();
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.find_replica(third, SHARD).unwrap().descriptor.range.end, child.range.start);
    let replica = inspect_node(&mut cluster, third, CHILD).replica;
    assert_eq!(replica.map(|replica| replica.is_complete), (!is_split_forgotten).then_some(false));
    (cluster, child, third)
}

#[test]
fn recover_child_from_voter_that_caught_up_with_its_parent_only() {
    for is_split_forgotten in [false, true] {
        let (mut cluster, descriptor, survivor) = catch_up_without_child(is_split_forgotten);
        recover_child_from_old_rows(&mut cluster, descriptor, survivor);
    }
}

/// Wipes the other voters first.
fn recover_child_from_old_rows(cluster: &mut Cluster, descriptor: ShardDescriptor, survivor: NodeId) {
    let lost_version = put_version(cluster, CHILD, "zz");
    cluster[survivor].cycle_power();
    let mut other_voters = Vec::new();
    for node_id in descriptor.nodes.iter().copied().filter(|&node_id| node_id != survivor) {
        cluster.network.isolate_replica(CHILD, node_id);
        cluster.run_for(2 * SECOND);
        cluster[node_id].wipe_disk();
        cluster.run_for(3 * SECOND);
        other_voters.push((node_id, Some(inspect_node(cluster, node_id, CHILD).disk_id)));
    }
    cluster.network.remove_all_rules();
    let order = Box::new(OldRowsOrder {
        descriptor,
        other_voters: Some((stop_shard(cluster, CHILD, &[survivor]), other_voters)),
        is_empty: false,
        deletions: Vec::new(),
    });
    let reply = call_until_accepted(cluster, survivor, RequestBody::RecoverOldRows(order));
    assert_eq!(reply, Ok(Reply::RecoveryStarted));
    assert!(put_version(cluster, CHILD, "zz") > lost_version);
    cluster.assert_shard_recovery(CHILD);
}

#[test]
fn refuse_empty_restart_on_node_with_any_rows_of_the_range() {
    for is_split_forgotten in [false, true] {
        let (mut cluster, child, survivor) = catch_up_without_child(is_split_forgotten);
        let parent = cluster.read_descriptor(SHARD);
        let empty_node = cluster.add_node(survivor);
        cluster.run_for(3 * SECOND);
        let [unknown_child, unknown_parent] =
            [&child, &parent].map(|known| ShardDescriptor { id: ShardId(99), ..known.clone() });
        for descriptor in [child, parent, unknown_child, unknown_parent] {
            let order = Box::new(OldRowsOrder {
                descriptor,
                other_voters: None,
                is_empty: true,
                deletions: Vec::new(),
            });
            let reply = cluster.call_worker(survivor, RequestBody::RecoverOldRows(order.clone()));
            assert!(matches!(reply, Err(Rejection::InvalidArgument(_))), "{reply:?} to {order:?}");
            assert_eq!(cluster.call_worker(empty_node, RequestBody::RecoverOldRows(order)), Ok(Reply::Done));
        }
    }
}

#[test]
fn keep_old_rows_through_unrelated_damage_and_transient_read_errors() {
    let (mut cluster, descriptor, survivor) = catch_up_without_child(true);
    let own_span = row_keys::iter_position_spans(&descriptor.range).next().unwrap();
    let unused_span = (vec![200], vec![201]);
    let list_span = (vec![row_keys::REPLICA_FAMILY, 0xFF], vec![row_keys::REPLICA_FAMILY + 1]);
    let query =
        Box::new(OldRowsOrder { descriptor, other_voters: None, is_empty: false, deletions: Vec::new() });
    let is_recoverable = |cluster: &mut Cluster| {
        cluster.call_worker(survivor, RequestBody::RecoverOldRows(query.clone())) == Ok(Reply::Done)
    };
    for (span, is_intact) in [(unused_span, true), (list_span, true), (own_span, false)] {
        cluster[survivor].disk.engines.borrow().values().for_each(|engine| engine.damage_span(span.clone()));
        cluster.run_for(SECOND);
        assert_eq!(is_recoverable(&mut cluster), is_intact, "during damage to {span:?}");
        cluster[survivor].disk.engines.borrow().values().for_each(|engine| engine.clear_damage());
        assert!(is_recoverable(&mut cluster), "after damage to {span:?}");
        assert!(cluster.has_record(survivor, UPPER_KEY));
        let stored_claims = RangeClaims::load(&*cluster[survivor].get_node().unwrap().engine).unwrap();
        assert!(stored_claims.has_old_rows(), "after damage to {span:?}");
    }
}

#[test]
fn keep_old_rows_through_a_start_that_cannot_read_the_map() {
    let (mut cluster, [leader, _, third]) = Cluster::start_with(0, force_snapshots);
    let added = cluster.add_node(third);
    cluster.reconfigure_shard(SHARD, ShardChange::StartMove(ReplicaMove { from: third, to: added }));
    cluster.run_for(3 * SECOND);
    cluster.publish_descriptor(SHARD);
    let (mut cluster, ..) = miss_split_and_catch_up(cluster, [leader, added], true);
    assert!(cluster.has_record(added, UPPER_KEY));
    let path = cluster[added].settings.data_directory.join("map");
    cluster.discard_map_changes();
    cluster[added].cycle_power();
    cluster[added].disk.fs.set_unreadable_file(Some(&path));
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster[added].get_node().unwrap().map.get_map().version, 1);
    assert!(cluster.has_record(added, UPPER_KEY), "node {added} has erased its old rows");
}

/// Splits [`SHARD`] while `voter` is down, and cuts `voter` off from the child.
fn split_without_voter(cluster: &mut Cluster, voter: NodeId) -> ShardDescriptor {
    cluster.put_values_on_both_sides(1);
    // A restart applies only the entries whose commit a later one has logged.
    cluster.put_value(SHARD, LOWER_KEY, 2);
    cluster.run_for(SECOND);
    assert!(cluster.has_record(voter, UPPER_KEY));
    cluster[voter].power_off();
    cluster.split_shard();
    cluster.network.isolate_replica(CHILD, voter);
    cluster.read_descriptor(CHILD)
}

/// `voter` learns that it has left the parent before any map tells it of the split.
#[track_caller]
fn remove_parent_with_stale_map(cluster: &mut Cluster, voter: NodeId) {
    cluster.discard_map_changes();
    cluster[voter].power_on();
    cluster.wait_until("the parent is removed", |cluster| {
        cluster[voter].get_node().is_some() && cluster.find_replica(voter, SHARD).is_none()
    });
    cluster.run_for(2 * SECOND);
    assert!(cluster.has_record(voter, UPPER_KEY), "the voter has erased the child's rows");
    assert!(!cluster.has_record(voter, LOWER_KEY), "the voter has kept the parent's rows");
}

#[test]
fn recover_child_from_voter_that_left_the_parent_while_its_map_lacked_the_split() {
    let (mut cluster, [.., third]) = Cluster::start();
    let child = split_without_voter(&mut cluster, third);
    move_to_new_node(&mut cluster, SHARD, third);
    remove_parent_with_stale_map(&mut cluster, third);
    recover_child_from_old_rows(&mut cluster, child, third);
}

/// Removes the parent from the third voter, which has missed the split. Returns the child and that voter.
fn start_with_old_rows(cluster_version: u32) -> (Cluster, ShardDescriptor, NodeId) {
    let (mut cluster, [.., third]) =
        Cluster::start_with(0, |settings| settings.initial_cluster_version = cluster_version);
    let child = split_without_voter(&mut cluster, third);
    move_to_new_node(&mut cluster, SHARD, third);
    cluster.publish_descriptor(SHARD);
    cluster.publish_descriptor(CHILD);
    cluster[third].power_on();
    cluster.wait_until("the parent is removed", |cluster| {
        cluster[third].get_node().is_some() && cluster.find_replica(third, SHARD).is_none()
    });
    cluster.run_for(2 * SECOND);
    assert!(cluster.has_record(third, UPPER_KEY), "the voter has erased the child's rows");
    (cluster, child, third)
}

fn fill_disk(cluster: &mut Cluster, node_id: NodeId) {
    let fs = &cluster[node_id].disk.fs;
    let space = fs.get_space("/".as_ref()).unwrap();
    fs.set_capacity((space.total_bytes - space.available_bytes) * 5 / 4);
    cluster.run_for(3 * SECOND);
    let fullness = cluster[node_id].get_node().unwrap().liveness.get_view().disk.fullness;
    assert_ne!(fullness, zonemeta_protocol::DiskFullness::Available);
}

#[test]
fn recover_child_from_old_rows_after_the_disk_was_full() {
    let (mut cluster, child, third) = start_with_old_rows(zonemeta_protocol::WIRE_VERSION);
    fill_disk(&mut cluster, third);
    assert!(cluster.has_record(third, UPPER_KEY), "the full disk has erased the child's rows");
    cluster[third].disk.fs.set_capacity(u64::MAX);
    // The child refuses puts until the node has measured its disk again.
    cluster.run_for(2 * SECOND);
    recover_child_from_old_rows(&mut cluster, child, third);
}

#[test]
fn replace_old_rows_on_a_full_disk_once_their_shard_reaches_the_node() {
    let (mut cluster, _, third) = start_with_old_rows(zonemeta_protocol::WIRE_VERSION);
    fill_disk(&mut cluster, third);
    cluster.network.remove_all_rules();
    cluster.wait_until("the child claims the rows", |cluster| cluster.find_replica(third, CHILD).is_some());
    assert!(!cluster[third].get_workers()[0].has_old_rows());
}

#[test]
fn recover_child_from_old_rows_before_the_upgrade() {
    let (mut cluster, child, third) = start_with_old_rows(zonemeta_protocol::MIN_WIRE_VERSION);
    recover_child_from_old_rows(&mut cluster, child, third);
}

/// Restarts `node_id` twice. Before the second start, `start-nonces` lacks the first, as after one of 0.2.0.
fn restart_with_downgrade(cluster: &mut Cluster, node_id: NodeId) {
    let path = cluster[node_id].settings.data_directory.join("start-nonces");
    cluster[node_id].get_node().unwrap().engine.flush().unwrap();
    cluster[node_id].cycle_power();
    cluster.run_for(SECOND);
    assert!(cluster[node_id].get_workers()[0].has_old_rows());
    cluster[node_id].disk.fs.replace_file(&path, &[]).unwrap();
    cluster[node_id].cycle_power();
    cluster.run_for(SECOND);
}

#[test]
fn discard_old_rows_durably_after_a_downgrade() {
    let (mut cluster, _, third) = start_with_old_rows(zonemeta_protocol::MIN_WIRE_VERSION);
    restart_with_downgrade(&mut cluster, third);
    cluster[third].cycle_power();
    cluster.run_for(SECOND);
    assert!(!cluster[third].get_workers()[0].has_old_rows());
    assert!(!cluster.has_record(third, UPPER_KEY));
}

/// journal/bugs/old-rows-block-start-on-full-disk.md has the cause.
#[test]
#[should_panic(expected = "the start needs free space")]
fn known_issue_need_free_space_to_discard_old_rows_after_a_downgrade() {
    let (mut cluster, _, third) = start_with_old_rows(zonemeta_protocol::MIN_WIRE_VERSION);
    let path = cluster[third].settings.data_directory.join("start-nonces");
    cluster[third].get_node().unwrap().engine.flush().unwrap();
    cluster[third].power_off();
    let (settings, disk) = (&cluster[third].settings, &cluster[third].disk);
    disk.set_engine_faults(zonemeta_storage::memory::EngineFaults {
        is_disk_full: true,
        ..Default::default()
    });
    let open_engine = |directory: &std::path::Path| Ok(disk.engines.borrow()[directory].clone() as _);
    let start_node = |seed| {
        zonemeta_node::open_node(
            settings,
            std::sync::Arc::new(disk.fs.clone()),
            &open_engine,
            Default::default(),
            seed,
        )
        .map(drop)
    };
    start_node(1001).unwrap();
    // The file lacks the latest start, as after one of 0.2.0.
    disk.fs.replace_file(&path, &[]).unwrap();
    start_node(1002).expect("the start needs free space");
}

#[test]
fn keep_rows_that_a_replica_has_claimed_during_a_downgrade() {
    let (mut cluster, _, third) = start_with_old_rows(zonemeta_protocol::MIN_WIRE_VERSION);
    let engine = cluster[third].get_node().unwrap().engine.clone();
    let list_key = [&[row_keys::REPLICA_FAMILY][..], &[0xFF; 8], &[4]].concat();
    let mut builder = zonemeta_storage::WriteBatchBuilder::default();
    builder.put_row(&list_key, &engine.get(&list_key).unwrap().unwrap());
    cluster.network.remove_all_rules();
    cluster.assert_shard_recovery(CHILD);
    // 0.2.0 leaves a claimed range in the list.
    engine.write(&[builder.take_batch()]).unwrap();
    restart_with_downgrade(&mut cluster, third);
    assert!(!cluster[third].get_workers()[0].has_old_rows());
    assert!(cluster.has_record(third, UPPER_KEY), "the voter has erased the rows of its replica");
    cluster.assert_shard_recovery(CHILD);
}

#[test]
fn keep_old_rows_until_the_map_is_later_than_their_replica() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.reconfigure_shard(SHARD, ShardChange::SetPreference(vec![leader, third, successor]));
    cluster.publish_descriptor(SHARD);
    // No map lists this voter.
    let voter = move_to_new_node(&mut cluster, SHARD, third);
    split_without_voter(&mut cluster, voter);
    move_to_new_node(&mut cluster, SHARD, voter);
    remove_parent_with_stale_map(&mut cluster, voter);
    move_to_new_node(&mut cluster, CHILD, voter);
    cluster.publish_descriptor(CHILD);
    cluster.wait_until("the rows are erased", |cluster| !cluster.has_record(voter, UPPER_KEY));
}

#[test]
fn keep_rows_of_child_when_a_recovery_supersedes_the_parent_and_the_map_lacks_the_split() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let added = cluster.add_node(third);
    split_without_voter(&mut cluster, third);
    cluster[successor].wipe_disk();
    recover_shard(&mut cluster, SHARD, [leader, successor, added]);
    cluster.run_for(3 * SECOND);
    // Only the fence reports the recovery.
    cluster.network.hold_messages(SHARD, Kind::Removed);
    remove_parent_with_stale_map(&mut cluster, third);
}

#[test]
fn erase_old_rows_once_their_shard_has_left_the_node() {
    let (mut cluster, _, third) = catch_up_without_child(true);
    let added = cluster.add_node(third);
    assert!(cluster.has_record(third, UPPER_KEY));
    cluster.reconfigure_shard(CHILD, ShardChange::StartMove(ReplicaMove { from: third, to: added }));
    cluster.run_for(3 * SECOND);
    cluster.publish_descriptor(CHILD);
    cluster.wait_until("the rows are erased", |cluster| !cluster.has_record(third, UPPER_KEY));
    assert!(cluster.has_record(third, LOWER_KEY));
}

#[test]
fn report_no_missing_replica_while_its_recovery_is_flushed() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    [leader, successor].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    let order = build_order(&mut cluster, SHARD, [third, leader, successor]);
    cluster[third].conditions.background_latency = SECOND;
    assert_eq!(send_order(&mut cluster, third, order), Ok(Reply::RecoveryStarted));
    let reply = cluster.call_worker(third, RequestBody::InspectReplica { shard_id: SHARD });
    assert!(matches!(reply, Err(Rejection::Overloaded { .. })), "got {reply:?}");
}

#[test]
fn reuse_no_bucket_id_after_recovery_of_controller() {
    let create_bucket = |cluster: &mut Cluster, name: &str| -> (BucketId, u64) {
        let entry = cluster.create_bucket(name);
        (entry.current.unwrap().layout.bucket_id, entry.version)
    };
    let (mut cluster, _) = Cluster::start();
    let [leader, successor, third] = cluster.get_preferred_nodes(ShardId::CONTROLLER);
    let kept = create_bucket(&mut cluster, "kept");
    cluster.run_for(SECOND);
    cluster[third].power_off();
    let lost = create_bucket(&mut cluster, "lost");
    cluster[third].power_on();
    [leader, successor].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    recover_shard(&mut cluster, ShardId::CONTROLLER, [third, leader, successor]);
    let catalog_era = Some(cluster.get_bucket("kept").get_era());
    for descriptor in cluster.get_map().shards.iter().cloned().map(Box::new) {
        let report =
            ControlRequest::ReportReconciliation { descriptor, catalog_era, report: Default::default() };
        cluster.call_leader(ShardId::CONTROLLER, ShardRequest::Control(report)).unwrap();
    }
    let created = create_bucket(&mut cluster, "created");
    assert!(created.0 > lost.0 && created.1 > lost.1, "{created:?} follows {lost:?}");
    let (kept_id, kept_version) = create_bucket(&mut cluster, "kept");
    assert_eq!(kept_id, kept.0);
    assert!((lost.1 + 1..created.1).contains(&kept_version), "the entry has version {kept_version}");
}

#[test]
fn refuse_recovery_without_fence_or_with_invalid_order() {
    let (mut cluster, nodes @ [leader, successor, third]) = Cluster::start();
    let assert_refused = |cluster: &mut Cluster, survivor, order| {
        let result = send_order(cluster, survivor, order);
        assert!(matches!(result, Err(Rejection::InvalidArgument(_))), "got {result:?}");
    };
    for nodes in [nodes, [third, leader, successor]] {
        let order = build_order_of_epoch(&mut cluster, SHARD, nodes, RecoveryEpoch(9));
        assert_refused(&mut cluster, nodes[0], order);
    }
    let [superseded, order] = [(); 2].map(|()| build_order(&mut cluster, SHARD, [third, leader, successor]));
    let split = MissedSplit { child_id: SHARD, start: cluster.locate_key(SHARD, "m"), is_recovered: true };
    for order in [
        superseded,
        RecoveryOrder { shard_id: ShardId(77), ..order.clone() },
        RecoveryOrder { last_entry: (1, 1), ..order.clone() },
        RecoveryOrder { last_index: 0, ..order.clone() },
        RecoveryOrder { last_index: order.last_entry.1 + 1, ..order.clone() },
        RecoveryOrder { epoch: RecoveryEpoch(u8::MAX), ..order.clone() },
        RecoveryOrder { other_voters: vec![(leader, None); 2], ..order.clone() },
        RecoveryOrder { other_voters: Vec::new(), ..order.clone() },
        RecoveryOrder { missed_splits: vec![split], ..order.clone() },
    ] {
        assert_refused(&mut cluster, third, order);
    }
    assert_eq!(send_order(&mut cluster, third, order.clone()), Ok(Reply::RecoveryStarted));
    cluster.assert_shard_recovery(SHARD);
    let repeated = build_order_of_epoch(&mut cluster, SHARD, [third, leader, successor], order.epoch);
    assert_refused(&mut cluster, third, repeated);
}

/// Recovers the shard from `first`, and then from `second`, whose node never learned of that. Returns the version of
/// one put after each recovery. `first` is down afterwards.
fn recover_twice_without_common_node(cluster: &mut Cluster, [first, second, wiped]: [NodeId; 3]) -> [u64; 2] {
    cluster.run_for(SECOND);
    cluster[second].power_off();
    cluster[wiped].wipe_disk();
    recover_shard(cluster, SHARD, [first, second, wiped]);
    let lost_version = put_version(cluster, SHARD, "lost");
    cluster[first].power_off();
    cluster[wiped].wipe_disk();
    cluster[second].power_on();
    recover_shard(cluster, SHARD, [second, first, wiped]);
    [lost_version, put_version(cluster, SHARD, "lost")]
}

#[test]
fn keep_later_of_two_recoveries_without_common_node() {
    let [wiped, lower, higher] = NODE_IDS;
    for nodes in [[lower, higher, wiped], [higher, lower, wiped]] {
        let (mut cluster, _) = Cluster::start();
        recover_twice_without_common_node(&mut cluster, nodes);
        cluster.put_values(SHARD, 5, 1);
        cluster[nodes[0]].power_on();
        cluster.run_for(5 * SECOND);
        cluster.assert_shard_recovery(SHARD);
    }
}

#[test]
fn repeat_no_version_of_recovery_that_no_running_node_knows() {
    let [lost_version, version] = recover_twice_without_common_node(&mut Cluster::start().0, NODE_IDS);
    assert!(version > lost_version, "{version} repeats a lost version");
}

#[test]
fn recover_from_follower_whose_leader_has_moved_away() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let added = cluster.add_node(leader);
    cluster.put_values(SHARD, 5, 1);
    cluster.run_for(SECOND);
    cluster.network.isolate_replica(SHARD, third);
    cluster.reconfigure_shard(SHARD, ShardChange::StartMove(ReplicaMove { from: leader, to: added }));
    cluster.wait_until("the move has ended", |cluster| cluster.find_replica(leader, SHARD).is_none());
    [added, successor].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    cluster.network.remove_all_rules();
    let order = build_order(&mut cluster, SHARD, [third, added, successor]);
    cluster.run_for(10 * MILLISECOND);
    assert_eq!(send_order(&mut cluster, third, order), Ok(Reply::RecoveryStarted));
    cluster.assert_shard_recovery(SHARD);
}

#[test]
fn keep_rows_of_missed_split_when_recovery_replaces_parent() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.put_values_on_both_sides(1);
    cluster.run_for(SECOND);
    let lag = cluster.network.isolate_replica(SHARD, third);
    cluster.network.isolate_replica(CHILD, third);
    cluster.split_shard();
    let descriptor = cluster.read_descriptor(CHILD);
    cluster[leader].wipe_disk();
    recover_shard(&mut cluster, SHARD, [successor, leader, third]);
    cluster.network.remove_rule(lag);
    cluster.wait_until("the parent is replaced", |cluster| {
        cluster.find_replica(third, SHARD).is_some_and(|replica| replica.descriptor.get_era() > 0)
    });
    cluster.run_for(2 * SECOND);
    cluster[third].cycle_power();
    cluster.run_for(2 * SECOND);
    assert!(cluster.has_record(third, UPPER_KEY));
    let query =
        Box::new(OldRowsOrder { descriptor, other_voters: None, is_empty: false, deletions: Vec::new() });
    assert_eq!(cluster.call_worker(third, RequestBody::RecoverOldRows(query)), Ok(Reply::Done));
}

/// Only a scan finds the second damaged key, because a snapshot stops at the first.
#[test]
fn serve_intact_keys_after_second_recovery_of_damaged_survivor() {
    let (mut cluster, nodes @ [survivor, ..]) = Cluster::start();
    cluster.put_values(SHARD, 5, 1);
    cluster.run_for(SECOND);
    nodes[1..].iter().for_each(|&node_id| cluster[node_id].power_off());
    let [first_span, second_span] = ["key-1", "key-3"].map(|key| {
        let start =
            [&[zonemeta_objects::rows::RECORD_FAMILY][..], &cluster.locate_key(SHARD, key).0].concat();
        (start.clone(), [start, vec![0]].concat())
    });
    for engine in cluster[survivor].disk.engines.borrow().values() {
        engine.damage_span(first_span.clone());
        engine.add_latent_damage(second_span.clone());
    }
    nodes[1..].iter().for_each(|&node_id| cluster[node_id].wipe_disk());
    recover_shard(&mut cluster, SHARD, nodes);
    cluster.run_for(3 * SECOND);
    let replica = inspect_node(&mut cluster, survivor, SHARD).replica.unwrap();
    assert_eq!((replica.is_blocked_by_damage, replica.damaged_spans), (true, vec![first_span, second_span]));
    recover_shard(&mut cluster, SHARD, nodes);
    cluster.wait_for_reconciliation(SHARD, cluster.build_get(SHARD, "key-0"));
    let values = Vec::from_iter((0..5).map(|index| cluster.get_value(SHARD, &format!("key-{index}"))));
    assert_eq!(values, [Some(1), None, Some(1), None, Some(1)]);
}

/// The first node survives, and cannot read the controller's rows of `kind`.
fn start_with_damaged_controller(kind: u8) -> (Cluster, [NodeId; 3]) {
    let (mut cluster, nodes) = Cluster::start();
    let (name, options) = ("photos".into(), Default::default());
    let creation = ControlRequest::CreateBucket { name, stripe_count: 1, creation_token: 7, options };
    cluster.call_leader(ShardId::CONTROLLER, ShardRequest::Control(creation)).unwrap();
    cluster.run_for(2 * SECOND);
    nodes[1..].iter().for_each(|&node_id| cluster[node_id].power_off());
    let [start, end] = [kind, kind + 1].map(|kind| row_keys::encode_shard_key(ShardId::CONTROLLER, &[kind]));
    for engine in cluster[nodes[0]].disk.engines.borrow().values() {
        engine.damage_span((start.clone(), end.clone()));
    }
    nodes[1..].iter().for_each(|&node_id| cluster[node_id].wipe_disk());
    (cluster, nodes)
}

#[test]
fn refuse_recovery_of_controller_whose_credential_rows_are_damaged() {
    const CREDENTIAL_KIND: u8 = 44;
    let (mut cluster, nodes @ [survivor, ..]) = start_with_damaged_controller(CREDENTIAL_KIND);
    let order =
        RecoveryOrder { staged_entry_count: 1, ..build_order(&mut cluster, ShardId::CONTROLLER, nodes) };
    let credentials = vec![zonemeta_protocol::Credential { name: "web".into(), version: 1, grant: None }];
    let body = RequestBody::StageCatalogEntries { epoch: order.epoch, entries: Vec::new(), credentials };
    assert_eq!(call_until_accepted(&mut cluster, survivor, body), Ok(Reply::Done));
    let message = "the replica of the controller has damaged credential rows".to_owned();
    assert_eq!(send_order(&mut cluster, survivor, order), Err(Rejection::InvalidArgument(message)));
    assert!(inspect_node(&mut cluster, survivor, ShardId::CONTROLLER).replica.is_some());
}

/// journal/necessary-waits.md has the argument.
#[test]
#[should_panic(expected = "the controller does not serve")]
fn known_issue_recover_no_controller_from_damaged_survivor() {
    const CATALOG_KIND: u8 = 3;
    let (mut cluster, nodes) = start_with_damaged_controller(CATALOG_KIND);
    for _ in 0..2 {
        recover_shard(&mut cluster, ShardId::CONTROLLER, nodes);
        cluster.run_for(5 * SECOND);
    }
    let request = ShardRequest::Control(ControlRequest::GetBucket { name: "photos".into() });
    let result = cluster.call_worker(nodes[0], RequestBody::Shard(ShardId::CONTROLLER, request));
    assert!(result.is_ok(), "the controller does not serve: {result:?}");
}

#[test]
fn apply_every_entry_of_quarantined_survivor() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    // The survivor acknowledges this write, and never learns that it is committed.
    cluster.network.isolate_replica(SHARD, successor);
    cluster.put_value(SHARD, "kept", 1);
    cluster.network.isolate_replica(SHARD, third);
    [leader, successor].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    cluster[third].settings.quarantined_shards.insert(SHARD);
    cluster[third].cycle_power();
    cluster.network.remove_all_rules();
    cluster.run_for(2 * SECOND);
    assert!(inspect_node(&mut cluster, third, SHARD).replica.unwrap().is_quarantined);
    recover_with_unconfirmed_entries(&mut cluster, [third, leader, successor]);
    cluster.wait_for_reconciliation(SHARD, cluster.build_get(SHARD, "kept"));
    assert_eq!(cluster.get_value(SHARD, "kept"), Some(1));
}
