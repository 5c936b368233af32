//! The fenced request IDs of names that have no bucket. A name's next bucket inherits them.
//!
//! They are kept outside the catalog, so that a lookup with a misspelled name creates no permanent entry.

use std::collections::BTreeMap;

use zonemeta_protocol::limits::{MAX_REQUEST_ID_SKEW_MS, validate_bucket_name, validate_range};
use zonemeta_protocol::{CatalogEntry, Error, ErrorCode, RequestFences, Uuid, get_uuid_time_ms};
use zonemeta_replication::MedianClock;

use crate::machine::ControlMachine;
use crate::rows;

/// Beyond this count, the name with the oldest fences raises the floor of [`EVERY_NAME`].
const MAX_NAME_COUNT: usize = 1024;
/// Its fences apply to all names. No bucket has this name.
const EVERY_NAME: &str = "";

pub(crate) type PendingFences = BTreeMap<String, RequestFences>;

impl ControlMachine {
    pub(crate) fn fence_request(
        &mut self,
        median_clock: MedianClock,
        name: &str,
        entry_version: u64,
        uuid: Uuid,
    ) -> Result<(), Error> {
        validate_bucket_name(name)?;
        let lead_ms = get_uuid_time_ms(uuid).saturating_sub(median_clock.latest_ms);
        validate_range(
            "the time in ms by which request_id is ahead of the cluster's clock",
            lead_ms,
            0,
            MAX_REQUEST_ID_SKEW_MS,
        )?;
        if !median_clock.has_reached_id(uuid) {
            return Err(Error::new(ErrorCode::RetryLater, "request_id is ahead of the cluster's clock"));
        }
        let entry = self.catalog.get_entry(name);
        if entry.version == entry_version && entry.current.is_none() {
            self.update_fences(name, |fences| fences.insert_uuid(uuid));
        }
        if self.pending_fences.len() > MAX_NAME_COUNT {
            let names = self.pending_fences.iter().filter(|(name, _)| *name != EVERY_NAME);
            let oldest = names.map(|(name, fences)| (fences.get_newest_uuid(), name)).min();
            let (newest_uuid, name) = oldest.expect("there are at least MAX_NAME_COUNT names");
            let name = name.clone();
            // The two rows may be in different proposals, and the second may be lost.
            self.update_fences(EVERY_NAME, |fences| fences.raise_floor(newest_uuid));
            self.remove_fences(&name);
        }
        Ok(())
    }

    /// Call for an entry whose bucket is new. Remove the name's pending fences after the entry is written.
    pub(crate) fn inherit_fences(&self, entry: &mut CatalogEntry) {
        for fences in [EVERY_NAME, &entry.name].into_iter().filter_map(|name| self.pending_fences.get(name)) {
            entry.fences.merge_fences(fences.clone());
        }
    }

    pub(crate) fn remove_fences(&mut self, name: &str) {
        if let Some(fences) = self.pending_fences.remove(name) {
            self.open_batch().delete_row(&rows::encode_fences(name, &fences).0);
        }
    }

    fn update_fences(&mut self, name: &str, update: impl FnOnce(&mut RequestFences)) {
        let fences = self.pending_fences.entry(name.to_owned()).or_default();
        update(fences);
        let row = rows::encode_fences(name, fences);
        self.write_row(row);
    }
}
