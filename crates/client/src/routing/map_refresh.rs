//! Fetches the map in pages, from any node: all of it at the start, and one short page when it seems stale.

use std::sync::Arc;
use std::time::Duration;

use zonemeta_protocol::{ClusterMap, Error, Position, Reply, RequestBody, ShardDescriptor};

use super::call::{CallRequest, CallResult, Failure, Owner};
use super::router::Router;
use crate::errors::build_protocol_error;
use crate::keys::RouteKey;

const REFRESH_INTERVAL: Duration = Duration::from_millis(100);
/// A page holds the registry, and every node is a client, so a large cluster refreshes less often.
const REFRESH_INTERVAL_PER_NODE: Duration = Duration::from_millis(4);
const REFRESH_SHARD_COUNT: u32 = 256;
/// A seed supplies only the first page, which is the whole map of a small cluster.
const SEED_SHARD_COUNT: u32 = 512;
/// A short outage dials only the nodes that requests wait for.
const PROBE_DELAY: Duration = Duration::from_secs(1);

impl Router {
    /// `has_waiters` tells whether an operation waits for the first map.
    #[inline]
    pub fn fetch_map_if_needed(&mut self, has_waiters: bool) {
        if !self.map_fetch.is_running && (has_waiters || !self.routes.stale_positions.is_empty()) {
            self.start_map_fetch();
        }
    }

    /// Whether the endpoints are proxies. The map is then empty.
    pub fn is_proxied(&self) -> bool {
        self.peers.are_proxies
    }

    fn start_map_fetch(&mut self) {
        let now = self.get_time();
        let body = if self.routes.map.is_none() {
            match &self.map_fetch.partial {
                Some((_, start)) => RequestBody::GetMap { start: start.clone(), max_shard_count: u32::MAX },
                None => RequestBody::GetMap { start: Position::default(), max_shard_count: SEED_SHARD_COUNT },
            }
        } else {
            if self.is_proxied() || now < self.map_fetch.next_refresh_at {
                return;
            }
            let body = match std::mem::take(&mut self.routes.stale_positions).as_slice() {
                [] => return,
                [start] => RequestBody::GetMap { start: start.clone(), max_shard_count: REFRESH_SHARD_COUNT },
                // The shards of a failed node are scattered over the map.
                positions => RequestBody::GetShards { positions: positions.into() },
            };
            let node_count = self.routes.map.as_ref().map_or(0, |map| map.nodes.len() as u32);
            self.map_fetch
                .schedule_refresh(now, REFRESH_INTERVAL.max(REFRESH_INTERVAL_PER_NODE * node_count));
            // The previous node's copy may stay stale.
            self.routes.draw_any_node(&mut self.core_context);
            let route = self.routes.find_route(RouteKey::AnyNode);
            if route.and_then(|route| route.find_responsive_peer(&self.peers)).is_none() {
                return self.probe_fallbacks();
            }
            self.map_fetch.probe_at = None;
            body
        };
        self.map_fetch.is_running = true;
        self.start_shared_call(CallRequest::AnyNode(body), Owner::MapFetch);
    }

    /// Call while no node is responsive. Nothing else ends the suspicion of a node that no request is routed to.
    /// Whichever answers serves the next refresh.
    fn probe_fallbacks(&mut self) {
        let now = self.get_time();
        if now < *self.map_fetch.probe_at.get_or_insert(now + PROBE_DELAY) {
            return;
        }
        if let Some(seed) = self.routes.draw_unregistered_seed(&mut self.core_context) {
            self.peers.probe_endpoint(&mut self.core_context, seed);
        }
        self.probe_suspect_endpoints();
    }

    /// Takes the result of the call of [`Owner::MapFetch`].
    pub fn finish_map_fetch(&mut self, result: CallResult) -> Result<(), Error> {
        self.map_fetch.is_running = false;
        self.merge_map_reply(result)
    }

    /// Takes the result of any [`RequestBody::GetMap`].
    pub fn merge_map_reply(&mut self, result: CallResult) -> Result<(), Error> {
        let page = match result.reply.map_err(Failure::into_error)? {
            Reply::Map(page) => page,
            Reply::Proxy if self.routes.map.is_none() => {
                (self.routes.map, self.peers.are_proxies) = (Some(Arc::default()), true);
                self.routes.restore_seed_order();
                return Ok(());
            }
            _ => return Err(build_protocol_error("Map")),
        };
        let page = Arc::unwrap_or_clone(page);
        let is_first_page = self.map_fetch.partial.is_none();
        let page = if self.routes.map.is_some() { Some(page) } else { self.map_fetch.add_page(page)? };
        if let Some((map, _)) = self.map_fetch.partial.as_ref().filter(|_| is_first_page) {
            self.routes.draw_map_source(&mut self.core_context, &mut self.peers, &map.nodes);
        }
        page.into_iter().for_each(|page| self.merge_page(page));
        Ok(())
    }

    /// The first page must be a whole map.
    pub fn merge_page(&mut self, page: ClusterMap) {
        let unreachable_routes: Vec<_> =
            self.searches.keys().copied().filter(|&key| !self.is_route_reachable(key)).collect();
        for peer in self.routes.merge_page(&mut self.core_context, &mut self.peers, page) {
            self.close_peer(peer);
        }
        for route_key in unreachable_routes {
            if self.is_route_reachable(route_key) {
                self.resume_prober(route_key);
            }
        }
    }

    fn is_route_reachable(&self, route_key: RouteKey) -> bool {
        let route = self.routes.find_effective_route(route_key);
        route.and_then(|route| route.find_responsive_peer(&self.peers)).is_some()
    }

    pub fn merge_descriptors(&mut self, descriptors: Vec<ShardDescriptor>) {
        self.routes.merge_descriptors(descriptors);
    }

    pub fn request_refresh(&mut self) {
        self.request_refresh_at(Position::default());
    }

    pub fn request_refresh_at(&mut self, position: Position) {
        self.routes.request_refresh(position);
    }
}
