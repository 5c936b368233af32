//! Safety rule 5: a vote request leaves before the candidate's own vote is synced.

use std::time::Duration;

use zonemeta_protocol::NodeId;

use crate::catch_up::restart_after_missed_writes;
use crate::harness::*;

/// Returns in the step in which `third` sends its vote to `successor`, whose own vote is not synced.
fn campaign_with_hung_sync(cluster: &mut Cluster, [leader, successor, _]: [NodeId; 3]) {
    cluster.put_value(SHARD, "key", 1);
    cluster.run_for(300 * MILLISECOND);
    cluster[leader].power_off();
    cluster.wait_for_message(SHARD, Kind::PreVoteResponse);
    cluster[successor].conditions.sync_latency = Duration::MAX;
    let start = cluster.time;
    cluster.wait_for_message(SHARD, Kind::VoteResponse);
    let votes = cluster.list_packets(start, |header| header.is_message(SHARD, Kind::VoteResponse));
    assert!(votes.iter().all(|header| header.to == successor), "{votes:?}");
}

/// Raft's leader appends an entry at once, so this detects a leader that does not serve yet.
fn has_sent_append(cluster: &Cluster, node_id: NodeId, start: Duration) -> bool {
    let is_append = |header: &Header| header.from == node_id && header.is_message(SHARD, Kind::Append);
    !cluster.list_packets(start, is_append).is_empty()
}

#[test]
fn rule_5_elects_no_candidate_before_its_own_vote_is_synced() {
    let (mut cluster, nodes @ [leader, successor, _]) = Cluster::start();
    let (start, term) = (cluster.time, cluster.get_term(leader));
    // No later campaign replaces this one.
    cluster.network.hold_packets(move |header| header.from != successor && header.kind == Kind::PreVote);
    campaign_with_hung_sync(&mut cluster, nodes);
    cluster.run_for(SECOND);
    assert!(!has_sent_append(&cluster, successor, start), "the candidate leads without a synced vote");
    // The vote that arrived meanwhile suffices.
    cluster.network.hold_messages(SHARD, Kind::VoteResponse);
    cluster[successor].conditions.sync_latency = STEP;
    assert_eq!(cluster.wait_for_leader(SHARD), successor);
    assert_eq!(cluster.get_term(successor), term + 1);
    cluster.assert_acknowledged_values();
}

#[test]
fn rule_5_lets_candidate_that_lost_its_vote_in_crash_lead_each_term_once() {
    let (mut cluster, nodes @ [leader, successor, third]) = Cluster::start();
    cluster.is_waiving_nodes = true;
    let (start, term) = (cluster.time, cluster.get_term(leader));
    cluster.network.hold_packets(move |header| header.from == third && header.kind == Kind::PreVote);
    let votes = cluster.network.copy_packets(|header| {
        header.is_message(SHARD, Kind::PreVoteResponse) || header.is_message(SHARD, Kind::VoteResponse)
    });
    campaign_with_hung_sync(&mut cluster, nodes);
    cluster.run_for(20 * MILLISECOND);
    cluster[successor].power_off();
    let has_led = has_sent_append(&cluster, successor, start);
    cluster[successor].conditions.sync_latency = STEP;
    cluster[successor].power_on();
    cluster.wait_until("the candidate restarts", |cluster| cluster.find_replica(successor, SHARD).is_some());
    assert_eq!([successor, third].map(|node_id| cluster.get_term(node_id)), [term, term + 1]);
    assert!(!has_led, "the candidate led a term that it has forgotten");
    // The responses to the forgotten campaign arrive again during the next one.
    cluster.wait_for_message(SHARD, Kind::PreVote);
    cluster.network.release_packets(votes);
    cluster.put_value(SHARD, "key", 2);
    cluster[leader].power_on();
    cluster.assert_recovery();
    cluster.assert_disk_counts(None);
}

#[test]
fn rule_5_requests_no_vote_before_log_of_installed_snapshot_is_synced() {
    let (mut cluster, [leader, successor, _]) = Cluster::start_with(0, force_snapshots);
    restart_after_missed_writes(&mut cluster, successor);
    cluster.wait_for_message(SHARD, Kind::SnapshotChunk);
    cluster[successor].conditions.sync_latency = Duration::MAX;
    cluster.wait_for_message(SHARD, Kind::SnapshotEnd);
    // A replica with an unsynced write campaigns only if it has heard from a leader since.
    cluster.wait_for_message(SHARD, Kind::Heartbeat);
    cluster.run_for(10 * MILLISECOND);
    cluster[leader].power_off();
    let start = cluster.time;
    let is_request =
        move |header: &Header| header.from == successor && header.is_message(SHARD, Kind::PreVote);
    cluster.run_for(700 * MILLISECOND);
    assert!(cluster.list_packets(start, is_request).is_empty(), "a request describes an unsynced log");
    cluster[successor].conditions.sync_latency = STEP;
    cluster.run_for(10 * MILLISECOND);
    assert!(!cluster.list_packets(start, is_request).is_empty(), "the successor has not campaigned");
    cluster[leader].power_on();
    cluster.assert_recovery();
}
