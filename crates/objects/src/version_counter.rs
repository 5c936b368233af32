//! Assigns versions, within the range of the shard's [`RecoveryEpoch`].
//!
//! A version is one more than the greater of the shard's counter and the bucket's base. A shard that cluster version 6
//! has written instead adds the two and an offset, as 0.3.0 does, until it enters an epoch above every such sum.

use zonemeta_protocol::limits::{MAX_IMPORTED_COUNTER, MAX_INTEGER};
use zonemeta_protocol::{
    BucketLayout, ControlRequest, EpochRequest, Error, Feature, Mutation, Position, RecoveryEpoch, Reply,
};
use zonemeta_replication::{MachineContext, ReplyId};

use crate::lookup::KeyWrite;
use crate::machine::ObjectMachine;
use crate::pipeline::Waiter;
use crate::validation::get_bucket_id;
use crate::write::Evaluation;

impl ObjectMachine {
    /// Enters epoch 0 if the shard has neither assigned nor imported a version. Requires the bucket table.
    #[inline]
    pub(crate) fn enter_initial_epoch(&mut self, context: &MachineContext<'_>) {
        if self.epoch.is_none()
            && Feature::RecoveryEpochs.is_enabled(context.cluster_version)
            && (self.version_counter, self.descriptor.get_era(), context.controller_era) == (0, 0, 0)
            && self.buckets.reconciled.value.catalog.era == 0
            && self.buckets.retention.is_empty()
        {
            self.enter_epoch(RecoveryEpoch::default());
        }
    }

    /// Continues above every version that the recoveries of the shard and of the controller have lost.
    pub(crate) fn enter_recovery_epoch(&mut self, era: u64, controller_epoch: Option<RecoveryEpoch>) {
        if let Some(epoch) = RecoveryEpoch::from_era(era).max(controller_epoch) {
            self.enter_epoch(epoch);
        }
    }

    fn enter_epoch(&mut self, epoch: RecoveryEpoch) {
        self.epoch = self.epoch.max(Some(epoch));
        self.version_counter = self.version_counter.max(*epoch.get_versions().start());
    }

    /// Reports `epoch` to the controller once it is applied.
    pub(crate) fn commit_epoch(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        epoch: RecoveryEpoch,
    ) {
        self.enter_epoch(epoch);
        let report = EpochRequest::Report { descriptor: Box::new(self.descriptor.clone()), epoch };
        let sequence = self.pipeline.open_proposal().0;
        let waiters = self.pipeline.find_waiters(sequence).expect("the proposal is open");
        waiters.push(Waiter::Operation(Box::new(ControlRequest::Epoch(report).into())));
        context.effects.responses.push((reply_id, Ok(Reply::Done)));
    }

    /// Returns a version that no write at `position` has exceeded.
    #[inline]
    pub(crate) fn compute_last_version(&self, position: &Position, version_base: u64) -> u64 {
        if self.epoch.is_some() {
            return self.version_counter.max(version_base);
        }
        // A recovery's offset is at least that of any import before the first recovery.
        let offset = self.buckets.reconciled.value.get_version_offset(get_bucket_id(position));
        version_base.saturating_add(
            self.version_counter + offset.max(self.buckets.retention.get_version_offset(position)),
        )
    }

    /// Fails if `write` could take a version of an epoch that the cluster has not reached.
    pub(crate) fn validate_version(&self, position: &Position, write: &KeyWrite) -> Result<(), Error> {
        // The controller has signed `version_base`, so the cluster has reached its epoch.
        let last_version = self.compute_last_version(position, write.version_base);
        let epoch = self.epoch.map(|_| RecoveryEpoch::from_version(last_version));
        let max_version = epoch.map_or(MAX_INTEGER, |epoch| *epoch.get_versions().end());
        if last_version >= max_version {
            let advice = if max_version < MAX_INTEGER { ". Run `zonemeta admin advance-epoch`" } else { "" };
            return Err(Error::invalid_argument(format!(
                "version_base is {} and the last version is {last_version}; expected less than {max_version}{advice}",
                write.version_base
            )));
        }
        let Mutation::Import(import) = &write.mutation else { return Ok(()) };
        let revision = import.record.revision;
        let max_legacy_revision = last_version.max(write.version_base + MAX_IMPORTED_COUNTER);
        match epoch {
            Some(epoch) if revision > last_version => epoch.validate_floor("revision", revision),
            None if revision > max_legacy_revision => Err(Error::invalid_argument(format!(
                "revision is {revision}; expected at most {max_legacy_revision}, or a bucket with a higher version_floor"
            ))),
            _ => Ok(()),
        }
    }

    pub(crate) fn assign_version(&mut self, evaluation: &Evaluation<'_>) -> u64 {
        let version = self.compute_last_version(evaluation.position, evaluation.write.version_base) + 1;
        self.version_counter = if self.epoch.is_some() { version } else { self.version_counter + 1 };
        version
    }

    /// Makes the later versions of the key exceed the imported `revision`.
    pub(crate) fn raise_version_counter(&mut self, evaluation: &Evaluation<'_>, revision: u64) {
        let version_base = evaluation.write.version_base;
        if revision <= self.compute_last_version(evaluation.position, version_base) {
            return;
        }
        match self.epoch {
            Some(_) => self.version_counter = revision,
            None => {
                self.set_version_offset(evaluation.position, revision - version_base - self.version_counter)
            }
        }
    }

    /// Returns the `version_counter` of [`Reply::BucketState`]: in an epoch, a version that the bucket has not exceeded
    /// unless its base has, and otherwise the most that the shard has added to that base.
    pub(crate) fn compute_reported_counter(&self, layout: BucketLayout) -> u64 {
        let (reconciled, retention) = (&self.buckets.reconciled.value, &self.buckets.retention);
        let offset = match self.epoch {
            Some(_) => 0,
            None => {
                reconciled.get_version_offset(layout.bucket_id).max(retention.find_max_version_offset(layout))
            }
        };
        (self.version_counter + offset).max(retention.compute_min_reported_counter(layout))
    }
}
