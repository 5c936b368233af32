//! Shares a disk among the log, the engine and repair. It reads no clock and does no I/O.
//!
//! The log never waits. Everything else draws on one budget, which keeps the log's syncs fast: flushes before
//! compactions, and repair with half of it while the engine writes and all of it otherwise. Reads of
//! snapshots have a budget of their own, because a disk that allows them may not allow as many writes.

mod budget;
mod flush_backlog;
mod flush_ramp;

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

pub use self::budget::Urgency;
use self::budget::{BudgetController, Interval};
use self::flush_backlog::FlushBacklog;
use self::flush_ramp::FlushRamp;

/// Admission control paces mutations beyond this write pressure. Repair has slowed to its minimum below it.
pub const PACING_PRESSURE: f64 = 0.5;
/// Long enough for several syncs and chunks. It need not match the period of a disk's throttle.
const CONTROL_INTERVAL: Duration = Duration::from_millis(100);
/// A smaller write costs as much as this, so the budget limits operations as well as bytes.
const MIN_WRITE_COST_BYTES: u64 = 64 << 10;
/// Budget that was unused for up to this long is still available, so late wakeups do not lower the rate.
const MAX_CREDIT: Duration = Duration::from_millis(10);
/// With faster syncs, the rate of the log is what its writers ask for, and not what the disk allows.
const MAX_UNCONGESTED_LATENCY: Duration = Duration::from_millis(20);
/// The time that a flush has to produce its next chunk before a compaction may write.
const FLUSH_RESERVATION: Duration = Duration::from_millis(20);
/// A worker keeps its share of the repair budget for this long after it has used it.
const REPAIR_SHARE_RETENTION: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteClass {
    Flush,
    Compaction,
}

/// The traffic of one worker's repair since its previous report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RepairUsage {
    /// The size of the entries and snapshot chunks received.
    pub size_bytes: u64,
    /// Whether entries or snapshots arrived.
    pub is_receiving: bool,
    /// Whether repair waited for its share of the budget.
    pub is_limited: bool,
    /// Whether repair drew on the budget, also by reading snapshots.
    pub uses_budget: bool,
    /// The size of the entries and snapshot chunks sent.
    pub read_bytes: u64,
    /// Whether a chunk waited for its share of the read budget.
    pub is_read_limited: bool,
    /// Whether the worker has no processor time to spare for reading snapshots.
    pub is_processor_busy: bool,
}

/// The disk traffic that one worker's repair may cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RepairShare {
    pub write_bytes_per_second: u64,
    pub read_bytes_per_second: u64,
}

/// `now` must not decrease between calls.
#[derive(Default)]
pub struct IoScheduler {
    budget: BudgetController,
    read_budget: BudgetController,
    /// Its latencies are taken from `interval`.
    read_interval: Interval,
    flush_backlog: FlushBacklog,
    flush_ramp: FlushRamp,
    /// A flush may write at this rate even if the budget is lower.
    log_bytes_per_second: u64,
    interval_log_bytes: u64,
    interval: Interval,
    interval_started_at: MonotonicTime,
    /// When the I/O granted so far is paid for.
    available_at: MonotonicTime,
    flush_reserved_until: MonotonicTime,
    engine_active_until: MonotonicTime,
    /// By worker index.
    repair_active_until: Vec<MonotonicTime>,
}

impl IoScheduler {
    /// Returns the budget of all background I/O.
    pub fn get_bytes_per_second(&self) -> u64 {
        self.budget.get_bytes_per_second()
    }

    /// Returns the rate at which all workers together may repair.
    pub fn get_repair_bytes_per_second(&self, now: MonotonicTime) -> u64 {
        self.get_bytes_per_second() / if now < self.engine_active_until { 2 } else { 1 }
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
            read_bytes_per_second: self.read_budget.get_bytes_per_second() / sharer_count,
        }
    }

    /// Returns the write pressure of a flush that is slower than the log.
    pub fn get_flush_pressure(&self) -> f64 {
        self.flush_backlog.compute_pressure(self.log_bytes_per_second)
    }

    pub fn finish_flush(&mut self) {
        self.flush_backlog.finish_flush();
    }

    pub fn record_log_sync(&mut self, now: MonotonicTime, latency: Duration, size_bytes: u64) {
        self.flush_backlog.record_log_write(now, size_bytes);
        self.interval_log_bytes += size_bytes;
        self.interval.max_latency = self.interval.max_latency.max(Some(latency));
        self.advance_interval(now);
    }

    /// Records a read that a request waited for and that reached the disk.
    pub fn record_read(&mut self, now: MonotonicTime, latency: Duration) {
        self.interval.max_read_latency = self.interval.max_read_latency.max(Some(latency));
        self.advance_interval(now);
    }

    /// Call at least once per 100 ms.
    pub fn record_demand(&mut self, now: MonotonicTime, usage: RepairUsage, urgency: Urgency) {
        let repair_urgency = if usage.is_receiving { Urgency::Repairing } else { Urgency::None };
        self.interval.urgency = self.interval.urgency.max(urgency).max(repair_urgency);
        self.read_interval.is_processor_busy |= usage.is_processor_busy;
        self.interval.is_limited |= usage.is_limited;
        self.read_interval.is_limited |= usage.is_read_limited;
        self.read_interval.background_bytes += usage.read_bytes;
        self.charge_bytes(now, usage.size_bytes, self.get_bytes_per_second());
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
        let mut start_at = self.available_at.max(now);
        self.interval.is_limited |= start_at > now;
        self.engine_active_until = start_at + CONTROL_INTERVAL;
        match class {
            WriteClass::Flush => self.flush_reserved_until = start_at + FLUSH_RESERVATION,
            WriteClass::Compaction => start_at = start_at.max(self.flush_reserved_until),
        }
        let cost_bytes = if start_at > now { 0 } else { size_bytes.max(MIN_WRITE_COST_BYTES) };
        let mut bytes_per_second = self.get_bytes_per_second();
        if class == WriteClass::Flush {
            self.flush_backlog.record_request(now, cost_bytes);
            // A table is smaller than the log of its rows. At the log's full rate, a queue might never drain.
            let min_rate = self.log_bytes_per_second - self.log_bytes_per_second / 32;
            bytes_per_second = self.flush_ramp.scale_rate(bytes_per_second.max(min_rate));
        }
        self.charge_bytes(now, cost_bytes, bytes_per_second);
        if start_at > now { Err(start_at - now) } else { Ok(()) }
    }

    fn charge_bytes(&mut self, now: MonotonicTime, size_bytes: u64, bytes_per_second: u64) {
        self.interval.background_bytes += size_bytes;
        if size_bytes > 0 && bytes_per_second > 0 {
            let cost = Duration::from_secs_f64(size_bytes as f64 / bytes_per_second as f64);
            let earliest = MonotonicTime(now.0.saturating_sub(MAX_CREDIT.as_nanos() as u64));
            self.available_at = self.available_at.max(earliest) + cost;
        }
    }

    /// The average follows the end of a burst at once. A flush at the burst's rate would only delay the next writes.
    fn update_log_rate(&mut self, duration: Duration) {
        let log_rate = (std::mem::take(&mut self.interval_log_bytes) as f64 / duration.as_secs_f64()) as u64;
        self.log_bytes_per_second = (self.log_bytes_per_second * 7 + log_rate) / 8;
        let is_demand_limited = self.interval.urgency != Urgency::RejectingWrites
            && self.interval.max_latency.is_some_and(|latency| latency <= MAX_UNCONGESTED_LATENCY);
        if is_demand_limited {
            self.log_bytes_per_second = self.log_bytes_per_second.min(log_rate + log_rate / 4);
        }
    }

    fn advance_interval(&mut self, now: MonotonicTime) {
        let duration = now - self.interval_started_at;
        if duration >= CONTROL_INTERVAL {
            self.interval_started_at = now;
            self.update_log_rate(duration);
            let Interval { max_latency, max_read_latency, .. } = self.interval;
            // A snapshot that waits is a backlog, so its budget does not rest below the latest stall.
            let read_interval =
                Interval { urgency: Urgency::Behind, ..std::mem::take(&mut self.read_interval) };
            self.read_budget
                .record_interval(duration, Interval { max_latency, max_read_latency, ..read_interval });
            self.flush_ramp.record_interval(self.interval.max_latency, self.flush_backlog.is_flushing(now));
            self.budget.record_interval(duration, std::mem::take(&mut self.interval));
            // A writer that is still waiting may not ask again within the new interval.
            self.interval.is_limited = now < self.available_at && now < self.engine_active_until;
        }
    }
}
