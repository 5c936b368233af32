//! Schedules the pages of bulk jobs, below lookups, writes and listings.
//!
//! A worker runs few pages at once. While its load is high, it pauses after each for a multiple of the page's duration,
//! which includes the waits for the disk and the processor. The pause is limited, so a job always advances.
//!
//! A snapshot keeps the engine's write buffers in memory after their flush. A page therefore waits as a *permit request*,
//! and its machine creates the snapshot only once that is granted.

use std::collections::VecDeque;

use zonemeta_protocol::{BulkScan, MonotonicTime, Rejection, ShardId};
use zonemeta_replication::{ReadOutput, ReplyId};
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

/// A request that its machine has not seen yet.
pub(crate) struct QueuedScan {
    pub shard_id: ShardId,
    pub service_id: u64,
    pub reply_id: ReplyId,
    pub queue_deadline: MonotonicTime,
    pub scan: Box<BulkScan>,
}

/// The [`ReadOutput`] that returns a [`QueuedScan`] to its service.
pub(crate) struct DequeuedScan(pub ReplyId, pub Result<Box<BulkScan>, Rejection>);

impl QueuedScan {
    pub fn build_result(self, rejection: Option<Rejection>) -> JobResult {
        let QueuedScan { shard_id, service_id, reply_id, scan, .. } = self;
        let output: ReadOutput = Box::new(DequeuedScan(reply_id, rejection.map_or(Ok(scan), Err)));
        JobResult::Read { shard_id, service_id, reply_id: Some(reply_id), output: Some(output), permit: None }
    }
}

enum QueuedTask {
    Page(PageFunction),
    PermitRequest(JobResult),
}

pub(crate) enum BulkTask {
    Run(Job),
    /// Handle this result before the next task. The page that it starts goes first.
    GrantPermit(JobResult),
}

#[derive(Default)]
pub(crate) struct BulkReads {
    scans: VecDeque<QueuedScan>,
    /// The tasks that belong to no request. They alternate with `scans`.
    background_tasks: VecDeque<QueuedTask>,
    is_background_next: bool,
    /// The pages that have a permit, and may have a snapshot.
    permitted_pages: VecDeque<PageFunction>,
    /// Whether the latest task was [`BulkTask::GrantPermit`].
    is_permit_granted: bool,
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
        self.scans.len() + self.permitted_pages.len() >= MAX_QUEUED_COUNT
    }

    pub fn queue_scan(&mut self, scan: QueuedScan) {
        self.scans.push_back(scan);
    }

    /// For the read of a [`DequeuedScan`].
    pub fn queue_job(&mut self, job: RequestJob) {
        self.permitted_pages.push_back(Box::new(|engine| job.run_without_limit(engine)));
    }

    pub fn queue_permit_request(&mut self, result: JobResult) {
        self.background_tasks.push_back(QueuedTask::PermitRequest(result));
    }

    pub fn queue_background_job(&mut self, function: PageFunction) {
        match self.is_permit_granted {
            true => self.permitted_pages.push_back(function),
            false => self.background_tasks.push_back(QueuedTask::Page(function)),
        }
    }

    fn can_start_job(&self, now: MonotonicTime) -> bool {
        let max_count = if self.pause_ratio < 1.0 { MAX_RUNNING_COUNT } else { 1 };
        self.running_count < max_count && now >= self.paused_until
    }

    fn take_queued_task(&mut self) -> Option<QueuedTask> {
        if let Some(function) = self.permitted_pages.pop_front() {
            return Some(QueuedTask::Page(function));
        }
        let task = self.background_tasks.pop_front_if(|_| self.is_background_next || self.scans.is_empty());
        let scan = self.scans.pop_front_if(|_| task.is_none());
        self.is_background_next = scan.is_some() || self.is_background_next && task.is_none();
        task.or(scan.map(|scan| QueuedTask::PermitRequest(scan.build_result(None))))
    }

    /// Call in each round, until it returns `None`. A pause needs no timer, because a worker with a high load has frequent rounds.
    #[inline]
    pub fn take_next_task(&mut self, now: MonotonicTime) -> Option<BulkTask> {
        self.is_permit_granted = false;
        match self.can_start_job(now).then(|| self.take_queued_task())?? {
            QueuedTask::PermitRequest(result) => {
                self.is_permit_granted = true;
                Some(BulkTask::GrantPermit(result))
            }
            QueuedTask::Page(function) => {
                self.running_count += 1;
                Some(BulkTask::Run(Job::from_long_read(move |engine| {
                    Ok(JobResult::BulkRead { started_at: now, result: Box::new(function(engine)?) })
                })))
            }
        }
    }

    pub fn finish_job(&mut self, now: MonotonicTime, started_at: MonotonicTime) {
        self.running_count -= 1;
        self.paused_until = now + (now - started_at).mul_f64(self.pause_ratio).min(WorkClass::MAX_PAUSE);
    }

    pub fn take_expired_scan(&mut self, now: MonotonicTime) -> Option<QueuedScan> {
        self.scans.remove(self.scans.iter().position(|scan| scan.queue_deadline <= now)?)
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
