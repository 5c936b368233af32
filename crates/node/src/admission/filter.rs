//! Lets a host reject the excess of backlogged flows before it decodes them.
//!
//! A listing needs a scan of every stripe, so it would almost never succeed if each were refused independently.
//! Filters therefore rank listings alike, by a hash, and admit the same fraction of them as of all requests.

use std::sync::atomic::{AtomicIsize, Ordering};

use rustc_hash::FxHashMap;
use zonemeta_protocol::{Flow, Rejection, RequestHeader};

/// 2^32 divided by the golden ratio. Each second adds it to the ranks, so every listing is eventually admitted.
const RANK_INCREMENT: u32 = 0x9E37_79B9;

/// The number of requests that each backlogged flow may add before its worker's next round. The worker's
/// memory and queue delay are bounded without it.
#[derive(Debug)]
pub struct AdmissionFilter {
    /// Negative once requests are refused.
    credits: FxHashMap<Flow, AtomicIsize>,
    initial_credit: isize,
    rank_offset: u32,
    max_listing_rank: u32,
}

impl AdmissionFilter {
    /// The answer to a request that [`AdmissionFilter::take_credit`] refuses.
    pub const REJECTION: Rejection = super::QUEUE_REJECTION;

    /// `served_ratio` is the recent fraction of these flows' requests that were served.
    pub(crate) fn new(
        credits: impl Iterator<Item = (Flow, usize)>,
        served_ratio: f64,
        wall_ms: u64,
    ) -> AdmissionFilter {
        let credits = credits.map(|(flow, request_count)| (flow, (request_count as isize).into())).collect();
        AdmissionFilter {
            initial_credit: sum_credits(&credits),
            credits,
            rank_offset: RANK_INCREMENT.wrapping_mul((wall_ms / 1000) as u32),
            max_listing_rank: (served_ratio * f64::from(u32::MAX)) as u32,
        }
    }

    /// Returns whether the request may proceed to the worker.
    #[inline]
    pub fn take_credit(&self, header: &RequestHeader) -> bool {
        self.credits.get(&header.flow).is_none_or(|credit| {
            let has_credit = credit.fetch_sub(1, Ordering::Relaxed) > 0;
            header
                .listing_hash
                .map_or(has_credit, |hash| hash.wrapping_add(self.rank_offset) <= self.max_listing_rank)
        })
    }

    /// Yields the number of each flow's requests that found no credit.
    pub(crate) fn iter_refused_counts(&self) -> impl Iterator<Item = (Flow, u64)> {
        self.credits.iter().map(|(&flow, credit)| (flow, (-credit.load(Ordering::Relaxed)).max(0) as u64))
    }

    /// Counts the requests of backlogged flows that have reached the admission filter.
    pub(crate) fn count_requests(&self) -> usize {
        (self.initial_credit - sum_credits(&self.credits)) as usize
    }
}

fn sum_credits(credits: &FxHashMap<Flow, AtomicIsize>) -> isize {
    credits.values().map(|credit| credit.load(Ordering::Relaxed)).sum()
}
