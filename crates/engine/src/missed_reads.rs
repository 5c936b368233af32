//! The extents that non-blocking reads found neither in the engine's caches nor in the page cache.
//!
//! Their requests repeat those reads on the read pool. Starting all of them first keeps the device's queue deep,
//! and a thread then sleeps once per batch of requests instead of once per block.

use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use zonemeta_storage::FileReader;

/// Further misses are not recorded, so their requests start the reads themselves.
const MAX_MISS_COUNT: usize = 1024;

type Miss = (Weak<dyn FileReader>, Range<usize>);

#[derive(Default)]
pub struct MissedReads(Mutex<Vec<Miss>>);

impl MissedReads {
    pub fn record_miss(&self, reader: &Arc<dyn FileReader>, extent: Range<usize>) {
        let mut misses = self.0.lock();
        if misses.len() < MAX_MISS_COUNT {
            misses.push((Arc::downgrade(reader), extent));
        }
    }

    pub fn start_reads(&self) {
        let misses = std::mem::take(&mut *self.0.lock());
        for (reader, extent) in misses {
            reader.upgrade().inspect(|reader| reader.start_read(extent.start as u64, extent.len()));
        }
    }
}
