//! The request IDs that the source of an import may have committed.

use zonemeta_objects::rows::OUTCOME_FAMILY;
use zonemeta_protocol::*;
use zonemeta_storage::{RowReader, ScanStep};

use crate::bucket::build_import;
use crate::common::*;

/// Returns a request ID from before the import of version 5. The record's time is far earlier.
fn import_after_request(shard: &mut Shard, is_versioned: bool) -> Uuid {
    let uuid = shard.generate_uuid();
    shard.advance_time(1000);
    let import = ImportedVersion { restore_deleted: true, ..build_import(5, 6, 1, &[1]) };
    let write = build_write("key", shard.generate_uuid(), Condition::None, Mutation::Import(import.into()));
    assert_eq!(get_version(shard.execute_request(set_bucket_properties(write, 0, is_versioned))), 5);
    shard.advance_time(1000);
    uuid
}

#[test]
fn expire_the_requests_from_before_an_import_of_its_key() {
    for (is_versioned, put_count) in [(false, 0), (false, 2), (true, 0), (true, 2)] {
        let mut shard = Shard::new();
        let uuid = import_after_request(&mut shard, is_versioned);
        let later_uuid = shard.generate_uuid();
        shard.advance_time(1000);
        for _ in 0..put_count {
            let put = build_put("key", shard.generate_uuid(), &[]);
            get_version(shard.execute_request(set_bucket_properties(put, 0, is_versioned)));
        }
        shard.change_leader();
        let repetition = set_bucket_properties(build_delete("key", uuid), 0, is_versioned);
        assert_eq!(shard.execute_request(repetition), build_answer(WriteOutcome::Expired));
        let lookups = [("key", uuid), ("key", later_uuid), ("other", uuid)];
        assert_eq!(
            lookups.map(|(key, uuid)| shard.execute_request(build_lookup(key, uuid))),
            [WriteOutcome::Expired, WriteOutcome::Aborted, WriteOutcome::Aborted].map(build_answer),
            "is_versioned is {is_versioned}, and put_count is {put_count}"
        );
    }
}

#[test]
fn deny_no_request_while_the_put_that_replaces_an_import_is_in_flight() {
    let mut shard = Shard::new();
    let (uuid, put_uuid) = (import_after_request(&mut shard, false), shard.generate_uuid());
    shard.submit_request(build_put("key", put_uuid, &[]));
    let reply_id = shard.submit_request(build_lookup("key", uuid));
    shard.finish_reads();
    shard.run_until_idle();
    assert_eq!(shard.take_answer(reply_id), build_answer(WriteOutcome::Expired));
}

#[test]
fn accept_writes_after_an_import_from_a_clock_that_is_ahead() {
    let mut shard = Shard::new();
    let import = ImportedVersion { restore_deleted: true, ..build_import(5, 6, 1, &[1]) };
    let import_uuid = shard.generate_uuid_at(shard.now.wall_ms + 400);
    get_version(shard.execute_request(build_write(
        "key",
        import_uuid,
        Condition::None,
        Mutation::Import(import.into()),
    )));
    shard.put_object("key", &[]);
}

#[test]
fn find_a_replaced_import_without_reading_the_later_outcomes_of_its_key() {
    let mut shard = Shard::new();
    let uuid = import_after_request(&mut shard, false);
    let later_uuid = shard.generate_uuid();
    shard.advance_time(1000);
    let put_uuids = Vec::from_iter((0..100).map(|_| shard.put_object("key", &[]).0));
    shard.advance_time(1000);
    let import = ImportedVersion { restore_deleted: true, ..build_import(5, 6, 1, &[2]) };
    let write = build_write("other", shard.generate_uuid(), Condition::None, Mutation::Import(import.into()));
    get_version(shard.execute_request(write));
    let mut put_keys = Vec::new();
    let mut collect_key = |key: &[u8], _: &[u8]| {
        put_keys.extend(put_uuids.iter().any(|uuid| key.ends_with(uuid.as_bytes())).then(|| key.to_vec()));
        ScanStep::Continue
    };
    shard.engine.scan_fully(&[OUTCOME_FAMILY], &[OUTCOME_FAMILY + 1], &mut collect_key).unwrap();
    assert_eq!(put_keys.len(), 99);
    shard.engine.damage_span((put_keys[0].clone(), put_keys[98].clone()));
    assert_eq!(
        [uuid, later_uuid].map(|uuid| shard.execute_request(build_lookup("key", uuid))),
        [WriteOutcome::Expired, WriteOutcome::Aborted].map(build_answer)
    );
}

#[test]
fn report_a_future_request_id_in_the_watermark_of_the_next_leader() {
    let mut shard = Shard::new();
    let time_ms = shard.now.wall_ms + 400;
    let put = build_put("key", shard.generate_uuid_at(time_ms), &[]);
    get_version(shard.execute_request(put));
    shard.change_leader();
    let scan = BulkScan {
        range: Partition::new(None).range,
        is_single_bucket: false,
        max_rows: 1,
        kind: BulkScanKind::Watermark,
    };
    let Ok(Reply::BulkPage(page)) = shard.execute_request(ShardRequest::BulkScan(scan.into())) else {
        panic!("expected a BulkPage")
    };
    assert_eq!(page.latest_request_time.0, time_ms);
}

/// journal/bugs/restore-denies-future-request.md has the cause.
#[test]
#[should_panic(expected = "the source's write is denied")]
fn known_issue_deny_a_request_id_that_is_ahead_of_its_import_object() {
    let mut shard = Shard::new();
    let uuid = shard.generate_uuid_at(shard.now.wall_ms + 1500);
    import_after_request(&mut shard, false);
    let answer = shard.execute_request(build_lookup("key", uuid));
    assert_ne!(answer, build_answer(WriteOutcome::Aborted), "the source's write is denied");
}
