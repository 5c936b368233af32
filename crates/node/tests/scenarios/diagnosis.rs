//! Hot keys, and the phases of slow requests.

use std::time::Duration;

use zonemeta_node::{RequestKind, SlowRequest};
use zonemeta_protocol::{BucketId, NodeId, Reply, RequestBody};
use zonemeta_storage::memory::EngineFaults;

use crate::harness::*;

const DELAY: Duration = Duration::from_millis(100);

fn start_cluster() -> (Cluster, [NodeId; 3]) {
    let (mut cluster, nodes) = Cluster::start_with(0, |settings| settings.slow_request_threshold = DELAY / 2);
    cluster.put_value(SHARD, "key", 1);
    cluster[nodes[0]].get_workers().iter_mut().for_each(|worker| _ = worker.take_slow_requests());
    (cluster, nodes)
}

fn take_slow_request(cluster: &mut Cluster, node_id: NodeId) -> Option<SlowRequest> {
    let requests =
        cluster[node_id].get_workers().iter_mut().find_map(|worker| worker.take_slow_requests())?;
    assert_eq!((requests.request_count, requests.slowest.flow.shard_id), (1, SHARD));
    Some(requests.slowest)
}

/// Returns whether each phase took at least half of [`DELAY`].
fn find_slow_phases(request: &SlowRequest) -> [bool; 4] {
    [request.queue_time, request.leader_time, request.read_time, request.quorum_time]
        .map(|time| time >= DELAY / 2)
}

#[test]
fn count_requests_only_at_their_leader() {
    let (mut cluster, [leader, follower, _]) = start_cluster();
    for _ in 0..5 {
        cluster.get_value(SHARD, "viral");
        cluster.assert_read_is_refused(follower, SHARD, "viral");
    }
    let mut list_keys = |node_id| {
        let mut keys = Vec::new();
        for worker_index in 0..cluster[node_id].settings.worker_count as u32 {
            let reply = cluster.call_worker(node_id, RequestBody::GetHotKeys { worker_index });
            let Ok(Reply::HotKeys { hot_keys, .. }) = reply else {
                panic!("expected HotKeys, got {reply:?}")
            };
            assert!(hot_keys.keys.iter().all(|key| (key.bucket_id, key.node_id) == (BucketId(1), node_id)));
            keys.extend(hot_keys.keys.into_iter().map(|key| (key.key, key.read_count, key.write_count)));
        }
        keys
    };
    assert_eq!(list_keys(leader), [("viral".to_owned(), 5, 0), ("key".to_owned(), 0, 1)]);
    assert_eq!(list_keys(follower), []);
}

#[test]
fn attribute_slow_syncs_to_the_quorum_phase() {
    let (mut cluster, nodes @ [leader, ..]) = start_cluster();
    cluster.put_value(SHARD, "key", 2);
    assert_eq!(take_slow_request(&mut cluster, leader), None);
    nodes.into_iter().for_each(|node_id| cluster[node_id].conditions.sync_latency = DELAY);
    cluster.put_value(SHARD, "key", 3);
    let request = take_slow_request(&mut cluster, leader).unwrap();
    assert_eq!((request.kind, find_slow_phases(&request)), (RequestKind::Write, [false, false, false, true]));
}

#[test]
fn attribute_a_slow_cache_miss_to_the_read_phase() {
    let (mut cluster, [leader, ..]) = start_cluster();
    cluster[leader].conditions.read_latency = DELAY;
    for engine in cluster[leader].disk.engines.borrow().values() {
        engine.set_faults(EngineFaults { would_block_probability: 1.0, ..EngineFaults::default() });
    }
    assert_eq!(cluster.get_value(SHARD, "key"), Some(1));
    let request = take_slow_request(&mut cluster, leader).unwrap();
    assert_eq!((request.kind, find_slow_phases(&request)), (RequestKind::Read, [false, false, true, false]));
}

#[test]
fn attribute_an_election_to_the_leader_phase() {
    let (mut cluster, [leader, successor, _]) = start_cluster();
    cluster[leader].power_off();
    cluster.run_for(2 * DELAY);
    let write = cluster.submit_put(successor, SHARD, "key", 2);
    cluster.wait_for_commit(write);
    let request = take_slow_request(&mut cluster, successor).unwrap();
    assert_eq!(find_slow_phases(&request), [false, true, false, false], "{request:?}");
}
