//! Follows a node's answer that another node or another shard serves the request.

use std::time::Duration;

use zonemeta_protocol::{Error, NodeId, ShardDescriptor};

use super::routes::RouteKey;
use super::{CallRequest, RequestCopy, Router};

/// With backoff, these attempts take about two seconds, in which a new shard reaches the maps of the nodes.
const UNKNOWN_SHARD_ATTEMPT_COUNT: u32 = 8;

impl Router {
    pub(super) fn handle_redirect(&mut self, copy: RequestCopy, leader: Option<NodeId>) {
        let leader_peer = leader.and_then(|node_id| self.routes.find_node_peer(node_id));
        let route_key = self.calls[copy.call].route_key;
        let next_peer = match route_key {
            RouteKey::Node(_) => None,
            _ => self
                .routes
                .find_effective_route(route_key)
                .map(|route| route.select_next_peer(&self.peers, copy.peer)),
        };
        let mut is_member = false;
        let mut start = Default::default();
        if let (Some(route), Some(next_peer)) = (self.routes.find_route(route_key), next_peer) {
            if let Some(leader_peer) = leader_peer {
                route.leader = leader_peer;
                is_member = route.members.contains(&leader_peer);
            } else if route.leader == copy.peer {
                route.leader = next_peer;
            }
            start = route.start.clone();
        }
        if leader.is_some() && !is_member {
            self.routes.request_refresh(start);
        }
        // Only a redirect justifies waiting for a suspect peer.
        self.start_hop(copy.call, leader_peer.or(next_peer.filter(|&peer| !self.peers[peer].is_suspect)));
    }

    pub(super) fn handle_wrong_shard(&mut self, copy: RequestCopy, descriptors: Vec<ShardDescriptor>) {
        let is_unknown_to_node = descriptors.is_empty();
        let has_changed = self.routes.merge_descriptors(descriptors);
        let call = &mut self.calls[copy.call];
        let route_key = call.request.get_route_key(self.routes.map.as_deref(), &mut self.slot_index);
        if std::mem::replace(&mut call.route_key, route_key) != route_key {
            self.abandon_copies(copy.call);
        } else if !has_changed {
            let error = match call.request {
                CallRequest::Shard(shard_id, _)
                    if is_unknown_to_node && self.routes.find_route(route_key).is_none() =>
                {
                    Error::invalid_argument(format!(
                        "shard_id is {shard_id}; expected a shard that status lists"
                    ))
                }
                // The node knows no more than this client, or does not have its replica yet.
                _ => return self.handle_redirect(copy, None),
            };
            // The node's map may only be stale.
            call.options.max_attempts = call.options.max_attempts.min(UNKNOWN_SHARD_ATTEMPT_COUNT);
            self.routes.draw_any_node(&mut self.environment);
            return self.fail_attempt(copy.call, error, false, Duration::ZERO);
        }
        // Boundaries and generations only grow, so progress needs no delay.
        self.calls[copy.call].hop_count = 0;
        self.start_hop(copy.call, None);
    }
}
