//! The request IDs that the source of an import may have committed.

use zonemeta_protocol::{Condition, ImportedVersion, Mutation, Uuid, WriteOutcome};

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
