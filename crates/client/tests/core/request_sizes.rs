//! No request may exceed a frame, because its receiver would close the connection.

use zonemeta_protocol::limits::*;

use crate::harness::*;

/// Lists an entry of `location_count` largest locations under the longest key, in a recreated bucket. Returns the
/// size of its filter request, or `None` if the entry is withheld.
fn measure_filter_request(location_count: usize) -> Option<usize> {
    let mut harness = Harness::new();
    let request = ListGarbage { bucket: BUCKET.into(), min_age_ms: Some(MAX_INTEGER), ..Default::default() };
    harness.submit(Operation::ListGarbage(request));
    harness.answer_bucket_query(build_entry(&[1], Some(2)));
    let (blob_id, extent) = ([0xFF; MAX_BLOB_ID_BYTES][..].into(), Some(MAX_INTEGER));
    let location = Location { volume_id: MAX_INTEGER, blob_id, offset: extent, length: extent };
    let (key, locations) = ("\0".repeat(MAX_KEY_BYTES), vec![location; location_count]);
    let mut entries = vec![ListEntry::Garbage { key, uuid: Uuid::nil(), locations }];
    let mut size_bytes = None;
    harness.answer_in_rounds(|sent| match sent.get_shard_request().clone() {
        ShardRequest::Scan(scan) => Ok(Reply::Scan(ScanResponse {
            entries: std::mem::take(&mut entries),
            reached: scan.range.end,
            is_size_limited: false,
        })),
        ShardRequest::Query { query: KeyQuery::FilterGarbage { locations, .. }, .. } => {
            size_bytes = Some(codec::encode(&sent.request).len());
            Ok(Reply::Locations(locations))
        }
        request => panic!("request is {request:?}; expected a scan or a filter"),
    });
    let Output::Garbage(page) = harness.take_output() else { panic!("expected a page of garbage") };
    assert_eq!(page.entries.len(), usize::from(size_bytes.is_some()));
    size_bytes
}

#[test]
fn fit_the_largest_garbage_filter_in_a_frame() {
    let location_counts = Vec::from_iter(1..=MAX_FILTERED_LOCATION_COUNT);
    let max_count = location_counts.partition_point(|&count| measure_filter_request(count).is_some());
    assert!(max_count >= 4 * MAX_LOCATION_COUNT, "max_count is {max_count}");
    let size_bytes = measure_filter_request(max_count).unwrap();
    assert!(size_bytes <= MAX_REQUEST_BYTES, "size_bytes is {size_bytes} for {max_count} locations");
}

#[test]
fn reject_an_operation_that_exceeds_a_frame_without_sending_it() {
    let request = ShardRequest::Get { position: Position::new(0, BucketId(1), &vec![1; MAX_REQUEST_BYTES]) };
    for operation in [
        Operation::AcknowledgeGarbage { bucket: BUCKET.into(), garbage_ids: vec!["a".repeat(5000); 1000] },
        Operation::CallNode {
            node_id: NodeId(1),
            body: RequestBody::Shard(ShardId(1), request.clone()).into(),
        },
        Operation::CallShard { shard_id: ShardId(1), request: request.into() },
    ] {
        let mut harness = Harness::new_cold(build_settings());
        harness.submit(operation);
        assert_eq!(harness.take_error().code, ErrorCode::InvalidArgument);
        harness.assert_idle();
    }
}
