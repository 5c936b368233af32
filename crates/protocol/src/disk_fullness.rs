//! Which writes a node's disk has room for.

use serde::{Deserialize, Serialize};

use crate::Mutation;

/// A shard goes by the fullest disk among its live voters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DiskFullness {
    #[default]
    Available,
    /// There is room only for writes that lead to free space.
    Full,
    /// There is room only for acknowledgements of garbage. A delete would first copy its locations to a garbage row.
    Exhausted,
}

impl DiskFullness {
    pub fn has_room_for(self, mutation: &Mutation, is_versioned: bool) -> bool {
        let frees_space = match mutation {
            Mutation::Delete => !is_versioned,
            Mutation::DeleteVersion { .. } | Mutation::AbortUpload { .. } => true,
            _ => false,
        };
        self <= if frees_space { DiskFullness::Full } else { DiskFullness::Available }
    }
}
