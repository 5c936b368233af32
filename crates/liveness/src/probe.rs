//! Checks that one worker's frames reach its peers in time.
//!
//! Heartbeats and keepalives are small, and do not use that worker's connections. A *probe* follows its messages on the
//! same connection, and the response queues behind the peer's. Time is counted in the worker's ticks, so its own pause
//! is no evidence against a peer.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::{MonotonicTime, NodeId};

use crate::{HEARTBEAT_INTERVAL, Incarnation, LivenessView, PeerView};

const TICKS_PER_PROBE: u64 = 10;
/// Allows for a connection that times out, and for the dial that replaces it.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    /// Of the worker that sent the request.
    pub worker_index: u16,
    /// Of its incarnation.
    nonce: u64,
    tick: u64,
    is_response: bool,
}

/// A position in the data that one worker has sent to a peer. Its probe returns once the peer has read that data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marker {
    /// Below 2^62.
    pub offset: u64,
    /// Otherwise the peer may hold the response until it shares the packet of another frame.
    pub is_urgent: bool,
}

/// Bits of [`Probe::tick`]. Every release returns that field unchanged, so markers need no cluster version.
const MARKER_FLAG: u64 = 1 << 63;
const URGENT_FLAG: u64 = 1 << 62;

impl Probe {
    pub fn from_marker(worker_index: u16, nonce: u64, marker: Marker) -> Probe {
        let tick = MARKER_FLAG | if marker.is_urgent { URGENT_FLAG } else { 0 } | marker.offset;
        Probe { worker_index, nonce, tick, is_response: false }
    }

    pub fn find_marker(&self) -> Option<Marker> {
        let marker =
            Marker { offset: self.tick & (URGENT_FLAG - 1), is_urgent: self.tick & URGENT_FLAG != 0 };
        (self.tick & MARKER_FLAG != 0).then_some(marker)
    }

    /// Returns `None` for a response.
    pub fn build_response(self) -> Option<Probe> {
        (!self.is_response).then_some(Probe { is_response: true, ..self })
    }

    pub fn has_nonce(&self, nonce: u64) -> bool {
        self.nonce == nonce
    }
}

/// One worker's unanswered probes to one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProbeReport {
    pub peer_id: NodeId,
    /// The age of the oldest, beyond what the round trip of heartbeats explains.
    pub delay: Duration,
    /// The consecutive responses that took longer than the interval between probes, beyond that round trip.
    pub late_count: u8,
    /// Whether no response at all arrives, so that the peer counts as down.
    pub is_unreachable: bool,
}

struct ProbedPeer {
    incarnation: Option<Incarnation>,
    sent_tick: u64,
    /// Of the oldest probe after the latest that has a response.
    unanswered_tick: Option<u64>,
    response_tick: u64,
    round_trip: Duration,
    late_count: u8,
}

/// Returns the part of `tick_count` that the round trip of heartbeats does not explain.
fn compute_delay(tick_count: u64, round_trip: Duration) -> Duration {
    (HEARTBEAT_INTERVAL * tick_count as u32).saturating_sub(4 * round_trip)
}

#[derive(Default)]
pub struct Prober {
    tick: u64,
    peers: BTreeMap<NodeId, ProbedPeer>,
}

impl Prober {
    /// Call after each frame of messages to `peer`, and at each tick for the peers in its reports.
    pub fn take_due_probe(&mut self, peer: &PeerView, worker_index: u16, nonce: u64) -> Option<Probe> {
        let (tick, previous) = (self.tick, self.peers.get(&peer.node_id));
        if previous.is_some_and(|previous| tick < previous.sent_tick + TICKS_PER_PROBE) {
            return None;
        }
        let probed = ProbedPeer {
            incarnation: peer.incarnation,
            sent_tick: tick,
            unanswered_tick: previous.and_then(|previous| previous.unanswered_tick).or(Some(tick)),
            response_tick: previous.map_or(tick, |previous| previous.response_tick),
            round_trip: peer.round_trip,
            late_count: previous.map_or(0, |previous| previous.late_count),
        };
        self.peers.insert(peer.node_id, probed);
        Some(Probe { worker_index, nonce, tick, is_response: false })
    }

    /// `nonce` is the local incarnation's.
    pub fn handle_response(&mut self, from: NodeId, probe: Probe, nonce: u64) {
        if let Some(peer) = self.peers.get_mut(&from).filter(|_| probe.nonce == nonce)
            && peer.unanswered_tick.is_some_and(|tick| tick <= probe.tick)
        {
            peer.response_tick = self.tick;
            peer.unanswered_tick = (probe.tick < peer.sent_tick).then(|| probe.tick + TICKS_PER_PROBE);
            let delay = compute_delay(self.tick.saturating_sub(probe.tick), peer.round_trip);
            let is_late =
                peer.unanswered_tick.is_some() && delay >= HEARTBEAT_INTERVAL * TICKS_PER_PROBE as u32;
            peer.late_count = if is_late { peer.late_count.saturating_add(1) } else { 0 };
        }
    }

    /// Call once per [`HEARTBEAT_INTERVAL`]. An outage that heartbeats show too is forgotten, so that it delays no
    /// peer's return.
    pub fn handle_tick(&mut self, now: MonotonicTime, view: &LivenessView) -> Vec<ProbeReport> {
        self.tick += 1;
        let is_heard = |peer: &&PeerView| peer.is_echoing(now);
        // The only remaining peer is in every quorum, so the other workers' shards would stop too.
        let has_alternative = view.peers.iter().filter(is_heard).count() > 1;
        let mut reports = Vec::new();
        self.peers.retain(|&peer_id, probed| {
            let peer = view.find_peer(peer_id).filter(is_heard);
            let Some(peer) = peer.filter(|peer| peer.incarnation == probed.incarnation) else { return false };
            let measure_delay = |tick: u64| compute_delay(self.tick.saturating_sub(tick), peer.round_trip);
            reports.extend(probed.unanswered_tick.map(|tick| ProbeReport {
                peer_id,
                delay: measure_delay(tick),
                late_count: probed.late_count,
                is_unreachable: has_alternative
                    && measure_delay(tick.max(probed.response_tick)) >= RESPONSE_TIMEOUT,
            }));
            true
        });
        reports
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the highest `late_count` in 5 s. A probe is answered at the first tick for which `is_answered` holds with its age.
    fn measure_late_count(round_trip_ms: u64, is_answered: impl Fn(u64, u64) -> bool) -> u8 {
        let (now, round_trip) = (MonotonicTime::default(), Duration::from_millis(round_trip_ms));
        let peer = PeerView { round_trip, ..PeerView::default() };
        let (mut prober, mut pending, mut late_count) = (Prober::default(), Vec::new(), 0);
        let view = LivenessView { peers: vec![peer.clone()].into(), ..LivenessView::default() };
        for tick in 1..=100 {
            late_count = prober
                .handle_tick(now, &view)
                .iter()
                .map(|report| report.late_count)
                .fold(late_count, u8::max);
            pending.extend(prober.take_due_probe(&peer, 0, 0));
            for probe in pending.extract_if(.., |probe| is_answered(tick, tick - probe.tick)) {
                prober.handle_response(peer.node_id, Probe { is_response: true, ..probe }, 0);
            }
        }
        late_count
    }

    #[test]
    fn count_late_responses_of_standing_queue_but_not_of_pause_or_distance() {
        assert_eq!(measure_late_count(0, |_, age| age >= 14), 9);
        assert_eq!(measure_late_count(0, |tick, _| !(21..49).contains(&tick)), 0);
        assert_eq!(measure_late_count(600, |_, age| age >= 14), 0);
    }
}
