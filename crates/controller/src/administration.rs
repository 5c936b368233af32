//! Applies or previews an operator's change, and reports the progress of placement.

use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use zonemeta_placement::{NodeState, PlannerInput, find_blockers, plan_changes, plan_deferred_moves};
use zonemeta_protocol::limits::validate_range;
use zonemeta_protocol::{
    ClusterChange, ClusterSettings, Error, ErrorCode, MapDelta, MonotonicTime, NodeHealth, NodeId, NodeInfo,
    NodeMode, NodePlacement, PlacementStatus, ShardId, Traffic, get_max_node_count,
};
use zonemeta_replication::{MachineContext, ReplyId};

use crate::machine::{ControlMachine, ReadResult, start_read};
use crate::planning::{build_planner_settings, get_default_settings};
use crate::rows;
use crate::topology::MapChange;

const MAX_NAMED_SHARDS: usize = 8;

impl ControlMachine {
    /// Starts a job for the status, which [`ControlMachine::finish_status`] takes with `reply_id`.
    pub(crate) fn administer_cluster(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: Option<ReplyId>,
        change: Option<ClusterChange>,
        is_dry_run: bool,
    ) -> Result<(), Error> {
        let is_preview = is_dry_run && change.is_some();
        if let Some(ClusterChange::SetVersion(version)) = change
            && version != self.cluster_version
        {
            self.validate_upgrade(context.now.monotonic, version)?;
            if !is_dry_run {
                self.cluster_version = version;
                self.write_row(rows::encode_cluster_version(version));
                self.raise_policy_version();
            }
        }
        let (node_changes, settings) = self.evaluate_change(change)?;
        // The periods have a row of their own.
        let periods = self.configure_periods(context, settings.get_periods(), is_dry_run)?;
        let settings = settings.with_periods(Default::default());
        if !is_dry_run && (!node_changes.is_empty() || settings != self.settings) {
            self.settings = settings;
            self.write_row(rows::encode_settings(&settings));
            self.change_map(node_changes.clone());
            self.discard_directives();
        }
        let now = context.now.monotonic;
        let snapshot = self.capture_snapshot(now);
        let traffic = self.measurements.iter_traffic(now).collect();
        let node_ids = self.topology.get_map().nodes.iter().map(|node| node.id);
        let max_versions: FxHashMap<_, _> =
            node_ids.filter_map(|id| Some((id, self.measurements.find_max_version(now, id)?))).collect();
        let mut status = PlacementStatus {
            cluster_version: self.cluster_version,
            last_node_id: self.topology.get_last_node_id(),
            settings: settings.with_periods(periods).fill_from(get_default_settings()),
            is_awaiting_reports: self.measurements.is_awaiting_first_reports(now),
            planned_changes: self.planning.latest_plan.clone(),
            ..PlacementStatus::default()
        };
        let has_delayed_reports = !is_preview && self.measurements.has_delayed_reports(now);
        start_read(context, move |_| {
            let leaders = snapshot.shards.iter().map(|&(id, leader, _)| (id, leader)).collect();
            let mut input = snapshot.into_planner_input();
            if is_preview {
                preview_changes(&mut input, node_changes, settings);
                status.planned_changes = plan_changes(&input);
            }
            summarize_placement(&input, &leaders, &mut status);
            status.is_awaiting_reports |= has_delayed_reports
                && status.nodes.iter().any(|node| node.is_live && node.mode == NodeMode::Drained);
            status.nodes.iter_mut().for_each(|node| node.max_version = max_versions.get(&node.id).copied());
            summarize_traffic(&traffic, &mut status);
            // A status without moves or planned changes tells the operator that balancing has ended.
            if status.move_count == 0 && status.planned_changes.is_empty() {
                status.planned_changes = plan_deferred_moves(input);
            }
            Ok(ReadResult::Status(reply_id, status))
        });
        Ok(())
    }

    fn evaluate_change(
        &self,
        change: Option<ClusterChange>,
    ) -> Result<(Vec<MapChange>, ClusterSettings), Error> {
        Ok(match change {
            None | Some(ClusterChange::SetVersion(_)) => (Vec::new(), self.settings),
            Some(ClusterChange::AddNodes(nodes)) => (self.evaluate_additions(nodes)?, self.settings),
            Some(ClusterChange::SetNodeMode { node_ids, mode }) => {
                (self.evaluate_modes(node_ids, mode)?, self.settings)
            }
            Some(ClusterChange::Configure(settings)) => {
                settings.validate()?;
                (Vec::new(), settings.fill_from(self.settings))
            }
        })
    }

    fn validate_upgrade(&self, now: MonotonicTime, version: u32) -> Result<(), Error> {
        validate_range("version", version, self.cluster_version, u32::MAX)?;
        for NodeInfo { id, .. } in &self.topology.get_map().nodes {
            let problem = match self.measurements.find_max_version(now, *id) {
                Some(max_version) if max_version >= version => continue,
                Some(max_version) => format!("supports only version {max_version}"),
                None if self.measurements.get_health(now, *id).is_down() => {
                    "is down, or does not reach the controller".to_owned()
                }
                None => {
                    return Err(Error::new(ErrorCode::RetryLater, format!("node {id} has yet to report")));
                }
            };
            return Err(Error::invalid_argument(format!(
                "node {id} {problem}; expected every node to run with version {version}"
            )));
        }
        Ok(())
    }

    fn evaluate_additions(&self, added: Vec<NodeInfo>) -> Result<Vec<MapChange>, Error> {
        let mut nodes = self.topology.get_map().nodes.clone();
        let zones: BTreeSet<_> = nodes.iter().map(|node| node.zone.clone()).collect();
        let mut changes = Vec::new();
        for info in added {
            info.validate()?;
            let NodeInfo { id, zone, address } = &info;
            let is_removed = self.topology.is_removed(*id);
            let problem = match nodes.iter().find(|node| node.id == *id || node.address == *address) {
                Some(node) if *node == info => continue,
                Some(node) => format!(
                    "node {id} at {address:?} conflicts with node {} at {:?} in zone {:?}; expected a new ID and address",
                    node.id, node.address, node.zone
                ),
                // A recovery can give voters to a removed node. The planner moves them only if it is registered.
                None if is_removed && !self.has_replica_on(*id) => {
                    format!("node {id} was decommissioned; expected a new ID")
                }
                None if !zones.contains(zone) => format!("zone is {zone:?}; expected one of {zones:?}"),
                None => {
                    validate_range(
                        "the number of nodes",
                        nodes.len() + 1,
                        1,
                        get_max_node_count(self.cluster_version),
                    )?;
                    self.validate_voter_zones(&info, &nodes)?;
                    nodes.push(info.clone());
                    let mode = if is_removed { NodeMode::Decommissioning } else { NodeMode::Active };
                    changes.push(MapChange::Node { info, mode });
                    continue;
                }
            };
            return Err(Error::invalid_argument(problem));
        }
        Ok(changes)
    }

    fn has_replica_on(&self, node_id: NodeId) -> bool {
        self.topology.get_map().iter_groups().any(|shard| shard.has_replica_on(node_id))
    }

    /// A node that is not registered has voters if a recovery of the controller has lost its registration.
    fn validate_voter_zones(&self, added: &NodeInfo, registered_nodes: &[NodeInfo]) -> Result<(), Error> {
        let NodeInfo { id, zone, .. } = added;
        for shard in self.topology.get_map().iter_groups().filter(|shard| shard.nodes.contains(id)) {
            if let Some(other) =
                registered_nodes.iter().find(|node| node.zone == *zone && shard.nodes.contains(&node.id))
            {
                return Err(Error::invalid_argument(format!(
                    "node {id} votes in shard {} with node {} of zone {zone:?}; expected its earlier zone. \
                     Repeat the lost additions first, with their output directory",
                    shard.id, other.id
                )));
            }
        }
        Ok(())
    }

    fn evaluate_modes(&self, node_ids: Vec<NodeId>, mode: NodeMode) -> Result<Vec<MapChange>, Error> {
        let mut changes = Vec::new();
        for id in BTreeSet::from_iter(node_ids) {
            match self.topology.get_map().find_node(id) {
                Some(_) if self.topology.get_mode(id) == mode => {}
                Some(info) => changes.push(MapChange::Node { info: info.clone(), mode }),
                None if mode == NodeMode::Decommissioning && self.topology.is_removed(id) => {}
                None => {
                    return Err(Error::invalid_argument(format!("node is {id}; expected a registered node")));
                }
            }
        }
        Ok(changes)
    }
}

/// An added node is assumed to have started.
fn preview_changes(input: &mut PlannerInput, node_changes: Vec<MapChange>, settings: ClusterSettings) {
    input.settings = build_planner_settings(settings);
    let mut delta = MapDelta { version: input.map.version + 1, ..MapDelta::default() };
    for change in node_changes {
        let MapChange::Node { info, mode } = change else { continue };
        let started = NodeState { health: NodeHealth::Live, ..NodeState::default() };
        input.nodes.entry(info.id).or_insert(started).mode = mode;
        delta.added_nodes.push(info);
    }
    Arc::make_mut(&mut input.map).apply_delta(delta);
}

fn summarize_placement(
    input: &PlannerInput,
    leaders: &FxHashMap<ShardId, NodeId>,
    status: &mut PlacementStatus,
) {
    let mut nodes: Vec<_> =
        input.map.nodes.iter().map(|node| describe_node(node, input.nodes[&node.id])).collect();
    let find_index = |id| input.map.nodes.binary_search_by_key(&id, |node| node.id).ok();
    for shard in input.map.iter_groups() {
        let load = input.loads.get(&shard.id);
        let is_voter_down =
            shard.nodes.iter().any(|&id| find_index(id).is_none_or(|index| !nodes[index].is_live));
        status.under_replicated_count +=
            usize::from(is_voter_down || load.is_some_and(|load| !load.are_voters_caught_up));
        status.move_count += usize::from(shard.pending_move.is_some());
        status.extra_copy_count += usize::from(shard.extra_copy.is_some());
        let load = load.copied().unwrap_or_default();
        status.complete_extra_copy_count += usize::from(load.is_extra_copy_complete);
        for index in shard.iter_replica_nodes().filter_map(find_index) {
            nodes[index].replica_count += 1;
            nodes[index].size_bytes = nodes[index].size_bytes.saturating_add(load.size_bytes);
        }
        let Some(index) = leaders.get(&shard.id).and_then(|&id| find_index(id)) else {
            status.unreported_count += 1;
            status
                .unreported_shards
                .extend((status.unreported_count <= MAX_NAMED_SHARDS).then_some(shard.id));
            continue;
        };
        nodes[index].leader_count += 1;
        nodes[index].read_rate += u64::from(load.read_rate);
        nodes[index].write_rate += u64::from(load.write_rate);
    }
    let leaving: Vec<_> =
        nodes.iter().filter(|node| node.mode != NodeMode::Active).map(|node| node.id).collect();
    status.blockers = find_blockers(input, &leaving);
    status.is_awaiting_reports &= status.unreported_count > 0 || nodes.iter().any(|node| !node.is_live);
    status.shard_count = input.map.shards.len();
    status.nodes = nodes;
}

fn summarize_traffic(traffic: &FxHashMap<NodeId, Traffic>, status: &mut PlacementStatus) {
    let mut total = Traffic::default();
    for node in &mut status.nodes {
        let traffic = traffic.get(&node.id).copied().unwrap_or_default();
        node.traffic = traffic.summarize_second();
        total = total.combine_counts(traffic, u64::saturating_add);
    }
    status.traffic = total.summarize_second();
}

fn describe_node(info: &NodeInfo, state: NodeState) -> NodePlacement {
    NodePlacement {
        id: info.id,
        zone: info.zone.clone(),
        address: info.address.clone(),
        mode: state.mode,
        is_live: state.health.is_live(),
        down_for_s: state.health.find_downtime().unwrap_or_default().as_secs(),
        ..NodePlacement::default()
    }
}
