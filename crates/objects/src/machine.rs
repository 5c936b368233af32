//! Dispatches the requests and events of one shard's leader.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use zonemeta_memory::MemoryClass;
use zonemeta_protocol::limits::MAX_REQUEST_ID_SKEW_MS;
use zonemeta_protocol::{
    BucketCommand, Condition, Feature, KeyQuery, MonotonicTime, Mutation, Position, PositionRange,
    RecoveryEpoch, Rejection, Reply, ScanKind, ScanRequest, ShardDescriptor, ShardId, ShardRequest,
    SigningKey, Timestamp, Uuid, WriteRequest,
};
use zonemeta_replication::{
    LifecycleLag, MachineContext, MachineEffects, Proposal, ReadOutput, ReplyId, RequestRead,
    RequestReadFunction, StateMachine,
};
use zonemeta_storage::{BlockReads, CachedRead, RowReader, StorageResult};

use crate::bucket_archive::ArchivedRows;
use crate::bucket_table::BucketTable;
use crate::buckets::{EmptinessCheck, INITIALIZATION_REJECTION};
use crate::caller_lead::CallerLead;
use crate::change_feed::{ChangeLogBudget, LogTail};
use crate::commit_clock::CommitClock;
use crate::directory_cache::DirectoryCache;
use crate::empty_ranges::{EmptyRanges, WatchId};
use crate::garbage::GarbageScan;
use crate::garbage_ages::GarbageAges;
use crate::history_free_ranges::HistoryFreeRanges;
use crate::in_flight::InFlightRows;
use crate::lifecycle::{Lifecycle, LifecyclePacer, LifecycleRead};
use crate::lookup::{KeyAction, KeyRequest, KeyWrite, Lookup, QUEUE_REJECTION};
use crate::machine_state::{MachineState, StateExtension};
use crate::memory::{RequestMemory, Reservation};
use crate::outcome_filter::OutcomeFilter;
use crate::pipeline::{Pipeline, Sequenced, Waiter};
use crate::record_row::slice_record;
use crate::retention_policy::StoredPolicy;
use crate::rows::{self, RECORD_FAMILY, StoredOutcome};
use crate::shard_time::ShardClock;
use crate::sweep::{Sweep, SweepStep};
use crate::usage::StripeSums;
use crate::validation::{get_bucket_id, validate_request};

/// An idle shard replicates its time at this interval. A leader change loses the unreplicated part.
const IDLE_PROPOSAL_INTERVAL_MS: u64 = 60_000;
/// Replaces that in a shard with lifecycle rules. A leader that has started since the last proposal expires that much later.
const LIFECYCLE_PROPOSAL_INTERVAL_MS: u64 = 10_000;

#[derive(Clone, Debug)]
pub struct ObjectSettings {
    /// The age in shard time at which a request ID expires, unless the shard has a policy that sets it.
    pub outcome_retention: Duration,
    /// The age in shard time at which garbage is listed by default, with the same exception.
    pub garbage_grace_period: Duration,
    pub signing_key: SigningKey,
    pub memory: RequestMemory,
    pub log_budget: ChangeLogBudget,
    pub lifecycle_pacer: LifecyclePacer,
}

#[allow(clippy::large_enum_variant, reason = "the result is boxed, and `Lookup` is the most frequent")]
pub(crate) enum ReadResult {
    Buckets(Box<BucketTable>, StoredPolicy),
    ArchivedRows(Box<ArchivedRows>),
    Reply(ReplyId, Reserved<Reply>),
    /// The range of the watch has no record below the position.
    ObjectScan(ReplyId, Reserved<Reply>, WatchId, Position),
    /// The pending scan has found no history row below the position.
    HistoryScan(Position),
    Lookup(Lookup),
    Emptiness(EmptinessCheck),
    Sweep(SweepStep),
    Lifecycle(LifecycleRead),
    Garbage(GarbageScan),
    /// The count may read its next page.
    CountPermit,
    CountPage(Option<StripeSums>),
}

/// A value with its share of [`RequestMemory`], or the rejection of its request.
pub(crate) type Reserved<T> = Result<(T, Option<Reservation>), Rejection>;

impl RequestMemory {
    pub(crate) fn reserve_reply(&self, reply: Reply) -> Reserved<Reply> {
        self.reserve_bytes(MemoryClass::ReadResults, reply.estimate_read_bytes())
            .map(|reservation| (reply, reservation))
    }

    /// Returns a read job that answers `reply_id` with the result of `read_reply`.
    pub(crate) fn build_reply_job<F: FnMut(&dyn RowReader) -> StorageResult<Reply>>(
        &self,
        reply_id: ReplyId,
        mut read_reply: F,
    ) -> impl FnMut(&dyn RowReader) -> StorageResult<ReadResult> + use<F> {
        let memory = self.clone();
        move |reader| Ok(ReadResult::Reply(reply_id, memory.reserve_reply(read_reply(reader)?)))
    }
}

/// For a read that belongs to no request. If it meets a damaged block, the node replaces the machine.
pub(crate) fn start_read(
    context: &mut MachineContext<'_>,
    job: impl FnOnce(&dyn RowReader) -> StorageResult<ReadResult> + Send + 'static,
) {
    context.effects.reads.push(Box::new(|reader| Ok(Box::new(job(reader)?))));
}

fn build_request_read(
    reply_id: ReplyId,
    mut job: impl FnMut(&dyn RowReader) -> StorageResult<ReadResult> + Send + 'static,
) -> RequestRead {
    let function: RequestReadFunction = Box::new(move |reader| Ok(Box::new(job(reader)?)));
    RequestRead { reply_id, snapshot: None, blocked_key: None, block_reads: BlockReads::default(), function }
}

/// `job` may be called again after it has returned an error.
pub(crate) fn start_request_read(
    context: &mut MachineContext<'_>,
    reply_id: ReplyId,
    job: impl FnMut(&dyn RowReader) -> StorageResult<ReadResult> + Send + 'static,
) {
    context.effects.request_reads.push(build_request_read(reply_id, job));
}

/// Like [`start_request_read`], for a job that is short enough for the worker, where it has lacked `block_reads`.
pub(crate) fn start_resumable_read(
    context: &mut MachineContext<'_>,
    reply_id: ReplyId,
    block_reads: BlockReads,
    job: impl FnMut(&dyn RowReader) -> StorageResult<ReadResult> + Send + 'static,
) {
    context.effects.request_reads.push(RequestRead { block_reads, ..build_request_read(reply_id, job) });
}

/// Like [`start_request_read`], for a job that needs all its reads to be of one instant.
pub(crate) fn start_snapshot_read(
    context: &mut MachineContext<'_>,
    reply_id: ReplyId,
    job: impl FnMut(&dyn RowReader) -> StorageResult<ReadResult> + Send + 'static,
) {
    let snapshot = Some(Arc::clone(context.engine).create_snapshot());
    context.effects.request_reads.push(RequestRead { snapshot, ..build_request_read(reply_id, job) });
}

/// The progress of loading the bucket table, which every request needs.
enum LoadState {
    NotStarted,
    Loading(Vec<(ReplyId, ShardRequest)>),
    Loaded,
}

/// Serves one shard for one term. Its queues hold only unanswered requests, which the node's admission
/// control bounds.
pub struct ObjectMachine {
    pub(crate) shard_id: ShardId,
    pub(crate) range: PositionRange,
    /// As of the machine's creation. Its range and its era never change afterwards.
    pub(crate) descriptor: ShardDescriptor,
    load_state: LoadState,
    signing_key: SigningKey,
    pub(crate) buckets: BucketTable,
    /// For `buckets`, as of the latest tick.
    bucket_reservation: Reservation,
    /// One counter for all keys, so a key's version increases across deletion and recreation.
    pub(crate) version_counter: u64,
    /// See [`StateExtension::epoch`].
    pub(crate) epoch: Option<RecoveryEpoch>,
    /// See [`MachineState::legacy_version_counter`].
    pub(crate) legacy_version_counter: u64,
    /// See [`MachineState::tombstones_since_ms`].
    pub(crate) tombstones_since_ms: Option<u64>,
    /// See [`StateExtension::imported_at_ms`]. 0 for none.
    pub(crate) imported_at_ms: u64,
    /// See [`StateExtension::latest_request_ms`]. 0 for none.
    pub(crate) latest_request_ms: u64,
    pub(crate) clock: ShardClock,
    pub(crate) commit_clock: CommitClock,
    pub(crate) caller_lead: CallerLead,
    pub(crate) log_tail: LogTail,
    pub(crate) log_budget: ChangeLogBudget,
    pub(crate) garbage_grace_period_ms: u64,
    pub(crate) policy: Sequenced<StoredPolicy>,
    pub(crate) pipeline: Pipeline,
    /// `None` for a deleted record.
    pub(crate) in_flight_records: InFlightRows<Position, Option<Bytes>>,
    pub(crate) in_flight_outcomes: InFlightRows<(Position, Uuid), StoredOutcome>,
    /// The keys with a lookup on the read pool, and the requests that wait for it.
    pub(crate) blocked_keys: FxHashMap<Position, VecDeque<KeyRequest>>,
    pub(crate) outcome_filter: OutcomeFilter,
    pub(crate) sweep: Sweep,
    pub(crate) lifecycle: Lifecycle,
    pub(crate) garbage_ages: GarbageAges,
    pub(crate) directories: DirectoryCache,
    pub(crate) empty_ranges: EmptyRanges,
    pub(crate) history_free_ranges: HistoryFreeRanges,
    pub(crate) memory: RequestMemory,
}

impl ObjectMachine {
    /// `machine_state` is that of the shard's last applied proposal, which was sealed no later than `state_received_at`.
    pub fn new(
        descriptor: &ShardDescriptor,
        machine_state: &[u8],
        state_received_at: MonotonicTime,
        settings: ObjectSettings,
    ) -> StorageResult<ObjectMachine> {
        let state = MachineState::decode(machine_state)?;
        Ok(ObjectMachine {
            shard_id: descriptor.id,
            range: descriptor.range.clone(),
            descriptor: descriptor.clone(),
            load_state: LoadState::NotStarted,
            signing_key: settings.signing_key,
            bucket_reservation: settings.memory.0.get_account(MemoryClass::Catalog).reserve_bytes(0),
            memory: settings.memory,
            buckets: BucketTable::default(),
            version_counter: state.version_counter,
            epoch: state.extension.epoch,
            legacy_version_counter: state.legacy_version_counter,
            tombstones_since_ms: state.tombstones_since_ms,
            imported_at_ms: state.extension.imported_at_ms.unwrap_or(0),
            latest_request_ms: state.extension.latest_request_ms.unwrap_or(0),
            clock: ShardClock::new(state.time, settings.outcome_retention),
            garbage_grace_period_ms: settings.garbage_grace_period.as_millis() as u64,
            policy: Sequenced::default(),
            pipeline: Pipeline::new(state.time, state.extension.stamp),
            commit_clock: CommitClock::new(state.extension.stamp),
            caller_lead: CallerLead::default(),
            log_tail: LogTail::new(state.extension.log_end),
            log_budget: settings.log_budget,
            in_flight_records: InFlightRows::new(),
            in_flight_outcomes: InFlightRows::new(),
            empty_ranges: EmptyRanges::default(),
            history_free_ranges: HistoryFreeRanges::default(),
            directories: DirectoryCache::default(),
            garbage_ages: GarbageAges::default(),
            blocked_keys: FxHashMap::default(),
            outcome_filter: OutcomeFilter::new(state.newest_outcome_ms),
            lifecycle: Lifecycle::new(
                state.extension.lifecycle_clock,
                state_received_at,
                settings.lifecycle_pacer,
            ),
            sweep: Sweep::new(state.oldest_outcome_ms),
        })
    }

    pub(crate) fn seal_full_proposal(&mut self) {
        if self.pipeline.is_open_proposal_full() {
            self.seal_proposal();
        }
    }

    /// Stores `tombstones_since_ms` in a shard whose state is from cluster version 5.
    fn migrate_state(&mut self, context: &MachineContext<'_>) {
        if self.tombstones_since_ms.is_none() && context.median_clock.latest_ms < u64::MAX {
            self.tombstones_since_ms =
                Some(context.median_clock.latest_ms.saturating_add(MAX_REQUEST_ID_SKEW_MS));
            self.pipeline.open_proposal();
        }
    }

    pub(crate) fn advance_clock(&mut self, context: &MachineContext<'_>) {
        let unapplied_since_ms = self.pipeline.record_open_times(self.clock.time.now_ms);
        self.clock.advance_time(context.now.monotonic, context.median_clock, unapplied_since_ms);
        self.advance_commit_clock(context);
        self.advance_lifecycle_clock(context);
    }

    pub(crate) fn advance_commit_clock(&mut self, context: &MachineContext<'_>) {
        self.commit_clock.advance_time(
            context.now,
            self.compute_date_bounds(context),
            self.clock.time.now_ms,
        );
    }

    /// See [`zonemeta_protocol::BulkPage::latest_request_time`].
    pub(crate) fn get_latest_request_time(&self, context: &MachineContext<'_>) -> Timestamp {
        Timestamp(self.latest_request_ms.max(context.median_clock.earliest_ms))
    }

    fn seal_proposal(&mut self) {
        self.finish_log_row();
        self.write_counter_rows();
        self.pipeline.seal_proposal(&MachineState {
            version_counter: self.version_counter,
            extension: StateExtension {
                epoch: self.epoch,
                stamp: self.commit_clock.get_next_stamp(),
                log_end: self.log_tail.end,
                lifecycle_clock: self.lifecycle.get_clock_state(),
                imported_at_ms: Some(self.imported_at_ms)
                    .filter(|&time_ms| time_ms > self.clock.time.horizon_ms),
                latest_request_ms: Some(self.latest_request_ms)
                    .filter(|&time_ms| time_ms > self.commit_clock.get_reading().to_time().0),
            },
            legacy_version_counter: self.legacy_version_counter,
            tombstones_since_ms: self.tombstones_since_ms,
            time: self.clock.time,
            newest_outcome_ms: self.outcome_filter.get_newest_ms(),
            oldest_outcome_ms: self.sweep.oldest_ms,
        });
    }

    /// Returns whether the bucket table is loaded already.
    pub(crate) fn start_loading(&mut self, context: &mut MachineContext<'_>) -> bool {
        if matches!(self.load_state, LoadState::NotStarted) {
            self.load_state = LoadState::Loading(Vec::new());
            let (range, now_ms) = (self.range.clone(), self.get_feed_time_ms());
            start_read(context, move |reader| {
                let policy = StoredPolicy::load_row(reader, &range.start)?;
                Ok(ReadResult::Buckets(Box::new(BucketTable::load_rows(reader, &range, now_ms)?), policy))
            });
        }
        matches!(self.load_state, LoadState::Loaded)
    }

    fn handle_buckets(
        &mut self,
        context: &mut MachineContext<'_>,
        buckets: BucketTable,
    ) -> StorageResult<()> {
        self.buckets = buckets;
        self.schedule_all_buckets();
        self.complete_descriptor_rows();
        self.advance_count(context);
        self.request_quota_checks(context);
        if let LoadState::Loading(requests) = std::mem::replace(&mut self.load_state, LoadState::Loaded) {
            for (reply_id, request) in requests {
                self.dispatch_request(context, reply_id, request)?;
            }
        }
        Ok(())
    }

    fn dispatch_request(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        request: ShardRequest,
    ) -> StorageResult<()> {
        let has_epochs = Feature::RecoveryEpochs.is_enabled(context.cluster_version);
        match request {
            // The controller can know of the upgrade before this node, and repeats both requests.
            ShardRequest::EnterEpoch { .. } if !has_epochs => {
                context.effects.responses.push((reply_id, Ok(Reply::Done)))
            }
            ShardRequest::Reconcile(request) if request.epoch.is_some() && !has_epochs => {
                context.effects.responses.push((reply_id, Ok(Reply::Done)))
            }
            ShardRequest::EnterEpoch { epoch, .. } => self.commit_epoch(context, reply_id, epoch),
            ShardRequest::Reconcile(request) => self.reconcile_buckets(context, reply_id, *request),
            ShardRequest::SetRetention(request) => self.set_retention(context, reply_id, *request),
            ShardRequest::Scan(ScanRequest { kind: ScanKind::Garbage { .. }, .. })
                if self.needs_policy(context) =>
            {
                context.effects.responses.push((reply_id, Err(Rejection::RECONCILING)));
            }
            _ if self.needs_reconciliation(context) => {
                context.effects.responses.push((reply_id, Err(Rejection::RECONCILING)));
            }
            ShardRequest::Get { position }
            | ShardRequest::Query {
                position,
                query: KeyQuery::Version(_) | KeyQuery::RecordOrMarker(_) | KeyQuery::Parts { .. },
            }
            | ShardRequest::Scan(ScanRequest {
                range: PositionRange { start: position, .. },
                kind: ScanKind::Objects | ScanKind::Versions { .. } | ScanKind::Uploads,
                ..
            }) if let Some(rejection) = self.find_read_rejection(get_bucket_id(&position)) => {
                context.effects.responses.push((reply_id, Err(rejection)));
            }
            ShardRequest::Get { position } => serve_get(context, &self.memory, reply_id, &position)?,
            ShardRequest::Query { position, query } => self.start_query(context, reply_id, position, query),
            ShardRequest::Scan(scan) => self.start_scan(context, reply_id, scan),
            ShardRequest::ReadChangeLog(request) => self.start_log_read(context, reply_id, request),
            ShardRequest::BulkScan(scan) => self.start_bulk_scan(context, reply_id, *scan),
            ShardRequest::Write(WriteRequest {
                position,
                uuid,
                condition,
                mutation,
                version_base,
                is_versioned,
                signature,
                is_recreated,
                bucket_created_at_s,
            }) => {
                let bucket_id = get_bucket_id(&position);
                let expected =
                    self.signing_key.sign_bucket(bucket_id, signature.stripes, version_base, is_versioned);
                let is_initializing =
                    signature != expected && signature == self.signing_key.sign_initializing_bucket(expected);
                if is_initializing && self.lacks_initial_settings(bucket_id) {
                    context.effects.responses.push((reply_id, Err(INITIALIZATION_REJECTION)));
                    return Ok(());
                }
                let is_signed = signature == expected || is_initializing;
                if is_signed && is_versioned {
                    self.merge_signed_versioning(context.cluster_version, bucket_id, signature.stripes);
                }
                let (mutation, hold_id) = match mutation {
                    Mutation::Restore { hold_id, content } => (Mutation::Put(*content), Some(hold_id)),
                    mutation => (mutation, None),
                };
                let keeps_deletes = condition == Condition::IfNotDeleted;
                let action = KeyAction::Write(KeyWrite {
                    condition: if keeps_deletes { Condition::None } else { condition },
                    keeps_deletes,
                    mutation,
                    hold_id,
                    version_base,
                    is_versioned,
                    is_signed,
                    is_in_stripe: is_signed && signature.stripes.contains_position(&position),
                    is_recreated,
                    bucket_created_at_ms: u64::from(bucket_created_at_s) * 1000,
                });
                self.admit_write(context, KeyRequest { reply_id, position, uuid, action })?;
            }
            ShardRequest::GetOutcome { position, uuid } => {
                let action = KeyAction::GetOutcome;
                self.handle_key_request(context, KeyRequest { reply_id, position, uuid, action })?;
            }
            ShardRequest::AcknowledgeGarbage { position, uuid } => {
                let action = KeyAction::AcknowledgeGarbage;
                self.handle_key_request(context, KeyRequest { reply_id, position, uuid, action })?;
            }
            ShardRequest::Bucket(request) => {
                self.serve_bucket_command(context, reply_id, request.layout, request.command)
            }
            ShardRequest::SetBucketState { layout, attempt, state, .. } => self.serve_bucket_command(
                context,
                reply_id,
                layout,
                BucketCommand::from_state_change(attempt, state),
            ),
            ShardRequest::Control(_) | ShardRequest::StartVerification | ShardRequest::Reconfigure(_) => {
                unreachable!("validation rejects {request:?}")
            }
        }
        Ok(())
    }
}

/// Reads applied state only. An in-flight write is unacknowledged, so the get is ordered before it.
fn serve_get(
    context: &mut MachineContext<'_>,
    memory: &RequestMemory,
    reply_id: ReplyId,
    position: &Position,
) -> StorageResult<()> {
    let build_reply = |value: Option<Bytes>| value.map(slice_record).transpose().map(Reply::Record);
    let key = rows::encode_position_key(RECORD_FAMILY, position);
    let block_reads = BlockReads::default();
    match context.engine.get_cached(&key, &block_reads)? {
        CachedRead::Ready(value) => context.effects.responses.push((reply_id, Ok(build_reply(value)?))),
        CachedRead::WouldBlock => {
            start_resumable_read(
                context,
                reply_id,
                block_reads,
                memory.build_reply_job(reply_id, move |reader| build_reply(reader.get(&key)?)),
            );
        }
    }
    Ok(())
}

impl StateMachine for ObjectMachine {
    fn handle_request(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        request: ShardRequest,
    ) -> StorageResult<()> {
        self.migrate_state(context);
        if let Err(rejection) = validate_request(&request) {
            context.effects.responses.push((reply_id, Err(rejection)));
            return Ok(());
        }
        self.start_loading(context);
        match &mut self.load_state {
            LoadState::Loading(requests) => requests.push((reply_id, request)),
            _ => self.dispatch_request(context, reply_id, request)?,
        }
        Ok(())
    }

    fn handle_read_output(
        &mut self,
        context: &mut MachineContext<'_>,
        output: ReadOutput,
    ) -> StorageResult<()> {
        match *output.downcast().expect("every read job returns a ReadResult") {
            ReadResult::Buckets(buckets, policy) => {
                self.adopt_policy(context, Sequenced::from_applied(policy));
                self.handle_buckets(context, *buckets)?
            }
            ReadResult::Reply(reply_id, reply) => {
                context.effects.responses.push((reply_id, reply.map(|(reply, _)| reply)))
            }
            ReadResult::ObjectScan(reply_id, reply, watch_id, empty_end) => {
                self.empty_ranges.finish_watch(watch_id, empty_end);
                context.effects.responses.push((reply_id, reply.map(|(reply, _)| reply)));
            }
            ReadResult::HistoryScan(end) => self.history_free_ranges.finish_scan(end),
            ReadResult::Lookup(lookup) => self.handle_lookup(context, lookup)?,
            ReadResult::Emptiness(check) => self.handle_emptiness(context, check),
            ReadResult::Lifecycle(read) => self.handle_lifecycle_read(context, read)?,
            ReadResult::ArchivedRows(rows) => self.handle_archived_rows(context, *rows),
            ReadResult::Sweep(step) => self.handle_sweep_step(context, step),
            ReadResult::Garbage(scan) => self.handle_garbage_scan(context, scan),
            ReadResult::CountPermit => self.start_count_page(context),
            ReadResult::CountPage(sums) => self.handle_count_page(context, sums),
        }
        Ok(())
    }

    fn handle_failed_read(
        &mut self,
        context: &mut MachineContext<'_>,
        read: RequestRead,
        rejection: Rejection,
    ) -> StorageResult<()> {
        context.effects.responses.push((read.reply_id, Err(rejection)));
        read.blocked_key.map_or(Ok(()), |position| self.unblock_key(context, &position))
    }

    fn reject_expired_requests(
        &mut self,
        effects: &mut MachineEffects,
        is_expired: &dyn Fn(ReplyId) -> bool,
    ) {
        let mut keep_request = |reply_id| {
            let is_rejected = is_expired(reply_id);
            effects.responses.extend(is_rejected.then_some((reply_id, Err(QUEUE_REJECTION))));
            !is_rejected
        };
        for queue in self.blocked_keys.values_mut() {
            queue.retain(|request| keep_request(request.reply_id));
        }
        if let LoadState::Loading(requests) = &mut self.load_state {
            requests.retain(|&(reply_id, _)| keep_request(reply_id));
        }
    }

    fn has_delayed_requests(&self) -> bool {
        !self.caller_lead.delayed_writes.is_empty()
    }

    fn resume_requests(&mut self, context: &mut MachineContext<'_>) -> StorageResult<()> {
        self.resume_delayed_writes(context)
    }

    fn take_proposal(&mut self, context: &mut MachineContext<'_>) -> Option<Proposal> {
        self.migrate_state(context);
        self.send_urgent_quota_requests(context);
        if self.pipeline.has_open_proposal() {
            self.seal_proposal();
        }
        self.pipeline.take_sealed()
    }

    fn handle_applied(&mut self, context: &mut MachineContext<'_>) -> StorageResult<()> {
        self.advance_clock(context);
        for waiter in self.pipeline.advance_applied() {
            match waiter {
                Waiter::Response(reply_id, result) => context.effects.responses.push((reply_id, result)),
                Waiter::BucketReport(reply_id, layout) => self.report_bucket(context, reply_id, layout),
                Waiter::Lookup(lookup) => {
                    lookup.start_job(context, self.memory.clone(), BlockReads::default())
                }
                Waiter::Operation(operation) => context.effects.operations.push(*operation),
                Waiter::LogRead(reply_id, request) => self.serve_log_read(context, reply_id, request),
                Waiter::HistoryScan => self.start_history_scan(context),
                Waiter::KeyRescan(position) => self.start_rescan_read(context, position),
                Waiter::Memory(reservation) => drop(reservation),
            }
        }
        let applied = self.pipeline.get_applied_sequence();
        self.in_flight_records.remove_applied(applied);
        self.in_flight_outcomes.remove_applied(applied);
        self.advance_lifecycle(context);
        Ok(())
    }

    fn prepare_split(&mut self, context: &mut MachineContext<'_>, start: &Position) -> bool {
        let is_loaded = self.start_loading(context);
        if let Some((_, bucket_id, _)) = start.split()
            && self.buckets.archive.contains_id(bucket_id)
        {
            self.load_archived_buckets(context, [bucket_id.0].into(), None);
            return false;
        } else if is_loaded {
            self.copy_descriptor(start);
            self.write_reconciled_state(start);
            self.write_policy_row(start);
            self.link_child_log(start);
            self.copy_lifecycle_progress(start);
            self.write_retention_row(start);
            self.prepare_child_usage(start);
        }
        is_loaded
    }

    fn set_under_replicated(&mut self, is_under_replicated: bool) {
        self.lifecycle.is_under_replicated = is_under_replicated;
    }

    fn get_lifecycle_lag(&self) -> LifecycleLag {
        LifecycleLag { due_ms: self.lifecycle.lag_ms, clock_ms: self.lifecycle.get_clock_lag_ms() }
    }

    fn handle_tick(&mut self, context: &mut MachineContext<'_>) -> StorageResult<()> {
        self.advance_clock(context);
        let is_idle = self.pipeline.get_last_sequence() == self.pipeline.get_applied_sequence();
        let unreplicated_ms = self.clock.time.now_ms - self.pipeline.get_applied_time().now_ms;
        self.tick_policy(context);
        self.advance_sweep(context);
        self.trim_log(context);
        self.tick_lifecycle(context);
        self.buckets.archive_buckets(self.pipeline.get_applied_sequence(), self.get_feed_time_ms());
        self.bucket_reservation.set_size(self.buckets.estimate_size_bytes());
        self.directories.handle_tick();
        if Feature::Usage.is_enabled(context.cluster_version) && self.start_loading(context) {
            self.advance_count(context);
            self.tick_quotas(context);
        }
        if (self.needs_reconciliation(context) || self.buckets.may_differ_from_catalog)
            && self.start_loading(context)
        {
            self.report_reconciliation(context, None);
        }
        let interval_ms = self
            .lifecycle
            .get_clock_state()
            .map_or(IDLE_PROPOSAL_INTERVAL_MS, |_| LIFECYCLE_PROPOSAL_INTERVAL_MS);
        if is_idle && unreplicated_ms >= interval_ms {
            self.pipeline.open_proposal();
        }
        Ok(())
    }
}
