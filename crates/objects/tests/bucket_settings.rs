//! A shard follows the settings in its descriptor, whatever a write carries, and exchanges them after a recovery.

mod common;

use common::*;
use zonemeta_objects::rows::BUCKET_FAMILY;
use zonemeta_protocol::BucketState::{Deleted, Fenced};
use zonemeta_protocol::*;

const VERSIONED: BucketSettings = BucketSettings {
    generation: 5,
    versioning: true,
    feed: None,
    is_initial: false,
    lifecycle_rules: SharedRules::EMPTY,
    version_base: 0,
    quota: None,
};

fn build_update(layout: BucketLayout) -> ShardRequest {
    let command = BucketCommand::MergeDescriptor(VERSIONED.into());
    BucketRequest { position: Position::from_slot(0), layout, command }.into()
}

fn count_versions(shard: &mut Shard) -> usize {
    list_all_versions(shard, LAYOUT, ListObjects::default(), None).versions.len()
}

/// Overwrites a key as a client that takes the bucket for unversioned.
#[track_caller]
fn assert_versioning(shard: &mut Shard) {
    shard.put_object("key", &[build_location(1)]);
    shard.put_object("key", &[build_location(2)]);
    assert_eq!(shard.list_garbage(), []);
}

/// Returns the shard's report. The catalog has the IDs up to 9,999.
fn send_page(shard: &mut Shard, catalog_era: u64, page: DescriptorPage) -> DescriptorReport {
    let (last_bucket_id, current_ids) = (BucketId(9999), (1..=9999).map(BucketId).collect());
    let catalog = CatalogSummary { era: catalog_era, last_bucket_id, current_ids, ..Default::default() };
    let (position, shard_era) = (Position::from_slot(0), shard.descriptor.get_era());
    let request = Reconciliation { position, shard_era, catalog, page, ..Default::default() };
    shard.operations.clear();
    assert_eq!(shard.execute_request(ShardRequest::Reconcile(Box::new(request))), Ok(Reply::Done));
    shard.operations.iter().find_map(find_report).unwrap().clone()
}

fn find_report(operation: &Operation) -> Option<&DescriptorReport> {
    let Operation::CallShard { request, .. } = operation else { return None };
    let ShardRequest::Control(ControlRequest::ReportReconciliation { report, .. }) = &**request else {
        return None;
    };
    Some(report)
}

fn recover_shard(shard: &mut Shard) {
    shard.descriptor.generation += 1 << ERA_SHIFT;
    shard.change_leader();
}

fn try_put(shard: &mut Shard) -> Answer {
    let uuid = shard.generate_uuid();
    shard.execute_request(build_put("key", uuid, &[]))
}

fn count_requests_for_catalog(shard: &mut Shard) -> usize {
    shard.operations.clear();
    shard.run_ticks(1);
    shard.operations.iter().filter_map(find_report).count()
}

#[test]
fn override_stale_settings_also_after_failover_and_split() {
    let mut shard = Shard::new();
    let (_, first_version) = shard.put_object("key", &[build_location(9)]);
    shard.execute_request(build_update(LAYOUT)).unwrap();
    let uuids = [(); 2].map(|()| shard.generate_uuid());
    let version = get_version(shard.execute_request(build_delete("key", uuids[0])));
    let removal = build_write("key", uuids[1], Condition::None, Mutation::DeleteVersion { version });
    get_version(shard.execute_request(removal));
    assert_eq!(shard.get_record("key").map(|record| record.version), Some(first_version));

    shard.execute_request(build_state_change(1, BucketState::Open)).unwrap();
    shard.change_leader();
    assert_versioning(&mut shard);
    shard.become_child(LAYOUT.locate_key("key"));
    assert_versioning(&mut shard);
}

#[test]
fn override_settings_of_writes_that_wait_for_a_read_during_the_update() {
    let mut shard = Shard::new();
    shard.put_object("key", &[build_location(1)]);
    shard.set_miss_probability(1.0);
    for volume_id in [2, 3] {
        let uuid = shard.generate_uuid();
        shard.submit_request(build_put("key", uuid, &[build_location(volume_id)]));
    }
    let update_id = shard.submit_request(build_update(LAYOUT));
    assert!(shard.responses.is_empty());
    shard.commit_proposals();
    shard.take_answer(update_id).unwrap();
    shard.run_until_idle();
    assert_eq!((count_versions(&mut shard), shard.list_garbage()), (3, vec![]));
}

#[test]
fn store_no_settings_below_cluster_version_7() {
    let mut shard = Shard::with_range(Shard::new().descriptor.range, 0);
    shard.cluster_version = Feature::BucketSettings.get_min_version() - 1;
    assert!(matches!(shard.execute_request(build_update(LAYOUT)), Err(Rejection::Overloaded { .. })));
    assert_eq!(shard.commit_count, 0);
}

#[test]
fn import_no_object_that_was_deleted_before_versioning() {
    let mut shard = Shard::new();
    shard.put_object("key", &[]);
    let record = shard.get_record("key").unwrap();
    let uuids = [(); 2].map(|()| shard.generate_uuid());
    get_version(shard.execute_request(build_delete("key", uuids[0])));
    shard.execute_request(build_update(LAYOUT)).unwrap();
    let import = Mutation::Import(ImportedVersion { record, ..Default::default() }.into());
    let answer = shard.execute_request(build_write("key", uuids[1], Condition::None, import));
    assert_eq!(answer, build_answer(WriteOutcome::Failed(WriteFailure::NotImported)));
}

#[test]
fn restore_lost_settings_before_serving() {
    let mut shard = Shard::new();
    recover_shard(&mut shard);
    let (descriptors, next_id) = (vec![(LAYOUT, VERSIONED.into())], Some(BucketId(50)));
    let report = send_page(&mut shard, 0, DescriptorPage { descriptors, next_id, ..Default::default() });
    assert_eq!(report, DescriptorReport { next_id, ..Default::default() });
    assert_eq!(try_put(&mut shard), Err(Rejection::RECONCILING));
    shard.change_leader();
    send_page(&mut shard, 0, DescriptorPage { first_id: BucketId(50), ..Default::default() });
    assert_versioning(&mut shard);
}

#[test]
fn keep_and_report_settings_that_controller_has_lost() {
    let mut shard = Shard::new();
    let bucket_ids = Vec::from_iter((1..=MAX_PAGE_DESCRIPTOR_COUNT as u32 + 5).map(BucketId));
    for &bucket_id in &bucket_ids {
        shard.submit_request(build_update(BucketLayout { bucket_id, ..LAYOUT }));
    }
    let first = send_page(&mut shard, 1, DescriptorPage::default());
    shard.change_leader();
    let last =
        send_page(&mut shard, 1, DescriptorPage { first_id: first.next_id.unwrap(), ..Default::default() });
    assert_eq!(last.next_id, None);
    let expected = Vec::from_iter(bucket_ids.into_iter().map(|bucket_id| (bucket_id, VERSIONED)));
    assert_eq!([first.newer_settings, last.newer_settings].concat(), expected);
    assert_versioning(&mut shard);
}

#[test]
fn adopt_versioning_from_signed_write_if_shard_and_controller_have_lost_it() {
    let mut shard = Shard::new();
    recover_shard(&mut shard);
    send_page(&mut shard, 1, DescriptorPage::default());
    assert_eq!(count_requests_for_catalog(&mut shard), 0);
    let uuid = shard.generate_uuid();
    get_version(shard.execute_request(set_bucket_properties(build_put("key", uuid, &[]), 0, true)));
    assert_versioning(&mut shard);
    assert_eq!(count_requests_for_catalog(&mut shard), 1);
    let report = send_page(&mut shard, 1, DescriptorPage::default());
    assert_eq!(report.newer_settings, [(LAYOUT.bucket_id, BucketSettings { generation: 0, ..VERSIONED })]);
}

/// Release 0.3.0 leaves a recovered shard in this state for good.
#[test]
fn store_no_settings_from_signed_write_at_version_6() {
    let mut shard = Shard::new();
    recover_shard(&mut shard);
    send_page(&mut shard, 1, DescriptorPage::default());
    shard.cluster_version = MIN_WIRE_VERSION;
    let uuid = shard.generate_uuid();
    get_version(shard.execute_request(set_bucket_properties(build_put("key", uuid, &[]), 0, true)));
    let has_settings = |value: &Vec<u8>| {
        BucketDescriptor::decode_row(value).is_ok_and(|(_, stored)| !stored.has_only_status())
    };
    assert!(!shard.list_rows(BUCKET_FAMILY).iter().any(has_settings));
}

#[test]
fn fence_bucket_with_lost_deletion_until_controller_has_heard_every_shard() {
    for (state, deleted_ids) in [(Fenced, vec![]), (Deleted, vec![LAYOUT.bucket_id])] {
        let mut shard = Shard::new();
        shard.execute_request(build_state_change(3, state)).unwrap();
        for catalog_era in [1, 1, 2] {
            let page = DescriptorPage { is_provisional: true, ..Default::default() };
            assert_eq!(send_page(&mut shard, catalog_era, page).deleted_ids, deleted_ids);
            shard.change_leader();
            assert_eq!(try_put(&mut shard), Err(Rejection::BucketFenced));
            assert_eq!(count_requests_for_catalog(&mut shard), 1);
        }
        let new_attempt = BucketStatus { attempt: (2 << ERA_SHIFT) + 1, state: Fenced };
        let descriptors = Vec::from_iter((state == Deleted).then(|| (LAYOUT, new_attempt.into())));
        send_page(&mut shard, 2, DescriptorPage { descriptors, ..Default::default() });
        send_page(&mut shard, 2, DescriptorPage { is_provisional: true, ..Default::default() });
        shard.change_leader();
        assert_eq!(try_put(&mut shard).err(), (state == Deleted).then_some(Rejection::BucketFenced));
        assert_eq!(count_requests_for_catalog(&mut shard), 0);
    }
}

#[test]
fn pause_rules_that_only_the_shard_has_when_the_controller_is_recovered() {
    let build_settings = |generation, is_paused| {
        let rule = LifecycleRule { expire_after_s: Some(60), is_paused, ..Default::default() };
        BucketSettings { generation, lifecycle_rules: vec![rule].into(), ..Default::default() }
    };
    let merge_settings = |shard: &mut Shard, settings: BucketSettings| {
        let command = BucketCommand::MergeDescriptor(settings.into());
        let request = BucketRequest { position: Position::from_slot(0), layout: LAYOUT, command };
        shard.execute_request(request.into()).unwrap();
    };
    let mut shard = Shard::new();
    merge_settings(&mut shard, build_settings(9, false));
    let page =
        DescriptorPage { descriptors: vec![(LAYOUT, build_settings(5, true).into())], ..Default::default() };
    let expected = [(LAYOUT.bucket_id, build_settings(9, true))];
    assert_eq!(send_page(&mut shard, 1, page.clone()).newer_settings, expected);

    // A delayed copy resumes nothing, unlike an update by the recovered controller.
    merge_settings(&mut shard, build_settings(9, false));
    assert_eq!(send_page(&mut shard, 1, page.clone()).newer_settings, expected);
    let resumed = build_settings(CONTROLLER_COUNTS_PER_ERA + 1, false);
    merge_settings(&mut shard, resumed.clone());
    assert_eq!(send_page(&mut shard, 1, page).newer_settings, [(LAYOUT.bucket_id, resumed)]);
}
