//! Replaces the rows of a damaged key span by those of a peer.
//!
//! The replica's log, term and vote are intact, and applying an entry reads no row. It therefore keeps voting
//! and applying. It asks any other member for the span as of an entry at or after its own applied one, and
//! retains its log from there. Once it has applied that entry, the peer's rows and the changes of the later entries
//! are exactly its own rows.
//!
//! A leader may have the only complete copy. The other members then [reconstruct](super::tail_handoff) one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use zonemeta_protocol::{MonotonicTime, codec};
use zonemeta_storage::{
    KeySpan, RowChange, RowReader, ScanStep, StorageResult, WriteBatch, WriteBatchBuilder, intersect_spans,
    subtract_spans,
};

use super::{JobOutput, JobResult, Replica};
use crate::command::Command;
use crate::log_record::EntryId;
use crate::message::Body;
use crate::{ReplicaContext, ReplicaId, ReplicaJob, replica_rows, row_keys};

/// Doubles with each request that gets no answer.
const MIN_FETCH_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_BACKOFF_EXPONENT: u32 = 3;
/// A leader whose repair has taken this long transfers its shard. A few blocks are repaired sooner.
const MAX_DAMAGED_LEADER_TIME: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RowRequest {
    span: KeySpan,
    min_index: u64,
}

/// All rows of `span` as of `entry`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SpanRows {
    span: KeySpan,
    entry: EntryId,
    pub batch: WriteBatch,
}

struct Fetch {
    request: RowRequest,
    peer: ReplicaId,
    deadline: MonotonicTime,
    /// Waits until this replica has applied its entry.
    response: Option<SpanRows>,
}

#[derive(Default)]
pub(super) struct RowRepair {
    fetch: Option<Fetch>,
    /// Counts only rows that another voter may have.
    damaged_since: Option<MonotonicTime>,
    timeout_count: u32,
    /// The part of a chunk that the latest stored response did not use.
    unused_credit_bytes: usize,
    /// Advances after each failed request, so that every live member is asked.
    peer_index: usize,
    /// By damaged span, the members that have answered that they lack all of it.
    refusals: BTreeMap<KeySpan, BTreeSet<ReplicaId>>,
    /// The latest request of a peer. It waits until this replica has applied `min_index`, unless it has no rows.
    peer_request: Option<(ReplicaId, RowRequest)>,
}

impl RowRepair {
    /// Returns the index after which the log must be retained.
    pub fn find_retained_index(&self) -> Option<u64> {
        self.fetch.as_ref().map(|fetch| fetch.request.min_index)
    }
}

/// Reads a prefix of `span` with about `max_bytes` of rows.
fn read_span_rows(
    reader: &dyn RowReader,
    span: KeySpan,
    entry: EntryId,
    max_bytes: usize,
) -> StorageResult<SpanRows> {
    let (mut builder, mut end) = (WriteBatchBuilder::default(), None);
    reader.scan_fully(&span.0, &span.1, &mut |key, value| {
        if builder.get_size_bytes() >= max_bytes {
            end = Some(key.to_vec());
            return ScanStep::Stop;
        }
        builder.put_row(key, value);
        ScanStep::Continue
    })?;
    Ok(SpanRows { span: (span.0, end.unwrap_or(span.1)), entry, batch: builder.take_batch() })
}

fn copy_changes_within(
    batch: &WriteBatch,
    span: &KeySpan,
    builder: &mut WriteBatchBuilder,
) -> StorageResult<()> {
    let is_inside = |key: &[u8]| (&span.0[..]..&span.1[..]).contains(&key);
    for change in batch.iter_changes() {
        match change? {
            RowChange::Put { key, value } if is_inside(key) => builder.put_row(key, value),
            RowChange::Delete { key } if is_inside(key) => builder.delete_row(key),
            RowChange::DeleteRange { start, end } => {
                builder.delete_range(start.max(&span.0), end.min(&span.1))
            }
            RowChange::Put { .. } | RowChange::Delete { .. } => {}
        }
    }
    Ok(())
}

impl ReplicaContext {
    /// Repairs the parts of `damaged_spans` that belong to no replica or standby. Their only rows are tombstones of
    /// replicas and the list of old rows. Returns the number of parts.
    ///
    /// Damaged old rows stay, because they may be the last copy and a read error may be transient.
    pub fn erase_unclaimed_spans(&self, damaged_spans: Vec<KeySpan>) -> StorageResult<usize> {
        let (ranges, archives) = (self.claims.lock_ranges(), self.claims.lock_archives());
        let claimed_spans = ranges.iter().flat_map(|(&shard_id, range)| {
            let families = [row_keys::REPLICA_FAMILY, row_keys::SHARD_FAMILY, row_keys::TAIL_ARCHIVE_FAMILY];
            let own_spans = families.map(|family| row_keys::build_shard_span(family, shard_id));
            own_spans.into_iter().chain(row_keys::iter_position_spans(range))
        });
        let mut builder = WriteBatchBuilder::default();
        let old_rows = self.claims.lock_old_rows();
        let retained_spans = claimed_spans.chain(archives.values().cloned()).chain(old_rows.iter_spans());
        let parts = subtract_spans(damaged_spans, retained_spans.collect());
        for span in &parts {
            builder.delete_range(&span.0, &span.1);
            for (shard_id, replica_id) in self.tombstones.list_removed_ids() {
                if intersect_spans(span, &row_keys::build_shard_span(row_keys::REPLICA_FAMILY, shard_id))
                    .is_some()
                {
                    replica_rows::put_tombstone(shard_id, replica_id, &mut builder);
                }
            }
        }
        if !parts.is_empty() && !old_rows.is_empty() {
            old_rows.put_row(&mut builder);
        }
        self.engine.write(&[builder.take_batch()]).map(|()| parts.len())
    }
}

impl Replica {
    /// Takes the next step for this replica's parts of `damaged_spans`. Call at each tick while there is one, and
    /// once after that. Returns the number of parts. A request needs positive `credit_bytes`, and deducts a chunk.
    /// What its response does not use only cancels a deficit, so that it causes no burst.
    pub fn repair_rows(
        &mut self,
        context: &mut ReplicaContext,
        damaged_spans: &[KeySpan],
        credit_bytes: &mut i64,
    ) -> StorageResult<usize> {
        let unused_bytes = std::mem::take(&mut self.row_repair.unused_credit_bytes) as i64;
        *credit_bytes += unused_bytes.min(-*credit_bytes).max(0);
        let list_damaged_parts = |spans: &[KeySpan]| -> Vec<KeySpan> {
            let intersect =
                |span| damaged_spans.iter().filter_map(move |damaged| intersect_spans(damaged, span));
            spans.iter().filter(|_| self.data.is_complete()).flat_map(intersect).collect()
        };
        let own_span = row_keys::build_shard_span(row_keys::REPLICA_FAMILY, self.get_shard_id());
        let own_part_count = list_damaged_parts(std::slice::from_ref(&own_span)).len();
        if own_part_count > 0 {
            let mut builder = WriteBatchBuilder::default();
            builder.delete_range(&own_span.0, &own_span.1);
            self.put_own_rows(context, &mut builder);
            context.engine.write(&[builder.take_batch()])?;
        }
        let parts = list_damaged_parts(&row_keys::list_spans(&self.header.descriptor));
        if !parts.is_empty() {
            self.scan_only_copy(context);
        }
        self.row_repair.refusals.retain(|span, _| parts.contains(span));
        let damaged_since = self.row_repair.damaged_since.unwrap_or(context.now.monotonic);
        self.row_repair.damaged_since = (parts.len() > self.count_lost_spans()).then_some(damaged_since);
        // A random choice keeps a span that no peer has from blocking the others.
        match parts.choose(&mut context.rng) {
            Some(span) => self.fetch_rows(context, span, credit_bytes),
            None => (self.row_repair.fetch, self.row_repair.timeout_count) = (None, 0),
        }
        Ok(own_part_count + parts.len() + self.repair_archive(context, damaged_spans)?)
    }

    pub fn has_lasting_damage(&self, now: MonotonicTime) -> bool {
        self.row_repair.damaged_since.is_some_and(|since| now - since >= MAX_DAMAGED_LEADER_TIME)
    }

    pub(super) fn has_damaged_rows(&self) -> bool {
        self.row_repair.damaged_since.is_some() || self.count_lost_spans() > 0
    }

    /// Returns how many parts of [`Replica::repair_rows`] every other voter lacks too.
    pub fn count_lost_spans(&self) -> usize {
        let is_lost = |refusing_ids: &&BTreeSet<ReplicaId>| {
            let lacking_ids = || refusing_ids.iter().chain([&self.header.replica_id]);
            self.header
                .descriptor
                .nodes
                .iter()
                .all(|&node_id| lacking_ids().any(|id| id.get_node_id() == node_id))
        };
        self.row_repair.refusals.values().filter(is_lost).count()
    }

    /// Rewrites the damaged parts of the archive from memory. Returns their number.
    fn repair_archive(&self, context: &ReplicaContext, damaged_spans: &[KeySpan]) -> StorageResult<usize> {
        let span = row_keys::build_shard_span(row_keys::TAIL_ARCHIVE_FAMILY, self.get_shard_id());
        let parts: Vec<_> =
            damaged_spans.iter().filter_map(|damaged| intersect_spans(damaged, &span)).collect();
        let skipped_span = self.find_skipped_archive().map(|skipped| skipped.build_span(self.get_key()));
        let parts = subtract_spans(parts, Vec::from_iter(skipped_span));
        for part in &parts {
            let mut builder = WriteBatchBuilder::default();
            builder.delete_range(&part.0, &part.1);
            self.archive.put_rows(self.get_key(), self.raft.get_stored_log(), part, &mut builder);
            context.engine.write(&[builder.take_batch()])?;
        }
        Ok(parts.len())
    }

    /// Adds every row that the shard has in [`row_keys::REPLICA_FAMILY`].
    fn put_own_rows(&self, context: &ReplicaContext, builder: &mut WriteBatchBuilder) {
        if let Some(removed_id) = context.tombstones.find_removed_id(self.get_shard_id()) {
            replica_rows::put_tombstone(self.get_shard_id(), removed_id, builder);
        }
        self.header.put_row(builder);
        self.get_stored_applied_state().put_row(self.get_shard_id(), builder);
        self.history.put_row(self.get_shard_id(), builder);
    }

    /// Does nothing while an earlier request may still be answered.
    fn fetch_rows(&mut self, context: &mut ReplicaContext, span: &KeySpan, credit_bytes: &mut i64) {
        let (repair, now) = (&mut self.row_repair, context.now.monotonic);
        let has_timed_out = |fetch: &mut Fetch| fetch.response.is_none() && fetch.deadline <= now;
        if repair.fetch.take_if(has_timed_out).is_some() {
            repair.timeout_count += 1;
            repair.peer_index += 1;
        }
        let members =
            self.header.membership.members.iter().filter(|_| repair.fetch.is_none() && *credit_bytes > 0);
        let peers: Vec<_> =
            members.filter(|member| Self::find_live_member(context, member).is_some()).collect();
        let Some(peer) = peers.get(repair.peer_index % peers.len().max(1)) else { return };
        *credit_bytes -= context.settings.snapshot_chunk_bytes as i64;
        let request = RowRequest { span: span.clone(), min_index: self.applied.entry.index };
        let deadline = now + MIN_FETCH_TIMEOUT * (1 << repair.timeout_count.min(MAX_BACKOFF_EXPONENT));
        repair.fetch = Some(Fetch { request: request.clone(), peer: peer.id, deadline, response: None });
        self.send_body(context, peer.id, Body::RowRequest(request));
        self.request_tail_sharing(context);
    }

    pub(super) fn handle_row_request(&mut self, from: ReplicaId, request: RowRequest) {
        // Once this replica has refused, the peer's heartbeats may omit its damage, which that offer predates.
        self.latest_offer = None;
        self.row_repair.peer_request = Some((from, request));
    }

    /// `response` is `None` if the peer lacks the rows.
    pub(super) fn handle_row_response(&mut self, response: Option<SpanRows>) {
        let Some(fetch) = self.row_repair.fetch.as_mut().filter(|fetch| fetch.response.is_none()) else {
            return;
        };
        match response {
            Some(rows) => fetch.response = intersect_spans(&rows.span, &fetch.request.span).map(|_| rows),
            None => {
                self.row_repair.refusals.entry(fetch.request.span.clone()).or_default().insert(fetch.peer);
                self.row_repair.fetch = None;
                self.row_repair.peer_index += 1;
            }
        }
    }

    /// Call after entries were applied.
    pub(super) fn advance_row_repair(&mut self, context: &mut ReplicaContext) -> StorageResult<()> {
        let applied_index = self.applied.entry.index;
        if let Some((peer, request)) = self
            .row_repair
            .peer_request
            .take_if(|(_, request)| request.min_index <= applied_index || !self.data.is_complete())
        {
            self.answer_row_request(context, peer, request.span);
        }
        let is_due =
            |fetch: &mut Fetch| fetch.response.as_ref().is_some_and(|rows| rows.entry.index <= applied_index);
        match self.row_repair.fetch.take_if(is_due).and_then(|fetch| fetch.response) {
            Some(rows) => self.replace_rows(context, rows),
            None => Ok(()),
        }
    }

    /// A split or a snapshot may have taken the span since it was requested.
    fn has_complete_span(&self, span: &KeySpan) -> bool {
        let contains_span = |(start, end): &KeySpan| *start <= span.0 && span.0 < span.1 && span.1 <= *end;
        self.data.is_complete() && row_keys::list_spans(&self.header.descriptor).iter().any(contains_span)
    }

    /// Sends the first part of `span` that is intact on this node.
    fn answer_row_request(&self, context: &mut ReplicaContext, peer: ReplicaId, span: KeySpan) {
        let intact_parts = subtract_spans(vec![span.clone()], context.engine.list_damaged_spans());
        let Some(span) = intact_parts.into_iter().find(|part| self.has_complete_span(part)) else {
            return self.send_body(context, peer, Body::RowResponse(None));
        };
        let reader = context.engine.clone().create_snapshot();
        let (entry, max_bytes) = (self.applied.entry, context.settings.snapshot_chunk_bytes);
        let job: ReplicaJob = Box::new(move |_| {
            let rows = read_span_rows(&*reader, span, entry, max_bytes)?;
            Ok(JobOutput(JobResult::RowsRead { peer, rows }))
        });
        context.jobs.push((self.get_shard_id(), self.header.replica_id, job));
    }

    fn replace_rows(&mut self, context: &mut ReplicaContext, rows: SpanRows) -> StorageResult<()> {
        let (SpanRows { span, entry, batch }, log) = (rows, self.raft.get_stored_log());
        if !self.has_complete_span(&span) || !log.contains_entry(entry) {
            return Ok(());
        }
        let mut builder = WriteBatchBuilder::default();
        builder.delete_range(&span.0, &span.1);
        copy_changes_within(&batch, &span, &mut builder)?;
        let later_entries =
            log.iter_entries_after(entry.index).take((self.applied.entry.index - entry.index) as usize);
        for data in later_entries.map(|entry| &entry.data).filter(|data| !data.is_empty()) {
            if let Command::ChangeRows { batch, .. } = codec::decode(data)? {
                copy_changes_within(&WriteBatch(data.slice_ref(batch)), &span, &mut builder)?;
            }
        }
        tracing::debug!(shard_id = self.get_shard_id().0, ?span, log_index = entry.index, "repaired rows");
        self.row_repair.timeout_count = 0;
        self.row_repair.unused_credit_bytes =
            context.settings.snapshot_chunk_bytes.saturating_sub(batch.0.len());
        context.repair.received_bytes += batch.0.len() as u64;
        context.engine.write(&[builder.take_batch()])
    }

    /// Call when a job has read a damaged block. Snapshots keep reading the blocks that a repair replaces, so they
    /// start again.
    pub fn abort_snapshots(&mut self, context: &mut ReplicaContext) {
        for follower in self.leadership.iter_mut().flat_map(|leadership| &mut leadership.followers) {
            if follower.progress.abort_snapshot().is_some() {
                follower.progress.delay_next_offer(context.now.monotonic + MIN_FETCH_TIMEOUT);
                self.raft.abort_snapshot(follower.member.id);
            }
        }
    }

    /// Appends an entry without effect if this replica serves. Returns an index that it reaches only after all of
    /// its proposals so far.
    pub fn propose_barrier(&mut self) -> Option<u64> {
        self.get_serving_term().map(|_| self.raft.propose_empty_entry())
    }
}
