//! Safety rule 10: shard time, request ID expiry and the sweep.

mod common;

use std::time::Duration;

use common::*;
use zonemeta_objects::rows::OUTCOME_FAMILY;
use zonemeta_protocol::WriteOutcome::{Aborted, Expired};
use zonemeta_protocol::limits::MAX_REQUEST_ID_SKEW_MS;

#[test]
fn rule_10_expires_an_id_after_the_retention() {
    let mut shard = Shard::new();
    let (uuid, version) = shard.put_object("key", &[]);
    shard.advance_time(RETENTION_MS);
    assert_eq!(get_version(shard.execute_request(build_lookup("key", uuid))), version);
    shard.advance_time(1);
    assert_eq!(shard.execute_request(build_lookup("key", uuid)), build_answer(Expired));
    assert_eq!(shard.execute_request(build_put("key", uuid, &[])), build_answer(Expired));
}

#[test]
fn rule_10_ignores_a_forward_jump_of_every_wall_clock() {
    let mut shard = Shard::new();
    let (uuid, version) = shard.put_object("key", &[]);
    shard.put_object("key", &[]);
    shard.set_wall_clocks(START_MS + 100 * RETENTION_MS);
    shard.run_ticks(100);
    shard.change_leader();
    shard.run_ticks(100);
    assert_eq!(get_version(shard.execute_request(build_lookup("key", uuid))), version);
}

#[test]
fn rule_10_never_passes_the_median_clock() {
    let mut shard = Shard::new();
    let (uuid, version) = shard.put_object("key", &[]);
    shard.advance_time(100 * RETENTION_MS);
    shard.median_clock.earliest_ms = START_MS;
    assert_eq!(get_version(shard.execute_request(build_lookup("key", uuid))), version);
}

#[test]
fn rule_10_rejects_an_id_from_the_future() {
    let mut shard = Shard::new();
    shard.median_clock.latest_ms += 1000;
    let limit_ms = shard.median_clock.latest_ms + MAX_REQUEST_ID_SKEW_MS;
    let [accepted_uuid, rejected_uuid] = [0, 1].map(|offset_ms| shard.generate_uuid_at(limit_ms + offset_ms));
    assert_invalid(shard.execute_request(build_put("key", rejected_uuid, &[])), "ahead");
    assert_invalid(shard.execute_request(build_lookup("key", rejected_uuid)), "ahead");
    let version = get_version(shard.execute_request(build_put("key", accepted_uuid, &[])));
    shard.set_wall_clocks(START_MS - RETENTION_MS);
    assert_eq!(get_version(shard.execute_request(build_put("key", accepted_uuid, &[]))), version);
}

#[test]
fn rule_10_answers_expired_only_from_a_committed_horizon() {
    let mut shard = Shard::new();
    let (uuid, _) = shard.put_object("key", &[]);
    shard.advance_time(2 * RETENTION_MS);
    let ticket = shard.submit_request(build_lookup("key", uuid));
    assert!(shard.responses.is_empty());
    shard.commit_proposals();
    assert_eq!(shard.take_answer(ticket), build_answer(Expired));

    shard.settings.outcome_retention = Duration::from_millis(100 * RETENTION_MS);
    shard.set_wall_clocks(START_MS);
    shard.change_leader();
    let commit_count = shard.commit_count;
    assert_eq!(shard.execute_request(build_put("key", uuid, &[])), build_answer(Expired));
    assert_eq!(shard.commit_count, commit_count);
}

#[test]
fn rule_10_expires_a_write_whose_outcome_is_purged_during_its_lookup() {
    let mut shard = Shard::new();
    let uuid = shard.generate_uuid();
    assert_eq!(shard.execute_request(build_lookup("key", uuid)), build_answer(Aborted));
    shard.set_miss_probability(1.0);
    let ticket = shard.submit_request(build_put("key", uuid, &[]));
    let delayed_job = shard.read_jobs.remove(0);
    shard.advance_time(2 * RETENTION_MS);
    shard.run_ticks(2);
    assert!(shard.list_rows(OUTCOME_FAMILY).is_empty());
    shard.read_jobs.push(delayed_job);
    shard.run_until_idle();
    assert_eq!(shard.take_answer(ticket), build_answer(Expired));
}

#[test]
fn rule_10_purges_only_expired_outcomes_without_garbage() {
    let mut shard = Shard::new();
    shard.put_object("key", &[build_location(1)]);
    shard.put_object("key", &[]);
    shard.put_object("key", &[]);
    shard.advance_time(RETENTION_MS);
    let recent_uuid = shard.generate_uuid();
    assert_eq!(shard.execute_request(build_lookup("key", recent_uuid)), build_answer(Aborted));
    assert_eq!(shard.list_rows(OUTCOME_FAMILY).len(), 2);
    shard.change_leader();
    shard.run_ticks(RETENTION_MS / 2000);
    assert_eq!(shard.list_rows(OUTCOME_FAMILY).len(), 1);
    assert_eq!(shard.execute_request(build_put("key", recent_uuid, &[])), build_answer(Aborted));
    shard.run_ticks(RETENTION_MS / 1000);
    assert!(shard.list_rows(OUTCOME_FAMILY).is_empty());
    assert_eq!(shard.list_garbage(), [build_location(1)]);
}

#[test]
fn sweep_keeps_up_with_the_write_rate() {
    const ROWS_PER_SECOND: usize = 2000;
    const RETENTION_S: usize = 16;
    let mut shard = Shard::new();
    shard.settings.outcome_retention = Duration::from_secs(RETENTION_S as u64);
    shard.change_leader();
    let mut max_row_count = 0;
    for second in 0..5 * RETENTION_S {
        for index in 0..ROWS_PER_SECOND {
            let uuid = shard.generate_uuid();
            shard.submit_request(build_delete(&format!("{index}/{second}"), uuid));
        }
        shard.run_until_idle();
        shard.responses.clear();
        shard.run_ticks(1);
        max_row_count = max_row_count.max(shard.list_rows(OUTCOME_FAMILY).len());
    }
    let ratio = max_row_count as f64 / (ROWS_PER_SECOND * RETENTION_S) as f64;
    println!("stored outcome rows per unexpired row: {ratio:.2}");
    assert!(ratio < 1.5, "ratio is {ratio}");
}

#[test]
fn idle_shard_proposes_once_a_minute_and_reads_nothing() {
    let mut shard = Shard::new();
    shard.put_object("key", &[]);
    shard.put_object("key", &[]);
    let commit_count = shard.commit_count;
    for _ in 0..600 {
        shard.advance_time(1000);
        shard.send_tick();
        assert!(shard.read_jobs.is_empty());
        shard.commit_proposals();
    }
    assert_eq!(shard.commit_count - commit_count, 10);
}
