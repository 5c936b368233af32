use std::sync::Arc;

use crate::harness::*;

/// Three unanswered requests are worth a ping.
fn send_three_puts(harness: &mut Harness) -> [Sent; 3] {
    [(); 3].map(|()| {
        harness.submit(build_put(None));
        harness.take_request(1)
    })
}

#[test]
fn follow_redirect_within_attempt_and_remember_leader() {
    let mut harness = Harness::new();
    harness.submit_with_options(build_put(None), build_options(500, 1, RetryPolicy::Backoff));
    harness.answer_next(1, build_redirect(3));
    harness.answer_next(3, Ok(COMMITTED));
    assert_eq!(harness.results[0].1, AttemptCounts::default());
    assert!(matches!(harness.take_output(), Output::Written(Written { version: 7, .. })));

    harness.submit(build_get());
    harness.take_request(3);
}

#[test]
fn delay_hops_of_redirect_cycle() {
    let mut harness = Harness::new();
    harness.submit_with_options(build_put(None), build_options(500, 1, RetryPolicy::Immediate));
    let mut request_count = 0;
    while let Some(sent) = harness.wait_for_request() {
        request_count += 1;
        assert!(request_count < 30);
        harness.answer(&sent, build_redirect(sent.node % 2 + 1));
    }
    assert_eq!(harness.take_error().code, ErrorCode::RetryLater);
}

#[test]
fn ask_every_replica_when_none_knows_leader() {
    let mut harness = Harness::new();
    harness.submit(build_get());
    for node in [1, 2, 3] {
        harness.answer_next(node, Err(Rejection::NotLeader { leader: None }));
    }
    assert_eq!(harness.wait_for_request().unwrap().node, 1);
}

#[test]
fn resend_to_successor_after_350_ms_of_silence() {
    let mut harness = Harness::new();
    harness.silent_nodes.insert(1);
    harness.submit_with_options(build_put(None), build_options(500, 1, RetryPolicy::Backoff));
    let first = harness.take_request(1);
    let second = harness.wait_for_request().unwrap();
    assert_eq!((second.node, second.sent_at_ms - first.sent_at_ms), (2, 350));
    assert_eq!(second.request.body, first.request.body);
    assert_eq!(second.request.timeout_ms, 150);

    harness.submit(build_get());
    harness.assert_idle();
    harness.answer(&second, Ok(COMMITTED));
    assert!(matches!(harness.take_output(), Output::Written(_)));
    harness.take_request(2);
}

#[test]
fn send_successor_one_copy_for_all_attempts_of_an_election() {
    let mut harness = Harness::new();
    harness.silent_nodes.insert(1);
    harness.submit_with_options(build_put(None), build_options(500, 4, RetryPolicy::Backoff));
    harness.take_request(1);
    let held = harness.wait_for_request().unwrap();
    assert_eq!((held.node, held.request.timeout_ms), (2, 1650));
    harness.advance_time(1000);
    harness.assert_idle();
    harness.answer(&held, Ok(COMMITTED));
    assert!(matches!(harness.take_output(), Output::Written(_)));
}

#[test]
fn release_waiting_writes_after_a_lookup_finds_the_leader() {
    let mut harness = Harness::new();
    (0..2).for_each(|_| harness.submit(build_put(None)));
    let mut sent = harness.take_request(1);
    while sent.get_shard_request().is_mutation() || !harness.requests.is_empty() {
        harness.answer(&sent, Err(Rejection::NotLeader { leader: None }));
        sent = harness.wait_for_request().unwrap();
    }
    harness.answer(&sent, Ok(Reply::Record(None)));
    for write in [harness.take_request(sent.node), harness.take_request(sent.node)] {
        assert!(write.get_shard_request().is_mutation(), "{write:?}");
        harness.answer(&write, Ok(COMMITTED));
        assert!(matches!(harness.take_output(), Output::Written(_)));
    }
}

#[test]
fn accept_first_copy_from_paused_leader() {
    let mut harness = Harness::new();
    harness.silent_nodes.insert(1);
    harness.submit(build_put(None));
    let first = harness.take_request(1);
    let second = harness.wait_for_request().unwrap();
    harness.answer(&first, Ok(COMMITTED));
    assert!(matches!(harness.take_output(), Output::Written(_)));
    harness.answer(&second, Ok(COMMITTED));
    harness.assert_idle();

    harness.submit(build_get());
    harness.take_request(1);
}

#[test]
fn trust_neither_leaders_nor_round_trip_of_answer_that_waited_for_an_outage() {
    let mut harness = Harness::new();
    harness.silent_nodes.insert(1);
    harness.submit(build_put(None));
    let delayed = harness.take_request(1);
    for _ in 0..50 {
        let sent = harness.wait_for_request().unwrap();
        harness.answer(&sent, Ok(COMMITTED));
        harness.take_output();
        harness.advance_time(100);
        harness.submit(build_put(None));
    }
    harness.answer_next(2, Ok(COMMITTED));
    harness.take_output();
    let leader_hints = [1, 2].map(|shard_id| (ShardId(shard_id), Some(NodeId(1)))).into();
    let response = Response { leader_hints, ..Response::new(delayed.request.id, build_redirect(3)) };
    harness.core.handle_response(harness.get_now(), delayed.connection, response);

    harness.submit(build_put(None));
    harness.answer_next(2, build_redirect(1));
    let lost = harness.take_request(1);
    let copy = harness.wait_for_request().unwrap();
    assert!(copy.node == 2 && copy.sent_at_ms - lost.sent_at_ms < 1500, "{lost:?} {copy:?}");
}

#[test]
fn keep_waiting_for_slow_node_that_answers_pings() {
    let mut harness = Harness::new();
    let [sent, ..] = send_three_puts(&mut harness);
    harness.advance_time(900);
    harness.assert_idle();
    harness.answer(&sent, Ok(COMMITTED));
    assert!(matches!(harness.take_output(), Output::Written(_)));
}

/// A ping would add to the queue of a node that is only slow, so a single late request goes to a follower instead.
#[test]
fn complete_single_late_write_at_its_leader_after_asking_one_follower() {
    for client_pause_ms in [0, 600] {
        let mut harness = Harness::new();
        harness.submit_with_options(build_put(None), build_options(2000, 1, RetryPolicy::Backoff));
        let sent = harness.take_request(1);
        harness.now_ms += client_pause_ms;
        let copy = harness.wait_for_request().unwrap();
        assert!(copy.sent_at_ms - sent.sent_at_ms >= client_pause_ms + 250, "{copy:?}");
        harness.answer(&copy, build_redirect(1));
        harness.advance_time(300);
        assert!(
            harness.requests.len() <= 1 && harness.requests.iter().all(|sent| sent.node == copy.node),
            "{:?}",
            harness.requests
        );
        harness.answer(&sent, Ok(COMMITTED));
        assert!(matches!(harness.take_output(), Output::Written(_)));
    }
}

#[test]
fn suspect_no_node_after_pause_of_client() {
    let mut harness = Harness::new();
    send_three_puts(&mut harness);
    harness.now_ms += 600;
    harness.advance_time(300);
    harness.assert_idle();
}

#[test]
fn postpone_suspicion_while_client_is_behind() {
    let mut harness = Harness::new();
    harness.silent_nodes.insert(1);
    harness.submit(build_put(None));
    harness.take_request(1);
    harness.advance_time(110);
    harness.now_ms += 600;
    harness.advance_time(10);
    harness.assert_idle();
    assert_eq!(harness.wait_for_request().unwrap().node, 2);
}

#[test]
fn reconnect_to_returned_node_before_it_leads() {
    let mut harness = Harness::new();
    harness.submit(build_put(None));
    let first = harness.take_request(1);
    harness.disconnect(first.connection, Disconnect::Lost);
    harness.answer_next(2, Ok(COMMITTED));
    harness.take_output();
    harness.advance_time(2000);

    // Node 1 answers the ping that this put causes, so it is not suspect when it leads again.
    harness.submit(build_put(None));
    harness.answer_next(2, build_redirect(1));
    harness.take_request(1);
    harness.submit(build_put(None));
    harness.take_request(1);
}

#[test]
fn ask_successor_again_after_redirect_to_suspect_node() {
    let mut harness = Harness::new();
    harness.silent_nodes.insert(1);
    harness.submit(build_put(None));
    harness.take_request(1);
    let second = harness.wait_for_request().unwrap();
    harness.answer(&second, build_redirect(1));
    let third = harness.wait_for_request().unwrap();
    assert_eq!(third.node, 2);
    assert!(third.sent_at_ms - second.sent_at_ms <= 110, "{third:?}");
}

#[test]
fn replace_silent_connection_and_follow_redirect_to_restarted_node() {
    let mut harness = Harness::new();
    harness.silent_nodes.insert(1);
    harness.submit(build_get());
    let first = harness.take_request(1);
    let second = harness.wait_for_request().unwrap();
    harness.answer(&second, Ok(Reply::Record(None)));
    harness.advance_time(20_000);
    assert!(harness.connections.contains_key(&first.connection));

    harness.submit(build_get());
    harness.answer_next(2, build_redirect(1));
    assert!(harness.answer_next(2, build_redirect(1)).is_relayed);
    harness.silent_nodes.clear();
    harness.advance_time(2);
    harness.answer_next(2, build_redirect(1));
    assert_ne!(harness.take_request(1).connection, first.connection);
}

#[test]
fn resend_at_once_after_disconnect_and_ignore_ended_connection() {
    let mut harness = Harness::new();
    harness.submit(build_put(None));
    let first = harness.take_request(1);
    harness.disconnect(first.connection, Disconnect::Lost);
    assert_eq!(harness.take_request(2).request.body, first.request.body);
    harness.disconnect(first.connection, Disconnect::Lost);
    harness.answer(&first, Ok(COMMITTED));
    harness.assert_idle();
}

#[test]
fn ask_other_replica_after_attempt_timeout() {
    let mut harness = Harness::new();
    harness.submit(build_get());
    harness.take_request(1);
    assert_eq!(harness.wait_for_request().unwrap().node, 2);
}

#[test]
fn limit_dial_rate_while_cluster_is_down() {
    let mut harness = Harness::new();
    harness.silent_nodes.extend([1, 2, 3]);
    (0..100).for_each(|_| {
        harness.submit_with_options(build_put(None), build_options(1000, 1, RetryPolicy::Immediate))
    });
    let mut dial_count = 0;
    for _ in 0..1001 {
        while let Some((&connection, _)) = harness.connections.first_key_value() {
            dial_count += 1;
            assert!(dial_count <= 3 * 41);
            harness.disconnect(connection, Disconnect::NeverConnected("connection refused".into()));
        }
        harness.advance_time(1);
    }
    assert_eq!(harness.results.len(), 100);
    while !harness.results.is_empty() {
        let error = harness.take_error();
        assert!(
            error.code == ErrorCode::RetryLater && error.message.contains("connection refused"),
            "{error}"
        );
    }
}

#[test]
fn fetch_map_from_second_seed_when_first_is_silent() {
    let mut harness = Harness::new_cold(CoreSettings::new(vec!["endpoint:8".into(), "endpoint:9".into()]));
    harness.silent_nodes.insert(8);
    harness.submit(Operation::ListBuckets);
    let first = harness.take_request(8);
    let second = harness.wait_for_request().unwrap();
    assert_ne!(first.connection, second.connection);
    assert_eq!(second.node, 9);
    harness.answer(&second, Ok(Reply::Map(Arc::new(build_map()))));
    harness.take_request(1);
    assert_eq!(harness.connections.values().collect::<Vec<_>>(), [&1]);
}

#[test]
fn report_refusal_of_every_seed() {
    let mut harness = Harness::new_cold(build_settings());
    harness.submit(build_put(None));
    let refusal = Error::new(ErrorCode::Unauthenticated, "unknown issuer");
    for _ in 0..2 {
        let sent = harness.take_request(0);
        harness.disconnect(sent.connection, Disconnect::Refused(refusal.clone()));
    }
    assert_eq!(harness.take_error(), refusal);
}

#[test]
fn stop_all_activity_after_operation_times_out_without_map() {
    let mut harness = Harness::new_cold(build_settings());
    harness.silent_nodes.insert(0);
    harness.submit(build_put(None));
    harness.advance_time(5000);
    assert_eq!(harness.take_error().code, ErrorCode::RetryLater);
    harness.advance_time(3000);
    assert_eq!(harness.core.get_deadline(), None);
}

#[test]
fn ask_other_replica_after_repeated_overload_rejections() {
    let mut harness = Harness::new();
    harness.advance_time(500);
    harness.submit(build_get());
    for expected_node in [1, 1, 1, 2] {
        let sent = harness.wait_for_request().unwrap();
        assert_eq!(sent.node, expected_node);
        harness.answer(&sent, Err(OVERLOADED));
    }
}

#[test]
fn send_only_pings_until_an_unreachable_replica_answers() {
    let mut harness = Harness::new();
    harness.silent_nodes.extend([1, 2, 3]);
    harness.submit(build_put(None));
    for _ in 0..700 {
        while let Some((&connection, _)) = harness.connections.first_key_value() {
            harness.disconnect(connection, Disconnect::NeverConnected("connection refused".into()));
        }
        harness.advance_time(1);
    }
    let nodes: Vec<_> = harness.requests.drain(..).map(|sent| sent.node).collect();
    assert_eq!(nodes, [1]);
    harness.silent_nodes.remove(&3);
    let restarted_at_ms = harness.now_ms;
    harness
        .connections
        .clone()
        .into_keys()
        .for_each(|connection| harness.disconnect(connection, Disconnect::Lost));
    let sent = harness.wait_for_request().unwrap();
    assert!(sent.node == 3 && sent.sent_at_ms - restarted_at_ms <= 50, "{sent:?}");
    harness.answer(&sent, Ok(COMMITTED));
    assert_eq!(harness.results[0].1, AttemptCounts::default());
}

#[test]
fn keep_asking_overloaded_node_that_has_just_served_the_shard() {
    let mut harness = Harness::new();
    harness.submit_with_options(build_get(), build_options(500, 6, RetryPolicy::Immediate));
    (0..6).for_each(|_| drop(harness.answer_next(1, Err(OVERLOADED))));
    assert_eq!(harness.take_error().code, ErrorCode::RetryLater);
}

#[test]
fn relay_through_a_follower_until_the_leader_is_reachable() {
    let mut harness = Harness::new();
    harness.silent_nodes.insert(1);
    harness.submit(build_put(None));
    let first = harness.take_request(1);
    harness.disconnect(first.connection, Disconnect::Lost);
    harness.advance_time(100);
    assert!(!harness.answer_next(2, build_redirect(1)).is_relayed);
    assert!(harness.answer_next(2, Ok(COMMITTED)).is_relayed);

    harness.silent_nodes.clear();
    harness.advance_time(1900);
    for (expected_node, is_relayed) in [(2, true), (1, false)] {
        harness.submit(build_put(None));
        assert_eq!(harness.answer_next(expected_node, Ok(COMMITTED)).is_relayed, is_relayed);
    }
}

#[test]
fn probe_members_suspected_earlier_when_the_only_responsive_one_names_no_leader() {
    let mut harness = Harness::new();
    harness.silent_nodes.extend([1, 2]);
    harness.submit(build_put(None));
    let sent =
        std::iter::repeat_with(|| harness.wait_for_request().unwrap()).find(|sent| sent.node == 3).unwrap();
    harness.silent_nodes.clear();
    let mut sent = Some(sent);
    for _ in 0..3 {
        while let Some(request) = sent.take().or_else(|| harness.wait_for_request()) {
            if request.node != 3 {
                return;
            }
            harness.answer(&request, Err(Rejection::NotLeader { leader: None }));
        }
        harness.take_error();
        harness.submit(build_put(None));
    }
    panic!("three puts have asked only node 3");
}
