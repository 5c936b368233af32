//! What a worker observes for operators: hot keys and slow requests. No decision of the node depends on it.

mod hot_keys;
mod slow_requests;

use zonemeta_protocol::{BucketId, Flow, ShardRequest};

pub(crate) use self::hot_keys::RequestSampler;
pub(crate) use self::slow_requests::{RequestTimes, SlowRequestTracker};
pub use self::slow_requests::{SlowRequest, SlowRequests};

/// The requests that belong to one bucket, and that a node serves as fast as it can.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    Read,
    Write,
    Scan,
}

impl RequestKind {
    /// Returns `None` for control traffic and pings, and for bulk scans and the change feed, which span buckets and are paced.
    #[inline]
    pub(crate) fn from_request(flow: Flow, request: &ShardRequest) -> Option<RequestKind> {
        match request {
            _ if flow.bucket_id == BucketId(0) => None,
            ShardRequest::Get { .. } | ShardRequest::Query { .. } => Some(RequestKind::Read),
            ShardRequest::Write(_)
            | ShardRequest::GetOutcome { .. }
            | ShardRequest::AcknowledgeGarbage { .. } => Some(RequestKind::Write),
            ShardRequest::Scan(_) => Some(RequestKind::Scan),
            _ => None,
        }
    }

    pub fn get_name(self) -> &'static str {
        match self {
            RequestKind::Read => "read",
            RequestKind::Write => "write",
            RequestKind::Scan => "scan",
        }
    }
}
