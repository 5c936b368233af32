//! Tells whether a worker's read jobs make progress.

use std::time::Duration;

use zonemeta_liveness::ReadState;
use zonemeta_protocol::MonotonicTime;

/// Fewer slow jobs, at once or in a row, may be long scans.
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
    /// The jobs that have finished since the latest fast one, pause, or [`MIN_SLOW_DURATION`] without a job.
    slow_job_count: usize,
    /// Whether a request has expired in a state machine's queue since `progressed_at`.
    has_blocked_request: bool,
    ticked_at: MonotonicTime,
    /// The end of the latest pause.
    resumed_at: MonotonicTime,
}

impl ReadProgress {
    pub fn start_job(&mut self, now: MonotonicTime) {
        if self.job_count == 0 {
            if now - self.progressed_at >= MIN_SLOW_DURATION {
                self.slow_job_count = 0;
            }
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
        self.slow_job_count += 1;
        if latency < SLOW_LATENCY {
            (self.fast_job_finished_at, self.slow_job_count) = (now, 0);
        }
    }

    pub fn record_expired_request(&mut self) {
        self.has_blocked_request = self.job_count > 0;
    }

    /// Call at each tick. A late one shows that the process did not run, which is no evidence against the disk.
    pub fn exclude_pause(&mut self, now: MonotonicTime) {
        if now - std::mem::replace(&mut self.ticked_at, now) >= SLOW_LATENCY {
            (self.progressed_at, self.fast_job_finished_at, self.resumed_at) = (now, now, now);
            self.slow_job_count = 0;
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
        let has_slow_sequence = self.job_count > 0
            && self.slow_job_count >= MIN_JOB_COUNT
            && now - self.fast_job_finished_at >= MIN_SLOW_DURATION;
        if is_overdue(self.progressed_at) || is_blocking || blocks_snapshot {
            ReadState::Stalled
        } else if is_overdue(self.fast_job_finished_at) || has_slow_sequence {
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
    fn detect_rate_limit_from_any_reader_count_that_makes_reads_slow() {
        for (reader_count, expected) in [(40, true), (10, true), (3, true), (2, false)] {
            assert_eq!(detect_rate_limit(reader_count), expected, "reader_count={reader_count}");
        }
    }

    #[test]
    fn count_no_slow_jobs_across_fast_job_or_idle_time() {
        for has_fast_jobs in [false, true] {
            let (mut progress, mut now) = (ReadProgress::default(), MonotonicTime::default());
            for job_count in 1..100 {
                progress.start_job(now);
                assert_eq!(progress.get_state(now, None), ReadState::Fast, "has_fast_jobs={has_fast_jobs}");
                let is_break = job_count % 10 == 0;
                let latency = if is_break && has_fast_jobs { Duration::ZERO } else { SLOW_LATENCY };
                now = now + latency;
                progress.finish_job(now, latency);
                now = now + MIN_SLOW_DURATION * u32::from(is_break && !has_fast_jobs);
            }
        }
    }
}
