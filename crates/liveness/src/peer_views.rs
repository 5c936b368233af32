//! The peers in a [`crate::LivenessView`], with an index and the summaries that every request or round reads.

use std::ops::Deref;

use zonemeta_protocol::NodeId;

use crate::PeerView;

/// Sorted by node ID.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeerViews {
    peers: Vec<PeerView>,
    /// One per peer. A search of `peers` would load a cache line at each step.
    node_ids: Vec<NodeId>,
    max_write_pressure_percent: u8,
}

impl PeerViews {
    pub fn find_peer(&self, node_id: NodeId) -> Option<&PeerView> {
        self.peers.get(self.node_ids.binary_search(&node_id).ok()?)
    }

    pub fn get_max_write_pressure_percent(&self) -> u8 {
        self.max_write_pressure_percent
    }
}

impl From<Vec<PeerView>> for PeerViews {
    fn from(peers: Vec<PeerView>) -> PeerViews {
        let pressures = peers.iter().map(|peer| peer.disk.write_pressure_percent);
        PeerViews {
            node_ids: peers.iter().map(|peer| peer.node_id).collect(),
            max_write_pressure_percent: pressures.max().unwrap_or(0),
            peers,
        }
    }
}

impl Deref for PeerViews {
    type Target = [PeerView];

    #[inline]
    fn deref(&self) -> &[PeerView] {
        &self.peers
    }
}

impl<'a> IntoIterator for &'a PeerViews {
    type Item = &'a PeerView;
    type IntoIter = std::slice::Iter<'a, PeerView>;

    fn into_iter(self) -> Self::IntoIter {
        self.peers.iter()
    }
}
