//! Changes to the shard's descriptor.
//!
//! At most one change to the descriptor or the membership is unapplied at a time. Whatever the leader checks
//! when it proposes one therefore still holds when each replica applies it.

use zonemeta_protocol::{NodeId, Reconfiguration, ShardChange, ShardDescriptor};
use zonemeta_storage::{WriteBatch, WriteBatchBuilder};

use super::Replica;
use crate::Environment;
use crate::command::Command;

impl Replica {
    /// Requires a serving term. Returns the log index from which the applied descriptor answers the request,
    /// or why the request is invalid.
    pub fn propose_reconfiguration(
        &mut self,
        _environment: &Environment,
        Reconfiguration { generation, change }: Reconfiguration,
    ) -> Result<u64, String> {
        if self.node.raft.has_pending_conf() {
            return Ok(self.node.raft.pending_conf_index);
        }
        if generation != self.header.descriptor.generation {
            return Ok(self.applied.entry.index);
        }
        // `None` for a change that has no effect now.
        let command = match change {
            ShardChange::SetPreference(nodes) => self.plan_preference(nodes)?,
            change => return Err(format!("{change:?} is not supported")),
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

    /// Returns `None` if `update` changes nothing.
    fn plan_descriptor(&self, update: impl FnOnce(&mut ShardDescriptor)) -> Option<Command<'static>> {
        let mut descriptor = self.header.descriptor.clone();
        update(&mut descriptor);
        let has_changed = descriptor != self.header.descriptor;
        descriptor.generation += 1;
        has_changed.then_some(Command::SetDescriptor(descriptor))
    }

    pub(super) fn apply_descriptor(&mut self, descriptor: ShardDescriptor) -> WriteBatch {
        tracing::debug!(?descriptor, "applying a descriptor");
        self.header.descriptor = descriptor;
        let mut builder = WriteBatchBuilder::default();
        self.header.put_row(&mut builder);
        builder.take_batch()
    }
}
