//! Passes the first copy of each call through the congestion window.

use std::time::Duration;

use super::call::{Failure, Phase, build_retry_later};
use super::router::Router;
use crate::effects::Timer;
use crate::keys::CallKey;

/// Under congestion, a call waits for the window for at most its timeout divided by this.
const TIMEOUT_PER_WAIT: u32 = 4;
const MAX_RETRY_AFTER: Duration = Duration::from_secs(1);

impl Router {
    /// Returns whether the call was queued or rejected.
    pub(super) fn wait_for_window(&mut self, key: CallKey) -> bool {
        let (now, window) = (self.environment.now.monotonic, &mut self.environment.window);
        let call = &self.calls[key];
        if !call.needs_admission
            || (self.window_waiters.is_empty()
                && (call.is_continuation() || window.find_send_time(now) == Some(now)))
        {
            return false;
        }
        let timeout = call.options.get_request_timeout().min(call.deadline - now);
        let max_wait = timeout / TIMEOUT_PER_WAIT;
        if window.is_congested()
            && !call.is_continuation()
            && window.estimate_wait(self.window_waiters.len()) > max_wait
        {
            self.reject_call(key);
        } else {
            self.window_waiters.push_back((key, now + max_wait));
            self.set_timer(key, Phase::Queued, now + timeout);
        }
        true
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
        let window = &self.environment.window;
        let round_trip_ms = window.estimator.mean.round_trip.as_millis();
        let message = format!("the client's congestion window is full; the round trip is {round_trip_ms} ms");
        let retry_after = window.estimate_wait(self.window_waiters.len() + 1).min(MAX_RETRY_AFTER);
        let error = build_retry_later(message, Some(retry_after.as_millis() as u32 + 1));
        self.calls[key].attempts.record_failure(false);
        self.finish_call(key, Err(Failure::WindowFull(error)));
    }
}
