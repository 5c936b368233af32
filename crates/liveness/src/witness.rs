//! Detection of a disk that lost writes after it had synced them.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zonemeta_protocol::DiskId;

/// Keeps a heartbeat within one packet.
const MAX_WITNESS_COUNT: usize = 24;
pub(crate) const MAX_HISTORY_LENGTH: usize = 256;

/// One run of a node on one disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    pub disk_id: DiskId,
    /// Counts the starts on the disk. A rolled-back disk repeats numbers.
    pub number: u64,
    /// Random, so it never repeats.
    pub nonce: u64,
}

/// The claim that the log was durable up to `log_sequence` during `incarnation`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub incarnation: Incarnation,
    pub log_sequence: u64,
}

/// The highest position seen in a peer's last two incarnations, and in the last one on each of its earlier disks.
/// Oldest first. It also has the incarnations that other nodes have reported since.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessList(SmallVec<[Witness; 4]>);

impl WitnessList {
    pub fn iter(&self) -> impl Iterator<Item = &Witness> {
        self.0.iter()
    }

    pub(crate) fn record_witness(&mut self, witness: Witness) {
        match self.0.iter_mut().find(|known| known.incarnation == witness.incarnation) {
            Some(known) => known.log_sequence = known.log_sequence.max(witness.log_sequence),
            None => {
                // A reported incarnation has no position until it is admitted, which checks it against the others.
                let admitted_witnesses = self.iter().filter(|known| known.log_sequence > 0);
                let incarnations: Vec<Incarnation> =
                    admitted_witnesses.map(|known| known.incarnation).collect();
                self.0.retain(|Witness { incarnation: known, .. }| {
                    !incarnations
                        .iter()
                        .any(|other| other.disk_id == known.disk_id && other.number > known.number)
                });
                self.push_witness(witness);
            }
        }
    }

    /// Adds an incarnation that another node has seen. It has not been checked against the others, so it replaces none.
    /// Returns whether it is new.
    pub(crate) fn record_reported_incarnation(&mut self, incarnation: Incarnation) -> bool {
        let is_new = !self.has_incarnation(incarnation);
        if is_new {
            self.push_witness(Witness { incarnation, log_sequence: 0 });
        }
        is_new
    }

    pub(crate) fn has_incarnation(&self, incarnation: Incarnation) -> bool {
        self.iter().any(|known| known.incarnation == incarnation)
    }

    fn push_witness(&mut self, witness: Witness) {
        if self.0.len() >= MAX_WITNESS_COUNT {
            self.0.remove(0);
        }
        self.0.push(witness);
    }
}

/// The log position at which each of a disk's latest incarnations started, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskHistory(Vec<Witness>);

impl DiskHistory {
    pub fn get_latest_start(&self) -> Option<Witness> {
        self.0.last().copied()
    }

    /// Iterates over the nonces of the incarnations before the latest, newest first.
    pub(crate) fn iter_ancestor_nonces(&self) -> impl Iterator<Item = u64> {
        self.0.iter().rev().skip(1).map(|start| start.incarnation.nonce)
    }

    /// Returns the incarnation that the next start will remove.
    pub(crate) fn find_next_eviction(&self) -> Option<Incarnation> {
        (self.0.len() == MAX_HISTORY_LENGTH).then(|| self.0[0].incarnation)
    }

    /// Returns the number of the incarnation with `nonce`.
    pub(crate) fn find_number(&self, nonce: u64) -> Option<u64> {
        self.0.iter().rfind(|start| start.incarnation.nonce == nonce).map(|start| start.incarnation.number)
    }

    /// Adds an incarnation. The history must be durable before a peer hears of it.
    pub fn record_start(&mut self, disk_id: DiskId, nonce: u64, log_sequence: u64) -> Incarnation {
        let number = self.0.last().map_or(1, |start| start.incarnation.number + 1);
        if self.0.len() == MAX_HISTORY_LENGTH {
            self.0.remove(0);
        }
        let incarnation = Incarnation { disk_id, number, nonce };
        self.0.push(Witness { incarnation, log_sequence });
        incarnation
    }

    /// Describes `incarnation` if it ran on another copy of this disk, or on a later state of it.
    pub(crate) fn find_unknown_start(&self, incarnation: Incarnation) -> Option<String> {
        self.find_rollback_evidence(&WitnessList([Witness { incarnation, log_sequence: 0 }][..].into()))
    }

    /// Describes a witness that proves that this disk has lost synced writes, if `witnesses` has one.
    pub(crate) fn find_rollback_evidence(&self, witnesses: &WitnessList) -> Option<String> {
        let oldest = self.0.first()?.incarnation;
        witnesses.0.iter().find_map(|&Witness { incarnation, log_sequence }| {
            if incarnation.disk_id != oldest.disk_id || incarnation.number < oldest.number {
                return None;
            }
            let Some(index) = self.0.iter().position(|start| start.incarnation == incarnation) else {
                return Some(format!("incarnation {}, which the disk does not record", incarnation.number));
            };
            let replayed_sequence = self.0.get(index + 1)?.log_sequence;
            (log_sequence > replayed_sequence).then(|| {
                format!("log sequence {log_sequence}, but the disk recovered only {replayed_sequence}")
            })
        })
    }
}
