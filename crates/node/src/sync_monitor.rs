//! A worker's log writes in progress, and what their latency says about the disk.

use std::collections::VecDeque;
use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

/// A disk is slow after this many consecutive syncs above the threshold, so that one stall moves no leader.
/// Two suffice above [`SLOW_LARGE_SYNC_THRESHOLD`].
const SLOW_SYNC_COUNT: u32 = 3;
/// Above the 100 ms for which a saturated throttle can hold a small batch.
const SLOW_SYNC_THRESHOLD: Duration = Duration::from_millis(150);
/// A large batch has this threshold instead, because overload makes it slow on a healthy disk too.
const SLOW_LARGE_SYNC_THRESHOLD: Duration = Duration::from_millis(500);
/// A disk stays slow for this long afterwards, so that an intermittent fault moves its leaders once.
const SLOW_DISK_PENALTY: Duration = Duration::from_secs(10);
/// The latency of a batch does not depend on the disk's bandwidth while each worker adds at most this much.
const SMALL_BATCH_BYTES: usize = 96 << 10;
/// A batch above this size that takes a quarter longer than the base latency shows a limit on bandwidth.
const LARGE_BATCH_BYTES: usize = 1 << 20;
/// The latency estimate halves with each sync, and once more for each such interval without a write.
const IDLE_HALVING_INTERVAL: Duration = Duration::from_millis(100);

struct UnsyncedWrite {
    number: u64,
    submitted_at: MonotonicTime,
    size_bytes: usize,
}

#[derive(Default)]
pub(crate) struct SyncMonitor {
    unsynced: VecDeque<UnsyncedWrite>,
    submitted_at: MonotonicTime,
    synced_at: MonotonicTime,
    sync_latency: Duration,
    base_latency: Duration,
    slow_sync_count: u32,
    slow_until: MonotonicTime,
}

impl SyncMonitor {
    pub fn get_submission_time(&self) -> MonotonicTime {
        self.submitted_at
    }

    pub fn find_oldest_unsynced_time(&self) -> Option<MonotonicTime> {
        self.unsynced.front().map(|write| write.submitted_at)
    }

    /// Includes the age of a write in progress, so a disk that has just become slow shows at once.
    pub fn estimate_sync_latency(&self, now: MonotonicTime) -> Duration {
        self.find_oldest_unsynced_time().map_or(Duration::ZERO, |since| now - since).max(self.sync_latency)
    }

    /// Returns the part of the sync latency that is not due to the size of the batches. A saturated disk has large
    /// batches, whereas a disk whose syncs become slow shows it on a small one first. The age of a small batch in
    /// progress counts, so that leaders know of slow syncs before their first slow commit.
    pub fn estimate_base_latency(&self, now: MonotonicTime) -> Duration {
        let Some(oldest) = self.unsynced.front() else { return self.base_latency };
        let started_at = oldest.submitted_at.max(self.synced_at);
        let batch = self.unsynced.iter().take_while(|write| write.submitted_at <= started_at);
        match batch.map(|write| write.size_bytes).sum::<usize>() <= SMALL_BATCH_BYTES {
            true => self.base_latency.max(now - started_at),
            false => self.base_latency,
        }
    }

    pub fn is_disk_slow(&self, now: MonotonicTime) -> bool {
        now < self.slow_until
    }

    pub fn record_submission(&mut self, now: MonotonicTime, number: u64, size_bytes: usize) {
        self.unsynced.push_back(UnsyncedWrite { number, submitted_at: now, size_bytes });
        self.submitted_at = now;
    }

    /// `latency` is the log thread's time for the batch that ends with write `number`.
    pub fn record_sync(&mut self, now: MonotonicTime, number: u64, latency: Duration) {
        if let Some(submitted_at) = self.find_oldest_unsynced_time() {
            let idle_time = submitted_at.max(self.synced_at) - self.synced_at;
            let halving_count = 1 + idle_time.div_duration_f64(IDLE_HALVING_INTERVAL).min(16.0) as u32;
            self.sync_latency = (now - submitted_at).max(self.sync_latency / (1 << halving_count));
        }
        self.synced_at = now;
        let batch = std::iter::from_fn(|| self.unsynced.pop_front_if(|write| write.number <= number));
        let size_bytes = batch.map(|write| write.size_bytes).sum();
        self.update_base_latency(size_bytes, latency);
        // The time since the submission includes the worker's own backlog, which is no fault of the disk.
        let is_slow = self.base_latency > SLOW_SYNC_THRESHOLD || latency > SLOW_LARGE_SYNC_THRESHOLD;
        let weight = if latency > SLOW_LARGE_SYNC_THRESHOLD { SLOW_SYNC_COUNT - 1 } else { 1 };
        self.slow_sync_count = if is_slow { self.slow_sync_count + weight } else { 0 };
        if self.slow_sync_count >= SLOW_SYNC_COUNT {
            self.slow_until = now + SLOW_DISK_PENALTY;
        }
    }

    fn update_base_latency(&mut self, size_bytes: usize, latency: Duration) {
        let is_saturated = size_bytes > LARGE_BATCH_BYTES && latency > self.base_latency * 5 / 4;
        self.base_latency = if size_bytes <= SMALL_BATCH_BYTES {
            latency
        } else if is_saturated && self.base_latency <= SLOW_SYNC_THRESHOLD {
            // The small batch was only waiting for the next period of the disk's throttle.
            Duration::ZERO
        } else {
            self.base_latency.min(latency)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::tests::convert_ms;

    fn run_sync(monitor: &mut SyncMonitor, start_ms: u64, latency_ms: u64) -> Duration {
        let end = convert_ms(start_ms + latency_ms);
        monitor.record_submission(convert_ms(start_ms), start_ms, 100);
        monitor.record_sync(end, start_ms, Duration::from_millis(latency_ms));
        monitor.estimate_sync_latency(end)
    }

    #[test]
    fn forget_a_stall_with_the_first_sync_after_an_idle_second() {
        let mut monitor = SyncMonitor::default();
        assert_eq!(run_sync(&mut monitor, 0, 1000), Duration::from_secs(1));
        assert_eq!(run_sync(&mut monitor, 1000, 1), Duration::from_millis(500));
        assert_eq!(run_sync(&mut monitor, 2001, 1), Duration::from_millis(1));
    }

    #[test]
    fn forget_only_a_base_latency_that_a_saturated_throttle_explains() {
        for (base_ms, large_batch_ms, expected_ms) in [(100, 150, 0), (100, 110, 100), (300, 450, 300)] {
            let mut monitor = SyncMonitor::default();
            monitor.update_base_latency(100, Duration::from_millis(base_ms));
            monitor.update_base_latency(2 << 20, Duration::from_millis(large_batch_ms));
            assert_eq!(monitor.base_latency, Duration::from_millis(expected_ms));
        }
    }

    #[test]
    fn take_only_a_small_batch_in_progress_for_the_base_latency() {
        for (size_bytes, expected_ms) in [(SMALL_BATCH_BYTES, 200), (SMALL_BATCH_BYTES + 1, 1)] {
            let mut monitor = SyncMonitor::default();
            run_sync(&mut monitor, 0, 1);
            monitor.record_submission(convert_ms(10), 10, size_bytes);
            monitor.record_submission(convert_ms(20), 20, 1 << 20);
            assert_eq!(monitor.estimate_base_latency(convert_ms(210)), Duration::from_millis(expected_ms));
        }
    }
}
