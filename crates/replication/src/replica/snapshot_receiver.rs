//! Installs a snapshot directly into the engine.
//!
//! A replica erases its rows only if it lacks the snapshot's entry, which is committed. A majority without it
//! then holds everything that it erases, and it could not have won an election anyway.

use zonemeta_storage::{StorageResult, WriteBatch, WriteBatchBuilder};

use super::Replica;
use super::creation::claim_empty_range;
use crate::log_record::EntryId;
use crate::message::{Body, Kind, RaftMessage, SnapshotOffer};
use crate::repair::RepairMessage;
use crate::replica_rows::ReplicaHeader;
use crate::{Environment, RecoveredReplica, ReplicaId, ShardMessage};

pub(super) struct SnapshotReceiver {
    leader: ReplicaId,
    offer: SnapshotOffer,
    part_number: u64,
    /// All rows are written, and the engine is making them durable.
    is_flushing: bool,
}

impl Replica {
    pub(super) fn handle_snapshot_offer(
        &mut self,
        environment: &mut Environment,
        leader: ReplicaId,
        offer: SnapshotOffer,
    ) -> StorageResult<()> {
        let heartbeat = RaftMessage { kind: Kind::Heartbeat, term: offer.term, ..RaftMessage::default() };
        self.handle_leader_message(environment, leader, heartbeat);
        match &self.snapshot_receiver {
            Some(receiver) if receiver.is_flushing => return Ok(()),
            Some(receiver) if receiver.offer.snapshot_id == offer.snapshot_id => {
                self.repeat_acknowledgement(environment);
                return Ok(());
            }
            _ => {}
        }
        if offer.term != self.node.raft.term || !self.needs_snapshot(&offer) {
            self.send_body(environment, leader, Body::SnapshotEnd { snapshot_id: offer.snapshot_id });
            return Ok(());
        }
        if !self.prepare_installation(environment, &offer.header)? {
            let (snapshot_id, split_entries) = (offer.snapshot_id, self.header.split_entries.clone());
            self.send_body(environment, leader, Body::SnapshotRefusal { snapshot_id, split_entries });
            return Ok(());
        }
        self.snapshot_receiver = Some(SnapshotReceiver { leader, offer, part_number: 0, is_flushing: false });
        self.acknowledge_snapshot_part(environment, 0);
        Ok(())
    }

    /// Takes the range of `source`, and gives up the rest, which belongs to the children of skipped splits. Returns
    /// false if this replica must first apply a split, or if `source` precedes one that it has skipped.
    fn prepare_installation(
        &mut self,
        environment: &Environment,
        source: &ReplicaHeader,
    ) -> StorageResult<bool> {
        if self.commit_known_splits(&source.split_entries)
            || source.descriptor.range.end > self.header.descriptor.range.end
        {
            return Ok(false);
        }
        self.header.is_installing = true;
        if source.descriptor.generation > self.header.descriptor.generation {
            self.header.descriptor = source.descriptor.clone();
            self.header.split_entries = source.split_entries.clone();
        }
        claim_empty_range(environment, &self.header, &self.applied, false)
    }

    fn needs_snapshot(&self, offer: &SnapshotOffer) -> bool {
        let log = &self.node.raft.raft_log;
        let has_entry =
            |entry: EntryId| log.committed >= entry.index || log.match_term(entry.index, entry.term);
        if self.header.is_installing {
            // The log no longer has the entries that would follow an older snapshot.
            return offer.applied.entry.index >= self.node.store().get_base().index;
        }
        !has_entry(offer.log_base) && !has_entry(offer.applied.entry)
    }

    pub(super) fn handle_snapshot_chunk(
        &mut self,
        environment: &mut Environment,
        leader: ReplicaId,
        snapshot_id: u64,
        part_number: u64,
        batch: WriteBatch,
        is_last: bool,
    ) -> StorageResult<()> {
        let receiver =
            self.snapshot_receiver.as_mut().filter(|receiver| receiver.offer.snapshot_id == snapshot_id);
        let Some(receiver) = receiver else {
            self.send_body(environment, leader, Body::SnapshotEnd { snapshot_id });
            return Ok(());
        };
        if part_number > receiver.part_number + 1 {
            // A duplicate of the offer restarted a transfer that had advanced.
            self.send_body(environment, leader, Body::SnapshotEnd { snapshot_id });
            return Ok(());
        }
        if part_number <= receiver.part_number {
            self.repeat_acknowledgement(environment);
            return Ok(());
        }
        receiver.part_number = part_number;
        receiver.is_flushing = is_last;
        let size_bytes = batch.0.len();
        let mut builder = WriteBatchBuilder::default();
        if is_last {
            let shard_id = self.header.descriptor.id;
            build_header(self.header.replica_id, &receiver.offer).put_row(&mut builder);
            receiver.offer.applied.put_row(shard_id, &mut builder);
            environment.flush_requests.push((shard_id, self.header.replica_id));
        }
        environment.engine.write(&[batch, builder.take_batch()])?;
        self.acknowledge_snapshot_part(environment, size_bytes);
        Ok(())
    }

    fn repeat_acknowledgement(&self, environment: &mut Environment) {
        if let Some(receiver) = &self.snapshot_receiver
            && !environment.repair.acknowledgements.has_message(self.get_shard_id(), receiver.leader)
        {
            self.acknowledge_snapshot_part(environment, 0);
        }
    }

    /// Queues the acknowledgement of the latest part, which has `size_bytes` that are not paid for yet.
    fn acknowledge_snapshot_part(&self, environment: &mut Environment, size_bytes: usize) {
        let Some(receiver) = self.snapshot_receiver.as_ref().filter(|receiver| !receiver.is_flushing) else {
            return;
        };
        let (snapshot_id, part_number) = (receiver.offer.snapshot_id, receiver.part_number);
        let body = Body::SnapshotAcknowledgement { snapshot_id, part_number };
        let (shard_id, from, to) = (self.get_shard_id(), self.header.replica_id, receiver.leader);
        let message = ShardMessage { shard_id, from, to, body };
        environment.repair.acknowledgements.push_message(RepairMessage {
            message,
            size_bytes,
            uses_disk: false,
        });
    }

    /// The snapshot is durable, so the replica may now claim its entries. It keeps its vote and its
    /// binding, and any acknowledged entries that follow the snapshot.
    pub fn finish_installation(&mut self, environment: &mut Environment) {
        let receiver = self.snapshot_receiver.take_if(|receiver| receiver.is_flushing);
        let Some(SnapshotReceiver { leader, offer, .. }) = receiver else { return };
        let entry = offer.applied.entry;
        tracing::debug!(shard_id = self.get_shard_id().0, log_index = entry.index, "installed a snapshot");
        let header = build_header(self.header.replica_id, &offer);
        let (vote_state, log) = (self.node.raft.hard_state().into(), std::mem::take(self.node.mut_store()));
        let recovered = RecoveredReplica::new(header, offer.applied, vote_state, log);
        let election = std::mem::take(&mut self.election);
        *self = Replica { election, ..Replica::new(environment, recovered) };
        self.send_body(environment, leader, Body::SnapshotEnd { snapshot_id: offer.snapshot_id });
    }
}

fn build_header(replica_id: ReplicaId, offer: &SnapshotOffer) -> ReplicaHeader {
    ReplicaHeader { replica_id, ..offer.header.clone() }
}
