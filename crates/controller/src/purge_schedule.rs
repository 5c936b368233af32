//! Decides when to check whether a deleted bucket can leave the catalog.

use std::collections::BTreeMap;

use zonemeta_protocol::BucketId;
use zonemeta_protocol::limits::MAX_STRIPE_COUNT;

const FIRST_DELAY_TICKS: u64 = 2;
/// Garbage may stay unacknowledged for good, so the delay doubles up to this.
const MAX_DELAY_TICKS: u64 = 512;
/// Each check contacts every stripe of a bucket. A tick has the budget for four buckets with the most stripes.
const MAX_COST_PER_TICK: usize = 4 * MAX_CHECK_COST;
const MAX_CHECK_COST: usize = MAX_STRIPE_COUNT as usize;
const MIN_CHECK_COST: usize = 32;

#[derive(Default)]
pub(crate) struct PurgeSchedule {
    tick_count: u64,
    /// The bucket name and the latest delay, by the tick at which the check is due.
    checks: BTreeMap<(u64, BucketId), (String, u64)>,
}

impl PurgeSchedule {
    pub fn insert_bucket(&mut self, name: &str, bucket_id: BucketId) {
        self.checks
            .insert((self.tick_count + FIRST_DELAY_TICKS, bucket_id), (name.to_owned(), FIRST_DELAY_TICKS));
    }

    /// Returns `build_check` of each bucket that is due, and forgets those for which that is `None`. Each check
    /// comes with its cost in stripes.
    pub fn handle_tick<T>(&mut self, build_check: impl Fn(&str, BucketId) -> Option<(T, usize)>) -> Vec<T> {
        self.tick_count += 1;
        let (mut due_checks, mut total_cost) = (Vec::new(), 0);
        while total_cost < MAX_COST_PER_TICK
            && let Some(entry) = self.checks.first_entry().filter(|entry| entry.key().0 <= self.tick_count)
        {
            let ((_, bucket_id), (name, delay_ticks)) = entry.remove_entry();
            if let Some((check, cost)) = build_check(&name, bucket_id) {
                total_cost += cost.clamp(MIN_CHECK_COST, MAX_CHECK_COST);
                let delay_ticks = (2 * delay_ticks).min(MAX_DELAY_TICKS);
                self.checks.insert((self.tick_count + delay_ticks, bucket_id), (name, delay_ticks));
                due_checks.push(check);
            }
        }
        due_checks
    }
}
