//! What `admin recover` stores on every node of two zones before it recovers a shard.
//!
//! Every quorum spans two zones, so it has a member in any two whole zones. Once those have a fence, no earlier
//! configuration of its shards commits or confirms anything, including one that no running node knows.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::limits::validate_range;
use crate::{Error, NodeId, Position, PositionRange, RecoveryEpoch, ShardDescriptor, ShardId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryFence {
    /// The recovered shards get its era. Their replicas of earlier eras stop for good.
    pub epoch: RecoveryEpoch,
    /// Random, so that it distinguishes two commands that took the same epoch.
    pub command_id: u64,
    pub has_controller: bool,
    /// Disjoint and ascending. A replica belongs to the range that contains its start.
    pub ranges: Vec<PositionRange>,
    /// The nodes that the operator has declared destroyed. No process runs with these IDs again.
    pub destroyed_nodes: BTreeSet<NodeId>,
    /// Those nodes and the decommissioned ones. The latter have no replicas, but may still run and answer as arbiters.
    pub retired_nodes: BTreeSet<NodeId>,
}

impl RecoveryFence {
    /// A fence without shards only records its epoch.
    pub fn has_shards(&self) -> bool {
        self.has_controller || !self.ranges.is_empty()
    }

    pub fn covers_shard(&self, shard_id: ShardId, start: &Position) -> bool {
        if shard_id == ShardId::CONTROLLER {
            return self.has_controller;
        }
        let index = self.ranges.partition_point(|range| range.end <= *start);
        self.ranges.get(index).is_some_and(|range| range.contains(start))
    }

    /// Call in the order of the map.
    pub fn add_shard(&mut self, shard: &ShardDescriptor) {
        match self.ranges.last_mut() {
            _ if shard.id == ShardId::CONTROLLER => self.has_controller = true,
            Some(last) if last.end == shard.range.start => last.end = shard.range.end.clone(),
            _ => self.ranges.push(shard.range.clone()),
        }
    }

    pub fn validate(&self) -> Result<(), Error> {
        validate_range("command_id", self.command_id, 1, u64::MAX)?;
        if self.ranges.iter().flat_map(|range| [&range.start, &range.end]).is_sorted() {
            return Ok(());
        }
        Err(Error::invalid_argument(
            "ranges overlap or are out of order; expected disjoint, ascending ranges",
        ))
    }
}

/// The fences that a node has. The set only grows, and nodes exchange shard messages only while theirs are equal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryFences(Vec<RecoveryFence>);

impl RecoveryFences {
    pub fn iter_fences(&self) -> impl Iterator<Item = &RecoveryFence> {
        self.0.iter()
    }

    pub fn has_command(&self, command_id: u64) -> bool {
        self.0.iter().any(|fence| fence.command_id == command_id)
    }

    pub fn insert_fence(&mut self, fence: RecoveryFence) {
        if !self.has_command(fence.command_id) {
            self.0.push(fence);
        }
    }

    pub fn count_fences(&self) -> usize {
        self.0.len()
    }

    /// Identifies the fences that have shards. It is 0 if there are none.
    #[inline]
    pub fn compute_digest(&self) -> u64 {
        self.0
            .iter()
            .filter(|fence| fence.has_shards())
            .map(|fence| fence.command_id)
            .fold(0, u64::wrapping_add)
    }

    pub fn get_highest_epoch(&self) -> RecoveryEpoch {
        self.0.iter().map(|fence| fence.epoch).max().unwrap_or_default()
    }

    /// Returns the lowest era in which the shard that begins at `start` may run.
    #[inline]
    pub fn find_min_era(&self, shard_id: ShardId, start: &Position) -> u64 {
        let covering = self.0.iter().filter(|fence| fence.covers_shard(shard_id, start));
        covering.map(|fence| fence.epoch.get_era()).fold(0, u64::max)
    }

    #[inline]
    pub fn is_stopped(&self, shard: &ShardDescriptor) -> bool {
        shard.get_era() < self.find_min_era(shard.id, &shard.range.start)
    }

    #[inline]
    pub fn is_retired(&self, node_id: NodeId) -> bool {
        self.0.iter().any(|fence| fence.retired_nodes.contains(&node_id))
    }

    pub fn iter_destroyed_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().flat_map(|fence| fence.destroyed_nodes.iter().copied())
    }
}

/// A node's answer to [`crate::RequestBody::GetRecoveryState`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryState {
    /// The node accepts a new fence only above this epoch.
    pub highest_epoch: RecoveryEpoch,
    pub fences: RecoveryFences,
    /// The node's copy of the catalog has every change up to this version.
    pub catalog_version: u64,
    pub cluster_version: u32,
    /// Of the node's program. It is 0 if the node or a proxy runs 0.4.0.
    #[serde(default)]
    pub wire_version: u32,
}
