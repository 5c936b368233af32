//! Executes an operator's order to recover a shard from this node's replica.

use std::collections::BTreeMap;

use zonemeta_protocol::{
    CatalogEntry, Credential, OldRowsOrder, Position, PositionRange, RecoveryEpoch, RecoveryOrder, Rejection,
    Reply, ShardId,
};
use zonemeta_replication::{ChildReplica, Replica, ReplicaContext};
use zonemeta_storage::{StorageResult, WriteBatchBuilder};

use super::Worker;
use crate::effect::{JobResult, catch_damage};
use crate::{Effect, Job};

pub(super) const RETRY_REJECTION: Rejection = Rejection::Overloaded { retry_after_ms: 100 };

/// The entries of the catalog that do not fit in the order of `epoch`, and the inventory's credentials, by name.
#[derive(Default)]
pub(super) struct StagedCatalog {
    epoch: RecoveryEpoch,
    entries: BTreeMap<String, CatalogEntry>,
    credentials: BTreeMap<String, Credential>,
}

impl StagedCatalog {
    fn count_entries(&self, epoch: RecoveryEpoch) -> usize {
        if epoch == self.epoch { self.entries.len() + self.credentials.len() } else { 0 }
    }
}

/// Returns the rows that the children of `order.missed_splits` inherit besides those of their ranges.
fn build_added_rows(
    context: &ReplicaContext,
    replica: &Replica,
    order: &RecoveryOrder,
) -> StorageResult<WriteBatchBuilder> {
    let (range, mut builder) = (&replica.get_descriptor().range, WriteBatchBuilder::default());
    for split in order.missed_splits.iter().filter(|split| split.is_recovered && range.contains(&split.start))
    {
        zonemeta_objects::copy_stripe_rows(&*context.engine, &range.start, &split.start, &mut builder)?;
    }
    Ok(builder)
}

/// Dates the recovery by the latest clock in view, so that a slow one leaves no earlier request ID valid.
fn recover_object_state(context: &ReplicaContext, machine_state: &[u8]) -> StorageResult<bytes::Bytes> {
    let wall_ms = (context.view.peers.iter().filter(|peer| peer.is_live))
        .map(|peer| peer.wall_clock.estimate_time_ms(context.now.monotonic))
        .fold(context.now.wall_ms, u64::max);
    Ok(zonemeta_objects::recover_machine_state(machine_state, wall_ms)?.into())
}

impl Worker {
    pub(super) fn inspect_replica(&self, shard_id: ShardId) -> Result<Reply, Rejection> {
        let replica = self.shards.get(&shard_id).map(|shard| &shard.replica);
        // The node has the replica, but a split, a migration or a recovery has yet to start it.
        if replica.is_none() && self.context.claims.has_claim(shard_id) {
            return Err(RETRY_REJECTION);
        }
        let standby = self.find_node_standby(shard_id);
        let mut inspection = Replica::inspect_node(&self.context, shard_id, replica, standby);
        if let (ShardId::CONTROLLER, Some(replica), Some(inspected)) =
            (shard_id, replica, &mut inspection.replica)
        {
            inspected.catalog_version =
                zonemeta_controller::read_catalog_version(replica.get_machine_state());
        }
        Ok(Reply::Inspection(Box::new(inspection)))
    }

    /// Damaged rows do not fail the request, because they must not prevent the controller's recovery.
    pub(super) fn list_versioned_buckets(&self, range: &PositionRange) -> StorageResult<Reply> {
        if range.start >= range.end {
            return Ok(Reply::BucketIds(Vec::new()));
        }
        let result = zonemeta_objects::read_versioned_bucket_ids(&*self.context.engine, range);
        Ok(Reply::BucketIds(catch_damage(result)?.unwrap_or_default()))
    }

    pub fn has_old_rows(&self) -> bool {
        self.context.claims.has_old_rows()
    }

    pub(super) fn stage_catalog_entries(
        &mut self,
        epoch: RecoveryEpoch,
        entries: Vec<CatalogEntry>,
        credentials: Vec<Credential>,
    ) -> Result<Reply, Rejection> {
        let Some(shard) = self.shards.get(&ShardId::CONTROLLER) else {
            return Err(Rejection::InvalidArgument("this node has no replica of the controller".into()));
        };
        // A late copy must neither replace the entries of a later command, nor stay in memory after the recovery.
        Replica::check_fence(&self.context, shard.replica.get_descriptor(), epoch)
            .map_err(Rejection::InvalidArgument)?;
        if self.staged_catalog.epoch != epoch {
            self.staged_catalog = StagedCatalog { epoch, ..StagedCatalog::default() };
        }
        self.staged_catalog.entries.extend(entries.into_iter().map(|entry| (entry.name.clone(), entry)));
        self.staged_catalog
            .credentials
            .extend(credentials.into_iter().map(|credential| (credential.name.clone(), credential)));
        Ok(Reply::Done)
    }

    fn can_compare_staged_credentials(&self, epoch: RecoveryEpoch) -> StorageResult<bool> {
        let credentials =
            self.staged_catalog.credentials.values().filter(|_| self.staged_catalog.epoch == epoch);
        let (engine, mut builder) = (&*self.context.engine, WriteBatchBuilder::default());
        let result = zonemeta_controller::write_later_credentials(engine, credentials, epoch, &mut builder);
        Ok(catch_damage(result)?.is_some())
    }

    /// The shard's claim stays, so no message creates a replica until the recovered one starts.
    pub(super) fn recover_replica(
        &mut self,
        order: &RecoveryOrder,
    ) -> StorageResult<Result<Reply, Rejection>> {
        self.advance_shards()?;
        if let Err(rejection) = self.check_recovery(order) {
            return Ok(Err(rejection));
        }
        // Nothing can be refused once the log is applied.
        if catch_damage(build_added_rows(&self.context, &self.shards[&order.shard_id].replica, order))?
            .is_none()
        {
            let message = format!("the replica of shard {} has damaged bucket rows", order.shard_id);
            return Ok(Err(Rejection::InvalidArgument(message)));
        }
        // The rows may become readable again, and must not undo a revocation then.
        if order.shard_id == ShardId::CONTROLLER && !self.can_compare_staged_credentials(order.epoch)? {
            let message = "the replica of the controller has damaged credential rows".to_owned();
            return Ok(Err(Rejection::InvalidArgument(message)));
        }
        if !self.retain_unconfirmed_entries(order) {
            return Ok(Err(RETRY_REJECTION));
        }
        tracing::warn!(shard_id = order.shard_id.0, ?order.last_entry, order.last_index, "recovering a shard without its quorum");
        let mut shard = self.take_shard(order.shard_id).expect("the check has found the shard");
        let replica = &mut shard.replica;
        replica.apply_surviving_entries(&mut self.context, order)?;
        let mut added_rows = build_added_rows(&self.context, replica, order)?;
        replica.erase_damaged_rows(&self.context, order, &mut added_rows)?;
        let state = replica.get_machine_state();
        let machine_state = if order.shard_id == ShardId::CONTROLLER {
            let staged =
                Some(std::mem::take(&mut self.staged_catalog)).filter(|staged| staged.epoch == order.epoch);
            let StagedCatalog { entries, credentials, .. } = staged.unwrap_or_default();
            let engine = &*self.context.engine;
            zonemeta_controller::write_later_credentials(
                engine,
                credentials.values(),
                order.epoch,
                &mut added_rows,
            )?;
            let entries = entries.values().chain(&order.catalog_entries);
            zonemeta_controller::write_later_entries(state, entries.clone(), &mut added_rows);
            let bucket_ids = &order.versioned_bucket_ids;
            // A controller with damaged rows never serves.
            catch_damage(zonemeta_controller::write_lost_versioning(
                engine,
                state,
                entries,
                bucket_ids,
                &mut added_rows,
            ))?;
            zonemeta_controller::recover_machine_state(state, order.epoch)?.into()
        } else {
            recover_object_state(&self.context, state)?
        };
        let replicas = replica.write_recovered_replicas(&self.context, order, machine_state, added_rows)?;
        shard.close(&mut self.effect_buffer);
        Ok(Ok(self.start_recovered_replicas(replicas)))
    }

    pub(super) fn recover_old_rows(
        &mut self,
        order: &OldRowsOrder,
    ) -> StorageResult<Result<Reply, Rejection>> {
        let (context, descriptor) = (&self.context, &order.descriptor);
        let local = self.shards.get(&descriptor.id).map(|shard| &shard.replica);
        if !context.view.is_started {
            return Ok(Err(RETRY_REJECTION));
        }
        let problem = if order.is_empty { "may have rows in its range" } else { "has no old rows of it" };
        let message = format!("shard_id is {}; this node {problem}", descriptor.id);
        let refusal = Ok(Err(Rejection::InvalidArgument(message)));
        let Some(machine_state) = Replica::find_old_rows(context, local, order) else { return refusal };
        // Abandoned data may have the last rows.
        if order.is_empty {
            let paths = self.node.disk.list_abandoned_directories();
            if !paths.as_ref().is_ok_and(Vec::is_empty) {
                tracing::warn!(?paths, "refusing to restart a shard empty until the abandoned data is moved");
                return refusal;
            }
        }
        let Some(target @ (epoch, other_voters)) = &order.other_voters else { return Ok(Ok(Reply::Done)) };
        if let Err(reason) = Replica::check_fence(context, descriptor, *epoch)
            .and_then(|()| Replica::check_recovery_zones(context, descriptor, other_voters))
        {
            return Ok(Err(Rejection::InvalidArgument(reason)));
        }
        // The entries of a tail do not follow these rows, but may be the only copy of acknowledged writes.
        if !self.retain_replica(descriptor.id) {
            return Ok(Err(RETRY_REJECTION));
        }
        let (context, local) = (&self.context, self.shards.get(&descriptor.id).map(|shard| &shard.replica));
        let machine_state =
            if order.is_empty { zonemeta_objects::build_state_without_rows().into() } else { machine_state };
        let machine_state = recover_object_state(context, &machine_state)?;
        let mut builder = WriteBatchBuilder::default();
        // Rows from before the split lack those that it adds for the child.
        if local.is_none_or(|replica| replica.get_applied_index() == 0) {
            let (engine, start) = (&*context.engine, &descriptor.range.start);
            let result =
                zonemeta_objects::copy_stripe_rows(engine, &Position::default(), start, &mut builder);
            if catch_damage(result)?.is_none() {
                return Ok(Err(RETRY_REJECTION));
            }
        }
        let replica =
            Replica::write_replica_of_old_rows(context, local, order, target, machine_state, builder)?;
        let Some(replica) = replica else { return refusal };
        tracing::warn!(
            shard_id = descriptor.id.0,
            order.is_empty,
            "recovering a shard without a complete replica"
        );
        if let Some(shard) = self.take_shard(descriptor.id) {
            shard.close(&mut self.effect_buffer);
        }
        Ok(Ok(self.start_recovered_replicas(vec![replica])))
    }

    fn start_recovered_replicas(&mut self, replicas: Vec<ChildReplica>) -> Reply {
        let job =
            Job::new(false, move |engine| engine.flush().map(|()| JobResult::RecoveryFlushed(replicas)));
        self.effect_buffer.effects.push(Effect::Run(job));
        Reply::RecoveryStarted
    }

    fn check_recovery(&self, order: &RecoveryOrder) -> Result<(), Rejection> {
        let Some(shard) = self.shards.get(&order.shard_id) else {
            let message = format!("shard_id is {}; this node has no replica of it", order.shard_id);
            return Err(Rejection::InvalidArgument(message));
        };
        let staged_count = self.staged_catalog.count_entries(order.epoch);
        if order.shard_id == ShardId::CONTROLLER && staged_count != order.staged_entry_count {
            return Err(Rejection::InvalidArgument(format!(
                "staged_entry_count is {}, and the node has {staged_count} staged entries; repeat the command",
                order.staged_entry_count
            )));
        }
        // A node that has just started does not know yet which peers are live.
        if !self.context.view.is_started || shard.replica.has_unsynced_writes() {
            return Err(RETRY_REJECTION);
        }
        shard.replica.check_recovery(&self.context, order).map_err(Rejection::InvalidArgument)
    }
}
