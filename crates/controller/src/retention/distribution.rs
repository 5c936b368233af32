//! Sends the policy to the shards, and tracks which have committed it.

use rustc_hash::FxHashMap;
use zonemeta_protocol::{
    BucketId, BucketLayout, ClusterMap, Error, HoldKind, HoldState, Operation, RetentionPolicy, SetRetention,
    ShardDescriptor, ShardHold, ShardId, ShardRequest,
};
use zonemeta_replication::MachineContext;

use super::Retention;
use crate::machine::ControlMachine;

/// Each request costs 1, and 1 more for this many holds.
const HOLDS_PER_COST_UNIT: usize = 32;
const MAX_COST_PER_TICK: usize = 2048;

#[derive(Default)]
pub(super) struct Distribution {
    /// The latest version that each shard has reported to this leader.
    reported_versions: FxHashMap<ShardId, u64>,
    /// The version for which a pass has run since the last tick.
    sent_version: Option<u64>,
    /// The index in the map at which the next pass starts, so that unavailable shards do not starve others.
    next_shard_index: usize,
    /// Of the requests since the last tick.
    cost: usize,
}

impl Retention {
    fn has_confirmed(&self, shard: &ShardDescriptor, version: u64) -> bool {
        version <= self.state.confirmed_version
            || self.distribution.reported_versions.get(&shard.id).is_some_and(|&reported| reported >= version)
    }

    /// Whether every shard with a part of `layouts` has committed `version`. No layouts stand for all shards.
    pub(super) fn is_confirmed(&self, map: &ClusterMap, version: u64, layouts: &[BucketLayout]) -> bool {
        if layouts.is_empty() {
            return map.shards.iter().all(|shard| self.has_confirmed(shard, version));
        }
        layouts.iter().flat_map(|layout| layout.iter_stripe_ranges()).all(|stripe| {
            let shards = map.shards[map.find_shard_index(&stripe.start)..].iter();
            shards
                .take_while(|shard| shard.range.start < stripe.end)
                .all(|shard| self.has_confirmed(shard, version))
        })
    }

    pub(super) fn count_unconfirmed_shards(&self, map: &ClusterMap) -> usize {
        map.shards.iter().filter(|shard| !self.has_confirmed(shard, self.state.version)).count()
    }

    fn build_policy(&self) -> RetentionPolicy {
        let holds = self.holds.values().filter(|stored| stored.hold.state != HoldState::Released);
        let holds = holds.map(|stored| ShardHold {
            hold_id: stored.hold.hold_id,
            scope: stored.build_scope(),
            is_recovery: stored.hold.state == HoldState::Recovery,
            is_backup: stored.kind == HoldKind::Backup,
            last_bucket_id: (stored.kind == HoldKind::Backup || stored.hold.state == HoldState::Recovery)
                .then_some(BucketId(stored.last_bucket_id)),
        });
        RetentionPolicy { version: self.state.version, periods: self.get_periods(), holds: holds.collect() }
    }
}

impl ControlMachine {
    pub(super) fn repeat_policy(&mut self, context: &mut MachineContext<'_>) {
        let distribution = &mut self.retention.distribution;
        (distribution.cost, distribution.sent_version) = (0, None);
        self.distribute_policy(context);
    }

    /// Sends a changed policy without waiting for the next tick.
    pub(super) fn distribute_policy(&mut self, context: &mut MachineContext<'_>) {
        let Retention { state, distribution, .. } = &mut self.retention;
        let (version, first_index) = (state.version, distribution.next_shard_index);
        if version == state.confirmed_version || distribution.sent_version.replace(version) == Some(version) {
            return;
        }
        let map = self.topology.get_map().clone();
        for index in (0..map.shards.len()).map(|offset| (first_index + offset) % map.shards.len()) {
            let shard = &map.shards[index];
            if !self.retention.has_confirmed(shard, version) && !self.send_policy(context, shard) {
                self.retention.distribution.next_shard_index = index;
                break;
            }
        }
    }

    /// Returns false if the request must wait for another tick.
    fn send_policy(&mut self, context: &mut MachineContext<'_>, shard: &ShardDescriptor) -> bool {
        if self.retention.distribution.cost >= MAX_COST_PER_TICK {
            return false;
        }
        let (position, policy) = (shard.range.start.clone(), self.retention.build_policy());
        self.retention.distribution.cost += 1 + policy.holds.len() / HOLDS_PER_COST_UNIT;
        let request = ShardRequest::SetRetention(Box::new(SetRetention {
            position,
            shard_era: shard.get_era(),
            policy,
        }));
        self.run_when_applied(
            context,
            Operation::CallShard { shard_id: shard.id, request: Box::new(request) },
        );
        true
    }

    pub(crate) fn handle_retention_report(
        &mut self,
        context: &mut MachineContext<'_>,
        descriptor: &ShardDescriptor,
        version: Option<u64>,
    ) -> Result<(), Error> {
        self.refresh_retention(context)?;
        // A child that split off before the shard had the policy must confirm it too.
        if !self.merge_reported_descriptor(descriptor)? {
            return Ok(());
        }
        match version {
            None => _ = self.send_policy(context, descriptor),
            Some(version) if version <= self.retention.state.version => {
                let reported =
                    self.retention.distribution.reported_versions.entry(descriptor.id).or_default();
                *reported = version.max(*reported);
            }
            Some(_) => {}
        }
        Ok(())
    }

    /// Replicates what the reports to this leader prove.
    pub(super) fn record_confirmations(&mut self) {
        let (map, retention) = (self.topology.get_map(), &self.retention);
        let started_ids = retention.find_hold_ids(|stored| {
            stored.hold.state == HoldState::Pending
                && retention.is_confirmed(map, stored.hold.hold_id, &stored.layouts)
        });
        let version = retention.state.version;
        if retention.state.confirmed_version < version && retention.is_confirmed(map, version, &[]) {
            self.retention.state.confirmed_version = version;
            self.write_retention_state();
        }
        for hold_id in started_ids {
            self.update_hold(hold_id, |stored| stored.hold.state = HoldState::Active);
        }
    }
}
