//! Pauses the requests for one node whose own link is congested.
//!
//! The window ignores a minority of delayed answers, so that healthy shards stay unaffected. The node cannot help
//! itself either, because a rejection takes as many packets as a reply.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use super::delay::{RecentDelay, TARGET_DELAY};

/// Above the target of the window, which handles the congestion that all nodes share.
const MAX_IGNORED_DELAY: Duration = TARGET_DELAY.saturating_mul(2);
/// TCP repeats what is delayed that long, so the queue drains only at well under half of the node's capacity.
const PAUSE_PER_DELAY: u32 = 5;
const MAX_PAUSE: Duration = Duration::from_secs(3);
const MIN_AGE_FOR_RELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct NodeQueue {
    latest: RecentDelay,
    /// When the first of the consecutive delayed answers arrived.
    delayed_since: Option<MonotonicTime>,
    /// Whether a request that was sent after that time was delayed too. One stall cannot cause this.
    pub is_lasting: bool,
    paused_until: MonotonicTime,
}

impl NodeQueue {
    pub fn is_paused(&self, now: MonotonicTime) -> bool {
        now < self.paused_until
    }

    /// Whether the node was congested when this client last heard from it, a while ago. A follower knows more: it
    /// relays a request only if its own path to the node is not congested.
    pub fn needs_relay(&self, now: MonotonicTime) -> bool {
        self.delayed_since.is_some()
            && now - self.latest.measured_at > MIN_AGE_FOR_RELAY
            && self.latest.get_duration(now) > MAX_IGNORED_DELAY
            && !self.is_paused(now)
    }

    /// After a delayed answer, only one request is in flight.
    pub fn record_request(&mut self, now: MonotonicTime) {
        self.delayed_since.take_if(|_| self.latest.get_duration(now) <= MAX_IGNORED_DELAY);
        if self.delayed_since.is_some() {
            self.paused_until = now + (PAUSE_PER_DELAY * self.latest.duration).min(MAX_PAUSE);
        }
    }

    pub fn record_answer(&mut self, now: MonotonicTime, sent_at: MonotonicTime, queueing_delay: Duration) {
        self.latest = RecentDelay { duration: queueing_delay, measured_at: now };
        let excess = queueing_delay.saturating_sub(MAX_IGNORED_DELAY);
        self.delayed_since = self.delayed_since.or(Some(now)).filter(|_| !excess.is_zero());
        self.is_lasting = self.delayed_since.is_some_and(|since| since <= sent_at);
        self.paused_until =
            if self.is_lasting { now + (PAUSE_PER_DELAY * excess).min(MAX_PAUSE) } else { now };
    }
}
