//! Exponential backoff for a client that no node answers.
//!
//! The window learns from answers, which a queue that grows by seconds delivers too late. One silent node is a
//! failure, and deserves a ping and a copy. If nothing sent since has been answered by any node, the cause is more
//! likely a queue on a shared path, and every further request lengthens it.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use super::delay::TARGET_DELAY;

const BACKOFF_FACTOR: u32 = 3;
const MAX_BACKOFF: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct SilenceBackoff {
    /// No request that was sent at or after this time has been answered.
    unanswered_since: Option<MonotonicTime>,
    last_sent_at: MonotonicTime,
    last_zone_index: usize,
    /// Whether those requests went to several zones.
    spans_zones: bool,
    /// The latency of the latest answer, without its queueing delay.
    distance: Duration,
}

impl SilenceBackoff {
    pub fn record_request(&mut self, now: MonotonicTime, zone_index: usize) {
        self.spans_zones |= std::mem::replace(&mut self.last_zone_index, zone_index) != zone_index;
        if self.unanswered_since.is_none() || now - self.last_sent_at > 2 * MAX_BACKOFF {
            (self.unanswered_since, self.spans_zones) = (Some(now), false);
        }
        self.last_sent_at = now;
    }

    pub fn record_answer(&mut self, sent_at: MonotonicTime, distance: Duration) {
        self.distance = distance;
        if self.unanswered_since.is_some_and(|since| since <= sent_at) {
            self.spans_zones = false;
            self.unanswered_since = Some(self.last_sent_at).filter(|&last_sent_at| last_sent_at > sent_at);
        }
    }

    /// Returns the earliest time for a ping, or for closing a silent connection. Silence that spans zones, or that
    /// follows delayed answers, is rarely a failure.
    pub fn get_escalation_time(&self, has_seen_queue: bool) -> MonotonicTime {
        let since = self.unanswered_since.filter(|_| self.spans_zones || has_seen_queue);
        self.get_send_time().max(since.map_or(MonotonicTime::default(), |since| since + MAX_BACKOFF))
    }

    /// Returns the earliest time for a new call or a retry.
    pub fn get_send_time(&self) -> MonotonicTime {
        let silence = self.unanswered_since.map_or(Duration::ZERO, |since| self.last_sent_at - since);
        self.last_sent_at
            + (silence.saturating_sub(self.distance + TARGET_DELAY / 2) * BACKOFF_FACTOR).min(MAX_BACKOFF)
    }
}
