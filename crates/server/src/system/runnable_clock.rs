//! Reads the time for which a thread has run or waited for a core.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The waiting covers other work on the thread's core, such as merges or a virtual machine's network stack.
pub(crate) struct RunnableClock {
    scheduler_statistics: Option<File>,
}

impl RunnableClock {
    /// Call this and [`RunnableClock::read_time`] on the measured thread.
    pub fn open() -> RunnableClock {
        RunnableClock { scheduler_statistics: File::open("/proc/thread-self/schedstat").ok() }
    }

    pub fn read_time(&self) -> Duration {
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
