//! Runs the planner, and passes its changes to the leaders in the answers to their reports.
//!
//! Every change is a compare-and-swap on its shard's generation, so one from an earlier plan or an earlier
//! controller is harmless. Work in progress is visible in the descriptors, and needs no state here.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zonemeta_placement::{PlannerInput, PlannerSettings, plan_changes};
use zonemeta_protocol::codec::{Tagged, measure_tagged_bytes};
use zonemeta_protocol::limits::{validate_bucket_name, validate_key};
use zonemeta_protocol::{
    ClusterSettings, Directives, Error, FailureDomains, Feature, LoadReport, MapDelta, MonotonicTime, NodeId,
    NodeInfo, NodeMode, NodeReport, PlannedAction, PlannedChange, Reconfiguration, ShardChange,
    ShardDescriptor, ShardId, ShardLoad, SplitPoint, SplitProgress, validate_failure_domain,
};
use zonemeta_replication::MachineContext;

use crate::delta_budget::DeltaBudget;
use crate::load_trend::LoadTrend;
use crate::machine::{ControlMachine, ReadResult, start_read};
use crate::rows;
use crate::topology::{FailureDomainChange, MapChange};

/// The next plan waits this long for the changes of the last. A change that has no effect is never confirmed.
const DIRECTIVE_TIMEOUT: Duration = Duration::from_secs(3);
/// A shard whose split by size has had no effect for this long counts as indivisible, and leaves the plan.
const INDIVISIBLE_SHARD_TIME: Duration = Duration::from_secs(10);
/// Writes may make it divisible, so the split is still tried at this interval.
const INDIVISIBLE_SHARD_INTERVAL: Duration = Duration::from_secs(60);
/// A decommissioned node stays registered for this long without a replica, so that a move to it that was
/// directed earlier is reported first, and so is a suspension that has it as an arbiter.
const REMOVAL_DELAY: Duration = Duration::from_secs(5);
/// A cluster without requests or changes for this long is idle.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// An idle cluster reports and plans at this interval per node, if that is longer than a second, so that the
/// controller's idle cost does not grow with the cluster.
const IDLE_INTERVAL_PER_NODE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Planning {
    active_at: Option<MonotonicTime>,
    planned_at: MonotonicTime,
    load_trend: LoadTrend,
    is_running: bool,
    /// Whether the operator has acted since the running plan's input was taken.
    is_superseded: bool,
    /// The changes that no report has confirmed yet.
    directives: BTreeMap<ShardId, Reconfiguration>,
    directives_expire_at: MonotonicTime,
    /// The shards and generations of the previous plan's unconfirmed changes. No plan waits for their repetitions.
    ineffective_changes: BTreeSet<(ShardId, u64)>,
    /// The splits that clients wait for, with their expiry times. No plan waits for them either.
    requested_splits: BTreeMap<ShardId, (Reconfiguration, MonotonicTime)>,
    /// By shard and generation, when each planned split by size was first and last directed.
    size_split_times: BTreeMap<(ShardId, u64), (MonotonicTime, MonotonicTime)>,
    pub latest_plan: Vec<PlannedChange>,
    /// The shards without a recent report, as of `planned_at`. It is 0 while a missing report means nothing yet.
    pub unreported_count: usize,
    /// Since when each decommissioning node has been without a replica.
    pub empty_since: BTreeMap<NodeId, MonotonicTime>,
    /// Includes the nodes that `empty_since` omits for their standbys or retained copies.
    emptied_nodes: Vec<NodeId>,
    delta_budget: DeltaBudget,
    /// The node that has reported the controller's own group.
    local_node_id: Option<NodeId>,
}

impl Planning {
    fn omit_indivisible_shards(&mut self, now: MonotonicTime, plan: &mut Vec<PlannedChange>) {
        let previous_times = std::mem::take(&mut self.size_split_times);
        plan.retain(|change| {
            if change.action != PlannedAction::Split(SplitPoint::MedianSize) {
                return true;
            }
            let key = (change.shard_id, change.generation);
            let (first_at, last_at) = previous_times.get(&key).copied().unwrap_or((now, now));
            let is_due =
                now - first_at < INDIVISIBLE_SHARD_TIME || now - last_at >= INDIVISIBLE_SHARD_INTERVAL;
            self.size_split_times.insert(key, (first_at, if is_due { now } else { last_at }));
            is_due
        });
    }
}

/// The planner's input before its loads are indexed, which a job does so that the worker only makes a flat copy.
pub(crate) struct ClusterSnapshot {
    input: PlannerInput,
    /// The shards with a recent report, with their leaders and loads.
    pub shards: Vec<(ShardId, NodeId, Option<ShardLoad>)>,
}

impl ClusterSnapshot {
    pub fn into_planner_input(self) -> PlannerInput {
        let loads = self.shards.into_iter().filter_map(|(id, _, load)| Some((id, load?))).collect();
        PlannerInput { loads, ..self.input }
    }
}

impl ControlMachine {
    pub(crate) fn handle_report(
        &mut self,
        now: MonotonicTime,
        report: LoadReport,
    ) -> Result<Directives, Error> {
        report.shards.iter().try_for_each(|(descriptor, _)| validate_descriptor(descriptor))?;
        // A process stops instead of applying a registration in another zone than its own.
        let has_applied_registration =
            report.node.map(|node| node.map_version) >= self.topology.find_node_version(report.node_id);
        // A drain needs current reports until its node has stopped, and an added node needs a plan.
        if self.topology.get_mode(report.node_id) == NodeMode::Drained
            || (report.node.is_some() && !has_applied_registration)
            || report.shards.iter().any(|(descriptor, load)| is_shard_active(descriptor, *load))
        {
            self.planning.active_at = Some(now);
        }
        let report_delay = self.get_idle_delay(now);
        let mut changes =
            Vec::from_iter(self.find_address_change(now, &report).filter(|_| has_applied_registration));
        changes.extend(self.find_failure_domain_change(&report).filter(|_| has_applied_registration));
        if (has_applied_registration || self.measurements.has_reported(report.node_id))
            && !report.is_unreachable
            && self.topology.get_map().find_node(report.node_id).is_some()
        {
            self.measurements.record_report(now, report_delay, &report);
        }
        let mut reconfigurations = Vec::new();
        for (descriptor, _) in report.shards {
            if descriptor.id == ShardId::CONTROLLER {
                self.planning.local_node_id = Some(report.node_id);
            }
            match self.planning.directives.get(&descriptor.id) {
                Some(directive) if directive.generation == descriptor.generation => {
                    reconfigurations.push((descriptor.id, directive.clone()))
                }
                Some(directive) if directive.generation < descriptor.generation => {
                    self.planning.directives.remove(&descriptor.id);
                }
                _ => {}
            }
            // Of two changes for one generation, the shard applies the first that has an effect.
            if let Some((split, _)) = self.planning.requested_splits.get(&descriptor.id)
                && split.generation == descriptor.generation
            {
                reconfigurations.push((descriptor.id, split.clone()));
            }
            changes.extend(self.topology.is_newer(&descriptor).then_some(MapChange::Shard(descriptor)));
        }
        self.change_map(changes);
        let (map_delta, failure_domains) =
            report.node.and_then(|node| self.take_map_changes(now, report.node_id, node)).unwrap_or_default();
        let lists = (
            Vec::from_iter(self.topology.drained_nodes.iter().copied()),
            self.planning.emptied_nodes.clone(),
        );
        let omits_lists =
            report.node_list_digest == Some(Directives::compute_list_digest(&lists.0, &lists.1));
        let (drained_nodes, emptied_nodes) = if omits_lists { Default::default() } else { lists };
        Ok(Directives {
            map_delta,
            failure_domains,
            map_version: self.topology.get_map().version,
            catalog_version: self.catalog.counters.catalog_version,
            cluster_version: self.cluster_version,
            reconfigurations,
            report_delay_ms: report_delay.as_millis() as u32,
            max_repair_bytes_per_second: self.settings.max_repair_mib_s.map(|rate| u64::from(rate) << 20),
            is_drained: self.is_drained(report.node_id),
            drained_nodes,
            emptied_nodes,
            omits_lists,
            failure_domain_version: self.topology.get_map().failure_domains.version,
            is_registry_settled: self.topology.decommissioning_nodes.is_empty(),
        })
    }

    /// Returns `None` while the budget is spent. The leader's own node needs none, so the others can fetch from it.
    fn take_map_changes(
        &mut self,
        now: MonotonicTime,
        node_id: NodeId,
        node: NodeReport,
    ) -> Option<(Option<MapDelta>, Option<FailureDomains>)> {
        let (map, budget) = (self.topology.get_map(), &mut self.planning.delta_budget);
        let is_local = self.planning.local_node_id == Some(node_id);
        if !is_local && !budget.has_capacity(now, node.shard_version > node.map_version) {
            return None;
        }
        let changes = (
            self.topology.find_delta(node.map_version, node.shard_version),
            map.failure_domains.find_changes(node.failure_domain_version),
        );
        if !is_local && (changes.0.is_some() || changes.1.is_some()) {
            budget.charge_bytes(now, measure_tagged_bytes(&changes), map.nodes.len(), self.cluster_version);
        }
        Some(changes)
    }

    /// A decommissioning node without replicas must take no new standby, whose report might come after its removal.
    fn is_drained(&self, node_id: NodeId) -> bool {
        match self.topology.get_mode(node_id) {
            NodeMode::Decommissioning => {
                !self.topology.get_map().iter_groups().any(|group| group.has_replica_on(node_id))
            }
            mode => mode == NodeMode::Drained || self.topology.get_map().find_node(node_id).is_none(),
        }
    }

    /// A process that its peers do not reach takes over the registration only while the node is down.
    fn find_address_change(&self, now: MonotonicTime, report: &LoadReport) -> Option<MapChange> {
        let (map, address) = (self.topology.get_map(), report.address.as_ref()?);
        let registered = map.find_node(report.node_id).filter(|node| node.address != *address)?;
        let info = NodeInfo { address: address.clone(), ..registered.clone() };
        let is_accepted = (!report.is_unreachable || self.measurements.get_health(now, info.id).is_down())
            && info.validate().is_ok()
            && map.nodes.iter().all(|node| node.address != *address || !report.is_unreachable);
        is_accepted.then(|| MapChange::Node { mode: self.topology.get_mode(info.id), info })
    }

    fn find_failure_domain_change(&self, report: &LoadReport) -> Option<MapChange> {
        let (map, node_id, name) =
            (self.topology.get_map(), report.node_id, report.failure_domain.as_deref());
        let is_accepted = report.node.is_some()
            && name != map.failure_domains.find_name(node_id)
            && Feature::FailureDomains.is_enabled(self.cluster_version)
            && !report.is_unreachable
            && map.find_node(node_id).is_some()
            && name.is_none_or(|name| validate_failure_domain(name).is_ok());
        is_accepted.then(|| {
            MapChange::FailureDomain(Tagged(FailureDomainChange {
                node_id,
                name: report.failure_domain.clone(),
            }))
        })
    }

    fn get_max_idle_delay(&self) -> Duration {
        (IDLE_INTERVAL_PER_NODE * self.topology.get_map().nodes.len() as u32)
            .saturating_sub(Duration::from_secs(1))
    }

    fn get_idle_delay(&mut self, now: MonotonicTime) -> Duration {
        let is_idle = now - *self.planning.active_at.get_or_insert(now) >= IDLE_TIMEOUT;
        if is_idle { self.get_max_idle_delay() } else { Duration::ZERO }
    }

    /// Directs the split, unless a shard starts at the key already.
    pub(crate) fn request_split(
        &mut self,
        now: MonotonicTime,
        bucket: &str,
        key: &str,
    ) -> Result<SplitProgress, Error> {
        validate_bucket_name(bucket)?;
        validate_key(key)?;
        let Some(info) = self.catalog.get_entry(bucket).current else {
            return Ok(SplitProgress::NoSuchBucket);
        };
        let (map, position) = (self.topology.get_map(), info.layout.locate_key(key));
        let shard = &map.shards[map.find_shard_index(&position)];
        let (id, generation) = (shard.id, shard.generation);
        if generation == 0 {
            return Ok(SplitProgress::Pending);
        } else if shard.range.start == position {
            return Ok(SplitProgress::Complete(Box::new(shard.clone())));
        }
        // Concurrent requests for one shard take turns.
        if self.planning.requested_splits.get(&id).is_none_or(|(split, _)| split.generation != generation) {
            let change =
                ShardChange::Split { child_id: self.allocate_shard_id(), point: SplitPoint::At(position) };
            self.planning
                .requested_splits
                .insert(id, (Reconfiguration { generation, change }, now + DIRECTIVE_TIMEOUT));
            self.planning.active_at = Some(now);
        }
        Ok(SplitProgress::Pending)
    }

    fn direct_change(&mut self, now: MonotonicTime, id: ShardId, generation: u64, action: PlannedAction) {
        let change = match action {
            PlannedAction::Split(point) => ShardChange::Split { child_id: self.allocate_shard_id(), point },
            PlannedAction::Change(change) => change,
        };
        self.planning.directives.insert(id, Reconfiguration { generation, change });
        self.planning.directives_expire_at = now + DIRECTIVE_TIMEOUT;
        self.planning.active_at = Some(now);
    }

    pub(crate) fn tick_planning(&mut self, context: &mut MachineContext<'_>) {
        let now = context.now.monotonic;
        // The previous leader may have granted a delay.
        let expected_since = now + self.get_max_idle_delay();
        self.topology
            .get_map()
            .nodes
            .iter()
            .for_each(|node| self.measurements.expect_node(expected_since, node.id));
        if now < self.planning.planned_at + self.get_idle_delay(now) {
            return;
        }
        self.planning.planned_at = now;
        if !self.measurements.is_awaiting_first_reports(now) {
            let groups = self.topology.get_map().iter_groups();
            self.planning.unreported_count =
                groups.filter(|group| !self.measurements.is_shard_reported(now, group.id)).count();
        }
        let loads = self.measurements.iter_shards(now).filter_map(|(_, _, load)| load);
        let total_rate = loads.map(|load| f64::from(load.read_rate) + f64::from(load.write_rate)).sum();
        self.planning.load_trend.record_total_rate(now, total_rate);
        self.remove_decommissioned_nodes(now);
        let planning = &mut self.planning;
        planning.requested_splits.retain(|_, (_, expires_at)| now < *expires_at);
        let unconfirmed: BTreeSet<_> =
            planning.directives.iter().map(|(&id, change)| (id, change.generation)).collect();
        let is_due =
            now >= planning.directives_expire_at || unconfirmed.is_subset(&planning.ineffective_changes);
        if is_due && !std::mem::replace(&mut planning.is_running, true) {
            planning.ineffective_changes = unconfirmed;
            planning.directives.clear();
            planning.is_superseded = false;
            let snapshot = self.capture_snapshot(now);
            start_read(context, move |_| Ok(ReadResult::Plan(plan_changes(&snapshot.into_planner_input()))));
        }
    }

    pub(crate) fn handle_plan(&mut self, now: MonotonicTime, mut plan: Vec<PlannedChange>) {
        self.planning.is_running = false;
        if self.planning.is_superseded {
            return;
        }
        self.planning.omit_indivisible_shards(now, &mut plan);
        for change in &plan {
            self.direct_change(now, change.shard_id, change.generation, change.action.clone());
        }
        self.planning.latest_plan = plan;
    }

    /// Call when the operator has changed the planner's input.
    pub(crate) fn discard_directives(&mut self) {
        self.planning.active_at = None;
        self.planning.directives.clear();
        self.planning.latest_plan.clear();
        self.planning.is_superseded = true;
    }

    pub(crate) fn capture_snapshot(&self, now: MonotonicTime) -> ClusterSnapshot {
        let map = self.topology.get_map().clone();
        let get_state = |id| (id, self.measurements.get_node_state(now, id, self.topology.get_mode(id)));
        let mut shards = Vec::with_capacity(map.shards.len() + 1);
        shards.extend(self.measurements.iter_shards(now));
        let input = PlannerInput {
            nodes: map.nodes.iter().map(|node| get_state(node.id)).collect(),
            loads: Default::default(),
            damaged_shard_ids: self.measurements.iter_damaged_shards(now).collect(),
            is_warming_up: self.measurements.is_warming_up(now) || self.planning.load_trend.is_changing(now),
            has_delayed_reports: self.measurements.has_delayed_reports(now),
            settings: PlannerSettings {
                can_replace_extra_copies: Feature::ExtraCopyReplacement.is_enabled(self.cluster_version),
                ..build_planner_settings(self.settings)
            },
            map,
        };
        ClusterSnapshot { input, shards }
    }

    fn remove_decommissioned_nodes(&mut self, now: MonotonicTime) {
        let map = self.topology.get_map();
        let mut empty_since: BTreeMap<_, _> = (map.nodes.iter().map(|node| node.id))
            .filter(|&id| self.topology.get_mode(id) == NodeMode::Decommissioning)
            .map(|id| (id, self.planning.empty_since.get(&id).copied().unwrap_or(now)))
            .collect();
        // A shard without a recent report may have moved to the node, and the planner cannot repair a shard
        // that has a voter on an unregistered node.
        let may_remove = !empty_since.is_empty()
            && self.measurements.iter_shards(now).count() >= map.iter_groups().count();
        if !empty_since.is_empty() {
            map.iter_groups()
                .flat_map(ShardDescriptor::iter_replica_nodes)
                .for_each(|id| _ = empty_since.remove(&id));
        }
        self.planning.emptied_nodes = empty_since.keys().copied().collect();
        if !empty_since.is_empty() {
            let standby_nodes =
                self.measurements.iter_shards(now).filter_map(|(_, _, load)| load?.standby_nodes);
            let retained_copies =
                self.measurements.iter_shards(now).filter_map(|(_, _, load)| load?.retained_copy);
            standby_nodes.flatten().chain(retained_copies).for_each(|id| _ = empty_since.remove(&id));
        }
        self.planning.empty_since = empty_since;
        let arbiter_ids =
            BTreeSet::from_iter(self.list_arbiter_needs(now).iter().map(|need| need.arbiter_id));
        let removed = self.planning.empty_since.extract_if(.., |id, &mut time| {
            may_remove && now - time >= REMOVAL_DELAY && !arbiter_ids.contains(id)
        });
        let removed_ids = Vec::from_iter(removed.map(|(id, _)| id));
        for &id in &removed_ids {
            let node = self.topology.get_map().find_node(id).expect("a decommissioning node is registered");
            self.write_row(rows::encode_removed_address(&node.address));
        }
        self.change_map(removed_ids.into_iter().map(MapChange::RemovedNode).collect());
    }
}

/// The reports themselves are the controller's load.
fn is_shard_active(descriptor: &ShardDescriptor, load: Option<ShardLoad>) -> bool {
    let has_load = load.is_some_and(|load| load.read_rate > 0 || load.write_rate > 0);
    descriptor.pending_move.is_some() || (has_load && descriptor.id != ShardId::CONTROLLER)
}

pub(crate) fn validate_descriptor(descriptor: &ShardDescriptor) -> Result<(), Error> {
    let ShardDescriptor { id, generation, range, nodes, .. } = descriptor;
    if *generation == 0 || nodes.is_empty() || (*id == ShardId::CONTROLLER) == (range.start < range.end) {
        return Err(Error::invalid_argument(format!(
            "the descriptor of shard {id} is malformed; expected a generation, nodes and an ordered range"
        )));
    }
    Ok(())
}

pub(crate) fn get_default_settings() -> ClusterSettings {
    let defaults = PlannerSettings::default();
    ClusterSettings {
        node_repair_delay_s: Some(defaults.node_repair_delay.as_secs()),
        zone_repair_delay_s: Some(defaults.zone_repair_delay.as_secs()),
        is_repair_paused: Some(false),
        max_copies_per_node: Some(defaults.max_copies_per_node),
        max_repair_mib_s: None,
        max_shard_size_mib: Some(defaults.max_shard_size_bytes >> 20),
        min_balanced_load: Some(defaults.min_balanced_load),
        ..ClusterSettings::default()
    }
}

pub(crate) fn build_planner_settings(settings: ClusterSettings) -> PlannerSettings {
    let defaults = PlannerSettings::default();
    PlannerSettings {
        node_repair_delay: settings
            .node_repair_delay_s
            .map_or(defaults.node_repair_delay, Duration::from_secs),
        zone_repair_delay: settings
            .zone_repair_delay_s
            .map_or(defaults.zone_repair_delay, Duration::from_secs),
        max_copies_per_node: match settings.is_repair_paused {
            Some(true) => 0,
            _ => settings.max_copies_per_node.unwrap_or(defaults.max_copies_per_node),
        },
        max_shard_size_bytes: settings
            .max_shard_size_mib
            .map_or(defaults.max_shard_size_bytes, |size| size << 20),
        min_balanced_load: settings.min_balanced_load.unwrap_or(defaults.min_balanced_load),
        ..defaults
    }
}
