//! Applies committed entries to the engine.

use bytes::Bytes;
use zonemeta_storage::{StorageResult, WriteBatch, WriteBatchBuilder};

use super::Replica;
use super::progress::RowEvidence;
use crate::ReplicaContext;
use crate::command::Command;
use crate::consensus::LogEntry;
use crate::membership::MembershipChange;

impl Replica {
    /// Returns how many of `entries` are proposals of the current term.
    pub(super) fn apply_entries(
        &mut self,
        context: &mut ReplicaContext,
        entries: Vec<LogEntry>,
    ) -> StorageResult<usize> {
        if entries.is_empty() || !self.data.is_complete() || self.is_quarantined() {
            return Ok(0);
        }
        let mut proposal_count = 0;
        let mut batches = Vec::with_capacity(entries.len() + 1);
        for entry in entries {
            let expected_index = self.applied.entry.index + 1;
            assert_eq!(entry.id.index, expected_index, "shard {} skipped an entry", self.get_shard_id());
            if self.applied.entry.term != entry.id.term && self.leadership.is_some() {
                let (shard_id, term) = (self.get_shard_id().0, entry.id.term);
                tracing::debug!(shard_id, term, "applying the first entry of a term");
            }
            let command = (!entry.data.is_empty()).then(|| self.decode_applicable_command(&entry.data));
            let Ok(command) = command.transpose().map_err(|reason| self.enter_quarantine(context, &reason))
            else {
                break;
            };
            self.applied.entry = entry.id;
            self.is_split_prepared = matches!(command, Some(Command::PrepareSplit { .. }));
            let Some(command) = command else { continue };
            if command.is_reconfiguration() {
                self.retain_replaced_header();
            }
            match command {
                Command::ChangeRows { machine_state, batch } => {
                    self.applied.machine_state = Bytes::copy_from_slice(machine_state);
                    // A leader proposes the entries of its term in order.
                    let ((term, index), received_at) = self.received_log_end;
                    let is_received = term == entry.id.term && index >= entry.id.index;
                    self.state_received_at = if is_received { received_at } else { context.now.monotonic };
                    batches.push(WriteBatch(entry.data.slice_ref(batch)));
                    proposal_count += usize::from(entry.id.term == self.raft.get_term());
                }
                Command::ChangeMembership(change) => {
                    batches.push(self.apply_membership_change(context, change))
                }
                Command::SetDescriptor(descriptor) => {
                    batches.push(self.apply_descriptor(context, descriptor))
                }
                Command::Split { child_id, start } => {
                    self.apply_split(context, &mut batches, child_id, start)?
                }
                Command::PrepareSplit { .. } => {}
                Command::Verify => {
                    self.write_applied_rows(context, &mut batches)?;
                    self.start_digest(context);
                }
            }
        }
        self.write_applied_rows(context, &mut batches)?;
        self.raft.set_applied_index(self.applied.entry.index);
        self.decide_prepared_split();
        Ok(proposal_count)
    }

    pub(super) fn write_applied_rows(
        &self,
        context: &ReplicaContext,
        batches: &mut Vec<WriteBatch>,
    ) -> StorageResult<()> {
        let mut builder = WriteBatchBuilder::default();
        self.applied.put_row(self.get_shard_id(), &mut builder);
        batches.push(builder.take_batch());
        context.engine.write(batches)?;
        batches.clear();
        Ok(())
    }

    fn apply_membership_change(
        &mut self,
        context: &mut ReplicaContext,
        change: MembershipChange,
    ) -> WriteBatch {
        tracing::debug!(shard_id = self.get_shard_id().0, ?change, "applying a membership change");
        let removed_ids = match change {
            MembershipChange::RemoveLearner(id) => vec![id],
            MembershipChange::RemoveStandbys => {
                self.header.membership.standbys.iter().map(|standby| standby.id).collect()
            }
            MembershipChange::ConfirmPromotion => {
                self.complete_move();
                // The voter's replica may not exist yet, and then sends no response.
                if let Some(&voter) = self.find_rebuilding_voter() {
                    self.record_row_evidence(voter.id, RowEvidence::Rebuilding);
                }
                self.header.membership.promotion.iter().map(|promotion| promotion.replaced).collect()
            }
            _ => Vec::new(),
        };
        self.header.membership.apply_change(change);
        self.header.membership.assert_invariants();
        self.raft.set_membership(&self.header.membership);
        for id in removed_ids.into_iter().filter(|_| self.leadership.is_some()) {
            self.announce_removal(context, id);
        }
        self.step_down_if_removed(context);
        self.update_followers(context);
        self.persist_commit_index(context);
        self.publish_header(context)
    }

    /// Call after a change to the descriptor or the membership. Returns the write of the header's row.
    pub(super) fn publish_header(&self, context: &mut ReplicaContext) -> WriteBatch {
        context.are_peers_stale = true;
        let mut builder = WriteBatchBuilder::default();
        self.header.put_row(&mut builder);
        builder.take_batch()
    }
}
