//! Limits the lifecycle work of a node, however many shards it leads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use zonemeta_protocol::MonotonicTime;

/// The rates of each worker. Scans alone take about 1% of its core.
const MAX_SCANNED_ROWS_PER_S: u64 = 20_000;
const MAX_EXPIRIES_PER_S: u64 = 5000;
const MAX_STEPS_PER_S: u64 = 200;
const SECOND_NS: u64 = 1_000_000_000;
/// An idle shard resumes only at its next tick, so unused time remains for that long.
const MAX_CREDIT_NS: u64 = SECOND_NS;

#[derive(Debug, Default)]
struct Totals {
    /// The monotonic time at which the rates have paid for all steps so far.
    paid_until_ns: AtomicU64,
    expiry_count: AtomicU64,
}

/// Shared by the shards of a node. They take turns, because each waits until its own last step is paid for.
#[derive(Clone, Debug)]
pub struct LifecyclePacer {
    totals: Arc<Totals>,
    worker_count: u64,
}

impl LifecyclePacer {
    pub fn new(worker_count: usize) -> LifecyclePacer {
        LifecyclePacer { totals: Arc::default(), worker_count: worker_count as u64 }
    }

    /// Returns how many expiries the node's leaders have proposed.
    pub fn get_expiry_count(&self) -> u64 {
        self.totals.expiry_count.load(Ordering::Relaxed)
    }

    /// Returns the time at which the shard may start its next step.
    pub(super) fn charge_step(&self, now: MonotonicTime, row_count: u64, expiry_count: u64) -> MonotonicTime {
        self.totals.expiry_count.fetch_add(expiry_count, Ordering::Relaxed);
        let cost_ns = (row_count * SECOND_NS / MAX_SCANNED_ROWS_PER_S)
            .max(expiry_count * SECOND_NS / MAX_EXPIRIES_PER_S)
            .max(SECOND_NS / MAX_STEPS_PER_S)
            / self.worker_count;
        self.totals.paid_until_ns.fetch_max(now.0.saturating_sub(MAX_CREDIT_NS), Ordering::Relaxed);
        MonotonicTime(self.totals.paid_until_ns.fetch_add(cost_ns, Ordering::Relaxed) + cost_ns)
    }
}
