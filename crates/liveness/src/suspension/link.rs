//! One suspension of the link to a peer that is down, from the search for arbiters to its revocation.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zonemeta_protocol::{ClusterMap, MonotonicTime, NodeId};

use super::arbiter::{Action, Verdict};
use super::candidates::CandidateSearch;
use super::{RETRY_INTERVAL, SuspendedLink, Suspension};
use crate::{Incarnation, LivenessView};

/// The time that candidates get to answer.
const PROBE_DURATION: Duration = Duration::from_millis(250);
/// The link cannot resume while a single arbiter is down, so a short fault does not suspend it.
const SINGLE_ARBITER_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// An arbiter that is silent for this long is replaced, or dropped if the others are no majority.
const ARBITER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// The suspension has no arbiters yet, and is not in force.
    Probing,
    /// Read from the disk, which may be older than a revocation.
    Restored,
    Active,
    Revoking,
    Resumed,
}

/// The nodes that can be arbiters.
#[derive(Clone, Copy)]
pub(super) struct Registry<'a> {
    pub map: &'a ClusterMap,
    /// The nodes that the controller removes as soon as they are no arbiters.
    pub leaving_ids: &'a [NodeId],
}

impl Registry<'_> {
    fn is_leaving(self, node_id: NodeId) -> bool {
        self.leaving_ids.contains(&node_id) || self.map.find_node(node_id).is_none()
    }
}

pub(super) struct Link {
    pub suspension: Suspension,
    pub phase: Phase,
    created_at: MonotonicTime,
    /// A restored link is created without a clock.
    first_updated_at: Option<MonotonicTime>,
    pub candidates: CandidateSearch,
    /// The workers that have durably logged their replicas under the suspension, and delegated their states.
    pub covered_workers: BTreeSet<usize>,
    send_at: MonotonicTime,
    /// The latest from each node, with its arrival time.
    verdicts: BTreeMap<NodeId, (Verdict, MonotonicTime)>,
    /// The token of the first request to each arbiter to hold the suspension. `None` for a restored link.
    first_tokens: Option<BTreeMap<NodeId, u64>>,
    /// The arbiters that will never confirm the suspension again.
    revoked_arbiters: BTreeSet<NodeId>,
    /// The arbiters that the revocation does not wait for. They may still confirm the suspension.
    waived_arbiters: BTreeSet<NodeId>,
    /// Incarnations of either node that have relied on the suspension. The link resumes only once the present process of
    /// that node has shown that its disk records them, so that it is the same process or a successor.
    pub unchecked_incarnations: Vec<(NodeId, Incarnation)>,
}

impl Link {
    pub fn new(suspension: Suspension, phase: Phase, now: MonotonicTime) -> Link {
        let (verdicts, revoked_arbiters, waived_arbiters) = Default::default();
        Link {
            suspension,
            phase,
            created_at: now,
            first_updated_at: None,
            candidates: CandidateSearch::default(),
            covered_workers: BTreeSet::new(),
            send_at: now,
            verdicts,
            first_tokens: (phase != Phase::Restored).then(BTreeMap::new),
            revoked_arbiters,
            waived_arbiters,
            unchecked_incarnations: Vec::new(),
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

    pub fn is_ending(&self) -> bool {
        matches!(self.phase, Phase::Revoking | Phase::Resumed)
    }

    fn is_revoked(&self) -> bool {
        self.revoked_arbiters.len() >= self.suspension.get_revocation_quorum()
            || self.iter_awaited_arbiters().next().is_none()
    }

    /// Whether a restart of either node could rely on this suspension alone.
    pub fn is_established(&self, worker_count: usize) -> bool {
        self.phase == Phase::Active && self.is_held() && self.covered_workers.len() == worker_count
    }

    /// `is_resuming` is whether every suspension of the link is ending.
    pub fn build_view(&self, is_resuming: bool) -> SuspendedLink {
        SuspendedLink {
            suspension: self.suspension.clone(),
            awaited_arbiters: self
                .iter_awaited_arbiters()
                .filter(|_| is_resuming && !self.is_revoked())
                .collect(),
        }
    }

    pub fn iter_awaited_arbiters(&self) -> impl Iterator<Item = NodeId> {
        let arbiters = self.suspension.arbiters.iter().copied();
        arbiters.filter(|id| !self.revoked_arbiters.contains(id) && !self.waived_arbiters.contains(id))
    }

    pub fn handle_verdict(&mut self, now: MonotonicTime, from: NodeId, verdict: Verdict) {
        let was_held = self.verdicts.insert(from, (verdict, now)).is_some_and(|old| old.0 == Verdict::Held);
        // The arbiter has restarted.
        if was_held && verdict != Verdict::Held && self.phase == Phase::Active {
            self.send_at = now;
        }
        if verdict == Verdict::Revoked && self.suspension.arbiters.contains(&from) {
            self.revoked_arbiters.insert(from);
        }
    }

    /// A destroyed arbiter never confirms the suspension again, so it counts toward the quorum of a revocation.
    pub fn record_destroyed_arbiters(&mut self, destroyed_ids: &BTreeSet<NodeId>) {
        if self.phase == Phase::Revoking {
            self.revoked_arbiters
                .extend(self.suspension.arbiters.iter().filter(|id| destroyed_ids.contains(id)));
        }
    }

    /// Makes the link renew the suspension at once if `node_id` is an arbiter.
    pub fn record_restart(&mut self, now: MonotonicTime, node_id: NodeId) {
        if self.suspension.arbiters.contains(&node_id) {
            self.send_at = now;
        }
    }

    /// A node that is down may answer queries, but cannot hold a suspension. A waived one would not have to revoke it.
    pub fn discard_candidates(&mut self, is_unsuitable: impl Fn(NodeId) -> bool) {
        self.verdicts.retain(|id, _| self.suspension.arbiters.contains(id) || !is_unsuitable(*id));
    }

    pub fn start_revocation(&mut self, now: MonotonicTime) {
        match self.phase {
            Phase::Probing => self.phase = Phase::Resumed,
            Phase::Restored | Phase::Active => (self.phase, self.send_at) = (Phase::Revoking, now),
            Phase::Revoking | Phase::Resumed => {}
        }
    }

    /// The peer has been down for `silence`. `is_waived` selects the nodes that the link need not wait for.
    pub fn update_phase(
        &mut self,
        now: MonotonicTime,
        silence: Duration,
        registry: Registry<'_>,
        is_waived: impl Fn(NodeId) -> bool,
    ) {
        // The map that a node starts with can be older than its log.
        let is_map_current = now - *self.first_updated_at.get_or_insert(now) >= ARBITER_TIMEOUT;
        let is_lost = |id| is_waived(id) || is_map_current && registry.map.find_node(id).is_none();
        let cannot_confirm = |&&id: &&NodeId| {
            self.verdicts.get(&id).map_or_else(|| is_lost(id), |&(verdict, _)| verdict != Verdict::Held)
        };
        match self.phase {
            Phase::Probing if now - self.created_at >= PROBE_DURATION && !self.verdicts.is_empty() => {
                let arbiters = self.choose_arbiters(now, registry);
                if arbiters.len() > usize::from(silence < SINGLE_ARBITER_SILENCE_TIMEOUT) {
                    self.suspension.arbiters = arbiters;
                    (self.phase, self.send_at) = (Phase::Active, now);
                }
            }
            Phase::Restored if self.is_held() => self.phase = Phase::Active,
            Phase::Restored
                if self.suspension.arbiters.iter().filter(cannot_confirm).count()
                    >= self.suspension.get_revocation_quorum() =>
            {
                self.start_revocation(now)
            }
            Phase::Revoking => {
                self.waived_arbiters.extend(self.suspension.arbiters.iter().filter(|&&id| is_waived(id)));
                if self.is_revoked() && self.unchecked_incarnations.is_empty() {
                    self.phase = Phase::Resumed;
                }
            }
            _ => {}
        }
    }

    pub fn has_better_arbiters(&self, now: MonotonicTime, registry: Registry<'_>) -> bool {
        if self.phase != Phase::Active || now < self.send_at {
            return false;
        }
        let arbiters = self.choose_arbiters(now, registry);
        let is_dismissed = |id: &NodeId| registry.is_leaving(*id) && !arbiters.contains(id);
        (1..self.suspension.get_confirmation_quorum()).contains(&arbiters.len())
            || !arbiters.is_empty() && self.suspension.arbiters.iter().any(is_dismissed)
            || arbiters.iter().any(|id| !self.suspension.arbiters.contains(id))
    }

    /// Returns one node per zone. Arbiters come before candidates.
    fn list_responsive_nodes<'a>(
        &self,
        now: MonotonicTime,
        map: &'a ClusterMap,
        excluded_ids: &[NodeId],
    ) -> BTreeMap<&'a str, NodeId> {
        let is_responsive = |id: &&NodeId| {
            !excluded_ids.contains(id)
                && self.verdicts.get(id).is_some_and(|&(_, received_at)| now - received_at < ARBITER_TIMEOUT)
        };
        let mut node_ids = BTreeMap::new();
        for &node_id in self.suspension.arbiters.iter().chain(self.verdicts.keys()).filter(is_responsive) {
            if let Some(node) = map.find_node(node_id) {
                node_ids.entry(node.zone.as_str()).or_insert(node_id);
            }
        }
        node_ids
    }

    /// Returns one responsive node per zone, or none at all with only one of the link's zones: the node then has no
    /// quorum that a suspension could serve. With both, it can have one with standbys.
    /// Leaving nodes are chosen only if the others do not suffice.
    fn choose_arbiters(&self, now: MonotonicTime, registry: Registry<'_>) -> Vec<NodeId> {
        let Registry { map, leaving_ids } = registry;
        let find_zone = |node_id| map.find_node(node_id).map(|node| node.zone.as_str());
        let link_zones = [self.suspension.key.node_id, self.suspension.key.peer_id].map(find_zone);
        let is_sufficient = |arbiters: &BTreeMap<&str, NodeId>| {
            arbiters.len() >= 2 || arbiters.keys().any(|&zone| !link_zones.contains(&Some(zone)))
        };
        let mut choices = [leaving_ids, &[]].into_iter().map(|ids| self.list_responsive_nodes(now, map, ids));
        choices.find(is_sufficient).unwrap_or_default().into_values().collect()
    }

    pub fn take_due_actions(
        &mut self,
        now: MonotonicTime,
        view: &LivenessView,
        Registry { map, leaving_ids }: Registry<'_>,
        has_audits: bool,
    ) -> Vec<(NodeId, Action)> {
        if now < self.send_at {
            return Vec::new();
        }
        if self.phase == Phase::Revoking && self.is_revoked() {
            return Vec::new();
        }
        let is_stable = match self.phase {
            Phase::Probing => now - self.created_at > SINGLE_ARBITER_SILENCE_TIMEOUT,
            Phase::Active => self.is_held(),
            _ => false,
        };
        self.send_at = now + if is_stable { REFRESH_INTERVAL } else { RETRY_INTERVAL };
        let arbiters = &self.suspension.arbiters;
        let mut choose_action = |arbiter| match (self.phase, self.verdicts.get(&arbiter)) {
            (Phase::Revoking, _) => Action::Revoke,
            (Phase::Active, Some(&(Verdict::NotHeld { token }, _))) => {
                let first_token =
                    self.first_tokens.as_mut().map(|tokens| *tokens.entry(arbiter).or_insert(token));
                if has_audits && first_token == Some(token) {
                    Action::FirstHold { token }
                } else {
                    Action::Hold { token }
                }
            }
            _ => Action::Query,
        };
        let unrevoked = arbiters.iter().filter(|id| !self.revoked_arbiters.contains(id));
        let mut actions: Vec<_> = unrevoked.map(|&id| (id, choose_action(id))).collect();
        if matches!(self.phase, Phase::Probing | Phase::Active) {
            let responsive_nodes = self.list_responsive_nodes(now, map, leaving_ids).into_values().collect();
            let candidates =
                self.candidates.take_candidates(self.suspension.key, responsive_nodes, view, map).into_iter();
            actions.extend(candidates.filter(|id| !arbiters.contains(id)).map(|id| (id, Action::Query)));
        }
        actions
    }
}
