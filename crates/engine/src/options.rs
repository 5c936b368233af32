//! The RocksDB configuration. journal/engine.md has the measurements behind it.

use rocksdb::{BlockBasedOptions, Cache, DBCompressionType, Env, LogLevel, Options};

/// Above the log volume between two checkpoints, so that a checkpoint usually writes one file.
const MEMTABLE_BYTES: usize = 96 << 20;
/// Background writes reach the device in chunks of this size, so that a log sync never queues behind more.
const CHUNK_BYTES: u64 = 256 << 10;
pub const LEVEL_0_COMPACTION_FILE_COUNT: u64 = 4;
/// Disables a RocksDB stall trigger. Admission control acts on the write pressure instead.
const UNREACHABLE_COUNT: i32 = 1 << 20;

#[derive(Clone, Debug)]
pub struct EngineOptions {
    /// The cache of data blocks. Indexes and bloom filters always stay in memory, outside it.
    pub cache_bytes: usize,
    /// Compaction threads. Flushes have one more.
    pub background_thread_count: usize,
    /// The limit on flush and compaction writes together. It must leave disk bandwidth for the log.
    pub background_bytes_per_second: u64,
}

impl Default for EngineOptions {
    fn default() -> EngineOptions {
        EngineOptions {
            cache_bytes: 256 << 20,
            background_thread_count: 1,
            background_bytes_per_second: 16 << 20,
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
    configure_background_work(&mut options, engine_options)?;
    disable_write_stalls(&mut options);
    Ok(options)
}

fn configure_tables(options: &mut Options, engine_options: &EngineOptions) {
    let mut table_options = BlockBasedOptions::default();
    table_options.set_block_cache(&Cache::new_lru_cache(engine_options.cache_bytes));
    table_options.set_bloom_filter(10.0, false);
    options.set_block_based_table_factory(&table_options);
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_write_buffer_size(MEMTABLE_BYTES);
    options.set_memtable_whole_key_filtering(true);
    options.set_memtable_prefix_bloom_ratio(0.01);
}

fn configure_background_work(
    options: &mut Options,
    engine_options: &EngineOptions,
) -> Result<(), rocksdb::Error> {
    let thread_count = engine_options.background_thread_count.clamp(1, 64) as i32;
    let mut environment = Env::new()?;
    environment.lower_thread_pool_cpu_priority();
    environment.lower_high_priority_thread_pool_cpu_priority();
    options.set_env(&environment);
    options.set_max_background_jobs(thread_count + 1);
    options.set_max_file_opening_threads(thread_count);
    options.set_level_zero_file_num_compaction_trigger(LEVEL_0_COMPACTION_FILE_COUNT as i32);
    // Compacts files with long runs of deleted rows, which slow scans.
    options.add_compact_on_deletion_collector_factory(32_768, 30_000, 0.0);
    // A reader that drops the last reference to a file must not wait for its deletion.
    options.set_avoid_unnecessary_blocking_io(true);

    let bytes_per_second = engine_options.background_bytes_per_second.clamp(1 << 20, 1 << 36);
    let refill_period_us = (CHUNK_BYTES * 1_000_000 / bytes_per_second).max(1_000);
    options.set_ratelimiter(bytes_per_second as i64, refill_period_us as i64, 10);
    options.set_bytes_per_sync(CHUNK_BYTES);
    options.set_writable_file_max_buffer_size(CHUNK_BYTES);
    Ok(())
}

fn disable_write_stalls(options: &mut Options) {
    options.set_max_write_buffer_number(UNREACHABLE_COUNT);
    options.set_level_zero_slowdown_writes_trigger(UNREACHABLE_COUNT);
    options.set_level_zero_stop_writes_trigger(UNREACHABLE_COUNT);
    options.set_soft_pending_compaction_bytes_limit(0);
    options.set_hard_pending_compaction_bytes_limit(0);
}
