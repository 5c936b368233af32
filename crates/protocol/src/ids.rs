//! Identifier newtypes.

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// Chosen by the operator, from 1. It outlives the node's disks.
    NodeId(u16)
}
define_id! {
    /// Names one Raft group.
    ShardId(u64)
}
define_id! {
    /// Assigned by the controller, from 1, and never reused.
    BucketId(u32)
}
define_id! {
    /// Drawn at random when a cluster bootstraps.
    ClusterId(u64)
}
define_id! {
    /// Drawn at random when a node starts on an empty disk or abandons a damaged one.
    DiskId(u64)
}

impl ShardId {
    /// The controller group. Object shards start at 1.
    pub const CONTROLLER: ShardId = ShardId(0);
}
