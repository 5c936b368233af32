//! The requests that the clients send and the packets that cross the network, per second and per operation.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use zonemeta_client::Client;

pub const LOOPBACK_INTERFACE: &str = "lo";
const INTERFACE_COUNTERS_PATH: &str = "/proc/thread-self/net/dev";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficCounts {
    /// Excludes scans.
    pub requests: u64,
    pub scans: u64,
    pub dials: u64,
    pub packets: u64,
}

/// Traffic divided by the scheduled operations of the same interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct TrafficRatios {
    pub requests_per_op: f64,
    pub scans_per_op: f64,
    pub packets_per_op: f64,
    pub dial_count: u64,
}

impl TrafficCounts {
    /// Returns the totals of `clients` and of `interface`.
    pub fn read_totals(clients: &[Client], interface: &str) -> TrafficCounts {
        let mut totals = TrafficCounts { packets: count_packets(interface).unwrap_or(0), ..Self::default() };
        for traffic in clients.iter().map(Client::get_traffic) {
            totals.requests += traffic.request_count;
            totals.scans += traffic.scan_count;
            totals.dials += traffic.dial_count;
        }
        totals
    }

    pub fn combine_counts(self, other: TrafficCounts, operator: fn(u64, u64) -> u64) -> TrafficCounts {
        TrafficCounts {
            requests: operator(self.requests, other.requests),
            scans: operator(self.scans, other.scans),
            dials: operator(self.dials, other.dials),
            packets: operator(self.packets, other.packets),
        }
    }
}

impl TrafficRatios {
    pub fn new(seconds: &[TrafficCounts], operation_count: u64) -> TrafficRatios {
        let add_second = |sum: TrafficCounts, &second| sum.combine_counts(second, u64::saturating_add);
        let total = seconds.iter().fold(TrafficCounts::default(), add_second);
        let [requests_per_op, scans_per_op, packets_per_op] = [total.requests, total.scans, total.packets]
            .map(|count| count as f64 / operation_count.max(1) as f64);
        TrafficRatios { requests_per_op, scans_per_op, packets_per_op, dial_count: total.dials }
    }
}

impl std::fmt::Display for TrafficRatios {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let TrafficRatios { requests_per_op, packets_per_op, dial_count, .. } = self;
        write!(
            formatter,
            "{requests_per_op:.2} requests/op, {packets_per_op:.2} packets/op, {dial_count} dials"
        )
    }
}

/// Returns the packets that `interface` has sent and received. A loopback packet counts once.
pub fn count_packets(interface: &str) -> Result<u64> {
    let table = std::fs::read_to_string(INTERFACE_COUNTERS_PATH).context(INTERFACE_COUNTERS_PATH)?;
    let row = (table.lines())
        .find_map(|line| line.trim_start().strip_prefix(interface)?.strip_prefix(':'))
        .with_context(|| format!("network interface {interface:?} does not exist"))?;
    let parse_column =
        |index| -> Result<u64> { Ok(row.split_whitespace().nth(index).unwrap_or("").parse()?) };
    let (received_count, sent_count) = (parse_column(1)?, parse_column(9)?);
    Ok(if interface == LOOPBACK_INTERFACE { sent_count } else { received_count + sent_count })
}
