//! Slows the log to the rate of a flush that a saturated disk or core starves.
//!
//! A flush that is slower than the log does not end before the next checkpoint is due. The backlog is what the log
//! has written beyond the flush in progress. It reacts within a second, long before the replay limit stops writes.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use super::PACING_PRESSURE;

/// A flush that has requested no write for this long leaves no backlog.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);
/// The write pressure is [`PACING_PRESSURE`] at the first backlog, and would be 1 at the second.
const PRESSURE_BACKLOG_BYTES: (u64, u64) = (3 << 20, 19 << 20);
/// The first backlog is at least the log of this duration, so that a fast log survives a short stall of the flush.
const TOLERATED_LAG: Duration = Duration::from_millis(500);
/// Only the limits on memory and replay stop writes. At this pressure, buckets with few writes still get in.
const MAX_PRESSURE: f64 = 0.9;

#[derive(Default)]
pub(super) struct FlushBacklog {
    size_bytes: u64,
    /// Log writes since the flush's latest request. They become backlog only if the flush continues.
    pending_bytes: u64,
    active_until: MonotonicTime,
    /// Whether the latest flush has ended. The log that is written until the next one begins is slack.
    is_finished: bool,
}

impl FlushBacklog {
    pub fn record_log_write(&mut self, now: MonotonicTime, size_bytes: u64) {
        if !self.is_flushing(now) {
            *self = FlushBacklog::default();
        } else if self.is_finished {
            self.size_bytes = self.size_bytes.saturating_sub(size_bytes);
        } else {
            self.pending_bytes += size_bytes;
        }
    }

    /// Also true shortly after a flush.
    pub fn is_flushing(&self, now: MonotonicTime) -> bool {
        now < self.active_until
    }

    pub fn is_flush_unfinished(&self, now: MonotonicTime) -> bool {
        self.is_flushing(now) && !self.is_finished
    }

    pub fn finish_flush(&mut self) {
        (self.is_finished, self.pending_bytes) = (true, 0);
    }

    /// `granted_bytes` is 0 if the request has to wait.
    pub fn record_request(&mut self, now: MonotonicTime, granted_bytes: u64) {
        (self.active_until, self.is_finished) = (now + IDLE_TIMEOUT, false);
        self.size_bytes =
            (self.size_bytes + std::mem::take(&mut self.pending_bytes)).saturating_sub(granted_bytes);
    }

    pub fn compute_pressure(&self, log_bytes_per_second: f64) -> f64 {
        let (low_bytes, high_bytes) = PRESSURE_BACKLOG_BYTES;
        let tolerated_bytes = (log_bytes_per_second * TOLERATED_LAG.as_secs_f64()) as u64;
        self.size_bytes.checked_sub(low_bytes.max(tolerated_bytes)).map_or(0.0, |excess_bytes| {
            let excess = excess_bytes as f64 / (high_bytes - low_bytes) as f64;
            (PACING_PRESSURE + excess * (1.0 - PACING_PRESSURE)).min(MAX_PRESSURE)
        })
    }
}
