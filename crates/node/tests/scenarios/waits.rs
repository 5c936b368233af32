//! The waits of docs/guarantees.md. Each `known_issue_` test asserts a failover within 10 s, and is expected to fail, but
//! only after the status has named the nodes and their waiver has ended the wait. journal/necessary-waits.md has the proofs.

use std::time::Duration;

use zonemeta_protocol::{Directives, NodeId, Reply, RequestBody, ShardChange, ShardId};

use crate::catch_up::restart_after_missed_writes;
use crate::harness::*;
use crate::moves::{start_move, wait_for_move};
use crate::standbys::*;
use crate::tails::start_with_incomplete_node;

/// Returns the nodes of [`SHARD`], and a spare node in the zone of each.
pub fn start_six_nodes() -> (Cluster, [NodeId; 3], [NodeId; 3]) {
    let (mut cluster, nodes) = Cluster::start();
    let spares = nodes.map(|node_id| cluster.add_node(node_id));
    cluster.put_value(SHARD, LOWER_KEY, 1);
    (cluster, nodes, spares)
}

pub fn power_off_nodes(cluster: &mut Cluster, node_ids: &[NodeId]) {
    node_ids.iter().for_each(|&node_id| cluster[node_id].power_off());
}

fn list_running_nodes(cluster: &Cluster) -> Vec<NodeId> {
    cluster.list_node_ids().into_iter().filter(|&node_id| !cluster[node_id].is_stopped()).collect()
}

/// Returns the nodes that the running nodes report for the shard.
#[track_caller]
pub fn list_awaited_nodes(cluster: &mut Cluster, shard_id: ShardId) -> Vec<NodeId> {
    let mut awaited_ids = Vec::new();
    for node_id in list_running_nodes(cluster) {
        for worker_index in 0..cluster[node_id].settings.worker_count as _ {
            let reply = cluster.call_worker(node_id, RequestBody::GetReplicas { worker_index });
            let Ok(Reply::Replicas { replicas, .. }) = reply else { panic!("{reply:?}") };
            let replicas = replicas.into_iter().filter(|replica| replica.shard_id == shard_id);
            awaited_ids.extend(replicas.flat_map(|replica| replica.awaited_nodes));
        }
    }
    awaited_ids.sort();
    awaited_ids.dedup();
    awaited_ids
}

/// Waives the nodes of [`list_awaited_nodes`], and returns them.
#[track_caller]
pub fn waive_awaited_nodes(cluster: &mut Cluster, shard_id: ShardId) -> Vec<NodeId> {
    let awaited_ids = list_awaited_nodes(cluster, shard_id);
    for &node_id in &awaited_ids {
        for running_id in list_running_nodes(cluster) {
            assert_eq!(cluster.send_waiver(running_id, node_id), Ok(Reply::Done));
        }
    }
    awaited_ids
}

/// Requires that the shard waits, that the status names exactly `expected_ids`, and that their waiver ends the wait.
#[track_caller]
pub fn assert_wait_until_waiver(cluster: &mut Cluster, mut expected_ids: Vec<NodeId>) {
    cluster.assert_throughout(10 * SECOND, "the shard waits", |cluster| cluster.find_leader(SHARD).is_none());
    expected_ids.sort();
    assert_eq!(waive_awaited_nodes(cluster, SHARD), expected_ids);
    let start = cluster.time;
    cluster.put_value(SHARD, LOWER_KEY, 9);
    assert!(cluster.time - start < 1500 * MILLISECOND, "writable after {:?}", cluster.time - start);
    cluster.assert_acknowledged_values();
}

#[track_caller]
fn assert_no_wait(cluster: &mut Cluster) {
    cluster.run_for(10 * SECOND);
    let is_waiting = cluster.find_leader(SHARD).is_none();
    let awaited_ids = waive_awaited_nodes(cluster, SHARD);
    cluster.put_value(SHARD, LOWER_KEY, 9);
    cluster.assert_acknowledged_values();
    assert!(!is_waiting, "the shard waited for its named nodes {awaited_ids:?}");
}

#[test]
#[should_panic(expected = "the shard waited for its named nodes")]
fn known_issue_wait_when_voter_restarts_just_after_zone_loss() {
    let (mut cluster, [first, second, _], spares) = start_six_nodes();
    power_off_nodes(&mut cluster, &[first, spares[0]]);
    cluster.run_for(300 * MILLISECOND);
    cluster[second].cycle_power();
    assert_no_wait(&mut cluster);
}

/// The absent voter sends only heartbeats, so the target of the rebuild takes it for live at first. That target restarts
/// `delay` after its promotion, and then a standby fails.
fn restart_rebuilt_voter_beside_data_cut(delay: Duration) {
    let (mut cluster, [leader, follower, absent]) =
        Cluster::start_with(0, |settings| settings.replication.standby_delay = 3 * SECOND);
    let standbys = [leader, follower].map(|node_id| cluster.add_node(node_id));
    cluster.put_value(SHARD, LOWER_KEY, 1);
    cluster
        .network
        .hold_packets(move |header| header.has_endpoint(absent) && header.kind != Kind::NodeHeartbeat);
    wait_for_standbys(&mut cluster, standbys.into());
    let target = cluster.add_node(follower);
    cluster[follower].power_off();
    cluster.run_for(10 * SECOND);
    start_move(&mut cluster, SHARD, follower, target);
    wait_for_move(&mut cluster, SHARD, follower, target);
    cluster.run_for(delay);
    cluster[target].cycle_power();
    cluster.run_for(10 * SECOND);
    power_off_nodes(&mut cluster, &[absent, standbys[1]]);
    assert_no_wait(&mut cluster);
}

#[test]
#[should_panic(expected = "the shard waited for its named nodes")]
fn known_issue_wait_when_rebuilt_voter_restarts_while_absent_one_sends_heartbeats() {
    restart_rebuilt_voter_beside_data_cut(SECOND);
}

#[test]
fn restart_rebuilt_voter_once_it_counts_the_absent_one_as_down() {
    restart_rebuilt_voter_beside_data_cut(5 * SECOND);
}

/// The promotion must not wait 5 s for the target's suspension of its link to the absent voter.
#[test]
fn lose_standby_just_after_the_copy_of_a_rebuild() {
    let Outage { mut cluster, follower, standbys, .. } = start_with_standbys(|_| ());
    let target = cluster.add_node(follower);
    cluster[follower].power_off();
    cluster.run_for(10 * SECOND);
    start_move(&mut cluster, SHARD, follower, target);
    cluster.run_for(3 * SECOND);
    cluster[standbys[1]].power_off();
    cluster.run_for(10 * SECOND);
    assert!(cluster.find_leader(SHARD).is_some(), "the shard has no leader");
    assert_writable_within(&mut cluster, SECOND, 2);
}

#[test]
#[should_panic(expected = "the shard waited for its named nodes")]
fn known_issue_wait_when_zone_is_lost_just_after_voter_stopped() {
    let (mut cluster, [first, second, _], spares) = start_six_nodes();
    cluster[second].power_off();
    cluster.run_for(300 * MILLISECOND);
    power_off_nodes(&mut cluster, &[first, spares[0]]);
    cluster.run_for(5 * SECOND);
    cluster[second].power_on();
    assert_no_wait(&mut cluster);
}

#[test]
#[should_panic(expected = "the shard waited for its named nodes")]
fn known_issue_wait_when_zone_is_lost_before_returning_voter_is_ready() {
    let (mut cluster, [first, second, _], spares) = start_six_nodes();
    cluster[second].power_off();
    cluster.run_for(4 * SECOND);
    cluster.network.hold_messages(SHARD, Kind::Rollback);
    cluster[second].power_on();
    cluster.run_for(SECOND);
    power_off_nodes(&mut cluster, &[first, spares[0]]);
    cluster.network.remove_all_rules();
    assert_no_wait(&mut cluster);
}

#[test]
#[should_panic(expected = "the shard waited for its named nodes")]
fn known_issue_wait_when_only_arbiter_fails_while_voter_is_down() {
    let (mut cluster, [first, second, _]) = Cluster::start();
    cluster[second].power_off();
    cluster.run_for(4 * SECOND);
    cluster[first].power_off();
    cluster[second].power_on();
    assert_no_wait(&mut cluster);
}

#[test]
#[should_panic(expected = "the shard waited for its named nodes")]
fn known_issue_wait_when_only_arbiter_fails_as_partition_ends() {
    let (mut cluster, [first, second, third]) = Cluster::start();
    cluster.network.cut_link(second, third);
    cluster.run_for(4 * SECOND);
    cluster[first].power_off();
    cluster.network.remove_all_rules();
    assert_no_wait(&mut cluster);
}

#[test]
#[should_panic(expected = "the shard waited for its named nodes")]
fn known_issue_wait_when_zone_is_lost_just_after_move_that_voter_missed() {
    let (mut cluster, [first, second, third], spares) = start_six_nodes();
    cluster[second].power_off();
    cluster.run_for(4 * SECOND);
    start_move(&mut cluster, SHARD, third, spares[2]);
    cluster.wait_until("the target votes", |cluster| {
        cluster.find_replica(first, SHARD).unwrap().voters.contains(&spares[2])
    });
    power_off_nodes(&mut cluster, &[third, spares[2]]);
    cluster[second].power_on();
    assert_no_wait(&mut cluster);
}

#[test]
#[should_panic(expected = "the shard waited for its named nodes")]
fn known_issue_wait_when_arbiter_fails_as_voter_restarts_during_outage() {
    let (mut cluster, [first, second, _], spares) = start_six_nodes();
    power_off_nodes(&mut cluster, &[first, spares[0]]);
    cluster.run_for(5 * SECOND);
    cluster[spares[1]].power_off();
    cluster[second].cycle_power();
    assert_no_wait(&mut cluster);
}

#[test]
#[should_panic(expected = "the shard waited for its named nodes")]
fn known_issue_wait_for_zone_that_failed_last() {
    let (mut cluster, [first, second, _], spares) = start_six_nodes();
    for zone in [[first, spares[0]], [second, spares[1]]] {
        power_off_nodes(&mut cluster, &zone);
        cluster.run_for(5 * SECOND);
    }
    [first, spares[0]].into_iter().for_each(|node_id| cluster[node_id].power_on());
    assert_no_wait(&mut cluster);
}

fn start_second_failure() -> Outage {
    let mut outage = start_with_standbys(|settings| {
        (settings.worker_count, settings.replication.standby_delay) = (1, 12 * SECOND)
    });
    outage.cluster[outage.follower].power_off();
    outage
}

/// Returns directly after a write, once the leader has been the only live voter for 6 s.
fn start_with_single_voter() -> Outage {
    let mut outage = start_second_failure();
    outage.cluster.run_for(6 * SECOND);
    outage.cluster.put_values(SHARD, 5, 2);
    outage
}

/// Returns once the leader has committed on the standbys for 6 s.
fn start_with_restartable_standbys() -> Outage {
    let mut outage = start_second_failure();
    outage.cluster.put_values(SHARD, 5, 2);
    outage.cluster.run_for(6 * SECOND);
    outage
}

#[test]
#[should_panic(expected = "the shard waited for its named nodes")]
fn known_issue_wait_when_needed_standby_restarts_just_after_second_failure() {
    let Outage { mut cluster, follower, standbys, .. } =
        start_with_standbys(|settings| settings.worker_count = 1);
    cluster[follower].power_off();
    cluster.put_value(SHARD, LOWER_KEY, 2);
    cluster[standbys[1]].cycle_power();
    assert_no_wait(&mut cluster);
}

/// journal/bugs/standby-beside-learner-waits.md has the argument.
#[test]
#[should_panic(expected = "the shard waited for its named nodes")]
fn known_issue_wait_when_standby_restarts_during_promotion_on_its_node() {
    let Outage { mut cluster, follower, standbys: [other, target], .. } = start_with_restartable_standbys();
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    start_move(&mut cluster, SHARD, follower, target);
    cluster.run_for(2 * SECOND);
    cluster.network.remove_all_rules();
    cluster.network.hold_packets(move |header| header.from == other && header.kind == Kind::StandbyResponse);
    cluster.run_for(SECOND);
    cluster[target].cycle_power();
    cluster.network.remove_all_rules();
    assert_no_wait(&mut cluster);
}

/// The link between the two surviving voters waits for an arbiter in the lost zone. The standbys keep the shard writable.
fn start_with_standbys_beside_waiting_link() -> Outage {
    let mut outage = start_with_standbys(|settings| settings.worker_count = 1);
    let (cluster, voters) = (&mut outage.cluster, [outage.leader, outage.follower]);
    let arbiter = cluster.add_node(outage.absent);
    cluster.run_for(5 * SECOND);
    let standbys = outage.standbys;
    cluster
        .network
        .hold_packets(move |header| standbys.contains(&header.from) && header.kind == Kind::Arbitration);
    cluster.network.cut_link(voters[0], voters[1]);
    cluster.run_for(5 * SECOND);
    cluster[arbiter].power_off();
    cluster.network.remove_all_rules();
    cluster.run_for(3 * SECOND);
    let is_waiting = |node_id| cluster.find_replica(node_id, SHARD).unwrap().awaited_nodes.contains(&arbiter);
    assert!(voters.into_iter().any(is_waiting), "no voter awaits node {arbiter}");
    cluster.put_value(SHARD, LOWER_KEY, 2);
    outage
}

#[test]
#[should_panic(expected = "the shard waited for its named nodes")]
fn known_issue_wait_when_standby_fails_beside_link_whose_arbiter_is_lost() {
    let Outage { mut cluster, standbys, .. } = start_with_standbys_beside_waiting_link();
    cluster[standbys[1]].power_off();
    assert_no_wait(&mut cluster);
}

#[test]
fn serve_when_voter_fails_beside_link_whose_arbiter_is_lost() {
    for index in 0..2 {
        let Outage { mut cluster, leader, follower, .. } = start_with_standbys_beside_waiting_link();
        cluster[[leader, follower][index]].power_off();
        assert_writable_within(&mut cluster, 5 * SECOND, 3);
    }
}

/// The restarted leader has no record of its grant. With a second tail, neither of the other voters could lead.
#[test]
fn survive_loss_of_restarted_leader_while_failed_voter_has_a_tail() {
    let (mut cluster, [leader, successor, third]) = start_with_incomplete_node();
    cluster[successor].power_off();
    cluster.put_values(SHARD, 30, 3);
    cluster.run_for(SECOND);
    cluster.network.hold_packets(move |header| header.kind == Kind::SnapshotChunk && header.from == leader);
    // The leader retains its log for the snapshot of the third voter until that one is down.
    cluster[third].power_off();
    cluster.run_for(2 * SECOND);
    cluster[successor].power_on();
    cluster.is_waiving_nodes = true;
    cluster.run_for(8 * SECOND);
    cluster[leader].cycle_power();
    cluster.run_for(10 * SECOND);
    cluster[leader].power_off();
    cluster[third].power_on();
    cluster.run_for(5 * SECOND);
    assert!(cluster.find_leader(SHARD).is_some(), "the two other voters have no leader");
    cluster.assert_acknowledged_values();
}

/// No waiver ends this wait. The snapshot does. journal/bugs/restarted-leader-grants-no-tail.md has the argument.
#[test]
#[should_panic(expected = "the shard waited for a snapshot")]
fn known_issue_grant_no_tail_when_leader_restarts_before_it_has_suspended_the_link() {
    let (mut cluster, [leader, successor, _]) = start_with_incomplete_node();
    cluster[successor].power_off();
    cluster[leader].cycle_power();
    cluster.is_waiving_nodes = true;
    cluster.run_for(10 * SECOND);
    let is_waiting = cluster.find_leader(SHARD).is_none();
    cluster.network.remove_all_rules();
    cluster.put_value(SHARD, "key", 1);
    assert!(!is_waiting, "the shard waited for a snapshot");
}

/// Asserts for 2 s that the status of `leader` has `expected` as its awaited nodes, and that none is waivable.
#[track_caller]
fn assert_repair_wait(cluster: &mut Cluster, leader: NodeId, expected: &[NodeId]) {
    for _ in 0..20 {
        let status = cluster.find_replica(leader, SHARD).unwrap();
        assert_eq!(status.awaited_nodes, expected, "status is {status:?}");
        let workers = &cluster[leader].get_node().unwrap().workers;
        assert!(workers.iter().all(|worker| worker.list_waivable_nodes(SHARD).is_empty()));
        cluster.run_for(100 * MILLISECOND);
    }
}

#[test]
fn name_failed_voter_while_restarted_leader_waits_for_a_snapshot() {
    let (mut cluster, [leader, successor, _]) = start_with_incomplete_node();
    cluster[successor].power_off();
    cluster[leader].cycle_power();
    cluster.is_waiving_nodes = true;
    cluster.run_for(10 * SECOND);
    assert_repair_wait(&mut cluster, leader, &[successor]);
    cluster[successor].power_on();
    cluster.put_value(SHARD, "key", 1);
    assert_repair_wait(&mut cluster, leader, &[]);
}

/// A voter whose tails are at their limit ignores appends in the same way.
#[test]
fn name_failed_voter_only_while_the_tail_takes_no_entries() {
    let (mut cluster, [leader, successor, third]) = start_with_incomplete_node();
    assert_repair_wait(&mut cluster, leader, &[]);
    cluster[successor].power_off();
    cluster.put_value(SHARD, "key", 1);
    cluster.run_for(5 * SECOND);
    assert_repair_wait(&mut cluster, leader, &[]);
    let rule = cluster.network.hold_packets(move |header| header.kind == Kind::Append && header.to == third);
    cluster.submit_put(leader, SHARD, "other", 1);
    cluster.run_for(SECOND);
    assert_repair_wait(&mut cluster, leader, &[successor]);
    cluster.network.remove_rule(rule);
    cluster.put_value(SHARD, "key", 2);
    assert_repair_wait(&mut cluster, leader, &[]);
}

/// No snapshot arrives. The second restart finds the tail that the first has granted.
#[test]
fn grant_and_continue_tail_after_leader_restarts_without_third_voter() {
    let (mut cluster, [leader, successor, third]) = start_with_incomplete_node();
    let delay = cluster.network.isolate_replica(SHARD, third);
    cluster[successor].power_off();
    cluster.run_for(4 * SECOND);
    cluster[leader].cycle_power();
    cluster.network.remove_rule(delay);
    assert_writable_within(&mut cluster, 3 * SECOND, 1);
    cluster[leader].cycle_power();
    assert_writable_within(&mut cluster, 3 * SECOND, 2);
    cluster.network.remove_all_rules();
    cluster[successor].power_on();
    cluster.assert_recovery();
}

/// The leader's log records the successor as complete, but the link has resumed since, so the successor may have a tail.
/// Only a waiver lets the leader run without the successor.
#[test]
fn grant_no_tail_by_record_of_suspension_that_has_ended() {
    let (mut cluster, [leader, successor, third]) = Cluster::start_with(0, force_snapshots);
    cluster[successor].power_off();
    cluster.run_for(4 * SECOND);
    cluster[successor].power_on();
    cluster.assert_recovery();
    cluster.network.hold_packets(move |header| header.kind == Kind::SnapshotChunk && header.to == third);
    restart_after_missed_writes(&mut cluster, third);
    cluster.run_for(2 * SECOND);
    cluster.network.isolate_replica(SHARD, successor);
    cluster[leader].cycle_power();
    cluster[successor].power_off();
    cluster.is_waiving_nodes = true;
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.sum_statistic(&[third], |statistics| statistics.tail_count), 0);
}

#[test]
fn serve_after_only_live_voter_restarts() {
    let Outage { mut cluster, leader, .. } = start_with_single_voter();
    cluster[leader].cycle_power();
    assert_writable_within(&mut cluster, 2 * SECOND, 3);
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn wait_only_if_needed_standbys_lose_power_together() {
    let Outage { mut cluster, leader, follower, absent, standbys } = start_with_restartable_standbys();
    for (value, node_id) in (3..).zip(standbys) {
        cluster[node_id].cycle_power();
        cluster.run_for(SECOND);
        assert_writable_within(&mut cluster, 2 * SECOND, value);
    }
    [leader, standbys[0], standbys[1]].into_iter().for_each(|node_id| cluster[node_id].cycle_power());
    assert_wait_until_waiver(&mut cluster, vec![follower, absent]);
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn serve_and_finish_rebuild_after_standby_restarts_on_its_target() {
    for has_rows in [false, true] {
        let Outage { mut cluster, leader, follower, standbys: [_, target], .. } =
            start_with_restartable_standbys();
        // The target stays a learner.
        let delay = cluster.network.hold_packets(move |header| match has_rows {
            true => {
                header.from == target
                    && [Kind::AppendResponse, Kind::HeartbeatResponse].contains(&header.kind)
            }
            false => header.kind == Kind::SnapshotChunk,
        });
        start_move(&mut cluster, SHARD, follower, target);
        cluster.run_for(2 * SECOND);
        assert_writable_within(&mut cluster, 2 * SECOND, 3);
        assert!(!cluster.find_replica(leader, SHARD).unwrap().voters.contains(&target));
        // Its entry is uncommitted during the rollback check.
        cluster[target].power_off();
        cluster.submit_put(leader, SHARD, "pending", 1);
        cluster[target].power_on();
        cluster.run_for(SECOND);
        assert_writable_within(&mut cluster, 2 * SECOND, 4);
        cluster.network.remove_rule(delay);
        wait_for_move(&mut cluster, SHARD, follower, target);
        cluster.assert_acknowledged_values();
    }
}

/// The old disk records suspensions that have ended since, and the two other voters have committed with the standby.
#[test]
fn rule_14_trusts_no_revoked_suspension_of_standby() {
    let Outage { mut cluster, leader, follower, absent, standbys: [first, second] } =
        start_with_restartable_standbys();
    cluster.network.hold_packets(move |header| {
        let [from, to] = [header.from, header.to].map(|node_id| [leader, first].contains(&node_id));
        from != to && header.kind != Kind::Arbitration
    });
    cluster.run_for(10 * STEP);
    let old_disk = cluster[second].disk.copy_image();
    cluster.is_waiving_nodes = true;
    [follower, absent].into_iter().for_each(|node_id| cluster[node_id].power_on());
    cluster.wait_for_failover(SHARD, leader);
    cluster.put_value(SHARD, "key", 3);
    cluster.is_waiving_nodes = false;
    power_off_nodes(&mut cluster, &[follower, absent]);
    cluster[second].replace_disk(old_disk);
    cluster.network.remove_all_rules();
    cluster.assert_throughout(8 * SECOND, "the former leader does not serve", |cluster| {
        !cluster.find_replica(leader, SHARD).unwrap().is_serving
    });
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn keep_writes_after_only_live_voter_is_rolled_back() {
    for has_follower_returned in [false, true] {
        let Outage { mut cluster, leader, follower, standbys, .. } = start_with_single_voter();
        let old_disk = cluster[leader].disk.copy_image();
        if has_follower_returned {
            // The standbys still arbitrate, but witness nothing more.
            cluster.network.hold_packets(move |header| {
                standbys.iter().any(|&id| header.has_endpoint(id))
                    && header.has_endpoint(leader)
                    && header.kind != Kind::Arbitration
            });
            cluster[follower].power_on();
            cluster.wait_until("the follower is ready", |cluster| cluster.is_ready(follower));
        }
        cluster.put_values(SHARD, 5, 3);
        cluster[follower].power_off();
        cluster[leader].replace_disk(old_disk);
        cluster.network.remove_all_rules();
        cluster.run_for(5 * SECOND);
        assert_recovery_without_standbys(&mut cluster);
    }
}

#[test]
fn name_arbiter_for_which_the_target_of_a_move_waits() {
    for is_suspended_by_target in [false, true] {
        let (mut cluster, [leader, second, third]) = Cluster::start();
        let target = cluster.add_node(second);
        let delay = cluster.network.isolate_replica(SHARD, target);
        start_move(&mut cluster, SHARD, second, target);
        cluster.publish_descriptor(SHARD);
        cluster.run_for(SECOND);
        let suspending = if is_suspended_by_target { target } else { leader };
        // Only `third` answers as an arbiter, and only to one end of the link.
        cluster.network.hold_packets(move |header| {
            header.kind == Kind::Arbitration
                && !(header.has_endpoint(third) && header.has_endpoint(suspending))
        });
        let cut = cluster.network.cut_link(leader, target);
        cluster.run_for(5 * SECOND);
        cluster[third].power_off();
        [cut, delay].into_iter().for_each(|rule| cluster.network.remove_rule(rule));
        cluster.run_for(3 * SECOND);
        assert!(cluster.read_descriptor(SHARD).pending_move.is_some());
        assert_eq!(waive_awaited_nodes(&mut cluster, SHARD), [third]);
        wait_for_move(&mut cluster, SHARD, second, target);
    }
}

#[test]
fn report_restarted_move_target_as_ready_only_once_it_can_vote() {
    let has_no_leader_after_failure = |&move_ms: &u32| {
        let (mut cluster, [leader, _, source]) = Cluster::start();
        let target = cluster.add_node(source);
        start_move(&mut cluster, SHARD, source, target);
        cluster.run_for(move_ms * MILLISECOND);
        [source, target].into_iter().for_each(|node_id| cluster[node_id].power_off());
        cluster.run_for(500 * MILLISECOND);
        let check_delay = cluster
            .network
            .hold_packets(move |header| header.kind == Kind::Rollback && header.has_endpoint(target));
        [source, target].into_iter().for_each(|node_id| cluster[node_id].power_on());
        cluster.run_for(2 * SECOND);
        if !cluster.is_ready(source) || !cluster.is_ready(target) {
            return false;
        }
        cluster[leader].power_off();
        cluster.network.remove_rule(check_delay);
        cluster.run_for(10 * SECOND);
        cluster.find_leader(SHARD).is_none()
    };
    let move_times_ms: Vec<u32> =
        (0..30).chain((30..400).step_by(20)).filter(has_no_leader_after_failure).collect();
    assert!(move_times_ms.is_empty(), "no leader although the move's target was ready: {move_times_ms:?}");
}

/// The node has no replica of the shard that its map gives it, and waits for the arbiter of its link to a learner of another.
#[test]
fn name_no_arbiter_of_unrelated_link_for_missing_replica() {
    let (mut cluster, [leader, second, third]) = Cluster::start();
    let [target, learner] = [second, leader].map(|node_id| cluster.add_node(node_id));
    let other_id = ShardId(2);
    start_move(&mut cluster, other_id, second, target);
    wait_for_move(&mut cluster, other_id, second, target);
    cluster.reconfigure_shard(other_id, ShardChange::SetExtraCopy(Some(learner)));
    cluster.network.isolate_replica(SHARD, target);
    start_move(&mut cluster, SHARD, second, target);
    cluster.publish_descriptor(SHARD);
    cluster.run_for(SECOND);
    cluster.network.hold_packets(move |header| {
        header.kind == Kind::Arbitration && !(header.has_endpoint(third) && header.has_endpoint(target))
    });
    let cut = cluster.network.cut_link(learner, target);
    cluster.run_for(5 * SECOND);
    cluster[third].power_off();
    cluster.network.remove_rule(cut);
    cluster.run_for(3 * SECOND);
    for is_controller_silent in [true, false] {
        if !is_controller_silent {
            cluster.send_directives(target, Directives::default());
            cluster.run_step();
        }
        let reply = cluster.call_worker(target, RequestBody::GetReplicas { worker_index: 0 });
        let Ok(Reply::Replicas { replicas, .. }) = reply else { panic!("{reply:?}") };
        assert_eq!(replicas.iter().any(|replica| replica.shard_id == SHARD), is_controller_silent);
    }
}

#[test]
fn report_added_node_as_ready_only_once_it_hears_a_peer() {
    let (mut cluster, [.., third]) = Cluster::start();
    let added = cluster.add_node(third);
    cluster
        .network
        .hold_packets(move |header| header.kind == Kind::NodeHeartbeat && header.has_endpoint(added));
    // `add_node` waits for readiness, so the node joins again, now without heartbeats.
    cluster[added].wipe_disk();
    cluster.run_for(30 * SECOND);
    assert!(!cluster.is_ready(added), "a node that hears no peer is ready");
    cluster.network.remove_all_rules();
    cluster.wait_until("the node is ready", |cluster| cluster.is_ready(added));
}
