//! A write buffer: the rows written since a flush began, indexed by hash for lookups and by leaf for scans.

mod arena;
mod cursor;
mod order;
mod segment;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crossbeam_utils::CachePadded;
use parking_lot::RwLock;
use smallvec::SmallVec;
use zonemeta_storage::RowChange;

use self::arena::{Arena, VersionOffset, compute_version_bytes};
pub use self::cursor::BufferCursor;
use self::segment::{Segment, SegmentMap};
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
    segment_map: SegmentMap,
    /// A write locks all of its segments before it reserves its offsets, and unlocks each once it is complete. A reader
    /// that has locked a segment therefore sees there every write that it has seen elsewhere, or whose offsets it has.
    segments: Box<[CachePadded<RwLock<Segment>>]>,
    counts: CachePadded<RowCounts>,
}

#[derive(Default)]
struct RowCounts {
    key_count: AtomicUsize,
    tombstone_count: AtomicUsize,
    deleted_range_count: AtomicUsize,
}

/// Hides the versions below `offset`, and the rows of all older buffers and tables.
pub struct DeletedRange {
    range: KeyRange,
    offset: VersionOffset,
}

/// Returns whether `ranges` hide the version of `key` at `offset`.
fn is_hidden(ranges: &[Arc<DeletedRange>], key: &[u8], offset: Option<VersionOffset>, limit: u32) -> bool {
    ranges.iter().any(|deleted| {
        offset < Some(deleted.offset)
            && deleted.offset.is_below(limit)
            && deleted.range.get_bounds().contains(key)
    })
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
    pub fn new(id: u64, capacity_bytes: usize) -> io::Result<WriteBuffer> {
        let segment_map = SegmentMap::new(capacity_bytes);
        Ok(WriteBuffer {
            id,
            first_sequence: 0,
            skipped_count: AtomicUsize::new(0),
            capacity_bytes,
            arena: Arena::new(capacity_bytes)?,
            segment_map,
            segments: (0..=segment_map.get_last_index()).map(|_| CachePadded::default()).collect(),
            counts: CachePadded::default(),
        })
    }

    /// Empties the buffer for reuse, because the kernel takes longer to clear a fresh page than writes take to fill it.
    pub fn clear(&mut self) {
        self.segments.iter_mut().for_each(|segment| segment.get_mut().clear());
        self.counts = CachePadded::default();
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
        (self.counts.key_count.load(Ordering::Relaxed), self.counts.tombstone_count.load(Ordering::Relaxed))
    }

    /// Returns a limit under which reads see exactly the writes so far. They wait for those still in progress.
    pub fn get_limit(&self) -> u32 {
        self.arena.get_length()
    }

    /// Returns the index of each change once for each segment that it affects, sorted by segment.
    fn sort_by_segment(&self, changes: &[(RowChange<'_>, u64)]) -> SmallVec<[(u32, u32); 32]> {
        let mut pairs = SmallVec::with_capacity(changes.len());
        for (&(change, _), change_index) in changes.iter().zip(0..) {
            match change {
                RowChange::Put { key, .. } | RowChange::Delete { key } => {
                    pairs.push((self.segment_map.find_segment(key) as u32, change_index))
                }
                RowChange::DeleteRange { start, end } => {
                    let indexes = self.segment_map.find_segments(Bounds::new(start, end));
                    pairs.extend(indexes.map(|index| (index as u32, change_index)))
                }
            }
        }
        pairs.sort_unstable();
        pairs
    }

    /// Applies `changes`, each with the hash of its key, atomically. Returns false, without effect, if the buffer
    /// is full. `size_bytes` is their sum of [`compute_change_bytes`].
    pub fn try_apply(&self, changes: &[(RowChange<'_>, u64)], size_bytes: usize) -> bool {
        if self.counts.deleted_range_count.load(Ordering::Relaxed) >= MAX_DELETED_RANGE_COUNT {
            return false;
        }
        let pairs = self.sort_by_segment(changes);
        let groups = pairs.chunk_by(|left, right| left.0 == right.0);
        // Every shard writes its applied index to the first segment, which is therefore locked last and unlocked first.
        let guards: SmallVec<[_; 16]> =
            groups.clone().rev().map(|group| self.segments[group[0].0 as usize].write()).collect();
        let Some(mut space) = self.arena.reserve_bytes(size_bytes) else { return false };
        let mut spaces: SmallVec<[_; 32]> = changes
            .iter()
            .map(|(change, _)| Some(space.split_prefix(compute_change_bytes(change))))
            .collect();
        let mut deleted_ranges = BTreeMap::new();
        let (mut key_count, mut tombstone_count) = (0, 0);
        for (group, mut segment) in groups.zip(guards.into_iter().rev()) {
            for &(_, index) in group {
                let mut take_space = || spaces[index as usize].take().expect("a change is written once");
                match changes[index as usize] {
                    (RowChange::Put { key, value }, hash) => {
                        key_count += usize::from(segment.put_version(take_space(), key, hash, Some(value)))
                    }
                    (RowChange::Delete { key }, hash) => {
                        key_count += usize::from(segment.put_version(take_space(), key, hash, None));
                        tombstone_count += 1;
                    }
                    (RowChange::DeleteRange { start, end }, _) => {
                        let deleted = deleted_ranges.entry(index).or_insert_with(|| {
                            // The version is in no index. It gives the deletion its position in time.
                            let offset = take_space().write_version(None, start, Some(end));
                            self.counts.deleted_range_count.fetch_add(1, Ordering::Relaxed);
                            Arc::new(DeletedRange { range: Bounds::new(start, end).to_range(), offset })
                        });
                        segment.deleted_ranges.push(deleted.clone());
                    }
                }
            }
        }
        self.counts.key_count.fetch_add(key_count, Ordering::Relaxed);
        self.counts.tombstone_count.fetch_add(tombstone_count, Ordering::Relaxed);
        true
    }

    /// Returns `None` if older buffers and tables decide, and `Some(None)` if the row is deleted.
    pub fn find_value(&self, key: &[u8], hash: u64, limit: u32) -> Option<Option<&[u8]>> {
        let segment = self.segments[self.segment_map.find_segment(key)].read();
        let first = segment.find_first_version(&self.arena, key, hash).filter(|first| first.is_below(limit));
        let (offset, value) = first.map(|first| self.arena.find_version(first, limit)).unzip();
        if is_hidden(&segment.deleted_ranges, key, offset, limit) { Some(None) } else { value }
    }

    /// Returns the deletions below `limit` that overlap `bounds`, oldest first.
    fn find_deleted_ranges(&self, bounds: Bounds<'_>, limit: u32) -> Vec<Arc<DeletedRange>> {
        let is_relevant = |deleted: &&Arc<DeletedRange>| {
            deleted.offset.is_below(limit) && deleted.range.get_bounds().overlaps(bounds)
        };
        let mut ranges = Vec::new();
        for index in self.segment_map.find_segments(bounds) {
            ranges.extend(self.segments[index].read().deleted_ranges.iter().filter(is_relevant).cloned());
        }
        ranges.sort_unstable_by_key(|deleted| deleted.offset);
        ranges.dedup_by_key(|deleted| deleted.offset);
        ranges
    }

    /// Returns each range with the sequence of its deletion.
    pub fn list_deleted_ranges(&self) -> Vec<(KeyRange, u64)> {
        let describe_range = |deleted: Arc<DeletedRange>| {
            (deleted.range.clone(), self.compute_sequence(deleted.offset.get_value()))
        };
        self.find_deleted_ranges(Bounds { start: &[], end: None }, u32::MAX)
            .into_iter()
            .map(describe_range)
            .collect()
    }

    pub fn estimate_size_bytes(&self, bounds: Bounds<'_>) -> u64 {
        let indexes = self.segment_map.find_segments(bounds);
        let count_keys = |index: usize| {
            let end = bounds.end.filter(|_| index == *indexes.end());
            self.segments[index].read().order.estimate_key_count(Bounds { end, ..bounds })
        };
        let key_count: usize = indexes.clone().map(count_keys).sum();
        (key_count * self.get_size_bytes() / self.count_rows().0.max(key_count).max(1)) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cursor::Cursor;

    fn apply_changes(buffer: &WriteBuffer, changes: &[RowChange<'_>]) {
        let hashed: Vec<_> = changes.iter().map(|&change| (change, 0)).collect();
        assert!(buffer.try_apply(&hashed, changes.iter().map(compute_change_bytes).sum()));
    }

    #[test]
    fn write_and_read_while_another_slot_is_locked() {
        let buffer = WriteBuffer::new(0, 4 << 20).unwrap();
        let _guard = buffer.segments[buffer.segment_map.find_segment(&[2, 0])].write();
        apply_changes(&buffer, &[RowChange::Put { key: &[2, 200], value: b"value" }]);
        assert_eq!(buffer.find_value(&[2, 200], 0, buffer.get_limit()), Some(Some(&b"value"[..])));
    }

    #[test]
    fn show_whole_writes_that_span_segments() {
        let buffer = WriteBuffer::new(0, 8 << 20).unwrap();
        let keys: [&[u8]; 4] = [&[2, 255], &[0], &[5, 1], &[2, 3]];
        let write_values = |writer_index: u32| {
            for value in (0..10_000).map(|number| (2 * number + writer_index).to_le_bytes()) {
                let mut changes = keys.map(|key| RowChange::Put { key, value: &value }).to_vec();
                if value[0] == 0 {
                    changes.insert(0, RowChange::DeleteRange { start: &[1], end: &[6] });
                }
                apply_changes(&buffer, &changes);
            }
        };
        std::thread::scope(|scope| {
            let writers = [0, 1].map(|index| scope.spawn(move || write_values(index)));
            while !writers.iter().all(|writer| writer.is_finished()) {
                let mut cursor =
                    BufferCursor::new(&buffer, buffer.get_limit(), Bounds { start: &[], end: None });
                let (mut is_on_row, mut values) = (cursor.seek(&[]).unwrap(), Vec::new());
                while is_on_row {
                    values.push(cursor.get_value().unwrap().to_vec());
                    is_on_row = cursor.advance().unwrap();
                }
                assert!(values.is_empty() || values == vec![values[0].clone(); keys.len()], "{values:?}");
            }
        });
    }
}
