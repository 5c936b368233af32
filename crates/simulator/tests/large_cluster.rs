//! Small instances of `examples/large_cluster.rs` and `examples/congestion.rs`.

use std::time::Duration;

use clap::Parser;
use zonemeta_simulator::{
    CongestionOptions, CongestionReport, CongestionSecond, LargeClusterEvent, LargeClusterOptions,
    LoadBalance, run_congestion, run_large_cluster,
};

/// Loses each zone with and without the controller, and returns the balance at the start.
fn check_failovers(is_precomputed: bool, balancing_s: u64) -> LoadBalance {
    let options = LargeClusterOptions {
        node_count: 18,
        seed: 0,
        shard_rate: 12,
        balancing_time: Duration::from_secs(balancing_s),
        is_precomputed,
        failovers: [true, false]
            .into_iter()
            .flat_map(|is_reachable| (0..3).map(move |zone| (zone, is_reachable)))
            .collect(),
        survivor_failure_count: 0,
    };
    let (mut initial_balance, mut failovers) = (None, Vec::new());
    run_large_cluster(options, &mut |event| match event {
        LargeClusterEvent::Balancing { balance, .. } => _ = initial_balance.get_or_insert(balance),
        LargeClusterEvent::Failover(report) => failovers.push(report),
        LargeClusterEvent::SurvivorFailure(report) => panic!("{report:?} was not requested"),
    })
    .unwrap();
    assert_eq!(failovers.len(), 6);
    for report in failovers {
        println!("{report:?}");
        assert!(report.writable_after <= Duration::from_secs(1), "{report:?}");
        assert!(report.balance.work_ratio <= 1.15 && report.balance.leader_ratio <= 1.15, "{report:?}");
        // The top node is one of 12 survivors, and may take 1.5 times its share.
        assert!(report.orphaned_count > 0 && report.takeover_share <= 1.5 / 12.0, "{report:?}");
    }
    initial_balance.unwrap()
}

#[test]
fn fail_over_evenly_once_the_controller_has_balanced() {
    let initial_balance = check_failovers(false, 40);
    assert!(initial_balance.leader_ratio > 1.2, "{initial_balance:?} needs no planner");
}

#[test]
fn stay_writable_while_survivors_fail_one_after_another() {
    let options = LargeClusterOptions {
        node_count: 18,
        seed: 0,
        shard_rate: 4,
        balancing_time: Duration::ZERO,
        is_precomputed: true,
        failovers: vec![(0, true)],
        survivor_failure_count: 3,
    };
    let mut failover_times = Vec::new();
    run_large_cluster(options, &mut |event| {
        if let LargeClusterEvent::SurvivorFailure(report) = event {
            failover_times.push(report.writable_after);
        }
    })
    .unwrap();
    assert_eq!(failover_times.len(), 3);
    assert!(failover_times.iter().all(|&time| time <= Duration::from_secs(5)), "{failover_times:?}");
}

#[test]
fn fail_over_evenly_from_a_precomputed_map() {
    assert!(check_failovers(true, 0).leader_ratio <= 1.15);
}

/// The zone is cut off from second 3 to second 13.
fn cut_off_zone(flags: &str) -> CongestionReport {
    run_with_flags(&format!("--nodes 18 --clients 900 {flags}"))
}

fn run_with_flags(flags: &str) -> CongestionReport {
    let command = format!("congestion {flags}");
    run_congestion(&CongestionOptions::parse_from(command.split_whitespace()), &mut |second| {
        println!("{second:?}")
    })
    .unwrap()
}

/// Returns the lower ratio of writes and lookups.
fn compute_success_ratio(seconds: &[CongestionSecond]) -> f64 {
    let compute_ratio = |is_write: bool| {
        let counts = seconds.iter().map(|second| if is_write { second.writes } else { second.lookups });
        let succeeded_count: u64 = counts.clone().map(|counts| counts.succeeded).sum();
        let failed_count: u64 = counts.map(|counts| counts.retry_later + counts.timed_out).sum();
        succeeded_count as f64 / (succeeded_count + failed_count).max(1) as f64
    };
    compute_ratio(true).min(compute_ratio(false))
}

#[test]
fn serve_many_clients_through_a_zone_cut_on_machines_of_finite_speed() {
    let report = cut_off_zone("");
    assert!(
        report.writable_after.is_some_and(|delay| delay <= Duration::from_secs(2)),
        "{:?}",
        report.writable_after
    );
    assert!(report.balance.work_ratio <= 1.15, "{:?}", report.balance);
    let success_ratio = compute_success_ratio(&report.seconds[8..]);
    assert!(success_ratio >= 0.999, "success_ratio is {success_ratio}");
}

#[test]
fn serve_many_clients_through_a_zone_cut_with_a_slow_machine() {
    for zone in 0..3 {
        let report = cut_off_zone(&format!("--slow-percent 5 --zone {zone}"));
        let (writable_after, success_ratio) =
            (report.writable_after, compute_success_ratio(&report.seconds[8..]));
        assert!(
            writable_after.is_some_and(|delay| delay <= Duration::from_secs(2)) && success_ratio >= 0.999,
            "zone {zone}: writable_after is {writable_after:?} and success_ratio is {success_ratio}"
        );
    }
}

/// All clients start at once, and half of their lookups need the catalog. The operation rate is constant.
#[test]
fn concentrate_no_requests_on_one_node_as_the_client_count_grows() {
    let [few, many] = [100, 1000].map(|client_count| {
        let report = run_with_flags(&format!(
            "--nodes 48 --clients {client_count} --cold-clients --catalog-percent 50 --shard-rate 4 \
             --packet-rate 1000000 --message-us 0 --before-s 1 --cut-s 3 --after-s 0"
        ));
        assert_eq!(compute_success_ratio(&report.seconds[..1]), 1.0);
        for second in &report.seconds {
            let mut counts = second.node_request_counts.clone();
            counts.sort_unstable();
            // A third of the nodes are cut off.
            let [typical_count, max_count] =
                [counts.len() * 2 / 3, counts.len() - 1].map(|index| counts[index]);
            assert!(max_count <= 2 * typical_count, "client_count={client_count}: {second:?}");
        }
        report.seconds.iter().map(|second| second.controller_request_count).sum::<u64>()
    });
    assert!(many <= few + few / 4, "the controller's request count grew from {few} to {many}");
}

/// A machine that has just dropped to half speed cannot carry its share during the cut, and it is one of 12 survivors.
#[test]
fn confine_failures_to_the_shards_of_a_slow_machine() {
    for zone in 0..3 {
        let report = cut_off_zone(&format!("--slow-percent 5 --sudden-slowdown --zone {zone}"));
        let [cut_ratio, final_ratio] =
            [8..13, 28..33].map(|seconds| compute_success_ratio(&report.seconds[seconds]));
        assert!(
            cut_ratio >= 0.8 && final_ratio >= 0.99,
            "zone {zone}: success ratios are {cut_ratio} and {final_ratio}"
        );
        assert!(
            report.writable_after.is_some_and(|delay| delay <= Duration::from_secs(10)),
            "zone {zone}: {:?}",
            report.writable_after
        );
    }
}

/// Without relays, the first case collapses. In the second, their followers saturate too, and clients must reject.
#[test]
fn keep_serving_when_machines_run_out_of_packets() {
    for (packet_rate, min_success_ratio) in [(2500, 0.999), (2000, 0.9)] {
        let report = cut_off_zone(&format!(
            "--slow-percent 11 --sudden-slowdown --packet-rate {packet_rate} --before-s 1 --after-s 6"
        ));
        let success_ratio = compute_success_ratio(&report.seconds[6..]);
        assert!(
            success_ratio >= min_success_ratio,
            "packet_rate={packet_rate}: success_ratio is {success_ratio}"
        );
    }
}

/// In the fifth second of a twelvefold load, more operations must succeed than before it.
fn check_surge_with_application_retries(node_count: usize) {
    let report = run_with_flags(&format!(
        "--nodes {node_count} --clients {} --shard-rate 6 --surge-factor 12 --application-retries \
         --packet-rate 2000 --message-us 0 --before-s 1 --cut-s 5 --after-s 0",
        60 * node_count
    ));
    let [normal_count, surge_count] =
        [0, 5].map(|index| report.seconds[index].writes.succeeded + report.seconds[index].lookups.succeeded);
    assert!(surge_count > normal_count, "successes fell from {normal_count} to {surge_count} per second");
}

#[test]
fn keep_serving_application_retries_on_nine_nodes() {
    check_surge_with_application_retries(9);
}

#[test]
fn keep_serving_application_retries_on_18_nodes() {
    check_surge_with_application_retries(18);
}

/// The network carries the normal load, but not four calls for each operation.
#[test]
fn recover_from_application_retries_on_a_full_network() {
    let report = run_with_flags(
        "--nodes 9 --clients 540 --shard-rate 6 --surge-factor 12 --application-retries \
         --packet-rate 900 --message-us 0 --before-s 4 --cut-s 2 --after-s 14",
    );
    assert!(compute_success_ratio(&report.seconds[..4]) >= 0.99, "{:?}", &report.seconds[..4]);
    let success_ratio = compute_success_ratio(&report.seconds[17..]);
    assert!(success_ratio >= 0.99, "the retries sustain the queue: success_ratio is {success_ratio}");
}

#[test]
fn lose_at_most_the_share_of_one_slow_machine_in_21() {
    for slowdown_factor in [4, 25] {
        let report = run_with_flags(&format!(
            "--nodes 21 --clients 1000 --slow-percent 4 --sudden-slowdown --slowdown-factor {slowdown_factor} \
             --surge-factor 1 --application-retries --before-s 0 --cut-s 8 --after-s 0"
        ));
        let [initial_ratio, later_ratio] =
            [0..3, 3..8].map(|seconds| compute_success_ratio(&report.seconds[seconds]));
        assert!(
            initial_ratio >= 20.0 / 21.0 && later_ratio >= 0.999,
            "slowdown_factor={slowdown_factor}: success ratios are {initial_ratio} and {later_ratio}"
        );
    }
}

/// Neighbouring slow machines congest each other's followers, so none of them is reported as congested.
#[test]
fn keep_serving_through_a_zone_cut_when_a_quarter_of_the_machines_become_slow() {
    let report = run_with_flags(
        "--nodes 18 --clients 180 --application-retries --before-s 3 --cut-s 7 --after-s 4 --slow-percent 25 --sudden-slowdown",
    );
    assert!(report.writable_after.is_some(), "a shard accepted no write");
    let [during_cut, after_return] =
        [7..10, 12..14].map(|seconds| compute_success_ratio(&report.seconds[seconds]));
    assert!(during_cut > 0.8 && after_return > 0.98, "during_cut={during_cut}, after_return={after_return}");
}
