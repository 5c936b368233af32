//! Decides whether to accept a snapshot, and installs it once all its chunks are staged.
//!
//! A replica accepts one only if it lacks the snapshot's entry, which is committed. It could therefore not win an
//! election, and a majority without it holds every entry that the installation drops. Its rows stay as they are until
//! one atomic change of the engine replaces them.

use rand::RngExt;
use zonemeta_protocol::codec;
use zonemeta_storage::{RowStaging, StorageResult, WriteBatchBuilder};

use super::snapshot_staging::{SnapshotReceiver, StagingProgress};
use super::{JobOutput, JobResult, Replica};
use crate::change_history::ChangeHistory;
use crate::log_record::EntryId;
use crate::message::{Body, Kind, RaftMessage};
use crate::replica_rows::{self, ReplicaHeader};
use crate::snapshot::{SnapshotChunk, SnapshotOffer};
use crate::{ReplayedReplica, ReplicaContext, ReplicaId, ReplicaJob, row_keys};

impl Replica {
    pub(super) fn handle_snapshot_offer(
        &mut self,
        context: &mut ReplicaContext,
        leader: ReplicaId,
        offer: SnapshotOffer,
    ) -> StorageResult<()> {
        let heartbeat = RaftMessage { kind: Kind::Heartbeat, term: offer.term, ..RaftMessage::default() };
        self.handle_leader_message(context, leader, heartbeat);
        let snapshot_id = offer.snapshot_id;
        match &self.snapshot_receiver {
            Some(receiver) if receiver.offer.snapshot_id == snapshot_id => {
                receiver.send_acceptance(context, offer.sent_count);
                return Ok(());
            }
            Some(_) if self.data.is_installing() => return Ok(()),
            _ => {}
        }
        if offer.sent_count > 0 || offer.term != self.raft.get_term() || !self.needs_snapshot(&offer) {
            self.send_body(context, leader, Body::SnapshotEnd { snapshot_id });
            return Ok(());
        }
        self.latest_offer = Some(Box::new(offer.clone()));
        let staged_entry = self.find_staged_entry(context);
        if self.commit_offered_entries(&offer)
            || offer.header.descriptor.range.end > self.header.descriptor.range.end
            || self.is_snapshot_postponed(context, &offer)
            || staged_entry.is_some_and(|entry| entry.index > offer.applied.entry.index)
        {
            let committed_entries = self.header.split_entries.iter().copied().chain(staged_entry).collect();
            self.send_body(context, leader, Body::SnapshotRefusal { snapshot_id, committed_entries });
            return Ok(());
        }
        if offer.header.descriptor.range.end < self.header.descriptor.range.end {
            self.skip_splits(context, &offer)?;
        }
        self.accept_snapshot(context, offer);
        Ok(())
    }

    pub(super) fn needs_snapshot(&self, offer: &SnapshotOffer) -> bool {
        if !self.data.is_complete() {
            // The log on disk no longer has the entries that would follow an older snapshot.
            return offer.applied.entry.index >= self.get_stored_applied_state().entry.index;
        }
        !self.raft.has_reached_entry(offer.log_base) && !self.raft.has_reached_entry(offer.applied.entry)
    }

    /// Returns whether this replica must first apply a split, or the entry that spares it a full copy.
    pub(super) fn commit_offered_entries(&mut self, offer: &SnapshotOffer) -> bool {
        self.commit_known_splits(&offer.header.split_entries)
            | offer.history_base.is_some_and(|entry| self.commit_held_entry(entry))
    }

    /// Returns the progress of earlier snapshots, if it is valid for this replica and its range.
    fn find_staging_progress(&self, context: &ReplicaContext) -> Option<StagingProgress> {
        let progress: StagingProgress =
            codec::decode(&context.engine.find_staging_progress(self.get_shard_id().0)?).ok()?;
        (progress.replica_id == self.header.replica_id
            && progress.range_end == self.header.descriptor.range.end)
            .then_some(progress)
    }

    /// Returns the latest entry whose rows are staged. It is that of the lowest keys.
    fn find_staged_entry(&self, context: &ReplicaContext) -> Option<EntryId> {
        Some(self.find_staging_progress(context)?.bases.first()?.state?.entry)
    }

    /// Frees the chunks of a snapshot that the log has overtaken.
    pub(super) fn discard_obsolete_staging(&mut self, context: &ReplicaContext) {
        let is_applied = |entry: EntryId| entry.index <= self.applied.entry.index;
        self.snapshot_receiver.take_if(|receiver| is_applied(receiver.offer.applied.entry));
        if self.snapshot_receiver.is_none() && self.find_staged_entry(context).is_none_or(is_applied) {
            context.engine.discard_staging(self.get_shard_id().0);
        }
    }

    fn accept_snapshot(&mut self, context: &mut ReplicaContext, offer: SnapshotOffer) {
        let (descriptor, engine) = (&self.header.descriptor, &context.engine);
        let open_staging = || {
            let own_span = replica_rows::get_own_span(descriptor.id);
            engine.open_staging(descriptor.id.0, [vec![own_span], row_keys::list_spans(descriptor)].concat())
        };
        // Until a new handle is open, a job of the previous snapshot may still change the progress.
        let mut staging = open_staging();
        let is_ahead =
            self.find_staged_entry(context).is_some_and(|entry| entry.index > offer.applied.entry.index);
        let progress = self.find_staging_progress(context).filter(|_| !is_ahead).unwrap_or_else(|| {
            engine.discard_staging(descriptor.id.0);
            staging = open_staging();
            let (replica_id, range_end) = (self.header.replica_id, descriptor.range.end.clone());
            StagingProgress { replica_id, range_end, bases: Vec::new() }
        });
        let receiver =
            SnapshotReceiver::new(offer, context.rng.random(), staging, progress, self.find_row_state());
        self.snapshot_receiver.insert(receiver).send_acceptance(context, 0);
    }

    pub(super) fn handle_snapshot_chunk(
        &mut self,
        context: &mut ReplicaContext,
        leader: ReplicaId,
        chunk: SnapshotChunk,
    ) -> StorageResult<()> {
        if !self.check_snapshot_space(context)? {
            return Ok(());
        }
        context.repair.received_bytes += chunk.table.blocks.len() as u64;
        match self.snapshot_receiver.as_mut().filter(|receiver| receiver.session_id == chunk.session_id) {
            Some(receiver) => receiver.handle_chunk(context, chunk),
            None => self.send_body(context, leader, Body::SnapshotEnd { snapshot_id: chunk.snapshot_id }),
        }
        self.check_snapshot_measurement(context);
        Ok(())
    }

    /// `staging` is `None` if the engine has rejected a chunk.
    pub(super) fn handle_chunks_staged(
        &mut self,
        context: &mut ReplicaContext,
        session_id: u64,
        staging: Option<Box<dyn RowStaging>>,
    ) {
        let receiver = self
            .snapshot_receiver
            .take_if(|receiver| receiver.session_id == session_id && !receiver.is_measuring);
        let Some(mut receiver) = receiver else { return };
        if staging.is_none() {
            self.handle_rejected_chunk(context, &receiver);
        }
        // Another leader may have sent entries since the offer.
        let is_usable = self.needs_snapshot(&receiver.offer) && !self.commit_offered_entries(&receiver.offer);
        let Some(staging) = staging.filter(|_| is_usable) else {
            return receiver.send_refusal(context);
        };
        receiver.handle_chunks_staged(context, staging);
        if let Some(staging) = receiver.staging.take_if(|_| receiver.remaining_bytes.is_none()) {
            self.start_installation(context, &receiver.offer, staging);
        }
        self.snapshot_receiver = Some(receiver);
    }

    fn start_installation(
        &mut self,
        context: &mut ReplicaContext,
        offer: &SnapshotOffer,
        staging: Box<dyn RowStaging>,
    ) {
        self.begin_installation();
        let (shard_id, replica_id) = (self.get_shard_id(), self.header.replica_id);
        let mut builder = WriteBatchBuilder::default();
        build_header(replica_id, offer).put_row(&mut builder);
        offer.applied.put_row(shard_id, &mut builder);
        ChangeHistory::new(replica_id, None).put_row(shard_id, &mut builder);
        let job: ReplicaJob = Box::new(move |engine| {
            staging.install_rows(engine, builder.take_batch()).map(|()| JobOutput(JobResult::Installed))
        });
        context.jobs.push((shard_id, replica_id, job));
    }

    /// The snapshot is durable, so the replica may now claim its entries. It keeps its vote and its
    /// binding, and any acknowledged entries that follow the snapshot.
    pub(super) fn finish_installation(&mut self, context: &mut ReplicaContext) {
        let Some(receiver) = self.snapshot_receiver.take_if(|_| self.data.is_installing()) else {
            return;
        };
        let end_message =
            receiver.build_message(Body::SnapshotEnd { snapshot_id: receiver.offer.snapshot_id });
        let (offer, shard_id) = (receiver.offer, self.get_shard_id().0);
        tracing::debug!(shard_id, log_index = offer.applied.entry.index, "installed a snapshot");
        let header = build_header(self.header.replica_id, &offer);
        let data = self.data.finish_installation(&header);
        let (vote_state, log) = self.raft.take_stored_state();
        let recovered = ReplayedReplica {
            archive: self.archive,
            ..ReplayedReplica::new(header, offer.applied, vote_state, log)
        };
        let (election, evidence) = (std::mem::take(&mut self.election), std::mem::take(&mut self.evidence));
        *self = Replica { data, election, evidence, ..Replica::new(context, recovered) };
        context.send_message(end_message);
    }
}

fn build_header(replica_id: ReplicaId, offer: &SnapshotOffer) -> ReplicaHeader {
    ReplicaHeader { replica_id, ..offer.header.clone() }
}
