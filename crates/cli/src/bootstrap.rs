//! `zonemeta admin bootstrap`: creates the cluster of an inventory, once.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use zonemeta_client::{Bootstrap, ClientTls};
use zonemeta_protocol::ClusterId;
use zonemeta_provisioning::LockedInventory;

use crate::output::{print_json, print_line};
use crate::session::ClientArguments;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn run_bootstrap(arguments: &ClientArguments) -> Result<()> {
    let (tls, timeout) = (arguments.build_config()?.tls, arguments.timeout.unwrap_or(DEFAULT_TIMEOUT));
    let (cluster_id, is_created) = bootstrap_cluster(&arguments.get_inventory_path(), tls, timeout).await?;
    match (arguments.json, is_created) {
        (true, _) => {
            print_json(&serde_json::json!({ "cluster_id": cluster_id.to_string(), "is_created": is_created }))
        }
        (false, true) => print_line(format_args!("Created cluster {cluster_id}.")),
        (false, false) => print_line(format_args!("Cluster {cluster_id} exists. No node was changed.")),
    }
}

/// Returns the cluster's ID, and whether this call has created it. The inventory has the disks before any node gets the
/// order, so an interrupted call can be repeated for those disks and for no others.
pub async fn bootstrap_cluster(
    inventory_path: &Path,
    tls: Option<ClientTls>,
    timeout: Duration,
) -> Result<(ClusterId, bool)> {
    let mut inventory = LockedInventory::open(inventory_path)?;
    let cluster_id = inventory.cluster_id;
    let bootstrap = Bootstrap::new(cluster_id, inventory.list_active_nodes(), tls, timeout);
    if !inventory.awaits_bootstrap {
        ensure!(
            bootstrap.has_member().await?,
            "cluster {cluster_id} was bootstrapped before, and all its nodes have empty disks; expected the disks of its \
             members. To start an empty cluster, run `zonemeta admin init` again"
        );
        return Ok((cluster_id, false));
    }
    let disk_ids = bootstrap.fetch_empty_disks().await?;
    if let Some(disk_ids) = &disk_ids {
        inventory.update(|next| {
            for node in next.nodes.iter_mut().filter(|node| !node.is_retired) {
                let (id, disk_id) = (node.id, disk_ids[&node.id]);
                let expected = *node.initial_disk_id.get_or_insert(disk_id);
                ensure!(
                    disk_id == expected,
                    "node {id} has disk {disk_id}; expected disk {expected}, on which an earlier command may have created \
                     cluster {cluster_id}. To start an empty cluster, run `zonemeta admin init` again"
                );
            }
            Ok(())
        })?;
        bootstrap.create_cluster(disk_ids.clone()).await?;
    }
    inventory.update(|next| {
        next.awaits_bootstrap = false;
        Ok(())
    })?;
    Ok((cluster_id, disk_ids.is_some()))
}
