//! What one load process measured, in a form that can be added to that of other processes.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use zonemeta_protocol::codec;

use crate::failure_causes::FailureCauses;
use crate::report::{AttemptReport, GeneratorReport, LatencyReport, Report};
use crate::statistics::{DurationHistogram, Statistics};
use crate::target::evaluate_target;
use crate::timeline::write_timeline;
use crate::traffic::{TrafficCounts, TrafficRatios};
use crate::workload::OperationClass;
use crate::writability::Outage;

pub const MEASUREMENTS_FILE: &str = "measurements.bin";
pub const TIMELINE_FILE: &str = "timeline.svg";

#[derive(Serialize, Deserialize)]
pub struct ScheduleMeasurements {
    pub duration_s: f64,
    pub group_names: Vec<String>,
    pub statistics: Statistics,
    /// The longest that starts in each second.
    pub outages: Vec<Outage>,
    /// By second.
    pub traffic: Vec<TrafficCounts>,
    pub schedule_lags: DurationHistogram,
    pub attempts: AttemptReport,
    pub failure_causes: FailureCauses,
    pub first_other_error: Option<String>,
    pub thread_count: usize,
    pub cpu_time_s: f64,
    pub max_thread_cpu_time_s: f64,
}

impl ScheduleMeasurements {
    pub fn write_file(&self, directory: &Path) -> Result<()> {
        let path = directory.join(MEASUREMENTS_FILE);
        std::fs::write(&path, codec::encode(self)).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn read_file(directory: &Path) -> Result<ScheduleMeasurements> {
        let path = directory.join(MEASUREMENTS_FILE);
        let read_measurements = || -> Result<ScheduleMeasurements> {
            let measurements: ScheduleMeasurements = codec::decode(&std::fs::read(&path)?)?;
            let ScheduleMeasurements { statistics, group_names, outages, traffic, .. } = &measurements;
            ensure!(
                statistics.count_groups() <= group_names.len()
                    && [outages.len(), traffic.len()] == [statistics.count_seconds(); 2],
                "its groups or seconds are inconsistent"
            );
            Ok(measurements)
        };
        read_measurements().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Adds the measurements of another process of the same run.
    pub fn add_measurements(&mut self, other: ScheduleMeasurements) -> Result<()> {
        let (schedule, expected) =
            ((other.duration_s, &other.group_names), (self.duration_s, &self.group_names));
        ensure!(schedule == expected, "duration_s and the groups are {schedule:?}; expected {expected:?}");
        self.statistics.add_statistics(&other.statistics);
        for (outage, other_outage) in self.outages.iter_mut().zip(other.outages) {
            *outage = Outage::find_longest([*outage, other_outage]);
        }
        for (counts, other_counts) in self.traffic.iter_mut().zip(other.traffic) {
            *counts = counts.combine_counts(other_counts, u64::saturating_add);
        }
        self.schedule_lags.add_histogram(&other.schedule_lags);
        self.attempts.add_attempts(&other.attempts);
        self.failure_causes.add_causes(&other.failure_causes);
        self.first_other_error = self.first_other_error.take().or(other.first_other_error);
        self.thread_count += other.thread_count;
        self.cpu_time_s += other.cpu_time_s;
        self.max_thread_cpu_time_s = self.max_thread_cpu_time_s.max(other.max_thread_cpu_time_s);
        Ok(())
    }

    /// Fills in the results, judges them against `report.faults`, and draws the timeline in `directory`.
    pub fn report_results(&self, report: &mut Report, directory: &Path) -> Result<()> {
        let (statistics, totals) = (&self.statistics, &mut report.totals);
        let seconds = 0..statistics.count_seconds();
        totals.counts = statistics.summarize_seconds(seconds.clone(), |_| true).counts;
        [totals.write, totals.lookup, totals.list] = OperationClass::ALL.map(|class| {
            let summary = statistics.summarize_class(seconds.clone(), class);
            LatencyReport::from_percentiles(|permille| summary.get_percentile_ms(permille))
        });
        totals.first_other_error.clone_from(&self.first_other_error);
        report.offered_ops_per_s = (totals.counts.offered as f64 / self.duration_s).round();
        report.generator = GeneratorReport {
            thread_count: self.thread_count,
            cpu_cores: self.cpu_time_s / self.duration_s,
            cpu_us_per_op: self.cpu_time_s * 1e6 / totals.counts.offered.max(1) as f64,
            max_thread_utilization: self.max_thread_cpu_time_s / self.duration_s,
            schedule_lag: LatencyReport::from_percentiles(|permille| {
                self.schedule_lags.get_percentile_ms(permille, 0)
            }),
        };
        let outage = Outage::find_longest(self.outages.iter().copied());
        (report.longest_outage_start_s, report.longest_outage_s) = (outage.start_s, outage.length_s);
        report.attempts = self.attempts;
        report.failure_causes.clone_from(&self.failure_causes);
        report.seconds =
            statistics.build_rows(&self.group_names.iter().map(String::as_str).collect::<Vec<_>>());
        report.windows = statistics.build_windows();
        let compute_ratios = |seconds: std::ops::Range<usize>| {
            let operation_count = statistics.summarize_seconds(seconds.clone(), |_| true).counts.offered;
            TrafficRatios::new(&self.traffic[seconds], operation_count)
        };
        report.traffic = compute_ratios(seconds);
        for window in &mut report.windows {
            window.traffic = compute_ratios(window.start_s..window.end_s);
        }
        report.target = evaluate_target(&report.faults, &report.windows);
        write_timeline(&directory.join(TIMELINE_FILE), report, statistics)
    }
}
