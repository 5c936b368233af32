//! The row cache of lookups and the block cache of scans. An entry is valid for one immutable table, so writes
//! invalidate nothing.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use bytes::Bytes;
use crossbeam_utils::CachePadded;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;

use crate::shared_slice::SharedSlice;
use crate::table::OpenBlock;

/// The slot, hash bucket and reference count of an entry, and its share of evicted entries' history.
const ENTRY_OVERHEAD_BYTES: u64 = 160;
/// A shard grows its hash table under its lock, so shards stay small enough for that to be brief.
const SHARD_BYTES: usize = 8 << 20;
const MAX_SHARD_COUNT: usize = 1024;
/// A full row cache takes one row in this many. Most rows are evicted before their second read, and a popular one soon
/// gets another chance.
const ROW_ADMISSION_INTERVAL: u32 = 8;

#[derive(Clone)]
struct SizeWeighter;

/// Covers a typical row, or the key list of a typical block.
const PREFETCHED_BYTES: usize = 512;
/// Added to the block index in the key of a large block without the end of its values.
const TRUNCATED_BLOCK_BIT: usize = 1 << (usize::BITS - 1);

/// The key and the value of a row.
#[derive(Clone)]
struct CachedRow {
    table_id: u64,
    key_length: usize,
    contents: SharedSlice,
}

/// The allocator rounds a size up by as much as a quarter, which is the usual case for a block.
fn estimate_entry_bytes(contents: &[u8]) -> u64 {
    contents.len() as u64 * 5 / 4 + ENTRY_OVERHEAD_BYTES
}

type SizedCache<K, V> = Cache<K, V, SizeWeighter, FxBuildHasher>;

impl Weighter<u64, CachedRow> for SizeWeighter {
    fn weight(&self, _: &u64, row: &CachedRow) -> u64 {
        estimate_entry_bytes(&row.contents)
    }
}

impl Weighter<(u64, usize), OpenBlock> for SizeWeighter {
    fn weight(&self, _: &(u64, usize), block: &OpenBlock) -> u64 {
        estimate_entry_bytes(&block.bytes)
    }
}

pub struct Caches {
    /// By key hash, so a row from a newer table replaces its predecessor.
    rows: SizedCache<u64, CachedRow>,
    /// By table ID and block index.
    blocks: SizedCache<(u64, usize), OpenBlock>,
    capacity_bytes: usize,
    /// As of the latest [`Caches::reserve_memory`].
    is_row_cache_full: AtomicBool,
    /// The rows that were offered to the full cache. Threads may lose each other's updates.
    offered_row_count: CachePadded<AtomicU32>,
}

fn create_cache<K: Eq + std::hash::Hash, V: Clone>(
    capacity_bytes: usize,
    entry_bytes: usize,
) -> SizedCache<K, V>
where
    SizeWeighter: Weighter<K, V>,
{
    let options = OptionsBuilder::new()
        .shards((capacity_bytes / SHARD_BYTES).clamp(1, MAX_SHARD_COUNT))
        .estimated_items_capacity(capacity_bytes / entry_bytes + 1)
        .weight_capacity(capacity_bytes as u64)
        .build()
        .expect("all required options are set");
    Cache::with_options(options, SizeWeighter, FxBuildHasher, DefaultLifecycle::default())
}

/// Returns the sizes of the row cache and the block cache.
fn divide_capacity(capacity_bytes: usize) -> (usize, usize) {
    (capacity_bytes - capacity_bytes / 4, capacity_bytes / 4)
}

impl Caches {
    pub fn new(capacity_bytes: usize) -> Caches {
        let (row_bytes, block_bytes) = divide_capacity(capacity_bytes);
        Caches {
            rows: create_cache(row_bytes, 512),
            blocks: create_cache(block_bytes, 4096),
            capacity_bytes,
            is_row_cache_full: false.into(),
            offered_row_count: CachePadded::default(),
        }
    }

    /// Shrinks the caches by the memory of indexes, filters and the buffers that snapshots keep, to no less than an eighth.
    pub fn reserve_memory(&self, reserved_bytes: usize) {
        let capacity_bytes = self.capacity_bytes.saturating_sub(reserved_bytes).max(self.capacity_bytes / 8);
        let (row_bytes, block_bytes) = divide_capacity(capacity_bytes);
        self.rows.set_capacity(row_bytes as u64);
        self.blocks.set_capacity(block_bytes as u64);
        self.is_row_cache_full.store(self.rows.weight() >= row_bytes as u64 / 8 * 7, Ordering::Relaxed);
    }

    #[inline]
    pub fn get_value(&self, table_id: u64, hash: u64, key: &[u8]) -> Option<Bytes> {
        let row = self.rows.get(&hash).filter(|row| row.table_id == table_id)?;
        row.contents.prefetch(PREFETCHED_BYTES);
        let (cached_key, value) = row.contents.split_at(row.key_length);
        (cached_key == key).then(|| Bytes::copy_from_slice(value))
    }

    pub fn insert_row(&self, table_id: u64, hash: u64, key: &[u8], value: &[u8]) {
        if self.is_row_cache_full.load(Ordering::Relaxed) {
            let count = self.offered_row_count.load(Ordering::Relaxed).wrapping_add(1);
            self.offered_row_count.store(count, Ordering::Relaxed);
            if !count.is_multiple_of(ROW_ADMISSION_INTERVAL) {
                return;
            }
        }
        let Ok(contents) = SharedSlice::create_with(key.len() + value.len(), |contents| {
            contents[..key.len()].copy_from_slice(key);
            contents[key.len()..].copy_from_slice(value);
            Ok::<_, Infallible>(())
        });
        self.rows.insert(hash, CachedRow { table_id, key_length: key.len(), contents });
    }

    pub fn get_block(&self, table_id: u64, block_index: usize) -> Option<OpenBlock> {
        self.blocks.get(&(table_id, block_index)).inspect(|block| block.bytes.prefetch(PREFETCHED_BYTES))
    }

    pub fn insert_block(&self, table_id: u64, block_index: usize, block: OpenBlock) {
        self.blocks.insert((table_id, block_index), block);
    }

    pub fn get_truncated_block(&self, table_id: u64, block_index: usize) -> Option<OpenBlock> {
        self.get_block(table_id, block_index | TRUNCATED_BLOCK_BIT)
    }

    /// It is small, so [`Caches::remove_blocks`] leaves it to eviction.
    pub fn insert_truncated_block(&self, table_id: u64, block_index: usize, block: OpenBlock) {
        self.insert_block(table_id, block_index | TRUNCATED_BLOCK_BIT, block);
    }

    /// Frees memory for reuse, which costs less than the fresh pages of a growing cache.
    pub fn remove_blocks(&self, table_id: u64, block_count: usize) {
        (0..block_count).for_each(|block_index| drop(self.blocks.remove(&(table_id, block_index))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admit_only_some_rows_once_the_cache_is_full() {
        let caches = Caches::new(1 << 20);
        let count_admitted_rows = |hashes: std::ops::Range<u64>| {
            caches.reserve_memory(0);
            let is_admitted = |&hash: &u64| {
                caches.insert_row(1, hash, b"key", b"value");
                caches.get_value(1, hash, b"key").is_some()
            };
            hashes.filter(is_admitted).count()
        };
        assert_eq!(count_admitted_rows(0..10_000), 10_000);
        assert_eq!(count_admitted_rows(10_000..10_800), 100);
    }
}
