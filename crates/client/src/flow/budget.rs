//! One token bucket for everything that a client sends besides the first copy of each request.
//!
//! What is bounded per operation or per failure is *charged*: the first redirects, a ping, a bucket lookup, a dial
//! that an operation waits for. What could repeat must *withdraw* a token: retries, and further probes for a leader.
//! Background dials need a surplus. Trouble therefore leaves less for repetition.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use super::window::Window;

/// The capacity is this plus the window, so that every request in flight can be repeated once.
const RESERVE_TOKEN_COUNT: f64 = 16.0;
const TOKENS_PER_SUCCESS: f64 = 0.1;
/// Without successes, the window's share of the capacity is refilled in this time, and at least one token.
const REFILL_TIME: Duration = Duration::from_secs(2);
/// A handshake takes about as many packets as this many requests.
pub(crate) const TOKENS_PER_DIAL: u32 = 4;

#[derive(Default)]
pub(crate) struct Budget {
    /// The capacity minus the available tokens.
    spent_count: f64,
    /// As of `refilled_at`.
    capacity: f64,
    refilled_at: MonotonicTime,
}

impl Budget {
    /// A request that succeeds after a hop or a rejection gets its token back, so an empty budget does not slow a
    /// recovered cluster.
    pub fn record_success(&mut self, is_repeated: bool) {
        let token_count = if is_repeated { 1.0 } else { TOKENS_PER_SUCCESS };
        self.spent_count = (self.spent_count - token_count).max(0.0);
    }

    pub fn charge_tokens(&mut self, token_count: u32) {
        self.spent_count += f64::from(token_count);
    }

    /// Returns whether there was a token.
    pub fn withdraw_token(&mut self, now: MonotonicTime, window: &Window) -> bool {
        let has_token = self.count_tokens(now, window) >= 1.0;
        self.charge_tokens(has_token.into());
        has_token
    }

    /// Returns whether the client can afford work that no operation waits for.
    pub fn has_surplus(&mut self, now: MonotonicTime, window: &Window) -> bool {
        self.count_tokens(now, window) >= RESERVE_TOKEN_COUNT / 2.0
    }

    fn count_tokens(&mut self, now: MonotonicTime, window: &Window) -> f64 {
        let capacity = window.get_size() + if window.is_congested() { 1.0 } else { RESERVE_TOKEN_COUNT };
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        let refill_count = window.get_size().max(1.0) * elapsed.div_duration_f64(REFILL_TIME);
        // An open window shrinks for lack of use, faster than the refill. That must not take the next token.
        let available_count = std::mem::replace(&mut self.capacity, capacity) - self.spent_count;
        let kept_count = if window.is_congested() { 0.0 } else { available_count.clamp(0.0, 1.0) };
        self.spent_count = (self.spent_count.min(capacity - kept_count) - refill_count).max(0.0);
        if now < window.silence.get_send_time() { 0.0 } else { capacity - self.spent_count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flow::delay::Delays;

    #[test]
    fn keep_returned_token_while_open_window_shrinks() {
        let (mut budget, mut window, mut now) = (Budget::default(), Window::new(), MonotonicTime::default());
        while budget.withdraw_token(now, &window) {}
        let delay = Duration::from_millis(10);
        for round_index in 0..8 {
            let previous_size = window.get_size();
            now = now + 20 * delay;
            while budget.withdraw_token(now, &window) {}
            window.record_answer(
                now,
                Delays { latency: delay, round_trip: delay, queueing_delay: Duration::ZERO },
            );
            assert!(window.get_size() < previous_size && !window.is_congested());
            budget.record_success(true);
            assert!(budget.withdraw_token(now, &window), "no token in round_index={round_index}");
            assert!(!budget.withdraw_token(now, &window));
        }
    }
}
