//! Draws the operations on the model's buckets.

use zonemeta_checker::get_request_id;
use zonemeta_protocol::codec::Tagged;
use zonemeta_protocol::{
    BucketUpdate, Condition, HexBytes, ImportedVersion, ListGarbage, ListObjects, ListParts, ListUploads,
    ListVersions, Location, MetadataUpdate, Mutation, ObjectContent, Operation, Part, Record, Relocation,
    RequestId, Timestamp, UploadCompletion, WriteTarget, build_uuid,
};

use super::{EXPIRING_BUCKET, KEYS, KnownKey, ModelBucket, ModelWorkload, RECREATED_BUCKET};
use crate::random::Random;
use crate::time::ORIGIN_WALL_MS;

/// Returns one of the last three items, most often the last.
fn choose_recent<T: Clone + Default>(random: &mut Random, items: &[T]) -> T {
    items.iter().rev().take(random.choose_item(&[1, 1, 1, 2, 3])).next_back().cloned().unwrap_or_default()
}

impl ModelWorkload {
    pub fn generate_operation(&mut self, random: &mut Random, wall_ms: u64) -> Operation {
        if let Some(write) = self.choose_repeated_write(random) {
            let request_id = get_request_id(&write).expect("every write has a request ID").clone();
            return if random.draw_bool(0.5) { write } else { Operation::GetOutcome { request_id } };
        }
        let bucket_index = random.draw_index(self.buckets.len());
        let bucket = &mut self.buckets[bucket_index];
        if let Some(operation) = self.holds.generate_operation(random, bucket.name) {
            return operation;
        }
        let is_recreated = bucket.name == RECREATED_BUCKET;
        let key = random.choose_item(&KEYS[..if is_recreated { 1 } else { KEYS.len() }]);
        let key = &if bucket.name == EXPIRING_BUCKET {
            super::lifecycle::generate_key(random)
        } else {
            key.to_owned()
        }[..];
        let is_updated = bucket.first_update_index.is_some_and(|index| bucket.history.calls.len() >= index);
        match random.draw_index(100) {
            0..50 if !bucket.is_created => return bucket.build_creation(random),
            0..8 if is_recreated => return Operation::DeleteBucket { bucket: bucket.name.into() },
            0..2 if is_updated => {
                let update = BucketUpdate { versioning: Some(random.draw_bool(0.8)), ..Default::default() };
                return Operation::UpdateBucket { bucket: bucket.name.into(), update };
            }
            2..8 if is_updated => return Operation::GetBucket { bucket: bucket.name.into() },
            50..70 => return bucket.generate_read(random, key),
            70..82 => return bucket.generate_collection(random),
            _ => {}
        }
        let known = bucket.keys.entry(key.into()).or_default();
        let mut writer = Writer { random, known, location_count: &mut self.location_count };
        let (condition, mutation) = writer.generate_write(bucket.history.is_versioned, is_recreated);
        let write = build_write(
            random,
            wall_ms,
            WriteTarget { condition, ..WriteTarget::new(bucket.name, key) },
            mutation,
        );
        self.writes.push(write.clone());
        write
    }

    /// Unknown outcomes are resolved soon, because they can expire.
    fn choose_repeated_write(&mut self, random: &mut Random) -> Option<Operation> {
        if !self.unresolved_writes.is_empty() && random.draw_bool(0.5) {
            self.unresolved_writes.rotate_left(1);
            return self.unresolved_writes.back().cloned();
        }
        let candidates = &self.writes[self.writes.len().saturating_sub(random.choose_item(&[8, 1000]))..];
        (!candidates.is_empty() && random.draw_bool(0.1)).then(|| random.choose_item(candidates))
    }
}

pub(super) fn build_write(
    random: &mut Random,
    wall_ms: u64,
    target: WriteTarget,
    mutation: Mutation,
) -> Operation {
    let uuid = build_uuid(wall_ms, std::array::from_fn(|_| random.draw_seed() as u8));
    let request_id = Some(RequestId { uuid, bucket: target.bucket.clone(), key: target.key.clone() });
    Operation::from_mutation(WriteTarget { request_id, ..target }, mutation)
}

impl ModelBucket {
    fn generate_read(&mut self, random: &mut Random, key: &str) -> Operation {
        let known = self.keys.entry(key.into()).or_default();
        let (bucket, key) = (self.name.to_owned(), key.to_owned());
        let (version, upload_id) =
            (choose_recent(random, &known.versions).0, choose_recent(random, &known.uploads).0);
        let listing = ListObjects {
            bucket: bucket.clone(),
            start_after: random.choose_item(&["", &key]).into(),
            max_keys: random.choose_item(&[None, Some(2)]),
            ..ListObjects::default()
        };
        match random.draw_index(6) {
            0..2 if random.draw_bool(0.3) => Operation::GetRecordOrMarker {
                bucket,
                key,
                version: random.draw_bool(0.5).then_some(version),
            },
            0 => Operation::GetObject { bucket, key },
            1 => Operation::GetVersion { bucket, key, version },
            2 => Operation::ListUploads(Box::new(ListUploads { listing, start_after_upload_id: None })),
            3 => {
                let (start_after_part_number, max_parts) = random.choose_item(&[(0, None), (1, Some(1))]);
                Operation::ListParts(ListParts { bucket, key, upload_id, start_after_part_number, max_parts })
            }
            _ => {
                let (start_after_version, include_content) = (Some(version), random.draw_bool(0.5));
                Operation::ListVersions(Box::new(ListVersions {
                    listing,
                    start_after_version,
                    include_content,
                }))
            }
        }
    }

    fn generate_collection(&mut self, random: &mut Random) -> Operation {
        let bucket = self.name.to_owned();
        if !self.garbage_ids.is_empty() && random.draw_bool(0.5) {
            let mut garbage_ids = std::mem::take(&mut self.garbage_ids);
            garbage_ids.retain(|_| random.draw_bool(0.7));
            return Operation::AcknowledgeGarbage { bucket, garbage_ids };
        }
        let min_age_ms = Some(random.choose_item(&[0, 500, 3_000]));
        Operation::ListGarbage(ListGarbage { bucket, min_age_ms, ..ListGarbage::default() })
    }
}

struct Writer<'a> {
    random: &'a mut Random,
    known: &'a mut KnownKey,
    location_count: &'a mut u64,
}

impl Writer<'_> {
    /// With `prefers_empty`, most writes remove something, so that the bucket can be deleted.
    fn generate_write(&mut self, is_versioned: bool, prefers_empty: bool) -> (Condition, Mutation) {
        let (version, revision) = choose_recent(self.random, &self.known.versions);
        let (upload_id, mut parts) = choose_recent(self.random, &self.known.uploads);
        let condition = self.random.choose_item(&[
            Condition::IfAbsent,
            Condition::IfVersion(version),
            Condition::IfRevision { revision, version: None },
            Condition::IfRevision { revision, version: Some(version) },
            Condition::IfLatestVersion(self.known.versions.last().map_or(0, |(version, _)| *version)),
        ]);
        let condition = if self.random.draw_bool(0.3) { condition } else { Condition::None };
        let kind_count = if prefers_empty && self.random.draw_bool(0.7) { 5 } else { 26 };
        let mutation = match self.random.draw_index(kind_count) {
            0 => Mutation::AbortUpload { upload_id },
            1..3 if !is_versioned => Mutation::Delete,
            1..5 => Mutation::DeleteVersion { version },
            5 => Mutation::Delete,
            6..9 => {
                let version = self.random.draw_bool(0.5).then_some(version);
                Mutation::Relocate(Relocation {
                    version,
                    if_revision: revision,
                    locations: self.generate_locations(),
                })
            }
            9..11 => self.generate_import(version, is_versioned),
            11 => Mutation::CreateUpload { metadata: [("name".into(), version.to_string())].into() },
            12..17 if upload_id > 0 => {
                let ObjectContent { size, checksum, locations, .. } = self.generate_content();
                let part_number = self.random.choose_item(&[1, 2, 10_000]);
                Mutation::PutPart {
                    upload_id,
                    part: Box::new(Part { part_number, size, checksum, locations }),
                }
            }
            17..19 if !parts.is_empty() => {
                if parts.len() > 1 && self.random.draw_bool(0.5) {
                    parts.pop_first();
                }
                let (parts, checksum) = (parts.into_values().collect(), HexBytes::default());
                Mutation::CompleteUpload(Box::new(UploadCompletion { upload_id, parts, checksum }))
            }
            19..21 => {
                let [name, removed] =
                    self.random.choose_item(&[["name", "tag"], ["tag", "name"], ["tag", "absent"]]);
                let set = [(name.into(), self.random.draw_seed().to_string())].into();
                Mutation::UpdateMetadata(Tagged(MetadataUpdate { set, remove: vec![removed.into()] }))
            }
            _ => Mutation::Put(self.generate_content()),
        };
        (condition, mutation)
    }

    /// The import is older or newer than every other write, by its version and by its time.
    fn generate_import(&mut self, known_version: u64, is_versioned: bool) -> Mutation {
        let version = (known_version + self.random.choose_item(&[0, 1, 2, 100])).saturating_sub(1).max(1);
        let is_delete_marker = is_versioned && self.random.draw_bool(0.2);
        let record = Record {
            version,
            revision: version + self.random.choose_item(&[0, 7]),
            modified_at: Timestamp(self.random.choose_item(&[1, 2 * ORIGIN_WALL_MS])),
            content: if is_delete_marker { ObjectContent::default() } else { self.generate_content() },
        };
        Mutation::Import(
            ImportedVersion { record, is_delete_marker, restore_deleted: true, ..Default::default() }.into(),
        )
    }

    fn generate_content(&mut self) -> ObjectContent {
        let locations = self.generate_locations();
        let size = *self.location_count;
        ObjectContent {
            size,
            checksum: size.to_le_bytes()[..2].into(),
            locations,
            ..ObjectContent::default()
        }
    }

    /// Some locations are live or garbage already.
    fn generate_locations(&mut self) -> Vec<Location> {
        let old_locations = &self.known.locations[self.known.locations.len().saturating_sub(6)..];
        let is_reused = !old_locations.is_empty() && self.random.draw_bool(0.3);
        let mut locations = Vec::from_iter(is_reused.then(|| self.random.choose_item(old_locations)));
        for _ in 0..self.random.choose_item(&[0, 1, 1, 1, 2]) {
            *self.location_count += 1;
            let location = Location { volume_id: *self.location_count, ..Location::default() };
            self.known.locations.push(location.clone());
            locations.push(location);
        }
        locations
    }
}
