//! Decides when a worker sends its frames and submits its log write.
//!
//! Messages and syncs cost more than their bytes do. An idle worker sends at once. A busy one sends on a fixed
//! grid, so that one frame and one sync carry the work of many shards. All workers of a node share the grid,
//! and therefore the syncs. Responses to clients never wait. journal/batching.md has the measurements.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

const FRAME_INTERVAL: Duration = Duration::from_millis(1);
/// A sync costs two device operations, so the log takes at most 1,000 operations per second.
const LOG_WRITE_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct Batching {
    is_busy: bool,
    message_count: usize,
    frames_due_at: MonotonicTime,
    log_write_due_at: MonotonicTime,
}

/// Returns whether `due_at` has passed, and if so moves it to the next grid point.
fn take_slot(due_at: &mut MonotonicTime, now: MonotonicTime, interval: Duration) -> bool {
    let interval_ns = interval.as_nanos() as u64;
    let is_due = *due_at <= now;
    if is_due {
        *due_at = MonotonicTime((now.0 / interval_ns + 1) * interval_ns);
    }
    is_due
}

impl Batching {
    pub fn count_messages(&mut self, message_count: usize) {
        self.message_count += message_count;
    }

    /// The worker is busy for the next tick if it received `busy_message_count` messages in the last.
    pub fn handle_tick(&mut self, busy_message_count: usize) {
        self.is_busy = std::mem::take(&mut self.message_count) >= busy_message_count;
    }

    pub fn take_frame_slot(&mut self, now: MonotonicTime) -> bool {
        take_slot(&mut self.frames_due_at, now, FRAME_INTERVAL) || !self.is_busy
    }

    pub fn take_log_slot(&mut self, now: MonotonicTime) -> bool {
        take_slot(&mut self.log_write_due_at, now, LOG_WRITE_INTERVAL) || !self.is_busy
    }

    /// Returns when deferred work is due, if there can be any.
    pub fn find_deadline(&self, has_work: bool) -> Option<MonotonicTime> {
        (self.is_busy && has_work).then_some(self.frames_due_at)
    }
}
