//! Classifies a follower for the decisions of its leader.

use super::{FollowerProgress, Lag};
use crate::membership::Member;
use crate::{Replica, ReplicaContext, ReplicaId};

/// A follower is *caught up* if it receives entries as they are proposed. It is *up to date* if only entries in flight
/// separate it from the commit index. Neither implies the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::replica) enum FollowerState {
    /// Caught up and up to date.
    InSync,
    /// Caught up, but its acknowledgements take longer than its round trip and its syncs explain.
    Slow,
    /// Up to date, but down, or behind a burst of entries that were not sent to it yet.
    Interrupted,
    /// Down or far behind, and not up to date.
    Lagging,
    /// Not known to lag, but it has acknowledged none of the retained entries to this leader.
    Unmatched,
    /// The leader has granted it a tail, so its acknowledgements say nothing about its rows.
    TailGranted,
}

impl FollowerState {
    pub fn is_caught_up(self) -> bool {
        matches!(self, FollowerState::InSync | FollowerState::Slow)
    }

    pub fn is_up_to_date(self) -> bool {
        matches!(self, FollowerState::InSync | FollowerState::Interrupted)
    }
}

impl FollowerProgress {
    /// `base_index` precedes the leader's retained entries.
    fn get_state(&self, matched_index: u64, base_index: u64, commit_index: u64) -> FollowerState {
        if self.tail_grant.is_some() {
            return FollowerState::TailGranted;
        }
        let is_matched = matched_index >= base_index;
        let is_up_to_date = is_matched && (matched_index >= commit_index || self.latency.is_expected());
        match (self.lag, is_up_to_date) {
            (Lag::None, true) => FollowerState::InSync,
            (Lag::None, false) if is_matched => FollowerState::Slow,
            (Lag::None, false) => FollowerState::Unmatched,
            (Lag::Paced | Lag::Unpaced, true) => FollowerState::Interrupted,
            (Lag::Paced | Lag::Unpaced, false) => FollowerState::Lagging,
        }
    }
}

impl Replica {
    /// Returns `Unmatched` unless this replica leads, and `id` is one of its followers.
    pub(in crate::replica) fn get_follower_state(&self, id: ReplicaId) -> FollowerState {
        let (base_index, commit_index) = (self.raft.get_log_base().index, self.raft.get_commit_index());
        self.find_follower(id).map_or(FollowerState::Unmatched, |follower| {
            follower.progress.get_state(self.get_matched_index(id), base_index, commit_index)
        })
    }

    /// Whether `voter` is this replica, or a follower that is `InSync` and has not failed since the last advance.
    pub(in crate::replica) fn is_voter_in_sync(&self, context: &ReplicaContext, voter: &Member) -> bool {
        voter.id == self.header.replica_id
            || Self::find_live_member(context, voter).is_some()
                && self.get_follower_state(voter.id) == FollowerState::InSync
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_liveness::PeerView;

    use super::FollowerState::*;
    use super::*;

    const BASE_INDEX: u64 = 10;
    const COMMIT_INDEX: u64 = 20;

    #[test]
    fn classify_a_follower_by_its_lag_its_matched_index_and_its_latency() {
        for (lag, matched_index, has_expected_latency, expected_state) in [
            (Lag::None, COMMIT_INDEX, false, InSync),
            (Lag::None, BASE_INDEX, true, InSync),
            (Lag::None, COMMIT_INDEX - 1, false, Slow),
            (Lag::None, BASE_INDEX - 1, true, Unmatched),
            (Lag::Paced, COMMIT_INDEX, false, Interrupted),
            (Lag::Unpaced, BASE_INDEX, true, Interrupted),
            (Lag::Unpaced, COMMIT_INDEX - 1, false, Lagging),
            (Lag::Paced, BASE_INDEX - 1, true, Lagging),
        ] {
            let mut progress = FollowerProgress { lag, ..FollowerProgress::default() };
            if has_expected_latency {
                progress.update_latency(Default::default(), Some(&PeerView::default()), 0, 0);
            }
            let state = progress.get_state(matched_index, BASE_INDEX, COMMIT_INDEX);
            assert_eq!(state, expected_state, "lag={lag:?}, matched_index={matched_index}");
        }
    }

    #[test]
    fn end_a_tail_grant_only_at_the_granted_index() {
        let mut progress = FollowerProgress::default();
        progress.renew_tail_grant(COMMIT_INDEX, 0);
        for (held_index, expected_state) in [(COMMIT_INDEX - 1, TailGranted), (COMMIT_INDEX, InSync)] {
            assert_eq!(progress.end_tail_grant(held_index), expected_state == InSync);
            assert_eq!(progress.get_state(COMMIT_INDEX, BASE_INDEX, COMMIT_INDEX), expected_state);
        }
    }
}
