//! Decides when the pass over a bucket starts. The work of a tick grows with what is due or has changed.

use zonemeta_protocol::{BucketId, BucketSettings, LifecycleAges, Position, Timestamp};
use zonemeta_replication::MachineContext;

use super::progress::{MAX_PASS_INTERVAL_MS, PassKind, Progress};
use super::scan::find_ages;
use crate::key_change::KeyChange;
use crate::machine::ObjectMachine;
use crate::rows::is_request_uuid;
use crate::validation::get_bucket_id;
use crate::write::Evaluation;

/// Bounds the log that a split waits for. The child starts a new pass over each bucket whose row is not copied.
const MAX_COPIED_PROGRESS_BYTES: usize = 8 << 20;

impl ObjectMachine {
    /// Makes a pass start in time for whatever `change` makes due.
    #[inline]
    pub(crate) fn schedule_change(&mut self, evaluation: &Evaluation<'_>, change: KeyChange<'_>) {
        match change {
            _ if self.lifecycle.clock.is_none() => {}
            KeyChange::Put { after, .. }
            | KeyChange::Delete { marker: Some(after), .. }
            | KeyChange::ImportNoncurrent { after } => {
                self.schedule_expiry(evaluation, after.stamp.modified_at, |ages| {
                    if evaluation.write.is_versioned { ages.get_marker_ms() } else { ages.record_ms }
                })
            }
            KeyChange::DeleteVersion { promoted: Some(row), .. } => {
                self.schedule_expiry(evaluation, row.packed.stamp.modified_at, |ages| ages.record_ms)
            }
            // It may leave a lone marker of any age. A step knows that of its own deletions.
            KeyChange::DeleteVersion { before, .. }
                if evaluation.write.is_versioned
                    && (before.is_current || evaluation.record.is_none())
                    && is_request_uuid(evaluation.uuid) =>
            {
                self.schedule_expiry(evaluation, Timestamp(0), LifecycleAges::get_marker_ms)
            }
            _ => {}
        }
    }

    /// Makes a pass start once the age that `select_age` selects for the written key has passed since `start`.
    pub(crate) fn schedule_expiry(
        &mut self,
        evaluation: &Evaluation<'_>,
        start: Timestamp,
        select_age: impl FnOnce(&LifecycleAges) -> u64,
    ) {
        let bucket_id = get_bucket_id(evaluation.position);
        let Some(settings) = self.buckets.find_descriptor(bucket_id).map(|stored| &stored.settings) else {
            return;
        };
        let age_ms = select_age(&find_ages(&settings.lifecycle_rules, &evaluation.position.0));
        let now_ms = self.lifecycle.get_expiry_time_ms(evaluation.context);
        // The lag of a row that is due already counts from now.
        let due_ms = start.0.saturating_add(age_ms).max(now_ms);
        let mut progress = match self.buckets.lifecycle_progress.find_progress(bucket_id) {
            Some(progress) if progress.is_lowered_by(due_ms) => progress.clone(),
            None if age_ms < u64::MAX => {
                let may_have_due_rows = now_ms == 0
                    || self.lifecycle.discovery.is_running()
                    || self.lifecycle.changed_ids.contains(&bucket_id);
                let due_ms = if may_have_due_rows { now_ms } else { now_ms + MAX_PASS_INTERVAL_MS };
                Progress { generation: settings.generation, due_ms, pass: None }
            }
            _ => return,
        };
        progress.lower_due_time(due_ms);
        self.buckets.lifecycle_progress.insert_progress(bucket_id, progress, PassKind::Due);
        self.write_progress_row(bucket_id);
    }

    /// Call in the proposal that changes the bucket's descriptor, whose settings were `previous`.
    pub(crate) fn schedule_descriptor_change(
        &mut self,
        bucket_id: BucketId,
        previous: &BucketSettings,
        settings: &BucketSettings,
    ) {
        let has_rules = !settings.lifecycle_rules.is_empty();
        if has_rules {
            self.lifecycle.start_clock();
        }
        // No shard accepts a write before it has the initial settings.
        let may_have_rows = !settings.is_initial || previous.generation > 0;
        if has_rules && may_have_rows || self.buckets.lifecycle_progress.find_progress(bucket_id).is_some() {
            self.lifecycle.changed_ids.insert(bucket_id);
        }
    }

    /// Call once the bucket table is loaded, and after a reconciliation.
    pub(crate) fn schedule_all_buckets(&mut self) {
        // A recovery can have lost the machine state, and kept the rows.
        if self.buckets.has_rules() {
            self.lifecycle.start_clock();
        }
        let table = &self.buckets.lifecycle_progress;
        let outdated_ids = Vec::from_iter(table.iter_ids().filter(|&bucket_id| {
            self.find_rule_settings(bucket_id).map(|settings| settings.generation)
                != table.find_progress(bucket_id).map(|progress| progress.generation)
        }));
        self.lifecycle.changed_ids.extend(outdated_ids);
        self.request_discovery();
    }

    pub(super) fn write_progress_row(&mut self, bucket_id: BucketId) {
        self.buckets.lifecycle_progress.write_row(
            self.pipeline.open_proposal().1,
            &self.range.start,
            bucket_id,
        );
    }

    /// Lets the child that begins at `child_start` continue the passes over its buckets.
    pub(crate) fn copy_lifecycle_progress(&mut self, child_start: &Position) {
        let mut copied_bytes = 0;
        for bucket_id in Vec::from_iter(self.buckets.lifecycle_progress.iter_ids()) {
            let has_child_slot = self.find_rule_settings(bucket_id).is_some()
                && (self.buckets.stored.list_slots(bucket_id).last())
                    .is_some_and(|&slot| Position::new(slot, bucket_id, &[0xFF]) > *child_start);
            if has_child_slot && copied_bytes < MAX_COPIED_PROGRESS_BYTES {
                let (initial_bytes, table) =
                    (self.pipeline.get_open_size_bytes(), &self.buckets.lifecycle_progress);
                table.write_row(self.pipeline.open_proposal().1, child_start, bucket_id);
                copied_bytes += self.pipeline.get_open_size_bytes() - initial_bytes;
                self.seal_full_proposal();
            }
        }
    }

    /// Starts the passes that are due.
    pub(crate) fn tick_lifecycle(&mut self, context: &mut MachineContext<'_>) {
        self.lifecycle.lag_ms = 0;
        if self.lifecycle.clock.is_none() || !self.start_loading(context) {
            return;
        }
        let now_ms = self.lifecycle.get_expiry_time_ms(context);
        if now_ms > 0 {
            self.update_changed_buckets(now_ms);
            self.buckets.lifecycle_progress.start_due_passes(now_ms);
            if let Some(due_ms) = self.buckets.lifecycle_progress.find_running_due_ms() {
                self.lifecycle.next_step_at = Some(self.lifecycle.paused_until);
                self.lifecycle.lag_ms = context.median_clock.earliest_ms.saturating_sub(due_ms);
            }
        }
        if !self.buckets.has_rules() && self.buckets.lifecycle_progress.is_empty() {
            self.lifecycle.clock = None;
        }
        self.advance_lifecycle(context);
        self.advance_discovery(context);
    }

    /// Starts a pass over each changed bucket that has no progress for its rules, and removes that of one without rules.
    fn update_changed_buckets(&mut self, now_ms: u64) {
        // The next ticks remove the remaining rows.
        while !self.pipeline.is_open_proposal_full()
            && let Some(bucket_id) = self.lifecycle.changed_ids.pop_first()
        {
            let generation = self.find_rule_settings(bucket_id).map(|settings| settings.generation);
            let table = &mut self.buckets.lifecycle_progress;
            match generation {
                _ if generation == table.find_progress(bucket_id).map(|progress| progress.generation) => {}
                Some(generation) => {
                    let progress = Progress::from_new_pass(generation, now_ms, now_ms);
                    table.insert_progress(bucket_id, progress, PassKind::Precautionary);
                }
                None => {
                    table.remove_progress(bucket_id);
                    self.write_progress_row(bucket_id);
                }
            }
        }
        self.seal_full_proposal();
    }
}
