//! Passes the first copy of each call through the congestion window.

use std::time::Duration;

use rand::RngExt;

use super::call::{Failure, Phase};
use super::router::Router;
use crate::effects::Timer;
use crate::errors::build_retry_later;
use crate::flow::delay::TARGET_DELAY;
use crate::keys::{CallKey, PeerIndex};

/// Under congestion, a call waits for the window for at most its timeout divided by this.
const TIMEOUT_PER_WAIT: u32 = 4;
/// The delays say nothing about a later time.
const MAX_PREDICTED_WAIT: Duration = Duration::from_secs(2);
/// With this much time left, a call waits for the window and the budget instead of failing at once.
pub(super) const LONG_TIMEOUT: Duration = MAX_PREDICTED_WAIT.saturating_mul(TIMEOUT_PER_WAIT);

impl Router {
    /// Returns whether the call was queued or rejected.
    pub(super) fn wait_for_admission(&mut self, key: CallKey, peer: PeerIndex) -> bool {
        let (now, window) = (self.environment.now.monotonic, &mut self.environment.window);
        let call = &self.calls[key];
        if !call.needs_admission {
            return false;
        }
        let rejected_share = self.peers[peer].queue.find_rejected_share(now);
        let fits = self.window_waiters.is_empty()
            && (call.is_continuation() || window.find_send_time(now) == Some(now));
        if fits && rejected_share.is_none() {
            return false;
        }
        let timeout = call.options.get_request_timeout().min(call.deadline - now);
        let max_wait = if timeout < LONG_TIMEOUT { timeout / TIMEOUT_PER_WAIT } else { timeout };
        if timeout < LONG_TIMEOUT && !call.is_continuation() {
            if rejected_share.is_some_and(|share| self.environment.random.random_bool(share)) {
                self.shed_call(key, format!("the path to {} is congested", self.peers[peer].address));
                return true;
            } else if window.is_congested() && window.estimate_wait(self.window_waiters.len()) > max_wait {
                self.reject_call(key);
                return true;
            }
        }
        if !fits {
            self.window_waiters.push_back((key, now + max_wait));
            self.set_timer(key, Phase::Queued, now + timeout);
        }
        !fits
    }

    /// Call after every input, and after every finished call.
    pub fn dispatch_window_waiters(&mut self) {
        let now = self.get_time();
        // A rejected call may cancel those behind it.
        while self.finished_calls.is_empty()
            && let Some(&(key, latest_start_at)) = self.window_waiters.front()
        {
            let environment = &mut self.environment;
            let Some(call) = self.calls.get_mut(key) else {
                self.window_waiters.pop_front();
                continue;
            };
            match environment.window.find_send_time(now) {
                _ if call.is_continuation() => {}
                _ if environment.window.is_congested() && now > latest_start_at => {
                    return self.reject_call(key);
                }
                None => return,
                Some(time) if time > now => {
                    environment.timers.remove_timer(self.window_timer);
                    self.window_timer = environment.timers.insert_timer(time, Timer::Window);
                    return;
                }
                Some(_) => {}
            }
            call.needs_admission = false;
            self.window_waiters.pop_front();
            self.start_attempt(key);
        }
    }

    pub(super) fn reject_call(&mut self, key: CallKey) {
        let round_trip_ms = self.environment.window.estimator.mean.round_trip.as_millis();
        self.shed_call(
            key,
            format!("the client's congestion window is full; the round trip is {round_trip_ms} ms"),
        );
    }

    fn shed_call(&mut self, key: CallKey, message: String) {
        let retry_after = self.environment.window.estimate_wait(self.window_waiters.len() + 1);
        let retry_after_ms = retry_after.clamp(TARGET_DELAY, MAX_PREDICTED_WAIT).as_millis() as u32;
        self.calls[key].attempts.record_failure(false);
        self.finish_call(key, Err(Failure::Error(build_retry_later(message, Some(retry_after_ms)))));
    }
}
