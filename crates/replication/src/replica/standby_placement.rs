//! For which voter a leader needs [standbys](crate::standby), and on which nodes.
//!
//! Both belong in the absent voter's zone, where they also let the shard survive the loss of another zone. If that zone
//! has no two suitable nodes, one goes to the zone of each other voter.

use std::collections::BTreeMap;

use zonemeta_protocol::{DiskId, MonotonicTime, NodeId};

use super::Replica;
use super::standby_timers::MIN_REPLACEMENT_DELAY;
use super::status::SUSPICION_TIMEOUT;
use crate::membership::Member;
use crate::quorum::StandbyPhase;
use crate::standby::ZoneSearch;
use crate::{ReplicaContext, ReplicaId};

/// For this multiple of `standby_delay`, a node that has refused a standby is no reason to give up working ones.
const REFUSAL_RETENTION_FACTOR: u32 = 20;

#[derive(Clone, Copy)]
pub(super) struct Placement {
    pub absent: ReplicaId,
    pub nodes: [(NodeId, DiskId); 2],
}

#[derive(Default)]
pub(super) struct StandbySearch {
    contacted_nodes: Vec<NodeId>,
    /// The best that is available, while standbys are due or the present ones could be improved.
    placement: Option<Placement>,
    /// When each node last answered as full for a standby that did not vote yet.
    refused_at: BTreeMap<NodeId, MonotonicTime>,
    /// Until then, a split needs the shard without standbys.
    pub paused_until: MonotonicTime,
    /// The standbys leave for that split once the other voter has acknowledged this entry, which follows the request.
    pub probe_index: u64,
    /// Until then, each membership change follows the previous one without waiting for a tick.
    pub expedited_until: MonotonicTime,
}

/// The lower rank is preferred. Fields are compared in order.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct PlacementRank {
    is_outside_absent_zone: bool,
    /// The standbys in the failure domain of a voter.
    colocated_count: usize,
}

impl Replica {
    /// Call at each tick of a leader. Returns whether the search needs the next tick.
    pub(super) fn update_standby_search(&mut self, context: &mut ReplicaContext) -> bool {
        self.update_standby_timers(context);
        let (refusing_nodes, now) = (self.list_refusing_nodes(), context.now.monotonic);
        let refused_at = &mut self.get_standby_search_mut().refused_at;
        refused_at
            .retain(|_, &mut time| now - time < REFUSAL_RETENTION_FACTOR * context.settings.standby_delay);
        refused_at.extend(refusing_nodes.into_iter().map(|node_id| (node_id, now)));

        let (absent, mut contacted_nodes) = (self.find_absent_voter(context), Vec::new());
        let placement =
            absent.and_then(|absent| self.search_placement(context, &absent, &mut contacted_nodes));
        let search = self.get_standby_search_mut();
        context.are_peers_stale |= contacted_nodes != search.contacted_nodes;
        (search.contacted_nodes, search.placement) = (contacted_nodes, placement);
        absent.is_some_and(|absent| {
            self.measure_absence(context, &absent) < Some(context.get_standby_replacement_delay())
        })
    }

    pub(super) fn get_standby_search_mut(&mut self) -> &mut StandbySearch {
        &mut self.leadership.as_mut().expect("only a leader searches for standbys").standby_search
    }

    pub(super) fn find_placement(&self) -> Option<Placement> {
        self.leadership.as_ref()?.standby_search.placement
    }

    /// Iterates over the nodes of the standbys, and over the candidates of this leader or this stopping voter.
    pub(super) fn iter_standby_nodes(&self, context: &ReplicaContext) -> impl Iterator<Item = NodeId> {
        let candidates =
            self.leadership.iter().flat_map(|leadership| &leadership.standby_search.contacted_nodes);
        let standbys = self.header.membership.standbys.iter().map(|standby| standby.id.get_node_id());
        let stop_search = context.search_substitutes(self.get_key(), &self.header.membership);
        standbys.chain(candidates.copied()).chain(stop_search.contacted_nodes)
    }

    /// Whether this node is stopping, and the leader is about to change the standbys.
    pub fn is_awaiting_standbys(&self, context: &ReplicaContext) -> bool {
        context.is_awaiting_substitutes(self.get_key(), &self.header.membership)
    }

    pub(super) fn list_refusing_nodes(&self) -> Vec<NodeId> {
        let is_preparing = self.header.membership.get_standby_phase() == Some(StandbyPhase::Preparing);
        self.iter_full_standby_nodes().filter(|_| is_preparing).collect()
    }

    /// Returns the voter that has been absent for longest, among those without which the others can change the membership.
    fn find_absent_voter(&self, context: &ReplicaContext) -> Option<Member> {
        let membership = &self.header.membership;
        let absent_voters = membership.iter_voters().filter(|absent| {
            self.measure_absence(context, absent).is_some()
                && !membership.is_joint()
                && membership
                    .iter_voters()
                    .all(|voter| voter.id == absent.id || self.is_voter_in_sync(context, voter))
        });
        absent_voters.max_by_key(|voter| self.measure_absence(context, voter)).copied()
    }

    fn search_placement(
        &self,
        context: &ReplicaContext,
        absent: &Member,
        contacted_nodes: &mut Vec<NodeId>,
    ) -> Option<Placement> {
        let (membership, refused_at) =
            (&self.header.membership, &self.leadership.as_ref()?.standby_search.refused_at);
        let has_working_standbys = !membership.standbys.is_empty()
            && !membership
                .standbys
                .iter()
                .any(|standby| self.is_member_down(standby) || self.is_standby_impaired(context, standby));
        let rank = self
            .find_standby_nodes()
            .filter(|_| has_working_standbys)
            .map(|nodes| self.rank_placement(context, absent.id, nodes));
        if rank == Some(PlacementRank::default()) {
            return None;
        }
        // A drained node is better than none, but no reason to give up working standbys.
        let has_refused = |node_id| {
            has_working_standbys && context.is_node_drained(node_id)
                || refused_at.get(&node_id).is_some_and(|&time| {
                    has_working_standbys || context.now.monotonic - time < context.settings.standby_delay
                })
        };
        let mut select_nodes = |search: ZoneSearch| {
            contacted_nodes.extend(search.contacted_nodes);
            search.selected_nodes.unwrap_or_default()
        };
        let (peer, absence) =
            (context.view.find_peer(absent.id.get_node_id())?, self.measure_absence(context, absent)?);
        // The zone of a lossy voter may drop the entries that its idle nodes would receive as standbys.
        // One that stays down without losing heartbeats has failed, whatever it reports.
        let is_recent = |time| context.now.monotonic - time < MIN_REPLACEMENT_DELAY;
        let is_lossy = peer.is_lossy && is_recent(peer.heard_at)
            || peer.heavy_loss_since.is_some() && is_recent(peer.echoed_at);
        let is_due = |delay| peer.is_draining || absence >= delay;
        let min_healthy_time = match has_working_standbys {
            true => context.get_standby_replacement_delay(),
            false => context.get_standby_contact_delay(),
        };
        // The candidates are contacted in the second half of the delay.
        if context.allows_same_zone_standbys()
            && !is_lossy
            && is_due(context.get_standby_contact_delay() / 2)
            && let Ok(nodes) =
                select_nodes(context.search_absent_zone(peer.node_id, min_healthy_time, has_refused))
                    .try_into()
        {
            return is_due(context.get_standby_contact_delay())
                .then_some(Placement { absent: absent.id, nodes });
        }
        let can_improve = |rank: PlacementRank| rank.is_outside_absent_zone && rank.colocated_count > 0;
        if !self.has_exceeded_standby_delay(context, absent) || !rank.is_none_or(can_improve) {
            return None;
        }
        let is_excluded = |node_id| has_refused(node_id) || self.is_voter_node(node_id);
        let voter_nodes = membership
            .iter_voters()
            .filter(|voter| voter.id != absent.id)
            .map(|voter| voter.id.get_node_id());
        let searches = Vec::from_iter(voter_nodes.map(|id| {
            context.search_live_zone(self.get_shard_id(), id, membership.standbys.is_empty(), is_excluded)
        }));
        if searches.iter().any(|search| search.contacted_nodes.is_empty()) {
            return None;
        }
        let nodes = Vec::from_iter(searches.into_iter().flat_map(select_nodes));
        Some(Placement { absent: absent.id, nodes: nodes.try_into().ok()? })
    }

    pub(super) fn is_voter_node(&self, node_id: NodeId) -> bool {
        let descriptor = &self.header.descriptor;
        descriptor.nodes.contains(&node_id)
            || descriptor.pending_move.is_some_and(|pending| pending.to == node_id)
    }

    pub(super) fn is_in_absent_zone(&self, context: &ReplicaContext, node_id: NodeId) -> bool {
        let vote = self.header.membership.get_shared_vote();
        vote.is_some_and(|vote| context.map.are_in_same_zone(node_id, vote.absent.get_node_id()))
    }

    fn rank_placement(
        &self,
        context: &ReplicaContext,
        absent: ReplicaId,
        node_ids: [NodeId; 2],
    ) -> PlacementRank {
        let is_colocated = |&node_id: &NodeId| {
            let mut voters = self.header.membership.iter_voters();
            voters.any(|voter| context.map.are_in_same_failure_domain(node_id, voter.id.get_node_id()))
        };
        PlacementRank {
            is_outside_absent_zone: !context.map.are_in_same_zone(node_ids[0], absent.get_node_id()),
            colocated_count: node_ids.into_iter().filter(is_colocated).count(),
        }
    }

    /// Whether any suitable node is better. In the absent voter's zone, a fault may be the start of that zone's loss.
    fn is_standby_impaired(&self, context: &ReplicaContext, standby: &Member) -> bool {
        let peer = Self::find_live_member(context, standby);
        let has_fault = || {
            peer.is_some_and(|peer| !context.can_host_standby(peer))
                || self.measure_downtime(context, standby) >= MIN_REPLACEMENT_DELAY
        };
        peer.is_some_and(|peer| peer.is_draining)
            || context.emptied_nodes.contains(&standby.id.get_node_id())
            || has_fault() && self.is_in_absent_zone(context, standby.id.get_node_id())
    }

    /// Whether no voter but `absent` is likely to fail or stop while the standbys leave and others join.
    pub(super) fn are_other_voters_reliable(&self, context: &ReplicaContext, absent: ReplicaId) -> bool {
        let is_reliable = |voter: &Member| {
            let peer = context.view.find_peer(voter.id.get_node_id());
            peer.is_none_or(|peer| context.now.monotonic - peer.heard_at < SUSPICION_TIMEOUT)
                && self.measure_absence(context, voter).is_none()
                && self.is_voter_loss_free(context, voter)
                && self.is_voter_in_sync(context, voter)
        };
        !context.view.is_draining
            && self.header.membership.iter_voters().all(|voter| voter.id == absent || is_reliable(voter))
    }

    /// Whether a standby's node is being removed, and too few nodes will remain to replace it. Waiting would not keep the
    /// shard protected, but only the decommission from ending.
    pub(super) fn are_standbys_irreplaceable(&self, context: &ReplicaContext, absent: ReplicaId) -> bool {
        let membership = &self.header.membership;
        let is_emptied = |node_id| context.emptied_nodes.contains(&node_id);
        let mut standby_nodes = membership.standbys.iter().map(|standby| standby.id.get_node_id());
        let Some(emptied_node) = standby_nodes.find(|&node_id| is_emptied(node_id)) else { return false };
        let has_candidates = |voter: ReplicaId, required_count| {
            let voter_node = context.map.find_node(voter.get_node_id());
            let neighbors = voter_node.into_iter().flat_map(|node| context.map.iter_zone_neighbors(node));
            let candidates = neighbors.filter(|node| !is_emptied(node.id) && !self.is_voter_node(node.id));
            candidates.take(required_count).count() == required_count
        };
        let is_replaceable = self.is_in_absent_zone(context, emptied_node) && has_candidates(absent, 2)
            || membership.iter_voters().all(|voter| voter.id == absent || has_candidates(voter.id, 1));
        !is_replaceable && self.are_other_voters_reliable(context, absent)
    }

    /// Whether the standbys should leave for nodes that the search has found.
    pub(super) fn has_better_placement(&self, context: &ReplicaContext) -> bool {
        let Some((Placement { absent, nodes }, present_nodes)) =
            self.find_placement().zip(self.find_standby_nodes())
        else {
            return false;
        };
        let (membership, node_ids) = (&self.header.membership, nodes.map(|(node_id, _)| node_id));
        // The nodes of a returning zone start at different times.
        let is_stable = |node_id| {
            let healthy_since = context.view.find_peer(node_id).and_then(|peer| peer.healthy_since);
            healthy_since
                .is_some_and(|time| context.now.monotonic - time >= context.get_standby_replacement_delay())
        };
        self.are_other_voters_reliable(context, absent)
            && (membership.standbys.iter().any(|standby| self.is_standby_impaired(context, standby))
                || node_ids.into_iter().all(is_stable)
                    && self.rank_placement(context, absent, node_ids)
                        < self.rank_placement(context, absent, present_nodes))
    }
}
