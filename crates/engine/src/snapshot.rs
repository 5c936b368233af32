//! An immutable view of the engine.

use std::sync::Arc;

use bytes::Bytes;
use zonemeta_storage::{
    ExportSpan, KeySpan, RowReader, RowVisitor, ScanEnd, StorageResult, WriteBatchBuilder,
};

use crate::buffer::BufferCursor;
use crate::cursor::Cursor;
use crate::keys::Bounds;
use crate::reader::Reader;
use crate::store::{Store, Version};

/// A snapshot is stale once this many buffers after its newest one have been flushed too.
const STALE_FLUSH_COUNT: u64 = 1;

/// Returns a version with the partitions of `spans`, and one new buffer with their buffered changes. `limit` hides the later
/// writes to the first buffer of `version`.
pub fn copy_version(
    store: &Store,
    version: &Version,
    limit: u32,
    spans: &[ExportSpan],
) -> StorageResult<Version> {
    let mut builder = WriteBatchBuilder::default();
    for span in spans {
        let bounds = Bounds::new(&span.start, &span.end);
        for (index, buffer) in version.buffers.iter().enumerate().rev() {
            let mut cursor = BufferCursor::new(buffer, if index == 0 { limit } else { u32::MAX }, bounds);
            for range in cursor.list_deleted_ranges() {
                let overlap = range.get_bounds().intersect(bounds);
                builder.delete_range(overlap.start, overlap.end.unwrap_or(&span.end));
            }
            let mut is_on_row = cursor.seek(&span.start)?;
            while is_on_row {
                match cursor.get_value() {
                    _ if cursor.get_sequence() < span.first_sequence => {}
                    Some(value) => builder.put_row(cursor.get_key(), value),
                    None => builder.delete_row(cursor.get_key()),
                }
                is_on_row = cursor.advance()?;
            }
        }
    }
    let mut buffer = store.build_buffer(builder.take_batch())?;
    buffer.first_sequence = version.buffers[0].get_end_sequence();
    let is_needed =
        |bounds: Bounds<'_>| spans.iter().any(|span| bounds.overlaps(Bounds::new(&span.start, &span.end)));
    let layout = Arc::new(version.layout.select_partitions(is_needed));
    Ok(Version { buffers: [Arc::new(buffer)].into_iter().collect(), layout })
}

/// Keeps its version's buffers and tables until it is dropped.
pub struct Snapshot {
    store: Arc<Store>,
    version: Arc<Version>,
    /// The limit of the version's first buffer.
    limit: u32,
    /// Whether the only buffer is a copy.
    is_detached: bool,
}

impl Snapshot {
    pub fn new(store: Arc<Store>) -> Snapshot {
        let version = store.version.load_full();
        Snapshot { limit: version.buffers[0].get_limit(), store, version, is_detached: false }
    }

    fn get_reader(&self) -> Reader<'_> {
        Reader { store: &self.store, version: &self.version, limit: self.limit, block_reads: None }
    }
}

impl RowReader for Snapshot {
    fn get(&self, key: &[u8]) -> StorageResult<Option<Bytes>> {
        self.get_reader().read_value(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visitor: &mut RowVisitor<'_>) -> StorageResult<ScanEnd> {
        self.get_reader().scan_rows(start, end, visitor)
    }

    fn is_stale(&self) -> bool {
        let oldest_id = self.store.version.load().buffers.last().expect("a version has a buffer").id;
        !self.is_detached && self.version.buffers[0].id + STALE_FLUSH_COUNT < oldest_id
    }

    fn detach_spans(&self, spans: &[KeySpan]) -> StorageResult<Option<Arc<dyn RowReader>>> {
        if self.is_detached {
            return Ok(None);
        }
        let spans = spans.iter().cloned().map(|(start, end)| ExportSpan { start, end, first_sequence: None });
        let version = Arc::new(copy_version(&self.store, &self.version, self.limit, &Vec::from_iter(spans))?);
        Ok(Some(Arc::new(Snapshot {
            store: self.store.clone(),
            version,
            limit: u32::MAX,
            is_detached: true,
        })))
    }
}
