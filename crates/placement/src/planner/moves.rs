//! Chooses the moves that even out a zone and remove excess peers.

use zonemeta_protocol::ChangeReason;

use super::cluster::Cluster;
use super::plan::Plan;
use super::replicas::{BYTES, COUNT, Move, Replicas, WORK};

/// How many moves of one source are kept for the round.
const MAX_CANDIDATES_PER_SOURCE: usize = 16;
/// A move waits for the next round once earlier ones have reduced its gain below this share.
const MIN_REMAINING_GAIN: f64 = 0.5;

struct Candidate {
    gain: f64,
    replica_move: Move,
    reason: ChangeReason,
}

/// Moves replicas off the nodes that hold far more than their share of the work. It runs before shards are
/// split finely, because fewer and larger ones need fewer moves.
pub fn plan_hotspot_moves(cluster: &Cluster, replicas: &mut Replicas, plan: &mut Plan) -> Vec<Move> {
    let find_reason = |node| replicas.is_hotspot(node).then_some(ChangeReason::ReplicaBalance);
    let source_reasons = (0..cluster.nodes.len()).map(find_reason).collect();
    let target_reasons = vec![None; cluster.nodes.len()];
    let candidates = Search { cluster, replicas, plan, source_reasons, target_reasons }.list_candidates();
    start_moves(cluster, candidates, replicas, plan)
}

/// `unresolved_nodes` marks the nodes that are too busy and that no cheaper change relieves.
pub fn balance_replicas(
    cluster: &Cluster,
    unresolved_nodes: &[bool],
    replicas: &mut Replicas,
    plan: &mut Plan,
) {
    let candidates = Search::new(cluster, unresolved_nodes, replicas, plan).list_candidates();
    start_moves(cluster, candidates, replicas, plan);
}

fn start_moves(
    cluster: &Cluster,
    mut candidates: Vec<Candidate>,
    replicas: &mut Replicas,
    plan: &mut Plan,
) -> Vec<Move> {
    let mut moves = Vec::new();
    sort_by_gain(&mut candidates);
    for Candidate { gain, replica_move, reason } in candidates {
        let Move { shard_index, source, target } = replica_move;
        let shard = &cluster.shards[shard_index];
        if plan.can_send(shard_index)
            && plan.can_receive(target)
            && replicas.has_space(shard, target)
            && !replicas.peers.exceeds_limit(shard.voters, source, target)
            && replicas.compute_source_gain(shard, source)
                + replicas.compute_target_gain(shard, source, target)
                > MIN_REMAINING_GAIN * gain
        {
            replicas.start_move(replica_move, reason, plan);
            moves.push(replica_move);
        }
    }
    moves
}

fn sort_by_gain(candidates: &mut [Candidate]) {
    candidates.sort_by(|a, b| b.gain.total_cmp(&a.gain));
}

/// A move needs a reason at its source or at its target.
struct Search<'a> {
    cluster: &'a Cluster<'a>,
    replicas: &'a Replicas<'a>,
    plan: &'a Plan<'a>,
    /// By node.
    source_reasons: Vec<Option<ChangeReason>>,
    target_reasons: Vec<Option<ChangeReason>>,
}

impl<'a> Search<'a> {
    fn new(cluster: &'a Cluster, unresolved_nodes: &[bool], replicas: &'a Replicas, plan: &'a Plan) -> Self {
        let find_reason = |node: usize, is_outside: &dyn Fn(usize) -> bool| {
            let index = [BYTES, COUNT, WORK].into_iter().find(|&index| is_outside(index))?;
            let reason =
                if index == BYTES { ChangeReason::DiskBalance } else { ChangeReason::ReplicaBalance };
            (cluster.nodes[node].is_available() && cluster.nodes[node].is_measured).then_some(reason)
        };
        let has_excess_peers = replicas.peers.mark_excess_peers();
        let find_source_reason = |node: usize| {
            find_reason(node, &|index| {
                replicas.is_above_range(node, index) || index == WORK && unresolved_nodes[node]
            })
            .or(has_excess_peers[node].then_some(ChangeReason::PeerCount))
        };
        let find_target_reason = |node| find_reason(node, &|index| replicas.is_below_range(node, index));
        let nodes = 0..cluster.nodes.len();
        let source_reasons = nodes.clone().map(find_source_reason).collect();
        Search {
            cluster,
            replicas,
            plan,
            source_reasons,
            target_reasons: nodes.map(find_target_reason).collect(),
        }
    }

    fn list_candidates(&self) -> Vec<Candidate> {
        let mut candidates = Vec::new();
        for zone in self.cluster.zones.iter().filter(|_| self.plan.get_remaining_count() > 0) {
            let has_target_reason = zone.iter().any(|&node| self.target_reasons[node].is_some());
            for &source in zone {
                if self.cluster.nodes[source].is_available()
                    && (has_target_reason || self.source_reasons[source].is_some())
                {
                    let shards = self.cluster.nodes[source].shards.iter();
                    let mut moves: Vec<_> = shards
                        .filter_map(|&index| self.find_best_move(index, source, has_target_reason))
                        .collect();
                    sort_by_gain(&mut moves);
                    candidates.extend(moves.into_iter().take(MAX_CANDIDATES_PER_SOURCE));
                }
            }
        }
        candidates
    }

    fn find_best_move(
        &self,
        shard_index: usize,
        source: usize,
        has_target_reason: bool,
    ) -> Option<Candidate> {
        let (shard, replicas) = (&self.cluster.shards[shard_index], self.replicas);
        // During an outage, a move must take no node that the standbys need. Afterwards, an extra copy is about to go.
        let is_settled = match self.cluster.lost_zone {
            Some(_) => shard.has_standbys(),
            None => shard.descriptor.extra_copy.is_none(),
        };
        if !self.plan.can_send(shard_index) || !shard.can_rebalance || !is_settled {
            return None;
        }
        let is_reason_valid = |reason: &ChangeReason| {
            *reason != ChangeReason::PeerCount || replicas.peers.has_excess_peer(shard.voters, source)
        };
        let source_reason = self.source_reasons[source].filter(is_reason_valid);
        if source_reason.is_none() && !has_target_reason {
            return None;
        }
        let source_gain = replicas.compute_source_gain(shard, source);
        let mut best: Option<Candidate> = None;
        for target in replicas.list_targets(shard, source) {
            let min_gain = best.as_ref().map_or(0.0, |best| best.gain);
            if let Some(reason) = self.target_reasons[target].or(source_reason)
                && self.cluster.nodes[target].is_measured
                && shard.descriptor.extra_copy != Some(self.cluster.nodes[target].id)
                // The shard has no standbys while a voter replaces one of them.
&& (self.cluster.iter_standbys(shard).all(|standby| standby != target) || replicas.is_overloaded_by_imbalance(source))
                && source_gain + replicas.compute_max_target_gain(shard, target) > min_gain
                && !replicas.peers.exceeds_limit(shard.voters, source, target)
            {
                let gain = source_gain + replicas.compute_target_gain(shard, source, target);
                if gain > min_gain {
                    best =
                        Some(Candidate { gain, replica_move: Move { shard_index, source, target }, reason });
                }
            }
        }
        best
    }
}
