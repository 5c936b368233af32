//! Places a shard's third copy in a surviving zone while its own zone has no node for it.

use rustc_hash::FxHashSet;
use zonemeta_protocol::{ChangeReason, NodeId, NodeMode, ShardChange};

use super::cluster::{Cluster, Shard};
use super::divide_or_zero;
use super::plan::Plan;
use super::repair::{TARGET_DOWN_DELAY, is_low_on_space, is_target_lost, iter_zone_targets};
use super::replicas::Replicas;
use crate::ZONE_COUNT;

/// A target takes this much more than its share of the extra copies before another one gains a peer.
const NEW_PEER_PRICE: f64 = 0.3;
/// An outage adds up to this fraction to a node's replicas without any new object: the tombstones that the engine retains
/// for the absent voters.
const OUTAGE_GROWTH_DIVISOR: u64 = 8;

pub fn drop_extra_copies(cluster: &Cluster, plan: &mut Plan) {
    // A node that is low on space drops one copy per round, because it frees the space only seconds later.
    let mut relieved_nodes = FxHashSet::default();
    for (shard_index, shard) in cluster.shards.iter().enumerate() {
        let (Some(node_id), Some(load)) = (shard.descriptor.extra_copy, shard.load) else { continue };
        let is_lost = cluster.find_node(node_id).map(|node| &cluster.nodes[node]).is_none_or(|node| {
            // See `replace_extra_copies` for a live node, and for a retained copy, which the leader would drop too.
            let is_lost = if load.is_extra_copy_complete {
                node.is_leaving && node.state.health.is_down_for(TARGET_DOWN_DELAY)
            } else {
                is_target_lost(node) && !is_replacement_in_progress(cluster, shard)
            };
            // The leader retains such a copy until a second voter has its entries, so dropping it would free nothing.
            let is_second_copy = load.is_extra_copy_complete && cluster.count_live_voters(shard) < 2;
            is_lost || !is_second_copy && is_low_on_space(node) && relieved_nodes.insert(node_id)
        });
        let change = ShardChange::SetExtraCopy(None);
        if load.are_voters_caught_up && cluster.count_live_voters(shard) == ZONE_COUNT {
            plan.add_change(shard_index, change, ChangeReason::ZoneReturned);
        } else if is_lost {
            let is_decommissioning = cluster
                .find_node(node_id)
                .is_some_and(|node| cluster.nodes[node].state.mode == NodeMode::Decommissioning);
            let reason =
                if is_decommissioning { ChangeReason::Decommission } else { ChangeReason::TargetUnavailable };
            plan.add_change(shard_index, change, reason);
        }
    }
}

fn is_replacement_in_progress(cluster: &Cluster, shard: &Shard) -> bool {
    cluster.settings.can_replace_extra_copies
        && cluster.count_live_voters(shard) == 2
        && shard.load.is_some_and(|load| load.retained_copy.is_some() && !load.is_extra_copy_complete)
}

/// Whether a decommission waits for the extra copy of `shard`: its node is leaving, or is the only target for a voter, or
/// has failed while it was replacing another.
fn must_replace_extra_copy(cluster: &Cluster, replicas: &Replicas, shard: &Shard) -> bool {
    if is_replacement_in_progress(cluster, shard) {
        let holder = shard.descriptor.extra_copy.and_then(|node_id| cluster.find_node(node_id));
        return holder.is_some_and(|holder| is_target_lost(&cluster.nodes[holder]));
    }
    let Some(holder) = cluster.find_complete_extra_copy(shard) else { return false };
    let is_decommissioning = |node: usize| {
        cluster.nodes[node].is_live() && cluster.nodes[node].state.mode == NodeMode::Decommissioning
    };
    let needs_holder = |&voter: &usize| {
        is_decommissioning(voter)
            && cluster.nodes[voter].zone == cluster.nodes[holder].zone
            && shard.descriptor.pending_move.is_none()
            && iter_zone_targets(cluster, replicas, shard, voter).next().is_none()
    };
    cluster.settings.can_replace_extra_copies
        && cluster.count_live_voters(shard) == 2
        && (is_decommissioning(holder) || shard.voters.iter().any(needs_holder))
}

/// The leader keeps the old copy until the new one is complete, so no shard has fewer copies meanwhile.
pub fn replace_extra_copies(cluster: &Cluster, replicas: &mut Replicas, plan: &mut Plan) {
    let mut copies = None;
    for (shard_index, shard) in cluster.shards.iter().enumerate() {
        if plan.can_send(shard_index) && must_replace_extra_copy(cluster, replicas, shard) {
            let copies = copies.get_or_insert_with(|| ExtraCopies::new(cluster));
            copies.place_copy(shard_index, ChangeReason::Decommission, replicas, plan);
        }
        // Has no effect if another node has just been chosen.
        if let Some(node_id) = find_copy_to_restore(cluster, shard) {
            let change = ShardChange::SetExtraCopy(Some(node_id));
            plan.add_change(shard_index, change, ChangeReason::Decommission);
        }
    }
}

/// Returns the node of the retained copy if the target of its replacement is being decommissioned, which waits until the
/// descriptor names another.
fn find_copy_to_restore(cluster: &Cluster, shard: &Shard) -> Option<NodeId> {
    let target = &cluster.nodes[cluster.find_node(shard.descriptor.extra_copy?)?];
    shard.load?.retained_copy.filter(|&node_id| {
        target.state.mode == NodeMode::Decommissioning
            && is_replacement_in_progress(cluster, shard)
            && !shard.descriptor.has_replica_on(node_id)
    })
}

/// The extra copies that give way to the second voter of another shard: those of shards with two live voters.
pub struct DroppableCopies<'a> {
    cluster: &'a Cluster<'a>,
    /// By node: their total size, and the shard of the first. A node drops one per round, because it frees the space
    /// only seconds later.
    nodes: Vec<(u64, Option<usize>)>,
}

impl<'a> DroppableCopies<'a> {
    pub fn new(cluster: &'a Cluster<'a>) -> Self {
        let mut nodes = vec![(0_u64, None); cluster.nodes.len()];
        for (shard_index, shard) in cluster.shards.iter().enumerate() {
            if let Some(node) = shard.descriptor.extra_copy.and_then(|node_id| cluster.find_node(node_id))
                && cluster.count_live_voters(shard) >= 2
                && shard.load.is_some_and(|load| load.size_bytes > 0 && load.single_voter_time_s == 0)
            {
                let (size_bytes, first_index) = nodes[node];
                nodes[node] =
                    (size_bytes.saturating_add(shard.get_size_bytes()), first_index.or(Some(shard_index)));
            }
        }
        DroppableCopies { cluster, nodes }
    }

    /// Drops a copy on the node of `zones` that is closest to having space for `shard`, if any can get enough.
    pub fn free_space(
        &self,
        shard: &Shard,
        zones: impl Iterator<Item = usize>,
        replicas: &mut Replicas,
        plan: &mut Plan,
    ) {
        let candidates = zones.flat_map(|zone| &self.cluster.zones[zone]).filter_map(|&node| {
            let ((size_bytes, shard_index), spare_bytes) = (self.nodes[node], replicas.get_spare_bytes(node));
            let is_sufficient = spare_bytes.saturating_add(size_bytes) > shard.get_size_bytes();
            (is_sufficient && self.cluster.nodes[node].is_available()).then_some((
                spare_bytes,
                node,
                shard_index?,
            ))
        });
        if let Some((_, node, shard_index)) = candidates.max() {
            replicas.has_waiting_voter[self.cluster.nodes[node].zone] = true;
            plan.add_change(shard_index, ShardChange::SetExtraCopy(None), ChangeReason::NodeDown);
        }
    }
}

pub struct ExtraCopies<'a> {
    cluster: &'a Cluster<'a>,
    /// By node.
    counts: Vec<u32>,
    /// By node.
    sizes_bytes: Vec<u64>,
    /// Each holder of an extra copy, paired with each voter of that shard.
    pairs: FxHashSet<(usize, usize)>,
    /// The extra copies per core once every shard has one.
    share_per_core: f64,
}

impl<'a> ExtraCopies<'a> {
    pub fn new(cluster: &'a Cluster<'a>) -> Self {
        let cores = cluster.nodes.iter().filter(|node| node.is_available()).map(|node| node.cores).sum();
        let mut copies = ExtraCopies {
            cluster,
            counts: vec![0; cluster.nodes.len()],
            sizes_bytes: vec![0; cluster.nodes.len()],
            pairs: FxHashSet::default(),
            share_per_core: divide_or_zero(cluster.shards.len() as f64, cores),
        };
        for shard in &cluster.shards {
            if let Some(node) = shard.descriptor.extra_copy.and_then(|node_id| cluster.find_node(node_id)) {
                copies.record_copy(shard, node);
            }
        }
        copies
    }

    fn record_copy(&mut self, shard: &Shard, node: usize) {
        self.counts[node] += 1;
        self.sizes_bytes[node] = self.sizes_bytes[node].saturating_add(shard.get_size_bytes());
        self.pairs.extend(shard.voters.map(|voter| (node, voter)));
    }

    pub fn add_extra_copy(&mut self, shard_index: usize, replicas: &mut Replicas, plan: &mut Plan) {
        if self.cluster.shards[shard_index].descriptor.extra_copy.is_none() {
            self.place_copy(shard_index, ChangeReason::ZoneDown, replicas, plan);
        }
    }

    /// Whether [`replace_extra_copies`] will end a decommission's wait for the extra copy of `shard`.
    pub fn can_replace_copy(&self, shard: &Shard, replicas: &Replicas) -> bool {
        must_replace_extra_copy(self.cluster, replicas, shard)
            && self.choose_target(shard, replicas).is_some()
    }

    fn place_copy(
        &mut self,
        shard_index: usize,
        reason: ChangeReason,
        replicas: &mut Replicas,
        plan: &mut Plan,
    ) {
        let shard = &self.cluster.shards[shard_index];
        if plan.can_send(shard_index)
            && let Some(target) = self.choose_target(shard, replicas)
            && plan.can_receive(target)
        {
            self.record_copy(shard, target);
            replicas.reserve_space(shard, target);
            let change = ShardChange::SetExtraCopy(Some(self.cluster.nodes[target].id));
            plan.add_copy(shard_index, target, change, reason);
        }
    }

    /// Whether the free space after a copy of `shard` covers the projected growth of all replicas on `node`. That growth
    /// then drops no copy, and a node that has dropped one for lack of space gets no other.
    fn has_space_for_growth(&self, shard: &Shard, node: usize, replicas: &Replicas) -> bool {
        let Some(disk) = self.cluster.nodes[node].state.disk else { return true };
        let sizes_bytes = [replicas.get_voter_bytes(node), self.sizes_bytes[node], shard.get_size_bytes()];
        let growth_bytes = sizes_bytes.into_iter().fold(0, u64::saturating_add) / OUTAGE_GROWTH_DIVISOR;
        replicas.get_spare_bytes(node).saturating_sub(shard.get_size_bytes())
            >= (growth_bytes + disk.compute_outage_reserve()).saturating_sub(disk.compute_write_reserve())
    }

    /// Prefers a node outside the surviving voters' failure domains, and then a peer of one, which is in the zone of the other.
    fn choose_target(&self, shard: &Shard, replicas: &Replicas) -> Option<usize> {
        let nodes = &self.cluster.nodes;
        let survivors = shard.voters.into_iter().filter(|&voter| nodes[voter].is_live());
        let is_eligible = |&node: &usize| {
            replicas.can_hold(shard, node)
                && self.has_space_for_growth(shard, node, replicas)
                && !replicas.has_waiting_voter[nodes[node].zone]
                && !shard.descriptor.has_replica_on(nodes[node].id)
                && shard.load.is_none_or(|load| load.retained_copy != Some(nodes[node].id))
                && survivors.clone().any(|voter| nodes[voter].zone == nodes[node].zone)
        };
        let compute_cost = |node: usize| {
            let new_peer_count =
                survivors.clone().filter(|&voter| !self.pairs.contains(&(node, voter))).count();
            f64::from(self.counts[node]) / (self.share_per_core * nodes[node].cores)
                + NEW_PEER_PRICE * new_peer_count as f64
        };
        let is_colocated = |node: usize| {
            survivors.clone().any(|voter| nodes[voter].failure_domain == nodes[node].failure_domain)
        };
        let compare_costs = |&a: &usize, &b: &usize| {
            is_colocated(a).cmp(&is_colocated(b)).then_with(|| compute_cost(a).total_cmp(&compute_cost(b)))
        };
        let peers = survivors
            .clone()
            .flat_map(|voter| (0..ZONE_COUNT).flat_map(move |zone| replicas.peers.iter_peers(voter, zone)));
        let best_peer = peers.filter(is_eligible).min_by(compare_costs);
        if best_peer.is_some_and(|peer| !is_colocated(peer)) {
            return best_peer;
        }
        let better_nodes = (0..nodes.len()).filter(|&node| best_peer.is_none() || !is_colocated(node));
        better_nodes.filter(is_eligible).min_by(compare_costs).or(best_peer)
    }
}
