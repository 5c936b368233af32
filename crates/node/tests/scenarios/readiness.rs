//! A node is ready exactly while it holds all of its voters.

use zonemeta_liveness::PEER_RETENTION;
use zonemeta_node::NodeSettings;
use zonemeta_protocol::{Directives, NodeId, OldRowsOrder, Rejection, Reply, RequestBody, ShardChange};
use zonemeta_replication::row_keys;
use zonemeta_storage::FileSystem;

use crate::harness::*;
use crate::moves::{move_to_new_node, start_move};

/// Below the free space that puts need with the default settings.
const FULL_DISK_BYTES: u64 = 32 << 20;

pub fn count_disk_directories(cluster: &Cluster, node_id: NodeId) -> usize {
    let names = cluster[node_id].disk.fs.list_directory("/data".as_ref()).unwrap();
    names.iter().filter(|name| name.starts_with("disk-") && !name.ends_with(".retained")).count()
}

#[track_caller]
fn assert_unready(cluster: &mut Cluster, node_id: NodeId) {
    cluster.assert_throughout(3 * SECOND, "the node is not ready", |cluster| !cluster.is_ready(node_id));
}

#[track_caller]
fn finish_rebuild(cluster: &mut Cluster, node_id: NodeId) {
    cluster.network.remove_all_rules();
    cluster.wait_until("the node is ready", |cluster| cluster.is_ready(node_id));
    assert!(cluster.find_replica(node_id, SHARD).unwrap().voters.contains(&node_id));
}

#[test]
fn keep_abandoned_data_until_replicas_of_confirmed_map_are_rebuilt() {
    let (mut cluster, [.., third]) = Cluster::start_with(0, |settings| settings.worker_count = 2);
    // No map has this move.
    let added = move_to_new_node(&mut cluster, SHARD, third);
    cluster.is_controller_silent = true;
    cluster.network.hold_messages(SHARD, Kind::SnapshotOffer);
    cluster[added].get_node().unwrap().disk.abandon().unwrap();
    cluster[added].cycle_power();
    assert_unready(&mut cluster, added);
    cluster.publish_descriptor(SHARD);
    cluster.is_controller_silent = false;
    assert_unready(&mut cluster, added);
    assert_eq!(count_disk_directories(&cluster, added), 2);
    finish_rebuild(&mut cluster, added);
    cluster
        .wait_until("the abandoned data is removed", |cluster| count_disk_directories(cluster, added) == 1);
}

#[test]
fn refuse_empty_restart_until_abandoned_data_is_moved_away() {
    let (mut cluster, [.., third]) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    let descriptor = cluster.read_descriptor(SHARD);
    cluster.network.hold_messages(SHARD, Kind::SnapshotOffer);
    let disk = cluster[third].get_node().unwrap().disk.clone();
    disk.abandon().unwrap();
    cluster[third].cycle_power();
    assert_unready(&mut cluster, third);
    let order =
        Box::new(OldRowsOrder { descriptor, other_voters: None, is_empty: true, deletions: Vec::new() });
    let reply = cluster.call_worker(third, RequestBody::RecoverOldRows(order.clone()));
    assert!(matches!(reply, Err(Rejection::InvalidArgument(_))), "reply is {reply:?}");
    cluster[third].disk.fs.remove_directory(&disk.get_disk_directory()).unwrap();
    assert_eq!(cluster.call_worker(third, RequestBody::RecoverOldRows(order)), Ok(Reply::Done));
}

/// The third node abandons its disk, and receives no chunk of `SHARD`.
fn start_stalled_rebuild() -> (Cluster, [NodeId; 3]) {
    let (mut cluster, nodes @ [.., third]) = Cluster::start_with(0, |settings| {
        force_snapshots(settings);
        settings.worker_count = 2;
    });
    cluster.put_values(SHARD, 30, 1);
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    cluster[third].get_node().unwrap().disk.abandon().unwrap();
    cluster[third].cycle_power();
    assert_unready(&mut cluster, third);
    cluster.run_for(5 * SECOND);
    assert_eq!(count_disk_directories(&cluster, third), 2);
    (cluster, nodes)
}

#[test]
fn remove_abandoned_data_that_leaves_no_space_for_the_rebuild() {
    let (mut cluster, [.., third]) = start_stalled_rebuild();
    cluster[third].disk.fs.set_capacity(FULL_DISK_BYTES);
    cluster
        .wait_until("the abandoned data is removed", |cluster| count_disk_directories(cluster, third) == 1);
    cluster[third].cycle_power();
    assert_unready(&mut cluster, third);
    finish_rebuild(&mut cluster, third);
    cluster.assert_acknowledged_values();
}

#[test]
fn keep_abandoned_data_on_a_full_disk_while_another_voter_is_down_or_empty() {
    for is_wiped in [false, true] {
        let (mut cluster, [_, second, third]) = start_stalled_rebuild();
        if is_wiped {
            cluster[second].wipe_disk();
        } else {
            cluster[second].power_off();
        }
        cluster.run_for(SECOND);
        cluster[third].disk.fs.set_capacity(FULL_DISK_BYTES);
        cluster.assert_throughout(10 * SECOND, "the abandoned data exists", |cluster| {
            count_disk_directories(cluster, third) == 2
        });
    }
}

#[test]
fn keep_abandoned_data_on_a_full_disk_after_both_sources_find_damage_during_the_snapshot() {
    let (mut cluster, [first, second, third]) = start_stalled_rebuild();
    let span = row_keys::iter_position_spans(&cluster.read_descriptor(SHARD).range).last().unwrap();
    for node_id in [first, second] {
        cluster[node_id].disk.engines.borrow().values().for_each(|engine| engine.damage_span(span.clone()));
    }
    cluster.run_for(2 * SECOND);
    cluster[third].disk.fs.set_capacity(FULL_DISK_BYTES);
    cluster.assert_throughout(10 * SECOND, "the abandoned data exists", |cluster| {
        count_disk_directories(cluster, third) == 2
    });
}

/// Only a scrub finds the damage.
pub fn add_latent_damage(cluster: &mut Cluster, node_ids: &[NodeId]) {
    let span = row_keys::iter_position_spans(&cluster.read_descriptor(SHARD).range).last().unwrap();
    for &node_id in node_ids {
        cluster[node_id]
            .disk
            .engines
            .borrow()
            .values()
            .for_each(|engine| engine.add_latent_damage(span.clone()));
    }
}

#[test]
fn keep_abandoned_data_on_a_full_disk_while_both_sources_have_unread_damage() {
    let (mut cluster, [first, second, third]) = start_stalled_rebuild();
    add_latent_damage(&mut cluster, &[first, second]);
    cluster.run_for(SECOND);
    cluster[third].disk.fs.set_capacity(FULL_DISK_BYTES);
    cluster.assert_throughout(20 * SECOND, "the abandoned data exists", |cluster| {
        count_disk_directories(cluster, third) == 2
    });
}

#[test]
fn remove_abandoned_data_only_after_both_sources_have_answered_a_scrub() {
    let (mut cluster, [_, second, third]) = start_stalled_rebuild();
    let rule = cluster
        .network
        .hold_packets(move |header| header.from == second && header.kind == Kind::ScrubResponse);
    cluster[third].disk.fs.set_capacity(FULL_DISK_BYTES);
    cluster.assert_throughout(5 * SECOND, "the abandoned data exists", |cluster| {
        count_disk_directories(cluster, third) == 2
    });
    cluster.network.remove_rule(rule);
    cluster
        .wait_until("the abandoned data is removed", |cluster| count_disk_directories(cluster, third) == 1);
}

/// The node is a learner until it has the rows, so its disk does not count.
#[test]
fn accept_puts_while_an_abandoned_disk_that_is_already_full_awaits_its_snapshot() {
    let (mut cluster, [.., third]) = Cluster::start_with(0, force_snapshots);
    cluster.put_values(SHARD, 30, 1);
    cluster.network.hold_messages(SHARD, Kind::SnapshotOffer);
    cluster[third].get_node().unwrap().disk.abandon().unwrap();
    cluster[third].disk.fs.set_capacity(FULL_DISK_BYTES);
    cluster[third].cycle_power();
    cluster.run_for(8 * SECOND);
    assert_eq!(count_disk_directories(&cluster, third), 2);
    cluster.put_value(SHARD, "key", 2);
    cluster.network.remove_all_rules();
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    cluster
        .wait_until("the abandoned data is removed", |cluster| count_disk_directories(cluster, third) == 1);
    finish_rebuild(&mut cluster, third);
}

/// The voter of the abandoned disk remains a member, and the next leader has never heard from it.
#[test]
fn remove_abandoned_data_from_a_former_leader_whose_disk_is_already_full() {
    let (mut cluster, [leader, ..]) = Cluster::start_with(0, force_snapshots);
    cluster.put_values(SHARD, 30, 1);
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    cluster[leader].get_node().unwrap().disk.abandon().unwrap();
    cluster[leader].power_off();
    cluster.put_value(SHARD, "key", 2);
    cluster[leader].disk.fs.set_capacity(FULL_DISK_BYTES);
    cluster[leader].power_on();
    cluster.wait_until("the new disk exists", |cluster| count_disk_directories(cluster, leader) == 2);
    cluster
        .wait_until("the abandoned data is removed", |cluster| count_disk_directories(cluster, leader) == 1);
    finish_rebuild(&mut cluster, leader);
    cluster.assert_acknowledged_values();
}

/// A learner on a full disk drops appends, including those of its promotion.
#[test]
fn remove_abandoned_data_while_a_copied_replica_awaits_its_promotion() {
    let (mut cluster, [.., third]) = Cluster::start_with(0, force_snapshots);
    cluster.put_values(SHARD, 30, 1);
    cluster.network.hold_packets(move |header| header.to == third && header.kind == Kind::Append);
    cluster[third].get_node().unwrap().disk.abandon().unwrap();
    cluster[third].cycle_power();
    assert_unready(&mut cluster, third);
    cluster.wait_until("the rows are copied", |cluster| cluster.has_record(third, "key-29"));
    assert_eq!(count_disk_directories(&cluster, third), 2);
    cluster[third].disk.fs.set_capacity(FULL_DISK_BYTES);
    cluster
        .wait_until("the abandoned data is removed", |cluster| count_disk_directories(cluster, third) == 1);
    finish_rebuild(&mut cluster, third);
    cluster.assert_acknowledged_values();
}

#[test]
fn continue_rebuild_after_restart_with_every_replica_of_stale_map() {
    let (mut cluster, [.., third]) = Cluster::start();
    let other_shard = cluster.get_map().shards[1].id;
    let added = move_to_new_node(&mut cluster, other_shard, third);
    cluster.publish_descriptor(other_shard);
    start_move(&mut cluster, SHARD, third, added);
    cluster.wait_until("the replica has moved", |cluster| cluster.find_replica(third, SHARD).is_none());
    cluster.is_controller_silent = true;
    cluster.network.hold_messages(SHARD, Kind::SnapshotOffer);
    cluster[added].wipe_disk();
    assert_unready(&mut cluster, added);
    assert!(cluster.find_replica(added, other_shard).unwrap().voters.contains(&added));
    cluster[added].cycle_power();
    assert_unready(&mut cluster, added);
    cluster.publish_descriptor(SHARD);
    cluster.is_controller_silent = false;
    finish_rebuild(&mut cluster, added);
}

#[test]
fn accept_map_of_returned_controller_only_after_leaders_could_report() {
    let (mut cluster, [.., third]) = Cluster::start();
    cluster.is_controller_silent = true;
    cluster[third].wipe_disk();
    assert_unready(&mut cluster, third);
    let answer_report = |interval| {
        let directives = Directives { map_version: cluster.get_map().version, ..Directives::default() };
        cluster.send_directives(third, directives);
        cluster.run_for(interval * SECOND);
        cluster.is_ready(third)
    };
    assert_eq!([5, 1, 1, 1, 1].map(answer_report), [false, false, false, false, true]);
}

#[test]
fn stay_unready_after_erasing_replaced_replica_of_old_disk() {
    let (mut cluster, [.., third]) = Cluster::start();
    cluster[third].power_off();
    let old_disk = cluster[third].disk.copy_image();
    cluster[third].wipe_disk();
    cluster.wait_for_health();
    cluster.network.hold_packets(|header| header.kind == Kind::SnapshotOffer);
    cluster[third].replace_disk(old_disk);
    assert_unready(&mut cluster, third);
    assert_eq!(cluster.list_replicas(third), []);
    finish_rebuild(&mut cluster, third);
}

#[test]
fn stay_ready_through_split_move_and_restart_without_controller() {
    let configure = |settings: &mut NodeSettings| settings.worker_count = 2;
    let (mut cluster, [leader, successor, third]) = Cluster::start_with(0, configure);
    // A node without replicas hears no peer for the first heartbeats of its first move.
    let other_shard = cluster.get_map().shards[1].id;
    let added = move_to_new_node(&mut cluster, other_shard, third);
    cluster.is_controller_silent = true;
    let assert_ready = |cluster: &mut Cluster, node_ids: &[NodeId]| {
        cluster.assert_throughout(2 * SECOND, "the nodes are ready", |cluster| {
            node_ids.iter().all(|&node_id| cluster.is_ready(node_id))
        })
    };
    let node_ids = cluster.list_node_ids();
    // The node's map has the child before its replica has applied the split.
    cluster.network.isolate_replica(SHARD, third);
    cluster.submit_split(leader);
    assert_ready(&mut cluster, &node_ids);
    cluster.publish_descriptor(CHILD);
    assert_ready(&mut cluster, &node_ids);
    cluster.network.remove_all_rules();
    assert_ready(&mut cluster, &node_ids);
    start_move(&mut cluster, CHILD, third, added);
    assert_ready(&mut cluster, &node_ids);
    assert_eq!(cluster.find_replica(third, CHILD), None);
    cluster[third].cycle_power();
    cluster.wait_until("the node is ready", |cluster| cluster.is_ready(third));
    cluster[leader].power_off();
    assert_ready(&mut cluster, &[successor, third, added]);
}

#[test]
fn become_unready_until_damaged_rows_are_repaired() {
    let (mut cluster, [.., third]) = Cluster::start();
    cluster.put_values(SHARD, 5, 1);
    cluster.network.isolate_replica(SHARD, third);
    for engine in cluster[third].disk.engines.borrow().values() {
        row_keys::iter_position_spans(&cluster.get_map().shards[0].range)
            .for_each(|span| engine.damage_span(span));
    }
    cluster.run_for(SECOND);
    assert_unready(&mut cluster, third);
    finish_rebuild(&mut cluster, third);
}

#[test]
fn repair_all_but_the_range_that_every_voter_lacks_and_then_become_ready() {
    let (mut cluster, _) = Cluster::start();
    let (first_key, _) = row_keys::iter_position_spans(&cluster.get_map().shards[0].range).next().unwrap();
    let build_span =
        |suffixes: [u8; 2]| suffixes.map(|suffix| [&first_key[..], &[0, 0, suffix]].concat()).into();
    for (node_id, suffixes) in NODE_IDS.into_iter().zip([[10, 100], [5, 20], [5, 30]]) {
        cluster[node_id]
            .disk
            .engines
            .borrow()
            .values()
            .for_each(|engine| engine.damage_span(build_span(suffixes)));
    }
    cluster.run_for(3 * SECOND);
    for node_id in NODE_IDS {
        assert_eq!(cluster[node_id].get_node().unwrap().engine.list_damaged_spans(), [build_span([10, 20])]);
        assert!(cluster.is_ready(node_id));
    }
}

#[test]
fn report_node_without_replicas_as_unreachable_until_it_hears_a_peer() {
    let (mut cluster, [.., third]) = Cluster::start();
    let added = cluster.add_node(third);
    cluster
        .network
        .hold_packets(move |header| header.kind == Kind::NodeHeartbeat && header.has_endpoint(added));
    start_move(&mut cluster, SHARD, third, added);
    cluster.publish_descriptor(SHARD);
    cluster.run_for(2 * SECOND);
    cluster.reconfigure_shard(SHARD, ShardChange::CancelMove);
    cluster.run_for(SECOND);
    cluster.publish_descriptor(SHARD);
    cluster[added].operations.clear();
    cluster.run_for(PEER_RETENTION);
    assert_unready(&mut cluster, added);
    let reports = format!("{:?}", cluster[added].operations);
    assert!(
        reports.contains("is_unreachable: true") && !reports.contains("is_unreachable: false"),
        "{reports}"
    );
    cluster.network.remove_all_rules();
    cluster.wait_until("the node is ready", |cluster| cluster.is_ready(added));
}
