//! The settings of a node.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use zonemeta_memory::MemoryPool;
use zonemeta_protocol::{ClusterId, ClusterMap, NodeId, NodeInfo, ShardId, WIRE_VERSION};
use zonemeta_replication::ReplicationSettings;
use zonemeta_storage::LogOptions;

#[derive(Clone, Debug)]
pub struct NodeSettings {
    pub node_id: NodeId,
    /// The only cluster that the node joins or serves, if its configuration or certificate names one.
    pub cluster_id: Option<ClusterId>,
    /// The nodes with which the cluster bootstraps. Their addresses override the stored ones.
    pub initial_nodes: Vec<NodeInfo>,
    /// `None` stands for the host of the node's address.
    pub failure_domain: Option<String>,
    pub data_directory: PathBuf,
    pub worker_count: usize,
    /// Used only at bootstrap.
    pub shards_per_node: usize,
    /// Replaces the map that bootstrap would plan, so that a simulation can start from any placement.
    pub initial_map: Option<Arc<ClusterMap>>,
    /// Used only at bootstrap. A simulation lowers it to start a cluster that has not been upgraded yet.
    pub initial_cluster_version: u32,
    pub outcome_retention: Duration,
    pub garbage_grace_period: Duration,
    /// Log bytes between two checkpoints. It bounds the replay at a restart, whatever one shard does.
    pub checkpoint_bytes: u64,
    /// Writes continue up to this much unreleased log, however small `checkpoint_bytes` is. It replays in a moment.
    pub min_replay_bytes: u64,
    /// Memory for entries that a follower still lacks. Beyond it, the follower needs a snapshot.
    pub retained_log_bytes: usize,
    /// For requests and the catalog. No other node may share it.
    pub memory: MemoryPool,
    /// Memory for the bucket catalog. While this node leads the controller, it refuses new names beyond it.
    pub catalog_bytes: usize,
    /// Puts are refused when less is free. Defaults to 5% of the disk, up to 4 GiB. The node raises it to what its
    /// log, flushes and merges need.
    pub min_free_bytes: Option<u64>,
    /// A worker that receives this many Raft messages in 50 ms delays its own to batch them. The default is
    /// above what a few sequential clients cause, so their latency does not grow.
    pub busy_message_count: usize,
    /// The requests that a worker evaluates per round, in units of one cached get. At least 1. Longer rounds
    /// make larger batches under overload, and delay peer frames more.
    pub round_cost: usize,
    /// The data that a worker may have in transit to a peer before it has measured their link.
    pub initial_send_window_bytes: usize,
    /// From this latency on, [`crate::Worker::take_slow_requests`] reports a request.
    pub slow_request_threshold: Duration,
    /// The shards whose replicas start in quarantine.
    pub quarantined_shards: BTreeSet<ShardId>,
    pub log: LogOptions,
    pub replication: ReplicationSettings,
}

impl NodeSettings {
    pub const DEFAULT_SLOW_REQUEST_THRESHOLD: Duration = Duration::from_millis(250);

    /// Returns the size of the unreleased log at which the node stops admitting writes.
    pub(crate) fn compute_max_replay_bytes(&self) -> u64 {
        self.checkpoint_bytes.saturating_mul(3).max(self.min_replay_bytes)
    }

    pub fn new(node_id: NodeId, initial_nodes: Vec<NodeInfo>, data_directory: PathBuf) -> NodeSettings {
        NodeSettings {
            node_id,
            initial_nodes,
            failure_domain: None,
            data_directory,
            worker_count: 1,
            shards_per_node: 16,
            cluster_id: None,
            initial_map: None,
            initial_cluster_version: WIRE_VERSION,
            outcome_retention: Duration::from_secs(3600),
            garbage_grace_period: Duration::from_secs(3600),
            checkpoint_bytes: 48 << 20,
            min_replay_bytes: 24 << 20,
            retained_log_bytes: 256 << 20,
            memory: MemoryPool::default(),
            catalog_bytes: usize::MAX,
            min_free_bytes: None,
            busy_message_count: 150,
            round_cost: 1024,
            initial_send_window_bytes: 64 << 10,
            slow_request_threshold: NodeSettings::DEFAULT_SLOW_REQUEST_THRESHOLD,
            quarantined_shards: BTreeSet::new(),
            log: LogOptions::default(),
            replication: ReplicationSettings::default(),
        }
    }
}
