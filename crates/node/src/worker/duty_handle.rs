//! How a worker runs the node's [duties](crate::duties), and what it lends them.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zonemeta_protocol::{BucketId, CatalogEntry, DiskFullness, Operation, ShardDescriptor, ShardId, Traffic};
use zonemeta_replication::{ReplicaContext, RollbackProtection};
use zonemeta_storage::StorageResult;

use super::control::ControlLink;
use super::{NodeContext, Worker};
use crate::admission::EffectBuffer;
use crate::checkpoint::LogProgress;
use crate::duties::NodeDuties;
use crate::effect::JobResult;
use crate::shard::Shard;
use crate::{CoreSpeedEstimator, Effect, Exchange, Job};

pub(crate) struct WorkerHandle<'a> {
    pub node: &'a Arc<NodeContext>,
    pub context: &'a mut ReplicaContext,
    pub effect_buffer: &'a mut EffectBuffer,
    pub log: &'a LogProgress,
    pub protection: &'a RollbackProtection,
    control: &'a mut ControlLink,
    shards: &'a FxHashMap<ShardId, Shard>,
}

impl WorkerHandle<'_> {
    pub fn measure_controller_silence(&self) -> Duration {
        self.control.measure_silence(self.context.now.monotonic)
    }

    pub fn is_controller_silent(&self) -> bool {
        self.control.is_silent(self.context.now.monotonic)
    }

    /// Returns the descriptor that the worker's replica of `shard_id` has.
    pub fn find_descriptor(&self, shard_id: ShardId) -> Option<&ShardDescriptor> {
        self.shards.get(&shard_id).map(|shard| shard.replica.get_descriptor())
    }

    pub fn can_start_exchange(&self, exchange: Exchange) -> bool {
        self.control.exchanges.can_start(self.context.now.monotonic, exchange)
    }

    /// The result goes to [`NodeDuties::handle_result`].
    pub fn run_exchange(&mut self, exchange: Exchange, operation: Operation) {
        let effect = self.control.exchanges.start_operation(self.context.now.monotonic, exchange, operation);
        self.effect_buffer.effects.push(effect);
    }

    /// Runs `function` on the background pool. An error stops the node.
    pub fn run_job(&mut self, function: impl FnOnce(&NodeContext) -> StorageResult<()> + Send + 'static) {
        let node = self.node.clone();
        let job = Job::new(false, move |_| function(&node).map(|()| JobResult::Done));
        self.effect_buffer.effects.push(Effect::Run(job));
    }
}

impl Worker {
    #[inline]
    pub(super) fn borrow_duties(&mut self) -> Option<(&mut NodeDuties, WorkerHandle<'_>)> {
        let Worker { duties, node, context, effect_buffer, log, protection, control, shards, .. } = self;
        Some((
            duties.as_mut()?,
            WorkerHandle { node, context, effect_buffer, log, protection, control, shards },
        ))
    }

    /// Returns `None` on a worker without the duties.
    #[inline]
    pub(super) fn run_duty<T>(
        &mut self,
        duty: impl FnOnce(&mut NodeDuties, &mut WorkerHandle) -> T,
    ) -> Option<T> {
        self.borrow_duties().map(|(duties, mut worker)| duty(duties, &mut worker))
    }

    /// For an input that only the worker with the duties receives.
    pub(super) fn run_routed_duty<T>(
        &mut self,
        duty: impl FnOnce(&mut NodeDuties, &mut WorkerHandle) -> T,
    ) -> T {
        self.run_duty(duty).expect("the input is routed to the worker at DUTY_WORKER_INDEX")
    }

    /// A worker without the duties reports a disk with room. Liveness takes the worst level of all workers.
    pub(super) fn get_disk_fullness(&self) -> DiskFullness {
        self.duties.as_ref().map_or(DiskFullness::Available, |duties| duties.space.get_fullness())
    }

    /// Takes the totals of all workers, for the node's reports. A worker without the duties ignores them.
    pub fn set_node_traffic(&mut self, traffic: Traffic) {
        self.run_duty(|duties, _| duties.reporter.set_traffic(traffic));
    }

    /// Returns the estimator for the host's samples, whose result the node reports. Only the worker with the duties has one.
    pub fn find_speed_estimator(&self) -> Option<CoreSpeedEstimator> {
        self.duties.as_ref().map(|duties| duties.reporter.get_speed_estimator())
    }

    /// Only the worker with the duties has any.
    pub fn iter_cached_entries(&self) -> impl Iterator<Item = &CatalogEntry> {
        self.duties.iter().flat_map(|duties| duties.catalog.get_cache().iter_entries(""))
    }

    /// Only the worker with the duties has the names.
    pub fn find_bucket_name(&self, bucket_id: BucketId) -> Option<String> {
        let cache = self.duties.as_ref()?.catalog.get_cache();
        cache.find_names(&[bucket_id], Default::default()).pop().map(|(_, name)| name)
    }
}
