//! The estimator of processor load: the fraction of time for which a worker runs or waits for its core.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

/// The time constant of the moving average.
const SMOOTHING_TIME: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct LoadEstimator {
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

/// The load of each worker of a node, as the bits of an `f64`.
#[derive(Debug)]
pub(crate) struct WorkerLoads(Vec<AtomicU64>);

impl WorkerLoads {
    pub fn new(worker_count: usize) -> WorkerLoads {
        WorkerLoads((0..worker_count).map(|_| AtomicU64::new(0)).collect())
    }

    /// Returns the load of the busiest worker. All workers follow it, because they share the log and the connections.
    pub fn publish_load(&self, worker_index: usize, load: f64) -> f64 {
        self.0[worker_index].store(load.to_bits(), Ordering::Relaxed);
        self.0.iter().map(|bits| f64::from_bits(bits.load(Ordering::Relaxed))).fold(0.0, f64::max)
    }
}
