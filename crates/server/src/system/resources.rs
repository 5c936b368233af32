//! What the machine offers: cores, memory, file descriptors and the data directory.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use zonemeta_engine::EngineOptions;
use zonemeta_memory::{MemoryPool, compute_guaranteed_bytes};
use zonemeta_node::NodeSettings;
use zonemeta_storage::{FileSystem, OsFileSystem};

use crate::NodeConfig;
use crate::system::affinity::find_worker_cores;
use crate::system::huge_pages::start_collapse_thread;
use crate::system::purging_allocator::PurgingAllocator;

/// Code, threads, queues and the allocator's free memory.
const RESERVED_MEMORY_BYTES: usize = 64 << 20;
/// Below this limit the heap does not grow by huge pages, whose unused parts add up to 100 MiB. The node also returns
/// free pages to the kernel at once, where mimalloc would keep them for several seconds.
const MIN_HUGE_PAGE_MEMORY_BYTES: usize = 1 << 30;
/// Each worker after the first raises that limit by this, because each thread has pages of its own.
const HUGE_PAGE_MEMORY_BYTES_PER_WORKER: usize = 256 << 20;
/// Such a node collapses its heap's dense regions into huge pages. Their unused parts take at most this share of the
/// remaining memory from the pool, and nothing that the catalog may need.
const COLLAPSE_MEMORY_DIVISOR: usize = 16;
/// With a smaller budget the node uses no huge pages, not even for its write buffers.
const MIN_COLLAPSE_BUDGET_BYTES: usize = 16 << 20;
/// The freed blocks above 1 KiB that each worker and background thread keeps for reuse, about 15 MiB for one worker.
const THREAD_CACHE_BYTES: usize = 4 << 20;
/// With a lower limit per worker, threads keep none.
const MIN_THREAD_CACHE_MEMORY_BYTES: usize = 448 << 20;
/// Below this limit, the code and the allocator's free memory would exceed [`RESERVED_MEMORY_BYTES`] by more than the unused
/// shares cover. Such a node purges freed blocks, and its threads keep few small ones, each of which keeps a page resident.
const MIN_UNPURGED_MEMORY_BYTES: usize = 256 << 20;
const PURGED_THREAD_CACHE_BYTES: usize = 1 << 20;
/// Shares of the remaining memory. At worst five write buffers and twice the retained log exist at once. The pool has
/// what they and the cache leave.
const LARGE_MEMORY_DIVISORS: MemoryDivisors = MemoryDivisors { cache: 4, buffer: 16, retained_log: 8 };
/// Below this much remaining memory, those shares would leave the pool too little for the maximums of its classes.
const MIN_LARGE_MEMORY_BYTES: usize = 1728 << 20;
const SMALL_MEMORY_DIVISORS: MemoryDivisors = MemoryDivisors { cache: 16, buffer: 24, retained_log: 16 };
/// The catalog's largest part of the remaining memory. It allows 100,000 buckets at 512 MiB.
const CATALOG_MEMORY_DIVISOR: usize = 2;
/// The part of the limit that each worker requires. Its threads, allocator caches, queues and snapshots have fixed
/// sizes, because each queue must hold the largest frame.
const MEMORY_BYTES_PER_WORKER: usize = 128 << 20;
/// The unreleased log, flushes and merges each need free space of a few times `checkpoint_bytes`, which is therefore at
/// most this fraction of the disk. That affects disks below 6 GiB.
const CHECKPOINT_DISK_DIVISOR: u64 = 128;
const MIN_CHECKPOINT_BYTES: u64 = 256 << 10;
const MIN_SEGMENTS_PER_CHECKPOINT: u64 = 6;
const MAX_CLIENT_COUNT: u64 = 16_384;
/// A killed process holds its lock until the kernel has finished its writes.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);

struct MemoryDivisors {
    cache: usize,
    buffer: usize,
    retained_log: usize,
}

fn choose_divisors(memory_bytes: usize) -> MemoryDivisors {
    if memory_bytes < MIN_LARGE_MEMORY_BYTES { SMALL_MEMORY_DIVISORS } else { LARGE_MEMORY_DIVISORS }
}

impl NodeConfig {
    /// Returns `garbage_grace_period_s` and `outcome_retention_s`, with the default for each that is absent.
    pub fn resolve_durations(&self) -> (u64, u64) {
        let defaults = NodeSettings::new(self.id, self.nodes.clone(), self.data_directory.clone());
        (
            self.garbage_grace_period_s.unwrap_or(defaults.garbage_grace_period.as_secs()),
            self.outcome_retention_s.unwrap_or(defaults.outcome_retention.as_secs()),
        )
    }
}

pub(crate) fn build_node_settings(config: &NodeConfig) -> NodeSettings {
    divide_resources(config).0
}

/// Also returns the budget for [`start_collapse_thread`], or 0.
fn divide_resources(config: &NodeConfig) -> (NodeSettings, usize) {
    let mut settings = NodeSettings::new(config.id, config.nodes.clone(), config.data_directory.clone());
    settings.failure_domain = config.failure_domain.clone();
    settings.worker_count = compute_worker_count(config);
    settings.shards_per_node = config.shards_per_node.unwrap_or(settings.shards_per_node);
    settings.min_free_bytes = config.min_free_mib.map(|min_free_mib| min_free_mib << 20);
    settings.garbage_grace_period =
        config.garbage_grace_period_s.map_or(settings.garbage_grace_period, Duration::from_secs);
    settings.outcome_retention =
        config.outcome_retention_s.map_or(settings.outcome_retention, Duration::from_secs);
    settings.slow_request_threshold =
        config.slow_request_ms.map_or(settings.slow_request_threshold, Duration::from_millis);
    let collapse_bytes =
        limit_memory(&mut settings, compute_usable_memory(config), !can_afford_huge_page_heap(config));
    (settings, collapse_bytes)
}

fn compute_worker_count(config: &NodeConfig) -> usize {
    let count_cores = || std::thread::available_parallelism().map_or(1, usize::from);
    let max_count = (read_memory_limit(config.memory_mib) / MEMORY_BYTES_PER_WORKER).max(1);
    config.worker_count.unwrap_or_else(count_cores).min(max_count)
}

/// A proxy has neither an engine nor a log.
pub(crate) fn build_proxy_pool() -> MemoryPool {
    let memory_bytes = subtract_reserved_memory(read_memory_limit(None));
    MemoryPool::new(memory_bytes, memory_bytes)
}

pub(crate) fn limit_disk_use(settings: &mut NodeSettings, disk_bytes: u64) {
    let max_checkpoint_bytes = (disk_bytes / CHECKPOINT_DISK_DIVISOR).max(MIN_CHECKPOINT_BYTES);
    settings.checkpoint_bytes = settings.checkpoint_bytes.min(max_checkpoint_bytes);
    settings.min_replay_bytes = settings.min_replay_bytes.min(6 * max_checkpoint_bytes);
    settings.log.segment_bytes =
        settings.log.segment_bytes.min(max_checkpoint_bytes / MIN_SEGMENTS_PER_CHECKPOINT);
}

/// Returns the budget for collapses.
fn limit_memory(settings: &mut NodeSettings, memory_bytes: usize, needs_collapses: bool) -> usize {
    // The pool shrinks at that size. More memory must never allow fewer bucket names.
    let large_pool_bytes = limit_log_memory(&mut settings.clone(), memory_bytes.max(MIN_LARGE_MEMORY_BYTES));
    let pool_bytes = limit_log_memory(settings, memory_bytes);
    let lendable_bytes = pool_bytes.min(large_pool_bytes) - compute_guaranteed_bytes(memory_bytes);
    settings.catalog_bytes = lendable_bytes.min(memory_bytes / CATALOG_MEMORY_DIVISOR);
    let spare_bytes = (lendable_bytes - settings.catalog_bytes).min(memory_bytes / COLLAPSE_MEMORY_DIVISOR);
    let collapse_bytes =
        if needs_collapses && spare_bytes >= MIN_COLLAPSE_BUDGET_BYTES { spare_bytes } else { 0 };
    settings.memory = MemoryPool::new(pool_bytes - collapse_bytes, memory_bytes);
    collapse_bytes
}

/// Returns what the log and the engine leave for the pool.
fn limit_log_memory(settings: &mut NodeSettings, memory_bytes: usize) -> usize {
    let divisors = choose_divisors(memory_bytes);
    settings.retained_log_bytes = settings.retained_log_bytes.min(memory_bytes / divisors.retained_log);
    // The inverse of `compute_buffer_bytes`.
    let max_checkpoint_bytes = memory_bytes / divisors.buffer * 2 / 3;
    settings.checkpoint_bytes = settings.checkpoint_bytes.min(max_checkpoint_bytes as u64);
    let engine_bytes = memory_bytes / divisors.cache + 5 * compute_buffer_bytes(settings) as usize;
    memory_bytes - engine_bytes - 2 * settings.retained_log_bytes
}

fn compute_buffer_bytes(settings: &NodeSettings) -> u64 {
    settings.checkpoint_bytes * 3 / 2
}

pub(crate) fn build_engine_options(
    config: &NodeConfig,
    settings: &NodeSettings,
    hash_seed: u64,
) -> EngineOptions {
    let memory_bytes = compute_usable_memory(config);
    let default_cache_bytes = memory_bytes / choose_divisors(memory_bytes).cache;
    let buffer_bytes = compute_buffer_bytes(settings);
    EngineOptions {
        cache_bytes: config.cache_mib.map_or(default_cache_bytes, |cache_mib| cache_mib << 20),
        buffer_bytes: buffer_bytes as usize,
        partition_bytes: EngineOptions::default().partition_bytes.min(2 * buffer_bytes),
        memory_bytes: read_memory_limit(config.memory_mib) as u64,
        hash_seed,
        rotates_cores: find_worker_cores(settings.worker_count).is_some(),
        ..EngineOptions::default()
    }
}

fn can_afford_huge_page_heap(config: &NodeConfig) -> bool {
    let worker_bytes = (compute_worker_count(config) - 1) * HUGE_PAGE_MEMORY_BYTES_PER_WORKER;
    read_memory_limit(config.memory_mib) >= MIN_HUGE_PAGE_MEMORY_BYTES + worker_bytes
}

fn compute_thread_cache_bytes(limit_bytes: usize, worker_count: usize) -> usize {
    if limit_bytes / worker_count >= MIN_THREAD_CACHE_MEMORY_BYTES { THREAD_CACHE_BYTES } else { 0 }
}

/// Affects the whole process. Call it before the node's threads start.
pub(crate) fn configure_allocator(config: &NodeConfig) {
    let limit_bytes = read_memory_limit(config.memory_mib);
    zonemeta_memory::ThreadCache::set_large_limit(compute_thread_cache_bytes(
        limit_bytes,
        compute_worker_count(config),
    ));
    if limit_bytes < MIN_UNPURGED_MEMORY_BYTES {
        zonemeta_memory::ThreadCache::set_small_limit(PURGED_THREAD_CACHE_BYTES);
        PurgingAllocator::enable_purges();
    }
    if can_afford_huge_page_heap(config) {
        return;
    }
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
    if let (_, budget_bytes @ 1..) = divide_resources(config) {
        let Err(error) = start_collapse_thread(budget_bytes) else { return };
        tracing::info!(%error, "the node uses no huge pages");
    }
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!("cannot disable transparent huge pages: {error}");
    }
}

/// Returns the bytes that caches, write buffers and retained entries share.
fn compute_usable_memory(config: &NodeConfig) -> usize {
    subtract_reserved_memory(read_memory_limit(config.memory_mib))
}

fn subtract_reserved_memory(limit_bytes: usize) -> usize {
    limit_bytes.saturating_sub(RESERVED_MEMORY_BYTES).max(limit_bytes / 2)
}

/// Returns the lowest of `memory_mib`, the physical memory and the cgroup limits, in bytes.
fn read_memory_limit(memory_mib: Option<usize>) -> usize {
    let system = rustix::system::sysinfo();
    let physical_bytes = system.totalram as u64 * u64::from(system.mem_unit);
    let memberships = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let cgroup_bytes = read_cgroup_limit(Path::new("/sys/fs/cgroup"), &memberships).unwrap_or(u64::MAX);
    let configured_bytes = memory_mib.map_or(usize::MAX, |memory_mib| memory_mib << 20);
    configured_bytes.min(cgroup_bytes.min(physical_bytes) as usize)
}

/// `memberships` has lines of `hierarchy:controllers:path`. The controllers are empty for cgroup v2.
fn read_cgroup_limit(root: &Path, memberships: &str) -> Option<u64> {
    let read_limit = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        let (mount, file_names): (_, &[_]) = match controllers {
            // Above `memory.high` the kernel throttles the process.
            "" => (root.to_owned(), &["memory.max", "memory.high"]),
            "memory" => (root.join("memory"), &["memory.limit_in_bytes"]),
            _ => return None,
        };
        Path::new(path.trim_start_matches('/'))
            .ancestors()
            .flat_map(|group| file_names.iter().map(move |file_name| group.join(file_name)))
            .filter_map(|file| std::fs::read_to_string(mount.join(file)).ok()?.trim().parse().ok())
            .min()
    };
    memberships.lines().filter_map(read_limit).min()
}

/// Raises `RLIMIT_NOFILE` to its hard limit, and returns how many client connections each interface may
/// hold. Half of the descriptors remain for the state engine, peers and handshakes.
pub(crate) fn raise_descriptor_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!("cannot raise RLIMIT_NOFILE to {maximum:?}: {error}");
    }
    (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4).min(MAX_CLIENT_COUNT) as usize
}

/// Creates `path` if it is missing and locks it until the result is dropped. The lock is on the directory
/// itself, so removing its files does not release it.
pub(crate) fn lock_directory(parameter: &str, path: &Path) -> anyhow::Result<File> {
    let directory = OsFileSystem
        .create_directory(path)
        .and_then(|()| File::open(path))
        .with_context(|| format!("cannot open {parameter} {path:?}"))?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match directory.try_lock() {
            Ok(()) => return Ok(directory),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(LOCK_RETRY_DELAY)
            }
            Err(TryLockError::WouldBlock) => bail!("{parameter} {path:?} is locked by another process"),
            Err(TryLockError::Error(error)) => bail!("cannot lock {parameter} {path:?}: {error}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_memory::{MemoryClass, Reservation};

    use super::*;
    use crate::frontend::compute_max_http_connection_count;
    use crate::frontend::http::CONNECTION_BYTES;

    const MEMORY_MIBS: [usize; 9] = [128, 256, 512, 1024, 1500, 1791, 1792, 2500, 4096];

    fn build_limited_config(memory_mib: usize) -> NodeConfig {
        let config = NodeConfig::new(zonemeta_protocol::NodeId(1), "data".into(), String::new(), Vec::new());
        NodeConfig { memory_mib: Some(memory_mib), ..config }
    }

    #[test]
    fn cache_large_blocks_only_with_ample_memory_per_worker() {
        let sizes = [(128, 1), (512, 1), (512, 4), (4096, 4)]
            .map(|(limit_mib, worker_count)| compute_thread_cache_bytes(limit_mib << 20, worker_count) >> 20);
        assert_eq!(sizes, [0, 4, 0, 4]);
    }

    #[test]
    fn budget_collapses_only_between_the_smallest_limits_and_a_huge_page_heap() {
        let compute_budget_mib = |memory_mib| {
            divide_resources(&NodeConfig { worker_count: Some(1), ..build_limited_config(memory_mib) }).1
                >> 20
        };
        assert_eq!([128, 256, 384, 512, 1024].map(compute_budget_mib), [0, 0, 0, 22, 0]);
    }

    fn build_limited_settings(memory_mib: usize) -> (NodeSettings, EngineOptions) {
        let config = build_limited_config(memory_mib);
        let settings = build_node_settings(&config);
        let options = build_engine_options(&config, &settings, 0);
        (settings, options)
    }

    /// Reserves the catalog and the HTTP connections that their limit admits, and then fills every other class.
    fn assert_memory_limit(memory_mib: usize, has_full_catalog: bool, has_all_connections: bool) {
        let (settings, options) = build_limited_settings(memory_mib);
        let memory = &settings.memory;
        let catalog = memory
            .get_account(MemoryClass::Catalog)
            .reserve_bytes(usize::from(has_full_catalog) * settings.catalog_bytes);
        let connection_count = compute_max_http_connection_count(memory);
        assert!(connection_count >= 50, "memory_mib={memory_mib} admits {connection_count} connections");
        let connections = (memory.get_account(MemoryClass::HttpConnections))
            .reserve_bytes(usize::from(has_all_connections) * connection_count * CONNECTION_BYTES);
        let fill_class = |&class: &MemoryClass| {
            let account = memory.get_account(class);
            account.reserve_bytes(if class == MemoryClass::Catalog {
                0
            } else {
                account.get_available_bytes()
            })
        };
        let reservations =
            Vec::from_iter(MemoryClass::ALL.iter().map(fill_class).chain([catalog, connections]));
        let total_bytes = RESERVED_MEMORY_BYTES
            + divide_resources(&build_limited_config(memory_mib)).1
            + options.cache_bytes
            + 5 * options.buffer_bytes
            + 2 * settings.retained_log_bytes
            + reservations.iter().map(Reservation::get_size_bytes).sum::<usize>();
        assert!(
            total_bytes <= memory_mib << 20,
            "the shares take {total_bytes} bytes at memory_mib={memory_mib}"
        );
    }

    #[test]
    fn fit_every_class_and_any_catalog_beside_the_engine_and_the_log() {
        for memory_mib in MEMORY_MIBS {
            assert_memory_limit(memory_mib, false, false);
            assert_memory_limit(memory_mib, true, false);
        }
    }

    /// A worker admits up to 32 MiB of reads and 16 MiB of writes, however large the pool is.
    #[test]
    fn leave_one_worker_of_512_mib_its_full_budgets_beside_50_000_bucket_names() {
        let memory = build_limited_settings(512).0.memory;
        let _catalog = memory.get_account(MemoryClass::Catalog).reserve_bytes(50_000 << 11);
        let _reservations = [(MemoryClass::ShardReads, 32 << 20), (MemoryClass::ShardWrites, 16 << 20)].map(
            |(class, size_bytes)| {
                assert!(memory.get_account(class).get_available_bytes() >= size_bytes, "{class:?}");
                memory.get_account(class).reserve_bytes(size_bytes)
            },
        );
    }

    #[test]
    fn fit_the_http_connections_beside_any_catalog() {
        for memory_mib in MEMORY_MIBS {
            assert_memory_limit(memory_mib, false, true);
            assert_memory_limit(memory_mib, true, true);
        }
        assert_eq!(compute_max_http_connection_count(&build_limited_settings(256).0.memory), 3276);
    }

    #[test]
    fn never_allow_a_smaller_catalog_with_more_memory() {
        let catalog_mibs =
            MEMORY_MIBS.map(|memory_mib| build_limited_settings(memory_mib).0.catalog_bytes >> 20);
        assert_eq!(catalog_mibs, [32, 96, 224, 480, 480, 480, 480, 931, 2016]);
    }

    #[test]
    fn limit_worker_count_by_memory_mib() {
        for (memory_mib, worker_count, expected_count) in
            [(128, None, 1), (255, Some(256), 1), (256, Some(8), 2), (1024, Some(8), 8), (1024, Some(3), 3)]
        {
            let config =
                NodeConfig::new(zonemeta_protocol::NodeId(1), "data".into(), String::new(), Vec::new());
            let config = NodeConfig { memory_mib: Some(memory_mib), worker_count, ..config };
            assert_eq!(build_node_settings(&config).worker_count, expected_count, "memory_mib={memory_mib}");
        }
    }

    #[test]
    fn read_the_lowest_limit_among_a_cgroup_and_its_ancestors() {
        let root = tempfile::tempdir().unwrap();
        for (path, limit) in [
            ("a/b/memory.max", "max\n"),
            ("a/memory.max", "4096\n"),
            ("a/memory.high", "max\n"),
            ("a/d/memory.high", "2048\n"),
            ("memory/c/memory.limit_in_bytes", "512\n"),
        ] {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, limit).unwrap();
        }
        assert_eq!(read_cgroup_limit(root.path(), "0::/a/b\n"), Some(4096));
        assert_eq!(read_cgroup_limit(root.path(), "5:cpu:/a\n4:memory:/c\n0::/\n"), Some(512));
        assert_eq!(read_cgroup_limit(root.path(), "0::/a/d\n"), Some(2048));
        assert_eq!(read_cgroup_limit(root.path(), "0::/\n"), None);
    }
}
