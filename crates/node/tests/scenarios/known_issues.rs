//! Open bugs of nodes. Each test asserts the promised behavior, and is expected to fail.

use zonemeta_protocol::{Location, Mutation, ObjectContent, Reply, RequestBody, ShardRequest};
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

/// journal/write-burst-fills-small-disk.md has the cause.
#[test]
#[should_panic(expected = "a burst of puts stopped node")]
fn known_issue_refuse_burst_of_puts_that_exceeds_the_free_space_of_a_voter() {
    const DISK_BYTES: usize = 32 << 20;
    const LOCATION_COUNT: usize = 4096;
    const BLOB_ID: [u8; 64] = [1; 64];
    let (mut cluster, [.., third]) = Cluster::start_with(0, |settings| {
        (settings.worker_count, settings.shards_per_node) = (2, 4);
        // As the server chooses them for `DISK_BYTES`.
        settings.checkpoint_bytes = 256 << 10;
        settings.min_replay_bytes = 6 * settings.checkpoint_bytes;
        settings.log.segment_bytes = settings.checkpoint_bytes / 6;
        settings.min_free_bytes = None;
    });
    cluster[third].disk.fs.set_capacity(DISK_BYTES as u64);
    cluster.run_for(1500 * MILLISECOND);
    cluster.put_value(SHARD, "key", 1);
    let locations = vec![Location { blob_id: BLOB_ID[..].into(), ..Location::default() }; LOCATION_COUNT];
    let (map, put_count) = (cluster.get_map(), 2 * DISK_BYTES / (LOCATION_COUNT * BLOB_ID.len()));
    for (index, shard) in map.shards.iter().cycle().take(put_count).enumerate() {
        let mut write = cluster.build_put(shard.id, &index.to_string(), 1);
        write.mutation = Mutation::Put(ObjectContent { locations: locations.clone(), ..Default::default() });
        let leader = cluster.wait_for_leader(shard.id);
        cluster.submit_request(leader, shard.id, ShardRequest::Write(write));
    }
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster[third].exit_error, None, "a burst of puts stopped node {third}");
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
