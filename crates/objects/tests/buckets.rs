//! Safety rule 11: a shard's fences and tombstones.

mod common;

use common::*;
use zonemeta_protocol::BucketState::{Deleted, Fenced, Open};
use zonemeta_protocol::*;

fn build_report(attempt: u64, state: BucketState, is_empty: bool, version_counter: u64) -> Answer {
    Ok(Reply::BucketState {
        attempt,
        state,
        is_empty,
        version_counter,
        shard_end: Position::from_slot(SLOT_COUNT),
    })
}

#[test]
fn rule_11_checks_emptiness_after_in_flight_writes_are_applied() {
    // The keys cover every stripe.
    for index in 0..32 {
        let mut shard = Shard::new();
        let uuid = shard.generate_uuid();
        shard.submit_request(build_put(&format!("key{index}"), uuid, &[]));
        let fence = shard.submit_request(build_state_change(1, Fenced));
        shard.run_until_idle();
        assert_eq!(shard.take_answer(fence), build_report(1, Fenced, false, 1));
    }
}

#[test]
fn rule_11_rejects_a_write_whose_lookup_spans_the_fence() {
    let mut shard = Shard::new();
    shard.set_miss_probability(1.0);
    let uuid = shard.generate_uuid();
    let write = shard.submit_request(build_put("key", uuid, &[]));
    let delayed_job = shard.read_jobs.remove(0);
    assert_eq!(shard.execute_request(build_state_change(1, Fenced)), build_report(1, Fenced, true, 0));
    shard.read_jobs.push(delayed_job);
    shard.run_until_idle();
    assert_eq!(shard.take_answer(write), Err(Rejection::BucketFenced));
}

#[test]
fn rule_11_ignores_a_delayed_fence_or_reopening() {
    let mut shard = Shard::new();
    assert_eq!(shard.execute_request(build_state_change(1, Open)), build_report(1, Open, false, 0));
    assert_eq!(shard.execute_request(build_state_change(1, Fenced)), build_report(1, Open, false, 0));
    let (_, version) = shard.put_object("key", &[]);
    assert_eq!(shard.execute_request(build_state_change(2, Fenced)), build_report(2, Fenced, false, version));
    shard.change_leader();
    assert_eq!(shard.execute_request(build_state_change(1, Open)), build_report(2, Fenced, false, version));
    let uuid = shard.generate_uuid();
    assert_eq!(shard.execute_request(build_delete("key", uuid)), Err(Rejection::BucketFenced));
    assert_eq!(shard.execute_request(build_lookup("key", uuid)), build_answer(WriteOutcome::Aborted));
    assert_eq!(shard.get_record("key").unwrap().version, version);
}

#[test]
fn rule_11_keeps_a_tombstone_across_leaders() {
    let mut shard = Shard::new();
    let [recorded_uuid, unknown_uuid] = [(); 2].map(|()| shard.generate_uuid());
    let recorded_answer = shard.execute_request(build_delete("key", recorded_uuid));
    shard.submit_request(build_state_change(1, Deleted));
    let early_get = shard.submit_request(build_get("key"));
    assert_eq!(decode_record(shard.take_answer(early_get)), None);
    shard.run_until_idle();
    shard.change_leader();

    let commit_count = shard.commit_count;
    assert_eq!(shard.execute_request(build_state_change(2, Open)), build_report(1, Deleted, true, 1));
    assert_eq!(shard.execute_request(build_lookup("key", recorded_uuid)), recorded_answer);
    let range = LAYOUT.iter_stripe_ranges().next().unwrap();
    let scan = ShardRequest::Scan(ScanRequest {
        range,
        prefix_length: 0,
        delimiter: String::new(),
        max_entries: 1,
        max_content_bytes: u32::MAX,
        kind: Default::default(),
    });
    for request in
        [build_get("key"), scan, build_put("key", unknown_uuid, &[]), build_lookup("key", unknown_uuid)]
    {
        assert_eq!(shard.execute_request(request), Err(Rejection::BucketDeleted));
    }
    assert_eq!(shard.commit_count, commit_count);
}

#[test]
fn deletion_ignores_other_buckets() {
    let mut shard = Shard::new();
    shard.put_object("key", &[]);
    let layout = BucketLayout::new(BucketId(8), 1024);
    let request =
        ShardRequest::SetBucketState { position: Position::from_slot(0), layout, attempt: 1, state: Fenced };
    assert_eq!(shard.execute_request(request), build_report(1, Fenced, true, 1));
    shard.put_object("key", &[]);
}

fn set_version_base(request: ShardRequest, version_base: u64) -> ShardRequest {
    set_bucket_properties(request, version_base, false)
}

#[test]
fn reject_bucket_properties_that_the_signature_does_not_cover() {
    let mut shard = Shard::new();
    for mutation in [build_mutation(&[]), Mutation::CreateUpload { metadata: Default::default() }] {
        let request = build_write("key", shard.generate_uuid(), Condition::None, mutation);
        let ShardRequest::Write(write) = request.clone() else { unreachable!() };
        let position = BucketLayout { bucket_id: BucketId(8), ..LAYOUT }.locate_key("key");
        for altered in [
            WriteRequest { version_base: 1, ..write.clone() },
            WriteRequest { is_versioned: true, ..write.clone() },
            WriteRequest { position, ..write },
        ] {
            assert_invalid(shard.execute_request(ShardRequest::Write(altered)), "signature");
        }
        get_version(shard.execute_request(request));
    }
}

#[test]
fn reject_write_outside_the_stripe_of_its_key() {
    let mut shard = Shard::new();
    for (stripe_depth, key) in [(0, "a/é"), (1, "a/é"), (2, "a/é"), (1, "b/c/d")] {
        let layout = BucketLayout { stripe_depth, ..LAYOUT };
        let signature = SigningKey::default().sign_bucket(layout.bucket_id, layout.into(), 0, false);
        for slot in (0..layout.stripe_count).map(|index| layout.get_slot(index)).chain([5]) {
            let position = Position::new(slot, layout.bucket_id, &encode_key(key));
            let ShardRequest::Write(write) = build_put(key, shard.generate_uuid(), &[]) else {
                unreachable!()
            };
            let mut write = WriteRequest { position, signature, ..write };
            let result = shard.execute_request(ShardRequest::Write(write.clone()));
            if write.position == layout.locate_key(key) {
                get_version(result);
                continue;
            }
            assert_invalid(result, "stripe");
            write.signature.stripes = Stripes { first_slot: slot, count: 1, depth: 0 };
            assert_invalid(shard.execute_request(ShardRequest::Write(write)), "signature");
        }
    }
}

#[test]
fn assign_versions_above_base_without_changing_the_digest() {
    for (cluster_version, expected_counter) in [(6, 2), (WIRE_VERSION, 1002)] {
        let mut shard = Shard::new();
        shard.cluster_version = cluster_version;
        let put = build_put("key", shard.generate_uuid(), &[]);
        let delete = build_delete("key", shard.generate_uuid());
        assert_eq!(get_version(shard.execute_request(set_version_base(put.clone(), 1000))), 1001);
        assert_eq!(get_version(shard.execute_request(set_version_base(put, u64::MAX))), 1001);
        assert_eq!(get_version(shard.execute_request(set_version_base(delete, 1000))), 1002);
        shard.change_leader();
        assert_eq!(
            shard.execute_request(build_state_change(1, Fenced)),
            build_report(1, Fenced, true, expected_counter)
        );
    }
}

#[test]
fn reject_version_above_max_integer() {
    let mut shard = Shard::new();
    let put = build_put("key", shard.generate_uuid(), &[]);
    for version_base in [limits::MAX_INTEGER, u64::MAX] {
        assert_invalid(shard.execute_request(set_version_base(put.clone(), version_base)), "version_base");
    }
    let answer = shard.execute_request(set_version_base(put, limits::MAX_INTEGER - 1));
    assert_eq!(get_version(answer), limits::MAX_INTEGER);
}

#[test]
fn probe_for_objects_without_fencing() {
    let mut shard = Shard::new();
    for is_empty in [true, false] {
        let answer = shard.execute_request(build_state_change(PROBE_ATTEMPT, Fenced));
        assert_eq!(answer, build_report(PROBE_ATTEMPT, Fenced, is_empty, 0));
        shard.put_object("key", &[]);
    }
}
