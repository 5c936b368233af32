//! Tells the I/O scheduler how long requests wait for reads that miss every cache.

use std::mem::MaybeUninit;
use std::time::{Duration, Instant};

use zonemeta_engine::SharedScheduler;

/// A faster read cannot lower the budget, so it is not worth a system call.
const MIN_REPORTED_LATENCY: Duration = Duration::from_millis(1);

/// Belongs to one thread.
#[derive(Default)]
pub(crate) struct ReadMonitor {
    input_block_count: libc::c_long,
}

impl ReadMonitor {
    /// Runs `read`. Its latency counts only if the thread has read from the device since its previous slow read,
    /// because a read from the page cache is slow when the core is saturated.
    pub fn time_read<T>(&mut self, scheduler: &SharedScheduler, read: impl FnOnce() -> T) -> T {
        let started_at = Instant::now();
        let output = read();
        let latency = started_at.elapsed();
        if latency >= MIN_REPORTED_LATENCY {
            let block_count = count_input_blocks();
            if std::mem::replace(&mut self.input_block_count, block_count) != block_count {
                scheduler.update_scheduler(|scheduler, now| scheduler.record_read(now, latency));
            }
        }
        output
    }
}

/// Reports a read that has been on the device since `started_at`.
pub(crate) fn report_unfinished_read(scheduler: &SharedScheduler, started_at: Instant) {
    let latency = started_at.elapsed();
    if latency >= MIN_REPORTED_LATENCY {
        scheduler.update_scheduler(|scheduler, now| scheduler.record_read(now, latency));
    }
}

/// Returns how many blocks the calling thread has read from devices.
fn count_input_blocks() -> libc::c_long {
    let mut usage = MaybeUninit::<libc::rusage>::zeroed();
    // SAFETY: The pointer is valid for a write, and zeros are a valid `rusage` if the call fails.
    unsafe {
        libc::getrusage(libc::RUSAGE_THREAD, usage.as_mut_ptr());
        usage.assume_init().ru_inblock
    }
}
