//! The replicated wall clock of a shard. Unlike the shard time, it catches up after a time without a leader.
//!
//! Every proposal carries a stamp above all that were assigned, and the next leader and the children of splits continue
//! from it. Once a proposal is applied, no later commit can therefore have a lower stamp.

use zonemeta_protocol::limits::MAX_REQUEST_ID_SKEW_MS;
use zonemeta_protocol::{CommitStamp, MonotonicTime, Now, Timestamp};
use zonemeta_replication::{MachineContext, MedianClock};

use crate::machine::ObjectMachine;

/// A peer's clock is known from its heartbeats, so the median lags by their latency. The leader's own clock counts up to this
/// far ahead of it, so that a change is not dated before its request.
const MAX_LEADER_OFFSET_MS: u64 = 5;
/// How far a clock that has followed the monotonic clock may lag behind a request.
const MAX_LAG_MS: u64 = 1000;

pub(crate) struct CommitClock {
    /// The lowest stamp that can still be assigned.
    next_stamp: CommitStamp,
    /// The leader's latest reading. It is not replicated.
    reading: CommitStamp,
    read_at: Option<MonotonicTime>,
}

impl CommitClock {
    pub fn new(next_stamp: CommitStamp) -> CommitClock {
        CommitClock { next_stamp, reading: next_stamp, read_at: None }
    }

    pub fn get_next_stamp(&self) -> CommitStamp {
        self.next_stamp
    }

    /// Returns the time of the latest [`CommitClock::advance_time`]. Another leader may read a lower one.
    pub fn get_reading(&self) -> CommitStamp {
        self.reading
    }

    /// Follows the monotonic clock within the bounds on the median, so no single wrong clock moves it forward. While it is
    /// ahead of the median, it runs at half speed. `shard_time_ms` replaces an unknown median.
    #[inline]
    pub fn advance_time(&mut self, now: Now, median_clock: MedianClock, shard_time_ms: u64) {
        let elapsed_ns = now.monotonic.0.saturating_sub(self.read_at.unwrap_or(now.monotonic).0);
        self.read_at = Some(now.monotonic);
        let earliest_ms = match median_clock.earliest_ms {
            0 => now.wall_ms.min(shard_time_ms),
            median_ms => now.wall_ms.clamp(median_ms, median_ms.saturating_add(MAX_LEADER_OFFSET_MS)),
        };
        let [earliest, latest] =
            [earliest_ms, median_clock.latest_ms].map(|time_ms| CommitStamp::from_time(Timestamp(time_ms)));
        let step_ns = latest.0.saturating_sub(self.reading.0).clamp(elapsed_ns / 2, elapsed_ns);
        self.reading = CommitStamp(self.reading.0 + step_ns).max(earliest);
    }

    /// Returns false if a change would be dated before its request, whose ID has the time `request_ms`.
    ///
    /// Of two clocks that disagree, a new leader starts at the earlier. A request that confirms the later one advances the
    /// reading, but only within the permitted skew, because the caller may share a wrong clock.
    pub fn follow_request(&mut self, median_clock: MedianClock, request_ms: u64) -> bool {
        let request_ms = request_ms.min(median_clock.latest_ms);
        if request_ms <= median_clock.earliest_ms.saturating_add(MAX_REQUEST_ID_SKEW_MS) {
            self.reading = self.reading.max(CommitStamp::from_time(Timestamp(request_ms)));
        }
        request_ms <= self.reading.to_time().0 + MAX_LAG_MS
    }

    /// Returns a stamp above all earlier ones. The caller must open a proposal.
    pub fn assign_stamp(&mut self) -> CommitStamp {
        let stamp = self.reading.max(self.next_stamp);
        self.next_stamp = stamp.get_successor();
        stamp
    }
}

impl ObjectMachine {
    /// Returns the bounds on the present by which to date a change.
    ///
    /// Of two clocks that no third decides between, the earlier is wrong if the shard time, which follows the monotonic clock,
    /// has passed it. The later then counts alone, unless it is far ahead too.
    #[inline]
    pub(crate) fn compute_date_bounds(&self, context: &MachineContext<'_>) -> MedianClock {
        let (bounds, shard_ms) = (context.median_clock.break_tie(), self.clock.time.get_wall_ms());
        if bounds.latest_ms == u64::MAX || shard_ms <= bounds.earliest_ms + MAX_LAG_MS {
            return bounds;
        }
        let is_latest_plausible = bounds.latest_ms <= shard_ms + MAX_REQUEST_ID_SKEW_MS;
        MedianClock { earliest_ms: if is_latest_plausible { bounds.latest_ms } else { shard_ms }, ..bounds }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 1_800_000_000_000;
    const HOUR_MS: u64 = 3_600_000;

    /// Returns the time of a change at `elapsed_ms`, with the leader's clock and the bounds on the median.
    fn assign_time(
        clock: &mut CommitClock,
        elapsed_ms: u64,
        [wall_ms, earliest_ms, latest_ms]: [u64; 3],
    ) -> u64 {
        let now = Now { monotonic: MonotonicTime(elapsed_ms * 1_000_000), wall_ms };
        clock.advance_time(now, MedianClock::new(earliest_ms, latest_ms), 0);
        clock.assign_stamp().to_time().0
    }

    fn start_clock() -> CommitClock {
        let mut clock = CommitClock::new(CommitStamp::default());
        assert_eq!(assign_time(&mut clock, 0, [START_MS; 3]), START_MS);
        clock
    }

    #[test]
    fn ignore_one_wrong_clock_among_three_or_two() {
        let (time_ms, ahead_ms, behind_ms) = (START_MS + 1000, START_MS + HOUR_MS, START_MS - HOUR_MS);
        for clocks in [
            [ahead_ms, time_ms, time_ms],
            [behind_ms, time_ms, time_ms],
            [ahead_ms, time_ms, ahead_ms],
            [behind_ms, behind_ms, time_ms],
            [ahead_ms, 0, u64::MAX],
        ] {
            let assigned_ms = assign_time(&mut start_clock(), 1000, clocks);
            assert!((time_ms..=time_ms + MAX_LEADER_OFFSET_MS).contains(&assigned_ms), "{clocks:?}");
        }
    }

    #[test]
    fn date_no_change_before_its_request_if_two_clocks_disagree() {
        let time_ms = START_MS + 9 * HOUR_MS;
        for (error_ms, is_accepted) in [(60_000, true), (8 * HOUR_MS, false)] {
            let mut clock = CommitClock::new(start_clock().get_next_stamp());
            assign_time(&mut clock, 0, [time_ms, time_ms - error_ms, time_ms]);
            let median_clock = MedianClock::new(time_ms - error_ms, time_ms);
            assert_eq!(clock.follow_request(median_clock, time_ms + 5000), is_accepted);
            assert_eq!(clock.assign_stamp().to_time().0 == time_ms, is_accepted);
        }
    }

    #[test]
    fn catch_up_after_a_time_without_a_leader() {
        let mut clock = CommitClock::new(start_clock().get_next_stamp());
        assert_eq!(assign_time(&mut clock, 0, [START_MS + HOUR_MS; 3]), START_MS + HOUR_MS);
    }

    #[test]
    fn run_at_half_speed_until_a_corrected_median_has_caught_up() {
        let mut clock = start_clock();
        let times = Vec::from_iter((1..=6).map(|second| {
            assign_time(&mut clock, second * 1000, [START_MS + second * 1000 - 2000; 3]) - START_MS
        }));
        assert_eq!(times, [500, 1000, 1500, 2000, 3000, 4000]);
    }
}
