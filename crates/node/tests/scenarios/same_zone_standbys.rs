//! The loss of a zone while a voter of another zone is absent.

use std::time::Duration;

use zonemeta_node::NodeSettings;
use zonemeta_protocol::{Directives, MIN_WIRE_VERSION, NodeId};

use crate::drain::is_drained;
use crate::harness::*;
use crate::moves::{start_move, wait_for_move};
use crate::standbys::{
    assert_recovery_without_standbys, assert_writable_within, list_standbys, wait_for_standbys,
};

struct Zones {
    cluster: Cluster,
    /// The voters of the other two zones.
    others: [NodeId; 2],
    /// The leader, until it fails or stops.
    voter: NodeId,
    /// The other nodes of its zone.
    neighbors: [NodeId; 2],
}

fn start_zones(configure: impl Fn(&mut NodeSettings)) -> Zones {
    let (mut cluster, [voter, first, second]) = Cluster::start_with(0, configure);
    let neighbors = [(); 2].map(|()| cluster.add_node(voter));
    cluster.put_values(SHARD, 30, 1);
    Zones { cluster, others: [first, second], voter, neighbors }
}

fn start_with_failed_voter(configure: impl Fn(&mut NodeSettings)) -> Zones {
    let mut zones = start_zones(configure);
    zones.cluster[zones.voter].power_off();
    wait_for_standbys(&mut zones.cluster, zones.neighbors.into());
    zones
}

/// Returns the duration of the stop.
fn stop_gracefully(cluster: &mut Cluster, node_ids: &[NodeId]) -> Duration {
    node_ids.iter().for_each(|&node_id| cluster[node_id].start_drain());
    let duration =
        cluster.wait_until("the nodes are drained", |c| node_ids.iter().all(|&id| is_drained(c, id)));
    node_ids.iter().for_each(|&node_id| cluster[node_id].power_off());
    duration
}

#[track_caller]
fn assert_survival_of_zone_loss(cluster: &mut Cluster, node_ids: &[NodeId]) {
    node_ids.iter().for_each(|&node_id| cluster[node_id].power_off());
    assert_writable_within(cluster, 2 * SECOND, 2);
}

#[test]
fn survive_loss_of_either_other_zone_three_seconds_after_a_failure() {
    for index in 0..2 {
        let Zones { mut cluster, others, voter, .. } = start_zones(|_| ());
        cluster[voter].power_off();
        cluster.run_for(3 * SECOND);
        assert_survival_of_zone_loss(&mut cluster, &[others[index]]);
        assert_recovery_without_standbys(&mut cluster);
    }
}

#[test]
fn survive_loss_of_either_other_zone_at_the_end_of_a_graceful_stop() {
    for index in 0..2 {
        let Zones { mut cluster, others, voter, .. } = start_zones(|_| ());
        let duration = stop_gracefully(&mut cluster, &[voter]);
        assert!(duration < 1500 * MILLISECOND, "duration={duration:?}");
        assert_survival_of_zone_loss(&mut cluster, &[others[index]]);
        assert_recovery_without_standbys(&mut cluster);
    }
}

#[test]
fn replace_standby_before_the_graceful_stop_of_its_node_ends() {
    let Zones { mut cluster, others, voter, neighbors } = start_with_failed_voter(|_| ());
    cluster.add_node(voter);
    let duration = stop_gracefully(&mut cluster, &neighbors[..1]);
    assert!(duration < 1500 * MILLISECOND, "duration={duration:?}");
    assert_survival_of_zone_loss(&mut cluster, &others[..1]);
}

/// As in a rolling restart, the shard still has the standbys of the previous node.
#[test]
fn wait_for_own_standbys_in_a_stop_directly_after_another_restart() {
    let Zones { mut cluster, others, voter, .. } = start_zones(|_| ());
    (0..2).for_each(|_| _ = cluster.add_node(others[1]));
    stop_gracefully(&mut cluster, &[voter]);
    cluster[voter].power_on();
    cluster.wait_until("the voter is ready", |cluster| cluster.is_ready(voter));
    stop_gracefully(&mut cluster, &others[1..]);
    assert_survival_of_zone_loss(&mut cluster, &others[..1]);
}

#[test]
fn promote_no_learner_on_a_stopping_node() {
    let Zones { mut cluster, others, .. } = start_zones(|_| ());
    let target = cluster.add_node(others[0]);
    cluster.network.hold_packets(move |header| header.from == target && header.kind == Kind::Arbitration);
    start_move(&mut cluster, SHARD, others[0], target);
    cluster[target].start_drain();
    cluster.run_for(2 * SECOND);
    assert!(cluster.get_applied_index(target) >= 30, "the learner has not caught up");
    assert_survival_of_zone_loss(&mut cluster, &[target, others[1]]);
}

#[test]
fn place_standbys_in_the_other_zones_before_the_upgrade() {
    let Zones { mut cluster, others, voter, .. } =
        start_zones(|settings| settings.initial_cluster_version = MIN_WIRE_VERSION);
    let survivors = others.map(|node_id| cluster.add_node(node_id));
    let duration = stop_gracefully(&mut cluster, &[voter]);
    assert!(duration < 1500 * MILLISECOND, "duration={duration:?}");
    wait_for_standbys(&mut cluster, survivors.into());
}

#[test]
fn wait_for_no_standbys_if_the_whole_zone_stops() {
    let Zones { mut cluster, voter, neighbors: [first, second], .. } = start_zones(|_| ());
    let duration = stop_gracefully(&mut cluster, &[voter, first, second]);
    assert!(duration < 1500 * MILLISECOND, "duration={duration:?}");
    assert_eq!(list_standbys(&cluster), []);
}

#[test]
fn keep_standbys_until_the_returning_voter_has_finished_its_rollback_check() {
    let Zones { mut cluster, others, voter, .. } = start_zones(|_| ());
    stop_gracefully(&mut cluster, &[voter]);
    cluster.network.hold_packets(move |header| header.to == voter && header.kind == Kind::Rollback);
    cluster[voter].power_on();
    cluster.assert_throughout(5 * SECOND, "the standbys stay", |c| list_standbys(c).len() == 2);
    assert_survival_of_zone_loss(&mut cluster, &others[..1]);
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn add_standbys_while_a_wiped_voter_is_rebuilt() {
    let Zones { mut cluster, others, voter, neighbors } = start_zones(force_snapshots);
    cluster.network.hold_packets(|header| header.kind == Kind::SnapshotChunk);
    cluster[voter].wipe_disk();
    cluster.run_for(3 * SECOND);
    assert_eq!(list_standbys(&cluster), neighbors);
    assert_survival_of_zone_loss(&mut cluster, &others[..1]);
    assert_recovery_without_standbys(&mut cluster);
}

/// Only the lost partner witnesses the zone's acknowledgements. If the returned voter leads, the standbys' links to the
/// partner are suspended, so they must not trust that voter's answer.
#[test]
fn wait_if_the_voter_and_both_its_standbys_are_restored_and_their_partner_is_lost() {
    for is_voter_leading in [false, true] {
        let Zones { mut cluster, others: [partner, outdated], voter, neighbors } = start_zones(|_| ());
        let zone = [voter, neighbors[0], neighbors[1]];
        // As arbiters, these confirm the suspensions.
        [partner, outdated].into_iter().for_each(|node_id| _ = cluster.add_node(node_id));
        stop_gracefully(&mut cluster, &[voter]);
        let election_delay = cluster.network.hold_packets(|header| header.kind == Kind::PreVote);
        if is_voter_leading {
            cluster[partner].cycle_power();
            cluster[voter].power_on();
            cluster.run_for(2 * SECOND);
            neighbors.into_iter().for_each(|node_id| _ = cluster.network.cut_link(partner, node_id));
        }
        cluster
            .network
            .hold_packets(move |header| header.has_endpoint(outdated) && header.kind != Kind::Arbitration);
        cluster.run_for(5 * SECOND);
        let old_disks = zone.map(|node_id| cluster[node_id].disk.copy_image());
        cluster.network.remove_rule(election_delay);
        cluster.put_values(SHARD, 5, 2);
        assert_eq!(cluster.find_leader(SHARD), Some(if is_voter_leading { voter } else { partner }));
        cluster[partner].power_off();
        zone.into_iter().zip(old_disks).for_each(|(node_id, disk)| cluster[node_id].replace_disk(disk));
        cluster.network.remove_all_rules();
        cluster.assert_throughout(10 * SECOND, "the shard has no leader", |c| c.find_leader(SHARD).is_none());
        assert_recovery_without_standbys(&mut cluster);
    }
}

#[test]
fn give_up_no_standbys_for_a_split() {
    let Zones { mut cluster, neighbors, .. } = start_with_failed_voter(|_| ());
    let leader = cluster.wait_for_leader(SHARD);
    cluster.submit_split(leader);
    cluster.assert_throughout(2 * SECOND, "the standbys stay", |c| list_standbys(c) == neighbors);
}

/// In a zone of three nodes, every target of the rebuild has a standby.
#[test]
fn keep_standbys_until_the_voter_is_rebuilt_on_the_node_of_one() {
    for is_zone_lost_during_copy in [false, true] {
        let Zones { mut cluster, others, voter, neighbors } = start_with_failed_voter(force_snapshots);
        let rule = cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
        start_move(&mut cluster, SHARD, voter, neighbors[0]);
        cluster.assert_throughout(3 * SECOND, "the standbys stay", |c| list_standbys(c) == neighbors);
        if is_zone_lost_during_copy {
            assert_survival_of_zone_loss(&mut cluster, &others[..1]);
        }
        cluster.network.remove_rule(rule);
        cluster.wait_until("the target votes", |cluster| {
            assert_eq!(list_standbys(cluster), neighbors);
            cluster.find_replica(others[1], SHARD).unwrap().voters.contains(&neighbors[0])
        });
        wait_for_move(&mut cluster, SHARD, voter, neighbors[0]);
        wait_for_standbys(&mut cluster, Vec::new());
        assert_survival_of_zone_loss(&mut cluster, &others[..1]);
    }
}

/// With standbys in the surviving zones from the start, the shard would have them 15 s after the voter's failure.
#[test]
fn move_standbys_to_the_surviving_zones_if_their_zone_fails() {
    for (failure_time_s, max_time_s) in [(0, 16), (4, 16), (12, 16), (14, 16), (20, 22)] {
        let Zones { mut cluster, others, voter, neighbors } = start_zones(|_| ());
        let mut survivors = others.map(|node_id| cluster.add_node(node_id));
        survivors.sort_by_key(|&node_id| cluster.get_map().find_node(node_id).unwrap().zone.clone());
        cluster[voter].power_off();
        cluster.write_for(100 * MILLISECOND, failure_time_s * SECOND);
        neighbors.into_iter().for_each(|node_id| cluster[node_id].power_off());
        cluster.write_for(100 * MILLISECOND, (max_time_s - failure_time_s) * SECOND);
        assert_eq!(list_standbys(&cluster), survivors, "failure_time_s={failure_time_s}");
        cluster[others[0]].power_off();
        assert_writable_within(&mut cluster, 2 * SECOND, 2);
    }
}

#[test]
fn move_standbys_to_a_zone_that_returns_without_its_voter() {
    let Zones { mut cluster, others, voter, neighbors } = start_zones(|_| ());
    let survivors = others.map(|node_id| cluster.add_node(node_id));
    [voter, neighbors[0], neighbors[1]].into_iter().for_each(|node_id| cluster[node_id].power_off());
    wait_for_standbys(&mut cluster, survivors.into());
    neighbors.into_iter().for_each(|node_id| cluster[node_id].power_on());
    wait_for_standbys(&mut cluster, neighbors.into());
    assert_survival_of_zone_loss(&mut cluster, &[others[0], survivors[0]]);
    assert_recovery_without_standbys(&mut cluster);
}

/// Sends every node what the controller answers to each report.
fn announce_drained_zone(Zones { cluster, voter, neighbors, .. }: &mut Zones) {
    let drained_nodes = [*voter, neighbors[0], neighbors[1]];
    for node_id in cluster.list_node_ids() {
        let is_drained = drained_nodes.contains(&node_id);
        let directives = Directives { is_drained, drained_nodes: drained_nodes.into(), ..Default::default() };
        cluster.send_directives(node_id, directives);
    }
}

#[test]
fn wait_for_no_standbys_in_a_drained_zone() {
    let mut zones = start_zones(|_| ());
    announce_drained_zone(&mut zones);
    let duration = stop_gracefully(&mut zones.cluster, &[zones.voter]);
    assert!(duration < 1500 * MILLISECOND, "duration={duration:?}");
}

/// A new leader knows of no earlier refusal.
#[test]
fn give_up_no_standbys_for_drained_nodes() {
    let mut zones = start_zones(|_| ());
    let survivors = zones.others.map(|node_id| zones.cluster.add_node(node_id));
    announce_drained_zone(&mut zones);
    let neighbors = zones.neighbors;
    let isolation = zones.cluster.network.isolate_nodes(neighbors);
    zones.cluster[zones.voter].power_off();
    wait_for_standbys(&mut zones.cluster, survivors.into());
    zones.cluster.network.remove_rule(isolation);
    zones.cluster[zones.others[0]].cycle_power();
    zones.cluster.run_for(2 * SECOND);
    announce_drained_zone(&mut zones);
    zones.cluster.assert_throughout(10 * SECOND, "the standbys stay", |cluster| {
        cluster.find_leader(SHARD).is_none() || list_standbys(cluster).len() == 2
    });
    assert_eq!(list_standbys(&zones.cluster).len(), 2);
    assert!(list_standbys(&zones.cluster).iter().all(|node_id| survivors.contains(node_id)));
}
