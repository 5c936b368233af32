//! Decides when a connection uses datagrams, and when it takes them for lost.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

/// TCP's lowest retransmission timeout.
const MIN_FALLBACK_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_FALLBACK_TIMEOUT: Duration = Duration::from_secs(3);
/// A single slow answer, as in a failover, costs only this long on TCP.
const MIN_PAUSE: Duration = Duration::from_millis(200);
const MAX_PAUSE: Duration = Duration::from_secs(60);
/// The pause is at its minimum again after this long on datagrams, and as many requests.
const RECOVERY_TIME: Duration = Duration::from_secs(2);
const RECOVERY_REQUEST_COUNT: u32 = 16;

/// Returns how long a connection may be silent. `mean_latency` is that of all connections, because one has too few answers
/// to follow a queue, and each needless fallback lengthens that by three packets.
pub(crate) fn compute_fallback_timeout(mean_latency: Duration) -> Duration {
    (3 * mean_latency).clamp(MIN_FALLBACK_TIMEOUT, MAX_FALLBACK_TIMEOUT)
}

#[derive(Default)]
pub(crate) struct DatagramPolicy {
    /// On either path.
    unanswered_count: usize,
    /// Set while an answer may be in a datagram: when the latest arrived, or when the wait began.
    silent_since: Option<MonotonicTime>,
    /// Doubles with each fallback or unanswered probe that follows soon after another.
    pause: Duration,
    /// The end of the latest pause.
    resume_at: MonotonicTime,
    /// Since the latest pause.
    datagram_count: u32,
    /// Whether a probe has started the latest pause.
    is_probing: bool,
}

impl DatagramPolicy {
    pub fn record_request(&mut self) {
        self.unanswered_count += 1;
    }

    /// Returns whether every request has its answer.
    pub fn record_response(&mut self) -> bool {
        self.unanswered_count = self.unanswered_count.saturating_sub(1);
        self.silent_since.take_if(|_| self.unanswered_count == 0);
        self.unanswered_count == 0
    }

    pub fn record_sent_datagram(&mut self, now: MonotonicTime) {
        self.silent_since.get_or_insert(now);
        self.datagram_count = self.datagram_count.saturating_add(1);
        if self.datagram_count >= RECOVERY_REQUEST_COUNT && now >= self.resume_at + RECOVERY_TIME {
            self.pause = Duration::ZERO;
        }
    }

    /// A later datagram in either direction reveals the loss of an earlier one, so only the latest need the timeout.
    pub fn record_received_datagram(&mut self, now: MonotonicTime) {
        self.silent_since = self.silent_since.map(|_| now);
    }

    pub fn get_silence_start(&self) -> Option<MonotonicTime> {
        self.silent_since
    }

    pub fn has_paused(&self) -> bool {
        self.resume_at > MonotonicTime::default()
    }

    /// Whether the connection may send a datagram: a probe with `needs_probe`, and else requests.
    pub fn may_send(&self, now: MonotonicTime, needs_probe: bool) -> bool {
        now >= self.resume_at || (self.is_probing && !needs_probe)
    }

    /// Call after a fallback of any cause.
    pub fn record_fallback(&mut self, now: MonotonicTime) {
        self.pause = (2 * self.pause).clamp(MIN_PAUSE, MAX_PAUSE);
        (self.silent_since, self.resume_at) = (None, now + self.pause);
        (self.datagram_count, self.is_probing) = (0, false);
    }

    /// The echo ends the pause.
    pub fn record_probe(&mut self, now: MonotonicTime) {
        if self.is_probing {
            self.pause = (2 * self.pause).clamp(MIN_PAUSE, MAX_PAUSE);
        }
        (self.resume_at, self.is_probing) = (now + self.pause.max(MIN_PAUSE), true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_time(time_ms: u64) -> MonotonicTime {
        MonotonicTime(time_ms * 1_000_000)
    }

    #[test]
    fn keep_the_timeout_until_every_request_is_answered() {
        let mut policy = DatagramPolicy::default();
        for time_ms in [10, 20] {
            policy.record_request();
            policy.record_sent_datagram(get_time(time_ms));
        }
        policy.record_request();
        assert!(!policy.record_response());
        assert_eq!(policy.get_silence_start(), Some(get_time(10)));
        policy.record_received_datagram(get_time(50));
        assert!(!policy.record_response());
        assert_eq!(policy.get_silence_start(), Some(get_time(50)));
        assert!(policy.record_response());
        assert_eq!(policy.get_silence_start(), None);
    }

    /// Sends a request every 100 ms for 10 minutes. Returns the number of probes and of requests in datagrams.
    fn count_datagrams(do_probes_pass: bool, loss_interval: u64) -> (usize, u64) {
        let (mut policy, mut is_usable, mut probe_count, mut request_count) =
            (DatagramPolicy::default(), false, 0, 0);
        for now in (0..6000).map(|index| get_time(100 * index)) {
            if !policy.may_send(now, !is_usable) {
                continue;
            } else if is_usable {
                policy.record_sent_datagram(now);
                request_count += 1;
                if request_count % loss_interval == 0 {
                    policy.record_fallback(now);
                    is_usable = false;
                }
            } else {
                policy.record_probe(now);
                (probe_count, is_usable) = (probe_count + 1, do_probes_pass);
            }
        }
        (probe_count, request_count)
    }

    #[test]
    fn back_off_only_while_failures_are_frequent() {
        assert!(matches!(count_datagrams(false, 1), (10..=20, 0)));
        assert!(count_datagrams(true, 5).0 <= 20);
        assert!(count_datagrams(true, 100).1 > 5700);
    }
}
