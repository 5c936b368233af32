//! The row cache of lookups and the block cache of scans. Entries belong to an immutable table, so writes
//! invalidate nothing.

use bytes::Bytes;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;

/// The slot, hash bucket, reference count and allocator rounding of an entry.
const ENTRY_OVERHEAD_BYTES: u64 = 160;
/// A shard grows its hash table under its lock, so shards stay small enough for that to be brief.
const SHARD_BYTES: usize = 8 << 20;
const MAX_SHARD_COUNT: usize = 1024;

#[derive(Clone)]
struct SizeWeighter;

/// The key is a table ID, and a block index or a key hash.
type ByteCache = Cache<(u64, u64), Bytes, SizeWeighter, FxBuildHasher>;

impl Weighter<(u64, u64), Bytes> for SizeWeighter {
    fn weight(&self, _: &(u64, u64), contents: &Bytes) -> u64 {
        contents.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

pub struct Caches {
    /// Each entry is the key's length (`u32`), the key and the value.
    rows: ByteCache,
    blocks: ByteCache,
    capacity_bytes: usize,
}

fn create_cache(capacity_bytes: usize, entry_bytes: usize) -> ByteCache {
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
        Caches { rows: create_cache(row_bytes, 512), blocks: create_cache(block_bytes, 4096), capacity_bytes }
    }

    /// Shrinks the caches by the memory of indexes and filters, to no less than an eighth.
    pub fn reserve_metadata(&self, metadata_bytes: usize) {
        let capacity_bytes = self.capacity_bytes.saturating_sub(metadata_bytes).max(self.capacity_bytes / 8);
        let (row_bytes, block_bytes) = divide_capacity(capacity_bytes);
        self.rows.set_capacity(row_bytes as u64);
        self.blocks.set_capacity(block_bytes as u64);
    }

    pub fn get_row(&self, table_id: u64, hash: u64, key: &[u8]) -> Option<Bytes> {
        let mut row = self.rows.get(&(table_id, hash))?;
        crate::prefetch_bytes(&row[..row.len().min(512)]);
        let (key_length, remainder) = row.split_first_chunk()?;
        (remainder[..u32::from_ne_bytes(*key_length) as usize] == *key).then_some(())?;
        bytes::Buf::advance(&mut row, size_of::<u32>() + key.len());
        Some(row)
    }

    /// Returns a copy of `value`.
    pub fn insert_row(&self, table_id: u64, hash: u64, key: &[u8], value: &[u8]) -> Bytes {
        let row = Bytes::from([&(key.len() as u32).to_ne_bytes(), key, value].concat());
        let value = row.slice(row.len() - value.len()..);
        self.rows.insert((table_id, hash), row);
        value
    }

    pub fn get_block(&self, table_id: u64, block_index: usize) -> Option<Bytes> {
        self.blocks.get(&(table_id, block_index as u64))
    }

    pub fn insert_block(&self, table_id: u64, block_index: usize, block: Bytes) {
        self.blocks.insert((table_id, block_index as u64), block);
    }
}
