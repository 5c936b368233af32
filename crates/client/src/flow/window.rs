//! The congestion window: the mean number of requests that a client may have in flight.
//!
//! Thousands of clients can overload a network with one request each, so the size may be a fraction. Time in
//! flight beyond it is a deficit, which idle time offsets.

use std::time::Duration;

use zonemeta_protocol::{MAX_CONGESTED_CLIENT_DELAY, MonotonicTime};

use super::delay::{DelayEstimator, Delays, EMPTY_QUEUE_DELAY, MAX_ROUND_TRIP, TARGET_DELAY};
use super::distance::is_steady;
use super::silence::SilenceBackoff;
use crate::keys::PeerIndex;

const INITIAL_SIZE: f64 = 16.0;
/// The window stays this far ahead of its use. Before a surge shows as delay, it is all that limits the surge.
const HEADROOM_FACTOR: f64 = 2.0;
/// Added in every round, so that competing windows converge. The smallest window is twice this.
const ADDITIVE_INCREASE: f64 = 1.0 / 32.0;
/// Added for each rejected call to a proxy, up to [`INITIAL_SIZE`] per round.
const INCREASE_PER_REJECTION: f64 = 1.0 / 16.0;
/// An open window extrapolates a rising delay by this many rounds.
const RISE_GAIN: u32 = 3;
/// How long the window remembers congestion, deficit and earlier use.
const MEMORY_TIME: Duration = Duration::from_secs(1);
/// The first answers to a surge that bypasses the window take up to three round trips of over a second.
const MIN_ENTRY_NODE_SILENCE: Duration = Duration::from_secs(5);
/// A node reports a long queue only after its heartbeats have passed through it.
const QUEUE_DETECTION_TIME: Duration = Duration::from_secs(1);
/// Even a fractional window allows one connection beside the entry node's, unless the round trip is this long.
const MAX_DIRECT_ROUND_TRIP: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// The window follows its use.
    Open,
    /// One round was delayed. If the next request is not, that was a stall, and the decrease is undone.
    Decreased { decreased_at: MonotonicTime, previous_size: f64 },
    /// Requests that do not fit are rejected.
    Congested,
}

#[derive(Clone, Copy)]
pub(crate) struct EntryNode {
    pub peer: PeerIndex,
    pub selected_at: MonotonicTime,
    /// Whether it has refused to pass on a request for a shard of which it has no replica.
    pub has_refused: bool,
    /// Whether its latest answer has reported no queue in the network. Longer relays would then only cost processor time.
    pub is_network_idle: bool,
}

impl EntryNode {
    fn new(peer: PeerIndex, selected_at: MonotonicTime) -> EntryNode {
        EntryNode { peer, selected_at, has_refused: false, is_network_idle: false }
    }
}

pub(crate) struct Window {
    pub estimator: DelayEstimator,
    pub silence: SilenceBackoff,
    size: f64,
    in_flight_count: u32,
    /// The highest `in_flight_count` of the current round.
    peak_count: u32,
    /// Of the current round. See [`Window::record_rejection`].
    rejection_increase: f64,
    /// In request-seconds, as of `updated_at`.
    deficit: f64,
    updated_at: MonotonicTime,
    released_at: MonotonicTime,
    state: State,
    /// See [`Window::select_entry_node`] and [`Window::record_network_state`].
    entry_node: Option<EntryNode>,
}

impl Window {
    pub fn new() -> Window {
        Window {
            estimator: DelayEstimator::default(),
            silence: SilenceBackoff::default(),
            size: INITIAL_SIZE,
            in_flight_count: 0,
            peak_count: 0,
            rejection_increase: 0.0,
            deficit: 0.0,
            updated_at: MonotonicTime::default(),
            released_at: MonotonicTime::default(),
            state: State::Open,
            entry_node: None,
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
            || self.entry_node.is_some()
    }

    /// Returns the node that receives the requests that bypass the window, while all paths may queue. Only Nagle's
    /// algorithm limits their packets, so the queue is proportional to the number of connections in use.
    pub fn select_entry_node(
        &mut self,
        now: MonotonicTime,
        leader: PeerIndex,
        leader_zone_index: usize,
    ) -> Option<EntryNode> {
        if self.is_delay_excessive(now) || self.silence.may_show_shared_queue(now, leader_zone_index) {
            self.entry_node.get_or_insert(EntryNode::new(leader, now));
        }
        self.entry_node
    }

    pub fn has_entry_node(&self) -> bool {
        self.entry_node.is_some()
    }

    pub fn replace_entry_node(&mut self, now: MonotonicTime, peer: PeerIndex) {
        self.entry_node = Some(EntryNode::new(peer, now));
    }

    /// Whether calls that bypass the window may use another connection, beside the entry node's and `other_count` others.
    pub fn may_add_connection(&self, other_count: usize) -> bool {
        (other_count as f64) < self.size && self.estimator.mean.round_trip < MAX_DIRECT_ROUND_TRIP
    }

    pub fn get_entry_node(&self) -> Option<EntryNode> {
        self.entry_node
    }

    /// Ends the use of the entry node if `sample` is timely, and its node reports no queue.
    pub fn release_entry_node(&mut self, sample: Delays, interval: Duration) {
        self.entry_node
            .take_if(|_| interval < MAX_CONGESTED_CLIENT_DELAY && sample.queueing_delay < TARGET_DELAY / 4);
    }

    /// Call for each answer of the entry node, and for those of other nodes while it owes none. Only a queue on the paths
    /// to all its peers makes a node's `interval` reach [`MAX_CONGESTED_CLIENT_DELAY`], whatever the delay of this answer.
    pub fn record_network_state(&mut self, sent_at: MonotonicTime, sample: Delays, interval: Duration) {
        self.release_entry_node(sample, interval);
        if let Some(entry_node) = &mut self.entry_node {
            entry_node.is_network_idle = interval < MAX_CONGESTED_CLIENT_DELAY
                && (sample.round_trip < 2 * TARGET_DELAY
                    || sent_at > entry_node.selected_at + QUEUE_DETECTION_TIME);
        }
    }

    pub fn record_refusal(&mut self, peer: PeerIndex) {
        if let Some(entry_node) = self.entry_node.as_mut().filter(|entry_node| entry_node.peer == peer) {
            entry_node.has_refused = true;
        }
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

    /// See [`SilenceBackoff::get_escalation_time`]. `has_zone_failure` tells whether a node of the peer's zone has become
    /// suspect since that zone's latest answer. The zone's other nodes then get no further [`MIN_ENTRY_NODE_SILENCE`].
    pub fn get_escalation_time(
        &self,
        silent_since: MonotonicTime,
        is_suspect: bool,
        has_zone_failure: bool,
    ) -> MonotonicTime {
        let min_silence = 8 * self.estimator.shared_delay;
        match self.entry_node {
            // Coalesced packets overtake each other, and suspicion would put the other connections into use.
            Some(_) if is_suspect || !has_zone_failure => {
                silent_since + min_silence.max(MIN_ENTRY_NODE_SILENCE)
            }
            _ => self.silence.get_escalation_time(silent_since, min_silence, is_suspect),
        }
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

    /// Call when the window rejects a call for a proxy. With [`ADDITIVE_INCREASE`] alone, a client that measures a
    /// slightly longer delay than its competitors loses nearly its whole window. Calls to a proxy share packets.
    pub fn record_rejection(&mut self) {
        self.rejection_increase = INITIAL_SIZE.min(self.rejection_increase + INCREASE_PER_REJECTION);
    }

    fn adjust_size(&mut self, now: MonotonicTime, round_duration: Duration, previous_delay: Duration) {
        self.update_deficit(now);
        let peak_count = f64::from(std::mem::take(&mut self.peak_count).max(self.in_flight_count).max(1));
        let mut delay = self.estimator.mean.queueing_delay;
        if self.state == State::Open {
            // In a surge, the queue is already much longer than any answer shows.
            delay += RISE_GAIN * delay.saturating_sub(previous_delay);
        }
        let factor = 1.5 / (0.5 + delay.div_duration_f64(TARGET_DELAY));
        // A small window sees the effect of a change two rounds later, so the full correction would oscillate.
        let factor = if self.state == State::Open || delay < EMPTY_QUEUE_DELAY || self.size >= INITIAL_SIZE {
            factor
        } else {
            factor.sqrt()
        };
        let increase = ADDITIVE_INCREASE + std::mem::take(&mut self.rejection_increase);
        if factor >= 1.0 {
            let decayed_size = self.size / (1.0 + round_duration.div_duration_f64(MEMORY_TIME));
            let max_size = decayed_size.max(HEADROOM_FACTOR * peak_count);
            self.size = max_size.min(self.size * factor + increase);
            if self.size >= HEADROOM_FACTOR * peak_count {
                (self.state, self.deficit) = (State::Open, 0.0);
            }
            return;
        }
        self.state = match self.state {
            State::Open => State::Decreased { decreased_at: now, previous_size: self.size },
            _ => State::Congested,
        };
        let factor = factor.min(TARGET_DELAY.div_duration_f64(self.estimator.shared_delay));
        self.size = self.size.min(peak_count) * factor + increase;
    }
}
