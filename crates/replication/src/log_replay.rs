//! Rebuilds replicas from the shared log and the engine.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use zonemeta_liveness::WitnessList;
use zonemeta_protocol::{NodeId, ShardId, codec};
use zonemeta_storage::{Engine, StorageError, StorageResult, WriteBatchBuilder};

use crate::archive::{self, EntryArchive};
use crate::change_history::{ChangeHistory, RowState};
use crate::command::Command;
use crate::log_record::{ArchivedHeader, EntryId, LogChange, LogRecord, ReplicaRecord, VoteState};
use crate::log_store::LogStore;
use crate::membership::Membership;
use crate::replica::VoterEvidence;
use crate::replica_rows::{self, AppliedState, ReplicaHeader};
use crate::rollback::CoveredReplica;
use crate::standby::{Standby, StandbyHeader};
use crate::{ProtectionRecords, RangeClaims, Replica, ReplicaContext, ReplicaId, ReplicaTombstones};

/// No log gets this long, and index arithmetic below it cannot overflow.
const MAX_LOG_INDEX: u64 = 1 << 62;

pub struct ReplayedReplica {
    pub(crate) header: ReplicaHeader,
    pub(crate) applied: AppliedState,
    pub(crate) history: ChangeHistory,
    pub(crate) vote_state: VoteState,
    pub(crate) log: LogStore,
    pub(crate) archive: EntryArchive,
    pub(crate) voter_evidence: Option<BTreeMap<ReplicaId, VoterEvidence>>,
    /// Whether a replay of the shared log yields `log`. Restating it would then only write the replay again.
    pub(crate) is_in_shared_log: bool,
}

impl ReplayedReplica {
    /// `applied` is ahead of `log` and `vote_state` after bootstrap or a snapshot.
    pub(crate) fn new(
        header: ReplicaHeader,
        applied: AppliedState,
        mut vote_state: VoteState,
        mut log: LogStore,
    ) -> ReplayedReplica {
        if !log.contains_entry(applied.entry) {
            log = LogStore::new(applied.entry);
        }
        if vote_state.term < applied.entry.term {
            vote_state = VoteState { term: applied.entry.term, ..VoteState::default() };
        }
        vote_state.commit_index = vote_state.commit_index.clamp(applied.entry.index, log.get_last_index());
        let history = ChangeHistory::new(header.replica_id, None);
        ReplayedReplica {
            header,
            applied,
            history,
            vote_state,
            log,
            archive: EntryArchive::default(),
            voter_evidence: None,
            is_in_shared_log: false,
        }
    }

    fn load_history(mut self, engine: &dyn Engine) -> StorageResult<ReplayedReplica> {
        let history = replica_rows::load_history(engine, self.get_shard_id())?;
        self.history =
            history.filter(|history| history.replica_id == self.header.replica_id).unwrap_or(self.history);
        Ok(self)
    }

    fn has_unapplied_split(&self) -> bool {
        let committed_count = (self.vote_state.commit_index - self.applied.entry.index) as usize;
        let mut committed = self.log.iter_entries_after(self.applied.entry.index).take(committed_count);
        !self.header.is_incomplete
            && committed.any(|entry| matches!(codec::decode(&entry.data), Ok(Command::Split { .. })))
    }

    pub fn get_key(&self) -> (ShardId, ReplicaId) {
        (self.get_shard_id(), self.header.replica_id)
    }

    pub fn get_shard_id(&self) -> ShardId {
        self.header.descriptor.id
    }
}

/// Lets an incomplete replica whose archive is damaged continue with the tail after `entry`. It keeps its rows, its vote
/// and its last entry, so it breaks no promise. It only needs a later snapshot, and
/// retains the skipped entries for a handoff.
fn restart_tail(
    engine: &dyn Engine,
    header: ReplicaHeader,
    applied: AppliedState,
    entry: EntryId,
) -> StorageResult<()> {
    let (shard_id, mut builder) = (header.descriptor.id, WriteBatchBuilder::default());
    tracing::warn!(shard_id = shard_id.0, log_index = entry.index, "skipping damaged archived entries");
    if !header.is_incomplete {
        let state = RowState { shard_id, entry: applied.entry };
        ChangeHistory::new(header.replica_id, Some(state)).put_row(shard_id, &mut builder);
    }
    ReplicaHeader { is_incomplete: true, ..header }.put_row(&mut builder);
    AppliedState { entry, ..applied }.put_row(shard_id, &mut builder);
    engine.write(&[builder.take_batch()])
}

/// Accumulates the retained writes of the shared log, in order.
#[derive(Default)]
pub struct LogReplay {
    replicas: BTreeMap<(ShardId, ReplicaId), (VoteState, LogStore)>,
    standbys: BTreeMap<ShardId, StandbyHeader>,
    archives: BTreeMap<(ShardId, ReplicaId), EntryArchive>,
    /// By replica and log index.
    archived_memberships: BTreeMap<((ShardId, ReplicaId), u64), Membership>,
    voter_evidence: BTreeMap<(ShardId, ReplicaId), BTreeMap<ReplicaId, VoterEvidence>>,
    witnesses: BTreeMap<NodeId, WitnessList>,
    pub protection: ProtectionRecords,
    pub fences: zonemeta_protocol::RecoveryFences,
}

impl LogReplay {
    pub fn replay_write(&mut self, mut bytes: &[u8]) -> StorageResult<()> {
        while !bytes.is_empty() {
            let record;
            (record, bytes) = codec::decode_prefix(bytes)?;
            match record {
                LogRecord::Replica(record) => self.replay_record(record)?,
                LogRecord::Witnesses(witnesses) => self.witnesses = witnesses.into_iter().collect(),
                LogRecord::Standby(header) => _ = self.standbys.insert(header.shard_id, header),
                LogRecord::ArchivedMembership(index, ArchivedHeader(header)) => {
                    let key = (header.descriptor.id, header.replica_id);
                    self.archived_memberships.insert((key, index), header.membership);
                }
                LogRecord::RecoveryFences(fences) => self.fences = fences.0,
                LogRecord::CompleteVoters(voters) => self.protection.complete_voters.extend(voters),
                LogRecord::VoterEvidence(key, voters) => _ = self.voter_evidence.insert(key, voters),
                LogRecord::Probe => {}
                LogRecord::Confirmations(entries) => entries
                    .iter()
                    .for_each(|&entry| _ = self.protection.confirmations.restore_confirmation(entry)),
                LogRecord::Suspensions(suspensions) => self.protection.suspensions = suspensions,
                LogRecord::Coverage(key, ranges) => {
                    let entries =
                        ranges.into_iter().map(|(id, range)| (id, CoveredReplica { range, origin: None }));
                    self.protection.coverage.add_replicas(key, entries);
                }
                LogRecord::CoverageWithOrigins(key, entries) => {
                    self.protection.coverage.add_replicas(key, entries)
                }
            }
        }
        Ok(())
    }

    /// Call before [`LogReplay::into_replicas`].
    pub fn take_standbys(&mut self) -> StorageResult<Vec<Standby>> {
        let mut logs: BTreeMap<_, _> = self.replicas.extract_if(.., |(_, id), _| id.is_standby()).collect();
        let build_standby = |header: StandbyHeader| match logs.remove(&(header.shard_id, header.replica_id)) {
            Some((vote_state, log)) => {
                let archive = self.archives.remove(&(header.shard_id, header.replica_id)).unwrap_or_default();
                Ok(Standby::new(header, vote_state, log, archive))
            }
            None => {
                Err(StorageError::Corruption(format!("the standby of shard {} has no log", header.shard_id)))
            }
        };
        std::mem::take(&mut self.standbys).into_values().map(build_standby).collect()
    }

    pub fn take_witnesses(&mut self) -> BTreeMap<NodeId, WitnessList> {
        std::mem::take(&mut self.witnesses)
    }

    fn replay_record(&mut self, record: ReplicaRecord) -> StorageResult<()> {
        let key = (record.shard_id, record.replica_id);
        match record.change {
            LogChange::Checkpoint { applied, .. } if applied.index > MAX_LOG_INDEX => {
                return Err(StorageError::Corruption(format!(
                    "shard {} has a checkpoint at index {}; the limit is {MAX_LOG_INDEX}",
                    record.shard_id, applied.index
                )));
            }
            LogChange::Checkpoint { applied, entries } => {
                let (vote_state, log) = self.replicas.entry(key).or_default();
                *vote_state = record.vote_state;
                // Earlier entries are kept, because the engine may not have flushed `applied`.
                if !log.contains_entry(applied) {
                    *log = LogStore::new(applied);
                }
                log.append_entries(applied.index + 1, entries);
            }
            LogChange::Append { first_index, entries } => {
                // The log is released only up to a checkpoint, which supersedes any append before it.
                let Some((vote_state, log)) = self.replicas.get_mut(&key) else { return Ok(()) };
                *vote_state = record.vote_state;
                if first_index <= log.get_base().index || first_index > log.get_last_index() + 1 {
                    return Err(StorageError::Corruption(format!(
                        "shard {} appends at index {first_index} to a log that ends at {}",
                        record.shard_id,
                        log.get_last_index()
                    )));
                }
                log.append_entries(first_index, entries);
            }
        }
        Ok(())
    }

    /// Finds the entries before each log in the engine, and loads those of tails. Blocks.
    fn restore_archives(&mut self, engine: &dyn Engine) -> StorageResult<()> {
        for (header, applied) in replica_rows::load_replicas(engine)? {
            let key = (header.descriptor.id, header.replica_id);
            let Some((_, log)) = self.replicas.get_mut(&key) else { continue };
            let archive = EntryArchive { base_index: applied.entry.index, last_index: log.get_base().index };
            if header.is_incomplete || !archive.is_empty() {
                // The tail may have skipped entries before the applied one, also since the log's checkpoint.
                let last_index = archive.last_index.max(applied.entry.index);
                self.archives.insert(key, EntryArchive::load_bounds(engine, key, last_index)?);
            }
            if header.is_incomplete && log.contains_entry(applied.entry) {
                log.truncate_prefix(applied.entry.index);
            }
            if archive.is_empty() {
                continue;
            }
            match archive.read_entries(engine, key, usize::MAX) {
                Ok(Some(mut restored)) if restored.contains_entry(log.get_base()) => {
                    restored.append_entries(
                        archive.last_index + 1,
                        log.iter_entries_after(archive.last_index).cloned(),
                    );
                    *log = restored;
                }
                // Peers and the children of splits may rely on this replica's completeness, so the entries are its log.
                Err(StorageError::DamagedRows(block)) if !header.is_incomplete => {
                    let message = format!("cannot read the archived entries of shard {} in {block}", key.0);
                    return Err(io::Error::new(io::ErrorKind::InvalidData, message).into());
                }
                Err(StorageError::DamagedRows(_)) => {
                    if let Some(membership) = self.archived_memberships.remove(&(key, archive.last_index)) {
                        restart_tail(
                            engine,
                            ReplicaHeader { membership, ..header },
                            applied,
                            log.get_base(),
                        )?;
                    }
                }
                // `into_replicas` reports that the engine has lost flushed writes.
                Ok(_) => {}
                Err(error) => return Err(error),
            }
        }
        for header in self.standbys.values().filter(|header| !header.is_removed) {
            let key = (header.shard_id, header.replica_id);
            let last_index = self.replicas.get(&key).map_or(0, |(_, log)| log.get_base().index);
            self.archives.insert(key, EntryArchive::load_bounds(engine, key, last_index)?);
        }
        archive::delete_other_archives(
            engine,
            self.archives.iter().map(|(&key, archive)| archive.build_span(key)).collect(),
        )
    }

    /// Call first after the last write.
    ///
    /// Applies the committed splits that the engine has lost, because their children may already have voted and
    /// acknowledged entries. The effects in `context` are discarded. Blocks.
    pub fn replay_splits(&mut self, mut context: ReplicaContext) -> StorageResult<()> {
        context.claims = Arc::new(RangeClaims::load(&*context.engine)?);
        self.restore_archives(&*context.engine)?;
        context.tombstones = Arc::new(ReplicaTombstones::load(&*context.engine)?);
        loop {
            for (header, applied) in replica_rows::load_replicas(&*context.engine)? {
                let Some((vote_state, log)) = self.replicas.get(&(header.descriptor.id, header.replica_id))
                else {
                    continue;
                };
                let replayed = ReplayedReplica::new(header, applied, *vote_state, log.clone())
                    .load_history(&*context.engine)?;
                if replayed.has_unapplied_split() {
                    Replica::new(&mut context, replayed).advance(&mut context)?;
                }
            }
            // A child may have split too.
            if std::mem::take(&mut context.children).is_empty() {
                return Ok(());
            }
        }
    }

    /// Joins the replayed log with the replicas in `engine`. Fails if the engine has lost flushed writes.
    pub fn into_replicas(mut self, engine: &dyn Engine) -> StorageResult<Vec<ReplayedReplica>> {
        let tombstones = ReplicaTombstones::load(engine)?;
        self.replicas.retain(|&(shard_id, replica_id), _| !tombstones.is_removed(shard_id, replica_id));
        let mut replicas = Vec::new();
        for (header, applied) in replica_rows::load_replicas(engine)? {
            let shard_id = header.descriptor.id;
            let replayed = self.replicas.remove(&(shard_id, header.replica_id));
            let is_in_shared_log =
                replayed.as_ref().is_some_and(|(_, log)| log.contains_entry(applied.entry));
            let (vote_state, log) = replayed.unwrap_or_default();
            self.replicas.retain(|&key, _| key.0 != shard_id || key.1 > header.replica_id);
            if log.get_base().index > applied.entry.index {
                return Err(StorageError::Corruption(format!(
                    "shard {shard_id} has applied index {}, but its log starts after {}",
                    applied.entry.index,
                    log.get_base().index
                )));
            }
            replicas.push(ReplayedReplica {
                is_in_shared_log,
                voter_evidence: self.voter_evidence.remove(&(shard_id, header.replica_id)),
                archive: self.archives.remove(&(shard_id, header.replica_id)).unwrap_or_default(),
                ..ReplayedReplica::new(header, applied, vote_state, log).load_history(engine)?
            });
        }
        // A replica that the engine lacks was still receiving its first snapshot, unless it has entries
        // or has voted.
        match self
            .replicas
            .iter()
            .find(|(_, (vote_state, log))| log.get_last_index() > 0 || vote_state.vote != 0)
        {
            Some(((shard_id, _), _)) => {
                Err(StorageError::Corruption(format!("shard {shard_id} is in the log but not in the engine")))
            }
            None => Ok(replicas),
        }
    }
}
