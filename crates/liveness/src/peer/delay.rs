//! The estimator of network delay between two nodes.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

/// A round trip lasts if this many consecutive samples reach it, which excludes a burst and a clock step.
const SAMPLE_COUNT: usize = 3;
/// A shorter queueing delay is jitter.
const MAX_JITTER: Duration = Duration::from_millis(2);
/// The estimate follows a rise at once, and a fall with this time constant.
const DECAY_TIME: Duration = Duration::from_secs(1);
/// A delay that lasts about this long belongs to the route, and not to a queue.
const BASE_ADAPTATION_TIME: Duration = Duration::from_secs(600);

/// Returns `value` after an exponential decay for `elapsed`.
pub(super) fn decay_duration(value: Duration, elapsed: Duration, time_constant: Duration) -> Duration {
    value.mul_f64((-elapsed.div_duration_f64(time_constant)).exp())
}

#[derive(Default)]
pub(super) struct DelayEstimator {
    /// Newest first.
    samples: [Duration; SAMPLE_COUNT],
    /// The round trip without queues.
    base_round_trip: Duration,
    /// The estimate minus `base_round_trip`.
    excess_delay: Duration,
    /// How much longer than earlier ones the latest heartbeat took to arrive. While a queue grows fast, an echo can take many
    /// times as long as the queue has existed, so this is its only timely sign.
    inbound_delay: Duration,
    /// `None` before the first sample.
    sampled_at: Option<MonotonicTime>,
}

impl DelayEstimator {
    /// Both intervals are since the previous heartbeat, each on its node's clock.
    pub fn record_arrival(&mut self, send_interval: Duration, arrival_interval: Duration) {
        self.inbound_delay = (self.inbound_delay + arrival_interval).saturating_sub(send_interval);
    }

    pub fn record_round_trip(&mut self, now: MonotonicTime, round_trip: Duration) {
        // This also removes the drift of the two clocks.
        self.inbound_delay = self.inbound_delay.min(round_trip.saturating_sub(self.base_round_trip));
        let Some(sampled_at) = self.sampled_at.replace(now) else {
            (self.samples, self.base_round_trip) = ([round_trip; SAMPLE_COUNT], round_trip);
            return;
        };
        self.samples.rotate_right(1);
        self.samples[0] = round_trip;
        let mut sorted_samples = self.samples;
        sorted_samples.sort_unstable();
        let (lasting, median) = (sorted_samples[0], sorted_samples[SAMPLE_COUNT / 2]);
        let elapsed = now - sampled_at;
        let base_difference = median.saturating_sub(self.base_round_trip);
        self.base_round_trip =
            median.saturating_sub(decay_duration(base_difference, elapsed, BASE_ADAPTATION_TIME));
        self.excess_delay = decay_duration(self.excess_delay, elapsed, DECAY_TIME)
            .max(lasting.saturating_sub(self.base_round_trip));
    }

    pub fn get_round_trip(&self) -> Duration {
        self.base_round_trip + self.excess_delay
    }

    /// Like [`DelayEstimator::get_round_trip`], but follows a fall and the latest heartbeat's inbound delay at once.
    pub fn get_current_round_trip(&self) -> Duration {
        self.get_round_trip().min(self.samples[0]).max(self.inbound_delay)
    }

    /// Returns the queueing delay of the latest sample or heartbeat alone.
    pub fn get_latest_delay(&self) -> Duration {
        self.samples[0].saturating_sub(self.base_round_trip).max(self.inbound_delay)
    }

    pub fn get_queueing_delay(&self) -> Duration {
        self.excess_delay.saturating_sub(MAX_JITTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HEARTBEAT_INTERVAL;

    /// Returns the queueing delay in milliseconds, rounded, after `count` samples.
    fn record_samples(estimator: &mut DelayEstimator, count: usize, round_trip_ms: u64) -> u128 {
        for _ in 0..count {
            let now = estimator.sampled_at.unwrap_or_default() + HEARTBEAT_INTERVAL;
            estimator.record_round_trip(now, Duration::from_millis(round_trip_ms));
        }
        (estimator.get_queueing_delay().as_micros() + 500) / 1000
    }

    #[test]
    fn measure_only_lasting_queues() {
        let mut estimator = DelayEstimator::default();
        assert_eq!(record_samples(&mut estimator, 20, 30), 0);
        assert_eq!(record_samples(&mut estimator, 2, 315), 0);
        assert_eq!(record_samples(&mut estimator, 1, 30), 0);
        assert_eq!(record_samples(&mut estimator, 3, 42), 10);
        assert_eq!(record_samples(&mut estimator, 3, 62), 30);
        assert_eq!(estimator.get_round_trip(), Duration::from_millis(62));
        assert_eq!(record_samples(&mut estimator, 100, 30), 0);
    }

    #[test]
    fn keep_base_round_trip_despite_one_short_sample() {
        let mut estimator = DelayEstimator::default();
        record_samples(&mut estimator, 20, 30);
        record_samples(&mut estimator, 1, 0);
        assert_eq!(record_samples(&mut estimator, 20, 30), 0);
    }

    #[test]
    fn adopt_longer_route_as_base_round_trip() {
        let mut estimator = DelayEstimator::default();
        record_samples(&mut estimator, 20, 1);
        assert_eq!(record_samples(&mut estimator, 20, 41), 38);
        assert_eq!(record_samples(&mut estimator, 20 * 3600, 41), 0);
    }
}
