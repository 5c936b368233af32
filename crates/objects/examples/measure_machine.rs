//! Measures the time and the proposal size of plain operations in the state machine, on the in-memory engine.

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::Instant;

use common::{Shard, build_delete, build_get, build_put};
use zonemeta_protocol::{Location, ShardRequest, Uuid};

/// Few keys per round keep the in-memory engine's share of the time small.
const KEY_COUNT: u64 = 1000;
const ROUND_COUNT: usize = 300;

type RequestBuilder = fn(&str, Uuid) -> ShardRequest;

fn build_unique_put(key: &str, uuid: Uuid) -> ShardRequest {
    let build_location = |volume_id| Location {
        volume_id,
        blob_id: uuid.as_bytes()[..].into(),
        offset: Some(0),
        length: Some(50_000),
    };
    build_put(key, uuid, &[1, 2, 3].map(build_location))
}

/// Returns the nanoseconds and the proposal bytes per request.
fn measure_round(shard: &mut Shard, build_request: RequestBuilder) -> (u64, u64) {
    shard.advance_time(1);
    let requests: Vec<_> =
        (0..KEY_COUNT).map(|index| build_request(&format!("{index:033}"), shard.generate_uuid())).collect();
    let start_time = Instant::now();
    for request in requests {
        shard.submit_request(request);
    }
    shard.take_proposals();
    let elapsed_ns = start_time.elapsed().as_nanos() as u64;
    let proposal_bytes: usize = shard.proposals.iter().map(|proposal| proposal.batch.0.len()).sum();
    shard.run_until_idle();
    shard.responses.clear();
    (elapsed_ns / KEY_COUNT, proposal_bytes as u64 / KEY_COUNT)
}

fn main() {
    let operations: [(&str, RequestBuilder); 4] = [
        ("create", build_unique_put),
        ("overwrite", build_unique_put),
        ("get", |key, _| build_get(key)),
        ("delete", build_delete),
    ];
    let mut samples = operations.map(|_| Vec::new());
    for _ in 0..ROUND_COUNT {
        let mut shard = Shard::new();
        for ((_, build_request), samples) in operations.iter().zip(&mut samples) {
            samples.push(measure_round(&mut shard, *build_request));
        }
    }
    for ((name, _), mut samples) in operations.into_iter().zip(samples) {
        samples.sort();
        let (median_ns, proposal_bytes) = samples[ROUND_COUNT / 2];
        println!("{name}: median {median_ns} ns, {proposal_bytes} proposal bytes");
    }
}
