//! A leader's record of one follower's progress, and all its transitions. Decisions read its [`FollowerState`].

mod estimate;
mod lag;
mod latency;
mod pacing;
mod snapshot;
mod state;
mod tail_grant;

use zonemeta_liveness::PeerView;
use zonemeta_protocol::MonotonicTime;

use self::lag::Lag;
use self::latency::AcknowledgementLatency;
use self::snapshot::SnapshotPhase;
pub(super) use self::state::FollowerState;
use self::tail_grant::TailGrant;
use crate::consensus::LogProgress;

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
    /// Whether the follower lacks committed entries that its link takes over a second to deliver.
    pub is_behind_slow_link: bool,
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

    pub fn assert_invariants(&self, progress: LogProgress, commit_index: u64, last_index: u64) {
        let (retained_index, last_missed_index) = (self.find_retained_index(), self.last_missed_index);
        assert!(
            progress.matched_index <= last_index && retained_index <= Some(last_index),
            "{progress:?} or retained_index {retained_index:?} is above last_index {last_index}"
        );
        let granted_index = self.find_granted_index();
        assert!(
            last_missed_index.max(granted_index) <= Some(commit_index),
            "last_missed_index {last_missed_index:?} or granted_index {granted_index:?} is above commit_index {commit_index}"
        );
    }
}
