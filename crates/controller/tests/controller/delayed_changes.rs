//! Delayed copies of the cluster changes from before `admin upgrade`.

use zonemeta_protocol::*;

use crate::harness::*;

fn fetch_response(controller: &mut Controller, request: &PlacementRequest) -> PlacementResponse {
    match controller.execute_request(request.clone().into()) {
        Ok(ControlResponse::Placement(response)) => response,
        result => panic!("result is {result:?}; expected a placement response"),
    }
}

/// Executes the change, and returns its request.
fn set_node_mode(controller: &mut Controller, token: u64, mode: NodeMode) -> PlacementRequest {
    let response = fetch_response(controller, &PlacementRequest::GetChangeCount);
    let PlacementResponse::ChangeCount(change_count) = response else { panic!("response is {response:?}") };
    let change = ClusterChange::SetNodeMode { node_ids: vec![NodeId(1)], mode };
    let request = PlacementRequest::ChangeClusterOnce { change_count, token, change };
    assert_node_mode(fetch_response(controller, &request), mode);
    request
}

#[track_caller]
fn assert_node_mode(response: PlacementResponse, expected_mode: NodeMode) {
    let PlacementResponse::Status(status) = response else { panic!("response is {response:?}") };
    assert_eq!(status.nodes[0].mode, expected_mode);
}

#[test]
fn ignore_delayed_change_also_under_a_new_leader() {
    let mut controller = Controller::new(6);
    let drain = set_node_mode(&mut controller, 1, NodeMode::Drained);
    set_node_mode(&mut controller, 2, NodeMode::Active);
    assert_node_mode(fetch_response(&mut controller, &drain), NodeMode::Active);

    controller.change_leader(6);
    assert_node_mode(fetch_response(&mut controller, &drain), NodeMode::Active);
}
