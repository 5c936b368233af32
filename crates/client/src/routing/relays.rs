//! Decides which requests a follower relays to their leader.
//!
//! That serves a leader that only this client cannot reach, and one whose own link is congested. Such a node cannot
//! help itself, because a rejection takes as many packets as a reply. A follower puts the requests of all its clients
//! into the packets that it sends to the leader anyway.

use std::time::Duration;

use zonemeta_protocol::NodeId;

use super::copies::RequestCopy;
use super::router::Router;
use super::routes::Route;
use crate::keys::{CallKey, PeerIndex, RouteKey};

/// A copy that a suspect leader has not answered for this long is presumed lost. For a long read, it counts from the suspicion.
const RELAY_DELAY: Duration = Duration::from_millis(750);
/// The calls that are relayed after the latest report of a node's congestion. A count instead of a duration suits every
/// request rate, and returns the clients to the node gradually.
const RELAYED_CALLS_PER_REPORT: u32 = 4;
/// A stale report may cause a relay, which costs only latency, but no rejection.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);

impl Router {
    pub(super) fn record_congested_node(&mut self, node_id: NodeId) {
        if let Some(peer) = self.routes.find_node_peer(node_id) {
            let (now, state) = (self.get_time(), &mut self.peers[peer]);
            state.pending_relay_count = RELAYED_CALLS_PER_REPORT;
            state.congested_until = now + REPORT_LIFETIME;
            state.pause.record_report(now);
        }
    }

    /// Returns the member that receives the call's next copy in place of `peer`, if that is congested.
    pub(super) fn select_relaying_peer(&mut self, key: CallKey, peer: PeerIndex) -> Option<PeerIndex> {
        let call = &self.calls[key];
        // A call that has waited for the window, or whose attempt has timed out, keeps its choice.
        if call.relaying_peer.is_some_and(|previous| !self.peers.is_suspect(previous)) {
            return call.relaying_peer;
        }
        let (now, route_key, state) = (self.get_time(), call.route_key, &self.peers[peer]);
        let remaining_count =
            state.pending_relay_count.checked_sub(1).or(state.pause.is_active(now).then_some(0))?;
        let route = self.routes.find_route(route_key).filter(|_| matches!(route_key, RouteKey::Shard(_)))?;
        self.peers[peer].pending_relay_count = remaining_count;
        let is_uncongested =
            |member| self.peers[member].congested_until <= now && !self.peers[member].pause.is_active(now);
        // A call that cannot fail at once must go somewhere, and a short queue is better than a severe one.
        let is_severe = |member| self.peers[member].pause.is_severe(now);
        let members = route.members.iter().copied().filter(|&member| {
            member != peer
                && !self.peers.is_suspect(member)
                && (is_uncongested(member) || is_severe(peer) && !is_severe(member))
        });
        // The other zone may have failed without this client's knowledge.
        members.max_by_key(|&member| (is_uncongested(member), self.peers.get_zone_answer_time(member)))
    }

    /// Returns whether `peer` should pass the request on to a leader that only this client cannot reach. A leader
    /// that may only be slow gets no second copy that way.
    pub(super) fn needs_relay(&self, key: CallKey, peer: PeerIndex) -> bool {
        let (now, route_key) = (self.get_time(), self.calls[key].route_key);
        let is_presumed_lost = |copy: RequestCopy| {
            let suspect_since =
                self.peers[copy.peer].suspect_since.filter(|_| self.calls[key].request.may_be_long_read());
            now - copy.sent_at.max(suspect_since.unwrap_or_default()) >= RELAY_DELAY
        };
        matches!(route_key, RouteKey::Shard(_))
            && self.routes.find_effective_route(route_key).is_some_and(|&Route { leader, .. }| {
                peer != leader
                    && self.peers.is_suspect(leader)
                    && now < self.peers[leader].confirmed_until
                    && self.find_latest_copy(key, leader).is_none_or(is_presumed_lost)
            })
    }
}
