//! The rebuild of a node that has started without replicas, or has lost a voter that did not move away.
//!
//! Its disk and its map may both omit shards in which it should vote. It therefore stays unready, across restarts, and
//! keeps the data of abandoned disks, until every worker has all replicas of one map that the controller has confirmed.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use zonemeta_protocol::ShardDescriptor;
use zonemeta_storage::StorageResult;

use super::{NodeContext, Worker};
use crate::effect::JobResult;
use crate::{Disk, Effect, Job};

/// The map of a controller that was unavailable, or was recovered, is stale until the leaders have reported to it.
const REPORT_COLLECTION_TIME: Duration = Duration::from_millis(2500);

pub(crate) struct Rebuild {
    /// `None` unless a rebuild is in progress.
    progress: Mutex<Option<Progress>>,
    /// Orders the jobs that store whether one is.
    marker_lock: Mutex<()>,
}

struct Progress {
    /// The version of the controller's map.
    confirmed_version: Option<u64>,
    /// By worker, as of its latest tick: the version of its map, if it has all replicas of that map.
    complete_versions: Vec<Option<u64>>,
}

impl Progress {
    fn new(worker_count: usize) -> Progress {
        Progress { confirmed_version: None, complete_versions: vec![None; worker_count] }
    }
}

impl Rebuild {
    /// Blocks.
    pub fn load_state(disk: &Disk, has_replicas: bool, worker_count: usize) -> StorageResult<Rebuild> {
        if !has_replicas {
            disk.store_rebuild_marker(true)?;
        }
        let is_rebuilding = disk.has_rebuild_marker()? || !disk.list_abandoned_directories()?.is_empty();
        let progress = Mutex::new(is_rebuilding.then(|| Progress::new(worker_count)));
        Ok(Rebuild { progress, marker_lock: Mutex::default() })
    }

    pub fn is_running(&self) -> bool {
        self.lock_progress().is_some()
    }

    fn lock_progress(&self) -> MutexGuard<'_, Option<Progress>> {
        self.progress.lock().expect("a panic aborts the process")
    }
}

impl NodeContext {
    /// Blocks.
    fn store_rebuild_state(&self) -> StorageResult<()> {
        let _guard = self.rebuild.marker_lock.lock().expect("a panic aborts the process");
        let is_running = self.rebuild.is_running();
        self.disk.store_rebuild_marker(is_running)?;
        if is_running { Ok(()) } else { self.disk.remove_abandoned_directories() }
    }
}

impl Worker {
    /// Call with each answer to a report, before it ends the controller's silence.
    pub(super) fn record_controller_map(&mut self, map_version: u64) {
        let now = self.context.now.monotonic;
        if now - self.discovery.controller_silent_since >= REPORT_COLLECTION_TIME {
            self.readiness.controller_available_since = now;
        }
        if self.index == 0 && now - self.readiness.controller_available_since >= REPORT_COLLECTION_TIME {
            self.confirm_map_version(map_version);
        }
    }

    /// States that the map of `version` is current. Tests without a controller call this themselves.
    pub fn confirm_map_version(&self, version: u64) {
        if let Some(progress) = &mut *self.node.rebuild.lock_progress() {
            progress.confirmed_version = Some(version);
        }
    }

    /// Call when the replica that has the descriptor `local` is erased.
    pub(super) fn start_rebuild_unless_moved(&mut self, local: &ShardDescriptor) {
        let (mapped, node_id) =
            (self.context.map.get_group_at(local.id, &local.range.start), self.context.node_id);
        let is_related = mapped.id == local.id || mapped.get_era() > local.get_era();
        let latest = if is_related && mapped.generation > local.generation { mapped } else { local };
        if !latest.nodes.contains(&node_id)
            || latest.pending_move.is_some_and(|pending| pending.from == node_id)
        {
            return;
        }
        let progress = Progress::new(self.node.settings.worker_count);
        if self.node.rebuild.lock_progress().replace(progress).is_none() {
            self.submit_rebuild_state();
        }
    }

    pub(super) fn advance_rebuild(&mut self) {
        let mut guard = self.node.rebuild.lock_progress();
        let Some(progress) = &mut *guard else { return };
        let version = self.context.map.version;
        let is_complete = progress.confirmed_version.is_some_and(|confirmed| confirmed <= version)
            && self.readiness.has_all_voters
            && self.damage.span_count == 0
            && self.iter_mapped_groups().all(|group| self.is_rebuilt(group));
        progress.complete_versions[self.index] = is_complete.then_some(version);
        if progress.complete_versions.iter().all(|&other| other == Some(version)) {
            *guard = None;
            drop(guard);
            self.submit_rebuild_state();
        }
    }

    fn is_rebuilt(&self, group: &ShardDescriptor) -> bool {
        let Some(replica) = self.shards.get(&group.id).map(|shard| &shard.replica) else { return false };
        let node_id = self.context.node_id;
        if group.nodes.contains(&node_id) {
            // A shorter range has a child that the map lacks.
            replica.is_voter() && replica.get_descriptor().range == group.range
        } else {
            group.extra_copy != Some(node_id) || replica.inspect_replica(&self.context).is_complete
        }
    }

    fn submit_rebuild_state(&mut self) {
        let node = self.node.clone();
        let job = Job::new(false, move |_| node.store_rebuild_state().map(|()| JobResult::Done));
        self.effect_buffer.effects.push(Effect::Run(job));
    }
}
