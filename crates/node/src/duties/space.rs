//! Decides which writes the disk has room for. The node's heartbeats tell the leaders.
//!
//! Free space is measured once a second, and sooner if much was logged. In between,
//! every logged byte that is not flushed yet counts twice: in the log, and in a table.
//!
//! The levels reach the leaders too late for a burst, so a node with little room also grants each of them a share of it.

use std::sync::atomic::Ordering;

use zonemeta_protocol::DiskFullness;
use zonemeta_replication::row_keys::{STANDBY_ARCHIVE_FAMILY, TAIL_ARCHIVE_FAMILY};
use zonemeta_storage::DiskSpace;

use crate::effect::JobResult;
use crate::peer_frame::FrameBody;
use crate::worker::WorkerHandle;
use crate::{Effect, Job, NodeSettings, PeerFrame};

/// What leaders may admit until they learn of a change: this fraction of a small disk.
const MARGIN_DIVISOR: u64 = 12;
const MAX_MARGIN_BYTES: u64 = 128 << 20;
/// The grants that a leader can use before one reflects the writes under the first.
const OUTSTANDING_GRANT_COUNT: u64 = 3;
/// A larger grant exceeds what a node can write in one tick, so it is not sent.
const MAX_GRANT_BYTES: u64 = 64 << 20;
/// Standbys and tails stop at this fraction of the usable space that remains, which the rebuild and other shards' puts need.
const ARCHIVE_DIVISOR: u64 = 3;
/// Repaired rows exist beside the rows that they replace until a merge. Per second, a repair may take this fraction of
/// the usable space.
const ROW_REPAIR_DIVISOR: u64 = 4;
/// It always takes this fraction of a margin, because some merges wait for its end.
const MIN_ROW_REPAIR_DIVISOR: u64 = 8;

#[derive(Default)]
pub(crate) struct SpaceMonitor {
    measured: Option<DiskSpace>,
    /// The flushed log bytes at the start of that measurement, and of the one in progress.
    measured_flushed_bytes: u64,
    pending_flushed_bytes: Option<u64>,
    /// The logged bytes at the start of the latest measurement.
    measured_log_bytes: u64,
    fullness: DiskFullness,
    /// The free space above the level at which puts are refused.
    usable_bytes: u64,
    /// The space that the outstanding grants of all leaders may take. `None` before the first measurement.
    grantable_bytes: Option<u64>,
    /// Whether the latest grant was a limit.
    has_limited_leaders: bool,
}

fn compute_margin(total_bytes: u64) -> u64 {
    (total_bytes / MARGIN_DIVISOR).min(MAX_MARGIN_BYTES)
}

/// Returns the free space below which the disk is exhausted, and that below which it is full.
fn compute_thresholds(settings: &NodeSettings, total_bytes: u64, merge_reserve_bytes: u64) -> (u64, u64) {
    let margin_bytes = compute_margin(total_bytes);
    let exhausted_bytes = settings.compute_max_replay_bytes() + merge_reserve_bytes + margin_bytes;
    let min_free_bytes = settings.min_free_bytes.unwrap_or((total_bytes / 20).min(4 << 30));
    // One margin is for late puts, and the other stays for deletes.
    (exhausted_bytes, min_free_bytes.max(exhausted_bytes + 2 * margin_bytes))
}

impl SpaceMonitor {
    pub fn find_measurement(&self) -> Option<DiskSpace> {
        self.measured
    }

    pub fn get_fullness(&self) -> DiskFullness {
        self.fullness
    }

    pub fn get_usable_bytes(&self) -> u64 {
        self.usable_bytes
    }

    pub fn handle_tick(&mut self, worker: &mut WorkerHandle) {
        self.update_disk_fullness(worker);
        self.grant_space(worker);
    }

    pub fn measure_disk_space(&mut self, worker: &mut WorkerHandle) {
        if self.pending_flushed_bytes.is_none() {
            self.pending_flushed_bytes = Some(worker.log.get_flushed_bytes());
            self.measured_log_bytes = worker.log.sum_submitted_bytes();
            let node = worker.node.clone();
            let job = Job::new(false, move |_| node.disk.get_space().map(JobResult::DiskSpace));
            worker.effect_buffer.effects.push(Effect::Run(job));
        }
    }

    pub fn handle_disk_space(&mut self, worker: &mut WorkerHandle, space: DiskSpace) {
        self.measured = Some(space);
        self.measured_flushed_bytes = self.pending_flushed_bytes.take().unwrap_or_default();
        self.update_disk_fullness(worker);
        let shards =
            worker.context.map.shards.iter().filter(|shard| shard.has_replica_on(worker.context.node_id));
        worker.node.change_log_budget.update_limit(
            &*worker.context.engine,
            shards.map(|shard| shard.id),
            space.total_bytes,
            self.usable_bytes,
        );
    }

    fn update_disk_fullness(&mut self, worker: &mut WorkerHandle) {
        worker.context.are_archives_full = worker.node.checkpoints.are_archives_full.load(Ordering::Relaxed);
        let Some(DiskSpace { total_bytes, available_bytes }) = self.measured else { return };
        let engine = &worker.context.engine;
        let (merge_reserve_bytes, margin_bytes) =
            (engine.estimate_merge_reserve_bytes(), compute_margin(total_bytes));
        let (exhausted_bytes, min_free_bytes) =
            compute_thresholds(&worker.node.settings, total_bytes, merge_reserve_bytes);
        engine.set_free_space_target(min_free_bytes + min_free_bytes / 2);
        let log_bytes = worker.log.sum_submitted_bytes();
        let free_bytes = available_bytes.saturating_sub(2 * (log_bytes - self.measured_flushed_bytes));
        // Puts stop above the margin that stays for deletes.
        self.grantable_bytes =
            Some(free_bytes.saturating_sub(exhausted_bytes + margin_bytes).max(margin_bytes));
        worker
            .context
            .space_limits
            .set_catch_up_bytes(free_bytes.saturating_sub(merge_reserve_bytes + margin_bytes) / 2);
        self.usable_bytes = free_bytes.saturating_sub(min_free_bytes);
        let repair_bytes =
            (self.usable_bytes / ROW_REPAIR_DIVISOR).max(margin_bytes / MIN_ROW_REPAIR_DIVISOR);
        worker
            .context
            .space_limits
            .set_row_repair_rate(repair_bytes / worker.node.settings.worker_count as u64);
        let archive_bytes = engine.estimate_size_bytes(&[STANDBY_ARCHIVE_FAMILY], &[TAIL_ARCHIVE_FAMILY + 1]);
        let are_archives_full = archive_bytes > self.usable_bytes / ARCHIVE_DIVISOR;
        worker.node.checkpoints.are_archives_full.store(are_archives_full, Ordering::Relaxed);
        let fullness = self.add_repair_state(
            worker,
            match free_bytes {
                _ if free_bytes < exhausted_bytes => DiskFullness::Exhausted,
                _ if free_bytes < min_free_bytes => DiskFullness::Full,
                _ => DiskFullness::Available,
            },
        );
        match fullness {
            _ if fullness == self.fullness => {}
            DiskFullness::Available => tracing::info!(free_bytes, "the disk has room for puts again"),
            DiskFullness::Full => {
                tracing::warn!(free_bytes, min_free_bytes, "the disk is nearly full; refusing puts")
            }
            DiskFullness::Exhausted => {
                tracing::warn!(free_bytes, exhausted_bytes, "the disk is full; refusing deletes too")
            }
            DiskFullness::FullDuringRepair | DiskFullness::ExhaustedDuringRepair => tracing::warn!(
                free_bytes,
                "the disk has no room for this node's repair; its replicas fall behind while two other voters run"
            ),
        }
        self.fullness = fullness;
        if log_bytes > self.measured_log_bytes + margin_bytes / 4 {
            self.measure_disk_space(worker);
        }
    }

    /// A shortage counts for as long as the disk stays exhausted.
    fn add_repair_state(&self, worker: &WorkerHandle, level: DiskFullness) -> DiskFullness {
        let has_shortage = worker.context.space_limits.take_shortage()
            || self.fullness == DiskFullness::ExhaustedDuringRepair;
        let keeps_abandoned_data = || worker.node.rebuild.keeps_abandoned_data();
        match level {
            DiskFullness::Full if keeps_abandoned_data() => DiskFullness::FullDuringRepair,
            DiskFullness::Exhausted if has_shortage || keeps_abandoned_data() => {
                DiskFullness::ExhaustedDuringRepair
            }
            _ => level,
        }
    }

    /// Every peer may lead shards with a voter on this node, and so may the node itself.
    fn grant_space(&mut self, worker: &mut WorkerHandle) {
        let Some(grantable_bytes) = self.grantable_bytes else { return };
        let (now, peers) = (worker.context.now.monotonic, &worker.context.view.peers);
        worker.context.space_limits.remove_expired_grants(now);
        let share_bytes = grantable_bytes / 2 / OUTSTANDING_GRANT_COUNT / (peers.len() as u64 + 1);
        let grant = (share_bytes < MAX_GRANT_BYTES).then_some(share_bytes as u32);
        if !std::mem::replace(&mut self.has_limited_leaders, grant.is_some()) && grant.is_none() {
            return;
        }
        worker.context.space_limits.record_grant(now, worker.context.node_id, grant);

        for peer in peers.iter().filter(|peer| peer.is_echoing(now)) {
            let frame = PeerFrame(FrameBody::SpaceGrant(grant));
            worker.effect_buffer.effects.push(Effect::Send { to: peer.node_id, frame });
        }
    }
}
