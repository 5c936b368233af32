//! Failover between proxies. Proxy `n` appears as node `n`.

use std::time::Duration;

use crate::harness::*;

/// Returns a client that is connected to proxy 1.
fn connect_proxies(proxy_count: u16) -> Harness {
    let endpoints = (1..=proxy_count).map(|number| format!("endpoint:{number}")).collect();
    let mut harness = Harness::new_cold(CoreSettings::new(endpoints));
    harness.submit(build_get());
    let sent = harness.take_any_request();
    assert!(sent.node == 1 || proxy_count > 6, "{sent:?}");
    harness.answer(&sent, Ok(Reply::Proxy));
    assert!(harness.requests.iter().all(|sent| sent.node == 1), "{:?}", harness.requests);
    serve_get(&mut harness, 1);
    harness
}

/// Runs until the submitted get has its result from `proxy`. The other proxies refuse it, unless they are silent.
#[track_caller]
pub fn serve_get(harness: &mut Harness, proxy: u16) {
    while let Some(sent) = harness.wait_for_request() {
        if !harness.silent_nodes.contains(&sent.node) {
            harness
                .answer(&sent, if sent.node == proxy { Ok(Reply::Record(None)) } else { Err(PROXY_REFUSAL) });
        }
    }
    let error = harness.take_error();
    assert_eq!(error.code, ErrorCode::NoSuchKey, "{error:?}");
}

/// Restarts the current proxy, `proxy`, so that the client moves to `next_proxy`.
fn restart_proxy(harness: &mut Harness, proxy: u16, next_proxy: u16) {
    harness.disconnect_node(proxy);
    harness.silent_nodes = (1..=3).filter(|&other| other != next_proxy).collect();
    harness.submit(build_get());
    serve_get(harness, next_proxy);
    std::mem::take(&mut harness.silent_nodes).into_iter().for_each(|other| harness.disconnect_node(other));
    harness.advance_time(5000);
}

#[test]
fn return_to_restarted_proxy_when_other_one_refuses() {
    let mut harness = connect_proxies(2);
    restart_proxy(&mut harness, 1, 2);
    harness.submit(build_get());
    serve_get(&mut harness, 1);
}

#[test]
fn distinguish_refusal_from_overload_in_error_message() {
    for (rejection, expected_text) in
        [(PROXY_REFUSAL, "without the controller"), (OVERLOADED, "is overloaded")]
    {
        let mut harness = connect_proxies(1);
        harness.submit(build_get());
        while let Some(sent) = harness.wait_for_request() {
            harness.answer(&sent, Err(rejection.clone()));
        }
        let error = harness.take_error();
        assert!(error.code == ErrorCode::RetryLater && error.message.ends_with(expected_text), "{error:?}");
    }
}

#[test]
fn pass_over_hung_proxies_after_all_have_restarted() {
    for healthy_proxy in 1..=3 {
        let mut harness = connect_proxies(3);
        restart_proxy(&mut harness, 1, 2);
        restart_proxy(&mut harness, 2, 3);
        harness.disconnect_node(3);
        harness.silent_nodes = (1..=3).filter(|&proxy| proxy != healthy_proxy).collect();
        harness.submit(build_get());
        serve_get(&mut harness, healthy_proxy);
    }
}

#[test]
fn pass_over_many_hung_proxies_within_one_timeout() {
    let mut harness = connect_proxies(20);
    harness.advance_time(1000);
    harness.silent_nodes = (1..20).collect();
    harness.submit(build_get());
    serve_get(&mut harness, 20);
}

#[test]
fn send_slow_call_once_and_serve_other_calls_meanwhile() {
    for proxy_count in [1, 2] {
        let mut harness = connect_proxies(proxy_count);
        harness.submit(Operation::DeleteBucket { bucket: BUCKET.into() });
        harness.take_request(1);
        harness.advance_time(2000);
        harness.assert_idle();
        harness.submit(build_get());
        harness.take_request(1);
    }
}

#[test]
fn send_a_call_without_request_id_to_no_second_proxy_after_one_may_have_executed_it() {
    let hold = CreateGarbageHold { name: "nightly".into(), duration_s: 60, ..Default::default() };
    let update = Operation::UpdateBucket { bucket: BUCKET.into(), update: Default::default() };
    for operation in [update, HoldRequest::Create(hold).into()] {
        for is_reset in [false, true] {
            let mut harness = connect_proxies(3);
            harness.submit(operation.clone());
            harness.answer_next(1, Err(PROXY_REFUSAL));
            let proxy = harness.wait_for_request().expect("a refused call is repeated").node;
            harness.silent_nodes.insert(proxy);
            if is_reset {
                harness.disconnect_node(proxy);
            }
            assert!(harness.wait_for_request().is_none(), "{operation:?} was sent again");
            assert_eq!(harness.take_error().code, ErrorCode::OutcomeUnknown);
        }
    }
}

#[test]
fn repeat_all_calls_after_each_connection_reset() {
    let mut harness = connect_proxies(1);
    (0..10).for_each(|_| harness.submit(build_put(None)));
    harness.advance_time(200);
    for _ in 0..20 {
        assert_eq!(std::mem::take(&mut harness.requests).len(), 10);
        harness.disconnect_node(1);
        harness.advance_time(100);
    }
}

#[test]
fn leave_proxy_at_which_operation_has_timed_out() {
    let mut harness = connect_proxies(2);
    (0..4).for_each(|_| harness.submit(build_get()));
    harness.advance_time(4950);
    let reply = Reply::Executed(Box::new(Err(Error::new(ErrorCode::RetryLater, "timed out"))));
    harness.answer_in_rounds(|_| Ok(reply.clone()));
    harness.submit(build_get());
    harness.take_request(2);
}

#[test]
fn repeat_calls_in_progress_when_proxy_reports_that_it_is_cut_off() {
    let mut harness = connect_proxies(2);
    for _ in 0..4 {
        harness.submit_with_options(build_put(None), Options::with_timeout(Duration::from_secs(60)));
    }
    let first_copies = std::mem::take(&mut harness.requests);
    harness.cut_off_proxies.insert(1);
    harness.advance_time(1000);
    assert_eq!(harness.requests.len(), 4);
    for first in first_copies {
        assert!(
            harness.requests.iter().any(|sent| sent.node == 2 && sent.request.body == first.request.body)
        );
    }
}

#[test]
fn leave_proxy_whose_own_client_rejects_operations_at_once() {
    let mut harness = connect_proxies(2);
    (0..4).for_each(|_| harness.submit(build_get()));
    let error = Error::new(ErrorCode::RetryLater, "the client's congestion window is full");
    harness.answer_in_rounds(|_| Ok(Reply::Executed(Box::new(Err(error.clone())))));
    harness.submit(build_get());
    harness.take_request(2);
}

#[test]
fn admit_every_key_of_a_periodic_burst_through_a_saturated_proxy() {
    let (mut harness, mut request_counts) = (connect_proxies(1), [0; 24]);
    let build_get = |index: usize| Operation::GetObject { bucket: BUCKET.into(), key: index.to_string() };
    let bodies =
        Vec::from_iter((0..24).map(|index| RequestBody::Execute(EncodedOperation::new(&build_get(index)))));
    // The harness would answer pings without the queue.
    harness.silent_nodes.insert(1);
    for elapsed_ms in 0..90_000 {
        for index in (0..24).filter(|_| elapsed_ms % 1000 == 0) {
            harness.submit_with_options(build_get(index), build_options(500, 4, RetryPolicy::Backoff));
        }
        harness.advance_time(1);
        // The queue grows with the requests in flight, and varies, unlike a distance.
        let delay_ms = 60 + 20 * harness.requests.len() as u64 + elapsed_ms / 1000 % 3 * 10;
        while let Some(sent) =
            harness.requests.pop_front_if(|sent| sent.sent_at_ms + delay_ms <= harness.now_ms)
        {
            let index = bodies.iter().position(|body| *body == sent.request.body).unwrap();
            request_counts[index] += u32::from(elapsed_ms >= 30_000);
            harness.answer(&sent, Ok(Reply::Record(None)));
        }
    }
    assert!(request_counts.iter().sum::<u32>() < 1200, "the window rejected too little: {request_counts:?}");
    assert!(request_counts.iter().all(|&count| count >= 3), "{request_counts:?}");
}

#[test]
fn admit_every_key_while_other_clients_saturate_the_proxy() {
    const KEY_COUNT: u64 = 500;
    let (mut harness, mut served_bodies) = (connect_proxies(1), Vec::new());
    // The harness would answer pings without the queue.
    harness.silent_nodes.insert(1);
    for elapsed_ms in 0..20_000 {
        let get = Operation::GetObject { bucket: BUCKET.into(), key: (elapsed_ms % KEY_COUNT).to_string() };
        harness.submit_with_options(get, build_options(500, 4, RetryPolicy::Backoff));
        harness.advance_time(1);
        // The other clients hold the queue slightly above the window's target, whatever this one sends.
        let delay_ms = if elapsed_ms < 1000 { 1 } else { 110 + elapsed_ms / 200 % 3 * 20 };
        while let Some(sent) =
            harness.requests.pop_front_if(|sent| sent.sent_at_ms + delay_ms <= harness.now_ms)
        {
            harness.answer(&sent, Ok(Reply::Record(None)));
            let is_counted = elapsed_ms >= 10_000 && matches!(sent.request.body, RequestBody::Execute(_));
            if is_counted && !served_bodies.contains(&sent.request.body) {
                served_bodies.push(sent.request.body);
            }
        }
    }
    let starved_count = KEY_COUNT - served_bodies.len() as u64;
    assert!(starved_count == 0, "{starved_count} keys got nothing through in 10 s");
}

/// A prober submits all its keys at once, and a saturated proxy answers in batches.
#[test]
fn bound_the_outage_of_each_key_behind_a_proxy_that_answers_in_batches() {
    const KEY_COUNT: usize = 480;
    let (mut harness, mut served_at_ms, mut max_outage_ms) = (connect_proxies(1), [0; KEY_COUNT], 0);
    let build_get = |index: usize| Operation::GetObject { bucket: BUCKET.into(), key: index.to_string() };
    let bodies = Vec::from_iter(
        (0..KEY_COUNT).map(|index| RequestBody::Execute(EncodedOperation::new(&build_get(index)))),
    );
    let mut served_count = 0;
    // The harness would answer pings without the queue.
    harness.silent_nodes.insert(1);
    for elapsed_ms in 0..60_000 {
        for index in (0..KEY_COUNT).filter(|_| elapsed_ms % 500 == 0) {
            harness.submit_with_options(build_get(index), build_options(500, 4, RetryPolicy::Backoff));
        }
        harness.advance_time(1);
        // The other clients hold the queue above the window's target, whatever this one sends.
        let delay_ms = if elapsed_ms < 1000 { 0 } else { 110 + elapsed_ms / 200 % 3 * 20 };
        while elapsed_ms % 30 == 0
            && let Some(sent) =
                harness.requests.pop_front_if(|sent| sent.sent_at_ms + delay_ms <= harness.now_ms)
        {
            harness.answer(&sent, Ok(Reply::Record(None)));
            if let Some(index) = bodies.iter().position(|body| *body == sent.request.body) {
                served_at_ms[index] = elapsed_ms;
                served_count += 1;
            }
        }
        max_outage_ms = max_outage_ms.max(elapsed_ms - served_at_ms.iter().min().unwrap());
    }
    assert!(
        served_count < 60 * KEY_COUNT / 2,
        "the window rejected too little: served_count is {served_count}"
    );
    assert!(max_outage_ms < 10_000, "a key got nothing through for {max_outage_ms} ms");
}
