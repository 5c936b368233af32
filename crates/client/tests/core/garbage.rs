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
    harness.answer_get_bucket(build_entry(&[], Some(1)));
    harness.answer_next(1, Err(Rejection::PermissionDenied("role is read-only".into())));
    assert_eq!(harness.take_error().code, ErrorCode::PermissionDenied);
}

#[test]
fn filter_an_entry_through_many_later_buckets_in_few_round_trips() {
    let build_location = |volume_id| Location { volume_id, ..Location::default() };
    let mut harness = Harness::new();
    harness.submit(Operation::ListGarbage(ListGarbage { bucket: BUCKET.into(), ..ListGarbage::default() }));
    harness.answer_get_bucket(build_entry(&Vec::from_iter(1..1000), Some(1000)));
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

/// A proxy charges a listing 500 KiB, and a call takes about 2 KiB. journal/outcome-searches-exceed-memory.md has the measurements.
#[test]
#[should_panic(expected = "the filter calls exceed the memory that a proxy charges")]
fn known_issue_exceed_charged_memory_with_garbage_listings_of_recreated_bucket() {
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
        match sent.get_shard_request().clone() {
            ShardRequest::Control(_) => harness.answer(&sent, Ok(build_entry_reply(catalog_entry.clone()))),
            ShardRequest::Scan(scan) => {
                let entries = (0..7).map(build_garbage).collect();
                let response = ScanResponse { entries, reached: scan.range.end, is_size_limited: false };
                harness.answer(&sent, Ok(Reply::Scan(response)));
            }
            ShardRequest::Query { query: KeyQuery::FilterGarbage { .. }, .. } => filter_count += 1,
            request => panic!("request is {request:?}; expected a catalog read, a scan or a filter"),
        }
    }
    assert!(filter_count > 0, "no listing has started a filter call");
    assert!(
        filter_count * kib_per_call <= listing_count * charged_kib_per_listing,
        "the filter calls exceed the memory that a proxy charges: {filter_count} are outstanding"
    );
}
