//! Learns from the latency of log syncs how much background I/O the disk has room for.
//!
//! The budget grows while background work exhausts it, slowly near the throughput of the latest stall and faster
//! away from it. A stall lowers it below the measured throughput. Stalls that continue at half of it have another
//! cause, so their latency becomes the baseline. journal/io-scheduler.md has the measurements.

use std::time::Duration;

/// The budget at a start and after a long time without demand. Slow cache misses and a busy processor lower it only
/// to this, because both last longer while merges and repair are unfinished.
const INITIAL_BYTES_PER_SECOND: f64 = (12 << 20) as f64;
/// Background work finishes at this rate even if every sync suffers from it.
const MIN_BYTES_PER_SECOND: f64 = (2 << 20) as f64;
const DECREASE_FACTOR: f64 = 0.85;
/// A sync is slow above 1.5 times the baseline plus this.
const LATENCY_MARGIN: Duration = Duration::from_millis(8);
/// Clients whose writes are being rejected gain more from a finished flush than from a lower margin than this.
const REJECTING_LATENCY_MARGIN: Duration = Duration::from_millis(100);
/// Slow syncs that are at most this many intervals apart have the same cause. The budget does not grow meanwhile.
const WINDOW_INTERVAL_COUNT: usize = 10;
/// The change per interval of a value that no measurement confirms: an unused budget, and the baseline, which could
/// hide a saturated disk.
const DECAY_FACTOR: f64 = 0.995;

/// What waits for background work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    #[default]
    None,
    /// Flushes, merges or the snapshots to send are behind, and all writes are still admitted.
    Behind,
    /// The node receives repair. Other replicas commit without it meanwhile, so a stall costs little.
    Repairing,
    /// Admission control rejects writes, or is about to.
    RejectingWrites,
}

impl Urgency {
    /// Returns the growth per interval near the latest stall, and far from it. A disk hides an overload for a few
    /// intervals, so the stall that reveals it grows with this step.
    fn get_growth_limits(self) -> (f64, f64) {
        match self {
            Urgency::None => (0.0002, 0.005),
            Urgency::Behind => (0.003, 0.05),
            Urgency::Repairing => (0.02, 0.2),
            Urgency::RejectingWrites => (0.1, 0.1),
        }
    }
}

/// What happened in one control interval.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Interval {
    pub max_latency: Option<Duration>,
    pub max_read_latency: Option<Duration>,
    pub is_processor_busy: bool,
    pub background_bytes: u64,
    /// Whether background work waited for the budget.
    pub is_limited: bool,
    pub urgency: Urgency,
}

/// Decreases that are at most a window apart.
#[derive(Clone, Copy)]
struct BackoffPeriod {
    /// The throughput at the first, and at the stall before it.
    first_stall: f64,
    previous_stall: f64,
}

pub(super) struct BudgetController {
    bytes_per_second: f64,
    /// The background throughput at the latest decrease, or 0.
    stall_bytes_per_second: f64,
    /// The slowest sync of a window that background I/O does not explain.
    baseline: Duration,
    /// The slowest sync of the latest intervals that had one, newest first.
    latencies: [Duration; WINDOW_INTERVAL_COUNT],
    /// The background throughput of the latest intervals, newest first.
    throughputs: [f64; 3],
    intervals_since_decrease: usize,
    backoff_period: Option<BackoffPeriod>,
}

impl Default for BudgetController {
    fn default() -> BudgetController {
        BudgetController {
            bytes_per_second: INITIAL_BYTES_PER_SECOND,
            stall_bytes_per_second: 0.0,
            baseline: Duration::ZERO,
            latencies: Default::default(),
            throughputs: [0.0; 3],
            intervals_since_decrease: WINDOW_INTERVAL_COUNT,
            backoff_period: None,
        }
    }
}

fn push_sample<T>(samples: &mut [T], sample: T) {
    samples.rotate_right(1);
    samples[0] = sample;
}

impl BudgetController {
    pub fn get_bytes_per_second(&self) -> u64 {
        self.bytes_per_second as u64
    }

    pub fn record_interval(&mut self, duration: Duration, interval: Interval) {
        push_sample(&mut self.throughputs, interval.background_bytes as f64 / duration.as_secs_f64());
        let is_rejecting = interval.urgency == Urgency::RejectingWrites;
        let threshold =
            self.baseline * 3 / 2 + if is_rejecting { REJECTING_LATENCY_MARGIN } else { LATENCY_MARGIN };
        match interval.max_latency {
            Some(latency) => self.record_latency(latency),
            // The next sync is taking even longer.
            None if self.latencies[0] > threshold => return,
            None => {}
        }
        self.intervals_since_decrease += 1;
        self.backoff_period.take_if(|_| self.intervals_since_decrease > WINDOW_INTERVAL_COUNT);
        let delays_requests = interval.is_processor_busy || interval.max_read_latency > Some(threshold * 2);
        if self.is_idle() {
            self.decay_budget();
        } else if interval.max_latency > Some(threshold) {
            self.handle_slow_sync(threshold, is_rejecting);
        } else if delays_requests && self.bytes_per_second > INITIAL_BYTES_PER_SECOND {
            self.decrease_budget(INITIAL_BYTES_PER_SECOND);
        } else if !interval.is_limited {
            self.decay_budget();
        } else if (self.backoff_period.is_none() || is_rejecting)
            && self.find_peak_throughput() >= self.bytes_per_second / 2.0
        {
            self.increase_budget(interval.urgency);
        }
    }

    fn is_idle(&self) -> bool {
        self.find_peak_throughput() == 0.0
    }

    fn find_peak_throughput(&self) -> f64 {
        self.throughputs.into_iter().fold(0.0, f64::max)
    }

    fn find_peak_latency(&self) -> Duration {
        self.latencies.into_iter().fold(Duration::ZERO, Duration::max)
    }

    fn record_latency(&mut self, latency: Duration) {
        push_sample(&mut self.latencies, latency);
        // Once the cause of the baseline has ended, the stalls that remain may be those of background I/O.
        let is_outdated = self.find_peak_latency() < self.baseline / 2;
        self.baseline = if is_outdated { Duration::ZERO } else { self.baseline.mul_f64(DECAY_FACTOR) };
        if self.is_idle() {
            self.baseline = self.baseline.max(latency);
        }
    }

    fn increase_budget(&mut self, urgency: Urgency) {
        // A flush at the rate of a fast log exceeds the budget, and shows that the disk allows more.
        let sustained_throughput = self.throughputs.into_iter().fold(f64::INFINITY, f64::min);
        self.bytes_per_second = self.bytes_per_second.max(sustained_throughput * DECREASE_FACTOR);
        let distance = self.bytes_per_second / self.stall_bytes_per_second - DECREASE_FACTOR.midpoint(1.0);
        let (min_growth, max_growth) = urgency.get_growth_limits();
        self.bytes_per_second *= 1.0 + (distance * distance / 4.0).clamp(min_growth, max_growth);
    }

    fn decay_budget(&mut self) {
        let floor = INITIAL_BYTES_PER_SECOND.max(self.find_peak_throughput()).min(self.bytes_per_second);
        self.bytes_per_second = (self.bytes_per_second * DECAY_FACTOR).max(floor);
    }

    fn handle_slow_sync(&mut self, threshold: Duration, is_rejecting: bool) {
        // A saturated disk delays syncs repeatedly, whereas other short delays are mostly isolated.
        let excess_latency: Duration =
            self.latencies.iter().map(|latency| latency.saturating_sub(threshold)).sum();
        if self.latencies[1].max(self.latencies[2]) <= threshold && excess_latency < threshold * 3 {
            return;
        }
        let (throughput, previous_stall) = (self.find_peak_throughput(), self.stall_bytes_per_second);
        let is_halved = |backoff_period: &mut BackoffPeriod| {
            throughput <= (backoff_period.first_stall / 2.0).max(MIN_BYTES_PER_SECOND * 2.0)
        };
        if let Some(backoff_period) = self.backoff_period.take_if(is_halved) {
            self.baseline = self.latencies[0];
            // While writes are rejected, the other cause is the log, which needs the bandwidth.
            if !is_rejecting {
                (self.bytes_per_second, self.stall_bytes_per_second) =
                    (backoff_period.first_stall, backoff_period.previous_stall);
            }
        } else if self.decrease_budget(MIN_BYTES_PER_SECOND) {
            // The later decreases of a backoff period only drain the queue, so they understate the disk's limit.
            let backoff_period = BackoffPeriod { first_stall: self.stall_bytes_per_second, previous_stall };
            self.stall_bytes_per_second = self.backoff_period.get_or_insert(backoff_period).first_stall;
        }
    }

    /// Returns false in the interval after a decrease, which still has the queue that caused it.
    fn decrease_budget(&mut self, min_bytes_per_second: f64) -> bool {
        let is_due = self.intervals_since_decrease > 1;
        if is_due {
            self.stall_bytes_per_second =
                self.find_peak_throughput().clamp(self.bytes_per_second / 2.0, self.bytes_per_second);
            self.bytes_per_second = (self.stall_bytes_per_second * DECREASE_FACTOR).max(min_bytes_per_second);
            self.intervals_since_decrease = 0;
        }
        is_due
    }
}
