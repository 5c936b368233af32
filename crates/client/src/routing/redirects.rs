//! Follows a node's answer that another node or another shard serves the request.

use std::time::Duration;

use rand::seq::IteratorRandom;
use zonemeta_protocol::{ControlRequest, Error, NodeId, ShardDescriptor};

use super::call::CallRequest;
use super::copies::RequestCopy;
use super::dispatch::MAX_PROBED_MEMBER_COUNT;
use super::router::Router;
use crate::keys::{CallKey, PeerIndex, RouteKey};

/// With backoff, these attempts take about two seconds, in which a new shard reaches the maps of the nodes.
const UNKNOWN_SHARD_ATTEMPT_COUNT: u32 = 8;
/// A relayed reply does not name the leader, so a redirect must do so this often.
const CONFIRMATION_PERIOD: Duration = Duration::from_secs(2);
/// After this many hops, a call has asked each follower.
const FOLLOWER_COUNT: u32 = 2;
/// A shard whose members name no leader for longer may have moved to other nodes.
const ELECTION_TIME: Duration = Duration::from_secs(1);

impl Router {
    /// Records that `sender` names `leader`, or with `None` that it does not lead. Returns the leader's peer.
    pub(super) fn record_leader(
        &mut self,
        route_key: RouteKey,
        sender: PeerIndex,
        leader: Option<NodeId>,
    ) -> Option<PeerIndex> {
        let leader_peer = leader.and_then(|node_id| self.routes.find_node_peer(node_id));
        match (self.routes.find_route(route_key), leader_peer) {
            _ if !matches!(route_key, RouteKey::Shard(_)) => return None,
            (Some(route), Some(leader_peer)) => {
                route.leader = leader_peer;
                // The sender hears from that zone.
                self.peers.get_zone(leader_peer).failure_count = 0;
            }
            (Some(route), None) if route.leader == sender => {
                route.leader = route.select_next_peer(&self.peers, sender);
            }
            _ => {}
        }
        leader_peer
    }

    pub(super) fn handle_redirect(&mut self, copy: RequestCopy, leader: Option<NodeId>) {
        let (key, route_key) = (copy.call, self.calls[copy.call].route_key);
        let leader_peer = self.record_leader(route_key, copy.peer, leader);
        if !self.is_awaited(copy) {
            return;
        }
        let now = self.get_time();
        if let Some(route) = self.routes.find_route(route_key).filter(|_| leader.is_none()) {
            route.leaderless_since.get_or_insert(now);
        }
        let Some(route) = self.routes.find_effective_route(route_key) else {
            return self.start_hop(key, None);
        };
        let next_peer = leader_peer.unwrap_or_else(|| {
            // A follower that is cut off from its leader can name the former one. A fixed order could then cycle between them.
            let is_cycling = self.calls[key].hop_count > FOLLOWER_COUNT;
            let others = route
                .members
                .iter()
                .copied()
                .filter(|&member| is_cycling && member != copy.peer && !self.peers.is_suspect(member));
            others
                .choose(&mut self.core_context.random)
                .unwrap_or_else(|| route.select_next_peer(&self.peers, copy.peer))
        });
        // A replica that is cut off names no leader, and the others may have been replaced.
        let is_stale = match leader {
            // No node names itself, so such a redirect comes from another node at the leader's former address.
            Some(_) => leader_peer.is_none_or(|peer| peer == copy.peer || !route.members.contains(&peer)),
            // Former voters that reach no peer may all still answer this client.
            None if route.leaderless_since.is_some_and(|since| now - since >= ELECTION_TIME) => true,
            // With standbys, both followers can be cut off from a leader that this client suspects.
            None => {
                let mut others = route.members.iter().filter(|&&member| member != copy.peer);
                let is_suspect = |&member| self.peers.is_suspect(member);
                match self.calls[key].hop_count < FOLLOWER_COUNT {
                    true => others.all(is_suspect),
                    false => others.any(is_suspect),
                }
            }
        };
        if is_stale {
            self.routes.request_refresh(route.start.clone());
            if leader.is_none() {
                self.probe_suspect_members(route_key, copy.peer);
            }
        }
        match leader_peer {
            Some(peer) if self.peers.is_suspect(peer) => {
                self.peers[peer].confirmed_until = self.get_time() + CONFIRMATION_PERIOD;
                if !copy.is_relayed && self.needs_relay(key, copy.peer) {
                    return self.start_hop(key, Some(copy.peer));
                }
                self.wait_for_answer(key, &[peer]);
            }
            Some(_) if self.calls[key].hop_count == 0 => {}
            _ => self.start_search(key, self.get_time()),
        }
        self.start_hop(key, Some(next_peer));
    }

    /// Replaces a catalog query that a node has refused, as each does below cluster version 7.
    pub(super) fn redirect_to_controller(&mut self, key: CallKey, request: ControlRequest) {
        self.finish_search(RouteKey::AnyNode);
        self.calls[key].request = CallRequest::from_control(request);
        self.update_route_key(key);
        self.calls[key].hop_count = 0;
        self.start_hop(key, None);
    }

    /// Nothing else probes a member whose suspicion dates from an earlier fault.
    pub(super) fn probe_suspect_members(&mut self, route_key: RouteKey, excluded_peer: PeerIndex) {
        let Some(route) = self.routes.find_effective_route(route_key) else { return };
        for &member in route.members.iter().take(MAX_PROBED_MEMBER_COUNT) {
            if member != excluded_peer && self.peers.is_suspect(member) {
                self.peers.request_answer(&mut self.core_context, member, route_key, false);
            }
        }
    }

    pub(super) fn handle_wrong_shard(&mut self, copy: RequestCopy, descriptors: Vec<ShardDescriptor>) {
        let (key, route_key) = (copy.call, self.calls[copy.call].route_key);
        let is_unknown_to_node = descriptors.is_empty();
        let has_map_changed = self.routes.merge_descriptors(descriptors);
        if has_map_changed {
            self.finish_search(route_key);
        }
        if self.update_route_key(key) || has_map_changed {
            // Boundaries and generations only grow, so progress needs no delay.
            self.calls[key].hop_count = 0;
            return self.start_hop(key, None);
        }
        let call = &mut self.calls[key];
        let error = match call.request {
            CallRequest::Shard(shard_id, _)
                if is_unknown_to_node && self.routes.find_route(route_key).is_none() =>
            {
                Error::invalid_argument(format!("shard_id is {shard_id}; expected a shard that status lists"))
            }
            // The node knows no more than this client, or does not have its replica yet.
            _ => return self.handle_redirect(copy, None),
        };
        // The node's map may only be stale.
        call.options.max_attempts = call.options.max_attempts.min(UNKNOWN_SHARD_ATTEMPT_COUNT);
        self.routes.draw_any_node(&mut self.core_context);
        self.fail_attempt(key, error, false, Duration::ZERO);
    }
}
