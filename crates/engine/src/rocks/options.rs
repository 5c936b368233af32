//! The RocksDB configuration. journal/engine.md has the measurements behind it.

use std::sync::Arc;

use rocksdb::{BlockBasedOptions, Cache, DBCompressionType, LogLevel, Options};

use crate::pacing::{CHUNK_BYTES, SharedScheduler, create_paced_environment};

pub const LEVEL_0_COMPACTION_FILE_COUNT: u64 = 4;
/// Disables a RocksDB stall trigger. Admission control acts on the write pressure instead.
const UNREACHABLE_COUNT: i32 = 1 << 20;

#[derive(Clone)]
pub struct EngineOptions {
    /// The cache of data blocks. Indexes and bloom filters always stay in memory, outside it.
    pub cache_bytes: usize,
    /// Compaction threads. Flushes have one more.
    pub background_thread_count: usize,
    /// Should exceed the log volume between two checkpoints, so that a checkpoint usually writes one file.
    pub memtable_bytes: usize,
    /// Paces the writes of flushes and compactions.
    pub scheduler: Arc<SharedScheduler>,
    /// A RocksDB options string, which may start with `row_cache;`.
    pub overrides: String,
}

impl Default for EngineOptions {
    fn default() -> EngineOptions {
        EngineOptions {
            cache_bytes: 256 << 20,
            background_thread_count: 1,
            memtable_bytes: 72 << 20,
            scheduler: Arc::default(),
            overrides: String::new(),
        }
    }
}

pub fn build_rocksdb_options(engine_options: &EngineOptions) -> Result<Options, rocksdb::Error> {
    // `paranoid_checks` (the default) makes a background error fail all later writes.
    let mut options = Options::default()
        .get_options_from_string("strict_bytes_per_sync=true;avoid_flush_during_shutdown=true")?;
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(4);
    options.set_max_log_file_size(4 << 20);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    configure_tables(&mut options, engine_options);
    configure_background_work(&mut options, engine_options);
    disable_write_stalls(&mut options);
    let overrides = engine_options.overrides.strip_prefix("row_cache;").inspect(|_| {
        options.set_row_cache(&Cache::new_lru_cache(engine_options.cache_bytes));
    });
    let mut options = options.get_options_from_string(overrides.unwrap_or(&engine_options.overrides))?;
    // The copy does not keep an earlier environment alive.
    options.set_env(&create_paced_environment(engine_options.scheduler.clone()));
    Ok(options)
}

fn configure_tables(options: &mut Options, engine_options: &EngineOptions) {
    let mut table_options = BlockBasedOptions::default();
    table_options.set_block_cache(&Cache::new_lru_cache(engine_options.cache_bytes));
    table_options.set_bloom_filter(10.0, false);
    options.set_block_based_table_factory(&table_options);
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_write_buffer_size(engine_options.memtable_bytes);
    options.set_memtable_whole_key_filtering(true);
    options.set_memtable_prefix_bloom_ratio(0.01);
}

fn configure_background_work(options: &mut Options, engine_options: &EngineOptions) {
    let thread_count = engine_options.background_thread_count.clamp(1, 64) as i32;
    options.set_max_background_jobs(thread_count + 1);
    options.set_max_file_opening_threads(thread_count);
    options.set_level_zero_file_num_compaction_trigger(LEVEL_0_COMPACTION_FILE_COUNT as i32);
    // Compacts files with long runs of deleted rows, which slow scans.
    options.add_compact_on_deletion_collector_factory(32_768, 30_000, 0.0);
    // A reader that drops the last reference to a file must not wait for its deletion.
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_writable_file_max_buffer_size(CHUNK_BYTES as u64);
    // A cache miss queues behind this read. The default of 2 MiB takes 60 ms at 32 MiB/s.
    options.set_compaction_readahead_size(CHUNK_BYTES);
}

fn disable_write_stalls(options: &mut Options) {
    options.set_max_write_buffer_number(UNREACHABLE_COUNT);
    options.set_level_zero_slowdown_writes_trigger(UNREACHABLE_COUNT);
    options.set_level_zero_stop_writes_trigger(UNREACHABLE_COUNT);
    options.set_soft_pending_compaction_bytes_limit(0);
    options.set_hard_pending_compaction_bytes_limit(0);
}
