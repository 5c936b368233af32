//! Failover between proxies. Proxy `n` appears as node `n`.

use std::collections::BTreeMap;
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
fn serve_get(harness: &mut Harness, proxy: u16) {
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

/// Returns a client whose only endpoint resolves to three proxies. It is connected to the first.
fn connect_name(cut_off_proxies: &[u16]) -> Harness {
    let mut harness = connect_proxies(1);
    harness.resolved_proxies.extend(1..=3);
    harness.cut_off_proxies.extend(cut_off_proxies);
    harness
}

#[test]
fn leave_cut_off_addresses_of_one_name() {
    let mut harness = connect_name(&[1, 2]);
    harness.submit(build_get());
    serve_get(&mut harness, 3);
}

#[test]
fn repeat_unanswered_call_at_next_address_of_one_name() {
    let mut harness = connect_name(&[1]);
    harness.submit(build_get());
    harness.take_request(1);
    serve_get(&mut harness, 2);
}

#[test]
fn limit_dials_while_all_addresses_of_one_name_refuse() {
    let mut harness = connect_name(&[1, 2, 3]);
    for _ in 0..2_000 {
        harness.submit(build_get());
        harness.answer_in_rounds(|_| Err(PROXY_REFUSAL));
        harness.advance_time(10);
    }
    let dial_count = harness.connections.len();
    assert!((10..=25).contains(&dial_count), "dial_count is {dial_count} after 20 s");
}

#[test]
fn keep_connection_of_command_while_all_addresses_of_one_name_refuse() {
    let mut harness = connect_name(&[1, 2, 3]);
    harness.submit(Operation::GetStatus);
    harness.take_request(1);
    harness.advance_time(4_000);
    harness.assert_idle();
    assert_eq!(harness.resolved_proxies[0], 1);
}

#[test]
fn leave_silent_addresses_of_one_name() {
    // A second silent address adds `reconnect_after` and one round of pings.
    for (next_proxy, max_delay_ms) in [(2, 400), (3, 4_400)] {
        let mut harness = connect_name(&[]);
        harness.silent_nodes.extend(1..next_proxy);
        let started_at_ms = harness.now_ms;
        harness.submit(build_get());
        serve_get(&mut harness, next_proxy);
        let delay_ms = harness.now_ms - started_at_ms;
        assert!(delay_ms <= max_delay_ms, "delay_ms is {delay_ms}; expected at most {max_delay_ms}");
    }
}

#[test]
fn repeat_command_at_next_address_only_after_long_silence() {
    let mut harness = connect_name(&[]);
    harness.silent_nodes.insert(1);
    harness.submit_with_options(Operation::GetStatus, Options::with_timeout(Duration::from_secs(60)));
    let first = harness.take_request(1);
    let second = harness.wait_for_request().expect("the command is repeated");
    assert!(second.node == 2 && second.sent_at_ms >= first.sent_at_ms + 15_000, "{second:?}");
}

/// The response takes 6 s at every address, and delays the answers to pings.
#[test]
fn complete_slow_response_after_one_change_of_address() {
    let mut harness = connect_name(&[]);
    harness.submit_with_options(build_get(), Options::with_timeout(Duration::from_secs(20)));
    harness.take_request(1);
    harness.silent_nodes.insert(1);
    let sent = harness.wait_for_request().expect("the get is repeated");
    harness.silent_nodes = [sent.node].into();
    harness.advance_time(6_000);
    harness.assert_idle();
    harness.answer(&sent, Ok(Reply::Record(None)));
    assert_eq!(harness.take_error().code, ErrorCode::NoSuchKey);
}

#[test]
fn leave_second_silent_address_once_repeated_calls_have_completed() {
    let mut harness = connect_name(&[]);
    for silent_proxy in [1, 2] {
        harness.silent_nodes.insert(silent_proxy);
        let started_at_ms = harness.now_ms;
        harness.submit(build_get());
        serve_get(&mut harness, silent_proxy + 1);
        let delay_ms = harness.now_ms - started_at_ms;
        assert!(delay_ms <= 400, "delay_ms is {delay_ms}; expected at most 400");
        harness.advance_time(2_000);
    }
}

#[test]
fn change_address_of_one_name_after_timeout_at_proxy_but_not_after_rejection() {
    let mut harness = connect_name(&[]);
    for (service_time_ms, next_proxy) in [(50, 1), (4_800, 2)] {
        harness.submit(build_get());
        let sent = harness.take_request(1);
        harness.advance_time(service_time_ms.into());
        let error = Error::new(ErrorCode::RetryLater, "no node serves the shard");
        let response = Response::new(sent.request.id, Ok(Reply::Executed(Box::new(Err(error)))));
        harness.core.handle_response(
            harness.get_now(),
            sent.connection,
            Response { service_time_ms, ..response },
        );
        harness.drain_effects();
        assert_eq!(harness.take_error().code, ErrorCode::RetryLater);
        harness.submit(build_get());
        let sent = harness.wait_for_request().expect("the get is sent");
        assert_eq!(sent.node, next_proxy);
        harness.answer(&sent, Ok(Reply::Record(None)));
        harness.take_error();
    }
}

/// Submits a get every 5 ms. All proxies but `silent_proxies` answer after a queue that congests the client's window.
/// Returns the longest time without an answer.
fn run_congested_load(
    harness: &mut Harness,
    silent_proxies: &[u16],
    timeout_s: u64,
    duration_ms: u64,
) -> u64 {
    let (mut answered_at_ms, mut max_outage_ms) = (harness.now_ms, 0);
    for elapsed_ms in 0..duration_ms {
        // The harness would answer pings without the queue.
        let busy_proxies = harness.requests.iter().map(|sent| sent.node);
        harness.silent_nodes = busy_proxies.chain(silent_proxies.iter().copied()).collect();
        if elapsed_ms % 5 == 0 {
            harness.submit_with_options(build_get(), Options::with_timeout(Duration::from_secs(timeout_s)));
        }
        harness.advance_time(1);
        harness.requests.retain(|sent| !silent_proxies.contains(&sent.node));
        let delay_ms = 110 + elapsed_ms / 200 % 3 * 20;
        while let Some(sent) =
            harness.requests.pop_front_if(|sent| sent.sent_at_ms + delay_ms <= harness.now_ms)
        {
            harness.answer(&sent, Ok(Reply::Record(None)));
            answered_at_ms = harness.now_ms;
        }
        max_outage_ms = max_outage_ms.max(harness.now_ms - answered_at_ms);
    }
    max_outage_ms
}

#[test]
fn leave_second_silent_address_under_congestion() {
    for timeout_s in [5, 10, 50] {
        let mut harness = connect_name(&[]);
        run_congested_load(&mut harness, &[], timeout_s, 3_000);
        run_congested_load(&mut harness, &[1], timeout_s, 4_000);
        assert_eq!(harness.resolved_proxies[0], 2);
        let outage_ms = run_congested_load(&mut harness, &[2], timeout_s, 20_000);
        assert!(
            outage_ms < 6_000,
            "outage_ms is {outage_ms} with timeout_s={timeout_s}; expected under 6000"
        );
    }
}

#[test]
fn keep_second_address_under_congestion_during_silence_below_default_timeout() {
    let mut harness = connect_name(&[]);
    for (silent_proxies, duration_ms) in [(&[][..], 3_000), (&[1], 4_000), (&[2], 4_800)] {
        run_congested_load(&mut harness, silent_proxies, 5, duration_ms);
    }
    assert_eq!(harness.resolved_proxies[0], 2);
}

#[test]
fn leave_hung_address_of_one_name_before_first_answer() {
    let mut harness = Harness::new_cold(CoreSettings::new(vec!["endpoint:1".into()]));
    harness.resolved_proxies.extend(1..=3);
    harness.silent_nodes.insert(1);
    harness.hung_handshakes.insert(1);
    harness.submit(build_get());
    let sent = std::iter::from_fn(|| harness.wait_for_request()).find(|sent| sent.node == 2);
    harness.answer(&sent.expect("the second address is dialed"), Ok(Reply::Proxy));
    serve_get(&mut harness, 2);
}

/// The page takes 4.5 s, and delays the answers to pings.
#[test]
fn keep_address_of_seed_during_slow_first_page() {
    let mut harness = Harness::new_cold(CoreSettings::new(vec!["endpoint:1".into()]));
    harness.resolved_proxies.extend(1..=3);
    harness.silent_nodes.insert(1);
    harness.submit(build_get());
    harness.advance_time(4_500);
    assert_eq!(harness.resolved_proxies[0], 1);
}

#[test]
fn leave_failed_address_despite_command_while_other_calls_wait() {
    let options = Options::with_timeout(Duration::from_secs(60));
    for command in [Operation::GetStatus, Operation::DeleteBucket { bucket: BUCKET.into() }] {
        for is_silent in [false, true] {
            let mut harness = connect_name(&[1]);
            harness.silent_nodes.extend(is_silent.then_some(1));
            harness.submit_with_options(command.clone(), options);
            harness.submit_with_options(build_get(), options);
            for (duration_ms, proxy) in [(2_900, 1), (2_400, 2)] {
                harness.advance_time(duration_ms);
                assert_eq!(harness.resolved_proxies[0], proxy, "command={command:?}, is_silent={is_silent}");
            }
        }
    }
}

#[test]
fn interrupt_command_once_while_all_addresses_refuse_other_calls() {
    let mut harness = connect_name(&[1, 2, 3]);
    for operation in [build_get(), Operation::GetStatus] {
        harness.submit_with_options(operation, Options::with_timeout(Duration::from_secs(60)));
        harness.advance_time(11_000);
    }
    harness.advance_time(30_000);
    let body = RequestBody::Execute(EncodedOperation::new(&Operation::GetStatus));
    assert_eq!(harness.requests.iter().filter(|sent| sent.request.body == body).count(), 2);
}

#[test]
fn leave_silent_address_after_its_name_gains_another() {
    for (update_delay_ms, max_delay_ms) in [(1_000, 5_200), (7_000, 8_200)] {
        let mut harness = connect_proxies(1);
        harness.silent_nodes.insert(1);
        let started_at_ms = harness.now_ms;
        harness.submit_with_options(build_get(), Options::with_timeout(Duration::from_secs(60)));
        harness.advance_time(update_delay_ms);
        harness.resolved_proxies.extend(1..=2);
        serve_get(&mut harness, 2);
        let delay_ms = harness.now_ms - started_at_ms;
        assert!(delay_ms <= max_delay_ms, "delay_ms is {delay_ms}; expected at most {max_delay_ms}");
    }
}

#[test]
fn leave_second_cut_off_address_despite_interrupted_command() {
    let mut harness = connect_name(&[1, 2]);
    for operation in [Operation::GetStatus, build_get()] {
        harness.submit_with_options(operation, Options::with_timeout(Duration::from_secs(60)));
    }
    harness.advance_time(5_200);
    assert_eq!(harness.resolved_proxies[0], 3);
}

fn create_client_of_name(address_count: u16) -> Harness {
    let mut harness = Harness::new_cold(CoreSettings::new(vec!["endpoint:1".into()]));
    harness.resolved_proxies.extend(1..=address_count);
    harness
}

/// Returns the time until a dial has lasted `handshake_ms`, or `None` if none does within a minute.
fn measure_connect_ms(harness: &mut Harness, handshake_ms: u64) -> Option<u64> {
    harness.silent_nodes.extend(1..=3);
    harness.hung_handshakes.extend(1..=3);
    harness.submit_with_options(build_get(), Options::with_timeout(Duration::from_secs(60)));
    let mut dial_times_ms = BTreeMap::new();
    (0..60_000).find(|&elapsed_ms| {
        harness.advance_time(1);
        harness.connections.last_key_value().is_some_and(|(&connection, &proxy)| {
            proxy == harness.resolved_proxies[0]
                && elapsed_ms - *dial_times_ms.entry(connection).or_insert(elapsed_ms) >= handshake_ms
        })
    })
}

#[test]
fn complete_slow_handshake_with_seed_of_one_name() {
    for (handshake_ms, max_connect_ms) in [(4_000, 14_000), (10_000, 28_000)] {
        let connect_ms = measure_connect_ms(&mut create_client_of_name(3), handshake_ms);
        assert!(
            connect_ms.is_some_and(|connect_ms| connect_ms <= max_connect_ms),
            "connect_ms is {connect_ms:?}; expected at most {max_connect_ms}"
        );
    }
}

/// journal/bugs/slow-handshake-never-completes.md has the cause.
#[test]
#[should_panic(expected = "no dial lasts 4 s")]
fn known_issue_interrupt_every_slow_handshake_with_known_proxies_of_one_name() {
    measure_connect_ms(&mut connect_name(&[]), 4_000).expect("no dial lasts 4 s");
}

/// Returns the time until the client sends a request to the address after the first `hung_count`.
fn measure_hung_address_delay_ms(mut harness: Harness, hung_count: u16) -> u64 {
    harness.silent_nodes.extend(1..=hung_count);
    harness.hung_handshakes.extend(1..=hung_count);
    let started_at_ms = harness.now_ms;
    harness.submit_with_options(build_get(), Options::with_timeout(Duration::from_secs(60)));
    let sent = std::iter::from_fn(|| harness.wait_for_request()).find(|sent| sent.node > hung_count);
    sent.expect("the healthy address is dialed").sent_at_ms - started_at_ms
}

/// journal/bugs/new-client-stays-at-hung-address.md has the cause.
#[test]
#[should_panic(expected = "expected under the default timeout")]
fn known_issue_exceed_first_timeout_at_two_hung_addresses_of_one_name() {
    let delay_ms = measure_hung_address_delay_ms(create_client_of_name(3), 2);
    assert!(delay_ms < 5_000, "delay_ms is {delay_ms}; expected under the default timeout");
}

/// journal/bugs/hung-addresses-tried-in-turn.md has the cause. Like the connector, the harness cannot tell which are hung.
#[test]
#[should_panic(expected = "expected under 10000")]
fn known_issue_try_hung_addresses_of_one_subnet_in_turn() {
    let mut harness = connect_proxies(1);
    harness.resolved_proxies.extend(1..=18);
    let delay_ms = measure_hung_address_delay_ms(harness, 6);
    assert!(delay_ms < 10_000, "delay_ms is {delay_ms}; expected under 10000");
}

/// journal/bugs/congested-client-keeps-silent-address.md has the cause.
#[test]
#[should_panic(expected = "the client stays at the second proxy")]
fn known_issue_stay_at_second_silent_address_with_repeated_call() {
    let mut harness = connect_name(&[]);
    harness.submit_with_options(build_get(), Options::with_timeout(Duration::from_secs(60)));
    harness.take_request(1);
    harness.silent_nodes.insert(1);
    assert_eq!(harness.wait_for_request().expect("the get is repeated").node, 2);
    harness.silent_nodes.insert(2);
    harness.advance_time(10_000);
    assert_eq!(harness.resolved_proxies[0], 3, "the client stays at the second proxy");
}

/// For 10 s, each get times out at the first proxy of a name, while a command is in progress there.
fn time_out_gets_during_command() -> Harness {
    let mut harness = connect_name(&[]);
    harness.submit_with_options(Operation::GetStatus, Options::with_timeout(Duration::from_secs(60)));
    harness.take_request(1);
    for _ in 0..5 {
        harness.submit_with_options(build_get(), Options::with_timeout(Duration::from_secs(2)));
        let sent = harness.take_request(1);
        harness.advance_time(1_900);
        let error = Error::new(ErrorCode::RetryLater, "no node serves the shard");
        let response = Response::new(sent.request.id, Ok(Reply::Executed(Box::new(Err(error)))));
        let response = Response { service_time_ms: 1_900, ..response };
        harness.core.handle_response(harness.get_now(), sent.connection, response);
        harness.drain_effects();
        assert_eq!(harness.take_error().code, ErrorCode::RetryLater);
        assert_eq!(harness.resolved_proxies[0], 1, "the command is interrupted");
    }
    harness
}

#[test]
fn keep_connection_of_command_while_operations_time_out_at_healthy_proxies() {
    assert_eq!(time_out_gets_during_command().resolved_proxies[0], 1);
}

/// journal/bugs/healthy-proxy-interrupts-commands.md has the cause.
#[test]
#[should_panic(expected = "the get shares the command's connection")]
fn known_issue_stay_at_partly_connected_proxy_during_command() {
    let mut harness = time_out_gets_during_command();
    harness.submit(build_get());
    let sent = harness.wait_for_request().expect("the get is sent");
    assert_ne!(sent.node, 1, "the get shares the command's connection");
}
