//! Estimates delay from the answers of all nodes. One connection has too few answers to learn from.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

/// The queueing delay per round trip at which the window settles under overload. The nodes have reached their
/// largest batches below it, and TCP's minimum retransmission timeout is twice as long.
pub(crate) const TARGET_DELAY: Duration = Duration::from_millis(100);
/// Longer round trips do not raise timeouts and pauses further.
pub(crate) const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);

/// One answer, or the mean of several.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Delays {
    /// From the request to its answer.
    pub latency: Duration,
    /// The latency without the node's service time, so without disks and elections.
    pub round_trip: Duration,
    /// The round trip without the distance to the node.
    pub queueing_delay: Duration,
}

/// A round trip whose effect on timeouts fades, so that past congestion does not delay a failover.
#[derive(Clone, Copy, Default)]
pub(crate) struct RecentRoundTrip {
    pub duration: Duration,
    pub measured_at: MonotonicTime,
}

impl RecentRoundTrip {
    pub fn get_duration(self, now: MonotonicTime) -> Duration {
        self.duration.saturating_sub((now - self.measured_at) / 16)
    }
}

/// Averages over *rounds*. A round lasts at least [`TARGET_DELAY`], and until one of its own requests is answered.
#[derive(Default)]
pub(crate) struct DelayEstimator {
    /// Of the latest complete round.
    pub mean: Delays,
    /// The lowest queueing delay of the latest complete round, and of the current one.
    pub min_queueing_delay: Duration,
    current_min: Option<Duration>,
    sum: Delays,
    sample_count: u32,
    round_started_at: MonotonicTime,
}

impl DelayEstimator {
    /// Returns the duration of the round if `sample` completes it.
    pub fn add_sample(&mut self, now: MonotonicTime, sample: Delays) -> Option<Duration> {
        self.sum.latency += sample.latency;
        self.sum.round_trip += sample.round_trip;
        // With this limit, the mean exceeds the target only if most answers are delayed.
        self.sum.queueing_delay += sample.queueing_delay.min(2 * TARGET_DELAY);
        self.sample_count += 1;
        let min_queueing_delay = self.current_min.unwrap_or(Duration::MAX).min(sample.queueing_delay);
        self.current_min = Some(min_queueing_delay);
        let round_duration = now - self.round_started_at;
        if round_duration < sample.latency.max(TARGET_DELAY) {
            return None;
        }
        let mean = Delays {
            latency: self.sum.latency / self.sample_count,
            round_trip: self.sum.round_trip / self.sample_count,
            queueing_delay: self.sum.queueing_delay / self.sample_count,
        };
        *self =
            DelayEstimator { mean, min_queueing_delay, round_started_at: now, ..DelayEstimator::default() };
        Some(round_duration)
    }

    /// Forgets everything but `sample`.
    pub fn reset_estimate(&mut self, now: MonotonicTime, sample: Delays) {
        *self = DelayEstimator { mean: sample, round_started_at: now, ..DelayEstimator::default() };
    }

    pub fn get_round_trip(&self) -> RecentRoundTrip {
        RecentRoundTrip { duration: self.mean.round_trip, measured_at: self.round_started_at }
    }
}
