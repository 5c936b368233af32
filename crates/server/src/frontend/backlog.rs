//! Decides which requests a frontend thread rejects when it cannot serve them all.
//!
//! A *round* is one pass over the thread's runnable tasks. Each reads all that its sockets have received, so the weight
//! of its requests is the thread's backlog. While the backlog stays above [`MAX_ROUND_WEIGHT`], the thread admits that
//! much of each round, spread evenly over the callers. A single burst, such as the one after a pause, is admitted whole.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

/// About 15 ms of work.
const MAX_ROUND_WEIGHT: u64 = 4096;
/// The backlog is the lowest of the heaviest rounds of [`PERIOD_COUNT`] periods of at least this length.
const PERIOD: Duration = Duration::from_millis(25);
const PERIOD_COUNT: usize = 3;

/// The relative processor time of a request.
#[derive(Clone, Copy)]
pub(crate) enum RequestWeight {
    Native = 1,
    Streamed = 2,
    Http = 4,
}

#[derive(Default)]
pub(super) struct BacklogLimiter {
    round_weight: u64,
    period_started_at: MonotonicTime,
    peak_weight: u64,
    earlier_peak_weights: [u64; PERIOD_COUNT],
    backlog_weight: u64,
    /// Each request adds [`MAX_ROUND_WEIGHT`], and each admitted one takes `backlog_weight`.
    credit: u64,
}

impl BacklogLimiter {
    pub fn is_round_empty(&self) -> bool {
        self.round_weight == 0
    }

    pub fn admit_request(&mut self, weight: RequestWeight) -> bool {
        self.round_weight += weight as u64;
        let cost = self.backlog_weight.max(MAX_ROUND_WEIGHT);
        self.credit += MAX_ROUND_WEIGHT;
        self.credit.checked_sub(cost).map(|credit| self.credit = credit).is_some()
    }

    /// Call this when the thread has been idle.
    pub fn clear_backlog(&mut self) {
        (self.peak_weight, self.earlier_peak_weights, self.backlog_weight) = Default::default();
    }

    /// Returns whether a period has ended.
    pub fn finish_round(&mut self, now: MonotonicTime) -> bool {
        self.peak_weight = self.peak_weight.max(std::mem::take(&mut self.round_weight));
        if now - self.period_started_at < PERIOD {
            return false;
        }
        self.period_started_at = now;
        self.earlier_peak_weights.rotate_right(1);
        self.earlier_peak_weights[0] = std::mem::take(&mut self.peak_weight);
        self.backlog_weight = self.earlier_peak_weights.into_iter().fold(u64::MAX, u64::min);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SERVICE_TIME_US: u64 = 20;
    const REJECTION_TIME_US: u64 = 4;

    /// Runs one round of `request_count` requests. Returns the admitted ones and the duration.
    fn run_round(
        limiter: &mut BacklogLimiter,
        now: &mut MonotonicTime,
        request_count: u64,
    ) -> (u64, Duration) {
        let admitted_count =
            (0..request_count).filter(|_| limiter.admit_request(RequestWeight::Http)).count() as u64;
        let duration = Duration::from_micros(
            500 + admitted_count * SERVICE_TIME_US + (request_count - admitted_count) * REJECTION_TIME_US,
        );
        *now = *now + duration;
        limiter.finish_round(*now);
        (admitted_count, duration)
    }

    /// Returns the admitted share of the requests, and the last round's duration.
    fn offer_load(limiter: &mut BacklogLimiter, now: &mut MonotonicTime, rate: f64) -> (f64, Duration) {
        let (mut offered_count, mut admitted_count, mut duration) = (0, 0, Duration::from_millis(1));
        for _ in 0..1000 {
            let request_count = (rate * duration.as_secs_f64()) as u64;
            let round = run_round(limiter, now, request_count);
            (offered_count, admitted_count, duration) =
                (offered_count + request_count, admitted_count + round.0, round.1);
        }
        (admitted_count as f64 / offered_count as f64, duration)
    }

    #[test]
    fn bound_rounds_only_during_overload() {
        let (limiter, now) = (&mut BacklogLimiter::default(), &mut MonotonicTime::default());
        assert_eq!(offer_load(limiter, now, 48_000.0).0, 1.0);
        let (admitted_share, duration) = offer_load(limiter, now, 100_000.0);
        assert!((0.35..0.4).contains(&admitted_share), "{admitted_share}");
        assert!(duration < Duration::from_millis(30), "{duration:?}");
        limiter.clear_backlog();
        assert_eq!(offer_load(limiter, now, 10_000.0).0, 1.0);
    }

    #[test]
    fn admit_single_burst() {
        let (limiter, now) = (&mut BacklogLimiter::default(), &mut MonotonicTime::default());
        assert_eq!(run_round(limiter, now, 20_000).0, 20_000);
        assert_eq!(run_round(limiter, now, 4000).0, 4000);
        assert_eq!(offer_load(limiter, now, 10_000.0).0, 1.0);
    }
}
