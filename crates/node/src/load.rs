//! Measures the load on a shard's leader, and finds the position that divides it.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use zonemeta_protocol::{MonotonicTime, Position, ShardRequest};

const MAX_SAMPLE_COUNT: usize = 256;
const MIN_SAMPLE_COUNT: usize = 32;
/// The samples of a busy shard cover about two seconds.
const SAMPLES_PER_SECOND: u64 = 128;
/// A rate over less time than this is mostly noise.
const MIN_INTERVAL: Duration = Duration::from_millis(200);
/// A scan counts as this many lookups, and one more for each [`SCAN_ENTRIES_PER_LOOKUP`] entries.
const SCAN_LOOKUP_COUNT: u64 = 4;
const SCAN_ENTRIES_PER_LOOKUP: u64 = 16;
/// The share of the load that each side of a split must get.
const MIN_SHARE: f64 = 0.2;
/// A boundary between stripes adds no scan to a listing, so it is preferred from this share.
const MIN_STRIPE_BOUNDARY_SHARE: f64 = 0.3;
/// Retries multiply the rejections, so they raise a rate by at most this factor.
const MAX_DEMAND_FACTOR: f64 = 1.5;

pub(crate) struct LoadMeter {
    started_at: MonotonicTime,
    read_count: u64,
    write_count: u64,
    rejected_count: u64,
    /// Oldest first.
    samples: VecDeque<Position>,
    /// The mean load between two samples.
    sample_interval: u64,
    load_until_sample: u64,
    /// From the latest search of [`LoadMeter::is_divisible`].
    previous_median: Option<Position>,
}

impl LoadMeter {
    pub fn new(now: MonotonicTime) -> LoadMeter {
        let samples = VecDeque::new();
        LoadMeter {
            started_at: now,
            read_count: 0,
            write_count: 0,
            rejected_count: 0,
            samples,
            sample_interval: 1,
            load_until_sample: 0,
            previous_median: None,
        }
    }

    #[inline]
    pub fn record_request(&mut self, now: MonotonicTime, request: &ShardRequest, is_mutation: bool) {
        let load = match request {
            // Its position is the start of a range, which no split divides.
            ShardRequest::ReadChangeLog(_) => return,
            ShardRequest::Scan(scan) => {
                SCAN_LOOKUP_COUNT + u64::from(scan.max_entries.min(1000)) / SCAN_ENTRIES_PER_LOOKUP
            }
            _ => 1,
        };
        *if is_mutation { &mut self.write_count } else { &mut self.read_count } += load;
        self.load_until_sample = self.load_until_sample.saturating_sub(load);
        if self.load_until_sample == 0
            && let Some(position) = request.get_position()
        {
            self.record_sample(now, position);
        }
    }

    /// Without the rejected requests, a saturated node would seem lightly loaded and attract more leaders.
    pub fn record_rejections(&mut self, request_count: u64) {
        self.rejected_count += request_count;
    }

    fn record_sample(&mut self, now: MonotonicTime, position: &Position) {
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        // A clone would keep the request's whole buffer alive. The position is not validated yet.
        let length = position.0.len().min(Position::MAX_BOUNDARY_BYTES);
        self.samples.push_back(Position(Bytes::copy_from_slice(&position.0[..length])));
        let load = self.read_count + self.write_count;
        let elapsed_ms = (now - self.started_at).as_millis() as u64;
        if elapsed_ms >= MIN_INTERVAL.as_millis() as u64 {
            self.sample_interval = (load * 1000 / elapsed_ms / SAMPLES_PER_SECOND).max(1);
        }
        // A fixed interval would always sample the same request of a periodic pattern.
        let jitter = (load ^ now.0).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        self.load_until_sample = 1 + jitter % (2 * self.sample_interval - 1);
    }

    /// Returns the reads and the writes per second since the previous result, unless that is too recent.
    pub fn take_rates(&mut self, now: MonotonicTime) -> Option<[u32; 2]> {
        let elapsed = Some(now - self.started_at).filter(|&elapsed| elapsed >= MIN_INTERVAL)?;
        self.started_at = now;
        let counts = [&mut self.read_count, &mut self.write_count].map(std::mem::take);
        let rejected_ratio =
            std::mem::take(&mut self.rejected_count) as f64 / (counts[0] + counts[1]).max(1) as f64;
        let demand_factor = MAX_DEMAND_FACTOR.min(1.0 + rejected_ratio);
        Some(counts.map(|count| (count as f64 * demand_factor / elapsed.as_secs_f64()).round() as u32))
    }

    /// Returns the smallest share of the older or the newer samples on either side of a boundary. `lower_counts` has the
    /// number of each that are below it.
    fn compute_min_share(&self, lower_counts: [u32; 2]) -> f64 {
        let older_count = self.samples.len() / 2;
        let totals = [older_count, self.samples.len() - older_count];
        let shares = [0, 1].map(|half| f64::from(lower_counts[half]) / totals[half] as f64);
        shares.into_iter().flat_map(|share| [share, 1.0 - share]).fold(1.0, f64::min)
    }

    /// Whether there is a median. A load report asks all shards at once, so this sorts the samples only if the previous median
    /// no longer divides them.
    pub fn is_divisible(&mut self) -> bool {
        let is_still_median = |median: &Position| {
            let (older_count, mut lower_counts) = (self.samples.len() / 2, [0; 2]);
            for (index, sample) in self.samples.iter().enumerate() {
                lower_counts[usize::from(index >= older_count)] += u32::from(sample < median);
            }
            self.compute_min_share(lower_counts) >= MIN_SHARE
        };
        if !self.previous_median.as_ref().is_some_and(is_still_median) {
            self.previous_median = self.find_median();
        }
        self.previous_median.is_some()
    }

    /// Returns a position that divides both the older and the newer half of the samples. A single hot key has
    /// none. Neither has a sequential tail, because every newer sample is above every older one.
    pub fn find_median(&self) -> Option<Position> {
        if self.samples.len() < MIN_SAMPLE_COUNT {
            return None;
        }
        let older_count = self.samples.len() / 2;
        let mut sorted: Vec<_> = self.samples.iter().zip(0..).collect();
        sorted.sort_unstable();
        let mut lower_counts = [0; 2];
        let mut best = None;
        for pair in sorted.windows(2) {
            let ((lower, index), (upper, _)) = (pair[0], pair[1]);
            lower_counts[usize::from(index >= older_count)] += 1;
            let share = self.compute_min_share(lower_counts);
            if lower == upper || share < MIN_SHARE {
                continue;
            }
            let boundary = lower.find_separator(upper);
            let rank = (share >= MIN_STRIPE_BOUNDARY_SHARE && boundary.is_stripe_start(), share);
            if best.as_ref().is_none_or(|(best_rank, _)| rank > *best_rank) {
                best = Some((rank, boundary));
            }
        }
        best.map(|(_, boundary)| boundary).filter(Position::is_valid_boundary)
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::{BucketId, BucketLayout};

    use super::*;

    /// Sends 10,000 lookups per second for three seconds.
    fn measure_keys(stripe_count: u16, build_key: impl Fn(u64) -> String) -> (LoadMeter, Vec<Position>) {
        let layout = BucketLayout::new(BucketId(1), stripe_count);
        let mut meter = LoadMeter::new(MonotonicTime(0));
        let positions: Vec<_> = (0..30_000).map(|index| layout.locate_key(&build_key(index))).collect();
        for (position, index) in positions.iter().zip(0..) {
            meter.record_request(
                MonotonicTime(index * 100_000),
                &ShardRequest::Get { position: position.clone() },
                false,
            );
        }
        (meter, positions)
    }

    #[track_caller]
    fn find_balanced_median(stripe_count: u16, build_key: impl Fn(u64) -> String) -> Position {
        let (meter, positions) = measure_keys(stripe_count, build_key);
        let median = meter.find_median().expect("the load is divisible");
        let lower_count = positions.iter().filter(|&position| *position < median).count();
        assert!((10_000..20_000).contains(&lower_count), "{lower_count} of 30,000 are below {median:?}");
        median
    }

    #[test]
    fn raise_the_rates_by_a_bounded_share_of_rejections() {
        for (rejected_count, expected_rate) in [(0, 10_000), (6000, 12_000), (1_000_000, 15_000)] {
            let (mut meter, _) = measure_keys(1, |index| index.to_string());
            meter.record_rejections(rejected_count);
            assert_eq!(meter.take_rates(MonotonicTime(3_000_000_000)), Some([expected_rate, 0]));
        }
    }

    #[test]
    fn truncate_the_sample_of_an_oversized_position() {
        let mut meter = LoadMeter::new(MonotonicTime(0));
        let position = Position::new(0, BucketId(1), &vec![b'k'; 1 << 20]);
        meter.record_request(MonotonicTime(0), &ShardRequest::Get { position }, false);
        assert_eq!(meter.samples[0].0.len(), Position::MAX_BOUNDARY_BYTES);
    }

    #[test]
    fn report_rates_since_the_previous_call() {
        let (mut meter, _) = measure_keys(1, |_| "key".into());
        assert_eq!(meter.take_rates(MonotonicTime(3_000_000_000)), Some([10_000, 0]));
        assert_eq!(meter.take_rates(MonotonicTime(3_001_000_000)), None);
        assert_eq!(meter.take_rates(MonotonicTime(4_000_000_000)), Some([0, 0]));
    }

    #[test]
    fn divide_a_stripe_at_a_short_key() {
        let median =
            find_balanced_median(1, |index| format!("user-{:04}/{index}.jpg", index * 7919 % 10_000));
        assert!(median.split().unwrap().2.len() <= "user-0000".len());
        find_balanced_median(1, |index| format!("key-{}", index % 2));
    }

    #[test]
    fn prefer_a_boundary_between_stripes() {
        assert!(find_balanced_median(16, |index| format!("{}", index * 7919 % 10_000)).is_stripe_start());
        assert!(find_balanced_median(2, |index| format!("{index:08}")).is_stripe_start());
    }

    #[test]
    fn follow_changes_of_divisibility() {
        let mut meter = LoadMeter::new(MonotonicTime(0));
        let layout = BucketLayout::new(BucketId(1), 1);
        for (prefix, key_count) in [("a", 1000), ("a", 1000), ("b", 1000), ("b", 1), ("a", 1000)] {
            for index in 0..MAX_SAMPLE_COUNT {
                let position = layout.locate_key(&format!("{prefix}{}", index * 7919 % key_count));
                meter.record_sample(MonotonicTime(0), &position);
                assert_eq!(meter.is_divisible(), meter.find_median().is_some());
            }
            assert_eq!(meter.is_divisible(), key_count > 1);
        }
    }

    #[test]
    fn find_no_median_for_a_hot_key_or_a_sequential_tail() {
        let hot_key = |index| if index % 10 == 0 { format!("{}", index % 997) } else { "5-hot".into() };
        assert_eq!(measure_keys(16, hot_key).0.find_median(), None);
        assert_eq!(
            measure_keys(1, |index| format!("{:08}", index + index * 7919 % 500)).0.find_median(),
            None
        );
        assert_eq!(measure_keys(1, |index| format!("{:08}", 1_000_000 - index)).0.find_median(), None);
    }
}
