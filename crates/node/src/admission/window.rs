//! A budget whose limit follows the delay of the work that holds it, like a congestion window.
//!
//! A saturated disk, a disk with slow syncs, a distant follower and a stall all show a long delay, but only the first
//! gains from a lower limit. The caller therefore reports only the part of a delay that a queue can explain, and
//! the limit falls below the load only if that lasts for two round trips, or if the load is already at the limit.

use std::ops::RangeInclusive;
use std::time::Duration;

use zonemeta_protocol::{Flow, MonotonicTime};

use super::budget::Budget;

/// Every bucket may exceed its share by one request, so with more buckets the limit would have no effect.
const MAX_LIGHT_BUCKET_COUNT: usize = 256;

/// The start of one timed piece of work.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    pub started_at: MonotonicTime,
    total: usize,
}

pub(crate) struct Window {
    pub budget: Budget,
    limit: usize,
    limits: RangeInclusive<usize>,
    target_delay: Duration,
    /// The shortest delay since the last adjustment, with the budget's total when its work started.
    shortest: Option<(Duration, usize)>,
    /// The highest total at the start of a sample since the last adjustment.
    peak_total: usize,
    /// Whether the last adjustment saw a delay above the target.
    is_delayed: bool,
    /// Work that started earlier does not reflect the current limit.
    changed_at: MonotonicTime,
}

impl Window {
    pub fn new(limits: RangeInclusive<usize>, target_delay: Duration) -> Window {
        Window {
            budget: Budget::default(),
            limit: *limits.end(),
            limits,
            target_delay,
            shortest: None,
            peak_total: 0,
            is_delayed: false,
            changed_at: MonotonicTime::default(),
        }
    }

    /// After a decrease the total is far above the limit. A bucket within its share need not wait for it to fall.
    pub fn has_capacity(&self, flow: Flow) -> bool {
        self.budget.has_capacity(flow, self.limit)
            || (self.budget.get_total() < 2 * self.limits.end()
                && self.budget.is_light_bucket(flow, self.limit, MAX_LIGHT_BUCKET_COUNT))
    }

    pub fn start_sample(&mut self, now: MonotonicTime) -> Sample {
        self.peak_total = self.peak_total.max(self.budget.get_total());
        Sample { started_at: now, total: self.budget.get_total() }
    }

    pub fn finish_sample(&mut self, Sample { started_at, total }: Sample, delay: Duration) {
        if started_at >= self.changed_at && self.shortest.is_none_or(|(shortest, _)| delay < shortest) {
            self.shortest = Some((delay, total));
        }
    }

    pub fn adjust_limit(&mut self, now: MonotonicTime) {
        let Some((delay, total)) = self.shortest.take() else { return };
        let peak_total = std::mem::take(&mut self.peak_total).max(self.budget.get_total());
        let peak_with_headroom = peak_total + peak_total / 4;
        let was_congested = std::mem::replace(&mut self.is_delayed, delay > self.target_delay)
            || peak_with_headroom > self.limit;
        let limit = if delay <= self.target_delay / 4 {
            2 * self.limit
        } else if delay <= self.target_delay {
            // An unused limit is no evidence that the disk allows it.
            peak_with_headroom.clamp(self.limit, self.limit + self.limit / 8)
        } else if !was_congested {
            // This stops a queue from growing, and leaves headroom once a stall has ended.
            peak_with_headroom
        } else {
            // By Little's law, the delay of a saturated disk is proportional to the total.
            (self.limit.min(total) as f64 * self.target_delay.div_duration_f64(delay).min(0.8)) as usize
        };
        let limit = limit.clamp(*self.limits.start(), *self.limits.end());
        if std::mem::replace(&mut self.limit, limit) != limit || self.is_delayed {
            self.changed_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::admission::budget::Charge;
    use crate::admission::tests::{build_flow, convert_ms};

    /// A disk that serves its jobs in order.
    struct Disk {
        window: Window,
        jobs: VecDeque<Sample>,
        time_ms: u64,
        /// No job completes in this range of `time_ms`.
        stall_ms: std::ops::Range<u64>,
    }

    impl Disk {
        fn new() -> Disk {
            let window = Window::new(64..=8192, Duration::from_millis(50));
            Disk { window, jobs: VecDeque::new(), time_ms: 0, stall_ms: 0..0 }
        }

        /// Runs for 5 s. Returns the jobs completed in the last 3 s, and their longest delay in milliseconds.
        fn run_phase(&mut self, offered_per_ms: usize, served_per_ms: usize, base_ms: u64) -> (usize, u128) {
            let (charge, mut completed_count, mut max_delay_ms) =
                (Charge { flow: build_flow(1, 1), amount: 1 }, 0, 0);
            for elapsed_ms in 0..5000 {
                self.time_ms += 1;
                let now = convert_ms(self.time_ms);
                for _ in 0..if self.stall_ms.contains(&self.time_ms) { 0 } else { served_per_ms } {
                    let is_done = |job: &mut Sample| now - job.started_at >= Duration::from_millis(base_ms);
                    let Some(job) = self.jobs.pop_front_if(is_done) else { break };
                    self.window.budget.release_charge(charge);
                    self.window.finish_sample(job, now - job.started_at - Duration::from_millis(base_ms));
                    if elapsed_ms >= 2000 {
                        completed_count += 1;
                        max_delay_ms = max_delay_ms.max((now - job.started_at).as_millis());
                    }
                }
                for _ in 0..offered_per_ms {
                    if self.window.has_capacity(charge.flow) {
                        self.window.budget.add_charge(charge);
                        self.jobs.push_back(self.window.start_sample(now));
                    }
                }
                if elapsed_ms % 50 == 0 {
                    self.window.adjust_limit(now);
                }
            }
            (completed_count, max_delay_ms)
        }
    }

    #[test]
    fn keep_a_saturated_disk_busy_with_a_short_queue() {
        let mut disk = Disk::new();
        for served_per_ms in [2, 40, 6] {
            let (completed_count, max_delay_ms) = disk.run_phase(3 * served_per_ms, served_per_ms, 1);
            assert_eq!(completed_count, 3000 * served_per_ms);
            assert!(max_delay_ms < 150, "served_per_ms={served_per_ms} max_delay_ms={max_delay_ms}");
        }
    }

    #[test]
    fn reject_nothing_after_one_stall() {
        for end_ms in (3200..3250).step_by(10) {
            let mut disk = Disk { stall_ms: 3000..end_ms, ..Disk::new() };
            assert_eq!(disk.run_phase(10, 40, 70).0, 30_000, "end_ms={end_ms}");
        }
    }

    #[test]
    fn admit_all_load_of_a_slow_disk_and_forget_its_delay_afterwards() {
        let mut disk = Disk::new();
        assert_eq!(disk.run_phase(10, 40, 1), (30_000, 1));
        assert_eq!(disk.run_phase(10, 40, 300), (30_000, 300));
        assert_eq!(disk.run_phase(10, 40, 1), (30_000, 1));
        assert!(disk.run_phase(30, 10, 1).1 < 150);
    }
}
