//! Hints that start loading memory into the processor's cache. No address needs to be valid.

const CACHE_LINE_BYTES: usize = 64;

#[inline(always)]
pub fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: A prefetch never faults.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

#[inline(always)]
pub fn prefetch_range(start: usize, size_bytes: usize) {
    let mut address = start - start % CACHE_LINE_BYTES;
    while address < start + size_bytes {
        prefetch_line(std::ptr::without_provenance(address));
        address += CACHE_LINE_BYTES;
    }
}

#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_range(std::ptr::from_ref(value).addr(), size_of_val(value));
}
