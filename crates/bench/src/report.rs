//! The contents of `report.json`, and its summary for people.

use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use zonemeta_protocol::ShardVerification;
use zonemeta_testbed::{Action, Fault, NodeStatistics};

use crate::failure_causes::FailureCauses;
use crate::run::{MetricSample, PlacementSample, ResizeReport};
use crate::share::Share;
use crate::statistics::{ResultCounts, SecondRow, Window, format_latency};
use crate::target::TargetReport;
use crate::traffic::TrafficRatios;
use crate::writability::ShardOutage;

pub const REPORT_FILE: &str = "report.json";
/// The number of entries of a list that the summary prints.
const MAX_PRINTED_ENTRIES: usize = 5;
/// A fifth of the latency target.
const MAX_SCHEDULE_LAG_P99_MS: f64 = 10.0;

/// A merge reads the fields that it cannot derive from the processes' measurements.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub violations: Vec<Violation>,
    /// Why the run broke. Empty if it completed.
    pub errors: Vec<String>,
    pub unenforced: Vec<String>,
    pub overridden: Vec<String>,
    pub workload: String,
    pub seed: u64,
    pub node_count: usize,
    pub client_count: usize,
    /// Set in the report of one `load` process.
    #[serde(flatten)]
    pub share: Option<Share>,
    pub start_at_unix_s: Option<u64>,
    pub offered_ops_per_s: f64,
    pub server_cores: Option<usize>,
    pub server_cpu_us_per_op: Option<f64>,
    pub proxy_cores: usize,
    /// Per successful operation.
    pub proxy_cpu_us_per_op: Option<f64>,
    pub max_node_rss_mib: Option<u64>,
    pub election_count: Option<u64>,
    pub transfer_count: Option<u64>,
    pub longest_outage_start_s: f64,
    pub longest_outage_s: f64,
    /// Omits the time in which clients did not send the probes.
    pub longest_sent_outage_s: f64,
    /// The longest outages, longest first.
    pub shard_outages: Vec<ShardOutage>,
    /// At the end of the schedule.
    pub probed_shard_count: usize,
    pub unprobed_shard_count: usize,
    #[serde(skip_deserializing)]
    pub target: TargetReport,
    #[serde(skip_deserializing)]
    pub totals: TotalsReport,
    #[serde(skip_deserializing)]
    pub attempts: AttemptReport,
    #[serde(skip_deserializing)]
    pub failure_causes: FailureCauses,
    #[serde(skip_deserializing)]
    pub traffic: TrafficRatios,
    #[serde(skip_deserializing)]
    pub generator: GeneratorReport,
    #[serde(skip_deserializing)]
    pub collector: Option<crate::run::CollectorReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lifecycle: Option<crate::run::LifecycleReport>,
    #[serde(skip_deserializing)]
    pub feed: Option<crate::run::FeedReport>,
    /// The output of `zonemeta backup --json`.
    pub backup: Option<serde_json::Value>,
    pub verification: VerificationReport,
    /// CPU time and disk counters cover the schedule only.
    #[serde(skip_deserializing)]
    pub nodes: Vec<NodeStatistics>,
    /// Like `nodes`, for each second of the schedule.
    #[serde(skip_deserializing)]
    pub node_seconds: Vec<Vec<NodeStatistics>>,
    /// At the end of each second of the schedule.
    #[serde(skip_deserializing)]
    pub metric_seconds: Vec<MetricSample>,
    #[serde(skip_deserializing)]
    pub faults: Vec<FaultReport>,
    #[serde(skip_deserializing)]
    pub resizes: Vec<ResizeReport>,
    #[serde(skip_deserializing)]
    pub seconds: Vec<SecondRow>,
    #[serde(skip_deserializing)]
    pub windows: Vec<Window>,
    pub placement: Vec<PlacementSample>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Violation {
    /// The replicas of a shard have different digests at one log index.
    ReplicaDivergence(ShardVerification),
    #[serde(untagged)]
    History(zonemeta_checker::Violation),
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    #[serde(flatten)]
    pub fault: Fault,
    /// When the testbed began to apply the fault.
    pub started_s: f64,
    pub reverted_s: Option<f64>,
    pub all_shards_writable_s: Option<f64>,
    pub all_shards_writable_after_revert_s: Option<f64>,
}

/// Covers the whole schedule.
#[derive(Debug, Default, Serialize)]
pub struct TotalsReport {
    #[serde(flatten)]
    pub counts: ResultCounts,
    pub write: LatencyReport,
    pub lookup: LatencyReport,
    pub list: LatencyReport,
    pub first_other_error: Option<String>,
}

#[derive(Debug, Default, Serialize)]
pub struct LatencyReport {
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub max_ms: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct AttemptReport {
    /// Client calls. A conditional put makes two, and a listing one per page.
    pub calls: u64,
    pub timed_out: u64,
    pub rejected: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct GeneratorReport {
    pub thread_count: usize,
    /// The mean number of busy cores.
    pub cpu_cores: f64,
    pub cpu_us_per_op: f64,
    pub max_thread_utilization: f64,
    /// From an operation's scheduled time to its submission.
    pub schedule_lag: LatencyReport,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct VerificationReport {
    /// Whether the faults were reverted after the schedule, because a shard had no quorum.
    pub were_faults_reverted: bool,
    /// Outcome lookups and replays after the schedule.
    pub audit_operation_count: u64,
    pub read_back_key_count: u64,
    /// The shards, including the controller, whose replicas were compared.
    pub compared_shard_count: usize,
    /// The history holds one key in this many.
    pub key_sample_period: u64,
    pub event_count: u64,
    /// Includes the violations that `violations` omits.
    pub history_violation_count: u64,
}

impl AttemptReport {
    pub fn add_attempts(&mut self, other: &AttemptReport) {
        self.calls += other.calls;
        self.timed_out += other.timed_out;
        self.rejected += other.rejected;
    }
}

impl LatencyReport {
    /// `get_percentile_ms` takes a rank in thousandths.
    pub fn from_percentiles(get_percentile_ms: impl Fn(u64) -> Option<f64>) -> LatencyReport {
        let [p50_ms, p99_ms, p999_ms, max_ms] = [500, 990, 999, 1000].map(get_percentile_ms);
        LatencyReport { p50_ms, p99_ms, p999_ms, max_ms }
    }
}

impl std::fmt::Display for LatencyReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [p50, p99, p999] = [self.p50_ms, self.p99_ms, self.p999_ms].map(format_latency);
        write!(formatter, "p50 {p50}, p99 {p99}, p99.9 {p999}")
    }
}

impl std::fmt::Display for Violation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Violation::ReplicaDivergence(shard) => write!(formatter, "replicas differ: {shard:?}"),
            Violation::History(violation) => violation.fmt(formatter),
        }
    }
}

impl std::fmt::Display for FaultReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} at {} s; all shards writable ", describe_fault(&self.fault), self.fault.at_s)?;
        match self.all_shards_writable_s {
            Some(delay_s) => write!(formatter, "after {delay_s:.3} s"),
            None => write!(formatter, "never"),
        }
    }
}

/// Returns the action and the targets.
pub fn describe_fault(fault: &Fault) -> String {
    let nodes = fault.nodes.as_ref().map(|nodes| format!(" nodes {nodes:?}")).unwrap_or_default();
    format!("{} of zone {}{nodes}", format_action(fault.action), fault.zone)
}

/// Returns the name that a workload file uses.
pub fn format_action(action: Action) -> String {
    serde_json::json!(action).as_str().unwrap_or_default().to_owned()
}

impl Report {
    /// Whether the run completed and every answer was right.
    pub fn is_successful(&self) -> bool {
        self.violations.is_empty() && self.errors.is_empty()
    }

    pub fn add_history_check(&mut self, check: zonemeta_checker::Report) {
        self.verification.event_count = check.event_count;
        self.verification.history_violation_count = check.violation_count;
        self.violations.extend(check.violations.into_iter().map(Violation::History));
    }

    /// Writes the report into `directory`, and prints its summary.
    pub fn publish_report(&self, directory: &Path) -> Result<()> {
        let path = directory.join(REPORT_FILE);
        write_json(&path, self)?;
        self.print_summary();
        println!("report: {}", path.display());
        Ok(())
    }

    fn print_summary(&self) {
        if !self.windows.is_empty() {
            self.print_measurements();
        }
        print_entries("unenforced", &self.unenforced);
        print_entries("error", &self.errors);
        print_entries("violation", &self.violations);
        println!(
            "{} violations; {} keys read back; {} shards' replicas compared",
            self.violations.len(),
            self.verification.read_back_key_count,
            self.verification.compared_shard_count
        );
    }

    fn print_measurements(&self) {
        let (totals, generator) = (&self.totals, &self.generator);
        println!("offered {:.0} ops/s: {}", self.offered_ops_per_s, totals.counts);
        println!("write: {}\nlookup: {}\nlist: {}", totals.write, totals.lookup, totals.list);
        let max_ratio = self.windows.iter().map(|window| window.traffic.requests_per_op).fold(0.0, f64::max);
        println!("traffic: {}; {max_ratio:.2} requests/op in the worst window", self.traffic);
        if let (Some(cpu_us), Some(rss_mib)) = (self.server_cpu_us_per_op, self.max_node_rss_mib) {
            let elections =
                self.election_count.map(|count| format!(", {count} elections")).unwrap_or_default();
            println!("servers: {cpu_us:.1} us of CPU per operation, largest RSS {rss_mib} MiB{elections}");
        }
        println!("generator: {:.1} cores, schedule lag {}", generator.cpu_cores, generator.schedule_lag);
        if generator.schedule_lag.p99_ms.is_some_and(|lag_ms| lag_ms > MAX_SCHEDULE_LAG_P99_MS) {
            println!(
                "warning: schedule lag p99 exceeds {MAX_SCHEDULE_LAG_P99_MS} ms, so latencies include the \
                 generator's own delay; it needs more cores or an idle machine"
            );
        }
        let causes = self.failure_causes.list_totals().into_iter();
        print_entries(
            "failure",
            &Vec::from_iter(causes.map(|(cause, count)| format!("{count} times {cause}"))),
        );
        print_entries("other error", totals.first_other_error.as_slice());
        println!(
            "longest write outage of a shard: {:.3} s from {:.1} s; {:.3} s without unsent probes",
            self.longest_outage_s, self.longest_outage_start_s, self.longest_sent_outage_s
        );
        if self.unprobed_shard_count > 0 {
            println!("warning: {} shards have no probe key", self.unprobed_shard_count);
        }
        print_entries("fault", &self.faults);
        print_entries("resize", &self.resizes);
        print_entries("target miss", &self.target.misses);
        println!("target {}", if self.target.is_met { "met" } else { "not met" });
    }
}

fn print_entries(label: &str, entries: &[impl std::fmt::Display]) {
    entries.iter().take(MAX_PRINTED_ENTRIES).for_each(|entry| println!("{label}: {entry}"));
    if entries.len() > MAX_PRINTED_ENTRIES {
        println!("{label}: {} more", entries.len() - MAX_PRINTED_ENTRIES);
    }
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(value)? + "\n";
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
