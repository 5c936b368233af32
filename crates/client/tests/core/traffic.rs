//! Trouble must not multiply what one client sends, nor delay its healthy shards.

use std::sync::Arc;

use crate::harness::*;

const NODE_COUNT: u16 = 600;
const NOT_FOUND: Result<Reply, Rejection> = Ok(Reply::Record(None));

fn build_shard_read(shard_id: u16) -> Operation {
    build_slot_read((SLOT_COUNT * u32::from(shard_id - 1) / u32::from(NODE_COUNT)) as u16)
}

impl Harness {
    /// The client knows the map of [`build_large_map`].
    fn new_large() -> Harness {
        let mut harness = Harness::new_cold(build_settings());
        harness.submit(build_shard_read(1));
        harness.answer_next(0, Ok(Reply::Map(Arc::new(build_large_map(NODE_COUNT)))));
        harness.answer_next(1, NOT_FOUND);
        harness.take_output();
        harness
    }

    /// Answers the requests for nodes that are not silent, and returns the number of the others.
    fn answer_live_nodes(&mut self) -> usize {
        let mut dropped_count = 0;
        while let Some(sent) = self.requests.pop_front() {
            match self.silent_nodes.contains(&sent.node) {
                true => dropped_count += 1,
                false => self.answer(&sent, NOT_FOUND),
            }
        }
        dropped_count
    }

    /// Reads `shard_ids` in turn, one per millisecond. Returns the number of failures.
    fn run_reads(
        &mut self,
        shard_ids: &[u16],
        duration_ms: usize,
        get_delay_ms: impl Fn(&Sent) -> u64,
    ) -> usize {
        let mut shard_ids = shard_ids.iter().cycle().take(duration_ms);
        while self.results.len() < duration_ms {
            shard_ids.next().into_iter().for_each(|&shard_id| self.submit(build_shard_read(shard_id)));
            while let Some(index) =
                self.requests.iter().position(|sent| sent.sent_at_ms + get_delay_ms(sent) <= self.now_ms)
            {
                let sent = self.requests.remove(index).unwrap();
                self.answer(&sent, NOT_FOUND);
            }
            self.advance_time(1);
        }
        self.results.drain(..).filter(|(result, _)| result.is_err()).count()
    }
}

#[test]
fn keep_calls_of_a_leaderless_shard_behind_one_probe() {
    let mut harness = Harness::new();
    let mut request_count = 0;
    for _ in 0..1000 {
        harness.submit_with_options(build_put(None), build_options(500, 1, RetryPolicy::Backoff));
        while let Some(sent) = harness.requests.pop_front() {
            request_count += 1;
            harness.answer(&sent, Err(Rejection::NotLeader { leader: None }));
        }
        harness.advance_time(1);
    }
    assert!(request_count < 25, "{request_count} requests");
    let failed_count = harness.results.len();
    for (result, attempts) in harness.results.drain(..) {
        assert_eq!((result.unwrap_err().code, attempts.is_last_timed_out), (ErrorCode::RetryLater, false));
    }
    assert_eq!(failed_count, 501);
}

#[test]
fn learn_other_leaders_from_one_redirect() {
    let mut harness = Harness::new_large();
    harness.submit(build_shard_read(1));
    let sent = harness.take_request(1);
    let leader_hints = [(ShardId(2), Some(NodeId(4))), (ShardId(600), Some(NodeId(2)))].into();
    let response = Response { leader_hints, ..Response::new(sent.request.id, build_redirect(2)) };
    harness.core.handle_response(harness.get_now(), sent.connection, response);
    harness.drain_effects();
    harness.answer_next(2, NOT_FOUND);
    for (shard_id, expected_node) in [(2, 4), (600, 2)] {
        harness.submit(build_shard_read(shard_id));
        harness.answer_next(expected_node, NOT_FOUND);
    }
}

#[test]
fn avoid_a_silent_zone_after_a_few_of_its_nodes_and_keep_its_connections() {
    let mut harness = Harness::new_large();
    let shard_ids = Vec::from_iter(1..=NODE_COUNT);
    harness.run_reads(&shard_ids, 1200, |_| 0);
    let initial_connections = harness.connections.clone();
    harness.silent_nodes.extend((3..=NODE_COUNT).step_by(3));
    let mut dropped_count = 0;
    for &shard_id in &shard_ids {
        harness.submit(build_shard_read(shard_id));
        harness.advance_time(20);
        dropped_count += harness.answer_live_nodes();
    }
    assert!(dropped_count <= 12, "{dropped_count} requests went to the silent zone");
    assert_eq!(harness.results.drain(..).filter(|(result, _)| result.is_ok()).count(), shard_ids.len());

    harness.silent_nodes.clear();
    assert_eq!(harness.run_reads(&shard_ids, 20_000, |_| 0), 0);
    assert_eq!(harness.connections, initial_connections);
}

#[test]
fn fetch_the_map_when_removed_nodes_have_made_every_zone_suspect() {
    let mut harness = Harness::new_large();
    harness.run_reads(&Vec::from_iter(1..=9), 100, |_| 0);
    harness.silent_nodes.extend(0..=NODE_COUNT);
    for connection in harness.connections.clone().into_keys() {
        harness.disconnect(connection, Disconnect::Lost);
    }
    harness.submit_with_options(build_shard_read(1), build_options(30_000, 1, RetryPolicy::Backoff));
    let sent = harness.wait_for_request().unwrap();
    assert!(sent.node > 9 && matches!(sent.request.body, RequestBody::GetMap { .. }), "{sent:?}");
}

#[test]
fn limit_concurrent_handshakes_of_a_new_client() {
    let mut harness = Harness::new_large();
    for shard_id in 1..=NODE_COUNT {
        harness
            .submit_with_options(build_shard_read(shard_id), build_options(1000, 1, RetryPolicy::Immediate));
    }
    while let Some(sent) = harness.requests.pop_front() {
        assert!(harness.requests.len() <= 12, "{} handshakes", harness.requests.len());
        harness.answer(&sent, NOT_FOUND);
    }
    assert_eq!(harness.results.len(), usize::from(NODE_COUNT));
}

#[test]
fn relay_through_followers_while_any_node_reports_the_leader_congested() {
    let mut harness = Harness::new_large();
    harness.run_reads(&[1, 2, 3, 4], 100, |_| 0);
    harness.congested_node = Some(NodeId(1));
    let read_shard = |harness: &mut Harness, shard_id| {
        harness.submit(build_shard_read(shard_id));
        let sent = harness.take_any_request();
        harness.answer(&sent, NOT_FOUND);
        harness.take_output();
        assert_eq!(sent.is_relayed, sent.node != shard_id, "{sent:?}");
        sent.is_relayed
    };
    for shard_id in [4, 1, 2, 3].into_iter().cycle().take(100) {
        assert_eq!(read_shard(&mut harness, shard_id), shard_id == 1);
    }
    harness.congested_node = None;
    assert_eq!([(); 6].map(|()| read_shard(&mut harness, 1)), [true, true, true, true, false, false]);
}

/// Node 1 answers one request after 600 ms.
#[test]
fn avoid_severely_congested_leader_while_reports_continue() {
    let mut harness = Harness::new_large();
    harness.run_reads(&[1, 2, 3, 4], 100, |_| 0);
    harness.submit(build_shard_read(1));
    let late = harness.take_any_request();
    harness.advance_time(600);
    harness.request_interval_ms = 36;
    harness.answer(&late, NOT_FOUND);
    harness.request_interval_ms = 0;
    harness.answer_live_nodes();
    harness.results.clear();
    let count_direct_reads = |harness: &mut Harness| {
        let direct_count = std::cell::Cell::new(0);
        let failure_count = harness.run_reads(&[1], 10, |sent| {
            direct_count.set(direct_count.get() + u32::from(sent.node == 1));
            0
        });
        assert_eq!(failure_count, 0);
        direct_count.get()
    };
    for _ in 0..20 {
        harness.advance_time(1000);
        harness.congested_node = Some(NodeId(1));
        assert_eq!(harness.run_reads(&[10], 1, |_| 0), 0);
        harness.congested_node = None;
        assert_eq!(count_direct_reads(&mut harness), 0, "now_ms={}", harness.now_ms);
    }
    harness.advance_time(4000);
    assert_eq!(count_direct_reads(&mut harness), 10);
}

#[test]
fn serve_other_shards_while_one_node_is_slow() {
    let mut harness = Harness::new_large();
    harness.run_reads(&[1, 2, 3, 4, 5], 100, |_| 0);
    let (mut delayed_requests, mut healthy_count) = (Vec::<Sent>::new(), 0);
    for shard_id in [1, 2, 3, 4, 5].into_iter().cycle().take(20_000) {
        harness.submit(build_shard_read(shard_id));
        while let Some(sent) = harness.requests.pop_front() {
            match sent.request.body {
                _ if sent.node == 1 => delayed_requests.push(sent),
                _ if sent.is_relayed => harness.answer(&sent, Err(OVERLOADED)),
                RequestBody::Shard(ShardId(1), _) => harness.answer(&sent, build_redirect(1)),
                _ => {
                    healthy_count += 1;
                    harness.answer(&sent, NOT_FOUND);
                }
            }
        }
        let now_ms = harness.now_ms;
        for sent in delayed_requests.extract_if(.., |sent| sent.sent_at_ms + 600 + now_ms % 200 <= now_ms) {
            harness.answer(&sent, NOT_FOUND);
        }
        harness.advance_time(1);
    }
    assert_eq!(healthy_count, 16_000);
    harness.advance_time(5000);
    harness.results.clear();
    assert_eq!(harness.run_reads(&[1, 2, 3, 4, 5], 1000, |_| 0), 0);
}

#[test]
fn reject_only_the_calls_of_the_bucket_that_overloads_the_network() {
    let mut harness = Harness::new_large();
    harness.run_reads(&[1], 100, |_| 0);
    let mut sent_counts = [0; 2];
    // The network carries one request in 4 ms, and bucket 1 offers one in each.
    for time_ms in 0..21_000 {
        if time_ms < 20_000 {
            harness.submit_with_options(build_shard_read(1), build_options(500, 4, RetryPolicy::Backoff));
        }
        if (5000..20_000).contains(&time_ms) && time_ms % 25 == 0 {
            let request =
                ShardRequest::Get { position: Position::new(0, BucketId(2), KEY.as_bytes()) }.into();
            let operation = Operation::CallShard { shard_id: ShardId(1), request };
            harness.submit_with_options(operation, build_options(500, 4, RetryPolicy::Backoff));
        }
        if let Some(sent) = harness.requests.pop_front_if(|_| time_ms % 4 == 0) {
            sent_counts[sent.get_bucket_id() as usize - 1] += 1;
            harness.answer(&sent, NOT_FOUND);
        }
        harness.advance_time(1);
    }
    assert!(sent_counts[0] > 4000 && sent_counts[1] == 600, "{sent_counts:?}");
}

#[test]
fn reject_nothing_for_one_stall() {
    let mut harness = Harness::new_large();
    let stall_ms = harness.now_ms + 1000..harness.now_ms + 1600;
    let get_delay_ms =
        |sent: &Sent| if stall_ms.contains(&sent.sent_at_ms) { stall_ms.end - sent.sent_at_ms } else { 2 };
    assert_eq!(harness.run_reads(&[1, 2, 3], 3000, get_delay_ms), 0);
}

#[test]
fn reject_nothing_after_the_first_timely_answer_that_follows_congestion() {
    let mut harness = Harness::new_large();
    harness.run_reads(&[1], 10, |_| 0);
    let congestion_end_ms = harness.now_ms + 10_000;
    let mut has_timely_answer = false;
    for time_ms in 0..15_000 {
        if time_ms % 50 == 0 {
            harness.submit_with_options(build_shard_read(1), build_options(500, 4, RetryPolicy::Backoff));
        }
        let get_delay_ms =
            |sent: &Sent| if sent.sent_at_ms < congestion_end_ms { 300 + sent.sent_at_ms / 40 } else { 0 };
        let now_ms = harness.now_ms;
        if let Some(sent) =
            harness.requests.pop_front_if(|sent| sent.sent_at_ms + 20 + get_delay_ms(sent) <= now_ms)
        {
            let response = Response { service_time_ms: 20, ..Response::new(sent.request.id, NOT_FOUND) };
            harness.core.handle_response(harness.get_now(), sent.connection, response);
            harness.drain_effects();
            if get_delay_ms(&sent) == 0 && !std::mem::replace(&mut has_timely_answer, true) {
                assert!(harness.results.drain(..).any(|(result, _)| result.is_err()));
            }
        }
        harness.advance_time(1);
    }
    assert!(
        harness.results.len() > 50 && harness.results.iter().all(|(result, _)| result.is_ok()),
        "{:?}",
        harness.results
    );
}

#[test]
fn coalesce_packets_only_while_every_path_is_delayed() {
    let mut harness = Harness::new_large();
    harness.run_reads(&[1, 2, 3], 1000, |sent| if sent.node == 1 { 300 } else { 1 });
    assert!(!harness.core.should_coalesce_packets());
    for shard_id in [1, 2, 3] {
        harness.advance_time(200);
        harness
            .submit_with_options(build_shard_read(shard_id), build_options(500, 4, RetryPolicy::Immediate));
    }
    assert!(harness.core.should_coalesce_packets());
    harness.answer_live_nodes();
    harness.results.clear();
    harness.run_reads(&[1, 2, 3], 3000, |_| 1);
    assert!(!harness.core.should_coalesce_packets());
}

#[test]
fn accept_a_route_that_has_become_longer() {
    let mut harness = Harness::new_large();
    assert_eq!(harness.run_reads(&[1, 2, 3], 1000, |_| 1), 0);
    harness.run_reads(&[1, 2, 3], 10_000, |_| 600);
    assert_eq!(harness.run_reads(&[1, 2, 3], 3000, |_| 600), 0);
}

#[test]
fn fetch_a_page_of_the_catalog_after_the_second_bucket() {
    let mut harness = Harness::new();
    let build_named_entry = |name: &str| CatalogEntry { name: name.into(), ..build_entry(&[], Some(5)) };
    harness.submit(Operation::GetObject { bucket: "videos".into(), key: KEY.into() });
    let lookup = harness.take_any_request();
    harness.answer(&lookup, Ok(Reply::CachedBucket(Some(build_named_entry("videos").into()))));
    harness.answer_next(1, NOT_FOUND);
    let prefetch = harness.take_any_request();
    assert_eq!(
        prefetch.request.body,
        RequestBody::ListCachedBuckets { start_after: String::new(), after_version: 0 }
    );
    harness.answer(&prefetch, Ok(Reply::CachedBuckets(vec![build_named_entry("music")])));
    harness.submit(Operation::GetObject { bucket: "music".into(), key: KEY.into() });
    assert_eq!(harness.take_request(1).get_bucket_id(), 5);
}

#[test]
fn report_retry_later_for_a_write_whose_dials_stay_silent() {
    let mut harness = Harness::new();
    for connection in harness.connections.clone().into_keys() {
        harness.disconnect(connection, Disconnect::Lost);
    }
    harness.silent_nodes.extend([1, 2, 3]);
    harness.submit(build_put(None));
    harness.advance_time(5000);
    assert_eq!(harness.take_error().code, ErrorCode::RetryLater);
}

#[test]
fn take_retransmissions_behind_a_short_queue_for_congestion() {
    for (queueing_delay_ms, expected_failed_counts) in [(0, 0..500), (40, 2500..5000)] {
        let mut harness = Harness::new_large();
        let shard_ids = Vec::from_iter(1..=NODE_COUNT);
        harness.run_reads(&shard_ids, 1200, |_| 0);
        let get_delay_ms = |sent: &Sent| {
            queueing_delay_ms * (5 + sent.sent_at_ms / 200 % 2) / 5
                + if sent.sent_at_ms.is_multiple_of(4) { 200 } else { 0 }
        };
        let failed_count = harness.run_reads(&shard_ids[1..], 5000, get_delay_ms);
        assert!(
            expected_failed_counts.contains(&failed_count),
            "{failed_count} failed at {queueing_delay_ms} ms"
        );
    }
}

#[test]
fn keep_the_window_of_a_light_client_open_when_many_nodes_are_slow() {
    let mut harness = Harness::new_large();
    harness.run_reads(&Vec::from_iter(1..=NODE_COUNT), 1200, |_| 0);
    let get_delay_ms = |sent: &Sent| if sent.node.is_multiple_of(7) { 1500 } else { 0 };
    for shard_id in (1..=NODE_COUNT).cycle().take(2000) {
        harness.submit_with_options(build_shard_read(shard_id), build_options(500, 1, RetryPolicy::Backoff));
        for _ in 0..50 {
            while let Some(index) = harness
                .requests
                .iter()
                .position(|sent| sent.sent_at_ms + get_delay_ms(sent) <= harness.now_ms)
            {
                let sent = harness.requests.remove(index).unwrap();
                harness.answer(&sent, NOT_FOUND);
            }
            harness.advance_time(1);
        }
    }
    let errors = harness.results.drain(..).filter_map(|(result, _)| result.err());
    assert_eq!(errors.filter(|error| error.message.contains("window is full")).count(), 0);
}

#[test]
fn admit_every_shard_of_a_periodic_burst_under_congestion() {
    let (mut harness, mut request_counts) = (Harness::new_large(), [0; 24]);
    for elapsed_ms in 0..60_000 {
        for shard_id in (1..=24).filter(|_| elapsed_ms % 1000 == 0) {
            harness
                .submit_with_options(build_shard_read(shard_id), build_options(500, 4, RetryPolicy::Backoff));
        }
        harness.advance_time(1);
        // The queue grows with the requests in flight, and varies, unlike a distance.
        let delay_ms = 60 + 20 * harness.requests.len() as u64 + elapsed_ms / 1000 % 3 * 10;
        while let Some(sent) =
            harness.requests.pop_front_if(|sent| sent.sent_at_ms + delay_ms <= harness.now_ms)
        {
            request_counts[usize::from(sent.node) - 1] += u32::from(elapsed_ms >= 30_000);
            harness.answer(&sent, NOT_FOUND);
        }
        if elapsed_ms == 0 {
            harness.answer_live_nodes();
        }
    }
    assert!(request_counts.iter().sum::<u32>() < 300, "the window rejected too little: {request_counts:?}");
    assert!(request_counts.iter().all(|&count| count >= 3), "{request_counts:?}");
}

#[test]
fn postpone_a_call_once_while_its_leader_is_congested_and_no_follower_can_relay() {
    for is_congestion_lasting in [false, true] {
        let mut harness = Harness::new_large();
        harness.run_reads(&[1, 2, 3, 4], 100, |_| 0);
        let report_nodes = |harness: &mut Harness, node_ids: &[u16]| {
            for &node_id in node_ids {
                harness.congested_node = Some(NodeId(node_id));
                assert_eq!(harness.run_reads(&[10], 1, |_| 0), 0);
            }
        };
        report_nodes(&mut harness, &[2, 3]);
        harness.advance_time(if is_congestion_lasting { 0 } else { 1800 });
        report_nodes(&mut harness, &[1]);
        harness.submit(build_shard_read(1));
        harness.advance_time(499);
        harness.assert_idle();
        harness.advance_time(1);
        match is_congestion_lasting {
            true => assert!(harness.take_error().message.contains("no follower can relay")),
            false => assert!(harness.take_any_request().is_relayed),
        }
    }
}
