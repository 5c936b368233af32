//! `zonemeta dev`: a three-zone cluster of node processes on loopback.

mod directory;
mod inventory;
mod processes;
mod readiness;
mod shape;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::signal::unix::{SignalKind, signal};
use zonemeta_client::{Client, ClientConfig};
use zonemeta_provisioning::{INVENTORY_FILE_NAME, Inventory};

use self::directory::{ClusterDirectory, LocalNode};
use self::processes::NodeProcesses;
pub use self::shape::{DEFAULT_PORT, get_default_endpoints};
use crate::bootstrap::bootstrap_cluster;
use crate::inventory::update_inventory;
use crate::output::{format_table_with_header, print_line, print_notice, quote_shell_word};

pub const DEFAULT_DIRECTORY: &str = "zonemeta-data";
/// Hundreds of nodes may start on a few cores.
const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct DevArguments {
    /// The number of nodes, a multiple of 3 [default: 3, or that of the stored cluster]
    #[arg(long, value_name = "COUNT")]
    nodes: Option<u16>,
    /// Holds the configuration, data and log of each node. A stored cluster is reopened
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    data_dir: PathBuf,
    /// The first port; each node takes 4 [default: 7400, or that of the stored cluster]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
}

/// Must run on the main thread: see [`NodeProcesses::start_node`].
pub async fn run_cluster(arguments: &DevArguments) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let directory = ClusterDirectory::lock(&arguments.data_dir)?;
    let nodes = directory.prepare_nodes(arguments.nodes, arguments.base_port)?;
    let mut processes = NodeProcesses::default();
    let result = tokio::select! {
        // A terminal's SIGINT reaches the nodes too, and their exits are then not worth reporting.
        biased;
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        result = supervise_nodes(&directory, &nodes, &mut processes) => result,
    };
    processes.stop_nodes().await;
    result
}

/// Returns only if the cluster fails to start.
async fn supervise_nodes(
    directory: &ClusterDirectory,
    nodes: &[LocalNode],
    processes: &mut NodeProcesses,
) -> Result<()> {
    print_notice(format_args!("Starting {} nodes in {}", nodes.len(), directory.get_path().display()));
    let pids = nodes.iter().map(|node| processes.start_node(node)).collect::<Result<Vec<u32>>>()?;
    tokio::select! {
        result = form_cluster(directory, nodes) => result?,
        (node, status) = processes.wait_for_exit() => bail!(
            "node {} exited during startup ({status}); {:?} ends with:\n{}",
            node.id,
            node.log_path,
            node.read_log_tail()
        ),
    }
    directory.write_cluster_file(nodes, &pids)?;
    // A closed standard output is no reason to stop a running cluster.
    let _ = print_line(format_instructions(nodes, &pids));
    loop {
        let (node, status) = processes.wait_for_exit().await;
        print_notice(format_args!(
            "Node {} exited ({status}). Its log is {}. To restart it: {}",
            node.id,
            node.log_path.display(),
            node.command.iter().map(|word| quote_shell_word(word)).collect::<Vec<_>>().join(" ")
        ));
    }
}

/// Bootstraps a new cluster, and waits until it accepts writes.
async fn form_cluster(directory: &ClusterDirectory, nodes: &[LocalNode]) -> Result<()> {
    let path = directory.get_path().join(INVENTORY_FILE_NAME);
    let inventory = path.try_exists()?.then(|| Inventory::load(&path)).transpose()?;
    let mut config = ClientConfig::new(nodes.iter().map(|node| node.address.clone()).collect());
    if let Some(inventory) = &inventory {
        config = config.with_cluster_id(inventory.cluster_id);
        if inventory.awaits_bootstrap {
            bootstrap_cluster(&path, None, BOOTSTRAP_TIMEOUT).await?;
        }
    }
    let client = Client::new(config)?;
    readiness::wait_until_ready(&client, nodes).await?;
    if inventory.is_none()
        && let Err(error) = update_inventory(&client, &path).await
    {
        print_notice(format_args!(
            "Cannot create {path:?} ({error:#}). Run `zonemeta admin update-inventory`."
        ));
    }
    Ok(())
}

fn format_instructions(nodes: &[LocalNode], pids: &[u32]) -> String {
    let rows = nodes.iter().zip(pids).map(|(node, pid)| {
        [
            node.id.to_string(),
            node.zone.clone(),
            pid.to_string(),
            node.address.clone(),
            format!("http://{}", node.http_address),
            node.log_path.display().to_string(),
        ]
    });
    let table = format_table_with_header(["NODE", "ZONE", "PID", "ADDRESS", "HTTP", "LOG"], rows);
    let default_endpoints = get_default_endpoints();
    let endpoints: Vec<&str> =
        nodes.iter().take(default_endpoints.len()).map(|node| &*node.address).collect();
    let export = if endpoints == default_endpoints {
        String::new()
    } else {
        format!("  export ZONEMETA_ENDPOINT={}\n", endpoints.join(","))
    };
    format!(
        "{table}\n\nEvery shard accepts writes. Press Ctrl-C to stop the cluster. In another terminal, try:\n\n\
         {export}  {} bucket create photos\n  curl -d '{{}}' http://{}/v1/list_buckets\n",
        quote_shell_word(&nodes[0].command[0]),
        nodes[0].http_address
    )
}
