//! A node that comes back with an empty disk.

use zonemeta_protocol::{NodeId, ShardId};

use crate::catch_up::restart_after_missed_writes;
use crate::harness::*;

fn wait_for_learner(cluster: &mut Cluster, leader: NodeId) {
    cluster.wait_until("the leader has a learner", |c| {
        !c.find_replica(leader, SHARD).unwrap().learners.is_empty()
    });
}

#[test]
fn rule_3_counts_no_learner_toward_lease() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    cluster[third].wipe_disk();
    wait_for_learner(&mut cluster, leader);
    // The learner's promotion does not commit.
    cluster.network.hold_messages(SHARD, Kind::AppendResponse);
    cluster.wait_for_message(SHARD, Kind::SnapshotChunk);
    cluster.run_for(500 * MILLISECOND);
    cluster.network.isolate_node(successor);
    cluster.run_for(SECOND);
    cluster.assert_read_is_refused(leader, SHARD, "key");
    cluster.assert_recovery();
}

#[test]
fn rule_3_needs_both_halves_of_joint_configuration_for_lease() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster[third].wipe_disk();
    wait_for_learner(&mut cluster, leader);
    let joint_index = cluster.get_applied_index(leader) + 1;
    let responses = cluster.network.hold_packets(move |header| {
        header.is_message(SHARD, Kind::AppendResponse) && header.from == successor
    });
    cluster.wait_until("the learner has its rows", |cluster| cluster.get_applied_index(third) > 0);
    cluster.network.remove_rule(responses);
    cluster
        .wait_until("the configuration is joint", |cluster| cluster.get_applied_index(leader) == joint_index);
    // The leader and the new replica are a majority of the new half only.
    cluster.network.isolate_node(successor);
    cluster.run_for(SECOND);
    assert_eq!([leader, third].map(|node_id| cluster.get_applied_index(node_id)), [joint_index; 2]);
    cluster.assert_read_is_refused(leader, SHARD, "key");
    cluster.assert_recovery();
}

#[test]
fn rule_3_removes_learner_instead_of_leader_whose_original_disk_returned() {
    let (mut cluster, [preferred, successor, third]) = Cluster::start();
    cluster.is_waiving_nodes = true;
    cluster.put_value(SHARD, "key", 1);
    cluster[preferred].power_off();
    let original_disk = cluster[preferred].disk.copy_image();
    let chunks = cluster.network.hold_packets(|header| header.kind == Kind::SnapshotChunk);
    cluster[preferred].wipe_disk();
    wait_for_learner(&mut cluster, successor);
    cluster[successor].power_off();
    cluster[preferred].replace_disk(original_disk);
    cluster.network.remove_rule(chunks);
    // The third node passes on the learner's entry, and fails before it can remove the learner.
    assert_eq!(cluster.wait_for_leader(SHARD), third);
    cluster[third].power_off();
    cluster[successor].power_on();
    assert_eq!(cluster.wait_for_leader(SHARD), preferred);
    let term = cluster.get_term(preferred);
    // A shard has one learner at a time, so this replacement proves that the first learner is gone.
    cluster.run_for(SECOND);
    cluster[third].wipe_disk();
    cluster.assert_recovery();
    assert_eq!((cluster.find_leader(SHARD), cluster.get_term(preferred)), (Some(preferred), term));
}

#[test]
fn rule_15_gives_no_vote_to_wiped_replica_that_acknowledged_write() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    let lag = cluster.network.isolate_replica(SHARD, successor);
    cluster.put_value(SHARD, "key", 1);
    cluster.network.isolate_node(leader);
    cluster.network.remove_rule(lag);
    cluster[third].wipe_disk();
    cluster.run_for(SECOND);
    cluster.assert_throughout(5 * SECOND, "the shard has no leader", |c| c.find_leader(SHARD).is_none());
    assert!(cluster[third].get_node().is_some(), "the wiped node has not joined");
    assert_eq!(cluster.find_replica(third, SHARD), None);
    cluster.assert_recovery();
}

#[test]
fn rule_15_ignores_snapshot_for_replica_of_earlier_disk() {
    let (mut cluster, [.., third]) = Cluster::start_with(0, force_snapshots);
    let delayed_offers = cluster.network.hold_messages(SHARD, Kind::SnapshotOffer);
    restart_after_missed_writes(&mut cluster, third);
    cluster.wait_for_message(SHARD, Kind::SnapshotOffer);
    // Without responses, the leader cannot add a learner for the new disk.
    cluster.network.hold_messages(SHARD, Kind::AppendResponse);
    cluster[third].wipe_disk();
    cluster.run_for(2 * SECOND);
    cluster.network.release_packets(delayed_offers);
    cluster.assert_throughout(SECOND, "the node has no replica", |c| c.find_replica(third, SHARD).is_none());
    cluster.assert_recovery();
}

#[test]
fn rule_15_replaces_wiped_replica_without_controller() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.put_values(SHARD, 10, 1);
    cluster.network.hold_packets(|header| header.shard_id == Some(ShardId::CONTROLLER));
    cluster[third].wipe_disk();
    cluster.wait_until("the new replica votes", |cluster| {
        cluster.find_replica(third, SHARD).is_some_and(|replica| replica.voters == NODE_IDS)
    });
    cluster[leader].power_off();
    assert_eq!(cluster.wait_for_leader(SHARD), successor);
    cluster.put_value(SHARD, "key", 2);
    cluster.assert_acknowledged_values();
}

#[test]
fn rule_15_replaces_each_wiped_controller_voter() {
    let (mut cluster, _) = Cluster::start();
    cluster.put_values(SHARD, 10, 1);
    let created = cluster.create_bucket("photos");
    let cluster_id = cluster.get_map().cluster_id;
    for node_id in cluster.get_preferred_nodes(ShardId::CONTROLLER) {
        cluster[node_id].wipe_disk();
        cluster.assert_recovery();
        assert_eq!(cluster[node_id].get_node().unwrap().map.get_map().cluster_id, cluster_id);
    }
    assert_eq!(cluster.get_bucket("photos"), created);
}

#[test]
fn finish_replacement_after_any_node_restarts_at_each_entry() {
    for entry_count in 0..3 {
        for node_index in 0..3 {
            let (mut cluster, nodes @ [leader, _, third]) = Cluster::start();
            cluster.put_values(SHARD, 5, 1);
            cluster[third].wipe_disk();
            wait_for_learner(&mut cluster, leader);
            let index = cluster.get_applied_index(leader) + entry_count;
            cluster.wait_until("the entry is applied", |cluster| cluster.get_applied_index(leader) == index);
            cluster[nodes[node_index]].cycle_power();
            cluster.assert_recovery();
            cluster.assert_disk_counts(Some(third));
        }
    }
}

#[test]
fn finish_replacement_after_second_wipe_at_each_entry() {
    for entry_count in 0..3 {
        let (mut cluster, [leader, _, third]) = Cluster::start();
        cluster.put_values(SHARD, 5, 1);
        cluster[third].wipe_disk();
        wait_for_learner(&mut cluster, leader);
        let index = cluster.get_applied_index(leader) + entry_count;
        cluster.wait_until("the entry is applied", |cluster| cluster.get_applied_index(leader) == index);
        cluster[third].wipe_disk();
        cluster.assert_recovery();
    }
}

#[test]
fn survive_wipe_of_leader_as_soon_as_it_reports_replacement_complete() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    cluster[third].wipe_disk();
    // The followers sync a commit later than the leader does, and then lose what they have not synced.
    [successor, third].into_iter().for_each(|node_id| cluster[node_id].conditions.sync_latency = 20 * STEP);
    let count_voters = |cluster: &Cluster| cluster.find_replica(leader, SHARD).unwrap().voters.len();
    cluster.wait_until("the leader misses a voter", |cluster| count_voters(cluster) == 2);
    cluster.wait_until("the leader reports three voters", |cluster| count_voters(cluster) == 3);
    cluster[leader].wipe_disk();
    [successor, third].into_iter().for_each(|node_id| cluster[node_id].cycle_power());
    cluster.wait_for_failover(SHARD, leader);
    assert_eq!(cluster.get_value(SHARD, "key"), Some(1));
}

/// The second replacement forces the confirmation of the first, whose voter has only a tail.
#[test]
fn list_voter_as_learner_until_it_has_rows_despite_second_wipe() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster.put_value(SHARD, "key", 1);
    let chunks = cluster
        .network
        .hold_packets(move |header| header.is_message(SHARD, Kind::SnapshotChunk) && header.to == third);
    cluster[third].wipe_disk();
    cluster.run_for(3 * SECOND);
    cluster[successor].wipe_disk();
    let lists_third_as_learner = |cluster: &Cluster| {
        let status = cluster.find_replica(leader, SHARD).unwrap();
        status.learners.contains(&third) && !status.voters.contains(&third)
    };
    cluster.assert_throughout(5 * SECOND, "the node without rows is a learner", lists_third_as_learner);
    assert!(cluster.has_record(successor, "key") && !cluster.has_record(third, "key"));
    cluster.network.remove_rule(chunks);
    cluster.assert_recovery();
}
