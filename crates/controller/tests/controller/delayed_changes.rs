//! Copies of the unconditional cluster changes that 0.2.0 sends.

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
