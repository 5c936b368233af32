//! The engine's settings. journal/engine.md has the measurements behind the defaults.

#[derive(Clone, Debug)]
pub struct EngineOptions {
    /// The row cache, the block cache, indexes and filters together. The last two are never evicted.
    pub cache_bytes: usize,
    /// The size of a write buffer. It should exceed the log volume between two checkpoints, so that a
    /// checkpoint writes one table.
    pub buffer_bytes: usize,
    /// The node's memory, with the page cache.
    pub memory_bytes: u64,
    pub block_bytes: usize,
    /// A partition splits above this size or its share of `partition_count`, whichever is larger.
    pub partition_bytes: u64,
    /// The engine has between this many and twice as many partitions once it is large.
    pub partition_count: usize,
    /// A merge with less input includes neighboring partitions up to this size, because each merge costs a file, a
    /// sync and a pass over the layout.
    pub combined_merge_bytes: u64,
    /// The tombstones and superseded rows that a scan skips before it returns; about a millisecond of work.
    pub max_skipped_count: usize,
    /// This many consecutive tombstones cause a merge of their key range.
    pub min_tombstone_span_count: usize,
    /// Seeds the key hash of a new engine, so that clients cannot choose colliding keys.
    pub hash_seed: u64,
    /// Moves each background thread to the next core after every chunk. Set it when each core has a pinned worker, so
    /// that all lose equal time. Otherwise it only costs cache misses (journal/multi-core.md).
    pub rotates_cores: bool,
}

impl Default for EngineOptions {
    fn default() -> EngineOptions {
        EngineOptions {
            cache_bytes: 256 << 20,
            buffer_bytes: 72 << 20,
            memory_bytes: 1 << 30,
            block_bytes: 4000,
            partition_bytes: 64 << 20,
            partition_count: 128,
            combined_merge_bytes: 4 << 20,
            max_skipped_count: 16_384,
            min_tombstone_span_count: 128,
            hash_seed: 0,
            rotates_cores: false,
        }
    }
}

impl EngineOptions {
    /// Returns sizes at which a few hundred rows cause flushes, splits and merges, for tests.
    pub fn create_for_tests(hash_seed: u64) -> EngineOptions {
        EngineOptions {
            cache_bytes: 16 << 10,
            buffer_bytes: 16 << 10,
            memory_bytes: 8 << 10,
            block_bytes: 100,
            partition_bytes: 8 << 10,
            partition_count: 4,
            combined_merge_bytes: 1 << 10,
            max_skipped_count: 8,
            min_tombstone_span_count: 4,
            hash_seed,
            rotates_cores: false,
        }
    }
}
