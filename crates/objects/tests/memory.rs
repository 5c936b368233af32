//! The memory of requests whose rows are far larger than the requests.

mod common;

use common::*;
use zonemeta_client::ListingMerge;
use zonemeta_protocol::*;

const REQUEST_COUNT: usize = 100;

fn build_largest_locations() -> Vec<Location> {
    (0..10_000)
        .map(|volume_id| Location { blob_id: [7; 64][..].into(), ..build_location(volume_id) })
        .collect()
}

fn count_rejections(shard: &Shard) -> usize {
    shard.responses.values().filter(|answer| matches!(answer, Err(Rejection::Overloaded { .. }))).count()
}

#[test]
fn reject_large_read_results_beyond_the_budget_and_serve_small_ones() {
    let mut shard = Shard::new();
    shard.put_object("large", &build_largest_locations());
    shard.put_object("small", &[]);
    shard.set_miss_probability(1.0);
    (0..REQUEST_COUNT).for_each(|_| _ = shard.submit_request(build_get("large")));
    let reply_id = shard.submit_request(build_get("small"));
    (0..=REQUEST_COUNT).for_each(|_| shard.run_read_job(0));
    shard.finish_reads();
    assert!(decode_record(shard.take_answer(reply_id)).is_some());
    assert!((REQUEST_COUNT / 2..REQUEST_COUNT).contains(&count_rejections(&shard)));
    assert!(shard.get_record("large").is_some());
}

#[test]
fn charge_a_delete_the_record_that_it_proposes_as_garbage() {
    let (mut shard, locations) = (Shard::new(), build_largest_locations());
    let keys: Vec<_> = (0..REQUEST_COUNT).map(|index| index.to_string()).collect();
    keys.iter().for_each(|key| _ = shard.put_object(key, &locations));
    let deletes: Vec<_> = keys.iter().map(|key| build_delete(key, shard.generate_uuid())).collect();
    deletes.iter().for_each(|delete| _ = shard.submit_request(delete.clone()));
    shard.take_proposals();
    let proposed_bytes: usize = shard.proposals.iter().map(|proposal| proposal.batch.0.len()).sum();
    assert!((1 << 20..16 << 20).contains(&proposed_bytes), "proposed_bytes={proposed_bytes}");
    shard.run_until_idle();
    assert_eq!(count_rejections(&shard), keys.iter().filter(|key| shard.get_record(key).is_some()).count());
    deletes.into_iter().for_each(|delete| _ = get_version(shard.execute_request(delete)));
}

#[test]
fn end_a_garbage_scan_once_the_subtraction_has_filled_it() {
    let mut shard = Shard::new();
    for _ in 0..20 {
        shard.put_object("key", &[build_location(1)]);
        shard.put_object("key", &[]);
    }
    let build_extent =
        |index: u64| Location { offset: Some(2 * index), length: Some(1), ..build_location(1) };
    shard.put_object("key", &(0..10_000).map(build_extent).collect::<Vec<_>>());
    let mut range =
        LAYOUT.iter_stripe_ranges().find(|range| range.contains(&LAYOUT.locate_key("key"))).unwrap();
    for _ in 0..20 {
        let scan = ScanRequest {
            range: range.clone(),
            prefix_length: 0,
            delimiter: String::new(),
            max_entries: 1000,
            max_content_bytes: u32::MAX,
            kind: ScanKind::Garbage { min_age_ms: Some(0) },
        };
        let Ok(Reply::Scan(response)) = shard.execute_request(ShardRequest::Scan(scan)) else {
            panic!("the scan failed")
        };
        assert_eq!(response.entries.len(), 1);
        range.start = response.reached;
    }
    assert_eq!(range.start, range.end);
}

#[test]
fn bound_the_content_of_each_round_of_a_listing_and_list_every_version() {
    let (mut shard, locations) = (Shard::new(), build_largest_locations());
    let layout = BucketLayout { stripe_count: 1024, ..LAYOUT };
    let keys: Vec<_> = (100..160).map(|index| index.to_string()).collect();
    for (index, key) in keys.iter().enumerate() {
        let location_count = [10_000, 1, 1000][index % 3];
        let ShardRequest::Write(write) = build_put(key, shard.generate_uuid(), &locations[..location_count])
        else {
            unreachable!()
        };
        get_version(shard.execute_request(ShardRequest::Write(WriteRequest {
            signature: SigningKey::default().sign_bucket(layout.bucket_id, layout.into(), 0, false),
            position: layout.locate_key(key),
            ..write
        })));
    }
    let (mut request, mut listed_keys) = (ListObjects::default(), Vec::new());
    while listed_keys.is_empty() || request.continuation_token.is_some() {
        let kind = ScanKind::Versions { include_content: true };
        let mut merge = ListingMerge::with_kind(layout, &request, kind, None).unwrap();
        let page = loop {
            if let Some(Output::Versions(page)) = merge.take_output() {
                break page;
            }
            let mut round_bytes = 0;
            for (stripe_index, scan) in std::iter::from_fn(|| merge.poll_scan()).collect::<Vec<_>>() {
                let reply = shard.execute_request(ShardRequest::Scan(scan)).unwrap();
                round_bytes += reply.estimate_read_bytes();
                let Reply::Scan(response) = reply else { panic!("reply is {reply:?}; expected a scan") };
                merge.handle_scan(stripe_index, response);
            }
            assert!(round_bytes < 8 << 20, "round_bytes={round_bytes}");
        };
        assert!(!page.versions.is_empty());
        listed_keys.extend(page.versions.into_iter().map(|version| version.key));
        request.continuation_token = page.next_continuation_token;
    }
    assert_eq!(listed_keys, keys);
}

#[test]
fn decode_an_oversized_request_in_bounded_memory_and_reject_it() {
    const ELEMENT_COUNT: usize = 500_000;
    let mut shard = Shard::new();
    let (uuid, locations) = (shard.generate_uuid(), vec![Location::default(); ELEMENT_COUNT]);
    let metadata = (0..ELEMENT_COUNT).map(|number| (number.to_string(), String::new())).collect();
    let parts = vec![PartReference { part_number: 1, checksum: HexBytes::default() }; ELEMENT_COUNT];
    let completion = Box::new(UploadCompletion { upload_id: 1, parts, checksum: HexBytes::default() });
    let query = KeyQuery::FilterGarbage { locations: locations.clone(), min_age_ms: None };
    for (request, parameter) in [
        (ShardRequest::Query { position: LAYOUT.locate_key("key"), query }, "locations count"),
        (build_put("key", uuid, &locations), "locations count"),
        (build_write("key", uuid, Condition::None, Mutation::CreateUpload { metadata }), "metadata size"),
        (build_write("key", uuid, Condition::None, Mutation::CompleteUpload(completion)), "parts count"),
    ] {
        let decoded: ShardRequest = codec::decode(&codec::encode(&request)).unwrap();
        let size_bytes = decoded.estimate_size_bytes(0);
        assert!((256 << 10..20 << 20).contains(&size_bytes), "{parameter}: size_bytes is {size_bytes}");
        assert_invalid(shard.execute_request(decoded), parameter);
    }
}
