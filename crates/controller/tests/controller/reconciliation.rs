//! The controller's agreement with the shards after a recovery from a lost quorum.

use zonemeta_controller::CatalogCache;
use zonemeta_protocol::ControlRequest::*;
use zonemeta_protocol::*;

use crate::harness::*;

const EPOCH: RecoveryEpoch = RecoveryEpoch(3);

pub fn recover_controller(controller: &mut Controller, epoch: RecoveryEpoch) {
    controller.machine_state =
        zonemeta_controller::recover_machine_state(&controller.machine_state, epoch).unwrap().into();
    controller.change_leader(3);
}

pub fn take_reconciliations(controller: &mut Controller) -> Vec<Reconciliation> {
    let select_request = |operation| {
        let Operation::CallShard { request, .. } = operation else { return None };
        let ShardRequest::Reconcile(request) = *request else { return None };
        Some(*request)
    };
    controller.effects.operations.drain(..).filter_map(select_request).collect()
}

pub fn build_report(descriptor: &ShardDescriptor, catalog_era: Option<u64>) -> ControlRequest {
    ReportReconciliation { descriptor: Box::new(descriptor.clone()), catalog_era, report: Default::default() }
}

fn confirm_shards(controller: &mut Controller, shards: &[ShardDescriptor]) {
    for shard in shards {
        assert_eq!(
            controller.execute_request(build_report(shard, Some(EPOCH.get_era()))),
            Ok(ControlResponse::Done)
        );
    }
}

#[test]
fn send_catalog_to_recovered_shard_only_after_its_descriptor_commits() {
    SUPPORTED_VERSIONS.for_each(check_catalog_for_recovered_shard);
}

fn check_catalog_for_recovered_shard(cluster_version: u32) {
    let mut controller = Controller::new(3);
    controller.node_version = cluster_version;
    let [deleted_id, reopened_id, fenced_id] = ["deleted", "reopened", "fenced"].map(|name| {
        let request = CreateBucket {
            name: name.into(),
            stripe_count: 64,
            creation_token: 1,
            options: Default::default(),
        };
        controller.fetch_entry(request).current.unwrap().layout.bucket_id
    });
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
        epoch: Feature::RecoveryEpochs.is_enabled(cluster_version).then_some(RecoveryEpoch(0)),
        catalog: CatalogSummary {
            era: 0,
            last_bucket_id: fenced_id,
            current_ids: BucketIdSet::from_iter([reopened_id, fenced_id]),
            deleted_ids: BucketIdSet::from_iter([deleted_id]),
        },
        ..Default::default()
    };
    let mut requests = take_reconciliations(&mut controller);
    assert_eq!(requests[0].deletions.is_empty(), Feature::BucketSettings.is_enabled(cluster_version));
    let descriptors =
        [(reopened_id, BucketState::Open), (fenced_id, BucketState::Fenced)].map(|(bucket_id, state)| {
            (BucketLayout::new(bucket_id, 64), BucketStatus { attempt: 1, state }.into())
        });
    assert_eq!(requests[0].take_page().descriptors, descriptors);
    assert_eq!(requests, [expected]);
}

#[test]
fn create_and_delete_no_bucket_until_every_current_shard_has_confirmed() {
    let mut controller = Controller::new(3);
    let bucket_id = controller.create_bucket("kept", 1);
    recover_controller(&mut controller, EPOCH);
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
        recover_controller(&mut controller, EPOCH);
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
    recover_controller(&mut controller, EPOCH);
    confirm_shards(&mut controller, &build_map(3).shards);
    let entries = controller.fetch_page(ListChanges { after_version: fenced.version + 1000 });
    let decision = DecideDeletion { name, bucket_id, attempt: 1, is_empty: true, max_version_counter: 0 };
    assert_eq!(entries, [controller.fetch_entry(decision)]);
    let bucket = entries[0].current.as_ref().unwrap();
    assert_eq!(
        (entries[0].get_era(), bucket.deletion_attempt, bucket.deletion_phase),
        (EPOCH.get_era(), EPOCH.get_era() << ERA_SHIFT, None)
    );
}

/// The lost quorum may have fenced the ID for any name, after a deletion of its bucket.
#[test]
fn accept_no_request_id_from_before_the_recovery() {
    let mut controller = Controller::new(3);
    controller.now.wall_ms = 1_000_000;
    let old_time_ms = controller.fetch_entry(build_create("kept", 1)).current.unwrap().created_at.0 - 60_000;
    recover_controller(&mut controller, EPOCH);
    confirm_shards(&mut controller, &build_map(3).shards);
    controller.change_leader(3);
    let kept = controller.fetch_entry(GetBucket { name: "kept".into() });
    assert!(kept.fences.contains(build_uuid(old_time_ms, [7; 10])) && !kept.is_purged_time(old_time_ms));
    for request in [GetBucket { name: "new".into() }, build_create("new", 2)] {
        let entry = controller.fetch_entry(request);
        assert!(
            entry.is_purged_time(old_time_ms) && !entry.is_purged_time(old_time_ms + 120_000),
            "{entry:?}"
        );
    }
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
    recover_controller(&mut controller, EPOCH);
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

/// Syncs `cache` with the controller, or through `relay`.
fn sync_cache(
    controller: &mut Controller,
    cache: &mut CatalogCache,
    mut relay: Option<&mut CatalogCache>,
) -> CatalogBounds {
    loop {
        let request = CatalogSync { number: 1, after_version: cache.get_version() };
        let response = match relay.as_deref_mut() {
            Some(relay) => {
                let bounds = sync_cache(controller, relay, None);
                relay.answer_query(&CatalogQuery::Sync(request), bounds)
            }
            None => controller.execute_request(SyncCatalog(request)).unwrap(),
        };
        let ControlResponse::Changes(changes @ CatalogChanges { bounds, is_last_page, .. }) = response else {
            panic!("{response:?}")
        };
        cache.apply_sync(changes);
        if is_last_page {
            return bounds;
        }
    }
}

#[test]
fn answer_queries_as_the_controller_does_although_a_copy_has_a_lost_bucket() {
    for kept_count in [0, 2500] {
        let [mut lost, mut recovered] = [(); 2].map(|()| Controller::new(3));
        for (controller, bucket_count) in [(&mut lost, kept_count + 1), (&mut recovered, kept_count)] {
            (0..bucket_count)
                .for_each(|index| _ = controller.create_bucket(&format!("bucket-{index:04}"), index));
        }
        recovered.now.wall_ms = 1000;
        recover_controller(&mut recovered, EPOCH);
        let [mut relay, mut cache] = [(); 2].map(|()| CatalogCache::default());
        for controller in [&mut lost, &mut recovered] {
            let bounds = sync_cache(controller, &mut cache, Some(&mut relay));
            let lookups =
                (0..=kept_count).map(|index| CatalogQuery::GetBucket { name: format!("bucket-{index:04}") });
            let listing = CatalogQuery::ListBuckets {
                start_after: format!("bucket-{}", kept_count / 1000),
                max_count: 1000,
            };
            for query in lookups.chain([listing]) {
                let expected = controller.execute_request(query.to_control_request().unwrap()).unwrap();
                assert_eq!(cache.answer_query(&query, bounds), expected);
            }
        }
    }
}
