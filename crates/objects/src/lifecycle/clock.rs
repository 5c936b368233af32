//! The replicated clock that dates and expires the records of buckets with lifecycle rules.
//!
//! It advances with the leader's monotonic clock, and follows the voters' median only in small steps. After a larger step,
//! records get the later of the two times and expire by the earlier, so neither direction expires anything early. The commit
//! clock cannot do that, because it follows a forward step at once.
//!
//! A new leader adds only the time that its own monotonic clock has measured since it received the state. Any further lag
//! cannot be told from a step, and is treated as one.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::limits::MAX_REQUEST_ID_SKEW_MS;
use zonemeta_protocol::{MonotonicTime, Timestamp, codec};
use zonemeta_replication::MedianClock;

use super::early_dates::EarlyDates;

/// A difference up to this is corrected at once. Expiry waits this much longer in return.
const MAX_CORRECTION_MS: u64 = 1000;
/// Any other difference is corrected once it has lasted this long.
const STEP_DELAY_MS: u64 = 3_600_000;
/// A difference that has grown by more than this restarts the delay. A smaller increase waits for the next one.
const MAX_STEP_INCREASE_MS: u64 = MAX_REQUEST_ID_SKEW_MS;
/// The median counts as known while its bounds are this close.
const MAX_UNCERTAINTY_MS: u64 = 10_000;

fn is_median_known(median_clock: MedianClock) -> bool {
    median_clock.latest_ms.saturating_sub(median_clock.earliest_ms) <= MAX_UNCERTAINTY_MS
}

/// An expiry has no request whose ID could show that its marker or its change is dated early.
pub(super) fn can_date_expiry(median_clock: MedianClock) -> bool {
    !median_clock.is_outdated && is_median_known(median_clock.break_tie())
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClockState {
    /// Unix time. 0 until the median is known.
    time_ms: u64,
    /// How far the median has been ahead of `time_ms` throughout `step_age_ms`, or behind it if negative.
    step_ms: i64,
    step_age_ms: u64,
    #[serde(
        default,
        rename = "d",
        with = "codec::tagged_only",
        skip_serializing_if = "EarlyDates::is_empty"
    )]
    pub(super) early_dates: EarlyDates,
}

impl ClockState {
    fn correct_time(&mut self, time_ms: u64) {
        self.early_dates.record_correction(time_ms.wrapping_sub(self.time_ms).cast_signed());
        self.time_ms = time_ms;
    }
}

pub(super) struct LifecycleClock {
    pub state: ClockState,
    /// The instant up to which monotonic time is accounted for.
    advanced_until: Option<MonotonicTime>,
    /// Whether this leader has advanced the clock.
    is_resumed: bool,
    /// How far the median was ahead at `advanced_until`.
    pub lag_ms: u64,
}

impl LifecycleClock {
    /// `received_at` must not precede the instant at which the previous leader had `state`.
    pub fn new(state: ClockState, received_at: Option<MonotonicTime>) -> LifecycleClock {
        LifecycleClock { state, advanced_until: received_at, is_resumed: false, lag_ms: 0 }
    }

    /// Returns whether the clock has started, measured a downtime or found a step, which the next leader should know.
    pub fn advance_time(&mut self, now: MonotonicTime, median_clock: MedianClock) -> bool {
        let advanced_until = self.advanced_until.unwrap_or(now);
        let elapsed_ms = (now - advanced_until).as_millis() as u64;
        self.advanced_until = Some(advanced_until + Duration::from_millis(elapsed_ms));
        let (state, MedianClock { earliest_ms, latest_ms, .. }) = (&mut self.state, median_clock);
        let is_known = is_median_known(median_clock);
        if state.time_ms == 0 {
            state.correct_time(if is_known { earliest_ms } else { 0 });
            return is_known;
        }
        state.time_ms += elapsed_ms;
        let has_downtime = !std::mem::replace(&mut self.is_resumed, true) && elapsed_ms > MAX_CORRECTION_MS;
        let median_ms = state.time_ms.max(earliest_ms).min(latest_ms);
        let step_ms = median_ms.wrapping_sub(state.time_ms).cast_signed();
        self.lag_ms = step_ms.max(0) as u64;
        if step_ms.unsigned_abs() <= MAX_CORRECTION_MS {
            state.correct_time(median_ms);
            if latest_ms - median_ms <= MAX_CORRECTION_MS {
                state.early_dates.confirm_errors(MAX_CORRECTION_MS);
            }
            if is_known {
                (state.step_ms, state.step_age_ms) = (0, 0);
            }
            return has_downtime;
        }
        if step_ms.signum() != state.step_ms.signum()
            || step_ms.unsigned_abs() > state.step_ms.unsigned_abs() + MAX_STEP_INCREASE_MS
        {
            (state.step_ms, state.step_age_ms) = (step_ms, 0);
            return true;
        }
        state.step_ms = std::cmp::min_by_key(state.step_ms, step_ms, |step_ms| step_ms.unsigned_abs());
        state.step_age_ms += elapsed_ms;
        if state.step_age_ms >= STEP_DELAY_MS {
            state.correct_time(state.time_ms.saturating_add_signed(state.step_ms));
            (state.step_ms, state.step_age_ms) = (0, 0);
        }
        has_downtime
    }

    /// No new record may be older, or it would expire early after the median has stepped back and forth. 0 before the start.
    pub fn get_time(&self) -> Timestamp {
        Timestamp(self.state.time_ms)
    }

    /// Call for each write that gets `date` in a bucket with rules.
    #[inline]
    pub fn record_date(&mut self, date: Timestamp, median_clock: MedianClock) {
        // Before the start, only the length of the outage bounds an error, so the absent voter's clock counts.
        let latest_ms =
            if self.state.time_ms == 0 { median_clock.break_tie() } else { median_clock }.latest_ms;
        if latest_ms < u64::MAX && latest_ms > date.0 + MAX_CORRECTION_MS {
            self.state.early_dates.record_date(date.0, self.state.time_ms, latest_ms);
        }
    }

    /// Returns a time that has certainly passed, or 0.
    pub fn get_expiry_time_ms(&self, median_clock: MedianClock) -> u64 {
        self.state.time_ms.min(median_clock.earliest_ms).saturating_sub(MAX_CORRECTION_MS)
    }
}
