//! Starts a flush gradually on a disk that the log already saturates.
//!
//! A flush at full rate would halve the log's bandwidth at once. Admission control needs two commits to respond, and
//! the writes that it admitted until then would time out.

const MAX_REDUCTION: f64 = 0.9;
/// Per interval, so a flush has its full rate after 1.5 s at most.
const REDUCTION_STEP: f64 = 0.06;

#[derive(Default)]
pub(super) struct FlushRamp {
    /// The fraction of its rate that a flush does not get.
    reduction: f64,
}

impl FlushRamp {
    /// An interval with a delayed log and no flush halves the rate at which the next flush starts.
    pub fn record_interval(&mut self, is_log_delayed: Option<bool>, is_flushing: bool) {
        self.reduction = match is_log_delayed {
            None if !is_flushing => self.reduction,
            Some(true) if !is_flushing => self.reduction.midpoint(1.0).min(MAX_REDUCTION),
            _ => (self.reduction - REDUCTION_STEP).max(0.0),
        };
    }

    pub fn scale_rate(&self, bytes_per_second: f64) -> f64 {
        bytes_per_second * (1.0 - self.reduction)
    }
}
