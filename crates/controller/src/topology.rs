//! The node registry and the shard map in memory, including changes that are not committed yet.
//!
//! Every node holds the bootstrap map, so only changes to it are stored. Each has a version, and a node follows
//! the map by fetching those after its own.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zonemeta_protocol::codec::Tagged;
use zonemeta_protocol::paging::take_page_of_size;
use zonemeta_protocol::{
    ClusterMap, MAP_PAGE_BYTES, MapDelta, NodeId, NodeInfo, NodeMode, ShardDescriptor, ShardId,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MapChange {
    Node { info: NodeInfo, mode: NodeMode },
    RemovedNode(NodeId),
    Shard(ShardDescriptor),
    FailureDomain(Tagged<FailureDomainChange>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FailureDomainChange {
    pub node_id: NodeId,
    pub name: Option<String>,
}

/// A change replaces the previous one with the same subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Subject {
    Node(NodeId),
    Shard(ShardId),
    FailureDomain(NodeId),
}

impl MapChange {
    pub fn get_subject(&self) -> Subject {
        match self {
            MapChange::Node { info: NodeInfo { id, .. }, .. } | MapChange::RemovedNode(id) => {
                Subject::Node(*id)
            }
            MapChange::Shard(descriptor) => Subject::Shard(descriptor.id),
            MapChange::FailureDomain(change) => Subject::FailureDomain(change.node_id),
        }
    }
}

pub(crate) struct Topology {
    map: Arc<ClusterMap>,
    changes: BTreeMap<u64, MapChange>,
    versions: BTreeMap<Subject, u64>,
    /// A client may still have them among its endpoints.
    pub removed_addresses: BTreeSet<String>,
    /// The nodes in [`NodeMode::Drained`].
    pub drained_nodes: BTreeSet<NodeId>,
    pub decommissioning_nodes: BTreeSet<NodeId>,
    /// The generations that were found not to be newer since the map last changed. A search of a large map takes a
    /// dozen cache misses, and every report repeats it for each shard.
    known_generations: FxHashMap<ShardId, u64>,
}

impl Topology {
    pub fn new(bootstrap_map: Arc<ClusterMap>) -> Topology {
        Topology {
            map: bootstrap_map,
            changes: BTreeMap::new(),
            versions: BTreeMap::new(),
            removed_addresses: BTreeSet::new(),
            drained_nodes: BTreeSet::new(),
            decommissioning_nodes: BTreeSet::new(),
            known_generations: FxHashMap::default(),
        }
    }

    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    /// The versions of `changes` must be above the map's.
    pub fn insert_changes(&mut self, changes: Vec<(u64, MapChange)>) {
        let delta = build_delta(changes.iter().map(|(version, change)| (version, change)));
        let Some(delta) = delta else { return };
        self.known_generations.clear();
        let removed_nodes = delta.removed_nodes.iter().filter_map(|&id| self.map.find_node(id));
        self.removed_addresses.extend(removed_nodes.map(|node| node.address.clone()));
        Arc::make_mut(&mut self.map).apply_delta(delta);
        for (version, change) in changes {
            match &change {
                MapChange::Node { info, mode } => self.record_mode(info.id, *mode),
                MapChange::RemovedNode(id) => self.record_mode(*id, NodeMode::Active),
                MapChange::FailureDomain(change) => {
                    let domains = &mut Arc::make_mut(&mut self.map).failure_domains;
                    domains.insert_change(version, change.node_id, change.name.clone());
                }
                MapChange::Shard(_) => {}
            }
            if let Some(previous) = self.versions.insert(change.get_subject(), version) {
                self.changes.remove(&previous);
            }
            self.changes.insert(version, change);
        }
    }

    fn record_mode(&mut self, node_id: NodeId, mode: NodeMode) {
        self.drained_nodes.remove(&node_id);
        self.decommissioning_nodes.remove(&node_id);
        match mode {
            NodeMode::Drained => _ = self.drained_nodes.insert(node_id),
            NodeMode::Decommissioning => _ = self.decommissioning_nodes.insert(node_id),
            NodeMode::Active => {}
        }
    }

    /// Returns the next page for a node that has the changes up to `after_version`, and those of shards up to `shard_version`.
    pub fn find_delta(&self, after_version: u64, shard_version: u64) -> Option<MapDelta> {
        // The last omitted change still advances the page's version.
        let last_omitted =
            self.changes.range(..=shard_version).next_back().map_or(0, |(&version, _)| version);
        let changes = self.changes.range((Excluded(after_version), Unbounded));
        let changes = changes
            .filter(|&(&version, change)| version >= last_omitted || !matches!(change, MapChange::Shard(_)));
        build_delta(take_page_of_size(changes, usize::MAX, MAP_PAGE_BYTES).into_iter())
    }

    /// Whether the map lacks `descriptor` and every later one of its shard.
    pub fn is_newer(&mut self, descriptor: &ShardDescriptor) -> bool {
        if self.known_generations.get(&descriptor.id) == Some(&descriptor.generation) {
            return false;
        }
        let known = self.map.get_group_at(descriptor.id, &descriptor.range.start);
        let is_child = known.range.start != descriptor.range.start && known.get_era() <= descriptor.get_era();
        let is_newer = is_child || known.generation < descriptor.generation;
        if !is_newer {
            self.known_generations.insert(descriptor.id, descriptor.generation);
        }
        is_newer
    }

    fn find_node_change(&self, node_id: NodeId) -> Option<&MapChange> {
        self.changes.get(self.versions.get(&Subject::Node(node_id))?)
    }

    /// Returns the version of the latest change to the node, or `None` if it is as in the bootstrap map.
    pub fn find_node_version(&self, node_id: NodeId) -> Option<u64> {
        self.versions.get(&Subject::Node(node_id)).copied()
    }

    pub fn get_mode(&self, node_id: NodeId) -> NodeMode {
        match self.find_node_change(node_id) {
            Some(MapChange::Node { mode, .. }) => *mode,
            _ => NodeMode::Active,
        }
    }

    pub fn is_removed(&self, node_id: NodeId) -> bool {
        matches!(self.find_node_change(node_id), Some(MapChange::RemovedNode(_)))
    }

    pub fn get_last_node_id(&self) -> NodeId {
        let changed = match self.versions.range(..=Subject::Node(NodeId(u16::MAX))).next_back() {
            Some((Subject::Node(node_id), _)) => Some(*node_id),
            _ => None,
        };
        changed.max(self.map.nodes.last().map(|node| node.id)).unwrap_or_default()
    }
}

fn build_delta<'a>(changes: impl Iterator<Item = (&'a u64, &'a MapChange)>) -> Option<MapDelta> {
    let mut delta = MapDelta::default();
    for (&version, change) in changes {
        delta.version = delta.version.max(version);
        match change {
            MapChange::Node { info, .. } => delta.added_nodes.push(info.clone()),
            MapChange::RemovedNode(node_id) => delta.removed_nodes.push(*node_id),
            MapChange::Shard(descriptor) => delta.descriptors.push(descriptor.clone()),
            MapChange::FailureDomain(_) => {}
        }
    }
    (delta.version > 0).then_some(delta)
}
