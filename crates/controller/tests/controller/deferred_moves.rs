//! The status while the planner defers balancing. `admin plan --wait` ends on statuses without planned changes.

use zonemeta_protocol::*;

use crate::harness::*;

fn send_request(controller: &mut Controller, request: PlacementRequest) -> PlacementResponse {
    match controller.execute_request(request.into()) {
        Ok(ControlResponse::Placement(response)) => response,
        result => panic!("result is {result:?}; expected a placement response"),
    }
}

/// Ticks once, and reports for nodes 1 to `node_count`. Returns the numbers of directed and of planned changes.
fn run_second(controller: &mut Controller, node_count: u16, read_rate: u32) -> (usize, usize) {
    controller.run_ticks(1);
    let load = Some(ShardLoad { read_rate, are_voters_caught_up: true, ..ShardLoad::default() });
    let node = Some(NodeReport { map_version: 100, worker_count: 1, ..NodeReport::default() });
    let (map, mut directed_count) = (build_map(3), 0);
    for node_id in (1..=node_count).map(NodeId) {
        let shards = map.iter_groups().filter(|shard| shard.nodes[0] == node_id);
        let shards = shards.map(|shard| (shard.clone(), load)).collect();
        let report = LoadReport { node_id, node, shards, ..LoadReport::default() };
        match send_request(controller, PlacementRequest::Report(report)) {
            PlacementResponse::Directives(directives) => directed_count += directives.reconfigurations.len(),
            response => panic!("response is {response:?}; expected directives"),
        }
    }
    match send_request(controller, PlacementRequest::GetStatus { change: None }) {
        PlacementResponse::Status(status) => (directed_count, status.planned_changes.len()),
        response => panic!("response is {response:?}; expected a status"),
    }
}

/// Registers nodes 4 to `node_count` in a balanced cluster of three.
fn start_with_added_nodes(node_count: u16) -> Controller {
    let mut controller = Controller::new(3);
    for second in 0..15 {
        assert_eq!(run_second(&mut controller, 3, 0), (0, 0), "second {second}");
    }
    let change = ClusterChange::AddNodes(build_map(node_count).nodes[3..].to_vec());
    controller.change_cluster(change).unwrap();
    controller
}

#[track_caller]
fn assert_planned_until_directed(counts: impl Iterator<Item = (usize, usize)>) {
    let counts = Vec::from_iter(counts);
    let delay_s =
        counts.iter().position(|&(directed_count, _)| directed_count > 0).expect("a move is directed");
    assert!(delay_s > 10, "delay_s is {delay_s}; expected the planner to defer the moves");
    assert!(counts[..delay_s].iter().all(|&(_, planned_count)| planned_count > 0), "counts are {counts:?}");
}

#[test]
fn show_moves_to_added_nodes_while_load_fluctuates() {
    let mut controller = start_with_added_nodes(6);
    run_second(&mut controller, 3, 50);
    assert_planned_until_directed((0..100).map(|second| run_second(&mut controller, 6, second % 2 * 50)));
}

#[test]
fn show_moves_while_most_nodes_of_a_zone_have_just_started() {
    let mut controller = start_with_added_nodes(9);
    (0..10).for_each(|_| _ = run_second(&mut controller, 3, 0));
    assert_planned_until_directed((0..40).map(|_| run_second(&mut controller, 9, 0)));
}
