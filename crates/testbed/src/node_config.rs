//! Writes each node's configuration file. Absent fields take the product's defaults.

use anyhow::{Context, Result};
use toml::toml;

use crate::node::NodeDescription;
use crate::settings::Environment;

/// A node after the first `initial_count` lists those and itself.
pub(crate) fn write_configs(
    nodes: &[NodeDescription],
    initial_count: usize,
    environment: &Environment,
) -> Result<()> {
    for (index, node) in nodes.iter().enumerate() {
        let spare_node = (index >= initial_count).then_some(node);
        let members: Vec<_> = nodes[..initial_count].iter().chain(spare_node).map(describe_member).collect();
        let data_directory = toml::Value::try_from(&node.data_directory)
            .with_context(|| format!("data_directory={:?} is not UTF-8", node.data_directory))?;
        let config = toml! {
            id = (node.id)
            data_directory = data_directory
            http_address = (node.http_address.to_string())
            nodes = members

            [testing]
            zone_rtt_ms = (environment.zone_rtt_ms)
        };
        let path = node.get_config_path();
        std::fs::write(&path, config.to_string()).with_context(|| format!("cannot write {path:?}"))?;
    }
    Ok(())
}

fn describe_member(node: &NodeDescription) -> toml::Table {
    toml! {
        id = (node.id)
        zone = (node.zone_name.as_str())
        address = (node.address.to_string())
    }
}
