//! The `[environment]` and `[[faults]]` sections of a workload, and their validation.

use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

pub(crate) const ZONE_NAMES: [&str; 3] = ["a", "b", "c"];
pub(crate) const ZONE_COUNT: usize = ZONE_NAMES.len();
/// The addresses of all nodes are in one /24 subnet.
const MAX_NODE_COUNT: usize = 252;
const MAX_TIME_S: f64 = 1e7;
const MAX_DELAY_MS: f64 = 1e6;
const MAX_RESOURCE_LIMIT: f64 = 1e9;
const MAX_PACKET_COUNT: f64 = 1e7;

#[derive(Clone, Debug)]
pub struct TestbedSettings {
    /// The `zonemeta` binary, run as `program node --config FILE`.
    pub program: PathBuf,
    pub node_count: usize,
    /// The last this many of the `node_count` nodes are no initial members, and start only on request.
    pub spare_node_count: usize,
    pub cores_per_node: usize,
    /// Every node uses this port, and the next one for HTTP, on its own address. Default: 7400.
    pub base_port: Option<u16>,
    /// Receives `node-N/node.toml` and `node-N/node.log`. Its file system holds the disk images.
    pub output_directory: PathBuf,
    /// Holds the disk images instead, as `node-N.img`. They outlive the testbed, and the next one starts from them.
    pub image_directory: Option<PathBuf>,
    /// Enables TLS. It holds `node-N/` with the credentials of each node, as `zonemeta admin init` writes them.
    pub credentials_directory: Option<PathBuf>,
    pub environment: Environment,
    pub faults: Vec<Fault>,
}

impl TestbedSettings {
    pub(crate) fn validate(&self) -> Result<()> {
        ensure!(self.program.is_file(), "program={:?} is not a file", self.program);
        check_range("cores_per_node", Some(self.cores_per_node as f64), 1.0..=1024.0)?;
        check_range("base_port", self.base_port.map(f64::from), 1024.0..=65534.0)?;
        self.environment.validate()?;
        validate_faults(&self.faults, self.node_count)?;
        let spare_node_count = self.spare_node_count;
        ensure!(
            spare_node_count == 0 || self.faults.is_empty(),
            "spare_node_count={spare_node_count} allows no faults"
        );
        check_range(
            "spare_node_count",
            Some(spare_node_count as f64),
            0.0..=(self.node_count - ZONE_COUNT) as f64,
        )
    }
}

/// Limits are per node; `None` is unlimited.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Environment {
    pub zone_rtt_ms: f64,
    pub disk_mib_s: Option<f64>,
    pub disk_iops: Option<u64>,
    pub memory_mib: Option<u64>,
    pub node_packets_per_s: Option<u64>,
    /// Limits the packets of all nodes and clients together.
    pub network_packets_per_s: Option<u64>,
    pub packet_queue_length: Option<u64>,
}

impl Environment {
    pub fn validate(&self) -> Result<()> {
        let convert = |value: Option<u64>| value.map(|value| value as f64);
        check_range("environment.zone_rtt_ms", Some(self.zone_rtt_ms), 0.0..=MAX_DELAY_MS)?;
        check_range("environment.disk_mib_s", self.disk_mib_s, 0.01..=MAX_RESOURCE_LIMIT)?;
        // cgroup v2 rejects a limit of 1.
        check_range("environment.disk_iops", convert(self.disk_iops), 2.0..=MAX_RESOURCE_LIMIT)?;
        check_range("environment.memory_mib", convert(self.memory_mib), 1.0..=MAX_RESOURCE_LIMIT)?;
        ensure!(
            self.node_packets_per_s.is_none() || self.network_packets_per_s.is_none(),
            "environment takes node_packets_per_s or network_packets_per_s, not both"
        );
        let Some((field, packets_per_s)) = self.get_packet_limit() else {
            ensure!(
                self.packet_queue_length.is_none(),
                "environment.packet_queue_length requires a packet rate"
            );
            return Ok(());
        };
        check_range(field, Some(packets_per_s as f64), 10.0..=MAX_PACKET_COUNT)?;
        check_range(
            "environment.packet_queue_length",
            convert(self.packet_queue_length),
            1.0..=MAX_PACKET_COUNT,
        )
    }

    /// Returns the name and the value of the field that limits the packet rate.
    pub fn get_packet_limit(&self) -> Option<(&'static str, u64)> {
        let node_limit = self.node_packets_per_s.map(|rate| ("environment.node_packets_per_s", rate));
        node_limit.or(self.network_packets_per_s.map(|rate| ("environment.network_packets_per_s", rate)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    Wipe,
    Restart,
    Stop,
    Pause,
    Partition,
    SlowDisk,
    PacketLoss,
}

impl Action {
    pub(crate) fn is_power_loss(self) -> bool {
        matches!(self, Action::Kill | Action::Wipe)
    }

    pub(crate) fn is_dropping_packets(self) -> bool {
        self.is_power_loss() || matches!(self, Action::Partition | Action::PacketLoss)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub zone: usize,
    /// Indexes within the zone; `None` is all of its nodes.
    pub nodes: Option<Vec<usize>>,
    pub duration_s: Option<f64>,
    pub action: Action,
    pub peer_zone: Option<usize>,
    pub one_way: Option<bool>,
    pub fsync_delay_ms: Option<f64>,
    pub loss_percent: Option<u32>,
}

impl Fault {
    /// Returns the targets as indexes into [`crate::Testbed::get_nodes`].
    pub fn get_targets(&self, node_count: usize) -> Vec<usize> {
        let is_listed = |index: usize| self.nodes.as_ref().is_none_or(|nodes| nodes.contains(&index));
        (self.zone..node_count).step_by(ZONE_COUNT).filter(|index| is_listed(index / ZONE_COUNT)).collect()
    }

    /// Returns the indexes of the nodes from which a partition separates the targets.
    pub(crate) fn get_peers(&self, node_count: usize) -> Vec<usize> {
        let targets = self.get_targets(node_count);
        let is_in_peer_zone = |index: &usize| self.peer_zone.is_none_or(|zone| index % ZONE_COUNT == zone);
        (0..node_count).filter(|index| !targets.contains(index)).filter(is_in_peer_zone).collect()
    }

    /// Returns the time during which the fault is active; it ends at `Duration::MAX` if the fault
    /// is never reverted. Whole microseconds make 0.1 s + 0.2 s equal to 0.3 s.
    pub(crate) fn get_interval(&self) -> Range<Duration> {
        let convert = |time_s: f64| Duration::from_micros((time_s * 1e6).round() as u64);
        let start = convert(self.at_s);
        let end = match (self.action, self.duration_s) {
            (Action::Restart, _) => start + Duration::from_micros(1),
            (_, Some(duration_s)) => start + convert(duration_s),
            (_, None) => Duration::MAX,
        };
        start..end
    }

    pub fn validate(&self, node_count: usize) -> Result<()> {
        let zones = 0.0..=(ZONE_COUNT - 1) as f64;
        check_range("at_s", Some(self.at_s), 0.0..=MAX_TIME_S)?;
        check_range("duration_s", self.duration_s, 0.001..=MAX_TIME_S)?;
        check_range("fsync_delay_ms", self.fsync_delay_ms, 0.0..=MAX_DELAY_MS)?;
        check_range("loss_percent", self.loss_percent.map(f64::from), 1.0..=100.0)?;
        check_range("zone", Some(self.zone as f64), zones.clone())?;
        check_range("peer_zone", self.peer_zone.map(|zone| zone as f64), zones)?;
        for &index in self.nodes.iter().flatten() {
            check_range("nodes", Some(index as f64), 0.0..=(node_count / ZONE_COUNT - 1) as f64)?;
        }
        ensure!(!self.get_targets(node_count).is_empty(), "nodes=[] must list at least one index");
        ensure!(
            self.action != Action::Partition || !self.get_peers(node_count).is_empty(),
            "peer_zone={} contains only targets of the partition",
            self.zone
        );
        self.validate_action_fields()
    }

    fn validate_action_fields(&self) -> Result<()> {
        let action = self.action;
        for (field, is_present, is_allowed) in [
            ("duration_s", self.duration_s.is_some(), action != Action::Restart),
            ("peer_zone", self.peer_zone.is_some(), action == Action::Partition),
            ("one_way", self.one_way.is_some(), action == Action::Partition),
            ("fsync_delay_ms", self.fsync_delay_ms.is_some(), action == Action::SlowDisk),
            ("loss_percent", self.loss_percent.is_some(), action == Action::PacketLoss),
        ] {
            ensure!(is_allowed || !is_present, "action={} takes no {field}", toml::Value::try_from(action)?);
        }
        ensure!(
            action != Action::SlowDisk || self.fsync_delay_ms.is_some(),
            "action=\"slow_disk\" requires fsync_delay_ms"
        );
        ensure!(
            action != Action::PacketLoss || self.loss_percent.is_some(),
            "action=\"packet_loss\" requires loss_percent"
        );
        Ok(())
    }
}

/// Checks `node_count`, the fields of each fault, and that no two faults overlap on one node.
pub fn validate_faults(faults: &[Fault], node_count: usize) -> Result<()> {
    ensure!(
        (ZONE_COUNT..=MAX_NODE_COUNT).contains(&node_count) && node_count.is_multiple_of(ZONE_COUNT),
        "node_count={node_count} must be a multiple of {ZONE_COUNT} from {ZONE_COUNT} to {MAX_NODE_COUNT}"
    );
    let mut intervals = Vec::new();
    for (index, fault) in faults.iter().enumerate() {
        fault.validate(node_count).with_context(|| format!("faults[{index}] is invalid"))?;
        let Range { start, end } = fault.get_interval();
        intervals.extend(fault.get_targets(node_count).into_iter().map(|node| (node, start, end, index)));
    }
    intervals.sort_unstable();
    for &[(node, _, end, index), (next_node, next_start, _, next_index)] in intervals.array_windows() {
        ensure!(
            node != next_node || end <= next_start,
            "faults[{index}] and faults[{next_index}] overlap on node {} of zone {}",
            node / ZONE_COUNT,
            node % ZONE_COUNT
        );
    }
    Ok(())
}

fn check_range(field: &str, value: Option<f64>, range: RangeInclusive<f64>) -> Result<()> {
    let Some(value) = value else { return Ok(()) };
    ensure!(range.contains(&value), "{field}={value} must be from {} to {}", range.start(), range.end());
    Ok(())
}
