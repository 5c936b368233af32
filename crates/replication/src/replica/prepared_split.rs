//! Splits a shard that lacks a voter, without an interval in which another voter's failure would stop either half.
//!
//! Such a split may have to commit on the standbys, which the child inherits, or on a [tail](super::tail). The child's rows
//! must still be in two zones. So the leader first appends a *preparation* with the same arguments, and appends the split
//! directly after it only if two complete voters hold that. Any other entry in that position cancels the split.
//!
//! A voter that holds only the preparation has every row of the child. Once it learns the ID of the committed split, it
//! restores that entry from the preparation, and applies it like any voter that holds a [split](super::split).

use zonemeta_protocol::{Feature, Position, ShardId, codec};
use zonemeta_storage::StorageResult;

use super::Replica;
use super::tail::{RETRANSMISSION_INTERVAL, TailMessage};
use crate::command::Command;
use crate::consensus::RaftRole;
use crate::log_record::{EntryId, StoredEntry};
use crate::quorum::StandbyPhase;
use crate::snapshot::SnapshotOffer;
use crate::{ReplicaContext, ReplicaId};

impl Replica {
    pub(super) fn needs_split_preparation(&self, context: &ReplicaContext) -> bool {
        let membership = &self.header.membership;
        Feature::PreparedSplits.is_enabled(context.cluster_version)
            && !(membership.standbys.is_empty()
                && membership.iter_voters().all(|voter| self.is_voter_in_sync(context, voter)))
    }

    /// Whether a split now would leave the shard writable through the failure of a complete voter.
    pub(super) fn can_split_beside_missing_voter(&self, context: &ReplicaContext) -> bool {
        match self.needs_split_preparation(context) {
            true => {
                !self.has_granted_tail()
                    && self
                        .header
                        .membership
                        .get_standby_phase()
                        .is_none_or(|phase| phase == StandbyPhase::Voting)
            }
            false => !self.is_split_blocked_by_tail(context),
        }
    }

    /// Whether the log has an unapplied split without a preparation. If a tail committed it, only this replica might have
    /// the child's rows.
    pub(super) fn has_unprepared_split(&self) -> bool {
        let entries = self.raft.list_entries_after(self.applied.entry.index, None);
        entries.iter().zip(self.applied.entry.index..).any(|(entry, previous_index)| {
            matches!(codec::decode(&entry.data), Ok(Command::Split { .. }))
                && self.find_prepared_split(previous_index).is_none()
        })
    }

    /// Tells each follower with a split in its tail to give up the child's range, because the child needs a replica there.
    /// Returns whether one has not answered yet.
    pub(super) fn tick_split_notices(&mut self, context: &mut ReplicaContext) -> bool {
        let Some(&EntryId { index, .. }) = self.header.split_entries.last() else { return false };
        let followers = self.iter_followers().filter(|follower| {
            follower.progress.needs_split_notice(index)
                && Feature::PreparedSplits.is_enabled(context.cluster_version)
                && Self::find_live_member(context, &follower.member).is_some()
        });
        let follower_ids = Vec::from_iter(followers.map(|follower| follower.member.id));
        for &id in &follower_ids {
            if self.get_matched_index(id) >= index && self.tail.split_notice_at <= context.now.monotonic {
                self.tail.split_notice_at = context.now.monotonic + RETRANSMISSION_INTERVAL;
                let offer = self.build_snapshot_offer(id, 0, 0);
                self.send_tail_message(context, id, TailMessage::SplitNotice(Box::new(offer)));
            }
        }
        !follower_ids.is_empty()
    }

    /// A complete replica applies the split itself, and so does one that is installing an earlier snapshot.
    pub(super) fn handle_split_notice(
        &mut self,
        context: &mut ReplicaContext,
        leader: ReplicaId,
        offer: &SnapshotOffer,
    ) -> StorageResult<()> {
        let range_end = &offer.header.descriptor.range.end;
        if *range_end < self.header.descriptor.range.end
            && self.is_awaiting_rows()
            && self.is_header_applied()
        {
            // Its installation would replace the rows of the child.
            self.snapshot_receiver = None;
            self.skip_splits(context, offer)?;
        }
        if let Some(&EntryId { index, .. }) = self.header.split_entries.last() {
            self.send_tail_message(context, leader, TailMessage::SplitAcceptance { index });
        }
        Ok(())
    }

    /// Returns the index of the entry that will be the split, or cancel it.
    pub(super) fn propose_split_preparation(&mut self, child_id: ShardId, start: Position) -> u64 {
        self.propose_command(&Command::PrepareSplit { child_id, start }) + 1
    }

    /// Returns the split that the retained entry at `index` prepares.
    pub(super) fn find_prepared_split(&self, index: u64) -> Option<Command<'static>> {
        if !(self.raft.get_log_base().index + 1..=self.raft.get_last_index()).contains(&index) {
            return None;
        }
        match codec::decode(&self.raft.list_entries_after(index - 1, Some(0)).first()?.data) {
            Ok(Command::PrepareSplit { child_id, start }) => Some(Command::Split { child_id, start }),
            _ => None,
        }
    }

    /// Returns the last entry that the log and its checkpoints may omit.
    pub(super) fn get_last_droppable_index(&self) -> u64 {
        self.applied.entry.index - u64::from(self.is_split_prepared)
    }

    /// Call after entries are applied, before a snapshot can replace the preparation in any follower's log.
    pub(super) fn decide_prepared_split(&mut self) {
        let EntryId { term, index } = self.applied.entry;
        if !self.is_split_prepared || !self.is_leading_term(term) || self.raft.get_last_index() > index {
            return;
        }
        let is_on_two_voters = self.compute_released_index() >= index && !self.has_granted_tail();
        match self.find_prepared_split(index).filter(|_| is_on_two_voters) {
            Some(split) => self.raft.propose_command(&split),
            None => self.raft.propose_empty_entry(),
        };
    }

    /// Appends and commits `split_entry`, which is a committed split, if the log has its preparation. Returns whether it has.
    pub(super) fn restore_prepared_split(&mut self, split_entry: EntryId) -> bool {
        if !self.data.is_complete() || split_entry.index <= self.applied.entry.index {
            return false;
        }
        let previous = EntryId { index: split_entry.index - 1, ..split_entry };
        let split = self.find_prepared_split(previous.index).filter(|_| self.raft.contains_entry(previous));
        let Some(split) = split else { return false };
        // A leader or a candidate that lacks a committed entry is outdated.
        if self.raft.get_role() != RaftRole::Follower {
            self.raft.become_follower(self.raft.get_term());
            self.leadership = None;
        }
        let data = codec::encode_stored(&split).into();
        let entry = StoredEntry { term: split_entry.term, is_membership_change: false, data };
        self.raft.copy_entries(previous, &[entry], split_entry.index)
    }
}
