//! Applies the lifecycle rules of a shard's buckets.
//!
//! The shard keeps a time before which nothing of a bucket is due, and every write lowers it if necessary. From that time
//! on, a *pass* scans the bucket in *steps*. A step records the keys that are written, waits until the earlier writes are
//! applied, reads a snapshot, and expires the due rows of the other keys. A shard runs one step at a time.

mod clock;
mod early_dates;
mod expiry;
mod pacer;
mod progress;
mod scan;

use std::ops::Bound;
use std::sync::Arc;

use zonemeta_protocol::{
    BucketId, BucketSettings, BucketState, LifecycleAges, MonotonicTime, Mutation, Position, Timestamp,
};
use zonemeta_replication::{MachineContext, MedianClock};
use zonemeta_storage::{StorageError, StorageResult};

pub(crate) use self::clock::ClockState;
use self::clock::LifecycleClock;
use self::expiry::WrittenKeys;
pub use self::pacer::LifecyclePacer;
pub(crate) use self::progress::{Progress, ProgressTable};
pub(crate) use self::scan::StepResult;
use self::scan::{StepRequest, find_ages, read_step};
use crate::key_change::KeyChange;
use crate::machine::{ObjectMachine, ReadResult};
use crate::object_scan::split_bound;
use crate::pipeline::Sequence;
use crate::rows::is_request_uuid;
use crate::validation::get_bucket_id;
use crate::write::Evaluation;

/// The worker evaluates a step's expiries without a pause. Under load it starts about 20 steps a second, whatever their size.
const MAX_STEP_EXPIRY_COUNT: usize = 192;
/// Replaces that while a voter is down or behind, which must later catch up on every expiry.
const UNDER_REPLICATED_STEP_EXPIRY_COUNT: usize = 64;
/// Bounds the log that a split waits for. The child starts a new pass over each bucket whose row is not copied.
const MAX_COPIED_PROGRESS_BYTES: usize = 8 << 20;

pub(crate) struct Lifecycle {
    /// `None` while no bucket of the shard has a rule.
    clock: Option<LifecycleClock>,
    pacer: LifecyclePacer,
    step: Option<RunningStep>,
    /// `None` until the next tick if no pass can continue.
    next_step_at: Option<MonotonicTime>,
    paused_until: MonotonicTime,
    /// The buckets take turns.
    last_bucket_id: BucketId,
    /// As of the latest tick, for how long something may have been due.
    pub lag_ms: u64,
    pub is_under_replicated: bool,
}

struct RunningStep {
    bucket_id: BucketId,
    generation: u64,
    /// The proposal that the read waits for. `None` once it has started.
    start_sequence: Option<Sequence>,
    written_keys: WrittenKeys,
}

impl Lifecycle {
    pub fn new(clock: Option<ClockState>, received_at: MonotonicTime, pacer: LifecyclePacer) -> Lifecycle {
        Lifecycle {
            clock: clock.map(|state| LifecycleClock::new(state, Some(received_at))),
            pacer,
            step: None,
            next_step_at: None,
            paused_until: MonotonicTime::default(),
            last_bucket_id: BucketId(0),
            lag_ms: 0,
            is_under_replicated: false,
        }
    }

    pub fn get_clock_state(&self) -> Option<ClockState> {
        self.clock.as_ref().map(|clock| clock.state)
    }

    pub fn get_clock_lag_ms(&self) -> u64 {
        self.clock.as_ref().map_or(0, |clock| clock.lag_ms)
    }

    /// Call in the proposal that stores `settings`.
    pub fn handle_settings(&mut self, settings: &BucketSettings) {
        if !settings.lifecycle_rules.is_empty() {
            self.clock.get_or_insert_with(|| LifecycleClock::new(ClockState::default(), None));
        }
    }

    /// Call before a client's write is evaluated.
    #[inline]
    pub fn record_write(&mut self, position: &Position, mutation: &Mutation) {
        if let Some(step) = self.step.as_mut().filter(|step| step.bucket_id == get_bucket_id(position)) {
            step.written_keys.record_write(position, mutation);
        }
    }

    fn get_expiry_time_ms(&self, context: &MachineContext<'_>) -> u64 {
        self.clock.as_ref().map_or(0, |clock| clock.get_expiry_time_ms(context.median_clock))
    }
}

impl ObjectMachine {
    #[inline]
    pub(crate) fn advance_lifecycle_clock(&mut self, context: &MachineContext<'_>) {
        if let Some(clock) = &mut self.lifecycle.clock
            && clock.advance_time(context.now.monotonic, context.median_clock)
        {
            self.pipeline.open_proposal();
        }
    }

    /// Returns the settings of a bucket that has rules, paused or not, and is not deleted.
    fn find_rule_settings(&self, bucket_id: BucketId) -> Option<&BucketSettings> {
        let settings = &self.buckets.find_descriptor(bucket_id)?.settings;
        (!settings.lifecycle_rules.is_empty()
            && self.buckets.get_status(bucket_id).value.state != BucketState::Deleted)
            .then_some(settings)
    }

    /// Returns the `modified_at` of a write at `position`. `request_ms` is the time in its request ID.
    #[inline]
    pub(crate) fn assign_write_time(
        &mut self,
        context: &MachineContext<'_>,
        position: &Position,
        request_ms: u64,
    ) -> Timestamp {
        let MedianClock { earliest_ms, latest_ms, .. } = self.compute_date_bounds(context);
        // Of two clocks that disagree, the later counts only as far as the request confirms it.
        let time = match latest_ms {
            u64::MAX => context.get_timestamp(),
            _ => Timestamp(request_ms.clamp(earliest_ms, latest_ms)),
        };
        let has_rules =
            self.lifecycle.clock.is_some() && self.find_rule_settings(get_bucket_id(position)).is_some();
        let Some(clock) = self.lifecycle.clock.as_mut().filter(|_| has_rules) else { return time };
        let time = time.max(clock.get_time());
        clock.record_date(time, context.median_clock);
        time
    }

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
        let Some(descriptor) = self.buckets.find_descriptor(bucket_id) else { return };
        let age_ms = select_age(&find_ages(&descriptor.settings.lifecycle_rules, &evaluation.position.0));
        // The lag of a row that is due already counts from now.
        let due_ms =
            start.0.saturating_add(age_ms).max(self.lifecycle.get_expiry_time_ms(evaluation.context));
        let progress = self.buckets.lifecycle_progress.0.get_mut(&bucket_id);
        if let Some(progress) = progress.filter(|progress| progress.is_lowered_by(due_ms)) {
            progress.lower_due_time(due_ms);
            self.write_progress_row(bucket_id);
        }
    }

    fn write_progress_row(&mut self, bucket_id: BucketId) {
        self.buckets.lifecycle_progress.write_row(
            self.pipeline.open_proposal().1,
            &self.range.start,
            bucket_id,
        );
    }

    /// Lets the child that begins at `child_start` continue the passes over its buckets.
    pub(crate) fn copy_lifecycle_progress(&mut self, child_start: &Position) {
        let mut copied_bytes = 0;
        for bucket_id in Vec::from_iter(self.buckets.lifecycle_progress.0.keys().copied()) {
            let has_child_slot = self.find_rule_settings(bucket_id).is_some()
                && self
                    .buckets
                    .list_slots(bucket_id)
                    .last()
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
        for bucket_id in Vec::from_iter(self.buckets.lifecycle_progress.0.keys().copied()) {
            // The next ticks remove the remaining rows.
            if self.find_rule_settings(bucket_id).is_none() && !self.pipeline.is_open_proposal_full() {
                self.buckets.lifecycle_progress.0.remove(&bucket_id);
                self.write_progress_row(bucket_id);
            }
        }
        self.seal_full_proposal();
        let buckets =
            Vec::from_iter(self.buckets.iter_descriptors(BucketId(0)).filter_map(|(bucket_id, _)| {
                self.find_rule_settings(bucket_id).map(|settings| (bucket_id, settings.generation))
            }));
        if buckets.is_empty() && self.buckets.lifecycle_progress.0.is_empty() {
            self.lifecycle.clock = None;
        }
        let now_ms = self.lifecycle.get_expiry_time_ms(context);
        for (bucket_id, generation) in buckets.into_iter().filter(|_| now_ms > 0) {
            let progress = self.buckets.lifecycle_progress.0.entry(bucket_id).or_default();
            if progress.generation != generation || progress.due_ms == 0 {
                *progress = Progress { generation, due_ms: now_ms, pass: None };
            }
            if progress.start_due_pass(now_ms) {
                self.lifecycle.next_step_at = Some(self.lifecycle.paused_until);
            }
            let lag_ms = context.median_clock.earliest_ms.saturating_sub(progress.due_ms);
            self.lifecycle.lag_ms = self.lifecycle.lag_ms.max(lag_ms);
        }
        self.advance_lifecycle(context);
    }

    /// Returns the settings under which a step of the bucket may expire rows now.
    fn find_step_settings(
        &self,
        context: &MachineContext<'_>,
        bucket_id: BucketId,
    ) -> Option<&BucketSettings> {
        let progress = self.buckets.lifecycle_progress.0.get(&bucket_id)?;
        self.find_rule_settings(bucket_id).filter(|settings| {
            progress.pass.is_some()
                && progress.generation == settings.generation
                && self.buckets.get_status(bucket_id).value.state == BucketState::Open
                && !self.needs_reconciliation(context)
                && clock::can_date_expiry(context.median_clock)
        })
    }

    /// Begins a step or starts its read, if either is possible.
    #[inline]
    pub(crate) fn advance_lifecycle(&mut self, context: &mut MachineContext<'_>) {
        if self.lifecycle.step.is_none()
            && self.lifecycle.next_step_at.take_if(|time| *time <= context.now.monotonic).is_some()
        {
            self.lifecycle.step = self.begin_step(context);
        }
        let applied = self.pipeline.get_applied_sequence();
        if let Some(step) = &mut self.lifecycle.step
            && step.start_sequence.take_if(|sequence| *sequence <= applied).is_some()
        {
            let bucket_id = step.bucket_id;
            if self.start_step_read(context, bucket_id).is_none() {
                self.lifecycle.step = None;
            }
        }
    }

    fn begin_step(&mut self, context: &MachineContext<'_>) -> Option<RunningStep> {
        let (table, last_id) = (&self.buckets.lifecycle_progress.0, self.lifecycle.last_bucket_id);
        let (bucket_id, generation) = (table.range((Bound::Excluded(last_id), Bound::Unbounded)))
            .chain(table.range(..=last_id))
            .filter(|(_, progress)| progress.pass.is_some())
            .find_map(|(&id, _)| Some((id, self.find_step_settings(context, id)?.generation)))?;
        self.lifecycle.last_bucket_id = bucket_id;
        let start_sequence = Some(self.pipeline.get_last_sequence());
        Some(RunningStep { bucket_id, generation, start_sequence, written_keys: WrittenKeys::default() })
    }

    fn start_step_read(&self, context: &mut MachineContext<'_>, bucket_id: BucketId) -> Option<()> {
        let request = StepRequest {
            bucket_id,
            rules: self.find_step_settings(context, bucket_id)?.lifecycle_rules.clone(),
            slots: self.buckets.list_slots(bucket_id),
            shard_range: self.range.clone(),
            max_expiry_count: if self.lifecycle.is_under_replicated {
                UNDER_REPLICATED_STEP_EXPIRY_COUNT
            } else {
                MAX_STEP_EXPIRY_COUNT
            },
            cursor: self.buckets.lifecycle_progress.0[&bucket_id].pass.as_ref()?.cursor.clone(),
            now_ms: Some(self.lifecycle.get_expiry_time_ms(context)).filter(|&now_ms| now_ms > 0)?,
            early_dates: self.lifecycle.get_clock_state()?.early_dates,
        };
        let snapshot = Arc::clone(context.engine).create_snapshot();
        context.effects.bulk_reads.push(Box::new(move |_| {
            let result = match read_step(&*snapshot, &request) {
                // The step is repeated until the block is repaired.
                Err(StorageError::DamagedRows(_)) => StepResult::from_failure(&request),
                result => result?,
            };
            Ok(Box::new(ReadResult::Lifecycle(result)))
        }));
        Some(())
    }

    pub(crate) fn handle_lifecycle_step(
        &mut self,
        context: &mut MachineContext<'_>,
        result: StepResult,
    ) -> StorageResult<()> {
        self.advance_clock(context);
        self.enter_initial_epoch(context);
        let step = self.lifecycle.step.take().expect("a result belongs to a step");
        let settings = (self.find_step_settings(context, step.bucket_id))
            .filter(|settings| settings.generation == step.generation && !step.written_keys.is_incomplete())
            .filter(|_| result.due_rows.is_empty() || context.written_bytes < context.granted_bytes)
            .cloned();
        let row_count = result.row_count;
        let expiry_count = match settings {
            Some(settings) => self.apply_step(context, &step, &settings, result)?,
            None => 0,
        };
        self.lifecycle.paused_until =
            self.lifecycle.pacer.charge_step(context.now.monotonic, row_count, expiry_count);
        self.lifecycle.next_step_at = Some(self.lifecycle.paused_until);
        self.advance_lifecycle(context);
        Ok(())
    }

    /// Expires the due rows and advances the pass. Returns the number of expiries.
    fn apply_step(
        &mut self,
        context: &mut MachineContext<'_>,
        step: &RunningStep,
        settings: &BucketSettings,
        mut result: StepResult,
    ) -> StorageResult<u64> {
        let (mut expiry_count, mut skipped_position, mut skipped_due_ms) = (0, None, u64::MAX);
        for (position, due_ms, row) in &result.due_rows {
            let initial_bytes = self.pipeline.get_open_size_bytes();
            // A lone marker relies on the expiry of the key's other versions.
            if skipped_position != Some(position)
                && self.expire_row(context, settings, &step.written_keys, position, row)?
            {
                expiry_count += 1;
            } else {
                (skipped_position, skipped_due_ms) = (Some(position), skipped_due_ms.min(*due_ms));
            }
            context.written_bytes += self.pipeline.get_open_size_bytes() - initial_bytes;
            self.seal_full_proposal();
        }
        let progress =
            self.buckets.lifecycle_progress.0.get_mut(&step.bucket_id).expect("the pass is running");
        let mut pass = progress.pass.take().expect("the pass is running");
        pass.due_ms = pass.due_ms.min(result.due_ms).min(skipped_due_ms.max(progress.due_ms));
        // A key that is written during every step must not stop the pass.
        if let (Some(position), Some(cursor)) = (skipped_position, &mut result.cursor)
            && *split_bound(&cursor[1..]).0 == *position.0
        {
            cursor.splice(1 + position.0.len().., [1]);
        }
        match result.cursor {
            Some(cursor) => progress.pass = Some(progress::Pass { cursor: cursor.into(), ..pass }),
            None => progress.due_ms = pass.due_ms,
        }
        self.write_progress_row(step.bucket_id);
        Ok(expiry_count)
    }
}
