//! Maintains the replica's [`ChangeHistory`](crate::change_history::ChangeHistory).

use zonemeta_storage::{StorageResult, WriteBatchBuilder};

use super::Replica;
use super::data_state::DataState;
use crate::ReplicaContext;
use crate::change_history::RowState;
use crate::range_claims::RowOrigin;

impl Replica {
    /// Returns `None` if the replica has no rows.
    pub(super) fn find_row_state(&self) -> Option<RowState> {
        match self.data.get_state() {
            DataState::Complete => {
                Some(RowState { shard_id: self.get_shard_id(), entry: self.applied.entry })
            }
            _ => self.history.suspended_state,
        }
    }

    /// Returns a machine state that is at least as new as the replica's rows, if it has any.
    pub(super) fn find_row_machine_state(&self) -> Option<bytes::Bytes> {
        let machine_state = &self.applied.machine_state;
        (self.find_row_state().is_some() && !machine_state.is_empty() && !self.data.is_installing())
            .then(|| machine_state.clone())
    }

    /// Returns `None` if the replica has no rows.
    pub(super) fn find_row_origin(&self) -> Option<RowOrigin> {
        let machine_state = self.find_row_machine_state()?;
        Some(RowOrigin { generation: self.header.descriptor.generation, machine_state })
    }

    /// Requires that all applied entries are written. Returns whether any is new since the previous mark.
    pub(super) fn mark_applied_entry(&mut self, context: &ReplicaContext) -> bool {
        let state = RowState { shard_id: self.get_shard_id(), entry: self.applied.entry };
        self.data.is_complete() && self.history.add_mark(state, context.engine.get_change_sequence())
    }

    /// Call about once per second, which bounds the excess of a snapshot. Returns the first change sequence that
    /// another replica may need.
    pub fn update_history(&mut self, context: &ReplicaContext) -> StorageResult<Option<u64>> {
        if !self.data.is_complete() {
            return Ok(None);
        }
        self.discard_obsolete_staging(context);
        let (shard_id, has_new_entries) = (self.get_shard_id(), self.mark_applied_entry(context));
        // The tombstones that the history retains must not fill the disk.
        let needed_index =
            if context.view.disk.fullness != Default::default() { u64::MAX } else { self.replicated_index };
        if self.history.release_marks(shard_id, needed_index) || has_new_entries {
            let mut builder = WriteBatchBuilder::default();
            self.history.put_row(shard_id, &mut builder);
            context.engine.write(&[builder.take_batch()])?;
        }
        // The followers of an idle shard have no other way to learn that they may release their marks.
        if !has_new_entries
            && self.leadership.is_some()
            && self.history.announced_index < self.replicated_index
        {
            self.raft.send_heartbeats();
        }
        Ok(self.history.find_first_sequence())
    }
}
