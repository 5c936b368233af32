//! Splits that race with crashes, elections, snapshots and disk replacement.

use std::time::Duration;

use zonemeta_protocol::{NodeId, Reconfiguration, ShardChange, ShardRequest, SplitPoint};
use zonemeta_storage::FileSystem;

use crate::harness::*;
use crate::moves::{move_to_new_node, start_move, wait_for_move};

#[test]
fn survive_power_loss_at_every_step_of_a_split() {
    for step_count in 1..25 {
        for victim_indexes in [&[0][..], &[1], &[0, 1, 2]] {
            let (mut cluster, nodes) =
                Cluster::start_with(step_count.into(), |settings| settings.worker_count = 2);
            cluster.put_values_on_both_sides(1);
            cluster.submit_split(nodes[0]);
            cluster.run_for(step_count * STEP);
            victim_indexes.iter().for_each(|&index| cluster[nodes[index]].cycle_power());
            cluster.run_step();
            cluster.assert_recovery();
            cluster.assert_disk_counts(None);
        }
    }
}

/// No engine has flushed either split, so the children exist only in the log.
#[test]
fn recover_acknowledged_writes_of_a_child_and_a_grandchild() {
    for seed in 0..10 {
        let (mut cluster, nodes) = Cluster::start_with(seed, |settings| settings.worker_count = 2);
        cluster.split_shard();
        cluster.put_value(CHILD, "n", 1);
        let point = SplitPoint::At(cluster.locate_key(CHILD, "t"));
        cluster.reconfigure_shard(CHILD, ShardChange::Split { child_id: GRANDCHILD, point });
        cluster.put_value(GRANDCHILD, "u", 2);
        for _ in 0..2 {
            nodes.iter().for_each(|&node_id| cluster[node_id].cycle_power());
            cluster.run_for(2 * STEP);
        }
        cluster.assert_recovery();
        cluster.assert_disk_counts(None);
    }
}

#[test]
fn answer_a_vote_request_that_precedes_the_split() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.network.isolate_replica(CHILD, third);
    let parent_rule = cluster.network.isolate_replica(SHARD, successor);
    cluster.submit_split(leader);
    cluster.wait_for_message(CHILD, Kind::Vote);
    cluster.run_for(5 * STEP);
    assert!(cluster.find_replica(successor, CHILD).is_none());
    cluster.network.release_packets(parent_rule);
    cluster.network.remove_rule(parent_rule);
    cluster.wait_for_leader(CHILD);
    let requests = cluster.list_packets(STEP, |header| header.is_message(CHILD, Kind::PreVote));
    assert!(requests.is_empty(), "the first campaign failed");
    cluster.assert_recovery();
}

/// The follower neither gets the child's leadership nor its snapshot while its parent has the range.
#[test]
fn create_the_child_from_the_log_after_refusing_its_snapshot() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.put_values_on_both_sides(1);
    let parent_rule = cluster.network.isolate_replica(SHARD, third);
    cluster.split_shard();
    cluster.put_value(CHILD, UPPER_KEY, 2);
    cluster.reconfigure_shard(CHILD, ShardChange::SetPreference(vec![third, leader, successor]));
    cluster.wait_for_message(CHILD, Kind::SnapshotRefusal);
    cluster.assert_throughout(5 * SECOND, "the child waits for its parent", |cluster| {
        cluster.find_replica(third, CHILD).is_none() && cluster.find_leader(CHILD) == Some(leader)
    });
    cluster.network.remove_rule(parent_rule);
    cluster.wait_for_failover(CHILD, leader);
    cluster.assert_recovery();
    assert!(cluster.list_packets(STEP, |header| header.kind == Kind::SnapshotChunk).is_empty());
}

/// Returns a cluster whose third node is off, and has missed entries that no log retains.
fn start_with_lagging_node() -> (Cluster, [NodeId; 3]) {
    let (mut cluster, nodes) = Cluster::start_with(0, force_snapshots);
    cluster.put_values_on_both_sides(1);
    cluster.run_for(SECOND);
    cluster[nodes[2]].power_off();
    cluster.put_values_on_both_sides(2);
    cluster.run_for(SECOND);
    (cluster, nodes)
}

#[test]
fn keep_rows_of_a_forgotten_split_until_its_child_replaces_them() {
    let (mut cluster, [leader, _, third]) = start_with_lagging_node();
    cluster.split_shard();
    // A nearly full disk makes the leader release its history. The file makes the free fifth exceed a step of the log.
    let fs = cluster[leader].disk.fs.clone();
    fs.replace_file("/data/filler".as_ref(), &vec![0; 1 << 20]).unwrap();
    let space = fs.get_space("/".as_ref()).unwrap();
    fs.set_capacity((space.total_bytes - space.available_bytes) * 5 / 4);
    cluster.run_for(3 * SECOND);
    fs.set_capacity(space.total_bytes);
    cluster.network.isolate_replica(CHILD, third);
    cluster[third].power_on();
    cluster.wait_for_message(SHARD, Kind::SnapshotEnd);
    cluster.run_for(SECOND);
    assert!(cluster.has_record(third, LOWER_KEY) && cluster.has_record(third, UPPER_KEY));
    assert!(cluster.find_replica(third, CHILD).is_none());
    cluster.assert_recovery();
    assert!(!cluster[third].get_workers()[0].has_old_rows());
}

/// The successor acknowledges the split and loses power before it learns of the commit. The third node then skips
/// the split, so only the leader has a child.
fn split_on_one_node() -> (Cluster, [NodeId; 3]) {
    let (mut cluster, [leader, successor, third]) = start_with_lagging_node();
    cluster.is_waiving_nodes = true;
    cluster.submit_split(leader);
    // The first acknowledgement is that of the split's preparation.
    (0..2).for_each(|_| cluster.wait_for_message(SHARD, Kind::AppendResponse));
    cluster[successor].power_off();
    cluster.run_for(200 * MILLISECOND);
    assert!(cluster.find_replica(leader, CHILD).is_some());
    cluster[third].power_on();
    (cluster, [leader, successor, third])
}

#[test]
fn elect_the_child_with_a_voter_that_skipped_the_split() {
    let (mut cluster, [_, successor, _]) = split_on_one_node();
    cluster.put_value(CHILD, "y", 3);
    cluster.assert_acknowledged_values();
    cluster[successor].power_on();
    cluster.assert_recovery();
}

#[test]
fn cast_no_vote_before_the_created_voter_is_flushed() {
    let (mut cluster, [_, successor, third]) = split_on_one_node();
    let child_rule = cluster.network.isolate_replica(CHILD, third);
    cluster.wait_for_message(SHARD, Kind::SnapshotEnd);
    cluster[third].conditions.background_latency = Duration::MAX;
    cluster.network.remove_rule(child_rule);
    cluster.wait_until("the voter exists", |cluster| cluster.find_replica(third, CHILD).is_some());
    cluster.run_for(2 * SECOND);
    assert!(cluster.list_packets(STEP, |header| header.is_message(CHILD, Kind::VoteResponse)).is_empty());
    cluster[third].conditions.background_latency = STEP;
    cluster.wait_for_leader(CHILD);
    cluster[successor].power_on();
    cluster.assert_recovery();
}

/// The successor has the only copy of the child's rows when the parent's snapshot reaches it.
#[test]
fn apply_an_acknowledged_split_before_installing_a_later_snapshot() {
    let (mut cluster, [leader, successor, third]) = split_on_one_node();
    let child_rule = cluster.network.isolate_replica(CHILD, leader);
    cluster.wait_for_message(SHARD, Kind::SnapshotEnd);
    cluster.wait_for_leader(SHARD);
    cluster.put_values(SHARD, 5, 3);
    cluster.run_for(SECOND);
    cluster[leader].power_off();
    cluster.network.remove_rule(child_rule);
    cluster[successor].power_on();
    assert_eq!(cluster.wait_for_leader(SHARD), third);
    assert_eq!(cluster.wait_for_leader(CHILD), successor);
    cluster.assert_acknowledged_values();
    cluster[leader].power_on();
    cluster.assert_recovery();
}

#[test]
fn apply_an_acknowledged_split_before_the_parent_is_removed() {
    let (mut cluster, [leader, successor, _]) = split_on_one_node();
    let child_rule = cluster.network.isolate_replica(CHILD, leader);
    let to = cluster.add_node(successor);
    start_move(&mut cluster, SHARD, successor, to);
    wait_for_move(&mut cluster, SHARD, successor, to);
    cluster.run_for(SECOND);
    cluster[leader].power_off();
    cluster.network.remove_rule(child_rule);
    cluster[successor].power_on();
    assert_eq!(cluster.wait_for_leader(CHILD), successor);
    cluster.wait_until("the parent is removed", |cluster| cluster.find_replica(successor, SHARD).is_none());
    cluster.assert_acknowledged_values();
}

/// The new leader's only follower has erased its rows for a snapshot from after the split, and so cannot
/// acknowledge the entry that would show the leader that the split is committed.
#[test]
fn learn_of_a_committed_split_from_a_follower_that_skipped_it() {
    let (mut cluster, [leader, successor, _]) = split_on_one_node();
    let chunk_rule = cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    cluster.wait_for_message(SHARD, Kind::SnapshotChunk);
    cluster[leader].power_off();
    cluster.network.remove_rule(chunk_rule);
    cluster[successor].power_on();
    assert_eq!(cluster.wait_for_leader(SHARD), successor);
    cluster.assert_acknowledged_values();
}

#[test]
fn postpone_a_split_during_a_move_and_then_move_each_half() {
    let (mut cluster, [_, successor, third]) = Cluster::start();
    cluster.put_values_on_both_sides(1);
    let to = cluster.add_node(third);
    start_move(&mut cluster, SHARD, third, to);
    assert_ne!(cluster.split_shard().next_id, Some(CHILD));
    wait_for_move(&mut cluster, SHARD, third, to);
    assert_eq!(cluster.split_shard().next_id, Some(CHILD));
    start_move(&mut cluster, CHILD, to, third);
    move_to_new_node(&mut cluster, SHARD, successor);
    wait_for_move(&mut cluster, CHILD, to, third);
    [SHARD, CHILD].into_iter().for_each(|shard_id| cluster.assert_shard_recovery(shard_id));
    let list_records = |node_id| [LOWER_KEY, UPPER_KEY].map(|key| cluster.has_record(node_id, key));
    assert_eq!([to, third, successor].map(list_records), [[true, false], [false, true], [false, true]]);
}

#[test]
fn give_the_child_the_extra_copy_during_a_zone_outage() {
    let (mut cluster, [_, successor, third]) = Cluster::start();
    cluster.put_values_on_both_sides(1);
    let extra_node = cluster.add_node(successor);
    cluster[third].power_off();
    cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(Some(extra_node)));
    cluster.wait_until("the extra copy has the rows", |cluster| cluster.has_record(extra_node, UPPER_KEY));
    assert_eq!(cluster.split_shard().next_id, Some(CHILD));
    cluster.put_value(CHILD, "y", 2);
    cluster.wait_until("the extra copy follows the child", |cluster| cluster.has_record(extra_node, "y"));
    assert_eq!(cluster.find_replica(extra_node, CHILD).unwrap().learners, [extra_node]);
}

#[test]
fn postpone_a_split_during_a_disk_replacement() {
    let (mut cluster, [.., third]) = Cluster::start();
    cluster.put_values_on_both_sides(1);
    let chunk_rule = cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    cluster[third].wipe_disk();
    cluster.wait_for_message(SHARD, Kind::SnapshotChunk);
    assert_eq!(cluster.split_shard().generation, 1);
    cluster.network.remove_rule(chunk_rule);
    cluster.wait_for_health();
    assert_eq!(cluster.split_shard().generation, 2);
    cluster.assert_recovery();
}

#[test]
fn replace_a_disk_that_is_lost_at_any_step_of_a_split_and_then_lose_a_zone() {
    for (step_count, victim_index) in (1..20).zip([0, 1, 2].into_iter().cycle()) {
        let (mut cluster, nodes) = Cluster::start();
        cluster.put_values_on_both_sides(1);
        cluster.submit_split(nodes[0]);
        cluster.run_for(step_count * STEP);
        cluster[nodes[victim_index]].wipe_disk();
        cluster.run_step();
        cluster.assert_recovery();
        cluster[nodes[(victim_index + 1) % 3]].power_off();
        cluster.run_for(SECOND);
        cluster.assert_acknowledged_values();
    }
}

/// The removal tells an extra copy that a split is committed, but not in which term. The copy still follows a deposed leader,
/// which has another entry at that index.
#[test]
fn commit_no_entry_of_deposed_leader_by_the_commit_index_of_a_removed_copy() {
    let (mut cluster, [leader, deposed, third]) = Cluster::start();
    let copy = cluster.add_node(third);
    cluster.put_values_on_both_sides(1);
    let generation = cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(Some(copy))).generation;
    cluster.wait_until("the copy has the rows", |cluster| cluster.has_record(copy, UPPER_KEY));
    cluster.run_for(SECOND);
    let applied_index = cluster.get_applied_index(deposed);

    // Only the copy receives the split, and no replica the first entry of the next term.
    let change =
        ShardChange::Split { child_id: CHILD, point: SplitPoint::At(cluster.locate_key(SHARD, "m")) };
    cluster.submit_request(leader, SHARD, ShardRequest::Reconfigure(Reconfiguration { generation, change }));
    cluster.run_for(2 * STEP);
    let cuts = [deposed, third].map(|node_id| cluster.network.cut_link(leader, node_id));
    cluster.network.hold_packets(move |header| match header.kind {
        Kind::PreVote => header.from == third,
        Kind::Append => header.from == deposed,
        Kind::Heartbeat => header.from == deposed && header.to == third,
        _ => false,
    });
    cluster.run_for(20 * MILLISECOND);
    cluster.network.hold_packets(move |header| {
        header.has_endpoint(leader)
            && header.has_endpoint(copy)
            && header.shard_id.is_some()
            && header.kind != Kind::Removed
    });
    let term = cluster.get_term(leader);
    cluster.wait_until("the copy follows the next leader", |cluster| cluster.get_term(copy) > term);
    cluster.network.hold_packets(move |header| {
        header.has_endpoint(deposed) && header.has_endpoint(third) && header.shard_id.is_some()
    });

    cluster.network.remove_rule(cuts[1]);
    cluster.wait_until("the split is committed", |cluster| cluster.find_replica(third, CHILD).is_some());
    cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(None));
    cluster
        .wait_until("the copy applies the split", |cluster| cluster.get_applied_index(copy) > applied_index);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_applied_index(deposed), applied_index);
    cluster.network.remove_all_rules();
    cluster.wait_until("the split is applied", |cluster| cluster.find_replica(deposed, CHILD).is_some());
    cluster.assert_shard_recovery(SHARD);
}
