//! The link to one silent peer, from the search for arbiters to the revocation of its suspension.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zonemeta_protocol::{ClusterMap, MonotonicTime, NodeId};

use super::arbiter::{Action, Verdict};
use super::{RETRY_INTERVAL, SuspendedLink, Suspension, SuspensionKey};
use crate::HEARTBEAT_INTERVAL;

const CANDIDATES_PER_ZONE: usize = 2;
/// The time that candidates get to answer.
const PROBE_DURATION: Duration = Duration::from_millis(250);
/// The link cannot resume while a single arbiter is down, so a short fault does not suspend it.
const SINGLE_ARBITER_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// An arbiter that is silent for this long is replaced, or dropped if the others are no majority.
const ARBITER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// The link is open, and the suspension has no arbiters yet.
    Probing,
    /// Read from the disk, which may be older than a revocation.
    Restored,
    Active,
    Revoking,
    Resumed,
}

pub(super) struct Link {
    pub suspension: Suspension,
    pub phase: Phase,
    created_at: MonotonicTime,
    activated_at: MonotonicTime,
    send_at: MonotonicTime,
    /// The latest from each node, with its arrival time.
    verdicts: BTreeMap<NodeId, (Verdict, MonotonicTime)>,
    /// The arbiters that will never confirm the suspension again.
    revoked_arbiters: BTreeSet<NodeId>,
}

impl Link {
    pub fn new(suspension: Suspension, phase: Phase, now: MonotonicTime) -> Link {
        let (verdicts, revoked_arbiters) = Default::default();
        Link {
            suspension,
            phase,
            created_at: now,
            activated_at: now,
            send_at: now,
            verdicts,
            revoked_arbiters,
        }
    }

    pub fn is_suspended(&self) -> bool {
        matches!(self.phase, Phase::Restored | Phase::Active | Phase::Revoking)
    }

    pub fn is_held(&self) -> bool {
        let verdicts = self.suspension.arbiters.iter().filter_map(|arbiter| self.verdicts.get(arbiter));
        verdicts.filter(|(verdict, _)| *verdict == Verdict::Held).count()
            >= self.suspension.get_confirmation_quorum()
    }

    /// Whether the suspension is held, and every worker has had a tick to log its replicas under it.
    pub fn is_established(&self, now: MonotonicTime) -> bool {
        self.phase == Phase::Active && self.is_held() && now - self.activated_at >= 2 * HEARTBEAT_INTERVAL
    }

    pub fn build_view(&self) -> SuspendedLink {
        let arbiters = self.suspension.arbiters.iter().copied();
        let is_awaited = |id: &NodeId| self.phase == Phase::Revoking && !self.revoked_arbiters.contains(id);
        SuspendedLink {
            suspension: self.suspension.clone(),
            awaited_arbiters: arbiters.filter(is_awaited).collect(),
        }
    }

    pub fn handle_verdict(&mut self, now: MonotonicTime, from: NodeId, verdict: Verdict) {
        self.verdicts.insert(from, (verdict, now));
        if verdict == Verdict::Revoked && self.suspension.arbiters.contains(&from) {
            self.revoked_arbiters.insert(from);
        }
    }

    pub fn start_revocation(&mut self, now: MonotonicTime) {
        match self.phase {
            Phase::Probing => self.phase = Phase::Resumed,
            Phase::Restored | Phase::Active => (self.phase, self.send_at) = (Phase::Revoking, now),
            Phase::Revoking | Phase::Resumed => {}
        }
    }

    /// The peer has sent nothing for `silence`. `is_lost` selects the nodes that will never answer.
    pub fn update_phase(
        &mut self,
        now: MonotonicTime,
        silence: Duration,
        map: &ClusterMap,
        is_lost: impl Fn(NodeId) -> bool,
    ) {
        let cannot_confirm = |&&id: &&NodeId| {
            self.verdicts.get(&id).map_or_else(|| is_lost(id), |&(verdict, _)| verdict != Verdict::Held)
        };
        match self.phase {
            Phase::Probing if now - self.created_at >= PROBE_DURATION && !self.verdicts.is_empty() => {
                let arbiters = self.choose_arbiters(now, map);
                if arbiters.len() > usize::from(silence < SINGLE_ARBITER_SILENCE_TIMEOUT) {
                    self.suspension.arbiters = arbiters;
                    (self.phase, self.activated_at, self.send_at) = (Phase::Active, now, now);
                }
            }
            Phase::Restored if self.is_held() => self.phase = Phase::Active,
            Phase::Restored
                if self.suspension.arbiters.iter().filter(cannot_confirm).count()
                    >= self.suspension.get_revocation_quorum() =>
            {
                self.start_revocation(now)
            }
            Phase::Active if now >= self.send_at && self.has_better_arbiters(now, map) => {
                self.start_revocation(now)
            }
            Phase::Revoking => {
                self.revoked_arbiters.extend(self.suspension.arbiters.iter().filter(|&&id| is_lost(id)));
                if self.revoked_arbiters.len() >= self.suspension.get_revocation_quorum() {
                    self.phase = Phase::Resumed;
                }
            }
            _ => {}
        }
    }

    fn has_better_arbiters(&self, now: MonotonicTime, map: &ClusterMap) -> bool {
        let arbiters = self.choose_arbiters(now, map);
        (1..self.suspension.get_confirmation_quorum()).contains(&arbiters.len())
            || arbiters.iter().any(|id| !self.suspension.arbiters.contains(id))
    }

    /// Returns one responsive node per zone, or none at all without the third zone: the node then has no quorum
    /// that a suspension could serve.
    fn choose_arbiters(&self, now: MonotonicTime, map: &ClusterMap) -> Vec<NodeId> {
        let find_zone = |node_id| map.find_node(node_id).map(|node| node.zone.as_str());
        let is_responsive = |id: &&NodeId| {
            self.verdicts.get(id).is_some_and(|&(_, received_at)| now - received_at < ARBITER_TIMEOUT)
        };
        let mut arbiters = BTreeMap::new();
        for &node_id in self.suspension.arbiters.iter().chain(self.verdicts.keys()).filter(is_responsive) {
            if let Some(zone) = find_zone(node_id) {
                arbiters.entry(zone).or_insert(node_id);
            }
        }
        let link_zones = [self.suspension.key.node_id, self.suspension.key.peer_id].map(find_zone);
        if arbiters.keys().all(|&zone| link_zones.contains(&Some(zone))) {
            return Vec::new();
        }
        arbiters.into_values().collect()
    }

    pub fn take_due_actions(&mut self, now: MonotonicTime, map: &ClusterMap) -> Vec<(NodeId, Action)> {
        if now < self.send_at {
            return Vec::new();
        }
        let is_stable = match self.phase {
            Phase::Probing => now - self.created_at > SINGLE_ARBITER_SILENCE_TIMEOUT,
            Phase::Active => self.is_held(),
            _ => false,
        };
        self.send_at = now + if is_stable { REFRESH_INTERVAL } else { RETRY_INTERVAL };
        let arbiters = &self.suspension.arbiters;
        let choose_action = |arbiter| match (self.phase, self.verdicts.get(&arbiter)) {
            (Phase::Revoking, _) => Action::Revoke,
            (Phase::Active, Some(&(Verdict::NotHeld { token }, _))) => Action::Hold { token },
            _ => Action::Query,
        };
        let unrevoked = arbiters.iter().filter(|id| !self.revoked_arbiters.contains(id));
        let mut actions: Vec<_> = unrevoked.map(|&id| (id, choose_action(id))).collect();
        if matches!(self.phase, Phase::Probing | Phase::Active) {
            let candidates = list_candidates(self.suspension.key, map).into_iter();
            actions.extend(candidates.filter(|id| !arbiters.contains(id)).map(|id| (id, Action::Query)));
        }
        actions
    }
}

/// Returns the nodes of each zone that follow the local one in the order of IDs, so that all its links share
/// connections to a few arbiters, and no node arbitrates for many.
fn list_candidates(key: SuspensionKey, map: &ClusterMap) -> Vec<NodeId> {
    let (lower, higher) = map.nodes.split_at(map.nodes.partition_point(|node| node.id < key.node_id));
    let mut counts = BTreeMap::new();
    let others = higher.iter().chain(lower).filter(|node| node.id != key.node_id && node.id != key.peer_id);
    let candidates = others.filter(|node| {
        let count = counts.entry(&node.zone).or_insert(0);
        *count += 1;
        *count <= CANDIDATES_PER_ZONE
    });
    candidates.map(|node| node.id).collect()
}
