//! The catalog's part in an update of a bucket's settings. [`BucketSettings`] has the protocol.

use zonemeta_protocol::{BucketId, BucketSettings, BucketUpdate, CatalogEntry, Error};

use crate::catalog::{Catalog, find_current};

/// Returns the settings of the current bucket after `update`.
fn apply_update(entry: &CatalogEntry, update: &BucketUpdate) -> Result<BucketSettings, Error> {
    let mut settings = entry.get_settings().apply_update(&entry.name, update)?;
    if let Some(bucket) = entry.current.as_ref().filter(|_| !settings.lifecycle_rules.is_empty()) {
        settings.version_base = bucket.version_base;
    }
    Ok(settings)
}

/// Makes `update` pending in the entry of a new bucket.
pub(crate) fn begin_initial_update(entry: &mut CatalogEntry, update: &BucketUpdate) -> Result<(), Error> {
    let settings = apply_update(entry, update)?;
    entry.updates.pending = Some(BucketSettings { generation: entry.version, is_initial: true, ..settings });
    Ok(())
}

impl Catalog {
    pub fn begin_update(
        &mut self,
        name: &str,
        bucket_id: BucketId,
        last_generation: u64,
        update: &BucketUpdate,
    ) -> Result<Option<CatalogEntry>, Error> {
        let mut entry = self.get_entry(name);
        if find_current(&mut entry, bucket_id).is_none()
            || entry.updates.pending.is_some()
            || entry.updates.published.generation != last_generation
        {
            return Ok(None);
        }
        let settings = apply_update(&entry, update)?;
        let mut entry = self.assign_version(entry);
        entry.updates.pending =
            Some(BucketSettings { generation: entry.version, is_initial: false, ..settings });
        Ok(Some(entry))
    }

    pub fn finish_update(
        &mut self,
        name: &str,
        bucket_id: BucketId,
        settings: &BucketSettings,
    ) -> Option<CatalogEntry> {
        let mut entry = self.get_entry(name);
        entry.updates.published = entry.updates.pending.take_if(|pending| pending == settings)?;
        let was_versioned =
            std::mem::replace(&mut find_current(&mut entry, bucket_id)?.is_versioned, settings.versioning);
        entry.updates.is_versioning_added |= settings.versioning && !was_versioned;
        Some(self.assign_version(entry))
    }

    /// Begins an update to the `settings` of a shard, if a recovery has lost them.
    pub fn adopt_settings(&mut self, name: &str, settings: &BucketSettings) -> Option<CatalogEntry> {
        let mut entry = self.get_entry(name);
        let latest = entry.updates.pending.clone().unwrap_or_else(|| entry.get_settings());
        entry.updates.pending.insert(latest.clone()).merge_settings(settings);
        (entry.updates.pending != Some(latest)).then(|| self.assign_version(entry))
    }
}
