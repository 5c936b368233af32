//! Rollbacks that no reachable peer has witnessed, and the restarts that must not wait for one.

use std::path::Path;

use zonemeta_protocol::{NodeId, Rejection, Reply, RequestBody};
use zonemeta_storage::FileSystem;

use crate::harness::*;
use crate::waits::assert_wait_until_waiver;

/// Covers the suspension of a link with one arbiter.
const SUSPENSION_DELAY: std::time::Duration = std::time::Duration::from_secs(4);

#[track_caller]
fn assert_wait(cluster: &mut Cluster, waiting: NodeId, awaited: NodeId) {
    cluster.run_for(SECOND);
    cluster.assert_throughout(8 * SECOND, "the shard has no leader", |c| c.find_leader(SHARD).is_none());
    assert_eq!(cluster.find_replica(waiting, SHARD).unwrap().awaited_nodes, [awaited]);
}

/// Rolls `restored` back while `partner`, which alone has its later writes, is down.
#[track_caller]
fn assert_wait_after_rollback(
    cluster: &mut Cluster,
    restored: NodeId,
    old_disk: VirtualDisk,
    partner: NodeId,
) {
    cluster[partner].power_off();
    cluster[restored].replace_disk(old_disk);
    cluster.network.remove_all_rules();
    assert_wait(cluster, restored, partner);
    cluster[partner].power_on();
    cluster.assert_recovery();
}

fn start_with_node_count(node_count: usize) -> (Cluster, [NodeId; 3]) {
    let (mut cluster, nodes) = Cluster::start_with(0, |settings| settings.worker_count = 2);
    nodes[..node_count - 3].iter().for_each(|&node_id| _ = cluster.add_node(node_id));
    (cluster, nodes)
}

#[test]
fn rule_14_waits_after_rollback_that_only_an_unreachable_node_has_witnessed() {
    for (node_count, isolation_duration) in
        [(3, STEP), (3, SUSPENSION_DELAY), (6, STEP), (6, SUSPENSION_DELAY)]
    {
        for [partner_index, restored_index] in [[0, 2], [2, 0]] {
            let (mut cluster, nodes) = start_with_node_count(node_count);
            let (partner, restored) = (nodes[partner_index], nodes[restored_index]);
            cluster.network.isolate_node(nodes[1]);
            cluster.run_for(isolation_duration);
            let old_disk = cluster[restored].disk.copy_image();
            cluster.put_value(SHARD, "key", 1);
            assert_wait_after_rollback(&mut cluster, restored, old_disk, partner);
        }
    }
}

/// The old disk records a suspension that has ended since.
#[test]
fn rule_14_trusts_no_revoked_suspension() {
    for node_count in [3, 6] {
        let (mut cluster, [partner, outdated, restored]) = start_with_node_count(node_count);
        cluster[partner].power_off();
        cluster.run_for(SUSPENSION_DELAY);
        // The outdated node still arbitrates, but witnesses nothing more.
        cluster
            .network
            .hold_packets(move |header| header.has_endpoint(outdated) && header.kind != Kind::Arbitration);
        cluster.run_for(10 * STEP);
        let old_disk = cluster[restored].disk.copy_image();
        cluster.is_waiving_nodes = true;
        cluster[partner].power_on();
        cluster.run_for(2 * SECOND);
        cluster.put_value(SHARD, "key", 1);
        cluster.is_waiving_nodes = false;
        assert_wait_after_rollback(&mut cluster, restored, old_disk, partner);
    }
}

#[test]
fn rule_14_elects_no_forgotten_child_when_its_parent_leads() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.network.isolate_node(successor);
    cluster.submit_split(leader);
    cluster.wait_for_message(SHARD, Kind::AppendResponse);
    let old_disk = cluster[third].disk.copy_image();
    cluster.wait_for_leader(CHILD);
    cluster.put_value(CHILD, UPPER_KEY, 1);
    cluster[leader].cycle_power();
    cluster[third].replace_disk(old_disk);
    cluster.network.remove_all_rules();
    cluster.network.hold_packets(move |header| header.kind == Kind::PreVote && header.from != third);
    let start = cluster.time;
    assert_eq!(cluster.wait_for_leader(SHARD), third);
    cluster.run_for(SECOND);
    let votes =
        cluster.list_packets(start, |header| header.is_message(CHILD, Kind::Vote) && header.from == third);
    assert!(votes.is_empty(), "{votes:?}");
    cluster.assert_recovery();
}

#[test]
fn rule_14_keeps_waiting_after_second_restart() {
    let (mut cluster, [leader, _, third]) = Cluster::start();
    cluster[leader].power_off();
    for _ in 0..2 {
        cluster[third].cycle_power();
        assert_wait(&mut cluster, third, leader);
    }
}

#[test]
fn wait_only_if_survivors_lose_power_together_during_zone_outage() {
    for node_count in [3, 6] {
        let (mut cluster, [leader, successor, third]) = start_with_node_count(node_count);
        cluster[leader].power_off();
        cluster.run_for(SUSPENSION_DELAY);
        cluster.split_shard();
        // On six nodes, the arbiters outlive both voters, but no member has seen the starts of either.
        let both_voters = (node_count == 6).then(|| vec![successor, third]);
        for (value, node_ids) in (1..).zip([vec![successor], vec![third]].into_iter().chain(both_voters)) {
            cluster.put_value(SHARD, LOWER_KEY, value);
            cluster.put_value(CHILD, UPPER_KEY, value);
            cluster.run_for(100 * MILLISECOND);
            node_ids.iter().for_each(|&node_id| cluster[node_id].power_off());
            cluster.run_for(SUSPENSION_DELAY);
            node_ids.iter().for_each(|&node_id| cluster[node_id].power_on());
            if node_ids.len() == 2 {
                assert_wait_until_waiver(&mut cluster, vec![leader]);
                cluster.run_for(SUSPENSION_DELAY);
            }
            let is_serving = |c: &Cluster| c.find_leader(SHARD).and(c.find_leader(CHILD)).is_some();
            assert!(cluster.wait_until("both shards serve", is_serving) < 1500 * MILLISECOND);
            cluster.assert_acknowledged_values();
        }
        for node_id in cluster.list_node_ids().into_iter().filter(|&node_id| node_id != leader) {
            cluster[node_id].cycle_power();
        }
        assert_wait_until_waiver(&mut cluster, vec![leader]);
    }
}

#[test]
fn serve_when_zone_is_lost_right_after_rolling_restart() {
    for lost_index in 0..3 {
        let (mut cluster, nodes) = Cluster::start();
        for node_id in nodes {
            cluster[node_id].power_off();
            cluster.run_for(SUSPENSION_DELAY);
            cluster.put_value(SHARD, "key", node_id.0.into());
            cluster[node_id].power_on();
            cluster.wait_until("the node is ready", |cluster| cluster.is_ready(node_id));
        }
        cluster[nodes[lost_index]].power_off();
        cluster.put_value(SHARD, "other", 1);
        cluster.assert_acknowledged_values();
    }
}

#[test]
fn keep_delegated_state_when_shard_migrates_between_workers() {
    let (mut cluster, [leader, successor, third]) = start_with_node_count(6);
    cluster[third].power_off();
    cluster.run_for(SUSPENSION_DELAY);
    cluster.put_value(SHARD, "key", 1);
    cluster[leader].power_off();
    cluster[NodeId(4)].power_off();
    cluster.run_for(SECOND);
    assert!(crate::migrations::start_migration(&mut cluster, successor));
    cluster.wait_until("the shard has migrated", |cluster| {
        cluster.sum_statistic(&[successor], |statistics| statistics.migration_count) == 1
    });
    cluster[third].power_on();
    cluster.put_value(SHARD, "other", 1);
    assert_eq!(cluster.get_value(SHARD, "key"), Some(1));
}

#[test]
fn serve_when_zone_is_lost_while_node_reboots_only_with_outside_arbiters() {
    for node_count in [3, 6] {
        let (mut cluster, [leader, successor, third]) = start_with_node_count(node_count);
        cluster[third].power_off();
        cluster.run_for(SUSPENSION_DELAY);
        cluster.put_value(SHARD, "key", 1);
        cluster[leader].power_off();
        if node_count == 6 {
            cluster[NodeId(4)].power_off();
        }
        cluster[third].power_on();
        if node_count == 3 {
            assert_wait(&mut cluster, successor, leader);
            cluster.is_waiving_nodes = true;
        }
        cluster.put_value(SHARD, "other", 2);
        cluster.assert_acknowledged_values();
    }
}

#[test]
fn serve_when_node_loses_power_as_another_stops_gracefully() {
    let (mut cluster, [leader, _, third]) = start_with_node_count(3);
    cluster[leader].start_drain();
    cluster.wait_until("the node is drained", |c| c.sum_statistic(&[leader], |s| s.is_drained.into()) == 2);
    cluster[leader].power_off();
    cluster[third].cycle_power();
    cluster.run_for(SECOND);
    cluster.put_value(SHARD, "key", 1);
}

#[test]
fn waive_only_node_that_is_down() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster[leader].power_off();
    cluster[third].cycle_power();
    assert_wait(&mut cluster, third, leader);
    let result = cluster.send_waiver(third, successor);
    assert!(matches!(result, Err(Rejection::InvalidArgument(_))), "{result:?}");
    assert_eq!(cluster.send_waiver(third, leader), Ok(Reply::Done));
    cluster.put_value(SHARD, "key", 1);
}

#[test]
fn reject_waiver_of_earlier_outage() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let prepare_waiver = |cluster: &mut Cluster, node_id| {
        let reply = cluster.call_worker(third, RequestBody::GetOutageId { node_id });
        let Ok(Reply::OutageId(outage_id)) = reply else { panic!("{reply:?}") };
        RequestBody::WaiveOutage { node_id, outage_id }
    };
    let assert_rejection = |cluster: &mut Cluster, waiver| {
        let result = cluster.call_worker(third, waiver);
        assert!(matches!(result, Err(Rejection::InvalidArgument(_))), "{result:?}");
    };
    cluster[successor].power_off();
    cluster.run_for(SECOND);
    let waiver = prepare_waiver(&mut cluster, successor);
    (0..2).for_each(|_| assert_eq!(cluster.call_worker(third, waiver.clone()), Ok(Reply::Done)));
    cluster[successor].cycle_power();
    cluster.run_for(5 * SECOND);
    cluster[successor].power_off();
    cluster.run_for(SECOND);
    assert_rejection(&mut cluster, waiver);

    // The receiver's disk may have been restored during its restart.
    cluster[leader].power_off();
    cluster[third].cycle_power();
    cluster.run_for(SECOND);
    let waiver = prepare_waiver(&mut cluster, leader);
    cluster[third].cycle_power();
    cluster.run_for(SECOND);
    assert_rejection(&mut cluster, waiver);
}

#[test]
fn request_retry_of_waiver_while_new_peer_may_still_answer() {
    let (mut cluster, [leader, _, third]) = Cluster::start();
    cluster[leader].power_off();
    cluster[third].cycle_power();
    cluster.run_for(100 * MILLISECOND);
    let result = cluster.send_waiver(third, leader);
    let Err(Rejection::Overloaded { retry_after_ms }) = result else { panic!("{result:?}") };
    cluster.run_for(retry_after_ms * MILLISECOND);
    assert_eq!(cluster.send_waiver(third, leader), Ok(Reply::Done));
}

#[test]
fn rule_14_keeps_witness_through_starts_on_another_disk() {
    let (mut cluster, [leader, _, third]) = Cluster::start();
    let old_disk = cluster[third].disk.copy_image();
    cluster.put_value(SHARD, "key", 1);
    cluster.run_for(200 * MILLISECOND);
    cluster[leader].power_off();
    cluster[third].wipe_disk();
    for _ in 0..30 {
        cluster.run_for(500 * MILLISECOND);
        cluster[third].cycle_power();
    }
    let disk_ids = cluster[third].disk_ids.clone();
    cluster[third].replace_disk(old_disk);
    cluster
        .wait_until("the disk is abandoned", |c| c[third].disk_ids.iter().any(|id| !disk_ids.contains(id)));
}

#[test]
fn keep_foreign_files_in_data_directory() {
    let (mut cluster, [.., third]) = Cluster::start();
    let paths = ["/data/disk-backup/file", "/data/disk-usage.txt", "/data/disk-0123/file"].map(Path::new);
    for path in paths {
        cluster[third].disk.fs.create_directory(path.parent().unwrap()).unwrap();
        cluster[third].disk.fs.replace_file(path, b"kept").unwrap();
    }
    cluster[third].cycle_power();
    cluster.assert_recovery();
    cluster.run_for(SECOND);
    assert_eq!(cluster[third].exit_error, None);
    paths.iter().for_each(|path| assert_eq!(cluster[third].disk.fs.read_file(path).unwrap(), b"kept"));
}

/// The arbiter shares no shard with the survivor, so it sends only arbitration messages.
#[test]
fn end_waiver_of_arbiter_that_has_answered_since() {
    let (mut cluster, _) = Cluster::start();
    let [third, survivor, peer] = NODE_IDS;
    let arbiter = cluster.add_node(third);
    cluster[arbiter].power_off();
    cluster.run_for(SECOND);
    let reply = cluster.call_worker(survivor, RequestBody::GetOutageId { node_id: arbiter });
    let Ok(Reply::OutageId(outage_id)) = reply else { panic!("{reply:?}") };
    let waiver = RequestBody::WaiveOutage { node_id: arbiter, outage_id };
    assert_eq!(cluster.call_worker(survivor, waiver.clone()), Ok(Reply::Done));
    cluster[arbiter].power_on();
    cluster.wait_until("the arbiter is ready", |cluster| cluster.is_ready(arbiter));

    let rule = cluster.network.hold_packets(move |h| h.from == third && h.kind == Kind::Arbitration);
    cluster[peer].power_off();
    cluster.run_for(5 * SECOND);
    cluster.network.remove_rule(rule);
    cluster.network.cut_link(survivor, arbiter);
    let start = cluster.time;
    cluster[peer].power_on();
    cluster.run_for(5 * SECOND);
    let is_shard_message = |h: &Header| (h.from, h.to) == (survivor, peer) && h.shard_id.is_some();
    assert_eq!(cluster.list_packets(start, is_shard_message).len(), 0);
    let result = cluster.call_worker(survivor, waiver);
    assert!(matches!(result, Err(Rejection::InvalidArgument(_))), "{result:?}");
    cluster.network.remove_all_rules();
    cluster.wait_until("the peer is ready", |cluster| cluster.is_ready(peer));
}
