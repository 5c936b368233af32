//! A shard's part in the enforcement of quotas. [`zonemeta_protocol::QuotaVerdict`] has the protocol.
//!
//! The shard divides its share of a verdict among its stripes, and stores each [`StripeShare`] beside the stripe's
//! counters. Whether it needs a check thus follows from replicated rows, and no failover or split loses that.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::codec::{self, Tagged};
use zonemeta_protocol::{
    BucketCommand, BucketId, BucketLayout, BucketRequest, BucketState, MonotonicTime, Mutation, Operation,
    Position, PositionRange, Quota, QuotaCheckId, QuotaVerdict, Rejection, Reply, ShardQuota,
};
use zonemeta_replication::{MachineContext, ReplyId};
use zonemeta_storage::StorageResult;

use crate::lookup::{KeyRows, KeyWrite};
use crate::machine::ObjectMachine;
use crate::memory::estimate_tree_bytes;
use crate::pipeline::Sequenced;
use crate::record_row::RecordRow;
use crate::usage::StripeId;

const SHARE_KEY_SUFFIX: [u8; 2] = [0, 0xF4];
const LIMIT_NAMES: [&str; 2] = ["max_objects", "max_bytes"];
/// A bucket has one check in this period, or in one millisecond per stripe if that is longer.
const MIN_CHECK_PERIOD_MS: u64 = 250;
/// A rejected write requests a check if the verdict is older.
const VERDICT_REFRESH_AGE: Duration = Duration::from_secs(2);
/// The usage is unknown once a check has been requested for this long. The shard then accepts writes.
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the load from many buckets that are near their quotas.
const MAX_REQUESTS_PER_TICK: usize = 64;

/// What the latest verdict means for the shard's part of one stripe.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct StripeShare {
    check_id: QuotaCheckId,
    quota: Quota,
    total_amounts: [i128; 2],
    /// For each limit, the stripe's lowest amount if the total has reached it, and otherwise its highest. `None` if the
    /// shard has split since the check read it, or has revoked the share.
    bounds: Option<[i128; 2]>,
}

struct RequestedCheck {
    requested_at: MonotonicTime,
    sent_at: Option<MonotonicTime>,
}

#[derive(Default)]
pub(crate) struct QuotaTable {
    /// Includes unapplied changes. A bucket has none before its first check.
    shares: BTreeMap<StripeId, StripeShare>,
    requested_checks: BTreeMap<BucketId, RequestedCheck>,
    /// The entries of `requested_checks` to send before the next tick.
    urgent_ids: Vec<BucketId>,
    /// The buckets whose descriptors have just changed.
    changed_ids: Vec<BucketId>,
    /// Since the last tick.
    sent_count: usize,
    /// The recent verdicts, and the recent checks that this shard has coordinated.
    verdict_times: BTreeMap<BucketId, MonotonicTime>,
    start_times: BTreeMap<BucketId, MonotonicTime>,
}

impl QuotaTable {
    /// Returns whether the row belongs to this table.
    pub fn load_row(&mut self, range: &PositionRange, key: &[u8], value: &[u8]) -> StorageResult<bool> {
        let parsed = StripeId::parse_row_key(key, &range.start, SHARE_KEY_SUFFIX);
        if let Some((stripe_id, true)) = parsed {
            self.shares.insert(stripe_id, codec::decode::<Tagged<_>>(value)?.0);
        }
        Ok(parsed.is_some())
    }

    pub fn estimate_size_bytes(&self) -> usize {
        estimate_tree_bytes(&self.shares) + estimate_tree_bytes(&self.requested_checks)
    }
}

fn get_check_period(layout: BucketLayout) -> Duration {
    Duration::from_millis(MIN_CHECK_PERIOD_MS.max(layout.stripe_count.into()))
}

/// Returns whether `write` would raise each amount that a quota limits.
fn find_raised_amounts(
    write: &KeyWrite,
    rows: &KeyRows,
    record: Option<&RecordRow<'_>>,
) -> StorageResult<[bool; 2]> {
    let replaced = record.filter(|_| !write.is_versioned);
    let replaced_size = replaced.map(|row| row.packed.decode_size()).transpose()?.flatten().unwrap_or(0);
    let related = rows.related.as_deref();
    Ok(match &write.mutation {
        Mutation::Put(content) => [replaced.is_none(), content.size > replaced_size],
        Mutation::Import(import) => {
            let exists = related.is_some_and(|related| related.version.is_some())
                || record.is_some_and(|row| row.packed.stamp.version == import.record.version);
            let is_added = !exists && !import.is_delete_marker;
            [is_added && replaced.is_none(), is_added && import.record.content.size > replaced_size]
        }
        Mutation::PutPart { part, .. } => {
            [false, part.size > related.and_then(|related| related.parts.first()).map_or(0, |part| part.size)]
        }
        Mutation::CompleteUpload(_) => {
            [replaced.is_none() && related.is_some_and(|related| related.upload.is_some()), false]
        }
        _ => [false; 2],
    })
}

impl ObjectMachine {
    #[inline]
    fn find_quota(&self, bucket_id: BucketId) -> Option<(Quota, BucketLayout)> {
        let descriptor = self.buckets.find_descriptor(bucket_id)?;
        let quota = descriptor
            .settings
            .quota
            .filter(|_| descriptor.status.state != BucketState::Deleted && descriptor.stripe_count > 0)?;
        Some((quota, BucketLayout::new(bucket_id, descriptor.stripe_count)))
    }

    fn list_stripe_ids(&self, layout: BucketLayout) -> Vec<StripeId> {
        layout.iter_slots_in(&self.range).map(|slot| StripeId::new(slot, layout.bucket_id)).collect()
    }

    fn is_within_share(&self, stripe_id: StripeId, quota: Quota, layout: BucketLayout) -> bool {
        let amounts = self.buckets.usage.get_counters(stripe_id).get_quota_amounts();
        let share = self.buckets.quotas.shares.get(&stripe_id);
        quota.get_limits().into_iter().enumerate().all(|(index, limit)| match (limit, share) {
            (_, Some(share)) if share.quota != quota => false,
            (None, _) => true,
            (Some(limit), Some(share)) => {
                share.bounds.is_some_and(|bounds| match share.total_amounts[index] < limit {
                    true => amounts[index] <= bounds[index],
                    false => amounts[index] >= bounds[index],
                })
            }
            // Before the first check, the shard with the start of a stripe has that stripe's part of the limit.
            (Some(limit), None) => {
                let has_start = self.range.start.is_stripe_start()
                    || StripeId::from_position(&self.range.start.0) != stripe_id;
                amounts[index]
                    <= if has_start { (limit - 1).div_euclid(layout.stripe_count.into()) } else { 0 }
            }
        })
    }

    fn needs_quota_check(&self, quota: Quota, layout: BucketLayout) -> bool {
        self.list_stripe_ids(layout)
            .into_iter()
            .any(|stripe_id| !self.is_within_share(stripe_id, quota, layout))
    }

    /// Call after a write has changed the stripe's counters.
    #[inline]
    pub(crate) fn check_quota_share(&mut self, context: &MachineContext<'_>, stripe_id: StripeId) {
        if let Some((quota, layout)) = self.find_quota(stripe_id.get_bucket_id())
            && !self.is_within_share(stripe_id, quota, layout)
        {
            self.request_quota_check(context, layout);
        }
    }

    fn request_quota_check(&mut self, context: &MachineContext<'_>, layout: BucketLayout) {
        let (table, now) = (&mut self.buckets.quotas, context.now.monotonic);
        let check = (table.requested_checks.entry(layout.bucket_id))
            .or_insert(RequestedCheck { requested_at: now, sent_at: None });
        if check.sent_at.is_none_or(|sent_at| now >= sent_at + get_check_period(layout)) {
            table.urgent_ids.push(layout.bucket_id);
        }
    }

    fn list_quotas(&self) -> Vec<(Quota, BucketLayout)> {
        self.buckets
            .iter_descriptors(BucketId(0))
            .filter_map(|(bucket_id, _)| self.find_quota(bucket_id))
            .collect()
    }

    /// Requests a check of each bucket that needs one.
    pub(crate) fn request_quota_checks(&mut self, context: &MachineContext<'_>) {
        for (quota, layout) in self.list_quotas() {
            if self.needs_quota_check(quota, layout) {
                self.request_quota_check(context, layout);
            }
        }
    }

    /// Call before a count finishes. A recovered shard can have shares of an earlier check than the other shards.
    pub(crate) fn revoke_all_shares(&mut self) {
        for (quota, layout) in self.list_quotas() {
            self.revoke_shares(quota, layout);
            self.seal_full_proposal();
        }
    }

    /// Call after a change of the bucket's descriptor.
    pub(crate) fn handle_quota_change(&mut self, layout: BucketLayout) {
        self.buckets.quotas.changed_ids.push(layout.bucket_id);
        if self.find_quota(layout.bucket_id).is_none() {
            for stripe_id in self.list_stripe_ids(layout) {
                if self.buckets.quotas.shares.remove(&stripe_id).is_some() {
                    let key = stripe_id.encode_row_key(&self.range.start, SHARE_KEY_SUFFIX);
                    self.pipeline.open_proposal().1.delete_row(&key);
                }
            }
        }
    }

    /// Sends the requests that writes and updates have added since the last call.
    #[inline]
    pub(crate) fn send_urgent_quota_requests(&mut self, context: &mut MachineContext<'_>) {
        while let Some(bucket_id) = self.buckets.quotas.changed_ids.pop() {
            if let Some((quota, layout)) = self.find_quota(bucket_id)
                && self.needs_quota_check(quota, layout)
            {
                self.request_quota_check(context, layout);
            }
        }
        while let Some(bucket_id) = self.buckets.quotas.urgent_ids.pop() {
            self.send_quota_request(context, bucket_id);
        }
    }

    /// Repeats the unanswered requests, the least recently sent first.
    pub(crate) fn tick_quotas(&mut self, context: &mut MachineContext<'_>) {
        let (table, now) = (&mut self.buckets.quotas, context.now.monotonic);
        table.verdict_times.retain(|_, time| now < *time + VERDICT_REFRESH_AGE);
        table.start_times.retain(|_, time| now < *time + VERDICT_REFRESH_AGE);
        table.sent_count = 0;
        let mut checks =
            Vec::from_iter(table.requested_checks.iter().map(|(id, check)| (check.sent_at, *id)));
        checks.sort_unstable();
        checks.into_iter().for_each(|(_, bucket_id)| self.send_quota_request(context, bucket_id));
    }

    fn send_quota_request(&mut self, context: &mut MachineContext<'_>, bucket_id: BucketId) {
        let Some((_, layout)) = self.find_quota(bucket_id) else {
            self.buckets.quotas.requested_checks.remove(&bucket_id);
            return;
        };
        let (is_counted, now, period) =
            (self.find_count_era().is_some(), context.now.monotonic, get_check_period(layout));
        let table = &mut self.buckets.quotas;
        let Some(check) = table.requested_checks.get_mut(&bucket_id) else { return };
        if !is_counted
            || table.sent_count >= MAX_REQUESTS_PER_TICK
            || check.sent_at.is_some_and(|time| now < time + period)
        {
            return;
        }
        check.sent_at = Some(now);
        table.sent_count += 1;
        // The rotation spreads the checks of a large bucket over its nodes.
        let stripe_index =
            context.get_timestamp().0 / period.as_millis() as u64 % u64::from(layout.stripe_count);
        let position = Position::new(layout.get_slot(stripe_index as u16), bucket_id, &[]);
        let request = BucketRequest { position, layout, command: BucketCommand::StartQuotaCheck };
        context
            .effects
            .operations
            .push(Operation::CallShard { shard_id: self.shard_id, request: Box::new(request.into()) });
    }

    pub(crate) fn coordinate_quota_check(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        layout: BucketLayout,
    ) {
        let (start_times, now) = (&mut self.buckets.quotas.start_times, context.now.monotonic);
        if start_times.get(&layout.bucket_id).is_none_or(|&time| now >= time + get_check_period(layout)) {
            start_times.insert(layout.bucket_id, now);
            context.effects.operations.push(Operation::CheckQuota { layout });
        }
        context.effects.responses.push((reply_id, Ok(Reply::Done)));
    }

    pub(crate) fn build_shard_quota(&self, bucket_id: BucketId) -> Option<ShardQuota> {
        let (quota, layout) = self.find_quota(bucket_id)?;
        let shares =
            self.list_stripe_ids(layout).into_iter().filter_map(|id| self.buckets.quotas.shares.get(&id));
        Some(ShardQuota {
            generation: self.buckets.find_descriptor(bucket_id)?.settings.generation,
            quota: Tagged(quota),
            last_check_id: shares.map(|share| share.check_id).max().unwrap_or_default(),
            needs_check: self.needs_quota_check(quota, layout),
        })
    }

    /// Answers with the shard's usage once it has applied `verdict`, or has found it outdated.
    pub(crate) fn store_quota_verdict(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        bucket_id: BucketId,
        verdict: QuotaVerdict,
    ) {
        let Some((quota, layout)) = self.find_quota(bucket_id) else {
            return context.effects.responses.push((reply_id, Ok(Reply::Done)));
        };
        let stored = self.build_shard_quota(bucket_id).expect("the bucket has a quota");
        let is_newer = stored.last_check_id < verdict.check_id;
        if is_newer && stored.generation == verdict.shard_generation {
            self.divide_verdict(layout, &verdict);
            let table = &mut self.buckets.quotas;
            table.verdict_times.insert(bucket_id, context.now.monotonic);
            let sent_at = table.requested_checks.remove(&bucket_id).and_then(|check| check.sent_at);
            if self.needs_quota_check(quota, layout) {
                let check = RequestedCheck { requested_at: context.now.monotonic, sent_at };
                self.buckets.quotas.requested_checks.insert(bucket_id, check);
            }
        } else if is_newer {
            // Other shards may have stored it, and their shares do not add up with this one's.
            self.revoke_shares(quota, layout);
            self.request_quota_check(context, layout);
        }
        let reply = Reply::ShardUsage(Box::new(self.build_shard_usage(layout)));
        let answer = Sequenced { value: Ok(reply), sequence: self.pipeline.get_last_sequence() };
        self.pipeline.respond_when_applied(context.effects, reply_id, answer);
        self.seal_full_proposal();
    }

    fn divide_verdict(&mut self, layout: BucketLayout, verdict: &QuotaVerdict) {
        let &QuotaVerdict { check_id, quota, total_amounts, shard_count, shard_amounts, .. } = verdict;
        let (stripe_ids, amounts) =
            (self.list_stripe_ids(layout), self.sum_bucket_counters(layout).get_quota_amounts());
        // What each stripe may still add, or subtract if that is negative. The changes since the check's read count.
        let margins: [i128; 2] = std::array::from_fn(|index| {
            let Some(limit) = quota.get_limits()[index] else { return 0 };
            let (total, growth) = (total_amounts[index], amounts[index] - shard_amounts[index]);
            let (direction, distance) =
                if total < limit { (1, limit - 1 - total) } else { (-1, total - limit) };
            let remainder = distance / i128::from(shard_count.max(1)) - direction * growth;
            direction * remainder.div_euclid(stripe_ids.len().max(1) as i128)
        });
        for stripe_id in stripe_ids {
            let amounts = self.buckets.usage.get_counters(stripe_id).get_quota_amounts();
            let bounds = (verdict.shard_range == self.range)
                .then(|| [0, 1].map(|index| amounts[index] + margins[index]));
            let share = StripeShare { check_id, quota, total_amounts, bounds };
            self.write_share_row(stripe_id, &self.range.start.clone(), &share);
            self.buckets.quotas.shares.insert(stripe_id, share);
        }
    }

    /// Makes this leader and every later one need a check.
    fn revoke_shares(&mut self, quota: Quota, layout: BucketLayout) {
        for stripe_id in self.list_stripe_ids(layout) {
            let share = self.buckets.quotas.shares.remove(&stripe_id);
            let share =
                StripeShare { bounds: None, ..share.unwrap_or(StripeShare { quota, ..Default::default() }) };
            self.write_share_row(stripe_id, &self.range.start.clone(), &share);
            self.buckets.quotas.shares.insert(stripe_id, share);
        }
    }

    fn write_share_row(&mut self, stripe_id: StripeId, shard_start: &Position, share: &StripeShare) {
        let key = stripe_id.encode_row_key(shard_start, SHARE_KEY_SUFFIX);
        self.pipeline.open_proposal().1.put_row(&key, &codec::encode_stored(&Tagged(share)));
    }

    /// Gives a child within a stripe the verdict. The parent keeps the stripe's counters, and with them its share.
    pub(crate) fn prepare_child_share(&mut self, child_start: &Position) {
        let stripe_id = StripeId::from_position(&child_start.0);
        match self.buckets.quotas.shares.get(&stripe_id).cloned() {
            Some(share) => {
                self.write_share_row(stripe_id, child_start, &StripeShare { bounds: Some([0; 2]), ..share })
            }
            None => self
                .pipeline
                .open_proposal()
                .1
                .delete_row(&stripe_id.encode_row_key(child_start, SHARE_KEY_SUFFIX)),
        }
    }

    /// Rejects a write that would add to an amount that has reached its limit.
    #[inline]
    pub(crate) fn find_quota_rejection(
        &mut self,
        context: &MachineContext<'_>,
        position: &Position,
        write: &KeyWrite,
        rows: &KeyRows,
        record: Option<&RecordRow<'_>>,
    ) -> StorageResult<Option<Rejection>> {
        let (stripe_id, table) = (StripeId::from_position(&position.0), &self.buckets.quotas);
        let Some(share) = table.shares.get(&stripe_id) else { return Ok(None) };
        let Some((quota, layout)) = self.find_quota(stripe_id.get_bucket_id()) else { return Ok(None) };
        let raised = find_raised_amounts(write, rows, record)?;
        // A total can be arbitrarily old. It proves only on which side of the checked limit the usage is.
        let reached = (0..2).filter(|&index| raised[index]).find_map(|index| {
            let (limit, total) = (quota.get_limits()[index]?, share.total_amounts[index]);
            (limit..=total).contains(&share.quota.get_limits()[index]?).then_some((index, limit, total))
        });
        let Some((index, limit, total)) = reached else { return Ok(None) };
        let is_unknown = (table.requested_checks.get(&layout.bucket_id))
            .is_some_and(|check| context.now.monotonic >= check.requested_at + CHECK_TIMEOUT);
        if !table.verdict_times.contains_key(&layout.bucket_id) {
            self.request_quota_check(context, layout);
        }
        Ok((!is_unknown).then(|| {
            let (name, unit) = (LIMIT_NAMES[index], ["objects and noncurrent versions", "bytes"][index]);
            Rejection::QuotaExceeded(format!(
                "the bucket has {total} {unit}, and quota.{name} is {limit}; delete some or raise the quota"
            ))
        }))
    }
}
