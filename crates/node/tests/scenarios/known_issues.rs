//! Open bugs of nodes. Each test asserts the promised behavior, and is expected to fail.

use zonemeta_protocol::Directives;

use crate::harness::*;
use crate::standbys::{Outage, list_standbys, start_outage};

#[test]
#[should_panic(expected = "a standby votes on the decommissioning node")]
fn known_issue_accept_standby_on_decommissioning_node_that_restarted_without_controller() {
    let Outage { mut cluster, follower, .. } = start_outage(|settings| {
        (settings.worker_count, settings.replication.standby_delay) = (1, 9 * SECOND)
    });
    // This shard prefers the second candidate.
    let decommissioning = cluster.add_node(follower);
    cluster.send_directives(decommissioning, Directives { is_drained: true, ..Directives::default() });
    cluster.run_for(SECOND);
    cluster.is_controller_silent = true;
    cluster[decommissioning].cycle_power();
    cluster.wait_until("the standbys vote", |cluster| !list_standbys(cluster).is_empty());
    assert!(
        !list_standbys(&cluster).contains(&decommissioning),
        "a standby votes on the decommissioning node"
    );
}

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
