//! Passes the first copy of each call through the congestion window.

use std::time::Duration;

use super::call::{Failure, Phase};
use super::peer::Peer;
use super::router::Router;
use super::waiters::Waiter;
use crate::effects::Timer;
use crate::errors::build_retry_later;
use crate::flow::delay::TARGET_DELAY;
use crate::keys::CallKey;

/// Under overload, a call waits for the window for at most its timeout divided by this.
const TIMEOUT_PER_WAIT: u32 = 4;
/// A call that waits longer than that must have this much time left, or its request would probably be wasted.
const MIN_RESERVED_TIME: Duration = Duration::from_millis(500);
/// The delays say nothing about a later time.
const MAX_PREDICTED_WAIT: Duration = Duration::from_secs(2);
/// With this much time left, a call waits for the window and the budget instead of failing at once.
pub(super) const LONG_TIMEOUT: Duration = MAX_PREDICTED_WAIT.saturating_mul(TIMEOUT_PER_WAIT);
/// A node's congestion is often shorter than a call's timeout.
const MAX_SHED_DELAY: Duration = Duration::from_millis(500);

impl Router {
    /// Fails the attempt of a call for a congested node, for which no follower can relay it. Returns whether it did.
    fn shed_for_congested_node(&mut self, key: CallKey) -> bool {
        let call = &self.calls[key];
        let is_shed = |peer: &&Peer| {
            let is_reported = peer.pending_relay_count > 0 && self.get_time() < peer.congested_until;
            (is_reported || peer.pause.is_active(self.get_time()))
                && call.can_fail_at_once()
                && call.options.get_request_timeout() < LONG_TIMEOUT
        };
        let Some(peer) = call.last_peer.map(|peer| &self.peers[peer]).filter(is_shed) else { return false };
        let message = format!("the path to {} is congested, and no follower can relay", peer.address);
        let delay = (call.options.get_request_timeout() / TIMEOUT_PER_WAIT).min(MAX_SHED_DELAY);
        let call = &mut self.calls[key];
        call.attempts.unsent += 1;
        // Postponed calls return together. More than one further attempt, or any while most paths queue, prolongs the congestion.
        if self.core_context.window.is_congested() || call.attempts.get_total() > 0 {
            call.options.max_attempts = 0;
        }
        self.fail_attempt(
            key,
            build_retry_later(message, Some(MAX_SHED_DELAY.as_millis() as u32)),
            false,
            delay,
        );
        true
    }

    /// Returns whether the call was queued or rejected.
    pub(super) fn wait_for_window(&mut self, key: CallKey) -> bool {
        if self.shed_for_congested_node(key) {
            return true;
        }
        let (now, window) = (self.core_context.now.monotonic, &mut self.core_context.window);
        let call = &self.calls[key];
        if !call.needs_admission {
            return false;
        }
        let starvation_key = call.get_starvation_key();
        let is_first = self.window_waiters.is_empty() && self.starved_waiters.is_empty();
        if is_first && (call.is_continuation() || window.find_send_time(now) == Some(now)) {
            self.rejections.record_admission(now, starvation_key);
            return false;
        }
        let bucket_id = call.request.get_bucket_id();
        let timeout = call.options.get_request_timeout().min(call.deadline - now);
        if is_first {
            self.backlog.record_first_waiter(now);
        }
        let (max_wait, window) = (self.compute_max_wait(timeout), &self.core_context.window);
        if let Some(start) =
            self.rejections.find_starvation_start(now, starvation_key).filter(|_| !call.is_continuation())
        {
            let waiter = self.starved_waiters.entry((start, starvation_key)).or_insert(key);
            if *waiter == key || !self.calls.contains_key(*waiter) {
                *waiter = key;
                self.set_timer(key, Phase::Queued, now + max_wait);
                return true;
            }
        }
        let predicted_wait =
            window.estimate_wait(self.window_waiters.count_predecessors(bucket_id)).min(MAX_PREDICTED_WAIT);
        if window.is_congested()
            && self.backlog.is_overloaded(now)
            && predicted_wait > max_wait
            && !call.is_continuation()
        {
            self.reject_call(key);
        } else {
            self.set_timer(key, Phase::Queued, now + timeout);
            self.window_waiters.push_waiter(bucket_id, Waiter { call: key, queued_at: now, timeout });
        }
        true
    }

    /// Returns how long a call with `timeout` may wait under congestion.
    fn compute_max_wait(&self, timeout: Duration) -> Duration {
        let min_wait = timeout / TIMEOUT_PER_WAIT;
        if timeout >= LONG_TIMEOUT {
            timeout
        } else if self.backlog.is_overloaded(self.get_time()) {
            min_wait
        } else {
            let reserve =
                self.core_context.window.estimator.mean.latency.max(min_wait).max(MIN_RESERVED_TIME);
            timeout.saturating_sub(reserve).max(min_wait)
        }
    }

    /// Returns whether the window has room now. If it will have without an answer, this sets the timer.
    fn poll_window(&mut self) -> bool {
        let core_context = &mut self.core_context;
        let now = core_context.now.monotonic;
        let Some(time) = core_context.window.find_send_time(now) else { return false };
        if time > now {
            core_context.timers.remove_timer(self.window_timer);
            self.window_timer = core_context.timers.insert_timer(time, Timer::Window);
        }
        time <= now
    }

    fn admit_call(&mut self, key: CallKey) {
        self.calls[key].needs_admission = false;
        self.rejections.record_admission(self.get_time(), self.calls[key].get_starvation_key());
        self.start_attempt(key);
    }

    /// Admits the longest starved first. Callers that repeat their requests in one order would otherwise find the window
    /// full for the same shards each time.
    fn dispatch_starved_waiters(&mut self) {
        while let Some((_, &key)) = self.starved_waiters.first_key_value() {
            let is_waiting = self.calls.contains_key(key);
            if is_waiting && !self.poll_window() {
                self.core_context.window.priority.record_waiters(self.starved_waiters.len());
                return;
            }
            self.starved_waiters.pop_first();
            if is_waiting {
                self.admit_call(key);
            }
        }
    }

    /// Call after every input, and after every finished call.
    pub fn dispatch_window_waiters(&mut self) {
        self.dispatch_starved_waiters();
        let now = self.get_time();
        // A rejected call may cancel those behind it.
        while self.finished_calls.is_empty()
            && let Some(queue) = self.window_waiters.get_current_queue()
        {
            let Waiter { call: key, queued_at, timeout } = queue[0];
            let next_call = queue.get(1).and_then(|waiter| self.calls.get(waiter.call));
            let ends_turn = next_call.is_none_or(|call| !call.is_continuation());
            let Some(call) = self.calls.get(key) else {
                self.window_waiters.pop_waiter(false);
                continue;
            };
            if !call.is_continuation() {
                let has_room = self.poll_window();
                if self.core_context.window.is_congested() && now - queued_at > self.compute_max_wait(timeout)
                {
                    return self.reject_call(key);
                } else if !has_room {
                    return;
                }
            }
            self.window_waiters.pop_waiter(ends_turn);
            self.admit_call(key);
        }
    }

    pub(super) fn reject_call(&mut self, key: CallKey) {
        self.rejections.record_rejection(self.get_time(), self.calls[key].get_starvation_key());
        self.backlog.record_rejection(self.get_time());
        let round_trip_ms = self.core_context.window.estimator.mean.round_trip.as_millis();
        let message = format!("the client's congestion window is full; the round trip is {round_trip_ms} ms");
        let waiter_count = self.window_waiters.count_predecessors(self.calls[key].request.get_bucket_id());
        let retry_after = self.core_context.window.estimate_wait(waiter_count + 1);
        let retry_after_ms = retry_after.clamp(TARGET_DELAY, MAX_PREDICTED_WAIT).as_millis() as u32;
        self.calls[key].attempts.record_unsent_attempt(false);
        self.finish_call(key, Err(Failure::Error(build_retry_later(message, Some(retry_after_ms)))));
    }
}
