//! The quorums of a membership. Every election, commit, lease and rollback check uses these rules.
//!
//! A quorum is a majority of the three voters. While a shard has [standbys](crate::standby), the absent voter and the
//! two standbys share that voter's vote: any two of them cast it. The quorums are then both other voters, or one of
//! them with the shared vote. No zone holds one, and any two zones do.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::ReplicaId;
use crate::membership::{Member, Membership, Role};

/// One log entry enters each phase, in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum StandbyPhase {
    /// The leader creates the standbys. They do not vote.
    Preparing,
    /// Joint: a quorum must hold both with and without the shared vote.
    Joining,
    Voting,
    /// Joint, like `Joining`.
    Leaving,
    /// They do not vote, but a replica that has not learned so still needs them.
    Retired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SharedVote {
    /// The voter whose vote is shared.
    pub absent: ReplicaId,
    pub phase: StandbyPhase,
}

/// One of the conditions that a quorum meets.
#[derive(Clone, Copy)]
pub(crate) struct QuorumRule<'a> {
    membership: &'a Membership,
    /// Selects a half of the configuration.
    excluded: Role,
    /// The voter of that half whose vote is shared.
    absent: Option<ReplicaId>,
}

#[inline]
fn find_median<T: Ord + Copy>([first, second, third]: [T; 3]) -> T {
    third.max(first.min(second)).min(first.max(second))
}

/// Returns the highest of `values` that a majority reaches.
#[inline]
fn find_majority_value<T: Ord + Copy>(iterator: impl Iterator<Item = T>) -> T {
    let mut values = SmallVec::<[T; 3]>::new();
    iterator.for_each(|value| values.push(value));
    if let Ok(values) = values[..].try_into() {
        return find_median(values);
    }
    values.sort_unstable();
    values[(values.len() - 1) / 2]
}

impl<'a> QuorumRule<'a> {
    pub fn iter_members(self) -> impl Iterator<Item = &'a Member> {
        let standbys = self.membership.standbys.iter().filter(move |_| self.absent.is_some());
        self.membership.iter_half(self.excluded).chain(standbys)
    }

    pub fn is_absent(self, id: ReplicaId) -> bool {
        self.absent == Some(id)
    }

    /// Iterates over the votes, each with the members of which a majority casts it.
    pub fn iter_votes(self) -> impl Iterator<Item = impl Iterator<Item = &'a Member>> {
        self.membership.iter_half(self.excluded).map(move |voter| {
            let standbys = if Some(voter.id) == self.absent { &self.membership.standbys[..] } else { &[] };
            std::iter::once(voter).chain(standbys)
        })
    }

    /// Returns the highest value that a quorum reaches.
    pub fn find_value<T: Ord + Copy>(self, get_value: impl Fn(&Member) -> T) -> T {
        match self.absent {
            None => find_majority_value(self.membership.iter_half(self.excluded).map(get_value)),
            Some(_) => {
                find_majority_value(self.iter_votes().map(|vote| find_majority_value(vote.map(&get_value))))
            }
        }
    }
}

impl Membership {
    pub fn get_shared_vote(&self) -> Option<SharedVote> {
        match self.standbys.first()?.role {
            Role::Standby(vote) => Some(vote),
            role => unreachable!("a standby has role {role:?}"),
        }
    }

    pub fn get_standby_phase(&self) -> Option<StandbyPhase> {
        self.get_shared_vote().map(|vote| vote.phase)
    }

    pub fn are_standbys_voting(&self) -> bool {
        matches!(
            self.get_standby_phase(),
            Some(StandbyPhase::Joining | StandbyPhase::Voting | StandbyPhase::Leaving)
        )
    }

    /// Iterates over the voters of both halves, and the standbys if they vote.
    pub fn iter_quorum_members(&self) -> impl Iterator<Item = &Member> {
        self.iter_voters().chain(self.standbys.iter().filter(|_| self.are_standbys_voting()))
    }

    /// Returns the rule of the half that lacks `excluded`, without standbys.
    pub fn get_voter_rule(&self, excluded: Role) -> QuorumRule<'_> {
        QuorumRule { membership: self, excluded, absent: None }
    }

    fn iter_voter_rules(&self) -> impl Iterator<Item = QuorumRule<'_>> {
        let halves = std::iter::once(Role::Outgoing).chain(self.is_joint().then_some(Role::Incoming));
        halves.map(|excluded| self.get_voter_rule(excluded))
    }

    pub fn iter_quorum_rules(&self) -> impl Iterator<Item = QuorumRule<'_>> {
        let vote = self.get_shared_vote().filter(|_| self.are_standbys_voting());
        self.iter_voter_rules().flat_map(move |rule| {
            let shared_rule = vote.map(|vote| {
                // The replacement of the absent voter shares the vote in the new half.
                let is_replaced =
                    self.find_member(vote.absent).is_some_and(|voter| voter.role == rule.excluded);
                let replacement = self.find_role(Role::Incoming).filter(|_| is_replaced);
                QuorumRule { absent: Some(replacement.map_or(vote.absent, |voter| voter.id)), ..rule }
            });
            let voter_rule = vote.is_none_or(|vote| vote.phase != StandbyPhase::Voting).then_some(rule);
            voter_rule.into_iter().chain(shared_rule)
        })
    }

    /// Returns the highest value that a quorum reaches.
    pub fn find_quorum_value<T: Ord + Copy>(&self, get_value: impl Fn(&Member) -> T) -> T {
        let (Some(voters), None | Some(StandbyPhase::Voting)) =
            (self.find_stable_voters(), self.get_standby_phase())
        else {
            return self.evaluate_quorum_rules(&get_value);
        };
        let absent_id = self.get_shared_vote().map(|vote| vote.absent);
        find_median(voters.each_ref().map(|voter| match &self.standbys[..] {
            [first, second] if Some(voter.id) == absent_id => {
                find_median([voter, first, second].map(&get_value))
            }
            _ => get_value(voter),
        }))
    }

    /// Returns the members if they are three voters. Every commit and round needs a quorum value, and the general rules take
    /// several times as long.
    fn find_stable_voters(&self) -> Option<&[Member; 3]> {
        self.members.as_array().filter(|members| members.iter().all(|member| member.role == Role::Voter))
    }

    #[inline(never)]
    fn evaluate_quorum_rules<T: Ord + Copy>(&self, get_value: &dyn Fn(&Member) -> T) -> T {
        self.iter_quorum_rules().map(|rule| rule.find_value(get_value)).min().expect("each half has a rule")
    }

    /// Returns the highest value that, in each half, a voter with a whole vote reaches. The rollback check of a standby asks
    /// those voters, so it bounds what the standby did after one of them. Every quorum has one.
    pub fn find_whole_voter_value<T: Ord + Copy>(&self, get_value: impl Fn(&Member) -> T) -> T {
        let find_value = |rule: QuorumRule| {
            self.iter_half(rule.excluded).filter(|voter| !rule.is_absent(voter.id)).map(&get_value).max()
        };
        self.iter_quorum_rules()
            .map(find_value)
            .min()
            .flatten()
            .expect("each half has a voter with a whole vote")
    }

    /// Whether `id` is the voter that shares its vote with the standbys.
    pub fn is_absent(&self, id: ReplicaId) -> bool {
        self.iter_quorum_rules().any(|rule| rule.is_absent(id))
    }

    /// Returns the highest value that a majority of the voters of each half reaches, whatever the standbys do.
    pub fn find_voter_majority_value<T: Ord + Copy>(&self, get_value: impl Fn(&Member) -> T) -> T {
        if let Some(voters) = self.find_stable_voters() {
            return find_median(voters.each_ref().map(get_value));
        }
        self.iter_voter_rules().map(|rule| rule.find_value(&get_value)).min().expect("there is a half")
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::{DiskId, NodeId};

    use super::*;
    use crate::membership::MembershipChange;

    /// Nodes 0 to 2 hold the voters, 3 and 4 the standbys, and 5 a learner. The zone is the ID modulo 3.
    const NODE_COUNT: u16 = 6;

    fn list_quorums(membership: &Membership) -> Vec<u8> {
        let is_quorum =
            |&nodes: &u8| membership.find_quorum_value(|member| nodes >> member.id.get_node_id().0 & 1 == 1);
        (0..1 << NODE_COUNT).filter(is_quorum).collect()
    }

    /// Returns the quorums at each step of adding standbys for node 2, moving its voter, and removing them.
    fn list_quorums_by_step() -> Vec<Vec<u8>> {
        let (mut membership, disk_id) = (Membership::default(), DiskId::default());
        let [_, _, absent] = [0, 1, 2].map(|id| membership.add_member(NodeId(id), disk_id, Role::Voter));
        let learner = membership.add_member(NodeId(5), disk_id, Role::Learner);
        let mut steps = vec![list_quorums(&membership)];
        for change in [
            MembershipChange::AddStandbys { absent, nodes: [3, 4].map(|id| (NodeId(id), disk_id)) },
            MembershipChange::SetStandbyPhase(StandbyPhase::Joining),
            MembershipChange::SetStandbyPhase(StandbyPhase::Voting),
            MembershipChange::EnterJoint { learner, voter: absent },
            MembershipChange::LeaveJoint,
            MembershipChange::ConfirmPromotion,
            MembershipChange::SetStandbyPhase(StandbyPhase::Leaving),
            MembershipChange::SetStandbyPhase(StandbyPhase::Retired),
            MembershipChange::RemoveStandbys,
        ] {
            membership.apply_change(change);
            steps.push(list_quorums(&membership));
        }
        steps
    }

    #[test]
    fn match_general_rules_with_three_voters_in_every_standby_phase() {
        use StandbyPhase::*;
        for absent_index in 0..3 {
            let (mut membership, disk_id) = (Membership::default(), DiskId::default());
            let absent =
                [0, 1, 2].map(|id| membership.add_member(NodeId(id), disk_id, Role::Voter))[absent_index];
            let addition =
                MembershipChange::AddStandbys { absent, nodes: [3, 4].map(|id| (NodeId(id), disk_id)) };
            let phases = [Joining, Voting, Leaving, Retired].map(MembershipChange::SetStandbyPhase);
            for change in [addition].into_iter().chain(phases).chain([MembershipChange::RemoveStandbys]) {
                membership.apply_change(change);
                // Each node's value is one digit of `values` in base 4.
                for values in 0..1u32 << 10 {
                    let get_value = |member: &Member| values >> (2 * member.id.get_node_id().0) & 3;
                    assert_eq!(
                        membership.find_quorum_value(get_value),
                        membership.evaluate_quorum_rules(&get_value)
                    );
                    let voter_value = membership.get_voter_rule(Role::Outgoing).find_value(get_value);
                    assert_eq!(membership.find_voter_majority_value(get_value), voter_value);
                }
            }
        }
    }

    #[test]
    fn quorums_intersect_within_each_step_and_with_the_next() {
        for steps in list_quorums_by_step().windows(2) {
            let quorums = steps.concat();
            for left in &quorums {
                assert!(
                    quorums.iter().all(|right| left & right != 0),
                    "{left:06b} is disjoint from a quorum"
                );
            }
        }
    }

    #[test]
    fn no_zone_is_a_quorum_and_any_two_zones_are() {
        for quorums in list_quorums_by_step() {
            for zone in [0b001_001, 0b010_010, 0b100_100] {
                assert!(!quorums.contains(&zone));
                assert!(quorums.contains(&(0b111_111 ^ zone)));
            }
        }
    }

    #[test]
    fn voting_standbys_tolerate_the_absent_voter_and_any_other_node() {
        let (quorums, survivors) = (&list_quorums_by_step()[3], 0b011_011);
        for failed_node in [0, 1, 3, 4] {
            assert!(quorums.contains(&(survivors ^ 1 << failed_node)));
        }
        assert!(quorums.contains(&0b000_011));
    }
}
