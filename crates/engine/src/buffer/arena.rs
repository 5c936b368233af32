//! The memory of a write buffer: an append-only sequence of row versions, which readers use without a lock.
//!
//! A version is a header of four `u32`, the key, and the value. Only a key's first version holds the key, and
//! links to the latest one. Each later version links to its predecessor. Offsets order versions in time.
//!
//! No caller can cause undefined behavior. Bytes are written only through a [`Reservation`], which is exclusive, and
//! read only through a [`VersionOffset`], which only a completed write creates and only its arena accepts.

use std::io;
use std::sync::atomic::{AtomicU32, Ordering};

use crossbeam_utils::CachePadded;
use memmap2::{Advice, MmapMut, MmapRaw};

const HEADER_BYTES: usize = 16;
const LINK_BYTES: usize = 4;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// The offset of a fully written version. Its use with another arena, or after [`Arena::clear`], panics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct VersionOffset {
    value: u32,
    generation: u32,
}

impl VersionOffset {
    pub fn get_value(self) -> u32 {
        self.value
    }

    pub fn is_below(self, limit: u32) -> bool {
        self.value < limit
    }
}

/// One buffer per second would exhaust the numbers in 136 years.
fn allocate_generation() -> u32 {
    static NEXT_GENERATION: AtomicU32 = AtomicU32::new(0);
    let result = NEXT_GENERATION.try_update(Ordering::Relaxed, Ordering::Relaxed, |next| next.checked_add(1));
    result.expect("a process uses fewer than 2^32 write buffers")
}

#[cold]
fn reject_offset(offset: VersionOffset, generation: u32) -> ! {
    panic!("{offset:?} does not belong to the arena of generation {generation}")
}

pub struct Arena {
    memory: MmapRaw,
    /// Unique within the process.
    generation: u32,
    capacity_bytes: usize,
    /// The end of the reserved bytes. Once written they never change, except for the links of first versions.
    length: CachePadded<AtomicU32>,
}

/// The exclusive right to write a range of an arena.
pub struct Reservation<'a> {
    arena: &'a Arena,
    offset: u32,
    size_bytes: u32,
}

/// Returns an upper bound of the space that [`Reservation::write_version`] uses.
pub fn compute_version_bytes(key_bytes: usize, value_bytes: usize) -> usize {
    (HEADER_BYTES + key_bytes + value_bytes).next_multiple_of(LINK_BYTES)
}

impl Arena {
    /// Pages take memory only once they are written.
    pub fn new(capacity_bytes: usize) -> io::Result<Arena> {
        let mapped_bytes = capacity_bytes.next_multiple_of(HUGE_PAGE_BYTES);
        if u32::try_from(mapped_bytes).is_err() {
            return Err(io::Error::other(format!("a write of {capacity_bytes} bytes exceeds 4 GiB")));
        }
        let memory = MmapMut::map_anon(mapped_bytes)?;
        if capacity_bytes > HUGE_PAGE_BYTES {
            // Accesses are random, and a TLB miss costs as much as a cache miss. Failure only costs time.
            _ = memory.advise(Advice::HugePage);
        }
        Ok(Arena {
            memory: memory.into(),
            generation: allocate_generation(),
            capacity_bytes,
            length: CachePadded::default(),
        })
    }

    /// Invalidates all offsets, and keeps the pages.
    pub fn clear(&mut self) {
        self.generation = allocate_generation();
        *self.length.get_mut() = 0;
    }

    pub fn get_length(&self) -> u32 {
        self.length.load(Ordering::Acquire)
    }

    /// Returns `None` if the arena is too full.
    pub fn reserve_bytes(&self, size_bytes: usize) -> Option<Reservation<'_>> {
        let compute_end = |offset: u32| {
            let end = (offset as usize).checked_add(size_bytes).filter(|&end| end <= self.capacity_bytes)?;
            Some(end.next_multiple_of(LINK_BYTES) as u32)
        };
        let offset = self.length.try_update(Ordering::AcqRel, Ordering::Acquire, compute_end).ok()?;
        Some(Reservation { arena: self, offset, size_bytes: size_bytes as u32 })
    }

    #[inline]
    fn get_pointer(&self, offset: VersionOffset) -> *mut u8 {
        if offset.generation != self.generation {
            reject_offset(offset, self.generation);
        }
        self.memory.as_mut_ptr().wrapping_add(offset.value as usize)
    }

    #[inline]
    fn get_link(&self, first: VersionOffset) -> &AtomicU32 {
        // SAFETY: A version starts inside the mapping at a multiple of 4. Once it is written, its link is
        // accessed only atomically.
        unsafe { AtomicU32::from_ptr(self.get_pointer(first).cast()) }
    }

    #[inline]
    fn get_latest(&self, first: VersionOffset) -> VersionOffset {
        VersionOffset { value: self.get_link(first).load(Ordering::Acquire), ..first }
    }

    /// Returns the predecessor, the key and the value of a version.
    #[inline]
    fn read_version(&self, offset: VersionOffset) -> (VersionOffset, &[u8], Option<&[u8]>) {
        // SAFETY: `write_version` wrote the header, and a key and a value of the header's lengths, before it
        // returned `offset`. None of the bytes after the link changes later.
        unsafe {
            let start = self.get_pointer(offset);
            let [previous, key_length, value_tag] = start.add(LINK_BYTES).cast::<[u32; 3]>().read();
            let key = std::slice::from_raw_parts(start.add(HEADER_BYTES), key_length as usize);
            let value = value_tag.checked_sub(1).map(|value_length| {
                std::slice::from_raw_parts(start.add(HEADER_BYTES + key.len()), value_length as usize)
            });
            (VersionOffset { value: previous, ..offset }, key, value)
        }
    }

    #[inline]
    pub fn get_key(&self, first: VersionOffset) -> &[u8] {
        self.read_version(first).1
    }

    /// Returns the offset and value of a key's last version below `limit`, which is above `first`.
    #[inline]
    pub fn find_version(&self, first: VersionOffset, limit: u32) -> (VersionOffset, Option<&[u8]>) {
        let mut offset = self.get_latest(first);
        loop {
            let (previous, _, value) = self.read_version(offset);
            if offset.is_below(limit) || offset == first {
                return (offset, value);
            }
            offset = previous;
        }
    }

    /// Starts loading the first `line_count` cache lines of a version.
    #[inline]
    pub fn prefetch_version(&self, offset: VersionOffset, line_count: usize) {
        for line_index in 0..line_count {
            crate::prefetch_line(self.memory.as_ptr().wrapping_add(offset.value as usize + 64 * line_index));
        }
    }
}

impl<'a> Reservation<'a> {
    pub fn get_arena(&self) -> &'a Arena {
        self.arena
    }

    /// `size_bytes` is from [`compute_version_bytes`].
    #[inline]
    pub fn split_prefix(&mut self, size_bytes: usize) -> Reservation<'a> {
        assert!(
            size_bytes <= self.size_bytes as usize && size_bytes.is_multiple_of(LINK_BYTES),
            "size_bytes={size_bytes} is unaligned or exceeds {}",
            self.size_bytes
        );
        let prefix = Reservation { size_bytes: size_bytes as u32, ..*self };
        self.offset += prefix.size_bytes;
        self.size_bytes -= prefix.size_bytes;
        prefix
    }

    /// Writes a key's first version, or the successor of the latest version of `first`. The caller serializes the
    /// writes of one key in the order of their reservations.
    pub fn write_version(
        self,
        first: Option<VersionOffset>,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> VersionOffset {
        let Reservation { arena, offset, size_bytes } = self;
        let key = if first.is_some() { &[] } else { key };
        let value_bytes = value.unwrap_or_default();
        let previous = first.map_or(offset, |first| arena.get_latest(first).value);
        let header = [offset, previous, key.len() as u32, value.map_or(0, |value| value.len() as u32 + 1)];
        // SAFETY: The bytes are inside the mapping, and in no other reservation. No reader has their offset yet.
        let target = unsafe {
            std::slice::from_raw_parts_mut(
                arena.memory.as_mut_ptr().add(offset as usize),
                size_bytes as usize,
            )
        };
        target[..HEADER_BYTES].copy_from_slice(header.map(u32::to_ne_bytes).as_flattened());
        target[HEADER_BYTES..][..key.len()].copy_from_slice(key);
        target[HEADER_BYTES + key.len()..][..value_bytes.len()].copy_from_slice(value_bytes);
        if let Some(first) = first {
            arena.get_link(first).store(offset, Ordering::Release);
        }
        VersionOffset { value: offset, generation: arena.generation }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_arena_with_version() -> (Arena, VersionOffset) {
        let arena = Arena::new(1024).unwrap();
        let offset =
            arena.reserve_bytes(compute_version_bytes(3, 0)).unwrap().write_version(None, b"key", None);
        assert_eq!(arena.get_key(offset), b"key");
        (arena, offset)
    }

    #[test]
    #[should_panic(expected = "does not belong to the arena")]
    fn reject_offset_of_another_arena() {
        let [(arena, _), (_, offset)] = [(); 2].map(|()| create_arena_with_version());
        arena.find_version(offset, u32::MAX);
    }

    #[test]
    #[should_panic(expected = "does not belong to the arena")]
    fn reject_offset_from_before_clear() {
        let (mut arena, offset) = create_arena_with_version();
        arena.clear();
        arena.get_key(offset);
    }
}
