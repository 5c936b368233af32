//! Gives the budget's tokens to calls in the order in which they asked.

use super::call::Phase;
use super::router::Router;
use crate::keys::CallKey;

impl Router {
    /// Returns whether there was a token for which no call waits.
    pub(super) fn withdraw_spare_token(&mut self) -> bool {
        self.token_waiters.is_empty() && self.core_context.withdraw_token()
    }

    /// A call keeps its position across attempts.
    pub(super) fn wait_for_token(&mut self, key: CallKey) {
        let next_number = self.token_waiters.last_key_value().map_or(0, |(number, _)| number + 1);
        self.token_waiters.insert(*self.calls[key].token_number.get_or_insert(next_number), key);
    }

    /// Call after every input. The timers of the waiting calls provide inputs while the budget refills.
    pub fn grant_tokens(&mut self) {
        while let Some(entry) = self.token_waiters.first_entry()
            && self.core_context.withdraw_token()
        {
            let key = entry.remove();
            let call = &mut self.calls[key];
            (call.has_retry_token, call.token_number) = (true, None);
            // A backoff follows an attempt that sent nothing, and would only keep the token from being used.
            if let phase @ (Phase::Delayed | Phase::Backoff) = call.phase {
                self.set_timer(key, phase, self.get_time());
            }
        }
    }

    pub(super) fn cancel_token_wait(&mut self, key: CallKey) {
        if let Some(number) = self.calls[key].token_number.take() {
            self.token_waiters.remove(&number);
        }
    }
}
