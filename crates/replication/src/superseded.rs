//! Which replicas and standbys a recovery has stopped, and what they hold.

use std::collections::BTreeMap;
use std::sync::Arc;

use zonemeta_protocol::{Position, RecoveryFences, ShardId, codec};
use zonemeta_storage::{KeySpan, RowReader, ScanStep, StorageResult, WriteBatchBuilder, subtract_spans};

use crate::archive::EntryArchive;
use crate::command::Command;
use crate::log_record::{LogChange, ReplicaRecord, StoredEntry};
use crate::rollback::ReplicaKey;
use crate::{LogRecord, ReplicaContext};

const TARGET_BATCH_BYTES: usize = 256 << 10;

/// What a worker knows of recoveries, as of its latest tick.
#[derive(Default)]
pub struct RecoveryView {
    pub fences: Arc<RecoveryFences>,
    /// The eras of the recovered shards that supersede the worker's replicas, and that of a recovered controller. A
    /// recovery by release 0.3.0 or earlier has no fence.
    pub recovered_eras: BTreeMap<ShardId, u64>,
}

impl RecoveryView {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.recovered_eras.is_empty() && self.fences.count_fences() == 0
    }

    /// Returns the lowest era in which the shard that begins at `start` may run.
    #[inline]
    pub(crate) fn find_min_era(&self, shard_id: ShardId, start: &Position) -> u64 {
        let recovered_era = self.recovered_eras.get(&shard_id).copied().unwrap_or_default();
        recovered_era.max(self.fences.find_min_era(shard_id, start))
    }

    /// No object shard serves with the catalog of an earlier era.
    #[inline]
    pub fn get_controller_era(&self) -> u64 {
        self.find_min_era(ShardId::CONTROLLER, &Position::default())
    }
}

type BatchVisitor<'a> = dyn FnMut(&[u8]) -> StorageResult<()> + 'a;

/// The rows and the log of a stopped replica or standby, for another thread.
pub struct SupersededData {
    key: ReplicaKey,
    pub(crate) name_suffix: &'static str,
    snapshot: Arc<dyn RowReader>,
    row_spans: Vec<KeySpan>,
    archive_spans: Vec<KeySpan>,
    /// Those after the archived ones. Repeating an applied entry is harmless, because the later ones follow.
    entries: Vec<StoredEntry>,
}

impl SupersededData {
    /// Omits the rows that are known to be damaged.
    pub(crate) fn new(
        context: &ReplicaContext,
        key: ReplicaKey,
        row_spans: Vec<KeySpan>,
        archive: EntryArchive,
        entries: Vec<StoredEntry>,
    ) -> SupersededData {
        let archive_spans = Vec::from_iter((!archive.is_empty()).then(|| archive.build_span(key)));
        let [row_spans, archive_spans] = [row_spans, archive_spans]
            .map(|spans| subtract_spans(spans, context.engine.list_damaged_spans()));
        SupersededData {
            key,
            name_suffix: "",
            snapshot: context.engine.clone().create_snapshot(),
            row_spans,
            archive_spans,
            entries,
        }
    }

    pub fn format_name(&self) -> String {
        format!("shard-{}-replica-{:x}{}", self.key.0, self.key.1.0, self.name_suffix)
    }

    /// Visits encoded write batches: the rows, and then the changes of each entry. Blocks.
    pub fn visit_batches(&self, visit_batch: &mut BatchVisitor<'_>) -> StorageResult<()> {
        let mut builder = WriteBatchBuilder::default();
        self.visit_rows(&self.row_spans, |key, value| {
            if builder.get_size_bytes() >= TARGET_BATCH_BYTES {
                visit_batch(&builder.take_batch().0)?;
            }
            builder.put_row(key, value);
            Ok(())
        })?;
        visit_batch(&builder.take_batch().0)?;
        self.visit_rows(&self.archive_spans, |_, value| match codec::decode(value)? {
            LogRecord::Replica(ReplicaRecord { change: LogChange::Checkpoint { entries, .. }, .. }) => {
                visit_entries(&entries, visit_batch)
            }
            _ => Ok(()),
        })?;
        visit_entries(&self.entries, visit_batch)
    }

    fn visit_rows(
        &self,
        spans: &[KeySpan],
        mut visit_row: impl FnMut(&[u8], &[u8]) -> StorageResult<()>,
    ) -> StorageResult<()> {
        spans.iter().try_for_each(|(start, end)| {
            let mut result = Ok(());
            self.snapshot.scan_fully(start, end, &mut |key, value| {
                result = visit_row(key, value);
                if result.is_ok() { ScanStep::Continue } else { ScanStep::Stop }
            })?;
            result
        })
    }
}

fn visit_entries(entries: &[StoredEntry], visit_batch: &mut BatchVisitor<'_>) -> StorageResult<()> {
    entries.iter().try_for_each(|entry| match codec::decode(&entry.data) {
        Ok(Command::ChangeRows { batch, .. }) => visit_batch(batch),
        _ => Ok(()),
    })
}
