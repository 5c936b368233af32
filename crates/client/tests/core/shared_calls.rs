//! The cost of the client's own calls to its other operations.

use crate::harness::*;

#[test]
fn keep_retry_budget_during_gets_of_missing_bucket() {
    let mut harness = Harness::new();
    for _ in 0..3 {
        for _ in 0..100 {
            harness.submit(Operation::GetObject { bucket: "missing".into(), key: KEY.into() });
            harness.answer_in_rounds(|sent| match sent.request.body {
                RequestBody::GetCachedBucket { .. } => Ok(Reply::CachedBucket(None)),
                _ => Ok(build_entry_reply(CatalogEntry::default())),
            });
            assert_eq!(harness.take_error().code, ErrorCode::NoSuchBucket);
        }
        harness.submit(build_put(None));
        harness.answer_next(1, Err(OVERLOADED));
        let retry = harness.wait_for_request().expect("the put is retried");
        harness.answer(&retry, Ok(COMMITTED));
        harness.take_output();
    }
}

#[test]
fn reject_purge_with_invalid_stripe_count() {
    for stripe_count in [0, u16::MAX] {
        let mut harness = Harness::new();
        let deleted = BucketInfo::new(BucketLayout::new(BucketId(1), stripe_count), Timestamp(0), 0).into();
        harness.submit(Operation::PurgeBucket { bucket: BUCKET.into(), deleted });
        assert_eq!(harness.take_error().code, ErrorCode::InvalidArgument);
    }
}

/// Compares the fastest of many runs, which other processes do not slow. A scan of all slots gives a ratio above 100.
#[test]
fn handle_input_without_operations_in_time_independent_of_earlier_calls() {
    let [small, large] = [1, 50_000].map(|call_count| {
        let mut harness = Harness::new();
        for _ in 0..call_count {
            harness.submit_with_options(build_get(), build_options(10, 1, RetryPolicy::Immediate));
        }
        let get = Operation::GetObject { bucket: "uncached".into(), key: KEY.into() };
        harness.submit_with_options(get, build_options(10, 1, RetryPolicy::Immediate));
        harness.advance_time(20);
        assert_eq!(harness.results.len(), call_count + 1);
        let late = harness.take_request(1);
        let measure_inputs = |_| {
            let start_time = std::time::Instant::now();
            (0..10).for_each(|_| harness.answer(&late, Ok(Reply::Record(None))));
            start_time.elapsed()
        };
        (0..200).map(measure_inputs).min().unwrap()
    });
    assert!(large < 30 * small, "{large:?} against {small:?}");
}

#[test]
fn serve_concurrent_status_reads_with_one_that_began_after_them() {
    let mut harness = Harness::new();
    (0..10).for_each(|_| harness.submit(PlacementRequest::GetStatus { change: None }.into()));
    let refusal = Err(Rejection::InvalidArgument(String::new()));
    for (result, expected_count) in [(Ok(Reply::Done), 1), (refusal, 1), (Ok(Reply::Pong), 8)] {
        assert_eq!(harness.requests.len(), 1);
        harness.answer_next(1, result.clone());
        let outputs = Vec::from_iter(harness.results.drain(..).map(|(result, _)| result.ok()));
        assert_eq!(outputs, vec![result.ok().map(|reply| Output::Reply(reply.into())); expected_count]);
    }
    harness.assert_idle();
}

/// The driver derives the next ID from that order, and asserts that the core agrees.
#[test]
fn report_shared_reads_in_the_order_in_which_their_ids_are_released() {
    let mut harness = Harness::new();
    (0..4).for_each(|_| harness.submit(PlacementRequest::GetStatus { change: None }.into()));
    (0..2).for_each(|_| drop(harness.answer_next(1, Ok(Reply::Done))));
    assert_eq!(harness.results.len(), 4);
    let next_id = harness.core.submit(harness.get_now(), build_get(), Default::default());
    assert_eq!(next_id.0 as u32, harness.last_finished_id.unwrap().0 as u32);
}
