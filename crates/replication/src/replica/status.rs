//! What a replica knows about the other replicas of its shard.

use std::time::Duration;

use zonemeta_liveness::PeerView;
use zonemeta_protocol::{DiskId, MonotonicTime, NodeId, ReplicaStatus};

use super::Replica;
use super::progress::RowEvidence;
use crate::membership::{Member, Membership, Role};
use crate::{MedianClock, ReplicaContext};

/// A leader's node that has been silent for three heartbeats has probably failed.
pub(super) const SUSPICION_TIMEOUT: Duration = Duration::from_millis(150);
/// See [`Replica::find_relaying_standby`].
const MIN_VOTER_SILENCE: Duration = Duration::from_secs(3);

/// Where a replica that cannot serve a request expects it to be served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaderHint {
    Known(NodeId),
    /// An election, a transfer or a lease renewal is likely to end soon.
    Pending,
    /// This replica is cut off from the others, so waiting here is useless.
    Unknown,
}

impl Replica {
    pub fn get_leader_hint(&self, context: &ReplicaContext) -> LeaderHint {
        let is_responsive = |peer: &PeerView| context.now.monotonic - peer.heard_at < SUSPICION_TIMEOUT;
        let leader = self.find_expected_leader(context).map(|leader| leader.get_node_id());
        match leader.and_then(|node_id| context.view.find_live_peer(node_id)) {
            Some(peer) if is_responsive(peer) => LeaderHint::Known(peer.node_id),
            _ if self.iter_live_quorum_members(context).any(is_responsive) => LeaderHint::Pending,
            // No election is possible, so a leader that is only slow remains the best guess.
            Some(peer) => LeaderHint::Known(peer.node_id),
            None => LeaderHint::Unknown,
        }
    }

    /// Returns the node of a live standby if no other voter has been live for `MIN_VOTER_SILENCE`. An election would
    /// have ended by then, so one of those voters may lead with the standbys.
    pub fn find_relaying_standby(&self, context: &ReplicaContext) -> Option<NodeId> {
        let is_recently_live =
            |peer: &PeerView| peer.is_live || context.now.monotonic - peer.heard_at < MIN_VOTER_SILENCE;
        let mut voters =
            self.get_descriptor().nodes.iter().filter_map(|&node_id| context.view.find_peer(node_id));
        // A lossy voter can be live, and still relay nothing.
        if voters.any(|peer| is_recently_live(peer) && !peer.is_lossy)
            || matches!(self.get_leader_hint(context), LeaderHint::Known(_))
        {
            return None;
        }
        let members = self.header.membership.iter_quorum_members();
        let mut standbys = members.filter(|member| member.id.is_standby());
        standbys.find_map(|member| Self::find_live_member(context, member)).map(|peer| peer.node_id)
    }

    /// Returns the member's node if it is supported and still has the member's disk.
    pub(super) fn find_live_member<'a>(context: &'a ReplicaContext, member: &Member) -> Option<&'a PeerView> {
        let peer = context.view.find_live_peer(member.id.get_node_id())?;
        (peer.incarnation?.disk_id == member.disk_id).then_some(peer)
    }

    /// Whether the member is live, and this node does not withhold its support because of the member's network.
    pub(super) fn is_member_reliable(context: &ReplicaContext, member: &Member) -> bool {
        Self::find_live_member(context, member)
            .is_some_and(|peer| !(peer.is_lossy || peer.is_congested) || peer.granted_epoch.is_some())
    }

    /// Like [`Replica::find_live_member`], but includes a standby on this replica's own node.
    pub(super) fn is_member_reachable(context: &ReplicaContext, member: &Member) -> bool {
        Self::find_live_member(context, member).is_some()
            || member.id.is_standby() && member.disk_id == context.disk_id
    }

    /// Returns the disk of the member's node if it is not the member's disk.
    pub(super) fn find_replacement_disk(context: &ReplicaContext, member: &Member) -> Option<DiskId> {
        let peer = context.view.find_peer(member.id.get_node_id())?;
        Some(peer.incarnation?.disk_id).filter(|&disk_id| disk_id != member.disk_id)
    }

    /// Excludes this replica.
    pub(super) fn iter_live_voters<'a>(
        &'a self,
        context: &'a ReplicaContext,
    ) -> impl Iterator<Item = &'a PeerView> {
        self.header.membership.iter_voters().filter_map(|voter| Self::find_live_member(context, voter))
    }

    /// Like [`Replica::iter_live_voters`], with the standbys that vote.
    pub(super) fn iter_live_quorum_members<'a>(
        &'a self,
        context: &'a ReplicaContext,
    ) -> impl Iterator<Item = &'a PeerView> {
        self.header
            .membership
            .iter_quorum_members()
            .filter_map(|member| Self::find_live_member(context, member))
    }

    /// Ignores disk IDs: a replica that has not applied a replacement yet learns of it by campaigning.
    pub(super) fn has_live_quorum(&self, context: &ReplicaContext) -> bool {
        let cached_generation = self.leadership.as_ref().map(|leadership| &leadership.live_quorum_generation);
        if cached_generation.is_some_and(|cached| cached.get() == Some(context.view.generation)) {
            return true;
        }
        let is_live = self.header.membership.find_quorum_value(|member| {
            member.id == self.header.replica_id
                || context.view.find_live_peer(member.id.get_node_id()).is_some()
                || Self::is_member_reachable(context, member)
        });
        cached_generation.inspect(|cached| cached.set(is_live.then_some(context.view.generation)));
        is_live
    }

    /// Whether this replica votes, and the live members on other nodes that accept writes are no quorum.
    pub fn is_needed_for_quorum(&self, context: &ReplicaContext) -> bool {
        let membership = &self.header.membership;
        membership.iter_voters().any(|voter| voter.id == self.header.replica_id)
            && !Self::has_writable_remote_quorum(context, membership)
    }

    pub(crate) fn has_writable_remote_quorum(context: &ReplicaContext, membership: &Membership) -> bool {
        membership.find_quorum_value(|member| {
            Self::find_live_member(context, member).is_some_and(|peer| !peer.disk.is_rejecting_writes())
        })
    }

    /// Returns the term and the index of the last entry.
    pub fn get_last_entry(&self) -> (u64, u64) {
        self.raft.get_log_end()
    }

    pub fn has_unapplied_commits(&self) -> bool {
        self.applied.entry.index < self.raft.get_commit_index()
    }

    pub fn get_last_index(&self) -> u64 {
        self.raft.get_last_index()
    }

    /// Returns the term and the index of the last committed entry, if this replica leads.
    pub fn find_leader_commit(&self) -> Option<(u64, u64)> {
        let index = self.leadership.as_ref().map(|_| self.raft.get_commit_index())?;
        Some((self.raft.find_entry_term(index)?, index))
    }

    fn find_local_role(&self) -> Option<Role> {
        self.header.membership.find_member(self.header.replica_id).map(|member| member.role)
    }

    pub fn get_median_clock(&self, context: &ReplicaContext) -> MedianClock {
        // One half has one clock per zone.
        let is_incoming = self.find_local_role() == Some(Role::Incoming);
        let iter_voters =
            || self.header.membership.iter_half(if is_incoming { Role::Outgoing } else { Role::Incoming });
        let find_zone = |node_id| context.map.find_node(node_id).map(|node| &node.zone);
        let is_remote = |peer: &&PeerView| find_zone(peer.node_id) != find_zone(context.node_id);
        let read_clock = |peer: &PeerView| peer.wall_clock.estimate_time_ms(context.now.monotonic);
        let is_outdated =
            |peer: &PeerView| context.view.wall_clock.is_sample_outdated(context.now, &peer.wall_clock);
        let get_sample_age = |peer: &PeerView| context.now.monotonic - peer.wall_clock.read_after;
        let mut peers = iter_voters().filter_map(|voter| Self::find_live_member(context, voter));
        let Some(first) = peers.next().or_else(|| self.iter_live_quorum_members(context).find(is_remote))
        else {
            return MedianClock::new(0, u64::MAX);
        };
        let (local_ms, first_ms) = (context.now.wall_ms, read_clock(first));
        let (earliest_ms, latest_ms) = (local_ms.min(first_ms), local_ms.max(first_ms));
        if let Some(second) = peers.next() {
            let median_ms = read_clock(second).clamp(earliest_ms, latest_ms);
            let is_outdated = is_outdated(first) || is_outdated(second);
            let sample_age = get_sample_age(first).max(get_sample_age(second));
            return MedianClock { is_outdated, sample_age, ..MedianClock::new(median_ms, median_ms) };
        }
        // An unnoticed pause would make the absent voter's clock agree with a local one that is behind. Only clocks of
        // `first` that have run steadily since that sample rule it out.
        let may_hide_pause = |peer: &PeerView| {
            local_ms < first_ms && first.wall_clock.steady_since > peer.wall_clock.read_after
        };
        let absent_clock_ms = iter_voters()
            .filter_map(|voter| context.view.find_peer(voter.id.get_node_id()))
            .find(|peer| {
                peer.node_id != first.node_id
                    && !is_outdated(peer)
                    && !may_hide_pause(peer)
                    && is_remote(peer)
                    && find_zone(peer.node_id) != find_zone(first.node_id)
            })
            .map(read_clock);
        MedianClock {
            earliest_ms,
            latest_ms,
            absent_clock_ms,
            is_outdated: is_outdated(first),
            sample_age: get_sample_age(first),
        }
    }

    /// Whether this replica leads, and every other voter is live and receives entries as they are proposed.
    /// One behind a suspended link, or in its rollback check, receives none, however few it lacks.
    pub fn are_voters_caught_up(&self, context: &ReplicaContext) -> bool {
        let is_linked =
            |voter: &Member| context.rollback.suspensions.find_link(voter.id.get_node_id()).is_none();
        let mut voters = self.header.membership.iter_voters();
        voters.all(|voter| {
            voter.id == self.header.replica_id
                || self.get_follower_state(voter.id).is_caught_up()
                    && is_linked(voter)
                    && self.find_follower(voter.id).is_some_and(|follower| follower.is_bound(context))
        })
    }

    /// Whether this replica leads, and the learner on the descriptor's `extra_copy` has its rows.
    pub fn is_extra_copy_complete(&self) -> bool {
        self.header.membership.members.iter().any(|member| {
            Some(member.id.get_node_id()) == self.header.descriptor.extra_copy
                && self.get_follower_state(member.id).is_caught_up()
        })
    }

    /// Whether this replica has its rows and votes in both halves of its configuration.
    pub fn is_voter(&self) -> bool {
        let member = self.header.membership.find_member(self.header.replica_id);
        self.data.is_complete()
            && member.is_some_and(|member| self.header.membership.get_confirmed_role(member) == Role::Voter)
    }

    /// Whether this replica leads, and a quorum supports it or confirms its rounds. It may have no lease.
    pub fn is_serving(&self, context: &ReplicaContext, now: MonotonicTime) -> bool {
        self.get_serving_term().is_some()
            && (self.has_support(context, now) || self.is_recently_confirmed(context, now))
    }

    pub(super) fn has_support(&self, context: &ReplicaContext, now: MonotonicTime) -> bool {
        self.is_support_recent(context, self.compute_lease_expiry(context), now)
    }

    /// On a slow network, support that is being renewed has expired by the time that it arrives.
    pub(super) fn is_support_recent(
        &self,
        context: &ReplicaContext,
        expires_at: MonotonicTime,
        now: MonotonicTime,
    ) -> bool {
        now < expires_at + 2 * self.estimate_round_trip(context)
    }

    pub fn get_status(&self, context: &ReplicaContext, now: MonotonicTime) -> ReplicaStatus {
        let is_serving = self.is_serving(context, now);
        let (voters, learners) = self.list_voters_and_learners(context);
        ReplicaStatus {
            shard_id: self.get_shard_id(),
            descriptor: self.header.descriptor.clone(),
            term: self.raft.get_term(),
            is_serving,
            has_lease: is_serving && now < self.compute_lease_expiry(context),
            applied_index: self.applied.entry.index,
            voters,
            learners,
            standbys: self.list_voting_standbys(),
            awaited_nodes: self.list_awaited_nodes(context),
            verification: self.verification,
            repair_bytes: self.estimate_repair_bytes(context),
            repair_time_s: context.repair.remaining_time_s,
        }
    }

    fn list_voting_standbys(&self) -> Vec<NodeId> {
        let membership = &self.header.membership;
        let is_voting = membership.get_standby_phase() == Some(crate::quorum::StandbyPhase::Voting);
        membership.standbys.iter().filter(|_| is_voting).map(|standby| standby.id.get_node_id()).collect()
    }

    /// Omits members whose disk was replaced. A replacement leaves a learner in the result until its promotion is
    /// confirmed, because only then can the shard lose another disk. Another change can force the confirmation before
    /// the rebuild ends, so a leader also checks for the rows. Any other voter without rows is in both lists.
    fn list_voters_and_learners(&self, context: &ReplicaContext) -> (Vec<NodeId>, Vec<NodeId>) {
        let membership = &self.header.membership;
        let move_source = membership.find_retained_move_source();
        let (mut voters, mut learners) = (Vec::new(), Vec::from_iter(move_source));
        for member in membership.members.iter().filter(|member| !Self::is_disk_replaced(context, member)) {
            let role =
                if move_source.is_some() { member.role } else { membership.get_confirmed_role(member) };
            let evidence = self.get_row_evidence(member.id);
            let is_voter =
                matches!(role, Role::Voter | Role::Outgoing) && evidence != RowEvidence::Rebuilding;
            if is_voter {
                voters.push(member.id.get_node_id());
            }
            if !is_voter || evidence == RowEvidence::Missing {
                learners.push(member.id.get_node_id());
            }
        }
        voters.sort_unstable();
        learners.sort_unstable();
        (voters, learners)
    }

    fn is_disk_replaced(context: &ReplicaContext, member: &Member) -> bool {
        if member.id.get_node_id() == context.node_id {
            member.disk_id != context.disk_id
        } else {
            Self::find_replacement_disk(context, member).is_some()
        }
    }
}
