use crate::harness::*;

const DELETED: Result<Reply, Rejection> = Err(Rejection::BucketDeleted);

#[test]
fn confirm_missing_bucket_with_controller_read_that_started_after_operation() {
    let mut harness = Harness::new();
    let get = Operation::GetObject { bucket: "videos".into(), key: KEY.into() };
    harness.submit(get.clone());
    harness.submit(get.clone());
    let node_lookup = harness.take_any_request();
    harness.assert_idle();
    harness.answer(&node_lookup, Ok(Reply::CachedBucket(None)));
    let first_read = harness.take_any_request();
    harness.assert_idle();

    harness.submit(get);
    let node_lookup = harness.take_any_request();
    harness.answer(&node_lookup, Ok(Reply::CachedBucket(None)));
    harness.assert_idle();
    harness.answer(
        &first_read,
        Ok(build_entry_reply(CatalogEntry { name: "videos".into(), ..Default::default() })),
    );
    while !harness.results.is_empty() {
        assert_eq!(harness.take_error().code, ErrorCode::NoSuchBucket);
    }
    // The bucket was created between the first read and the third operation.
    let entry = CatalogEntry { name: "videos".into(), ..build_entry(&[], Some(5)) };
    harness.answer_next(first_read.node, Ok(build_entry_reply(entry)));
    assert!(harness.results.is_empty());
    assert_eq!(harness.take_any_request().get_bucket_id(), 5);
}

#[test]
fn limit_catalog_wait_to_attempts_of_operation() {
    let mut harness = Harness::new();
    let get = Operation::GetObject { bucket: "videos".into(), key: KEY.into() };
    harness.submit_with_options(get, build_options(500, 4, RetryPolicy::Backoff));
    harness.advance_time(2000);
    assert!(harness.results[0].1.is_last_timed_out);
    assert_eq!(harness.take_error().code, ErrorCode::RetryLater);
    harness.advance_time(3000);
    assert_eq!(harness.core.get_deadline(), None);
}

#[test]
fn wait_while_catalog_still_shows_deleted_bucket() {
    let mut harness = Harness::new();
    harness.submit(build_get());
    harness.answer_next(1, DELETED);
    harness.answer_bucket_query(build_entry(&[], Some(1)));
    harness.assert_idle();
    harness.advance_time(25);
    harness.answer_bucket_query(build_entry(&[1], None));
    assert_eq!(harness.take_error().code, ErrorCode::NoSuchBucket);
}

#[test]
fn read_from_recreated_bucket() {
    let mut harness = Harness::new();
    harness.submit(build_get());
    harness.answer_next(1, DELETED);
    harness.answer_bucket_query(build_entry(&[1, 2], Some(3)));
    assert_eq!(harness.take_request(1).get_bucket_id(), 3);
}

#[test]
fn visit_deleted_buckets_oldest_first_for_caller_request_id() {
    let request_id = build_request_id();
    for operation in [build_put(Some(request_id.clone())), Operation::GetOutcome { request_id }] {
        let mut harness = Harness::new_warm(build_settings(), build_entry(&[1, 2], Some(3)));
        harness.submit(operation);
        for expected_bucket_id in [1, 2, 3] {
            assert_eq!(harness.answer_next(1, DELETED).get_bucket_id(), expected_bucket_id);
        }
        harness.answer_bucket_query(build_entry(&[1, 2, 3, 4], Some(5)));
        assert_eq!(harness.answer_next(1, Ok(COMMITTED)).get_bucket_id(), 4);
        harness.take_output();
        harness.assert_idle();
    }
}

#[test]
fn search_many_deleted_buckets_in_few_round_trips() {
    // The result must be that of the oldest bucket that does not answer `BucketDeleted`.
    for first_answering_id in [1, 700, 2999, 3000] {
        let mut harness =
            Harness::new_warm(build_settings(), build_entry(&Vec::from_iter(1..3000), Some(3000)));
        harness.submit(build_put(Some(build_request_id())));
        let round_count = harness.answer_in_rounds(|sent| {
            let version = u64::from(sent.get_bucket_id());
            let outcome = WriteOutcome::Committed { version, revision: version };
            if version < first_answering_id { DELETED } else { Ok(Reply::Outcome(outcome)) }
        });
        assert!(
            matches!(harness.take_output(), Output::Written(written) if written.version == first_answering_id)
        );
        assert!(round_count < 50, "round_count is {round_count}");
    }
}

#[test]
fn limit_the_requests_of_concurrent_outcome_searches() {
    let mut harness = Harness::new_warm(build_settings(), build_entry(&Vec::from_iter(1..300), Some(300)));
    // The last write shows that the earlier ones have released their share of the limit.
    for (write_count, max_round_count) in [(50, usize::MAX), (1, 10)] {
        for _ in 0..write_count {
            // Immediate retries bypass the window, so every call is visible as a request.
            let options = build_options(5000, u32::MAX, RetryPolicy::Immediate);
            harness.submit_with_options(build_put(Some(build_request_id())), options);
        }
        assert!(harness.requests.len() <= 2100, "the request count is {}", harness.requests.len());
        let round_count = harness
            .answer_in_rounds(|sent| if sent.get_bucket_id() == 250 { Ok(COMMITTED) } else { DELETED });
        assert!(round_count <= max_round_count, "round_count is {round_count}");
        for _ in 0..write_count {
            assert!(matches!(harness.take_output(), Output::Written(_)));
        }
    }
}

#[test]
fn skip_earlier_deleted_buckets_for_generated_request_id() {
    let mut harness = Harness::new_warm(build_settings(), build_entry(&[1, 2], Some(3)));
    harness.submit(build_put(None));
    assert_eq!(harness.take_request(1).get_bucket_id(), 3);
}

#[test]
fn report_no_such_bucket_for_outcome_only_after_the_controller_has_fenced_it() {
    for current_id in [None, Some(3)] {
        let mut harness = Harness::new();
        harness.submit(Operation::GetOutcome { request_id: build_request_id() });
        harness.answer_next(1, DELETED);
        harness.answer_bucket_query(build_entry(&[1, 2], None));
        assert_eq!(harness.answer_next(1, DELETED).get_bucket_id(), 2);
        let fence = harness.answer_next(1, Ok(build_entry_reply(build_entry(&[1, 2], current_id))));
        assert!(matches!(
            fence.get_shard_request(),
            ShardRequest::Control(ControlRequest::FenceRequest { entry_version: 4, .. })
        ));
        match current_id {
            None => assert_eq!(harness.take_error().code, ErrorCode::NoSuchBucket),
            Some(bucket_id) => assert_eq!(harness.take_request(1).get_bucket_id(), bucket_id),
        }
    }
}

#[test]
fn take_tombstone_as_proof_that_ambiguous_write_never_commits() {
    let mut harness = Harness::new();
    harness.submit(build_put(None));
    harness.answer_next(1, Err(Rejection::Indeterminate));
    harness.answer_next(1, DELETED);
    harness.answer_bucket_query(build_entry(&[1], None));
    assert_eq!(harness.take_error().code, ErrorCode::NoSuchBucket);
}

#[test]
fn keep_creation_token_across_retries() {
    let mut harness = Harness::new();
    harness.submit(Operation::CreateBucket {
        bucket: BUCKET.into(),
        stripe_count: None,
        options: Default::default(),
    });
    let first = harness.answer_next(1, Err(Rejection::Indeterminate));
    let ShardRequest::Control(request @ ControlRequest::CreateBucket { creation_token, .. }) =
        first.get_shard_request()
    else {
        panic!("{first:?}")
    };
    // Another client has already deleted the bucket that the first copy created.
    let mut entry = build_entry(&[1, 2], None);
    entry.deleted[1].creation_token = *creation_token;
    harness.answer_control(request.clone(), entry);
    assert_eq!(harness.take_output(), Output::Done);
}

#[test]
fn report_bucket_exists_unless_delayed_copy_could_create_bucket() {
    for (is_ambiguous, expected_code) in [(false, ErrorCode::BucketExists), (true, ErrorCode::OutcomeUnknown)]
    {
        let mut harness = Harness::new();
        harness.submit(Operation::CreateBucket {
            bucket: BUCKET.into(),
            stripe_count: None,
            options: Default::default(),
        });
        harness.answer_next(1, if is_ambiguous { Err(Rejection::Indeterminate) } else { build_redirect(1) });
        harness.answer_next(1, Ok(build_entry_reply(build_entry(&[], Some(1)))));
        assert_eq!(harness.take_error().code, expected_code);
    }
}

#[test]
fn list_buckets_over_several_pages() {
    let mut harness = Harness::new();
    harness.submit(Operation::ListBuckets);
    let cursor = CatalogEntry { name: "deleted".into(), ..build_entry(&[2], None) };
    for (start_after, entries) in
        [("", vec![cursor]), ("deleted", vec![build_entry(&[], Some(1))]), (BUCKET, Vec::new())]
    {
        let sent = harness.take_any_request();
        let expected = CatalogQuery::ListBuckets { start_after: start_after.into(), max_count: 1000 };
        assert_eq!(sent.request.body, RequestBody::QueryCatalog(expected));
        harness.answer(&sent, Ok(Reply::Control(Box::new(ControlResponse::Entries(entries)))));
    }
    let expected = BucketSummary {
        change_retention_s: 0,
        lifecycle_rules: Vec::new(),
        quota: None,
        is_versioning_added: false,
        stripe_depth: 0,
        name: BUCKET.into(),
        stripe_count: 2,
        created_at: Timestamp(0),
        versioning: false,
        version_floor: 0,
    };
    assert_eq!(harness.take_output(), Output::Buckets(vec![expected]));
}

#[test]
fn bypass_cache_when_no_shard_is_asked() {
    let mut harness = Harness::new();
    harness.submit(build_list(0));
    harness.answer_bucket_query(build_entry(&[], Some(1)));
    harness.take_output();
    harness.submit(build_list(0));
    harness.answer_bucket_query(build_entry(&[1], None));
    assert_eq!(harness.take_error().code, ErrorCode::NoSuchBucket);
}

fn answer_empty_scan(harness: &mut Harness, sent: &Sent) {
    let ShardRequest::Scan(scan) = sent.get_shard_request() else { panic!("{sent:?}") };
    harness.answer(
        sent,
        Ok(Reply::Scan(ScanResponse {
            is_size_limited: false,
            entries: Vec::new(),
            reached: scan.range.end.clone(),
        })),
    );
}

#[test]
fn fail_listing_when_one_shard_is_unavailable() {
    let mut harness = Harness::new();
    harness.submit(build_list(10));
    let sent = harness.take_request(1);
    answer_empty_scan(&mut harness, &sent);
    harness.advance_time(5000);
    assert_eq!(harness.take_error().code, ErrorCode::RetryLater);
}

#[test]
fn restart_listing_in_recreated_bucket() {
    let mut harness = Harness::new();
    harness.submit(build_list(10));
    harness.answer_next(1, DELETED);
    let stale_scan = harness.take_request(1);
    harness.answer_bucket_query(build_entry(&[1], Some(2)));
    answer_empty_scan(&mut harness, &stale_scan);
    for _ in 0..2 {
        assert!(harness.results.is_empty());
        let sent = harness.take_request(1);
        assert_eq!(sent.get_bucket_id(), 2);
        answer_empty_scan(&mut harness, &sent);
    }
    assert_eq!(harness.take_output(), Output::Page(Page::default()));
}

#[test]
fn rule_11_sends_no_request_id_that_a_purged_bucket_may_have_executed() {
    let request_id = build_request_id();
    let purged = PurgedBuckets { max_version: 0, horizon_ms: get_uuid_time_ms(request_id.uuid) + 1 };
    let mut harness =
        Harness::new_warm(build_settings(), CatalogEntry { purged, ..build_entry(&[], Some(3)) });
    harness.submit(build_put(Some(request_id.clone())));
    assert_eq!(harness.take_error().code, ErrorCode::RequestExpired);
    harness.submit(Operation::GetOutcome { request_id });
    assert_eq!(harness.take_output(), Output::Outcome(Outcome::Expired));
    harness.assert_idle();
}

#[test]
fn run_few_listings_of_many_stripes_at_once_and_finish_all() {
    let mut entry = build_entry(&[], Some(1));
    entry.current.as_mut().unwrap().layout.stripe_count = 1024;
    let mut harness = Harness::new_warm(build_settings(), entry);
    (0..6).for_each(|_| harness.submit(build_list(10)));
    let mut scan_count = 0;
    while harness.results.len() < 6 {
        let sent = harness.wait_for_request().or_else(|| {
            harness.advance_time(20);
            harness.requests.pop_front()
        });
        answer_empty_scan(&mut harness, &sent.unwrap());
        scan_count += 1;
        assert!(scan_count + harness.requests.len() <= 1024 * (harness.results.len() + 2));
    }
    assert!(harness.results.iter().all(|(result, _)| result.is_ok()));
}

#[test]
fn list_buckets_through_proxy_of_previous_release_in_pages() {
    let mut harness = Harness::new_cold(CoreSettings::new(vec!["endpoint:1".into()]));
    harness.submit(Operation::ListBuckets);
    harness.answer_next(1, Ok(Reply::Proxy));
    let refused = harness.answer_next(1, Err(Rejection::InvalidArgument("cannot decode".into())));
    let page_operation = Operation::ListBucketPage(ListBucketPage::default());
    assert_eq!(refused.request.body, RequestBody::Execute(EncodedOperation::new(&page_operation)));
    for (start_after, entries) in [("", vec![build_entry(&[], Some(1))]), (BUCKET, Vec::new())] {
        let page = Output::Reply(Box::new(Reply::Control(Box::new(ControlResponse::Entries(entries)))));
        let sent = harness.answer_next(1, Ok(Reply::Executed(Box::new(Ok(page)))));
        let expected = ControlRequest::ListBuckets { start_after: start_after.into() }.into();
        assert_eq!(sent.request.body, RequestBody::Execute(EncodedOperation::new(&expected)));
    }
    let Output::Buckets(buckets) = harness.take_output() else { panic!("expected Output::Buckets") };
    assert_eq!(Vec::from_iter(buckets.iter().map(|bucket| &bucket.name)), [BUCKET]);
}

#[test]
fn end_a_page_of_buckets_with_a_token_only_if_another_bucket_follows() {
    for (names, expected_token) in [(&["bbb", "ccc"][..], None), (&["bbb", "ccc", "ddd"], Some("ccc"))] {
        let mut harness = Harness::new();
        let request = ListBucketPage { continuation_token: Some("aaa".into()), max_buckets: Some(2) };
        harness.submit(Operation::ListBucketPage(request));
        harness.answer_in_rounds(|sent| {
            let RequestBody::QueryCatalog(CatalogQuery::ListBuckets { start_after, .. }) = &sent.request.body
            else {
                panic!("{sent:?}")
            };
            let name = names.iter().find(|&&name| name > start_after.as_str());
            let entry = name.map(|&name| CatalogEntry { name: name.into(), ..build_entry(&[], Some(1)) });
            Ok(Reply::Control(Box::new(ControlResponse::Entries(Vec::from_iter(entry)))))
        });
        let Output::BucketPage(page) = harness.take_output() else { panic!("expected Output::BucketPage") };
        assert_eq!(Vec::from_iter(page.buckets.iter().map(|bucket| &bucket.name)), ["bbb", "ccc"]);
        assert_eq!(page.next_continuation_token.as_deref(), expected_token);
    }
}

#[test]
fn end_a_page_of_buckets_at_its_size_limit() {
    let mut entry = build_entry(&[], Some(1));
    let rule = LifecycleRule { prefix: "p".repeat(80), expire_after_s: Some(60), ..Default::default() };
    entry.updates.published.lifecycle_rules = vec![rule; 100].into();
    let entries = (0..200).map(|index| CatalogEntry { name: format!("bucket-{index:03}"), ..entry.clone() });
    let mut harness = Harness::new();
    harness.submit(Operation::ListBucketPage(ListBucketPage::default()));
    let sent = harness.take_any_request();
    harness.answer(&sent, Ok(Reply::Control(Box::new(ControlResponse::Entries(entries.collect())))));
    let Output::BucketPage(page) = harness.take_output() else { panic!("expected Output::BucketPage") };
    assert!(codec::measure_tagged_bytes(&page) < paging::PAGE_BYTES + (32 << 10));
    assert_eq!(page.next_continuation_token, page.buckets.last().map(|bucket| bucket.name.clone()));
}

#[test]
fn repeat_a_rejected_query_at_another_node_and_a_refused_one_at_the_controller() {
    let mut harness = Harness::new();
    harness.submit(build_list(0));
    let first = harness.take_any_request();
    harness.answer(&first, Err(OVERLOADED));
    let second = harness.wait_for_request().unwrap();
    assert!(second.node != first.node && second.request.body == first.request.body, "{second:?}");
    harness.answer(&second, Err(Rejection::InvalidArgument("cluster_version is 6".into())));
    harness.answer_get_bucket(build_entry(&[1], None));
    assert_eq!(harness.take_error().code, ErrorCode::NoSuchBucket);
}

#[test]
fn query_the_catalog_for_get_bucket_only_if_a_shard_does_not_confirm_the_cached_entry() {
    let mut harness = Harness::new();
    let mut updated = CatalogEntry { version: 3, ..build_entry(&[], Some(1)) };
    updated.current.as_mut().unwrap().is_versioned = true;
    let settings = updated.get_settings();
    for (settings, entry) in
        [(BucketSettings::default(), None), (settings.clone(), Some(updated)), (settings, None)]
    {
        harness.submit(Operation::GetBucket { bucket: BUCKET.into() });
        harness.answer_next(1, Ok(Reply::BucketSettings(Box::new(settings.clone()))));
        entry.into_iter().for_each(|entry| harness.answer_bucket_query(entry));
        assert!(
            matches!(harness.take_output(), Output::Bucket(bucket) if bucket.versioning == settings.versioning)
        );
    }
    harness.submit(Operation::GetBucket { bucket: BUCKET.into() });
    harness.answer_next(1, DELETED);
    harness.answer_bucket_query(CatalogEntry { version: 6, ..build_entry(&[1], None) });
    assert_eq!(harness.take_error().code, ErrorCode::NoSuchBucket);
}

#[test]
fn return_no_cached_update_that_a_recovery_has_lost() {
    // In the second case, a write has brought the shard the setting from a cache.
    for versioning in [false, true] {
        let mut harness = Harness::new();
        let mut updated = CatalogEntry { version: 3, ..build_entry(&[], Some(1)) };
        updated.current.as_mut().unwrap().is_versioned = true;
        updated.updates.published.generation = 2;
        harness.submit(Operation::GetBucket { bucket: BUCKET.into() });
        harness.answer_next(1, Ok(Reply::BucketSettings(Box::new(updated.get_settings()))));
        harness.answer_bucket_query(updated);
        assert!(matches!(harness.take_output(), Output::Bucket(bucket) if bucket.versioning));

        harness.submit(Operation::GetBucket { bucket: BUCKET.into() });
        let settings = BucketSettings { versioning, ..BucketSettings::default() };
        harness.answer_next(1, Ok(Reply::BucketSettings(Box::new(settings))));
        harness.answer_bucket_query(CatalogEntry { version: 9, ..build_entry(&[], Some(1)) });
        assert!(matches!(harness.take_output(), Output::Bucket(bucket) if !bucket.versioning));
    }
}
