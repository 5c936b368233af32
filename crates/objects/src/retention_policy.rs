//! A shard's copy of the garbage holds and the retention periods. [`zonemeta_protocol::RetentionPolicy`] has the protocol.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::codec::Tagged;
use zonemeta_protocol::{
    BucketId, CommitStamp, ControlRequest, Feature, HoldScope, Position, Reply, RetentionPeriods,
    RetentionPolicy, STRIPE_PREFIX_BYTES, SetRetention, codec,
};
use zonemeta_replication::{MachineContext, ReplyId};
use zonemeta_storage::{RowReader, StorageResult};

use crate::machine::ObjectMachine;
use crate::pipeline::Sequenced;
use crate::rows::{BUCKET_FAMILY, RowKey, encode_position_key};

/// Follows the shard's start in the row key. No other key of the family has these bytes after its stripe prefix.
const ROW_KEY_SUFFIX: [u8; 2] = [0, 0xF0];

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredPolicy {
    /// The era in which the shard accepted the policy.
    shard_era: u64,
    version: u64,
    periods: RetentionPeriods,
    /// By hold ID.
    holds: BTreeMap<u64, StartedHold>,
    /// While there is a backup hold: the stamp from which the shard has logged the changes of all buckets.
    #[serde(default)]
    pub complete_log_start: Option<CommitStamp>,
    /// The earliest start of the backup holds that this policy, or an unapplied earlier one, has ended. A snapshot can lack
    /// the puts that relied on them until the policy is applied.
    #[serde(skip)]
    ended_start_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct StartedHold {
    scope: HoldScope,
    /// In shard time. The hold covers the garbage rows of this time and later.
    start_ms: u64,
    /// For a backup hold: the log keeps the changes from this stamp on.
    #[serde(default)]
    log_start: Option<CommitStamp>,
    /// See [`zonemeta_protocol::ShardHold::last_bucket_id`].
    #[serde(default, with = "codec::tagged_only", skip_serializing_if = "Option::is_none")]
    last_bucket_id: Option<BucketId>,
}

impl StoredPolicy {
    fn encode_row_key(start: &Position) -> RowKey {
        encode_position_key(BUCKET_FAMILY, start).into_iter().chain(ROW_KEY_SUFFIX).collect()
    }

    pub fn is_own_row(row_key: &[u8]) -> bool {
        row_key.get(1 + STRIPE_PREFIX_BYTES..).is_some_and(|suffix| suffix.ends_with(&ROW_KEY_SUFFIX))
    }

    /// A row at another position of the shard is that of a failed or lost split.
    pub fn load_row(reader: &dyn RowReader, shard_start: &Position) -> StorageResult<StoredPolicy> {
        let Some(value) = reader.get(&StoredPolicy::encode_row_key(shard_start))? else {
            return Ok(StoredPolicy::default());
        };
        Ok(codec::decode::<Tagged<StoredPolicy>>(&value)?.0)
    }

    /// Returns the stamp from which a backup needs the log.
    pub fn find_held_log_start(&self) -> Option<CommitStamp> {
        self.holds.values().filter_map(|hold| hold.log_start).min()
    }

    /// `stamp` is above that of every earlier change, and below that of every later one.
    fn build_successor(
        &self,
        policy: RetentionPolicy,
        shard_era: u64,
        now_ms: u64,
        stamp: CommitStamp,
    ) -> StoredPolicy {
        let holds = BTreeMap::from_iter(policy.holds.into_iter().map(|hold| (hold.hold_id, hold)));
        let removed_holds = self.holds.iter().filter(|(hold_id, _)| !holds.contains_key(hold_id));
        let ended_backups = removed_holds
            .clone()
            .filter(|(_, hold)| hold.log_start.is_some() || hold.last_bucket_id.is_some());
        let ended_start_ms = ended_backups.map(|(_, hold)| hold.start_ms).chain(self.ended_start_ms).min();
        let complete_log_start = holds
            .values()
            .any(|hold| hold.is_backup)
            .then(|| self.complete_log_start.filter(|_| shard_era == self.shard_era).unwrap_or(stamp));
        let removed_start_ms = removed_holds.map(|(_, hold)| hold.start_ms).min().unwrap_or(u64::MAX);
        let holds = holds.into_iter().map(|(hold_id, hold)| {
            let start_ms = match self.holds.get(&hold_id) {
                // The shard's recovery may have lost the start, or moved the shard time below it.
                _ if shard_era != self.shard_era => 0,
                Some(started) => started.start_ms,
                None if hold.is_recovery => removed_start_ms,
                None => now_ms,
            };
            let log_start = hold.is_backup.then(|| match self.holds.get(&hold_id) {
                // A reader from this stamp gets a gap.
                _ if shard_era != self.shard_era => CommitStamp::default(),
                started => started.and_then(|started| started.log_start).unwrap_or(stamp),
            });
            (
                hold_id,
                StartedHold { scope: hold.scope, start_ms, log_start, last_bucket_id: hold.last_bucket_id },
            )
        });
        StoredPolicy {
            shard_era,
            version: policy.version,
            periods: policy.periods,
            holds: holds.collect(),
            complete_log_start,
            ended_start_ms,
        }
    }
}

impl ObjectMachine {
    /// Whether a recovery of the shard may have lost a policy that the shard had confirmed.
    pub(crate) fn needs_policy(&self, context: &MachineContext<'_>) -> bool {
        self.policy.value.shard_era != self.descriptor.get_era()
            && Feature::GarbageHolds.is_enabled(context.cluster_version)
    }

    /// Returns the shard time from which the garbage of `bucket_id` is held, or `u64::MAX`.
    pub(crate) fn find_hold_start_ms(&self, context: &MachineContext<'_>, bucket_id: BucketId) -> u64 {
        if self.needs_policy(context) {
            return 0;
        }
        let holds = self.policy.value.holds.values().filter(|hold| hold.scope.contains_id(bucket_id));
        holds.map(|hold| hold.start_ms).chain(self.find_unapplied_end()).min().unwrap_or(u64::MAX)
    }

    fn find_unapplied_end(&self) -> Option<u64> {
        self.policy
            .value
            .ended_start_ms
            .filter(|_| self.policy.sequence > self.pipeline.get_applied_sequence())
    }

    /// Returns the stamp at which the backup hold `hold_id` started, or `None` if it may have ended.
    pub(crate) fn find_backup_start(
        &self,
        context: &MachineContext<'_>,
        hold_id: u64,
    ) -> Option<CommitStamp> {
        self.policy.value.holds.get(&hold_id)?.log_start.filter(|_| !self.needs_policy(context))
    }

    pub(crate) fn has_hold(&self, context: &MachineContext<'_>, hold_id: u64) -> bool {
        self.policy.value.holds.contains_key(&hold_id) && !self.needs_policy(context)
    }

    /// Whether a restore can still put the garbage of an earlier bucket of its name into `bucket_id`. The shards of that
    /// bucket can have ended the restore's hold before this one.
    pub(crate) fn may_restore_earlier_garbage(
        &self,
        context: &MachineContext<'_>,
        bucket_id: BucketId,
    ) -> bool {
        let is_earlier = |hold: &StartedHold| {
            hold.start_ms < u64::MAX && hold.last_bucket_id.is_some_and(|last_id| last_id < bucket_id)
        };
        self.needs_policy(context)
            || self.find_unapplied_end().is_some()
            || self.policy.value.holds.values().any(is_earlier)
    }

    pub(crate) fn list_hold_starts(&self) -> Vec<(HoldScope, u64)> {
        self.policy.value.holds.values().map(|hold| (hold.scope.clone(), hold.start_ms)).collect()
    }

    pub(crate) fn adopt_policy(&mut self, context: &MachineContext<'_>, policy: Sequenced<StoredPolicy>) {
        let RetentionPeriods { garbage_grace_period_s, outcome_retention_s } = policy.value.periods;
        self.policy = policy;
        if let Some(period_s) = garbage_grace_period_s {
            self.garbage_grace_period_ms = period_s * 1000;
        }
        if !self.needs_policy(context) {
            self.clock.enable_expiry(outcome_retention_s.map(|period_s| period_s * 1000));
        }
    }

    pub(crate) fn set_retention(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        request: SetRetention,
    ) {
        context.effects.responses.push((reply_id, Ok(Reply::Done)));
        // The controller can know of the upgrade before this node, and repeats the request.
        if !Feature::GarbageHolds.is_enabled(context.cluster_version) {
            return;
        }
        let SetRetention { shard_era, policy, .. } = request;
        let min_version = self.policy.value.version + u64::from(!self.needs_policy(context));
        if shard_era == self.descriptor.get_era() && policy.version >= min_version {
            self.advance_clock(context);
            self.policy.value.ended_start_ms = self.find_unapplied_end();
            let stamp = self.commit_clock.assign_stamp();
            let value = self.policy.value.build_successor(policy, shard_era, self.clock.time.now_ms, stamp);
            let sequence = self.pipeline.open_proposal().0;
            self.adopt_policy(context, Sequenced { value, sequence });
            self.write_policy_row(&self.range.start.clone());
            self.seal_full_proposal();
        }
        self.report_policy(context);
    }

    pub(crate) fn tick_policy(&mut self, context: &mut MachineContext<'_>) {
        let is_needed = self.needs_policy(context) && !self.needs_reconciliation(context);
        // No outcome expires before the policy is loaded.
        let is_loaded = (is_needed || self.sweep.oldest_ms.is_some()) && self.start_loading(context);
        if is_needed && is_loaded {
            self.report_policy(context);
        }
    }

    /// Stores the policy, if there is one, for the shard that begins at `start`.
    pub(crate) fn write_policy_row(&mut self, start: &Position) {
        let policy = &self.policy.value;
        if policy.version > 0 || policy.shard_era > 0 {
            let key = StoredPolicy::encode_row_key(start);
            self.pipeline.open_proposal().1.put_row(&key, &codec::encode_stored(&Tagged(policy)));
        }
    }

    /// Reports the policy's version to the controller once it is applied.
    pub(crate) fn report_policy(&mut self, context: &mut MachineContext<'_>) {
        let version = (!self.needs_policy(context)).then_some(self.policy.value.version);
        let request =
            ControlRequest::ReportRetention { descriptor: Box::new(self.descriptor.clone()), version };
        self.pipeline.run_when_applied(context.effects, self.policy.sequence, request.into());
    }
}
