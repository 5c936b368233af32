//! Keeps cache misses off the request path. The requests in flight on a busy thread exceed its core's cache, and a miss
//! costs about as much as decoding a request.

mod allocator;
mod prefetch;

pub use allocator::{CachingAllocator, ThreadCache};
pub use prefetch::{prefetch_line, prefetch_range, prefetch_value};
