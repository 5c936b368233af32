//! Estimates delay from the answers of all nodes. One connection has too few answers to learn from.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

/// The queueing delay per round trip at which the window settles under overload. The nodes have reached their
/// largest batches below it, and TCP's minimum retransmission timeout is twice as long.
pub(crate) const TARGET_DELAY: Duration = Duration::from_millis(100);
/// A shorter queueing delay is jitter.
pub(crate) const EMPTY_QUEUE_DELAY: Duration = Duration::from_millis(6);
/// Longer round trips do not raise timeouts and pauses further.
pub(crate) const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);
const LOSS_GAIN: u32 = 16;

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

/// A delay whose effect fades, so that past congestion does not delay a failover.
#[derive(Clone, Copy, Default)]
pub(crate) struct RecentDelay {
    pub duration: Duration,
    pub measured_at: MonotonicTime,
}

impl RecentDelay {
    pub fn get_duration(self, now: MonotonicTime) -> Duration {
        self.duration.saturating_sub((now - self.measured_at) / 32)
    }
}

/// Averages over *rounds*. A round lasts at least [`TARGET_DELAY`], and until one of its own requests is answered.
#[derive(Default)]
pub(crate) struct DelayEstimator {
    /// As of the latest complete round.
    pub mean: Delays,
    /// The lowest queueing delay of that round and of the answer before it, which all their paths may share.
    pub shared_delay: Duration,
    /// The mean queueing delay of that round, in which a long delay has no extra weight, and counts up to 500 ms.
    pub unweighted_delay: Duration,
    sum: Delays,
    unweighted_sum: Duration,
    sample_count: u32,
    min_queueing_delay: Duration,
    round_started_at: MonotonicTime,
}

impl DelayEstimator {
    /// Returns the duration of the round if `sample` completes it.
    pub fn add_sample(&mut self, now: MonotonicTime, sample: Delays) -> Option<Duration> {
        self.sum.latency += sample.latency;
        self.sum.round_trip += sample.round_trip;
        self.sum.queueing_delay += self.weigh_delay(sample.queueing_delay);
        self.unweighted_sum += sample.queueing_delay.min(5 * TARGET_DELAY);
        self.sample_count += 1;
        self.min_queueing_delay = self.min_queueing_delay.min(sample.queueing_delay);
        let round_duration = now - self.round_started_at;
        if round_duration < sample.latency.max(TARGET_DELAY) {
            return None;
        }
        *self = DelayEstimator {
            mean: Delays {
                latency: self.sum.latency / self.sample_count,
                round_trip: self.sum.round_trip / self.sample_count,
                queueing_delay: self.sum.queueing_delay / self.sample_count,
            },
            unweighted_delay: self.unweighted_sum / self.sample_count,
            shared_delay: self.min_queueing_delay,
            min_queueing_delay: sample.queueing_delay,
            round_started_at: now,
            ..DelayEstimator::default()
        };
        Some(round_duration)
    }

    /// A few slow nodes must not raise the mean to the target, so a long delay counts as twice that. But if the fastest
    /// answers are delayed too, it is probably a retransmission after a loss at a short, full queue, and counts more.
    fn weigh_delay(&self, queueing_delay: Duration) -> Duration {
        if queueing_delay < 2 * TARGET_DELAY {
            return queueing_delay;
        }
        2 * TARGET_DELAY + LOSS_GAIN * self.min_queueing_delay.min(TARGET_DELAY / 2)
    }

    /// Forgets everything but `sample`.
    pub fn reset_estimate(&mut self, now: MonotonicTime, sample: Delays) {
        *self = DelayEstimator { mean: sample, round_started_at: now, ..DelayEstimator::default() };
    }

    pub fn get_round_trip(&self) -> RecentDelay {
        RecentDelay { duration: self.mean.round_trip, measured_at: self.round_started_at }
    }
}
