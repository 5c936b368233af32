//! Tells a restarted node whether a copy of its data directory has run meanwhile, which its boot marker cannot show.
//!
//! A copy takes part in a shard only after its rollback check has had each voter's answer, or a confirmed suspension
//! of the link to that voter. A node therefore records the incarnations of each peer before it answers them, and
//! *audits* each of its suspensions afterwards: it asks the arbiters to whom they have confirmed it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::{MonotonicTime, NodeId};

use super::lineage::{Lineage, StoredLineages, iter_checked_predecessors};
use super::{ArbitrationMessage, Body, RETRY_INTERVAL, Suspension, SuspensionKey, Suspensions};
use crate::witness::MAX_HISTORY_LENGTH;
use crate::{DiskHistory, LivenessView};

const MAX_STARTS_PER_PEER: usize = 16;
/// An audit fails if too few arbiters have reported after this time.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(5);

/// One incarnation of a peer.
#[derive(Serialize, Deserialize)]
struct ObservedStart {
    nonce: u64,
    /// The number of the observer's latest incarnation that saw it run after all earlier entries of its list, or 0.
    observer_number: u64,
    #[serde(skip)]
    lineage: Lineage,
}

/// An entry of a peer's list, as that peer receives it. The encoding is tagged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportedStart {
    nonce: u64,
    observer_number: u64,
    /// The number of an ancestor that ran after all earlier entries, and that only ancestors have followed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ancestor_number: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Audit {
    suspension: Suspension,
    /// Whether an earlier process began the suspension, so that a copy of this directory can have relied on it.
    is_inherited: bool,
    /// The number of the local incarnation that ended the suspension.
    end_number: Option<u64>,
    reporters: BTreeSet<NodeId>,
    /// The deadline and the time of the next request, once the link no longer has the suspension.
    #[serde(skip)]
    timers: Option<(MonotonicTime, MonotonicTime)>,
}

/// A part of the boot marker. It must be stored after each call that returns true, before the node sends anything.
#[derive(Default, Serialize, Deserialize)]
pub struct ObservedStarts {
    /// Oldest first. A list lacks no incarnation that has passed a rollback check with this node since its first entry.
    /// Until an ended suspension has passed its audit, its ID stands for the unknown incarnations that may have used it.
    starts: BTreeMap<NodeId, Vec<ObservedStart>>,
    audits: BTreeMap<SuspensionKey, Audit>,
    /// By peer: a copy of this directory may have done without that peer before the local incarnation with this number.
    bypass_numbers: BTreeMap<NodeId, u64>,
    #[serde(skip)]
    changed_at: BTreeMap<NodeId, MonotonicTime>,
    #[serde(skip)]
    history: DiskHistory,
    /// By nonce, the local incarnations that have left `history`, and that a peer may have seen last.
    #[serde(skip)]
    evicted_numbers: BTreeMap<u64, u64>,
}

/// A full list first merges its oldest entry that directly precedes a descendant, which loses no evidence. Only without one
/// does it drop its first entry.
fn push_start(starts: &mut Vec<ObservedStart>, start: ObservedStart) {
    if starts.len() >= MAX_STARTS_PER_PEER {
        let is_parent = |pair: &[ObservedStart]| {
            pair[1].lineage.parent.is_some_and(|parent| parent.nonce == pair[0].nonce)
        };
        if let Some(index) = starts.windows(2).position(is_parent) {
            let parent = starts.remove(index);
            starts[index].lineage.merge_parent(parent.lineage, parent.observer_number);
        } else {
            starts.remove(0);
        }
    }
    starts.push(start);
}

impl ObservedStarts {
    /// `history` ends with the new incarnation.
    pub fn record_local_start(&mut self, history: DiskHistory) {
        self.evicted_numbers.extend(history.find_next_eviction().map(|start| (start.nonce, start.number)));
        self.history = history;
        self.audits.values_mut().for_each(|audit| audit.is_inherited |= audit.end_number.is_none());
    }

    /// Discards the lineages that no replica needs. `min_numbers` has each earlier local incarnation that may be passed to
    /// [`ObservedStarts::list_starts`]. Every replica has been current in the incarnation `current_number` or a later one.
    pub fn prune_lineages(&mut self, min_numbers: &BTreeSet<u64>, current_number: u64) {
        self.starts.values_mut().flatten().for_each(|start| start.lineage.prune_ancestors(min_numbers));
        self.evicted_numbers.retain(|_, number| *number + MAX_HISTORY_LENGTH as u64 > current_number);
    }

    /// Returns the stored state that the serialization of `self` omits.
    pub fn export_lineages(&self) -> StoredLineages {
        let list_lineages =
            |starts: &[ObservedStart]| starts.iter().map(|start| start.lineage.clone()).collect();
        StoredLineages {
            peers: self.starts.iter().map(|(&peer_id, starts)| (peer_id, list_lineages(starts))).collect(),
            evicted_numbers: self.evicted_numbers.clone(),
        }
    }

    /// `stored` must have been exported from the state that `self` was deserialized from.
    pub fn restore_lineages(&mut self, mut stored: StoredLineages) {
        for (peer_id, starts) in &mut self.starts {
            let lineages = stored.peers.remove(peer_id).unwrap_or_default();
            starts.iter_mut().zip(lineages).for_each(|(start, lineage)| start.lineage = lineage);
        }
        self.evicted_numbers = stored.evicted_numbers;
    }

    fn find_local_number(&self, nonce: u64) -> Option<u64> {
        self.history.find_number(nonce).or_else(|| self.evicted_numbers.get(&nonce).copied())
    }

    pub fn get_local_number(&self) -> u64 {
        self.history.get_latest_start().map_or(0, |start| start.incarnation.number)
    }

    /// Call before a worker uses `view`. Returns whether the stored state has changed.
    pub fn record_view(&mut self, now: MonotonicTime, view: &LivenessView) -> bool {
        let (observer_number, mut has_changed) = (self.get_local_number(), false);
        for peer in &view.peers {
            let Some(incarnation) = peer.incarnation else { continue };
            let nonce = incarnation.nonce;
            let last = self.starts.get(&peer.node_id).and_then(|starts| starts.last());
            if last.is_some_and(|last| (last.nonce, last.observer_number) == (nonce, observer_number)) {
                continue;
            }
            has_changed |= self.append_start(now.max(peer.echoed_time), peer.node_id, nonce);
            let starts = self.starts.entry(peer.node_id).or_default();
            let index = starts.iter().rposition(|start| start.nonce == nonce).expect("it has been appended");
            if starts[index].lineage == Lineage::default() {
                starts[index].lineage.parent = iter_checked_predecessors(peer)
                    .filter(|earlier| starts.iter().any(|start| start.nonce == earlier.nonce))
                    .max_by_key(|earlier| earlier.number);
            }
            // A view or a heartbeat can be delayed, so only the echo of a later heartbeat orders this incarnation.
            if peer.echoed_time > self.changed_at.get(&peer.node_id).copied().unwrap_or_default() {
                // Ancestors ran before the entries that follow theirs, so they keep their index.
                let lineage = match starts[index].lineage.has_ancestors() {
                    true => Lineage::from_parent(incarnation),
                    false => starts.remove(index).lineage,
                };
                push_start(starts, ObservedStart { nonce, observer_number, lineage });
                has_changed = true;
            }
        }
        has_changed
    }

    fn append_start(&mut self, now: MonotonicTime, peer_id: NodeId, nonce: u64) -> bool {
        let starts = self.starts.entry(peer_id).or_default();
        let is_new = starts.iter().all(|start| start.nonce != nonce);
        if is_new {
            push_start(starts, ObservedStart { nonce, observer_number: 0, lineage: Lineage::default() });
            // Another worker may have read its clock later.
            let changed_at = self.changed_at.entry(peer_id).or_default();
            *changed_at = now.max(*changed_at);
        }
        is_new
    }

    /// Call after [`Suspensions::update_links`]. Without `may_send`, every audit fails. Returns whether the stored state
    /// has changed.
    pub fn update_audits(
        &mut self,
        now: MonotonicTime,
        suspensions: &mut Suspensions,
        may_send: bool,
    ) -> bool {
        let previous_count = self.audits.len();
        let mut suspended_keys = BTreeSet::new();
        for suspension in suspensions.iter_suspended_links().map(|link| &link.suspension) {
            suspended_keys.insert(suspension.key);
            self.audits.entry(suspension.key).or_insert_with(|| Audit {
                suspension: suspension.clone(),
                is_inherited: false,
                end_number: None,
                reporters: BTreeSet::new(),
                timers: None,
            });
        }
        let (local_number, mut ended_keys, mut failed_keys) =
            (self.get_local_number(), Vec::new(), Vec::new());
        for (&key, audit) in self.audits.iter_mut().filter(|(key, _)| !suspended_keys.contains(key)) {
            if audit.end_number.is_none() {
                audit.end_number = Some(local_number);
                ended_keys.push(key);
            }
            let (deadline, send_at) = audit.timers.get_or_insert((now + AUDIT_TIMEOUT, now));
            if !may_send || now >= *deadline {
                failed_keys.push(key);
            } else if now >= *send_at {
                *send_at = now + RETRY_INTERVAL;
                for &arbiter in audit.suspension.arbiters.iter().filter(|id| !audit.reporters.contains(id)) {
                    suspensions.send_message(arbiter, key, suspensions.nonce, Body::AuditRequest);
                }
            }
        }
        let has_changed = self.audits.len() > previous_count || ended_keys.len() + failed_keys.len() > 0;
        ended_keys.into_iter().for_each(|key| _ = self.append_start(now, key.peer_id, key.id));
        for key in failed_keys {
            self.record_bypass(key);
            self.audits.remove(&key);
        }
        has_changed
    }

    /// Call if a copy of this directory may have relied on the ended suspension `key`.
    fn record_bypass(&mut self, key: SuspensionKey) {
        if let Audit { is_inherited: true, end_number: Some(end_number), .. } = self.audits[&key] {
            let number = self.bypass_numbers.entry(key.peer_id).or_default();
            *number = end_number.max(*number);
        }
    }

    /// Call with each arbitration message. Returns whether the stored state has changed.
    pub fn handle_message(&mut self, now: MonotonicTime, from: NodeId, message: &ArbitrationMessage) -> bool {
        let ArbitrationMessage { key, body: Body::AuditReport(askers), .. } = message else { return false };
        let Some(audit) = self.audits.get_mut(key).filter(|audit| audit.end_number.is_some()) else {
            return false;
        };
        audit.reporters.insert(from);
        let has_passed = audit.reporters.len() >= audit.suspension.get_revocation_quorum();
        for &(node_id, nonce) in askers {
            if node_id == key.peer_id {
                self.append_start(now, node_id, nonce);
            } else if self.find_local_number(nonce).is_none() {
                self.record_bypass(*key);
            }
        }
        if has_passed {
            self.audits.remove(key);
            self.starts.entry(key.peer_id).or_default().retain(|start| start.nonce != key.id);
        }
        true
    }

    /// Returns the incarnations of `peer_id`, from the first that a local incarnation numbered `min_number` or higher saw
    /// running. Returns none while the link is suspended.
    pub fn list_starts(&self, peer_id: NodeId, min_number: u64) -> Vec<ReportedStart> {
        let has_resumed =
            self.audits.iter().all(|(key, audit)| key.peer_id != peer_id || audit.end_number.is_some());
        let starts = self.starts.get(&peer_id).filter(|_| has_resumed).into_iter().flatten();
        let reported = starts.map(|start| ReportedStart {
            nonce: start.nonce,
            observer_number: start.observer_number,
            ancestor_number: start.lineage.find_ancestor_number(min_number),
        });
        reported
            .skip_while(|start| start.observer_number < min_number && start.ancestor_number.is_none())
            .collect()
    }

    /// Whether `starts`, which `peer_id` has listed, shows that no copy of this directory has passed a rollback check with
    /// that peer since the local incarnation with `number`.
    pub fn excludes_copies(&self, peer_id: NodeId, starts: &[ReportedStart], number: u64) -> bool {
        let mut local_starts =
            starts.iter().rev().map_while(|start| Some((start, self.find_local_number(start.nonce)?)));
        local_starts.any(|(start, start_number)| {
            start.observer_number > 0 && start_number <= number
                || start.ancestor_number.is_some_and(|ancestor_number| ancestor_number <= number)
        }) && self.bypass_numbers.get(&peer_id).is_none_or(|&bypass_number| bypass_number <= number)
            && !self.audits.iter().any(|(key, audit)| {
                key.peer_id == peer_id
                    && audit.is_inherited
                    && audit.end_number.is_none_or(|end| end > number)
            })
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::DiskId;

    use super::*;
    use crate::{Incarnation, PeerView, Witness, WitnessList};

    const OBSERVER_ID: NodeId = NodeId(1);
    const PEER_ID: NodeId = NodeId(2);
    const ORIGINAL_NONCE: u64 = 10;
    const COPY_NONCE: u64 = 20;

    fn start_process(nonce: u64) -> ObservedStarts {
        let (mut starts, mut history) = (ObservedStarts::default(), DiskHistory::default());
        history.record_start(DiskId(1), nonce, 0);
        starts.record_local_start(history);
        starts
    }

    /// Records a view in which the peer's process with `nonce` has echoed `echoed_time`, and grants no support.
    fn record_echo(observer: &mut ObservedStarts, now: u64, nonce: u64, echoed_time: u64) {
        let incarnation = Some(Incarnation { disk_id: DiskId(1), number: 1, nonce });
        let echoed_time = MonotonicTime(echoed_time);
        let peers = vec![PeerView { node_id: PEER_ID, incarnation, echoed_time, ..PeerView::default() }];
        observer.record_view(
            MonotonicTime(now),
            &LivenessView { peers: peers.into(), ..LivenessView::default() },
        );
    }

    fn is_original_vouched_for(observer: &ObservedStarts) -> bool {
        let original = start_process(ORIGINAL_NONCE);
        let starts = observer.list_starts(PEER_ID, observer.get_local_number());
        original.excludes_copies(OBSERVER_ID, &starts, original.get_local_number())
    }

    #[test]
    fn vouch_for_process_that_echoes_later_heartbeat_without_support() {
        let mut observer = start_process(1);
        record_echo(&mut observer, 100, ORIGINAL_NONCE, 90);
        record_echo(&mut observer, 150, ORIGINAL_NONCE, 100);
        assert!(!is_original_vouched_for(&observer));
        record_echo(&mut observer, 200, ORIGINAL_NONCE, 101);
        assert!(is_original_vouched_for(&observer));
    }

    /// A peer's disk, and the witnesses that the observer has of it.
    #[derive(Clone, Default)]
    struct PeerDisk {
        history: DiskHistory,
        witnesses: WitnessList,
    }

    /// Starts the process with `nonce`, which is also the time. It runs until `observer` has ordered it.
    fn observe_start(observer: &mut ObservedStarts, disk: &mut PeerDisk, nonce: u64) {
        let incarnation = disk.history.record_start(DiskId(1), nonce, 1);
        disk.witnesses.record_witness(Witness { incarnation, log_sequence: 1 });
        for time in [2 * nonce, 2 * nonce + 1].map(MonotonicTime) {
            let (incarnation, witnesses) = (Some(incarnation), disk.witnesses.clone());
            let peer = PeerView {
                node_id: PEER_ID,
                incarnation,
                witnesses,
                echoed_time: time,
                ..PeerView::default()
            };
            observer.record_view(time, &LivenessView { peers: vec![peer].into(), ..LivenessView::default() });
        }
    }

    fn is_first_start_vouched_for(observer: &ObservedStarts, disk: &PeerDisk, min_number: u64) -> bool {
        let mut peer = ObservedStarts::default();
        peer.record_local_start(disk.history.clone());
        peer.excludes_copies(OBSERVER_ID, &observer.list_starts(PEER_ID, min_number), 1)
    }

    /// The observer restarts too. Its replica that is intact only since its second incarnation did not see the first start.
    #[test]
    fn vouch_for_first_start_after_any_number_of_descendants() {
        let (mut observer, mut disk) = (start_process(1), PeerDisk::default());
        for nonce in 1..1000 {
            observe_start(&mut observer, &mut disk, nonce);
            let mut history = observer.history.clone();
            history.record_start(DiskId(1), nonce + 1, 0);
            observer.record_local_start(history);
            observer.prune_lineages(&[1, 2].into(), 1);
            assert!(is_first_start_vouched_for(&observer, &disk, 1), "nonce={nonce}");
            assert!(!is_first_start_vouched_for(&observer, &disk, 2), "nonce={nonce}");
        }
        assert_eq!(observer.starts[&PEER_ID].len(), MAX_STARTS_PER_PEER);
    }

    /// The observer has lost its witnesses of the copy, so it admits the outdated directory.
    #[test]
    fn merge_no_start_of_a_copy_into_those_of_the_outdated_directory() {
        for (earlier_count, copy_count) in [(1, 1), (1, 40), (40, 1), (40, 40)] {
            let (mut observer, mut disk, mut nonces) = (start_process(1), PeerDisk::default(), 1..);
            (&mut nonces)
                .take(earlier_count)
                .for_each(|nonce| observe_start(&mut observer, &mut disk, nonce));
            let mut copy = disk.clone();
            (&mut nonces).take(copy_count).for_each(|nonce| observe_start(&mut observer, &mut copy, nonce));
            assert!(is_first_start_vouched_for(&observer, &copy, 1));
            for nonce in nonces.take(300) {
                observe_start(&mut observer, &mut disk, nonce);
                assert!(!is_first_start_vouched_for(&observer, &disk, 1), "nonce={nonce}");
            }
        }
    }

    /// The worker that records the copy has read its clock after the original's last echo, or before it.
    #[test]
    fn keep_copy_behind_original_despite_delayed_view() {
        for copy_recorded_at in [400, 210] {
            let mut observer = start_process(1);
            record_echo(&mut observer, 100, ORIGINAL_NONCE, 90);
            record_echo(&mut observer, 200, ORIGINAL_NONCE, 190);
            record_echo(&mut observer, copy_recorded_at, COPY_NONCE, 390);
            record_echo(&mut observer, 500, ORIGINAL_NONCE, 290);
            assert!(!is_original_vouched_for(&observer), "copy_recorded_at={copy_recorded_at}");
        }
    }
}
