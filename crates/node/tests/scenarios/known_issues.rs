//! Open bugs of nodes. Each test asserts the promised behavior, and is expected to fail.

use crate::harness::*;

#[test]
#[should_panic(expected = "a node that hears no peer is ready")]
fn known_issue_report_added_node_that_hears_no_peer_as_ready_before_its_first_move() {
    let (mut cluster, [.., third]) = Cluster::start();
    let added = cluster.add_node(third);
    cluster
        .network
        .hold_packets(move |header| header.kind == Kind::NodeHeartbeat && header.has_endpoint(added));
    // `add_node` waits for readiness, so the node joins again, now without heartbeats.
    cluster[added].wipe_disk();
    cluster.run_for(30 * SECOND);
    assert!(!cluster.is_ready(added), "a node that hears no peer is ready");
}
