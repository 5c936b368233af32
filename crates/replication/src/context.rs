//! What all replicas of one worker share: their inputs, their limits and the effects that they produce.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use zonemeta_liveness::LivenessView;
use zonemeta_protocol::{ClusterMap, DiskId, MonotonicTime, NodeId, Now, ShardDescriptor, ShardId, codec};
use zonemeta_storage::{Engine, StorageResult};

use crate::shard_finder::ShardFinder;
use crate::shared_flush::SharedFlush;
use crate::{
    ChildReplica, JobOutput, LogRecord, RangeClaims, RepairPacer, ReplicaId, ReplicaTombstones,
    RollbackChecks, ShardMessage, SpaceLimits, StreamId,
};

#[derive(Clone, Debug)]
pub struct ReplicationSettings {
    /// A larger proposal is refused. Only tests lower it.
    pub max_entry_bytes: usize,
    /// Row bytes per snapshot message.
    pub snapshot_chunk_bytes: usize,
    /// The least that the receiver of a snapshot makes durable at once. The engine would merge smaller tables again.
    pub snapshot_commit_bytes: u64,
    /// The highest rate at which one worker sends repair data, and at which it receives it, whatever the I/O
    /// scheduler and the operator allow.
    pub repair_bytes_per_second: u64,
    /// How long a preferred node must have been live before leadership returns to it.
    pub leader_return_delay: Duration,
    /// How long a voter is down before its shard gets standbys. The default exceeds a restart.
    pub standby_delay: Duration,
}

impl Default for ReplicationSettings {
    fn default() -> ReplicationSettings {
        ReplicationSettings {
            max_entry_bytes: crate::MAX_ENTRY_BYTES,
            snapshot_chunk_bytes: 256 << 10,
            snapshot_commit_bytes: 16 << 20,
            repair_bytes_per_second: u64::MAX,
            leader_return_delay: Duration::from_secs(3),
            standby_delay: Duration::from_secs(15),
        }
    }
}

/// Runs on the background pool. Its output goes to [`crate::Replica::handle_job_output`].
pub type ReplicaJob = Box<dyn FnOnce(&dyn Engine) -> StorageResult<JobOutput> + Send>;

/// Spaces out uses of a resource. It allows a burst of one timer interval, so that the timer's granularity
/// does not lower the rate.
#[derive(Default)]
pub(crate) struct Pacer {
    available_at: MonotonicTime,
}

impl Pacer {
    pub fn is_available(&self, now: MonotonicTime) -> bool {
        self.available_at <= now + zonemeta_liveness::HEARTBEAT_INTERVAL
    }

    pub fn reserve_time(&mut self, now: MonotonicTime, duration: Duration) {
        self.available_at = self.available_at.max(now) + duration;
    }
}

pub struct ReplicaContext {
    pub node_id: NodeId,
    pub disk_id: DiskId,
    pub settings: ReplicationSettings,
    pub engine: Arc<dyn Engine>,
    pub claims: Arc<RangeClaims>,
    pub space_limits: Arc<SpaceLimits>,
    pub now: Now,
    pub view: Arc<LivenessView>,
    /// The node's copy. It may be stale, and may lack shards that the node holds.
    pub map: Arc<ClusterMap>,
    /// No node runs a build from before this version.
    pub cluster_version: u32,
    /// As from [`Engine::get_write_pressure`], and raised by checkpoints that are overdue.
    pub write_pressure: f64,
    /// Whether the operator has drained the node. The shards' preference orders then name the next leaders.
    pub is_drained: bool,
    /// Sorted. Empty until the controller has answered a report, so a drained node refuses standbys until then.
    pub drained_nodes: Vec<NodeId>,
    /// The decommissioning nodes without replicas. The controller removes none of them while it has a standby.
    pub emptied_nodes: Vec<NodeId>,

    pub tombstones: Arc<ReplicaTombstones>,
    pub rollback: RollbackChecks,
    pub recovery: crate::RecoveryView,
    /// Set when [`crate::Replica::iter_peer_nodes`] may have changed.
    pub are_peers_stale: bool,

    pub messages: Vec<(NodeId, ShardMessage)>,
    /// The streams with messages that wait for their links. A shard advances when one of its streams leaves this set.
    pub blocked_streams: BTreeSet<StreamId>,
    /// By peer, the data that may be in transit. Empty once the links can divide a message themselves.
    pub send_windows: BTreeMap<NodeId, usize>,
    pub repair: RepairPacer,
    pub jobs: Vec<(ShardId, ReplicaId, ReplicaJob)>,
    /// Oldest first.
    pub children: VecDeque<ChildReplica>,
    /// Encoded [`LogRecord`]s that the worker submits as write number `log_write_number`.
    pub log_buffer: Vec<u8>,
    pub log_write_number: u64,
    /// Elections won by this worker's replicas, including transfers.
    pub election_count: u64,
    /// Leadership transfers to this worker's replicas. The last ones that a stopping node orders would never be scraped.
    pub transfer_count: u64,
    /// Tails that this worker's replicas have started.
    pub tail_count: u64,
    /// Whether incomplete replicas and standbys hold as many entries as memory allows.
    pub are_tails_full: bool,
    /// Whether the archives of standbys take as much of the disk as they may.
    pub are_archives_full: bool,

    pub(crate) rng: SmallRng,
    pub(crate) flush: SharedFlush,
    pub(crate) transfer_pacer: Pacer,
    /// Until then, leadership moves only to leave a slow disk or a stopping node.
    pub(crate) congested_until: MonotonicTime,
    /// Each snapshot being sent holds a clone, so the reference count limits their number.
    pub(crate) snapshot_permit: Arc<()>,
    /// Until then, a snapshot that a leader's transfer needs is waiting for a permit.
    pub(crate) snapshot_permit_reserved_until: MonotonicTime,
    /// The start time of each job that reads a snapshot, oldest first. The job holds a clone until it has run.
    pub(crate) snapshot_read_times: Vec<Arc<MonotonicTime>>,
    shard_finder: ShardFinder,
}

impl ReplicaContext {
    pub fn new(
        node_id: NodeId,
        disk_id: DiskId,
        settings: ReplicationSettings,
        engine: Arc<dyn Engine>,
        view: Arc<LivenessView>,
        map: Arc<ClusterMap>,
        seed: u64,
    ) -> ReplicaContext {
        ReplicaContext {
            node_id,
            disk_id,
            repair: RepairPacer::new(settings.repair_bytes_per_second),
            settings,
            engine,
            claims: Arc::default(),
            space_limits: Arc::default(),
            children: VecDeque::new(),
            now: Now::default(),
            view,
            map,
            cluster_version: 0,
            write_pressure: 0.0,
            is_drained: false,
            drained_nodes: Vec::new(),
            emptied_nodes: Vec::new(),
            tombstones: Arc::default(),
            rollback: RollbackChecks::default(),
            recovery: Default::default(),
            are_peers_stale: true,
            messages: Vec::new(),
            blocked_streams: BTreeSet::new(),
            send_windows: BTreeMap::new(),
            jobs: Vec::new(),
            log_buffer: Vec::new(),
            log_write_number: 1,
            election_count: 0,
            transfer_count: 0,
            tail_count: 0,
            are_tails_full: false,
            are_archives_full: false,
            rng: SmallRng::seed_from_u64(seed),
            flush: SharedFlush::default(),
            transfer_pacer: Pacer::default(),
            congested_until: MonotonicTime::default(),
            snapshot_permit: Arc::new(()),
            snapshot_permit_reserved_until: MonotonicTime::default(),
            snapshot_read_times: Vec::new(),
            shard_finder: ShardFinder::default(),
        }
    }

    /// Returns when the oldest unfinished read of a snapshot started, and forgets the finished ones.
    pub fn find_oldest_snapshot_read(&mut self) -> Option<MonotonicTime> {
        self.snapshot_read_times.retain(|time| Arc::strong_count(time) > 1);
        self.snapshot_read_times.first().map(|time| **time)
    }

    pub fn find_mapped_shard(&self, shard_id: ShardId) -> Option<&ShardDescriptor> {
        self.shard_finder.find_shard(&self.map, shard_id)
    }

    pub fn append_log_record(&mut self, record: &LogRecord) {
        codec::encode_stored_into(record, &mut self.log_buffer);
    }

    /// Moves the repair messages that are due to `messages`.
    pub fn release_repair_messages(&mut self) {
        self.repair.release_messages(self.now.monotonic, self.write_pressure, |message| {
            self.messages.push((message.to.get_node_id(), message))
        });
    }

    pub(crate) fn send_message(&mut self, message: ShardMessage) {
        self.messages.push((message.to.get_node_id(), message));
    }
}
