//! The pages of `scan_objects`, and the cost of passes over garbage and outcomes.

mod common;

use common::*;
use zonemeta_objects::rows::OUTCOME_FAMILY;
use zonemeta_protocol::*;

fn build_scan(start: &Position, kind: &BulkScanKind, max_rows: u32) -> ShardRequest {
    let range = PositionRange { start: start.clone(), end: Position::from_slot(SLOT_COUNT) };
    ShardRequest::BulkScan(Box::new(BulkScan {
        range,
        is_single_bucket: false,
        max_rows,
        kind: kind.clone(),
    }))
}

/// Returns the rows and the scanned count. Calls `change_shard` with the number of pages after each.
fn run_scan(
    shard: &mut Shard,
    kind: BulkScanKind,
    max_rows: u32,
    mut change_shard: impl FnMut(&mut Shard, usize),
) -> (Vec<BulkRow>, u64) {
    let (mut start, mut rows, mut scanned_count, mut page_count) = (Position::from_slot(0), Vec::new(), 0, 0);
    while start < Position::from_slot(SLOT_COUNT) {
        let answer = shard.execute_request(build_scan(&start, &kind, max_rows));
        let Ok(Reply::BulkPage(page)) = answer else { panic!("answer is {answer:?}; expected a page") };
        assert!(page.reached > start && page.rows.len() <= max_rows as usize);
        (start, scanned_count, page_count) =
            (page.reached, scanned_count + page.scanned_count, page_count + 1);
        rows.extend(page.rows);
        change_shard(shard, page_count);
    }
    (rows, scanned_count)
}

fn select_volumes(volume_ids: &[u64]) -> BulkScanKind {
    BulkScanKind::Objects(ObjectFilter {
        volume_ids: volume_ids.to_vec(),
        sealed_at: None,
        ..Default::default()
    })
}

fn write_versioned(shard: &mut Shard, key: &str, mutation: Mutation) -> u64 {
    let write = build_write(key, shard.generate_uuid(), Condition::None, mutation);
    get_version(shard.execute_request(set_bucket_properties(write, 0, true)))
}

fn put_version(shard: &mut Shard, key: &str, volume_id: u64) -> u64 {
    write_versioned(shard, key, build_mutation(&[build_location(volume_id)]))
}

fn put_part(shard: &mut Shard, upload_id: u64, part_number: u32, volume_id: u64) {
    let part = Box::new(Part { part_number, locations: vec![build_location(volume_id)], ..Part::default() });
    write_versioned(shard, "key", Mutation::PutPart { upload_id, part });
}

fn list_versions(rows: &[BulkRow]) -> Vec<(u64, bool)> {
    let versions = rows.iter().filter_map(|row| {
        let RowContent::Version { is_latest, record } = &row.content else { return None };
        Some((Record::unpack_bytes(record).unwrap().version, *is_latest))
    });
    versions.collect()
}

#[test]
fn return_each_version_once_while_it_becomes_noncurrent_or_current() {
    for (changed_page, is_promotion) in (1..8).flat_map(|page| [(page, false), (page, true)]) {
        let mut shard = Shard::new();
        let mut versions = Vec::from_iter((0..4).map(|_| put_version(&mut shard, "key", 1)));
        let deleted = if is_promotion { versions.split_off(1) } else { Vec::new() };
        let (rows, _) = run_scan(&mut shard, select_volumes(&[]), 1, |shard, page_count| {
            if page_count == changed_page && is_promotion {
                deleted.iter().for_each(|&version| {
                    _ = write_versioned(shard, "key", Mutation::DeleteVersion { version })
                });
            } else if page_count == changed_page {
                put_version(shard, "key", 1);
            }
        });
        let scanned = list_versions(&rows).into_iter().rev().map(|(version, _)| version);
        assert_eq!(Vec::from_iter(scanned.filter(|version| versions.contains(version))), versions);
    }
}

#[test]
fn mark_only_the_newest_version_as_latest_at_any_page_size() {
    let mut shard = Shard::new();
    let upload_id =
        write_versioned(&mut shard, "key", Mutation::CreateUpload { metadata: Default::default() });
    (1..=2).for_each(|part_number| put_part(&mut shard, upload_id, part_number, 1));
    let versions = [Mutation::Delete, build_mutation(&[]), Mutation::Delete]
        .map(|write| write_versioned(&mut shard, "key", write));
    for max_rows in 1..7 {
        let (rows, _) = run_scan(&mut shard, select_volumes(&[]), max_rows, |_, _| {});
        assert_eq!(rows.len(), 5);
        assert_eq!(list_versions(&rows), [(versions[2], true), (versions[1], false), (versions[0], false)]);
    }
}

#[test]
fn report_a_key_whose_reference_moves_between_a_part_and_a_record() {
    for (changed_page, is_in_part) in (1..4).flat_map(|page| [(page, false), (page, true)]) {
        let mut shard = Shard::new();
        let upload_id =
            write_versioned(&mut shard, "key", Mutation::CreateUpload { metadata: Default::default() });
        // These exceed the work limit of a page.
        let location = Location { blob_id: [7; 64][..].into(), ..build_location(1) };
        (0..8).for_each(|_| {
            _ = write_versioned(&mut shard, "key", build_mutation(&vec![location.clone(); 10_000]))
        });
        let version = put_version(&mut shard, "key", if is_in_part { 1 } else { 9 });
        put_part(&mut shard, upload_id, 1, if is_in_part { 9 } else { 1 });
        let (rows, _) = run_scan(&mut shard, select_volumes(&[9, 5]), 1, |shard, page_count| {
            if page_count == changed_page && is_in_part {
                let parts = vec![PartReference { part_number: 1, checksum: HexBytes::default() }];
                let completion = UploadCompletion { upload_id, parts, checksum: HexBytes::default() };
                write_versioned(shard, "key", Mutation::CompleteUpload(Box::new(completion)));
            } else if page_count == changed_page {
                put_part(shard, upload_id, 2, 9);
                write_versioned(shard, "key", Mutation::DeleteVersion { version });
            }
        });
        assert!(!rows.is_empty(), "changed_page is {changed_page} and is_in_part is {is_in_part}");
    }
}

#[test]
fn find_young_garbage_only_after_the_request_ids_have_expired() {
    let mut shard = Shard::new();
    shard.put_object("key", &[build_location(9)]);
    let kind = BulkScanKind::Objects(ObjectFilter {
        volume_ids: vec![9],
        sealed_at: Some(Timestamp(START_MS)),
        ..Default::default()
    });
    let scan = build_scan(&Position::from_slot(0), &kind, 1);
    assert_invalid(shard.execute_request(scan.clone()), "Repeat the request in 3601 s");
    shard.advance_time(RETENTION_MS + 1);
    assert!(matches!(shard.execute_request(scan), Err(Rejection::Overloaded { .. })));
    shard.put_object("key", &[build_location(1)]);
    assert_eq!(run_scan(&mut shard, select_volumes(&[9]), 1, |_, _| {}).0, []);
    let (rows, _) = run_scan(&mut shard, kind, 1, |_, _| {});
    assert!(matches!(&rows[..], [BulkRow { content: RowContent::Garbage { .. }, .. }]), "{rows:?}");
}

fn release_location(shard: &mut Shard, key: &str) {
    shard.put_object(key, &[build_location(1)]);
    shard.put_object(key, &[]);
}

#[test]
fn read_only_the_chunks_with_due_garbage() {
    let mut shard = Shard::new();
    let run_pass = |shard: &mut Shard| {
        let (rows, scanned_count) =
            run_scan(shard, BulkScanKind::Garbage { min_age_ms: None }, 1000, |_, _| {});
        (rows.len(), scanned_count)
    };
    shard.put_object("start", &[]);
    shard.advance_time(2 * GRACE_PERIOD_MS);
    release_location(&mut shard, "key-2500-old");
    shard.advance_time(GRACE_PERIOD_MS / 2);
    (0..5000).for_each(|index| release_location(&mut shard, &format!("key-{index}")));
    assert_eq!([run_pass(&mut shard), run_pass(&mut shard)], [(0, 5001), (0, 0)]);
    shard.advance_time(GRACE_PERIOD_MS / 2 + 1000);
    assert!(matches!(run_pass(&mut shard), (1, ..=128)));
    release_location(&mut shard, "key-4000-new");
    shard.advance_time(GRACE_PERIOD_MS + 1000);
    assert_eq!(run_pass(&mut shard), (5002, 5002));
}

#[test]
fn purge_a_burst_of_outcomes_promptly_in_an_idle_shard() {
    let mut shard = Shard::new();
    (0..5000).for_each(|_| _ = shard.put_object("key", &[]));
    shard.advance_time(2 * RETENTION_MS);
    shard.run_ticks(3);
    assert_eq!(shard.list_rows(OUTCOME_FAMILY).len(), 0);
}
