//! Probe writes, which show when each shard accepts writes.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use zonemeta_protocol::{Condition, ShardId};

use super::load::LoadContext;
use super::session::{Finished, Session};
use super::{WorkerState, WriteBuilder};
use crate::dataset::{derive_random, derive_seed, generate_content};
use crate::probe_keys::ProbeKey;
use crate::workload::{MetadataFormat, RecordShape};
use crate::writability::{FailedProbe, ProbeLog};

const PROBE_SHAPE: RecordShape =
    RecordShape { location_count: [1, 1], metadata_bytes: [0, 0], metadata_format: MetadataFormat::Base64 };

/// The keys to probe. The monitor replaces them when shards split.
pub type ProbeTargets = Mutex<Vec<(ShardId, ProbeKey)>>;

/// Writes each key once per probe interval until the schedule ends, whether or not earlier probes have
/// completed. The shards' probes are spread evenly over the interval.
pub async fn send_probes(
    worker: &mut WorkerState,
    targets: &ProbeTargets,
    context: &LoadContext<'_>,
) -> Result<ProbeLog> {
    let client_count = worker.clients.len();
    let mut session = Session::new(worker, context.call_policy);
    let mut writes = WriteBuilder::new();
    let mut random = derive_random(derive_seed(context.plan.workload.seed, "probes"), 0);
    let mut log = ProbeLog::default();
    let interval = context.plan.probe_interval;
    for round_index in 0..(context.plan.workload.duration_s / interval.as_secs_f64()) as u32 {
        let (round_start, keys) =
            (interval * round_index, targets.lock().expect("no thread panicked").clone());
        log.set_probed_shards(keys.iter().map(|(shard_id, _)| *shard_id), round_start.as_secs_f64());
        let gap = interval / keys.len().max(1) as u32;
        wait_until(&mut session, &mut log, context.origin, round_start).await?;
        for (index, (shard_id, ProbeKey { bucket, key, .. })) in keys.into_iter().enumerate() {
            wait_until(&mut session, &mut log, context.origin, round_start + gap * index as u32).await?;
            let content = generate_content(PROBE_SHAPE, random.next_u64());
            let put = writes.build_put(&bucket, key, content, Condition::None);
            session.submit_operation(index % client_count, put, shard_id);
        }
    }
    while let Some(finished) = session.receive_next().await? {
        record_probe(&mut log, context.origin, finished);
    }
    Ok(log)
}

/// Records the probes that finish until `offset` after `origin`.
async fn wait_until(
    session: &mut Session<'_, ShardId>,
    log: &mut ProbeLog,
    origin: Instant,
    offset: Duration,
) -> Result<()> {
    while Instant::now() < origin + offset {
        if let Some(finished) = session.receive_until(origin + offset).await? {
            record_probe(log, origin, finished);
        }
    }
    Ok(())
}

fn record_probe(log: &mut ProbeLog, origin: Instant, finished: Finished<ShardId>) {
    let [sent_s, completed_s] =
        [finished.invoked_at, finished.completed_at].map(|instant| (instant - origin).as_secs_f64());
    match finished.result {
        Ok(_) => log.record_acknowledgement(finished.context, sent_s, completed_s),
        Err(error) => {
            let is_unsent = finished.attempts.are_all_unsent();
            log.record_failure(finished.context, FailedProbe { sent_s, error: error.to_string(), is_unsent })
        }
    }
}
