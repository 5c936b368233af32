//! Which writes a node's disk has room for.

use serde::{Deserialize, Serialize};

use crate::Mutation;

/// A shard goes by the fullest disk among its live voters, except one whose repair is blocked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DiskFullness {
    #[default]
    Available,
    /// There is room only for writes that lead to free space.
    Full,
    /// There is room only for acknowledgements of garbage. A delete would first copy its locations to a garbage row.
    Exhausted,
    /// `Full` while the disk holds abandoned data.
    FullDuringRepair,
    /// `Exhausted` while the disk holds abandoned data, or since it had no room for what a voter has missed.
    ExhaustedDuringRepair,
}

impl DiskFullness {
    /// Whether refusing writes would not free the space, so that leaders treat the node's voters as down.
    pub fn is_repair_blocked(self) -> bool {
        self > DiskFullness::Exhausted
    }

    /// Returns one of the first three variants, which are ordered by free space.
    pub fn get_level(self) -> DiskFullness {
        match self {
            DiskFullness::FullDuringRepair => DiskFullness::Full,
            DiskFullness::ExhaustedDuringRepair => DiskFullness::Exhausted,
            level => level,
        }
    }

    pub fn has_room_for(self, mutation: &Mutation, is_versioned: bool) -> bool {
        let frees_space = match mutation {
            Mutation::Delete => !is_versioned,
            Mutation::DeleteVersion { .. } | Mutation::AbortUpload { .. } => true,
            _ => false,
        };
        self <= if frees_space { DiskFullness::Full } else { DiskFullness::Available }
    }
}
