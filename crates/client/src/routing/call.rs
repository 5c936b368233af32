//! The state and the result of one call.

use smallvec::SmallVec;
use zonemeta_protocol::{
    ClusterMap, ControlRequest, Error, ErrorCode, MonotonicTime, NodeId, Reply, RequestBody, ShardId,
    ShardRequest,
};

use super::peers::PeerIndex;
use super::routes::RouteKey;
use super::slot_index::SlotIndex;
use crate::buckets::LookupKey;
use crate::client_core::OperationKey;
use crate::timer_wheel::TimerKey;
use crate::{AttemptCounts, Options};

/// The `retry_after_ms` of an error for which no node gave a hint.
pub(crate) const DEFAULT_RETRY_AFTER_MS: u32 = 100;

slotmap::new_key_type! {
    pub(crate) struct CallKey;
    /// Also the `id` of the request on the wire.
    pub(super) struct CopyKey;
}

/// A request and its destination.
pub(crate) enum CallRequest {
    AnyNode(RequestBody),
    Node(NodeId, RequestBody),
    Shard(ShardId, ShardRequest),
    /// For the shard that contains the request's position.
    Positioned(ShardRequest),
}

impl CallRequest {
    pub fn from_control(request: ControlRequest) -> CallRequest {
        CallRequest::Shard(ShardId::CONTROLLER, ShardRequest::Control(request))
    }

    pub(super) fn get_route_key(&self, map: Option<&ClusterMap>, slot_index: &mut SlotIndex) -> RouteKey {
        match self {
            CallRequest::AnyNode(_) => RouteKey::AnyNode,
            CallRequest::Node(node_id, _) => RouteKey::Node(*node_id),
            CallRequest::Shard(shard_id, _) => RouteKey::Shard(*shard_id),
            CallRequest::Positioned(request) => {
                let position = request.get_position().expect("a positioned request has a position");
                let map = map.expect("tasks start after the map is known");
                RouteKey::Shard(slot_index.find_shard(&map.shards, position).id)
            }
        }
    }

    pub(super) fn build_body(&self, route_key: RouteKey) -> RequestBody {
        match (self, route_key) {
            (CallRequest::AnyNode(body) | CallRequest::Node(_, body), _) => body.clone(),
            (
                CallRequest::Shard(_, request) | CallRequest::Positioned(request),
                RouteKey::Shard(shard_id),
            ) => RequestBody::Shard(shard_id, request.clone()),
            _ => unreachable!("a shard request has route_key={route_key:?}"),
        }
    }
}

/// Who receives the result of a call.
pub(crate) enum Owner {
    /// Only an operation's first call uses the retry budget. Failing a later one would discard finished work,
    /// and one listing over many stripes would empty the budget of every other operation.
    Operation {
        key: OperationKey,
        tag: u32,
        is_first_call: bool,
    },
    BucketLookup(LookupKey),
    MapFetch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// The timer ends the attempt.
    Sent,
    /// The timer sends the attempt's next copy.
    HopDelay,
    /// Every replica is unreachable. An answer to a ping sends the next copy, and the timer ends the attempt.
    Parked,
    /// The timer starts the next attempt.
    Backoff,
}

pub(super) struct Call {
    pub request: CallRequest,
    pub route_key: RouteKey,
    pub owner: Owner,
    pub options: Options,
    pub deadline: MonotonicTime,
    pub attempts: AttemptCounts,
    pub attempt_deadline: MonotonicTime,
    pub hop_count: u32,
    pub phase: Phase,
    pub timer: TimerKey,
    /// The unanswered copies of this attempt, at most one per peer.
    pub copies: SmallVec<[CopyKey; 2]>,
    /// The destination of the latest copy. Only this peer's rejection decides the next step.
    pub last_peer: Option<PeerIndex>,
    /// Overrides the route for the next copy, even if the peer is suspect.
    pub next_peer: Option<PeerIndex>,
    /// Whether a copy that is no longer in `copies` may have been proposed.
    pub has_lost_copy: bool,
    /// Why the latest attempt failed.
    pub last_error: Option<Error>,
}

impl Call {
    pub fn is_ambiguous(&self) -> bool {
        self.has_lost_copy || !self.copies.is_empty()
    }
}

#[derive(Debug)]
pub(crate) enum Failure {
    BucketDeleted,
    /// The error to report if no copy was executed.
    Error(Error),
}

impl Failure {
    pub fn into_error(self) -> Error {
        match self {
            Failure::BucketDeleted => build_retry_later("the bucket was deleted".to_owned(), None),
            Failure::Error(error) => error,
        }
    }
}

#[derive(Debug)]
pub(crate) struct CallResult {
    pub reply: Result<Reply, Failure>,
    /// The shard that the latest copy was sent to.
    pub shard_id: Option<ShardId>,
    /// Whether a copy other than the one behind `reply` may have been executed, or may be executed later.
    pub is_ambiguous: bool,
    pub attempts: AttemptCounts,
}

pub(crate) fn build_retry_later(message: String, retry_after_ms: Option<u32>) -> Error {
    let retry_after_ms = Some(retry_after_ms.unwrap_or(DEFAULT_RETRY_AFTER_MS));
    Error { retry_after_ms, ..Error::new(ErrorCode::RetryLater, message) }
}
