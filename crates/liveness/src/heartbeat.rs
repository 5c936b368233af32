//! The inputs of liveness: heartbeats from peers and reports from local workers.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::{ClusterId, DiskFullness, MonotonicTime, NodeId};

use crate::{Incarnation, ProbeReport, ProcessorCondition, Witness, WitnessList};

/// One datagram. It may be lost, duplicated, reordered or delayed without limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub cluster_id: ClusterId,
    pub from: NodeId,
    pub to: NodeId,
    /// Set by the receiver's host: how long the datagram waited in the socket. It affects only the delay estimate.
    #[serde(skip)]
    pub socket_delay: Duration,
    pub(crate) sender: Witness,
    /// Consecutive within one incarnation, for each receiver.
    pub(crate) round: u64,
    /// On the sender's clock. The receiver only echoes it.
    pub(crate) sent_at: MonotonicTime,
    pub(crate) wall_ms: u64,
    /// Whether the sender's workers and log make progress, and frames pass in both directions.
    pub(crate) is_healthy: bool,
    pub(crate) is_draining: bool,
    /// See [`crate::LivenessView::is_lossy`].
    pub(crate) is_lossy: bool,
    pub(crate) is_congested: bool,
    pub(crate) local_delay: Duration,
    /// The gaps that loss has left in the receiver's recent heartbeats to the sender.
    pub(crate) gap_count: u8,
    /// Whether a replica of the sender needs the receiver, which then keeps the sender as a peer.
    pub(crate) is_needed: bool,
    pub(crate) disk: DiskCondition,
    pub(crate) processor: ProcessorCondition,
    /// What the sender has seen of the receiver's disks.
    pub(crate) witnesses: WitnessList,
    pub(crate) echo: Option<Echo>,
}

/// Acknowledges the latest heartbeat received, which proves connectivity in both directions and that its
/// witnesses were checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Echo {
    pub nonce: u64,
    pub sent_at: MonotonicTime,
    /// The time from the arrival of the echoed heartbeat until this one was sent.
    pub hold_time: Duration,
    /// The support's epoch, and its duration from the arrival of the echoed heartbeat.
    pub support: Option<(u64, Duration)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskCondition {
    /// The recent time from submitting a log write to its sync.
    pub sync_latency: Duration,
    /// The time that a write and sync take whatever their size. Admitting fewer writes would not shorten it.
    pub base_latency: Duration,
    /// The node's write pressure in hundredths, by which leaders pace the writes that it follows.
    pub write_pressure_percent: u8,
    /// Whether the disk has been slow for long enough that leaders should avoid the node.
    pub is_slow: bool,
    /// Whether a repair or the warming of its cache takes the node's spare bandwidth, or it is repairing damaged or missing rows.
    pub is_repairing: bool,
    /// Whether too little space is left for new objects.
    pub fullness: DiskFullness,
}

impl DiskCondition {
    pub(crate) fn merge_worst(self, other: DiskCondition) -> DiskCondition {
        DiskCondition {
            sync_latency: self.sync_latency.max(other.sync_latency),
            base_latency: self.base_latency.max(other.base_latency),
            write_pressure_percent: self.write_pressure_percent.max(other.write_pressure_percent),
            is_slow: self.is_slow || other.is_slow,
            is_repairing: self.is_repairing || other.is_repairing,
            fullness: self.fullness.max(other.fullness),
        }
    }
}

/// The state of a worker's read jobs, over the last seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReadState {
    #[default]
    Fast,
    /// Many are outstanding, and all that finish are slow.
    Delayed,
    /// Some are outstanding, and none finishes.
    Stalled,
}

/// Sent by each worker every [`crate::HEARTBEAT_INTERVAL`]. Its arrival shows that the worker runs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WorkerReport {
    pub worker_index: usize,
    pub log_sequence: u64,
    /// When the worker submitted its oldest log write that is not synced yet.
    pub unsynced_since: Option<MonotonicTime>,
    pub disk: DiskCondition,
    /// The time since a flush or a merge last asked to write.
    pub engine_idle_time: Duration,
    /// Whether a shard of the worker has no quorum of other nodes that accept writes. Set only while this one accepts none.
    pub is_needed_for_quorum: bool,
    pub reads: ReadState,
    /// Whether a recent read has waited long for the device. Delayed jobs may otherwise lack processor time.
    pub has_slow_device_reads: bool,
    /// Whether requests wait so long for the worker that it limits them.
    pub is_overloaded: bool,
    /// The senders of the frames received since the previous report.
    pub senders: Vec<(NodeId, Witness)>,
    /// Incarnations of this node or of its peers that other nodes have seen.
    pub reported_incarnations: Vec<(NodeId, Incarnation)>,
    pub probes: Vec<ProbeReport>,
    /// The highest [`crate::PeerView::probe_gap_count`] that the links to all other voters of one shard reach.
    pub shard_gap_count: u8,
    /// The nodes that the worker's replicas need, or `None` if they are as last reported.
    pub peers: Option<BTreeSet<NodeId>>,
}
