//! Runs one worker's short read jobs: on its own thread if the ring can supply their blocks, and else on the read pool.

use std::os::fd::AsFd;
use std::sync::Arc;

use zonemeta_node::{Input, Job};
use zonemeta_storage::{Engine, ReadRing};

use crate::host::Host;
use crate::threads::job_pool::JobPool;
use crate::threads::read_monitor::report_unfinished_read;

pub(crate) struct RequestReads {
    host: Arc<Host>,
    worker_index: usize,
    engine: Arc<dyn Engine>,
    pool: JobPool,
    ring: Option<ReadRing<Job>>,
    /// Empty between rounds.
    pool_jobs: Vec<Job>,
}

impl RequestReads {
    /// Call this on the worker's thread.
    pub fn new(host: Arc<Host>, worker_index: usize, engine: Arc<dyn Engine>, pool: JobPool) -> RequestReads {
        let ring = ReadRing::new(host.inboxes[worker_index].waker.as_fd())
            .inspect_err(
                |error| tracing::info!(%error, "io_uring is unavailable; uncached reads use threads"),
            )
            .ok();
        RequestReads { host, worker_index, engine, pool, ring, pool_jobs: Vec::new() }
    }

    pub fn queue_job(&mut self, job: Job, is_resumed: bool) {
        let pool_job = match &mut self.ring {
            Some(ring) => ring.queue_task(job, is_resumed).err(),
            None => Some(job),
        };
        self.pool_jobs.extend(pool_job);
    }

    pub fn submit_jobs(&mut self) {
        self.ring.iter_mut().for_each(ReadRing::submit_reads);
        self.pool.submit_jobs(self.worker_index, self.pool_jobs.drain(..));
    }

    /// Repeats the jobs whose blocks have arrived. Call [`RequestReads::submit_jobs`] afterwards.
    pub fn collect_completions(&mut self, inputs: &mut Vec<Input>) {
        let Some(ring) = &mut self.ring else { return };
        ring.collect_reads();
        // The time until a completion is collected would include the worker's round.
        if let Some(started_at) = ring.find_oldest_start() {
            report_unfinished_read(&self.host.process.scheduler, started_at);
        }
        while let Some(job) = self.ring.as_mut().and_then(ReadRing::take_finished_task) {
            match job.resume(&*self.engine) {
                Ok(completion) => inputs.push(Input::Completion(completion)),
                Err(job) => self.queue_job(job, true),
            }
        }
    }
}
