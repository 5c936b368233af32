//! Gives each worker a core of its own.
//!
//! The kernel wakes a worker on whichever core is idle for the moment, so unpinned workers displace each other, and wait
//! a fifth of the time while a fifth of the cores' time is unused. journal/multi-core.md has the measurements.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Returns each worker's core, if the calling thread may use exactly `worker_count` cores and that is several. With
/// more cores, other processes probably share them, and the kernel must be free to avoid those.
pub(crate) fn find_worker_cores(worker_count: usize) -> Option<Vec<usize>> {
    let mask = sched_getaffinity(None).ok()?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| mask.is_set(core)).collect();
    (worker_count > 1 && cores.len() == worker_count).then_some(cores)
}

/// Applies to the calling thread.
pub(crate) fn pin_thread(core_index: usize) {
    let mut mask = CpuSet::new();
    mask.set(core_index);
    if let Err(error) = sched_setaffinity(None, &mask) {
        tracing::warn!("cannot pin a worker to core {core_index}: {error}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pin_workers_only_if_there_is_one_per_core() {
        let core_count = sched_getaffinity(None).unwrap().count() as usize;
        assert_eq!([core_count - 1, core_count + 1].map(find_worker_cores), [None, None]);
        let cores = find_worker_cores(core_count);
        assert_eq!(cores.as_ref().map(Vec::len), Some(core_count).filter(|&count| count > 1));
    }
}
