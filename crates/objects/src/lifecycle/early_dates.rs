//! Keeps a record that may be dated early from expiring early.
//!
//! Of two clocks that disagree, the earlier dates a write whose request ID agrees with it. If that clock has missed a pause
//! or a downtime, the lifecycle clock has missed it too, and the record would age by the same amount once that catches up.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct DateRange {
    first_ms: u64,
    last_ms: u64,
    /// How far the later clock was ahead of a date.
    max_error_ms: u64,
    /// How far the lifecycle clock, with its corrections since then, was ahead of a date.
    error_ms: i64,
}

impl DateRange {
    fn get_error_ms(&self) -> u64 {
        self.max_error_ms.min(self.error_ms.max(0) as u64)
    }

    fn merge_into(self, target: &mut Option<DateRange>) {
        let other = target.unwrap_or(self);
        *target = Some(DateRange {
            first_ms: self.first_ms.min(other.first_ms),
            last_ms: self.last_ms.max(other.last_ms),
            max_error_ms: self.max_error_ms.max(other.max_error_ms),
            error_ms: self.error_ms.max(other.error_ms),
        });
    }
}

/// Every log entry has the names of the fields, so they are short.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct EarlyDates {
    /// The dates whose error can still grow.
    #[serde(rename = "p", skip_serializing_if = "Option::is_none")]
    pending: Option<DateRange>,
    #[serde(rename = "c", skip_serializing_if = "Option::is_none")]
    confirmed: Option<DateRange>,
}

impl EarlyDates {
    pub fn is_empty(&self) -> bool {
        *self == EarlyDates::default()
    }

    /// Call for a write that is dated `date_ms` while the lifecycle clock is at `clock_ms`, and a voter's at `latest_ms`.
    pub fn record_date(&mut self, date_ms: u64, clock_ms: u64, latest_ms: u64) {
        let (max_error_ms, error_ms) = (latest_ms - date_ms, clock_ms.wrapping_sub(date_ms).cast_signed());
        DateRange { first_ms: date_ms, last_ms: date_ms, max_error_ms, error_ms }
            .merge_into(&mut self.pending);
    }

    /// Call when the lifecycle clock is set, forward or backward. Its start is a correction from 0.
    pub fn record_correction(&mut self, correction_ms: i64) {
        if let Some(range) = &mut self.pending {
            range.error_ms = range.error_ms.saturating_add(correction_ms);
        }
    }

    /// Call while the lifecycle clock is behind no possible median. Discards an error up to `tolerance_ms`.
    pub fn confirm_errors(&mut self, tolerance_ms: u64) {
        if let Some(range) = self.pending.take().filter(|range| range.get_error_ms() > tolerance_ms) {
            let error_ms = range.get_error_ms();
            DateRange { max_error_ms: error_ms, error_ms: error_ms.cast_signed(), ..range }
                .merge_into(&mut self.confirmed);
        }
    }

    /// Returns the time from which a row with `date_ms` ages. It never decreases with `date_ms`.
    pub fn compute_age_start_ms(&self, date_ms: u64) -> u64 {
        (self.pending.iter().chain(&self.confirmed))
            .filter(|range| date_ms >= range.first_ms)
            .map(|range| date_ms.min(range.last_ms).saturating_add(range.get_error_ms()))
            .fold(date_ms, u64::max)
    }
}
