//! Schedules the reads that have exceeded the work limit of [`crate::read_job`], on part of the read pool, and starts
//! those of [`crate::bulk_reads`].

use std::collections::VecDeque;

use zonemeta_protocol::{Flow, Rejection};
use zonemeta_storage::{RowReader, StorageResult};

use super::Worker;
use crate::admission::AdmissionLimit;
use crate::bulk_reads::BulkTask;
use crate::effect::JobResult;
use crate::read_job::RequestJob;
use crate::{Effect, Job};

/// Half of a worker's read threads. A bucket leaves one of them to the others, and so does a flow within its bucket.
const MAX_RUNNING_COUNT: usize = 4;
const MAX_RUNNING_COUNT_PER_BUCKET: usize = MAX_RUNNING_COUNT - 1;
const MAX_RUNNING_COUNT_PER_FLOW: usize = MAX_RUNNING_COUNT_PER_BUCKET - 1;
/// The budgets of admission bound the total, and these reads must not exhaust them for their flow.
const MAX_QUEUED_COUNT_PER_FLOW: usize = 32;
const QUEUE_REJECTION: Rejection = Rejection::Overloaded { retry_after_ms: 100 };

#[derive(Default)]
pub(super) struct LongReads {
    queue: VecDeque<RequestJob>,
    running_flows: Vec<Flow>,
}

impl LongReads {
    /// Takes the oldest job that may start, of the buckets with the fewest running ones.
    fn take_next_job(&mut self) -> Option<RequestJob> {
        let running = &self.running_flows;
        let candidates = self.queue.iter().enumerate().filter_map(|(index, job)| {
            let bucket_count = running.iter().filter(|flow| flow.bucket_id == job.flow.bucket_id).count();
            (running.len() < MAX_RUNNING_COUNT
                && bucket_count < MAX_RUNNING_COUNT_PER_BUCKET
                && running.iter().filter(|&&flow| flow == job.flow).count() < MAX_RUNNING_COUNT_PER_FLOW)
                .then_some((bucket_count, index))
        });
        let job = self.queue.remove(candidates.min()?.1)?;
        self.running_flows.push(job.flow);
        Some(job)
    }
}

impl Worker {
    pub(super) fn queue_long_read(&mut self, job: RequestJob) -> StorageResult<()> {
        let queue = &mut self.long_reads.queue;
        if queue.iter().filter(|queued| queued.flow == job.flow).count() >= MAX_QUEUED_COUNT_PER_FLOW {
            return self.reject_long_read(job);
        }
        queue.push_back(job);
        self.start_long_reads();
        Ok(())
    }

    pub(super) fn finish_long_read(&mut self, flow: Flow) {
        let running = &mut self.long_reads.running_flows;
        running.swap_remove(running.iter().position(|&other| other == flow).expect("a read finishes once"));
        self.start_long_reads();
    }

    pub(super) fn start_bulk_reads(&mut self) -> StorageResult<()> {
        while let Some(task) = self.effect_buffer.bulk_reads.take_next_task(self.context.now.monotonic) {
            match task {
                BulkTask::Run(job) => self.effect_buffer.effects.push(Effect::Run(job)),
                BulkTask::GrantPermit(result) => self.handle_job_result(result)?,
            }
        }
        Ok(())
    }

    /// Call at each tick. It also rejects the reads whose wait keeps flushed write buffers in memory.
    pub(super) fn reject_expired_long_reads(&mut self) -> StorageResult<()> {
        while let Some(scan) = self.effect_buffer.bulk_reads.take_expired_scan(self.context.now.monotonic) {
            self.effect_buffer.rejection_counts[AdmissionLimit::ReadJobs as usize] += 1;
            self.handle_job_result(scan.build_result(Some(QUEUE_REJECTION)))?;
        }
        let (now, jobs) = (self.context.now.monotonic, std::mem::take(&mut self.long_reads.queue));
        let (queue, expired_jobs) = jobs.into_iter().partition(|job| {
            now < job.queue_deadline && !job.read.snapshot.as_deref().is_some_and(RowReader::is_stale)
        });
        self.long_reads.queue = queue;
        expired_jobs.into_iter().try_for_each(|job| self.reject_long_read(job))
    }

    fn reject_long_read(&mut self, job: RequestJob) -> StorageResult<()> {
        self.effect_buffer.rejection_counts[AdmissionLimit::ReadJobs as usize] += 1;
        self.handle_job_result(job.reject_read(QUEUE_REJECTION))
    }

    fn start_long_reads(&mut self) {
        while let Some(job) = self.long_reads.take_next_job() {
            self.effect_buffer.effects.push(Effect::Run(Job::from_long_read(move |engine| {
                Ok(JobResult::LongRead(job.flow, Box::new(job.run_without_limit(engine)?)))
            })));
        }
    }
}
