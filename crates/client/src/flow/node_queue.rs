//! Sheds part of the requests for one node whose own link is congested.
//!
//! The window ignores a minority of delayed answers, so that healthy shards stay unaffected. The node cannot help
//! itself either, because a rejection takes as many packets as a reply.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use super::delay::{RecentDelay, TARGET_DELAY};

/// Above the target of the window, which handles the congestion that all nodes share.
const MAX_UNLIMITED_DELAY: Duration = TARGET_DELAY.saturating_mul(2);

#[derive(Default)]
pub(crate) struct NodeQueue {
    latest: RecentDelay,
    /// Of an answer that arrived before a later answer's request was sent. One stall cannot delay both.
    earlier_delay: Duration,
    /// Becomes `earlier_delay` when such an answer arrives.
    candidate: RecentDelay,
}

impl NodeQueue {
    pub fn record_answer(&mut self, now: MonotonicTime, sent_at: MonotonicTime, queueing_delay: Duration) {
        self.latest = RecentDelay { duration: queueing_delay, measured_at: now };
        if sent_at >= self.candidate.measured_at {
            self.earlier_delay = std::mem::replace(&mut self.candidate, self.latest).get_duration(sent_at);
        }
    }

    /// Returns the share of new calls to reject. It is proportional, so clients need not agree on a state.
    pub fn find_rejected_share(&self, now: MonotonicTime) -> Option<f64> {
        let delay = Some(self.earlier_delay).filter(|&delay| delay > MAX_UNLIMITED_DELAY)?;
        Some(1.0 - MAX_UNLIMITED_DELAY.div_duration_f64(delay.min(self.latest.get_duration(now))).min(1.0))
    }
}
