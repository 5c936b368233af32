//! The flow control of the current frontend thread: first requests share packets, and then some are rejected.

use std::cell::RefCell;
use std::sync::LazyLock;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use zonemeta_client::Client;
use zonemeta_protocol::{LoadEstimator, MonotonicTime, compute_level};
use zonemeta_transport::read_monotonic_clock;

use super::backlog::{BacklogLimiter, RequestWeight};
use crate::system::runnable_clock::RunnableClock;

/// The longest wait for a shared packet at level 1. A caller's request and its response can each wait this long, on top of
/// the delays that the nodes ask for.
const MAX_DELAY_MS: f64 = 8.0;
/// A longer time between two rounds ends the backlog.
const IDLE_TIME: Duration = Duration::from_millis(250);

/// The requests that all frontend threads have not admitted.
pub(crate) static REJECTIONS: LazyLock<Counter> = LazyLock::new(Counter::default);

thread_local! {
    static LOAD: RefCell<Option<ThreadLoad>> = const { RefCell::new(None) };
}

struct ThreadLoad {
    client: Client,
    limiter: BacklogLimiter,
    clock: RunnableClock,
    estimator: LoadEstimator,
    max_delay_ms: u8,
    /// Of the current round.
    rejection_count: u64,
    round_finished_at: MonotonicTime,
}

/// The other functions require that the current thread has called this.
pub(super) fn initialize_thread(client: Client) {
    LOAD.set(Some(ThreadLoad {
        client,
        limiter: BacklogLimiter::default(),
        clock: RunnableClock::open(),
        estimator: LoadEstimator::default(),
        max_delay_ms: 0,
        rejection_count: 0,
        round_finished_at: MonotonicTime::default(),
    }));
}

fn access_load<T>(access: impl FnOnce(&mut ThreadLoad) -> T) -> T {
    LOAD.with_borrow_mut(|load| access(load.as_mut().expect("this is a frontend thread")))
}

pub(crate) fn admit_request(weight: RequestWeight) -> bool {
    access_load(|load| {
        if load.limiter.is_round_empty() {
            load.start_round();
        }
        let is_admitted = load.limiter.admit_request(weight);
        load.rejection_count += u64::from(!is_admitted);
        is_admitted
    })
}

/// Returns [`zonemeta_protocol::Response::request_interval_ms`].
pub(crate) fn get_max_delay_ms() -> u8 {
    access_load(|load| load.max_delay_ms)
}

impl ThreadLoad {
    fn start_round(&mut self) {
        if read_monotonic_clock() - self.round_finished_at > IDLE_TIME {
            self.limiter.clear_backlog();
        }
        // The task runs after all that are runnable now.
        tokio::spawn(async { access_load(ThreadLoad::finish_round) });
    }

    fn finish_round(&mut self) {
        let now = read_monotonic_clock();
        self.round_finished_at = now;
        if self.rejection_count > 0 {
            REJECTIONS.inc_by(std::mem::take(&mut self.rejection_count));
        }
        if self.limiter.finish_round(now) {
            let awake_time = tokio::runtime::Handle::current().metrics().worker_total_busy_duration(0);
            let load = self.estimator.record_sample(now, self.clock.read_time(awake_time));
            self.max_delay_ms = (MAX_DELAY_MS * compute_level(load)) as u8;
            self.client.set_min_request_interval(self.max_delay_ms);
        }
    }
}
