//! Open bugs of the object state machine. Each test asserts the promised behavior, and is expected to fail.

mod common;

use common::*;
use zonemeta_objects::rows::BUCKET_FAMILY;
use zonemeta_protocol::WriteOutcome::Expired;
use zonemeta_protocol::{BucketId, BucketLayout, BucketSettings, Position};

#[test]
#[should_panic(expected = "a new request ID is expired")]
fn known_issue_expire_new_writes_after_clocks_were_ahead_for_longer_than_the_retention() {
    const RETENTION_MINUTES: u64 = RETENTION_MS / 60_000;
    let mut shard = Shard::new();
    shard.put_object("key", &[]);
    shard.set_wall_clocks(START_MS + 8 * RETENTION_MS);
    for _ in 0..3 * RETENTION_MINUTES {
        shard.put_object("key", &[]);
        shard.run_ticks(60);
    }
    shard.set_wall_clocks(START_MS + 3 * RETENTION_MS);
    for minute in 0..9 * RETENTION_MINUTES {
        let put = build_put("key", shard.generate_uuid(), &[]);
        let answer = shard.execute_request(put);
        assert_ne!(answer, build_answer(Expired), "a new request ID is expired after {minute} minutes");
        get_version(answer);
        shard.run_ticks(60);
    }
}

/// journal/bucket-memory.md has the measurements.
#[test]
#[should_panic(expected = "a get waits for another bucket's descriptor")]
fn known_issue_read_all_descriptors_before_a_new_leader_serves() {
    let (mut shard, layout) = (Shard::new(), BucketLayout::new(BucketId(8), 1));
    shard.merge_descriptor(
        layout,
        BucketSettings { generation: 1, versioning: true, ..Default::default() }.into(),
    );
    // A read of the row fails.
    let key = [&[BUCKET_FAMILY], &Position::new(layout.get_slot(0), layout.bucket_id, &[]).0[..]].concat();
    shard.engine.damage_span((key.clone(), [&key[..], &[0]].concat()));
    shard.change_leader();
    shard.submit_request(build_get("key"));
    let is_row_read =
        std::mem::take(&mut shard.read_jobs).into_iter().any(|job| job(&*shard.engine).is_err());
    assert!(!is_row_read, "a get waits for another bucket's descriptor");
}
