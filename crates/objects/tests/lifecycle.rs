//! Lifecycle rules in one shard: what expires when, and what concurrent writes, clocks and leaders change about that.

mod common;

use common::*;
use zonemeta_objects::rows::{OUTCOME_FAMILY, PART_FAMILY, RECORD_FAMILY, UPLOAD_FAMILY, VERSION_FAMILY};
use zonemeta_protocol::*;
use zonemeta_replication::{MedianClock, StateMachine};

const DAY_MS: u64 = 86_400_000;

fn build_rule(prefix: &str, expire_after_s: Option<u64>, noncurrent_after_s: Option<u64>) -> LifecycleRule {
    LifecycleRule { prefix: prefix.into(), expire_after_s, noncurrent_after_s, ..LifecycleRule::default() }
}

fn submit_settings(shard: &mut Shard, settings: BucketSettings) {
    let command = BucketCommand::MergeDescriptor(settings.into());
    shard.submit_request(BucketRequest { position: Position::from_slot(0), layout: LAYOUT, command }.into());
}

fn start_shard(versioning: bool, lifecycle_rules: Vec<LifecycleRule>) -> Shard {
    let mut shard = Shard::new();
    submit_settings(
        &mut shard,
        BucketSettings {
            generation: 1,
            versioning,
            lifecycle_rules: lifecycle_rules.into(),
            ..Default::default()
        },
    );
    shard.run_ticks(1);
    shard
}

fn execute_mutation(shard: &mut Shard, key: &str, mutation: Mutation) -> u64 {
    let uuid = shard.generate_uuid();
    get_version(shard.execute_request(build_write(key, uuid, Condition::None, mutation)))
}

fn count_rows<const N: usize>(shard: &Shard, families: [u8; N]) -> [usize; N] {
    families.map(|family| shard.list_rows(family).len())
}

/// Lets `duration_ms` pass, and runs the read of the first step, whose result the machine does not get yet.
fn read_next_step(shard: &mut Shard, duration_ms: u64) {
    shard.advance_time(duration_ms);
    shard.send_tick();
    shard.commit_proposals();
    shard.run_read_job(0);
}

#[test]
fn expire_by_the_shortest_active_age_and_release_the_locations() {
    let paused = LifecycleRule { is_paused: true, ..build_rule("", Some(1), None) };
    let mut shard =
        start_shard(false, vec![build_rule("a", Some(20), None), build_rule("a/b", Some(10), None), paused]);
    for (volume_id, key) in (1..).zip(["a/b", "a/c", "b"]) {
        shard.put_object(key, &[build_location(volume_id)]);
    }
    for (tick_count, expected_count) in [(10, 0), (1, 1), (9, 1), (1, 2), (100, 2)] {
        shard.run_ticks(tick_count);
        assert_eq!(shard.list_garbage(), Vec::from_iter((1..=expected_count).map(build_location)));
    }
    assert_eq!(count_rows(&shard, [RECORD_FAMILY, OUTCOME_FAMILY]), [1, 0]);
}

#[test]
fn add_a_marker_then_expire_the_noncurrent_version_and_the_marker() {
    let mut shard = start_shard(true, vec![build_rule("", Some(100), Some(10))]);
    shard.put_object("key", &[build_location(1)]);
    shard.run_ticks(50);
    shard.put_object("key", &[build_location(2)]);
    let stages =
        [(10, [1, 1], 0), (1, [1, 0], 1), (89, [1, 0], 1), (1, [0, 2], 1), (10, [0, 2], 1), (1, [0, 0], 2)];
    for (tick_count, expected_rows, garbage_count) in stages {
        shard.run_ticks(tick_count);
        assert_eq!(count_rows(&shard, [RECORD_FAMILY, VERSION_FAMILY]), expected_rows);
        assert_eq!(shard.list_garbage(), Vec::from_iter((1..=garbage_count).map(build_location)));
    }
}

#[test]
fn keep_a_marker_that_hides_versions_until_a_client_deletes_them() {
    let mut shard = start_shard(true, vec![build_rule("", Some(5), None)]);
    let (_, version) = shard.put_object("key", &[]);
    shard.run_ticks(60);
    assert_eq!(count_rows(&shard, [RECORD_FAMILY, VERSION_FAMILY]), [0, 2]);
    execute_mutation(&mut shard, "key", Mutation::DeleteVersion { version });
    shard.run_ticks(1);
    assert_eq!(count_rows(&shard, [RECORD_FAMILY, VERSION_FAMILY]), [0, 0]);
}

#[test]
fn abort_an_old_upload_and_release_its_parts() {
    let mut shard =
        start_shard(false, vec![LifecycleRule { abort_uploads_after_s: Some(10), ..Default::default() }]);
    let upload_id =
        execute_mutation(&mut shard, "key", Mutation::CreateUpload { metadata: Default::default() });
    let part =
        Part { part_number: 1, size: 1, checksum: Default::default(), locations: vec![build_location(1)] };
    execute_mutation(&mut shard, "key", Mutation::PutPart { upload_id, part: Box::new(part) });
    shard.run_ticks(10);
    assert_eq!(count_rows(&shard, [UPLOAD_FAMILY, PART_FAMILY]), [1, 1]);
    shard.run_ticks(1);
    assert_eq!(count_rows(&shard, [UPLOAD_FAMILY, PART_FAMILY]), [0, 0]);
    assert_eq!(shard.list_garbage(), [build_location(1)]);
}

#[test]
fn keep_a_record_that_is_replaced_before_or_during_the_step() {
    for (is_before_step, miss_probability) in [(true, 0.0), (false, 0.0), (false, 1.0)] {
        let mut shard = start_shard(false, vec![build_rule("", Some(10), None)]);
        shard.put_object("key", &[build_location(1)]);
        shard.set_miss_probability(miss_probability);
        if is_before_step {
            shard.advance_time(11_000);
        } else {
            read_next_step(&mut shard, 11_000);
        }
        let uuid = shard.generate_uuid();
        shard.submit_request(build_put("key", uuid, &[build_location(2)]));
        shard.send_tick();
        shard.run_until_idle();
        assert_eq!(shard.get_record("key").unwrap().content.locations, [build_location(2)]);
        assert_eq!(shard.list_garbage(), [build_location(1)]);
        shard.run_ticks(11);
        assert_eq!(shard.get_record("key"), None);
    }
}

#[test]
fn keep_a_version_that_is_restored_during_the_step() {
    let mut shard = start_shard(true, vec![build_rule("", None, Some(10))]);
    let (_, restored_version) = shard.put_object("key", &[build_location(1)]);
    let version = execute_mutation(&mut shard, "key", Mutation::Delete);
    read_next_step(&mut shard, 11_000);
    let uuid = shard.generate_uuid();
    shard.submit_request(build_write("key", uuid, Condition::None, Mutation::DeleteVersion { version }));
    shard.commit_proposals();
    shard.run_read_job(0);
    shard.deliver_read_output(1);
    shard.run_ticks(30);
    assert_eq!(shard.get_record("key").unwrap().version, restored_version);
    assert_eq!(shard.list_garbage(), []);
}

#[test]
fn expire_the_noncurrent_versions_of_a_key_that_is_written_during_every_step() {
    let mut shard = start_shard(true, vec![build_rule("", None, Some(10))]);
    (1..=500).for_each(|volume_id| _ = shard.put_object("key", &[build_location(volume_id)]));
    read_next_step(&mut shard, 11_000);
    while !shard.read_outputs.is_empty() {
        let uuid = shard.generate_uuid();
        shard.submit_request(build_put("key", uuid, &[]));
        shard.deliver_read_output(0);
        shard.commit_proposals();
        if !shard.read_jobs.is_empty() {
            shard.run_read_job(0);
        }
    }
    assert_eq!(shard.list_garbage(), Vec::from_iter((1..500).map(build_location)));
}

#[test]
fn expire_nothing_after_the_rule_is_paused_during_the_step() {
    let rule = build_rule("", Some(10), None);
    let mut shard = start_shard(false, vec![rule.clone()]);
    shard.put_object("key", &[]);
    read_next_step(&mut shard, 11_000);
    let lifecycle_rules = vec![LifecycleRule { is_paused: true, ..rule }].into();
    submit_settings(&mut shard, BucketSettings { generation: 2, lifecycle_rules, ..Default::default() });
    shard.run_ticks(30);
    assert!(shard.get_record("key").is_some());
}

#[test]
fn read_nothing_until_something_is_due_also_in_a_new_leader_and_a_child() {
    let mut shard = start_shard(false, vec![build_rule("", Some(100), None)]);
    shard.put_object("key", &[]);
    shard.become_child(LAYOUT.locate_key("key"));
    shard.run_ticks(1);
    for _ in 0..98 {
        shard.advance_time(1000);
        shard.send_tick();
        shard.commit_proposals();
        assert!(shard.read_jobs.is_empty());
    }
    shard.change_leader();
    shard.run_ticks(3);
    assert_eq!(shard.get_record("key"), None);
}

#[test]
fn continue_a_pass_across_leaders_and_report_its_lag() {
    let mut shard = start_shard(false, vec![build_rule("", Some(100), None)]);
    shard.put_object("key", &[]);
    shard.run_ticks(50);
    let position = LAYOUT.locate_key("key");
    let keys = (0..).map(|index| format!("a{index}")).filter(|key| LAYOUT.locate_key(key) < position);
    keys.take(5000).for_each(|key| _ = shard.put_object(&key, &[]));
    shard.advance_time(51_000);
    // Each leader completes one step, and three steps reach the key.
    for expected_count in [5001, 5001, 5000] {
        shard.change_leader();
        shard.send_tick();
        shard.finish_reads();
        read_next_step(&mut shard, 1000);
        assert!(shard.get_machine().get_lifecycle_lag().due_ms >= 2000);
        shard.deliver_read_output(0);
        shard.commit_proposals();
        assert_eq!(count_rows(&shard, [RECORD_FAMILY]), [expected_count]);
    }
    shard.run_ticks(1);
    assert_eq!(shard.get_machine().get_lifecycle_lag().due_ms, 0);
}

#[test]
fn expire_nothing_early_after_a_step_of_all_clocks() {
    for (step_ms, changes_leader) in
        [(60_000, false), (60_000, true), (DAY_MS as i64, true), (-(DAY_MS as i64), true)]
    {
        let mut shard = start_shard(false, vec![build_rule("", Some(30), None)]);
        shard.put_object("before", &[]);
        let uuid = shard.generate_uuid();
        shard.set_wall_clocks(shard.now.wall_ms.saturating_add_signed(step_ms));
        shard.run_ticks(1);
        let uuid = if step_ms < 0 { shard.generate_uuid() } else { uuid };
        get_version(shard.execute_request(build_put("during", uuid, &[])));
        if changes_leader {
            shard.change_leader();
        }
        shard.run_ticks(20);
        shard.set_wall_clocks(shard.now.wall_ms.saturating_add_signed(-step_ms));
        shard.run_ticks(8);
        assert_eq!(count_rows(&shard, [RECORD_FAMILY]), [2], "step_ms is {step_ms}");
        shard.run_ticks(5);
        assert_eq!(shard.get_record("before"), None, "step_ms is {step_ms}");
    }
}

#[test]
fn expire_nothing_early_after_a_step_of_all_clocks_during_a_failover() {
    for step_ms in [3000, 20_000, 200_000] {
        let mut shard = start_shard(false, vec![build_rule("", Some(30), None)]);
        shard.put_object("key", &[]);
        shard.advance_time(5000);
        shard.set_wall_clocks(shard.now.wall_ms + step_ms);
        shard.change_leader();
        shard.run_ticks(25);
        assert_eq!(count_rows(&shard, [RECORD_FAMILY]), [1], "step_ms is {step_ms}");
        shard.run_ticks(1);
        assert_eq!(count_rows(&shard, [RECORD_FAMILY]), [0], "step_ms is {step_ms}");
    }
}

#[test]
fn expire_nothing_early_after_a_second_step_just_before_the_first_is_followed() {
    let mut shard = start_shard(false, vec![build_rule("", Some(3700), None)]);
    shard.put_object("key", &[]);
    for (step_ms, tick_count) in [(5000, 3590), (200_000, 105)] {
        shard.set_wall_clocks(shard.now.wall_ms + step_ms);
        shard.run_ticks(tick_count);
    }
    assert_eq!(count_rows(&shard, [RECORD_FAMILY]), [1]);
    shard.run_ticks(1);
    assert_eq!(count_rows(&shard, [RECORD_FAMILY]), [0]);
}

#[test]
fn date_a_record_by_its_request_if_one_of_two_clocks_stood_still_during_an_outage() {
    let mut shard = start_shard(false, vec![build_rule("", Some(30), None)]);
    let stopped_ms = shard.now.wall_ms;
    shard.advance_time(DAY_MS);
    (shard.median_clock.earliest_ms, shard.state_received_at) = (stopped_ms, shard.now.monotonic);
    shard.change_leader();
    shard.put_object("key", &[]);
    assert_eq!(shard.get_record("key").unwrap().modified_at.0, stopped_ms + DAY_MS);
}

/// Restarts after a downtime that one of two clocks has missed, or in which it has run ahead, and puts a record whose request
/// ID has the earlier time. Then corrects the clocks.
fn put_between_two_clocks(shard: &mut Shard, lag_ms: u64, lead_ms: u64) {
    shard.advance_time(lag_ms);
    shard.state_received_at = shard.now.monotonic;
    shard.change_leader();
    let true_ms = shard.now.wall_ms;
    shard.median_clock = MedianClock::new(true_ms - lag_ms, true_ms + lead_ms);
    let uuid = shard.generate_uuid_at(true_ms - lag_ms);
    get_version(shard.execute_request(build_put("key", uuid, &[])));
    assert_eq!(shard.get_record("key").unwrap().modified_at.0, true_ms - lag_ms);
    shard.set_wall_clocks(true_ms);
}

#[test]
fn expire_a_record_at_its_true_age_whichever_of_two_clocks_was_wrong() {
    let rule = build_rule("", Some(4000), None);
    for (lag_ms, lead_ms) in [(8000, 0), (200_000, 0), (DAY_MS, 0), (0, 200_000), (0, DAY_MS)] {
        let mut shard = start_shard(false, vec![rule.clone()]);
        put_between_two_clocks(&mut shard, lag_ms, lead_ms);
        for tick_count in [3000, 900, 99] {
            shard.run_ticks(tick_count);
            shard.change_leader();
        }
        assert_eq!(count_rows(&shard, [RECORD_FAMILY]), [1], "lag_ms is {lag_ms}, lead_ms is {lead_ms}");
        shard.run_ticks(4);
        assert_eq!(count_rows(&shard, [RECORD_FAMILY]), [0], "lag_ms is {lag_ms}, lead_ms is {lead_ms}");
    }
}

#[test]
fn known_issue_date_a_record_by_the_wrong_one_of_two_clocks_if_its_request_id_agrees() {
    let mut shard = start_shard(false, Vec::new());
    shard.median_clock.latest_ms += DAY_MS;
    let uuid = shard.generate_uuid_at(shard.now.wall_ms + DAY_MS);
    get_version(shard.execute_request(build_put("key", uuid, &[])));
    assert_eq!(shard.get_record("key").unwrap().modified_at.0, shard.now.wall_ms + DAY_MS);
}

#[test]
fn expire_nothing_early_if_the_first_rule_was_set_between_two_clocks() {
    let mut shard = start_shard(false, Vec::new());
    shard.median_clock.latest_ms += 60_000;
    let lifecycle_rules = vec![build_rule("", Some(100), None)].into();
    submit_settings(&mut shard, BucketSettings { generation: 2, lifecycle_rules, ..Default::default() });
    shard.run_until_idle();
    put_between_two_clocks(&mut shard, 60_000, 0);
    shard.run_ticks(99);
    assert_eq!(count_rows(&shard, [RECORD_FAMILY]), [1]);
    shard.run_ticks(4);
    assert_eq!(count_rows(&shard, [RECORD_FAMILY]), [0]);
}

#[test]
fn catch_up_at_once_after_a_failover_and_an_hour_after_a_restart() {
    for (downtime_ms, is_restarted, tick_count) in
        [(200_000, false, 2), (DAY_MS, false, 2), (DAY_MS, true, 3602)]
    {
        let mut shard = start_shard(false, vec![build_rule("", Some(downtime_ms / 1000), None)]);
        shard.put_object("key", &[]);
        shard.advance_time(downtime_ms);
        if is_restarted {
            shard.state_received_at = shard.now.monotonic;
        }
        shard.change_leader();
        shard.run_ticks(tick_count - 2);
        assert_eq!(count_rows(&shard, [RECORD_FAMILY]), [1]);
        shard.run_ticks(2);
        assert_eq!(count_rows(&shard, [RECORD_FAMILY]), [0]);
    }
}

#[test]
fn date_a_record_correctly_if_a_new_leader_knows_two_clocks_and_its_own_is_wrong() {
    for error_ms in [-(DAY_MS as i64), -10_000, DAY_MS as i64] {
        let mut shard = start_shard(false, vec![build_rule("", Some(30), None)]);
        shard.advance_time(40_000);
        shard.change_leader();
        let (true_ms, uuid) = (shard.now.wall_ms, shard.generate_uuid());
        let wrong_ms = true_ms.saturating_add_signed(error_ms);
        shard.now.wall_ms = wrong_ms;
        shard.median_clock = MedianClock::new(true_ms.min(wrong_ms), true_ms.max(wrong_ms));
        get_version(shard.execute_request(build_put("key", uuid, &[])));
        assert_eq!(shard.get_record("key").unwrap().modified_at.0, true_ms, "error_ms is {error_ms}");
    }
}

#[test]
fn expire_less_in_each_step_while_a_voter_is_missing() {
    let count_expiries = |is_under_replicated| {
        let mut shard = start_shard(false, vec![build_rule("", Some(10), None)]);
        (0..500).for_each(|index| _ = shard.put_object(&index.to_string(), &[]));
        shard.get_machine().set_under_replicated(is_under_replicated);
        read_next_step(&mut shard, 11_000);
        shard.deliver_read_output(0);
        shard.commit_proposals();
        500 - shard.list_rows(RECORD_FAMILY).len()
    };
    assert_eq!([false, true].map(count_expiries), [192, 64]);
}
