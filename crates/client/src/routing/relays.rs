//! Decides which requests a follower relays to their leader.
//!
//! That serves a leader that only this client cannot reach, and one whose own link is congested. Such a node cannot
//! help itself, because a rejection takes as many packets as a reply. A follower puts the requests of all its clients
//! into the packets that it sends to the leader anyway.
//!
//! Relays also let a client use one connection, to its *entry node*. In a large cluster, that node reaches few shards.
//! The window then limits the other connections in use, and the entry node refuses the calls that do not fit.

use std::time::Duration;

use zonemeta_protocol::NodeId;

use super::copies::RequestCopy;
use super::router::Router;
use super::routes::Route;
use crate::errors::build_retry_later;
use crate::keys::{CallKey, PeerIndex, RouteKey};
use crate::options::RetryPolicy;

/// A copy that a suspect leader has not answered for this long is presumed lost. For a long read, it counts from the suspicion.
const RELAY_DELAY: Duration = Duration::from_millis(750);
/// The calls that are relayed after the latest report of a node's congestion. A count instead of a duration suits every
/// request rate, and returns the clients to the node gradually.
const RELAYED_CALLS_PER_REPORT: u32 = 4;
/// A stale report may cause a relay, which costs only latency, but no rejection.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// After this many redirects, the entry node may be cut off.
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
            && let Some(member) = self.select_entry_peer(route_key, peer)
        {
            return Some(member).filter(|&member| member != peer);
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

    /// While the network queues, returns the destination of a call that bypasses the window: the entry node, or `leader`.
    fn select_entry_peer(&mut self, route_key: RouteKey, leader: PeerIndex) -> Option<PeerIndex> {
        let now = self.get_time();
        let route = self.routes.find_route(route_key).filter(|_| matches!(route_key, RouteKey::Shard(_)))?;
        let (window, peers) = (&mut self.core_context.window, &self.peers);
        let entry_node = window.select_entry_node(now, leader, peers[leader].zone_index)?;
        let entry_peer = entry_node.peer;
        if peers.is_suspect(entry_peer) {
            // Its zone may have failed, and each further node there would take as long to become suspect.
            if peers[leader].zone_index != peers[entry_peer].zone_index {
                window.replace_entry_node(now, leader);
            }
            return None;
        }
        let is_usable = |peer| {
            peers[peer].established_at.is_some()
                && peers[peer].congested_until <= now
                && !peers.is_suspect(peer)
        };
        if !is_usable(entry_peer) && is_usable(leader) {
            window.replace_entry_node(now, leader);
            return Some(leader);
        }
        if entry_node.is_network_idle || peers[entry_peer].established_at.is_none() {
            return None;
        }
        let other_count = peers.get_busy_count() - usize::from(peers[entry_peer].outstanding_count > 0);
        let fits_window = peers[leader].outstanding_count > 0 || window.may_add_connection(other_count);
        let may_be_refused = entry_node.has_refused && !route.members.contains(&entry_peer);
        Some(if may_be_refused && fits_window && is_usable(leader) { leader } else { entry_peer })
    }

    /// Continues a call that the entry node cannot relay: at another node, or else with its next attempt.
    pub(super) fn handle_relay_refusal(&mut self, copy: RequestCopy) {
        self.core_context.window.record_refusal(copy.peer);
        let route_key = self.calls[copy.call].route_key;
        self.calls[copy.call].relaying_peer = None;
        let leader =
            self.routes.find_route(route_key).and_then(|route| route.find_responsive_peer(&self.peers));
        if leader.and_then(|leader| self.select_entry_peer(route_key, leader)) != Some(copy.peer) {
            return self.start_hop(copy.call, None);
        }
        let message = format!(
            "the network is congested, and {} cannot relay the request",
            self.peers[copy.peer].address
        );
        self.fail_attempt(copy.call, build_retry_later(message, None), false, Duration::ZERO);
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
