//! The immutable summary of liveness that workers read.

use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, NodeHealth, NodeId};

use crate::network_health::LOSSY_GAP_COUNT;
use crate::{DiskCondition, Incarnation, ProcessorCondition, SUPPORT_DURATION, WitnessList};

/// Why a node's reads have stayed slow while most peers were fast.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReadFault {
    /// Reads finish, and became slow soon after a peer was. The cause may be the leaders that came from that peer.
    Overload,
    Device,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Support {
    pub epoch: u64,
    /// On the local clock.
    pub expires_at: MonotonicTime,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeerView {
    pub node_id: NodeId,
    /// When the node last became a peer.
    pub added_at: MonotonicTime,
    /// The incarnation that most recently passed the witness check in both directions. Frames from any other
    /// are dropped.
    pub incarnation: Option<Incarnation>,
    /// Whether `witnesses` has gained a reported incarnation since `incarnation` last passed that check.
    pub has_unchecked_witness: bool,
    /// When `incarnation` passed that check.
    pub contacted_at: Option<MonotonicTime>,
    /// Whether heartbeats and frames pass in both directions, and the peer's workers and log make progress.
    /// This is the part of [`PeerView::get_health`] that needs no clock.
    pub is_live: bool,
    /// Until this time, only the wait that follows a start of either node keeps the peer from being live.
    pub starting_until: MonotonicTime,
    /// Since when the peer has been live, and neither lossy nor congested.
    pub healthy_since: Option<MonotonicTime>,
    /// When this incarnation last became live again after a failure.
    pub returned_at: Option<MonotonicTime>,
    /// How often `healthy_since` has ended in this incarnation, without a long healthy period in between.
    pub failure_count: u8,
    /// The network's round trip time, without the time spent in either host. It ignores a burst.
    pub round_trip: Duration,
    /// The part of `round_trip` that is due to queues. Zero unless the peer is live or echoing.
    pub queueing_delay: Duration,
    /// The queueing delay of the latest heartbeat. It shows the end of a stall while `queueing_delay` still decays.
    pub latest_delay: Duration,
    /// The recent delay of a worker's probes, which heartbeats do not show, as a number of gaps in the heartbeats.
    pub probe_gap_count: u8,
    /// The epoch under which this node supports the peer. Only a later view ends it: a worker never judges
    /// its expiry by the clock, because the liveness thread may have extended it meanwhile.
    pub granted_epoch: Option<u64>,
    /// The peer's support for this node, which may have expired.
    pub received_support: Option<Support>,
    /// When the latest heartbeat that showed the peer to be live arrived.
    pub heard_at: MonotonicTime,
    /// When the latest heartbeat with a new echo arrived, healthy or not.
    pub echoed_at: MonotonicTime,
    /// The latest local send time that `incarnation` has echoed. It orders the peer's incarnations.
    pub echoed_time: MonotonicTime,
    pub wall_clock: crate::WallClockSample,
    /// Whether neither node has needed the other for [`SUPPORT_DURATION`], nor did the peer in its latest heartbeat.
    /// It may then be silent without a fault, because its [`crate::PEER_RETENTION`] can expire before the local one.
    pub is_unneeded: bool,
    /// Whether a second process sends heartbeats under the peer's ID. They are ignored.
    pub is_duplicated: bool,
    /// Whether the peer is about to stop.
    pub is_draining: bool,
    /// See [`LivenessView::is_lossy`].
    pub is_lossy: bool,
    /// Since when this link has lost about a third or more of the heartbeats in either direction.
    pub heavy_loss_since: Option<MonotonicTime>,
    pub is_congested: bool,
    /// The queueing delay that all of the peer's links share.
    pub local_delay: Duration,
    pub disk: DiskCondition,
    pub processor: ProcessorCondition,
    pub witnesses: WitnessList,
}

impl PeerView {
    /// Whether heartbeats pass in both directions.
    pub fn is_echoing(&self, now: MonotonicTime) -> bool {
        now - self.echoed_at < SUPPORT_DURATION
    }

    /// Returns `incarnation` if another one is known on its disk. That one may still be running on a copy.
    pub fn find_restart(&self) -> Option<Incarnation> {
        self.incarnation.filter(|current| {
            self.witnesses
                .iter()
                .any(|known| known.incarnation.disk_id == current.disk_id && known.incarnation != *current)
        })
    }

    pub fn has_late_frames(&self) -> bool {
        self.probe_gap_count >= LOSSY_GAP_COUNT / 2
    }

    /// A peer that is down cannot take part in commits with this node, although its frames may arrive.
    pub fn get_health(&self, now: MonotonicTime) -> NodeHealth {
        if self.is_live {
            self.returned_at.map_or(NodeHealth::Live, |time| NodeHealth::Recovered(now - time))
        } else if self.heard_at != MonotonicTime::default() {
            NodeHealth::Down(now - self.heard_at)
        } else if now < self.starting_until {
            NodeHealth::Unknown
        } else {
            NodeHealth::NeverLive(now - self.contacted_at.unwrap_or(self.added_at))
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LivenessView {
    /// False until support granted before a restart has expired and peers have had time to object to the
    /// disk. No replica sends or receives a message before then.
    pub is_started: bool,
    /// Increases with every change that can affect a binding or the choice of a leader.
    pub generation: u64,
    /// Whether a worker, the log or the engine of this node is hung. Its heartbeats then make it down for all peers.
    pub is_stalled: bool,
    /// If present, `disk.is_slow` is set too.
    pub read_fault: Option<ReadFault>,
    /// Whether this node is about to stop.
    pub is_draining: bool,
    /// When `is_draining` was first published.
    pub drain_started_at: Option<MonotonicTime>,
    /// Whether nearly all of this node's links lose packets or delay frames, or its links to both other voters of a
    /// shard delay frames.
    pub is_lossy: bool,
    /// Whether packets queue much longer at this node than at its peers.
    pub is_congested: bool,
    /// Since when `is_lossy` or `is_congested` has been set.
    pub network_impaired_since: Option<MonotonicTime>,
    /// The queueing delay that the paths to all live or echoing peers share. It arises at this node's own link.
    pub local_delay: Duration,
    pub disk: DiskCondition,
    pub processor: ProcessorCondition,
    pub wall_clock: crate::LocalWallClock,
    pub peers: crate::PeerViews,
}

impl LivenessView {
    /// Whether the two views may share a generation.
    pub(crate) fn is_equivalent(&self, other: &LivenessView) -> bool {
        let summarize_node = |view: &LivenessView| {
            (
                view.is_started,
                view.is_draining,
                view.is_lossy,
                view.is_congested,
                view.disk.is_slow,
                view.read_fault,
                view.processor.shedding_level,
            )
        };
        let summarize_peer = |peer: &PeerView| {
            let received_epoch = peer.received_support.map(|support| support.epoch);
            (
                peer.node_id,
                peer.incarnation,
                peer.is_live,
                peer.is_lossy,
                peer.is_congested,
                peer.granted_epoch,
                received_epoch,
                peer.is_draining,
                peer.disk.is_slow,
                peer.processor.shedding_level,
            )
        };
        summarize_node(self) == summarize_node(other)
            && self.peers.iter().map(summarize_peer).eq(other.peers.iter().map(summarize_peer))
    }

    /// The health of a node that is no peer is unknown.
    pub fn get_peer_health(&self, now: MonotonicTime, node_id: NodeId) -> NodeHealth {
        self.find_peer(node_id).map_or(NodeHealth::Unknown, |peer| peer.get_health(now))
    }

    #[inline]
    pub fn find_peer(&self, node_id: NodeId) -> Option<&PeerView> {
        self.peers.find_peer(node_id)
    }

    #[inline]
    pub fn find_live_peer(&self, node_id: NodeId) -> Option<&PeerView> {
        self.find_peer(node_id).filter(|peer| peer.is_live)
    }
}
