//! A fleet of clients on a network that is short of packets.

use std::collections::BTreeSet;

use crate::fleet::*;
use crate::harness::*;

/// With three packets for each, the network carries 2,666 operations/s.
const SETTINGS: FleetSettings = FleetSettings {
    client_count: 540,
    node_count: 9,
    packets_per_s: 12_000,
    background_packets_per_s: 4000,
    ops_per_s: 810,
    overload_ops_per_s: 27_000,
    overload_seconds: 20..30,
    duration_s: 33,
    has_application_retries: false,
    has_probes: false,
    stall_gap_ms: None,
    service_time_ms: 0,
};
const CAPACITY_OPS_PER_S: u64 = 2666;

#[test]
fn serve_a_load_just_below_capacity() {
    let seconds = run_fleet(&FleetSettings { overload_ops_per_s: 2430, ..SETTINGS });
    let failed_count: u64 = seconds.iter().map(|counts| counts.offered - counts.succeeded).sum();
    assert!(failed_count < 243, "{seconds:?}");
}

#[test]
fn keep_throughput_under_overload_and_recover_after_it() {
    for (client_count, node_count, overload_ops_per_s) in [(540, 9, 8000), (540, 9, 27_000), (6, 600, 27_000)]
    {
        let settings = FleetSettings { client_count, node_count, overload_ops_per_s, ..SETTINGS };
        let seconds = run_fleet(&settings);
        let succeeded_count: u64 = seconds[20..30].iter().map(|counts| counts.succeeded).sum();
        assert!(succeeded_count > 8 * CAPACITY_OPS_PER_S, "{settings:?}: {seconds:?}");
        assert!(
            seconds.iter().all(|counts| counts.timed_out < counts.offered / 100),
            "{settings:?}: {seconds:?}"
        );
        assert!(
            seconds[31..].iter().all(|counts| counts.succeeded == counts.offered),
            "{settings:?}: {seconds:?}"
        );
    }
}

#[test]
fn keep_throughput_and_recover_when_applications_repeat_failed_calls_at_once() {
    for overload_ops_per_s in [10_800, 27_000] {
        let seconds = run_fleet(&FleetSettings {
            overload_ops_per_s,
            has_application_retries: true,
            duration_s: 35,
            ..SETTINGS
        });
        let succeeded_count: u64 = seconds[20..30].iter().map(|counts| counts.succeeded).sum();
        assert!(succeeded_count > 7 * CAPACITY_OPS_PER_S, "{seconds:?}");
        assert!(seconds[32..].iter().all(|counts| counts.succeeded == counts.offered), "{seconds:?}");
    }
}

/// An equal share of the network would take client 0 ten seconds for one request to each shard.
#[test]
fn reach_every_shard_from_one_client_while_others_overload_the_network() {
    for has_application_retries in [false, true] {
        let seconds = run_fleet(&FleetSettings {
            node_count: 48,
            overload_ops_per_s: 10_800,
            overload_seconds: 40..60,
            duration_s: 60,
            has_application_retries,
            has_probes: true,
            ..SETTINGS
        });
        for interval in seconds[43..].windows(7) {
            let slots = BTreeSet::from_iter(interval.iter().flat_map(|counts| &counts.probed_slots));
            assert_eq!(slots.len(), 48, "has_application_retries={has_application_retries}: {interval:?}");
        }
    }
}

/// The clients' host loses a fifth or a third of its time, and its queue has the capacity to catch up.
#[test]
fn delay_calls_through_stalls_of_the_host_instead_of_rejecting_them() {
    for stall_gap_ms in [1000, 500] {
        let seconds = run_fleet(&FleetSettings {
            client_count: 15,
            node_count: 60,
            packets_per_s: 40_000,
            background_packets_per_s: 0,
            ops_per_s: 5000,
            overload_ops_per_s: 5000,
            overload_seconds: 5..45,
            duration_s: 45,
            stall_gap_ms: Some(stall_gap_ms),
            service_time_ms: 25,
            ..SETTINGS
        });
        let failed_count: u64 = seconds[5..].iter().map(|counts| counts.offered - counts.succeeded).sum();
        assert!(failed_count < 40 * 5000 / 1000, "stall_gap_ms={stall_gap_ms}: {seconds:?}");
    }
}

#[test]
fn leave_node_that_answers_only_abandoned_requests() {
    let mut harness = Harness::new();
    harness.silent_nodes.insert(1);
    harness.submit(build_put(None));
    harness.answer_next(1, Ok(COMMITTED));
    let abandoned = [(); 100].map(|()| {
        harness.submit_with_options(build_get(), build_options(40, 1, RetryPolicy::Immediate));
        harness.take_request(1)
    });
    let mut put_nodes = Vec::new();
    for late in abandoned {
        harness.advance_time(50);
        harness.answer(&late, Ok(Reply::Record(None)));
        harness.submit(build_put(None));
        harness.submit(Operation::CallNode { node_id: NodeId(3), body: Box::new(RequestBody::Ping) });
        while let Some(sent) = harness.requests.pop_front() {
            put_nodes.push(sent.node);
        }
    }
    assert!(put_nodes.contains(&2), "{put_nodes:?}");
}

/// A queue of several seconds delivers an answer now and then, and new calls would join it.
#[test]
fn suspect_node_until_one_of_its_answers_is_timely() {
    for is_ping_answered in [false, true] {
        let mut harness = Harness::new();
        harness.silent_nodes.insert(1);
        let late = [(); 2].map(|()| {
            harness.submit(build_get());
            harness.take_request(1)
        });
        for (index, sent) in late.iter().enumerate() {
            for _ in 0..20 {
                harness.advance_time(100);
                harness.submit(Operation::CallNode { node_id: NodeId(3), body: Box::new(RequestBody::Ping) });
            }
            harness.requests.clear();
            harness.silent_nodes.retain(|_| index == 0 || !is_ping_answered);
            harness.answer(sent, Ok(Reply::Record(None)));
        }
        harness.submit(build_get());
        assert_eq!(harness.take_any_request().node == 1, is_ping_answered);
    }
}
