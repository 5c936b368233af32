//! One history for each rule of an import.

use zonemeta_protocol::limits::MAX_IMPORTED_COUNTER;
use zonemeta_protocol::*;

use crate::bucket::ImportResult::{Imported, Refused, Skipped};
use crate::bucket::*;
use crate::common::*;

const KEY: &str = "key";

#[test]
fn refuse_collected_bytes_that_a_later_put_had_retained() {
    let mut bucket = Bucket::new(false, 0);
    let exported = bucket.put_volumes(KEY, &[1]);
    bucket.expire_outcomes();
    bucket.put_volumes(KEY, &[1]);
    bucket.delete_key(KEY, None);
    assert_eq!(bucket.collect_garbage(), build_locations(&[1]));
    bucket.expire_outcomes();
    assert_eq!(bucket.import_version(KEY, &exported), Refused);
}

#[test]
fn refuse_any_version_with_collected_bytes_and_no_other() {
    for location_count in [1, 1000] {
        let (mut bucket, volume_ids) = (Bucket::new(true, 0), Vec::from_iter(1..=location_count));
        assert_eq!(bucket.import_version(KEY, &build_import(10, 10, 5000, &volume_ids)), Imported);
        bucket.delete_key(KEY, Some(10));
        bucket.collect_garbage();
        bucket.expire_outcomes();
        assert_eq!(bucket.import_version(KEY, &build_import(20, 20, 6000, &[1])), Refused);
        assert_eq!(bucket.import_version(KEY, &build_import(5, 5, 4000, &[1])), Refused);
        assert_eq!(bucket.import_version("other", &build_import(9, 9, 5000, &[0])), Imported);
    }
}

fn import_collected_bytes_into_recreated_bucket(version_floor: u64) {
    let mut bucket = Bucket::new(false, version_floor);
    let [older, newer] =
        [10, 20].map(|counter| build_import(version_floor + counter, version_floor + counter, counter, &[1]));
    assert_eq!(bucket.import_version(KEY, &older), Imported);
    bucket.delete_key(KEY, None);
    bucket.collect_garbage();
    bucket.shard.change_leader();
    bucket.recreate_bucket();
    assert_eq!(bucket.import_version(KEY, &newer), Refused, "collected bytes were imported");
}

#[test]
fn refuse_a_later_version_with_bytes_that_a_deleted_bucket_had_imported() {
    import_collected_bytes_into_recreated_bucket(0);
}

/// The source has a floor of 2^45 or more, and the deleted bucket was created with no higher one.
#[test]
fn refuse_collected_bytes_of_a_deleted_bucket_with_the_floor_of_its_source() {
    import_collected_bytes_into_recreated_bucket(RESTORED_FLOOR);
}

#[test]
fn refuse_collected_bytes_of_a_deleted_bucket_from_a_cluster_that_was_restored_from_it() {
    let (mut bucket, version) = (Bucket::new(false, 0), RESTORED_FLOOR + 1);
    bucket.put_volumes(KEY, &[1]);
    bucket.delete_key(KEY, None);
    bucket.collect_garbage();
    bucket.recreate_bucket();
    let request = ShardRequest::EnterEpoch { position: Position::from_slot(0), epoch: RecoveryEpoch(1) };
    bucket.shard.execute_request(request).unwrap();
    assert_eq!(bucket.import_version(KEY, &build_import(version, version, 1, &[1])), Refused);
    assert_eq!(bucket.import_version(KEY, &build_import(version, version, 1, &[])), Imported);
}

/// `recreate_bucket` chooses the base as a controller of 0.2.0 did.
#[test]
fn refuse_collected_bytes_in_a_bucket_that_the_previous_release_recreated() {
    let mut bucket = Bucket::new(false, 0).at_version_6();
    assert_eq!(bucket.restore_version(KEY, &build_import(10, 10, 10, &[1])), Imported);
    bucket.delete_key(KEY, None);
    bucket.collect_garbage();
    bucket.erase_tombstones();
    bucket.shard.change_leader();
    bucket.recreate_bucket();
    bucket.migrate_from_version_5();
    let result = bucket.import_version(KEY, &build_import(20, 20, 20, &[1]));
    assert_eq!(result, Refused, "collected bytes were imported");
}

#[test]
fn undo_no_delete_that_the_previous_release_executed() {
    let (mut bucket, import) =
        (Bucket::new(false, RESTORED_FLOOR).at_version_6(), build_import(1, 1, 1, &[]));
    assert_eq!(bucket.restore_version("key", &import), Imported);
    bucket.delete_key("key", None);
    bucket.erase_tombstones();
    bucket.migrate_from_version_5();
    bucket.expire_outcomes();
    assert_ne!(bucket.import_version("key", &import), Imported, "the import undid the delete");
    assert_eq!(bucket.restore_version("key", &import), Imported);
}

#[test]
fn import_into_a_bucket_that_was_created_after_the_upgrade() {
    let (mut bucket, import) = (Bucket::new(false, RESTORED_FLOOR), build_import(1, 1, 1, &[1]));
    bucket.migrate_from_version_5();
    let upgraded_at_s = (bucket.shard.now.wall_ms / 1000) as u32;
    bucket.shard.advance_time(RETENTION_MS);
    bucket.shard.change_leader();
    for (delay_s, expected) in [(299, Refused), (300, Imported)] {
        bucket.created_at_s = upgraded_at_s + delay_s;
        assert_eq!(bucket.import_version(KEY, &import), expected);
    }
}

#[test]
fn keep_a_removed_marker_removed() {
    let mut bucket = Bucket::new(true, RESTORED_FLOOR);
    let marker = ImportedVersion { is_delete_marker: true, ..build_import(2, 2, 1, &[]) };
    assert_eq!(bucket.import_version(KEY, &marker), Imported);
    bucket.delete_key(KEY, Some(2));
    for _ in 0..2 {
        assert_eq!(bucket.import_version(KEY, &marker), Refused);
        bucket.expire_outcomes();
    }
    bucket.recreate_bucket();
    assert_eq!(bucket.import_version(KEY, &marker), Refused);
    assert_eq!(bucket.restore_version(KEY, &marker), Imported);
}

#[test]
fn keep_a_key_deleted_after_the_outcomes_expire() {
    for volume_ids in [&[][..], &[1]] {
        let mut bucket = Bucket::new(false, RESTORED_FLOOR);
        bucket.delete_key(KEY, None);
        bucket.expire_outcomes();
        assert_eq!(bucket.import_version(KEY, &build_import(3, 3, 1, volume_ids)), Skipped);
        assert_eq!(bucket.import_version("other", &build_import(3, 3, 1, volume_ids)), Imported);
    }
}

#[test]
fn skip_a_record_that_is_older_than_a_delete_by_version() {
    let mut bucket = Bucket::new(false, 1000);
    let version = bucket.put_volumes(KEY, &[2]).record.version;
    bucket.expire_outcomes();
    bucket.delete_key(KEY, Some(version));
    assert_eq!(bucket.import_version(KEY, &build_import(7, 7, 1, &[1])), Skipped);
}

#[test]
fn import_a_record_after_a_delete_of_another_absent_version() {
    let mut bucket = Bucket::new(false, RESTORED_FLOOR);
    bucket.delete_key(KEY, Some(5));
    assert_eq!(bucket.import_version(KEY, &build_import(5, 5, 1, &[1])), Refused);
    assert_eq!(bucket.import_version(KEY, &build_import(7, 7, 2, &[2])), Imported);
}

#[test]
fn refuse_a_record_that_is_older_than_a_delete_without_a_tombstone() {
    for is_version_named in [false, true] {
        let mut bucket = Bucket::new(false, 1000);
        let version = bucket.put_volumes(KEY, &[2]).record.version;
        bucket.expire_outcomes();
        bucket.delete_key(KEY, is_version_named.then_some(version));
        bucket.erase_tombstones();
        assert_eq!(bucket.import_version(KEY, &build_import(7, 7, 1, &[1])), Refused);
    }
}

#[test]
fn restore_a_recently_deleted_record_on_request() {
    let mut bucket = Bucket::new(false, 0);
    let exported = bucket.put_volumes(KEY, &[1]);
    bucket.delete_key(KEY, None);
    assert_eq!(bucket.import_version(KEY, &exported), Skipped);
    assert_eq!(bucket.restore_version(KEY, &exported), Imported);
    assert_eq!(bucket.collect_garbage(), []);
    assert_eq!(bucket.export_key(KEY), std::slice::from_ref(&exported));
    bucket.put_volumes(KEY, &[2]);
    assert_eq!(bucket.restore_version(KEY, &exported), Skipped);
}

#[test]
fn report_a_deleted_bucket_before_checking_an_import_against_its_options() {
    let marker = ImportedVersion { is_delete_marker: true, ..build_import(1, 1, 1, &[]) };
    for (import, option) in
        [(marker, "versioning"), (build_import(1, 2 * MAX_IMPORTED_COUNTER, 1, &[]), "admin advance-epoch")]
    {
        let (mut bucket, mutation) = (Bucket::new(false, 0), Mutation::Import(import.into()));
        assert_invalid(bucket.write_key(KEY, mutation.clone()), option);
        bucket.delete_bucket();
        assert_eq!(bucket.write_key(KEY, mutation), Err(Rejection::BucketDeleted));
    }
}

#[test]
fn accept_every_version_that_the_bucket_has_assigned() {
    let mut bucket = Bucket::new(false, 0);
    assert_eq!(bucket.import_version(KEY, &build_import(1, MAX_IMPORTED_COUNTER, 1, &[])), Imported);
    let exported = bucket.put_volumes(KEY, &[]);
    assert_eq!(bucket.import_version(KEY, &exported), Skipped);
}

#[test]
fn raise_only_the_versions_of_the_importing_bucket_at_version_6() {
    let mut bucket = Bucket::new(false, 0).at_version_6();
    assert_eq!(bucket.import_version(KEY, &build_import(1, MAX_IMPORTED_COUNTER, 1, &[])), Imported);
    assert_eq!(bucket.shard.put_object("key of another bucket", &[]).1, 1);
    bucket.shard.become_child(bucket.get_layout().locate_key(KEY));
    let version = bucket.delete_key(KEY, None);
    bucket.delete_bucket();
    assert!(MAX_IMPORTED_COUNTER < version && version <= bucket.max_deleted_version, "version is {version}");
}

#[test]
fn report_the_imported_revision_as_the_outcome() {
    for is_versioned in [false, true] {
        let (mut bucket, import) = (Bucket::new(is_versioned, 0), build_import(5, 9, 1, &[1]));
        assert_eq!(bucket.import_version(KEY, &import), Imported);
        let uuid = bucket.last_uuid;
        assert_eq!(bucket.get_outcome_revision(KEY, uuid), 9);
        bucket.relocate_record(KEY, &import.record, build_locations(&[2]));
        assert_eq!(bucket.get_outcome_revision(KEY, uuid), 9);
        bucket.put_volumes(KEY, &[3]);
        assert_eq!(bucket.get_outcome_revision(KEY, uuid), 9);
    }
}

#[test]
fn apply_a_relocation_from_a_newer_export() {
    for is_versioned in [false, true] {
        let mut bucket = Bucket::new(is_versioned, RESTORED_FLOOR);
        if is_versioned {
            bucket.put_volumes(KEY, &[9]);
        }
        let [first, second, third] = [1, 2, 3].map(|number| build_import(5, 5 + number, 1, &[number]));
        assert_eq!(bucket.import_version(KEY, &first), Imported);
        assert_eq!(bucket.import_version(KEY, &second), Imported);
        assert_eq!([&first, &second].map(|import| bucket.import_version(KEY, import)), [Skipped; 2]);
        assert_eq!(bucket.export_key(KEY).last(), Some(&second));
        assert_eq!(bucket.collect_garbage(), build_locations(&[1]));
        bucket.relocate_record(KEY, &second.record, build_locations(&[4]));
        assert_eq!(bucket.import_version(KEY, &third), Skipped);
    }
}

#[test]
fn raise_the_revision_of_an_import_above_a_local_relocation() {
    for is_versioned in [false, true] {
        let (mut bucket, import) = (Bucket::new(is_versioned, 100), build_import(5, 5, 1, &[1]));
        assert_eq!(bucket.import_version(KEY, &import), Imported);
        assert_eq!(bucket.relocate_record(KEY, &import.record, build_locations(&[2])), 101);
        for (version, source_revision, revision) in [(20, 20, 102), (20, 21, 103), (103, 103, 104)] {
            let import = build_import(version, source_revision, version, &[revision]);
            assert_eq!(bucket.import_version(KEY, &import), Imported);
            assert_eq!(bucket.export_key(KEY)[0].record, Record { revision, ..import.record });
        }
        assert_eq!(bucket.delete_key(KEY, None), 105);
    }
}

#[test]
fn release_every_byte_of_a_record_that_is_truncated_to_an_empty_location() {
    let mut bucket = Bucket::new(false, 0);
    let [whole, empty] =
        [100, 0].map(|length| [Location { offset: Some(0), length: Some(length), ..build_location(1) }]);
    for locations in [&whole, &empty, &empty] {
        get_version(bucket.write_key(KEY, build_mutation(locations)));
    }
    assert_eq!(bucket.collect_garbage(), whole);
}
