//! What a graceful stop waits for: *substitutes*, the standbys that take over from this node's voters and standbys.
//!
//! Each leader adds them once heartbeats announce the stop. This node repeats the leader's [search](super::search), so
//! that it does not wait where its zone has no node for them, or stops as a whole.

use std::time::Duration;

use zonemeta_protocol::Feature;

use super::ZoneSearch;
use crate::ReplicaContext;
use crate::membership::{Member, Membership};
use crate::quorum::{SharedVote, StandbyPhase};
use crate::rollback::ReplicaKey;

/// Ends the wait for a leader that cannot add them. The stop's remaining steps need the rest of its 8 s.
const SUBSTITUTION_TIMEOUT: Duration = Duration::from_secs(6);

impl ReplicaContext {
    pub(crate) fn allows_same_zone_standbys(&self) -> bool {
        Feature::SameZoneStandbys.is_enabled(self.cluster_version)
    }

    fn may_await_substitutes(&self) -> bool {
        self.view.drain_started_at.is_some_and(|time| self.now.monotonic - time < SUBSTITUTION_TIMEOUT)
            && self.allows_same_zone_standbys()
    }

    fn is_member_staying(&self, member: &Member) -> bool {
        self.view.find_live_peer(member.id.get_node_id()).is_some_and(|peer| !peer.is_draining)
    }

    /// Returns an empty search unless this node is stopping, and its member `local_id` needs a substitute that the
    /// voters of both other zones can add.
    pub(crate) fn search_substitutes(
        &self,
        (shard_id, local_id): ReplicaKey,
        membership: &Membership,
    ) -> ZoneSearch {
        let vote = membership.get_shared_vote();
        let absent = match vote {
            _ if !self.may_await_substitutes() => return ZoneSearch::default(),
            Some(SharedVote { absent, .. }) if local_id.is_standby() => absent,
            Some(SharedVote { absent, phase: StandbyPhase::Voting }) if absent == local_id => {
                return ZoneSearch::default();
            }
            _ => local_id,
        };
        let mut other_voters = membership.iter_voters().filter(|voter| voter.id != absent);
        let is_voter_node = |node_id| membership.iter_voters().any(|voter| voter.id.get_node_id() == node_id);
        if !is_voter_node(absent.get_node_id()) || !other_voters.all(|voter| self.is_member_staying(voter)) {
            return ZoneSearch::default();
        }
        match membership
            .iter_voters()
            .find(|voter| self.map.are_in_same_zone(voter.id.get_node_id(), self.node_id))
        {
            Some(voter) if voter.id == absent => {
                self.search_absent_zone(voter.id.get_node_id(), Duration::ZERO, is_voter_node)
            }
            Some(voter) => self.search_live_zone(shard_id, voter.id.get_node_id(), false, is_voter_node),
            None => ZoneSearch::default(),
        }
    }

    /// A voter also waits for the end of any change of the standbys, because each of its steps needs two voters.
    pub(crate) fn is_awaiting_substitutes(&self, key: ReplicaKey, membership: &Membership) -> bool {
        let is_changing = membership.get_standby_phase().is_some_and(|phase| phase != StandbyPhase::Voting)
            && !key.1.is_standby()
            && membership.iter_voters().any(|voter| self.is_member_staying(voter));
        is_changing && self.may_await_substitutes() || self.search_substitutes(key, membership).may_succeed
    }
}
