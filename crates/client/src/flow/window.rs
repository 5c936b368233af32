//! The congestion window: the mean number of requests that a client may have in flight.
//!
//! Thousands of clients can overload a network with one request each, so the size may be a fraction. Time in
//! flight beyond it is a deficit, which idle time offsets.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use super::delay::{DelayEstimator, Delays, EMPTY_QUEUE_DELAY, MAX_ROUND_TRIP, TARGET_DELAY};
use super::distance::is_steady;
use super::silence::SilenceBackoff;
use super::starvation::{Priority, RoundSignal};

const INITIAL_SIZE: f64 = 16.0;
/// The window stays this far ahead of its use. Before a surge shows as delay, it is all that limits the surge.
const HEADROOM_FACTOR: f64 = 2.0;
/// Added in every round, so that competing windows converge. The smallest window is twice this.
const ADDITIVE_INCREASE: f64 = 1.0 / 32.0;
/// Limits one round's decrease below [`MAX_KEPT_SIZE`]. The delay may be a stall of the client's host, and a fractional
/// window reopens slowly.
const MAX_DECREASE_FACTOR: f64 = 4.0;
const MAX_KEPT_SIZE: f64 = 8.0;
/// An open window extrapolates a rising delay by this many rounds.
const RISE_GAIN: u32 = 3;
/// How long the window remembers congestion, deficit and earlier use.
const MEMORY_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// The window follows its use.
    Open,
    /// One round was delayed. If the next request is not, that was a stall, and the decrease is undone.
    Decreased { decreased_at: MonotonicTime, previous_size: f64 },
    /// Requests that do not fit are rejected.
    Congested,
}

pub(crate) struct Window {
    pub estimator: DelayEstimator,
    pub silence: SilenceBackoff,
    pub priority: Priority,
    size: f64,
    in_flight_count: u32,
    /// The highest `in_flight_count` of the current round.
    peak_count: u32,
    /// In request-seconds, as of `updated_at`.
    deficit: f64,
    updated_at: MonotonicTime,
    released_at: MonotonicTime,
    state: State,
}

impl Window {
    pub fn new() -> Window {
        Window {
            estimator: DelayEstimator::default(),
            silence: SilenceBackoff::default(),
            size: INITIAL_SIZE,
            in_flight_count: 0,
            peak_count: 0,
            priority: Priority::default(),
            deficit: 0.0,
            updated_at: MonotonicTime::default(),
            released_at: MonotonicTime::default(),
            state: State::Open,
        }
    }

    pub fn get_size(&self) -> f64 {
        self.size
    }

    pub fn is_congested(&self) -> bool {
        matches!(self.state, State::Congested)
    }

    /// Whether all paths queue for longer than the window would allow.
    pub fn is_delay_excessive(&self, now: MonotonicTime) -> bool {
        (self.is_congested() && self.estimator.mean.round_trip > 2 * TARGET_DELAY)
            || self.silence.get_send_time() > now + TARGET_DELAY
            || self.estimator.shared_delay > TARGET_DELAY
    }

    /// Whether a delay that has been steady since the size was `earlier_size` may be the queue that the window aims at.
    pub fn may_sustain_queue(&self, earlier_size: f64) -> bool {
        self.is_congested() && self.size > (earlier_size / 2.0).max(8.0 * ADDITIVE_INCREASE)
    }

    /// Returns when the next request fits, or `None` if an answer must arrive first.
    pub fn find_send_time(&mut self, now: MonotonicTime) -> Option<MonotonicTime> {
        if self.in_flight_count == 0 && now - self.released_at > MEMORY_TIME + self.get_max_pause() {
            (self.state, self.size, self.deficit) = (State::Open, self.size.max(1.0), 0.0);
        }
        let spare_size = self.size - f64::from(self.in_flight_count);
        let earliest_time = now.max(self.silence.get_send_time());
        if spare_size >= 1.0 {
            return Some(earliest_time);
        }
        self.update_deficit(now);
        let delay_s = (self.deficit / spare_size).min(MEMORY_TIME.as_secs_f64());
        (spare_size > 0.0).then(|| earliest_time.max(now + Duration::from_secs_f64(delay_s)))
    }

    /// See [`SilenceBackoff::get_escalation_time`].
    pub fn get_escalation_time(&self, silent_since: MonotonicTime, is_suspect: bool) -> MonotonicTime {
        self.silence.get_escalation_time(silent_since, 8 * self.estimator.shared_delay, is_suspect)
    }

    /// Returns the time that the window needs to pass `request_count` requests.
    pub fn estimate_wait(&self, request_count: usize) -> Duration {
        self.estimator.mean.latency.mul_f64(request_count as f64 / self.size)
    }

    pub fn add_request(&mut self, now: MonotonicTime) {
        self.update_deficit(now);
        self.in_flight_count += 1;
        self.peak_count = self.peak_count.max(self.in_flight_count);
    }

    pub fn remove_request(&mut self, now: MonotonicTime) {
        self.update_deficit(now);
        self.in_flight_count -= 1;
        self.released_at = now;
    }

    /// Returns the longest time for which the deficit can block requests.
    fn get_max_pause(&self) -> Duration {
        MEMORY_TIME + 2 * self.estimator.mean.round_trip.min(MAX_ROUND_TRIP)
    }

    fn update_deficit(&mut self, now: MonotonicTime) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        if self.state != State::Open {
            let change = (f64::from(self.in_flight_count) - self.size) * elapsed.as_secs_f64();
            self.deficit = (self.deficit + change).clamp(0.0, self.size * self.get_max_pause().as_secs_f64());
        }
    }

    /// Call before [`Window::remove_request`].
    pub fn record_answer(&mut self, now: MonotonicTime, sample: Delays) {
        let is_timely = sample.queueing_delay < TARGET_DELAY / 4;
        let previous = self.estimator.mean;
        let round_duration = self.estimator.add_sample(now, sample);
        match self.state {
            State::Decreased { decreased_at, .. } if now - decreased_at < sample.latency => {}
            State::Decreased { previous_size, .. } if is_timely => {
                (self.state, self.size, self.deficit) = (State::Open, previous_size, 0.0);
                self.estimator.reset_estimate(now, sample);
            }
            State::Decreased { .. } => self.state = State::Congested,
            State::Open => {
                // Requests that wait for a disk, an election or a lost node leave room for all others.
                let delay = sample.queueing_delay.max(self.estimator.mean.queueing_delay);
                let factor = HEADROOM_FACTOR - delay.div_duration_f64(TARGET_DELAY / 4);
                self.size = self.size.max(factor * f64::from(self.in_flight_count));
            }
            // A fractional window has too few answers to grow by rounds.
            State::Congested if is_timely && self.size < 1.0 => {
                (self.size, self.deficit, self.updated_at) = (1.0, 0.0, now);
                return self.estimator.reset_estimate(now, sample);
            }
            State::Congested => {}
        }
        if let Some(round_duration) = round_duration {
            self.adjust_size(now, round_duration, previous.queueing_delay);
            // This may be a longer route, which only further answers can confirm.
            if self.estimator.shared_delay > 2 * TARGET_DELAY
                && is_steady(previous.round_trip, sample.round_trip)
            {
                self.deficit = 0.0;
            }
        }
    }

    /// Call when a request waits for a handshake or an election, and not for the network, so that it blocks no other.
    pub fn keep_spare_capacity(&mut self) {
        if self.state == State::Open {
            self.size = self.size.max(f64::from(self.in_flight_count + 1));
        }
    }

    fn adjust_size(&mut self, now: MonotonicTime, round_duration: Duration, previous_delay: Duration) {
        self.update_deficit(now);
        let peak_count = f64::from(std::mem::take(&mut self.peak_count).max(self.in_flight_count).max(1));
        let RoundSignal { mut delay, target_delay, increase, has_priority } =
            self.priority.finish_round(&self.estimator, self.size);
        let increase = ADDITIVE_INCREASE + increase;
        if self.state == State::Open {
            // In a surge, the queue is already much longer than any answer shows.
            delay += RISE_GAIN * delay.saturating_sub(previous_delay);
        }
        let factor = 1.5 / (0.5 + delay.div_duration_f64(target_delay));
        // A small window sees the effect of a change two rounds later, so the full correction would oscillate.
        let factor = if self.state == State::Open || delay < EMPTY_QUEUE_DELAY || self.size >= INITIAL_SIZE {
            factor
        } else {
            factor.sqrt()
        };
        if factor >= 1.0 {
            let decayed_size = self.size / (1.0 + round_duration.div_duration_f64(MEMORY_TIME));
            let max_size = decayed_size.max(HEADROOM_FACTOR * peak_count);
            self.size = max_size.min(self.size * factor + increase);
            if self.size >= HEADROOM_FACTOR * peak_count && !has_priority {
                (self.state, self.deficit) = (State::Open, 0.0);
            }
            return;
        }
        self.state = match self.state {
            State::Open => State::Decreased { decreased_at: now, previous_size: self.size },
            _ => State::Congested,
        };
        let factor = factor.min(target_delay.div_duration_f64(self.estimator.shared_delay));
        let used_size = self.size.min(peak_count);
        self.size =
            (used_size * factor).max((used_size / MAX_DECREASE_FACTOR).floor().min(MAX_KEPT_SIZE)) + increase;
    }
}
