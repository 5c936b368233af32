//! The imports of a restore into a versioned bucket, which read no history where a scan has found none.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zonemeta_objects::rows::{RECORD_FAMILY, VERSION_FAMILY};
use zonemeta_protocol::*;

use crate::bucket::{self, RESTORED_FLOOR};
use crate::common::*;

const NOT_IMPORTED: WriteOutcome = WriteOutcome::Failed(WriteFailure::NotImported);

fn list_keys_by_position(key_count: usize) -> Vec<String> {
    let mut keys = Vec::from_iter((0..key_count).map(|index| format!("key-{index}")));
    keys.sort_by_key(|key| LAYOUT.locate_key(key));
    keys
}

fn build_import(shard: &mut Shard, key: &str, version: u64, is_delete_marker: bool) -> ShardRequest {
    let record = Record { version, revision: version, modified_at: Timestamp(version), ..Record::default() };
    let mutation = Mutation::Import(
        ImportedVersion { record, is_delete_marker, restore_deleted: true, ..Default::default() }.into(),
    );
    set_bucket_properties(build_write(key, shard.generate_uuid(), Condition::None, mutation), 0, true)
}

#[test]
fn import_keys_without_history_in_one_proposal_and_without_read_jobs() {
    let (mut shard, keys) = (Shard::new(), list_keys_by_position(100));
    let request = build_import(&mut shard, &keys[0], 5, true);
    assert_eq!(get_version(shard.execute_request(request)), 5);
    let initial_commit_count = shard.commit_count;
    let reply_ids = Vec::from_iter(keys[1..].iter().map(|key| {
        let request = build_import(&mut shard, key, 5, false);
        shard.submit_request(request)
    }));
    assert!(shard.read_jobs.is_empty());
    shard.commit_proposals();
    assert_eq!(shard.commit_count, initial_commit_count + 1);
    reply_ids.into_iter().for_each(|reply_id| assert_eq!(get_version(shard.take_answer(reply_id)), 5));
}

#[test]
fn find_a_marker_that_was_unapplied_when_the_scan_was_requested() {
    let (mut shard, keys) = (Shard::new(), list_keys_by_position(3));
    let request = build_import(&mut shard, &keys[2], 5, true);
    shard.submit_request(request);
    shard.finish_reads();
    let request = build_import(&mut shard, &keys[0], 5, false);
    shard.submit_request(request);
    shard.run_until_idle();
    let request = build_import(&mut shard, &keys[2], 5, true);
    assert_eq!(shard.execute_request(request), build_answer(NOT_IMPORTED));
}

/// The reference has a new leader for each import, which knows no range.
#[test]
fn match_sequential_imports_in_any_order_of_reads_and_commits() {
    let keys = list_keys_by_position(24);
    for seed in 0..500 {
        let (mut shard, mut reference) = (Shard::new(), Shard::new());
        let (mut random, mut expected_answers) = (SmallRng::seed_from_u64(seed), Vec::new());
        shard.set_miss_probability(if seed % 2 == 0 { 0.0 } else { 0.3 });
        for _ in 0..200 {
            match random.random_range(0..5) {
                0 => {
                    let key = &keys[random.random_range(0..keys.len())];
                    let request = build_import(&mut shard, key, random.random_range(1..4), random.random());
                    reference.change_leader();
                    let expected = reference.execute_request(request.clone());
                    expected_answers.push((shard.submit_request(request), expected));
                }
                1 => shard.take_proposals(),
                2 if !shard.proposals.is_empty() => {
                    shard.write_proposal();
                    shard.report_applied();
                }
                3 if !shard.read_jobs.is_empty() => {
                    shard.run_read_job(random.random_range(0..shard.read_jobs.len()))
                }
                4 if !shard.read_outputs.is_empty() => {
                    shard.deliver_read_output(random.random_range(0..shard.read_outputs.len()))
                }
                _ => {}
            }
        }
        shard.run_until_idle();
        for (reply_id, expected) in expected_answers {
            assert_eq!(shard.take_answer(reply_id), expected, "seed {seed}");
        }
        for family in [RECORD_FAMILY, VERSION_FAMILY] {
            assert_eq!(shard.list_rows(family), reference.list_rows(family), "seed {seed}");
        }
    }
}

fn restore_unless_deleted(shard: &mut Shard, key: &str, is_versioned: bool) -> Answer {
    let import = ImportedVersion { restore_deleted: true, ..bucket::build_import(5, 5, 1, &[1]) };
    let write =
        build_write(key, shard.generate_uuid(), Condition::IfNotDeleted, Mutation::Import(import.into()));
    shard.execute_request(set_bucket_properties(write, RESTORED_FLOOR, is_versioned))
}

#[test]
fn undo_no_delete_in_a_repeated_restore() {
    for (is_versioned, delete) in [(false, Mutation::Delete), (true, Mutation::DeleteVersion { version: 5 })]
    {
        let mut shard = Shard::new();
        assert_eq!(get_version(restore_unless_deleted(&mut shard, "key", is_versioned)), 5);
        let write = build_write("key", shard.generate_uuid(), Condition::None, delete);
        get_version(shard.execute_request(set_bucket_properties(write, RESTORED_FLOOR, is_versioned)));
        shard.change_leader();
        let skipped = build_answer(WriteOutcome::Failed(WriteFailure::NotImported));
        assert_eq!(restore_unless_deleted(&mut shard, "key", is_versioned), skipped);
        assert_eq!(get_version(restore_unless_deleted(&mut shard, "other", is_versioned)), 5);
    }
}

#[test]
fn refuse_a_repeated_restore_once_the_tombstones_are_discarded() {
    let mut shard = Shard::new();
    let is_in_stripe = |key: &String| LAYOUT.locate_key(key).0[..2] == LAYOUT.locate_key("key").0[..2];
    for key in (0..).map(|index| format!("{index:01000}")).filter(is_in_stripe).take(300) {
        let delete = build_delete(&key, shard.generate_uuid());
        get_version(shard.execute_request(delete));
    }
    let delete = build_delete("key", shard.generate_uuid());
    get_version(shard.execute_request(delete));
    shard.run_ticks(1);
    shard.advance_time(2 * RETENTION_MS);
    shard.run_ticks(3);
    let refused = build_answer(WriteOutcome::Failed(WriteFailure::MayBeCollected));
    assert_eq!(restore_unless_deleted(&mut shard, "key", false), refused);
}
