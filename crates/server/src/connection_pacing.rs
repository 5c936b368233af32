//! Spaces the reads and writes of each client connection while a worker has a backlog.
//!
//! With thousands of connections, nearly every request and rejection needs a system call of its own, and the
//! worker gets one round per pass over all sockets. A pause after each call fills the next one with more
//! messages, and lets the worker and the peer connections run in between.

use std::cell::Cell;
use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

/// Allows a thread 10,000 reads and 10,000 writes per second.
const PAUSE_PER_CONNECTION: Duration = Duration::from_micros(100);
/// A request waits for at most two pauses, which is less than a client's time to suspect a node.
const MAX_PAUSE: Duration = Duration::from_millis(100);
/// The resolution of the runtime's timers.
const MIN_PAUSE: Duration = Duration::from_millis(1);
/// The pause reaches its maximum after a backlog of this duration.
const RISE_TIME: Duration = Duration::from_millis(200);
const DECAY_TIME: Duration = Duration::from_secs(1);

thread_local! {
    /// A worker shares its thread with the connections that compete with it.
    static PAUSE: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static RESPONSE_INTERVAL: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

pub(crate) fn set_response_interval(interval: Duration) {
    RESPONSE_INTERVAL.set(interval);
}

/// Returns the interval between the writes of a connection on the calling thread, whose client spaces its own
/// by `client_interval`. Without a backlog, a client that does not space its writes never waits.
pub(crate) fn get_response_interval(client_interval: Duration) -> Duration {
    let interval = match client_interval {
        Duration::ZERO => Duration::ZERO,
        _ => client_interval.max(RESPONSE_INTERVAL.get()).min(MAX_PAUSE),
    };
    interval.max(get_pause().unwrap_or_default())
}

/// Returns the pause of the connections on the calling thread.
pub(crate) fn get_pause() -> Option<Duration> {
    Some(PAUSE.get()).filter(|&pause| pause >= MIN_PAUSE)
}

#[derive(Default)]
pub(crate) struct ConnectionPacer {
    /// From 0 to 1.
    level: f64,
    had_backlog: bool,
    updated_at: MonotonicTime,
}

impl ConnectionPacer {
    /// Sets the pause of the calling thread, which serves `connection_count` client connections.
    pub fn record_round(&mut self, now: MonotonicTime, has_backlog: bool, connection_count: u32) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let change = match std::mem::replace(&mut self.had_backlog, has_backlog) {
            true => elapsed.div_duration_f64(RISE_TIME),
            false => -elapsed.div_duration_f64(DECAY_TIME),
        };
        self.level = (self.level + change).clamp(0.0, 1.0);
        PAUSE.set(MAX_PAUSE.min(PAUSE_PER_CONNECTION * connection_count).mul_f64(self.level));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_only_many_connections_and_only_during_a_backlog() {
        let (mut pacer, mut now) = (ConnectionPacer::default(), MonotonicTime(0));
        let mut run_phase = |has_backlog, connection_count| {
            for _ in 0..200 {
                now = now + Duration::from_millis(10);
                pacer.record_round(now, has_backlog, connection_count);
            }
            get_pause()
        };
        assert_eq!(run_phase(false, 5000), None);
        assert_eq!(run_phase(true, 5), None);
        assert_eq!(run_phase(true, 5000), Some(MAX_PAUSE));
        assert_eq!(run_phase(false, 5000), None);
    }
}
