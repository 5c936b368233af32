//! Compares the wall clock with those of the peers, so that a wrong one is reported and fails no write.

use std::sync::Arc;
use std::time::Duration;

use zonemeta_liveness::LivenessView;
use zonemeta_protocol::Now;

use crate::host::ProcessState;
use crate::monitoring::metrics::Metrics;

/// A smaller difference may be the delay of heartbeats.
const MIN_CORRECTED_ERROR_MS: i64 = 5000;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct ClockErrorEstimator {
    /// The latest median minus the local monotonic clock, so that a step of the local wall clock leaves it valid.
    median_offset_ms: Option<i64>,
}

impl ClockErrorEstimator {
    pub fn measure_error(&mut self, now: Now, view: &LivenessView, metrics: &Metrics) {
        let live_peers = view.peers.iter().filter(|peer| peer.is_live);
        let local_offset_ms = now.wall_ms as i64 - (now.monotonic.0 / 1_000_000) as i64;
        let peer_offsets_ms = live_peers.map(|peer| peer.wall_clock.offset_ms);
        if let Some(error_ms) = self.estimate_error(local_offset_ms, peer_offsets_ms) {
            metrics.clock_error.set(error_ms);
            zonemeta_client::set_wall_clock_error(if is_corrected(error_ms) { error_ms } else { 0 });
        }
    }

    /// Returns how far the local clock is ahead of the median of all clocks, or `None` without a peer. The previous median
    /// breaks a tie, as during a zone's outage. Before there is one, the local clock does.
    fn estimate_error(
        &mut self,
        local_offset_ms: i64,
        peer_offsets_ms: impl Iterator<Item = i64>,
    ) -> Option<i64> {
        let mut offsets_ms: Vec<_> = peer_offsets_ms.chain([local_offset_ms]).collect();
        offsets_ms.sort_unstable();
        let (count, previous_ms) = (offsets_ms.len(), self.median_offset_ms.unwrap_or(local_offset_ms));
        let median_ms =
            (count > 1).then(|| previous_ms.clamp(offsets_ms[(count - 1) / 2], offsets_ms[count / 2]))?;
        self.median_offset_ms = Some(median_ms);
        Some(local_offset_ms.saturating_sub(median_ms))
    }
}

fn is_corrected(error_ms: i64) -> bool {
    error_ms.saturating_abs() >= MIN_CORRECTED_ERROR_MS
}

/// The liveness thread measures the error, and must not log.
pub(crate) async fn log_clock_errors(process: Arc<ProcessState>) {
    loop {
        let error_ms = process.metrics.clock_error.get();
        if is_corrected(error_ms) {
            tracing::warn!(
                error_ms,
                "the wall clock differs from the peers' median, which now dates request IDs"
            );
        }
        tokio::time::sleep(if is_corrected(error_ms) { WARNING_INTERVAL } else { CHECK_INTERVAL }).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_only_a_clock_that_differs_from_a_majority() {
        for (peer_offsets_ms, expected) in [
            (&[-9000, -9002][..], Some(9000)),
            (&[9000, 9001, 9002], Some(-9000)),
            (&[0, 9000], Some(0)),
            (&[0, 9000, 9000], Some(0)),
            (&[9000], Some(0)),
            (&[], None),
        ] {
            let error_ms = ClockErrorEstimator::default().estimate_error(0, peer_offsets_ms.iter().copied());
            assert_eq!(error_ms, expected, "{peer_offsets_ms:?}");
        }
    }

    #[test]
    fn follow_steps_and_corrections_of_the_local_clock_during_an_outage() {
        let mut estimator = ClockErrorEstimator::default();
        for (local_offset_ms, peer_offsets_ms) in
            [(9000, &[0, 0][..]), (9000, &[9000, 0, 0]), (9000, &[0]), (0, &[0]), (-9000, &[0]), (0, &[9000])]
        {
            let error_ms = estimator.estimate_error(local_offset_ms, peer_offsets_ms.iter().copied());
            assert_eq!(error_ms, Some(local_offset_ms), "{peer_offsets_ms:?}");
        }
    }
}
