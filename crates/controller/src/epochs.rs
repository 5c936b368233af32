//! Moves the controller, and then every shard, to a later [`RecoveryEpoch`].

use std::collections::BTreeSet;

use zonemeta_protocol::limits::validate_range;
use zonemeta_protocol::{
    EpochRequest, EpochStatus, Error, Feature, Operation, RecoveryEpoch, ShardDescriptor, ShardId,
    ShardRequest,
};
use zonemeta_replication::MachineContext;

use crate::machine::ControlMachine;
use crate::planning::validate_descriptor;
use crate::topology::MapChange;

const MAX_REQUESTS_PER_TICK: usize = 1024;

/// This leader's progress in moving the shards to the controller's epoch.
#[derive(Default)]
pub(crate) struct EpochProgress {
    confirmed_ids: BTreeSet<ShardId>,
    /// The index in the map at which the next tick continues, so that unavailable shards do not starve others.
    next_shard_index: usize,
}

impl ControlMachine {
    /// Call once the catalog is loaded, and before a recovery changes its entries.
    pub(crate) fn load_epoch(&mut self, context: &mut MachineContext<'_>) {
        if self.is_new_cluster && self.are_epochs_enabled(context) {
            let epoch = RecoveryEpoch::default();
            self.catalog.counters.epoch_status = Some(EpochStatus { epoch, entered_epoch: Some(epoch) });
        }
        self.follow_epoch(context);
    }

    fn are_epochs_enabled(&self, context: &MachineContext<'_>) -> bool {
        Feature::RecoveryEpochs.is_enabled(self.cluster_version.max(context.cluster_version))
    }

    /// Takes the first epoch after the upgrade from cluster version 6, and that of any recovered group.
    pub(crate) fn follow_epoch(&mut self, context: &mut MachineContext<'_>) {
        let (map, counters) = (self.topology.get_map(), &self.catalog.counters);
        let mut epoch =
            RecoveryEpoch::find_latest_recovery(map).max(RecoveryEpoch::from_era(counters.get_era()));
        if counters.epoch_status.is_none() && (epoch.is_some() || self.are_epochs_enabled(context)) {
            let first_epoch = RecoveryEpoch::find_first(map, self.catalog.iter_entries());
            // A recovery may have lost the first epoch, and the nodes' copies of the catalog may have lacked a bucket.
            let skipped_count = u8::from(epoch.is_some());
            epoch = epoch.max(first_epoch.map(|first| RecoveryEpoch(first.0.saturating_add(skipped_count))));
        }
        if let Some(epoch) = epoch {
            self.enter_epoch(context, epoch);
        }
    }

    /// The fence of a recovery raises the version of the nodes. `admin upgrade` cannot follow while a lost one is registered.
    fn adopt_version_of_recovery(&mut self) {
        let version = Feature::RecoveryEpochs.get_min_version();
        if self.cluster_version < version
            && RecoveryEpoch::find_latest_recovery(self.topology.get_map()).is_some()
        {
            self.cluster_version = version;
            self.write_row(crate::rows::encode_cluster_version(version));
        }
    }

    pub(crate) fn tick_epochs(&mut self, context: &mut MachineContext<'_>) {
        self.adopt_version_of_recovery();
        self.send_epoch(context);
        self.follow_epoch(context);
    }

    /// Returns `None` below cluster version 7, and if the versions from before it leave no epoch.
    pub(crate) fn handle_epoch_request(
        &mut self,
        context: &mut MachineContext<'_>,
        request: &EpochRequest,
    ) -> Result<Option<EpochStatus>, Error> {
        match request {
            EpochRequest::Get => self.follow_epoch(context),
            EpochRequest::Advance(epoch) => {
                self.follow_epoch(context);
                if let Some(status) = self.catalog.counters.epoch_status {
                    let max_epoch = RecoveryEpoch::MAX_FOR_FLOORS.max(status.epoch);
                    validate_range("epoch", *epoch, RecoveryEpoch::default(), max_epoch)?;
                    self.enter_epoch(context, *epoch);
                }
            }
            EpochRequest::Report { descriptor, epoch } => self.confirm_epoch(descriptor, *epoch)?,
        }
        Ok(self.catalog.counters.epoch_status)
    }

    fn enter_epoch(&mut self, context: &mut MachineContext<'_>, epoch: RecoveryEpoch) {
        if self.catalog.counters.find_epoch() < Some(epoch) {
            self.catalog.counters.enter_epoch(epoch);
            self.epoch_progress = EpochProgress::default();
            // The new version of the map shows every node the epoch.
            self.change_map(vec![MapChange::Shard(self.topology.get_map().controller.clone())]);
            self.send_epoch(context);
        }
    }

    fn send_epoch(&mut self, context: &mut MachineContext<'_>) {
        let Some(status) = self.catalog.counters.epoch_status.filter(|status| !status.is_entered()) else {
            return;
        };
        let (map, progress) = (self.topology.get_map().clone(), &self.epoch_progress);
        let shards = map.shards.iter().enumerate().cycle().skip(progress.next_shard_index);
        let shards =
            shards.take(map.shards.len()).filter(|(_, shard)| !progress.confirmed_ids.contains(&shard.id));
        for (index, shard) in Vec::from_iter(shards.take(MAX_REQUESTS_PER_TICK)) {
            self.epoch_progress.next_shard_index = index + 1;
            let request =
                ShardRequest::EnterEpoch { position: shard.range.start.clone(), epoch: status.epoch };
            self.run_when_applied(
                context,
                Operation::CallShard { shard_id: shard.id, request: Box::new(request) },
            );
        }
    }

    fn confirm_epoch(&mut self, descriptor: &ShardDescriptor, epoch: RecoveryEpoch) -> Result<(), Error> {
        validate_descriptor(descriptor)?;
        let status = self.catalog.counters.epoch_status;
        if status.is_none_or(|status| status.epoch != epoch || status.is_entered()) {
            return Ok(());
        }
        // This adds the child of an earlier split, which has not inherited the epoch.
        if self.topology.is_newer(descriptor) {
            self.change_map(vec![MapChange::Shard(descriptor.clone())]);
        }
        let (shards, confirmed_ids) =
            (&self.topology.get_map().shards, &mut self.epoch_progress.confirmed_ids);
        confirmed_ids.insert(descriptor.id);
        if confirmed_ids.len() >= shards.len() && shards.iter().all(|shard| confirmed_ids.contains(&shard.id))
        {
            self.catalog.counters.epoch_status = Some(EpochStatus { epoch, entered_epoch: Some(epoch) });
            self.open_batch();
        }
        Ok(())
    }
}
