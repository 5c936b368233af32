//! Tells a second process with a peer's ID, such as one on a copy of its directory, from a restart.
//!
//! Only the process at the registered address receives heartbeats, so only it can echo them. An echo answers one
//! sender. Answering the other process too would take heartbeats from the one that holds the leases.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use crate::heartbeat::Echo;
use crate::{HEARTBEAT_INTERVAL, Incarnation};

/// A process counts as running for this long after its latest echo.
const ECHO_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(10);
/// Delayed heartbeats of a restarted peer interleave for less than this.
const MIN_OVERLAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct DuplicateDetector {
    /// The process that has echoed the latest heartbeat, and that heartbeat's send time.
    reachable: Option<(Incarnation, MonotonicTime)>,
    /// The first and the latest time of a run of refused heartbeats.
    overlap: Option<(MonotonicTime, MonotonicTime)>,
}

impl DuplicateDetector {
    pub fn admit_heartbeat(&mut self, now: MonotonicTime, sender: Incarnation, echo: Option<Echo>) -> bool {
        let echoed_at = echo.map(|echo| echo.sent_at).filter(|&sent_at| sent_at <= now);
        if echoed_at > self.reachable.map(|(_, time)| time) {
            self.reachable = echoed_at.map(|time| (sender, time));
        }
        if self.reachable.is_none_or(|(reachable, time)| reachable == sender || now - time >= ECHO_TIMEOUT) {
            return true;
        }
        let current = self.overlap.filter(|&(_, latest)| now - latest < MIN_OVERLAP);
        self.overlap = Some((current.map_or(now, |(first, _)| first), now));
        false
    }

    pub fn is_duplicated(&self, now: MonotonicTime) -> bool {
        self.overlap
            .is_some_and(|(first, latest)| latest - first >= MIN_OVERLAP && now - latest < MIN_OVERLAP)
    }
}
