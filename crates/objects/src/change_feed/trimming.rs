//! Removes the oldest entries of the log: by age, by size and after a recovery.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use zonemeta_protocol::{BucketId, CommitStamp, DiskFullness, Feature, ShardId, Timestamp};
use zonemeta_replication::MachineContext;
use zonemeta_replication::row_keys::{SHARD_FAMILY, encode_shard_key};
use zonemeta_storage::Engine;

use super::encode_log_key;
use crate::machine::ObjectMachine;

/// A reader that starts at the oldest retained change has up to this long for each of its first pages.
const MAX_EXPIRY_DELAY_MS: u64 = 60_000;
/// Each range deletion slows the engine until its next flush. One removes this fraction of the log, or this duration.
const TRIM_DIVISOR: u64 = 16;
const MIN_TRIM_INTERVAL_MS: u64 = 5000;
/// The logs of a node take at most this fraction of its disk.
const DISK_DIVISOR: u64 = 4;
/// A log may always have this size, so that a reader that keeps up gets the deletes on a full disk.
const MIN_LOG_BYTES: u64 = 256 << 10;

/// The size that the log of each shard may have on this node.
#[derive(Clone, Debug)]
pub struct ChangeLogBudget(Arc<AtomicU64>);

impl Default for ChangeLogBudget {
    fn default() -> ChangeLogBudget {
        ChangeLogBudget(Arc::new(u64::MAX.into()))
    }
}

impl ChangeLogBudget {
    /// Divides the logs' share of the disk among `shard_ids`. `usable_bytes` is the space that remains for puts, and the
    /// logs take no more than they leave.
    pub fn update_limit(
        &self,
        engine: &dyn Engine,
        shard_ids: impl Iterator<Item = ShardId>,
        disk_bytes: u64,
        usable_bytes: u64,
    ) {
        let total_bytes = engine.estimate_size_bytes(&encode_shard_key(ShardId(1), &[]), &[SHARD_FAMILY + 1]);
        let share_bytes = (disk_bytes / DISK_DIVISOR).min(total_bytes.midpoint(usable_bytes));
        let sizes = shard_ids.map(|shard_id| estimate_log_bytes(engine, shard_id, CommitStamp::default()));
        let max_bytes = if total_bytes > share_bytes {
            compute_fair_limit(sizes.collect(), share_bytes)
        } else {
            u64::MAX
        };
        self.0.store(max_bytes.max(MIN_LOG_BYTES), Ordering::Relaxed);
    }
}

/// Returns the highest limit on each of `sizes` with which their sum is within `total_bytes`.
fn compute_fair_limit(mut sizes: Vec<u64>, mut total_bytes: u64) -> u64 {
    sizes.sort_unstable();
    for (index, &size_bytes) in sizes.iter().enumerate() {
        let limit_bytes = total_bytes / (sizes.len() - index) as u64;
        if size_bytes > limit_bytes {
            return limit_bytes;
        }
        total_bytes -= size_bytes;
    }
    u64::MAX
}

fn estimate_log_bytes(engine: &dyn Engine, shard_id: ShardId, start: CommitStamp) -> u64 {
    engine.estimate_size_bytes(
        &encode_log_key(shard_id, start),
        &encode_log_key(shard_id, CommitStamp(u64::MAX)),
    )
}

/// Returns the age from which a change is no longer served.
pub(crate) fn compute_expiry_age_ms(retention_s: u64) -> u64 {
    let retention_ms = retention_s.saturating_mul(1000);
    retention_ms.saturating_add((retention_ms / 2).min(MAX_EXPIRY_DELAY_MS))
}

impl ObjectMachine {
    /// Returns the stamp below which changes are older than `age_ms`, both at `now` and by the shard time. A brief forward
    /// step of the wall clocks does not move the latter.
    pub(super) fn subtract_age(&self, now: CommitStamp, age_ms: u64) -> CommitStamp {
        // Without a retention, only a backup's hold keeps changes.
        if age_ms == 0 {
            return now;
        }
        now.min(CommitStamp::from_time(Timestamp(self.clock.time.get_wall_ms()))).subtract_ms(age_ms)
    }

    /// Returns the time by which the feeds of deleted buckets expire.
    pub(crate) fn get_feed_time_ms(&self) -> u64 {
        self.commit_clock.get_reading().to_time().0.min(self.clock.time.get_wall_ms())
    }

    /// Whether the feed of a deleted bucket may still serve a change.
    pub(crate) fn has_retained_changes(&self, bucket_id: BucketId) -> bool {
        let Some(descriptor) = self.buckets.find_descriptor(bucket_id) else { return false };
        let feed_end = self.buckets.stored.get_feed_stamps(bucket_id).end;
        descriptor.settings.feed.as_ref().zip(feed_end).is_some_and(|(feed, end)| {
            let age_ms = compute_expiry_age_ms(feed.retention_s);
            end > self.subtract_age(self.commit_clock.get_reading(), age_ms).max(self.buckets.log_state.start)
        })
    }

    /// Returns the longest retention among the buckets that can have entries in the log.
    pub(super) fn compute_log_retention_s(&self) -> u64 {
        let state = &self.buckets.log_state;
        let inherited_s = if state.start < state.inherited_end { state.inherited_retention_s } else { 0 };
        self.buckets.get_max_retention_s().max(inherited_s)
    }

    /// Keeps the current retention for the entries and the cursors below `end`. Call before a bucket leaves the shard.
    pub(super) fn pin_retention(&mut self, end: CommitStamp) {
        self.buckets.log_state.inherited_retention_s = self.compute_log_retention_s();
        self.buckets.log_state.inherited_end = self.buckets.log_state.inherited_end.max(end);
        self.write_log_state();
    }

    /// Call at each tick.
    pub(crate) fn trim_log(&mut self, context: &mut MachineContext<'_>) {
        let (start, end) = (self.buckets.log_state.get_first_retained(), self.log_tail.end);
        if start >= end || !self.start_loading(context) {
            return;
        }
        // A reader may hold the applied stamp, and must not be expired by entries that it cannot read yet.
        let end = end.min(self.pipeline.get_applied_stamp());
        let retention_s = self.compute_log_retention_s();
        let age_ms = compute_expiry_age_ms(retention_s);
        // A request can advance the commit clock beyond the median.
        let median_stamp = CommitStamp::from_time(Timestamp(context.median_clock.break_tie().earliest_ms));
        let expiry_stamp = self.subtract_age(self.commit_clock.get_reading().min(median_stamp), age_ms);
        let expiry_stamp = expiry_stamp.min(self.policy.value.find_held_log_start().unwrap_or(expiry_stamp));
        let is_due = start.max(self.buckets.log_state.first_stamp)
            < expiry_stamp.subtract_ms((age_ms / TRIM_DIVISOR).max(MIN_TRIM_INTERVAL_MS));
        let mut new_start = if is_due { expiry_stamp.min(end) } else { start };
        let max_bytes = match context.disk_fullness {
            DiskFullness::Available => self.log_budget.0.load(Ordering::Relaxed),
            _ => MIN_LOG_BYTES,
        };
        let estimate_bytes = |start| estimate_log_bytes(&**context.engine, self.shard_id, start);
        if max_bytes < u64::MAX && new_start < end && estimate_bytes(new_start) > max_bytes {
            let mut oversized_start = std::mem::replace(&mut new_start, end);
            while oversized_start < new_start.subtract_ms(1) {
                let middle = CommitStamp(oversized_start.0.midpoint(new_start.0));
                let is_oversized = estimate_bytes(middle) > max_bytes - max_bytes / TRIM_DIVISOR;
                *if is_oversized { &mut oversized_start } else { &mut new_start } = middle;
            }
        }
        if new_start > start {
            let state = &mut self.buckets.log_state;
            *if retention_s > 0 { &mut state.start } else { &mut state.unnamed_start } = new_start;
            self.remove_log_entries(new_start);
        }
    }

    /// Call when a recovery is reconciled. It may have lost changes, and records without a change.
    pub(crate) fn discard_log(&mut self, context: &MachineContext<'_>) {
        if Feature::ChangeFeed.is_enabled(context.cluster_version) {
            self.finish_log_row();
            self.advance_commit_clock(context);
            self.buckets.log_state.start = self.commit_clock.assign_stamp().get_successor();
            self.buckets.log_state.parent = None;
            self.remove_log_entries(CommitStamp(u64::MAX));
        }
    }

    /// Stores the raised start of the log, and deletes the rows below `row_end`.
    fn remove_log_entries(&mut self, row_end: CommitStamp) {
        let [start_key, end_key] =
            [CommitStamp::default(), row_end].map(|stamp| encode_log_key(self.shard_id, stamp));
        self.pipeline.open_proposal().1.delete_range(&start_key, &end_key);
        self.write_log_state();
    }
}

#[cfg(test)]
mod tests {
    use super::compute_fair_limit;

    #[test]
    fn limit_only_the_largest_logs() {
        assert_eq!(compute_fair_limit(vec![10, 500, 30, 900], 240), 100);
        assert_eq!(compute_fair_limit(vec![10, 500, 30, 900], 1240), 700);
        assert_eq!(compute_fair_limit(vec![10, 30], 40), u64::MAX);
    }
}
