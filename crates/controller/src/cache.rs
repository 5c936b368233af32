//! A node's copy of the bucket catalog.

use std::collections::BTreeMap;
use std::ops::Bound;

use zonemeta_protocol::CatalogEntry;

/// Follows the catalog through `ListChanges`. It may be stale.
#[derive(Debug, Default)]
pub struct CatalogCache {
    entries: BTreeMap<String, CatalogEntry>,
    version: u64,
}

impl CatalogCache {
    /// Keeps the higher version of each name, so duplicated and reordered pages are harmless.
    pub fn apply_changes(&mut self, changes: Vec<CatalogEntry>) {
        for entry in changes {
            self.version = self.version.max(entry.version);
            if entry.version > self.get_entry(&entry.name).map_or(0, |cached| cached.version) {
                self.entries.insert(entry.name.clone(), entry);
            }
        }
    }

    /// Returns the `after_version` of the next `ListChanges`.
    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn get_entry(&self, name: &str) -> Option<&CatalogEntry> {
        self.entries.get(name)
    }

    /// Iterates by name, over the entries of deleted buckets too.
    pub fn iter_entries(&self, start_after: &str) -> impl Iterator<Item = &CatalogEntry> {
        self.entries.range::<str, _>((Bound::Excluded(start_after), Bound::Unbounded)).map(|(_, entry)| entry)
    }
}
