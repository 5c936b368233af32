//! The messages with which a node fetches map changes from another node, so that the controller need not send them to each.

use serde::{Deserialize, Serialize};

use crate::{FailureDomains, MapDelta, NodeId, Position, ShardDescriptor};

/// A page of map changes ends with the item that reaches this encoded size. It is small, because it shares its sender's
/// link with replication.
pub const MAP_PAGE_BYTES: usize = 32 << 10;

/// A delta as the controller has built it. Nodes pass it on unchanged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapPage {
    pub after_version: u64,
    pub delta: MapDelta,
    /// The controller's version at that time. `delta` omits the changes that others up to this version have replaced.
    pub controller_version: u64,
}

/// A node's request for what its map lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapSync {
    pub node_id: NodeId,
    pub after_version: u64,
    pub failure_domain_version: u64,
    /// Requests [`MapChanges::Shards`] from this position on, instead of pages.
    pub copy_start: Option<Position>,
}

/// The answer to a [`MapSync`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MapChanges {
    /// Consecutive pages, of which the first covers the change after `after_version`. Empty if the sender has no later one.
    Pages { pages: Vec<MapPage>, failure_domains: Option<FailureDomains> },
    /// The sender's map is later, but it lacks the next page.
    MissingPages,
    /// The controller's descriptor, and consecutive shards of a map of `version`.
    Shards {
        version: u64,
        /// At least the [`MapPage::controller_version`] of every page in that map.
        controller_version: u64,
        descriptors: Vec<ShardDescriptor>,
    },
}
