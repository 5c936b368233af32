//! Updates of a bucket's settings, and what a recovered controller adopts from its shards.

use zonemeta_protocol::ControlRequest::*;
use zonemeta_protocol::*;

use crate::harness::*;
use crate::reconciliation::{recover_controller, take_reconciliations};

const NAME: &str = "photos";

fn build_begin(name: &str, bucket_id: BucketId, last_generation: u64, versioning: bool) -> ControlRequest {
    let update = BucketUpdate { versioning: Some(versioning), ..Default::default() };
    BeginBucketUpdate { name: name.into(), bucket_id, last_generation, update }
}

fn read_entry(controller: &mut Controller) -> CatalogEntry {
    controller.fetch_entry(GetBucket { name: NAME.into() })
}

fn send_report(controller: &mut Controller, shard: &ShardDescriptor, report: DescriptorReport) {
    let (descriptor, catalog_era) = (Box::new(shard.clone()), Some(read_entry(controller).get_era()));
    controller.execute_request(ReportReconciliation { descriptor, catalog_era, report }).unwrap();
}

#[test]
fn publish_settings_only_at_end_of_update_and_resume_it_after_failover() {
    let mut controller = Controller::new(3);
    let bucket_id = controller.create_bucket(NAME, 1);
    let begun = controller.fetch_entry(build_begin(NAME, bucket_id, 0, true));
    assert!(!begun.get_settings().versioning);
    controller.change_leader(3);
    assert_eq!(controller.fetch_entry(build_begin(NAME, bucket_id, 0, true)), begun);
    let resumption = Operation::UpdateBucket { bucket: NAME.into(), update: BucketUpdate::default() };
    assert!(controller.run_ticks(3).contains(&resumption));

    let build_finish = |settings| FinishBucketUpdate { name: NAME.into(), bucket_id, settings };
    assert_eq!(controller.fetch_entry(build_finish(BucketSettings::default())), begun);
    let settings = begun.updates.pending.unwrap();
    let finished = controller.fetch_entry(build_finish(settings.clone()));
    assert_eq!(finished.get_settings(), settings);
    assert_ne!(finished.signature, begun.signature);
    controller.change_leader(3);
    assert_eq!(controller.fetch_entry(build_begin(NAME, bucket_id, 0, true)), finished);
    assert!(!controller.run_ticks(3).contains(&resumption));
    let refusal = controller.execute_request(build_begin(NAME, bucket_id, settings.generation, false));
    assert!(matches!(refusal, Err(Rejection::InvalidArgument(message)) if message.contains("not off")));
}

#[test]
fn pass_no_settings_to_next_bucket_of_name() {
    let mut controller = Controller::new(3);
    let bucket_id = controller.create_bucket(NAME, 1);
    let settings = controller.fetch_entry(build_begin(NAME, bucket_id, 0, true)).updates.pending.unwrap();
    controller.run_deletion(NAME, bucket_id, true);
    let recreated = controller.fetch_entry(build_create(NAME, 2));
    assert_eq!(recreated.updates, UpdateState::default());
    controller.change_leader(3);
    for request in
        [build_begin(NAME, bucket_id, 0, true), FinishBucketUpdate { name: NAME.into(), bucket_id, settings }]
    {
        assert_eq!(controller.fetch_entry(request), recreated);
    }
}

#[test]
fn refuse_update_below_cluster_version_7() {
    let mut controller = Controller::new(3);
    controller.node_version = Feature::BucketSettings.get_min_version() - 1;
    let bucket_id = controller.create_bucket(NAME, 1);
    let refusal = controller.execute_request(build_begin(NAME, bucket_id, 0, true));
    assert!(matches!(refusal, Err(Rejection::InvalidArgument(message)) if message.contains("admin upgrade")));
}

#[test]
fn send_recovered_shard_the_settings_of_its_buckets_in_pages() {
    let mut controller = Controller::new(3);
    let shard = ShardDescriptor { generation: 1 << ERA_SHIFT, ..build_map(3).shards[5].clone() };
    let mut expected = Vec::new();
    for index in 0..MAX_PAGE_DESCRIPTOR_COUNT + 50 {
        let name = format!("bucket-{index}");
        let layout = BucketLayout::new(controller.create_bucket(&name, 1), 16);
        let settings = controller.fetch_entry(build_begin(&name, layout.bucket_id, 0, true)).updates.pending;
        if layout.iter_stripe_ranges().any(|stripe| stripe.intersect(&shard.range).is_some()) {
            expected.push((layout, BucketDescriptor::from(settings.unwrap())));
        }
    }
    let (mut next_id, mut pages) = (Some(BucketId(0)), Vec::new());
    while next_id.is_some() {
        send_report(&mut controller, &shard, DescriptorReport { next_id, ..Default::default() });
        let page = take_reconciliations(&mut controller).remove(0).page;
        next_id = page.next_id;
        pages.push(page.descriptors);
    }
    assert_eq!((pages.len(), pages.concat()), (2, expected));
}

#[test]
fn adopt_newest_settings_of_shards_after_recovery() {
    let mut controller = Controller::new(3);
    let bucket_id = controller.create_bucket(NAME, 1);
    recover_controller(&mut controller, RecoveryEpoch(3));
    let build_settings = |generation| BucketSettings { generation, versioning: true, ..Default::default() };
    for (shard, generation) in build_map(3).shards.iter().zip([5, 9, 7]) {
        let newer_settings = vec![(bucket_id, build_settings(generation))];
        send_report(&mut controller, shard, DescriptorReport { newer_settings, ..Default::default() });
    }
    controller.change_leader(3);
    assert_eq!(read_entry(&mut controller).updates.pending, Some(build_settings(9)));
}

#[test]
fn restart_deletion_that_a_shard_has_committed_once_every_shard_has_reported() {
    let mut controller = Controller::new(3);
    let mut deleted_ids = vec![controller.create_bucket(NAME, 1)];
    recover_controller(&mut controller, RecoveryEpoch(3));
    let read_phase = |controller: &mut Controller| read_entry(controller).current.unwrap().deletion_phase;
    for shard in &build_map(3).shards {
        assert_eq!(read_phase(&mut controller), None);
        let report = DescriptorReport { deleted_ids: std::mem::take(&mut deleted_ids), ..Default::default() };
        send_report(&mut controller, shard, report);
    }
    controller.change_leader(3);
    assert_eq!(read_phase(&mut controller), Some(DeletionPhase::Fencing));
}

#[test]
fn finish_deletion_that_recovered_catalog_has_decided() {
    let mut controller = Controller::new(3);
    let bucket_id = controller.create_bucket(NAME, 1);
    controller.fetch_entry(BeginDeletion { name: NAME.into(), bucket_id, last_attempt: 0 });
    controller.fetch_entry(DecideDeletion {
        name: NAME.into(),
        bucket_id,
        attempt: 1,
        is_empty: true,
        max_version_counter: VERSION_COUNTER,
    });
    recover_controller(&mut controller, RecoveryEpoch(3));
    let entry = read_entry(&mut controller);
    assert_eq!(entry.current, None);
    assert_eq!(entry.deleted[0].max_version_counter, VERSION_COUNTER);
}

/// Returns the pending settings of a new bucket that has the largest rules.
fn create_bucket_with_rules(controller: &mut Controller, name: &str) -> (BucketId, BucketSettings) {
    let rule = LifecycleRule { prefix: "p".repeat(80), expire_after_s: Some(60), ..Default::default() };
    let update = BucketUpdate { lifecycle_rules: Some(vec![rule; 100].into()), ..Default::default() };
    let bucket_id = controller.create_bucket(name, 1);
    let entry = controller.fetch_entry(BeginBucketUpdate {
        name: name.into(),
        bucket_id,
        last_generation: 0,
        update,
    });
    (bucket_id, entry.updates.pending.unwrap())
}

#[test]
fn count_lifecycle_rules_toward_the_size_of_a_catalog_page() {
    const BUCKET_COUNT: usize = 500;
    let mut controller = Controller::new(3);
    (0..BUCKET_COUNT)
        .for_each(|index| _ = create_bucket_with_rules(&mut controller, &format!("bucket-{index}")));
    let (mut entry_count, mut after_version) = (0, 0);
    loop {
        let response = controller.execute_request(SyncCatalog(CatalogSync { number: 1, after_version }));
        let Ok(ControlResponse::Changes(changes)) = response else { panic!("response is {response:?}") };
        assert!(codec::encode_message(&changes).len() < 2 << 20);
        entry_count += changes.entries.len();
        if changes.is_last_page {
            break;
        }
        after_version = changes.entries.last().unwrap().version;
    }
    assert_eq!(entry_count, BUCKET_COUNT);
}

#[test]
fn pause_published_and_pending_rules_at_a_recovery() {
    let mut controller = Controller::new(3);
    let (bucket_id, mut published) = create_bucket_with_rules(&mut controller, NAME);
    controller.fetch_entry(FinishBucketUpdate { name: NAME.into(), bucket_id, settings: published.clone() });
    let begun = controller.fetch_entry(build_begin(NAME, bucket_id, published.generation, true));
    let mut pending = begun.updates.pending.unwrap();
    recover_controller(&mut controller, RecoveryEpoch(3));
    for rules in [&mut published.lifecycle_rules, &mut pending.lifecycle_rules] {
        *rules = rules.iter().map(|rule| LifecycleRule { is_paused: true, ..rule.clone() }).collect();
    }
    assert_eq!(
        read_entry(&mut controller).updates,
        UpdateState { published, pending: Some(pending), is_versioning_added: false }
    );
}

#[test]
fn commit_no_catalog_version_before_its_entry() {
    let mut controller = Controller::new(3);
    let rule = LifecycleRule { prefix: "p".repeat(80), expire_after_s: Some(60), ..Default::default() };
    let options = BucketOptions { lifecycle_rules: vec![rule; 100].into(), ..Default::default() };
    controller.create_bucket(NAME, 1);
    for index in 0..100 {
        let (name, options) = (format!("bucket-{index}"), options.clone());
        controller.submit_request(CreateBucket { name, stripe_count: 1, creation_token: 1, options });
    }
    assert!(controller.commit_proposal());
    let catalog_version = zonemeta_controller::read_catalog_version(&controller.machine_state);
    controller.change_leader(3);
    let last_entry = controller.fetch_page(ListChanges { after_version: 0 }).pop().unwrap();
    assert!(last_entry.version < 100, "one proposal has every entry");
    assert_eq!(catalog_version, last_entry.version);
}
