//! The descriptors that a shard stores, and the one function that changes them.
//!
//! A descriptor has a row at the start of each part of a stripe that the shard holds. A split within a stripe adds one
//! row, so each child inherits exactly the descriptors of its own buckets.
//!
//! The rows of a large descriptor can take several proposals. The first creates all of them and completes one, so a later
//! leader sees that they differ, and completes the others before it serves a request.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;
use zonemeta_protocol::{
    BucketDescriptor, BucketId, BucketLayout, BucketState, BucketStatus, Position, PositionRange,
    STRIPE_PREFIX_BYTES, SharedRules, codec,
};
use zonemeta_storage::{RowReader, StorageError, StorageResult, WriteBatchBuilder};

use crate::bucket_archive::{BucketArchive, find_archival_time_ms};
use crate::change_feed::LogState;
use crate::descriptor_map::DescriptorMap;
use crate::lifecycle::ProgressTable;
use crate::machine::ObjectMachine;
use crate::pipeline::{Sequence, Sequenced};
use crate::quotas::QuotaTable;
use crate::reconciliation::ReconciledState;
use crate::retention_policy::StoredPolicy;
use crate::rows::{BUCKET_FAMILY, encode_position_key, visit_rows};
use crate::tombstone_retention::{self, RetentionTable};
use crate::usage::{StripeId, UsageTable};

/// The rows of one descriptor are divided among proposals only above this size, because release 0.4.0 completes none.
const MAX_ATOMIC_DESCRIPTOR_BYTES: usize = 4 << 20;

/// The proposals of a bucket's latest changes.
#[derive(Clone, Copy, Default)]
struct ChangeSequences {
    any_change: Sequence,
    status_change: Sequence,
}

/// What the descriptors of the buckets that are not deleted add up to, so that no tick visits them.
#[derive(Default)]
struct DescriptorTotals {
    rule_bucket_count: usize,
    /// By retention in seconds.
    feed_counts: BTreeMap<u64, usize>,
}

impl DescriptorTotals {
    /// `difference` is 1 or -1.
    fn count_descriptor(&mut self, descriptor: &BucketDescriptor, difference: isize) {
        if descriptor.status.state == BucketState::Deleted {
            return;
        }
        if !descriptor.settings.lifecycle_rules.is_empty() {
            self.rule_bucket_count = self.rule_bucket_count.wrapping_add_signed(difference);
        }
        if let Some(feed) = &descriptor.settings.feed {
            let feed_count = self.feed_counts.entry(feed.retention_s).or_default();
            *feed_count = feed_count.wrapping_add_signed(difference);
            if *feed_count == 0 {
                self.feed_counts.remove(&feed.retention_s);
            }
        }
    }
}

/// Includes unapplied changes.
#[derive(Default)]
pub(crate) struct BucketTable {
    pub stored: DescriptorMap,
    /// Has none of the buckets of `stored`.
    pub archive: BucketArchive,
    /// The deleted buckets of `stored`, with the time from which each can be archived.
    archival_queue: BTreeSet<(u64, BucketId)>,
    /// Each tick removes the applied ones.
    change_sequences: FxHashMap<BucketId, ChangeSequences>,
    totals: DescriptorTotals,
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
    let mut bucket_ids = BTreeSet::new();
    visit_family(reader, range, |key, value| {
        if is_descriptor_key(key) {
            let (bucket_id, descriptor) = BucketDescriptor::decode_row(value)?;
            bucket_ids.extend(descriptor.settings.versioning.then_some(bucket_id));
        }
        Ok(())
    })?;
    Ok(bucket_ids.into_iter().collect())
}

fn visit_family(
    reader: &dyn RowReader,
    range: &PositionRange,
    mut visit_row: impl FnMut(&[u8], &[u8]) -> StorageResult<()>,
) -> StorageResult<()> {
    let [start, end] = [&range.start, &range.end].map(|bound| encode_position_key(BUCKET_FAMILY, bound));
    visit_rows(reader, &start, &end, |key, value| visit_row(key, value).map(|()| true))
}

/// The key of a descriptor is a shard boundary. That of any other row has `0x00` after its stripe prefix.
fn is_descriptor_key(key: &[u8]) -> bool {
    key.get(1 + STRIPE_PREFIX_BYTES..).is_none_or(|suffix| !suffix.contains(&0))
}

fn get_row_bucket_id(key: &[u8]) -> BucketId {
    StripeId::from_position(&key[1..]).get_bucket_id()
}

impl BucketTable {
    /// Archives the buckets that are due for it at `now_ms`.
    pub fn load_rows(
        reader: &dyn RowReader,
        range: &PositionRange,
        now_ms: u64,
    ) -> StorageResult<BucketTable> {
        let (mut table, mut conflicting_ids) = (BucketTable::default(), RoaringBitmap::new());
        // A row at another position is that of a failed or lost split, here and below.
        if let Some(value) = reader.get(&ReconciledState::encode_row_key(&range.start))? {
            table.reconciled.value = codec::decode(&value)?;
        }
        visit_family(reader, range, |key, value| {
            if is_descriptor_key(key) {
                let (bucket_id, descriptor) = BucketDescriptor::decode_row(value)?;
                if table.find_descriptor(bucket_id).is_none()
                    && table.can_archive(bucket_id, &descriptor, now_ms)
                {
                    table.archive.insert_bucket(bucket_id, &descriptor);
                } else if table.archive.contains_id(bucket_id) {
                    conflicting_ids.insert(bucket_id.0);
                } else {
                    table.load_descriptor(range, key, bucket_id, descriptor);
                }
            } else if table.usage.load_row(range, key, value)? || table.quotas.load_row(range, key, value)? {
                return Ok(());
            } else if LogState::is_own_row(key) {
                if *key == *LogState::encode_row_key(&range.start) {
                    table.log_state = codec::decode::<codec::Tagged<_>>(value)?.0;
                }
            } else if RetentionTable::is_own_row(key) {
                if table.archive.contains_id(get_row_bucket_id(key)) {
                    table.retention.has_archived_states = true;
                } else {
                    table.retention.load_row(value)?;
                }
            } else if !table.lifecycle_progress.load_row(&range.start, key, value)?
                && !StoredPolicy::is_own_row(key)
                && !ReconciledState::is_own_row(key)
            {
                return Err(StorageError::Undecodable(format!("row key {key:?} has an unknown suffix")));
            }
            Ok(())
        })?;
        if !conflicting_ids.is_empty() {
            table.archive.remove_buckets(&conflicting_ids);
            table.load_selected_buckets(reader, range, &conflicting_ids)?;
        }
        for bucket_id in Vec::from_iter(table.iter_descriptors(BucketId(0)).map(|(bucket_id, _)| bucket_id)) {
            table.schedule_archival(bucket_id);
        }
        table.remove_void_statuses(table.reconciled.value.catalog.era);
        // Only a signed write sets versioning without a generation. The previous leader may not have reported it.
        let has_signed_versioning = (table.iter_descriptors(BucketId(0)))
            .any(|(_, stored)| stored.settings.versioning && stored.settings.generation == 0);
        table.may_differ_from_catalog = table.has_provisional_fences() || has_signed_versioning;
        Ok(table)
    }

    /// Loads the descriptors and the tombstone retention of `bucket_ids`, and archives none.
    pub fn load_selected_buckets(
        &mut self,
        reader: &dyn RowReader,
        range: &PositionRange,
        bucket_ids: &RoaringBitmap,
    ) -> StorageResult<()> {
        visit_family(reader, range, |key, value| {
            let bucket_id = get_row_bucket_id(key);
            if bucket_ids.contains(bucket_id.0) && is_descriptor_key(key) {
                self.load_descriptor(range, key, bucket_id, BucketDescriptor::decode_row(value)?.1);
            } else if bucket_ids.contains(bucket_id.0) && RetentionTable::is_own_row(key) {
                self.retention.load_row(value)?;
            }
            Ok(())
        })
    }

    fn load_descriptor(
        &mut self,
        range: &PositionRange,
        key: &[u8],
        bucket_id: BucketId,
        row: BucketDescriptor,
    ) {
        let previous = self.stored.copy_descriptor(bucket_id);
        if previous.as_ref() != Some(&row) {
            // A row that was added for a split that then failed is never updated.
            if previous.is_some() && (key.len() == 1 + STRIPE_PREFIX_BYTES || key[1..] == range.start.0) {
                self.incomplete_ids.insert(bucket_id);
            }
            let mut merged = previous.unwrap_or_default();
            merged.merge_descriptor(&row);
            self.stored.set_descriptor(bucket_id, merged);
        }
        self.stored.add_slot(bucket_id, u16::from_be_bytes([key[1], key[2]]));
    }

    /// Takes the result of [`BucketTable::load_selected_buckets`], for buckets that this table lacks.
    pub fn insert_buckets(&mut self, other: BucketTable) {
        for (bucket_id, _) in other.iter_descriptors(BucketId(0)) {
            self.stored
                .set_descriptor(bucket_id, other.stored.copy_descriptor(bucket_id).unwrap_or_default());
            self.stored.set_slots(bucket_id, other.stored.list_slots(bucket_id));
        }
        self.retention.insert_states(other.retention);
        self.remove_void_statuses(self.reconciled.value.catalog.era);
    }

    /// A deletion of another era than the reconciled one is void, or belongs to an unfinished reconciliation.
    fn can_archive(&self, bucket_id: BucketId, descriptor: &BucketDescriptor, now_ms: u64) -> bool {
        let reconciled = &self.reconciled.value;
        find_archival_time_ms(descriptor).is_some_and(|time_ms| time_ms <= now_ms)
            && (descriptor.status.get_era() == reconciled.catalog.era || reconciled.is_dead(bucket_id))
    }

    fn schedule_archival(&mut self, bucket_id: BucketId) {
        let time_ms = self.stored.copy_descriptor(bucket_id).as_ref().and_then(find_archival_time_ms);
        self.archival_queue.extend(time_ms.map(|time_ms| (time_ms, bucket_id)));
    }

    /// Call at each tick, with the applied proposal.
    pub fn archive_buckets(&mut self, applied: Sequence, now_ms: u64) {
        self.change_sequences.retain(|_, sequences| sequences.any_change > applied);
        self.change_sequences.shrink_to_fit();
        let is_applied = |(_, bucket_id): &(u64, BucketId)| !self.change_sequences.contains_key(bucket_id);
        for (_, bucket_id) in
            Vec::from_iter(self.archival_queue.extract_if(..=(now_ms, BucketId(u32::MAX)), is_applied))
        {
            if let Some(descriptor) = self.stored.copy_descriptor(bucket_id)
                && self.can_archive(bucket_id, &descriptor, now_ms)
            {
                self.archive.insert_bucket(bucket_id, &descriptor);
                self.retention.remove_states(bucket_id, &self.stored.list_slots(bucket_id));
                self.stored.remove_bucket(bucket_id);
            }
        }
    }

    /// Removes the statuses that controllers before `catalog_era` have set. Their rows remain.
    pub fn remove_void_statuses(&mut self, catalog_era: u64) {
        let void =
            self.iter_descriptors(BucketId(0)).filter(|(_, stored)| stored.status.get_era() < catalog_era);
        for bucket_id in Vec::from_iter(void.map(|(bucket_id, _)| bucket_id)) {
            let mut descriptor = self.stored.copy_descriptor(bucket_id).unwrap_or_default();
            (descriptor.status, descriptor.was_deleted) = Default::default();
            if descriptor == BucketDescriptor::default() {
                self.stored.remove_bucket(bucket_id);
            } else {
                self.stored.set_descriptor(bucket_id, descriptor);
            }
        }
        self.compute_totals();
    }

    /// Call after a change of `reconciled`.
    pub fn compute_totals(&mut self) {
        self.totals = DescriptorTotals::default();
        for (bucket_id, descriptor) in self.stored.iter_descriptors(BucketId(0)) {
            if !self.reconciled.value.is_dead(bucket_id) {
                self.totals.count_descriptor(descriptor, 1);
            }
        }
    }

    /// Whether a bucket that is not deleted has lifecycle rules.
    pub fn has_rules(&self) -> bool {
        self.totals.rule_bucket_count > 0
    }

    /// Returns the longest retention among the feeds of the buckets that are not deleted.
    pub fn get_max_retention_s(&self) -> u64 {
        self.totals.feed_counts.last_key_value().map_or(0, |(&retention_s, _)| retention_s)
    }

    /// See [`DescriptorMap::find_descriptor`].
    #[inline]
    pub fn find_descriptor(&self, bucket_id: BucketId) -> Option<&BucketDescriptor> {
        self.stored.find_descriptor(bucket_id)
    }

    /// Iterates in the order of IDs, from `first_id`.
    pub fn iter_descriptors(
        &self,
        first_id: BucketId,
    ) -> impl Iterator<Item = (BucketId, &BucketDescriptor)> {
        self.stored.iter_descriptors(first_id)
    }

    pub fn has_provisional_fences(&self) -> bool {
        self.iter_descriptors(BucketId(0)).any(|(_, descriptor)| descriptor.status.is_provisional_fence())
    }

    pub fn get_status(&self, bucket_id: BucketId) -> Sequenced<BucketStatus> {
        let Sequenced { value: reconciled, sequence } = &self.reconciled;
        if reconciled.is_dead(bucket_id) {
            let value = BucketStatus { attempt: 0, state: BucketState::Deleted };
            return Sequenced { value, sequence: *sequence };
        }
        match self.find_descriptor(bucket_id) {
            Some(descriptor) => {
                Sequenced { value: descriptor.status, sequence: self.get_sequences(bucket_id).status_change }
            }
            None => Sequenced::from_applied(self.archive.find_status(bucket_id).unwrap_or_default()),
        }
    }

    #[inline]
    fn get_sequences(&self, bucket_id: BucketId) -> ChangeSequences {
        self.change_sequences.get(&bucket_id).copied().unwrap_or_default()
    }

    /// Returns the proposal of the latest change of the bucket's status or settings.
    pub fn get_change_sequence(&self, bucket_id: BucketId) -> Sequence {
        self.get_sequences(bucket_id).any_change.max(self.get_status(bucket_id).sequence)
    }

    pub fn estimate_size_bytes(&self) -> usize {
        self.stored.estimate_size_bytes()
            + self.archive.estimate_size_bytes()
            + 2 * self.archival_queue.len() * size_of::<(u64, BucketId)>()
            + self.lifecycle_progress.estimate_size_bytes()
            + self.retention.estimate_size_bytes()
            + self.usage.estimate_size_bytes()
            + self.quotas.estimate_size_bytes()
    }
}

impl ObjectMachine {
    /// Stores whatever `descriptor` adds to the shard's own. Later writes follow the result.
    pub(crate) fn merge_descriptor(&mut self, layout: BucketLayout, descriptor: &BucketDescriptor) {
        // Only a later era can end a deletion, and its reconciliation loads the bucket first.
        if self.buckets.archive.contains_id(layout.bucket_id) {
            return;
        }
        let stored = &mut self.buckets.stored;
        if stored.find_descriptor(layout.bucket_id).is_none() {
            stored.set_descriptor(layout.bucket_id, BucketDescriptor::default());
        }
        stored.set_slots(layout.bucket_id, layout.iter_slots_in(&self.range));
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
        let previous = self.buckets.stored.copy_descriptor(bucket_id).expect("the table has the bucket");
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
        self.record_descriptor_change(&previous, &mut merged);
        self.schedule_descriptor_change(bucket_id, &previous.settings, &merged.settings);
        for slot in self.buckets.stored.list_slots(bucket_id) {
            let start = Position::new(slot, bucket_id, &[]);
            if merged.status.state == BucketState::Deleted && self.buckets.retention.has_state(&start) {
                // Import tombstones would keep the deleted bucket in the catalog.
                self.sweep.record_row(0);
            }
        }
        let is_status_changed = merged.status != previous.status;
        self.buckets.may_differ_from_catalog |=
            merged.settings != previous.settings && descriptor.settings.get_era() < catalog_era;
        if is_status_changed && merged.status.state == BucketState::Deleted {
            // They would take memory and disk space for good. A recovery that loses the deletion pauses them anyway.
            merged.settings.lifecycle_rules = SharedRules::EMPTY;
        }
        if !self.buckets.reconciled.value.is_dead(bucket_id) {
            self.buckets.totals.count_descriptor(&previous, -1);
            self.buckets.totals.count_descriptor(&merged, 1);
        }
        let stripe_count = merged.stripe_count;
        self.buckets.stored.set_descriptor(bucket_id, merged);
        self.buckets.schedule_archival(bucket_id);
        if stripe_count > 0 {
            self.handle_quota_change(BucketLayout::new(bucket_id, stripe_count));
        }
        self.write_descriptor_rows(bucket_id, is_status_changed);
    }

    /// Call once the table is loaded. Finishes the updates whose last proposals a leader change has lost.
    pub(crate) fn complete_descriptor_rows(&mut self) {
        for bucket_id in std::mem::take(&mut self.buckets.incomplete_ids) {
            self.write_descriptor_rows(bucket_id, false);
        }
    }

    fn write_descriptor_rows(&mut self, bucket_id: BucketId, is_status_changed: bool) {
        let Some(descriptor) = self.buckets.stored.copy_descriptor(bucket_id) else { return };
        let value = descriptor.encode_row(bucket_id);
        let keys = Vec::from_iter(self.buckets.stored.list_slots(bucket_id).into_iter().map(|slot| {
            encode_position_key(
                BUCKET_FAMILY,
                &Position::new(slot, bucket_id, &[]).max(self.range.start.clone()),
            )
        }));
        let is_divided = keys.len() * value.len() > MAX_ATOMIC_DESCRIPTOR_BYTES;
        let (first_sequence, batch) = self.pipeline.open_proposal();
        if is_divided {
            let BucketDescriptor { status, was_deleted, .. } = descriptor;
            let placeholder = BucketDescriptor { was_deleted, ..status.into() }.encode_row(bucket_id);
            keys.iter().skip(1).for_each(|key| batch.put_row(key, &placeholder));
        }
        for key in &keys {
            self.pipeline.open_proposal().1.put_row(key, &value);
            if is_divided {
                self.seal_full_proposal();
            }
        }
        let sequences = self.buckets.change_sequences.entry(bucket_id).or_default();
        sequences.any_change = self.pipeline.get_last_sequence();
        if is_status_changed {
            sequences.status_change = first_sequence;
        }
        self.seal_full_proposal();
    }

    /// Gives a child that starts at `start` the descriptor of the stripe that the split divides.
    pub(crate) fn copy_descriptor(&mut self, start: &Position) {
        if let Some((_, bucket_id, _)) = start.split()
            && let Some(descriptor) = self.buckets.stored.copy_descriptor(bucket_id)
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
