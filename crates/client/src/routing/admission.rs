//! Passes the first copy of each call through the congestion window.

use std::time::Duration;

use zonemeta_protocol::BucketId;

use super::call::{Call, CallRequest, Failure, Phase};
use super::peer::Peer;
use super::router::Router;
use super::waiters::Waiter;
use crate::effects::Timer;
use crate::errors::build_retry_later;
use crate::flow::delay::TARGET_DELAY;
use crate::keys::CallKey;

/// Under congestion, a call waits for the window for at most its timeout divided by this.
const TIMEOUT_PER_WAIT: u32 = 4;
/// The delays say nothing about a later time.
const MAX_PREDICTED_WAIT: Duration = Duration::from_secs(2);
/// With this much time left, a call waits for the window and the budget instead of failing at once.
pub(super) const LONG_TIMEOUT: Duration = MAX_PREDICTED_WAIT.saturating_mul(TIMEOUT_PER_WAIT);
/// Bounds the memory of a proxy's client, whose rejected keys may never recur.
const MAX_REJECTED_KEY_COUNT: usize = 14_000;

impl Router {
    /// Rejects a call for a congested node, for which no follower can relay it. Returns whether it did.
    fn shed_for_congested_node(&mut self, key: CallKey) -> bool {
        let call = &self.calls[key];
        let is_shed = |peer: &&Peer| {
            peer.pending_relay_count > 0
                && self.get_time() < peer.congested_until
                && call.can_fail_at_once()
                && call.options.get_request_timeout() < LONG_TIMEOUT
        };
        let Some(peer) = call.last_peer.map(|peer| &self.peers[peer]).filter(is_shed) else { return false };
        self.shed_call(key, format!("the path to {} is congested, and no follower can relay", peer.address));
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
        if self.window_waiters.is_empty()
            && (call.is_continuation() || window.find_send_time(now) == Some(now))
        {
            self.rejection_times.remove(&call.get_starvation_key());
            return false;
        }
        let bucket_id = call.request.get_bucket_id();
        let timeout = call.options.get_request_timeout().min(call.deadline - now);
        let max_wait = if timeout < LONG_TIMEOUT { timeout / TIMEOUT_PER_WAIT } else { timeout };
        let predicted_wait =
            window.estimate_wait(self.window_waiters.count_predecessors(bucket_id)).min(MAX_PREDICTED_WAIT);
        let is_full = window.is_congested() && predicted_wait > max_wait && !call.is_continuation();
        let waiter = Waiter { call: key, latest_start_at: now + max_wait };
        self.set_timer(key, Phase::Queued, now + timeout);
        if is_full {
            let rejected_key = self.replace_waiter(bucket_id, waiter).unwrap_or(key);
            self.reject_call(rejected_key);
        } else {
            self.window_waiters.push_waiter(bucket_id, waiter);
        }
        true
    }

    /// Lets a starved shard's `waiter` replace a less starved one, and returns that call. Callers that repeat their requests in
    /// one order would otherwise find the window full for the same shards each time.
    fn replace_waiter(&mut self, bucket_id: BucketId, waiter: Waiter) -> Option<CallKey> {
        let now = self.get_time();
        let measure_starvation = |call: &Call| {
            self.rejection_times.get(&call.get_starvation_key()).map_or(Duration::ZERO, |&time| now - time)
        };
        let selected = self.window_waiters.select_waiter(bucket_id)?;
        let replaced = self
            .calls
            .get(selected.call)
            .filter(|call| call.can_fail_at_once() && call.options.get_request_timeout() < LONG_TIMEOUT)?;
        (measure_starvation(&self.calls[waiter.call]) > measure_starvation(replaced).max(MAX_PREDICTED_WAIT))
            .then(|| std::mem::replace(selected, waiter).call)
    }

    /// Call after every input, and after every finished call.
    pub fn dispatch_window_waiters(&mut self) {
        let now = self.get_time();
        // A rejected call may cancel those behind it.
        while self.finished_calls.is_empty()
            && let Some(queue) = self.window_waiters.get_current_queue()
        {
            let Waiter { call: key, latest_start_at } = queue[0];
            let next_call = queue.get(1).and_then(|waiter| self.calls.get(waiter.call));
            let ends_turn = next_call.is_none_or(|call| !call.is_continuation());
            let core_context = &mut self.core_context;
            let Some(call) = self.calls.get_mut(key) else {
                self.window_waiters.pop_waiter(false);
                continue;
            };
            match core_context.window.find_send_time(now) {
                _ if call.is_continuation() => {}
                _ if core_context.window.is_congested() && now > latest_start_at => {
                    return self.reject_call(key);
                }
                None => return,
                Some(time) if time > now => {
                    core_context.timers.remove_timer(self.window_timer);
                    self.window_timer = core_context.timers.insert_timer(time, Timer::Window);
                    return;
                }
                Some(_) => {}
            }
            call.needs_admission = false;
            self.rejection_times.remove(&call.get_starvation_key());
            self.window_waiters.pop_waiter(ends_turn);
            self.start_attempt(key);
        }
    }

    pub(super) fn reject_call(&mut self, key: CallKey) {
        if matches!(self.calls[key].request, CallRequest::Forwarded(..)) {
            self.core_context.window.record_rejection();
            if self.rejection_times.len() >= MAX_REJECTED_KEY_COUNT {
                self.rejection_times.clear();
            }
        }
        self.rejection_times
            .entry(self.calls[key].get_starvation_key())
            .or_insert(self.core_context.now.monotonic);
        let round_trip_ms = self.core_context.window.estimator.mean.round_trip.as_millis();
        let message = format!("the client's congestion window is full; the round trip is {round_trip_ms} ms");
        self.shed_call(key, message);
    }

    fn shed_call(&mut self, key: CallKey, message: String) {
        let waiter_count = self.window_waiters.count_predecessors(self.calls[key].request.get_bucket_id());
        let retry_after = self.core_context.window.estimate_wait(waiter_count + 1);
        let retry_after_ms = retry_after.clamp(TARGET_DELAY, MAX_PREDICTED_WAIT).as_millis() as u32;
        self.calls[key].attempts.record_unsent_attempt(false);
        self.finish_call(key, Err(Failure::Error(build_retry_later(message, Some(retry_after_ms)))));
    }
}
