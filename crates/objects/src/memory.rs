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
#[derive(Clone, Debug, Default)]
pub struct RequestMemory {
    /// The results of read jobs that no worker has handled yet.
    pub(crate) read_results: MemoryBudget<{ 16 << 20 }>,
    /// The stored rows that unapplied writes replace. A write proposes up to their size again, as garbage or history.
    pub(crate) replaced_rows: MemoryBudget<{ 8 << 20 }>,
    /// The directory caches of all shards, which may take twice this.
    pub(crate) directories: MemoryBudget<{ 8 << 20 }>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct MemoryBudget<const LIMIT_BYTES: usize>(Arc<AtomicUsize>);

/// Returns its bytes to their budget when it is dropped.
pub(crate) struct Reservation(Arc<AtomicUsize>, usize);

impl<const LIMIT_BYTES: usize> MemoryBudget<LIMIT_BYTES> {
    /// Returns `None` for an amount that needs no reservation.
    pub fn reserve_bytes(&self, size_bytes: usize) -> Result<Option<Reservation>, Rejection> {
        if size_bytes < MIN_RESERVED_BYTES {
            return Ok(None);
        }
        let limit_bytes = if size_bytes <= MAX_ORDINARY_BYTES { 2 * LIMIT_BYTES } else { LIMIT_BYTES };
        let used_bytes = self.0.fetch_add(size_bytes, Ordering::Relaxed);
        let reservation = Reservation(self.0.clone(), size_bytes);
        if used_bytes < limit_bytes { Ok(Some(reservation)) } else { Err(MEMORY_REJECTION) }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Ordering::Relaxed);
    }
}
