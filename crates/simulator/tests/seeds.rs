//! The seeds that every test run checks.

use std::ops::Range;

use zonemeta_simulator::{
    Counters, run_backlog_seed, run_catch_up_seed, run_churn_seed, run_long_outage_seed, run_seed,
};

fn check_seeds(seeds: Range<u64>) {
    let mut activity = Counters::default();
    for seed in seeds {
        let report = run_seed(seed);
        assert_eq!(report.failure, None, "reproduce with zonemeta-simulator --seeds {seed} --trace");
        activity.add_counters(&report.activity);
    }
    for name in [
        "succeeded",
        "outcome_unknown",
        "elections",
        "log_releases",
        "disks_replaced",
        "splits",
        "moves",
        "migrations",
        "extra_copies",
        "nodes_decommissioned",
        "restored_keys_checked",
    ] {
        assert!(activity.0.get(name) > Some(&0), "the seeds never exercised {name}");
    }
}

#[test]
fn pass_seeds_below_25() {
    check_seeds(0..25);
}

#[test]
fn pass_seeds_25_to_50() {
    check_seeds(25..50);
}

#[test]
fn survive_zone_loss_during_churn() {
    for seed in 0..4 {
        assert_eq!(
            run_churn_seed(seed).failure,
            None,
            "reproduce with zonemeta-simulator --churn --seeds {seed} --trace"
        );
    }
}

#[test]
fn survive_zone_loss_behind_backlog() {
    for seed in [0, 1, 2, 3, 5, 6, 19, 84] {
        assert_eq!(
            run_backlog_seed(seed).failure,
            None,
            "reproduce with zonemeta-simulator --backlog --seeds {seed} --trace"
        );
    }
}

#[test]
fn survive_zone_loss_during_catch_up() {
    for seed in 0..12 {
        assert_eq!(
            run_catch_up_seed(seed).failure,
            None,
            "reproduce with zonemeta-simulator --catch-up --seeds {seed} --trace"
        );
    }
}

#[test]
fn use_bounded_space_through_a_long_outage() {
    assert_eq!(run_long_outage_seed(0).failure, None);
}

#[test]
fn reproduce_run_from_seed() {
    let reports: Vec<_> = (0..5).map(run_seed).collect();
    // Another thread has other hash seeds and addresses.
    let repeated_reports = std::thread::spawn(|| (0..5).map(run_seed).collect::<Vec<_>>()).join().unwrap();
    assert_eq!(reports, repeated_reports);
    assert_ne!(reports[0].digest, reports[1].digest);
}

/// In this seed, a split creates a replica for whose rollback check no voter has reported a log.
#[test]
fn name_no_node_for_bound_without_source() {
    assert_eq!(run_seed(28769).failure, None);
}

/// In this seed, a learner shares its node with a standby, whose tick falls between each vote and the first append.
#[test]
fn keep_new_leader_beside_learner_and_standby_on_one_node() {
    assert_eq!(run_seed(76234).failure, None);
}
