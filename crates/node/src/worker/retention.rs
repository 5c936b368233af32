//! Delays the removal of a replica or a standby that a recovery has stopped, until its
//! [file](crate::superseded_file) is durable.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, RecoveryOrder, ShardId};
use zonemeta_replication::{ReplicaId, ShardMessage, SupersededData};

use super::Worker;
use crate::effect::JobResult;
use crate::superseded_file::write_superseded_file;
use crate::{Effect, Job};

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RetainedData {
    Whole(ReplicaId),
    /// Those after the index.
    UnconfirmedEntries(ReplicaId, u64),
}

/// The start of each replica's latest job, and whether that has succeeded.
pub(super) type Retentions = BTreeMap<(ShardId, RetainedData), (MonotonicTime, Arc<OnceLock<bool>>)>;

impl Worker {
    /// Returns whether `message` must be dropped, because it could remove or replace data that is not retained yet.
    #[inline]
    pub(super) fn must_await_retention(&mut self, message: &ShardMessage) -> bool {
        if self.context.recovery.is_empty() {
            return false;
        }
        let shard_id = message.shard_id;
        if message.to.is_standby() {
            return self.standbys.is_stopped(&self.context, shard_id) && !self.retain_standby(shard_id);
        }
        let replica = self.shards.get(&shard_id).map(|shard| &shard.replica);
        replica.is_some_and(|replica| {
            (message.is_removal() || message.to > replica.get_replica_id())
                && replica.is_stopped(&self.context)
        }) && !self.retain_replica(shard_id)
    }

    /// Returns whether the worker's replica of `shard_id`, if any, may be erased. Call until it may.
    pub(super) fn retain_replica(&mut self, shard_id: ShardId) -> bool {
        let Some(shard) = self.shards.get(&shard_id).filter(|shard| shard.replica.has_data()) else {
            return true;
        };
        self.retain_data((shard_id, RetainedData::Whole(shard.replica.get_replica_id())), |worker| {
            worker.shards[&shard_id].replica.capture_data(&worker.context)
        })
    }

    /// Like [`Worker::retain_replica`].
    pub(super) fn retain_standby(&mut self, shard_id: ShardId) -> bool {
        let Some(replica_id) = self.standbys.find_id_with_entries(shard_id) else { return true };
        self.retain_data((shard_id, RetainedData::Whole(replica_id)), |worker| {
            worker.standbys.capture_data(&worker.context, shard_id)
        })
    }

    /// Like [`Worker::retain_replica`], for the entries that the checked `order` omits.
    pub(super) fn retain_unconfirmed_entries(&mut self, order: &RecoveryOrder) -> bool {
        let &RecoveryOrder { shard_id, last_index, .. } = order;
        let replica = &self.shards[&shard_id].replica;
        let replica_id = replica.get_replica_id();
        // A quarantined replica may be unable to apply its next entry.
        let last_index = if replica.is_quarantined() { replica.get_applied_index() } else { last_index };
        last_index == order.last_entry.1
            || self.retain_data(
                (shard_id, RetainedData::UnconfirmedEntries(replica_id, last_index)),
                |worker| {
                    worker.shards[&shard_id].replica.capture_unconfirmed_entries(&worker.context, last_index)
                },
            )
    }

    fn retain_data(
        &mut self,
        key: (ShardId, RetainedData),
        capture_data: impl Fn(&Worker) -> SupersededData,
    ) -> bool {
        let now = self.context.now.monotonic;
        if let Some((started_at, result)) = self.recovery.retentions.get(&key)
            && (result.get() != Some(&false) || now - *started_at < RETRY_INTERVAL)
        {
            return result.get() == Some(&true);
        }
        let (data, node, worker_index) = (capture_data(self), self.node.clone(), self.index);
        let has_succeeded = Arc::new(OnceLock::new());
        self.recovery.retentions.insert(key, (now, has_succeeded.clone()));
        self.effect_buffer.effects.push(Effect::Run(Job::new(false, move |_| {
            let result = write_superseded_file(&*node.disk.fs, &node.settings.data_directory, worker_index, &data);
            match &result {
                Ok(path) => tracing::warn!(
                    path = %path.display(),
                    "retained a superseded replica for `zonemeta admin salvage`; remove the file to free its space"
                ),
                Err(error) => {
                    tracing::error!(shard_id = key.0.0, %error, "cannot retain a superseded replica, so it stays")
                }
            }
            has_succeeded.get_or_init(|| result.is_ok());
            Ok(JobResult::Done)
        })));
        false
    }
}
