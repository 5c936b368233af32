use zonemeta_protocol::*;

use crate::harness::*;

/// Runs a check of two shards, of which the first needs it. Returns the indexes of those that get a verdict, in order.
fn run_check(second_max_bytes: Option<u64>, is_verdict_ignored: bool) -> Vec<usize> {
    let (mut harness, map, mut receivers) = (Harness::new(), build_map(), Vec::new());
    harness.submit(Operation::CheckQuota { layout: BucketLayout::new(BucketId(1), 16) });
    while let Some(sent) = harness.wait_for_request() {
        let ShardRequest::Bucket(request) = sent.get_shard_request() else {
            panic!("expected a bucket request")
        };
        let (index, mut last_check_id) = (map.find_shard_index(&request.position), (0, 0));
        if let BucketCommand::StoreQuotaVerdict(verdict) = &request.command {
            assert_eq!(verdict.total_amounts, [2, 20]);
            receivers.push(index);
            last_check_id = if is_verdict_ignored { last_check_id } else { verdict.check_id };
        }
        let quota = [Some(10), second_max_bytes][index].map(|max_bytes| ShardQuota {
            generation: 1,
            quota: codec::Tagged(Quota { max_objects: None, max_bytes: Some(max_bytes) }),
            last_check_id,
            needs_check: index == 0,
        });
        let (range, counters) =
            (map.shards[index].range.clone(), Some(UsageCounters::from_version(10, true)));
        harness.answer(
            &sent,
            Ok(Reply::ShardUsage(Box::new(ShardUsage { range, counters, quota, ..Default::default() }))),
        );
    }
    assert_eq!(harness.take_output(), Output::Done);
    receivers
}

#[test]
fn send_the_verdict_to_a_requesting_shard_only_after_all_others_have_stored_it() {
    assert_eq!(run_check(Some(10), false), [1, 0]);
    assert_eq!(run_check(Some(10), true), [1]);
    assert!(run_check(None, false).is_empty() && run_check(Some(20), false).is_empty());
}

/// Runs a check in which only the first shard answers, with 10 bytes and a range that ends at `shard_end`.
fn run_check_beside_unavailable_shard(max_bytes: u64, shard_end: Option<Position>) -> Option<QuotaVerdict> {
    let (mut harness, map, mut last_verdict) = (Harness::new(), build_map(), None);
    harness.submit(Operation::CheckQuota { layout: BucketLayout::new(BucketId(1), 16) });
    while let Some(sent) = harness.wait_for_request() {
        let ShardRequest::Bucket(request) = sent.get_shard_request() else {
            panic!("expected a bucket request")
        };
        let mut range = map.shards[0].range.clone();
        range.end = shard_end.clone().unwrap_or(range.end);
        if !range.contains(&request.position) {
            harness.answer(&sent, Err(Rejection::Overloaded { retry_after_ms: 100 }));
            continue;
        } else if let BucketCommand::StoreQuotaVerdict(verdict) = &request.command {
            assert!(harness.get_now().monotonic.0 < 2_000_000_000);
            last_verdict = Some((**verdict).clone());
        }
        let quota = codec::Tagged(Quota { max_objects: None, max_bytes: Some(max_bytes) });
        let quota = Some(ShardQuota { generation: 1, quota, needs_check: true, ..Default::default() });
        let counters = Some(UsageCounters::from_version(10, true));
        harness.answer(
            &sent,
            Ok(Reply::ShardUsage(Box::new(ShardUsage { range, counters, quota, ..Default::default() }))),
        );
    }
    last_verdict
}

#[test]
fn send_a_verdict_without_a_share_once_the_available_shards_have_reached_the_limit() {
    let verdict = run_check_beside_unavailable_shard(10, None).expect("a verdict is sent");
    assert_eq!((verdict.total_amounts, verdict.shard_range), ([1, 10], PositionRange::default()));
    assert_eq!(run_check_beside_unavailable_shard(11, None), None);
}

#[test]
fn omit_the_counters_of_a_shard_that_shares_a_stripe_with_an_unavailable_one() {
    let layout = BucketLayout::new(BucketId(1), 16);
    let slot = layout.iter_slots_in(&build_map().shards[0].range).max().unwrap();
    assert_eq!(run_check_beside_unavailable_shard(10, Some(Position::new(slot, BucketId(1), b"key"))), None);
}
