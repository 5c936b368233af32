//! Selects the entry at which a voter's [tail](super::tail) starts: the latest that a complete voter in the third zone has.
//!
//! That is the leader's applied entry, unless standbys have committed later ones or a promotion is in progress. The leader
//! then sends the later entries from its log, so it retains them, with the headers that they have replaced.

use zonemeta_protocol::codec;

use super::Replica;
use super::leadership::Follower;
use super::progress::FollowerState;
use crate::ReplicaContext;
use crate::command::Command;
use crate::log_record::EntryId;
use crate::membership::{Member, Role};
use crate::replica_rows::ReplicaHeader;

impl Replica {
    /// Iterates over the voters outside the zones of this replica and of `follower`. Both voters of a promotion are in one zone.
    pub(super) fn iter_third_voters<'a>(&'a self, follower: &'a Member) -> impl Iterator<Item = &'a Member> {
        let (membership, local_id) = (&self.header.membership, self.header.replica_id);
        let is_promotion_outside = follower.role == Role::Voter
            && membership.find_member(local_id).is_some_and(|local| local.role == Role::Voter);
        membership.iter_voters().filter(move |voter| {
            ![local_id, follower.id].contains(&voter.id)
                && (voter.role == Role::Voter || is_promotion_outside)
        })
    }

    /// Returns the entry after which `follower` may start a tail if it lacks that entry, and the header as of it.
    pub(super) fn find_tail_start(&self, follower: &Member) -> Option<(EntryId, &ReplicaHeader)> {
        let starts =
            self.iter_third_voters(follower).filter_map(|third| self.find_shared_entry(follower, third));
        starts.max_by_key(|(entry, _)| entry.index)
    }

    /// Returns the latest retained entry that `third` has with all its rows, provided that `follower` lacks it.
    fn find_shared_entry(&self, follower: &Member, third: &Member) -> Option<(EntryId, &ReplicaHeader)> {
        if third.role == Role::Outgoing && self.has_unapplied_membership_change() {
            return None;
        }
        let matched_index = self.get_matched_index(third.id);
        // Entries were committed without an incoming voter, so its lack of one says nothing about the others.
        let inferred_index = match (follower.role, third.role) {
            (Role::Incoming, _) => 0,
            (_, Role::Incoming) => self.compute_held_index(third.id),
            _ => self.compute_held_index(third.id).max(self.compute_two_voter_index()),
        };
        let index = matched_index.max(inferred_index).min(self.applied.entry.index);
        let entry = EntryId { index, term: self.raft.find_entry_term(index)? };
        let header = self.find_header_at(index)?;
        let [earlier_ids, current_ids] = [header, &self.header]
            .map(|header| header.membership.iter_half(Role::Incoming).map(|voter| voter.id));
        (self.find_voter_evidence(third.id)?.complete_term >= entry.term
            && (index <= matched_index || earlier_ids.eq(current_ids))
            && header.membership.find_member(follower.id).is_some())
        .then_some((entry, header))
    }

    fn has_unapplied_membership_change(&self) -> bool {
        let entries = self.raft.list_entries_after(self.applied.entry.index, None);
        entries.iter().any(|entry| entry.is_membership_change)
    }

    /// Requires that the log retains `index`. Returns `None` if an earlier process has replaced that header.
    fn find_header_at(&self, index: u64) -> Option<&ReplicaHeader> {
        let entries = self.raft.get_stored_log().iter_entries_after(index);
        let mut applied_entries = entries.zip(index + 1..=self.applied.entry.index);
        let Some((_, change_index)) = applied_entries.find(|(entry, _)| {
            codec::decode(&entry.data).is_ok_and(|command: Command| command.is_reconfiguration())
        }) else {
            return Some(&self.header);
        };
        self.tail.replaced_headers.get(&change_index)
    }

    /// Call before the applied entry changes the header.
    pub(super) fn retain_replaced_header(&mut self) {
        let (headers, base_index) = (&mut self.tail.replaced_headers, self.raft.get_log_base().index);
        headers.retain(|&index, _| index > base_index);
        headers.insert(self.applied.entry.index, self.header.clone());
    }

    /// Returns the index after which this leader must retain the log for a tail, unless it has dropped that already.
    pub(super) fn find_tail_retention_index(&self) -> Option<u64> {
        self.leadership.as_ref()?;
        let membership = &self.header.membership;
        let held_indexes = membership.iter_voters().filter(|voter| voter.id != self.header.replica_id);
        let shared_index = held_indexes
            .map(|voter| self.compute_held_index(voter.id))
            .fold(self.compute_two_voter_index(), u64::max);
        let incoming_index =
            membership.find_role(Role::Incoming).map(|voter| self.get_matched_index(voter.id));
        incoming_index
            .into_iter()
            .chain([shared_index])
            .filter(|&index| index >= self.raft.get_log_base().index)
            .min()
    }

    /// Whether a voter has a tail, or would need one if another failed now.
    fn may_need_tail(&self, context: &ReplicaContext, follower: &Follower) -> bool {
        let state = self.get_follower_state(follower.member.id);
        follower.member.role == Role::Voter
            && (state == FollowerState::TailGranted
                || Self::find_live_member(context, &follower.member).is_some()
                    && (state == FollowerState::Unmatched || self.is_far_behind(context, follower)))
    }

    /// A tail takes no split without a [preparation](super::prepared_split). An uncommitted one would therefore stop the
    /// shard if a complete voter failed.
    pub(super) fn is_split_blocked_by_tail(&self, context: &ReplicaContext) -> bool {
        self.iter_followers().any(|follower| self.may_need_tail(context, follower))
    }

    /// Whether the source of a move must keep its vote, because a tail builds on its rows or may have to, and the target
    /// cannot replace those yet.
    pub(super) fn is_move_source_needed_by_tail(&self, context: &ReplicaContext, source: &Member) -> bool {
        let incoming = self.header.membership.find_role(Role::Incoming);
        let Some(target) = incoming.and_then(|incoming| self.find_follower(incoming.id)) else {
            return false;
        };
        let required_index =
            (self.iter_followers().filter_map(|follower| follower.progress.find_granted_index()))
                .fold(self.raft.get_reconfiguration_index().max(self.raft.get_log_base().index), u64::max);
        target.member.id.get_node_id() != source.id.get_node_id()
            && self.iter_followers().any(|follower| self.may_need_tail(context, follower))
            && (target.progress.has_tail_grant() || self.get_matched_index(target.member.id) < required_index)
    }
}
