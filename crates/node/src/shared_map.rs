//! The node's copy of the map. It is a cache: it may be stale, and never creates a voter.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};

use zonemeta_protocol::{ClusterMap, NodeInfo};
use zonemeta_storage::StorageResult;

use crate::Disk;

/// The lock is held only to copy or replace the pointer.
pub struct SharedMap {
    map: Mutex<Arc<ClusterMap>>,
    cluster_version: AtomicU32,
    /// Held while the version is written, because each worker can start a job for that.
    version_write_lock: Mutex<()>,
    /// Their addresses override those of the registry.
    configured_nodes: Vec<NodeInfo>,
}

impl SharedMap {
    pub(crate) fn new(
        mut map: ClusterMap,
        cluster_version: u32,
        configured_nodes: Vec<NodeInfo>,
    ) -> SharedMap {
        override_addresses(&mut map, &configured_nodes);
        SharedMap {
            map: Mutex::new(Arc::new(map)),
            cluster_version: cluster_version.into(),
            version_write_lock: Mutex::default(),
            configured_nodes,
        }
    }

    /// The node may send and store what this version has added.
    pub fn get_cluster_version(&self) -> u32 {
        self.cluster_version.load(Ordering::Relaxed)
    }

    /// Writes `version` to `disk` first, so that no older build opens what the node stores afterwards.
    pub(crate) fn raise_cluster_version(&self, disk: &Disk, version: u32) -> StorageResult<()> {
        let _guard = self.version_write_lock.lock().expect("a panic aborts the process");
        if version > self.get_cluster_version() {
            self.cluster_version.store(disk.write_cluster_version(version)?, Ordering::Relaxed);
            tracing::info!(version, "the cluster version has been raised");
        }
        Ok(())
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.map.lock().expect("a panic aborts the process").clone()
    }

    /// Copies the whole map, so it does not run on a worker. Calls must not overlap.
    pub fn update_map(&self, update: impl FnOnce(&mut ClusterMap)) -> Arc<ClusterMap> {
        let previous = self.get_map();
        let mut map = ClusterMap::clone(&previous);
        update(&mut map);
        override_addresses(&mut map, &self.configured_nodes);
        let map = Arc::new(map);
        *self.map.lock().expect("a panic aborts the process") = map.clone();
        map
    }
}

fn override_addresses(map: &mut ClusterMap, configured_nodes: &[NodeInfo]) {
    for configured in configured_nodes {
        if let Ok(index) = map.nodes.binary_search_by_key(&configured.id, |node| node.id) {
            map.nodes[index].address.clone_from(&configured.address);
        }
    }
}
