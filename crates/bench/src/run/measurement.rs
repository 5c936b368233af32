//! Runs the schedule, the probes and the faults, and turns what they measured into the report.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::Result;
use zonemeta_client::{Options, RetryPolicy};
use zonemeta_testbed::{DiskStatistics, Fault, FaultEvent, NodeStatistics};

use super::monitor::{Monitor, Usage};
use super::{Run, TIMELINE_FILE};
use crate::generator::load::{LoadContext, LoadSummary, Measurements, execute_schedule};
use crate::generator::probes::send_probes;
use crate::generator::{WorkerState, join_thread, run_parallel_phase};
use crate::report::{FaultReport, GeneratorReport, LatencyReport, Report};
use crate::statistics::{DurationHistogram, Statistics};
use crate::target::evaluate_target;
use crate::timeline::write_timeline;
use crate::workload::{Clients, OperationClass, Retry, Workload};
use crate::writability::ProbeLog;

/// Lets every thread start before time 0.
const START_DELAY: Duration = Duration::from_millis(100);

impl Run<'_> {
    /// Returns the number of objects of each group after the schedule.
    pub(super) fn measure_schedule(&mut self, report: &mut Report) -> Result<Vec<u64>> {
        let (workload, testbed) = (&self.plan.workload, self.cluster.testbed);
        testbed.map(|testbed| testbed.apply_disk_limits()).transpose()?;
        let monitor = Monitor::new(self.cluster, self.plan)?;
        let statistics = Statistics::new(workload.count_seconds());
        let measurements = Mutex::new(Measurements { statistics, recent: Statistics::new(1) });
        let context = LoadContext {
            plan: self.plan,
            datasets: &self.datasets,
            options: build_options(&workload.clients),
            origin: Instant::now() + START_DELAY,
            measurements: &measurements,
        };
        let origin = context.origin;
        testbed.map(|testbed| testbed.start_faults(origin)).transpose()?;
        let (summaries, probe_log, usage) = std::thread::scope(|scope| {
            let load = scope.spawn(|| {
                let phase = async |worker: &mut WorkerState| {
                    // A kernel may pack threads that sleep often onto one core, which delays the schedule.
                    if let Some(cores) = testbed.map(|testbed| testbed.get_generator_cores()) {
                        zonemeta_testbed::set_thread_affinity(&[cores[worker.index % cores.len()]])?;
                    }
                    execute_schedule(worker, &context).await
                };
                run_parallel_phase(&mut self.load_workers, phase)
            });
            let probes = scope.spawn(|| {
                self.probe_worker
                    .run_phase(async |worker| send_probes(worker, &self.probe_keys, &context).await)
            });
            let usage = monitor.observe_schedule(&context);
            (join_thread(load), join_thread(probes), usage)
        });
        let (mut summaries, probe_log) = (summaries?, probe_log?);
        if let Some(testbed) = testbed {
            report
                .errors
                .extend(testbed.stop_faults().err().map(|error| format!("a fault failed: {error:#}")));
            report.faults =
                build_fault_reports(&workload.faults, &testbed.get_fault_events(), origin, &probe_log);
        }
        (report.longest_outage_start_s, report.longest_outage_s) =
            probe_log.find_longest_outage_s(workload.duration_s);
        let statistics = measurements.into_inner().expect("no worker panicked").statistics;
        report_results(report, workload, &statistics);
        report_generator(report, workload, &summaries, &usage);
        report_servers(report, usage);
        write_timeline(&self.plan.output_directory.join(TIMELINE_FILE), report, &statistics)?;
        Ok(summaries.swap_remove(0).object_counts)
    }
}

fn build_options(clients: &Clients) -> Options {
    let attempt_timeout = Duration::from_millis(clients.timeout_ms.into());
    Options {
        // The attempts of each request end an operation long before this does.
        timeout: Duration::from_secs(60) + (attempt_timeout + Duration::from_secs(1)) * clients.max_attempts,
        attempt_timeout,
        max_attempts: clients.max_attempts,
        retry: match clients.retry {
            Retry::Backoff => RetryPolicy::Backoff,
            Retry::Immediate => RetryPolicy::Immediate,
        },
    }
}

/// A delay counts from the moment at which the testbed began a step, and only probes that were sent after the
/// step had taken effect on all targets end it.
fn build_fault_reports(
    faults: &[Fault],
    events: &[FaultEvent],
    origin: Instant,
    probe_log: &ProbeLog,
) -> Vec<FaultReport> {
    let convert_time = |instant: Instant| (instant - origin).as_secs_f64();
    let measure_delay_s = |event: &FaultEvent| {
        Some(
            probe_log.find_writable_time_s(convert_time(event.effective_at))?
                - convert_time(event.started_at),
        )
    };
    let build_report = |(index, fault): (usize, &Fault)| {
        let find_event = |is_revert| {
            events.iter().find(|event| event.fault_index == index && event.is_revert == is_revert)
        };
        let (start, revert) = (find_event(false)?, find_event(true));
        Some(FaultReport {
            fault: fault.clone(),
            started_s: convert_time(start.started_at),
            reverted_s: revert.map(|event| convert_time(event.started_at)),
            all_shards_writable_s: measure_delay_s(start),
            all_shards_writable_after_revert_s: revert.and_then(measure_delay_s),
        })
    };
    faults.iter().enumerate().filter_map(build_report).collect()
}

fn report_results(report: &mut Report, workload: &Workload, statistics: &Statistics) {
    let seconds = 0..statistics.count_seconds();
    let totals = &mut report.totals;
    totals.counts = statistics.summarize_seconds(seconds.clone(), |_| true).counts;
    [totals.write, totals.lookup, totals.list] = OperationClass::ALL.map(|class| {
        let summary = statistics.summarize_class(seconds.clone(), class);
        LatencyReport::from_percentiles(|permille| summary.get_percentile_ms(permille))
    });
    report.offered_ops_per_s = (totals.counts.offered as f64 / workload.duration_s).round();
    let group_names: Vec<&str> = workload.groups.iter().map(|group| group.name.as_str()).collect();
    report.seconds = statistics.build_rows(&group_names);
    report.windows = statistics.build_windows();
    report.target = evaluate_target(&report.faults, &report.windows);
}

fn report_generator(report: &mut Report, workload: &Workload, summaries: &[LoadSummary], usage: &Usage) {
    let mut lags = DurationHistogram::default();
    for summary in summaries {
        lags.add_histogram(&summary.schedule_lags);
        report.attempts.calls += summary.attempts.calls;
        report.attempts.timed_out += summary.attempts.timed_out;
        report.attempts.rejected += summary.attempts.rejected;
    }
    report.totals.first_other_error = summaries.iter().find_map(|summary| summary.first_other_error.clone());
    let cpu_time_s = usage.generator_cpu_time.as_secs_f64();
    let max_thread_cpu_time = summaries.iter().map(|summary| summary.cpu_time).max().unwrap_or_default();
    report.generator = GeneratorReport {
        thread_count: summaries.len(),
        cpu_cores: cpu_time_s / workload.duration_s,
        cpu_us_per_op: cpu_time_s * 1e6 / report.totals.counts.offered.max(1) as f64,
        max_thread_utilization: max_thread_cpu_time.as_secs_f64() / workload.duration_s,
        schedule_lag: LatencyReport::from_percentiles(|permille| lags.get_percentile_ms(permille, 0)),
    };
}

fn report_servers(report: &mut Report, usage: Usage) {
    report.election_count = usage.election_count;
    report.transfer_count = usage.transfer_count;
    let samples = &usage.node_samples;
    let compute_usage = |start_s: usize, end_s: usize| -> Vec<NodeStatistics> {
        samples[end_s].iter().cloned().zip(&samples[start_s]).map(subtract_statistics).collect()
    };
    report.nodes = compute_usage(0, samples.len() - 1);
    report.node_seconds = (1..samples.len()).map(|end_s| compute_usage(end_s - 1, end_s)).collect();
    report.max_node_rss_mib = report.nodes.iter().map(|node| node.peak_rss_bytes.div_ceil(1 << 20)).max();
    let cpu_time_s: f64 = report.nodes.iter().map(|node| node.cpu_time_s).sum();
    let succeeded_count = report.totals.counts.succeeded;
    report.server_cpu_us_per_op =
        (!report.nodes.is_empty() && succeeded_count > 0).then(|| cpu_time_s * 1e6 / succeeded_count as f64);
}

fn subtract_statistics((end, start): (NodeStatistics, &NodeStatistics)) -> NodeStatistics {
    let disk = end.disk.zip(start.disk).map(|(end, start)| DiskStatistics {
        read_bytes: end.read_bytes.saturating_sub(start.read_bytes),
        write_bytes: end.write_bytes.saturating_sub(start.write_bytes),
        read_count: end.read_count.saturating_sub(start.read_count),
        write_count: end.write_count.saturating_sub(start.write_count),
        flush_count: end.flush_count.saturating_sub(start.flush_count),
    });
    NodeStatistics { cpu_time_s: end.cpu_time_s - start.cpu_time_s, disk, ..end }
}
