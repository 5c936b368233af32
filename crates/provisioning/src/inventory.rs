//! `inventory.toml`: what the operator knows about a cluster. It outlives the loss or rollback of any node's disk.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use zonemeta_protocol::{ClusterId, Credential, DiskId, ERA_SHIFT, NodeId, NodeInfo, RecoveryEpoch};
use zonemeta_server::quoted_id;
use zonemeta_storage::{FileSystem, OsFileSystem};

use crate::certificates::generate_secret;

pub const INVENTORY_FILE_NAME: &str = "inventory.toml";
const HEADER: &str =
    "# `zonemeta admin` commands update this file. Back it up after each, and never use an older copy.\n";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inventory {
    #[serde(with = "quoted_id")]
    pub cluster_id: ClusterId,
    /// True until `admin bootstrap` has seen the cluster exist.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_bootstrap: bool,
    /// The latest epoch that a recovery or a restore has taken, or 0.
    pub epoch: RecoveryEpoch,
    /// The garbage holds that an operator has ended before their expiry.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub released_hold_ids: BTreeSet<u64>,
    /// Every node ever added, sorted by ID.
    pub nodes: Vec<InventoryNode>,
    /// The latest known state of each named credential, sorted by name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub credentials: Vec<Credential>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InventoryNode {
    pub id: NodeId,
    pub zone: String,
    pub address: String,
    /// The disk with which the node took part in the bootstrap. Unknown for a cluster from before 0.4.0.
    #[serde(default, with = "quoted_id")]
    pub initial_disk_id: Option<DiskId>,
    /// Decommissioned or declared destroyed. Its ID is never used again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_retired: bool,
    /// Declared destroyed, and therefore retired. A node that is only decommissioned may still run.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_destroyed: bool,
}

impl InventoryNode {
    pub fn to_info(&self) -> NodeInfo {
        NodeInfo { id: self.id, zone: self.zone.clone(), address: self.address.clone() }
    }
}

impl Inventory {
    /// Returns the inventory of a cluster that exists, without its nodes.
    pub fn new(cluster_id: ClusterId) -> Inventory {
        Inventory {
            cluster_id,
            awaits_bootstrap: false,
            epoch: RecoveryEpoch(0),
            released_hold_ids: BTreeSet::new(),
            nodes: Vec::new(),
            credentials: Vec::new(),
        }
    }

    /// Returns the inventory of a new cluster, with a random ID.
    pub fn generate(nodes: &[NodeInfo]) -> anyhow::Result<Inventory> {
        let mut inventory = Inventory { awaits_bootstrap: true, ..Inventory::new(generate_cluster_id()?) };
        inventory.insert_nodes(nodes).map(|()| inventory)
    }

    /// Needs no lock, because updates are atomic.
    pub fn load(path: &Path) -> anyhow::Result<Inventory> {
        let text = fs::read_to_string(path).with_context(|| describe_missing_file(path))?;
        let parse_text = || {
            let mut inventory: Inventory = zonemeta_server::parse_toml(&text)?;
            inventory.nodes.sort_by_key(|node| node.id);
            let credentials = std::mem::take(&mut inventory.credentials);
            inventory.merge_credentials(credentials);
            inventory.validate().map(|()| inventory)
        };
        parse_text().with_context(|| format!("invalid inventory in {path:?}"))
    }

    /// Writes a new file durably. Fails if `path` exists.
    pub fn create_file(&self, path: &Path) -> anyhow::Result<()> {
        let path = std::path::absolute(path)?;
        let _lock = lock_path(&path)?;
        ensure!(!path.try_exists()?, "{path:?} exists; expected a new inventory");
        self.write_file(&path)
    }

    pub fn find_node(&self, node_id: NodeId) -> Option<&InventoryNode> {
        self.nodes.iter().find(|node| node.id == node_id)
    }

    /// Returns the released hold on which `hold_id` can rely: itself, or the hold of a later recovery of the controller. That
    /// has the first ID of its era, and replaces the holds that the recovery has lost.
    pub fn find_released_hold(&self, hold_id: u64) -> Option<u64> {
        let mut released_ids = self.released_hold_ids.range(hold_id..).copied();
        released_ids.find(|&id| id == hold_id || id.is_multiple_of(1 << ERA_SHIFT))
    }

    /// Returns the nodes that are not retired.
    pub fn list_active_nodes(&self) -> Vec<NodeInfo> {
        self.nodes.iter().filter(|node| !node.is_retired).map(InventoryNode::to_info).collect()
    }

    /// A node that is listed takes the new address. Fails if its zone differs.
    pub fn insert_nodes(&mut self, nodes: &[NodeInfo]) -> anyhow::Result<()> {
        for NodeInfo { id, zone, address } in nodes.iter().cloned() {
            match self.nodes.binary_search_by_key(&id, |node| node.id) {
                Ok(index) => {
                    let listed = &mut self.nodes[index];
                    ensure!(
                        listed.zone == zone,
                        "node {id} is in zone {zone:?}; the inventory has {:?}",
                        listed.zone
                    );
                    listed.address = address;
                }
                Err(index) => self.nodes.insert(
                    index,
                    InventoryNode {
                        id,
                        zone,
                        address,
                        initial_disk_id: None,
                        is_retired: false,
                        is_destroyed: false,
                    },
                ),
            }
        }
        Ok(())
    }

    /// Keeps the later state of each name.
    pub fn merge_credentials(&mut self, credentials: impl IntoIterator<Item = Credential>) {
        for credential in credentials {
            match self.credentials.binary_search_by(|listed| listed.name.cmp(&credential.name)) {
                Ok(index) if credential.is_later_than(&self.credentials[index]) => {
                    self.credentials[index] = credential
                }
                Ok(_) => {}
                Err(index) => self.credentials.insert(index, credential),
            }
        }
    }

    pub fn retire_nodes(&mut self, node_ids: &[NodeId]) -> anyhow::Result<()> {
        for &id in node_ids {
            let node = self.nodes.iter_mut().find(|node| node.id == id);
            node.with_context(|| format!("the inventory has no node {id}"))?.is_retired = true;
        }
        Ok(())
    }

    /// Also retires them.
    pub fn declare_destroyed_nodes(&mut self, node_ids: &[NodeId]) -> anyhow::Result<()> {
        self.retire_nodes(node_ids)?;
        self.nodes.iter_mut().for_each(|node| node.is_destroyed |= node_ids.contains(&node.id));
        Ok(())
    }

    /// Fails if this is an older copy: it lacks one of `known_nodes`, which the cluster has reported.
    pub fn verify_nodes<'a>(
        &self,
        known_nodes: impl IntoIterator<Item = &'a NodeInfo>,
    ) -> anyhow::Result<()> {
        for NodeInfo { id, zone, address } in known_nodes {
            ensure!(
                self.find_node(*id).is_some_and(|listed| listed.zone == *zone),
                "the inventory is outdated: it lacks node {id} ({zone}={address}); expected its latest copy. If that is \
                 lost, run `zonemeta admin update-inventory`"
            );
        }
        Ok(())
    }

    fn validate(&self) -> anyhow::Result<()> {
        ensure!(!self.nodes.is_empty(), "[[nodes]] is empty; expected every node of the cluster");
        for node in &self.nodes {
            node.to_info().validate().map_err(|error| anyhow::anyhow!(error.message))?;
            ensure!(
                node.is_retired >= node.is_destroyed,
                "node {} has is_destroyed; expected is_retired too",
                node.id
            );
        }
        for Credential { name, grant, .. } in &self.credentials {
            let result = zonemeta_protocol::validate_credential_name(name)
                .and_then(|()| grant.iter().try_for_each(|grant| grant.validate()));
            result.map_err(|error| anyhow::anyhow!("credential {name:?}: {}", error.message))?;
        }
        for pair in self.nodes.windows(2) {
            ensure!(pair[0].id < pair[1].id, "nodes.id {} occurs twice; expected unique IDs", pair[1].id);
        }
        Ok(())
    }

    /// An update forgets nothing.
    fn validate_successor(&self, next: &Inventory) -> anyhow::Result<()> {
        let Inventory { cluster_id, epoch, .. } = *self;
        ensure!(next.cluster_id == cluster_id, "cluster_id is {}; expected {cluster_id}", next.cluster_id);
        ensure!(next.epoch >= epoch, "epoch is {}; expected at least {}", next.epoch.0, epoch.0);
        ensure!(
            self.awaits_bootstrap || !next.awaits_bootstrap,
            "cluster {cluster_id} is already bootstrapped"
        );
        ensure!(
            self.released_hold_ids.is_subset(&next.released_hold_ids),
            "the update drops one of released_hold_ids"
        );
        for node in &self.nodes {
            let is_preserved = next.find_node(node.id).is_some_and(|next| {
                next.is_retired >= node.is_retired
                    && next.is_destroyed >= node.is_destroyed
                    && node.initial_disk_id.is_none_or(|id| next.initial_disk_id == Some(id))
            });
            ensure!(is_preserved, "the update drops node {}, its retirement or its initial_disk_id", node.id);
        }
        Ok(())
    }

    fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        self.validate()?;
        let text = HEADER.to_owned() + &toml::to_string(self)?;
        OsFileSystem.replace_file(path, text.as_bytes()).with_context(|| format!("cannot write {path:?}"))
    }
}

pub(crate) fn generate_cluster_id() -> anyhow::Result<ClusterId> {
    Ok(ClusterId(u64::from_le_bytes(generate_secret()?)))
}

/// Excludes every other writer of the file until it is dropped.
pub struct LockedInventory {
    path: PathBuf,
    inventory: Inventory,
    _lock: File,
}

impl LockedInventory {
    /// Fails at once if another process holds the lock.
    pub fn open(path: &Path) -> anyhow::Result<LockedInventory> {
        // An update must replace the target of a symbolic link.
        let path = path.canonicalize().with_context(|| describe_missing_file(path))?;
        let lock = lock_path(&path)?;
        // A killed command may have left its update visible but not durable.
        OsFileSystem.sync_name(&path).with_context(|| format!("cannot sync {path:?}"))?;
        Ok(LockedInventory { inventory: Inventory::load(&path)?, path, _lock: lock })
    }

    /// Applies `change` atomically, and returns once it is durable.
    pub fn update(
        &mut self,
        change: impl FnOnce(&mut Inventory) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut next = self.inventory.clone();
        change(&mut next)?;
        if next != self.inventory {
            self.inventory.validate_successor(&next)?;
            next.write_file(&self.path)?;
            self.inventory = next;
        }
        Ok(())
    }
}

impl std::ops::Deref for LockedInventory {
    type Target = Inventory;

    fn deref(&self) -> &Inventory {
        &self.inventory
    }
}

/// Locks a separate file, because an update replaces the inventory's inode.
fn lock_path(path: &Path) -> anyhow::Result<File> {
    let lock_path = path.with_extension("lock");
    let describe_error = || format!("cannot lock {lock_path:?}");
    let lock = File::options().create(true).append(true).open(&lock_path).with_context(describe_error)?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("another command is using the inventory {path:?}; wait for it to end")
        }
        result => result.with_context(describe_error)?,
    }
    lock.sync_all().with_context(describe_error).map(|()| lock)
}

fn describe_missing_file(path: &Path) -> String {
    format!(
        "cannot read the inventory {path:?}; set --inventory, or run `zonemeta admin update-inventory` if the cluster has none"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_node(id: u16, zone: &str) -> NodeInfo {
        NodeInfo { id: NodeId(id), zone: zone.into(), address: format!("db{id}.test:7400") }
    }

    fn create_inventory(directory: &Path) -> PathBuf {
        let path = directory.join(INVENTORY_FILE_NAME);
        let mut inventory = Inventory { epoch: RecoveryEpoch(2), ..Inventory::new(ClusterId(u64::MAX)) };
        inventory.insert_nodes(&[build_node(2, "b"), build_node(1, "a")]).unwrap();
        inventory.nodes[0].initial_disk_id = Some(DiskId(u64::MAX));
        inventory.declare_destroyed_nodes(&[NodeId(2)]).unwrap();
        inventory.create_file(&path).unwrap();
        assert_eq!(Inventory::load(&path).unwrap(), inventory);
        assert!(inventory.create_file(&path).is_err());
        path
    }

    #[test]
    fn refuse_update_that_forgets_anything() {
        let directory = tempfile::tempdir().unwrap();
        let path = create_inventory(directory.path());
        let (expected, mut inventory) =
            (Inventory::load(&path).unwrap(), LockedInventory::open(&path).unwrap());
        let changes: [fn(&mut Inventory); 7] = [
            |next| next.cluster_id = ClusterId(1),
            |next| next.epoch = RecoveryEpoch(1),
            |next| next.awaits_bootstrap = true,
            |next| next.nodes.truncate(1),
            |next| next.nodes[0].initial_disk_id = None,
            |next| next.nodes[1].is_retired = false,
            |next| next.nodes[1].is_destroyed = false,
        ];
        for (index, change) in changes.into_iter().enumerate() {
            let result = inventory.update(|next| {
                change(next);
                Ok(())
            });
            assert!(result.is_err(), "index={index}");
        }
        assert!(
            inventory.update(|next| next.insert_nodes(&[build_node(3, "c"), build_node(1, "c")])).is_err()
        );
        assert_eq!((&*inventory, &Inventory::load(&path).unwrap()), (&expected, &expected));
    }

    #[test]
    fn lock_and_update_the_target_of_a_symbolic_link() {
        let directory = tempfile::tempdir().unwrap();
        let (path, link) = (create_inventory(directory.path()), directory.path().join("link.toml"));
        std::os::unix::fs::symlink(&path, &link).unwrap();
        let mut inventory = LockedInventory::open(&link).unwrap();
        assert!(
            LockedInventory::open(&path).is_err_and(|error| error.to_string().contains("another command"))
        );
        let added = [build_node(3, "c")];
        assert!(inventory.verify_nodes(&added).is_err());
        inventory.update(|next| next.insert_nodes(&added)).unwrap();
        drop(inventory);
        LockedInventory::open(&path).unwrap().verify_nodes(&added).unwrap();
    }
}
