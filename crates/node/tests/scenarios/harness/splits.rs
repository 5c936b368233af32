//! Splits [`SHARD`] between [`LOWER_KEY`] and [`UPPER_KEY`].

use zonemeta_objects::rows::RECORD_FAMILY;
use zonemeta_protocol::{
    NodeId, Reconfiguration, ShardChange, ShardDescriptor, ShardId, ShardRequest, SplitPoint,
};

use super::{Cluster, SHARD, STEP};

/// With two workers, each is on another worker than its parent on at least one node.
pub const CHILD: ShardId = ShardId(100);
pub const GRANDCHILD: ShardId = ShardId(101);
pub const LOWER_KEY: &str = "a";
pub const UPPER_KEY: &str = "z";

impl Cluster {
    fn build_split(&self) -> ShardChange {
        ShardChange::Split { child_id: CHILD, point: SplitPoint::At(self.locate_key(SHARD, "m")) }
    }

    /// Returns the parent's descriptor.
    #[track_caller]
    pub fn split_shard(&mut self) -> ShardDescriptor {
        self.reconfigure_shard(SHARD, self.build_split())
    }

    /// Returns the request's ID after the round trip that confirms the leader, which proposes in the next step.
    pub fn submit_split(&mut self, node_id: NodeId) -> u64 {
        let reconfiguration = Reconfiguration { generation: 1, change: self.build_split() };
        let request_id = self.submit_request(node_id, SHARD, ShardRequest::Reconfigure(reconfiguration));
        self.run_for(2 * STEP);
        request_id
    }

    /// Call before the split.
    #[track_caller]
    pub fn put_values_on_both_sides(&mut self, value: u64) {
        self.put_value(SHARD, LOWER_KEY, value);
        self.put_value(SHARD, UPPER_KEY, value);
    }

    /// Whether the node's engine has a row for `key`, whichever shard owns it.
    pub fn has_record(&self, node_id: NodeId, key: &str) -> bool {
        let row_key = [&[RECORD_FAMILY], &self.locate_key(SHARD, key).0[..]].concat();
        self[node_id].get_node().unwrap().engine.get(&row_key).unwrap().is_some()
    }
}
