//! Open bugs of nodes. Each test asserts the promised behavior, and is expected to fail.

use zonemeta_protocol::{Reply, RequestBody};
use zonemeta_replication::row_keys;
use zonemeta_storage::FileSystem;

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

/// journal/unread-damage-removes-last-copy.md has the cause.
#[test]
#[should_panic(expected = "the last intact copy was removed")]
fn known_issue_remove_abandoned_data_while_both_sources_have_unread_damage() {
    let (mut cluster, [first, second, third]) = Cluster::start_with(0, force_snapshots);
    cluster.put_values(SHARD, 30, 1);
    let span = row_keys::iter_position_spans(&cluster.read_descriptor(SHARD).range).last().unwrap();
    cluster.network.hold_messages(SHARD, Kind::SnapshotChunk);
    let disk = cluster[third].get_node().unwrap().disk.clone();
    let abandoned_directory = disk.get_disk_directory();
    let has_abandoned_data = |cluster: &Cluster| {
        let names = cluster[third].disk.fs.list_directory("/data".as_ref()).unwrap();
        names.iter().any(|name| abandoned_directory.ends_with(name))
    };
    disk.abandon().unwrap();
    cluster[third].cycle_power();
    cluster.run_for(8 * SECOND);
    assert!(has_abandoned_data(&cluster));
    // No read finds the damage before the disk is full. Otherwise the data would stay.
    for node_id in [first, second] {
        cluster[node_id].disk.engines.borrow().values().for_each(|engine| engine.damage_span(span.clone()));
    }
    cluster[third].disk.fs.set_capacity(32 << 20);
    cluster.run_for(10 * SECOND);
    assert!(has_abandoned_data(&cluster), "the last intact copy was removed");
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
