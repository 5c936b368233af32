//! Gives each IP address of an endpoint's host name a peer of its own, as if the caller had listed the addresses.
//!
//! Until its first resolution, a name has one peer, which the host connects to the name's first address.

use std::net::SocketAddr;
use std::time::Duration;

use rustc_hash::FxHashSet;
use zonemeta_protocol::MonotonicTime;

use super::router::Router;
use crate::effects::{ConnectionId, CoreContext, Effect};
use crate::keys::{PeerIndex, RouteKey};

/// A name is resolved again at this interval while one of its peers gets requests.
pub(super) const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
/// Likewise while one of its peers fails. The host's cache limits the lookups further.
pub(super) const FAILURE_REFRESH_INTERVAL: Duration = Duration::from_millis(250);

/// An endpoint that is not an IP address.
pub(super) struct HostName {
    /// `host:port`.
    endpoint: String,
    /// Not empty. In the order in which the resolver first returned their addresses.
    peers: Vec<PeerIndex>,
    /// The closed peers of former addresses. Their reuse bounds the memory of a name whose addresses keep changing.
    spare_peers: Vec<PeerIndex>,
    requested_at: MonotonicTime,
}

impl HostName {
    pub fn new(endpoint: String, peer: PeerIndex) -> HostName {
        let requested_at = MonotonicTime::default();
        HostName { endpoint, peers: vec![peer], spare_peers: Vec::new(), requested_at }
    }

    /// Does nothing within `min_interval` of the previous request.
    pub fn request_resolution(&mut self, core_context: &mut CoreContext, min_interval: Duration) {
        if core_context.now.monotonic - self.requested_at >= min_interval {
            self.requested_at = core_context.now.monotonic;
            core_context.effects.push_back(Effect::Resolve { endpoint: self.endpoint.clone() });
        }
    }
}

impl Router {
    /// Returns the endpoint that `connection` leads to an address of, if that is a host name.
    pub fn find_host_name(&self, connection: ConnectionId) -> Option<&str> {
        let name_index = self.peers[self.peers.find_peer(connection)?].name_index?;
        Some(&self.peers.host_names[name_index].endpoint)
    }

    pub fn handle_resolution(&mut self, endpoint: &str, addresses: &[SocketAddr]) {
        for name_index in 0..self.peers.host_names.len() {
            if self.peers.host_names[name_index].endpoint == endpoint && !addresses.is_empty() {
                self.update_name_peers(name_index, addresses);
            }
        }
    }

    fn update_name_peers(&mut self, name_index: usize, addresses: &[SocketAddr]) {
        let old_peers = self.peers.host_names[name_index].peers.clone();
        self.peers[old_peers[0]].socket_address.get_or_insert(addresses[0]);
        let mut new_addresses = FxHashSet::from_iter(addresses.iter().copied());
        let (mut peers, removed_peers): (Vec<_>, Vec<_>) = old_peers.iter().partition(|&&peer| {
            self.peers[peer].socket_address.is_some_and(|address| new_addresses.remove(&address))
                || self.is_peer_in_use(peer)
        });
        let kept_count = peers.len();
        for &address in addresses.iter().filter(|&address| new_addresses.remove(address)) {
            let spare_peer = self.peers.host_names[name_index].spare_peers.pop();
            peers.push(self.peers.add_address(old_peers[0], address, spare_peer));
        }
        if peers == old_peers {
            return;
        }
        self.routes.replace_seeds(&old_peers, &peers);
        let has_new_peers = peers.len() > kept_count;
        let name = &mut self.peers.host_names[name_index];
        name.peers = peers;
        name.spare_peers.extend(&removed_peers);
        removed_peers.into_iter().for_each(|peer| self.close_peer(peer));
        if has_new_peers {
            self.finish_search(RouteKey::AnyNode);
        }
    }

    /// Such a peer outlasts its address's removal from the name. Its calls could otherwise end in `outcome_unknown`, and
    /// a name server that returns a varying subset would cause a handshake at each resolution.
    fn is_peer_in_use(&self, peer: PeerIndex) -> bool {
        let route = self.routes.find_effective_route(RouteKey::AnyNode);
        self.peers[peer].outstanding_count > 0
            || (self.peers[peer].established_at.is_some()
                && route.and_then(|route| route.find_responsive_peer(&self.peers)) == Some(peer))
    }
}
