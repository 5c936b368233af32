//! What each node holds, relative to its share of its zone, and the gain of moving one replica.
//!
//! Every move that is not a repair lowers one function: the penalties on replica count, work and bytes, plus
//! the price of peers. No sequence of moves can therefore form a cycle.

use zonemeta_protocol::{ChangeReason, ReplicaMove, ShardChange};

use super::cluster::{Cluster, Shard};
use super::peers::Peers;
use super::plan::Plan;
use super::repair::is_low_on_space;
use super::{compute_penalty, divide_or_zero};
use crate::ZONE_COUNT;

/// Indexed by `COUNT`, `WORK` and `BYTES`.
type Amounts = [f64; 3];
pub const COUNT: usize = 0;
pub const WORK: usize = 1;
pub const BYTES: usize = 2;

/// Deviations from a node's share, as in `leader_loads`.
const TARGET_DEVIATION: f64 = 0.05;
const TOLERATED_RANGES: [(f64, f64); 3] = [(-0.15, 0.30), (-0.30, 0.25), (-0.30, 0.15)];
const HOTSPOT_DEVIATION: f64 = 0.4;
const PENALTY_WEIGHTS: Amounts = [1.0, 1.0, 4.0];
/// A move must narrow a difference of at least this much, plus this share of the shard's own work.
const MIN_DIFFERENCE: f64 = 0.02;
const MIN_DIFFERENCE_PER_SHARD_WORK: f64 = 0.25;
/// Bytes are balanced in a zone once one of its disks is this full.
const MIN_BALANCED_DISK_USE: f64 = 0.3;
/// How many of a zone's emptiest nodes are tried as targets, besides those that are already peers.
const DISTANT_TARGET_COUNT: usize = 4;
/// Prefers existing peers among targets that are otherwise equal.
const NEW_PEER_PRICE: f64 = 0.002;
/// While most of a zone is down, repair gives a node at most this many times its usual share of the zone's voters.
const MAX_SURVIVOR_SHARE: f64 = 3.0;

#[derive(Clone, Copy)]
pub struct Move {
    pub shard_index: usize,
    pub source: usize,
    pub target: usize,
}

pub struct Replicas<'a> {
    cluster: &'a Cluster<'a>,
    pub peers: Peers<'a>,
    amounts: Vec<Amounts>,
    /// By node: the inverse of its share, or 0 for an amount that is not balanced.
    scales: Vec<Amounts>,
    /// By node, unless its zone balances bytes already: its scale if it did, and the bytes from which it would.
    inactive_byte_scales: Vec<Option<(f64, f64)>>,
    /// By node: the bytes that it can still receive.
    spare_bytes: Vec<u64>,
    /// By zone: whether a shard with one live voter waits for a second there. Such a zone gets no extra copy.
    pub has_waiting_voter: [bool; ZONE_COUNT],
    /// By zone, if most of it is down: the limit from `MAX_SURVIVOR_SHARE`.
    max_counts_per_core: [Option<f64>; ZONE_COUNT],
    is_move_source: Vec<bool>,
    /// By zone: the available nodes that are not above their share, emptiest first.
    emptiest_nodes: [Vec<usize>; ZONE_COUNT],
    /// Converts a price to the unit of penalties.
    price_scale: f64,
}

/// A node can lead any shard that it holds, so a replica counts for a third of its shard's work.
fn get_amounts(shard: &Shard) -> Amounts {
    [1.0, shard.compute_total_work(), shard.get_size_bytes() as f64]
}

/// Returns the decrease in the penalty of amount `index` when its `deviation` changes by `step`.
fn compute_amount_gain(index: usize, deviation: f64, step: f64) -> f64 {
    let [before, after] = [deviation, deviation + step]
        .map(|value| compute_penalty(value, -TARGET_DEVIATION, TARGET_DEVIATION));
    PENALTY_WEIGHTS[index] * (before - after)
}

impl<'a> Replicas<'a> {
    pub fn new(cluster: &'a Cluster<'a>) -> Self {
        let node_count = cluster.nodes.len();
        let mut replicas = Replicas {
            cluster,
            peers: Peers::new(cluster),
            amounts: vec![Amounts::default(); node_count],
            scales: vec![Amounts::default(); node_count],
            inactive_byte_scales: vec![None; node_count],
            spare_bytes: cluster.nodes.iter().map(|node| node.state.compute_spare_bytes()).collect(),
            has_waiting_voter: Default::default(),
            max_counts_per_core: std::array::from_fn(|zone| {
                let cores: f64 = cluster.zones[zone].iter().map(|&node| cluster.nodes[node].cores).sum();
                cluster
                    .is_zone_mostly_down(zone)
                    .then(|| MAX_SURVIVOR_SHARE * cluster.shards.len() as f64 / cores)
            }),
            is_move_source: vec![false; node_count],
            emptiest_nodes: Default::default(),
            price_scale: divide_or_zero(node_count as f64, (ZONE_COUNT * cluster.shards.len()) as f64),
        };
        for shard in &cluster.shards {
            shard.voters.into_iter().for_each(|node| replicas.add_amounts(node, shard, 1.0));
        }
        (0..ZONE_COUNT).for_each(|zone| replicas.compute_scales(zone));
        cluster.shards.iter().for_each(|shard| replicas.add_pending_copies(shard));
        replicas.emptiest_nodes = std::array::from_fn(|zone| replicas.list_emptiest_nodes(zone));
        replicas
    }

    fn add_amounts(&mut self, node: usize, shard: &Shard, sign: f64) {
        for (total, amount) in self.amounts[node].iter_mut().zip(get_amounts(shard)) {
            *total += sign * amount;
        }
    }

    fn add_pending_copies(&mut self, shard: &Shard) {
        for (source, target) in shard.voters.into_iter().zip(shard.future_voters) {
            if source != target {
                self.transfer_amounts(shard, source, target);
            }
        }
        if !shard.load.is_some_and(|load| load.is_extra_copy_complete)
            && let Some(node) = shard.descriptor.extra_copy.and_then(|id| self.cluster.find_node(id))
        {
            self.reserve_space(shard, node);
        }
    }

    fn transfer_amounts(&mut self, shard: &Shard, source: usize, target: usize) {
        self.add_amounts(source, shard, -1.0);
        self.add_amounts(target, shard, 1.0);
        self.reserve_space(shard, target);
        self.is_move_source[source] = true;
    }

    pub fn reserve_space(&mut self, shard: &Shard, node: usize) {
        if self.cluster.find_complete_extra_copy(shard) != Some(node) {
            self.spare_bytes[node] = self.spare_bytes[node].saturating_sub(shard.get_size_bytes());
        }
    }

    /// Includes the voters that are moving to `node`.
    pub fn get_voter_bytes(&self, node: usize) -> u64 {
        self.amounts[node][BYTES] as u64
    }

    pub fn get_spare_bytes(&self, node: usize) -> u64 {
        self.spare_bytes[node]
    }

    /// Whether `target` may take one more voter of a node that is down. Unlike an extra copy, a voter cannot be dropped
    /// when its disk fills, so the few survivors of a zone take a limited number, and keep room for their data to double.
    pub fn can_absorb_voter(&self, shard: &Shard, target: usize) -> bool {
        let (node, amounts) = (&self.cluster.nodes[target], self.amounts[target]);
        self.max_counts_per_core[node.zone].is_none_or(|max_count_per_core| {
            amounts[COUNT] < max_count_per_core * node.cores
                && self.spare_bytes[target] as f64 > amounts[BYTES] + 2.0 * shard.get_size_bytes() as f64
        })
    }

    pub fn has_space(&self, shard: &Shard, node: usize) -> bool {
        self.spare_bytes[node] > shard.get_size_bytes()
    }

    /// Count and work are shared by cores, and bytes by the disk space that is available to replicas.
    fn compute_scales(&mut self, zone: usize) {
        let nodes = &self.cluster.nodes;
        let members = self.cluster.zones[zone].iter().copied().filter(|&node| !nodes[node].is_drained());
        let get_capacities = |node: usize| -> Amounts {
            let disk = nodes[node].state.disk;
            let disk_bytes = disk.map_or(0.0, |disk| disk.available_bytes as f64 + self.amounts[node][BYTES]);
            if nodes[node].is_active() {
                [nodes[node].cores, nodes[node].cores, disk_bytes]
            } else {
                [0.0; 3]
            }
        };
        let is_disk_filling = |node: usize| {
            divide_or_zero(self.amounts[node][BYTES], get_capacities(node)[BYTES]) > MIN_BALANCED_DISK_USE
        };
        let are_bytes_balanced = members.clone().any(is_disk_filling);
        for index in 0..=BYTES {
            let total: f64 = members.clone().map(|node| self.amounts[node][index]).sum();
            let capacity: f64 = members.clone().map(|node| get_capacities(node)[index]).sum();
            for node in members.clone() {
                let node_capacity = get_capacities(node)[index];
                let scale = divide_or_zero(capacity, total * node_capacity);
                if index != BYTES || are_bytes_balanced {
                    self.scales[node][index] = scale;
                } else if scale > 0.0 {
                    self.inactive_byte_scales[node] = Some((scale, MIN_BALANCED_DISK_USE * node_capacity));
                }
            }
        }
    }

    pub fn get_deviation(&self, node: usize, index: usize) -> f64 {
        let scale = self.scales[node][index];
        if scale > 0.0 { self.amounts[node][index] * scale - 1.0 } else { 0.0 }
    }

    /// Returns the sum of the node's deviations, weighted as the penalty weights them.
    pub fn compute_fill(&self, node: usize) -> f64 {
        (0..=BYTES).map(|index| PENALTY_WEIGHTS[index] * self.get_deviation(node, index)).sum()
    }

    fn list_emptiest_nodes(&self, zone: usize) -> Vec<usize> {
        let mut nodes = self.cluster.zones[zone].clone();
        nodes.retain(|&node| self.cluster.nodes[node].is_available());
        nodes.sort_by(|&a, &b| self.compute_fill(a).total_cmp(&self.compute_fill(b)));
        let lowest_fill = nodes.first().map_or(0.0, |&node| self.compute_fill(node));
        nodes.retain(|&node| self.compute_fill(node) <= lowest_fill.max(lowest_fill / 2.0));
        nodes
    }

    pub fn is_above_range(&self, node: usize, index: usize) -> bool {
        let margin = if index == WORK { self.cluster.compute_extra_tolerance(node) } else { 0.0 };
        self.get_deviation(node, index) > TOLERATED_RANGES[index].1 + margin
    }

    pub fn is_below_range(&self, node: usize, index: usize) -> bool {
        self.get_deviation(node, index) < TOLERATED_RANGES[index].0
    }

    pub fn is_hotspot(&self, node: usize) -> bool {
        self.get_deviation(node, WORK) > HOTSPOT_DEVIATION + self.cluster.compute_extra_tolerance(node)
    }

    /// Whether the node rejects requests, and holds too much of its zone's work.
    pub fn is_overloaded_by_imbalance(&self, node: usize) -> bool {
        self.cluster.nodes[node].state.is_overloaded && self.is_above_range(node, WORK)
    }

    /// Whether the node holds too much work, and replicas are leaving it.
    pub fn is_shedding_work(&self, node: usize) -> bool {
        self.is_move_source[node] && self.is_above_range(node, WORK)
    }

    /// Returns the available nodes that are worth trying for the replica of `shard` on `source`.
    pub fn list_targets(&self, shard: &Shard, source: usize) -> Vec<usize> {
        let zone = self.cluster.nodes[source].zone;
        let emptiest = &self.emptiest_nodes[zone];
        // Sources try different nodes, so that many new nodes fill at once.
        let offset = self.cluster.zones[zone].partition_point(|&node| node < source) * DISTANT_TARGET_COUNT;
        let distant = (0..emptiest.len().min(DISTANT_TARGET_COUNT))
            .map(|index| emptiest[(offset + index) % emptiest.len()]);
        let peers = shard.voters.into_iter().flat_map(|voter| self.peers.iter_peers(voter, zone));
        let mut targets: Vec<usize> = peers.chain(distant).collect();
        targets.sort_unstable();
        targets.dedup();
        targets.retain(|&target| target != source && self.can_hold(shard, target));
        targets
    }

    pub fn can_hold(&self, shard: &Shard, target: usize) -> bool {
        let node = &self.cluster.nodes[target];
        let has_rows =
            || self.cluster.find_complete_extra_copy(shard) == Some(target) && !is_low_on_space(node);
        node.is_available() && (self.has_space(shard, target) || has_rows())
    }

    /// Returns the decrease in the node's penalty when it gains (`sign` 1) or loses (-1) a replica.
    fn compute_node_gain(&self, shard: &Shard, node: usize, sign: f64) -> f64 {
        let compute_gain = |(index, amount): (usize, f64)| {
            compute_amount_gain(
                index,
                self.get_deviation(node, index),
                sign * amount * self.scales[node][index],
            )
        };
        get_amounts(shard).into_iter().enumerate().map(compute_gain).sum()
    }

    /// Returns the part of a move's gain that is independent of its target, less the margin for noise.
    pub fn compute_source_gain(&self, shard: &Shard, source: usize) -> f64 {
        let work_step = shard.compute_total_work() * self.scales[source][WORK];
        let margin = MIN_DIFFERENCE * work_step.max(self.price_scale)
            + MIN_DIFFERENCE_PER_SHARD_WORK * work_step.powi(2);
        self.compute_node_gain(shard, source, -1.0) - 2.0 * margin
            + self.price_scale * self.peers.compute_removal_gain(shard.voters, source)
    }

    /// Returns an upper bound of `compute_target_gain` that is cheaper to compute.
    pub fn compute_max_target_gain(&self, shard: &Shard, target: usize) -> f64 {
        self.compute_node_gain(shard, target, 1.0)
    }

    pub fn compute_target_gain(&self, shard: &Shard, source: usize, target: usize) -> f64 {
        let price = self.peers.compute_addition_price(shard.voters, source, target)
            + NEW_PEER_PRICE * self.peers.count_new_peers(shard.voters, source, target) as f64;
        self.compute_max_target_gain(shard, target)
            - self.price_scale * price
            - self.compute_threshold_penalty(shard, source, target)
    }

    /// A move that takes its target above [`MIN_BALANCED_DISK_USE`] pays for the imbalance of bytes that it adds.
    /// Otherwise the next round would undo it, and the one after that repeat it.
    fn compute_threshold_penalty(&self, shard: &Shard, source: usize, target: usize) -> f64 {
        let size_bytes = shard.get_size_bytes() as f64;
        if self.inactive_byte_scales[target]
            .is_none_or(|(_, max_bytes)| self.amounts[target][BYTES] + size_bytes <= max_bytes)
        {
            return 0.0;
        }
        let compute_gain = |node: usize, step_bytes: f64| {
            self.inactive_byte_scales[node].map_or(0.0, |(scale, _)| {
                compute_amount_gain(BYTES, self.amounts[node][BYTES] * scale - 1.0, step_bytes * scale)
            })
        };
        -(compute_gain(source, -size_bytes) + compute_gain(target, size_bytes)).min(0.0)
    }

    /// Requires `plan.can_send` and `plan.can_receive`, and a shard without a pending move.
    pub fn start_move(
        &mut self,
        Move { shard_index, source, target }: Move,
        reason: ChangeReason,
        plan: &mut Plan,
    ) {
        let (shard, nodes) = (&self.cluster.shards[shard_index], &self.cluster.nodes);
        self.transfer_amounts(shard, source, target);
        self.peers.move_replica(shard.voters, source, target);
        let change = ShardChange::StartMove(ReplicaMove { from: nodes[source].id, to: nodes[target].id });
        plan.add_copy(shard_index, target, change, reason);
    }
}
