//! The responses to a leader's scans from the start of a directory, without a delimiter.
//!
//! With data beyond memory, such a scan reads a block from each of several runs. The leader evaluates every write of its
//! term, so it can keep a response until it sees a write below the position that the scan has reached.
//! journal/storage-cpu.md has the measurements.

use std::collections::VecDeque;

use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;
use zonemeta_memory::MemoryClass;
use zonemeta_protocol::{Position, ScanRequest, ScanResponse, codec};

use crate::directory_cache::{MAX_TICK_COUNT, RESERVATION_BYTES, iter_directories, split_directory};
use crate::empty_ranges::WatchId;
use crate::memory::{RequestMemory, Reservation};

/// The 24 shards that a node leads with a zone down then take what [`MAX_CLASS_QUARTERS`] allows.
const MAX_SHARD_BYTES: usize = 512 << 10;
/// Leaves the rest of the memory class to common prefixes.
const MAX_CLASS_QUARTERS: usize = 3;
/// The slot of an entry, its share of evicted entries' history, and the allocator's rounding.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// Each write is compared with every running scan.
const MAX_RUNNING_SCAN_COUNT: usize = 16;

/// What else a response depends on: `max_entries` and `max_content_bytes`.
type ScanLimits = (u32, u32);

/// A scan that has started while no write to its directory was unapplied.
pub(crate) struct PageScan {
    /// The position of the directory: a stripe, and a prefix that is empty or ends with a slash.
    directory: Box<[u8]>,
    limits: ScanLimits,
    /// The lower of the scan's end and the shard's.
    end: Position,
}

/// Invariant: whichever unapplied writes are applied, `response` has exactly the shard's records below `reached`.
struct Page {
    limits: ScanLimits,
    reached: Bytes,
    response: Box<[u8]>,
}

struct PageWeighter;

impl Weighter<Box<[u8]>, Page> for PageWeighter {
    fn weight(&self, directory: &Box<[u8]>, page: &Page) -> u64 {
        (directory.len() + page.reached.len() + page.response.len() + ENTRY_OVERHEAD_BYTES) as u64
    }
}

#[derive(Default)]
pub(crate) struct FirstPageCache {
    /// By directory. Its capacity is the size of `reservations`.
    pages: Option<Box<Cache<Box<[u8]>, Page, PageWeighter, FxBuildHasher>>>,
    reservations: Vec<Reservation>,
    /// Those that wait for the disk, and whose directory has had no write since.
    running_scans: VecDeque<(WatchId, PageScan)>,
    max_directory_bytes: usize,
    tick_count: u32,
}

fn find_directory(scan: &ScanRequest) -> Option<&[u8]> {
    let (directory, start) = split_directory(scan)?;
    (scan.delimiter.is_empty() && start.is_empty()).then_some(directory)
}

impl PageScan {
    /// Returns `None` if the response to `scan` must not be cached. `unapplied` has the positions of the unapplied writes.
    pub fn new<'a>(
        scan: &ScanRequest,
        shard_end: &Position,
        mut unapplied: impl Iterator<Item = &'a Position>,
    ) -> Option<PageScan> {
        let directory = find_directory(scan)?;
        (!unapplied.any(|position| position.0.starts_with(directory))).then(|| PageScan {
            directory: directory.into(),
            limits: (scan.max_entries, scan.max_content_bytes),
            end: shard_end.min(&scan.range.end).clone(),
        })
    }
}

impl FirstPageCache {
    pub fn answer_scan(&mut self, scan: &ScanRequest) -> Option<ScanResponse> {
        let page = self.pages.as_ref()?.get(find_directory(scan)?)?;
        (page.limits == (scan.max_entries, scan.max_content_bytes)).then(|| {
            self.tick_count = 0;
            codec::decode(&page.response).expect("the cache has encoded the response")
        })
    }

    pub fn start_scan(&mut self, id: WatchId, scan: PageScan) {
        if self.running_scans.len() == MAX_RUNNING_SCAN_COUNT {
            self.running_scans.pop_front();
        }
        self.running_scans.push_back((id, scan));
    }

    pub fn finish_scan(&mut self, memory: &RequestMemory, id: WatchId, response: &ScanResponse) {
        let index = self.running_scans.iter().position(|(other_id, _)| *other_id == id);
        if let Some((_, scan)) = index.and_then(|index| self.running_scans.remove(index)) {
            self.store_response(memory, scan, response);
        }
    }

    /// The directory must have had no write since the start of `scan`.
    pub fn store_response(&mut self, memory: &RequestMemory, scan: PageScan, response: &ScanResponse) {
        // A scan that tombstones have ended gets further once they are merged.
        if response.entries.len() < scan.limits.0 as usize && response.reached < scan.end {
            return;
        }
        let reached = Bytes::copy_from_slice(&response.reached.0);
        let page = Page { limits: scan.limits, reached, response: codec::encode(response).into() };
        let pages = self.pages.get_or_insert_with(|| {
            Box::new(Cache::with(0, PageWeighter, FxBuildHasher, DefaultLifecycle::default()))
        });
        let (account, capacity_bytes) =
            (memory.0.get_account(MemoryClass::DirectoryCaches), self.reservations.len() * RESERVATION_BYTES);
        if pages.weight() + PageWeighter.weight(&scan.directory, &page) > capacity_bytes as u64
            && capacity_bytes < MAX_SHARD_BYTES
            && account.get_used_bytes() < account.get_limit_bytes() / 4 * MAX_CLASS_QUARTERS
        {
            self.reservations.push(account.reserve_bytes(RESERVATION_BYTES));
            pages.set_capacity((capacity_bytes + RESERVATION_BYTES) as u64);
        }
        self.max_directory_bytes = self.max_directory_bytes.max(scan.directory.len());
        pages.insert(scan.directory, page);
    }

    pub fn record_write(&mut self, position: &Position) {
        self.running_scans.retain(|(_, scan)| !position.0.starts_with(&scan.directory));
        let Some(pages) = &mut self.pages else { return };
        for (directory, _) in iter_directories(position, self.max_directory_bytes) {
            pages.remove_if(directory, |page| position.0 < page.reached);
        }
    }

    pub fn handle_tick(&mut self) {
        self.tick_count += 1;
        if self.tick_count == MAX_TICK_COUNT {
            *self = FirstPageCache::default();
        }
    }
}
