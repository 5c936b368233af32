//! Iterates over a write buffer as of one limit, while writes continue.

use std::sync::Arc;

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
    deleted_ranges: Vec<Arc<DeletedRange>>,
    /// The rest of the current leaf, by descending key.
    entries: Vec<OrderEntry>,
    next_leaf_start: Option<Vec<u8>>,
    row: (&'a [u8], Option<&'a [u8]>),
    row_offset: u32,
}

impl<'a> BufferCursor<'a> {
    pub fn new(buffer: &'a WriteBuffer, limit: u32, bounds: Bounds<'a>) -> BufferCursor<'a> {
        BufferCursor {
            buffer,
            limit,
            end: bounds.end,
            deleted_ranges: buffer.find_deleted_ranges(bounds, limit),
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
            let map = self.buffer.segment_map;
            let index = map.find_segment(start);
            let segment = self.buffer.segments[index].read();
            let next_start = segment.order.collect_leaf(arena, bounds, &mut self.entries).map(<[u8]>::to_vec);
            self.next_leaf_start =
                next_start.or_else(|| map.find_next_start(index).filter(|start| bounds.ends_after(start)));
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
