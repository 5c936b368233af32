//! Prints each second of a zone's cut and return in a large simulated cluster. docs/large-clusters.md describes
//! the run.

use std::time::Instant;

use clap::Parser;
use zonemeta_simulator::{CongestionOptions, run_congestion};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), String> {
    let (options, start) = (CongestionOptions::parse(), Instant::now());
    let offered_rate = f64::from(options.nodes) * 16.0 * f64::from(options.shard_rate);
    println!("{offered_rate} operations/s: {options:?}");
    let report = run_congestion(&options, &mut |second| {
        let (writes, lookups) = (second.writes, second.lookups);
        println!(
            "[{:4} s] second {:2}: {:6} succeeded, {:6} retry_later, {:6} timed_out; {:.2} requests/op, \
             {} at the busiest node, {} at the controller, \
             {:.2} packets/op, {} dials, {} transfers; packet delay median {:.0?}, max {:.0?}",
            start.elapsed().as_secs(),
            second.second,
            writes.succeeded + lookups.succeeded,
            writes.retry_later + lookups.retry_later,
            writes.timed_out + lookups.timed_out,
            second.request_count as f64 / offered_rate,
            second.node_request_counts.iter().max().unwrap_or(&0),
            second.controller_request_count,
            second.packet_count as f64 / offered_rate,
            second.dial_count,
            second.transfer_count,
            second.median_packet_delay,
            second.max_packet_delay
        );
    })?;
    println!(
        "writable after {:.2?}; busiest survivor leads {:.3}, works {:.3} and handles messages {:.3} times the mean",
        report.writable_after, report.balance.leader_ratio, report.balance.work_ratio, report.message_ratio
    );
    println!("the top 5% of survivors take {:.1}% of the orphaned shards", 100.0 * report.takeover_share);
    Ok(())
}
