//! Tells a caller whose clock is ahead from a pause that has stopped both of the leader's clocks.
//!
//! Either makes a request ID lead the median clock. Only heartbeats that follow the request show which, so the first write with
//! a new lead waits for them.

use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, Now};
use zonemeta_replication::MedianClock;

/// A lead that exceeds the confirmed one by at most this needs no confirmation.
const TOLERANCE_MS: u64 = 500;
/// An older request confirms nothing, because the monotonic clock drifts.
const MAX_REQUEST_AGE: Duration = Duration::from_secs(5);
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct CallerLead {
    /// The time in a request ID, and when that request arrived.
    unconfirmed: Option<(u64, MonotonicTime)>,
    confirmed_ms: u64,
    confirmed_until: MonotonicTime,
}

impl CallerLead {
    /// Returns whether a write whose ID has the time `request_ms` can be dated now.
    #[inline]
    pub fn admit_write(&mut self, now: Now, median_clock: MedianClock, request_ms: u64) -> bool {
        // A slow network makes the peers' clocks lag, by less than the age of their samples.
        let max_time_ms = median_clock.latest_ms.saturating_add(median_clock.sample_age.as_millis() as u64);
        let (now, time_ms) = (now.monotonic, now.wall_ms.clamp(median_clock.latest_ms, max_time_ms));
        let lead_ms = request_ms.saturating_sub(time_ms);
        self.measure_lead(now, time_ms, median_clock.sample_age);
        if !self.is_confirmed(now, lead_ms) {
            self.unconfirmed.get_or_insert((request_ms, now));
            self.measure_lead(now, time_ms, median_clock.sample_age);
        }
        self.is_confirmed(now, lead_ms)
    }

    /// Confirms the lead of the waiting request, if the peers have read their clocks since it arrived.
    fn measure_lead(&mut self, now: MonotonicTime, time_ms: u64, sample_age: Duration) {
        if let Some((request_ms, arrived_at)) =
            self.unconfirmed.take_if(|(_, time)| now - *time >= sample_age)
            && now - arrived_at <= MAX_REQUEST_AGE + sample_age
        {
            self.confirmed_ms = (request_ms + (now - arrived_at).as_millis() as u64).saturating_sub(time_ms);
            self.confirmed_until = now + CONFIRMATION_LIFETIME;
        }
    }

    fn is_confirmed(&self, now: MonotonicTime, lead_ms: u64) -> bool {
        lead_ms <= TOLERANCE_MS || now < self.confirmed_until && lead_ms <= self.confirmed_ms + TOLERANCE_MS
    }
}
