//! Elections of a shard that has one live voter, two standbys and slow disks.

use std::time::Duration;

use zonemeta_protocol::ShardChange;

use crate::harness::*;
use crate::standbys::{Outage, start_with_standbys};

const SYNC_LATENCY: Duration = Duration::from_millis(700);

#[test]
fn keep_leader_whose_learner_copies_an_entry_from_a_standby() {
    let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(|_| ());
    cluster.reconfigure_shard(SHARD, ShardChange::SetExtraCopy(Some(standbys[1])));
    cluster.wait_until("the learner has the rows", |cluster| cluster.get_applied_index(standbys[1]) > 0);
    cluster[follower].power_off();
    cluster.put_value(SHARD, "key", 1);
    for node_id in [leader, standbys[0], standbys[1]] {
        cluster[node_id].conditions.sync_latency = SYNC_LATENCY;
    }
    // The learner copies the entry that it lacks from a standby.
    let (term, rule) = (cluster.get_term(leader), cluster.network.hold_messages(SHARD, Kind::Append));
    cluster.put_value(SHARD, "key", 2);
    cluster[leader].conditions.is_paused = true;
    cluster.run_for(2 * SECOND);
    cluster.network.remove_rule(rule);
    cluster[leader].conditions.is_paused = false;
    cluster.assert_throughout(5 * SYNC_LATENCY, "the term stays", |cluster| cluster.get_term(leader) == term);
    assert_eq!(cluster.get_value(SHARD, "key"), Some(2));
}

#[test]
fn campaign_without_delay_after_a_standby_has_deposed_the_only_live_voter() {
    let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(|_| ());
    cluster.put_value(SHARD, "key", 2);
    // The standbys enter the term of the follower, and receive none of its entries.
    let term = cluster.get_term(leader);
    cluster.network.hold_packets(move |header| header.from == follower && header.kind == Kind::StandbyAppend);
    let rule = cluster.network.isolate_replica(SHARD, leader);
    cluster[leader].conditions.is_paused = true;
    cluster.wait_for_message(SHARD, Kind::VoteResponse);
    cluster[follower].power_off();
    cluster[leader].conditions.is_paused = false;
    cluster.run_for(2 * SECOND);
    for node_id in [leader, standbys[0], standbys[1]] {
        cluster[node_id].conditions.sync_latency = SYNC_LATENCY;
    }
    cluster.network.remove_rule(rule);
    cluster.wait_until("the leader is deposed", |cluster| cluster.get_term(leader) > term);
    let election_time = cluster.wait_until("the voter serves again", |cluster| {
        cluster.find_replica(leader, SHARD).is_some_and(|status| status.is_serving)
    });
    // The syncs of the new term, the vote and the first entry can wait behind an earlier one.
    assert!(election_time < 5 * SYNC_LATENCY, "election_time={election_time:?}");
    assert_eq!(cluster.get_value(SHARD, "key"), Some(2));
}

#[test]
fn grant_pre_vote_of_standby_while_entries_of_another_shard_are_unsynced() {
    let Outage { mut cluster, leader, follower, standbys, .. } =
        start_with_standbys(|settings| settings.worker_count = 1);
    let other_shard_id = cluster.get_map().shards[1].id;
    let rule = cluster.network.hold_messages(SHARD, Kind::PreVote);
    cluster[leader].power_off();
    cluster.put_value(other_shard_id, "key", 1);
    cluster.wait_for_message(SHARD, Kind::PreVote);
    standbys.into_iter().for_each(|node_id| cluster[node_id].conditions.sync_latency = SYNC_LATENCY);
    cluster.submit_put(follower, other_shard_id, "key", 2);
    cluster.run_for(50 * MILLISECOND);
    let term = cluster.get_term(follower);
    cluster.network.release_packets(rule);
    let pre_vote_time =
        cluster.wait_until("the voter is a candidate", |cluster| cluster.get_term(follower) > term);
    assert!(pre_vote_time < SYNC_LATENCY / 4, "pre_vote_time={pre_vote_time:?}");
}

#[test]
fn count_votes_of_standbys_whose_syncs_outlast_the_campaign_timeout() {
    let Outage { mut cluster, leader, follower, standbys, .. } = start_with_standbys(|_| ());
    let term = cluster.get_term(leader);
    let rule = cluster.network.hold_messages(SHARD, Kind::Vote);
    cluster[leader].power_off();
    cluster.wait_for_message(SHARD, Kind::Vote);
    standbys.into_iter().for_each(|node_id| cluster[node_id].conditions.sync_latency = SYNC_LATENCY);
    cluster.network.release_packets(rule);
    cluster.network.remove_rule(rule);
    cluster.wait_for_failover(SHARD, leader);
    assert_eq!(cluster.get_term(follower), term + 1);
}
