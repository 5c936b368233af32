//! Streams a shard's rows to a follower that the log cannot serve. One part is in flight at a time.

use std::sync::Arc;
use std::time::Duration;

use raft::SnapshotStatus;
use rand::RngExt;
use zonemeta_protocol::MonotonicTime;
use zonemeta_storage::{RowReader, ScanStep, StorageResult, WriteBatch, WriteBatchBuilder};

use super::leadership::Follower;
use super::{JobOutput, JobResult, Replica};
use crate::log_record::EntryId;
use crate::message::{Body, SnapshotOffer};
use crate::repair::RepairMessage;
use crate::{Environment, ReplicaId, ReplicaJob, ShardMessage, row_keys};

/// Per worker. Each snapshot pins engine files and log entries until it ends.
const MAX_CONCURRENT_SNAPSHOT_COUNT: usize = 4;
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(500);
const REFUSAL_BACKOFF: Duration = Duration::from_millis(200);

/// The start and end keys of the rows that remain to be read, in reverse order.
type Spans = Vec<(Vec<u8>, Vec<u8>)>;

pub(super) struct Chunk {
    batch: WriteBatch,
    remaining_spans: Spans,
}

enum Phase {
    /// A job is reading the next chunk.
    Reading,
    /// The message is queued at `send_at`, and again until it is acknowledged.
    Sending { message: ShardMessage, send_at: MonotonicTime, remaining_spans: Spans },
}

pub(super) struct SnapshotSender {
    snapshot_id: u64,
    log_index: u64,
    reader: Arc<dyn RowReader>,
    part_number: u64,
    phase: Phase,
    _permit: Arc<()>,
}

impl SnapshotSender {
    fn send_part(&mut self, environment: &mut Environment) {
        let now = environment.now.monotonic;
        if let Phase::Sending { message, send_at, .. } = &mut self.phase
            && *send_at <= now
        {
            *send_at = now + RETRANSMISSION_TIMEOUT;
            let queue = &mut environment.repair.data;
            if !queue.has_message(message.shard_id, message.to) {
                let size_bytes = message.estimate_size_bytes();
                queue.push_message(RepairMessage { message: message.clone(), size_bytes, uses_disk: true });
            }
        }
    }
}

fn read_chunk(reader: &dyn RowReader, mut spans: Spans, chunk_bytes: usize) -> StorageResult<Chunk> {
    let mut builder = WriteBatchBuilder::default();
    while let Some((start, end)) = spans.pop() {
        let mut next_key = None;
        reader.scan_fully(&start, &end, &mut |key, value| {
            if builder.get_size_bytes() >= chunk_bytes {
                next_key = Some(key.to_vec());
                return ScanStep::Stop;
            }
            builder.put_row(key, value);
            ScanStep::Continue
        })?;
        if let Some(next_key) = next_key {
            spans.push((next_key, end));
            break;
        }
    }
    Ok(Chunk { batch: builder.take_batch(), remaining_spans: spans })
}

impl Replica {
    pub(super) fn iter_snapshot_indexes(&self) -> impl Iterator<Item = u64> {
        let followers = self.leadership.iter().flat_map(|leadership| &leadership.followers);
        followers.filter_map(|follower| follower.snapshot_sender.as_ref().map(|sender| sender.log_index))
    }

    fn find_snapshot_follower(&mut self, snapshot_id: u64) -> Option<&mut Follower> {
        self.leadership.as_mut()?.followers.iter_mut().find(|follower| {
            follower.snapshot_sender.as_ref().is_some_and(|sender| sender.snapshot_id == snapshot_id)
        })
    }

    pub(super) fn collect_snapshot_requests(&mut self, environment: &mut Environment) {
        for id in self.node.store().snapshot_requests.take() {
            self.handle_snapshot_request(environment, id);
        }
    }

    pub(super) fn handle_snapshot_request(&mut self, environment: &mut Environment, id: ReplicaId) {
        let Some(follower) = self.leadership.as_mut().and_then(|leadership| leadership.find_follower_mut(id))
        else {
            return;
        };
        follower.catch_up_index = None;
        follower.needs_snapshot = follower.snapshot_sender.is_none()
            && follower.next_offer_at <= environment.now.monotonic
            && Self::find_live_member(environment, &follower.member).is_some();
        let has_permit = Arc::strong_count(&environment.snapshot_permit) <= MAX_CONCURRENT_SNAPSHOT_COUNT;
        if !(follower.needs_snapshot && has_permit) {
            return;
        }
        let (shard_id, log_index) = (self.header.descriptor.id, self.applied.entry.index);
        tracing::debug!(shard_id = shard_id.0, to = id.get_node_id().0, log_index, "sending a snapshot");
        let snapshot_id = environment.rng.random();
        let body = Body::SnapshotOffer(Box::new(SnapshotOffer {
            snapshot_id,
            term: self.node.raft.term,
            log_base: self.node.store().get_base(),
            header: self.header.clone(),
            applied: self.applied.clone(),
        }));
        let phase = Phase::Sending {
            message: ShardMessage { shard_id, from: self.header.replica_id, to: id, body },
            send_at: environment.now.monotonic,
            remaining_spans: row_keys::list_spans(&self.header.descriptor).into_iter().rev().collect(),
        };
        let reader = environment.engine.clone().create_snapshot();
        let _permit = environment.snapshot_permit.clone();
        let sender = SnapshotSender { snapshot_id, log_index, reader, part_number: 0, phase, _permit };
        follower.needs_snapshot = false;
        follower.snapshot_sender.insert(sender).send_part(environment);
        let progress = self.node.raft.mut_prs().get_mut(id.0).expect("every member has a progress");
        progress.become_snapshot(log_index);
    }

    pub(super) fn handle_snapshot_acknowledgement(
        &mut self,
        environment: &mut Environment,
        snapshot_id: u64,
        part_number: u64,
    ) {
        let shard_id = self.get_shard_id();
        let sender =
            self.find_snapshot_follower(snapshot_id).and_then(|follower| follower.snapshot_sender.as_mut());
        let Some(sender) = sender.filter(|sender| sender.part_number == part_number) else { return };
        let Phase::Sending { remaining_spans, .. } = std::mem::replace(&mut sender.phase, Phase::Reading)
        else {
            return;
        };
        sender.part_number += 1;
        let (reader, chunk_bytes) = (sender.reader.clone(), environment.settings.snapshot_chunk_bytes);
        let job: ReplicaJob = Box::new(move |_| {
            let chunk = read_chunk(&*reader, remaining_spans, chunk_bytes)?;
            Ok(JobOutput(JobResult::ChunkRead { snapshot_id, chunk }))
        });
        environment.jobs.push((shard_id, self.header.replica_id, job));
    }

    pub(super) fn handle_chunk_read(
        &mut self,
        environment: &mut Environment,
        snapshot_id: u64,
        chunk: Chunk,
    ) {
        let (shard_id, from) = (self.get_shard_id(), self.header.replica_id);
        let Some(Follower { member, snapshot_sender: Some(sender), .. }) =
            self.find_snapshot_follower(snapshot_id)
        else {
            return;
        };
        let Chunk { batch, remaining_spans } = chunk;
        let is_last = remaining_spans.is_empty();
        let body = Body::SnapshotChunk { snapshot_id, part_number: sender.part_number, batch, is_last };
        let message = ShardMessage { shard_id, from, to: member.id, body };
        sender.phase = Phase::Sending { message, send_at: environment.now.monotonic, remaining_spans };
        sender.send_part(environment);
    }

    /// Whatever ended the snapshot, the leader next probes at its index. A follower that did not install it
    /// rejects the probe, which leads to the log or to another snapshot.
    pub(super) fn end_snapshot(&mut self, snapshot_id: u64) {
        let Some(follower) = self.find_snapshot_follower(snapshot_id) else { return };
        follower.catch_up_index = follower.snapshot_sender.take().map(|sender| sender.log_index);
        let id = follower.member.id;
        self.node.report_snapshot(id.0, SnapshotStatus::Finish);
        self.node.ping();
    }

    /// The follower may wait for the snapshot of another shard, so this one gives up its permit for a while.
    pub(super) fn handle_snapshot_refusal(
        &mut self,
        environment: &Environment,
        snapshot_id: u64,
        split_entries: &[EntryId],
    ) {
        let Some(follower) = self.find_snapshot_follower(snapshot_id) else { return };
        follower.next_offer_at = environment.now.monotonic + REFUSAL_BACKOFF;
        // A new leader that needs this follower for a quorum has no other way to learn of these commits.
        self.commit_known_splits(split_entries);
        self.end_snapshot(snapshot_id);
    }

    /// Returns whether a snapshot is in transit or waits to start.
    pub(super) fn tick_snapshots(&mut self, environment: &mut Environment) -> bool {
        let Some(leadership) = &mut self.leadership else { return false };
        let (mut waiting_ids, mut failed_snapshot_ids) = (Vec::new(), Vec::new());
        for follower in &mut leadership.followers {
            let is_live = Self::find_live_member(environment, &follower.member).is_some();
            match &mut follower.snapshot_sender {
                Some(sender) if is_live => sender.send_part(environment),
                Some(sender) => failed_snapshot_ids.push(sender.snapshot_id),
                None if follower.needs_snapshot => waiting_ids.push(follower.member.id),
                None => {}
            }
        }
        failed_snapshot_ids.into_iter().for_each(|snapshot_id| self.end_snapshot(snapshot_id));
        waiting_ids.iter().for_each(|&id| self.handle_snapshot_request(environment, id));
        !waiting_ids.is_empty() || self.iter_snapshot_indexes().next().is_some()
    }
}
