//! Runs the schedule, the probes and the faults, and turns what they measured into the report.

use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use zonemeta_protocol::ClusterStatus;
use zonemeta_testbed::{DiskStatistics, Fault, FaultEvent, NodeStatistics};

use super::Run;
use super::backup::start_backup;
use super::collector::collect_garbage;
use super::feed::consume_feed;
use super::monitor::{Monitor, Usage};
use super::placement::PlacementObserver;
use super::resizing::execute_resizes;
use crate::failure_causes::FailureCauses;
use crate::generator::load::{LoadContext, LoadSummary, Measurements, execute_schedule};
use crate::generator::probes::{ProbeTargets, send_probes};
use crate::generator::session::CallPolicy;
use crate::generator::{WorkerState, join_thread, run_parallel_phase};
use crate::measurements::ScheduleMeasurements;
use crate::report::{AttemptReport, FaultReport, Report};
use crate::statistics::{DurationHistogram, Statistics};
use crate::workload::Workload;
use crate::writability::ProbeLog;

/// Lets every thread start before time 0.
const START_DELAY: Duration = Duration::from_millis(100);
const MAX_START_DELAY: Duration = Duration::from_secs(86_400);

impl Run<'_> {
    /// Returns the number of objects of each group after the schedule.
    pub(super) fn measure_schedule(
        &mut self,
        initial_status: &ClusterStatus,
        report: &mut Report,
    ) -> Result<Vec<u64>> {
        let expiring_bucket = self.find_expiring_bucket();
        let (workload, testbed) = (&self.plan.workload, self.cluster.testbed);
        testbed.map(|testbed| testbed.apply_limits()).transpose()?;
        let load_clients = self.load_workers.iter().flat_map(|worker| worker.state.clients.clone()).collect();
        let monitor = Monitor::new(self.cluster, self.plan, load_clients)?;
        let statistics = Statistics::new(workload.count_seconds());
        let measurements = Mutex::new(Measurements { statistics, recent: Statistics::new(1) });
        let context = LoadContext {
            plan: self.plan,
            datasets: &self.datasets,
            call_policy: CallPolicy::new(&workload.clients),
            origin: compute_origin(report.start_at_unix_s)?,
            measurements: &measurements,
        };
        let origin = context.origin;
        testbed.map(|testbed| testbed.start_faults(origin)).transpose()?;
        let probe_targets = ProbeTargets::new(self.probe_keys.current.clone().into_iter().collect());
        let observer = PlacementObserver {
            cluster: self.cluster,
            share: self.plan.share,
            probe_keys: &mut self.probe_keys,
            probe_targets: &probe_targets,
            initial_status,
        };
        let (summaries, probe_log, (usage, placement, resizes, collector, last_due_time, feed, backup)) =
            std::thread::scope(|scope| {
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
                        .run_phase(async |worker| send_probes(worker, &probe_targets, &context).await)
                });
                let observations = self.cluster.runtime.block_on(async {
                    tokio::join!(
                        monitor.observe_schedule(&context),
                        observer.observe_shards(origin, workload.duration_s),
                        execute_resizes(self.cluster, self.plan, origin),
                        collect_garbage(&self.cluster.client, &context),
                        async {
                            Some(expiring_bucket.as_ref()?.apply_rule(&self.cluster.client, &context).await)
                        },
                        consume_feed(&self.cluster.client, &context),
                        start_backup(self.cluster, &context)
                    )
                });
                (join_thread(load), join_thread(probes), observations)
            });
        let (mut summaries, probe_log) = (summaries?, probe_log?);
        if let Some(testbed) = testbed {
            report
                .errors
                .extend(testbed.stop_faults().err().map(|error| format!("a fault failed: {error:#}")));
            report.faults =
                build_fault_reports(&workload.faults, &testbed.get_fault_events(), origin, &probe_log);
        }
        report.shard_outages = probe_log.list_shard_outages(workload.duration_s);
        report.longest_sent_outage_s = probe_log.find_longest_sent_outage_s(workload.duration_s);
        report.placement = placement;
        report.collector = collector;
        report.feed = feed.context("a consumer of the change feed failed")?;
        report.backup =
            backup?.map(|backup| self.cluster.runtime.block_on(backup.finish_backup())).transpose()?;
        report.resizes = resizes.context("a resize failed")?;
        report.probed_shard_count = self.probe_keys.current.len();
        report.unprobed_shard_count = self.probe_keys.unprobed_shard_count;
        let statistics = measurements.into_inner().expect("no worker panicked").statistics;
        let measurements = collect_measurements(workload, statistics, &summaries, &probe_log, &usage);
        measurements.report_results(report, &self.plan.output_directory)?;
        if testbed.is_none() {
            measurements.write_file(&self.plan.output_directory)?;
        }
        report_servers(report, usage);
        if let Some((bucket, time)) = expiring_bucket.zip(last_due_time.transpose()?) {
            report.lifecycle =
                Some(self.cluster.runtime.block_on(bucket.check_records(&self.cluster.client, time))?);
        }
        Ok(summaries.swap_remove(0).object_counts)
    }
}

/// Returns time 0 of the schedule. The wall clock is read only here.
fn compute_origin(start_at_unix_s: Option<u64>) -> Result<Instant> {
    let Some(start_at_unix_s) = start_at_unix_s else { return Ok(Instant::now() + START_DELAY) };
    let now = SystemTime::UNIX_EPOCH.elapsed()?;
    let delay = Duration::from_secs(start_at_unix_s).saturating_sub(now);
    ensure!(
        (START_DELAY..MAX_START_DELAY).contains(&delay),
        "--start-at is {start_at_unix_s}; expected a time within a day after {:.1}, when the preparation ended",
        now.as_secs_f64()
    );
    eprintln!("the schedule starts in {delay:.1?}");
    Ok(Instant::now() + delay)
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

fn collect_measurements(
    workload: &Workload,
    statistics: Statistics,
    summaries: &[LoadSummary],
    probe_log: &ProbeLog,
    usage: &Usage,
) -> ScheduleMeasurements {
    let (mut schedule_lags, mut attempts) = (DurationHistogram::default(), AttemptReport::default());
    let mut failure_causes = FailureCauses::default();
    for summary in summaries {
        failure_causes.add_causes(&summary.failure_causes);
        schedule_lags.add_histogram(&summary.schedule_lags);
        attempts.add_attempts(&summary.attempts);
    }
    let max_thread_cpu_time = summaries.iter().map(|summary| summary.cpu_time).max().unwrap_or_default();
    ScheduleMeasurements {
        duration_s: workload.duration_s,
        group_names: workload.groups.iter().map(|group| group.name.clone()).collect(),
        statistics,
        outages: probe_log.list_longest_outages(workload.duration_s),
        traffic: usage.traffic.clone(),
        schedule_lags,
        attempts,
        failure_causes,
        first_other_error: summaries.iter().find_map(|summary| summary.first_other_error.clone()),
        thread_count: summaries.len(),
        cpu_time_s: usage.generator_cpu_time.as_secs_f64(),
        max_thread_cpu_time_s: max_thread_cpu_time.as_secs_f64(),
    }
}

fn report_servers(report: &mut Report, usage: Usage) {
    report.election_count = usage.election_count;
    report.transfer_count = usage.transfer_count;
    report.metric_seconds = usage.metric_samples;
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
