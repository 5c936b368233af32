//! Changes to the shard's descriptor.
//!
//! At most one change to the descriptor or the membership is unapplied at a time. Whatever the leader checks
//! when it proposes one therefore still holds when each replica applies it.

use zonemeta_protocol::{NodeId, Reconfiguration, ReplicaMove, ShardChange, ShardDescriptor};
use zonemeta_storage::WriteBatch;

use super::Replica;
use crate::ReplicaContext;
use crate::command::Command;
use crate::membership::Member;

impl Replica {
    /// Requires a serving term. Returns the log index from which the applied descriptor answers the request,
    /// or why the request is invalid.
    pub fn propose_reconfiguration(
        &mut self,
        context: &ReplicaContext,
        Reconfiguration { generation, change }: Reconfiguration,
    ) -> Result<u64, String> {
        if let Some(index) = self.raft.find_pending_reconfiguration() {
            return Ok(index);
        }
        if generation != self.header.descriptor.generation {
            return Ok(self.applied.entry.index);
        }
        // `None` for a change that has no effect now.
        let command = match change {
            ShardChange::SetPreference(nodes) => self.plan_preference(nodes)?,
            ShardChange::StartMove(replica_move) => self.plan_move(context, replica_move)?,
            ShardChange::CancelMove => self.plan_cancellation(),
            ShardChange::SetExtraCopy(node_id) => self.plan_extra_copy(context, node_id)?,
            ShardChange::Split { .. } => {
                unreachable!("a split involves the state machine; see `propose_split`")
            }
        };
        Ok(command.map_or(self.applied.entry.index, |command| self.propose_command(&command)))
    }

    fn plan_preference(&self, nodes: Vec<NodeId>) -> Result<Option<Command<'static>>, String> {
        let current = &self.header.descriptor.nodes;
        if nodes.len() != current.len() || !current.iter().all(|node_id| nodes.contains(node_id)) {
            return Err(format!("the preference must be a permutation of the shard's nodes {current:?}"));
        }
        Ok(self.plan_descriptor(|descriptor| descriptor.nodes = nodes))
    }

    /// A node that the map lacks may have just been added, so naming one is no error.
    fn plan_move(
        &self,
        context: &ReplicaContext,
        ReplicaMove { from, to }: ReplicaMove,
    ) -> Result<Option<Command<'static>>, String> {
        let descriptor = &self.header.descriptor;
        if !descriptor.nodes.contains(&from) {
            return Err(format!("from is {from}; expected one of the shard's nodes {:?}", descriptor.nodes));
        }
        if descriptor.pending_move.is_some() {
            return Ok(None);
        }
        if descriptor.nodes.contains(&to) {
            return Err(format!("to is {to}, which has a voter of shard {} already", descriptor.id));
        }
        let [Some(from_zone), Some(to_zone)] =
            [from, to].map(|node_id| context.map.find_node(node_id).map(|node| &node.zone))
        else {
            return Ok(None);
        };
        if from_zone != to_zone {
            return Err(format!("to is {to}, in zone {to_zone:?}; expected a node in zone {from_zone:?}"));
        }
        // Promoting the third copy in place of a live voter would leave two.
        let is_third_copy = |learner: &Member| {
            learner.id.get_node_id() == to && self.is_replaced_extra_copy(context, learner)
        };
        if self.header.membership.iter_learners().any(is_third_copy)
            && (from == context.node_id || context.view.find_live_peer(from).is_some())
        {
            return Ok(None);
        }
        Ok(self.plan_descriptor(|descriptor| {
            descriptor.pending_move = Some(ReplicaMove { from, to });
            descriptor.extra_copy.take_if(|&mut node_id| node_id == to);
        }))
    }

    fn plan_cancellation(&self) -> Option<Command<'static>> {
        let target = self.header.descriptor.pending_move?.to;
        if self.header.membership.iter_voters().any(|voter| voter.id.get_node_id() == target) {
            return None;
        }
        self.plan_descriptor(|descriptor| descriptor.pending_move = None)
    }

    fn plan_extra_copy(
        &self,
        context: &ReplicaContext,
        extra_copy: Option<NodeId>,
    ) -> Result<Option<Command<'static>>, String> {
        let descriptor = &self.header.descriptor;
        match extra_copy.filter(|_| extra_copy != descriptor.extra_copy) {
            Some(node_id) if descriptor.has_replica_on(node_id) => Err(format!(
                "extra_copy is {node_id}, which has a replica of shard {} already",
                descriptor.id
            )),
            Some(node_id) if context.map.find_node(node_id).is_none() => Ok(None),
            _ => Ok(self.plan_descriptor(|descriptor| descriptor.extra_copy = extra_copy)),
        }
    }

    /// Returns `None` if `update` changes nothing.
    fn plan_descriptor(&self, update: impl FnOnce(&mut ShardDescriptor)) -> Option<Command<'static>> {
        let mut descriptor = self.header.descriptor.clone();
        update(&mut descriptor);
        let has_changed = descriptor != self.header.descriptor;
        descriptor.generation += 1;
        has_changed.then_some(Command::SetDescriptor(descriptor))
    }

    pub(super) fn apply_descriptor(
        &mut self,
        context: &mut ReplicaContext,
        descriptor: ShardDescriptor,
    ) -> WriteBatch {
        tracing::debug!(?descriptor, "applying a descriptor");
        self.header.descriptor = descriptor;
        self.publish_header(context)
    }
}
