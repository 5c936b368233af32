//! The node's one estimator of its disk. It divides the latency of log syncs by cause.
//!
//! | Part | Evidence | Who can remove it |
//! |---|---|---|
//! | Base latency | A small batch has it too | Nobody; leaders avoid a disk on which it is long |
//! | The log's own queue | Only large batches have it | Admission control |
//! | Stalls above the baseline | They end at half of the background throughput | The budgets of background I/O |
//!
//! journal/io-scheduler.md has the measurements.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use super::budget::{MIN_BYTES_PER_SECOND, Throughput};

/// A commit can wait for three syncs, which must fit a client's usual timeout of 500 ms.
const MAX_COMMIT_LATENCY: Duration = Duration::from_millis(450);
/// A disk stays slow for this long afterwards, so that an intermittent fault moves its leaders once.
const SLOW_DISK_PENALTY: Duration = Duration::from_secs(10);
/// This many syncs above [`MAX_COMMIT_LATENCY`] make a disk slow despite fast ones in between, if they take most of the time.
const SLOW_STALL_COUNT: u32 = 4;
/// The latency of a batch does not depend on the disk's bandwidth while each worker adds at most this much.
const SMALL_BATCH_BYTES: u64 = 96 << 10;
/// A sync has stalled above 1.5 times the baseline plus this.
const STALL_MARGIN: Duration = Duration::from_millis(8);
/// Clients whose writes are being rejected gain more from a finished flush than from a lower margin than this.
const REJECTING_STALL_MARGIN: Duration = Duration::from_millis(100);
/// Stalls that are at most this many intervals apart belong to one queue.
const WINDOW_INTERVAL_COUNT: usize = 10;
/// A budget regains a decrease within this many intervals, so rarer stalls cannot keep lowering it.
const BACKOFF_INTERVAL_COUNT: usize = 100;
/// This many decreases halve a budget.
const HALVING_DECREASE_COUNT: usize = 4;
/// The change per interval of a value that no measurement confirms: an unused budget, and the baseline, which could
/// hide a saturated disk.
pub(super) const DECAY_FACTOR: f64 = 0.995;

/// What one interval says about the background I/O.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DiskState {
    Fast,
    /// The latest stall was isolated, or its queue may still be draining.
    Uncertain,
    Saturated {
        /// Whether the stall starts a backoff period.
        is_first: bool,
        /// Whether the throughput is the disk's limit. One long stall may have another cause, and the later stalls
        /// of one queue come at a lowered throughput.
        is_at_limit: bool,
    },
    /// The stalls since the first were not due to background I/O.
    Unaffected,
    ReadsDelayed,
}

#[derive(Clone, Copy, Debug, Default)]
struct LatencyRange {
    min: Duration,
    max: Duration,
}

impl LatencyRange {
    fn join_range(self, other: LatencyRange) -> LatencyRange {
        LatencyRange { min: self.min.min(other.min), max: self.max.max(other.max) }
    }
}

/// Stalls that recur below the throughput of the first, which was the highest.
struct BackoffPeriod {
    /// The background throughput at the first.
    first_bytes_per_second: f64,
    intervals_since_stall: usize,
    decrease_count: usize,
}

#[derive(Default)]
pub struct DiskEstimator {
    /// The start of the sync in progress, if its batch is small.
    small_sync_started_at: Option<MonotonicTime>,
    /// The lowest latency since the latest small batch, that one included.
    small_batch_latency: Duration,
    latest_latency: Duration,
    /// The total latency of the consecutive slow syncs after the first.
    slow_time: Option<Duration>,
    /// The number of syncs above [`MAX_COMMIT_LATENCY`] in a row that each took longer than the gap before it.
    stall_count: u32,
    stall_ended_at: MonotonicTime,
    slow_until: MonotonicTime,
    slow_reads_until: MonotonicTime,
    /// The latencies that background I/O does not explain.
    baseline: LatencyRange,
    interval_latencies: Option<LatencyRange>,
    max_read_latency: Duration,
    /// The latest intervals that had a sync, newest first.
    window: [LatencyRange; WINDOW_INTERVAL_COUNT],
    throughput: Throughput,
    backoff_period: Option<BackoffPeriod>,
}

impl DiskEstimator {
    /// Returns the part of the sync latency that smaller batches would not remove.
    ///
    /// A disk whose syncs become slow shows it on a small batch first, whose age therefore counts before it ends. An
    /// overload can also begin that way, but its later batches take longer still, and that excess is deducted.
    pub fn estimate_base_latency(&self, now: MonotonicTime) -> Duration {
        let age = self.small_sync_started_at.map_or(Duration::ZERO, |started_at| now - started_at);
        (2 * self.small_batch_latency).saturating_sub(self.latest_latency).max(age)
    }

    /// Returns whether leaders should avoid the disk. One stall of any length does not suffice.
    pub fn is_disk_slow(&self, now: MonotonicTime) -> bool {
        now < self.slow_until
    }

    /// Returns whether a recent read took as long as a slow sync.
    pub fn has_slow_reads(&self, now: MonotonicTime) -> bool {
        now < self.slow_reads_until
    }

    /// Returns whether the log has had to wait in this interval, or `None` if no sync has ended in it.
    pub(super) fn is_log_delayed(&self) -> Option<bool> {
        self.interval_latencies.map(|latencies| latencies.max > REJECTING_STALL_MARGIN / 2)
    }

    pub(super) fn start_sync(&mut self, now: MonotonicTime, bytes_per_worker: u64) {
        self.small_sync_started_at = (bytes_per_worker <= SMALL_BATCH_BYTES).then_some(now);
    }

    pub(super) fn finish_sync(&mut self, now: MonotonicTime, latency: Duration, engine_idle_time: Duration) {
        if self.small_sync_started_at.take().is_some() || latency < self.small_batch_latency {
            self.small_batch_latency = latency;
        }
        self.latest_latency = latency;
        let is_slow = latency.max(3 * self.estimate_base_latency(now)) > MAX_COMMIT_LATENCY;
        self.slow_time = is_slow.then(|| self.slow_time.map_or(Duration::ZERO, |total| total + latency));
        let is_stall = latency > MAX_COMMIT_LATENCY;
        if is_stall {
            let is_repeated = now - std::mem::replace(&mut self.stall_ended_at, now) < 2 * latency;
            // The budget handles the stalls that a flush or a merge may have caused.
            let is_counted = engine_idle_time >= 2 * latency;
            self.stall_count = (u32::from(is_repeated) * self.stall_count).saturating_add(is_counted.into());
        }
        if self.slow_time > Some(MAX_COMMIT_LATENCY) || is_stall && self.stall_count >= SLOW_STALL_COUNT {
            self.slow_until = now + SLOW_DISK_PENALTY;
        }
        // A delay that every sync had has ended, and no longer hides stalls.
        let decrease = self.baseline.min.saturating_sub(latency);
        self.baseline = LatencyRange {
            min: self.baseline.min - decrease,
            max: self.baseline.max.saturating_sub(decrease),
        };
        let range = LatencyRange { min: latency, max: latency };
        self.interval_latencies = Some(self.interval_latencies.unwrap_or(range).join_range(range));
    }

    pub(super) fn record_read(&mut self, now: MonotonicTime, latency: Duration) {
        if latency > MAX_COMMIT_LATENCY / 3 {
            self.slow_reads_until = now + SLOW_DISK_PENALTY;
        }
        self.max_read_latency = self.max_read_latency.max(latency);
    }

    /// `bytes_per_second` is the interval's background throughput.
    pub(super) fn finish_interval(&mut self, bytes_per_second: f64, is_rejecting: bool) -> DiskState {
        self.throughput.push_sample(bytes_per_second);
        let threshold =
            self.baseline.max * 3 / 2 + if is_rejecting { REJECTING_STALL_MARGIN } else { STALL_MARGIN };
        let read_latency = std::mem::take(&mut self.max_read_latency);
        match self.interval_latencies.take() {
            Some(latencies) => self.update_baseline(latencies),
            // The next sync is taking even longer.
            None if self.window[0].max > threshold => return DiskState::Uncertain,
            None => {}
        }
        self.backoff_period.take_if(|period| {
            period.intervals_since_stall += 1;
            period.intervals_since_stall > BACKOFF_INTERVAL_COUNT
        });
        if self.throughput.find_peak() == 0.0 {
            DiskState::Fast
        } else if self.window[0].max > threshold {
            self.classify_stall(threshold)
        } else if read_latency > 2 * threshold {
            DiskState::ReadsDelayed
        } else if self.has_queue() && !is_rejecting {
            DiskState::Uncertain
        } else {
            DiskState::Fast
        }
    }

    fn update_baseline(&mut self, latencies: LatencyRange) {
        self.window.rotate_right(1);
        self.window[0] = latencies;
        // Once an intermittent cause has ended, the stalls that remain may be those of background I/O.
        let is_outdated = self.join_window().max < self.baseline.max / 2;
        self.baseline.max = self.baseline.max.mul_f64(if is_outdated { 0.0 } else { DECAY_FACTOR });
        if self.throughput.find_peak() == 0.0 {
            self.raise_baseline();
        }
    }

    fn join_window(&self) -> LatencyRange {
        self.window.into_iter().fold(self.window[0], LatencyRange::join_range)
    }

    fn raise_baseline(&mut self) {
        self.baseline =
            LatencyRange { min: self.join_window().min, max: self.baseline.max.max(self.window[0].max) };
    }

    fn classify_stall(&mut self, threshold: Duration) -> DiskState {
        // A saturated disk delays syncs repeatedly, whereas other short delays are mostly isolated.
        let excess: Duration = self.window.iter().map(|range| range.max.saturating_sub(threshold)).sum();
        let is_repeated = self.window[1].max.max(self.window[2].max) > threshold;
        if !is_repeated && excess < 3 * threshold {
            return DiskState::Uncertain;
        }
        let (throughput, is_new_queue) = (self.throughput.find_peak(), !self.has_queue());
        let is_at_limit = is_new_queue && is_repeated;
        self.backoff_period.take_if(|period| is_new_queue && throughput >= period.first_bytes_per_second);
        let Some(period) = &mut self.backoff_period else {
            self.backoff_period = Some(BackoffPeriod {
                first_bytes_per_second: throughput,
                intervals_since_stall: 0,
                decrease_count: 1,
            });
            return DiskState::Saturated { is_first: true, is_at_limit };
        };
        let is_halved = period.decrease_count >= HALVING_DECREASE_COUNT
            && throughput <= period.first_bytes_per_second / 2.0;
        if is_halved || throughput <= 2.0 * MIN_BYTES_PER_SECOND {
            self.backoff_period = None;
            self.raise_baseline();
            DiskState::Unaffected
        } else if period.intervals_since_stall > 1 {
            period.intervals_since_stall = 0;
            period.decrease_count += 1;
            DiskState::Saturated { is_first: false, is_at_limit }
        } else {
            DiskState::Uncertain
        }
    }

    fn has_queue(&self) -> bool {
        self.backoff_period
            .as_ref()
            .is_some_and(|period| period.intervals_since_stall <= WINDOW_INTERVAL_COUNT)
    }
}
