//! Settings of a client and options of one operation.

use std::time::Duration;

/// What happens between a failed attempt and the next one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryPolicy {
    /// Waits uniformly 0 to min(1000, 25 × 2^k) ms after failure k, or the node's hint if that is longer.
    Backoff,
    /// Never waits, and ignores the window, the budget and `max_outstanding_bytes`. For overload tests.
    Immediate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// Limits the whole operation.
    pub timeout: Duration,
    /// Limits one attempt of one request, redirects and failover included.
    pub attempt_timeout: Duration,
    /// Per request, including the first attempt.
    pub max_attempts: u32,
    pub retry: RetryPolicy,
}

impl Options {
    /// Returns the default options with another `timeout`.
    pub const fn with_timeout(timeout: Duration) -> Options {
        Options {
            timeout,
            attempt_timeout: Duration::from_secs(1),
            max_attempts: u32::MAX,
            retry: RetryPolicy::Backoff,
        }
    }

    /// Returns how long the attempts of one request can last, without backoff.
    pub fn get_request_timeout(&self) -> Duration {
        self.timeout.min(self.attempt_timeout.saturating_mul(self.max_attempts))
    }

    /// Returns options for one attempt of at most `timeout`.
    pub(crate) const fn with_single_attempt(timeout: Duration) -> Options {
        Options { timeout, attempt_timeout: timeout, max_attempts: 1, retry: RetryPolicy::Backoff }
    }
}

impl Default for Options {
    fn default() -> Options {
        Options::with_timeout(Duration::from_secs(5))
    }
}

/// The failed attempts of one operation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AttemptCounts {
    /// Includes attempts during which no replica was reachable.
    pub timed_out: u32,
    /// Rejected by a node, by the window or by `max_outstanding_bytes`, or ended without a leader.
    pub rejected: u32,
    /// Those of `timed_out` and `rejected` that say nothing about the shard, because the client did not contact it: they
    /// ended at the window or `max_outstanding_bytes`, or while the map or the bucket was unknown.
    pub unsent: u32,
    /// Whether the latest failed attempt timed out.
    pub is_last_timed_out: bool,
}

impl AttemptCounts {
    pub(crate) fn get_total(self) -> u32 {
        self.timed_out.saturating_add(self.rejected)
    }

    pub(crate) fn record_failure(&mut self, is_timeout: bool) {
        let (timed_out, rejected) = (u32::from(is_timeout), u32::from(!is_timeout));
        self.add_counts(AttemptCounts { timed_out, rejected, unsent: 0, is_last_timed_out: is_timeout });
    }

    pub(crate) fn record_unsent_attempt(&mut self, is_timeout: bool) {
        self.record_failure(is_timeout);
        self.unsent = self.unsent.saturating_add(1);
    }

    /// Whether attempts have failed, and all of them are `unsent`.
    pub fn are_all_unsent(self) -> bool {
        self.unsent > 0 && self.unsent == self.get_total()
    }

    /// Adds the attempts of a `later` call.
    pub fn add_counts(&mut self, later: AttemptCounts) {
        if later.get_total() > 0 {
            self.timed_out = self.timed_out.saturating_add(later.timed_out);
            self.rejected = self.rejected.saturating_add(later.rejected);
            self.unsent = self.unsent.saturating_add(later.unsent);
            self.is_last_timed_out = later.is_last_timed_out;
        }
    }
}

#[derive(Clone, Debug)]
pub struct CoreSettings {
    /// `host:port` of any nodes. The client fetches the cluster map from the first that answers.
    pub endpoints: Vec<String>,
    /// Operations beyond this estimate of their memory fail with `retry_later`.
    pub max_outstanding_bytes: usize,
    /// For the clients of a node or a proxy: one bucket gets at most 7/8 of `max_outstanding_bytes`.
    pub has_bucket_shares: bool,
    /// Bounds the records in batches of gets, and the operations that a proxy forwards.
    pub memory: zonemeta_memory::MemoryPool,
    /// Limits retries and repeated probes to about one per ten successful requests.
    pub has_retry_budget: bool,
    /// A node that has several outstanding requests and is silent for this long, plus two round trips, gets a ping.
    pub ping_after: Duration,
    /// A node that is silent for this long, plus four round trips, is suspect: its requests go to other replicas.
    pub suspect_after: Duration,
    /// A connection that is silent for this long gets another ping, or is replaced if many calls need it.
    pub reconnect_after: Duration,
}

impl CoreSettings {
    pub fn new(endpoints: Vec<String>) -> CoreSettings {
        CoreSettings {
            endpoints,
            max_outstanding_bytes: 64 << 20,
            has_bucket_shares: false,
            memory: Default::default(),
            has_retry_budget: true,
            ping_after: Duration::from_millis(100),
            suspect_after: Duration::from_millis(250),
            reconnect_after: Duration::from_secs(3),
        }
    }
}
