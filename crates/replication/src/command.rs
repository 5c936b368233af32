//! The content of a log entry. The entry that a new leader appends is empty.

use serde::{Deserialize, Serialize};
use zonemeta_protocol::{Position, ShardDescriptor, ShardId};

use crate::membership::MembershipChange;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command<'a> {
    /// A [`crate::Proposal`].
    ChangeRows {
        #[serde(with = "serde_bytes")]
        machine_state: &'a [u8],
        #[serde(with = "serde_bytes")]
        batch: &'a [u8],
    },
    ChangeMembership(MembershipChange),
    /// Each replica computes a digest of its rows as of this entry.
    Verify,
    /// Leaves the range as it is.
    SetDescriptor(ShardDescriptor),
    /// Gives the positions from `start` on to a new shard.
    Split {
        child_id: ShardId,
        start: Position,
    },
    /// Changes nothing. The next entry may be this split. Requires [`zonemeta_protocol::Feature::PreparedSplits`].
    PrepareSplit {
        child_id: ShardId,
        start: Position,
    },
}

impl Command<'_> {
    /// Whether the command changes the descriptor or the membership.
    pub fn is_reconfiguration(&self) -> bool {
        !matches!(self, Command::ChangeRows { .. } | Command::Verify)
    }
}
