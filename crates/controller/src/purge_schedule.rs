//! Decides when to check whether a deleted bucket can leave the catalog.

use std::collections::BTreeMap;

use zonemeta_protocol::BucketId;

const FIRST_DELAY_TICKS: u64 = 2;
/// Garbage may stay unacknowledged for good, so the delay doubles up to this.
const MAX_DELAY_TICKS: u64 = 512;
/// Each check contacts every stripe of a bucket.
const MAX_CHECKS_PER_TICK: usize = 4;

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

    /// Returns `build_check` of each bucket that is due, and forgets those for which that is `None`.
    pub fn handle_tick<T>(&mut self, build_check: impl Fn(&str, BucketId) -> Option<T>) -> Vec<T> {
        self.tick_count += 1;
        let mut due_checks = Vec::new();
        while due_checks.len() < MAX_CHECKS_PER_TICK
            && let Some(entry) = self.checks.first_entry().filter(|entry| entry.key().0 <= self.tick_count)
        {
            let ((_, bucket_id), (name, delay_ticks)) = entry.remove_entry();
            if let Some(check) = build_check(&name, bucket_id) {
                let delay_ticks = (2 * delay_ticks).min(MAX_DELAY_TICKS);
                self.checks.insert((self.tick_count + delay_ticks, bucket_id), (name, delay_ticks));
                due_checks.push(check);
            }
        }
        due_checks
    }
}
