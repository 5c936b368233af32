//! Decides when a worker proposes, sends its frames and submits its log write.
//!
//! Entries, messages and syncs cost more than their bytes do. An idle worker handles each at once. A busy one
//! works in cycles: it submits one log write at a grid point, and when that write is synced it proposes and
//! sends one frame per peer, which holds the new entries and the acknowledgements. All workers of a node share
//! the grid, and therefore the syncs. While it has processor time to spare, a worker also proposes and sends once
//! between two syncs. journal/batching.md has the measurements.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

/// A sync costs two device operations, so one busy worker takes at most 1,333 operations per second.
const MIN_BUSY_LOG_INTERVAL: Duration = Duration::from_micros(1500);
/// The first of several workers to reach a grid point starts a sync that the others miss, so a cycle can have two.
const MIN_SHARED_LOG_INTERVAL: Duration = Duration::from_millis(2);
/// A frame costs only processor time, which `requested_interval` accounts for.
const MIN_BUSY_FRAME_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Batching {
    is_log_shared: bool,
    is_busy: bool,
    message_count: usize,
    /// Set by the host from its processor load.
    pub requested_interval: Duration,
    frames_sent_at: MonotonicTime,
    frames_due_at: MonotonicTime,
    log_write_due_at: MonotonicTime,
}

impl Batching {
    pub fn new(worker_count: usize) -> Batching {
        Batching { is_log_shared: worker_count > 1, ..Batching::default() }
    }

    pub fn count_messages(&mut self, message_count: usize) {
        self.message_count += message_count;
    }

    /// The worker is busy for the next tick if it received `busy_message_count` messages in the last.
    pub fn handle_tick(&mut self, busy_message_count: usize) {
        self.is_busy = std::mem::take(&mut self.message_count) >= busy_message_count;
    }

    /// Returns zero if nothing is deferred.
    fn get_interval(&self, min_busy_interval: Duration) -> Duration {
        if self.is_busy { self.requested_interval.max(min_busy_interval) } else { self.requested_interval }
    }

    pub fn handle_log_synced(&mut self) {
        self.frames_due_at = MonotonicTime::default();
    }

    pub fn take_frame_slot(&mut self, now: MonotonicTime) -> bool {
        let is_due = self.frames_due_at <= now;
        if is_due {
            (self.frames_sent_at, self.frames_due_at) =
                (now, now + self.get_interval(MIN_BUSY_FRAME_INTERVAL));
        }
        is_due
    }

    /// If frames leave once per cycle, a log write postpones them until its sync, by at most one interval.
    pub fn take_log_slot(&mut self, now: MonotonicTime) -> bool {
        let min_interval = if self.is_log_shared { MIN_SHARED_LOG_INTERVAL } else { MIN_BUSY_LOG_INTERVAL };
        let (is_due, interval) = (self.log_write_due_at <= now, self.get_interval(min_interval));
        if is_due {
            let interval_ns = interval.as_nanos() as u64;
            self.log_write_due_at =
                MonotonicTime(now.0 - now.0.checked_rem(interval_ns).unwrap_or(0)) + interval;
            if self.get_interval(MIN_BUSY_FRAME_INTERVAL) == interval {
                self.frames_due_at = self.frames_sent_at + 2 * interval;
            }
        }
        is_due
    }

    /// Returns when deferred work is due, if there can be any.
    pub fn find_deadline(&self, has_frame_work: bool, has_log_records: bool) -> Option<MonotonicTime> {
        let frames_due_at = has_frame_work.then_some(self.frames_due_at);
        frames_due_at.into_iter().chain(has_log_records.then_some(self.log_write_due_at)).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn convert_ms(time_ms: u64) -> MonotonicTime {
        MonotonicTime(time_ms * 1_000_000)
    }

    #[test]
    fn defer_nothing_while_idle() {
        let (mut batching, now) = (Batching::default(), convert_ms(7));
        assert!((0..3).all(|_| batching.take_frame_slot(now) && batching.take_log_slot(now)));
    }

    #[test]
    fn send_frames_twice_per_log_write_while_busy_with_spare_processor_time() {
        let mut batching = Batching::new(2);
        batching.handle_tick(0);
        assert!(batching.take_log_slot(convert_ms(2)));
        batching.handle_log_synced();
        assert!(batching.take_frame_slot(convert_ms(2)) && !batching.take_frame_slot(convert_ms(2)));
        assert!(batching.take_frame_slot(convert_ms(3)) && !batching.take_log_slot(convert_ms(3)));
        assert!(batching.take_log_slot(convert_ms(4)) && batching.take_frame_slot(convert_ms(4)));
    }

    #[test]
    fn send_frames_after_a_sync_or_after_two_intervals() {
        let mut batching = Batching { requested_interval: Duration::from_millis(4), ..Batching::default() };
        assert!(batching.take_frame_slot(convert_ms(1)) && batching.take_log_slot(convert_ms(2)));
        assert_eq!(batching.find_deadline(false, true), Some(convert_ms(4)));
        assert!(batching.take_log_slot(convert_ms(4)) && batching.take_log_slot(convert_ms(8)));
        assert!(!batching.take_frame_slot(convert_ms(8)) && batching.take_frame_slot(convert_ms(9)));
        batching.handle_log_synced();
        assert!(batching.take_frame_slot(convert_ms(10)) && !batching.take_frame_slot(convert_ms(13)));
    }
}
