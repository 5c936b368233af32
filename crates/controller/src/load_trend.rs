//! Recognizes a change of the whole cluster's load.
//!
//! Nodes report at different times, up to 50 s apart after an idle period. While the total changes, the averages of
//! those that reported last are ahead of the others, which looks like an imbalance.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

/// The planner tolerates a node that is this far above its share.
const MAX_STEADY_CHANGE: f64 = 0.1;
/// A smaller change of the total, in operations per second, is noise.
const MIN_CHANGE: f64 = 100.0;
const SETTLING_TIME: Duration = Duration::from_secs(5);
/// A load that has fluctuated for this long is balanced as it is.
const MAX_UNSTEADY_TIME: Duration = Duration::from_secs(90);

#[derive(Default)]
pub(crate) struct LoadTrend {
    /// The total at the latest change.
    reference_rate: f64,
    unsteady_since: MonotonicTime,
    unsteady_until: MonotonicTime,
}

impl LoadTrend {
    pub fn record_total_rate(&mut self, now: MonotonicTime, total_rate: f64) {
        if (total_rate - self.reference_rate).abs() > MIN_CHANGE.max(MAX_STEADY_CHANGE * self.reference_rate)
        {
            if now >= self.unsteady_until {
                self.unsteady_since = now;
            }
            (self.reference_rate, self.unsteady_until) = (total_rate, now + SETTLING_TIME);
        }
    }

    pub fn is_changing(&self, now: MonotonicTime) -> bool {
        now < self.unsteady_until.min(self.unsteady_since + MAX_UNSTEADY_TIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds, of the first 200, in which the load counts as changing.
    fn list_changing_seconds(compute_rate: impl Fn(u64) -> u64) -> Vec<u64> {
        let mut trend = LoadTrend::default();
        let is_changing = |&second: &u64| {
            let now = MonotonicTime::default() + Duration::from_secs(second);
            trend.record_total_rate(now, compute_rate(second) as f64);
            trend.is_changing(now)
        };
        (0..200).filter(is_changing).collect()
    }

    #[test]
    fn wait_until_every_idle_node_has_reported_its_new_load() {
        let seconds = list_changing_seconds(|second| 20_000 * second.min(30));
        assert!((1..=30).all(|second| seconds.contains(&second)) && seconds.len() <= 35, "{seconds:?}");
    }

    #[test]
    fn stop_waiting_for_a_load_that_never_settles() {
        assert_eq!(list_changing_seconds(|second| 10_000 << (second % 2)), Vec::from_iter(0..90));
    }
}
