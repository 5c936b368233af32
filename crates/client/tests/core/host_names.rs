//! Failover among the IP addresses of one endpoint's host name. The proxy at address `n` appears as node `n`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use crate::harness::*;
use crate::proxies::serve_get;

const LONG_OPTIONS: Options = Options::with_timeout(Duration::from_secs(60));
/// Suspicion of a proxy, and a few rounds of pings.
const MAX_FAILOVER_MS: u64 = 400;

fn create_client(address_count: u16) -> Harness {
    let mut harness = Harness::new_cold(CoreSettings::new(vec!["endpoint:1".into()]));
    harness.resolved_proxies.extend(1..=address_count);
    harness
}

/// Returns a client that is connected to the first address.
fn connect_client(address_count: u16) -> Harness {
    let mut harness = create_client(address_count);
    harness.submit(build_get());
    harness.answer_next(1, Ok(Reply::Proxy));
    serve_get(&mut harness, 1);
    harness
}

/// Returns a client whose name has three addresses. It is connected to the first.
fn connect_name(cut_off_proxies: &[u16]) -> Harness {
    let mut harness = connect_client(3);
    harness.cut_off_proxies.extend(cut_off_proxies);
    harness
}

/// Submits a get, which `proxy` must serve within `max_delay_ms`.
#[track_caller]
fn assert_get_served(harness: &mut Harness, proxy: u16, max_delay_ms: u64) {
    let started_at_ms = harness.now_ms;
    harness.submit(build_get());
    serve_get(harness, proxy);
    let delay_ms = harness.now_ms - started_at_ms;
    assert!(delay_ms <= max_delay_ms, "delay_ms is {delay_ms}; expected at most {max_delay_ms}");
}

fn list_connected_proxies(harness: &Harness) -> BTreeSet<u16> {
    harness.connections.values().copied().collect()
}

#[test]
fn dial_only_first_address_while_it_serves() {
    let mut harness = connect_client(18);
    for _ in 0..100 {
        harness.advance_time(1_000);
        assert_get_served(&mut harness, 1, 0);
    }
    assert_eq!(harness.connections.len(), 1);
    assert_eq!(harness.resolution_count, 4, "expected one resolution at the dial, and one per 30 s");
}

#[test]
fn resolve_no_listed_ip_address() {
    let mut harness =
        Harness::new_cold(CoreSettings::new(vec!["192.0.2.1:1".into(), "[2001:db8::1]:2".into()]));
    harness.silent_nodes.extend(1..=2);
    harness.submit(build_get());
    harness.advance_time(4_000);
    assert_eq!((list_connected_proxies(&harness), harness.resolution_count), ([1, 2].into(), 0));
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
    let mut connections = BTreeSet::new();
    for _ in 0..2_000 {
        harness.submit(build_get());
        harness.answer_in_rounds(|_| Err(PROXY_REFUSAL));
        harness.advance_time(10);
        connections.extend(harness.connections.keys().copied());
    }
    assert_eq!(connections.len(), 3);
    assert!(harness.resolution_count <= 83, "resolution_count is {} after 20 s", harness.resolution_count);
}

#[test]
fn keep_connection_of_command_while_all_addresses_of_one_name_refuse() {
    for has_other_call in [false, true] {
        let mut harness = connect_name(&[1, 2, 3]);
        harness.submit_with_options(Operation::GetStatus, LONG_OPTIONS);
        let first = harness.take_request(1);
        if has_other_call {
            harness.submit_with_options(build_get(), LONG_OPTIONS);
        }
        harness.advance_time(40_000);
        let copies = harness.requests.iter().filter(|sent| sent.request.body == first.request.body);
        assert_eq!(Vec::from_iter(copies.map(|sent| sent.node)), [2, 3]);
        let error = Error::invalid_argument("the result of the first copy");
        harness.answer(&first, Ok(Reply::Executed(Box::new(Err(error.clone())))));
        assert_eq!(harness.take_error(), error);
    }
}

#[test]
fn leave_silent_addresses_of_one_name() {
    for next_proxy in [2, 3] {
        let mut harness = connect_name(&[]);
        harness.silent_nodes.extend((1..=3).filter(|&proxy| proxy != next_proxy));
        assert_get_served(&mut harness, next_proxy, MAX_FAILOVER_MS);
    }
}

/// The response takes 6 s at every address, and delays the answers to pings.
#[test]
fn complete_slow_response_of_first_address() {
    let mut harness = connect_name(&[]);
    harness.submit_with_options(build_get(), Options::with_timeout(Duration::from_secs(20)));
    let sent = harness.take_request(1);
    harness.silent_nodes.insert(1);
    let second = harness.wait_for_request().expect("the get is repeated");
    harness.silent_nodes.insert(second.node);
    harness.advance_time(6_000);
    assert!(harness.connections.contains_key(&second.connection));
    harness.answer(&sent, Ok(Reply::Record(None)));
    assert_eq!(harness.take_error().code, ErrorCode::NoSuchKey);
}

#[test]
fn leave_second_silent_address() {
    for is_first_call_answered in [false, true] {
        let mut harness = connect_name(&[]);
        harness.submit_with_options(build_get(), LONG_OPTIONS);
        harness.take_request(1);
        harness.silent_nodes.insert(1);
        let second = harness.wait_for_request().expect("the get is repeated");
        if is_first_call_answered {
            harness.answer(&second, Ok(Reply::Record(None)));
            harness.take_error();
            harness.advance_time(2_000);
            harness.submit(build_get());
        }
        harness.silent_nodes.insert(second.node);
        let started_at_ms = harness.now_ms;
        serve_get(&mut harness, 5 - second.node);
        let delay_ms = harness.now_ms - started_at_ms;
        assert!(delay_ms <= MAX_FAILOVER_MS, "delay_ms is {delay_ms}; expected at most {MAX_FAILOVER_MS}");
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
        run_congested_load(&mut harness, &[1, 3], timeout_s, 4_000);
        assert_eq!(harness.requests.back().map(|sent| sent.node), Some(2));
        harness.disconnect_node(3);
        let outage_ms = run_congested_load(&mut harness, &[1, 2], timeout_s, 20_000);
        assert!(
            outage_ms < 2_000,
            "outage_ms is {outage_ms} with timeout_s={timeout_s}; expected under 2000"
        );
    }
}

#[test]
fn keep_connections_under_congestion_during_silence_below_default_timeout() {
    let mut harness = connect_name(&[]);
    run_congested_load(&mut harness, &[], 5, 3_000);
    run_congested_load(&mut harness, &[1, 3], 5, 4_000);
    let connections = harness.connections.clone();
    run_congested_load(&mut harness, &[2], 5, 4_800);
    assert_eq!(harness.connections, connections);
}

/// The page takes 4.5 s at every address, and delays the answers to pings.
#[test]
fn keep_connection_of_seed_during_slow_first_page() {
    let mut harness = create_client(3);
    harness.silent_nodes.insert(1);
    harness.submit(build_get());
    let sent = harness.take_request(1);
    for _ in 0..4_500 {
        harness.advance_time(1);
        harness.silent_nodes.extend(harness.requests.iter().map(|sent| sent.node));
    }
    harness.answer(&sent, Ok(Reply::Map(build_map().into())));
    assert!(harness.core.get_map().is_some());
}

#[test]
fn leave_failed_addresses_during_command() {
    for command in [Operation::GetStatus, Operation::DeleteBucket { bucket: BUCKET.into() }] {
        for (is_silent, next_proxy) in [(false, 2), (false, 3), (true, 2), (true, 3)] {
            let failed_proxies = [1, 5 - next_proxy];
            let mut harness = connect_name(&failed_proxies);
            harness.silent_nodes.extend(failed_proxies.iter().filter(|_| is_silent));
            harness.submit_with_options(command.clone(), LONG_OPTIONS);
            harness.submit_with_options(build_get(), LONG_OPTIONS);
            harness.advance_time(MAX_FAILOVER_MS);
            let list_proxies = |operation: &Operation| {
                let body = RequestBody::Execute(EncodedOperation::new(operation));
                Vec::from_iter(
                    harness.requests.iter().filter(|sent| sent.request.body == body).map(|sent| sent.node),
                )
            };
            let description = format!("command={command:?}, is_silent={is_silent}");
            assert_eq!(list_proxies(&build_get()).last(), Some(&next_proxy), "{description}");
            if command == Operation::GetStatus {
                assert_eq!(list_proxies(&command).last(), Some(&next_proxy), "{description}");
            } else {
                // The first proxy may have executed the deletion.
                assert_eq!(list_proxies(&command), [1], "{description}");
                assert_eq!(harness.take_error().code, ErrorCode::OutcomeUnknown, "{description}");
            }
        }
    }
}

/// For 10 s, each get times out, while a command is in progress at the first address.
#[test]
fn leave_partly_connected_proxy_and_keep_connection_of_command() {
    let mut harness = connect_name(&[]);
    harness.submit_with_options(Operation::GetStatus, LONG_OPTIONS);
    let command = harness.take_request(1);
    for proxy in [1, 2, 3, 1, 2] {
        harness.submit_with_options(build_get(), Options::with_timeout(Duration::from_secs(2)));
        let sent = harness.take_request(proxy);
        harness.advance_time(1_900);
        let error = Error::new(ErrorCode::RetryLater, "no node serves the shard");
        let response = Response::new(sent.request.id, Ok(Reply::Executed(Box::new(Err(error)))));
        let response = Response { service_time_ms: 1_900, ..response };
        harness.core.handle_response(harness.get_now(), sent.connection, response);
        harness.drain_effects();
        assert_eq!(harness.take_error().code, ErrorCode::RetryLater);
        harness.assert_idle();
        assert!(harness.connections.contains_key(&command.connection), "the command is interrupted");
    }
}

#[test]
fn complete_slow_handshake_with_address_of_one_name() {
    for (is_connected, handshake_ms) in [(false, 4_000), (false, 10_000), (true, 4_000), (true, 10_000)] {
        let mut harness = if is_connected { connect_client(3) } else { create_client(3) };
        harness.disconnect_node(1);
        harness.silent_nodes.extend(1..=3);
        harness.submit_with_options(build_get(), LONG_OPTIONS);
        let mut dial_times_ms = BTreeMap::new();
        let has_connected = (0..handshake_ms + MAX_FAILOVER_MS).any(|elapsed_ms| {
            harness.advance_time(1);
            harness.connections.keys().any(|&connection| {
                elapsed_ms - *dial_times_ms.entry(connection).or_insert(elapsed_ms) >= handshake_ms
            })
        });
        assert!(has_connected, "no dial lasts {handshake_ms} ms with is_connected={is_connected}");
    }
}

#[test]
fn pass_over_hung_addresses_of_one_name() {
    for (address_count, hung_count) in [(3, 1), (3, 2), (18, 6), (18, 17)] {
        for mut harness in [create_client(address_count), connect_client(address_count)] {
            harness.silent_nodes.extend(1..=hung_count);
            let started_at_ms = harness.now_ms;
            harness.submit(build_get());
            let sent = std::iter::from_fn(|| harness.wait_for_request()).find(|sent| sent.node > hung_count);
            let delay_ms = sent.expect("a healthy address is dialed").sent_at_ms - started_at_ms;
            assert!(
                delay_ms < 1_000,
                "delay_ms is {delay_ms} with hung_count={hung_count}; expected under 1000"
            );
        }
    }
}

#[test]
fn serve_first_call_at_second_address_while_first_is_hung() {
    let mut harness = create_client(3);
    harness.silent_nodes.extend([1, 3]);
    harness.submit(build_get());
    let sent = std::iter::from_fn(|| harness.wait_for_request()).find(|sent| sent.node == 2);
    harness.answer(&sent.expect("the second address is dialed"), Ok(Reply::Proxy));
    serve_get(&mut harness, 2);
}

#[test]
fn leave_failed_address_after_its_name_gains_another() {
    for (is_silent, update_delay_ms) in [(true, 1_000), (true, 7_000), (false, 1_000), (false, 7_000)] {
        for addresses in [vec![1, 2], vec![2]] {
            let mut harness = connect_client(1);
            harness.cut_off_proxies.insert(1);
            harness.silent_nodes.extend(is_silent.then_some(1));
            harness.submit_with_options(build_get(), LONG_OPTIONS);
            harness.advance_time(update_delay_ms);
            harness.resolved_proxies = addresses;
            harness.advance_time(1_100);
            assert_eq!(harness.requests.back().map(|sent| sent.node), Some(2), "is_silent={is_silent}");
        }
    }
}

#[test]
fn keep_removed_address_until_it_is_unused() {
    let mut harness = connect_client(1);
    harness.resolved_proxies = vec![2];
    for _ in 0..3 {
        harness.advance_time(31_000);
        assert_get_served(&mut harness, 1, 0);
    }
    harness.submit_with_options(Operation::DeleteBucket { bucket: BUCKET.into() }, LONG_OPTIONS);
    let command = harness.take_request(1);
    harness.submit(build_get());
    serve_get(&mut harness, 2);
    harness.advance_time(31_000);
    assert_eq!(list_connected_proxies(&harness), [1, 2].into());
    harness.answer(&command, Ok(Reply::Executed(Box::new(Ok(Output::Done)))));
    assert_eq!(harness.take_output(), Output::Done);
    harness.advance_time(31_000);
    assert_get_served(&mut harness, 2, 0);
    assert_eq!(list_connected_proxies(&harness), [2].into());
}

#[test]
fn follow_name_through_replacements_of_all_addresses() {
    let mut harness = connect_client(2);
    for proxy in (3..200).step_by(2) {
        harness.advance_time(1_000);
        // A resolver can return an address twice.
        harness.resolved_proxies = vec![proxy, proxy + 1, proxy];
        harness.silent_nodes = (1..proxy).chain([proxy + 1]).collect();
        assert_get_served(&mut harness, proxy, 1_000);
        assert!(harness.connections.len() <= 4, "connections is {:?}", harness.connections);
    }
    // The low half of a connection's ID is the index of its peer.
    assert!(
        harness.connections.keys().all(|id| (id.0 as u32) < 8),
        "connections is {:?}",
        harness.connections
    );
}

#[test]
fn keep_addresses_while_resolution_fails() {
    let mut harness = connect_client(2);
    harness.resolved_proxies.clear();
    harness.silent_nodes.insert(1);
    assert_get_served(&mut harness, 2, MAX_FAILOVER_MS);
}

#[test]
fn report_refused_handshake_although_other_addresses_of_name_are_closed() {
    let error = Error::new(ErrorCode::Unauthenticated, "unknown CA");
    for (address_count, refusing_proxy) in [(2, 1), (2, 2), (6, 3)] {
        let mut harness = create_client(address_count);
        harness.silent_nodes.extend(1..=address_count);
        harness.submit(build_get());
        while harness.results.is_empty() {
            match harness.connections.pop_first() {
                Some((id, proxy)) if proxy == refusing_proxy => {
                    harness.disconnect(id, Disconnect::Refused(error.clone()))
                }
                Some((id, _)) => harness.disconnect(id, Disconnect::NeverConnected("closed".into())),
                None => harness.advance_time(1),
            }
        }
        assert_eq!(harness.take_error(), error);
    }
}

#[test]
fn wait_for_restart_of_own_proxy_although_other_address_of_name_refuses() {
    let mut harness = connect_client(2);
    harness.silent_nodes.extend(1..=2);
    harness.disconnect_node(1);
    harness.submit(build_get());
    for _ in 0..1_000 {
        while let Some((id, proxy)) = harness.connections.pop_first() {
            let disconnect = match proxy {
                1 => Disconnect::NeverConnected("closed".into()),
                _ => Disconnect::Refused(Error::invalid_argument("another cluster")),
            };
            harness.disconnect(id, disconnect);
        }
        harness.advance_time(1);
    }
    harness.requests.clear();
    harness.silent_nodes.remove(&1);
    serve_get(&mut harness, 1);
}

#[test]
fn fetch_map_from_new_address_of_name_after_all_nodes_are_replaced() {
    let mut harness = Harness::new();
    harness.resolved_proxies = vec![8, 9];
    harness.silent_nodes = (0..=8).collect();
    harness.submit_with_options(build_get(), LONG_OPTIONS);
    let sent = std::iter::from_fn(|| harness.wait_for_request()).find(|sent| sent.node == 9);
    let body = sent.expect("the new address is dialed").request.body;
    assert!(matches!(body, RequestBody::GetMap { .. } | RequestBody::GetShards { .. }), "body is {body:?}");
}

/// Changes the name's addresses, or the state of one proxy.
fn inject_random_fault(harness: &mut Harness, random: &mut StdRng) {
    let proxy = random.random_range(1..=12);
    match random.random_range(0..7) {
        0 | 1 => {
            let address_count = random.random_range(0..4);
            harness.resolved_proxies = (1..=12).sample(random, address_count);
        }
        2 => _ = harness.silent_nodes.remove(&proxy) || harness.silent_nodes.insert(proxy),
        3 => _ = harness.cut_off_proxies.remove(&proxy) || harness.cut_off_proxies.insert(proxy),
        fault_index => {
            let Some(&connection) = harness.connections.keys().choose(random) else { return };
            if fault_index == 4 {
                // The address belongs to another cluster, so no request has left on this connection.
                harness.requests.retain(|sent| sent.connection != connection);
                let error = Error::invalid_argument("the address belongs to another cluster");
                harness.disconnect(connection, Disconnect::Refused(error));
            } else {
                harness.disconnect(connection, Disconnect::Lost);
            }
        }
    }
}

/// Answers the requests at the proxies that are not silent. Returns whether a copy of an operation was executed, or may be.
fn answer_at_running_proxies(harness: &mut Harness, random: &mut StdRng) -> bool {
    let mut may_be_executed = false;
    for sent in std::mem::take(&mut harness.requests) {
        let is_operation = matches!(sent.request.body, RequestBody::Execute(_));
        if !harness.connections.contains_key(&sent.connection) {
            may_be_executed |= is_operation;
        } else if harness.silent_nodes.contains(&sent.node) || random.random_bool(0.5) {
            harness.requests.push_back(sent);
        } else if !is_operation {
            harness.answer(&sent, Ok(Reply::Proxy));
        } else if harness.cut_off_proxies.contains(&sent.node) {
            harness.answer(&sent, Err(PROXY_REFUSAL));
        } else {
            may_be_executed = true;
            harness.answer(&sent, Ok(Reply::Executed(Box::new(Ok(Output::Done)))));
        }
    }
    may_be_executed
}

/// Returns the error code of `write`, and whether a proxy has executed it or still may.
fn run_write_with_faults(
    harness: &mut Harness,
    random: &mut StdRng,
    write: Operation,
) -> (Option<ErrorCode>, bool) {
    let timeout_ms = random.random_range(100..2_000);
    harness.submit_with_options(write, Options::with_timeout(Duration::from_millis(timeout_ms)));
    let (deadline_ms, mut may_be_executed) = (harness.now_ms + timeout_ms + 20, false);
    while harness.results.is_empty() {
        assert!(harness.now_ms < deadline_ms, "the write outlasts timeout_ms={timeout_ms}");
        if random.random_bool(0.2) {
            inject_random_fault(harness, random);
        }
        may_be_executed |= answer_at_running_proxies(harness, random);
        harness.advance_time(20);
    }
    // The next write must not take these copies for its own.
    for sent in std::mem::take(&mut harness.requests) {
        may_be_executed |= matches!(sent.request.body, RequestBody::Execute(_));
        harness.disconnect(sent.connection, Disconnect::Lost);
    }
    (harness.results.pop_front().unwrap().0.err().map(|error| error.code), may_be_executed)
}

#[test]
fn report_no_executed_write_as_rejected_while_addresses_change_at_random() {
    let mut results = BTreeSet::new();
    for seed in 0..200 {
        let (mut harness, mut random) = (create_client(3), StdRng::seed_from_u64(seed));
        let writes = [build_put(None), Operation::DeleteBucket { bucket: BUCKET.into() }];
        for write in writes.into_iter().cycle().take(100) {
            let (code, may_be_executed) = run_write_with_faults(&mut harness, &mut random, write);
            let is_rejected = code.is_some_and(|code| code != ErrorCode::OutcomeUnknown);
            assert!(!(is_rejected && may_be_executed), "code is {code:?} with seed={seed}");
            results.insert(code.map_or("ok", ErrorCode::as_str));
            // The low half of a connection's ID is the index of its peer.
            let peer_indexes = BTreeSet::from_iter(harness.connections.keys().map(|id| id.0 as u32));
            assert_eq!(peer_indexes.len(), harness.connections.len(), "a connection leaks with seed={seed}");
            assert!(peer_indexes.last() < Some(&16), "peer_indexes is {peer_indexes:?} with seed={seed}");
        }
    }
    assert_eq!(results, ["invalid_argument", "ok", "outcome_unknown", "retry_later"].into());
}
