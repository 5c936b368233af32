//! Erases a replica that has left its shard.
//!
//! Only another replica's applied membership proves a removal. The leader announces it, and every replica repeats
//! it in answer to any message from the removed one. An idle replica sends nothing, so it asks once its own
//! membership or the node's copy of the map no longer lists it.

use zonemeta_protocol::{NodeId, Position, PositionRange, ShardDescriptor};
use zonemeta_storage::{StorageResult, WriteBatchBuilder};

use super::Replica;
use crate::consensus::RaftRole;
use crate::message::Body;
use crate::{ReplicaContext, ReplicaId, ShardMessage, replica_rows, row_keys};

impl Replica {
    /// Answers `message` if its sender has left the shard, whichever local replica it is addressed to. Returns
    /// whether it has; the message must then be dropped.
    pub fn reject_removed_sender(&self, context: &mut ReplicaContext, message: &ShardMessage) -> bool {
        let is_removed = self.header.membership.is_removed(message.from);
        if is_removed && !message.is_removal() {
            self.announce_removal(context, message.from);
        }
        is_removed
    }

    pub(super) fn announce_removal(&self, context: &mut ReplicaContext, id: ReplicaId) {
        let split_entries = self.header.split_entries.clone();
        let body =
            Body::RemovedWithRange { split_entries, range_end: self.header.descriptor.range.end.clone() };
        self.send_body(context, id, body);
    }

    /// Returns whether the replica may be erased now. If it must apply a split first, it asks again on its next tick.
    pub fn accept_removal(&mut self, message: &ShardMessage) -> bool {
        let (Body::Removed { split_entries } | Body::RemovedWithRange { split_entries, .. }) = &message.body
        else {
            return false;
        };
        let has_split = self.commit_known_splits(split_entries);
        self.removal_sender = has_split.then_some(message.from);
        !has_split
    }

    /// Asks once per tick. A request per announcement would multiply with every duplicate until the split is synced.
    pub(super) fn request_postponed_removal(&mut self, context: &mut ReplicaContext) {
        if let Some(sender) = self.removal_sender.take() {
            self.send_body(context, sender, Body::CheckMembership);
        }
    }

    /// Answers a message for a replica that this node had, and that therefore leads no term.
    pub fn handle_message_for_removed_replica(context: &mut ReplicaContext, message: ShardMessage) {
        if let ShardMessage { shard_id, from, to, body: Body::CheckLeader { term } } = message {
            context.send_message(ShardMessage { shard_id, from: to, to: from, body: Body::Release { term } });
        }
    }

    /// Returns the shard's descriptor in the map, if that suggests that this replica is removed.
    fn find_excluding_descriptor<'a>(&self, context: &'a ReplicaContext) -> Option<&'a ShardDescriptor> {
        let local = &self.header.descriptor;
        let mapped = context.map.find_current_descriptor(local)?;
        (mapped.generation >= local.generation && !mapped.has_replica_on(context.node_id)).then_some(mapped)
    }

    fn is_member(&self) -> bool {
        self.header.membership.find_member(self.header.replica_id).is_some()
    }

    /// No leader proposes its own removal, but an outgoing voter can be elected with it in its log.
    pub(super) fn step_down_if_removed(&mut self, context: &mut ReplicaContext) {
        if !self.is_member() && self.raft.get_role() != RaftRole::Follower {
            self.step_down(context);
            self.check_membership(context);
        }
    }

    /// Call periodically.
    pub fn check_membership(&self, context: &mut ReplicaContext) {
        // A former leader that cannot campaign has no other way to make its followers ask for their release.
        for member in self.header.membership.members.iter().filter(|_| !self.is_member()) {
            self.send_body(context, member.id, Body::Release { term: self.raft.get_term() });
        }
        let Some(mapped) = self.find_excluding_descriptor(context) else { return };
        for node_id in mapped.nodes.clone() {
            self.send_body(context, ReplicaId::address_any(node_id), Body::CheckMembership);
        }
    }

    /// Call with each campaign, whose requests reach only voters. If the shard was recovered from a learner, the
    /// answer arrives before the election ends.
    pub(super) fn check_membership_with_learners(&self, context: &mut ReplicaContext) {
        for learner in self.header.membership.iter_learners() {
            self.send_body(context, learner.id, Body::CheckMembership);
        }
    }

    /// Iterates over the nodes that this replica sends to. It may repeat nodes, and includes the local one.
    pub fn iter_peer_nodes<'a>(&'a self, context: &'a ReplicaContext) -> impl Iterator<Item = NodeId> {
        let members = self.header.membership.members.iter().map(|member| member.id.get_node_id());
        let mapped = self.find_excluding_descriptor(context).into_iter().flat_map(|mapped| &mapped.nodes);
        members
            .chain(self.header.descriptor.iter_replica_nodes())
            .chain(mapped.copied())
            .chain(self.iter_queried_nodes(context))
            .chain(self.iter_standby_nodes(context))
    }

    /// Replaces the replica's rows by a tombstone. Its log records stay until the next checkpoint, which flushes
    /// this write first, so a crash restores either the whole replica or the tombstone.
    ///
    /// `range_end` is where the shard ends according to the proof of the removal, which can precede any map with a split.
    pub fn erase_rows(
        &self,
        context: &mut ReplicaContext,
        range_end: Option<&Position>,
    ) -> StorageResult<()> {
        let (shard_id, replica_id) = (self.get_shard_id(), self.header.replica_id);
        tracing::debug!(shard_id = shard_id.0, ?replica_id, "erasing a removed replica");
        context.engine.discard_staging(shard_id.0);
        let mut builder = WriteBatchBuilder::default();
        let (mut erased, claims) = (self.header.descriptor.clone(), context.claims.clone());
        let mut ranges = claims.lock_ranges();
        // The node may still be a voter of the children of splits that this replica has missed.
        let mapped_end = context.map.find_current_descriptor(&erased).map(|mapped| &mapped.range.end);
        let split_points = mapped_end
            .into_iter()
            .chain(range_end)
            .filter(|&end| erased.range.start < *end && *end < erased.range.end);
        if let Some(start) = split_points.min().cloned() {
            let end = std::mem::replace(&mut erased.range.end, start.clone());
            context.release_rows(PositionRange { start, end }, self.find_row_origin(), &mut builder);
        }
        for (start, end) in row_keys::list_spans(&erased) {
            builder.delete_range(&start, &end);
        }
        replica_rows::put_tombstone(shard_id, replica_id, &mut builder);
        context.engine.write(&[builder.take_batch()])?;
        context.tombstones.record_removal(shard_id, replica_id);
        ranges.remove(&shard_id);
        Ok(())
    }
}
