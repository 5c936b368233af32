//! Counts the memory of a client's operations toward `max_outstanding_bytes`, and that of forwarded ones toward the pool.

use zonemeta_memory::{ChunkedReservation, MemoryClass};
use zonemeta_protocol::{Error, ListEntry, Operation, Reply};

use crate::bucket_shares::BucketShares;
use crate::errors::build_retry_later;
use crate::listing::MAX_PAGE_CONTENT_BYTES;
use crate::options::CoreSettings;
use crate::validation::estimate_size_bytes;

/// A listing keeps one page and the scans of one round, and drops the other entries that it receives.
const MAX_LISTING_BYTES: usize = 2 * MAX_PAGE_CONTENT_BYTES;

/// What one operation holds.
pub(crate) struct Charge {
    size_bytes: usize,
    /// Set if `size_bytes` counts toward one of the [`BucketShares`].
    share_index: Option<u8>,
    /// The calls of HTTP and gRPC are not forwarded. They have their reservations before they reach the client.
    is_forwarded: bool,
}

pub(crate) struct MemoryCounter {
    outstanding_bytes: usize,
    max_outstanding_bytes: usize,
    bucket_shares: Option<BucketShares>,
    /// A part of `outstanding_bytes`.
    forwarded_bytes: usize,
    forwarded_memory: ChunkedReservation,
}

/// Returns the locations and metadata in `reply` that a listing may keep while it waits for other replies.
pub(crate) fn estimate_kept_bytes(reply: &Reply) -> usize {
    match reply {
        Reply::Scan(scan) => scan.entries.iter().map(ListEntry::estimate_content_bytes).sum(),
        Reply::BulkPage(_) | Reply::ChangeLog(_) => reply.estimate_read_bytes(),
        _ => 0,
    }
}

impl MemoryCounter {
    pub fn new(settings: &CoreSettings) -> MemoryCounter {
        MemoryCounter {
            outstanding_bytes: 0,
            max_outstanding_bytes: settings.max_outstanding_bytes,
            bucket_shares: settings.has_bucket_shares.then(BucketShares::new),
            forwarded_bytes: 0,
            forwarded_memory: ChunkedReservation::new(
                settings.memory.get_account(MemoryClass::ForwardedOperations),
            ),
        }
    }

    /// Counts `operation` in any case. Returns whether the client and the bucket's share have room for it.
    #[inline]
    pub fn charge_operation(&mut self, operation: &Operation, is_forwarded: bool) -> (Charge, bool) {
        let mut charge = Charge { size_bytes: 0, share_index: None, is_forwarded };
        let free_bytes = self.add_bytes(&mut charge, estimate_size_bytes(operation));
        let has_room = match (free_bytes, &mut self.bucket_shares) {
            (Some(free_bytes), Some(shares)) if free_bytes < self.outstanding_bytes => {
                let index = *charge.share_index.insert(BucketShares::compute_index(operation));
                shares.add_bytes(index, charge.size_bytes, free_bytes)
            }
            _ => free_bytes.is_some(),
        };
        (charge, has_room)
    }

    /// Adds the result of [`estimate_kept_bytes`] in any case. Returns whether there is room for it.
    pub fn charge_reply(&mut self, charge: &mut Charge, kept_bytes: usize) -> bool {
        let added_bytes = kept_bytes.min(MAX_LISTING_BYTES.saturating_sub(charge.size_bytes));
        let free_bytes = self.add_bytes(charge, added_bytes);
        if let Some((index, shares)) = charge.share_index.zip(self.bucket_shares.as_mut()) {
            shares.add_bytes(index, added_bytes, 0);
        }
        added_bytes == 0 || free_bytes.is_some()
    }

    #[inline]
    pub fn release_charge(&mut self, Charge { size_bytes, share_index, is_forwarded }: Charge) {
        self.outstanding_bytes -= size_bytes;
        if let Some((index, shares)) = share_index.zip(self.bucket_shares.as_mut()) {
            shares.remove_bytes(index, size_bytes);
        }
        if is_forwarded {
            self.forwarded_bytes -= size_bytes;
            self.forwarded_memory.set_usage(self.forwarded_bytes);
        }
    }

    pub fn build_limit_error(&self) -> Error {
        let scope = match self.bucket_shares {
            Some(_) => ", this bucket's share of it, or the limit of the process's memory",
            None => "",
        };
        let message =
            format!("the client reached max_outstanding_bytes={}{scope}", self.max_outstanding_bytes);
        build_retry_later(message, None)
    }

    /// Returns the bytes that remain, or `None` beyond a limit. The pool does not limit the only forwarded operation.
    #[inline]
    fn add_bytes(&mut self, charge: &mut Charge, size_bytes: usize) -> Option<usize> {
        charge.size_bytes += size_bytes;
        self.outstanding_bytes += size_bytes;
        let free_bytes = self.max_outstanding_bytes.checked_sub(self.outstanding_bytes);
        if !charge.is_forwarded {
            return free_bytes;
        }
        self.forwarded_bytes += size_bytes;
        self.forwarded_memory.set_usage(self.forwarded_bytes);
        if self.forwarded_bytes == charge.size_bytes {
            return free_bytes;
        }
        if self.forwarded_bytes > self.forwarded_memory.get_limit_bytes() / 2 {
            self.forwarded_memory.refresh_limit();
        }
        free_bytes.min(self.forwarded_memory.get_limit_bytes().checked_sub(self.forwarded_bytes))
    }
}
