//! The device reads of one request, which let it continue on its worker instead of the read pool.
//!
//! A nonblocking read of the engine adds the blocks that it lacks. The host reads them and repeats that read, which
//! then finds them here. Nothing else can evict them. journal/resumable-reads.md has the measurements.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;

use crate::{BLOCK_BYTES, CachedRead, Engine, FileReader, RowReader, RowVisitor, ScanEnd, StorageResult};

/// A longer extent is left to the read pool.
pub const MAX_EXTENT_BYTES: usize = 3 * BLOCK_BYTES;
/// Likewise for a request whose extents total more. It bounds the memory of a request that waits.
const MAX_TOTAL_BYTES: usize = 256 << 10;
/// Likewise for a request that needs more repetitions, each of which starts its scan again.
const MAX_ROUND_COUNT: usize = 8;

/// An immutable file, which is neither closed nor removed while a reference exists.
pub trait BlockSource: Send + Sync {
    fn get_reader(&self) -> &dyn FileReader;
}

pub(crate) struct BlockRead {
    pub source: Arc<dyn BlockSource>,
    pub extent: Range<usize>,
    /// `None` until the read has succeeded.
    pub bytes: Option<Box<[u8]>>,
}

#[derive(Default)]
pub(crate) struct ReadState {
    pub reads: Vec<BlockRead>,
    round_count: usize,
    /// Set by a failed read or an exceeded limit. Only the blocking path classifies errors.
    pub needs_blocking_read: bool,
}

impl ReadState {
    fn find_read(&self, source: &dyn BlockSource, extent: &Range<usize>) -> Option<&BlockRead> {
        self.reads.iter().find(|read| {
            std::ptr::addr_eq(Arc::as_ptr(&read.source), source)
                && read.extent.start <= extent.start
                && extent.end <= read.extent.end
        })
    }

    pub fn iter_pending_reads(&mut self) -> impl Iterator<Item = (usize, &mut BlockRead)> {
        self.reads.iter_mut().enumerate().filter(|(_, read)| read.bytes.is_none())
    }
}

/// One thread at a time uses it. The lock only makes [`NonblockingReader`] a [`RowReader`].
#[derive(Default)]
pub struct BlockReads(Mutex<ReadState>);

impl BlockReads {
    pub(crate) fn lock_state(&self) -> MutexGuard<'_, ReadState> {
        self.0.lock().expect("a panic ends the process")
    }

    /// Fills `buffer` from `offset` of `source` if a finished read covers that, and returns whether it did.
    pub fn copy_bytes(&self, source: &dyn BlockSource, offset: usize, buffer: &mut [u8]) -> bool {
        let state = self.lock_state();
        let Some(BlockRead { extent, bytes: Some(bytes), .. }) =
            state.find_read(source, &(offset..offset + buffer.len()))
        else {
            return false;
        };
        buffer.copy_from_slice(&bytes[offset - extent.start..][..buffer.len()]);
        true
    }

    /// Calls `visit` with the offset and the bytes of the latest read, if that is finished and of `source`. `visit` must not
    /// use these reads.
    #[inline]
    pub fn visit_latest_read<T>(
        &self,
        source: &dyn BlockSource,
        visit: impl FnOnce(usize, &[u8]) -> T,
    ) -> Option<T> {
        let state = self.lock_state();
        let read = state.reads.last().filter(|read| std::ptr::addr_eq(Arc::as_ptr(&read.source), source))?;
        Some(visit(read.extent.start, read.bytes.as_ref()?))
    }

    pub fn add_read(&self, source: Arc<dyn BlockSource>, extent: Range<usize>) {
        let mut state = self.lock_state();
        let total_bytes = extent.len() + state.reads.iter().map(|read| read.extent.len()).sum::<usize>();
        state.needs_blocking_read |= extent.len() > MAX_EXTENT_BYTES || total_bytes > MAX_TOTAL_BYTES;
        if state.find_read(&*source, &extent).is_none() {
            state.reads.push(BlockRead { source, extent, bytes: None });
        }
    }

    /// Whether the request can proceed without blocking once its pending reads have ended.
    pub fn is_resumable(&self) -> bool {
        let mut state = self.lock_state();
        !state.needs_blocking_read
            && state.round_count < MAX_ROUND_COUNT
            && state.iter_pending_reads().next().is_some()
    }

    /// Call before each repetition. Returns false if the request needs the read pool instead.
    pub fn start_round(&self) -> bool {
        let mut state = self.lock_state();
        state.round_count += 1;
        !state.needs_blocking_read
    }

    /// Performs the pending reads on the calling thread, as a [`crate::ReadRing`] would.
    pub fn run_pending_reads(&self) {
        let mut state = self.lock_state();
        let is_complete = state.iter_pending_reads().all(|(_, read)| {
            let mut bytes = vec![0; read.extent.len()];
            let result = read.source.get_reader().read_at(read.extent.start as u64, &mut bytes);
            read.bytes = result.is_ok().then(|| bytes.into());
            result.is_ok()
        });
        state.needs_blocking_read |= !is_complete;
    }

    /// Starts loading the pending reads into the page cache, so that the blocking reads of a batch overlap.
    pub fn prefetch_pending_reads(&self) {
        for (_, BlockRead { source, extent, .. }) in self.lock_state().iter_pending_reads() {
            source.get_reader().start_read(extent.start as u64, extent.len());
        }
    }
}

/// Fails with [`io::ErrorKind::WouldBlock`] instead of waiting for the disk.
pub struct NonblockingReader<'a> {
    pub engine: &'a dyn Engine,
    pub block_reads: &'a BlockReads,
}

impl RowReader for NonblockingReader<'_> {
    fn get(&self, key: &[u8]) -> StorageResult<Option<Bytes>> {
        match self.engine.get_cached(key, self.block_reads)? {
            CachedRead::Ready(value) => Ok(value),
            CachedRead::WouldBlock => Err(io::Error::from(io::ErrorKind::WouldBlock).into()),
        }
    }

    fn scan(&self, start: &[u8], end: &[u8], visitor: &mut RowVisitor<'_>) -> StorageResult<ScanEnd> {
        let scan_end = self.engine.scan_cached(start, end, self.block_reads, visitor)?;
        scan_end.ok_or_else(|| io::Error::from(io::ErrorKind::WouldBlock).into())
    }
}
