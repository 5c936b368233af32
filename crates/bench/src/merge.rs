//! Combines the output directories of the load processes of one run.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use zonemeta_testbed::Fault;

use crate::arguments::MergeArguments;
use crate::measurements::ScheduleMeasurements;
use crate::report::{FaultReport, REPORT_FILE, Report, Violation};
use crate::run::{check_history, has_history};
use crate::share::Share;
use crate::writability::{Outage, ShardOutage};

/// The given time of an external fault is approximate. Its outages start in this interval around that time.
const FAULT_INTERVAL_S: std::ops::Range<f64> = -2.0..5.0;

pub fn merge_processes(arguments: &MergeArguments) -> Result<Report> {
    let read_process = |directory: &Path| {
        read_report(directory).with_context(|| format!("cannot merge {}", directory.display()))
    };
    let reports: Vec<Report> =
        arguments.directories.iter().map(|path| read_process(path)).collect::<Result<_>>()?;
    validate_processes(&reports)?;
    let mut total: Option<ScheduleMeasurements> = None;
    for directory in &arguments.directories {
        let measurements = ScheduleMeasurements::read_file(directory)?;
        match &mut total {
            Some(total) => total.add_measurements(measurements)?,
            None => total = Some(measurements),
        }
    }
    let measurements = total.context("no directory is given")?;
    let mut report = reports.into_iter().reduce(add_report).context("no directory is given")?;
    report.share = None;
    report.faults =
        arguments.faults.iter().map(|fault| build_fault_report(fault, &measurements.outages)).collect();
    let directory = &arguments.output_dir;
    std::fs::create_dir_all(directory)
        .with_context(|| format!("cannot create --output-dir {}", directory.display()))?;
    measurements.report_results(&mut report, directory)?;
    report.publish_report(directory)?;
    Ok(report)
}

/// Each process has checked its own history. It is checked again if it was copied along with the report.
fn read_report(directory: &Path) -> Result<Report> {
    let mut report: Report = serde_json::from_slice(&std::fs::read(directory.join(REPORT_FILE))?)?;
    let process_index = report.share.context("it is not the output of `load`")?.process_index;
    if has_history(directory) {
        report.violations.retain(|violation| !matches!(violation, Violation::History(_)));
        report.add_history_check(check_history(directory)?);
    }
    report.errors.iter_mut().for_each(|error| *error = format!("process {process_index}: {error}"));
    Ok(report)
}

/// Fails unless `reports` holds each process of one run once.
fn validate_processes(reports: &[Report]) -> Result<()> {
    let describe_run = |report: &Report| {
        (report.start_at_unix_s, report.node_count, report.share.map(|share| share.process_count))
    };
    let mut indexes = BTreeSet::new();
    for report in reports {
        let Share { process_index, process_count } = report.share.expect("read_report requires a share");
        let (run, expected) = (describe_run(report), describe_run(&reports[0]));
        ensure!(
            run == expected,
            "process {process_index} has start time, node count and process count {run:?}; expected {expected:?}"
        );
        ensure!(indexes.insert(process_index), "process {process_index} is given twice");
        ensure!(
            reports.len() == process_count,
            "{} directories are given; expected {process_count}",
            reports.len()
        );
    }
    Ok(())
}

fn add_report(mut total: Report, report: Report) -> Report {
    total.violations.extend(report.violations);
    total.errors.extend(report.errors);
    total.placement.extend(report.placement);
    total.shard_outages.extend(report.shard_outages);
    ShardOutage::retain_longest(&mut total.shard_outages);
    total.longest_sent_outage_s = total.longest_sent_outage_s.max(report.longest_sent_outage_s);
    total.client_count += report.client_count;
    total.probed_shard_count += report.probed_shard_count;
    total.unprobed_shard_count += report.unprobed_shard_count;
    let (sum, part) = (&mut total.verification, report.verification);
    sum.audit_operation_count += part.audit_operation_count;
    sum.read_back_key_count += part.read_back_key_count;
    sum.compared_shard_count += part.compared_shard_count;
    sum.event_count += part.event_count;
    sum.history_violation_count += part.history_violation_count;
    total
}

/// An outage is timed by one clock, and it bounds the failover time from above whenever the fault took effect.
fn build_fault_report(fault: &Fault, outages: &[Outage]) -> FaultReport {
    let find_outage_s = |time_s: f64| {
        let nearby = outages.iter().filter(|outage| FAULT_INTERVAL_S.contains(&(outage.start_s - time_s)));
        Some(Outage::find_longest(nearby.copied()).length_s).filter(|&length_s| length_s > 0.0)
    };
    let reverted_s = fault.duration_s.map(|duration_s| fault.at_s + duration_s);
    FaultReport {
        fault: fault.clone(),
        started_s: fault.at_s,
        reverted_s,
        all_shards_writable_s: find_outage_s(fault.at_s),
        all_shards_writable_after_revert_s: reverted_s.and_then(find_outage_s),
    }
}
