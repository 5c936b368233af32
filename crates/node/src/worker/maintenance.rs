//! A worker's periodic work.

use std::sync::atomic::Ordering;
use std::time::Duration;

use zonemeta_liveness::{DiskCondition, HEARTBEAT_INTERVAL, Prober, WorkerReport};
use zonemeta_protocol::{DiskFullness, MonotonicTime, ShardId};
use zonemeta_storage::StorageResult;

use super::Worker;
use crate::Effect;
use crate::duties::NodeDuties;

const SLOW_TICK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Maintenance {
    pub tick_at: MonotonicTime,
    slow_tick_at: MonotonicTime,
    /// From the I/O scheduler.
    pub flush_pressure: f64,
    pub prober: Prober,
}

impl Worker {
    pub fn get_deadline(&self) -> MonotonicTime {
        let release_at = self.context.repair.get_deadline().into_iter().chain(self.pacing.release_at).min();
        let has_work = !self.dirty_shards.is_empty()
            || !self.context.messages.is_empty() && self.pacing.release_at.is_none()
            || release_at.is_some_and(|time| time <= self.context.now.monotonic);
        let release_at = release_at.filter(|&time| time > self.context.now.monotonic);
        let batching_deadline = self.batching.get_deadline(
            self.maintenance.tick_at,
            has_work,
            !self.context.log_buffer.is_empty(),
        );
        release_at
            .into_iter()
            .chain(
                self.duties
                    .as_ref()
                    .and_then(|duties| duties.catalog.find_deadline(self.context.now.monotonic)),
            )
            .chain(self.effect_buffer.read_batch.find_deadline())
            .fold(batching_deadline, MonotonicTime::min)
    }

    pub(super) fn handle_tick(&mut self) -> StorageResult<()> {
        let now = self.context.now.monotonic;
        self.maintenance.tick_at = now + HEARTBEAT_INTERVAL;
        self.context.map = self.node.map.get_map();
        self.tick_recovery_fence()?;
        self.update_write_pressure()?;
        self.batching.handle_tick(self.node.settings.busy_message_count);
        self.effect_buffer.adjust_limits(now);
        self.effect_buffer.read_progress.exclude_pause(now);
        self.tick_protection();
        self.update_space_limits();
        self.run_duty(|duties, worker| duties.space.handle_tick(worker));
        self.send_report();
        if self.context.view.is_started {
            self.tick_damage()?;
            self.tick_shards()?;
            self.standbys.handle_tick(&mut self.context)?;
            self.tick_control();
        }
        self.limit_tails()?;
        self.limit_retained_log();
        self.check_voters();
        self.balance_workers();
        if now >= self.maintenance.slow_tick_at {
            self.maintenance.slow_tick_at = now + SLOW_TICK_INTERVAL;
            self.handle_slow_tick()?;
        }
        // One connection to each peer suffices for the keepalives.
        if self.duties.is_some() {
            self.send_keepalives();
        }
        self.protection.refresh_witnesses(&mut self.context, self.syncs.get_submission_time());
        Ok(())
    }

    fn update_space_limits(&mut self) {
        self.context.are_archives_full = self.node.checkpoints.are_archives_full.load(Ordering::Relaxed);
        let backlogs = self.shards.values().flat_map(|shard| shard.replica.iter_backlogs());
        self.context.space_limits.record_backlogs(self.index, backlogs);
    }

    fn tick_shards(&mut self) -> StorageResult<()> {
        for shard_id in std::mem::take(&mut self.active_shards) {
            let shard = self.shards.get_mut(&shard_id).expect("a removed shard is not active");
            let has_timer = shard.handle_tick(&mut self.context, &mut self.effect_buffer);
            // Advancing through `dirty_shards` would make the shard active again.
            shard.advance(&self.node, &mut self.context, &mut self.effect_buffer)?;
            if has_timer {
                self.update_shard(shard_id, |_, _, _| ());
            } else if shard.replica.has_unsynced_writes() {
                self.unsynced_shards.insert(shard_id);
            }
        }
        Ok(())
    }

    fn handle_slow_tick(&mut self) -> StorageResult<()> {
        let leaders: Vec<ShardId> =
            self.shards.iter().filter(|(_, shard)| shard.is_leader()).map(|(&id, _)| id).collect();
        for shard_id in leaders {
            self.update_shard(shard_id, |shard, context, effect_buffer| {
                shard.tick_machine(context, effect_buffer)
            })
            .transpose()?;
        }
        self.check_memberships();
        self.tick_repair()?;
        self.update_protection(|protection, worker| protection.handle_slow_tick(worker));
        self.run_duty(NodeDuties::handle_slow_tick);
        Ok(())
    }

    fn send_report(&mut self) {
        let now = self.context.now.monotonic;
        let peers = self.take_peer_update();
        let probes = self.maintenance.prober.handle_tick(now, &self.context.view);
        probes.iter().for_each(|probe| self.send_due_probe(probe.peer_id));
        let snapshot_read_at = self.context.find_oldest_snapshot_read();
        self.effect_buffer.effects.push(Effect::Report(WorkerReport {
            worker_index: self.index,
            log_sequence: self.log.get_sequence(),
            unsynced_since: self.syncs.find_oldest_unsynced_time(),
            disk: DiskCondition {
                sync_latency: self.syncs.measure_sync_latency(now),
                write_pressure_percent: (self.context.write_pressure * 100.0) as u8,
                is_repairing: self.must_report_repair()
                    || self.context.engine.is_warming_cache()
                    || self.damage.span_count > self.damage.lost_span_count,
                fullness: self.get_disk_fullness(),
                // For `add_disk_estimates`.
                ..DiskCondition::default()
            },
            engine_idle_time: Duration::ZERO,
            is_needed_for_quorum: self.context.view.disk.is_rejecting_writes()
                && (self.iter_replicas().any(|replica| replica.is_needed_for_quorum(&self.context))
                    || self.standbys.is_needed_for_quorum(&self.context)),
            reads: self.effect_buffer.read_progress.get_state(now, snapshot_read_at),
            has_slow_device_reads: false,
            is_overloaded: self.requests.get_admission_filter().is_some(),
            senders: self.protection.take_senders(),
            reported_incarnations: self.protection.take_reported_incarnations(),
            probes,
            shard_gap_count: self.count_shard_gaps(),
            peers,
        }));
    }

    /// Returns [`WorkerReport::shard_gap_count`]. It visits the replicas only while several links are late.
    fn count_shard_gaps(&self) -> u8 {
        if self.context.view.peers.iter().filter(|peer| peer.has_late_frames()).count() < 2 {
            return 0;
        }
        self.iter_replicas().map(|replica| replica.count_voter_gaps(&self.context)).fold(0, u8::max)
    }

    fn get_max_log_bytes(&self) -> usize {
        self.node.settings.retained_log_bytes / self.node.settings.worker_count
    }

    fn exceeds_tail_limit(&self) -> bool {
        let tail_bytes: usize = self.shards.values().map(|shard| shard.replica.get_tail_size_bytes()).sum();
        tail_bytes + self.standbys.get_size_bytes() > self.get_max_log_bytes().max(16 << 20)
    }

    /// Drops the largest tails from memory first, because each one's snapshot needs another round. While the disk has
    /// no room for archives, the memory limit stops the tails instead.
    fn limit_tails(&mut self) -> StorageResult<()> {
        let has_space =
            !self.context.are_archives_full && self.context.view.disk.fullness == DiskFullness::Available;
        if has_space && self.exceeds_tail_limit() {
            let sizes = self.shards.iter().map(|(&id, shard)| (shard.replica.get_tail_size_bytes(), id));
            let mut sizes = Vec::from_iter(sizes.filter(|&(size_bytes, _)| size_bytes > 0));
            sizes.sort_unstable();
            while let Some((_, shard_id)) = sizes.pop().filter(|_| self.exceeds_tail_limit()) {
                self.update_shard(shard_id, |shard, context, _| shard.replica.skip_archived_entries(context))
                    .transpose()?;
            }
        }
        self.context.are_tails_full = self.exceeds_tail_limit();
        Ok(())
    }

    /// Truncates the largest logs first, so that the fewest followers need a snapshot.
    fn limit_retained_log(&mut self) {
        let max_bytes = self.get_max_log_bytes();
        let mut size_bytes: usize =
            self.shards.values().map(|shard| shard.replica.get_log_size_bytes()).sum();
        if size_bytes <= max_bytes {
            return;
        }
        let is_forced = size_bytes > max_bytes.saturating_mul(2).max(16 << 20);
        let mut replicas: Vec<_> = self.shards.values_mut().map(|shard| &mut shard.replica).collect();
        replicas.sort_by_key(|replica| replica.get_log_size_bytes());
        while let Some(replica) = replicas.pop().filter(|_| size_bytes > max_bytes) {
            size_bytes -= replica.get_log_size_bytes();
            replica.truncate_log(is_forced);
            size_bytes += replica.get_log_size_bytes();
        }
    }
}
