//! How responses, disconnects and timers advance calls.

use std::time::Duration;

use slotmap::KeyData;
use zonemeta_protocol::{CatalogQuery, Error, ErrorCode, MonotonicTime, Rejection, Reply, Response};

use super::admission::LONG_TIMEOUT;
use super::call::{Failure, Owner, Phase};
use super::copies::RequestCopy;
use super::peers::{Escalation, MIN_REQUESTS_PER_PING};
use super::router::Router;
use crate::effects::{ConnectionId, Disconnect, Effect};
use crate::errors::build_retry_later;
use crate::forwarding::{PROXY_REFUSAL, find_proxy_error};
use crate::keys::{CallKey, CopyKey, PING_REQUEST_ID, PeerIndex, RouteKey};
use crate::options::RetryPolicy;

/// A node can reject for overload without being the leader, so a call then asks another replica.
/// Asking after every rejection would add a redirect to every retry.
const REJECTIONS_PER_PEER: u32 = 3;
/// A node that served a shard this recently is presumed to lead it, however often it rejects or is late.
const LEADER_CONFIRMATION_TIME: Duration = Duration::from_millis(500);
/// A peer is far behind if others have answered requests that were sent this much later than any that it has.
const MAX_ANSWER_LAG: Duration = Duration::from_secs(1);

impl Router {
    pub fn handle_response(&mut self, connection: ConnectionId, response: Response) {
        let Some(peer) = self.peers.find_peer(connection) else { return };
        response.congested_node.into_iter().for_each(|node_id| self.record_congested_node(node_id));
        let copy_key = CopyKey::from(KeyData::from_ffi(response.id));
        let copy = self.copies.find_copy(copy_key).filter(|copy| copy.peer == peer);
        let timed_request = self.peers[peer].timed_request.take_if(|(id, _)| *id == response.id);
        let sent_at = copy.map(|copy| copy.sent_at).or(timed_request.map(|(_, sent_at)| sent_at));
        let keeps_suspicion =
            sent_at.is_some_and(|sent_at| self.is_answer_outdated(peer, sent_at, &response));
        self.peers[peer].responded_at = self.get_time();
        if let Some(sent_at) = sent_at {
            let is_abandoned = copy.is_none() && response.id != PING_REQUEST_ID;
            self.peers.measure_delays(&mut self.core_context, peer, sent_at, &response, is_abandoned);
        } else if response.id != PING_REQUEST_ID && self.is_far_behind(peer) {
            // Answers to abandoned requests would otherwise keep the peer from becoming suspect.
            return;
        }
        self.release_abandoned_copies(peer);
        if copy.is_some() {
            self.remove_copy(copy_key, matches!(response.result, Err(Rejection::Indeterminate)));
        }
        let has_recovered = self.peers.is_suspect(peer) || self.peers[peer].established_at.is_none();
        if keeps_suspicion {
            self.peers[peer].ping_sent_at.take_if(|_| response.id == PING_REQUEST_ID);
            self.peers.probe_endpoint(&mut self.core_context, peer);
        } else {
            self.peers.record_answer(&mut self.core_context, peer);
            if has_recovered {
                self.finish_search(RouteKey::AnyNode);
            }
        }
        // A follower names the leader whose reply it passes on.
        let is_from_leader = response.leader_hints.is_empty();
        // An answer that has outlived its call may name the leaders from before an outage.
        for (shard_id, leader) in response.leader_hints.into_iter().filter(|_| copy.is_some()) {
            self.record_leader(RouteKey::Shard(shard_id), peer, leader);
        }
        let is_redirect =
            matches!(response.result, Err(Rejection::NotLeader { .. } | Rejection::WrongShard(_)));
        match (copy, response.result) {
            (Some(copy), _) if copy.is_probe && !is_redirect => {
                self.record_service(copy, is_from_leader);
                if self.is_awaited(copy) {
                    self.calls[copy.call].has_retry_token = true;
                    self.dispatch_call(copy.call);
                }
            }
            (Some(copy), Ok(reply)) => self.handle_reply(copy, reply, is_from_leader),
            (Some(copy), Err(rejection)) => self.handle_rejection(copy, rejection),
            (None, Err(_)) if response.id == PING_REQUEST_ID && self.is_proxied() => {
                self.repeat_proxy_calls(peer)
            }
            (None, _) => {}
        }
        self.resume_peer_waiters(peer);
    }

    /// Whether a suspect node's answer has waited in a queue that other nodes' have not. A new ping shows if that is gone.
    /// Unlike an outage, a queue delivers earlier answers meanwhile.
    fn is_answer_outdated(&self, peer: PeerIndex, sent_at: MonotonicTime, response: &Response) -> bool {
        let due_at = sent_at + Duration::from_millis(response.service_time_ms.into()) + MAX_ANSWER_LAG;
        self.peers[peer].suspect_since.is_some()
            && self.peers[peer].established_at.is_some()
            && self.peers[peer].responded_at > sent_at + MAX_ANSWER_LAG / 2
            && !self.is_proxied()
            && self.core_context.window.silence.is_overtaken(due_at)
    }

    fn is_far_behind(&self, peer: PeerIndex) -> bool {
        self.peers[peer].established_at.is_some()
            && self
                .core_context
                .window
                .silence
                .is_overtaken(self.peers[peer].answered_sent_at + MAX_ANSWER_LAG)
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId, disconnect: Disconnect) {
        if let Some(peer) = self.peers.find_peer(connection) {
            // A refusal or a reset is an answer to the latest request on the connection.
            self.core_context.window.silence.record_answer(self.peers[peer].last_sent_at, Duration::ZERO);
            self.disconnect_peer(peer, disconnect);
        }
    }

    pub fn handle_call_timer(&mut self, key: CallKey) {
        let now = self.get_time();
        let call = &mut self.calls[key];
        match call.phase {
            Phase::Backoff if now < call.deadline => self.start_attempt(key),
            Phase::Backoff => {
                let error = call.last_error.take().expect("a retry follows a failed attempt");
                self.finish_call(key, Err(Failure::Error(*error)));
            }
            Phase::Queued => self.reject_call(key),
            Phase::Delayed if now < call.attempt_deadline => self.dispatch_call(key),
            Phase::Delayed | Phase::Sent | Phase::Parked => self.handle_attempt_timeout(key),
        }
    }

    pub fn handle_peer_timer(&mut self, peer: PeerIndex) {
        let mut copies = self.copies.iter_peer_copies(peer).take(MIN_REQUESTS_PER_PING as usize);
        let has_long_read = copies.any(|(_, copy)| self.calls[copy.call].request.may_be_long_read());
        drop(copies);
        match self.peers.check_health(&mut self.core_context, peer, has_long_read) {
            None | Some(Escalation::Ping) => {}
            Some(Escalation::Suspect) => {
                self.suspect_idle_endpoints(peer);
                // The copies stay outstanding, because the node may only be paused.
                self.copies.list_peer_copies(peer).into_iter().for_each(|(_, copy)| self.fail_over(copy));
                self.resume_peer_waiters(peer);
            }
            Some(Escalation::Close) => self.close_peer(peer),
        }
        if self.peers.is_suspect(peer) {
            self.release_abandoned_copies(peer);
        }
    }

    pub(super) fn close_peer(&mut self, peer: PeerIndex) {
        self.core_context
            .effects
            .extend(self.peers[peer].connection.map(|connection| Effect::Close { connection }));
        self.disconnect_peer(peer, Disconnect::Lost);
    }

    fn disconnect_peer(&mut self, peer: PeerIndex, disconnect: Disconnect) {
        let is_lost = disconnect == Disconnect::Lost;
        let is_redial = self.peers[peer].suspect_since.is_some() && self.peers[peer].established_at.is_none();
        self.peers.record_disconnect(&mut self.core_context, peer, disconnect);
        self.release_abandoned_copies(peer);
        let copies = self.copies.list_peer_copies(peer);
        copies.iter().for_each(|&(copy_key, _)| self.remove_copy(copy_key, is_lost));
        for (_, copy) in copies {
            if !is_lost
                && self.is_awaited(copy)
                && let Some(error) = self.find_connect_error(copy)
            {
                self.finish_call(copy.call, Err(Failure::Error(error)));
            }
            self.fail_over(copy);
        }
        // A failed redial changes nothing for the routes that wait.
        if !is_redial {
            self.resume_peer_waiters(peer);
        }
    }

    pub(super) fn fail_over(&mut self, copy: RequestCopy) {
        if self.is_awaited(copy) {
            // The operations at a proxy are for different shards, so none waits for the result of another.
            if self.is_proxied() {
                self.calls[copy.call].reserve_retry_token(&mut self.core_context.budget);
            } else {
                self.start_search(copy.call, self.get_time());
            }
            self.start_hop(copy.call, None);
        }
    }

    /// Returns the error of a call that a failed dial ends, because no other peer can answer it.
    fn find_connect_error(&mut self, copy: RequestCopy) -> Option<Error> {
        match self.calls[copy.call].route_key {
            RouteKey::Node(_) => Some(build_retry_later(self.peers[copy.peer].describe_state(), None)),
            RouteKey::AnyNode => {
                self.peers[copy.peer].get_refusal().filter(|_| self.have_all_endpoints_refused()).cloned()
            }
            RouteKey::Shard(_) => None,
        }
    }

    /// Returns whether the call is unfinished, and takes no further step until the peer of `copy` answers.
    pub(super) fn is_awaited(&self, copy: RequestCopy) -> bool {
        self.calls
            .get(copy.call)
            .is_some_and(|call| call.phase == Phase::Sent && call.last_peer == Some(copy.peer))
    }

    fn handle_reply(&mut self, copy: RequestCopy, reply: Reply, is_from_leader: bool) {
        let has_failed =
            matches!(find_proxy_error(&reply), Some(ErrorCode::RetryLater | ErrorCode::OutcomeUnknown));
        if has_failed {
            // The proxy may be cut off from that shard, or its own path congested.
            self.leave_proxy(copy.peer);
        }
        self.record_service(copy, is_from_leader);
        if !has_failed {
            self.rejections.record_success(self.calls[copy.call].get_starvation_key());
        }
        self.finish_call(copy.call, Ok(reply));
    }

    /// A leader has served `copy`.
    fn record_service(&mut self, copy: RequestCopy, is_from_leader: bool) {
        let route_key = self.calls[copy.call].route_key;
        // A proxy that the client has left still answers earlier calls.
        let selects_peer = is_from_leader && !self.is_proxied();
        if let Some(route) = self.routes.find_route(route_key) {
            route.first_timeout = None;
            if selects_peer {
                (route.leader, route.leaderless_since) = (copy.peer, None);
                route.last_success = Some((self.core_context.now.monotonic, copy.peer));
            }
        }
        let call = &self.calls[copy.call];
        let is_shared = !matches!(call.owner, Owner::Operation { .. });
        self.core_context
            .budget
            .record_success(is_shared || call.hop_count > 0 || call.attempts.rejected > 0);
        self.finish_search(route_key);
    }

    fn handle_rejection(&mut self, copy: RequestCopy, rejection: Rejection) {
        let (key, route_key) = (copy.call, self.calls[copy.call].route_key);
        if let Some(route) = self.routes.find_route(route_key) {
            route.first_timeout.take_if(|(peer, _)| *peer == copy.peer);
        }
        let address = &self.peers[copy.peer].address;
        let error = match rejection {
            Rejection::BucketDeleted => {
                self.finish_search(route_key);
                return self.finish_call(key, Err(Failure::BucketDeleted));
            }
            Rejection::NotLeader { leader } => return self.handle_redirect(copy, leader),
            // Another copy decides.
            _ if !self.is_awaited(copy) || self.has_later_copy(copy) => return,
            // The former leader holds the next copy until it knows its replacement.
            Rejection::Indeterminate => return self.fail_over(copy),
            Rejection::Overloaded { retry_after_ms } => return self.handle_overload(copy, retry_after_ms),
            Rejection::WrongShard(descriptors) => return self.handle_wrong_shard(copy, descriptors),
            Rejection::BucketFenced => {
                build_retry_later("a deletion of the bucket is in progress".to_owned(), None)
            }
            Rejection::InsufficientStorage => Error::new(
                ErrorCode::InsufficientStorage,
                format!("the disk of a replica of the shard at {address} is nearly full"),
            ),
            Rejection::InvalidArgument(message) => {
                match self.calls[key].request.find_catalog_query().and_then(CatalogQuery::to_control_request)
                {
                    Some(request) => return self.redirect_to_controller(key, request),
                    None => Error::invalid_argument(message),
                }
            }
            Rejection::QuotaExceeded(message) => Error::new(ErrorCode::QuotaExceeded, message),
            Rejection::PermissionDenied(message) => Error::new(ErrorCode::PermissionDenied, message),
        };
        self.finish_search(route_key);
        // After an ambiguous copy, only a retry can find the result.
        let is_retryable = error.code == ErrorCode::RetryLater
            || (error.code == ErrorCode::InsufficientStorage && self.calls[key].is_ambiguous());
        if is_retryable {
            self.fail_attempt(key, error, false, Duration::ZERO);
        } else {
            self.finish_call(key, Err(Failure::Error(error)));
        }
    }

    fn has_later_copy(&self, copy: RequestCopy) -> bool {
        self.find_latest_copy(copy.call, copy.peer)
            .is_some_and(|latest| latest.attempt_index > copy.attempt_index)
    }

    fn handle_overload(&mut self, copy: RequestCopy, retry_after_ms: u32) {
        self.finish_search(self.calls[copy.call].route_key);
        let now = self.get_time();
        let is_refusal = self.is_proxied() && (Rejection::Overloaded { retry_after_ms }) == PROXY_REFUSAL;
        let reason = if is_refusal {
            "is stopping, reaches no shard, or cannot confirm a named credential without the controller"
        } else if self.calls[copy.call].request.find_catalog_query().is_some() {
            "is overloaded, or does not reach the controller"
        } else {
            "is overloaded"
        };
        let message = format!("{} {reason}", self.peers[copy.peer].describe_address());
        let error = build_retry_later(message, Some(retry_after_ms));
        let mut call = &mut self.calls[copy.call];
        if call.is_repeated_by_owner {
            call.attempts.record_failure(false);
            return self
                .finish_call_with(copy.call, |request| Err(Failure::Overloaded(error, request.into())));
        }
        let hint = Duration::from_millis(retry_after_ms.into());
        if is_refusal {
            call.reserve_retry_token(&mut self.core_context.budget);
        } else if call.can_fail_at_once() {
            let has_time = now + hint < call.deadline;
            let has_token = has_time && self.withdraw_spare_token();
            call = &mut self.calls[copy.call];
            call.has_retry_token = has_token;
            if !has_time || (!call.has_retry_token && call.options.get_request_timeout() < LONG_TIMEOUT) {
                call.options.max_attempts = 0;
            }
        }
        if self.peers.are_proxies {
            self.leave_proxy(copy.peer);
        } else if call.route_key == RouteKey::AnyNode
            || (call.attempts.rejected + 1).is_multiple_of(REJECTIONS_PER_PEER)
        {
            self.rotate_peer(copy.call, copy.peer);
        }
        self.fail_attempt(copy.call, error, false, hint);
    }

    fn handle_attempt_timeout(&mut self, key: CallKey) {
        // A copy for a suspect node is no longer awaited once the call has moved on to another replica.
        let oldest_copy = (self.calls[key].copies.iter().map(|&copy_key| self.copies[copy_key]))
            .find(|&copy| self.is_awaited(copy) || !self.peers.is_suspect(copy.peer));
        let unanswered_since = oldest_copy.map(|copy| self.record_timeout(copy)).unwrap_or_default();
        let (now, call) = (self.get_time(), &self.calls[key]);
        let route = self.routes.find_effective_route(call.route_key);
        let unreachable_route = route.filter(|route| route.find_responsive_peer(&self.peers).is_none());
        let silent_peer = oldest_copy.map(|copy| copy.peer).or(unreachable_route.map(|route| route.leader));
        let attempt_number = call.attempts.get_total().saturating_add(1);
        let message = match silent_peer {
            Some(peer) => {
                format!("attempt {attempt_number} timed out: {}", self.peers[peer].describe_state())
            }
            None => format!("attempt {attempt_number} found no node that serves {:?}", call.route_key),
        };
        // A node that answers later requests may have a stuck worker, or be cut off. Another replica knows.
        if let (Some(copy), Some(peer)) = (oldest_copy, call.last_peer)
            && now >= copy.held_until
            && now - unanswered_since >= LEADER_CONFIRMATION_TIME / 2
            && self.peers[peer].answered_sent_at > unanswered_since
        {
            // A relaying member takes precedence over the route's choice, and stays until it is replaced.
            match route.filter(|_| call.relaying_peer == Some(peer)) {
                Some(route) => {
                    self.calls[key].relaying_peer = Some(route.select_next_peer(&self.peers, peer))
                }
                None => self.rotate_after_timeout(key, peer),
            }
        }
        self.fail_attempt(key, build_retry_later(message, None), silent_peer.is_some(), Duration::ZERO);
    }

    /// Returns since when the peer of `copy` has left the shard's calls unanswered. Under congestion and for an immediate
    /// retry, only `copy` counts: the timeouts of other calls would put a further connection into use.
    fn record_timeout(&mut self, copy: RequestCopy) -> MonotonicTime {
        let call = &self.calls[copy.call];
        let is_shared = matches!(call.route_key, RouteKey::Shard(_))
            && call.options.retry == RetryPolicy::Backoff
            && !self.core_context.window.is_congested();
        let Some(route) = self.routes.find_route(call.route_key).filter(|_| is_shared) else {
            return copy.sent_at;
        };
        route.first_timeout.take_if(|(peer, _)| *peer != copy.peer);
        route.first_timeout.get_or_insert((copy.peer, copy.sent_at)).1.min(copy.sent_at)
    }

    /// Also redirects the shard's other calls, because this one may end or wait behind a newer prober. Immediate retries
    /// do so only in a search: under overload, their timeouts would move whole shards to further connections.
    fn rotate_after_timeout(&mut self, key: CallKey, previous: PeerIndex) {
        let Some(next_peer) = self.rotate_peer(key, previous) else { return };
        let call = &self.calls[key];
        if matches!(call.route_key, RouteKey::Shard(_))
            && (call.options.retry == RetryPolicy::Backoff || self.searches.contains_key(&call.route_key))
            && let Some(route) = self.routes.find_route(call.route_key)
        {
            (route.leader, route.first_timeout) = (next_peer, None);
            // No other member is responsive, so no redirect would name the nodes that have replaced them.
            if self.peers.is_suspect(next_peer) {
                let start = route.start.clone();
                self.routes.request_refresh(start);
                self.probe_suspect_members(call.route_key, previous);
            }
        }
    }

    /// Directs the call's next copy to a peer other than `previous`, unless that has just served the shard. Returns that peer.
    fn rotate_peer(&mut self, key: CallKey, previous: PeerIndex) -> Option<PeerIndex> {
        let (now, call) = (self.core_context.now.monotonic, &mut self.calls[key]);
        let last_success = self.routes.find_route(call.route_key).and_then(|route| route.last_success);
        let route = self.routes.find_effective_route(call.route_key)?;
        let is_confirmed = call.route_key != RouteKey::AnyNode
            && last_success
                .is_some_and(|(time, peer)| peer == previous && now - time < LEADER_CONFIRMATION_TIME);
        if is_confirmed || route.find_responsive_peer(&self.peers) != Some(previous) {
            return None;
        }
        call.next_peer = Some(route.select_next_peer(&self.peers, previous));
        call.next_peer
    }
}
