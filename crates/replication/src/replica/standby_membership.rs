//! When a leader adds and removes [standbys](crate::standby), and on which nodes. The controller plays no part, so
//! its own shard is protected like any other.

use std::collections::BTreeMap;
use std::time::Duration;

use zonemeta_protocol::{DiskFullness, DiskId, MonotonicTime, NodeId};

use super::Replica;
use crate::membership::{Member, MembershipChange};
use crate::quorum::{SharedVote, StandbyPhase};
use crate::{ReplicaContext, ReplicaId};

/// A voter's standbys are spread over this many nodes. More would divide the retained entries further, but each
/// adds about ten peers to every node.
const PREFERRED_CANDIDATE_COUNT: usize = 2;
const MAX_CANDIDATE_COUNT: usize = 8;
/// A search contacts one more candidate per zone at this interval.
const CANDIDATE_INTERVAL: Duration = Duration::from_secs(1);
/// A standby is replaced after this fraction of `standby_delay`, because its shard is unprotected meanwhile.
const REPLACEMENT_DELAY_DIVISOR: u32 = 3;
/// The time in which a leader notices that it loses packets.
const MIN_REPLACEMENT_DELAY: Duration = Duration::from_secs(1);
/// A voter that the leader's process has never heard may have been down for any time. It gets only this fraction of
/// `standby_delay`, which covers a first contact.
const UNHEARD_DELAY_DIVISOR: u32 = 8;

#[derive(Clone, Copy)]
struct Downtime {
    started_at: MonotonicTime,
    /// Whether `started_at` is only the latest possible start.
    is_start_unknown: bool,
}

#[derive(Default)]
pub(super) struct StandbyTimers {
    /// For the members whose nodes are not live, and the voters that are lossy and not current.
    downtimes: BTreeMap<ReplicaId, Downtime>,
    /// Present while standbys are due and have no nodes yet, or one of them is down.
    search_started_at: Option<MonotonicTime>,
    /// When each node last answered as full for a standby that did not vote yet. It is no candidate for `standby_delay`.
    refused_at: BTreeMap<NodeId, MonotonicTime>,
}

impl StandbyTimers {
    /// The child of a split has the same replica IDs. No heartbeat would tell it when a lossy voter's downtime began.
    pub fn copy_downtimes(&self) -> StandbyTimers {
        StandbyTimers { downtimes: self.downtimes.clone(), ..StandbyTimers::default() }
    }
}

impl Replica {
    fn find_downtime(&self, member: &Member) -> Option<Downtime> {
        self.leadership.as_ref()?.standby_timers.downtimes.get(&member.id).copied()
    }

    fn measure_downtime(&self, context: &ReplicaContext, member: &Member) -> Duration {
        self.find_downtime(member)
            .map_or(Duration::ZERO, |downtime| context.now.monotonic - downtime.started_at)
    }

    /// Returns for how long this leader has been the only live voter.
    pub fn measure_single_voter_time(&self, context: &ReplicaContext) -> Duration {
        self.header.membership.find_voter_majority_value(|voter| self.measure_downtime(context, voter))
    }

    /// Returns the voter for which standbys are due, or will be once a failed one has left.
    fn find_absent_voter(&self, context: &ReplicaContext) -> Option<&Member> {
        let (membership, delay) = (&self.header.membership, context.settings.standby_delay);
        let absent = membership.iter_voters().find(|voter| {
            let is_unheard = self.find_downtime(voter).is_some_and(|downtime| downtime.is_start_unknown);
            self.measure_downtime(context, voter)
                >= if is_unheard { delay / UNHEARD_DELAY_DIVISOR } else { delay }
        });
        absent.filter(|_| {
            (membership.standbys.is_empty()
                || membership.standbys.iter().any(|standby| self.find_downtime(standby).is_some()))
                && !membership.is_joint()
                && self.is_voter_majority_current(context)
        })
    }

    pub(super) fn is_voter_current(&self, context: &ReplicaContext, voter: &Member) -> bool {
        voter.id == self.header.replica_id
            || Self::find_live_member(context, voter).is_some()
                && self.is_follower_current(voter)
                && self.is_caught_up(voter.id)
    }

    fn is_voter_majority_current(&self, context: &ReplicaContext) -> bool {
        self.header.membership.find_voter_majority_value(|voter| self.is_voter_current(context, voter))
    }

    /// Whether this replica needs both standbys, and only another voter could commit with the live nodes.
    pub(super) fn must_yield_to_other_voter(&self, context: &ReplicaContext) -> bool {
        let (membership, id) = (&self.header.membership, self.header.replica_id);
        let is_live = |member: &Member| member.id == id || Self::is_member_reachable(context, member);
        self.raft.needs_both_standbys()
            && membership.find_quorum_value(is_live)
            && !membership.find_leader_quorum_value(true, is_live)
    }

    fn list_refusing_nodes(&self) -> Vec<NodeId> {
        let is_preparing = self.header.membership.get_standby_phase() == Some(StandbyPhase::Preparing);
        self.iter_full_standby_nodes().filter(|_| is_preparing).collect()
    }

    fn has_node_refused(&self, node_id: NodeId) -> bool {
        self.leadership
            .as_ref()
            .is_some_and(|leadership| leadership.standby_timers.refused_at.contains_key(&node_id))
    }

    /// These voters count as down: a link that drops the entries can still pass enough heartbeats to keep a node live.
    fn list_lagging_lossy_voters(&self, context: &ReplicaContext) -> Vec<ReplicaId> {
        let voters = self.header.membership.iter_voters().filter(|voter| {
            Self::find_live_member(context, voter).is_some_and(|peer| peer.is_lossy)
                && !self.is_voter_current(context, voter)
        });
        voters.map(|voter| voter.id).collect()
    }

    /// Call at each tick of a leader.
    pub(super) fn update_standby_timers(&mut self, context: &mut ReplicaContext) {
        let (is_due, now) = (self.find_absent_voter(context).is_some(), context.now.monotonic);
        let refusing_nodes = self.list_refusing_nodes();
        let lossy_ids = self.list_lagging_lossy_voters(context);
        let Some(leadership) = &mut self.leadership else { return };
        let (timers, membership) = (&mut leadership.standby_timers, &self.header.membership);
        timers.refused_at.retain(|_, &mut time| now - time < context.settings.standby_delay);
        timers.refused_at.extend(refusing_nodes.into_iter().map(|node_id| (node_id, now)));
        let find_failure = |member: &Member| {
            let peer = context.view.find_peer(member.id.get_node_id());
            let peer = peer.filter(|peer| !peer.is_live || lossy_ids.contains(&member.id))?;
            // A new peer or a new process of one has not been heard yet.
            let is_start_unknown = peer.heard_at == MonotonicTime::default();
            let downtime =
                Downtime { started_at: if is_start_unknown { now } else { peer.heard_at }, is_start_unknown };
            Some((member.id, *timers.downtimes.get(&member.id).unwrap_or(&downtime)))
        };
        timers.downtimes =
            membership.iter_voters().chain(&membership.standbys).filter_map(find_failure).collect();
        if is_due != timers.search_started_at.is_some() {
            timers.search_started_at = is_due.then_some(now);
            context.are_peers_stale = true;
        }
    }

    /// Returns the nodes that follow the voter's in its zone, in the order of IDs, so that the standbys of all its
    /// shards share a few connections.
    fn list_candidates(&self, context: &ReplicaContext, voter: &Member, count: usize) -> Vec<NodeId> {
        let (map, node_id) = (&context.map, voter.id.get_node_id());
        let zone = map.find_node(node_id).map(|node| &node.zone);
        let (lower, higher) = map.nodes.split_at(map.nodes.partition_point(|node| node.id < node_id));
        let others = higher.iter().chain(lower).filter(|node| {
            Some(&node.zone) == zone && !self.is_voter_node(node.id) && !self.has_node_refused(node.id)
        });
        let mut candidates: Vec<NodeId> = others.map(|node| node.id).take(MAX_CANDIDATE_COUNT).collect();
        if let Some(preferred) = candidates.get_mut(..PREFERRED_CANDIDATE_COUNT) {
            // The IDs of a node's shards follow a pattern, which their lowest bit alone would keep.
            preferred.rotate_left(self.get_shard_id().0.count_ones() as usize % PREFERRED_CANDIDATE_COUNT);
        }
        candidates.truncate(count);
        candidates
    }

    /// Returns the candidates that the search has reached in the zone of each live voter.
    fn list_searched_candidates(&self, context: &ReplicaContext) -> Option<[Vec<NodeId>; 2]> {
        let elapsed = context.now.monotonic - self.leadership.as_ref()?.standby_timers.search_started_at?;
        let count = 1 + elapsed.div_duration_f64(CANDIDATE_INTERVAL) as usize;
        let absent = self.find_absent_voter(context)?;
        let voters = self.header.membership.iter_voters().filter(|voter| voter.id != absent.id);
        let zones = voters.map(|voter| self.list_candidates(context, voter, count));
        zones.filter(|candidates| !candidates.is_empty()).collect::<Vec<_>>().try_into().ok()
    }

    /// Iterates over the nodes of the standbys, or over the candidates, whose health only their peers know.
    pub(super) fn iter_standby_nodes(&self, context: &ReplicaContext) -> impl Iterator<Item = NodeId> {
        let candidates = self.list_searched_candidates(context).into_iter().flatten().flatten();
        self.header.membership.standbys.iter().map(|standby| standby.id.get_node_id()).chain(candidates)
    }

    fn choose_standby_node(context: &ReplicaContext, candidates: Vec<NodeId>) -> Option<(NodeId, DiskId)> {
        let mut peers = candidates.into_iter().filter_map(|node_id| context.view.find_live_peer(node_id));
        let peer = peers.find(|peer| {
            context.rollback.suspensions.find_link(peer.node_id).is_none()
                && !peer.is_draining
                && !peer.is_lossy
                && peer.disk.fullness == DiskFullness::Available
        })?;
        Some((peer.node_id, peer.incarnation?.disk_id))
    }

    /// A standby on a voter's node would fail with it.
    fn is_voter_node(&self, node_id: NodeId) -> bool {
        let descriptor = &self.header.descriptor;
        descriptor.nodes.contains(&node_id)
            || descriptor.pending_move.is_some_and(|pending| pending.to == node_id)
    }

    /// Whether the standby on the learner's node can leave before the promotion. It cannot if the learner is to be
    /// the second voter that is live and loses no packets.
    pub(super) fn must_standbys_leave_first(&self, context: &ReplicaContext, learner: &Member) -> bool {
        self.find_standby_nodes().is_some_and(|nodes| nodes.contains(&learner.id.get_node_id()))
            && self
                .header
                .membership
                .find_voter_majority_value(|voter| self.is_voter_loss_free(context, voter))
    }

    /// Returns false for a voter that is down.
    fn is_voter_loss_free(&self, context: &ReplicaContext, voter: &Member) -> bool {
        match voter.id == self.header.replica_id {
            true => !context.view.is_lossy,
            false => Self::find_live_member(context, voter).is_some_and(|peer| !peer.is_lossy),
        }
    }

    /// A lossy voter can be current at one instant, and commit nothing afterwards. While every quorum of voters needs it,
    /// the standbys therefore keep their votes, unless one of them is lost.
    fn can_standbys_leave(&self, context: &ReplicaContext) -> bool {
        let membership = &self.header.membership;
        let is_current = |voter: &Member| self.is_voter_current(context, voter);
        membership
            .find_voter_majority_value(|voter| is_current(voter) && self.is_voter_loss_free(context, voter))
            || membership.iter_voters().all(is_current)
            || self.is_voter_majority_current(context)
                && membership.standbys.iter().any(|standby| self.is_standby_lost(context, standby))
    }

    fn is_standby_lost(&self, context: &ReplicaContext, standby: &Member) -> bool {
        let delay = (context.settings.standby_delay / REPLACEMENT_DELAY_DIVISOR).max(MIN_REPLACEMENT_DELAY);
        // A lossy leader takes healthy standbys for down, and only they let the other voter commit without it.
        self.measure_downtime(context, standby) >= delay && !context.view.is_lossy
            || Self::find_replacement_disk(context, standby).is_some()
    }

    /// Both standbys leave to replace one. Every change of standbys thereby commits an entry on two voters, and a
    /// new standby can skip to it.
    pub(super) fn plan_standby_change(&self, context: &ReplicaContext) -> Option<MembershipChange> {
        let membership = &self.header.membership;
        let Some(SharedVote { absent, phase }) = membership.get_shared_vote() else {
            let [first, second] = self
                .list_searched_candidates(context)?
                .map(|candidates| Self::choose_standby_node(context, candidates));
            return Some(MembershipChange::AddStandbys {
                absent: self.find_absent_voter(context)?.id,
                nodes: [first?, second?],
            });
        };
        let are_useful =
            !membership.find_member(absent).is_some_and(|voter| self.is_voter_current(context, voter))
                && !membership.standbys.iter().any(|standby| {
                    self.is_standby_lost(context, standby) || self.is_voter_node(standby.id.get_node_id())
                });
        let next_phase = match phase {
            StandbyPhase::Preparing if are_useful && self.list_refusing_nodes().is_empty() => {
                self.are_standbys_idle(context).then_some(StandbyPhase::Joining)
            }
            StandbyPhase::Joining => Some(StandbyPhase::Voting),
            StandbyPhase::Voting => {
                (!are_useful && self.can_standbys_leave(context)).then_some(StandbyPhase::Leaving)
            }
            StandbyPhase::Leaving => Some(StandbyPhase::Retired),
            StandbyPhase::Preparing | StandbyPhase::Retired => return Some(MembershipChange::RemoveStandbys),
        };
        next_phase.map(MembershipChange::SetStandbyPhase)
    }
}
