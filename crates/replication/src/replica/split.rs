//! Divides a shard in two. One entry lowers the parent's end and creates the child, on the same nodes and with the
//! same replica IDs. No row moves.
//!
//! The child must be as durable as the entry, although the engine has no log:
//!
//! - It starts only once the parent's log records that the entry is committed. Recovery can then always apply the
//!   entry again, before it joins the child with its own log.
//! - A replica that holds the entry may have one of only two copies of the child's rows, so it applies the entry
//!   before it erases them for any reason. It learns that the entry is committed from `split_entries`.

use std::fmt;

use zonemeta_protocol::limits::{MAX_INTEGER, validate_range};
use zonemeta_protocol::{Position, PositionRange, ShardDescriptor, ShardId};
use zonemeta_storage::{StorageResult, WriteBatch, WriteBatchBuilder};

use super::Replica;
use super::creation::HeaderState;
use crate::change_history::{ChangeHistory, RowState};
use crate::command::Command;
use crate::log_record::{EntryId, VoteState};
use crate::log_store::LogStore;
use crate::replica_rows::{AppliedState, INITIAL_ENTRY, ReplicaHeader};
use crate::{ReplayedReplica, ReplicaContext, row_keys};

/// A replica that a split or a quorum recovery has created in the engine, and that no worker runs yet.
pub struct ChildReplica {
    recovered: ReplayedReplica,
    pub parent_id: ShardId,
    /// The log write of the parent's worker that must be synced before the child starts.
    pub write_number: u64,
    is_parent_leader: bool,
    /// Whether the parent's replica has applied the split.
    has_applied_split: bool,
}

impl ChildReplica {
    pub(super) fn new(header: ReplicaHeader, applied: AppliedState, parent_id: ShardId) -> ChildReplica {
        let recovered = ReplayedReplica::new(header, applied, VoteState::default(), LogStore::default());
        ChildReplica {
            recovered,
            parent_id,
            write_number: 0,
            is_parent_leader: false,
            has_applied_split: false,
        }
    }

    pub(super) fn with_history(mut self, history: ChangeHistory) -> ChildReplica {
        self.recovered.history = history;
        self
    }

    pub fn get_shard_id(&self) -> ShardId {
        self.recovered.get_shard_id()
    }

    /// The parent's leader campaigns at once. The child has no leader to disturb, so it needs no pre-vote.
    pub fn start_replica(self, context: &mut ReplicaContext) -> Replica {
        let mut replica = Replica::new(context, self.recovered);
        if !replica.data.is_complete() {
            replica.header_state = HeaderState::Unflushed;
        }
        if self.has_applied_split {
            replica.record_split_quorum();
        }
        if self.is_parent_leader && replica.raft.is_voter() && replica.can_lead(context) {
            replica.raft.start_election();
            replica.delay_campaign(context);
        }
        replica
    }
}

impl fmt::Debug for ChildReplica {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ChildReplica").field("shard_id", &self.get_shard_id()).finish_non_exhaustive()
    }
}

impl Replica {
    /// Returns whether the split can be proposed now, or why it is invalid. `start` is `None` while it is unknown.
    pub fn check_split(
        &self,
        context: &ReplicaContext,
        generation: u64,
        child_id: ShardId,
        start: Option<&Position>,
    ) -> Result<bool, String> {
        let descriptor = &self.header.descriptor;
        if descriptor.id == ShardId::CONTROLLER {
            return Err("shard_id is 0; the controller cannot be split".to_owned());
        }
        validate_range("child_id", child_id.0, 1, MAX_INTEGER).map_err(|error| error.message)?;
        if let Some(start) = start.filter(|start| !start.is_valid_boundary()) {
            return Err(format!(
                "the split point has {} bytes; expected a slot, a bucket ID and an encoded key, {} bytes at most",
                start.0.len(),
                Position::MAX_BOUNDARY_BYTES
            ));
        }
        if generation != descriptor.generation || self.raft.has_pending_reconfiguration() {
            return Ok(false);
        }
        if context.claims.has_claim(child_id) || context.map.shards.iter().any(|shard| shard.id == child_id) {
            return Err(format!("child_id is {child_id}; expected an ID that no shard has"));
        }
        let is_inside =
            start.is_none_or(|start| descriptor.range.start < *start && *start < descriptor.range.end);
        Ok(is_inside
            && self.can_split_beside_missing_voter(context)
            && self.is_membership_settled()
            && self.can_split_without_standbys(context))
    }

    /// Requires [`Replica::check_split`] and [`Replica::remove_standbys_for_split`] to allow it.
    /// From now on, the caller serves nothing at or above `start`
    /// (safety rule 4), and proposes no row changes until the returned index is applied. While a voter is missing, that entry
    /// can cancel the split.
    pub fn propose_split(&mut self, context: &ReplicaContext, child_id: ShardId, start: Position) -> u64 {
        self.resume_standbys();
        if self.needs_split_preparation(context) {
            return self.propose_split_preparation(child_id, start);
        }
        self.propose_command(&Command::Split { child_id, start })
    }

    /// Writes `batches` and the split atomically.
    pub(super) fn apply_split(
        &mut self,
        context: &mut ReplicaContext,
        batches: &mut Vec<WriteBatch>,
        child_id: ShardId,
        start: Position,
    ) -> StorageResult<()> {
        let parent_id = self.get_shard_id();
        tracing::debug!(shard_id = parent_id.0, child_id = child_id.0, ?start, "applying a split");
        let header = self.divide_header(child_id, start);
        let applied =
            AppliedState { entry: INITIAL_ENTRY, machine_state: self.applied.machine_state.clone() };
        let mut builder = WriteBatchBuilder::default();
        self.header.put_row(&mut builder);
        let mut history = self.history.add_split(self.applied.entry.index, &header);
        history.add_mark(
            RowState { shard_id: child_id, entry: INITIAL_ENTRY },
            context.engine.get_change_sequence(),
        );
        self.history.put_row(parent_id, &mut builder);
        self.persist_commit_index(context);

        let claims = context.claims.clone();
        let mut ranges = claims.lock_ranges();
        ranges.insert(parent_id, self.header.descriptor.range.clone());
        let is_id_taken = ranges.contains_key(&child_id);
        if is_id_taken {
            tracing::error!(
                shard_id = parent_id.0,
                child_id = child_id.0,
                "the child's ID belongs to another shard"
            );
        } else if header.membership.find_member(header.replica_id).is_none()
            || context.tombstones.is_removed(child_id, header.replica_id)
        {
            row_keys::erase_position_rows(&header.descriptor.range, &mut builder);
        } else {
            header.put_row(&mut builder);
            applied.put_row(child_id, &mut builder);
            history.put_row(child_id, &mut builder);
            ranges.insert(child_id, header.descriptor.range.clone());
            context.children.push_back(ChildReplica {
                write_number: context.log_write_number,
                is_parent_leader: self.leadership.is_some(),
                has_applied_split: true,
                ..ChildReplica::new(header, applied, parent_id).with_history(history)
            });
        }
        batches.push(builder.take_batch());
        self.write_applied_rows(context, batches)
    }

    /// Keeps the range below `start`, and returns the header of the child.
    pub(super) fn divide_header(&mut self, child_id: ShardId, start: Position) -> ReplicaHeader {
        let parent = &mut self.header.descriptor;
        parent.generation += 1;
        let end = std::mem::replace(&mut parent.range.end, start.clone());
        let next_id = parent.next_id.replace(child_id);
        let descriptor =
            ShardDescriptor { id: child_id, range: PositionRange { start, end }, next_id, ..parent.clone() };
        let child = ReplicaHeader { descriptor, split_entries: Vec::new(), ..self.header.clone() };
        self.header.split_entries.push(self.applied.entry);
        child
    }

    /// `split_entries` are committed. Returns whether this replica holds one that it has not applied yet; the
    /// next [`Replica::advance`] then applies it, if it is synced.
    pub(super) fn commit_known_splits(&mut self, split_entries: &[EntryId]) -> bool {
        split_entries
            .iter()
            .rev()
            .any(|&entry| self.commit_held_entry(entry) || self.restore_prepared_split(entry))
    }

    /// Like [`Replica::commit_known_splits`] for a committed entry of any kind. That entry may have cancelled a prepared
    /// split, so only the entry itself counts.
    pub(super) fn commit_held_entry(&mut self, entry: EntryId) -> bool {
        self.data.is_complete()
            && entry.index > self.applied.entry.index
            && self.raft.commit_known_entry(entry)
    }
}
