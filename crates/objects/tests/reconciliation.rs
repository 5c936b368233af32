//! A shard's agreement with the catalog after a recovery from a lost quorum.

mod common;

use common::*;
use zonemeta_protocol::BucketState::{Deleted, Fenced, Open};
use zonemeta_protocol::*;
use zonemeta_storage::{Engine, WriteBatchBuilder};

/// `LAYOUT` is in neither set of the catalog.
fn build_reconciliation(shard_era: u64, catalog_era: u64) -> Reconciliation {
    let catalog = CatalogSummary { era: catalog_era, last_bucket_id: BucketId(100), ..Default::default() };
    Reconciliation {
        position: Position::from_slot(0),
        shard_era,
        catalog,
        deletions: Vec::new(),
        epoch: None,
    }
}

fn build_reconciliation_with_bucket(shard_era: u64, catalog_era: u64) -> Reconciliation {
    let mut request = build_reconciliation(shard_era, catalog_era);
    request.catalog.current_ids = BucketIdSet::from_iter([LAYOUT.bucket_id]);
    request
}

fn reconcile_shard(shard: &mut Shard, request: Reconciliation) {
    assert_eq!(shard.execute_request(ShardRequest::Reconcile(Box::new(request))), Ok(Reply::Done));
}

fn recover_shard(shard: &mut Shard) {
    shard.descriptor.generation += 1 << ERA_SHIFT;
    shard.change_leader();
}

fn try_put(shard: &mut Shard) -> Answer {
    let uuid = shard.generate_uuid();
    shard.execute_request(build_put("key", uuid, &[]))
}

fn build_report(shard: &Shard, catalog_era: Option<u64>) -> Operation {
    ControlRequest::ReportReconciliation { descriptor: Box::new(shard.descriptor.clone()), catalog_era }
        .into()
}

#[test]
fn serve_nothing_after_recovery_until_reconciliation_of_own_era() {
    let mut shard = Shard::new();
    recover_shard(&mut shard);
    shard.run_ticks(2);
    assert_eq!(shard.operations, [build_report(&shard, None)]);
    reconcile_shard(&mut shard, build_reconciliation_with_bucket(0, 1));
    assert_eq!(try_put(&mut shard), Err(Rejection::RECONCILING));
    for request in [build_get("key"), build_state_change(1, Fenced)] {
        assert_eq!(shard.execute_request(request), Err(Rejection::RECONCILING));
    }

    shard.operations.clear();
    shard.submit_request(ShardRequest::Reconcile(Box::new(build_reconciliation_with_bucket(1, 0))));
    assert_eq!(shard.operations, []);
    shard.run_until_idle();
    assert_eq!(shard.operations, [build_report(&shard, Some(0))]);
    shard.change_leader();
    shard.put_object("key", &[]);
    recover_shard(&mut shard);
    assert_eq!(try_put(&mut shard), Err(Rejection::RECONCILING));
}

#[test]
fn reject_bucket_whose_tombstone_was_lost_and_keep_its_outcomes() {
    let mut shard = Shard::new();
    let (uuid, version) = shard.put_object("key", &[]);
    recover_shard(&mut shard);
    let mut request = build_reconciliation(1, 0);
    request.catalog.deleted_ids = BucketIdSet::from_iter([LAYOUT.bucket_id]);
    reconcile_shard(&mut shard, request);
    assert_eq!(try_put(&mut shard), Err(Rejection::BucketDeleted));
    assert_eq!(shard.execute_request(build_get("key")), Err(Rejection::BucketDeleted));
    assert_eq!(get_version(shard.execute_request(build_lookup("key", uuid))), version);
}

#[test]
fn reject_lost_bucket_and_its_outcomes_also_in_child_of_later_split() {
    let mut shard = Shard::new();
    let (uuid, _) = shard.put_object("key", &[]);
    reconcile_shard(&mut shard, build_reconciliation(0, 2));
    reconcile_shard(&mut shard, build_reconciliation_with_bucket(0, 1));
    for _ in 0..2 {
        assert_eq!(try_put(&mut shard), Err(Rejection::BucketDeleted));
        for request in [build_get("key"), build_put("key", uuid, &[]), build_lookup("key", uuid)] {
            assert_eq!(shard.execute_request(request), Err(Rejection::BucketDeleted));
        }
        shard.become_child(LAYOUT.locate_key("key"));
    }
}

#[test]
fn serve_bucket_that_was_created_after_reconciliation() {
    let mut shard = Shard::new();
    let mut request = build_reconciliation(0, 1);
    request.catalog.last_bucket_id = BucketId(LAYOUT.bucket_id.0 - 1);
    reconcile_shard(&mut shard, request);
    assert_eq!(shard.put_object("key", &[]).1, 1);
}

#[test]
fn reopen_bucket_whose_deletion_was_lost_and_ignore_its_delayed_requests() {
    for state in [Fenced, Deleted] {
        let mut shard = Shard::new();
        shard.execute_request(build_state_change(3, state)).unwrap();
        reconcile_shard(&mut shard, build_reconciliation_with_bucket(0, 1));
        shard.put_object("key", &[]);
        shard.change_leader();
        shard.execute_request(build_state_change(4, state)).unwrap();
        shard.put_object("key", &[]);

        // A client that has cached the deletion sends the signature of the next bucket.
        let ShardRequest::Write(write) = build_put("key", shard.generate_uuid(), &[]) else { unreachable!() };
        let write = ShardRequest::Write(WriteRequest { signature: Default::default(), ..write });
        assert_eq!(shard.execute_request(write), Err(Rejection::BucketDeleted));

        shard.execute_request(build_state_change((1 << ERA_SHIFT) + 1, Fenced)).unwrap();
        assert_eq!(try_put(&mut shard), Err(Rejection::BucketFenced));
    }
}

#[test]
fn restore_lost_fence_and_lost_reopening() {
    let mut shard = Shard::new();
    for state in [Fenced, Open] {
        recover_shard(&mut shard);
        let mut request = build_reconciliation_with_bucket(shard.descriptor.get_era(), 0);
        request.deletions = vec![(LAYOUT, 1, state)];
        reconcile_shard(&mut shard, request);
        shard.change_leader();
        assert_eq!(try_put(&mut shard).err(), (state == Fenced).then_some(Rejection::BucketFenced));
    }
}

fn build_import(shard: &mut Shard, key: &str, version: u64) -> ShardRequest {
    let content = ObjectContent::default();
    let record = Record { version, revision: version, modified_at: Timestamp(START_MS), content };
    let import = Mutation::Import(Box::new(ImportedVersion { record, ..Default::default() }));
    build_write(key, shard.generate_uuid(), Condition::None, import)
}

#[test]
fn assign_versions_above_lost_imports_and_import_them_again() {
    let mut shard = Shard::new();
    let mut lost_version = limits::MAX_IMPORTED_COUNTER;
    for shard_era in 1..=2 {
        let import = build_import(&mut shard, "other", lost_version + 1);
        assert_invalid(shard.execute_request(import), "expected at most");
        recover_shard(&mut shard);
        reconcile_shard(&mut shard, build_reconciliation_with_bucket(shard_era, 0));
        let (_, version) = shard.put_object("key", &[]);
        assert!(version > lost_version, "version is {version}");
        let import = build_import(&mut shard, "other", version);
        assert_eq!(get_version(shard.execute_request(import)), version);
        let report = shard.execute_request(build_state_change(1, Open));
        assert!(
            matches!(report, Ok(Reply::BucketState { version_counter, .. }) if version_counter == version)
        );
        lost_version = version;
    }
}

#[test]
fn keep_recovered_versions_below_floor_of_earlier_export() {
    let mut shard = Shard::new();
    let import = build_import(&mut shard, "key", limits::MAX_IMPORTED_COUNTER);
    let mut previous_version = get_version(shard.execute_request(import));
    for era in 1..=7 {
        shard.machine_state = zonemeta_objects::skip_lost_values(&shard.machine_state, 1).unwrap().into();
        recover_shard(&mut shard);
        reconcile_shard(&mut shard, build_reconciliation_with_bucket(era, era));
        let (_, version) = shard.put_object("key", &[]);
        // A lost recreation of the bucket adds the shard's counter a second time.
        let max_lost_version = previous_version + (era << 36);
        assert!(
            (max_lost_version + 1..limits::MIN_RESTORED_VERSION_FLOOR).contains(&version),
            "version is {version} in era {era}"
        );
        previous_version = version;
    }
}

/// Returns the version of a deleted object.
fn put_and_delete_object(shard: &mut Shard) -> u64 {
    let (_, version) = shard.put_object("key", &[build_location(1)]);
    let uuid = shard.generate_uuid();
    get_version(shard.execute_request(build_delete("key", uuid)));
    version
}

#[test]
fn refuse_imports_into_reopened_bucket_also_in_child_of_missed_split() {
    let mut shard = Shard::new();
    let version = put_and_delete_object(&mut shard);
    shard.execute_request(build_state_change(1, Deleted)).unwrap();
    reconcile_shard(&mut shard, build_reconciliation_with_bucket(0, 1));
    // A key of the same stripe stands for one whose tombstones the deletion has purged.
    let is_in_stripe = |key: &String| LAYOUT.locate_key(key).0[..2] == LAYOUT.locate_key("key").0[..2];
    let key = (0..).map(|index| format!("other-{index}")).find(is_in_stripe).unwrap();
    let assert_refusal = |shard: &mut Shard| {
        let import = build_import(shard, &key, version);
        assert_eq!(
            shard.execute_request(import),
            build_answer(WriteOutcome::Failed(WriteFailure::MayBeCollected))
        );
    };
    assert_refusal(&mut shard);

    let (start, mut builder) = (LAYOUT.locate_key(&key), WriteBatchBuilder::default());
    zonemeta_objects::copy_stripe_rows(&*shard.engine, &shard.descriptor.range.start, &start, &mut builder)
        .unwrap();
    shard.engine.write(&[builder.take_batch()]).unwrap();
    shard.descriptor.range.start = start.clone();
    recover_shard(&mut shard);
    reconcile_shard(&mut shard, Reconciliation { position: start, ..build_reconciliation_with_bucket(1, 1) });
    assert_refusal(&mut shard);
}

#[test]
fn reject_reads_of_deleted_bucket_while_reconciliation_is_in_flight() {
    for shard_era in [0, 1] {
        let mut shard = Shard::new();
        if shard_era == 0 {
            shard.execute_request(build_state_change(1, Deleted)).unwrap();
        } else {
            shard.put_object("key", &[]);
            recover_shard(&mut shard);
            shard.run_ticks(2);
        }
        let mut request = build_reconciliation(shard_era, 1);
        request.catalog.deleted_ids = BucketIdSet::from_iter([LAYOUT.bucket_id]);
        shard.submit_request(ShardRequest::Reconcile(Box::new(request)));
        assert_eq!(shard.execute_request(build_get("key")), Err(Rejection::BucketDeleted));
    }
}

/// The recovery has lost the record's delete and the fence. The catalog has decided the deletion, but not finished it.
#[test]
fn reject_reads_of_bucket_with_decided_deletion_while_reconciliation_is_in_flight() {
    let mut shard = Shard::new();
    shard.put_object("key", &[]);
    recover_shard(&mut shard);
    shard.run_ticks(2);
    let deletions = vec![(LAYOUT, 1, Deleted)];
    let request = Reconciliation { deletions, ..build_reconciliation_with_bucket(1, 0) };
    shard.submit_request(ShardRequest::Reconcile(Box::new(request)));
    assert_eq!(shard.execute_request(build_get("key")), Err(Rejection::BucketDeleted));
}

/// The deletion's task has found the shard empty, and the recovery has lost the record's delete and the fence.
#[test]
fn reject_reads_of_reappeared_record_until_deletion_is_decided() {
    for decision in [Open, Deleted] {
        let mut shard = Shard::new();
        shard.put_object("key", &[]);
        recover_shard(&mut shard);
        let deletions = vec![(LAYOUT, 1, Fenced)];
        reconcile_shard(&mut shard, Reconciliation { deletions, ..build_reconciliation_with_bucket(1, 0) });
        assert_eq!(shard.execute_request(build_get("key")), Err(Rejection::BucketFenced));
        shard.change_leader();
        assert_eq!(shard.execute_request(build_get("key")), Err(Rejection::BucketFenced));
        shard.submit_request(build_state_change(1, decision));
        assert_eq!(shard.execute_request(build_get("key")).is_ok(), decision == Open);
    }
}

#[test]
fn assign_revisions_above_import_that_replaced_relocated_record_after_recovery() {
    let mut shard = Shard::new();
    reconcile_shard(&mut shard, build_reconciliation_with_bucket(0, 1));
    for version in 1..=3 {
        let import = build_import(&mut shard, "key", version);
        assert_eq!(get_version(shard.execute_request(import)), version);
        shard.change_leader();
        let if_revision = shard.get_record("key").unwrap().revision;
        let relocation = Relocation { version: None, if_revision, locations: vec![build_location(version)] };
        let uuid = shard.generate_uuid();
        get_version(shard.execute_request(build_write(
            "key",
            uuid,
            Condition::None,
            Mutation::Relocate(relocation),
        )));
        let revision = shard.get_record("key").unwrap().revision;
        assert!(revision > if_revision, "revision is {revision} and if_revision is {if_revision}");
    }
}

fn report_counter_after_import_of_locations(shard: &mut Shard) -> u64 {
    let content = ObjectContent { locations: vec![build_location(1)], ..Default::default() };
    let record = Record { version: 1, revision: 1, modified_at: Timestamp(START_MS), content };
    let import = Mutation::Import(Box::new(ImportedVersion { record, ..Default::default() }));
    let uuid = shard.generate_uuid();
    get_version(shard.execute_request(build_write("key", uuid, Condition::None, import)));
    let report = shard.execute_request(build_state_change(1, Fenced));
    let Ok(Reply::BucketState { version_counter, .. }) = report else { panic!("{report:?}") };
    version_counter
}

#[test]
fn assign_versions_above_lost_successor_of_bucket_with_imported_locations() {
    let mut shard = Shard::new();
    let lost_base = report_counter_after_import_of_locations(&mut shard);
    reconcile_shard(&mut shard, build_reconciliation_with_bucket(0, 1));
    let (_, version) = shard.put_object("key", &[]);
    assert!(version > lost_base + (1 << 36), "version is {version} and lost_base is {lost_base}");
}

/// The lost successor starts at the reported counter, and an import may exceed that by `MAX_IMPORTED_COUNTER`.
#[test]
#[should_panic(expected = "is below an import of the lost successor")]
fn known_issue_lower_versions_when_recovery_loses_recreation_that_imported() {
    let mut shard = Shard::new();
    let lost_version = report_counter_after_import_of_locations(&mut shard) + limits::MAX_IMPORTED_COUNTER;
    reconcile_shard(&mut shard, build_reconciliation_with_bucket(0, 1));
    let (_, version) = shard.put_object("key", &[]);
    assert!(version > lost_version, "version {version} is below an import of the lost successor");
}

/// The second survivor lacks writes that the first had, and no node tells it of the first recovery.
#[test]
fn assign_versions_above_those_of_earlier_recovery_into_same_era() {
    let [lost_version, version] = [(1000, 60_000), (0, 65_000)].map(|(write_count, age_ms)| {
        let mut shard = Shard::new();
        (0..=write_count).for_each(|_| _ = shard.put_object("key", &[]));
        shard.advance_time(age_ms);
        shard.machine_state = zonemeta_objects::skip_lost_values(&shard.machine_state, 1).unwrap().into();
        recover_shard(&mut shard);
        reconcile_shard(&mut shard, build_reconciliation_with_bucket(1, 0));
        shard.change_leader();
        shard.put_object("key", &[]).1
    });
    assert_eq!(version, lost_version + 5 * 10_000);
}

#[test]
fn increase_versions_across_reconciliations_whatever_the_clocks_show() {
    let mut shard = Shard::new();
    let (_, mut previous_version) = shard.put_object("key", &[]);
    for (shard_era, wall_ms) in [(1, 100 * START_MS), (2, START_MS - 60_000)] {
        shard.set_wall_clocks(wall_ms);
        recover_shard(&mut shard);
        reconcile_shard(&mut shard, build_reconciliation_with_bucket(shard_era, 0));
        shard.set_wall_clocks(START_MS);
        shard.change_leader();
        let (_, version) = shard.put_object("key", &[]);
        let expected = previous_version + 1..limits::MIN_RESTORED_VERSION_FLOOR;
        assert!(expected.contains(&version), "version is {version} in era {shard_era}");
        previous_version = version;
    }
}

#[test]
fn assign_versions_above_those_of_old_shard_after_restart_without_rows() {
    let mut shard = Shard::new();
    shard.put_object("key", &[]);
    shard.set_wall_clocks(100 * START_MS);
    reconcile_shard(&mut shard, build_reconciliation_with_bucket(0, 1));
    shard.set_wall_clocks(START_MS);
    shard.change_leader();
    let (_, lost_version) = shard.put_object("key", &[]);

    let mut shard = Shard::new();
    let state = zonemeta_objects::build_state_without_rows();
    shard.machine_state = zonemeta_objects::skip_lost_values(&state, 1).unwrap().into();
    recover_shard(&mut shard);
    reconcile_shard(&mut shard, build_reconciliation_with_bucket(1, 1));
    let (_, version) = shard.put_object("key", &[]);
    assert!(version > lost_version, "version is {version} and lost_version is {lost_version}");
}

/// Below cluster version 6, an import raises the counter of the whole shard.
fn check_recovered_versions_after_import_of_previous_release(catalog_era: u64) {
    let mut shard = Shard::new();
    shard.put_object("key", &[]);
    let mut previous_version = limits::MAX_IMPORTED_COUNTER;
    let (_, other_fields) = codec::decode_prefix::<u64>(&shard.machine_state).unwrap();
    shard.machine_state = [&codec::encode(&previous_version), other_fields].concat().into();
    for shard_era in 1..=2 {
        shard.machine_state = zonemeta_objects::skip_lost_values(&shard.machine_state, 1).unwrap().into();
        recover_shard(&mut shard);
        reconcile_shard(&mut shard, build_reconciliation_with_bucket(shard_era, catalog_era));
        shard.change_leader();
        let (_, version) = shard.put_object("key", &[]);
        assert!(version > previous_version + (1 << 36), "version is {version} in era {shard_era}");
        assert!(
            version < limits::MIN_RESTORED_VERSION_FLOOR,
            "version {version} passes the floor of an export"
        );
        previous_version = version;
    }
}

#[test]
fn keep_recovered_shard_below_floor_of_export_after_import_of_previous_release() {
    check_recovered_versions_after_import_of_previous_release(0);
}

#[test]
#[should_panic(expected = "passes the floor of an export")]
fn known_issue_pass_floor_of_export_when_controller_is_recovered_after_import_of_previous_release() {
    check_recovered_versions_after_import_of_previous_release(1);
}
