//! The threads that flush, merge, scrub and warm the page cache, paced by the I/O scheduler.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use zonemeta_protocol::MonotonicTime;
use zonemeta_storage::{IoScheduler, StorageResult, WorkClass, WriteClass};

use crate::compaction::compute_merge_backlog;
use crate::pacing::{finish_slice, move_to_next_core, start_slice};
use crate::store::Store;
use crate::{SharedScheduler, lower_thread_priority};

/// Idle threads look for work this often. Readers do not report when they release a table.
pub const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The workers of a node ask for a flush within a few milliseconds, and should share it.
pub const FLUSH_DELAY: Duration = Duration::from_millis(10);
/// A buffer is flushed early only once no flush has ended for this long.
const TOMBSTONE_FLUSH_INTERVAL: Duration = Duration::from_secs(2);

/// From the start of the process to that of the first scrub pass, and the least time between the starts of two.
const FIRST_SCRUB_DELAY: Duration = Duration::from_secs(10);
const SCRUB_INTERVAL: Duration = Duration::from_secs(3600);
const RECHECK_INTERVAL: Duration = Duration::from_secs(3);
/// Rechecks take at most this fraction of the time, because a device may take seconds for each bad sector.
const RECHECK_TIME_DIVISOR: u32 = 10;

/// Dropping it abandons the work in progress, as a crash does.
pub struct BackgroundThreads {
    store: Arc<Store>,
    handles: Vec<JoinHandle<()>>,
}

impl BackgroundThreads {
    pub fn start(
        store: &Arc<Store>,
        scheduler: &Arc<SharedScheduler>,
        merge_thread_count: usize,
    ) -> io::Result<Self> {
        let mut threads = BackgroundThreads { store: store.clone(), handles: Vec::new() };
        let mut start_thread = |name: String, class, work| {
            let thread = BackgroundThread { store: store.clone(), scheduler: scheduler.clone(), class };
            let result = std::thread::Builder::new().name(name).spawn(move || thread.run(work));
            result.map(|handle| threads.handles.push(handle))
        };
        start_thread("flush".into(), WriteClass::Flush, BackgroundThread::run_until_failure)?;
        start_thread("scrub".into(), WriteClass::Scrub, BackgroundThread::scrub_until_failure)?;
        start_thread("recheck".into(), WriteClass::Scrub, BackgroundThread::recheck_until_failure)?;
        store.coordinator.is_warming_cache.store(store.get_layout().get_size_bytes() > 0, Ordering::Relaxed);
        start_thread("warm-cache".into(), WriteClass::Scrub, BackgroundThread::warm_page_cache)?;
        for index in 0..merge_thread_count.max(1) {
            start_thread(
                format!("merge-{index}"),
                WriteClass::Compaction,
                BackgroundThread::run_until_failure,
            )?;
        }
        Ok(threads)
    }
}

impl Drop for BackgroundThreads {
    fn drop(&mut self) {
        self.store.coordinator.record_failure(&io::Error::other("the engine is closed").into());
        self.handles.drain(..).for_each(|handle| _ = handle.join());
    }
}

struct BackgroundThread {
    store: Arc<Store>,
    scheduler: Arc<SharedScheduler>,
    class: WriteClass,
}

impl BackgroundThread {
    fn run(&self, work: fn(&BackgroundThread) -> StorageResult<()>) {
        // Beside pinned workers, a quarter of one core per thread does not keep up with the writes of all of them.
        if self.class == WriteClass::Scrub || !self.store.options.rotates_cores {
            lower_thread_priority();
        }
        let _cache = zonemeta_memory::ThreadCache::enable_large_blocks();
        start_slice(&self.scheduler);
        if catch_unwind(AssertUnwindSafe(|| work(self))).is_err() {
            self.store.coordinator.record_failure(&io::Error::other("a background thread panicked").into());
        }
    }

    fn run_until_failure(&self) -> StorageResult<()> {
        let mut worked_at = Instant::now();
        loop {
            let event_count = self.store.coordinator.get_event_count();
            let pace = &mut |size_bytes| self.wait_for_budget(size_bytes);
            let has_worked = match self.class {
                WriteClass::Flush => {
                    if worked_at.elapsed() > TOMBSTONE_FLUSH_INTERVAL {
                        self.store
                            .request_early_flush()
                            .inspect_err(|error| self.store.coordinator.record_failure(error))?;
                    }
                    self.store.coordinator.check_failure()?;
                    self.store.is_flush_due() && {
                        std::thread::sleep(FLUSH_DELAY);
                        let has_flushed = self.store.run_flush(pace)?;
                        self.scheduler.update_scheduler(|scheduler, _| scheduler.finish_flush());
                        has_flushed
                    }
                }
                _ => self.store.run_merge(pace)?,
            };
            if has_worked {
                worked_at = Instant::now();
            } else {
                self.store.coordinator.wait_for_event(event_count, POLL_INTERVAL);
            }
        }
    }

    fn scrub_until_failure(&self) -> StorageResult<()> {
        let (store, mut pass_at) = (&self.store, Instant::now() + FIRST_SCRUB_DELAY);
        let scrub_chunk = || store.run_scrub(&mut |size_bytes| self.wait_for_budget(size_bytes));
        loop {
            self.sleep_until(pass_at)?;
            pass_at = Instant::now() + SCRUB_INTERVAL;
            while store.coordinator.run_unless_failed(scrub_chunk)? {
                self.sleep_until(Instant::now() + store.compute_scrub_delay())?;
            }
        }
    }

    fn recheck_until_failure(&self) -> StorageResult<()> {
        loop {
            let started_at = Instant::now();
            self.store.coordinator.run_unless_failed(|| self.store.recheck_damage())?;
            self.sleep_until(started_at + RECHECK_INTERVAL + started_at.elapsed() * RECHECK_TIME_DIVISOR)?;
        }
    }

    fn warm_page_cache(&self) -> StorageResult<()> {
        self.store.warm_page_cache(&mut |size_bytes| {
            self.wait_for_grant(|scheduler, now| scheduler.request_read(now, size_bytes as u64))
        })?;
        self.store.coordinator.is_warming_cache.store(false, Ordering::Relaxed);
        Ok(())
    }

    /// Fails as soon as background work has failed.
    fn sleep_until(&self, deadline: Instant) -> StorageResult<()> {
        while let Some(timeout) = deadline.checked_duration_since(Instant::now()) {
            let event_count = self.store.coordinator.get_event_count();
            self.store.coordinator.check_failure()?;
            self.store.coordinator.wait_for_event(event_count, timeout);
        }
        Ok(())
    }

    /// A chunk takes well under a millisecond of CPU, and a merge leaves the core after each. A flush that
    /// did so would not keep up with the writes of a worker that saturates the core.
    fn wait_for_budget(&self, size_bytes: usize) -> StorageResult<()> {
        if self.store.options.rotates_cores {
            // After a failure, one worker loses more time than the others.
            _ = move_to_next_core();
        }
        // Beside saturated workers, a merge that yields gets a sixth of a core, which a slow machine's writes exceed.
        let is_behind = self.store.options.rotates_cores && self.store.compute_write_pressure() > 0.0;
        if self.class != WriteClass::Flush && !is_behind {
            let backlog = match self.class {
                WriteClass::Compaction => {
                    let backlog = compute_merge_backlog(&self.store.get_layout());
                    self.scheduler
                        .update_scheduler(|scheduler, _| scheduler.record_merge_backlog(backlog > 0.0));
                    backlog
                }
                _ => 0.0,
            };
            finish_slice(WorkClass::Merge, backlog);
            std::thread::yield_now();
        }
        if size_bytes == 0 {
            return self.store.coordinator.check_failure();
        }
        self.wait_for_grant(|scheduler, now| scheduler.request_write(now, self.class, size_bytes as u64))
    }

    fn wait_for_grant(
        &self,
        request: impl Fn(&mut IoScheduler, MonotonicTime) -> Result<(), Duration>,
    ) -> StorageResult<()> {
        loop {
            self.store.coordinator.check_failure()?;
            match self.scheduler.update_scheduler(&request) {
                Ok(()) => return Ok(()),
                Err(delay) => std::thread::sleep(delay),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_storage::memory::MemoryFileSystem;
    use zonemeta_storage::{Engine, WriteBatchBuilder};

    use super::*;
    use crate::{EngineOptions, TieredEngine};

    /// A buffered deletion makes the idle thread measure the free space. No merge thread runs, which would do so too.
    #[test]
    fn record_failure_when_the_idle_flush_thread_cannot_measure_the_free_space() {
        let (fs, options) = (MemoryFileSystem::new(0), EngineOptions::create_for_tests(1));
        let engine = TieredEngine::open(Arc::new(fs.clone()), "/engine".as_ref(), options).unwrap();
        let mut builder = WriteBatchBuilder::default();
        builder.delete_range(b"a", b"b");
        engine.write(&[builder.take_batch()]).unwrap();
        fs.fail_after(Some(0));
        let (store, scheduler) = (engine.store.clone(), Arc::default());
        assert!(BackgroundThread { store, scheduler, class: WriteClass::Flush }.run_until_failure().is_err());
        assert!(
            engine.get_write_pressure().is_err(),
            "the flush thread has ended without a recorded failure"
        );
    }
}
