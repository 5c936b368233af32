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
    ///
    /// The nodes that would fail with either end of the link come last.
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
        let is_colocated = |&id: &NodeId| {
            [key.node_id, key.peer_id].iter().any(|&end| map.are_in_same_failure_domain(id, end))
        };
        for node_ids in zones.values_mut() {
            node_ids.sort_by_cached_key(is_colocated);
            let preferred = node_ids.iter().take_while(|id| is_colocated(id) == is_colocated(&node_ids[0]));
            candidates.extend(preferred.take(CANDIDATES_PER_ZONE));
            if self.round_count > 0 && !node_ids.iter().any(|id| self.responsive_nodes.contains(id)) {
                candidates.extend(node_ids.iter().find(|&&id| view.find_live_peer(id).is_some()));
                candidates.insert(node_ids[(CANDIDATES_PER_ZONE + self.round_count - 1) % node_ids.len()]);
            }
        }
        self.round_count += 1;
        candidates
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::NodeInfo;

    use super::*;

    #[test]
    fn ask_nodes_on_the_local_host_only_if_no_other_answers() {
        let describe_node =
            |(id, host)| NodeInfo { id: NodeId(id), zone: "a".to_owned(), address: format!("{host}:{id}") };
        let nodes = [(1, "first"), (2, "first"), (3, "first"), (4, "second")].map(describe_node).into();
        let (map, mut search) = (ClusterMap { nodes, ..ClusterMap::default() }, CandidateSearch::default());
        let key = SuspensionKey { node_id: NodeId(1), peer_id: NodeId(9), id: 0 };
        for expected in [&[4][..], &[3, 4]] {
            let candidates = search.take_candidates(key, Vec::new(), &LivenessView::default(), &map);
            assert_eq!(Vec::from_iter(candidates.iter().map(|id| id.0)), expected);
        }
    }
}
