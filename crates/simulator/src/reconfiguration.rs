//! Random changes to shards, sent to their leaders beside those of the controller's planner.

use zonemeta_client::Options;
use zonemeta_protocol::{
    BucketId, NodeId, Operation, Position, Reconfiguration, ReplicaMove, ShardChange, ShardDescriptor,
    ShardId, ShardRequest, SplitPoint, encode_key,
};

use crate::clients::Caller;
use crate::scenario::get_zone;
use crate::workload::KEYS;
use crate::world::{Event, World, get_node_id, get_node_index};

/// Above any ID that the controller assigns in a run.
const FIRST_CHILD_ID: u64 = 1_000;
/// Keeps the cost of a run bounded.
const MAX_SHARD_COUNT: usize = 16;

impl World {
    pub fn submit_random_reconfiguration(&mut self) {
        let Some(interval) = self.scenario.reconfiguration_interval else { return };
        if self.get_time() >= self.faults_end_time {
            return;
        }
        self.queue.schedule_after(self.random.draw_uniform(0..=2 * interval), Event::Reconfigure);
        let Some(descriptor) = self.choose_shard() else { return };
        let Some(change) = self.generate_change(&descriptor) else { return };
        tracing::info!("requesting {change:?} of {descriptor:?}");
        let reconfiguration = Reconfiguration { generation: descriptor.generation, change };
        let request = Box::new(ShardRequest::Reconfigure(reconfiguration));
        let operation = Operation::CallShard { shard_id: descriptor.id, request };
        let client = self.random.choose_item(&self.workload.clients);
        self.submit_operation(client, operation, Options::default(), Caller::Reconfiguration);
    }

    /// Prefers the shards that hold the workload's keys.
    fn choose_shard(&mut self) -> Option<ShardDescriptor> {
        let position = self.choose_key_position().filter(|_| self.random.draw_bool(0.6));
        let map = self.invariants.map.as_ref()?;
        match position {
            Some(position) => Some(map.shards[map.find_shard_index(&position)].clone()),
            None => map.iter_groups().nth(self.random.draw_index(map.shards.len() + 1)).cloned(),
        }
    }

    fn generate_change(&mut self, descriptor: &ShardDescriptor) -> Option<ShardChange> {
        match self.random.draw_index(10) {
            0..3 if descriptor.pending_move.is_some() => Some(ShardChange::CancelMove),
            0..4 => {
                let to = self.choose_target(descriptor)?;
                let is_in_zone =
                    |from: &&NodeId| get_zone(get_node_index(**from)) == get_zone(get_node_index(to));
                Some(ShardChange::StartMove(ReplicaMove {
                    from: *descriptor.nodes.iter().find(is_in_zone)?,
                    to,
                }))
            }
            4 if descriptor.extra_copy.is_some() => Some(ShardChange::SetExtraCopy(None)),
            4 => Some(ShardChange::SetExtraCopy(Some(self.choose_target(descriptor)?))),
            5 | 6 => {
                let mut nodes = descriptor.nodes.clone();
                self.random.shuffle_items(&mut nodes);
                Some(ShardChange::SetPreference(nodes))
            }
            _ => self.generate_split(descriptor),
        }
    }

    fn choose_target(&mut self, descriptor: &ShardDescriptor) -> Option<NodeId> {
        let nodes = (0..self.machines.len()).filter(|&node| self.operator.is_active(node)).map(get_node_id);
        let node_ids: Vec<NodeId> = nodes.filter(|&node_id| !descriptor.has_replica_on(node_id)).collect();
        (!node_ids.is_empty()).then(|| self.random.choose_item(&node_ids))
    }

    fn generate_split(&mut self, descriptor: &ShardDescriptor) -> Option<ShardChange> {
        if descriptor.id == ShardId::CONTROLLER || self.invariants.list_shard_ids().count() >= MAX_SHARD_COUNT
        {
            return None;
        }
        let mut points = (0..8).filter_map(|_| self.choose_key_position());
        let point = match points.find(|point| descriptor.range.contains(point)) {
            Some(position) if self.random.draw_bool(0.8) => SplitPoint::At(position),
            _ if self.random.draw_bool(0.5) => SplitPoint::MedianLoad,
            _ => SplitPoint::MedianSize,
        };
        self.operator.split_count += 1;
        Some(ShardChange::Split { child_id: ShardId(FIRST_CHILD_ID + self.operator.split_count), point })
    }

    /// Returns a workload key in a stripe that a node has had a write for, or the start of that stripe.
    fn choose_key_position(&mut self) -> Option<Position> {
        let stripes: Vec<(u16, BucketId)> = self.workload.stripes.iter().copied().collect();
        let (slot, bucket_id) = (!stripes.is_empty()).then(|| self.random.choose_item(&stripes))?;
        let key = if self.random.draw_bool(0.2) { "" } else { self.random.choose_item(&KEYS) };
        Some(Position::new(slot, bucket_id, &encode_key(key)))
    }
}
