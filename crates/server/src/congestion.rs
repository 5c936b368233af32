//! Spaces writes by how long packets queue between this node and each peer.
//!
//! A network that is short of packets per second delays heartbeats as much as requests, until leases expire.
//! Fewer and larger writes keep its queues short. Each interval is proportional to the queueing delay, so the two
//! settle together. journal/congestion.md has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use zonemeta_liveness::LivenessView;
use zonemeta_protocol::NodeId;

/// A write waits for an interval in each direction between the leader and a follower.
const MAX_PEER_INTERVAL: Duration = Duration::from_millis(25);
/// Clients limit it further, to a fraction of their timeout.
const MAX_CLIENT_INTERVAL: Duration = Duration::from_millis(60);

/// The queueing delay of the round trip to each live peer.
#[derive(Clone, Default)]
pub(crate) struct Congestion(pub BTreeMap<NodeId, Duration>);

impl Congestion {
    pub fn from_view(view: &LivenessView) -> Congestion {
        let live_peers = view.peers.iter().filter(|peer| peer.is_live);
        Congestion(live_peers.map(|peer| (peer.node_id, peer.queueing_delay)).collect())
    }

    /// The delay that all paths share arises at this node's own link, which its clients use too.
    pub fn get_local_delay(&self) -> Duration {
        self.0.values().copied().min().unwrap_or_default()
    }

    pub fn get_client_interval(&self) -> Duration {
        (2 * self.get_local_delay()).min(MAX_CLIENT_INTERVAL)
    }

    pub fn get_peer_interval(&self, peer_id: NodeId) -> Duration {
        self.0.get(&peer_id).map_or(Duration::ZERO, |&delay| delay.min(MAX_PEER_INTERVAL))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pace_clients_only_if_every_path_is_congested() {
        let build_congestion = |delays_ms: [u64; 2]| {
            Congestion([NodeId(1), NodeId(2)].into_iter().zip(delays_ms.map(Duration::from_millis)).collect())
        };
        let congestion = build_congestion([0, 100]);
        assert_eq!(congestion.get_client_interval(), Duration::ZERO);
        assert_eq!(congestion.get_peer_interval(NodeId(1)), Duration::ZERO);
        assert_eq!(congestion.get_peer_interval(NodeId(2)), MAX_PEER_INTERVAL);
        assert_eq!(build_congestion([10, 100]).get_client_interval(), Duration::from_millis(20));
    }
}
