//! Small instances of `examples/large_cluster.rs`.

use std::time::Duration;

use zonemeta_simulator::{LargeClusterEvent, LargeClusterOptions, LoadBalance, run_large_cluster};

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
    };
    let (mut initial_balance, mut failovers) = (None, Vec::new());
    run_large_cluster(options, &mut |event| match event {
        LargeClusterEvent::Balancing { balance, .. } => _ = initial_balance.get_or_insert(balance),
        LargeClusterEvent::Failover(report) => failovers.push(report),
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
fn fail_over_evenly_from_a_precomputed_map() {
    assert!(check_failovers(true, 0).leader_ratio <= 1.15);
}
