//! Open bugs of the object state machine. Each test asserts the promised behavior, and is expected to fail.

mod common;

use common::*;
use zonemeta_protocol::WriteOutcome::Expired;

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
