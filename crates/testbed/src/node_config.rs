//! Writes each node's configuration file. Absent fields take the product's defaults.

use std::path::Path;

use anyhow::{Context, Result};
use toml::toml;

use crate::node::NodeDescription;
use crate::settings::TestbedSettings;

/// The fields of `[tls]`, and the names of their files.
const CREDENTIAL_FILES: [(&str, &str); 4] = [
    ("ca", "ca.pem"),
    ("certificate", "certificate.pem"),
    ("key", "key.pem"),
    ("heartbeat_key", "heartbeat.key"),
];

/// A node after the first `initial_count` lists those and itself.
pub(crate) fn write_configs(
    nodes: &[NodeDescription],
    initial_count: usize,
    settings: &TestbedSettings,
) -> Result<()> {
    for (index, node) in nodes.iter().enumerate() {
        let spare_node = (index >= initial_count).then_some(node);
        let members: Vec<_> = nodes[..initial_count].iter().chain(spare_node).map(describe_member).collect();
        let data_directory = toml::Value::try_from(&node.data_directory)
            .with_context(|| format!("data_directory={:?} is not UTF-8", node.data_directory))?;
        let mut config = toml! {
            id = (node.id)
            data_directory = data_directory
            http_address = (node.http_address.to_string())
            nodes = members

            [testing]
            zone_rtt_ms = (settings.environment.zone_rtt_ms)
        };
        if let Some(directory) = &settings.credentials_directory {
            config.insert(
                "tls".into(),
                describe_credentials(&directory.join(format!("node-{}", node.id)))?.into(),
            );
        }
        let path = node.get_config_path();
        std::fs::write(&path, config.to_string()).with_context(|| format!("cannot write {path:?}"))?;
    }
    Ok(())
}

fn describe_credentials(directory: &Path) -> Result<toml::Table> {
    let describe_file = |(field, name): (&str, &str)| {
        let path = directory.join(name);
        let path = path.canonicalize().with_context(|| format!("cannot find the credential {path:?}"))?;
        Ok((field.to_owned(), toml::Value::try_from(path)?))
    };
    CREDENTIAL_FILES.into_iter().map(describe_file).collect()
}

fn describe_member(node: &NodeDescription) -> toml::Table {
    toml! {
        id = (node.id)
        zone = (node.zone_name.as_str())
        address = (node.address.to_string())
    }
}
