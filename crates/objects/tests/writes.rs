//! Safety rules 7, 8, 9 and 13, request validation, and the cost of a write.

mod common;

use common::*;
use zonemeta_objects::rows::{GARBAGE_FAMILY, OUTCOME_FAMILY};
use zonemeta_protocol::WriteOutcome::{Aborted, PreconditionFailed};
use zonemeta_protocol::*;

#[test]
fn rule_7_serializes_writes_across_a_cache_miss() {
    let mut shard = Shard::new();
    let [first_uuid, second_uuid] = [(); 2].map(|()| shard.generate_uuid());
    shard.set_miss_probability(1.0);
    let first = shard.submit_request(build_create("key", first_uuid));
    shard.run_read_job(0);
    // The job has read "absent". Serving the second create from the cache would make that stale.
    shard.set_miss_probability(0.0);
    let second = shard.submit_request(build_create("key", second_uuid));
    shard.commit_proposals();
    shard.run_until_idle();
    get_version(shard.take_answer(first));
    assert_eq!(shard.take_answer(second), build_answer(PreconditionFailed));
}

#[test]
fn rule_7_prefers_an_in_flight_record_to_an_older_read() {
    let mut shard = Shard::new();
    let [first_uuid, fenced_uuid] = [(); 2].map(|()| shard.generate_uuid());
    let older_uuid = shard.generate_uuid_at(START_MS - 1);
    assert_eq!(shard.execute_request(build_lookup("other", fenced_uuid)), build_answer(Aborted));
    // The next leader must read the outcome rows of every ID up to `fenced_uuid`.
    shard.change_leader();
    assert_eq!(shard.get_record("key"), None);
    shard.submit_request(build_create("key", first_uuid));
    shard.set_miss_probability(1.0);
    let second = shard.submit_request(build_create("key", older_uuid));
    shard.run_read_job(0);
    shard.commit_proposals();
    shard.run_until_idle();
    assert_eq!(shard.take_answer(second), build_answer(PreconditionFailed));
}

#[test]
fn rule_7_withholds_answers_that_derive_from_an_in_flight_write() {
    let mut shard = Shard::new();
    let uuid = shard.generate_uuid();
    let original = shard.submit_request(build_create("key", uuid));
    shard.take_proposals();
    let retry = shard.submit_request(build_create("key", uuid));
    let lookup = shard.submit_request(build_lookup("key", uuid));
    let get = shard.submit_request(build_get("key"));
    shard.take_proposals();
    assert_eq!(decode_record(shard.take_answer(get)), None);
    assert!(shard.responses.is_empty());
    assert_eq!(shard.proposals.len(), 1, "the retry joins the original");
    shard.commit_proposals();
    let answers = [original, retry, lookup].map(|reply_id| get_version(shard.take_answer(reply_id)));
    assert_eq!(answers, [shard.get_record("key").unwrap().version; 3]);
}

#[test]
fn rule_8_records_a_delete_of_an_absent_key() {
    let mut shard = Shard::new();
    let uuid = shard.generate_uuid();
    let answer = shard.execute_request(build_delete("key", uuid));
    let (_, version) = shard.put_object("key", &[]);
    assert!(version > get_version(answer.clone()));
    shard.change_leader();
    assert_eq!(shard.execute_request(build_delete("key", uuid)), answer);
    assert_eq!(shard.get_record("key").unwrap().version, version);
}

#[test]
fn rule_8_records_a_failed_condition() {
    let mut shard = Shard::new();
    shard.put_object("key", &[]);
    let [create_uuid, delete_uuid] = [(); 2].map(|()| shard.generate_uuid());
    assert_eq!(shard.execute_request(build_create("key", create_uuid)), build_answer(PreconditionFailed));
    get_version(shard.execute_request(build_delete("key", delete_uuid)));
    shard.change_leader();
    assert_eq!(shard.execute_request(build_create("key", create_uuid)), build_answer(PreconditionFailed));
    assert_eq!(shard.get_record("key"), None);
}

#[test]
fn rule_8_rejects_a_reused_id_with_other_content() {
    let mut shard = Shard::new();
    let (uuid, version) = shard.put_object("key", &[]);
    // The first iteration finds the digest in the record, the second in the outcome row.
    for _ in 0..2 {
        for request in [
            build_put("key", uuid, &[build_location(1)]),
            build_create("key", uuid),
            build_delete("key", uuid),
        ] {
            assert_invalid(shard.execute_request(request), "different write");
        }
        assert_eq!(get_version(shard.execute_request(build_put("key", uuid, &[]))), version);
        shard.put_object("key", &[]);
    }
}

#[test]
fn outcome_lookup_fences_a_delayed_write() {
    let mut shard = Shard::new();
    let uuid = shard.generate_uuid();
    assert_eq!(shard.execute_request(build_lookup("key", uuid)), build_answer(Aborted));
    shard.change_leader();
    assert_eq!(shard.execute_request(build_put("key", uuid, &[])), build_answer(Aborted));
    assert_eq!(shard.get_record("key"), None);
}

#[test]
fn rule_9_answers_a_retry_with_its_outcome_instead_of_a_rejection() {
    let mut shard = Shard::new();
    let (put_uuid, put_version) = shard.put_object("key", &[build_location(1)]);
    shard.disk_fullness = DiskFullness::Full;
    let [delete_uuid, rejected_uuid] = [(); 2].map(|()| shard.generate_uuid());
    assert_eq!(
        shard.execute_request(build_put("key", rejected_uuid, &[])),
        Err(Rejection::InsufficientStorage)
    );
    let delete_version = get_version(shard.execute_request(build_delete("key", delete_uuid)));
    for state in [BucketState::Open, BucketState::Fenced, BucketState::Deleted] {
        shard.execute_request(build_state_change(u64::from(state != BucketState::Open), state)).unwrap();
        assert_eq!(
            get_version(shard.execute_request(build_put("key", put_uuid, &[build_location(1)]))),
            put_version
        );
        assert_eq!(get_version(shard.execute_request(build_delete("key", delete_uuid))), delete_version);
    }
}

#[test]
fn rule_13_excludes_retained_locations_from_garbage() {
    let mut shard = Shard::new();
    shard.put_object("key", &[1, 2].map(build_location));
    shard.put_object("key", &[2, 3].map(build_location));
    assert_eq!(shard.list_garbage(), [build_location(1)]);
    let uuid = shard.generate_uuid();
    get_version(shard.execute_request(build_delete("key", uuid)));
    assert_eq!(shard.list_garbage(), [1, 2, 3].map(build_location));
}

#[test]
fn rule_13_releases_only_the_bytes_that_are_not_retained() {
    let build_extent =
        |(offset, length)| Location { offset: Some(offset), length: Some(length), ..build_location(1) };
    let mut shard = Shard::new();
    shard.put_object("key", &[(0, 10), (10, 10), (60, 5), (115, 5), (120, 10), (200, 0)].map(build_extent));
    shard.put_object("key", &[(20, 5), (19, 101), (200, 0)].map(build_extent));
    assert_eq!(shard.list_garbage(), [(0, 10), (10, 9), (120, 10)].map(build_extent));
}

#[test]
fn create_writes_a_record_and_a_counter_row_and_overwrite_a_record_and_a_garbage_row() {
    let mut shard = Shard::new();
    for volume_id in [1, 2] {
        let uuid = shard.generate_uuid();
        shard.submit_request(build_put("key", uuid, &[build_location(volume_id)]));
        shard.take_proposals();
        assert_eq!(shard.proposals[0].batch.iter_changes().count(), 2);
        shard.commit_proposals();
    }
    assert_eq!([OUTCOME_FAMILY, GARBAGE_FAMILY].map(|family| shard.list_rows(family).len()), [0, 1]);
}

#[test]
fn hot_key_pipelines_without_reads() {
    let mut shard = Shard::new();
    let mut reply_ids = Vec::new();
    for index in 0..3000 {
        shard.advance_time(1);
        let uuid = shard.generate_uuid();
        reply_ids.push(shard.submit_request(build_put("key", uuid, &[build_location(index)])));
        shard.set_miss_probability(1.0);
        if index % 1000 == 999 {
            shard.take_proposals();
        }
    }
    assert_eq!((shard.proposals.len(), shard.read_jobs.len(), shard.responses.len()), (3, 0, 0));
    shard.commit_proposals();
    let versions: Vec<u64> =
        reply_ids.into_iter().map(|reply_id| get_version(shard.take_answer(reply_id))).collect();
    assert!(versions.is_sorted_by(|earlier, later| earlier < later));
    assert_eq!(shard.list_garbage().len(), 2999);
}

#[test]
fn outcomes_survive_eviction_from_the_outcome_filter() {
    let mut shard = Shard::new();
    let uuids: Vec<Uuid> =
        (0..3000).map(|index| shard.generate_uuid_at(START_MS - index * 7 % 500)).collect();
    for &uuid in &uuids {
        assert_eq!(shard.execute_request(build_lookup("key", uuid)), build_answer(Aborted));
    }
    for uuid in uuids {
        assert_eq!(shard.execute_request(build_put("key", uuid, &[])), build_answer(Aborted));
    }
}

#[test]
fn large_writes_are_cut_into_bounded_proposals() {
    let mut shard = Shard::new();
    let locations: Vec<Location> = (0..10_000).map(build_location).collect();
    for index in 0..20 {
        let uuid = shard.generate_uuid();
        shard.submit_request(build_put(&format!("key{index}"), uuid, &locations));
    }
    shard.take_proposals();
    let sizes: Vec<usize> = shard.proposals.iter().map(|proposal| proposal.batch.0.len()).collect();
    assert!(sizes.len() > 1 && sizes.iter().all(|&size| size < 640 << 10), "sizes are {sizes:?}");
    shard.commit_proposals();
    assert_eq!(shard.responses.len(), 20);
    assert_eq!(shard.get_record("key19").unwrap().content.locations, locations);
}

#[test]
fn invalid_requests_are_rejected_without_a_proposal() {
    let mut shard =
        Shard::with_range(PositionRange { start: Position::from_slot(1), end: Position::from_slot(2) }, 0);
    let uuid = shard.generate_uuid();
    let build_position = |slot, encoded_key: &[u8]| Position::new(slot, BucketId(1), encoded_key);
    let build_scan = |start, end, max_entries| {
        let range = PositionRange { start, end };
        ShardRequest::Scan(ScanRequest {
            range,
            prefix_length: 0,
            delimiter: String::new(),
            max_entries,
            max_content_bytes: u32::MAX,
            kind: Default::default(),
        })
    };
    let layout = BucketLayout { stripe_count: 0, ..LAYOUT };
    let cases = [
        (ShardRequest::Get { position: Position(vec![0, 1].into()) }, "slot"),
        (ShardRequest::Get { position: build_position(1, b"") }, "key length"),
        (ShardRequest::Get { position: build_position(1, &[b'a'; 1025]) }, "key length"),
        (ShardRequest::Get { position: build_position(1, b"a\0") }, "UTF-8"),
        (ShardRequest::Get { position: build_position(1, b"a\xFF") }, "UTF-8"),
        (build_lookup("key", Uuid::nil()), "expected 7"),
        (build_put("key", uuid, &vec![build_location(1); 10_001]), "locations count"),
        (build_scan(build_position(1, b"a"), build_position(1, b"b"), 0), "max_entries"),
        (build_scan(build_position(1, b"b"), build_position(1, b"b"), 1), "nonempty"),
        (build_scan(build_position(1, b"a"), build_position(2, b"b"), 1), "one stripe"),
        (
            ShardRequest::SetBucketState {
                position: Position::from_slot(1),
                layout,
                attempt: 1,
                state: BucketState::Fenced,
            },
            "stripe_count",
        ),
        (ShardRequest::Control(ControlRequest::ListChanges { after_version: 0 }), "control request"),
    ];
    for (request, expected_text) in cases {
        assert_invalid(shard.execute_request(request), expected_text);
    }
    assert_eq!(shard.commit_count, 0);
}

#[test]
fn refuse_every_write_that_the_disk_has_no_room_for() {
    let mut shard = Shard::new();
    let (_, version) = shard.put_object("key", &[build_location(1)]);
    let relocation = zonemeta_protocol::Relocation {
        version: None,
        if_revision: version,
        locations: vec![build_location(2)],
    };
    for (fullness, mutation, is_versioned) in [
        (DiskFullness::Full, Mutation::Relocate(relocation), false),
        (DiskFullness::Full, Mutation::Delete, true),
        (DiskFullness::Exhausted, Mutation::Delete, false),
    ] {
        shard.disk_fullness = fullness;
        let request = build_write("key", shard.generate_uuid(), Condition::None, mutation);
        let request = set_bucket_properties(request, 0, is_versioned);
        assert_eq!(shard.execute_request(request), Err(Rejection::InsufficientStorage));
    }
}
