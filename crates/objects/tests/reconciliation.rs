//! A shard's agreement with the catalog after a recovery from a lost quorum.

mod common;

use common::*;
use zonemeta_protocol::BucketState::{Deleted, Fenced, Open};
use zonemeta_protocol::*;
use zonemeta_storage::{Engine, WriteBatchBuilder};

/// `LAYOUT` is in neither set of the catalog.
fn build_reconciliation(shard_era: u64, catalog_era: u64) -> Reconciliation {
    let catalog = CatalogSummary { era: catalog_era, last_bucket_id: BucketId(100), ..Default::default() };
    Reconciliation { position: Position::from_slot(0), shard_era, catalog, ..Default::default() }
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
    ControlRequest::ReportReconciliation {
        descriptor: Box::new(shard.descriptor.clone()),
        catalog_era,
        report: Default::default(),
    }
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
    let import = Mutation::Import(ImportedVersion { record, ..Default::default() }.into());
    build_write(key, shard.generate_uuid(), Condition::None, import)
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

#[test]
fn scan_no_reappeared_record_of_a_deleted_bucket() {
    let deletions = vec![(LAYOUT, 1, BucketState::Deleted)];
    for (request, expected_count) in [
        (build_reconciliation_with_bucket(1, 0), 1),
        (build_reconciliation(1, 0), 0),
        (Reconciliation { deletions, ..build_reconciliation_with_bucket(1, 0) }, 0),
    ] {
        let mut shard = Shard::new();
        shard.put_object("key", &[]);
        recover_shard(&mut shard);
        reconcile_shard(&mut shard, request);
        let range = PositionRange { start: Position::from_slot(0), end: Position::from_slot(SLOT_COUNT) };
        let kind = BulkScanKind::Objects(ObjectFilter::default());
        let scan = BulkScan { range, is_single_bucket: false, max_rows: 10, kind };
        let answer = shard.execute_request(ShardRequest::BulkScan(Box::new(scan)));
        assert!(
            matches!(&answer, Ok(Reply::BulkPage(page)) if page.rows.len() == expected_count),
            "{answer:?}"
        );
    }
}

/// Returns a shard whose bucket has versioning, and is deleted and archived.
fn start_with_archived_bucket(changes_leader: bool) -> Shard {
    let mut shard = Shard::new();
    shard.merge_descriptor(
        LAYOUT,
        BucketSettings { generation: 1, versioning: true, ..Default::default() }.into(),
    );
    shard.merge_descriptor(LAYOUT, BucketStatus { attempt: 2, state: Deleted }.into());
    if changes_leader {
        shard.change_leader();
    }
    shard.run_ticks(2);
    shard.merge_descriptor(LAYOUT, BucketStatus { attempt: 3, state: Open }.into());
    assert_eq!(try_put(&mut shard), Err(Rejection::BucketDeleted));
    shard
}

#[test]
fn reopen_an_archived_bucket_with_its_settings_also_in_the_child_of_a_split() {
    for (changes_leader, splits) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut shard = start_with_archived_bucket(changes_leader);
        if splits {
            shard.become_child(LAYOUT.locate_key("key"));
            assert_eq!(try_put(&mut shard), Err(Rejection::BucketDeleted));
        }
        let position = shard.descriptor.range.start.clone();
        let mut request = Reconciliation { position, ..build_reconciliation_with_bucket(0, 1) };
        request.page.is_provisional = true;
        shard.operations.clear();
        reconcile_shard(&mut shard, request.clone());
        assert!(
            format!("{:?}", shard.operations).contains("deleted_ids: [BucketId(7)]"),
            "{:?}",
            shard.operations
        );
        assert_eq!(try_put(&mut shard), Err(Rejection::BucketFenced));
        request.page.is_provisional = false;
        reconcile_shard(&mut shard, request);
        for version_count in 0..2 {
            shard.put_object("key", &[]);
            assert_eq!(shard.list_rows(zonemeta_objects::rows::VERSION_FAMILY).len(), version_count);
            shard.change_leader();
            shard.run_ticks(2);
        }
    }
}

#[test]
fn reopen_an_archived_bucket_that_only_the_second_recovery_has() {
    let mut shard = start_with_archived_bucket(false);
    reconcile_shard(&mut shard, build_reconciliation(0, 1));
    shard.change_leader();
    assert_eq!(try_put(&mut shard), Err(Rejection::BucketDeleted));
    reconcile_shard(&mut shard, build_reconciliation_with_bucket(0, 2));
    (0..2).for_each(|_| _ = shard.put_object("key", &[]));
    assert_eq!(shard.list_rows(zonemeta_objects::rows::VERSION_FAMILY).len(), 1);
}

#[test]
fn report_the_rules_of_the_catalog_in_place_of_those_that_a_lost_deletion_has_discarded() {
    let build_settings = |generation, is_paused| BucketSettings {
        generation,
        versioning: generation > 1,
        lifecycle_rules: vec![LifecycleRule { expire_after_s: Some(60), is_paused, ..Default::default() }]
            .into(),
        ..Default::default()
    };
    for next_id in [None, Some(BucketId(LAYOUT.bucket_id.0 + 1))] {
        let mut shard = Shard::new();
        shard.merge_descriptor(LAYOUT, build_settings(2, false).into());
        shard.merge_descriptor(LAYOUT, BucketStatus { attempt: 1, state: Deleted }.into());
        shard.run_ticks(2);
        shard.operations.clear();
        let descriptors = vec![(LAYOUT, build_settings(1, true).into())];
        let page = DescriptorPage { descriptors, next_id, is_provisional: true, ..Default::default() };
        reconcile_shard(&mut shard, Reconciliation { page, ..build_reconciliation_with_bucket(0, 1) });
        let expected = format!("newer_settings: {:?}", [(LAYOUT.bucket_id, build_settings(2, true))]);
        assert!(format!("{:?}", shard.operations).contains(&expected), "{:?}", shard.operations);
    }
}

#[test]
fn report_a_lost_deletion_in_a_page_that_is_not_the_last() {
    let mut shard = start_with_archived_bucket(false);
    let next_id = Some(BucketId(LAYOUT.bucket_id.0 + 1));
    let page = DescriptorPage { next_id, is_provisional: true, ..Default::default() };
    shard.operations.clear();
    reconcile_shard(&mut shard, Reconciliation { page, ..build_reconciliation_with_bucket(0, 1) });
    let expected = format!("deleted_ids: {:?}", [LAYOUT.bucket_id]);
    assert!(format!("{:?}", shard.operations).contains(&expected), "{:?}", shard.operations);
}
