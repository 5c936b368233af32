//! Runs the caching allocator on top of one that counts each thread's bytes.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::hint::black_box;

use zonemeta_memory::{CachingAllocator, ThreadCache};

thread_local! {
    static ALLOCATED_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: Both methods pass their arguments to the system's allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size() as isize);
        // SAFETY: The caller has the same obligations.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() - layout.size() as isize);
        // SAFETY: The caller has the same obligations.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
// SAFETY: This is the global allocator.
static ALLOCATOR: CachingAllocator<CountingAllocator> = unsafe { CachingAllocator::new(CountingAllocator) };

#[test]
fn keep_contents_of_reused_blocks_and_return_all_memory() {
    ThreadCache::set_large_limit(4 << 20);
    let (initial_bytes, cache) = (ALLOCATED_BYTES.get(), ThreadCache::enable_cache());
    let mut buffers = vec![Vec::new(); 251];
    for step in 0..100_000usize {
        let (index, size_bytes) = (step * step % buffers.len(), step * 7919 % 1300);
        let size_bytes = if step % 50 == 0 { size_bytes << (step / 50 % 11) } else { size_bytes };
        let buffer = &mut buffers[index];
        assert!(buffer.iter().all(|&byte| byte == index as u8), "step {step}");
        if step % 3 == 0 {
            *buffer = black_box(vec![0; size_bytes]);
            assert!(buffer.drain(..).all(|byte| byte == 0), "step {step}");
        }
        buffer.resize(size_bytes, index as u8);
        buffer.shrink_to_fit();
    }
    drop((buffers, cache));
    assert_eq!(ALLOCATED_BYTES.get(), initial_bytes);
}

#[test]
fn cache_bounded_memory_only_while_enabled() {
    let measure_cached_bytes = || {
        let initial_bytes = ALLOCATED_BYTES.get();
        drop(black_box(vec![vec![1u8; 64]; 100_000]));
        ALLOCATED_BYTES.get() - initial_bytes
    };
    assert_eq!(measure_cached_bytes(), 0);
    let _cache = ThreadCache::enable_cache();
    assert_eq!(measure_cached_bytes(), 256 << 10);
}

#[test]
fn replace_unused_large_blocks_within_one_limit() {
    ThreadCache::set_large_limit(4 << 20);
    let (initial_bytes, _cache) = (ALLOCATED_BYTES.get(), ThreadCache::enable_large_blocks());
    let allocate_buffers = |size_bytes, count| black_box(vec![vec![1u8; size_bytes]; count]);
    drop(allocate_buffers(256 << 10, 40));
    assert_eq!(ALLOCATED_BYTES.get() - initial_bytes, 4 << 20);
    (0..4).for_each(|_| drop(allocate_buffers(100_000, 10)));
    let cached_bytes = ALLOCATED_BYTES.get();
    assert!(cached_bytes - initial_bytes <= 4 << 20);
    let buffers: [_; 10] = std::array::from_fn(|_| black_box(vec![1u8; 110_000]));
    assert_eq!(ALLOCATED_BYTES.get(), cached_bytes, "{} buffers did not reuse blocks", buffers.len());
}
