//! Decides whether a worker holds all of its voters.
//!
//! A node takes part in each split and move that gives it a voter, so its own disk normally shows which it has, and
//! the map only reveals gaps. That fails once it has lost replicas: see [`super::rebuild`].

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use rustc_hash::FxHashMap;
use zonemeta_liveness::PeerView;
use zonemeta_protocol::{ClusterMap, MonotonicTime, NodeId, ShardDescriptor, ShardId};
use zonemeta_replication::{Replica, ReplicaId};

use super::Worker;

/// A node without replicas tries the voters of another shard at this interval, until one answers.
const PEER_ROTATION_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Readiness {
    pub has_all_voters: bool,
    /// While the node hears no other zone: the voters of the shards that the map gives it, or else of any one shard.
    pub expected_peers: BTreeSet<NodeId>,
    has_heard_other_zone: bool,
    /// The replicas that have been current voters or targets of a move in this process. A snapshot or a move does not undo that.
    established_voters: FxHashMap<ShardId, ReplicaId>,
    /// The groups of `scanned_map` that have a replica on this node.
    mapped_groups: Vec<ShardDescriptor>,
    scanned_map: Weak<ClusterMap>,
}

impl Worker {
    /// Call at every tick.
    pub(super) fn check_voters(&mut self) {
        self.update_mapped_groups();
        self.update_expected_peers();
        for (&shard_id, shard) in &self.shards {
            let may_vote = shard.replica.is_voter() || self.may_be_promoted(&shard.replica);
            // One quarantined replica must not take the node out of service.
            if may_vote && shard.replica.has_caught_up_since_start(&self.context)
                || shard.replica.is_quarantined()
            {
                self.readiness.established_voters.insert(shard_id, shard.replica.get_replica_id());
            }
        }
        self.readiness.established_voters.retain(|shard_id, _| self.shards.contains_key(shard_id));
        self.readiness.has_all_voters =
            (self.readiness.has_all_voters || self.is_accepted()) && !self.is_voter_missing();
        self.advance_rebuild();
    }

    fn update_mapped_groups(&mut self) {
        let (map, readiness) = (&self.context.map, &mut self.readiness);
        if readiness.scanned_map.as_ptr() != Arc::as_ptr(map) {
            let groups = map.iter_groups().filter(|group| group.has_replica_on(self.context.node_id));
            (readiness.mapped_groups, readiness.scanned_map) =
                (groups.cloned().collect(), Arc::downgrade(map));
        }
    }

    fn is_in_other_zone(&self, peer: &PeerView) -> bool {
        let find_zone = |node_id| self.context.map.find_node(node_id).map(|node| &node.zone);
        find_zone(self.context.node_id).is_none_or(|zone| find_zone(peer.node_id) != Some(zone))
    }

    /// A present or future voter needs a peer in another zone. A standby or an extra copy may follow a leader in its own.
    fn are_peers_lost(&self, is_lost: impl Fn(&PeerView) -> bool) -> bool {
        let (peers, node_id) = (&self.context.view.peers, self.context.node_id);
        let needs_other_zone = || {
            !self.readiness.expected_peers.is_empty()
                || self.readiness.mapped_groups.iter().any(|group| group.extra_copy != Some(node_id))
        };
        let mut reachable_peers = peers.iter().filter(|peer| !is_lost(peer)).peekable();
        match reachable_peers.peek() {
            None => peers.iter().any(|peer| !peer.is_unneeded),
            Some(_) => {
                !reachable_peers.any(|peer| self.is_in_other_zone(peer))
                    && peers.iter().any(|peer| self.is_in_other_zone(peer))
                    && needs_other_zone()
            }
        }
    }

    /// Whether the node has peers, and none that it needs is live.
    pub(super) fn is_isolated(&self) -> bool {
        self.are_peers_lost(|peer| !peer.is_live)
    }

    /// Whether the node cannot take part in any commit: it is hung, or every peer that it needs is down.
    pub(super) fn is_unreachable(&self) -> bool {
        self.context.view.is_stalled
            || self.are_peers_lost(|peer| peer.get_health(self.context.now.monotonic).is_down())
    }

    /// A node that cannot exchange heartbeats never gets the replica that would give it peers. With these, it counts as
    /// isolated and unreachable, also after the planner has cancelled the moves to it.
    fn update_expected_peers(&mut self) {
        let (now, shards) = (self.context.now.monotonic, &self.context.map.shards);
        let is_heard = |peer: &PeerView| peer.incarnation.is_some() && peer.is_echoing(now);
        let hears_other_zone =
            self.context.view.peers.iter().any(|peer| is_heard(peer) && self.is_in_other_zone(peer));
        let readiness = &mut self.readiness;
        readiness.has_heard_other_zone |= hears_other_zone;
        let is_verified = readiness.has_heard_other_zone && readiness.expected_peers.is_empty();
        let groups = if hears_other_zone || readiness.mapped_groups.is_empty() && is_verified {
            &[]
        } else if readiness.mapped_groups.is_empty() {
            let rotation_count =
                (now - MonotonicTime::default()).div_duration_f64(PEER_ROTATION_INTERVAL) as usize;
            let index = (usize::from(self.context.node_id.0) + rotation_count) % shards.len();
            &shards[index..=index]
        } else {
            &readiness.mapped_groups[..]
        };
        let expected_peers = groups.iter().flat_map(|group| &group.nodes).copied().collect();
        self.context.are_peers_stale |= expected_peers != readiness.expected_peers;
        readiness.expected_peers = expected_peers;
    }

    /// Iterates over the groups of which the map gives this worker a voter or a learner.
    pub(super) fn iter_mapped_groups(&self) -> impl Iterator<Item = &ShardDescriptor> {
        let groups = self.readiness.mapped_groups.iter();
        groups.filter(|group| self.node.assignment.find_shard_worker(group.id) == self.index)
    }

    /// Replicas of a rolled-back disk look complete until a peer objects.
    fn is_accepted(&self) -> bool {
        let view = &self.context.view;
        let is_supported = view.peers.iter().any(|peer| peer.received_support.is_some());
        view.is_started && (is_supported || self.shards.is_empty())
    }

    /// Whether the replica is the target of a move and has a log, so that it may be a voter without knowing it.
    fn may_be_promoted(&self, replica: &Replica) -> bool {
        let pending_move = replica.get_descriptor().pending_move;
        pending_move.is_some_and(|pending| pending.to == self.context.node_id)
            && replica.get_last_entry() != (0, 0)
    }

    /// A replica's own descriptor decides whether it should vote, because the map may be older. The target of a move
    /// counts only until the worker has all voters: one that is created later has no rollback check left when it is promoted.
    fn is_voter_missing(&self) -> bool {
        let node_id = self.context.node_id;
        let is_incomplete = |replica: &Replica| {
            let descriptor = replica.get_descriptor();
            (descriptor.nodes.contains(&node_id)
                || !self.readiness.has_all_voters && self.may_be_promoted(replica))
                && self.readiness.established_voters.get(&descriptor.id) != Some(&replica.get_replica_id())
        };
        self.iter_replicas().any(is_incomplete)
            || self.iter_mapped_groups().any(|group| {
                group.nodes.contains(&node_id)
                    && !self.shards.contains_key(&group.id)
                    // The replica has moved away. Any other removal has started a rebuild.
                    && self.context.tombstones.find_removed_id(group.id).is_none()
                    && !(self.readiness.has_all_voters && self.is_absence_expected(group))
            })
    }

    /// Whether the map has only assumed the nodes of `group`, or the node has its rows: in a parent that has not applied
    /// the split yet, or in a replica that is on its way to this worker.
    fn is_absence_expected(&self, group: &ShardDescriptor) -> bool {
        group.generation == 0
            || group.id != ShardId::CONTROLLER && self.context.claims.is_claimed(&group.range.start)
    }
}
