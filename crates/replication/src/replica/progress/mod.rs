//! A leader's record of one follower's progress, and all its transitions. Decisions read its [`FollowerState`].

mod estimate;
mod latency;
mod pacing;
mod state;
mod tail_grant;

use zonemeta_liveness::PeerView;
use zonemeta_protocol::MonotonicTime;

use self::latency::AcknowledgementLatency;
pub(super) use self::state::FollowerState;
pub(super) use self::tail_grant::GrantKind;
use self::tail_grant::TailGrant;
use crate::consensus::{LogProgress, MAX_APPEND_BYTES, MAX_INFLIGHT_APPEND_COUNT};
use crate::log_store::LogStore;
use crate::replica::snapshot_sender::SnapshotSender;

const PACED_INFLIGHT_APPEND_COUNT: usize = 2;
/// For a lagging follower that is not paced. Its appends are full, so this is 1 MiB.
const UNPACED_INFLIGHT_APPEND_COUNT: usize = 16;
/// A follower has caught up when one window holds all committed entries that were not sent to it.
const CAUGHT_UP_LAG_BYTES: usize = PACED_INFLIGHT_APPEND_COUNT * MAX_APPEND_BYTES as usize;
/// A follower that has missed no append stays unpaced up to this lag, so it recovers from a slow sync at once.
const MAX_LIVE_LAG_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Lag {
    /// The follower receives entries as they are proposed.
    #[default]
    None,
    /// It is down or far behind, and its entries count as repair.
    Paced,
    /// It is down or far behind, but commits wait for it, or it lacks only writes since its return.
    Unpaced,
}

#[derive(Default)]
enum SnapshotPhase {
    #[default]
    Inactive,
    /// The worker has no permit for another snapshot.
    Queued,
    Sending(Box<SnapshotSender>),
}

/// What the leader has learned in its term about the follower's rows. It only increases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RowEvidence {
    #[default]
    Unknown,
    /// It has answered, and only as incomplete.
    Missing,
    /// It replaces a lost disk, and this leader has confirmed its promotion before its rebuild ended.
    Rebuilding,
    /// It has been complete.
    Present,
}

#[derive(Default)]
pub(super) struct FollowerProgress {
    lag: Lag,
    latency: AcknowledgementLatency,
    tail_grant: Option<TailGrant>,
    row_evidence: RowEvidence,
    /// The last entry that the follower missed. Later ones are live writes, which repair does not pace.
    last_missed_index: Option<u64>,
    snapshot: SnapshotPhase,
    /// The snapshots that the follower has received since it was last caught up.
    snapshot_round_count: u32,
    next_offer_at: MonotonicTime,
    /// The follower's last index, from the end of its snapshot until it has caught up with the log.
    resume_index: Option<u64>,
}

impl FollowerProgress {
    pub fn get_row_evidence(&self) -> RowEvidence {
        self.row_evidence
    }

    pub fn add_row_evidence(&mut self, evidence: RowEvidence) {
        self.row_evidence = self.row_evidence.max(evidence);
    }

    /// Call at each tick. `peer` is the follower's node, if it is live.
    pub fn update_latency(
        &mut self,
        now: MonotonicTime,
        peer: Option<&PeerView>,
        matched_index: u64,
        last_index: u64,
    ) {
        self.latency.update_sample(now, peer, matched_index, last_index);
    }

    /// Whether the follower's acknowledgements take longer than an overload explains.
    pub fn is_stalled(&self) -> bool {
        self.latency.is_stalled()
    }

    /// A follower that has the entries that it missed is not paced: it could never catch up if the later ones were
    /// written faster than its pace.
    fn update_lag(&mut self, is_live: bool, progress: LogProgress, log: &LogStore, commit_index: u64) {
        let is_streaming = self.lag == Lag::None && progress.is_pipelined;
        let max_lag_bytes = if is_streaming { MAX_LIVE_LAG_BYTES } else { CAUGHT_UP_LAG_BYTES };
        let is_lagging = !is_live || log.exceeds_size(progress.next_index..commit_index + 1, max_lag_bytes);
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
    fn suspend_pacing(&mut self) {
        if self.lag == Lag::Paced {
            self.lag = Lag::Unpaced;
        }
    }

    fn get_max_inflight_append_count(&self) -> usize {
        match self.lag {
            Lag::None => MAX_INFLIGHT_APPEND_COUNT,
            Lag::Paced => PACED_INFLIGHT_APPEND_COUNT,
            Lag::Unpaced => UNPACED_INFLIGHT_APPEND_COUNT,
        }
    }

    /// Returns the index after which the log must be retained. A snapshot is useless without the later entries.
    pub fn find_retained_index(&self) -> Option<u64> {
        self.find_sender().map(SnapshotSender::get_log_index).or(self.resume_index)
    }

    /// Whether a snapshot is queued or being sent.
    pub fn needs_snapshot(&self) -> bool {
        !matches!(self.snapshot, SnapshotPhase::Inactive)
    }

    pub fn get_snapshot_round_count(&self) -> u32 {
        self.snapshot_round_count
    }

    pub fn find_sender(&self) -> Option<&SnapshotSender> {
        if let SnapshotPhase::Sending(sender) = &self.snapshot { Some(sender) } else { None }
    }

    pub fn find_sender_mut(&mut self) -> Option<&mut SnapshotSender> {
        if let SnapshotPhase::Sending(sender) = &mut self.snapshot { Some(sender) } else { None }
    }

    /// Returns whether a snapshot is now queued. None is during another, or for a follower that cannot take it.
    pub fn queue_snapshot(&mut self, is_live: bool, now: MonotonicTime) -> bool {
        self.resume_index = None;
        if self.find_sender().is_some() {
            return false;
        }
        let is_queued = is_live && self.next_offer_at <= now;
        self.snapshot = if is_queued { SnapshotPhase::Queued } else { SnapshotPhase::Inactive };
        is_queued
    }

    pub fn start_snapshot(&mut self, sender: SnapshotSender) {
        assert!(
            matches!(self.snapshot, SnapshotPhase::Queued) && self.resume_index.is_none(),
            "the snapshot at index {} was not queued; the retained index is {:?}",
            sender.get_log_index(),
            self.find_retained_index()
        );
        self.snapshot = SnapshotPhase::Sending(Box::new(sender));
    }

    /// The follower continues with the entries after the snapshot's.
    pub fn finish_snapshot(&mut self) {
        let sender = self.abort_snapshot().expect("only a snapshot that is being sent can finish");
        self.resume_index = Some(sender.get_log_index());
        self.snapshot_round_count += u32::from(sender.is_acknowledged());
    }

    /// Returns `None` and changes nothing if no snapshot is being sent.
    pub fn abort_snapshot(&mut self) -> Option<Box<SnapshotSender>> {
        self.find_sender()?;
        if let SnapshotPhase::Sending(sender) = std::mem::take(&mut self.snapshot) {
            Some(sender)
        } else {
            None
        }
    }

    pub fn delay_next_offer(&mut self, offer_at: MonotonicTime) {
        self.next_offer_at = offer_at;
    }

    pub fn assert_invariants(&self, progress: LogProgress, commit_index: u64, last_index: u64) {
        let (retained_index, last_missed_index) = (self.find_retained_index(), self.last_missed_index);
        assert!(
            progress.matched_index <= last_index && retained_index <= Some(last_index),
            "{progress:?} or retained_index {retained_index:?} is above last_index {last_index}"
        );
        let granted_index = self.tail_grant.as_ref().map(|grant| grant.index);
        assert!(
            last_missed_index.max(granted_index) <= Some(commit_index),
            "last_missed_index {last_missed_index:?} or granted_index {granted_index:?} is above commit_index {commit_index}"
        );
    }
}
