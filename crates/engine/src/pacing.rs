//! Runs the I/O scheduler on real time, and makes RocksDB's background threads wait for it.

use std::ffi::c_void;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use librocksdb_sys::rocksdb_env_t;
use rocksdb::Env;
use zonemeta_protocol::MonotonicTime;
use zonemeta_storage::{IoScheduler, WriteClass};

/// Background writes reach the device in chunks of this size, so that a log sync never queues behind more.
pub const CHUNK_BYTES: usize = 256 << 10;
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

unsafe extern "C" {
    fn zonemeta_create_paced_environment(
        context: *const c_void,
        release_context: unsafe extern "C" fn(*const c_void),
        wait_for_budget: unsafe extern "C" fn(*const c_void, bool, usize),
        chunk_bytes: usize,
    ) -> *mut rocksdb_env_t;
}

pub fn create_paced_environment(scheduler: Arc<SharedScheduler>) -> Env {
    let context = Arc::into_raw(scheduler).cast();
    // SAFETY: The new environment has no other owner. It releases `context` once, after its last other use.
    unsafe {
        Env::from_raw(zonemeta_create_paced_environment(
            context,
            release_context,
            wait_for_budget,
            CHUNK_BYTES,
        ))
    }
}

unsafe extern "C" fn release_context(context: *const c_void) {
    // SAFETY: `context` is the reference that `create_paced_environment` leaked.
    drop(unsafe { Arc::from_raw(context.cast::<SharedScheduler>()) });
}

unsafe extern "C" fn wait_for_budget(context: *const c_void, is_flush: bool, size_bytes: usize) {
    // SAFETY: The calling file keeps `context` from being released.
    let shared = unsafe { &*context.cast::<SharedScheduler>() };
    lower_thread_priority();
    let class = if is_flush { WriteClass::Flush } else { WriteClass::Compaction };
    while let Err(delay) =
        shared.update_scheduler(|scheduler, now| scheduler.request_write(now, class, size_bytes as u64))
    {
        std::thread::sleep(delay);
    }
}
