//! Shares the processor among requests, merges, repair and bulk work. It reads no clock.
//!
//! Requests and flushes never wait. Any other work runs in short slices, and pauses after each for a multiple of the
//! slice. The multiple rises with the workers' load, until only the guaranteed share of the class is left.
//! docs/design/flow-control.md lists the shares, and journal/latency-tail.md has the measurements.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

/// The time that a slice has waited for the core or the disk counts toward its pause, up to this much.
const MAX_CREDIT: Duration = Duration::from_millis(30);
/// Covers the interval between two reports of each worker.
const PRIORITY_RETENTION: Duration = Duration::from_millis(250);

/// The highest among the snapshots that a worker sends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum SnapshotPriority {
    #[default]
    None,
    /// The receiver has just returned, and no commit waits for it.
    Low,
    Normal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkClass {
    /// Also the scrubber.
    Merge,
    /// The reads of snapshots.
    Repair,
    /// Replaces `Repair` while all snapshots have [`SnapshotPriority::Low`], and counts toward the share of merges. The
    /// senders still lead the receiver's shards, and gain processor time with each snapshot that ends.
    LowPriorityRepair,
    /// The pages of bulk jobs. Each worker paces its own, because they run on the threads of requests.
    Bulk,
}

impl WorkClass {
    /// Bounds the wait of other work on the same thread, and the effect of a load that has ended.
    pub const MAX_PAUSE: Duration = Duration::from_millis(250);

    /// Returns the fraction of each worker's core that the class gets at any load, unless it is behind.
    fn get_min_share(self) -> f64 {
        match self {
            WorkClass::Repair => 0.08,
            WorkClass::LowPriorityRepair => 0.025,
            WorkClass::Merge | WorkClass::Bulk => 0.05,
        }
    }

    /// Returns the highest load without a pause, and the lowest with only the guaranteed share.
    fn get_load_limits(self) -> (f64, f64) {
        match self {
            WorkClass::Repair => (0.7, 0.9),
            WorkClass::Merge | WorkClass::LowPriorityRepair => (0.75, 0.95),
            WorkClass::Bulk => (0.4, 0.85),
        }
    }

    /// Returns the pause per unit of work. `backlog` raises the guaranteed share, to a whole core at 1.
    pub fn compute_pause_ratio(self, load: f64, backlog: f64, core_count: usize) -> f64 {
        let (low_load, high_load) = self.get_load_limits();
        let excess = ((load - low_load) / (high_load - low_load)).clamp(0.0, 1.0);
        // Each step of the backlog multiplies the share by the same factor, so a small one costs requests little.
        let share = self.get_min_share().powf(1.0 - backlog.clamp(0.0, 1.0)) * core_count as f64;
        (1.0 / share - 1.0).max(0.0) * excess * excess
    }
}

/// Paces the background threads of a node. All threads of a class divide its share.
#[derive(Default)]
pub struct ProcessorScheduler {
    /// Of the busiest worker.
    load: f64,
    worker_count: usize,
    /// That of the latest slice of a merge.
    merge_backlog: f64,
    /// By [`SnapshotPriority`].
    priority_active_until: [MonotonicTime; 3],
    /// By class.
    paused_until: [MonotonicTime; 4],
}

impl ProcessorScheduler {
    pub fn record_load(&mut self, load: f64, worker_count: usize) {
        (self.load, self.worker_count) = (load, worker_count);
    }

    pub(super) fn record_snapshot_priority(&mut self, now: MonotonicTime, priority: SnapshotPriority) {
        self.priority_active_until[priority as usize] = now + PRIORITY_RETENTION;
    }

    fn has_low_snapshot_priority(&self, now: MonotonicTime) -> bool {
        let is_active = |priority| now < self.priority_active_until[priority as usize];
        is_active(SnapshotPriority::Low) && !is_active(SnapshotPriority::Normal)
    }

    /// Returns the pause after a slice that has taken `cpu_time`. See [`WorkClass::compute_pause_ratio`] for `backlog`.
    pub fn charge_slice(
        &mut self,
        now: MonotonicTime,
        mut class: WorkClass,
        cpu_time: Duration,
        backlog: f64,
    ) -> Duration {
        match class {
            WorkClass::Merge => self.merge_backlog = backlog,
            WorkClass::Repair if self.has_low_snapshot_priority(now) => {
                self.charge_slice(now, WorkClass::Merge, cpu_time, self.merge_backlog);
                class = WorkClass::LowPriorityRepair;
            }
            _ => {}
        }
        let ratio = class.compute_pause_ratio(self.load, backlog, self.worker_count.max(1));
        let paused_until = &mut self.paused_until[class as usize];
        if ratio == 0.0 {
            return Duration::ZERO;
        }
        let earliest = MonotonicTime(now.0.saturating_sub(MAX_CREDIT.as_nanos() as u64));
        *paused_until =
            (earliest.max(*paused_until) + cpu_time.mul_f64(1.0 + ratio)).min(now + WorkClass::MAX_PAUSE);
        now.max(*paused_until) - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the percentage of one core that `thread_count` threads get in slices of 1 ms.
    fn measure_share(class: WorkClass, load: f64, backlog: f64, thread_count: usize) -> u64 {
        let (mut scheduler, slice) = (ProcessorScheduler::default(), Duration::from_millis(1));
        scheduler.record_load(load, 1);
        let (mut resume_times, mut slice_count) = (vec![MonotonicTime::default(); thread_count], 0);
        while let Some(time) = resume_times.iter_mut().min().filter(|time| time.0 < 10_000_000_000) {
            *time = *time + slice + scheduler.charge_slice(*time + slice, class, slice, backlog);
            slice_count += 1;
        }
        (slice_count + 50) / 100
    }

    #[test]
    fn leave_only_the_guaranteed_share_to_all_threads_of_a_class_at_a_high_load() {
        for thread_count in [1, 4] {
            let shares = [WorkClass::Merge, WorkClass::Repair]
                .map(|class| measure_share(class, 1.0, 0.0, thread_count));
            assert_eq!(shares, [5, 8], "thread_count={thread_count}");
        }
        assert_eq!(measure_share(WorkClass::Repair, 0.7, 0.0, 4), 400);
    }

    #[test]
    fn raise_the_share_of_merges_with_their_backlog() {
        let shares = [0.0, 0.25, 0.5, 1.0].map(|backlog| measure_share(WorkClass::Merge, 1.0, backlog, 1));
        assert_eq!(shares, [5, 11, 22, 100]);
    }

    #[test]
    fn take_the_share_of_low_priority_snapshots_from_merges() {
        use SnapshotPriority::{Low, Normal};
        for (priorities, expected_permilles) in [([Low, Low], [25, 25]), ([Normal, Low], [50, 80])] {
            let (mut scheduler, slice) = (ProcessorScheduler::default(), Duration::from_millis(1));
            scheduler.record_load(1.0, 1);
            let mut threads = [WorkClass::Merge, WorkClass::Repair].map(|class| (MonotonicTime(0), class, 0));
            while let Some((time, class, slice_count)) =
                threads.iter_mut().min_by_key(|thread| thread.0).filter(|thread| thread.0.0 < 100_000_000_000)
            {
                priorities.iter().for_each(|&priority| scheduler.record_snapshot_priority(*time, priority));
                *time = *time + slice + scheduler.charge_slice(*time + slice, *class, slice, 0.0);
                *slice_count += 1;
            }
            let permilles = threads.map(|(.., slice_count)| (slice_count + 50) / 100);
            assert_eq!(permilles, expected_permilles, "priorities={priorities:?}");
        }
    }
}
