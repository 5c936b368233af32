//! Reads all stored bytes from the device in turn, so that damage is found while peers still have the rows.

use std::sync::Arc;
use std::time::Duration;

use zonemeta_storage::{KeySpan, StorageError, StorageResult, intersect_spans, subtract_spans};

use crate::buffer::WriteBuffer;
use crate::keys::{Bounds, KeyRange};
use crate::layout::Layout;
use crate::store::Store;
use crate::table::{Table, get_table_path, open_table_file, tolerate_missing_file};
use crate::{CHUNK_BYTES, Pace};

/// Four reads per second. A pass over 30 GB then takes eight hours.
const MIN_BYTES_PER_SECOND: f64 = (1 << 20) as f64;
const MAX_PASS_DURATION: Duration = Duration::from_secs(24 * 3600);

/// The progress of a pass. It visits tables by descending ID, so that later ones do not prolong it.
#[derive(Clone, Copy)]
pub struct ScrubPosition {
    table_id: u64,
    block_index: usize,
}

impl Default for ScrubPosition {
    fn default() -> ScrubPosition {
        ScrubPosition { table_id: u64::MAX, block_index: 0 }
    }
}

impl Store {
    /// Verifies the next chunk. Returns false at the end of a pass; the next call starts another.
    pub fn run_scrub(&self, pace: &mut Pace<'_>) -> StorageResult<bool> {
        let mut position = self.scrub_position.lock();
        let layout = self.get_layout();
        let tables = layout.iter_runs().map(|run| &run.table);
        let table =
            tables.filter(|table| table.get_id() <= position.table_id).max_by_key(|table| table.get_id());
        let Some(table) = table.cloned() else {
            *position = ScrubPosition::default();
            return self.scrub_manifest().map(|()| false);
        };
        drop(layout);
        let table_id = table.get_id();
        let first_index = if table_id == position.table_id { position.block_index } else { 0 };
        let reader =
            tolerate_missing_file(self.fs.open_direct_reader(&get_table_path(&self.directory, table_id)))?;
        *position = ScrubPosition {
            table_id,
            block_index: table.scrub_blocks(&*reader, first_index..table.get_block_count(), pace)?,
        };
        if position.block_index == table.get_block_count() {
            *position = ScrubPosition { table_id: table_id.saturating_sub(1), block_index: 0 };
            table.scrub_metadata((&*self.fs, &self.directory), &*reader, pace)?;
        }
        Ok(true)
    }

    /// See [`zonemeta_storage::Engine::scrub_span`].
    pub fn scrub_span(&self, span: &KeySpan) -> StorageResult<()> {
        let (layout, bounds) = (self.get_layout(), Bounds::new(&span.0, &span.1));
        if bounds.is_empty() {
            return Ok(());
        }
        for index in layout.find_partitions(bounds) {
            for table in layout.get_partitions()[index].runs.iter().map(|run| &run.table) {
                let mut blocks = table.find_blocks(layout.get_bounds(index).intersect(bounds));
                let path = get_table_path(&self.directory, table.get_id());
                let reader = tolerate_missing_file(self.fs.open_direct_reader(&path))?;
                while !blocks.is_empty() {
                    blocks.start = table.scrub_blocks(&*reader, blocks.clone(), &mut |_| Ok(()))?;
                }
            }
        }
        drop(layout);
        let check_damage =
            |spans: Vec<KeySpan>| match spans.iter().find_map(|other| intersect_spans(other, span)) {
                Some(damaged) => Err(StorageError::DamagedRows(format!("span {damaged:?}"))),
                None => Ok(()),
            };
        check_damage(self.list_damaged_spans())?;
        let check_stored_damage = || check_damage(list_stored_damage(&self.get_layout()));
        if check_stored_damage().is_err() {
            // Only a write buffer has the repair. Without space for its flush, the span stays damaged.
            let buffer_id = self.request_flush();
            while !self.coordinator.is_durable(buffer_id) && self.run_flush(&mut |_| Ok(()))? {}
            check_stored_damage()?;
        }
        // Until then, a crash would restore the tables that a flush or a merge has replaced.
        self.save_manifest()
    }

    /// Reads the damaged blocks again while any range awaits repair. A read error can pass, and may have hit the same
    /// range on every replica. Returns false if no range is damaged.
    pub fn recheck_damage(&self) -> StorageResult<bool> {
        if self.list_damaged_spans().is_empty() {
            return Ok(false);
        }
        for (&id, table) in &self.get_layout().list_stored_tables() {
            if table.is_salvaged {
                self.reopen_table(table)?;
            } else if table.has_damage(Bounds { start: &[], end: None }) {
                let path = get_table_path(&self.directory, id);
                table.recheck_blocks(&*tolerate_missing_file(self.fs.open_direct_reader(&path))?)?;
            }
        }
        Ok(true)
    }

    /// Replaces `salvaged` if its stored metadata is readable again.
    fn reopen_table(&self, salvaged: &Arc<Table>) -> StorageResult<()> {
        if salvaged.reopened_table.get().is_none() {
            let reader = open_table_file(&*self.fs, &self.directory, salvaged.get_id())?;
            if let Some(table) = Table::read_metadata(salvaged.descriptor, reader)? {
                salvaged.reopened_table.get_or_init(|| table.into());
            }
        }
        if let Some(table) = salvaged.reopened_table.get() {
            let is_salvaged = |other: &&mut Arc<Table>| Arc::ptr_eq(other, salvaged);
            self.tables.lock().iter_mut().filter(is_salvaged).for_each(|other| *other = table.clone());
            self.edit_layout(None, false, |layout| layout.replace_table(salvaged, table));
        }
        Ok(())
    }

    /// Returns the time between two calls of [`Store::run_scrub`] within a pass.
    pub fn compute_scrub_delay(&self) -> Duration {
        let required_rate = self.get_layout().get_size_bytes() as f64 / MAX_PASS_DURATION.as_secs_f64();
        Duration::from_secs_f64(CHUNK_BYTES as f64 / required_rate.max(MIN_BYTES_PER_SECOND))
    }

    /// Returns the keys that damaged blocks cover and no range deletion has replaced.
    pub fn list_damaged_spans(&self) -> Vec<KeySpan> {
        let version = self.version.load();
        let spans = list_stored_damage(&version.layout);
        if spans.is_empty() {
            return spans;
        }
        let deleted_ranges = version.buffers.iter().flat_map(|buffer| buffer.list_deleted_ranges());
        subtract_spans(spans, deleted_ranges.map(|(range, _)| convert_range(range)).collect())
    }

    /// Whether the first buffer replaces damaged rows. No log has those changes, so a crash would restore the damage.
    pub fn has_buffered_repair(&self) -> bool {
        let version = self.version.load();
        has_repair(&version.buffers[0], &version.layout)
    }

    /// See [`zonemeta_storage::Engine::has_unflushed_repair`].
    pub fn has_unflushed_repair(&self) -> bool {
        let version = self.version.load();
        let oldest_id = version.buffers.last().expect("a version has a buffer").id;
        // A flush removes its buffer before it saves the manifest.
        !self.coordinator.is_durable(oldest_id - 1)
            || version.buffers.iter().any(|buffer| has_repair(buffer, &version.layout))
    }
}

/// Whether `buffer` deletes a range that is damaged in `layout`.
fn has_repair(buffer: &WriteBuffer, layout: &Layout) -> bool {
    let deleted_ranges = buffer.list_deleted_ranges();
    if deleted_ranges.is_empty() {
        return false;
    }
    let damaged_spans = list_stored_damage(layout);
    let mut deleted_spans = deleted_ranges.into_iter().map(|(range, _)| convert_range(range));
    deleted_spans
        .any(|deleted| damaged_spans.iter().any(|damaged| intersect_spans(damaged, &deleted).is_some()))
}

pub fn convert_range(range: KeyRange) -> KeySpan {
    (range.start, range.end.expect("the range has an end"))
}

/// Returns the keys that the known damaged blocks of `layout` cover.
fn list_stored_damage(layout: &Layout) -> Vec<KeySpan> {
    let mut spans = Vec::new();
    for (index, partition) in layout.get_partitions().iter().enumerate() {
        let bounds = layout.get_bounds(index);
        let ranges = partition.runs.iter().flat_map(|run| run.table.list_damaged_ranges(bounds));
        spans.extend(ranges.map(convert_range));
    }
    spans
}
