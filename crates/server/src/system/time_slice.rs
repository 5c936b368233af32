//! The scheduler time slices of the threads that share a core.
//!
//! Linux lets a running thread finish its slice of about 3 ms before a woken one runs, unless the woken thread
//! has a shorter slice. One log write wakes its thread three times, so on a busy core a sync would take several
//! slices. A shorter slice needs no privilege and does not change the thread's share of the core.

use std::time::Duration;

pub(crate) const LOG_TIME_SLICE: Duration = Duration::from_micros(200);
/// Shorter than that of flushes and compactions, which keep the default.
pub(crate) const WORKER_TIME_SLICE: Duration = Duration::from_millis(1);

/// Applies to the calling thread. It has no effect before Linux 6.12, or under a non-default policy.
pub(crate) fn set_time_slice(time_slice: Duration) {
    // SAFETY: `sched_attr` holds only integers, and the kernel accesses at most `size_bytes` of it.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let size_bytes = size_of::<libc::sched_attr>();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_bytes, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = time_slice.as_nanos() as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
