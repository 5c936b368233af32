//! The server's state engine at very small sizes, with injected faults and seeded background work.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use bytes::Bytes;
use zonemeta_engine::{EngineOptions, TieredEngine};
use zonemeta_storage::memory::{EngineFailure, EngineFaults, MemoryFileSystem};
use zonemeta_storage::{
    BlockReads, CachedRead, Engine, ExportSpan, KeySpan, RowExport, RowReader, RowStaging, RowTransfer,
    RowVisitor, ScanEnd, ScanStep, StorageError, StorageResult, TableChunk, WriteBatch,
};

use crate::random::Random;

/// Flushes and merges per maintenance tick.
const BACKGROUND_STEP_COUNTS: [usize; 5] = [0, 1, 2, 3, 100];
/// The chance per maintenance tick that the scrubber runs, or that the engine considers an early flush.
const IDLE_WORK_PROBABILITY: f64 = 0.03;
/// An idle merge thread of the server polls every 500 ms, which is this many ticks.
const MERGE_POLL_TICK_COUNT: u32 = 10;

#[derive(Clone, Default)]
pub struct EngineCondition {
    pub faults: EngineFaults,
    /// Covers the keys of all damaged blocks until their repair is durable. The engine learns of them only by reading.
    pub latent_damage: Vec<KeySpan>,
    pub engine: Weak<TieredEngine>,
    /// Whether reads of exports return no chunk. That stands for a snapshot which takes hours.
    pub are_exports_stalled: bool,
}

/// Belongs to the disk, and so outlives a process.
pub type SharedCondition = Arc<Mutex<EngineCondition>>;

pub fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the simulation")
}

/// The engine, or a snapshot of it.
pub struct FaultyReader<R: ?Sized> {
    reader: Arc<R>,
    condition: SharedCondition,
    random: Mutex<Random>,
    merge_wait: Mutex<MergeWait>,
}

/// The sleep of an idle merge thread, until the engine's next event or its next poll.
#[derive(Default)]
struct MergeWait {
    event_count: u64,
    remaining_tick_count: u32,
}

pub fn open_engine(
    fs: &MemoryFileSystem,
    path: &Path,
    condition: SharedCondition,
    options: EngineOptions,
) -> StorageResult<FaultyReader<TieredEngine>> {
    let seed = options.hash_seed;
    let reader = Arc::new(TieredEngine::open(Arc::new(fs.clone()), path, options)?);
    let mut state = lock_mutex(&condition);
    state.engine = Arc::downgrade(&reader);
    // Files may have been damaged while the node was stopped.
    if state.latent_damage.is_empty() {
        match reader.scan_fully(&[], &[u8::MAX], &mut |_, _| ScanStep::Continue) {
            Err(StorageError::DamagedRows(_)) => state.latent_damage.push((Vec::new(), vec![u8::MAX])),
            result => _ = result?,
        }
    }
    drop(state);
    Ok(FaultyReader {
        reader,
        condition,
        random: Mutex::new(Random::new(seed)),
        merge_wait: Mutex::default(),
    })
}

impl<R: ?Sized> FaultyReader<R> {
    fn get_faults(&self) -> EngineFaults {
        lock_mutex(&self.condition).faults
    }

    fn draw_bool(&self, probability: f64) -> bool {
        lock_mutex(&self.random).draw_bool(probability)
    }

    fn wrap_snapshot(&self, reader: Arc<dyn RowReader>) -> Arc<dyn RowReader> {
        let random = Mutex::new(Random::new(lock_mutex(&self.random).draw_seed()));
        Arc::new(FaultyReader {
            reader,
            condition: self.condition.clone(),
            random,
            merge_wait: Mutex::default(),
        })
    }
}

impl<R: RowReader + ?Sized> RowReader for FaultyReader<R> {
    fn get(&self, key: &[u8]) -> StorageResult<Option<Bytes>> {
        self.get_faults().check_failure()?;
        self.reader.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visitor: &mut RowVisitor<'_>) -> StorageResult<ScanEnd> {
        let (faults, mut resume_key) = (self.get_faults(), None);
        faults.check_failure()?;
        let scan_end = self.reader.scan(start, end, &mut |key, value| {
            if key > start && self.draw_bool(faults.incomplete_probability) {
                resume_key = Some(key.to_vec());
                return ScanStep::Stop;
            }
            visitor(key, value)
        })?;
        Ok(resume_key.map_or(scan_end, ScanEnd::Incomplete))
    }

    fn is_stale(&self) -> bool {
        self.reader.is_stale()
    }

    fn detach_spans(&self, spans: &[KeySpan]) -> StorageResult<Option<Arc<dyn RowReader>>> {
        Ok(self.reader.detach_spans(spans)?.map(|reader| self.wrap_snapshot(reader)))
    }
}

struct StallingExport {
    export: Box<dyn RowExport>,
    condition: SharedCondition,
}

impl RowExport for StallingExport {
    fn select_spans(&mut self, spans: Vec<ExportSpan>) -> StorageResult<()> {
        self.export.select_spans(spans)
    }

    fn read_chunks(&mut self, chunk_bytes: usize, max_count: usize) -> StorageResult<Vec<TableChunk>> {
        if lock_mutex(&self.condition).are_exports_stalled {
            Ok(Vec::new())
        } else {
            self.export.read_chunks(chunk_bytes, max_count)
        }
    }

    fn estimate_remaining_bytes(&self) -> Option<u64> {
        let is_stalled = lock_mutex(&self.condition).are_exports_stalled;
        self.export.estimate_remaining_bytes().or(is_stalled.then_some(0))
    }
}

impl RowTransfer for FaultyReader<TieredEngine> {
    fn get_change_sequence(&self) -> u64 {
        self.reader.get_change_sequence()
    }

    fn retain_changes(&self, first_sequence: u64) {
        self.reader.retain_changes(first_sequence);
    }

    fn create_export(&self) -> Box<dyn RowExport> {
        Box::new(StallingExport { export: self.reader.create_export(), condition: self.condition.clone() })
    }

    fn estimate_export_bytes(&self, span: &ExportSpan) -> u64 {
        self.reader.estimate_export_bytes(span)
    }

    fn open_staging(&self, id: u64, spans: Vec<KeySpan>) -> Box<dyn RowStaging> {
        self.reader.open_staging(id, spans)
    }

    fn find_staging_progress(&self, id: u64) -> Option<Bytes> {
        self.reader.find_staging_progress(id)
    }

    fn discard_staging(&self, id: u64) {
        self.reader.discard_staging(id);
    }
}

impl FaultyReader<TieredEngine> {
    /// Returns whether a merge has run.
    fn run_merge_unless_idle(&self) -> StorageResult<bool> {
        let (mut wait, event_count) = (lock_mutex(&self.merge_wait), self.reader.get_event_count());
        if wait.event_count == event_count && wait.remaining_tick_count > 0 {
            return Ok(false);
        }
        let has_merged = self.reader.run_merge(&mut |_| Ok(()))?;
        *wait = MergeWait {
            event_count,
            remaining_tick_count: if has_merged { 0 } else { MERGE_POLL_TICK_COUNT },
        };
        Ok(has_merged)
    }

    fn scrub_latent_damage(&self) -> StorageResult<()> {
        if lock_mutex(&self.condition).latent_damage.is_empty() {
            return Ok(());
        }
        while self.reader.run_scrub(&mut |_| Ok(()))? {}
        if self.reader.list_damaged_spans().is_empty() {
            self.reader.flush()?;
            lock_mutex(&self.condition).latent_damage.clear();
        }
        Ok(())
    }
}

impl Engine for FaultyReader<TieredEngine> {
    fn write(&self, batches: &[WriteBatch]) -> StorageResult<()> {
        self.reader.write(batches)
    }

    fn get_cached(&self, key: &[u8], block_reads: &BlockReads) -> StorageResult<CachedRead> {
        if self.draw_bool(self.get_faults().would_block_probability) {
            return Ok(CachedRead::WouldBlock);
        }
        self.reader.get_cached(key, block_reads)
    }

    fn scan_cached(
        &self,
        start: &[u8],
        end: &[u8],
        block_reads: &BlockReads,
        visitor: &mut RowVisitor<'_>,
    ) -> StorageResult<Option<ScanEnd>> {
        if self.draw_bool(self.get_faults().would_block_probability) {
            return Ok(None);
        }
        self.reader.scan_cached(start, end, block_reads, visitor)
    }

    fn create_snapshot(self: Arc<Self>) -> Arc<dyn RowReader> {
        self.wrap_snapshot(self.reader.clone().create_snapshot())
    }

    fn estimate_size_bytes(&self, start: &[u8], end: &[u8]) -> u64 {
        self.reader.estimate_size_bytes(start, end)
    }

    fn estimate_merge_reserve_bytes(&self) -> u64 {
        self.reader.estimate_merge_reserve_bytes()
    }

    fn set_free_space_target(&self, target_bytes: u64) {
        self.reader.set_free_space_target(target_bytes);
    }

    fn scrub_span(&self, start: &[u8], end: &[u8]) -> StorageResult<()> {
        self.reader.scrub_span(start, end)
    }

    fn list_damaged_spans(&self) -> Vec<KeySpan> {
        self.reader.list_damaged_spans()
    }

    fn list_intact_rows(&self, span: &KeySpan, max_bytes: usize) -> StorageResult<Vec<(Vec<u8>, Bytes)>> {
        self.reader.list_intact_rows(span, max_bytes)
    }

    fn has_unflushed_repair(&self) -> bool {
        self.reader.has_unflushed_repair()
    }

    fn flush(&self) -> StorageResult<()> {
        let faults = self.get_faults();
        if faults.failure == Some(EngineFailure::Io) {
            faults.check_failure()?;
        }
        self.reader.flush()
    }

    /// Workers call this on every maintenance tick, so it stands in for the engine's threads.
    fn get_write_pressure(&self) -> StorageResult<f64> {
        let faults = self.get_faults();
        faults.check_failure()?;
        if self.draw_bool(IDLE_WORK_PROBABILITY) {
            self.reader.request_early_flush()?;
            self.scrub_latent_damage()?;
        }
        let mut wait = lock_mutex(&self.merge_wait);
        wait.remaining_tick_count = wait.remaining_tick_count.saturating_sub(1);
        drop(wait);
        let step_count = lock_mutex(&self.random).choose_item(&BACKGROUND_STEP_COUNTS);
        for _ in 0..step_count {
            if !self.reader.run_flush(&mut |_| Ok(()))? && !self.run_merge_unless_idle()? {
                break;
            }
        }
        Ok(self.reader.get_write_pressure()?.max(faults.write_pressure))
    }
}
