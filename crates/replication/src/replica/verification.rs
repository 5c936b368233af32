//! Digests of a replica's rows, for comparison with the other replicas at the same log index.

use std::sync::Arc;

use xxhash_rust::xxh3::Xxh3;
use zonemeta_protocol::ReplicaDigest;
use zonemeta_storage::{
    Engine, KeySpan, RowReader, ScanStep, StorageError, StorageResult, intersect_spans, subtract_spans,
};

use super::{JobOutput, JobResult, Replica};
use crate::command::Command;
use crate::{ReplicaContext, ReplicaId, ReplicaJob, row_keys};

/// A job for a whole shard would hold its thread for many seconds, and a few of them would stop checkpoints.
const CHUNKS_PER_JOB: usize = 16;

pub(super) struct DigestScan {
    reader: Arc<dyn RowReader>,
    unread_spans: Vec<KeySpan>,
    hasher: Xxh3,
    log_index: u64,
    row_count: u64,
    damaged_range_count: u64,
    /// The sender and the `scrub_id` of the request that the scan answers, or `None` for [`Command::Verify`].
    scrub: Option<(ReplicaId, u64)>,
}

impl DigestScan {
    fn hash_rows(&mut self, engine: &dyn Engine, max_bytes: usize) -> StorageResult<()> {
        let (mut size_bytes, mut next_key) = (0, None);
        while let Some((start, end)) = self.unread_spans.first() {
            let result = self.reader.scan_fully(start, end, &mut |key, value| {
                if size_bytes >= max_bytes {
                    next_key = Some(key.to_vec());
                    return ScanStep::Stop;
                }
                for bytes in [key, value] {
                    self.hasher.update(&(bytes.len() as u64).to_le_bytes());
                    self.hasher.update(bytes);
                    size_bytes += bytes.len();
                }
                self.row_count += 1;
                ScanStep::Continue
            });
            // The scan may have read only caches.
            let result = result.and_then(|_| engine.scrub_span(start, next_key.as_ref().unwrap_or(end)));
            if let Err(StorageError::DamagedRows(_)) = result {
                // The range may be repaired already.
                self.damaged_range_count =
                    count_damaged_ranges(engine, &std::mem::take(&mut self.unread_spans))?.max(1);
                break;
            }
            result?;
            if let Some(key) = next_key {
                self.unread_spans[0].0 = key;
                // The remaining jobs can outlast many flushes.
                if let Some(reader) = self.reader.detach_spans(&self.unread_spans)? {
                    self.reader = reader;
                }
                break;
            }
            self.unread_spans.remove(0);
        }
        Ok(())
    }
}

/// Reads all of `spans`, so that the engine knows each damaged block in them.
fn count_damaged_ranges(engine: &dyn Engine, spans: &[KeySpan]) -> StorageResult<u64> {
    let mut damaged_spans = Vec::new();
    for (start, end) in spans {
        match engine.scrub_span(start, end) {
            Ok(()) | Err(StorageError::DamagedRows(_)) => {}
            Err(error) => return Err(error),
        }
        damaged_spans = subtract_spans([damaged_spans, engine.list_damaged_spans()].concat(), Vec::new());
    }
    let is_in_spans = |damaged: &&KeySpan| spans.iter().any(|span| intersect_spans(span, damaged).is_some());
    Ok(damaged_spans.iter().filter(is_in_spans).count() as u64)
}

impl Replica {
    /// Requires a serving term. Returns the index at which every replica computes its digest.
    pub fn propose_verification(&mut self) -> u64 {
        self.propose_command(&Command::Verify)
    }

    /// The engine holds exactly the applied entries. Nobody waits for the digest of an entry that a start replays.
    pub(super) fn start_digest(&mut self, context: &mut ReplicaContext) {
        if (self.applied.entry.term, self.applied.entry.index) <= self.replayed_log_end {
            return;
        }
        self.verification.take_if(|digest| *digest == ReplicaDigest::NOT_STARTED);
        self.start_scan(context, None);
    }

    pub(super) fn start_scan(&mut self, context: &mut ReplicaContext, scrub: Option<(ReplicaId, u64)>) {
        let mut scan = Box::new(DigestScan {
            reader: context.engine.clone().create_snapshot(),
            unread_spans: row_keys::list_spans(&self.header.descriptor),
            hasher: Xxh3::new(),
            log_index: self.applied.entry.index,
            row_count: 0,
            damaged_range_count: 0,
            scrub,
        });
        scan.hasher.update(&self.applied.machine_state);
        self.continue_digest(context, scan);
    }

    pub(super) fn continue_digest(&mut self, context: &mut ReplicaContext, mut scan: Box<DigestScan>) {
        if !scan.unread_spans.is_empty() {
            let max_bytes = CHUNKS_PER_JOB * context.settings.snapshot_chunk_bytes;
            let job: ReplicaJob = Box::new(move |engine| {
                scan.hash_rows(engine, max_bytes).map(|()| JobOutput(JobResult::RowsHashed(scan)))
            });
            return context.jobs.push((self.get_shard_id(), self.header.replica_id, job));
        }
        let DigestScan { log_index, row_count, damaged_range_count, hasher, scrub, .. } = *scan;
        if let Some((peer, scrub_id)) = scrub {
            self.finish_scrub(context, peer, scrub_id, damaged_range_count == 0);
        } else if self.verification.is_none_or(|previous| {
            // A scan from before a snapshot must not hide that the replica has skipped later verifications.
            previous.log_index < log_index && previous != ReplicaDigest::NOT_STARTED
        }) {
            self.verification =
                Some(ReplicaDigest { log_index, row_count, digest: hasher.digest(), damaged_range_count });
        }
    }
}
