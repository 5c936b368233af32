//! What a node knows about its peers' wall clocks.
//!
//! A sample is extrapolated with the local monotonic clock. A pause of the machine can stop that clock, and shows as a forward
//! step of the local wall clock against it. If the wall clock stopped too, the peers' monotonic clocks step instead. Samples from
//! before either step are outdated. A backward step of the wall clock counts too, because it can hide a shorter pause.

use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, Now};

/// A smaller step leaves the samples valid.
const MAX_STEP_MS: u64 = 250;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WallClockSample {
    /// The peer's wall clock minus the local monotonic clock.
    pub offset_ms: i64,
    /// The peer read its clock after this local time.
    pub read_after: MonotonicTime,
    /// Since this local time, the peer has neither restarted nor stepped its wall clock.
    pub steady_since: MonotonicTime,
}

impl WallClockSample {
    pub fn estimate_time_ms(&self, now: MonotonicTime) -> u64 {
        (now.0 / 1_000_000).saturating_add_signed(self.offset_ms)
    }
}

/// A node's wall clock minus its monotonic clock, at the latest reading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ClockOffset(i64);

impl ClockOffset {
    pub fn detect_step(&mut self, reading: Now) -> bool {
        let offset_ms = reading.wall_ms.wrapping_sub(reading.monotonic.0 / 1_000_000).cast_signed();
        std::mem::replace(&mut self.0, offset_ms).abs_diff(offset_ms) > MAX_STEP_MS
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LocalWallClock {
    offset: ClockOffset,
    stepped_at: MonotonicTime,
}

impl LocalWallClock {
    pub(crate) fn record_reading(&mut self, now: Now) {
        if self.offset.detect_step(now) {
            self.stepped_at = now.monotonic;
        }
    }

    pub(crate) fn record_pause(&mut self, now: MonotonicTime) {
        self.stepped_at = now;
    }

    /// Also detects a step between the latest reading and `now`.
    pub fn is_sample_outdated(mut self, now: Now, sample: &WallClockSample) -> bool {
        self.record_reading(now);
        sample.read_after <= self.stepped_at
    }
}

/// A heartbeat that a peer's process has echoed.
#[derive(Clone, Copy)]
pub(crate) struct EchoedHeartbeat {
    /// By the local monotonic clock.
    pub sent_at: MonotonicTime,
    /// By the peer's monotonic clock.
    pub received_at: MonotonicTime,
}

impl EchoedHeartbeat {
    /// Whether the peer, which has read `peer_time` before `now`, has measured more time since than this node. No delay can cause that.
    pub fn precedes_pause(&self, now: MonotonicTime, peer_time: MonotonicTime) -> bool {
        peer_time - self.received_at > now - self.sent_at + Duration::from_millis(MAX_STEP_MS)
    }
}
