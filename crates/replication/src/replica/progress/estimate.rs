//! Estimates what a leader has yet to send to its followers.

use zonemeta_storage::ExportSpan;

use super::Lag;
use crate::membership::{Member, Role};
use crate::replica::leadership::Follower;
use crate::{Replica, ReplicaContext, row_keys};

impl Replica {
    /// Returns an upper estimate of the snapshots and missed entries that live followers lack.
    pub fn estimate_repair_bytes(&self, context: &ReplicaContext) -> u64 {
        self.iter_followers()
            .filter(|follower| Self::find_live_member(context, &follower.member).is_some())
            .map(|follower| self.estimate_follower_bytes(context, follower))
            .sum()
    }

    /// Whether `member` is a learner, or replaces a lost disk.
    pub(in crate::replica) fn is_new_replica(&self, member: &Member) -> bool {
        member.role == Role::Learner || self.find_rebuilding_voter() == Some(member)
    }

    fn estimate_follower_bytes(&self, context: &ReplicaContext, follower: &Follower) -> u64 {
        if let Some(size_bytes) = follower.progress.find_sender().and_then(|sender| sender.remaining_bytes) {
            return size_bytes;
        }
        if follower.progress.needs_snapshot() {
            // The follower has not reported the state of its rows yet. A new one usually has none.
            let is_new = self.is_new_replica(&follower.member);
            let first_sequence = self.history.find_first_sequence().filter(|_| !is_new);
            let spans = row_keys::list_spans(&self.header.descriptor).into_iter();
            let spans = spans.map(|(start, end)| ExportSpan { start, end, first_sequence });
            return spans.map(|span| context.engine.estimate_export_bytes(&span)).sum();
        }
        let log = self.raft.get_stored_log();
        let index =
            self.get_matched_index(follower.member.id).clamp(log.get_base().index, log.get_last_index());
        let missed_count = if follower.progress.lag == Lag::None { 0 } else { log.get_last_index() - index };
        log.get_size_bytes() as u64 * missed_count / (log.get_last_index() - log.get_base().index).max(1)
    }
}
