//! Tells whether a worker's read jobs make progress.

use std::time::Duration;

use zonemeta_liveness::ReadState;
use zonemeta_protocol::MonotonicTime;

/// Fewer slow jobs may be long scans.
const MIN_JOB_COUNT: usize = 16;
const SLOW_LATENCY: Duration = Duration::from_millis(500);
const MIN_SLOW_DURATION: Duration = Duration::from_secs(2);
/// Such a read has a low priority, and waits for other background jobs.
const SNAPSHOT_READ_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct ReadProgress {
    job_count: usize,
    /// The latest time with fewer than [`MIN_JOB_COUNT`] jobs.
    backlog_started_at: MonotonicTime,
    /// The latest time at which a job finished, or none was outstanding.
    progressed_at: MonotonicTime,
    fast_job_finished_at: MonotonicTime,
    /// Whether a request has expired in a state machine's queue since `progressed_at`.
    has_blocked_request: bool,
    ticked_at: MonotonicTime,
    /// The end of the latest pause.
    resumed_at: MonotonicTime,
}

impl ReadProgress {
    pub fn start_job(&mut self, now: MonotonicTime) {
        if self.job_count == 0 {
            self.progressed_at = now;
        }
        self.job_count += 1;
        if self.job_count == MIN_JOB_COUNT {
            self.backlog_started_at = now;
        }
    }

    pub fn finish_job(&mut self, now: MonotonicTime, latency: Duration) {
        self.job_count -= 1;
        self.has_blocked_request = false;
        self.progressed_at = now;
        if latency < SLOW_LATENCY {
            self.fast_job_finished_at = now;
        }
    }

    pub fn record_expired_request(&mut self) {
        self.has_blocked_request = self.job_count > 0;
    }

    /// Call at each tick. A late one shows that the process did not run, which is no evidence against the disk.
    pub fn exclude_pause(&mut self, now: MonotonicTime) {
        if now - std::mem::replace(&mut self.ticked_at, now) >= SLOW_LATENCY {
            (self.progressed_at, self.fast_job_finished_at, self.resumed_at) = (now, now, now);
        }
    }

    /// `snapshot_read_at` is the start of the oldest unfinished read of a snapshot.
    pub fn get_state(&self, now: MonotonicTime, snapshot_read_at: Option<MonotonicTime>) -> ReadState {
        let blocks_snapshot =
            snapshot_read_at.is_some_and(|time| now - time.max(self.resumed_at) >= SNAPSHOT_READ_TIMEOUT);
        // All requests of a shard wait for the one job that loads its buckets.
        let is_blocking = self.has_blocked_request && now - self.progressed_at >= MIN_SLOW_DURATION;
        let is_overdue = |time: MonotonicTime| {
            self.job_count >= MIN_JOB_COUNT && now - time.max(self.backlog_started_at) >= MIN_SLOW_DURATION
        };
        if is_overdue(self.progressed_at) || is_blocking || blocks_snapshot {
            ReadState::Stalled
        } else if is_overdue(self.fast_job_finished_at) {
            ReadState::Delayed
        } else {
            ReadState::Fast
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the state leaves `Fast` within a minute, with sequential readers and five reads per second.
    fn detect_rate_limit(reader_count: u32) -> bool {
        const READ_INTERVAL: Duration = Duration::from_millis(200);
        let (mut progress, start) = (ReadProgress::default(), MonotonicTime::default());
        (0..reader_count).for_each(|_| progress.start_job(start));
        (1..=300).any(|read_count| {
            let now = start + read_count * READ_INTERVAL;
            progress.exclude_pause(now);
            progress.finish_job(now, read_count.min(reader_count) * READ_INTERVAL);
            progress.start_job(now);
            progress.get_state(now, None) != ReadState::Fast
        })
    }

    #[test]
    #[should_panic(expected = "reads that take 2 s count as fast")]
    fn known_issue_count_rate_limited_disk_as_fast_under_few_readers() {
        assert!(detect_rate_limit(40));
        assert!(detect_rate_limit(10), "reads that take 2 s count as fast");
    }
}
