//! A replica that a recovery has stopped. It handles no message, and keeps its rows and its log.

use super::Replica;
use crate::{ReplicaContext, SupersededData, row_keys};

impl Replica {
    /// Whether a recovery has ended this replica's part in Raft.
    #[inline]
    pub fn is_stopped(&self, context: &ReplicaContext) -> bool {
        let descriptor = &self.header.descriptor;
        !context.recovery.is_empty()
            && descriptor.get_era() < context.recovery.find_min_era(descriptor.id, &descriptor.range.start)
    }

    /// Call when the worker has a new fence. If `is_catalog_outdated`, no request in progress may succeed.
    pub fn handle_fence(&mut self, context: &mut ReplicaContext, is_catalog_outdated: bool) {
        if self.is_stopped(context) {
            self.step_down(context);
            self.election = Default::default();
        } else if is_catalog_outdated && self.leadership.is_some() {
            self.step_down(context);
        }
    }

    pub fn has_data(&self) -> bool {
        self.raft.get_last_index() > 0 || !self.applied.machine_state.is_empty()
    }

    /// Requires [`Replica::is_stopped`].
    pub fn capture_data(&self, context: &ReplicaContext) -> SupersededData {
        let base_index =
            self.archive.last_index.clamp(self.raft.get_log_base().index, self.raft.get_last_index());
        let (spans, entries) =
            (row_keys::list_spans(&self.header.descriptor), self.raft.list_entries_after(base_index, None));
        SupersededData::new(context, self.get_key(), spans, self.archive, entries)
    }

    /// Returns the entries that a recovery up to `last_index` omits. Requires [`Replica::check_recovery`].
    pub fn capture_unconfirmed_entries(&self, context: &ReplicaContext, last_index: u64) -> SupersededData {
        let entries = self.raft.list_entries_after(last_index, None);
        let mut data = SupersededData::new(context, self.get_key(), Vec::new(), Default::default(), entries);
        data.name_suffix = "-unconfirmed";
        data
    }
}
