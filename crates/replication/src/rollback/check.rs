//! Collects the states of a shard's other voters, until they cover all that one replica can have forgotten.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use zonemeta_liveness::{ReportedStart, Suspension, SuspensionKey, SuspensionView};
use zonemeta_protocol::{ERA_SHIFT, MonotonicTime, NodeId, PositionRange};

use crate::ReplicaId;
use crate::membership::{Member, Membership, Role};
use crate::quorum::QuorumRule;
use crate::retry::RetryTimer;

/// The term and the index of a log's last entry. The higher log is the more up to date.
pub(crate) type LogEnd = (u64, u64);

/// The default describes a replica that has never existed, or whose disk is lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VoterState {
    /// Of the voter's incarnation.
    pub nonce: u64,
    pub term: u64,
    pub log_end: LogEnd,
    pub configuration: Option<Configuration>,
    /// The log has no membership change after this index. Only an answer to a standby carries it.
    #[serde(skip)]
    pub change_horizon: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Configuration {
    pub commit_index: u64,
    pub generation: u64,
    /// As of `commit_index`.
    pub membership: Membership,
    /// What remains after every split in the log, committed or not.
    pub unsplit_range: PositionRange,
}

impl Configuration {
    /// The log that a recovery has lost can be longer than the recovered one.
    fn get_rank(&self) -> (u64, u64) {
        (self.generation >> ERA_SHIFT, self.commit_index)
    }
}

/// A voter's state at some time during a suspension by its node. It stands in for the voter's answer to the
/// suspended peer, as long as the suspension is in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DelegatedState {
    pub suspension: Suspension,
    pub replica_id: ReplicaId,
    pub state: VoterState,
}

/// An upper bound of what a replica voted for and acknowledged before its process started.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bound {
    pub term: u64,
    pub log_end: LogEnd,
    /// The node that reported `log_end`, and the nonce of its incarnation.
    pub source: NodeId,
    pub source_nonce: u64,
    pub computed_at: MonotonicTime,
    /// Whether the boot marker has shown that the replica has forgotten nothing.
    pub is_intact: bool,
    /// The highest log end among the answers. It exceeds `log_end` only if `is_intact`, and only readiness waits for it.
    pub reported_log_end: LogEnd,
}

#[derive(Default)]
pub(super) struct RollbackCheck {
    pub states: BTreeMap<ReplicaId, VoterState>,
    /// The members whose state is their own answer, and not a delegated one.
    pub responders: BTreeSet<ReplicaId>,
    /// Those whose suspension is not confirmed yet.
    pub delegated_states: BTreeMap<ReplicaId, DelegatedState>,
    /// What the node of each member has seen of this one.
    pub observed_starts: BTreeMap<ReplicaId, Vec<ReportedStart>>,
    /// Replicas that have sent a message. They may know a later membership.
    pub senders: BTreeSet<ReplicaId>,
    pub query_timers: BTreeMap<ReplicaId, RetryTimer>,
    /// From members in this zone whose own checks are not complete. They bound nothing, and only support a boot marker.
    pub provisional_answers: BTreeMap<ReplicaId, (VoterState, Vec<ReportedStart>)>,
    /// The answers that are being requested again. They remain valid, although their bound may be too high.
    discarded_answers: BTreeMap<ReplicaId, VoterState>,
    /// The latest membership when the check was first complete. Later ones arose after the start, so the replica has
    /// forgotten nothing of them.
    completed_membership: Option<Membership>,
}

/// Returns the members of `rule` that the check of `local_id` needs besides those that `is_known` selects.
fn list_unknown_members(
    rule: QuorumRule<'_>,
    local_id: ReplicaId,
    is_known: impl Fn(&Member) -> bool,
) -> Vec<Member> {
    let is_known = |member: &Member| member.id == local_id || !member.has_disk() || is_known(member);
    let has_unknown_quorum = rule.find_value(|member| member.id == local_id || !is_known(member));
    let may_have_led = |member: &Member| {
        has_member(rule, local_id)
            && !member.id.is_standby()
            && member.id.get_node_id() != local_id.get_node_id()
            && !(local_id.is_standby() && rule.is_absent(member.id))
    };
    let unknown = rule.iter_members().filter(|member| !is_known(member));
    unknown.filter(|member| has_unknown_quorum || may_have_led(member)).copied().collect()
}

fn has_member(rule: QuorumRule<'_>, id: ReplicaId) -> bool {
    rule.iter_members().any(|member| member.id == id)
}

impl RollbackCheck {
    pub fn accept_delegated_states(&mut self, confirmed_keys: &BTreeSet<SuspensionKey>) {
        let confirmed =
            self.delegated_states.extract_if(.., |_, state| confirmed_keys.contains(&state.suspension.key));
        for (replica_id, delegated) in confirmed {
            self.states.entry(replica_id).or_insert(delegated.state);
        }
    }

    /// The members on `node_id` count as silent again: the discarded answer may have had the latest membership.
    pub fn discard_answer(&mut self, node_id: NodeId) {
        let latest = self.find_latest_configuration().map(|latest| latest.membership.clone());
        self.completed_membership = self.completed_membership.take().or(latest);
        let discarded = self.states.extract_if(.., |id, _| id.get_node_id() == node_id);
        self.discarded_answers = discarded.filter(|(id, _)| self.responders.remove(id)).collect();
        self.responders.retain(|id| id.get_node_id() != node_id);
    }

    /// Takes back the discarded answers of the members that `has_failed` before they could send another.
    pub fn restore_discarded_answers(&mut self, has_failed: impl Fn(NodeId) -> bool) {
        for (id, state) in self.discarded_answers.extract_if(.., |id, _| has_failed(id.get_node_id())) {
            if self.responders.insert(id) {
                self.states.insert(id, state);
            }
        }
    }

    /// Returns the answers so far, as if the provisional one of `member_id` were final.
    pub fn include_provisional_answer(&self, member_id: ReplicaId) -> Option<RollbackCheck> {
        let (state, starts) = self.provisional_answers.get(&member_id)?.clone();
        let (mut states, mut responders) = (self.states.clone(), self.responders.clone());
        let mut observed_starts = self.observed_starts.clone();
        states.insert(member_id, state);
        responders.insert(member_id);
        observed_starts.insert(member_id, starts);
        Some(RollbackCheck { states, responders, observed_starts, ..RollbackCheck::default() })
    }

    fn iter_configurations(&self) -> impl Iterator<Item = &Configuration> {
        self.states.values().filter_map(|state| state.configuration.as_ref())
    }

    pub fn find_latest_configuration(&self) -> Option<&Configuration> {
        self.iter_configurations().max_by_key(|configuration| configuration.get_rank())
    }

    pub fn find_unsplit_range(&self) -> Option<&PositionRange> {
        let ranges = self.iter_configurations().map(|configuration| &configuration.unsplit_range);
        ranges.min_by_key(|range| &range.end)
    }

    /// Whether the standby `local_id` has an answer of, or sent nothing that its disk lacks to, every replica that can have
    /// led it. That takes each member, and that no quorum can have added another unnoticed.
    ///
    /// A member on the same node shares the disk and the process, so its state proves nothing. It is never covered: it may
    /// have committed with the standby what it had sent to a covered node before. It must therefore be a learner, and no
    /// known log may hold a later membership change. One of those logs would hold its committed promotion.
    pub fn has_accounted_for_leaders(
        &self,
        local_id: ReplicaId,
        is_covered: impl Fn(NodeId) -> bool,
    ) -> bool {
        let Some(Configuration { membership, commit_index, .. }) = self.find_latest_configuration() else {
            return false;
        };
        let has_answered = |member: &Member| self.states.contains_key(&member.id);
        let is_settled =
            |state: &VoterState| state.change_horizon.unwrap_or(state.log_end.1) <= *commit_index;
        let is_accounted = |member: &Member| match member.id.get_node_id() {
            node_id if node_id != local_id.get_node_id() => has_answered(member) || is_covered(node_id),
            _ => {
                member.role == Role::Learner
                    && self.states.contains_key(&local_id)
                    && self.states.values().all(is_settled)
            }
        };
        let is_silent = |member: &Member| member.id != local_id && !has_answered(member);
        membership.members.iter().all(is_accounted)
            && !membership.iter_quorum_rules().any(|rule| rule.find_value(is_silent))
    }

    /// Whether the members that are neither responders nor selected by `is_ignored` can have changed `membership` unnoticed.
    fn has_silent_quorum(&self, membership: &Membership, is_ignored: impl Fn(ReplicaId) -> bool) -> bool {
        let is_silent = |member: &Member| {
            member.has_disk() && !self.responders.contains(&member.id) && !is_ignored(member.id)
        };
        membership.iter_quorum_rules().any(|rule| rule.find_value(is_silent))
    }

    /// Returns the voters whose state is still needed, or `None` while no membership is known.
    ///
    /// Each quorum must contain another member whose state is known. So must every voter be known that can have led
    /// the replica, because it may still count what the replica has forgotten. `is_covered` selects the nodes to which
    /// the replica has sent nothing that its disk lacks.
    ///
    /// A standby needs the answers of the voters with a whole vote, which also bound what other leaders have sent it.
    /// It can do without one only if it [has accounted for them](RollbackCheck::has_accounted_for_leaders).
    pub fn list_awaited_voters(
        &self,
        local_id: ReplicaId,
        suspensions: &SuspensionView,
        is_covered: impl Fn(NodeId) -> bool,
    ) -> Option<Vec<Member>> {
        let list_members =
            |membership| self.list_awaited_members(membership, local_id, suspensions, &is_covered);
        let latest = &self.find_latest_configuration()?.membership;
        let earlier = self.completed_membership.as_ref().filter(|_| !local_id.is_standby());
        Some(earlier.map(list_members).filter(Vec::is_empty).unwrap_or_else(|| list_members(latest)))
    }

    fn list_awaited_members(
        &self,
        membership: &Membership,
        local_id: ReplicaId,
        suspensions: &SuspensionView,
        is_covered: impl Fn(NodeId) -> bool,
    ) -> Vec<Member> {
        // A delegated state omits later changes of the voters, which its voter can have committed with standbys.
        let may_use_delegation = !self.has_silent_quorum(membership, |id| {
            id == local_id || suspensions.waived_nodes.contains(&id.get_node_id())
        });
        let has_answered = |member: &Member| {
            self.states.contains_key(&member.id)
                && (may_use_delegation || self.responders.contains(&member.id))
        };
        let may_use_coverage =
            !local_id.is_standby() || self.has_accounted_for_leaders(local_id, &is_covered);
        let mut awaited = Vec::new();
        for rule in membership.iter_quorum_rules() {
            awaited.extend(list_unknown_members(rule, local_id, |member| {
                let node_id = member.id.get_node_id();
                has_answered(member)
                    || suspensions.waived_nodes.contains(&node_id)
                    || has_member(rule, local_id) && may_use_coverage && is_covered(node_id)
            }));
        }
        awaited
    }

    /// Whether every check of `local_id` since the commit of `earlier` has needed a member that `is_selected`.
    ///
    /// The first such check used a membership between the predecessor of `earlier` and the successor of the latest, each of
    /// which shares a rule with its neighbor. Only a silent quorum can have committed a later one. A learner's check needs
    /// no particular member, so standbys in between can have replaced the selected ones.
    pub fn requires_one_of(
        &self,
        local_id: ReplicaId,
        earlier: &Membership,
        is_selected: impl Fn(ReplicaId) -> bool,
    ) -> bool {
        let Some(Configuration { membership: latest, .. }) = self.find_latest_configuration() else {
            return false;
        };
        let was_learner = !local_id.is_standby() && earlier.iter_voters().all(|voter| voter.id != local_id);
        if was_learner || self.has_silent_quorum(latest, |id| id == local_id) {
            return false;
        }
        let has_always_voted = |id| {
            [earlier, latest]
                .iter()
                .all(|membership| membership.iter_quorum_members().any(|member| member.id == id))
        };
        let selected_ids =
            Vec::from_iter(self.states.keys().copied().filter(|&id| has_always_voted(id) && is_selected(id)));
        let needs_selected = |rule| {
            !list_unknown_members(rule, local_id, |member| !selected_ids.contains(&member.id)).is_empty()
        };
        earlier.iter_quorum_rules().chain(latest.iter_quorum_rules()).all(needs_selected)
    }

    /// Raises `state`, of the replica that has completed this check, to all that the replica may have forgotten.
    pub fn raise_state(&self, state: &mut VoterState, bound: Bound) {
        state.term = state.term.max(bound.term);
        if state.log_end < bound.log_end {
            (state.log_end, state.change_horizon) = (bound.log_end, None);
            let configurations = || self.iter_configurations().chain(&state.configuration);
            let latest = configurations().max_by_key(|configuration| configuration.get_rank());
            let range = configurations().map(|known| &known.unsplit_range).min_by_key(|range| &range.end);
            state.configuration = latest
                .zip(range)
                .map(|(latest, range)| Configuration { unsplit_range: range.clone(), ..latest.clone() });
        }
    }

    pub fn compute_bound(&self, computed_at: MonotonicTime) -> Bound {
        let term = self.states.values().map(|state| state.term).max().unwrap_or(0);
        // A learner's log may end in entries that no voter has.
        let latest = self.find_latest_configuration().map(|latest| &latest.membership);
        let voters = self.completed_membership.iter().chain(latest).flat_map(Membership::iter_quorum_members);
        let log_ends = voters
            .filter_map(|voter| self.states.get_key_value(&voter.id))
            .map(|(id, state)| (state.log_end, id.get_node_id(), state.nonce));
        let (log_end, source, source_nonce) = log_ends.max().unwrap_or_default();
        Bound {
            term,
            log_end,
            source,
            source_nonce,
            computed_at,
            is_intact: false,
            reported_log_end: log_end,
        }
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::DiskId;

    use super::*;
    use crate::membership::{MembershipChange, Role};
    use crate::quorum::StandbyPhase;

    /// Nodes 1 to 3 have the voters, of which the last is absent. Node 6 has a learner, and nodes 4 and 5 the standbys.
    #[test]
    fn accept_coverage_of_standby_only_if_no_unknown_replica_can_have_led() {
        let (mut membership, disk_id) = (Membership::default(), DiskId(1));
        let [_, _, absent] = [1, 2, 3].map(|id| membership.add_member(NodeId(id), disk_id, Role::Voter));
        membership.add_member(NodeId(6), disk_id, Role::Learner);
        membership.apply_change(MembershipChange::AddStandbys {
            absent,
            nodes: [4, 5].map(|id| (NodeId(id), disk_id)),
        });
        membership.apply_change(MembershipChange::SetStandbyPhase(StandbyPhase::Voting));
        let configuration = Configuration {
            commit_index: 1,
            generation: 1,
            membership: membership.clone(),
            unsplit_range: PositionRange::default(),
        };
        let state = VoterState { configuration: Some(configuration), ..VoterState::default() };
        for (answered, covered, expected) in [
            (&[1, 4, 6][..], &[2, 3][..], true),
            (&[1, 3, 6], &[2], true),
            (&[1, 4, 6], &[2], false),
            (&[1, 4], &[2, 3], false),
            (&[1, 6], &[2, 3, 4], false),
            (&[3, 4, 6], &[1, 2], false),
        ] {
            let ids = membership.members.iter().chain(&membership.standbys).map(|member| member.id);
            let states =
                ids.filter(|id| answered.contains(&id.get_node_id().0)).map(|id| (id, state.clone()));
            let mut check = RollbackCheck { states: states.collect(), ..RollbackCheck::default() };
            check.responders.extend(check.states.keys());
            let awaited =
                check.list_awaited_voters(membership.standbys[1].id, &SuspensionView::default(), |id| {
                    covered.contains(&id.0)
                });
            assert_eq!(awaited.unwrap().is_empty(), expected, "answered={answered:?}, covered={covered:?}");
        }
    }

    /// Node 1 has the live voter, node 4 the other standby, and node 5 the local standby and the target of the rebuild.
    #[test]
    fn accept_coverage_of_standby_beside_learner_only_if_no_log_can_hold_its_promotion() {
        let (mut membership, disk_id) = (Membership::default(), DiskId(1));
        let [leader, failed, absent] =
            [1, 2, 3].map(|id| membership.add_member(NodeId(id), disk_id, Role::Voter));
        membership.apply_change(MembershipChange::AddStandbys {
            absent,
            nodes: [4, 5].map(|id| (NodeId(id), disk_id)),
        });
        membership.apply_change(MembershipChange::SetStandbyPhase(StandbyPhase::Voting));
        let learner = membership.add_member(NodeId(5), disk_id, Role::Learner);
        let ids = [leader, membership.standbys[0].id, membership.standbys[1].id];
        let has_accounted = |membership: &Membership, change_horizons: [Option<u64>; 3]| {
            let (membership, unsplit_range) = (membership.clone(), PositionRange::default());
            let configuration =
                Some(Configuration { commit_index: 10, generation: 1, membership, unsplit_range });
            let state = VoterState { log_end: (1, 12), configuration, ..VoterState::default() };
            let states = change_horizons.map(|change_horizon| VoterState { change_horizon, ..state.clone() });
            let check =
                RollbackCheck { states: ids.into_iter().zip(states).collect(), ..RollbackCheck::default() };
            check.has_accounted_for_leaders(ids[2], |id| [2, 3].contains(&id.0))
        };
        assert!(has_accounted(&membership, [Some(10); 3]));
        for (index, change_horizon) in (0..3).flat_map(|index| [(index, Some(11)), (index, None)]) {
            let mut change_horizons = [Some(10); 3];
            change_horizons[index] = change_horizon;
            assert!(!has_accounted(&membership, change_horizons), "change_horizons={change_horizons:?}");
        }
        for change in [MembershipChange::EnterJoint { learner, voter: failed }, MembershipChange::LeaveJoint]
        {
            membership.apply_change(change);
            assert!(!has_accounted(&membership, [Some(10); 3]), "change={change:?}");
        }
    }

    /// Node 1 and the silent standbys on nodes 4 and 5 are a quorum, which can have changed the voters.
    #[test]
    fn accept_no_delegated_state_for_discarded_answer_beside_silent_standbys() {
        let (mut membership, disk_id) = (Membership::default(), DiskId(1));
        let [source, other, local] =
            [1, 2, 3].map(|id| membership.add_member(NodeId(id), disk_id, Role::Voter));
        let nodes = [4, 5].map(|id| (NodeId(id), disk_id));
        membership.apply_change(MembershipChange::AddStandbys { absent: local, nodes });
        membership.apply_change(MembershipChange::SetStandbyPhase(StandbyPhase::Voting));
        let unsplit_range = PositionRange::default();
        let configuration = Some(Configuration { commit_index: 1, generation: 1, membership, unsplit_range });
        let (state, mut check) =
            (VoterState { configuration, ..VoterState::default() }, RollbackCheck::default());
        check.states.extend([source, other].map(|id| (id, state.clone())));
        check.responders.extend([source, other]);
        check.discard_answer(NodeId(1));
        check.states.insert(source, state);
        let awaited = check.list_awaited_voters(local, &SuspensionView::default(), |_| false).unwrap();
        assert!(awaited.iter().any(|member| member.id == source));
    }

    /// The check of the learner on node 4 was complete without node 3.
    #[test]
    fn await_no_further_voter_when_a_promoted_learner_refreshes_its_bound() {
        let (mut membership, disk_id) = (Membership::default(), DiskId(1));
        let [source, replaced, _] =
            [1, 2, 3].map(|id| membership.add_member(NodeId(id), disk_id, Role::Voter));
        let learner = membership.add_member(NodeId(4), disk_id, Role::Learner);
        let mut check = RollbackCheck::default();
        let add_answer = |check: &mut RollbackCheck, id, membership: &Membership, commit_index| {
            let (membership, unsplit_range) = (membership.clone(), PositionRange::default());
            let configuration =
                Some(Configuration { commit_index, generation: 1, membership, unsplit_range });
            check.states.insert(id, VoterState { configuration, ..VoterState::default() });
            check.responders.insert(id);
            check.list_awaited_voters(learner, &SuspensionView::default(), |_| false)
        };
        add_answer(&mut check, source, &membership, 1);
        assert_eq!(add_answer(&mut check, replaced, &membership, 1), Some(Vec::new()));
        check.discard_answer(NodeId(1));
        membership.apply_change(MembershipChange::EnterJoint { learner, voter: replaced });
        membership.apply_change(MembershipChange::LeaveJoint);
        assert_eq!(add_answer(&mut check, source, &membership, 3), Some(Vec::new()));
    }

    #[test]
    fn prefer_recovered_configuration_to_longer_log_of_former_voter() {
        let mut check = RollbackCheck::default();
        for (replica_id, generation, commit_index) in [(1, 5, 115), (2, 1 << ERA_SHIFT, 97)] {
            let (membership, unsplit_range) = (Membership::start_after(generation), PositionRange::default());
            let configuration = Some(Configuration { commit_index, generation, membership, unsplit_range });
            check.states.insert(ReplicaId(replica_id), VoterState { configuration, ..VoterState::default() });
        }
        assert_eq!(check.find_latest_configuration().unwrap().commit_index, 97);
    }
}
