//! [`RowTransfer`] for the [`MemoryEngine`]. The blocks of a chunk are a [`WriteBatch`].

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;

use super::MemoryEngine;
use super::engine::{Rows, check_damage, iter_range};
use crate::{
    Engine, ExportSpan, KeySpan, RowExport, RowStaging, RowTransfer, StorageResult, TableChunk, WriteBatch,
    WriteBatchBuilder,
};

#[derive(Clone, Default)]
pub(super) struct TransferState {
    pub sequence: u64,
    /// The sequence of each key's latest change. A crash leaves those of lost writes, which only enlarges an export.
    pub changes: Arc<BTreeMap<Bytes, u64>>,
    horizon: u64,
    stagings: BTreeMap<u64, (Bytes, Vec<WriteBatch>)>,
    /// The number of each staging's valid handle.
    handle_numbers: BTreeMap<u64, u64>,
    peak_staged_bytes: u64,
}

impl TransferState {
    fn invalidate_handles(&mut self, id: u64) -> u64 {
        *self.handle_numbers.entry(id).and_modify(|number| *number += 1).or_default()
    }
}

impl MemoryEngine {
    /// Returns the largest size that a staging has had.
    pub fn get_peak_staged_bytes(&self) -> u64 {
        self.lock_state().transfer.peak_staged_bytes
    }
}

impl RowTransfer for MemoryEngine {
    fn get_change_sequence(&self) -> u64 {
        self.lock_state().transfer.sequence
    }

    fn retain_changes(&self, first_sequence: u64) {
        let transfer = &mut self.lock_state().transfer;
        transfer.horizon = transfer.horizon.max(first_sequence.min(transfer.sequence));
    }

    fn create_export(&self) -> Box<dyn RowExport> {
        let state = self.lock_state();
        let (rows, changes) = (state.rows.clone(), state.transfer.changes.clone());
        Box::new(MemoryExport {
            rows,
            changes,
            damaged_spans: state.damaged_spans.clone(),
            horizon: state.transfer.horizon,
            spans: VecDeque::new(),
        })
    }

    fn estimate_export_bytes(&self, span: &ExportSpan) -> u64 {
        self.estimate_size_bytes(&span.start, &span.end)
    }

    fn open_staging(&self, id: u64, _spans: Vec<KeySpan>) -> Box<dyn RowStaging> {
        let transfer = &mut self.lock_state().transfer;
        let batches = transfer.stagings.get(&id).map(|(_, batches)| batches.clone()).unwrap_or_default();
        let (engine, handle_number) = (MemoryEngine(self.0.clone()), transfer.invalidate_handles(id));
        Box::new(MemoryStaging { engine, id, handle_number, batches })
    }

    fn find_staging_progress(&self, id: u64) -> Option<Bytes> {
        self.lock_state().transfer.stagings.get(&id).map(|(progress, _)| progress.clone())
    }

    fn discard_staging(&self, id: u64) {
        let transfer = &mut self.lock_state().transfer;
        transfer.invalidate_handles(id);
        transfer.stagings.remove(&id);
    }
}

struct MemoryExport {
    rows: Arc<Rows>,
    changes: Arc<BTreeMap<Bytes, u64>>,
    damaged_spans: Vec<KeySpan>,
    horizon: u64,
    spans: VecDeque<ExportSpan>,
}

impl RowExport for MemoryExport {
    fn select_spans(&mut self, spans: Vec<ExportSpan>) -> StorageResult<()> {
        self.spans = spans.into();
        self.spans.iter_mut().for_each(|span| _ = span.first_sequence.take_if(|first| *first < self.horizon));
        Ok(())
    }

    fn read_chunks(&mut self, chunk_bytes: usize, max_count: usize) -> StorageResult<Vec<TableChunk>> {
        let mut chunks = Vec::new();
        while let Some(span) = self.spans.pop_front_if(|_| chunks.len() < max_count) {
            let (mut builder, mut end) = (WriteBatchBuilder::default(), span.end.clone());
            let changes = iter_range(&self.changes, &span.start, &span.end);
            for (key, _) in changes.filter(|&(_, &sequence)| Some(sequence) >= span.first_sequence) {
                if builder.get_size_bytes() >= chunk_bytes {
                    end = key.to_vec();
                    self.spans.push_front(ExportSpan { start: end.clone(), ..span.clone() });
                    break;
                }
                check_damage(&self.damaged_spans, key)?;
                match self.rows.get(key) {
                    Some(value) => builder.put_row(key, value),
                    None if span.first_sequence.is_some() => builder.delete_row(key),
                    None => {}
                }
            }
            let (is_replacement, blocks) = (span.first_sequence.is_none(), builder.take_batch().0);
            chunks.push(TableChunk { start: span.start, end, is_replacement, blocks });
        }
        Ok(chunks)
    }

    fn estimate_remaining_bytes(&self) -> Option<u64> {
        let rows = self.spans.iter().flat_map(|span| iter_range(&self.rows, &span.start, &span.end));
        (!self.spans.is_empty()).then(|| rows.map(|(key, value)| (key.len() + value.len()) as u64).sum())
    }
}

struct MemoryStaging {
    engine: MemoryEngine,
    id: u64,
    handle_number: u64,
    batches: Vec<WriteBatch>,
}

impl MemoryStaging {
    fn sum_staged_bytes(&self) -> u64 {
        self.batches.iter().map(|batch| batch.0.len() as u64).sum()
    }

    fn is_valid(&self) -> bool {
        self.engine.lock_state().transfer.handle_numbers[&self.id] == self.handle_number
    }
}

impl RowStaging for MemoryStaging {
    fn add_chunk(&mut self, chunk: &TableChunk) -> StorageResult<bool> {
        let (mut builder, batch) = (WriteBatchBuilder::default(), WriteBatch(chunk.blocks.clone()));
        if chunk.is_replacement {
            builder.delete_range(&chunk.start, &chunk.end);
        }
        let is_well_formed = batch.iter_changes().all(|change| change.is_ok());
        self.batches.extend([builder.take_batch(), batch]);
        let peak_bytes = self.engine.get_peak_staged_bytes().max(self.sum_staged_bytes());
        self.engine.lock_state().transfer.peak_staged_bytes = peak_bytes;
        Ok(is_well_formed && self.find_last_spare_bytes() != Some(0))
    }

    fn find_last_spare_bytes(&self) -> Option<u64> {
        let (space, staged_bytes) = (self.engine.get_faults().staging_space?, self.sum_staged_bytes());
        (staged_bytes >= space.nearly_full_bytes).then_some(space.max_bytes.saturating_sub(staged_bytes))
    }

    fn commit_chunks(&mut self, engine: &dyn Engine, progress: Bytes) -> StorageResult<()> {
        engine.flush()?;
        if self.is_valid() {
            self.engine.lock_state().transfer.stagings.insert(self.id, (progress, self.batches.clone()));
        }
        Ok(())
    }

    fn install_rows(mut self: Box<Self>, engine: &dyn Engine, batch: WriteBatch) -> StorageResult<()> {
        engine.flush()?;
        if self.is_valid() {
            self.batches.push(batch);
            engine.write(&self.batches)?;
            engine.discard_staging(self.id);
        }
        engine.flush()
    }
}
