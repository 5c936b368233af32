//! A worker's part in repair: its exchange with the I/O scheduler, and the changes that the engine retains.

use std::sync::atomic::Ordering;

use zonemeta_liveness::WorkerReport;
use zonemeta_protocol::{DiskFullness, MonotonicTime};
use zonemeta_storage::{IoScheduler, PACING_PRESSURE, StorageResult, Urgency};

use super::Worker;

impl Worker {
    /// Completes a [`crate::Effect::Report`]. `now` is the scheduler's time.
    pub fn add_disk_estimates(report: &mut WorkerReport, scheduler: &IoScheduler, now: MonotonicTime) {
        report.disk.base_latency = scheduler.get_estimator().estimate_base_latency(now);
        report.disk.is_slow = scheduler.get_estimator().is_disk_slow(now);
        report.has_slow_device_reads = scheduler.get_estimator().has_slow_reads(now);
        report.engine_idle_time = scheduler.get_engine_idle_time(now);
    }

    /// Reports this worker's demand since the previous call, and takes its share of the budgets. Call with each
    /// [`crate::Effect::Report`]. `now` is the scheduler's time.
    pub fn update_scheduler(&mut self, scheduler: &mut IoScheduler, now: MonotonicTime) {
        let has_space = self.get_disk_fullness() == DiskFullness::Available;
        let urgency = match std::mem::take(&mut self.effect_buffer.has_paced_writes) {
            _ if self.context.write_pressure <= 0.0 && has_space => Urgency::None,
            false => Urgency::Behind,
            true => Urgency::RejectingWrites,
        };
        let mut usage = std::mem::take(&mut self.context.repair.usage);
        usage.is_leading = usage.is_receiving && self.shards.values().any(|shard| shard.is_leader());
        scheduler.processor.record_load(self.pacing.node_load, self.node.settings.worker_count);
        scheduler.record_demand(now, usage, urgency);
        self.context.repair.disk_share = scheduler.assign_repair_share(now, self.index, usage);
        self.maintenance.flush_pressure = scheduler.get_flush_pressure();
    }

    /// Whether received repair leaves the disk no bandwidth or no space for further leaders, or a replica lacks rows.
    /// Peers count a node that reports no repair as an intact source, before they erase their own rows.
    pub(super) fn must_report_repair(&self) -> bool {
        let (repair, now) = (&self.context.repair, self.context.now.monotonic);
        repair.is_saturated(now)
            || repair.is_receiving(now)
                && (self.context.write_pressure >= PACING_PRESSURE
                    || self.get_disk_fullness() != DiskFullness::Available
                    || self.iter_replicas().any(|replica| replica.is_awaiting_rows()))
    }

    pub(super) fn update_write_pressure(&mut self) -> StorageResult<()> {
        let log_pressure = self.log.compute_replay_pressure().max(self.maintenance.flush_pressure);
        self.context.write_pressure = self.context.engine.get_write_pressure()?.max(log_pressure);
        self.context.update_congestion();
        Ok(())
    }

    /// Returns the size of the snapshot chunks and missed entries received since the previous call.
    pub fn take_received_repair_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.context.repair.received_bytes)
    }

    /// Applies the operator's limit, which is for all workers of the node.
    pub(super) fn limit_repair_rate(&mut self, bytes_per_second: Option<u64>) {
        let share = bytes_per_second.unwrap_or(u64::MAX) / self.node.settings.worker_count as u64;
        self.context.repair.max_bytes_per_second = share.min(self.context.settings.repair_bytes_per_second);
    }

    /// Call once per second. Leaders must advance afterwards.
    pub(super) fn tick_repair(&mut self) -> StorageResult<()> {
        let sizes = self.shards.values().map(|shard| shard.replica.estimate_repair_bytes(&self.context));
        let remaining_bytes = sizes.sum();
        self.context.repair.estimate_remaining_time(self.context.now.monotonic, remaining_bytes);
        self.update_histories()
    }

    /// Lasts until the next [`Worker::tick_repair`].
    pub(super) fn retain_all_changes(&self) {
        self.node.retained_sequences[self.index].store(0, Ordering::Relaxed);
    }

    /// Lets the engine drop the changes that no replica of the node needs to export.
    fn update_histories(&mut self) -> StorageResult<()> {
        let mut first_sequence = self.context.engine.get_change_sequence();
        for shard in self.shards.values_mut() {
            first_sequence =
                first_sequence.min(shard.replica.update_history(&self.context)?.unwrap_or(u64::MAX));
        }
        let sequences = &self.node.retained_sequences;
        sequences[self.index].store(first_sequence, Ordering::Relaxed);
        let sequences = sequences.iter().map(|sequence| sequence.load(Ordering::Relaxed));
        self.context.engine.retain_changes(sequences.fold(first_sequence, u64::min));
        Ok(())
    }
}
