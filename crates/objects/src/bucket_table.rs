//! The descriptors that a shard stores, and the one function that changes them.
//!
//! A descriptor has a row at the start of each part of a stripe that the shard holds. A split within a stripe adds one
//! row, so each child inherits exactly the descriptors of its own buckets.
//!
//! The rows of a large descriptor can take several proposals. The first creates all of them and completes one, so a later
//! leader sees that they differ, and completes the others before it serves a request.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use zonemeta_protocol::{
    BucketDescriptor, BucketId, BucketLayout, BucketState, BucketStatus, CommitStamp, Position,
    PositionRange, STRIPE_PREFIX_BYTES, codec,
};
use zonemeta_storage::{RowReader, StorageResult, WriteBatchBuilder};

use crate::change_feed::LogState;
use crate::lifecycle::ProgressTable;
use crate::machine::ObjectMachine;
use crate::pipeline::{Sequence, Sequenced};
use crate::quotas::QuotaTable;
use crate::reconciliation::ReconciledState;
use crate::retention_policy::StoredPolicy;
use crate::rows::{BUCKET_FAMILY, encode_position_key, visit_rows};
use crate::tombstone_retention::{self, RetentionTable};
use crate::usage::UsageTable;

/// The rows of one descriptor are divided among proposals only above this size, because release 0.4.0 completes none.
const MAX_ATOMIC_DESCRIPTOR_BYTES: usize = 4 << 20;

#[derive(Default)]
struct StoredBucket {
    descriptor: BucketDescriptor,
    /// The proposal of the latest change.
    sequence: Sequence,
    /// The proposal of the latest change of the status.
    status_sequence: Sequence,
    /// Of the stripes that have a row.
    slots: SmallVec<[u16; 8]>,
    /// Above the stamp of every change of the bucket that this machine has logged.
    log_end: CommitStamp,
}

/// Includes unapplied changes.
#[derive(Default)]
pub(crate) struct BucketTable {
    /// Only the buckets whose deletion was ever attempted, or whose settings have changed.
    stored: BTreeMap<BucketId, StoredBucket>,
    /// The buckets whose rows differed when they were loaded.
    incomplete_ids: BTreeSet<BucketId>,
    pub lifecycle_progress: ProgressTable,
    pub retention: RetentionTable,
    pub log_state: LogState,
    pub usage: UsageTable,
    pub quotas: QuotaTable,
    pub reconciled: Sequenced<ReconciledState>,
    /// Whether the shard has provisional fences, or settings that a recovered controller may lack.
    pub may_differ_from_catalog: bool,
}

/// Returns the buckets whose stored descriptor in `range` has versioning.
pub fn read_versioned_bucket_ids(
    reader: &dyn RowReader,
    range: &PositionRange,
) -> StorageResult<Vec<BucketId>> {
    let table = BucketTable::load_rows(reader, range)?;
    let versioned = table.iter_descriptors(BucketId(0)).filter(|(_, stored)| stored.settings.versioning);
    Ok(versioned.map(|(bucket_id, _)| bucket_id).collect())
}

impl BucketTable {
    pub fn load_rows(reader: &dyn RowReader, range: &PositionRange) -> StorageResult<BucketTable> {
        let [start, end] = [&range.start, &range.end].map(|bound| encode_position_key(BUCKET_FAMILY, bound));
        let mut table = BucketTable::default();
        visit_rows(reader, &start, &end, |key, value| {
            if table.usage.load_row(range, key, value)? || table.quotas.load_row(range, key, value)? {
                return Ok(true);
            }
            if ReconciledState::is_own_row(key) {
                // A row at another position is that of a failed or lost split.
                if *key == *ReconciledState::encode_row_key(&range.start) {
                    table.reconciled.value = codec::decode(value)?;
                }
            } else if LogState::is_own_row(key) {
                if *key == *LogState::encode_row_key(&range.start) {
                    table.log_state = codec::decode::<codec::Tagged<_>>(value)?.0;
                }
            } else if RetentionTable::is_own_row(key) {
                table.retention.load_row(value)?;
            } else if !StoredPolicy::is_own_row(key)
                && !table.lifecycle_progress.load_row(&range.start, key, value)?
            {
                // A row that was added for a split that then failed is never updated.
                let (bucket_id, descriptor) = BucketDescriptor::decode_row(value)?;
                let bucket = table.stored.entry(bucket_id).or_default();
                let is_updated_row = key.len() == 1 + STRIPE_PREFIX_BYTES || *key == *start;
                if is_updated_row && !bucket.slots.is_empty() && bucket.descriptor != descriptor {
                    table.incomplete_ids.insert(bucket_id);
                }
                bucket.descriptor.merge_descriptor(&descriptor);
                bucket.slots.push(u16::from_be_bytes([key[1], key[2]]));
                bucket.slots.dedup();
            }
            Ok(true)
        })?;
        table.remove_void_statuses(table.reconciled.value.catalog.era);
        // Only a signed write sets versioning without a generation. The previous leader may not have reported it.
        let has_signed_versioning = (table.iter_descriptors(BucketId(0)))
            .any(|(_, stored)| stored.settings.versioning && stored.settings.generation == 0);
        table.may_differ_from_catalog = table.has_provisional_fences() || has_signed_versioning;
        Ok(table)
    }

    /// Removes the statuses that controllers before `catalog_era` have set. Their rows remain.
    pub fn remove_void_statuses(&mut self, catalog_era: u64) {
        self.stored.retain(|_, StoredBucket { descriptor, .. }| {
            if descriptor.status.get_era() < catalog_era {
                (descriptor.status, descriptor.was_deleted) = Default::default();
            }
            *descriptor != BucketDescriptor::default()
        });
    }

    #[inline]
    pub fn find_descriptor(&self, bucket_id: BucketId) -> Option<&BucketDescriptor> {
        self.stored.get(&bucket_id).map(|bucket| &bucket.descriptor)
    }

    /// Returns the slots of the shard's stripes of a bucket that has a descriptor, in order.
    pub fn list_slots(&self, bucket_id: BucketId) -> Vec<u16> {
        let mut slots = self.stored[&bucket_id].slots.to_vec();
        slots.sort_unstable();
        slots
    }

    pub fn get_log_end(&self, bucket_id: BucketId) -> CommitStamp {
        self.stored.get(&bucket_id).map(|bucket| bucket.log_end).unwrap_or_default()
    }

    /// Returns the bucket's descriptor, which the table must have.
    pub fn set_log_end(&mut self, bucket_id: BucketId, log_end: CommitStamp) -> &BucketDescriptor {
        let bucket = self.stored.get_mut(&bucket_id).expect("the table has the bucket");
        bucket.log_end = log_end;
        &bucket.descriptor
    }

    /// Iterates in the order of IDs, from `first_id`.
    pub fn iter_descriptors(
        &self,
        first_id: BucketId,
    ) -> impl Iterator<Item = (BucketId, &BucketDescriptor)> {
        self.stored.range(first_id..).map(|(bucket_id, bucket)| (*bucket_id, &bucket.descriptor))
    }

    pub fn has_provisional_fences(&self) -> bool {
        self.stored.values().any(|bucket| bucket.descriptor.status.is_provisional_fence())
    }

    pub fn get_status(&self, bucket_id: BucketId) -> Sequenced<BucketStatus> {
        let Sequenced { value: reconciled, sequence } = &self.reconciled;
        if reconciled.is_dead(bucket_id) {
            let value = BucketStatus { attempt: 0, state: BucketState::Deleted };
            return Sequenced { value, sequence: *sequence };
        }
        self.stored.get(&bucket_id).map_or_else(Sequenced::default, |bucket| Sequenced {
            value: bucket.descriptor.status,
            sequence: bucket.status_sequence,
        })
    }

    /// Returns the proposal of the latest change of the bucket's status or settings.
    pub fn get_change_sequence(&self, bucket_id: BucketId) -> Sequence {
        let sequence = self.stored.get(&bucket_id).map_or(Sequence::APPLIED, |bucket| bucket.sequence);
        sequence.max(self.get_status(bucket_id).sequence)
    }
}

impl ObjectMachine {
    /// Stores whatever `descriptor` adds to the shard's own. Later writes follow the result.
    pub(crate) fn merge_descriptor(&mut self, layout: BucketLayout, descriptor: &BucketDescriptor) {
        self.buckets.stored.entry(layout.bucket_id).or_default().slots =
            layout.iter_slots_in(&self.range).collect();
        let stripe_count = descriptor.settings.quota.map_or(0, |_| layout.stripe_count);
        self.merge_into_stored_descriptor(
            layout.bucket_id,
            &BucketDescriptor { stripe_count, ..descriptor.clone() },
        );
    }

    /// Like [`ObjectMachine::merge_descriptor`], for a bucket that the table has already.
    pub(crate) fn merge_into_stored_descriptor(
        &mut self,
        bucket_id: BucketId,
        descriptor: &BucketDescriptor,
    ) {
        let catalog_era = self.buckets.reconciled.value.catalog.era;
        let previous = self.buckets.stored[&bucket_id].descriptor.clone();
        let mut merged = previous.clone();
        if descriptor.status.get_era() < catalog_era {
            merged.settings.merge_settings(&descriptor.settings);
        } else {
            merged.merge_descriptor(descriptor);
        }
        merged.stripe_count = previous.stripe_count.max(descriptor.stripe_count);
        merged.restored_at = previous.restored_at.max(descriptor.restored_at);
        if merged == previous {
            return;
        }
        self.record_descriptor_change(bucket_id, &previous, &mut merged);
        self.lifecycle.handle_settings(&merged.settings);
        let bucket = self.buckets.stored.get_mut(&bucket_id).expect("the table has the bucket");
        for &slot in &bucket.slots {
            let start = Position::new(slot, bucket_id, &[]);
            if merged.status.state == BucketState::Deleted && self.buckets.retention.has_state(&start) {
                // Import tombstones would keep the deleted bucket in the catalog.
                self.sweep.record_row(0);
            }
        }
        let is_status_changed = merged.status != bucket.descriptor.status;
        self.buckets.may_differ_from_catalog |=
            merged.settings != bucket.descriptor.settings && descriptor.settings.get_era() < catalog_era;
        let stripe_count = merged.stripe_count;
        bucket.descriptor = merged;
        if stripe_count > 0 {
            self.handle_quota_change(BucketLayout::new(bucket_id, stripe_count));
        }
        self.write_descriptor_rows(bucket_id, is_status_changed);
    }

    /// Call once the table is loaded. Finishes the updates whose last proposals a leader change has lost.
    pub(crate) fn complete_descriptor_rows(&mut self) {
        for bucket_id in std::mem::take(&mut self.buckets.incomplete_ids) {
            if self.buckets.stored.contains_key(&bucket_id) {
                self.write_descriptor_rows(bucket_id, false);
            }
        }
    }

    fn write_descriptor_rows(&mut self, bucket_id: BucketId, is_status_changed: bool) {
        let bucket = &self.buckets.stored[&bucket_id];
        let value = bucket.descriptor.encode_row(bucket_id);
        let keys = Vec::from_iter(bucket.slots.iter().map(|&slot| {
            encode_position_key(
                BUCKET_FAMILY,
                &Position::new(slot, bucket_id, &[]).max(self.range.start.clone()),
            )
        }));
        let is_divided = keys.len() * value.len() > MAX_ATOMIC_DESCRIPTOR_BYTES;
        let (first_sequence, batch) = self.pipeline.open_proposal();
        if is_divided {
            let BucketDescriptor { status, was_deleted, .. } = bucket.descriptor;
            let placeholder = BucketDescriptor { was_deleted, ..status.into() }.encode_row(bucket_id);
            keys.iter().skip(1).for_each(|key| batch.put_row(key, &placeholder));
        }
        for key in &keys {
            self.pipeline.open_proposal().1.put_row(key, &value);
            if is_divided {
                self.seal_full_proposal();
            }
        }
        let bucket = self.buckets.stored.get_mut(&bucket_id).expect("the table has the bucket");
        bucket.sequence = self.pipeline.get_last_sequence();
        if is_status_changed {
            bucket.status_sequence = first_sequence;
        }
        self.seal_full_proposal();
    }

    /// Gives a child that starts at `start` the descriptor of the stripe that the split divides.
    pub(crate) fn copy_descriptor(&mut self, start: &Position) {
        if let Some((_, bucket_id, _)) = start.split()
            && let Some(descriptor) = self.buckets.find_descriptor(bucket_id)
        {
            let key = encode_position_key(BUCKET_FAMILY, start);
            self.pipeline.open_proposal().1.put_row(&key, &descriptor.encode_row(bucket_id));
        }
    }
}

/// Adds to `builder` the rows that a leader writes before a split at `child_start`, for a recovery that repeats the split.
pub fn copy_stripe_rows(
    reader: &dyn RowReader,
    parent_start: &Position,
    child_start: &Position,
    builder: &mut WriteBatchBuilder,
) -> StorageResult<()> {
    let Some((slot, bucket_id, _)) = child_start.split() else { return Ok(()) };
    let part_start = Position::new(slot, bucket_id, &[]).max(parent_start.clone());
    for suffix in [&[][..], &[tombstone_retention::ROW_KEY_SUFFIX]] {
        let [source_key, target_key] = [&part_start, child_start]
            .map(|start| [&encode_position_key(BUCKET_FAMILY, start), suffix].concat());
        reader.get(&source_key)?.inspect(|value| builder.put_row(&target_key, value));
    }
    Ok(())
}
