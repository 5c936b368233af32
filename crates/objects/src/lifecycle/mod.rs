//! Applies the lifecycle rules of a shard's buckets.
//!
//! For each bucket with rows, the shard keeps a time before which nothing is due, and every write lowers it if necessary.
//! From that time on, a *pass* scans the bucket in *steps*. A step records the keys that are written, waits until the earlier
//! writes are applied, reads a snapshot, and expires the due rows of the other keys. A shard runs one step at a time, which
//! can cover several buckets. [`rescan`] handles the written keys, and [`discovery`] the buckets without a time.

mod clock;
mod discovery;
mod early_dates;
mod expiry;
mod pacer;
mod progress;
mod rescan;
mod scan;
mod schedule;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use zonemeta_protocol::{
    BucketId, BucketSettings, BucketState, MonotonicTime, Mutation, Position, Timestamp,
};
use zonemeta_replication::{MachineContext, MedianClock};
use zonemeta_storage::StorageResult;

pub(crate) use self::clock::ClockState;
use self::clock::LifecycleClock;
use self::discovery::{Discovery, DiscoveryPage};
use self::expiry::WrittenKeys;
pub use self::pacer::LifecyclePacer;
use self::progress::PassKind;
pub(crate) use self::progress::{Progress, ProgressTable};
use self::rescan::KeyRescan;
use self::scan::{StepRequest, StepResult, read_step};
use crate::machine::{ObjectMachine, ReadResult};
use crate::object_scan::split_bound;
use crate::pipeline::Sequence;
use crate::validation::get_bucket_id;

/// The worker evaluates a step's expiries without a pause. Under load it starts about 20 steps a second, whatever their size.
const MAX_STEP_EXPIRY_COUNT: usize = 192;
/// Replaces that while a voter is down or behind, which must later catch up on every expiry.
const UNDER_REPLICATED_STEP_EXPIRY_COUNT: usize = 64;
/// About as many as fit in a step if each has few rows.
const MAX_STEP_BUCKET_COUNT: usize = 128;

pub(crate) struct Lifecycle {
    /// `None` while no bucket of the shard has a rule.
    clock: Option<LifecycleClock>,
    pacer: LifecyclePacer,
    step: Option<RunningStep>,
    /// `None` until the next tick if no pass can continue.
    next_step_at: Option<MonotonicTime>,
    paused_until: MonotonicTime,
    /// Of the latest step.
    last_kind: PassKind,
    /// The buckets whose progress the next tick compares with their rules.
    changed_ids: BTreeSet<BucketId>,
    discovery: Discovery,
    rescans: FxHashMap<Position, KeyRescan>,
    /// As of the latest tick, for how long something may have been due.
    pub lag_ms: u64,
    pub is_under_replicated: bool,
}

struct RunningStep {
    /// The buckets that the step may reach, in that order.
    bucket_ids: Vec<BucketId>,
    buckets: BTreeMap<BucketId, StepBucket>,
    /// The proposal that the read waits for. `None` once it has started.
    start_sequence: Option<Sequence>,
    written_keys: WrittenKeys,
}

struct StepBucket {
    generation: u64,
    is_written: bool,
}

pub(crate) enum LifecycleRead {
    /// For the first of [`RunningStep::bucket_ids`].
    Step(Vec<StepResult>),
    Rescan(Position, StepResult),
    Discovery(DiscoveryPage),
}

impl Lifecycle {
    pub fn new(clock: Option<ClockState>, received_at: MonotonicTime, pacer: LifecyclePacer) -> Lifecycle {
        Lifecycle {
            clock: clock.map(|state| LifecycleClock::new(state, Some(received_at))),
            pacer,
            step: None,
            next_step_at: None,
            paused_until: MonotonicTime::default(),
            last_kind: PassKind::Precautionary,
            changed_ids: BTreeSet::new(),
            discovery: Discovery::default(),
            rescans: FxHashMap::default(),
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

    /// Call in the proposal that stores a rule.
    fn start_clock(&mut self) {
        self.clock.get_or_insert_with(|| LifecycleClock::new(ClockState::default(), None));
    }

    /// Call before a write is evaluated.
    #[inline]
    pub fn record_write(&mut self, position: &Position, mutation: &Mutation) {
        if let Some(step) = &mut self.step
            && let Some(bucket) = step.buckets.get_mut(&get_bucket_id(position))
        {
            bucket.is_written = true;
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

    /// Returns the settings under which rows of the bucket may expire now, unless they have another `generation`.
    fn find_expiry_settings(
        &self,
        context: &MachineContext<'_>,
        bucket_id: BucketId,
        generation: u64,
    ) -> Option<&BucketSettings> {
        self.find_rule_settings(bucket_id).filter(|settings| {
            settings.generation == generation
                && self.buckets.get_status(bucket_id).value.state == BucketState::Open
                && self.can_expire_rows(context)
        })
    }

    fn can_expire_rows(&self, context: &MachineContext<'_>) -> bool {
        !self.needs_reconciliation(context) && clock::can_date_expiry(context.median_clock)
    }

    /// Like [`ObjectMachine::find_expiry_settings`], for the bucket's running pass.
    fn find_step_settings(
        &self,
        context: &MachineContext<'_>,
        bucket_id: BucketId,
    ) -> Option<&BucketSettings> {
        let progress = self.buckets.lifecycle_progress.find_progress(bucket_id)?;
        self.find_expiry_settings(context, bucket_id, progress.generation).filter(|_| progress.pass.is_some())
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
            self.start_step_read(context);
        }
    }

    fn begin_step(&mut self, context: &MachineContext<'_>) -> Option<RunningStep> {
        let kinds = match self.lifecycle.last_kind {
            _ if !self.can_expire_rows(context) => return None,
            PassKind::Due => [PassKind::Precautionary, PassKind::Due],
            PassKind::Precautionary => [PassKind::Due, PassKind::Precautionary],
        };
        let (kind, buckets) = kinds.into_iter().find_map(|kind| {
            let buckets = self.buckets.lifecycle_progress.iter_running_ids(kind).filter_map(|bucket_id| {
                let generation = self.find_step_settings(context, bucket_id)?.generation;
                Some((bucket_id, StepBucket { generation, is_written: false }))
            });
            Some((kind, Vec::from_iter(buckets.take(MAX_STEP_BUCKET_COUNT))))
                .filter(|(_, buckets)| !buckets.is_empty())
        })?;
        self.lifecycle.last_kind = kind;
        Some(RunningStep {
            bucket_ids: buckets.iter().map(|(bucket_id, _)| *bucket_id).collect(),
            buckets: buckets.into_iter().collect(),
            start_sequence: Some(self.pipeline.get_last_sequence()),
            written_keys: WrittenKeys::default(),
        })
    }

    /// No later write gets a date below the result's `now_ms`.
    fn build_step_request(
        &self,
        context: &MachineContext<'_>,
        bucket_id: BucketId,
        generation: u64,
        cursor: Bytes,
    ) -> Option<StepRequest> {
        Some(StepRequest {
            bucket_id,
            rules: self.find_expiry_settings(context, bucket_id, generation)?.lifecycle_rules.clone(),
            slots: self.buckets.stored.list_slots(bucket_id),
            shard_range: self.range.clone(),
            max_expiry_count: if self.lifecycle.is_under_replicated {
                UNDER_REPLICATED_STEP_EXPIRY_COUNT
            } else {
                MAX_STEP_EXPIRY_COUNT
            },
            cursor,
            now_ms: Some(self.lifecycle.get_expiry_time_ms(context)).filter(|&now_ms| now_ms > 0)?,
            early_dates: self.lifecycle.get_clock_state()?.early_dates,
        })
    }

    /// Ends the step if none of its passes can continue.
    fn start_step_read(&mut self, context: &mut MachineContext<'_>) {
        let mut step = self.lifecycle.step.take().expect("a step has begun");
        let requests = Vec::from_iter(step.bucket_ids.iter().filter_map(|&bucket_id| {
            let cursor =
                self.buckets.lifecycle_progress.find_progress(bucket_id)?.pass.as_ref()?.cursor.clone();
            self.build_step_request(context, bucket_id, step.buckets[&bucket_id].generation, cursor)
        }));
        if requests.is_empty() {
            return;
        }
        step.bucket_ids = requests.iter().map(|request| request.bucket_id).collect();
        self.lifecycle.step = Some(step);
        let engine = Arc::clone(context.engine);
        context.effects.bulk_reads.push(Box::new(move |_| {
            // The snapshot of a queued job would keep flushed write buffers. `written_keys` covers the later writes.
            let snapshot = engine.create_snapshot();
            Ok(Box::new(ReadResult::Lifecycle(LifecycleRead::Step(read_step(&*snapshot, &requests)?))))
        }));
    }

    pub(crate) fn handle_lifecycle_read(
        &mut self,
        context: &mut MachineContext<'_>,
        read: LifecycleRead,
    ) -> StorageResult<()> {
        self.advance_clock(context);
        self.enter_initial_epoch(context);
        match read {
            LifecycleRead::Step(results) => self.handle_lifecycle_step(context, results)?,
            LifecycleRead::Rescan(position, result) => self.finish_rescan(context, &position, &result)?,
            LifecycleRead::Discovery(page) => self.handle_discovery_page(context, page),
        }
        Ok(())
    }

    fn handle_lifecycle_step(
        &mut self,
        context: &mut MachineContext<'_>,
        results: Vec<StepResult>,
    ) -> StorageResult<()> {
        let step = self.lifecycle.step.take().expect("a result belongs to a step");
        let (mut row_count, mut expiry_count) = (0, 0);
        for (&bucket_id, result) in step.bucket_ids.iter().zip(results) {
            self.buckets.lifecycle_progress.record_turn(self.lifecycle.last_kind, bucket_id);
            let generation = step.buckets[&bucket_id].generation;
            let settings = (self.find_step_settings(context, bucket_id))
                .filter(|settings| settings.generation == generation && !step.written_keys.is_incomplete())
                .filter(|_| result.due_rows.is_empty() || context.written_bytes < context.granted_bytes)
                .cloned();
            row_count += result.row_count;
            if let Some(settings) = settings {
                expiry_count += self.apply_step(context, &step, bucket_id, &settings, result)?;
            }
        }
        self.lifecycle.paused_until =
            self.lifecycle.pacer.charge_step(context.now.monotonic, row_count, expiry_count);
        self.lifecycle.next_step_at = Some(self.lifecycle.paused_until);
        self.advance_lifecycle(context);
        Ok(())
    }

    /// Expires the bucket's due rows and advances its pass. Returns the number of expiries.
    fn apply_step(
        &mut self,
        context: &mut MachineContext<'_>,
        step: &RunningStep,
        bucket_id: BucketId,
        settings: &BucketSettings,
        mut result: StepResult,
    ) -> StorageResult<u64> {
        let summary = self.expire_rows(context, settings, Some(&step.written_keys), &result.due_rows)?;
        let table = &mut self.buckets.lifecycle_progress;
        let mut progress = table.remove_progress(bucket_id).expect("the pass is running");
        let mut pass = progress.pass.take().expect("the pass is running");
        pass.due_ms = pass.due_ms.min(result.due_ms).min(summary.skipped_due_ms.max(progress.due_ms));
        // A key that is written during every step must not stop the pass.
        if let (Some(position), Some(cursor)) = (summary.skipped_position, &mut result.cursor)
            && cursor.get(1..).is_some_and(|bound| *split_bound(bound).0 == *position.0)
        {
            cursor.splice(1 + position.0.len().., [1]);
        }
        match result.cursor {
            Some(cursor) => progress.pass = Some(progress::Pass { cursor: cursor.into(), ..pass }),
            None => progress.due_ms = pass.due_ms,
        }
        if !result.is_bucket_empty || step.buckets[&bucket_id].is_written {
            table.insert_progress(bucket_id, progress, PassKind::Due);
        }
        self.write_progress_row(bucket_id);
        self.seal_full_proposal();
        self.request_rescans(context, settings.generation, &summary.contended_rows);
        Ok(summary.expiry_count)
    }
}
