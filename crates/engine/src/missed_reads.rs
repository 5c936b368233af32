//! The extents that non-blocking reads found neither in the engine's caches nor in the page cache.
//!
//! Their requests repeat those reads on the read pool. Starting all of them first keeps the device's queue deep,
//! and a thread then sleeps once per batch of requests instead of once per block.
//!
//! In an engine that is much larger than memory, lookups read past the page cache. Each would take two pages for one
//! row, and evict the blocks of scans and of recent flushes (journal/uncached-reads.md).

use std::collections::VecDeque;
use std::io;
use std::mem::take;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use zonemeta_storage::{FileReader, MAX_DIRECT_READ_BYTES, read_directly};

/// Further misses of either kind are not recorded, so their requests start the reads themselves. It also bounds the
/// direct reads that wait for their request, to 8 MiB.
const MAX_MISS_COUNT: usize = 512;

type Miss = (Weak<dyn FileReader>, Range<usize>);
/// Set when the read ends: to `None` if it has failed.
type DirectResult = Arc<OnceLock<Option<Box<[u8]>>>>;

#[derive(Default)]
struct State {
    is_direct: bool,
    buffered_misses: Vec<Miss>,
    direct_misses: Vec<(Miss, DirectResult)>,
    /// Oldest first.
    direct_reads: VecDeque<(Miss, DirectResult)>,
}

#[derive(Default)]
pub struct MissedReads {
    state: Mutex<State>,
}

/// Sets each result, and returns the misses whose read has failed.
fn run_direct_reads(misses: Vec<(Miss, DirectResult)>) -> impl Iterator<Item = Miss> {
    let readers: Vec<_> = misses.iter().map(|((reader, _), _)| reader.upgrade()).collect();
    let (reads, results): (Vec<_>, Vec<_>) = std::iter::zip(&readers, &misses)
        .filter_map(|(reader, ((_, extent), result))| {
            Some(((reader.as_ref()?.open_direct_descriptor()?, extent.clone()), result))
        })
        .unzip();
    if !reads.is_empty() {
        read_directly(&reads, |index, bytes| _ = results[index].set(Some(bytes.into())));
    }
    misses.into_iter().filter(|(_, result)| result.set(None).is_ok()).map(|(miss, _)| miss)
}

impl MissedReads {
    pub fn set_direct(&self, is_direct: bool) {
        self.state.lock().is_direct = is_direct;
    }

    pub fn record_scan_miss(&self, reader: &Arc<dyn FileReader>, extent: Range<usize>) {
        let misses = &mut self.state.lock().buffered_misses;
        if misses.len() < MAX_MISS_COUNT {
            misses.push((Arc::downgrade(reader), extent));
        }
    }

    pub fn record_lookup_miss(&self, reader: &Arc<dyn FileReader>, extent: Range<usize>) {
        let mut state = self.state.lock();
        if state.is_direct
            && extent.len() <= MAX_DIRECT_READ_BYTES
            && state.direct_misses.len() < MAX_MISS_COUNT
        {
            state.direct_misses.push(((Arc::downgrade(reader), extent), DirectResult::default()));
        } else {
            drop(state);
            self.record_scan_miss(reader, extent);
        }
    }

    /// Waits for the direct reads.
    pub fn start_reads(&self) {
        let mut state = self.state.lock();
        let (buffered_misses, direct_misses) =
            (take(&mut state.buffered_misses), take(&mut state.direct_misses));
        state.direct_reads.extend(direct_misses.iter().cloned());
        let excess_count = state.direct_reads.len().saturating_sub(MAX_MISS_COUNT);
        state.direct_reads.drain(..excess_count);
        drop(state);
        let start_read = |(reader, extent): Miss| {
            reader.upgrade().inspect(|reader| reader.start_read(extent.start as u64, extent.len()));
        };
        buffered_misses.into_iter().for_each(start_read);
        run_direct_reads(direct_misses).for_each(start_read);
    }

    /// Like [`FileReader::read_at`], but takes the result of a direct read of the same extent, if there is one.
    pub fn read_at(&self, reader: &Arc<dyn FileReader>, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        let is_match = |((other, extent), _): &(Miss, _)| {
            *extent == (offset..offset + buffer.len())
                && std::ptr::addr_eq(other.as_ptr(), Arc::as_ptr(reader))
        };
        let mut state = self.state.lock();
        let read =
            state.direct_reads.iter().rposition(is_match).and_then(|index| state.direct_reads.remove(index));
        drop(state);
        match read.as_ref().and_then(|(_, result)| result.wait().as_deref()) {
            Some(bytes) => buffer.copy_from_slice(bytes),
            None => reader.read_at(offset as u64, buffer)?,
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use zonemeta_storage::{FileSystem, OsFileSystem};

    use super::*;

    #[test]
    fn return_the_bytes_of_each_missed_extent() {
        let (directory, random) = (tempfile::tempdir().unwrap(), &mut SmallRng::seed_from_u64(1));
        let files = ["first", "second"].map(|name| {
            let contents: Vec<u8> = (0..100_001).map(|_| random.random()).collect();
            std::fs::write(directory.path().join(name), &contents).unwrap();
            (Arc::from(OsFileSystem.open_reader(&directory.path().join(name)).unwrap()), contents)
        });
        let starts: Vec<usize> = (0..400).map(|_| random.random_range(0..100_000)).collect();
        let random_extents = starts.into_iter().map(|start| start..start + random.random_range(1..20_000));
        let extents: Vec<_> =
            [0..4096, 99_000..100_001, 99_000..100_002].into_iter().chain(random_extents).collect();
        let reads = extents.iter().flat_map(|extent| files.iter().map(move |file| (file, extent.clone())));
        let missed_reads = MissedReads::default();
        missed_reads.set_direct(true);
        reads.clone().for_each(|((reader, _), extent)| missed_reads.record_lookup_miss(reader, extent));
        missed_reads.start_reads();
        for ((reader, contents), extent) in reads {
            let mut buffer = vec![0; extent.len()];
            let result = missed_reads.read_at(reader, extent.start, &mut buffer);
            assert!(result.ok().map(|()| &buffer[..]) == contents.get(extent.clone()), "{extent:?} differs");
        }
        assert!(missed_reads.state.lock().direct_reads.is_empty());
    }
}
