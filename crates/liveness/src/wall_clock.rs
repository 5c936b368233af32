//! What a node knows about its peers' wall clocks.
//!
//! A sample is extrapolated with the local monotonic clock. A pause of the machine can stop that clock, and shows as a forward
//! step of the local wall clock against it. Samples from before such a step are outdated.

use zonemeta_protocol::{MonotonicTime, Now};

/// A smaller step leaves the samples valid.
const MAX_STEP_MS: i64 = 250;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WallClockSample {
    /// The peer's wall clock minus the local monotonic clock.
    pub offset_ms: i64,
    /// The peer read its clock after this local time.
    pub read_after: MonotonicTime,
}

impl WallClockSample {
    pub fn estimate_time_ms(&self, now: MonotonicTime) -> u64 {
        (now.0 / 1_000_000).saturating_add_signed(self.offset_ms)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LocalWallClock {
    /// The wall clock minus the monotonic clock, at the latest reading.
    offset_ms: i64,
    stepped_at: MonotonicTime,
}

impl LocalWallClock {
    pub(crate) fn record_reading(&mut self, now: Now) {
        let offset_ms = now.wall_ms as i64 - (now.monotonic.0 / 1_000_000) as i64;
        if offset_ms > self.offset_ms + MAX_STEP_MS {
            self.stepped_at = now.monotonic;
        }
        self.offset_ms = offset_ms;
    }

    /// Also detects a step between the latest reading and `now`.
    pub fn is_sample_outdated(mut self, now: Now, sample: &WallClockSample) -> bool {
        self.record_reading(now);
        sample.read_after <= self.stepped_at
    }
}
