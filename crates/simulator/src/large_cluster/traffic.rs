//! Skewed, evenly paced traffic. Each initial shard has one stripe of keys with a log-normal rate, and 1% of
//! them are ten times hotter.

use std::collections::{BTreeMap, BTreeSet};

use rand_distr::LogNormal;
use zonemeta_client::Options;
use zonemeta_protocol::limits::MAX_STRIPE_COUNT;
use zonemeta_protocol::*;

use super::{LargeCluster, SHARDS_PER_NODE};
use crate::clients::{Caller, Repetition};
use crate::random::Random;
use crate::time::{Nanos, SECOND};
use crate::world::{CheckResult, Event};

/// The target deployment has 1.5M writes/s and 4M lookups/s.
const WRITE_SHARE: f64 = 1.5 / 5.5;
/// It has 9,200 operations/s per node.
const REAL_SHARD_RATE: u32 = 9_200 / SHARDS_PER_NODE as u32;
const RATE_SIGMA: f64 = 0.5;
const HOT_PROBABILITY: f64 = 0.01;
const HOT_FACTOR: f64 = 10.0;
const MISSING_BUCKET: &str = "missing";
const KEYS_PER_STRIPE: usize = 64;

/// The traffic of one initial shard. It visits its keys in turn.
pub struct Flow {
    bucket: String,
    layout: BucketLayout,
    stripe_index: usize,
    pub operation_rate: f64,
    /// The fraction of the next operation that is due.
    progress: f64,
    operation_count: usize,
}

pub struct Traffic {
    pub flows: Vec<Flow>,
    /// How many real operations each simulated one stands for.
    pub report_factor: u32,
    /// See [`super::CongestionOptions::catalog_percent`].
    pub catalog_percent: usize,
    lookup_count: usize,
    /// How often the application repeats a failed call.
    pub repetition_count: u32,
    bucket_count: u32,
    /// By stripe index. A key has the same index in every bucket.
    keys: Vec<Vec<String>>,
}

impl Traffic {
    /// Returns operations that make a client cache the map and every bucket.
    pub fn build_bucket_lookups(&self) -> Vec<Operation> {
        let buckets: BTreeSet<&String> = self.flows.iter().map(|flow| &flow.bucket).collect();
        buckets
            .into_iter()
            .map(|bucket| Operation::LocateKey { bucket: bucket.clone(), key: "key".into() })
            .collect()
    }

    /// Iterates over the keys of `flow`, with their positions and their shares of its rate.
    pub fn iter_keys(&self, flow: &Flow) -> impl Iterator<Item = (&str, Position, f64)> {
        let (keys, layout) = (&self.keys[flow.stripe_index], flow.layout);
        keys.iter().map(move |key| (key.as_str(), layout.locate_key(key), 1.0 / keys.len() as f64))
    }
}

impl Flow {
    fn build_lookup(&self, key: &str, lookup_number: usize, catalog_percent: usize) -> Operation {
        match (lookup_number / 2 % 100 < catalog_percent, lookup_number % 2) {
            (false, _) => Operation::GetObject { bucket: self.bucket.clone(), key: key.into() },
            (true, 0) => Operation::GetBucket { bucket: self.bucket.clone() },
            (true, _) => Operation::GetObject { bucket: MISSING_BUCKET.into(), key: key.into() },
        }
    }

    pub fn build_put(&self, key: &str) -> Operation {
        Operation::PutObject(PutObject {
            bucket: self.bucket.clone(),
            key: key.into(),
            content: ObjectContent::default(),
            condition: Condition::None,
            request_id: None,
        })
    }
}

fn generate_keys() -> Vec<Vec<String>> {
    let layout = BucketLayout::new(BucketId(1), MAX_STRIPE_COUNT);
    let stripe_indexes: BTreeMap<_, _> =
        (0..MAX_STRIPE_COUNT).map(|index| (layout.get_slot(index), usize::from(index))).collect();
    let mut keys = vec![Vec::new(); stripe_indexes.len()];
    for number in 0..(KEYS_PER_STRIPE * keys.len()) as u32 {
        let key = format!("{:08x}", number.reverse_bits());
        let (slot, ..) = layout.locate_key(&key).split().expect("a key's position has a slot");
        keys[stripe_indexes[&slot]].push(key);
    }
    keys
}

impl Traffic {
    /// Uses the first bucket IDs, as many as give every shard of `map` a stripe.
    pub fn generate(map: &ClusterMap, shard_rate: u32, random: &mut Random) -> Traffic {
        let distribution = LogNormal::new(0.0, RATE_SIGMA).expect("RATE_SIGMA is finite");
        let (mut flows, mut bucket_count) = (BTreeMap::new(), 0);
        while flows.len() < map.shards.len() {
            bucket_count += 1;
            let layout = BucketLayout::new(BucketId(bucket_count), MAX_STRIPE_COUNT);
            for (stripe_index, range) in layout.iter_stripe_ranges().enumerate() {
                flows.entry(map.find_shard_index(&range.start)).or_insert_with(|| Flow {
                    bucket: String::new(),
                    layout,
                    stripe_index,
                    operation_rate: random.draw_sample(distribution)
                        * if random.draw_bool(HOT_PROBABILITY) { HOT_FACTOR } else { 1.0 },
                    progress: random.draw_sample(rand::distr::StandardUniform),
                    operation_count: random.draw_index(KEYS_PER_STRIPE),
                });
            }
        }
        let mut flows: Vec<Flow> = flows.into_values().collect();
        let total_rate: f64 = flows.iter().map(|flow| flow.operation_rate).sum();
        let factor = f64::from(shard_rate) * flows.len() as f64 / total_rate;
        flows.iter_mut().for_each(|flow| flow.operation_rate *= factor);
        let report_factor = REAL_SHARD_RATE.div_ceil(shard_rate);
        Traffic {
            flows,
            report_factor,
            catalog_percent: 0,
            lookup_count: 0,
            repetition_count: 0,
            bucket_count,
            keys: generate_keys(),
        }
    }

    /// Returns every key's position and real rate, in order.
    pub fn list_key_rates(&self) -> Vec<(Position, f64)> {
        let list_rates = |flow: &Flow| {
            let rate = f64::from(self.report_factor) * flow.operation_rate;
            self.iter_keys(flow).map(move |(_, position, share)| (position, share * rate)).collect::<Vec<_>>()
        };
        let mut rates: Vec<_> = self.flows.iter().flat_map(list_rates).collect();
        rates.sort_by(|a, b| a.0.cmp(&b.0));
        rates
    }
}

/// Returns the part of `key_rates`, as from [`Traffic::list_key_rates`], that is in `range`.
pub fn select_key_rates<'a>(
    key_rates: &'a [(Position, f64)],
    range: &PositionRange,
) -> &'a [(Position, f64)] {
    let [start, end] =
        [&range.start, &range.end].map(|bound| key_rates.partition_point(|(position, _)| position < bound));
    &key_rates[start..end]
}

pub fn build_load(key_rates: &[(Position, f64)]) -> ShardLoad {
    let rate: f64 = key_rates.iter().map(|(_, rate)| rate).sum();
    ShardLoad {
        read_rate: (rate * (1.0 - WRITE_SHARE)).round() as u32,
        write_rate: (rate * WRITE_SHARE).round() as u32,
        is_load_divisible: key_rates.len() > 1,
        are_voters_caught_up: true,
        ..ShardLoad::default()
    }
}

impl LargeCluster {
    /// Creates the buckets, which a new cluster numbers from 1.
    pub(super) fn create_buckets(&mut self) -> CheckResult {
        let build_creation = |number: u32| ControlRequest::CreateBucket {
            name: format!("bucket-{number}"),
            stripe_count: MAX_STRIPE_COUNT,
            creation_token: number.into(),
            options: BucketOptions::default(),
        };
        let creations = (0..self.traffic.bucket_count).map(|number| build_creation(number).into()).collect();
        let mut names = BTreeMap::new();
        for (_, output) in self.run_operations(creations)? {
            if let Output::Reply(reply) = output
                && let Reply::Control(response) = *reply
                && let ControlResponse::Entry(CatalogEntry { name, current: Some(info), .. }) = *response
            {
                names.insert(info.layout.bucket_id, name);
            }
        }
        for Flow { bucket, layout, .. } in &mut self.traffic.flows {
            *bucket =
                names.get(&layout.bucket_id).ok_or(format!("no bucket has ID {}", layout.bucket_id))?.clone();
        }
        self.run_operations(self.traffic.build_bucket_lookups()).map(drop)
    }

    pub(super) fn start_traffic(&mut self, options: Options) {
        self.traffic_options = options;
        self.world.queue.schedule_after(0, Event::SubmitOperations);
    }

    /// Submits the operations that become due in `interval`.
    pub(super) fn submit_traffic(&mut self, interval: Nanos) {
        let mut operations = Vec::new();
        for flow in &mut self.traffic.flows {
            flow.progress += flow.operation_rate * interval as f64 / SECOND as f64;
            while flow.progress >= 1.0 {
                flow.progress -= 1.0;
                flow.operation_count += 1;
                let keys = &self.traffic.keys[flow.stripe_index];
                let key = &keys[flow.operation_count % keys.len()];
                operations.push(if (flow.operation_count as f64 * WRITE_SHARE).fract() < WRITE_SHARE {
                    flow.build_put(key)
                } else {
                    self.traffic.lookup_count += 1;
                    flow.build_lookup(key, self.traffic.lookup_count, self.traffic.catalog_percent)
                });
            }
        }
        for operation in operations {
            let client = self.world.random.choose_item(&self.world.workload.clients);
            let is_bucket_missing =
                matches!(&operation, Operation::GetObject { bucket, .. } if bucket == MISSING_BUCKET);
            let (options, remaining_count) = (self.traffic_options, self.traffic.repetition_count);
            let repetition = (remaining_count > 0)
                .then(|| Box::new(Repetition { operation: operation.clone(), options, remaining_count }));
            let caller = Caller::Traffic {
                is_write: matches!(operation, Operation::PutObject(_)),
                is_bucket_missing,
                repetition,
            };
            self.world.submit_operation(client, operation, self.traffic_options, caller);
        }
    }
}
