//! The part of the round trip to a zone that is not a queue.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use super::delay::TARGET_DELAY;
use super::window::Window;

/// A queue changes with the windows of its clients. If the lowest round trip of each round stays within 1/32 for
/// this many rounds and this long, although the window has halved or is not what limits it, it belongs to the route.
const STEADY_ROUND_COUNT: u32 = 3;
const STEADY_TIME: Duration = Duration::from_secs(2);

struct Plateau {
    round_trip: Duration,
    started_at: MonotonicTime,
    round_count: u32,
    initial_window_size: f64,
}

#[derive(Default)]
pub(crate) struct Distance {
    min_round_trip: Option<Duration>,
    /// Whether a plateau has shown that `min_round_trip` includes no queue.
    is_confirmed: bool,
    round_min: Option<Duration>,
    round_started_at: MonotonicTime,
    plateau: Option<Plateau>,
}

pub(crate) fn is_steady(earlier: Duration, later: Duration) -> bool {
    earlier.abs_diff(later) <= later / 32
}

impl Distance {
    pub fn get_min_round_trip(&self) -> Duration {
        self.min_round_trip.unwrap_or_default()
    }

    /// A client that starts during congestion has seen only long round trips, so an unconfirmed distance is limited
    /// to `max_plausible`.
    pub fn get_distance(&self, max_plausible: Duration) -> Duration {
        self.get_min_round_trip().min(if self.is_confirmed { Duration::MAX } else { max_plausible })
    }

    pub fn add_sample(&mut self, now: MonotonicTime, round_trip: Duration, window: &Window) {
        self.min_round_trip = Some(self.min_round_trip.unwrap_or(round_trip).min(round_trip));
        let round_min = self.round_min.take().unwrap_or(round_trip).min(round_trip);
        if now - self.round_started_at < round_trip.max(TARGET_DELAY) {
            self.round_min = Some(round_min);
            return;
        }
        self.round_started_at = now;
        self.plateau.take_if(|plateau| !is_steady(plateau.round_trip, round_min));
        let plateau = self.plateau.get_or_insert(Plateau {
            round_trip: round_min,
            started_at: now,
            round_count: 0,
            initial_window_size: window.get_size(),
        });
        plateau.round_count = plateau.round_count.saturating_add(1);
        if plateau.round_count >= STEADY_ROUND_COUNT
            && now - plateau.started_at >= STEADY_TIME
            && !window.may_sustain_queue(plateau.initial_window_size)
        {
            (self.min_round_trip, self.is_confirmed) = (Some(round_min), true);
        }
    }
}
