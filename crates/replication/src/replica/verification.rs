//! Digests of a replica's rows, for comparison with the other replicas at the same log index.

use xxhash_rust::xxh3::Xxh3;
use zonemeta_protocol::ReplicaDigest;
use zonemeta_storage::{
    Engine, KeySpan, ScanStep, StorageError, StorageResult, intersect_spans, subtract_spans,
};

use super::{JobOutput, JobResult, Replica};
use crate::command::Command;
use crate::{ReplicaContext, ReplicaJob, row_keys};

/// Reads all of `spans`, so that the engine knows each damaged block in them.
fn count_damaged_ranges(engine: &dyn Engine, spans: &[KeySpan]) -> StorageResult<u64> {
    let mut unread_spans = spans.to_vec();
    let mut damaged_spans = Vec::new();
    while let Some((start, end)) = unread_spans.first().cloned() {
        let mut last_key = start.clone();
        let result = engine.scan_fully(&start, &end, &mut |key, _| {
            key.clone_into(&mut last_key);
            ScanStep::Continue
        });
        let read_end =
            if let Err(StorageError::DamagedRows(_)) = result { last_key } else { result.map(|_| end)? };
        damaged_spans = subtract_spans([damaged_spans, engine.list_damaged_spans()].concat(), Vec::new());
        unread_spans = subtract_spans(unread_spans, [&damaged_spans[..], &[(start, read_end)]].concat());
    }
    let is_in_spans = |damaged: &&KeySpan| spans.iter().any(|span| intersect_spans(span, damaged).is_some());
    Ok(damaged_spans.iter().filter(is_in_spans).count() as u64)
}

impl Replica {
    /// Requires a serving term. Returns the index at which every replica computes its digest.
    pub fn propose_verification(&mut self) -> u64 {
        self.propose_command(&Command::Verify)
    }

    /// The engine holds exactly the applied entries.
    pub(super) fn start_digest(&self, context: &mut ReplicaContext) {
        let reader = context.engine.clone().create_snapshot();
        let spans = row_keys::list_spans(&self.header.descriptor);
        let applied = self.applied.clone();
        let job: ReplicaJob = Box::new(move |engine| {
            let mut hasher = Xxh3::new();
            let (mut row_count, mut damaged_range_count) = (0, 0);
            hasher.update(&applied.machine_state);
            for (index, (start, end)) in spans.iter().enumerate() {
                let result = reader.scan_fully(start, end, &mut |key, value| {
                    for bytes in [key, value] {
                        hasher.update(&(bytes.len() as u64).to_le_bytes());
                        hasher.update(bytes);
                    }
                    row_count += 1;
                    ScanStep::Continue
                });
                if let Err(StorageError::DamagedRows(_)) = result {
                    // The range may be repaired already.
                    damaged_range_count = count_damaged_ranges(engine, &spans[index..])?.max(1);
                    break;
                }
                result?;
            }
            let digest = ReplicaDigest {
                log_index: applied.entry.index,
                row_count,
                digest: hasher.digest(),
                damaged_range_count,
            };
            Ok(JobOutput(JobResult::Verified(digest)))
        });
        context.jobs.push((self.get_shard_id(), self.header.replica_id, job));
    }

    pub(super) fn record_digest(&mut self, digest: ReplicaDigest) {
        if self.verification.is_none_or(|previous| previous.log_index < digest.log_index) {
            self.verification = Some(digest);
        }
    }
}
