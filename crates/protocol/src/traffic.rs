//! Counts and latencies of client requests, for metrics and the dashboard.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const BUCKET_COUNT: usize = 16;
/// The upper bound of the first bucket. Each further bound is twice the previous one.
const FIRST_BOUND_US: u64 = 256;

/// The last bucket has no upper bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyHistogram {
    pub counts: [u64; BUCKET_COUNT],
    pub sum_us: u64,
}

impl LatencyHistogram {
    #[inline]
    pub fn record_latency(&mut self, latency: Duration) {
        let latency_us = latency.as_micros() as u64;
        let index = u64::BITS - (latency_us / FIRST_BOUND_US).leading_zeros();
        self.counts[(index as usize).min(BUCKET_COUNT - 1)] += 1;
        self.sum_us += latency_us;
    }

    pub fn get_upper_bound_us(index: usize) -> u64 {
        FIRST_BOUND_US << index
    }

    pub fn get_count(&self) -> u64 {
        self.counts.iter().fold(0, |sum, &count| sum.saturating_add(count))
    }

    /// Interpolates within a bucket. Returns `None` if the histogram is empty.
    pub fn estimate_percentile_us(&self, percent: u8) -> Option<u64> {
        let mut rank = self.get_count() as f64 * f64::from(percent) / 100.0;
        for (index, &count) in self.counts.iter().enumerate().filter(|&(_, &count)| count > 0) {
            if rank <= count as f64 {
                let upper = Self::get_upper_bound_us(index) as f64;
                let lower = if index == 0 { 0.0 } else { upper / 2.0 };
                return Some((lower + (upper - lower) * rank / count as f64) as u64);
            }
            rank -= count as f64;
        }
        None
    }

    fn combine_counts(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        let counts = std::array::from_fn(|index| combine(self.counts[index], other.counts[index]));
        LatencyHistogram { counts, sum_us: combine(self.sum_us, other.sum_us) }
    }
}

/// Latencies run from a request's arrival at its leader to its answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub reads: LatencyHistogram,
    pub writes: LatencyHistogram,
    /// Requests refused for lack of capacity or of disk space.
    pub rejection_count: u64,
}

impl Traffic {
    /// Applies `combine` to each pair of counters.
    pub fn combine_counts(self, other: Traffic, combine: fn(u64, u64) -> u64) -> Traffic {
        Traffic {
            reads: self.reads.combine_counts(other.reads, combine),
            writes: self.writes.combine_counts(other.writes, combine),
            rejection_count: combine(self.rejection_count, other.rejection_count),
        }
    }

    /// `self` covers one second.
    pub fn summarize_second(&self) -> TrafficSummary {
        TrafficSummary {
            read_rate: self.reads.get_count(),
            write_rate: self.writes.get_count(),
            rejection_rate: self.rejection_count,
            read_p50_us: self.reads.estimate_percentile_us(50),
            read_p99_us: self.reads.estimate_percentile_us(99),
            write_p50_us: self.writes.estimate_percentile_us(50),
            write_p99_us: self.writes.estimate_percentile_us(99),
        }
    }

    /// Converts counts over `duration` into counts per second.
    pub fn scale_to_second(self, duration: Duration) -> Traffic {
        let duration_ms = (duration.as_millis() as u64).max(1);
        let histogram = LatencyHistogram { counts: [duration_ms; BUCKET_COUNT], sum_us: duration_ms };
        let divisors = Traffic { reads: histogram, writes: histogram, rejection_count: duration_ms };
        self.combine_counts(divisors, |count, duration_ms| (count * 1000 + duration_ms / 2) / duration_ms)
    }
}

/// Rates are per second. A percentile is `None` without requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficSummary {
    pub read_rate: u64,
    pub write_rate: u64,
    pub rejection_rate: u64,
    pub read_p50_us: Option<u64>,
    pub read_p99_us: Option<u64>,
    pub write_p50_us: Option<u64>,
    pub write_p99_us: Option<u64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summarize_rates_and_percentiles() {
        let mut traffic = Traffic { rejection_count: 10, ..Traffic::default() };
        (0..196).for_each(|_| traffic.writes.record_latency(Duration::from_millis(3)));
        (0..4).for_each(|_| traffic.writes.record_latency(Duration::from_secs(100)));
        let summary = traffic.scale_to_second(Duration::from_secs(2)).summarize_second();
        assert_eq!((summary.write_rate, summary.rejection_rate, summary.read_p99_us), (100, 5, None));
        assert!((2048..4096).contains(&summary.write_p50_us.unwrap()));
        assert!(summary.write_p99_us > Some(4_000_000));
    }
}
