//! Puts the chunks of one accepted snapshot in order, and stages them in the engine with one job at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::{MonotonicTime, Position, codec};
use zonemeta_storage::{Engine, RowStaging, StorageResult};

use super::{JobOutput, JobResult};
use crate::change_history::RowState;
use crate::message::Body;
use crate::repair::RepairMessage;
use crate::snapshot::{RangeBase, SnapshotAcceptance, SnapshotChunk, SnapshotOffer, WINDOW_CHUNK_COUNT};
use crate::{ReplicaContext, ReplicaId, ReplicaJob, ShardMessage};

/// An interruption loses the chunks since the latest commit. Each commit costs a table and three syncs.
const COMMITS_PER_SNAPSHOT: u64 = 8;
/// The longest interval between commits, as a multiple of the shortest.
const MAX_COMMIT_FACTOR: u64 = 4;
/// A slow snapshot also commits this often, as long as each commit doubles its durable size. Tables that grow so
/// are few, and the engine does not merge them again.
const EARLY_COMMIT_INTERVAL: Duration = Duration::from_millis(250);
/// The first early commit is at least this fraction of the shortest regular interval.
const EARLY_COMMIT_DIVISOR: u64 = 16;

/// Stored with the staged chunks.
#[derive(Serialize, Deserialize)]
pub(super) struct StagingProgress {
    pub replica_id: ReplicaId,
    /// The end of the shard's range.
    pub range_end: Position,
    /// The keys after these have no staged chunk.
    pub bases: Vec<RangeBase>,
}

zonemeta_protocol::declare_stored_types!("staging", [StagingProgress]);

pub(super) struct SnapshotReceiver {
    pub offer: SnapshotOffer,
    pub session_id: u64,
    /// Absent while a job uses it.
    pub staging: Option<Box<dyn RowStaging>>,
    /// Whether the remaining chunks are only counted. `staging` then stays absent, so nothing is installed.
    pub is_measuring: bool,
    /// Whether no chunk so far builds on earlier rows. `None` before the first.
    pub is_full_copy: Option<bool>,
    /// From [`RowStaging::find_last_spare_bytes`].
    pub last_spare_bytes: Option<u64>,
    /// The estimate of the remaining chunks when the disk was first nearly full.
    pub excess_bytes: Option<u64>,
    replica_id: ReplicaId,
    staged_bases: Vec<RangeBase>,
    row_state: Option<RowState>,
    /// Received, and not passed to a job yet.
    pending_chunks: BTreeMap<u64, SnapshotChunk>,
    /// The chunks below this number were passed to a job.
    next_number: u64,
    staged_count: u64,
    /// The size of the chunks that were passed to jobs, of those that are staged, and of those that are committed.
    pub received_bytes: u64,
    staged_bytes: u64,
    committed_bytes: u64,
    /// Absent before the first chunk.
    early_commit_at: Option<MonotonicTime>,
    /// `None` once the last chunk was passed to a job.
    pub remaining_bytes: Option<u64>,
}

impl SnapshotReceiver {
    pub fn new(
        offer: SnapshotOffer,
        session_id: u64,
        staging: Box<dyn RowStaging>,
        progress: StagingProgress,
        row_state: Option<RowState>,
    ) -> SnapshotReceiver {
        SnapshotReceiver {
            offer,
            session_id,
            staging: Some(staging),
            is_measuring: false,
            is_full_copy: None,
            last_spare_bytes: None,
            excess_bytes: None,
            replica_id: progress.replica_id,
            staged_bases: progress.bases,
            row_state,
            pending_chunks: BTreeMap::new(),
            next_number: 0,
            staged_count: 0,
            received_bytes: 0,
            staged_bytes: 0,
            committed_bytes: 0,
            early_commit_at: None,
            remaining_bytes: Some(0),
        }
    }

    pub fn build_message(&self, body: Body) -> ShardMessage {
        let (shard_id, to) = (self.offer.header.descriptor.id, self.offer.header.replica_id);
        ShardMessage { shard_id, from: self.replica_id, to, body }
    }

    /// Answers the offer, or a repetition of it that followed `sent_count` chunks.
    pub fn send_acceptance(&self, context: &mut ReplicaContext, sent_count: u64) {
        let last_base = RangeBase { end_key: vec![u8::MAX], state: self.row_state };
        let sent_numbers = (self.next_number..sent_count).take(WINDOW_CHUNK_COUNT);
        let message = self.build_message(Body::SnapshotAcceptance(Box::new(SnapshotAcceptance {
            snapshot_id: self.offer.snapshot_id,
            session_id: self.session_id,
            bases: self.staged_bases.iter().cloned().chain([last_base]).collect(),
            missing_numbers: sent_numbers
                .filter(|number| !self.pending_chunks.contains_key(number))
                .collect(),
        })));
        if self.staged_count > 0 && !context.repair.acknowledgements.has_message(message.shard_id, message.to)
        {
            self.queue_acknowledgement(context, 0);
        }
        context.send_message(message);
    }

    pub fn send_refusal(&self, context: &mut ReplicaContext) {
        let body =
            Body::SnapshotRefusal { snapshot_id: self.offer.snapshot_id, committed_entries: Vec::new() };
        context.send_message(self.build_message(body));
    }

    fn queue_acknowledgement(&self, context: &mut ReplicaContext, size_bytes: usize) {
        let (snapshot_id, staged_count) = (self.offer.snapshot_id, self.staged_count);
        let message = self.build_message(Body::SnapshotAcknowledgement { snapshot_id, staged_count });
        let size_bytes = self.offer.compute_paced_bytes(size_bytes);
        context.repair.acknowledgements.push_message(RepairMessage { message, size_bytes });
    }

    pub fn handle_chunk(&mut self, context: &mut ReplicaContext, chunk: SnapshotChunk) {
        if (self.next_number..self.staged_count + WINDOW_CHUNK_COUNT as u64).contains(&chunk.number) {
            self.pending_chunks.insert(chunk.number, chunk);
            self.start_job(context);
        }
    }

    pub fn start_measurement(&mut self) {
        (self.is_measuring, self.staging) = (true, None);
    }

    /// Returns the size of the chunks since `last_spare_bytes` was measured.
    pub fn get_unstaged_bytes(&self) -> u64 {
        self.received_bytes - self.staged_bytes
    }

    pub fn count_chunks(&mut self, context: &mut ReplicaContext) {
        let size_bytes = self.take_chunks().iter().map(|chunk| chunk.table.blocks.len()).sum();
        self.staged_count = self.next_number;
        self.queue_acknowledgement(context, size_bytes);
    }

    pub fn handle_chunks_staged(&mut self, context: &mut ReplicaContext, staging: Box<dyn RowStaging>) {
        let size_bytes = self.received_bytes - std::mem::replace(&mut self.staged_bytes, self.received_bytes);
        self.last_spare_bytes = staging.find_last_spare_bytes();
        self.excess_bytes = self.excess_bytes.or(self.last_spare_bytes.and(self.remaining_bytes));
        (self.staging, self.staged_count) = (Some(staging), self.next_number);
        self.queue_acknowledgement(context, size_bytes as usize);
        self.start_job(context);
    }

    /// Removes the pending chunks that continue the sequence.
    fn take_chunks(&mut self) -> Vec<SnapshotChunk> {
        let mut chunks = Vec::new();
        while let Some(chunk) = self.pending_chunks.remove(&self.next_number) {
            self.next_number += 1;
            self.received_bytes += chunk.table.blocks.len() as u64;
            self.remaining_bytes = chunk.remaining_bytes;
            self.is_full_copy = Some(self.is_full_copy != Some(false) && chunk.table.is_replacement);
            chunks.push(chunk);
        }
        chunks
    }

    fn start_job(&mut self, context: &mut ReplicaContext) {
        let has_chunk = self.pending_chunks.contains_key(&self.next_number);
        let Some(staging) = self.staging.take_if(|_| has_chunk) else { return };
        let chunks = self.take_chunks();
        let next_commit_at = Some(context.now.monotonic + EARLY_COMMIT_INTERVAL);
        self.early_commit_at = self.early_commit_at.or(next_commit_at);
        let progress = self.is_commit_due(context).then(|| {
            (self.committed_bytes, self.early_commit_at) = (self.received_bytes, next_commit_at);
            self.build_progress(&chunks[chunks.len() - 1].table.end)
        });
        let session_id = self.session_id;
        let job: ReplicaJob = Box::new(move |engine| {
            let staging = stage_chunks(engine, staging, &chunks, progress)?;
            Ok(JobOutput(JobResult::ChunksStaged { session_id, staging }))
        });
        context.jobs.push((self.offer.header.descriptor.id, self.replica_id, job));
    }

    fn is_commit_due(&self, context: &ReplicaContext) -> bool {
        let min_bytes = context.settings.snapshot_commit_bytes;
        self.remaining_bytes.is_some_and(|remaining_bytes| {
            let mut interval_bytes = (self.received_bytes.saturating_add(remaining_bytes)
                / COMMITS_PER_SNAPSHOT)
                .clamp(min_bytes, MAX_COMMIT_FACTOR * min_bytes);
            if self.early_commit_at <= Some(context.now.monotonic) {
                interval_bytes = self.committed_bytes.clamp(min_bytes / EARLY_COMMIT_DIVISOR, interval_bytes);
            }
            self.received_bytes - self.committed_bytes >= interval_bytes
        })
    }

    /// Returns the progress once the keys below `end_key` are in the offered state.
    fn build_progress(&self, end_key: &[u8]) -> StagingProgress {
        let descriptor = &self.offer.header.descriptor;
        let state = Some(RowState { shard_id: descriptor.id, entry: self.offer.applied.entry });
        let later_bases = self.staged_bases.iter().filter(|base| &base.end_key[..] > end_key).cloned();
        StagingProgress {
            replica_id: self.replica_id,
            range_end: descriptor.range.end.clone(),
            bases: [RangeBase { end_key: end_key.to_vec(), state }].into_iter().chain(later_bases).collect(),
        }
    }
}

/// Returns `None` if the engine rejects a chunk.
fn stage_chunks(
    engine: &dyn Engine,
    mut staging: Box<dyn RowStaging>,
    chunks: &[SnapshotChunk],
    progress: Option<StagingProgress>,
) -> StorageResult<Option<Box<dyn RowStaging>>> {
    for chunk in chunks {
        if !staging.add_chunk(&chunk.table)? {
            tracing::warn!(
                chunk.snapshot_id,
                chunk.number,
                "a snapshot chunk is malformed, or the disk has no room for it"
            );
            return Ok(None);
        }
    }
    progress
        .map_or(Ok(()), |progress| staging.commit_chunks(engine, codec::encode_stored(&progress).into()))?;
    Ok(Some(staging))
}
