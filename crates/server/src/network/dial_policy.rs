//! When a worker dials a peer, and how long it waits. A handshake takes ten packets, so dials must become rarer as the
//! network's queues grow.

use std::time::Duration;

use zonemeta_liveness::LivenessView;
use zonemeta_protocol::{MonotonicTime, NodeId};

const MIN_DIAL_INTERVAL: Duration = Duration::from_millis(40);
/// Delays only the end of a fault that heartbeats do not show.
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Two dials are at least this many round trips apart, which is the time of one handshake and one frame.
const DIAL_ROUND_TRIP_COUNT: u32 = 4;
/// Each timeout of a connection grows by this many round trips.
const TIMEOUT_ROUND_TRIP_COUNT: u32 = 3;

/// Includes a queue that only the latest heartbeat shows, and the local one for a peer without a sample.
pub(crate) fn estimate_round_trip(view: &LivenessView, peer_id: NodeId) -> Duration {
    let round_trip = view.find_peer(peer_id).map(|peer| peer.round_trip.max(peer.latest_delay));
    round_trip.unwrap_or_default().max(view.local_delay)
}

pub(crate) fn extend_timeout(timeout: Duration, view: &LivenessView, peer_id: NodeId) -> Duration {
    timeout + TIMEOUT_ROUND_TRIP_COUNT * estimate_round_trip(view, peer_id)
}

#[derive(Default)]
pub(crate) struct DialBackoff {
    dialed_at: Option<MonotonicTime>,
    /// Doubles with each dial, until the peer shows that it is reachable.
    interval: Duration,
}

impl DialBackoff {
    /// Returns whether a dial may start, and records it if so.
    pub fn start_dial(&mut self, now: MonotonicTime, round_trip: Duration) -> bool {
        let interval = self.interval.max(MIN_DIAL_INTERVAL).max(DIAL_ROUND_TRIP_COUNT * round_trip);
        let is_due = self.dialed_at.is_none_or(|dialed_at| now - dialed_at >= interval);
        if is_due {
            self.dialed_at = Some(now);
            self.interval = (2 * self.interval).clamp(MIN_DIAL_INTERVAL, MAX_BACKOFF);
        }
        is_due
    }

    /// Call when a connection to the peer opens, or its heartbeats resume.
    pub fn reset_interval(&mut self) {
        self.interval = Duration::ZERO;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the times of the dials in milliseconds, if each fails at once.
    fn list_dial_times(end_ms: u64, round_trip_ms: u64, is_reset: impl Fn(u64) -> bool) -> Vec<u64> {
        let mut backoff = DialBackoff::default();
        let is_dialed = |&time_ms: &u64| {
            if is_reset(time_ms) {
                backoff.reset_interval();
            }
            backoff.start_dial(MonotonicTime(time_ms * 1_000_000), Duration::from_millis(round_trip_ms))
        };
        (0..end_ms).filter(is_dialed).collect()
    }

    #[test]
    fn back_off_until_peer_returns() {
        let times = list_dial_times(3400, 0, |time_ms| time_ms == 3300);
        assert_eq!(times, [0, 40, 120, 280, 600, 1240, 2240, 3240, 3300, 3340]);
    }

    #[test]
    fn space_dials_by_round_trip_although_heartbeats_keep_resuming() {
        assert_eq!(list_dial_times(20_000, 2000, |_| true), [0, 8000, 16_000]);
    }
}
