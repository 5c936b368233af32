//! Measures in time how far a follower trails its leader. A count of entries would grow with the rate of writes.

use std::time::Duration;

use zonemeta_liveness::{HEARTBEAT_INTERVAL, PeerView};
use zonemeta_protocol::MonotonicTime;

/// Covers the workers' queues, and the interval between two samples.
const LATENCY_MARGIN: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);
/// Exceeds the queueing delays of an overload, which writing to the standbys would make worse.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct AcknowledgementLatency {
    /// An entry that the follower has not acknowledged, and when the leader had it.
    pending_sample: Option<(u64, MonotonicTime)>,
    /// The latest latency, minus what the round trip and the follower's syncs explain. `None` before the first sample.
    excess: Option<Duration>,
}

impl AcknowledgementLatency {
    /// Call at each tick. `peer` is the follower's node, if it is live.
    pub fn update_sample(
        &mut self,
        now: MonotonicTime,
        peer: Option<&PeerView>,
        matched_index: u64,
        last_index: u64,
    ) {
        let Some(peer) = peer else { return *self = AcknowledgementLatency::default() };
        if matched_index >= last_index {
            return *self = AcknowledgementLatency { pending_sample: None, excess: Some(Duration::ZERO) };
        }
        let &mut (index, started_at) = self.pending_sample.get_or_insert((last_index, now));
        let expected_latency =
            LATENCY_MARGIN + peer.round_trip + 2 * peer.disk.sync_latency.min(STALL_TIMEOUT);
        let excess = (now - started_at).saturating_sub(expected_latency);
        if matched_index >= index {
            (self.pending_sample, self.excess) = (Some((last_index, now)), Some(excess));
        } else if !excess.is_zero() {
            self.excess = self.excess.max(Some(excess));
        }
    }

    pub fn is_expected(&self) -> bool {
        self.excess == Some(Duration::ZERO)
    }

    pub fn is_stalled(&self) -> bool {
        self.excess >= Some(STALL_TIMEOUT)
    }
}
