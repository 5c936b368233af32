//! Measures in bytes how far a follower trails its leader, which selects its window of appends.

use super::FollowerProgress;
use crate::consensus::{LogProgress, MAX_APPEND_BYTES, MAX_INFLIGHT_APPEND_COUNT};
use crate::log_store::LogStore;

const PACED_INFLIGHT_APPEND_COUNT: usize = 2;
/// For a lagging follower that is not paced. Its appends are full, so this is 1 MiB.
const UNPACED_INFLIGHT_APPEND_COUNT: usize = 16;
/// A follower has caught up when one window holds all committed entries that were not sent to it.
const CAUGHT_UP_LAG_BYTES: usize = PACED_INFLIGHT_APPEND_COUNT * MAX_APPEND_BYTES as usize;
/// A follower that has missed no append stays unpaced up to this lag, so it recovers from a slow sync at once.
const MAX_LIVE_LAG_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Lag {
    /// The follower receives entries as they are proposed.
    #[default]
    None,
    /// It is down or far behind, and its entries count as repair.
    Paced,
    /// It is down or far behind, but commits wait for it, or it lacks only writes since its return.
    Unpaced,
}

impl FollowerProgress {
    /// A follower that has the entries that it missed is not paced: it could never catch up if the later ones were
    /// written faster than its pace. `is_blocked` says that its appends wait for the link.
    pub(super) fn update_lag(
        &mut self,
        is_live: bool,
        is_blocked: bool,
        progress: LogProgress,
        log: &LogStore,
        commit_index: u64,
    ) {
        let is_streaming = self.lag == Lag::None && progress.is_pipelined;
        let max_lag_bytes = if is_streaming { MAX_LIVE_LAG_BYTES } else { CAUGHT_UP_LAG_BYTES };
        // Every shard on a slow link could otherwise have the live lag, and all their commits would wait for the sum.
        self.is_behind_slow_link = is_blocked
            && self.is_stalled()
            && log.exceeds_size(progress.matched_index + 1..commit_index + 1, CAUGHT_UP_LAG_BYTES);
        let is_lagging = !is_live
            || self.is_behind_slow_link
            || log.exceeds_size(progress.next_index..commit_index + 1, max_lag_bytes);
        if is_live && (is_lagging || !progress.is_pipelined) {
            self.resume_index = self.resume_index.map(|index| index.max(progress.matched_index));
            self.last_missed_index.get_or_insert(commit_index);
        } else {
            (self.resume_index, self.last_missed_index, self.snapshot_round_count) = (None, None, 0);
        }
        let lacks_missed_entry = self.last_missed_index.is_none_or(|index| progress.next_index <= index);
        self.lag = match (is_lagging, lacks_missed_entry) {
            (false, _) => Lag::None,
            (true, true) => Lag::Paced,
            (true, false) => Lag::Unpaced,
        };
    }

    /// Lasts until the next [`FollowerProgress::update_lag`].
    pub(super) fn suspend_pacing(&mut self) {
        if self.lag == Lag::Paced {
            self.lag = Lag::Unpaced;
        }
    }

    pub(super) fn get_max_inflight_append_count(&self) -> usize {
        match self.lag {
            Lag::None => MAX_INFLIGHT_APPEND_COUNT,
            Lag::Paced => PACED_INFLIGHT_APPEND_COUNT,
            Lag::Unpaced => UNPACED_INFLIGHT_APPEND_COUNT,
        }
    }
}
