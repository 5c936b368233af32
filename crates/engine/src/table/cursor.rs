//! Iterates over the rows of a table.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use zonemeta_storage::{BlockReads, MAX_EXTENT_BYTES, StorageResult};

use super::block::{OpenBlock, join_block, open_block, slice_value, split_block};
use super::entries::{Entry, MalformedError, search_entries};
use super::packing::PackedRows;
use super::sequences::decode_sequences;
use super::{Table, is_damage};
use crate::CHUNK_BYTES;
use crate::cache::Caches;
use crate::cursor::Cursor;
use crate::keys::Bounds;
use crate::shared_slice::SharedSlice;

/// A scan that advances through more blocks reads ahead instead of using the cache, which it would flood.
const MAX_CACHED_BLOCK_COUNT: usize = 4;

/// A seek tries this many following rows before it searches. A stripe holds few keys of most common prefixes.
const MAX_SEEK_STEP_COUNT: usize = 6;

/// A waiting cursor keeps a block of up to this size. It reads a larger block a second time.
const MAX_RETAINED_BLOCK_BYTES: usize = 64 << 10;
/// A larger packed block is unpacked, so that it can be truncated and its large value is not copied again.
const MAX_PACKED_BLOCK_BYTES: usize = 16 << 10;
/// Covers the values of all rows but the last, because such a block ends with the row that takes it past its target size.
const TRUNCATED_VALUE_BYTES: usize = 8 << 10;

/// The buffers of a merge's inputs then fit its thread's cache of the allocator, with their headers and alignment.
const MAX_READ_AHEAD_BYTES: usize = 148 << 10;

const INITIAL_KEY_BYTES: usize = 96;

#[derive(Clone, Copy)]
pub enum Access<'a> {
    /// With `block_reads`, a read that needs the disk is added to them, and fails with [`io::ErrorKind::WouldBlock`].
    Scan { caches: &'a Caches, block_reads: Option<&'a BlockReads> },
    /// Counts the bytes that the page cache lacked, and decodes change sequences.
    Merge { missed_bytes: &'a Cell<usize> },
}

pub struct TableCursor<'a> {
    table: &'a Arc<Table>,
    end: Option<&'a [u8]>,
    access: Access<'a>,
    /// The blocks entered since the last seek.
    sequential_count: usize,
    block_index: usize,
    /// Computed when the cursor first leaves a block, which most scans never do.
    end_block_index: Option<usize>,
    block: Option<OpenBlock>,
    /// Whether `block` lacks the end of its values.
    is_truncated: bool,
    /// The position in a plain block.
    entry: Entry,
    /// The position in a packed block, and the current value, which that stores in two parts.
    packed_rows: Option<PackedRows>,
    value: Vec<u8>,
    is_value_copied: bool,
    /// The rows of the block up to and including the current one.
    row_count: usize,
    sequences: Vec<Option<u64>>,
    key: Vec<u8>,
    /// The file offset and the stored blocks of the last read ahead.
    chunk: Option<(usize, SharedSlice)>,
}

impl<'a> TableCursor<'a> {
    pub fn new(table: &'a Arc<Table>, end: Option<&'a [u8]>, access: Access<'a>) -> TableCursor<'a> {
        TableCursor {
            table,
            end,
            access,
            sequential_count: 0,
            block_index: usize::MAX,
            end_block_index: None,
            block: None,
            is_truncated: false,
            entry: Entry::default(),
            packed_rows: None,
            value: Vec::new(),
            is_value_copied: false,
            row_count: 0,
            sequences: Vec::new(),
            key: Vec::with_capacity(INITIAL_KEY_BYTES),
            chunk: None,
        }
    }

    fn get_end_block_index(&mut self) -> usize {
        *self.end_block_index.get_or_insert_with(|| self.table.count_blocks_before(self.end))
    }

    fn load_block(&mut self, block_index: usize) -> StorageResult<()> {
        self.block_index = block_index;
        (self.entry, self.packed_rows, self.row_count) = (Entry::default(), None, 0);
        self.read_current_block(true)
    }

    fn read_current_block(&mut self, may_truncate: bool) -> StorageResult<()> {
        let (table, block_index) = (self.table, self.block_index);
        self.is_truncated = false;
        let caches = match self.access {
            Access::Scan { caches, .. }
                if self.sequential_count < MAX_CACHED_BLOCK_COUNT && !table.is_salvaged =>
            {
                Some(caches)
            }
            _ => None,
        };
        self.block = caches.and_then(|caches| caches.get_block(table.get_id(), block_index));
        if self.block.is_none() && may_truncate {
            self.block = caches.and_then(|caches| caches.get_truncated_block(table.get_id(), block_index));
            self.is_truncated = self.block.is_some();
        }
        if self.block.is_none() {
            table.check_block(block_index)?;
            let extent = table.index.get_extent(block_index);
            let stored = if caches.is_some() {
                self.read_bytes(extent.clone())
            } else {
                // The lost bytes may belong to a later block.
                self.read_ahead(extent.clone()).or_else(|error| {
                    if is_damage(&error) { self.read_bytes(extent.clone()) } else { Err(error) }
                })
            };
            let stored = stored.map_err(|error| table.classify_read_error(block_index, error))?;
            if matches!(self.access, Access::Merge { .. }) && table.descriptor.max_sequence.is_some() {
                self.sequences =
                    decode_sequences(&stored).map_err(|MalformedError| table.record_damage(block_index))?;
            }
            let block = open_block(table.get_id(), extent.start as u64, stored, MAX_PACKED_BLOCK_BYTES)
                .map_err(|MalformedError| table.record_damage(block_index))?;
            if let Some(caches) = caches {
                // The scans of neighboring ranges need only the keys, which whole blocks would evict from a small cache.
                match may_truncate.then(|| truncate_block(&block)).flatten() {
                    Some(truncated) => caches.insert_truncated_block(table.get_id(), block_index, truncated),
                    None => caches.insert_block(table.get_id(), block_index, block.clone()),
                }
            }
            self.block = Some(block);
        }
        Ok(())
    }

    /// Returns `extent`. Each read is four times the previous one, up to [`MAX_READ_AHEAD_BYTES`].
    fn read_ahead(&mut self, extent: Range<usize>) -> io::Result<SharedSlice> {
        let (offset, chunk) = match self.chunk.take() {
            Some((offset, chunk)) if offset <= extent.start && extent.end <= offset + chunk.len() => {
                (offset, chunk)
            }
            previous => {
                let size_bytes = match self.access {
                    Access::Scan { block_reads: Some(_), .. } => MAX_EXTENT_BYTES,
                    _ => 4 * previous.map_or(extent.len(), |(_, chunk)| chunk.len()),
                };
                let last_block_index = self.get_end_block_index().saturating_sub(1);
                let end = self
                    .table
                    .index
                    .get_extent(last_block_index)
                    .end
                    .min(extent.start + size_bytes.min(MAX_READ_AHEAD_BYTES));
                (extent.start, self.read_bytes(extent.start..end.max(extent.end))?)
            }
        };
        // A larger chunk is one block. A merge would keep it beside its plain form, for each of dozens of runs.
        self.chunk = (chunk.len() <= CHUNK_BYTES).then(|| (offset, chunk.clone()));
        Ok(chunk.into_slice(extent.start - offset..extent.end - offset))
    }

    fn read_bytes(&self, extent: Range<usize>) -> io::Result<SharedSlice> {
        SharedSlice::create_with(extent.len(), |buffer| {
            match self.access {
                Access::Scan { block_reads: None, .. } => {}
                Access::Scan { block_reads: Some(reads), .. } => {
                    if self.table.try_read_bytes(reads, extent.start, buffer) {
                        return Ok(());
                    }
                    reads.add_read(self.table.clone(), self.extend_to_next_block(extent));
                    return Err(io::ErrorKind::WouldBlock.into());
                }
                _ if self.table.reader.try_read_at(extent.start as u64, buffer) => return Ok(()),
                Access::Merge { missed_bytes } => {
                    missed_bytes.set(missed_bytes.get() + buffer.len());
                    return self.table.reader.read_once_at(extent.start as u64, buffer);
                }
            }
            self.table.reader.read_at(extent.start as u64, buffer)
        })
    }

    /// A scan usually enters the next block if its bounds do, which would cost another read and a repetition.
    fn extend_to_next_block(&self, extent: Range<usize>) -> Range<usize> {
        let next_index = self.block_index + 1;
        let has_next =
            next_index < self.end_block_index.unwrap_or_else(|| self.table.count_blocks_before(self.end));
        let end = has_next.then(|| self.table.get_extent(next_index).end);
        extent.start..end.filter(|end| end - extent.start <= MAX_EXTENT_BYTES).unwrap_or(0).max(extent.end)
    }

    #[inline]
    fn slice_current_value(&self) -> Result<Option<&[u8]>, MalformedError> {
        match &self.block {
            Some(OpenBlock { is_packed: true, .. }) if !self.is_value_copied => Err(MalformedError),
            Some(OpenBlock { is_packed: true, .. }) => Ok((!self.entry.is_tombstone).then_some(&self.value)),
            Some(block) => slice_value(split_block(&block.bytes)?.1, &self.entry),
            None => Err(MalformedError),
        }
    }

    /// Moves to the block's first row at or after `target`, or without one to the next row. Returns whether there is one.
    #[inline]
    fn move_in_block(&mut self, target: Option<&[u8]>) -> StorageResult<bool> {
        target.inspect(|&target| target.clone_into(&mut self.key));
        let result = match &self.block {
            Some(OpenBlock { is_packed: true, .. }) => self.move_in_packed_block(target),
            _ => self.move_in_plain_block(target),
        };
        result.map_err(|MalformedError| self.table.record_damage(self.block_index))
    }

    #[inline]
    fn move_in_plain_block(&mut self, target: Option<&[u8]>) -> Result<bool, MalformedError> {
        let (list, values) = split_block(&self.block.as_ref().ok_or(MalformedError)?.bytes)?;
        let (entry, lower_count) = match target {
            Some(target) => search_entries(list, target).map(|result| (result.entry, result.lower_count))?,
            None => (self.entry.decode_next(list)?, self.row_count),
        };
        let Some(entry) = entry else { return Ok(false) };
        if !self.is_truncated {
            slice_value(values, &entry)?;
        }
        truncate_key(&mut self.key, entry.shared_length)?;
        self.key.extend_from_slice(&list[entry.suffix.clone()]);
        (self.entry, self.row_count) = (entry, lower_count + 1);
        Ok(true)
    }

    #[inline]
    fn move_in_packed_block(&mut self, target: Option<&[u8]>) -> Result<bool, MalformedError> {
        let packed = &*self.block.as_ref().ok_or(MalformedError)?.bytes;
        let rows = match &mut self.packed_rows {
            Some(rows) if target.is_none() => rows,
            rows => rows.insert(PackedRows::new(packed)?),
        };
        let is_on_row = match target {
            Some(target) => rows.seek(packed, target)?.is_some(),
            None => rows.advance(packed)?,
        };
        if is_on_row {
            truncate_key(&mut self.key, rows.get_shared_length())?;
            rows.append_suffix(packed, &mut self.key);
            (self.row_count, self.is_value_copied) = (rows.row_count, false);
            // A scan passes many rows, and has many waiting cursors whose row it never reaches.
            if matches!(self.access, Access::Merge { .. }) {
                self.copy_packed_value();
            }
        }
        Ok(is_on_row)
    }

    #[inline]
    fn copy_packed_value(&mut self) {
        let (Some(block), Some(rows), false) = (&self.block, &self.packed_rows, self.is_value_copied) else {
            return;
        };
        let value = rows.slice_value(&block.bytes);
        (self.entry.is_tombstone, self.is_value_copied) = (value.is_none(), true);
        self.value.clear();
        if let Some([start, end]) = value {
            self.value.reserve(start.len() + end.len());
            self.value.extend_from_slice(start);
            self.value.extend_from_slice(end);
        }
    }

    /// Continues in the following blocks unless `is_on_row`. Returns whether the cursor is within its bounds.
    #[inline]
    fn finish_move(&mut self, mut is_on_row: bool) -> StorageResult<bool> {
        while !is_on_row {
            if self.block_index + 1 >= self.get_end_block_index() {
                return Ok(false);
            }
            self.sequential_count += 1;
            self.load_block(self.block_index + 1)?;
            is_on_row = self.move_in_block(None)?;
        }
        let is_in_inner_block = self.end_block_index.is_some_and(|end| self.block_index + 1 < end);
        Ok(is_in_inner_block || self.end.is_none_or(|end| &self.key[..] < end))
    }
}

#[inline]
fn truncate_key(key: &mut Vec<u8>, shared_length: usize) -> Result<(), MalformedError> {
    (shared_length <= key.len()).then(|| key.truncate(shared_length)).ok_or(MalformedError)
}

/// Returns a large block, which is plain, without the end of its values.
#[inline]
fn truncate_block(block: &OpenBlock) -> Option<OpenBlock> {
    if block.bytes.len() <= MAX_RETAINED_BLOCK_BYTES {
        return None;
    }
    let (list, values) = split_block(&block.bytes).ok()?;
    let bytes = join_block(list, &values[..values.len().min(TRUNCATED_VALUE_BYTES)]).ok()?;
    Some(OpenBlock { bytes, is_packed: false })
}

impl Cursor for TableCursor<'_> {
    fn seek(&mut self, key: &[u8]) -> StorageResult<bool> {
        if self.block.is_some() {
            for _ in 0..MAX_SEEK_STEP_COUNT {
                if !self.move_in_block(None)? {
                    break;
                } else if &self.key[..] >= key {
                    return self.finish_move(true);
                }
            }
        }
        let block_index = self.table.index.find_block(key);
        if block_index != self.block_index {
            self.sequential_count = 0;
            if let Err(error) = self.load_block(block_index) {
                // A block is also loaded for keys outside the table or the cursor's bounds.
                let is_outside = self.table.find_blocks(Bounds { start: key, end: self.end }).is_empty();
                return if is_outside { Ok(false) } else { Err(error) };
            }
        }
        let is_on_row = self.move_in_block(Some(key))?;
        self.finish_move(is_on_row)
    }

    fn advance(&mut self) -> StorageResult<bool> {
        let is_on_row = self.move_in_block(None)?;
        self.finish_move(is_on_row)
    }

    fn get_sequence(&self) -> Option<u64> {
        *self.sequences.get(self.row_count - 1)?
    }

    fn get_key(&self) -> &[u8] {
        &self.key
    }

    fn get_value(&self) -> Option<&[u8]> {
        self.slice_current_value().expect("the cursor validated its entry")
    }

    fn release_value(&mut self) {
        if let Some(truncated) = self.block.as_ref().and_then(truncate_block) {
            (self.block, self.is_truncated) = (Some(truncated), true);
        }
    }

    fn load_value(&mut self) -> StorageResult<()> {
        self.copy_packed_value();
        if self.is_truncated && self.slice_current_value().is_err() {
            self.read_current_block(false)?;
            self.slice_current_value()
                .map_err(|MalformedError| self.table.record_damage(self.block_index))?;
        }
        Ok(())
    }
}
