//! Turns the surviving replica of a shard that has lost its quorum into the first voter of a new configuration.
//!
//! The new configuration has one voter per zone from the start. The other two are empty: the survivor's campaign
//! creates them, and nothing commits until one has its snapshot. Generations, terms and Raft IDs move to a new
//! *era*, above any that the lost replicas can have used. Every earlier replica therefore counts as removed, and
//! every map prefers the new descriptor.

use std::collections::BTreeMap;

use bytes::Bytes;
use zonemeta_protocol::limits::{MAX_INTEGER, validate_range};
use zonemeta_protocol::{
    DiskId, ERA_SHIFT, MissedSplit, NodeId, NodeInspection, OldRowsOrder, PositionRange, RecoveryEpoch,
    RecoveryOrder, ReplicaInspection, ShardDescriptor, ShardId, StandbyInspection, VoterIdentity,
};
use zonemeta_storage::{StorageResult, WriteBatchBuilder, intersect_spans};

use super::{ChildReplica, Replica};
use crate::log_record::EntryId;
use crate::membership::{Member, Membership, Role};
use crate::range_claims::OldRows;
use crate::replica_rows::{AppliedState, INITIAL_ENTRY, ReplicaHeader};
use crate::{ReplicaContext, row_keys};

impl Replica {
    /// `replica` is the node's replica of the shard, if it has one.
    pub fn inspect_node(
        context: &ReplicaContext,
        shard_id: ShardId,
        replica: Option<&Replica>,
        standby: Option<StandbyInspection>,
    ) -> NodeInspection {
        let highest_id =
            replica.map(Replica::get_replica_id).max(context.tombstones.find_removed_id(shard_id));
        NodeInspection {
            disk_id: context.disk_id,
            map_version: context.map.version,
            highest_replica_id: highest_id.map_or(0, |id| id.0),
            replica: replica.map(|replica| replica.inspect_with_damage(context)),
            standby,
        }
    }

    pub fn inspect_replica(&self, context: &ReplicaContext) -> ReplicaInspection {
        let membership = &self.header.membership;
        let identify_voter = |voter: &Member| VoterIdentity {
            node_id: voter.id.get_node_id(),
            disk_id: voter.disk_id,
            replica_id: voter.id.0,
        };
        let list_voters = |excluded| membership.iter_half(excluded).map(identify_voter).collect();
        let standby_rules = membership
            .iter_quorum_rules()
            .filter(|_| membership.are_standbys_voting())
            .map(|rule| rule.iter_votes().map(|vote| vote.map(identify_voter).collect()).collect());
        ReplicaInspection {
            replica_id: self.header.replica_id.0,
            descriptor: self.header.descriptor.clone(),
            is_complete: self.data.is_complete(),
            is_serving: self.is_serving(context, context.now.monotonic),
            last_entry: self.raft.get_log_end(),
            log_base_index: self.raft.get_log_base().index,
            commit_index: self.raft.get_commit_index(),
            is_replacing_rows: self.data.is_installing(),
            voter_halves: [Role::Incoming, Role::Outgoing].map(list_voters),
            standby_rules: standby_rules.collect(),
            is_quarantined: self.is_quarantined(),
            ..ReplicaInspection::default()
        }
    }

    /// Returns why `order`, which is untrusted input, must not be executed.
    pub fn check_recovery(&self, context: &ReplicaContext, order: &RecoveryOrder) -> Result<(), String> {
        let local = self.inspect_replica(context);
        if (local.replica_id, local.last_entry, local.is_complete)
            != (order.replica_id, order.last_entry, true)
        {
            return Err(format!(
                "last_entry is {:?}; the replica has changed since its inspection, and ends at {:?}",
                order.last_entry, local.last_entry
            ));
        }
        let (_, max_index) = self.find_last_applicable_entry().unwrap_or(local.last_entry);
        validate_range("last_index", order.last_index, local.commit_index.min(max_index), max_index)
            .map_err(|error| error.message)?;
        Self::check_fence(context, &self.header.descriptor, order.epoch)?;
        for split in order.missed_splits.iter().filter(|split| split.is_recovered) {
            check_range_fence(context, split.child_id, &split.start, order.epoch)?;
        }
        Self::check_recovery_zones(context, &self.header.descriptor, &order.other_voters)?;
        self.check_missed_splits(context, &order.missed_splits)
    }

    /// Fails unless the node's latest fence for `shard` has `epoch`, and has stopped it.
    pub fn check_fence(
        context: &ReplicaContext,
        shard: &ShardDescriptor,
        epoch: RecoveryEpoch,
    ) -> Result<(), String> {
        if shard.get_era() >= epoch.get_era() {
            return Err(format!(
                "epoch is {epoch}; shard {} is already recovered in that epoch or later",
                shard.id
            ));
        }
        check_range_fence(context, shard.id, &shard.range.start, epoch)
    }

    pub fn check_recovery_zones(
        context: &ReplicaContext,
        descriptor: &ShardDescriptor,
        other_voters: &[(NodeId, Option<DiskId>)],
    ) -> Result<(), String> {
        let node_ids = other_voters.iter().map(|&(node_id, _)| node_id).chain([context.node_id]);
        let mut zones: Vec<_> = node_ids.filter_map(|id| Some(&context.map.find_node(id)?.zone)).collect();
        zones.sort_unstable();
        zones.dedup();
        let expected_count = descriptor.nodes.len() - 1;
        if (other_voters.len(), zones.len()) != (expected_count, expected_count + 1) {
            return Err(format!(
                "other_voters must be {expected_count} registered nodes, one in each other zone"
            ));
        }
        Ok(())
    }

    fn check_missed_splits(&self, context: &ReplicaContext, splits: &[MissedSplit]) -> Result<(), String> {
        let mut previous_start = &self.header.descriptor.range.start;
        let mut child_ids = std::collections::BTreeSet::new();
        for MissedSplit { child_id, start, .. } in splits {
            validate_range("child_id", child_id.0, 1, MAX_INTEGER).map_err(|error| error.message)?;
            let is_new = child_ids.insert(child_id) && !context.claims.has_claim(*child_id);
            if !is_new || !start.is_valid_boundary() || start <= previous_start {
                return Err(format!(
                    "missed_splits has shard {child_id} twice, out of order or with a replica here"
                ));
            }
            previous_start = start;
        }
        Ok(())
    }

    /// Applies the entries up to [`RecoveryOrder::last_index`]. Requires [`Replica::check_recovery`], and that no log
    /// write is unsynced.
    pub fn apply_surviving_entries(
        &mut self,
        context: &mut ReplicaContext,
        order: &RecoveryOrder,
    ) -> StorageResult<()> {
        self.step_down(context);
        self.raft.force_commit(order.last_index);
        self.advance(context)?;
        self.apply_quarantined_entries(context)
    }

    /// Requires [`Replica::check_recovery`] and [`Replica::apply_surviving_entries`]. Writes `builder` with the replicas that
    /// replace this one, which may start once the engine has flushed. This replica must get no further input.
    pub fn write_recovered_replicas(
        &mut self,
        context: &ReplicaContext,
        order: &RecoveryOrder,
        machine_state: Bytes,
        mut builder: WriteBatchBuilder,
    ) -> StorageResult<Vec<ChildReplica>> {
        let era = order.epoch.get_era();
        self.header = build_recovered_header(context, &self.header.descriptor, &order.other_voters, era);
        let entry = EntryId { index: self.applied.entry.index + 1, term: self.header.descriptor.generation };
        let applied = AppliedState { entry, machine_state };
        let mut headers = Vec::new();
        for split in order.missed_splits.iter().rev() {
            // The log may have held the split after all.
            if split.start < self.header.descriptor.range.end {
                let child = self.divide_header(split.child_id, split.start.clone());
                if split.is_recovered {
                    headers.push(child);
                } else {
                    row_keys::erase_position_rows(&child.descriptor.range, &mut builder);
                }
            }
        }
        headers.push(self.header.clone());
        let mut ranges = context.claims.lock_ranges();
        for header in &headers {
            header.put_row(&mut builder);
            applied.put_row(header.descriptor.id, &mut builder);
            ranges.insert(header.descriptor.id, header.descriptor.range.clone());
        }
        context.engine.write(&[builder.take_batch()])?;
        Ok(headers
            .into_iter()
            .map(|header| ChildReplica::new(header, applied.clone(), order.shard_id))
            .collect())
    }

    /// Returns the machine state for a recovery from rows that belong to no complete replica. It is empty for an order
    /// that `is_empty`. `local` is the worker's replica of the shard. `order` is untrusted input.
    pub fn find_old_rows(
        context: &ReplicaContext,
        local: Option<&Replica>,
        order: &OldRowsOrder,
    ) -> Option<Bytes> {
        let ShardDescriptor { id, generation, range, next_id, nodes, .. } = &order.descriptor;
        let is_valid = (1..=MAX_INTEGER).contains(&id.0)
            && nodes.len() == context.map.controller.nodes.len()
            && range.start < range.end
            && range.start.is_valid_boundary()
            && (range.end.is_valid_boundary() || next_id.is_none());
        // No peer could repair them, so the recovered replica would never complete a snapshot.
        let damaged_spans = context.engine.list_damaged_spans();
        let has_damaged_rows = row_keys::iter_position_spans(range)
            .any(|span| damaged_spans.iter().any(|damaged| intersect_spans(damaged, &span).is_some()));
        match local {
            _ if !is_valid || has_damaged_rows => None,
            Some(replica) => {
                let own_range = &replica.header.descriptor.range;
                let is_usable = !replica.data.is_complete()
                    && replica.header.descriptor.generation <= *generation
                    && own_range.start == range.start
                    && own_range.end >= range.end;
                let machine_state = if order.is_empty {
                    let has_rows = !replica.applied.machine_state.is_empty() || replica.data.is_installing();
                    (!has_rows).then(Bytes::new)
                } else {
                    replica.find_row_machine_state()
                };
                machine_state.filter(|_| is_usable)
            }
            None => {
                find_unclaimed_state(&context.claims.lock_ranges(), &context.claims.lock_old_rows(), order)
            }
        }
    }

    /// Like [`Replica::write_recovered_replicas`], for the rows of [`Replica::find_old_rows`]. Returns `None` and changes
    /// nothing if another worker has erased them since.
    pub fn write_replica_of_old_rows(
        context: &ReplicaContext,
        local: Option<&Replica>,
        order: &OldRowsOrder,
        (epoch, other_voters): &(RecoveryEpoch, Vec<zonemeta_protocol::NewVoter>),
        machine_state: Bytes,
        mut builder: WriteBatchBuilder,
    ) -> StorageResult<Option<ChildReplica>> {
        let descriptor = &order.descriptor;
        let (shard_id, range) = (descriptor.id, &descriptor.range);
        let mut ranges = context.claims.lock_ranges();
        if let Some(replica) = local {
            context.engine.discard_staging(shard_id.0);
            let remainder =
                PositionRange { start: range.end.clone(), end: replica.header.descriptor.range.end.clone() };
            context.release_rows(remainder, replica.find_row_origin(), &mut builder);
        } else {
            let mut old_rows = context.claims.lock_old_rows();
            if find_unclaimed_state(&ranges, &old_rows, order).is_none() {
                return Ok(None);
            }
            old_rows.remove_range(range, &mut builder);
        }
        let header = build_recovered_header(context, descriptor, other_voters, epoch.get_era());
        let entry = EntryId { index: INITIAL_ENTRY.index, term: header.descriptor.generation };
        let applied = AppliedState { entry, machine_state };
        header.put_row(&mut builder);
        applied.put_row(shard_id, &mut builder);
        ranges.insert(shard_id, range.clone());
        context.engine.write(&[builder.take_batch()])?;
        Ok(Some(ChildReplica::new(header, applied, shard_id)))
    }
}

/// [`Replica::find_old_rows`] for a worker without a replica of the shard. `ranges` has the node's claims.
fn find_unclaimed_state(
    ranges: &BTreeMap<ShardId, PositionRange>,
    old_rows: &OldRows,
    order: &OldRowsOrder,
) -> Option<Bytes> {
    let ShardDescriptor { id, range, .. } = &order.descriptor;
    if ranges.contains_key(id) {
        None
    } else if order.is_empty {
        let is_claimed = ranges.values().any(|claim| claim.intersect(range).is_some());
        (!is_claimed && !old_rows.overlaps_range(range)).then(Bytes::new)
    } else {
        old_rows.find_machine_state(range)
    }
}

fn check_range_fence(
    context: &ReplicaContext,
    shard_id: ShardId,
    start: &zonemeta_protocol::Position,
    epoch: RecoveryEpoch,
) -> Result<(), String> {
    if context.recovery.fences.find_min_era(shard_id, start) == epoch.get_era() {
        return Ok(());
    }
    Err(format!("epoch is {epoch}; expected that of the latest command that has stopped shard {shard_id}"))
}

fn build_recovered_header(
    context: &ReplicaContext,
    previous: &ShardDescriptor,
    other_voters: &[(NodeId, Option<DiskId>)],
    era: u64,
) -> ReplicaHeader {
    let era_start = era << ERA_SHIFT;
    let mut membership = Membership::start_after(era_start);
    let replica_id = membership.add_member(context.node_id, context.disk_id, Role::Voter);
    for &(node_id, disk_id) in other_voters {
        // When a node that was down returns, its disk looks replaced.
        membership.add_member(node_id, disk_id.unwrap_or_default(), Role::Voter);
    }
    let descriptor = ShardDescriptor {
        generation: era_start,
        nodes: membership.members.iter().map(|member| member.id.get_node_id()).collect(),
        pending_move: None,
        extra_copy: None,
        ..previous.clone()
    };
    ReplicaHeader { replica_id, descriptor, membership, split_entries: Vec::new(), is_incomplete: false }
}
