//! The size of the answers to reports, after a burst of changes in a large cluster.

use std::time::Duration;

use zonemeta_controller::ControlMachine;
use zonemeta_protocol::codec::measure_tagged_bytes;
use zonemeta_protocol::*;

use crate::harness::*;

const NODE_COUNT: u16 = 600;
const CHANGE_COUNT: usize = 1248;

fn send_report(controller: &mut Controller, report: LoadReport) -> Directives {
    match controller.execute_request(PlacementRequest::Report(report).into()) {
        Ok(ControlResponse::Placement(PlacementResponse::Directives(directives))) => directives,
        result => panic!("result is {result:?}; expected directives"),
    }
}

fn build_report(node_id: u16, map_version: u64) -> LoadReport {
    let node = Some(NodeReport { map_version, worker_count: 1, ..NodeReport::default() });
    LoadReport { node_id: NodeId(node_id), node, ..LoadReport::default() }
}

/// Node 1 leads the controller. Returns the map before the changes.
fn start_with_changes(cluster_version: u32) -> (Controller, ClusterMap) {
    let (mut controller, map) = (Controller::new(3), build_map(NODE_COUNT));
    controller.machine =
        ControlMachine::new(map.clone(), SigningKey::default(), cluster_version, &[]).unwrap();
    let changed = map.iter_groups().take(CHANGE_COUNT);
    let shards = changed.map(|shard| (ShardDescriptor { generation: 2, ..shard.clone() }, None)).collect();
    send_report(&mut controller, LoadReport { node_id: NodeId(1), shards, ..LoadReport::default() });
    (controller, ClusterMap::clone(&map))
}

#[test]
fn limit_the_bytes_of_deltas_for_all_nodes_together() {
    for (cluster_version, max_bytes) in [(MIN_WIRE_VERSION, 30_000_000), (WIRE_VERSION, 800_000)] {
        let (mut controller, map) = start_with_changes(cluster_version);
        let mut size_bytes = 0;
        for node_id in (2..=NODE_COUNT).cycle().take(5 * usize::from(NODE_COUNT)) {
            controller.now.monotonic = controller.now.monotonic + Duration::from_secs(1) / NODE_COUNT.into();
            let delta = send_report(&mut controller, build_report(node_id, map.version)).map_delta;
            let delta_bytes = delta.as_ref().map_or(0, measure_tagged_bytes);
            assert!(delta_bytes < MAP_PAGE_BYTES + 1000, "delta_bytes is {delta_bytes}");
            size_bytes += delta_bytes;
        }
        assert!((max_bytes / 2..max_bytes).contains(&size_bytes), "size_bytes is {size_bytes}");
    }
}

#[test]
fn send_every_page_to_the_own_node_while_the_budget_is_spent() {
    let (mut controller, mut map) = start_with_changes(WIRE_VERSION);
    let mut answers = (2..=NODE_COUNT).map(|id| send_report(&mut controller, build_report(id, map.version)));
    assert!(answers.any(|answer| answer.map_delta.is_none()));
    while let Some(delta) = send_report(&mut controller, build_report(1, map.version)).map_delta {
        map.apply_delta(delta);
    }
    assert_eq!(map.iter_groups().filter(|group| group.generation == 2).count(), CHANGE_COUNT);
}

#[test]
fn send_only_the_registry_to_a_node_that_has_copied_the_shards() {
    let (mut controller, map) = start_with_changes(WIRE_VERSION);
    let mut report = LoadReport { address: Some("moved:1".into()), ..build_report(2, map.version) };
    let shard_version = send_report(&mut controller, report.clone()).map_version;
    report.node.as_mut().unwrap().shard_version = shard_version;
    let delta = send_report(&mut controller, report).map_delta.unwrap();
    assert_eq!((delta.version, delta.added_nodes.len(), delta.descriptors.len()), (shard_version, 1, 0));
}

#[test]
fn send_the_drained_nodes_only_to_a_node_with_another_list() {
    let mut controller = Controller::new(3);
    let change = ClusterChange::SetNodeMode { node_ids: vec![NodeId(3)], mode: NodeMode::Drained };
    controller.change_cluster(change).unwrap();
    for (known_ids, expected) in [(vec![], (false, vec![NodeId(3)])), (vec![NodeId(3)], (true, vec![]))] {
        let node_list_digest = Some(Directives::compute_list_digest(&known_ids, &[]));
        let answer = send_report(&mut controller, LoadReport { node_list_digest, ..build_report(2, 1) });
        assert_eq!((answer.omits_lists, answer.drained_nodes), expected);
    }
}
