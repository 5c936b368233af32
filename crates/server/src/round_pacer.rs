//! Spaces a busy worker's rounds, so that each system call, frame and log sync carries more requests.
//!
//! An unpaced worker runs a round as soon as a packet arrives, and spends about half of its time in the
//! kernel. `journal/transport.md` has the measurements.

use std::sync::Mutex;
use std::time::Duration;

use zonemeta_protocol::MonotonicTime;
use zonemeta_transport::read_monotonic_clock;

/// Pacing needs this many requests per interval, on average over a window.
const MIN_REQUESTS_PER_INTERVAL: u32 = 8;
const WINDOW_INTERVAL_COUNT: u32 = 5;
/// Callers that wait for each response slow down when paced, so the rate falls below the minimum. They then
/// go unpaced for this long.
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
struct PacerState {
    is_pacing: bool,
    round_started_at: MonotonicTime,
    window_started_at: MonotonicTime,
    window_request_count: u32,
    retry_at: MonotonicTime,
}

/// Used only by one worker's thread.
pub(crate) struct RoundPacer {
    /// Zero disables pacing.
    interval: Duration,
    state: Mutex<PacerState>,
}

impl RoundPacer {
    pub fn new(interval: Duration) -> RoundPacer {
        RoundPacer { interval, state: Mutex::default() }
    }

    pub fn record_round(&self, now: MonotonicTime, request_count: usize) {
        let mut state = self.state.lock().unwrap();
        state.round_started_at = now;
        state.window_request_count += request_count as u32;
        let window = now - state.window_started_at;
        if window < self.interval * WINDOW_INTERVAL_COUNT {
            return;
        }
        let is_busy = self.interval * state.window_request_count >= window * MIN_REQUESTS_PER_INTERVAL;
        if state.is_pacing && !is_busy {
            state.retry_at = now + RETRY_DELAY;
        }
        state.is_pacing = is_busy && now >= state.retry_at;
        (state.window_started_at, state.window_request_count) = (now, 0);
    }

    /// Call when the runtime has no task to run. It blocks the thread, because a thread that waited on its
    /// sockets would be woken by every packet.
    pub fn wait_for_next_round(&self) {
        std::thread::sleep(self.get_delay(read_monotonic_clock()));
    }

    fn get_delay(&self, now: MonotonicTime) -> Duration {
        let state = self.state.lock().unwrap();
        if state.is_pacing { state.round_started_at + self.interval - now } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(2);

    /// Runs rounds of 100 µs for 5 s, and returns the fraction of that time spent in pacing delays.
    fn measure_paced_fraction(interval: Duration, count_requests: impl Fn(Duration) -> usize) -> f64 {
        let (pacer, round_duration) = (RoundPacer::new(interval), Duration::from_micros(100));
        let (mut elapsed, mut paced, mut delay) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
        while elapsed < Duration::from_secs(5) {
            let now = MonotonicTime::default() + elapsed;
            pacer.record_round(now, count_requests(round_duration + delay));
            delay = pacer.get_delay(now + round_duration);
            elapsed += round_duration + delay;
            paced += delay;
        }
        paced.div_duration_f64(elapsed)
    }

    #[test]
    fn pace_open_loop_load_but_not_a_sequential_caller() {
        let count_arrivals = |gap: Duration| gap.as_micros() as usize / 100;
        assert!(measure_paced_fraction(INTERVAL, count_arrivals) > 0.9);
        assert!(measure_paced_fraction(INTERVAL, |_| 1) < 0.03);
        assert_eq!(measure_paced_fraction(INTERVAL, |_| 0), 0.0);
        assert_eq!(measure_paced_fraction(Duration::ZERO, count_arrivals), 0.0);
    }
}
