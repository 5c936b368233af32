//! What a backup has seen of the catalog, and the buckets that follow from that for one time.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zonemeta_protocol::{
    BucketId, BucketInfo, BucketSettings, BucketUpdate, CatalogEntry, Error, LifecycleRule, Timestamp,
};

use crate::manifest::encode_line;
use crate::{StoredChange, describe_damage};

/// The state of a bucket after a change of its name's entry. The catalog has no time for that, so two reads bound it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BucketRecord {
    name: String,
    info: BucketInfo,
    /// `None` once it is deleted.
    settings: Option<BucketSettings>,
    changed_after: Timestamp,
    observed_at: Timestamp,
}

#[derive(Clone, Debug)]
pub struct RestoredBucket {
    pub name: String,
    pub info: BucketInfo,
    /// At the restored time, or the first known ones.
    pub settings: BucketSettings,
    /// Whether it had its name at the restored time.
    pub is_restored: bool,
    /// Whether it was created after that time.
    pub is_newer: bool,
    /// Whether it was deleted before that time, and a recovery has lost its deletion.
    pub is_revived: bool,
    /// When the deletion was seen, if there was one.
    pub deleted_at: Option<Timestamp>,
}

/// By bucket: the earliest and the latest `committed_at` of its changes in a backup.
pub type ChangeTimes = HashMap<BucketId, (Timestamp, Timestamp)>;

pub fn add_change_time(
    change_times: &mut ChangeTimes,
    &StoredChange { bucket_id, committed_at: time, .. }: &StoredChange,
) {
    let times = change_times.entry(bucket_id).or_insert((time, time));
    *times = (times.0.min(time), times.1.max(time));
}

impl RestoredBucket {
    /// Returns the `creation_token` of its copy.
    pub fn compute_restored_token(&self, backup_id: &str, as_of: Timestamp) -> u64 {
        xxh3_64(format!("{backup_id} {} {}", as_of.0, self.info.creation_token).as_bytes())
    }

    /// Like [`RestoredBucket::compute_restored_token`], for a copy in the source. Every such copy keeps the upper half of the token.
    pub fn compute_recreated_token(&self, backup_id: &str, as_of: Timestamp) -> u64 {
        self.info.creation_token >> u32::BITS << u32::BITS
            | self.compute_restored_token(backup_id, as_of) >> (u32::BITS + 1)
    }

    /// Whether `bucket` is this one, or a restore in the source has recreated either as the other.
    pub fn has_same_origin(&self, bucket: &BucketInfo) -> bool {
        self.info.creation_token >> u32::BITS == bucket.creation_token >> u32::BITS
    }

    /// Returns the settings that its copy gets after the objects. A running rule would expire them for their old times.
    pub fn build_update(&self) -> BucketUpdate {
        let BucketSettings { feed, lifecycle_rules, quota, .. } = self.settings.clone();
        let rules = Vec::from_iter(
            lifecycle_rules.iter().map(|rule| LifecycleRule { is_paused: true, ..rule.clone() }),
        );
        BucketUpdate {
            versioning: None,
            change_retention_s: feed.map(|feed| feed.retention_s),
            lifecycle_rules: (!rules.is_empty()).then(|| rules.into()),
            quota,
            quota_limit: None,
        }
    }
}

impl BucketRecord {
    /// Returns a record for each bucket of `entry`, which has changed between the two times.
    pub fn from_entry(
        entry: &CatalogEntry,
        changed_after: Timestamp,
        observed_at: Timestamp,
    ) -> Vec<BucketRecord> {
        // Some shards follow pending settings already.
        let settings = entry.updates.pending.clone().unwrap_or_else(|| entry.get_settings());
        let deleted = entry.deleted.iter().map(|info| (info, None));
        let buckets = deleted.chain(entry.current.as_ref().map(|info| (info, Some(settings))));
        let build_record = |(info, settings): (&BucketInfo, _)| BucketRecord {
            name: entry.name.clone(),
            info: info.clone(),
            settings,
            changed_after,
            observed_at,
        };
        buckets.map(build_record).collect()
    }

    pub fn encode_block(records: &[BucketRecord]) -> Vec<u8> {
        records.iter().flat_map(encode_line).collect()
    }

    pub fn decode_block(file_name: &str, entries: &[u8]) -> Result<Vec<BucketRecord>, Error> {
        let records = serde_json::Deserializer::from_slice(entries).into_iter();
        records.collect::<Result<_, _>>().map_err(|error| describe_damage(file_name, error))
    }
}

/// Where `records`, in the order of their reads, leave the time of a change open, the result has the bucket and its later
/// settings. Each can hold all versions that the alternative could.
///
/// The controller's clock has dated the creation and each read, and can have been wrong. The order of the reads and
/// `change_times`, which have the shards' clocks, take precedence.
pub fn resolve_buckets(
    records: &[BucketRecord],
    change_times: &ChangeTimes,
    as_of: Timestamp,
) -> BTreeMap<BucketId, RestoredBucket> {
    let mut buckets = BTreeMap::new();
    for BucketRecord { name, info, settings, changed_after, observed_at } in records {
        let bucket = buckets.entry(info.layout.bucket_id).or_insert_with(|| RestoredBucket {
            name: name.clone(),
            info: info.clone(),
            settings: settings.clone().unwrap_or_default(),
            is_restored: false,
            is_newer: *changed_after > as_of
                || (*observed_at > as_of && (info.created_at > as_of || *changed_after == as_of)),
            is_revived: false,
            deleted_at: None,
        });
        if *changed_after < as_of {
            settings.iter().for_each(|settings| bucket.settings.clone_from(settings));
            bucket.settings.versioning |= info.is_versioned;
        }
        if settings.is_none() {
            bucket.deleted_at.get_or_insert((*observed_at).max(Timestamp(changed_after.0 + 1)));
        }
    }
    // The names of the buckets that were still written after `as_of`.
    let mut used_names = std::collections::BTreeSet::new();
    for (bucket_id, bucket) in &mut buckets {
        let times = change_times.get(bucket_id);
        bucket.is_newer &= times.is_none_or(|&(first_time, _)| first_time > as_of);
        bucket.is_newer |= used_names.contains(&bucket.name);
        if let Some(&(_, last_time)) = times.filter(|&&(_, last_time)| last_time > as_of) {
            bucket.deleted_at = bucket.deleted_at.map(|time| time.max(last_time));
            used_names.insert(bucket.name.clone());
        }
    }
    let mut names = std::collections::BTreeSet::new();
    for bucket in buckets.values_mut().rev().filter(|bucket| !bucket.is_newer) {
        bucket.is_restored =
            names.insert(bucket.name.clone()) && bucket.deleted_at.is_none_or(|time| time > as_of);
    }
    buckets
}
