//! Applies the entries of a log with gaps to an engine that never serves.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use zonemeta_protocol::{ShardId, codec};
use zonemeta_storage::{Engine, StorageResult, WriteBatch};

use crate::command::Command;
use crate::log_record::{LogChange, LogRecord, ReplicaRecord, StoredEntry};
use crate::{ReplicaId, ReplicaTombstones, replica_rows};

struct ReplicaLog {
    replica_id: ReplicaId,
    applied_index: u64,
    /// By log index: the entries that are not known to be committed.
    unconfirmed: BTreeMap<u64, StoredEntry>,
}

impl ReplicaLog {
    fn new(replica_id: ReplicaId, applied_index: u64) -> ReplicaLog {
        ReplicaLog { replica_id, applied_index, unconfirmed: BTreeMap::new() }
    }
}

pub struct LogSalvage<'a> {
    engine: &'a dyn Engine,
    tombstones: ReplicaTombstones,
    /// Of each shard's latest replica.
    logs: BTreeMap<ShardId, ReplicaLog>,
    includes_unconfirmed: bool,
    /// The entries with row changes whose commit the log does not show, whether they were applied or not.
    pub unconfirmed_count: u64,
}

fn find_batch(entry: &StoredEntry) -> Option<WriteBatch> {
    let Ok(Command::ChangeRows { batch, .. }) = codec::decode(&entry.data) else { return None };
    (!batch.is_empty()).then(|| WriteBatch(entry.data.slice_ref(batch)))
}

impl<'a> LogSalvage<'a> {
    pub fn new(engine: &'a dyn Engine, includes_unconfirmed: bool) -> StorageResult<LogSalvage<'a>> {
        let logs = replica_rows::load_replicas(engine)?.into_iter().map(|(header, applied)| {
            (header.descriptor.id, ReplicaLog::new(header.replica_id, applied.entry.index))
        });
        let tombstones = ReplicaTombstones::load(engine)?;
        Ok(LogSalvage {
            engine,
            tombstones,
            logs: logs.collect(),
            includes_unconfirmed,
            unconfirmed_count: 0,
        })
    }

    pub fn replay_write(&mut self, mut bytes: &[u8]) -> StorageResult<()> {
        while !bytes.is_empty() {
            let record;
            (record, bytes) = codec::decode_prefix(bytes)?;
            // The entries of a standby or a removed replica may be older than the rows of a later replica.
            if let LogRecord::Replica(record) = record
                && !record.replica_id.is_standby()
                && !self.tombstones.is_removed(record.shard_id, record.replica_id)
            {
                self.replay_record(record)?;
            }
        }
        Ok(())
    }

    fn replay_record(&mut self, record: ReplicaRecord) -> StorageResult<()> {
        // A recovery replaces a replica without a tombstone. No entry of the former one may follow the rows of its successor.
        match self.logs.entry(record.shard_id) {
            Entry::Occupied(log) if log.get().replica_id > record.replica_id => return Ok(()),
            Entry::Occupied(log) if log.get().replica_id < record.replica_id => {
                let entries = log.remove().unconfirmed;
                self.finish_entries(entries.into_values())?;
            }
            _ => {}
        }
        let log = self.logs.entry(record.shard_id).or_insert_with(|| ReplicaLog::new(record.replica_id, 0));
        let (first_index, entries) = match record.change {
            LogChange::Append { first_index, entries } => (first_index, entries),
            LogChange::Checkpoint { applied, entries } => {
                // A snapshot has replaced the log.
                if log.unconfirmed.get(&applied.index).is_none_or(|entry| entry.term != applied.term) {
                    log.unconfirmed.clear();
                }
                (applied.index.saturating_add(1), entries)
            }
        };
        log.unconfirmed.split_off(&first_index);
        log.unconfirmed
            .extend((first_index..=u64::MAX).zip(entries).filter(|&(index, _)| index > log.applied_index));
        for (index, entry) in log.unconfirmed.extract_if(..=record.vote_state.commit_index, |_, _| true) {
            log.applied_index = index;
            self.engine.write(find_batch(&entry).as_slice())?;
        }
        Ok(())
    }

    /// Call at each gap and at the end. A lost record may have replaced the entries, so no later commit index covers them.
    pub fn finish_unconfirmed_entries(&mut self) -> StorageResult<()> {
        let entries =
            self.logs.values_mut().flat_map(|log| std::mem::take(&mut log.unconfirmed).into_values());
        let entries = Vec::from_iter(entries);
        self.finish_entries(entries.into_iter())
    }

    fn finish_entries(&mut self, entries: impl Iterator<Item = StoredEntry>) -> StorageResult<()> {
        let batches = Vec::from_iter(entries.filter_map(|entry| find_batch(&entry)));
        self.unconfirmed_count += batches.len() as u64;
        if self.includes_unconfirmed { self.engine.write(&batches) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_storage::memory::MemoryEngine;
    use zonemeta_storage::{RowReader, WriteBatchBuilder};

    use super::*;
    use crate::log_record::VoteState;

    /// Returns a write with one entry, which puts the row `key`.
    fn encode_append(first_index: u64, key: u8, commit_index: u64) -> Vec<u8> {
        encode_replica_append(1, first_index, key, commit_index)
    }

    /// The row's value is `replica_number`.
    fn encode_replica_append(replica_number: u8, first_index: u64, key: u8, commit_index: u64) -> Vec<u8> {
        let mut builder = WriteBatchBuilder::default();
        builder.put_row(&[key], &[replica_number]);
        let data =
            codec::encode_stored(&Command::ChangeRows { machine_state: &[], batch: &builder.take_batch().0 });
        let entries = vec![StoredEntry { term: 1, is_membership_change: false, data: data.into() }];
        codec::encode_stored(&LogRecord::Replica(ReplicaRecord {
            shard_id: ShardId(1),
            replica_id: ReplicaId(u64::from(replica_number) << 16 | 1),
            vote_state: VoteState { commit_index, ..VoteState::default() },
            change: LogChange::Append { first_index, entries },
        }))
    }

    #[test]
    fn apply_no_entry_of_a_replica_after_the_rows_of_its_successor() {
        let engine = MemoryEngine::new(0);
        let mut salvage = LogSalvage::new(&engine, true).unwrap();
        for (replica_number, first_index, commit_index) in [(1, 1, 0), (2, 3, 3), (1, 2, 2)] {
            salvage
                .replay_write(&encode_replica_append(replica_number, first_index, 10, commit_index))
                .unwrap();
        }
        salvage.finish_unconfirmed_entries().unwrap();
        assert_eq!(engine.get(&[10]).unwrap().as_deref(), Some(&[2][..]));
    }

    #[test]
    fn apply_no_entry_that_was_or_may_have_been_replaced() {
        for (includes_unconfirmed, expected) in [(false, &[11, 13][..]), (true, &[11, 12, 13, 14])] {
            let engine = MemoryEngine::new(0);
            let mut salvage = LogSalvage::new(&engine, includes_unconfirmed).unwrap();
            // A gap separates the two parts.
            for appends in [&[(2, 10, 1), (2, 11, 1), (3, 12, 2)][..], &[(4, 13, 3), (5, 14, 4)]] {
                for &(first_index, key, commit_index) in appends {
                    salvage.replay_write(&encode_append(first_index, key, commit_index)).unwrap();
                }
                salvage.finish_unconfirmed_entries().unwrap();
            }
            let keys = Vec::from_iter((10..15).filter(|&key| engine.get(&[key]).unwrap().is_some()));
            assert_eq!((&keys[..], salvage.unconfirmed_count), (expected, 2));
        }
    }
}
