//! The common prefixes that a leader's scans found in each directory.
//!
//! Every stripe holds a few keys of most subdirectories, so a page of prefixes reads most blocks of the directory in
//! all stripes. The leader evaluates every write of its term, so it can keep the result until a write may change it.

use rustc_hash::FxHashMap;
use zonemeta_memory::MemoryClass;
use zonemeta_protocol::{
    ListEntry, Position, PrefixText, STRIPE_PREFIX_BYTES, ScanRequest, ScanResponse, decode_key,
};

use crate::memory::{RequestMemory, Reservation};

const ENCODED_SLASH: u8 = b'/' + 1;
/// Bounds the lookups of a write, which checks each directory above its key.
const MAX_DIRECTORY_BYTES: usize = 256;
const DIRECTORY_OVERHEAD_BYTES: usize = 256;
const RESERVATION_BYTES: usize = 64 << 10;
/// The cache is emptied after this many ticks without a hit, so that an idle shard returns its memory.
const MAX_TICK_COUNT: u32 = 60;

#[derive(Default)]
pub(crate) struct DirectoryCache {
    /// By the position of the directory: a stripe, and a prefix that is empty or ends with a slash.
    directories: FxHashMap<Box<[u8]>, Directory>,
    max_directory_bytes: usize,
    size_bytes: usize,
    reservations: Vec<Reservation>,
    tick_count: u32,
}

/// Invariant: whichever unapplied writes are applied, the entries below `end` in this shard are exactly `names`.
#[derive(Default)]
struct Directory {
    /// The subdirectories in ascending order, each with its slash.
    names: String,
    /// An encoded key, without the directory.
    end: Vec<u8>,
}

fn encode_name(name: &str) -> impl Iterator<Item = u8> {
    name.bytes().map(|byte| byte + 1)
}

/// Returns the part of an encoded key through its first slash, or all of it.
fn get_first_component(key: &[u8]) -> &[u8] {
    key.split_inclusive(|&byte| byte == ENCODED_SLASH).next().unwrap_or_default()
}

/// Returns the position of the directory that `scan` lists, and its start without that. Returns `None` for other
/// scans, and for a start among the keys of a subdirectory.
fn split_start(scan: &ScanRequest) -> Option<(&[u8], &[u8])> {
    let (directory, start) =
        scan.range.start.0.split_at_checked(STRIPE_PREFIX_BYTES + usize::from(scan.prefix_length))?;
    let is_cacheable = scan.delimiter == "/"
        && directory.len() <= MAX_DIRECTORY_BYTES
        && (scan.prefix_length == 0 || directory.ends_with(&[ENCODED_SLASH]))
        && scan.range.end.0.strip_prefix(directory) == Some(&[0xFF])
        && matches!(start[get_first_component(start).len()..], [] | [0xFF]);
    is_cacheable.then_some((directory, start))
}

impl Directory {
    /// Returns the offset of the first name at or above `bound`.
    fn find_offset(&self, bound: &[u8]) -> usize {
        let names = self.names.split_inclusive('/');
        names.take_while(|name| encode_name(name).lt(bound.iter().copied())).map(str::len).sum()
    }

    /// `key` is without the directory. A put keeps a known subdirectory in existence.
    fn record_write(&mut self, key: &[u8], is_put: bool) {
        let component = get_first_component(key);
        if *component >= *self.end {
            return;
        }
        let offset = self.find_offset(component);
        let next_name = self.names[offset..].split_inclusive('/').next();
        if !(is_put && next_name.is_some_and(|name| encode_name(name).eq(component.iter().copied()))) {
            self.names.truncate(offset);
            component.clone_into(&mut self.end);
        }
    }
}

impl DirectoryCache {
    /// Returns `None` unless the cache holds all that the scan would return.
    pub fn answer_scan(&mut self, scan: &ScanRequest, shard_end: &Position) -> Option<ScanResponse> {
        let (position, start) = split_start(scan)?;
        let directory = self.directories.get(position).filter(|directory| *start < *directory.end)?;
        self.tick_count = 0;
        let prefix = decode_key(&position[STRIPE_PREFIX_BYTES..])?;
        let names = &directory.names[directory.find_offset(start)..];
        let max_entries = scan.max_entries as usize;
        // A name has at least its slash.
        let (mut entries, mut names) =
            (Vec::with_capacity(max_entries.min(names.len())), names.split_inclusive('/'));
        entries.extend(
            names
                .by_ref()
                .take(max_entries)
                .map(|name| ListEntry::CommonPrefix(PrefixText::from_parts(&prefix, name))),
        );
        let reached = Position(match names.next() {
            Some(name) => position.iter().copied().chain(encode_name(name)).collect(),
            None => [position, &directory.end].concat().into(),
        });
        let is_complete = entries.len() == max_entries || reached >= *shard_end.min(&scan.range.end);
        is_complete.then_some(ScanResponse { entries, reached, is_size_limited: false })
    }

    /// `response` must reflect the applied state at this instant.
    pub fn store_scan<'a>(
        &mut self,
        memory: &RequestMemory,
        scan: &ScanRequest,
        response: &ScanResponse,
        unapplied: impl Iterator<Item = &'a Position>,
    ) {
        let Some((position, start)) = split_start(scan) else { return };
        if *start > *self.directories.get(position).map_or(&[][..], |directory| &directory.end) {
            return;
        }
        let directory = self.directories.entry(position.into()).or_insert_with(|| {
            self.size_bytes += position.len() + DIRECTORY_OVERHEAD_BYTES;
            self.max_directory_bytes = self.max_directory_bytes.max(position.len());
            Directory::default()
        });
        let previous_bytes = directory.names.capacity() + directory.end.capacity();
        directory.names.truncate(directory.find_offset(start));
        response.reached.0[position.len()..].clone_into(&mut directory.end);
        for entry in &response.entries {
            let name = &entry.get_key()[scan.prefix_length.into()..];
            if !matches!(entry, ListEntry::CommonPrefix(_)) {
                directory.end.splice(.., encode_name(name));
                break;
            }
            directory.names.push_str(name);
        }
        for key in unapplied.filter_map(|unapplied| unapplied.0.strip_prefix(position)) {
            directory.record_write(key, false);
        }
        self.size_bytes += directory.names.capacity() + directory.end.capacity() - previous_bytes;
        while self.size_bytes > self.reservations.len() * RESERVATION_BYTES {
            match memory.reserve_bytes(MemoryClass::DirectoryCaches, RESERVATION_BYTES) {
                Ok(reservation) => self.reservations.extend(reservation),
                Err(_) => *self = DirectoryCache::default(),
            }
        }
    }

    pub fn record_write(&mut self, position: &Position, is_put: bool) {
        for length in STRIPE_PREFIX_BYTES..=position.0.len().min(self.max_directory_bytes) {
            let (prefix, key) = position.0.split_at(length);
            if (length == STRIPE_PREFIX_BYTES || prefix.ends_with(&[ENCODED_SLASH]))
                && let Some(directory) = self.directories.get_mut(prefix)
            {
                directory.record_write(key, is_put);
            }
        }
    }

    pub fn handle_tick(&mut self) {
        self.tick_count += 1;
        if self.tick_count == MAX_TICK_COUNT {
            *self = DirectoryCache::default();
        }
    }
}
