//! Failover on [`RouteKey::AnyNode`], whose members are interchangeable: seeds, nodes or proxies.
//!
//! No redirect names a better member of this route, so the client pings suspect members whenever it needs another.

use std::cmp::Reverse;
use std::time::Duration;

use rand::RngExt;
use zonemeta_protocol::MonotonicTime;

use super::host_names::FAILURE_REFRESH_INTERVAL;
use super::router::Router;
use crate::effects::Disconnect;
use crate::keys::{CallKey, PeerIndex, RouteKey};

const PINGS_PER_ROUND: usize = 3;
/// Rounds are spaced by half of the time since the latest suspicion began, within these limits.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(25);
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(1);

impl Router {
    fn list_endpoints(&self) -> Vec<PeerIndex> {
        self.routes.find_effective_route(RouteKey::AnyNode).map_or(Vec::new(), |route| route.members.clone())
    }

    /// Replaces a suspect choice of any node by one in the zone with the latest answer, or else the fewest failures. A
    /// client that reaches one zone would otherwise wait for silent nodes in a random order.
    pub(super) fn replace_suspect_node(&mut self) {
        if self.get_map().is_none() || self.is_proxied() {
            return;
        }
        let peers = &self.peers;
        if let Some(route) = self.routes.find_route(RouteKey::AnyNode)
            && peers.is_suspect(route.leader)
        {
            let members = route.members.iter().copied().filter(|&peer| !peers.is_suspect(peer));
            route.leader = members
                .min_by_key(|&peer| {
                    (Reverse(peers.get_zone_answer_time(peer)), peers.get_zone_failure_count(peer))
                })
                .unwrap_or(route.leader);
        }
    }

    /// Returns whether the call must wait, instead of sending its request to `peer`, which is suspect or not connected.
    pub(super) fn wait_for_endpoint(&mut self, key: CallKey, peer: PeerIndex) -> bool {
        self.peers.allow_reconnect(&mut self.core_context, peer);
        // If all members have refused the handshake, the call's own dial returns that error.
        if self.have_all_endpoints_refused() {
            self.start_search(key, self.peers[peer].next_dial_at);
        } else if self.peers.is_suspect(peer) {
            self.probe_suspect_endpoints();
            self.start_search(key, self.next_endpoint_probe_at);
        } else if self.is_proxied() {
            self.wait_for_answer(key, &[peer]);
        }
        self.wait_for_search(key)
    }

    /// A host name has refused if one of its addresses has, and the others are closed and have never answered, like an
    /// unused `::1` of `localhost`. One that has answered may only be restarting.
    pub(super) fn have_all_endpoints_refused(&self) -> bool {
        let Some(route) = self.routes.find_effective_route(RouteKey::AnyNode) else { return false };
        let members = route.members.iter().map(|&peer| &self.peers[peer]);
        let refusing_members = members.filter(|peer| peer.get_refusal().is_some());
        route.members.iter().all(|&peer| match self.peers[peer].disconnect.as_deref() {
            Some(Disconnect::Refused(_)) => true,
            Some(Disconnect::NeverConnected(_)) if self.peers[peer].name_index.is_some() => {
                self.peers.get_zone_answer_time(peer) == MonotonicTime::default()
                    && refusing_members.clone().any(|other| other.name_index == self.peers[peer].name_index)
            }
            _ => false,
        })
    }

    /// Starts a round of pings, if one is due. The order is random, because a zone's members tend to be adjacent.
    pub(super) fn probe_suspect_endpoints(&mut self) {
        let now = self.get_time();
        if now < self.next_endpoint_probe_at {
            return;
        }
        let mut suspects = self.list_endpoints();
        suspects.retain(|&peer| self.peers.is_suspect(peer));
        let since = suspects.iter().filter_map(|&peer| self.peers[peer].suspect_since).max().unwrap_or(now);
        self.next_endpoint_probe_at = now + ((now - since) / 2).clamp(MIN_ROUND_INTERVAL, MAX_ROUND_INTERVAL);
        suspects.sort_by_cached_key(|&peer| {
            (self.peers[peer].probed_at.max(since), self.core_context.random.random::<u32>())
        });
        for peer in suspects.into_iter().take(PINGS_PER_ROUND) {
            // The failures of other nodes say little about this one when every zone has them.
            if self.peers[peer].suspect_since.is_none() {
                self.peers.get_zone(peer).failure_count = 0;
            }
            self.peers[peer].probed_at = self.next_endpoint_probe_at;
            self.peers.probe_endpoint(&mut self.core_context, peer);
        }
    }

    /// Call when `peer` has become suspect through silence. The zones of seeds and proxies are unknown, so any number
    /// of them may have failed with it, and each must answer a ping before it gets a request.
    pub(super) fn suspect_idle_endpoints(&mut self, peer: PeerIndex) {
        if self.get_map().is_some() && !self.is_proxied() {
            return;
        }
        let (now, silent_since) = (self.get_time(), self.peers[peer].silent_since.unwrap_or_default());
        for other in self.list_endpoints() {
            if self.peers[other].silent_since.is_none()
                && self.peers.get_zone_answer_time(other) < silent_since
            {
                self.peers.suspect_peer(now, other);
            }
        }
        self.next_endpoint_probe_at = MonotonicTime::default();
    }

    /// Directs later calls to the proxy after `proxy`, if that is the current one.
    pub(super) fn leave_proxy(&mut self, proxy: PeerIndex) {
        self.peers.refresh_host_name(&mut self.core_context, proxy, FAILURE_REFRESH_INTERVAL);
        let route = self.routes.find_route(RouteKey::AnyNode).expect("a proxy is a member of the route");
        if route.find_responsive_peer(&self.peers) == Some(proxy) {
            route.leader = route.select_next_peer(&self.peers, proxy);
            self.probe_suspect_endpoints();
        }
    }

    /// Call when `proxy` has rejected a ping, because it is cut off. Its calls are repeated at another proxy.
    pub(super) fn repeat_proxy_calls(&mut self, proxy: PeerIndex) {
        self.leave_proxy(proxy);
        let route = self.routes.find_effective_route(RouteKey::AnyNode);
        if route.and_then(|route| route.find_responsive_peer(&self.peers)) != Some(proxy) {
            self.copies.list_peer_copies(proxy).into_iter().for_each(|(_, copy)| self.fail_over(copy));
        }
    }
}
