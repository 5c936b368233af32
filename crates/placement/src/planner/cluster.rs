//! The planner's input, indexed. Throughout the planner, `node` is an index into `Cluster::nodes`.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zonemeta_protocol::{ClusterMap, NodeId, NodeMode, ShardDescriptor, ShardId, ShardLoad};

use super::divide_or_zero;
use crate::speed::{compute_core_weight, find_reference_speed};
use crate::work::{compute_leader_work, compute_replica_work};
use crate::{NodeState, PlannerInput, PlannerSettings, Voters, ZONE_COUNT, zones};

/// After a zone returns, rates include the clients' backlog and disks are busy with catch-up.
pub const ZONE_SETTLING_DELAY: Duration = Duration::from_secs(30);
/// After a zone's loss, rates include the clients' backlog.
const FAILOVER_SETTLING_DELAY: Duration = Duration::from_secs(10);
/// Widens the tolerated ranges while a zone is lost, because the survivors have little capacity to spare for changes.
const OUTAGE_TOLERANCE: f64 = 0.2;
/// With more nodes than this unmeasured, the mean load is unknown too.
const MAX_UNMEASURED_NODE_SHARE: f64 = 0.25;
/// Widens the tolerated ranges of an idle cluster, so that a pause in traffic does not undo its placement.
const IDLE_TOLERANCE: f64 = 0.3;

pub struct Node {
    pub id: NodeId,
    pub zone: usize,
    /// The index of the first node of its failure domain.
    pub failure_domain: usize,
    pub state: NodeState,
    /// The core count times `core_weight`.
    pub cores: f64,
    /// Below 1 for slow cores.
    core_weight: f64,
    /// Whether its replicas must move.
    pub is_leaving: bool,
    /// Whether it is down, like every node of its zone that has a voter.
    is_lost_with_zone: bool,
    /// False if it holds a shard that has a quorum but no measurement, such as half of a hot shard.
    pub is_measured: bool,
    /// The shards that have a voter here once pending moves are complete.
    pub shards: Vec<usize>,
}

impl Node {
    pub fn is_live(&self) -> bool {
        self.state.health.is_live()
    }

    pub fn is_drained(&self) -> bool {
        self.state.mode == NodeMode::Drained
    }

    /// Whether it has a share of the cluster's load. Neither a short outage nor that of its zone changes that.
    pub fn is_active(&self) -> bool {
        self.state.mode == NodeMode::Active && (!self.is_leaving || self.is_lost_with_zone)
    }

    pub fn is_available(&self) -> bool {
        self.is_active() && self.is_live()
    }
}

pub struct Shard<'a> {
    pub descriptor: &'a ShardDescriptor,
    pub load: Option<ShardLoad>,
    /// In order of preference.
    pub voters: Voters,
    /// `voters` once the pending move is complete.
    pub future_voters: Voters,
    /// The work that the leader does on top of `replica_work`.
    pub leader_work: f64,
    pub replica_work: f64,
    /// The presumed leader, which sends the shard's snapshots. `None` without a quorum.
    pub sender: Option<usize>,
    /// Whether a change that is not a repair may touch the shard.
    pub is_stable: bool,
    /// Whether, in addition, the loads of its nodes are known.
    pub can_rebalance: bool,
}

impl Shard<'_> {
    pub fn is_controller(&self) -> bool {
        self.descriptor.id == ShardId::CONTROLLER
    }

    pub fn has_quorum(&self) -> bool {
        self.sender.is_some()
    }

    pub fn has_standbys(&self) -> bool {
        self.load.is_some_and(|load| load.standby_nodes.is_some())
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.load.map_or(0, |load| load.size_bytes)
    }

    /// Returns the work of all replicas, without padding.
    pub fn compute_measured_work(&self) -> f64 {
        self.load.map_or(0.0, |load| compute_leader_work(&load)) + ZONE_COUNT as f64 * self.replica_work
    }

    pub fn compute_total_work(&self) -> f64 {
        self.leader_work + ZONE_COUNT as f64 * self.replica_work
    }
}

pub struct Cluster<'a> {
    map: &'a ClusterMap,
    pub settings: PlannerSettings,
    pub nodes: Vec<Node>,
    pub zones: Vec<Vec<usize>>,
    /// The zone whose voters have all been down for [`FAILOVER_SETTLING_DELAY`].
    pub lost_zone: Option<usize>,
    /// The controller group, then the object shards.
    pub shards: Vec<Shard<'a>>,
    /// The mean work of an active node, padding included.
    pub mean_node_work: f64,
    /// From 0 to 1: how much of the work is padding. Below `min_balanced_load` each shard's work is padded
    /// equally, so that a lightly loaded cluster is balanced by shard count.
    pub padding_share: f64,
}

impl<'a> Cluster<'a> {
    /// Returns `None` for a registry that does not span three zones.
    pub fn new(input: &'a PlannerInput) -> Option<Self> {
        let zones = zones::group_by_zone(&input.map.nodes);
        if zones.len() != ZONE_COUNT {
            return None;
        }
        let mut cluster = Cluster {
            map: &input.map,
            settings: input.settings,
            nodes: build_nodes(input, &zones),
            zones,
            lost_zone: None,
            shards: Vec::with_capacity(input.map.shards.len() + 1),
            mean_node_work: 0.0,
            padding_share: 0.0,
        };
        for descriptor in input.map.iter_groups() {
            let load = input.loads.get(&descriptor.id).copied().filter(|_| descriptor.generation > 0);
            cluster.add_shard(descriptor, load);
        }
        cluster.mark_lost_zone();
        for shard in &mut cluster.shards {
            let is_settled = |node: &Node| node.is_live() && !node.is_leaving || node.is_lost_with_zone;
            shard.is_stable = shard.load.is_some()
                && !shard.is_controller()
                && shard.descriptor.pending_move.is_none()
                && shard.voters.iter().all(|&node| is_settled(&cluster.nodes[node]));
            shard.can_rebalance =
                shard.is_stable && shard.voters.iter().all(|&node| cluster.nodes[node].is_measured);
        }
        cluster.pad_work();
        Some(cluster)
    }

    fn mark_lost_zone(&mut self) {
        self.lost_zone = self.zones.iter().position(|zone| {
            let mut holders =
                zone.iter().map(|&node| &self.nodes[node]).filter(|node| !node.shards.is_empty());
            holders.all(|node| node.state.health.is_down_for(FAILOVER_SETTLING_DELAY))
        });
        for node in &mut self.nodes {
            node.is_lost_with_zone = Some(node.zone) == self.lost_zone && !node.shards.is_empty();
        }
    }

    pub fn find_node(&self, node_id: NodeId) -> Option<usize> {
        // IDs are usually consecutive from 1.
        let guess = usize::from(node_id.0).wrapping_sub(1);
        if self.map.nodes.get(guess).is_some_and(|node| node.id == node_id) {
            return Some(guess);
        }
        self.map.nodes.binary_search_by_key(&node_id, |node| node.id).ok()
    }

    /// Returns `None` unless `node_ids` are one registered node of each zone.
    fn find_voters(&self, node_ids: &[NodeId]) -> Option<Voters> {
        let &[first, second, third] = node_ids else { return None };
        let voters = [self.find_node(first)?, self.find_node(second)?, self.find_node(third)?];
        let [a, b, c] = voters.map(|node| self.nodes[node].zone);
        (a != b && b != c && a != c).then_some(voters)
    }

    fn add_shard(&mut self, descriptor: &'a ShardDescriptor, load: Option<ShardLoad>) {
        let Some(voters) = self.find_voters(&descriptor.nodes) else { return };
        let mut future_voters = voters;
        if let Some(pending) = descriptor.pending_move
            && let Some(index) = descriptor.nodes.iter().position(|&id| id == pending.from)
            && let Some(target) = self.find_node(pending.to)
            && self.nodes[target].zone == self.nodes[voters[index]].zone
        {
            future_voters[index] = target;
        }
        future_voters.iter().for_each(|&node| self.nodes[node].shards.push(self.shards.len()));
        let rates = load.unwrap_or_default();
        let (leader_work, replica_work) = (compute_leader_work(&rates), compute_replica_work(&rates));
        let mut live_voters = voters.into_iter().filter(|&node| self.nodes[node].is_live());
        let sender =
            live_voters.next().filter(|_| rates.standby_nodes.is_some() || live_voters.next().is_some());
        let is_controller = descriptor.id == ShardId::CONTROLLER;
        if load.is_none() && !is_controller && sender.is_some() {
            future_voters.iter().for_each(|&node| self.nodes[node].is_measured = false);
        }
        self.shards.push(Shard {
            descriptor,
            load,
            voters,
            future_voters,
            leader_work,
            replica_work,
            sender,
            is_stable: false,
            can_rebalance: false,
        });
    }

    fn pad_work(&mut self) {
        let active_nodes = || self.nodes.iter().filter(|node| node.is_active());
        let min_work = active_nodes().map(|node| node.cores).sum::<f64>()
            * f64::from(self.settings.min_balanced_load.max(1));
        let measured_work: f64 = self.shards.iter().map(Shard::compute_measured_work).sum();
        let total_work = measured_work.max(min_work);
        self.mean_node_work = divide_or_zero(total_work, active_nodes().count() as f64);
        self.padding_share = divide_or_zero(total_work - measured_work, total_work);
        let padding = divide_or_zero(total_work - measured_work, self.map.shards.len() as f64);
        for shard in self.shards.iter_mut().filter(|shard| !shard.is_controller()) {
            shard.leader_work += padding;
        }
    }

    /// Returns the extra tolerance for an outage or for padded work. One shard is a larger part of a slow node's share.
    pub fn compute_extra_tolerance(&self, node: usize) -> f64 {
        let idle_tolerance = IDLE_TOLERANCE * self.padding_share / self.nodes[node].core_weight;
        idle_tolerance + if self.lost_zone.is_some() { OUTAGE_TOLERANCE } else { 0.0 }
    }

    pub fn iter_standbys(&self, shard: &Shard) -> impl Iterator<Item = usize> {
        let node_ids = shard.load.and_then(|load| load.standby_nodes).into_iter().flatten();
        node_ids.filter_map(|node_id| self.find_node(node_id))
    }

    /// Returns the node of the shard's extra copy, if that has its rows.
    pub fn find_complete_extra_copy(&self, shard: &Shard) -> Option<usize> {
        shard.load.filter(|load| load.is_extra_copy_complete)?;
        self.find_node(shard.descriptor.extra_copy?)
    }

    pub fn is_zone_mostly_down(&self, zone: usize) -> bool {
        self.is_majority(&self.zones[zone], |node| !node.is_live())
    }

    pub fn count_live_voters(&self, shard: &Shard) -> usize {
        shard.voters.iter().filter(|&&node| self.nodes[node].is_live()).count()
    }

    /// Whether the measurements describe a lasting state.
    pub fn can_rebalance(&self) -> bool {
        let is_zone_down = |zone: &Vec<usize>| {
            self.is_majority(zone, |node| !node.state.health.is_live_for(ZONE_SETTLING_DELAY))
        };
        let mut surviving_zones = self.zones.clone();
        if let Some(zone) = self.lost_zone {
            surviving_zones.remove(zone);
        }
        let unmeasured_count = self.nodes.iter().filter(|node| !node.is_measured).count();
        let is_lagging = |shard: &&Shard| shard.load.is_some_and(|load| !load.are_voters_caught_up);
        !surviving_zones.iter().any(is_zone_down)
            && (self.lost_zone.is_some()
                || 2 * self.shards.iter().filter(is_lagging).count() <= self.shards.len())
            && !self.is_majority(&surviving_zones.concat(), |node| node.state.is_overloaded)
            && unmeasured_count as f64 <= MAX_UNMEASURED_NODE_SHARE * self.nodes.len() as f64
    }

    /// Whether `predicate` holds for most of those `nodes` that have a replica or are live.
    fn is_majority(&self, nodes: &[usize], predicate: impl Fn(&Node) -> bool) -> bool {
        let nodes = nodes.iter().map(|&node| &self.nodes[node]);
        let nodes = nodes.filter(|node| !node.shards.is_empty() || node.is_live());
        2 * nodes.clone().filter(|node| predicate(node)).count() > nodes.count()
    }
}

fn build_nodes(input: &PlannerInput, zones: &[Vec<usize>]) -> Vec<Node> {
    let get_state = |id: &NodeId| input.nodes.get(id).copied().unwrap_or_default();
    let core_counts = input.map.nodes.iter().map(|node| get_state(&node.id).core_count);
    let core_counts = core_counts.filter(|&count| count > 0).map(f64::from);
    let mean_cores = divide_or_zero(core_counts.clone().sum(), core_counts.count() as f64).max(1.0);
    let reference_speed = find_reference_speed(input.nodes.values());
    let build_node = |id: NodeId| {
        let state = get_state(&id);
        let core_count = if state.core_count > 0 { f64::from(state.core_count) } else { mean_cores };
        let core_weight = compute_core_weight(state.core_speed, reference_speed);
        let mut node = Node {
            id,
            zone: 0,
            failure_domain: 0,
            state,
            cores: core_count * core_weight,
            core_weight,
            is_leaving: false,
            is_lost_with_zone: false,
            is_measured: true,
            shards: Vec::new(),
        };
        node.is_leaving = match state.mode {
            NodeMode::Active => node.state.health.is_down_for(input.settings.node_repair_delay),
            NodeMode::Drained => false,
            NodeMode::Decommissioning => true,
        };
        node
    };
    let mut nodes: Vec<Node> = input.map.nodes.iter().map(|node| build_node(node.id)).collect();
    let mut first_indexes = FxHashMap::default();
    for (index, info) in input.map.nodes.iter().enumerate() {
        nodes[index].failure_domain =
            *first_indexes.entry(input.map.get_failure_domain(info)).or_insert(index);
    }
    for (zone, members) in zones.iter().enumerate() {
        members.iter().for_each(|&node| nodes[node].zone = zone);
    }
    nodes
}
