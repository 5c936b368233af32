//! The key order of a write buffer: a sorted directory of unsorted leaves.
//!
//! An insert is a search of the directory, which stays in the CPU cache, and an append. Readers sort the part
//! of a leaf that they need.

use super::arena::{Arena, VersionOffset};
use crate::keys::{Bounds, count_common_bytes, find_floor, get_head};

const MAX_LEAF_ENTRY_COUNT: usize = 96;

#[derive(Clone, Copy)]
pub struct OrderEntry {
    /// The head of the key after its leaf's common prefix, so that few comparisons read the arena.
    head: [u32; 3],
    pub first: VersionOffset,
}

struct Leaf {
    start: Box<[u8]>,
    /// The length of the prefix that all keys up to the next leaf's start share.
    prefix_length: usize,
    entries: Vec<OrderEntry>,
}

pub struct KeyOrder {
    heads: Vec<u128>,
    leaves: Vec<Leaf>,
}

fn get_entry_head(key: &[u8], prefix_length: usize) -> [u32; 3] {
    let head = get_head(&key[prefix_length..]);
    [(head >> 96) as u32, (head >> 64) as u32, (head >> 32) as u32]
}

impl OrderEntry {
    #[inline]
    fn get_rank(&self) -> u128 {
        get_rank(self.head)
    }
}

#[inline]
fn get_rank([high, middle, low]: [u32; 3]) -> u128 {
    u128::from(high) << 64 | u128::from(middle) << 32 | u128::from(low)
}

fn compare_entries(arena: &Arena, left: &OrderEntry, right: &OrderEntry) -> std::cmp::Ordering {
    let compare_keys = || arena.get_key(left.first).cmp(arena.get_key(right.first));
    left.get_rank().cmp(&right.get_rank()).then_with(compare_keys)
}

/// Sorts entries of one leaf by descending key.
pub fn sort_entries(arena: &Arena, entries: &mut [OrderEntry]) {
    entries.sort_unstable_by(|left, right| compare_entries(arena, right, left));
}

impl Leaf {
    fn extend_prefix(&mut self, arena: &Arena, end: Option<&[u8]>) {
        let prefix_length = end.map_or(0, |end| count_common_bytes(&self.start, end));
        // The heads stay valid for the shorter prefix, and recomputing them reads every key.
        if prefix_length >= self.prefix_length + 4 {
            self.prefix_length = prefix_length;
            self.entries.iter().for_each(|entry| arena.prefetch_version(entry.first, 1));
            for entry in &mut self.entries {
                entry.head = get_entry_head(arena.get_key(entry.first), prefix_length);
            }
        }
    }
}

impl Default for KeyOrder {
    fn default() -> KeyOrder {
        let leaf = Leaf { start: Box::default(), prefix_length: 0, entries: Vec::new() };
        KeyOrder { heads: vec![0], leaves: vec![leaf] }
    }
}

impl KeyOrder {
    fn find_leaf(&self, key: &[u8]) -> usize {
        find_floor(&self.heads, key, |index| &self.leaves[index].start)
    }

    fn get_leaf_end(&self, index: usize) -> Option<&[u8]> {
        self.leaves.get(index + 1).map(|leaf| &*leaf.start)
    }

    /// `key` is new, and `first` is its version.
    pub fn insert_key(&mut self, arena: &Arena, key: &[u8], first: VersionOffset) {
        let index = self.find_leaf(key);
        let leaf = &mut self.leaves[index];
        leaf.entries.push(OrderEntry { head: get_entry_head(key, leaf.prefix_length), first });
        if leaf.entries.len() == MAX_LEAF_ENTRY_COUNT {
            self.split_leaf(arena, index);
        }
    }

    fn split_leaf(&mut self, arena: &Arena, index: usize) {
        let (left, later_leaves) = self.leaves[index..].split_first_mut().expect("index names a leaf");
        let middle = left.entries.len() / 2;
        left.entries.select_nth_unstable_by(middle, |left, right| compare_entries(arena, left, right));
        let mut entries = Vec::with_capacity(MAX_LEAF_ENTRY_COUNT);
        entries.extend(left.entries.drain(middle..));
        let start = arena.get_key(entries[0].first).into();
        let mut right = Leaf { start, prefix_length: left.prefix_length, entries };
        left.extend_prefix(arena, Some(&right.start));
        right.extend_prefix(arena, later_leaves.first().map(|leaf| &*leaf.start));
        self.heads.insert(index + 1, get_head(&right.start));
        self.leaves.insert(index + 1, right);
    }

    /// Appends the entries in `bounds` of the leaf that holds its start. Returns the next leaf's start if that
    /// is in `bounds` too.
    pub fn collect_leaf(
        &self,
        arena: &Arena,
        bounds: Bounds<'_>,
        entries: &mut Vec<OrderEntry>,
    ) -> Option<&[u8]> {
        let index = self.find_leaf(bounds.start);
        let leaf = &self.leaves[index];
        let next_start = self.get_leaf_end(index).filter(|start| bounds.ends_after(start));
        let compute_rank = |key| get_rank(get_entry_head(key, leaf.prefix_length));
        let low = compute_rank(bounds.start);
        let end_in_leaf =
            bounds.end.filter(|end| next_start.is_none() && Some(*end) != self.get_leaf_end(index));
        let high = end_in_leaf.map_or(u128::MAX, compute_rank);
        entries.extend(leaf.entries.iter().filter(|entry| {
            let rank = entry.get_rank();
            (low < rank && rank < high)
                || ((rank == low || rank == high) && bounds.contains(arena.get_key(entry.first)))
        }));
        next_start
    }

    /// Returns the number of keys in `bounds`, to within one leaf.
    pub fn estimate_key_count(&self, bounds: Bounds<'_>) -> usize {
        let first = self.find_leaf(bounds.start);
        let last = bounds.end.map_or(self.leaves.len(), |end| self.find_leaf(end));
        self.leaves[first..last.max(first)].iter().map(|leaf| leaf.entries.len()).sum()
    }
}
