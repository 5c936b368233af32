//! Orders the changes of a recreated bucket after those of its predecessors, in a partition of all buckets.
//!
//! The buckets of one name have different stripes, so no log orders them. A range therefore stops at a recreated bucket's
//! change until every other range has *passed the creation* of that bucket. Bucket IDs increase, so a range has passed it
//! once it has met a change of that bucket or of a later one, or has caught up since the reader learned of the bucket.
//! A cursor stores neither, so a stamp that is well after the creation counts too.

use std::collections::BTreeMap;

use zonemeta_protocol::{BucketId, CatalogEntry, Change, CommitStamp, Timestamp};

use super::change_cursor::{ChangeCursor, RangeProgress};
use super::context::Context;
use crate::keys::Source;

/// The assumed bound on the difference between the controller's clock and a shard's commit clock.
pub(super) const MAX_CLOCK_OFFSET_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct RecreationOrder {
    /// For each bucket, a stamp above every change of its predecessors. `None` once all those are returned.
    barriers: BTreeMap<BucketId, Option<CommitStamp>>,
    /// The buckets whose barriers derive from a change, because their catalog entries are not read yet.
    unknown_names: BTreeMap<BucketId, String>,
    /// The highest ID that the reader had met at the start of the current round.
    pub known_id: BucketId,
}

fn compute_barrier(created_at: Timestamp) -> CommitStamp {
    CommitStamp::from_time(Timestamp(created_at.0.saturating_add(MAX_CLOCK_OFFSET_MS)))
}

impl RecreationOrder {
    pub fn start_round(&mut self) {
        self.known_id = self.barriers.keys().next_back().copied().unwrap_or_default();
    }

    pub fn record_bucket(&mut self, context: &Context, change: &Change) {
        if self.barriers.contains_key(&change.bucket_id) {
            return;
        }
        self.barriers.insert(change.bucket_id, Some(compute_barrier(change.committed_at)));
        let entry = context.buckets.find_entry(&change.bucket);
        if !entry.is_some_and(|entry| self.apply_entry(change.bucket_id, entry)) {
            self.unknown_names.insert(change.bucket_id, change.bucket.clone());
        }
    }

    /// Returns whether it has started to read a catalog entry, which [`RecreationOrder::handle_entry`] takes.
    pub fn request_entry(&self, context: &mut Context) -> bool {
        self.unknown_names.values().next().inspect(|name| context.read_catalog(name, Source::Node)).is_some()
    }

    /// A bucket that `entry` lacks keeps its barrier, so a stale entry can only delay changes.
    pub fn handle_entry(&mut self, entry: &CatalogEntry) {
        if let Some((bucket_id, _)) = self.unknown_names.pop_first() {
            self.apply_entry(bucket_id, entry);
        }
    }

    /// Returns whether `entry` has the bucket.
    fn apply_entry(&mut self, bucket_id: BucketId, entry: &CatalogEntry) -> bool {
        let mut buckets = entry.current.iter().chain(&entry.deleted);
        let Some(bucket) = buckets.find(|bucket| bucket.layout.bucket_id == bucket_id) else { return false };
        // A predecessor with a change has raised `version_base`.
        self.barriers
            .insert(bucket_id, (bucket.version_base > 0).then(|| compute_barrier(bucket.created_at)));
        true
    }

    fn has_passed_creation(&self, start: CommitStamp, range: &RangeProgress, bucket_id: BucketId) -> bool {
        range.passed_id >= bucket_id || self.barriers[&bucket_id] <= Some(range.stamp.max(start))
    }

    /// Whether the changes of the bucket still wait for those of its predecessors.
    pub fn has_barrier(&self, bucket_id: BucketId) -> bool {
        self.barriers.get(&bucket_id).is_some_and(Option::is_some)
    }

    /// Returns false if a range of `cursor` may still have a change of a predecessor of the bucket.
    pub fn remove_barrier(&mut self, cursor: &ChangeCursor, bucket_id: BucketId) -> bool {
        let is_passed =
            cursor.ranges.values().all(|range| self.has_passed_creation(cursor.start, range, bucket_id));
        if is_passed {
            self.barriers.insert(bucket_id, None);
        }
        is_passed
    }

    /// Adds to the current pass the ranges that the lowest awaited bucket needs, or else those that have stopped at it.
    pub fn resume_ranges(&self, cursor: &mut ChangeCursor) {
        let Some(bucket_id) = cursor.ranges.values().filter_map(|range| range.blocking_id).min() else {
            return;
        };
        let mut is_passed = true;
        for range in cursor.ranges.values_mut() {
            if !self.has_passed_creation(cursor.start, range, bucket_id) {
                is_passed = false;
                range.is_polled &= range.has_failed;
            }
        }
        for range in cursor.ranges.values_mut().filter(|range| is_passed && range.blocking_id.is_some()) {
            (range.is_polled, range.blocking_id) = (false, None);
        }
    }
}
