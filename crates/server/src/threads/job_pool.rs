//! Threads for the jobs that may block on the disk.

use std::sync::Arc;

use zonemeta_node::{Input, Job};
use zonemeta_storage::{Engine, RingTask};

use crate::host::Host;
use crate::lifecycle::process::spawn_thread;
use crate::threads::read_monitor::ReadMonitor;
use crate::threads::work_queue::WorkQueue;

/// The jobs of a batch share one wakeup in each direction, and run one after another. Their first reads start
/// together, but a slow job delays the answers of all.
const MAX_BATCH_JOB_COUNT: usize = 32;

/// The queue needs no bound of its own, because each worker bounds its outstanding jobs.
#[derive(Clone)]
pub(crate) struct JobPool(Arc<WorkQueue<(usize, Vec<Job>)>>);

impl JobPool {
    pub fn start(
        is_foreground: bool,
        thread_count: usize,
        host: &Arc<Host>,
        engine: &Arc<dyn Engine>,
    ) -> anyhow::Result<JobPool> {
        let pool = JobPool(Arc::new(WorkQueue::new()));
        let name = if is_foreground { "read" } else { "background" };
        for thread_index in 0..thread_count {
            let (queue, host, engine) = (pool.0.clone(), host.clone(), engine.clone());
            spawn_thread(format!("{name}-{thread_index}"), move || {
                if !is_foreground {
                    zonemeta_engine::lower_thread_priority();
                }
                // The read pool has many threads, whose caches would add up.
                let _cache = (!is_foreground).then(zonemeta_memory::ThreadCache::enable_large_blocks);
                let mut monitor = ReadMonitor::default();
                loop {
                    let (worker_index, jobs) = queue.take_item();
                    if is_foreground {
                        jobs.iter().for_each(|job| job.get_block_reads().prefetch_pending_reads());
                    } else {
                        zonemeta_engine::start_slice(&host.process.scheduler);
                    }
                    // The workers handle a failure of the engine.
                    let (scheduler, write_pressure) =
                        (&host.process.scheduler, engine.get_write_pressure().unwrap_or(0.0));
                    let run_job = |job: Job| match is_foreground {
                        true => zonemeta_engine::pace_read(scheduler, write_pressure, || {
                            monitor.time_read(scheduler, || job.run(&*engine))
                        }),
                        false => job.run(&*engine),
                    };
                    let completions: Vec<_> = jobs.into_iter().map(run_job).map(Input::Completion).collect();
                    host.inboxes[worker_index].push_completions(completions);
                }
            })?;
        }
        Ok(pool)
    }

    pub fn submit_jobs(&self, worker_index: usize, jobs: impl IntoIterator<Item = Job>) {
        let mut jobs = jobs.into_iter().peekable();
        while jobs.peek().is_some() {
            let batch = jobs.by_ref().take(MAX_BATCH_JOB_COUNT).collect();
            self.0.push_item((worker_index, batch));
        }
    }
}
