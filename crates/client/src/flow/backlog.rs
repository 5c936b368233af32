//! Tells a backlog that a stall has left, which drains by itself, from an overload, whose excess must be rejected.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

/// Calls that wait without interruption for this long show an overload, as does a rejection.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(2);
const OVERLOAD_MEMORY_TIME: Duration = Duration::from_secs(1);

/// The calls that wait for the window.
#[derive(Default)]
pub(crate) struct Backlog {
    /// When a call last found none before it.
    started_at: MonotonicTime,
    /// When the overload ends, unless another call is rejected.
    overloaded_until: MonotonicTime,
}

impl Backlog {
    pub fn record_first_waiter(&mut self, now: MonotonicTime) {
        self.started_at = now;
    }

    pub fn record_rejection(&mut self, now: MonotonicTime) {
        self.overloaded_until = now + OVERLOAD_MEMORY_TIME;
    }

    /// Requires that a call waits.
    pub fn is_overloaded(&self, now: MonotonicTime) -> bool {
        now < self.overloaded_until || now - self.started_at >= MAX_DRAIN_TIME
    }
}
