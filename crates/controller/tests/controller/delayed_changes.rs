//! Delayed copies of the cluster changes from before `admin upgrade`.

use zonemeta_protocol::*;

use crate::harness::*;

/// Returns whether a copy of a drain takes effect after a later command, at `cluster_version`.
fn is_delayed_drain_applied(cluster_version: u32) -> bool {
    let mut controller = Controller::new(6);
    let build_request = |mode| {
        PlacementRequest::ChangeCluster(ClusterChange::SetNodeMode { node_ids: vec![NodeId(1)], mode }).into()
    };
    for node_id in (1..=6).map(NodeId) {
        let node = Some(NodeReport { max_version: VERSION_6, ..NodeReport::default() });
        let report = LoadReport { node_id, node, ..LoadReport::default() };
        controller.execute_request(PlacementRequest::Report(report).into()).unwrap();
    }
    controller.execute_request(build_request(NodeMode::Drained)).unwrap();
    controller.execute_request(build_request(NodeMode::Active)).unwrap();
    // The second is a retry after a lost response.
    for _ in 0..2 {
        let request = PlacementRequest::ChangeCluster(ClusterChange::SetVersion(cluster_version));
        controller.execute_request(request.into()).unwrap();
    }
    _ = controller.execute_request(build_request(NodeMode::Drained));
    match controller.execute_request(PlacementRequest::GetStatus { change: None }.into()) {
        Ok(ControlResponse::Placement(PlacementResponse::Status(status))) => {
            status.nodes[0].mode == NodeMode::Drained
        }
        result => panic!("result is {result:?}; expected a status"),
    }
}

#[test]
fn refuse_unconditional_change_after_the_upgrade() {
    assert!(!is_delayed_drain_applied(VERSION_6), "the delayed drain undid a later command");
}

#[test]
#[should_panic(expected = "the delayed drain undid a later command")]
fn known_issue_apply_delayed_cluster_change_before_the_upgrade() {
    assert!(!is_delayed_drain_applied(MIN_WIRE_VERSION), "the delayed drain undid a later command");
}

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
fn ignore_delayed_counted_change_before_the_upgrade() {
    let mut controller = Controller::new(6);
    controller.node_version = MIN_WIRE_VERSION;
    controller.machine.set_term(2);
    let drain = set_node_mode(&mut controller, 1, NodeMode::Drained);
    set_node_mode(&mut controller, 2, NodeMode::Active);
    assert_node_mode(fetch_response(&mut controller, &drain), NodeMode::Active);

    controller.change_leader(6);
    controller.machine.set_term(3);
    assert_eq!(fetch_response(&mut controller, &drain), PlacementResponse::ChangeExpired);

    controller.node_version = VERSION_6;
    assert_eq!(fetch_response(&mut controller, &drain), PlacementResponse::ChangeExpired);
    let stored_count = fetch_response(&mut controller, &PlacementRequest::GetChangeCount);
    assert_eq!(stored_count, PlacementResponse::ChangeCount(0));
}
