//! Requests that change a shard's descriptor.

use zonemeta_protocol::{Reconfiguration, Reply, ShardChange, ShardDescriptor, ShardId, ShardRequest};

use super::Cluster;

impl Cluster {
    #[track_caller]
    fn call_reconfigure(
        &mut self,
        shard_id: ShardId,
        generation: u64,
        change: ShardChange,
    ) -> ShardDescriptor {
        match self.call_leader(shard_id, ShardRequest::Reconfigure(Reconfiguration { generation, change })) {
            Ok(Reply::Descriptor(descriptor)) => *descriptor,
            result => panic!("shard {shard_id} answered {result:?}"),
        }
    }

    /// No descriptor has generation 0, so this request changes nothing.
    #[track_caller]
    pub fn read_descriptor(&mut self, shard_id: ShardId) -> ShardDescriptor {
        self.call_reconfigure(shard_id, 0, ShardChange::CancelMove)
    }

    /// Requests `change` at the current generation, and returns the reply.
    #[track_caller]
    pub fn reconfigure_shard(&mut self, shard_id: ShardId, change: ShardChange) -> ShardDescriptor {
        let generation = self.read_descriptor(shard_id).generation;
        self.call_reconfigure(shard_id, generation, change)
    }
}
