//! The reference model accepts a correct history, and rejects each way of getting garbage wrong.

use zonemeta_checker::{BucketContents, BucketHistory, RecordedCall, check_object_model};
use zonemeta_protocol::*;

fn build_locations(volume_id: u64) -> Vec<Location> {
    vec![Location { volume_id, ..Location::default() }]
}

fn build_entry(volume_id: u64) -> GarbageEntry {
    GarbageEntry {
        garbage_id: volume_id.to_string(),
        bucket: None,
        key: "key".into(),
        locations: build_locations(volume_id),
    }
}

fn build_call(time_ms: u64, operation: Operation, output: Output) -> RecordedCall {
    let time = MonotonicTime(time_ms * 1_000_000);
    RecordedCall { operation, result: Ok(output), invoked_at: time, completed_at: time }
}

fn build_listing(time_ms: u64, min_age_ms: u64, volume_id: u64) -> RecordedCall {
    let request = ListGarbage { min_age_ms: Some(min_age_ms), ..ListGarbage::default() };
    let page = GarbagePage { entries: vec![build_entry(volume_id)], next_continuation_token: None };
    build_call(time_ms, Operation::ListGarbage(request), Output::Garbage(page))
}

/// Puts volume 1 at 1,000 ms, and replaces it with volume 2 at 2,000 ms.
fn check_overwrite(calls: Vec<RecordedCall>, garbage_volume_ids: &[u64]) -> Result<(), String> {
    let build_content =
        |volume_id| ObjectContent { locations: build_locations(volume_id), ..ObjectContent::default() };
    let puts = [1, 2].map(|version| {
        let request_id =
            RequestId { uuid: build_uuid(version, [0; 10]), bucket: "bucket".into(), key: "key".into() };
        let target =
            WriteTarget { request_id: Some(request_id.clone()), ..WriteTarget::new("bucket", "key") };
        let put = Operation::from_mutation(target, Mutation::Put(build_content(version)));
        build_call(
            1000 * version,
            put,
            Output::Written(Written { version, request_id, is_marker_deleted: false }),
        )
    });
    let record = Record { version: 2, revision: 2, modified_at: Timestamp(0), content: build_content(2) };
    let version = ObjectVersion {
        relocated_bytes: Default::default(),
        key: "key".into(),
        is_latest: true,
        is_delete_marker: false,
        has_content: true,
        record,
    };
    let garbage = garbage_volume_ids.iter().copied().map(build_entry).collect();
    let final_contents = BucketContents { versions: vec![version], uploads: Vec::new(), garbage };
    let history =
        BucketHistory { calls: [puts.into(), calls].concat(), final_contents, ..BucketHistory::default() };
    check_object_model(&history).map(|report| assert_eq!(report.linearized_key_count, 1))
}

#[test]
fn accept_garbage_that_is_listed_or_acknowledged() {
    assert_eq!(check_overwrite(vec![build_listing(3000, 1000, 1)], &[1]), Ok(()));
    let acknowledgement =
        Operation::AcknowledgeGarbage { bucket: "bucket".into(), garbage_ids: vec!["1".into()] };
    let calls = vec![build_listing(3000, 0, 1), build_call(4000, acknowledgement, Output::Done)];
    assert_eq!(check_overwrite(calls, &[]), Ok(()));
}

#[test]
fn reject_leaked_live_and_early_garbage() {
    let deletion = build_call(3000, Operation::DeleteBucket { bucket: "bucket".into() }, Output::Done);
    let cases: [(_, &[u64], _); 6] = [
        (vec![build_listing(3000, 0, 1)], &[], "neither referenced nor listed"),
        (vec![], &[1, 2], "both referenced and listed"),
        (vec![], &[1, 3], "no linearization"),
        (vec![build_listing(1500, 0, 1)], &[1], "no linearization"),
        (vec![build_listing(2500, 1000, 1)], &[1], "no linearization"),
        (vec![deletion], &[1], "no linearization"),
    ];
    for (calls, garbage_volume_ids, expected) in cases {
        let violation = check_overwrite(calls, garbage_volume_ids).unwrap_err();
        assert!(violation.contains(expected), "{violation}");
    }
}

#[test]
fn reject_unversioned_overwrite_and_stale_settings_after_update() {
    let build_summary = |versioning| {
        let (name, created_at) = ("bucket".into(), Timestamp(0));
        Output::Bucket(BucketSummary {
            change_retention_s: 0,
            lifecycle_rules: Vec::new(),
            quota: None,
            is_versioning_added: false,
            name,
            stripe_count: 1,
            stripe_depth: 0,
            versioning,
            version_floor: 0,
            created_at,
        })
    };
    let update = Operation::UpdateBucket {
        bucket: "bucket".into(),
        update: BucketUpdate { versioning: Some(true), ..Default::default() },
    };
    let build_update = |time_ms| build_call(time_ms, update.clone(), build_summary(true));
    let build_read = |versioning| {
        build_call(4000, Operation::GetBucket { bucket: "bucket".into() }, build_summary(versioning))
    };
    assert_eq!(check_overwrite(vec![build_update(3000), build_read(true)], &[1]), Ok(()));
    for (calls, expected) in [
        (vec![build_update(1500)], "no linearization"),
        (vec![build_update(3000), build_read(false)], "but not in"),
        (vec![build_read(true)], "before any update"),
    ] {
        let violation = check_overwrite(calls, &[1]).unwrap_err();
        assert!(violation.contains(expected), "{violation}");
    }
}
