//! Per-thread free lists in front of another allocator. Each allocation prefetches the block of the next.
//!
//! mimalloc waits for a cache miss on each block that it takes from a page's free list, which was 11% of a proxy's time.
//! A cache of 64 blocks per size saved little, because a round frees thousands before it allocates again.
//! journal/proxy.md has the figures.
//!
//! Larger blocks share one limit. A node with little memory returns each free page to the kernel at once, so most of
//! their bytes would otherwise cost a page fault (journal/storage-cpu.md).

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::marker::PhantomData;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::prefetch_range;

/// The alignment of cached blocks, and the step between their sizes.
const STEP_BYTES: usize = 16;
const MAX_BLOCK_BYTES: usize = 1024;
const SIZE_COUNT: usize = MAX_BLOCK_BYTES / STEP_BYTES;
/// For all small sizes of a thread together, each of which has an equal share.
static MAX_SMALL_LIST_BYTES: AtomicUsize = AtomicUsize::new(16 << 20);
const MAX_PREFETCHED_BYTES: usize = 512;
const MAX_LARGE_BLOCK_BYTES: usize = 512 << 10;
/// Each doubling has four sizes, which are those that mimalloc rounds to.
const LARGE_STEP_BITS: u32 = 2;
const LARGE_SIZE_COUNT: usize =
    ((MAX_LARGE_BLOCK_BYTES / MAX_BLOCK_BYTES).ilog2() as usize) << LARGE_STEP_BITS;
/// For all large sizes of a thread together.
static MAX_LARGE_LIST_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Invariant: each block has the list's size, belongs to the inner allocator, and starts with a pointer to the next.
struct FreeList {
    head: Cell<*mut u8>,
    /// The blocks that the list may still take.
    spare_count: Cell<usize>,
}

/// Each list has the invariant of [`FreeList`].
struct LargeLists {
    heads: [Cell<*mut u8>; LARGE_SIZE_COUNT],
    size_bytes: Cell<usize>,
    max_bytes: Cell<usize>,
    /// The lists take turns to give up a block, so sizes that are no longer used leave.
    eviction_index: Cell<usize>,
}

thread_local! {
    static LARGE_LISTS: LargeLists = const {
        LargeLists {
            heads: [const { Cell::new(null_mut()) }; LARGE_SIZE_COUNT],
            size_bytes: Cell::new(0),
            max_bytes: Cell::new(0),
            eviction_index: Cell::new(0),
        }
    };
    static FREE_LISTS: [FreeList; SIZE_COUNT] =
        const { [const { FreeList { head: Cell::new(null_mut()), spare_count: Cell::new(0) } }; SIZE_COUNT] };
}

#[inline(always)]
fn access_list<T>(block: Layout, access: impl FnOnce(&FreeList) -> T) -> T {
    let lists = FREE_LISTS.with(std::ptr::from_ref);
    // SAFETY: The lists have no destructor, so they live as long as this thread. `with` is not inlined around `access`.
    access(&unsafe { &*lists }[block.size() / STEP_BYTES - 1])
}

/// Returns the layout of the cached blocks that serve `layout`, if any do.
#[inline(always)]
fn find_block_layout(layout: Layout) -> Option<Layout> {
    if layout.size() > MAX_BLOCK_BYTES || layout.align() > STEP_BYTES {
        return None;
    }
    Layout::from_size_align(layout.size().next_multiple_of(STEP_BYTES), STEP_BYTES).ok()
}

fn iter_block_layouts() -> impl Iterator<Item = Layout> {
    (1..=SIZE_COUNT).flat_map(|count| Layout::from_size_align(count * STEP_BYTES, STEP_BYTES))
}

/// Returns the index of the large list that serves `layout`, if one does.
#[inline(always)]
fn find_large_index(layout: Layout) -> Option<usize> {
    if !(MAX_BLOCK_BYTES + 1..=MAX_LARGE_BLOCK_BYTES).contains(&layout.size()) || layout.align() > STEP_BYTES
    {
        return None;
    }
    let exponent = (layout.size() - 1).ilog2();
    let step_count = (layout.size() - 1 - (1 << exponent)) >> (exponent - LARGE_STEP_BITS);
    Some(((exponent - MAX_BLOCK_BYTES.ilog2()) << LARGE_STEP_BITS) as usize + step_count)
}

fn compute_large_layout(index: usize) -> Layout {
    let base_bytes = MAX_BLOCK_BYTES << (index >> LARGE_STEP_BITS);
    let size_bytes = base_bytes + (index % (1 << LARGE_STEP_BITS) + 1) * (base_bytes >> LARGE_STEP_BITS);
    // SAFETY: The alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked(size_bytes, STEP_BYTES) }
}

impl LargeLists {
    fn take_block(&self, index: usize) -> Option<*mut u8> {
        let pointer = Some(self.heads[index].get()).filter(|pointer| !pointer.is_null())?;
        // SAFETY: The invariant covers the read.
        self.heads[index].set(unsafe { pointer.cast::<*mut u8>().read() });
        self.size_bytes.update(|size_bytes| size_bytes - compute_large_layout(index).size());
        Some(pointer)
    }

    /// Passes blocks to `free_block` until the rest is within `max_bytes`.
    fn evict_blocks(&self, free_block: impl Fn(*mut u8, Layout)) {
        while self.size_bytes.get() > self.max_bytes.get() {
            self.eviction_index.update(|index| (index + 1) % LARGE_SIZE_COUNT);
            let index = self.eviction_index.get();
            if let Some(pointer) = self.take_block(index) {
                free_block(pointer, compute_large_layout(index));
            }
        }
    }
}

/// Caches only on threads that hold a [`ThreadCache`].
pub struct CachingAllocator<A>(A);

impl<A> CachingAllocator<A> {
    /// # Safety
    ///
    /// The result must be the global allocator. All instances would share one set of free lists.
    pub const unsafe fn new(inner: A) -> CachingAllocator<A> {
        CachingAllocator(inner)
    }
}

impl<A: GlobalAlloc> CachingAllocator<A> {
    /// Like [`GlobalAlloc::alloc`], for a `layout` that no [`FreeList`] serves.
    #[inline(never)]
    unsafe fn allocate_large_block(&self, layout: Layout) -> *mut u8 {
        // SAFETY: Both sizes are above zero.
        unsafe {
            let Some(index) = find_large_index(layout) else { return self.0.alloc(layout) };
            let pointer = LARGE_LISTS.with(|lists| lists.take_block(index));
            pointer.unwrap_or_else(|| self.0.alloc(compute_large_layout(index)))
        }
    }

    /// Like [`GlobalAlloc::dealloc`], for a `layout` that no [`FreeList`] serves.
    #[inline(never)]
    unsafe fn free_large_block(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: The caller gives up a block of this allocator, and the lists hold only such blocks.
        unsafe {
            let Some(index) = find_large_index(layout) else { return self.0.dealloc(pointer, layout) };
            let block = compute_large_layout(index);
            LARGE_LISTS.with(|lists| {
                if lists.max_bytes.get() == 0 {
                    return self.0.dealloc(pointer, block);
                }
                lists.size_bytes.update(|size_bytes| size_bytes + block.size());
                pointer.cast::<*mut u8>().write(lists.heads[index].replace(pointer));
                lists.evict_blocks(|pointer, block| self.0.dealloc(pointer, block));
            });
        }
    }
}

// SAFETY: The inner allocator allocates and frees each block with the same layout, which is at least as large and as
// aligned as the caller's. A block is on at most one list, and only while it is free.
unsafe impl<A: GlobalAlloc> GlobalAlloc for CachingAllocator<A> {
    // Inlining these two crashes LLVM 22.1.
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller passes a size above zero, and the invariant of `FreeList` covers the read.
        unsafe {
            let Some(block) = find_block_layout(layout) else { return self.allocate_large_block(layout) };
            access_list(block, |list| {
                if list.head.get().is_null() {
                    return self.0.alloc(block);
                }
                let next = list.head.get().cast::<*mut u8>().read();
                if !next.is_null() {
                    prefetch_range(next.addr(), block.size().min(MAX_PREFETCHED_BYTES));
                }
                list.spare_count.update(|count| count + 1);
                list.head.replace(next)
            })
        }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: The caller gives up a block of this allocator, which has room for a pointer if it is cacheable.
        unsafe {
            let Some(block) = find_block_layout(layout) else {
                return self.free_large_block(pointer, layout);
            };
            access_list(block, |list| match list.spare_count.get().checked_sub(1) {
                None => self.0.dealloc(pointer, block),
                Some(spare_count) => {
                    list.spare_count.set(spare_count);
                    pointer.cast::<*mut u8>().write(list.head.replace(pointer));
                }
            });
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller passes a size above zero, and the block has at least that size.
        unsafe {
            if find_block_layout(layout).is_none() {
                let Some(index) = find_large_index(layout) else { return self.0.alloc_zeroed(layout) };
                // Fresh pages need no write, and take no memory before their first.
                if LARGE_LISTS.with(|lists| lists.heads[index].get().is_null()) {
                    return self.0.alloc_zeroed(compute_large_layout(index));
                }
            }
            let pointer = self.alloc(layout);
            if !pointer.is_null() {
                pointer.write_bytes(0, layout.size());
            }
            pointer
        }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        // SAFETY: The caller passes a block of this allocator, and a size that is valid for its alignment.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(size_bytes, layout.align());
            let find_layout = |layout| {
                find_block_layout(layout).or_else(|| find_large_index(layout).map(compute_large_layout))
            };
            match (find_layout(layout), find_layout(new_layout)) {
                (None, None) => return self.0.realloc(pointer, layout, size_bytes),
                (block, new_block) if block == new_block => return pointer,
                _ => {}
            }
            let new_pointer = self.alloc(new_layout);
            if !new_pointer.is_null() {
                new_pointer.copy_from_nonoverlapping(pointer, size_bytes.min(layout.size()));
                self.dealloc(pointer, layout);
            }
            new_pointer
        }
    }
}

/// Enables the free lists of the current thread until it is dropped. Other threads would only accumulate blocks.
pub struct ThreadCache(PhantomData<*const ()>);

impl ThreadCache {
    /// Sets the bytes of large blocks that each later cache may keep. The default is 0.
    pub fn set_large_limit(max_bytes: usize) {
        MAX_LARGE_LIST_BYTES.store(max_bytes, Ordering::Relaxed);
    }

    /// Likewise for small blocks. The default is 16 MiB.
    pub fn set_small_limit(max_bytes: usize) {
        MAX_SMALL_LIST_BYTES.store(max_bytes, Ordering::Relaxed);
    }

    pub fn enable_cache() -> ThreadCache {
        let list_bytes = MAX_SMALL_LIST_BYTES.load(Ordering::Relaxed) / SIZE_COUNT;
        iter_block_layouts()
            .for_each(|block| access_list(block, |list| list.spare_count.set(list_bytes / block.size())));
        ThreadCache::enable_large_blocks()
    }

    /// For a thread that allocates buffers repeatedly, but few small blocks.
    pub fn enable_large_blocks() -> ThreadCache {
        LARGE_LISTS.with(|lists| lists.max_bytes.set(MAX_LARGE_LIST_BYTES.load(Ordering::Relaxed)));
        ThreadCache(PhantomData)
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        LARGE_LISTS.with(|lists| {
            lists.max_bytes.set(0);
            // SAFETY: Only the global allocator adds blocks.
            lists.evict_blocks(|pointer, block| unsafe { std::alloc::dealloc(pointer, block) });
        });
        for block in iter_block_layouts() {
            let mut pointer = access_list(block, |list| {
                list.spare_count.set(0);
                list.head.replace(null_mut())
            });
            while !pointer.is_null() {
                // SAFETY: Only the global allocator adds blocks, and the invariant of `FreeList` covers the read.
                unsafe {
                    let next = pointer.cast::<*mut u8>().read();
                    std::alloc::dealloc(std::mem::replace(&mut pointer, next), block);
                }
            }
        }
    }
}
