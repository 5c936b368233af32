//! A node runs on a copy of its disk, and then its paused original resumes and reaches only the voter that missed the copy.

use zonemeta_protocol::NodeId;

use crate::harness::*;
use crate::moves::start_move;
use crate::waits::start_six_nodes;

/// Starts the copy, which commits the value 2 with `partner`. `third` and the spare in its zone reach neither.
fn commit_on_copy(
    cluster: &mut Cluster,
    [partner, moved, third]: [NodeId; 3],
    spares: [NodeId; 3],
) -> RuleId {
    let partition = cluster.network.hold_packets(move |header| {
        [third, spares[2]].iter().any(|&id| header.has_endpoint(id))
            && (header.has_endpoint(moved) || header.has_endpoint(partner))
    });
    cluster[moved].power_on();
    cluster.run_for(2 * SECOND);
    cluster.put_value(SHARD, LOWER_KEY, 2);
    partition
}

/// Requires that `original` and `peer` form no quorum, and that the value 2 survives.
#[track_caller]
fn assert_original_is_refused(cluster: &mut Cluster, original: Machine, partner: NodeId, peer: NodeId) {
    let moved = original.settings.node_id;
    cluster.network.hold_packets(move |header| {
        header.has_endpoint(moved) && !header.has_endpoint(peer) && header.kind != Kind::Arbitration
    });
    cluster[partner].power_off();
    cluster[moved] = original;
    cluster.run_for(8 * SECOND);
    assert_eq!(cluster.find_leader(SHARD), None, "the shard elected a leader without the write");
    cluster.network.remove_all_rules();
    cluster[partner].power_on();
    cluster.assert_acknowledged_values();
}

/// `is_own_suspension` selects the node that suspends the link between `moved` and `third`.
fn refuse_original_after_suspension(is_own_suspension: bool, do_arbiters_reboot: bool) {
    let (mut cluster, nodes @ [partner, moved, third], spares) = start_six_nodes();
    if is_own_suspension {
        cluster[third].conditions.is_paused = true;
        cluster.run_for(4 * SECOND);
    }
    let original = cluster[moved].move_to_copy();
    if !is_own_suspension {
        cluster.run_for(4 * SECOND);
    }
    let partition = commit_on_copy(&mut cluster, nodes, spares);
    if do_arbiters_reboot {
        spares.into_iter().for_each(|node_id| cluster[node_id].cycle_power());
        cluster.run_for(3 * SECOND);
    }
    cluster[third].conditions.is_paused = false;
    cluster.network.remove_rule(partition);
    assert_original_is_refused(&mut cluster, original, partner, third);
}

#[test]
fn refuse_original_after_copy_used_delegated_state() {
    [false, true]
        .into_iter()
        .for_each(|do_arbiters_reboot| refuse_original_after_suspension(false, do_arbiters_reboot));
}

#[test]
fn refuse_original_after_copy_used_their_common_suspension() {
    [false, true]
        .into_iter()
        .for_each(|do_arbiters_reboot| refuse_original_after_suspension(true, do_arbiters_reboot));
}

/// The third voter loses power as soon as the copy has its answer. Its slow disk has synced nothing since.
#[test]
fn refuse_original_after_voter_that_answered_the_copy_reboots() {
    let (mut cluster, [partner, moved, third], _) = start_six_nodes();
    let original = cluster[moved].move_to_copy();
    cluster[third].conditions.sync_latency = 600 * MILLISECOND;
    cluster[moved].power_on();
    let rule = cluster.network.copy_packets(move |header| {
        header.is_message(SHARD, Kind::Rollback) && (header.from, header.to) == (third, moved)
    });
    cluster.wait_until("the copy has an answer", |cluster| !cluster.network.get_packets(rule).is_empty());
    cluster.run_for(STEP);
    cluster[third].power_off();
    cluster[third].conditions.sync_latency = STEP;
    cluster.put_value(SHARD, LOWER_KEY, 2);
    // The third voter completes its own check without learning more.
    let is_hidden = move |header: &Header| {
        header.has_endpoint(third)
            && header.has_endpoint(partner)
            && ![Kind::Rollback, Kind::NodeHeartbeat, Kind::Keepalive, Kind::Probe].contains(&header.kind)
    };
    cluster.network.hold_packets(is_hidden);
    cluster.network.hold_packets(move |header| header.has_endpoint(moved) && !header.has_endpoint(third));
    cluster[moved] = original;
    cluster[third].power_on();
    cluster.wait_until("the original has abandoned its disk", |cluster| cluster[moved].get_node().is_none());
    cluster.network.remove_all_rules();
    cluster.assert_acknowledged_values();
}

/// No check of the copy has asked the target, which never reaches the copy.
#[test]
fn refuse_original_at_target_of_later_move() {
    let (mut cluster, [partner, moved, third], spares) = start_six_nodes();
    let (original, target) = (cluster[moved].move_to_copy(), cluster.add_node(third));
    cluster[moved].power_on();
    let cut = cluster.network.cut_link(moved, target);
    cluster.run_for(10 * SECOND);
    start_move(&mut cluster, SHARD, third, target);
    cluster.run_for(3 * SECOND);
    cluster.network.remove_rule(cut);
    for node_id in [partner, third].into_iter().chain(spares) {
        cluster.network.cut_link(moved, node_id);
    }
    cluster
        .network
        .hold_packets(move |header| header.has_endpoint(target) && header.kind == Kind::Arbitration);
    cluster[moved] = original;
    cluster.wait_until("the original has abandoned its disk", |cluster| cluster[moved].get_node().is_none());
}

/// The leader counts on entries that only the original has, and knows of the copy only by the third voter's report.
#[test]
fn keep_witness_of_original_until_reported_copy_is_checked() {
    let (mut cluster, [leader, third, moved]) = Cluster::start();
    cluster.network.cut_link(third, moved);
    let old_disk = cluster[moved].disk.copy_image();
    cluster.put_value(SHARD, LOWER_KEY, 1);
    cluster.run_for(200 * MILLISECOND);
    cluster[moved].power_off();
    cluster.network.remove_all_rules();
    let partition = cluster.network.cut_link(leader, moved);
    cluster[moved].replace_disk(old_disk);
    cluster.run_for(3 * SECOND);
    let copied_disk = cluster[moved].disk.copy_image();
    cluster[moved].wipe_disk();
    cluster.network.remove_rule(partition);
    cluster.run_for(SECOND);
    let disk_ids = cluster[moved].disk_ids.clone();
    assert_eq!(disk_ids.len(), 2, "only the original disk and the empty one have run");
    cluster[moved].replace_disk(copied_disk);
    cluster
        .wait_until("the copy is abandoned", |c| c[moved].disk_ids.iter().any(|id| !disk_ids.contains(id)));
    cluster.assert_acknowledged_values();
}

/// The third voter answers the copy without storing its witness. After its reboot, the partner's delegated state completes its
/// check, and nothing reports the copy to it.
#[test]
#[should_panic(expected = "a stale (term, leader)")]
fn known_issue_admit_original_after_hung_voter_loses_power() {
    let (mut cluster, [partner, moved, third], spares) = start_six_nodes();
    cluster.network.cut_link(partner, third);
    cluster.run_for(6 * SECOND);
    cluster[third].conditions.sync_latency = std::time::Duration::MAX;
    let original = cluster[moved].move_to_copy();
    cluster[moved].power_on();
    cluster.run_for(4 * SECOND);
    cluster.put_value(SHARD, LOWER_KEY, 2);
    cluster[third].conditions.sync_latency = STEP;
    cluster[third].cycle_power();
    cluster[partner].power_off();
    cluster.network.hold_packets(move |header| {
        header.has_endpoint(moved)
            && spares.iter().any(|&id| header.has_endpoint(id))
            && header.kind != Kind::Arbitration
    });
    cluster[moved] = original;
    cluster.run_for(8 * SECOND);
    assert_eq!(cluster.find_leader(SHARD), None, "the shard has a stale (term, leader)");
}

/// Like [`refuse_original_after_copy_used_delegated_state`], at a version without the arbiters' reports.
#[test]
#[should_panic(expected = "a stale (term, leader)")]
fn known_issue_admit_original_before_cluster_version_8() {
    let (mut cluster, nodes @ [partner, moved, third]) =
        Cluster::start_with(0, |settings| settings.initial_cluster_version = 7);
    let spares = nodes.map(|node_id| cluster.add_node(node_id));
    cluster.put_value(SHARD, LOWER_KEY, 1);
    let original = cluster[moved].move_to_copy();
    cluster.run_for(4 * SECOND);
    let partition = commit_on_copy(&mut cluster, nodes, spares);
    cluster.network.remove_rule(partition);
    assert_original_is_refused(&mut cluster, original, partner, third);
}
