//! Runs the production node, log and client logic on virtual time, network and disks, under seeded faults.
//!
//! A run is one thread and a function of its seed. docs/simulator.md describes the model and the checks.

mod capacity;
mod clients;
mod damage;
mod disk;
mod durability;
mod engine;
mod faults;
mod full_disks;
mod health;
mod invariants;
mod large_cluster;
mod lasting_faults;
mod latent_damage;
mod lease_faults;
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
mod waits;
mod workload;
mod world;

use std::panic::{self, AssertUnwindSafe};

pub use clients::ResultCounts;
pub use large_cluster::{
    CongestionOptions, CongestionReport, CongestionSecond, FailoverReport, LargeClusterEvent,
    LargeClusterOptions, LoadBalance, SurvivorFailureReport, run_congestion, run_large_cluster,
};
pub use report::{Counters, RunReport};

/// Runs one seed. Each step is logged through `tracing`.
pub fn run_seed(seed: u64) -> RunReport {
    let mut world = world::World::new(seed);
    let result = panic::catch_unwind(AssertUnwindSafe(|| world.run_phases())).unwrap_or_else(|payload| {
        let message =
            payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
        Err(format!("panic: {}", message.unwrap_or("no message")))
    });
    world.build_report(result.err())
}
