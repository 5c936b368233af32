//! Exponential backoff for a client that no node answers.
//!
//! The window learns from answers, which a queue that grows by seconds delivers too late. One silent zone is a
//! failure, and deserves pings and copies. If the latest requests to several zones are all unanswered, the cause is
//! more likely a queue on a shared path, and every further request lengthens it.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use super::delay::TARGET_DELAY;

const BACKOFF_FACTOR: u32 = 3;
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// Leaves time for one more backoff and a request within the 10 s of a failover.
const MAX_SUSPICION_DELAY: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Default)]
pub(crate) struct SilenceBackoff {
    /// No request that was sent at or after this time has been answered.
    unanswered_since: Option<MonotonicTime>,
    last_sent_at: MonotonicTime,
    /// The latest send time among the answered requests.
    answered_sent_at: MonotonicTime,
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
        self.answered_sent_at = self.answered_sent_at.max(sent_at);
        if self.unanswered_since.is_some_and(|since| since <= sent_at) {
            self.spans_zones = false;
            self.unanswered_since = Some(self.last_sent_at).filter(|&last_sent_at| last_sent_at > sent_at);
        }
    }

    /// Whether a request that was sent well after `sent_at` has been answered.
    pub fn is_overtaken(&self, sent_at: MonotonicTime) -> bool {
        self.answered_sent_at > sent_at + TARGET_DELAY / 2
    }

    /// Returns the earliest time to ping, suspect or disconnect a node that is silent since `silent_since`. Unless
    /// another node has answered a later request, that takes `min_silence`, and longer if the silence spans zones.
    ///
    /// Each request renews the backoff, so it delays suspicion only up to [`MAX_SUSPICION_DELAY`]. The calls that wait
    /// for a silent node would otherwise use every send time, and none would reach a node that answers.
    pub fn get_escalation_time(
        &self,
        silent_since: MonotonicTime,
        min_silence: Duration,
        is_suspect: bool,
    ) -> MonotonicTime {
        if self.answered_sent_at >= silent_since {
            return silent_since;
        }
        let backoff_end = match is_suspect {
            true => self.get_send_time(),
            false => self.get_send_time().min(silent_since + MAX_SUSPICION_DELAY),
        };
        backoff_end.max(silent_since + if self.spans_zones { MAX_BACKOFF } else { min_silence })
    }

    /// Returns the earliest time for a new call or a retry.
    pub fn get_send_time(&self) -> MonotonicTime {
        let since = self.unanswered_since.filter(|_| self.spans_zones);
        let silence = since.map_or(Duration::ZERO, |since| self.last_sent_at - since);
        self.last_sent_at
            + (silence.saturating_sub(self.distance + TARGET_DELAY / 2) * BACKOFF_FACTOR).min(MAX_BACKOFF)
    }
}
