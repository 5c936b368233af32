//! A node that stops gracefully has its peers suspend their links first, so that no other failure at that moment
//! makes a shard wait.

use std::collections::BTreeSet;
use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, NodeId};

use crate::{HEARTBEAT_INTERVAL, LivenessView};

/// A peer that reaches no arbiter never acknowledges.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(1);
/// For this long after its last announcement, the frames of a departing process resume no link. One that
/// keeps running counts toward no quorum meanwhile.
pub(super) const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Departure {
    deadline: MonotonicTime,
    send_at: MonotonicTime,
    pub awaited_peers: BTreeSet<NodeId>,
}

impl Departure {
    pub fn new(now: MonotonicTime, view: &LivenessView) -> Departure {
        let awaited_peers = view.peers.iter().map(|peer| peer.node_id).collect();
        Departure { deadline: now + DEPARTURE_TIMEOUT, send_at: now, awaited_peers }
    }

    /// Returns the peers that are due an announcement.
    pub fn take_due_peers(&mut self, now: MonotonicTime, view: &LivenessView) -> Vec<NodeId> {
        let is_staying = |&id: &NodeId| view.find_live_peer(id).is_some_and(|peer| !peer.is_draining);
        self.awaited_peers.retain(|id| now < self.deadline && is_staying(id));
        if now < self.send_at {
            return Vec::new();
        }
        self.send_at = now + HEARTBEAT_INTERVAL;
        self.awaited_peers.iter().copied().collect()
    }
}
