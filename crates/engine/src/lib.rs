//! The state engine: a log-structured merge tree without a log of its own. docs/design/engine.md describes it.

mod background;
mod buffer;
mod cache;
mod cache_warming;
mod compaction;
mod cursor;
mod flush;
mod intact_rows;
mod keys;
mod layout;
mod local_rows;
mod manifest;
mod options;
mod pacing;
mod reader;
mod scrub;
mod shared_slice;
mod snapshot;
mod space;
mod store;
mod table;
mod threads;
mod transfer;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use zonemeta_memory::{prefetch_line, prefetch_value as prefetch_bytes};
use zonemeta_storage::{
    BlockReads, CachedRead, Engine, FileSystem, KeySpan, RowReader, RowVisitor, ScanEnd, StorageError,
    StorageResult, WriteBatch,
};

use crate::keys::Bounds;
pub use crate::manifest::count_unlisted_tables;
pub use crate::options::EngineOptions;
pub use crate::pacing::{SharedScheduler, lower_thread_priority, pace_read, start_slice};
use crate::reader::Reader;
use crate::snapshot::Snapshot;
use crate::store::Store;
use crate::threads::{BackgroundThreads, FLUSH_DELAY, POLL_INTERVAL};

/// Background I/O reaches the device in chunks of this size, so that a log sync never queues behind more.
const CHUNK_BYTES: usize = 256 << 10;

/// Is called before each chunk of background work, with the size of its I/O, which may be 0. An error ends all background work.
pub type Pace<'a> = dyn FnMut(usize) -> StorageResult<()> + 'a;

/// Dropping the engine does not flush it.
pub struct TieredEngine {
    store: Arc<Store>,
    threads: Option<BackgroundThreads>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct EngineStatistics {
    pub partition_count: usize,
    pub table_count: usize,
    /// The most runs in one partition.
    pub max_run_count: usize,
    /// The input of the tier merges that are due or running.
    pub merge_debt_bytes: u64,
    /// The tables' blocks, including those that no run covers.
    pub data_bytes: u64,
    /// Indexes and filters.
    pub metadata_bytes: usize,
}

/// Where a block is stored, and the keys that it may hold.
#[derive(Clone, Debug)]
pub struct BlockLocation {
    pub path: PathBuf,
    pub extent: Range<usize>,
    pub span: KeySpan,
}

impl TieredEngine {
    /// Creates the engine if `directory` has none. Until [`TieredEngine::start_threads`], it is deterministic:
    /// [`Engine::flush`] works on the calling thread, and the caller runs all other background work.
    pub fn open(
        fs: Arc<dyn FileSystem>,
        directory: &Path,
        options: EngineOptions,
    ) -> StorageResult<TieredEngine> {
        let engine = TieredEngine { store: Arc::new(Store::open(fs, directory, options)?), threads: None };
        engine.reconcile_local_rows().map(|()| engine)
    }

    /// Starts one thread for flushes, one for scrubbing, one that warms the page cache, and `merge_thread_count` for merges.
    pub fn start_threads(
        mut self,
        scheduler: &Arc<SharedScheduler>,
        merge_thread_count: usize,
    ) -> StorageResult<Self> {
        self.threads = Some(BackgroundThreads::start(&self.store, scheduler, merge_thread_count)?);
        Ok(self)
    }

    /// Flushes the oldest full buffer, and returns whether there was one.
    pub fn run_flush(&self, pace: &mut Pace<'_>) -> StorageResult<bool> {
        self.store.run_flush(pace)
    }

    /// Runs the most urgent merge. Returns whether there was one, or space was freed.
    pub fn run_merge(&self, pace: &mut Pace<'_>) -> StorageResult<bool> {
        self.store.run_merge(pace)
    }

    /// Changes whenever idle background threads would be woken.
    pub fn get_event_count(&self) -> u64 {
        self.store.coordinator.get_event_count()
    }

    /// Makes a flush due if the buffered deletions or repairs are worth one. The flush thread does this when it is idle.
    pub fn request_early_flush(&self) -> StorageResult<()> {
        self.store.request_early_flush()
    }

    /// Verifies the next chunk of stored bytes. Returns false at the end of a pass over all of them.
    pub fn run_scrub(&self, pace: &mut Pace<'_>) -> StorageResult<bool> {
        self.store.run_scrub(pace)
    }

    /// Forgets the damage of the blocks that are readable again. A background thread does this every few seconds.
    pub fn recheck_damage(&self) -> StorageResult<bool> {
        self.store.recheck_damage()
    }

    /// Reads the newest runs into the page cache.
    pub fn warm_page_cache(&self, pace: &mut Pace<'_>) -> StorageResult<()> {
        self.store.warm_page_cache(pace)
    }

    /// Lists the blocks of all tables, for fault injection.
    pub fn list_blocks(&self) -> Vec<BlockLocation> {
        let mut blocks = Vec::new();
        for (id, run) in self.store.get_layout().list_tables() {
            blocks.extend((0..run.table.get_block_count()).map(|index| {
                let range = run.table.compute_key_range(index..index + 1);
                BlockLocation {
                    path: table::get_table_path(&self.store.directory, id),
                    extent: run.table.get_extent(index),
                    span: (range.start, range.end.unwrap_or_default()),
                }
            }));
        }
        blocks
    }

    pub fn collect_statistics(&self) -> EngineStatistics {
        let layout = self.store.get_layout();
        let (partitions, tables) = (layout.get_partitions(), layout.list_tables());
        EngineStatistics {
            partition_count: partitions.len(),
            table_count: tables.len(),
            max_run_count: partitions.iter().map(|partition| partition.runs.len()).max().unwrap_or(0),
            merge_debt_bytes: layout.compute_merge_debt(),
            data_bytes: tables.values().map(|run| run.table.descriptor.data_bytes).sum(),
            metadata_bytes: tables.values().map(|run| run.table.get_memory_bytes()).sum(),
        }
    }

    /// A lookup reads a buffer under its lock, so it needs no limit to see only whole writes.
    #[inline]
    fn read_latest<T>(&self, block_reads: Option<&BlockReads>, read: impl FnOnce(Reader<'_>) -> T) -> T {
        read(Reader { store: &self.store, version: &self.store.version.load(), limit: u32::MAX, block_reads })
    }

    fn scan_latest(
        &self,
        block_reads: Option<&BlockReads>,
        start: &[u8],
        end: &[u8],
        visitor: &mut RowVisitor<'_>,
    ) -> StorageResult<ScanEnd> {
        self.read_latest(block_reads, |reader| {
            Reader { limit: reader.version.buffers[0].get_limit(), ..reader }.scan_rows(start, end, visitor)
        })
    }
}

impl RowReader for TieredEngine {
    fn get(&self, key: &[u8]) -> StorageResult<Option<Bytes>> {
        self.read_latest(None, |reader| reader.read_value(key))
    }

    fn scan(&self, start: &[u8], end: &[u8], visitor: &mut RowVisitor<'_>) -> StorageResult<ScanEnd> {
        self.scan_latest(None, start, end, visitor)
    }
}

impl Engine for TieredEngine {
    fn write(&self, batches: &[WriteBatch]) -> StorageResult<()> {
        self.store.write_batches(batches)
    }

    fn get_cached(&self, key: &[u8], block_reads: &BlockReads) -> StorageResult<CachedRead> {
        match self.read_latest(Some(block_reads), |reader| reader.find_value(key)) {
            Err(StorageError::DamagedRows(_)) => Ok(CachedRead::WouldBlock),
            result => result,
        }
    }

    fn scan_cached(
        &self,
        start: &[u8],
        end: &[u8],
        block_reads: &BlockReads,
        visitor: &mut RowVisitor<'_>,
    ) -> StorageResult<Option<ScanEnd>> {
        match self.scan_latest(Some(block_reads), start, end, visitor) {
            Ok(ScanEnd::Incomplete(_)) | Err(StorageError::DamagedRows(_)) => Ok(None),
            Err(StorageError::Io(error)) if error.kind() == std::io::ErrorKind::WouldBlock => Ok(None),
            result => result.map(Some),
        }
    }

    fn is_warming_cache(&self) -> bool {
        self.store.coordinator.is_warming_cache.load(std::sync::atomic::Ordering::Relaxed)
    }

    fn create_snapshot(self: Arc<Self>) -> Arc<dyn RowReader> {
        Arc::new(Snapshot::new(self.store.clone()))
    }

    fn estimate_size_bytes(&self, start: &[u8], end: &[u8]) -> u64 {
        let (version, bounds) = (self.store.version.load(), Bounds::new(start, end));
        if bounds.is_empty() {
            return 0;
        }
        let buffered_bytes: u64 =
            version.buffers.iter().map(|buffer| buffer.estimate_size_bytes(bounds)).sum();
        buffered_bytes + version.layout.estimate_size_bytes(bounds)
    }

    fn scrub_span(&self, start: &[u8], end: &[u8]) -> StorageResult<()> {
        self.store.scrub_span(&(start.into(), end.into()))
    }

    fn list_damaged_spans(&self) -> Vec<KeySpan> {
        self.store.list_damaged_spans()
    }

    fn list_intact_rows(&self, span: &KeySpan, max_bytes: usize) -> StorageResult<Vec<(Vec<u8>, Bytes)>> {
        self.read_latest(None, |reader| reader.list_intact_rows(span, max_bytes))
    }

    fn has_unflushed_repair(&self) -> bool {
        self.store.has_unflushed_repair()
    }

    /// One table for the output of a merge, and one for the rewrite that frees its shared inputs.
    fn estimate_merge_reserve_bytes(&self) -> u64 {
        2 * space::compute_max_table_bytes(&self.store.get_layout(), &self.store.options)
    }

    fn set_free_space_target(&self, target_bytes: u64) {
        self.store.coordinator.free_space_target.store(target_bytes, std::sync::atomic::Ordering::Relaxed);
    }

    fn flush(&self) -> StorageResult<()> {
        let (buffer_id, coordinator) = (self.store.request_flush(), &self.store.coordinator);
        if self.threads.is_some() && !coordinator.is_durable(buffer_id) {
            // The flush thread may be busy with an older buffer. If this one stayed open until then, the caller would
            // also wait for all that is written meanwhile.
            std::thread::sleep(FLUSH_DELAY);
            self.store.freeze_buffer(buffer_id)?;
        }
        loop {
            let event_count = coordinator.get_event_count();
            coordinator.check_failure()?;
            if coordinator.is_durable(buffer_id) {
                return Ok(());
            }
            match self.threads {
                Some(_) => coordinator.wait_for_event(event_count, POLL_INTERVAL),
                None if self.run_flush(&mut |_| Ok(()))? || self.run_merge(&mut |_| Ok(()))? => {}
                None if coordinator.is_durable(buffer_id) => {}
                None => return Err(std::io::Error::from(std::io::ErrorKind::StorageFull).into()),
            }
        }
    }

    fn get_write_pressure(&self) -> StorageResult<f64> {
        self.store.coordinator.check_failure().map(|()| self.store.compute_write_pressure())
    }
}
