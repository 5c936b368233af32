//! One overloaded, large or damaged key delays no other, and each of its requests is answered within its timeout.

use zonemeta_protocol::*;
use zonemeta_replication::row_keys;
use zonemeta_storage::memory::EngineFaults;

use crate::harness::*;

const TIMEOUT_S: u32 = 5;

fn submit_versioned_write(cluster: &mut Cluster, leader: NodeId, mutation: Mutation) -> u64 {
    let mut write = WriteRequest { mutation, is_versioned: true, ..cluster.build_put(SHARD, "hot", 0) };
    cluster.sign_write(&mut write);
    cluster.submit_request(leader, SHARD, ShardRequest::Write(write))
}

fn is_overloaded(response: &Result<Reply, Rejection>) -> bool {
    matches!(response, Err(Rejection::Overloaded { .. }))
}

#[test]
fn reject_the_excess_of_a_hot_key_before_its_timeout_and_never_execute_it() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    let mut versions = Vec::new();
    for _ in 0..8 {
        let put = || Mutation::Put(ObjectContent::default());
        for id in Vec::from_iter((0..500).map(|_| submit_versioned_write(&mut cluster, leader, put()))) {
            match cluster.wait_for_response(id) {
                Ok(Reply::Outcome(WriteOutcome::Committed { version, .. })) => versions.push(version),
                response => panic!("response is {response:?}; expected a commit"),
            }
        }
    }
    NODE_IDS.into_iter().for_each(|id| cluster[id].conditions.sync_latency = 20 * MILLISECOND);
    let deletes = versions.iter().map(|&version| Mutation::DeleteVersion { version });
    let ids: Vec<_> = deletes.map(|delete| submit_versioned_write(&mut cluster, leader, delete)).collect();
    cluster.run_for(200 * MILLISECOND);
    assert!(cluster.has_response(ids[3999]), "the queue has no bound");
    cluster.put_value(SHARD, "other", 1);
    cluster.run_for((TIMEOUT_S - 1) * SECOND);
    assert!(ids.iter().all(|&id| cluster.has_response(id)), "the queue has no deadline");
    assert!(ids[..100].iter().all(|&id| cluster.wait_for_response(id).is_ok()));
    for (&id, &version) in ids.iter().zip(&versions).step_by(20) {
        let (position, query) = (cluster.locate_key(SHARD, "hot"), KeyQuery::Version(version));
        let reply = cluster.call_leader(SHARD, ShardRequest::Query { position, query }).unwrap();
        assert_eq!(reply != Reply::Record(None), is_overloaded(&cluster.wait_for_response(id)), "{version}");
    }
}

fn build_location(volume_id: u64) -> Location {
    Location { volume_id, blob_id: [7; 64][..].into(), offset: None, length: None }
}

/// Returns a request that reads 3 MB of rows.
fn prepare_long_read(cluster: &mut Cluster, leader: NodeId) -> ShardRequest {
    for _ in 0..40 {
        let content =
            ObjectContent { locations: (0..1000).map(build_location).collect(), ..Default::default() };
        let id = submit_versioned_write(cluster, leader, Mutation::Put(content));
        cluster.wait_for_commit(id);
    }
    let query = KeyQuery::FilterGarbage { locations: [5, 5000].map(build_location).into(), min_age_ms: None };
    ShardRequest::Query { position: cluster.locate_key(SHARD, "hot"), query }
}

#[test]
fn run_few_long_reads_at_once_and_reject_the_rest_before_their_timeout() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    let request = prepare_long_read(&mut cluster, leader);
    cluster.put_value(SHARD, "other", 1);
    cluster[leader]
        .disk
        .set_engine_faults(EngineFaults { would_block_probability: 1.0, ..Default::default() });
    let read_latency = 500 * MILLISECOND;
    cluster[leader].conditions.read_latency = read_latency;
    let ids: Vec<_> = (0..40).map(|_| cluster.submit_request(leader, SHARD, request.clone())).collect();
    let deadline = cluster.time + TIMEOUT_S * SECOND;
    let count_successes = |cluster: &mut Cluster| {
        let expected = Ok(Reply::Locations(vec![build_location(5000)]));
        ids.iter()
            .filter(|&&id| cluster.has_response(id) && cluster.wait_for_response(id) == expected)
            .count()
    };
    cluster.run_for(read_latency * 5 / 2);
    assert_eq!(count_successes(&mut cluster), 2);
    assert_eq!(cluster.get_value(SHARD, "other"), Some(1));
    assert_eq!(count_successes(&mut cluster), 4);
    cluster.run_for(deadline - cluster.time);
    assert!(ids.iter().all(|&id| cluster.has_response(id)));
    let rejected_count = ids.iter().filter(|&&id| is_overloaded(&cluster.wait_for_response(id))).count();
    assert_eq!(count_successes(&mut cluster) + rejected_count, ids.len());
}

#[test]
fn reject_queued_long_reads_whose_snapshots_keep_flushed_buffers() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    let request = prepare_long_read(&mut cluster, leader);
    cluster[leader].disk.set_engine_faults(EngineFaults { are_snapshots_stale: true, ..Default::default() });
    cluster[leader].conditions.read_latency = 200 * MILLISECOND;
    let ids = Vec::from_iter((0..20).map(|_| cluster.submit_request(leader, SHARD, request.clone())));
    cluster.run_for(500 * MILLISECOND);
    assert!(ids.iter().all(|&id| cluster.has_response(id)), "a stale snapshot has stayed in the queue");
    assert_eq!(ids.iter().filter(|&&id| !is_overloaded(&cluster.wait_for_response(id))).count(), 2);
}

#[test]
fn create_the_snapshot_of_a_queued_bulk_scan_when_its_page_starts() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    let feed = Some(FeedSettings { bucket: "photos".into(), retention_s: 3600 });
    let position = cluster.set_bucket_settings(BucketSettings { feed, ..Default::default() });
    let (slot, bucket_id, _) = position.split().unwrap();
    let [start, end] = [0, 1].map(|offset| Position::new(slot, BucketId(bucket_id.0 + offset), &[]));
    cluster[leader].conditions.read_latency = 200 * MILLISECOND;
    let range = PositionRange { start, end };
    let kind = BulkScanKind::Objects(ObjectFilter::default());
    let request =
        ShardRequest::BulkScan(Box::new(BulkScan { range, is_single_bucket: true, max_rows: 10, kind }));
    let ids = Vec::from_iter((0..60).map(|_| cluster.submit_request(leader, SHARD, request.clone())));
    let deadline = cluster.time + TIMEOUT_S * SECOND;
    cluster.run_for(100 * MILLISECOND);
    let write = cluster.build_put_at(&position);
    cluster.call_leader(SHARD, ShardRequest::Write(write)).unwrap();
    let [first, queued] = [ids[0], ids[10]].map(|id| match cluster.wait_for_response(id) {
        Ok(Reply::BulkPage(page)) => page,
        response => panic!("response is {response:?}; expected a page"),
    });
    assert_eq!([first.rows.len(), queued.rows.len()], [0, 1]);
    assert!(first.stamp < queued.stamp, "the page's stamp does not cover the put");
    cluster.run_for(deadline - cluster.time);
    assert!(ids.iter().all(|&id| cluster.has_response(id)), "the queue has no deadline");
    assert!(is_overloaded(&cluster.wait_for_response(ids[59])));
}

#[test]
fn fail_only_the_requests_that_read_a_damaged_key() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster.put_values(SHARD, 3, 1);
    let [start, end] = ["key-1", "key-2"].map(|key| cluster.locate_key(SHARD, key));
    for span in row_keys::iter_position_spans(&PositionRange { start, end }) {
        for node_id in NODE_IDS {
            cluster[node_id]
                .disk
                .engines
                .borrow()
                .values()
                .for_each(|engine| engine.damage_span(span.clone()));
        }
    }
    for _ in 0..3 {
        let intact_put = cluster.submit_put(leader, SHARD, "key-0", 2);
        let damaged_get = cluster.submit_request(leader, SHARD, cluster.build_get(SHARD, "key-1"));
        let damaged_puts = [3, 4].map(|value| cluster.submit_put(leader, SHARD, "key-1", value));
        cluster.wait_for_commit(intact_put);
        for id in damaged_puts.into_iter().chain([damaged_get]) {
            assert!(is_overloaded(&cluster.wait_for_response(id)));
        }
        cluster.run_for(SECOND);
    }
}
