//! The operator's runs of `admin advance-epoch`, floors at the limit of each epoch, and the check that no ID is reused.

use std::collections::BTreeMap;

use zonemeta_client::Options;
use zonemeta_protocol::{
    BucketId, ControlRequest, EpochRequest, Position, RecoveryEpoch, ReplicaInspection, ShardId,
};

use crate::clients::Caller;
use crate::world::{CheckResult, World};

#[derive(Default)]
pub struct EpochHistory {
    /// The latest epoch that `admin advance-epoch` has recorded.
    pub inventory_epoch: RecoveryEpoch,
    creation_tokens: BTreeMap<BucketId, u64>,
    shard_starts: BTreeMap<ShardId, Position>,
}

impl World {
    /// Returns a floor that the controller accepts. Sometimes starts to advance the epoch as well.
    pub fn draw_version_floor(&mut self) -> u64 {
        let members = self.machines.iter().filter_map(|machine| machine.get_member());
        let published =
            members.filter_map(|member| RecoveryEpoch::find_published(&member.map.get_map())).max();
        let has_epochs = published.is_some() || self.scenario.upgrade_time.is_none();
        let (epoch, history) = (published.unwrap_or_default(), &mut self.invariants.epochs);
        let latest_epoch = history.inventory_epoch.max(epoch);
        if has_epochs && latest_epoch < RecoveryEpoch(200) && self.random.draw_bool(0.1) {
            self.activity.add_count("epoch_advances", 1);
            history.inventory_epoch = RecoveryEpoch(latest_epoch.0 + self.random.choose_item(&[1, 8]));
            let request = ControlRequest::Epoch(EpochRequest::Advance(history.inventory_epoch));
            let client = self.random.choose_item(&self.workload.clients);
            self.submit_operation(client, request.into(), Options::default(), Caller::Reconfiguration);
        }
        if self.random.draw_bool(0.2) { epoch.get_max_floor() } else { 0 }
    }

    /// The history includes the buckets and the shards that a recovery has lost.
    pub fn check_unique_ids(&mut self, replicas: &[ReplicaInspection]) -> CheckResult {
        let history = &mut self.invariants.epochs;
        for shard in replicas.iter().map(|replica| &replica.descriptor) {
            let start = history.shard_starts.entry(shard.id).or_insert_with(|| shard.range.start.clone());
            if *start != shard.range.start {
                return Err(format!("{shard:?} has the ID of a shard that started at {start:?}"));
            }
        }
        let members = self.machines.iter().filter_map(|machine| machine.get_member());
        let entries =
            members.flat_map(|member| &member.workers).flat_map(|thread| thread.worker.iter_cached_entries());
        for bucket in entries.flat_map(|entry| entry.current.iter().chain(entry.deleted.last())) {
            let token =
                *history.creation_tokens.entry(bucket.layout.bucket_id).or_insert(bucket.creation_token);
            if token != bucket.creation_token {
                return Err(format!("{bucket:?} has the ID of the bucket with creation_token {token}"));
            }
        }
        Ok(())
    }
}
