//! Iterates over a write buffer as of one limit, while writes continue.

use zonemeta_storage::StorageResult;

use super::order::{OrderEntry, sort_entries};
use super::{DeletedRange, WriteBuffer, is_hidden};
use crate::cursor::Cursor;
use crate::keys::{Bounds, KeyRange};

/// Rows are scattered over the arena, so each is requested this many rows early.
const PREFETCH_DISTANCE: usize = 4;

pub struct BufferCursor<'a> {
    buffer: &'a WriteBuffer,
    limit: u32,
    end: Option<&'a [u8]>,
    deleted_ranges: Vec<DeletedRange>,
    /// The rest of the current leaf, by descending key.
    entries: Vec<OrderEntry>,
    next_leaf_start: Option<Vec<u8>>,
    row: (&'a [u8], Option<&'a [u8]>),
    row_offset: u32,
}

impl<'a> BufferCursor<'a> {
    pub fn new(buffer: &'a WriteBuffer, limit: u32, bounds: Bounds<'a>) -> BufferCursor<'a> {
        let index = buffer.index.read();
        let is_relevant = |deleted: &&DeletedRange| {
            deleted.offset.is_below(limit) && deleted.range.get_bounds().overlaps(bounds)
        };
        BufferCursor {
            buffer,
            limit,
            end: bounds.end,
            deleted_ranges: index.deleted_ranges.iter().filter(is_relevant).cloned().collect(),
            entries: Vec::new(),
            next_leaf_start: None,
            row: (&[], None),
            row_offset: 0,
        }
    }

    /// Returns the ranges that older sources must skip.
    pub fn list_deleted_ranges(&self) -> Vec<KeyRange> {
        self.deleted_ranges.iter().map(|deleted| deleted.range.clone()).collect()
    }

    fn load_leaf(&mut self, start: &[u8]) {
        let (arena, bounds) = (&self.buffer.arena, Bounds { start, end: self.end });
        self.entries.clear();
        self.next_leaf_start = None;
        if !bounds.is_empty() {
            let index = self.buffer.index.read();
            self.next_leaf_start =
                index.order.collect_leaf(arena, bounds, &mut self.entries).map(<[u8]>::to_vec);
        }
        self.entries.retain(|entry| entry.first.is_below(self.limit));
        self.entries.iter().for_each(|entry| arena.prefetch_version(entry.first, 1));
        sort_entries(arena, &mut self.entries);
    }
}

impl Cursor for BufferCursor<'_> {
    fn seek(&mut self, key: &[u8]) -> StorageResult<bool> {
        let is_below_key = |entry: &OrderEntry| self.buffer.arena.get_key(entry.first) < key;
        if self.entries.first().is_none_or(is_below_key) {
            self.load_leaf(key);
        } else {
            while self.entries.pop_if(|entry| is_below_key(entry)).is_some() {}
        }
        self.advance()
    }

    fn advance(&mut self) -> StorageResult<bool> {
        let arena = &self.buffer.arena;
        let entry = loop {
            if let Some(entry) = self.entries.pop() {
                break entry;
            }
            let Some(start) = self.next_leaf_start.take() else { return Ok(false) };
            self.load_leaf(&start);
        };
        if let Some(index) = self.entries.len().checked_sub(PREFETCH_DISTANCE) {
            arena.prefetch_version(self.entries[index].first, 6);
        }
        let key = arena.get_key(entry.first);
        let (offset, value) = arena.find_version(entry.first, self.limit);
        self.row = (key, value.filter(|_| !is_hidden(&self.deleted_ranges, key, Some(offset), self.limit)));
        self.row_offset = offset.get_value();
        Ok(true)
    }

    fn get_key(&self) -> &[u8] {
        self.row.0
    }

    fn get_value(&self) -> Option<&[u8]> {
        self.row.1
    }

    fn get_sequence(&self) -> Option<u64> {
        Some(self.buffer.compute_sequence(self.row_offset))
    }
}
