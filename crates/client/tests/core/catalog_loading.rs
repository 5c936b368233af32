//! Lookups and the prefetch of the catalog while the window is full, and the polls of a split.

use std::time::Duration;

use zonemeta_client::Options;
use zonemeta_protocol::*;

use crate::harness::*;

const LOOKUP_COUNT: usize = 2000;

fn build_named_entry(name: String) -> CatalogEntry {
    CatalogEntry { name, ..build_entry(&[], Some(5)) }
}

/// Returns a client with one operation for each of more buckets than its window admits lookups.
fn start_with_queued_lookups(timeout: Duration) -> Harness {
    let mut harness = Harness::new();
    for index in 0..LOOKUP_COUNT {
        let operation = Operation::GetObject { bucket: format!("bucket-{index}"), key: KEY.into() };
        harness.submit_with_options(operation, Options::with_timeout(timeout));
    }
    assert!(harness.requests.len() < LOOKUP_COUNT / 2, "{} lookups were sent", harness.requests.len());
    harness
}

#[test]
fn fetch_all_pages_of_the_catalog_ahead_of_queued_lookups() {
    let mut harness = start_with_queued_lookups(Duration::from_secs(5));
    let lookup = harness.take_any_request();
    harness.answer(&lookup, Ok(Reply::CachedBucket(Some(build_named_entry("bucket-0".into()).into()))));
    for page_index in 0..3 {
        let is_prefetch = |sent: &Sent| matches!(sent.request.body, RequestBody::ListCachedBuckets { .. });
        let index = harness.requests.iter().position(is_prefetch).expect("the next page is requested");
        let prefetch = harness.requests.remove(index).unwrap();
        let entries = (0..1000).map(|index| build_named_entry(format!("page-{page_index}-{index:03}")));
        harness.answer(&prefetch, Ok(Reply::CachedBuckets(entries.collect())));
    }
}

#[test]
fn send_no_queued_lookup_whose_operations_have_ended() {
    let mut harness = start_with_queued_lookups(Duration::from_millis(20));
    let sent_count = harness.requests.len();
    harness.advance_time(30);
    assert_eq!(harness.results.len(), LOOKUP_COUNT);
    let mut answered_count = 0;
    harness.answer_in_rounds(|_| {
        answered_count += 1;
        Ok(Reply::CachedBucket(None))
    });
    assert_eq!(answered_count, sent_count);
}

#[test]
fn poll_a_pending_split_less_and_less_often() {
    let mut harness = Harness::new();
    harness.submit(Operation::SplitShard { bucket: BUCKET.into(), key: KEY.into() });
    let pending = ControlResponse::Placement(PlacementResponse::Split(SplitProgress::Pending));
    let mut poll_count = 0;
    while let Some(sent) = harness.wait_for_request() {
        poll_count += 1;
        harness.answer(&sent, Ok(Reply::Control(Box::new(pending.clone()))));
    }
    assert!((5..20).contains(&poll_count), "poll_count is {poll_count}");
}
