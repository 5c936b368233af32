//! `zonemeta admin update-inventory`, and the other commands' access to the inventory.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use zonemeta_client::{Client, Options};
use zonemeta_protocol::{
    ClusterChange, ClusterId, ClusterMap, Error, ErrorCode, HoldState, NodeId, NodeInfo, NodePlacement,
    Operation, Output, Position, RecoveryEpoch, Reply, RequestBody,
};
use zonemeta_provisioning::{Inventory, LockedInventory, NodeGenerator};

use crate::output::{format_table_with_header, print_json, print_line, print_notice};
use crate::session::Session;

const CONCURRENT_REQUEST_COUNT: usize = 16;
/// Concurrent imports each hold the inventory for one update.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Session {
    pub async fn fetch_cluster_id(&self) -> Result<ClusterId> {
        Ok(fetch_registries(&self.client).await?[0].cluster_id)
    }

    /// Fails with `permission_denied` unless the caller is an administrator. The inventory forgets nothing, so a command
    /// must not write it before a request that is then denied. Needs no controller.
    async fn require_administrator(&self) -> Result<(), Error> {
        let mut result = Err(Error::new(ErrorCode::RetryLater, "no node answers"));
        for node in self.client.get_status().await?.nodes.iter().filter(|node| node.is_live) {
            result = crate::recover::call_node(self, node.id, RequestBody::GetClusterVersion).await.map(drop);
            if !result.as_ref().is_err_and(|error| error.code == ErrorCode::RetryLater) {
                break;
            }
        }
        result
    }

    /// Like [`Session::lock_optional_inventory`], but waits briefly for one that is in use.
    pub async fn wait_for_optional_inventory(&self) -> Result<Option<LockedInventory>> {
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match self.lock_optional_inventory().await {
                Err(error) if !is_denial(&error) && Instant::now() < deadline => {
                    tokio::time::sleep(LOCK_POLL_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    /// Returns false if the session has no inventory.
    pub async fn update_optional_inventory(&self, change: impl FnOnce(&mut Inventory)) -> Result<bool> {
        let Some(mut inventory) = self.wait_for_optional_inventory().await? else { return Ok(false) };
        inventory.update(|next| {
            change(next);
            Ok(())
        })?;
        Ok(true)
    }

    /// Fails if the inventory is missing, in use or that of another cluster. Needs no controller.
    pub async fn lock_inventory(&self) -> Result<LockedInventory> {
        self.require_administrator().await?;
        open_inventory(&self.inventory_path, self.fetch_cluster_id().await?)
    }

    /// For a command that also works without an inventory. Returns `None` if --inventory is not set, and the default file
    /// is missing or that of another cluster.
    pub async fn lock_optional_inventory(&self) -> Result<Option<LockedInventory>> {
        self.require_administrator().await?;
        let (path, cluster_id) = (&self.inventory_path, self.fetch_cluster_id().await?);
        let is_selected =
            self.is_inventory_named || (path.exists() && Inventory::load(path)?.cluster_id == cluster_id);
        is_selected.then(|| open_inventory(path, cluster_id)).transpose()
    }
}

fn is_denial(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Error>().is_some_and(|error| error.code == ErrorCode::PermissionDenied)
}

fn open_inventory(path: &Path, cluster_id: ClusterId) -> Result<LockedInventory> {
    let mut inventory = LockedInventory::open(path)?;
    ensure!(
        inventory.cluster_id == cluster_id,
        "the inventory {path:?} is for cluster {}; expected cluster {cluster_id} of --endpoint. Set --inventory",
        inventory.cluster_id
    );
    // An interrupted `admin bootstrap` may not have recorded that the cluster exists.
    inventory.update(|next| {
        next.awaits_bootstrap = false;
        Ok(())
    })?;
    Ok(inventory)
}

pub async fn run_update(session: &Session) -> Result<()> {
    let inventory = update_inventory(&session.client, &session.inventory_path).await?;
    if session.is_json {
        return print_json(&inventory);
    }
    let rows = inventory.nodes.into_iter().map(|node| {
        let state = if node.is_destroyed {
            "destroyed"
        } else if node.is_retired {
            "retired"
        } else {
            ""
        };
        [node.id.to_string(), node.zone, node.address, state.into()]
    });
    print_line(format_args!(
        "{} describes cluster {}.\n\n{}",
        session.inventory_path.display(),
        inventory.cluster_id,
        format_table_with_header(["NODE", "ZONE", "ADDRESS", "STATE"], rows)
    ))
}

/// Creates the inventory if it is missing. Adds every node that a configuration beside it, a running node or the
/// controller has, and retires those that the controller has removed.
pub async fn update_inventory(client: &Client, path: &Path) -> Result<Inventory> {
    let registries = fetch_registries(client).await?;
    let cluster_id = registries[0].cluster_id;
    let mut epoch = registries.iter().filter_map(RecoveryEpoch::find_published).max();
    let directory = std::path::absolute(path)?.parent().context("--inventory names no file")?.to_owned();
    let mut nodes = NodeGenerator::open(&directory, false)?.list_nodes()?;
    nodes.extend(registries.into_iter().flat_map(|registry| registry.nodes));
    let registered = match client.get_placement(None).await {
        Ok(status) => Some(Vec::from_iter(status.nodes.iter().map(NodePlacement::to_info))),
        Err(error) if error.code == ErrorCode::RetryLater => None,
        Err(error) => return Err(error.into()),
    };
    let (mut holds, mut credentials) = (Vec::new(), Vec::new());
    if registered.is_some() {
        let controller_epoch = crate::epochs::fetch_epoch(client).await?;
        epoch = epoch.max(controller_epoch);
        if controller_epoch.is_some() {
            holds = client.list_garbage_holds().await?.holds;
            credentials = crate::credentials::list_recorded_credentials(client).await?;
        }
    }
    nodes.extend(registered.iter().flatten().cloned());
    // Every request precedes the first write, so that a failure changes nothing.
    let existing = path.try_exists()?.then(|| open_inventory(path, cluster_id)).transpose()?;
    let mut updated = existing.as_deref().cloned().unwrap_or_else(|| Inventory::new(cluster_id));
    updated.epoch = updated.epoch.max(epoch.unwrap_or_default());
    let released = holds.iter().filter(|hold| hold.state == HoldState::Released);
    updated.released_hold_ids.extend(released.map(|hold| hold.hold_id));
    updated.merge_credentials(credentials);
    updated.insert_nodes(&nodes)?;
    match registered {
        Some(registered) => retire_removed_nodes(client, &mut updated, &registered).await?,
        None => print_notice(
            "The controller does not answer, so a node is missing if it is down, no running node knows it and its \
             directory is not beside the inventory. Add any such node to [[nodes]] before a recovery.",
        ),
    }
    match existing {
        Some(mut inventory) => inventory.update(|next| {
            next.clone_from(&updated);
            Ok(())
        })?,
        None => updated.create_file(path)?,
    }
    Ok(updated)
}

async fn retire_removed_nodes(
    client: &Client,
    inventory: &mut Inventory,
    registered: &[NodeInfo],
) -> Result<()> {
    for node in inventory.list_active_nodes() {
        // With a known zone and an address that no node has, only its removal makes the controller refuse the node.
        let node = NodeInfo { address: "unused.invalid:1".into(), ..node };
        if registered.iter().all(|other| other.id != node.id)
            && registered.iter().any(|other| other.zone == node.zone)
            && !can_register_node(client, &node).await?
        {
            inventory.retire_nodes(&[node.id])?;
        }
    }
    Ok(())
}

/// For a node that the registry lacks: false if it was decommissioned, and true if a recovery has lost its registration.
pub async fn can_register_node(client: &Client, node: &NodeInfo) -> Result<bool, Error> {
    match client.get_placement(Some(ClusterChange::AddNodes(vec![node.clone()]))).await {
        Err(error) if error.code == ErrorCode::InvalidArgument => Ok(false),
        result => result.map(|_| true),
    }
}

/// Returns the registries of the live nodes, at least one.
async fn fetch_registries(client: &Client) -> Result<Vec<ClusterMap>, Error> {
    let nodes = client.get_status().await?.nodes;
    let maps =
        fetch_node_registries(client, nodes.iter().filter(|node| node.is_live).map(|node| node.id)).await;
    if maps.is_empty() {
        return Err(Error::new(ErrorCode::RetryLater, "no node has sent its registry"));
    }
    Ok(maps)
}

/// Returns the first page of the map of each of `node_ids` that answers, oldest first.
pub async fn fetch_node_registries(
    client: &Client,
    node_ids: impl Iterator<Item = NodeId>,
) -> Vec<ClusterMap> {
    let fetch_map = async |node_id| {
        let body = Box::new(RequestBody::GetMap { start: Position::default(), max_shard_count: 1 });
        let output = client.execute(Operation::CallNode { node_id, body }, Options::default()).await;
        let Ok(Output::Reply(reply)) = output else { return None };
        let Reply::Map(map) = *reply else { return None };
        Some(ClusterMap::clone(&map))
    };
    let results = stream::iter(node_ids.map(fetch_map)).buffer_unordered(CONCURRENT_REQUEST_COUNT);
    let mut maps: Vec<_> = results.filter_map(std::future::ready).collect().await;
    maps.sort_by_key(|map| map.version);
    maps
}
