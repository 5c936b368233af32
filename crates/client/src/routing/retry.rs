//! The delays between attempts and between redirects, and the retry budget.

use std::time::Duration;

use rand::{Rng, RngExt};
use zonemeta_protocol::MonotonicTime;

/// A failover takes two hops without a delay: to the successor, then to the winner of the election.
const IMMEDIATE_HOP_COUNT: u32 = 2;
/// One stall of an idle node rejects all that it has queued, such as a batch of the HTTP API.
const MAX_BUDGET_RETRIES: f64 = 1000.0;
const RETRIES_PER_SUCCESS: f64 = 0.1;
const RETRIES_PER_SECOND: f64 = 10.0;

/// Returns the delay after failure number `failure_count`, counted from 1.
pub(super) fn draw_backoff(random: &mut impl Rng, failure_count: u32) -> Duration {
    let max_delay_us = (25_000u64 << failure_count.min(6)).min(1_000_000);
    Duration::from_micros(random.random_range(0..=max_delay_us))
}

/// Returns the delay before hop number `hop_count` of an attempt, counted from 1: none, then 2 to 32 ms.
pub(super) fn get_hop_delay(hop_count: u32) -> Duration {
    match hop_count.saturating_sub(IMMEDIATE_HOP_COUNT) {
        0 => Duration::ZERO,
        delayed_count => Duration::from_millis(1 << delayed_count.min(5)),
    }
}

/// A token bucket that keeps retries from multiplying the load on an overloaded cluster.
pub(super) struct RetryBudget {
    retry_count: f64,
    refilled_at: MonotonicTime,
}

impl RetryBudget {
    pub fn new() -> RetryBudget {
        RetryBudget { retry_count: MAX_BUDGET_RETRIES, refilled_at: MonotonicTime::default() }
    }

    pub fn record_success(&mut self) {
        self.retry_count += RETRIES_PER_SUCCESS;
    }

    /// Returns whether a retry is allowed.
    pub fn withdraw_retry(&mut self, now: MonotonicTime) -> bool {
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        self.retry_count =
            (self.retry_count + elapsed.as_secs_f64() * RETRIES_PER_SECOND).min(MAX_BUDGET_RETRIES);
        let is_allowed = self.retry_count >= 1.0;
        self.retry_count -= f64::from(u8::from(is_allowed));
        is_allowed
    }
}
