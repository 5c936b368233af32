//! What a node's log records about the replicas that were current during each of its suspensions.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use zonemeta_liveness::SuspensionKey;
use zonemeta_protocol::{NodeId, PositionRange};

use super::{ReplicaKey, is_split_from};
use crate::LogRecord;

/// The circumstances in which a replica was last current during a suspension.
///
/// An older copy of the disk lacks the suspension, and would use the link without revoking it. The coverage therefore
/// counts only if another member shows that no such copy has passed a rollback check since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoverageOrigin {
    pub(super) incarnation_number: u64,
    /// An older copy may have these suspensions, with which its check needed no member on these nodes.
    pub(super) suspended_peers: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoveredReplica {
    /// The children of later splits in this range are covered too. A standby has an empty range.
    pub(crate) range: PositionRange,
    /// `None` if it was logged without [`zonemeta_protocol::Feature::BootMarker`]. It then replaces no answer.
    pub(crate) origin: Option<CoverageOrigin>,
}

impl CoveredReplica {
    /// Whether more members could vouch for an entry with the later `origin`.
    pub(super) fn is_improved_by(&self, origin: &CoverageOrigin) -> bool {
        self.origin.as_ref().is_none_or(|known| {
            known.incarnation_number != origin.incarnation_number
                || !known.suspended_peers.is_subset(&origin.suspended_peers)
        })
    }
}

#[derive(Clone, Default)]
pub(crate) struct CoveredReplicas(pub(super) BTreeMap<SuspensionKey, BTreeMap<ReplicaKey, CoveredReplica>>);

impl CoveredReplicas {
    /// Keeps the entries of a later incarnation, because each worker restates all that the process has replayed.
    pub(crate) fn add_replicas(
        &mut self,
        suspension: SuspensionKey,
        replicas: impl IntoIterator<Item = (ReplicaKey, CoveredReplica)>,
    ) {
        let known = self.0.entry(suspension).or_default();
        let find_number =
            |entry: &CoveredReplica| entry.origin.as_ref().map(|origin| origin.incarnation_number);
        for (key, entry) in replicas {
            if known.get(&key).is_none_or(|known| find_number(known) <= find_number(&entry)) {
                known.insert(key, entry);
            }
        }
    }

    /// Iterates over the entries that cover the replica `key` with `range` during `suspension`.
    pub(super) fn iter_covering_entries<'a>(
        &'a self,
        suspension: SuspensionKey,
        key: ReplicaKey,
        range: &'a PositionRange,
    ) -> impl Iterator<Item = &'a CoveredReplica> {
        let entries = self.0.get(&suspension).into_iter().flatten();
        entries
            .filter(move |&(&other, entry)| {
                other == key || !key.1.is_standby() && is_split_from(range, &entry.range)
            })
            .map(|(_, entry)| entry)
    }
}

/// Returns a record that release 0.3.0 can read if no entry has an origin.
pub(super) fn build_coverage_record(
    suspension: SuspensionKey,
    entries: Vec<(ReplicaKey, CoveredReplica)>,
) -> LogRecord {
    if entries.iter().any(|(_, entry)| entry.origin.is_some()) {
        return LogRecord::CoverageWithOrigins(suspension, entries);
    }
    LogRecord::Coverage(suspension, entries.into_iter().map(|(key, entry)| (key, entry.range)).collect())
}
