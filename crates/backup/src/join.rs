//! Joins scanned versions, which arrive by key, with the changes of the same keys, which are held in memory.

use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zonemeta_protocol::{
    BucketId, ChangeType, Error, PackedRecord, Position, PositionRange, Timestamp, split_relocated_bytes,
};

use crate::{AFTER_GAP, KeyHistory, RestoredBucket, ScannedVersion, StoredChange};

const DIVISION_FACTOR: u64 = 4;
/// Differs from the seed that selects a key's stripe.
const PART_SEED: u64 = 1;

/// The keys of one pass.
#[derive(Clone)]
pub struct KeySelection<'a> {
    /// For each bucket: itself, and the first selected one of its name.
    buckets: Rc<HashMap<BucketId, [&'a RestoredBucket; 2]>>,
    prefix: &'a str,
    /// The remainder of a key's hash, and the divisor.
    part_index: u64,
    part_count: u64,
}

/// The first selected bucket of its name, the key, and its history.
pub type JoinedKey<'a> = (&'a RestoredBucket, String, KeyHistory);

pub struct KeyJoin<'a> {
    selection: KeySelection<'a>,
    range: PositionRange,
    as_of: Timestamp,
    /// Whether to omit the keys without a change after `as_of`.
    omits_unchanged: bool,
    changes: BTreeMap<(BucketId, String), Vec<StoredChange>>,
    size_bytes: usize,
    has_later_change: bool,
    /// The key of the latest scanned version, and its records so far.
    scanned: Option<(Position, &'a RestoredBucket, String, Vec<Bytes>)>,
}

impl<'a> KeySelection<'a> {
    /// `buckets` are in the order of their IDs.
    pub fn new(buckets: impl IntoIterator<Item = &'a RestoredBucket>, prefix: &'a str) -> KeySelection<'a> {
        let mut first_buckets = HashMap::new();
        let buckets = buckets.into_iter().map(|bucket| {
            (bucket.info.layout.bucket_id, [bucket, *first_buckets.entry(&bucket.name).or_insert(bucket)])
        });
        KeySelection { buckets: Rc::new(buckets.collect()), prefix, part_index: 0, part_count: 1 }
    }

    /// Returns one of `count` disjoint parts.
    pub fn select_part(&self, index: usize, count: usize) -> KeySelection<'a> {
        let (part_index, part_count) =
            (self.part_index + self.part_count * index as u64, self.part_count * count as u64);
        KeySelection { part_index, part_count, ..self.clone() }
    }

    pub fn divide_keys(&self) -> impl Iterator<Item = KeySelection<'a>> {
        (0..DIVISION_FACTOR as usize).map(|index| self.select_part(index, DIVISION_FACTOR as usize))
    }

    fn find_buckets(&self, bucket_id: BucketId, key: &str) -> Option<[&'a RestoredBucket; 2]> {
        let is_selected = key.starts_with(self.prefix)
            && xxh3_64_with_seed(key.as_bytes(), PART_SEED) % self.part_count == self.part_index;
        self.buckets.get(&bucket_id).copied().filter(|_| is_selected)
    }
}

impl<'a> KeyJoin<'a> {
    pub fn new(
        selection: KeySelection<'a>,
        range: PositionRange,
        as_of: Timestamp,
        omits_unchanged: bool,
    ) -> KeyJoin<'a> {
        KeyJoin {
            selection,
            range,
            as_of,
            omits_unchanged,
            changes: BTreeMap::new(),
            size_bytes: 0,
            has_later_change: false,
            scanned: None,
        }
    }

    /// Call with all changes, in commit order for each key of a bucket, before the first version.
    pub fn add_changes(&mut self, changes: Vec<StoredChange>) {
        for mut change in changes {
            let Some([bucket, first]) = self.selection.find_buckets(change.bucket_id, &change.key) else {
                continue;
            };
            if !bucket.is_revived && self.range.contains(&bucket.info.layout.locate_key(&change.key)) {
                // The shard's clock can be behind the one that dated the bucket.
                if bucket.is_newer {
                    change.committed_at = change.committed_at.max(Timestamp(self.as_of.0 + 1));
                }
                self.has_later_change |= change.committed_at > self.as_of;
                self.size_bytes += 2 * size_of_val(&change) + change.key.len() + change.record.len();
                let key = (first.info.layout.bucket_id, std::mem::take(&mut change.key));
                self.changes.entry(key).or_insert_with(|| Vec::with_capacity(1)).push(change);
            }
        }
    }

    /// Takes a version from the scan or the changes of a generation after a gap, whose locations can be later than the restored
    /// ones. Call after [`KeyJoin::add_changes`], in the order of generations.
    pub fn add_later_revision(&mut self, bucket_id: BucketId, key: String, record: Bytes) {
        let packed = split_relocated_bytes(&record).and_then(|(_, packed)| PackedRecord::parse_bytes(packed));
        if packed.is_ok_and(|packed| packed.stamp.revision > packed.stamp.version) {
            let change_type = ChangeType::Relocate;
            let change = StoredChange {
                bucket_id,
                key,
                committed_at: AFTER_GAP,
                change_type,
                removed_version: None,
                record,
            };
            self.add_changes(vec![change]);
        }
    }

    /// Makes the key of `version`, which the cluster has now, a result. Call before the first version of the backup.
    pub fn add_current_version(&mut self, version: &ScannedVersion) -> Result<(), Error> {
        let (bucket_id, key) = version.decode_key()?;
        if let Some([_, first]) = self.selection.find_buckets(bucket_id, &key) {
            self.size_bytes += 2 * size_of::<((BucketId, String), Vec<StoredChange>)>() + key.len();
            self.changes.entry((first.info.layout.bucket_id, key)).or_default();
        }
        Ok(())
    }

    /// The changes of a single key cannot be divided, so they never exceed the limit.
    pub fn exceeds_size(&self, max_bytes: usize) -> bool {
        self.size_bytes > max_bytes && self.changes.len() > 1
    }

    /// Whether any key can result.
    pub fn needs_scan(&self) -> bool {
        self.has_later_change || !(self.omits_unchanged || self.selection.buckets.is_empty())
    }

    /// Returns the bucket and the key of `version` if that key is selected and has no change. `version` is then restored as it
    /// is, and the caller need not add it. Call after all changes were added.
    pub fn find_unchanged_key(
        &self,
        version: &ScannedVersion,
    ) -> Result<Option<(&'a RestoredBucket, String)>, Error> {
        let (bucket_id, key) = version.decode_key()?;
        let Some([bucket, first]) = self.selection.find_buckets(bucket_id, &key) else { return Ok(None) };
        let key = (first.info.layout.bucket_id, key);
        Ok((!bucket.is_newer && !self.changes.contains_key(&key)).then_some((first, key.1)))
    }

    /// Call in the order of the scan. Returns the previous key once `version` has another.
    pub fn add_version(&mut self, version: ScannedVersion) -> Result<Option<JoinedKey<'a>>, Error> {
        if let Some((_, _, _, records)) =
            self.scanned.as_mut().filter(|(position, ..)| *position == version.position)
        {
            records.push(version.record);
            return Ok(None);
        }
        let (bucket_id, key) = version.decode_key()?;
        let buckets = self
            .selection
            .find_buckets(bucket_id, &key)
            .filter(|[bucket, _]| !(bucket.is_newer || bucket.is_revived));
        let finished = self.finish_scanned_key();
        self.scanned = buckets.map(|[_, first]| (version.position, first, key, vec![version.record]));
        finished.transpose()
    }

    fn finish_scanned_key(&mut self) -> Option<Result<JoinedKey<'a>, Error>> {
        let (_, bucket, key, records) = self.scanned.take()?;
        let key = (bucket.info.layout.bucket_id, key);
        let changes = self.changes.remove(&key).unwrap_or_default();
        self.replay_key(key, &records, changes)
    }

    /// Returns the last scanned key, and the keys that the scan lacks.
    pub fn into_remaining_keys(mut self) -> impl Iterator<Item = Result<JoinedKey<'a>, Error>> {
        let (last_key, changes) = (self.finish_scanned_key(), std::mem::take(&mut self.changes));
        last_key
            .into_iter()
            .chain(changes.into_iter().filter_map(move |(key, changes)| self.replay_key(key, &[], changes)))
    }

    fn replay_key(
        &self,
        (bucket_id, key): (BucketId, String),
        scanned: &[Bytes],
        mut changes: Vec<StoredChange>,
    ) -> Option<Result<JoinedKey<'a>, Error>> {
        // The sort is stable.
        changes.sort_by_key(|change| change.bucket_id);
        let (earlier, later) =
            changes.split_at(changes.partition_point(|change| change.committed_at <= self.as_of));
        let bucket = self.selection.buckets[&bucket_id][0];
        (!self.omits_unchanged || !later.is_empty())
            .then(|| Ok((bucket, key, KeyHistory::replay_changes(scanned, earlier, later)?)))
    }
}
