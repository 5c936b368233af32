//! One connection per node, and the detection of nodes that have stopped answering.
//!
//! Silence leads to a ping, then to suspicion, then to a closed connection. Each timeout is a setting plus a
//! multiple of the observed round trip, so a slow network causes none of the three.

use std::net::SocketAddr;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use rand::RngExt;
use zonemeta_protocol::{ErrorCode, MonotonicTime, NodeInfo, Request, RequestBody, Response};

use super::host_names::{FAILURE_REFRESH_INTERVAL, HostName, REFRESH_INTERVAL};
use super::peer::Peer;
use super::zone::Zone;
use crate::effects::{ConnectionId, CoreContext, Disconnect, Effect, Timer};
use crate::flow::budget::TOKENS_PER_DIAL;
use crate::flow::delay::{Delays, EMPTY_QUEUE_DELAY, MAX_ROUND_TRIP, RecentDelay, TARGET_DELAY};
use crate::forwarding::find_proxy_error;
use crate::keys::{PING_REQUEST_ID, PeerIndex, RouteKey};
use crate::options::CoreSettings;

/// Dials that a call waits for are spaced by 1/16 of the outage so far, within these limits.
const MIN_REDIAL_INTERVAL: Duration = Duration::from_millis(25);
const MAX_REDIAL_INTERVAL: Duration = Duration::from_secs(1);
/// TCP, TLS and the `Hello` exchange.
const HANDSHAKE_ROUND_TRIP_COUNT: u32 = 3;
/// A caller chooses an attempt timeout of at least this many round trips of a quiet network.
const TIMEOUT_PER_DISTANCE: u32 = 6;

/// With fewer unanswered requests, asking their successors costs as little, and spares a node that is only slow.
pub(super) const MIN_REQUESTS_PER_PING: u32 = 3;

/// A silent connection is replaced early only after this many calls to the node's shards since its last answer or
/// dial. Thousands of clients would otherwise send a congested node more handshakes than they had requests for it.
const MIN_CALLS_PER_REDIAL: u32 = 64;
const MAX_PINGS_PER_CONNECTION: u32 = 5;
/// An answer that is delayed this much longer than those of other nodes has waited for an outage.
const MIN_OUTAGE_DELAY: Duration = Duration::from_secs(1);
/// A *wasted* answer, which has outlived its call or is a proxy's `retry_later`, takes as many packets as a result. Its
/// queueing delay counts this many times, so that such answers cannot fill a queue. Without a queue, that has no effect.
const WASTED_ANSWER_WEIGHT: u32 = 4;

#[derive(Clone, Copy)]
pub(super) enum Escalation {
    Ping,
    Suspect,
    Close,
}

pub(super) struct Peers {
    peers: Vec<Peer>,
    zones: Vec<Zone>,
    pub host_names: Vec<HostName>,
    /// Of the latest operation.
    pub attempt_timeout: Duration,
    pub are_proxies: bool,
    dial_count: u64,
    ping_after: Duration,
    suspect_after: Duration,
    reconnect_after: Duration,
}

impl Index<PeerIndex> for Peers {
    type Output = Peer;

    fn index(&self, index: PeerIndex) -> &Peer {
        &self.peers[index.0 as usize]
    }
}

impl IndexMut<PeerIndex> for Peers {
    fn index_mut(&mut self, index: PeerIndex) -> &mut Peer {
        &mut self.peers[index.0 as usize]
    }
}

impl Peers {
    pub fn new(settings: &CoreSettings) -> Peers {
        Peers {
            peers: Vec::new(),
            zones: Vec::new(),
            host_names: Vec::new(),
            attempt_timeout: Duration::ZERO,
            are_proxies: false,
            dial_count: 0,
            ping_after: settings.ping_after.max(Duration::from_millis(1)),
            suspect_after: settings.suspect_after,
            reconnect_after: settings.reconnect_after,
        }
    }

    pub fn add_peer(&mut self, address: String, node: Option<NodeInfo>) -> PeerIndex {
        let name = node.as_ref().map(|node| node.zone.clone());
        let known_index = self.zones.iter().position(|zone| name.is_some() && zone.name == name);
        let zone_index = known_index.unwrap_or_else(|| {
            self.zones.push(Zone::new(name));
            self.zones.len() - 1
        });
        self.peers.push(Peer { address, node, zone_index, ..Peer::default() });
        PeerIndex(self.peers.len() as u32 - 1)
    }

    pub fn add_endpoint(&mut self, endpoint: &str) -> PeerIndex {
        let index = self.add_peer(endpoint.to_owned(), None);
        if endpoint.parse::<SocketAddr>().is_err() {
            self[index].name_index = Some(self.host_names.len());
            self.host_names.push(HostName::new(endpoint.to_owned(), index));
        }
        index
    }

    /// Returns a peer for `socket_address` of the host name of `sibling`. It overwrites `spare_peer`, which must be closed.
    pub fn add_address(
        &mut self,
        sibling: PeerIndex,
        socket_address: SocketAddr,
        spare_peer: Option<PeerIndex>,
    ) -> PeerIndex {
        let (address, name_index) = (self[sibling].address.clone(), self[sibling].name_index);
        let index = spare_peer.unwrap_or_else(|| self.add_peer(String::new(), None));
        let (zone_index, socket_address) = (self[index].zone_index, Some(socket_address));
        self.zones[zone_index] = Zone::default();
        self[index] = Peer { address, name_index, socket_address, zone_index, ..Peer::default() };
        index
    }

    /// Passes what the dial of `seed` has shown to the peer of the node with that address.
    pub fn inherit_seed_state(&mut self, now: MonotonicTime, index: PeerIndex, seed: PeerIndex) {
        let answered_at = self.get_zone_answer_time(seed).max(self.get_zone_answer_time(index));
        self.get_zone(index).answered_at = answered_at;
        if self[seed].suspect_since.is_some()
            && self[seed].silent_since.is_some_and(|since| now - since >= self.suspect_after)
        {
            self.suspect_peer(now, index);
        }
    }

    /// See [`HostName::request_resolution`]. Does nothing for a node or a listed IP address.
    pub fn refresh_host_name(
        &mut self,
        core_context: &mut CoreContext,
        index: PeerIndex,
        min_interval: Duration,
    ) {
        if let Some(name_index) = self[index].name_index {
            self.host_names[name_index].request_resolution(core_context, min_interval);
        }
    }

    /// Returns the peer of `connection`, unless the connection has ended.
    pub fn find_peer(&self, connection: ConnectionId) -> Option<PeerIndex> {
        let index = PeerIndex(connection.0 as u32);
        (self.peers.get(index.0 as usize)?.connection == Some(connection)).then_some(index)
    }

    pub fn get_zone(&mut self, index: PeerIndex) -> &mut Zone {
        &mut self.zones[self.peers[index.0 as usize].zone_index]
    }

    pub fn get_zone_answer_time(&self, index: PeerIndex) -> MonotonicTime {
        self.zones[self[index].zone_index].answered_at
    }

    pub fn get_zone_failure_count(&self, index: PeerIndex) -> u32 {
        self.zones[self[index].zone_index].failure_count
    }

    pub fn get_max_distance(&self) -> Duration {
        self.zones.iter().map(|zone| zone.distance.get_distance(Duration::ZERO)).max().unwrap_or_default()
    }

    /// Returns whether requests avoid the peer: it or its zone seems to have failed.
    pub fn is_suspect(&self, index: PeerIndex) -> bool {
        let peer = &self[index];
        peer.suspect_since.is_some() || self.zones[peer.zone_index].is_suspect()
    }

    fn get_round_trip(&self, core_context: &CoreContext, index: PeerIndex) -> Duration {
        let (now, peer) = (core_context.now.monotonic, &self[index]);
        let shared = core_context.window.estimator.get_round_trip().get_duration(now);
        let distance = self.zones[peer.zone_index].distance.get_min_round_trip();
        // Followers serve a node that is much slower than the others, so its own delay postpones that only so long.
        let own = peer.round_trip.get_duration(now).min(shared.max(distance) + 2 * TARGET_DELAY);
        shared.max(own).max(distance).min(MAX_ROUND_TRIP)
    }

    /// Returns the time after which an answer of the peer is late.
    pub fn get_answer_timeout(&self, core_context: &CoreContext, index: PeerIndex) -> Duration {
        self.ping_after + 2 * self.get_round_trip(core_context, index)
    }

    /// Each call needs a later call of [`Peers::release_request`].
    pub fn send_request(&mut self, core_context: &mut CoreContext, index: PeerIndex, request: Request) {
        self[index].outstanding_count += 1;
        self[index].pause.record_request(core_context.now.monotonic);
        self.transmit_request(core_context, index, request);
    }

    pub fn release_request(&mut self, index: PeerIndex) {
        let peer = &mut self[index];
        peer.outstanding_count -= 1;
        if peer.outstanding_count == 0 {
            peer.held_until = MonotonicTime::default();
        }
    }

    /// Pings the peer, unless a ping is unanswered or it is too early.
    pub fn probe_peer(&mut self, core_context: &mut CoreContext, index: PeerIndex) {
        self.allow_reconnect(core_context, index);
        // A ping costs a congested node as much as a request, so it obeys a severe pause and counts like a relayed one.
        if self[index].established_at.is_some() && self[index].pause.is_severe(core_context.now.monotonic) {
            return;
        }
        if let Some(remaining_count) = self[index].pending_relay_count.checked_sub(1) {
            self[index].pending_relay_count = remaining_count;
            return;
        }
        let earliest_time = self[index].next_dial_at.max(core_context.window.silence.get_send_time());
        if self[index].ping_sent_at.is_none() && core_context.now.monotonic >= earliest_time {
            self.send_ping(core_context, index);
        }
    }

    /// Like [`Peers::probe_peer`], for a caller that limits the rate itself. The silence of other endpoints must not
    /// delay the ping of one that would answer.
    pub fn probe_endpoint(&mut self, core_context: &mut CoreContext, index: PeerIndex) {
        self.allow_reconnect(core_context, index);
        if self[index].ping_sent_at.is_none() && core_context.now.monotonic >= self[index].next_dial_at {
            let silence = core_context.window.silence;
            self.send_ping(core_context, index);
            core_context.window.silence = silence;
        }
        self.refresh_host_name(core_context, index, FAILURE_REFRESH_INTERVAL);
    }

    /// Probes the peer when its zone has the capacity. `route_key` is resumed then, or when the probe ends.
    /// With `is_answer_due`, an unanswered copy is the probe.
    pub fn request_answer(
        &mut self,
        core_context: &mut CoreContext,
        index: PeerIndex,
        route_key: RouteKey,
        is_answer_due: bool,
    ) {
        if self.needs_dial_capacity(core_context.now.monotonic, index) {
            return self.get_zone(index).dial_waiters.push_back(route_key);
        }
        self.allow_reconnect(core_context, index);
        if !is_answer_due {
            self.probe_peer(core_context, index);
        }
        if !self[index].waiters.contains(&route_key) {
            self[index].waiters.push(route_key);
        }
    }

    pub fn needs_dial_capacity(&mut self, now: MonotonicTime, index: PeerIndex) -> bool {
        self[index].connection.is_none() && !self.get_zone(index).has_dial_capacity(now)
    }

    /// Lets the peer's connection be replaced once it has been silent for long enough.
    pub fn allow_reconnect(&mut self, core_context: &mut CoreContext, index: PeerIndex) {
        self[index].needed_until = core_context.now.monotonic + MAX_REDIAL_INTERVAL;
        if self[index].timer.is_none() && self[index].silent_since.is_some() {
            self.set_timer(core_context, index, core_context.now.monotonic);
        }
    }

    /// Reconnects to a replica that may have failed, before it leads again. Otherwise the leaders of a returning
    /// zone would each make calls wait for a handshake, all at once.
    pub fn probe_in_background(
        &mut self,
        core_context: &mut CoreContext,
        index: PeerIndex,
        is_new_call: bool,
    ) {
        self[index].call_count = self[index].call_count.saturating_add(is_new_call.into());
        let (now, peer) = (core_context.now.monotonic, &self[index]);
        let zone = &self.zones[peer.zone_index];
        let is_due = match peer.suspect_since {
            Some(since) => {
                now >= peer.next_background_dial_at
                    && (peer.connection.is_none()
                        || (now >= peer.needed_until
                            && peer.call_count >= MIN_CALLS_PER_REDIAL
                            && now - since >= self.reconnect_after))
            }
            // A ping during the zone's outage would put an intact connection into TCP's backoff.
            None => {
                peer.last_sent_at < zone.suspected_at
                    && peer.established_at.is_some()
                    && peer.silent_since.is_none()
                    && !zone.is_suspect()
            }
        };
        if is_due
            && core_context.budget.has_surplus(now, &core_context.window)
            && self.get_zone(index).take_background_dial(now)
        {
            // The silence of this peer says nothing about the network.
            let silence = core_context.window.silence;
            self.probe_peer(core_context, index);
            core_context.window.silence = silence;
        }
    }

    /// Passes the delays of an answer to the window.
    pub fn measure_delays(
        &mut self,
        core_context: &mut CoreContext,
        index: PeerIndex,
        sent_at: MonotonicTime,
        response: &Response,
        is_abandoned: bool,
    ) {
        let now = core_context.now.monotonic;
        let latency = now - sent_at;
        let round_trip = latency.saturating_sub(Duration::from_millis(response.service_time_ms.into()));
        let peer = &mut self[index];
        peer.answered_sent_at = peer.answered_sent_at.max(sent_at);
        let answer_gap = now - peer.round_trip.measured_at;
        peer.round_trip = RecentDelay { duration: round_trip, measured_at: now };
        let has_handshake = peer.established_at.is_none_or(|established_at| sent_at < established_at);
        let has_outage = peer.suspect_since.is_some() || sent_at < peer.recovered_at;
        if !has_outage || round_trip < TARGET_DELAY {
            self.get_zone(index).distance.add_sample(now, round_trip, &core_context.window);
        }
        let max_distance = self.attempt_timeout / TIMEOUT_PER_DISTANCE;
        let distance = self.get_zone(index).distance.get_distance(max_distance);
        // On a busy connection, the request and the response each wait about half of the node's interval.
        let interval = Duration::from_millis(response.request_interval_ms.into());
        let expected_delay = distance + interval.saturating_sub(answer_gap / 4);
        let queueing_delay = round_trip.saturating_sub(expected_delay + core_context.get_local_delay());
        let is_wasted = is_abandoned
            || response.result.as_ref().ok().and_then(find_proxy_error) == Some(ErrorCode::RetryLater);
        // A client that only writes has more wasted answers than others, which would cancel its priority.
        let weight = if is_wasted && !core_context.window.priority.has_many_waiters() {
            WASTED_ANSWER_WEIGHT
        } else {
            1
        };
        let sample = Delays { latency, round_trip, queueing_delay: weight * queueing_delay };
        if !self.are_proxies {
            let delay = if has_handshake { Duration::ZERO } else { queueing_delay };
            self[index].pause.record_answer(now, delay, core_context.window.estimator.shared_delay, interval);
        }
        // A handshake mostly waits for processors, and has its own limit. Only a very slow one shows a queue.
        if has_handshake && queueing_delay < HANDSHAKE_ROUND_TRIP_COUNT * (distance + 2 * TARGET_DELAY) {
            core_context.window.silence.record_answer(sent_at, latency);
            return core_context.window.keep_spare_capacity();
        }
        core_context.window.silence.record_answer(sent_at, latency - queueing_delay);
        // If the node is reported as congested, or later requests have met no queue, this one's is at the node.
        // A smaller window would fill up with the
        // requests for such nodes, and see only their answers.
        let window = &mut core_context.window;
        let shared_delay = window.estimator.shared_delay;
        let max_delay =
            if shared_delay < EMPTY_QUEUE_DELAY { TARGET_DELAY } else { MIN_OUTAGE_DELAY + 4 * shared_delay };
        let is_reported = self[index].pending_relay_count > 0 && shared_delay < TARGET_DELAY / 4;
        if !is_reported && (queueing_delay <= max_delay || !window.silence.is_overtaken(sent_at)) {
            window.record_answer(now, sample);
        }
    }

    /// Records any message from the peer. Call it after releasing the answered request.
    pub fn record_answer(&mut self, core_context: &mut CoreContext, index: PeerIndex) {
        let (now, peer) = (core_context.now.monotonic, &mut self.peers[index.0 as usize]);
        let zone = &mut self.zones[peer.zone_index];
        (zone.failure_count, zone.answered_at) = (0, now);
        if peer.established_at.is_none() {
            peer.established_at = Some(now);
            zone.finish_dial(index);
        }
        if peer.suspect_since.take().is_some() {
            peer.recovered_at = now;
        }
        (peer.disconnect, peer.ping_sent_at, peer.call_count) = (None, None, 0);
        if peer.outstanding_count == 0 {
            return self.end_silence(core_context, index);
        }
        peer.silent_since = Some(now);
        self.set_timer(core_context, index, now + self.ping_after);
    }

    pub fn record_disconnect(&mut self, core_context: &mut CoreContext, index: PeerIndex, cause: Disconnect) {
        let now = core_context.now.monotonic;
        let outage = now - self.suspect_peer(now, index);
        self.end_silence(core_context, index);
        self.get_zone(index).finish_dial(index);
        let peer = &mut self[index];
        if peer.established_at.take().is_none() {
            peer.next_dial_at = now + (outage / 16).clamp(MIN_REDIAL_INTERVAL, MAX_REDIAL_INTERVAL);
        }
        // The jitter keeps the clients that lost the node together from returning together.
        peer.next_background_dial_at =
            now + core_context.random.random_range(MAX_REDIAL_INTERVAL..2 * MAX_REDIAL_INTERVAL);
        (peer.connection, peer.timed_request, peer.disconnect) = (None, None, Some(Box::new(cause)));
    }

    /// Returns since when the peer is suspect.
    pub fn suspect_peer(&mut self, now: MonotonicTime, index: PeerIndex) -> MonotonicTime {
        if self[index].suspect_since.is_none() {
            self.get_zone(index).record_failure(now);
        }
        *self[index].suspect_since.get_or_insert(now)
    }

    fn end_silence(&mut self, core_context: &mut CoreContext, index: PeerIndex) {
        let peer = &mut self[index];
        (peer.silent_since, peer.ping_sent_at) = (None, None);
        if let Some((timer, _)) = peer.timer.take() {
            core_context.timers.remove_timer(timer);
        }
    }

    /// Handles the peer's timer. Returns what the caller must do about its silence, except for a ping.
    pub fn check_health(
        &mut self,
        core_context: &mut CoreContext,
        index: PeerIndex,
        has_long_read: bool,
    ) -> Option<Escalation> {
        let now = core_context.now.monotonic;
        self[index].expire_timer(now);
        let (time, escalation) = self.find_escalation(core_context, index, has_long_read)?;
        let due_escalation = (time <= now).then_some(escalation);
        match due_escalation {
            Some(Escalation::Ping) => self.send_ping(core_context, index),
            Some(Escalation::Suspect) => drop(self.suspect_peer(now, index)),
            Some(Escalation::Close) => return due_escalation,
            None => {}
        }
        // An answer from another peer may shorten the timeouts at any time.
        if let Some((time, _)) = self.find_escalation(core_context, index, has_long_read) {
            self.set_timer(core_context, index, time.min(now + self.ping_after));
        }
        due_escalation
    }

    /// Returns the next step that the peer's silence causes, and its time.
    fn find_escalation(
        &self,
        core_context: &CoreContext,
        index: PeerIndex,
        has_long_read: bool,
    ) -> Option<(MonotonicTime, Escalation)> {
        let (peer, round_trip) = (&self[index], self.get_round_trip(core_context, index));
        let silent_since = peer.silent_since?;
        let (timeout, escalation) = match peer.ping_sent_at {
            _ if peer.suspect_since.is_some() && core_context.now.monotonic >= peer.needed_until => {
                return None;
            }
            _ if peer.suspect_since.is_some() => {
                // TCP resumes a connection after a partition, and repeats a SYN, which is cheaper than a handshake.
                let timeout = self.reconnect_after.saturating_add(2 * round_trip);
                let next_ping_time = (peer.last_sent_at - silent_since).saturating_add(timeout);
                let max_timeout = timeout.saturating_mul(MAX_PINGS_PER_CONNECTION);
                match peer.call_count >= MIN_CALLS_PER_REDIAL {
                    true => (timeout, Escalation::Close),
                    false if next_ping_time < max_timeout => (next_ping_time, Escalation::Ping),
                    false => (max_timeout, Escalation::Close),
                }
            }
            Some(sent_at) => {
                let ping_timeout = self.suspect_after.saturating_sub(self.ping_after);
                let time = (sent_at + ping_timeout).max(silent_since + self.suspect_after) + 2 * round_trip;
                return Some((time, Escalation::Suspect));
            }
            // A proxy is silent for as long as an operation takes, and a node for as long as a read does.
            None if self.are_proxies || has_long_read || peer.outstanding_count >= MIN_REQUESTS_PER_PING => {
                (self.ping_after.saturating_add(2 * round_trip), Escalation::Ping)
            }
            None => (
                self.suspect_after
                    .max(peer.held_until - silent_since)
                    .saturating_add(self.ping_after + 4 * round_trip),
                Escalation::Suspect,
            ),
        };
        let earliest_time =
            core_context.window.get_escalation_time(silent_since, peer.suspect_since.is_some());
        Some(((silent_since + timeout).max(earliest_time), escalation))
    }

    fn send_ping(&mut self, core_context: &mut CoreContext, index: PeerIndex) {
        let now = core_context.now.monotonic;
        core_context.budget.charge_tokens(1);
        self[index].ping_sent_at = Some(now);
        self[index].timed_request = Some((PING_REQUEST_ID, now));
        let timeout_ms = self.reconnect_after.as_millis() as u32;
        let request = Request { id: PING_REQUEST_ID, timeout_ms, body: RequestBody::Ping };
        self.transmit_request(core_context, index, request);
    }

    fn transmit_request(&mut self, core_context: &mut CoreContext, index: PeerIndex, request: Request) {
        let now = core_context.now.monotonic;
        let connection = self[index].connection.unwrap_or_else(|| self.dial_peer(core_context, index));
        core_context.window.silence.record_request(now, self[index].zone_index);
        self[index].last_sent_at = now;
        core_context.effects.push_back(Effect::Send { connection, request });
        self.refresh_host_name(core_context, index, REFRESH_INTERVAL);
        if self[index].silent_since.is_none() {
            self[index].silent_since = Some(now);
            self.set_timer(core_context, index, now + self.ping_after);
        }
    }

    fn dial_peer(&mut self, core_context: &mut CoreContext, index: PeerIndex) -> ConnectionId {
        self.dial_count += 1;
        self[index].call_count = 0;
        core_context.budget.charge_tokens(TOKENS_PER_DIAL);
        let timeout = self.suspect_after + 2 * self.get_round_trip(core_context, index);
        self.get_zone(index).start_dial(index, core_context.now.monotonic + timeout);
        let connection = ConnectionId(self.dial_count << 32 | u64::from(index.0));
        let peer = &self[index];
        let address = peer.socket_address.map_or_else(|| peer.address.clone(), |address| address.to_string());
        core_context.effects.push_back(Effect::Connect { connection, address, node: peer.node.clone() });
        self.refresh_host_name(core_context, index, Duration::ZERO);
        *self[index].connection.insert(connection)
    }

    /// Keeps a timer that expires earlier.
    fn set_timer(&mut self, core_context: &mut CoreContext, index: PeerIndex, deadline: MonotonicTime) {
        match self[index].timer {
            Some((_, current_deadline)) if current_deadline <= deadline => return,
            Some((timer, _)) => drop(core_context.timers.remove_timer(timer)),
            None => {}
        }
        self[index].timer = Some((core_context.timers.insert_timer(deadline, Timer::Peer(index)), deadline));
    }
}
