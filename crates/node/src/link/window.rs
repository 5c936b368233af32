//! Bounds by time the data that one worker has sent to a peer, and that the peer has not read yet. A control message
//! waits for no more than that, in whichever socket or router it queues.
//!
//! The sender follows its data with *markers*, which the peer returns. A marker that returns within the target latency
//! lets the window grow to what the link delivers in that latency. A later one at least halves it, down to its
//! [floor](super::floor).

use std::collections::VecDeque;
use std::time::Duration;

use zonemeta_liveness::Marker;
use zonemeta_protocol::MonotonicTime;

use super::floor::{MarkerSample, RATE_SAMPLE_BYTES, WindowFloor};

/// The target latency is this, plus twice the latency of an empty link.
pub(super) const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// Carries 1 Gbit/s over a round trip of 100 ms.
pub const MAX_SEND_WINDOW_BYTES: usize = 16 << 20;
/// The initial window over the smallest.
const INITIAL_TO_MIN_RATIO: usize = 16;
const MARKERS_PER_WINDOW: usize = 4;
/// The wait for a marker doubles at most this often.
const MAX_BACKOFF_EXPONENT: u32 = 2;
/// Each tick removes this fraction of the window's growth, so an idle link forgets its rate in seconds.
const SIZE_DECAY_DIVISOR: usize = 32;
/// Likewise for `base_latency`, in about a minute.
const LATENCY_DECAY_DIVISOR: u32 = 1024;
/// A round trip that lasts for this many ticks without a backlog is not caused by the worker's data.
const UNLOADED_TICK_COUNT: u32 = 40;
/// Neither is a latency that this many markers have with the smallest window, unless heartbeats show a queue.
/// Links that share a bottleneck would each take the queue of the others for their base, and lengthen it.
const MINIMAL_SAMPLE_COUNT: u32 = 3;

/// The number of consecutive samples, and the lowest.
#[derive(Default)]
struct LastingDelay(Option<(u32, Duration)>);

impl LastingDelay {
    /// Returns the lowest of each `sample_count` samples that no `None` interrupts.
    fn add_sample(&mut self, sample: Option<Duration>, sample_count: u32) -> Option<Duration> {
        let (count, lowest) = self.0.unwrap_or((0, Duration::MAX));
        self.0 = sample.map(|sample| (count + 1, lowest.min(sample)));
        self.0.take_if(|(count, _)| *count == sample_count).map(|(_, lowest)| lowest)
    }
}

struct SentMarker {
    marker: Marker,
    sent_at: MonotonicTime,
    /// [`SendWindow::acknowledged`] at `sent_at`.
    acknowledged: (u64, MonotonicTime),
    /// Whether the window had its smallest size for the data before the marker.
    is_minimal: bool,
    /// From [`SendWindow::take_leading_marker`].
    is_leading: bool,
}

pub(crate) struct SendWindow {
    initial_bytes: usize,
    size_bytes: usize,
    floor: WindowFloor,
    /// Offsets count the data since the window's creation.
    sent_offset: u64,
    marked_offset: u64,
    /// The offset of the latest returned marker, and since when further data has been in transit.
    acknowledged: (u64, MonotonicTime),
    markers: VecDeque<SentMarker>,
    /// For the latest data.
    is_minimal: bool,
    /// The round trip of heartbeats, without queues.
    network_round_trip: Duration,
    /// Of heartbeats.
    queueing_delay: Duration,
    /// The latency that remained with the smallest window, or without any backlog. Other traffic or a slow peer causes
    /// it, so sending less would only starve the link.
    base_latency: Duration,
    minimal_latencies: LastingDelay,
    unloaded_round_trips: LastingDelay,
    /// When an urgent marker last left, or any returned.
    timer_started_at: MonotonicTime,
    backoff_exponent: u32,
}

impl SendWindow {
    pub fn new(initial_bytes: usize, network_round_trip: Duration) -> SendWindow {
        SendWindow {
            initial_bytes,
            size_bytes: initial_bytes,
            floor: WindowFloor::default(),
            sent_offset: 0,
            marked_offset: 0,
            acknowledged: Default::default(),
            markers: VecDeque::new(),
            is_minimal: false,
            network_round_trip,
            queueing_delay: Duration::ZERO,
            base_latency: Duration::ZERO,
            minimal_latencies: LastingDelay::default(),
            unloaded_round_trips: LastingDelay::default(),
            timer_started_at: MonotonicTime::default(),
            backoff_exponent: 0,
        }
    }

    fn get_min_bytes(&self) -> usize {
        self.initial_bytes.div_ceil(INITIAL_TO_MIN_RATIO)
    }

    fn count_unacknowledged_bytes(&self) -> usize {
        (self.sent_offset - self.acknowledged.0) as usize
    }

    fn count_available_bytes(&self) -> usize {
        self.size_bytes.saturating_sub(self.count_unacknowledged_bytes())
    }

    fn compute_marker_interval_bytes(&self) -> usize {
        (self.size_bytes / MARKERS_PER_WINDOW).max(self.get_min_bytes())
    }

    fn compute_target_latency(&self) -> Duration {
        TARGET_QUEUE_DELAY + 2 * self.network_round_trip.max(self.base_latency)
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn is_open(&self) -> bool {
        self.count_available_bytes() > 0
    }

    /// Whether a whole message may leave now. It may exceed the window by half, which saves dividing it.
    pub fn has_capacity(&self, size_bytes: usize) -> bool {
        let max_bytes = self.count_available_bytes().max(self.size_bytes / 2).max(self.get_min_bytes());
        self.is_open() && size_bytes <= max_bytes
    }

    /// Returns the size of the next part of a message that [`SendWindow::has_capacity`] refuses.
    pub fn compute_fragment_bytes(&self) -> usize {
        self.compute_marker_interval_bytes()
    }

    pub fn record_data(&mut self, now: MonotonicTime, size_bytes: usize) {
        if self.count_unacknowledged_bytes() == 0 {
            self.acknowledged.1 = now;
        }
        self.sent_offset += size_bytes as u64;
        self.is_minimal = self.size_bytes <= self.get_min_bytes().max(self.floor.get_size_bytes());
    }

    pub fn is_marker_due(&self) -> bool {
        let ends_rate_sample =
            |sent: &SentMarker| sent.is_leading && self.sent_offset - sent.marker.offset >= RATE_SAMPLE_BYTES;
        (self.sent_offset - self.marked_offset) as usize >= self.compute_marker_interval_bytes()
            || self.markers.back().is_some_and(ends_rate_sample)
    }

    /// Returns the marker to send after the recorded data, if any. `is_blocked` says that more data waits. A marker covers
    /// all earlier data, delivered or lost, so a lost marker is repeated and no data ever is.
    pub fn take_marker(&mut self, now: MonotonicTime, is_blocked: bool) -> Option<Marker> {
        let is_awaited = self.markers.iter().any(|sent| sent.marker.is_urgent && !sent.is_leading);
        let timeout = || self.compute_target_latency() * (1 << self.backoff_exponent);
        if is_blocked && is_awaited && now - self.timer_started_at >= timeout() {
            self.backoff_exponent = (self.backoff_exponent + 1).min(MAX_BACKOFF_EXPONENT);
        } else if !self.is_marker_due() && (is_awaited || !is_blocked) {
            return None;
        }
        let is_urgent = is_blocked || 2 * self.count_unacknowledged_bytes() >= self.size_bytes;
        if is_urgent {
            self.timer_started_at = now;
        }
        self.marked_offset = self.sent_offset;
        Some(self.record_marker(now, is_urgent, false))
    }

    /// Call before queued data leaves. Returns a marker that precedes it, so that the following ones measure its duration.
    pub fn take_leading_marker(&mut self, now: MonotonicTime) -> Marker {
        // The offset identifies the marker.
        self.record_data(now, 1);
        self.record_marker(now, true, true)
    }

    fn record_marker(&mut self, now: MonotonicTime, is_urgent: bool, is_leading: bool) -> Marker {
        let marker = Marker { offset: self.sent_offset, is_urgent };
        if self.markers.back().is_none_or(|sent| sent.marker != marker) {
            let (acknowledged, is_minimal) = (self.acknowledged, self.is_minimal);
            self.markers.push_back(SentMarker { marker, sent_at: now, acknowledged, is_minimal, is_leading });
        }
        marker
    }

    pub fn handle_returned_marker(&mut self, now: MonotonicTime, marker: Marker) {
        let Some(index) = self.markers.iter().position(|sent| sent.marker == marker) else { return };
        let sent = self.markers.drain(..=index).next_back().expect("the range has the marker");
        let sample = MarkerSample { offset: marker.offset, sent_at: sent.sent_at, returned_at: now };
        if sent.is_leading {
            // It acknowledges nothing, or each burst would release two smaller ones.
            self.floor.start_burst(sample);
            return;
        }
        let (previous_offset, _) = std::mem::replace(&mut self.acknowledged, (marker.offset, now));
        (self.timer_started_at, self.backoff_exponent) = (now, 0);
        // A token bucket passes a short burst at any rate, so the window at most doubles per round trip.
        let grown_bytes = self.size_bytes + (marker.offset - previous_offset) as usize;
        let latency = now - sent.sent_at;
        let is_late = marker.is_urgent && latency > self.compute_target_latency();
        if marker.is_urgent {
            self.floor.add_sample(sample, grown_bytes);
            let is_unexplained = is_late && sent.is_minimal && 4 * self.queueing_delay < latency;
            let sample = is_unexplained.then_some(latency);
            let lasting_latency = self.minimal_latencies.add_sample(sample, MINIMAL_SAMPLE_COUNT);
            self.base_latency = lasting_latency.unwrap_or(self.base_latency);
        }
        self.base_latency = self.base_latency.min(latency);
        let (target, min_bytes) = (self.compute_target_latency(), self.get_min_bytes());
        let scale_to_target = |interval: Duration| {
            let delivered_bytes = (marker.offset - sent.acknowledged.0) as f64;
            (delivered_bytes * target.div_duration_f64(interval.max(Duration::from_micros(1)))) as usize
        };
        if latency <= target {
            let limit = scale_to_target(now - sent.acknowledged.1).saturating_add(min_bytes);
            let limit = if latency <= target / 2 { limit.max(self.initial_bytes) } else { limit };
            self.size_bytes = self.size_bytes.max(grown_bytes.min(limit).min(MAX_SEND_WINDOW_BYTES));
        } else if marker.is_urgent {
            // The peer holds any other marker until it has a frame to send.
            self.size_bytes = self.size_bytes.min(scale_to_target(latency) / 2).max(min_bytes);
        }
        self.size_bytes = self.size_bytes.max(self.floor.get_size_bytes());
    }

    /// Call when the peer has stopped answering. The next data that waits then sends a marker at once.
    pub fn expire_timer(&mut self) {
        (self.timer_started_at, self.backoff_exponent) = Default::default();
    }

    /// Both durations are those of heartbeats. `is_unloaded` says that no link of the worker has a backlog.
    pub fn handle_tick(&mut self, network_round_trip: Duration, queueing_delay: Duration, is_unloaded: bool) {
        let unloaded_round_trip = is_unloaded.then_some(network_round_trip + queueing_delay);
        let lasting_round_trip =
            self.unloaded_round_trips.add_sample(unloaded_round_trip, UNLOADED_TICK_COUNT);
        self.base_latency = self.base_latency.max(lasting_round_trip.unwrap_or_default());
        (self.network_round_trip, self.queueing_delay) = (network_round_trip, queueing_delay);
        self.size_bytes -= self.size_bytes.saturating_sub(self.initial_bytes) / SIZE_DECAY_DIVISOR;
        self.floor.limit_size(self.size_bytes);
        self.base_latency -= self.base_latency / LATENCY_DECAY_DIVISOR;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MESSAGE_BYTES: usize = 4096;

    /// Senders that share one first-in, first-out bottleneck.
    struct Path {
        windows: Vec<SendWindow>,
        bytes_per_second: f64,
        /// The round trip of frames, which may exceed that of heartbeats.
        round_trip: Duration,
        /// Returns the queue of other traffic in milliseconds, from the time in seconds.
        compute_foreign_delay_ms: fn(f64) -> f64,
        /// Otherwise that delay is a slow peer's, and heartbeats do not show it.
        is_foreign_delay_shared: bool,
        /// Added to the latency of a burst's bytes beyond the first 32 KiB.
        tail_delay: Duration,
        /// Per sender and second.
        offered_bytes: f64,
        /// A step is one round of the senders, and the resolution of their samples.
        steps_per_second: u32,
        now: MonotonicTime,
        busy_until: MonotonicTime,
        markers: VecDeque<(MonotonicTime, usize, Marker)>,
        blocked_senders: Vec<usize>,
    }

    #[derive(Debug, Default)]
    struct Measurement {
        bytes_per_second: f64,
        max_queue_delay: Duration,
        urgent_marker_count: usize,
    }

    impl Path {
        fn new(sender_count: usize, bytes_per_second: f64, round_trip_ms: u64) -> Path {
            let round_trip = Duration::from_millis(round_trip_ms);
            Path {
                windows: (0..sender_count).map(|_| SendWindow::new(64 << 10, round_trip)).collect(),
                bytes_per_second,
                round_trip,
                compute_foreign_delay_ms: |_| 0.0,
                is_foreign_delay_shared: true,
                tail_delay: Duration::ZERO,
                offered_bytes: f64::MAX,
                steps_per_second: 1000,
                now: MonotonicTime::default(),
                busy_until: MonotonicTime::default(),
                markers: VecDeque::new(),
                blocked_senders: Vec::new(),
            }
        }

        fn run_for(&mut self, duration_s: u32) -> Measurement {
            let (mut measurement, mut sent_bytes) = (Measurement::default(), 0.0);
            for step in 0..self.steps_per_second * duration_s {
                self.now = self.now + Duration::from_secs(1) / self.steps_per_second;
                let now = self.now;
                while let Some((_, index, marker)) = self.markers.pop_front_if(|(time, ..)| *time <= now) {
                    self.windows[index].handle_returned_marker(now, marker);
                }
                let foreign_delay =
                    Duration::from_secs_f64((self.compute_foreign_delay_ms)(now.0 as f64 / 1e9) / 1e3);
                let (round_trip, queue_delay) = (self.round_trip + foreign_delay, self.busy_until - now);
                let offered_bytes =
                    self.offered_bytes / f64::from(self.steps_per_second) * f64::from(step + 1);
                for (index, window) in self.windows.iter_mut().enumerate() {
                    if step % (self.steps_per_second / 20) == 0 {
                        // Like the estimate of liveness, it falls with a time constant of 1 s.
                        let queueing_delay = window
                            .queueing_delay
                            .mul_f64(0.95)
                            .max(queue_delay + foreign_delay * self.is_foreign_delay_shared.into());
                        window.handle_tick(window.network_round_trip, queueing_delay, false);
                    }
                    if self.blocked_senders.contains(&index) && window.is_open() {
                        let marker = window.take_leading_marker(now);
                        self.markers.push_back((self.busy_until.max(now) + round_trip, index, marker));
                    }
                    let tail_offset = window.sent_offset + (32 << 10);
                    loop {
                        let has_data = sent_bytes < offered_bytes;
                        let is_sent = has_data && window.is_open();
                        if is_sent {
                            window.record_data(now, MESSAGE_BYTES);
                            sent_bytes += MESSAGE_BYTES as f64;
                            self.busy_until = self.busy_until.max(now)
                                + Duration::from_secs_f64(MESSAGE_BYTES as f64 / self.bytes_per_second);
                        }
                        if let Some(marker) = window.take_marker(now, has_data && !is_sent) {
                            let round_trip =
                                round_trip + self.tail_delay * (marker.offset > tail_offset).into();
                            self.markers.push_back((self.busy_until.max(now) + round_trip, index, marker));
                            measurement.urgent_marker_count += usize::from(marker.is_urgent);
                        }
                        if !is_sent {
                            self.blocked_senders.retain(|&sender| sender != index);
                            self.blocked_senders.extend(has_data.then_some(index));
                            break;
                        }
                    }
                }
                measurement.max_queue_delay = measurement.max_queue_delay.max(self.busy_until - now);
            }
            Measurement { bytes_per_second: sent_bytes / f64::from(duration_s), ..measurement }
        }
    }

    #[test]
    fn fill_link_and_bound_its_queue_at_any_rate_and_round_trip() {
        for (sender_count, bytes_per_second, round_trip_ms) in [
            (1, 1e5, 1),
            (1, 1e6, 1),
            (1, 1e8, 1),
            (8, 1e6, 1),
            (32, 1e7, 1),
            (1, 1e6, 100),
            (1, 1e8, 100),
            (4, 1e7, 300),
        ] {
            let mut path = Path::new(sender_count, bytes_per_second, round_trip_ms);
            path.run_for(5);
            let measurement = path.run_for(20);
            let max_delay = Duration::from_millis(300 + 2 * round_trip_ms);
            assert!(
                measurement.bytes_per_second > 0.9 * bytes_per_second
                    && measurement.max_queue_delay < max_delay,
                "{sender_count} senders, {bytes_per_second} bytes/s, {round_trip_ms} ms: {measurement:?}"
            );
        }
    }

    #[test]
    fn bound_queue_by_a_few_smallest_windows_if_those_exceed_the_target() {
        for (sender_count, bytes_per_second) in [(6, 3e4), (30, 1e6)] {
            let mut path = Path::new(sender_count, bytes_per_second, 1);
            path.run_for(30);
            let queued_bytes = path.run_for(120).max_queue_delay.as_secs_f64() * bytes_per_second;
            assert!(queued_bytes < (sender_count * 8 * MESSAGE_BYTES) as f64, "queued_bytes={queued_bytes}");
        }
    }

    #[test]
    fn follow_rate_that_falls_and_recovers() {
        let mut path = Path::new(1, 1e7, 1);
        path.run_for(2);
        path.bytes_per_second = 5e5;
        path.run_for(4);
        assert!(path.run_for(5).max_queue_delay < Duration::from_millis(200));
        path.bytes_per_second = 1e8;
        assert!(path.run_for(1).bytes_per_second > 8e7);
    }

    #[test]
    fn keep_throughput_behind_delay_that_heartbeats_do_not_show() {
        for (round_trip_ms, min_bytes_per_second) in [(120, 9e6), (200, 9e6), (500, 7e6)] {
            let mut path = Path::new(1, 1e7, 1);
            path.run_for(2);
            path.round_trip = Duration::from_millis(round_trip_ms);
            path.run_for(12);
            let measurement = path.run_for(10);
            assert!(
                measurement.bytes_per_second > min_bytes_per_second,
                "{round_trip_ms} ms: {measurement:?}"
            );
        }
    }

    const FOREIGN_QUEUES: [fn(f64) -> f64; 4] = [
        |time_s| 130.0 + 110.0 * (7.0 * time_s).sin(),
        |time_s| 200.0 + 190.0 * time_s.sin(),
        |time_s| 80.0 + (400.0 - 1000.0 * (time_s % 1.3)).max(0.0),
        |time_s| 300.0 + time_s.sin(),
    ];

    /// Requires `min_share` of the bottleneck in every 3 s.
    fn check_share_of_bottleneck(min_share: f64, build_path: impl Fn(Path) -> Path) {
        for (index, compute_foreign_delay_ms) in FOREIGN_QUEUES.into_iter().enumerate() {
            let mut path = build_path(Path { compute_foreign_delay_ms, ..Path::new(1, 1e8, 1) });
            path.run_for(5);
            for _ in 0..10 {
                let measurement = path.run_for(3);
                assert!(measurement.bytes_per_second > min_share * 1e8, "index={index}: {measurement:?}");
            }
        }
    }

    fn check_share_with_delayed_bursts(steps_per_second: u32) {
        let tail_delay = Duration::from_millis(10);
        check_share_of_bottleneck(0.005, |path| Path { tail_delay, steps_per_second, ..path });
    }

    #[test]
    fn keep_share_of_bottleneck_behind_queue_of_other_traffic() {
        check_share_of_bottleneck(0.01, |path| path);
    }

    #[test]
    fn keep_share_of_bottleneck_beside_slow_rounds_of_peer() {
        check_share_of_bottleneck(0.01, |path| Path { is_foreign_delay_shared: false, ..path });
    }

    #[test]
    fn keep_share_of_bottleneck_although_end_of_each_burst_is_delayed() {
        check_share_with_delayed_bursts(10_000);
    }

    /// The rate sample takes 0.16 ms, which these rounds measure as either 0 or 1 ms.
    #[test]
    #[should_panic(expected = "index=3")]
    fn known_issue_underestimate_the_floor_in_rounds_of_one_millisecond() {
        check_share_with_delayed_bursts(1000);
    }

    #[test]
    fn bound_shared_queue_during_and_after_other_traffic() {
        for (sender_count, bytes_per_second) in [(8, 1e6), (8, 1e7), (32, 1e7)] {
            for (index, compute_foreign_delay_ms) in FOREIGN_QUEUES.into_iter().enumerate() {
                let mut path =
                    Path { compute_foreign_delay_ms, ..Path::new(sender_count, bytes_per_second, 1) };
                path.run_for(5);
                let during = path.run_for(20);
                path.compute_foreign_delay_ms = |_| 0.0;
                let after = path.run_for(20);
                assert!(
                    during.max_queue_delay.max(after.max_queue_delay) < Duration::from_millis(400),
                    "{sender_count} senders, {bytes_per_second} bytes/s, index={index}: {during:?}, {after:?}"
                );
            }
        }
    }

    #[test]
    fn request_no_packet_for_steady_load_on_short_link() {
        for offered_bytes in [1e4, 1e6, 1e7] {
            let mut path = Path { offered_bytes, ..Path::new(1, 1e9, 2) };
            path.run_for(2);
            assert_eq!(path.run_for(10).urgent_marker_count, 0, "offered_bytes={offered_bytes}");
        }
    }

    #[test]
    fn repeat_only_marker_while_none_returns() {
        let mut path = Path::new(1, 1e6, 1);
        path.round_trip = Duration::from_secs(1000);
        path.run_for(1);
        let measurement = path.run_for(10);
        assert_eq!(measurement.bytes_per_second, 0.0);
        assert!((20..=25).contains(&measurement.urgent_marker_count), "{measurement:?}");
        path.markers.clear();
        path.round_trip = Duration::from_millis(1);
        path.run_for(1);
        assert!(path.run_for(1).bytes_per_second > 9e5);
    }
}
