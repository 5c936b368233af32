//! The bound on the space of tombstones.

use zonemeta_protocol::*;

use crate::bucket::ImportResult::{Imported, Refused, Skipped};
use crate::bucket::*;
use crate::common::*;

/// Writes about 1 KiB of tombstones per key.
pub fn delete_long_keys(bucket: &mut Bucket, numbers: std::ops::Range<u64>) {
    for number in numbers {
        bucket.delete_key(&format!("{number:01000}"), None);
    }
}

#[test]
fn refuse_imports_once_the_tombstones_are_discarded() {
    let (mut bucket, import) = (Bucket::new(false, RESTORED_FLOOR), build_import(1, 1, 1, &[]));
    bucket.delete_key("key", None);
    for (numbers, expected_count) in [(0..150, 151), (150..300, 0)] {
        delete_long_keys(&mut bucket, numbers);
        // The sweep of the new leader starts before any request has loaded the bucket table.
        bucket.shard.change_leader();
        bucket.expire_outcomes();
        assert_eq!(bucket.shard.count_tombstones(), expected_count);
    }
    bucket.shard.become_child(bucket.get_layout().locate_key("key"));
    assert_eq!(bucket.import_version("key", &import), Refused);
    assert_eq!(bucket.restore_version("key", &import), Imported);
    bucket.delete_key("key", None);
    assert_eq!(bucket.shard.count_tombstones(), 0);
}

#[test]
fn keep_all_tombstones_while_imports_continue() {
    let (mut bucket, import) = (Bucket::new(false, RESTORED_FLOOR), build_import(1, 1, 1, &[]));
    bucket.delete_key("key", None);
    delete_long_keys(&mut bucket, 0..300);
    for number in 0..5 {
        bucket.shard.run_ticks(RETENTION_MS / 1000 - 10);
        bucket.shard.change_leader();
        assert_eq!(bucket.import_version(&format!("other-{number}"), &import), Imported);
    }
    assert_eq!(bucket.import_version("key", &import), Skipped);
    bucket.shard.run_ticks(2 * RETENTION_MS / 1000);
    assert_eq!(bucket.shard.count_tombstones(), 0);
}

#[test]
fn write_no_tombstones_beyond_the_limit_on_a_full_disk() {
    let mut bucket = Bucket::new(false, 0);
    bucket.shard.disk_fullness = DiskFullness::Full;
    delete_long_keys(&mut bucket, 0..400);
    assert!(bucket.shard.count_tombstones() <= 256);
    bucket.shard.disk_fullness = DiskFullness::Available;
    assert_eq!(bucket.import_version("key", &build_import(1, 1, 1, &[])), Refused);
}

#[test]
fn purge_the_tombstones_of_a_deleted_bucket() {
    let mut bucket = Bucket::new(false, 0);
    bucket.delete_key("key", None);
    bucket.expire_outcomes();
    assert_eq!(bucket.shard.count_tombstones(), 1);
    bucket.delete_bucket();
    bucket.shard.change_leader();
    bucket.shard.run_ticks(3);
    assert_eq!(bucket.shard.count_tombstones(), 0);
}

#[test]
fn keep_all_tombstones_while_an_import_into_other_shards_continues() {
    let (mut bucket, import) = (Bucket::new(false, RESTORED_FLOOR), build_import(1, 1, 1, &[]));
    bucket.delete_key("key", None);
    delete_long_keys(&mut bucket, 0..300);
    let (position, layout) = (Position::from_slot(0), bucket.get_layout());
    let extension =
        ShardRequest::SetBucketState { position, layout, attempt: PROBE_ATTEMPT, state: BucketState::Open };
    for _ in 0..5 {
        bucket.shard.run_ticks(RETENTION_MS / 1000 - 10);
        bucket.shard.change_leader();
        bucket.shard.execute_request(extension.clone()).unwrap();
    }
    assert_eq!(["key", "other"].map(|key| bucket.import_version(key, &import)), [Skipped, Imported]);
    bucket.shard.run_ticks(2 * RETENTION_MS / 1000);
    assert_eq!(bucket.shard.count_tombstones(), 0);
}
