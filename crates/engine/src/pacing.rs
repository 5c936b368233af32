//! Runs the schedulers of the disk and the processor on real time.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use zonemeta_protocol::MonotonicTime;
use zonemeta_storage::{IoScheduler, WorkClass};

/// A quarter of a core that a worker saturates. The tenth of nice 10 does not keep up with that worker's writes.
const BACKGROUND_NICE_VALUE: i32 = 5;

/// The scheduler of one disk, for the threads that use the disk.
pub struct SharedScheduler {
    scheduler: Mutex<IoScheduler>,
    origin: Instant,
}

impl Default for SharedScheduler {
    fn default() -> SharedScheduler {
        SharedScheduler { scheduler: Mutex::default(), origin: Instant::now() }
    }
}

impl SharedScheduler {
    /// Calls `update` with the current time. `update` must not block.
    pub fn update_scheduler<T>(&self, update: impl FnOnce(&mut IoScheduler, MonotonicTime) -> T) -> T {
        let mut scheduler = self.scheduler.lock().expect("the scheduler does not panic");
        update(&mut scheduler, MonotonicTime::default() + self.origin.elapsed())
    }
}

thread_local! {
    /// The thread's scheduler, and its CPU time at the start of its current slice.
    static PACED_THREAD: RefCell<Option<(Arc<SharedScheduler>, Duration)>> = const { RefCell::new(None) };
}

fn read_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// Starts a slice of background work on the calling thread. A thread that never calls this is not paced.
pub fn start_slice(scheduler: &Arc<SharedScheduler>) {
    PACED_THREAD.set(Some((scheduler.clone(), read_thread_cpu_time())));
}

/// Charges the current slice to `class`, sleeps for its pause, and starts the next. The caller must hold no lock.
pub(crate) fn finish_slice(class: WorkClass, backlog: f64) {
    PACED_THREAD.with_borrow_mut(|thread| {
        let Some((scheduler, started_at)) = thread else { return };
        let cpu_time = read_thread_cpu_time();
        let slice = cpu_time - std::mem::replace(started_at, cpu_time);
        std::thread::sleep(
            scheduler.update_scheduler(|scheduler, now| {
                scheduler.processor.charge_slice(now, class, slice, backlog)
            }),
        );
    });
}

/// Runs `read` on a thread of the read pool, and then sleeps for its pause, so that flushes and merges can catch up.
pub fn pace_read<T>(scheduler: &SharedScheduler, write_pressure: f64, read: impl FnOnce() -> T) -> T {
    static CORE_COUNT: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    if write_pressure <= 0.0 {
        return read();
    }
    let started_at = read_thread_cpu_time();
    let output = read();
    let (cpu_time, core_count) = (read_thread_cpu_time() - started_at, *CORE_COUNT);
    std::thread::sleep(scheduler.update_scheduler(|scheduler, now| {
        scheduler.read_pool.charge_read(now, cpu_time, write_pressure, core_count)
    }));
    output
}

/// Gives the calling thread the CPU priority of background work.
pub fn lower_thread_priority() {
    // On Linux this affects only the calling thread. It fails only if the thread's priority is lower already.
    _ = rustix::process::setpriority_process(None, BACKGROUND_NICE_VALUE);
}

/// Migrates the calling thread, and then lets it use all cores of the process again.
pub fn move_to_next_core() -> std::io::Result<()> {
    let (process_mask, current_core) = (sched_getaffinity(Some(rustix::process::getpid()))?, sched_getcpu());
    let mut cores = (1..CpuSet::MAX_CPU).map(|offset| (current_core + offset) % CpuSet::MAX_CPU);
    let Some(next_core) = cores.find(|&core| process_mask.is_set(core)) else { return Ok(()) };
    let mut next_mask = CpuSet::new();
    next_mask.set(next_core);
    sched_setaffinity(None, &next_mask)?;
    Ok(sched_setaffinity(None, &process_mask)?)
}
