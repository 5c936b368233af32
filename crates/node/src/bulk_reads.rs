//! Schedules the pages of bulk jobs, below lookups, writes and listings.
//!
//! A worker runs few pages at once. While its load is high, it pauses after each for a multiple of the page's duration,
//! which includes the waits for the disk and the processor. The pause is limited, so a job always advances.

use std::collections::VecDeque;

use zonemeta_protocol::MonotonicTime;
use zonemeta_storage::WorkClass;
use zonemeta_storage::{RowReader, StorageResult};

use crate::Job;
use crate::effect::JobResult;
use crate::read_job::RequestJob;

/// One page can use the processor while the other waits for the disk.
const MAX_RUNNING_COUNT: usize = 2;
/// A request has up to 80 KB, and these must leave most of the read budget to others.
const MAX_QUEUED_COUNT: usize = 64;

type PageFunction = Box<dyn FnOnce(&dyn RowReader) -> StorageResult<JobResult> + Send>;

#[derive(Default)]
pub(crate) struct BulkReads {
    queue: VecDeque<RequestJob>,
    /// The pages that belong to no request. They alternate with those of `queue`.
    background_queue: VecDeque<PageFunction>,
    is_background_next: bool,
    running_count: usize,
    pause_ratio: f64,
    paused_until: MonotonicTime,
}

impl BulkReads {
    pub fn set_load(&mut self, load: f64) {
        self.pause_ratio = WorkClass::Bulk.compute_pause_ratio(load, 0.0, 1);
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.queue.len() >= MAX_QUEUED_COUNT
    }

    pub fn queue_job(&mut self, job: RequestJob) {
        self.queue.push_back(job);
    }

    pub fn queue_background_job(&mut self, function: PageFunction) {
        self.background_queue.push_back(function);
    }

    fn can_start_job(&self, now: MonotonicTime) -> bool {
        let max_count = if self.pause_ratio < 1.0 { MAX_RUNNING_COUNT } else { 1 };
        self.running_count < max_count && now >= self.paused_until
    }

    /// Call in each round. A pause needs no timer, because a worker with a high load has frequent rounds.
    #[inline]
    pub fn take_next_job(&mut self, now: MonotonicTime) -> Option<Job> {
        if self.queue.is_empty() && self.background_queue.is_empty() || !self.can_start_job(now) {
            return None;
        }
        let background =
            self.background_queue.pop_front_if(|_| self.is_background_next || self.queue.is_empty());
        self.is_background_next = background.is_none();
        let function: PageFunction = background.or_else(|| {
            let job = self.queue.pop_front()?;
            Some(Box::new(|engine: &dyn RowReader| job.run_without_limit(engine)) as PageFunction)
        })?;
        self.running_count += 1;
        Some(Job::from_long_read(move |engine| {
            Ok(JobResult::BulkRead { started_at: now, result: Box::new(function(engine)?) })
        }))
    }

    pub fn finish_job(&mut self, now: MonotonicTime, started_at: MonotonicTime) {
        self.running_count -= 1;
        self.paused_until = now + (now - started_at).mul_f64(self.pause_ratio).min(WorkClass::MAX_PAUSE);
    }

    pub fn take_expired_job(&mut self, now: MonotonicTime) -> Option<RequestJob> {
        self.queue.remove(self.queue.iter().position(|job| job.queue_deadline <= now)?)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn reduce_the_share_to_its_minimum_as_the_load_rises() {
        let count_pages = |load| {
            let (mut reads, mut page_count) = (BulkReads::default(), 0);
            reads.set_load(load);
            for now in (0..1000).map(|time_ms| MonotonicTime(time_ms * 1_000_000)) {
                if reads.can_start_job(now) {
                    reads.running_count += 1;
                    reads.finish_job(now + Duration::from_millis(1), now);
                    page_count += 1;
                }
            }
            page_count
        };
        assert_eq!([0.1, 0.6, 0.9, 1.0].map(count_pages), [1000, 200, 50, 50]);
    }
}
