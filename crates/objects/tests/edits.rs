//! Puts that race with relocations, and updates of metadata.

mod common;

use common::*;
use zonemeta_objects::rows::RECORD_FAMILY;
use zonemeta_protocol::*;

const KEY: &str = "key";

/// One key in a shard of its own.
struct TestKey {
    shard: Shard,
    is_versioned: bool,
}

impl TestKey {
    fn new(is_versioned: bool, locations: &[Location]) -> TestKey {
        let mut key = TestKey { shard: Shard::new(), is_versioned };
        assert!(key.try_put(locations));
        key
    }

    fn build_request(&mut self, condition: Condition, mutation: Mutation) -> ShardRequest {
        let request = build_write(KEY, self.shard.generate_uuid(), condition, mutation);
        set_bucket_properties(request, 0, self.is_versioned)
    }

    fn execute_write(&mut self, condition: Condition, mutation: Mutation) -> Answer {
        let request = self.build_request(condition, mutation);
        self.shard.execute_request(request)
    }

    /// Returns false after `PreconditionFailed`, which must change neither the record nor the garbage.
    fn try_write(&mut self, condition: Condition, mutation: Mutation) -> bool {
        let state = (self.shard.get_record(KEY), self.shard.list_garbage());
        match self.execute_write(condition, mutation) {
            Ok(Reply::Outcome(WriteOutcome::Committed { .. })) => return true,
            answer => assert_eq!(answer, build_answer(WriteOutcome::PreconditionFailed)),
        }
        assert!(state == (self.shard.get_record(KEY), self.shard.list_garbage()));
        false
    }

    fn try_put(&mut self, locations: &[Location]) -> bool {
        self.try_write(Condition::None, build_mutation(locations))
    }

    fn get_record(&mut self) -> Record {
        self.shard.get_record(KEY).unwrap()
    }

    fn relocate_record(&mut self, locations: &[Location]) {
        let record = self.get_record();
        self.relocate_version(&record, locations);
        assert_eq!(self.get_record().content.locations, locations);
    }

    fn relocate_version(&mut self, record: &Record, locations: &[Location]) {
        let relocation = Relocation {
            version: Some(record.version),
            if_revision: record.revision,
            locations: locations.to_vec(),
        };
        assert!(self.try_write(Condition::None, Mutation::Relocate(relocation)));
    }

    fn import_record(&mut self, record: Record) {
        let import =
            ImportedVersion { record, is_delete_marker: false, restore_deleted: true, ..Default::default() };
        assert!(self.try_write(Condition::None, Mutation::Import(import.into())));
    }

    fn get_row_bytes(&self) -> usize {
        self.shard.list_rows(RECORD_FAMILY)[0].len()
    }
}

fn build_locations(volume_ids: impl IntoIterator<Item = u64>) -> Vec<Location> {
    volume_ids.into_iter().map(build_location).collect()
}

fn build_blobs(volume_id: u64, blob_ids: std::ops::Range<u32>) -> Vec<Location> {
    blob_ids
        .map(|id| Location { blob_id: id.to_be_bytes()[..].into(), ..build_location(volume_id) })
        .collect()
}

fn build_update(name: &str, value: &str, removed_name: &str) -> Mutation {
    let update =
        MetadataUpdate { set: [(name.into(), value.into())].into(), remove: vec![removed_name.into()] };
    Mutation::UpdateMetadata(codec::Tagged(update))
}

#[test]
fn refuse_every_earlier_location_after_relocations_and_puts() {
    for is_versioned in [false, true] {
        let mut key = TestKey::new(is_versioned, &build_locations([1]));
        let condition = Condition::IfVersion(key.get_record().version);
        (2..=4).for_each(|volume_id| key.relocate_record(&build_locations([volume_id])));
        key.shard.change_leader();
        assert!(!key.try_write(condition, build_mutation(&build_locations([1]))));
        assert!(key.try_write(condition, build_mutation(&build_locations([4]))));
        // An edit, an append and an overwrite.
        for volume_ids in [vec![4], vec![4, 5], vec![6]] {
            assert!(key.try_put(&build_locations(volume_ids)));
            assert!((1..=3).all(|volume_id| !key.try_put(&build_locations([9, volume_id]))));
        }
        assert!(key.try_put(&build_blobs(1, 0..1)));
    }
}

#[test]
fn refuse_a_put_while_the_relocation_is_in_flight_and_repeat_each_outcome() {
    let mut key = TestKey::new(false, &[]);
    let [first_put, stale_put] =
        [(); 2].map(|()| key.build_request(Condition::None, build_mutation(&build_locations([1]))));
    let version = get_version(key.shard.execute_request(first_put.clone()));
    let relocation = Relocation { version: None, if_revision: version, locations: build_locations([2]) };
    let relocation = key.build_request(Condition::None, Mutation::Relocate(relocation));
    key.shard.submit_request(relocation);
    key.shard.finish_reads();
    let refusal = build_answer(WriteOutcome::PreconditionFailed);
    assert_eq!(key.shard.execute_request(stale_put.clone()), refusal);
    assert_eq!(get_version(key.shard.execute_request(first_put)), version);
    key.relocate_record(&build_locations([1]));
    assert_eq!(key.shard.execute_request(stale_put), refusal);
    assert!(key.try_put(&build_locations([1])));
}

#[test]
fn refuse_only_the_released_extent_of_a_blob() {
    let build_extent = |offset, length| Location { offset: Some(offset), length, ..build_location(1) };
    for (offset, length, is_accepted) in [
        (0, None, false),
        (199, Some(5), false),
        (100, Some(51), false),
        (0, Some(150), true),
        (200, None, true),
    ] {
        let mut key = TestKey::new(false, &[build_extent(100, Some(100))]);
        key.relocate_record(&[build_extent(100, Some(50)), build_location(2)]);
        assert_eq!(
            key.try_put(&[build_extent(offset, length)]),
            is_accepted,
            "offset={offset} length={length:?}"
        );
    }
}

#[test]
fn refuse_the_earlier_locations_of_a_noncurrent_version() {
    let mut key = TestKey::new(true, &build_locations([1, 2]));
    let first = key.get_record();
    assert!(key.try_put(&build_locations([2])));
    let second = key.get_record();
    key.relocate_version(&first, &build_locations([3]));
    assert_eq!(key.get_record(), second);
    assert!(!key.try_put(&first.content.locations));
    let third_version = get_version(key.execute_write(Condition::None, Mutation::Put(second.content)));
    for version in [third_version, second.version] {
        assert!(key.try_write(Condition::None, Mutation::DeleteVersion { version }));
    }
    assert!(!key.try_write(Condition::IfVersion(first.version), Mutation::Put(first.content)));
    assert!(key.try_write(Condition::IfVersion(first.version), build_mutation(&build_locations([3]))));
}

#[test]
fn refuse_the_earlier_locations_of_a_noncurrent_version_after_a_promotion() {
    // The second count exceeds the limit on fingerprints.
    for blob_count in [1, 10_000] {
        let mut key = TestKey::new(true, &build_blobs(1, 0..blob_count));
        key.relocate_record(&build_locations([2]));
        let first = key.get_record();
        assert!(key.try_put(&build_locations([3])));
        let condition = Condition::IfVersion(key.get_record().version);
        assert!(key.try_put(&build_blobs(4, 0..blob_count)));
        key.relocate_record(&build_locations([5]));
        key.relocate_version(&first, &build_locations([6]));
        let version = key.get_record().version;
        assert!(key.try_write(Condition::None, Mutation::DeleteVersion { version }));
        assert!(!key.try_write(condition, Mutation::Put(first.content)), "blob_count={blob_count}");

        let row_bytes = key.get_row_bytes();
        let version = get_version(key.execute_write(condition, build_mutation(&build_locations([6]))));
        assert!(key.try_write(Condition::None, Mutation::DeleteVersion { version }));
        assert_eq!(key.get_row_bytes(), row_bytes);
    }
}

#[test]
fn refuse_the_earlier_locations_of_a_version_that_was_relocated_behind_a_marker() {
    for deletion_order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut key = TestKey::new(true, &build_locations([1]));
        let first = key.get_record();
        assert!(key.try_put(&build_locations([2])));
        let condition = Condition::IfRevision { revision: key.get_record().revision, version: None };
        let markers = [(); 2].map(|()| get_version(key.execute_write(Condition::None, Mutation::Delete)));
        key.relocate_version(&first, &build_locations([3]));
        assert!(key.try_put(&build_locations([4])));
        let versions = [markers[0], markers[1], key.get_record().version];
        for index in deletion_order {
            key.execute_write(Condition::None, Mutation::DeleteVersion { version: versions[index] }).unwrap();
        }
        assert!(!key.try_write(condition, Mutation::Put(first.content)), "deletion_order={deletion_order:?}");
        assert!(key.try_write(condition, build_mutation(&build_locations([3]))));
    }
}

#[test]
fn refuse_the_earlier_locations_after_a_relocation_above_a_marker() {
    for deletion_order in [[0, 1], [1, 0]] {
        let mut key = TestKey::new(true, &build_locations([1]));
        let first = key.get_record();
        assert!(key.try_put(&build_locations([2])));
        let condition = Condition::IfRevision { revision: key.get_record().revision, version: None };
        let marker = get_version(key.execute_write(Condition::None, Mutation::Delete));
        assert!(key.try_put(&build_locations([4])));
        key.relocate_version(&first, &build_locations([3]));
        let versions = [marker, key.get_record().version];
        for index in deletion_order {
            key.execute_write(Condition::None, Mutation::DeleteVersion { version: versions[index] }).unwrap();
        }
        assert!(!key.try_write(condition, Mutation::Put(first.content)), "deletion_order={deletion_order:?}");
        assert!(key.try_write(condition, build_mutation(&build_locations([3]))));
    }
}

#[test]
fn refuse_a_completion_with_released_bytes_and_keep_its_upload() {
    let mut key = TestKey::new(false, &build_locations([1]));
    let upload_id =
        get_version(key.execute_write(Condition::None, Mutation::CreateUpload { metadata: [].into() }));
    key.relocate_record(&build_locations([2]));
    for (volume_id, is_accepted) in [(1, false), (2, true)] {
        let part =
            Box::new(Part { part_number: 1, locations: build_locations([volume_id]), ..Part::default() });
        assert!(key.try_write(Condition::None, Mutation::PutPart { upload_id, part }));
        let parts = vec![PartReference { part_number: 1, checksum: HexBytes::default() }];
        let completion = Box::new(UploadCompletion { upload_id, parts, checksum: HexBytes::default() });
        assert_eq!(key.try_write(Condition::None, Mutation::CompleteUpload(completion)), is_accepted);
    }
    assert!(!key.try_put(&build_locations([1])));
}

#[test]
fn refuse_the_locations_that_an_imported_revision_replaced() {
    let mut key = TestKey { shard: Shard::new(), is_versioned: false };
    for revision in [1, 2] {
        let content = ObjectContent { locations: build_locations([revision]), ..ObjectContent::default() };
        key.import_record(Record { version: 1, revision, modified_at: Timestamp(1), content });
    }
    assert!(!key.try_write(Condition::IfVersion(1), build_mutation(&build_locations([1]))));
    assert!(key.try_write(Condition::IfVersion(1), build_mutation(&build_locations([2]))));
}

#[test]
fn refuse_whole_volumes_and_then_all_other_bytes_beyond_the_size_limit() {
    let mut key = TestKey::new(false, &build_blobs(1, 0..10_000));
    key.relocate_record(&build_blobs(2, 0..1));
    assert!(!key.try_put(&build_blobs(1, 0..1)));
    assert!(key.get_row_bytes() < 101_000, "{}", key.get_row_bytes());

    key.relocate_record(&build_blobs(3, 0..1));
    assert!(key.get_row_bytes() < 100, "{}", key.get_row_bytes());
    assert!(!key.try_put(&build_blobs(1, 0..1)) && !key.try_put(&build_blobs(2, 0..1)));
    assert!(key.try_put(&[build_blobs(3, 0..1), build_locations(10..10_009)].concat()));

    key.relocate_record(&build_locations([4]));
    assert!(key.try_put(&build_locations([4])));
    assert!(key.get_row_bytes() < 100, "{}", key.get_row_bytes());
    assert!(!key.try_put(&build_blobs(1, 0..1)) && !key.try_put(&build_locations([5])));
    let condition = Condition::IfRevision { revision: key.get_record().revision, version: None };
    assert!(key.try_write(condition, build_mutation(&build_locations([5]))));
    assert!(key.try_put(&build_locations([6])));
}

#[test]
fn keep_the_row_format_and_refuse_new_conditions_at_version_6() {
    let mut key = TestKey::new(false, &build_locations([1]));
    key.shard.cluster_version = 6;
    let row_bytes = key.get_row_bytes();
    key.relocate_record(&build_locations([2]));
    let Record { version, revision, .. } = key.get_record();
    // The revision and the request digest.
    assert_eq!(key.get_row_bytes(), row_bytes + codec::encode(&revision).len() + 8);
    for (condition, message) in [
        (Condition::IfRevision { revision, version: None }, "if_revision requires 7"),
        (Condition::IfLatestVersion(version), "if_latest_version requires 7"),
    ] {
        assert_invalid(key.execute_write(condition, Mutation::Delete), message);
    }
    assert_invalid(
        key.execute_write(Condition::None, build_update("a", "1", "b")),
        "update_metadata requires 7",
    );
}

#[test]
fn update_only_the_metadata_and_the_revision() {
    let mut key = TestKey::new(true, &build_locations([1]));
    key.relocate_record(&build_locations([2]));
    let mut expected = key.get_record();
    let updates =
        [("a", "1", "absent"), ("b", "2", "absent"), ("c", "3", "a")].map(|(name, value, removed_name)| {
            key.build_request(Condition::None, build_update(name, value, removed_name))
        });
    for update in updates.iter().chain(&updates[..1]) {
        key.shard.submit_request(update.clone());
    }
    key.shard.run_until_idle();
    assert!(!key.try_write(
        Condition::IfRevision { revision: expected.revision, version: None },
        build_update("a", "", "b")
    ));
    expected.revision += 3;
    expected.content.metadata = [("b".into(), "2".into()), ("c".into(), "3".into())].into();
    assert_eq!(key.get_record(), expected);
    assert_eq!(key.shard.list_garbage(), build_locations([1]));
    assert!(!key.try_put(&build_locations([1])));
}

#[test]
fn record_failed_updates_and_report_them_to_lookups_as_version_6_does() {
    let mut key = TestKey::new(true, &[]);
    let value = "x".repeat(limits::MAX_METADATA_BYTES - 1);
    assert!(key.try_write(Condition::None, build_update("a", &value, "b")));
    assert_invalid(key.execute_write(Condition::None, build_update("a", "", "a")), "set and remove");
    for failure in [WriteFailure::MetadataTooLarge, WriteFailure::NoSuchKey] {
        let uuid = key.shard.generate_uuid();
        let request = set_bucket_properties(
            build_write(KEY, uuid, Condition::None, build_update("b", "", "c")),
            0,
            true,
        );
        for _ in 0..2 {
            assert_eq!(
                key.shard.execute_request(request.clone()),
                build_answer(WriteOutcome::Failed(failure))
            );
            assert!(key.try_write(Condition::None, Mutation::Delete));
        }
        assert_eq!(
            key.shard.execute_request(build_lookup(KEY, uuid)),
            build_answer(WriteOutcome::PreconditionFailed)
        );
    }
}

#[test]
fn import_a_relocation_that_follows_a_metadata_update() {
    let mut source = TestKey::new(false, &build_locations([1]));
    let mut target = TestKey { shard: Shard::new(), is_versioned: false };
    target.import_record(source.get_record());
    assert!(source.try_write(Condition::None, build_update("a", "1", "b")));
    source.relocate_record(&build_locations([2]));
    target.import_record(source.get_record());
    assert_eq!(target.get_record(), source.get_record());
}

#[test]
fn reject_an_import_with_malformed_fingerprints() {
    let mut key = TestKey::new(false, &[]);
    let import = ImportedVersion {
        record: key.get_record(),
        relocated_bytes: vec![0, 9].into(),
        ..Default::default()
    };
    assert_invalid(
        key.execute_write(Condition::None, Mutation::Import(import.into())),
        "relocated_bytes is malformed",
    );
}
