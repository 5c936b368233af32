//! Open bugs of imports. Each test asserts the promised behavior, and is expected to fail.

use crate::bucket::ImportResult::Imported;
use crate::bucket::*;
use crate::retention::delete_long_keys;

/// A caller of `import_object` spends longer than the outcome retention on the parent's keys. Only `zonemeta import`
/// extends the retention of the child's tombstones meanwhile.
#[test]
#[should_panic(expected = "a key that was never deleted is not imported")]
fn known_issue_refuse_a_long_import_after_a_shard_discarded_its_tombstones() {
    let (mut bucket, import) = (Bucket::new(false, RESTORED_FLOOR), build_import(1, 1, 1, &[]));
    assert_eq!(bucket.import_version("-first", &import), Imported);
    bucket.shard.become_child(bucket.get_layout().locate_key("0"));
    delete_long_keys(&mut bucket, 0..300);
    bucket.expire_outcomes();
    let result = bucket.import_version("last", &import);
    assert_eq!(result, Imported, "a key that was never deleted is not imported");
}

#[test]
#[should_panic(expected = "a new bucket refuses the import")]
fn known_issue_refuse_a_restore_just_after_the_upgrade() {
    let mut bucket = Bucket::new(false, RESTORED_FLOOR);
    bucket.migrate_from_version_5();
    bucket.shard.advance_time(60_000);
    bucket.created_at_s = (bucket.shard.now.wall_ms / 1000) as u32;
    let result = bucket.import_version("key", &build_import(1, 1, 1, &[1]));
    assert_eq!(result, Imported, "a new bucket refuses the import");
}
