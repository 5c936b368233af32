//! Decides when a worker proposes, sends its frames and submits its log write.
//!
//! Entries, messages and syncs cost more than their bytes do. An idle worker handles each at once. A loaded one
//! works in cycles: once per cycle, each shard proposes an entry and starts a round, and each peer gets one frame. That
//! costs time per shard. A sync and a frame of responses do not, so they follow within a third of a cycle. All workers of a
//! node submit their log writes on one grid, and therefore share the syncs. journal/replication-cycle.md has the
//! measurements.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

/// A sync costs two device operations, so one busy worker takes at most 1,333 operations per second.
const MIN_BUSY_LOG_INTERVAL: Duration = Duration::from_micros(1500);
/// The first of several workers to reach a grid point starts a sync that the others miss, so a cycle can have two.
const MIN_SHARED_LOG_INTERVAL: Duration = Duration::from_millis(2);
/// A frame costs only processor time, which `requested_interval` accounts for.
const MIN_BUSY_FRAME_INTERVAL: Duration = Duration::from_millis(1);
const LOG_WRITES_PER_CYCLE: u32 = 3;

#[derive(Default)]
pub(crate) struct Batching {
    is_log_shared: bool,
    is_busy: bool,
    message_count: usize,
    /// Set by the host from its processor load.
    pub requested_interval: Duration,
    /// Set from the network's queueing delay, and at most `requested_interval`. Log writes and responses keep it too.
    pub min_interval: Duration,
    frames_due_at: MonotonicTime,
    /// `None` from a sync until the next responses, which include its acknowledgements.
    responses_due_at: Option<MonotonicTime>,
    is_sync_pending: bool,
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

    fn get_log_interval(&self) -> Duration {
        let min_interval = if self.is_log_shared { MIN_SHARED_LOG_INTERVAL } else { MIN_BUSY_LOG_INTERVAL };
        let cycle_part = (self.requested_interval / LOG_WRITES_PER_CYCLE).max(self.min_interval);
        self.get_interval(min_interval).min(min_interval).max(cycle_part)
    }

    /// Whether a cycle is longer than the interval between log writes. Otherwise each sync starts a cycle.
    fn is_cycle_divided(&self) -> bool {
        self.requested_interval > self.get_log_interval()
    }

    pub fn handle_log_synced(&mut self) {
        (self.responses_due_at, self.is_sync_pending) = (None, false);
        if !self.is_cycle_divided() {
            self.frames_due_at = MonotonicTime::default();
        }
    }

    /// Returns whether a cycle starts.
    pub fn take_frame_slot(&mut self, now: MonotonicTime) -> bool {
        let is_due = self.frames_due_at <= now;
        if is_due {
            self.frames_due_at = now + self.get_interval(MIN_BUSY_FRAME_INTERVAL);
            self.responses_due_at = Some(now);
        }
        is_due
    }

    /// Returns whether the queued messages leave within the cycle. Confirmations wait for a sync that is about to
    /// end, and share a frame with its acknowledgements.
    pub fn take_response_slot(&mut self, now: MonotonicTime, has_log_records: bool) -> bool {
        let expects_sync = has_log_records || self.is_sync_pending;
        let is_due = self.is_cycle_divided()
            && self.responses_due_at.is_none_or(|due_at| due_at <= now && !expects_sync);
        if is_due {
            self.responses_due_at = Some(now + self.get_log_interval());
        }
        is_due
    }

    pub fn take_log_slot(&mut self, now: MonotonicTime) -> bool {
        let is_due = self.log_write_due_at <= now;
        if is_due {
            let interval = self.get_log_interval();
            let interval_ns = interval.as_nanos() as u64;
            self.log_write_due_at =
                MonotonicTime(now.0 - now.0.checked_rem(interval_ns).unwrap_or(0)) + interval;
            self.is_sync_pending = true;
        }
        is_due
    }

    /// A tick advances every active shard, so it takes the start of the cycle that is nearest to `tick_at`. Call at such a start.
    pub fn is_tick_due(&self, now: MonotonicTime, tick_at: MonotonicTime) -> bool {
        tick_at <= now + self.requested_interval / 2
    }

    /// Returns when the next tick or deferred work is due.
    pub fn get_deadline(
        &self,
        tick_at: MonotonicTime,
        has_frame_work: bool,
        has_log_records: bool,
    ) -> MonotonicTime {
        let cycle_at = if has_frame_work { self.frames_due_at } else { self.frames_due_at.max(tick_at) };
        if has_log_records { cycle_at.min(self.log_write_due_at) } else { cycle_at }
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

    fn build_loaded_batching() -> Batching {
        Batching { requested_interval: Duration::from_millis(12), ..Batching::default() }
    }

    #[test]
    fn write_log_and_respond_three_times_per_cycle() {
        let (mut batching, mut counts) = (build_loaded_batching(), [0; 3]);
        for now in (0..120).map(convert_ms) {
            let is_cycle_start = batching.take_frame_slot(now);
            counts[0] += u32::from(is_cycle_start);
            counts[1] += u32::from(!is_cycle_start && batching.take_response_slot(now, true));
            if batching.take_log_slot(now) {
                counts[2] += 1;
                batching.handle_log_synced();
            }
        }
        assert_eq!(counts, [10, 30, 30]);
    }

    #[test]
    fn space_log_writes_by_min_interval() {
        let mut batching = Batching { min_interval: Duration::from_millis(8), ..build_loaded_batching() };
        assert_eq!((0..120).filter(|&time_ms| batching.take_log_slot(convert_ms(time_ms))).count(), 15);
    }

    #[test]
    fn delay_confirmations_only_for_a_sync_or_a_log_interval() {
        let mut batching = build_loaded_batching();
        assert!(batching.take_frame_slot(convert_ms(0)) && batching.take_response_slot(convert_ms(1), false));
        assert!(
            !batching.take_response_slot(convert_ms(4), false)
                && !batching.take_response_slot(convert_ms(5), true)
        );
        assert!(batching.take_log_slot(convert_ms(5)) && !batching.take_response_slot(convert_ms(6), false));
        batching.handle_log_synced();
        assert!(batching.take_response_slot(convert_ms(7), true) && !batching.take_frame_slot(convert_ms(7)));
    }

    #[test]
    fn tick_at_start_of_nearest_cycle() {
        let mut batching = build_loaded_batching();
        assert!(
            batching.take_frame_slot(convert_ms(40)) && !batching.is_tick_due(convert_ms(40), convert_ms(50))
        );
        assert_eq!(batching.get_deadline(convert_ms(50), false, false), convert_ms(52));
        assert_eq!(batching.get_deadline(convert_ms(100), false, false), convert_ms(100));
        assert!(batching.is_tick_due(convert_ms(46), convert_ms(50)));
    }
}
