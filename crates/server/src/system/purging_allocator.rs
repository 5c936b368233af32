//! Returns the memory of freed medium blocks to the kernel, on a node with very little memory.
//!
//! mimalloc keeps blocks of 10 to 80 KiB in pages of 512 KiB, one set for each size and thread, and returns a page only once
//! all its blocks are free. After a burst, a few connection buffers or log entries thus keep dozens of pages resident.

use std::alloc::{GlobalAlloc, Layout};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicUsize, Ordering};

use mimalloc::MiMalloc;

const MEDIUM_BLOCK_BYTES: RangeInclusive<usize> = 10 << 10..=80 << 10;

/// That of the kernel, or 0 until [`PurgingAllocator::enable_purges`].
static PAGE_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Equals [`MiMalloc`] unless a node has enabled its purges.
pub struct PurgingAllocator;

impl PurgingAllocator {
    /// Each medium block then costs a system call, and the page faults of its next use.
    pub(crate) fn enable_purges() {
        // SAFETY: The call has no precondition.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) };
        PAGE_BYTES.store(page_bytes.try_into().unwrap_or(0), Ordering::Relaxed);
    }
}

/// Discards the whole pages of a block, except for the one where mimalloc will store its link.
///
/// # Safety
///
/// The caller owns the `size_bytes` at `pointer`, and no longer needs their contents.
#[inline(never)]
unsafe fn purge_block(pointer: *mut u8, size_bytes: usize) {
    let page_bytes @ 1.. = PAGE_BYTES.load(Ordering::Relaxed) else { return };
    let start = (pointer.addr() + size_of::<usize>()).next_multiple_of(page_bytes);
    let end = (pointer.addr() + size_bytes) / page_bytes * page_bytes;
    if start < end {
        // SAFETY: The range is within the block. After a failure, the pages only stay resident.
        unsafe { libc::madvise(pointer.with_addr(start).cast(), end - start, libc::MADV_DONTNEED) };
    }
}

// SAFETY: Each call reaches mimalloc with its arguments, and a purge changes only the contents of a block that is being freed.
unsafe impl GlobalAlloc for PurgingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The contracts are equal.
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The contracts are equal.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        // SAFETY: The contracts are equal.
        unsafe { MiMalloc.realloc(pointer, layout, size_bytes) }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: The caller gives up a block of `layout`, which mimalloc has allocated.
        unsafe {
            if MEDIUM_BLOCK_BYTES.contains(&layout.size()) {
                purge_block(pointer, layout.size());
            }
            MiMalloc.dealloc(pointer, layout)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_resident_pages(pointer: *mut u8, size_bytes: usize) -> usize {
        let page_bytes = PAGE_BYTES.load(Ordering::Relaxed);
        let start = pointer.addr().next_multiple_of(page_bytes);
        let mut flags = vec![0; (pointer.addr() + size_bytes - start) / page_bytes];
        // SAFETY: `flags` has one byte for each page of the range.
        let result = unsafe {
            libc::mincore(pointer.with_addr(start).cast(), flags.len() * page_bytes, flags.as_mut_ptr())
        };
        assert_eq!(result, 0);
        flags.iter().filter(|&&flag| flag & 1 == 1).count()
    }

    #[test]
    fn release_a_freed_block_and_keep_the_contents_of_its_neighbors() {
        PurgingAllocator::enable_purges();
        let layout = Layout::from_size_align(40 << 10, 16).unwrap();
        // SAFETY: Each block is written and read within its size, and freed once.
        unsafe {
            let blocks = [(); 8].map(|()| PurgingAllocator.alloc(layout));
            blocks.iter().for_each(|block| block.write_bytes(7, layout.size()));
            for &[freed, _] in blocks.as_chunks().0 {
                PurgingAllocator.dealloc(freed, layout);
                assert!(count_resident_pages(freed, layout.size()) <= 1, "a freed block is resident");
            }
            for &[_, retained] in blocks.as_chunks().0 {
                assert!(std::slice::from_raw_parts(retained, layout.size()).iter().all(|&byte| byte == 7));
                PurgingAllocator.dealloc(retained, layout);
            }
        }
    }
}
