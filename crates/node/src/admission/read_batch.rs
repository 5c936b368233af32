//! Collects a worker's read jobs while the processor is short of capacity.
//!
//! A batch costs a system call, a wakeup and one interrupt of the device, which together take as long as several of its reads
//! (journal/uncached-reads.md).

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use crate::{Effect, Job};

/// Batches are this fraction of `request_interval_ms` apart, which is as long as a mutation's response may wait.
const INTERVAL_DIVISOR: u32 = 8;

#[derive(Default)]
pub(crate) struct ReadBatch {
    jobs: Vec<Job>,
    due_at: MonotonicTime,
}

impl ReadBatch {
    pub fn add_job(&mut self, job: Job) {
        self.jobs.push(job);
    }

    pub fn find_deadline(&self) -> Option<MonotonicTime> {
        (!self.jobs.is_empty()).then_some(self.due_at)
    }

    pub fn take_due_jobs(&mut self, now: MonotonicTime, request_interval_ms: u8, effects: &mut Vec<Effect>) {
        if self.find_deadline().is_some_and(|due_at| due_at <= now) {
            self.due_at = now + Duration::from_millis(request_interval_ms.into()) / INTERVAL_DIVISOR;
            effects.extend(self.jobs.drain(..).map(Effect::Run));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::tests::convert_ms;
    use crate::effect::JobResult;

    #[test]
    fn delay_jobs_only_while_requests_are_delayed_too() {
        for (request_interval_ms, expected_counts) in [(0, [1, 2, 3, 4]), (24, [1, 1, 1, 4])] {
            let (mut batch, mut effects) = (ReadBatch::default(), Vec::new());
            let counts = [0, 1, 2, 3].map(|time_ms| {
                batch.add_job(Job::new(true, |_| Ok(JobResult::Done)));
                batch.take_due_jobs(convert_ms(time_ms), request_interval_ms, &mut effects);
                effects.len()
            });
            assert_eq!((counts, batch.find_deadline()), (expected_counts, None));
        }
    }
}
