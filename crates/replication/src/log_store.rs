//! A replica's retained entries. They are all in memory; the shared log is read only at recovery.

use std::collections::VecDeque;
use std::ops::Range;

use crate::log_record::{EntryId, StoredEntry};

/// The memory that an entry uses beyond its data.
const ENTRY_OVERHEAD_BYTES: usize = size_of::<StoredEntry>() + 48;

#[derive(Clone, Debug, Default)]
pub(crate) struct LogStore {
    /// The entry before the first retained one.
    base: EntryId,
    entries: VecDeque<StoredEntry>,
    size_bytes: usize,
}

impl LogStore {
    pub fn new(base: EntryId) -> LogStore {
        LogStore { base, ..LogStore::default() }
    }

    pub fn get_base(&self) -> EntryId {
        self.base
    }

    pub fn get_last_index(&self) -> u64 {
        self.base.index + self.entries.len() as u64
    }

    pub fn get_end(&self) -> crate::rollback::LogEnd {
        (self.entries.back().map_or(self.base.term, |entry| entry.term), self.get_last_index())
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn find_term(&self, index: u64) -> Option<u64> {
        match index.checked_sub(self.base.index)? {
            0 => Some(self.base.term),
            offset => self.entries.get(offset as usize - 1).map(|entry| entry.term),
        }
    }

    pub fn contains_entry(&self, id: EntryId) -> bool {
        self.find_term(id.index) == Some(id.term)
    }

    pub fn iter_entries_after(&self, index: u64) -> impl Iterator<Item = &StoredEntry> {
        self.entries.range((index - self.base.index) as usize..)
    }

    /// Returns the lowest index from `start_index` on after which the log is known to have no membership change.
    pub fn find_change_horizon(&self, start_index: u64) -> u64 {
        let start_index = start_index.clamp(self.base.index, self.get_last_index());
        let entries = self.iter_entries_after(start_index).zip(start_index + 1..);
        entries.filter(|(entry, _)| entry.is_membership_change).last().map_or(start_index, |(_, index)| index)
    }

    /// Whether the entries at `indexes` have more than `max_bytes` of data, or are no longer all retained.
    pub fn exceeds_size(&self, indexes: Range<u64>, max_bytes: usize) -> bool {
        if indexes.start <= self.base.index {
            return true;
        }
        let mut size_bytes = 0;
        self.iter_entries_after((indexes.start - 1).min(self.get_last_index())).zip(indexes).any(
            |(entry, _)| {
                size_bytes += entry.data.len();
                size_bytes > max_bytes
            },
        )
    }

    /// Replaces the entries from `first_index` on.
    pub fn append_entries(&mut self, first_index: u64, entries: impl IntoIterator<Item = StoredEntry>) {
        assert!(
            self.base.index < first_index && first_index <= self.get_last_index() + 1,
            "first_index {first_index} is outside the log from {} to {}",
            self.base.index,
            self.get_last_index()
        );
        for entry in self.entries.drain((first_index - self.base.index - 1) as usize..) {
            self.size_bytes -= entry.data.len() + ENTRY_OVERHEAD_BYTES;
        }
        for entry in entries {
            self.size_bytes += entry.data.len() + ENTRY_OVERHEAD_BYTES;
            self.entries.push_back(entry);
        }
    }

    /// Drops the entries up to and including `index`.
    pub fn truncate_prefix(&mut self, index: u64) {
        while self.base.index < index {
            let entry = self.entries.pop_front().expect("index must not exceed the last entry's");
            self.size_bytes -= entry.data.len() + ENTRY_OVERHEAD_BYTES;
            self.base = EntryId { index: self.base.index + 1, term: entry.term };
        }
        if self.entries.capacity() > 4 * self.entries.len() + 1024 {
            self.entries.shrink_to(2 * self.entries.len());
        }
    }
}
