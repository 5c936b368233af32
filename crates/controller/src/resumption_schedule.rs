//! Decides when to resume the deletion or the update of a bucket that its client has not finished.

use std::collections::BTreeMap;
use std::time::Duration;

use zonemeta_protocol::{CatalogEntry, MonotonicTime, Operation};

/// How long a deletion or an update may stay unfinished before the controller resumes it, and resumes it again.
const RESUME_DELAY: Duration = Duration::from_secs(2);
/// Each resumption contacts every shard of a bucket.
const MAX_RESUMPTIONS_PER_TICK: usize = 16;

#[derive(Default)]
pub(crate) struct ResumptionSchedule {
    /// When and how to resume each unfinished attempt, by bucket name.
    attempts: BTreeMap<String, (MonotonicTime, Operation)>,
}

impl ResumptionSchedule {
    pub fn update_entry(&mut self, now: MonotonicTime, entry: &CatalogEntry) {
        let time = self.attempts.remove(&entry.name).map_or(now + RESUME_DELAY, |(time, _)| time);
        let Some(current) = &entry.current else { return };
        let operation = if current.deletion_phase.is_some() {
            Operation::ResumeBucketDeletion {
                bucket: entry.name.clone(),
                bucket_id: current.layout.bucket_id,
            }
        } else if entry.updates.pending.is_some() {
            Operation::UpdateBucket { bucket: entry.name.clone(), update: Default::default() }
        } else {
            return;
        };
        self.attempts.insert(entry.name.clone(), (time, operation));
    }

    /// Returns the most overdue first, so that attempts that cannot finish do not starve the others.
    pub fn poll_resumptions(&mut self, now: MonotonicTime) -> impl Iterator<Item = Operation> {
        let mut overdue: Vec<_> = self.attempts.iter_mut().filter(|(_, (time, _))| *time <= now).collect();
        overdue.sort_by_key(|(_, (time, _))| *time);
        overdue.into_iter().take(MAX_RESUMPTIONS_PER_TICK).map(move |(_, (time, operation))| {
            *time = now + RESUME_DELAY;
            operation.clone()
        })
    }
}
