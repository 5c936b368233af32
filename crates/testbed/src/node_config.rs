//! Writes each node's configuration file. Absent fields take the product's defaults.

use anyhow::{Context, Result};
use toml::toml;

use crate::node::NodeDescription;
use crate::settings::Environment;

pub(crate) fn write_configs(nodes: &[NodeDescription], environment: &Environment) -> Result<()> {
    let members: Vec<_> = nodes.iter().map(describe_member).collect();
    for node in nodes {
        let data_directory = toml::Value::try_from(&node.data_directory)
            .with_context(|| format!("data_directory={:?} is not UTF-8", node.data_directory))?;
        let config = toml! {
            id = (node.id)
            data_directory = data_directory
            http_address = (node.http_address.to_string())
            nodes = (members.clone())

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
