//! The plan under construction, and its limits: one change per shard, changes and bytes per round, copies per node.

use zonemeta_protocol::{ChangeReason, PlannedAction, PlannedChange, ShardChange};

use super::cluster::{Cluster, Shard};

/// Every node receives the descriptors that a plan changes, so a plan ends when their ranges have this size. The limit on
/// changes bounds their other fields.
const MAX_RANGE_BYTES: usize = 240 << 10;

pub struct Plan<'a> {
    cluster: &'a Cluster<'a>,
    changes: Vec<PlannedChange>,
    range_bytes: usize,
    /// By shard: whether it has a change, or a descriptor that is not known yet.
    is_closed: Vec<bool>,
    /// Copies in progress or planned, by node.
    send_counts: Vec<u32>,
    receive_counts: Vec<u32>,
}

impl<'a> Plan<'a> {
    pub fn new(cluster: &'a Cluster<'a>) -> Self {
        let mut plan = Plan {
            cluster,
            changes: Vec::new(),
            range_bytes: 0,
            is_closed: cluster.shards.iter().map(|shard| shard.descriptor.generation == 0).collect(),
            send_counts: vec![0; cluster.nodes.len()],
            receive_counts: vec![0; cluster.nodes.len()],
        };
        for shard in &cluster.shards {
            let is_complete = shard.load.is_some_and(|load| load.is_extra_copy_complete);
            let extra_copy = shard.descriptor.extra_copy.filter(|_| !is_complete);
            let targets =
                shard.descriptor.pending_move.map(|pending| pending.to).into_iter().chain(extra_copy);
            for target in targets.filter_map(|node_id| cluster.find_node(node_id)) {
                plan.count_copy(shard, target);
            }
        }
        plan
    }

    /// A copy of a shard without a quorum makes no progress, and must not keep others from starting.
    fn count_copy(&mut self, shard: &Shard, target: usize) {
        if let Some(sender) = shard.sender {
            self.send_counts[sender] += 1;
            self.receive_counts[target] += 1;
        }
    }

    pub fn get_remaining_count(&self) -> usize {
        match self.range_bytes < MAX_RANGE_BYTES {
            true => self.cluster.settings.max_changes_per_round - self.changes.len(),
            false => 0,
        }
    }

    pub fn can_change(&self, shard_index: usize) -> bool {
        !self.is_closed[shard_index] && self.get_remaining_count() > 0
    }

    pub fn can_send(&self, shard_index: usize) -> bool {
        let sender = self.cluster.shards[shard_index].sender;
        self.can_change(shard_index)
            && sender.is_some_and(|node| self.send_counts[node] < self.cluster.settings.max_copies_per_node)
    }

    pub fn can_receive(&self, node: usize) -> bool {
        self.receive_counts[node] < self.cluster.settings.max_copies_per_node
    }

    /// Lets no further copy from or to `node` start in this round.
    pub fn reserve_node(&mut self, node: usize) {
        let max_count = self.cluster.settings.max_copies_per_node;
        (self.send_counts[node], self.receive_counts[node]) = (max_count, max_count);
    }

    /// Does nothing unless `can_change`.
    pub fn add_action(&mut self, shard_index: usize, action: PlannedAction, reason: ChangeReason) {
        if self.can_change(shard_index) {
            self.is_closed[shard_index] = true;
            let descriptor = self.cluster.shards[shard_index].descriptor;
            let descriptor_count = if matches!(action, PlannedAction::Split(_)) { 2 } else { 1 };
            let range_bytes = descriptor.range.start.0.len() + descriptor.range.end.0.len();
            self.range_bytes += descriptor_count * range_bytes;
            let (shard_id, generation) = (descriptor.id, descriptor.generation);
            self.changes.push(PlannedChange { shard_id, generation, action, reason });
        }
    }

    pub fn add_change(&mut self, shard_index: usize, change: ShardChange, reason: ChangeReason) {
        self.add_action(shard_index, PlannedAction::Change(change), reason);
    }

    /// Adds a change that copies the shard to `target`. Requires `can_receive`, and a slot of the sender.
    pub fn add_copy(&mut self, shard_index: usize, target: usize, change: ShardChange, reason: ChangeReason) {
        self.count_copy(&self.cluster.shards[shard_index], target);
        self.add_change(shard_index, change, reason);
    }

    pub fn into_changes(self) -> Vec<PlannedChange> {
        self.changes
    }
}
