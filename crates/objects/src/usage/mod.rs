//! The usage counters of a shard. They change in the proposal of the write that they count.
//!
//! | Key in [`BUCKET_FAMILY`] | Value |
//! |---|---|
//! | The start of the shard's part of a stripe, `0x00`, `0xF2` | The counters up to the last that is not 0 |
//! | The shard's start, `0x00`, `0xF3` | [`CountProgress`] |
//!
//! A split therefore needs no count. See [`ShardUsage`] for one within a stripe.

mod counting;
mod scan;

use std::collections::BTreeMap;

use zonemeta_protocol::{
    BucketId, BucketLayout, Feature, PackedRecord, Position, PositionRange, Rejection, Reply,
    STRIPE_PREFIX_BYTES, ShardUsage, UsageCounters, codec,
};
use zonemeta_replication::{MachineContext, ReplyId};
use zonemeta_storage::StorageResult;

pub(crate) use self::counting::CountProgress;
use self::counting::RowCount;
pub(crate) use self::scan::{StripeSums, sum_rows};
use crate::key_change::{KeyChange, NewVersion};
use crate::machine::ObjectMachine;
use crate::memory::estimate_tree_bytes;
use crate::pipeline::Sequenced;
use crate::rows::{BUCKET_FAMILY, RowKey};
use crate::write::Evaluation;

const COUNTERS_KEY_SUFFIX: [u8; 2] = [0, 0xF2];
const PROGRESS_KEY_SUFFIX: [u8; 2] = [0, 0xF3];

/// The slot and the bucket ID of a stripe, ordered as its positions are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StripeId(u64);

impl StripeId {
    pub fn new(slot: u16, bucket_id: BucketId) -> StripeId {
        StripeId(u64::from(slot) << u32::BITS | u64::from(bucket_id.0))
    }

    #[inline]
    pub fn from_position(position: &[u8]) -> StripeId {
        let mut bytes = [0; 8];
        bytes[8 - STRIPE_PREFIX_BYTES..].copy_from_slice(&position[..STRIPE_PREFIX_BYTES]);
        StripeId(u64::from_be_bytes(bytes))
    }

    pub fn get_bucket_id(self) -> BucketId {
        BucketId(self.0 as u32)
    }

    /// Returns the key of a row at the first position that the stripe has from `shard_start` on.
    #[inline]
    pub fn encode_row_key(self, shard_start: &Position, suffix: [u8; 2]) -> RowKey {
        let (mut key, bytes) = (RowKey::from_slice(&[BUCKET_FAMILY]), self.0.to_be_bytes());
        key.extend_from_slice(Ord::max(&bytes[8 - STRIPE_PREFIX_BYTES..], &shard_start.0[..]));
        key.extend_from_slice(&suffix);
        key
    }

    /// Returns the stripe of a row whose key has `suffix`, and whether [`StripeId::encode_row_key`] gives that key. Any
    /// other such row is that of a failed or lost split.
    pub fn parse_row_key(key: &[u8], shard_start: &Position, suffix: [u8; 2]) -> Option<(StripeId, bool)> {
        let position = key[1..].strip_suffix(&suffix).filter(|bytes| bytes.len() >= STRIPE_PREFIX_BYTES)?;
        let is_valid = position.len() == STRIPE_PREFIX_BYTES || *position == shard_start.0[..];
        Some((StripeId::from_position(position), is_valid))
    }
}

/// Includes unapplied changes.
#[derive(Default)]
pub(crate) struct UsageTable {
    /// Omits counters that are 0, unless they are in `changed_stripes`.
    stripes: BTreeMap<StripeId, UsageCounters>,
    /// The stripes whose rows the open proposal must write. May have duplicates.
    changed_stripes: Vec<StripeId>,
    /// Reused for each row.
    value_buffer: Vec<u8>,
    /// `None` until the shard's first count starts.
    count: Option<RowCount>,
}

impl UsageTable {
    /// Returns whether the row belongs to this table.
    pub fn load_row(&mut self, range: &PositionRange, key: &[u8], mut value: &[u8]) -> StorageResult<bool> {
        if let Some((stripe_id, is_valid)) = StripeId::parse_row_key(key, &range.start, COUNTERS_KEY_SUFFIX) {
            let mut counters = UsageCounters::default();
            for counter in &mut counters.0 {
                if !value.is_empty() {
                    (*counter, value) = codec::decode_prefix(value)?;
                }
            }
            self.stripes.extend(is_valid.then_some((stripe_id, counters)));
        } else if StripeId::parse_row_key(key, &range.start, PROGRESS_KEY_SUFFIX).is_none() {
            return Ok(false);
        } else if *key == *CountProgress::encode_row_key(&range.start) {
            self.count = Some(RowCount::resume(codec::decode::<codec::Tagged<_>>(value)?.0, range));
        }
        Ok(true)
    }

    pub fn estimate_size_bytes(&self) -> usize {
        estimate_tree_bytes(&self.stripes)
    }

    #[inline]
    pub fn get_counters(&self, stripe_id: StripeId) -> UsageCounters {
        self.stripes.get(&stripe_id).copied().unwrap_or_default()
    }

    /// Requires an open proposal.
    #[inline]
    fn add_counters(&mut self, stripe_id: StripeId, difference: UsageCounters) {
        *self.stripes.entry(stripe_id).or_default() += difference;
        self.changed_stripes.push(stripe_id);
    }
}

#[inline]
fn count_version(record: &PackedRecord<'_>, is_current: bool) -> StorageResult<UsageCounters> {
    Ok(record
        .decode_size()?
        .map_or(UsageCounters::DELETE_MARKER, |size| UsageCounters::from_version(size, is_current)))
}

#[inline]
fn count_new_version(version: NewVersion<'_>, is_current: bool) -> UsageCounters {
    (version.content)
        .map_or(UsageCounters::DELETE_MARKER, |content| UsageCounters::from_version(content.size, is_current))
}

/// Returns what `change` adds to the usage.
#[inline]
fn compute_difference(change: KeyChange<'_>, is_versioned: bool) -> StorageResult<UsageCounters> {
    let mut difference = UsageCounters::default();
    match change {
        KeyChange::Put { after, .. } => difference = count_new_version(after, true),
        KeyChange::Delete { marker: Some(_), .. } => difference = UsageCounters::DELETE_MARKER,
        KeyChange::Delete { marker: None, .. } => {}
        KeyChange::DeleteVersion { before, promoted, .. } => {
            difference -= count_version(&before.row.packed, before.is_current)?;
            if let Some(row) = promoted {
                difference -= count_version(&row.packed, false)?;
                difference += count_version(&row.packed, true)?;
            }
        }
        KeyChange::Revise { before, after, .. } => {
            difference = count_new_version(after, before.is_current);
            difference -= count_version(&before.row.packed, before.is_current)?;
        }
        KeyChange::ImportNoncurrent { after } => difference = count_new_version(after, false),
        KeyChange::PutPart { before, after, .. } => {
            difference = UsageCounters::from_part(after.size);
            difference -= UsageCounters::from_part(before.map_or(0, |part| part.size));
        }
        KeyChange::DeleteParts { before, .. } => {
            difference -= before.iter().map(|part| UsageCounters::from_part(part.size)).sum()
        }
    }
    if let KeyChange::Put { before: Some(row), .. } | KeyChange::Delete { before: Some(row), .. } = change {
        difference -= count_version(&row.packed, true)?;
        if is_versioned {
            difference += count_version(&row.packed, false)?;
        }
    }
    Ok(difference)
}

impl ObjectMachine {
    #[inline]
    pub(crate) fn count_change(
        &mut self,
        evaluation: &Evaluation<'_>,
        change: KeyChange<'_>,
    ) -> StorageResult<()> {
        let position = evaluation.position;
        let difference = compute_difference(change, evaluation.write.is_versioned)?;
        let Some(count) = self.buckets.usage.count.as_mut().filter(|_| !difference.is_zero()) else {
            return Ok(());
        };
        let sequence = self.pipeline.open_proposal().0;
        if !count.defer_change(position, Sequenced { value: difference, sequence }) {
            let stripe_id = StripeId::from_position(&position.0);
            self.buckets.usage.add_counters(stripe_id, difference);
            self.check_quota_share(evaluation.context, stripe_id);
        }
        Ok(())
    }

    /// Call before the open proposal is sealed.
    #[inline]
    pub(crate) fn write_counter_rows(&mut self) {
        let UsageTable { stripes, changed_stripes, value_buffer, .. } = &mut self.buckets.usage;
        changed_stripes.sort_unstable();
        changed_stripes.dedup();
        for stripe_id in changed_stripes.drain(..) {
            let key = stripe_id.encode_row_key(&self.range.start, COUNTERS_KEY_SUFFIX);
            let (counters, (_, batch)) = (&stripes[&stripe_id].0, self.pipeline.open_proposal());
            let Some(last_index) = counters.iter().rposition(|&counter| counter != 0) else {
                stripes.remove(&stripe_id);
                batch.delete_row(&key);
                continue;
            };
            value_buffer.clear();
            counters[..=last_index]
                .iter()
                .for_each(|counter| codec::encode_stored_into(counter, value_buffer));
            batch.put_row(&key, value_buffer);
        }
    }

    /// Gives the child that begins at `child_start` the progress of the count, and no counters of a divided stripe.
    pub(crate) fn prepare_child_usage(&mut self, child_start: &Position) {
        self.write_count_progress(child_start);
        if self.buckets.usage.count.is_some() && !child_start.is_stripe_start() {
            let key =
                StripeId::from_position(&child_start.0).encode_row_key(child_start, COUNTERS_KEY_SUFFIX);
            self.pipeline.open_proposal().1.delete_row(&key);
            self.prepare_child_share(child_start);
        }
    }

    pub(crate) fn sum_bucket_counters(&self, layout: BucketLayout) -> UsageCounters {
        let stripe_ids = layout.iter_slots_in(&self.range).map(|slot| StripeId::new(slot, layout.bucket_id));
        stripe_ids.map(|stripe_id| self.buckets.usage.get_counters(stripe_id)).sum()
    }

    pub(crate) fn report_usage(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        layout: BucketLayout,
        min_count_era: u64,
    ) {
        let result = match Feature::Usage.check_enabled(context.cluster_version, "get_usage") {
            Err(error) => Err(Rejection::InvalidArgument(error.message)),
            Ok(()) if let Some(rejection) = self.find_read_rejection(layout.bucket_id) => Err(rejection),
            Ok(()) => {
                self.request_count(min_count_era);
                Ok(Reply::ShardUsage(Box::new(self.build_shard_usage(layout))))
            }
        };
        let answer = Sequenced { value: result, sequence: self.pipeline.get_last_sequence() };
        self.pipeline.respond_when_applied(context.effects, reply_id, answer);
    }

    pub(crate) fn build_shard_usage(&self, layout: BucketLayout) -> ShardUsage {
        let divided_slots = [&self.range.start, &self.range.end].into_iter().filter_map(|boundary| {
            let (slot, bucket_id, encoded_key) = boundary.split()?;
            (bucket_id == layout.bucket_id && !encoded_key.is_empty()).then_some(slot)
        });
        let count_era = self.find_count_era();
        ShardUsage {
            range: self.range.clone(),
            counters: count_era.map(|_| self.sum_bucket_counters(layout)),
            count_era: count_era.unwrap_or_default(),
            divided_slots: divided_slots.collect(),
            quota: self.build_shard_quota(layout.bucket_id),
        }
    }
}
