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

fn execute_versioned_write(shard: &mut Shard, key: &str, mutation: Mutation) -> u64 {
    let write = build_write(key, shard.generate_uuid(), Condition::None, mutation);
    get_version(shard.execute_request(set_bucket_properties(write, 0, true)))
}

fn submit_page_scan(shard: &mut Shard, start: &Position) -> zonemeta_replication::ReplyId {
    let ShardRequest::Scan(mut scan) = build_scan(ScanKind::Garbage { min_age_ms: Some(0) }) else {
        unreachable!()
    };
    scan.range.start = scan.range.start.max(start.clone());
    shard.submit_request(ShardRequest::Scan(scan))
}

fn read_page(shard: &mut Shard, start: &Position) -> ScanResponse {
    let reply_id = submit_page_scan(shard, start);
    shard.run_until_idle();
    let Ok(Reply::Scan(response)) = shard.take_answer(reply_id) else { panic!("the scan failed") };
    assert!(response.reached > *start);
    response
}

const KEPT_EXTENT_COUNT: u64 = 49_000;

/// Releases all of the volumes 1 and 2, while seven versions keep every second byte at the start of volume 1.
fn start_with_fragmented_garbage() -> Shard {
    let mut shard = Shard::new();
    let versions = [1, 2].map(|volume_id| {
        execute_versioned_write(&mut shard, KEY, build_mutation(&[build_location(volume_id)]))
    });
    let build_extent =
        |index: u64| Location { offset: Some(2 * index), length: Some(1), ..build_location(1) };
    for first_index in 0..7 {
        let extents = Vec::from_iter((first_index..KEPT_EXTENT_COUNT).step_by(7).map(build_extent));
        execute_versioned_write(&mut shard, KEY, build_mutation(&extents));
    }
    versions.into_iter().for_each(|version| {
        _ = execute_versioned_write(&mut shard, KEY, Mutation::DeleteVersion { version })
    });
    shard
}

#[test]
fn list_exactly_the_gaps_of_a_key_with_many_extents_in_one_pass() {
    let build_gap = |index: u64| {
        let length = (index + 1 < KEPT_EXTENT_COUNT).then_some(1);
        Location { offset: Some(2 * index + 1), length, ..build_location(1) }
    };
    let expected = Vec::from_iter((0..KEPT_EXTENT_COUNT).map(build_gap).chain([build_location(2)]));
    let mut shard = start_with_fragmented_garbage();
    for acknowledges in [false, true] {
        let (mut start, mut listed) = (Position::from_slot(0), Vec::new());
        while !start.0.ends_with(&[0xFF]) || start.0.len() != STRIPE_PREFIX_BYTES + 1 {
            let page = read_page(&mut shard, &start);
            for entry in page.entries {
                let ListEntry::Garbage { uuid, locations, .. } = entry else { panic!("expected garbage") };
                assert!(locations.len() <= 30_000);
                listed.extend(locations);
                if acknowledges {
                    acknowledge_entry(&mut shard, uuid);
                }
            }
            start = page.reached;
        }
        listed.sort();
        assert!(listed == expected, "{} locations are listed", listed.len());
    }
    assert!(shard.list_rows(GARBAGE_FAMILY).is_empty());
}

#[test]
fn list_the_lower_part_of_a_row_only_once_its_division_is_applied() {
    let mut shard = start_with_fragmented_garbage();
    let reply_id = submit_page_scan(&mut shard, &LAYOUT.locate_key(KEY));
    shard.finish_reads();
    assert!(!shard.responses.contains_key(&reply_id));
    shard.commit_proposals();
    assert!(matches!(shard.take_answer(reply_id), Ok(Reply::Scan(page)) if page.entries.len() == 1));
}

#[test]
fn read_a_long_history_only_for_a_page_that_starts_at_its_key() {
    let mut shard = Shard::new();
    let position = LAYOUT.locate_key(KEY);
    let is_earlier = |key: &String| LAYOUT.locate_key(key).0[..2] == position.0[..2];
    let earlier_key = (0..).map(|index| format!("a{index}")).find(is_earlier).unwrap();
    for (key, version_count) in [(&earlier_key[..], 1), (KEY, 3000)] {
        let versions = Vec::from_iter((0..version_count).map(|volume_id| {
            execute_versioned_write(&mut shard, key, build_mutation(&[build_location(volume_id)]))
        }));
        execute_versioned_write(&mut shard, key, Mutation::DeleteVersion { version: versions[0] });
    }
    // A read of the oldest versions fails.
    let build_version_key = |version: u64| {
        [&[zonemeta_objects::rows::VERSION_FAMILY], &position.0[..], &[0], &(!version).to_be_bytes()].concat()
    };
    shard.engine.damage_span((build_version_key(1000), build_version_key(0)));
    let page = read_page(&mut shard, &Position::from_slot(0));
    assert_eq!((page.entries.len(), &page.reached), (1, &position));
    shard.engine.clear_damage();
    assert_eq!(read_page(&mut shard, &position).entries.len(), 1);
}
