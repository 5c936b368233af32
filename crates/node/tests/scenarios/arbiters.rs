//! The choice and the replacement of the arbiters of a suspension.

use zonemeta_protocol::{MapDelta, NodeId, Reply};

use crate::harness::*;

/// Returns the nodes of [`SHARD`], of which the first has been down for long, and a spare node in the zone of the second.
fn start_outage(is_spare_running: bool) -> (Cluster, [NodeId; 3], NodeId) {
    let (mut cluster, nodes) = Cluster::start_with(0, |settings| settings.worker_count = 2);
    let spare = cluster.add_node(nodes[1]);
    if !is_spare_running {
        cluster[spare].power_off();
    }
    cluster[nodes[0]].power_off();
    cluster.run_for(5 * SECOND);
    cluster.put_value(SHARD, "key", 1);
    (cluster, nodes, spare)
}

/// Stops or starts `spare`, which changes the arbiters of the other node in its zone.
fn toggle_power(cluster: &mut Cluster, spare: NodeId) {
    if cluster[spare].is_stopped() {
        cluster[spare].power_on();
    } else {
        cluster[spare].power_off();
    }
}

#[test]
fn serve_after_restart_at_any_time_during_arbiter_change() {
    for delay_ms in (0..2800).step_by(100) {
        let (mut cluster, [_, survivor, _], spare) = start_outage(false);
        toggle_power(&mut cluster, spare);
        cluster.run_for(delay_ms * MILLISECOND);
        // The second start interrupts the change that the first resumes.
        for _ in 0..2 {
            cluster[survivor].cycle_power();
            cluster.run_for(600 * MILLISECOND);
        }
        cluster.wait_until(&format!("the node is ready with delay_ms={delay_ms}"), |c| c.is_ready(survivor));
        cluster.assert_acknowledged_values();
    }
}

/// Each disk image is from a moment of the change, and the lost node has taken a write since.
#[test]
fn rule_14_trusts_no_suspension_of_arbiter_change_after_link_has_resumed() {
    for (is_spare_running, delays_ms) in [(false, 1000..2400), (true, 3000..4400)] {
        for delay_ms in delays_ms.step_by(100) {
            let (mut cluster, [partner, restored, outdated], spare) = start_outage(is_spare_running);
            toggle_power(&mut cluster, spare);
            cluster.run_for(delay_ms * MILLISECOND);
            cluster.network.hold_packets(move |h| h.has_endpoint(outdated) && h.kind != Kind::Arbitration);
            cluster.run_for(10 * STEP);
            let old_disk = cluster[restored].disk.copy_image();
            cluster.is_waiving_nodes = true;
            cluster[partner].power_on();
            cluster.run_for(2 * SECOND);
            cluster.put_value(SHARD, "key", 2);
            cluster.is_waiving_nodes = false;
            cluster[partner].power_off();
            cluster[restored].replace_disk(old_disk);
            cluster.network.remove_all_rules();
            cluster
                .assert_throughout(4 * SECOND, "the shard has no leader", |c| c.find_leader(SHARD).is_none());
            cluster[partner].power_on();
            cluster.assert_acknowledged_values();
        }
    }
}

#[test]
fn suspend_link_while_first_candidates_of_third_zone_are_down() {
    let (mut cluster, _) = Cluster::start();
    let [arbiter, survivor, lost] = NODE_IDS;
    for _ in 0..2 {
        let spare = cluster.add_node(arbiter);
        cluster[spare].power_off();
    }
    cluster[lost].power_off();
    cluster.run_for(5 * SECOND);
    cluster.put_value(SHARD, "key", 1);
    cluster[survivor].cycle_power();
    cluster.wait_until("the node is ready", |cluster| cluster.is_ready(survivor));
    cluster.assert_acknowledged_values();
}

#[test]
fn replace_only_arbiter_after_it_has_failed() {
    let (mut cluster, _) = Cluster::start();
    let [arbiter, survivor, lost] = NODE_IDS;
    let spare = cluster.add_node(arbiter);
    let rule = cluster.network.hold_packets(move |h| h.from == arbiter && h.kind == Kind::Arbitration);
    cluster[lost].power_off();
    cluster.run_for(5 * SECOND);
    cluster.network.remove_rule(rule);
    cluster[spare].power_off();
    cluster.run_for(6 * SECOND);
    cluster[survivor].cycle_power();
    cluster.wait_until("the node is ready", |cluster| cluster.is_ready(survivor));
}

/// Only `node_id` learns that `removed_id` has been decommissioned.
fn remove_node_from_map(cluster: &mut Cluster, node_id: NodeId, removed_id: NodeId) {
    cluster[node_id].get_node().unwrap().map.update_map(|map| {
        map.apply_delta(MapDelta {
            version: map.version + 1,
            removed_nodes: vec![removed_id],
            ..MapDelta::default()
        })
    });
}

fn waive_node(cluster: &mut Cluster, node_id: NodeId, waived_id: NodeId) {
    assert_eq!(cluster.send_waiver(node_id, waived_id), Ok(Reply::Done));
}

/// The other arbiter must revoke the suspension, because the two would confirm it to the old disk.
#[test]
fn rule_14_trusts_no_suspension_whose_arbiter_was_decommissioned_or_waived() {
    for exclude_arbiter in [remove_node_from_map, waive_node] {
        let (mut cluster, [partner, restored, outdated], spare) = start_outage(true);
        cluster.network.hold_packets(move |h| h.has_endpoint(outdated) && h.kind != Kind::Arbitration);
        cluster.network.isolate_node(spare);
        cluster.run_for(10 * STEP);
        let old_disk = cluster[restored].disk.copy_image();
        exclude_arbiter(&mut cluster, restored, spare);
        cluster[partner].power_on();
        cluster.run_for(2 * SECOND);
        waive_node(&mut cluster, partner, outdated);
        cluster.put_value(SHARD, "key", 2);
        cluster[partner].power_off();
        cluster[restored].replace_disk(old_disk);
        cluster.network.remove_all_rules();
        cluster.assert_throughout(4 * SECOND, "the shard has no leader", |c| c.find_leader(SHARD).is_none());
        cluster[partner].power_on();
        cluster.assert_acknowledged_values();
    }
}

/// Returns the node that has suspended a link, its stopped peer, and the arbiter.
fn start_outage_with_only_arbiter() -> (Cluster, [NodeId; 3]) {
    let (mut cluster, _) = Cluster::start();
    let [third, survivor, peer] = NODE_IDS;
    let arbiter = cluster.add_node(third);
    let rule = cluster.network.hold_packets(move |h| h.from == third && h.kind == Kind::Arbitration);
    cluster[peer].power_off();
    cluster.run_for(5 * SECOND);
    cluster.network.remove_rule(rule);
    (cluster, [survivor, peer, arbiter])
}

/// A node that was decommissioned while it was unreachable may still run, and nothing could keep it from confirming the suspension.
#[test]
fn resume_link_whose_only_arbiter_was_decommissioned_only_after_waiver() {
    let (mut cluster, [survivor, peer, arbiter]) = start_outage_with_only_arbiter();
    cluster.network.cut_link(survivor, arbiter);
    remove_node_from_map(&mut cluster, survivor, arbiter);
    let start = cluster.time;
    cluster[peer].power_on();
    cluster.run_for(5 * SECOND);
    let is_shard_message = |h: &Header| (h.from, h.to) == (survivor, peer) && h.shard_id.is_some();
    assert_eq!(cluster.list_packets(start, is_shard_message).len(), 0);
    assert_eq!(cluster.find_replica(survivor, SHARD).unwrap().awaited_nodes, [arbiter]);
    waive_node(&mut cluster, survivor, arbiter);
    cluster.wait_until("the peer is ready", |cluster| cluster.is_ready(peer));
}

#[test]
fn count_live_voter_behind_suspended_link_as_not_caught_up() {
    let (mut cluster, [survivor, peer, arbiter]) = start_outage_with_only_arbiter();
    cluster[arbiter].power_off();
    remove_node_from_map(&mut cluster, survivor, arbiter);
    cluster[peer].power_on();
    cluster.run_for(5 * SECOND);
    let count_under_replicated = |cluster: &Cluster| {
        cluster.sum_statistic(&[survivor], |statistics| statistics.under_replicated_count)
    };
    let leader_count = cluster.sum_statistic(&[survivor], |statistics| statistics.leader_count);
    assert!(leader_count > 0 && !cluster.is_ready(peer));
    assert_eq!(count_under_replicated(&cluster), leader_count);
    waive_node(&mut cluster, survivor, arbiter);
    cluster.wait_until("the peer has caught up", |cluster| count_under_replicated(cluster) == 0);
}

/// The rebooted voter reaches the leader, but its rollback check lacks the third voter's answer.
#[test]
fn count_voter_in_its_rollback_check_as_not_caught_up() {
    let (mut cluster, [leader, rebooted, third]) = Cluster::start_with(0, |_| ());
    cluster.put_values(SHARD, 5, 1);
    let rule = cluster.network.hold_packets(move |header| {
        (header.from, header.to) == (third, rebooted) && header.shard_id == Some(SHARD)
    });
    cluster[rebooted].cycle_power();
    cluster.run_for(5 * SECOND);
    let count_under_replicated =
        |cluster: &Cluster| cluster.sum_statistic(&[leader], |statistics| statistics.under_replicated_count);
    assert!(!cluster.is_ready(rebooted));
    assert_eq!(count_under_replicated(&cluster), 1);
    cluster.network.remove_rule(rule);
    cluster.wait_until("the voter has caught up", |cluster| count_under_replicated(cluster) == 0);
}

/// journal/bugs/decommission-removes-needed-arbiter.md has the argument.
#[test]
#[should_panic(expected = "the link waited for a waiver")]
fn known_issue_block_link_whose_only_arbiter_was_removed_while_it_was_down() {
    let (mut cluster, [survivor, peer, arbiter]) = start_outage_with_only_arbiter();
    cluster[arbiter].power_off();
    remove_node_from_map(&mut cluster, survivor, arbiter);
    cluster[peer].power_on();
    cluster.run_for(10 * SECOND);
    assert!(cluster.is_ready(peer), "the link waited for a waiver");
}

#[test]
fn resume_link_whose_only_arbiter_was_decommissioned_without_waiver() {
    for is_survivor_restarted in [false, true] {
        let (mut cluster, [survivor, peer, arbiter]) = start_outage_with_only_arbiter();
        assert!(cluster.decommission_empty_nodes(&[arbiter], 5 * SECOND));
        if is_survivor_restarted {
            cluster[survivor].cycle_power();
            cluster.wait_until("the survivor is ready", |cluster| cluster.is_ready(survivor));
        }
        cluster[peer].power_on();
        cluster.wait_until("the peer is ready", |cluster| cluster.is_ready(peer));
    }
}

/// The other arbiter of the link is the only one left, and suffices.
#[test]
fn drop_decommissioned_arbiter_that_has_no_replacement_in_its_zone() {
    let (mut cluster, [_, survivor, _], spare) = start_outage(true);
    assert!(cluster.decommission_empty_nodes(&[spare], 5 * SECOND));
    cluster[survivor].cycle_power();
    cluster.wait_until("the survivor is ready", |cluster| cluster.is_ready(survivor));
    cluster.assert_acknowledged_values();
}

#[test]
fn keep_leaving_arbiter_until_its_replacement_is_reachable() {
    let (mut cluster, [survivor, peer, arbiter]) = start_outage_with_only_arbiter();
    let rule = cluster.network.hold_packets(move |h| h.kind == Kind::Arbitration && !h.has_endpoint(arbiter));
    assert!(!cluster.decommission_empty_nodes(&[arbiter], 10 * SECOND));
    cluster[survivor].cycle_power();
    cluster.wait_until("the survivor is ready", |cluster| cluster.is_ready(survivor));
    cluster.network.remove_rule(rule);
    assert!(cluster.decommission_empty_nodes(&[arbiter], 5 * SECOND));
    cluster[peer].power_on();
    cluster.wait_until("the peer is ready", |cluster| cluster.is_ready(peer));
}

/// Its stored state does not change, so it could answer every query.
#[test]
fn replace_arbiter_whose_disk_hangs() {
    let (mut cluster, [survivor, _, arbiter]) = start_outage_with_only_arbiter();
    // The other node of the arbiter's zone answers again, but is no improvement while the arbiter does too.
    cluster.run_for(2 * SECOND);
    cluster[arbiter].conditions.sync_latency = 1000 * SECOND;
    cluster.run_for(10 * SECOND);
    cluster[arbiter].power_off();
    cluster[survivor].cycle_power();
    cluster.wait_until("the survivor is ready", |cluster| cluster.is_ready(survivor));
}
