//! A node that is about to stop hands over its leaders.

use zonemeta_protocol::{
    ControlRequest, NodeId, Operation, RequestBody, SUPPORTED_VERSIONS, ShardId, ShardRequest,
};
use zonemeta_replication::row_keys;

use crate::harness::*;

pub fn is_drained(cluster: &Cluster, node_id: NodeId) -> bool {
    cluster[node_id].get_node().unwrap().workers.iter().all(|worker| worker.get_statistics().is_drained)
}

#[test]
fn stop_drained_node_without_failing_or_delaying_writes() {
    let (mut cluster, [stopping, ..]) = Cluster::start_with(0, |settings| settings.shards_per_node = 4);
    let (start, election_count) = (cluster.time, cluster.count_elections());
    cluster[stopping].start_drain();
    let drain_latency = cluster.write_until(5 * MILLISECOND, |cluster| is_drained(cluster, stopping));
    assert_eq!(cluster.count_leaders(stopping), 0);
    assert_eq!(cluster.count_elections() - election_count, cluster.count_preferred_leaders(stopping) as u64);
    cluster[stopping].power_off();
    let max_latency = drain_latency.max(cluster.write_for(20 * MILLISECOND, SECOND));
    assert!(max_latency < 50 * MILLISECOND, "a write took {max_latency:?}");
    assert!(cluster.list_packets(start, |header| header.kind == Kind::PreVote).is_empty());
    cluster.assert_acknowledged_values();
}

/// The counters of a stopping node end before their next scrape, and its transfers would count as unplanned elections.
#[test]
fn count_transfers_on_the_nodes_that_win_them() {
    let (mut cluster, [stopping, successor, third]) =
        Cluster::start_with(0, |settings| settings.shards_per_node = 4);
    let count_unplanned_elections = |cluster: &Cluster, node_ids: &[NodeId]| {
        cluster.sum_statistic(node_ids, |statistics| statistics.election_count) as i64
            - cluster.sum_statistic(node_ids, |statistics| statistics.transfer_count) as i64
    };
    let initial_count = count_unplanned_elections(&cluster, &[successor, third]);
    cluster[stopping].start_drain();
    cluster.write_until(5 * MILLISECOND, |cluster| is_drained(cluster, stopping));
    assert_eq!(count_unplanned_elections(&cluster, &[successor, third]), initial_count);

    cluster[stopping].cycle_power();
    cluster.wait_until("the leaders return", |c| {
        c.count_leaders(stopping) == c.count_preferred_leaders(stopping)
    });
    let leader_count = cluster.count_leaders(stopping) as i64;
    cluster[stopping].power_off();
    cluster.run_for(2 * SECOND);
    assert_eq!(count_unplanned_elections(&cluster, &[successor, third]), initial_count + leader_count);
}

#[test]
fn move_no_leader_to_draining_node() {
    let (mut cluster, [leader, successor, third]) =
        Cluster::start_with(0, |settings| settings.shards_per_node = 4);
    cluster[successor].start_drain();
    cluster.wait_until("the node is drained", |cluster| is_drained(cluster, successor));
    cluster
        .assert_throughout(5 * SECOND, "no leader returns", |cluster| cluster.count_leaders(successor) == 0);
    cluster[leader].power_off();
    cluster.assert_throughout(2 * SECOND, "no leader fails over", |cluster| {
        cluster.count_leaders(successor) == 0
    });
    assert_eq!(cluster.count_leaders(third), cluster.get_map().iter_groups().count());
}

#[test]
fn finish_drain_when_all_nodes_drain() {
    let (mut cluster, _) = Cluster::start_with(0, |settings| settings.shards_per_node = 4);
    NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].start_drain());
    let start = cluster.time;
    cluster.write_until(5 * MILLISECOND, |cluster| NODE_IDS.iter().all(|&id| is_drained(cluster, id)));
    assert!(cluster.time - start < 500 * MILLISECOND);
    let terms = cluster.list_served_terms();
    cluster.write_for(20 * MILLISECOND, 2 * SECOND);
    assert_eq!(cluster.list_served_terms(), terms);
}

#[test]
fn report_damaged_voter_until_its_repair() {
    for version in SUPPORTED_VERSIONS {
        let (mut cluster, [.., third]) =
            Cluster::start_with(0, |settings| settings.initial_cluster_version = version);
        cluster.put_values(SHARD, 5, 1);
        let rule = cluster.network.hold_messages(SHARD, Kind::RowResponse);
        let span = row_keys::iter_position_spans(&cluster.read_descriptor(SHARD).range).next().unwrap();
        cluster[third].disk.engines.borrow().values().for_each(|engine| engine.damage_span(span.clone()));
        let report = Operation::from(ControlRequest::ReportDamage { node_id: third, shard_ids: vec![SHARD] });
        let is_reporting = |cluster: &mut Cluster| {
            cluster.run_for(3 * SECOND);
            cluster[third].operations.clear();
            cluster.run_for(2 * SECOND);
            cluster[third].operations.contains(&report)
        };
        assert!(is_reporting(&mut cluster), "version is {version}");
        cluster.network.remove_rule(rule);
        assert!(!is_reporting(&mut cluster));
    }
}

#[test]
fn relay_damage_report() {
    for version in SUPPORTED_VERSIONS {
        let (mut cluster, _) = Cluster::start_with(0, |settings| settings.initial_cluster_version = version);
        let leader = cluster.find_leader(ShardId::CONTROLLER).unwrap();
        let node_id = NODE_IDS.into_iter().find(|&node_id| node_id != leader).unwrap();
        let request = ShardRequest::Control(ControlRequest::ReportDamage { node_id, shard_ids: vec![SHARD] });
        let result = cluster.call_worker(node_id, RequestBody::Relay(ShardId::CONTROLLER, request.into()));
        assert!(result.is_ok(), "result is {result:?}");
    }
}

#[test]
#[should_panic(expected = "exceeds the default timeout")]
fn known_issue_exceed_default_timeout_during_drain_when_every_sync_takes_700_ms() {
    let (mut cluster, [stopping, ..]) = Cluster::start_with(0, |settings| settings.shards_per_node = 4);
    NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].conditions.sync_latency = 700 * MILLISECOND);
    cluster.write_for(20 * MILLISECOND, 3 * SECOND);
    cluster[stopping].start_drain();
    let max_latency = cluster.write_until(20 * MILLISECOND, |cluster| is_drained(cluster, stopping));
    assert!(max_latency < 5 * SECOND, "max_latency={max_latency:?} exceeds the default timeout");
}
