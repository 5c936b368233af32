//! Ordered iteration over one source of rows, and the merge of several.

use smallvec::SmallVec;
use zonemeta_storage::StorageResult;

use crate::keys::{KeyRange, get_head};

/// A cursor has an upper bound, and no position before its first seek. `seek` and `advance` return whether it
/// is on a row. Once they return false, it is not used again.
pub trait Cursor {
    /// Moves to the first row at or after `key`, which is above the current row's.
    fn seek(&mut self, key: &[u8]) -> StorageResult<bool>;
    fn advance(&mut self) -> StorageResult<bool>;
    fn get_key(&self) -> &[u8];
    /// Returns `None` for a tombstone.
    fn get_value(&self) -> Option<&[u8]>;
    /// Returns the sequence of the row's change. It may be `None` below the horizon, and for a scan.
    fn get_sequence(&self) -> Option<u64>;
    /// Frees a large value while the cursor waits. Then, and in any scan, `get_value` requires `load_value` after each move.
    fn release_value(&mut self) {}
    fn load_value(&mut self) -> StorageResult<()> {
        Ok(())
    }
}

/// Skips the rows in ranges that a newer source has deleted.
struct MaskedCursor<'a> {
    source: Box<dyn Cursor + 'a>,
    deleted_ranges: Vec<KeyRange>,
}

impl MaskedCursor<'_> {
    fn skip_deleted_rows(&mut self) -> StorageResult<bool> {
        while let Some(range) =
            self.deleted_ranges.iter().find(|range| range.get_bounds().contains(self.source.get_key()))
        {
            if !range.end.as_ref().map_or(Ok(false), |end| self.source.seek(end))? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Cursor for MaskedCursor<'_> {
    fn seek(&mut self, key: &[u8]) -> StorageResult<bool> {
        Ok(self.source.seek(key)? && self.skip_deleted_rows()?)
    }

    fn advance(&mut self) -> StorageResult<bool> {
        Ok(self.source.advance()? && self.skip_deleted_rows()?)
    }

    fn get_key(&self) -> &[u8] {
        self.source.get_key()
    }

    fn get_value(&self) -> Option<&[u8]> {
        self.source.get_value()
    }

    fn get_sequence(&self) -> Option<u64> {
        self.source.get_sequence()
    }

    fn release_value(&mut self) {
        self.source.release_value()
    }

    fn load_value(&mut self) -> StorageResult<()> {
        self.source.load_value()
    }
}

/// A key, its value, and the index of its source.
pub type MergedRow<'a> = (&'a [u8], Option<&'a [u8]>, usize);

/// Yields each key once, with the value or tombstone of the first source that has it. Only the source of the
/// current row holds a large value, so the memory does not grow with the number of sources times the size of a row.
#[derive(Default)]
pub struct MergeCursor<'a> {
    sources: SmallVec<[Box<dyn Cursor + 'a>; 16]>,
    /// The key head and index of each source that is on a row, by descending key and then descending index.
    /// A sorted list beats a heap here: sources are few, and the largest supplies most rows.
    order: SmallVec<[(u128, usize); 16]>,
    pub superseded_count: usize,
}

impl<'a> MergeCursor<'a> {
    /// Adds a source that is older than all earlier ones, at its first row from `start` on.
    pub fn add_source(
        &mut self,
        source: impl Cursor + 'a,
        start: &[u8],
        deleted_ranges: &[KeyRange],
    ) -> StorageResult<()> {
        let mut source: Box<dyn Cursor + 'a> = Box::new(source);
        if !deleted_ranges.is_empty() {
            source = Box::new(MaskedCursor { source, deleted_ranges: deleted_ranges.to_vec() });
        }
        let is_on_row = source.seek(start)?;
        self.sources.push(source);
        self.insert_source(self.sources.len() - 1, is_on_row);
        Ok(())
    }

    fn insert_source(&mut self, index: usize, is_on_row: bool) {
        if !is_on_row {
            return self.sources[index].release_value();
        }
        let key = self.sources[index].get_key();
        let head = get_head(key);
        let is_later = |&(other_head, other): &(u128, usize)| {
            other_head > head || other_head == head && (self.sources[other].get_key(), other) > (key, index)
        };
        let position = self.order.iter().rposition(is_later).map_or(0, |position| position + 1);
        self.order.insert(position, (head, index));
        // Either the new source waits, or the one that was first.
        if let Some(second_position) = self.order.len().checked_sub(2) {
            self.sources[self.order[position.min(second_position)].1].release_value();
        }
    }

    /// Call it after adding the sources of a scan, which can start without their values.
    pub fn load_current_value(&mut self) -> StorageResult<()> {
        self.order.last().map_or(Ok(()), |&(_, index)| self.sources[index].load_value())
    }

    #[inline]
    pub fn get_row(&self) -> Option<MergedRow<'_>> {
        let &(_, index) = self.order.last()?;
        Some((self.sources[index].get_key(), self.sources[index].get_value(), index))
    }

    pub fn get_sequence(&self) -> Option<u64> {
        self.sources[self.order.last()?.1].get_sequence()
    }

    pub fn advance(&mut self) -> StorageResult<()> {
        let Some((head, index)) = self.order.pop() else { return Ok(()) };
        while let Some(&(other_head, other)) = self.order.last()
            && other_head == head
            && self.sources[other].get_key() == self.sources[index].get_key()
        {
            self.order.pop();
            self.superseded_count += 1;
            self.advance_source(other)?;
        }
        self.advance_source(index)?;
        self.load_current_value()
    }

    fn advance_source(&mut self, index: usize) -> StorageResult<()> {
        let is_on_row = self.sources[index].advance()?;
        self.insert_source(index, is_on_row);
        Ok(())
    }

    pub fn seek(&mut self, key: &[u8]) -> StorageResult<()> {
        while let Some(&(_, index)) = self.order.last()
            && self.sources[index].get_key() < key
        {
            self.order.pop();
            let is_on_row = self.sources[index].seek(key)?;
            self.insert_source(index, is_on_row);
        }
        self.load_current_value()
    }
}
