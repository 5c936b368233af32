//! Random writes, exports, imports and collections, compared with a model that remembers the whole history.
//!
//! The model does not predict the result of an import. It requires that the history justifies the result.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use zonemeta_protocol::*;

use crate::bucket::*;
use crate::common::*;
use crate::retention::delete_long_keys;

const KEYS: [&str; 3] = ["a", "b", "c"];
const BLOB_BYTES: u64 = 4;

/// Pairs of a volume ID and an offset.
type ByteSet = BTreeSet<(u64, u64)>;

fn list_bytes<'a>(locations: impl IntoIterator<Item = &'a Location>) -> ByteSet {
    let bytes = locations.into_iter().flat_map(|&Location { volume_id, offset, length, .. }| {
        (offset.unwrap()..offset.unwrap() + length.unwrap()).map(move |byte| (volume_id, byte))
    });
    bytes.collect()
}

struct StoredVersion {
    export: ImportedVersion,
    /// The revision in the request, if an import wrote it.
    source_revision: Option<u64>,
    is_relocated: bool,
}

#[derive(Default)]
struct KeyHistory {
    versions: BTreeMap<u64, StoredVersion>,
    /// The versions that a delete has named.
    deleted_versions: BTreeSet<u64>,
    /// The version and the time of the last delete in an unversioned bucket.
    last_delete: Option<(u64, Timestamp)>,
    /// The bytes that any version has stopped referencing.
    released: ByteSet,
    /// The bytes that a later revision of a version has dropped.
    relocated: ByteSet,
}

impl KeyHistory {
    fn may_undo_relocation(&self, locations: &[Location]) -> bool {
        let current =
            self.versions.values().rev().take(1).flat_map(|stored| &stored.export.record.content.locations);
        !(&list_bytes(locations) - &list_bytes(current)).is_disjoint(&self.relocated)
    }

    fn remove_version(&mut self, version: u64, retained: &[Location]) -> bool {
        let Some(removed) = self.versions.remove(&version) else { return false };
        self.released.extend(&list_bytes(&removed.export.record.content.locations) - &list_bytes(retained));
        true
    }
}

struct Cluster {
    bucket: Bucket,
    keys: BTreeMap<&'static str, KeyHistory>,
    committed: ByteSet,
    /// The bytes that the collector has deleted.
    collected: ByteSet,
    pending_acknowledgements: Vec<ShardRequest>,
    may_discard_tombstones: bool,
}

impl Cluster {
    fn new(is_versioned: bool, version_floor: u64) -> Cluster {
        Cluster {
            bucket: Bucket::new(is_versioned, version_floor),
            keys: KEYS.map(|key| (key, KeyHistory::default())).into(),
            committed: ByteSet::new(),
            collected: ByteSet::new(),
            pending_acknowledgements: Vec::new(),
            may_discard_tombstones: false,
        }
    }

    fn get_time(&self) -> Timestamp {
        Timestamp(self.bucket.shard.now.wall_ms)
    }

    fn list_referenced_bytes(&self) -> ByteSet {
        let versions = self.keys.values().flat_map(|history| history.versions.values());
        list_bytes(versions.flat_map(|stored| &stored.export.record.content.locations))
    }

    fn insert_version(&mut self, key: &str, stored: StoredVersion) {
        let (history, record) = (self.keys.get_mut(key).unwrap(), &stored.export.record);
        if let Some(revised) = history.versions.get(&record.version) {
            let old_bytes = list_bytes(&revised.export.record.content.locations);
            history.relocated.extend(&old_bytes - &list_bytes(&record.content.locations));
        }
        let replaced = history.versions.keys().next().filter(|_| !self.bucket.is_versioned);
        history.remove_version(*replaced.unwrap_or(&record.version), &record.content.locations);
        self.committed.extend(list_bytes(&record.content.locations));
        if self.bucket.is_versioned || !stored.export.is_delete_marker {
            history.versions.insert(record.version, stored);
        } else {
            history.last_delete = Some((record.version, record.modified_at));
        }
    }

    /// Returns no location, a new blob, or part of a location that `key` references, or both.
    fn draw_locations(&self, random: &mut SmallRng, key: &str) -> Vec<Location> {
        let new_blob = Location {
            offset: Some(0),
            length: Some(BLOB_BYTES),
            ..build_location(random.random_range(0..1 << 50))
        };
        let referenced =
            self.keys[key].versions.values().flat_map(|stored| &stored.export.record.content.locations);
        let retained = referenced.choose(random).filter(|_| random.random_bool(0.4)).map(|location| {
            Location { length: Some(random.random_range(1..=location.length.unwrap())), ..location.clone() }
        });
        retained.into_iter().chain(random.random_bool(0.6).then_some(new_blob)).collect()
    }

    fn delete_version(&mut self, key: &str, version: u64) {
        let delete = (self.bucket.delete_key(key, Some(version)), self.get_time());
        let history = self.keys.get_mut(key).unwrap();
        history.deleted_versions.insert(version);
        if history.remove_version(version, &[]) && !self.bucket.is_versioned {
            history.last_delete = Some(delete);
        }
    }

    fn write_key(&mut self, random: &mut SmallRng, key: &str) {
        let (locations, existing) =
            (self.draw_locations(random, key), self.keys[key].versions.values().choose(random));
        match (random.random_range(0..10), existing) {
            (0, _) => self.delete_version(key, random.random_range(1..50)),
            (1..3, Some(stored)) => self.delete_version(key, stored.export.record.version),
            (3..6, Some(stored)) if !stored.export.is_delete_marker => {
                let mut export = stored.export.clone();
                export.record.revision = self.bucket.relocate_record(key, &export.record, locations.clone());
                export.record.content.locations = locations;
                self.insert_version(key, StoredVersion { export, is_relocated: true, ..*stored });
            }
            (choice, _) => {
                let (is_delete_marker, mut content) = (choice >= 8, ObjectContent::default());
                content.locations.extend(locations.into_iter().filter(|_| !is_delete_marker));
                let mutation =
                    if is_delete_marker { Mutation::Delete } else { Mutation::Put(content.clone()) };
                let answer = self.bucket.write_key(key, mutation);
                if answer == build_answer(WriteOutcome::PreconditionFailed)
                    && self.keys[key].may_undo_relocation(&content.locations)
                {
                    return;
                }
                let version = get_version(answer);
                let record = Record { version, revision: version, modified_at: self.get_time(), content };
                let export = ImportedVersion {
                    record,
                    is_delete_marker,
                    restore_deleted: false,
                    ..Default::default()
                };
                self.insert_version(
                    key,
                    StoredVersion { export, source_revision: None, is_relocated: false },
                );
            }
        }
    }

    /// Whether the key has this revision of `import` or a write that takes precedence over it.
    fn is_superseded(&self, key: &str, import: &ImportedVersion) -> bool {
        let (history, record) = (&self.keys[key], &import.record);
        match (history.versions.get(&record.version), history.versions.last_key_value()) {
            (Some(stored), _) => {
                stored.is_relocated
                    || stored.export.is_delete_marker
                    || stored.source_revision.unwrap_or(record.version) >= record.revision
                    || stored.export.record.modified_at != record.modified_at
            }
            (None, Some((&version, _))) if version > record.version => !self.bucket.is_versioned,
            (None, Some((_, latest))) => {
                latest.source_revision.is_none() && latest.export.record.modified_at >= record.modified_at
            }
            (None, None) => history.last_delete.is_some_and(|(version, time)| {
                !import.restore_deleted && (version >= record.version || time >= record.modified_at)
            }),
        }
    }

    fn import_version(&mut self, key: &str, export: &ImportedVersion, may_restore: bool) -> ImportResult {
        let (record, bytes) = (&export.record, list_bytes(&export.record.content.locations));
        let restore_deleted = may_restore && bytes.is_disjoint(&self.collected);
        let import = ImportedVersion { restore_deleted, ..export.clone() };
        let (result, history) = (self.bucket.import_version(key, &import), &self.keys[key]);
        let is_deleted = !restore_deleted
            && (history.deleted_versions.contains(&record.version)
                || record.version <= self.bucket.max_deleted_version);
        match result {
            ImportResult::Skipped => assert!(self.is_superseded(key, &import), "skipped {import:?}"),
            ImportResult::Refused => assert!(
                !restore_deleted
                    && (is_deleted || self.may_discard_tombstones || !bytes.is_disjoint(&history.released)),
                "refused {import:?}"
            ),
            ImportResult::Imported => {
                assert!(!is_deleted && !self.is_superseded(key, &import), "{import:?} undid a newer write");
                let revision = self.bucket.get_outcome_revision(key, self.bucket.last_uuid);
                let revisions = || history.versions.values().map(|stored| stored.export.record.revision);
                assert!(revision == record.revision || revisions().any(|other| other + 1 == revision));
                assert!(self.bucket.is_versioned || revisions().all(|other| other < revision));
                let export =
                    ImportedVersion { record: Record { revision, ..record.clone() }, ..export.clone() };
                self.insert_version(
                    key,
                    StoredVersion { export, source_revision: Some(record.revision), is_relocated: false },
                );
            }
        }
        result
    }

    fn delete_listed_bytes(&mut self) {
        for (locations, acknowledgement) in self.bucket.list_garbage() {
            self.collected.extend(list_bytes(&locations));
            self.pending_acknowledgements.push(acknowledgement);
        }
    }

    fn recreate_bucket(&mut self) {
        for key in KEYS {
            while let Some(&version) = self.keys[key].versions.keys().next() {
                self.delete_version(key, version);
            }
            // A delete does not apply to a version that only the next bucket can hold.
            let history = self.keys.get_mut(key).unwrap();
            (history.last_delete, history.deleted_versions) = Default::default();
        }
        self.bucket.recreate_bucket();
    }

    fn check_contents(&mut self) {
        for (key, history) in &self.keys {
            let expected: Vec<_> =
                history.versions.values().rev().map(|stored| stored.export.clone()).collect();
            assert_eq!(self.bucket.export_key(key), expected);
        }
        assert!(
            self.list_referenced_bytes().is_disjoint(&self.collected),
            "a record references collected bytes"
        );
    }
}

/// Returns the result of each import. The exports come from another cluster, or from the target itself.
fn run_history(seed: u64) -> Vec<ImportResult> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let (is_versioned, is_own_export) = (random.random_bool(0.5), random.random_bool(0.3));
    let version_floor = *[0, 20, RESTORED_FLOOR].choose(random).unwrap();
    let (mut source, mut target) = (Cluster::new(is_versioned, 0), Cluster::new(is_versioned, version_floor));
    let (mut exports, mut results) = (Vec::new(), Vec::new());
    for _ in 0..300 {
        let (key, step_ms) = (*KEYS.choose(random).unwrap(), *[1, 1000, 400_000].choose(random).unwrap());
        target.bucket.shard.advance_time(step_ms);
        source.bucket.shard.advance_time(target.get_time().0 - source.get_time().0);
        match random.random_range(0..400) {
            0..80 => source.write_key(random, key),
            80..140 => target.write_key(random, key),
            140..200 => {
                let exporter = if is_own_export { &mut target } else { &mut source };
                exports.extend(exporter.bucket.export_key(key).into_iter().rev().map(|export| (key, export)));
            }
            200..340 => {
                let recent_count = *[1, 4, 20, usize::MAX].choose(random).unwrap();
                if let Some((key, export)) = exports.iter().rev().take(recent_count).choose(random) {
                    results.push(target.import_version(key, export, random.random_bool(0.2)));
                }
            }
            340..360 => target.delete_listed_bytes(),
            360..380 => {
                for acknowledgement in std::mem::take(&mut target.pending_acknowledgements) {
                    target.bucket.shard.execute_request(acknowledgement).unwrap();
                }
            }
            380..390 => target.bucket.expire_outcomes(),
            390..398 => target.bucket.shard.change_leader(),
            398 => target.recreate_bucket(),
            _ if !is_versioned && random.random_bool(0.2) => {
                delete_long_keys(&mut target.bucket, 0..300);
                target.may_discard_tombstones = true;
            }
            _ => {}
        }
        target.check_contents();
    }
    target.delete_listed_bytes();
    target.check_contents();
    assert_eq!(&target.committed - &target.collected, target.list_referenced_bytes(), "bytes have leaked");
    results
}

#[test]
fn justify_every_import_by_the_history_and_reference_no_collected_byte() {
    let mut result_counts = BTreeMap::new();
    for seed in 0..500 {
        let results =
            std::panic::catch_unwind(|| run_history(seed)).unwrap_or_else(|_| panic!("seed={seed}"));
        results.into_iter().for_each(|result| *result_counts.entry(result).or_insert(0) += 1);
    }
    assert_eq!(result_counts.values().filter(|&&count| count > 2000).count(), 3, "{result_counts:?}");
}
