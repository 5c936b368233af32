//! Times the phases of each admitted request, and keeps the slowest one for the host's log.

use std::time::Duration;

use zonemeta_protocol::{Flow, MonotonicTime, Rejection, Reply};

use super::RequestKind;
use crate::ConnectionId;

/// The end of each phase of a request but the last.
#[derive(Clone, Copy)]
pub(crate) struct RequestTimes {
    pub received_at: MonotonicTime,
    admitted_at: MonotonicTime,
    /// `NEVER` unless a state machine has got the request.
    evaluated_at: MonotonicTime,
    read_at: MonotonicTime,
}

const NEVER: MonotonicTime = MonotonicTime(u64::MAX);

impl RequestTimes {
    pub fn new(received_at: MonotonicTime, admitted_at: MonotonicTime) -> RequestTimes {
        RequestTimes { received_at, admitted_at, evaluated_at: NEVER, read_at: NEVER }
    }

    pub fn record_evaluation(&mut self, now: MonotonicTime) {
        (self.evaluated_at, self.read_at) = (now, now);
    }

    pub fn record_read(&mut self, now: MonotonicTime) {
        self.read_at = now;
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlowRequest {
    pub connection: ConnectionId,
    pub flow: Flow,
    pub kind: RequestKind,
    pub rejection: Option<Rejection>,
    /// From the arrival to the admission.
    pub queue_time: Duration,
    /// Until the evaluation: an election, a transfer, a split, a relay, or the confirmation round before a scan.
    pub leader_time: Duration,
    /// Until the last read that missed the caches has ended.
    pub read_time: Duration,
    /// Until the answer: the commit of a write, or the confirmation round of a get.
    pub quorum_time: Duration,
}

impl SlowRequest {
    pub fn get_total_time(&self) -> Duration {
        self.queue_time + self.leader_time + self.read_time + self.quorum_time
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlowRequests {
    pub slowest: SlowRequest,
    pub request_count: u64,
}

pub(crate) struct SlowRequestTracker {
    pub threshold: Duration,
    /// Since the host last took them.
    pub requests: Option<SlowRequests>,
}

impl SlowRequestTracker {
    #[cold]
    pub fn record_request(
        &mut self,
        now: MonotonicTime,
        (connection, flow, kind): (ConnectionId, Flow, RequestKind),
        times: RequestTimes,
        result: &Result<Reply, Rejection>,
    ) {
        let (evaluated_at, read_at) = (times.evaluated_at.min(now), times.read_at.min(now));
        let request = SlowRequest {
            connection,
            flow,
            kind,
            rejection: result.as_ref().err().cloned(),
            queue_time: times.admitted_at - times.received_at,
            leader_time: evaluated_at - times.admitted_at,
            read_time: read_at - evaluated_at,
            quorum_time: now - read_at,
        };
        self.requests = Some(match self.requests.take() {
            None => SlowRequests { slowest: request, request_count: 1 },
            Some(SlowRequests { slowest, request_count }) => SlowRequests {
                slowest: std::cmp::max_by_key(request, slowest, SlowRequest::get_total_time),
                request_count: request_count + 1,
            },
        });
    }
}
