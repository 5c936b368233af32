//! The cluster map, and the presumed leader of each shard.

use std::sync::Arc;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rustc_hash::FxHashMap;
use zonemeta_protocol::{ClusterMap, MonotonicTime, NodeId, NodeInfo, Position, ShardDescriptor, ShardId};

use super::peers::Peers;
use crate::effects::CoreContext;
use crate::keys::{PeerIndex, RouteKey};

/// From this many descriptors, one pass over the map is faster than an insertion for each.
const MIN_BATCH_LENGTH: usize = 16;
/// Each node that is drawn costs a connection, so draws are from a window of the registry that advances slowly.
const DRAW_WINDOW_LENGTH: usize = 8;
const DRAWS_PER_WINDOW: usize = 16;
/// More endpoints than this are tried in random order. Fewer are usually an order of preference among the zones.
const MAX_ORDERED_SEED_COUNT: usize = 6;

/// The peers that can answer a request.
pub(super) struct Route {
    /// Not empty. In order of preference for leadership.
    pub members: Vec<PeerIndex>,
    pub leader: PeerIndex,
    /// When a request last succeeded, and at which peer.
    pub last_success: Option<(MonotonicTime, PeerIndex)>,
    /// The first answer without a leader since the latest success. It outlasts short calls.
    pub leaderless_since: Option<MonotonicTime>,
    /// The peer and the send time of the first copy that has timed out since the latest success, and since that
    /// peer's latest rejection. It outlasts short calls.
    pub first_timeout: Option<(PeerIndex, MonotonicTime)>,
    /// The start of the shard.
    pub start: Position,
}

impl Route {
    fn new(members: Vec<PeerIndex>) -> Option<Route> {
        let (leader, start) = (*members.first()?, Position::default());
        Some(Route {
            leader,
            members,
            last_success: None,
            leaderless_since: None,
            first_timeout: None,
            start,
        })
    }

    fn presume_leader(&mut self, leader: Option<PeerIndex>) {
        self.leader = leader.filter(|peer| self.members.contains(peer)).unwrap_or(self.leader);
    }

    /// Returns the leader, or its first successor that is not suspect.
    pub fn find_responsive_peer(&self, peers: &Peers) -> Option<PeerIndex> {
        std::iter::once(&self.leader).chain(&self.members).copied().find(|&peer| !peers.is_suspect(peer))
    }

    /// Returns the member after `previous` in cyclic order, preferring one that is not suspect.
    pub fn select_next_peer(&self, peers: &Peers, previous: PeerIndex) -> PeerIndex {
        let start = self.members.iter().position(|&peer| peer == previous).map_or(0, |index| index + 1);
        let mut rotation = self.members.iter().copied().cycle().skip(start).take(self.members.len());
        let responsive_peer = rotation.find(|&peer| peer != previous && !peers.is_suspect(peer));
        responsive_peer.unwrap_or(self.members[start % self.members.len()])
    }
}

pub(super) struct Routes {
    pub map: Option<Arc<ClusterMap>>,
    /// Not empty when the registry, or the shards at these positions, seem stale and no redirect corrects them.
    pub stale_positions: Vec<Position>,
    routes: FxHashMap<RouteKey, Route>,
    seeds: Vec<PeerIndex>,
    are_seeds_shuffled: bool,
    /// Counts the draws of any node, from a random start.
    draw_number: Option<usize>,
}

impl Routes {
    pub fn new(core_context: &mut CoreContext, peers: &mut Peers, endpoints: &[String]) -> Routes {
        let seeds: Vec<_> = endpoints.iter().map(|address| peers.add_endpoint(address)).collect();
        let mut members = seeds.clone();
        let are_seeds_shuffled = members.len() > MAX_ORDERED_SEED_COUNT;
        if are_seeds_shuffled {
            members.shuffle(&mut core_context.random);
        }
        let routes = Route::new(members).map(|route| (RouteKey::AnyNode, route)).into_iter().collect();
        Routes {
            map: None,
            stale_positions: Vec::new(),
            routes,
            seeds,
            are_seeds_shuffled,
            draw_number: None,
        }
    }

    /// Call when an endpoint has answered as a proxy. Proxies are always listed in order of preference.
    pub fn restore_seed_order(&mut self) {
        if self.are_seeds_shuffled {
            self.routes.extend(Route::new(self.seeds.clone()).map(|route| (RouteKey::AnyNode, route)));
        }
    }

    /// Puts `new_peers`, which is not empty, at the position of `old_peers` among the endpoints.
    pub fn replace_seeds(&mut self, old_peers: &[PeerIndex], new_peers: &[PeerIndex]) {
        let route = self.routes.get_mut(&RouteKey::AnyNode).expect("the client has an endpoint");
        for members in [&mut self.seeds, &mut route.members] {
            // The peers of a name are adjacent. The route lacks those of a registered address.
            if let Some(start) = members.iter().position(|&peer| peer == old_peers[0]) {
                members.splice(start..start + old_peers.len(), new_peers.iter().copied());
            }
        }
        if !route.members.contains(&route.leader) && old_peers.contains(&route.leader) {
            route.leader = route.members[0];
        }
    }

    pub fn find_route(&mut self, key: RouteKey) -> Option<&mut Route> {
        self.routes.get_mut(&key)
    }

    /// Returns the route for any node in place of a shard's missing one.
    pub fn find_effective_route(&self, key: RouteKey) -> Option<&Route> {
        match self.routes.get(&key) {
            None if matches!(key, RouteKey::Shard(_)) => self.routes.get(&RouteKey::AnyNode),
            route => route,
        }
    }

    pub fn find_node_peer(&self, node_id: NodeId) -> Option<PeerIndex> {
        self.routes.get(&RouteKey::Node(node_id)).map(|route| route.leader)
    }

    /// Merges the registry and the descriptors of `page` into the map. The first page must be a whole
    /// map. Returns the peers that no route names any longer.
    pub fn merge_page(
        &mut self,
        core_context: &mut CoreContext,
        peers: &mut Peers,
        page: ClusterMap,
    ) -> Vec<PeerIndex> {
        let Some(map) = &self.map else {
            self.map = Some(Arc::new(page));
            let unused_peers = self.rebuild_routes(core_context, peers);
            self.match_seeds_to_nodes(core_context.now.monotonic, peers);
            return unused_peers;
        };
        let nodes = self.merge_nodes(core_context.now.monotonic, peers, map, &page);
        let has_new_nodes = nodes != map.nodes && !nodes.is_empty();
        let map = self.map.as_mut().expect("the map is known");
        if page.version > map.version {
            Arc::make_mut(map).version = page.version;
        }
        if has_new_nodes {
            Arc::make_mut(map).nodes = nodes;
        }
        self.merge_descriptors(page.shards.into_iter().chain([page.controller]).collect());
        if has_new_nodes { self.rebuild_routes(core_context, peers) } else { Vec::new() }
    }

    /// Call with the first map. A command would otherwise wait a second time for a node that was a silent seed.
    fn match_seeds_to_nodes(&self, now: MonotonicTime, peers: &mut Peers) {
        for &seed in &self.seeds {
            if peers[seed].connection.is_none() {
                continue;
            }
            let ip_address = peers[seed].socket_address.map(|address| address.to_string());
            let is_seed = |node: &&NodeInfo| {
                node.address == peers[seed].address || Some(&node.address) == ip_address.as_ref()
            };
            let node = self.map.iter().flat_map(|map| &map.nodes).find(is_seed);
            if let Some(peer) = node.and_then(|node| self.find_node_peer(node.id)) {
                peers.inherit_seed_state(now, peer, seed);
            }
        }
    }

    /// Returns the nodes of the merged registry. A node keeps its map's version when it learns of nodes from a peer, so
    /// a page that is not newer can still have the only way to the controller.
    fn merge_nodes(
        &self,
        now: MonotonicTime,
        peers: &Peers,
        map: &ClusterMap,
        page: &ClusterMap,
    ) -> Vec<NodeInfo> {
        if page.version > map.version {
            return page.nodes.clone();
        }
        let controller = std::cmp::max_by_key(&page.controller, &map.controller, |shard| shard.generation);
        let is_unreachable =
            |node_id| self.find_node_peer(node_id).is_none_or(|peer| peers[peer].may_be_removed(now));
        let is_adopted = |node: &&NodeInfo| {
            is_unreachable(node.id) && (page.version == map.version || controller.nodes.contains(&node.id))
        };
        let mut registry = ClusterMap { nodes: map.nodes.clone(), ..ClusterMap::default() };
        registry.insert_nodes(page.nodes.iter().filter(is_adopted).cloned().collect());
        registry.nodes
    }

    /// Returns whether the map has changed.
    pub fn merge_descriptors(&mut self, mut descriptors: Vec<ShardDescriptor>) -> bool {
        let Some(map) = &mut self.map else { return false };
        descriptors.retain(|descriptor| {
            let known = get_group(map, descriptor);
            known.id != descriptor.id
                || known.generation < descriptor.generation
                || descriptor.range.end < known.range.end
        });
        if descriptors.len() >= MIN_BATCH_LENGTH {
            Arc::make_mut(map).merge_descriptors(descriptors.clone());
        } else {
            descriptors.retain(|descriptor| Arc::make_mut(map).merge_descriptor(descriptor.clone()));
        }
        let map = Arc::clone(map);
        for descriptor in &descriptors {
            let shard = get_group(&map, descriptor);
            self.update_route(shard);
            let next = &map.shards[map.find_shard_index(&descriptor.range.end)];
            if descriptor.next_id.is_some() && !self.routes.contains_key(&RouteKey::Shard(next.id)) {
                // The parent's leader campaigns first.
                let leader = self.find_route(RouteKey::Shard(shard.id)).map(|route| route.leader);
                self.update_route(next).into_iter().for_each(|route| route.presume_leader(leader));
            }
        }
        !descriptors.is_empty()
    }

    /// A shard without a known node has no route, and any node redirects its requests.
    fn update_route(&mut self, shard: &ShardDescriptor) -> Option<&mut Route> {
        let key = RouteKey::Shard(shard.id);
        let members: Vec<_> =
            shard.nodes.iter().filter_map(|&node_id| self.find_node_peer(node_id)).collect();
        if members.len() < shard.nodes.len() {
            self.request_refresh(shard.range.start.clone());
        }
        let previous_leader = self.routes.remove(&key).map(|route| route.leader);
        let mut route = Route { start: shard.range.start.clone(), ..Route::new(members)? };
        route.presume_leader(previous_leader);
        Some(self.routes.entry(key).or_insert(route))
    }

    fn insert_node(&mut self, peers: &mut Peers, node: &NodeInfo) -> PeerIndex {
        let known_peer = self.find_node_peer(node.id).filter(|&peer| peers[peer].address == node.address);
        let peer = known_peer.unwrap_or_else(|| peers.add_peer(node.address.clone(), Some(node.clone())));
        self.routes.extend(Route::new(vec![peer]).map(|route| (RouteKey::Node(node.id), route)));
        peer
    }

    /// Fetches the rest of the first map from a random one of `nodes`, because all clients may have the same seeds.
    pub fn draw_map_source(&mut self, core_context: &mut CoreContext, peers: &mut Peers, nodes: &[NodeInfo]) {
        let Some(node) = nodes.choose(&mut core_context.random) else { return };
        let peer = self.insert_node(peers, node);
        let route = self.find_route(RouteKey::AnyNode).expect("a seed has answered");
        route.members.push(peer);
        route.leader = peer;
    }

    fn rebuild_routes(&mut self, core_context: &mut CoreContext, peers: &mut Peers) -> Vec<PeerIndex> {
        let Some(map) = self.map.clone() else { return Vec::new() };
        self.routes
            .retain(|key, _| !matches!(key, RouteKey::Node(node_id) if map.find_node(*node_id).is_none()));
        let mut members = Vec::from_iter(map.nodes.iter().map(|node| self.insert_node(peers, node)));
        // In any common order, all clients of a failed node would move to the same one.
        members.shuffle(&mut core_context.random);
        map.iter_groups().for_each(|shard| _ = self.update_route(shard));
        let mut unused = self.routes.remove(&RouteKey::AnyNode).map_or(Vec::new(), |route| route.members);
        unused.retain(|peer| !members.contains(peer));
        // Every node of this map may be decommissioned before the client next needs one.
        let is_unregistered =
            |&seed: &PeerIndex| map.nodes.iter().all(|node| node.address != peers[seed].address);
        members.extend(self.seeds.iter().copied().filter(is_unregistered));
        self.routes.extend(Route::new(members).map(|route| (RouteKey::AnyNode, route)));
        self.draw_any_node(core_context);
        unused
    }

    /// Sends later requests for any node to a random one.
    pub fn draw_any_node(&mut self, core_context: &mut CoreContext) {
        let node_count = self.map.as_ref().map(|map| map.nodes.len());
        let random = &mut core_context.random;
        let draw_number = self.draw_number.get_or_insert_with(|| random.random::<u16>().into());
        *draw_number += 1;
        let window_start = *draw_number / DRAWS_PER_WINDOW;
        if let Some(route) = self.find_route(RouteKey::AnyNode) {
            let node_count = node_count.unwrap_or(route.members.len());
            let index = window_start + random.random_range(0..node_count.min(DRAW_WINDOW_LENGTH));
            route.leader = route.members[index % node_count];
        }
    }

    pub fn draw_unregistered_seed(&self, core_context: &mut CoreContext) -> Option<PeerIndex> {
        let seeds = self.routes.get(&RouteKey::AnyNode)?.members.get(self.map.as_ref()?.nodes.len()..)?;
        seeds.choose(&mut core_context.random).copied()
    }

    pub fn request_refresh(&mut self, start: Position) {
        if self.stale_positions.len() < zonemeta_protocol::MAX_POSITION_COUNT
            && !self.stale_positions.contains(&start)
        {
            self.stale_positions.push(start);
        }
    }
}

/// Returns what `map` has at the start of `descriptor`.
fn get_group<'a>(map: &'a ClusterMap, descriptor: &ShardDescriptor) -> &'a ShardDescriptor {
    match descriptor.id {
        ShardId::CONTROLLER => &map.controller,
        _ => &map.shards[map.find_shard_index(&descriptor.range.start)],
    }
}
