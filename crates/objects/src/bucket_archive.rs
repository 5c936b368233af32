//! The deleted buckets whose descriptors a leader leaves on disk.
//!
//! A deleted bucket's rows stay, because a recovery of the controller can lose the deletion. Requests need only its status,
//! so the leader *archives* it once its feed has expired, and keeps about one bit. A split within one of its stripes and a
//! recovery that makes it current again load its rows first.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use zonemeta_protocol::{BucketDescriptor, BucketId, BucketState, BucketStatus, CommitStamp, Reconciliation};
use zonemeta_replication::MachineContext;

use crate::bucket_table::BucketTable;
use crate::change_feed::compute_expiry_age_ms;
use crate::machine::{ObjectMachine, ReadResult, start_read};

/// That of a deletion which succeeds at once.
const USUAL_ATTEMPT: u64 = 1;

#[derive(Default)]
pub(crate) struct BucketArchive {
    pub ids: RoaringBitmap,
    /// Those of `ids` whose deletion has another attempt than [`USUAL_ATTEMPT`].
    ids_by_attempt: BTreeMap<u64, RoaringBitmap>,
    /// Those of `ids` that had a feed at their deletion.
    feed_ids: RoaringBitmap,
    /// At least the `feed_end` of each.
    feed_end: CommitStamp,
    is_loading: bool,
}

/// Returns the time from which no request needs more of `descriptor` than its status, or `None` if there is no such time.
pub(crate) fn find_archival_time_ms(descriptor: &BucketDescriptor) -> Option<u64> {
    if descriptor.status.state != BucketState::Deleted || descriptor.restored_at.is_some() {
        return None;
    }
    let end_ms = descriptor.feed_end.unwrap_or(descriptor.feed_start.stamp).to_time().0 + 1;
    let feed = descriptor.settings.feed.as_ref();
    Some(feed.map_or(0, |feed| end_ms.saturating_add(compute_expiry_age_ms(feed.retention_s))))
}

impl BucketArchive {
    #[inline]
    pub fn contains_id(&self, bucket_id: BucketId) -> bool {
        self.ids.contains(bucket_id.0)
    }

    #[inline]
    pub fn find_status(&self, bucket_id: BucketId) -> Option<BucketStatus> {
        self.contains_id(bucket_id).then(|| {
            let group = self.ids_by_attempt.iter().rev().find(|(_, ids)| ids.contains(bucket_id.0));
            let attempt = group.map_or(USUAL_ATTEMPT, |(&attempt, _)| attempt);
            BucketStatus { attempt, state: BucketState::Deleted }
        })
    }

    /// Returns a stamp above the bucket's changes, which have all expired, if it had a feed.
    pub fn find_feed_end(&self, bucket_id: BucketId) -> Option<CommitStamp> {
        self.feed_ids.contains(bucket_id.0).then_some(self.feed_end)
    }

    pub fn insert_bucket(&mut self, bucket_id: BucketId, descriptor: &BucketDescriptor) {
        self.ids.insert(bucket_id.0);
        if descriptor.status.attempt != USUAL_ATTEMPT {
            self.ids_by_attempt.entry(descriptor.status.attempt).or_default().insert(bucket_id.0);
        }
        if descriptor.settings.feed.is_some() {
            self.feed_ids.insert(bucket_id.0);
            self.feed_end = self.feed_end.max(descriptor.feed_end.unwrap_or(descriptor.feed_start.stamp));
        }
    }

    pub fn remove_buckets(&mut self, bucket_ids: &RoaringBitmap) {
        let bitmaps = self.ids_by_attempt.values_mut().chain([&mut self.ids, &mut self.feed_ids]);
        bitmaps.for_each(|ids| *ids -= bucket_ids);
    }

    pub fn estimate_size_bytes(&self) -> usize {
        // An ID takes two bytes, or one bit among dense ones.
        let estimate_bytes =
            |ids: &RoaringBitmap| (2 * ids.len() as usize).min(ids.max().unwrap_or(0) as usize / 8);
        self.ids_by_attempt.values().chain([&self.ids, &self.feed_ids]).map(estimate_bytes).sum()
    }
}

/// The rows of some archived buckets, and the request that waits for them.
pub(crate) struct ArchivedRows {
    bucket_ids: RoaringBitmap,
    table: BucketTable,
    request: Option<Reconciliation>,
}

impl ObjectMachine {
    /// Loads the rows of the archived `bucket_ids`, and then serves `request`. Has no effect during another such load, so
    /// the caller's request must be one that is repeated.
    pub(crate) fn load_archived_buckets(
        &mut self,
        context: &mut MachineContext<'_>,
        bucket_ids: RoaringBitmap,
        request: Option<Reconciliation>,
    ) {
        if !std::mem::replace(&mut self.buckets.archive.is_loading, true) {
            let range = self.range.clone();
            start_read(context, move |reader| {
                let mut table = BucketTable::default();
                table.load_selected_buckets(reader, &range, &bucket_ids)?;
                Ok(ReadResult::ArchivedRows(Box::new(ArchivedRows { bucket_ids, table, request })))
            });
        }
    }

    /// The buckets stay in memory until the next leader.
    pub(crate) fn handle_archived_rows(&mut self, context: &mut MachineContext<'_>, rows: ArchivedRows) {
        self.buckets.archive.is_loading = false;
        self.buckets.archive.remove_buckets(&rows.bucket_ids);
        self.buckets.insert_buckets(rows.table);
        if let Some(request) = rows.request {
            self.apply_reconciliation(context, request);
        }
    }
}
