//! Tells a fault of this node's own network from one elsewhere.
//!
//! A fault in another zone affects about half of a node's links, and a fault at the node all of them. A rate limit
//! delays only the busy links. It shows when they lead to both other voters of a shard, which are in different zones.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use crate::{HEARTBEAT_INTERVAL, PeerView};

/// A link is lossy from this many gaps in 3.2 s of heartbeats. A loss of 20% reaches it in about a second, and a loss
/// of 1% rarely.
pub(crate) const LOSSY_GAP_COUNT: u8 = 4;
/// After it has shared a peer's loss, a node keeps supporting lossy peers for this long. Loss everywhere then causes no
/// election when it ends.
const LOSS_RECOVERY_TIME: Duration = Duration::from_secs(5);
/// A node is congested once its local delay has exceeded this, and a multiple of its peers' median, for some time.
const CONGESTED_DELAY: Duration = Duration::from_millis(50);
pub(crate) const CONGESTED_DELAY_FACTOR: u32 = 4;
const MIN_CONGESTION_DURATION: Duration = Duration::from_millis(200);
/// With the interval between reads of the socket, it stays below the 150 ms after which a follower suspects its leader.
const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(120);

#[derive(Default)]
pub(crate) struct NetworkHealth {
    pub is_lossy: bool,
    pub is_congested: bool,
    /// Since when `is_lossy` or `is_congested` has been set.
    pub impaired_since: Option<MonotonicTime>,
    /// The queueing delay that all live links share.
    pub local_delay: Duration,
    /// Whether loss has reached half of the threshold.
    has_loss: bool,
    shared_loss_until: MonotonicTime,
    delayed_since: Option<MonotonicTime>,
    /// Since when `local_delay` has been above zero.
    queued_since: Option<MonotonicTime>,
}

impl NetworkHealth {
    /// Whether a lossy peer is a worse leader than this node.
    pub fn is_loss_free(&self, now: MonotonicTime) -> bool {
        !self.has_loss && now >= self.shared_loss_until
    }

    /// `gap_counts` has one element for each peer that is not silent. See [`crate::WorkerReport::shard_gap_count`].
    pub fn update_loss(
        &mut self,
        now: MonotonicTime,
        peers: &[PeerView],
        gap_counts: &[u8],
        shard_gap_count: u8,
    ) {
        let is_widespread = |min_count| {
            shard_gap_count >= min_count
                || 4 * gap_counts.iter().filter(|&&count| count >= min_count).count() > 3 * gap_counts.len()
        };
        // The lower threshold gives hysteresis, and lets the node notice loss everywhere before any peer is lossy.
        self.has_loss = is_widespread(LOSSY_GAP_COUNT / 2);
        self.is_lossy = self.has_loss && (self.is_lossy || is_widespread(LOSSY_GAP_COUNT));
        if self.has_loss && peers.iter().any(|peer| peer.is_live && peer.is_lossy) {
            self.shared_loss_until = now + LOSS_RECOVERY_TIME;
        }
    }

    pub fn update_impaired_time(&mut self, now: MonotonicTime) {
        self.impaired_since =
            self.impaired_since.or(Some(now)).filter(|_| self.is_lossy || self.is_congested);
    }

    /// Heartbeats yield packets to requests while every link of this node queues.
    pub fn compute_heartbeat_interval(&self) -> Duration {
        (2 * self.local_delay).clamp(HEARTBEAT_INTERVAL, MAX_HEARTBEAT_INTERVAL)
    }

    pub fn update_congestion(&mut self, now: MonotonicTime, peers: &[PeerView]) {
        // A link that is newer than the queue has taken it for its base round trip, and would hide it.
        let queued_since = self.queued_since.unwrap_or(now);
        // The longest queues make every peer down.
        let is_measured = |peer: &PeerView| peer.is_live || !peer.queueing_delay.is_zero();
        let live_peers = || peers.iter().filter(|peer| is_measured(peer) && peer.added_at <= queued_since);
        self.local_delay = live_peers().map(|peer| peer.queueing_delay).min().unwrap_or_default();
        self.queued_since = (!self.local_delay.is_zero()).then_some(queued_since);
        let faster_count =
            live_peers().filter(|peer| peer.local_delay < self.local_delay / CONGESTED_DELAY_FACTOR).count();
        let is_delayed = self.local_delay > CONGESTED_DELAY
            && live_peers().all(|peer| peer.latest_delay > CONGESTED_DELAY / 2)
            && 2 * faster_count > live_peers().count();
        self.delayed_since = self.delayed_since.or(Some(now)).filter(|_| is_delayed);
        self.is_congested = self.delayed_since.is_some_and(|since| now - since >= MIN_CONGESTION_DURATION);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn space_heartbeats_while_every_link_queues() {
        for (local_ms, expected_ms) in [(0, 50), (40, 80), (900, 120)] {
            let health =
                NetworkHealth { local_delay: Duration::from_millis(local_ms), ..NetworkHealth::default() };
            assert_eq!(health.compute_heartbeat_interval().as_millis(), expected_ms);
        }
    }

    #[test]
    fn keep_local_delay_when_a_peer_is_added_behind_the_queue() {
        [10, 300].into_iter().for_each(add_peer_behind_queue);
    }

    fn add_peer_behind_queue(queue_ms: u64) {
        let build_time = |time_s| MonotonicTime::default() + Duration::from_secs(time_s);
        let build_peer = |added_s, delay_ms| PeerView {
            is_live: true,
            added_at: build_time(added_s),
            queueing_delay: Duration::from_millis(delay_ms),
            ..PeerView::default()
        };
        let mut health = NetworkHealth::default();
        health.update_congestion(build_time(1), &[build_peer(0, queue_ms)]);
        health.update_congestion(build_time(3), &[build_peer(0, queue_ms), build_peer(2, 0)]);
        assert_eq!(health.local_delay, Duration::from_millis(queue_ms));
        // The new peer counts once the queue has drained.
        health.update_congestion(build_time(4), &[build_peer(0, 0), build_peer(2, 0)]);
        health.update_congestion(build_time(5), &[build_peer(0, queue_ms), build_peer(2, 0)]);
        assert_eq!(health.local_delay, Duration::ZERO);
    }

    #[test]
    fn take_only_delay_of_every_live_path_for_local() {
        for (peers, expected_ms) in
            [([(true, 0), (true, 100)], 0), ([(true, 10), (true, 100)], 10), ([(false, 0), (true, 10)], 10)]
        {
            let peers = peers.map(|(is_live, delay_ms)| PeerView {
                is_live,
                queueing_delay: Duration::from_millis(delay_ms),
                ..PeerView::default()
            });
            let mut health = NetworkHealth::default();
            health.update_congestion(MonotonicTime::default(), &peers);
            assert_eq!(health.local_delay, Duration::from_millis(expected_ms));
        }
    }
}
