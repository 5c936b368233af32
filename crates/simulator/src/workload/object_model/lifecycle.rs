//! The model's bucket with lifecycle rules. It gets the same writes as the others, on more keys, so that some are idle.

use zonemeta_checker::{LifecycleExpectation, check_lifecycle, group_changes};
use zonemeta_protocol::{BucketUpdate, ChangePage, LifecycleRule, Operation, Timestamp};

use super::EXPIRING_BUCKET;
use crate::faults::{MAX_CLOCK_ERROR_MS, MAX_RATE_ERROR};
use crate::random::Random;
use crate::time::{Clock, MILLISECOND, Nanos, ORIGIN_WALL_MS, SECOND};
use crate::world::{CheckResult, World};

/// Whatever is due must expire within this time after the faults, by the clock of its shard.
const MAX_EXPIRY_DELAY: Nanos = 20 * SECOND;

/// Returns rules that overlap, and leave the keys under `c/` alone.
pub(super) fn generate_rules(random: &mut Random) -> Vec<LifecycleRule> {
    let mut generate_rule = |(prefix, is_paused): (&str, bool)| LifecycleRule {
        id: String::new(),
        prefix: prefix.to_owned(),
        expire_after_s: random.choose_item(&[None, Some(1), Some(1), Some(4)]),
        noncurrent_after_s: random.choose_item(&[None, Some(1), Some(1), Some(4)]),
        abort_uploads_after_s: Some(random.choose_item(&[1, 5])),
        is_paused,
    };
    [("a", false), ("a/1", false), ("b/", false), ("", true)].map(&mut generate_rule).to_vec()
}

pub(super) fn generate_key(random: &mut Random) -> String {
    format!("{}/{}", random.choose_item(&["a", "a", "a", "b", "b", "c"]), random.draw_log_uniform(1..=12))
}

impl World {
    /// Lets the rules catch up, and then removes them, so that the bucket can be listed. Returns a time at which whatever
    /// was due has expired.
    pub(super) fn finish_expiry(&mut self) -> Result<Timestamp, String> {
        let start_time = Timestamp(ORIGIN_WALL_MS + self.get_time() / MILLISECOND);
        if self.model.buckets.iter().any(|bucket| bucket.name == EXPIRING_BUCKET) {
            self.run_until(self.get_time() + MAX_EXPIRY_DELAY, |_| false)?;
            // The time that no leader has measured counts as a step of the clocks, which is followed only after an hour.
            let workers = (0..self.machines.len()).flat_map(|node| self.iter_workers(node));
            let lag_ms =
                workers.map(|worker| worker.get_statistics().lifecycle_clock_lag_ms).max().unwrap_or(0);
            // Until then, a leader's slow monotonic clock adds to it.
            let max_drift_ms = MAX_EXPIRY_DELAY / MILLISECOND * MAX_RATE_ERROR / Clock::TRUE_RATE;
            if lag_ms > start_time.0 - ORIGIN_WALL_MS + max_drift_ms {
                return Err(format!(
                    "a lifecycle clock lags by {lag_ms} ms; expected at most the duration of the faults, and the drift"
                ));
            }
            self.activity.add_count("lifecycle_clock_lags", (lag_ms > MAX_CLOCK_ERROR_MS).into());
            self.run_until(self.get_time() + lag_ms * MILLISECOND, |_| false)?;
            let update = BucketUpdate { lifecycle_rules: Some(Vec::new().into()), ..Default::default() };
            self.fetch_output(Operation::UpdateBucket { bucket: EXPIRING_BUCKET.into(), update })?;
        }
        Ok(start_time)
    }

    /// Requires the final contents of the bucket at `index`.
    pub(super) fn check_expiries(
        &mut self,
        index: usize,
        change_pages: &[ChangePage],
        expired_until: Timestamp,
    ) -> CheckResult {
        let bucket = &self.model.buckets[index];
        let expectation = LifecycleExpectation {
            rules: &bucket.lifecycle_rules,
            origin_ms: ORIGIN_WALL_MS,
            max_clock_error_ms: 2 * MAX_CLOCK_ERROR_MS,
            has_wrong_clock: self.faults.0.get("wall_clock_jump") > Some(&0),
            expired_until,
        };
        let expiry_count =
            check_lifecycle(bucket.name, &bucket.history, &group_changes(change_pages), &expectation)
                .map_err(|violation| {
                    format!("bucket {} with {:?}: {violation}", bucket.name, expectation.rules)
                })?;
        self.activity.add_count("lifecycle_expiries_checked", expiry_count);
        Ok(())
    }
}
