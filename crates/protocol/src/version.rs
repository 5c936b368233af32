//! The versions that let two releases run in one cluster. docs/upgrades.md has the rules for adding one.
//!
//! A version only appends enum variants, so a build decodes everything from [`MIN_WIRE_VERSION`] to [`WIRE_VERSION`].
//! A node sends and stores nothing newer than the *cluster version*, which the controller replicates, and raises only
//! once every node supports it.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, NodeId};

/// The first version that release 0.2.0 cannot read.
pub const VERSION_6: u32 = 6;
/// The newest version of client messages, peer messages, heartbeats and log entries that this build understands, and the
/// version of a new cluster.
pub const WIRE_VERSION: u32 = VERSION_6;
/// The oldest version that this build works with.
pub const MIN_WIRE_VERSION: u32 = 5;
pub const SUPPORTED_VERSIONS: RangeInclusive<u32> = MIN_WIRE_VERSION..=WIRE_VERSION;

/// A receiver ignores fields that a later version appends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The first field in every version.
    pub wire_version: u32,
    pub min_wire_version: u32,
    /// As far as the sender knows. It restricts only connections between nodes.
    pub cluster_version: u32,
    /// `None` until the sender knows its cluster. Two different IDs end the connection.
    pub cluster_id: Option<ClusterId>,
    /// `None` for a client. A node that opens a connection with its ID sends peer messages on it.
    pub node_id: Option<NodeId>,
}

impl Hello {
    pub const fn new(cluster_id: Option<ClusterId>, node_id: Option<NodeId>) -> Hello {
        Hello {
            wire_version: WIRE_VERSION,
            min_wire_version: MIN_WIRE_VERSION,
            cluster_version: MIN_WIRE_VERSION,
            cluster_id,
            node_id,
        }
    }

    /// Returns the versions that the sender can use with the sender of `other`.
    pub fn get_usable_versions(&self, other: &Hello) -> RangeInclusive<u32> {
        let are_nodes = self.node_id.is_some() && other.node_id.is_some();
        self.min_wire_version.max(if are_nodes { self.cluster_version } else { 0 })..=self.wire_version
    }
}
