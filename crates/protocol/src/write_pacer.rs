//! Decides how long a request or a response waits for others to share its packet.
//!
//! With one message per `gap`, a delay `d` puts `1 + d / gap` messages into a packet. Each further microsecond
//! saves fewer packets than the last. `d = 2 × sqrt(gap × max_delay) − gap` stops at the same marginal saving on
//! every connection. It peaks at `gap = max_delay`, is short on a busy connection, whose packets fill quickly, and
//! ends at `gap = 2.56 × max_delay`, beyond which waiting would save fewer than a fifth of the packets.

use std::time::Duration;

use crate::{MonotonicTime, Reply, Request, RequestBody, Response};

/// A write of this size amortizes its packets without a delay.
pub const MAX_DELAYED_BYTES: usize = 32 << 10;
/// The `max_delay` of a node whose network is congested. It is just below the 40 ms after which Linux sends an
/// acknowledgement in a packet of its own.
pub const MAX_CONGESTED_CLIENT_DELAY: Duration = Duration::from_millis(36);
/// The number of gaps that the moving average covers.
const SMOOTHING_COUNT: f32 = 16.0;
/// No `max_delay` that a response can carry delays a connection with this gap.
const MAX_GAP: Duration = Duration::from_millis(4 * u8::MAX as u64);
/// A delay below this fraction of the gap is omitted. The average of a sparse connection often falls into that range by
/// chance, which added to the latency's tail and saved almost no packet.
const MIN_DELAY_PER_GAP: f32 = 0.25;
/// A delay is at most the request's timeout divided by this.
const TIMEOUT_PER_DELAY: u32 = 8;

/// Limits a message's delay to `max_delay` divided by the discriminant. A mutation also waits for its commit, so it
/// waits less for its packets, and all operations reach a similar latency.
#[derive(Clone, Copy, Debug)]
pub enum DelayClass {
    Read = 1,
    MutationRequest = 2,
    MutationResponse = 8,
}

impl DelayClass {
    #[inline]
    pub fn from_request(request: &Request) -> DelayClass {
        match &request.body {
            RequestBody::Shard(_, request) if request.is_mutation() => DelayClass::MutationRequest,
            _ => DelayClass::Read,
        }
    }

    #[inline]
    pub fn from_response(response: &Response) -> DelayClass {
        match response.result {
            Ok(Reply::Outcome(_)) => DelayClass::MutationResponse,
            _ => DelayClass::Read,
        }
    }
}

/// One direction of one connection between a client and a node.
#[derive(Clone, Copy, Debug)]
pub struct WritePacer {
    queued_at: MonotonicTime,
    average_gap_ns: f32,
}

impl Default for WritePacer {
    fn default() -> WritePacer {
        WritePacer { queued_at: MonotonicTime::default(), average_gap_ns: MAX_GAP.as_nanos() as f32 }
    }
}

impl WritePacer {
    /// Records a message and returns how long it may wait. A write starts at the earliest deadline of its messages.
    ///
    /// `max_delay_ms` is the node's [`crate::Response::request_interval_ms`], and `timeout_ms` is the request's.
    /// `is_more_expected` is whether the client has another operation outstanding, or the node another request
    /// of this connection. A sequential caller therefore never waits.
    #[inline]
    pub fn compute_delay(
        &mut self,
        now: MonotonicTime,
        class: DelayClass,
        max_delay_ms: u8,
        timeout_ms: u32,
        is_more_expected: bool,
    ) -> Duration {
        let gap = (now - std::mem::replace(&mut self.queued_at, now)).min(MAX_GAP);
        self.average_gap_ns += (gap.as_nanos() as u32 as f32 - self.average_gap_ns) / SMOOTHING_COUNT;
        // The lower bound keeps the average out of the subnormal range, where arithmetic is slow.
        self.average_gap_ns = self.average_gap_ns.max(1.0);
        if !is_more_expected {
            return Duration::ZERO;
        }
        let max_delay_ns = u32::from(max_delay_ms).min(timeout_ms / TIMEOUT_PER_DELAY) as f32 * 1e6;
        let delay_ns = 2.0 * (self.average_gap_ns * max_delay_ns).sqrt() - self.average_gap_ns;
        if delay_ns < MIN_DELAY_PER_GAP * self.average_gap_ns {
            return Duration::ZERO;
        }
        Duration::from_nanos(delay_ns.min(max_delay_ns / f32::from(class as u8)) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_steady_delay_ms(
        gap_ms: u64,
        max_delay_ms: u8,
        timeout_ms: u32,
        is_more_expected: bool,
    ) -> u128 {
        let mut pacer = WritePacer::default();
        let times = (0..500).map(|index| MonotonicTime(index * gap_ms * 1_000_000));
        let delays: Vec<_> = times
            .map(|now| pacer.compute_delay(now, DelayClass::Read, max_delay_ms, timeout_ms, is_more_expected))
            .collect();
        assert_eq!(delays[0], Duration::ZERO);
        (delays[499].as_micros() + 500) / 1000
    }

    #[test]
    fn delay_only_where_it_saves_packets() {
        let delays_ms =
            [0, 1, 4, 16, 36, 42, 64, 300].map(|gap_ms| compute_steady_delay_ms(gap_ms, 16, 500, true));
        assert_eq!(delays_ms, [0, 7, 12, 16, 12, 0, 0, 0]);
    }

    #[test]
    fn delay_mutations_less_than_reads() {
        let pacer = WritePacer { average_gap_ns: 16e6, ..WritePacer::default() };
        let classes = [DelayClass::Read, DelayClass::MutationRequest, DelayClass::MutationResponse];
        let delays =
            classes.map(|class| { pacer }.compute_delay(MonotonicTime(16_000_000), class, 16, 500, true));
        assert_eq!(delays.map(|delay| (delay.as_micros() + 500) / 1000), [16, 8, 2]);
    }

    #[test]
    fn exempt_idle_nodes_and_sequential_callers_and_respect_short_timeouts() {
        assert_eq!(compute_steady_delay_ms(4, 0, 500, true), 0);
        assert_eq!(compute_steady_delay_ms(4, 16, 500, false), 0);
        assert_eq!(compute_steady_delay_ms(2, 16, 16, true), 2);
    }
}
