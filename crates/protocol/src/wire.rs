//! The native protocol between a client and a node.
//!
//! A connection carries frames: a 4-byte little-endian length, then one encoded message. Both sides first
//! send a [`crate::Hello`]. A client then sends [`Request`]s, and the node answers each once, in any order.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    BucketState, CatalogEntry, ClusterMap, ControlResponse, EncodedRecord, Location, NodeId, NodeInspection,
    PartPage, Position, RecoveryOrder, ReplicaStatus, ScanResponse, ShardDescriptor, ShardId, ShardRequest,
    WriteOutcome,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Chosen by the client and echoed in the response.
    pub id: u64,
    /// The node does not start the request later than this after receiving it.
    pub timeout_ms: u32,
    #[serde(serialize_with = "crate::tag_unless_hot")]
    pub body: RequestBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestBody {
    Shard(ShardId, ShardRequest),
    /// Returns `Pong`.
    Ping,
    /// Returns `Map`: the registry and the controller from the node's copy, and consecutive shards from the one that
    /// contains `start`. The node may return fewer than `max_shard_count`, but at least one unless that is 0.
    GetMap {
        start: Position,
        max_shard_count: u32,
    },
    /// Returns `CachedBucket`: the node's copy, which may be stale or missing.
    GetCachedBucket {
        name: String,
    },
    /// Returns `Replicas` for the shards of one worker, numbered from 0.
    GetReplicas {
        worker_index: u32,
    },
    /// Like `Shard`, for a client that cannot reach the leader. A follower passes the request on, and returns the
    /// leader's answer.
    Relay(ShardId, Box<ShardRequest>),
    /// Returns `Inspection`.
    InspectReplica {
        shard_id: ShardId,
    },
    /// Returns `RecoveryStarted`.
    RecoverReplica(Box<RecoveryOrder>),
    /// From a node: its map without shards. Returns `Map`: the receiver's, likewise.
    ExchangeRegistry(Arc<ClusterMap>),
    /// Reserves an index of the positional encoding.
    Retired,
    /// Returns `CachedBuckets`: a [page](crate::paging) of up to 1,000 entries of the node's copy of the catalog, by name.
    ListCachedBuckets {
        start_after: String,
        /// Omits the entries up to this version. Release 0.4.0 ignores it.
        #[serde(default, with = "crate::codec::tagged_only")]
        after_version: u64,
    },
    /// Like `GetMap`, for the shards that contain `positions`.
    GetShards {
        #[serde(deserialize_with = "deserialize_positions")]
        positions: Vec<Position>,
    },
    /// For a proxy. Returns `Executed`, or the node's `Record` for `GetObject`.
    Execute(crate::EncodedOperation),
    /// Returns `RecoveryStarted`, or `Done` without `other_voters`.
    RecoverOldRows(Box<crate::OldRowsOrder>),
    /// Returns `OutageId`.
    GetOutageId {
        node_id: NodeId,
    },
    /// Returns `Done`. If `outage_id` is current, the receiver stops waiting for `node_id` to rule out a lost write.
    WaiveOutage {
        node_id: NodeId,
        outage_id: u64,
    },
    /// Returns `ClusterVersion`.
    GetClusterVersion,
    /// Like `RecoverReplica`. The list must be empty.
    RecoverReplicaWithDeletions(Box<RecoveryOrder>, Vec<crate::BucketDeletion>),
    /// Returns `Map`: the receiver's registry, which gets these nodes shortly afterwards. Refused while the receiver
    /// reaches the controller.
    AnnounceNodes(Vec<crate::NodeInfo>),
    /// For a node that belongs to no cluster. Returns `EmptyDisk`.
    Bootstrap(Box<crate::BootstrapRequest>),
    /// Returns `RecoveryState`.
    GetRecoveryState,
    /// Returns `Done` once the fence is durable and its replicas have stopped. Raises the node's cluster version to 7.
    StoreRecoveryFence(Box<crate::RecoveryFence>),
    /// Returns `Control`. Refused below cluster version 7.
    QueryCatalog(crate::CatalogQuery),
    /// From the controller, for a node whose next report is delayed. Returns `Done`.
    AnnounceCatalogVersion(u64),
    /// Returns `HotKeys` for the shards of one worker, numbered from 0. Refused below cluster version 7.
    GetHotKeys {
        worker_index: u32,
    },
    /// Returns `BucketIds`: the buckets with versioning in the node's stored descriptors of this range, which is one shard's.
    ListVersionedBuckets(Box<crate::PositionRange>),
    /// Returns `Done`. The controller's survivor keeps this page of entries in memory for the [`RecoveryOrder`] of `epoch`.
    StageCatalogEntries {
        epoch: crate::RecoveryEpoch,
        entries: Vec<CatalogEntry>,
        /// From the inventory.
        credentials: Vec<crate::Credential>,
    },
    /// From a node. Returns `MapChanges`.
    SyncMap(Box<crate::MapSync>),
    /// From a node. Returns `Digests`.
    GetDigests,
}

/// The most positions in a [`RequestBody::GetShards`].
pub const MAX_POSITION_COUNT: usize = 256;

fn deserialize_positions<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<Position>, D::Error> {
    arrayvec::ArrayVec::<Position, MAX_POSITION_COUNT>::deserialize(deserializer).map(Vec::from_iter)
}

impl RequestBody {
    /// Estimates the memory of the decoded request, whose encoding has `encoded_bytes`.
    pub fn estimate_size_bytes(&self, encoded_bytes: usize) -> usize {
        match self {
            RequestBody::Shard(_, request) => request.estimate_size_bytes(encoded_bytes),
            RequestBody::Relay(_, request) => request.estimate_size_bytes(encoded_bytes),
            RequestBody::GetShards { positions } => encoded_bytes + size_of_val(&positions[..]),
            _ => encoded_bytes,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    pub id: u64,
    #[serde(serialize_with = "crate::version_6::serialize_result")]
    pub result: Result<Reply, Rejection>,
    /// The longest that a busy node lets a request or a response wait for others to share its packet. See
    /// [`crate::WritePacer`].
    pub request_interval_ms: u8,
    /// How long the node had the request. The rest of its latency is the round trip, with any queues on the way.
    pub service_time_ms: u16,
    /// With a redirect: the leaders of the other shards of the node's worker, which tend to move together. `None`
    /// if the node is cut off from the shard's other replicas. With a relayed result: its leader.
    pub leader_hints: Box<[(ShardId, Option<NodeId>)]>,
    /// This node or one of its peers, if packets queue at that one. Clients then reach it through followers.
    pub congested_node: Option<NodeId>,
}

impl Response {
    pub fn new(id: u64, result: Result<Reply, Rejection>) -> Response {
        Response {
            id,
            result,
            request_interval_ms: 0,
            service_time_ms: 0,
            leader_hints: Box::default(),
            congested_node: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Record(Option<EncodedRecord>),
    Outcome(#[serde(serialize_with = "WriteOutcome::serialize_reply")] WriteOutcome),
    Scan(ScanResponse),
    /// The shard's state for the bucket after the request. `is_empty` is set only if the state is not `Open`
    /// and the shard holds no object of the bucket.
    BucketState {
        attempt: u64,
        state: BucketState,
        is_empty: bool,
        /// The shard's counter. Unless the state is `Open`, no write to the bucket has used a higher one.
        version_counter: u64,
        /// The end of the range that this reply covers. A later split passes the state on to the child.
        shard_end: Position,
    },
    Control(Box<ControlResponse>),
    VerificationStarted {
        log_index: u64,
        /// The nodes of the voters and of the extra copy.
        nodes: Vec<NodeId>,
    },
    Descriptor(Box<ShardDescriptor>),
    /// `None` if the upload does not exist.
    Parts(Option<PartPage>),
    /// Whether a deleted bucket has outcomes or garbage from the start of a scan's range up to `reached`.
    RemainingRows {
        has_rows: bool,
        reached: Position,
        /// Every request ID below this time is expired.
        horizon_ms: u64,
        /// At most `horizon_ms`. Unless `has_rows`, the ID of every purged outcome is below this time.
        used_end_ms: u64,
        /// Covers the ID of every purged outcome.
        used_times: Box<crate::UsedTimes>,
    },
    Locations(Vec<Location>),
    Done,
    Pong,
    Map(Arc<ClusterMap>),
    CachedBucket(Option<Box<CatalogEntry>>),
    Replicas {
        worker_count: u32,
        replicas: Vec<ReplicaStatus>,
        peers: Box<crate::PeerObservations>,
    },
    Inspection(Box<NodeInspection>),
    RecoveryStarted,
    CachedBuckets(Vec<CatalogEntry>),
    /// A proxy's answer to `GetMap`: the client sends every operation as `Execute`.
    Proxy,
    Executed(Box<Result<crate::Output, crate::Error>>),
    /// Changes when the receiver hears from the requested node, or restarts.
    OutageId(u64),
    ClusterVersion(u32),
    BucketSettings(Box<crate::BucketSettings>),
    EmptyDisk(crate::DiskId),
    RecoveryState(Box<crate::RecoveryState>),
    DeleteMarker(Box<crate::ObjectVersion>),
    ChangeLog(Box<crate::ChangeLogReply>),
    BulkPage(Box<crate::BulkPage>),
    ShardUsage(Box<crate::ShardUsage>),
    UsagePage(Box<crate::UsagePage>),
    HotKeys {
        worker_count: u32,
        hot_keys: Box<crate::HotKeys>,
    },
    MapChanges(Box<crate::MapChanges>),
    /// Of the node's registry, and of its copy of the catalog. Nodes with equal ones have nothing to exchange.
    Digests {
        registry: u64,
        catalog: u64,
    },
    BucketIds(Vec<crate::BucketId>),
}

/// Why a node did not answer a request. Except after `Indeterminate`, this copy of the request was not
/// executed and never will be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rejection {
    /// A replica that expects an election holds a request, and sends this when another node has won or the
    /// request has timed out.
    NotLeader {
        leader: Option<NodeId>,
    },
    /// The leader lost its term while the request was in progress. A mutation may still commit.
    Indeterminate,
    Overloaded {
        retry_after_ms: u32,
    },
    /// The position is outside the shard's range, or the node has no replica of the shard. Holds what the node knows
    /// of the shard and the position: committed descriptors, which may be older than the client's.
    WrongShard(Vec<ShardDescriptor>),
    /// A deletion of the bucket is being decided.
    BucketFenced,
    /// The bucket ID is deleted, and the shard has no outcome for the request.
    BucketDeleted,
    InsufficientStorage,
    InvalidArgument(String),
    PermissionDenied(String),
    /// A [`Response`] for wire version 6 has `InvalidArgument` instead.
    QuotaExceeded(String),
}
