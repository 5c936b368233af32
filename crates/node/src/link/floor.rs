//! The part of a [send window](super::window) that a queue of other traffic does not take away.
//!
//! A marker's latency does not show whose bytes it waited for. Two markers that leave together do: other traffic delays
//! both alike, so the time between their returns is what the data between them took at the path's bottleneck.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use super::window::{MAX_SEND_WINDOW_BYTES, TARGET_QUEUE_DELAY};

/// A link may add this much to any queue.
const GUARANTEED_QUEUE_DELAY: Duration = Duration::from_millis(6);
/// This much of a burst shows the bottleneck's rate. The rest may also wait for TCP, or for the peer's next round.
pub(super) const RATE_SAMPLE_BYTES: u64 = 16 << 10;
/// A later marker halves the floor. Hundreds of links can share a bottleneck, and a burst that fits into one packet of
/// 64 KiB takes no measurable time.
const MAX_LATENCY: Duration = Duration::from_secs(1);

/// A returned marker.
#[derive(Clone, Copy)]
pub(super) struct MarkerSample {
    pub offset: u64,
    pub sent_at: MonotonicTime,
    pub returned_at: MonotonicTime,
}

/// The data that has left together with a leading marker.
struct Burst {
    leading: MarkerSample,
    /// One delay at either end can separate all later markers from `leading`, so a burst at most halves the floor.
    min_floor_bytes: usize,
    /// What the bottleneck carries in [`GUARANTEED_QUEUE_DELAY`], by the fastest sample of at least [`RATE_SAMPLE_BYTES`].
    guaranteed_bytes: usize,
}

#[derive(Default)]
pub(super) struct WindowFloor {
    size_bytes: usize,
    burst: Option<Burst>,
}

impl WindowFloor {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn limit_size(&mut self, max_bytes: usize) {
        self.size_bytes = self.size_bytes.min(max_bytes);
    }

    pub fn start_burst(&mut self, leading: MarkerSample) {
        self.burst = Some(Burst { leading, min_floor_bytes: self.size_bytes / 2, guaranteed_bytes: 0 });
    }

    /// `sample` is of an urgent marker that followed data. The floor grows to at most `max_bytes`.
    pub fn add_sample(&mut self, sample: MarkerSample, max_bytes: usize) {
        if sample.returned_at - sample.sent_at > MAX_LATENCY {
            self.size_bytes /= 2;
            return;
        }
        let Some(burst) = self.burst.as_mut().filter(|burst| burst.leading.sent_at == sample.sent_at) else {
            return;
        };
        let duration = (sample.returned_at - burst.leading.returned_at).max(Duration::from_micros(1));
        let burst_bytes = sample.offset - burst.leading.offset;
        let compute_carried_bytes =
            |interval: Duration| (burst_bytes as f64 * interval.div_duration_f64(duration)) as usize;
        let guaranteed_bytes = burst.guaranteed_bytes.max(compute_carried_bytes(GUARANTEED_QUEUE_DELAY));
        if burst_bytes >= RATE_SAMPLE_BYTES {
            burst.guaranteed_bytes = guaranteed_bytes;
        }
        self.size_bytes = guaranteed_bytes
            .min(compute_carried_bytes(TARGET_QUEUE_DELAY))
            .min(max_bytes.min(MAX_SEND_WINDOW_BYTES))
            .max(burst.min_floor_bytes);
    }
}
