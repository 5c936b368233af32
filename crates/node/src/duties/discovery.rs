//! Spreads the registry and the controller's descriptor from node to node.
//!
//! The map normally comes from the controller. A node that was down while nodes were added or the controller moved
//! may know none of its voters, or lack the address of the candidate that needs its vote.

use std::sync::Arc;
use std::time::Duration;

use zonemeta_protocol::codec::compute_digest;
use zonemeta_protocol::{
    ClusterMap, Feature, MAX_NODE_COUNT, MonotonicTime, NodeId, NodeInfo, Operation, Position, Rejection,
    Reply, RequestBody, ShardId,
};

use super::catalog::CatalogCopy;
use super::map_updates::{MapUpdater, may_have_later_map_file};
use super::targets::TargetCycle;
use crate::Exchange;
use crate::redirect::build_map_page;
use crate::worker::WorkerHandle;

/// Registries can differ for good, such as by a removed node. The same two are exchanged at most this often.
const REPETITION_INTERVAL: Duration = Duration::from_secs(8);
/// In ticks. A read of a bad sector can take seconds, during which other updates of the map are dropped.
const MAP_REREAD_TICK_COUNT: usize = 4;
const DUPLICATE_WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Discovery {
    pub map_updater: MapUpdater,
    targets: TargetCycle,
    /// The local and the remote digest of each recent exchange of registries, and its time.
    recent_exchanges: Vec<((u64, u64), MonotonicTime)>,
    duplicate_warning_at: MonotonicTime,
}

/// A local replica of the controller may be ahead of the map.
fn build_registry(worker: &WorkerHandle) -> Arc<ClusterMap> {
    let mut registry = build_map_page(&worker.context.map, &Position::default(), 0);
    if let Some(descriptor) = worker.find_descriptor(ShardId::CONTROLLER) {
        registry.merge_descriptor(descriptor.clone());
    }
    Arc::new(registry)
}

/// Returns those of the registry and of the catalog.
pub(super) fn compute_digests(worker: &WorkerHandle, catalog: &CatalogCopy) -> [u64; 2] {
    let registry = build_registry(worker);
    [compute_digest(&(&registry.nodes, registry.controller.generation)), catalog.get_cache().get_digest()]
}

fn send_registry(worker: &mut WorkerHandle, node_id: NodeId) {
    let body = Box::new(RequestBody::ExchangeRegistry(build_registry(worker)));
    worker.run_exchange(Exchange::Registry(node_id), Operation::CallNode { node_id, body });
}

impl Discovery {
    /// Call about once a second.
    pub fn handle_slow_tick(&mut self, worker: &mut WorkerHandle, catalog: &mut CatalogCopy) {
        self.warn_of_duplicates(worker);
        if let Some(node_id) = self.choose_exchange_target(worker) {
            if !Feature::PeerSync.is_enabled(worker.context.cluster_version) {
                if worker.can_start_exchange(Exchange::Registry(node_id)) {
                    send_registry(worker, node_id);
                }
                catalog.request_page(worker, node_id);
            } else if worker.can_start_exchange(Exchange::Digests(node_id)) {
                let body = Box::new(RequestBody::GetDigests);
                worker.run_exchange(Exchange::Digests(node_id), Operation::CallNode { node_id, body });
            }
        }
        self.merge_registry(worker, build_registry(worker));
        self.reread_stored_registry(worker);
        if worker.context.map.find_node(worker.context.node_id).is_none() {
            self.complete_bootstrap_registry(worker, &worker.node.clone().settings.initial_nodes);
        }
    }

    /// Starts the exchanges with `node_id` for which its `digests` differ from the local ones.
    pub fn compare_digests(
        &mut self,
        worker: &mut WorkerHandle,
        catalog: &mut CatalogCopy,
        node_id: NodeId,
        [registry_digest, catalog_digest]: [u64; 2],
    ) {
        let [local_registry_digest, local_catalog_digest] = compute_digests(worker, catalog);
        let (now, digests) = (worker.context.now.monotonic, (local_registry_digest, registry_digest));
        self.recent_exchanges.retain(|&(_, time)| now - time < REPETITION_INTERVAL);
        if local_registry_digest != registry_digest
            && self.recent_exchanges.iter().all(|&(exchanged, _)| exchanged != digests)
            && worker.can_start_exchange(Exchange::Registry(node_id))
        {
            self.recent_exchanges.push((digests, now));
            send_registry(worker, node_id);
        }
        if local_catalog_digest != catalog_digest {
            catalog.request_page(worker, node_id);
        }
    }

    /// An added node whose map file is corrupt starts with the bootstrap's map, whose nodes may all be decommissioned. If its
    /// peers do too, no registry has a later version. While the controller is silent, it therefore takes the nodes that it
    /// lacks from any source. The controller's deltas remove those that are decommissioned.
    fn complete_bootstrap_registry(&mut self, worker: &mut WorkerHandle, nodes: &[NodeInfo]) {
        let (map, bootstrap_map) = (&worker.context.map, &worker.node.initial_cluster.map);
        let (version, is_added) =
            (bootstrap_map.version, bootstrap_map.find_node(worker.context.node_id).is_none());
        if !is_added || map.version != version || !worker.is_controller_silent() {
            return;
        }
        let mut unknown_nodes =
            Vec::from_iter(nodes.iter().filter(|node| map.find_node(node.id).is_none()).cloned());
        if !unknown_nodes.is_empty() {
            self.map_updater.update_map(worker, move |map| {
                unknown_nodes.retain(|node| map.version == version && map.find_node(node.id).is_none());
                map.insert_nodes(unknown_nodes);
            });
        }
    }

    fn reread_stored_registry(&mut self, worker: &mut WorkerHandle) {
        if may_have_later_map_file(worker.node, &worker.context.map)
            && self.targets.selection_count.is_multiple_of(MAP_REREAD_TICK_COUNT)
        {
            let node = worker.node.clone();
            self.map_updater.update_map(worker, move |map| {
                if let Ok((stored, _)) = node.disk.read_map(&node.initial_cluster) {
                    map.merge_registry(&stored);
                }
            });
        }
    }

    fn warn_of_duplicates(&mut self, worker: &WorkerHandle) {
        let now = worker.context.now.monotonic;
        let is_due = now >= self.duplicate_warning_at;
        for peer in worker.context.view.peers.iter().filter(|peer| is_due && peer.is_duplicated) {
            self.duplicate_warning_at = now + DUPLICATE_WARNING_INTERVAL;
            tracing::warn!(
                node_id = peer.node_id.0,
                "two processes use one node ID; stop the one that is not at the registered address"
            );
        }
    }

    /// Returns any node while the controller is silent, and otherwise a silent peer, which may not know this node.
    fn choose_exchange_target(&mut self, worker: &WorkerHandle) -> Option<NodeId> {
        let (map, local_id) = (&worker.context.map, worker.context.node_id);
        let node_ids: Vec<NodeId> = if worker.is_controller_silent() {
            map.nodes.iter().map(|node| node.id).filter(|&node_id| node_id != local_id).collect()
        } else {
            let silent_peers = worker.context.view.peers.iter().filter(|peer| peer.granted_epoch.is_none());
            silent_peers.map(|peer| peer.node_id).collect()
        };
        self.targets.select_next_target(local_id, &node_ids)
    }

    pub fn exchange_registry(
        &mut self,
        worker: &mut WorkerHandle,
        registry: Arc<ClusterMap>,
    ) -> Result<Reply, Rejection> {
        let (nodes, controller) = (&registry.nodes, &registry.controller);
        let is_valid = registry.cluster_id == worker.context.map.cluster_id
            && nodes.len() <= MAX_NODE_COUNT
            && nodes.iter().try_for_each(NodeInfo::validate).is_ok()
            && (controller.id, controller.nodes.len())
                == (ShardId::CONTROLLER, worker.context.map.controller.nodes.len());
        if !is_valid {
            return Err(Rejection::InvalidArgument(format!(
                "the registry is malformed; expected this cluster's ID and controller, and at most {MAX_NODE_COUNT} valid nodes"
            )));
        }
        self.merge_registry(worker, registry);
        Ok(Reply::Map(build_registry(worker)))
    }

    /// Lets the node admit `nodes`, whose registration it has missed, so that a recovery can give them voters.
    pub fn insert_announced_nodes(
        &mut self,
        worker: &mut WorkerHandle,
        mut nodes: Vec<NodeInfo>,
    ) -> Result<Reply, Rejection> {
        let map = &worker.context.map;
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
            } else if !worker.is_controller_silent() {
                format!("the controller answers; register node {id} with `zonemeta admin add-node`")
            } else {
                continue;
            };
            return Err(Rejection::InvalidArgument(message));
        }
        if !nodes.is_empty() {
            self.map_updater.update_map(worker, move |map| map.insert_nodes(nodes));
        }
        Ok(Reply::Map(build_registry(worker)))
    }

    pub fn merge_registry(&mut self, worker: &mut WorkerHandle, registry: Arc<ClusterMap>) {
        if worker.context.map.lacks_part_of(&registry) {
            self.map_updater.update_map(worker, move |map| map.merge_registry(&registry));
        } else {
            self.complete_bootstrap_registry(worker, &registry.nodes);
        }
    }
}
