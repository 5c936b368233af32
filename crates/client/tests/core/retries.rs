use rand::{RngExt, SeedableRng};

use crate::harness::*;

#[test]
fn end_forwarded_operations_within_the_time_of_their_attempts() {
    let mut harness = Harness::new_cold(build_settings());
    for _ in 0..100 {
        harness.submit_with_options(build_get(), build_options(500, 4, RetryPolicy::Backoff));
    }
    harness.answer_next(0, Ok(Reply::Proxy));
    harness.advance_time(2010);
    assert_eq!(harness.results.len(), 100);
}

#[test]
fn back_off_exponentially_until_max_attempts() {
    let mut harness = Harness::new_warm(
        CoreSettings { has_retry_budget: false, ..build_settings() },
        build_entry(&[], Some(1)),
    );
    let mut max_delays_ms = [0; 7];
    for _ in 0..50 {
        harness.submit_with_options(build_put(None), build_options(500, 8, RetryPolicy::Backoff));
        let mut previous = harness.answer_next(1, Err(OVERLOADED));
        for max_delay_ms in &mut max_delays_ms {
            let sent = harness.wait_for_request().unwrap();
            assert_eq!(sent.request.body, previous.request.body);
            *max_delay_ms = (*max_delay_ms).max(sent.sent_at_ms - previous.sent_at_ms);
            harness.answer(&sent, Err(OVERLOADED));
            previous = sent;
        }
        assert_eq!(
            harness.results[0].1,
            AttemptCounts { timed_out: 0, rejected: 8, unsent: 0, is_last_timed_out: false }
        );
        assert_eq!(harness.take_error().code, ErrorCode::RetryLater);
    }
    for (max_delay_ms, limit_ms) in max_delays_ms.into_iter().zip([50, 100, 200, 400, 800, 1000, 1000]) {
        assert!((limit_ms * 3 / 4..=limit_ms).contains(&max_delay_ms), "{max_delays_ms:?}");
    }
}

#[test]
fn wait_for_longer_hint_and_report_hint_beyond_timeout() {
    let mut harness = Harness::new();
    harness.submit(build_get());
    let first = harness.answer_next(1, Err(Rejection::Overloaded { retry_after_ms: 700 }));
    let second = harness.wait_for_request().unwrap();
    assert_eq!(second.sent_at_ms - first.sent_at_ms, 700);
    harness.answer(&second, Err(Rejection::Overloaded { retry_after_ms: 9000 }));
    assert_eq!(harness.take_error().retry_after_ms, Some(9000));
}

#[test]
fn retry_immediately_despite_hint() {
    let mut harness = Harness::new();
    harness.submit_with_options(build_get(), build_options(250, 3, RetryPolicy::Immediate));
    harness.answer_next(1, Err(Rejection::Overloaded { retry_after_ms: 700 }));
    harness.answer_next(1, Err(Rejection::Overloaded { retry_after_ms: 700 }));
    let third = harness.take_request(1);
    harness.advance_time(250);
    assert_eq!(
        harness.results[0].1,
        AttemptCounts { timed_out: 1, rejected: 2, unsent: 0, is_last_timed_out: true }
    );
    assert_eq!(harness.take_error().code, ErrorCode::RetryLater);
    harness.answer(&third, Ok(Reply::Record(None)));
    harness.assert_idle();
}

#[test]
fn stop_retrying_when_budget_is_empty() {
    for retry in [RetryPolicy::Backoff, RetryPolicy::Immediate] {
        let (mut harness, mut request_count) = (Harness::new(), 0);
        for _ in 0..10_000 {
            harness.submit_with_options(build_get(), build_options(500, 3, retry));
            harness.advance_time(1);
            while let Some(sent) = harness.requests.pop_front() {
                request_count += 1;
                harness.answer(&sent, Err(OVERLOADED));
            }
        }
        let expected_counts = if retry == RetryPolicy::Backoff { 10_001..10_100 } else { 30_000..30_001 };
        assert!(expected_counts.contains(&request_count), "{retry:?} sent {request_count} requests");
    }
}

#[test]
fn wait_for_the_budget_with_a_long_timeout() {
    let mut harness = Harness::new();
    let options = Options::with_timeout(std::time::Duration::from_secs(120));
    (0..10).for_each(|_| harness.submit_with_options(build_put(None), options));
    while harness.now_ms < 100_000 {
        let sent = harness.wait_for_request().expect("no operation has failed");
        harness.answer(&sent, Err(OVERLOADED));
    }
}

#[test]
fn finish_rejected_calls_soon_after_an_overload_has_emptied_the_budget() {
    let mut harness = Harness::new();
    let options = Options::with_timeout(std::time::Duration::from_secs(120));
    (0..300).for_each(|_| harness.submit_with_options(build_get(), options));
    let overload_end_ms = harness.now_ms + 30_000;
    while harness
        .results
        .iter()
        .filter(|(result, _)| result.as_ref().is_err_and(|error| error.code == ErrorCode::NoSuchKey))
        .count()
        < 300
    {
        harness.advance_time(1);
        while let Some(sent) = harness.requests.pop_front() {
            let is_overloaded = harness.now_ms < overload_end_ms;
            harness.answer(&sent, if is_overloaded { Err(OVERLOADED) } else { Ok(Reply::Record(None)) });
        }
        assert!(harness.now_ms < overload_end_ms + 5000, "{} of 300 calls finished", harness.results.len());
    }
}

#[test]
fn grant_retry_tokens_in_order() {
    let (mut harness, mut request_counts) = (Harness::new(), [0; 50]);
    let options = Options::with_timeout(std::time::Duration::from_secs(600));
    (0..50).for_each(|slot| harness.submit_with_options(build_slot_read(slot), options));
    for _ in 0..250 {
        let sent = harness.wait_for_request().expect("no operation has failed");
        let (slot, ..) = sent.get_shard_request().get_position().unwrap().split().unwrap();
        request_counts[usize::from(slot)] += 1;
        harness.answer(&sent, Err(OVERLOADED));
    }
    assert!(request_counts.iter().all(|count| (4..=6).contains(count)), "{request_counts:?}");
}

#[test]
fn retry_a_whole_batch_that_one_stall_rejected() {
    let mut harness = Harness::new();
    (0..1000).for_each(|_| harness.submit(build_get()));
    (0..1000).for_each(|_| drop(harness.answer_next(1, Err(OVERLOADED))));
    harness.advance_time(50);
    assert_eq!((harness.results.len(), harness.requests.len()), (0, 1000));
}

#[test]
fn reject_operations_beyond_max_outstanding_bytes() {
    let settings = CoreSettings { max_outstanding_bytes: 10_000, ..build_settings() };
    let mut harness = Harness::new_warm(settings, build_entry(&[], Some(1)));
    while harness.results.is_empty() {
        assert!(harness.requests.len() < 10);
        harness.submit(build_put(None));
    }
    let error = harness.take_error();
    assert!(error.code == ErrorCode::RetryLater && error.message.contains("max_outstanding_bytes=10000"));

    harness.answer_next(1, Ok(COMMITTED));
    harness.take_output();
    harness.submit(build_put(None));
    harness.submit_with_options(build_put(None), build_options(500, 1, RetryPolicy::Immediate));
    assert!(harness.results.is_empty());
}

#[test]
fn admit_other_buckets_while_one_holds_all_the_bytes_that_it_can() {
    let settings =
        CoreSettings { max_outstanding_bytes: 80 << 10, has_bucket_shares: true, ..build_settings() };
    let mut harness = Harness::new_cold(settings);
    // The second iteration requires that finished and rejected operations have released their share.
    for _ in 0..2 {
        (0..100).for_each(|_| harness.submit(build_get()));
        let rejected_count = harness.results.len();
        for _ in 0..5 {
            harness.submit(Operation::GetObject { bucket: "other".into(), key: KEY.into() });
        }
        assert_eq!(harness.results.len(), rejected_count, "operations of another bucket are rejected");
        assert_eq!(rejected_count, 31);
        harness.advance_time(60_000);
        assert_eq!(harness.results.drain(..).count(), 105);
    }
}

#[test]
fn finish_operation_with_zero_timeouts() {
    let mut harness = Harness::new();
    harness.submit_with_options(build_put(None), Options::with_timeout(std::time::Duration::ZERO));
    assert!(harness.wait_for_request().is_none());
    assert_eq!(harness.take_error().code, ErrorCode::RetryLater);
    harness.submit_with_options(build_put(None), build_options(0, u32::MAX, RetryPolicy::Immediate));
    assert!(harness.wait_for_request().is_none());
}

#[test]
fn reject_invalid_input_before_sending() {
    let other_key_id = RequestId { key: "dog.jpg".into(), ..build_request_id() };
    let cases = [
        (Operation::GetObject { bucket: "A".into(), key: KEY.into() }, "bucket"),
        (Operation::GetObject { bucket: BUCKET.into(), key: "k".repeat(1025) }, "1025"),
        (
            Operation::CreateBucket {
                bucket: BUCKET.into(),
                stripe_count: Some(0),
                options: Default::default(),
            },
            "stripe_count is 0",
        ),
        (build_put(Some(other_key_id)), "dog.jpg"),
        (
            Operation::GetOutcome { request_id: RequestId { uuid: Uuid::nil(), ..build_request_id() } },
            "version",
        ),
        (build_list(1001), "max_keys is 1001"),
    ];
    let mut harness = Harness::new_cold(build_settings());
    for (operation, expected_text) in cases {
        harness.submit(operation);
        let error = harness.take_error();
        assert!(error.code == ErrorCode::InvalidArgument && error.message.contains(expected_text), "{error}");
        harness.assert_idle();
    }
}

#[test]
fn wait_for_a_slow_answer_of_a_responsive_leader_without_repeating_the_request() {
    let mut harness = Harness::new();
    harness.submit_with_options(build_get(), Options::with_timeout(std::time::Duration::from_secs(60)));
    let slow = harness.take_request(1);
    for _ in 0..300 {
        harness.submit(build_get());
        harness.answer_next(1, Ok(Reply::Record(None)));
        assert_eq!(std::mem::take(&mut harness.results).len(), 1);
        harness.advance_time(50);
        assert!(harness.requests.iter().all(|sent| sent.request.body != slow.request.body));
    }
    assert_eq!(slow.request.timeout_ms, 60_000);
    harness.answer(&slow, Ok(Reply::Record(None)));
    assert_eq!(harness.results.len(), 1);
}

/// The followers would relay each further copy to the leader, which would execute it.
#[test]
fn relay_a_slow_scan_only_once_its_leader_stops_answering_pings() {
    let mut harness = Harness::new();
    harness.submit_with_options(build_list(10), Options::with_timeout(std::time::Duration::from_secs(60)));
    let _scans = [(); 2].map(|()| harness.take_request(1));
    let mut count_relays = |duration_ms, is_leader_silent| {
        harness.silent_nodes = [1].into_iter().filter(|_| is_leader_silent).collect();
        let mut relay_count = 0;
        for _ in 0..duration_ms {
            harness.advance_time(1);
            while let Some(sent) = harness.requests.pop_front() {
                assert_ne!(sent.node, 1, "{sent:?}");
                relay_count += usize::from(sent.is_relayed);
                if !sent.is_relayed {
                    harness.answer(&sent, build_redirect(1));
                }
            }
        }
        relay_count
    };
    assert_eq!(count_relays(20_000, false), 0);
    assert_eq!(count_relays(700, true), 0);
    assert!(count_relays(5000, true) > 0);
}

#[test]
fn report_retry_later_for_a_write_that_is_rejected_until_its_timeout() {
    let settings = CoreSettings { has_retry_budget: false, ..build_settings() };
    let mut harness = Harness::new_warm(settings, build_entry(&[], Some(1)));
    for _ in 0..200 {
        harness
            .submit_with_options(build_put(None), Options::with_timeout(std::time::Duration::from_secs(1)));
        while let Some(sent) = harness.wait_for_request() {
            harness.advance_time(50);
            harness.answer(&sent, Err(OVERLOADED));
        }
        assert_eq!(harness.take_error().code, ErrorCode::RetryLater);
    }
}

#[test]
fn finish_every_operation_by_its_timeout_whatever_the_nodes_answer() {
    let operations = [
        build_put(None),
        build_put(Some(build_request_id())),
        build_get(),
        build_list(10),
        Operation::GetOutcome { request_id: build_request_id() },
        Operation::GetStatus,
        Operation::ListBuckets,
    ];
    for seed in 0..300 {
        let mut random = rand::rngs::Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut harness = if seed % 3 == 0 { Harness::new() } else { Harness::new_cold(build_settings()) };
        harness.silent_nodes = (0..=3).filter(|_| random.random_bool(0.3)).collect();
        let timeout_ms = random.random_range(1..10_000);
        let options = Options::with_timeout(std::time::Duration::from_millis(timeout_ms));
        for operation in operations.iter().cycle().take(4 * operations.len()) {
            harness.submit_with_options(operation.clone(), options);
        }
        for _ in 0..=timeout_ms {
            harness.advance_time(1);
            let Some(sent) = harness.requests.pop_front_if(|_| random.random_bool(0.1)) else { continue };
            let result = match (random.random_range(0..8), &sent.request.body) {
                (0, _) => continue,
                (1, _) => {
                    harness.disconnect(sent.connection, Disconnect::Lost);
                    continue;
                }
                (_, RequestBody::GetMap { .. }) if seed % 3 == 1 => Ok(Reply::Proxy),
                (_, RequestBody::GetMap { .. }) => Ok(Reply::Map(build_map().into())),
                (_, RequestBody::GetCachedBucket { .. }) => {
                    Ok(Reply::CachedBucket(Some(build_entry(&[], Some(1)).into())))
                }
                (2, RequestBody::Shard(..)) => build_redirect(random.random_range(1..=4)),
                (3, RequestBody::Shard(..)) => Err(Rejection::NotLeader { leader: None }),
                (4, RequestBody::Shard(..)) => Err(Rejection::Indeterminate),
                (5, RequestBody::Shard(..)) => Err(Rejection::WrongShard(Vec::new())),
                _ => Err(Rejection::Overloaded { retry_after_ms: random.random_range(0..3000) }),
            };
            harness.answer(&sent, result);
        }
        assert_eq!(harness.results.len(), 4 * operations.len(), "seed={seed}");
    }
}
