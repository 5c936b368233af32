//! The memory of a process's requests and catalog, and the share of each class.
//!
//! Replication, heartbeats and the engine never reserve here. Their memory is subtracted from the pool's capacity.

use std::sync::Arc;

use crate::MemoryAccount;
use crate::account::FreeBytes;

/// The minimums of all classes together take this fraction of the usable memory, up to [`MAX_GUARANTEED_BYTES`].
const GUARANTEE_DIVISOR: usize = 12;
const MAX_GUARANTEED_BYTES: usize = 24 << 20;

/// Returns the part of a pool that the classes cannot lend to each other.
pub fn compute_guaranteed_bytes(usable_bytes: usize) -> usize {
    (usable_bytes / GUARANTEE_DIVISOR).min(MAX_GUARANTEED_BYTES)
}

/// Each row has the metric label, the weight of the class's minimum, and its maximum.
macro_rules! define_classes {
    (|$usable:ident, $shard:ident, $http:ident| $($(#[$doc:meta])* $class:ident => $label:expr, $weight:expr, $max:expr;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum MemoryClass { $($(#[$doc])* $class,)* }

        impl MemoryClass {
            /// In the order of the discriminants.
            pub const ALL: &[MemoryClass] = &[$(Self::$class,)*];

            pub fn get_label(self) -> &'static str {
                match self { $(Self::$class => $label,)* }
            }

            fn get_weight(self) -> usize {
                match self { $(Self::$class => $weight,)* }
            }

            fn compute_max_bytes(self, $usable: usize) -> usize {
                let ($shard, $http) = (($usable / 48).min(8 << 20), ($usable / 15).min(64 << 20));
                match self { $(Self::$class => $max,)* }
            }
        }
    };
}

// A maximum keeps one class from taking the whole pool, and its queue short. A class without one has a limit per thread
// or a limit on its count.
define_classes! {
    |usable_bytes, shard_unit, http_unit|
    /// The bucket names. They are never refused here, because the controller limits their number.
    Catalog => "catalog", 0, usize::MAX;
    DirectoryCaches => "directory_caches", 0, 2 * shard_unit;
    /// The reads that workers have admitted, and their replies until the end of the round.
    ShardReads => "shard_reads", 2, usize::MAX;
    /// The writes that workers have admitted.
    ShardWrites => "shard_writes", 2, usize::MAX;
    /// The results of read jobs that no worker has handled yet.
    ReadResults => "read_results", 2, 4 * shard_unit;
    /// The stored rows that unapplied writes replace. A write proposes up to their size again, as garbage or history.
    ReplacedRows => "replaced_rows", 1, 2 * shard_unit;
    /// The native requests that have not arrived completely.
    PartialFrames => "partial_frames", 1, (usable_bytes / 7).max(8 << 20);
    /// The native responses that are not written to their sockets yet.
    NativeResponses => "native_responses", 2, usable_bytes / 7;
    /// The operations that a proxy executes for native callers, and their results.
    ForwardedOperations => "forwarded_operations", 2, usize::MAX;
    /// Only the catalog displaces them, because a refused connection gets no answer.
    HttpConnections => "http_connections", 3, usize::MAX;
    /// What the HTTP library holds outside admitted requests: large headers, and refused or auxiliary streams.
    HttpStreams => "http_streams", 1, http_unit;
    /// The state of HTTP and gRPC requests in progress, with the start of their bodies and responses.
    HttpRequests => "http_requests", 4, 4 * http_unit;
    /// One body of 4 MiB does not exclude another.
    HttpBodies => "http_bodies", 1, http_unit.max(8 << 20);
    /// The parsed requests of listings, batches and large writes that wait or run.
    ParsedCalls => "parsed_calls", 1, http_unit * 3 / 2;
    /// The upper bounds of those that run.
    RunningCalls => "running_calls", 2, 3 * http_unit;
    /// The large records in unfinished batches of gets. One full batch has up to 18 MiB.
    BatchRecords => "batch_records", 1, http_unit.max(18 << 20);
    /// The HTTP and gRPC responses that are not written to their sockets yet.
    HttpResponses => "http_responses", 2, 2 * http_unit;
}

/// Clones share their accounts. It reads no clock and never blocks, so a simulation can run one per node.
#[derive(Clone, Debug)]
pub struct MemoryPool(Arc<[MemoryAccount]>);

impl MemoryPool {
    /// `capacity_bytes` is the pool's part of `usable_bytes`, the process's memory without its fixed overhead.
    pub fn new(capacity_bytes: usize, usable_bytes: usize) -> MemoryPool {
        let guaranteed_bytes = compute_guaranteed_bytes(usable_bytes);
        let free_bytes = FreeBytes::new(capacity_bytes.saturating_sub(guaranteed_bytes));
        let total_weight: usize = MemoryClass::ALL.iter().map(|class| class.get_weight()).sum();
        let build_account = |class: &MemoryClass| {
            let min_bytes = guaranteed_bytes / total_weight * class.get_weight();
            MemoryAccount::new(min_bytes, class.compute_max_bytes(usable_bytes), free_bytes.clone())
        };
        MemoryPool(MemoryClass::ALL.iter().map(build_account).collect())
    }

    #[inline]
    pub fn get_account(&self, class: MemoryClass) -> &MemoryAccount {
        &self.0[class as usize]
    }

    /// Returns what HTTP connections may hold. The requests of the other classes end, and so do not lower it.
    pub fn compute_connection_limit_bytes(&self) -> usize {
        self.get_account(MemoryClass::HttpConnections)
            .compute_limit_beside(self.get_account(MemoryClass::Catalog))
    }
}

/// Only the maximums of the classes apply, at their highest values.
impl Default for MemoryPool {
    fn default() -> MemoryPool {
        MemoryPool::new(usize::MAX, usize::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChunkedReservation, Reservation};

    const USABLE_BYTES: usize = 192 << 20;
    const CAPACITY_BYTES: usize = 116 << 20;
    const STEP_BYTES: usize = 10_000;

    /// Adds reservations to `classes` in turn until none is admitted.
    fn exhaust_classes(pool: &MemoryPool, classes: &[MemoryClass]) -> Vec<Reservation> {
        let mut reservations = Vec::new();
        loop {
            let initial_count = reservations.len();
            for &class in classes {
                let mut reservation = pool.get_account(class).reserve_bytes(0);
                reservations.extend(reservation.try_set_size(STEP_BYTES).then_some(reservation));
            }
            if reservations.len() == initial_count {
                return reservations;
            }
        }
    }

    #[test]
    fn keep_all_classes_within_the_capacity_and_free_it_again() {
        let pool = MemoryPool::new(CAPACITY_BYTES, USABLE_BYTES);
        for _ in 0..2 {
            let total_bytes = exhaust_classes(&pool, MemoryClass::ALL).len() * STEP_BYTES;
            assert!((CAPACITY_BYTES - (1 << 20)..=CAPACITY_BYTES).contains(&total_bytes), "{total_bytes}");
        }
    }

    #[test]
    fn stop_a_class_at_its_maximum() {
        let pool = MemoryPool::new(CAPACITY_BYTES, USABLE_BYTES);
        assert_eq!(exhaust_classes(&pool, &[MemoryClass::ReadResults]).len(), (16 << 20) / STEP_BYTES);
    }

    #[test]
    fn grant_each_class_its_minimum_and_one_large_request_in_an_overdrawn_pool() {
        let pool = MemoryPool::new(CAPACITY_BYTES, USABLE_BYTES);
        let _catalog = pool.get_account(MemoryClass::Catalog).reserve_bytes(2 * CAPACITY_BYTES);
        for &class in MemoryClass::ALL.iter().filter(|class| class.get_weight() > 0) {
            let account = pool.get_account(class);
            assert_eq!(account.get_available_bytes(), (16 << 20) / 27 * class.get_weight(), "{class:?}");
            let [mut first, mut second] = [0, 0].map(|size_bytes| account.reserve_bytes(size_bytes));
            assert!(first.try_set_size(4 << 20) && first.try_set_size(8 << 20), "{class:?}");
            assert!(!second.try_set_size(1), "{class:?}");
            drop(first);
            assert!(second.try_set_size(4 << 20), "{class:?}");
        }
    }

    #[test]
    fn return_every_byte_after_concurrent_changes() {
        let pool = MemoryPool::new(CAPACITY_BYTES, USABLE_BYTES);
        let initial_bytes = pool.get_account(MemoryClass::Catalog).get_available_bytes();
        std::thread::scope(|scope| {
            for class in [MemoryClass::ShardReads, MemoryClass::ShardWrites].repeat(2) {
                let mut reservation = pool.get_account(class).reserve_bytes(0);
                scope.spawn(move || {
                    (0..100_000).for_each(|index| reservation.set_size(index * 7919 % (3 << 20)))
                });
            }
        });
        assert_eq!(pool.get_account(MemoryClass::Catalog).get_available_bytes(), initial_bytes);
    }

    #[test]
    fn change_the_account_of_a_thread_only_in_chunks() {
        let pool = MemoryPool::new(CAPACITY_BYTES, USABLE_BYTES);
        let account = pool.get_account(MemoryClass::ShardWrites);
        let [mut first, mut second] = [(); 2].map(|()| ChunkedReservation::new(account));
        let mut totals = Vec::from_iter((0..1024).map(|request_count| {
            first.set_usage(request_count << 10);
            account.get_used_bytes()
        }));
        totals.dedup();
        assert_eq!(totals.len(), 8);

        first.set_usage(CAPACITY_BYTES);
        second.refresh_limit();
        assert_eq!(second.get_limit_bytes(), ChunkedReservation::MIN_LIMIT_BYTES);
        drop(first);
        second.refresh_limit();
        assert_eq!(second.get_limit_bytes(), account.get_available_bytes());
    }
}
