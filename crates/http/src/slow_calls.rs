//! Keeps the slowest call that this process has executed for a caller, until the host logs it.

use std::net::IpAddr;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use zonemeta_client::OperationLabel;
use zonemeta_protocol::ErrorCode;

use crate::Caller;

pub static SLOW_CALLS: SlowCalls =
    SlowCalls { threshold_ms: AtomicU64::new(u64::MAX), slowest: Slowest::new() };

/// The slowest of some events, and their number.
pub struct Slowest<T>(Mutex<Option<(Duration, T, u64)>>);

impl<T> Slowest<T> {
    #[expect(clippy::new_without_default, reason = "it must be const")]
    pub const fn new() -> Slowest<T> {
        Slowest(Mutex::new(None))
    }

    /// `duration` is that of the slowest of `event_count` events.
    pub fn record_events(&self, event_count: u64, duration: Duration, build_event: impl FnOnce() -> T) {
        let mut state = self.0.lock().unwrap();
        *state = Some(match state.take() {
            Some((longest, event, count)) if longest >= duration => (longest, event, count + event_count),
            previous => (duration, build_event(), previous.map_or(0, |(.., count)| count) + event_count),
        });
    }

    /// Returns the slowest event since the previous call with its duration, and the number of events.
    pub fn take_event(&self) -> Option<(Duration, T, u64)> {
        self.0.lock().unwrap().take()
    }
}

pub struct SlowCall {
    pub caller: String,
    pub address: Option<IpAddr>,
    pub label: OperationLabel,
    pub error_code: Option<ErrorCode>,
    /// The part of the duration before the call went to the cluster.
    pub queue_time: Duration,
}

pub struct SlowCalls {
    threshold_ms: AtomicU64,
    pub slowest: Slowest<SlowCall>,
}

impl SlowCalls {
    pub fn set_threshold(&self, threshold: Duration) {
        self.threshold_ms.store(threshold.as_millis() as u64, Ordering::Relaxed);
    }

    /// Ignores a call below the threshold.
    #[inline]
    pub fn record_call(
        &self,
        caller: &Caller,
        label: &Option<OperationLabel>,
        [queue_time, cluster_time]: [Duration; 2],
        error_code: Option<ErrorCode>,
    ) {
        let duration = queue_time + cluster_time;
        if duration.as_millis() >= self.threshold_ms.load(Ordering::Relaxed).into()
            && let Some(label) = *label
        {
            let build_call = || SlowCall {
                caller: caller.to_string(),
                address: caller.address,
                label,
                error_code,
                queue_time,
            };
            self.slowest.record_events(1, duration, build_call);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_slowest_event_and_count_all() {
        let slowest = Slowest::new();
        for (event_count, duration_ms) in [(1, 300), (5, 900), (2, 400)] {
            slowest.record_events(event_count, Duration::from_millis(duration_ms), || duration_ms);
        }
        assert_eq!(slowest.take_event(), Some((Duration::from_millis(900), 900, 8)));
        assert_eq!(slowest.take_event(), None);
    }
}
