//! Finds the shards, or through a proxy the keys, for which the window rejects every call, and enlarges it for them.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zonemeta_protocol::MonotonicTime;

use super::delay::{DelayEstimator, EMPTY_QUEUE_DELAY, TARGET_DELAY};
use crate::keys::RouteKey;

/// Calls are *starved* once they have been rejected for longer than this, with no such gap between two calls.
const STARVATION_TIME: Duration = Duration::from_secs(2);
/// Bounds the memory of a proxy's client, whose rejected keys may never recur.
const MAX_KEY_COUNT: usize = 14_000;
/// A window passes about this many calls per second for each unit of its size. Only further starved calls raise its priority.
const WAITERS_PER_SIZE: f64 = 4.0;
const FULL_PRIORITY_WAITER_COUNT: f64 = 6.0;
/// At full priority, a window aims at this multiple of [`TARGET_DELAY`], so other clients yield to it. Unlike a minimum
/// size, that bounds the queue even if every client has starved calls.
const STARVED_TARGET_FACTOR: f64 = 1.6;
/// From this delay on, the window gets no increase. TCP repeats segments from 200 ms on.
const OVERSHOOT_DELAY: Duration = Duration::from_millis(175);
/// An overshoot may have had another cause, such as a failover.
const OVERSHOOT_DECAY_PER_ROUND: f64 = 0.25;
const INCREASE_PER_WAITER: f64 = 1.0 / 16.0;

/// A route, and the hash of a forwarded key.
pub(crate) type StarvationKey = (RouteKey, u32);

struct Rejections {
    /// Orders the starved calls. It is the time of the first rejection, until admitted calls fail.
    first_at: MonotonicTime,
    /// The first rejection after the latest gap of [`STARVATION_TIME`].
    series_started_at: MonotonicTime,
    latest_at: MonotonicTime,
    has_admission: bool,
}

impl Rejections {
    fn record_call(&mut self, now: MonotonicTime) {
        if now - std::mem::replace(&mut self.latest_at, now) > STARVATION_TIME {
            self.series_started_at = now;
        }
    }
}

/// The rejections since each key's latest success. It holds times, not counts, so repeating a call gains nothing.
#[derive(Default)]
pub(crate) struct RejectionHistory(FxHashMap<StarvationKey, Rejections>);

impl RejectionHistory {
    pub fn record_rejection(&mut self, now: MonotonicTime, key: StarvationKey) {
        if self.0.len() >= MAX_KEY_COUNT {
            self.0.clear();
        }
        let initial =
            Rejections { first_at: now, series_started_at: now, latest_at: now, has_admission: false };
        self.0.entry(key).or_insert(initial).record_call(now);
    }

    /// The key stays starved until a call succeeds. Its shard may be unavailable, so each admission after the first
    /// halves its age, which limits it to about two calls for each one of another starved key.
    pub fn record_admission(&mut self, now: MonotonicTime, key: StarvationKey) {
        let Some(rejections) = self.0.get_mut(&key) else { return };
        rejections.record_call(now);
        if std::mem::replace(&mut rejections.has_admission, true) {
            rejections.first_at = rejections.first_at + (now - rejections.first_at) / 2;
        }
    }

    pub fn record_success(&mut self, key: StarvationKey) {
        if !self.0.is_empty() {
            self.0.remove(&key);
        }
    }

    /// Returns the time of the first rejection of `key`, if its calls are starved.
    pub fn find_starvation_start(&self, now: MonotonicTime, key: StarvationKey) -> Option<MonotonicTime> {
        let rejections = self.0.get(&key)?;
        (now - rejections.series_started_at > STARVATION_TIME
            && now - rejections.latest_at <= STARVATION_TIME)
            .then_some(rejections.first_at)
    }
}

/// The advantage of a window with many starved calls over the windows of other clients.
#[derive(Default)]
pub(crate) struct Priority {
    /// The most starved calls that have waited at once in the current round.
    waiter_count: usize,
    /// Whether the previous round had an increase.
    has_increased: bool,
    /// How often an excessive delay has followed an increase. Other clients are then starved too, and do not yield.
    overshoot_count: f64,
}

impl Priority {
    pub fn record_waiters(&mut self, waiter_count: usize) {
        self.waiter_count = self.waiter_count.max(waiter_count);
    }

    pub fn has_many_waiters(&self) -> bool {
        self.waiter_count as f64 >= FULL_PRIORITY_WAITER_COUNT
    }

    pub fn finish_round(&mut self, estimator: &DelayEstimator, window_size: f64) -> RoundSignal {
        let waiter_count = std::mem::take(&mut self.waiter_count) as f64;
        let excess_count = (waiter_count - WAITERS_PER_SIZE * window_size).max(0.0);
        let [weight, unweighted_share] =
            [excess_count, waiter_count].map(|count| (count / FULL_PRIORITY_WAITER_COUNT).min(1.0));
        let mut increase = 0.0;
        if estimator.unweighted_delay < EMPTY_QUEUE_DELAY {
            *self = Priority::default();
        } else if estimator.unweighted_delay >= OVERSHOOT_DELAY {
            self.overshoot_count += f64::from(std::mem::take(&mut self.has_increased));
        } else {
            self.has_increased = weight > 0.0;
            self.overshoot_count = (self.overshoot_count - OVERSHOOT_DECAY_PER_ROUND).max(0.0);
            increase = (excess_count * INCREASE_PER_WAITER).min(window_size / 2.0)
                * 0.5f64.powf(self.overshoot_count);
        }
        RoundSignal {
            // The extra weight of long delays would take the window to its minimum, where a round lasts seconds.
            delay: estimator.mean.queueing_delay.mul_f64(1.0 - unweighted_share)
                + estimator.unweighted_delay.mul_f64(unweighted_share),
            target_delay: TARGET_DELAY.mul_f64(1.0 + (STARVED_TARGET_FACTOR - 1.0) * weight),
            increase: weight * increase,
            has_priority: weight > 0.0,
        }
    }
}

/// What the window reacts to at the end of a round.
pub(crate) struct RoundSignal {
    pub delay: Duration,
    pub target_delay: Duration,
    /// In requests.
    pub increase: f64,
    pub has_priority: bool,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flow::delay::Delays;

    const KEYS: [StarvationKey; 2] = [(RouteKey::AnyNode, 0), (RouteKey::AnyNode, 1)];

    fn build_time(time_ms: u64) -> MonotonicTime {
        MonotonicTime::default() + Duration::from_millis(time_ms)
    }

    /// Both keys are rejected once a second until second 4, the first from second 0 and the second from second 1.
    fn build_history() -> RejectionHistory {
        let mut history = RejectionHistory::default();
        for (first_second, key) in (0..).zip(KEYS) {
            (first_second..=4).for_each(|second| history.record_rejection(build_time(1000 * second), key));
        }
        history
    }

    #[test]
    fn keep_a_key_starved_until_an_admitted_call_succeeds() {
        let mut history = build_history();
        for time_ms in (4000..8000).step_by(500) {
            history.record_admission(build_time(time_ms), KEYS[0]);
            let start = history.find_starvation_start(build_time(time_ms + 500), KEYS[0]);
            assert!(start.is_some(), "time_ms={time_ms}");
        }
        history.record_success(KEYS[0]);
        assert_eq!(history.find_starvation_start(build_time(8000), KEYS[0]), None);
    }

    #[test]
    fn admit_other_starved_keys_before_one_whose_calls_fail_repeatedly() {
        let (mut history, now) = (build_history(), build_time(4000));
        for is_first_expected in [true, false] {
            history.record_admission(now, KEYS[0]);
            let starts = KEYS.map(|key| history.find_starvation_start(now, key).unwrap());
            assert_eq!(starts[0] < starts[1], is_first_expected, "starts={starts:?}");
        }
    }

    #[test]
    fn give_a_long_delay_no_extra_weight_while_starved_calls_wait() {
        let (mut estimator, mut priority) = (DelayEstimator::default(), Priority::default());
        for (time_ms, delay_ms) in [(100, 90), (100, 90), (100, 90), (400, 240)] {
            let delay = Duration::from_millis(delay_ms);
            let sample = Delays { latency: delay, round_trip: delay, queueing_delay: delay };
            estimator.add_sample(build_time(time_ms), sample);
        }
        assert!(estimator.mean.queueing_delay > estimator.unweighted_delay);
        priority.record_waiters(12);
        assert_eq!(priority.finish_round(&estimator, 4.0).delay, estimator.unweighted_delay);
    }
}
