//! Imports beside lifecycle rules, which run between any two of them.

use zonemeta_protocol::*;

use crate::common::*;

const KEY: &str = "key";
const DAY_MS: u64 = 86_400_000;
const RULE_AGE_S: u64 = 30 * 86_400;

fn start_shard(versioning: bool, rule: LifecycleRule) -> Shard {
    let mut shard = Shard::new();
    let settings = BucketSettings {
        generation: 1,
        versioning,
        lifecycle_rules: vec![rule].into(),
        ..Default::default()
    };
    let command = BucketCommand::MergeDescriptor(settings.into());
    shard.submit_request(BucketRequest { position: Position::from_slot(0), layout: LAYOUT, command }.into());
    shard.run_ticks(1);
    shard
}

/// Returns the current version after the rules have run.
fn import_version(shard: &mut Shard, version: u64, age_days: u64, is_delete_marker: bool) -> Option<u64> {
    let locations = Vec::from_iter((!is_delete_marker).then(|| build_location(version)));
    let content = ObjectContent { locations, ..ObjectContent::default() };
    let record =
        Record { version, revision: version, modified_at: Timestamp(START_MS - age_days * DAY_MS), content };
    let mutation =
        Mutation::Import(ImportedVersion { record, is_delete_marker, ..Default::default() }.into());
    let uuid = shard.generate_uuid();
    let request = build_write(KEY, uuid, Condition::None, mutation);
    let ShardRequest::Write(write) = request else { panic!("expected a write") };
    // The bucket is newer than the shard's tombstones.
    shard
        .execute_request(ShardRequest::Write(WriteRequest { bucket_created_at_s: u32::MAX, ..write }))
        .unwrap();
    shard.run_ticks(5);
    shard.get_record(KEY).map(|record| record.version)
}

#[test]
fn import_a_newer_version_after_a_rule_has_expired_an_older_one() {
    // The marker of the expiry has version 11, and expires too if `noncurrent_after_s` is set.
    for (versioning, noncurrent_after_s, version) in
        [(false, None, 11), (true, None, 11), (true, None, 12), (true, Some(1), 12)]
    {
        let rule = LifecycleRule {
            expire_after_s: Some(RULE_AGE_S),
            noncurrent_after_s,
            ..LifecycleRule::default()
        };
        let mut shard = start_shard(versioning, rule);
        assert_eq!(import_version(&mut shard, 10, 40, false), None);
        assert_eq!(import_version(&mut shard, 9, 1, false), None);
        assert_eq!(
            import_version(&mut shard, version, 1, false),
            Some(version),
            "versioning is {versioning}"
        );
    }
}

#[test]
fn skip_a_version_below_a_marker_that_a_rule_has_removed() {
    let rule = LifecycleRule { noncurrent_after_s: Some(RULE_AGE_S), ..LifecycleRule::default() };
    let mut shard = start_shard(true, rule);
    assert_eq!(import_version(&mut shard, 2, 40, true), None);
    assert_eq!(shard.list_rows(zonemeta_objects::rows::VERSION_FAMILY).len(), 0);
    assert_eq!(import_version(&mut shard, 1, 50, false), None);
    assert_eq!(import_version(&mut shard, 3, 35, false), Some(3));
}

#[test]
fn refuse_a_noncurrent_version_that_was_deleted_before_versioning() {
    let mut shard =
        start_shard(false, LifecycleRule { abort_uploads_after_s: Some(1), ..LifecycleRule::default() });
    let uuid = shard.generate_uuid();
    get_version(shard.execute_request(build_delete(KEY, uuid)));
    let settings = BucketSettings { generation: 2, versioning: true, ..Default::default() };
    let command = BucketCommand::MergeDescriptor(settings.into());
    shard.submit_request(BucketRequest { position: Position::from_slot(0), layout: LAYOUT, command }.into());
    let (_, version) = shard.put_object(KEY, &[]);
    assert_eq!(import_version(&mut shard, 1, 1, false), Some(version));
    assert_eq!(shard.list_rows(zonemeta_objects::rows::VERSION_FAMILY).len(), 0);
}

#[test]
fn skip_the_marker_that_a_rule_has_added() {
    let rule = LifecycleRule { expire_after_s: Some(RULE_AGE_S), ..LifecycleRule::default() };
    let mut shard = start_shard(true, rule);
    assert_eq!(import_version(&mut shard, 10, 40, false), None);
    let expected_rows = shard.list_rows(zonemeta_objects::rows::VERSION_FAMILY);
    assert_eq!(import_version(&mut shard, 11, 0, true), None);
    assert_eq!(shard.list_rows(zonemeta_objects::rows::VERSION_FAMILY), expected_rows);
}
