//! The catalog entries that a client has seen with a current bucket. A stale one is safe: its shards answer `BucketDeleted`.

use std::hash::BuildHasher;
use std::sync::Arc;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use zonemeta_protocol::CatalogEntry;

/// At about 500 bytes each.
const MAX_ENTRY_COUNT: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct BucketCache {
    entries: IndexMap<String, Arc<CatalogEntry>, FxBuildHasher>,
    eviction_count: u64,
}

impl BucketCache {
    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    pub fn find_entry(&self, name: &str) -> Option<&Arc<CatalogEntry>> {
        self.entries.get(name)
    }

    pub fn store_entry(&mut self, entry: &Arc<CatalogEntry>) {
        // Version 0 stands for a name whose entry was purged, and has no order.
        if entry.version > 0
            && self.find_entry(&entry.name).is_some_and(|cached| cached.version > entry.version)
        {
            return;
        }
        if entry.current.is_none() {
            self.entries.swap_remove(&entry.name);
            return;
        }
        self.entries.insert(entry.name.clone(), Arc::clone(entry));
        if self.entries.len() > MAX_ENTRY_COUNT {
            // Unlike eviction by age, a random one keeps most hits of a cycle over slightly more buckets.
            self.eviction_count += 1;
            let hash = FxBuildHasher.hash_one((self.eviction_count, &entry.name));
            self.entries.swap_remove_index(hash as usize % MAX_ENTRY_COUNT);
        }
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::{BucketId, BucketInfo, BucketLayout, Timestamp};

    use super::*;

    /// Uses each of `bucket_count` buckets once.
    fn count_misses(cache: &mut BucketCache, bucket_count: usize) -> usize {
        let current = Some(BucketInfo::new(BucketLayout::new(BucketId(1), 1), Timestamp(0), 0));
        let mut miss_count = 0;
        for name in (0..bucket_count).map(|index| format!("bucket-{index}")) {
            if cache.find_entry(&name).is_none() {
                miss_count += 1;
                cache.store_entry(&Arc::new(CatalogEntry {
                    name,
                    version: 1,
                    current: current.clone(),
                    ..Default::default()
                }));
            }
        }
        miss_count
    }

    #[test]
    fn keep_a_million_buckets_and_most_hits_beyond_the_limit() {
        let mut cache = BucketCache::default();
        let miss_counts =
            [1_000_000, 1_000_000, 1_100_000, 1_100_000].map(|count| count_misses(&mut cache, count));
        assert!(miss_counts[1] == 0 && miss_counts[3] < 150_000, "{miss_counts:?}");
        assert_eq!(cache.get_entry_count(), MAX_ENTRY_COUNT);
    }
}
