//! Prints the failover figures of a large simulated cluster. docs/design/placement.md describes the run.

use std::time::{Duration, Instant};

use clap::{Parser, value_parser};
use zonemeta_simulator::{LargeClusterEvent, LargeClusterOptions, run_large_cluster};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates a cluster under skewed traffic, and the loss of each zone with and without the controller.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 600, value_parser = value_parser!(u16).range(3..=1000))]
    nodes: u16,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The mean operations per second of an initial shard
    #[arg(long, default_value_t = 6, value_parser = value_parser!(u32).range(1..=1000))]
    shard_rate: u32,
    /// Simulated seconds before the first zone loss
    #[arg(long, default_value_t = 40)]
    balancing_s: u64,
    /// Bootstrap from the map that the planner reaches with exact loads
    #[arg(long)]
    precompute: bool,
    /// The zones to lose
    #[arg(long, value_delimiter = ',', default_value = "0,1,2", value_parser = value_parser!(u8).range(0..3))]
    zones: Vec<u8>,
    /// Whether the controller is reachable; each zone is lost once for each value
    #[arg(long, value_delimiter = ',', default_value = "true,false")]
    controller: Vec<bool>,
    /// Survivors that lose power during the last outage, 30 s apart
    #[arg(long, default_value_t = 0)]
    survivor_failures: usize,
}

fn main() -> Result<(), String> {
    let arguments = Arguments::parse();
    let list_failovers =
        |&is_reachable: &bool| arguments.zones.iter().map(move |&zone| (zone.into(), is_reachable));
    let options = LargeClusterOptions {
        node_count: arguments.nodes.into(),
        seed: arguments.seed,
        shard_rate: arguments.shard_rate,
        balancing_time: Duration::from_secs(arguments.balancing_s),
        is_precomputed: arguments.precompute,
        failovers: arguments.controller.iter().flat_map(list_failovers).collect(),
        survivor_failure_count: arguments.survivor_failures,
    };
    let start = Instant::now();
    run_large_cluster(options, &mut |event| {
        print!("[{:4} s] ", start.elapsed().as_secs());
        match event {
            LargeClusterEvent::Balancing { elapsed, shard_count, balance } => println!(
                "after {elapsed:?}: {shard_count} shards; busiest node leads {:.3} and works {:.3} times the mean",
                balance.leader_ratio, balance.work_ratio
            ),
            LargeClusterEvent::SurvivorFailure(report) => println!(
                "node {} lost{}: writable after {} ms",
                report.node_id,
                if report.has_controller_voter { ", with a voter of the controller" } else { "" },
                report.writable_after.as_millis()
            ),
            LargeClusterEvent::Failover(report) => println!(
                "zone {} lost, controller {}: writable after {} ms; busiest survivor leads {:.3} and works {:.3} \
                 times the mean; top 5% take {:.1}% of {} orphaned shards",
                report.zone,
                if report.is_controller_reachable { "reachable" } else { "unreachable" },
                report.writable_after.as_millis(),
                report.balance.leader_ratio,
                report.balance.work_ratio,
                100.0 * report.takeover_share,
                report.orphaned_count
            ),
        }
    })
}
