//! What the workers have reported to this leader. It is not replicated: a new leader measures again.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zonemeta_placement::{DiskSpace, NodeState};
use zonemeta_protocol::{
    LoadReport, MonotonicTime, NodeHealth, NodeId, NodeMode, NodeReport, Position, RetentionPeriods,
    ShardDescriptor, ShardId, ShardLoad, Traffic,
};

/// A node or a shard without a report for this long counts as down. Reports are due every second.
const REPORT_TIMEOUT: Duration = Duration::from_secs(4);
/// The time constant of the average rates.
const SMOOTHING_TIME: Duration = Duration::from_secs(4);
/// A controller's first samples include the failover that elected it, and have this long to fade.
const WARM_UP_TIME: Duration = Duration::from_secs(10);
/// A limit of the catalog ends after this many measurements of its node that do not repeat it. That of a node that is
/// down therefore stays.
const CATALOG_LIMIT_REPORT_COUNT: u8 = 3;
/// A node reports the free space of up to a second earlier, so this many of its measurements include a finished copy.
const COPY_REPORT_COUNT: usize = 3;

#[derive(Default)]
struct NodeMeasurement {
    report: NodeReport,
    traffic: Traffic,
    reported_at: MonotonicTime,
    recovered_at: Option<MonotonicTime>,
    overloaded_until: MonotonicTime,
    max_name_count: usize,
    /// The measurements for which `max_name_count` still applies.
    catalog_limit_report_count: u8,
    /// The sizes of the copies that the node has completed, by the number of its measurements since then.
    recent_copy_bytes: [u64; COPY_REPORT_COUNT],
}

struct ShardMeasurement {
    leader: NodeId,
    reported_at: MonotonicTime,
    /// The end of the range that `load` is for.
    end: Position,
    load: Option<SmoothedLoad>,
    /// The targets of the pending move and of the incomplete extra copy, for which the planner reserves space.
    copy_targets: [Option<NodeId>; 2],
}

#[derive(Clone, Copy)]
struct SmoothedLoad {
    measured_at: MonotonicTime,
    /// The reporter of `latest`.
    leader: NodeId,
    sample_count: u32,
    latest: ShardLoad,
    read_rate: f64,
    write_rate: f64,
}

impl SmoothedLoad {
    /// Weighs `sample` by the time that it covers, and the first few samples equally. A new leader's first
    /// sample gets no weight, because it counts the requests that waited for the election.
    fn new(
        now: MonotonicTime,
        previous: Option<SmoothedLoad>,
        leader: NodeId,
        sample: ShardLoad,
    ) -> SmoothedLoad {
        let (mut read_rate, mut write_rate) = (f64::from(sample.read_rate), f64::from(sample.write_rate));
        let sample_count = previous.map_or(1, |previous| previous.sample_count.saturating_add(1));
        if let Some(previous) = previous {
            let weight = (now - previous.measured_at).div_duration_f64(SMOOTHING_TIME);
            let weight = weight.clamp(1.0 / f64::from(sample_count), 1.0);
            let retained = if leader == previous.leader { 1.0 - weight } else { 1.0 };
            read_rate += (previous.read_rate - read_rate) * retained;
            write_rate += (previous.write_rate - write_rate) * retained;
        }
        SmoothedLoad { measured_at: now, leader, sample_count, latest: sample, read_rate, write_rate }
    }

    fn to_load(self) -> ShardLoad {
        ShardLoad {
            read_rate: self.read_rate.round() as u32,
            write_rate: self.write_rate.round() as u32,
            ..self.latest
        }
    }
}

#[derive(Default)]
pub(crate) struct Measurements {
    nodes: FxHashMap<NodeId, NodeMeasurement>,
    /// Since when each node without a report has been expected to send one.
    expected_since: FxHashMap<NodeId, MonotonicTime>,
    shards: FxHashMap<ShardId, ShardMeasurement>,
    first_report_at: Option<MonotonicTime>,
    /// When the last of the granted report delays ends.
    delayed_until: MonotonicTime,
    /// By shard, when a voter last reported damaged rows.
    damage_reported_at: FxHashMap<ShardId, MonotonicTime>,
}

impl Measurements {
    pub fn expect_node(&mut self, since: MonotonicTime, node_id: NodeId) {
        self.expected_since.entry(node_id).or_insert(since);
    }

    /// The report counts as received `delay` later, which is when the worker resumes its usual interval.
    pub fn record_report(&mut self, now: MonotonicTime, delay: Duration, report: &LoadReport) {
        // A new leader allows for an idle delay before a node counts as down, which can outlast a zone's outage.
        let is_late = now - *self.first_report_at.get_or_insert(now) >= WARM_UP_TIME
            && !self.nodes.contains_key(&report.node_id)
            && self.expected_since.get(&report.node_id) == self.expected_since.values().min();
        let was_down = self.get_health(now, report.node_id).is_down() || (is_late && delay.is_zero());
        let node = self.nodes.entry(report.node_id).or_default();
        node.reported_at = now + delay;
        self.delayed_until = self.delayed_until.max(now + delay);
        node.report = report.node.unwrap_or(node.report);
        node.traffic = node.report.traffic.unwrap_or(node.traffic);
        if report.node.is_some_and(|node| node.traffic.is_some()) {
            node.catalog_limit_report_count = node.catalog_limit_report_count.saturating_sub(1);
            node.recent_copy_bytes.rotate_right(1);
            node.recent_copy_bytes[0] = 0;
        }
        if was_down {
            node.recovered_at = Some(now);
        }
        if report.is_overloaded {
            node.overloaded_until = now + SMOOTHING_TIME;
        }
        for (descriptor, load) in &report.shards {
            // The controller's requests are mostly these reports. Balancing them would keep an idle cluster moving.
            let load = load.map(|load| match descriptor.id {
                ShardId::CONTROLLER => ShardLoad { read_rate: 0, write_rate: 0, ..load },
                _ => load,
            });
            self.record_shard(now, delay, report.node_id, descriptor, load);
        }
    }

    pub fn record_catalog_limit(&mut self, node_id: NodeId, max_name_count: usize) {
        if let Some(node) = self.nodes.get_mut(&node_id) {
            (node.max_name_count, node.catalog_limit_report_count) =
                (max_name_count, CATALOG_LIMIT_REPORT_COUNT);
        }
    }

    /// Returns the lowest number of bucket names that one of `node_ids` has reported as its limit, and that node.
    pub fn find_catalog_limit(&self, node_ids: impl Iterator<Item = NodeId>) -> Option<(usize, NodeId)> {
        let find_limit = |node_id| {
            let node = self.nodes.get(&node_id).filter(|node| node.catalog_limit_report_count > 0)?;
            Some((node.max_name_count, node_id))
        };
        node_ids.filter_map(find_limit).min()
    }

    pub fn record_damage(&mut self, now: MonotonicTime, shard_ids: &[ShardId]) {
        let known_ids = shard_ids.iter().filter(|id| self.shards.contains_key(id));
        self.damage_reported_at.extend(known_ids.map(|&id| (id, now)));
    }

    fn is_shard_damaged(&self, now: MonotonicTime, shard_id: ShardId) -> bool {
        self.damage_reported_at.get(&shard_id).is_some_and(|&time| now - time < REPORT_TIMEOUT)
    }

    pub fn iter_damaged_shards(&self, now: MonotonicTime) -> impl Iterator<Item = ShardId> {
        self.damage_reported_at.keys().copied().filter(move |&id| self.is_shard_damaged(now, id))
    }

    /// Whether a node that has failed by now can still count as live after [`REPORT_TIMEOUT`].
    pub fn has_delayed_reports(&self, now: MonotonicTime) -> bool {
        now < self.delayed_until
    }

    /// Returns the nodes whose next report is not due within the usual interval.
    pub fn list_delayed_nodes(&self, now: MonotonicTime) -> Vec<NodeId> {
        self.nodes.iter().filter(|(_, node)| now < node.reported_at).map(|(&id, _)| id).collect()
    }

    fn record_shard(
        &mut self,
        now: MonotonicTime,
        delay: Duration,
        leader: NodeId,
        descriptor: &ShardDescriptor,
        sample: Option<ShardLoad>,
    ) {
        let known = self.shards.remove(&descriptor.id).filter(|known| known.end == descriptor.range.end);
        let previous_targets = known.as_ref().map_or([None; 2], |known| known.copy_targets);
        let (end, previous) = known.map_or_else(
            // A copy, because a slice would keep the whole report in memory.
            || (Position(descriptor.range.end.0.to_vec().into()), None),
            |known| (known.end, known.load),
        );
        let load = sample.map(|sample| SmoothedLoad::new(now, previous, leader, sample)).or(previous);
        let latest = load.map(|load| load.latest).unwrap_or_default();
        let copy_targets = [
            descriptor.pending_move.map(|pending| pending.to),
            descriptor.extra_copy.filter(|_| !latest.is_extra_copy_complete),
        ];
        for target in previous_targets.into_iter().flatten() {
            if !copy_targets.contains(&Some(target))
                && descriptor.has_replica_on(target)
                && let Some(node) = self.nodes.get_mut(&target)
            {
                node.recent_copy_bytes[0] = node.recent_copy_bytes[0].saturating_add(latest.size_bytes);
            }
        }
        let shard = ShardMeasurement { leader, reported_at: now + delay, end, load, copy_targets };
        self.shards.insert(descriptor.id, shard);
    }

    /// Returns `None` for a node without a recent report, which may restart with any build.
    pub fn find_max_version(&self, now: MonotonicTime, node_id: NodeId) -> Option<u32> {
        let node = self.nodes.get(&node_id).filter(|_| self.get_health(now, node_id).is_live())?;
        Some(node.report.max_version).filter(|&version| version > 0)
    }

    /// Also returns those of a node that is down.
    pub fn get_retention_periods(&self, node_id: NodeId) -> RetentionPeriods {
        self.nodes.get(&node_id).map(|node| node.report.retention_periods).unwrap_or_default()
    }

    pub fn has_reported(&self, node_id: NodeId) -> bool {
        self.nodes.contains_key(&node_id)
    }

    pub fn is_shard_reported(&self, now: MonotonicTime, shard_id: ShardId) -> bool {
        self.shards.get(&shard_id).is_some_and(|shard| now - shard.reported_at < REPORT_TIMEOUT)
    }

    pub fn is_warming_up(&self, now: MonotonicTime) -> bool {
        self.first_report_at.is_none_or(|time| now - time < WARM_UP_TIME)
    }

    /// Whether this leader is so new that a missing report means nothing yet.
    pub fn is_awaiting_first_reports(&self, now: MonotonicTime) -> bool {
        self.expected_since.values().min().is_none_or(|&since| now - since < REPORT_TIMEOUT)
    }

    /// The controller exchanges heartbeats with few nodes, so it judges all of them by their reports.
    pub fn get_health(&self, now: MonotonicTime, node_id: NodeId) -> NodeHealth {
        let node = self.nodes.get(&node_id);
        let heard_at = node.map(|node| node.reported_at).or(self.expected_since.get(&node_id).copied());
        match (now - heard_at.unwrap_or(now), node) {
            (silence, Some(_)) if silence >= REPORT_TIMEOUT => NodeHealth::Down(silence),
            (silence, None) if silence >= REPORT_TIMEOUT => NodeHealth::NeverLive(silence),
            (_, None) => NodeHealth::Unknown,
            (_, Some(node)) => {
                node.recovered_at.map_or(NodeHealth::Live, |time| NodeHealth::Recovered(now - time))
            }
        }
    }

    pub fn get_node_state(&self, now: MonotonicTime, node_id: NodeId, mode: NodeMode) -> NodeState {
        let node = self.nodes.get(&node_id);
        let NodeReport { worker_count, core_speed, disk_total_bytes, disk_available_bytes, .. } =
            node.map(|node| node.report).unwrap_or_default();
        let disk = DiskSpace { total_bytes: disk_total_bytes, available_bytes: disk_available_bytes };
        let copy_sizes = node.into_iter().flat_map(|node| node.recent_copy_bytes);
        NodeState {
            mode,
            health: self.get_health(now, node_id),
            core_count: worker_count,
            core_speed,
            disk: (disk_total_bytes > 0).then_some(disk),
            recent_copy_bytes: copy_sizes.fold(0, u64::saturating_add),
            is_overloaded: node.is_some_and(|node| now < node.overloaded_until),
        }
    }

    /// Iterates over the live nodes.
    pub fn iter_traffic(&self, now: MonotonicTime) -> impl Iterator<Item = (NodeId, Traffic)> {
        let live = self.nodes.iter().filter(move |&(&id, _)| self.get_health(now, id).is_live());
        live.map(|(&id, node)| (id, node.traffic))
    }

    /// Iterates over the shards with a recent report, with their leaders and loads. A damaged voter counts as behind.
    pub fn iter_shards(
        &self,
        now: MonotonicTime,
    ) -> impl Iterator<Item = (ShardId, NodeId, Option<ShardLoad>)> {
        let recent = self.shards.iter().filter(move |(_, shard)| now - shard.reported_at < REPORT_TIMEOUT);
        recent.map(move |(&id, shard)| {
            let is_intact = !self.is_shard_damaged(now, id);
            let mut load = shard.load.map(SmoothedLoad::to_load);
            load.iter_mut().for_each(|load| load.are_voters_caught_up &= is_intact);
            (id, shard.leader, load)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_a_late_first_report_as_a_recovery_unless_the_node_is_new() {
        let convert_time = |time_s| MonotonicTime::default() + Duration::from_secs(time_s);
        let mut measurements = Measurements::default();
        for (id, expected_since_s, reported_s) in [(1, 29, 0), (2, 29, 20), (3, 49, 20)] {
            measurements.expect_node(convert_time(expected_since_s), NodeId(id));
            let report = LoadReport { node_id: NodeId(id), ..LoadReport::default() };
            measurements.record_report(convert_time(reported_s), Duration::ZERO, &report);
        }
        let healths = [2, 3].map(|id| measurements.get_health(convert_time(21), NodeId(id)));
        assert_eq!(healths, [NodeHealth::Recovered(Duration::from_secs(1)), NodeHealth::Live]);
    }

    #[test]
    fn deduct_a_completed_copy_until_its_target_has_measured_its_free_space() {
        let (now, target) = (MonotonicTime::default(), NodeId(2));
        let node = NodeReport {
            disk_total_bytes: 1000,
            disk_available_bytes: 300,
            traffic: Some(Traffic::default()),
            ..NodeReport::default()
        };
        let target_report = LoadReport { node_id: target, node: Some(node), ..LoadReport::default() };
        let build_leader_report = |descriptor: &ShardDescriptor, size_bytes, is_extra_copy_complete| {
            let load = ShardLoad { size_bytes, is_extra_copy_complete, ..ShardLoad::default() };
            LoadReport {
                node_id: NodeId(1),
                shards: vec![(descriptor.clone(), Some(load))],
                ..LoadReport::default()
            }
        };
        let empty = ShardDescriptor { id: ShardId(1), ..ShardDescriptor::default() };
        let copied = ShardDescriptor { extra_copy: Some(target), ..empty.clone() };
        let pending_move = Some(zonemeta_protocol::ReplicaMove { from: NodeId(3), to: target });
        let moving = ShardDescriptor { pending_move, ..empty.clone() };
        let moved = ShardDescriptor { nodes: vec![target], ..empty.clone() };
        // A cancelled move takes no space, and no copy is deducted from the reserve of writes, which is 100.
        for (before, after, size_bytes, expected_bytes) in [
            (&copied, &copied, 150, 50),
            (&moving, &moved, 150, 50),
            (&moving, &empty, 150, 200),
            (&copied, &copied, 250, 0),
        ] {
            let mut measurements = Measurements::default();
            let mut record_report = |report: &LoadReport| {
                measurements.record_report(now, Duration::ZERO, report);
                let state = measurements.get_node_state(now, target, NodeMode::Active);
                assert_eq!(state.disk.unwrap().available_bytes, 300);
                state.compute_spare_bytes()
            };
            record_report(&target_report);
            assert_eq!(record_report(&build_leader_report(before, size_bytes, false)), 200);
            let completion = build_leader_report(after, size_bytes, after.extra_copy.is_some());
            let reports = [&completion, &completion, &target_report, &target_report, &target_report];
            assert_eq!(reports.map(record_report), [[expected_bytes; 4].as_slice(), &[200]].concat()[..]);
        }
    }
}
