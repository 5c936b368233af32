//! Trades latency for packets and syncs while the processor or the network is short of capacity.
//!
//! A packet, a sync and a log entry each have a fixed cost, which varies tenfold between machines. The node therefore
//! measures its workers' load and its network's queueing delay, and not its message rate. Each interval is a fixed
//! function of those two estimates. Longer intervals lower both, so they settle where the batches are just large
//! enough, and no state outlasts its cause. docs/design/flow-control.md describes the whole design.

mod cycle;
mod processor;

use std::time::Duration;

use zonemeta_liveness::{LivenessView, PeerView};
pub(crate) use zonemeta_protocol::LoadEstimator;
use zonemeta_protocol::{MAX_CONGESTED_CLIENT_DELAY, compute_level};

pub(crate) use self::cycle::Batching;
pub(crate) use self::processor::WorkerLoads;

/// The replication cycle at level 1.
const MAX_CYCLE_INTERVAL: Duration = Duration::from_millis(16);
/// Workers share a grid, and so their syncs, only if their cycles are exactly equal.
const CYCLE_STEP: Duration = Duration::from_micros(500);
/// The longest delay of a request or a response, and the level that reaches it. Above that level, a longer delay would
/// add more latency than it removes from the queues.
const MAX_CLIENT_DELAY: Duration = Duration::from_millis(16);
const MAX_CLIENT_DELAY_LEVEL: f64 = 0.67;
/// On a congested path, a message waits this many times as long for others as its packet waits in the network.
const INTERVAL_PER_QUEUEING_DELAY: u32 = 2;
/// A short queue is the first sign of a busy machine whose workers mostly wait for a core. Their load is then too low for
/// a level, although fewer frames, syncs and wakeups would shorten every wait. journal/short-queues.md has the measurements.
const CYCLE_PER_QUEUEING_DELAY: u32 = 4;
const MAX_NETWORK_CYCLE_INTERVAL: Duration = Duration::from_millis(8);
const WAKEUP_INTERVAL: Duration = Duration::from_micros(1500);
/// Up to this queueing delay, only the cycle spaces the frames. An answer can then still carry the acknowledgement of its
/// request, for which Linux waits 40 ms. That saves about as many packets as fewer frames would, and adds no latency.
const MAX_UNPACED_DELAY: Duration = Duration::from_millis(25);
/// A request waits for up to one interval in each direction between its leader and a follower.
const MAX_NETWORK_INTERVAL: Duration = Duration::from_millis(72);
/// Applies while either node queues on all its links. Its frames then compete with the clients' requests.
const MAX_SHARED_QUEUE_INTERVAL: Duration = Duration::from_millis(200);
/// That interval plus twice the delay that both nodes have stays below this, because requests would fail by their
/// timeouts. A queue at one node alone is exempt: more frames would keep it from draining.
const MAX_SHARED_QUEUE_LATENCY: Duration = Duration::from_millis(500);

pub(crate) fn compute_cycle_interval(load: f64) -> Duration {
    round_to_step(MAX_CYCLE_INTERVAL.mul_f64(compute_level(load)))
}

/// Returns the shortest cycle and the shortest interval between log writes. It follows the queueing delay that more than
/// half of the live links have, so one congested zone does not raise it.
pub(crate) fn compute_min_interval(view: &LivenessView) -> Duration {
    let live_peers = view.peers.iter().filter(|peer| peer.is_live);
    let mut delays = Vec::from_iter(live_peers.map(|peer| peer.queueing_delay));
    delays.sort_unstable();
    let median_delay = delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default();
    round_to_step((CYCLE_PER_QUEUEING_DELAY * median_delay).min(MAX_NETWORK_CYCLE_INTERVAL))
}

/// Returns how long a worker without work sleeps before it waits for input. `min_interval` is from [`compute_min_interval`].
pub(crate) fn compute_wakeup_interval(min_interval: Duration) -> Duration {
    if min_interval < MAX_NETWORK_CYCLE_INTERVAL { Duration::ZERO } else { WAKEUP_INTERVAL }
}

fn round_to_step(interval: Duration) -> Duration {
    CYCLE_STEP * interval.div_duration_f64(CYCLE_STEP) as u32
}

/// Returns the lowest interval between frames to `peer`.
pub(crate) fn compute_frame_interval(view: &LivenessView, peer: &PeerView) -> Duration {
    let shared_delay = view.local_delay.min(peer.local_delay);
    let shared_queue_interval = compute_network_interval(view.local_delay.max(peer.local_delay))
        .min(MAX_SHARED_QUEUE_INTERVAL)
        .min(MAX_SHARED_QUEUE_LATENCY.saturating_sub(2 * shared_delay));
    compute_network_interval(peer.queueing_delay).min(MAX_NETWORK_INTERVAL).max(shared_queue_interval)
}

/// Rises from zero at [`MAX_UNPACED_DELAY`], and has its full length from twice that delay.
fn compute_network_interval(queueing_delay: Duration) -> Duration {
    INTERVAL_PER_QUEUEING_DELAY * queueing_delay.min(2 * queueing_delay.saturating_sub(MAX_UNPACED_DELAY))
}

/// Returns [`zonemeta_protocol::Response::request_interval_ms`].
pub(crate) fn compute_request_interval_ms(load: f64, view: &LivenessView) -> u8 {
    let queueing_delay = view.local_delay;
    // A connection has far fewer messages than a cycle, so a short delay would batch none of them.
    let level = (compute_level(load) / MAX_CLIENT_DELAY_LEVEL).min(1.0);
    MAX_CLIENT_DELAY
        .mul_f64(level * level)
        .max((INTERVAL_PER_QUEUEING_DELAY * queueing_delay).min(MAX_CONGESTED_CLIENT_DELAY))
        .as_millis() as u8
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::MonotonicTime;

    use super::*;

    #[test]
    fn batch_only_while_some_worker_has_a_sustained_load() {
        let (mut estimator, loads) = (LoadEstimator::default(), WorkerLoads::new(2));
        let (mut now, mut runnable_time) = (MonotonicTime(0), Duration::ZERO);
        let mut run_phase = |sample_count, runnable_ms| {
            for _ in 0..sample_count {
                now = now + Duration::from_millis(50);
                runnable_time += Duration::from_millis(runnable_ms);
                loads.publish_load(0, estimator.record_sample(now, runnable_time));
            }
            compute_cycle_interval(loads.publish_load(1, 0.0))
        };
        assert_eq!(run_phase(100, 15), Duration::ZERO);
        assert_eq!(run_phase(1, 50), Duration::ZERO);
        assert_eq!(run_phase(20, 50), MAX_CYCLE_INTERVAL);
        assert_eq!(run_phase(4, 15), Duration::ZERO);
    }

    #[test]
    fn lengthen_cycle_and_space_wakeups_while_most_live_links_queue() {
        for (delays_ms, expected_us) in
            [([0, 0, 90, 90], [0, 0]), ([0, 1, 2, 90], [4000, 0]), ([9, 9, 9, 9], [8000, 1500])]
        {
            let live_peers = delays_ms.map(|delay_ms| PeerView {
                is_live: true,
                queueing_delay: Duration::from_millis(delay_ms),
                ..PeerView::default()
            });
            let peers = [live_peers, Default::default()].concat().into();
            let min_interval = compute_min_interval(&LivenessView { peers, ..LivenessView::default() });
            let intervals = [min_interval, compute_wakeup_interval(min_interval)];
            assert_eq!(
                intervals.map(|interval| interval.as_micros()),
                expected_us,
                "delays_ms={delays_ms:?}"
            );
        }
    }

    #[test]
    fn space_frames_furthest_behind_a_shared_queue_of_moderate_length() {
        for (local_ms, peer_ms, expected_ms) in [
            (25, 25, 0),
            (30, 30, 20),
            (50, 50, 100),
            (100, 0, 200),
            (0, 100, 200),
            (100, 100, 200),
            (600, 600, 72),
            (600, 0, 200),
            (0, 600, 200),
        ] {
            let [local_delay, peer_delay] = [local_ms, peer_ms].map(Duration::from_millis);
            let view = LivenessView { local_delay, ..LivenessView::default() };
            let queueing_delay = local_delay.max(peer_delay);
            let peer = PeerView { local_delay: peer_delay, queueing_delay, ..PeerView::default() };
            assert_eq!(compute_frame_interval(&view, &peer).as_millis(), expected_ms);
        }
    }

    #[test]
    fn delay_requests_in_proportion_to_local_delay() {
        let compute_interval_ms = |delay_ms| {
            let view =
                LivenessView { local_delay: Duration::from_millis(delay_ms), ..LivenessView::default() };
            compute_request_interval_ms(0.0, &view)
        };
        assert_eq!([0, 10].map(compute_interval_ms), [0, 20]);
    }
}
