//! A second failure while one voter is down.

use std::time::Duration;

use zonemeta_node::NodeSettings;
use zonemeta_protocol::{FailureDomains, NodeId, Rejection};

use crate::drain::is_drained;
use crate::harness::*;
use crate::moves::{start_move, wait_for_move};
use crate::slow_networks::lose_heartbeats;

pub struct Outage {
    pub cluster: Cluster,
    pub leader: NodeId,
    pub follower: NodeId,
    pub absent: NodeId,
    /// In the zones of the leader and of the follower.
    pub standbys: [NodeId; 2],
}

pub fn list_standbys(cluster: &Cluster) -> Vec<NodeId> {
    let leader = cluster.find_leader(SHARD).and_then(|node_id| cluster.find_replica(node_id, SHARD));
    leader.map_or(Vec::new(), |leader| leader.standbys)
}

#[track_caller]
pub fn wait_for_standbys(cluster: &mut Cluster, mut expected: Vec<NodeId>) {
    expected.sort();
    cluster.wait_until("the shard has the expected standbys", |cluster| {
        let mut standbys = list_standbys(cluster);
        standbys.sort();
        standbys == expected
    });
    cluster.run_for(SECOND);
}

/// Returns directly after the third voter has lost power.
pub fn start_outage(configure: impl Fn(&mut NodeSettings)) -> Outage {
    let (mut cluster, [leader, follower, absent]) = Cluster::start_with(0, |settings| {
        (settings.worker_count, settings.replication.standby_delay) = (2, 3 * SECOND);
        configure(settings);
    });
    let standbys = [leader, follower].map(|node_id| cluster.add_node(node_id));
    cluster.put_values(SHARD, 5, 1);
    cluster[absent].power_off();
    Outage { cluster, leader, follower, absent, standbys }
}

pub fn start_with_standbys(configure: impl Fn(&mut NodeSettings)) -> Outage {
    let mut outage = start_outage(configure);
    wait_for_standbys(&mut outage.cluster, outage.standbys.into());
    outage
}

#[track_caller]
pub fn assert_writable_within(cluster: &mut Cluster, timeout: Duration, value: u64) {
    let start = cluster.time;
    cluster.put_value(SHARD, "standby", value);
    assert!(cluster.time - start < timeout, "writable after {:?}", cluster.time - start);
    cluster.assert_acknowledged_values();
}

#[track_caller]
pub fn assert_recovery_without_standbys(cluster: &mut Cluster) {
    for node_id in cluster.list_node_ids() {
        if cluster[node_id].is_stopped() {
            cluster[node_id].power_on();
        }
    }
    cluster.assert_recovery();
    wait_for_standbys(cluster, Vec::new());
}

#[test]
fn send_nothing_to_standbys_while_two_voters_run() {
    let Outage { mut cluster, .. } = start_with_standbys(|_| ());
    let start = cluster.time;
    cluster.write_for(20 * MILLISECOND, 2 * SECOND);
    assert_eq!(cluster.list_packets(start, |header| header.kind == Kind::StandbyAppend).len(), 0);
}

#[test]
fn stay_writable_when_any_survivor_is_killed_wiped_or_isolated() {
    let faults: [fn(&mut Cluster, NodeId); 3] = [
        |cluster, node_id| cluster[node_id].power_off(),
        |cluster, node_id| cluster[node_id].wipe_disk(),
        |cluster, node_id| _ = cluster.network.isolate_node(node_id),
    ];
    for inject_fault in faults {
        for index in 0..4 {
            let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(|_| ());
            cluster.put_values(SHARD, 5, 2);
            inject_fault(&mut cluster, [leader, follower, standbys[0], standbys[1]][index]);
            cluster.run_for(SECOND);
            assert_writable_within(&mut cluster, SECOND, 3);
            assert_recovery_without_standbys(&mut cluster);
        }
    }
}

#[test]
fn commit_nothing_within_one_zone() {
    let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(|_| ());
    cluster[follower].power_off();
    cluster.put_value(SHARD, "key", 1);
    let rule = cluster.network.isolate_replica(SHARD, standbys[1]);
    let request_id = cluster.submit_put(leader, SHARD, "other", 2);
    cluster.assert_throughout(SECOND, "the write is unanswered", |cluster| !cluster.has_response(request_id));
    cluster.network.remove_rule(rule);
    cluster.wait_for_commit(request_id);
}

#[test]
fn hand_entries_to_returning_voter_after_checkpoints_and_power_loss() {
    let Outage { mut cluster, leader, follower, absent, standbys } = start_with_standbys(|settings| {
        (settings.checkpoint_bytes, settings.log.segment_bytes) = (16 << 10, 8 << 10)
    });
    cluster[follower].power_off();
    (2..12).for_each(|value| cluster.put_values(SHARD, 30, value));
    for node_id in [leader, standbys[0]] {
        cluster[node_id].wipe_disk();
    }
    cluster[standbys[1]].cycle_power();
    cluster[absent].power_on();
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn elect_no_leader_from_the_two_voters_that_missed_writes() {
    let Outage { mut cluster, leader, follower, absent, standbys } = start_with_standbys(|_| ());
    cluster.is_waiving_nodes = true;
    cluster[follower].power_off();
    cluster.put_values(SHARD, 5, 2);
    [leader, standbys[0], standbys[1]].into_iter().for_each(|node_id| cluster[node_id].power_off());
    [follower, absent].into_iter().for_each(|node_id| cluster[node_id].power_on());
    cluster.assert_throughout(5 * SECOND, "the shard has no leader", |c| c.find_leader(SHARD).is_none());
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn wait_after_rollback_of_standby_whose_entries_no_reachable_node_has() {
    let Outage { mut cluster, leader, follower, absent, standbys } = start_with_standbys(|_| ());
    let old_disk = cluster[standbys[1]].disk.copy_image();
    cluster.network.isolate_node(follower);
    cluster.put_values(SHARD, 5, 2);
    [leader, standbys[0]].into_iter().for_each(|node_id| cluster[node_id].power_off());
    cluster[standbys[1]].replace_disk(old_disk);
    cluster[absent].power_on();
    cluster.network.remove_all_rules();
    cluster.assert_throughout(8 * SECOND, "the shard has no leader", |c| c.find_leader(SHARD).is_none());
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn wait_for_leader_that_still_counts_forgotten_acknowledgement_of_standby() {
    let Outage { mut cluster, leader, follower, absent, standbys: [first, second] } =
        start_with_standbys(|settings| settings.replication.standby_delay = 12 * SECOND);
    cluster.put_values(SHARD, 30, 2);
    cluster.network.hold_packets(move |header| {
        header.to == absent && [Kind::Append, Kind::SnapshotOffer, Kind::Tail].contains(&header.kind)
    });
    cluster[absent].power_on();
    cluster.network.cut_link(leader, follower);
    cluster.run_for(2 * SECOND);
    let old_disk = cluster[first].disk.copy_image();
    let delay = cluster
        .network
        .hold_packets(move |header| header.to == second && header.is_message(SHARD, Kind::StandbyAppend));
    // Only the leader witnesses the acknowledgement.
    let silence = cluster.network.hold_packets(move |header| header.from == first && header.to != leader);
    let request_id = cluster.submit_put(leader, SHARD, "key", 3);
    cluster.run_for(20 * MILLISECOND);
    cluster.network.cut_link(leader, first);
    cluster[first].replace_disk(old_disk);
    cluster.network.remove_rule(silence);
    cluster.run_for(1500 * MILLISECOND);
    cluster.network.remove_rule(delay);
    cluster.wait_for_commit(request_id);
    [leader, second].into_iter().for_each(|node_id| cluster[node_id].power_off());
    cluster.assert_throughout(5 * SECOND, "the shard has no leader", |c| c.find_leader(SHARD).is_none());
    assert_eq!(cluster.find_replica(follower, SHARD).unwrap().awaited_nodes, [leader]);
    assert_recovery_without_standbys(&mut cluster);
    assert_eq!(cluster.get_value(SHARD, "key"), Some(3));
}

#[test]
fn restart_each_survivor_without_delaying_writes() {
    let Outage { mut cluster, leader, follower, standbys, .. } =
        start_with_standbys(|settings| settings.replication.standby_delay = 9 * SECOND);
    for node_id in [leader, standbys[0], follower, standbys[1]] {
        cluster[node_id].start_drain();
        let drain_latency = cluster.write_until(20 * MILLISECOND, |cluster| is_drained(cluster, node_id));
        cluster[node_id].cycle_power();
        let start_latency = cluster.write_until(20 * MILLISECOND, |cluster| cluster.is_ready(node_id));
        let max_latency = drain_latency.max(start_latency);
        assert!(max_latency < 300 * MILLISECOND, "a write took {max_latency:?} around node {node_id}");
    }
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn rebuild_lost_voter_on_node_of_standby_and_then_lose_another_node() {
    let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(|_| ());
    cluster[follower].power_off();
    start_move(&mut cluster, SHARD, follower, standbys[1]);
    wait_for_move(&mut cluster, SHARD, follower, standbys[1]);
    let added = cluster.add_node(follower);
    wait_for_standbys(&mut cluster, vec![standbys[0], added]);
    cluster[leader].power_off();
    cluster.put_value(SHARD, "key", 2);
    assert_eq!(cluster.find_leader(SHARD), Some(standbys[1]));
    cluster.assert_acknowledged_values();
}

#[test]
fn rebuild_wiped_survivor_that_hears_from_its_leader_late() {
    let Outage { mut cluster, follower, .. } = start_with_standbys(|_| ());
    let delay = cluster.network.isolate_replica(SHARD, follower);
    cluster[follower].wipe_disk();
    cluster.run_for(3 * SECOND);
    cluster.network.remove_rule(delay);
    cluster.wait_until("the wiped node is ready", |cluster| cluster.is_ready(follower));
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn split_during_outage_and_protect_both_halves_again() {
    let Outage { mut cluster, leader, .. } =
        start_with_standbys(|settings| settings.replication.standby_delay = 15 * SECOND);
    cluster.put_values_on_both_sides(1);
    cluster.submit_split(leader);
    cluster.run_for(SECOND);
    cluster[leader].power_off();
    cluster.put_value(CHILD, UPPER_KEY, 2);
    cluster.put_value(SHARD, LOWER_KEY, 2);
    assert_recovery_without_standbys(&mut cluster);
}

/// At cluster version 7, both halves need the follower for the commits between the old standbys and the new ones.
#[test]
fn stay_writable_if_the_follower_fails_just_before_or_soon_after_a_split() {
    let is_writable = |delay_ms: i32| {
        let Outage { mut cluster, leader, follower, .. } =
            start_with_standbys(|settings| settings.initial_cluster_version = 7);
        if delay_ms < 0 {
            cluster[follower].power_off();
            cluster.run_for(delay_ms.unsigned_abs() * MILLISECOND);
            cluster.submit_split(leader);
        } else {
            cluster.submit_split(leader);
            cluster.run_for(delay_ms as u32 * MILLISECOND);
            cluster[follower].power_off();
        }
        cluster.run_for(3 * SECOND);
        cluster.find_leader(SHARD).is_some()
            && (cluster.find_replica(leader, CHILD).is_none() || cluster.find_leader(CHILD).is_some())
    };
    let failed_delays_ms = Vec::from_iter(
        [-100, -10, 0, 10, 20, 30, 40, 50, 60, 80, 120]
            .into_iter()
            .filter(|&delay_ms| !is_writable(delay_ms)),
    );
    assert!(failed_delays_ms.iter().all(|delay_ms| (1..60).contains(delay_ms)), "{failed_delays_ms:?}");
}

#[test]
fn keep_standby_on_the_target_of_a_move_until_its_copy_is_complete() {
    for is_leader_moving in [false, true] {
        let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(|_| ());
        let [source, target, other] = match is_leader_moving {
            true => [leader, standbys[0], standbys[1]],
            false => [follower, standbys[1], standbys[0]],
        };
        cluster[target].power_off();
        start_move(&mut cluster, SHARD, source, target);
        cluster
            .assert_throughout(500 * MILLISECOND, "the shard has standbys", |c| list_standbys(c).len() == 2);
        cluster[target].power_on();
        wait_for_move(&mut cluster, SHARD, source, target);
        wait_for_standbys(&mut cluster, vec![source, other]);
        cluster[target].power_off();
        assert_writable_within(&mut cluster, 2 * SECOND, 2);
        cluster.assert_acknowledged_values();
    }
}

#[test]
fn refuse_split_that_would_commit_on_standbys() {
    let Outage { mut cluster, leader, follower, .. } = start_with_standbys(|_| ());
    cluster[follower].power_off();
    cluster.run_for(SECOND);
    cluster.submit_split(leader);
    cluster
        .assert_throughout(3 * SECOND, "the shard has no child", |c| c.find_replica(leader, CHILD).is_none());
    assert_writable_within(&mut cluster, SECOND, 2);
}

/// The follower still counts as live when the request arrives.
#[test]
fn stay_writable_if_a_split_is_requested_just_after_the_second_failure() {
    let Outage { mut cluster, leader, follower, .. } = start_with_standbys(|_| ());
    cluster[follower].power_off();
    cluster.run_for(200 * MILLISECOND);
    cluster.submit_split(leader);
    cluster.run_for(SECOND);
    assert_writable_within(&mut cluster, SECOND, 2);
}

/// Gives every running node the map in which `node_ids` have been added to one failure domain.
pub fn assign_failure_domain(cluster: &mut Cluster, node_ids: &[NodeId]) {
    let mut domains = FailureDomains::default();
    node_ids.iter().for_each(|&node_id| domains.insert_change(1, node_id, Some("rack".to_owned())));
    for node_id in cluster.list_node_ids() {
        if !cluster[node_id].is_stopped() {
            let failure_domains = Some(domains.clone());
            cluster.send_directives(
                node_id,
                zonemeta_protocol::Directives { failure_domains, ..Default::default() },
            );
        }
    }
}

#[test]
fn keep_standby_in_the_failure_domain_of_its_voter_only_while_the_zone_has_no_other() {
    let Outage { mut cluster, follower, standbys, .. } = start_outage(|_| ());
    assign_failure_domain(&mut cluster, &[follower, standbys[1]]);
    wait_for_standbys(&mut cluster, standbys.into());
    let independent = cluster.add_node(follower);
    wait_for_standbys(&mut cluster, vec![standbys[0], independent]);
    [follower, standbys[1]].into_iter().for_each(|node_id| cluster[node_id].power_off());
    assert_writable_within(&mut cluster, 2 * SECOND, 2);
}

#[test]
fn replace_lost_standby() {
    let Outage { mut cluster, follower, standbys, .. } = start_with_standbys(|_| ());
    let added = cluster.add_node(follower);
    cluster[standbys[1]].power_off();
    wait_for_standbys(&mut cluster, vec![standbys[0], added]);
    cluster[follower].power_off();
    assert_writable_within(&mut cluster, 2 * SECOND, 2);
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn remove_standbys_when_absent_voter_returns_empty() {
    let Outage { mut cluster, leader, absent, .. } = start_with_standbys(|_| ());
    cluster[absent].wipe_disk();
    assert_recovery_without_standbys(&mut cluster);
    cluster[leader].power_off();
    assert_writable_within(&mut cluster, 2 * SECOND, 2);
}

#[test]
fn commit_on_incomplete_absent_voter_when_another_zone_fails() {
    for zone in 0..2 {
        let Outage { mut cluster, leader, follower, absent, standbys } = start_with_standbys(force_snapshots);
        cluster.put_values(SHARD, 30, 2);
        cluster.network.hold_packets(|header| header.kind == Kind::SnapshotChunk);
        cluster[absent].power_on();
        cluster.run_for(3 * SECOND);
        [[leader, follower][zone], standbys[zone]]
            .into_iter()
            .for_each(|node_id| cluster[node_id].power_off());
        assert_writable_within(&mut cluster, 2 * SECOND, 3);
        assert_recovery_without_standbys(&mut cluster);
    }
}

#[test]
fn survive_wipe_of_either_voter_at_each_step_of_adding_standbys() {
    for delay_ms in (0..20).map(|step| step * 30) {
        for index in 0..2 {
            let Outage { mut cluster, leader, follower, .. } = start_outage(|_| ());
            cluster.wait_for_message(SHARD, Kind::StandbyAppend);
            cluster.run_for(delay_ms * MILLISECOND);
            cluster[[leader, follower][index]].wipe_disk();
            assert_recovery_without_standbys(&mut cluster);
        }
    }
}

#[test]
fn reject_writes_while_standby_in_use_has_no_room() {
    let Outage { mut cluster, leader, follower, standbys, .. } =
        start_with_standbys(|settings| settings.replication.standby_delay = 9 * SECOND);
    cluster[standbys[1]].settings.min_free_bytes = Some(u64::MAX / 2);
    cluster[standbys[1]].cycle_power();
    cluster.run_for(2 * SECOND);
    cluster.put_value(SHARD, "key", 1);
    cluster[follower].power_off();
    cluster.run_for(SECOND);
    let request_id = cluster.submit_put(leader, SHARD, "key", 2);
    let response = cluster.wait_for_response(request_id);
    assert!(matches!(response, Err(Rejection::Overloaded { .. })), "{response:?}");
    assert_eq!(cluster.get_value(SHARD, "key"), Some(1));
}

#[test]
fn replace_standby_at_once_under_leader_that_never_heard_the_absent_voter() {
    let Outage { mut cluster, leader, follower, standbys, .. } =
        start_with_standbys(|settings| settings.replication.standby_delay = 15 * SECOND);
    let added = cluster.add_node(follower);
    cluster[leader].cycle_power();
    cluster.wait_for_failover(SHARD, leader);
    cluster.wait_for_failover(SHARD, follower);
    cluster[standbys[1]].power_off();
    let duration =
        cluster.wait_until("the standby is replaced", |cluster| list_standbys(cluster).contains(&added));
    assert!(duration < 6 * SECOND, "the replacement took {duration:?}");
    cluster[follower].power_off();
    assert_writable_within(&mut cluster, 2 * SECOND, 2);
}

#[test]
fn commit_on_standbys_while_live_voter_acknowledges_nothing() {
    let Outage { mut cluster, follower, .. } = start_with_standbys(|_| ());
    cluster
        .network
        .hold_packets(move |header| header.to == follower && header.is_message(SHARD, Kind::Append));
    assert_writable_within(&mut cluster, 2 * SECOND, 2);
    let max_latency = cluster.write_for(100 * MILLISECOND, 3 * SECOND);
    assert!(max_latency < 50 * MILLISECOND, "a write took {max_latency:?}");
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn count_distant_voter_as_caught_up_under_steady_writes() {
    let Outage { mut cluster, absent, .. } = start_with_standbys(|_| ());
    (cluster.network.delay, cluster.network.delayed_node) = (75 * MILLISECOND, Some(absent));
    cluster[absent].wipe_disk();
    cluster.write_until(2 * MILLISECOND, |cluster| {
        cluster.is_ready(absent) && list_standbys(cluster).is_empty()
    });
}

#[test]
fn start_rebuild_while_standby_has_no_room() {
    let Outage { mut cluster, follower, standbys, .. } =
        start_with_standbys(|settings| settings.replication.standby_delay = 9 * SECOND);
    let target = cluster.add_node(follower);
    cluster[standbys[1]].settings.min_free_bytes = Some(u64::MAX / 2);
    cluster[standbys[1]].cycle_power();
    cluster.run_for(2 * SECOND);
    cluster[follower].power_off();
    cluster.run_for(SECOND);
    start_move(&mut cluster, SHARD, follower, target);
    wait_for_move(&mut cluster, SHARD, follower, target);
    cluster.run_for(SECOND);
    assert_writable_within(&mut cluster, SECOND, 2);
}

#[test]
fn give_no_vote_to_standby_on_node_that_is_leaving_or_full() {
    for is_leaving in [true, false] {
        let Outage { mut cluster, follower, standbys, .. } = start_outage(|settings| {
            (settings.worker_count, settings.replication.standby_delay) = (1, 9 * SECOND)
        });
        // This shard prefers the second candidate.
        let preferred = cluster.add_node(follower);
        if is_leaving {
            cluster.send_directives(
                preferred,
                zonemeta_protocol::Directives { is_drained: true, ..Default::default() },
            );
        } else {
            cluster.wait_for_message(SHARD, Kind::StandbyAppend);
            cluster[preferred].settings.min_free_bytes = Some(u64::MAX / 2);
            cluster[preferred].cycle_power();
        }
        cluster.wait_until("the standbys vote", |cluster| !list_standbys(cluster).is_empty());
        assert_eq!(list_standbys(&cluster), standbys);
    }
}

/// The controller keeps a node registered while it has a standby.
#[test]
fn remove_standbys_if_decommission_leaves_no_node_for_one() {
    let Outage { mut cluster, leader, follower, standbys: [_, decommissioning], .. } =
        start_with_standbys(|_| ());
    announce_decommission(&mut cluster, [leader, follower], decommissioning);
    wait_for_standbys(&mut cluster, Vec::new());
    cluster.assert_throughout(10 * SECOND, "no standby returns", |cluster| list_standbys(cluster).is_empty());
    cluster[decommissioning].power_off();
    assert_writable_within(&mut cluster, SECOND, 2);
}

fn announce_decommission(cluster: &mut Cluster, voters: [NodeId; 2], decommissioning: NodeId) {
    for node_id in voters.into_iter().chain([decommissioning]) {
        let (is_drained, emptied_nodes) = (node_id == decommissioning, vec![decommissioning]);
        let directives = zonemeta_protocol::Directives { is_drained, emptied_nodes, ..Default::default() };
        cluster.send_directives(node_id, directives);
    }
}

#[test]
fn move_standby_off_decommissioning_node_once_another_of_its_zone_is_live() {
    let Outage { mut cluster, leader, follower, standbys: [other, decommissioning], .. } =
        start_with_standbys(|_| ());
    let spare = cluster.add_node(follower);
    cluster[spare].power_off();
    announce_decommission(&mut cluster, [leader, follower], decommissioning);
    cluster.assert_throughout(10 * SECOND, "the standby stays", |cluster| {
        list_standbys(cluster).contains(&decommissioning)
    });
    cluster[spare].power_on();
    wait_for_standbys(&mut cluster, vec![other, spare]);
    cluster[decommissioning].power_off();
    assert_writable_within(&mut cluster, SECOND, 2);
    cluster[leader].power_off();
    assert_writable_within(&mut cluster, 2 * SECOND, 3);
}

/// The zone has no other node for it, so a replacement would leave the shard without standbys.
#[test]
fn keep_voting_standby_on_drained_node() {
    let Outage { mut cluster, leader, standbys, .. } =
        start_with_standbys(|settings| settings.worker_count = 1);
    for _ in 0..10 {
        let directives = zonemeta_protocol::Directives { is_drained: true, ..Default::default() };
        cluster.send_directives(standbys[1], directives);
        cluster.run_for(SECOND);
    }
    cluster[leader].power_off();
    assert_writable_within(&mut cluster, 2 * SECOND, 2);
}

#[test]
fn refuse_standby_on_decommissioning_node_that_restarted_without_controller() {
    let Outage { mut cluster, follower, .. } = start_outage(|settings| {
        (settings.worker_count, settings.replication.standby_delay) = (1, 9 * SECOND)
    });
    // This shard prefers the second candidate.
    let decommissioning = cluster.add_node(follower);
    cluster.send_directives(
        decommissioning,
        zonemeta_protocol::Directives { is_drained: true, ..Default::default() },
    );
    cluster.run_for(SECOND);
    cluster.is_controller_silent = true;
    cluster[decommissioning].cycle_power();
    cluster.wait_until("the standbys vote", |cluster| !list_standbys(cluster).is_empty());
    assert!(
        !list_standbys(&cluster).contains(&decommissioning),
        "a standby votes on the decommissioning node"
    );
}

/// Makes `node_id` lose heartbeats, and returns once it reports that. Its other messages still arrive.
fn make_node_lossy(cluster: &mut Cluster, node_id: NodeId) {
    lose_heartbeats(cluster, 0.2, move |header| header.has_endpoint(node_id));
    cluster.wait_until("the node is lossy", |c| {
        c[node_id].get_node().is_some_and(|node| node.liveness.get_view().is_lossy)
    });
    cluster.run_for(2 * SECOND);
}

/// Without standbys, each commit would need the lossy voter until the end of the move.
#[test]
fn keep_standbys_while_lossy_voter_moves_to_the_node_of_one() {
    let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(|_| ());
    make_node_lossy(&mut cluster, follower);
    let rule = cluster.network.hold_messages(SHARD, Kind::SnapshotOffer);
    start_move(&mut cluster, SHARD, follower, standbys[1]);
    let has_standbys = |c: &Cluster| c.find_replica(leader, SHARD).unwrap().standbys.len() == 2;
    cluster.assert_throughout(5 * SECOND, "the standbys stay", has_standbys);
    cluster.network.remove_rule(rule);
    wait_for_move(&mut cluster, SHARD, follower, standbys[1]);
    wait_for_standbys(&mut cluster, Vec::new());
    assert_writable_within(&mut cluster, SECOND, 2);
}

/// Without standbys, each commit would need the lossy voter.
#[test]
fn keep_standbys_while_returned_voter_is_lossy_and_another_is_down() {
    let Outage { mut cluster, leader, follower, absent, .. } = start_with_standbys(|_| ());
    let rule = cluster.network.hold_packets(move |header| {
        header.to == absent && [Kind::Append, Kind::SnapshotOffer].contains(&header.kind)
    });
    cluster[absent].power_on();
    make_node_lossy(&mut cluster, absent);
    cluster[follower].power_off();
    cluster.run_for(2 * SECOND);
    cluster.network.remove_rule(rule);
    let has_standbys = |c: &Cluster| c.find_replica(leader, SHARD).unwrap().standbys.len() == 2;
    cluster.assert_throughout(5 * SECOND, "the standbys stay", has_standbys);
    cluster.network.remove_all_rules();
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn survive_second_failure_while_lossy_voter_receives_no_entries() {
    for is_leader_lost in [false, true] {
        let (mut cluster, [leader, follower, lossy]) =
            Cluster::start_with(0, |settings| settings.replication.standby_delay = 3 * SECOND);
        let standbys = [leader, follower].map(|node_id| cluster.add_node(node_id));
        make_node_lossy(&mut cluster, lossy);
        cluster.put_values(SHARD, 5, 1);
        cluster.assert_throughout(5 * SECOND, "a current voter gets no standbys", |c| {
            list_standbys(c).is_empty()
        });
        cluster.network.hold_packets(move |header| header.to == lossy && header.kind == Kind::Append);
        cluster.put_values(SHARD, 5, 2);
        wait_for_standbys(&mut cluster, standbys.into());
        cluster[if is_leader_lost { leader } else { follower }].power_off();
        assert_writable_within(&mut cluster, 5 * SECOND, 3);
        cluster.network.remove_all_rules();
        assert_recovery_without_standbys(&mut cluster);
    }
}

#[test]
fn continue_downtime_of_lossy_voter_in_child_of_split() {
    let (mut cluster, [leader, follower, lossy]) =
        Cluster::start_with(0, |settings| settings.replication.standby_delay = 9 * SECOND);
    [leader, follower].into_iter().for_each(|node_id| _ = cluster.add_node(node_id));
    make_node_lossy(&mut cluster, lossy);
    cluster.network.hold_packets(move |header| header.to == lossy && header.shard_id.is_some());
    cluster.put_values_on_both_sides(1);
    cluster.run_for(7 * SECOND);
    cluster.split_shard();
    cluster.run_for(6 * SECOND);
    let standby_counts = [SHARD, CHILD].map(|id| cluster.find_replica(leader, id).unwrap().standbys.len());
    assert_eq!(standby_counts, [2, 2]);
}

#[test]
fn add_standbys_to_idle_shard_while_a_voter_loses_many_heartbeats() {
    for (probability, is_inbound_lost, is_outbound_lost) in
        [(0.4, true, true), (0.6, true, true), (0.5, true, false), (0.5, false, true)]
    {
        let (mut cluster, [leader, follower, lossy]) = Cluster::start();
        let standbys = [leader, follower].map(|node_id| cluster.add_node(node_id));
        lose_heartbeats(&mut cluster, probability, move |header| {
            is_inbound_lost && header.to == lossy || is_outbound_lost && header.from == lossy
        });
        wait_for_standbys(&mut cluster, standbys.into());
        cluster.assert_throughout(30 * SECOND, "the standbys stay", |c| list_standbys(c).len() == 2);
        assert_recovery_without_standbys(&mut cluster);
    }
}

#[test]
fn continue_downtime_of_lossy_voter_under_new_leader() {
    let (mut cluster, [leader, follower, lossy]) =
        Cluster::start_with(0, |settings| settings.replication.standby_delay = 9 * SECOND);
    let standbys = [leader, follower].map(|node_id| cluster.add_node(node_id));
    make_node_lossy(&mut cluster, lossy);
    cluster.network.hold_packets(move |header| header.to == lossy && header.shard_id.is_some());
    cluster.put_values(SHARD, 5, 1);
    cluster.run_for(7 * SECOND);
    cluster[leader].start_drain();
    cluster.wait_for_failover(SHARD, leader);
    cluster.run_for(6 * SECOND);
    let standby_count = list_standbys(&cluster).len();
    wait_for_standbys(&mut cluster, standbys.into());
    assert_eq!(standby_count, 2, "the new leader restarts standby_delay");
}

#[test]
fn ask_standbys_for_confirmation_only_if_the_other_voter_does_not_answer() {
    let Outage { mut cluster, follower, .. } = start_with_standbys(|_| ());
    cluster.put_value(SHARD, "key", 2);
    for is_follower_silent in [false, true] {
        cluster.network.hold_packets(move |header| {
            is_follower_silent && header.from == follower && header.kind == Kind::LeaderConfirmed
        });
        let start = cluster.time;
        assert_eq!(cluster.get_value(SHARD, "key"), Some(2));
        assert!(cluster.time - start < 200 * MILLISECOND, "answered after {:?}", cluster.time - start);
        let is_standby_round =
            |header: &Header| header.is_message(SHARD, Kind::ConfirmLeader) && header.is_to_standby;
        assert_eq!(cluster.list_packets(start, is_standby_round).len(), 2 * usize::from(is_follower_silent));
    }
}

#[test]
fn ask_no_standby_for_confirmation_while_rounds_are_as_slow_as_before() {
    let Outage { mut cluster, leader, follower, .. } = start_with_standbys(|_| ());
    cluster.put_value(SHARD, "key", 2);
    let start = cluster.time;
    for delay_ms in [60, 120, 200, 200] {
        cluster.network.frame_delays.insert((follower, leader), delay_ms * MILLISECOND);
        assert_eq!(cluster.get_value(SHARD, "key"), Some(2));
    }
    let is_standby_round =
        |header: &Header| header.is_message(SHARD, Kind::ConfirmLeader) && header.is_to_standby;
    assert_eq!(cluster.list_packets(start, is_standby_round).len(), 0);
}
