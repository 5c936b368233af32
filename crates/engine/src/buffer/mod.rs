//! A write buffer: the rows written since a flush began, indexed by hash for lookups and by leaf for scans.

mod arena;
mod cursor;
mod order;

use std::io;
use std::sync::atomic::AtomicUsize;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use parking_lot::RwLock;
use zonemeta_storage::RowChange;

use self::arena::{AppendToken, Arena, VersionOffset, compute_version_bytes};
pub use self::cursor::BufferCursor;
use self::order::KeyOrder;
use crate::keys::{Bounds, KeyRange};

/// Every lookup checks the deleted ranges one by one.
const MAX_DELETED_RANGE_COUNT: usize = 256;
/// This many bytes of a buffer share a change sequence, which keeps the stored sequences short.
const SEQUENCE_BYTES: u32 = 1024;

pub struct WriteBuffer {
    /// Ascends with each buffer of a process.
    pub id: u64,
    /// The change sequence of the first write.
    pub first_sequence: u64,
    /// The tombstones that scans have skipped in this buffer.
    pub skipped_count: AtomicUsize,
    pub capacity_bytes: usize,
    arena: Arena,
    /// Held exclusively for the whole of an atomic write.
    index: RwLock<BufferIndex>,
}

struct BufferIndex {
    token: AppendToken,
    /// Part of each key's hash, and its first version.
    keys: HashTable<(u32, VersionOffset)>,
    order: KeyOrder,
    deleted_ranges: Vec<DeletedRange>,
    tombstone_count: usize,
}

/// Hides the versions below `offset`, and the rows of all older buffers and tables.
#[derive(Clone)]
struct DeletedRange {
    range: KeyRange,
    offset: VersionOffset,
}

/// Returns whether `ranges` hide the version of `key` at `offset`.
fn is_hidden(ranges: &[DeletedRange], key: &[u8], offset: Option<VersionOffset>, limit: u32) -> bool {
    ranges.iter().any(|deleted| {
        offset < Some(deleted.offset)
            && deleted.offset.is_below(limit)
            && deleted.range.get_bounds().contains(key)
    })
}

/// The hash table takes its bucket from the low bits and its tag from the high ones.
fn expand_hash(short_hash: u32) -> u64 {
    u64::from(short_hash) << 32 | u64::from(short_hash)
}

/// Returns the capacity that `change` needs.
pub fn compute_change_bytes(change: &RowChange<'_>) -> usize {
    match change {
        RowChange::Put { key, value } => compute_version_bytes(key.len(), value.len()),
        RowChange::Delete { key } => compute_version_bytes(key.len(), 0),
        RowChange::DeleteRange { start, end } => compute_version_bytes(start.len(), end.len()),
    }
}

impl WriteBuffer {
    pub fn new(id: u64, capacity_bytes: usize, expected_key_count: usize) -> io::Result<WriteBuffer> {
        let (arena, token) = Arena::new(capacity_bytes)?;
        let index = RwLock::new(BufferIndex {
            token,
            keys: HashTable::with_capacity(expected_key_count),
            order: KeyOrder::default(),
            deleted_ranges: Vec::new(),
            tombstone_count: 0,
        });
        Ok(WriteBuffer {
            id,
            first_sequence: 0,
            skipped_count: AtomicUsize::new(0),
            capacity_bytes,
            arena,
            index,
        })
    }

    /// Empties the buffer for reuse, because the kernel takes longer to clear a fresh page than writes take to fill it.
    pub fn clear(&mut self) {
        let index = self.index.get_mut();
        index.keys.clear();
        index.order = KeyOrder::default();
        index.deleted_ranges.clear();
        index.tombstone_count = 0;
        self.skipped_count = AtomicUsize::new(0);
        self.arena.clear();
    }

    pub fn get_size_bytes(&self) -> usize {
        self.arena.get_length() as usize
    }

    /// Returns the change sequence of the write at `offset` of the arena.
    pub fn compute_sequence(&self, offset: u32) -> u64 {
        self.first_sequence + u64::from(offset / SEQUENCE_BYTES)
    }

    /// Returns a sequence above those of all writes so far.
    pub fn get_end_sequence(&self) -> u64 {
        self.compute_sequence(self.arena.get_length()) + 1
    }

    /// Returns the number of keys, and of tombstones written.
    pub fn count_rows(&self) -> (usize, usize) {
        let index = self.index.read();
        (index.keys.len(), index.tombstone_count)
    }

    /// Returns a limit under which reads see exactly the writes so far.
    pub fn get_limit(&self) -> u32 {
        let _index = self.index.read();
        self.arena.get_length()
    }

    /// Applies `changes`, each with the hash of its key, atomically. Returns false, without effect, if the buffer
    /// is full. `size_bytes` is their sum of [`compute_change_bytes`].
    pub fn try_apply(&self, changes: &[(RowChange<'_>, u64)], size_bytes: usize) -> bool {
        let index = &mut *self.index.write();
        if self.get_size_bytes() + size_bytes > self.capacity_bytes
            || index.deleted_ranges.len() >= MAX_DELETED_RANGE_COUNT
        {
            return false;
        }
        for &(change, hash) in changes {
            match change {
                RowChange::Put { key, value } => index.put_version(&self.arena, key, hash, Some(value)),
                RowChange::Delete { key } => index.put_version(&self.arena, key, hash, None),
                RowChange::DeleteRange { start, end } => {
                    // The version is in no index. It gives the deletion its position in time.
                    let offset = self.arena.append_version(&mut index.token, None, start, Some(end));
                    let range = Bounds::new(start, end).to_range();
                    index.deleted_ranges.push(DeletedRange { range, offset });
                }
            }
        }
        true
    }

    /// Returns `None` if older buffers and tables decide, and `Some(None)` if the row is deleted.
    pub fn find_value(&self, key: &[u8], hash: u64, limit: u32) -> Option<Option<&[u8]>> {
        let index = self.index.read();
        let is_match = |&(short_hash, first): &(u32, VersionOffset)| {
            short_hash == hash as u32 && {
                self.arena.prefetch_version(first, 5);
                self.arena.get_key(first) == key
            }
        };
        let entry = index.keys.find(expand_hash(hash as u32), is_match);
        let first = entry.map(|&(_, first)| first).filter(|first| first.is_below(limit));
        let (offset, value) = first.map(|first| self.arena.find_version(first, limit)).unzip();
        if is_hidden(&index.deleted_ranges, key, offset, limit) { Some(None) } else { value }
    }

    /// Returns each range with the sequence of its deletion.
    pub fn list_deleted_ranges(&self) -> Vec<(KeyRange, u64)> {
        let describe_range = |deleted: &DeletedRange| {
            (deleted.range.clone(), self.compute_sequence(deleted.offset.get_value()))
        };
        self.index.read().deleted_ranges.iter().map(describe_range).collect()
    }

    pub fn estimate_size_bytes(&self, bounds: Bounds<'_>) -> u64 {
        let index = self.index.read();
        (index.order.estimate_key_count(bounds) * self.get_size_bytes() / index.keys.len().max(1)) as u64
    }
}

impl BufferIndex {
    fn put_version(&mut self, arena: &Arena, key: &[u8], hash: u64, value: Option<&[u8]>) {
        self.tombstone_count += usize::from(value.is_none());
        let entry = self.keys.entry(
            expand_hash(hash as u32),
            |&(short_hash, first)| short_hash == hash as u32 && arena.get_key(first) == key,
            |&(short_hash, _)| expand_hash(short_hash),
        );
        match entry {
            Entry::Occupied(entry) => {
                _ = arena.append_version(&mut self.token, Some(entry.get().1), key, value)
            }
            Entry::Vacant(entry) => {
                let first = arena.append_version(&mut self.token, None, key, value);
                entry.insert((hash as u32, first));
                self.order.insert_key(arena, key, first);
            }
        }
    }
}
