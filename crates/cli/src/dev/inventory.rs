//! Decides whether `zonemeta dev` creates a cluster or reopens one.

use std::path::Path;

use anyhow::{Result, ensure};
use zonemeta_protocol::{ClusterId, NodeInfo};
use zonemeta_provisioning::{Inventory, LockedInventory};

/// Creates the inventory of a new cluster, or gives a stored one the addresses of `nodes`. Returns the ID for the nodes'
/// configurations. That is `None` for a cluster of an earlier release, which would refuse the field after a rollback.
pub fn prepare_inventory(path: &Path, nodes: &[NodeInfo], has_data: bool) -> Result<Option<ClusterId>> {
    if !path.try_exists()? {
        if has_data {
            return Ok(None);
        }
        Inventory::generate(nodes)?.create_file(path)?;
    }
    let mut inventory = LockedInventory::open(path)?;
    inventory.update(|next| next.insert_nodes(nodes))?;
    let has_added_node = inventory.list_active_nodes().iter().any(|node| !nodes.contains(node));
    ensure!(
        has_data || has_added_node || inventory.awaits_bootstrap,
        "no node has the data of cluster {}. To start an empty cluster, remove {path:?}",
        inventory.cluster_id
    );
    let has_initial_disks = inventory.nodes.iter().any(|node| node.initial_disk_id.is_some());
    Ok((inventory.awaits_bootstrap || has_initial_disks).then_some(inventory.cluster_id))
}
