//! The phases of the snapshot that a leader sends to one follower.

use zonemeta_protocol::MonotonicTime;

use super::FollowerProgress;
use crate::replica::snapshot_sender::SnapshotSender;

#[derive(Default)]
pub(super) enum SnapshotPhase {
    #[default]
    Inactive,
    /// It has waited for a permit since that time.
    Queued(MonotonicTime),
    Sending(Box<SnapshotSender>),
}

impl FollowerProgress {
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

    /// Whether no snapshot was refused or has timed out in this term, and none was sent since the follower last caught up.
    pub fn is_first_snapshot(&self) -> bool {
        self.snapshot_round_count == 0 && self.next_offer_at == MonotonicTime::default()
    }

    pub fn find_queueing_time(&self) -> Option<MonotonicTime> {
        if let SnapshotPhase::Queued(time) = self.snapshot { Some(time) } else { None }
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
        let queued_at = self.find_queueing_time().unwrap_or(now);
        self.snapshot = if is_queued { SnapshotPhase::Queued(queued_at) } else { SnapshotPhase::Inactive };
        is_queued
    }

    pub fn start_snapshot(&mut self, sender: SnapshotSender) {
        assert!(
            matches!(self.snapshot, SnapshotPhase::Queued(_)) && self.resume_index.is_none(),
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
}
