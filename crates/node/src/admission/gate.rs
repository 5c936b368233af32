//! Lets a host reject the excess of backlogged flows before it decodes them.

use std::sync::atomic::{AtomicUsize, Ordering};

use rustc_hash::FxHashMap;
use zonemeta_protocol::{Flow, Rejection};

/// The number of requests that each backlogged flow may add before its worker's next round. The worker's
/// memory and queue delay are bounded without it; it only makes rejections cheaper.
#[derive(Debug)]
pub struct Gate {
    credits: FxHashMap<Flow, AtomicUsize>,
}

impl Gate {
    /// The answer to a request that [`Gate::take_credit`] refuses.
    pub const REJECTION: Rejection = super::QUEUE_REJECTION;

    pub(crate) fn new(credits: impl Iterator<Item = (Flow, usize)>) -> Gate {
        Gate { credits: credits.map(|(flow, request_count)| (flow, request_count.into())).collect() }
    }

    /// Returns whether a request of `flow` may proceed to the worker. A refusal writes no shared memory.
    #[inline]
    pub fn take_credit(&self, flow: Flow) -> bool {
        self.credits.get(&flow).is_none_or(|credit| {
            credit.try_update(Ordering::Relaxed, Ordering::Relaxed, |count| count.checked_sub(1)).is_ok()
        })
    }
}
