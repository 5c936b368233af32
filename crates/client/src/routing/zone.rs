//! What a client knows about the nodes of one zone together: their distance, their failure and their handshakes.

use std::collections::VecDeque;
use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use crate::flow::distance::Distance;
use crate::keys::{PeerIndex, RouteKey};

/// After this many nodes have failed with no answer from their zone in between, the others are suspect too. Finding
/// each of 200 silent nodes would cost a delayed request, a ping, a copy and later a handshake.
const SUSPECT_FAILURE_COUNT: u32 = 3;
/// The handshakes of a starting fleet then proceed as fast as the nodes finish them, with short queues.
const MAX_PENDING_DIAL_COUNT: usize = 4;
/// Spreads the handshakes with a returned zone of 200 nodes over eight seconds.
const BACKGROUND_DIAL_INTERVAL: Duration = Duration::from_millis(40);
const SUSPECT_BACKGROUND_DIAL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Zone {
    /// `None` for a seed endpoint, which is a zone of its own.
    pub name: Option<String>,
    pub distance: Distance,
    /// The nodes that have become suspect since the zone's latest answer.
    pub failure_count: u32,
    pub answered_at: MonotonicTime,
    /// When the zone last became suspect.
    pub suspected_at: MonotonicTime,
    /// The routes that wait for [`Zone::has_dial_capacity`].
    pub dial_waiters: VecDeque<RouteKey>,
    /// Each with the time from which it counts as silent, and no longer as pending.
    pending_dials: Vec<(PeerIndex, MonotonicTime)>,
    background_dialed_at: MonotonicTime,
}

impl Zone {
    pub fn new(name: Option<String>) -> Zone {
        Zone { name, ..Zone::default() }
    }

    pub fn record_failure(&mut self, now: MonotonicTime) {
        self.failure_count += 1;
        if self.failure_count == SUSPECT_FAILURE_COUNT {
            self.suspected_at = now;
        }
    }

    pub fn is_suspect(&self) -> bool {
        self.failure_count >= SUSPECT_FAILURE_COUNT
    }

    pub fn has_dial_capacity(&mut self, now: MonotonicTime) -> bool {
        self.pending_dials.retain(|&(_, expires_at)| now < expires_at);
        self.pending_dials.len() < MAX_PENDING_DIAL_COUNT
    }

    pub fn start_dial(&mut self, peer: PeerIndex, expires_at: MonotonicTime) {
        self.pending_dials.push((peer, expires_at));
    }

    pub fn finish_dial(&mut self, peer: PeerIndex) {
        self.pending_dials.retain(|&(other, _)| other != peer);
    }

    /// Returns whether a dial that no call waits for is due, and starts the next interval if so.
    pub fn take_background_dial(&mut self, now: MonotonicTime) -> bool {
        let interval =
            if self.is_suspect() { SUSPECT_BACKGROUND_DIAL_INTERVAL } else { BACKGROUND_DIAL_INTERVAL };
        let is_due = now - self.background_dialed_at >= interval
            && self.has_dial_capacity(now)
            && self.pending_dials.is_empty();
        if is_due {
            self.background_dialed_at = now;
        }
        is_due
    }
}
