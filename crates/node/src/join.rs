//! How a node with an empty disk finds its cluster, or helps to bootstrap it. Any member admits a registered node.
//!
//! The initial node with the lowest ID coordinates. It creates the cluster only when every other initial node
//! has consented to its current proposal, and a node that belongs to a cluster never consents. A node that
//! consents to a new proposal changes its nonce, so an answer from an earlier coordinator, delayed while that
//! one lost its disk, cannot start a second cluster.
//!
//! If every initial node has lost its disk, only the heartbeats of the nodes that were added later show the cluster.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use zonemeta_liveness::Heartbeat;
use zonemeta_protocol::{ClusterId, ClusterMap, DiskId, NodeId, NodeInfo, ShardDescriptor};
use zonemeta_storage::StorageResult;

use crate::disk::{Disk, InitialCluster};
use crate::peer_frame::FrameBody;
use crate::{NodeSettings, PeerFrame};

pub const JOIN_INTERVAL: Duration = Duration::from_millis(100);
/// In a larger cluster a node skips ticks. Each request can cost its receiver a connection and a copy of the map.
const MAX_REQUESTS_PER_TICK: usize = 30;
/// Ten heartbeat intervals.
const HEARTBEAT_WAIT_TICK_COUNT: usize = 6;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum JoinMessage {
    Proposal {
        nonce: u64,
    },
    /// `consent` is the nonce of a proposal.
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
    ) -> JoinMessage {
        let (nodes, controller) = (map.nodes.clone(), Box::new(map.controller.clone()));
        let response = JoinResponse { nonce, initial_cluster, nodes, controller };
        JoinMessage::Response { cluster_version, response }
    }

    pub fn into_frame(self) -> PeerFrame {
        PeerFrame(FrameBody::Join(self))
    }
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
    /// False once a cluster is known to exist: the directory holds data without an identity, which a new cluster would
    /// erase, or an added node has sent a heartbeat.
    may_bootstrap: bool,
    /// The node takes part in no bootstrap until `tick_count` reaches this.
    bootstrap_tick: usize,
    consent: Option<u64>,
    /// On the coordinator: the disks of the nodes that have consented.
    consents: BTreeMap<NodeId, DiskId>,
}

impl Joiner {
    pub(crate) fn new(settings: NodeSettings, disk: Disk, mut rng: SmallRng) -> StorageResult<Joiner> {
        let may_bootstrap = disk.list_abandoned_directories()?.is_empty();
        let consents = BTreeMap::from([(settings.node_id, disk.get_disk_id())]);
        Ok(Joiner {
            settings,
            disk,
            nonce: rng.random(),
            tick_count: 0,
            rng,
            may_bootstrap,
            bootstrap_tick: 0,
            consent: None,
            consents,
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

    /// An initial node that is a member needs no rule, because it never consents.
    pub fn handle_heartbeat(&mut self, &Heartbeat { cluster_id, from, to, .. }: &Heartbeat) {
        let is_added = self.settings.initial_nodes.iter().all(|node| node.id != from);
        if self.may_bootstrap && is_added && to == self.settings.node_id {
            tracing::warn!(
                "node {from} belongs to cluster {cluster_id} with this node, which therefore starts no new cluster. If no \
                 node of [[nodes]] is a member any more, add node {from} there and restart this node"
            );
            (self.may_bootstrap, self.consent) = (false, None);
        }
    }

    fn can_bootstrap(&self) -> bool {
        self.may_bootstrap && self.tick_count >= self.bootstrap_tick
    }

    fn find_coordinator(&self) -> Option<NodeId> {
        self.settings.initial_nodes.iter().map(|node| node.id).min()
    }

    /// Call every [`JOIN_INTERVAL`].
    pub fn handle_tick(&mut self) -> Vec<(NodeId, PeerFrame)> {
        let nodes = &self.settings.initial_nodes;
        self.tick_count += 1;
        if !(self.tick_count - 1).is_multiple_of(nodes.len().div_ceil(MAX_REQUESTS_PER_TICK)) {
            return Vec::new();
        }
        // Any member can answer, and the coordinator may be down.
        let random_node = nodes[self.rng.random_range(0..nodes.len())].id;
        let targets = self.find_coordinator().into_iter().chain([random_node]);
        let mut frames: Vec<_> =
            targets.filter(|&id| id != self.settings.node_id).map(|id| (id, self.build_request())).collect();
        if self.can_bootstrap() && self.find_coordinator() == Some(self.settings.node_id) {
            let pending_nodes = nodes.iter().filter(|node| !self.consents.contains_key(&node.id));
            frames.extend(
                pending_nodes.map(|node| (node.id, JoinMessage::Proposal { nonce: self.nonce }.into_frame())),
            );
        }
        frames
    }

    fn build_request(&self) -> PeerFrame {
        JoinMessage::Request { nonce: self.nonce, disk_id: self.disk.get_disk_id(), consent: self.consent }
            .into_frame()
    }

    /// Blocks on the disk when the node joins.
    pub fn handle_frame(
        &mut self,
        from: NodeId,
        frame: PeerFrame,
    ) -> StorageResult<Vec<(NodeId, PeerFrame)>> {
        let (FrameBody::Join(message), false) = (frame.0, self.is_joined()) else { return Ok(Vec::new()) };
        match message {
            JoinMessage::Proposal { nonce }
                if self.can_bootstrap() && self.find_coordinator() == Some(from) =>
            {
                if self.consent.replace(nonce) != Some(nonce) {
                    self.nonce = self.rng.random();
                }
                return Ok(vec![(from, self.build_request())]);
            }
            JoinMessage::Request { disk_id, consent, .. }
                if self.may_bootstrap && consent == Some(self.nonce) =>
            {
                self.consents.insert(from, disk_id);
                if self.settings.initial_nodes.iter().all(|node| self.consents.contains_key(&node.id)) {
                    self.bootstrap_cluster()?;
                }
            }
            JoinMessage::Response { cluster_version, response } => {
                self.handle_response(response, cluster_version)?
            }
            _ => {}
        }
        Ok(Vec::new())
    }

    fn handle_response(&mut self, response: JoinResponse, cluster_version: u32) -> StorageResult<()> {
        let JoinResponse { nonce, initial_cluster, nodes, controller } = response;
        if nonce != self.nonce {
            return Ok(());
        }
        // Removed nodes that restart with empty disks bootstrap again, and this node may have consented.
        let is_founder =
            initial_cluster.disk_ids.get(&self.settings.node_id) == Some(&self.disk.get_disk_id());
        let mut configured_ids = self.settings.initial_nodes.iter().map(|node| node.id);
        if is_founder && let Some(id) = configured_ids.find(|id| !initial_cluster.disk_ids.contains_key(id)) {
            tracing::warn!(
                "ignoring the new cluster {}, which lacks node {id} of [[nodes]]",
                initial_cluster.map.cluster_id
            );
            return Ok(());
        }
        let map = ClusterMap { nodes, controller: *controller, ..initial_cluster.map.clone() };
        self.join_cluster(initial_cluster, &map, cluster_version)
    }

    fn bootstrap_cluster(&mut self) -> StorageResult<()> {
        let NodeSettings { initial_nodes, shards_per_node, initial_map, .. } = &self.settings;
        let cluster_id = ClusterId(self.rng.random());
        let map = match initial_map {
            Some(map) => ClusterMap { cluster_id, ..ClusterMap::clone(map) },
            None => zonemeta_placement::plan_initial_map(cluster_id, initial_nodes, *shards_per_node)
                .map_err(|error| io::Error::new(io::ErrorKind::InvalidInput, error.message))?,
        };
        self.join_cluster(
            Arc::new(InitialCluster { map: map.clone(), disk_ids: self.consents.clone() }),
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
