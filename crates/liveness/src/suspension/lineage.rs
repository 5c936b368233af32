//! Keeps the evidence in [`ObservedStarts`](super::ObservedStarts) through any number of restarts of a process.
//!
//! A directory that records a start also records that start's ancestors. An observer can therefore merge an entry into
//! that of its descendant, and the restarted node needs to recognize only the latter.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use zonemeta_protocol::NodeId;

use crate::witness::MAX_HISTORY_LENGTH;
use crate::{Incarnation, PeerView};

/// An incarnation whose entry was merged into that of a descendant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Ancestor {
    number: u64,
    /// As in its entry, and never 0.
    observer_number: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lineage {
    /// An incarnation that the entry's disk is known to record.
    pub parent: Option<Incarnation>,
    /// Oldest first. All starts that were recorded between one of them and the entry are its ancestors too.
    ancestors: Vec<Ancestor>,
}

/// The part of the boot marker that release 0.4.0 neither reads nor writes. Without it, fewer replicas count as intact.
#[derive(Default, Serialize, Deserialize)]
pub struct StoredLineages {
    /// For each entry of the peer's list.
    pub(super) peers: BTreeMap<NodeId, Vec<Lineage>>,
    pub(super) evicted_numbers: BTreeMap<u64, u64>,
}

/// Iterates over the earlier incarnations that the peer's process has found in its disk's history. It echoes no heartbeat
/// with a witness that the history lacks, unless the witness is older than all of it.
pub(super) fn iter_checked_predecessors(peer: &PeerView) -> impl Iterator<Item = Incarnation> {
    let current = peer.incarnation.filter(|_| !peer.has_unchecked_witness);
    peer.witnesses.iter().map(|witness| witness.incarnation).filter(move |earlier| {
        current.is_some_and(|current| {
            let distance = current.number.saturating_sub(earlier.number);
            current.disk_id == earlier.disk_id && (1..MAX_HISTORY_LENGTH as u64).contains(&distance)
        })
    })
}

impl Lineage {
    pub fn from_parent(parent: Incarnation) -> Lineage {
        Lineage { parent: Some(parent), ancestors: Vec::new() }
    }

    pub fn has_ancestors(&self) -> bool {
        !self.ancestors.is_empty()
    }

    /// Takes over the evidence of the preceding entry, which is that of `self.parent` and has `observer_number`.
    pub fn merge_parent(&mut self, mut merged: Lineage, observer_number: u64) {
        let parent = self.parent.filter(|_| observer_number > 0);
        merged.ancestors.extend(parent.map(|parent| Ancestor { number: parent.number, observer_number }));
        merged.ancestors.append(&mut self.ancestors);
        merged.ancestors.dedup_by_key(|ancestor| ancestor.observer_number);
        *self = merged;
    }

    /// Returns the number of the earliest ancestor that a local incarnation numbered `min_number` or higher saw running.
    pub fn find_ancestor_number(&self, min_number: u64) -> Option<u64> {
        let ancestor = self.ancestors.iter().find(|ancestor| ancestor.observer_number >= min_number);
        ancestor.map(|ancestor| ancestor.number)
    }

    /// Keeps the results of [`Lineage::find_ancestor_number`] for `min_numbers`.
    pub fn prune_ancestors(&mut self, min_numbers: &BTreeSet<u64>) {
        self.ancestors.dedup_by_key(|ancestor| min_numbers.range(..=ancestor.observer_number).next_back());
    }
}
