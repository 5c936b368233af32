//! Bounds the memory that requests turn out to need once their rows are read.
//!
//! Admission control knows only the size of a request. A get of 50 bytes can return a megabyte, and a delete can
//! propose one. Such a request reserves its real size here, or is rejected before it has any effect.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use zonemeta_protocol::Rejection;

/// Smaller amounts are not counted. The limits on the number of requests bound their total.
const MIN_RESERVED_BYTES: usize = 4 << 10;
/// Amounts up to this size may fill twice the limit, so that the largest records do not displace ordinary pages.
const MAX_ORDINARY_BYTES: usize = 256 << 10;
pub(crate) const MEMORY_REJECTION: Rejection = Rejection::Overloaded { retry_after_ms: 50 };

/// Clones share their budgets. A node has one for all of its shards.
#[derive(Clone, Debug)]
pub struct RequestMemory {
    /// The results of read jobs that no worker has handled yet.
    pub(crate) read_results: MemoryBudget,
    /// The stored rows that unapplied writes replace. A write proposes up to their size again, as garbage or history.
    pub(crate) replaced_rows: MemoryBudget,
    /// The directory caches of all shards, which may take twice this.
    pub(crate) directories: MemoryBudget,
}

impl RequestMemory {
    pub const DEFAULT_SHARE_BYTES: usize = 8 << 20;

    /// Limits read results to twice `share_bytes`, and each other budget to `share_bytes`.
    pub fn new(share_bytes: usize) -> RequestMemory {
        let build_budget = |limit_bytes| MemoryBudget { used_bytes: Arc::default(), limit_bytes };
        RequestMemory {
            read_results: build_budget(2 * share_bytes),
            replaced_rows: build_budget(share_bytes),
            directories: build_budget(share_bytes),
        }
    }
}

impl Default for RequestMemory {
    fn default() -> RequestMemory {
        RequestMemory::new(RequestMemory::DEFAULT_SHARE_BYTES)
    }
}

/// Below its limit, it admits an amount of any size.
#[derive(Clone, Debug)]
pub(crate) struct MemoryBudget {
    used_bytes: Arc<AtomicUsize>,
    limit_bytes: usize,
}

/// Returns its bytes to their budget when it is dropped.
pub(crate) struct Reservation(Arc<AtomicUsize>, usize);

impl MemoryBudget {
    /// Returns `None` for an amount that needs no reservation.
    pub fn reserve_bytes(&self, size_bytes: usize) -> Result<Option<Reservation>, Rejection> {
        if size_bytes < MIN_RESERVED_BYTES {
            return Ok(None);
        }
        let limit_bytes =
            if size_bytes <= MAX_ORDINARY_BYTES { 2 * self.limit_bytes } else { self.limit_bytes };
        let used_bytes = self.used_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        let reservation = Reservation(self.used_bytes.clone(), size_bytes);
        if used_bytes < limit_bytes { Ok(Some(reservation)) } else { Err(MEMORY_REJECTION) }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Ordering::Relaxed);
    }
}
