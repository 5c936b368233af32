//! A node's copy of the bucket catalog.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use zonemeta_protocol::CatalogEntry;

/// Follows the catalog through `ListChanges`. It may be stale.
#[derive(Debug, Default)]
pub struct CatalogCache {
    entries: BTreeMap<String, Arc<CatalogEntry>>,
    version: u64,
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

    /// Keeps the higher version of each name, and returns whether any has changed. The cache's version stays, because
    /// earlier changes may still be missing.
    pub fn merge_entries(&mut self, entries: Vec<CatalogEntry>) -> bool {
        let mut has_changed = false;
        for entry in entries {
            if entry.version > self.get_entry(&entry.name).map_or(0, |cached| cached.version) {
                self.entries.insert(entry.name.clone(), Arc::new(entry));
                has_changed = true;
            }
        }
        has_changed
    }

    /// Returns all entries for another thread, without copying them.
    pub fn share_entries(&self) -> Vec<Arc<CatalogEntry>> {
        self.entries.values().cloned().collect()
    }

    /// Returns the `after_version` of the next `ListChanges`.
    pub fn get_version(&self) -> u64 {
        self.version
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
