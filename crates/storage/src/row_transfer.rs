//! Moves rows between the engines of two nodes as table data, bypassing the write buffers.
//!
//! An engine numbers its writes with a *change sequence*, which never decreases and means nothing to another engine.
//! It can export the rows that were written or deleted from a given sequence on.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Engine, KeySpan, StorageResult, WriteBatch};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExportSpan {
    pub start: Vec<u8>,
    pub end: Vec<u8>,
    /// The receiver has all changes below this sequence. `None` exports every row.
    pub first_sequence: Option<u64>,
}

/// The exported rows of the keys in `start..end`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableChunk {
    pub start: Vec<u8>,
    pub end: Vec<u8>,
    /// Whether these are all rows of the range. Otherwise they are changes, which include tombstones.
    pub is_replacement: bool,
    /// In the engine's own format.
    pub blocks: Bytes,
}

/// An immutable view of an engine, which is read once in key order.
pub trait RowExport: Send {
    /// Selects `spans`, which ascend, and frees the memory and files of other rows. A span whose changes are no
    /// longer known is exported in full. Call once, before any read. Blocks.
    fn select_spans(&mut self, spans: Vec<ExportSpan>) -> StorageResult<()>;
    /// Returns the next chunks, of about `chunk_bytes` at most. There are fewer than `max_count` only at the end.
    /// Blocks.
    fn read_chunks(&mut self, chunk_bytes: usize, max_count: usize) -> StorageResult<Vec<TableChunk>>;
    /// Returns an upper estimate of the chunks that remain, or `None` if none does.
    fn estimate_remaining_bytes(&self) -> Option<u64>;
}

/// Collects chunks beside the rows that they will replace. All methods block, and `engine` is the one that opened
/// the staging.
pub trait RowStaging: Send {
    /// Returns false if `chunk` is malformed, starts below the end of the previous one, or would fill the disk. The
    /// staging must then be dropped.
    fn add_chunk(&mut self, chunk: &TableChunk) -> StorageResult<bool>;
    /// If the latest chunk found the disk close to refusing puts, returns how many bytes could still be staged.
    fn find_last_spare_bytes(&self) -> Option<u64> {
        None
    }
    /// Makes the chunks so far durable, atomically with `progress` and after all earlier writes to the spans.
    fn commit_chunks(&mut self, engine: &dyn Engine, progress: Bytes) -> StorageResult<()>;
    /// Applies all chunks in order and then the puts of `batch`, atomically and durably. The spans must get no
    /// write until this returns, or until [`RowTransfer::discard_staging`].
    fn install_rows(self: Box<Self>, engine: &dyn Engine, batch: WriteBatch) -> StorageResult<()>;
}

/// No method waits for the disk.
pub trait RowTransfer {
    /// Returns a sequence that no later write is below.
    fn get_change_sequence(&self) -> u64;
    /// Keeps the changes from `first_sequence` on exportable, also after a restart, while their tombstones are a small
    /// part of the engine. Until the first call, the engine keeps none beyond a flush.
    fn retain_changes(&self, first_sequence: u64);
    fn create_export(&self) -> Box<dyn RowExport>;
    /// Returns an upper estimate of an export of `span`.
    fn estimate_export_bytes(&self, span: &ExportSpan) -> u64;

    /// Continues staging `id` after its committed chunks. Earlier handles of `id` no longer have any effect. All
    /// chunks and installed rows must be inside `spans`.
    fn open_staging(&self, id: u64, spans: Vec<KeySpan>) -> Box<dyn RowStaging>;
    /// Returns the `progress` of the latest [`RowStaging::commit_chunks`], unless it is installed or discarded.
    fn find_staging_progress(&self, id: u64) -> Option<Bytes>;
    /// Drops the chunks of staging `id`. Its handles no longer have any effect.
    fn discard_staging(&self, id: u64);
}
