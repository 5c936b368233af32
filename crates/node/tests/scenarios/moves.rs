//! Moves of a voter to another node of its zone, and extra copies.

use zonemeta_protocol::{
    NodeId, Reconfiguration, Rejection, ReplicaMove, ShardChange, ShardId, ShardRequest,
};

use crate::harness::*;

#[track_caller]
pub fn start_move(cluster: &mut Cluster, shard_id: ShardId, from: NodeId, to: NodeId) {
    let replica_move = ReplicaMove { from, to };
    let descriptor = cluster.reconfigure_shard(shard_id, ShardChange::StartMove(replica_move));
    assert_eq!(descriptor.pending_move, Some(replica_move));
}

fn has_moved(cluster: &Cluster, shard_id: ShardId, from: NodeId, to: NodeId) -> bool {
    let leader = cluster.find_leader(shard_id).and_then(|node_id| cluster.find_replica(node_id, shard_id));
    leader.is_some_and(|leader| {
        leader.voters.contains(&to) && !leader.voters.contains(&from) && !leader.learners.contains(&from)
    })
}

#[track_caller]
pub fn wait_for_move(cluster: &mut Cluster, shard_id: ShardId, from: NodeId, to: NodeId) {
    cluster.wait_until("the move is complete", |cluster| has_moved(cluster, shard_id, from, to));
}

/// Returns the target.
#[track_caller]
pub fn move_to_new_node(cluster: &mut Cluster, shard_id: ShardId, from: NodeId) -> NodeId {
    let to = cluster.add_node(from);
    start_move(cluster, shard_id, from, to);
    wait_for_move(cluster, shard_id, from, to);
    to
}

/// Returns once the leader has applied `entry_count` entries after the addition of the learner.
pub fn run_move_partly(cluster: &mut Cluster, leader: NodeId, [from, to]: [NodeId; 2], entry_count: u64) {
    start_move(cluster, SHARD, from, to);
    cluster.wait_until("the leader has a learner", |c| {
        c.find_replica(leader, SHARD).unwrap().learners.contains(&to)
    });
    let index = cluster.get_applied_index(leader) + entry_count;
    cluster.wait_until("the entry is applied", |cluster| cluster.get_applied_index(leader) == index);
}

#[test]
fn move_each_voter_under_load_without_failing_or_delaying_writes() {
    for node_index in 0..3 {
        let (mut cluster, mut nodes) = Cluster::start_with(0, force_snapshots);
        cluster.put_values(SHARD, 50, 1);
        let (from, to) = (nodes[node_index], cluster.add_node(nodes[node_index]));
        start_move(&mut cluster, SHARD, from, to);
        let start = cluster.time;
        nodes[node_index] = to;
        let max_latency = cluster.write_until(5 * MILLISECOND, |cluster| {
            cluster.find_replica(from, SHARD).is_none() && cluster.find_leader(SHARD) == Some(nodes[0])
        });
        assert!(max_latency < 50 * MILLISECOND, "a write took {max_latency:?}");
        assert!(cluster.list_packets(start, |header| header.kind == Kind::PreVote).is_empty());
        assert_eq!(cluster.list_packets(start, |header| header.kind == Kind::SnapshotOffer).len(), 1);
        let descriptor = cluster.read_descriptor(SHARD);
        assert_eq!((descriptor.nodes, descriptor.pending_move), (nodes.to_vec(), None));
        cluster.assert_shard_recovery(SHARD);
    }
}

#[test]
fn rule_3_transfers_leadership_before_removing_leader() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    let to = cluster.add_node(leader);
    let orders = cluster.network.hold_messages(SHARD, Kind::TimeoutNow);
    start_move(&mut cluster, SHARD, leader, to);
    let term = cluster.get_term(leader);
    cluster.wait_for_message(SHARD, Kind::TimeoutNow);
    assert_eq!(cluster.find_replica(leader, SHARD).unwrap().voters, NODE_IDS);
    cluster.network.remove_rule(orders);
    wait_for_move(&mut cluster, SHARD, leader, to);
    assert!(cluster.get_term(to) > term);
}

#[test]
fn rule_3_leaves_joint_configuration_after_outgoing_voter_is_elected() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let to = cluster.add_node(successor);
    run_move_partly(&mut cluster, leader, [successor, to], 1);
    // Only the outgoing voter can win, and it learns that the configuration is joint.
    let requests = cluster.network.hold_packets(move |h| h.kind == Kind::PreVote && h.from != successor);
    cluster[leader].cycle_power();
    cluster.wait_for_failover(SHARD, leader);
    assert_eq!(cluster.find_leader(SHARD), Some(successor));
    cluster.network.remove_rule(requests);
    wait_for_move(&mut cluster, SHARD, successor, to);
    assert_eq!(cluster.read_descriptor(SHARD).nodes, [leader, to, third]);
}

#[test]
fn rule_3_steps_down_when_elected_with_own_removal_in_log() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let to = cluster.add_node(successor);
    run_move_partly(&mut cluster, leader, [successor, to], 1);
    let responses = cluster.network.hold_messages(SHARD, Kind::AppendResponse);
    cluster.run_for(300 * MILLISECOND);
    let requests = cluster.network.hold_packets(move |h| h.kind == Kind::PreVote && h.from != successor);
    cluster[leader].power_off();
    cluster.network.remove_rule(responses);
    cluster.wait_until("the outgoing voter has applied its removal", |cluster| {
        !cluster.find_replica(successor, SHARD).unwrap().voters.contains(&successor)
    });
    cluster.network.remove_rule(requests);
    wait_for_move(&mut cluster, SHARD, successor, to);
    assert_eq!(cluster.read_descriptor(SHARD).nodes, [leader, to, third]);
}

#[test]
fn report_voters_in_two_zones_when_disk_is_lost_at_each_entry_of_move() {
    for entry_count in 0..3 {
        let (mut cluster, [leader, successor, third]) = Cluster::start();
        let to = cluster.add_node(successor);
        run_move_partly(&mut cluster, leader, [successor, to], entry_count);
        cluster.network.hold_messages(SHARD, Kind::AppendResponse);
        cluster[third].wipe_disk();
        cluster.wait_until("the leader knows of the new disk", |cluster| {
            !cluster.find_replica(leader, SHARD).unwrap().voters.contains(&third)
        });
        let (voter, learner) = if entry_count < 2 { (successor, to) } else { (to, successor) };
        let status = cluster.find_replica(leader, SHARD).unwrap();
        assert_eq!(status.voters, [leader.min(voter), leader.max(voter)], "entry_count={entry_count}");
        assert!(status.learners.contains(&learner), "entry_count={entry_count}: {status:?}");
    }
}

#[test]
fn promote_extra_copy_without_second_snapshot() {
    let (mut cluster, [leader, _, third]) = Cluster::start();
    let extra = cluster.add_node(third);
    cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(Some(extra)));
    cluster.wait_until("the copy is current", |c| c.get_applied_index(extra) == c.get_applied_index(leader));
    cluster.network.hold_messages(SHARD, Kind::SnapshotOffer);
    start_move(&mut cluster, SHARD, third, extra);
    wait_for_move(&mut cluster, SHARD, third, extra);
    assert_eq!(cluster.read_descriptor(SHARD).extra_copy, None);
}

#[test]
fn move_voter_from_dead_node_and_survive_next_failure() {
    let (mut cluster, [leader, successor, _]) = Cluster::start();
    cluster.put_values(SHARD, 10, 1);
    cluster[leader].power_off();
    move_to_new_node(&mut cluster, SHARD, leader);
    cluster[successor].power_off();
    cluster.put_value(SHARD, "key", 2);
    cluster.assert_acknowledged_values();
}

#[test]
fn move_all_voters_of_controller() {
    let (mut cluster, _) = Cluster::start();
    let created = cluster.create_bucket("photos");
    for from in NODE_IDS {
        move_to_new_node(&mut cluster, ShardId::CONTROLLER, from);
    }
    NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].power_off());
    assert_eq!(cluster.get_bucket("photos"), created);
}

#[test]
fn finish_move_after_any_node_restarts_or_is_wiped_at_each_entry() {
    for (entry_count, node_index, is_wiped) in
        (0..3).flat_map(|count| (0..4).flat_map(move |index| [false, true].map(|flag| (count, index, flag))))
    {
        let (mut cluster, [leader, successor, third]) = Cluster::start();
        cluster.put_values(SHARD, 5, 1);
        let to = cluster.add_node(third);
        run_move_partly(&mut cluster, leader, [third, to], entry_count);
        let machine = &mut cluster[[leader, successor, third, to][node_index]];
        if is_wiped {
            machine.wipe_disk()
        } else {
            machine.cycle_power()
        }
        wait_for_move(&mut cluster, SHARD, third, to);
        cluster.assert_shard_recovery(SHARD);
    }
}

#[test]
fn finish_move_without_one_zone_at_each_entry() {
    for (entry_count, node_index) in (0..3).flat_map(|count| (0..3).map(move |index| (count, index))) {
        let (mut cluster, nodes @ [leader, _, third]) = Cluster::start();
        cluster.put_values(SHARD, 5, 1);
        let to = cluster.add_node(third);
        run_move_partly(&mut cluster, leader, [third, to], entry_count);
        cluster[nodes[node_index]].power_off();
        if nodes[node_index] == third {
            cluster[to].power_off();
        }
        cluster.run_for(SECOND);
        cluster.put_value(SHARD, "key", 2);
        cluster.assert_acknowledged_values();
    }
}

#[test]
fn replace_wiped_voter_while_target_is_dead_and_then_cancel_move() {
    let (mut cluster, nodes @ [leader, successor, third]) = Cluster::start();
    let to = cluster.add_node(third);
    let chunks = cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    run_move_partly(&mut cluster, leader, [third, to], 0);
    cluster.wait_for_message(SHARD, Kind::SnapshotChunk);
    cluster[to].power_off();
    cluster.network.remove_rule(chunks);
    cluster[successor].wipe_disk();
    cluster.wait_until("the wiped node is ready", |cluster| cluster.is_ready(successor));
    let descriptor = cluster.reconfigure_shard(SHARD, ShardChange::CancelMove);
    assert_eq!((descriptor.nodes, descriptor.pending_move), (nodes.to_vec(), None));
    cluster[to].power_on();
    cluster.assert_shard_recovery(SHARD);
}

#[test]
fn ignore_cancellation_once_target_votes() {
    let (mut cluster, [leader, _, third]) = Cluster::start();
    let to = cluster.add_node(third);
    run_move_partly(&mut cluster, leader, [third, to], 1);
    assert!(cluster.reconfigure_shard(SHARD, ShardChange::CancelMove).pending_move.is_some());
    wait_for_move(&mut cluster, SHARD, third, to);
}

#[test]
fn keep_extra_copy_caught_up_without_counting_it_and_drop_it() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let extra = cluster.add_node(successor);
    cluster[third].power_off();
    cluster.put_values(SHARD, 5, 1);
    cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(Some(extra)));
    cluster.write_for(20 * MILLISECOND, 2 * SECOND);
    cluster.wait_until("the copy is current", |c| c.get_applied_index(extra) == c.get_applied_index(leader));
    cluster[successor].power_off();
    cluster.run_for(SECOND);
    cluster.assert_read_is_refused(leader, SHARD, "key");
    [successor, third].into_iter().for_each(|node_id| cluster[node_id].power_on());
    cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(None));
    cluster.assert_shard_recovery(SHARD);
}

#[test]
fn reject_move_to_other_zone_or_to_node_with_voter() {
    let (mut cluster, [first, second, _]) = Cluster::start();
    let added = cluster.add_node(first);
    let build_move = |from, to| ShardChange::StartMove(ReplicaMove { from, to });
    for change in [
        build_move(second, added),
        build_move(first, second),
        build_move(first, first),
        build_move(added, first),
        ShardChange::SetExtraCopy(Some(first)),
    ] {
        let request = ShardRequest::Reconfigure(Reconfiguration { generation: 1, change });
        let result = cluster.call_leader(SHARD, request);
        assert!(matches!(result, Err(Rejection::InvalidArgument(_))), "got {result:?}");
    }
    assert_eq!(cluster.reconfigure_shard(SHARD, build_move(first, NodeId(99))).generation, 1);
}
