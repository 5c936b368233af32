//! The node registry and the shard map.

use serde::{Deserialize, Serialize};

use crate::{ClusterId, NodeId, Position, PositionRange, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeInfo {
    pub id: NodeId,
    pub zone: String,
    /// `host:port` of the native protocol (TCP) and of heartbeats (UDP).
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardDescriptor {
    pub id: ShardId,
    /// Empty for the controller.
    pub range: PositionRange,
    /// The nodes of the voters, one per zone, in order of preference for leadership.
    pub nodes: Vec<NodeId>,
}

impl ShardDescriptor {
    /// Returns the node that campaigns first when `leader` fails.
    pub fn get_successor(&self, leader: Option<NodeId>) -> Option<NodeId> {
        self.nodes.iter().copied().find(|&node_id| Some(node_id) != leader)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub cluster_id: ClusterId,
    /// Increases with every change.
    pub version: u64,
    /// Sorted by ID.
    pub nodes: Vec<NodeInfo>,
    pub controller: ShardDescriptor,
    /// Sorted by range. Together the ranges cover every position once.
    pub shards: Vec<ShardDescriptor>,
}

impl ClusterMap {
    pub fn find_node(&self, node_id: NodeId) -> Option<&NodeInfo> {
        self.nodes.binary_search_by_key(&node_id, |node| node.id).ok().map(|index| &self.nodes[index])
    }

    /// Returns the index in `shards` of the shard that contains `position`.
    pub fn find_shard_index(&self, position: &Position) -> usize {
        self.shards.partition_point(|shard| shard.range.start <= *position).saturating_sub(1)
    }

    /// Iterates over the controller, then the object shards.
    pub fn iter_groups(&self) -> impl Iterator<Item = &ShardDescriptor> {
        std::iter::once(&self.controller).chain(&self.shards)
    }
}
