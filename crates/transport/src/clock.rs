//! The clocks, and a timer on the monotonic one.

use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll, ready};

use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use zonemeta_protocol::{MonotonicTime, Now};

const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;

/// Reads `CLOCK_BOOTTIME`, which advances during suspension, so that a lease expires then too.
pub fn read_monotonic_clock() -> MonotonicTime {
    MonotonicTime(read_nanoseconds(ClockId::Boottime))
}

pub fn read_clocks() -> Now {
    Now { monotonic: read_monotonic_clock(), wall_ms: read_nanoseconds(ClockId::Realtime) / 1_000_000 }
}

fn read_nanoseconds(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    (time.tv_sec.max(0) as u64).saturating_mul(NANOSECONDS_PER_SECOND).saturating_add(time.tv_nsec as u64)
}

/// A timerfd. Tokio's timers round up by as much as two milliseconds, which exceeds the delay between zones.
pub struct PreciseTimer {
    descriptor: AsyncFd<OwnedFd>,
    armed_deadline: Option<MonotonicTime>,
}

impl PreciseTimer {
    /// Must be called within a tokio runtime.
    pub fn new() -> io::Result<PreciseTimer> {
        let descriptor = create_timer()?;
        // SAFETY: an `OwnedFd` keeps its descriptor open and unchanged until the `AsyncFd` drops it.
        let descriptor = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(PreciseTimer { descriptor, armed_deadline: None })
    }

    /// Cancel-safe. A timer that is armed for an earlier time stays armed, so a caller that is usually
    /// cancelled before its deadline makes few system calls.
    pub async fn sleep_until(&mut self, deadline: MonotonicTime) -> io::Result<()> {
        std::future::poll_fn(|context| self.poll_deadline(context, deadline)).await
    }

    /// See [`PreciseTimer::sleep_until`].
    pub fn poll_deadline(&mut self, context: &mut Context, deadline: MonotonicTime) -> Poll<io::Result<()>> {
        while read_monotonic_clock() < deadline {
            if self.armed_deadline.is_none_or(|armed_deadline| deadline < armed_deadline) {
                arm_timer(self.descriptor.get_ref(), deadline)?;
                self.armed_deadline = Some(deadline);
            }
            // Arming resets the expiration count and readiness is edge-triggered, so no read is needed.
            ready!(self.descriptor.poll_read_ready(context))?.clear_ready();
            self.armed_deadline = None;
        }
        Poll::Ready(Ok(()))
    }
}

pub(crate) fn create_timer() -> io::Result<OwnedFd> {
    Ok(timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?)
}

pub(crate) fn arm_timer(timer: &OwnedFd, deadline: MonotonicTime) -> io::Result<()> {
    let it_value = Timespec {
        tv_sec: (deadline.0 / NANOSECONDS_PER_SECOND) as _,
        tv_nsec: (deadline.0 % NANOSECONDS_PER_SECOND) as _,
    };
    let setting = Itimerspec { it_interval: Timespec::default(), it_value };
    timerfd_settime(timer, TimerfdTimerFlags::ABSTIME, &setting)?;
    Ok(())
}
