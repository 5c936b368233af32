//! The extents that non-blocking reads found neither in the engine's caches nor in the page cache.
//!
//! Their requests repeat those reads on the read pool. Starting all of them first keeps the device's queue deep,
//! and a thread then sleeps once per batch of requests instead of once per block. An engine that is much larger than
//! memory reads them past the page cache, which would only evict other pages for them.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use zonemeta_storage::{FileReader, MAX_DIRECT_READ_BYTES, read_directly};

/// Further misses are not recorded, so their requests start the reads themselves.
const MAX_MISS_COUNT: usize = 1024;
/// Bounds the memory of direct reads whose request never arrives to 4 MiB.
const MAX_DIRECT_READ_COUNT: usize = 256;

type Miss = (Weak<dyn FileReader>, Range<usize>);
/// Set when the read ends: to `None` if it has failed.
type DirectResult = Arc<OnceLock<Option<Box<[u8]>>>>;

#[derive(Default)]
struct State {
    misses: Vec<Miss>,
    /// Oldest first.
    direct_reads: VecDeque<(Miss, DirectResult)>,
}

#[derive(Default)]
pub struct MissedReads(Mutex<State>);

impl MissedReads {
    pub fn record_miss(&self, reader: &Arc<dyn FileReader>, extent: Range<usize>) {
        let misses = &mut self.0.lock().misses;
        if misses.len() < MAX_MISS_COUNT {
            misses.push((Arc::downgrade(reader), extent));
        }
    }

    /// If `is_direct`, also waits for the reads.
    pub fn start_reads(&self, is_direct: bool) {
        let (mut direct, mut buffered, mut state) = (Vec::new(), Vec::new(), self.0.lock());
        for (weak_reader, extent) in std::mem::take(&mut state.misses) {
            let Some(reader) = weak_reader.upgrade() else { continue };
            if is_direct && extent.len() <= MAX_DIRECT_READ_BYTES && direct.len() < MAX_DIRECT_READ_COUNT {
                let result = DirectResult::default();
                state.direct_reads.push_back(((weak_reader, extent.clone()), result.clone()));
                direct.push((reader, extent, result));
            } else {
                buffered.push((reader, extent));
            }
        }
        let excess_count = state.direct_reads.len().saturating_sub(MAX_DIRECT_READ_COUNT);
        state.direct_reads.drain(..excess_count);
        drop(state);
        let (reads, results): (Vec<_>, Vec<_>) = direct
            .iter()
            .filter_map(|(reader, extent, result)| {
                Some(((reader.open_direct_descriptor()?, extent.clone()), result))
            })
            .unzip();
        if !reads.is_empty() {
            read_directly(&reads, |index, bytes| _ = results[index].set(Some(bytes.into())));
        }
        let failed = direct.into_iter().filter(|(.., result)| result.set(None).is_ok());
        for (reader, extent) in buffered.into_iter().chain(failed.map(|(reader, extent, _)| (reader, extent)))
        {
            reader.start_read(extent.start as u64, extent.len());
        }
    }

    /// Like [`FileReader::read_at`], but takes the result of a direct read of the same extent, if there is one.
    pub fn read_at(&self, reader: &Arc<dyn FileReader>, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        let is_match = |((other, extent), _): &(Miss, _)| {
            *extent == (offset..offset + buffer.len())
                && std::ptr::addr_eq(other.as_ptr(), Arc::as_ptr(reader))
        };
        let mut state = self.0.lock();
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
        reads.clone().for_each(|((reader, _), extent)| missed_reads.record_miss(reader, extent));
        missed_reads.start_reads(true);
        for ((reader, contents), extent) in reads {
            let mut buffer = vec![0; extent.len()];
            let result = missed_reads.read_at(reader, extent.start, &mut buffer);
            assert!(result.ok().map(|()| &buffer[..]) == contents.get(extent.clone()), "{extent:?} differs");
        }
        assert!(missed_reads.0.lock().direct_reads.is_empty());
    }
}
