//! Open bugs of nodes. Each test asserts the promised behavior, and is expected to fail.

use zonemeta_protocol::{Location, Mutation, ObjectContent, ShardRequest};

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

/// journal/ready-move-target-waits.md has the suspected cause.
#[test]
#[should_panic(expected = "no leader although the move's target was ready")]
fn known_issue_report_restarted_move_target_as_ready_before_it_can_vote() {
    let has_no_leader_after_failure = |&move_ms: &u32| {
        let (mut cluster, [leader, _, source]) = Cluster::start();
        let target = cluster.add_node(source);
        crate::moves::start_move(&mut cluster, SHARD, source, target);
        cluster.run_for(move_ms * MILLISECOND);
        [source, target].into_iter().for_each(|node_id| cluster[node_id].power_off());
        cluster.run_for(500 * MILLISECOND);
        let survey_delay = cluster
            .network
            .hold_packets(move |header| header.kind == Kind::Rollback && header.has_endpoint(target));
        [source, target].into_iter().for_each(|node_id| cluster[node_id].power_on());
        cluster.run_for(2 * SECOND);
        if !cluster.is_ready(source) || !cluster.is_ready(target) {
            return false;
        }
        cluster[leader].power_off();
        cluster.network.remove_rule(survey_delay);
        cluster.run_for(10 * SECOND);
        cluster.find_leader(SHARD).is_none()
    };
    let move_times_ms: Vec<u32> =
        (0..30).chain((30..400).step_by(20)).filter(has_no_leader_after_failure).collect();
    assert!(move_times_ms.is_empty(), "no leader although the move's target was ready: {move_times_ms:?}");
}
