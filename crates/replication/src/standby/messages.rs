//! Replication from a leader to a standby. Votes, confirmations and the handoff use the messages of replicas.

use serde::{Deserialize, Serialize};

use crate::log_record::{EntryId, StoredEntry};
use crate::rollback::Configuration;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StandbyAppend {
    pub term: u64,
    pub previous: EntryId,
    pub entries: Vec<StoredEntry>,
    pub commit_index: u64,
    /// Two voters have the entries up to this index, so no standby needs them.
    pub released_index: u64,
    /// Present until the standby has one as of the leader's latest reconfiguration. It creates a missing standby.
    pub configuration: Option<Configuration>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StandbyResponse {
    pub term: u64,
    /// `None` if the standby lacks the append's previous entry, and that is not committed.
    pub matched_index: Option<u64>,
    /// The last entry that two voters are known to have.
    pub base_index: u64,
    /// The commit index of the standby's configuration, or 0 if the standby does not exist.
    pub configuration_index: u64,
    /// The support epoch to which the standby has bound `term`.
    pub bound_epoch: Option<u64>,
    /// Whether it retains no entry, and has passed all that a rollback can have erased.
    pub is_idle: bool,
    /// Whether its node has no room for further writes.
    pub is_full: bool,
}
