//! Adds replicas to a worker: the children of splits, and those that messages create.

use zonemeta_replication::{ChildReplica, Replica, ShardMessage};
use zonemeta_storage::StorageResult;

use super::Worker;
use crate::Input;
use crate::shard::Shard;

/// A vote request that is dropped costs its shard a campaign timeout.
const MAX_EARLY_VOTE_COUNT: usize = 256;

impl Worker {
    /// The log writes up to `synced_number` are durable.
    pub(super) fn release_children(&mut self, synced_number: u64) {
        while let Some(child) =
            self.context.children.pop_front_if(|child| child.write_number <= synced_number)
        {
            self.forward_child(child);
        }
    }

    pub(super) fn forward_child(&mut self, child: ChildReplica) {
        let worker_index = self.node.assignment.find_shard_worker(child.get_shard_id());
        self.forward_input(worker_index, Input::Child(Box::new(child)));
    }

    pub(super) fn start_child(&mut self, child: ChildReplica) -> StorageResult<()> {
        if let Some(worker_index) = self.find_other_owner(child.get_shard_id()) {
            self.forward_input(worker_index, Input::Child(Box::new(child)));
            return Ok(());
        }
        let replica = child.start_replica(&mut self.context);
        self.insert_replica(replica)
    }

    pub(super) fn handle_message_for_missing_replica(&mut self, message: ShardMessage) -> StorageResult<()> {
        let shard_id = message.shard_id;
        self.record_early_vote(&message);
        // The previous replica may have to apply a split before it is replaced.
        self.update_shard(shard_id, |_, _, _| ());
        let previous = self.shards.get_mut(&shard_id).map(|shard| &mut shard.replica);
        if previous.is_none() && self.context.claims.has_claim(shard_id) {
            // A split has created the replica, and it arrives after the next log sync.
            return Ok(());
        }
        let replica = Replica::handle_message_for_missing_replica(&mut self.context, previous, message)?;
        replica.map_or(Ok(()), |replica| self.insert_replica(replica))
    }

    /// Keeps the latest vote requests for replicas that this worker lacks, because the first candidate of a child
    /// is usually ahead of the other replicas.
    fn record_early_vote(&mut self, message: &ShardMessage) {
        if message.is_vote_request() {
            self.early_votes.retain(|other| (other.shard_id, other.from) != (message.shard_id, message.from));
            self.early_votes.truncate(MAX_EARLY_VOTE_COUNT - 1);
            self.early_votes.push_front(message.clone());
        }
    }

    /// Replaces the shard's previous replica, if any.
    fn insert_replica(&mut self, replica: Replica) -> StorageResult<()> {
        let (shard_id, replica_id) = (replica.get_descriptor().id, replica.get_replica_id());
        if let Some(replaced) = self.shards.insert(shard_id, Shard::new(replica)) {
            replaced.close(&mut self.effect_buffer);
        }
        let votes;
        (votes, self.early_votes) =
            self.early_votes.drain(..).partition(|vote| (vote.shard_id, vote.to) == (shard_id, replica_id));
        let result = self.update_shard(shard_id, |shard, context, _| {
            votes.into_iter().try_for_each(|vote| shard.replica.handle_message(context, vote))
        });
        result.expect("the shard was inserted")
    }
}
