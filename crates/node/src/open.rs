//! Starts a node from its disk. Everything here blocks.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zonemeta_liveness::Liveness;
use zonemeta_replication::{
    BootMarker, LogReplay, RangeClaims, ReplicaContext, ReplicaTombstones, RollbackProtection, SpaceLimits,
    Standbys, StartParameters, create_initial_replicas, has_replicas,
};
use zonemeta_storage::{Engine, FileSystem, SharedLog, StorageError, StorageResult};

use crate::disk::{DRAIN_MARKER_NAME, InitialCluster};
use crate::format_migration;
use crate::join::verify_zone;
use crate::worker::{NodeContext, NodeFences, Rebuild};
use crate::{DUTY_WORKER_INDEX, Disk, Joiner, LogWriter, NodeSettings, SharedMap, Worker, WorkerAssignment};

/// Opens the engine in a directory, and creates it if the directory is empty.
pub type OpenEngine<'a> = &'a dyn Fn(&Path) -> StorageResult<Arc<dyn Engine>>;

#[expect(clippy::large_enum_variant, reason = "a node has one, briefly")]
pub enum Opened {
    Joining(Joiner),
    Member(Box<Node>),
}

pub struct Node {
    pub map: Arc<SharedMap>,
    pub liveness: Liveness,
    pub workers: Vec<Worker>,
    pub assignment: Arc<WorkerAssignment>,
    pub log: LogWriter,
    pub engine: Arc<dyn Engine>,
    pub disk: Disk,
}

/// Opens the data directory and replays its log. If it is corrupt, the node abandons it and starts empty. `seed` must differ
/// at every call.
pub fn open_node(
    settings: &NodeSettings,
    fs: Arc<dyn FileSystem>,
    open_engine: OpenEngine,
    marker: BootMarker,
    seed: u64,
) -> StorageResult<Opened> {
    zonemeta_placement::validate_nodes(&settings.initial_nodes)
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidInput, error.message))?;
    let (mut rng, marker) = (SmallRng::seed_from_u64(seed), Arc::new(marker));
    loop {
        let disk = Disk::open(fs.clone(), settings.data_directory.clone(), settings.node_id, rng.random())?;
        let Some(initial_cluster) = disk.identity.initial_cluster.clone() else {
            return Joiner::new(settings.clone(), disk, rng).map(Opened::Joining);
        };
        let is_new_disk = disk.identity.history.get_latest_start().is_none()
            && initial_cluster.disk_ids.get(&settings.node_id) != Some(&disk.get_disk_id());
        match load_node(settings, disk.clone(), initial_cluster, open_engine, marker.clone(), &mut rng) {
            Err(StorageError::Corruption(reason)) if !is_new_disk => {
                tracing::error!(reason, "the disk is corrupt; rebuilding its replicas from their peers");
                disk.abandon()?;
            }
            // The block may only have failed one read, on every voter at once. If its damage lasts, the next attempt
            // restores the replicas' own rows from the manifest.
            Err(StorageError::DamagedRows(block)) => {
                return Err(io::Error::new(io::ErrorKind::InvalidData, format!("cannot read {block}")).into());
            }
            result => return result.map(|node| Opened::Member(Box::new(node))),
        }
    }
}

fn load_node(
    settings: &NodeSettings,
    mut disk: Disk,
    initial_cluster: Arc<InitialCluster>,
    open_engine: OpenEngine,
    marker: Arc<BootMarker>,
    rng: &mut SmallRng,
) -> StorageResult<Node> {
    let (node_id, disk_id, worker_count) = (settings.node_id, disk.get_disk_id(), settings.worker_count);
    let [engine_directory, log_directory] =
        ["engine", "log"].map(|name| disk.get_disk_directory().join(name));
    disk.fs.create_directory(&engine_directory)?;
    disk.fs.create_directory(&log_directory)?;
    let engine = open_engine(&engine_directory)?;
    let mut replay = LogReplay::default();
    let log = SharedLog::open(disk.fs.clone(), &log_directory, settings.log, &mut |bytes| {
        replay.replay_write(bytes)
    })?;
    let position = log.get_position();

    match disk.identity.history.get_latest_start() {
        Some(start) if position.sequence < start.log_sequence => {
            let (sequence, expected) = (position.sequence, start.log_sequence);
            return Err(StorageError::Corruption(format!(
                "the log ends at {sequence}; it had reached {expected}"
            )));
        }
        None if initial_cluster.disk_ids.get(&node_id) == Some(&disk_id) && !has_replicas(&*engine)? => {
            create_initial_replicas(&*engine, node_id, initial_cluster.map.iter_groups(), |id| {
                initial_cluster.disk_ids[&id]
            })?;
        }
        _ => {}
    }

    let (map, was_map_unreadable) = disk.read_map(&initial_cluster)?;
    let map = Arc::new(SharedMap::new(map, disk.load_cluster_version()?, settings.initial_nodes.clone()));
    verify_zone(settings, &map.get_map().nodes)?;
    let create_context = |view, seed| {
        let settings = settings.replication.clone();
        ReplicaContext::new(node_id, disk_id, settings, engine.clone(), view, map.get_map(), seed)
    };
    replay.replay_splits(create_context(Arc::default(), 0))?;
    let claims = Arc::new(RangeClaims::load(&*engine)?);
    let (peers, tombstones) = (replay.take_witnesses(), Arc::new(ReplicaTombstones::load(&*engine)?));
    let records = std::mem::take(&mut replay.protection);
    let fences = Arc::new(std::mem::take(&mut replay.fences));
    let assignment = Arc::new(WorkerAssignment::balance_shards(&map.get_map(), node_id, worker_count));
    let mut replicas: Vec<Vec<_>> = (0..worker_count).map(|_| Vec::new()).collect();
    let mut standbys: Vec<Standbys> = (0..worker_count).map(|_| Standbys::default()).collect();
    for standby in replay.take_standbys()? {
        standbys[assignment.find_standby_worker(standby.get_shard_id())].insert_replayed(standby);
    }
    for replica in replay.into_replicas(&*engine)? {
        replicas[assignment.find_shard_worker(replica.get_shard_id())].push(replica);
    }

    format_migration::handle_past_downgrade(&disk, || claims.discard_old_rows(&*engine))?;
    let nonce = rng.random();
    let parameters = StartParameters {
        node_id,
        worker_count,
        recorder_index: DUTY_WORKER_INDEX,
        records,
        marker: marker.clone(),
        history: disk.identity.history.clone(),
        log_sequence: position.sequence,
        nonce,
        has_replica: &|(shard_id, replica_id)| {
            replicas.iter().flatten().any(|replica| replica.get_key() == (shard_id, replica_id))
                || standbys.iter().any(|standbys| standbys.has_standby(shard_id, replica_id))
        },
    };
    let protections = RollbackProtection::start(parameters, || {
        disk.record_start(nonce, position.sequence)?;
        Ok(disk.identity.history.clone())
    })?;
    let liveness = Liveness::new(
        initial_cluster.map.cluster_id,
        node_id,
        disk.identity.history.clone(),
        peers,
        worker_count,
    );
    let node = Arc::new(NodeContext {
        settings: settings.clone(),
        initial_cluster,
        map: map.clone(),
        was_map_unreadable,
        is_migrated: disk.has_marker(format_migration::MARKER_NAME)?,
        assignment: assignment.clone(),
        fences: NodeFences::new(fences.clone(), worker_count).into(),
        recovered_shards: Default::default(),
        disk: disk.clone(),
        checkpoints: Arc::default(),
        retained_sequences: (0..worker_count).map(|_| 0.into()).collect(),
        rebuild: Rebuild::load_state(&disk, !claims.list_starts().is_empty(), worker_count)?,
        change_log_budget: Default::default(),
        lifecycle_pacer: zonemeta_objects::LifecyclePacer::new(worker_count),
    });
    let is_drained = disk.has_marker(DRAIN_MARKER_NAME)?;
    let space_limits = Arc::<SpaceLimits>::default();
    let create_worker = |(index, ((replicas, standbys), (protection, checks)))| {
        let mut context = create_context(liveness.get_view(), rng.random());
        context.is_drained = is_drained;
        context.claims = claims.clone();
        context.recovery.fences = fences.clone();
        context.space_limits = space_limits.clone();
        Standbys::claim_archives(&standbys, &context);
        context.tombstones = tombstones.clone();
        context.rollback = checks;
        Worker::new(index, node.clone(), context, position, replicas, standbys, protection)
    };
    let workers =
        replicas.into_iter().zip(standbys).zip(protections).enumerate().map(create_worker).collect();
    Ok(Node {
        map,
        liveness,
        workers,
        assignment,
        log: LogWriter::new(log, marker, worker_count),
        engine,
        disk,
    })
}
