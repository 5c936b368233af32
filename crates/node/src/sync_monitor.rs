//! A worker's log writes in progress. [`zonemeta_storage::DiskEstimator`] judges the disk.

use std::collections::VecDeque;
use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

#[derive(Default)]
pub(crate) struct SyncMonitor {
    /// The number and the submission time of each.
    unsynced: VecDeque<(u64, MonotonicTime)>,
    submitted_at: MonotonicTime,
    latest_latency: Duration,
}

impl SyncMonitor {
    pub fn get_submission_time(&self) -> MonotonicTime {
        self.submitted_at
    }

    pub fn find_oldest_unsynced_time(&self) -> Option<MonotonicTime> {
        self.unsynced.front().map(|&(_, submitted_at)| submitted_at)
    }

    /// Returns the time from the submission of a write to its sync: the longest of the latest batch, or the age of a
    /// write in progress, so that a disk that has just become slow shows at once.
    pub fn measure_sync_latency(&self, now: MonotonicTime) -> Duration {
        self.find_oldest_unsynced_time().map_or(Duration::ZERO, |since| now - since).max(self.latest_latency)
    }

    pub fn record_submission(&mut self, now: MonotonicTime, number: u64) {
        self.unsynced.push_back((number, now));
        self.submitted_at = now;
    }

    /// The writes up to `number` are durable.
    pub fn record_sync(&mut self, now: MonotonicTime, number: u64) {
        self.latest_latency = now - self.find_oldest_unsynced_time().unwrap_or(now);
        self.unsynced.retain(|&(write_number, _)| write_number > number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::tests::convert_ms;

    #[test]
    fn report_a_stall_from_its_start_until_the_next_fast_sync() {
        let mut monitor = SyncMonitor::default();
        monitor.record_submission(convert_ms(0), 1);
        assert_eq!(monitor.measure_sync_latency(convert_ms(200)), Duration::from_millis(200));
        monitor.record_sync(convert_ms(1000), 1);
        monitor.record_submission(convert_ms(2000), 2);
        assert_eq!(monitor.measure_sync_latency(convert_ms(2000)), Duration::from_secs(1));
        monitor.record_sync(convert_ms(2001), 2);
        assert_eq!(monitor.measure_sync_latency(convert_ms(2001)), Duration::from_millis(1));
    }
}
