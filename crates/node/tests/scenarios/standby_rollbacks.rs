//! Rollbacks in quorums of more than two members, where one can answer a rollback check before it acknowledges or votes.

use std::time::Duration;

use zonemeta_protocol::{NodeId, ShardChange};

use crate::harness::*;
use crate::moves::{start_move, wait_for_move};
use crate::standbys::*;

fn inspect_replica(cluster: &Cluster, node_id: NodeId) -> Option<zonemeta_protocol::ReplicaInspection> {
    let mut replicas =
        cluster[node_id].get_node()?.workers.iter().flat_map(|worker| worker.inspect_replicas());
    replicas.find(|replica| replica.descriptor.id == SHARD)
}

/// Returns the term and the index of the last committed entry, if the node has won its term's election.
fn find_leader_commit(cluster: &Cluster, node_id: NodeId) -> Option<(u64, u64)> {
    let mut commits =
        cluster[node_id].get_node()?.workers.iter().flat_map(|worker| worker.iter_committed_entries());
    commits.find_map(|(shard_id, entry)| (shard_id == SHARD).then_some(entry))
}

#[test]
fn keep_every_committed_entry_in_the_log_of_a_leader_that_loses_power() {
    let Outage { mut cluster, leader, follower, .. } = start_with_standbys(|_| ());
    // The follower and the standbys then all receive entries, and are a quorum without the leader.
    cluster[follower].start_drain();
    cluster.run_for(SECOND);
    cluster[leader].conditions.sync_latency = Duration::MAX;
    let start = cluster.time;
    cluster.submit_put(leader, SHARD, "key", 2);
    cluster.run_for(50 * MILLISECOND);
    let is_response = |header: &Header| [Kind::AppendResponse, Kind::StandbyResponse].contains(&header.kind);
    assert!(cluster.list_packets(start, is_response).len() >= 3);
    let committed_entry = find_leader_commit(&cluster, leader).unwrap();
    cluster[leader].cycle_power();
    cluster[leader].conditions.sync_latency = STEP;
    cluster.run_step();
    let last_entry = inspect_replica(&cluster, leader).unwrap().last_entry;
    assert!(
        last_entry >= committed_entry,
        "a check gets {last_entry:?}, but {committed_entry:?} is committed"
    );
    cluster[follower].cycle_power();
    assert_recovery_without_standbys(&mut cluster);
}

#[test]
fn elect_no_incoming_voter_by_a_vote_that_a_standby_has_forgotten() {
    let Outage { mut cluster, leader, follower, absent, standbys: [first, second] } =
        start_with_standbys(|settings| settings.replication.standby_delay = 24 * SECOND);
    let incoming = cluster.add_node(follower);
    cluster.put_values(SHARD, 30, 2);
    // The absent voter votes, but never catches up, so the standbys stay.
    cluster.network.hold_packets(move |header| {
        header.to == absent && [Kind::Append, Kind::SnapshotOffer, Kind::Tail].contains(&header.kind)
    });
    cluster[absent].power_on();
    cluster.run_for(3 * SECOND);

    // Only the incoming voter learns that the joint configuration is committed. The leader forgets it.
    start_move(&mut cluster, SHARD, follower, incoming);
    cluster.wait_until("the target has the rows", |cluster| cluster.get_applied_index(incoming) > 0);
    let joint_index = cluster.get_applied_index(incoming) + 1;
    cluster.wait_until("the follower has the entry", |cluster| {
        inspect_replica(cluster, follower).unwrap().last_entry.1 == joint_index
    });
    cluster.run_step();
    cluster[leader].conditions.sync_latency = Duration::MAX;
    let commit_loss =
        cluster.network.hold_packets(move |header| header.from == leader && header.to != incoming);
    let count_joint_replicas = |cluster: &Cluster| {
        let replicas = [leader, follower, incoming].map(|node_id| inspect_replica(cluster, node_id).unwrap());
        replicas.iter().filter(|replica| replica.voter_halves[0] != replica.voter_halves[1]).count()
    };
    cluster.wait_until("two replicas are in the joint configuration", |cluster| {
        count_joint_replicas(cluster) == 2
    });
    let campaign_delay = cluster.network.hold_messages(SHARD, Kind::PreVote);
    cluster[leader].cycle_power();
    cluster[leader].conditions.sync_latency = STEP;
    cluster.network.remove_rule(commit_loss);
    cluster.network.cut_link(leader, incoming);
    cluster
        .network
        .hold_packets(move |header| (header.from, header.to, header.kind) == (incoming, second, Kind::Vote));
    cluster.run_for(3 * SECOND);
    assert_eq!(count_joint_replicas(&cluster), 1);

    // The incoming voter campaigns. Its request to the follower is delayed, and a standby is rolled back meanwhile.
    let leader_delay =
        cluster.network.hold_packets(move |header| header.from == leader && header.kind == Kind::PreVote);
    cluster.network.hold_packets(move |header| {
        let is_request = [Kind::PreVote, Kind::Vote, Kind::Append, Kind::Heartbeat].contains(&header.kind);
        is_request
            && (header.from == follower || header.from == leader && ![first, second].contains(&header.to))
    });
    let vote_delay = cluster.network.hold_packets(move |header| {
        header.from == incoming && header.to == follower && header.kind == Kind::Vote
    });
    cluster.network.remove_rule(campaign_delay);
    cluster.wait_for_message(SHARD, Kind::Vote);
    let old_disk = cluster[first].disk.copy_image();
    let silence = cluster.network.hold_packets(move |header| header.from == first && header.to != incoming);
    cluster.run_for(10 * MILLISECOND);
    cluster[incoming].conditions.is_paused = true;
    cluster.network.cut_link(first, incoming);
    cluster[first].replace_disk(old_disk);
    cluster.network.remove_rule(silence);
    cluster.network.remove_rule(leader_delay);
    cluster.wait_until("the standbys elect the former leader", |cluster| {
        find_leader_commit(cluster, leader).is_some()
    });
    let term = cluster.get_term(leader);
    assert_eq!(cluster.get_term(incoming), term);
    cluster.network.release_packets(vote_delay);
    cluster.run_for(10 * MILLISECOND);
    cluster[incoming].conditions.is_paused = false;
    cluster.assert_throughout(SECOND, "the term has one leader", |cluster| {
        find_leader_commit(cluster, incoming).is_none() || cluster.get_term(incoming) > term
    });
    cluster.network.remove_all_rules();
    wait_for_move(&mut cluster, SHARD, follower, incoming);
    cluster.assert_shard_recovery(SHARD);
}

#[test]
fn keep_write_of_returned_leader_whose_only_standby_is_rolled_back() {
    let Outage { mut cluster, leader, follower, absent, standbys: [first, second] } =
        start_with_standbys(|settings| settings.replication.standby_delay = 24 * SECOND);
    // The returned voter is elected before the entry that lets the standbys leave is committed.
    let stall = cluster.network.hold_packets(move |header| {
        header.from != absent && [Kind::AppendResponse, Kind::StandbyResponse].contains(&header.kind)
    });
    cluster[absent].power_on();
    cluster.run_for(3 * SECOND);
    let campaign_delay =
        cluster.network.hold_packets(move |header| header.kind == Kind::PreVote && header.from != absent);
    cluster.network.hold_packets(move |header| {
        header.from == absent
            && [leader, first].contains(&header.to)
            && header.shard_id.is_some()
            && header.kind != Kind::Rollback
    });
    cluster[leader].cycle_power();
    cluster.network.remove_rule(stall);
    let check_delay = cluster.network.hold_messages(SHARD, Kind::PreVote);
    cluster.run_for(2 * SECOND);
    cluster.network.remove_rule(check_delay);
    let commit_delay = cluster.network.hold_packets(move |header| {
        header.from == absent && header.to == follower && header.kind == Kind::Append
    });
    cluster.wait_until("the returned voter leads", |cluster| find_leader_commit(cluster, absent).is_some());
    let old_disk = cluster[second].disk.copy_image();
    let silence = cluster.network.hold_packets(move |header| header.from == second && header.to != absent);
    cluster.run_for(20 * MILLISECOND);

    // The standby's rollback check ends before the follower has the term's first entry.
    cluster.network.cut_link(absent, second);
    cluster[second].replace_disk(old_disk);
    cluster.network.remove_rule(silence);
    let vote_delay = cluster.network.hold_messages(SHARD, Kind::PreVoteResponse);
    cluster.network.remove_rule(campaign_delay);
    cluster.network.hold_packets(move |header| header.from == follower && header.kind == Kind::CheckLeader);
    cluster.run_for(3 * SECOND);
    cluster.network.remove_rule(commit_delay);
    cluster.run_for(SECOND);
    let committed_entry = find_leader_commit(&cluster, absent).unwrap();
    let last_entry = inspect_replica(&cluster, leader).unwrap().last_entry;
    cluster.network.remove_rule(vote_delay);
    cluster.wait_until("the standbys elect the former leader", |cluster| {
        find_leader_commit(cluster, leader).is_some()
    });
    assert!(
        last_entry >= committed_entry,
        "the log that won ends at {last_entry:?}, before {committed_entry:?}"
    );
    assert_recovery_without_standbys(&mut cluster);
}

fn find_standby_entry(cluster: &Cluster, node_id: NodeId) -> Option<(u64, u64)> {
    let mut standbys =
        cluster[node_id].get_node()?.workers.iter().flat_map(|worker| worker.inspect_standbys());
    standbys.find_map(|standby| (standby.shard_id == SHARD).then_some(standby.last_entry))
}

/// The leader sends an entry to one standby before its node suspends that link, and to the standby on its own node after.
#[test]
fn keep_write_that_leader_committed_with_rolled_back_standby_on_its_own_node() {
    let Outage { mut cluster, leader, follower, absent, standbys: [first, shared] } =
        start_with_standbys(|settings| settings.replication.standby_delay = 24 * SECOND);
    cluster[follower].power_off();
    cluster.put_values(SHARD, 30, 2);
    start_move(&mut cluster, SHARD, follower, shared);
    cluster.wait_until("the target has the rows", |cluster| cluster.get_applied_index(shared) > 0);
    let index = cluster.get_applied_index(shared) + 2;
    cluster.wait_until("the target is a voter", |cluster| cluster.get_applied_index(leader) >= index);
    // No two voters become current, so the standbys stay.
    cluster.network.hold_packets(move |header| header.from == shared && header.kind == Kind::AppendResponse);
    cluster.run_for(SECOND);
    cluster[absent].power_on();
    cluster.wait_until("the absent voter has the log", |cluster| {
        let [absent, leader] = [absent, leader].map(|id| Some(inspect_replica(cluster, id)?.last_entry));
        absent == leader
    });
    cluster.network.hold_packets(move |header| {
        header.has_endpoint(absent) && [Kind::Append, Kind::AppendResponse].contains(&header.kind)
    });
    cluster.run_for(SECOND);

    // The new voter is elected while the rollback check of the standby on its node is incomplete.
    let campaign_delay = cluster.network.hold_messages(SHARD, Kind::PreVote);
    cluster[leader].cycle_power();
    cluster.run_for(2 * SECOND);
    cluster[shared].cycle_power();
    cluster.network.hold_packets(move |header| header.from != shared && header.kind == Kind::PreVote);
    cluster.network.remove_rule(campaign_delay);
    let start = cluster.time;
    cluster.wait_until("the new voter campaigns", |cluster| {
        !cluster
            .list_packets(start, |header| header.from == shared && header.kind == Kind::PreVote)
            .is_empty()
    });
    let check_delay =
        cluster.network.hold_packets(move |header| header.to == shared && header.kind == Kind::Rollback);
    cluster.wait_until("the new voter serves", |cluster| cluster.find_leader(SHARD) == Some(shared));
    cluster.network.hold_packets(move |header| header.to == leader && header.kind == Kind::Append);
    let request_id = cluster.submit_put(shared, SHARD, "key", 3);
    cluster.run_for(3 * SECOND);
    let entry = inspect_replica(&cluster, shared).map(|replica| replica.last_entry);
    assert_eq!(find_standby_entry(&cluster, first), entry);
    cluster[first].power_off();
    cluster.run_for(3 * SECOND);
    assert!(!cluster.has_response(request_id));
    cluster.network.release_packets(check_delay);
    cluster.wait_until("the standby has the entry", |cluster| find_standby_entry(cluster, shared) == entry);
    let old_disk = cluster[shared].disk.copy_image();
    cluster.network.isolate_node(shared);
    cluster.wait_for_commit(request_id);

    cluster[shared].replace_disk(old_disk);
    cluster.network.remove_all_rules();
    cluster.network.hold_packets(move |header| header.from == shared && header.kind == Kind::PreVote);
    cluster.run_for(5 * SECOND);
    cluster[first].power_on();
    cluster.network.remove_all_rules();
    assert_eq!(cluster.get_value(SHARD, "key"), Some(3));
}

/// The restored disk has an extra copy from before a split, whose child has since become a voter. The parent's copy is still
/// a learner, and its rollback check gets no answer before that of a standby on its node is complete.
#[test]
fn keep_write_of_child_whose_split_a_learner_beside_a_standby_has_forgotten() {
    let (mut cluster, [leader, follower, third]) =
        Cluster::start_with(0, |settings| settings.replication.standby_delay = 3 * SECOND);
    let [restored, successor, spare] = [follower, leader, leader].map(|node_id| cluster.add_node(node_id));
    cluster.put_values_on_both_sides(1);
    cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(Some(restored)));
    cluster.wait_until("the copy has the rows", |cluster| cluster.has_record(restored, UPPER_KEY));
    cluster.run_for(SECOND);

    // Only the leader witnesses the later states of the disk.
    let partition = cluster
        .network
        .hold_packets(move |header| header.has_endpoint(restored) && !header.has_endpoint(leader));
    cluster.run_for(10 * STEP);
    let old_disk = cluster[restored].disk.copy_image();
    cluster.split_shard();
    for (shard_id, from, to) in [(CHILD, follower, restored), (SHARD, leader, successor)] {
        start_move(&mut cluster, shard_id, from, to);
        wait_for_move(&mut cluster, shard_id, from, to);
    }
    cluster.run_for(SECOND);
    let lag = cluster.network.isolate_replica(CHILD, third);
    cluster.put_value(CHILD, UPPER_KEY, 2);
    cluster[leader].power_off();
    cluster[restored].replace_disk(old_disk);
    let learner_delay = cluster.network.hold_packets(move |header| {
        header.to == restored && header.kind == Kind::Rollback && !header.is_to_standby
    });
    [partition, lag].into_iter().for_each(|rule| cluster.network.remove_rule(rule));
    cluster.run_for(5 * SECOND);

    // The standby's rollback check after a restart has the answers of all three voters.
    let cuts = [successor, follower].map(|node_id| cluster.network.cut_link(node_id, third));
    wait_for_standbys(&mut cluster, vec![restored, spare]);
    let answer_delay =
        cluster.network.hold_packets(move |header| header.from == follower && header.kind == Kind::Rollback);
    cluster[restored].cycle_power();
    cluster.run_for(2 * SECOND);
    cluster.network.remove_rule(answer_delay);
    cluster.run_for(3 * SECOND);
    [learner_delay, cuts[0], cuts[1]].into_iter().for_each(|rule| cluster.network.remove_rule(rule));
    cluster.wait_until("the child exists", |cluster| cluster.find_replica(restored, CHILD).is_some());
    cluster.run_for(SECOND);

    cluster[restored].cycle_power();
    cluster.run_for(5 * SECOND);
    if cluster.find_leader(CHILD).is_none() {
        cluster[leader].power_on();
    }
    assert_eq!(cluster.get_value(CHILD, UPPER_KEY), Some(2));
}

/// The leader commits the promotion of the learner beside a standby, and forgets that it did. Their node is restored to before
/// the proposal. Every answer then lists a learner, and only the change horizons show the promotion.
#[test]
fn use_no_coverage_of_standby_that_is_rolled_back_across_a_promotion_on_its_node() {
    let Outage { mut cluster, leader, follower, standbys: [other, target], .. } =
        start_with_standbys(|settings| {
            (settings.worker_count, settings.replication.standby_delay) = (1, 12 * SECOND)
        });
    cluster[follower].power_off();
    cluster.put_values(SHARD, 5, 2);
    cluster.run_for(6 * SECOND);
    let promotion_delay = cluster.network.hold_packets(move |header| {
        header.from == target && [Kind::AppendResponse, Kind::HeartbeatResponse].contains(&header.kind)
    });
    start_move(&mut cluster, SHARD, follower, target);
    cluster.run_for(3 * SECOND);
    cluster.put_value(SHARD, "key", 3);
    cluster.run_for(3 * SECOND);
    let is_joint = |cluster: &Cluster, node_id| {
        inspect_replica(cluster, node_id)
            .is_some_and(|replica| replica.voter_halves[0] != replica.voter_halves[1])
    };

    // Only the leader witnesses the later states of the disk, and it syncs nothing after the promotion's entry.
    cluster.network.cut_link(other, target);
    let old_disk = cluster[target].disk.copy_image();
    let old_entry = find_standby_entry(&cluster, other);
    cluster.network.remove_rule(promotion_delay);
    cluster.wait_until("the other standby has the entry", |cluster| {
        find_standby_entry(cluster, other) > old_entry
    });
    cluster.network.hold_packets(move |header| header.to == other && header.kind == Kind::StandbyAppend);
    cluster.run_step();
    cluster[leader].conditions.sync_latency = Duration::MAX;
    cluster.wait_until("the leader applies the promotion", |cluster| is_joint(cluster, leader));
    cluster[leader].power_off();
    cluster[leader].conditions.sync_latency = STEP;
    cluster[target].replace_disk(old_disk);
    cluster.network.remove_all_rules();
    cluster[leader].power_on();

    let start = cluster.time;
    // The target was the leader's arbiter. Only the leader gets waivers, so that it asks the standby for its vote.
    cluster.run_for(2 * SECOND);
    let stopped_ids =
        Vec::from_iter(cluster.list_node_ids().into_iter().filter(|&id| cluster[id].is_stopped()));
    stopped_ids.iter().for_each(|&node_id| _ = cluster.send_waiver(leader, node_id).unwrap());
    cluster.run_for(5 * SECOND);
    assert!(
        !cluster
            .list_packets(start, |header| header.to == target && header.is_message(SHARD, Kind::PreVote))
            .is_empty()
    );
    assert_eq!(cluster[target].disk_ids.len(), 1, "no witness detects the rollback");
    let responses = cluster.list_packets(start, |header| {
        header.from == target
            && [Kind::PreVoteResponse, Kind::StandbyResponse]
                .iter()
                .any(|&kind| header.is_message(SHARD, kind))
    });
    assert_eq!(responses.len(), 0);
    assert!(!is_joint(&cluster, leader));
    assert_eq!(cluster.find_replica(leader, SHARD).unwrap().awaited_nodes, [follower]);
    stopped_ids.into_iter().for_each(|node_id| cluster[node_id].power_on());
    assert_eq!(cluster.get_value(SHARD, "key"), Some(3));
    wait_for_move(&mut cluster, SHARD, follower, target);
    cluster.assert_acknowledged_values();
}

/// The append that creates a standby waits for its rollback check. The standby must not take it for a message of the
/// leader's next process, which may lack the replica and then never ends the binding.
#[test]
fn discard_first_append_of_a_leader_that_has_restarted() {
    let Outage { mut cluster, leader, standbys: [_, standby], .. } = start_outage(|_| ());
    let rule =
        cluster.network.hold_packets(move |header| header.to == standby && header.kind == Kind::Rollback);
    let is_append =
        move |header: &Header| header.to == standby && header.is_message(SHARD, Kind::StandbyAppend);
    let start = cluster.time;
    cluster
        .wait_until("the standby is created", |cluster| !cluster.list_packets(start, is_append).is_empty());
    cluster.run_for(20 * MILLISECOND);
    cluster.network.hold_packets(is_append);
    cluster[leader].kill_process();
    cluster[leader].power_on();
    cluster.run_for(1500 * MILLISECOND);
    let start = cluster.time;
    cluster.network.remove_rule(rule);
    cluster.run_for(2 * SECOND);
    let responses = cluster.list_packets(start, |header| {
        header.from == standby && header.is_message(SHARD, Kind::StandbyResponse)
    });
    assert!(responses.is_empty(), "{responses:?}");
    cluster.network.remove_all_rules();
    cluster.put_value(SHARD, "key", 2);
}
