//! The node registry and the shard map.

use serde::{Deserialize, Serialize};

use crate::{ClusterId, ERA_SHIFT, FailureDomains, NodeId, NodeInfo, Position, PositionRange, ShardId};

/// Replaces the voter on `from` by one on `to`, a node of the same zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaMove {
    pub from: NodeId,
    pub to: NodeId,
}

/// Each shard replicates its own descriptor. Maps hold copies, which may be stale.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardDescriptor {
    pub id: ShardId,
    /// From 1. Increases with every change to another field. A map uses 0 for a shard that it knows only as
    /// the `next_id` of another.
    pub generation: u64,
    /// Empty for the controller. The start never changes, and a split lowers the end.
    pub range: PositionRange,
    /// The shard that starts at `range.end`. Following these from a stale descriptor finds any later split.
    pub next_id: Option<ShardId>,
    /// The nodes of the voters, one per zone, in order of preference for leadership.
    pub nodes: Vec<NodeId>,
    /// The leader completes it by itself: `to` then takes the index of `from` in `nodes`.
    pub pending_move: Option<ReplicaMove>,
    /// The node of a learner that only a move to it promotes: the third copy while a zone is down.
    pub extra_copy: Option<NodeId>,
}

/// Where a shard is split.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SplitPoint {
    /// The first position of the child.
    At(Position),
    /// Where the leader estimates that half of the load is on each side.
    MedianLoad,
    /// Where the leader estimates that half of the bytes are on each side.
    MedianSize,
}

/// A change to a [`ShardDescriptor`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardChange {
    /// The child takes the upper part of the range, on the same nodes.
    Split {
        child_id: ShardId,
        point: SplitPoint,
    },
    /// A permutation of `nodes`.
    SetPreference(Vec<NodeId>),
    /// If `to` has the extra copy, that learner becomes the target.
    StartMove(ReplicaMove),
    /// Has no effect once the new replica votes.
    CancelMove,
    SetExtraCopy(Option<NodeId>),
}

/// Has no effect unless the shard's descriptor is at `generation`, so duplicates are harmless.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reconfiguration {
    pub generation: u64,
    pub change: ShardChange,
}

impl ShardDescriptor {
    /// A descriptor supersedes every one of an earlier era that starts within its range.
    pub fn get_era(&self) -> u64 {
        self.generation >> ERA_SHIFT
    }

    /// Returns the node that campaigns first when `leader` fails.
    pub fn get_successor(&self, leader: Option<NodeId>) -> Option<NodeId> {
        self.nodes.iter().copied().find(|&node_id| Some(node_id) != leader)
    }

    /// Iterates over the nodes of the voters and the learners.
    pub fn iter_replica_nodes(&self) -> impl Iterator<Item = NodeId> {
        let target = self.pending_move.map(|pending| pending.to);
        self.nodes.iter().copied().chain(target).chain(self.extra_copy)
    }

    pub fn has_replica_on(&self, node_id: NodeId) -> bool {
        self.iter_replica_nodes().any(|id| id == node_id)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub cluster_id: ClusterId,
    /// The controller's version. The map includes every change up to it, and may include later ones.
    pub version: u64,
    /// Sorted by ID.
    pub nodes: Vec<NodeInfo>,
    pub controller: ShardDescriptor,
    /// Sorted by range. Together the ranges cover every position once.
    pub shards: Vec<ShardDescriptor>,
    /// Neither stored nor sent with the map. A node gets them from the controller after each start.
    #[serde(skip)]
    pub failure_domains: FailureDomains,
}

/// The changes to the map after some version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapDelta {
    /// The version of the last change included.
    pub version: u64,
    /// Also those whose address has changed.
    pub added_nodes: Vec<NodeInfo>,
    /// Their IDs are never used again.
    pub removed_nodes: Vec<NodeId>,
    pub descriptors: Vec<ShardDescriptor>,
}

impl ClusterMap {
    /// `delta` must start at or before this map's version.
    pub fn apply_delta(&mut self, delta: MapDelta) {
        if delta.version <= self.version {
            return;
        }
        self.version = delta.version;
        self.insert_nodes(delta.added_nodes);
        self.nodes.retain(|node| !delta.removed_nodes.contains(&node.id));
        self.merge_descriptors(delta.descriptors);
    }

    /// Whether [`ClusterMap::merge_registry`] would change this map.
    pub fn lacks_part_of(&self, other: &ClusterMap) -> bool {
        other.controller.generation > self.controller.generation
            || self.iter_missing_nodes(other).next().is_some()
    }

    /// Includes nodes whose address differs. A node that only an older map has may have been removed since.
    fn iter_missing_nodes<'a>(&self, other: &'a ClusterMap) -> impl Iterator<Item = &'a NodeInfo> {
        other
            .nodes
            .iter()
            .filter(move |node| other.version > self.version && self.find_node(node.id) != Some(node))
    }

    /// Takes the nodes and the controller from another copy. The version stays, so later deltas still apply.
    pub fn merge_registry(&mut self, other: &ClusterMap) {
        let added_nodes: Vec<NodeInfo> = self.iter_missing_nodes(other).cloned().collect();
        self.insert_nodes(added_nodes);
        self.merge_descriptor(other.controller.clone());
    }

    /// Replaces the nodes that have the same IDs.
    pub fn insert_nodes(&mut self, nodes: Vec<NodeInfo>) {
        for node in nodes {
            match self.nodes.binary_search_by_key(&node.id, |node| node.id) {
                Ok(index) => self.nodes[index] = node,
                Err(index) => self.nodes.insert(index, node),
            }
        }
    }

    /// Like [`ClusterMap::merge_descriptor`] for each, in one pass over the map.
    pub fn merge_descriptors(&mut self, mut descriptors: Vec<ShardDescriptor>) {
        // An insertion moves half of the map on average, but in one `memmove`.
        if descriptors.len() < 16 {
            return descriptors.into_iter().for_each(|descriptor| _ = self.merge_descriptor(descriptor));
        }
        descriptors.sort_by(|left, right| left.range.start.cmp(&right.range.start));
        let mut remaining = std::mem::take(&mut self.shards).into_iter().peekable();
        for descriptor in descriptors {
            let end = &descriptor.range.end;
            self.shards.extend(std::iter::from_fn(|| remaining.next_if(|shard| shard.range.start <= *end)));
            self.merge_descriptor(descriptor);
        }
        self.shards.extend(remaining);
    }

    pub fn find_node(&self, node_id: NodeId) -> Option<&NodeInfo> {
        self.nodes.binary_search_by_key(&node_id, |node| node.id).ok().map(|index| &self.nodes[index])
    }

    /// Returns the index in `shards` of the shard that contains `position`.
    pub fn find_shard_index(&self, position: &Position) -> usize {
        self.shards.partition_point(|shard| shard.range.start <= *position).saturating_sub(1)
    }

    /// Returns the controller if `shard_id` names it, and otherwise the shard that contains `start`.
    pub fn get_group_at(&self, shard_id: ShardId, start: &Position) -> &ShardDescriptor {
        match shard_id {
            ShardId::CONTROLLER => &self.controller,
            _ => &self.shards[self.find_shard_index(start)],
        }
    }

    /// Returns this map's descriptor of the shard that `other` describes.
    pub fn find_current_descriptor(&self, other: &ShardDescriptor) -> Option<&ShardDescriptor> {
        let shard = self.shards.get(self.find_shard_index(&other.range.start));
        shard.into_iter().chain([&self.controller]).find(|descriptor| descriptor.id == other.id)
    }

    /// Iterates over the controller, then the object shards.
    pub fn iter_groups(&self) -> impl Iterator<Item = &ShardDescriptor> {
        std::iter::once(&self.controller).chain(&self.shards)
    }

    /// Merges a committed descriptor of any age. The order of calls does not matter: shards never merge, so only a
    /// recovery removes a boundary, that of a split that it has lost. Returns whether the map has changed.
    pub fn merge_descriptor(&mut self, mut descriptor: ShardDescriptor) -> bool {
        if descriptor.id == ShardId::CONTROLLER {
            let is_newer = descriptor.generation > self.controller.generation;
            if is_newer {
                self.controller = descriptor;
            }
            return is_newer;
        }
        if self.get_group_at(descriptor.id, &descriptor.range.start).get_era() > descriptor.get_era() {
            return false;
        }
        let shard_count = self.shards.len();
        let index = self.insert_boundary(&descriptor.range.start, descriptor.id);
        if let Some(next_id) = descriptor.next_id {
            self.insert_boundary(&descriptor.range.end, next_id);
        }
        if descriptor.get_era() > self.shards[index].get_era() {
            self.remove_lost_children(index, &descriptor);
        }
        let known = &mut self.shards[index];
        let is_newer = descriptor.generation > known.generation;
        if is_newer {
            (descriptor.range, descriptor.next_id) = (known.range.clone(), known.next_id);
            *known = descriptor;
        }
        is_newer || self.shards.len() > shard_count
    }

    /// Extends the shard at `index` over those that `recovered`, its new descriptor, supersedes.
    fn remove_lost_children(&mut self, index: usize, recovered: &ShardDescriptor) {
        let is_lost = |shard: &&ShardDescriptor| {
            shard.range.start < recovered.range.end && shard.get_era() < recovered.get_era()
        };
        let lost_count = self.shards[index + 1..].iter().take_while(is_lost).count();
        let last_child = self.shards.drain(index + 1..=index + lost_count).next_back();
        if let Some(child) = last_child {
            (self.shards[index].range.end, self.shards[index].next_id) = (child.range.end, child.next_id);
        }
    }

    /// Returns the index of the shard that starts at `start`. A new one is assumed to be on its parent's nodes.
    fn insert_boundary(&mut self, start: &Position, id: ShardId) -> usize {
        let index = self.find_shard_index(start);
        let parent = &mut self.shards[index];
        if parent.range.start >= *start {
            return index;
        }
        let end = std::mem::replace(&mut parent.range.end, start.clone());
        let child = ShardDescriptor {
            id,
            range: PositionRange { start: start.clone(), end },
            next_id: parent.next_id.replace(id),
            nodes: parent.nodes.clone(),
            ..ShardDescriptor::default()
        };
        self.shards.insert(index + 1, child);
        index + 1
    }
}
