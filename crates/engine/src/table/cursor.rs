//! Iterates over the rows of a table.

use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;
use zonemeta_storage::StorageResult;

use super::Table;
use super::block::{slice_value, split_block, verify_block};
use super::entries::{Entry, MalformedError, search_entries};
use crate::CHUNK_BYTES;
use crate::cache::Caches;
use crate::cursor::Cursor;

/// Covers the key list of a typical block.
const PREFETCHED_BYTES: usize = 512;

pub struct TableCursor<'a> {
    table: &'a Table,
    end: Option<&'a [u8]>,
    /// `None` for bulk reads, which read ahead instead.
    caches: Option<&'a Caches>,
    block_index: usize,
    /// Computed when the cursor first leaves a block, which most scans never do.
    end_block_index: Option<usize>,
    /// The plain form of the current block.
    block: Bytes,
    entry: Entry,
    key: SmallVec<[u8; 96]>,
    /// The stored blocks of the last read, and their file offset.
    chunk: (Bytes, usize),
}

impl<'a> TableCursor<'a> {
    pub fn new(table: &'a Table, end: Option<&'a [u8]>, caches: Option<&'a Caches>) -> TableCursor<'a> {
        TableCursor {
            table,
            end,
            caches,
            block_index: usize::MAX,
            end_block_index: None,
            block: Bytes::new(),
            entry: Entry::default(),
            key: SmallVec::new(),
            chunk: (Bytes::new(), 0),
        }
    }

    fn get_end_block_index(&mut self) -> usize {
        *self.end_block_index.get_or_insert_with(|| self.table.count_blocks_before(self.end))
    }

    fn load_block(&mut self, block_index: usize) -> StorageResult<()> {
        let table = self.table;
        self.block_index = block_index;
        self.entry = Entry::default();
        if let Some(block) = self.caches.and_then(|caches| caches.get_block(table.get_id(), block_index)) {
            crate::prefetch_bytes(&block[..block.len().min(PREFETCHED_BYTES)]);
            self.block = block;
            return Ok(());
        }
        let extent = table.index.get_extent(block_index);
        let stored = self.read_stored_block(extent.clone())?;
        let contents = verify_block(table.get_id(), extent.start as u64, &stored);
        self.block =
            contents.map_err(|MalformedError| table.describe_damage(block_index))?.into_plain(stored);
        if let Some(caches) = self.caches {
            caches.insert_block(table.get_id(), block_index, self.block.clone());
        }
        Ok(())
    }

    /// A bulk read grows fourfold while the cursor advances, up to a chunk.
    fn read_stored_block(&mut self, extent: Range<usize>) -> StorageResult<Bytes> {
        let chunk_extent = self.chunk.1..self.chunk.1 + self.chunk.0.len();
        if extent.start < chunk_extent.start || extent.end > chunk_extent.end {
            let mut end = extent.end;
            if self.caches.is_none() && extent.start <= chunk_extent.end {
                let last_block_index = self.get_end_block_index().saturating_sub(1);
                let read_ahead_end = extent.start + (4 * chunk_extent.len()).min(CHUNK_BYTES);
                end = end.max(read_ahead_end.min(self.table.index.get_extent(last_block_index).end));
            }
            let mut buffer = vec![0; end - extent.start];
            self.table.read_at(extent.start, &mut buffer)?;
            self.chunk = (buffer.into(), extent.start);
        }
        Ok(self.chunk.0.slice(extent.start - self.chunk.1..extent.end - self.chunk.1))
    }

    /// Moves to the entry that `find_entry` returns from the key list, if any. `key` holds its shared bytes.
    #[inline]
    fn move_in_block(
        &mut self,
        find_entry: impl FnOnce(&Entry, &[u8]) -> Result<Option<Entry>, MalformedError>,
    ) -> StorageResult<bool> {
        let move_to_entry = || {
            let (list, values) = split_block(&self.block)?;
            let Some(entry) = find_entry(&self.entry, list)? else { return Ok(false) };
            slice_value(values, &entry)?;
            if entry.shared_length > self.key.len() {
                return Err(MalformedError);
            }
            self.key.truncate(entry.shared_length);
            self.key.extend_from_slice(&list[entry.suffix.clone()]);
            self.entry = entry;
            Ok(true)
        };
        move_to_entry().map_err(|MalformedError| self.table.describe_damage(self.block_index))
    }

    /// Continues in the following blocks unless `is_on_row`. Returns whether the cursor is within its bounds.
    #[inline]
    fn finish_move(&mut self, mut is_on_row: bool) -> StorageResult<bool> {
        while !is_on_row {
            if self.block_index + 1 >= self.get_end_block_index() {
                return Ok(false);
            }
            self.load_block(self.block_index + 1)?;
            is_on_row = self.move_in_block(Entry::decode_next)?;
        }
        let is_in_inner_block = self.end_block_index.is_some_and(|end| self.block_index + 1 < end);
        Ok(is_in_inner_block || self.end.is_none_or(|end| &self.key[..] < end))
    }
}

impl Cursor for TableCursor<'_> {
    fn seek(&mut self, key: &[u8]) -> StorageResult<bool> {
        let block_index = self.table.index.find_block(key);
        if block_index != self.block_index {
            self.load_block(block_index)?;
        }
        self.key.clear();
        self.key.extend_from_slice(key);
        let is_on_row = self.move_in_block(|_, list| Ok(search_entries(list, key)?.entry))?;
        self.finish_move(is_on_row)
    }

    fn advance(&mut self) -> StorageResult<bool> {
        let is_on_row = self.move_in_block(Entry::decode_next)?;
        self.finish_move(is_on_row)
    }

    fn get_key(&self) -> &[u8] {
        &self.key
    }

    fn get_value(&self) -> Option<&[u8]> {
        let value = split_block(&self.block).and_then(|(_, values)| slice_value(values, &self.entry));
        value.expect("the cursor validated its entry")
    }
}
