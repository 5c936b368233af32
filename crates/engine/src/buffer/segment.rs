//! The index of one key range of a write buffer.
//!
//! A row key starts with its family and its slot, and a shard is a range of slots. Segments divide each family by
//! slot and have separate locks, so the workers of a node rarely wait for each other or share a cache line.

use std::ops::RangeInclusive;
use std::sync::Arc;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use super::DeletedRange;
use super::arena::{Arena, Reservation, VersionOffset};
use super::order::KeyOrder;
use crate::keys::Bounds;

/// All keys from this family on share the last segment.
const FAMILY_COUNT: u8 = 10;
/// Each family has one segment per this many bytes of the buffer, rounded down to a power of two.
const BYTES_PER_SEGMENT: usize = 512 << 10;
const MAX_SLOT_BITS: u32 = 7;

/// Maps keys to segments, in key order.
#[derive(Clone, Copy)]
pub struct SegmentMap {
    /// How many bits of a key's second byte select its segment.
    slot_bits: u32,
}

impl SegmentMap {
    pub fn new(capacity_bytes: usize) -> SegmentMap {
        SegmentMap { slot_bits: (capacity_bytes / BYTES_PER_SEGMENT).max(1).ilog2().min(MAX_SLOT_BITS) }
    }

    pub fn get_last_index(self) -> usize {
        usize::from(FAMILY_COUNT) << self.slot_bits
    }

    #[inline]
    pub fn find_segment(self, key: &[u8]) -> usize {
        let prefix = u16::from_be_bytes([0, 1].map(|index| key.get(index).copied().unwrap_or(0)));
        usize::from(prefix >> (u8::BITS - self.slot_bits)).min(self.get_last_index())
    }

    /// The last of them may start at the end of `bounds`.
    pub fn find_segments(self, bounds: Bounds<'_>) -> RangeInclusive<usize> {
        self.find_segment(bounds.start)
            ..=bounds.end.map_or(self.get_last_index(), |end| self.find_segment(end))
    }

    /// Returns the lowest key after the segment at `index`, if there is one.
    pub fn find_next_start(self, index: usize) -> Option<Vec<u8>> {
        let [family, slot] = ((index as u16 + 1) << (u8::BITS - self.slot_bits)).to_be_bytes();
        (index < self.get_last_index()).then(|| if slot == 0 { vec![family] } else { vec![family, slot] })
    }
}

#[derive(Default)]
pub struct Segment {
    /// Part of each key's hash, and its first version.
    pub keys: HashTable<(u32, VersionOffset)>,
    pub order: KeyOrder,
    /// Those that overlap the segment.
    pub deleted_ranges: Vec<Arc<DeletedRange>>,
}

/// The hash table takes its bucket from the low bits and its tag from the high ones.
fn expand_hash(short_hash: u32) -> u64 {
    u64::from(short_hash) << 32 | u64::from(short_hash)
}

impl Segment {
    /// Keeps capacity for as many keys as the segment had.
    pub fn clear(&mut self) {
        let key_count = self.keys.len();
        self.keys.clear();
        self.keys.shrink_to(key_count + key_count / 2, |&(short_hash, _)| expand_hash(short_hash));
        if key_count > 0 {
            self.order = KeyOrder::default();
        }
        self.deleted_ranges = Vec::new();
    }

    #[inline]
    pub fn find_first_version(&self, arena: &Arena, key: &[u8], hash: u64) -> Option<VersionOffset> {
        let is_match = |&(short_hash, first): &(u32, VersionOffset)| {
            short_hash == hash as u32 && {
                arena.prefetch_version(first, 5);
                arena.get_key(first) == key
            }
        };
        self.keys.find(expand_hash(hash as u32), is_match).map(|&(_, first)| first)
    }

    /// Returns whether `key` is new.
    pub fn put_version(
        &mut self,
        space: Reservation<'_>,
        key: &[u8],
        hash: u64,
        value: Option<&[u8]>,
    ) -> bool {
        let arena = space.get_arena();
        let entry = self.keys.entry(
            expand_hash(hash as u32),
            |&(short_hash, first)| short_hash == hash as u32 && arena.get_key(first) == key,
            |&(short_hash, _)| expand_hash(short_hash),
        );
        match entry {
            Entry::Occupied(entry) => {
                space.write_version(Some(entry.get().1), key, value);
                false
            }
            Entry::Vacant(entry) => {
                let first = space.write_version(None, key, value);
                entry.insert((hash as u32, first));
                self.order.insert_key(arena, key, first);
                true
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn place_each_key_between_the_starts_of_its_segment_and_the_next() {
        let keys = (0..=u16::MAX)
            .flat_map(|prefix| (0..3).map(move |length| prefix.to_be_bytes()[..length].to_vec()));
        for map in [1, 4 << 20, 1 << 30].map(SegmentMap::new) {
            for key in keys.clone() {
                let index = map.find_segment(&key);
                assert!(index == 0 || map.find_next_start(index - 1).unwrap() <= key, "{key:?}");
                assert!(map.find_next_start(index).is_none_or(|start| key < start), "{key:?}");
            }
        }
    }
}
