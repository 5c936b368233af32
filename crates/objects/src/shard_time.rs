//! The replicated clock against which request IDs expire (safety rule 10).

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::{MonotonicTime, Uuid, get_uuid_time_ms};
use zonemeta_replication::MedianClock;

/// Shard time never catches up, so it starts only once the median clock is known this exactly.
const MAX_START_UNCERTAINTY_MS: u64 = 10_000;

/// Unix milliseconds. No field ever decreases.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ShardTime {
    /// 0 until the time starts.
    pub now_ms: u64,
    /// The first `now_ms` above 0. Garbage from before the start ages from here.
    pub start_ms: u64,
    /// Stored, not derived, so that raising the retention cannot revive an ID whose outcome was purged.
    pub horizon_ms: u64,
}

impl ShardTime {
    pub fn is_expired(&self, uuid: Uuid) -> bool {
        get_uuid_time_ms(uuid) < self.horizon_ms
    }
}

/// Advances the leader's copy of the shard time. Every proposal carries that copy.
pub(crate) struct ShardClock {
    pub time: ShardTime,
    retention_ms: u64,
    /// The instant up to which monotonic time is accounted for.
    advanced_until: Option<MonotonicTime>,
}

impl ShardClock {
    pub fn new(time: ShardTime, retention: Duration) -> ShardClock {
        let retention_ms = u64::try_from(retention.as_millis()).unwrap_or(u64::MAX);
        ShardClock { time, retention_ms, advanced_until: None }
    }

    pub fn get_retention_ms(&self) -> u64 {
        self.retention_ms
    }

    pub fn advance_time(&mut self, now: MonotonicTime, median_clock: MedianClock) {
        let advanced_until = self.advanced_until.unwrap_or(now);
        let elapsed_ms = (now - advanced_until).as_millis() as u64;
        self.advanced_until = Some(advanced_until + Duration::from_millis(elapsed_ms));
        let time = &mut self.time;
        let MedianClock { earliest_ms, latest_ms } = median_clock;
        if time.now_ms > 0 {
            time.now_ms = time.now_ms.max(time.now_ms.saturating_add(elapsed_ms).min(earliest_ms));
        } else if latest_ms.saturating_sub(earliest_ms) <= MAX_START_UNCERTAINTY_MS {
            (time.now_ms, time.start_ms) = (earliest_ms, earliest_ms);
        }
        time.horizon_ms = time.horizon_ms.max(time.now_ms.saturating_sub(self.retention_ms));
    }
}
