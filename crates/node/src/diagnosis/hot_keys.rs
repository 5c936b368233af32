//! Estimates the requests per key and per bucket from a reservoir sample of each second.

use std::collections::BTreeMap;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxHashMap;
use zonemeta_protocol::{
    BucketId, Flow, HOT_KEY_WINDOW_S, HotBucket, HotKey, HotKeys, MAX_HOT_ENTRY_COUNT, MonotonicTime, NodeId,
    ShardRequest, decode_key, limits::MAX_KEY_BYTES,
};

use super::RequestKind;

const SAMPLES_PER_SECOND: usize = 256;
/// With fewer samples, a key cannot be told from the many that were sampled by chance.
const MIN_KEY_SAMPLE_COUNT: u32 = 4;
/// Bounds the buckets whose rejections are counted in one second.
const MAX_REJECTED_BUCKET_COUNT: usize = 256;
/// More than the result has, because a bucket's requests are spread over many workers.
const MAX_WORKER_BUCKET_COUNT: usize = 2 * MAX_HOT_ENTRY_COUNT;
const SECOND_NS: u64 = 1_000_000_000;

struct Sample {
    flow: Flow,
    kind: RequestKind,
    /// Empty for a scan.
    encoded_key: Vec<u8>,
}

/// The requests of one second.
#[derive(Default)]
struct Reservoir {
    second: u64,
    request_count: u32,
    samples: Vec<Sample>,
    rejection_counts: FxHashMap<BucketId, u64>,
}

/// Requests are indexed by [`RequestKind`].
#[derive(Default)]
struct Estimate {
    request_counts: [f64; 3],
    sample_count: u32,
    /// Whether a sample stands for other requests too.
    is_extrapolated: bool,
}

impl Estimate {
    fn get_count(&self, kind: RequestKind) -> u64 {
        self.request_counts[kind as usize].round() as u64
    }
}

pub(crate) struct RequestSampler {
    /// A ring by second. The window covers the current second and the oldest one in part.
    reservoirs: [Reservoir; HOT_KEY_WINDOW_S as usize + 1],
    /// Separate from the worker's generator, so that sampling changes no timeout.
    random: Xoshiro256PlusPlus,
}

impl RequestSampler {
    pub fn new() -> RequestSampler {
        RequestSampler { reservoirs: Default::default(), random: Xoshiro256PlusPlus::seed_from_u64(0) }
    }

    #[inline]
    fn select_reservoir(reservoirs: &mut [Reservoir], now: MonotonicTime) -> &mut Reservoir {
        let second = now.0 / SECOND_NS;
        let reservoir = &mut reservoirs[(second % (HOT_KEY_WINDOW_S + 1)) as usize];
        if reservoir.second != second {
            *reservoir = Reservoir { second, ..Reservoir::default() };
        }
        reservoir
    }

    #[inline]
    pub fn record_request(&mut self, now: MonotonicTime, flow: Flow, request: &ShardRequest) {
        let Some(kind) = RequestKind::from_request(flow, request) else { return };
        let reservoir = RequestSampler::select_reservoir(&mut self.reservoirs, now);
        reservoir.request_count += 1;
        if reservoir.samples.len() < SAMPLES_PER_SECOND {
            reservoir.samples.push(Sample {
                flow,
                kind,
                encoded_key: get_encoded_key(kind, request).to_vec(),
            });
        } else if let Some(sample) =
            reservoir.samples.get_mut(self.random.random_range(0..reservoir.request_count) as usize)
        {
            (sample.flow, sample.kind) = (flow, kind);
            get_encoded_key(kind, request).clone_into(&mut sample.encoded_key);
        }
    }

    pub fn record_rejections(&mut self, now: MonotonicTime, bucket_id: BucketId, request_count: u64) {
        let counts = &mut RequestSampler::select_reservoir(&mut self.reservoirs, now).rejection_counts;
        if let Some(count) = counts.get_mut(&bucket_id) {
            *count += request_count;
        } else if bucket_id != BucketId(0) && request_count > 0 && counts.len() < MAX_REJECTED_BUCKET_COUNT {
            counts.insert(bucket_id, request_count);
        }
    }

    pub fn estimate_hot_keys(&self, now: MonotonicTime, node_id: NodeId) -> HotKeys {
        let mut keys = BTreeMap::<_, Estimate>::new();
        let mut buckets = BTreeMap::<_, (Estimate, f64)>::new();
        for reservoir in &self.reservoirs {
            let end_s = (reservoir.second + HOT_KEY_WINDOW_S + 1) as f64;
            let covered_fraction = (end_s - now.0 as f64 / SECOND_NS as f64).min(1.0);
            if covered_fraction <= 0.0 {
                continue;
            }
            let weight = f64::from(reservoir.request_count) / reservoir.samples.len().max(1) as f64;
            for Sample { flow, kind, encoded_key } in &reservoir.samples {
                let key = (*kind != RequestKind::Scan)
                    .then(|| keys.entry((flow.shard_id, flow.bucket_id, encoded_key)).or_default());
                for estimate in key.into_iter().chain([&mut buckets.entry(flow.bucket_id).or_default().0]) {
                    estimate.request_counts[*kind as usize] += weight * covered_fraction;
                    estimate.sample_count += 1;
                    estimate.is_extrapolated |= weight > 1.0;
                }
            }
            for (bucket_id, count) in &reservoir.rejection_counts {
                buckets.entry(*bucket_id).or_default().1 += *count as f64 * covered_fraction;
            }
        }
        let keys = keys
            .into_iter()
            .filter(|(_, estimate)| {
                estimate.sample_count >= MIN_KEY_SAMPLE_COUNT || !estimate.is_extrapolated
            })
            .filter_map(|((shard_id, bucket_id, encoded_key), estimate)| {
                Some(HotKey {
                    bucket: None,
                    bucket_id,
                    key: decode_key(encoded_key)?,
                    shard_id,
                    node_id,
                    read_count: estimate.get_count(RequestKind::Read),
                    write_count: estimate.get_count(RequestKind::Write),
                })
            });
        let buckets = buckets.into_iter().map(|(bucket_id, (estimate, rejection_count))| HotBucket {
            bucket: None,
            bucket_id,
            read_count: estimate.get_count(RequestKind::Read),
            write_count: estimate.get_count(RequestKind::Write),
            scan_count: estimate.get_count(RequestKind::Scan),
            rejection_count: rejection_count.round() as u64,
        });
        let mut hot_keys = HotKeys {
            window_s: HOT_KEY_WINDOW_S,
            keys: keys.filter(|key| key.count_requests() > 0).collect(),
            buckets: buckets.filter(|bucket| bucket.count_requests() > 0).collect(),
            missing_nodes: Vec::new(),
        };
        hot_keys.retain_hottest(MAX_HOT_ENTRY_COUNT, MAX_WORKER_BUCKET_COUNT);
        hot_keys
    }
}

/// The position is not validated yet, so a long one is truncated.
fn get_encoded_key(kind: RequestKind, request: &ShardRequest) -> &[u8] {
    let position = request.get_position().filter(|_| kind != RequestKind::Scan);
    position
        .and_then(|position| position.split())
        .map_or(&[], |(.., key)| &key[..key.len().min(MAX_KEY_BYTES)])
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::{BucketLayout, Position};

    use super::*;
    use crate::admission::tests::{build_flow, convert_ms};

    fn record_get(sampler: &mut RequestSampler, now: MonotonicTime, bucket_id: u32, key: &str) {
        let position = BucketLayout::new(BucketId(bucket_id), 16).locate_key(key);
        sampler.record_request(now, build_flow(bucket_id, 1), &ShardRequest::Get { position });
    }

    #[track_caller]
    fn assert_estimate(estimate: u64, expected: u64) {
        assert!(estimate.abs_diff(expected) < expected / 4, "estimate={estimate}, expected={expected}");
    }

    #[test]
    fn find_periodic_hot_keys_among_unique_ones() {
        let mut sampler = RequestSampler::new();
        for index in 0..250_000 {
            let (bucket_id, key) = match index % 20 {
                0..4 => (1, "viral".to_owned()),
                4 => (2, "viral".to_owned()),
                _ => (3, index.to_string()),
            };
            record_get(&mut sampler, MonotonicTime(index * 50_000), bucket_id, &key);
        }
        let HotKeys { keys, buckets, .. } = sampler.estimate_hot_keys(convert_ms(12_500), NodeId(1));
        assert_eq!(
            Vec::from_iter(keys.iter().map(|key| (key.bucket_id.0, &*key.key))),
            [(1, "viral"), (2, "viral")]
        );
        assert_estimate(keys[0].read_count, 40_000);
        assert_estimate(keys[1].read_count, 10_000);
        assert_eq!(Vec::from_iter(buckets.iter().map(|bucket| bucket.bucket_id.0)), [3, 1, 2]);
        assert!(buckets.iter().map(HotBucket::count_requests).sum::<u64>().abs_diff(200_000) <= 2);
    }

    #[test]
    fn count_light_traffic_exactly_until_it_leaves_the_window() {
        let mut sampler = RequestSampler::new();
        record_get(&mut sampler, convert_ms(5100), 0, "ping");
        record_get(&mut sampler, convert_ms(5100), 1, "key");
        sampler.record_rejections(convert_ms(5100), BucketId(2), 7);
        let hot_keys = sampler.estimate_hot_keys(convert_ms(15_000), NodeId(1));
        assert_eq!((hot_keys.keys[0].read_count, hot_keys.buckets[0].rejection_count), (1, 7));
        assert_eq!((hot_keys.keys.len(), hot_keys.buckets.len()), (1, 2));
        let hot_keys = sampler.estimate_hot_keys(convert_ms(16_000), NodeId(1));
        assert_eq!((hot_keys.keys, hot_keys.buckets), (vec![], vec![]));
    }

    #[test]
    fn bound_the_memory_of_oversized_keys_and_many_buckets() {
        let (mut sampler, now) = (RequestSampler::new(), convert_ms(0));
        let position = Position::new(0, BucketId(1), &vec![b'k'; 1 << 20]);
        for bucket_id in 1..10_000 {
            sampler.record_request(
                now,
                build_flow(bucket_id, 1),
                &ShardRequest::Get { position: position.clone() },
            );
            sampler.record_rejections(now, BucketId(bucket_id), 1);
        }
        let Reservoir { samples, rejection_counts, .. } = &sampler.reservoirs[0];
        let key_bytes: usize = samples.iter().map(|sample| sample.encoded_key.capacity()).sum();
        assert_eq!(key_bytes, SAMPLES_PER_SECOND * MAX_KEY_BYTES);
        assert_eq!(rejection_counts.len(), MAX_REJECTED_BUCKET_COUNT);
        assert_eq!(sampler.estimate_hot_keys(now, NodeId(1)).buckets.len(), MAX_WORKER_BUCKET_COUNT);
    }
}
