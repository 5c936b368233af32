//! One token bucket for everything that a client sends besides the first copy of each request.
//!
//! What is bounded per operation or per failure is *charged*: the first redirects, a ping, a bucket lookup, a dial
//! that an operation waits for. What could repeat must *withdraw* a token: retries, further probes for a leader,
//! and background dials. Trouble therefore leaves less for repetition.

use zonemeta_protocol::MonotonicTime;

use super::window::Window;

/// One stall of an idle node rejects all that it has queued, such as a batch of the HTTP API.
const MAX_TOKEN_COUNT: f64 = 1000.0;
const TOKENS_PER_SUCCESS: f64 = 0.1;
const TOKENS_PER_SECOND: f64 = 10.0;

pub(crate) struct Budget {
    is_enforced: bool,
    token_count: f64,
    refilled_at: MonotonicTime,
}

impl Budget {
    pub fn new(is_enforced: bool) -> Budget {
        Budget { is_enforced, token_count: MAX_TOKEN_COUNT, refilled_at: MonotonicTime::default() }
    }

    pub fn record_success(&mut self) {
        self.token_count = MAX_TOKEN_COUNT.min(self.token_count + TOKENS_PER_SUCCESS);
    }

    pub fn charge_token(&mut self) {
        self.token_count = (self.token_count - 1.0).max(0.0);
    }

    /// Returns whether there was a token. Under congestion, the burst and the rate are at most the window.
    pub fn withdraw_token(&mut self, now: MonotonicTime, window: &Window) -> bool {
        let limit = if window.is_congested() { window.get_size() } else { MAX_TOKEN_COUNT };
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        let refill_count = elapsed.as_secs_f64() * TOKENS_PER_SECOND.min(limit);
        self.token_count = (self.token_count + refill_count).min(limit.clamp(1.0, MAX_TOKEN_COUNT));
        let has_token = self.token_count >= 1.0 && now >= window.silence.get_send_time();
        self.token_count -= f64::from(u8::from(has_token));
        has_token || !self.is_enforced
    }
}
