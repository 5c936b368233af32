//! Shares a disk among the log, the engine and repair. It reads no clock and does no I/O.
//!
//! The log never waits. Everything else draws on one budget, which keeps the log's syncs fast: flushes first, then
//! repair with up to half of it, then merges. Work that is not behind takes only what the rate of the log requires.
//! Reads of snapshots and of cache warming have a budget of their own, because a disk may limit them separately.

mod budget;
mod estimator;
mod flush_backlog;
mod flush_ramp;
mod processor;
mod read_pool;

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

pub use self::budget::Urgency;
use self::budget::{Budget, Demand, INITIAL_BYTES_PER_SECOND};
pub use self::estimator::DiskEstimator;
use self::flush_backlog::FlushBacklog;
use self::flush_ramp::FlushRamp;
pub use self::processor::{ProcessorScheduler, SnapshotPriority, WorkClass};
pub use self::read_pool::ReadPoolPacer;

/// Admission control paces mutations beyond this write pressure. Repair has slowed to its minimum below it.
pub const PACING_PRESSURE: f64 = 0.5;
/// Long enough for several syncs and chunks. It need not match the period of a disk's throttle.
const CONTROL_INTERVAL: Duration = Duration::from_millis(100);
/// A smaller write costs as much as this, so the budget limits operations as well as bytes.
const MIN_WRITE_COST_BYTES: u64 = 64 << 10;
/// Budget that was unused for up to this long is still available, so late wakeups do not lower the rate.
const MAX_CREDIT: Duration = Duration::from_millis(10);
/// While nothing is behind, a flush writes at most this multiple of the log's rate, and the whole engine the second,
/// which is above its write amplification. Faster work would only take the disk and the core from requests in bursts.
const FLUSH_RATE_FACTOR: f64 = 1.25;
const ENGINE_RATE_FACTOR: f64 = 3.0;
/// A flush writes about 0.75 times the log, and the first merge of its rows as much again. With a budget below this
/// multiple of the log's rate, merges that wait therefore never catch up.
const MIN_ENGINE_RATE_FACTOR: f64 = 1.75;
/// A worker keeps its share of the repair budget for this long after it has used it.
const REPAIR_SHARE_RETENTION: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteClass {
    Flush,
    Compaction,
    /// Is paced like a merge, but pauses while the node receives repair.
    Scrub,
}

/// The traffic of one worker's repair since its previous report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RepairUsage {
    /// The size of the entries and snapshot chunks received.
    pub size_bytes: u64,
    /// Whether entries or snapshots arrived.
    pub is_receiving: bool,
    /// Whether the worker leads a shard, whose requests a stall would delay.
    pub is_leading: bool,
    /// Whether repair waited for its share of the budget.
    pub is_limited: bool,
    /// Whether repair drew on the budget, also by reading snapshots.
    pub uses_budget: bool,
    /// The size of the entries and snapshot chunks sent.
    pub read_bytes: u64,
    /// Whether a chunk waited for its share of the read budget.
    pub is_read_limited: bool,
    pub snapshot_priority: SnapshotPriority,
}

/// The disk traffic that one worker's repair may cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RepairShare {
    pub write_bytes_per_second: u64,
    pub read_bytes_per_second: u64,
}

/// The time at which the I/O granted so far is paid for.
#[derive(Clone, Copy, Default)]
struct RateLimiter(MonotonicTime);

impl RateLimiter {
    fn charge_bytes(&mut self, now: MonotonicTime, size_bytes: u64, bytes_per_second: f64) {
        let earliest = MonotonicTime(now.0.saturating_sub(MAX_CREDIT.as_nanos() as u64));
        // Flushes and repair have minimum rates, whose excess over the budget must not accumulate.
        self.0 = self.0.clamp(earliest, now + CONTROL_INTERVAL)
            + Duration::from_secs_f64(size_bytes as f64 / bytes_per_second);
    }

    fn check_delay(self, now: MonotonicTime) -> Result<(), Duration> {
        if self.0 > now { Err(self.0 - now) } else { Ok(()) }
    }
}

/// `now` must not decrease between calls.
#[derive(Default)]
pub struct IoScheduler {
    pub processor: ProcessorScheduler,
    pub read_pool: ReadPoolPacer,
    estimator: DiskEstimator,
    budget: Budget,
    demand: Demand,
    read_budget: Budget,
    read_demand: Demand,
    interval_started_at: MonotonicTime,
    /// That of the previous interval.
    urgency: Urgency,
    flush_backlog: FlushBacklog,
    flush_ramp: FlushRamp,
    /// The start and the size of the latest log sync.
    log_sync: (MonotonicTime, u64),
    /// A flush may write at this rate even if the budget is lower.
    log_bytes_per_second: f64,
    interval_log_bytes: u64,
    read_limiter: RateLimiter,
    flush_limiter: RateLimiter,
    /// Is charged for all background I/O. Merges and the scrubber wait for it.
    shared_limiter: RateLimiter,
    /// A flush needs all of the engine's rate until then.
    flush_exclusive_until: MonotonicTime,
    merge_active_until: MonotonicTime,
    has_merge_backlog: bool,
    /// The latest request of a flush or a merge, granted or not.
    engine_active_at: MonotonicTime,
    receive_active_until: MonotonicTime,
    /// By worker index.
    repair_active_until: Vec<MonotonicTime>,
}

impl IoScheduler {
    pub fn get_estimator(&self) -> &DiskEstimator {
        &self.estimator
    }

    /// Returns the budget of all background I/O.
    pub fn get_bytes_per_second(&self) -> u64 {
        self.budget.get_bytes_per_second() as u64
    }

    /// Returns the rate at which all workers together may repair.
    pub fn get_repair_bytes_per_second(&self, now: MonotonicTime) -> u64 {
        let budget = self.budget.get_bytes_per_second();
        let flush_rate =
            if self.flush_backlog.is_flush_unfinished(now) { self.compute_flush_rate(now) } else { 0.0 };
        let engine_rate = flush_rate.max(if now < self.merge_active_until { budget / 2.0 } else { 0.0 });
        (budget - engine_rate).max(budget / 4.0) as u64
    }

    /// Returns the rate at which one worker may repair. Idle workers get no share, because a shard's snapshot is
    /// sent by one worker, and would take `worker_count` times as long.
    pub fn assign_repair_share(
        &mut self,
        now: MonotonicTime,
        worker_index: usize,
        usage: RepairUsage,
    ) -> RepairShare {
        let active_until = &mut self.repair_active_until;
        active_until.resize(active_until.len().max(worker_index + 1), MonotonicTime::default());
        if usage.uses_budget {
            active_until[worker_index] = now + REPAIR_SHARE_RETENTION;
        }
        let sharers =
            active_until.iter().enumerate().filter(|&(index, &until)| index == worker_index || now < until);
        let sharer_count = sharers.count() as u64;
        RepairShare {
            write_bytes_per_second: self.get_repair_bytes_per_second(now) / sharer_count,
            read_bytes_per_second: self.read_budget.get_bytes_per_second() as u64 / sharer_count,
        }
    }

    /// Returns the write pressure of a flush that is slower than the log.
    pub fn get_flush_pressure(&self) -> f64 {
        self.flush_backlog.compute_pressure(self.log_bytes_per_second)
    }

    /// Returns the time since a flush or a merge last asked to write.
    pub fn get_engine_idle_time(&self, now: MonotonicTime) -> Duration {
        now - self.engine_active_at
    }

    /// Call before each write of a merge, with whether a partition has more runs than the engine's policy allows.
    pub fn record_merge_backlog(&mut self, has_backlog: bool) {
        self.has_merge_backlog = has_backlog;
    }

    pub fn finish_flush(&mut self) {
        self.flush_backlog.finish_flush();
    }

    /// Call before the log writes a batch of `size_bytes`, on a node of `worker_count` workers.
    pub fn start_log_sync(&mut self, now: MonotonicTime, size_bytes: u64, worker_count: usize) {
        self.log_sync = (now, size_bytes);
        self.estimator.start_sync(now, size_bytes / worker_count as u64);
    }

    /// Returns the time since [`IoScheduler::start_log_sync`].
    pub fn finish_log_sync(&mut self, now: MonotonicTime) -> Duration {
        let (started_at, size_bytes) = self.log_sync;
        self.estimator.finish_sync(now, now - started_at, self.get_engine_idle_time(now));
        self.flush_backlog.record_log_write(now, size_bytes);
        self.interval_log_bytes += size_bytes;
        self.advance_interval(now);
        now - started_at
    }

    /// Records a read that a request waited for and that reached the disk.
    pub fn record_read(&mut self, now: MonotonicTime, latency: Duration) {
        self.estimator.record_read(now, latency);
        self.advance_interval(now);
    }

    /// Call at least once per 100 ms.
    pub fn record_demand(&mut self, now: MonotonicTime, usage: RepairUsage, urgency: Urgency) {
        self.demand.urgency = self.demand.urgency.max(urgency);
        self.processor.record_snapshot_priority(now, usage.snapshot_priority);
        if usage.is_receiving {
            if !usage.is_leading {
                self.demand.urgency = self.demand.urgency.max(Urgency::Repairing);
            }
            self.receive_active_until = now + CONTROL_INTERVAL;
        }
        self.demand.is_limited |= usage.is_limited;
        self.read_demand.is_limited |= usage.is_read_limited;
        self.read_demand.size_bytes += usage.read_bytes;
        if usage.size_bytes > 0 {
            self.charge_budget(now, usage.size_bytes, self.budget.get_bytes_per_second());
        }
        self.advance_interval(now);
    }

    /// Grants a write of the engine, or returns the delay after which to request it again.
    pub fn request_write(
        &mut self,
        now: MonotonicTime,
        class: WriteClass,
        size_bytes: u64,
    ) -> Result<(), Duration> {
        self.advance_interval(now);
        if class != WriteClass::Scrub {
            self.engine_active_at = now;
        }
        let cost_bytes = size_bytes.max(MIN_WRITE_COST_BYTES);
        let engine_rate = self.compute_engine_rate();
        let (result, rate) = match class {
            WriteClass::Flush => (self.flush_limiter.check_delay(now), self.compute_flush_rate(now)),
            WriteClass::Scrub if now < self.receive_active_until => return Err(CONTROL_INTERVAL),
            _ if now < self.flush_exclusive_until => (Err(self.flush_exclusive_until - now), engine_rate),
            WriteClass::Compaction | WriteClass::Scrub => (self.shared_limiter.check_delay(now), engine_rate),
        };
        if result.is_ok() {
            self.charge_budget(now, cost_bytes, engine_rate.max(rate));
        }
        match class {
            WriteClass::Flush if result.is_ok() => {
                self.flush_backlog.record_request(now, cost_bytes);
                self.flush_limiter.charge_bytes(now, cost_bytes, rate);
                if rate >= engine_rate {
                    self.flush_exclusive_until = self.flush_limiter.0 + CONTROL_INTERVAL;
                }
            }
            WriteClass::Flush => self.flush_backlog.record_request(now, 0),
            WriteClass::Compaction => self.merge_active_until = self.shared_limiter.0 + CONTROL_INTERVAL,
            WriteClass::Scrub => {}
        }
        self.demand.is_limited |= result.is_err() && self.is_engine_limited(now);
        result
    }

    /// Like [`IoScheduler::request_write`], for a read that warms the page cache. None is granted before the first log
    /// sync, because a start reads the log first.
    pub fn request_read(&mut self, now: MonotonicTime, size_bytes: u64) -> Result<(), Duration> {
        if self.log_sync == Default::default() {
            return Err(CONTROL_INTERVAL);
        }
        self.read_limiter.check_delay(now).inspect_err(|_| self.read_demand.is_limited = true)?;
        self.read_demand.size_bytes += size_bytes;
        self.read_limiter.charge_bytes(now, size_bytes, self.read_budget.get_bytes_per_second());
        Ok(())
    }

    /// Returns the budget, or less if nothing is behind and `log_rate_factor` times the log's rate is less.
    fn limit_rate(&self, log_rate_factor: f64) -> f64 {
        let required_rate = match self.urgency {
            Urgency::None => INITIAL_BYTES_PER_SECOND.max(log_rate_factor * self.log_bytes_per_second),
            _ => f64::INFINITY,
        };
        self.budget.get_bytes_per_second().min(required_rate)
    }

    /// The write amplification grows with the engine, so merges with a backlog may take the whole budget.
    fn compute_engine_rate(&self) -> f64 {
        match self.has_merge_backlog {
            true => self.budget.get_bytes_per_second(),
            false => self.limit_rate(ENGINE_RATE_FACTOR),
        }
    }

    fn compute_flush_rate(&self, now: MonotonicTime) -> f64 {
        let share = if now < self.receive_active_until { 0.5 } else { 1.0 };
        // A table is smaller than the log of its rows. At the log's full rate, a queue might never drain.
        let min_rate = self.log_bytes_per_second * 31.0 / 32.0;
        self.flush_ramp.scale_rate(
            (share * self.budget.get_bytes_per_second())
                .min(self.limit_rate(FLUSH_RATE_FACTOR))
                .max(min_rate),
        )
    }

    /// Returns whether the engine has to wait, and a larger budget would shorten that.
    fn is_engine_limited(&self, now: MonotonicTime) -> bool {
        let is_limited =
            |limiter: RateLimiter, rate| now < limiter.0 && rate == self.budget.get_bytes_per_second();
        is_limited(self.flush_limiter, self.limit_rate(FLUSH_RATE_FACTOR))
            || (now < self.merge_active_until && is_limited(self.shared_limiter, self.compute_engine_rate()))
    }

    fn charge_budget(&mut self, now: MonotonicTime, size_bytes: u64, bytes_per_second: f64) {
        self.demand.size_bytes += size_bytes;
        self.shared_limiter.charge_bytes(now, size_bytes, bytes_per_second);
    }

    /// The average follows the end of a burst at once. A flush at the burst's rate would only delay the next writes.
    fn update_log_rate(&mut self, duration_s: f64) {
        let log_rate = std::mem::take(&mut self.interval_log_bytes) as f64 / duration_s;
        self.log_bytes_per_second = (self.log_bytes_per_second * 7.0 + log_rate) / 8.0;
        if self.urgency != Urgency::RejectingWrites && self.estimator.is_log_delayed() == Some(false) {
            self.log_bytes_per_second = self.log_bytes_per_second.min(FLUSH_RATE_FACTOR * log_rate);
        }
    }

    fn advance_interval(&mut self, now: MonotonicTime) {
        if now < self.interval_started_at + CONTROL_INTERVAL {
            return;
        }
        let duration_s = (now - std::mem::replace(&mut self.interval_started_at, now)).as_secs_f64();
        let demand = std::mem::take(&mut self.demand);
        // A snapshot that waits is a backlog, so its budget does not rest below the latest stall. A stall lowers
        // both budgets, so the one that grew more slowly would only fall.
        let urgency = demand.urgency.clamp(Urgency::Behind, Urgency::Repairing);
        let read_demand = Demand { urgency, ..std::mem::take(&mut self.read_demand) };
        self.urgency = demand.urgency;
        self.update_log_rate(duration_s);
        self.flush_ramp.record_interval(self.estimator.is_log_delayed(), self.flush_backlog.is_flushing(now));
        let throughput = (demand.size_bytes + read_demand.size_bytes) as f64 / duration_s;
        let state = self.estimator.finish_interval(throughput, self.urgency == Urgency::RejectingWrites);
        // Repair that a leader receives is a backlog too, but no reason for the engine to write faster.
        // Likewise for starved merges. The latest stall may date from a time at which the log took more of the disk.
        let are_merges_starved = now < self.merge_active_until
            && self.budget.get_bytes_per_second() < MIN_ENGINE_RATE_FACTOR * self.log_bytes_per_second;
        let urgency = if now < self.receive_active_until || are_merges_starved {
            demand.urgency.max(Urgency::Behind)
        } else {
            demand.urgency
        };
        self.budget.record_interval(duration_s, Demand { urgency, ..demand }, state);
        self.read_budget.record_interval(duration_s, read_demand, state);
        // A writer that is still waiting may not ask again within the new interval.
        self.demand.is_limited = self.is_engine_limited(now);
    }
}
