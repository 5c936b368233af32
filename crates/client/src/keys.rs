//! The handles by which the parts of the core refer to each other's state.

slotmap::new_key_type! {
    pub(crate) struct OperationKey;
    pub(crate) struct CallKey;
    /// Also the `id` of the request on the wire.
    pub(crate) struct CopyKey;
}

/// No copy of a call has this request ID.
pub(crate) const PING_REQUEST_ID: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct PeerIndex(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum RouteKey {
    /// Any seed endpoint until the map is known, then any node, with the other endpoints as a fallback.
    AnyNode,
    Node(zonemeta_protocol::NodeId),
    Shard(zonemeta_protocol::ShardId),
}

/// Where a catalog entry is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Source {
    /// Any node's copy of the catalog, which may be stale.
    Node,
    /// Any node's copy, after a controller read that starts after the entry is requested. It is linearizable.
    Controller,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LookupKey {
    pub name: String,
    pub source: Source,
}
