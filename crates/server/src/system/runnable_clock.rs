//! Reads the time for which a thread has run or waited for a core.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The waiting covers other work on the thread's core, such as merges or a virtual machine's network stack.
#[derive(Default)]
pub(crate) struct RunnableClock {
    scheduler_statistics: Option<File>,
    total_time: Duration,
    /// The scheduler's total and the awake time, as of the previous reading.
    previous_times: [Duration; 2],
}

impl RunnableClock {
    /// Call this and [`RunnableClock::read_time`] on the measured thread.
    pub fn open() -> RunnableClock {
        RunnableClock {
            scheduler_statistics: File::open("/proc/thread-self/schedstat").ok(),
            ..RunnableClock::default()
        }
    }

    /// `awake_time` is the total wall time that the thread has spent outside its wait for events.
    ///
    /// The scheduler omits steal time, so a saturated thread on a contended host would look half idle. `awake_time`
    /// includes it, but omits the wait for a core after each wakeup. The clock advances by the larger increase.
    pub fn read_time(&mut self, awake_time: Duration) -> Duration {
        let scheduler_time = self.read_scheduler_time();
        let [previous_scheduler_time, previous_awake_time] =
            std::mem::replace(&mut self.previous_times, [scheduler_time, awake_time]);
        self.total_time += (scheduler_time.saturating_sub(previous_scheduler_time))
            .max(awake_time.saturating_sub(previous_awake_time));
        self.total_time
    }

    fn read_scheduler_time(&self) -> Duration {
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        cpu_time + self.read_run_queue_time().unwrap_or_default()
    }

    /// Returns `None` if the kernel keeps no scheduler statistics.
    fn read_run_queue_time(&self) -> Option<Duration> {
        let mut buffer = [0; 64];
        let size_bytes = self.scheduler_statistics.as_ref()?.read_at(&mut buffer, 0).ok()?;
        let field = str::from_utf8(&buffer[..size_bytes]).ok()?.split(' ').nth(1)?;
        field.parse().ok().map(Duration::from_nanos)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_awake_time_that_the_scheduler_omits_and_then_processor_time() {
        let (mut clock, stolen_time) = (RunnableClock::open(), Duration::from_secs(3600));
        assert_eq!(clock.read_time(stolen_time), stolen_time);
        let (start_time, busy_time) = (clock.read_scheduler_time(), Duration::from_millis(5));
        while clock.read_scheduler_time() < start_time + busy_time {}
        assert!(clock.read_time(stolen_time) >= stolen_time + busy_time);
    }
}
