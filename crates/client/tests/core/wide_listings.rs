//! Listings of many stripes by separate clients, beyond the capacity of the nodes.

use crate::harness::*;

const STRIPE_COUNT: u16 = 256;
const STEP_MS: u64 = 10;

fn build_empty_scan(sent: &Sent) -> Result<Reply, Rejection> {
    let ShardRequest::Scan(scan) = sent.get_shard_request() else { panic!("{sent:?}") };
    Ok(Reply::Scan(ScanResponse {
        entries: Vec::new(),
        reached: scan.range.end.clone(),
        is_size_limited: false,
    }))
}

fn start_listing(seed: u64, stripe_count: u16) -> Harness {
    let mut entry = build_entry(&[], Some(1));
    let mut harness = Harness::new_cold(build_settings());
    harness.core = ClientCore::new(build_settings(), seed);
    harness.submit(build_list(1));
    harness.answer_next(0, Ok(Reply::Map(build_map().into())));
    entry.current.as_mut().unwrap().layout.stripe_count = stripe_count;
    let lookup = harness.take_any_request();
    harness.answer(&lookup, Ok(Reply::CachedBucket(Some(Box::new(entry)))));
    harness
}

/// Runs one listing per client on nodes that together serve `scans_per_step`, and returns the number of pages.
fn count_finished_listings(client_count: usize, scans_per_step: usize) -> usize {
    let mut harnesses =
        Vec::from_iter((0..client_count as u64).map(|seed| start_listing(seed, STRIPE_COUNT)));
    while harnesses.iter().any(|harness| harness.results.is_empty()) {
        let mut remaining_count = scans_per_step;
        // The connections take turns.
        while harnesses.iter().any(|harness| !harness.requests.is_empty()) {
            for harness in &mut harnesses {
                let Some(sent) = harness.requests.pop_front() else { continue };
                let rejection = Rejection::Overloaded { retry_after_ms: 25 };
                harness.answer(
                    &sent,
                    if remaining_count > 0 { build_empty_scan(&sent) } else { Err(rejection) },
                );
                remaining_count = remaining_count.saturating_sub(1);
            }
        }
        harnesses.rotate_left(scans_per_step % client_count);
        harnesses.iter_mut().for_each(|harness| harness.advance_time(STEP_MS));
    }
    let results = harnesses.iter().map(|harness| &harness.results[0].0);
    assert!(
        results
            .clone()
            .flat_map(|result| result.as_ref().err())
            .all(|error| error.code == ErrorCode::RetryLater)
    );
    results.filter(|result| result.is_ok()).count()
}

/// The timeout leaves time for 48 listings.
#[test]
fn finish_some_listings_at_any_multiple_of_the_capacity() {
    for client_count in [64, 256] {
        let page_count = count_finished_listings(client_count, 25);
        assert!(page_count >= 12, "client_count={client_count}: page_count is {page_count}");
    }
}

#[test]
fn finish_lone_listing_that_exceeds_the_capacity() {
    assert_eq!(count_finished_listings(1, 48), 1);
}

/// Lists 1,024 stripes after gets, on nodes whose round trip is `round_trip_ms`. Returns the size of each group.
fn list_group_sizes(round_trip_ms: u64) -> Vec<usize> {
    let mut entry = build_entry(&[], Some(1));
    let mut harness = Harness::new_warm(build_settings(), entry.clone());
    for elapsed_ms in 0.. {
        if elapsed_ms < 40 * round_trip_ms && elapsed_ms % round_trip_ms == 0 {
            harness.submit(build_get());
        }
        harness.advance_time(1);
        while let Some(sent) =
            harness.requests.pop_front_if(|sent| sent.sent_at_ms + round_trip_ms <= harness.now_ms)
        {
            harness.answer(&sent, Ok(Reply::Record(None)));
        }
        if harness.results.len() == 40 {
            break;
        }
    }
    harness.results.clear();
    entry.name = "wide".into();
    entry.current.as_mut().unwrap().layout.stripe_count = 1024;
    harness.submit(Operation::ListObjects(ListObjects { bucket: "wide".into(), ..Default::default() }));
    let lookup = harness.take_any_request();
    harness.advance_time(round_trip_ms);
    harness.answer(&lookup, Ok(Reply::CachedBucket(Some(Box::new(entry)))));
    let mut sizes = Vec::new();
    while harness.results.is_empty() {
        harness.requests.retain(|sent| matches!(sent.request.body, RequestBody::Shard(..)));
        assert!(!harness.requests.is_empty());
        sizes.push(harness.requests.len());
        std::mem::take(&mut harness.requests)
            .iter()
            .for_each(|sent| harness.answer(sent, build_empty_scan(sent)));
    }
    harness.take_output();
    sizes
}

#[test]
fn send_scans_in_groups_only_on_a_short_round_trip() {
    assert_eq!([1, 200].map(list_group_sizes), [vec![32, 256, 736], vec![1024]]);
}

#[test]
fn finish_lone_listing_whose_groups_are_slow() {
    for seed in 0..20 {
        let mut harness = start_listing(seed, 1024);
        while harness.results.is_empty() {
            let mut group = std::mem::take(&mut harness.requests);
            group.retain(|sent| matches!(sent.request.body, RequestBody::Shard(..)));
            // The nodes spend the time, so the window sees no queue.
            let service_time_ms = if group.is_empty() { 1 } else { 900 };
            harness.advance_time(service_time_ms.into());
            for sent in group {
                let response =
                    Response { service_time_ms, ..Response::new(sent.request.id, build_empty_scan(&sent)) };
                harness.core.handle_response(harness.get_now(), sent.connection, response);
                harness.drain_effects();
            }
        }
        assert!(harness.results[0].0.is_ok(), "seed={seed}: {:?}", harness.results[0]);
    }
}
