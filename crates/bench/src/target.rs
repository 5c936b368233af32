//! The zone-loss target, which decides the capacity search.

use serde::Serialize;

use crate::report::FaultReport;
use crate::statistics::{Window, format_latency};

const MAX_FAILOVER_S: f64 = 1.0;
const RECOVERY_S: f64 = 2.0;
const MIN_SUCCESS_RATIO: f64 = 0.999;
pub const MAX_P99_MS: f64 = 50.0;

#[derive(Clone, Debug, Default, Serialize)]
pub struct TargetReport {
    pub is_met: bool,
    /// One message per fault or window that missed the target.
    pub misses: Vec<String>,
}

pub fn evaluate_target(faults: &[FaultReport], windows: &[Window]) -> TargetReport {
    let is_exempt = |window: &Window| {
        faults
            .iter()
            .map(|report| report.fault.at_s)
            .any(|at_s| window.end_s as f64 > at_s && (window.start_s as f64) < at_s + RECOVERY_S)
    };
    let window_misses = windows.iter().filter(|window| !is_exempt(window)).filter_map(describe_window_miss);
    let misses: Vec<String> = faults.iter().filter_map(describe_fault_miss).chain(window_misses).collect();
    TargetReport { is_met: misses.is_empty(), misses }
}

fn describe_fault_miss(report: &FaultReport) -> Option<String> {
    let at_s = report.fault.at_s;
    match report.all_shards_writable_s {
        Some(delay_s) if delay_s <= MAX_FAILOVER_S => None,
        Some(delay_s) => Some(format!(
            "fault at {at_s} s: all_shards_writable_s is {delay_s:.3}; expected at most {MAX_FAILOVER_S}"
        )),
        None => Some(format!("fault at {at_s} s: a shard acknowledged no later probe write")),
    }
}

fn describe_window_miss(window: &Window) -> Option<String> {
    let mut reasons = Vec::new();
    if window.success_ratio < MIN_SUCCESS_RATIO {
        reasons.push(format!(
            "success_ratio is {:.4}; expected at least {MIN_SUCCESS_RATIO}",
            window.success_ratio
        ));
    }
    for (class, p99_ms) in [("write", window.write_p99_ms), ("lookup", window.lookup_p99_ms)] {
        if p99_ms.is_none_or(|p99_ms| p99_ms >= MAX_P99_MS) {
            reasons
                .push(format!("{class} p99 is {}; expected under {MAX_P99_MS} ms", format_latency(p99_ms)));
        }
    }
    (!reasons.is_empty())
        .then(|| format!("window {} to {} s: {}", window.start_s, window.end_s, reasons.join(". ")))
}
