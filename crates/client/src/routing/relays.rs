//! Decides which requests a follower relays to their leader.
//!
//! That serves a leader that only this client cannot reach, and one whose own link is congested. Such a node cannot
//! help itself, because a rejection takes as many packets as a reply. A follower puts the requests of all its clients
//! into the packets that it sends to the leader anyway.
//!
//! Relays also let a client use one connection. If that node cannot reach a shard, the client uses the others of its
//! zone, which has a replica of every shard.

use std::time::Duration;

use zonemeta_protocol::NodeId;

use super::router::Router;
use super::routes::Route;
use crate::keys::{CallKey, PeerIndex, RouteKey};
use crate::options::RetryPolicy;

/// A copy that a suspect leader has not answered for this long is presumed lost.
const RELAY_DELAY: Duration = Duration::from_millis(750);
/// The calls that are relayed after the latest report of a node's congestion. A count instead of a duration suits every
/// request rate, and returns the clients to the node gradually.
const RELAYED_CALLS_PER_REPORT: u32 = 4;
/// A stale report may cause a relay, which costs only latency, but no rejection.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// After this many redirects, the entry node or its zone may be cut off.
const MAX_ENTRY_HOP_COUNT: u32 = 3;

impl Router {
    pub(super) fn record_congested_node(&mut self, node_id: NodeId) {
        if let Some(peer) = self.routes.find_node_peer(node_id) {
            self.peers[peer].pending_relay_count = RELAYED_CALLS_PER_REPORT;
            self.peers[peer].congested_until = self.get_time() + REPORT_LIFETIME;
        }
    }

    /// Returns the member that receives the call's next copy in place of `peer`, if that or the network is congested.
    pub(super) fn select_relaying_peer(&mut self, key: CallKey, peer: PeerIndex) -> Option<PeerIndex> {
        let call = &self.calls[key];
        // A call that has waited for the window, or whose attempt has timed out, keeps its choice.
        if call.relaying_peer.is_some_and(|previous| !self.peers.is_suspect(previous)) {
            return call.relaying_peer;
        }
        let route_key = call.route_key;
        if call.options.retry == RetryPolicy::Immediate
            && call.hop_count < MAX_ENTRY_HOP_COUNT
            && let Some(member) = self.select_entry_peer(route_key, peer).filter(|&member| member != peer)
        {
            return Some(member);
        }
        let remaining_count = self.peers[peer].pending_relay_count.checked_sub(1)?;
        let route = self.routes.find_route(route_key).filter(|_| matches!(route_key, RouteKey::Shard(_)))?;
        self.peers[peer].pending_relay_count = remaining_count;
        let members = route.members.iter().copied().filter(|&member| {
            member != peer
                && self.peers[member].congested_until <= self.core_context.now.monotonic
                && !self.peers.is_suspect(member)
        });
        // The other zone may have failed without this client's knowledge.
        members.max_by_key(|&member| self.peers.get_zone_answer_time(member))
    }

    /// Returns the window's entry node, or else the shard's follower in its zone. Either must be connected.
    fn select_entry_peer(&mut self, route_key: RouteKey, leader: PeerIndex) -> Option<PeerIndex> {
        let now = self.get_time();
        let route = self.routes.find_route(route_key).filter(|_| matches!(route_key, RouteKey::Shard(_)))?;
        let entry_node =
            self.core_context.window.select_entry_node(now, leader, self.peers[leader].zone_index)?;
        let entry_peer = entry_node.peer;
        if self.peers.is_suspect(entry_peer) {
            // Its zone may have failed, and each further node there would take as long to become suspect.
            if self.peers[leader].zone_index != self.peers[entry_peer].zone_index {
                self.core_context.window.replace_entry_node(now, leader);
            }
            return None;
        }
        let followers = route.members.iter().copied().filter(|&member| member != leader);
        let is_usable = entry_node.serves_all_shards() && self.peers[entry_peer].congested_until <= now;
        is_usable.then_some(entry_peer).into_iter().chain(followers).find(|&peer| {
            self.peers[peer].zone_index == self.peers[entry_peer].zone_index
                && self.peers[peer].established_at.is_some()
                && !self.peers.is_suspect(peer)
        })
    }

    /// Returns whether `peer` should pass the request on to a leader that only this client cannot reach. A leader
    /// that may only be slow gets no second copy that way.
    pub(super) fn needs_relay(&self, key: CallKey, peer: PeerIndex) -> bool {
        let (now, route_key) = (self.get_time(), self.calls[key].route_key);
        matches!(route_key, RouteKey::Shard(_))
            && self.routes.find_effective_route(route_key).is_some_and(|&Route { leader, .. }| {
                peer != leader
                    && self.peers.is_suspect(leader)
                    && now < self.peers[leader].confirmed_until
                    && self.find_latest_copy(key, leader).is_none_or(|copy| now - copy.sent_at >= RELAY_DELAY)
            })
    }
}
