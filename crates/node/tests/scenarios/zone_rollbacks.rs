//! Rollbacks of several disks at once. In each, the reachable nodes lack the value 2, which was acknowledged.

use zonemeta_protocol::{MIN_WIRE_VERSION, NodeId, ShardChange, WIRE_VERSION};

use crate::harness::*;
use crate::moves::move_to_new_node;
use crate::standbys::{
    Outage, assert_recovery_without_standbys, assert_writable_within, list_standbys, start_with_standbys,
    wait_for_standbys,
};
use crate::waits::{list_awaited_nodes, start_six_nodes};

#[track_caller]
fn assert_partner_is_awaited(cluster: &mut Cluster, partner: NodeId) {
    cluster.run_for(8 * SECOND);
    assert_eq!(cluster.find_leader(SHARD), None, "the shard elected a leader without the write");
    let awaited_ids = list_awaited_nodes(cluster, SHARD);
    assert!(awaited_ids.contains(&partner), "awaited_ids={awaited_ids:?}; expected {partner} among them");
}

/// Requires a wait that names `partner`, and that the return of `partner` ends it without a loss.
#[track_caller]
pub fn assert_wait_for_partner(cluster: &mut Cluster, partner: NodeId) {
    assert_partner_is_awaited(cluster, partner);
    cluster[partner].power_on();
    cluster.assert_acknowledged_values();
}

/// Like [`assert_wait_for_partner`], unless an arbiter's report makes `outdated` abandon its disk. The shard then has no
/// quorum without `partner`, and no wait that a waiver could end.
#[track_caller]
pub fn assert_wait_or_abandonment(cluster: &mut Cluster, partner: NodeId, outdated: NodeId) {
    cluster.run_for(8 * SECOND);
    if cluster[outdated].disk_ids.len() == 1 {
        return assert_wait_for_partner(cluster, partner);
    }
    assert_eq!(cluster.find_leader(SHARD), None, "the shard elected a leader without the write");
    cluster[partner].power_on();
    cluster.assert_acknowledged_values();
}

#[test]
fn keep_write_when_voter_is_restored_with_its_arbiter() {
    for version in MIN_WIRE_VERSION..=WIRE_VERSION {
        let (mut cluster, [partner, restored, outdated]) =
            Cluster::start_with(0, |settings| settings.initial_cluster_version = version);
        let arbiter = cluster.add_node(restored);
        let partition = cluster.network.isolate_node(partner);
        cluster.run_for(5 * SECOND);
        cluster[outdated].power_off();
        cluster.run_for(10 * STEP);
        let old_disks = [restored, arbiter].map(|node_id| (node_id, cluster[node_id].disk.copy_image()));
        cluster.network.remove_rule(partition);
        cluster.put_value(SHARD, "key", 2);
        cluster[partner].power_off();
        old_disks.into_iter().for_each(|(node_id, disk)| cluster[node_id].replace_disk(disk));
        cluster[outdated].power_on();
        assert_wait_for_partner(&mut cluster, partner);
    }
}

/// The two restored nodes are in different zones and share no shard.
#[test]
fn keep_write_when_voter_is_restored_with_arbiter_of_other_zone() {
    let (mut cluster, [partner, restored, outdated]) = Cluster::start();
    let [local_arbiter, remote_arbiter] = [restored, outdated].map(|node_id| cluster.add_node(node_id));
    let partition = cluster.network.isolate_node(partner);
    // Makes `remote_arbiter` the arbiter of its zone.
    let rule = cluster.network.hold_packets(move |header| {
        (header.from, header.to, header.kind) == (outdated, restored, Kind::Arbitration)
    });
    cluster.run_for(5 * SECOND);
    [outdated, local_arbiter].into_iter().for_each(|node_id| cluster[node_id].power_off());
    cluster.network.remove_rule(rule);
    cluster.run_for(10 * STEP);
    let old_disks = [restored, remote_arbiter].map(|node_id| (node_id, cluster[node_id].disk.copy_image()));
    cluster.network.remove_rule(partition);
    cluster.put_value(SHARD, "key", 2);
    cluster[partner].power_off();
    old_disks.into_iter().for_each(|(node_id, disk)| cluster[node_id].replace_disk(disk));
    [outdated, local_arbiter].into_iter().for_each(|node_id| cluster[node_id].power_on());
    assert_wait_for_partner(&mut cluster, partner);
}

/// Keeps the spare nodes from becoming witnesses of the others' disks. They remain arbiters.
fn hold_witness_messages(cluster: &mut Cluster, spares: [NodeId; 3]) {
    cluster.network.hold_packets(move |header| {
        ![Kind::Arbitration, Kind::Fence].contains(&header.kind)
            && spares.contains(&header.from) != spares.contains(&header.to)
    });
}

/// Makes `restored` suspend its link to `partner`, and then returns it to a disk from before that. There it passes its
/// rollback check with the delegated state of `third`, and commits with `partner`. The arbiters still hold the suspension.
/// Returns the disks of both from before the restore, and the partition of `third`.
fn commit_with_forgotten_suspension(
    cluster: &mut Cluster,
    [partner, restored, third]: [NodeId; 3],
) -> ([VirtualDisk; 2], RuleId) {
    let cut = cluster.network.cut_link(partner, restored);
    cluster.run_for(10 * STEP);
    let earlier_disk = cluster[restored].disk.copy_image();
    cluster.run_for(5 * SECOND);
    cluster[restored].power_off();
    let later_disk = cluster[restored].disk.copy_image();
    cluster.run_for(5 * SECOND);
    let partition = cluster.network.isolate_node(third);
    let partner_disk = cluster[partner].disk.copy_image();
    cluster.network.remove_rule(cut);
    cluster[restored].replace_disk(earlier_disk);
    cluster.run_for(5 * SECOND);
    cluster.put_value(SHARD, LOWER_KEY, 2);
    ([partner_disk, later_disk], partition)
}

#[test]
fn keep_write_when_second_restore_returns_to_forgotten_suspension() {
    for version in MIN_WIRE_VERSION..=WIRE_VERSION {
        let (mut cluster, nodes @ [partner, restored, _]) =
            Cluster::start_with(0, |settings| settings.initial_cluster_version = version);
        let spares = nodes.map(|node_id| cluster.add_node(node_id));
        cluster.put_value(SHARD, LOWER_KEY, 1);
        hold_witness_messages(&mut cluster, spares);
        let ([_, later_disk], partition) = commit_with_forgotten_suspension(&mut cluster, nodes);
        cluster[partner].power_off();
        cluster[restored].replace_disk(later_disk);
        cluster.network.remove_rule(partition);
        assert_wait_or_abandonment(&mut cluster, partner, restored);
    }
}

/// The third voter still has the state that was delegated under the forgotten suspension.
#[test]
fn keep_write_when_peer_of_forgotten_suspension_is_restored_later() {
    let (mut cluster, nodes @ [restored, partner, _], spares) = start_six_nodes();
    hold_witness_messages(&mut cluster, spares);
    let ([old_disk, _], partition) = commit_with_forgotten_suspension(&mut cluster, nodes);
    cluster.run_for(2 * SECOND);
    cluster[partner].power_off();
    cluster[restored].replace_disk(old_disk);
    cluster.network.remove_rule(partition);
    // At its return, the witnesses would make both restored nodes abandon their disks.
    assert_partner_is_awaited(&mut cluster, partner);
}

fn restore_standby_with_voter(is_voter_wiped: bool) {
    for version in MIN_WIRE_VERSION..=WIRE_VERSION {
        let (mut cluster, [restored, outdated, absent]) = Cluster::start_with(0, |settings| {
            (settings.initial_cluster_version, settings.replication.standby_delay) = (version, 3 * SECOND)
        });
        let standbys = [restored, outdated].map(|node_id| cluster.add_node(node_id));
        cluster.put_value(SHARD, "key", 1);
        let partition = cluster.network.isolate_node(absent);
        wait_for_standbys(&mut cluster, standbys.into());
        cluster.run_for(3 * SECOND);
        let second_partition = cluster.network.isolate_nodes([outdated, standbys[1]]);
        cluster.run_for(10 * STEP);
        let [voter_disk, standby_disk] = [restored, standbys[0]].map(|id| cluster[id].disk.copy_image());
        cluster.network.remove_rule(partition);
        cluster.run_for(3 * SECOND);
        cluster.put_value(SHARD, "key", 2);
        cluster[absent].power_off();
        cluster[standbys[0]].replace_disk(standby_disk);
        if is_voter_wiped {
            cluster[restored].wipe_disk()
        } else {
            cluster[restored].replace_disk(voter_disk)
        }
        cluster.network.remove_rule(second_partition);
        assert_wait_for_partner(&mut cluster, absent);
    }
}

#[test]
fn keep_write_when_voter_is_restored_with_its_standby() {
    restore_standby_with_voter(false);
}

#[test]
fn keep_write_when_standby_is_restored_beside_wiped_voter() {
    restore_standby_with_voter(true);
}

/// The leader replaces a voter with the standbys' vote. That voter keeps the state that the leader had delegated before.
#[test]
fn keep_write_when_replaced_voter_passes_on_delegated_state() {
    let (mut cluster, [leader, restored, replaced]) =
        Cluster::start_with(0, |settings| settings.replication.standby_delay = 3 * SECOND);
    let [leader_standby, _, first, second] =
        [leader, restored, replaced, replaced].map(|id| cluster.add_node(id));
    cluster.put_value(SHARD, "key", 1);
    cluster[restored].power_off();
    let old_disk = cluster[restored].disk.copy_image();
    cluster.wait_until("the shard has standbys", |cluster| list_standbys(cluster).len() == 2);
    let [standby, arbiter] =
        if list_standbys(&cluster).contains(&first) { [first, second] } else { [second, first] };
    // As a standby of other shards, `arbiter` would become a witness.
    cluster.network.hold_packets(move |header| {
        header.has_endpoint(arbiter) && header.has_endpoint(restored) && header.kind == Kind::NodeHeartbeat
    });
    // Makes `arbiter` the arbiter of its zone.
    let rule = cluster.network.hold_packets(move |header| {
        header.kind == Kind::Arbitration
            && (header.from == standby || (header.from, header.to) == (replaced, leader))
    });
    cluster.run_for(8 * SECOND);
    cluster.network.remove_rule(rule);
    cluster.run_for(SECOND);
    let replaced_partition = cluster.network.isolate_node(replaced);
    let successor = move_to_new_node(&mut cluster, SHARD, replaced);
    cluster.run_for(3 * SECOND);
    let zone_partition = cluster.network.isolate_nodes([leader, leader_standby]);
    cluster[restored].power_on();
    cluster.run_for(2 * SECOND);
    cluster.put_value(SHARD, "key", 2);
    [successor, standby, restored].into_iter().for_each(|node_id| cluster[node_id].power_off());
    cluster.run_for(10 * STEP);
    cluster[restored].replace_disk(old_disk);
    cluster.network.remove_rule(replaced_partition);
    cluster.run_for(4 * SECOND);
    cluster.network.remove_rule(zone_partition);
    assert_wait_for_partner(&mut cluster, successor);
}

/// The follower and the standby of its zone both need the wiped standby's answer, directly or through each other.
#[test]
fn serve_when_wiped_standby_has_a_later_descriptor_than_the_restarted_voter() {
    let Outage { mut cluster, leader, follower, absent, standbys } = start_with_standbys(|_| ());
    cluster[follower].power_off();
    cluster.put_value(SHARD, "key", 2);
    cluster.reconfigure_shard(SHARD, ShardChange::SetPreference(vec![leader, absent, follower]));
    cluster.publish_descriptor(SHARD);
    cluster.run_for(SECOND);
    cluster[standbys[1]].power_off();
    [leader, standbys[0]].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    assert_recovery_without_standbys(&mut cluster);
    assert_eq!(cluster.get_value(SHARD, "key"), Some(2));
}

/// The follower and the standby of its zone pass each other a bound that only the wiped zone could satisfy.
#[test]
fn serve_when_two_members_of_a_zone_have_the_bound_of_wiped_disks() {
    let Outage { mut cluster, leader, standbys, .. } = start_with_bound_of_leader_zone();
    (cluster.network.delayed_node, cluster.network.delay) = (Some(standbys[0]), 10 * MILLISECOND);
    [leader, standbys[0]].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    cluster.network.remove_all_rules();
    assert_writable_within(&mut cluster, 10 * SECOND, 2);
}

#[test]
fn name_standby_whose_answer_would_replace_the_bound_of_a_wiped_disk() {
    let Outage { mut cluster, leader, follower, standbys, .. } = start_with_bound_of_leader_zone();
    [leader, standbys[0]].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    cluster.network.remove_all_rules();
    // The follower renews its bound, and only the standby in its own zone answers.
    cluster.network.hold_packets(move |header| header.from == standbys[0] && header.shard_id == Some(SHARD));
    cluster.run_for(3 * SECOND);
    cluster[standbys[0]].power_off();
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.find_leader(SHARD), None);
    assert_eq!(cluster.find_replica(follower, SHARD).unwrap().awaited_nodes, [standbys[0]]);
    cluster.is_waiving_nodes = true;
    assert_writable_within(&mut cluster, 15 * SECOND, 2);
}

fn start_with_bound_of_leader_zone() -> Outage {
    let Outage { mut cluster, leader, follower, absent, standbys } = start_with_standbys(|_| ());
    cluster.network.hold_messages(SHARD, Kind::Append);
    cluster
        .network
        .hold_packets(move |header| header.kind == Kind::StandbyAppend && header.to == standbys[1]);
    cluster.submit_put(leader, SHARD, "uncommitted", 1);
    cluster[absent].power_on();
    cluster.run_for(2 * SECOND);
    [follower, standbys[1]].into_iter().for_each(|node_id| cluster[node_id].cycle_power());
    cluster.run_for(3 * SECOND);
    Outage { cluster, leader, follower, absent, standbys }
}
