//! The usage and the limits of one class of a pool.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicUsize};

use crate::Reservation;

/// A class borrows in multiples of this, so that few of its reservations write to the counter that all classes read.
const BORROWING_UNIT_BYTES: usize = 64 << 10;

/// The bytes of a pool that no class has borrowed or is guaranteed. Negative after reservations that cannot be refused.
/// The second field is their initial value.
#[derive(Debug)]
#[repr(align(128))]
pub(crate) struct FreeBytes(AtomicIsize, isize);

impl FreeBytes {
    pub fn new(size_bytes: usize) -> Arc<FreeBytes> {
        let size_bytes = size_bytes.try_into().unwrap_or(isize::MAX).min(isize::MAX / 2);
        Arc::new(FreeBytes(AtomicIsize::new(size_bytes), size_bytes))
    }
}

#[derive(Debug)]
#[repr(align(128))]
struct AccountState {
    used_bytes: AtomicUsize,
    min_bytes: usize,
    max_bytes: usize,
    free_bytes: Arc<FreeBytes>,
}

/// A class can always use its minimum. Up to its maximum, it borrows from the free bytes of its pool.
///
/// Clones share their state. A check and a reservation are separate steps, so each thread can exceed a limit by one
/// reservation.
#[derive(Clone, Debug)]
pub struct MemoryAccount(Arc<AccountState>);

impl MemoryAccount {
    pub(crate) fn new(min_bytes: usize, max_bytes: usize, free_bytes: Arc<FreeBytes>) -> MemoryAccount {
        MemoryAccount(Arc::new(AccountState { used_bytes: 0.into(), min_bytes, max_bytes, free_bytes }))
    }

    /// Returns an account that shares its memory with no other.
    pub fn with_limit(max_bytes: usize) -> MemoryAccount {
        MemoryAccount::new(0, max_bytes, FreeBytes::new(usize::MAX))
    }

    pub fn get_used_bytes(&self) -> usize {
        self.0.used_bytes.load(Relaxed)
    }

    pub fn get_max_bytes(&self) -> usize {
        self.0.max_bytes
    }

    /// Returns the total that the class could hold, given the present usage of the other classes.
    pub fn get_limit_bytes(&self) -> usize {
        let AccountState { min_bytes, max_bytes, free_bytes, .. } = &*self.0;
        let borrowable_bytes = free_bytes.0.load(Relaxed) + self.count_borrowed_bytes(self.get_used_bytes());
        (min_bytes + borrowable_bytes.max(0) as usize).min(*max_bytes)
    }

    /// Like [`MemoryAccount::get_limit_bytes`], if only `other` had borrowed from the pool.
    pub(crate) fn compute_limit_beside(&self, other: &MemoryAccount) -> usize {
        let borrowable_bytes = self.0.free_bytes.1 - other.count_borrowed_bytes(other.get_used_bytes());
        self.0.min_bytes + borrowable_bytes.max(0) as usize / BORROWING_UNIT_BYTES * BORROWING_UNIT_BYTES
    }

    pub fn get_available_bytes(&self) -> usize {
        self.get_limit_bytes().saturating_sub(self.get_used_bytes())
    }

    /// Whether a reservation of `own_bytes` may grow to any size, because the others hold no more than the class's
    /// minimum. The largest request therefore succeeds in an exhausted pool, one at a time.
    pub fn guarantees_growth(&self, own_bytes: usize) -> bool {
        self.get_used_bytes().saturating_sub(own_bytes) <= self.0.min_bytes
    }

    /// Ignores the limits. Use it for memory that is already allocated, or after a check.
    pub fn reserve_bytes(&self, size_bytes: usize) -> Reservation {
        let mut reservation = Reservation::new(self.clone());
        reservation.set_size(size_bytes);
        reservation
    }

    /// Changes one reservation from `old_bytes` to `new_bytes`.
    pub(crate) fn record_change(&self, old_bytes: usize, new_bytes: usize) {
        // `fetch_add` wraps too, so this also subtracts.
        let difference = new_bytes.wrapping_sub(old_bytes);
        let used_bytes = self.0.used_bytes.fetch_add(difference, Relaxed);
        let borrowed_bytes = self.count_borrowed_bytes(used_bytes.wrapping_add(difference))
            - self.count_borrowed_bytes(used_bytes);
        if borrowed_bytes != 0 {
            self.0.free_bytes.0.fetch_sub(borrowed_bytes, Relaxed);
        }
    }

    fn count_borrowed_bytes(&self, used_bytes: usize) -> isize {
        used_bytes.saturating_sub(self.0.min_bytes).next_multiple_of(BORROWING_UNIT_BYTES) as isize
    }
}
