//! The replicated clock that dates and expires the records of buckets with lifecycle rules.
//!
//! It advances with the leader's monotonic clock, and follows the voters' median only in small steps. After a larger step,
//! records get the later of the two times and expire by the earlier, so neither direction expires anything early. The commit
//! clock cannot do that, because it follows a forward step at once.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::limits::MAX_REQUEST_ID_SKEW_MS;
use zonemeta_protocol::{MonotonicTime, Timestamp};
use zonemeta_replication::MedianClock;

/// A difference up to this is corrected at once. Expiry waits this much longer in return.
const MAX_CORRECTION_MS: u64 = 1000;
/// A new leader takes a lag up to this for the time since the previous leader's last proposal.
const MAX_DOWNTIME_MS: u64 = MAX_REQUEST_ID_SKEW_MS;
/// Any other difference is corrected once it has lasted this long.
const STEP_DELAY_MS: u64 = 3_600_000;
/// The median counts as known while its bounds are this close.
const MAX_UNCERTAINTY_MS: u64 = 10_000;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClockState {
    /// Unix time. 0 until the median is known.
    time_ms: u64,
    /// How far the median is ahead of `time_ms`, if that is not corrected yet.
    step_ms: i64,
    step_age_ms: u64,
}

pub(super) struct LifecycleClock {
    pub state: ClockState,
    /// The instant up to which monotonic time is accounted for.
    advanced_until: Option<MonotonicTime>,
    /// Whether this leader has known the median.
    is_resumed: bool,
}

impl LifecycleClock {
    pub fn new(state: ClockState) -> LifecycleClock {
        LifecycleClock { state, advanced_until: None, is_resumed: false }
    }

    /// Returns whether the clock has started or found a step, which the next leader must know.
    pub fn advance_time(&mut self, now: MonotonicTime, median_clock: MedianClock) -> bool {
        let advanced_until = self.advanced_until.unwrap_or(now);
        let elapsed_ms = (now - advanced_until).as_millis() as u64;
        self.advanced_until = Some(advanced_until + Duration::from_millis(elapsed_ms));
        let (state, MedianClock { earliest_ms, latest_ms }) = (&mut self.state, median_clock);
        let is_known = latest_ms.saturating_sub(earliest_ms) <= MAX_UNCERTAINTY_MS;
        let was_resumed = self.is_resumed;
        self.is_resumed |= is_known;
        if state.time_ms == 0 {
            state.time_ms = if is_known { earliest_ms } else { 0 };
            return is_known;
        }
        state.time_ms += elapsed_ms;
        let downtime_ms = earliest_ms.saturating_sub(state.time_ms.saturating_add_signed(state.step_ms));
        if !was_resumed && downtime_ms <= MAX_DOWNTIME_MS {
            state.time_ms += downtime_ms;
        }
        let median_ms = state.time_ms.max(earliest_ms).min(latest_ms);
        let step_ms = median_ms.wrapping_sub(state.time_ms).cast_signed();
        if step_ms.unsigned_abs() <= MAX_CORRECTION_MS {
            state.time_ms = median_ms;
            if is_known {
                (state.step_ms, state.step_age_ms) = (0, 0);
            }
            return false;
        }
        let change_ms = step_ms.abs_diff(std::mem::replace(&mut state.step_ms, step_ms));
        state.step_age_ms = if change_ms > MAX_DOWNTIME_MS { 0 } else { state.step_age_ms + elapsed_ms };
        if state.step_age_ms >= STEP_DELAY_MS {
            *state = ClockState { time_ms: median_ms, ..ClockState::default() };
        }
        change_ms > MAX_CORRECTION_MS
    }

    /// Returns the time of a new record. Of two clocks that disagree, it takes the later, unless this clock confirms only the
    /// earlier. `wall_ms` replaces an unknown median.
    pub fn get_write_time(&self, median_clock: MedianClock, wall_ms: u64) -> Timestamp {
        let ClockState { time_ms, step_ms, .. } = self.state;
        let MedianClock { earliest_ms, latest_ms } = median_clock;
        let latest_ms = if latest_ms == u64::MAX { wall_ms } else { latest_ms };
        let is_latest_wrong = time_ms > 0
            && latest_ms > time_ms + step_ms.max(0) as u64 + MAX_DOWNTIME_MS
            && earliest_ms + MAX_CORRECTION_MS >= time_ms;
        Timestamp(time_ms.max(if is_latest_wrong { earliest_ms } else { latest_ms }))
    }

    /// Returns a time that has certainly passed, or 0.
    pub fn get_expiry_time_ms(&self, median_clock: MedianClock) -> u64 {
        self.state.time_ms.min(median_clock.earliest_ms).saturating_sub(MAX_CORRECTION_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn date_record_by_later_clock_until_median_is_known() {
        let median_clock = MedianClock { earliest_ms: 1_795_000_000_000, latest_ms: 1_800_000_000_000 };
        let mut clock = LifecycleClock::new(ClockState::default());
        assert!(!clock.advance_time(MonotonicTime(0), median_clock));
        let write_time = clock.get_write_time(median_clock, median_clock.earliest_ms);
        assert_eq!(write_time, Timestamp(median_clock.latest_ms));
    }
}
