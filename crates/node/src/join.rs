//! How a node with an empty disk finds its cluster. Any member admits a registered node.
//!
//! A node never creates a cluster by itself, because a first start looks like one after the loss of every disk that it
//! reaches. Only a [`BootstrapRequest`] that names its current disk makes it do so.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use zonemeta_liveness::Heartbeat;
use zonemeta_protocol::{
    BootstrapRequest, ClusterId, ClusterMap, DiskId, NodeId, NodeInfo, Rejection, ShardDescriptor,
};
use zonemeta_storage::StorageResult;

use crate::disk::{Disk, InitialCluster};
use crate::peer_frame::FrameBody;
use crate::{NodeSettings, PeerFrame, format_migration};

pub const JOIN_INTERVAL: Duration = Duration::from_millis(100);
/// In a larger cluster a node skips ticks. Each request can cost its receiver a connection and a copy of the map.
const MAX_REQUESTS_PER_TICK: usize = 30;
/// Ten heartbeat intervals.
const HEARTBEAT_WAIT_TICK_COUNT: usize = 6;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum JoinMessage {
    /// From a node of 0.3.0 that would create a cluster by itself. It is ignored.
    Proposal {
        nonce: u64,
    },
    /// Only a node of 0.3.0 sets `consent`, to the nonce of a proposal.
    Request {
        nonce: u64,
        disk_id: DiskId,
        consent: Option<u64>,
    },
    /// Reserves an index of the positional encoding.
    Retired,
    Response {
        cluster_version: u32,
        response: JoinResponse,
    },
    /// From a member with the marker of [`crate::format_migration`], which the new member inherits. No node of 0.3.0
    /// belongs to such a cluster.
    MigratedResponse {
        cluster_version: u32,
        response: JoinResponse,
    },
}

/// From a member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct JoinResponse {
    /// The request's.
    nonce: u64,
    initial_cluster: Arc<InitialCluster>,
    /// The member's registry and controller, with which the node can fetch the rest of the map.
    nodes: Vec<NodeInfo>,
    controller: Box<ShardDescriptor>,
}

impl JoinMessage {
    pub fn build_response(
        nonce: u64,
        initial_cluster: Arc<InitialCluster>,
        map: &ClusterMap,
        cluster_version: u32,
        is_migrated: bool,
    ) -> JoinMessage {
        let (nodes, controller) = (map.nodes.clone(), Box::new(map.controller.clone()));
        let response = JoinResponse { nonce, initial_cluster, nodes, controller };
        match is_migrated {
            true => JoinMessage::MigratedResponse { cluster_version, response },
            false => JoinMessage::Response { cluster_version, response },
        }
    }

    pub fn into_frame(self) -> PeerFrame {
        PeerFrame(FrameBody::Join(self))
    }
}

fn verify_cluster_id(settings: &NodeSettings, cluster_id: ClusterId) -> io::Result<()> {
    let Some(expected) = settings.cluster_id.filter(|&expected| expected != cluster_id) else {
        return Ok(());
    };
    let message = format!(
        "the cluster is {cluster_id}; expected cluster {expected} of the configuration or certificate"
    );
    Err(io::Error::new(io::ErrorKind::InvalidInput, message))
}

/// Fails if `registered_nodes` has this node in another zone than its configuration. The planner would give it the
/// votes of that zone, and its real zone would hold two voters of a shard.
pub(crate) fn verify_zone(settings: &NodeSettings, registered_nodes: &[NodeInfo]) -> StorageResult<()> {
    let node_id = settings.node_id;
    let zones = [&settings.initial_nodes[..], registered_nodes]
        .map(|nodes| nodes.iter().find(|node| node.id == node_id).map(|node| &node.zone));
    match zones {
        [Some(configured), Some(registered)] if configured != registered => {
            let message = format!(
                "nodes.zone of node {node_id} is {configured:?}; expected its registered zone {registered:?}. \
                 To change a host's zone, decommission this ID and add the host as a new node"
            );
            Err(io::Error::new(io::ErrorKind::InvalidInput, message).into())
        }
        _ => Ok(()),
    }
}

pub struct Joiner {
    settings: NodeSettings,
    disk: Disk,
    rng: SmallRng,
    nonce: u64,
    tick_count: usize,
    /// Why a cluster is known to exist, in case the operator's inventory is outdated.
    bootstrap_objection: Option<String>,
    /// The node takes part in no bootstrap until `tick_count` reaches this.
    bootstrap_tick: usize,
    /// The nodes that have answered for another cluster.
    foreign_ids: BTreeSet<NodeId>,
}

impl Joiner {
    pub(crate) fn new(settings: NodeSettings, disk: Disk, mut rng: SmallRng) -> StorageResult<Joiner> {
        let bootstrap_objection = (disk.list_abandoned_directories()?.first()).map(|path| {
            format!("{path:?} holds data, which a new cluster would erase; expected an empty data_directory")
        });
        Ok(Joiner {
            settings,
            disk,
            nonce: rng.random(),
            tick_count: 0,
            rng,
            bootstrap_objection,
            bootstrap_tick: 0,
            foreign_ids: BTreeSet::new(),
        })
    }

    /// Once this is true, [`crate::open_node`] returns a member.
    pub fn is_joined(&self) -> bool {
        self.disk.identity.initial_cluster.is_some()
    }

    /// Postpones any bootstrap until the members of an existing cluster have had time to reach
    /// [`Joiner::handle_heartbeat`]. Call before the first tick.
    pub fn await_heartbeats(&mut self) {
        self.bootstrap_tick = HEARTBEAT_WAIT_TICK_COUNT;
    }

    pub fn handle_heartbeat(&mut self, &Heartbeat { cluster_id, from, to, .. }: &Heartbeat) {
        let NodeSettings { node_id, initial_nodes, .. } = &self.settings;
        // A member in `initial_nodes` admits this node.
        let is_added = initial_nodes.iter().all(|node| node.id != from);
        if self.bootstrap_objection.is_none()
            && is_added
            && to == *node_id
            && verify_cluster_id(&self.settings, cluster_id).is_ok()
        {
            let objection = format!(
                "node {from} belongs to cluster {cluster_id} with this node. If no node of [[nodes]] is a member any more, \
                 add node {from} there and restart this node"
            );
            tracing::warn!("{objection}");
            self.bootstrap_objection = Some(objection);
        }
    }

    /// Call every [`JOIN_INTERVAL`].
    pub fn handle_tick(&mut self) -> Vec<(NodeId, PeerFrame)> {
        let nodes = &self.settings.initial_nodes;
        self.tick_count += 1;
        if !(self.tick_count - 1).is_multiple_of(nodes.len().div_ceil(MAX_REQUESTS_PER_TICK)) {
            return Vec::new();
        }
        // The node with the lowest ID is the first member of a new cluster. Later it may be down.
        let random_id = nodes[self.rng.random_range(0..nodes.len())].id;
        let targets = nodes.iter().map(|node| node.id).min().into_iter().chain([random_id]);
        let request =
            JoinMessage::Request { nonce: self.nonce, disk_id: self.disk.get_disk_id(), consent: None };
        targets
            .filter(|&id| id != self.settings.node_id)
            .map(|id| (id, request.clone().into_frame()))
            .collect()
    }

    /// Blocks on the disk when the node joins.
    pub fn handle_frame(&mut self, from: NodeId, frame: PeerFrame) -> StorageResult<()> {
        let is_migrated = matches!(frame.0, FrameBody::Join(JoinMessage::MigratedResponse { .. }));
        let FrameBody::Join(
            JoinMessage::Response { cluster_version, response }
            | JoinMessage::MigratedResponse { cluster_version, response },
        ) = frame.0
        else {
            return Ok(());
        };
        let JoinResponse { nonce, initial_cluster, nodes, controller } = response;
        if nonce != self.nonce || self.is_joined() {
            return Ok(());
        }
        if let Err(error) = verify_cluster_id(&self.settings, initial_cluster.map.cluster_id) {
            if self.foreign_ids.insert(from) {
                tracing::warn!(%error, "ignoring node {from} of [[nodes]]");
            }
            return Ok(());
        }
        let map = ClusterMap { nodes, controller: *controller, ..initial_cluster.map.clone() };
        if is_migrated {
            self.disk.store_marker(format_migration::MARKER_NAME, true)?;
        }
        self.join_cluster(initial_cluster, &map, cluster_version)
    }

    /// Blocks on the disk when the node creates the cluster.
    pub fn handle_bootstrap(
        &mut self,
        request: &BootstrapRequest,
    ) -> StorageResult<Result<DiskId, Rejection>> {
        if self.is_joined() || self.tick_count < self.bootstrap_tick {
            return Ok(Err(Rejection::Overloaded { retry_after_ms: JOIN_INTERVAL.as_millis() as u32 }));
        }
        if let Err(reason) = self.validate_bootstrap(request) {
            return Ok(Err(Rejection::InvalidArgument(reason)));
        }
        if !request.disk_ids.is_empty() {
            self.create_cluster(request)?;
        }
        Ok(Ok(self.disk.get_disk_id()))
    }

    /// For simulations, in place of `zonemeta admin bootstrap`: adds this node's disk to `request` unless it has one, and
    /// creates the cluster once it has every node's.
    pub fn advance_bootstrap(&mut self, request: &mut BootstrapRequest) -> StorageResult<()> {
        let node_id = self.settings.node_id;
        if request.zones.contains_key(&node_id)
            && !request.disk_ids.contains_key(&node_id)
            && let Ok(disk_id) =
                self.handle_bootstrap(&BootstrapRequest { disk_ids: BTreeMap::new(), ..request.clone() })?
        {
            request.disk_ids.insert(node_id, disk_id);
        }
        match request.find_creator() == Some(node_id) {
            true => self.handle_bootstrap(request).map(drop),
            false => Ok(()),
        }
    }

    fn validate_bootstrap(&self, request: &BootstrapRequest) -> Result<(), String> {
        let (node_id, disk_id) = (self.settings.node_id, self.disk.get_disk_id());
        self.bootstrap_objection.clone().map_or(Ok(()), Err)?;
        verify_cluster_id(&self.settings, request.cluster_id).map_err(|error| error.to_string())?;
        let zones = BootstrapRequest::new(request.cluster_id, &self.settings.initial_nodes).zones;
        if let Some(id) =
            zones.keys().chain(request.zones.keys()).find(|id| zones.get(id) != request.zones.get(id))
        {
            return Err(format!(
                "[[nodes]] and the inventory differ in node {id}; expected the same nodes and zones"
            ));
        }
        let is_creator = request.find_creator() == Some(node_id) && request.disk_ids[&node_id] == disk_id;
        if !request.disk_ids.is_empty() && !is_creator {
            return Err(format!(
                "disk_ids does not start with disk {disk_id} of node {node_id}, or lacks a node"
            ));
        }
        Ok(())
    }

    fn create_cluster(&mut self, request: &BootstrapRequest) -> StorageResult<()> {
        let NodeSettings { initial_nodes, shards_per_node, initial_map, .. } = &self.settings;
        let cluster_id = request.cluster_id;
        let map = match initial_map {
            Some(map) => ClusterMap { cluster_id, ..ClusterMap::clone(map) },
            None => zonemeta_placement::plan_initial_map(cluster_id, initial_nodes, *shards_per_node)
                .map_err(|error| io::Error::new(io::ErrorKind::InvalidInput, error.message))?,
        };
        self.join_cluster(
            Arc::new(InitialCluster { map: map.clone(), disk_ids: request.disk_ids.clone() }),
            &map,
            self.settings.initial_cluster_version,
        )
    }

    fn join_cluster(
        &mut self,
        initial_cluster: Arc<InitialCluster>,
        map: &ClusterMap,
        cluster_version: u32,
    ) -> StorageResult<()> {
        let node_id = self.settings.node_id;
        if map.find_node(node_id).is_none() {
            let message =
                format!("id is {node_id}, but cluster {} has no such node", initial_cluster.map.cluster_id);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message).into());
        }
        verify_zone(&self.settings, &map.nodes)?;
        tracing::info!(cluster_id = initial_cluster.map.cluster_id.0, "joined the cluster");
        if cluster_version > self.disk.load_cluster_version()? {
            self.disk.write_cluster_version(cluster_version)?;
        }
        if *map != initial_cluster.map {
            self.disk.write_map(map)?;
        }
        self.disk.identity.initial_cluster = Some(initial_cluster);
        self.disk.write_identity()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use zonemeta_storage::memory::MemoryFileSystem;

    use super::*;

    #[test]
    fn inherit_migration_marker_before_joining() {
        let nodes = Vec::from_iter((1..=3).map(|id| NodeInfo {
            id: NodeId(id),
            zone: format!("zone-{id}"),
            address: format!("node-{id}:7400"),
        }));
        let map = zonemeta_placement::plan_initial_map(ClusterId(1), &nodes, 1).unwrap();
        let initial_cluster = Arc::new(InitialCluster { map: map.clone(), disk_ids: BTreeMap::new() });
        let settings = NodeSettings::new(NodeId(1), nodes, "/data".into());
        for is_migrated in [false, true] {
            for operation_count in 0.. {
                let fs = Arc::new(MemoryFileSystem::new(0));
                let open_disk = || Disk::open(fs.clone(), "/data".into(), NodeId(1), [1, 2]).unwrap();
                let mut joiner =
                    Joiner::new(settings.clone(), open_disk(), SmallRng::seed_from_u64(0)).unwrap();
                let response =
                    JoinMessage::build_response(joiner.nonce, initial_cluster.clone(), &map, 6, is_migrated);
                fs.fail_after(Some(operation_count));
                let is_complete = joiner.handle_frame(NodeId(2), response.into_frame()).is_ok();
                fs.fail_after(None);
                fs.simulate_power_loss();
                let disk = open_disk();
                if is_complete || disk.identity.initial_cluster.is_some() {
                    assert_eq!(disk.has_marker(format_migration::MARKER_NAME).unwrap(), is_migrated);
                }
                if is_complete {
                    break;
                }
            }
        }
    }
}
