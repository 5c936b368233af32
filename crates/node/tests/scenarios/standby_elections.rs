//! The loss of a zone while the standbys still vote.

use crate::harness::*;
use crate::moves::start_move;
use crate::standbys::*;

#[test]
fn elect_returned_voter_that_cannot_pass_its_log_to_the_other_survivor() {
    let Outage { mut cluster, leader, follower, absent, standbys } = start_with_standbys(force_snapshots);
    cluster.network.isolate_node(follower);
    cluster.put_values(SHARD, 30, 2);
    // Without the standbys' answers, the entry that lets them leave does not commit.
    cluster.network.hold_messages(SHARD, Kind::StandbyResponse);
    cluster[absent].power_on();
    cluster.wait_until("the returned voter has the rows", |cluster| {
        cluster.get_applied_index(absent) == cluster.get_applied_index(leader)
    });
    cluster.run_for(SECOND);
    [leader, standbys[0]].into_iter().for_each(|node_id| cluster[node_id].power_off());
    cluster.network.remove_all_rules();
    // Writes must not wait for the other survivor's snapshot.
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    assert_writable_within(&mut cluster, 3 * SECOND, 3);
    assert_eq!(cluster.find_leader(SHARD), Some(absent));
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn elect_rebuilt_voter_with_the_standby_on_its_own_node() {
    // The move is in its joint configuration, has left it, or is confirmed.
    for entry_count in 1..=3 {
        let Outage { mut cluster, leader, follower, absent, standbys } = start_with_standbys(force_snapshots);
        let target = standbys[1];
        cluster.network.isolate_node(follower);
        cluster.put_values(SHARD, 30, 2);
        start_move(&mut cluster, SHARD, follower, target);
        cluster.wait_until("the target has the rows", |cluster| cluster.get_applied_index(target) > 0);
        let index = cluster.get_applied_index(target) + entry_count;
        cluster.wait_until("the entry is applied", |cluster| cluster.get_applied_index(target) >= index);
        cluster.network.hold_messages(SHARD, Kind::AppendResponse);
        cluster.network.hold_messages(SHARD, Kind::StandbyResponse);
        cluster.network.hold_messages(SHARD, Kind::SnapshotOffer);
        cluster.run_for(500 * MILLISECOND);
        [leader, standbys[0]].into_iter().for_each(|node_id| cluster[node_id].power_off());
        cluster.network.remove_all_rules();
        // The returning voter cannot rollback check the leader.
        cluster.is_waiving_nodes = true;
        cluster[absent].power_on();
        assert_writable_within(&mut cluster, 10 * SECOND, 3);
        [leader, standbys[0]].into_iter().for_each(|node_id| cluster[node_id].power_on());
        cluster.run_for(3 * SECOND);
        cluster.assert_shard_recovery(SHARD);
    }
}

#[test]
fn promote_no_learner_by_an_acknowledgement_from_before_its_restart() {
    let (mut cluster, [leader, follower, third]) = Cluster::start();
    let target = cluster.add_node(follower);
    cluster.reconfigure_shard(SHARD, zonemeta_protocol::ShardChange::SetExtraCopy(Some(target)));
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_applied_index(target), cluster.get_applied_index(leader));
    [target, third].into_iter().for_each(|node_id| cluster[node_id].power_off());
    cluster.run_for(SECOND);
    start_move(&mut cluster, SHARD, follower, target);
    let check_delay = cluster.network.hold_messages(SHARD, Kind::Rollback);
    cluster[target].power_on();
    cluster.run_for(2 * SECOND);
    cluster.network.remove_rule(check_delay);
    cluster.run_for(SECOND);
    assert_writable_within(&mut cluster, SECOND, 2);
    crate::moves::wait_for_move(&mut cluster, SHARD, follower, target);
}

#[test]
fn replace_leader_that_reaches_only_one_standby() {
    for index in 0..2 {
        let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(|_| ());
        cluster.network.cut_link(leader, follower);
        cluster.network.cut_link(leader, standbys[index]);
        let failover_time = cluster.wait_for_failover(SHARD, leader);
        assert!(failover_time < 2 * SECOND, "the failover took {failover_time:?}");
        assert_writable_within(&mut cluster, SECOND, 2);
        assert_recovery_without_standbys(&mut cluster);
    }
}

#[test]
fn finish_move_whose_source_is_the_last_live_voter() {
    let Outage { mut cluster, leader, follower, .. } = start_with_standbys(|_| ());
    let target = cluster.add_node(follower);
    start_move(&mut cluster, SHARD, follower, target);
    cluster.wait_until("the target has the rows", |cluster| cluster.get_applied_index(target) > 0);
    let joint_index = cluster.get_applied_index(target) + 1;
    cluster.wait_until("the configuration is joint", |cluster| {
        cluster.get_applied_index(follower) == joint_index
    });
    cluster[leader].power_off();
    cluster.network.hold_packets(move |header| header.from == target && header.kind == Kind::PreVote);
    cluster.wait_for_failover(SHARD, leader);
    assert_eq!(cluster.find_leader(SHARD), Some(follower));
    crate::moves::wait_for_move(&mut cluster, SHARD, follower, target);
    assert_writable_within(&mut cluster, SECOND, 2);
}

/// Both other voters return while the leader commits on its standbys, and the leader's zone fails before either has
/// its snapshot.
fn lose_zone_after_both_voters_return() -> Outage {
    let mut outage = start_with_standbys(force_snapshots);
    let Outage { ref mut cluster, leader, follower, absent, standbys } = outage;
    cluster.put_values(SHARD, 30, 2);
    cluster[follower].power_off();
    cluster.put_values(SHARD, 20, 3);
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    [follower, absent].into_iter().for_each(|node_id| cluster[node_id].power_on());
    cluster.run_for(3 * SECOND);
    [leader, standbys[0]].into_iter().for_each(|node_id| cluster[node_id].power_off());
    outage
}

#[test]
fn commit_on_incomplete_voter_after_handoff_from_standby() {
    let Outage { mut cluster, .. } = lose_zone_after_both_voters_return();
    assert_writable_within(&mut cluster, 3 * SECOND, 4);
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn keep_writes_when_zone_that_took_handoff_is_lost_before_tail_is_applied() {
    let Outage { mut cluster, leader, follower, standbys, .. } = lose_zone_after_both_voters_return();
    cluster.put_values(SHARD, 10, 4);
    [leader, standbys[0]].into_iter().for_each(|node_id| cluster[node_id].power_on());
    [follower, standbys[1]].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    assert_recovery_without_standbys(&mut cluster);
}
