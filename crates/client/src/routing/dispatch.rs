//! The life of a call: its attempts, and where and when each copy is sent.

use std::time::Duration;

use rand::{Rng, RngExt};
use slotmap::Key;
use smallvec::SmallVec;
use zonemeta_protocol::{Error, MonotonicTime, Reply, Request, ShardRequest};

use super::call::{Call, CallRequest, CallResult, Failure, Owner, Phase};
use super::copies::RequestCopy;
use super::router::Router;
use crate::errors::build_retry_later;
use crate::keys::{CallKey, PeerIndex, RouteKey};
use crate::options::{Options, RetryPolicy};

/// A shard's voters. The route of a shard without known nodes lists the whole cluster.
pub(super) const MAX_PROBED_MEMBER_COUNT: usize = 3;
/// The hops of a call that an empty budget does not delay: to the successor, then to the winner of the election.
const RESERVED_HOP_COUNT: u32 = 2;
/// The longest time for which a follower's wait for an election or a leader causes no further copy and no suspicion.
const MAX_HOLD_TIME: Duration = Duration::from_secs(1);
/// Beyond this, a call abandons its oldest unanswered copy.
const MAX_COPY_COUNT: usize = 4;
/// The final part of a timeout in which no write is sent lasts at most the timeout divided by this.
const TIMEOUT_PER_WRITE_MARGIN: u32 = 8;
/// Long enough for a late reply on a congested path. The call is restarted while operations wait for it.
const SHARED_CALL_OPTIONS: Options = Options::with_timeout(Duration::from_secs(10));

impl Router {
    /// The result appears in `finished_calls` within `options.timeout`.
    pub fn start_call(&mut self, request: CallRequest, options: Options, owner: Owner) -> CallKey {
        let route_key = request.get_route_key(self.routes.map.as_deref(), &mut self.slot_index);
        let deadline = self.get_time() + options.timeout;
        let is_shared = !matches!(owner, Owner::Operation { .. });
        let key = self.calls.insert(Call::new(request, route_key, owner, options, deadline));
        if is_shared {
            self.shared_calls.insert(key);
        }
        self.start_attempt(key);
        key
    }

    /// Starts a call of the client's own, which serves any number of operations.
    pub fn start_shared_call(&mut self, request: CallRequest, owner: Owner) -> CallKey {
        self.core_context.budget.charge_tokens(1);
        self.start_call(request, SHARED_CALL_OPTIONS, owner)
    }

    /// Leaves it to the owner to repeat the call, if that is unfinished, after a node's rejection for overload.
    pub fn return_rejected_request(&mut self, key: CallKey) {
        if let Some(call) = self.calls.get_mut(key) {
            call.is_repeated_by_owner = true;
        }
    }

    pub fn forbid_repetition(&mut self, key: CallKey) {
        if let Some(call) = self.calls.get_mut(key) {
            call.is_unrepeatable = true;
        }
    }

    /// Ends every call of the client's own with its current attempt.
    pub fn stop_retries(&mut self) {
        while let Some(key) = self.shared_calls.pop_first() {
            let call = &mut self.calls[key];
            call.deadline = call.attempt_deadline;
        }
    }

    /// Forgets a call, if it is unfinished.
    pub fn cancel_call(&mut self, key: CallKey) {
        self.remove_call(key);
    }

    /// Whether the call is unfinished, and the window has not admitted it.
    pub fn is_call_queued(&self, key: CallKey) -> bool {
        self.calls.get(key).is_some_and(|call| call.phase == Phase::Queued)
    }

    fn remove_call(&mut self, key: CallKey) -> Option<Call> {
        self.calls.contains_key(key).then(|| self.abandon_copies(key))?;
        self.leave_search(key);
        self.cancel_token_wait(key);
        self.shared_calls.remove(&key);
        let call = self.calls.remove(key)?;
        self.core_context.timers.remove_timer(call.timer);
        Some(call)
    }

    pub(super) fn finish_call(&mut self, key: CallKey, reply: Result<Reply, Failure>) {
        self.finish_call_with(key, |_| reply);
    }

    pub(super) fn finish_call_with(
        &mut self,
        key: CallKey,
        build_reply: impl FnOnce(CallRequest) -> Result<Reply, Failure>,
    ) {
        let call = self.remove_call(key).expect("a call finishes once");
        let shard_id = if let RouteKey::Shard(shard_id) = call.route_key { Some(shard_id) } else { None };
        let (is_ambiguous, attempts) = (call.is_ambiguous(), call.attempts);
        let result = CallResult { reply: build_reply(call.request), shard_id, is_ambiguous, attempts };
        self.finished_calls.push_back((call.owner, result));
    }

    pub(super) fn start_attempt(&mut self, key: CallKey) {
        let now = self.get_time();
        let call = &mut self.calls[key];
        call.attempt_deadline = call.deadline.min(now + call.options.attempt_timeout);
        if call.attempts.get_total() > 0 {
            self.update_route_key(key);
        }
        self.dispatch_call(key);
    }

    /// Ends the attempt, and retries if the options allow it. `error` is the result otherwise. Unanswered copies
    /// stay outstanding: on a congested path, a late reply is the only kind that arrives.
    pub(super) fn fail_attempt(&mut self, key: CallKey, error: Error, is_timeout: bool, min_delay: Duration) {
        self.leave_search(key);
        let now = self.get_time();
        let call = &mut self.calls[key];
        call.attempts.record_failure(is_timeout);
        let failure_count = call.attempts.get_total();
        if failure_count >= call.options.max_attempts || now >= call.deadline {
            return self.finish_call(key, Err(Failure::Error(error)));
        }
        call.last_error = Some(Box::new(error));
        match call.options.retry {
            RetryPolicy::Immediate => self.start_attempt(key),
            RetryPolicy::Backoff => {
                let delay = draw_backoff(&mut self.core_context.random, failure_count).max(min_delay);
                self.set_timer(key, Phase::Backoff, now + delay);
            }
        }
    }

    /// Continues the attempt at `next_peer`, or else at the peer that the route selects.
    pub(super) fn start_hop(&mut self, key: CallKey, next_peer: Option<PeerIndex>) {
        let call = &mut self.calls[key];
        (call.next_peer, call.relaying_peer) = (next_peer, None);
        call.hop_count = call.hop_count.saturating_add(1);
        call.hop_started_at = Some(self.core_context.now.monotonic);
        if call.hop_count <= RESERVED_HOP_COUNT {
            call.reserve_retry_token(&mut self.core_context.budget);
        }
        self.dispatch_call(key);
    }

    /// Sends the call's next copy, or makes it wait for whatever prevents that.
    pub(super) fn dispatch_call(&mut self, key: CallKey) {
        let (now, attempt_deadline) = (self.get_time(), self.calls[key].attempt_deadline);
        if now >= attempt_deadline {
            // Through the timer, so that immediate retries with a zero timeout do not recurse.
            return self.set_timer(key, Phase::Sent, now + Duration::from_nanos(1));
        }
        self.resume_outdated_hop(key);
        if self.wait_for_search(key) {
            return;
        }
        let Some(peer) = self.select_peer(key) else {
            let message = format!("no node is known for {:?}", self.calls[key].route_key);
            return self.finish_call(key, Err(Failure::Error(Error::invalid_argument(message))));
        };
        self.calls[key].relaying_peer = self.select_relaying_peer(key, peer);
        let peer = self.calls[key].relaying_peer.unwrap_or(peer);
        self.calls[key].last_peer = Some(peer);
        if self.wait_for_connection(key, peer) || self.wait_for_window(key) {
            return;
        }
        self.calls[key].needs_admission = false;
        if self.is_too_late_to_write(key, peer) {
            let call = &mut self.calls[key];
            let message = format!("the timeout of {:?} left no time to send the write", call.options.timeout);
            let error =
                call.last_error.take().map_or_else(|| build_retry_later(message, None), |error| *error);
            return self.finish_call(key, Err(Failure::Error(error)));
        }
        if self.needs_copy(key, peer) {
            let call = &mut self.calls[key];
            if call.is_unrepeatable && call.is_ambiguous() {
                let error = build_retry_later("a proxy has not answered".to_owned(), None);
                return self.finish_call(key, Err(Failure::Error(error)));
            }
            // The redials of removed nodes keep the budget empty, and only a new map ends them.
            if matches!(call.owner, Owner::MapFetch) && !self.peers.is_suspect(peer) {
                call.reserve_retry_token(&mut self.core_context.budget);
            }
            let is_exempt =
                std::mem::take(&mut call.has_retry_token) || call.options.retry == RetryPolicy::Immediate;
            if is_exempt || self.withdraw_spare_token() {
                self.cancel_token_wait(key);
                self.send_copy(key, peer);
            } else if self.find_latest_copy(key, peer).is_none() {
                self.wait_for_token(key);
                let delay = draw_backoff(&mut self.core_context.random, 3);
                return self.set_timer(key, Phase::Delayed, now + delay);
            }
        }
        (self.calls[key].next_peer, self.calls[key].hop_started_at) = (None, None);
        self.set_timer(key, Phase::Sent, attempt_deadline);
    }

    /// Treats the call like the waiters of a finished search if, since its hop began, a leader has served the route or
    /// `next_peer` has left it. A call is not among those during its backoff, and `next_peer` would only redirect it.
    fn resume_outdated_hop(&mut self, key: CallKey) {
        let call = &mut self.calls[key];
        if let Some(started_at) = call.hop_started_at
            && let Some(route) = self.routes.find_route(call.route_key)
            && (route.last_success.is_some_and(|(time, _)| time > started_at)
                || call.next_peer.is_some_and(|peer| peer != route.leader && !route.members.contains(&peer)))
        {
            (call.next_peer, call.hop_started_at) = (None, None);
            call.reserve_retry_token(&mut self.core_context.budget);
        }
    }

    /// Returns whether a copy would probably turn a certain `retry_later` into `outcome_unknown`.
    fn is_too_late_to_write(&self, key: CallKey, peer: PeerIndex) -> bool {
        let call = &self.calls[key];
        let remaining_time = call.deadline - self.get_time();
        remaining_time < call.options.timeout / TIMEOUT_PER_WRITE_MARGIN
            && remaining_time < self.peers.get_answer_timeout(&self.core_context, peer)
            && call.options.retry == RetryPolicy::Backoff
            && call.request.is_mutation()
            && !call.is_ambiguous()
    }

    fn select_peer(&mut self, key: CallKey) -> Option<PeerIndex> {
        if self.calls[key].route_key == RouteKey::AnyNode {
            self.replace_suspect_node();
        }
        let call = &mut self.calls[key];
        if let Some(peer) = call.next_peer.filter(|&peer| !self.peers.is_suspect(peer)) {
            return Some(peer);
        }
        let route = self.routes.find_effective_route(call.route_key)?;
        if matches!(call.route_key, RouteKey::Shard(_)) {
            for &member in route.members.iter().take(MAX_PROBED_MEMBER_COUNT) {
                self.peers.probe_in_background(&mut self.core_context, member, call.last_peer.is_none());
            }
        }
        Some(route.find_responsive_peer(&self.peers).unwrap_or_else(|| {
            call.last_peer.map_or(route.leader, |previous| route.select_next_peer(&self.peers, previous))
        }))
    }

    /// Returns whether the call must wait. A shard's request is never sent to a suspect peer, and a mutation only on
    /// a connection that has answered. Otherwise a write that never left the client could have an unknown outcome.
    fn wait_for_connection(&mut self, key: CallKey, peer: PeerIndex) -> bool {
        let (now, is_suspect) = (self.get_time(), self.peers.is_suspect(peer));
        let route_key = self.calls[key].route_key;
        if self.peers[peer].established_at.is_some() && !is_suspect {
            return false;
        }
        if route_key == RouteKey::AnyNode {
            return self.wait_for_endpoint(key, peer);
        }
        if !matches!(route_key, RouteKey::Shard(_)) {
            self.peers.allow_reconnect(&mut self.core_context, peer);
            if now < self.peers[peer].next_dial_at {
                self.start_search(key, self.peers[peer].next_dial_at);
            }
        } else if is_suspect {
            let route = self.routes.find_effective_route(route_key).expect("the route has selected the peer");
            let members: SmallVec<[_; MAX_PROBED_MEMBER_COUNT]> =
                route.members.iter().copied().take(MAX_PROBED_MEMBER_COUNT).collect();
            // The shard may have moved to other nodes.
            if members.iter().any(|&member| self.peers[member].may_be_removed(now)) {
                self.routes.request_refresh(route.start.clone());
            }
            self.wait_for_answer(key, &members);
        } else if self.calls[key].request.is_mutation() || self.peers.needs_dial_capacity(now, peer) {
            self.wait_for_answer(key, &[peer]);
        }
        self.wait_for_search(key)
    }

    /// Suspends the call's route until one of `peers` answers, fails, is late, or can be dialed again.
    pub(super) fn wait_for_answer(&mut self, key: CallKey, peers: &[PeerIndex]) {
        let (now, route_key) = (self.get_time(), self.calls[key].route_key);
        let resume_times = peers.iter().map(|&peer| {
            // Another call's write may wait for a disk, which need not delay this call.
            let is_answer_due = self
                .copies
                .iter_peer_copies(peer)
                .any(|(_, copy)| copy.call == key || !self.calls[copy.call].request.is_mutation());
            self.peers.request_answer(&mut self.core_context, peer, route_key, is_answer_due);
            let late_at = now + self.peers.get_answer_timeout(&self.core_context, peer);
            Some(self.peers[peer].next_dial_at)
                .filter(|&time| now < time)
                .map_or(late_at, |time| time.min(late_at))
        });
        let resume_at = resume_times.min().expect("a route has a member");
        self.start_search(key, resume_at);
    }

    pub(super) fn find_latest_copy(&self, key: CallKey, peer: PeerIndex) -> Option<RequestCopy> {
        self.calls[key].copies.iter().map(|&copy_key| self.copies[copy_key]).rfind(|copy| copy.peer == peer)
    }

    /// A node answers every request for a shard, so a second copy on one connection would only repeat slow work.
    /// A connection delivers in order, so other requests are repeated only if the peer has answered a later one.
    fn needs_copy(&self, key: CallKey, peer: PeerIndex) -> bool {
        let call = &self.calls[key];
        self.find_latest_copy(key, peer).is_none_or(|copy| {
            copy.attempt_index < call.attempts.get_total()
                && (call.options.retry == RetryPolicy::Immediate
                    || (!matches!(call.route_key, RouteKey::Shard(_))
                        && self.peers[peer].answered_sent_at > copy.sent_at))
        })
    }

    fn send_copy(&mut self, key: CallKey, peer: PeerIndex) {
        let route_key = self.calls[key].route_key;
        let is_for_follower = matches!(route_key, RouteKey::Shard(_))
            && self.routes.find_effective_route(route_key).is_some_and(|route| route.leader != peer);
        let is_leader_congested = self.calls[key].relaying_peer.is_some();
        let is_relayed = is_for_follower && (is_leader_congested || self.needs_relay(key, peer));
        let (now, call) = (self.core_context.now.monotonic, &mut self.calls[key]);
        // A follower can then hold one copy through an election, instead of rejecting one for each attempt.
        // A leader gets no second copy either, so the first may wait in its queues for as long as the call lasts.
        let is_only_copy =
            matches!(route_key, RouteKey::Shard(_)) && call.options.retry == RetryPolicy::Backoff;
        let deadline = if is_for_follower || is_only_copy {
            call.get_last_attempt_deadline()
        } else {
            call.attempt_deadline
        };
        let held_until =
            if is_for_follower { deadline.min(now + MAX_HOLD_TIME) } else { MonotonicTime::default() };
        self.peers[peer].held_until = self.peers[peer].held_until.max(held_until);
        // The answer to a write waits for its commit, and so would the calls behind it.
        let is_probe = matches!(call.request, CallRequest::Positioned(ShardRequest::Write(_)))
            && self
                .searches
                .get(&route_key)
                .is_some_and(|search| search.waiters.iter().any(|&waiter| waiter != key));
        call.probe_count += usize::from(is_probe);
        let attempt_index = call.attempts.get_total();
        let copy =
            RequestCopy { call: key, peer, sent_at: now, attempt_index, is_relayed, is_probe, held_until };
        let copy_key = self.copies.insert_copy(copy);
        call.copies.push(copy_key);
        let request = Request {
            id: copy_key.data().as_ffi(),
            timeout_ms: u32::try_from((deadline - now).as_millis()).unwrap_or(u32::MAX).max(1),
            body: call.request.build_body(call.route_key, is_relayed, is_probe),
        };
        self.core_context.window.add_request(now);
        if is_for_follower && !is_leader_congested {
            self.core_context.window.keep_spare_capacity();
        }
        self.peers.send_request(&mut self.core_context, peer, request);
        if let Some(search) = self.searches.get_mut(&call.route_key) {
            search.record_probe(now);
        }
        if call.copies.len() > MAX_COPY_COUNT {
            let oldest_key = call.copies[0];
            self.remove_copy(oldest_key, true);
        }
    }
}

/// Returns the delay after failure number `failure_count`, counted from 1.
fn draw_backoff(random: &mut impl Rng, failure_count: u32) -> Duration {
    let max_delay_us = (25_000u64 << failure_count.min(6)).min(1_000_000);
    Duration::from_micros(random.random_range(0..=max_delay_us))
}
