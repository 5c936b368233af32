//! Ranks the voters of a shard as leaders. Every replica ranks from the same heartbeats, so all usually agree.

use zonemeta_liveness::ReadFault;
use zonemeta_protocol::NodeId;

use super::Replica;
use crate::membership::{Member, Role};
use crate::{ReplicaContext, ReplicaId};

/// The lower rank is preferred. Fields are compared in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_draining: bool,
    is_leaving: bool,
    /// A leader cannot ignore its own disk.
    is_repair_blocked: bool,
    is_lossy: bool,
    is_slow: bool,
    /// Known only for this replica, and set only while it leads. A damaged peer reports that it is repairing.
    is_damaged: bool,
    is_congested: bool,
    is_shedding: bool,
    /// The node's index in the shard descriptor.
    preference: usize,
}

impl Replica {
    /// Returns `None` for a voter that is not live.
    fn rank_voter(&self, context: &ReplicaContext, voter: &Member) -> Option<Rank> {
        let (is_draining, is_lossy, is_congested, disk, processor) = if voter.id == self.header.replica_id {
            let view = &context.view;
            (view.is_draining, view.is_lossy, view.is_congested, view.disk, view.processor)
        } else {
            let peer = Self::find_live_member(context, voter)?;
            (peer.is_draining, peer.is_lossy, peer.is_congested, peer.disk, peer.processor)
        };
        let node_id = self.get_replaced_node(voter.id.get_node_id());
        let preference = self.header.descriptor.nodes.iter().position(|&id| id == node_id)?;
        let is_leaving = self.is_leaving(context, voter);
        let is_leader = voter.id == self.header.replica_id && self.leadership.is_some();
        // Once its overload has ended, a node only declines further leaders. Otherwise the levels that survivors reach
        // during an outage would give most leaders to the zone that returns.
        let keeps_leader = is_leader && !processor.is_overloaded();
        Some(Rank {
            is_draining,
            is_leaving,
            is_repair_blocked: disk.fullness.is_repair_blocked(),
            is_damaged: is_leader && self.has_lasting_damage(context.now.monotonic),
            is_lossy,
            is_slow: disk.is_slow,
            is_congested,
            is_shedding: processor.sheds_shard(self.get_shard_id()) && !keeps_leader,
            preference,
        })
    }

    /// Returns the live voters, this replica included, best first.
    fn rank_voters(&self, context: &ReplicaContext) -> Vec<(Rank, Member)> {
        let voters = self.header.membership.iter_voters();
        let mut ranked: Vec<_> =
            voters.filter_map(|voter| Some((self.rank_voter(context, voter)?, *voter))).collect();
        ranked.sort_by_key(|&(rank, _)| rank);
        ranked
    }

    /// Whether this replica should campaign first, now that the leader on `failed_node` has failed.
    pub(super) fn is_successor(&self, context: &ReplicaContext, failed_node: Option<NodeId>) -> bool {
        let mut ids = self.rank_voters(context).into_iter().map(|(_, voter)| voter.id);
        ids.find(|id| Some(id.get_node_id()) != failed_node) == Some(self.header.replica_id)
    }

    pub(super) fn is_best_voter(&self, context: &ReplicaContext, id: ReplicaId) -> bool {
        self.rank_voters(context).first().is_some_and(|(_, voter)| voter.id == id)
    }

    /// Loss does not count between the only two live voters. It may be that of their own link, which each notices at a
    /// different time, so that each would yield to the other.
    pub(super) fn is_outranked_by(&self, context: &ReplicaContext, other: ReplicaId) -> bool {
        let mut ranked = self.rank_voters(context);
        if ranked.len() == 2 {
            ranked.sort_by_key(|&(rank, _)| Rank { is_lossy: false, ..rank });
        }
        let ids = ranked.into_iter().map(|(_, voter)| voter.id);
        ids.take_while(|&id| id != self.header.replica_id).any(|id| id == other)
    }

    /// Whether this leader is about to stop or to be removed, so that any other voter is better.
    pub(super) fn must_transfer(&self, context: &ReplicaContext) -> bool {
        let member = self.header.membership.find_member(self.header.replica_id);
        context.view.is_draining
            || context.is_drained
            || member.is_some_and(|member| self.is_leaving(context, member))
    }

    /// Returns the voters that should lead instead of this one, best first.
    pub(super) fn list_transfer_targets(&self, context: &ReplicaContext) -> Vec<Member> {
        let ranked = self.rank_voters(context);
        let fast_count = ranked.iter().filter(|(rank, _)| !rank.is_slow).count();
        let has_fast_quorum = fast_count > self.header.descriptor.nodes.len() / 2;
        // While every quorum includes a slow disk, a transfer would pause the shard and gain nothing. Slow reads are the
        // exception, because a follower reads nothing.
        let own_rank =
            ranked.iter().find(|(_, voter)| voter.id == self.header.replica_id).map(|&(rank, _)| rank);
        let relieves_reads = |rank: &Rank| match context.view.read_fault {
            Some(ReadFault::Device) => true,
            // The other voter would be overloaded by the shards of both, and transfer them all again.
            Some(ReadFault::Overload) => own_rank.is_some_and(|own| rank.preference < own.preference),
            None => false,
        };
        let is_useful = |rank: &Rank| {
            has_fast_quorum || self.must_transfer(context) || relieves_reads(rank) && !rank.is_slow
        };
        let better = ranked.into_iter().take_while(|(_, voter)| voter.id != self.header.replica_id);
        let membership = &self.header.membership;
        better
            .filter(|(rank, voter)| {
                // With standbys, the incoming voter can be the only other live one.
                let may_lead = voter.role == Role::Voter
                    || voter.role == Role::Incoming
                        && membership.are_standbys_voting()
                        && self.must_transfer(context);
                is_useful(rank) && !rank.is_draining && may_lead && !membership.is_absent(voter.id)
            })
            .map(|(_, voter)| voter)
            .collect()
    }

    /// Whether this replica leads, and is or will be transferring leadership.
    pub fn has_transfer_target(&self, context: &ReplicaContext) -> bool {
        self.leadership.is_some() && !self.list_transfer_targets(context).is_empty()
    }
}
