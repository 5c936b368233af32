//! A split without faults, and what the child inherits.

use zonemeta_protocol::*;

use crate::harness::*;

#[test]
fn keep_values_outcomes_and_fences_on_any_worker() {
    for worker_count in [1, 2] {
        let (mut cluster, [leader, ..]) =
            Cluster::start_with(0, |settings| settings.worker_count = worker_count);
        cluster.put_values_on_both_sides(1);
        let [committed, fenced, later] = [2, 3, 4].map(|value| cluster.build_put(SHARD, "x", value));
        let outcome = cluster.call_leader(SHARD, ShardRequest::Write(committed.clone()));
        let fence = ShardRequest::GetOutcome { position: fenced.position.clone(), uuid: fenced.uuid };
        cluster.call_leader(SHARD, fence).unwrap();

        let parent = cluster.split_shard();
        assert_eq!((parent.generation, parent.next_id), (2, Some(CHILD)));
        assert_eq!(cluster.wait_for_leader(CHILD), leader);
        let mut call_child = |write| cluster.call_leader(CHILD, ShardRequest::Write(write));
        assert!(get_version(call_child(later)) > get_version(outcome.clone()));
        assert_eq!(call_child(committed), outcome);
        assert_eq!(call_child(fenced), Ok(Reply::Outcome(WriteOutcome::Aborted)));
        assert_eq!(cluster.get_value(CHILD, "x"), Some(4));
        cluster.assert_recovery();
        assert!(cluster.list_packets(STEP, |header| header.kind == Kind::SnapshotOffer).is_empty());
    }
}

#[track_caller]
fn get_version(result: Result<Reply, Rejection>) -> u64 {
    let Ok(Reply::Outcome(WriteOutcome::Committed { version, .. })) = result else {
        panic!("got {result:?}")
    };
    version
}

/// A round trip takes two steps of virtual time, and a sync one or two.
#[test]
fn serve_the_child_before_any_campaign_timeout() {
    let (mut cluster, [leader, ..]) = Cluster::start_with(0, |settings| settings.worker_count = 2);
    cluster.put_values_on_both_sides(1);
    cluster.submit_split(leader);
    let pause = cluster.wait_until("the child serves", |cluster| cluster.find_leader(CHILD).is_some());
    assert!(pause <= 25 * STEP, "the pause is {pause:?}");
}

#[test]
fn rule_4_redirects_a_write_that_follows_the_proposal() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster.put_values_on_both_sides(1);
    cluster.submit_split(leader);
    cluster.run_step();
    let [lower, upper] = ["b", "y"].map(|key| cluster.submit_put(leader, SHARD, key, 2));
    cluster.wait_for_commit(lower);
    let Err(Rejection::WrongShard(descriptors)) = cluster.wait_for_response(upper) else {
        panic!("the parent accepted a write to its child's range")
    };
    assert_eq!(descriptors[0].next_id, Some(CHILD));
    assert_eq!(cluster.get_value(CHILD, "y"), None);
    cluster.assert_recovery();
}

/// The followers commit the split and run the child, while the leader cannot apply it and keeps its lease.
#[test]
fn rule_4_serves_no_stale_read_before_the_leader_applies_the_split() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster.put_values_on_both_sides(1);
    cluster[leader].conditions.sync_latency = std::time::Duration::MAX;
    cluster.submit_split(leader);
    cluster.put_value(CHILD, UPPER_KEY, 2);
    assert_eq!(cluster.find_leader(SHARD), Some(leader));
    assert!(cluster.find_replica(leader, CHILD).is_none());

    assert_eq!(cluster.get_value(SHARD, LOWER_KEY), Some(1));
    cluster.assert_read_is_refused(leader, SHARD, UPPER_KEY);
    cluster[leader].conditions.sync_latency = STEP;
    cluster.assert_recovery();
}

/// A read job runs at any later time, when the child's rows may be erased for a snapshot.
#[test]
fn discard_read_jobs_that_began_before_the_split() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    cluster.put_values_on_both_sides(1);
    let faults =
        zonemeta_storage::memory::EngineFaults { would_block_probability: 1.0, ..Default::default() };
    cluster[leader].disk.set_engine_faults(faults);
    cluster[leader].conditions.read_latency = 100 * MILLISECOND;
    let read = cluster.submit_request(leader, SHARD, cluster.build_get(SHARD, UPPER_KEY));
    let write = cluster.submit_put(leader, SHARD, "y", 2);
    cluster.split_shard();
    assert_eq!(cluster.wait_for_response(read), Err(Rejection::NotLeader { leader: None }));
    assert_eq!(cluster.wait_for_response(write), Err(Rejection::Indeterminate));
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_value(CHILD, "y"), None);
    cluster.assert_recovery();
}

#[test]
fn rule_11_passes_a_bucket_state_to_the_child() {
    let cases =
        [(BucketState::Fenced, Rejection::BucketFenced), (BucketState::Deleted, Rejection::BucketDeleted)];
    for (state, rejection) in cases {
        let (mut cluster, [leader, ..]) = Cluster::start();
        let layout = BucketLayout::new(BucketId(1), 1024);
        let range = cluster.read_descriptor(SHARD).range;
        let mut stripes = layout.iter_stripe_ranges().filter(|stripe| range.contains(&stripe.start));
        let [divided_slot, upper_slot] = [(); 2].map(|()| stripes.next().unwrap().start.split().unwrap().0);
        let request = ShardRequest::SetBucketState { position: range.start, layout, attempt: 1, state };
        cluster.call_leader(SHARD, request).unwrap();
        // The new leader has not loaded the bucket states when the split arrives.
        cluster[leader].power_off();
        cluster.wait_for_failover(SHARD, leader);

        let locate_key = |slot, key| Position::new(slot, layout.bucket_id, &encode_key(key));
        let split = |child_id, start| ShardChange::Split { child_id, point: SplitPoint::At(start) };
        cluster.reconfigure_shard(SHARD, split(CHILD, locate_key(upper_slot, "")));
        cluster.reconfigure_shard(SHARD, split(GRANDCHILD, locate_key(divided_slot, "m")));
        for (shard_id, slot, key) in
            [(SHARD, divided_slot, "a"), (GRANDCHILD, divided_slot, "z"), (CHILD, upper_slot, "a")]
        {
            let write = WriteRequest { position: locate_key(slot, key), ..cluster.build_put(SHARD, key, 1) };
            assert_eq!(cluster.call_leader(shard_id, ShardRequest::Write(write)), Err(rejection.clone()));
        }
    }
}

#[test]
fn divide_at_the_median_of_load_or_size() {
    for point in [SplitPoint::MedianLoad, SplitPoint::MedianSize] {
        let (mut cluster, _) = Cluster::start();
        let change = ShardChange::Split { child_id: CHILD, point };
        assert_eq!(cluster.reconfigure_shard(SHARD, change.clone()).generation, 1, "an idle, empty shard");
        (0..100).for_each(|index| cluster.put_value(SHARD, &format!("{:02}", index * 37 % 100), 1));
        let end = cluster.reconfigure_shard(SHARD, change).range.end;
        let key = decode_key(end.split().unwrap().2).unwrap();
        assert!(("4".."6").contains(&key.as_str()), "the child starts at {key:?}");
        cluster.assert_recovery();
    }
}

#[test]
fn split_once_for_duplicate_requests() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    let mut requests = [(); 2].map(|()| cluster.submit_split(leader)).to_vec();
    cluster.wait_for_leader(CHILD);
    requests.push(cluster.submit_split(leader));
    for request in requests {
        let result = cluster.wait_for_response(request);
        assert!(matches!(&result, Ok(Reply::Descriptor(parent)) if parent.generation == 2), "got {result:?}");
    }
}

#[test]
fn reject_invalid_splits_and_ignore_those_outside_the_range() {
    let (mut cluster, _) = Cluster::start();
    let parent = cluster.read_descriptor(SHARD);
    let locate_key = |encoded_key: &[u8]| Position::new(0, BucketId(1), encoded_key);
    for (shard_id, child_id, start, expected_text) in [
        (ShardId::CONTROLLER, CHILD, locate_key(b"m"), "controller"),
        (SHARD, ShardId::CONTROLLER, locate_key(b"m"), "child_id is 0"),
        (SHARD, ShardId(u64::MAX), locate_key(b"m"), "child_id"),
        (SHARD, ShardId(2), locate_key(b"m"), "child_id is 2"),
        (SHARD, CHILD, locate_key(b"m\0m"), "split point"),
        (SHARD, CHILD, locate_key(&[1; 1025]), "split point"),
        (SHARD, CHILD, Position::default(), "split point"),
    ] {
        let change = ShardChange::Split { child_id, point: SplitPoint::At(start) };
        let result = cluster
            .call_leader(shard_id, ShardRequest::Reconfigure(Reconfiguration { generation: 1, change }));
        assert!(
            matches!(&result, Err(Rejection::InvalidArgument(text)) if text.contains(expected_text)),
            "got {result:?}"
        );
    }
    for start in [parent.range.start.clone(), parent.range.end.clone()] {
        let change = ShardChange::Split { child_id: CHILD, point: SplitPoint::At(start) };
        assert_eq!(cluster.reconfigure_shard(SHARD, change), parent);
    }
}
