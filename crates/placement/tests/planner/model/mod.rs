//! A closed-loop model of a cluster, in rounds of one second. It executes each plan unreliably, reports noisy
//! measurements, and asserts the planner's safety rules on every change.

mod checks;
mod figures;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::LogNormal;
use zonemeta_placement::*;
use zonemeta_protocol::*;

pub const ZONES: [&str; 3] = ["a", "b", "c"];
/// The target deployment's share of writes.
pub const WRITE_SHARE: f64 = 1.5 / 5.5;
const ROUND: Duration = Duration::from_secs(1);
const LOST_CHANGE_PROBABILITY: f64 = 0.1;

/// The true state of a shard, beside its descriptor.
#[derive(Clone, Copy, Default)]
pub struct ShardState {
    pub operation_rate: f64,
    pub size_bytes: u64,
    pub is_single_key: bool,
    /// The round from which it is measured.
    measured_at: u64,
    move_done_at: u64,
    extra_copy_done_at: u64,
    /// The leader retains it until `extra_copy_done_at`.
    replaced_copy: Option<NodeId>,
}

pub struct Model {
    pub has_standbys: bool,
    pub input: PlannerInput,
    /// By shard ID. The controller is first.
    pub shards: Vec<ShardState>,
    pub write_share: f64,
    /// The relative standard deviation of a shard's reported rate.
    pub noise: f64,
    pub max_copy_rounds: u64,
    pub disk_bytes: BTreeMap<NodeId, u64>,
    /// The rounds for which a completed move still counts against its target.
    pub copy_report_rounds: u64,
    /// The round, target and size of each completed move.
    completed_moves: Vec<(u64, NodeId, u64)>,
    pub round: u64,
    /// The changes that took effect.
    pub change_counts: BTreeMap<ChangeReason, usize>,
    pub rng: Xoshiro256PlusPlus,
}

fn describe_node(id: NodeId, zone: usize) -> NodeInfo {
    NodeInfo { id, zone: ZONES[zone].into(), address: format!("node{id}:7400") }
}

const LIVE_NODE: NodeState = NodeState {
    mode: NodeMode::Active,
    health: NodeHealth::Live,
    core_count: 1,
    core_speed: 1000,
    disk: None,
    recent_copy_bytes: 0,
    is_overloaded: false,
};

impl Model {
    /// Returns an idle cluster with its initial map.
    pub fn new(zone_sizes: [usize; 3], shards_per_node: usize, seed: u64) -> Model {
        let zones = (0..3).flat_map(|zone| vec![zone; zone_sizes[zone]]);
        let nodes: Vec<_> = zones.zip(1..).map(|(zone, id)| describe_node(NodeId(id), zone)).collect();
        let map = plan_initial_map(ClusterId(1), &nodes, shards_per_node).unwrap();
        Model {
            has_standbys: false,
            shards: vec![ShardState::default(); map.shards.len() + 1],
            input: PlannerInput {
                map: Arc::new(map),
                nodes: nodes.iter().map(|node| (node.id, LIVE_NODE)).collect(),
                loads: Default::default(),
                damaged_shard_ids: Default::default(),
                is_warming_up: false,
                has_delayed_reports: false,
                settings: PlannerSettings::default(),
            },
            write_share: WRITE_SHARE,
            noise: 0.02,
            max_copy_rounds: 3,
            disk_bytes: BTreeMap::new(),
            copy_report_rounds: 0,
            completed_moves: Vec::new(),
            round: 0,
            change_counts: BTreeMap::new(),
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    /// Gives the shards log-normal rates, 1% of them ten times higher, for 9,200 operations/s per node.
    pub fn set_skewed_load(&mut self) {
        let distribution = LogNormal::new(0.0, 0.5).unwrap();
        for shard in &mut self.shards[1..] {
            let factor = if self.rng.random_bool(0.01) { 10.0 } else { 1.0 };
            shard.operation_rate = factor * self.rng.sample::<f64, _>(distribution);
        }
        let total: f64 = self.shards.iter().map(|shard| shard.operation_rate).sum();
        self.scale_load(9_200.0 * self.input.map.nodes.len() as f64 / total);
    }

    pub fn scale_load(&mut self, factor: f64) {
        self.shards.iter_mut().for_each(|shard| shard.operation_rate *= factor);
    }

    pub fn add_node(&mut self, zone: usize) -> NodeId {
        let nodes = &mut Arc::make_mut(&mut self.input.map).nodes;
        let id = NodeId(nodes.len() as u16 + 1);
        nodes.push(describe_node(id, zone));
        self.input.nodes.insert(id, LIVE_NODE);
        id
    }

    pub fn get_node(&mut self, node_id: NodeId) -> &mut NodeState {
        self.input.nodes.get_mut(&node_id).unwrap()
    }

    pub fn get_zone(&self, node_id: NodeId) -> &str {
        &self.input.map.nodes[usize::from(node_id.0) - 1].zone
    }

    pub fn list_zone(&self, zone: usize) -> Vec<NodeId> {
        self.input.map.nodes.iter().filter(|node| node.zone == ZONES[zone]).map(|node| node.id).collect()
    }

    pub fn stop_nodes(&mut self, node_ids: &[NodeId]) {
        node_ids.iter().for_each(|&id| self.get_node(id).health = NodeHealth::Down(Duration::ZERO));
    }

    pub fn start_nodes(&mut self, node_ids: &[NodeId]) {
        node_ids.iter().for_each(|&id| self.get_node(id).health = NodeHealth::Recovered(Duration::ZERO));
    }

    pub fn set_modes(&mut self, node_ids: &[NodeId], mode: NodeMode) {
        node_ids.iter().for_each(|&id| self.get_node(id).mode = mode);
    }

    pub fn is_live(&self, node_id: NodeId) -> bool {
        matches!(self.input.nodes[&node_id].health, NodeHealth::Live | NodeHealth::Recovered(_))
    }

    fn count_live_voters(&self, shard: &ShardDescriptor) -> usize {
        shard.nodes.iter().filter(|&&node_id| self.is_live(node_id)).count()
    }

    /// The planner does not depend on their zones.
    fn choose_standbys(&self, shard: &ShardDescriptor) -> [NodeId; 2] {
        let node_ids = self.input.map.nodes.iter().map(|node| node.id);
        let mut candidates = node_ids
            .filter(|&id| self.is_live(id) && !shard.has_replica_on(id))
            .chain(shard.pending_move.map(|pending| pending.to));
        [(); 2].map(|()| candidates.next().unwrap())
    }

    fn measure_single_voter_time(&self, shard: &ShardDescriptor) -> Duration {
        let get_downtime = |id| match self.input.nodes[id].health {
            NodeHealth::Down(duration) => duration,
            _ => Duration::ZERO,
        };
        let mut downtimes: Vec<_> = shard.nodes.iter().map(get_downtime).collect();
        downtimes.sort();
        downtimes[1]
    }

    fn has_quorum(&self, shard: &ShardDescriptor) -> bool {
        self.count_live_voters(shard) + usize::from(self.has_standbys) >= 2
    }

    pub fn get_descriptor(&self, shard_id: ShardId) -> &ShardDescriptor {
        let map = &self.input.map;
        (shard_id.0 as usize).checked_sub(1).map_or(&map.controller, |index| &map.shards[index])
    }

    pub fn update_descriptor(&mut self, shard_id: ShardId) -> &mut ShardDescriptor {
        let map = Arc::make_mut(&mut self.input.map);
        let descriptor =
            (shard_id.0 as usize).checked_sub(1).map_or(&mut map.controller, |index| &mut map.shards[index]);
        descriptor.generation += 1;
        descriptor
    }

    fn build_load(&self, operation_rate: f64) -> ShardLoad {
        let write_rate = (operation_rate * self.write_share) as u32;
        ShardLoad { read_rate: operation_rate as u32 - write_rate, write_rate, ..ShardLoad::default() }
    }

    /// Sets the measurements in `input`.
    pub fn measure_loads(&mut self) {
        self.input.loads.clear();
        let noise = LogNormal::new(0.0, self.noise).unwrap();
        for shard_id in (0..self.shards.len() as u64).map(ShardId) {
            let (state, factor) = (self.shards[shard_id.0 as usize], self.rng.sample::<f64, _>(noise));
            let descriptor = self.get_descriptor(shard_id);
            let is_settled = |id| !matches!(self.input.nodes[id].health, NodeHealth::Recovered(duration) if duration < 5 * ROUND);
            let load = ShardLoad {
                size_bytes: state.size_bytes,
                is_load_divisible: !state.is_single_key,
                are_voters_caught_up: self.count_live_voters(descriptor) == 3
                    && descriptor.nodes.iter().all(is_settled),
                is_extra_copy_complete: descriptor.extra_copy.is_some()
                    && self.round >= state.extra_copy_done_at,
                standby_nodes: self.has_standbys.then(|| self.choose_standbys(descriptor)),
                single_voter_time_s: self.measure_single_voter_time(descriptor).as_secs() as u32,
                retained_copy: state.replaced_copy.filter(|_| self.round < state.extra_copy_done_at),
                ..self.build_load(state.operation_rate * factor)
            };
            if self.round >= state.measured_at && self.has_quorum(descriptor) {
                self.input.loads.insert(shard_id, load);
            }
        }
        self.completed_moves.retain(|&(round, ..)| self.round < round + self.copy_report_rounds);
        for (node_id, total_bytes) in self.disk_bytes.clone() {
            let available_bytes =
                total_bytes.checked_sub(self.sum_bytes(node_id)).expect("the disk overflowed");
            let moves = self.completed_moves.iter().filter(|&&(_, target, _)| target == node_id);
            self.get_node(node_id).recent_copy_bytes = moves.map(|&(.., size_bytes)| size_bytes).sum();
            self.get_node(node_id).disk = Some(DiskSpace { total_bytes, available_bytes });
        }
    }

    /// Returns the round's plan.
    pub fn run_round(&mut self) -> Vec<PlannedChange> {
        self.round += 1;
        for node in self.input.nodes.values_mut() {
            if let NodeHealth::Down(duration) | NodeHealth::Recovered(duration) = &mut node.health {
                *duration += ROUND;
            }
        }
        self.finish_moves();
        self.measure_loads();
        let plan = plan_changes(&self.input);
        self.check_plan(&plan);
        for change in &plan {
            let has_quorum = self.has_quorum(self.get_descriptor(change.shard_id));
            if has_quorum && !self.rng.random_bool(LOST_CHANGE_PROBABILITY) {
                *self.change_counts.entry(change.reason).or_default() += 1;
                self.apply_change(change);
            }
        }
        plan
    }

    /// Returns the number of changes planned.
    pub fn run_rounds(&mut self, round_count: u64) -> usize {
        (0..round_count).map(|_| self.run_round().len()).sum()
    }

    /// Runs until ten rounds in a row have no change and no move in progress. Returns the rounds before those.
    pub fn run_until_still(&mut self, max_round_count: u64) -> u64 {
        let (start, mut last_change) = (self.round, self.round);
        while self.round < last_change + 10 {
            let plan = self.run_round();
            if !plan.is_empty() || self.input.map.iter_groups().any(|shard| shard.pending_move.is_some()) {
                last_change = self.round;
            }
            assert!(
                last_change <= start + max_round_count,
                "round {}: still planning {:?}",
                self.round,
                plan.first()
            );
        }
        last_change - start
    }

    fn finish_moves(&mut self) {
        for shard_id in (0..self.shards.len() as u64).map(ShardId) {
            let descriptor = self.get_descriptor(shard_id);
            if let Some(ReplicaMove { from, to }) = descriptor.pending_move
                && self.round >= self.shards[shard_id.0 as usize].move_done_at
                && self.is_live(to)
                && self.has_quorum(descriptor)
            {
                self.completed_moves.push((self.round, to, self.shards[shard_id.0 as usize].size_bytes));
                let descriptor = self.update_descriptor(shard_id);
                descriptor.pending_move = None;
                descriptor.extra_copy.take_if(|id| *id == to);
                descriptor.nodes.iter_mut().filter(|id| **id == from).for_each(|id| *id = to);
            }
        }
    }

    fn apply_change(&mut self, change: &PlannedChange) {
        let (shard_id, index) = (change.shard_id, change.shard_id.0 as usize);
        let done_at = self.round + self.rng.random_range(1..=self.max_copy_rounds);
        let descriptor = self.update_descriptor(shard_id);
        match change.action.clone() {
            PlannedAction::Split(_) => self.split_shard(shard_id),
            PlannedAction::Change(ShardChange::SetPreference(nodes)) => descriptor.nodes = nodes,
            PlannedAction::Change(ShardChange::CancelMove) => descriptor.pending_move = None,
            PlannedAction::Change(ShardChange::StartMove(replica_move)) => {
                descriptor.pending_move = Some(replica_move);
                self.shards[index].move_done_at = done_at;
            }
            PlannedAction::Change(ShardChange::SetExtraCopy(node_id)) => {
                let replaced = std::mem::replace(&mut descriptor.extra_copy, node_id);
                let state = &mut self.shards[index];
                state.replaced_copy = match self.round >= state.extra_copy_done_at {
                    true => node_id.and(replaced),
                    false => node_id.and(state.replaced_copy),
                };
                self.shards[index].extra_copy_done_at = done_at;
            }
            PlannedAction::Change(other) => panic!("unexpected change {other:?}"),
        }
    }

    /// The median is inexact, and neither half is measured in the next two rounds. The planner ignores ranges.
    pub fn split_shard(&mut self, shard_id: ShardId) {
        let child = ShardDescriptor {
            id: ShardId(self.shards.len() as u64),
            ..self.get_descriptor(shard_id).clone()
        };
        Arc::make_mut(&mut self.input.map).shards.push(child);
        let parent = &mut self.shards[shard_id.0 as usize];
        let child_rate = parent.operation_rate * self.rng.random_range(0.35..0.65);
        parent.operation_rate -= child_rate;
        parent.size_bytes /= 2;
        parent.measured_at = self.round + 3;
        let child = ShardState { operation_rate: child_rate, ..*parent };
        self.shards.push(child);
    }
}
