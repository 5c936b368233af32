//! A follower whose engine is behind slows its leader, but cannot stop it. A congested path gets fewer frames.

mod queues;

use zonemeta_protocol::{
    Location, Mutation, NodeId, ObjectContent, Rejection, ShardId, ShardRequest, WriteRequest,
};
use zonemeta_storage::memory::EngineFaults;

use crate::harness::*;

const WRITE_COUNT: usize = 2000;

/// Returns how many writes of one burst the leader admits while `follower` has `write_pressure`.
fn count_admitted_writes(
    cluster: &mut Cluster,
    [leader, follower]: [NodeId; 2],
    write_pressure: f64,
) -> usize {
    cluster[follower].disk.set_engine_faults(EngineFaults { write_pressure, ..Default::default() });
    cluster.run_for(300 * MILLISECOND);
    let writes: Vec<u64> =
        (0..WRITE_COUNT).map(|index| cluster.submit_put(leader, SHARD, &format!("{index}"), 1)).collect();
    let is_admitted = |&write: &u64| match cluster.wait_for_response(write) {
        Ok(_) => true,
        Err(Rejection::Overloaded { .. }) => false,
        Err(rejection) => panic!("write {write} got {rejection:?}"),
    };
    writes.into_iter().filter(is_admitted).count()
}

#[test]
fn slow_leader_until_follower_falls_behind() {
    let (mut cluster, [leader, _, follower]) = Cluster::start();
    let counts = [0.4, 0.7, 0.8, 1.1, 1.3, 0.0]
        .map(|write_pressure| count_admitted_writes(&mut cluster, [leader, follower], write_pressure));
    let [unpaced, paced, capped, stopped, dropping, recovered] = counts;
    assert_eq!([unpaced, dropping, recovered], [WRITE_COUNT; 3]);
    assert!(WRITE_COUNT > paced && paced > capped && capped == stopped && stopped > 0, "{counts:?}");
    cluster.assert_recovery();
}

#[test]
fn slow_leader_by_repairing_follower_only_while_commits_need_it() {
    let (mut cluster, [leader, second, third]) = Cluster::start_with(0, |settings| {
        force_snapshots(settings);
        settings.replication.repair_bytes_per_second = 4 << 10;
    });
    cluster[third].power_off();
    assert_eq!(count_admitted_writes(&mut cluster, [leader, second], 0.0), WRITE_COUNT);
    cluster.run_for(SECOND);
    cluster[third].power_on();
    cluster.run_for(3 * SECOND);
    assert_eq!(count_admitted_writes(&mut cluster, [leader, third], 0.7), WRITE_COUNT);
    cluster[second].power_off();
    cluster.run_for(2 * SECOND);
    let admitted_count = count_admitted_writes(&mut cluster, [leader, third], 0.7);
    assert!((1..WRITE_COUNT).contains(&admitted_count), "{admitted_count} writes were admitted");
}

#[test]
fn count_no_restated_entry_as_pressure_or_toward_a_checkpoint() {
    let (mut cluster, [leader, ..]) = Cluster::start_with(0, |settings| settings.checkpoint_bytes = 1 << 20);
    cluster.network.hold_messages(SHARD, Kind::AppendResponse);
    let locations = vec![Location { blob_id: [1; 64][..].into(), ..Location::default() }; 10_000];
    for index in 0..4 {
        let mutation = Mutation::Put(ObjectContent { locations: locations.clone(), ..Default::default() });
        let write = WriteRequest { mutation, ..cluster.build_put(SHARD, &format!("large-{index}"), 1) };
        cluster.submit_request(leader, SHARD, ShardRequest::Write(write));
    }
    cluster.run_for(300 * MILLISECOND);
    for node_id in NODE_IDS {
        let log_bytes: usize = cluster[node_id].log_records.iter().map(|record| record.len()).sum();
        assert!((2 << 20..8 << 20).contains(&log_bytes), "node {node_id} logged {log_bytes} bytes");
    }
    cluster.put_value(ShardId(2), "key", 1);
    cluster.assert_recovery();
}

#[test]
fn space_frames_only_on_a_congested_path_and_only_while_it_is_congested() {
    let (mut cluster, [leader, healthy, congested]) = Cluster::start();
    cluster.network.delayed_node = Some(congested);
    let mut count_frames = |delay_ms: u32| {
        cluster.network.delay = delay_ms * MILLISECOND;
        cluster.run_for(4000 * MILLISECOND);
        let first_index = cluster.network.trace.len();
        cluster.write_for(2 * MILLISECOND, 1000 * MILLISECOND);
        [healthy, congested].map(|follower| {
            let packets = cluster.network.trace[first_index..].iter();
            let appends = packets
                .filter(|header| (header.from, header.to, header.kind) == (leader, follower, Kind::Append));
            appends.map(|header| header.sent_at).collect::<std::collections::BTreeSet<_>>().len()
        })
    };
    let counts = [0, 10, 30, 0].map(&mut count_frames);
    let [before, short_queue, [healthy_count, congested_count], after] = counts;
    let unpaced_counts = [before, short_queue, after].into_iter().flatten().chain([healthy_count]);
    assert!(unpaced_counts.min() > Some(200), "{counts:?}");
    assert!((10..=20).contains(&congested_count), "{counts:?}");
    cluster.assert_recovery();
}

#[test]
fn answer_within_one_cycle_and_one_log_interval_at_full_load() {
    let (mut cluster, [leader, follower, lost]) = Cluster::start();
    cluster[lost].power_off();
    for node_id in [leader, follower] {
        cluster[node_id].conditions.worker_loads = vec![1.0];
    }
    cluster.run_for(3 * SECOND);
    let (start, mut pending_requests, mut max_latency) = (cluster.time, Vec::new(), MILLISECOND);
    for index in 0..500 {
        let get = cluster.build_get(SHARD, "absent");
        pending_requests.push((cluster.submit_request(leader, SHARD, get), cluster.time));
        pending_requests.push((cluster.submit_put(leader, SHARD, &format!("{index}"), 1), cluster.time));
        cluster.run_step();
        max_latency = max_latency.max(cluster.time - pending_requests[0].1);
        pending_requests.retain(|&(request_id, _)| !cluster.has_response(request_id));
    }
    // A cycle of 16 ms, a third of another, a sync and the round trip.
    assert!(max_latency <= 26 * MILLISECOND, "max_latency={max_latency:?}");
    let appends = cluster.list_packets(start, |header| {
        (header.to, header.shard_id, header.kind) == (follower, Some(SHARD), Kind::Append)
    });
    assert!((30..=32).contains(&appends.len()), "the leader sent {} appends in 500 ms", appends.len());
}
