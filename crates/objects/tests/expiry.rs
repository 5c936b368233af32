//! Safety rule 10: shard time, request ID expiry and the sweep.

mod common;

use std::time::Duration;

use common::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zonemeta_objects::rows::OUTCOME_FAMILY;
use zonemeta_protocol::WriteOutcome::{self, Aborted, Expired};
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
    let reply_id = shard.submit_request(build_lookup("key", uuid));
    assert!(shard.responses.is_empty());
    shard.commit_proposals();
    assert_eq!(shard.take_answer(reply_id), build_answer(Expired));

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
    let reply_id = shard.submit_request(build_put("key", uuid, &[]));
    let delayed_job = shard.read_jobs.remove(0);
    shard.advance_time(2 * RETENTION_MS);
    shard.run_ticks(2);
    assert!(shard.list_rows(OUTCOME_FAMILY).is_empty());
    shard.read_jobs.push(delayed_job);
    shard.run_until_idle();
    assert_eq!(shard.take_answer(reply_id), build_answer(Expired));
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
fn repeat_a_sweep_step_that_reads_a_damaged_block() {
    let mut shard = Shard::new();
    shard.put_object("key", &[]);
    shard.put_object("key", &[]);
    shard.engine.damage_span((vec![OUTCOME_FAMILY], vec![OUTCOME_FAMILY + 1]));
    shard.advance_time(2 * RETENTION_MS);
    // `Shard` panics if a read job fails, where a node would replace the state machine.
    shard.run_ticks(10);
    shard.engine.clear_damage();
    assert_eq!(shard.list_rows(OUTCOME_FAMILY).len(), 1);
    shard.run_ticks(10);
    assert_eq!(shard.list_rows(OUTCOME_FAMILY).len(), 0);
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
fn purge_expired_outcomes_within_seconds_while_a_disk_is_full() {
    let mut shard = Shard::new();
    for index in 0..30_000 {
        let uuid = shard.generate_uuid();
        shard.submit_request(build_delete(&index.to_string(), uuid));
    }
    shard.run_until_idle();
    shard.responses.clear();
    shard.disk_fullness = zonemeta_protocol::DiskFullness::Full;
    shard.advance_time(RETENTION_MS - 10_000);
    shard.run_ticks(5);
    assert_eq!(shard.list_rows(OUTCOME_FAMILY).len(), 30_000);
    shard.advance_time(RETENTION_MS / 4);
    shard.run_ticks(5);
    assert_eq!(shard.list_rows(OUTCOME_FAMILY).len(), 0);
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

#[test]
fn rule_10_accepts_writes_after_clocks_that_were_ahead_are_corrected() {
    for (is_ahead_at_start, duration_ms) in
        [(true, 1000), (true, 3 * RETENTION_MS), (false, 3 * RETENTION_MS)]
    {
        let mut shard = Shard::new();
        if !is_ahead_at_start {
            shard.put_object("key", &[]);
        }
        shard.set_wall_clocks(START_MS + 8 * RETENTION_MS);
        let (future_uuid, future_version) = shard.put_object("key", &[]);
        shard.put_object("key", &[]);
        shard.run_ticks(duration_ms / 1000);
        shard.set_wall_clocks(START_MS + duration_ms);
        let (uuid, version) = shard.put_object("key", &[]);
        shard.put_object("key", &[]);
        shard.change_leader();
        shard.run_ticks(RETENTION_MS / 1000);
        assert_eq!(get_version(shard.execute_request(build_put("key", uuid, &[]))), version);

        // The clocks reach the time of the first write, which must not apply twice.
        shard.advance_time(7 * RETENTION_MS - duration_ms);
        let committed = WriteOutcome::Committed { version: future_version, revision: future_version };
        let expected = build_answer(if duration_ms > RETENTION_MS { Expired } else { committed });
        assert_eq!(shard.execute_request(build_put("key", future_uuid, &[])), expected);
    }
}

#[test]
fn rule_10_adds_downtime_only_to_the_retention_of_earlier_outcomes() {
    let mut shard = Shard::new();
    let earlier = shard.put_object("key", &[]);
    shard.advance_time(10 * RETENTION_MS);
    shard.change_leader();
    let later = shard.put_object("key", &[]);
    shard.run_ticks(RETENTION_MS / 1000 - 1);
    for (uuid, version) in [earlier, later] {
        assert_eq!(get_version(shard.execute_request(build_lookup("key", uuid))), version);
    }
    shard.run_ticks(2);
    assert_eq!(shard.execute_request(build_lookup("key", later.0)), build_answer(Expired));
}

#[test]
fn rule_10_applies_no_write_twice_under_random_clock_steps() {
    for seed in 0..200 {
        let (mut shard, mut random, mut writes) = (Shard::new(), SmallRng::seed_from_u64(seed), Vec::new());
        for _ in 0..30 {
            if random.random_ratio(1, 4) {
                shard.set_wall_clocks(START_MS + random.random_range(0..20 * RETENTION_MS));
                shard.change_leader();
            }
            let put = build_put("key", shard.generate_uuid(), &[]);
            writes.push((shard.execute_request(put.clone()), put));
            writes.pop_if(|(answer, _)| *answer == build_answer(Expired));
            shard.advance_time(random.random_range(0..2 * RETENTION_MS));
            shard.run_ticks(1);
            for (first_answer, put) in &writes {
                let answer = shard.execute_request(put.clone());
                assert!(
                    answer == *first_answer || answer == build_answer(Expired),
                    "seed {seed}: {answer:?}"
                );
            }
        }
    }
}
