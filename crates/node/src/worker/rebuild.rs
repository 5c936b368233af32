//! The rebuild of a node that has started without replicas, or has lost a voter that did not move away.
//!
//! Its disk and its map may both omit shards in which it should vote. It therefore stays unready, across restarts, and
//! keeps the data of abandoned disks, until every worker has all replicas of one map that the controller has confirmed.
//! If that data leaves too little space, it is removed as soon as two other voters have read the rows of each missing replica
//! from their devices. A recovery from a lost quorum may continue from older rows than that data, which then stays.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};

use zonemeta_protocol::{ClusterMap, DiskFullness, ShardDescriptor};
use zonemeta_storage::StorageResult;

use super::{NodeContext, Worker};
use crate::effect::JobResult;
use crate::{Disk, Effect, Job};

pub(crate) struct Rebuild {
    /// `None` unless a rebuild is in progress.
    progress: Mutex<Option<Progress>>,
    /// Orders the jobs that store whether one is.
    marker_lock: Mutex<()>,
    /// `None` if the node has started without removable data.
    abandonment_map: Option<ClusterMap>,
    /// Whether a shard has a later era than in `abandonment_map`.
    retains_abandoned_data: AtomicBool,
}

struct Progress {
    /// The version of the controller's map.
    confirmed_version: Option<u64>,
    /// By worker, as of its latest tick: the version of its map, if it has all replicas of that map.
    complete_versions: Vec<Option<u64>>,
    /// Likewise, if each replica that it lacks has two intact sources.
    replaceable_versions: Vec<Option<u64>>,
    /// Likewise, if those sources have scrubbed its rows.
    scrubbed_versions: Vec<Option<u64>>,
    /// Whether the abandoned data has to go before the rebuild ends.
    removes_abandoned_data: bool,
}

impl Progress {
    fn new(worker_count: usize) -> Progress {
        Progress {
            confirmed_version: None,
            complete_versions: vec![None; worker_count],
            replaceable_versions: vec![None; worker_count],
            scrubbed_versions: vec![None; worker_count],
            removes_abandoned_data: false,
        }
    }
}

impl Rebuild {
    /// Blocks.
    pub fn load_state(disk: &Disk, has_replicas: bool, worker_count: usize) -> StorageResult<Rebuild> {
        if !has_replicas {
            disk.store_rebuild_marker(true)?;
        }
        let abandonment_map = disk.load_abandonment_map()?;
        let is_rebuilding = disk.has_rebuild_marker()? || abandonment_map.is_some();
        let progress = Mutex::new(is_rebuilding.then(|| Progress::new(worker_count)));
        Ok(Rebuild {
            progress,
            marker_lock: Mutex::default(),
            abandonment_map,
            retains_abandoned_data: false.into(),
        })
    }

    pub fn is_running(&self) -> bool {
        self.lock_progress().is_some()
    }

    /// States that the map of `version` is current.
    pub fn confirm_map_version(&self, version: u64) {
        if let Some(progress) = &mut *self.lock_progress() {
            progress.confirmed_version = Some(version);
        }
    }

    /// States that no map below `version` is current, because it may lack changes that later ones have replaced.
    pub fn raise_confirmed_version(&self, version: u64) {
        if let Some(Progress { confirmed_version: Some(confirmed), .. }) = &mut *self.lock_progress() {
            *confirmed = version.max(*confirmed);
        }
    }

    /// Whether the disk holds abandoned data that the rebuild still needs.
    pub fn keeps_abandoned_data(&self) -> bool {
        self.abandonment_map.is_some()
            && self.lock_progress().as_ref().is_some_and(|progress| !progress.removes_abandoned_data)
    }

    fn lock_progress(&self) -> MutexGuard<'_, Option<Progress>> {
        self.progress.lock().expect("a panic aborts the process")
    }
}

pub(crate) fn is_recovered_since(old_map: &ClusterMap, group: &ShardDescriptor) -> bool {
    group.get_era() > old_map.get_group_at(group.id, &group.range.start).get_era()
}

impl NodeContext {
    /// Blocks.
    fn store_rebuild_state(&self) -> StorageResult<()> {
        let _guard = self.rebuild.marker_lock.lock().expect("a panic aborts the process");
        let removes_data =
            self.rebuild.lock_progress().as_ref().map(|progress| progress.removes_abandoned_data);
        if self.rebuild.retains_abandoned_data.load(Ordering::SeqCst) {
            self.disk.retain_abandoned_directories()?;
        }
        self.disk.store_rebuild_marker(removes_data.is_some())?;
        if removes_data.unwrap_or(true) { self.disk.remove_abandoned_directories() } else { Ok(()) }
    }
}

impl Worker {
    /// States that the map of `version` is current, for tests without a controller.
    pub fn confirm_map_version(&self, version: u64) {
        self.node.rebuild.confirm_map_version(version);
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
        let node = self.node.clone();
        let mut guard = node.rebuild.lock_progress();
        let Some(progress) = &mut *guard else { return };
        let version = self.context.map.version;
        let is_decidable = progress.confirmed_version.is_some_and(|confirmed| confirmed <= version)
            && self.damage.span_count == 0;
        let is_complete = is_decidable
            && self.readiness.has_all_voters
            && self.iter_mapped_groups().all(|group| self.is_rebuilt(group));
        progress.complete_versions[self.index] = is_complete.then_some(version);
        let is_replaceable = is_decidable
            && self.context.view.disk.fullness != DiskFullness::Available
            && self.are_missing_replicas_replaceable();
        progress.replaceable_versions[self.index] = is_replaceable.then_some(version);
        if (is_complete || is_replaceable) && self.is_abandoned_data_superseded() {
            node.rebuild.retains_abandoned_data.store(true, Ordering::SeqCst);
        }
        let is_unanimous = |versions: &[Option<u64>]| versions.iter().all(|&other| other == Some(version));
        let needs_scrub = node.rebuild.abandonment_map.is_some()
            && !progress.removes_abandoned_data
            && is_unanimous(&progress.replaceable_versions);
        progress.scrubbed_versions[self.index] =
            (needs_scrub && self.poll_source_scrubs()).then_some(version);
        if is_unanimous(&progress.complete_versions) {
            *guard = None;
        } else if is_unanimous(&progress.scrubbed_versions) {
            progress.removes_abandoned_data = true;
        } else {
            return;
        }
        drop(guard);
        self.submit_rebuild_state();
    }

    fn are_missing_replicas_replaceable(&self) -> bool {
        let has_sources = |group: &ShardDescriptor| {
            self.shards.get(&group.id).is_some_and(|shard| {
                // A shorter range has a child that the map lacks.
                shard.replica.get_descriptor().range == group.range
                    && shard.replica.has_two_intact_sources(&self.context)
            })
        };
        self.iter_mapped_groups().all(|group| self.has_copied_rows(group) || has_sources(group))
    }

    /// Returns whether the sources of every missing replica have scrubbed it, and asks those that have not.
    fn poll_source_scrubs(&mut self) -> bool {
        let missing_groups = self.iter_mapped_groups().filter(|group| !self.has_copied_rows(group));
        let mut are_scrubbed = true;
        for shard_id in Vec::from_iter(missing_groups.map(|group| group.id)) {
            let result =
                self.update_shard(shard_id, |shard, context, _| shard.replica.poll_source_scrub(context));
            are_scrubbed &= result == Some(true);
        }
        are_scrubbed
    }

    /// Whether any shard was recovered since the abandonment. A replica can learn of that before the map does.
    fn is_abandoned_data_superseded(&self) -> bool {
        let Some(old_map) = &self.node.rebuild.abandonment_map else { return false };
        let local_groups = self.shards.values().map(|shard| shard.replica.get_descriptor());
        local_groups.chain(self.context.map.iter_groups()).any(|group| is_recovered_since(old_map, group))
    }

    /// A replica's snapshot follows its addition, and thus every entry of the abandoned disk. It may not vote yet,
    /// because the entries of its promotion wait for space.
    fn has_copied_rows(&self, group: &ShardDescriptor) -> bool {
        self.is_rebuilt(group)
            || self.shards.get(&group.id).is_some_and(|shard| {
                shard.replica.get_descriptor().range == group.range
                    && shard.replica.inspect_replica(&self.context).is_complete
            })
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
