//! Stores committed entries in the engine while they cannot be applied: those of a standby, and those of a tail.
//!
//! A checkpoint would otherwise restate them all, each time. It treats an archived entry like an applied one: the log
//! is released only after the engine has flushed it. A standby also drops archived entries from memory, and a tail
//! does at its memory limit.

use zonemeta_protocol::codec;
use zonemeta_storage::{
    Engine, KeySpan, ScanStep, StorageError, StorageResult, WriteBatchBuilder, subtract_spans,
};

use crate::log_record::{EntryId, LogChange, ReplicaRecord, VoteState};
use crate::log_store::LogStore;
use crate::rollback::ReplicaKey;
use crate::row_keys::{STANDBY_ARCHIVE_FAMILY, TAIL_ARCHIVE_FAMILY};
use crate::{LogRecord, ReplicaContext};

/// Entries are archived once they exceed this fraction of `snapshot_chunk_bytes`, which is 64 KiB by default.
const MIN_SIZE_DIVISOR: usize = 4;
/// A part of an archive is deleted once it has this many entries, because each deleted range slows the engine.
const MIN_DELETED_COUNT: u64 = 4096;

fn encode_key((shard_id, replica_id): ReplicaKey, index: u64) -> Vec<u8> {
    let family = if replica_id.is_standby() { STANDBY_ARCHIVE_FAMILY } else { TAIL_ARCHIVE_FAMILY };
    [&[family][..], &shard_id.0.to_be_bytes(), &replica_id.0.to_be_bytes(), &index.to_be_bytes()].concat()
}

/// The entries after `base_index`, up to `last_index`.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct EntryArchive {
    pub base_index: u64,
    pub last_index: u64,
}

impl EntryArchive {
    pub const ALL: EntryArchive = EntryArchive { base_index: 0, last_index: u64::MAX - 1 };

    /// Returns the stored entries up to `last_index`. Unreadable rows may be any of them. Blocks.
    pub fn load_bounds(engine: &dyn Engine, key: ReplicaKey, last_index: u64) -> StorageResult<EntryArchive> {
        let base_index = match (EntryArchive { base_index: 0, last_index }).read_entries(engine, key, 0) {
            Err(StorageError::DamagedRows(_)) => 0,
            first => first?.map_or(last_index, |first| first.get_base().index),
        };
        Ok(EntryArchive { base_index, last_index })
    }

    pub fn is_empty(self) -> bool {
        self.base_index >= self.last_index
    }

    pub fn build_span(self, key: ReplicaKey) -> KeySpan {
        (encode_key(key, self.base_index + 1), encode_key(key, self.last_index + 1))
    }

    /// Deletes the entries up to `released_index`, and adds the later ones of `log` up to `commit_index`. Either may
    /// wait for more entries.
    pub fn update_rows(
        &mut self,
        context: &ReplicaContext,
        key: ReplicaKey,
        log: &LogStore,
        released_index: u64,
        commit_index: u64,
    ) -> StorageResult<()> {
        let mut builder = WriteBatchBuilder::default();
        if !self.is_empty() && released_index >= self.last_index.min(self.base_index + MIN_DELETED_COUNT) {
            let (start, end) = EntryArchive { last_index: released_index, ..*self }.build_span(key);
            builder.delete_range(&start, &end);
            self.base_index = released_index.min(self.last_index);
        }
        let added =
            EntryArchive { base_index: self.last_index.max(released_index), last_index: commit_index };
        let min_bytes = context.settings.snapshot_chunk_bytes / MIN_SIZE_DIVISOR;
        if !added.is_empty() && log.exceeds_size(added.base_index + 1..commit_index + 1, min_bytes) {
            added.put_rows(key, log, &added.build_span(key), &mut builder);
            *self = if self.is_empty() { added } else { EntryArchive { last_index: commit_index, ..*self } };
        }
        if builder.get_size_bytes() == 0 { Ok(()) } else { context.engine.write(&[builder.take_batch()]) }
    }

    /// Adds the rows within `span`. `log` must have the archive's entries. Each row is the log record that restates
    /// its entry, which names the previous one.
    pub fn put_rows(self, key: ReplicaKey, log: &LogStore, span: &KeySpan, builder: &mut WriteBatchBuilder) {
        let base_index = self.base_index.clamp(log.get_base().index, log.get_last_index());
        for (entry, index) in log.iter_entries_after(base_index).zip(base_index..self.last_index) {
            let row_key = encode_key(key, index + 1);
            if (&span.0..&span.1).contains(&&row_key) {
                let applied =
                    EntryId { index, term: log.find_term(index).expect("the next entry is retained") };
                let change = LogChange::Checkpoint { applied, entries: vec![entry.clone()] };
                let record = ReplicaRecord {
                    shard_id: key.0,
                    replica_id: key.1,
                    vote_state: VoteState::default(),
                    change,
                };
                builder.put_row(&row_key, &codec::encode_stored(&LogRecord::Replica(record)));
            }
        }
    }

    /// Reads consecutive entries from the first that exists, until they exceed `max_bytes`. Blocks.
    pub fn read_entries(
        self,
        engine: &dyn Engine,
        key: ReplicaKey,
        max_bytes: usize,
    ) -> StorageResult<Option<LogStore>> {
        let ((start, end), mut log) = (self.build_span(key), None);
        engine.scan_fully(&start, &end, &mut |_, value| {
            let Ok(LogRecord::Replica(ReplicaRecord {
                change: LogChange::Checkpoint { applied, entries },
                ..
            })) = codec::decode(value)
            else {
                return ScanStep::Stop;
            };
            let log = log.get_or_insert_with(|| LogStore::new(applied));
            if log.get_end() != (applied.term, applied.index) {
                return ScanStep::Stop;
            }
            log.append_entries(applied.index + 1, entries);
            if log.get_size_bytes() > max_bytes { ScanStep::Stop } else { ScanStep::Continue }
        })?;
        Ok(log)
    }
}

/// Deletes the archived entries outside `retained_spans`. A crash can lose a deletion, or the record that needed
/// the entries. Blocks.
pub(crate) fn delete_other_archives(engine: &dyn Engine, retained_spans: Vec<KeySpan>) -> StorageResult<()> {
    let spans = [STANDBY_ARCHIVE_FAMILY, TAIL_ARCHIVE_FAMILY].map(|family| (vec![family], vec![family + 1]));
    for (start, end) in subtract_spans(spans.into(), retained_spans) {
        let is_empty = match engine.scan_fully(&start, &end, &mut |_, _| ScanStep::Stop) {
            Err(StorageError::DamagedRows(_)) => false,
            result => result?,
        };
        if !is_empty {
            let mut builder = WriteBatchBuilder::default();
            builder.delete_range(&start, &end);
            engine.write(&[builder.take_batch()])?;
        }
    }
    Ok(())
}
