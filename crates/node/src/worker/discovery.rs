//! Spreads the registry and the controller's descriptor from node to node.
//!
//! The map normally comes from the controller. A node that was down while nodes were added or the controller moved
//! may know none of its voters, or lack the address of the candidate that needs its vote.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use zonemeta_protocol::{
    ClusterMap, MAX_NODE_COUNT, MonotonicTime, NodeId, NodeInfo, Operation, Position, Rejection, Reply,
    RequestBody, ShardId,
};

use super::{NodeContext, Worker};
use crate::Effect;
use crate::redirect::build_map_page;

/// The controller answers a report every second.
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(2);
/// Each new target costs a connection, so a node cycles through this many, and replaces one after each cycle.
const TARGET_COUNT: usize = 8;
/// In ticks. A read of a bad sector can take seconds, during which other updates of the map are dropped.
const MAP_REREAD_TICK_COUNT: usize = 4;
const DUPLICATE_WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Discovery {
    pub controller_silent_since: MonotonicTime,
    exchange_count: usize,
    duplicate_warning_at: MonotonicTime,
}

impl NodeContext {
    /// Whether the map file may be later than `map`. It may then have the only addresses of the controller's voters.
    pub(super) fn may_have_later_map_file(&self, map: &ClusterMap) -> bool {
        self.was_map_unreadable && map.version == self.initial_cluster.map.version
    }
}

impl Worker {
    /// Call on worker 0, about once a second.
    pub(super) fn tick_discovery(&mut self) {
        self.warn_of_duplicates();
        self.store_catalog();
        let registry = self.build_registry();
        if let Some(node_id) = self.choose_exchange_target() {
            let body = Box::new(RequestBody::ExchangeRegistry(registry.clone()));
            self.effect_buffer.effects.push(Effect::RunOperation(Operation::CallNode { node_id, body }));
            if self.is_controller_silent() {
                self.request_catalog_page(node_id);
            }
        }
        self.merge_registry(registry);
        self.reread_stored_registry();
        if self.context.map.find_node(self.context.node_id).is_none() {
            self.complete_bootstrap_registry(&self.node.clone().settings.initial_nodes);
        }
    }

    /// An added node whose map file is corrupt starts with the bootstrap's map, whose nodes may all be decommissioned. If its
    /// peers do too, no registry has a later version. While the controller is silent, it therefore takes the nodes that it
    /// lacks from any source. The controller's deltas remove those that are decommissioned.
    fn complete_bootstrap_registry(&mut self, nodes: &[NodeInfo]) {
        let (map, bootstrap_map) = (&self.context.map, &self.node.initial_cluster.map);
        let (version, is_added) =
            (bootstrap_map.version, bootstrap_map.find_node(self.context.node_id).is_none());
        if !is_added || map.version != version || !self.is_controller_silent() {
            return;
        }
        let mut unknown_nodes =
            Vec::from_iter(nodes.iter().filter(|node| map.find_node(node.id).is_none()).cloned());
        if !unknown_nodes.is_empty() {
            self.update_map(move |map| {
                unknown_nodes.retain(|node| map.version == version && map.find_node(node.id).is_none());
                map.insert_nodes(unknown_nodes);
            });
        }
    }

    fn reread_stored_registry(&mut self) {
        if self.node.may_have_later_map_file(&self.context.map)
            && self.discovery.exchange_count.is_multiple_of(MAP_REREAD_TICK_COUNT)
        {
            let node = self.node.clone();
            self.update_map(move |map| {
                if let Ok((stored, _)) = node.disk.read_map(&node.initial_cluster) {
                    map.merge_registry(&stored);
                }
            });
        }
    }

    fn warn_of_duplicates(&mut self) {
        let now = self.context.now.monotonic;
        let is_due = now >= self.discovery.duplicate_warning_at;
        for peer in self.context.view.peers.iter().filter(|peer| is_due && peer.is_duplicated) {
            self.discovery.duplicate_warning_at = now + DUPLICATE_WARNING_INTERVAL;
            tracing::warn!(
                node_id = peer.node_id.0,
                "two processes use one node ID; stop the one that is not at the registered address"
            );
        }
    }

    pub(super) fn is_controller_silent(&self) -> bool {
        self.context.now.monotonic - self.discovery.controller_silent_since >= CONTROLLER_TIMEOUT
    }

    /// Returns any node while the controller is silent, and otherwise a silent peer, which may not know this node.
    fn choose_exchange_target(&mut self) -> Option<NodeId> {
        let (map, local_id) = (&self.context.map, self.context.node_id);
        let node_ids: Vec<NodeId> = if self.is_controller_silent() {
            map.nodes.iter().map(|node| node.id).filter(|&node_id| node_id != local_id).collect()
        } else {
            let silent_peers = self.context.view.peers.iter().filter(|peer| peer.granted_epoch.is_none());
            silent_peers.map(|peer| peer.node_id).collect()
        };
        self.discovery.exchange_count += 1;
        let count = self.discovery.exchange_count;
        // Nodes choose independently, so news reaches all of them in a logarithmic number of rounds.
        let first_index = rustc_hash::FxBuildHasher.hash_one(local_id) as u32 as usize;
        node_ids
            .get((first_index + count / TARGET_COUNT + count % TARGET_COUNT) % node_ids.len().max(1))
            .copied()
    }

    /// A local replica of the controller may be ahead of the map.
    fn build_registry(&self) -> Arc<ClusterMap> {
        let mut registry = build_map_page(&self.context.map, &Position::default(), 0);
        if let Some(shard) = self.shards.get(&ShardId::CONTROLLER) {
            registry.merge_descriptor(shard.replica.get_descriptor().clone());
        }
        Arc::new(registry)
    }

    pub(super) fn exchange_registry(&mut self, registry: Arc<ClusterMap>) -> Result<Reply, Rejection> {
        let (nodes, controller) = (&registry.nodes, &registry.controller);
        let is_valid = registry.cluster_id == self.context.map.cluster_id
            && nodes.len() <= MAX_NODE_COUNT
            && nodes.iter().try_for_each(NodeInfo::validate).is_ok()
            && (controller.id, controller.nodes.len())
                == (ShardId::CONTROLLER, self.context.map.controller.nodes.len());
        if !is_valid {
            return Err(Rejection::InvalidArgument(format!(
                "the registry is malformed; expected this cluster's ID and controller, and at most {MAX_NODE_COUNT} valid nodes"
            )));
        }
        self.merge_registry(registry);
        Ok(Reply::Map(self.build_registry()))
    }

    /// Lets the node admit `nodes`, whose registration it has missed, so that a recovery can give them voters.
    pub(super) fn insert_announced_nodes(&mut self, mut nodes: Vec<NodeInfo>) -> Result<Reply, Rejection> {
        let map = &self.context.map;
        nodes.retain(|node| map.find_node(node.id).is_none_or(|known| known.zone != node.zone));
        for node in &nodes {
            node.validate().map_err(|error| Rejection::InvalidArgument(error.message))?;
            let NodeInfo { id, zone, .. } = node;
            let message = if let Some(known) = map.find_node(*id) {
                format!("zone of node {id} is {zone:?}; expected its registered zone {:?}", known.zone)
            } else if map.nodes.iter().all(|known| known.zone != *zone) {
                format!("zone of node {id} is {zone:?}; expected a zone of this cluster")
            } else if map.nodes.len() + nodes.len() > MAX_NODE_COUNT {
                format!("the registry would exceed {MAX_NODE_COUNT} nodes")
            } else if !self.is_controller_silent() {
                format!("the controller answers; register node {id} with `zonemeta admin add-node`")
            } else {
                continue;
            };
            return Err(Rejection::InvalidArgument(message));
        }
        if !nodes.is_empty() {
            self.update_map(move |map| map.insert_nodes(nodes));
        }
        Ok(Reply::Map(self.build_registry()))
    }

    pub(super) fn merge_registry(&mut self, registry: Arc<ClusterMap>) {
        if self.context.map.lacks_part_of(&registry) {
            self.update_map(move |map| map.merge_registry(&registry));
        } else {
            self.complete_bootstrap_registry(&registry.nodes);
        }
    }
}
