//! Spaces a client's requests to one node whose network queue is longer than those of the others.
//!
//! The window cannot drain such a queue. It ignores a minority of delayed answers, and a smaller one would reject the
//! calls for all nodes. Thousands of clients fill the queue with one request each, so the limit must be far below one.

use std::time::Duration;

use zonemeta_protocol::{MAX_CONGESTED_CLIENT_DELAY, MonotonicTime};

/// An answer is late once its queueing delay exceeds this, and a multiple of the delay that all paths share.
const MAX_TIMELY_DELAY: Duration = Duration::from_millis(60);
const SHARED_DELAY_FACTOR: u32 = 4;
/// A pause lasts this many times the queueing delay, so the requests fall as the queue grows.
const PAUSE_PER_QUEUEING_DELAY: u32 = 8;
const MAX_PAUSE: Duration = Duration::from_secs(4);
/// Reports extend a pause of the longest duration until this long after the late answer, because they may be stale.
const MAX_EXTENDED_PAUSE: Duration = Duration::from_secs(30);

/// Follows a late answer, and each further request until an answer is timely.
#[derive(Default)]
pub(crate) struct Pause {
    duration: Duration,
    ends_at: MonotonicTime,
    answered_at: MonotonicTime,
}

impl Pause {
    pub fn is_active(&self, now: MonotonicTime) -> bool {
        now < self.ends_at
    }

    /// Whether the node's queue is so long that TCP retransmits each request and each response. One request per client
    /// and pause can then sustain it.
    pub fn is_severe(&self, now: MonotonicTime) -> bool {
        self.duration == MAX_PAUSE && self.is_active(now)
    }

    /// Call when the node is reported as congested. Its peers measure the queue, so no request has to.
    pub fn record_report(&mut self, now: MonotonicTime) {
        if self.duration == MAX_PAUSE {
            self.ends_at = self.ends_at.max((now + MAX_PAUSE).min(self.answered_at + MAX_EXTENDED_PAUSE));
        }
    }

    pub fn record_request(&mut self, now: MonotonicTime) {
        self.ends_at = now + self.duration;
    }

    /// `request_interval` is the answer's. Only a queue that the node's heartbeats meet raises it to its maximum, so a
    /// stall or a busy processor at either end causes no pause.
    pub fn record_answer(
        &mut self,
        now: MonotonicTime,
        queueing_delay: Duration,
        shared_delay: Duration,
        request_interval: Duration,
    ) {
        let is_late = request_interval >= MAX_CONGESTED_CLIENT_DELAY
            && queueing_delay > MAX_TIMELY_DELAY.max(SHARED_DELAY_FACTOR * shared_delay);
        self.duration =
            if is_late { MAX_PAUSE.min(PAUSE_PER_QUEUEING_DELAY * queueing_delay) } else { Duration::ZERO };
        (self.answered_at, self.ends_at) = (now, now + self.duration);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_time(time_ms: u64) -> MonotonicTime {
        MonotonicTime::default() + Duration::from_millis(time_ms)
    }

    fn record_answer(pause: &mut Pause, time_ms: u64, delays_ms: [u64; 3]) {
        let [queueing_delay, shared_delay, request_interval] = delays_ms.map(Duration::from_millis);
        pause.record_answer(build_time(time_ms), queueing_delay, shared_delay, request_interval);
    }

    #[test]
    fn pause_after_each_request_until_an_answer_is_timely() {
        let mut pause = Pause::default();
        record_answer(&mut pause, 0, [100, 0, 36]);
        assert_eq!([799, 800].map(|time_ms| pause.is_active(build_time(time_ms))), [true, false]);
        pause.record_request(build_time(1000));
        assert!(pause.is_active(build_time(1010)));
        record_answer(&mut pause, 1010, [5, 0, 36]);
        pause.record_request(build_time(1010));
        assert!(!pause.is_active(build_time(1010)));
    }

    #[test]
    fn extend_only_the_longest_pause_by_reports_and_for_a_limited_time() {
        for (delay_ms, report_count, expected_end_ms) in
            [(100, 10, 800), (900, 10, 13_000), (900, 60, 30_000)]
        {
            let mut pause = Pause::default();
            record_answer(&mut pause, 0, [delay_ms, 0, 36]);
            (0..report_count).for_each(|time_s| pause.record_report(build_time(time_s * 1000)));
            assert_eq!(pause.ends_at, build_time(expected_end_ms), "delay_ms={delay_ms}");
            assert_eq!(pause.is_severe(build_time(500)), delay_ms == 900);
        }
    }

    #[test]
    fn ignore_a_stall_and_a_queue_on_all_paths() {
        for delays_ms in [[900, 0, 26], [300, 100, 36]] {
            let mut pause = Pause::default();
            record_answer(&mut pause, 0, delays_ms);
            assert!(!pause.is_active(build_time(0)), "delays_ms={delays_ms:?}");
        }
    }
}
