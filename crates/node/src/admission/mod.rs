//! Admission control. A request is rejected before it is evaluated, or not at all.
//!
//! A request passes the host's [`AdmissionFilter`], is scheduled by the [`RequestQueue`], and then holds a share of
//! the budgets in the [`EffectBuffer`] until it is answered. Each stage is fair among buckets and shards.

mod budget;
mod fair_queue;
mod filter;
mod read_batch;
mod read_progress;
mod request_queue;
mod window;

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::RangeInclusive;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashSet};
use zonemeta_memory::{ChunkedReservation, MemoryClass, MemoryPool, prefetch_range};
use zonemeta_protocol::{
    BucketId, ControlRequest, Flow, MonotonicTime, Rejection, Reply, Response, ShardRequest, Traffic,
};
use zonemeta_storage::PACING_PRESSURE;

use self::budget::{Budget, Charge};
pub use self::filter::AdmissionFilter;
use self::read_batch::ReadBatch;
use self::read_progress::ReadProgress;
pub(crate) use self::request_queue::{QueueDecision, RequestQueue, estimate_cost};
pub(crate) use self::window::Sample;
use self::window::Window;
use crate::bulk_reads::BulkReads;
use crate::diagnosis::{RequestKind, RequestSampler, RequestTimes, SlowRequestTracker};
use crate::{ConnectionId, Effect};

/// Mutations hold their budget until they commit. At 10,000 small writes per second this lasts about one
/// second, which covers a slow sync.
const MAX_MUTATION_BYTES: usize = 8 << 20;
const MIN_MUTATION_BYTES: usize = 256 << 10;
/// For the fastest commits. The slowest take up to three times as long, which must be below a usual timeout.
pub(crate) const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// The lower bound keeps every thread of the read pool busy.
const READ_JOB_COUNTS: RangeInclusive<usize> = 64..=8192;
const TARGET_READ_DELAY: Duration = Duration::from_millis(50);
/// Keeps the rounds short where the pool would allow more.
const MAX_READ_BYTES: usize = 16 << 20;
/// Copies of the map, the catalog and replica statuses per round. It also bounds the time spent on them.
const MAX_WORKER_REPLY_BYTES: usize = 2 << 20;
/// About 2,000 typical answers. Only the reads in progress can exceed it.
const MAX_HELD_ANSWER_BYTES: usize = 1 << 20;
const MAX_ORDINARY_REPLY_BYTES: usize = 4 << 10;
/// The memory of a request in progress beyond its encoded size.
const REQUEST_OVERHEAD_BYTES: usize = 512;
const MAX_PREFETCHED_BYTES: usize = 256;
const SCAN_ENTRY_BYTES: usize = 256;
/// How often the mutation budget halves between [`PACING_PRESSURE`] and 1.
const PACING_HALVING_COUNT: f64 = 9.0;
/// A paced mutation holds its budget this long, which turns the budget into a rate.
const PACING_HOLD_TIME: Duration = Duration::from_millis(100);
/// The hints are the times after which each cause of a rejection can have changed.
const QUEUE_REJECTION: Rejection = Rejection::Overloaded { retry_after_ms: 25 };
const BUDGET_REJECTION: Rejection = Rejection::Overloaded { retry_after_ms: 100 };

/// The limit at which a worker rejects a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdmissionLimit {
    Queue,
    ReadJobs,
    ReadBytes,
    WriteWindow,
    WritePressure,
    WriteBytes,
}

impl AdmissionLimit {
    /// The metric label of each variant, in the order of the discriminants.
    pub const LABELS: [&str; 6] =
        ["queue", "read_jobs", "read_bytes", "write_window", "write_pressure", "write_bytes"];
}

/// A request for a shard.
pub(crate) struct Arrival {
    pub connection: ConnectionId,
    pub request_id: u64,
    pub flow: Flow,
    pub request: ShardRequest,
    pub size_bytes: usize,
    pub received_at: MonotonicTime,
    pub timeout: Duration,
}

/// The sender of an admitted request, and its share of the budget.
pub(crate) struct Caller {
    connection: ConnectionId,
    request_id: u64,
    pub charge: Charge,
    pub is_mutation: bool,
    pub is_bulk_scan: bool,
    kind: Option<RequestKind>,
    pub times: RequestTimes,
    /// Whether the charge is in the mutation budget, and not in the read budget.
    is_new_mutation: bool,
    /// The caller's entry in [`EffectBuffer::write_hashes`].
    write_hash: Option<u64>,
}

/// Whether `request` directs repair, placement or a quota. It writes little, and may be all that can end a write backlog.
fn is_control_traffic(request: &ShardRequest) -> bool {
    matches!(request, ShardRequest::Reconfigure(_) | ShardRequest::Control(ControlRequest::Placement(_)))
        || request.is_quota_check()
}

/// One request's job in the read pool.
pub(crate) struct ReadPermit(Charge, Sample);

/// Collects a worker's effects, and returns a request's budget with its response.
pub(crate) struct EffectBuffer {
    pub effects: Vec<Effect>,
    pub bulk_reads: BulkReads,
    pub read_batch: ReadBatch,
    pub read_progress: ReadProgress,
    /// The time of the worker's current input.
    pub now: MonotonicTime,
    /// For [`Response::request_interval_ms`].
    pub request_interval_ms: u8,
    /// The latencies of the object requests served since the start.
    pub traffic: Traffic,
    /// Since the start, indexed by [`AdmissionLimit`].
    pub rejection_counts: [u64; AdmissionLimit::LABELS.len()],
    pub sampler: RequestSampler,
    pub slow_requests: SlowRequestTracker,
    read_jobs: Window,
    /// Its samples are proposals, because a retry can be answered without waiting for a commit.
    pub mutation_bytes: Window,
    /// Includes control traffic, and retries that join a write in progress: they need memory, but hardly any disk.
    read_bytes: Budget,
    /// The totals of `read_bytes` and `mutation_bytes` in the pool. Half of each limit remains for flows below their share.
    read_memory: ChunkedReservation,
    write_memory: ChunkedReservation,
    /// The request ID and position of each write in progress. A collision only charges the wrong budget.
    write_hashes: FxHashSet<u64>,
    /// The mutations that were admitted within [`PACING_HOLD_TIME`] under write pressure.
    paced_bytes: Budget,
    paced_charges: VecDeque<(MonotonicTime, Charge)>,
    /// Whether writes have reached half of the rate that their pressure allows. The I/O scheduler resets it.
    pub has_paced_writes: bool,
    /// The answers that wait for the confirmation of their leader.
    pub held_answer_bytes: usize,
    /// The replies in `effects`.
    response_bytes: usize,
    /// The large ones stay in `read_bytes` until the host takes them.
    response_charges: Vec<Charge>,
    /// Follows large records at once and decays with each small one. It prices a get before it is read.
    record_bytes: usize,
}

impl EffectBuffer {
    pub fn new(slow_request_threshold: Duration, memory: &MemoryPool) -> EffectBuffer {
        EffectBuffer {
            effects: Vec::new(),
            bulk_reads: BulkReads::default(),
            read_batch: ReadBatch::default(),
            read_progress: ReadProgress::default(),
            now: MonotonicTime::default(),
            request_interval_ms: 0,
            traffic: Traffic::default(),
            rejection_counts: Default::default(),
            sampler: RequestSampler::new(),
            slow_requests: SlowRequestTracker { threshold: slow_request_threshold, requests: None },
            read_jobs: Window::new(READ_JOB_COUNTS, TARGET_READ_DELAY),
            mutation_bytes: Window::new(MIN_MUTATION_BYTES..=MAX_MUTATION_BYTES, TARGET_QUEUE_DELAY),
            read_bytes: Budget::default(),
            read_memory: ChunkedReservation::new(memory.get_account(MemoryClass::ShardReads)),
            write_memory: ChunkedReservation::new(memory.get_account(MemoryClass::ShardWrites)),
            write_hashes: FxHashSet::default(),
            paced_bytes: Budget::default(),
            paced_charges: VecDeque::new(),
            has_paced_writes: false,
            held_answer_bytes: 0,
            response_bytes: 0,
            response_charges: Vec::new(),
            record_bytes: 0,
        }
    }

    pub fn adjust_limits(&mut self, now: MonotonicTime) {
        self.read_jobs.adjust_limit(now);
        self.mutation_bytes.adjust_limit(now);
        self.read_memory.refresh_limit();
        self.write_memory.refresh_limit();
    }

    fn compute_read_limit(&self) -> usize {
        MAX_READ_BYTES.min(self.read_memory.get_limit_bytes() / 2)
    }

    fn update_reservations(&mut self) {
        self.read_memory.set_usage(self.read_bytes.get_total());
        self.write_memory.set_usage(self.mutation_bytes.budget.get_total());
    }

    pub fn start_read_job(&mut self, now: MonotonicTime, flow: Flow) -> ReadPermit {
        let charge = Charge { flow, amount: 1 };
        self.read_jobs.budget.add_charge(charge);
        self.read_progress.start_job(now);
        ReadPermit(charge, self.read_jobs.start_sample(now))
    }

    pub fn finish_read_job(&mut self, now: MonotonicTime, ReadPermit(charge, sample): ReadPermit) {
        self.read_jobs.budget.release_charge(charge);
        self.read_progress.finish_job(now, now - sample.started_at);
        self.read_jobs.finish_sample(sample, now - sample.started_at);
    }

    /// Returns `None` after rejecting the request.
    pub fn admit_request(
        &mut self,
        now: MonotonicTime,
        get_write_pressure: impl FnOnce() -> f64,
        arrival: &Arrival,
    ) -> Option<Caller> {
        let &Arrival { connection, request_id, flow, .. } = arrival;
        let is_mutation = arrival.request.is_mutation();
        let response_bytes = match &arrival.request {
            ShardRequest::Scan(scan) => scan.max_entries.min(1000) as usize * SCAN_ENTRY_BYTES,
            ShardRequest::Get { .. } | ShardRequest::Query { .. } => self.record_bytes,
            _ => 0,
        };
        let charge = Charge { flow, amount: arrival.size_bytes + response_bytes + REQUEST_OVERHEAD_BYTES };
        let write_hash = match &arrival.request {
            ShardRequest::Write(write) => Some(FxBuildHasher.hash_one((write.uuid, &write.position))),
            _ => None,
        };
        let is_control = is_control_traffic(&arrival.request);
        let is_new_mutation =
            is_mutation && !is_control && write_hash.is_none_or(|hash| !self.write_hashes.contains(&hash));
        let exceeded_limit = if !self.read_jobs.has_capacity(flow)
            || self.bulk_reads.is_full() && matches!(arrival.request, ShardRequest::BulkScan(_))
        {
            Some(AdmissionLimit::ReadJobs)
        } else if !is_new_mutation {
            let limit_bytes = if is_control { MAX_READ_BYTES } else { self.compute_read_limit() };
            (!self.read_bytes.has_capacity(flow, limit_bytes)).then_some(AdmissionLimit::ReadBytes)
        } else if !self.mutation_bytes.has_capacity(flow) {
            Some(AdmissionLimit::WriteWindow)
        } else if !self.mutation_bytes.budget.has_capacity(flow, self.write_memory.get_limit_bytes() / 2) {
            Some(AdmissionLimit::WriteBytes)
        } else {
            (!self.pace_mutation(now, get_write_pressure(), charge)).then_some(AdmissionLimit::WritePressure)
        };
        if let Some(limit) = exceeded_limit {
            self.reject_request(arrival, limit);
            return None;
        }
        self.get_budget(is_new_mutation).add_charge(charge);
        self.update_reservations();
        let write_hash = write_hash.filter(|&hash| self.write_hashes.insert(hash));
        Some(Caller {
            connection,
            request_id,
            kind: RequestKind::from_request(flow, &arrival.request),
            times: RequestTimes::new(arrival.received_at, now),
            charge,
            is_mutation,
            is_bulk_scan: matches!(arrival.request, ShardRequest::BulkScan(_)),
            is_new_mutation,
            write_hash,
        })
    }

    pub fn reject_request(&mut self, arrival: &Arrival, limit: AdmissionLimit) {
        self.rejection_counts[limit as usize] += 1;
        self.sampler.record_rejections(self.now, arrival.flow.bucket_id, 1);
        let rejection = if limit == AdmissionLimit::Queue { QUEUE_REJECTION } else { BUDGET_REJECTION };
        self.send_timed_response(arrival.connection, arrival.request_id, arrival.received_at, Err(rejection));
    }

    /// Returns whether the compaction backlog allows the mutation. The allowed rate falls geometrically as the
    /// pressure rises, so the pressure settles where writes match compaction, whatever the disk's speed.
    fn pace_mutation(&mut self, now: MonotonicTime, write_pressure: f64, charge: Charge) -> bool {
        while let Some((_, expired)) = self.paced_charges.pop_front_if(|(release_at, _)| *release_at <= now) {
            self.paced_bytes.release_charge(expired);
        }
        let excess = (write_pressure - PACING_PRESSURE) / (1.0 - PACING_PRESSURE);
        if excess <= 0.0 {
            return true;
        }
        // Linear between two halvings, because the last bit of `powf` depends on the platform.
        let halving_count = excess.min(1.0) * PACING_HALVING_COUNT;
        let upper_bytes = MAX_MUTATION_BYTES >> halving_count as u32;
        let max_bytes = (upper_bytes as f64 * (1.0 - halving_count.fract() / 2.0)) as usize;
        let is_allowed = excess < 1.0 && self.paced_bytes.has_capacity(charge.flow, max_bytes);
        if is_allowed {
            self.paced_bytes.add_charge(charge);
            self.paced_charges.push_back((now + PACING_HOLD_TIME, charge));
        }
        self.has_paced_writes |= 2 * self.paced_bytes.get_total() >= max_bytes || !is_allowed;
        is_allowed
    }

    fn get_budget(&mut self, is_new_mutation: bool) -> &mut Budget {
        if is_new_mutation { &mut self.mutation_bytes.budget } else { &mut self.read_bytes }
    }

    pub fn answer_caller(&mut self, caller: Caller, mut result: Result<Reply, Rejection>) {
        self.get_budget(caller.is_new_mutation).release_charge(caller.charge);
        if result.is_ok() && caller.charge.flow.bucket_id != BucketId(0) {
            let histogram =
                if caller.is_mutation { &mut self.traffic.writes } else { &mut self.traffic.reads };
            histogram.record_latency(self.now - caller.times.received_at);
        }
        if let Some(hash) = caller.write_hash {
            self.write_hashes.remove(&hash);
        }
        if let Ok(Reply::Record(Some(record))) = &result {
            // The host encodes the response at the end of this round, and the record was read a round trip ago.
            prefetch_range(record.as_ptr().addr(), record.len().min(MAX_PREFETCHED_BYTES));
            self.record_bytes = record.len().max(self.record_bytes / 2);
        }
        let charge =
            Charge { amount: result.as_ref().map_or(0, Reply::estimate_read_bytes), ..caller.charge };
        if charge.amount > REQUEST_OVERHEAD_BYTES {
            // Reads that were admitted together can all turn out to be large.
            if charge.amount > MAX_ORDINARY_REPLY_BYTES && self.response_bytes >= self.compute_read_limit() {
                self.rejection_counts[AdmissionLimit::ReadBytes as usize] += 1;
                result = Err(BUDGET_REJECTION);
            } else {
                self.response_bytes += charge.amount;
                self.read_bytes.add_charge(charge);
                self.response_charges.push(charge);
            }
        }
        let Caller { connection, request_id, charge: Charge { flow, .. }, kind, times, .. } = caller;
        if self.now >= times.received_at + self.slow_requests.threshold
            && let Some(kind) = kind
        {
            self.slow_requests.record_request(self.now, (connection, flow, kind), times, &result);
        }
        self.send_timed_response(connection, request_id, times.received_at, result);
    }

    pub fn take_effects(&mut self, effects: &mut Vec<Effect>) {
        match effects.is_empty() {
            true => std::mem::swap(effects, &mut self.effects),
            false => effects.append(&mut self.effects),
        }
        self.read_batch.take_due_jobs(self.now, self.request_interval_ms, effects);
        self.response_bytes = 0;
        self.response_charges.drain(..).for_each(|charge| self.read_bytes.release_charge(charge));
        self.update_reservations();
    }

    /// Whether a get may be evaluated before its confirmation.
    pub fn may_hold_answer(&self) -> bool {
        self.held_answer_bytes < MAX_HELD_ANSWER_BYTES
    }

    pub fn has_worker_reply_capacity(&self) -> bool {
        self.response_bytes < MAX_WORKER_REPLY_BYTES
    }

    /// Admits a read of the worker's own state, which belongs to no flow and is answered at once.
    pub fn admit_worker_read(&mut self) -> Result<(), Rejection> {
        if self.has_worker_reply_capacity() {
            return Ok(());
        }
        self.rejection_counts[AdmissionLimit::ReadBytes as usize] += 1;
        Err(BUDGET_REJECTION)
    }

    pub fn send_response(&mut self, connection: ConnectionId, id: u64, result: Result<Reply, Rejection>) {
        let size_bytes = result.as_ref().map_or(0, Reply::estimate_read_bytes);
        self.send_held_response(connection, id, self.now, size_bytes, result);
    }

    /// Answers a request that has waited without a share of any budget. `size_bytes` is that of `result`.
    pub fn send_held_response(
        &mut self,
        connection: ConnectionId,
        id: u64,
        received_at: MonotonicTime,
        size_bytes: usize,
        result: Result<Reply, Rejection>,
    ) {
        self.response_bytes += size_bytes;
        self.send_timed_response(connection, id, received_at, result);
    }

    fn send_timed_response(
        &mut self,
        connection: ConnectionId,
        id: u64,
        received_at: MonotonicTime,
        result: Result<Reply, Rejection>,
    ) {
        if connection != ConnectionId::LOCAL {
            let service_time_ms = u16::try_from((self.now - received_at).as_millis()).unwrap_or(u16::MAX);
            let response = Response {
                service_time_ms,
                request_interval_ms: self.request_interval_ms,
                ..Response::new(id, result)
            };
            self.effects.push(Effect::Respond { connection, response });
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use zonemeta_protocol::{BucketId, Condition, Mutation, Position, ShardId, Uuid, WriteRequest};

    use super::*;

    pub fn build_flow(bucket_id: u32, shard_id: u64) -> Flow {
        Flow { shard_id: ShardId(shard_id), bucket_id: BucketId(bucket_id) }
    }

    pub fn convert_ms(time_ms: u64) -> MonotonicTime {
        MonotonicTime(time_ms * 1_000_000)
    }

    pub fn build_get(flow: Flow, received_at: MonotonicTime) -> Arrival {
        Arrival {
            connection: ConnectionId(1),
            request_id: 1,
            flow,
            request: ShardRequest::Get { position: Position::default() },
            size_bytes: 512,
            received_at,
            timeout: Duration::from_secs(1),
        }
    }

    /// Offers mutations that commit at once for one second, and returns how many are admitted from a bucket
    /// that sends 100 per millisecond and from one that sends 0.1.
    fn count_admitted_mutations(write_pressure: f64) -> [usize; 2] {
        let (mut effect_buffer, mut counts) =
            (EffectBuffer::new(Duration::MAX, &MemoryPool::default()), [0; 2]);
        for index in 0..100_000 {
            let (now, bucket_index) = (convert_ms(index / 100), usize::from(index % 1000 == 999));
            let request = ShardRequest::GetOutcome { position: Position::default(), uuid: Uuid::nil() };
            let arrival = Arrival { request, ..build_get(build_flow(bucket_index as u32, 1), now) };
            if let Some(caller) = effect_buffer.admit_request(now, || write_pressure, &arrival) {
                counts[bucket_index] += 1;
                effect_buffer.answer_caller(caller, Ok(Reply::Pong));
            }
        }
        assert!(
            effect_buffer
                .admit_request(convert_ms(1000), || 2.0, &build_get(build_flow(0, 1), convert_ms(0)))
                .is_some()
        );
        counts
    }

    #[test]
    fn admit_a_retry_only_while_its_write_is_in_progress_when_writes_are_stopped() {
        let (mut effect_buffer, now) =
            (EffectBuffer::new(Duration::MAX, &MemoryPool::default()), convert_ms(0));
        let build_write = |key: &[u8]| {
            let position = Position::new(0, BucketId(1), key);
            let write = WriteRequest {
                position,
                uuid: Uuid::nil(),
                condition: Condition::None,
                version_base: 0,
                signature: Default::default(),
                is_recreated: false,
                bucket_created_at_s: 0,
                mutation: Mutation::Delete,
                is_versioned: false,
            };
            Arrival { request: ShardRequest::Write(write), ..build_get(build_flow(1, 1), now) }
        };
        let original = effect_buffer.admit_request(now, || 0.0, &build_write(b"a")).unwrap();
        let retry = effect_buffer.admit_request(now, || 1.0, &build_write(b"a")).unwrap();
        assert!(retry.is_mutation && effect_buffer.admit_request(now, || 1.0, &build_write(b"b")).is_none());
        [original, retry].into_iter().for_each(|caller| effect_buffer.answer_caller(caller, Ok(Reply::Pong)));
        assert!(effect_buffer.admit_request(now, || 1.0, &build_write(b"a")).is_none());
        assert_eq!(
            (effect_buffer.mutation_bytes.budget.get_total(), effect_buffer.read_bytes.get_total()),
            (0, 0)
        );
    }

    #[test]
    fn slow_the_busiest_bucket_gradually_as_write_pressure_rises() {
        assert_eq!(count_admitted_mutations(0.5), [99_900, 100]);
        let counts = [0.6, 0.75, 0.9].map(count_admitted_mutations);
        assert!(counts.is_sorted_by(|earlier, later| earlier[0] > 4 * later[0]), "{counts:?}");
        assert!(counts.iter().all(|&[flooded, other]| flooded > other && other == 100), "{counts:?}");
        assert_eq!(count_admitted_mutations(1.0), [0, 0]);
    }
}
