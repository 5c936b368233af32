//! The cluster map, and the presumed leader of each shard.

use std::sync::Arc;

use rand::RngExt;
use rustc_hash::FxHashMap;
use zonemeta_protocol::{ClusterMap, MonotonicTime, NodeId, ShardId};

use super::peers::{PeerIndex, Peers};
use crate::effects::Environment;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum RouteKey {
    /// Any seed endpoint until the map is known, then any node.
    AnyNode,
    Node(NodeId),
    Shard(ShardId),
}

/// The peers that can answer a request.
pub(super) struct Route {
    /// Not empty. In order of preference for leadership.
    pub members: Vec<PeerIndex>,
    pub leader: PeerIndex,
    /// When a request last succeeded, and at which peer.
    pub last_success: Option<(MonotonicTime, PeerIndex)>,
}

impl Route {
    fn new(members: Vec<PeerIndex>) -> Option<Route> {
        Some(Route { leader: *members.first()?, members, last_success: None })
    }

    /// Returns the leader, or its first successor that is not suspect.
    pub fn find_responsive_peer(&self, peers: &Peers) -> Option<PeerIndex> {
        std::iter::once(&self.leader).chain(&self.members).copied().find(|&peer| !peers[peer].is_suspect)
    }

    /// Returns the member after `previous` in cyclic order, preferring one that is not suspect.
    pub fn select_next_peer(&self, peers: &Peers, previous: PeerIndex) -> PeerIndex {
        let start = self.members.iter().position(|&peer| peer == previous).map_or(0, |index| index + 1);
        let mut rotation = self.members.iter().copied().cycle().skip(start).take(self.members.len());
        let responsive_peer = rotation.find(|&peer| peer != previous && !peers[peer].is_suspect);
        responsive_peer.unwrap_or(self.members[start % self.members.len()])
    }
}

pub(super) struct Routes {
    pub map: Option<Arc<ClusterMap>>,
    routes: FxHashMap<RouteKey, Route>,
}

impl Routes {
    pub fn new(peers: &mut Peers, endpoints: &[String]) -> Routes {
        let seeds = endpoints.iter().map(|address| peers.add_peer(address.clone(), None)).collect();
        let routes = Route::new(seeds).map(|route| (RouteKey::AnyNode, route)).into_iter().collect();
        Routes { map: None, routes }
    }

    pub fn find_route(&mut self, key: RouteKey) -> Option<&mut Route> {
        self.routes.get_mut(&key)
    }

    pub fn find_node_peer(&self, node_id: NodeId) -> Option<PeerIndex> {
        self.routes.get(&RouteKey::Node(node_id)).map(|route| route.leader)
    }

    /// Adopts `map` if it is newer, and returns the peers that no route names any longer.
    pub fn install_map(
        &mut self,
        environment: &mut Environment,
        peers: &mut Peers,
        map: Arc<ClusterMap>,
    ) -> Vec<PeerIndex> {
        let is_stale = self.map.as_ref().is_some_and(|current| current.version >= map.version);
        if is_stale || map.nodes.is_empty() || map.shards.is_empty() {
            return Vec::new();
        }
        let mut members = Vec::new();
        for node in &map.nodes {
            let known_peer = self.find_node_peer(node.id).filter(|&peer| peers[peer].address == node.address);
            let peer = known_peer.unwrap_or_else(|| peers.add_peer(node.address.clone(), Some(node.clone())));
            self.routes.insert(
                RouteKey::Node(node.id),
                Route { members: vec![peer], leader: peer, last_success: None },
            );
            members.push(peer);
        }
        for shard in map.iter_groups() {
            let voters = shard.nodes.iter().filter_map(|&node_id| self.find_node_peer(node_id)).collect();
            self.routes.extend(Route::new(voters).map(|route| (RouteKey::Shard(shard.id), route)));
        }
        let leader = members[environment.random.random_range(0..members.len())];
        let previous = self
            .routes
            .insert(RouteKey::AnyNode, Route { members: members.clone(), leader, last_success: None });
        self.map = Some(map);
        previous.into_iter().flat_map(|route| route.members).filter(|peer| !members.contains(peer)).collect()
    }
}
