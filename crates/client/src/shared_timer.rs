//! One precise timer for all clients of a runtime. A benchmark has thousands, and a descriptor for each would exceed its limit.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, LazyLock, Mutex, Weak};
use std::task::{Context, Poll, Waker};

use tokio::runtime::{self, Handle};
use zonemeta_protocol::MonotonicTime;
use zonemeta_transport::{PreciseTimer, read_monotonic_clock};

/// The task that waits for the deadlines ends with its runtime.
#[derive(Clone)]
pub(crate) struct SharedTimer(Arc<Mutex<Waiters>>);

#[derive(Default)]
struct Waiters {
    /// By deadline and request number.
    wakers: BTreeMap<(MonotonicTime, u64), Waker>,
    request_count: u64,
    task: Option<Waker>,
}

impl SharedTimer {
    /// Returns the timer of the current runtime.
    pub fn acquire() -> std::io::Result<SharedTimer> {
        static TIMERS: LazyLock<Mutex<HashMap<runtime::Id, Weak<Mutex<Waiters>>>>> =
            LazyLock::new(Mutex::default);
        let (mut timers, runtime_id) = (TIMERS.lock().unwrap(), Handle::current().id());
        if let Some(waiters) = timers.get(&runtime_id).and_then(Weak::upgrade) {
            return Ok(SharedTimer(waiters));
        }
        let (mut timer, waiters) = (PreciseTimer::new()?, Arc::<Mutex<Waiters>>::default());
        timers.retain(|_, waiters| waiters.strong_count() > 0);
        timers.insert(runtime_id, Arc::downgrade(&waiters));
        let task_waiters = waiters.clone();
        tokio::spawn(std::future::poll_fn(move |context| {
            task_waiters.lock().unwrap().wake_due_tasks(&mut timer, context)
        }));
        Ok(SharedTimer(waiters))
    }

    /// Wakes `waker` once, at `deadline`.
    pub fn add_waiter(&self, deadline: MonotonicTime, waker: &Waker) {
        let waiters = &mut *self.0.lock().unwrap();
        if waiters.wakers.first_key_value().is_none_or(|(&(first, _), _)| deadline < first) {
            waiters.task.iter().for_each(Waker::wake_by_ref);
        }
        waiters.request_count += 1;
        waiters.wakers.insert((deadline, waiters.request_count), waker.clone());
    }
}

impl Waiters {
    fn wake_due_tasks(&mut self, timer: &mut PreciseTimer, context: &mut Context) -> Poll<()> {
        self.task.get_or_insert_with(|| context.waker().clone());
        let now = read_monotonic_clock();
        while let Some(entry) = self.wakers.first_entry()
            && let (deadline, _) = *entry.key()
            && (deadline <= now || timer.poll_deadline(context, deadline).is_ready())
        {
            entry.remove().wake();
        }
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn wake_each_waiter_at_its_deadline_with_one_timer() {
        let timers = [(); 2].map(|()| SharedTimer::acquire().unwrap());
        assert!(Arc::ptr_eq(&timers[0].0, &timers[1].0));
        timers[0].add_waiter(read_monotonic_clock() + Duration::from_secs(3600), Waker::noop());
        for delay_ms in [3, 0, 1] {
            let (deadline, mut is_added) = (read_monotonic_clock() + Duration::from_millis(delay_ms), false);
            let wait_for_wakeup =
                std::future::poll_fn(|context| match std::mem::replace(&mut is_added, true) {
                    true => Poll::Ready(()),
                    false => {
                        timers[1].add_waiter(deadline, context.waker());
                        Poll::Pending
                    }
                });
            wait_for_wakeup.await;
            assert!(read_monotonic_clock() >= deadline);
        }
    }
}
