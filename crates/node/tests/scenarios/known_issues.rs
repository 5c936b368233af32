//! Open bugs of nodes. Each test asserts the promised behavior, and is expected to fail.

use zonemeta_protocol::{Reply, RequestBody};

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

/// Release 0.2.0 sends `WaiveNode`, which names no outage. journal/delayed-waiver.md has the cause.
#[test]
#[should_panic(expected = "the delayed waiver ended the wait of a later outage")]
fn known_issue_apply_delayed_unconditional_waiver_to_later_outage() {
    let (mut cluster, [first, second, waived]) = Cluster::start();
    let send_waivers = |cluster: &mut Cluster| {
        [first, second]
            .map(|node_id| cluster.call_worker(node_id, RequestBody::WaiveNode { node_id: waived }))
    };
    cluster[waived].power_off();
    cluster.run_for(SECOND);
    assert_eq!(send_waivers(&mut cluster), [Ok(Reply::Done), Ok(Reply::Done)]);
    cluster[waived].power_on();
    cluster.assert_recovery();

    // Only `waived` keeps the put.
    let old_disk = cluster[first].disk.copy_image();
    cluster.network.hold_packets(move |header| header.to == second && header.kind == Kind::Append);
    cluster.put_value(SHARD, "key", 1);
    cluster[waived].power_off();
    cluster[first].replace_disk(old_disk);
    cluster[second].cycle_power();
    cluster.network.remove_all_rules();
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.find_leader(SHARD), None);
    _ = send_waivers(&mut cluster);
    cluster.run_for(10 * SECOND);
    assert!(cluster.find_leader(SHARD).is_none(), "the delayed waiver ended the wait of a later outage");
}
