//! Keeps one packet in flight per connection while the whole network is congested, as Nagle's algorithm does.
//!
//! The window bounds the network's queue only for callers that respect it. This bounds it for all, and every request
//! still reaches its node. It waits for a response instead of TCP's acknowledgement, which comes a round trip earlier
//! once leases have ended.

use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, Request};

/// Limits the effect of a response that waits for a disk, or is lost.
const MAX_WAIT: Duration = Duration::from_secs(4);
/// This many requests fill a packet, and bound the memory.
const MAX_REQUEST_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct Coalescer {
    /// The ID and the send time of the request whose response releases `requests`.
    awaited: Option<(u64, MonotonicTime)>,
    requests: Vec<Request>,
}

impl Coalescer {
    /// Passes the requests that are due to `send`, in order.
    pub fn add_request(
        &mut self,
        now: MonotonicTime,
        request: Request,
        is_congested: bool,
        mut send: impl FnMut(Request),
    ) {
        if !is_congested && self.awaited.is_none() {
            return send(request);
        }
        self.requests.push(request);
        let can_wait = self.awaited.is_some_and(|(_, sent_at)| sent_at < now && now - sent_at < MAX_WAIT);
        if !is_congested || !can_wait || self.requests.len() >= MAX_REQUEST_COUNT {
            self.release_requests(now, is_congested, send);
        }
    }

    pub fn record_response(
        &mut self,
        now: MonotonicTime,
        id: u64,
        is_congested: bool,
        send: impl FnMut(Request),
    ) {
        if self.awaited.is_some_and(|(awaited_id, _)| awaited_id == id || !is_congested) {
            self.release_requests(now, is_congested, send);
        }
    }

    fn release_requests(&mut self, now: MonotonicTime, is_congested: bool, send: impl FnMut(Request)) {
        self.awaited = self.requests.last().filter(|_| is_congested).map(|request| (request.id, now));
        std::mem::take(&mut self.requests).into_iter().for_each(send);
    }
}
