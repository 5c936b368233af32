//! Limits the jobs in the read pool to what the disk completes within a target delay.

use std::time::Duration;

use zonemeta_protocol::{Flow, MonotonicTime};

use super::budget::{Budget, Charge};

const TARGET_DELAY: Duration = Duration::from_millis(50);
/// Keeps every thread of the read pool busy.
const MIN_JOB_COUNT: usize = 64;
const MAX_JOB_COUNT: usize = 8192;

/// One request's job in the read pool.
#[derive(Clone, Copy)]
pub(crate) struct ReadPermit {
    flow: Flow,
    started_at: MonotonicTime,
}

pub(crate) struct ReadWindow {
    jobs: Budget,
    max_job_count: usize,
    /// The shortest delay since the last tick. It exceeds the target only behind a standing queue.
    min_delay: Option<Duration>,
    /// Jobs that started earlier do not reflect the current limit.
    reduced_at: MonotonicTime,
}

impl Default for ReadWindow {
    fn default() -> ReadWindow {
        ReadWindow {
            jobs: Budget::default(),
            max_job_count: MAX_JOB_COUNT,
            min_delay: None,
            reduced_at: MonotonicTime::default(),
        }
    }
}

impl ReadWindow {
    pub fn has_capacity(&self, flow: Flow) -> bool {
        self.jobs.has_capacity(flow, self.max_job_count)
    }

    pub fn start_job(&mut self, now: MonotonicTime, flow: Flow) -> ReadPermit {
        self.jobs.add_charge(Charge { flow, amount: 1 });
        ReadPermit { flow, started_at: now }
    }

    pub fn finish_job(&mut self, now: MonotonicTime, ReadPermit { flow, started_at }: ReadPermit) {
        self.jobs.release_charge(Charge { flow, amount: 1 });
        if started_at >= self.reduced_at {
            self.min_delay = Some(self.min_delay.unwrap_or(Duration::MAX).min(now - started_at));
        }
    }

    pub fn adjust_limit(&mut self, now: MonotonicTime) {
        let Some(delay) = self.min_delay.take() else { return };
        let job_count = if delay > TARGET_DELAY {
            self.reduced_at = now;
            // By Little's law, the delay is proportional to the number of jobs.
            let factor = TARGET_DELAY.div_duration_f64(delay).min(0.8);
            (self.max_job_count.min(self.jobs.get_total()) as f64 * factor) as usize
        } else {
            self.max_job_count + self.max_job_count / 8
        };
        self.max_job_count = job_count.clamp(MIN_JOB_COUNT, MAX_JOB_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::admission::tests::{build_flow, convert_ms};

    #[test]
    fn follow_the_rate_of_the_disk_with_a_short_queue() {
        let (mut window, mut jobs, flow) = (ReadWindow::default(), VecDeque::new(), build_flow(1, 1));
        for (phase_index, jobs_per_ms) in [2, 40, 4].into_iter().enumerate() {
            for time_ms in 0..5000 {
                let now = convert_ms(phase_index as u64 * 5000 + time_ms);
                for _ in 0..3 * jobs_per_ms {
                    jobs.extend(window.has_capacity(flow).then(|| window.start_job(now, flow)));
                }
                let is_settled = time_ms > 2000;
                assert!(!is_settled || (jobs_per_ms..100 * jobs_per_ms).contains(&jobs.len()), "{now:?}");
                jobs.drain(..jobs_per_ms.min(jobs.len())).for_each(|permit| window.finish_job(now, permit));
                if time_ms % 50 == 0 {
                    window.adjust_limit(now);
                }
            }
        }
    }
}
