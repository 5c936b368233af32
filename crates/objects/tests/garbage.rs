//! The grace period, exclusion of live locations, acknowledgement, and the remaining rows of a deleted bucket.

mod common;
#[path = "garbage/holds.rs"]
mod holds;

use common::*;
use zonemeta_objects::rows::{GARBAGE_FAMILY, OUTCOME_FAMILY};
use zonemeta_protocol::*;

const KEY: &str = "key";
/// A listing adds this to every minimum age but 0.
const MAX_COMMIT_TIME_MS: u64 = 1000;
const LISTED_AGE_MS: u64 = GRACE_PERIOD_MS + MAX_COMMIT_TIME_MS;

fn build_scan(kind: ScanKind) -> ShardRequest {
    let range = LAYOUT.iter_stripe_ranges().find(|range| range.contains(&LAYOUT.locate_key(KEY))).unwrap();
    ShardRequest::Scan(ScanRequest {
        range,
        prefix_length: 0,
        delimiter: String::new(),
        max_entries: 1000,
        max_content_bytes: u32::MAX,
        kind,
    })
}

/// Returns each entry's UUID and volume IDs.
fn list_entries(shard: &mut Shard, min_age_ms: Option<u64>) -> Vec<(Uuid, Vec<u64>)> {
    let Ok(Reply::Scan(response)) = shard.execute_request(build_scan(ScanKind::Garbage { min_age_ms }))
    else {
        panic!("the scan failed")
    };
    let entries = response.entries.into_iter().map(|entry| match entry {
        ListEntry::Garbage { uuid, locations, .. } => {
            (uuid, locations.iter().map(|location| location.volume_id).collect())
        }
        entry => panic!("entry is {entry:?}; expected garbage"),
    });
    entries.collect()
}

fn list_volume_ids(shard: &mut Shard, min_age_ms: Option<u64>) -> Vec<u64> {
    list_entries(shard, min_age_ms).into_iter().flat_map(|(_, volume_ids)| volume_ids).collect()
}

fn put_volumes(shard: &mut Shard, volume_ids: &[u64]) -> (Uuid, u64) {
    shard.put_object(KEY, &volume_ids.iter().copied().map(build_location).collect::<Vec<_>>())
}

fn acknowledge_entry(shard: &mut Shard, uuid: Uuid) {
    let request = ShardRequest::AcknowledgeGarbage { position: LAYOUT.locate_key(KEY), uuid };
    assert_eq!(shard.execute_request(request), Ok(Reply::Done));
}

fn has_remaining_rows(shard: &mut Shard) -> bool {
    find_purge_bound_ms(shard).is_none()
}

/// Returns `used_end_ms` if the bucket has no remaining rows.
fn find_purge_bound_ms(shard: &mut Shard) -> Option<u64> {
    let answer = shard.execute_request(build_scan(ScanKind::RemainingRows));
    let Ok(Reply::RemainingRows { has_rows, used_end_ms, .. }) = answer else {
        panic!("answer is {answer:?}; expected remaining rows")
    };
    (!has_rows).then_some(used_end_ms)
}

#[test]
fn list_garbage_only_after_the_grace_period() {
    let mut shard = Shard::new();
    put_volumes(&mut shard, &[1]);
    put_volumes(&mut shard, &[2]);
    assert_eq!(list_volume_ids(&mut shard, Some(0)), [1]);
    shard.advance_time(LISTED_AGE_MS - 1);
    assert_eq!(list_volume_ids(&mut shard, None), []);
    shard.advance_time(1);
    assert_eq!(list_volume_ids(&mut shard, None), [1]);
}

#[test]
fn rule_10_neither_wall_clocks_nor_downtime_shorten_the_grace_period() {
    let mut shard = Shard::new();
    put_volumes(&mut shard, &[1]);
    put_volumes(&mut shard, &[2]);
    shard.advance_time(10 * GRACE_PERIOD_MS);
    shard.change_leader();
    assert_eq!(list_volume_ids(&mut shard, None), []);
    shard.set_wall_clocks(shard.now.wall_ms + 10 * GRACE_PERIOD_MS);
    assert_eq!(list_volume_ids(&mut shard, None), []);

    // The shard's time is now behind for good, which does not delay new garbage.
    put_volumes(&mut shard, &[3]);
    shard.advance_time(LISTED_AGE_MS);
    assert_eq!(list_volume_ids(&mut shard, None), [1, 2]);
}

#[test]
fn rule_13_restarts_the_grace_period_of_a_location_that_is_referenced_again() {
    let mut shard = Shard::new();
    put_volumes(&mut shard, &[1, 2]);
    put_volumes(&mut shard, &[]);
    shard.advance_time(LISTED_AGE_MS);
    put_volumes(&mut shard, &[1]);
    assert_eq!(list_volume_ids(&mut shard, Some(0)), [2]);
    put_volumes(&mut shard, &[]);
    let [(uuid, volume_ids)] = &list_entries(&mut shard, None)[..] else { panic!("expected one entry") };
    assert_eq!(volume_ids, &[2]);
    acknowledge_entry(&mut shard, *uuid);
    shard.advance_time(LISTED_AGE_MS);
    assert_eq!(list_volume_ids(&mut shard, None), [1]);
}

#[test]
fn acknowledge_an_entry_without_garbage_on_behalf_of_the_collector() {
    let mut shard = Shard::new();
    let (uuid, _) = put_volumes(&mut shard, &[1]);
    put_volumes(&mut shard, &[]);
    put_volumes(&mut shard, &[1]);
    assert_eq!(list_entries(&mut shard, Some(0)), []);
    let request = Box::new(ShardRequest::AcknowledgeGarbage { position: LAYOUT.locate_key(KEY), uuid });
    assert_eq!(shard.operations, [Operation::CallShard { shard_id: shard.descriptor.id, request }]);
}

#[test]
fn keep_the_outcome_of_acknowledged_garbage_until_it_expires() {
    let mut shard = Shard::new();
    let (uuid, version) = put_volumes(&mut shard, &[1]);
    put_volumes(&mut shard, &[2]);
    acknowledge_entry(&mut shard, uuid);
    acknowledge_entry(&mut shard, uuid);
    shard.change_leader();
    assert_eq!(get_version(shard.execute_request(build_put(KEY, uuid, &[build_location(1)]))), version);
    assert_eq!(list_entries(&mut shard, Some(0)), []);
    shard.advance_time(2 * RETENTION_MS);
    shard.run_ticks(3);
    assert_eq!([OUTCOME_FAMILY, GARBAGE_FAMILY].map(|family| shard.list_rows(family).len()), [0, 0]);
}

#[test]
fn rule_11_reports_remaining_rows_until_outcomes_expire_and_garbage_is_acknowledged() {
    let mut shard = Shard::new();
    assert!(has_remaining_rows(&mut shard), "a bucket that is not deleted can still get rows");
    let (uuid, _) = put_volumes(&mut shard, &[1]);
    let delete_uuid = shard.generate_uuid();
    get_version(shard.execute_request(build_delete(KEY, delete_uuid)));
    shard.execute_request(build_state_change(1, BucketState::Deleted)).unwrap();
    shard.advance_time(2 * RETENTION_MS);
    shard.run_ticks(3);
    assert!(has_remaining_rows(&mut shard));
    assert_eq!(list_volume_ids(&mut shard, None), [1]);
    acknowledge_entry(&mut shard, uuid);
    assert!(!has_remaining_rows(&mut shard));
}

#[test]
fn rule_10_starts_the_shard_time_only_from_a_known_median() {
    let mut shard = Shard::new();
    shard.median_clock.earliest_ms = START_MS / 2;
    let (uuid, _) = put_volumes(&mut shard, &[1]);
    put_volumes(&mut shard, &[2]);
    shard.set_wall_clocks(START_MS);
    assert_eq!(list_volume_ids(&mut shard, None), []);
    shard.advance_time(RETENTION_MS + 1);
    assert_eq!(list_volume_ids(&mut shard, None), [1]);
    assert_eq!(shard.execute_request(build_lookup(KEY, uuid)), build_answer(WriteOutcome::Expired));
}

#[test]
fn rule_11_excludes_unused_future_times_from_the_purge_bound() {
    let mut shard = Shard::new();
    let uuid = shard.generate_uuid();
    shard.execute_request(build_delete(KEY, uuid)).unwrap();
    shard.execute_request(build_state_change(1, BucketState::Deleted)).unwrap();
    shard.set_wall_clocks(START_MS + 26 * RETENTION_MS);
    shard.run_ticks(2 * RETENTION_MS / 1000);
    let bound_ms = find_purge_bound_ms(&mut shard).unwrap();
    assert!((START_MS + 1..START_MS + RETENTION_MS).contains(&bound_ms), "bound_ms is {bound_ms}");
}

#[test]
fn rule_11_delays_the_purge_until_the_horizon_covers_every_purged_outcome() {
    let mut shard = Shard::new();
    shard.set_wall_clocks(START_MS + 8 * RETENTION_MS);
    let uuid = shard.generate_uuid();
    shard.execute_request(build_delete(KEY, uuid)).unwrap();
    shard.execute_request(build_state_change(1, BucketState::Deleted)).unwrap();
    shard.run_ticks(3 * RETENTION_MS / 1000);
    assert!(shard.list_rows(OUTCOME_FAMILY).is_empty());
    shard.set_wall_clocks(START_MS + 3 * RETENTION_MS);
    assert_eq!(find_purge_bound_ms(&mut shard), None);
    shard.advance_time(9 * RETENTION_MS);
    assert!(find_purge_bound_ms(&mut shard).unwrap() > get_uuid_time_ms(uuid));
}

#[test]
fn exclude_the_wait_for_a_quorum_from_the_grace_period() {
    for (is_proposed, tick_count) in [(true, 0), (true, 4), (false, 4)] {
        let mut shard = Shard::new();
        put_volumes(&mut shard, &[1]);
        let uuid = shard.generate_uuid();
        let reply_id = shard.submit_request(build_delete(KEY, uuid));
        shard.finish_reads();
        if is_proposed {
            shard.take_proposals();
        }
        shard.advance_time(GRACE_PERIOD_MS);
        for _ in 0..tick_count {
            shard.send_tick();
            shard.advance_time(1000);
        }
        // Readers get the location until the delete is applied.
        shard.run_until_idle();
        shard.take_answer(reply_id).unwrap();
        assert_eq!(list_volume_ids(&mut shard, None), []);
        assert_eq!(list_volume_ids(&mut shard, Some(1001)), []);
        shard.advance_time(GRACE_PERIOD_MS);
        assert_eq!(list_volume_ids(&mut shard, None), [1]);
    }
}

#[test]
fn start_the_grace_period_no_earlier_than_the_commit() {
    for commit_time_ms in [1, 400, MAX_COMMIT_TIME_MS, 60_000] {
        let mut shard = Shard::new();
        put_volumes(&mut shard, &[1]);
        let uuid = shard.generate_uuid();
        shard.submit_request(build_delete(KEY, uuid));
        shard.finish_reads();
        shard.take_proposals();
        shard.advance_time(commit_time_ms);
        shard.run_until_idle();
        shard.advance_time(GRACE_PERIOD_MS - 1);
        assert_eq!(list_volume_ids(&mut shard, None), [], "commit_time_ms is {commit_time_ms}");
    }
}
