//! The replicated time against which garbage ages and request IDs expire (safety rule 10).
//!
//! It advances with the leader's monotonic clock. Request IDs carry wall time, so the horizon follows the voters'
//! median clock: forward once a difference has lasted for the retention, and backward across times in which the
//! shard has accepted no ID.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::limits::MAX_REQUEST_ID_SKEW_MS;
use zonemeta_protocol::{MonotonicTime, UsedTimes, Uuid, get_uuid_time_ms};
use zonemeta_replication::MedianClock;

/// The time starts only once the median clock is known this exactly.
const MAX_START_UNCERTAINTY_MS: u64 = 10_000;
/// A smaller lag behind the median clock is not corrected.
const MIN_LAG_MS: u64 = 1000;
/// The time stops this long after an unapplied change. Readers still get the locations that the change releases, so
/// its wait for a quorum must not use up their grace period.
pub(crate) const MAX_COMMIT_TIME_MS: u64 = 1000;

/// Milliseconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ShardTime {
    /// 0 until the time starts at the median clock. Never decreases.
    pub now_ms: u64,
    /// The first `now_ms` above 0. Garbage from before the start ages from here.
    pub start_ms: u64,
    /// Stored, not derived, so that raising the retention cannot revive an ID whose outcome was purged.
    pub horizon_ms: u64,
    /// Stored at the end of the machine state.
    #[serde(skip)]
    pub wall: WallTracking,
    /// The time of a recovery, until [`ShardTime::expire_lost_ids`]. Stored after the extension of the machine state.
    #[serde(skip)]
    pub recovered_at_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WallTracking {
    /// Added to `now_ms`, gives the Unix time from which the horizon is derived.
    offset_ms: i64,
    lag: Option<Lag>,
    /// Covers every request ID that the shard has executed or fenced.
    pub used_times: UsedTimes,
    /// The start and the exclusive end of the used times that the horizon had passed before it moved back.
    purged_range_ms: (u64, u64),
    /// Above the creation time of every bucket from disk format 4. 0 for a shard without such data, and `u64::MAX`
    /// until the median clock is known.
    pub upgraded_at_ms: u64,
}

/// The median clock has been ahead by at least `lag_ms` since the shard time `since_ms`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Lag {
    since_ms: u64,
    lag_ms: u64,
}

impl ShardTime {
    /// Once true for an ID in `used_times`, it stays true.
    pub fn is_expired(&self, uuid: Uuid) -> bool {
        let (time_ms, (start_ms, end_ms)) = (get_uuid_time_ms(uuid), self.wall.purged_range_ms);
        time_ms < self.horizon_ms || (start_ms..end_ms).contains(&time_ms)
    }

    /// Expires every ID from before a recovery, because the lost quorum may have executed or fenced any of them.
    /// `median_clock` keeps a single clock that is ahead from expiring current IDs.
    pub fn expire_lost_ids(&mut self, median_clock: MedianClock) {
        let max_time_ms = if median_clock.earliest_ms > 0 { median_clock.earliest_ms } else { u64::MAX };
        if let Some(time_ms) = self.recovered_at_ms.take().map(|time_ms| time_ms.min(max_time_ms)) {
            self.wall.used_times.insert_times(&UsedTimes::UNKNOWN, time_ms);
            self.horizon_ms = self.horizon_ms.max(time_ms);
        }
    }

    /// Whether outcomes at or above `horizon_ms` may have been purged before the horizon moved back.
    pub fn has_purged_above_horizon(&self) -> bool {
        self.wall.purged_range_ms.1 > self.horizon_ms
    }

    /// Returns the exclusive end of the used times below `horizon_ms`.
    pub fn find_used_end_ms(&self) -> u64 {
        self.wall.used_times.find_unused_range(self.horizon_ms).start.min(self.horizon_ms)
    }

    /// Returns a Unix time that has passed. It follows a forward step of the median clock only after the outcome retention.
    pub fn get_wall_ms(&self) -> u64 {
        self.now_ms.saturating_add_signed(self.wall.offset_ms)
    }

    /// Downtime and a forward step of the clocks look alike. After `retention_ms`, the IDs from before either
    /// have had their retention.
    fn correct_offset(&mut self, median_clock: MedianClock, retention_ms: u64) {
        self.wall.offset_ms -= self.get_wall_ms().saturating_sub(median_clock.latest_ms) as i64;
        let lag_ms = median_clock.earliest_ms.saturating_sub(self.get_wall_ms());
        let mut lag = self.wall.lag.take().unwrap_or(Lag { since_ms: self.now_ms, lag_ms });
        lag.lag_ms = lag.lag_ms.min(lag_ms);
        if self.now_ms - lag.since_ms >= retention_ms {
            self.wall.offset_ms += lag.lag_ms as i64;
        } else if lag.lag_ms >= MIN_LAG_MS {
            self.wall.lag = Some(lag);
        }
    }

    /// Accepts current IDs again after clocks that were ahead have been corrected to `median_ms`.
    fn lower_horizon(&mut self, median_ms: u64, retention_ms: u64) {
        let unused = self.wall.used_times.find_unused_range(median_ms);
        let horizon_ms = median_ms.saturating_sub(retention_ms).max(unused.start).min(self.horizon_ms);
        if horizon_ms < self.horizon_ms && unused.end < self.horizon_ms {
            let (start_ms, end_ms) = self.wall.purged_range_ms;
            let start_ms = if end_ms > horizon_ms { start_ms.min(unused.end) } else { unused.end };
            self.wall.purged_range_ms = (start_ms, end_ms.max(self.horizon_ms));
        }
        self.horizon_ms = horizon_ms;
    }
}

/// Advances the leader's copy of the shard time. Every proposal carries that copy.
pub(crate) struct ShardClock {
    pub time: ShardTime,
    retention_ms: u64,
    /// The horizon stands still until `retention_ms` is known to be that of the cluster.
    is_expiry_enabled: bool,
    /// The instant up to which monotonic time is accounted for.
    advanced_until: Option<MonotonicTime>,
}

impl ShardClock {
    pub fn new(time: ShardTime, retention: Duration) -> ShardClock {
        let retention_ms = u64::try_from(retention.as_millis()).unwrap_or(u64::MAX);
        ShardClock { time, retention_ms, is_expiry_enabled: false, advanced_until: None }
    }

    /// `None` keeps the retention.
    pub fn enable_expiry(&mut self, retention_ms: Option<u64>) {
        (self.retention_ms, self.is_expiry_enabled) = (retention_ms.unwrap_or(self.retention_ms), true);
    }

    pub fn get_retention_ms(&self) -> u64 {
        self.retention_ms
    }

    /// `unapplied_since_ms` is the time of the oldest unapplied change.
    pub fn advance_time(
        &mut self,
        now: MonotonicTime,
        median_clock: MedianClock,
        unapplied_since_ms: Option<u64>,
    ) {
        let advanced_until = self.advanced_until.unwrap_or(now);
        let elapsed_ms = (now - advanced_until).as_millis() as u64;
        self.advanced_until = Some(advanced_until + Duration::from_millis(elapsed_ms));
        let time = &mut self.time;
        let MedianClock { earliest_ms, latest_ms, .. } = median_clock;
        if time.now_ms > 0 {
            let limit_ms = unapplied_since_ms.map_or(u64::MAX, |since_ms| since_ms + MAX_COMMIT_TIME_MS);
            time.now_ms += elapsed_ms.min(limit_ms.saturating_sub(time.now_ms));
            time.correct_offset(median_clock, self.retention_ms);
        } else if latest_ms.saturating_sub(earliest_ms) <= MAX_START_UNCERTAINTY_MS {
            (time.now_ms, time.start_ms) = (earliest_ms, earliest_ms);
        }
        let max_time_ms = latest_ms.max(time.now_ms).saturating_add(MAX_REQUEST_ID_SKEW_MS);
        time.wall.used_times.bound_unknown_times(max_time_ms);
        if time.wall.upgraded_at_ms == u64::MAX {
            time.wall.upgraded_at_ms = max_time_ms;
        }
        if !self.is_expiry_enabled {
            return;
        }
        time.horizon_ms =
            time.horizon_ms.max(time.get_wall_ms().min(earliest_ms).saturating_sub(self.retention_ms));
        let tolerance_ms = MAX_REQUEST_ID_SKEW_MS.min(self.retention_ms / 2);
        if time.horizon_ms > latest_ms.saturating_sub(self.retention_ms - tolerance_ms) {
            time.lower_horizon(latest_ms, self.retention_ms);
        }
    }
}
