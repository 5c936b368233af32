//! The controller's agreement with the shards after a recovery from a lost quorum.

use zonemeta_protocol::ControlRequest::*;
use zonemeta_protocol::limits::{MAX_IMPORTED_COUNTER, MIN_RESTORED_VERSION_FLOOR};
use zonemeta_protocol::*;

use crate::harness::*;

fn recover_controller(controller: &mut Controller) {
    controller.machine_state =
        zonemeta_controller::skip_lost_values(&controller.machine_state, 1, Some(controller.now.wall_ms))
            .unwrap()
            .into();
    controller.change_leader(3);
}

fn take_reconciliations(controller: &mut Controller) -> Vec<Reconciliation> {
    let select_request = |operation| {
        let Operation::CallShard { request, .. } = operation else { return None };
        let ShardRequest::Reconcile(request) = *request else { return None };
        Some(*request)
    };
    controller.effects.operations.drain(..).filter_map(select_request).collect()
}

fn build_report(descriptor: &ShardDescriptor, catalog_era: Option<u64>) -> ControlRequest {
    ReportReconciliation { descriptor: Box::new(descriptor.clone()), catalog_era }
}

fn confirm_shards(controller: &mut Controller, shards: &[ShardDescriptor]) {
    for shard in shards {
        assert_eq!(controller.execute_request(build_report(shard, Some(1))), Ok(ControlResponse::Done));
    }
}

#[test]
fn send_catalog_to_recovered_shard_only_after_its_descriptor_commits() {
    let mut controller = Controller::new(3);
    let [deleted_id, reopened_id, fenced_id] =
        ["deleted", "reopened", "fenced"].map(|name| controller.create_bucket(name, 1));
    controller.run_deletion("deleted", deleted_id, true);
    controller.run_deletion("reopened", reopened_id, false);
    controller.fetch_entry(BeginDeletion { name: "fenced".into(), bucket_id: fenced_id, last_attempt: 0 });
    let recovered = ShardDescriptor { generation: 1 << ERA_SHIFT, ..build_map(3).shards[0].clone() };
    controller.submit_request(build_report(&recovered, None));
    assert_eq!(take_reconciliations(&mut controller), []);
    assert!(controller.commit_proposal());
    let expected = Reconciliation {
        position: recovered.range.start,
        shard_era: 1,
        epoch: Some(RecoveryEpoch(0)),
        catalog: CatalogSummary {
            era: 0,
            last_bucket_id: fenced_id,
            current_ids: BucketIdSet::from_iter([reopened_id, fenced_id]),
            deleted_ids: BucketIdSet::from_iter([deleted_id]),
        },
        deletions: vec![
            (BucketLayout::new(fenced_id, 16), 1, BucketState::Fenced),
            (BucketLayout::new(reopened_id, 16), 1, BucketState::Open),
        ],
    };
    assert_eq!(take_reconciliations(&mut controller), [expected]);
}

#[test]
fn create_and_delete_no_bucket_until_every_current_shard_has_confirmed() {
    let mut controller = Controller::new(3);
    let bucket_id = controller.create_bucket("kept", 1);
    recover_controller(&mut controller);
    let assert_reconciling = |controller: &mut Controller| {
        for request in
            [build_create("new", 2), BeginDeletion { name: "kept".into(), bucket_id, last_attempt: 0 }]
        {
            assert_eq!(controller.execute_request(request), Err(Rejection::RECONCILING));
        }
    };
    // The recovered map lacks the split of the first shard, and the recovery of the second.
    let shards = &build_map(3).shards;
    let mut parent = ShardDescriptor { generation: 2, next_id: Some(ShardId(900)), ..shards[0].clone() };
    let mut child = ShardDescriptor { id: ShardId(900), ..shards[0].clone() };
    (parent.range.end, child.range.start) = (Position::from_slot(1), Position::from_slot(1));
    let recovered = ShardDescriptor { generation: 1 << ERA_SHIFT, ..shards[1].clone() };
    for [first, last] in [[&child, &recovered], [&recovered, &child]] {
        let mut controller = Controller::new(3);
        recover_controller(&mut controller);
        controller.execute_request(build_report(&recovered, None)).unwrap();
        confirm_shards(&mut controller, &[&shards[1..], &[parent.clone(), first.clone()]].concat());
        assert_reconciling(&mut controller);
        confirm_shards(&mut controller, std::slice::from_ref(last));
        controller.change_leader(3);
        controller.create_bucket("new", 2);
    }

    confirm_shards(&mut controller, &shards[1..]);
    controller.effects.operations = controller.run_ticks(1);
    let positions = take_reconciliations(&mut controller).into_iter().map(|request| request.position);
    assert_eq!(Vec::from_iter(positions), [Position::from_slot(0)]);
    controller.change_leader(3);
    assert_reconciling(&mut controller);
}

#[test]
fn supersede_lost_entries_and_deletion_attempts() {
    let mut controller = Controller::new(3);
    let (name, bucket_id) = ("photos".to_owned(), controller.create_bucket("photos", 1));
    let fenced = controller.fetch_entry(BeginDeletion { name: name.clone(), bucket_id, last_attempt: 0 });
    recover_controller(&mut controller);
    confirm_shards(&mut controller, &build_map(3).shards);
    let entries = controller.fetch_page(ListChanges { after_version: fenced.version + 1000 });
    let decision = DecideDeletion { name, bucket_id, attempt: 1, is_empty: true, max_version_counter: 0 };
    assert_eq!(entries, [controller.fetch_entry(decision)]);
    let bucket = entries[0].current.as_ref().unwrap();
    assert_eq!(
        (entries[0].get_era(), bucket.deletion_attempt, bucket.deletion_phase),
        (1, 1 << ERA_SHIFT, None)
    );
}

#[test]
fn skip_versions_of_buckets_that_recovery_may_have_lost() {
    const FLOOR: u64 = 1 << 50;
    let create_bucket = |controller: &mut Controller, name: &str, creation_token, version_floor| {
        let (name, options) = (name.into(), BucketOptions { version_floor, ..Default::default() });
        controller
            .fetch_entry(CreateBucket { name, stripe_count: 1, creation_token, options })
            .current
            .unwrap()
    };
    let mut controller = Controller::new(3);
    let bucket_id = create_bucket(&mut controller, "deleted", 1, FLOOR).layout.bucket_id;
    controller.run_deletion("deleted", bucket_id, true);
    recover_controller(&mut controller);
    confirm_shards(&mut controller, &build_map(3).shards);
    for (name, version_floor, lost_base) in
        [("unknown", 0, 0), ("repeated", FLOOR, FLOOR), ("deleted", 0, FLOOR + VERSION_COUNTER)]
    {
        let version_base = create_bucket(&mut controller, name, 2, version_floor).version_base;
        assert!(version_base > lost_base + MAX_IMPORTED_COUNTER, "{name} has the base {version_base}");
    }
}

fn check_base_of_name_that_was_deleted_before(era: u64) {
    let mut controller = Controller::new(3);
    let bucket_id = controller.create_bucket("photos", 1);
    controller.run_deletion("photos", bucket_id, true);
    (0..era).for_each(|_| recover_controller(&mut controller));
    for shard in &build_map(3).shards {
        controller.execute_request(build_report(shard, Some(era))).unwrap();
    }
    let version_base = controller.fetch_entry(build_create("photos", 2)).current.unwrap().version_base;
    assert!(
        version_base + (1 << 42) < MIN_RESTORED_VERSION_FLOOR,
        "version_base {version_base} reaches the floor of an export"
    );
}

#[test]
fn keep_bucket_that_is_recreated_after_recovery_below_floor_of_earlier_export() {
    check_base_of_name_that_was_deleted_before(1);
}

#[test]
#[should_panic(expected = "reaches the floor of an export")]
fn known_issue_pass_floor_of_export_when_name_is_created_again_after_two_recoveries() {
    check_base_of_name_that_was_deleted_before(2);
}

/// The bucket is exported and deleted in `export_era`, and its name is used again in the next era.
#[test]
fn keep_recreated_bucket_below_floor_of_export_from_recovered_cluster() {
    for (export_era, version_floor) in (1..=20).flat_map(|era| [(era, 0), (era, 1 << 50)]) {
        let mut controller = Controller::new(3);
        let recover_into = |controller: &mut Controller, era| {
            recover_controller(controller);
            for shard in &build_map(3).shards {
                controller.execute_request(build_report(shard, Some(era))).unwrap();
            }
        };
        let (name, options) = ("photos".to_owned(), BucketOptions { version_floor, ..Default::default() });
        let creation = CreateBucket { name: name.clone(), stripe_count: 1, creation_token: 1, options };
        let first = controller.fetch_entry(creation).current.unwrap();
        // The end of the clock's period, which gives the largest skip.
        controller.now.wall_ms = 2_035_000_000_000;
        (1..=export_era).for_each(|era| recover_into(&mut controller, era));
        let export_floor = compute_export_floor(first.version_base, 0, export_era);

        let (bucket_id, last_attempt) = (first.layout.bucket_id, export_era << ERA_SHIFT);
        let (attempt, max_version_counter) = (last_attempt + 1, compute_version_offset(0, export_era));
        for request in [
            BeginDeletion { name: name.clone(), bucket_id, last_attempt },
            DecideDeletion { name: name.clone(), bucket_id, attempt, is_empty: true, max_version_counter },
            FinishDeletion { name, bucket_id, attempt },
        ] {
            controller.fetch_entry(request);
        }
        recover_into(&mut controller, export_era + 1);
        let second = controller.fetch_entry(build_create("photos", 2)).current.unwrap();
        assert!(second.layout.bucket_id > bucket_id);
        assert!(
            second.version_base + (1 << 42) < export_floor,
            "{second:?} reaches the floor {export_floor} of an export in era {export_era}"
        );
    }
}

/// Recreates a bucket in era 1, and checks that the first bucket's versions in era 2 exceed the second's base.
fn check_base_of_recreation_after_recovery([first_floor, second_floor]: [u64; 2]) {
    let mut controller = Controller::new(3);
    let build_creation = |creation_token, version_floor| {
        let options = BucketOptions { version_floor, ..Default::default() };
        CreateBucket { name: "photos".into(), stripe_count: 1, creation_token, options }
    };
    let first = controller.fetch_entry(build_creation(1, first_floor)).current.unwrap();
    recover_controller(&mut controller);
    confirm_shards(&mut controller, &build_map(3).shards);
    controller.run_deletion("photos", first.layout.bucket_id, true);
    let version_base = controller.fetch_entry(build_creation(2, second_floor)).current.unwrap().version_base;
    assert!(
        version_base < first.version_base + compute_version_offset(0, 2),
        "version_base {version_base} exceeds the skip of the next recovery"
    );
}

#[test]
fn keep_recreated_bucket_within_skip_of_next_recovery() {
    for version_floors in [[0, 0], [1, 1], [1 << 50, 1 << 50], [1000, 1]] {
        check_base_of_recreation_after_recovery(version_floors);
    }
}

#[test]
#[should_panic(expected = "exceeds the skip of the next recovery")]
fn known_issue_lower_versions_when_recovery_loses_recreation_with_higher_floor() {
    check_base_of_recreation_after_recovery([0, MIN_RESTORED_VERSION_FLOOR]);
}

/// Recovers a controller that lacks a bucket's deletion and recreation.
/// If `is_recreated`, a client then repeats both.
fn check_versions_after_loss_of_successor(is_recreated: bool) {
    let [(mut lost, _), (mut survivor, bucket_id)] = [(); 2].map(|()| {
        let mut controller = Controller::new(3);

        let bucket_id = controller.create_bucket("photos", 1);
        (controller, bucket_id)
    });
    lost.run_deletion("photos", bucket_id, true);
    let lost_version = lost.fetch_entry(build_create("photos", 2)).current.unwrap().version_base + 500;

    recover_controller(&mut survivor);

    confirm_shards(&mut survivor, &build_map(3).shards);
    let name = "photos".to_owned();
    let bucket = survivor.fetch_entry(GetBucket { name: name.clone() }).current.unwrap();
    let (last_attempt, attempt) = (bucket.deletion_attempt, bucket.deletion_attempt + 1);
    // The shards add an offset once a reconciliation has moved the bucket to the recovery's era.
    let max_version_counter = VERSION_COUNTER + compute_version_offset(0, last_attempt >> ERA_SHIFT);
    let mut version = bucket.version_base + max_version_counter + 1;
    if is_recreated {
        for request in [
            BeginDeletion { name: name.clone(), bucket_id, last_attempt },
            DecideDeletion { name: name.clone(), bucket_id, attempt, is_empty: true, max_version_counter },
            FinishDeletion { name, bucket_id, attempt },
        ] {
            survivor.fetch_entry(request);
        }
        version = survivor.fetch_entry(build_create("photos", 3)).current.unwrap().version_base + 1;
    }
    assert!(version > lost_version, "version {version} is below the lost successor's {lost_version}");
}

#[test]
fn exceed_versions_of_lost_successor() {
    for is_recreated in [false, true] {
        check_versions_after_loss_of_successor(is_recreated);
    }
}

/// Recovers the same history at `wall_ms`, and returns the entries of a new name and of a deleted one.
fn create_buckets_after_recovery(wall_ms: u64) -> [CatalogEntry; 2] {
    let mut controller = Controller::new(3);
    let bucket_id = controller.create_bucket("deleted", 1);
    controller.run_deletion("deleted", bucket_id, true);
    controller.now.wall_ms = wall_ms;
    recover_controller(&mut controller);
    confirm_shards(&mut controller, &build_map(3).shards);
    ["new", "deleted"].map(|name| controller.fetch_entry(build_create(name, 2)))
}

#[test]
fn repeat_no_id_or_version_of_recovery_that_no_running_node_knows() {
    let [lost_entries, entries] =
        [0, 3_600_000].map(|delay_ms| create_buckets_after_recovery(1_800_000_000_000 + delay_ms));
    for (lost_entry, entry) in lost_entries.into_iter().zip(entries) {
        let (lost, bucket) = (lost_entry.current.unwrap(), entry.current.unwrap());
        assert_eq!(bucket.layout.bucket_id.0, lost.layout.bucket_id.0 + 3600);
        assert_eq!(bucket.version_base, lost.version_base + 3600 * 8192);
        assert_eq!(entry.version, lost_entry.version + 3600 * 128);
    }
}

#[test]
fn stay_in_era_and_below_floor_of_export_whatever_the_clock_shows() {
    let mut next_controller = Controller::new(3);
    next_controller.machine_state = zonemeta_controller::skip_lost_values(&[], 2, Some(0)).unwrap().into();
    next_controller.change_leader(3);
    for shard in &build_map(3).shards {
        next_controller.execute_request(build_report(shard, Some(2))).unwrap();
    }
    let next_id = next_controller.create_bucket("new", 1);
    let clocks_ms = (0..400).map(|month| 1_750_000_000_000 + month * 2_600_000_000).chain([0, u64::MAX / 2]);
    for entry in clocks_ms.flat_map(create_buckets_after_recovery) {
        assert_eq!(entry.get_era(), 1);
        let bucket = entry.current.unwrap();
        assert!(bucket.layout.bucket_id < next_id, "{bucket:?}");
        assert!(bucket.version_base + (1 << 42) < MIN_RESTORED_VERSION_FLOOR, "{bucket:?}");
    }
}

/// The clock of the second survivor is behind by the time between the recoveries.
#[test]
#[should_panic(expected = "repeats a lost bucket ID")]
fn known_issue_repeat_bucket_ids_of_recovery_at_the_same_clock_reading() {
    let [lost_id, bucket_id] = [1_800_000_000_000; 2]
        .map(|wall_ms| create_buckets_after_recovery(wall_ms)[0].current.as_ref().unwrap().layout.bucket_id);
    assert!(bucket_id > lost_id, "{bucket_id:?} repeats a lost bucket ID");
}

#[test]
fn repeat_no_change_count_after_recovery() {
    let mut controller = Controller::new(3);
    let build_request = |change_count, mode| PlacementRequest::ChangeClusterOnce {
        change_count,
        token: change_count,
        change: ClusterChange::SetNodeMode { node_ids: vec![NodeId(1)], mode },
    };
    // The survivor has missed the change with count 0, and a copy of the one with count 1 is delayed.
    recover_controller(&mut controller);
    let response = controller.execute_request(PlacementRequest::GetChangeCount.into());
    let Ok(ControlResponse::Placement(PlacementResponse::ChangeCount(change_count))) = response else {
        panic!("{response:?}")
    };
    controller.execute_request(build_request(change_count, NodeMode::Active).into()).unwrap();
    controller.change_leader(3);
    let response = controller.execute_request(build_request(1, NodeMode::Drained).into());
    assert_eq!(response, Ok(ControlResponse::Placement(PlacementResponse::ChangeExpired)));
    let response = controller.execute_request(PlacementRequest::GetChangeCount.into());
    assert_eq!(response, Ok(ControlResponse::Placement(PlacementResponse::ChangeCount(change_count + 1))));
}
