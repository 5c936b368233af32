//! The replicas of a shard, and the steps that replace one.

use serde::{Deserialize, Serialize};
use zonemeta_protocol::{DiskId, NodeId};

use crate::quorum::{SharedVote, StandbyPhase};

/// Marks the ID of a standby. A node can have a standby and a replica of one shard. No number has this bit: it lies
/// between the era and all that is counted within one.
const STANDBY_FLAG: u64 = 1 << (16 + zonemeta_protocol::ERA_SHIFT - 1);

/// A Raft ID: a number that the shard never reuses, above the node ID in the low 16 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplicaId(pub(crate) u64);

impl ReplicaId {
    pub fn get_node_id(self) -> NodeId {
        NodeId(self.0 as u16)
    }

    /// Returns an ID that no replica has, for a message to whichever replica is on `node_id`.
    pub(crate) fn address_any(node_id: NodeId) -> ReplicaId {
        ReplicaId(node_id.0.into())
    }

    pub fn is_standby(self) -> bool {
        self.0 & STANDBY_FLAG != 0
    }

    fn get_number(self) -> u64 {
        (self.0 & !STANDBY_FLAG) >> 16
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    Voter,
    Learner,
    /// Votes only in the new half of a joint configuration.
    Incoming,
    /// Votes only in the old half of a joint configuration.
    Outgoing,
    /// Has no rows. See [`crate::standby`].
    Standby(SharedVote),
}

/// A replica lives on one disk. A node that lost the disk has lost the replica's votes and
/// acknowledgements, so it never uses that ID again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub id: ReplicaId,
    pub disk_id: DiskId,
    pub role: Role,
}

impl Member {
    /// False for a voter that a quorum recovery named while its node was down. No such replica ever exists.
    pub fn has_disk(&self) -> bool {
        self.disk_id != DiskId::default()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MembershipChange {
    AddLearner {
        node_id: NodeId,
        disk_id: DiskId,
    },
    RemoveLearner(ReplicaId),
    /// Both are in one zone, so each half of the joint configuration has one voter per zone.
    EnterJoint {
        learner: ReplicaId,
        voter: ReplicaId,
    },
    LeaveJoint,
    /// Its commit shows that a majority has synced the commit of `LeaveJoint`.
    ConfirmPromotion,
    /// One on each of `nodes`, which are both in the zone of `absent`, or in those of the other two voters.
    AddStandbys {
        absent: ReplicaId,
        nodes: [(NodeId, DiskId); 2],
    },
    SetStandbyPhase(StandbyPhase),
    /// Its commit shows that a majority knows that the standbys do not vote.
    RemoveStandbys,
}

/// A replica that does not know that the joint configuration has ended still needs a quorum of the old half.
/// Until the promotion is confirmed, the shard therefore keeps the replaced voter and cannot lose another disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Promotion {
    pub promoted: ReplicaId,
    pub replaced: ReplicaId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedMembership", into = "EncodedMembership")]
pub(crate) struct Membership {
    /// The replicas, which have rows.
    pub members: Vec<Member>,
    /// None, or two with the same role.
    pub standbys: Vec<Member>,
    /// Set from `LeaveJoint` until `ConfirmPromotion`.
    pub promotion: Option<Promotion>,
    last_replica_number: u64,
}

/// Lists the standbys among the members, so that a membership without any is encoded as in disk format 4.
#[derive(Serialize, Deserialize)]
struct EncodedMembership {
    members: Vec<Member>,
    promotion: Option<Promotion>,
    last_replica_number: u64,
}

impl From<Membership> for EncodedMembership {
    fn from(Membership { mut members, standbys, promotion, last_replica_number }: Membership) -> Self {
        members.extend(standbys);
        EncodedMembership { members, promotion, last_replica_number }
    }
}

impl From<EncodedMembership> for Membership {
    fn from(EncodedMembership { members, promotion, last_replica_number }: EncodedMembership) -> Self {
        let (standbys, members) =
            members.into_iter().partition(|member| matches!(member.role, Role::Standby(_)));
        Membership { members, standbys, promotion, last_replica_number }
    }
}

impl Membership {
    /// Returns an empty membership, to which every number up to `last_replica_number` counts as removed.
    pub fn start_after(last_replica_number: u64) -> Membership {
        Membership { last_replica_number, ..Membership::default() }
    }

    fn allocate_id(&mut self, node_id: NodeId) -> ReplicaId {
        self.last_replica_number += 1;
        ReplicaId(self.last_replica_number << 16 | u64::from(node_id.0))
    }

    pub fn add_member(&mut self, node_id: NodeId, disk_id: DiskId, role: Role) -> ReplicaId {
        let id = self.allocate_id(node_id);
        self.members.push(Member { id, disk_id, role });
        id
    }

    pub fn find_member(&self, id: ReplicaId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    pub fn find_standby(&self, id: ReplicaId) -> Option<&Member> {
        self.standbys.iter().find(|standby| standby.id == id)
    }

    pub fn find_role(&self, role: Role) -> Option<&Member> {
        self.members.iter().find(|member| member.role == role)
    }

    /// Iterates over the voters of both halves.
    pub fn iter_voters(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.role != Role::Learner)
    }

    pub fn iter_learners(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.role == Role::Learner)
    }

    /// Iterates over the voters of the half that lacks `excluded`.
    pub fn iter_half(&self, excluded: Role) -> impl Iterator<Item = &Member> {
        self.iter_voters().filter(move |member| member.role != excluded)
    }

    /// Whether `id` is or was a member.
    pub fn has_allocated(&self, id: ReplicaId) -> bool {
        id.get_number() <= self.last_replica_number
    }

    /// Whether `id` was a member, and no quorum can need it again.
    pub fn is_removed(&self, id: ReplicaId) -> bool {
        self.find_member(id).is_none()
            && self.find_standby(id).is_none()
            && self.has_allocated(id)
            && self.promotion.is_none_or(|promotion| promotion.replaced != id)
    }

    /// Returns `Incoming` for a voter whose promotion is not confirmed.
    pub fn get_confirmed_role(&self, member: &Member) -> Role {
        let is_unconfirmed = self.promotion.is_some_and(|promotion| promotion.promoted == member.id);
        if is_unconfirmed { Role::Incoming } else { member.role }
    }

    /// Returns the source of a move from `LeaveJoint`, which ends its vote, until `ConfirmPromotion`.
    pub fn find_retained_move_source(&self) -> Option<NodeId> {
        let Promotion { promoted, replaced } = self.promotion?;
        Some(replaced.get_node_id()).filter(|&node_id| node_id != promoted.get_node_id())
    }

    pub fn is_joint(&self) -> bool {
        self.members.iter().any(|member| matches!(member.role, Role::Incoming | Role::Outgoing))
    }

    pub fn apply_change(&mut self, change: MembershipChange) {
        match change {
            MembershipChange::AddLearner { node_id, disk_id } => {
                self.add_member(node_id, disk_id, Role::Learner);
            }
            MembershipChange::RemoveLearner(id) => self.members.retain(|member| member.id != id),
            MembershipChange::EnterJoint { learner, voter } => {
                self.set_role(|member| member.id == learner, Role::Incoming);
                self.set_role(|member| member.id == voter, Role::Outgoing);
            }
            MembershipChange::LeaveJoint => {
                let halves = self.find_role(Role::Incoming).zip(self.find_role(Role::Outgoing));
                self.promotion = halves.map(|(new, old)| Promotion { promoted: new.id, replaced: old.id });
                self.members.retain(|member| member.role != Role::Outgoing);
                self.set_role(|member| member.role == Role::Incoming, Role::Voter);
                if let (Some(vote), Some(promotion)) = (self.get_shared_vote(), self.promotion)
                    && vote.absent == promotion.replaced
                {
                    self.set_shared_vote(SharedVote { absent: promotion.promoted, ..vote });
                }
            }
            MembershipChange::ConfirmPromotion => self.promotion = None,
            MembershipChange::AddStandbys { absent, nodes } => {
                let role = Role::Standby(SharedVote { absent, phase: StandbyPhase::Preparing });
                for (node_id, disk_id) in nodes {
                    let id = ReplicaId(self.allocate_id(node_id).0 | STANDBY_FLAG);
                    self.standbys.push(Member { id, disk_id, role });
                }
            }
            MembershipChange::SetStandbyPhase(phase) => self
                .get_shared_vote()
                .into_iter()
                .for_each(|vote| self.set_shared_vote(SharedVote { phase, ..vote })),
            MembershipChange::RemoveStandbys => self.standbys.clear(),
        }
    }

    fn set_shared_vote(&mut self, vote: SharedVote) {
        self.standbys.iter_mut().for_each(|standby| standby.role = Role::Standby(vote));
    }

    fn set_role(&mut self, is_selected: impl Fn(&Member) -> bool, role: Role) {
        self.members.iter_mut().filter(|member| is_selected(member)).for_each(|member| member.role = role);
    }

    /// A leader plans `change` on the membership to which every replica applies it.
    pub fn is_applicable(&self, change: MembershipChange) -> bool {
        let has_role = |id, role| self.find_member(id).is_some_and(|member| member.role == role);
        let is_settled = !self.is_joint() && self.promotion.is_none();
        match change {
            MembershipChange::AddLearner { .. } => !self.is_joint(),
            MembershipChange::RemoveLearner(id) => is_settled && has_role(id, Role::Learner),
            MembershipChange::EnterJoint { learner, voter } => {
                is_settled && has_role(learner, Role::Learner) && has_role(voter, Role::Voter)
            }
            MembershipChange::LeaveJoint => self.is_joint(),
            MembershipChange::ConfirmPromotion => self.promotion.is_some(),
            MembershipChange::AddStandbys { absent, .. } => {
                self.standbys.is_empty() && has_role(absent, Role::Voter)
            }
            MembershipChange::SetStandbyPhase(next) => {
                self.get_standby_phase().is_some_and(|phase| phase as u8 + 1 == next as u8)
            }
            MembershipChange::RemoveStandbys => !self.standbys.is_empty() && !self.are_standbys_voting(),
        }
    }

    pub fn assert_invariants(&self) {
        let numbers = self.members.iter().map(|member| member.id.get_number());
        assert!(
            numbers.chain([self.last_replica_number + 1]).is_sorted_by(|lower, higher| lower < higher),
            "a replica number is reused or not allocated in {self:?}"
        );
        let [old_count, new_count] =
            [Role::Incoming, Role::Outgoing].map(|role| self.iter_half(role).count());
        assert!(
            old_count > 0 && old_count == new_count,
            "a half is empty or larger than the other in {self:?}"
        );
        if let Some(Promotion { promoted, replaced }) = self.promotion {
            let roles = [promoted, replaced].map(|id| self.find_member(id).map(|member| member.role));
            assert!(
                roles == [Some(Role::Voter), None] && !self.is_joint(),
                "the promotion conflicts with {self:?}"
            );
        }
    }
}
