use crate::harness::*;

#[test]
fn reject_a_position_outside_the_key_space() {
    for bytes in [vec![0xFF; 9], vec![0]] {
        let (mut harness, position) = (Harness::new(), Position(bytes.into()));
        harness.submit(Operation::CallShard {
            shard_id: ShardId(1),
            request: Box::new(ShardRequest::Get { position }),
        });
        assert_eq!(harness.take_error().code, ErrorCode::InvalidArgument);
    }
}

#[test]
fn let_a_node_check_the_role_for_an_empty_acknowledgement() {
    let mut harness = Harness::new();
    harness.submit(Operation::AcknowledgeGarbage { bucket: BUCKET.into(), garbage_ids: Vec::new() });
    harness.answer_bucket_query(build_entry(&[], Some(1)));
    harness.answer_next(1, Err(Rejection::PermissionDenied("role is read-only".into())));
    assert_eq!(harness.take_error().code, ErrorCode::PermissionDenied);
}

#[test]
fn filter_an_entry_through_many_later_buckets_in_few_round_trips() {
    let build_location = |volume_id| Location { volume_id, ..Location::default() };
    let mut harness = Harness::new();
    harness.submit(Operation::ListGarbage(ListGarbage { bucket: BUCKET.into(), ..ListGarbage::default() }));
    harness.answer_bucket_query(build_entry(&Vec::from_iter(1..1000), Some(1000)));
    let mut entries = vec![ListEntry::Garbage {
        key: KEY.into(),
        uuid: Uuid::nil(),
        locations: [0, 2, 3, 900, 1000].map(build_location).into(),
    }];
    let round_count = harness.answer_in_rounds(|sent| match sent.get_shard_request().clone() {
        ShardRequest::Scan(scan) => Ok(Reply::Scan(ScanResponse {
            entries: std::mem::take(&mut entries),
            reached: scan.range.end,
            is_size_limited: false,
        })),
        // Each bucket references the volume with its ID.
        ShardRequest::Query { query: KeyQuery::FilterGarbage { mut locations, .. }, position } => {
            locations.retain(|location| location.volume_id != u64::from(position.split().unwrap().1.0));
            Ok(Reply::Locations(locations))
        }
        request => panic!("request is {request:?}; expected a scan or a filter"),
    });
    let Output::Garbage(page) = harness.take_output() else { panic!("expected a page of garbage") };
    assert_eq!(page.entries[0].locations, [build_location(0)]);
    assert!(round_count < 50, "round_count is {round_count}");
}

/// A proxy charges a listing 500 KiB, and a call takes about 2 KiB. journal/bugs/garbage-listings-exceed-proxy-memory.md has the measurements.
#[test]
fn keep_garbage_listings_of_recreated_bucket_within_charged_memory() {
    let (listing_count, charged_kib_per_listing, kib_per_call) = (64, 500, 2);
    let mut harness = Harness::new();
    for _ in 0..listing_count {
        let request = ListGarbage { bucket: BUCKET.into(), ..ListGarbage::default() };
        // Immediate retries bypass the window, so every call is visible as a request.
        let options = build_options(5000, u32::MAX, RetryPolicy::Immediate);
        harness.submit_with_options(Operation::ListGarbage(request), options);
    }
    let catalog_entry = build_entry(&Vec::from_iter(1..=500), Some(501));
    let build_garbage = |index| ListEntry::Garbage {
        key: format!("key-{index}"),
        uuid: Uuid::nil(),
        locations: vec![Location::default()],
    };
    let mut filter_count = 0;
    while let Some(sent) = harness.requests.pop_front() {
        let RequestBody::Shard(_, request) = sent.request.body.clone() else {
            harness.answer(&sent, Ok(build_entry_reply(catalog_entry.clone())));
            continue;
        };
        match request {
            ShardRequest::Scan(scan) => {
                let entries = (0..7).map(build_garbage).collect();
                let response = ScanResponse { entries, reached: scan.range.end, is_size_limited: false };
                harness.answer(&sent, Ok(Reply::Scan(response)));
            }
            ShardRequest::Query { query: KeyQuery::FilterGarbage { .. }, .. } => filter_count += 1,
            request => panic!("request is {request:?}; expected a scan or a filter"),
        }
    }
    assert!(filter_count > 0, "no listing has started a filter call");
    assert!(
        filter_count * kib_per_call <= listing_count * charged_kib_per_listing,
        "the filter calls exceed the memory that a proxy charges: {filter_count} are outstanding"
    );
}

/// Starts a listing of a name with 500 deleted buckets, and answers its scans from the 7 entries of the first.
fn scan_garbage_page(harness: &mut Harness, continuation_token: Option<String>) {
    let request = ListGarbage { bucket: BUCKET.into(), continuation_token, ..ListGarbage::default() };
    harness.submit_with_options(
        Operation::ListGarbage(request),
        build_options(5000, u32::MAX, RetryPolicy::Immediate),
    );
    harness.answer_bucket_query(build_entry(&Vec::from_iter(1..=500), Some(501)));
    for sent in std::mem::take(&mut harness.requests) {
        let ShardRequest::Scan(scan) = sent.get_shard_request().clone() else { panic!("expected a scan") };
        let build_garbage = |key| ListEntry::Garbage {
            key,
            uuid: Uuid::nil(),
            locations: [0, 501].map(|volume_id| Location { volume_id, ..Location::default() }).into(),
        };
        let start = scan.range.start.split().unwrap().2;
        let entries = (0..7)
            .map(|index| build_garbage(index.to_string()))
            .filter(|entry| entry.build_start().as_slice() >= start)
            .collect();
        let response = ScanResponse { entries, reached: scan.range.end, is_size_limited: false };
        harness.answer(&sent, Ok(Reply::Scan(response)));
    }
}

/// The current bucket references volume 501.
fn answer_filters(harness: &mut Harness) {
    harness.answer_in_rounds(|sent| match sent.get_shard_request().clone() {
        ShardRequest::Query { query: KeyQuery::FilterGarbage { mut locations, .. }, position } => {
            locations.retain(|location| location.volume_id != u64::from(position.split().unwrap().1.0));
            Ok(Reply::Locations(locations))
        }
        request => panic!("request is {request:?}; expected a filter"),
    });
}

fn filter_garbage_page(harness: &mut Harness) -> GarbagePage {
    answer_filters(harness);
    let Output::Garbage(page) = harness.take_output() else { panic!("expected a page of garbage") };
    assert!(page.entries.iter().all(|entry| entry.locations == [Location::default()]), "{page:?}");
    page
}

#[test]
fn list_every_entry_in_short_pages_while_other_listings_hold_the_shared_memory() {
    let (mut harness, mut continuation_token) = (Harness::new(), None);
    let mut other_requests = Vec::new();
    for _ in 0..2 {
        scan_garbage_page(&mut harness, None);
        other_requests.push(harness.take_any_request());
        answer_filters(&mut harness);
    }
    for index in 0..7 {
        scan_garbage_page(&mut harness, continuation_token);
        let page = filter_garbage_page(&mut harness);
        assert_eq!(Vec::from_iter(page.entries.into_iter().map(|entry| entry.key)), [index.to_string()]);
        continuation_token = page.next_continuation_token;
    }
    for sent in other_requests {
        harness.requests.push_back(sent);
        filter_garbage_page(&mut harness);
    }
    scan_garbage_page(&mut harness, None);
    assert_eq!(filter_garbage_page(&mut harness).entries.len(), 7);
}

fn build_large_entries() -> Vec<ListEntry> {
    Vec::from_iter((10..50).map(|index| ListEntry::Garbage {
        key: format!("key-{index}"),
        uuid: Uuid::nil(),
        locations: vec![Location::default(); 1000],
    }))
}

/// Each listing holds the entries of one stripe, and waits for the other.
#[test]
fn charge_garbage_listings_for_the_locations_that_they_hold() {
    let max_outstanding_bytes = 8 << 20;
    let settings = CoreSettings { max_outstanding_bytes, ..build_settings() };
    let mut harness = Harness::new_warm(settings, build_entry(&[], Some(1)));
    let entries = build_large_entries();
    let mut held_bytes = 0;
    for _ in 0..12 {
        harness
            .submit(Operation::ListGarbage(ListGarbage { bucket: BUCKET.into(), ..ListGarbage::default() }));
        if !harness.results.is_empty() {
            break;
        }
        harness.answer_bucket_query(build_entry(&[], Some(1)));
        let sent = harness.take_any_request();
        let ShardRequest::Scan(scan) = sent.get_shard_request().clone() else { panic!("expected a scan") };
        let response =
            ScanResponse { entries: entries.clone(), reached: scan.range.end, is_size_limited: false };
        harness.answer(&sent, Ok(Reply::Scan(response)));
        harness.requests.clear();
        harness.assert_idle();
        held_bytes += entries.len() * 1000 * size_of::<Location>();
    }
    assert_eq!(harness.take_error().code, ErrorCode::RetryLater);
    assert!(held_bytes > max_outstanding_bytes / 2, "a listing failed at held_bytes={held_bytes}");
    assert!(held_bytes <= max_outstanding_bytes, "held_bytes={held_bytes} exceeds max_outstanding_bytes");
}

#[test]
fn end_the_listing_of_a_burst_whose_locations_exceed_the_limit() {
    let settings = CoreSettings { max_outstanding_bytes: 6 << 20, ..build_settings() };
    let mut harness = Harness::new_warm(settings, build_entry(&[], Some(1)));
    let first_scans = [(); 2].map(|()| {
        harness
            .submit(Operation::ListGarbage(ListGarbage { bucket: BUCKET.into(), ..ListGarbage::default() }));
        harness.answer_bucket_query(build_entry(&[], Some(1)));
        let sent = harness.take_any_request();
        harness.requests.clear();
        sent
    });
    for sent in first_scans {
        assert!(harness.results.is_empty());
        let ShardRequest::Scan(scan) = sent.get_shard_request().clone() else { panic!("expected a scan") };
        let response =
            ScanResponse { entries: build_large_entries(), reached: scan.range.end, is_size_limited: false };
        harness.answer(&sent, Ok(Reply::Scan(response)));
    }
    assert!(harness.take_error().message.contains("max_outstanding_bytes"));
}
