//! Writes received blocks to tables that the manifest lists but no read sees, and later adds them to the layout.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use zonemeta_storage::{Engine, KeySpan, RowChange, RowStaging, StorageResult, TableChunk, WriteBatch};

use crate::buffer::BufferCursor;
use crate::cursor::Cursor;
use crate::flush::{GARBAGE_SAMPLE_INTERVAL, find_older_row_bytes};
use crate::keys::Bounds;
use crate::layout::Layout;
use crate::space::compute_max_table_bytes;
use crate::store::Store;
use crate::table::{Table, TableWriter, get_table_path};

/// `T` is a table, or its ID in the manifest.
#[derive(Clone, Serialize, Deserialize)]
pub struct Staging<T = Arc<Table>> {
    pub progress: Bytes,
    /// Oldest first.
    passes: Vec<Pass<T>>,
}

/// The chunks of one handle, which do not overlap.
#[derive(Clone, Serialize, Deserialize)]
struct Pass<T = Arc<Table>> {
    replaced_spans: Vec<KeySpan>,
    tables: Vec<T>,
    /// The estimated size of the rows that the tables supersede, by the start of their partition.
    garbage: BTreeMap<Vec<u8>, u64>,
}

impl<T> Staging<T> {
    pub fn iter_tables(&self) -> impl Iterator<Item = &T> {
        self.passes.iter().flat_map(|pass| &pass.tables)
    }

    /// Returns `None` if `convert` does.
    pub fn convert_tables<U>(&self, convert: impl Fn(&T) -> Option<U>) -> Option<Staging<U>> {
        let convert_pass = |pass: &Pass<T>| {
            let tables = pass.tables.iter().map(&convert).collect::<Option<_>>()?;
            Some(Pass { replaced_spans: pass.replaced_spans.clone(), tables, garbage: pass.garbage.clone() })
        };
        let passes = self.passes.iter().map(convert_pass).collect::<Option<_>>()?;
        Some(Staging { progress: self.progress.clone(), passes })
    }
}

#[derive(Default)]
pub struct StagingRegistry {
    /// The number of each staging's valid handle. It is locked while a handle edits the layout.
    handle_numbers: Mutex<BTreeMap<u64, u64>>,
    /// Unfinished tables. A worker may drop a handle, and must not remove a file.
    abandoned_table_ids: Mutex<Vec<u64>>,
}

impl Store {
    pub fn discard_staging(&self, id: u64) {
        let mut handle_numbers = self.stagings.handle_numbers.lock();
        handle_numbers.remove(&id);
        if self.get_layout().stagings.contains_key(&id) {
            self.edit_layout(None, false, |layout| _ = layout.stagings.remove(&id));
            self.request_manifest_save();
        }
    }

    pub fn remove_abandoned_tables(&self) -> StorageResult<()> {
        let ids = std::mem::take(&mut *self.stagings.abandoned_table_ids.lock());
        Ok(ids.into_iter().try_for_each(|id| self.fs.remove_file(&get_table_path(&self.directory, id)))?)
    }
}

pub struct StagingHandle {
    store: Arc<Store>,
    id: u64,
    handle_number: u64,
    spans: Vec<KeySpan>,
    earlier_passes: Vec<Pass>,
    pass: Pass,
    writer: TableWriter<Arc<Store>>,
    end_key: Vec<u8>,
    last_spare_bytes: Option<u64>,
}

impl StagingHandle {
    pub fn open(store: Arc<Store>, id: u64, spans: Vec<KeySpan>) -> StagingHandle {
        let handle_number = store.allocate_table_id();
        store.stagings.handle_numbers.lock().insert(id, handle_number);
        let earlier_passes = store.get_layout().stagings.get(&id).map(|staging| staging.passes.clone());
        StagingHandle {
            id,
            handle_number,
            spans,
            earlier_passes: earlier_passes.unwrap_or_default(),
            pass: Pass { replaced_spans: Vec::new(), tables: Vec::new(), garbage: BTreeMap::new() },
            writer: TableWriter::new(store.clone()),
            end_key: Vec::new(),
            last_spare_bytes: None,
            store,
        }
    }

    fn iter_bounds(&self) -> impl Iterator<Item = Bounds<'_>> {
        self.spans.iter().map(|(start, end)| Bounds::new(start, end))
    }

    fn has_buffered_writes(&self) -> StorageResult<bool> {
        for buffer in &self.store.version.load_full().buffers {
            for bounds in self.iter_bounds() {
                let mut cursor = BufferCursor::new(buffer, u32::MAX, bounds);
                if !cursor.list_deleted_ranges().is_empty() || cursor.seek(bounds.start)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn finish_table(&mut self) -> StorageResult<()> {
        let writer = std::mem::replace(&mut self.writer, TableWriter::new(self.store.clone()));
        if let Some(table) = writer.finish_table(&mut |_| Ok(()))?.map(Arc::new) {
            self.store.edit_layout(Some(&table), false, |_| ());
            self.pass.tables.push(table);
        }
        Ok(())
    }

    /// Ends the open table, and moves the earlier writes to the spans into the layout. Returns all passes.
    fn finish_passes(&mut self, engine: &dyn Engine) -> StorageResult<Vec<Pass>> {
        self.finish_table()?;
        if self.has_buffered_writes()? {
            engine.flush()?;
        }
        Ok(self.earlier_passes.iter().chain([&self.pass]).cloned().collect())
    }

    /// Does not call `edit` if this handle is no longer valid.
    fn edit_durably(&self, table: Option<&Arc<Table>>, edit: impl FnOnce(&mut Layout)) -> StorageResult<()> {
        let handle_numbers = self.store.stagings.handle_numbers.lock();
        let is_valid = handle_numbers.get(&self.id) == Some(&self.handle_number);
        self.store.edit_layout(table, false, |layout| _ = is_valid.then(|| edit(layout)));
        drop(handle_numbers);
        self.store.coordinator.wake_threads();
        self.store.save_manifest()
    }

    fn collect_puts<'a>(&self, batch: &'a WriteBatch) -> StorageResult<BTreeMap<&'a [u8], &'a [u8]>> {
        let mut rows = BTreeMap::new();
        for change in batch.iter_changes() {
            match change? {
                RowChange::Put { key, value } => rows.insert(key, value),
                change => panic!("staging {} installs {change:?}; expected a put", self.id),
            };
        }
        Ok(rows)
    }

    fn write_table(&self, rows: &BTreeMap<&[u8], &[u8]>) -> StorageResult<Option<Arc<Table>>> {
        let mut writer = TableWriter::new(&*self.store);
        for (key, value) in rows {
            writer.add_row(key, self.store.hash_key(key), Some(value), None, &mut |_| Ok(()))?;
        }
        Ok(writer.finish_table(&mut |_| Ok(()))?.map(Arc::new))
    }
}

impl RowStaging for StagingHandle {
    fn add_chunk(&mut self, chunk: &TableChunk) -> StorageResult<bool> {
        let is_inside = |(start, end): &KeySpan| *start <= chunk.start && chunk.end <= *end;
        if chunk.start < self.end_key || chunk.end <= chunk.start || !self.spans.iter().any(is_inside) {
            return Ok(false);
        }
        let space = self.store.measure_space()?;
        // The unreleased log and its flushes must still fit.
        let spare_bytes = space.spare_bytes.saturating_sub(4 * self.store.options.buffer_bytes as u64);
        self.last_spare_bytes = space.is_nearly_full.then_some(spare_bytes);
        if spare_bytes <= chunk.blocks.len() as u64 {
            return Ok(false);
        }
        self.end_key.clone_from(&chunk.end);
        match self.pass.replaced_spans.last_mut() {
            _ if !chunk.is_replacement => {}
            Some((_, end)) if *end == chunk.start => end.clone_from(&chunk.end),
            _ => self.pass.replaced_spans.push((chunk.start.clone(), chunk.end.clone())),
        }
        let layout = self.store.get_layout();
        // A full disk has room to rewrite only a table of this size.
        if self.writer.get_size_bytes() >= compute_max_table_bytes(&layout, &self.store.options) {
            self.finish_table()?;
        }
        self.writer.add_chunk(&chunk.blocks, Bounds::new(&chunk.start, &chunk.end), |key, hash| {
            if !chunk.is_replacement && hash.is_multiple_of(GARBAGE_SAMPLE_INTERVAL) {
                let partition = &layout.get_partitions()[layout.find_partition(key)];
                if let Some(row_bytes) = find_older_row_bytes(&partition.runs, hash) {
                    *self.pass.garbage.entry(partition.start.clone()).or_default() +=
                        row_bytes * GARBAGE_SAMPLE_INTERVAL;
                }
            }
        })
    }

    fn find_last_spare_bytes(&self) -> Option<u64> {
        self.last_spare_bytes
    }

    fn commit_chunks(&mut self, engine: &dyn Engine, progress: Bytes) -> StorageResult<()> {
        let staging = Arc::new(Staging { progress, passes: self.finish_passes(engine)? });
        self.edit_durably(None, |layout| _ = layout.stagings.insert(self.id, staging))
    }

    fn install_rows(mut self: Box<Self>, engine: &dyn Engine, batch: WriteBatch) -> StorageResult<()> {
        let rows = self.collect_puts(&batch)?;
        let (passes, batch_table) = (self.finish_passes(engine)?, self.write_table(&rows)?);
        let is_in_spans = |partition: Bounds<'_>| self.iter_bounds().any(|bounds| partition.overlaps(bounds));
        self.edit_durably(batch_table.as_ref(), |layout| {
            for pass in &passes {
                pass.replaced_spans
                    .iter()
                    .for_each(|(start, end)| layout.delete_range(Bounds::new(start, end)));
                pass.tables.iter().for_each(|table| layout.add_newest_table(table, is_in_spans));
                pass.garbage.iter().for_each(|(start, &size_bytes)| layout.add_garbage(start, size_bytes));
            }
            batch_table.iter().for_each(|table| layout.add_newest_table(table, is_in_spans));
            if let Some(local_rows) = layout.local_rows.as_mut().map(Arc::make_mut) {
                let replaced_spans = passes.iter().flat_map(|pass| &pass.replaced_spans);
                replaced_spans.for_each(|(start, end)| local_rows.delete_range(Bounds::new(start, end)));
                rows.iter().for_each(|(key, value)| local_rows.set_row(key, Some(value)));
            }
            layout.stagings.remove(&self.id);
        })
    }
}

impl Drop for StagingHandle {
    fn drop(&mut self) {
        self.store.stagings.abandoned_table_ids.lock().extend(self.writer.abandon_file());
    }
}
