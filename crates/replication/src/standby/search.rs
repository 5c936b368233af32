//! The search for nodes that can take a standby. Only its peers know a node's health, so the searching node makes each
//! candidate a peer. The search has no other state: a leader and a stopping node that waits for it reach the same result.

use std::time::Duration;

use zonemeta_liveness::PeerView;
use zonemeta_protocol::{DiskFullness, DiskId, MonotonicTime, NodeId, ShardId};

use crate::ReplicaContext;

/// A voter's standbys are spread over this many nodes. More would divide the retained entries further, but each
/// adds about ten peers to every node.
const PREFERRED_CANDIDATE_COUNT: usize = 2;
const MAX_CANDIDATE_COUNT: usize = 8;
/// A new peer gets this long to become live, before the search continues with the next candidate.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(1);
/// A zone without a stable peer counts as lost once this many of its peers have failed.
const LOST_ZONE_PEER_COUNT: usize = 3;

/// The state of a search in one zone.
#[derive(Default)]
pub(crate) struct ZoneSearch {
    /// The candidates that must be peers.
    pub contacted_nodes: Vec<NodeId>,
    /// Present once enough candidates are suitable.
    pub selected_nodes: Option<Vec<(NodeId, DiskId)>>,
    /// Whether enough candidates are suitable, or have not had the time to answer.
    pub may_succeed: bool,
}

impl ReplicaContext {
    pub(crate) fn is_node_drained(&self, node_id: NodeId) -> bool {
        self.drained_nodes.binary_search(&node_id).is_ok()
    }

    /// A lossy node loses packets on all its links, which is no evidence against its peers.
    fn has_packet_loss(&self, peer: &PeerView) -> bool {
        peer.is_lossy || peer.heavy_loss_since.is_some() && !self.view.is_lossy
    }

    pub(crate) fn can_host_standby(&self, peer: &PeerView) -> bool {
        self.is_usable_candidate(peer) && !self.has_packet_loss(peer)
    }

    fn is_usable_candidate(&self, peer: &PeerView) -> bool {
        peer.is_live
            && !peer.is_draining
            && peer.disk.fullness == DiskFullness::Available
            && self.rollback.suspensions.find_link(peer.node_id).is_none()
    }

    /// Searches for one node in the zone of the live voter on `voter_node`. With `allows_lossy_node`, one that loses
    /// packets is the last resort.
    pub(crate) fn search_live_zone(
        &self,
        shard_id: ShardId,
        voter_node: NodeId,
        allows_lossy_node: bool,
        is_excluded: impl Fn(NodeId) -> bool,
    ) -> ZoneSearch {
        let mut candidates = self.list_candidates(voter_node, MAX_CANDIDATE_COUNT, is_excluded);
        let rank_node = |&node_id: &NodeId| {
            (self.is_node_drained(node_id), self.map.are_in_same_failure_domain(node_id, voter_node))
        };
        if let Some(preferred) = candidates.get_mut(..PREFERRED_CANDIDATE_COUNT)
            && preferred.first().map(rank_node) == preferred.last().map(rank_node)
        {
            // The IDs of a node's shards follow a pattern, which their lowest bit alone would keep.
            preferred.rotate_left(shard_id.0.count_ones() as usize % PREFERRED_CANDIDATE_COUNT);
        }
        let mut search = self.select_candidates(candidates, 1);
        if allows_lossy_node && !search.may_succeed {
            let peers = search.contacted_nodes.iter().filter_map(|&node_id| self.view.find_peer(node_id));
            let mut usable_peers = peers.filter(|peer| self.is_usable_candidate(peer));
            search.selected_nodes =
                usable_peers.find_map(|peer| Some(vec![(peer.node_id, peer.incarnation?.disk_id)]));
            search.may_succeed = search.selected_nodes.is_some();
        }
        search
    }

    /// Searches for two nodes in the zone of the absent voter on `voter_node`. Each silent peer costs heartbeats and a
    /// suspension, so the search is limited until a peer in that zone has been healthy for `min_healthy_time`. Without
    /// that time, a zone's return would start a search for each of its voters, just before they are in sync.
    pub(crate) fn search_absent_zone(
        &self,
        voter_node: NodeId,
        min_healthy_time: Duration,
        is_excluded: impl Fn(NodeId) -> bool,
    ) -> ZoneSearch {
        let now = self.now.monotonic;
        let peers = self.view.peers.iter().filter(|peer| self.map.are_in_same_zone(peer.node_id, voter_node));
        let is_stable = |peer: &PeerView| {
            !peer.is_draining
                && !self.has_packet_loss(peer)
                && peer.healthy_since.is_some_and(|time| now - time >= min_healthy_time)
        };
        // A new candidate has not had the time to become stable.
        let has_failed = |peer: &&PeerView| {
            !peer.is_unneeded
                && peer.heard_at != MonotonicTime::default()
                && now - peer.added_at >= min_healthy_time + CONTACT_TIMEOUT
        };
        let max_count = if peers.clone().any(is_stable) {
            MAX_CANDIDATE_COUNT
        } else if peers.filter(has_failed).count() < LOST_ZONE_PEER_COUNT {
            PREFERRED_CANDIDATE_COUNT
        } else {
            return ZoneSearch::default();
        };
        self.select_candidates(self.list_candidates(voter_node, max_count, is_excluded), 2)
    }

    /// The order depends only on `voter_node`, so that the standbys of all its shards share a few connections.
    /// Drained nodes come last, because they may be switched off soon.
    fn list_candidates(
        &self,
        voter_node: NodeId,
        max_count: usize,
        is_excluded: impl Fn(NodeId) -> bool,
    ) -> Vec<NodeId> {
        let iter_neighbors = |is_drained| {
            let neighbors = self
                .map
                .find_node(voter_node)
                .into_iter()
                .flat_map(|node| self.map.iter_zone_neighbors(node));
            neighbors.map(|node| node.id).filter(move |&id| self.is_node_drained(id) == is_drained)
        };
        [false, true]
            .into_iter()
            .flat_map(iter_neighbors)
            .filter(|&id| id != self.node_id && !self.emptied_nodes.contains(&id) && !is_excluded(id))
            .take(max_count)
            .collect()
    }

    fn select_candidates(&self, candidates: Vec<NodeId>, required_count: usize) -> ZoneSearch {
        if candidates.len() < required_count {
            return ZoneSearch::default();
        }
        let (mut contacted_nodes, mut suitable_nodes, mut pending_count) = (Vec::new(), Vec::new(), 0);
        for node_id in candidates {
            contacted_nodes.push(node_id);
            match self.view.find_peer(node_id) {
                Some(peer) if self.can_host_standby(peer) => {
                    suitable_nodes.extend(peer.incarnation.map(|incarnation| (node_id, incarnation.disk_id)))
                }
                Some(peer) if peer.is_live || self.now.monotonic - peer.added_at >= CONTACT_TIMEOUT => {}
                _ => pending_count += 1,
            }
            if suitable_nodes.len() + pending_count == required_count {
                let selected_nodes = (pending_count == 0).then_some(suitable_nodes);
                return ZoneSearch { contacted_nodes, selected_nodes, may_succeed: true };
            }
        }
        ZoneSearch { contacted_nodes, ..ZoneSearch::default() }
    }
}
