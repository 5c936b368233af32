//! Runs the production node, log and client logic on virtual time, network and disks, under seeded faults.
//!
//! A run is one thread and a function of its seed. docs/development/simulator.md describes the model and the checks.

mod backlog;
mod capacity;
mod catch_up;
mod churn;
mod clients;
mod damage;
mod disk;
mod duplicate_process;
mod durability;
mod engine;
mod epochs;
mod faults;
mod full_disks;
mod health;
mod invariants;
mod large_cluster;
mod lasting_faults;
mod latent_damage;
mod lease_faults;
mod long_outage;
mod machine;
mod network;
mod operator;
mod outage;
mod partitions;
mod phases;
mod process;
mod quorum_loss;
mod random;
mod ranges;
mod reconfiguration;
mod report;
mod scenario;
mod second_failure;
mod threads;
mod time;
mod upgrade;
mod waits;
mod workload;
mod world;
mod zone_rollback;

use std::panic::{self, AssertUnwindSafe};

pub use clients::ResultCounts;
pub use large_cluster::{
    CongestionOptions, CongestionReport, CongestionSecond, FailoverReport, LargeClusterEvent,
    LargeClusterOptions, LoadBalance, SurvivorFailureReport, run_congestion, run_large_cluster,
};
pub use report::{Counters, RunReport};
use world::{CheckResult, World};

/// Runs one seed. Each step is logged through `tracing`.
pub fn run_seed(seed: u64) -> RunReport {
    run_world(World::new(seed), World::run_phases)
}

/// Like [`run_seed`], but the only faults are single nodes' failures, each with the loss of a zone.
pub fn run_churn_seed(seed: u64) -> RunReport {
    run_world(World::create_for_churn(seed), World::run_churn)
}

/// Like [`run_seed`], but the only fault is a zone's long outage, on small disks.
pub fn run_long_outage_seed(seed: u64) -> RunReport {
    run_world(World::create_for_long_outage(seed), World::run_long_outage)
}

/// Like [`run_seed`], but the only fault is a zone's loss after a burst of writes over slow links.
pub fn run_backlog_seed(seed: u64) -> RunReport {
    run_world(World::create_for_backlog(seed), World::run_backlog)
}

/// Like [`run_seed`], but the only fault is a zone's loss while another catches up or is rebuilt.
pub fn run_catch_up_seed(seed: u64) -> RunReport {
    run_world(World::create_for_catch_up(seed), World::run_catch_up)
}

fn run_world(mut world: World, run: fn(&mut World) -> CheckResult) -> RunReport {
    let result = panic::catch_unwind(AssertUnwindSafe(|| run(&mut world))).unwrap_or_else(|payload| {
        let message =
            payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
        Err(format!("panic: {}", message.unwrap_or("no message")))
    });
    world.build_report(result.err())
}
