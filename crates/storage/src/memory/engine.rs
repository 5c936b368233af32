//! An [`Engine`] on a `BTreeMap`.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::row_transfer::TransferState;
use crate::{
    BlockReads, CachedRead, Engine, KeySpan, RowChange, RowReader, RowVisitor, ScanEnd, ScanStep,
    StorageError, StorageResult, WriteBatch, subtract_spans,
};

pub(super) type Rows = BTreeMap<Bytes, Bytes>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EngineFailure {
    /// Every read that may touch the disk, and `get_write_pressure`, fails its checksum.
    Corruption,
    /// Like `Corruption` with an I/O error, and `flush` fails too.
    Io,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct EngineFaults {
    /// The probability that `get_cached` returns [`CachedRead::WouldBlock`].
    pub would_block_probability: f64,
    /// The probability that a scan returns [`ScanEnd::Incomplete`], before each row above its start key.
    pub incomplete_probability: f64,
    pub write_pressure: f64,
    pub failure: Option<EngineFailure>,
    pub staging_space: Option<StagingSpace>,
    /// Makes `flush` fail with [`io::ErrorKind::StorageFull`], where an engine with threads waits for space.
    pub is_disk_full: bool,
    pub is_warming_cache: bool,
    /// Applies to the snapshots that are created meanwhile.
    pub are_snapshots_stale: bool,
}

/// The sizes of one staging at which the disk is close to refusing puts, and at which it rejects a chunk.
#[derive(Clone, Copy, Debug)]
pub struct StagingSpace {
    pub nearly_full_bytes: u64,
    pub max_bytes: u64,
}

impl EngineFaults {
    pub fn check_failure(&self) -> StorageResult<()> {
        match self.failure {
            None => Ok(()),
            Some(EngineFailure::Corruption) => Err(StorageError::Corruption("injected into engine".into())),
            Some(EngineFailure::Io) => Err(io::Error::other("injected into engine").into()),
        }
    }
}

/// Snapshots and flushes share the rows; the next write copies them.
pub struct MemoryEngine(pub(super) Arc<Mutex<State>>);

pub(super) struct State {
    pub transfer: TransferState,
    pub rows: Arc<Rows>,
    flushed_rows: Arc<Rows>,
    /// One element per atomic write.
    unflushed_writes: Vec<Vec<WriteBatch>>,
    pub damaged_spans: Vec<KeySpan>,
    latent_spans: Vec<KeySpan>,
    has_unflushed_repair: bool,
    faults: EngineFaults,
    random: SmallRng,
}

impl Default for MemoryEngine {
    fn default() -> MemoryEngine {
        MemoryEngine::new(0)
    }
}

impl MemoryEngine {
    pub fn new(seed: u64) -> MemoryEngine {
        MemoryEngine::from_rows(Arc::default(), EngineFaults::default(), seed)
    }

    fn from_rows(rows: Arc<Rows>, faults: EngineFaults, seed: u64) -> MemoryEngine {
        let random = SmallRng::seed_from_u64(seed);
        let state = State {
            transfer: TransferState::default(),
            flushed_rows: rows.clone(),
            rows,
            unflushed_writes: Vec::new(),
            damaged_spans: Vec::new(),
            latent_spans: Vec::new(),
            has_unflushed_repair: false,
            faults,
            random,
        };
        MemoryEngine(Arc::new(Mutex::new(state)))
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no thread panicked while it held the engine's lock")
    }

    pub fn get_faults(&self) -> EngineFaults {
        self.lock_state().faults
    }

    pub fn set_faults(&self, faults: EngineFaults) {
        self.lock_state().faults = faults;
    }

    /// Makes the rows of `span` unreadable until their range is deleted. Call in key order.
    pub fn damage_span(&self, span: KeySpan) {
        self.lock_state().damaged_spans.push(span);
    }

    /// Like [`MemoryEngine::damage_span`], but takes effect at the first scrub of `span`, as if reads had hit a cache.
    pub fn add_latent_damage(&self, span: KeySpan) {
        self.lock_state().latent_spans.push(span);
    }

    /// Makes the damaged rows that no write has replaced readable again, as when a read error passes.
    pub fn clear_damage(&self) {
        self.lock_state().damaged_spans.clear();
    }

    /// Sets the result of [`Engine::has_unflushed_repair`].
    pub fn set_unflushed_repair(&self, is_unflushed: bool) {
        self.lock_state().has_unflushed_repair = is_unflushed;
    }

    /// Keeps the flushed writes and a random prefix, often empty, of the others.
    pub fn simulate_crash(&self) {
        let state = &mut *self.lock_state();
        let writes = std::mem::take(&mut state.unflushed_writes);
        let kept_count = if state.random.random() { 0 } else { state.random.random_range(0..=writes.len()) };
        for batches in &writes[..kept_count] {
            apply_batches(Arc::make_mut(&mut state.flushed_rows), batches, drop);
        }
        state.rows = state.flushed_rows.clone();
    }

    /// Returns an independent engine with the flushed rows and the same faults.
    pub fn copy_image(&self) -> MemoryEngine {
        let mut state = self.lock_state();
        let image = MemoryEngine::from_rows(state.flushed_rows.clone(), state.faults, state.random.random());
        image.lock_state().transfer = state.transfer.clone();
        image
    }
}

pub(super) fn check_damage(damaged_spans: &[KeySpan], key: &[u8]) -> StorageResult<()> {
    match damaged_spans.iter().find(|span| (&span.0[..]..&span.1[..]).contains(&key)) {
        Some(span) => Err(StorageError::DamagedRows(format!("{span:?}"))),
        None => Ok(()),
    }
}

/// `batches` decode without error.
fn apply_batches(rows: &mut Rows, batches: &[WriteBatch], mut record_change: impl FnMut(Bytes)) {
    for batch in batches {
        for change in batch.iter_changes().flatten() {
            match change {
                RowChange::Put { key, value } => {
                    rows.insert(batch.0.slice_ref(key), batch.0.slice_ref(value));
                    record_change(batch.0.slice_ref(key));
                }
                RowChange::Delete { key } => {
                    rows.remove(key);
                    record_change(batch.0.slice_ref(key));
                }
                RowChange::DeleteRange { start, end } => {
                    let keys: Vec<Bytes> = iter_range(rows, start, end).map(|(key, _)| key.clone()).collect();
                    keys.iter().for_each(|key| drop(rows.remove(key)));
                    keys.into_iter().for_each(&mut record_change);
                }
            }
        }
    }
}

pub(super) fn iter_range<'a, T>(
    rows: &'a BTreeMap<Bytes, T>,
    start: &[u8],
    end: &[u8],
) -> std::collections::btree_map::Range<'a, Bytes, T> {
    rows.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end.max(start))))
}

impl RowReader for MemoryEngine {
    fn is_stale(&self) -> bool {
        self.lock_state().faults.are_snapshots_stale
    }

    fn get(&self, key: &[u8]) -> StorageResult<Option<Bytes>> {
        let state = self.lock_state();
        state.faults.check_failure()?;
        check_damage(&state.damaged_spans, key)?;
        Ok(state.rows.get(key).cloned())
    }

    fn scan(&self, start: &[u8], end: &[u8], visitor: &mut RowVisitor<'_>) -> StorageResult<ScanEnd> {
        let (rows, damaged_spans, faults, mut random) = {
            let mut state = self.lock_state();
            (
                state.rows.clone(),
                state.damaged_spans.clone(),
                state.faults,
                SmallRng::from_rng(&mut state.random),
            )
        };
        faults.check_failure()?;
        let mut range = iter_range(&rows, start, end);
        while let Some((key, value)) = range.next() {
            if &key[..] > start && random.random_bool(faults.incomplete_probability) {
                return Ok(ScanEnd::Incomplete(key.to_vec()));
            }
            check_damage(&damaged_spans, key)?;
            match visitor(key, value) {
                ScanStep::Continue => {}
                ScanStep::Seek(target) => {
                    assert!(target[..] > key[..], "seek target {target:?} is not above row {key:?}");
                    range = iter_range(&rows, &target, end);
                }
                ScanStep::Stop => return Ok(ScanEnd::Stopped),
            }
        }
        Ok(ScanEnd::Exhausted)
    }
}

impl Engine for MemoryEngine {
    fn write(&self, batches: &[WriteBatch]) -> StorageResult<()> {
        batches.iter().flat_map(WriteBatch::iter_changes).try_for_each(|change| change.map(drop))?;
        let state = &mut *self.lock_state();
        let (changes, sequence) = (Arc::make_mut(&mut state.transfer.changes), state.transfer.sequence);
        apply_batches(Arc::make_mut(&mut state.rows), batches, |key| _ = changes.insert(key, sequence));
        state.transfer.sequence += 1;
        for change in batches.iter().flat_map(WriteBatch::iter_changes) {
            if let Ok(RowChange::DeleteRange { start, end }) = change
                && start < end
            {
                let damaged_spans = std::mem::take(&mut state.damaged_spans);
                state.damaged_spans = subtract_spans(damaged_spans, vec![(start.to_vec(), end.to_vec())]);
            }
        }
        state.unflushed_writes.push(batches.to_vec());
        Ok(())
    }

    fn get_cached(&self, key: &[u8], _: &BlockReads) -> StorageResult<CachedRead> {
        let state = &mut *self.lock_state();
        if state.random.random_bool(state.faults.would_block_probability) || !state.damaged_spans.is_empty() {
            return Ok(CachedRead::WouldBlock);
        }
        Ok(CachedRead::Ready(state.rows.get(key).cloned()))
    }

    fn scan_cached(
        &self,
        start: &[u8],
        end: &[u8],
        block_reads: &BlockReads,
        visitor: &mut RowVisitor<'_>,
    ) -> StorageResult<Option<ScanEnd>> {
        let would_block = self.get_cached(start, block_reads)? == CachedRead::WouldBlock;
        (!would_block).then(|| self.scan(start, end, visitor)).transpose()
    }

    fn create_snapshot(self: Arc<Self>) -> Arc<dyn RowReader> {
        let mut state = self.lock_state();
        let snapshot = MemoryEngine::from_rows(state.rows.clone(), state.faults, state.random.random());
        snapshot.lock_state().damaged_spans = state.damaged_spans.clone();
        Arc::new(snapshot)
    }

    fn estimate_size_bytes(&self, start: &[u8], end: &[u8]) -> u64 {
        let state = self.lock_state();
        iter_range(&state.rows, start, end).map(|(key, value)| (key.len() + value.len()) as u64).sum()
    }

    fn scrub_span(&self, start: &[u8], end: &[u8]) -> StorageResult<()> {
        let state = &mut *self.lock_state();
        let found_spans = Vec::from_iter(
            state.latent_spans.extract_if(.., |span| span.0[..] < *end && *start < span.1[..]),
        );
        let Some(span) = found_spans.first() else { return Ok(()) };
        let error = StorageError::DamagedRows(format!("span {span:?}"));
        state.damaged_spans.extend(found_spans);
        Err(error)
    }

    fn list_damaged_spans(&self) -> Vec<KeySpan> {
        self.lock_state().damaged_spans.clone()
    }

    fn has_unflushed_repair(&self) -> bool {
        self.lock_state().has_unflushed_repair
    }

    fn flush(&self) -> StorageResult<()> {
        let mut state = self.lock_state();
        if state.faults.failure == Some(EngineFailure::Io) {
            state.faults.check_failure()?;
        }
        if state.faults.is_disk_full {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        state.flushed_rows = state.rows.clone();
        state.unflushed_writes.clear();
        Ok(())
    }

    fn is_warming_cache(&self) -> bool {
        self.get_faults().is_warming_cache
    }

    fn get_write_pressure(&self) -> StorageResult<f64> {
        let faults = self.get_faults();
        faults.check_failure().map(|()| faults.write_pressure)
    }
}
