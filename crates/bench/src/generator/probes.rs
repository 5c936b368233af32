//! Probe writes, which show when each shard accepts writes.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use rand::Rng;
use zonemeta_protocol::limits::MAX_STRIPE_COUNT;
use zonemeta_protocol::{Condition, Operation};

use super::load::LoadContext;
use super::session::{Finished, Session, execute_operations};
use super::{WorkerState, WriteBuilder};
use crate::dataset::{derive_random, derive_seed, generate_content};
use crate::workload::RecordShape;
use crate::writability::ProbeLog;

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_SHAPE: RecordShape = RecordShape { location_count: [1, 1], metadata_bytes: [0, 0] };
/// One bucket reaches at most [`MAX_STRIPE_COUNT`] shards.
const MAX_BUCKET_COUNT: usize = 256;
/// A given stripe gets none of these keys with probability e^-8.
const KEYS_PER_BUCKET: usize = 8 * MAX_STRIPE_COUNT as usize;

/// A key of one shard.
pub struct ProbeKey {
    pub bucket: String,
    pub key: String,
}

impl ProbeKey {
    pub fn build_get(&self) -> Operation {
        Operation::GetObject { bucket: self.bucket.clone(), key: self.key.clone() }
    }
}

/// The name ends in `.N`, so it differs from the `-N` of every group's bucket.
pub fn format_probe_bucket(bucket_prefix: &str, bucket_index: usize) -> String {
    format!("{bucket_prefix}probes.{bucket_index}")
}

/// Creates probe buckets until each of the `shard_count` shards has a key. Returns the keys by shard ID.
pub async fn create_probe_keys(
    worker: &mut WorkerState,
    bucket_prefix: &str,
    shard_count: usize,
) -> Result<Vec<ProbeKey>> {
    let mut keys = BTreeMap::new();
    for bucket in (0..MAX_BUCKET_COUNT).map(|index| format_probe_bucket(bucket_prefix, index)) {
        let creation =
            Operation::CreateBucket { bucket: bucket.clone(), stripe_count: Some(MAX_STRIPE_COUNT) };
        execute_operations(worker, 0, 1, std::iter::once(creation)).await?;
        for key in (0..KEYS_PER_BUCKET).map(|index| format!("probe-{index}")) {
            let shard_id = worker.clients[0].locate_key(&bucket, &key).await?;
            keys.entry(shard_id).or_insert_with(|| ProbeKey { bucket: bucket.clone(), key });
            if keys.len() == shard_count {
                return Ok(keys.into_values().collect());
            }
        }
    }
    bail!("{MAX_BUCKET_COUNT} probe buckets reach {} shards; expected {shard_count}", keys.len())
}

/// Writes each key once per [`PROBE_INTERVAL`] until the schedule ends, whether or not earlier probes have
/// completed. The shards' probes are spread evenly over the interval.
pub async fn send_probes(
    worker: &mut WorkerState,
    keys: &[ProbeKey],
    context: &LoadContext<'_>,
) -> Result<ProbeLog> {
    let client_count = worker.clients.len();
    let mut session = Session::new(worker, context.options);
    let mut writes = WriteBuilder::new();
    let mut random = derive_random(derive_seed(context.plan.workload.seed, "probes"), 0);
    let mut log = ProbeLog::new(keys.len());
    let mut record_probe = |finished: Finished<usize>| {
        if finished.result.is_ok() {
            let convert_time = |instant: Instant| (instant - context.origin).as_secs_f64();
            let (sent_s, acknowledged_s) =
                (convert_time(finished.invoked_at), convert_time(finished.completed_at));
            log.record_acknowledgement(finished.context, sent_s, acknowledged_s);
        }
    };
    let gap_s = PROBE_INTERVAL.as_secs_f64() / keys.len() as f64;
    for probe_index in 0..(context.plan.workload.duration_s / gap_s) as usize {
        let due_at = context.origin + Duration::from_secs_f64(probe_index as f64 * gap_s);
        while Instant::now() < due_at {
            session.receive_until(due_at).await?.map(&mut record_probe);
        }
        let shard_index = probe_index % keys.len();
        let ProbeKey { bucket, key } = &keys[shard_index];
        let content = generate_content(PROBE_SHAPE, random.next_u64());
        let put = writes.build_put(bucket, key.clone(), content, Condition::None);
        session.submit_operation(shard_index % client_count, put, shard_index);
    }
    while let Some(finished) = session.receive_next().await? {
        record_probe(finished);
    }
    Ok(log)
}
