//! The request with which `zonemeta admin bootstrap` creates a cluster.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, DiskId, NodeId, NodeInfo};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootstrapRequest {
    pub cluster_id: ClusterId,
    /// The receiver's configuration must list exactly these nodes.
    pub zones: BTreeMap<NodeId, String>,
    /// If it is empty, the receiver only reports its disk. Otherwise it creates the cluster, with initial voters on exactly
    /// these disks.
    pub disk_ids: BTreeMap<NodeId, DiskId>,
}

impl BootstrapRequest {
    /// Returns a request without `disk_ids`.
    pub fn new(cluster_id: ClusterId, nodes: &[NodeInfo]) -> BootstrapRequest {
        let zones = nodes.iter().map(|node| (node.id, node.zone.clone())).collect();
        BootstrapRequest { cluster_id, zones, disk_ids: BTreeMap::new() }
    }

    /// Returns the only node that may create the cluster, once `disk_ids` is complete.
    pub fn find_creator(&self) -> Option<NodeId> {
        self.zones.keys().next().copied().filter(|_| self.zones.keys().eq(self.disk_ids.keys()))
    }
}
