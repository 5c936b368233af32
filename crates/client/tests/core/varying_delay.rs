//! A zone fails silently while all answers have a varying delay.

use std::ops::Range;
use std::sync::Arc;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

const SHARD_COUNT: u32 = 9;
const DELAY_START_MS: u64 = 4000;
const FAILURE_TIME_MS: u64 = 7000;

/// Reads the shards in shuffled rounds, one per `gap_ms`. Any live node answers for any shard, after a delay in
/// `delays_ms`. Returns the time from the zone's failure until each shard has answered a later request.
fn measure_failover_ms(seed: u64, gap_ms: u64, delays_ms: Range<u64>, options: Options) -> u64 {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let (mut harness, map) =
        (Harness::new_cold(build_settings()), Arc::new(build_large_map(SHARD_COUNT as u16)));
    let mut unanswered_ids = Vec::from_iter(map.shards.iter().map(|shard| shard.id));
    let (mut slots, mut delayed_requests) = (Vec::new(), Vec::new());
    while !unanswered_ids.is_empty() && harness.now_ms < 60_000 {
        let now_ms = harness.now_ms;
        if now_ms == FAILURE_TIME_MS {
            harness.silent_nodes = [2, 5, 8].into();
        }
        if slots.is_empty() {
            slots.extend((0..SHARD_COUNT).map(|index| (SLOT_COUNT * index / SHARD_COUNT) as u16));
            slots.shuffle(&mut random);
        }
        if let Some(slot) = slots.pop_if(|_| now_ms.is_multiple_of(gap_ms)) {
            harness.submit_with_options(build_slot_read(slot), options);
        }
        while let Some(sent) = harness.requests.pop_front() {
            let delay_ms = if now_ms < DELAY_START_MS { 1 } else { random.random_range(delays_ms.clone()) };
            delayed_requests.push((now_ms + delay_ms, sent));
        }
        for (_, sent) in delayed_requests.extract_if(.., |(due_ms, _)| *due_ms <= now_ms) {
            let reply = match sent.request.body {
                _ if harness.silent_nodes.contains(&sent.node) => continue,
                RequestBody::Shard(shard_id, _) => {
                    unanswered_ids.retain(|&id| id != shard_id || sent.sent_at_ms < FAILURE_TIME_MS);
                    Reply::Record(None)
                }
                _ => Reply::Map(map.clone()),
            };
            let response = Response::new(sent.request.id, Ok(reply));
            harness.core.handle_response(harness.get_now(), sent.connection, response);
            harness.drain_effects();
        }
        harness.advance_time(1);
    }
    harness.now_ms - FAILURE_TIME_MS
}

#[test]
fn reach_all_shards_within_10_s_of_a_zone_failure_with_immediate_retries() {
    let options = build_options(250, 3, RetryPolicy::Immediate);
    for (gap_ms, delays_ms) in [(5, 30..80), (20, 60..150), (100, 150..240)] {
        for seed in 0..100 {
            let failover_ms = measure_failover_ms(seed, gap_ms, delays_ms.clone(), options);
            assert!(failover_ms < 10_000, "failover_ms is {failover_ms} for seed {seed} and gap_ms {gap_ms}");
        }
    }
}

/// journal/bugs/varying-delay-closes-window.md has the cause.
#[test]
#[should_panic(expected = "expected under 10000")]
fn known_issue_reach_shards_rarely_under_lasting_variable_delay() {
    let failover_ms = (0..10).map(|seed| measure_failover_ms(seed, 20, 60..240, Options::default())).max();
    assert!(failover_ms < Some(10_000), "failover_ms is {failover_ms:?}; expected under 10000");
}
