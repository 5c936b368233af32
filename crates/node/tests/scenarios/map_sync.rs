//! Map changes that spread from node to node.

use std::sync::Arc;

use zonemeta_node::Exchange;
use zonemeta_protocol::{
    ClusterMap, ControlRequest, Directives, FailureDomains, MapDelta, MapSync, NodeId, NodeReport, Operation,
    PlacementRequest, Position, PositionRange, Rejection, RequestBody, ShardDescriptor, ShardId,
    ShardRequest,
};

use crate::harness::*;

const SOURCE: NodeId = NODE_IDS[0];
const READER: NodeId = NODE_IDS[1];
const PAGE_COUNT: u64 = 4;
const SHARDS_PER_PAGE: u64 = 20;

fn get_map(cluster: &Cluster, node_id: NodeId) -> Arc<ClusterMap> {
    cluster[node_id].get_node().unwrap().map.get_map()
}

/// Returns a child of the last shard, with boundaries of 1,000 bytes, that no node has a replica of.
fn build_child(map: &ClusterMap, index: u64) -> ShardDescriptor {
    let parent = map.shards.last().unwrap();
    let build_start = |index: u64| {
        Position([&parent.range.start.0[..], &[0xff; 8], &index.to_be_bytes(), &[1; 1000]].concat().into())
    };
    let next_id = (index + 1 < PAGE_COUNT * SHARDS_PER_PAGE).then_some(ShardId(1001 + index));
    let end = next_id.map_or(parent.range.end.clone(), |_| build_start(index + 1));
    let range = PositionRange { start: build_start(index), end };
    let nodes = [7, 8, 9].map(NodeId).to_vec();
    ShardDescriptor { id: ShardId(1000 + index), generation: 1, range, next_id, nodes, ..Default::default() }
}

/// Gives [`SOURCE`] several pages, and returns an answer without any for the other nodes.
fn start_with_pages_on_one_node() -> (Cluster, Directives) {
    let (mut cluster, _) = Cluster::start();
    let map = cluster.get_map();
    let map_version = map.version + PAGE_COUNT * SHARDS_PER_PAGE;
    let answer = Directives { map_version, failure_domain_version: map_version, ..Directives::default() };
    let mut failure_domains = FailureDomains::default();
    failure_domains.insert_change(map_version, SOURCE, Some("rack".into()));
    for end in (1..=PAGE_COUNT).map(|page| page * SHARDS_PER_PAGE) {
        let descriptors = (end - SHARDS_PER_PAGE..end).map(|index| build_child(&map, index)).collect();
        let map_delta = Some(MapDelta { version: map.version + end, descriptors, ..MapDelta::default() });
        let failure_domains = Some(failure_domains.clone());
        cluster.send_directives(SOURCE, Directives { map_delta, failure_domains, ..answer.clone() });
        cluster.run_for(SECOND / 5);
    }
    assert_eq!(
        get_map(&cluster, SOURCE).shards.len(),
        map.shards.len() + (PAGE_COUNT * SHARDS_PER_PAGE) as usize
    );
    NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].conditions.are_exchanges_held = true);
    (cluster, answer)
}

#[test]
fn pass_changes_from_node_to_node_after_their_first_source_has_failed() {
    let (mut cluster, answer) = start_with_pages_on_one_node();
    let expected = get_map(&cluster, SOURCE);
    for node_id in [READER, NODE_IDS[2]] {
        cluster.send_directives(node_id, answer.clone());
        cluster.run_node_calls(SECOND);
        assert!(get_map(&cluster, node_id) == expected, "the map of node {node_id} differs");
        cluster[SOURCE].power_off();
    }
}

#[test]
fn stop_asking_for_missing_changes_while_the_controller_is_silent() {
    let (mut cluster, answer) = start_with_pages_on_one_node();
    cluster[SOURCE].power_off();
    cluster.run_for(SECOND);
    cluster.send_directives(READER, answer);
    let count_syncs = |cluster: &mut Cluster| {
        cluster[READER].operations.clear();
        cluster.run_node_calls(3 * SECOND);
        format!("{:?}", cluster[READER].operations).matches("SyncMap").count()
    };
    assert_eq!([count_syncs(&mut cluster), count_syncs(&mut cluster)], [8, 0]);
}

#[test]
fn serve_two_readers_at_a_time() {
    let (mut cluster, _) = start_with_pages_on_one_node();
    let after_version = get_map(&cluster, READER).version;
    let request_page = |cluster: &mut Cluster, id| {
        let sync = MapSync { node_id: NodeId(id), after_version, ..MapSync::default() };
        cluster.call_worker(SOURCE, RequestBody::SyncMap(Box::new(sync))).err()
    };
    let rejection = Some(Rejection::Overloaded { retry_after_ms: 0 });
    assert_eq!([2, 3, 4, 2].map(|id| request_page(&mut cluster, id)), [None, None, rejection, None]);
    cluster.run_for(SECOND);
    assert_eq!(request_page(&mut cluster, 4), None);
}

fn find_node_report(operation: &Operation) -> Option<NodeReport> {
    let Operation::CallShard { request, .. } = operation else { return None };
    let ShardRequest::Control(ControlRequest::Placement(request)) = &**request else { return None };
    if let PlacementRequest::Report(report) = &**request { report.node } else { None }
}

/// Returns an answer without changes, the one with the last change, and the map of [`SOURCE`].
fn start_with_lost_pages() -> (Cluster, Directives, Directives, Arc<ClusterMap>) {
    let (mut cluster, answer) = start_with_pages_on_one_node();
    // A change to the registry makes the node store its map.
    let map_version = answer.map_version + 1;
    let mut added = get_map(&cluster, SOURCE).nodes[0].clone();
    (added.id, added.address) = (NodeId(7), "node-7:1".into());
    let delta = MapDelta { version: map_version, added_nodes: vec![added], ..MapDelta::default() };
    let answer = Directives { map_version, ..Directives::default() };
    let last_answer = Directives { map_delta: Some(delta), ..answer.clone() };
    cluster.send_directives(SOURCE, last_answer.clone());
    cluster.run_for(SECOND);
    let expected = get_map(&cluster, SOURCE);
    cluster[SOURCE].cycle_power();
    cluster.run_for(2 * SECOND);
    (cluster, answer, last_answer, expected)
}

#[test]
fn copy_the_shards_from_a_node_that_has_lost_the_pages() {
    let (mut cluster, answer, last_answer, expected) = start_with_lost_pages();
    let map_version = answer.map_version;
    for _ in 0..4 {
        [SOURCE, READER].into_iter().for_each(|node_id| cluster.send_directives(node_id, answer.clone()));
        cluster.run_node_calls(SECOND);
    }
    cluster.finish_exchange(READER, Exchange::LoadReport, None);
    cluster.run_for(2 * SECOND);
    let report = cluster[READER].operations.iter().rev().find_map(find_node_report).unwrap();
    assert!(report.map_version < map_version && report.shard_version == map_version, "{report:?}");
    cluster.send_directives(READER, last_answer);
    cluster.run_for(SECOND);
    let map = get_map(&cluster, READER);
    assert!((map.version, &map.nodes, &map.shards) == (expected.version, &expected.nodes, &expected.shards));
}

#[test]
fn continue_copy_of_shards_beside_pages_from_the_controller() {
    let (mut cluster, answer, _, expected) = start_with_lost_pages();
    let map = get_map(&cluster, READER);
    cluster.send_directives(SOURCE, answer.clone());
    // A page with one change arrives between any two answers of peers. These pages cover half of the shards.
    for index in 0..PAGE_COUNT * SHARDS_PER_PAGE / 2 {
        let (version, descriptors) = (map.version + index + 1, vec![build_child(&map, index)]);
        let map_delta = Some(MapDelta { version, descriptors, ..MapDelta::default() });
        cluster.send_directives(READER, Directives { map_delta, ..answer.clone() });
        cluster.run_for(SECOND / 10);
        cluster.run_node_calls(SECOND / 1_000_000);
    }
    let shards = &get_map(&cluster, READER).shards;
    assert!(
        *shards == expected.shards,
        "shard count is {}; expected {}",
        shards.len(),
        expected.shards.len()
    );
}
