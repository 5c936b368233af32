//! Amounts of memory that count toward an account until they are dropped.

use std::borrow::Borrow;

use crate::MemoryAccount;

const CHUNK_BYTES: usize = 128 << 10;

/// With `&MemoryAccount` for `A`, creating and dropping it changes no reference count.
#[derive(Debug)]
pub struct Reservation<A: Borrow<MemoryAccount> = MemoryAccount> {
    account: A,
    size_bytes: usize,
}

impl<A: Borrow<MemoryAccount>> Reservation<A> {
    pub fn new(account: A) -> Reservation<A> {
        Reservation { account, size_bytes: 0 }
    }

    pub fn get_account(&self) -> &MemoryAccount {
        self.account.borrow()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Ignores the limits.
    #[inline]
    pub fn set_size(&mut self, size_bytes: usize) {
        if size_bytes != self.size_bytes {
            self.account
                .borrow()
                .record_change(std::mem::replace(&mut self.size_bytes, size_bytes), size_bytes);
        }
    }

    /// Returns false, and keeps the size, if an increase neither fits nor is [guaranteed](MemoryAccount::guarantees_growth).
    #[must_use]
    pub fn try_set_size(&mut self, size_bytes: usize) -> bool {
        let account = self.get_account();
        let is_admitted = size_bytes <= self.size_bytes
            || size_bytes - self.size_bytes <= account.get_available_bytes()
            || account.guarantees_growth(self.size_bytes);
        if is_admitted {
            self.set_size(size_bytes);
        }
        is_admitted
    }

    /// `other` has the same account.
    pub fn merge_reservation(&mut self, other: &mut Self) {
        self.size_bytes += std::mem::take(&mut other.size_bytes);
    }
}

impl<A: Borrow<MemoryAccount>> Drop for Reservation<A> {
    fn drop(&mut self) {
        self.set_size(0);
    }
}

/// Covers all the requests of one thread. It changes in chunks, so that few requests touch memory that threads share.
#[derive(Debug)]
pub struct ChunkedReservation {
    reservation: Reservation,
    limit_bytes: usize,
}

impl ChunkedReservation {
    /// A thread can always use this much, so that no other thread of its class starves it.
    pub const MIN_LIMIT_BYTES: usize = 4 * CHUNK_BYTES;

    pub fn new(account: &MemoryAccount) -> ChunkedReservation {
        let mut chunked = ChunkedReservation { reservation: account.reserve_bytes(0), limit_bytes: 0 };
        chunked.refresh_limit();
        chunked
    }

    /// Ignores the limits. The reservation stays within one chunk of `used_bytes`, and is empty if that is zero.
    #[inline]
    pub fn set_usage(&mut self, used_bytes: usize) {
        let difference = used_bytes.abs_diff(self.reservation.size_bytes);
        if difference >= CHUNK_BYTES || (used_bytes == 0 && difference > 0) {
            self.reservation.set_size(used_bytes);
            self.refresh_limit();
        }
    }

    /// Returns the usage that this thread could reach, as of its latest chunk or refresh.
    #[inline]
    pub fn get_limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// Call this periodically or after a rejection, because a constant usage does not show that others have freed memory.
    pub fn refresh_limit(&mut self) {
        let account = self.reservation.get_account();
        let other_bytes = account.get_used_bytes().saturating_sub(self.reservation.size_bytes);
        self.limit_bytes = account.get_limit_bytes().saturating_sub(other_bytes).max(Self::MIN_LIMIT_BYTES);
    }
}
