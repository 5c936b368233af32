//! The pool that bounds the memory of requests, and the allocator and prefetch hints that keep cache misses off their
//! path. The requests in flight on a busy thread exceed its core's cache, and a miss costs about as much as decoding one.

mod account;
mod allocator;
mod pool;
mod prefetch;
mod reservation;

pub use account::MemoryAccount;
pub use allocator::{CachingAllocator, ThreadCache};
pub use pool::{MemoryClass, MemoryPool, compute_guaranteed_bytes};
pub use prefetch::{prefetch_line, prefetch_range, prefetch_value};
pub use reservation::{ChunkedReservation, Reservation};
