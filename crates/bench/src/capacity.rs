//! The search for the highest rate that meets the target.

use anyhow::Result;
use serde::Serialize;
use zonemeta_testbed::Namespaces;

use crate::arguments::{CapacityArguments, RunPlan};
use crate::report::{Report, write_json};
use crate::run::{remove_history, run_on_testbed};
use crate::workload::ZONE_COUNT;
use crate::workload::validation::validate_bounds;

/// The factor between trials until one has passed and one has failed.
const STEP_FACTOR: f64 = 1.5;
/// Below this `ops_per_node`, a miss is not caused by the load.
const MIN_RATE: u64 = 100;

/// Brackets the capacity, then bisects it geometrically. Assumes that every rate below a passing one passes.
#[derive(Clone, Copy, Debug)]
pub struct RateSearch {
    pub start_rate: u64,
    pub precision: f64,
    pub highest_passing: Option<u64>,
    pub lowest_failing: Option<u64>,
}

impl RateSearch {
    pub fn new(start_rate: u64, precision: f64) -> RateSearch {
        RateSearch { start_rate, precision, highest_passing: None, lowest_failing: None }
    }

    /// Returns the rate of the next trial, or `None` when the search is complete.
    pub fn choose_rate(&self) -> Option<u64> {
        match (self.highest_passing, self.lowest_failing) {
            (None, None) => Some(self.start_rate),
            (Some(passing), None) => Some((passing as f64 * STEP_FACTOR).ceil() as u64),
            (None, Some(failing)) => {
                Some((failing as f64 / STEP_FACTOR) as u64).filter(|&rate| rate >= MIN_RATE)
            }
            (Some(passing), Some(failing)) => {
                let middle = (passing * failing).isqrt();
                (middle > passing && failing as f64 > passing as f64 * (1.0 + self.precision))
                    .then_some(middle)
            }
        }
    }

    pub fn record_trial(&mut self, rate: u64, is_passing: bool) {
        *(if is_passing { &mut self.highest_passing } else { &mut self.lowest_failing }) = Some(rate);
    }
}

/// The contents of `capacity.json`.
#[derive(Default, Serialize)]
struct CapacityReport {
    ops_per_node: Option<u64>,
    ops_per_core: Option<f64>,
    lowest_failing_ops_per_node: Option<u64>,
    is_complete: bool,
    trials: Vec<Trial>,
}

#[derive(Serialize)]
struct Trial {
    ops_per_node: u64,
    fault_zone: Option<usize>,
    directory: String,
    is_target_met: bool,
    first_miss: Option<String>,
    schedule_lag_p99_ms: Option<f64>,
}

/// Runs each trial on a new cluster. Returns false, without further trials, if one broke or had a violation.
pub fn measure_capacity(arguments: &CapacityArguments, namespaces: Namespaces) -> Result<bool> {
    validate_bounds("--precision", arguments.precision, 0.001, 1.0)?;
    let start_rate = arguments.start_rate.unwrap_or(arguments.run.build_plan()?.workload.ops_per_node);
    validate_bounds("--start-rate", start_rate, 1.0, 1e7)?;
    let zones = match arguments.all_zones {
        true => (0..ZONE_COUNT).map(Some).collect(),
        false => vec![arguments.run.fault_zone],
    };
    let path = arguments.run.workload.output_dir.join("capacity.json");
    let mut search = RateSearch::new(start_rate.ceil() as u64, arguments.precision);
    let mut capacity = CapacityReport::default();
    while let Some(rate) = search.choose_rate() {
        let mut is_passing = true;
        for &fault_zone in &zones {
            let plan = build_trial_plan(arguments, rate, fault_zone)?;
            println!("trial: {}", plan.output_directory.display());
            let report = run_on_testbed(&plan, &arguments.run.cluster, namespaces)?;
            capacity.trials.push(summarize_trial(&plan, fault_zone, &report));
            write_json(&path, &capacity)?;
            if !report.is_successful() {
                return Ok(false);
            }
            // A history takes gigabytes, and this one has been checked.
            remove_history(&plan.output_directory)?;
            is_passing = report.target.is_met;
            if !is_passing {
                break;
            }
        }
        search.record_trial(rate, is_passing);
        capacity.ops_per_node = search.highest_passing;
        capacity.ops_per_core =
            search.highest_passing.map(|rate| rate as f64 / f64::from(arguments.run.cluster.cores_per_node));
        capacity.lowest_failing_ops_per_node = search.lowest_failing;
    }
    capacity.is_complete = true;
    write_json(&path, &capacity)?;
    match capacity.ops_per_node.zip(capacity.ops_per_core) {
        Some((per_node, per_core)) => println!("capacity: {per_node} ops/s per node, {per_core:.0} per core"),
        None => println!("capacity: no rate met the target"),
    }
    Ok(true)
}

fn build_trial_plan(arguments: &CapacityArguments, rate: u64, fault_zone: Option<usize>) -> Result<RunPlan> {
    let mut run = arguments.run.clone();
    let zone_suffix = fault_zone.map(|zone| format!("-zone-{zone}")).unwrap_or_default();
    run.workload.output_dir.push(format!("rate-{rate}{zone_suffix}"));
    run.workload.ops_per_node = Some(rate as f64);
    run.fault_zone = fault_zone;
    run.build_plan()
}

fn summarize_trial(plan: &RunPlan, fault_zone: Option<usize>, report: &Report) -> Trial {
    Trial {
        ops_per_node: plan.workload.ops_per_node as u64,
        fault_zone,
        directory: plan.output_directory.display().to_string(),
        is_target_met: report.target.is_met,
        first_miss: report.target.misses.first().cloned(),
        schedule_lag_p99_ms: report.generator.schedule_lag.p99_ms,
    }
}
