//! The catalog's part in safety rule 11.

use std::collections::BTreeMap;

use zonemeta_controller::{CatalogCache, ControlMachine, MAX_DELETED_BUCKETS_PER_NAME};
use zonemeta_protocol::ControlRequest::*;
use zonemeta_protocol::*;
use zonemeta_replication::*;
use zonemeta_replication::{ReplyId, StateMachine};
use zonemeta_storage::{ScanStep, WriteBatchBuilder};

use crate::harness::*;

#[test]
fn reads_never_expose_an_uncommitted_change() {
    let mut controller = Controller::new(3);
    controller.execute_request(ListChanges { after_version: 0 }).unwrap();
    let get_bucket = GetBucket { name: "photos".to_owned() };
    controller.submit_request(build_create("photos", 1));
    controller.submit_request(get_bucket.clone());
    controller.submit_request(ListBuckets { start_after: String::new() });
    controller.submit_request(ListChanges { after_version: 0 });
    assert!(controller.effects.responses.is_empty());
    controller.change_leader(3);
    assert_eq!(
        controller.fetch_entry(get_bucket),
        CatalogEntry { name: "photos".to_owned(), ..Default::default() }
    );
}

#[test]
fn refuse_only_new_names_beyond_the_memory_of_the_catalog() {
    let mut controller = Controller::new(3);
    controller.machine.limit_catalog_memory(4 << 10, &zonemeta_memory::MemoryAccount::with_limit(0));
    let [first_id, second_id] = ["first", "second"].map(|name| controller.create_bucket(name, 1));
    let result = controller.execute_request(build_create("third", 1));
    let Err(Rejection::InvalidArgument(message)) = &result else { panic!("{result:?}") };
    for expected in ["2 bucket names", "deleted buckets", "raise memory_mib", "reuse"] {
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
    assert_eq!(controller.create_bucket("second", 1), second_id);
    controller.run_deletion("first", first_id, true);
    assert!(controller.create_bucket("first", 2) > second_id);
}

#[test]
fn count_settings_and_stripes_toward_the_memory_of_the_catalog() {
    let rule = LifecycleRule { prefix: "p".repeat(80), expire_after_s: Some(60), ..Default::default() };
    let build_creation = |name: &str, stripe_count, rule_count| CreateBucket {
        name: name.to_owned(),
        stripe_count,
        creation_token: 1,
        options: BucketOptions {
            lifecycle_rules: vec![rule.clone(); rule_count].into(),
            ..Default::default()
        },
    };
    let mut controller = Controller::new(3);
    controller.machine.limit_catalog_memory(64 << 10, &zonemeta_memory::MemoryAccount::with_limit(0));
    let plain_id = controller.create_bucket("plain", 1);
    let entry = controller.fetch_entry(build_creation("first", 1, 100));
    let (bucket_id, mut settings) = (entry.current.unwrap().layout.bucket_id, entry.updates.pending.unwrap());
    let build_update = |name: &str, bucket_id, last_generation, rule_count| {
        let update = BucketUpdate {
            lifecycle_rules: Some(vec![rule.clone(); rule_count].into()),
            ..Default::default()
        };
        BeginBucketUpdate { name: name.to_owned(), bucket_id, last_generation, update }
    };
    let refused_requests = [
        build_creation("second", 1, 100),
        build_creation("second", 1024, 1),
        build_update("plain", plain_id, 0, 100),
    ];
    for request in refused_requests {
        let result = controller.execute_request(request);
        assert!(
            matches!(&result, Err(Rejection::InvalidArgument(message)) if message.contains("raise memory_mib")),
            "{result:?}"
        );
    }

    // A lower limit still admits the replacement and the removal of rules.
    controller.machine.limit_catalog_memory(16 << 10, &zonemeta_memory::MemoryAccount::with_limit(0));
    for rule_count in [100, 0] {
        controller.fetch_entry(FinishBucketUpdate {
            name: "first".into(),
            bucket_id,
            settings: settings.clone(),
        });
        let entry = controller.fetch_entry(build_update("first", bucket_id, settings.generation, rule_count));
        settings = entry.updates.pending.unwrap();
    }
    controller.fetch_entry(FinishBucketUpdate { name: "first".into(), bucket_id, settings });
    let entry = controller.fetch_entry(build_creation("second", 16, 10));
    assert_eq!(entry.current.unwrap().layout.bucket_id.0, bucket_id.0 + 1);
}

#[test]
fn count_the_feeds_that_deleted_buckets_may_have_only_against_a_new_feed() {
    let mut controller = Controller::new(3);
    controller.machine.limit_catalog_memory(64 << 10, &zonemeta_memory::MemoryAccount::with_limit(0));
    let build_creation = |name: &str, creation_token, change_retention_s| CreateBucket {
        name: name.to_owned(),
        stripe_count: 64,
        creation_token,
        options: BucketOptions { change_retention_s, ..Default::default() },
    };
    let created_count = (1..100).take_while(|&token| {
        let Ok(ControlResponse::Entry(entry)) = controller.execute_request(build_creation("job", token, 60))
        else {
            return false;
        };
        let (bucket_id, settings) = (entry.current.unwrap().layout.bucket_id, entry.updates.pending.unwrap());
        controller.fetch_entry(FinishBucketUpdate { name: "job".into(), bucket_id, settings });
        controller.run_deletion("job", bucket_id, true).current.is_none()
    });
    assert_eq!(created_count.count(), 7);
    assert!(controller.fetch_entry(build_creation("other", 100, 0)).current.is_some());
}

#[test]
fn check_over_a_hundred_small_deleted_buckets_for_a_purge_in_each_tick() {
    let mut controller = Controller::new(3);
    for name in (0..300).map(|index| format!("job-{index}")) {
        let bucket_id = controller.create_bucket(&name, 1);
        controller.run_deletion(&name, bucket_id, true);
    }
    let is_purge = |operation: &&Operation| matches!(operation, Operation::PurgeBucket { .. });
    assert_eq!(controller.run_ticks(2).iter().filter(is_purge).count(), 128);
}

#[test]
fn rule_11_never_reuses_a_bucket_id() {
    let mut controller = Controller::new(3);
    let first_id = controller.create_bucket("photos", 1);
    assert_eq!(controller.create_bucket("photos", 2), first_id);
    let deleted_entry = controller.run_deletion("photos", first_id, true);
    assert_eq!(deleted_entry.current, None);
    controller.change_leader(3);
    assert_eq!(
        controller.fetch_entry(build_create("photos", 1)),
        deleted_entry,
        "a delayed duplicate has no effect"
    );

    let entry = controller.fetch_entry(build_create("photos", 3));
    assert!(
        entry.current.as_ref().unwrap().layout.bucket_id > first_id && entry.version > deleted_entry.version
    );
    assert_eq!(entry.deleted[0].layout.bucket_id, first_id);
    assert_eq!(
        controller.fetch_entry(BeginDeletion {
            name: "photos".to_owned(),
            bucket_id: first_id,
            last_attempt: 0
        }),
        entry
    );
}

#[test]
fn rule_11_keeps_the_first_decision_of_an_attempt() {
    let mut controller = Controller::new(3);
    let bucket_id = controller.create_bucket("photos", 1);
    assert_eq!(controller.run_deletion("photos", bucket_id, false).current.unwrap().deletion_phase, None);
    let name = "photos".to_owned();
    let begin = BeginDeletion { name: name.clone(), bucket_id, last_attempt: 1 };
    let build_decide = |attempt, is_empty| DecideDeletion {
        name: name.clone(),
        bucket_id,
        attempt,
        is_empty,
        max_version_counter: 0,
    };
    let build_finish = |attempt| FinishDeletion { name: name.clone(), bucket_id, attempt };

    let fencing_entry = controller.fetch_entry(begin.clone());
    for request in [begin.clone(), build_decide(1, true), build_finish(1), build_finish(2)] {
        assert_eq!(controller.fetch_entry(request), fencing_entry);
    }
    let aborting_entry = controller.fetch_entry(build_decide(2, false));
    assert_eq!(aborting_entry.current.as_ref().unwrap().deletion_phase, Some(DeletionPhase::Aborting));
    for request in [begin, build_decide(2, true), build_finish(1)] {
        assert_eq!(controller.fetch_entry(request), aborting_entry);
    }
}

#[test]
fn rule_11_ignores_a_delayed_begin_after_its_attempt_was_aborted() {
    let mut controller = Controller::new(3);
    let bucket_id = controller.create_bucket("photos", 1);
    let entry = controller.run_deletion("photos", bucket_id, false);
    for last_attempt in [0, 2] {
        let begin = BeginDeletion { name: "photos".to_owned(), bucket_id, last_attempt };
        assert_eq!(controller.fetch_entry(begin), entry);
    }
}

#[test]
fn accumulate_version_base_across_recreations_only_at_version_6() {
    for (cluster_version, multiples) in [(6, [0, 1, 2]), (WIRE_VERSION, [0, 1, 1])] {
        let mut controller = Controller::new(3);
        controller.node_version = cluster_version;
        for index in 0..3 {
            let bucket = controller.fetch_entry(build_create("photos", index)).current.unwrap();
            assert_eq!(bucket.version_base, multiples[index as usize] * VERSION_COUNTER);
            for is_empty in [false, true] {
                controller.run_deletion("photos", bucket.layout.bucket_id, is_empty);
            }
            controller.change_leader(3);
        }
        assert_eq!(controller.fetch_entry(build_create("videos", 1)).current.unwrap().version_base, 0);
    }
}

#[test]
fn rule_11_resumes_a_deletion_after_a_crash() {
    let mut controller = Controller::new(3);
    let bucket_id = controller.create_bucket("photos", 1);
    controller.fetch_entry(BeginDeletion { name: "photos".to_owned(), bucket_id, last_attempt: 0 });
    controller.change_leader(3);
    assert_eq!(controller.run_ticks(2), []);
    let resumption = Operation::ResumeBucketDeletion { bucket: "photos".to_owned(), bucket_id };
    assert_eq!(controller.run_ticks(4), [resumption.clone(), resumption]);
    controller.run_deletion("photos", bucket_id, true);
    assert!(
        controller.run_ticks(10).iter().all(|operation| matches!(operation, Operation::PurgeBucket { .. }))
    );
}

#[test]
fn resumptions_are_rate_limited_and_fair() {
    let mut controller = Controller::new(3);
    for index in 0..160 {
        let name = format!("bucket{index}");
        let bucket_id = controller.create_bucket(&name, 1);
        controller.fetch_entry(BeginDeletion { name, bucket_id, last_attempt: 0 });
    }
    let mut counts: BTreeMap<String, usize> = BTreeMap::new();
    for operation in controller.run_ticks(11) {
        *counts.entry(format!("{operation:?}")).or_default() += 1;
    }
    assert_eq!(counts.into_values().collect::<Vec<_>>(), [1; 160]);
}

#[test]
fn cache_and_listing_follow_a_large_catalog() {
    let mut controller = Controller::new(3);
    let names: Vec<String> = (0..2500).map(|index| format!("bucket{index:04}")).collect();
    let bucket_ids: Vec<BucketId> = names.iter().map(|name| controller.create_bucket(name, 1)).collect();
    let stale_page = controller.fetch_page(ListChanges { after_version: 0 });
    let deleted_entry = controller.run_deletion(&names[0], bucket_ids[0], true);
    controller.change_leader(3);

    let mut cache = CatalogCache::default();
    for expected_length in [1000, 1000, 500, 0] {
        let page = controller.fetch_page(ListChanges { after_version: cache.get_version() });
        assert_eq!(page.len(), expected_length);
        cache.apply_changes(page);
    }
    cache.apply_changes(stale_page);
    assert_eq!(
        (cache.get_version(), cache.get_entry(&names[0])),
        (deleted_entry.version, Some(&deleted_entry))
    );
    assert!(names.iter().all(|name| cache.get_entry(name).is_some()));

    let mut listed_names: Vec<String> = Vec::new();
    for _ in 0..4 {
        let start_after = listed_names.last().cloned().unwrap_or_default();
        listed_names
            .extend(controller.fetch_page(ListBuckets { start_after }).into_iter().map(|entry| entry.name));
    }
    assert_eq!(listed_names, names[1..]);
}

#[test]
fn entries_and_pages_stay_below_the_frame_limit() {
    let largest_bucket = BucketInfo {
        layout: BucketLayout::new(BucketId(u32::MAX), 1024),
        created_at: Timestamp(u64::MAX),
        creation_token: u64::MAX,
        deletion_attempt: u64::MAX,
        deletion_phase: None,
        version_base: limits::MAX_INTEGER,
        max_version_counter: limits::MAX_INTEGER,
        is_versioned: false,
    };
    let mut controller = Controller::new(3);
    for version in 1..=20 {
        // The largest page is an entry just below the page limit, followed by a full one.
        let deleted_count = if version == 1 { 4_999 } else { MAX_DELETED_BUCKETS_PER_NAME };
        let deleted = vec![largest_bucket.clone(); deleted_count];
        let entry = CatalogEntry {
            name: format!("bucket{version}"),
            version,
            current: None,
            deleted,
            ..Default::default()
        };
        let key = row_keys::encode_shard_key(ShardId::CONTROLLER, &[b"\x03", entry.name.as_bytes()].concat());
        let mut batch = zonemeta_storage::WriteBatchBuilder::default();
        batch.put_row(&key, &codec::encode(&entry));
        controller.engine.write(&[batch.take_batch()]).unwrap();
    }
    let page = controller.fetch_page(ListChanges { after_version: 0 });
    assert!(!page.is_empty() && codec::encode(&page).len() < 1 << 20);
    let result = controller.execute_request(build_create("bucket1", 1));
    assert!(matches!(result, Err(Rejection::InvalidArgument(message)) if message.contains("version_base")));
    let result = controller.execute_request(build_create("bucket2", 1));
    assert!(
        matches!(result, Err(Rejection::InvalidArgument(message)) if message.contains("deleted buckets"))
    );
}

#[test]
fn invalid_requests_are_rejected() {
    let mut controller = Controller::new(3);
    let requests = [
        build_create("UPPERCASE", 1),
        CreateBucket {
            name: "photos".to_owned(),
            stripe_count: 0,
            creation_token: 1,
            options: Default::default(),
        },
        CreateBucket {
            name: "photos".to_owned(),
            stripe_count: 1025,
            creation_token: 1,
            options: Default::default(),
        },
        GetBucket { name: "x".repeat(64) },
        DecideDeletion {
            name: "photos".to_owned(),
            bucket_id: BucketId(1),
            attempt: 1,
            is_empty: true,
            max_version_counter: limits::MAX_INTEGER + 1,
        },
    ];
    for request in requests {
        assert!(matches!(controller.execute_request(request), Err(Rejection::InvalidArgument(_))));
    }
    assert_eq!(controller.fetch_page(ListChanges { after_version: 0 }), []);
}

#[test]
fn expire_only_the_used_times_of_a_bucket_that_was_purged_while_clocks_were_ahead() {
    let [used_ms, current_ms, wrong_ms, horizon_ms] = [1, 2, 10, 11].map(|hour_count| hour_count * 3_600_000);
    let mut controller = Controller::new(3);
    controller.now.wall_ms = used_ms;
    let bucket_id = controller.create_bucket("photos", 1);
    controller.run_deletion("photos", bucket_id, true);
    controller.now.wall_ms = 2 * horizon_ms;
    let mut used_times = Box::<UsedTimes>::default();
    [used_ms, wrong_ms].into_iter().for_each(|time_ms| used_times.insert_time(time_ms));
    let name = "photos".to_owned();
    controller.fetch_entry(PurgeBucket { name, bucket_id, horizon_ms, used_end_ms: horizon_ms, used_times });
    controller.change_leader(3);
    let entry = controller.fetch_entry(build_create("photos", 2));
    assert_eq!(
        [used_ms, current_ms, wrong_ms].map(|time_ms| entry.is_purged_time(time_ms)),
        [true, false, true]
    );
}

#[test]
fn rule_11_keeps_the_versions_and_the_horizon_of_a_purged_bucket() {
    let mut controller = Controller::new(3);
    controller.now.wall_ms = 1000;
    let bucket_id = controller.create_bucket("photos", 1);
    controller.run_deletion("photos", bucket_id, true);
    controller.change_leader(3);
    assert!(matches!(controller.run_ticks(4)[..], [Operation::PurgeBucket { .. }]));
    controller.now.wall_ms = 5000;
    let build_purge = |horizon_ms| PurgeBucket {
        name: "photos".to_owned(),
        bucket_id,
        horizon_ms,
        used_end_ms: horizon_ms / 2,
        used_times: UsedTimes::UNKNOWN.into(),
    };
    assert!(controller.execute_request(build_purge(5001)).is_err());
    assert_eq!(
        controller.fetch_entry(build_purge(1000)).deleted.len(),
        1,
        "its creation can still be repeated"
    );
    let entry = controller.fetch_entry(build_purge(1001));
    assert_eq!((entry.deleted.len(), entry.purged.horizon_ms), (0, 500));
    assert_eq!(controller.run_ticks(20), []);
    assert_eq!(
        controller.fetch_entry(build_create("photos", 2)).current.unwrap().version_base,
        VERSION_COUNTER
    );
}

#[test]
fn purge_a_bucket_whose_creation_time_is_in_the_future() {
    let mut controller = Controller::new(3);
    controller.now.wall_ms = 1_000_000;
    let bucket_id = controller.create_bucket("photos", 1);
    controller.run_deletion("photos", bucket_id, true);
    for (wall_ms, expected_count) in [(2000, 1), (3001, 0)] {
        controller.now.wall_ms = wall_ms;
        let purge = PurgeBucket {
            name: "photos".to_owned(),
            bucket_id,
            horizon_ms: wall_ms - 1000,
            used_end_ms: 0,
            used_times: Box::default(),
        };
        assert_eq!(controller.fetch_entry(purge).deleted.len(), expected_count);
    }
}

fn fence_request(controller: &mut Controller, name: &str, entry_version: u64, time_ms: u64) -> Uuid {
    let uuid = build_uuid(time_ms, [1; 10]);
    controller.fetch_entry(FenceRequest { name: name.to_owned(), entry_version, uuid });
    uuid
}

#[test]
fn pass_fences_and_a_signature_to_every_later_bucket_of_the_name() {
    let mut controller = Controller::new(3);
    let fenced = fence_request(&mut controller, "photos", 0, 20);
    let with_stale_version = fence_request(&mut controller, "photos", 1, 10);
    for creation_token in 1..=2 {
        controller.change_leader(3);
        let bucket_id = controller.create_bucket("photos", creation_token);
        controller.change_leader(3);
        let entry = controller.fetch_entry(GetBucket { name: "photos".to_owned() });
        assert!(entry.fences.contains(fenced) && !entry.fences.contains(with_stale_version));
        let bucket = entry.current.unwrap();
        assert_eq!(
            entry.signature,
            SigningKey::default().sign_bucket(bucket_id, bucket.layout.into(), bucket.version_base, false)
        );
        controller.run_deletion("photos", bucket_id, true);
    }
    assert!(!controller.fetch_entry(build_create("videos", 1)).fences.contains(fenced));
}

#[test]
fn forget_no_fence_beyond_the_limits_on_names_and_uuids() {
    let mut controller = Controller::new(3);
    controller.now.wall_ms += 1100;
    let uuids: Vec<_> =
        (0..1100).map(|time_ms| fence_request(&mut controller, "photos", 0, time_ms)).collect();
    let fences = controller.fetch_entry(build_create("photos", 1)).fences;
    assert!(uuids.iter().all(|&uuid| fences.contains(uuid)));
    assert_eq!(fences.get_uuid_count(), RequestFences::MAX_UUID_COUNT);

    let names: Vec<_> = (0..1100).map(|index| format!("bucket{index}")).collect();
    names.iter().zip(0..).for_each(|(name, time_ms)| _ = fence_request(&mut controller, name, 0, time_ms));
    controller.change_leader(3);
    for (name, uuid) in names.iter().zip(uuids) {
        let fences = controller.fetch_entry(build_create(name, 1)).fences;
        assert!(fences.contains(uuid) && !fences.contains(build_uuid(100, [2; 10])), "name={name}");
    }
}

#[test]
fn refuse_to_create_bucket_whose_label_starts_or_ends_with_hyphen() {
    let mut controller = Controller::new(3);
    for name in ["a.-b", "a-.b"] {
        let result = controller.execute_request(build_create(name, 1));
        assert!(matches!(result, Err(Rejection::InvalidArgument(_))), "{name}: {result:?}");
    }
    controller.create_bucket("a-b.c", 1);
}

#[test]
fn find_an_existing_bucket_whose_name_is_no_longer_valid() {
    let (mut controller, mut builder) = (Controller::new(3), WriteBatchBuilder::default());
    let bucket_id = controller.create_bucket("photos--old", 1);
    // Gives the bucket a name that 0.1.0 accepted.
    let rename_bucket = |bytes: &[u8]| {
        let index = bytes.windows(5).position(|window| window == b"--old")?;
        Some([&bytes[..index], b"-.", &bytes[index + 2..]].concat())
    };
    let mut rewrite_row = |key: &[u8], value: &[u8]| {
        if let Some((new_key, new_value)) = rename_bucket(key).zip(rename_bucket(value)) {
            builder.delete_row(key);
            builder.put_row(&new_key, &new_value);
        }
        ScanStep::Continue
    };
    controller.engine.scan_fully(&[0], &[u8::MAX], &mut rewrite_row).unwrap();
    controller.engine.write(&[builder.take_batch()]).unwrap();
    controller.change_leader(3);
    let entry = controller.fetch_entry(build_create("photos-.old", 2));
    assert_eq!(entry.current.unwrap().layout.bucket_id, bucket_id);
}

#[test]
fn continue_a_listing_of_a_copy_after_many_deleted_names() {
    let build_entry =
        |version| CatalogEntry { name: format!("bucket-{version:05}"), version, ..Default::default() };
    let existing = Controller::new(3).fetch_entry(build_create("photos", 1));
    let cache = CatalogCache::new(15_000, (2..=15_000).map(build_entry).chain([existing.clone()]).collect());
    for (start_after, expected) in [("", build_entry(10_001)), ("bucket-10001", existing)] {
        let query = CatalogQuery::ListBuckets { start_after: start_after.into(), max_count: 1000 };
        assert_eq!(
            cache.answer_query(&query, CatalogBounds::default()),
            ControlResponse::Entries(vec![expected])
        );
    }
}

#[test]
fn share_one_status_computation_among_the_requests_that_arrive_during_another() {
    let mut controller = Controller::new(3);
    controller.run_ticks(1);
    for id in 0..10 {
        let request = ShardRequest::Control(PlacementRequest::GetStatus { change: None }.into());
        controller
            .call_machine(|machine, context| machine.handle_request(context, ReplyId(id), request))
            .unwrap();
    }
    for expected_count in [1, 10] {
        assert_eq!(controller.effects.reads.len(), 1);
        let output = controller.effects.reads.pop().unwrap()(&*controller.engine).unwrap();
        controller.call_machine(|machine, context| machine.handle_read_output(context, output)).unwrap();
        while controller.commit_proposal() {}
        assert_eq!(controller.effects.responses.len(), expected_count);
    }
}

#[test]
fn announce_a_new_bucket_only_to_nodes_whose_report_is_delayed() {
    let mut controller = Controller::new(60);
    controller.machine =
        ControlMachine::new(build_map(60), SigningKey::default(), WIRE_VERSION, &[]).unwrap();
    for (id, tick_count) in [(1, 20), (2, 0)] {
        let node = Some(NodeReport { map_version: u64::MAX, ..NodeReport::default() });
        let report = LoadReport { node_id: NodeId(id), node, ..LoadReport::default() };
        controller.execute_request(PlacementRequest::Report(report).into()).unwrap();
        controller.run_ticks(tick_count);
    }
    let version = controller.fetch_entry(build_create("photos", 1)).version;
    let body = Box::new(RequestBody::AnnounceCatalogVersion(version));
    let mut operations = controller.run_ticks(2);
    operations.retain(|operation| matches!(operation, Operation::CallNode { .. }));
    assert_eq!(operations, [Operation::CallNode { node_id: NodeId(2), body }]);
}
