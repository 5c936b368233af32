//! Runs the I/O scheduler on real time.

use std::sync::Mutex;
use std::time::Instant;

use zonemeta_protocol::MonotonicTime;
use zonemeta_storage::IoScheduler;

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

/// Gives the calling thread the CPU priority of background work.
pub fn lower_thread_priority() {
    // On Linux this affects only the calling thread. It fails only if the thread's priority is lower already.
    _ = rustix::process::setpriority_process(None, BACKGROUND_NICE_VALUE);
}
