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

pub(crate) fn measure_clock_error(now: Now, view: &LivenessView, metrics: &Metrics) {
    let live_peers = view.peers.iter().filter(|peer| peer.is_live);
    let local_offset_ms = now.wall_ms as i64 - (now.monotonic.0 / 1_000_000) as i64;
    if let Some(error_ms) =
        compute_median_error(live_peers.map(|peer| local_offset_ms.saturating_sub(peer.wall_clock.offset_ms)))
    {
        metrics.clock_error.set(error_ms);
        zonemeta_client::set_wall_clock_error(if is_corrected(error_ms) { error_ms } else { 0 });
    }
}

fn is_corrected(error_ms: i64) -> bool {
    error_ms.saturating_abs() >= MIN_CORRECTED_ERROR_MS
}

/// Takes how far the local clock is ahead of each peer's, and returns how far it is ahead of a majority of all
/// clocks. One peer cannot show which of the two is wrong.
fn compute_median_error(differences_ms: impl Iterator<Item = i64>) -> Option<i64> {
    let mut differences_ms: Vec<_> = differences_ms.chain([0]).collect();
    differences_ms.sort_unstable();
    let count = differences_ms.len();
    (count > 2).then(|| 0.clamp(differences_ms[(count - 1) / 2], differences_ms[count / 2]))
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
        for (differences_ms, expected) in [
            (&[9000, 9002][..], Some(9000)),
            (&[-9000, -9001, -9002], Some(-9000)),
            (&[0, 9000], Some(0)),
            (&[0, 9000, 9000], Some(0)),
            (&[9000], None),
        ] {
            assert_eq!(compute_median_error(differences_ms.iter().copied()), expected, "{differences_ms:?}");
        }
    }
}
