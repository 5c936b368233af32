//! The state and the result of one call.

use smallvec::SmallVec;
use zonemeta_protocol::{
    BucketId, CatalogQuery, ClusterMap, ControlRequest, Error, Flow, MonotonicTime, NodeId, PlacementRequest,
    Reply, RequestBody, ShardId, ShardRequest,
};

use super::slot_index::SlotIndex;
use crate::errors::build_retry_later;
use crate::flow::budget::Budget;
use crate::flow::starvation::StarvationKey;
use crate::keys::{CopyKey, LookupKey, OperationKey, PeerIndex, RouteKey};
use crate::options::{AttemptCounts, Options, RetryPolicy};
use crate::timer_wheel::TimerKey;

/// A request and its destination.
#[derive(Debug)]
pub(crate) enum CallRequest {
    AnyNode(RequestBody),
    /// An operation for a proxy, with a hash of its key in place of the shard, which the client does not know.
    Forwarded(u32, RequestBody),
    Node(NodeId, RequestBody),
    Shard(ShardId, ShardRequest),
    /// For the shard that contains the request's position.
    Positioned(ShardRequest),
}

impl From<CatalogQuery> for CallRequest {
    fn from(query: CatalogQuery) -> CallRequest {
        CallRequest::AnyNode(RequestBody::QueryCatalog(query))
    }
}

impl CallRequest {
    pub(super) fn find_catalog_query(&self) -> Option<&CatalogQuery> {
        if let CallRequest::AnyNode(RequestBody::QueryCatalog(query)) = self { Some(query) } else { None }
    }

    pub fn from_control(request: ControlRequest) -> CallRequest {
        CallRequest::Shard(ShardId::CONTROLLER, ShardRequest::Control(request))
    }

    /// Whether a node sends the request periodically. Retries of all nodes would keep its receiver overloaded.
    pub fn is_repeated_by_node(&self) -> bool {
        match self {
            CallRequest::Shard(_, ShardRequest::Control(ControlRequest::Placement(request))) => {
                matches!(**request, PlacementRequest::Report(_) | PlacementRequest::ReportArbiters { .. })
            }
            CallRequest::Shard(_, ShardRequest::Control(request)) => matches!(
                request,
                ControlRequest::SyncCatalog(_)
                    | ControlRequest::ReportDamage { .. }
                    | ControlRequest::ReportCatalogLimit { .. }
            ),
            CallRequest::Node(_, body) => {
                matches!(body, RequestBody::SyncMap(_) | RequestBody::QueryCatalog(CatalogQuery::Sync(_)))
            }
            _ => false,
        }
    }

    pub(super) fn is_mutation(&self) -> bool {
        match self {
            CallRequest::Shard(_, request) | CallRequest::Positioned(request) => request.is_mutation(),
            CallRequest::AnyNode(body) | CallRequest::Forwarded(_, body) | CallRequest::Node(_, body) => {
                body.is_mutation()
            }
        }
    }

    /// Whether a healthy node may take long to answer, and would do so for each copy.
    pub(super) fn may_be_long_read(&self) -> bool {
        self.find_catalog_query().is_some()
            || matches!(self, CallRequest::Shard(_, request) | CallRequest::Positioned(request)
            if matches!(request, ShardRequest::Scan(_) | ShardRequest::BulkScan(_) | ShardRequest::Query { .. }))
    }

    /// Returns 0 for a request that names no bucket.
    pub(super) fn get_bucket_id(&self) -> BucketId {
        match self {
            CallRequest::Positioned(request) => Flow::new(ShardId::CONTROLLER, request).bucket_id,
            _ => BucketId(0),
        }
    }

    pub(super) fn get_route_key(&self, map: Option<&ClusterMap>, slot_index: &mut SlotIndex) -> RouteKey {
        match self {
            CallRequest::AnyNode(_) | CallRequest::Forwarded(..) => RouteKey::AnyNode,
            CallRequest::Node(node_id, _) => RouteKey::Node(*node_id),
            CallRequest::Shard(shard_id, _) => RouteKey::Shard(*shard_id),
            CallRequest::Positioned(request) => {
                let position = request.get_position().expect("a positioned request has a position");
                let map = map.expect("tasks start after the map is known");
                RouteKey::Shard(slot_index.find_shard(&map.shards, position).id)
            }
        }
    }

    pub(super) fn build_body(&self, route_key: RouteKey, is_relayed: bool, is_probe: bool) -> RequestBody {
        match (self, route_key) {
            (
                CallRequest::AnyNode(body) | CallRequest::Forwarded(_, body) | CallRequest::Node(_, body),
                _,
            ) => body.clone(),
            (
                CallRequest::Shard(_, request) | CallRequest::Positioned(request),
                RouteKey::Shard(shard_id),
            ) => {
                let request = match request.get_position().filter(|_| is_probe) {
                    Some(position) => ShardRequest::Get { position: position.clone() },
                    None => request.clone(),
                };
                match is_relayed {
                    true => RequestBody::Relay(shard_id, Box::new(request)),
                    false => RequestBody::Shard(shard_id, request),
                }
            }
            _ => unreachable!("a shard request has route_key={route_key:?}"),
        }
    }
}

/// Who receives the result of a call.
pub(crate) enum Owner {
    Operation { key: OperationKey, tag: u32, is_first_call: bool },
    BucketLookup(LookupKey),
    CatalogPrefetch,
    MapFetch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// The timer ends the attempt.
    Sent,
    /// The call waits for the time of its probe, or for a token. The timer dispatches it.
    Delayed,
    /// The call waits for the prober of its route. The timer ends the attempt.
    Parked,
    /// The call waits for the window. The timer rejects it.
    Queued,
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
    /// When the current hop began, until its copy is sent.
    pub hop_started_at: Option<MonotonicTime>,
    pub phase: Phase,
    pub timer: TimerKey,
    /// The unanswered copies, oldest first; at most one per peer and attempt.
    pub copies: SmallVec<[CopyKey; 2]>,
    /// The number of `copies` with `is_probe`.
    pub probe_count: usize,
    /// The destination of the latest copy. Only this peer's rejection decides the next step.
    pub last_peer: Option<PeerIndex>,
    /// Overrides the route for the next copy, unless the peer is suspect.
    pub next_peer: Option<PeerIndex>,
    /// The member that replaces a congested one for the current hop.
    pub relaying_peer: Option<PeerIndex>,
    /// Set until the window has admitted the call. It limits only requests for objects: the others are few, and
    /// include those that diagnose and repair an overloaded cluster.
    pub needs_admission: bool,
    /// Whether the next copy needs no token from the budget.
    pub has_retry_token: bool,
    /// Orders the calls that wait for a token.
    pub token_number: Option<u64>,
    /// Whether a copy that is no longer in `copies` may have been proposed.
    pub has_lost_copy: bool,
    /// Whether a node's rejection for overload ends the call with [`Failure::Overloaded`].
    pub is_repeated_by_owner: bool,
    /// Whether the call fails instead of sending a copy after one that may be executed.
    pub is_unrepeatable: bool,
    /// Why the latest attempt failed.
    pub last_error: Option<Box<Error>>,
}

impl Call {
    pub fn new(
        request: CallRequest,
        route_key: RouteKey,
        owner: Owner,
        options: Options,
        deadline: MonotonicTime,
    ) -> Call {
        Call {
            needs_admission: options.retry == RetryPolicy::Backoff
                && (matches!(request, CallRequest::Positioned(_) | CallRequest::Forwarded(..))
                    || matches!(owner, Owner::BucketLookup(_))),
            request,
            route_key,
            owner,
            options,
            deadline,
            attempts: AttemptCounts::default(),
            attempt_deadline: deadline,
            hop_count: 0,
            hop_started_at: None,
            phase: Phase::Sent,
            timer: TimerKey::default(),
            copies: SmallVec::new(),
            probe_count: 0,
            last_peer: None,
            next_peer: None,
            relaying_peer: None,
            has_retry_token: true,
            token_number: None,
            has_lost_copy: false,
            is_repeated_by_owner: false,
            is_unrepeatable: false,
            last_error: None,
        }
    }

    /// Returns when the last attempt ends, without backoff.
    pub fn get_last_attempt_deadline(&self) -> MonotonicTime {
        let later_count =
            self.options.max_attempts.saturating_sub(self.attempts.get_total()).saturating_sub(1);
        let later_time = self.options.attempt_timeout.saturating_mul(later_count);
        self.attempt_deadline + later_time.min(self.deadline - self.attempt_deadline)
    }

    pub fn is_ambiguous(&self) -> bool {
        (self.has_lost_copy || self.copies.len() > self.probe_count) && self.request.is_mutation()
    }

    /// Whether the call follows another of its operation. Failing it would discard finished work, so it may exceed
    /// the window, and it waits for the budget.
    pub fn is_continuation(&self) -> bool {
        matches!(self.owner, Owner::Operation { is_first_call: false, .. })
    }

    /// Whether an early `retry_later` is true, and discards no work.
    pub fn can_fail_at_once(&self) -> bool {
        self.options.retry == RetryPolicy::Backoff
            && matches!(self.owner, Owner::Operation { is_first_call: true, .. })
            && !self.is_ambiguous()
    }

    pub fn get_starvation_key(&self) -> StarvationKey {
        (self.route_key, if let CallRequest::Forwarded(key_hash, _) = self.request { key_hash } else { 0 })
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.phase, Phase::Delayed | Phase::Parked)
    }

    pub fn is_parked_on(&self, route_key: RouteKey) -> bool {
        self.phase == Phase::Parked && self.route_key == route_key
    }

    pub fn reserve_retry_token(&mut self, budget: &mut Budget) {
        if !std::mem::replace(&mut self.has_retry_token, true) {
            budget.charge_tokens(1);
        }
    }
}

#[derive(Debug)]
pub(crate) enum Failure {
    BucketDeleted,
    /// The error to report if no copy was executed.
    Error(Error),
    /// Returns the request of a call that `is_repeated_by_owner`.
    Overloaded(Error, Box<CallRequest>),
}

impl Failure {
    pub fn into_error(self) -> Error {
        match self {
            Failure::BucketDeleted => build_retry_later("the bucket was deleted".to_owned(), None),
            Failure::Error(error) | Failure::Overloaded(error, _) => error,
        }
    }
}

#[derive(Debug)]
pub(crate) struct CallResult {
    pub reply: Result<Reply, Failure>,
    /// The shard that the latest copy was sent to.
    pub shard_id: Option<ShardId>,
    /// Whether a copy of a mutation other than the one behind `reply` may be executed, now or later.
    pub is_ambiguous: bool,
    pub attempts: AttemptCounts,
}
