//! What a leader knows about the median wall clock of its shard's voters.

use std::time::Duration;

use zonemeta_protocol::{Rejection, Uuid, get_uuid_time_ms};

/// Bounds on the median, in Unix milliseconds. They are equal when every voter's clock is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MedianClock {
    pub earliest_ms: u64,
    pub latest_ms: u64,
    /// If the bounds are the clocks of two voters, that of the third, extrapolated from its last heartbeat.
    pub absent_clock_ms: Option<u64>,
    /// Whether the leader's machine may have paused since a peer's last heartbeat. The bounds then lag by the pause.
    pub is_outdated: bool,
    /// The live peers have read their clocks within this time.
    pub sample_age: Duration,
}

impl MedianClock {
    /// The answer to a request that the clocks do not allow yet.
    pub const RETRY_REJECTION: Rejection = Rejection::Overloaded { retry_after_ms: 200 };
    /// Covers the delay of the peers' clock samples. It is shorter than any recovery, which follows a start or a timeout.
    const MAX_FENCED_LEAD_MS: u64 = 100;

    pub fn new(earliest_ms: u64, latest_ms: u64) -> MedianClock {
        MedianClock { earliest_ms, latest_ms, ..MedianClock::default() }
    }

    /// Whether every later recovery expires `uuid`. Until then, `not_committed` would not be final, because a recovery
    /// can lose the ID's outcome.
    pub fn has_reached_id(self, uuid: Uuid) -> bool {
        get_uuid_time_ms(uuid).saturating_sub(self.earliest_ms) <= Self::MAX_FENCED_LEAD_MS
    }

    /// Returns the bounds by which to date a change: of two clocks, only the one that is nearer to the absent voter's.
    pub fn break_tie(self) -> MedianClock {
        let Some(absent_ms) = self.absent_clock_ms else { return self };
        let time_ms =
            std::cmp::min_by_key(self.earliest_ms, self.latest_ms, |time_ms| time_ms.abs_diff(absent_ms));
        MedianClock { earliest_ms: time_ms, latest_ms: time_ms, ..self }
    }
}
