//! Wakes a task at a deadline that changes with almost every poll.

use std::pin::Pin;
use std::task::Context;

use tokio::time::{Instant, Sleep};
use zonemeta_protocol::MonotonicTime;

use crate::shared_timer::SharedTimer;

pub(crate) enum WakeupTimer {
    /// The runtime's timer, and its deadline while it is armed. It needs no system call, but is up to 2 ms late.
    Coarse(Pin<Box<Sleep>>, Option<MonotonicTime>),
    /// Likewise with its deadline.
    Precise(SharedTimer, Option<MonotonicTime>),
}

impl WakeupTimer {
    pub fn new_coarse() -> WakeupTimer {
        WakeupTimer::Coarse(Box::pin(tokio::time::sleep_until(Instant::now())), None)
    }

    pub fn new_precise() -> std::io::Result<WakeupTimer> {
        SharedTimer::acquire().map(|timer| WakeupTimer::Precise(timer, None))
    }

    /// A timer that is armed for an earlier time stays armed, so the wakeup may be early.
    pub fn request_wakeup(
        &mut self,
        now: MonotonicTime,
        deadline: Option<MonotonicTime>,
        context: &mut Context,
    ) {
        let Some(deadline) = deadline else { return };
        let has_expired = match self {
            WakeupTimer::Precise(timer, armed_deadline) => {
                if deadline > now
                    && armed_deadline
                        .is_none_or(|armed_deadline| armed_deadline <= now || deadline < armed_deadline)
                {
                    timer.add_waiter(deadline, context.waker());
                    *armed_deadline = Some(deadline);
                }
                deadline <= now
            }
            WakeupTimer::Coarse(sleep, armed_deadline) => {
                if sleep.is_elapsed() || armed_deadline.is_none_or(|armed_deadline| deadline < armed_deadline)
                {
                    sleep.as_mut().reset(Instant::now() + (deadline - now));
                    *armed_deadline = Some(deadline);
                }
                sleep.as_mut().poll(context).is_ready()
            }
        };
        if has_expired {
            context.waker().wake_by_ref();
        }
    }
}
