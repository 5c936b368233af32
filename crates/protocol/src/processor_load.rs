//! The estimator of processor load: the fraction of time for which a thread runs or waits for its core.

use std::time::Duration;

use crate::MonotonicTime;

/// The level rises from 0 to 1 between these loads. A load includes the worker's waits for the log thread, flushes
/// and merges, so these need no margin of their own.
const LOW_LOAD: f64 = 0.7;
const HIGH_LOAD: f64 = 0.978;
/// The time constant of the moving average.
const SMOOTHING_TIME: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct LoadEstimator {
    runnable_time: Duration,
    measured_at: MonotonicTime,
    load: f64,
}

impl LoadEstimator {
    /// `runnable_time` is the total since the worker started. Returns the load, from 0 to 1.
    pub fn record_sample(&mut self, now: MonotonicTime, runnable_time: Duration) -> f64 {
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        let used = runnable_time.saturating_sub(std::mem::replace(&mut self.runnable_time, runnable_time));
        self.load = (SMOOTHING_TIME.mul_f64(self.load) + used.min(elapsed))
            .div_duration_f64(SMOOTHING_TIME + elapsed);
        self.load
    }
}

/// Short intervals delay requests without batching them, so the level starts slowly.
pub fn compute_level(load: f64) -> f64 {
    let excess = ((load - LOW_LOAD) / (HIGH_LOAD - LOW_LOAD)).clamp(0.0, 1.0);
    excess * excess
}
