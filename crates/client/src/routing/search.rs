//! The calls of one route that has no usable leader, and the schedule of their probes.

use std::collections::VecDeque;
use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use crate::keys::CallKey;

/// Probes are spaced by half of the search's age, within these limits. A replica that expects an election
/// holds a probe until the election ends, so the interval rarely delays a failover.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(20);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Search {
    /// The only call that may send.
    pub prober: CallKey,
    /// Oldest first. May name a call twice, and calls that have stopped waiting.
    pub waiters: VecDeque<CallKey>,
    pub next_probe_at: MonotonicTime,
    /// When the first probe was sent.
    started_at: Option<MonotonicTime>,
}

impl Search {
    pub fn new(prober: CallKey) -> Search {
        Search { prober, waiters: VecDeque::new(), next_probe_at: MonotonicTime::default(), started_at: None }
    }

    /// The second probe needs no delay: a failover asks the successor, then the winner of the election.
    pub fn record_probe(&mut self, now: MonotonicTime) {
        match self.started_at {
            None => self.started_at = Some(now),
            Some(started_at) => {
                self.next_probe_at =
                    now + ((now - started_at) / 2).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
            }
        }
    }
}
