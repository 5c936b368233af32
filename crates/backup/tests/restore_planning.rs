//! The restorable times of a backup, its buckets at one time, and the undoing of one key.

use zonemeta_backup::*;
use zonemeta_protocol::*;

/// Each of `shares` is the time of its scan, if that is complete, and its resolved time.
fn build_generation(number: u64, previous_end: Option<u64>, shares: &[(Option<u64>, u64)]) -> Generation {
    let plan = Plan {
        hold_id: number,
        previous_end: previous_end.map(Timestamp),
        shares: vec![vec![String::new()]; shares.len()],
        ..Plan::default()
    };
    let mut generation = Generation::new(number, plan);
    for (manifest, &(scan_time, resolved_time)) in generation.manifests.iter_mut().zip(shares) {
        (manifest.scans[0].is_complete, manifest.scans[0].time) =
            (scan_time.is_some(), Timestamp(scan_time.unwrap_or(0)));
        manifest.feeds[0].resolved_time = Some(Timestamp(resolved_time));
    }
    generation
}

/// Returns the numbers of the generations that restore `as_of`.
fn select_generations(backup: &Backup, as_of: u64, present: Option<u64>) -> Option<Vec<u64>> {
    let interval = backup.select_interval(Some(Timestamp(as_of)), present.map(Timestamp)).ok()?;
    Some(interval.generations.iter().map(|generation| generation.number).collect())
}

#[test]
fn restore_from_the_latest_complete_scan_and_never_across_a_gap() {
    let generations = vec![
        build_generation(1, None, &[(Some(10), 32), (Some(15), 30)]),
        build_generation(2, Some(30), &[(Some(40), 50), (Some(35), 55)]),
        build_generation(3, None, &[(Some(70), 80)]),
        build_generation(4, Some(80), &[(Some(85), 95), (None, 90)]),
    ];
    let mut backup = Backup { generations };
    for (as_of, expected) in [
        (14, &[][..]),
        (15, &[1, 2]),
        (39, &[1, 2]),
        (40, &[2]),
        (50, &[2]),
        (51, &[]),
        (69, &[]),
        (90, &[3, 4]),
        (91, &[]),
    ] {
        assert_eq!(
            select_generations(&backup, as_of, None).unwrap_or_default(),
            expected,
            "as_of is {as_of}"
        );
    }
    assert_eq!(
        [60, 100, 101].map(|as_of| select_generations(&backup, as_of, Some(100))),
        [None, Some(vec![3, 4]), None]
    );

    // Release 0.4.0 has replaced a manifest with an older one.
    backup.generations[0].manifests[1].feeds[0].resolved_time = Some(Timestamp(25));
    assert_eq!([25, 26].map(|as_of| select_generations(&backup, as_of, None)), [Some(vec![1]), None]);
    backup.generations.drain(..3);
    assert!(backup.select_interval(None, None).unwrap_err().message.contains("00000004/manifest-1.json"));
}

#[test]
fn expire_a_generation_only_after_its_time_its_hold_and_any_later_recovery_hold() {
    let chain = [(1, None), (2, Some(20)), (3, None), (4, Some(40)), (5, Some(50))];
    let mut backup = Backup::default();
    for (number, previous_end) in chain {
        let mut generation =
            build_generation(number, previous_end, &[(Some(10 * number + 5), 10 * number + 10)]);
        generation.plan.hold_id += u64::from(number > 2) << ERA_SHIFT;
        generation.plan.restorable_until = Timestamp(100 + number);
        backup.generations.push(generation);
    }
    let list_numbers = |hold: Option<(u64, HoldState)>, now| {
        let holds = hold.map(|(hold_id, state)| GarbageHold {
            hold_id,
            name: String::new(),
            buckets: Vec::new(),
            state,
            duration_s: 1,
            created_at: Timestamp(0),
            expires_at: Timestamp(0),
        });
        let expired = backup.list_expired_generations(holds.as_slice(), Timestamp(now));
        Vec::from_iter(expired.iter().map(|generation| generation.number))
    };
    assert_eq!(list_numbers(None, 102), [1]);
    assert_eq!(list_numbers(None, 200), [1, 2, 3, 4]);
    assert_eq!(list_numbers(Some((1, HoldState::Finished)), 200), [3, 4]);
    assert_eq!(list_numbers(Some((1 << ERA_SHIFT, HoldState::Recovery)), 200), [3, 4]);
    assert_eq!(list_numbers(Some((1 << ERA_SHIFT, HoldState::Released)), 200), [1, 2, 3, 4]);

    [1, 3, 4]
        .into_iter()
        .for_each(|index| backup.generations[index].manifests[0].scans[0].is_complete = false);
    for (now, expected) in [(103, &[2][..]), (200, &[4, 2])] {
        let abandoned = backup.list_abandoned_scans(&[], Timestamp(now));
        assert_eq!(Vec::from_iter(abandoned.iter().map(|generation| generation.number)), expected);
    }
}

#[test]
fn keep_the_earliest_scan_and_the_stored_changes_when_merging_manifests() {
    let build_manifest = |scan_time, resolved_time, sequence, file_name: &str| Manifest {
        sequence,
        change_files: vec![FileRecord::new(file_name.into(), &[])],
        ..build_generation(1, None, &[(scan_time, resolved_time)]).manifests.remove(0)
    };
    let base = build_manifest(None, 10, 1, "base");
    for (own_scan, stored_scan, stored_end, stored_file, expected) in [
        (Some(40), Some(15), 20, "stored", (Some(15), 20, "stored")),
        (Some(12), Some(15), 60, "stored", (Some(12), 60, "stored")),
        (None, Some(15), 20, "base", (Some(15), 50, "own")),
        (Some(40), None, 60, "base", (Some(40), 60, "base")),
    ] {
        let mut manifest = build_manifest(own_scan, 50, 1, "own");
        manifest.merge_stored(build_manifest(stored_scan, stored_end, 7, stored_file), &base);
        let (scan_time, end) =
            (manifest.find_scan_time().map(|time| time.0), manifest.find_resolved_time().unwrap().0);
        assert_eq!((manifest.sequence, (scan_time, end, &manifest.change_files[0].name[..])), (7, expected));
    }
}

#[test]
fn keep_a_bucket_and_take_its_later_settings_while_the_time_of_a_change_is_unknown() {
    let info = BucketInfo::new(BucketLayout::new(BucketId(1), 1), Timestamp(10), 7);
    let mut entry = CatalogEntry { name: "photos".into(), current: Some(info), ..CatalogEntry::default() };
    let mut records = BucketRecord::from_entry(&entry, Timestamp(0), Timestamp(20));
    entry.updates.pending = Some(BucketSettings { versioning: true, ..BucketSettings::default() });
    records.extend(BucketRecord::from_entry(&entry, Timestamp(20), Timestamp(30)));
    entry.deleted.extend(entry.current.take());
    records.extend(BucketRecord::from_entry(&entry, Timestamp(30), Timestamp(40)));
    let records = BucketRecord::decode_block("changes", &BucketRecord::encode_block(&records)).unwrap();
    let find_versioning = |as_of| {
        let bucket = resolve_buckets(&records, &ChangeTimes::new(), Timestamp(as_of)).remove(&BucketId(1))?;
        bucket.is_restored.then_some(bucket.settings.versioning)
    };
    assert_eq!(
        [9, 10, 20, 21, 39, 40].map(find_versioning),
        [None, Some(false), Some(false), Some(true), Some(true), None]
    );
}

fn build_record(version: u64, revision: u64, size: u64, volume_id: u64) -> Record {
    let content = ObjectContent {
        size,
        locations: vec![Location { volume_id, ..Location::default() }],
        ..ObjectContent::default()
    };
    Record { version, revision, content, ..Record::default() }
}

fn build_change(
    time_ms: u64,
    change_type: ChangeType,
    removed_version: Option<u64>,
    record: Record,
) -> StoredChange {
    let (committed_at, record) = (Timestamp(time_ms), record.pack_bytes().into());
    StoredChange {
        bucket_id: BucketId(1),
        key: "key".into(),
        committed_at,
        change_type,
        removed_version,
        record,
    }
}

#[test]
fn follow_bytes_that_an_overwrite_has_kept_and_select_a_key_regardless_of_relocations() {
    let later = [
        build_change(10, ChangeType::Put, Some(1), build_record(2, 2, 0, 100)),
        build_change(20, ChangeType::Relocate, None, build_record(2, 3, 0, 200)),
    ];
    let plan_undo = |changed_after, changed_before| {
        let options = UndoOptions {
            changed_after: Some(Timestamp(changed_after)),
            changed_before: Some(Timestamp(changed_before)),
            ..UndoOptions::default()
        };
        KeyHistory::replay_changes(&[build_record(1, 1, 5, 100).pack_bytes()], &[], &later)
            .unwrap()
            .plan_undo(&options)
    };
    let condition = Condition::IfRevision { revision: 3, version: Some(2) };
    assert_eq!(plan_undo(9, 11), Undo::Put(condition, build_record(1, 1, 5, 200).content));
    assert_eq!([plan_undo(10, 30), plan_undo(0, 10)], [Undo::Unselected, Undo::Unselected]);
}

#[test]
fn limit_the_controller_time_only_if_both_other_clocks_are_behind_it() {
    for (local_time, resolved_time, expected) in [
        (10_000, Some(9000), 12_000),
        (0, Some(9000), 11_000),
        (0, Some(89_900), 90_000),
        (89_900, None, 90_000),
    ] {
        let time =
            limit_controller_time(Timestamp(90_000), Timestamp(local_time), resolved_time.map(Timestamp));
        assert_eq!(time, Timestamp(expected));
    }
}

#[test]
fn date_a_key_by_the_last_write_of_its_current_record_and_report_a_possible_expiry() {
    let build_deletion = |time_ms, change_type, version| StoredChange {
        record: Default::default(),
        ..build_change(time_ms, change_type, Some(version), Record::default())
    };
    let overwrite = build_change(10, ChangeType::Put, None, build_record(2, 2, 0, 200));
    let plan_undo = |last_change: StoredChange, options| {
        let scanned = [build_record(1, 1, 5, 100).pack_bytes()];
        KeyHistory::replay_changes(&scanned, &[], &[overwrite.clone(), last_change])
            .unwrap()
            .plan_undo(&options)
    };
    let limit = Some(Timestamp(20));
    for (options, omission) in [
        (UndoOptions { changed_before: limit, ..UndoOptions::default() }, Undo::Unselected),
        (UndoOptions { started_at: limit, ..UndoOptions::default() }, Undo::Conflict),
    ] {
        let condition = Condition::IfRevision { revision: 2, version: Some(2) };
        let put = Undo::Put(condition, build_record(1, 1, 5, 100).content);
        assert_eq!(plan_undo(build_deletion(30, ChangeType::DeleteVersion, 1), options), put);
        let update = build_change(30, ChangeType::UpdateMetadata, None, build_record(2, 3, 0, 200));
        assert_eq!(plan_undo(update, options), omission);

        let mut marker = Vec::new();
        pack_record(&RecordStamp { version: 3, revision: 3, modified_at: Timestamp(30) }, None, &mut marker);
        let delete = StoredChange {
            record: marker.into(),
            removed_version: None,
            ..build_deletion(30, ChangeType::Delete, 2)
        };
        assert_eq!(plan_undo(delete.clone(), UndoOptions { expiry_age_ms: Some(31), ..options }), omission);
        assert_eq!(
            plan_undo(delete, UndoOptions { expiry_age_ms: Some(30), ..options }),
            Undo::PossiblyExpired
        );
    }
}

#[test]
fn date_the_creation_and_the_deletion_of_a_bucket_by_its_changes_if_the_controller_clock_was_wrong() {
    let build_info = |id, created_at| {
        BucketInfo::new(BucketLayout::new(BucketId(id), 1), Timestamp(created_at), id.into())
    };
    let list_restored = |records: &[BucketRecord], times: &[(u32, u64, u64)], as_of| {
        let times =
            times.iter().map(|&(id, first, last)| (BucketId(id), (Timestamp(first), Timestamp(last))));
        let buckets = resolve_buckets(records, &times.collect(), Timestamp(as_of));
        Vec::from_iter(buckets.iter().filter(|(_, bucket)| bucket.is_restored).map(|(id, _)| id.0))
    };
    let mut entry =
        CatalogEntry { name: "photos".into(), current: Some(build_info(1, 9000)), ..CatalogEntry::default() };
    assert_eq!(
        list_restored(&BucketRecord::from_entry(&entry, Timestamp(0), Timestamp(9001)), &[(1, 50, 60)], 55),
        [1]
    );
    let mut records = BucketRecord::from_entry(&entry, Timestamp(0), Timestamp(20));
    assert_eq!(list_restored(&records, &[], 55), [1]);

    // The clock is behind at the deletion and the recreation, which happen at about 80.
    entry.deleted.extend(entry.current.replace(build_info(2, 30)));
    records.extend(BucketRecord::from_entry(&entry, Timestamp(40), Timestamp(35)));
    assert_eq!(
        [40, 75, 85].map(|as_of| list_restored(&records, &[(1, 70, 79), (2, 81, 90)], as_of)),
        [[1], [1], [2]]
    );
}

#[test]
fn merge_the_overlapping_periods_in_which_a_clock_was_ahead() {
    let mut manifest = Manifest::default();
    [(10, 20), (50, 60), (15, 30)]
        .into_iter()
        .for_each(|(start, end)| manifest.add_clock_lead(Timestamp(start)..Timestamp(end)));
    let manifest: Manifest = decode_document("manifest", &encode_document(&manifest)).unwrap();
    assert_eq!(manifest.clock_leads, [Timestamp(50)..Timestamp(60), Timestamp(10)..Timestamp(30)]);
}

#[test]
fn leave_a_key_whose_older_version_was_relocated_away_from_shared_locations() {
    let scanned = [2, 1].map(|version| build_record(version, version, 5, 100).pack_bytes());
    let later = [build_change(10, ChangeType::Relocate, None, build_record(1, 3, 5, 200))];
    let history = KeyHistory::replay_changes(&scanned, &[], &later).unwrap();
    assert_eq!(history.plan_undo(&UndoOptions::default()), Undo::Unchanged);
}
