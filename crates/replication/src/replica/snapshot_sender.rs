//! Streams the rows that a follower lacks, when the retained entries cannot serve it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use zonemeta_protocol::MonotonicTime;
use zonemeta_storage::{ExportSpan, RowExport, TableChunk};

use super::leadership::Follower;
use super::{JobOutput, JobResult, Replica};
use crate::log_record::EntryId;
use crate::message::Body;
use crate::repair::RepairMessage;
use crate::snapshot::{RangeBase, SnapshotAcceptance, SnapshotChunk, SnapshotOffer, WINDOW_CHUNK_COUNT};
use crate::stream::StreamKind;
use crate::{ReplicaContext, ReplicaId, ReplicaJob, ShardMessage, row_keys};

/// Per job.
const READ_CHUNK_COUNT: usize = 4;
/// However slow the link is.
const MIN_CHUNK_BYTES: usize = 16 << 10;
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(500);
/// Apart from round trips. A snapshot whose offers go unanswered for this long releases its permit.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const REFUSAL_BACKOFF: Duration = Duration::from_millis(200);

pub(super) struct ChunksRead {
    snapshot_id: u64,
    chunks: Vec<TableChunk>,
    /// The export and its remaining bytes, unless it has ended.
    remainder: Option<(Box<dyn RowExport>, u64)>,
}

pub(super) struct SnapshotSender {
    to: ReplicaId,
    offer: SnapshotOffer,
    /// Present once the offer is accepted.
    session_id: Option<u64>,
    /// Absent while a job reads it, and after its end.
    export: Option<Box<dyn RowExport>>,
    unacknowledged_chunks: VecDeque<SnapshotChunk>,
    /// An upper estimate of the chunks that are not read yet. Absent before the first read.
    pub remaining_bytes: Option<u64>,
    offer_at: MonotonicTime,
    /// The offers since the receiver's last answer. None is repeated while the pacer delays a message.
    unanswered_offer_count: u32,
    /// Released when the last chunk is acknowledged.
    permit: Option<Arc<()>>,
}

impl SnapshotSender {
    pub fn get_log_index(&self) -> u64 {
        self.offer.applied.entry.index
    }

    /// Whether the follower has acknowledged the last chunk.
    pub fn is_acknowledged(&self) -> bool {
        self.permit.is_none()
    }

    fn has_timed_out(&self, round_trip: Duration) -> bool {
        self.permit.is_some()
            && RETRANSMISSION_TIMEOUT * self.unanswered_offer_count > ANSWER_TIMEOUT + 2 * round_trip
    }

    fn queue_message(&self, context: &mut ReplicaContext, body: Body) {
        let (shard_id, from) = (self.offer.header.descriptor.id, self.offer.header.replica_id);
        let message = ShardMessage { shard_id, from, to: self.to, body };
        let size_bytes = self.offer.compute_paced_bytes(message.estimate_size_bytes());
        context.repair.data.push_message(RepairMessage { message, size_bytes });
    }

    fn send_chunk(&self, context: &mut ReplicaContext, chunk: &SnapshotChunk) {
        self.queue_message(context, Body::SnapshotChunk(Box::new(chunk.clone())));
    }

    fn send_offer_if_due(&mut self, context: &mut ReplicaContext) {
        let (now, shard_id) = (context.now.monotonic, self.offer.header.descriptor.id);
        let is_reading =
            self.session_id.is_some() && self.permit.is_some() && self.unacknowledged_chunks.is_empty();
        // No message can be lost while a job reads, and none is missed while later ones wait for the link.
        if is_reading || context.is_stream_blocked(shard_id, self.to, StreamKind::Snapshot) {
            self.offer_at = now + RETRANSMISSION_TIMEOUT;
        } else if self.offer_at <= now && !context.repair.data.has_message(shard_id, self.to) {
            self.offer_at = now + RETRANSMISSION_TIMEOUT;
            self.unanswered_offer_count += 1;
            self.queue_message(context, Body::SnapshotOffer(Box::new(self.offer.clone())));
        }
    }

    /// `spans` are those to select before the first read.
    fn fill_window(&mut self, context: &mut ReplicaContext, spans: Option<Vec<ExportSpan>>) {
        let has_room = self.unacknowledged_chunks.len() + READ_CHUNK_COUNT <= WINDOW_CHUNK_COUNT;
        let Some(mut export) = self.export.take_if(|_| has_room) else { return };
        // A control message can wait for a whole chunk.
        let window_bytes = context.send_windows.get(&self.to.get_node_id());
        let max_bytes = window_bytes.map_or(usize::MAX, |window_bytes| MIN_CHUNK_BYTES.max(window_bytes / 2));
        let (snapshot_id, chunk_bytes) =
            (self.offer.snapshot_id, context.settings.snapshot_chunk_bytes.min(max_bytes));
        let started_at = Arc::new(context.now.monotonic);
        context.snapshot_read_times.push(started_at.clone());
        let job: ReplicaJob = Box::new(move |_| {
            let _started_at = started_at;
            spans.map_or(Ok(()), |spans| export.select_spans(spans))?;
            let chunks = export.read_chunks(chunk_bytes, READ_CHUNK_COUNT)?;
            let remainder = export.estimate_remaining_bytes().map(|size_bytes| (export, size_bytes));
            Ok(JobOutput(JobResult::ChunksRead(ChunksRead { snapshot_id, chunks, remainder })))
        });
        context.jobs.push((self.offer.header.descriptor.id, self.offer.header.replica_id, job));
    }
}

impl Replica {
    fn iter_snapshot_senders(&self) -> impl Iterator<Item = &SnapshotSender> {
        self.iter_followers().filter_map(|follower| follower.progress.find_sender())
    }

    pub(crate) fn is_sending_snapshot(&self, snapshot_id: u64) -> bool {
        self.iter_snapshot_senders().any(|sender| sender.offer.snapshot_id == snapshot_id)
    }

    fn find_snapshot_follower(&mut self, snapshot_id: u64) -> Option<&mut Follower> {
        self.leadership.as_mut()?.followers.iter_mut().find(|follower| {
            follower.progress.find_sender().is_some_and(|sender| sender.offer.snapshot_id == snapshot_id)
        })
    }

    fn find_snapshot_sender(&mut self, snapshot_id: u64) -> Option<&mut SnapshotSender> {
        self.find_snapshot_follower(snapshot_id)?.progress.find_sender_mut()
    }

    pub(super) fn collect_snapshot_requests(&mut self, context: &mut ReplicaContext) {
        for id in self.raft.take_snapshot_requests() {
            if let Some(follower) = self.find_follower_mut(id) {
                follower.progress.set_tail_acceptance(false);
            }
            self.handle_snapshot_request(context, id);
        }
    }

    pub(super) fn handle_snapshot_request(&mut self, context: &mut ReplicaContext, id: ReplicaId) {
        let Some(follower) = self.leadership.as_mut().and_then(|leadership| leadership.find_follower_mut(id))
        else {
            return;
        };
        let is_live = Self::find_live_member(context, &follower.member).is_some();
        let is_queued = follower.progress.queue_snapshot(is_live, context.now.monotonic);
        if !(is_queued && self.request_snapshot_permit(context, id)) {
            return;
        }
        let follower = self.find_follower(id).expect("the follower was just found");
        let (shard_id, log_index) = (self.header.descriptor.id, self.applied.entry.index);
        tracing::debug!(shard_id = shard_id.0, to = id.get_node_id().0, log_index, "sending a snapshot");
        let round_count = follower.progress.get_snapshot_round_count();
        let has_tail = follower.progress.has_accepted_tail();
        let offer = self.build_snapshot_offer(id, context.rng.random(), round_count);
        let mut sender = SnapshotSender {
            to: id,
            offer,
            session_id: None,
            remaining_bytes: None,
            export: Some(context.engine.create_export()),
            unacknowledged_chunks: VecDeque::new(),
            offer_at: context.now.monotonic,
            unanswered_offer_count: 0,
            permit: Some(context.snapshot_permit.clone()),
        };
        sender.send_offer_if_due(context);
        self.find_follower_mut(id).expect("the follower was just found").progress.start_snapshot(sender);
        self.mark_applied_entry(context);
        if !has_tail {
            self.raft.start_snapshot(id, log_index);
        }
    }

    pub(super) fn build_snapshot_offer(
        &self,
        to: ReplicaId,
        snapshot_id: u64,
        round_count: u32,
    ) -> SnapshotOffer {
        let shard_id = self.get_shard_id();
        SnapshotOffer {
            snapshot_id,
            term: self.raft.get_term(),
            log_base: self.raft.get_log_base(),
            header: self.header.clone(),
            applied: self.applied.clone(),
            history_base: self.history.find_first_entry(shard_id),
            children: self.history.splits.iter().map(|(_, child)| child.clone()).collect(),
            round_count,
            sent_count: 0,
            // A node does not report damage once it has learned that no voter can repair it. A voter on the node of
            // `to` is that replica, or the one of a lost disk that it replaces.
            are_others_complete: !self.has_damaged_rows()
                && self.header.membership.iter_voters().all(|voter| {
                    voter.id.get_node_id() == to.get_node_id()
                        || voter.id == self.header.replica_id
                        || self.is_known_complete(voter.id)
                }),
        }
    }

    /// Divides the shard's rows at the ends of `bases`.
    fn list_export_spans(&self, offer: &SnapshotOffer, bases: &[RangeBase]) -> Vec<ExportSpan> {
        let mut spans = Vec::new();
        for (mut start, span_end) in row_keys::list_spans(&offer.header.descriptor) {
            while start < span_end {
                let base = bases.iter().find(|base| start < base.end_key);
                let end = base.map_or(&span_end, |base| (&base.end_key).min(&span_end)).clone();
                let first_sequence = base.and_then(|base| self.history.find_sequence(base.state?));
                spans.push(ExportSpan {
                    start: std::mem::replace(&mut start, end.clone()),
                    end,
                    first_sequence,
                });
            }
        }
        spans
    }

    pub(super) fn handle_snapshot_acceptance(
        &mut self,
        context: &mut ReplicaContext,
        acceptance: SnapshotAcceptance,
    ) {
        let SnapshotAcceptance { snapshot_id, session_id, bases, missing_numbers } = acceptance;
        self.find_snapshot_sender(snapshot_id)
            .into_iter()
            .for_each(|sender| sender.unanswered_offer_count = 0);
        let Some(sender) =
            self.iter_snapshot_senders().find(|sender| sender.offer.snapshot_id == snapshot_id)
        else {
            return;
        };
        match sender.session_id {
            None => {
                let spans = self.list_export_spans(&sender.offer, &bases);
                let sender = self.find_snapshot_sender(snapshot_id).expect("the sender was just found");
                sender.session_id = Some(session_id);
                sender.fill_window(context, Some(spans));
            }
            Some(id) if id == session_id => {
                let chunks = sender.unacknowledged_chunks.iter();
                let missing_chunks = chunks.filter(|chunk| missing_numbers.contains(&chunk.number));
                missing_chunks.for_each(|chunk| sender.send_chunk(context, chunk));
            }
            Some(_) => self.end_snapshot(snapshot_id),
        }
    }

    pub(super) fn handle_snapshot_acknowledgement(
        &mut self,
        context: &mut ReplicaContext,
        snapshot_id: u64,
        staged_count: u64,
    ) {
        let Some(sender) = self.find_snapshot_sender(snapshot_id) else { return };
        sender.unanswered_offer_count = 0;
        while let Some(chunk) = sender.unacknowledged_chunks.pop_front_if(|chunk| chunk.number < staged_count)
        {
            sender.offer_at = context.now.monotonic + RETRANSMISSION_TIMEOUT;
            sender.permit.take_if(|_| chunk.remaining_bytes.is_none());
        }
        if sender.session_id.is_some() {
            sender.fill_window(context, None);
        }
    }

    pub(super) fn handle_chunks_read(&mut self, context: &mut ReplicaContext, read: ChunksRead) {
        let ChunksRead { snapshot_id, chunks, remainder } = read;
        let Some(sender) = self.find_snapshot_sender(snapshot_id) else { return };
        let session_id = sender.session_id.expect("reads start after the acceptance");
        let remaining_bytes;
        (sender.export, remaining_bytes) = remainder.unzip();
        let end_number = sender.offer.sent_count + chunks.len() as u64;
        for (table, number) in chunks.into_iter().zip(sender.offer.sent_count..) {
            let remaining_bytes = remaining_bytes.or((number + 1 < end_number).then_some(0));
            let chunk = SnapshotChunk { snapshot_id, session_id, number, table, remaining_bytes };
            sender.send_chunk(context, &chunk);
            sender.unacknowledged_chunks.push_back(chunk);
        }
        (sender.offer.sent_count, sender.remaining_bytes) = (end_number, remaining_bytes.or(Some(0)));
        sender.fill_window(context, None);
    }

    /// Whatever ended the snapshot, the leader next probes at its index. A follower that did not install it
    /// rejects the probe, which leads to the log or to another snapshot.
    pub(super) fn end_snapshot(&mut self, snapshot_id: u64) {
        let Some(follower) = self.find_snapshot_follower(snapshot_id) else { return };
        follower.progress.finish_snapshot();
        let id = follower.member.id;
        self.raft.finish_snapshot(id);
        self.raft.send_heartbeats();
    }

    /// The follower may wait for the snapshot of another shard, so this one gives up its permit for a while.
    pub(super) fn handle_snapshot_refusal(
        &mut self,
        context: &ReplicaContext,
        snapshot_id: u64,
        committed_entries: &[EntryId],
    ) {
        let Some(follower) = self.find_snapshot_follower(snapshot_id) else { return };
        follower.progress.delay_next_offer(context.now.monotonic + REFUSAL_BACKOFF);
        // A new leader that needs this follower for a quorum has no other way to learn of these commits.
        committed_entries.iter().for_each(|&entry| _ = self.commit_held_entry(entry));
        self.end_snapshot(snapshot_id);
    }

    /// Returns whether a snapshot is in transit or waits to start.
    pub(super) fn tick_snapshots(&mut self, context: &mut ReplicaContext) -> bool {
        let Some(leadership) = &mut self.leadership else { return false };
        let (mut waiting_ids, mut failed_snapshot_ids) = (Vec::new(), Vec::new());
        for follower in &mut leadership.followers {
            let peer = Self::find_live_member(context, &follower.member);
            let needs_snapshot = follower.progress.needs_snapshot();
            match follower.progress.find_sender_mut() {
                Some(sender) if peer.is_some_and(|peer| sender.has_timed_out(peer.round_trip)) => {
                    follower.progress.abort_snapshot();
                    follower.progress.delay_next_offer(context.now.monotonic + ANSWER_TIMEOUT);
                    self.raft.abort_snapshot(follower.member.id);
                }
                Some(sender) if peer.is_some() => sender.send_offer_if_due(context),
                Some(sender) => failed_snapshot_ids.push(sender.offer.snapshot_id),
                None if needs_snapshot => waiting_ids.push(follower.member.id),
                None => {}
            }
        }
        failed_snapshot_ids.into_iter().for_each(|snapshot_id| self.end_snapshot(snapshot_id));
        waiting_ids.iter().for_each(|&id| self.handle_snapshot_request(context, id));
        self.report_snapshot_priority(context);
        !waiting_ids.is_empty() || self.iter_snapshot_senders().next().is_some()
    }
}
