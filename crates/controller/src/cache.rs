//! A node's copy of the bucket catalog.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use zonemeta_protocol::codec::compute_digest;
use zonemeta_protocol::{
    BucketId, CatalogBounds, CatalogChanges, CatalogEntry, CatalogQuery, ControlResponse,
};

use crate::catalog::{build_changes, collect_page};
use crate::catalog_memory::CatalogMemory;

/// Bounds the time that one page of buckets spends on the names of deleted ones.
const MAX_EXAMINED_NAME_COUNT: usize = 10_000;

/// Follows the controller's catalog. It may be stale.
#[derive(Debug, Default)]
pub struct CatalogCache {
    entries: BTreeMap<String, Arc<CatalogEntry>>,
    entries_by_version: BTreeMap<u64, Arc<CatalogEntry>>,
    entries_by_bucket_id: BTreeMap<BucketId, Arc<CatalogEntry>>,
    /// Every name whose latest change has at most this version has that change here.
    version: u64,
    /// The sum of the digests of the entries' versions, each of which belongs to one change.
    digest: u64,
    memory: CatalogMemory,
}

impl CatalogCache {
    /// `entries` must include every change up to `version`.
    pub fn new(version: u64, entries: Vec<CatalogEntry>) -> CatalogCache {
        let mut cache = CatalogCache { version, ..CatalogCache::default() };
        cache.merge_entries(entries);
        cache
    }

    /// Takes a page of `ListChanges`. Duplicated and reordered pages are harmless.
    pub fn apply_changes(&mut self, changes: Vec<CatalogEntry>) {
        self.version = changes.iter().map(|entry| entry.version).fold(self.version, u64::max);
        self.merge_entries(changes);
    }

    /// Takes the answer to a request with an `after_version` of this cache. Returns whether an entry has changed.
    pub fn apply_sync(&mut self, changes: CatalogChanges) -> bool {
        // Another node may pass on entries from beyond its own version.
        let last_entry = changes.entries.last().filter(|_| !changes.is_last_page);
        let version = last_entry.map_or(u64::MAX, |entry| entry.version).min(changes.bounds.version);
        self.version = self.version.max(version);
        self.merge_entries(changes.entries)
    }

    /// Requires that the cache has the last page of the read that returned `bounds`.
    pub fn answer_query(&self, query: &CatalogQuery, bounds: CatalogBounds) -> ControlResponse {
        let is_retained = |entry: &&CatalogEntry| entry.version >= bounds.min_version;
        match query {
            CatalogQuery::GetBucket { name } => {
                let entry = self.get_entry(name).filter(is_retained).cloned();
                ControlResponse::Entry(entry.unwrap_or_else(|| bounds.build_missing_entry(name)))
            }
            CatalogQuery::ListBuckets { start_after, max_count } => {
                let examined =
                    self.iter_entries(start_after).filter(is_retained).zip(1..=MAX_EXAMINED_NAME_COUNT);
                let listed = examined
                    .filter(|(entry, count)| entry.current.is_some() || *count == MAX_EXAMINED_NAME_COUNT);
                ControlResponse::Entries(collect_page(
                    listed.map(|(entry, _)| entry).take(*max_count as usize),
                ))
            }
            CatalogQuery::FindNames { bucket_ids } => {
                ControlResponse::Names(self.find_names(bucket_ids, bounds))
            }
            CatalogQuery::Sync(request) => {
                let first_version = request.after_version.saturating_add(1).max(bounds.min_version);
                let entries = self.entries_by_version.range(first_version..).map(|(_, entry)| &**entry);
                ControlResponse::Changes(build_changes(*request, bounds, collect_page(entries)))
            }
        }
    }

    pub fn find_names(&self, bucket_ids: &[BucketId], bounds: CatalogBounds) -> Vec<(BucketId, String)> {
        let find_entry =
            |id| self.entries_by_bucket_id.get(id).filter(|entry| entry.version >= bounds.min_version);
        bucket_ids.iter().filter_map(|id| Some((*id, find_entry(id)?.name.clone()))).collect()
    }

    /// Keeps the higher version of each name, and returns whether any has changed. The cache's version stays, because
    /// earlier changes may still be missing.
    pub fn merge_entries(&mut self, entries: Vec<CatalogEntry>) -> bool {
        let mut has_changed = false;
        for entry in entries {
            if entry.version > self.get_entry(&entry.name).map_or(0, |cached| cached.version) {
                self.memory += CatalogMemory::from_entry(&entry);
                let entry = Arc::new(entry);
                if let Some(previous) = self.entries.insert(entry.name.clone(), entry.clone()) {
                    self.digest = self.digest.wrapping_sub(compute_digest(&previous.version));
                    self.memory -= CatalogMemory::from_entry(&previous);
                    self.entries_by_version.remove(&previous.version);
                    previous.iter_bucket_ids().for_each(|id| _ = self.entries_by_bucket_id.remove(&id));
                }
                self.entries_by_bucket_id.extend(entry.iter_bucket_ids().map(|id| (id, entry.clone())));
                self.digest = self.digest.wrapping_add(compute_digest(&entry.version));
                self.entries_by_version.insert(entry.version, entry);
                has_changed = true;
            }
        }
        has_changed
    }

    /// Returns all entries for another thread, without copying them.
    pub fn share_entries(&self) -> Vec<Arc<CatalogEntry>> {
        self.entries.values().cloned().collect()
    }

    /// Returns the `after_version` of the next request for changes.
    pub fn get_version(&self) -> u64 {
        self.version
    }

    /// Caches with the same entries have the same digest.
    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    pub fn get_memory(&self) -> CatalogMemory {
        self.memory
    }

    pub fn get_name_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_entry(&self, name: &str) -> Option<&CatalogEntry> {
        self.entries.get(name).map(Arc::as_ref)
    }

    /// Iterates by name, over the entries of deleted buckets too.
    pub fn iter_entries(&self, start_after: &str) -> impl Iterator<Item = &CatalogEntry> {
        self.entries
            .range::<str, _>((Bound::Excluded(start_after), Bound::Unbounded))
            .map(|(_, entry)| &**entry)
    }
}
