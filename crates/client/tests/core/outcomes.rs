//! Once a copy of a write may have been proposed, the client reports its result or `outcome_unknown`.

use proptest::prelude::*;

use crate::harness::*;

/// Answers every request with `result` until the operation finishes.
fn answer_until_finished(harness: &mut Harness, result: &Result<Reply, Rejection>) -> Error {
    while let Some(sent) = harness.wait_for_request() {
        harness.answer(&sent, result.clone());
    }
    harness.take_error()
}

fn list_rejections() -> [(Result<Reply, Rejection>, ErrorCode); 7] {
    [
        (Err(OVERLOADED), ErrorCode::RetryLater),
        (Err(Rejection::NotLeader { leader: None }), ErrorCode::RetryLater),
        (Err(Rejection::BucketFenced), ErrorCode::RetryLater),
        (Err(Rejection::InsufficientStorage), ErrorCode::InsufficientStorage),
        (Err(Rejection::InvalidArgument("skew".into())), ErrorCode::InvalidArgument),
        (Err(Rejection::PermissionDenied("role".into())), ErrorCode::PermissionDenied),
        (Ok(Reply::Outcome(WriteOutcome::Expired)), ErrorCode::RequestExpired),
    ]
}

#[test]
fn report_rejection_of_write_that_was_never_proposed() {
    for (result, expected_code) in list_rejections() {
        let mut harness = Harness::new();
        harness.submit(build_put(None));
        let first = harness.take_request(1);
        harness.disconnect(first.connection, Disconnect::NeverConnected("refused".into()));
        assert_eq!(answer_until_finished(&mut harness, &result).code, expected_code);
    }
}

#[test]
fn report_outcome_unknown_for_rejection_after_ambiguous_copy() {
    let faults: [fn(&mut Harness, &Sent); 4] = [
        |harness, sent| harness.disconnect(sent.connection, Disconnect::Lost),
        |harness, sent| harness.answer(sent, Err(Rejection::Indeterminate)),
        |harness, _| harness.silent_nodes.extend([1]),
        |harness, _| harness.advance_time(1000),
    ];
    for (result, _) in list_rejections() {
        for inject_fault in faults {
            let mut harness = Harness::new();
            harness.submit(build_put(None));
            let first = harness.take_request(1);
            inject_fault(&mut harness, &first);
            let error = answer_until_finished(&mut harness, &result);
            assert_eq!(error.code, ErrorCode::OutcomeUnknown, "{result:?}");
            let ShardRequest::Write(write) = first.get_shard_request() else { panic!("{first:?}") };
            assert_eq!(error.request_id, Some(RequestId { uuid: write.uuid, ..build_request_id() }));
        }
    }
}

#[test]
fn report_recorded_outcome_after_ambiguous_copy() {
    for (outcome, expected_code) in [
        (WriteOutcome::PreconditionFailed, ErrorCode::PreconditionFailed),
        (WriteOutcome::Aborted, ErrorCode::RequestAborted),
    ] {
        let mut harness = Harness::new();
        harness.submit(build_put(None));
        harness.answer_next(1, Err(Rejection::Indeterminate));
        assert_eq!(answer_until_finished(&mut harness, &Ok(Reply::Outcome(outcome))).code, expected_code);
    }
}

#[test]
fn report_retry_later_for_read_and_lookup_that_time_out() {
    for operation in [build_get(), Operation::GetOutcome { request_id: build_request_id() }, build_list(10)] {
        let mut harness = Harness::new();
        harness.submit(operation);
        harness.advance_time(4999);
        assert!(harness.results.is_empty());
        harness.advance_time(1);
        assert_eq!(harness.take_error().code, ErrorCode::RetryLater);
    }
}

/// A redirect can also cause a request for the map.
fn is_copy(sent: &Sent) -> bool {
    matches!(sent.request.body, RequestBody::Shard(..))
}

proptest! {
    /// The model counts the copies that no node has rejected.
    #[test]
    fn report_outcome_unknown_exactly_when_some_copy_is_unaccounted(
        steps in prop::collection::vec((0..9u8, any::<prop::sample::Index>(), 0..400u64), 0..30),
        max_attempts in 1..5u32,
        is_immediate: bool,
    ) {
        let mut harness = Harness::new();
        let retry = if is_immediate { RetryPolicy::Immediate } else { RetryPolicy::Backoff };
        harness.submit_with_options(build_put(None), build_options(500, max_attempts, retry));
        let (mut unanswered, mut lost_count, mut late_count) = (Vec::<Sent>::new(), 0, 0);
        for (action, index, duration_ms) in steps {
            unanswered.extend(harness.requests.drain(..).filter(is_copy));
            if !harness.results.is_empty() {
                break;
            }
            if action < 2 || unanswered.is_empty() {
                harness.silent_nodes = (1..=3).filter(|node| duration_ms >> node & 1 == 1).collect();
                harness.advance_time(duration_ms);
                continue;
            }
            let sent = unanswered.swap_remove(index.index(unanswered.len()));
            let is_late = harness.now_ms >= sent.sent_at_ms + u64::from(sent.request.timeout_ms);
            late_count += u32::from(is_late || !harness.connections.contains_key(&sent.connection));
            lost_count += u32::from(action < 4);
            match action {
                2 => harness.disconnect(sent.connection, Disconnect::Lost),
                3 => harness.answer(&sent, Err(Rejection::Indeterminate)),
                4 => harness.answer(&sent, Err(Rejection::NotLeader { leader: None })),
                5 | 6 => harness.answer(&sent, build_redirect(duration_ms as u16 % 3 + 1)),
                _ => {
                    // An overload rejection ends the attempt, and the client abandons its other copies.
                    late_count += unanswered.len() as u32;
                    harness.answer(&sent, Err(OVERLOADED));
                }
            }
        }
        harness.advance_time(6000);
        prop_assert_eq!(harness.results.len(), 1);
        let code = harness.take_error().code;
        if lost_count > 0 || !unanswered.is_empty() || harness.requests.iter().any(is_copy) {
            prop_assert_eq!(code, ErrorCode::OutcomeUnknown);
        } else if late_count == 0 {
            prop_assert_eq!(code, ErrorCode::RetryLater);
        }
        // Silent connections close later, but no request follows.
        harness.requests.clear();
        harness.advance_time(30_000);
        harness.assert_idle();
        prop_assert_eq!(harness.core.get_deadline(), None);
    }
}
