//! Decides whether a peer is live. No lease depends on it.
//!
//! A peer is silent from the local send time of the latest heartbeat that it has echoed while healthy. It has failed
//! once its silence is twice as long as the round trip explains, and as any that it has recently recovered from. Delay,
//! loss and a host that pauses the peer therefore all lengthen the timeout, and an outage does not.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use super::delay::decay_duration;
use crate::{HEARTBEAT_INTERVAL, SUPPORT_DURATION};

/// Leaves time for an election within the 10 s in which every shard must accept writes again.
pub(super) const MAX_FAILURE_TIMEOUT: Duration = Duration::from_secs(4);
/// Longer silences lengthen the timeout no further, so that only a long round trip delays a failover beyond 2 s.
const MAX_PEAK_SILENCE: Duration = Duration::from_millis(600);
/// The time constant with which a long silence is forgotten.
const SILENCE_DECAY_TIME: Duration = Duration::from_secs(20);
/// A peer that has been healthy for this long has no earlier failures.
const FAILURE_RETENTION: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct FailureDetector {
    /// `None` while the peer is not live.
    silent_since: Option<MonotonicTime>,
    peak_silence: Duration,
    timeout: Duration,
    /// The timeout that the round trip alone requires.
    min_timeout: Duration,
    /// The arrival of the latest echo, and of the latest that was recent enough to keep the peer live.
    echoed_at: MonotonicTime,
    heard_at: MonotonicTime,
    /// `None` while the peer is not live, or is lossy or congested.
    healthy_since: Option<MonotonicTime>,
    failure_count: u8,
}

impl FailureDetector {
    /// Returns when the peer fails unless it is heard again, or `None` if it is not live.
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        Some(self.silent_since? + self.timeout)
    }

    pub fn get_heard_time(&self) -> MonotonicTime {
        self.heard_at
    }

    pub fn get_healthy_time(&self) -> Option<MonotonicTime> {
        self.healthy_since
    }

    pub fn get_failure_count(&self) -> u8 {
        self.failure_count
    }

    /// `echoed_time` is a local send time, so a delayed or replayed heartbeat extends nothing.
    pub fn record_echo(
        &mut self,
        now: MonotonicTime,
        echoed_time: MonotonicTime,
        round_trip: Duration,
        is_impaired: bool,
    ) {
        // The echo waits for up to one interval at the peer, and the next one arrives an interval later.
        let expected_silence = round_trip + 2 * HEARTBEAT_INTERVAL;
        // A repeated echo ends no silence. It is all that a peer sends that has stopped receiving.
        let silence = now - self.silent_since.filter(|&time| time < echoed_time).unwrap_or(now);
        self.peak_silence = decay_duration(self.peak_silence, now - self.echoed_at, SILENCE_DECAY_TIME)
            .max(silence.min(MAX_PEAK_SILENCE));
        self.min_timeout = (2 * expected_silence).clamp(SUPPORT_DURATION, MAX_FAILURE_TIMEOUT);
        self.timeout = self.min_timeout.max(2 * self.peak_silence);
        self.echoed_at = now;
        self.silent_since = self.silent_since.max(Some(echoed_time));
        self.check_deadline(now);
        if self.silent_since.is_some() {
            self.heard_at = now;
        }
        if is_impaired {
            self.end_healthy_period(now);
        } else if self.silent_since.is_some() {
            self.healthy_since.get_or_insert(now);
        }
    }

    /// The present silence is not of the kind that the peer has recovered from.
    pub fn ignore_earlier_silences(&mut self) {
        self.timeout = self.min_timeout;
    }

    /// The local process did not run for `duration`, so the peer had nothing to echo.
    pub fn exclude_pause(&mut self, duration: Duration) {
        self.silent_since = self.silent_since.map(|time| time + duration);
    }

    pub fn check_deadline(&mut self, now: MonotonicTime) {
        if self.get_deadline().is_some_and(|deadline| deadline <= now) {
            self.silent_since = None;
            self.end_healthy_period(now);
        }
    }

    fn end_healthy_period(&mut self, now: MonotonicTime) {
        let Some(healthy_since) = self.healthy_since.take() else { return };
        let earlier_count = if now - healthy_since < FAILURE_RETENTION { self.failure_count } else { 0 };
        self.failure_count = earlier_count.saturating_add(1);
    }
}
