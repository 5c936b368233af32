//! The bucket catalog in memory, including changes that are not committed yet.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use zonemeta_memory::{MemoryAccount, Reservation};
use zonemeta_protocol::limits::{
    IMPORTED_LOCATIONS_VERSION, MAX_PAGE_ENTRIES, MAX_STRIPE_COUNT, MAX_STRIPE_DEPTH,
    MIN_RESTORED_VERSION_FLOOR, validate_new_bucket_name, validate_range,
};
use zonemeta_protocol::{
    BucketId, BucketInfo, BucketLayout, BucketOptions, BucketSettings, CatalogBounds, CatalogChanges,
    CatalogEntry, CatalogSync, DeletionPhase, ERA_SHIFT, Error, Operation, Timestamp, UsedTimes, paging,
};

use crate::ControlMachine;
use crate::catalog_memory::{CatalogLimit, CatalogMemory, compute_max_name_count};
use crate::counters::Counters;
use crate::purge_schedule::PurgeSchedule;

/// A name with this many deleted buckets cannot be created again. A bucket takes at most 56 bytes in a row
/// and 210 in a message, so an entry stays below 570 KiB and 2.2 MiB.
pub const MAX_DELETED_BUCKETS_PER_NAME: usize = 10_000;

/// Each mutation returns the changed entry, or `None` if it has no effect. [`Catalog::insert_entry`] then
/// makes the change visible.
#[derive(Default)]
pub(crate) struct Catalog {
    pub counters: Counters,
    /// The last counters below cluster version 6. Zero in a cluster that started at that version.
    pub legacy_counters: Counters,
    /// The era to which [`Catalog::recover_entry`] has moved every entry.
    pub era: u64,
    /// The time at which the catalog entered `era`. The recovery may have lost the fence or the bucket of any earlier
    /// request ID.
    pub recovered_at_ms: u64,
    entries: BTreeMap<String, CatalogEntry>,
    names_by_version: BTreeMap<u64, String>,
    /// The names that have a current bucket, so that a listing skips no deleted names.
    existing_names: BTreeSet<String>,
    purge_schedule: PurgeSchedule,
    max_name_count: Option<usize>,
    memory: CatalogMemory,
    reservation: Option<Reservation>,
}

impl ControlMachine {
    /// Refuses new bucket names and larger settings once the buckets take about `memory_bytes`. The entries count toward `account`.
    pub fn limit_catalog_memory(&mut self, memory_bytes: usize, account: &MemoryAccount) {
        self.catalog.reservation = Some(account.reserve_bytes(0));
        self.catalog.update_reservation();
        self.catalog.max_name_count = Some(compute_max_name_count(memory_bytes));
    }

    /// Fails if `entry` adds to the catalog what the memory of some node does not allow.
    pub(crate) fn check_catalog_limit(&self, entry: &CatalogEntry) -> Result<(), Error> {
        let (catalog, nodes) = (&self.catalog, &self.topology.get_map().nodes);
        let reported = self.measurements.find_catalog_limit(nodes.iter().map(|node| node.id));
        let limits = reported.map(|(count, node_id)| (count, Some(node_id))).into_iter();
        let lowest =
            limits.chain(catalog.max_name_count.map(|count| (count, None))).min_by_key(|&(count, _)| count);
        let Some((max_name_count, node_id)) = lowest else { return Ok(()) };
        let limit = CatalogLimit { max_name_count, node_id, node_count: nodes.len() };
        limit.check_change(catalog.memory, catalog.entries.len(), catalog.entries.get(&entry.name), entry)
    }
}

impl Catalog {
    pub fn insert_entry(&mut self, entry: CatalogEntry) {
        let last_known = self.entries.get(&entry.name).and_then(|previous| previous.deleted.last());
        let last_known_id = last_known.map(|bucket| bucket.layout.bucket_id);
        let bucket_ids = entry.deleted.iter().rev().map(|bucket| bucket.layout.bucket_id);
        for bucket_id in bucket_ids.take_while(|&bucket_id| Some(bucket_id) > last_known_id) {
            self.purge_schedule.insert_bucket(&entry.name, bucket_id);
        }
        if entry.current.is_some() {
            self.existing_names.insert(entry.name.clone());
        } else {
            self.existing_names.remove(&entry.name);
        }
        self.names_by_version.insert(entry.version, entry.name.clone());
        self.memory += CatalogMemory::from_entry(&entry);
        if let Some(previous) = self.entries.insert(entry.name.clone(), entry) {
            self.memory -= CatalogMemory::from_entry(&previous);
            self.names_by_version.remove(&previous.version);
        }
        self.update_reservation();
    }

    fn update_reservation(&mut self) {
        if let Some(reservation) = &mut self.reservation {
            reservation.set_size(self.memory.leader_bytes);
        }
    }

    pub fn get_entry(&self, name: &str) -> CatalogEntry {
        self.entries.get(name).cloned().unwrap_or_else(|| self.get_bounds().build_missing_entry(name))
    }

    /// A recovery gives every entry a version of its era, so `min_version` exceeds that of every lost one.
    fn get_bounds(&self) -> CatalogBounds {
        let version = self.counters.catalog_version;
        let min_version = self.names_by_version.keys().next().copied().unwrap_or(version + 1);
        CatalogBounds { min_version, version, recovered_at_ms: self.recovered_at_ms }
    }

    pub fn answer_sync(&self, request: CatalogSync) -> CatalogChanges {
        build_changes(request, self.get_bounds(), self.list_changes(request.after_version))
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = &CatalogEntry> {
        self.entries.values()
    }

    /// Returns the entry as it enters `self.era`. Its version replaces every lost one in the caches, and its deletion
    /// attempt every lost one in the shards. A decided deletion finishes, since the reconciliation tells every shard. Any
    /// other attempt ends, because its fences may be gone. Lifecycle rules are paused, because their removal may be lost.
    pub fn recover_entry(&mut self, name: &str) -> CatalogEntry {
        let mut entry = self.get_entry(name);
        remove_committed_bucket(&mut entry);
        if let Some(bucket) = &mut entry.current {
            bucket.deletion_attempt = self.era << ERA_SHIFT;
            (bucket.deletion_phase, bucket.max_version_counter) = (None, 0);
            entry
                .updates
                .pending
                .iter_mut()
                .chain([&mut entry.updates.published])
                .for_each(BucketSettings::pause_rules);
            // The shards still have this bucket's outcomes, so only a write without one is refused.
            entry.fences.raise_floor(Some(zonemeta_protocol::build_uuid(self.recovered_at_ms, [0; 10])));
        } else {
            (entry.purged.horizon_ms, entry.purged_times) =
                (entry.purged.horizon_ms.max(self.recovered_at_ms), None);
            entry.purged.max_version = self.counters.compute_max_lost_version(&entry);
        }
        self.assign_version(entry)
    }

    pub fn list_buckets(&self, start_after: &str) -> Vec<CatalogEntry> {
        self.collect_page(self.existing_names.range::<str, _>((Excluded(start_after), Unbounded)))
    }

    pub fn list_changes(&self, after_version: u64) -> Vec<CatalogEntry> {
        self.collect_page(
            self.names_by_version.range((Excluded(after_version), Unbounded)).map(|(_, name)| name),
        )
    }

    fn collect_page<'a>(&self, names: impl Iterator<Item = &'a String>) -> Vec<CatalogEntry> {
        collect_page(names.map(|name| &self.entries[name]))
    }

    pub fn create_bucket(
        &mut self,
        name: &str,
        stripe_count: u16,
        creation_token: u64,
        options: &BucketOptions,
        created_at: Timestamp,
    ) -> Result<Option<CatalogEntry>, Error> {
        validate_range("stripe_count", stripe_count, 1, MAX_STRIPE_COUNT)?;
        validate_range("stripe_depth", options.stripe_depth, 0, MAX_STRIPE_DEPTH)?;
        let mut entry = self.get_entry(name);
        let is_duplicate = entry.deleted.iter().any(|bucket| bucket.creation_token == creation_token);
        if entry.current.is_some() || is_duplicate {
            return Ok(None);
        }
        // An export can hold a name that only 0.1.0 accepted.
        if options.version_floor < MIN_RESTORED_VERSION_FLOOR {
            validate_new_bucket_name(name)?;
        }
        self.record_legacy_imports(&mut entry);
        let parameter = format!("the count of deleted buckets named {name:?}");
        validate_range(&parameter, entry.deleted.len(), 0, MAX_DELETED_BUCKETS_PER_NAME - 1)?;
        let version_base = self.counters.compute_version_base(&entry, options.version_floor)?;
        let layout = BucketLayout {
            bucket_id: self.counters.allocate_bucket_id()?,
            stripe_count,
            stripe_depth: options.stripe_depth,
        };
        if options.is_restored {
            (entry.purged.horizon_ms, entry.purged_times) = (entry.purged.horizon_ms.max(created_at.0), None);
        }
        entry.current = Some(BucketInfo {
            version_base,
            is_versioned: options.versioning,
            deletion_attempt: self.era << ERA_SHIFT,
            ..BucketInfo::new(layout, created_at, creation_token)
        });
        Ok(Some(self.assign_version(entry)))
    }

    pub fn begin_deletion(
        &mut self,
        name: &str,
        bucket_id: BucketId,
        last_attempt: u64,
    ) -> Option<CatalogEntry> {
        let mut entry = self.get_entry(name);
        let bucket = find_current(&mut entry, bucket_id)
            .filter(|bucket| bucket.deletion_attempt == last_attempt && bucket.deletion_phase.is_none())?;
        bucket.deletion_attempt += 1;
        bucket.deletion_phase = Some(DeletionPhase::Fencing);
        Some(self.assign_version(entry))
    }

    pub fn decide_deletion(
        &mut self,
        name: &str,
        bucket_id: BucketId,
        attempt: u64,
        is_empty: bool,
        max_version_counter: u64,
    ) -> Option<CatalogEntry> {
        let mut entry = self.get_entry(name);
        let bucket = find_current(&mut entry, bucket_id).filter(|bucket| {
            bucket.deletion_attempt == attempt && bucket.deletion_phase == Some(DeletionPhase::Fencing)
        })?;
        if is_empty {
            bucket.deletion_phase = Some(DeletionPhase::Committing);
            bucket.max_version_counter = self.counters.compute_max_counter(bucket, max_version_counter);
        } else {
            bucket.deletion_phase = Some(DeletionPhase::Aborting);
        }
        Some(self.assign_version(entry))
    }

    pub fn finish_deletion(&mut self, name: &str, bucket_id: BucketId, attempt: u64) -> Option<CatalogEntry> {
        let mut entry = self.get_entry(name);
        let bucket =
            find_current(&mut entry, bucket_id).filter(|bucket| bucket.deletion_attempt == attempt)?;
        match bucket.deletion_phase? {
            DeletionPhase::Fencing => return None,
            DeletionPhase::Aborting => bucket.deletion_phase = None,
            DeletionPhase::Committing => remove_committed_bucket(&mut entry),
        }
        Some(self.assign_version(entry))
    }

    /// Keeps a bucket that is younger than the outcome retention, because its creation token deduplicates
    /// delayed copies of the request that created it.
    pub fn purge_bucket(
        &mut self,
        name: &str,
        bucket_id: BucketId,
        horizon_ms: u64,
        used_end_ms: u64,
        used_times: &UsedTimes,
        now: Timestamp,
    ) -> Option<CatalogEntry> {
        let mut entry = self.get_entry(name);
        let index = entry.deleted.iter().position(|bucket| bucket.layout.bucket_id == bucket_id)?;
        self.record_legacy_imports(&mut entry);
        let created_at = &mut entry.deleted[index].created_at;
        if *created_at > now {
            // A clock that was ahead dated the bucket, so its age counts from here.
            *created_at = now;
            return Some(self.assign_version(entry));
        } else if created_at.0 >= horizon_ms {
            return None;
        }
        entry.purged.max_version =
            entry.purged.max_version.max(entry.deleted.remove(index).get_max_version());
        let mut times = UsedTimes::default();
        times.insert_times(&entry.purged_times.unwrap_or(UsedTimes::UNKNOWN), entry.purged.horizon_ms);
        times.insert_times(used_times, used_end_ms);
        entry.purged_times = Some(times);
        // This bound never decreases, and `horizon_ms` can come from clocks that are ahead.
        entry.purged.horizon_ms = entry.purged.horizon_ms.max(used_end_ms);
        Some(self.assign_version(entry))
    }

    /// Call once per tick.
    pub fn poll_purges(&mut self) -> Vec<Operation> {
        self.purge_schedule.handle_tick(|name, bucket_id| {
            let history = &self.entries.get(name)?.deleted;
            let deleted =
                &history[history.binary_search_by_key(&bucket_id, |bucket| bucket.layout.bucket_id).ok()?];
            // A purge rewrites the entry.
            let cost = usize::from(deleted.layout.stripe_count) + history.len() / 4;
            Some((
                Operation::PurgeBucket { bucket: name.to_owned(), deleted: Box::new(deleted.clone()) },
                cost,
            ))
        })
    }

    /// Below cluster version 6, shards did not record whether a bucket has imported locations, so each counts as having
    /// done so. Call before changing an entry without a current bucket.
    fn record_legacy_imports(&self, entry: &mut CatalogEntry) {
        let Counters { catalog_version, last_bucket_id, .. } = self.legacy_counters;
        let is_legacy = entry.version <= catalog_version
            || entry.deleted.first().is_some_and(|bucket| bucket.layout.bucket_id.0 <= last_bucket_id);
        if is_legacy && entry.current.is_none() && entry.get_max_deleted_version() > 0 {
            entry.purged.max_version = entry.purged.max_version.max(IMPORTED_LOCATIONS_VERSION);
        }
    }

    pub fn assign_version(&mut self, entry: CatalogEntry) -> CatalogEntry {
        self.counters.catalog_version += 1;
        CatalogEntry { version: self.counters.catalog_version, ..entry }
    }
}

/// Returns as many of the first `entries` as fit in one response.
pub fn collect_page<'a>(entries: impl Iterator<Item = &'a CatalogEntry>) -> Vec<CatalogEntry> {
    paging::take_page(entries, MAX_PAGE_ENTRIES as usize).into_iter().cloned().collect()
}

/// Whether more entries may follow this result of [`collect_page`].
pub fn is_page_full(page: &[CatalogEntry]) -> bool {
    paging::is_page_full(page, MAX_PAGE_ENTRIES as usize)
}

/// `entries` is a result of [`collect_page`].
pub(crate) fn build_changes(
    request: CatalogSync,
    bounds: CatalogBounds,
    entries: Vec<CatalogEntry>,
) -> CatalogChanges {
    CatalogChanges { request, bounds, is_last_page: !is_page_full(&entries), entries }
}

/// Moves the current bucket to the deleted ones, if its deletion is committing.
fn remove_committed_bucket(entry: &mut CatalogEntry) {
    if let Some(bucket) =
        entry.current.take_if(|bucket| bucket.deletion_phase == Some(DeletionPhase::Committing))
    {
        entry.deleted.push(BucketInfo { deletion_phase: None, ..bucket });
        entry.updates = Default::default();
    }
}

pub(crate) fn find_current(entry: &mut CatalogEntry, bucket_id: BucketId) -> Option<&mut BucketInfo> {
    entry.current.as_mut().filter(|bucket| bucket.layout.bucket_id == bucket_id)
}
