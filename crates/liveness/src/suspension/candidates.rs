//! The nodes that a suspension asks to be its arbiters.

use std::collections::{BTreeMap, BTreeSet};

use zonemeta_protocol::{ClusterMap, NodeId};

use super::SuspensionKey;
use crate::LivenessView;

const CANDIDATES_PER_ZONE: usize = 2;

#[derive(Clone, Default)]
pub(super) struct CandidateSearch {
    round_count: usize,
    /// The arbiters and candidates that have most recently answered.
    responsive_nodes: Vec<NodeId>,
}

impl CandidateSearch {
    /// Returns the nodes of each zone that follow the local one in the order of IDs, so that all its links share
    /// connections to a few arbiters, and no node arbitrates for many. For a zone without any of `responsive_nodes`,
    /// each later round adds a live peer and one of the other nodes in turn.
    pub fn take_candidates(
        &mut self,
        key: SuspensionKey,
        responsive_nodes: Vec<NodeId>,
        view: &LivenessView,
        map: &ClusterMap,
    ) -> BTreeSet<NodeId> {
        let (lower, higher) = map.nodes.split_at(map.nodes.partition_point(|node| node.id < key.node_id));
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        for node in higher.iter().chain(lower).filter(|node| node.id != key.node_id && node.id != key.peer_id)
        {
            zones.entry(&node.zone).or_default().push(node.id);
        }
        let previous_nodes = std::mem::replace(&mut self.responsive_nodes, responsive_nodes);
        let mut candidates: BTreeSet<_> =
            previous_nodes.iter().chain(&self.responsive_nodes).copied().collect();
        for node_ids in zones.values() {
            candidates.extend(node_ids.iter().take(CANDIDATES_PER_ZONE));
            if self.round_count > 0 && !node_ids.iter().any(|id| self.responsive_nodes.contains(id)) {
                candidates.extend(node_ids.iter().find(|&&id| view.find_live_peer(id).is_some()));
                candidates.insert(node_ids[(CANDIDATES_PER_ZONE + self.round_count - 1) % node_ids.len()]);
            }
        }
        self.round_count += 1;
        candidates
    }
}
