//! A leader's descriptors in memory.
//!
//! All shards of a process share one copy of a bucket's descriptor, so a shard adds only a reference, its slots and the
//! stamps of its feed.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use zonemeta_protocol::{BucketDescriptor, BucketId, CommitStamp, FeedStart, Interner};

use crate::memory::{estimate_hash_map_bytes, estimate_tree_bytes};

const INLINE_SLOT_COUNT: usize = 3;

static DESCRIPTORS: Interner<BucketDescriptor> = Interner::new();

struct StoredBucket {
    descriptor: Arc<BucketDescriptor>,
    /// Of the stripes that have a row.
    slot_count: u16,
    first_slots: [u16; INLINE_SLOT_COUNT],
}

/// What each shard has of its own about a feed.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct FeedStamps {
    /// See [`BucketDescriptor::feed_start`].
    pub start: FeedStart,
    /// See [`BucketDescriptor::feed_end`].
    pub end: Option<CommitStamp>,
    /// Above the stamp of every change of the bucket that this machine has logged.
    pub log_end: CommitStamp,
}

/// Has only the buckets whose deletion was ever attempted, or whose settings have changed.
#[derive(Default)]
pub(crate) struct DescriptorMap {
    buckets: BTreeMap<BucketId, StoredBucket>,
    /// The slots after `first_slots`.
    further_slots: FxHashMap<BucketId, Vec<u16>>,
    further_slot_count: usize,
    feeds: FxHashMap<BucketId, FeedStamps>,
}

impl DescriptorMap {
    /// The result lacks `feed_start` and `feed_end`, here and in [`DescriptorMap::iter_descriptors`].
    #[inline]
    pub fn find_descriptor(&self, bucket_id: BucketId) -> Option<&BucketDescriptor> {
        self.buckets.get(&bucket_id).map(|bucket| &*bucket.descriptor)
    }

    /// Iterates in the order of IDs, from `first_id`.
    pub fn iter_descriptors(
        &self,
        first_id: BucketId,
    ) -> impl Iterator<Item = (BucketId, &BucketDescriptor)> {
        self.buckets.range(first_id..).map(|(bucket_id, bucket)| (*bucket_id, &*bucket.descriptor))
    }

    pub fn get_feed_stamps(&self, bucket_id: BucketId) -> FeedStamps {
        self.feeds.get(&bucket_id).copied().unwrap_or_default()
    }

    #[inline]
    pub fn set_log_end(&mut self, bucket_id: BucketId, log_end: CommitStamp) {
        self.feeds.entry(bucket_id).or_default().log_end = log_end;
    }

    /// Returns the descriptor as its rows have it.
    pub fn copy_descriptor(&self, bucket_id: BucketId) -> Option<BucketDescriptor> {
        let (shared, stamps) = (self.find_descriptor(bucket_id)?, self.get_feed_stamps(bucket_id));
        Some(BucketDescriptor { feed_start: stamps.start, feed_end: stamps.end, ..shared.clone() })
    }

    /// Keeps the bucket's slots.
    pub fn set_descriptor(&mut self, bucket_id: BucketId, mut descriptor: BucketDescriptor) {
        let (start, end) = (std::mem::take(&mut descriptor.feed_start), descriptor.feed_end.take());
        let previous_stamps = self.get_feed_stamps(bucket_id);
        let stamps = FeedStamps { start, end, ..previous_stamps };
        if stamps != previous_stamps {
            self.feeds.insert(bucket_id, stamps);
        }
        let descriptor = DESCRIPTORS.intern_value(descriptor);
        match self.buckets.get_mut(&bucket_id) {
            Some(bucket) => bucket.descriptor = descriptor,
            None => {
                let bucket = StoredBucket { descriptor, slot_count: 0, first_slots: Default::default() };
                self.buckets.insert(bucket_id, bucket);
            }
        }
    }

    /// Returns the slots of the shard's stripes of the bucket, in order.
    pub fn list_slots(&self, bucket_id: BucketId) -> Vec<u16> {
        let bucket = self.buckets.get(&bucket_id);
        let first_slots =
            bucket.iter().flat_map(|bucket| bucket.first_slots.into_iter().take(bucket.slot_count.into()));
        let mut slots = Vec::from_iter(
            first_slots.chain(self.further_slots.get(&bucket_id).into_iter().flatten().copied()),
        );
        slots.sort_unstable();
        slots
    }

    /// Requires that the map has the bucket. Ignores a repetition of the previous slot.
    pub fn add_slot(&mut self, bucket_id: BucketId, slot: u16) {
        let bucket = self.buckets.get_mut(&bucket_id).expect("the map has the bucket");
        let index = usize::from(bucket.slot_count);
        let last_slot = match bucket.first_slots.get(..index) {
            Some(slots) => slots.last(),
            None => self.further_slots[&bucket_id].last(),
        };
        if last_slot == Some(&slot) {
            return;
        }
        bucket.slot_count += 1;
        if index < INLINE_SLOT_COUNT {
            bucket.first_slots[index] = slot;
        } else {
            self.further_slots.entry(bucket_id).or_default().push(slot);
            self.further_slot_count += 1;
        }
    }

    /// Requires that the map has the bucket.
    pub fn set_slots(&mut self, bucket_id: BucketId, slots: impl IntoIterator<Item = u16>) {
        self.remove_further_slots(bucket_id);
        self.buckets.get_mut(&bucket_id).expect("the map has the bucket").slot_count = 0;
        slots.into_iter().for_each(|slot| self.add_slot(bucket_id, slot));
    }

    fn remove_further_slots(&mut self, bucket_id: BucketId) {
        self.further_slot_count -= self.further_slots.remove(&bucket_id).map_or(0, |slots| slots.len());
    }

    pub fn remove_bucket(&mut self, bucket_id: BucketId) {
        self.remove_further_slots(bucket_id);
        self.buckets.remove(&bucket_id);
        self.feeds.remove(&bucket_id);
    }

    /// Omits the shared descriptors, which count with the node's copy of the catalog.
    pub fn estimate_size_bytes(&self) -> usize {
        estimate_tree_bytes(&self.buckets)
            + estimate_hash_map_bytes(&self.further_slots)
            + estimate_hash_map_bytes(&self.feeds)
            + self.further_slot_count * 2 * size_of::<u16>()
    }
}
