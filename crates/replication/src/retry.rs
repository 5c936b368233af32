//! Exponential backoff for a request whose answer may be lost, or only late.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

/// The longest round trip of a link that counts as live.
pub(crate) const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(4);

/// Returns `base_interval`, doubled for each attempt after the first, up to 4 s.
pub fn compute_backoff(base_interval: Duration, attempt_count: u32) -> Duration {
    let factor = 2_u32.saturating_pow(attempt_count.saturating_sub(1));
    base_interval.saturating_mul(factor).min(MAX_RETRY_INTERVAL).max(base_interval)
}

/// The retry timer of one exchange. The first attempt is due at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct RetryTimer {
    attempted_at: Option<MonotonicTime>,
    /// Since the exchange last made progress.
    attempt_count: u32,
}

impl RetryTimer {
    pub fn is_due(&self, now: MonotonicTime, base_interval: Duration) -> bool {
        self.attempted_at.is_none_or(|time| now - time >= compute_backoff(base_interval, self.attempt_count))
    }

    pub fn record_attempt(&mut self, now: MonotonicTime) {
        (self.attempted_at, self.attempt_count) = (Some(now), self.attempt_count.saturating_add(1));
    }

    /// Records an attempt if one is due, and returns whether it was.
    pub fn start_due_attempt(&mut self, now: MonotonicTime, base_interval: Duration) -> bool {
        let is_due = self.is_due(now, base_interval);
        if is_due {
            self.record_attempt(now);
        }
        is_due
    }

    /// Restarts the current interval. For an exchange whose next answer takes as long as the previous one.
    pub fn postpone_attempt(&mut self, now: MonotonicTime) {
        self.attempted_at = Some(now);
    }

    /// Call when the exchange makes progress. The next attempt is due one base interval after the previous one.
    pub fn reset_backoff(&mut self) {
        self.attempt_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn double_the_interval_up_to_the_limit_until_the_exchange_makes_progress() {
        let (mut timer, base_interval) = (RetryTimer::default(), Duration::from_millis(500));
        let attempt_times_ms = (0..=17_000).step_by(100).filter(|&time_ms| {
            if time_ms == 15_600 {
                timer.reset_backoff();
            }
            timer.start_due_attempt(MonotonicTime::default() + Duration::from_millis(time_ms), base_interval)
        });
        assert_eq!(
            Vec::from_iter(attempt_times_ms),
            [0, 500, 1500, 3500, 7500, 11_500, 15_500, 16_000, 16_500]
        );
    }

    #[test]
    fn keep_a_base_interval_above_the_limit() {
        assert_eq!(compute_backoff(2 * MAX_RETRY_INTERVAL, u32::MAX), 2 * MAX_RETRY_INTERVAL);
    }
}
