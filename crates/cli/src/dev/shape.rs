//! Derives the zones, ports and configurations of a local cluster from its size and base port.

use std::num::NonZero;

use zonemeta_protocol::limits::validate_range;
use zonemeta_protocol::{Error, NodeId, NodeInfo};
use zonemeta_server::NodeConfig;

pub const DEFAULT_PORT: u16 = 7400;
const ZONES: [&str; 3] = ["a", "b", "c"];
/// The native protocol, HTTP and two unused ports.
pub const PORTS_PER_NODE: u16 = 4;
pub const MAX_NODE_COUNT: u16 = 999;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterShape {
    pub node_count: u16,
    pub base_port: u16,
}

impl Default for ClusterShape {
    fn default() -> ClusterShape {
        ClusterShape { node_count: ZONES.len() as u16, base_port: DEFAULT_PORT }
    }
}

/// Zones are assigned in rotation, so these are one node of each zone in a default cluster of any size.
pub fn get_default_endpoints() -> Vec<String> {
    ClusterShape::default().list_nodes().into_iter().map(|node| node.address).collect()
}

impl ClusterShape {
    pub fn validate(self) -> Result<(), Error> {
        let ClusterShape { node_count, base_port } = self;
        let zone_count = ZONES.len() as u16;
        validate_range("--nodes", node_count, zone_count, MAX_NODE_COUNT)?;
        if !node_count.is_multiple_of(zone_count) {
            let message =
                format!("--nodes is {node_count}; expected a multiple of {zone_count}, the zone count");
            return Err(Error::invalid_argument(message));
        }
        validate_range("--base-port", base_port, 1, u16::MAX - PORTS_PER_NODE * node_count)
    }

    /// Paths are relative to the configuration file, so the cluster's directory can be moved.
    pub fn build_configs(self) -> Vec<NodeConfig> {
        let nodes = self.list_nodes();
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let worker_count = (core_count / nodes.len()).max(1);
        let build_config = |index: u16| NodeConfig {
            worker_count: Some(worker_count),
            ..NodeConfig::new(NodeId(index + 1), "data".into(), self.format_address(index, 1), nodes.clone())
        };
        (0..self.node_count).map(build_config).collect()
    }

    pub fn list_nodes(self) -> Vec<NodeInfo> {
        let describe_node = |(index, zone): (u16, &&str)| NodeInfo {
            id: NodeId(index + 1),
            zone: zone.to_string(),
            address: self.format_address(index, 0),
        };
        (0..self.node_count).zip(ZONES.iter().cycle()).map(describe_node).collect()
    }

    fn format_address(self, node_index: u16, port_offset: u16) -> String {
        format!("127.0.0.1:{}", self.base_port + PORTS_PER_NODE * node_index + port_offset)
    }
}
